//! Finds the compiled artifacts that a program's loops can switch to.

use std::ops::Deref;
use std::sync::Arc;
use std::thread::Thread;

use super::{DeployedController, Entries};
use crate::{ArtifactHash, LoopProfile, Program, ProgramArtifact, StepError};

/// The result of [`Program::find_loop_program`].
#[derive(Clone)]
pub enum LoopProgram<'a> {
    /// The loop has its configured controller and parameters.
    Configured(&'a Program),
    /// This program has the same parameters for every loop.
    Switched(Arc<Program>),
}

impl Deref for LoopProgram<'_> {
    type Target = Program;

    #[inline]
    fn deref(&self) -> &Program {
        match self {
            Self::Configured(program) => program,
            Self::Switched(program) => program,
        }
    }
}

impl Program {
    /// Returns the program with the controller and the parameters that `state` names, unless that artifact has not been added.
    /// Its profile, conditions, indicators and command ranges are those that hold for the loop.
    #[inline]
    pub fn find_loop_program(&self, loop_id: u32, state: &[u8]) -> Option<LoopProgram<'_>> {
        match self.law.find_program_hash(state) {
            Some(&hash) => self.find_program(loop_id, ArtifactHash(hash)),
            None => Some(LoopProgram::Configured(self)),
        }
    }

    /// As [`Self::find_loop_program`], for the [hash in a state](crate::commands::ProgramReference::hash).
    #[inline]
    pub fn find_program(&self, loop_id: u32, hash: ArtifactHash) -> Option<LoopProgram<'_>> {
        if self.get_profile(loop_id).program_hash == hash {
            return Some(LoopProgram::Configured(self));
        }
        self.table.entries.load().programs.get(&hash).cloned().map(LoopProgram::Switched)
    }

    /// Returns the artifact that this program executes in `loop_id`.
    pub fn get_artifact(&self, loop_id: u32) -> ProgramArtifact {
        self.variant.as_ref().map_or_else(|| self.create_configured_artifact(loop_id), |it| it.artifact.clone())
    }

    #[inline]
    pub(crate) fn get_shared_profile(&self, loop_id: u32) -> &Arc<LoopProfile> {
        self.variant.as_ref().map_or_else(|| self.law.profiles.get_profile(loop_id), |variant| &variant.profile)
    }

    /// Returns the error of every step if the controller does not take the parameters.
    #[inline]
    pub(super) fn find_refusal(&self) -> Option<StepError> {
        let reason = self.variant.as_ref()?.refusal.as_ref()?;
        Some(StepError::Panic { message: format!("it refuses the loop's parameters: {reason}") })
    }

    /// Returns this program without any added artifact. Clones otherwise share them, which the nodes of a simulation must not.
    #[must_use]
    pub fn without_artifacts(&self) -> Self {
        Self { table: Arc::default(), ..self.clone() }
    }

    /// True if the controller `hash` has been added.
    pub fn has_controller(&self, hash: ArtifactHash) -> bool {
        self.table.entries.load().controllers.contains_key(&hash)
    }

    /// Returns the added program `hash`.
    pub fn find_added_program(&self, hash: ArtifactHash) -> Option<Arc<Self>> {
        self.table.entries.load().programs.get(&hash).cloned()
    }

    /// Removes the added programs and controllers that `is_kept` rejects. A controller stays while a program has it.
    pub fn retain_artifacts(&self, mut is_kept: impl FnMut(ArtifactHash) -> bool) {
        let entries = self.table.entries.load_full();
        let hashes = entries.programs.keys().chain(entries.controllers.keys()).copied();
        let removed_hashes = Vec::from_iter(hashes.filter(|&hash| !is_kept(hash)));
        drop(entries);
        if removed_hashes.is_empty() {
            return self.table.free_retired_entries();
        }
        self.table.update_entries(|Entries { programs, controllers }| {
            removed_hashes.iter().for_each(|hash| _ = programs.remove(hash));
            let variants = programs.values().filter_map(|program| program.variant.as_ref());
            let used_hashes = Vec::from_iter(variants.filter_map(|variant| variant.artifact.setup.controller));
            controllers.retain(|hash, _| !removed_hashes.contains(hash) || used_hashes.contains(hash));
        });
    }

    pub(crate) fn visit_controllers(&self, visit: impl FnMut(&Arc<DeployedController>)) {
        self.table.entries.load().controllers.values().for_each(visit);
    }

    #[cold]
    pub(super) fn report_missing_artifact(&self) -> StepError {
        self.table.supplier.get().inspect(|thread| thread.unpark());
        StepError::MissingArtifact
    }

    /// Makes each step that fails with [`StepError::MissingArtifact`] unpark `thread`.
    pub fn set_artifact_supplier(&self, thread: Thread) {
        _ = self.table.supplier.set(thread);
    }
}
