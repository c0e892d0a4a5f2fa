//! What a loop's stored state and commands belong to: the loop's name, the controller and the period.

use crate::{LoopName, Sites};
use quorumloop_controller::{ControllerIdentity, Retention};
use quorumloop_wire::{Certificate, LoopId, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The version of the checkpoint file, and of the arrangement of a loop's state in it.
pub const CHECKPOINT_VERSION: u32 = 5;
/// The first version with the present format of that file, and with loop ids that never change.
pub const STABLE_ID_VERSION: u32 = 4;

/// The settings under which the certificates of some loops are signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The [`CHECKPOINT_VERSION`] of the release that arranged the states.
    pub version: u32,
    pub controller: ControllerIdentity,
    pub state_size: usize,
    pub period_ns: Time,
    pub sites: Sites,
    /// The loops and the replica nodes of each shard, in loop order.
    pub shards: Vec<(Range<LoopId>, Vec<NodeId>)>,
}

/// A layout that the present one has replaced. A loop's newest certificate may still be of that layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub layout: Layout,
    /// What the operator has chosen to keep of its states. Without a choice, the controller must convert them.
    pub retention: Option<Retention>,
}

impl Layout {
    /// By replica index; empty if there is no such loop.
    pub fn get_replicas(&self, loop_id: LoopId) -> &[NodeId] {
        let shard = self.shards.get(self.shards.partition_point(|(loops, _)| loops.end <= loop_id));
        shard.filter(|(loops, _)| loops.contains(&loop_id)).map_or(&[], |(_, replicas)| replicas)
    }

    /// Returns the layout of only `loops`, unless it has none of them.
    pub fn select_loops(&self, loops: &Range<LoopId>) -> Option<Self> {
        let later_shards = &self.shards[self.shards.partition_point(|(other, _)| other.end <= loops.start)..];
        let shards = later_shards.iter().take_while(|(other, _)| other.start < loops.end);
        let shards = Vec::from_iter(
            shards.map(|(other, replicas)| (other.start.max(loops.start)..other.end.min(loops.end), replicas.clone())),
        );
        (!shards.is_empty()).then(|| {
            let (controller, sites) = (self.controller.clone(), self.sites.select_loops(loops.clone()));
            Self { controller, sites, shards, ..*self }
        })
    }

    /// True if a state needs no conversion from this layout to `other`, apart from its binding.
    pub fn has_same_program(&self, other: &Self) -> bool {
        (self.version, &self.controller, self.period_ns) == (other.version, &other.controller, other.period_ns)
    }

    /// Returns `None` if the controller has no revision. Its states then have no binding.
    pub fn find_binding(&self, name: LoopName) -> Option<u64> {
        self.controller.revision.map(|revision| self.sites.compute_binding(name, revision.fingerprint, self.period_ns))
    }

    /// True if `certificate` claims to be one of `loop_id` under this layout.
    pub fn is_certificate_of(&self, loop_id: LoopId, certificate: &Certificate) -> bool {
        let Some(name) = self.sites.find_name(loop_id) else { return false };
        let has_id = certificate.checkpoint.loop_id == loop_id;
        // A later loop can have a removed one's name. Only earlier releases have given a loop another id.
        let has_binding = |binding: u64| {
            certificate.state.ends_with(&binding.to_le_bytes()) && (has_id || self.version < STABLE_ID_VERSION)
        };
        certificate.state.len() == self.state_size && self.find_binding(name).map_or(has_id, has_binding)
    }
}

impl Predecessor {
    /// See [`Layout::select_loops`].
    pub fn select_loops(&self, loops: &Range<LoopId>) -> Option<Self> {
        Some(Self { layout: self.layout.select_loops(loops)?, retention: self.retention })
    }
}
