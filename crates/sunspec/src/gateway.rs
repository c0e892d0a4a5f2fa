//! Runs a sensor or an actuator node on its site's SunSpec equipment.

use crate::arm::{LoopStates, add_handlers};
use crate::configuration::{EquipmentGroup, list_equipment};
use crate::connection::Connection;
use crate::function::Function;
use crate::loop_changes::{TABLE_KEY, add_loop_handler, keeps_node_running, list_added_loops};
use crate::loop_state::LoopState;
use crate::poller::Poller;
use crate::records::{COMMISSION_COMMAND, EquipmentFile, EquipmentRecord, format_loop_name};
use crate::reversal_file::ReversalFile;
use crate::scheduler::{CycleGuard, Scheduler};
use crate::sensor::GatewaySensor;
use crate::writer::Writer;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_daemon::Daemon;
use quorumloop_engine::{LoopName, SensorDevice};
use quorumloop_gateway::{LimitSource, list_supplied_channels};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

const NO_TABLES: &str = "no table [[site.sunspec]] has its channels or setpoints";

type ConfigurationReader = Arc<dyn Fn() -> Arc<Configuration> + Send + Sync>;

fn create_shared_reader(daemon: &Daemon) -> ConfigurationReader {
    let read_configuration = Mutex::new(daemon.create_configuration_reader());
    Arc::new(move || read_configuration.lock()())
}

/// The SunSpec equipment of one node.
pub struct Gateway {
    /// Of the configuration.
    generation: u32,
    groups: Vec<Arc<EquipmentGroup>>,
    file: EquipmentFile,
    /// By a loop's name: its index in the site.
    loop_indexes: HashMap<String, usize>,
    period: Duration,
    /// The channels that the node sends.
    supplied_indexes: BTreeSet<usize>,
}

impl Gateway {
    /// Returns `None` if the configuration maps none of the node's channels or setpoints.
    pub fn find_for_node(daemon: &Daemon) -> Result<Option<Self>> {
        let gateway = Self::find_in_configuration(&daemon.configuration, &daemon.node)?;
        gateway.iter().try_for_each(Self::check_start)?;
        Ok(gateway)
    }

    /// A loop that is not commissioned only raises an alarm, so that it does not stop the others. So do new loops that replace all
    /// of a commissioned site's, since their commissioning needs this configuration.
    fn check_start(&self) -> Result<()> {
        let (group, records) = (&self.groups[0], &self.file.records);
        let mut loop_indexes = 0..group.site.loops.len();
        let is_site_known = records.keys().any(|name| name.rsplit_once('/').is_some_and(|(id, _)| id == group.site.id));
        let are_loops_new = loop_indexes.clone().all(|index| !records.contains_key(&format_loop_name(group, index)));
        if is_site_known && are_loops_new || loop_indexes.any(|index| self.find_records(index).is_ok()) {
            return Ok(());
        }
        self.find_records(0).map(drop)
    }

    /// Fails if `next` contradicts the workstation's `equipment.toml`. A site whose actuator node keeps running with the same
    /// equipment passes, so that no state of that file blocks a key's revocation. `base_texts` are copies of the former file.
    pub fn check_changed_sites(next: &Configuration, base_texts: &[&str]) -> Result<()> {
        let check_groups = |groups: &[EquipmentGroup]| match groups {
            [] => Ok(()),
            _ => EquipmentFile::read_file(next)?.check_groups(groups),
        };
        let mut groups = list_equipment(next)?;
        // A large file takes long to parse, so only an error needs the former one.
        let Err(error) = check_groups(&groups) else { return Ok(()) };
        let Some(Ok(base)) = base_texts.first().map(|text| next.parse_revision(text)) else { return Err(error) };
        let mut actuator_ids = BTreeSet::from_iter(groups.iter().map(|group| group.site.actuator));
        actuator_ids.retain(|&node_id| !keeps_node_running(&base, next, &next.get_node(node_id).name).unwrap_or(false));
        groups.retain(|group| actuator_ids.contains(&group.site.actuator));
        check_groups(&groups)
    }

