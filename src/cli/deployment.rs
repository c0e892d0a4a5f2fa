//! The commands `replica`, `sensor` and `actuator`.

use crate::Devices;
use anyhow::{Result, anyhow, bail, ensure};
use clap::Args;
use quorumloop_configuration::apply::{ConfigurationSource, RunningPart, read_running_parts};
use quorumloop_configuration::keys::{OPERATOR_NAME, get_key_path, read_secret_key};
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_controller::Registry;
use quorumloop_daemon::log::{flush_log, start_node_log};
use quorumloop_daemon::{Daemon, DaemonOptions, DeviceSettingsError, StartCancelled, TransientError};
use quorumloop_iec61850 as iec61850;
use quorumloop_sunspec as sunspec;
use quorumloop_wire::SecretKey;
use std::io::{Write, stderr};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

#[derive(Args)]
pub struct ConfigurationArguments {
    /// The configuration file
    #[arg(
        short = 'c',
        long = "config",
        value_name = "FILE",
        env = "QUORUMLOOP_CONFIG",
        default_value = "/etc/quorumloop/quorumloop.toml"
    )]
    pub path: PathBuf,
}

#[derive(Args)]
pub struct OperatorArguments {
    /// The operator's secret key, or a named one [default: keys/operator.key beside the configuration file]
    #[arg(long, value_name = "FILE", env = "QUORUMLOOP_KEY_FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

/// Goes on without a `controller_library` that does not load.
pub fn read_operator_configuration(path: &std::path::Path, registry: &Registry) -> Result<Configuration> {
    Configuration::read_file(path, registry).or_else(|error| {
        let result = Configuration::read_file_without_library(path);
        result
            .inspect(|_| _ = writeln!(stderr(), "Continuing without the controller_library: {error:#}"))
            .or(Err(error))
    })
}

/// Returns the generation that the replicas run, if it is later than `file`.
pub fn find_later_configuration(file: &Configuration, registry: &Registry) -> Result<Option<Configuration>> {
    let latest = read_running_parts(&file.path, Ok(file.clone()), registry, true)?.remove(0).configuration;
    Ok(Some(latest).filter(|latest| latest.plan.generation > file.plan.generation))
}

fn report_running_generation(running: &Configuration) {
    let (generation, path) = (running.plan.generation, running.path.display());
    _ = writeln!(stderr(), "Using generation {generation} as the nodes run it, since {path} differs from that.");
}

pub(super) fn read_and_report_parts(
    path: &std::path::Path,
    file: Result<Configuration>,
    registry: &Registry,
) -> Result<Vec<RunningPart>> {
    let cause = file.as_ref().err().map(|error| format!("{error:#}"));
    let parts = read_running_parts(path, file, registry, true)?;
    cause.into_iter().for_each(|cause| _ = writeln!(stderr(), "Continuing without the edits: {cause}"));
    let downloaded = parts.iter().filter(|part| part.source == ConfigurationSource::Replicas);
    downloaded.for_each(|part| report_running_generation(&part.configuration));
    Ok(parts)
}

impl OperatorArguments {
    pub fn read_files(&self, registry: &Registry) -> Result<(Configuration, SecretKey)> {
        let configuration = self.read_configuration(registry)?;
        self.read_key(&configuration).map(|key| (configuration, key))
    }

    /// Returns the file's, unless that is invalid or the nodes still run an earlier generation.
    pub fn read_configuration(&self, registry: &Registry) -> Result<Configuration> {
        let path = &self.configuration.path;
        let file = match read_operator_configuration(path, registry) {
            Ok(file) => file,
            file => return Ok(read_and_report_parts(path, file, registry)?.remove(0).configuration),
        };
        Ok(file.find_running_configuration(registry).inspect(report_running_generation).unwrap_or(file))
    }

    /// Returns the configurations with which the replicas take a command, whatever the file has become, and the key.
    pub fn read_running_files(&self, registry: &Registry) -> Result<(Vec<RunningPart>, SecretKey)> {
        let path = &self.configuration.path;
        let read_parts = |file| read_and_report_parts(path, file, registry);
        match read_operator_configuration(path, registry).and_then(|file| Ok((self.read_key(&file)?, file))) {
            Ok((key, file)) => Ok((read_parts(Ok(file))?, key)),
            // The replicas may still have a key that an edit has removed.
            Err(error) => {
                let parts = read_parts(Err(error))?;
                let key = self.read_key(&parts[0].configuration)?;
                Ok((parts, key))
            }
        }
    }

