//! The command `check-sunspec`.

use super::deployment::ConfigurationArguments;
use anyhow::{Result, ensure};
use clap::Args;
use quorumloop_configuration::Configuration;
use quorumloop_controller::Registry;
use quorumloop_sunspec::{check_equipment, list_equipment};
use std::process::ExitCode;

#[derive(Args)]
pub struct CheckSunspecArguments {
    #[command(flatten)]
    configuration: ConfigurationArguments,
    /// Only this site's equipment
    #[arg(long)]
    site: Option<String>,
    /// Also list every point that the equipment implements
    #[arg(long)]
    points: bool,
}

pub fn run_check(arguments: CheckSunspecArguments, registry: &Registry) -> Result<ExitCode> {
    let configuration = Configuration::read_file(&arguments.configuration.path, registry)?;
    let mut groups = list_equipment(&configuration)?;
    groups.retain(|group| arguments.site.as_ref().is_none_or(|name| *name == group.site.name));
    let scope = arguments.site.map(|name| format!(" for a site {name:?}")).unwrap_or_default();
    ensure!(!groups.is_empty(), "{} has no [[site.sunspec]] table{scope}", configuration.path.display());
    let error_count = check_equipment(&groups, &configuration, arguments.points, &mut std::io::stdout())?;
    println!("Errors: {error_count}");
    Ok(if error_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
