//! The artifact that names a loop's controller and parameters. `set`, `deploy` and `rollback` each create one.
//!
//! ```text
//! artifact = "quorumloop-program-1\n" + ProgramArtifact in the format of postcard
//! ```

use serde::{Deserialize, Serialize};

use crate::{ArtifactHash, PARAMETER_COUNT_MAX, ParameterValues, Retention};

/// The first bytes of a [`ProgramArtifact`].
pub const PROGRAM_MAGIC: &[u8] = b"quorumloop-program-1\n";

/// A controller and its parameters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoopSetup {
    /// The artifact that is the file of a module or a shared library. `None` is the configured controller.
    pub controller: Option<ArtifactHash>,
    /// Any other parameter has the controller's default.
    pub parameters: ParameterValues,
}

/// What a loop executes, and what a later change needs to know about its past.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProgramArtifact {
    /// What the loop executes.
    pub setup: LoopSetup,
    /// What it executed before, and a rollback returns to. A switch fails unless the loop has this controller.
    pub previous: Option<LoopSetup>,
    /// The values, other than defaults, of the last configuration file that the loop has followed. They show what a later file edits.
    pub file_parameters: ParameterValues,
    /// What the switch keeps if the new controller does not convert the state. With `None`, the switch then fails.
    pub retention: Option<Retention>,
}

impl ProgramArtifact {
    /// Returns the program of an initial state. `parameters` are the configured values that are no defaults.
    pub fn from_file(parameters: ParameterValues) -> Self {
        Self {
            file_parameters: parameters.clone(),
            setup: LoopSetup { controller: None, parameters },
            ..Self::default()
        }
    }

    /// Returns the artifact that switches a loop from this one to `setup`.
    pub fn create_successor(&self, setup: LoopSetup, retention: Option<Retention>) -> Self {
        Self { setup, previous: Some(self.setup.clone()), file_parameters: self.file_parameters.clone(), retention }
    }

    /// True if the switch to it changes the controller.
    pub fn changes_controller(&self) -> bool {
        self.previous.as_ref().and_then(|previous| previous.controller) != self.setup.controller
    }

    /// Lists the artifacts of its controller and of the one that a rollback needs.
    pub fn list_controllers(&self) -> impl Iterator<Item = ArtifactHash> + use<> {
        self.setup.controller.into_iter().chain(self.previous.as_ref().and_then(|previous| previous.controller))
    }

    /// Returns its name. That of the default artifact is the default hash, which nobody has to store or fetch.
    pub fn compute_hash(&self) -> ArtifactHash {
        if *self == Self::default() { ArtifactHash::default() } else { ArtifactHash::compute(&self.encode()) }
    }

    /// Returns its bytes.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, PROGRAM_MAGIC.to_vec()).expect("a vector takes any size")
    }

    /// Returns `None` unless `bytes` are a result of [`Self::encode`], with no more values than a controller can have.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let artifact: Self = postcard::from_bytes(bytes.strip_prefix(PROGRAM_MAGIC)?).ok()?;
        let setups = [&artifact.setup].into_iter().chain(&artifact.previous);
        let mut tables = setups.map(|setup| &setup.parameters).chain([&artifact.file_parameters]);
        let is_valid =
            |table: &ParameterValues| table.len() <= PARAMETER_COUNT_MAX && table.values().all(|it| it.is_finite());
        (tables.all(is_valid) && artifact.encode() == bytes).then_some(artifact.clone())
    }
}
