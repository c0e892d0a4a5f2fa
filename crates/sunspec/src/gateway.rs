//! Runs a sensor or an actuator node on its site's SunSpec equipment.

use crate::arm::{LoopStates, add_handlers};
use crate::configuration::{EquipmentGroup, get_age_limit, list_equipment};
use crate::connection::Connection;
use crate::loop_state::LoopState;
use crate::poller::Poller;
use crate::records::{COMMISSION_COMMAND, EquipmentFile, EquipmentRecord, format_loop_name};
use crate::reversal_file::ReversalFile;
use crate::scheduler::Scheduler;
use crate::sensor::GatewaySensor;
use crate::writer::Writer;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::NodeKind;
use quorumloop_daemon::Daemon;
use quorumloop_engine::{LoopName, SensorDevice};
use quorumloop_gateway::list_supplied_channels;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

/// The SunSpec equipment of one node.
pub struct Gateway {
    groups: Vec<Arc<EquipmentGroup>>,
    file: EquipmentFile,
    /// By a loop's name: its index in the site.
    loop_indexes: HashMap<String, usize>,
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
        for index in configuration.sites.iter().flat_map(|site| list_supplied_channels(configuration, site, node_id)) {
            age_limits[index] = Some(get_age_limit(configuration, index));
        }
        let is_used = |group: &EquipmentGroup| {
            let has_channels = group.channels.iter().any(|mapping| age_limits[mapping.channel_index].is_some());
            let has_setpoints = !group.setpoints.is_empty() || !group.unused_setpoint_indexes.is_empty();
            group.site.to_device().has_sensor(node_id) && has_channels
                || group.site.actuator == node_id && has_setpoints
        };
        let mut groups = list_equipment(configuration)?;
        if daemon.node.kind == NodeKind::Actuator && groups.iter().any(is_used) {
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
        let Some(site) = groups.first().map(|group| &group.site) else { return Ok(None) };
        let (file, loop_indexes) =
            (EquipmentFile::read_file(configuration)?, HashMap::from_iter(site.loop_names.iter().cloned().zip(0..)));
        ensure!(
            !file.records.is_empty(),
            "{} is missing or empty: run {COMMISSION_COMMAND}, and copy that file to this host",
            file.path.display()
        );
        let period = Duration::from_nanos(configuration.cluster.settings.timing.period_ns as u64);
        let gateway = Self { groups, file, loop_indexes, period, age_limits: age_limits.into() };
        // A loop that is not commissioned only raises an alarm, so that it does not stop the others.
        if !gateway.loop_indexes.values().any(|&index| gateway.find_records(index).is_ok()) {
            gateway.find_records(0)?;
        }
        Ok(Some(gateway))
    }

    /// Returns one for each of `groups`.
    fn find_records(&self, loop_index: usize) -> Result<Vec<&EquipmentRecord>> {
        self.groups.iter().map(|group| self.file.find_record(group, loop_index)).collect()
    }

    /// Runs the node until SIGTERM or SIGINT. `extend_sensor` can add the channels of another gateway to a loop.
    pub fn run_node(
        self,
        daemon: Daemon,
        extend_sensor: impl FnMut(LoopName, Box<dyn SensorDevice>) -> Box<dyn SensorDevice>,
    ) -> Result<()> {
        let scheduler = Scheduler::new(&daemon)?;
        tracing::info!("{} is a SunSpec gateway", daemon.node.name);
        let result = match daemon.node.kind {
            NodeKind::Sensor => self.run_sensor(daemon, &scheduler, extend_sensor),
            _ => self.run_actuator(daemon, &scheduler),
        };
        scheduler.stop_cycles();
        result
    }

    fn run_sensor(
        &self,
        daemon: Daemon,
        scheduler: &Scheduler,
        mut extend_sensor: impl FnMut(LoopName, Box<dyn SensorDevice>) -> Box<dyn SensorDevice>,
    ) -> Result<()> {
        let health = daemon.device_health.clone();
        daemon.run_named_sensor(|name| {
            let (mut sensor, loop_index) = (GatewaySensor::new(self.period), self.loop_indexes[name.name]);
            let records =
                self.find_records(loop_index).inspect_err(|error| health.create_reporter(name).report_error(error));
            for (group, record) in self.groups.iter().zip(records.unwrap_or_default()) {
                let poller = Poller::new(&mut sensor, group, &self.age_limits);
                scheduler.start_cycles(name, Connection::new(group, loop_index, record), poller);
            }
            Ok(extend_sensor(name, Box::new(sensor)))
        })
    }

    fn start_writers(&self, name: LoopName, state: LoopState, scheduler: &Scheduler) -> Result<Arc<Mutex<LoopState>>> {
        let (loop_index, state) = (self.loop_indexes[name.name], Arc::new(Mutex::new(state)));
        let records = self.find_records(loop_index)?;
        for (index, writer) in Writer::create_writers(&self.groups, &records, &state)? {
            scheduler.start_cycles(name, Connection::new(&self.groups[index], loop_index, records[index]), writer);
        }
        Ok(state)
    }

    fn run_actuator(&self, mut daemon: Daemon, scheduler: &Scheduler) -> Result<()> {
        let (cluster, health, states) =
            (daemon.configuration.cluster.clone(), daemon.device_health.clone(), LoopStates::default());
        let read_configuration = Mutex::new(daemon.create_configuration_reader());
        let node = (daemon.node.public_key, &*daemon.get_data_directory().to_owned());
        add_handlers(&mut daemon.handlers, node, move || read_configuration.lock()(), states.clone())?;
        let reversals = ReversalFile::read_from_directory(daemon.get_data_directory());
        let keys = self.loop_indexes.values().map(|&index| format_loop_name(&self.groups[0], index));
        let _saving_thread = reversals.clone().start_saving(states.clone(), keys.collect())?;
        let result = daemon.run_named_actuator(|name| {
            let shown_name = format!("{}/{}", self.groups[0].site.name, name.name);
            let key = format_loop_name(&self.groups[0], self.loop_indexes[name.name]);
            let (mut state, actuator) = LoopState::new(shown_name, &self.groups, &cluster.program, self.period);
            state.reversal = reversals.find_reversal(&key);
            if self.groups.iter().any(|group| !group.setpoints.is_empty()) {
                let state = self
                    .start_writers(name, state, scheduler)
                    .inspect_err(|error| health.create_reporter(name).report_error(error));
                states.lock().insert(key, state.map_err(|error| error.to_string()));
            }
            Ok(Box::new(actuator))
        });
        scheduler.wait_for_writers(self.groups.iter().map(|group| group.request_timeout).max().unwrap_or_default());
        result
    }
}
