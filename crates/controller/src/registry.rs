//! The controllers that a binary offers, by name.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use crate::{Controller, DescriptionError, NoisePlant, Plant, PlantSettings, Program};

type PlantFactory = dyn Fn(&PlantSettings) -> Box<dyn Plant> + Send + Sync;

/// A controller together with the plant that the testbed runs it against.
#[derive(Clone)]
pub struct Registration {
    /// The validated controller.
    pub program: Program,
    /// The values of `kind` that [`Plant::start_event`] accepts.
    pub event_kinds: Vec<String>,
    plant_factory: Arc<PlantFactory>,
    pub(crate) has_plant: bool,
}

impl Registration {
    pub(crate) fn new<P: Plant + 'static>(
        program: Program,
        create_plant: impl Fn(&PlantSettings) -> P + Send + Sync + 'static,
        event_kinds: Vec<String>,
    ) -> Self {
        Self {
            program,
            event_kinds,
            plant_factory: Arc::new(move |settings| Box::new(create_plant(settings))),
            has_plant: true,
        }
    }

    pub(crate) fn without_plant(program: Program) -> Self {
        Self { has_plant: false, ..Self::new(program, NoisePlant::new, Vec::new()) }
    }

    /// Creates the plant of one loop, with that loop's parameters.
    pub fn create_plant(&self, settings: &PlantSettings) -> Box<dyn Plant> {
        let mut plant = (self.plant_factory)(settings);
        plant.set_parameters(self.program.get_profile(settings.loop_id).parameter_set.get_values());
        plant
    }
}

impl fmt::Debug for Registration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Registration");
        fields.field("program", &self.program).field("event_kinds", &self.event_kinds).finish_non_exhaustive()
    }
}

/// Why a controller cannot be added to a [`Registry`] or found in it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    /// The controller's description is invalid.
    #[error(transparent)]
    Description(#[from] DescriptionError),
    /// Another controller has that name.
    #[error("controller \"{name}\" is registered twice")]
    DuplicateName {
        /// The name in question.
        name: String,
    },
    /// No controller has that name.
    #[error("unknown controller \"{name}\", expected one of: {}", known_names.join(", "))]
    UnknownName {
        /// The name in question.
        name: String,
        /// The registered names.
        known_names: Vec<String>,
    },
}

/// The controllers that scenarios and configurations can select.
#[derive(Clone, Debug, Default)]
pub struct Registry {
    registrations: BTreeMap<String, Registration>,
    /// Only a fingerprint selects these.
    other_versions: Vec<Registration>,
}

fn copy_names(names: &[&str]) -> Vec<String> {
    names.iter().map(|&name| name.to_owned()).collect()
}

impl Registry {
    /// Adds `controller` under the name in its description. `create_plant` is called once per loop.
    pub fn register<P: Plant + 'static>(
        &mut self,
        controller: impl Controller,
        create_plant: impl Fn(&PlantSettings) -> P + Send + Sync + 'static,
        event_kinds: &[&str],
    ) -> Result<(), RegistryError> {
        self.insert(Registration::new(Program::new(controller)?, create_plant, copy_names(event_kinds)))
    }

    /// Like [`register`](Self::register), but nodes execute the steps on their workers. See [`Program::with_isolation`].
    pub fn register_trusted<P: Plant + 'static>(
        &mut self,
        controller: impl Controller,
        create_plant: impl Fn(&PlantSettings) -> P + Send + Sync + 'static,
        event_kinds: &[&str],
    ) -> Result<(), RegistryError> {
        let program = Program::new(controller)?.with_isolation(false);
        self.insert(Registration::new(program, create_plant, copy_names(event_kinds)))
    }

    /// Adds `registration`, for example one from [`Registration::load_library`], under the name in its description.
    pub fn insert(&mut self, registration: Registration) -> Result<(), RegistryError> {
        let name = registration.program.get_description().name.clone();
        if self.registrations.contains_key(&name) {
            return Err(RegistryError::DuplicateName { name });
        }
        self.registrations.insert(name, registration);
        Ok(())
    }

    /// Returns a registry in which a name selects only the first of `libraries` that has it. A fingerprint also selects the
    /// others, and the controllers of `self`.
    #[must_use]
    pub fn with_libraries(&self, libraries: Vec<Registration>) -> Self {
        let named = libraries.iter().rev().map(|it| (it.program.get_description().name.clone(), it.clone()));
        let former = self.registrations.values().chain(&self.other_versions).cloned();
        Self { registrations: named.collect(), other_versions: libraries.into_iter().chain(former).collect() }
    }

    /// Returns the controller with `fingerprint`.
    pub fn find_version(&self, fingerprint: u64) -> Option<&Registration> {
        self.registrations.values().chain(&self.other_versions).find(|it| it.program.get_fingerprint() == fingerprint)
    }

    /// Returns the controller `name` with `fingerprint`, or else the one that this name selects.
    pub fn get_version(&self, name: &str, fingerprint: u64) -> Result<&Registration, RegistryError> {
        let mut versions = self.other_versions.iter().filter(|it| it.program.get_description().name == name);
        versions.find(|it| it.program.get_fingerprint() == fingerprint).map_or_else(|| self.get(name), Ok)
    }

    /// Returns the controller whose description has `name`.
    pub fn get(&self, name: &str) -> Result<&Registration, RegistryError> {
        self.registrations.get(name).ok_or_else(|| RegistryError::UnknownName {
            name: name.to_owned(),
            known_names: self.get_names().map(str::to_owned).collect(),
        })
    }

    /// Returns the variant of controller `name` for a grid's nominal frequency, which is registered under a name such
    /// as `NAME-50hz`. A scenario with a trace selects it.
    pub fn find_frequency_variant(&self, name: &str, nominal_frequency_hz: f64) -> Option<&Registration> {
        self.registrations.get(&format!("{name}-{nominal_frequency_hz}hz"))
    }

    /// Returns the registered names in alphabetical order.
    pub fn get_names(&self) -> impl Iterator<Item = &str> {
        self.registrations.keys().map(String::as_str)
    }
}
