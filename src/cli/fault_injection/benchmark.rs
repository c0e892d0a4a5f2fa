//! The commands `benchmark` and `plot`.

use super::scenarios::{OutputArguments, catch_interrupts};
use anyhow::{Context, Result, ensure};
use clap::Args;
use quorumloop_benchmark::{
    Case, RowWriter, TABLE_HEADER, create_cases, draw_sweeps, find_missing_requirement, measure_case, read_rows,
};
use quorumloop_controller::Registry;
use quorumloop_scenario::Scenario;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Args)]
pub struct BenchmarkArguments {
    /// Run only these cases. Each is a name, such as site/crash, or else the start of names, such as fleet/ [default: all that this machine allows]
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
    /// Also write each run's figures to this file, which `plot` reads
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Also print when each stage of a period ends, what the workers do until then, and why the slowest periods are slow
    #[arg(long)]
    phases: bool,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub struct PlotArguments {
    /// A file that `benchmark --csv` wrote
    csv: PathBuf,
}

fn select_cases(mut cases: Vec<Case>, patterns: &[String]) -> Result<Vec<Case>> {
    let names: Vec<_> = cases.iter().map(|case| case.name.clone()).collect();
    // The name loops/20 must not select loops/200.
    let is_match = |name: &String, pattern| name == pattern || !names.contains(pattern) && name.starts_with(pattern);
    for pattern in patterns {
        let has_match = names.iter().any(|name| is_match(name, pattern));
        ensure!(has_match, "no case starts with {pattern:?}: expected one of {}", names.join(", "));
    }
    cases.retain(|case| patterns.is_empty() || patterns.iter().any(|pattern| is_match(&case.name, pattern)));
    Ok(cases)
}

impl BenchmarkArguments {
    fn create_scenario(&self, case: &Case, seed: u64, registry: &Registry) -> Result<Scenario> {
        let defaults = [
            format!("seed = {seed}"),
            format!("duration_ms = {}", self.duration_s * 1e3),
            "recording_budget_mib = 0".into(),
        ];
        Ok(Scenario::parse(&case.format_scenario(&defaults, &self.overrides), &case.name, registry)?)
    }
}

pub fn run_benchmark(arguments: BenchmarkArguments, registry: &Registry) -> Result<ExitCode> {
    let duration_s = arguments.duration_s;
    ensure!(
        (0.0..=7.0 * 86_400.0).contains(&duration_s),
        "--duration-s {duration_s} is out of range: expected at most 7 days"
    );
    let mut cases = select_cases(create_cases(duration_s * 1e3, registry), &arguments.cases)?;
    cases.retain(|case| {
        let requirement = find_missing_requirement(case).filter(|_| !arguments.cases.contains(&case.name));
        requirement.inspect(|requirement| eprintln!("Skipping {}, which needs {requirement}.", case.name)).is_none()
    });
    let mut writer = arguments.csv.as_deref().map(RowWriter::create).transpose()?;
    let (directory, is_interrupted) = (arguments.output.create_directory()?, catch_interrupts()?);
    let (mut has_violation, mut notes) = (false, Vec::new());
    println!("{TABLE_HEADER}");
    for (number, case) in (1..=arguments.run_count).flat_map(|number| cases.iter().map(move |case| (number, case))) {
        let scenario = arguments.create_scenario(case, number, registry)?;
        let run_directory = directory.join(format!("{}-{number}", case.name.replace('/', "-")));
        let measurement = measure_case(case, &scenario, registry, &run_directory, arguments.phases, &is_interrupted)?;
        if is_interrupted.load(Relaxed) {
            break;
        }
        has_violation |= measurement.row.violations > 0;
        println!("{}", measurement.format_row());
        writer.as_mut().map(|writer| writer.write_row(&measurement.row)).transpose()?;
        notes.extend(measurement.notes);
    }
    if !notes.is_empty() {
        println!("\n{}", notes.join("\n"));
    }
    Ok(ExitCode::from(u8::from(has_violation)))
}

pub fn plot_rows(PlotArguments { csv }: PlotArguments) -> Result<ExitCode> {
    let svg = draw_sweeps(&read_rows(&csv)?).with_context(|| format!("cannot plot {}", csv.display()))?;
    std::io::stdout().write_all(svg.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
