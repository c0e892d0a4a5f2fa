//! Numbers the nodes of a shard.

use quorumloop_engine::{Role, Shard};
use quorumloop_wire::{NodeId, REPLICA_COUNT, ReplicaSet};

/// Indexes a shard's nodes: the replicas by replica index, then two for each device. These are those of the first.
pub type RoleIndex = usize;
pub const SENSOR_ROLE: RoleIndex = REPLICA_COUNT;
pub const ACTUATOR_ROLE: RoleIndex = REPLICA_COUNT + 1;
/// Of a shard with one device.
pub const ROLE_COUNT: usize = REPLICA_COUNT + 2;

/// Returns `role` as it is for the device `device_index` in place of the first.
#[inline]
pub fn get_device_role(role: RoleIndex, device_index: usize) -> RoleIndex {
    if role < REPLICA_COUNT { role } else { role + 2 * device_index }
}

/// The inverse of [`get_device_role`]. A replica has no device index.
#[inline]
pub fn split_role(role: RoleIndex) -> (RoleIndex, Option<usize>) {
    role.checked_sub(REPLICA_COUNT).map_or((role, None), |index| (SENSOR_ROLE + index % 2, Some(index / 2)))
}

pub fn find_role(shard: &Shard, node: NodeId) -> Option<RoleIndex> {
    Some(match shard.find_role(node)? {
        Role::Replica(index) => index,
        Role::Sensor => get_device_role(SENSOR_ROLE, shard.find_device_index(node)?),
        Role::Actuator => get_device_role(ACTUATOR_ROLE, shard.find_device_index(node)?),
    })
}

/// The replicas among `roles`.
pub fn select_replicas(roles: impl IntoIterator<Item = RoleIndex>) -> ReplicaSet {
    roles.into_iter().filter(|&role| role < REPLICA_COUNT).collect()
}
