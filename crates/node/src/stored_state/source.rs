//! What one checkpoint file, a replica's own or an import, offers for the loops that the replica holds now.

use super::refusal::{Obstacle, Refusals};
use crate::CheckpointFile;
use quorumloop_controller::{CommandHistory, Retention};
use quorumloop_engine::{CertificateOpener, EarlierLayout, EarlierLayouts, Layout, Node, OpenError};
use quorumloop_wire::{CheckpointId, LoopId, Period, Time};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

/// A valid certificate, in the present terms.
pub struct Candidate {
    pub id: CheckpointId,
    pub commands: CommandHistory,
    pub is_initial_state: bool,
}

impl Candidate {
    /// True if its epoch or its newest command is from before a change that has discarded the state of `time`.
    pub fn is_discarded_at(&self, time: Time, period_ns: Time) -> bool {
        let effect_period = self.commands.find_newest().map(|newest| newest.effect_period);
        effect_period.into_iter().chain([self.id.epoch]).any(|period| period <= time / period_ns + 1)
    }

    /// True if the command in force in `period` has yet to expire.
    pub fn has_timed_command(&self, period: Period) -> bool {
        let accepted = self.commands.find_command_in_force(period);
        accepted.is_some_and(|accepted| (period + 1..Period::MAX).contains(&accepted.command.expiry_period))
    }

    /// A host can have continued a loop from an outdated or the initial state, so a later checkpoint need not have the
    /// later command.
    pub fn compare_commands(&self, other: &Self) -> Ordering {
        let commands = [self, other].map(|candidate| candidate.commands.find_newest());
        let [left, right] =
            commands.map(|newest| newest.map(|newest| (newest.command.sequence, &newest.command.values)));
        let [left_period, right_period] = commands.map(|newest| newest.map(|newest| newest.effect_period));
        // Conversions to other periods can round one command's effect differently.
        if left == right { Ordering::Equal } else { left_period.cmp(&right_period) }
    }
}

/// All loops have their present numbers.
pub struct Source<'a> {
    pub file: &'a CheckpointFile,
    pub writer: EarlierLayout,
    /// The operator's decision about the change from `writer`.
    pub retention: Option<Retention>,
    /// The number of each loop in `file`.
    pub stored_ids: BTreeMap<LoopId, LoopId>,
    /// Those that the certificates of the file, and of its writer's peers, may need.
    pub earlier_layouts: Vec<EarlierLayout>,
    pub candidates: BTreeMap<LoopId, Candidate>,
    pub invalid_loops: BTreeSet<LoopId>,
}

impl<'a> Source<'a> {
    /// Returns the signing key of the file's writer. A file of version 1 or 2 does not name it.
    pub fn find_writer_key(&self) -> Option<&[u8; 32]> {
        self.writer.layout.signing_keys.get(&self.file.writer_id?)
    }

    /// `file` must have a layout.
    pub fn open_file(file: &'a CheckpointFile, node: &Node, current: &Layout, refusals: &mut Refusals) -> Self {
        let (cluster, layout) = (&*node.cluster, file.layout.clone().expect("the file has a layout"));
        let get_change_id = |earlier: &Layout| {
            let change_id = earlier.compute_change_id(current);
            file.discard_counts.get(&change_id).map_or(change_id.clone(), |count| format!("{change_id}-{count}"))
        };
        let find_retention = |change_id: &str| cluster.carry_over.get(change_id).copied();
        let loops = node.get_shards().flat_map(|shard| shard.loops.clone());
        let stored_ids: BTreeMap<_, _> =
            loops.filter_map(|id| Some((id, layout.sites.find_loop(cluster.get_loop_name(id))?))).collect();
        let has_same_settings = layout.compute_change_id(current) == current.compute_change_id(current);
        let writer =
            EarlierLayout { change_id: get_change_id(&layout), layout, loops: stored_ids.keys().copied().collect() };
        let retention = find_retention(&writer.change_id);

        let update_layout = |EarlierLayout { layout, change_id, loops }: &EarlierLayout| {
            let change_id = match retention {
                _ if has_same_settings && !change_id.is_empty() => change_id.clone(),
                Some(Retention::Commands | Retention::Nothing) => writer.change_id.clone(),
                _ => get_change_id(layout),
            };
            let loops = stored_ids.iter().filter(|(_, stored_id)| loops.contains(stored_id)).map(|(&id, _)| id);
            EarlierLayout { layout: layout.clone(), change_id, loops: loops.collect() }
        };
        let layouts = file.earlier_layouts.iter().map(update_layout).chain([writer.clone()]);
        let (discarded_layouts, earlier_layouts): (Vec<_>, Vec<_>) = layouts
            .filter(|earlier| earlier.layout != *current)
            .partition(|earlier| find_retention(&earlier.change_id) == Some(Retention::Nothing));

        let is_kept = |loop_id| !discarded_layouts.iter().any(|earlier| earlier.loops.contains(loop_id));
        let kept_ids = stored_ids.iter().filter(|(loop_id, _)| is_kept(loop_id));
        let certificates: BTreeMap<_, _> =
            kept_ids.filter_map(|(&id, stored_id)| Some((id, file.certificates.get(stored_id)?.clone()))).collect();
        let layouts = EarlierLayouts::new(cluster, &earlier_layouts, &certificates);
        let (node, mut opener) =
            (&Node { earlier_layouts: layouts.into(), ..node.clone() }, CertificateOpener::default());
        let (mut candidates, mut invalid_loops) = (BTreeMap::new(), BTreeSet::new());
        let [state, initial_state] = &mut [(); 2].map(|()| vec![0; current.state_size]);
        for (&loop_id, bytes) in &certificates {
            match opener.open_certificate(node, loop_id, bytes, state, &mut || true) {
                Ok((checkpoint, _)) => {
                    cluster.program.write_initial_state(loop_id, initial_state);
                    let commands = cluster.program.get_command_history(state);
                    let is_initial_state = state == initial_state;
                    candidates.insert(loop_id, Candidate { id: checkpoint.id, commands, is_initial_state });
                }
                Err(OpenError::Invalid(_)) => _ = invalid_loops.insert(loop_id),
                Err(OpenError::NotConverted(index, error)) => {
                    let name = cluster.get_loop_name(loop_id).to_string();
                    refusals.add_obstacle(&earlier_layouts[index], Obstacle::Conversion(name, error));
                }
            }
        }
        Self { file, writer, retention, stored_ids, earlier_layouts, candidates, invalid_loops }
    }
}
