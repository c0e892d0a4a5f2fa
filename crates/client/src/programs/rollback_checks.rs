//! Refuses a `rollback` that would undo different changes. A `set` skips the loops that have its values, so their last change is older.

use super::describe_change;
use anyhow::{Result, bail};
use quorumloop_controller::{ArtifactHash, ProgramArtifact};
use quorumloop_wire::Time;
use std::collections::{BTreeMap, BTreeSet};

const LISTED_CHANGE_COUNT_MAX: usize = 8;

/// Fails unless one command has made the last change of all `programs`, or all of those have deployed one controller, as in stages.
/// `describe_owners` names the loops or the sites of a change.
pub fn check_last_changes<'a, T>(
    programs: impl Iterator<Item = (T, &'a ProgramArtifact)>,
    describe_owners: impl Fn(&[T]) -> String,
) -> Result<()> {
    let (mut changes, mut controllers) =
        (BTreeMap::<Time, (String, Vec<T>)>::new(), BTreeSet::<Option<Option<ArtifactHash>>>::new());
    for (owner, artifact) in programs {
        let Some(change) = artifact.find_last_change() else { continue };
        let switch = ProgramArtifact { previous: Some(change.former_setup), retention: None, ..artifact.clone() };
        controllers.insert(switch.changes_controller().then_some(switch.setup.controller));
        changes.entry(change.issued_at).or_insert_with(|| (describe_change(&switch), Vec::new())).1.push(owner);
    }
    let is_one_deployment = controllers.len() == 1 && !controllers.contains(&None);
    if changes.len() <= 1 || is_one_deployment {
        return Ok(());
    }
    let latest_changes = changes.values().rev().take(LISTED_CHANGE_COUNT_MAX);
    let texts = latest_changes.map(|(text, owners)| format!("{} had `{text}`", describe_owners(owners)));
    bail!(
        "it would undo {} different changes, so select only one of them. The latest first: {}",
        changes.len(),
        Vec::from_iter(texts).join("; ")
    )
}
