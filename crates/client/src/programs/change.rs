//! What an operator asks of a loop's program, and the artifact that follows from it.

use anyhow::{Context, Result, ensure};
use quorumloop_configuration::FileParameters;
use quorumloop_controller::{
    ArtifactHash, LoopSetup, ParameterEdits, ParameterValues, ProgramArtifact, Retention, edit_parameters, list_edits,
};
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A change of a loop's controller or parameters. Each `retention` says what to keep if the controller converts no state.
#[derive(Clone, Debug, PartialEq)]
pub enum ProgramChange {
    /// Changes these parameters, and keeps the others.
    Set(ParameterEdits),
    /// Switches to another controller, which gets the loop's parameters.
    Deploy {
        /// The contents of a module or a shared library.
        file: Arc<[u8]>,
        /// As for [`Self::Set`].
        parameters: ParameterEdits,
        /// With `None`, the switch then fails.
        retention: Option<Retention>,
    },
    /// Returns to the controller and the parameters from before the last change.
    Rollback {
        /// Returns to those of the configuration file instead.
        is_to_file: bool,
        /// With `None`, the state is kept if the last change has kept it, and otherwise only the commands are.
        retention: Option<Retention>,
    },
    /// Takes back what is left of each loop's switch to this program, and keeps later changes. It can be repeated.
    Undo(BTreeMap<LoopId, ProgramArtifact>),
    /// Takes the values that the configuration has edited since the loop last followed a file. `apply` ends with it, and passes
    /// the former file for the artifacts that lack its stated defaults.
    FollowFile(Option<Arc<FileParameters>>),
}

/// What a change needs to know besides a loop's present program.
#[derive(Clone, Copy)]
pub(super) struct ChangeContext<'a> {
    pub loop_id: LoopId,
    /// The loop's values in the configuration. Only [`ProgramChange::FollowFile`] reads them, since they may be unsigned otherwise.
    pub stated: &'a ParameterValues,
    /// Of the configured controller.
    pub defaults: &'a ParameterValues,
    /// Those that the file which the loop has followed states, if that is known.
    pub stated_defaults: Option<&'a ParameterValues>,
    /// The values of the file that the replicas run, if that is known. After a deferred change, the loop has not followed it yet.
    pub running: Option<&'a ParameterValues>,
    /// Of a deployed file.
    pub file_hash: Option<ArtifactHash>,
    /// See [`LastChange::issued_at`](quorumloop_controller::LastChange::issued_at).
    pub issued_at: Time,
}

/// Returns the successor of `present` without the controller and the values that `switch` has given it, unless it has another controller.
fn undo_switch(present: &ProgramArtifact, switch: &ProgramArtifact) -> Option<ProgramArtifact> {
    let previous = switch.previous.as_ref()?;
    if present.setup.controller != switch.setup.controller {
        return None;
    }
    let mut edits = list_edits(&switch.setup.parameters, &previous.parameters);
    // A later `set` is another operator's decision.
    edits.retain(|name, _| present.setup.parameters.get(name) == switch.setup.parameters.get(name));
    let parameters = edit_parameters(&present.setup.parameters, &edits);
    // With `Everything`, the operator has declared that both controllers mean the same by the state.
    let retention = switch.retention.filter(|&it| it == Retention::Everything).unwrap_or(Retention::Commands);
    Some(present.create_successor(LoopSetup { controller: previous.controller, parameters }, Some(retention)))
}

impl ProgramChange {
    /// A name that gets its default is in no artifact, so no replica can refuse it. `list_names` returns the parameters of the
    /// controller of `present`, if they are known.
    pub(super) fn check_removed_names(
        &self,
        present: &ProgramArtifact,
        mut list_names: impl FnMut() -> Option<Vec<String>>,
    ) -> Result<()> {
        let Self::Set(edits) = self else { return Ok(()) };
        for (name, _) in
            edits.iter().filter(|&(name, value)| value.is_none() && !present.setup.parameters.contains_key(name))
        {
            ensure!(list_names().is_none_or(|names| names.contains(name)), "unknown parameter {name:?}");
        }
        Ok(())
    }

