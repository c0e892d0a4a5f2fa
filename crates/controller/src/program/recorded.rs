//! The programs that a recording keeps, so that its reader can execute the steps of loops that have switched.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ArtifactHash, Program, ProgramArtifact, Registry};

/// A [`ProgramArtifact`], and what identifies its controller. It has no code.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordedProgram {
    #[serde(with = "hex")]
    artifact: Vec<u8>,
    #[serde(with = "hex")]
    controller_fingerprint: [u8; 8],
}

impl RecordedProgram {
    /// `controller` is the one that executes `artifact`.
    pub fn new(artifact: &ProgramArtifact, controller: &Program) -> Self {
        Self { artifact: artifact.encode(), controller_fingerprint: controller.get_fingerprint().to_be_bytes() }
    }
}

impl Program {
    /// Lists the hashes of the added programs.
    pub fn list_added_hashes(&self) -> Vec<ArtifactHash> {
        self.table.entries.load().programs.keys().copied().collect()
    }

    /// Adds those of `programs` that are valid and whose controllers `registry` has. Returns the other controllers.
    pub fn add_recorded_programs<'a>(
        &self,
        programs: impl IntoIterator<Item = &'a RecordedProgram>,
        registry: &Registry,
    ) -> BTreeSet<ArtifactHash> {
        let (mut compiled, mut missing_hashes) = (Vec::new(), BTreeSet::new());
        for recorded in programs {
            let Some(artifact) = ProgramArtifact::decode(&recorded.artifact) else { continue };
            if let Some(hash) = artifact.setup.controller
                && !missing_hashes.contains(&hash)
                && !self.table.entries.load().controllers.contains_key(&hash)
            {
                let registration = registry.find_version(u64::from_be_bytes(recorded.controller_fingerprint));
                if registration.is_none_or(|registration| self.add_controller(hash, &registration.program, 0).is_err())
                {
                    missing_hashes.insert(hash);
                }
            }
            compiled.extend(self.compile_program(&artifact));
        }
        self.insert_programs(compiled);
        missing_hashes
    }
}
