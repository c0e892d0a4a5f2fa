//! The command `backup`, and the artifacts of a `restore`.

use super::deployment::OperatorArguments;
use anyhow::Result;
use clap::Args;
use quorumloop_client::artifacts::{fetch_artifact, upload_programs};
use quorumloop_configuration::apply::{ARTIFACT_DIRECTORY_NAME, ApplyOutcome, BackupSummary, create_backup};
use quorumloop_controller::Registry;
use quorumloop_wire::SecretKey;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(Args)]
pub struct BackupArguments {
    /// The directory to create
    output_directory: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    operator: OperatorArguments,
}

pub fn run_backup(arguments: BackupArguments, registry: &Registry) -> Result<ExitCode> {
    let (configuration, operator_key) = arguments.operator.read_files(registry)?;
    let summary = create_backup(&configuration, &operator_key, &arguments.output_directory, fetch_artifact)?;
    if arguments.json {
        writeln!(stdout(), "{}", serde_json::to_string(&summary)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    let BackupSummary { directory, generation, loop_count, uncertain_loop_count, .. } = summary;
    writeln!(
        stdout(),
        "{} has generation {generation} of the configuration and the states of {loop_count} loops. It has no secret key.",
        directory.display()
    )?;
    if uncertain_loop_count > 0 {
        writeln!(
            stdout(),
            "Fewer than 3 replicas have sent the states of {uncertain_loop_count} loops, so those can be old."
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Gives the replicas the programs that the restored states name, or says how they get them.
pub fn restore_artifacts(outcome: &ApplyOutcome, key: &SecretKey, output: &mut dyn Write) -> Result<()> {
    let ApplyOutcome { configuration, restored_artifacts, .. } = outcome;
    if let Err(error) = upload_programs(configuration, key, restored_artifacts.values().map(Vec::as_slice)) {
        let path = configuration.get_directory().join(ARTIFACT_DIRECTORY_NAME);
        writeln!(output, "Copy {} beside the configuration file on each replica's host: {error:#}.", path.display())?;
    }
    Ok(())
}
