//! Refuses a `rollback` that would undo different changes. A `set` leaves out the loops that have its values, so their last change is older.

use crate::dispatch::describe_loops;
use anyhow::{Result, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_controller::{ArtifactHash, ProgramArtifact};
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeMap;

const LISTED_CHANGE_COUNT_MAX: usize = 8;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ChangeIdentity {
    /// A `deploy` to one loop and a later one to the others count as one change.
    Controller(Option<ArtifactHash>),
    /// With the time of its command.
    Parameters(Time),
}

/// Fails unless the last change of all `programs` is the same one.
pub(super) fn check_last_changes<'a>(
    configuration: &Configuration,
    programs: impl Iterator<Item = (LoopId, &'a ProgramArtifact)>,
) -> Result<()> {
    let mut changes = BTreeMap::<_, (String, Vec<_>)>::new();
    for (loop_id, artifact) in programs {
        let Some(change) = artifact.find_last_change() else { continue };
        let identity = match artifact.setup.controller {
            controller if controller == change.former_setup.controller => ChangeIdentity::Parameters(change.issued_at),
            controller => ChangeIdentity::Controller(controller),
        };
        let describe_change = || {
            let switch = ProgramArtifact { previous: Some(change.former_setup), retention: None, ..artifact.clone() };
            (super::describe_change(&switch), Vec::new())
        };
        changes.entry(identity).or_insert_with(describe_change).1.push(loop_id);
    }
    let texts = changes.values().take(LISTED_CHANGE_COUNT_MAX);
    ensure!(
        changes.len() <= 1,
        "the last changes of these loops are {} different ones, so select the loops of the one to undo: {}",
        changes.len(),
        Vec::from_iter(texts.map(|(text, loops)| format!("{} had `{text}`", describe_loops(configuration, loops))))
            .join("; ")
    );
    Ok(())
}
