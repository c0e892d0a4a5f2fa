//! The kinds of artifacts. The first bytes of an artifact give its kind.

use anyhow::{Context, Result, bail, ensure};
use quorumloop_configuration::operators::{Operator, Permission};
use quorumloop_controller::commands::{SCHEDULE_MAGIC, Schedule};
use quorumloop_controller::{ArtifactHash, LIBRARY_MAGIC, MODULE_MAGIC, PROGRAM_MAGIC, Program, ProgramArtifact};
use std::sync::Arc;

/// An artifact that has been checked against the controller, in the form in which the workers use it.
#[derive(Clone)]
pub(crate) enum Artifact {
    Schedule(Arc<Schedule>),
    /// The node's [`Program`] holds it.
    Controller,
    Program(Arc<Program>),
}

/// What the bytes of an artifact are, before any code of it has run.
pub(super) enum Kind {
    Schedule,
    Module,
    Library,
    Program(Box<ProgramArtifact>),
}

impl Kind {
    pub fn detect_kind(bytes: &[u8]) -> Result<Self> {
        Ok(match bytes {
            _ if bytes.starts_with(SCHEDULE_MAGIC) => Self::Schedule,
            _ if bytes.starts_with(MODULE_MAGIC) => Self::Module,
            _ if bytes.starts_with(LIBRARY_MAGIC) => Self::Library,
            _ if bytes.starts_with(PROGRAM_MAGIC) => {
                Self::Program(ProgramArtifact::decode(bytes).context("the artifact is a malformed program")?.into())
            }
            _ => bail!("the artifact is of no known kind"),
        })
    }

    /// Fails unless `operator` may upload it.
    pub fn check_permission(&self, operator: &Operator) -> Result<()> {
        let permission = match self {
            Self::Schedule => Permission::Schedule,
            Self::Module | Self::Library => Permission::Deploy,
            Self::Program(artifact) => get_program_permission(artifact),
        };
        operator.check_permission(permission, None)?;
        ensure!(
            !matches!(self, Self::Library) || operator.sites.is_none(),
            "the key {} is limited to some sites, so it may deploy only a module: a C library runs with all rights of a replica",
            operator.name
        );
        Ok(())
    }
}

/// Returns what a key needs to switch a loop to `artifact`.
pub(crate) fn get_program_permission(artifact: &ProgramArtifact) -> Permission {
    // The controller that a rollback would return to is also a choice of code.
    let rollback_controller = artifact.find_last_change().map(|change| change.former_setup.controller);
    let names_other_controller = rollback_controller.is_some_and(|it| it != artifact.setup.controller);
    if artifact.changes_controller() || names_other_controller { Permission::Deploy } else { Permission::Set }
}

/// Lists the artifacts that must be kept with the artifact `bytes`. These have no dependencies of their own.
pub fn list_dependencies(bytes: &[u8]) -> Vec<ArtifactHash> {
    ProgramArtifact::decode(bytes).iter().flat_map(ProgramArtifact::list_controllers).collect()
}
