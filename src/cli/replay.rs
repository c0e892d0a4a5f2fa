//! The command `replay`.

use super::output::OutputArguments;
use super::recordings::{DefaultParts, RecordingArguments, find_loop};
use anyhow::{Context, Result};
use clap::Args;
use quorumloop_analysis::replay::{Replay, Request, replay_directory};
use quorumloop_controller::Registry;
use quorumloop_wire::Period;
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(Args)]
pub struct ReplayArguments {
    /// The directory of a recording
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The loop to re-execute: its number, or its name, such as site0/0
    #[arg(long = "loop", value_name = "LOOP")]
    loop_text: String,
    /// Explain this period: counted from 0 at the start of the recording, or absolute
    #[arg(long, value_name = "K", allow_negative_numbers = true, conflicts_with = "time")]
    period: Option<Period>,
    /// Write each period's inputs, setpoints and outcome to this file
    #[arg(long = "csv", value_name = "FILE")]
    csv_path: Option<PathBuf>,
    #[command(flatten)]
    recording: RecordingArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_replay(arguments: ReplayArguments, registry: &Registry) -> Result<ExitCode> {
    let ReplayArguments { directory, loop_text, period, csv_path, recording, output } = arguments;
    let registry = &recording.select_registry(registry)?;
    let (mut output, mut replay) = (output.start_output(), None);
    recording.read_recording(&directory, registry, DefaultParts::Last, &mut output, |directory| {
        let loop_id = find_loop(&loop_text, directory, registry)?;
        let timed_period =
            recording.time.as_ref().map(|time| time.find_period(directory, registry, loop_id)).transpose()?;
        let request = Request { loop_id, period: period.or(timed_period), csv_path: csv_path.as_deref() };
        replay = Some(replay_directory(directory, registry, request)?);
        Ok(())
    })?;
    let Replay { summary, explanation } = replay.context("the recording has no part with a period")?;
    let text = format!("{}{summary}", explanation.as_ref().map(|text| format!("{text}\n")).unwrap_or_default());
    output.print_result(text, json!({ "summary": summary, "explanation": explanation }));
    Ok(ExitCode::from(u8::from(summary.difference_count > 0)))
}