    /// Returns the successor of `present`, or `None` if that already is what this change asks for.
    pub(super) fn create_artifact(
        &self,
        present: &ProgramArtifact,
        context: ChangeContext,
    ) -> Result<Option<ProgramArtifact>> {
        let ChangeContext { loop_id, stated, defaults, stated_defaults, running, file_hash, issued_at } = context;
        let stored = present;
        let present = &stated_defaults.map_or_else(|| stored.clone(), |values| stored.with_stated_defaults(values));
        let edit_setup = |controller, edits: &ParameterEdits| LoopSetup {
            controller,
            parameters: edit_parameters(&present.setup.parameters, edits),
        };
        let mut artifact = match self {
            Self::Set(edits) => present.create_successor(edit_setup(present.setup.controller, edits), None),
            Self::Deploy { parameters, retention, .. } => {
                present.create_successor(edit_setup(file_hash, parameters), *retention)
            }
            Self::Rollback { is_to_file, retention } => {
                let last_change = present.find_last_change();
                let setup = match is_to_file {
                    true => {
                        LoopSetup { controller: None, parameters: running.unwrap_or(&present.file_parameters).clone() }
                    }
                    false => last_change.clone().context("the loop has had no change to roll back")?.former_setup,
                };
                // The operator has declared that both controllers mean the same by the state.
                let undone_change = last_change.filter(|change| change.former_setup.controller == setup.controller);
                let declared =
                    undone_change.and_then(|change| change.retention).filter(|&it| it == Retention::Everything);
                present.create_successor(setup, retention.or(declared).or(Some(Retention::Commands)))
            }
            Self::Undo(switches) => match switches.get(&loop_id).and_then(|switch| undo_switch(present, switch)) {
                Some(artifact) => artifact,
                None => return Ok(None),
            },
            Self::FollowFile(_) => return Ok(stored.follow_file((stated, defaults), stated_defaults, issued_at)),
        };
        artifact.retention = artifact.retention.filter(|_| artifact.changes_controller());
        if let Some(running) = running {
            artifact.file_parameters = self.skip_earlier_edits(&present.file_parameters, running);
        }
        if artifact.setup != present.setup {
            return Ok(Some(artifact.record_change(present, issued_at)));
        }
        let has_skipped_edit = artifact.file_parameters != present.file_parameters;
        Ok(has_skipped_edit.then(|| ProgramArtifact { history: present.history.clone(), ..artifact }))
    }

