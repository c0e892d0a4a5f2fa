//! Numbers the nodes of a shard.

use quorumloop_engine::{Device, Role, Shard};
use quorumloop_wire::{NodeId, REPLICA_COUNT, ReplicaSet};

/// Indexes a shard's nodes: the replicas by replica index, then four for each device. These are those of the first.
pub type RoleIndex = usize;
pub const SENSOR_ROLE: RoleIndex = REPLICA_COUNT;
pub const ACTUATOR_ROLE: RoleIndex = REPLICA_COUNT + 1;
/// Of a shard with one device, if each pair of redundant nodes counts as one.
pub const ROLE_COUNT: usize = REPLICA_COUNT + 2;
/// The role of a second sensor or actuator node follows that of the first by this much.
const SECOND_NODE_OFFSET: usize = 2;

/// Returns `role` as it is for the device `device_index` in place of the first.
#[inline]
pub fn get_device_role(role: RoleIndex, device_index: usize) -> RoleIndex {
    if role < REPLICA_COUNT { role } else { role + 4 * device_index }
}

/// The inverse of [`get_device_role`], which gives a second node the role of the first. A replica has no device index.
#[inline]
pub fn split_role(role: RoleIndex) -> (RoleIndex, Option<usize>) {
    role.checked_sub(REPLICA_COUNT).map_or((role, None), |index| (SENSOR_ROLE + index % 2, Some(index / 4)))
}

/// Returns 1 for the role of a second sensor or actuator node, and 0 for that of a first one.
#[inline]
pub fn get_pair_index(role: RoleIndex) -> usize {
    (role - REPLICA_COUNT) / SECOND_NODE_OFFSET % 2
}

/// Returns the 1 or 2 roles of the nodes that do the job `role` for `device`, whose index is `device_index`.
#[inline]
pub fn list_device_roles(
    device: &Device,
    device_index: usize,
    role: RoleIndex,
) -> impl Iterator<Item = RoleIndex> + Clone + use<> {
    let has_second = match role {
        SENSOR_ROLE => device.second_sources.iter().flatten().any(|node| !device.sources.contains(node)),
        _ => role == ACTUATOR_ROLE && device.second_actuator.is_some(),
    };
    (get_device_role(role, device_index)..).step_by(SECOND_NODE_OFFSET).take(1 + usize::from(has_second))
}

pub fn find_role(shard: &Shard, node: NodeId) -> Option<RoleIndex> {
    let role = match shard.find_role(node)? {
        Role::Replica(index) => return Some(index),
        Role::Sensor => SENSOR_ROLE,
        Role::Actuator => ACTUATOR_ROLE,
    };
    let device_index = shard.find_device_index(node)?;
    let device = &shard.devices[device_index];
    let is_first = device.actuator == node || device.sources.contains(&node);
    Some(get_device_role(role, device_index) + if is_first { 0 } else { SECOND_NODE_OFFSET })
}

/// The replicas among `roles`.
pub fn select_replicas(roles: impl IntoIterator<Item = RoleIndex>) -> ReplicaSet {
    roles.into_iter().filter(|&role| role < REPLICA_COUNT).collect()
}
