//! Fits a scenario to this machine's cores.

use crate::cores::are_cores_free;
use crate::workload::Workload;
use quorumloop_controller::{Registration, TRACE_EVENT_KIND};
use quorumloop_node::{Polling, count_cores};
use quorumloop_scenario::{FaultKind, Scenario};
use quorumloop_wire::{REPLICA_COUNT, Time};
use serde::{Deserialize, Serialize};

/// One core in this many is left to the checker, the recording and the kernel. Polling on every core multiplies the stalls.
const RESERVED_CORE_DIVISOR: usize = 8;
/// With fewer, all workers of a node stall at once too often.
const REDUNDANT_WORKER_COUNT: f64 = 3.0;
/// A shard's system calls and signatures cost a replica as much as about 70 loops, so a worker with up to this many has one
/// shard. With more loops, shards of half this size miss less, because their stages overlap; see `journal/hosting.md`.
const SHARD_SIZE: usize = 200;
/// In datagrams per second. Sending and dropping so many takes under a tenth of a core.
const LIGHT_FLOOD_RATE_MAX: f64 = 10_000.0;
/// The loops of the built-in scenario on a machine with enough cores.
pub const DEFAULT_LOOP_COUNT_MAX: usize = 200;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub core_count: usize,
    pub replica_worker_count: usize,
    pub sensor_worker_count: usize,
    pub actuator_worker_count: usize,
    /// Of all nodes together.
    pub total_worker_count: usize,
    pub checker_thread_count: usize,
    pub shard_size: usize,
    pub sensor_delay_ns: Time,
    pub polling: Polling,
    /// Each worker is pinned to a core that it may share, and the checker runs only while they sleep.
    pub shares_cores: bool,
    /// Sleeping workers get real-time priority where that is permitted, as in a deployment. Otherwise, beside other
    /// busy processes, the waits for a core on a period's 5 wake-ups can add up to more than the period.
    pub is_real_time: bool,
    /// Each node has a network namespace of its own, which needs root.
    pub has_namespaces: bool,
    /// A thread on each core measures the host's stalls, which workers can do themselves only with busy polling.
    pub monitors_cores: bool,
    /// Print the scheduling policy in effect to standard error.
    pub reports_scheduling: bool,
    /// The workers measure what they do at each time of a period, which takes two clock readings per system call.
    pub measures_activity: bool,
}

/// The loops of the built-in scenario that `core_count` cores can run in time.
pub fn get_default_loop_count(core_count: usize) -> usize {
    match core_count {
        ..2 => 4,
        2..4 => 50,
        _ => DEFAULT_LOOP_COUNT_MAX,
    }
}

/// Returns the built-in scenario for a machine with `core_count` cores.
pub fn format_default_scenario(core_count: usize, registration: &Registration) -> String {
    let (loop_count, controller) = (get_default_loop_count(core_count), &registration.program.get_description().name);
    let event_kind = registration.event_kinds.iter().find(|&kind| kind != TRACE_EVENT_KIND);
    let event = event_kind.map_or(String::new(), |kind| format!("\n[[event]]\nat_ms = 2000\nkind = {kind:?}\n"));
    let faults = include_str!("default.toml");
    format!("loop_count = {loop_count}\ncontroller = {controller:?}\n{faults}{event}")
}

fn has_heavy_flood(scenario: &Scenario) -> bool {
    scenario.faults.iter().any(|fault| match fault.kind {
        FaultKind::Flood { rate_per_s } => rate_per_s > LIGHT_FLOOD_RATE_MAX,
        FaultKind::VoteFlood { .. } | FaultKind::BudgetFlood { .. } => true,
        _ => false,
    })
}

