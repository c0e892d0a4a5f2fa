//! The commands `preflight`, `replace` and `merge`.

use super::deployment::{ConfigurationArguments, read_operator_configuration};
use super::output::OutputArguments;
use super::recordings::{DefaultParts, RecordingArguments};
use crate::merge::merge_part;
use anyhow::{Context, Result, ensure};
use clap::Args;
use quorumloop_analysis::monitor::{PAGE_FILE_NAME, write_page_of_directory};
use quorumloop_configuration::{Configuration, replace_node};
use quorumloop_controller::Registry;
use quorumloop_daemon::preflight::{PreflightOptions, run_preflight};
use quorumloop_recorder::find_node_recordings;
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(Args)]
pub struct PreflightArguments {
    /// The node that this host will run
    name: String,
    #[command(flatten)]
    configuration: ConfigurationArguments,
    /// How long to wait for each peer to run preflight or its node
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait_s: u32,
    /// How long to measure the links, and then the scheduler
    #[arg(long, value_name = "SECONDS", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=3600))]
    duration_s: u32,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub struct ReplaceArguments {
    /// The node whose host is replaced
    name: String,
    #[command(flatten)]
    configuration: ConfigurationArguments,
    /// The new host, as HOST or HOST:PORT; with two networks, as A/B [default: unchanged]
    #[arg(long)]
    address: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub struct MergeArguments {
    /// A directory with copies of the nodes' data directories
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Where to write the merged recording
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    recording: RecordingArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn check_host(arguments: PreflightArguments, registry: &Registry) -> Result<ExitCode> {
    let configuration = Configuration::read_file(&arguments.configuration.path, registry)?;
    configuration.check_descriptors()?;
    let node = configuration.get_node_by_name(&arguments.name)?;
    let [peer_timeout, duration] =
        [arguments.wait_s, arguments.duration_s].map(|time_s| Duration::from_secs(time_s.into()));
    eprintln!("Measuring. Each peer must run preflight or its node within {peer_timeout:?}.");
    let findings = run_preflight(&configuration, node, &PreflightOptions { peer_timeout, duration })?;
    let object = json!({ "has_failure": findings.has_failure(), "findings": findings.findings });
    arguments.output.start_output().print_result(&findings, object);
    Ok(ExitCode::from(u8::from(findings.has_failure())))
}

pub fn replace_host(arguments: ReplaceArguments, registry: &Registry) -> Result<ExitCode> {
    let ReplaceArguments { name, configuration: ConfigurationArguments { path }, address, output } = arguments;
    let key_path = replace_node(&read_operator_configuration(&path, registry)?, &name, address.as_deref())?;
    let [path, key_path] = [path, key_path].map(|path| path.display().to_string());
    let text = format!(
        "Updated {path} and wrote the new key {key_path}.\n\
         Copy the configuration to every host and reload its node (SIGHUP). Then start {name} with the new key."
    );
    output.start_output().print_result(text, json!({ "node": name, "configuration_path": path, "key_path": key_path }));
    Ok(ExitCode::SUCCESS)
}

pub fn merge_directory(arguments: MergeArguments, registry: &Registry) -> Result<ExitCode> {
    let MergeArguments { directory, output_directory, recording, output } = arguments;
    let (mut output, mut recording_count) = (output.start_output(), 0);
    let registry = &recording.select_registry(registry)?;
    let recordings = find_node_recordings(&directory);
    ensure!(!recordings.is_empty(), "{} holds no data directory with a recording", directory.display());
    std::fs::create_dir_all(&output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    recording.visit_parts(&recordings, registry, DefaultParts::Last, &mut output, |part, _| {
        merge_part(part, &output_directory)?;
        write_page_of_directory(&output_directory, registry, None, &output_directory.join(PAGE_FILE_NAME))?;
        recording_count = part.segments.len() + part.device_segments.len();
        Ok(())
    })?;
    let path = output_directory.display().to_string();
    let text = format!("Merged {recording_count} recordings into {path}.");
    output.print_result(text, json!({ "output_directory": path, "recording_count": recording_count }));
    Ok(ExitCode::SUCCESS)
}
