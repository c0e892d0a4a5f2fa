//! Which nodes hold which loops.

use crate::LinkSet;
use arrayvec::ArrayVec;
use quorumloop_protocol::SHARD_SIZE_MAX;
use quorumloop_wire::{BATCH_SIZE_MAX, BUILDER_BATCH_COUNT, LoopId, NodeId, REPLICA_COUNT, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

const _: () =
    assert!(SHARD_SIZE_MAX <= BUILDER_BATCH_COUNT * BATCH_SIZE_MAX, "one builder signs the outputs of a shard");
/// The most loops per shard unless `shard_size` is set. Placement and ports follow from it, so it must not change.
pub const DEFAULT_SHARD_SIZE: usize = 64;
/// Per shard. A replica serves them one by one, with two system calls for each. Placement and ports follow from it.
pub const DEVICE_COUNT_MAX: usize = 32;
/// The sensor and actuator nodes of one shard. A replica has a link to each, and to its peers.
pub const DEVICE_NODE_COUNT_MAX: usize = LinkSet::BITS as usize - (REPLICA_COUNT - 1);

/// Consecutive loops that have the same sensor and actuator nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Device {
    pub loops: Range<LoopId>,
    /// The sensor node of each source.
    pub sources: Vec<NodeId>,
    pub actuator: NodeId,
    /// By source: a further sensor node that supplies it. Empty if no source has one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub second_sources: Vec<Option<NodeId>>,
    /// Both actuator nodes are active, and the equipment arbitrates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_actuator: Option<NodeId>,
}

/// Consecutive loops on the same replicas. They share a clock, datagrams, signatures and, within a node, a lock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    pub loops: Range<LoopId>,
    /// By replica index. The unreplicated baseline has only one.
    pub replicas: Vec<NodeId>,
    /// In loop order. No node belongs to two of them.
    pub devices: Vec<Device>,
    /// The generation of the configuration in which the shard's descriptor last changed.
    #[serde(default)]
    pub generation: u32,
    /// Each node's UDP port for this shard, less the port of its address. [`assign_ports`] adds the missing ones.
    #[serde(default)]
    pub port_offsets: BTreeMap<NodeId, u16>,
    /// Those of `loops` that have been removed while the shard ran. They keep their place in it, but have no devices, take no
    /// command and appear in no report.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub masked_loops: BTreeSet<LoopId>,
    /// The present name within its site of each loop that has been renamed while the shard ran. Its state and its links stay
    /// bound to the former name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub renamed_loops: BTreeMap<LoopId, String>,
    /// The generation of the configuration in which the last replacement of a member started, or 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub member_generation: u32,
    /// `replicas` before the first replacement. The fingerprint has those, so that the remaining members stay connected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_replicas: Option<Vec<NodeId>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replacement: Option<Replacement>,
}

/// A replacement that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// In [`Shard::replicas`], which has the incoming member.
    pub index: usize,
    pub outgoing: NodeId,
    /// The former members have acknowledged the replacement, and the incoming one has their certificates on its disk. It does
    /// not run the shard before.
    pub is_admitted: bool,
}

fn is_zero(value: &u32) -> bool {
    *value == 0
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// With its replica index.
    Replica(usize),
    Sensor,
    Actuator,
}

impl Device {
    /// Returns a device without redundant nodes.
    pub fn new(loops: Range<LoopId>, sources: Vec<NodeId>, actuator: NodeId) -> Self {
        Self { loops, sources, actuator, second_sources: Vec::new(), second_actuator: None }
    }

    #[inline]
    pub fn find_second_sensor(&self, source: usize) -> Option<NodeId> {
        *self.second_sources.get(source)?
    }

    /// True if `node_id` is a sensor node of `source`.
    #[inline]
    pub fn is_supplier(&self, source: usize, node_id: NodeId) -> bool {
        self.sources.get(source) == Some(&node_id) || self.find_second_sensor(source) == Some(node_id)
    }

    pub fn has_sensor(&self, node_id: NodeId) -> bool {
        self.sources.contains(&node_id) || self.second_sources.contains(&Some(node_id))
    }

    pub fn has_actuator(&self, node_id: NodeId) -> bool {
        self.actuator == node_id || self.second_actuator == Some(node_id)
    }

    /// Each sensor node once.
    pub fn get_sensors(&self) -> impl Iterator<Item = NodeId> + Clone {
        let suppliers = self.sources.iter().chain(self.second_sources.iter().flatten()).copied();
        let indexed = suppliers.clone().enumerate();
        indexed.filter(move |&(index, id)| suppliers.clone().take(index).all(|other| other != id)).map(|(_, id)| id)
    }

    pub fn get_actuators(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        std::iter::once(self.actuator).chain(self.second_actuator)
    }

