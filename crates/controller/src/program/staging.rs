//! Checks a controller or a set of parameters against the configured controller, and adds it to what the loops can switch to.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::loop_checks::keeps_parameters;
use super::{DeployedController, Variant};
use crate::control_law::ControlLaw;
use crate::parameters::insert_parameters;
use crate::{
    ArtifactHash, LoopProfile, ParameterError, ParameterSet, ProfileBuilder, Program, ProgramArtifact, ValueName,
};

/// Why a running loop cannot switch to a controller or to parameters.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SwitchError {
    /// Device nodes or stored commands depend on what differs.
    #[error("it has other {0} than the configured controller. That needs `controller_library` and `quorumloop apply`")]
    Interface(&'static str),
    /// The controller has dropped or renumbered this name.
    #[error(
        "the configured controller names {signal} = {value} `{name}`, and it does not. That needs `controller_library` and \
         `quorumloop apply`",
        signal = .0.signal, value = .0.value, name = .0.name
    )]
    ValueName(ValueName),
    /// The controller's own state does not fit.
    #[error(
        "its state has {size} bytes, and a running loop has room for {capacity}. A larger one needs `controller_library` and \
         `quorumloop apply`"
    )]
    StateSize {
        /// Of the new controller's state.
        size: usize,
        /// The configured controller's size, with the spare bytes.
        capacity: usize,
    },
    /// The text names the parameters.
    #[error("{0}")]
    Parameters(String),
    /// The program names a controller that has not been added.
    #[error("the controller {0:.12} is missing")]
    MissingController(ArtifactHash),
    /// The controller's processes or instances cannot be created on this host.
    #[error("cannot prepare its steps: {0}")]
    Host(String),
    /// The controller has no initial state for a loop, or its conversion would disturb the node.
    #[error("{0}")]
    Conversion(String),
}

impl Program {
    /// Fails unless the loops of this program can switch to `controller`, as far as the declarations show.
    pub fn check_successor(&self, controller: &Self) -> Result<(), SwitchError> {
        let (old, new) = (&*self.law, &*controller.law);
        let [old_fields, new_fields] = [old, new].map(|law| law.description.command_fields.iter().map(|it| &it.name));
        // Empty ranges are equal whatever their bounds.
        let [old_ranges, new_ranges] =
            [old, new].map(|law| law.trip_ranges.iter().map(|range| range.as_ref().filter(|range| !range.is_empty())));
        let differences = [
            ("channels", old.description.channels != new.description.channels),
            ("sources", old.description.sources != new.description.sources),
            ("safe setpoints", old.safe_values != new.safe_values && old.safe_values.len() == new.safe_values.len()),
            ("setpoints", old.description.setpoints != new.description.setpoints),
            ("command fields", !old_fields.eq(new_fields)),
            ("trip ranges", !old_ranges.eq(new_ranges)),
            ("trip setpoints", old.trip_setpoints != new.trip_setpoints),
            ("unknown-state setpoints", old.unknown_state_setpoints != new.unknown_state_setpoints),
        ];
        if let Some((name, _)) = differences.into_iter().find(|&(_, differs)| differs) {
            return Err(SwitchError::Interface(name));
        }
        let (size, capacity) = (new.controller_size, old.get_controller_capacity());
        if size > capacity {
            return Err(SwitchError::StateSize { size, capacity });
        }
        Ok(())
    }

    /// Fails if a value name means something else to `controller`. Commands, gateways and reports use this controller's names.
    /// It is no part of [`Self::check_successor`], which a controller that a state already names must pass.
    pub fn check_value_names(&self, controller: &Self) -> Result<(), SwitchError> {
        let conflict = self.get_value_names().find_conflict(controller.get_value_names());
        conflict.map_or(Ok(()), |name| Err(SwitchError::ValueName(name.clone())))
    }

    /// Lets programs name `controller`, whose file is the artifact `hash`. It prepares the steps of `worker_count` workers, for
    /// which a native controller forks.
    pub fn add_controller(
        &self,
        hash: ArtifactHash,
        controller: &Self,
        worker_count: usize,
    ) -> Result<(), SwitchError> {
        self.check_successor(controller)?;
        let program = controller.with_offsets(self.get_period_ns(), self.law.get_offsets());
        // Actuator nodes keep calling the configured controller.
        if !self.has_same_safe_setpoints(&program) {
            return Err(SwitchError::Interface("safe setpoints in a missed period"));
        }
        let start_runners = || {
            program.start_zygote()?;
            program.prepare_switches(worker_count)?;
            (0..worker_count).map(|_| program.create_runner()).collect::<std::io::Result<_>>()
        };
        let runners = start_runners().map_err(|error| SwitchError::Host(error.to_string()))?;
        let controller = Arc::new(DeployedController { program, runners });
        self.table.update_entries(|entries| _ = entries.controllers.entry(hash).or_insert(controller));
        Ok(())
    }

    /// Returns this controller for the states of another, whose law has `offsets`.
    pub(crate) fn with_offsets(&self, period_ns: i64, [time_offset, program_offset, state_size]: [usize; 3]) -> Self {
        let program = ProfileBuilder::new(self, period_ns).build_program().with_period(period_ns);
        program.with_law(ControlLaw { time_offset, program_offset, state_size, ..ControlLaw::clone(&program.law) })
    }

