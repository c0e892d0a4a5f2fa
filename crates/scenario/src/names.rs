//! The ids and names of a scenario's nodes.

use crate::Scenario;
use quorumloop_engine::{Device, Role, split_evenly};
use quorumloop_wire::{LoopId, NodeId};
use std::ops::Range;

/// The nodes of device 0. Those of further devices follow the replicas, as in a deployment.
pub const SENSOR_NODE: NodeId = 0;
pub const ACTUATOR_NODE: NodeId = 1;
const FIRST_REPLICA_NODE: NodeId = 2;

/// The id of the node `replica<number>`.
pub fn get_replica_node(number: usize) -> NodeId {
    FIRST_REPLICA_NODE + number as NodeId
}

/// `node_id` must be a replica or belong to device 0.
pub fn find_replica_number(node_id: NodeId) -> Option<usize> {
    node_id.checked_sub(FIRST_REPLICA_NODE).map(usize::from)
}

/// The name in a scenario with one device.
pub fn get_node_name(node_id: NodeId) -> String {
    match find_replica_number(node_id) {
        Some(number) => format!("replica{number}"),
        None if node_id == SENSOR_NODE => "sensors".into(),
        None => "actuators".into(),
    }
}

impl Scenario {
    pub fn get_node_count(&self) -> usize {
        self.replica_node_count + (self.sensor_node_count + self.actuator_node_count) * self.device_count
    }

    pub fn has_second_nodes(&self) -> bool {
        self.sensor_node_count > 1 || self.actuator_node_count > 1
    }

    /// The second sensor node and the second actuator node. Their ids follow all others, those of the sensor nodes first.
    fn find_second_nodes(&self, device_index: usize) -> [Option<NodeId>; 2] {
        let get_id = |offset| (self.replica_node_count + offset * self.device_count + device_index) as NodeId;
        let sensor = (self.sensor_node_count > 1).then(|| get_id(2));
        [sensor, (self.actuator_node_count > 1).then(|| get_id(1 + self.sensor_node_count))]
    }

    /// The first sensor node and the first actuator node.
    pub fn get_device_nodes(&self, device_index: usize) -> [NodeId; 2] {
        let sensor = if device_index == 0 { 0 } else { self.replica_node_count + 2 * device_index } as NodeId;
        [sensor, sensor + 1]
    }

    fn get_device_index(&self, loop_id: LoopId) -> usize {
        let (loop_count, device_count) = self.initial_counts;
        let added_to = self.find_adding_change(loop_id).map(|change| change.device_index);
        added_to.unwrap_or(((loop_id as usize + 1) * device_count - 1) / loop_count)
    }

    /// The first sensor node and the first actuator node of a loop.
    pub fn get_loop_nodes(&self, loop_id: LoopId) -> [NodeId; 2] {
        self.get_device_nodes(self.get_device_index(loop_id))
    }

    /// Returns the role of `node_id`, if it is a sensor or actuator node of the loop.
    pub fn find_loop_role(&self, node_id: NodeId, loop_id: LoopId) -> Option<Role> {
        self.find_device(node_id).filter(|&(_, index)| index == self.get_device_index(loop_id)).map(|(role, _)| role)
    }

    /// Returns the role and the device index of a sensor or actuator node.
    pub fn find_device(&self, node_id: NodeId) -> Option<(Role, usize)> {
        self.find_device_number(node_id).map(|(role, number)| (role, number % self.device_count))
    }

    /// True for the second sensor or actuator node of a device.
    pub fn is_second_node(&self, node_id: NodeId) -> bool {
        self.find_device_number(node_id).is_some_and(|(_, number)| number >= self.device_count)
    }

    /// Returns the role and the number in the name of a sensor or actuator node. Second nodes count on from `device_count`.
    fn find_device_number(&self, node_id: NodeId) -> Option<(Role, usize)> {
        if let Some(index) = usize::from(node_id).checked_sub(self.replica_node_count + 2 * self.device_count) {
            let is_sensor = self.sensor_node_count > 1 && index < self.device_count;
            let number = self.device_count + index % self.device_count;
            return Some((if is_sensor { Role::Sensor } else { Role::Actuator }, number));
        }
        let index = match find_replica_number(node_id) {
            Some(number) => number.checked_sub(self.replica_node_count)? + 2,
            None => node_id.into(),
        };
        Some((if index % 2 == 0 { Role::Sensor } else { Role::Actuator }, index / 2))
    }

    pub fn create_device(&self, index: usize, loops: Range<LoopId>) -> Device {
        let source_count = self.registration.program.get_description().sources.len();
        let [sensor, actuator] = self.get_device_nodes(index);
        let [second_sensor, second_actuator] = self.find_second_nodes(index);
        let second_sources = second_sensor.map_or(Vec::new(), |_| vec![second_sensor; source_count]);
        Device { loops, sources: vec![sensor; source_count], actuator, second_sources, second_actuator }
    }

    /// Those at the start.
    pub fn list_devices(&self) -> Vec<Device> {
        let loops = split_evenly(self.initial_counts.0, self.initial_counts.1).enumerate();
        loops.map(|(index, loops)| self.create_device(index, loops.start as _..loops.end as _)).collect()
    }

    pub fn get_node_name(&self, node_id: NodeId) -> String {
        match self.find_device_number(node_id).filter(|_| self.device_count > 1 || self.has_second_nodes()) {
            Some((Role::Sensor, index)) => format!("sensor{index}"),
            Some((_, index)) => format!("actuator{index}"),
            None => get_node_name(node_id),
        }
    }

    /// Returns the nodes that `name` selects: one, or all sensor or actuator nodes.
    pub(crate) fn select_nodes(&self, name: &str) -> Vec<NodeId> {
        let has_name = |&node_id: &NodeId| {
            let device_names = self.find_device_number(node_id).map(|(role, index)| {
                let prefix = if role == Role::Sensor { "sensor" } else { "actuator" };
                vec![format!("{prefix}s"), format!("{prefix}{index}")]
            });
            let names = device_names.unwrap_or_else(|| vec![get_node_name(node_id)]);
            names.iter().any(|known| known.eq_ignore_ascii_case(name))
        };
        (0..self.get_node_count() as NodeId).filter(has_name).collect()
    }
}
