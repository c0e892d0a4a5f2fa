//! Fits a scenario to this machine's cores.

use crate::cores::are_cores_free;
use crate::workload::Workload;
use quorumloop_controller::{Registration, TRACE_EVENT_KIND};
use quorumloop_engine::SHARD_SIZE_MAX;
use quorumloop_node::{Polling, count_cores};
use quorumloop_scenario::{FaultKind, Scenario};
use quorumloop_testbed::orchestration::plan_process_actions;
use quorumloop_wire::{REPLICA_COUNT, Time};
use serde::{Deserialize, Serialize};

/// One core in this many is left to the checker, the recording and the kernel. Polling on every core multiplies the stalls.
const RESERVED_CORE_DIVISOR: usize = 8;
/// With fewer, all workers of a node stall at once too often.
const REDUNDANT_WORKER_COUNT: f64 = 3.0;
/// A shard's system calls and signatures cost a replica as much as about 70 loops, so a worker with up to this many has one
/// shard. With more loops it still has one if the device nodes have a thread for each. Otherwise shards of half this size miss less,
/// because their stages overlap; see `journal/thousands-of-loops.md`.
const SHARD_SIZE: usize = 200;
/// In datagrams per second. Sending and dropping so many takes under a tenth of a core.
const LIGHT_FLOOD_RATE_MAX: f64 = 10_000.0;
/// Likewise for datagrams whose signature the actuator node verifies.
const LIGHT_VOTE_FLOOD_RATE_MAX: f64 = 2_000.0;
/// What a replica takes on a core with other workers, beside its [`Workload`]: context switches, idle polls and cold caches.
const SHARED_CORE_OVERHEAD_US: f64 = 85.0;
/// The part of a period that the replicas of one core may take. The rest is for checkpoints, recovery ballots and device nodes.
const SHARED_CORE_LOAD_MAX: f64 = 0.32;
/// The loops of the built-in scenario on a machine with enough cores.
pub const DEFAULT_LOOP_COUNT_MAX: usize = 200;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub core_count: usize,
    pub replica_worker_count: usize,
    pub sensor_worker_count: usize,
    pub actuator_worker_count: usize,
    /// The sensor and the actuator workers run on the same threads, because they work at different times of a period.
    pub shares_device_threads: bool,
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
        FaultKind::VoteFlood { rate_per_s, .. } => rate_per_s > LIGHT_VOTE_FLOOD_RATE_MAX,
        FaultKind::BudgetFlood { .. } => true,
        _ => false,
    })
}

/// The threads of the replica nodes, or of one or both kinds of device nodes.
#[derive(Clone, Copy)]
struct Pool {
    /// The processes that each get `thread_count` threads.
    process_count: usize,
    /// The threads with which each has one delay bound of work.
    demand: f64,
    thread_count: usize,
    is_fixed: bool,
}

impl Pool {
    fn get_supply(&self) -> f64 {
        self.thread_count as f64 / self.demand.max(REDUNDANT_WORKER_COUNT)
    }
}

/// The pool that has the smallest part of its demand gets the next thread, as far as `core_count` goes.
fn allocate_threads<const N: usize>(mut pools: [Pool; N], core_count: usize) -> [Pool; N] {
    loop {
        let used_count: usize = pools.iter().map(|pool| pool.thread_count * pool.process_count).sum();
        let growing_pools = pools
            .iter_mut()
            .filter(|pool| !pool.is_fixed && pool.get_supply() < 1.0 && used_count + pool.process_count <= core_count);
        match growing_pools.min_by(|first, second| first.get_supply().total_cmp(&second.get_supply())) {
            Some(pool) => pool.thread_count += 1,
            None => return pools,
        }
    }
}

