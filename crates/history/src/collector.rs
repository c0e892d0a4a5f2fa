//! Sorts the workers' samples into batches, and keeps each batch in memory until it is on the disk.

use crate::segment::{Batch, Layout, SECOND, SLOT_DURATION, Tier};
use crate::series::{Series, Stamp};
use quorumloop_configuration::Configuration;
use quorumloop_controller::ArtifactHash;
use quorumloop_engine::{SampleHeader, SamplePlan};
use quorumloop_wire::{LoopId, Period, Time};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A batch waits this long after the end of its slot for samples that are late.
const CLOSING_DELAY: Time = SECOND / 2;
/// A minute of both tiers. While the disk fails, older batches are dropped.
const UNSAVED_BATCH_COUNT_MAX: usize = 12;
/// The replicas' reports overlap in one of these, although they are created at different times.
pub const RECENT_SAMPLE_COUNT: usize = 3;
/// A loop without a newer sample has stopped.
const RECENT_DURATION: Time = 4 * SECOND;

/// All columns of a loop in the first period of a second.
#[derive(Clone, Debug, PartialEq)]
pub struct RecentSample {
    pub period: Period,
    /// UTC minus the timeline, if the loop knows it.
    pub utc_offset: Option<Time>,
    pub values: Vec<f32>,
    /// [`SampleHeader::program_hash`].
    pub program_hash: ArtifactHash,
    /// On the monotonic clock.
    received_at: Time,
}

/// What one configuration asks of the samples.
#[derive(PartialEq)]
pub struct Format {
    pub plan: Arc<SamplePlan>,
    period_ns: Time,
    /// By tier; empty if the history is off.
    pub(crate) layouts: Vec<(Tier, Arc<Layout>)>,
    /// The index in `all_columns` of each of `fast_columns`.
    fast_indexes: Vec<usize>,
}

impl Format {
    pub fn new(configuration: &Configuration) -> Self {
        let (cluster, settings) = (&configuration.cluster, &configuration.telemetry);
        let (program, period_ns) = (&cluster.program, cluster.settings.timing.period_ns);
        let (all_columns, fast_columns) =
            (program.list_columns(), settings.list_fast_columns(program).unwrap_or_default());
        let has_fast_tier = settings.budget_mib != Some(0) && settings.rate_hz > 1 && !fast_columns.is_empty();
        let tiers =
            [(Tier::Fast, &fast_columns, has_fast_tier), (Tier::Slow, &all_columns, settings.budget_mib != Some(0))];
        let layouts = tiers.into_iter().filter(|tier| tier.2).map(|(tier, columns, _)| {
            let column_names = columns.iter().map(|&column| program.describe_column(column).0).collect();
            (tier, Layout { cluster_id: cluster.id, column_names }.into())
        });
        // Any rate from that of the periods on samples each period.
        let rate_hz = if has_fast_tier { settings.rate_hz.min(((SECOND - 1) / period_ns + 1) as u32) } else { 1 };
        Self {
            period_ns,
            layouts: layouts.collect(),
            fast_indexes: fast_columns
                .iter()
                .filter_map(|column| all_columns.iter().position(|it| it == column))
                .collect(),
            plan: SamplePlan { rate_hz, fast_columns, all_columns }.into(),
        }
    }
}

#[derive(Default)]
pub struct Collector {
    /// With the monotonic time at which each is closed.
    open_batches: Vec<(Batch, Time)>,
    /// Oldest first.
    pub unsaved_batches: VecDeque<Arc<Batch>>,
    /// The batches that were dropped before they were on the disk.
    pub lost_batch_count: u64,
    /// Oldest first.
    pub recent_samples: BTreeMap<LoopId, VecDeque<RecentSample>>,
}

impl Collector {
    /// `now` is on the monotonic clock.
    pub fn add_sample(&mut self, format: &Format, header: SampleHeader, values: &[f32], now: Time) {
        let SampleHeader { loop_id, period, utc_offset, has_all_columns, program_hash } = header;
        let time = period.saturating_mul(format.period_ns).saturating_add(utc_offset.unwrap_or(0)).max(0);
        let (stamp, slot) = (Stamp { time, utc_offset, period_ns: format.period_ns }, time / SLOT_DURATION);
        for (tier, layout) in format.layouts.iter().filter(|(tier, _)| has_all_columns || *tier == Tier::Fast) {
            let is_suitable = |(batch, _): &(Batch, _)| batch.slot == slot && Arc::ptr_eq(&batch.layout, layout);
            let index = self.open_batches.iter().position(is_suitable).unwrap_or_else(|| {
                let batch = Batch { tier: *tier, slot, layout: layout.clone(), series: BTreeMap::new() };
                self.open_batches.push((batch, now + SLOT_DURATION - time % SLOT_DURATION + CLOSING_DELAY));
                self.open_batches.len() - 1
            });
            let series = self.open_batches[index].0.series.entry(loop_id);
            let series = series.or_insert_with(|| Series::new(layout.column_names.len()));
            match has_all_columns && *tier == Tier::Fast {
                true => series.push_row(stamp, format.fast_indexes.iter().map(|&index| values[index])),
                false => series.push_row(stamp, values.iter().copied()),
            }
        }
        if has_all_columns {
            let samples = self.recent_samples.entry(loop_id).or_default();
            if samples.iter().all(|sample| sample.period != period) {
                samples.drain(..samples.len().saturating_sub(RECENT_SAMPLE_COUNT - 1));
                samples.push_back(RecentSample {
                    period,
                    utc_offset,
                    values: values.into(),
                    program_hash,
                    received_at: now,
                });
            }
        }
    }

    /// Queues the batches that are complete at the monotonic time `now` for the disk, and forgets outdated samples.
    pub fn close_batches(&mut self, now: Time) {
        let closed = self.open_batches.extract_if(.., |(_, closes_at)| *closes_at <= now);
        self.unsaved_batches.extend(closed.map(|(batch, _)| batch.into()));
        let excess_count = self.unsaved_batches.len().saturating_sub(UNSAVED_BATCH_COUNT_MAX);
        self.lost_batch_count += self.unsaved_batches.drain(..excess_count).count() as u64;
        self.recent_samples.retain(|_, samples| {
            samples.retain(|sample| now.saturating_sub(sample.received_at) < RECENT_DURATION);
            !samples.is_empty()
        });
    }

    pub fn list_batches(&self) -> impl Iterator<Item = &Batch> {
        self.unsaved_batches.iter().map(Arc::as_ref).chain(self.open_batches.iter().map(|(batch, _)| batch))
    }
}
