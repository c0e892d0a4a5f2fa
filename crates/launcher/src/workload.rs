//! Estimates the CPU time that a scenario's nodes need, from the unit costs that `journal/hosting.md` measured.

use quorumloop_scenario::{FaultKind, Scenario};
use quorumloop_wire::REPLICA_COUNT;

/// Microseconds per period.
struct UnitCost {
    loop_us: f64,
    /// System calls and signatures, which all loops of a device share.
    device_us: f64,
}

const REPLICA_COST: UnitCost = UnitCost { loop_us: 2.0, device_us: 25.0 };
const SENSOR_COST: UnitCost = UnitCost { loop_us: 0.7, device_us: 40.0 };
const ACTUATOR_COST: UnitCost = UnitCost { loop_us: 1.0, device_us: 130.0 };
const CHECKER_COST: UnitCost = UnitCost { loop_us: 2.5, device_us: 25.0 };
/// A loop with inconsistent sources has up to 5 candidates, and about as many times the messages and frames.
const DIVERGENCE_FACTOR: f64 = 1.0 + REPLICA_COUNT as f64;

/// Microseconds of work per period.
pub(crate) struct Workload {
    /// Of each replica node.
    pub replica_us: f64,
    pub sensor_us: f64,
    pub actuator_us: f64,
    pub checker_us: f64,
}

impl Workload {
    pub fn estimate(scenario: &Scenario) -> Self {
        let is_divergent = |loop_id| {
            let mut faults = scenario.faults.iter().filter(|fault| fault.loops.contains(loop_id));
            faults.any(|fault| matches!(fault.kind, FaultKind::DivergentSensor { .. }))
        };
        let (mut loop_count, mut extra_step_us) = (0.0, 0.0);
        for loop_id in 0..scenario.loop_count as _ {
            let factor = if is_divergent(loop_id) { DIVERGENCE_FACTOR } else { 1.0 };
            let loads = scenario.loads.iter().filter(|load| load.loops.contains(loop_id));
            loop_count += factor;
            extra_step_us += factor * loads.map(|load| load.extra_step_time).max().unwrap_or(0) as f64 / 1e3;
        }
        let get_work =
            |cost: UnitCost, loop_count| cost.loop_us * loop_count + cost.device_us * scenario.device_count as f64;
        let replica_share = REPLICA_COUNT as f64 / scenario.replica_node_count.max(REPLICA_COUNT) as f64;
        Self {
            replica_us: (get_work(REPLICA_COST, loop_count) + extra_step_us) * replica_share,
            sensor_us: get_work(SENSOR_COST, loop_count),
            actuator_us: get_work(ACTUATOR_COST, scenario.loop_count as f64),
            checker_us: get_work(CHECKER_COST, loop_count),
        }
    }
}
