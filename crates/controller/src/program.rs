//! A controller with its type erased, as the engine executes it.

mod calls;
mod columns;
mod commands;
mod conversion;
mod loop_checks;
mod module;
mod recorded;
mod revision;
mod staging;
mod switching;
mod table;

pub use columns::Column;
pub use conversion::StoredParts;
pub use recorded::RecordedProgram;
pub use staging::SwitchError;
pub use table::LoopProgram;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::{Arc, Once};

use arrayvec::ArrayVec;

use crate::channel_merge::CHANNEL_STATE_SIZE;
use crate::commands::{CommandState, PROGRAM_SIZE, ProgramOrigin, ProgramReference, get_frame_size};
use crate::control_law::{BINDING_SIZE, ControlLaw, SPARE_SIZE};
use crate::erased_controller::{ErasedController, NativeController};
use crate::isolation::{ControllerRunner, Function, Isolation, Isolations};
use crate::module_interface::Module;
use crate::panics::{silence_panics, wrap_panic_hook};
use crate::shared_table::SharedTable;
use crate::{
    AGE_UNKNOWN, ArtifactHash, COMMAND_FIELD_COUNT_MAX, COMMAND_SOURCE, CommandField, Conditions, Controller,
    ControllerRevision, Description, DescriptionError, LoopProfile, ProgramArtifact, SETPOINT_COUNT_MAX, Step,
    StepContext, StepError,
};

/// The period of a program until [`Program::with_period`] sets one.
const DEFAULT_PERIOD_NS: i64 = 2_000_000;

/// A validated controller with run-time sizes. Clones share one controller.
///
/// A loop's state is [`get_state_size`](Self::get_state_size) bytes of any alignment: the held value and age of each
/// channel, the controller's own state with spare bytes, 4 bytes about failed steps, the time, the commands, then the binding.
/// The commands name the loop's controller and parameters. See [`find_loop_program`](Self::find_loop_program).
/// Methods panic if a state or setpoint slice has the wrong length.
#[derive(Clone)]
pub struct Program {
    pub(crate) law: Arc<ControlLaw>,
    /// Present if the controller is a WebAssembly module.
    pub(crate) module: Option<Arc<dyn Module>>,
    pub(crate) isolation: Arc<Isolation>,
    isolations: Arc<Isolations>,
    revision: ControllerRevision,
    initial_state: InitialState,
    bindings: Bindings,
    /// See [`Self::with_initial_trips`].
    initial_trips: Arc<BTreeSet<u32>>,
    /// By loop id: what a loop starts with instead of the controller's initial state.
    start_states: Arc<BTreeMap<u32, Vec<u8>>>,
    is_isolated: bool,
    /// What the loops can switch to.
    pub(crate) table: Arc<SharedTable<Entries>>,
    /// Present in a program from that table.
    pub(crate) variant: Option<Arc<Variant>>,
}

/// A controller from an artifact, with the state layout of the configured one.
pub(crate) struct DeployedController {
    pub program: Program,
    /// By worker.
    pub runners: Vec<ControllerRunner>,
}

/// What a compiled [`ProgramArtifact`] adds to the program of its controller.
pub(crate) struct Variant {
    pub artifact: ProgramArtifact,
    /// `None` is the configured one.
    pub controller: Option<Arc<DeployedController>>,
    pub profile: Arc<LoopProfile>,
    pub conditions: Conditions,
    /// Why the controller does not take the parameters. `profile` then has the defaults, and every step fails.
    pub refusal: Option<String>,
}

#[derive(Clone, Default)]
pub(crate) struct Entries {
    pub programs: BTreeMap<ArtifactHash, Arc<Program>>,
    pub controllers: BTreeMap<ArtifactHash, Arc<DeployedController>>,
}

/// By loop id. A loop without one has the binding 0.
type Bindings = Arc<[u64]>;

/// Which of the controller's states a loop starts with.
#[derive(Clone, Copy)]
enum InitialState {
    Deployment,
    Demonstration,
}

impl Program {
    /// Wraps `controller`, unless its description is inconsistent or exceeds a limit.
    pub fn new(controller: impl Controller) -> Result<Self, DescriptionError> {
        Self::from_erased(controller.get_description(), Box::new(NativeController(controller)), None)
    }

