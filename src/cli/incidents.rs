//! The commands `save-recording` and `report`.

use super::deployment::OperatorArguments;
use super::output::OutputArguments;
use super::recordings::{DefaultParts, RecordingArguments, find_loop};
use anyhow::{Result, anyhow};
use clap::Args;
use quorumloop_analysis::monitor::{PAGE_FILE_NAME, write_page_of_directory};
use quorumloop_client::report::list_restarted_nodes;
use quorumloop_controller::Registry;
use quorumloop_recorder::request_recordings;
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(Args)]
pub struct SaveRecordingArguments {
    /// Stored with the recording, up to 200 characters
    #[arg(long, value_name = "TEXT", default_value = "the operator requested it")]
    reason: String,
    #[command(flatten)]
    operator: OperatorArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub struct ReportArguments {
    /// The directory of a recording
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The loop whose channels and setpoints are plotted, by number or name [default: the first that an event names, or else 0]
    #[arg(long = "loop", value_name = "LOOP")]
    loop_text: Option<String>,
    /// Where to write the page [default: DIR/report.html]
    #[arg(long = "output", value_name = "FILE")]
    output_path: Option<PathBuf>,
    #[command(flatten)]
    recording: RecordingArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn save_recordings(arguments: SaveRecordingArguments, registry: &Registry) -> Result<ExitCode> {
    let (configuration, key) = arguments.operator.read_files(registry)?;
    let (mut failures, node_count) =
        (request_recordings(&configuration, &key, arguments.reason)?, configuration.nodes.len());
    let recorder = &configuration.flight_recorder;
    for (node, uptime) in recorder.continuous.then(|| list_restarted_nodes(&configuration)).into_iter().flatten() {
        let age_s = uptime.as_secs();
        if age_s < recorder.history_s as u64 && failures.iter().all(|(failed, _)| failed.id != node.id) {
            failures.push((node, anyhow!("the recording has a gap that ended {age_s} s ago: the node was restarted")));
        }
    }
    failures.iter().for_each(|(node, error)| eprintln!("{}: {error:#}", node.name));
    let saved_count = node_count - failures.len();
    let errors = Vec::from_iter(
        failures.iter().map(|(node, error)| json!({ "node": node.name, "error": format!("{error:#}") })),
    );
    arguments.output.start_output().print_result(
        format_args!("{saved_count} of {node_count} nodes have saved their recording."),
        json!({ "saved_count": saved_count, "node_count": node_count, "failures": errors }),
    );
    Ok(ExitCode::from(u8::from(!failures.is_empty())))
}

pub fn write_report(arguments: ReportArguments, registry: &Registry) -> Result<ExitCode> {
    let ReportArguments { directory, loop_text, output_path, recording, output } = arguments;
    let (registry, path) =
        (&recording.select_registry(registry)?, output_path.unwrap_or(directory.join(PAGE_FILE_NAME)));
    let (mut output, mut has_violation) = (output.start_output(), false);
    recording.read_recording(&directory, registry, DefaultParts::Last, &mut output, |directory| {
        let loop_id = loop_text.as_ref().map(|text| find_loop(text, directory, registry)).transpose()?;
        has_violation = write_page_of_directory(directory, registry, loop_id, &path)?.violation_count > 0;
        Ok(())
    })?;
    let object = json!({ "path": path.display().to_string(), "has_violation": has_violation });
    output.print_result(format_args!("Wrote {}.", path.display()), object);
    Ok(ExitCode::from(u8::from(has_violation)))
}
