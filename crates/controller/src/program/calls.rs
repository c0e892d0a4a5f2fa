//! The calls of a controller that wait for their result, in a step process if the program is isolated.

use std::io;
use std::sync::Arc;

use zerocopy::{FromBytes, IntoBytes};

use crate::isolation::{
    ControllerRunner, Function, INITIALIZATION_TIMEOUT, Isolation, is_host_failure, read_monotonic_time,
};
use crate::panics::{catch_panic, silence_panics, wrap_panic_hook};
use crate::profile_limits::{ANSWER_SIZE, Limits};
use crate::{
    COMMAND_SOURCE, LoopProfile, ParameterError, ParameterSet, Program, Step, StepContext, StepError, StoredState,
    SwitchError,
};

impl Program {
    /// Returns the program for steps with a period of `period_ns`. Its step processes have seen no other period, so a
    /// step may derive a constant from it on first use.
    pub fn with_period(&self, period_ns: i64) -> Self {
        let table = if period_ns == self.get_period_ns() { self.table.clone() } else { Default::default() };
        Self { isolation: self.isolations.get_isolation(&self.law, period_ns), table, ..self.clone() }
    }

    pub(crate) fn get_period_ns(&self) -> i64 {
        self.isolation.factory.period_ns
    }

    /// Returns the program with step processes of its own, in which no synthetic step has run.
    pub fn without_warm_up(&self) -> Self {
        let isolation = Isolation::new(self.law.clone(), self.isolation.factory.period_ns, false).into();
        Self { isolation, ..self.clone() }
    }

    /// Like [`write_safe_setpoints`](Self::write_safe_setpoints), but caches nothing, has the timeout of
    /// [`finish_steps`](Self::finish_steps), and returns a failure.
    pub fn finish_safe_setpoints(&self, timeout: i64, held: &mut [f32]) -> Result<(), StepError> {
        let mut steps = [Step::new(StepContext::default(), Default::default(), &mut [], held)];
        self.finish_calls(Function::SafeSetpoints, timeout, &mut steps);
        let [Step { result, .. }] = steps;
        result
    }

    /// Forks the process from which step processes are made, unless it exists or the controller is not isolated. The
    /// first use does that too, but a lock that another thread holds at that moment stays held in every step process.
    pub fn start_zygote(&self) -> io::Result<()> {
        // A node may have set its own hook since the program was created.
        wrap_panic_hook();
        // Only new parameters need processes without a warm-up.
        let cold_factory = self.isolation.cold_factory.iter().filter(|_| !self.law.parameters.is_empty());
        let mut factories = [&self.isolation.factory].into_iter().chain(cold_factory).filter(|_| self.is_isolated());
        factories.try_for_each(|factory| factory.start_zygote())
    }

    /// Starts the step processes of one worker, or prepares a module's instances.
    pub(crate) fn create_runner(&self) -> io::Result<ControllerRunner> {
        let factory = self.is_isolated().then(|| self.isolation.factory.clone());
        ControllerRunner::new(self.law.clone(), factory, self.module.as_deref(), self.get_period_ns())
    }

    /// Call it before an `exec`, after which nothing would wait for that child process.
    pub fn stop_zygote(&self) {
        [&self.isolation.factory].into_iter().chain(&self.isolation.cold_factory).for_each(|it| it.stop_zygote());
        self.visit_controllers(|controller| controller.program.stop_zygote());
    }

    /// Executes `steps` as a replica does, but returns only when each has finished or has used `timeout` nanoseconds of
    /// processor time. Until a step has hung, the timeout is at least 2 s, which lets one compute a table on first use.
    pub fn finish_steps(&self, timeout: i64, steps: &mut [Step]) {
        self.dispatch_steps(steps, |controller, steps| {
            controller.map_or(self, |controller| &controller.program).finish_calls(Function::Step, timeout, steps)
        });
    }

    /// Like [`finish_steps`](Self::finish_steps) for one step, with `command` in place of the one in its state. Returns
    /// its result and its duration, without any hand-over to a step process.
    pub fn finish_step_with_command(
        &self,
        timeout: i64,
        step: Step,
        command: Option<&[f32]>,
    ) -> (Result<(), StepError>, i64) {
        let mut steps = [step];
        steps[0].frames[COMMAND_SOURCE] = command.unwrap_or_default().as_bytes();
        let started_at = read_monotonic_time();
        self.finish_calls(Function::StepWithCommand, timeout, &mut steps);
        let [Step { result, duration, .. }] = steps;
        (result, if self.is_isolated() { duration.unwrap_or(0) } else { read_monotonic_time() - started_at })
    }

    pub(crate) fn finish_calls(&self, function: Function, timeout: i64, steps: &mut [Step]) {
        if !self.is_isolated() {
            return silence_panics(|| steps.iter_mut().for_each(|step| function.call_directly(&self.law, step)));
        }
        match steps.first().map(|step| step.context.period_ns) {
            Some(period_ns) if period_ns != 0 && period_ns != self.isolation.factory.period_ns => {
                self.with_period(period_ns).finish_calls(function, timeout, steps)
            }
            _ => self.isolation.finish_calls(function, timeout, steps),
        }
    }

