//! The settings under which an earlier release ran, and why its data can be refused.

use quorumloop_controller::{ControllerIdentity, Retention};
use quorumloop_engine::{Cluster, Layout, Sites};
use quorumloop_wire::{DecodeError, LoopId, NodeId, Time};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::ops::Range;

/// The table `carry_over` of a configuration. It counts only for a change that an earlier release has begun.
pub type CarryOverLines = BTreeMap<String, Retention>;

#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    #[error("it is corrupt")]
    Corrupt,
    /// The text names the cause and the remedy.
    #[error("{0}")]
    Refused(String),
}

impl From<DecodeError> for MigrationError {
    fn from(_: DecodeError) -> Self {
        Self::Corrupt
    }
}

/// What a file of an earlier release may need besides its own contents.
#[derive(Clone, Copy)]
pub struct ReleaseContext<'a> {
    pub carry_over: &'a CarryOverLines,
    /// Returns, newest first, the layouts under which version 0.1.0 has recorded in the data directory.
    pub list_recorded_layouts: &'a dyn Fn() -> Vec<ReleaseLayout>,
}

impl Default for ReleaseContext<'_> {
    fn default() -> Self {
        Self { carry_over: const { &CarryOverLines::new() }, list_recorded_layouts: &Vec::new }
    }
}

/// The settings under which an earlier release ran. Its node and loop ids are positions in its configuration.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct ReleaseLayout {
    pub controller: ControllerIdentity,
    pub state_size: usize,
    pub period_ns: Time,
    pub sites: Sites,
    pub shards: Vec<(Range<LoopId>, Vec<NodeId>)>,
    pub signing_keys: BTreeMap<NodeId, [u8; 32]>,
}

impl ReleaseLayout {
    pub(crate) fn convert_layout(&self, version: u32) -> Layout {
        let Self { controller, state_size, period_ns, sites, shards, .. } = self.clone();
        let version = if controller.revision.is_none() { 1 } else { version };
        Layout { version, controller, state_size, period_ns, sites, shards }
    }
}

impl From<&Cluster> for ReleaseLayout {
    fn from(cluster: &Cluster) -> Self {
        let Layout { controller, state_size, period_ns, sites, shards, .. } = cluster.get_layout();
        let replicas = shards.iter().flat_map(|(_, replicas)| replicas);
        let signing_keys = replicas.map(|&id| (id, cluster.public_keys[usize::from(id)].signing)).collect();
        Self { controller, state_size, period_ns, sites, shards, signing_keys }
    }
}
