//! What a loop's stored state and commands belong to: the loop's name, the controller and the period.

use crate::{Cluster, Shard};
use quorumloop_controller::ControllerIdentity;
use quorumloop_wire::{Certificate, LoopId, NodeId, PublicKey, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The site of a cluster that names none, such as a scenario's.
const DEFAULT_SITE_ID: &str = "site0";

/// A loop's identity. Unlike its number, it does not change when other loops are added or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[warn(missing_docs)]
pub struct LoopName<'a> {
    /// The `id` of the loop's site, which is its name unless the site has been renamed.
    pub site_id: &'a str,
    /// Within the site, from 0.
    pub index: LoopId,
}

impl fmt::Display for LoopName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.site_id, self.index)
    }
}

impl LoopName<'_> {
    pub(crate) fn compute_binding(&self, controller_fingerprint: u64, period_ns: Time) -> u64 {
        let numbers = [self.index.into(), controller_fingerprint, period_ns as u64].map(u64::to_le_bytes);
        xxh3_64_with_seed(self.site_id.as_bytes(), xxh3_64(numbers.as_flattened()))
    }
}

/// The id and the loop numbers of each site, in loop order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites(pub Vec<(String, Range<LoopId>)>);

impl Sites {
    pub fn new_single(shards: &[Shard]) -> Self {
        Self(vec![(DEFAULT_SITE_ID.into(), 0..shards.last().map_or(0, |shard| shard.loops.end))])
    }

    pub(crate) fn compute_bindings(&self, controller_fingerprint: u64, period_ns: Time) -> Arc<[u64]> {
        let names = self
            .0
            .iter()
            .flat_map(|(site_id, loops)| (0..loops.len() as LoopId).map(|index| LoopName { site_id, index }));
        names.map(|name| name.compute_binding(controller_fingerprint, period_ns)).collect()
    }

    pub fn find_name(&self, loop_id: LoopId) -> Option<LoopName<'_>> {
        let (site_id, loops) = self.0.get(self.0.partition_point(|(_, loops)| loops.end <= loop_id))?;
        Some(LoopName { site_id, index: loop_id.checked_sub(loops.start)? })
    }

    pub fn find_loop(&self, name: LoopName) -> Option<LoopId> {
        self.0.iter().find(|(site_id, _)| site_id == name.site_id)?.1.clone().nth(name.index as usize)
    }
}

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
        let settings = [self, next].map(|layout| (&layout.controller, layout.period_ns, &layout.sites, &layout.shards));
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
