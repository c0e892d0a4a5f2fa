//! Refuses a conversion that would discard the values of a `set`. The conversion itself has no artifact, so it cannot know them.

use quorumloop_controller::commands::ProgramOrigin;
use quorumloop_controller::{ProgramArtifact, Retention};
use quorumloop_engine::{Cluster, Predecessor};
use quorumloop_wire::{Certificate, LoopId};
use std::path::Path;

/// Has a file for each artifact, in a backup, in a replica's data directory, and beside a restored configuration.
pub const ARTIFACT_DIRECTORY_NAME: &str = "artifacts";

/// A state of an earlier checkpoint version names no program.
pub const FIRST_VERSION_WITH_PROGRAMS: u32 = 5;

/// Returns why the replica must not start with `converted`, which is the conversion of the state in `certificate`, if that keeps
/// the commands of `loop_id` without its parameters. Without the artifact, that decision is left to the other replicas.
pub(crate) fn describe_discarded_parameters(
    (cluster, predecessors): (&Cluster, &[Predecessor]),
    (loop_id, certificate): (LoopId, &[u8]),
    converted: &[u8],
    data_directory: &Path,
) -> Option<String> {
    let certificate = Certificate::parse(certificate).ok()?;
    let Predecessor { layout, retention } =
        predecessors.iter().find(|it| it.layout.is_certificate_of(loop_id, &certificate))?;
    if *retention != Some(Retention::Commands) || layout.version < FIRST_VERSION_WITH_PROGRAMS {
        return None;
    }
    let stored = layout.controller.revision?.find_stored_program(certificate.state)?;
    let is_kept = cluster.program.get_command_state(converted).program == stored;
    if is_kept || !matches!(stored.origin, ProgramOrigin::Controller(_)) {
        return None;
    }
    let bytes = std::fs::read(data_directory.join(ARTIFACT_DIRECTORY_NAME).join(stored.hash.to_string())).ok()?;
    let names = ProgramArtifact::decode(&bytes)?.list_overridden_names();
    (!names.is_empty()).then(|| {
        format!(
            "{} would keep its commands, and lose its values of {} with its deployed controller. If the other replicas run with \
             this configuration, move the file away, and this one takes the state of its peers. Otherwise name the deployed file \
             as controller_library, or restore the former settings, and run `quorumloop apply` again",
            cluster.get_loop_name(loop_id),
            names.join(", ")
        )
    })
}
