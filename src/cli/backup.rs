//! The command `backup`, and the artifacts of a `restore`.

use super::deployment::OperatorArguments;
use anyhow::Result;
use clap::Args;
use quorumloop_client::artifacts::{fetch_artifact, upload_programs};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::{ARTIFACT_DIRECTORY_NAME, Backup, BackupSummary, create_backup};
use quorumloop_configuration::keys::{OPERATOR_NAME, get_key_path, read_key_file};
use quorumloop_controller::Registry;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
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

/// Gives the replicas of the restored file `path` the programs of the backup in `directory`, or says how they get them.
pub fn restore_artifacts(
    directory: &Path,
    path: &Path,
    key_path: Option<PathBuf>,
    registry: &Registry,
    output: &mut dyn Write,
) -> Result<()> {
    let artifacts = Backup::read_from_directory(directory)?.artifacts;
    let configuration = &Configuration::read_file(path, registry)?;
    let key_path = key_path.unwrap_or(get_key_path(&configuration.get_directory(), OPERATOR_NAME));
    let key = read_key_file(&key_path, OPERATOR_NAME, &configuration.operator_public_key)?;
    if let Err(error) = upload_programs(configuration, &key, artifacts.values().map(Vec::as_slice)) {
        let path = configuration.get_directory().join(ARTIFACT_DIRECTORY_NAME);
        writeln!(output, "Copy {} beside the configuration file on each replica's host: {error:#}.", path.display())?;
    }
    Ok(())
}
