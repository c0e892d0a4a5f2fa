//! The command `iec104`.

use super::deployment::OperatorArguments;
use super::dispatch_output::print_line;
use anyhow::Result;
use clap::Args;
use quorumloop_controller::Registry;
use quorumloop_daemon::TransientError;
use quorumloop_daemon::log::start_node_log;
use quorumloop_iec104::{Settings, format_example, format_point_list, run_gateway};
use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(Args)]
pub struct GatewayArguments {
    /// The control centres and the points [default: iec104.toml beside the configuration file]
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// Print such a file with every loop, and exit
    #[arg(long, conflicts_with_all = ["settings", "point_list"])]
    example: bool,
    /// Print the points as CSV, and exit
    #[arg(long)]
    point_list: bool,
    #[command(flatten)]
    operator: OperatorArguments,
}

pub fn run_command(arguments: GatewayArguments, registry: &Registry) -> Result<ExitCode> {
    let read_configuration = || arguments.operator.read_configuration(registry);
    let configuration = read_configuration()?;
    if arguments.example {
        print_line(format_example(&configuration).trim_end());
        return Ok(ExitCode::SUCCESS);
    }
    let path = arguments.settings.clone().unwrap_or_else(|| configuration.get_directory().join("iec104.toml"));
    let settings = Settings::read_file(&path, &configuration)?;
    if arguments.point_list {
        print_line(format_point_list(&settings, &configuration.cluster.program)?.trim_end());
        return Ok(ExitCode::SUCCESS);
    }
    let key = arguments.operator.read_key(&configuration)?;
    start_node_log().map_err(|error| TransientError(error.into()))?;
    let Err(error) = run_gateway(settings, configuration, key, read_configuration);
    Err(if error.is::<io::Error>() { TransientError(error).into() } else { error })
}
