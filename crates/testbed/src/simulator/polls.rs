//! What the operator knows of the replicas while a step of a replacement is pending.

use quorumloop_engine::Acknowledgement;
use quorumloop_node::CheckpointFile;
use quorumloop_wire::{NodeId, ShardId};
use std::collections::BTreeMap;

/// What a running replica node has answered to one poll.
#[derive(Clone)]
pub struct Answer {
    pub acknowledgements: BTreeMap<ShardId, Acknowledgement>,
    /// The contents of its disk.
    pub saved: CheckpointFile,
}

/// The answers of the nodes that run the generation before the pending step.
#[derive(Default)]
pub struct PollHistory {
    pub first: BTreeMap<NodeId, Answer>,
    pub previous: BTreeMap<NodeId, Answer>,
    pub last: BTreeMap<NodeId, Answer>,
}
