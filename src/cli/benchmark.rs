//! The command `benchmark`.

use super::testbed::{OutputArguments, catch_interrupts};
use anyhow::{Result, ensure};
use clap::Args;
use quorumloop_controller::Registry;
use quorumloop_testbed::benchmark::{TABLE_HEADER, create_cases, measure_scenario};
use quorumloop_testbed::scenario::Scenario;
use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Args)]
pub struct BenchmarkArguments {
    /// Run only the cases whose names start with one of these, such as fleet/ or site/crash
    cases: Vec<String>,
    /// The length of each run
    #[arg(long, default_value_t = 60.0)]
    duration_s: f64,
    /// Runs of each case. All cases run once before any runs again
    #[arg(long, default_value_t = 3)]
    run_count: u64,
    /// A top-level scenario key for every case, such as "polling='sleep'"
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_benchmark(arguments: BenchmarkArguments, registry: &Registry) -> Result<ExitCode> {
    let mut cases = create_cases();
    for prefix in &arguments.cases {
        let names = || cases.iter().map(|case| &case.name[..]);
        ensure!(
            names().any(|name| name.starts_with(prefix)),
            "no case starts with {prefix:?}: expected one of {}",
            names().collect::<Vec<_>>().join(", ")
        );
    }
    cases.retain(|case| {
        arguments.cases.is_empty() || arguments.cases.iter().any(|prefix| case.name.starts_with(prefix))
    });
    let (directory, is_interrupted) = (arguments.output.create_directory()?, catch_interrupts()?);
    let mut has_violation = false;
    println!("{TABLE_HEADER}");
    for (seed, case) in (1..=arguments.run_count).flat_map(|seed| cases.iter().map(move |case| (seed, case))) {
        let keys = [
            format!("seed = {seed}"),
            format!("duration_ms = {}", arguments.duration_s * 1e3),
            "recording_budget_mib = 0".into(),
        ];
        let scenario =
            Scenario::parse(&case.format_scenario(&[&keys, &arguments.overrides[..]].concat()), &case.name, registry)?;
        let run_directory = directory.join(format!("{}-{seed}", case.name.replace('/', "-")));
        std::fs::create_dir_all(&run_directory)?;
        let measurement = measure_scenario(&scenario, registry, &run_directory, &is_interrupted)?;
        if is_interrupted.load(Relaxed) {
            break;
        }
        has_violation |= measurement.report.violation_count > 0;
        println!("{}", measurement.format_row(&case.name));
    }
    Ok(ExitCode::from(u8::from(has_violation)))
}
