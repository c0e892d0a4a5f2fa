//! What the operator tells `apply` besides the file, and the checks that other crates add.

use super::member_changes::FaultLister;
use super::stored_programs::StoredProgram;
use crate::configuration::revision::RevisionOptions;
use crate::{Configuration, FileParameters};
use anyhow::Result;
use quorumloop_controller::Retention;
use quorumloop_wire::{LoopId, SecretKey};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

/// It gets the new configuration, and the loops that have run before.
pub type ParameterCheck = fn(&Configuration, &SecretKey, &[LoopId], &ParameterChange) -> Result<()>;

/// What decides which parameters a change leaves to the loops.
#[derive(Clone, Debug, Default)]
pub struct ParameterChange {
    /// The file that the replicas have run so far, if it is known.
    pub former_file: Option<Arc<FileParameters>>,
    /// The controller or the period changes.
    pub has_conversion: bool,
    pub retention: Option<Retention>,
    /// The conversion has the form of an upgrade's, which changes only the build of the controller.
    pub is_upgrade: bool,
    /// Has each loop of which a replica has shown its saved state, with the program that a conversion keeps.
    pub stored_programs: BTreeMap<LoopId, Option<StoredProgram>>,
    /// The loops whose programs this conversion or an earlier one may keep.
    pub converted_loops: BTreeSet<LoopId>,
    /// The loops that get edited parameters without `adapt_state`, unless they have run since the last conversion or restore.
    pub unadapted_loops: BTreeSet<LoopId>,
}

#[derive(Clone, Debug, Default)]
pub struct ApplyOptions {
    pub revision: RevisionOptions,
    pub is_dry_run: bool,
    pub allows_removal: bool,
    /// Lets the running nodes that cannot take the change while they run stop and start again.
    pub allows_restart: bool,
    /// The nodes only store the file, and run it from their next start or the next call without this.
    pub defers_activation: bool,
    /// Plans from the nodes' generation even if the file is based on another.
    pub supersedes: bool,
    /// A file with the configuration that the nodes have.
    pub base_path: Option<PathBuf>,
    /// Makes the change a restore of the backup in this directory.
    pub backup_directory: Option<PathBuf>,
    /// By default `keys/operator.key` beside the configuration file.
    pub key_path: Option<PathBuf>,
    /// The removed replicas that never run again, so that no replacement waits for their acknowledgements.
    pub lost_names: Vec<String>,
    /// Each device node that does not answer has the present file or is stopped, so each shard may replace one more member.
    pub has_updated_devices: bool,
    /// Without it, a replacement relies on the members' own reports.
    pub list_member_faults: Option<FaultLister>,
    /// Fails if running loops would refuse the file's parameters. The client crate depends on this one.
    pub check_parameters: Option<ParameterCheck>,
    /// Reads from the audit log which named keys the hosts have revoked. Release 0.5.0 has recorded that nowhere else.
    pub list_revoked_keys: Option<fn(&Configuration) -> BTreeSet<String>>,
    /// Validates the tables of the gateways, whose crates depend on this one.
    pub check_gateways: Option<GatewayCheck>,
}

/// Takes the next configuration, and the replicas' texts of the one that it replaces.
pub type GatewayCheck = fn(&Configuration, &[&str]) -> Result<()>;