    /// Returns the nanoseconds of a step in normal operation, from a few synthetic ones; `None` if one fails, or if a native
    /// one takes several periods. It delays the caller by a few steps or periods.
    pub fn measure_step_time(&self) -> Option<i64> {
        let (period_ns, mut time) = (self.isolation.factory.period_ns, [0; size_of::<i64>()]);
        let mut steps =
            [Step::new(StepContext { period_ns, ..Default::default() }, Default::default(), &mut time, &mut [])];
        match self.is_isolated() {
            true => self.isolation.finish_batch(Function::TimeSyntheticSteps, 4 * period_ns, &mut steps),
            false => self.finish_calls(Function::TimeSyntheticSteps, 0, &mut steps),
        }
        let [Step { result, .. }] = steps;
        result.ok().map(|()| i64::from_ne_bytes(time))
    }

    /// Returns a hash of a library's writable memory in the step process that the last blocking call has used.
    pub fn hash_global_variables(&self) -> u64 {
        let mut hash = [0; size_of::<u64>()];
        let step = Step::new(StepContext::default(), Default::default(), &mut hash, &mut []);
        self.finish_calls(Function::HashGlobalVariables, INITIALIZATION_TIMEOUT, &mut [step]);
        u64::read_from_bytes(&hash).expect("the size matches")
    }

    /// Leaves `state` unchanged unless it returns true. `function` is one of the two conversions.
    pub(crate) fn call_convert_state(
        &self,
        (function, timeout): (Function, i64),
        stored: &StoredState,
        state: &mut [u8],
    ) -> Result<bool, StepError> {
        let StoredState { loop_id, version, stored_period_ns, period_ns, bytes } = *stored;
        let (period, mut is_converted) = (version.map_or(-1, i64::from), [0.0]);
        let context =
            StepContext { loop_id, period, previous_period: stored_period_ns, period_ns, is_state_lost: false };
        let mut steps = [Step::new(context, [bytes, &[], &[], &[], &[]], state, &mut is_converted)];
        self.finish_call(function, timeout, &mut steps);
        let result = std::mem::replace(&mut steps[0].result, Ok(()));
        drop(steps);
        result.map(|()| is_converted == [1.0])
    }

    /// Has the controller validate `parameter_set`. A running replica must survive any operator's values, so native code does that in
    /// a step process. The outer error may be the host's, and so must not become the loop's refusal on one replica alone.
    pub(super) fn call_apply_parameters(
        &self,
        parameter_set: ParameterSet,
        period_ns: i64,
    ) -> Result<Result<Arc<LoopProfile>, ParameterError>, SwitchError> {
        let context = StepContext { period_ns, ..Default::default() };
        let (frames, mut answer) = ([parameter_set.values.as_bytes(), &[], &[], &[], &[]], [0; ANSWER_SIZE]);
        let mut call_function = || {
            let mut steps = [Step::new(context, frames, &mut answer, &mut [])];
            self.finish_calls(Function::ApplyParameters, INITIALIZATION_TIMEOUT, &mut steps);
            let [Step { result, .. }] = steps;
            result
        };
        let result = match call_function() {
            // The host may have killed the process. A defect of the controller repeats.
            Err(StepError::Crash { .. }) => call_function(),
            result => result,
        };
        let limits: Result<Limits, String> = match result {
            Ok(()) => postcard::from_bytes(&answer).map_err(|error| SwitchError::Host(error.to_string()))?,
            Err(error) if is_host_failure(&error) => return Err(SwitchError::Host(error.to_string())),
            Err(StepError::Timeout) => {
                return Err(SwitchError::Parameters("apply_parameters does not return with these parameters".into()));
            }
            Err(error) => Err(format!("apply_parameters fails with these parameters: {error}")),
        };
        Ok(limits.map_err(ParameterError).and_then(|limits| self.law.build_profile(parameter_set, limits)))
    }

    /// Writes the controller's own initial state for `loop_id` to `state`. A deployed controller has the limits of a conversion.
    pub(super) fn call_initialize_state(&self, timeout: i64, loop_id: u32, state: &mut [u8]) -> Result<(), StepError> {
        if self.find_controller_hash().is_none() {
            // This same call has returned at the node's start, and a rollback to the configured controller must always work.
            return silence_panics(|| catch_panic(|| self.law.controller.write_initial_state(loop_id, state)));
        }
        let context = StepContext { loop_id, period_ns: self.get_period_ns(), ..Default::default() };
        let mut steps = [Step::new(context, Default::default(), state, &mut [])];
        self.finish_call(Function::InitializeState, timeout, &mut steps);
        let [Step { result, .. }] = steps;
        result
    }

    /// As [`Self::finish_calls`], but the first hang of a function for which a worker waits gets no allowance.
    pub(super) fn finish_call(&self, function: Function, timeout: i64, steps: &mut [Step; 1]) {
        match function.is_query() && self.is_isolated() {
            true => self.isolation.finish_batch(function, timeout, steps),
            false => self.finish_calls(function, timeout, steps),
        }
    }

    /// Creates the processes or instances in which `worker_count` workers convert or adapt states, or compute safe setpoints.
    pub fn prepare_switches(&self, worker_count: usize) -> io::Result<()> {
        // A thread that checks a request can hold one more instance.
        self.module.iter().try_for_each(|module| module.prepare_calls(worker_count + 1))?;
        self.isolation.start_pools(if self.is_isolated() { worker_count } else { 0 })
    }

    /// Makes [`write_safe_setpoints`](Self::write_safe_setpoints) quick for each of `arguments`, with one hand-over to a
    /// step process for 64 of them.
    pub fn prepare_safe_setpoints<'a>(&self, arguments: impl Iterator<Item = &'a [f32]>) {
        if self.is_isolated() {
            self.isolation.prepare_queries(Function::SafeSetpoints, arguments);
        }
    }
}
