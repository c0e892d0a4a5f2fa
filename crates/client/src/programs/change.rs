//! What an operator asks of a loop's program, and the artifact that follows from it.

use anyhow::{Context, Result, ensure};
use quorumloop_controller::{ArtifactHash, LoopSetup, ParameterValues, ProgramArtifact, Retention};
use quorumloop_wire::LoopId;
use std::collections::BTreeMap;
use std::sync::Arc;

/// New values by name. `None` is the controller's default.
pub type ParameterEdits = BTreeMap<String, Option<f64>>;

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
    /// Takes the values that the configuration has edited since the loop last followed a file. `apply` ends with it.
    FollowFile,
}

fn edit_parameters(parameters: &ParameterValues, edits: &ParameterEdits) -> ParameterValues {
    let kept =
        parameters.iter().filter(|(name, _)| !edits.contains_key(*name)).map(|(name, &value)| (name.clone(), value));
    // Equal sets must have equal hashes, so -0.0 becomes 0.0.
    kept.chain(edits.iter().filter_map(|(name, &value)| Some((name.clone(), value? + 0.0)))).collect()
}

/// Returns the edits that turn `former` into `present`.
pub(super) fn list_edits(former: &ParameterValues, present: &ParameterValues) -> ParameterEdits {
    let names = former.keys().chain(present.keys()).filter(|&name| former.get(name) != present.get(name));
    names.map(|name| (name.clone(), present.get(name).copied())).collect()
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

    /// Returns the successor of `present`, or `None` if that already is what this change asks for. `configured` has the loop's values
    /// in the configuration that are no defaults, and `stated_defaults` the others that the file states. `file_hash` is that of a deployed file.
    pub(super) fn create_artifact(
        &self,
        (loop_id, present): (LoopId, &ProgramArtifact),
        [configured, stated_defaults]: [&ParameterValues; 2],
        file_hash: Option<ArtifactHash>,
    ) -> Result<Option<ProgramArtifact>> {
        let edit_setup = |controller, edits: &ParameterEdits| LoopSetup {
            controller,
            parameters: edit_parameters(&present.setup.parameters, edits),
        };
        // A deployed controller can have other defaults, so it gets each value that the file states.
        let find_stated_default = |name: &String| Some((name.clone(), Some(*stated_defaults.get(name)?)));
        let mut artifact = match self {
            Self::Set(edits) => present.create_successor(edit_setup(present.setup.controller, edits), None),
            Self::Deploy { parameters, retention, .. } => {
                let is_default = |name: &&String| {
                    present.setup.controller.is_none() && !present.setup.parameters.contains_key(*name)
                };
                let edits =
                    stated_defaults.keys().filter(is_default).filter_map(find_stated_default).chain(parameters.clone());
                present.create_successor(edit_setup(file_hash, &edits.collect()), *retention)
            }
            Self::Rollback { is_to_file, retention } => {
                let setup = match is_to_file {
                    true => LoopSetup { controller: None, parameters: present.file_parameters.clone() },
                    false => present.previous.clone().context("the loop has had no change to roll back")?,
                };
                // The operator has declared that both controllers mean the same by the state.
                let is_undone =
                    present.previous.as_ref().is_some_and(|previous| previous.controller == setup.controller);
                let declared = present.retention.filter(|&retention| is_undone && retention == Retention::Everything);
                present.create_successor(setup, retention.or(declared).or(Some(Retention::Commands)))
            }
            Self::Undo(switches) => match switches.get(&loop_id).and_then(|switch| undo_switch(present, switch)) {
                Some(artifact) => artifact,
                None => return Ok(None),
            },
            Self::FollowFile => {
                let mut edits = list_edits(&present.file_parameters, configured);
                let stated =
                    edits.keys().filter(|_| present.setup.controller.is_some()).filter_map(find_stated_default);
                edits.extend(Vec::from_iter(stated));
                let setup = edit_setup(present.setup.controller, &edits);
                ProgramArtifact { file_parameters: configured.clone(), ..present.create_successor(setup, None) }
            }
        };
        artifact.retention = artifact.retention.filter(|_| artifact.changes_controller());
        let is_changed = (&artifact.setup, &artifact.file_parameters) != (&present.setup, &present.file_parameters);
        Ok(is_changed.then_some(artifact))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_values(pairs: &[(&str, f64)]) -> ParameterValues {
        pairs.iter().map(|&(name, value)| (name.into(), value)).collect()
    }

    fn apply_change(
        change: &ProgramChange,
        present: &ProgramArtifact,
        configured: &[(&str, f64)],
    ) -> Option<ProgramArtifact> {
        change
            .create_artifact(
                (0, present),
                [&create_values(configured), &ParameterValues::new()],
                Some(ArtifactHash([7; 32])),
            )
            .unwrap()
    }

    #[test]
    fn an_edit_of_the_file_replaces_only_the_values_that_it_changes() {
        let file = [("gain", 1.0), ("limit", 2.0), ("rating", 3.0)];
        let set = ProgramChange::Set([("gain".into(), Some(5.0)), ("limit".into(), Some(6.0))].into());
        let tuned = apply_change(&set, &ProgramArtifact::from_file(create_values(&file)), &file).unwrap();
        assert_eq!([&set, &ProgramChange::FollowFile].map(|change| apply_change(change, &tuned, &file)), [None, None]);
        let edited_file = [("gain", 1.0), ("limit", 4.0)];
        let followed = apply_change(&ProgramChange::FollowFile, &tuned, &edited_file).unwrap();
        assert_eq!(followed.setup.parameters, create_values(&[("gain", 5.0), ("limit", 4.0)]));
        assert_eq!(apply_change(&ProgramChange::FollowFile, &followed, &edited_file), None);
        let rollback = ProgramChange::Rollback { is_to_file: true, retention: None };
        assert_eq!(apply_change(&rollback, &followed, &[]).unwrap().setup.parameters, create_values(&edited_file));
    }

    #[test]
    fn a_deployed_controller_gets_the_defaults_that_the_file_states() {
        let (file, stated_defaults) = (create_values(&[("gain", 2.0)]), create_values(&[("limit", 9.0)]));
        let deploy = ProgramChange::Deploy { file: [].into(), parameters: ParameterEdits::new(), retention: None };
        let present = ProgramArtifact::from_file(file.clone());
        let deployed = deploy.create_artifact((0, &present), [&file, &stated_defaults], Some(ArtifactHash([7; 32])));
        let deployed = deployed.unwrap().unwrap();
        assert_eq!(deployed.setup.parameters, create_values(&[("gain", 2.0), ("limit", 9.0)]));
        let edited_file = create_values(&[("gain", 1.0), ("limit", 9.0)]);
        let followed =
            ProgramChange::FollowFile.create_artifact((0, &deployed), [&ParameterValues::new(), &edited_file], None);
        assert_eq!(followed.unwrap().unwrap().setup.parameters, edited_file);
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
        assert!(
            rollback.create_artifact((0, &ProgramArtifact::default()), [&ParameterValues::new(); 2], None).is_err()
        );
        for (retention, expected) in [(None, Retention::Commands), (Some(Retention::Everything), Retention::Everything)]
        {
            let deploy = ProgramChange::Deploy { file: [].into(), parameters: ParameterEdits::new(), retention };
            let deployed = apply_change(&deploy, &ProgramArtifact::default(), &[]).unwrap();
            let returned = apply_change(&rollback, &deployed, &[]).unwrap();
            assert_eq!((returned.setup, returned.retention), (LoopSetup::default(), Some(expected)));
        }
    }
}
