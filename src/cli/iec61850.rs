//! The commands `check-iec61850` and `export-scl`.

use super::deployment::ConfigurationArguments;
use super::output::OutputArguments;
use anyhow::Result;
use clap::{ArgGroup, Args};
use quorumloop_configuration::Configuration;
use quorumloop_controller::Registry;
use quorumloop_iec61850::{FrameSource, check_bus, format_scl};
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(Args)]
#[command(group = ArgGroup::new("subject").args(["node", "interface", "capture"]).required(true).multiple(true))]
pub struct CheckArguments {
    /// Also show this sensor node's readings, or this actuator node's site as its equipment sees it
    node: Option<String>,
    /// The network interface to listen on [default: the node's]
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// How long to listen
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=3600))]
    duration_s: u16,
    /// Read a pcap file instead
    #[arg(long, value_name = "FILE", conflicts_with_all = ["interface", "duration_s"])]
    capture: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

#[derive(Args)]
pub struct ExportArguments {
    /// The actuator node's name in the configuration
    node: String,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

pub fn run_check(arguments: CheckArguments, registry: &Registry) -> Result<ExitCode> {
    let CheckArguments { node, interface, duration_s, capture, configuration, output } = arguments;
    let mut output = output.start_output();
    let configuration = node.as_ref().map(|_| Configuration::read_file(&configuration.path, registry)).transpose()?;
    let source = match &capture {
        Some(path) => FrameSource::Capture(path),
        None => FrameSource::Interface(interface.as_deref(), Duration::from_secs(duration_s.into())),
    };
    let result = check_bus(source, configuration.as_ref().zip(node.as_deref()), &mut output)?;
    let error_count = result.error_count;
    output.print_result(format_args!("\nErrors: {error_count}"), serde_json::to_value(result)?);
    Ok(if error_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub fn export_scl(arguments: ExportArguments, registry: &Registry) -> Result<ExitCode> {
    let configuration = Configuration::read_file(&arguments.configuration.path, registry)?;
    stdout().write_all(format_scl(&configuration, &arguments.node)?.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
