//! The controller's functions that a step process can call, and the calls that wait for their result.

use std::sync::atomic::Ordering::Relaxed;

use arrayvec::ArrayVec;
use zerocopy::{FromBytes, IntoBytes, TryFromBytes};

use super::runner::finish_batch;
use super::{INITIALIZATION_TIMEOUT, lock_mutex};
use crate::panics::{catch_panic, silence_panics};
use crate::{COMMAND_SOURCE, Program, SETPOINT_COUNT_MAX, Step, StepContext, StepError, StoredState, math};

/// The processor time for a function of a few values. A worker waits for it, once per distinct argument.
const QUERY_TIMEOUT: i64 = 4_000_000;
/// Lets a simulated step compute a table on a branch that the warm-up has not reached.
const FIRST_HANG_TIMEOUT: i64 = 2_000_000_000;
/// Some times the loops of the largest shard.
const CACHE_ENTRY_COUNT: usize = 4096;

/// Each takes its arguments and leaves its results in a [`Step`].
#[derive(Clone, Copy, PartialEq, Eq, TryFromBytes)]
#[repr(u8)]
pub(crate) enum Function {
    Step,
    /// The last frame holds the values of the command in force, as `f32`.
    StepWithCommand,
    /// Replaces the setpoints.
    SafeSetpoints,
    /// The setpoints hold a command's values. The first is replaced with 1 or 0.
    IsLatchingCommand,
    /// Writes the hash to the state.
    HashGlobalVariables,
    /// The first frame is the stored state. The context has its version, or -1, as the period, and its period's length as
    /// the previous period. The only setpoint becomes 1 if the state was converted.
    ConvertState,
}

impl Function {
    #[inline]
    pub(super) fn call_directly(self, program: &Program, step: &mut Step) {
        let (Step { context, frames, state, setpoints, .. }, controller) = (&mut *step, program.get_controller());
        step.result = match self {
            Self::Step => program.execute_step(context, frames, state, setpoints),
            Self::StepWithCommand => {
                let values = frames[COMMAND_SOURCE].as_chunks().0.iter().map(|&bytes| f32::from_ne_bytes(bytes));
                let command = Some(Values::from_iter(values)).filter(|values| !values.is_empty());
                program.execute_step_with_command(context, frames, command.as_deref(), state, setpoints)
            }
            Self::SafeSetpoints => program.compute_safe_setpoints(setpoints),
            Self::IsLatchingCommand => {
                catch_panic(|| setpoints[0] = u8::from(controller.is_latching_command(setpoints)).into())
            }
            Self::ConvertState => {
                let StepContext { loop_id, period, previous_period: stored_period_ns, period_ns, .. } = *context;
                let (version, bytes) = (period.try_into().ok(), frames[0]);
                let stored = StoredState { loop_id, version, stored_period_ns, period_ns, bytes };
                catch_panic(|| setpoints[0] = u8::from(controller.convert_state(&stored, state)).into())
            }
            Self::HashGlobalVariables => {
                catch_panic(|| state.copy_from_slice(controller.hash_global_variables().unwrap_or(0).as_bytes()))
            }
        };
    }
}

type Values = ArrayVec<f32, SETPOINT_COUNT_MAX>;

struct Query {
    function: Function,
    argument: Values,
    /// `None` if the call has failed.
    result: Option<Values>,
}

/// The functions are pure, and a node asks about the same values in every period of an outage or a command.
#[derive(Default)]
pub struct ResultCache(Vec<Option<Query>>);

impl ResultCache {
    fn get_entry(&mut self, argument: &[f32]) -> &mut Option<Query> {
        self.0.resize_with(CACHE_ENTRY_COUNT, || None);
        &mut self.0[math::hash_bytes(argument.as_bytes()) as usize % CACHE_ENTRY_COUNT]
    }

    fn find_result(&mut self, function: Function, argument: &[f32]) -> Option<Option<Values>> {
        let query = self.get_entry(argument).as_ref()?;
        (query.function == function && query.argument.as_bytes() == argument.as_bytes()).then(|| query.result.clone())
    }
}

impl Program {
    /// Executes `steps` as a replica does, but returns only when each has finished or has used `timeout` nanoseconds of
    /// processor time. Until a step has hung, the timeout is at least 2 s, which lets one compute a table on first use.
    pub fn finish_steps(&self, timeout: i64, steps: &mut [Step]) {
        self.finish_calls(Function::Step, timeout, steps);
    }