    /// Lets states and commands name `artifact`, whose controller must have been added. Returns the program that it describes.
    pub fn add_program(&self, artifact: &ProgramArtifact) -> Result<Arc<Self>, SwitchError> {
        let program = self.compile_program(artifact)?;
        program.check_parameters()?;
        self.insert_programs([program.clone()]);
        Ok(program)
    }

    /// As [`Self::add_program`], for an artifact that a state already names. If the controller refuses its parameters, each step
    /// fails alike on all replicas, so that the loop still takes a trip or another program.
    pub fn add_named_program(&self, artifact: &ProgramArtifact) -> Result<Arc<Self>, SwitchError> {
        let program = self.compile_program(artifact)?;
        self.insert_programs([program.clone()]);
        Ok(program)
    }

    /// Fails if this is an added program whose controller refuses its parameters.
    pub fn check_parameters(&self) -> Result<(), SwitchError> {
        let refusal = self.variant.as_ref().and_then(|variant| variant.refusal.clone());
        refusal.map_or(Ok(()), |reason| Err(SwitchError::Parameters(reason)))
    }

    /// Fails if the controller refuses the parameters of `loop_id` at `period_ns`.
    pub fn check_parameters_at_period(&self, loop_id: u32, period_ns: i64) -> Result<(), SwitchError> {
        let result = self.call_apply_parameters(self.get_profile(loop_id).parameter_set.clone(), period_ns)?;
        result.map(drop).map_err(|ParameterError(reason)| SwitchError::Parameters(reason))
    }

    pub(super) fn compile_program(&self, artifact: &ProgramArtifact) -> Result<Arc<Self>, SwitchError> {
        let find_controller = |hash| {
            self.table.entries.load().controllers.get(&hash).cloned().ok_or(SwitchError::MissingController(hash))
        };
        let controller = artifact.setup.controller.map(find_controller).transpose()?;
        let program = controller.as_ref().map_or(self, |controller| &controller.program);
        let (profile, refusal) = match program.create_checked_profile(artifact)? {
            Ok(profile) => (profile, None),
            Err(ParameterError(reason)) => (program.law.profiles.declared.clone(), Some(reason)),
        };
        Ok(program.create_variant(artifact.clone(), controller.clone(), &profile, refusal))
    }

    /// The inner error is the controller's refusal, which every replica gets alike.
    fn create_checked_profile(
        &self,
        artifact: &ProgramArtifact,
    ) -> Result<Result<Arc<LoopProfile>, ParameterError>, SwitchError> {
        let profile = match ParameterSet::new(&self.law.parameters, &[&artifact.select_values(&self.law.parameters)]) {
            Ok(parameter_set) => self.call_apply_parameters(parameter_set, self.get_period_ns())?,
            Err(error) => Err(error),
        };
        Ok(profile.and_then(|profile| self.check_static_variables(&profile).map(|()| profile)))
    }

    fn check_static_variables(&self, profile: &Arc<LoopProfile>) -> Result<(), ParameterError> {
        let warm_up = &self.isolation.factory.law.profiles.warm_up;
        if self.is_isolated()
            && profile.parameter_set != warm_up.parameter_set
            && keeps_parameters(&self.isolation, warm_up, profile)
        {
            let reason = "the controller's step keeps a value from its parameters in a static variable, such as a table that it \
                          fills on first use; keep that value in the state, or build a module";
            return Err(ParameterError(reason.into()));
        }
        Ok(())
    }

    fn create_variant(
        &self,
        artifact: ProgramArtifact,
        controller: Option<Arc<DeployedController>>,
        profile: &LoopProfile,
        refusal: Option<String>,
    ) -> Arc<Self> {
        let (law, profile) = (&self.law, LoopProfile { program_hash: artifact.compute_hash(), ..profile.clone() });
        let conditions =
            law.conditions.with_texts(insert_parameters(law.controller.get_conditions(), &law.parameters, &[&profile]));
        let variant = Variant { artifact, controller, profile: profile.into(), conditions, refusal };
        Self { variant: Some(variant.into()), ..self.without_artifacts() }.into()
    }

    pub(super) fn insert_programs(&self, programs: impl IntoIterator<Item = Arc<Self>>) {
        let programs = programs.into_iter().map(|program| (program.get_profile(0).program_hash, program));
        self.table.update_entries(|entries| entries.programs.extend(programs));
    }

    /// Adds the configured programs of both, for each loop in which they differ. Programs with the same artifacts can then execute
    /// the states of each other's parameters.
    pub fn exchange_configured_programs(&self, other: &Self) {
        let loop_id_end = self.law.profiles.by_loop.len().max(other.law.profiles.by_loop.len()) as u32;
        let is_changed = |&id: &u32| self.get_profile(id).program_hash != other.get_profile(id).program_hash;
        let mut programs = BTreeMap::new();
        for (loop_id, program) in (0..loop_id_end).filter(is_changed).flat_map(|id| [(id, self), (id, other)]) {
            let profile = program.get_profile(loop_id);
            let create_variant =
                || self.create_variant(program.create_configured_artifact(loop_id), None, profile, None);
            programs.entry(profile.program_hash).or_insert_with(create_variant);
        }
        self.insert_programs(programs.into_values());
    }
}
