//! Fits a scenario to this machine's cores.

use super::cores::are_cores_free;
use crate::scenario::{FaultKind, Scenario};
use quorumloop_controller::{Registration, TRACE_EVENT_KIND};
use quorumloop_node::Polling;
use quorumloop_wire::REPLICA_COUNT;
use serde::{Deserialize, Serialize};

/// Cores left for the checker, the recording and the kernel. Polling on every core multiplies the stalls.
const RESERVED_CORE_COUNT: usize = 4;
/// A node gets more workers than this only if each of them would exceed [`LOOP_COUNT_PER_WORKER`].
const USUAL_WORKER_COUNT: usize = 4;
/// A shard's system calls cost a replica as much as about 100 loops; see `journal/device-throughput.md`.
const LOOP_COUNT_PER_WORKER: usize = 200;
/// With fewer cores, the checker's own would leave over two yielding workers on each of the others.
const POLLING_CORE_COUNT_MIN: usize = 4;
/// One for each replica, one for the devices and one for the checker.
const REPLICA_CORE_COUNT_MIN: usize = REPLICA_COUNT + 2;
/// Each device costs 4 sends as a sensor node, and 2 verifications as an actuator node.
const DEVICE_COUNTS_PER_WORKER: [usize; 2] = [16, 8];
/// For the load on shared cores, each further device counts as this many loops.
const DEVICE_WEIGHT: usize = 4;
/// If the cores do not suffice, the sensor node and the actuator node each keep one in this many.
const DEVICE_CORE_DIVISOR: usize = 7;
/// The loops at 500 Hz that sleeping workers can run on each core with time to spare.
const LOOP_COUNT_PER_SHARED_CORE: usize = 4;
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
    pub polling: Polling,
    /// Sleeping workers get real-time priority where that is permitted, as in a deployment. Otherwise, beside other
    /// busy processes, the waits for a core on a period's 5 wake-ups can add up to more than the period.
    pub is_real_time: bool,
    /// Each node has a network namespace of its own, which needs root.
    pub has_namespaces: bool,
    /// Print the scheduling policy in effect to standard error.
    pub reports_scheduling: bool,
}

/// The loops of the built-in scenario that `core_count` cores can run in time.
pub fn get_default_loop_count(core_count: usize) -> usize {
    match core_count {
        ..POLLING_CORE_COUNT_MIN => LOOP_COUNT_PER_SHARED_CORE * core_count,
        // A replica shares its core; see `journal/polling.md`.
        POLLING_CORE_COUNT_MIN..REPLICA_CORE_COUNT_MIN => DEFAULT_LOOP_COUNT_MAX / 3,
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

/// The workers that a node with `loop_count` loops can use. Even one loop has two, so that one can take over.
fn count_useful_workers(loop_count: usize) -> usize {
    loop_count.clamp(2, USUAL_WORKER_COUNT).max(loop_count.div_ceil(LOOP_COUNT_PER_WORKER))
}

/// False if the nodes may saturate the cores. Real-time workers would then starve each other and the checker.
fn is_light_load(scenario: &Scenario, core_count: usize) -> bool {
    let has_flood = scenario.faults.iter().any(|fault| match fault.kind {
        FaultKind::Flood { rate_per_s } => rate_per_s > LIGHT_FLOOD_RATE_MAX,
        FaultKind::VoteFlood { .. } | FaultKind::BudgetFlood { .. } => true,
        _ => false,
    });
    !has_flood && !has_slow_steps(scenario) && has_few_loops(scenario, core_count)
}

/// True if sleeping workers can keep up with the loops.
fn has_few_loops(scenario: &Scenario, core_count: usize) -> bool {
    let loop_count = scenario.loop_count + DEVICE_WEIGHT * (scenario.device_count - 1);
    let step_rate_hz = loop_count as f64 * 1e9 / scenario.timing.period_ns as f64;
    step_rate_hz <= 500.0 * (LOOP_COUNT_PER_SHARED_CORE * core_count) as f64
}

fn has_slow_steps(scenario: &Scenario) -> bool {
    scenario.loads.iter().any(|load| load.extra_step_time > 0)
}

impl Plan {
    pub fn new(scenario: &Scenario, core_count: usize) -> Self {
        let available_count = core_count.saturating_sub(RESERVED_CORE_COUNT);
        // The baseline with one replica gets the workers of one of four.
        let node_count = scenario.replica_node_count.max(REPLICA_COUNT);
        let count_device_workers = |core_count: usize, moved_count: usize| {
            let useful_count = count_useful_workers(scenario.loop_count);
            let [sensor_count, actuator_count] =
                DEVICE_COUNTS_PER_WORKER.map(|count| useful_count.max(scenario.device_count.div_ceil(count)));
            let sensor_count = sensor_count.min(core_count.max(1) + moved_count);
            let actuator_count = actuator_count.min(2 * core_count.max(1) - sensor_count);
            [
                scenario.sensor_worker_count.unwrap_or(sensor_count),
                scenario.actuator_worker_count.unwrap_or(actuator_count),
            ]
        };
        let device_core_count = count_device_workers(available_count / DEVICE_CORE_DIVISOR, 0).iter().sum();
        let replica_worker_count = scenario.worker_count.unwrap_or_else(|| {
            let loop_count = (scenario.loop_count * REPLICA_COUNT).div_ceil(node_count);
            // A slow step is executed eagerly only if another worker can run the agreement meanwhile.
            count_useful_workers(loop_count)
                .min(available_count.saturating_sub(device_core_count) / node_count)
                .max(1 + usize::from(has_slow_steps(scenario)))
        });
        let share = (available_count.saturating_sub(node_count * replica_worker_count) / 2)
            .max(available_count / DEVICE_CORE_DIVISOR);
        // With fewer workers than a replica, the sensor node sends some shards a whole shard's time after the others,
        // which can exceed the sensor delay. So it may take a quarter of the actuator node's cores.
        let is_movable = scenario.sensor_worker_count.or(scenario.actuator_worker_count).is_none();
        let moved_count = replica_worker_count.checked_sub(share).filter(|&count| is_movable && count <= share / 4);
        let [sensor_worker_count, actuator_worker_count] = count_device_workers(share, moved_count.unwrap_or(0));
        let total_worker_count =
            scenario.replica_node_count * replica_worker_count + sensor_worker_count + actuator_worker_count;
        let has_spare_cores = available_count >= node_count + 2 && total_worker_count + 2 <= core_count;
        let needs_polling = core_count >= POLLING_CORE_COUNT_MIN && !has_few_loops(scenario, core_count);
        let best_polling = match total_worker_count {
            _ if !has_spare_cores && !needs_polling => Polling::Sleep,
            count if count < core_count => Polling::Busy,
            count if count <= 2 * (core_count - 1) => Polling::Yield,
            _ => Polling::Sleep,
        };
        let polling = scenario.polling.unwrap_or_else(|| if are_cores_free() { best_polling } else { Polling::Sleep });
        Self {
            core_count,
            replica_worker_count,
            sensor_worker_count,
            actuator_worker_count,
            total_worker_count,
            polling,
            is_real_time: polling == Polling::Sleep && is_light_load(scenario, core_count),
            has_namespaces: false,
            reports_scheduling: true,
        }
    }
}