    pub(crate) fn from_erased(
        description: Description,
        controller: Box<dyn ErasedController>,
        module: Option<Arc<dyn Module>>,
    ) -> Result<Self, DescriptionError> {
        static PANIC_HOOK: Once = Once::new();
        PANIC_HOOK.call_once(wrap_panic_hook);
        let law = Arc::new(ControlLaw::new(description, controller)?);
        let (isolations, initial_state) = (Arc::new(Isolations::default()), InitialState::Deployment);
        let isolation = isolations.get_isolation(&law, DEFAULT_PERIOD_NS);
        Ok(Self {
            revision: crate::revision::compute_revision(&law),
            is_isolated: module.is_none(),
            module,
            law,
            isolation,
            isolations,
            initial_state,
            bindings: Bindings::default(),
            initial_trips: Arc::default(),
            start_states: Arc::default(),
            table: Arc::default(),
            variant: None,
        })
    }

    /// Step processes keep the law from which they were forked, so the result has its own.
    pub(crate) fn with_law(&self, law: ControlLaw) -> Self {
        let (law, isolations) = (Arc::new(law), Arc::new(Isolations::default()));
        let isolation = isolations.get_isolation(&law, self.isolation.factory.period_ns);
        Self { law, isolation, isolations, table: Arc::default(), ..self.clone() }
    }

    /// Returns the program for the states of checkpoint version 4, which have no spare bytes and name no program.
    pub fn with_version_4_layout(&self) -> Self {
        if self.law.program_offset + BINDING_SIZE == self.law.state_size {
            return self.clone();
        }
        let ControlLaw { time_offset, program_offset, state_size, .. } = *self.law;
        self.with_law(ControlLaw {
            time_offset: time_offset - SPARE_SIZE,
            program_offset: program_offset - SPARE_SIZE,
            state_size: state_size - SPARE_SIZE - PROGRAM_SIZE,
            ..ControlLaw::clone(&self.law)
        })
    }

    /// Returns the program that a node executes in step processes if `is_isolated`, and otherwise on its workers.
    ///
    /// A new program is isolated. Turning that off saves a hand-over per batch, but a crash or a hang in the controller
    /// then stops the whole node. Do it only for code that is tested like the node's own, such as the reference inverter.
    /// See `journal/failing-steps.md`. A WebAssembly module needs no process, and never gets one.
    pub fn with_isolation(&self, is_isolated: bool) -> Self {
        Self { is_isolated: is_isolated && self.get_module_hash().is_none(), ..self.clone() }
    }

    /// Returns this program with the step processes of `running`, since a process with threads and keys must fork no others.
    /// Both then have the same artifacts.
    pub fn with_processes_of(&self, running: &Self) -> Self {
        let (isolation, isolations, table) =
            (running.isolation.clone(), running.isolations.clone(), running.table.clone());
        Self { isolation, isolations, table, ..self.clone() }
    }

    /// See [`with_isolation`](Self::with_isolation).
    #[inline]
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Returns the program for a scenario, whose loops start with [`Controller::get_demonstration_state`].
    pub fn with_demonstration(&self) -> Self {
        Self { initial_state: InitialState::Demonstration, ..self.clone() }
    }

    /// Returns the program whose states end with `bindings[loop_id]`, which names what they belong to.
    pub fn with_bindings(&self, bindings: Bindings) -> Self {
        Self { bindings, ..self.clone() }
    }

    /// Returns the program in which the initial state of exactly `loop_ids` has an operator's trip.
    pub fn with_initial_trips(&self, loop_ids: impl IntoIterator<Item = u32>) -> Self {
        Self { initial_trips: Arc::new(loop_ids.into_iter().collect()), ..self.clone() }
    }

    /// Returns the program whose loops start with `states`, by loop id, if those have the size of its states.
    pub fn with_start_states(&self, states: BTreeMap<u32, Vec<u8>>) -> Self {
        Self { start_states: states.into(), ..self.clone() }
    }

    /// Returns the value at the end of the state of `loop_id`; 0 unless [`with_bindings`](Self::with_bindings) has set one.
    pub fn get_binding(&self, loop_id: u32) -> u64 {
        self.bindings.get(loop_id as usize).copied().unwrap_or(0)
    }

    /// Returns [`Controller::get_plausible_range`] of each channel.
    pub fn get_plausible_ranges(&self) -> &[RangeInclusive<f32>] {
        &self.law.plausible_ranges
    }

    /// See [`Controller::get_typical_readings`].
    pub fn get_typical_readings(&self) -> Vec<f32> {
        self.law.controller.get_typical_readings()
    }

    /// See [`Controller::get_conditions`].
    pub fn get_conditions(&self) -> &Conditions {
        self.variant.as_ref().map_or(&self.law.conditions, |variant| &variant.conditions)
    }

    /// See [`Controller::is_channel_used`].
    pub fn is_channel_used(&self, channel_index: usize) -> bool {
        self.law.channel_uses[channel_index]
    }