/// Returns the workers of each replica node, of the sensor nodes and of the actuator nodes, and true if the last two share their
/// threads. They do if `core_count` is too small for the work of either.
fn count_workers(
    scenario: &Scenario,
    workload: &Workload,
    has_slow_steps: bool,
    core_count: usize,
) -> ([usize; 3], bool) {
    let hop_us = scenario.timing.delay_bound_ns as f64 / 1e3;
    let create_pool = |process_count, work_us: f64, fixed_count: Option<usize>, count_min| Pool {
        process_count,
        // A loop has at most 5 steps at once, beside its agreement.
        demand: (work_us / hop_us).min((5 * scenario.loop_count + 1) as f64),
        thread_count: fixed_count.unwrap_or(count_min),
        is_fixed: fixed_count.is_some(),
    };
    let pools = [
        // The baseline with one replica gets the workers of one of four. A slow step is executed eagerly only if another worker
        // can run the agreement meanwhile.
        create_pool(
            scenario.replica_node_count.max(REPLICA_COUNT),
            workload.replica_us,
            scenario.worker_count,
            1 + usize::from(has_slow_steps),
        ),
        // Late frames cost a recovery ballot, so a sensor node gets twice the workers.
        create_pool(scenario.sensor_node_count, 2.0 * workload.sensor_us, scenario.sensor_worker_count, 1),
        create_pool(scenario.actuator_node_count, workload.actuator_us, scenario.actuator_worker_count, 1),
    ];
    let separate_pools @ [_, device_pools @ ..] = allocate_threads(pools, core_count);
    let used_count: usize = separate_pools.iter().map(|pool| pool.thread_count * pool.process_count).sum();
    let shares_threads = used_count <= core_count
        && device_pools.iter().any(|pool| (pool.thread_count as f64) < pool.demand)
        && device_pools.iter().all(|pool| !pool.is_fixed && pool.process_count == 1)
        // They are then one process, so the scenario must stop none of them.
        && plan_process_actions(scenario).iter().all(|&(_, node_id, _)| scenario.find_device(node_id).is_none());
    if !shares_threads {
        return (separate_pools.map(|pool| pool.thread_count), false);
    }
    // A replica gets a further worker only once its shard can have a device thread. The frames of a thread's second shard are late.
    let device_us = (workload.sensor_us + workload.actuator_us).max(1.25 * workload.replica_us);
    let device_pool = create_pool(1, device_us, None, 2);
    let [replica_count, device_count] =
        allocate_threads([pools[0], device_pool], core_count).map(|pool| pool.thread_count);
    ([replica_count, device_count, device_count], true)
}

/// True if the replicas can take turns on all cores but one. The checker, the kernel's threads and a starting process then run
/// on that one, and delay no worker. With a core for each replica, that gains nothing; see `journal/few-cores.md`.
fn can_spare_core(scenario: &Scenario, workload: &Workload, core_count: usize) -> bool {
    if !(2..=scenario.replica_node_count).contains(&core_count) {
        return false;
    }
    let replica_count_per_core = scenario.replica_node_count.div_ceil(core_count - 1);
    let core_work_us = replica_count_per_core as f64 * (workload.replica_us + SHARED_CORE_OVERHEAD_US);
    core_work_us <= SHARED_CORE_LOAD_MAX * scenario.timing.period_ns as f64 / 1e3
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
        let ([replica_worker_count, sensor_worker_count, actuator_worker_count], shares_device_threads) =
            count_workers(scenario, &workload, has_slow_steps, available_count);
        let total_worker_count = scenario.replica_node_count * replica_worker_count
            + scenario.sensor_node_count * sensor_worker_count
            + if shares_device_threads { 0 } else { scenario.actuator_node_count * actuator_worker_count };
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
        let takes_turns = is_automatic && !is_busy && is_light;
        let spares_core = takes_turns && !has_slow_steps && can_spare_core(scenario, &workload, core_count);
        let shares_cores = takes_turns && !spares_core;
        let polling = scenario.polling.unwrap_or(match (is_busy, spares_core, shares_cores) {
            (true, ..) => Polling::Busy,
            (_, true, _) => Polling::Yield,
            (.., true) => Polling::Hybrid,
            _ => Polling::Sleep,
        });
        let shared_delay_ns = match (takes_turns, shares_device_threads) {
            _ if has_slow_steps => None,
            // Replicas that share a core receive their frames in turn.
            (true, _) => Some(timing.compute_default_sensor_delay(usize::MAX)),
            // The sensor nodes have fewer threads than their work needs.
            (_, true) => Some(timing.limit_default_sensor_delay(timing.get_sensor_delay_max())),
            _ => None,
        };
        Self {
            core_count,
            replica_worker_count,
            sensor_worker_count,
            actuator_worker_count,
            shares_device_threads,
            total_worker_count,
            // Half of a thread's time is left for catching up. An idle thread sleeps.
            checker_thread_count: (2.0 * checker_us / period_us).ceil() as usize,
            shard_size: match scenario.loop_count * REPLICA_COUNT / scenario.replica_node_count.max(REPLICA_COUNT) {
                _ if !scenario.has_default_shard_size => scenario.shard_size,
                loop_count if loop_count <= SHARD_SIZE * replica_worker_count => SHARD_SIZE,
                _ if shares_device_threads && sensor_worker_count >= replica_worker_count => SHARD_SIZE_MAX,
                // Where a device node shares a replica's core, their stages cannot overlap.
                _ if takes_turns => SHARD_SIZE_MAX,
                _ => SHARD_SIZE / 2,
            },
            sensor_delay_ns: timing
                .sensor_delay_ns
                .max(shared_delay_ns.filter(|_| scenario.has_default_sensor_delay).unwrap_or(0)),
            polling,
            shares_cores,
            is_real_time: (polling == Polling::Sleep || takes_turns) && is_light && !has_slow_steps,
            has_namespaces: false,
            monitors_cores: polling != Polling::Busy,
            reports_scheduling: true,
            measures_activity: false,
        }
    }
}
