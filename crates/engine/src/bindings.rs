//! The names of a cluster's loops, and the bindings of their states to those names.

use crate::{CHECKPOINT_VERSION, Cluster, Layout, LoopName};
use quorumloop_wire::{Certificate, LoopId};

impl Cluster {
    pub fn get_layout(&self) -> Layout {
        Layout {
            version: CHECKPOINT_VERSION,
            controller: self.program.get_identity(),
            state_size: self.settings.state_size,
            period_ns: self.settings.timing.period_ns,
            sites: self.get_bound_sites().clone(),
            shards: self.shards.iter().map(|shard| (shard.loops.clone(), shard.replicas.clone())).collect(),
        }
    }

    /// Returns the present name, or the bound one of a masked loop. Panics if there is no such loop.
    pub fn get_loop_name(&self, loop_id: LoopId) -> LoopName<'_> {
        self.get_sites().find_name(loop_id).unwrap_or_else(|| self.get_bound_name(loop_id))
    }

    /// Returns the name that the loop's state and links are bound to. Panics if there is no such loop.
    pub fn get_bound_name(&self, loop_id: LoopId) -> LoopName<'_> {
        self.get_bound_sites().find_name(loop_id).expect("the loop belongs to a site")
    }

    /// Returns a hash of the loop's name, the controller and the period. Signatures on checkpoints and commands cover
    /// it.
    pub fn get_loop_binding(&self, loop_id: LoopId) -> u64 {
        self.program.get_binding(loop_id)
    }

    /// True if `state` is one of this loop, controller and period.
    pub fn has_current_binding(&self, loop_id: LoopId, state: &[u8]) -> bool {
        state.len() == self.settings.state_size && state.ends_with(&self.get_loop_binding(loop_id).to_le_bytes())
    }

    /// True if the valid, encoded `certificate` has the loop's id and present binding, and so needs no conversion.
    pub fn is_current_certificate(&self, loop_id: LoopId, certificate: &[u8]) -> bool {
        Certificate::parse_checkpoint(certificate).is_ok_and(|checkpoint| checkpoint.loop_id == loop_id)
            && Certificate::parse_state(certificate).is_ok_and(|state| self.has_current_binding(loop_id, state))
    }
}
