//! Tells the operator what a replica has found on its disk.

use crate::observer::Observer;
use quorumloop_engine::Node;
use quorumloop_node::{InitialStart, StateLoss, StoredState};
use quorumloop_recorder::has_recording_directory;
use quorumloop_wire::LoopId;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

#[derive(Default)]
pub struct StoredStateSummary {
    loss: Option<StateLoss>,
    started_loops: BTreeSet<LoopId>,
    initial_starts: BTreeMap<LoopId, InitialStart>,
}

impl StoredStateSummary {
    /// Call it before the node records anything, because a recording shows that a missing file has been lost.
    pub fn log_stored_state(node: &Node, stored: &mut StoredState, data_directory: &Path) -> Self {
        let has_run = stored.has_saved_periods || has_recording_directory(data_directory);
        let loss = stored.loss.filter(|&loss| loss != StateLoss::Missing || has_run);
        let (stored_count, loop_count) = (stored.file.certificates.len(), node.cluster.count_loops_of(node.get_id()));
        let summary = format!("{} has the state of {stored_count} of {loop_count} loops", data_directory.display());
        let rest = "the others take it from the peers, or start from the initial state if those have none";
        match loss {
            Some(loss) => tracing::warn!("stored state is lost: {loss}. {summary}; {rest}"),
            None if stored_count < loop_count => tracing::info!("{summary}; {rest}"),
            None => tracing::info!("{summary}"),
        }
        if matches!(loss, Some(StateLoss::Missing | StateLoss::Corrupt | StateLoss::Unreadable)) {
            stored.file.lost_loops.extend(&stored.former_loops);
        }
        let started_loops = &stored.started_loops | &stored.file.lost_loops;
        Self { loss, started_loops, initial_starts: stored.file.initial_starts.clone() }
    }

    pub fn pass_to_observer(self, observer: &mut Observer) {
        observer.totals.checkpoint_loss = self.loss.map(|loss| loss.to_string());
        observer.lost_state.started_loops = self.started_loops;
        for (loop_id, start) in self.initial_starts {
            observer.lost_state.add_start(loop_id, start, &mut observer.alarms);
        }
    }
}
