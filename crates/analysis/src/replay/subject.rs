//! Names the nodes and the times of the replayed loop.

use super::shifts::Shift;
use crate::manifest::{Driver, Setup};
use crate::utc_time::UtcTime;
use quorumloop_engine::Shard;
use quorumloop_wire::{LoopId, NodeId, Period, ReplicaSet};

/// The replayed loop.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub setup: &'a Setup,
    /// With only the loop's device.
    pub shard: &'a Shard,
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

    /// Lists the names of the nodes that hold `replicas`.
    pub fn format_replicas(&self, replicas: ReplicaSet) -> String {
        let nodes = replicas.iter().filter_map(|replica| self.shard.replicas.get(replica));
        nodes.map(|&node| self.get_name(node)).collect::<Vec<_>>().join(" ")
    }
}
