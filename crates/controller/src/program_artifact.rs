//! The artifact that names a loop's controller and parameters. `set`, `deploy` and `rollback` each create one.
//!
//! ```text
//! artifact = "quorumloop-program-1\n" + ProgramArtifact in the format of postcard
//!          | "quorumloop-program-2\n" + the same + ProgramHistory in that format
//! ```

use serde::{Deserialize, Serialize};

use crate::{ArtifactHash, PARAMETER_COUNT_MAX, Parameter, ParameterValues, Retention};

/// The first bytes of a [`ProgramArtifact`].
pub const PROGRAM_MAGIC: &[u8] = b"quorumloop-program-";
const VERSION_WITHOUT_HISTORY: &[u8] = b"1\n";
const VERSION_WITH_HISTORY: &[u8] = b"2\n";

/// A controller and its parameters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoopSetup {
    /// The artifact that is the file of a module or a shared library. `None` is the configured controller.
    pub controller: Option<ArtifactHash>,
    /// Any other parameter has the controller's default.
    pub parameters: ParameterValues,
}

/// What a rollback undoes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastChange {
    /// UTC in nanoseconds since 1970, which is equal for the loops of one command. It is 0 for an artifact without a history.
    pub issued_at: i64,
    /// What the loop executed before.
    pub former_setup: LoopSetup,
    /// That of its switch.
    pub retention: Option<Retention>,
}

/// What later commands and controllers need to know about a loop's past.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProgramHistory {
    /// It is older than the switch to this artifact if that has changed no value.
    pub last_change: Option<LastChange>,
    /// The values that the file states although they equal their defaults. With `None`, they are unknown, and
    /// [`ProgramArtifact::file_parameters`] lacks them.
    pub stated_defaults: Option<ParameterValues>,
}

/// What a loop executes, and what a later change needs to know about its past.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProgramArtifact {
    /// What the loop executes.
    pub setup: LoopSetup,
    /// What it executed before. A switch fails unless the loop has this controller.
    pub previous: Option<LoopSetup>,
    /// The values of the last configuration file that the loop has followed. They show what a later file edits.
    pub file_parameters: ParameterValues,
    /// What the switch keeps if the new controller does not convert the state. With `None`, the switch then fails.
    pub retention: Option<Retention>,
    /// The program of an initial state has none, because stored states name its hash.
    #[serde(skip)]
    pub history: Option<ProgramHistory>,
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
        let (previous, file_parameters) = (Some(self.setup.clone()), self.file_parameters.clone());
        Self { setup, previous, file_parameters, retention, history: None }
    }

    /// Makes the switch from `former` to this artifact the change that a rollback undoes.
    #[must_use]
    pub fn record_change(self, former: &Self, issued_at: i64) -> Self {
        let last_change = Some(LastChange { issued_at, former_setup: former.setup.clone(), retention: self.retention });
        Self {
            history: Some(ProgramHistory { last_change, stated_defaults: former.find_stated_defaults().cloned() }),
            ..self
        }
    }

    /// Returns what a rollback undoes.
    pub fn find_last_change(&self) -> Option<LastChange> {
        let change = match &self.history {
            Some(history) => history.last_change.clone()?,
            None => LastChange { issued_at: 0, former_setup: self.previous.clone()?, retention: self.retention },
        };
        (change.former_setup != self.setup).then_some(change)
    }

    /// See [`ProgramHistory::stated_defaults`].
    pub fn find_stated_defaults(&self) -> Option<&ParameterValues> {
        self.history.as_ref()?.stated_defaults.as_ref()
    }

    /// True if [`Self::file_parameters`] also has the stated values that equal their defaults.
    pub fn has_stated_defaults(&self) -> bool {
        self.find_stated_defaults().is_some()
    }

    /// Returns the values for a controller that declares `parameters`. The configured controller can have been replaced by one
    /// without a parameter that the former file has stated at its default, which no operator has tuned. Any other unknown name
    /// stays and is refused, because it may be a limit.
    pub fn select_values(&self, parameters: &[Parameter]) -> ParameterValues {
        let mut values = self.setup.parameters.clone();
        if let Some(stated_defaults) = self.find_stated_defaults().filter(|_| self.setup.controller.is_none()) {
            let is_declared = |name: &String| parameters.iter().any(|parameter| parameter.name == *name);
            values.retain(|name, value| is_declared(name) || stated_defaults.get(name) != Some(value));
        }
        values
    }

    /// True if the switch to it changes the controller.
    pub fn changes_controller(&self) -> bool {
        self.previous.as_ref().and_then(|previous| previous.controller) != self.setup.controller
    }

    /// Lists the artifacts of its controller and of the one that a rollback needs.
    pub fn list_controllers(&self) -> impl Iterator<Item = ArtifactHash> + use<> {
        self.setup
            .controller
            .into_iter()
            .chain(self.find_last_change().and_then(|change| change.former_setup.controller))
    }

    /// Returns its name. That of the default artifact is the default hash, which nobody has to store or fetch.
    pub fn compute_hash(&self) -> ArtifactHash {
        if *self == Self::default() { ArtifactHash::default() } else { ArtifactHash::compute(&self.encode()) }
    }

    /// Returns its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let result = match &self.history {
            None => postcard::to_extend(self, [PROGRAM_MAGIC, VERSION_WITHOUT_HISTORY].concat()),
            Some(history) => postcard::to_extend(&(self, history), [PROGRAM_MAGIC, VERSION_WITH_HISTORY].concat()),
        };
        result.expect("a vector takes any size")
    }

    /// Returns `None` unless `bytes` are a result of [`Self::encode`], with no more values than a controller can have.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (version, body) = bytes.strip_prefix(PROGRAM_MAGIC)?.split_at_checked(VERSION_WITH_HISTORY.len())?;
        let (mut artifact, rest) = postcard::take_from_bytes::<Self>(body).ok()?;
        if version == VERSION_WITH_HISTORY {
            artifact.history = Some(postcard::from_bytes(rest).ok()?);
        }
        let last_change = artifact.history.as_ref().and_then(|history| history.last_change.as_ref());
        let setups =
            [&artifact.setup].into_iter().chain(&artifact.previous).chain(last_change.map(|it| &it.former_setup));
        let mut tables = setups
            .map(|setup| &setup.parameters)
            .chain([&artifact.file_parameters])
            .chain(artifact.find_stated_defaults());
        let is_valid =
            |table: &ParameterValues| table.len() <= PARAMETER_COUNT_MAX && table.values().all(|it| it.is_finite());
        (tables.all(is_valid) && artifact.encode() == bytes).then_some(artifact.clone())
    }
}
