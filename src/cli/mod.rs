//! The command line.

mod apply;
mod audit;
mod backup;
#[cfg(feature = "modules")]
mod build_controller;
mod check;
mod check_controller;
mod clock;
mod deployment;
mod dispatch;
mod dispatch_output;
#[cfg(feature = "fault-injection")]
mod fault_injection;
mod file_parameters;
mod fleet;
mod iec104;
mod iec61850;
mod incidents;
mod init;
mod keys;
mod loop_selection;
mod memory_limit;
mod operations;
mod output;
mod programs;
mod progress_bar;
mod recordings;
mod replay;
mod schedule;
mod schedule_output;
mod staged_deployment;
mod status;
mod sunspec;
mod telemetry;

use crate::devices::{Devices, SimulatedDevices};
use clap::{Parser, Subcommand};
use quorumloop_controller::Registry;
use quorumloop_daemon::{TransientError, log};
use std::process::ExitCode;

/// `EX_TEMPFAIL`. The systemd units restart a node after it, but not after 2.
const TRANSIENT_FAILURE_STATUS: u8 = 75;

/// Byzantine state machine replication for hard real-time control.
///
/// Exit status: 0 if every promise was kept, 1 if one was violated, 2 for bad usage or input, 3 if the cause
/// of a miss is unknown, and 75 if a node failed for a reason that a restart may end.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[cfg(feature = "fault-injection")]
    #[command(flatten)]
    FaultInjection(fault_injection::Command),
    /// Check a recording against the promises, signatures included
    Check(check::CheckArguments),
    /// Print a recording as JSON Lines
    Export(check::ExportArguments),
    /// Re-execute one loop's recorded inputs, explain a period, and export CSV
    Replay(replay::ReplayArguments),
    /// Write report.html for a recording, with every channel and setpoint of one loop
    Report(incidents::ReportArguments),
    /// Compile a C controller to a WebAssembly module
    #[cfg(feature = "modules")]
    BuildController(build_controller::BuildControllerArguments),
    /// Test a controller for nondeterminism, hidden global state, non-finite output and step time
    CheckController(check_controller::CheckControllerArguments),
    /// Write a configuration file and a secret key for each node
    Init(init::InitArguments),
    /// Run a replica node until SIGTERM
    Replica(deployment::NodeArguments),
    /// Run a sensor node until SIGTERM
    Sensor(deployment::NodeArguments),
    /// Run an actuator node until SIGTERM
    Actuator(deployment::NodeArguments),
    /// Send a signed operator command to loops, and report the period in which it took effect
    Dispatch(dispatch::DispatchArguments),
    /// Trip loops: remove their commands, and hold the controller's trip setpoints until `reset`
    Trip(dispatch::RequestArguments),
    /// End an operator's trip; the loops then have no command
    Reset(dispatch::RequestArguments),
    /// Load, show or clear the schedule that loops follow while no command is in force
    #[command(subcommand)]
    Schedule(schedule::ScheduleCommand),
    /// Change parameters of running loops in one period
    Set(programs::SetArguments),
    /// Switch running loops to another controller, with their state, commands and trips
    Deploy(programs::DeployArguments),
    /// Return running loops to the controller and the parameters from before their last change
    Rollback(programs::RollbackArguments),
    /// Add, revoke or list named operator keys
    #[command(subcommand)]
    Key(keys::KeyCommand),
    /// Print each command and change with its key, time and result; exit with 1 if entries may be missing
    Audit(audit::AuditArguments),
    /// Give loops the time of this host's clock, if their replicas have no synchronized clocks
    SetTime(dispatch::RequestArguments),
    /// Measure whether this host and its links can hold the period and the delay bound; exit with 1 if not
    Preflight(operations::PreflightArguments),
    /// Show each channel of the configured SunSpec equipment, and with --commission prove and record it; exit with 1 after an error
    CheckSunspec(sunspec::CheckSunspecArguments),
    /// Enable and connect SunSpec equipment; exit with 1 unless it reads back each write
    Arm(sunspec::ArmArguments),
    /// List the GOOSE and Sampled Values on a network, and check a node's streams; exit with 1 after an error
    CheckIec61850(iec61850::CheckArguments),
    /// Print the SCL file that describes an actuator node's GOOSE to an engineering tool
    ExportScl(iec61850::ExportArguments),
    /// Serve control centres over IEC 60870-5-104: take their setpoints, and report measurements and alarms
    Iec104(iec104::GatewayArguments),
    /// Wait until a time service has synchronized this host's clock; exit with 1 after the timeout
    WaitForClock(clock::WaitForClockArguments),
    /// Show the state of every node, site and loop; exit with 1 unless all is well
    Status(status::StatusArguments),
    /// Export the measurements of a time range as CSV, from the replicas' history
    Telemetry(telemetry::TelemetryArguments),
    /// Plan, check and sign the changes of the configuration file, and make the nodes run them
    Apply(apply::ApplyArguments),
    /// Write the configuration and the loops' saved states to a new directory, while the nodes run
    Backup(backup::BackupArguments),
    /// Give every loop its state from a backup, and an operator's trip
    Restore(apply::RestoreArguments),
    /// Create the key of a new node, and print the line for its table in the configuration
    CreateKey(apply::CreateKeyArguments),
    /// Give a node a new key and address in the configuration, to replace its host
    Replace(operations::ReplaceArguments),
    /// Make every node save the recent past that it keeps in memory; exit with 1 if one does not
    SaveRecording(incidents::SaveRecordingArguments),
    /// Merge the recordings of deployed nodes into one
    Merge(operations::MergeArguments),
}

