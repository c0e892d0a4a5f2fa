//! What a loop's stored state and commands belong to: the loop's name, the controller and the period.

use crate::{Cluster, LoopName, Shard, Sites};
use quorumloop_controller::ControllerIdentity;
use quorumloop_wire::{Certificate, LoopId, NodeId, PublicKey, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// The settings under which certificates were signed, as a checkpoint file records them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub controller: ControllerIdentity,
    pub state_size: usize,
    pub period_ns: Time,
    pub sites: Sites,
    /// The loops and the replica nodes of each shard, in loop order.
    pub shards: Vec<(Range<LoopId>, Vec<NodeId>)>,
    /// The signing key of each replica node.
    pub signing_keys: BTreeMap<NodeId, [u8; 32]>,
}

impl Layout {
    /// `public_keys` is indexed by node id.
    pub fn new(
        controller: ControllerIdentity,
        state_size: usize,
        period_ns: Time,
        sites: Sites,
        shards: &[Shard],
        public_keys: &[PublicKey],
    ) -> Self {
        let replicas = shards.iter().flat_map(|shard| &shard.replicas);
        let signing_keys = replicas.map(|&node_id| (node_id, public_keys[usize::from(node_id)].signing)).collect();
        let shards = shards.iter().map(|shard| (shard.loops.clone(), shard.replicas.clone())).collect();
        Self { controller, state_size, period_ns, sites, shards, signing_keys }
    }

    /// By replica index; empty if there is no such loop.
    pub fn get_replicas(&self, loop_id: LoopId) -> &[NodeId] {
        let shard = self.shards.get(self.shards.partition_point(|(loops, _)| loops.end <= loop_id));
        shard.map_or(&[], |(_, replicas)| replicas)
    }

    /// Returns `None` for a layout of version 0.1.0, whose states have no binding.
    pub fn find_binding(&self, name: LoopName) -> Option<u64> {
        self.controller.revision.map(|revision| name.compute_binding(revision.fingerprint, self.period_ns))
    }

    /// True if `certificate` claims to be one of the loop `name` under this layout.
    pub(crate) fn is_certificate_of(&self, name: LoopName, certificate: &Certificate) -> bool {
        self.sites.find_name(certificate.checkpoint.loop_id) == Some(name)
            && certificate.state.len() == self.state_size
            && self.find_binding(name).is_none_or(|binding| certificate.state.ends_with(&binding.to_le_bytes()))
    }

    /// Returns the key under which a configuration's `carry_over` decides about the change from this layout to `next`.
    /// It is the same on all replicas, whichever of them have had their keys replaced.
    pub fn compute_change_id(&self, next: &Self) -> String {
        let settings =
            [self, next].map(|layout| (&layout.controller, layout.period_ns, layout.sites.get_runs(), &layout.shards));
        format!("change-{:08x}", xxh3_64(format!("{settings:?}").as_bytes()) as u32)
    }
}

impl Cluster {
    pub fn get_layout(&self) -> Layout {
        let (state_size, period_ns) = (self.settings.state_size, self.settings.timing.period_ns);
        let (controller, sites) = (self.program.get_identity(), self.get_sites().clone());
        Layout::new(controller, state_size, period_ns, sites, &self.shards, &self.public_keys)
    }

    /// Panics if there is no such loop.
    pub fn get_loop_name(&self, loop_id: LoopId) -> LoopName<'_> {
        self.get_sites().find_name(loop_id).expect("the loop belongs to a site")
    }

    /// Returns a hash of the loop's name, the controller and the period. Signatures on checkpoints and commands cover
    /// it.
    pub fn get_loop_binding(&self, loop_id: LoopId) -> u64 {
        self.program.get_binding(loop_id)
    }

    /// True if `state` is one of this loop, controller and period.
    pub fn has_current_binding(&self, loop_id: LoopId, state: &[u8]) -> bool {
        state.len() == self.settings.state_size && self.ends_with_binding(loop_id, state)
    }

    fn ends_with_binding(&self, loop_id: LoopId, bytes: &[u8]) -> bool {
        bytes.ends_with(&self.get_loop_binding(loop_id).to_le_bytes())
    }

    /// True if the valid, encoded `certificate` has the loop's present number and binding, and so needs no conversion.
    pub fn is_current_certificate(&self, loop_id: LoopId, certificate: &[u8]) -> bool {
        Certificate::parse_checkpoint(certificate).is_ok_and(|checkpoint| checkpoint.loop_id == loop_id)
            && self.ends_with_binding(loop_id, certificate)
    }
}
