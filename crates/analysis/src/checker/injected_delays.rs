//! The delays that a scenario itself causes. In virtual time every other delay is the product's, and excuses nothing.

use super::attribution::get_step_time_max;
use super::faults::FaultCursor;
use super::roles::{find_role, select_replicas};
use super::timing_evidence::{Delay, TimingEvidence};
use crate::manifest::{Driver, Setup};
use quorumloop_engine::{Shard, StepFailure};
use quorumloop_scenario::{Fault, FaultKind, Load, SIMULATED_HOP_TIME, Scenario};
use quorumloop_wire::{LoopId, NodeId, ReplicaSet, Time};
use std::ops::Range;

/// The candidates of a slot with one inconsistent source.
const CANDIDATE_COUNT_MAX: usize = 5;
/// Stands for a step that runs until its timeout. The sum over all loops does not overflow.
const HUNG_STEP_TIME: Time = 1 << 40;

/// For the loops of one device.
#[derive(Default)]
pub struct InjectedDelays {
    /// The indexes of the loads that a running step may have started under.
    active_loads: Vec<usize>,
    /// By load; see [`compute_load_end`].
    load_ends: Vec<Time>,
    /// By the loop's index in the device.
    loops: Vec<TimingEvidence>,
}

/// Returns the longest time for which `step_times` can occupy all of `worker_count` workers at once.
fn compute_wait_time(mut step_times: Vec<Time>, worker_count: usize) -> Time {
    step_times.sort_unstable_by(|left, right| right.cmp(left));
    let divide_rest =
        |long_count| step_times.iter().skip(long_count).sum::<Time>() / (worker_count - long_count) as Time;
    (0..worker_count).map(divide_rest).min().unwrap_or(0)
}

/// Returns the time by which the workers can have finished one step of each loop of `load`. All of them can start under
/// it, because a long step is suspended.
fn compute_load_end(scenario: &Scenario, load: &Load) -> Time {
    let loop_count = (0..scenario.loop_count).filter(|&loop_id| load.loops.contains(loop_id as LoopId)).count();
    let step_count = loop_count.div_ceil(scenario.get_simulated_worker_count());
    load.interval.end.saturating_add(step_count as Time * load.extra_step_time)
}

/// Returns the longest hop of a datagram of `loop_id`, without processing.
fn compute_hop_time<'a>(faults: impl Iterator<Item = &'a Fault>, ends: [NodeId; 2], loop_id: LoopId) -> Time {
    let delays = faults.filter(|fault| fault.loops.contains(loop_id)).map(|fault| match &fault.kind {
        FaultKind::Link(link) if link.senders.contains(&ends[0]) && link.recipients.contains(&ends[1]) => {
            link.delay + link.jitter
        }
        _ => 0,
    });
    SIMULATED_HOP_TIME.end() + delays.sum::<Time>()
}

impl InjectedDelays {
    #[inline]
    pub fn get_evidence(&self, loop_index: usize) -> TimingEvidence {
        self.loops.get(loop_index).copied().unwrap_or_default()
    }

    /// `faults` must have been advanced to `period`, which is in times from time 0. `shard` must have one device.
    #[inline]
    pub fn update_delays(
        &mut self,
        setup: &Setup,
        shard: &Shard,
        faults: &FaultCursor,
        period: Range<Time>,
        has_new_faults: bool,
    ) {
        let loads = &setup.scenario.loads;
        if self.load_ends.len() < loads.len() {
            self.load_ends = loads.iter().map(|load| compute_load_end(&setup.scenario, load)).collect();
        }
        let is_active =
            |&index: &usize| loads[index].interval.start < period.end && period.start < self.load_ends[index];
        let active_loads = (0..loads.len()).filter(is_active);
        if has_new_faults || !active_loads.clone().eq(self.active_loads.iter().copied()) {
            self.active_loads = active_loads.collect();
            self.loops = vec![TimingEvidence::default(); shard.loops.len()];
            self.add_step_delays(setup, shard, faults, period.start);
            self.add_hop_delays(&setup.scenario, shard, faults);
        }
    }

