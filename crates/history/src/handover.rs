//! Copies the history of a shard's loops from its other members to an incoming one.

use crate::collector::Format;
use crate::export::{Export, ExportedLoop, Rate};
use crate::output::{OutputColumn, OutputFormat};
use crate::query::SamplesRequest;
use crate::segment::{Batch, SLOT_DURATION, Tier};
use crate::series::{Series, Stamp};
use crate::service::History;
use anyhow::{Result, ensure};
use quorumloop_wire::{LoopId, NodeId, QUORUM_SIZE, Time};
use std::collections::BTreeMap;

/// Returns the rows of `series` by their slots.
fn split_slots(series: &Series, column_count: usize) -> Vec<(i64, Series)> {
    let (rows, get_slot) =
        (Vec::from_iter(series.list_rows()), |row: &[u32]| Stamp::read_from(row).time / SLOT_DURATION);
    let groups = rows.chunk_by(|left, right| get_slot(left) == get_slot(right));
    groups.map(|rows| (get_slot(rows[0]), Series::from_rows(column_count, rows.iter().copied()))).collect()
}

impl History {
    /// Saves the rows of `loops` that 2 of `peers` have, with the present columns and rate, from `next_times` on. Those are by
    /// tier, and `note_progress` gets them after each write, with the number of rows so far. A row that is saved twice counts once.
    pub fn copy_samples(
        &self,
        (loops, peers): (&[LoopId], &[NodeId]),
        mut next_times: [Time; 2],
        mut note_progress: impl FnMut([Time; 2], usize),
    ) -> Result<()> {
        let configuration = &*self.read_configuration();
        let (format, send_request) =
            (Format::new(configuration), |node_id, request: &SamplesRequest| request.send_to(configuration, node_id));
        let mut row_count = 0;
        for (tier, layout) in format.layouts {
            let create_column = |name: &String| OutputColumn { name: name.clone(), is_measured: false };
            let create_loop = |&loop_id: &LoopId| ExportedLoop {
                loop_id,
                name: configuration.get_loop_name(loop_id).to_string(),
                replicas: peers.into(),
            };
            let export = Export {
                loops: loops.iter().map(create_loop).collect(),
                columns: layout.column_names.iter().map(create_column).collect(),
                rate: Rate { rate_hz: if tier == Tier::Fast { format.plan.rate_hz } else { 1 }, interval_s: 1 },
                // The copy ends once the peers have no later slot.
                interval: next_times[tier as usize]..Time::MAX / 2,
                format: OutputFormat::Csv,
                period_ns: configuration.cluster.settings.timing.period_ns,
            };
            export.visit_series(&send_request, |all_series, end, is_certain| {
                // The operator may have declared the others lost.
                ensure!(
                    is_certain || peers.len() < QUORUM_SIZE,
                    "fewer than 3 of its peers answer, so one could hide samples"
                );
                let mut series_by_slot = BTreeMap::<_, BTreeMap<_, _>>::new();
                for (&loop_id, series) in loops.iter().zip(all_series) {
                    for (slot, series) in split_slots(series, layout.column_names.len()) {
                        series_by_slot.entry(slot).or_default().insert(loop_id, series);
                    }
                }
                for (slot, series) in series_by_slot {
                    self.save_batch(&Batch { tier, slot, layout: layout.clone(), series })?;
                }
                next_times[tier as usize] = end;
                row_count += all_series.iter().map(|series| series.list_rows().len()).sum::<usize>();
                note_progress(next_times, row_count);
                Ok(())
            })?;
        }
        Ok(())
    }
}