    /// The sensor nodes, then the actuator nodes.
    pub fn get_nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.get_sensors().chain(self.get_actuators())
    }
}

impl Shard {
    /// Returns a shard of generation 0, without ports. `devices` must not be empty.
    pub fn new(id: ShardId, replicas: Vec<NodeId>, devices: Vec<Device>) -> Self {
        let loops = devices[0].loops.start..devices[devices.len() - 1].loops.end;
        Self { id, loops, replicas, devices, ..Self::default() }
    }

    /// The loops that are not masked, in ascending order.
    pub fn get_active_loops(&self) -> impl Iterator<Item = LoopId> + Clone {
        self.loops.clone().filter(|loop_id| !self.masked_loops.contains(loop_id))
    }

    /// Counts those of `loops` that are not masked. `loops` must be a part of the shard's.
    pub fn count_active_loops(&self, loops: &Range<LoopId>) -> usize {
        loops.len() - self.masked_loops.range(loops.clone()).count()
    }

    /// The devices that have a loop that is not masked. The nodes and the site of another may have been removed.
    pub fn get_active_devices(&self) -> impl Iterator<Item = &Device> + Clone {
        self.devices.iter().filter(|device| self.count_active_loops(&device.loops) > 0)
    }

    /// True for a replica, and for a node of one of [`Self::get_active_devices`].
    pub fn has_active_node(&self, node_id: NodeId) -> bool {
        self.replicas.contains(&node_id)
            || self.get_active_devices().flat_map(Device::get_nodes).any(|id| id == node_id)
    }

    /// Returns the index of the device that the sensor or actuator node `node_id` belongs to.
    pub fn find_device_index(&self, node_id: NodeId) -> Option<usize> {
        self.devices.iter().position(|device| device.has_actuator(node_id) || device.has_sensor(node_id))
    }

    /// `loop_id` must be in the shard.
    #[inline]
    pub fn get_device_index(&self, loop_id: LoopId) -> usize {
        self.devices.partition_point(|device| device.loops.end <= loop_id)
    }

    /// `loop_id` must be in the shard.
    pub fn get_device(&self, loop_id: LoopId) -> &Device {
        &self.devices[self.get_device_index(loop_id)]
    }

    /// Returns the shard as the nodes of `device` see it: with only that device and its loops.
    pub fn select_device(&self, device: &Device) -> Self {
        let nodes = self.replicas.iter().copied().chain(device.get_nodes());
        Self {
            loops: device.loops.clone(),
            replicas: self.replicas.clone(),
            devices: vec![device.clone()],
            first_replicas: self.first_replicas.clone(),
            port_offsets: nodes.filter_map(|node_id| Some((node_id, *self.port_offsets.get(&node_id)?))).collect(),
            masked_loops: self.masked_loops.range(device.loops.clone()).copied().collect(),
            renamed_loops: self
                .renamed_loops
                .range(device.loops.clone())
                .map(|(&id, name)| (id, name.clone()))
                .collect(),
            ..*self
        }
    }

    pub fn find_role(&self, node_id: NodeId) -> Option<Role> {
        self.replicas.iter().position(|&id| id == node_id).map(Role::Replica).or_else(|| {
            let device = &self.devices[self.find_device_index(node_id)?];
            Some(if device.has_actuator(node_id) { Role::Actuator } else { Role::Sensor })
        })
    }

    /// The replicas, then the nodes of each device.
    pub fn get_nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().copied().chain(self.devices.iter().flat_map(Device::get_nodes))
    }

    /// The nodes with which `node_id` exchanges this shard's datagrams. The order defines the link indexes.
    pub fn get_peers(&self, node_id: NodeId) -> ArrayVec<NodeId, { LinkSet::BITS as usize }> {
        let devices = self.find_device_index(node_id).map_or(&self.devices[..], |index| &self.devices[index..=index]);
        let sensors = devices.iter().filter(|device| !device.has_sensor(node_id)).flat_map(Device::get_sensors);
        let actuators = devices.iter().filter(|device| !device.has_actuator(node_id)).flat_map(Device::get_actuators);
        sensors.chain(self.replicas.iter().copied().filter(|&peer| peer != node_id)).chain(actuators).collect()
    }

    /// The signed batches that one statement per loop fills. Budgets of signatures are multiples of it.
    pub fn get_batch_count(&self) -> usize {
        self.loops.len().div_ceil(BATCH_SIZE_MAX)
    }

    /// The index of `loop_id` within the shard.
    #[inline]
    pub fn find_loop_index(&self, loop_id: LoopId) -> Option<usize> {
        self.loops.contains(&loop_id).then(|| (loop_id - self.loops.start) as usize)
    }

    /// True if the shard is within all limits, its devices hold its loops in order, and no node has two roles in it.
    pub(crate) fn is_valid(&self, node_count: usize) -> bool {
        let nodes: Vec<_> = self.get_nodes().collect();
        let append_loops =
            |start, Device { loops, .. }: &Device| (loops.start == start && !loops.is_empty()).then_some(loops.end);
        (1..=SHARD_SIZE_MAX).contains(&self.loops.len())
            && self.masked_loops.iter().chain(self.renamed_loops.keys()).all(|loop_id| self.loops.contains(loop_id))
            && self.replacement.is_none_or(|it| it.index < self.replicas.len() && usize::from(it.outgoing) < node_count)
            && self.devices.len() <= DEVICE_COUNT_MAX
            && self.devices.iter().all(|device| [0, device.sources.len()].contains(&device.second_sources.len()))
            && nodes.len() - self.replicas.len() <= DEVICE_NODE_COUNT_MAX
            && self.devices.iter().try_fold(self.loops.start, append_loops) == Some(self.loops.end)
            && nodes.iter().enumerate().all(|(index, id)| usize::from(*id) < node_count && !nodes[..index].contains(id))
    }
}