    /// Fails if the node `node_name` would not start with `next`, or would no longer drive a loop that it drives with `running`.
    pub fn check_change(running: &Configuration, next: &Configuration, node_name: &str) -> Result<()> {
        let find_gateway = |configuration: &Configuration| match configuration.plan.node_ids.get(node_name) {
            // The tables of another controller are checked on the workstation, which has that controller.
            Some(&node_id) if !configuration.has_placeholder => {
                Self::find_in_configuration(configuration, configuration.get_node(node_id))
            }
            _ => Ok(None),
        };
        // Such a change, as a key's revocation, does not concern the records, so one that is missing already must not block it.
        if keeps_node_running(running, next, node_name).unwrap_or(false) {
            return Ok(());
        }
        let Some(gateway) = find_gateway(next)? else { return Ok(()) };
        gateway.file.check_groups(gateway.groups.iter().map(Arc::as_ref))?;
        gateway.check_start()?;
        // The file may already have been commissioned for `next` alone.
        let Ok(Some(former)) = find_gateway(running) else { return Ok(()) };
        for (name, &former_index) in &former.loop_indexes {
            if let Some(&index) = gateway.loop_indexes.get(name).filter(|_| former.find_records(former_index).is_ok()) {
                gateway.check_unrated_limits(&former, index)?;
            }
        }
        Ok(())
    }

    /// Fails unless the loop has its records. It also fails if a `limit` exceeds that of `former`, and a record from version 0.5.0
    /// lacks the rating that its equipment has.
    fn check_unrated_limits(&self, former: &Self, loop_index: usize) -> Result<()> {
        for (group, record) in self.groups.iter().zip(self.find_records(loop_index)?) {
            for function in group.list_functions().filter(|function| function.is_absolute()) {
                let mut former_functions = former.groups.iter().flat_map(|group| group.list_functions());
                let get_magnitude = |function: &Function| (f64::from(function.limit) * function.base).abs();
                let is_known = former_functions
                    .any(|it| it.point == function.point && get_magnitude(it) >= get_magnitude(function));
                ensure!(
                    is_known || record.find_function(function)?.rating.is_some() || record.find_model(702).is_err(),
                    "{}: limit of {} rises, and equipment.toml lacks the rating: run {COMMISSION_COMMAND}",
                    record.loop_name,
                    function.point
                );
            }
        }
        Ok(())
    }

    fn find_in_configuration(configuration: &Configuration, node: &NodeConfiguration) -> Result<Option<Self>> {
        let node_id = node.id;
        let supplied_indexes = BTreeSet::from_iter(
            configuration.sites.iter().flat_map(|site| list_supplied_channels(configuration, site, node_id)),
        );
        let is_used = |group: &EquipmentGroup| {
            let has_channels = group.channels.iter().any(|mapping| supplied_indexes.contains(&mapping.channel_index));
            let has_setpoints = !group.setpoints.is_empty() || !group.unused_setpoint_indexes.is_empty();
            group.site.to_device().has_sensor(node_id) && has_channels
                || group.site.actuator == node_id && has_setpoints
        };
        let mut groups = list_equipment(configuration)?;
        if node.kind == NodeKind::Actuator && groups.iter().any(is_used) {
            groups.retain(|group| group.site.actuator == node_id);
        } else {
            groups.retain(is_used);
        }
        let groups: Vec<_> = groups.into_iter().map(Arc::new).collect();
        let name = &node.name;
        ensure!(groups.is_empty() || node.device.is_none(), "{name} has both a table `device` and [[site.sunspec]]");
        let Some(site) = groups.first().map(|group| &group.site) else { return Ok(None) };
        let (file, loop_indexes) =
            (EquipmentFile::read_file(configuration)?, HashMap::from_iter(site.loop_names.iter().cloned().zip(0..)));
        ensure!(
            !file.records.is_empty(),
            "{} is missing or empty: run {COMMISSION_COMMAND}, and copy that file to this host",
            file.path.display()
        );
        let period = Duration::from_nanos(configuration.cluster.settings.timing.period_ns as u64);
        let generation = configuration.plan.generation;
        Ok(Some(Self { generation, groups, file, loop_indexes, period, supplied_indexes }))
    }

    /// Reads the tables and `equipment.toml` again if `configuration` is of another generation.
    fn follow_generation(&mut self, configuration: &Configuration, node: &NodeConfiguration) -> Result<()> {
        if self.generation != configuration.plan.generation {
            *self = Self::find_in_configuration(configuration, node)?.context(NO_TABLES)?;
        }
        Ok(())
    }

    /// Lets `quorumloop apply` add and remove loops while the node runs.
    pub fn allow_loop_changes(daemon: &mut Daemon) {
        let node = daemon.node.clone();
        daemon.follow_site_table(TABLE_KEY, move |running, next| {
            let added_indexes = list_added_loops(running, next, &node)?;
            if !added_indexes.is_empty() {
                let gateway = Self::find_in_configuration(next, &node)?.context(NO_TABLES)?;
                added_indexes.into_iter().try_for_each(|index| gateway.find_records(index).map(drop))?;
            }
            Ok(())
        });
    }

