//! Which nodes share a process, and how many threads that has.

use crate::Plan;
use quorumloop_engine::Role;
use quorumloop_node::Polling;
use quorumloop_scenario::Scenario;
use quorumloop_testbed::orchestration::plan_process_actions;
use quorumloop_wire::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProcessPlan {
    pub name: String,
    /// Sensor nodes precede actuator nodes. Otherwise they are in ascending order.
    pub node_ids: Vec<NodeId>,
    pub is_replica: bool,
    pub thread_count: usize,
    pub node_worker_count: usize,
    pub polling: Polling,
}

/// Each replica has a process. Sensor nodes share one if the scenario stops and starts them at the same times, and so do
/// actuator nodes. The second nodes of pairs form groups of their own. The largest group of each kind gets the plan's
/// workers, and any other one sleeping thread. If the plan shares their threads, all device nodes are one group.
pub(crate) fn plan_processes(scenario: &Scenario, plan: &Plan) -> Vec<ProcessPlan> {
    let (all_actions, mut groups) = (plan_process_actions(scenario), Vec::<(_, _, Vec<NodeId>)>::new());
    for node_id in 0..scenario.get_node_count() as NodeId {
        let role = scenario.find_device(node_id).map(|(role, _)| match plan.shares_device_threads {
            true => (Role::Sensor, false),
            false => (role, scenario.is_second_node(node_id)),
        });
        let actions = all_actions.iter().filter(|action| action.1 == node_id);
        let actions: Vec<_> = actions.map(|&(at, _, action)| (at, action)).collect();
        match groups.iter_mut().find(|group| role.is_some() && group.0 == role && group.1 == actions) {
            Some((_, _, node_ids)) => node_ids.push(node_id),
            None => groups.push((role, actions, vec![node_id])),
        }
    }
    let plan_process = |(role, _, node_ids): &(Option<(Role, bool)>, _, Vec<NodeId>)| {
        let largest = groups.iter().filter(|group| group.0 == *role).max_by_key(|group| group.2.len());
        let is_largest = largest.is_some_and(|group| group.2 == *node_ids);
        let get_name = |name: &str| match scenario.has_second_nodes() {
            true => scenario.get_node_name(node_ids[0]),
            false => name.into(),
        };
        let (name, thread_count, polling) = match role {
            None => (scenario.get_node_name(node_ids[0]), plan.replica_worker_count, plan.polling),
            Some(_) if plan.shares_device_threads => ("devices".into(), plan.sensor_worker_count, plan.polling),
            Some(_) if !is_largest => (scenario.get_node_name(node_ids[0]), 1, Polling::Sleep),
            Some((Role::Sensor, _)) => (get_name("sensors"), plan.sensor_worker_count, plan.polling),
            Some(_) => (get_name("actuators"), plan.actuator_worker_count, plan.polling),
        };
        let is_actuator = |&node_id: &NodeId| matches!(scenario.find_device(node_id), Some((Role::Actuator, _)));
        let (actuators, others): (Vec<_>, Vec<_>) = node_ids.iter().copied().partition(is_actuator);
        // Each node has a second worker where it can, which takes over if the thread of the first stalls.
        let node_worker_count = thread_count.div_ceil(actuators.len().max(others.len())).max(2).min(thread_count);
        let (node_ids, is_replica) = ([others, actuators].concat(), role.is_none());
        ProcessPlan { name, node_ids, is_replica, thread_count, node_worker_count, polling }
    };
    groups.iter().map(plan_process).collect()
}