    /// See [`Controller::get_age_limit_ms`].
    pub fn get_age_limit_ms(&self, channel_index: usize) -> u32 {
        self.law.profiles.declared.age_limits_ms[channel_index]
    }

    /// Returns where the controller's own state starts within a loop's state.
    pub fn get_controller_state_offset(&self) -> usize {
        self.law.description.channels.len() * CHANNEL_STATE_SIZE
    }

    /// Returns the age of each channel in `state`, as little-endian `u16`.
    #[inline]
    pub fn get_channel_ages<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        let channel_count = self.law.description.channels.len();
        &state[channel_count * size_of::<f32>()..channel_count * CHANNEL_STATE_SIZE]
    }

    /// See [`Controller::is_latching_command`]. It is false if that fails, and unless `values` has one value per
    /// declared field.
    pub fn is_latching_command(&self, values: &[f32]) -> bool {
        let is_complete = !values.is_empty() && values.len() == self.law.description.command_fields.len();
        let Ok(mut values) = ArrayVec::<f32, COMMAND_FIELD_COUNT_MAX>::try_from(values) else { return false };
        is_complete && self.call_query(Function::IsLatchingCommand, &mut values) && values[0] == 1.0
    }

    /// Returns the controller's declaration.
    pub fn get_description(&self) -> &Description {
        &self.law.description
    }

    /// Returns the size of one loop's state in bytes.
    pub fn get_state_size(&self) -> usize {
        self.law.state_size
    }

    /// Returns the size in bytes of each frame of a step's input, by source index; 0 where there is no source.
    pub fn get_frame_sizes(&self) -> [usize; COMMAND_SOURCE + 1] {
        let Description { sources, command_fields, .. } = &self.law.description;
        std::array::from_fn(|index| match index {
            COMMAND_SOURCE => get_frame_size(command_fields.len()),
            _ => sources.get(index).map_or(0, |source| source.channel_indexes.len() * size_of::<f32>()),
        })
    }

    /// Returns each setpoint's declared safe value, which an actuator holds until it first applies a setpoint.
    pub fn get_default_setpoints(&self) -> Vec<f32> {
        self.law.safe_values.clone()
    }

    /// Returns what a loop outputs under an operator's trip. See [`Controller::get_trip_setpoints`].
    pub fn get_trip_setpoints(&self) -> &[f32] {
        &self.law.trip_setpoints
    }

    /// See [`Controller::get_unknown_state_setpoints`].
    #[inline]
    pub fn get_unknown_state_setpoints(&self) -> Option<&[f32]> {
        self.law.unknown_state_setpoints.as_deref()
    }

    /// Returns the command fields, with the ranges that follow from the parameters of `loop_id`.
    pub fn get_command_fields(&self, loop_id: u32) -> &[CommandField] {
        &self.get_profile(loop_id).command_fields
    }

    /// Overwrites `state` with the state of loop `loop_id` before its first step. It panics unless
    /// [`check_loops`](Self::check_loops) accepts that loop.
    pub fn write_initial_state(&self, loop_id: u32, state: &mut [u8]) {
        match self.find_start_state(loop_id) {
            Some(start_state) => {
                state.copy_from_slice(start_state);
                self.write_binding(loop_id, state);
                let commands = self.get_command_state(state);
                if commands.program.origin == ProgramOrigin::File {
                    let program = self.get_configured_reference(loop_id);
                    CommandState { program, ..commands }.encode(&mut state[self.law.get_command_range()]);
                }
            }
            None => self.write_declared_state(loop_id, state),
        }
    }

    fn write_binding(&self, loop_id: u32, state: &mut [u8]) {
        state[self.law.state_size - BINDING_SIZE..].copy_from_slice(&self.get_binding(loop_id).to_le_bytes());
    }

    fn get_configured_reference(&self, loop_id: u32) -> ProgramReference {
        ProgramReference { hash: self.get_profile(loop_id).program_hash, ..Default::default() }
    }

    /// Returns the state that [`Self::with_start_states`] has set for the loop.
    pub fn find_start_state(&self, loop_id: u32) -> Option<&[u8]> {
        self.start_states.get(&loop_id).map(Vec::as_slice).filter(|state| state.len() == self.get_state_size())
    }

    /// As [`Self::write_initial_state`], whatever [`Self::with_start_states`] has set.
    fn write_declared_state(&self, loop_id: u32, state: &mut [u8]) {
        state.fill(0);
        self.write_binding(loop_id, state);
        let (is_tripped, program) = (self.initial_trips.contains(&loop_id), self.get_configured_reference(loop_id));
        let commands = CommandState {
            is_tripped,
            has_had_command: is_tripped,
            trip_count: is_tripped.into(),
            program,
            ..Default::default()
        };
        commands.encode(&mut state[self.law.get_command_range()]);
        let (held, controller_state, _) = self.law.split_state(state);
        held.ages.fill(AGE_UNKNOWN.into());
        match self.initial_state {
            InitialState::Deployment => self.law.controller.write_initial_state(loop_id, controller_state),
            InitialState::Demonstration => self.law.controller.write_demonstration_state(loop_id, controller_state),
        }
    }

    /// Executes one step on the calling thread, where only a panic is caught. It allocates only in that case.
    ///
    /// `frames[i]` holds the readings of source `i` as little-endian `f32`; a frame that is missing, empty or of the
    /// wrong length is absent. `frames[COMMAND_SOURCE]` may hold a new [`Command`](crate::commands::Command), which `state` then
    /// keeps. After an error, `setpoints` must be discarded. `state` then has the new readings and the new command, but
    /// the controller's own part is unchanged, and its next step sees this period as a skipped one. Under an operator's
    /// trip, a panic or a non-finite setpoint gives the declared trip setpoints instead of an error.
    pub fn execute_step(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        let program = self.prepare_step(context, frames, state)?;
        match program.find_refusal() {
            Some(error) => program.execute_failed_step(context, frames, state, setpoints, error),
            None => program.law.execute_step(program.get_profile(context.loop_id), context, frames, state, setpoints),
        }
    }

    /// Like [`execute_step`](Self::execute_step), with this program and `command` in place of those in `state`. A command that does
    /// not have one number per declared field is ignored, and any other is clamped to the loop's ranges.
    pub fn execute_step_with_command(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        command: Option<&[f32]>,
        state: &mut [u8],
        setpoints: &mut [f32],
    ) -> Result<(), StepError> {
        self.law.execute_step_with_command(context, frames, command, state, setpoints)
    }

    /// Does what [`execute_step`](Self::execute_step) does if the controller fails with `error`. This is for fault injection.
    pub fn execute_failed_step(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
        setpoints: &mut [f32],
        error: StepError,
    ) -> Result<(), StepError> {
        let program = self.prepare_step(context, frames, state)?;
        let profile = program.get_profile(context.loop_id);
        program.law.execute_step_with(profile, context, frames, state, setpoints, |_, _, _| Err(error))
    }

    /// Replaces `held`, the setpoints last applied or held, with those to hold in a missed period. If the controller
    /// fails or gives a non-finite value, they are the declared safe values. A trip stays in either case.
    pub fn write_safe_setpoints(&self, held: &mut [f32]) {
        let previous = ArrayVec::<f32, SETPOINT_COUNT_MAX>::from_iter(held.iter().copied());
        if !self.call_query(Function::SafeSetpoints, held) {
            held.copy_from_slice(&self.law.safe_values);
        }
        self.restore_trips(&previous, held);
    }

    /// Replaces `held` with the values at which repeated misses end, for a device that gets no further call. A setpoint that
    /// still changes after `MISS_COUNT_MAX` misses gets its declared safe value, and the others continue from there.
    pub fn write_final_safe_setpoints(&self, held: &mut [f32]) {
        const MISS_COUNT_MAX: usize = 256;
        let mut previous = held.to_vec();
        let mut replaced_indexes = Vec::<usize>::new();
        // Each pass that does not return adds an index to `replaced_indexes`.
        for _ in 0..held.len() {
            for _ in 0..MISS_COUNT_MAX {
                previous.copy_from_slice(held);
                self.write_safe_setpoints(held);
                replaced_indexes.iter().for_each(|&index| held[index] = previous[index]);
                if previous == held {
                    return;
                }
            }
            replaced_indexes.extend((0..held.len()).filter(|&index| held[index] != previous[index]));
            replaced_indexes.iter().for_each(|&index| held[index] = self.law.safe_values[index]);
            self.restore_trips(&previous, held);
        }
    }

    /// Replaces `values` with the result of `function`. Returns false if that fails.
    #[inline]
    fn call_query(&self, function: Function, values: &mut [f32]) -> bool {
        if self.is_isolated {
            return self.isolation.call_query(function, values);
        }
        let mut step = Step::new(StepContext::default(), Default::default(), &mut [], values);
        silence_panics(|| function.call_directly(&self.law, &mut step));
        step.result.is_ok()
    }
}

impl fmt::Debug for Program {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Program({} version {})", self.law.description.name, self.law.description.version)
    }
}
