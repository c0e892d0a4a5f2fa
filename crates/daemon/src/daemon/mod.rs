//! A deployed node: the engine's threads, and the normal-priority threads that observe and manage them.

mod actuator_devices;
mod address_file;
mod alarms;
mod applied_periods;
mod backlog;
mod catch_up;
mod changes;
mod clock_monitor;
mod device_health;
mod directory_lock;
mod failure;
mod handover;
mod last_run;
mod network_monitor;
mod options;
mod orderly_stop;
mod partner;
mod peers;
mod presence_file;
mod reload;
mod roles;
mod running_node;
mod scheduling;
mod start_checks;
mod startup_file;
mod state_claims;
mod state_conflicts;
mod stored_state;
mod supervisor;
mod telemetry;
mod trip_changes;
mod write_monitor;

pub use device_health::{DeviceHealth, DeviceReporter};
pub use failure::{DeviceSettingsError, StartCancelled, TransientError};
pub use options::DaemonOptions;
pub(crate) use scheduling::plan_workers;

use crate::metrics::{format_metrics, serve_metrics};
use crate::preflight::probe::{Responder, start_responder};
use actuator_devices::ActuatorDevices;
use anyhow::{Context, Result, anyhow, ensure};
use clock_monitor::ClockMonitor;
use directory_lock::DirectoryLock;
use failure::{classify_read_error, classify_startup_error, classify_system_error};
use last_run::RunLog;
use parking_lot::Mutex;
use peers::{Peers, resolve_own_address};
use quorumloop_alarm::AlarmKind;
use quorumloop_client::dispatch::list_commands;
use quorumloop_client::report::{NodeReport, ReportRequest};
use quorumloop_client::{ServiceContext, start_replica_services};
use quorumloop_configuration::apply::add_running_handler;
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::management::Handlers;
use quorumloop_configuration::server::bind_listeners;
use quorumloop_configuration::settings::SettingsFile;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_controller::{DeferredOptimization, PlantSettings, Registry};
use quorumloop_engine::{
    ActuatorDevice, DeviceKind, Host, LoopName, Node, SensorDevice, Shard, Worker, create_replica_workers,
};
use quorumloop_migration::ReleaseContext;
use quorumloop_node::{
    AppliedPeriods, NodeSettings, OpenNode, RecordRings, Scheduling, SimulatedActuator, SimulatedSensors, count_cores,
    lock_memory, read_system_clock, reserve_descriptors,
};
use quorumloop_recorder::list_version_1_layouts;
use quorumloop_wire::{LoopId, Time};
use reload::Reloader;
use roles::Role;
use running_node::{Exit, RunningNode};
use scheduling::plan_start;
use serde::de::DeserializeOwned;
use start_checks::ProgramChecks;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;
use stored_state::StoredStateSummary;
use supervisor::{Signals, supervise_node};
use telemetry::Telemetry;

fn parse_device_table<Settings: DeserializeOwned>(node: &NodeConfiguration) -> Result<Settings> {
    node.device.clone().unwrap_or_default().try_into().map_err(|error| {
        let message = error.to_string().trim_end().replace('\n', " ");
        anyhow!("the table `device` of {}: {message}", node.name)
    })
}

/// A node that holds its key and its ports. One of the `run_` methods then runs it until SIGTERM or SIGINT.
pub struct Daemon {
    /// The configuration with which the node was opened.
    pub configuration: Arc<Configuration>,
    /// This node's part of it.
    pub node: NodeConfiguration,
    /// Add to these before running the node.
    pub handlers: Handlers,
    /// Takes the errors of the node's devices to the log, `status` and the metrics.
    pub device_health: DeviceHealth,
    open_node: OpenNode,
    scheduling: Scheduling,
    management_listeners: Vec<TcpListener>,
    metrics_listeners: Vec<TcpListener>,
    peers: Peers,
    reloader: Reloader,
    data_directory: PathBuf,
    _directory_lock: DirectoryLock,
    signals: Signals,
    created_at: Time,
    opened_at: Instant,
    is_simulated: bool,
    allows_loop_changes: bool,
    followed_table: Option<running_node::FollowedTable>,
    program_checks: Mutex<ProgramChecks>,
    is_restart_requested: Arc<AtomicBool>,
    responder: Responder,
    optimization: DeferredOptimization,
    applied_periods: Option<(AppliedPeriods, Node)>,
}

