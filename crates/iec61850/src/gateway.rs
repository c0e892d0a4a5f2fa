//! Creates the devices of a sensor or an actuator node on its site's bus.

use crate::actuator::{BusActuator, OutputPort};
use crate::configuration::{SiteBus, find_bus};
use crate::sensor::{BusSensor, Receiver};
use crate::setpoint_message::SetpointStream;
use crate::socket::{PacketSocket, Selection};
use crate::subscription::{Inlet, Subscription};
use anyhow::{Context, Result, anyhow};
use iec61850_rs::proto::ethernet::ETHERTYPE_SV;
use quorumloop_configuration::NodeKind;
use quorumloop_daemon::{Daemon, DeviceSettingsError};
use quorumloop_engine::{LoopName, SensorDevice};
use quorumloop_gateway::{LimitSource, list_supplied_channels};
use std::collections::{BTreeMap, HashMap};

/// Per thread. A stream takes about 3% of a core.
const SAMPLE_STREAM_COUNT_MAX: usize = 8;
/// Per thread. The filter of its socket must fit in `net.core.optmem_max`.
const GOOSE_STREAM_COUNT_MAX: usize = 128;

/// The devices of one node, by loop name. Their sockets are open, and their threads run.
#[derive(Default)]
pub struct Gateway {
    inlets: HashMap<String, Vec<Inlet>>,
    actuators: HashMap<String, BusActuator>,
}

impl Gateway {
    /// Returns `None` if the site's table has none of the node's channels or setpoints.
    pub fn open_for_node(daemon: &Daemon) -> Result<Option<Self>> {
        let Some(bus) = find_bus(&daemon.configuration, &daemon.node).map_err(DeviceSettingsError)? else {
            return Ok(None);
        };
        let (mut gateway, name) = (Self::default(), &daemon.node.name);
        match bus.find_outputs(&daemon.node) {
            Some(streams) => gateway.open_outputs(daemon, &bus, streams)?,
            None if daemon.node.kind == NodeKind::Sensor => gateway.open_inputs(daemon, &bus)?,
            None => {}
        }
        if gateway.inlets.is_empty() && gateway.actuators.is_empty() {
            return Ok(None);
        } else if daemon.node.device.is_some() {
            return Err(DeviceSettingsError(anyhow!("{name} has both a table `device` and [site.iec61850]")).into());
        }
        tracing::info!("{name} is an IEC 61850 gateway on {}", bus.get_interface(&daemon.node));
        Ok(Some(gateway))
    }

    fn open_outputs(&mut self, daemon: &Daemon, bus: &SiteBus, streams: &[SetpointStream]) -> Result<()> {
        let port = OutputPort::new(PacketSocket::open(bus.get_interface(&daemon.node), Selection::Nothing)?)?;
        let mut loops = Vec::new();
        for (&loop_id, stream) in bus.site.loops.iter().zip(streams) {
            let (name, actuator) =
                (daemon.configuration.cluster.get_loop_name(loop_id), BusActuator::new(port.clone(), stream.clone()));
            loops.push((actuator.error_number.clone(), daemon.device_health.create_reporter(name)));
            self.actuators.insert(name.name.into(), actuator);
        }
        port.start_reporting(loops)
    }

    fn open_inputs(&mut self, daemon: &Daemon, bus: &SiteBus) -> Result<()> {
        let channel_indexes = list_supplied_channels(&daemon.configuration, &bus.site, daemon.node.id);
        let mut subscriptions = BTreeMap::<u16, Vec<_>>::new();
        for (loop_index, &loop_id) in bus.site.loops.iter().enumerate() {
            let name = daemon.configuration.cluster.get_loop_name(loop_id);
            for input in &bus.inputs {
                let Some((mut subscription, inlet)) = Subscription::new(input, loop_index, &channel_indexes) else {
                    continue;
                };
                subscription.limit_source =
                    LimitSource::follow_configuration(daemon.create_configuration_reader(), loop_id);
                self.inlets.entry(name.name.into()).or_default().push(inlet);
                let reporter = daemon.device_health.create_reporter(name);
                subscriptions.entry(input.get_ethertype()).or_default().push((subscription, reporter));
            }
        }
        for (ethertype, mut remaining) in subscriptions {
            let count_max = if ethertype == ETHERTYPE_SV { SAMPLE_STREAM_COUNT_MAX } else { GOOSE_STREAM_COUNT_MAX };
            while !remaining.is_empty() {
                let subscriptions = remaining.split_off(remaining.len().saturating_sub(count_max));
                Receiver::open(bus.get_interface(&daemon.node), ethertype, subscriptions)?.start_thread()?;
            }
        }
        Ok(())
    }

    /// `other_sensor` supplies the loop's channels that are on another protocol.
    pub fn take_sensor(
        &mut self,
        name: LoopName,
        other_sensor: Option<Box<dyn SensorDevice>>,
    ) -> Box<dyn SensorDevice> {
        Box::new(BusSensor { inlets: self.inlets.remove(name.name).unwrap_or_default(), other_sensor })
    }

    /// Runs the node until SIGTERM or SIGINT.
    pub fn run_node(mut self, daemon: Daemon) -> Result<()> {
        match daemon.node.kind {
            NodeKind::Sensor => daemon.run_named_sensor(|name| Ok(self.take_sensor(name, None))),
            _ => daemon.run_named_actuator(|name| {
                Ok(Box::new(self.actuators.remove(name.name).context("it has no output: restart the node")?))
            }),
        }
    }
}
