//! Tells the operator what a replica has found on its disk.

use crate::observer::Observer;
use crate::recording::has_recording_directory;
use quorumloop_engine::Node;
use quorumloop_node::{StateLoss, StoredState};
use quorumloop_wire::LoopId;
use std::collections::BTreeSet;
use std::path::Path;

#[derive(Default)]
pub struct StoredStateSummary {
    loss: Option<StateLoss>,
    started_loops: BTreeSet<LoopId>,
}

impl StoredStateSummary {
    /// Call it before the node records anything: only an earlier recording shows that a missing file has been lost.
    pub fn log_stored_state(node: &Node, stored: &StoredState, data_directory: &Path) -> Self {
        let loss = stored.loss.filter(|&loss| loss != StateLoss::Missing || has_recording_directory(data_directory));
        let (stored_count, loop_count) = (stored.file.certificates.len(), node.cluster.count_loops_of(node.get_id()));
        let summary = format!("{} has the state of {stored_count} of {loop_count} loops", data_directory.display());
        let rest = "the others take it from the peers, or start from the initial state if those have none";
        match loss {
            Some(loss) => tracing::warn!("stored state is lost: {loss}. {summary}; {rest}"),
            None if stored_count < loop_count => tracing::info!("{summary}; {rest}"),
            None => tracing::info!("{summary}"),
        }
        let started_loops = match loss {
            Some(StateLoss::Missing | StateLoss::Corrupt) => {
                node.get_shards().flat_map(|shard| shard.loops.clone()).collect()
            }
            _ => stored.started_loops.clone(),
        };
        Self { loss, started_loops }
    }

    pub fn pass_to_observer(self, observer: &mut Observer) {
        observer.totals.checkpoint_loss = self.loss.map(|loss| loss.to_string());
        observer.lost_state.started_loops = self.started_loops;
    }
}
