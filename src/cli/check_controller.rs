//! The command `check-controller`.

use super::output::OutputArguments;
use anyhow::{Context, Result, bail};
use clap::{Args, value_parser};
use quorumloop_check::{CheckSettings, check_controller_with_new_process, replay_standard_input};
use quorumloop_controller::{Registration, Registry};
use serde_json::json;
use std::path::Path;
use std::process::{Command, ExitCode};
use std::time::Duration;

/// Set, to a controller's name, for the process that the command starts to repeat that controller's steps.
const REPLAY_VARIABLE: &str = "QUORUMLOOP_CHECK_REPLAY";

#[derive(Args)]
pub struct CheckControllerArguments {
    /// The name of a built-in controller, or the path of a WebAssembly module or a shared library [default: every built-in controller]
    controller: Option<String>,
    /// The length of a period
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(100..=1_000_000))]
    period_us: u32,
    /// The longest acceptable step [default: a quarter of the period]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    budget_us: Option<u32>,
    /// The periods to run for each of 4 loops; memory grows by 8 copies of the state per period
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..=100_000))]
    period_count: u32,
    /// Selects the sensor noise, the input faults and the execution orders
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    output: OutputArguments,
}

fn select_controllers(controller: Option<&str>, registry: &Registry) -> Result<Vec<Registration>> {
    let Some(controller) = controller else {
        return registry.get_names().map(|name| Ok(registry.get(name)?.clone())).collect();
    };
    let registration = match registry.get(controller) {
        Ok(registration) => registration.clone(),
        #[expect(unsafe_code, reason = "this is the C boundary")]
        // SAFETY: the user has named this library on the command line.
        Err(_) if controller.contains(['/', '.']) => unsafe { registry.load_library(Path::new(controller)) }?,
        Err(error) => return Err(error).context("the argument is neither a library's path nor a controller's name"),
    };
    Ok(vec![registration])
}

pub fn run_check(arguments: CheckControllerArguments, registry: &Registry) -> Result<ExitCode> {
    let settings = CheckSettings {
        period_ns: i64::from(arguments.period_us) * 1000,
        period_count: arguments.period_count as usize,
        step_budget: Duration::from_micros(arguments.budget_us.unwrap_or(arguments.period_us / 4).into()),
        seed: arguments.seed,
        ..CheckSettings::default()
    };
    let registrations = select_controllers(arguments.controller.as_deref(), registry)?;
    if registrations.is_empty() {
        bail!("no controller is registered; give the path of a WebAssembly module or a shared library");
    }
    if let Ok(name) = std::env::var(REPLAY_VARIABLE) {
        let registration =
            registrations.iter().find(|registration| registration.program.get_description().name == name);
        replay_standard_input(registration.with_context(|| format!("unknown {REPLAY_VARIABLE} {name:?}"))?, &settings)?;
        return Ok(ExitCode::SUCCESS);
    }
    let (mut has_failed, mut results) = (false, Vec::new());
    for registration in &registrations {
        let (name, mut command) = (&registration.program.get_description().name, Command::new("/proc/self/exe"));
        command.args(std::env::args_os().skip(1)).env(REPLAY_VARIABLE, name);
        let report = check_controller_with_new_process(registration, &settings, command);
        if !arguments.output.json {
            print!("{name}: {report}");
        }
        results.push(json!({
            "name": name,
            "findings": Vec::from_iter(report.findings.iter().map(ToString::to_string)),
            "step_count": report.step_count,
            "step_time_median_s": report.step_time_median.as_secs_f64(),
            "step_time_max_s": report.step_time_max.as_secs_f64(),
            "step_budget_s": report.step_budget.as_secs_f64(),
        }));
        has_failed |= !report.findings.is_empty();
    }
    arguments.output.start_output().print_result("", json!({ "has_failed": has_failed, "controllers": results }));
    Ok(ExitCode::from(u8::from(has_failed)))
}