/// Runs the command that the process's arguments name, with the controllers in `registry`.
pub fn run_cli(registry: &Registry) -> ExitCode {
    run_cli_with_devices(registry, &SimulatedDevices)
}

/// Like [`run_cli`], but the commands `sensor` and `actuator` drive `devices`.
pub fn run_cli_with_devices(registry: &Registry, devices: &dyn Devices) -> ExitCode {
    let result = match Arguments::parse().command {
        #[cfg(feature = "fault-injection")]
        Command::FaultInjection(command) => fault_injection::run_command(command, registry),
        Command::Check(arguments) => check::check_recording(arguments, registry),
        Command::Export(arguments) => check::export_recording(arguments, registry),
        Command::Replay(arguments) => replay::run_replay(arguments, registry),
        Command::Report(arguments) => incidents::write_report(arguments, registry),
        #[cfg(feature = "modules")]
        Command::BuildController(arguments) => build_controller::build_controller(arguments),
        Command::CheckController(arguments) => check_controller::run_check(arguments, registry),
        Command::Init(arguments) => init::create_deployment(arguments, registry),
        Command::Replica(arguments) => deployment::run_replica(arguments, registry),
        Command::Sensor(arguments) => deployment::run_sensor(arguments, registry, devices),
        Command::Actuator(arguments) => deployment::run_actuator(arguments, registry, devices),
        Command::Trip(arguments) => dispatch::run_trip(arguments, registry),
        Command::Schedule(command) => schedule::run_command(command, registry),
        Command::Set(arguments) => programs::run_set(arguments, registry),
        Command::Deploy(arguments) => programs::run_deploy(arguments, registry),
        Command::Rollback(arguments) => programs::run_rollback(arguments, registry),
        Command::Key(command) => keys::run_command(command, registry),
        Command::Audit(arguments) => audit::print_audit_log(arguments, registry),
        Command::SetTime(arguments) => clock::run_set_time(arguments, registry),
        Command::Reset(arguments) => dispatch::run_reset(arguments, registry),
        Command::Dispatch(arguments) => dispatch::run_dispatch(arguments, registry),
        Command::Preflight(arguments) => operations::check_host(arguments, registry),
        Command::CheckSunspec(arguments) => sunspec::run_check(arguments, registry),
        Command::Arm(arguments) => sunspec::run_arm(arguments, registry),
        Command::CheckIec61850(arguments) => iec61850::run_check(arguments, registry),
        Command::ExportScl(arguments) => iec61850::export_scl(arguments, registry),
        Command::Iec104(arguments) => iec104::run_command(arguments, registry),
        Command::WaitForClock(arguments) => clock::wait_for_clock(arguments),
        Command::Status(arguments) => status::show_status(arguments, registry),
        Command::Telemetry(arguments) => telemetry::export_telemetry(arguments, registry),
        Command::Apply(arguments) => apply::apply_configuration(arguments, registry),
        Command::Backup(arguments) => backup::run_backup(arguments, registry),
        Command::Restore(arguments) => apply::restore_backup(arguments, registry),
        Command::CreateKey(arguments) => apply::create_key(arguments),
        Command::Replace(arguments) => operations::replace_host(arguments, registry),
        Command::SaveRecording(arguments) => incidents::save_recordings(arguments, registry),
        Command::Merge(arguments) => operations::merge_directory(arguments, registry),
    };
    let status = result.unwrap_or_else(|error| {
        log::write_line(&format!("error: {error:#}"));
        ExitCode::from(if error.is::<TransientError>() { TRANSIENT_FAILURE_STATUS } else { 2 })
    });
    log::flush_log();
    status
}
