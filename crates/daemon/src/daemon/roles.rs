//! Creates a node's workers and devices: at its start, and again for each generation that it takes while it runs.

use super::actuator_devices::ActuatorDevices;
use anyhow::{Context, Result};
use quorumloop_engine::{
    ActuatorDevice, DeviceKind, Host, Node, SensorDevice, Shard, Worker, create_actuator_workers,
    create_replica_workers, create_sensor_workers,
};
use quorumloop_node::{SystemHost, read_join_certificates};
use quorumloop_wire::{LoopId, Period};
use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

pub type DeviceFactory<'a, Device> = Box<dyn FnMut(LoopId) -> Result<Box<Device>> + 'a>;
type BoxedSensor = Box<dyn SensorDevice>;
type WorkerWrapper<'a> = Box<dyn FnMut(&Node, Vec<Box<dyn Worker>>) -> Vec<Box<dyn Worker>> + 'a>;

/// Passes its device to the main thread when a worker drops it, because the device's own drop may block.
struct OwnedSensor(Option<BoxedSensor>, Sender<BoxedSensor>);

impl SensorDevice for OwnedSensor {
    #[inline]
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool {
        self.0.as_mut().is_some_and(|device| device.read_channels(period, applied, channels))
    }

    fn needs_receipt(&self) -> bool {
        self.0.as_ref().is_some_and(|device| device.needs_receipt())
    }

    fn store_receipt(&mut self, period: Period, find_reading: &dyn Fn(usize) -> Option<f32>) {
        self.0.iter_mut().for_each(|device| device.store_receipt(period, find_reading));
    }
}

impl Drop for OwnedSensor {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|device| _ = self.1.send(device));
    }
}

pub struct SensorRole<'a> {
    create_device: DeviceFactory<'a, dyn SensorDevice>,
    released_devices: (Sender<BoxedSensor>, Receiver<BoxedSensor>),
}

/// Drop it after the workers.
pub enum Role<'a> {
    Replica(WorkerWrapper<'a>),
    Sensor(SensorRole<'a>),
    Actuator(DeviceFactory<'a, dyn ActuatorDevice>, ActuatorDevices),
}

/// Creates every device first, because that can fail, and returns a function that hands them out.
fn create_devices<Device: ?Sized>(
    node: &Node,
    create_device: &mut DeviceFactory<Device>,
) -> Result<impl FnMut(LoopId) -> Box<Device> + use<Device>> {
    let create_entry = |id| Ok((id, create_device(id).with_context(|| format!("the device of loop {id}"))?));
    let loops = node.get_new_shards().flat_map(Shard::get_active_loops);
    let mut devices = loops.map(create_entry).collect::<Result<HashMap<_, _>>>()?;
    Ok(move |loop_id| devices.remove(&loop_id).expect("the engine asks once for each loop of a new shard"))
}

impl<'a> Role<'a> {
    pub fn new_sensor(create_device: DeviceFactory<'a, dyn SensorDevice>) -> Self {
        Self::Sensor(SensorRole { create_device, released_devices: channel() })
    }

    pub fn find_actuator_devices(&self) -> Option<&ActuatorDevices> {
        if let Self::Actuator(_, devices) = self { Some(devices) } else { None }
    }

    /// `node` is that of `host`, apart from what an actuator node has read from its disk. A replica's new shards start with
    /// the certificates that `data_directory` has for their join.
    pub fn create_workers(
        &mut self,
        node: &Node,
        device_kind: DeviceKind,
        host: &mut SystemHost,
        data_directory: &Path,
    ) -> Result<Vec<Box<dyn Worker>>> {
        let node = Node { device_kind, ..node.clone() };
        Ok(match self {
            Self::Replica(wrap_workers) => {
                let mut certificates = BTreeMap::new();
                read_join_certificates(&node, data_directory, &mut certificates);
                wrap_workers(
                    &node,
                    create_replica_workers(node.clone(), host, |id| certificates.get(&id).map(Vec::as_slice)),
                )
            }
            Self::Sensor(SensorRole { create_device, released_devices }) => {
                let mut take_device = create_devices(&node, create_device)?;
                let wrap_device = |id| Box::new(OwnedSensor(Some(take_device(id)), released_devices.0.clone())) as _;
                create_sensor_workers(node, host.read_clock(), wrap_device)
            }
            Self::Actuator(create_device, devices) => {
                let mut take_device = create_devices(&node, create_device)?;
                // The first miss must not wait for a fork.
                node.cluster.program.prepare_switches(node.worker_count)?;
                let clock = host.read_clock();
                devices.replace_cluster(node.cluster.clone(), node.cluster.settings.timing.get_period(clock.now));
                create_actuator_workers(node, clock, |id| devices.wrap_device(id, take_device(id)))
            }
        })
    }

    /// Closes the devices of removed loops. An actuator node waits for its workers to release them, until `deadline` at most.
    pub fn close_removed_devices(&mut self, deadline: Instant) {
        match self {
            Self::Replica(_) => {}
            Self::Sensor(role) => role.released_devices.1.try_iter().for_each(drop),
            Self::Actuator(_, devices) => devices.close_removed_devices(deadline),
        }
    }
}
