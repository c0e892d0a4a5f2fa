//! Refuses a conversion that would discard the values of a `set`, or skip `adapt_state`.
//! The conversion itself has no artifact, so it cannot know the values.

use quorumloop_controller::commands::ProgramOrigin;
use quorumloop_controller::{ProgramArtifact, Retention, list_changed_parameters};
use quorumloop_engine::{Cluster, Predecessor};
use quorumloop_wire::{Certificate, LoopId};
use std::path::Path;

/// Has a file for each artifact, in a backup, in a replica's data directory, and beside a restored configuration.
pub const ARTIFACT_DIRECTORY_NAME: &str = "artifacts";

/// A state of an earlier checkpoint version names no program.
pub const FIRST_VERSION_WITH_PROGRAMS: u32 = 5;

/// Returns why the replica must not start with `converted`, which is the conversion of the state in `certificate`, if that gives
/// `loop_id` other parameters than it may. Without the artifact, that decision is left to the other replicas.
pub(crate) fn describe_discarded_parameters(
    (cluster, predecessors): (&Cluster, &[Predecessor]),
    (loop_id, certificate): (LoopId, &[u8]),
    converted: &[u8],
    data_directory: &Path,
) -> Option<String> {
    let (certificate, program) = (Certificate::parse(certificate).ok()?, &cluster.program);
    let Predecessor { layout, retention } =
        predecessors.iter().find(|it| it.layout.is_certificate_of(loop_id, &certificate))?;
    if layout.version < FIRST_VERSION_WITH_PROGRAMS {
        return None;
    }
    let stored = layout.controller.revision?.find_stored_program(certificate.state)?;
    if program.get_command_state(converted).program == stored {
        return None;
    }
    let read_artifact = || match stored.hash == Default::default() {
        true => Some(ProgramArtifact::default()),
        false => {
            let path = data_directory.join(ARTIFACT_DIRECTORY_NAME).join(stored.hash.to_string());
            ProgramArtifact::decode(&std::fs::read(path).ok()?)
        }
    };
    let name = cluster.get_loop_name(loop_id);
    match (stored.origin, retention) {
        (ProgramOrigin::Controller(_), Some(Retention::Commands)) => {
            let names = read_artifact()?.list_overridden_names().join(", ");
            (!names.is_empty()).then(|| {
                format!(
                    "{name} would keep its commands, and lose its values of {names} with its deployed controller. If the other \
                     replicas run with this configuration, move the file away, and this one takes the state of its peers. Otherwise \
                     name the deployed file as controller_library, or restore the former settings, and run `quorumloop apply` again"
                )
            })
        }
        // No `apply` has checked an edit of generation 0.
        (ProgramOrigin::File, None) if cluster.generation == 0 && program.has_state_adapter() => {
            let defaults = &program.list_defaults();
            let former_defaults = (layout.controller == program.get_identity()).then_some(defaults);
            let values = &program.create_configured_artifact(loop_id).setup.parameters;
            let names =
                list_changed_parameters((&read_artifact()?.setup.parameters, former_defaults), (values, defaults));
            (!names.is_empty()).then(|| {
                format!(
                    "{name} would get other values of {} together with another controller or period, and the controller adapts \
                     its state to those only while the loops run. Start the nodes with the former values, and then edit them and \
                     run `quorumloop apply`",
                    names.join(", ")
                )
            })
        }
        _ => None,
    }
}