    /// Returns one for each of `groups`.
    fn find_records(&self, loop_index: usize) -> Result<Vec<&EquipmentRecord>> {
        self.groups.iter().map(|group| self.file.find_record(group, loop_index)).collect()
    }

    fn create_limit_source(&self, loop_index: usize, read_configuration: &ConfigurationReader) -> LimitSource {
        let read_configuration = read_configuration.clone();
        LimitSource::follow_configuration(move || read_configuration(), self.groups[0].site.loops[loop_index])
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
        mut self,
        daemon: Daemon,
        scheduler: &Scheduler,
        mut extend_sensor: impl FnMut(LoopName, Box<dyn SensorDevice>) -> Box<dyn SensorDevice>,
    ) -> Result<()> {
        let (health, node) = (daemon.device_health.clone(), daemon.node.clone());
        let read_configuration = create_shared_reader(&daemon);
        daemon.run_named_sensor(|name| {
            self.follow_generation(&read_configuration(), &node)?;
            let (mut sensor, loop_index) = (GatewaySensor::new(self.period), self.loop_indexes[name.name]);
            let records =
                self.find_records(loop_index).inspect_err(|error| health.create_reporter(name).report_error(error));
            let limit_source = self.create_limit_source(loop_index, &read_configuration);
            for (group, record) in self.groups.iter().zip(records.unwrap_or_default()) {
                let poller = Poller::new(&mut sensor, group, record, &self.supplied_indexes, &limit_source);
                scheduler.start_cycles(name, &sensor.cycle_guard, Connection::new(group, loop_index, record), poller);
            }
            Ok(extend_sensor(name, Box::new(sensor)))
        })
    }

    fn start_writers(
        &self,
        name: LoopName,
        state: LoopState,
        scheduler: &Scheduler,
        guard: &CycleGuard,
    ) -> Result<Arc<Mutex<LoopState>>> {
        let (loop_index, state) = (self.loop_indexes[name.name], Arc::new(Mutex::new(state)));
        let records = self.find_records(loop_index)?;
        for (index, writer) in Writer::create_writers(&self.groups, &records, &state)? {
            scheduler.start_cycles(
                name,
                guard,
                Connection::new(&self.groups[index], loop_index, records[index]),
                writer,
            );
        }
        Ok(state)
    }

    fn run_actuator(mut self, mut daemon: Daemon, scheduler: &Scheduler) -> Result<()> {
        let (health, states) = (daemon.device_health.clone(), LoopStates::default());
        let read_configuration = create_shared_reader(&daemon);
        let node = (daemon.node.public_key, &*daemon.get_data_directory().to_owned());
        add_handlers(&mut daemon.handlers, node, move || read_configuration(), states.clone())?;
        let reversals = ReversalFile::read_from_directory(daemon.get_data_directory());
        let keys = self.loop_indexes.values().map(|&index| format_loop_name(&self.groups[0], index));
        let _saving_thread = reversals.clone().start_saving(states.clone(), keys.collect())?;
        let (node, read_configuration) = (daemon.node.clone(), create_shared_reader(&daemon));
        add_loop_handler(&mut daemon);
        let result = daemon.run_named_actuator(|name| {
            let configuration = read_configuration();
            self.follow_generation(&configuration, &node)?;
            let shown_name = format!("{}/{}", self.groups[0].site.name, name.name);
            let key = format_loop_name(&self.groups[0], self.loop_indexes[name.name]);
            let limit_source = self.create_limit_source(self.loop_indexes[name.name], &read_configuration);
            let (mut state, actuator) =
                LoopState::new(shown_name, &self.groups, &configuration.cluster.program, self.period, limit_source);
            // A removed loop keeps its entry.
            let former_state = states.lock().get(&key).cloned().and_then(Result::ok);
            state.latch = former_state.map_or_else(|| reversals.find_reversal(&key), |it| it.lock().latch.clone());
            if self.groups.iter().any(|group| !group.setpoints.is_empty()) {
                let state = self
                    .start_writers(name, state, scheduler, &actuator.cycle_guard)
                    .inspect_err(|error| health.create_reporter(name).report_error(error));
                states.lock().insert(key, state.map_err(|error| error.to_string()));
            }
            Ok(Box::new(actuator))
        });
        scheduler.wait_for_writers();
        result
    }
}
