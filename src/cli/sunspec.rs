//! The commands `check-sunspec` and `arm`.

use super::deployment::{ConfigurationArguments, OperatorArguments};
use super::loop_selection::LoopSelection;
use super::output::OutputArguments;
use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_controller::Registry;
use quorumloop_sunspec::{
    CheckOptions, EquipmentFile, arm_loops, check_equipment, check_stopped_actuators, commission_loops,
    describe_test_power, list_equipment,
};
use quorumloop_wire::LoopId;
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::collections::BTreeSet;
use std::io::{Write, stdin, stdout};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

/// The sites that `arm` serves at one time.
const SITE_THREAD_COUNT: usize = 64;

#[derive(Args)]
pub struct CheckSunspecArguments {
    #[command(flatten)]
    configuration: ConfigurationArguments,
    #[command(flatten)]
    selection: LoopSelection,
    /// Also list every point that the equipment implements
    #[arg(long)]
    points: bool,
    /// Then prove the sign and the revert timer with a small power, and write equipment.toml
    #[arg(long)]
    commission: bool,
    /// Do not ask before the power flows
    #[arg(long, requires = "commission")]
    yes: bool,
    /// Close open switches for the proof, and open them again
    #[arg(long, requires = "commission")]
    close: bool,
    /// Confirm the addresses of equipment whose serial number is empty or equals another's
    #[arg(long)]
    accept_unknown_identity: bool,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
#[command(group = ArgGroup::new("targets").args(["loops", "sites", "all"]).required(true).multiple(true))]
pub struct ArmArguments {
    #[command(flatten)]
    selection: LoopSelection,
    /// Every loop that has SunSpec setpoints
    #[arg(long, conflicts_with_all = ["loops", "sites"])]
    all: bool,
    /// The longest wait for the actuator node and its agreed setpoints
    #[arg(long, default_value_t = 15)]
    wait_s: u16,
    #[command(flatten)]
    operator: OperatorArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Without a name, it selects the loops of each site that has a `[[site.sunspec]]` table.
fn select_loops(selection: &LoopSelection, configuration: &Configuration) -> Result<BTreeSet<LoopId>> {
    let mut loops = selection.select_loops(configuration)?;
    if loops.is_empty() {
        loops.extend(list_equipment(configuration)?.iter().flat_map(|group| &group.site.loops));
    }
    ensure!(!loops.is_empty(), "{} has no [[site.sunspec]] table", configuration.path.display());
    Ok(loops)
}

fn ask_confirmation() -> Result<bool> {
    print!("Continue? [y/N] ");
    stdout().flush()?;
    let answer = stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(["y", "yes"].contains(&&*answer.trim().to_lowercase()))
}

pub fn run_check(arguments: CheckSunspecArguments, registry: &Registry) -> Result<ExitCode> {
    let configuration = Configuration::read_file(&arguments.configuration.path, registry)?;
    let lock = arguments.commission.then(|| EquipmentFile::lock_file(&configuration)).transpose()?;
    let (groups, mut file) = (list_equipment(&configuration)?, EquipmentFile::read_file(&configuration)?);
    let selected_loops = select_loops(&arguments.selection, &configuration)?;
    let mut output = arguments.output.start_output();
    if arguments.commission {
        ensure!(arguments.yes || !arguments.output.json, "--json cannot ask before the power flows: add --yes");
        check_stopped_actuators(&configuration, &selected_loops)?;
    }
    let options = CheckOptions {
        lists_points: arguments.points,
        is_commissioning: arguments.commission,
        accepts_unknown_identity: arguments.accept_unknown_identity,
    };
    let (mut error_count, loops) =
        check_equipment(groups, &selected_loops, &configuration, &mut file, &options, &mut output)?;
    if let Some(lock) = &lock {
        if let Some(description) = describe_test_power(&configuration, &loops) {
            writeln!(
                output,
                "{description}{}",
                if arguments.close { " It closes open switches for that time." } else { "" }
            )?;
            if !arguments.yes && !ask_confirmation()? {
                println!("Nothing was written. --yes skips the question.");
                return Ok(ExitCode::FAILURE);
            }
        }
        // The test power must end before the process does.
        let is_cancelled = Arc::default();
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&is_cancelled))?;
        }
        error_count +=
            commission_loops(&configuration, (&file, lock), loops, arguments.close, &is_cancelled, &mut output)?;
    }
    output.print_result(format_args!("Errors: {error_count}"), json!({ "error_count": error_count }));
    Ok(if error_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub fn run_arm(arguments: ArmArguments, registry: &Registry) -> Result<ExitCode> {
    let (configuration, key) = arguments.operator.read_files(registry)?;
    let selected_loops = select_loops(&arguments.selection, &configuration)?;
    let sites = configuration.sites.iter().map(|site| {
        let loops = site.loops.iter().zip(&site.loop_names).filter(|(loop_id, _)| selected_loops.contains(loop_id));
        (site, Vec::from_iter(loops.map(|(_, name)| name)))
    });
    let sites = Vec::from_iter(sites.filter(|(_, names)| !names.is_empty()));
    let results = map_in_parallel(&sites, SITE_THREAD_COUNT, |(site, names)| {
        let loops = Vec::from_iter(names.iter().map(|name| format!("{}/{name}", site.id)));
        let wait_timeout = Duration::from_secs(arguments.wait_s.into());
        arm_loops(&configuration, configuration.get_node(site.actuator), &loops, &key, wait_timeout)
    });
    let (mut lines, mut loops, mut is_armed) = (Vec::new(), Vec::new(), true);
    for ((site, names), results) in sites.iter().zip(results) {
        for (index, name) in names.iter().enumerate() {
            let error = results.as_ref().and_then(|results| results[index].as_ref()).err().map(|it| format!("{it:#}"));
            let outcome = error.as_ref().map_or("armed".into(), |error| format!("error: {error}"));
            lines.push(format!("{}/{name}: {outcome}", site.name));
            loops.push(json!({ "name": format!("{}/{name}", site.id), "error": error }));
            is_armed &= error.is_none();
        }
    }
    arguments.output.start_output().print_result(lines.join("\n"), json!({ "is_armed": is_armed, "loops": loops }));
    Ok(ExitCode::from(u8::from(!is_armed)))
}
