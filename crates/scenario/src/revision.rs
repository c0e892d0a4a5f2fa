//! The difference between two generations, and when a scenario applies it.

use quorumloop_wire::{LoopId, NodeId, ShardId, Time};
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
    /// In a scenario these follow from [`Change::replacement`], once the shards are known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub member_changes: Vec<MemberChange>,
}

impl Revision {
    /// The members that start a shard in this generation.
    pub fn list_admissions(&self) -> impl Iterator<Item = &MemberChange> {
        self.member_changes.iter().filter(|change| change.step == ReplacementStep::Admit)
    }
}

/// The replacement of a member takes one generation for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplacementStep {
    /// The outgoing member stops the shard, and the other nodes disconnect it.
    Start,
    /// The incoming member starts the shard.
    Admit,
    /// The outgoing member's key is revoked.
    End,
}

/// One step by which `node` takes over the replica `index` of `shard`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberChange {
    pub shard: ShardId,
    pub index: usize,
    pub node: NodeId,
    pub step: ReplacementStep,
}

/// One step by which `incoming` takes over those shards of `outgoing` in which it is no member.
#[derive(Clone, Copy, Debug)]
pub struct NodeReplacement {
    pub outgoing: NodeId,
    pub incoming: NodeId,
    /// The operator declares that `outgoing` never runs those shards again, and does not wait for it.
    pub is_outgoing_lost: bool,
    pub step: ReplacementStep,
}

/// A revision, and when it reaches the nodes.
#[derive(Clone, Debug)]
pub struct Change {
    /// The operator issues it at this time, or once the previous change and its own step allow that.
    pub at: Time,
    pub revision: Revision,
    pub replacement: Option<NodeReplacement>,
    /// The device of the added loops.
    pub device_index: usize,
    /// The nodes that get it late.
    pub delays: BTreeMap<NodeId, Time>,
}

impl Change {
    pub fn get_added_loops(&self) -> Range<LoopId> {
        let loops = &self.revision.added_loops;
        loops.first().map_or(0..0, |&first| first..first + loops.len() as LoopId)
    }
}