impl Daemon {
    /// An error is a [`TransientError`] if another attempt can succeed without an operator.
    pub fn open(options: &DaemonOptions, kind: NodeKind, registry: &Registry) -> Result<Self> {
        reserve_descriptors();
        let (signals, created_at, opened_at) = (Signals::catch_signals()?, read_system_clock().now, Instant::now());
        let (configuration, mut optimization) =
            startup_file::read_configuration(options, kind, registry, || signals.is_stopping())?;
        let configuration = Arc::new(configuration);
        let node = configuration.get_node_by_name(&options.name)?.clone();
        ensure!(node.kind == kind, "{} is not a node of the kind {kind}: use the command `{}`", node.name, node.kind);
        start_checks::check_configuration(&configuration, kind)?;
        // Before the key is read and threads start, so that step processes get neither the key nor a held lock.
        configuration.cluster.program.start_zygote().map_err(classify_system_error)?;
        if kind == NodeKind::Replica {
            quorumloop_controller::start_fork_server().map_err(classify_system_error)?;
            configuration.check_loops()?;
        }
        let key_path = options.key_path.clone().unwrap_or(get_key_path(&configuration.get_directory(), &node.name));
        let secret_key = &read_key_file(&key_path, &node.name, &node.public_key).map_err(classify_read_error)?;
        let memory_lock = lock_memory();
        start_checks::check_host(&node)?;
        let data_directory = &options.get_data_directory(&configuration);
        let directory_lock = DirectoryLock::lock_directory(data_directory)?;
        let peers = Peers::resolve_addresses(&configuration, &node, data_directory, || signals.is_stopping())?;
        let own_addresses = peers.list_node_addresses(node.id);
        let metrics_addresses = match &node.metrics_address {
            Some(configured) => vec![resolve_own_address(configured, false, || signals.is_stopping())?],
            // A central server can reach the node's own addresses.
            None => own_addresses.iter().map(|address| SocketAddr::new(address.ip(), address.port() + 1)).collect(),
        };
        let management_listeners = bind_listeners(&own_addresses, "management").map_err(classify_system_error)?;
        let metrics_listeners = bind_listeners(&metrics_addresses, "metrics").map_err(classify_system_error)?;
        let responder = start_responder(&peers.list_probe_addresses(node.id), peers.create_host_filter())
            .map_err(classify_system_error)?;

        let core_count = count_cores();
        let (worker_count, scheduling) = plan_start(&configuration, &node, core_count, &mut optimization);
        let (cluster, node_id, addresses) = (&configuration.cluster, node.id, &peers.get_addresses());
        let list_recorded_layouts = &|| list_version_1_layouts(&configuration, data_directory);
        let settings = NodeSettings {
            cluster,
            node_id,
            secret_key,
            worker_count,
            addresses,
            data_directory,
            release_context: ReleaseContext { carry_over: &configuration.carry_over, list_recorded_layouts },
        };
        let rings = RecordRings::create(cluster, node_id).map_err(classify_system_error)?;
        let open_node = OpenNode::open(settings, rings).map_err(classify_startup_error)?;
        match memory_lock {
            Ok(()) => tracing::info!("memory is locked"),
            Err(error) => tracing::info!("memory is not locked: {error}"),
        }
        let reloader = Reloader::new(&configuration, &node, secret_key, registry, data_directory);
        reloader.store_configuration(&configuration);
        Ok(Self {
            device_health: DeviceHealth::new(reloader.current_configuration.clone()),
            reloader,
            configuration,
            node,
            handlers: Handlers::default(),
            open_node,
            scheduling,
            management_listeners,
            metrics_listeners,
            peers,
            data_directory: data_directory.clone(),
            _directory_lock: directory_lock,
            signals,
            created_at,
            opened_at,
            is_simulated: false,
            allows_loop_changes: false,
            followed_table: None,
            program_checks: Mutex::default(),
            is_restart_requested: Arc::default(),
            responder,
            optimization,
            applied_periods: None,
        })
    }

    /// Returns the directory in which the node keeps its files.
    pub fn get_data_directory(&self) -> &std::path::Path {
        &self.data_directory
    }

    fn get_engine_node(&self) -> &Node {
        self.open_node.host.get_node()
    }

    fn get_device_kind(&self) -> DeviceKind {
        if self.is_simulated { DeviceKind::Simulated } else { DeviceKind::Real }
    }

    /// The node's loops, in the order in which their devices are created.
    pub fn get_loops(&self) -> impl Iterator<Item = LoopId> {
        self.get_engine_node().get_shards().flat_map(Shard::get_active_loops)
    }

    /// Lets `quorumloop apply` change the loops of this sensor or actuator node without a restart. `create_device` is then also
    /// called for each added loop, on this thread. A renamed loop keeps its device. That of a removed loop is dropped, in an
    /// actuator node after a last miss signal with the safe setpoints.
    pub fn allow_loop_changes(&mut self) {
        self.allows_loop_changes = true;
    }

