//! The commands `run` and `simulate`.

use super::progress::ProgressDisplay;
use crate::cli::check::print_report;
use crate::cli::init::get_default_controller;
use anyhow::{Context, Result, ensure};
use clap::Args;
use quorumloop_analysis::monitor::Monitor;
use quorumloop_configuration::stored::AppliedFile;
use quorumloop_controller::Registry;
use quorumloop_launcher::{
    DEFAULT_LOOP_COUNT_MAX, Plan, format_default_scenario, get_default_loop_count, run_scenario,
};
use quorumloop_node::count_cores;
use quorumloop_scenario::Scenario;
use quorumloop_testbed::simulator::Simulator;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::SystemTime;

#[derive(Args)]
pub struct OutputArguments {
    /// Where to write report.json and the recording [default: a new directory in ./quorumloop-output]
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
}

#[derive(Args)]
pub struct RunArguments {
    /// A TOML file [default: a lying replica, a pause and a restart]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub struct SimulateArguments {
    /// A TOML file
    scenario: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

impl OutputArguments {
    pub fn create_directory(&self) -> Result<PathBuf> {
        let time_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let default = || Path::new("quorumloop-output").join(format!("{time_s}-{}", std::process::id()));
        let directory = self.output_directory.clone().unwrap_or_else(default);
        ensure!(
            !AppliedFile::get_path(&directory).exists(),
            "{} is a node's data directory or a backup, expected a directory for the run's own files",
            directory.display()
        );
        std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(directory)
    }
}

/// Prints what was read from each trace file, so that the user can check it.
fn read_scenario(path: &Path, registry: &Registry) -> Result<Scenario> {
    let scenario = Scenario::read_file(path, registry)?;
    scenario.describe_traces().for_each(|description| eprintln!("{description}"));
    Ok(scenario)
}

fn create_default_scenario(core_count: usize, registry: &Registry) -> Result<Scenario> {
    let loop_count = get_default_loop_count(core_count);
    if loop_count < DEFAULT_LOOP_COUNT_MAX {
        eprintln!(
            "This machine has {core_count} cores, so the built-in scenario runs {loop_count} loops instead of \
             {DEFAULT_LOOP_COUNT_MAX}."
        );
    }
    let text = format_default_scenario(core_count, registry.get(get_default_controller(registry)?)?);
    Ok(Scenario::parse(&text, "the built-in scenario", registry)?)
}

/// Returns a flag that SIGINT and SIGTERM set, in place of ending the process.
pub fn catch_interrupts() -> Result<Arc<AtomicBool>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    Ok(is_interrupted)
}

pub fn run_processes(arguments: RunArguments, registry: &Registry) -> Result<ExitCode> {
    let core_count = count_cores();
    let scenario = match &arguments.scenario {
        Some(path) => read_scenario(path, registry)?,
        None => create_default_scenario(core_count, registry)?,
    };
    let (plan, directory) = (Plan::new(&scenario), arguments.output.create_directory()?);
    eprintln!(
        "Running {} {} loops at {:.0} Hz for {} s: {} replica processes with {} workers each, {} polling, {core_count} cores.",
        scenario.loop_count,
        scenario.controller,
        1e9 / scenario.timing.period_ns as f64,
        scenario.duration as f64 / 1e9,
        scenario.replica_node_count,
        plan.replica_worker_count,
        plan.polling,
    );
    let is_interrupted = catch_interrupts()?;
    let mut display = ProgressDisplay::new(&scenario);
    let result = run_scenario(&scenario, registry, plan, &directory, &is_interrupted, move |status| {
        display.show_status(status)
    })?;
    let stolen_percent = 100.0 * result.resources.stolen_ratio;
    if result.report.missed_count > 0 && stolen_percent >= 0.05 {
        eprintln!("The hypervisor took {stolen_percent:.1}% of this machine's processor time during the run.");
    }
    Ok(print_report(&result.report, Some(&directory)))
}

pub fn run_simulation(arguments: SimulateArguments, registry: &Registry) -> Result<ExitCode> {
    let simulator = Simulator::new(&read_scenario(&arguments.scenario, registry)?, registry)?;
    let directory = arguments.output.create_directory()?;
    let mut monitor = Monitor::new(&simulator.setup, Some(&directory), count_cores())?;
    simulator.run_in_parallel(count_cores(), |entry| monitor.push_entry(entry))?;
    Ok(print_report(&monitor.finish_report()?, Some(&directory)))
}