    /// Returns `followed` with the values of `running` for the parameters that this change decides. That file's edits of those are
    /// earlier than this change, so neither `apply` nor `restore` may set them afterwards.
    fn skip_earlier_edits(&self, followed: &ParameterValues, running: &ParameterValues) -> ParameterValues {
        let mut edits = list_edits(followed, running);
        match self {
            Self::Set(parameters) | Self::Deploy { parameters, .. } => {
                edits.retain(|name, _| parameters.contains_key(name))
            }
            Self::Rollback { is_to_file: true, .. } => {}
            _ => edits.clear(),
        }
        edit_parameters(followed, &edits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_values(pairs: &[(&str, f64)]) -> ParameterValues {
        pairs.iter().map(|&(name, value)| (name.into(), value)).collect()
    }

    const FOLLOW_FILE: ProgramChange = ProgramChange::FollowFile(None);
    const ROLLBACK: ProgramChange = ProgramChange::Rollback { is_to_file: false, retention: None };

    fn create_set(name: &str, value: f64) -> ProgramChange {
        ProgramChange::Set([(name.into(), Some(value))].into())
    }

    /// The controller's default of `limit` is `default_limit`. The replicas run a file that has `stated`.
    fn apply_with_default(
        change: &ProgramChange,
        present: &ProgramArtifact,
        stated: &[(&str, f64)],
        default_limit: f64,
    ) -> Result<Option<ProgramArtifact>> {
        let (stated, defaults) = (&create_values(stated), &create_values(&[("limit", default_limit)]));
        let stated_defaults = quorumloop_controller::partition_by_defaults(stated, defaults).1;
        let stated_defaults = (*change != FOLLOW_FILE).then_some(&stated_defaults);
        let file_hash = Some(ArtifactHash([7; 32]));
        let context =
            ChangeContext { loop_id: 0, stated, defaults, stated_defaults, running: None, file_hash, issued_at: 1 };
        let artifact = change.create_artifact(present, context)?;
        Ok(artifact.inspect(|it| assert_eq!(ProgramArtifact::decode(&it.encode()).as_ref(), Some(it))))
    }

    fn apply_change(
        change: &ProgramChange,
        present: &ProgramArtifact,
        stated: &[(&str, f64)],
    ) -> Option<ProgramArtifact> {
        apply_with_default(change, present, stated, 9.0).unwrap()
    }

    #[test]
    fn an_edit_of_the_file_replaces_only_the_values_that_it_changes() {
        let file = [("gain", 1.0), ("limit", 2.0), ("rating", 3.0)];
        let set = ProgramChange::Set([("gain".into(), Some(5.0)), ("limit".into(), Some(6.0))].into());
        let tuned = apply_change(&set, &ProgramArtifact::from_file(create_values(&file)), &file).unwrap();
        assert_eq!([&set, &FOLLOW_FILE].map(|change| apply_change(change, &tuned, &file)), [None, None]);
        let edited_file = [("gain", 1.0), ("limit", 4.0)];
        let followed = apply_change(&FOLLOW_FILE, &tuned, &edited_file).unwrap();
        assert_eq!(followed.setup.parameters, create_values(&[("gain", 5.0), ("limit", 4.0)]));
        assert_eq!(apply_change(&FOLLOW_FILE, &followed, &edited_file), None);
        let rollback = ProgramChange::Rollback { is_to_file: true, retention: None };
        assert_eq!(apply_change(&rollback, &followed, &[]).unwrap().setup.parameters, create_values(&edited_file));
    }

    #[test]
    fn stating_a_default_is_an_edit_and_another_default_is_none() {
        let (set, file) = (create_set("limit", 4.0), [("limit", 9.0)]);
        let tuned = apply_change(&set, &ProgramArtifact::default(), &[]).unwrap();
        let followed = apply_change(&FOLLOW_FILE, &tuned, &file).unwrap();
        assert_eq!(followed.setup.parameters, create_values(&file));
        for present in [followed, ProgramArtifact::default()] {
            let tuned = apply_change(&set, &present, &file).unwrap();
            for default_limit in [9.0, 20.0] {
                assert_eq!(apply_with_default(&FOLLOW_FILE, &tuned, &file, default_limit).unwrap(), None);
            }
            assert_eq!(apply_change(&FOLLOW_FILE, &tuned, &[]).unwrap().setup, LoopSetup::default());
        }
    }

    #[test]
    fn a_set_without_a_history_survives_unedited_files() {
        let (file, setup) =
            ([("limit", 9.0)], LoopSetup { controller: None, parameters: create_values(&[("limit", 4.0)]) });
        let tuned = ProgramArtifact::default().create_successor(setup.clone(), None);
        let followed = apply_change(&FOLLOW_FILE, &tuned, &file).unwrap();
        assert_eq!(followed.setup, setup);
        assert_eq!(apply_with_default(&FOLLOW_FILE, &followed, &file, 20.0).unwrap(), None);
        assert_eq!(apply_change(&ROLLBACK, &followed, &file).unwrap().setup.parameters, create_values(&file));
    }

    #[test]
    fn a_deployed_controller_gets_the_defaults_that_the_file_states() {
        let (file, edited_file) = ([("gain", 2.0), ("limit", 9.0)], [("gain", 1.0), ("limit", 9.0)]);
        let deploy = ProgramChange::Deploy { file: [].into(), parameters: ParameterEdits::new(), retention: None };
        let deployed = apply_change(&deploy, &ProgramArtifact::from_file(create_values(&file[..1])), &file).unwrap();
        assert_eq!(deployed.setup.parameters, create_values(&file));
        assert_eq!(
            apply_change(&FOLLOW_FILE, &deployed, &edited_file).unwrap().setup.parameters,
            create_values(&edited_file)
        );
    }

    #[test]
    fn undoing_a_deployment_keeps_a_later_set_and_can_be_repeated() {
        let create_edits =
            |pairs: &[(&str, f64)]| pairs.iter().map(|&(name, value)| (name.into(), Some(value))).collect();
        let former = ProgramArtifact::from_file(create_values(&[("gain", 1.0)]));
        let parameters = create_edits(&[("gain", 2.0), ("limit", 3.0)]);
        let deploy = ProgramChange::Deploy { file: [].into(), parameters, retention: None };
        let deployed = apply_change(&deploy, &former, &[]).unwrap();
        let tuned = apply_change(&ProgramChange::Set(create_edits(&[("limit", 4.0)])), &deployed, &[]).unwrap();
        let undo = ProgramChange::Undo([(0, deployed)].into());
        let undone = apply_change(&undo, &tuned, &[]).unwrap();
        let parameters = create_values(&[("gain", 1.0), ("limit", 4.0)]);
        assert_eq!(undone.setup, LoopSetup { controller: None, parameters });
        assert_eq!([&undone, &former].map(|present| apply_change(&undo, present, &[])), [None, None]);
    }

    #[test]
    fn a_rollback_keeps_an_unconverted_state_only_if_the_deployment_has_kept_it() {
        let rollback = ProgramChange::Rollback { is_to_file: false, retention: None };
        assert!(apply_with_default(&rollback, &ProgramArtifact::default(), &[], 9.0).is_err());
        for (retention, expected) in [(None, Retention::Commands), (Some(Retention::Everything), Retention::Everything)]
        {
            let deploy = ProgramChange::Deploy { file: [].into(), parameters: ParameterEdits::new(), retention };
            let deployed = apply_change(&deploy, &ProgramArtifact::default(), &[]).unwrap();
            let returned = apply_change(&rollback, &deployed, &[]).unwrap();
            assert_eq!((returned.setup, returned.retention), (LoopSetup::default(), Some(expected)));
        }
    }
}
