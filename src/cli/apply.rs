//! The commands `apply`, `restore` and `create-key`.

use super::backup::restore_artifacts;
use super::deployment::ConfigurationArguments;
use super::file_parameters::{check_parameters, follow_file, report_deferred_edits};
use super::output::OutputArguments;
use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use quorumloop_configuration::apply::{ApplyOptions, RevisionOptions, apply_file};
use quorumloop_configuration::create_node_key;
use quorumloop_configuration::keys::{OPERATOR_NAME, format_public_key, get_key_path, read_key_file};
use quorumloop_controller::{Registry, Retention};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(Clone, Copy, ValueEnum)]
enum KeptState {
    /// The commands, and the controller's state, whose size and meaning must be the same
    Everything,
    /// The commands, whose fields must be the same; the controller gets its initial state
    Commands,
    /// Only the operator's trips
    Nothing,
}

#[derive(Args)]
pub struct ApplyArguments {
    /// Print and check the plan, but change nothing
    #[arg(long)]
    dry_run: bool,
    /// Remove the loops that the file no longer has, with their commands and trips
    #[arg(long)]
    allow_removal: bool,
    /// Let the nodes that cannot take the change while they run stop and start again by themselves
    #[arg(long)]
    allow_restart: bool,
    /// Only store the file on the nodes; each runs it from its next start, or after an `apply` without this option
    #[arg(long, conflicts_with = "allow_restart")]
    defer: bool,
    /// Keep the state of a loop that has another name in the file; repeat for more loops
    #[arg(long, value_name = "SITE/OLD=NEW", value_parser = parse_rename)]
    rename: Vec<(String, String)>,
    /// What to keep if the controller does not convert the state of another controller or period
    #[arg(long, value_enum)]
    keep: Option<KeptState>,
    /// Move shards to the replicas that have fewer, one member at a time
    #[arg(long)]
    rebalance: bool,
    /// Declare that this removed replica never runs again, so that its replacement does not wait for it
    #[arg(long, value_name = "REPLICA")]
    lost: Vec<String>,
    /// Declare that each unreachable sensor or actuator node has the present file, or is stopped
    #[arg(long)]
    devices_updated: bool,
    /// Merge shards that have consecutive loops and the same replicas, as far as shard_size and sites_per_shard allow
    #[arg(long)]
    merge_shards: bool,
    /// Replace the changes of another `apply`, and parameters that were edited on the hosts
    #[arg(long)]
    supersede: bool,
    /// The former file or a node's applied.toml, for a change while no replica is running
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// The operator's secret key [default: keys/operator.key beside the configuration file]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

#[derive(Args)]
pub struct RestoreArguments {
    /// A directory that `quorumloop backup` has written
    backup_directory: PathBuf,
    #[command(flatten)]
    apply: ApplyArguments,
}

#[derive(Args)]
pub struct CreateKeyArguments {
    /// The node's name; the key becomes keys/NAME.key beside the configuration file
    name: String,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    configuration: ConfigurationArguments,
}

pub fn create_key(CreateKeyArguments { name, configuration, output }: CreateKeyArguments) -> Result<ExitCode> {
    let (path, public_key) = create_node_key(&configuration.path, &name)?;
    let (path, public_key) = (path.display(), format_public_key(&public_key));
    output.start_output().print_result(
        format_args!(
            "# {path} has the secret key. Put this line into the table of {name}.\npublic_key = \"{public_key}\""
        ),
        serde_json::json!({ "key_path": path.to_string(), "public_key": public_key }),
    );
    Ok(ExitCode::SUCCESS)
}

fn parse_rename(text: &str) -> Result<(String, String)> {
    let names = text.rsplit_once('=').filter(|(former_name, name)| former_name.contains('/') && !name.contains('/'));
    let (former_name, name) = names.context("expected SITE/OLD=NEW, with the site's id only before the former name")?;
    Ok((former_name.into(), name.into()))
}

pub fn apply_configuration(arguments: ApplyArguments, registry: &Registry) -> Result<ExitCode> {
    apply_change(arguments, None, registry)
}

pub fn restore_backup(arguments: RestoreArguments, registry: &Registry) -> Result<ExitCode> {
    apply_change(arguments.apply, Some(arguments.backup_directory), registry)
}

fn apply_change(arguments: ApplyArguments, backup_directory: Option<PathBuf>, registry: &Registry) -> Result<ExitCode> {
    let retention = arguments.keep.map(|kept_state| match kept_state {
        KeptState::Everything => Retention::Everything,
        KeptState::Commands => Retention::Commands,
        KeptState::Nothing => Retention::Nothing,
    });
    let options = ApplyOptions {
        revision: RevisionOptions {
            retention,
            renames: arguments.rename.into_iter().collect(),
            merges_shards: arguments.merge_shards,
            rebalances: arguments.rebalance,
        },
        is_dry_run: arguments.dry_run,
        allows_removal: arguments.allow_removal,
        allows_restart: arguments.allow_restart || backup_directory.is_some(),
        defers_activation: arguments.defer,
        supersedes: arguments.supersede,
        base_path: arguments.from,
        backup_directory,
        key_path: arguments.key_file,
        lost_names: arguments.lost,
        has_updated_devices: arguments.devices_updated,
        list_member_faults: Some(quorumloop_client::status::list_member_faults),
        check_parameters: Some(check_parameters),
        list_revoked_keys: Some(quorumloop_client::audit::list_revoked_keys),
        check_gateways: Some(crate::devices::check_gateways),
    };
    let mut output = arguments.output.start_output();
    let mut outcome = apply_file(&arguments.configuration.path, &options, registry, &mut output)?;
    let read_key = || {
        let configuration = &outcome.configuration;
        let key_path = options.key_path.clone().unwrap_or(get_key_path(&configuration.get_directory(), OPERATOR_NAME));
        read_key_file(&key_path, OPERATOR_NAME, &configuration.operator_public_key)
    };
    let result = match options.backup_directory {
        _ if options.is_dry_run => Ok(true),
        Some(_) => read_key().and_then(|key| restore_artifacts(&outcome, &key, &mut output)).map(|()| true),
        None if options.defers_activation => report_deferred_edits(&outcome, &mut output).map(|()| true),
        None => read_key().and_then(|key| follow_file(&outcome, &key, &mut output)),
    };
    // The nodes have the file by now, and the exit status of an error would say that nothing has changed.
    outcome.is_complete &= result.or_else(|error| writeln!(output, "{error:#}. Run `apply` again.").map(|()| false))?;
    let is_complete = outcome.is_complete;
    output.print_result("", serde_json::to_value(outcome)?);
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
