//! Fits a scenario to this machine's cores.

use crate::scenario::{Scenario, find_replica_number};
use quorumloop_node::Polling;
use quorumloop_wire::NodeId;
use serde::{Deserialize, Serialize};

/// Cores left for the checker, the recording and the kernel. Polling on every core multiplies the stalls.
const RESERVED_CORE_COUNT: usize = 4;
const WORKER_COUNT_MAX: usize = 4;
/// The loops of the built-in scenario on a machine with enough cores.
pub const DEFAULT_LOOP_COUNT_MAX: usize = 200;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub core_count: usize,
    pub replica_worker_count: usize,
    /// For the sensor node, and for the actuator node.
    pub device_worker_count: usize,
    pub polling: Polling,
}

/// The workers per node that can each have a core. The baseline with one replica gets no more than one of four.
fn count_polling_workers(core_count: usize, replica_node_count: usize) -> usize {
    core_count.saturating_sub(RESERVED_CORE_COUNT) / (replica_node_count.max(4) + 2)
}

/// The loops of the built-in scenario that `core_count` cores can run in time.
pub fn get_default_loop_count(core_count: usize) -> usize {
    match count_polling_workers(core_count, 4) {
        0 => 4 * core_count,
        worker_count => (100 * worker_count).min(DEFAULT_LOOP_COUNT_MAX),
    }
}

impl Plan {
    pub fn new(scenario: &Scenario, core_count: usize) -> Self {
        let polling_count = count_polling_workers(core_count, scenario.replica_node_count);
        let device_worker_count = polling_count.clamp(1, WORKER_COUNT_MAX);
        // A slow step is executed eagerly only if another worker can run the agreement meanwhile.
        let has_slow_steps = scenario.loads.iter().any(|load| load.extra_step_time > 0);
        let replica_worker_count =
            scenario.worker_count.unwrap_or(device_worker_count.max(1 + usize::from(has_slow_steps)));
        let thread_count = scenario.replica_node_count * replica_worker_count + 2 * device_worker_count;
        let can_poll = polling_count > 0 && thread_count + 2 <= core_count && super::cores::are_cores_free();
        let polling = scenario.polling.unwrap_or(if can_poll { Polling::Busy } else { Polling::Sleep });
        Self { core_count, replica_worker_count, device_worker_count, polling }
    }

    pub fn get_worker_count(&self, node_id: NodeId) -> usize {
        if find_replica_number(node_id).is_some() { self.replica_worker_count } else { self.device_worker_count }
    }
}