    /// As [`Self::allow_loop_changes`], for a gateway whose table `key` in the site's table has entries for each loop.
    /// `check_change` gets the running configuration and the next one. Its error says why the node must restart.
    pub fn follow_site_table(
        &mut self,
        key: &'static str,
        check_change: impl Fn(&Configuration, &Configuration) -> Result<()> + Send + 'static,
    ) {
        self.allow_loop_changes();
        self.followed_table = Some(running_node::FollowedTable { key, check_change: Box::new(check_change) });
    }

    /// Makes the node refuse each later file for which `check` fails, because it could not start with that. `check` gets the
    /// running configuration and the next one, which has a placeholder for a controller that the node has not loaded.
    #[doc(hidden)]
    pub fn add_start_check(&mut self, check: impl Fn(&Configuration, &Configuration) -> Result<()> + Send + 'static) {
        self.program_checks.get_mut().change_checks.push(Box::new(check));
    }

    /// Returns a function that tells whether a `run_` method has returned because `quorumloop apply` restarts the node. The
    /// program should then execute itself again, unless a service manager does that.
    pub fn create_restart_reader(&self) -> impl Fn() -> bool + use<> {
        let is_restart_requested = self.is_restart_requested.clone();
        move || is_restart_requested.load(Relaxed)
    }

    /// Returns a function that gives [`Self::configuration`] as the latest reload or change has left it.
    pub fn create_configuration_reader(&self) -> impl Fn() -> Arc<Configuration> + Send + use<> {
        let current_configuration = self.reloader.current_configuration.clone();
        move || current_configuration.lock().clone()
    }

    /// Converts the node's table `device`, which is empty if the configuration has none. From then on the node refuses an
    /// `apply` of a table that does not convert.
    pub fn parse_device_settings<Settings: DeserializeOwned>(&self) -> Result<Settings, DeviceSettingsError> {
        let settings = parse_device_table(&self.node).map_err(DeviceSettingsError)?;
        self.program_checks.lock().device_checks.push(|node| parse_device_table::<Settings>(node).map(drop));
        Ok(settings)
    }

    fn select_simulation(&mut self) -> Result<(), DeviceSettingsError> {
        (self.is_simulated, self.allows_loop_changes) = (true, true);
        self.program_checks.get_mut().device_checks.push(start_checks::check_simulated_node);
        start_checks::check_simulated_node(&self.node).map_err(DeviceSettingsError)
    }

    /// Runs a replica node.
    pub fn run_replica(self) -> Result<()> {
        self.run_wrapped_replica(|_, workers| workers)
    }

    /// For tests, which make a deployed replica lie. `wrap_workers` is called for each generation.
    #[doc(hidden)]
    pub fn run_wrapped_replica(
        mut self,
        mut wrap_workers: impl FnMut(&Node, Vec<Box<dyn Worker>>) -> Vec<Box<dyn Worker>>,
    ) -> Result<()> {
        self.check_kind(NodeKind::Replica)?;
        let OpenNode { host, stored, .. } = &mut self.open_node;
        let workers = create_replica_workers(host.get_node().clone(), host, |id| stored.file.find_certificate(id));
        let workers = wrap_workers(host.get_node(), workers);
        self.run_workers(Role::Replica(Box::new(wrap_workers)), workers)
    }

    /// `create_device` is called once for each of the node's loops, with a name that no change of other sites moves.
    pub fn run_named_sensor(
        self,
        mut create_device: impl FnMut(LoopName) -> Result<Box<dyn SensorDevice>>,
    ) -> Result<()> {
        let read_configuration = self.create_configuration_reader();
        self.run_sensor(|loop_id| create_device(read_configuration().get_loop_name(loop_id)))
    }

    /// As [`Self::run_named_sensor`], with each loop's id, which no change of the configuration moves.
    pub fn run_sensor(self, create_device: impl FnMut(LoopId) -> Result<Box<dyn SensorDevice>>) -> Result<()> {
        self.check_kind(NodeKind::Sensor)?;
        let node = self.get_engine_node().clone();
        self.run_devices(Role::new_sensor(Box::new(create_device)), &node)
    }

    /// `create_device` is called once for each of the node's loops, with a name that no change of other sites moves.
    /// When the node stops, each device gets a last miss signal with the safe setpoints.
    pub fn run_named_actuator(
        self,
        mut create_device: impl FnMut(LoopName) -> Result<Box<dyn ActuatorDevice>>,
    ) -> Result<()> {
        let read_configuration = self.create_configuration_reader();
        self.run_actuator(|loop_id| create_device(read_configuration().get_loop_name(loop_id)))
    }

