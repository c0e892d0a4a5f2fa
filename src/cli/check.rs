//! The commands `check` and `export`.

use super::output::OutputArguments;
use super::recordings::{DefaultParts, RecordingArguments};
use anyhow::{Result, bail};
use clap::Args;
use quorumloop_analysis::export::export_directory;
use quorumloop_analysis::monitor::check_directory;
use quorumloop_analysis::report::Report;
use quorumloop_controller::Registry;
use quorumloop_wire::LoopId;
use serde_json::json;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// No promise was shown to be violated, but the cause of a miss is unknown.
const INCONCLUSIVE_STATUS: u8 = 3;

#[derive(Args)]
pub struct CheckArguments {
    /// The output directory of a run or a simulation, or a directory with the data directories of deployed nodes
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    recording: RecordingArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub struct ExportArguments {
    /// The output directory of a run or a simulation, or a directory with the data directories of deployed nodes
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Only these loops, such as 0,5,88
    #[arg(long, value_delimiter = ',')]
    loops: Option<Vec<LoopId>>,
    #[command(flatten)]
    recording: RecordingArguments,
}

/// `output_directory` is where the report was written, if it was.
pub fn print_report(report: &Report, output_directory: Option<&Path>) -> ExitCode {
    let location = output_directory.map(|directory| format!("\nReport and recording: {}", directory.display()));
    // The exit status must stand even if the reader of the summary has gone.
    _ = writeln!(std::io::stdout(), "{}{}", report.to_string().trim_end(), location.unwrap_or_default());
    get_exit_status(report)
}

fn get_exit_status(report: &Report) -> ExitCode {
    match (report.violation_count, report.inconclusive_count) {
        (0, 0) => ExitCode::SUCCESS,
        (0, _) => ExitCode::from(INCONCLUSIVE_STATUS),
        _ => ExitCode::FAILURE,
    }
}

pub fn check_recording(arguments: CheckArguments, registry: &Registry) -> Result<ExitCode> {
    let CheckArguments { directory, recording, output: format } = arguments;
    let (registry, mut status) = (&recording.select_registry(registry)?, ExitCode::SUCCESS);
    let (mut output, mut named_segments, mut reports) = (format.start_output(), Vec::new(), Vec::new());
    let damaged_segments =
        recording.read_recording(&directory, registry, DefaultParts::All, &mut output, |directory| {
            recording.time.as_ref().map(|time| time.check_coverage(directory, registry)).transpose()?;
            let report = check_directory(directory, registry)?;
            let part_status = if format.json { get_exit_status(&report) } else { print_report(&report, None) };
            reports.extend(format.json.then(|| json!(report)));
            named_segments.extend(report.damaged_segments);
            status = if status == ExitCode::SUCCESS || part_status == ExitCode::FAILURE { part_status } else { status };
            Ok(())
        })?;
    for segment in damaged_segments {
        if !named_segments.contains(&segment) {
            _ = writeln!(output, "Incomplete, outside the checked parts: {}.", segment.description);
            named_segments.push(segment);
        }
    }
    output.print_result("", json!({ "parts": reports, "damaged_segments": named_segments }));
    match named_segments.iter().find(|segment| segment.is_corrupt) {
        Some(segment) if status != ExitCode::FAILURE => bail!("{}", segment.description),
        _ => Ok(status),
    }
}

pub fn export_recording(arguments: ExportArguments, registry: &Registry) -> Result<ExitCode> {
    let ExportArguments { directory, loops, recording } = arguments;
    let registry = &recording.select_registry(registry)?;
    recording.read_recording(&directory, registry, DefaultParts::Last, &mut std::io::stderr(), |directory| {
        export_directory(directory, registry, loops.as_deref(), std::io::stdout().lock())
    })?;
    Ok(ExitCode::SUCCESS)
}
