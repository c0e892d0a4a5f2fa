//! Executes each step with the program that its state names, and switches that program before the step that accepts the command.

use std::sync::Arc;

use zerocopy::IntoBytes;

use super::DeployedController;
use crate::commands::{Action, Command, CommandState, Effect, Entry, ProgramOrigin, ProgramReference, Target};
use crate::failed_steps::{LOST_STATE_BYTES, cancel_retry_delay};
use crate::isolation::{Function, ParameterList};
use crate::{
    ArtifactHash, COMMAND_SOURCE, LoopProgram, Parameter, ParameterValues, Program, Retention, STATE_SIZE_MAX, Step,
    StepContext, StepError, StoredState, SwitchError,
};

/// The processor time of a native controller's conversion, for which a worker waits.
const CONVERSION_TIMEOUT: i64 = 4_000_000;

/// What a switch does with the controller's own state.
#[derive(Clone, Copy, PartialEq)]
enum Handover {
    Continued,
    /// The new controller starts from its initial state, as after lost state.
    Restarted,
    Failed,
}

impl Program {
    /// Applies a switch among `frames`, and returns the program that executes the step. A repeated call changes nothing.
    #[inline]
    pub(super) fn prepare_step(
        &self,
        context: &StepContext,
        frames: &[&[u8]],
        state: &mut [u8],
    ) -> Result<LoopProgram<'_>, StepError> {
        if let Some(frame) = frames.get(COMMAND_SOURCE).filter(|frame| Command::is_switch_frame(frame)) {
            self.apply_switch(context, frame, state)?;
        }
        self.find_loop_program(context.loop_id, state).ok_or_else(|| self.report_missing_artifact())
    }

    /// Passes each run of `steps` with one controller to `execute_steps`, in which `None` is the configured one. It finishes the
    /// steps that no controller can execute.
    #[inline]
    pub(crate) fn dispatch_steps(
        &self,
        steps: &mut [Step],
        mut execute_steps: impl FnMut(Option<&DeployedController>, &mut [Step]),
    ) {
        // Step processes have the parameters with which they were forked.
        let law = if self.is_isolated { &self.isolation.factory.law } else { &self.law };
        let is_configured = |Step { context, frames, state, .. }: &Step| {
            let expected_hash = &law.profiles.get_profile(context.loop_id).program_hash.0;
            law.find_program_hash(state).is_none_or(|hash| hash == expected_hash)
                && !Command::is_switch_frame(frames[COMMAND_SOURCE])
        };
        if steps.iter().all(is_configured) {
            return execute_steps(None, steps);
        }
        let (mut run_start, mut run_controller) = (0, None::<Arc<DeployedController>>);
        let mut last_program = None::<LoopProgram>;
        for index in 0..steps.len() {
            let step = &mut steps[index];
            let is_configured = is_configured(step);
            let is_pending = is_configured || self.attach_profile(step, &mut last_program);
            let program = last_program.as_ref().filter(|_| is_pending && !is_configured);
            let controller = program.and_then(|program| program.variant.as_ref()?.controller.as_ref());
            if !is_pending || controller.map(Arc::as_ptr) != run_controller.as_ref().map(Arc::as_ptr) {
                if run_start < index {
                    execute_steps(run_controller.as_deref(), &mut steps[run_start..index]);
                }
                (run_start, run_controller) = (index + usize::from(!is_pending), controller.cloned());
            }
        }
        if run_start < steps.len() {
            execute_steps(run_controller.as_deref(), &mut steps[run_start..]);
        }
    }

    /// Gives `step` its parameters, and leaves its program in `last_program`. Returns false if that has finished the step.
    #[inline]
    fn attach_profile<'a>(&'a self, step: &mut Step, last_program: &mut Option<LoopProgram<'a>>) -> bool {
        let Step { context, frames, state, setpoints, .. } = step;
        let is_unchanged = |program: &LoopProgram| {
            self.law.find_program_hash(state) == Some(&program.get_profile(context.loop_id).program_hash.0)
                && !Command::is_switch_frame(frames[COMMAND_SOURCE])
        };
        let program = match last_program.take().filter(is_unchanged) {
            Some(program) => Ok(program),
            None => self.prepare_step(context, frames, state),
        };
        step.result = match program.map(|program| &*last_program.insert(program)) {
            Ok(program) => match program.find_refusal() {
                Some(error) => program.execute_failed_step(context, frames, state, setpoints, error),
                None => {
                    step.profile = Some(program.get_shared_profile(context.loop_id).clone());
                    return true;
                }
            },
            Err(error) => Err(error),
        };
        false
    }

    /// After an error, the step has no result on this host.
    #[cold]
    fn apply_switch(&self, context: &StepContext, frame: &[u8], state: &mut [u8]) -> Result<(), StepError> {
        let (StepContext { loop_id, period, is_state_lost, .. }, range) = (*context, self.law.get_command_range());
        let (Some(command), Some(mut commands)) = (Command::decode(frame), CommandState::decode(&state[range.clone()]))
        else {
            return Ok(());
        };
        let Action::Switch(hash) = command.action else { return Ok(()) };
        // The first step of an epoch accepts no command, so a conversion that crashes costs one epoch.
        if is_state_lost || commands.check_base(&command, period).is_err() {
            return Ok(());
        }
        let report_missing_artifact = || self.report_missing_artifact();
        let former = self.find_loop_program(loop_id, state).ok_or_else(report_missing_artifact)?;
        let target = self.find_added_program(hash).ok_or_else(report_missing_artifact)?;
        let handover = target.take_over_state(&former, context, state)?;
        let effect = if handover == Handover::Failed { Effect::Failed } else { Effect::InEffect(period) };
        commands.accept_command(&command, effect, period);
        let failed_steps = self.law.split_state(state).2;
        match handover {
            Handover::Continued => *failed_steps = cancel_retry_delay(*failed_steps),
            // As in a new epoch, feedback that is older than this period must not rule out a trip.
            Handover::Restarted => (*failed_steps, commands.epoch) = (LOST_STATE_BYTES, period),
            Handover::Failed => {}
        }
        if handover != Handover::Failed {
            commands.program = ProgramReference { hash, origin: target.get_origin() };
        }
        commands.encode(&mut state[range]);
        Ok(())
    }

    /// Returns the artifact of the controller if this is an added program with a deployed one.
    pub fn find_controller_hash(&self) -> Option<ArtifactHash> {
        self.variant.as_ref()?.artifact.setup.controller
    }

    fn get_origin(&self) -> ProgramOrigin {
        match self.variant.as_ref().map(|variant| &variant.artifact) {
            Some(artifact) if artifact.setup.controller.is_some() => ProgramOrigin::Controller(self.get_fingerprint()),
            Some(artifact) if artifact.setup.parameters != artifact.file_parameters => ProgramOrigin::Parameters,
            _ => ProgramOrigin::File,
        }
    }

    /// Replaces the part of `state` that the controller of `former` has written, unless the result is [`Handover::Failed`].
    fn take_over_state(&self, former: &Self, context: &StepContext, state: &mut [u8]) -> Result<Handover, StepError> {
        let variant = self.variant.as_ref().expect("the program is from the table");
        // A key's permission follows from the controller that the artifact names as the previous one.
        let previous_hash = variant.artifact.previous.as_ref().and_then(|previous| previous.controller);
        if variant.refusal.is_some() || previous_hash != former.find_controller_hash() {
            return Ok(Handover::Failed);
        }
        if !self.keeps_latching_values(former, context.loop_id, state)? {
            return Ok(Handover::Failed);
        }
        let area = &mut state[self.get_controller_state_offset()..][..self.law.get_controller_capacity()];
        let (stored, converted) = (&area[..former.law.controller_size], &mut [0; STATE_SIZE_MAX][..area.len()]);
        match self.derive_state(former, context, stored, &mut converted[..self.law.controller_size]) {
            Err(error @ (StepError::Crash { .. } | StepError::Timeout)) => Err(error),
            Err(_) | Ok(Handover::Failed) => Ok(Handover::Failed),
            Ok(handover) => {
                area.copy_from_slice(converted);
                Ok(handover)
            }
        }
    }

    /// True if each operator's trip in `state` that consists of latching values, in force or pending, also latches in this program
    /// after clamping. The step writes the setpoints of such a trip, so it would otherwise run the equipment.
    pub fn keeps_latching_values(&self, former: &Self, loop_id: u32, state: &[u8]) -> Result<bool, StepError> {
        let (commands, is_same) = (self.get_command_state(state), self.get_fingerprint() == former.get_fingerprint());
        for target in commands.list_entries().flat_map(list_latching_targets) {
            let Some(mut values) = self.get_profile(loop_id).clamp_command(&target.values) else { return Ok(false) };
            if is_same && values == target.values {
                continue;
            }
            let mut steps = [Step::new(StepContext::default(), Default::default(), &mut [], &mut values)];
            self.finish_call(Function::IsLatchingCommand, CONVERSION_TIMEOUT, &mut steps);
            let [Step { result, .. }] = steps;
            match result {
                Err(error @ (StepError::Crash { .. } | StepError::Timeout)) => return Err(error),
                Ok(()) if values[0] == 1.0 => {}
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Writes to `converted` what the state `stored` of the controller of `former` means under this controller and its parameters.
    fn derive_state(
        &self,
        former: &Self,
        context: &StepContext,
        stored: &[u8],
        converted: &mut [u8],
    ) -> Result<Handover, StepError> {
        let is_same = self.get_fingerprint() == former.get_fingerprint();
        if is_same || !self.call_conversion(former, context, stored, converted)? {
            match if is_same {
                Some(Retention::Everything)
            } else {
                self.variant.as_ref().and_then(|it| it.artifact.retention)
            } {
                Some(Retention::Everything) if stored.len() == converted.len() => converted.copy_from_slice(stored),
                Some(Retention::Commands) => return Ok(Handover::Restarted),
                _ => return Ok(Handover::Failed),
            }
        }
        self.call_adapter(former, context.loop_id, converted).map(|()| Handover::Continued)
    }

    /// A parameter that `former` lacks counts as unchanged.
    fn call_adapter(&self, former: &Self, loop_id: u32, state: &mut [u8]) -> Result<(), StepError> {
        if !self.has_state_adapter() {
            return Ok(());
        }
        let [values, former_values] =
            [self, former].map(|program| program.get_profile(loop_id).parameter_set.get_values());
        let find_former_value = |(parameter, &value): (&Parameter, _)| {
            let index = former.law.parameters.iter().position(|other| other.name == parameter.name);
            index.map_or(value, |index| former_values[index])
        };
        let former_values = match Arc::ptr_eq(&self.law.controller, &former.law.controller) {
            true => ParameterList::from_iter(former_values.iter().copied()),
            false => self.law.parameters.iter().zip(values).map(find_former_value).collect(),
        };
        self.adapt_controller_state(&former_values, values, state)
    }

    /// True if the controller has an `adapt_state`.
    pub fn has_state_adapter(&self) -> bool {
        self.law.controller.has_state_adapter()
    }

    /// Adapts the stored `state` of `loop_id` to this program's parameters. It has had `former`, and the defaults of the others.
    pub fn adapt_stored_state(
        &self,
        loop_id: u32,
        former: &ParameterValues,
        state: &mut [u8],
    ) -> Result<(), StepError> {
        let find_value = |parameter: &Parameter| former.get(&parameter.name).copied().unwrap_or(parameter.default);
        let former_values = ParameterList::from_iter(self.law.parameters.iter().map(find_value));
        let state = &mut state[self.get_controller_state_offset()..][..self.law.controller_size];
        self.adapt_controller_state(&former_values, self.get_profile(loop_id).parameter_set.get_values(), state)
    }

    fn adapt_controller_state(&self, former_values: &[f64], values: &[f64], state: &mut [u8]) -> Result<(), StepError> {
        if former_values == values || !self.has_state_adapter() {
            return Ok(());
        }
        let frames = [former_values.as_bytes(), values.as_bytes(), &[], &[], &[]];
        let mut steps = [Step::new(StepContext::default(), frames, state, &mut [])];
        self.finish_call(Function::AdaptState, CONVERSION_TIMEOUT, &mut steps);
        std::mem::replace(&mut steps[0].result, Ok(()))
    }

    /// Leaves the initial state in `converted` unless it returns true.
    fn call_conversion(
        &self,
        former: &Self,
        &StepContext { loop_id, period_ns, .. }: &StepContext,
        bytes: &[u8],
        converted: &mut [u8],
    ) -> Result<bool, StepError> {
        self.call_initialize_state(CONVERSION_TIMEOUT, loop_id, converted)?;
        if self.law.description.name != former.law.description.name {
            return Ok(false);
        }
        let version = Some(former.law.description.version);
        let stored = &StoredState { loop_id, version, stored_period_ns: period_ns, period_ns, bytes };
        self.call_convert_state((Function::ConvertRunningState, CONVERSION_TIMEOUT), stored, converted)
    }

    /// Converts `state`, or else the initial state of `former` in `loop_id`, for this added program. A conversion that crashes or
    /// hangs is so refused before a worker executes it. One that only declines may still convert the loop's present state.
    pub fn check_conversion(&self, former: &Self, loop_id: u32, state: Option<&[u8]>) -> Result<(), SwitchError> {
        let (mut stored, mut converted) = (vec![0; former.law.controller_size], vec![0; self.law.controller_size]);
        let context = &StepContext { loop_id, period_ns: self.get_period_ns(), ..Default::default() };
        match state {
            Some(state) => {
                stored.copy_from_slice(&state[self.get_controller_state_offset()..][..former.law.controller_size])
            }
            None => _ = former.call_initialize_state(CONVERSION_TIMEOUT, loop_id, &mut stored),
        }
        let result = self.derive_state(former, context, &stored, &mut converted);
        result.map(drop).map_err(|error| SwitchError::Conversion(format!("the conversion of a state fails: {error}")))
    }
}

pub(super) fn list_latching_targets(entry: &Entry) -> impl Iterator<Item = &Target> {
    [&entry.target].into_iter().chain(&entry.fallback).filter(|target| target.is_latching)
}
