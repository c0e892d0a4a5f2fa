//! Runs a sensor or an actuator node on its site's SunSpec equipment.

use crate::actuator::GatewayActuator;
use crate::commands::CommandMonitor;
use crate::configuration::{EquipmentGroup, check_resolved_writers, get_age_limit, list_equipment};
use crate::loop_state::LoopState;
use crate::poller::Poller;
use crate::scheduler::Scheduler;
use crate::sensor::GatewaySensor;
use crate::writer::Writer;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::NodeKind;
use quorumloop_daemon::Daemon;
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
        let mut groups = list_equipment(configuration)?;
        if daemon.node.kind == NodeKind::Actuator && groups.iter().any(is_used) {
            check_resolved_writers(&groups)?;
            groups.retain(|group| group.site.actuator == node_id);
        } else {
            groups.retain(is_used);
        }
        let groups: Vec<_> = groups.into_iter().map(Arc::new).collect();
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
                let poller = Poller::new(&mut sensor, group, &self.age_limits);
                scheduler.start_cycles(group, name, poller);
            }
            Ok(Box::new(sensor))
        })
    }

    fn run_actuator(&self, daemon: Daemon, scheduler: &Scheduler) -> Result<()> {
        let cluster = daemon.configuration.cluster.clone();
        let commands = CommandMonitor::start_queries(daemon.create_configuration_reader())?;
        let result = daemon.run_named_actuator(|name| {
            let loop_id = cluster.get_sites().find_loop(name).expect("the name is from the configuration");
            let mut actuator =
                GatewayActuator::new(self.groups.iter().flat_map(|group| group.setpoints.clone()).collect());
            if self.groups.iter().any(|group| !group.setpoints.is_empty()) {
                let state = LoopState::new(&mut actuator, loop_id, &cluster.program, &commands, self.period);
                let (state, groups) =
                    (Arc::new(Mutex::new(state)), self.groups.iter().filter(|group| group.needs_writer()));
                // The loop must know all its tables before one of them writes.
                let writers: Vec<_> = groups.map(|group| (group, Writer::new(group, &state))).collect();
                writers.into_iter().for_each(|(group, writer)| scheduler.start_cycles(group, name, writer));
            }
            Ok(Box::new(actuator))
        });
        scheduler.wait_for_writers(self.groups.iter().map(|group| group.request_timeout).max().unwrap_or_default());
        result
    }
}