    pub fn read_key(&self, configuration: &Configuration) -> Result<SecretKey> {
        let key_path = self.key_file.clone().unwrap_or(get_key_path(&configuration.get_directory(), OPERATOR_NAME));
        let key = read_secret_key(&key_path)?;
        ensure!(
            configuration
                .operators
                .get_operators()
                .iter()
                .any(|operator| operator.public_key == key.derive_public_key()),
            "{} is not the key of {OPERATOR_NAME}, nor that of an [[operator]] table in the configuration",
            key_path.display()
        );
        Ok(key)
    }
}

#[derive(Args)]
pub struct NodeArguments {
    /// The node's name in the configuration
    name: String,
    #[command(flatten)]
    configuration: ConfigurationArguments,
    /// The node's secret key [default: keys/NAME.key beside the configuration file]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// For checkpoints and the recording [default: NAME in the configuration's data_directory]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

impl NodeArguments {
    /// A failure of `run`, such as a device that does not answer, counts as transient.
    fn run_daemon(
        self,
        kind: NodeKind,
        registry: &Registry,
        run: impl FnOnce(Daemon) -> Result<()>,
    ) -> Result<ExitCode> {
        start_node_log().map_err(|error| TransientError(error.into()))?;
        let Self { name, configuration, key_file, data_directory } = self;
        let options =
            DaemonOptions { configuration_path: configuration.path, name, key_path: key_file, data_directory };
        // After an upgrade, this path has the new program and `/proc/self/exe` the former one.
        let program_path = std::env::current_exe().unwrap_or_else(|_| "/proc/self/exe".into());
        let daemon = match Daemon::open(&options, kind, registry) {
            Err(error) if error.is::<StartCancelled>() => {
                tracing::info!("{error}");
                return Ok(ExitCode::SUCCESS);
            }
            result => result?,
        };
        let (is_restart_requested, program) =
            (daemon.create_restart_reader(), daemon.configuration.cluster.program.clone());
        let result = run(daemon);
        if is_restart_requested() {
            result.err().into_iter().for_each(|error| tracing::error!("{error:#}"));
            program.stop_zygote();
            flush_log();
            let error = Command::new(&program_path).args(std::env::args_os().skip(1)).exec();
            bail!(TransientError(anyhow!("cannot execute {}: {error}", program_path.display())));
        }
        result.map_err(|error| if error.is::<DeviceSettingsError>() { error } else { TransientError(error).into() })?;
        Ok(ExitCode::SUCCESS)
    }
}

pub fn run_replica(arguments: NodeArguments, registry: &Registry) -> Result<ExitCode> {
    arguments.run_daemon(NodeKind::Replica, registry, Daemon::run_replica)
}

/// Runs the gateways that the configuration gives the node, or without any the program's own devices.
fn run_devices(mut daemon: Daemon, run_own_devices: impl FnOnce(Daemon) -> Result<()>) -> Result<()> {
    let node_name = daemon.node.name.clone();
    daemon.add_start_check(move |running, next| sunspec::Gateway::check_change(running, next, &node_name));
    let modbus = sunspec::Gateway::find_for_node(&daemon).map_err(DeviceSettingsError)?;
    match (modbus, iec61850::Gateway::open_for_node(&daemon)?) {
        (Some(modbus), Some(mut bus)) => modbus.run_node(daemon, |name, sensor| bus.take_sensor(name, Some(sensor))),
        (Some(modbus), None) => {
            sunspec::Gateway::allow_loop_changes(&mut daemon);
            modbus.run_node(daemon, |_, sensor| sensor)
        }
        (None, Some(bus)) => bus.run_node(daemon),
        (None, None) => run_own_devices(daemon),
    }
}

pub fn run_sensor(arguments: NodeArguments, registry: &Registry, devices: &dyn Devices) -> Result<ExitCode> {
    arguments.run_daemon(NodeKind::Sensor, registry, |daemon| run_devices(daemon, |daemon| devices.run_sensor(daemon)))
}

pub fn run_actuator(arguments: NodeArguments, registry: &Registry, devices: &dyn Devices) -> Result<ExitCode> {
    arguments
        .run_daemon(NodeKind::Actuator, registry, |daemon| run_devices(daemon, |daemon| devices.run_actuator(daemon)))
}