    /// As [`Self::run_named_actuator`], with each loop's id, which no change of the configuration moves.
    pub fn run_actuator(mut self, create_device: impl FnMut(LoopId) -> Result<Box<dyn ActuatorDevice>>) -> Result<()> {
        self.check_kind(NodeKind::Actuator)?;
        let (mut node, monotonic) = (self.get_engine_node().clone(), read_system_clock().monotonic);
        let file = AppliedPeriods::read_from_directory(&mut node, &self.data_directory, monotonic);
        partner::adopt_partner_trips(self.configuration.clone(), &node).map_err(classify_system_error)?;
        self.applied_periods = Some((file, node.clone()));
        self.run_devices(Role::Actuator(Box::new(create_device), ActuatorDevices::new(node.cluster.clone())), &node)
    }

    /// Runs a sensor node on the controller's simulated plant. It sends frames only to a simulated actuator node's loops.
    pub fn run_simulated_sensor(mut self) -> Result<()> {
        self.select_simulation()?;
        let read_configuration = self.create_configuration_reader();
        self.run_sensor(|loop_id| {
            let configuration = read_configuration();
            let plant = configuration.registration.create_plant(&PlantSettings { loop_id, seed: 1, noise_scale: 1.0 });
            Ok(Box::new(SimulatedSensors::new(plant, configuration.cluster.settings.timing)))
        })
    }

    /// Runs an actuator node that drives only the simulated plant.
    pub fn run_simulated_actuator(mut self) -> Result<()> {
        self.select_simulation()?;
        self.run_actuator(|_| Ok(Box::new(SimulatedActuator)))
    }

    fn check_kind(&self, kind: NodeKind) -> Result<()> {
        ensure!(self.node.kind == kind, "the kind of {} is {}, expected {kind}", self.node.name, self.node.kind);
        Ok(())
    }

    fn run_devices(mut self, mut role: Role, node: &Node) -> Result<()> {
        let workers =
            role.create_workers(node, self.get_device_kind(), &mut self.open_node.host, &self.data_directory)?;
        self.run_workers(role, workers)
    }

