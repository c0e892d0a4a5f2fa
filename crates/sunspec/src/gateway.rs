//! Runs a sensor or an actuator node on its site's SunSpec equipment.

use crate::actuator::GatewayActuator;
use crate::commands::CommandMonitor;
use crate::configuration::{EquipmentGroup, get_age_limit, list_equipment};
use crate::scheduler::Scheduler;
use crate::sensor::GatewaySensor;
use crate::writer::Writer;
use anyhow::{Result, ensure};
use quorumloop_operations::{Daemon, NodeKind};
use std::sync::Arc;
use std::time::Duration;

/// The SunSpec equipment of one node.
pub struct Gateway {
    groups: Vec<Arc<EquipmentGroup>>,
    period: Duration,
    /// By channel index. `None` for a channel that the node does not supply.
    age_limits: Arc<[Option<Duration>]>,
}

impl Gateway {
    /// Returns `None` if the configuration maps none of the node's channels or setpoints.
    pub fn find_for_node(daemon: &Daemon) -> Result<Option<Self>> {
        let (configuration, node_id) = (&daemon.configuration, daemon.node.id);
        let description = configuration.cluster.program.get_description();
        let mut age_limits = vec![None; description.channels.len()];
        let sources = configuration.sites.iter().flat_map(|site| description.sources.iter().zip(&site.sources));
        for &index in sources.filter(|(_, id)| **id == node_id).flat_map(|(source, _)| &source.channel_indexes) {
            age_limits[index] = Some(get_age_limit(configuration, index));
        }
        let is_used = |group: &EquipmentGroup| {
            let has_channels = group.channels.iter().any(|mapping| age_limits[mapping.channel_index].is_some());
            let has_setpoints = !group.setpoints.is_empty() || !group.unused_setpoint_indexes.is_empty();
            group.site.sources.contains(&node_id) && has_channels || group.site.actuator == node_id && has_setpoints
        };
        let groups: Vec<_> = list_equipment(configuration)?.into_iter().filter(is_used).map(Arc::new).collect();
        let name = &daemon.node.name;
        ensure!(
            groups.is_empty() || daemon.node.device.is_none(),
            "{name} has both a table `device` and [[site.sunspec]]"
        );
        let period = Duration::from_nanos(configuration.cluster.settings.timing.period_ns as u64);
        Ok((!groups.is_empty()).then(|| Self { groups, period, age_limits: age_limits.into() }))
    }

    /// Runs the node until SIGTERM or SIGINT.
    pub fn run_node(self, daemon: Daemon) -> Result<()> {
        let scheduler = Scheduler::new(&daemon)?;
        tracing::info!("{} is a SunSpec gateway", daemon.node.name);
        let result = match daemon.node.kind {
            NodeKind::Sensor => self.run_sensor(daemon, &scheduler),
            _ => self.run_actuator(daemon, &scheduler),
        };
        scheduler.stop_cycles();
        result
    }

    fn run_sensor(&self, daemon: Daemon, scheduler: &Scheduler) -> Result<()> {
        daemon.run_named_sensor(|name| {
            let mut sensor = GatewaySensor::new(self.period);
            for group in &self.groups {
                scheduler.start_cycles(group, name, sensor.add_poller(group.clone(), self.age_limits.clone()));
            }
            Ok(Box::new(sensor))
        })
    }

    fn run_actuator(&self, daemon: Daemon, scheduler: &Scheduler) -> Result<()> {
        let cluster = daemon.configuration.cluster.clone();
        let commands = CommandMonitor::start_queries(daemon.create_configuration_reader())?;
        daemon.run_named_actuator(|name| {
            let loop_id = cluster.get_sites().find_loop(name).expect("the name is from the configuration");
            let mut actuator = GatewayActuator::default();
            for group in self.groups.iter().filter(|group| !group.setpoints.is_empty()) {
                let writer =
                    Writer::new(&mut actuator, loop_id, &group.setpoints, &cluster.program, &commands, self.period);
                scheduler.start_cycles(group, name, writer);
            }
            Ok(Box::new(actuator))
        })
    }
}
