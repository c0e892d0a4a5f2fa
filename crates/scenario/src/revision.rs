//! The difference between two generations, and when a scenario applies it.

use quorumloop_wire::{LoopId, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// How a generation differs from the previous one. A manifest stores these for a deployment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    pub generation: u32,
    /// They have shards of their own.
    pub added_loops: Vec<LoopId>,
    pub removed_loops: Vec<LoopId>,
    /// Each with its new name within its site.
    pub renamed_loops: BTreeMap<LoopId, String>,
}

/// A revision, and when it reaches the nodes.
#[derive(Clone, Debug)]
pub struct Change {
    pub at: Time,
    pub revision: Revision,
    /// The device of the added loops.
    pub device_index: usize,
    /// The nodes that get it later than `at`.
    pub delays: BTreeMap<NodeId, Time>,
}

impl Change {
    pub fn get_arrival_time(&self, node_id: NodeId) -> Time {
        self.at + self.delays.get(&node_id).unwrap_or(&0)
    }

    pub fn get_added_loops(&self) -> Range<LoopId> {
        let loops = &self.revision.added_loops;
        loops.first().map_or(0..0, |&first| first..first + loops.len() as LoopId)
    }
}