    fn run_workers(self, role: Role, workers: Vec<Box<dyn Worker>>) -> Result<()> {
        let (device_kind, actuator_devices) = (self.get_device_kind(), role.find_actuator_devices());
        let Self { configuration, node, mut handlers, mut open_node, data_directory, .. } = self;
        let (host, is_replica) = (open_node.host.clone(), node.kind == NodeKind::Replica);
        let current_host = open_node.current_host.clone();
        let stored_state = is_replica
            .then(|| StoredStateSummary::log_stored_state(host.get_node(), &mut open_node.stored, &data_directory));
        let run_log = actuator_devices.map(|_| RunLog::start_thread(&data_directory));
        let run_log = run_log.transpose().map_err(classify_system_error)?;
        let telemetry = Telemetry::start_threads(&host, &configuration, data_directory.clone(), self.created_at)?;
        stored_state.unwrap_or_default().pass_to_observer(&mut telemetry.observer.lock_observer());
        telemetry.observer.lock_observer().totals.is_simulated = self.is_simulated;
        if let Some(RunLog { downtime, .. }) = run_log {
            telemetry.observer.lock_observer().count_downtime(downtime, quorumloop_node::read_system_clock().monotonic);
        }
        if run_log.as_ref().is_some_and(|run_log| run_log.is_restart_loop) {
            tracing::warn!("this node keeps restarting, and its loops miss their deadlines each time");
            telemetry.observer.lock_observer().note_restart_loop(open_node.host.read_clock().monotonic);
        }
        let start_saving = |((file, node), devices)| {
            applied_periods::start_saving(file, &node, current_host.clone(), devices, telemetry.observer.clone())
        };
        let period_saving = self.applied_periods.zip(actuator_devices).map(start_saving).transpose()?;
        let observer = telemetry.observer.clone();
        let report_disk = move |alarm: Option<std::io::Error>| {
            observer.set_alarm(AlarmKind::CheckpointsUnsaved, alarm.map(|error| error.to_string()));
        };
        if is_replica {
            let configuration = &self.reloader.current_configuration;
            state_claims::start_exchange(&mut handlers, current_host.clone(), &open_node.stored, configuration)?;
            let (host, configuration, observer) =
                (current_host.clone(), configuration.clone(), telemetry.observer.clone());
            presence_file::start_thread(&data_directory, telemetry.observer.clone()).map_err(classify_system_error)?;
            let (store, running) = (self.reloader.store.clone(), configuration.clone());
            let context = ServiceContext {
                find_deferred_layout: Arc::new(move || store.find_deferred_layout(&running.lock().plan)),
                data_directory,
                read_node: Arc::new(move || host.get_host().get_node().clone()),
                read_configuration: Arc::new(move || configuration.lock().clone()),
                set_alarm: Arc::new(move |kind, cause| observer.set_alarm(kind, cause)),
            };
            let services = start_replica_services(&mut handlers, &context)?;
            let history = telemetry.observer.history.clone().expect("a replica has a history");
            handover::start_service(&mut handlers, context, services, history)?;
            partner::add_presence_handler(&mut handlers, telemetry.observer.clone());
        }
        if node.kind == NodeKind::Actuator {
            let configuration = self.reloader.current_configuration.clone();
            let read_configuration = move || configuration.lock().clone();
            partner::start_trip_exchange(&mut handlers, current_host.clone(), read_configuration.clone())?;
            partner::start_miss_exchange(&mut handlers, node.id, telemetry.observer.clone(), read_configuration)?;
        }
        host.get_store().set_save_interval(configuration.checkpoint_interval);
        let runtime = open_node.start_threads(workers, &self.scheduling, || Ok(()), report_disk)?;
        // Only now, because the compiler would take a core from the rejoin.
        self.optimization.start_thread().map_err(classify_system_error)?;

        telemetry.observer.lock_observer().totals.node_settings =
            SettingsFile::parse_text(&configuration.text)?.list_settings(&node);
        let clock_monitor = ClockMonitor::start_thread(&self.peers, node.id, telemetry.observer.clone())?;
        let (observer, reported_host) = (telemetry.observer.clone(), current_host.clone());
        let opened_at = self.opened_at;
        handlers.add_handler(move |ReportRequest| {
            Ok(NodeReport {
                uptime_ns: Some(opened_at.elapsed().as_nanos() as Time),
                commands: list_commands(reported_host.get_host().get_node()),
                ..observer.create_report_with_samples()
            })
        });
        telemetry.add_handlers(&mut handlers)?;
        let (execute_change, change_requests) = changes::create_channel();
        let current_configuration = self.reloader.current_configuration.clone();
        let store = self.reloader.store.clone();
        catch_up::start_thread(node.id, current_configuration.clone(), store.clone(), execute_change.clone())?;
        add_running_handler(&mut handlers, current_configuration.clone());
        store.add_handlers(&mut handlers, current_host.clone(), current_configuration, execute_change);
        handlers.start_serving_on(self.management_listeners, host.get_node().keyring.clone())?;
        let (name, address, worker_count) = (node.name.clone(), node.address.clone(), host.get_node().worker_count);
        let (observer, metrics_address) = (telemetry.observer.clone(), self.metrics_listeners[0].local_addr()?);
        let configuration = telemetry.configuration.clone();
        serve_metrics(self.metrics_listeners, move || {
            format_metrics(&configuration.lock(), &node, &observer.create_report_with_samples())
        })?;
        tracing::info!(worker_count, %metrics_address, "{name} is running at {address} with {}", runtime.policy);
        if self.is_simulated {
            tracing::info!("{name} runs the simulated plant, not real devices");
        }

        // It would keep the sockets of the shards that stop.
        drop(host);
        let mut running_node = RunningNode {
            runtime,
            role,
            telemetry,
            peers: self.peers,
            reloader: self.reloader,
            responder: Some(self.responder),
            device_kind,
            allows_loop_changes: self.allows_loop_changes,
            followed_table: self.followed_table,
            program_checks: self.program_checks.into_inner(),
            started_at: Instant::now(),
            trim_at: None,
            exit: None,
        };
        supervise_node(&mut running_node, change_requests, &clock_monitor, &self.device_health, &self.signals);
        if is_replica {
            orderly_stop::stop_replicas(current_host.get_host().get_node());
        }
        // The workers stop first, so that the recording has their last records. The devices do not wait for the disk.
        let RunningNode { runtime, role, telemetry, exit, .. } = running_node;
        let last_write = runtime.stop_threads();
        drop((run_log, role, telemetry, period_saving));
        self.is_restart_requested.store(exit == Some(Exit::Restart) && !self.signals.is_stopping(), Relaxed);
        last_write.with_context(|| format!("{name} has stopped, but cannot save checkpoints"))?;
        tracing::info!("{name} has stopped");
        Ok(())
    }
}