    /// Like [`finish_steps`](Self::finish_steps) for one step, with `command` in place of the one in its state. Returns
    /// its result and its duration in a step process.
    pub fn finish_step_with_command(
        &self,
        timeout: i64,
        step: Step,
        command: Option<&[f32]>,
    ) -> (Result<(), StepError>, i64) {
        let mut steps = [step];
        steps[0].frames[COMMAND_SOURCE] = command.unwrap_or_default().as_bytes();
        self.finish_calls(Function::StepWithCommand, timeout, &mut steps);
        let [Step { result, duration, .. }] = steps;
        (result, duration.unwrap_or(0))
    }

    fn finish_calls(&self, function: Function, timeout: i64, steps: &mut [Step]) {
        if !self.is_isolated() {
            return silence_panics(|| steps.iter_mut().for_each(|step| function.call_directly(self, step)));
        }
        let has_hung = &self.get_isolation().has_hung;
        let timeout = if has_hung.load(Relaxed) { timeout } else { timeout.max(FIRST_HANG_TIMEOUT) };
        finish_batch(self, function, timeout, steps);
        has_hung.fetch_or(steps.iter().any(|step| step.result == Err(StepError::Timeout)), Relaxed);
    }

    /// Returns a hash of a library's writable memory in the step process that the last blocking call has used.
    pub fn hash_global_variables(&self) -> u64 {
        let mut hash = [0; size_of::<u64>()];
        let step = Step::new(StepContext::default(), Default::default(), &mut hash, &mut []);
        self.finish_calls(Function::HashGlobalVariables, INITIALIZATION_TIMEOUT, &mut [step]);
        u64::read_from_bytes(&hash).expect("the size matches")
    }

    /// Leaves `state` unchanged unless it returns true.
    pub(crate) fn call_convert_state(&self, stored: &StoredState, state: &mut [u8]) -> bool {
        let StoredState { loop_id, version, stored_period_ns, period_ns, bytes } = *stored;
        let (period, mut is_converted) = (version.map_or(-1, i64::from), [0.0]);
        let context =
            StepContext { loop_id, period, previous_period: stored_period_ns, period_ns, is_state_lost: false };
        let step = Step::new(context, [bytes, &[], &[], &[], &[]], state, &mut is_converted);
        self.finish_calls(Function::ConvertState, INITIALIZATION_TIMEOUT, &mut [step]);
        is_converted == [1.0]
    }

    /// Makes [`write_safe_setpoints`](Self::write_safe_setpoints) quick for each of `arguments`, with one hand-over to a
    /// step process for 64 of them.
    pub fn prepare_safe_setpoints<'a>(&self, arguments: impl Iterator<Item = &'a [f32]>) {
        if self.is_isolated() {
            let results = &self.get_isolation().results;
            let is_new =
                |argument: &&[f32]| lock_mutex(results).find_result(Function::SafeSetpoints, argument).is_none();
            let mut arguments = arguments.filter(is_new).peekable();
            while arguments.peek().is_some() {
                self.call_queries::<64>(Function::SafeSetpoints, arguments.by_ref());
            }
        }
    }

    /// Replaces `values` with the result of `function`. Returns false if that fails.
    #[inline]
    pub(crate) fn call_query(&self, function: Function, values: &mut [f32]) -> bool {
        if !self.is_isolated() {
            let mut step = Step::new(StepContext::default(), Default::default(), &mut [], values);
            silence_panics(|| function.call_directly(self, &mut step));
            return step.result.is_ok();
        }
        let result = lock_mutex(&self.get_isolation().results).find_result(function, values);
        let result = result.unwrap_or_else(|| self.call_queries::<1>(function, [&*values].into_iter()));
        result.map(|result| values.copy_from_slice(&result)).is_some()
    }

    /// Calls `function` for the next `COUNT` of `arguments`, caches the results, and returns the last.
    fn call_queries<'a, const COUNT: usize>(
        &self,
        function: Function,
        arguments: impl Iterator<Item = &'a [f32]>,
    ) -> Option<Values> {
        let arguments: ArrayVec<Values, COUNT> =
            arguments.take(COUNT).map(|argument| argument.iter().copied().collect()).collect();
        let (mut values, mut last_result) = (arguments.clone(), None);
        let create_step = |values| Step::new(StepContext::default(), Default::default(), &mut [], values);
        let mut steps: ArrayVec<Step, COUNT> = values.iter_mut().map(|values| create_step(values)).collect();
        finish_batch(self, function, QUERY_TIMEOUT, &mut steps);
        let mut results = lock_mutex(&self.get_isolation().results);
        for (argument, step) in arguments.into_iter().zip(steps) {
            last_result = step.result.is_ok().then(|| step.setpoints.iter().copied().collect());
            let entry = results.get_entry(&argument);
            *entry = Some(Query { function, argument, result: last_result.clone() });
        }
        last_result
    }
}
