//! The ids and names of a scenario's nodes.

use quorumloop_wire::NodeId;

pub const SENSOR_NODE: NodeId = 0;
pub const ACTUATOR_NODE: NodeId = 1;
const FIRST_REPLICA_NODE: NodeId = 2;

/// The id of the node `replica<number>`.
pub fn get_replica_node(number: usize) -> NodeId {
    FIRST_REPLICA_NODE + number as NodeId
}

pub fn find_replica_number(node_id: NodeId) -> Option<usize> {
    node_id.checked_sub(FIRST_REPLICA_NODE).map(usize::from)
}

pub fn get_node_name(node_id: NodeId) -> String {
    match find_replica_number(node_id) {
        Some(number) => format!("replica{number}"),
        None if node_id == SENSOR_NODE => "sensors".into(),
        None => "actuators".into(),
    }
}
