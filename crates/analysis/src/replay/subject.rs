//! Names the nodes and the times of the replayed loop.

use super::shifts::Shift;
use crate::manifest::{Driver, Setup};
use crate::members::MemberTracker;
use crate::utc_time::UtcTime;
use quorumloop_engine::Shard;
use quorumloop_wire::{LoopId, NodeId, Period, ReplicaSet};
use std::cell::RefCell;

/// The replayed loop.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub setup: &'a Setup,
    /// With only the loop's device.
    pub shard: &'a Shard,
    pub members: &'a RefCell<MemberTracker>,
    pub loop_id: LoopId,
}

impl Subject<'_> {
    pub fn get_name(&self, node: NodeId) -> String {
        self.setup.get_node_name(node)
    }

    /// Returns the tick of `absolute_period` on the actuator's wall clock, unless the time is virtual or the run never started.
    pub fn find_utc_time(&self, absolute_period: Period, shift: Shift) -> Option<UtcTime> {
        let is_real = self.setup.manifest.driver == Driver::Run && absolute_period > 0;
        let tick = self.setup.scenario.timing.get_tick(absolute_period);
        is_real.then(|| UtcTime(tick - shift.from_wall_clock))
    }

    /// Returns the node of each replica index in `absolute_period`.
    pub fn list_replicas(&self, absolute_period: Period, shift: Shift) -> Vec<NodeId> {
        let true_period = absolute_period - self.setup.scenario.timing.round_to_periods(shift.from_true_time);
        self.members.borrow().get_replicas(true_period).collect()
    }

    /// Lists the names of those of `nodes` whose indexes are among `replicas`.
    pub fn format_nodes(&self, nodes: &[NodeId], replicas: ReplicaSet) -> String {
        Vec::from_iter(replicas.iter().filter_map(|replica| Some(self.get_name(*nodes.get(replica)?)))).join(" ")
    }

    /// Lists the names of the nodes that hold `replicas` at the last entry that was read.
    pub fn format_replicas(&self, replicas: ReplicaSet) -> String {
        self.format_nodes(&Vec::from_iter(self.members.borrow().get_replicas(Period::MAX)), replicas)
    }
}