/// Returns the workers of each replica node, of the sensor nodes and of the actuator nodes. The role that has the smallest
/// part of its demand gets the next worker, as far as `core_count` goes.
fn count_workers(scenario: &Scenario, workload: &Workload, has_slow_steps: bool, core_count: usize) -> [usize; 3] {
    // A worker should have one delay bound of work. Late frames cost a recovery ballot, so a sensor node gets twice the workers.
    let hop_us = scenario.timing.delay_bound_ns as f64 / 1e3;
    let demands = [workload.replica_us, 2.0 * workload.sensor_us, workload.actuator_us].map(|work_us| {
        // A loop has at most 5 steps at once, beside its agreement.
        (work_us / hop_us).clamp(REDUNDANT_WORKER_COUNT, (5 * scenario.loop_count + 1) as f64)
    });
    // The baseline with one replica gets the workers of one of four.
    let node_counts =
        [scenario.replica_node_count.max(REPLICA_COUNT), scenario.sensor_node_count, scenario.actuator_node_count];
    let fixed_counts = [scenario.worker_count, scenario.sensor_worker_count, scenario.actuator_worker_count];
    // A slow step is executed eagerly only if another worker can run the agreement meanwhile.
    let mut counts = [0, 1, 2].map(|role| fixed_counts[role].unwrap_or(1 + usize::from(role == 0 && has_slow_steps)));
    loop {
        let used_count: usize = counts.iter().zip(node_counts).map(|(count, node_count)| count * node_count).sum();
        let get_supply = |role: usize| counts[role] as f64 / demands[role];
        let roles = (0..3).filter(|&role| {
            fixed_counts[role].is_none() && get_supply(role) < 1.0 && used_count + node_counts[role] <= core_count
        });
        match roles.min_by(|&first, &second| get_supply(first).total_cmp(&get_supply(second))) {
            Some(role) => counts[role] += 1,
            None => return counts,
        }
    }
}

impl Plan {
    pub fn new(scenario: &Scenario) -> Self {
        Self::for_cores(scenario, count_cores(), scenario.polling.is_none() && are_cores_free())
    }

    /// Only on free cores do the workers poll, or the checker get a lower priority than they.
    pub fn for_cores(scenario: &Scenario, core_count: usize, are_free: bool) -> Self {
        let (workload, timing) = (Workload::estimate(scenario), scenario.timing);
        let has_slow_steps = scenario.loads.iter().any(|load| load.extra_step_time > 0);
        let available_count = core_count.saturating_sub((core_count / RESERVED_CORE_DIVISOR).max(1));
        let [replica_worker_count, sensor_worker_count, actuator_worker_count] =
            count_workers(scenario, &workload, has_slow_steps, available_count);
        let total_worker_count = scenario.replica_node_count * replica_worker_count
            + scenario.sensor_node_count * sensor_worker_count
            + scenario.actuator_node_count * actuator_worker_count;
        let is_automatic = scenario.polling.is_none() && are_free;
        let is_busy = is_automatic && total_worker_count < core_count;

        let Workload { replica_us, sensor_us, actuator_us, checker_us } = workload;
        let period_us = timing.period_ns as f64 / 1e3;
        let total_us = scenario.replica_node_count as f64 * replica_us
            + scenario.sensor_node_count as f64 * sensor_us
            + scenario.actuator_node_count as f64 * actuator_us
            + checker_us;
        // Workers that saturate the cores at a higher priority would starve the checker.
        let is_light = !has_heavy_flood(scenario) && total_us <= period_us * core_count as f64 / 2.0;
        let shares_cores = is_automatic && !is_busy && is_light;
        let polling = scenario.polling.unwrap_or(match (is_busy, shares_cores) {
            (true, _) => Polling::Busy,
            (_, true) => Polling::Hybrid,
            _ => Polling::Sleep,
        });
        // Replicas that share a core receive their frames in turn.
        let shared_delay_ns =
            (shares_cores && !has_slow_steps).then(|| timing.compute_default_sensor_delay(usize::MAX));
        Self {
            core_count,
            replica_worker_count,
            sensor_worker_count,
            actuator_worker_count,
            total_worker_count,
            // Half of a thread's time is left for catching up. An idle thread sleeps.
            checker_thread_count: (2.0 * checker_us / period_us).ceil() as usize,
            shard_size: match scenario.loop_count * REPLICA_COUNT / scenario.replica_node_count.max(REPLICA_COUNT) {
                _ if !scenario.has_default_shard_size => scenario.shard_size,
                loop_count if loop_count <= SHARD_SIZE * replica_worker_count => SHARD_SIZE,
                _ => SHARD_SIZE / 2,
            },
            sensor_delay_ns: timing
                .sensor_delay_ns
                .max(shared_delay_ns.filter(|_| scenario.has_default_sensor_delay).unwrap_or(0)),
            polling,
            shares_cores,
            is_real_time: (polling == Polling::Sleep || shares_cores) && is_light && !has_slow_steps,
            has_namespaces: false,
            monitors_cores: polling != Polling::Busy,
            reports_scheduling: true,
            measures_activity: false,
        }
    }
}