/// Gives each node that has no port in one of its `shards` its lowest free one. The other ports stay as they are.
pub fn assign_ports(shards: &mut [Shard]) {
    let mut used_ports = BTreeSet::new();
    for shard in &mut *shards {
        let nodes = Vec::from_iter(shard.get_nodes());
        shard.port_offsets.retain(|node_id, _| nodes.contains(node_id));
        used_ports.extend(shard.port_offsets.clone());
    }
    let mut next_offsets = HashMap::<NodeId, u16>::new();
    for shard in shards {
        for node_id in Vec::from_iter(shard.get_nodes()) {
            shard.port_offsets.entry(node_id).or_insert_with(|| {
                let offset = next_offsets.entry(node_id).or_default();
                while !used_ports.insert((node_id, *offset)) && *offset < u16::MAX {
                    *offset += 1;
                }
                *offset
            });
        }
    }
}

/// Splits `0..count` into `part_count` ranges whose lengths differ by at most 1.
pub fn split_evenly(count: usize, part_count: usize) -> impl Iterator<Item = Range<usize>> {
    (0..part_count).map(move |index| index * count / part_count..(index + 1) * count / part_count)
}

/// Splits the loops of `devices` evenly into at least `shard_count_min` shards of at most `shard_size` loops, and spreads
/// those evenly over `replica_nodes`. A shard has either whole devices or a part of one.
pub fn place_devices(
    devices: &[Device],
    shard_size: usize,
    shard_count_min: usize,
    replica_nodes: &[NodeId],
) -> Vec<Shard> {
    let device_size = devices.iter().map(|device| device.loops.len()).max().unwrap_or(1);
    // A pair of each role has 4 nodes. A configuration's planner limits sites with more.
    let has_pairs = devices.iter().all(|device| device.second_actuator.is_some() && !device.second_sources.is_empty());
    let count_max = if has_pairs { DEVICE_NODE_COUNT_MAX / 4 } else { DEVICE_COUNT_MAX };
    let required_count = match (shard_size / device_size).min(count_max) {
        0 => devices.len() * device_size.div_ceil(shard_size),
        device_count_max => devices.len().div_ceil(device_count_max),
    };
    let shard_count = required_count.next_multiple_of(shard_count_min);
    let parts = Vec::from_iter(devices.iter().flat_map(|device| {
        let (start, loop_count) = (device.loops.start, device.loops.len());
        let ranges = split_evenly(loop_count, shard_count.div_ceil(devices.len()).min(loop_count));
        ranges.map(move |part| Device {
            loops: start + part.start as LoopId..start + part.end as LoopId,
            ..device.clone()
        })
    }));
    let replica_count = replica_nodes.len().min(REPLICA_COUNT);
    let create_shard = |(index, range): (usize, Range<usize>)| {
        let replicas = (0..replica_count).map(|i| replica_nodes[(index * replica_count + i) % replica_nodes.len()]);
        Shard::new(index as ShardId, replicas.collect(), parts[range].to_vec())
    };
    let shard_count = if shard_count < devices.len() { shard_count } else { parts.len() };
    split_evenly(parts.len(), shard_count).enumerate().map(create_shard).collect()
}

/// As [`place_devices`], for one device with the loops `0..loop_count`.
pub fn place_loops(
    loop_count: usize,
    shard_size: usize,
    shard_count_min: usize,
    replica_nodes: &[NodeId],
    sources: &[NodeId],
    actuator: NodeId,
) -> Vec<Shard> {
    let device = Device::new(0..loop_count as LoopId, sources.to_vec(), actuator);
    place_devices(&[device], shard_size, shard_count_min, replica_nodes)
}
