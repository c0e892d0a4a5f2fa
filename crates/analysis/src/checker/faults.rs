//! What the scenario's faults mean for one shard and one loop.

use quorumloop_engine::{Role, Shard};
use quorumloop_protocol::LoopSet;
use quorumloop_scenario::{Fault, FaultKind, Scenario};
use quorumloop_wire::{LoopId, NodeId, Time};
use std::ops::Range;

pub fn get_faulty_loops(shard: &Shard, fault: &Fault) -> LoopSet {
    let mut loops = LoopSet::EMPTY;
    for (index, loop_id) in shard.loops.clone().enumerate() {
        loops.set_member(index, fault.loops.contains(loop_id));
    }
    loops
}

/// True if the fault gives one replica another state than its peers.
pub fn is_corruption(kind: &FaultKind) -> bool {
    matches!(kind, FaultKind::CorruptState { .. })
        || kind.find_step_failure().is_some_and(|failure| !failure.is_abort())
}

/// True if the fault can keep a frame of the loop from a replica or change it.
pub fn affects_sensors(scenario: &Scenario, fault: &Fault, loop_id: LoopId) -> bool {
    let is_sensor = |&node: &NodeId| scenario.find_loop_role(node, loop_id) == Some(Role::Sensor);
    fault.loops.contains(loop_id)
        && match &fault.kind {
            FaultKind::Link(link) => link.senders.iter().any(is_sensor),
            _ => fault.node.iter().any(is_sensor),
        }
}

/// Sweeps over the scenario's faults in time order.
#[derive(Default)]
pub struct FaultCursor {
    next_index: usize,
    active_indexes: Vec<usize>,
}

impl FaultCursor {
    /// Selects the faults that overlap `interval`, whose bounds must not decrease. If the selection changed, returns
    /// the indexes of the faults that have just started.
    #[inline]
    pub fn enter_interval(&mut self, scenario: &Scenario, interval: Range<Time>) -> Option<Range<usize>> {
        let (first_index, active_count) = (self.next_index, self.active_indexes.len());
        self.active_indexes.retain(|&index| scenario.faults[index].interval.end > interval.start);
        let has_ended = self.active_indexes.len() < active_count;
        while scenario.faults.get(self.next_index).is_some_and(|fault| fault.interval.start < interval.end) {
            self.active_indexes.push(self.next_index);
            self.next_index += 1;
        }
        (has_ended || first_index < self.next_index).then_some(first_index..self.next_index)
    }

    pub fn get_indexes(&self) -> &[usize] {
        &self.active_indexes
    }

    /// True if the replicas of the loop may receive different frames in time.
    pub fn has_inconsistent_sources(&self, scenario: &Scenario, loop_id: LoopId) -> bool {
        self.get_faults(scenario).filter(|fault| affects_sensors(scenario, fault, loop_id)).any(|fault| {
            match &fault.kind {
                FaultKind::Link(link) => !is_timely_link(scenario, link),
                _ => true,
            }
        })
    }

    /// True if the only fault of the loop's sensors makes one source diverge.
    pub fn has_one_divergent_source(&self, scenario: &Scenario, loop_id: LoopId) -> bool {
        let mut divergent = [false; quorumloop_wire::SOURCE_COUNT_MAX];
        for fault in self.get_faults(scenario).filter(|fault| affects_sensors(scenario, fault, loop_id)) {
            match &fault.kind {
                FaultKind::DivergentSensor { sources } => {
                    divergent = std::array::from_fn(|source| divergent[source] || sources[source])
                }
                FaultKind::Link(link) if is_timely_link(scenario, link) => {}
                _ => return false,
            }
        }
        divergent.into_iter().filter(|&is_divergent| is_divergent).count() == 1
    }

    pub fn get_faults<'a>(&'a self, scenario: &'a Scenario) -> impl Iterator<Item = &'a Fault> + Clone {
        self.active_indexes.iter().map(|&index| &scenario.faults[index])
    }
}

fn is_timely_link(scenario: &Scenario, link: &quorumloop_scenario::Link) -> bool {
    link.loss == 0.0 && link.delay + link.jitter <= scenario.timing.delay_bound_ns
}