    fn add_step_delays(&mut self, setup: &Setup, shard: &Shard, faults: &FaultCursor, tick: Time) {
        let (scenario, timing) = (&*setup.scenario, setup.scenario.timing);
        let is_timeout = |fault: &&Fault| fault.kind.find_step_failure() == Some(StepFailure::Timeout);
        let timeouts: Vec<_> = faults.get_faults(scenario).filter(is_timeout).collect();
        if timeouts.is_empty() && self.active_loads.is_empty() {
            return;
        }
        let intervals = self.active_loads.iter().map(|&index| &scenario.loads[index].interval);
        let times: Vec<_> = intervals.map(|interval| tick.clamp(interval.start, interval.end - 1)).collect();
        // The default of `run` depends on the machine.
        let worker_count_min = match setup.manifest.driver {
            Driver::Run => scenario.worker_count.unwrap_or(1),
            Driver::Simulate => scenario.get_simulated_worker_count(),
        };
        for (replica, &node) in shard.replicas.iter().enumerate() {
            let get_step_time = |loop_id: LoopId| {
                let is_hung = |fault: &&Fault| fault.node.is_none_or(|id| id == node) && fault.loops.contains(loop_id);
                let step_times = times.iter().map(|&time| scenario.get_extra_step_time(loop_id, time));
                if timeouts.iter().any(is_hung) { HUNG_STEP_TIME } else { step_times.max().unwrap_or(0) }
            };
            let shards = setup.cluster.shards.iter().filter(|shard| setup.has_role(shard, node));
            let step_times: Vec<_> = shards.flat_map(|shard| shard.loops.clone()).map(get_step_time).collect();
            let slow_loop_count = step_times.iter().filter(|&&time| time > 0).count();
            let runs_all_candidates = scenario.mode == quorumloop_protocol::ExecutionMode::Eager
                && scenario.candidate_limit > CANDIDATE_COUNT_MAX
                && scenario.get_simulated_worker_count() > CANDIDATE_COUNT_MAX * slow_loop_count;
            // A step of a period or more is suspended after one time slice. Its rest competes only with slow steps.
            let slice = |&time: &Time| if time < timing.period_ns { time } else { timing.delay_bound_ns / 2 };
            let [quick_wait_time, slow_wait_time] = [step_times.iter().map(slice).collect(), step_times]
                .map(|step_times| compute_wait_time(step_times, worker_count_min));
            let involved = ReplicaSet::from_replica(replica);
            for (evidence, loop_id) in self.loops.iter_mut().zip(shard.loops.clone()) {
                let is_covered = runs_all_candidates && faults.has_one_divergent_source(scenario, loop_id);
                let has_ballot = faults.has_inconsistent_sources(scenario, loop_id) && !is_covered;
                let (step_time, step_time_max) = (get_step_time(loop_id), get_step_time_max(timing, has_ballot));
                let wait_time = if step_time == 0 { quick_wait_time } else { slow_wait_time };
                if step_time > step_time_max {
                    evidence.add_delay(Delay::SlowStep, involved);
                } else if wait_time
                    > (timing.delay_bound_ns - SIMULATED_HOP_TIME.end()).clamp(0, step_time_max - step_time)
                {
                    evidence.add_delay(Delay::Overload, involved);
                }
            }
        }
    }

    fn add_hop_delays(&mut self, scenario: &Scenario, shard: &Shard, faults: &FaultCursor) {
        let (faults, device) = (faults.get_faults(scenario), &shard.devices[0]);
        let is_flooding = |fault: &Fault| {
            fault.node.is_some_and(|node| device.has_actuator(node)) && matches!(fault.kind, FaultKind::Flood { .. })
        };
        if faults.clone().any(is_flooding) {
            self.loops.iter_mut().for_each(|evidence| evidence.add_delay(Delay::Overload, ReplicaSet::EMPTY));
        }
        for node in shard.get_nodes() {
            if faults.clone().any(|fault| fault.kind.stalls_node(node)) {
                let involved = select_replicas(find_role(shard, node));
                self.loops.iter_mut().for_each(|evidence| evidence.add_delay(Delay::NodeStall, involved));
            }
        }
        let is_relevant = |fault: &&Fault| matches!(fault.kind, FaultKind::Link(_));
        let faults: Vec<_> = faults.filter(is_relevant).collect();
        for &sender in &shard.replicas {
            for recipient in shard.replicas.iter().copied().chain(device.get_actuators()).filter(|&id| id != sender) {
                let involved =
                    select_replicas([sender, recipient].into_iter().filter_map(|node| find_role(shard, node)));
                for (evidence, loop_id) in self.loops.iter_mut().zip(shard.loops.clone()) {
                    if compute_hop_time(faults.iter().copied(), [sender, recipient], loop_id)
                        > scenario.timing.delay_bound_ns
                    {
                        evidence.add_delay(Delay::LateHop, involved);
                    }
                }
            }
        }
    }
}
