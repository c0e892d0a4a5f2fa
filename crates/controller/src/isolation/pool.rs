//! Executes batches on a pool of step processes, and suspends the steps that take too long.
//!
//! Results are taken only from a process that has finished its batch. If a step crashes or is suspended, the other steps
//! of its batch are executed again from the caller's copies, or deferred if the batch has used up its time.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use super::exchange::get_slot_size;
use super::function::Function;
use super::process::{EXHAUSTION_ERROR, InterruptTarget, Process, Spare};
use super::system::{INITIALIZATION_TIMEOUT, lock_mutex, read_monotonic_time};
use super::zygote::ProcessFactory;
use crate::{LoopProfile, Preemption, Step, StepError, StepLimits, Suspension};

/// Unused processes per pool. Up to this many failures at once wait for no fork.
const SPARE_COUNT: usize = 3;
/// Used processes that a pool keeps. Each step that is suspended at the same time needs one.
const IDLE_COUNT_MAX: usize = 16;
/// Waits, of half a time slice each, for a step that uses no processor time. It may be blocked or only preempted.
const WAIT_COUNT_MAX: usize = 8;
/// A step also times out after its caller has waited this much longer than twice the timeout, since one that is blocked
/// uses no processor time. A pause of the whole node counts as a single wait.
const BLOCKED_STEP_MARGIN: i64 = 100_000_000;
/// The time between two slices of a blocked step counts as a wait up to this long, so that the timeouts of many such
/// steps run at the same time.
const BLOCKED_INTERVAL_MAX: i64 = BLOCKED_STEP_MARGIN / 2;
/// One timer of this length serves the batches of a period, which saves setting it for each.
const SHARED_TIMER_DELAY: i64 = 500_000;
/// Ends the wait for a process that gets no core, or whose step blocks signals. It is longer than the usual scheduler
/// tick, so the kernel need not program a timer for it.
const ANSWER_TIMEOUT: i64 = 5_000_000;
const START_ERROR: StepError = StepError::Crash { signal: "an error in starting its process" };

/// True if `error` says nothing about the function that was called.
pub fn is_host_failure(error: &StepError) -> bool {
    [START_ERROR, EXHAUSTION_ERROR].contains(error)
}

pub type SharedPool = Arc<Mutex<Pool>>;

#[derive(Default)]
pub struct Pool {
    /// The last one is used next. It has the warmest cache, and the tables that steps have computed.
    idle: Vec<Process>,
    /// The oldest first.
    spares: VecDeque<Spare>,
    /// A step that has timed out, and goes on in case it computes a table for later steps.
    pub initializing: Option<Execution>,
    /// The present caller has a deadline and a fallback, so it waits for no zygote, and only briefly for a fork.
    pub has_fallback: bool,
    has_had_process: bool,
    /// When the wait for the oldest spare began.
    awaited_since: Option<i64>,
}

impl Pool {
    /// Starts the step processes, and fails if that is impossible.
    pub fn start_processes(&mut self, factory: &ProcessFactory) -> io::Result<()> {
        self.start_first_process(factory)?;
        self.request_spares(factory)
    }

    /// As [`Self::start_processes`], without spares.
    pub fn start_first_process(&mut self, factory: &ProcessFactory) -> io::Result<()> {
        let process = self.take_spare(factory, INITIALIZATION_TIMEOUT)?;
        self.return_process(process.ok_or_else(|| io::Error::other("no step process has started"))?);
        Ok(())
    }

    /// See [`StepRunner::continue_initialization`](crate::StepRunner::continue_initialization).
    pub fn continue_initialization(&mut self, time_slice: i64) -> bool {
        let Some(mut execution) = self.initializing.take() else { return false };
        match execution.run_slice(time_slice) {
            Some(Ok(())) => self.return_process(execution.process),
            None if !execution.has_timed_out(INITIALIZATION_TIMEOUT) => self.initializing = Some(execution),
            Some(Err(_)) | None => {}
        }
        true
    }

    fn may_wait(&self) -> bool {
        !(self.has_fallback && self.has_had_process)
    }

    fn request_spares(&mut self, factory: &ProcessFactory) -> io::Result<()> {
        while self.spares.len() < SPARE_COUNT {
            self.spares.push_back(Spare::request_from(factory, self.may_wait())?);
        }
        Ok(())
    }

    /// Returns a process that has executed nothing, or `None` if none has started within `timeout`.
    #[cold]
    fn take_spare(&mut self, factory: &ProcessFactory, timeout: i64) -> io::Result<Option<Process>> {
        let mut result = Ok(None);
        // The spares may have been killed, so the last attempt is a new one.
        for _ in 0..=SPARE_COUNT {
            let spare = self.spares.pop_front().map_or_else(|| Spare::request_from(factory, self.may_wait()), Ok)?;
            let now = read_monotonic_time();
            // A stopped zygote costs this time once, and not in each call.
            let remaining_time = *self.awaited_since.get_or_insert(now) + BLOCKED_STEP_MARGIN - now;
            let is_last_wait = !self.may_wait() && remaining_time <= timeout;
            if !spare.wait_for_start(if is_last_wait { remaining_time.max(0) } else { timeout }) {
                self.spares.push_front(spare);
                return if is_last_wait { Err(io::ErrorKind::TimedOut.into()) } else { Ok(None) };
            }
            self.awaited_since = None;
            result = spare.into_process().map(Some);
            if result.is_ok() {
                self.has_had_process = true;
                break;
            }
        }
        result
    }

    #[inline]
    fn take_process(&mut self, factory: &ProcessFactory) -> Option<Process> {
        self.idle.pop().or_else(|| self.take_spare(factory, INITIALIZATION_TIMEOUT).ok()?)
    }

    fn return_process(&mut self, process: Process) {
        if process.is_retired {
            return;
        }
        if self.idle.len() == IDLE_COUNT_MAX {
            self.idle.remove(0);
        }
        self.idle.push(process);
    }
}

/// A step in a stopped process.
pub struct Execution {
    process: Process,
    /// Of its slot.
    index: usize,
    offset: usize,
    /// The last reading of the process's clock.
    sampled_time: i64,
    run_time: i64,
    waited_time: i64,
    /// The time slices that the process has ended itself. It had a core in each, so the step has run or was blocked.
    answered_time: i64,
    /// The end of the last slice, if the step was blocked in it.
    blocked_at: Option<i64>,
    /// It has overrun a slice, so it may have threads or block signals. Stopping costs more than the pause alone.
    ignores_pauses: bool,
    is_stopped: bool,
}

impl Execution {
    /// Stops `process`, whose step has run for `run_time`.
    fn new(process: Process, index: usize, offset: usize, run_time: i64) -> Self {
        process.stop_running();
        let (sampled_time, waited_time) = (process.read_processor_time(), run_time);
        Self {
            process,
            index,
            offset,
            sampled_time,
            run_time,
            waited_time,
            answered_time: run_time,
            blocked_at: None,
            ignores_pauses: false,
            is_stopped: true,
        }
    }

    /// Returns `None` if the step has not ended within `time_slice`.
    fn run_slice(&mut self, time_slice: i64) -> Option<Result<(), StepError>> {
        // Another worker may have started the step.
        self.process.copy_scheduling();
        if std::mem::take(&mut self.is_stopped) {
            self.process.continue_running();
        }
        let result = self.process.run_batch(time_slice..=time_slice, 2 * time_slice);
        let time = self.process.read_processor_time();
        let used_time = (time - std::mem::replace(&mut self.sampled_time, time)).max(0);
        self.ignores_pauses |= used_time > 3 * time_slice / 2;
        // A process that still waits for a core keeps its slice.
        if result.is_none() && self.ignores_pauses && used_time > time_slice / 2 {
            self.process.stop_running();
            self.is_stopped = true;
        }
        let blocked_at = (self.process.is_blocked && used_time < time_slice / 2).then(read_monotonic_time);
        let interval =
            std::mem::replace(&mut self.blocked_at, blocked_at).zip(blocked_at).map_or(0, |(start, end)| end - start);
        self.waited_time += time_slice.max(interval.min(BLOCKED_INTERVAL_MAX));
        self.answered_time += if self.process.is_running { 0 } else { time_slice };
        // A hypervisor's pause can count as processor time, so that is limited by the waits.
        self.run_time += used_time;
        self.run_time = self.run_time.min(2 * self.waited_time);
        // The previous step of the batch may have panicked just as this one was suspended.
        result.map(|result| if self.index < self.process.get_step_count() { result } else { Err(START_ERROR) })
    }

    fn has_timed_out(&self, timeout: i64) -> bool {
        self.run_time >= timeout || self.waited_time >= 2 * timeout + BLOCKED_STEP_MARGIN
    }
}

struct SuspendedStep {
    factory: Arc<ProcessFactory>,
    pool: SharedPool,
    function: Function,
    timeout: i64,
    /// `None` if the step must start again, in an unused process.
    execution: Option<Execution>,
    /// Its process has executed nothing else. A crash in any other may be due to an earlier step's leak or damage.
    is_alone: bool,
    /// [`Step::profile`] of the first time slice.
    profile: Option<Arc<LoopProfile>>,
}

impl SuspendedStep {
    /// Returns false if the step is still suspended.
    fn run_slice(&mut self, step: &mut Step, time_slice: i64) -> Result<bool, StepError> {
        // A fork may take this core for a while, so it waits for idle time too. After an error, spares come on demand.
        _ = self.pool.try_lock().map(|mut pool| pool.request_spares(&self.factory));
        let mut execution = match self.execution.take() {
            Some(execution) => execution,
            None => {
                let spare = lock_mutex(&self.pool).take_spare(&self.factory, time_slice).map_err(|_| START_ERROR)?;
                let Some(mut process) = spare else { return Ok(false) };
                process.write_batch(self.function, std::slice::from_ref(step));
                self.is_alone = true;
                Execution::new(process, 0, 0, 0)
            }
        };
        let result = execution.run_slice(time_slice);
        let has_timed_out = execution.has_timed_out(self.timeout)
            || (self.function.is_query() && execution.answered_time >= self.timeout);
        match result {
            Some(Ok(())) => {
                execution.process.read_results(execution.offset, std::slice::from_mut(step));
                step.duration = Some(execution.run_time);
                lock_mutex(&self.pool).return_process(execution.process);
                return Ok(true);
            }
            Some(Err(error)) if self.is_alone => return Err(error),
            Some(Err(_)) => {}
            None if !has_timed_out => self.execution = Some(execution),
            // The step returned just as it was suspended, and the next one of its batch hangs.
            None if !self.is_alone && execution.process.get_step_index() != execution.index => {}
            // A thread that an earlier step has left running may have used the time, or may hold a lock.
            None if !self.is_alone && execution.process.has_further_threads() => {}
            None if self.function.is_query() && execution.answered_time.max(execution.run_time) < self.timeout => {
                return Err(StepError::Crash { signal: "a stall of its process" });
            }
            None => {
                lock_mutex(&self.pool).initializing.get_or_insert(execution);
                return Err(StepError::Timeout);
            }
        }
        Ok(false)
    }
}

impl Suspension for SuspendedStep {
    fn resume_step(mut self: Box<Self>, step: &mut Step, time_slice: i64) -> i64 {
        step.profile.clone_from(&self.profile);
        match self.run_slice(step, time_slice) {
            Ok(true) => {}
            Ok(false) => step.suspension = Some(self),
            Err(error) => step.result = Err(error),
        }
        0
    }
}

enum BatchEnd {
    Finished,
    Crashed,
    /// With the time for which the unfinished step has run.
    Paused(i64),
}

/// Runs the batch until it has ended, or else until one step has used about `time_slice`. The process may take `timer_delay`
/// to notice that. The step that is running at the first pause from the monotonic time `ends_at` on is the last.
#[inline]
fn run_steps(
    process: &mut Process,
    (time_slice, timer_delay): (i64, i64),
    Range { start: requested_at, end: ends_at }: Range<i64>,
    is_interruptible: bool,
) -> BatchEnd {
    let (mut step_index, mut started_at, mut wait_count) = (None, 0, 0);
    let (mut pause_delays, mut timeout) = (time_slice..=time_slice.max(timer_delay), time_slice + ANSWER_TIMEOUT);
    // The run time up to the first pause, which is known only if the batch has one step.
    let mut initial_run_time = None;
    loop {
        if let Some(result) = process.run_batch(pause_delays.clone(), timeout) {
            return result.map_or(BatchEnd::Crashed, |()| BatchEnd::Finished);
        }
        match (process.is_interrupted, is_interruptible) {
            (true, true) => return BatchEnd::Paused((read_monotonic_time() - requested_at).min(time_slice)),
            (true, false) => continue,
            (false, _) => {}
        }
        (pause_delays, timeout) = (time_slice / 2..=time_slice / 2, time_slice);
        let step_count = process.get_step_count();
        let (index, time) = (process.get_step_index().min(step_count - 1), process.read_processor_time());
        let now = read_monotonic_time();
        if step_index.is_none() && step_count == 1 {
            initial_run_time = Some((now - requested_at).min(time_slice.max(timer_delay)));
        }
        if now >= ends_at {
            process.truncate_batch(index);
        }
        let is_blocked = process.is_blocked && Some(index) == step_index;
        if Some(index) > step_index {
            (step_index, started_at, wait_count) = (Some(index), time, 0);
        }
        wait_count += 1;
        if is_blocked || time - started_at >= time_slice / 4 || wait_count == WAIT_COUNT_MAX {
            return BatchEnd::Paused(
                initial_run_time.map_or(time_slice, |initial| initial + (time - started_at).max(0)),
            );
        }
    }
}

/// Another worker may finish a step of `pool` at any time, so the lock is not held while a batch runs.
pub fn execute_batch(
    factory: &Arc<ProcessFactory>,
    (pool, interrupt_target): (&SharedPool, Option<&InterruptTarget>),
    function: Function,
    limits: &StepLimits,
    steps: &mut [Step],
) {
    let (mut start, mut end, mut ends_at) = (0, steps.len(), None);
    let has_exact_slice = limits.preemption == Preemption::TimeSlices;
    let mut timer_delay = if has_exact_slice { 0 } else { SHARED_TIMER_DELAY.min(4 * limits.time_slice) };
    while start < steps.len() {
        if start == end {
            // The steps before a suspended one have been executed again.
            start += usize::from(steps[start].suspension.is_some());
            end = steps[start..].iter().position(|step| step.suspension.is_some()).map_or(steps.len(), |n| start + n);
            continue;
        }
        let now = read_monotonic_time();
        if ends_at.is_some_and(|ends_at| now >= ends_at) {
            return steps[start..].iter_mut().for_each(|step| step.is_deferred = step.suspension.is_none());
        }
        let batch = &mut steps[start..end];
        let Some(mut process) = lock_mutex(pool).take_process(factory) else {
            batch.iter_mut().for_each(|step| step.result = Err(START_ERROR));
            start = end;
            continue;
        };
        process.write_batch(function, batch);
        let now = read_monotonic_time();
        let ends_at = *ends_at.get_or_insert(now.saturating_add(limits.batch_duration));
        interrupt_target.inspect(|target| target.set_process(Some(&process)));
        let result =
            run_steps(&mut process, (limits.time_slice, timer_delay), now..ends_at, interrupt_target.is_some());
        interrupt_target.inspect(|target| target.set_process(None));
        if let BatchEnd::Finished = result {
            let step_count = process.get_step_count();
            process.read_results(0, &mut batch[..step_count]);
            let mut locked_pool = lock_mutex(pool);
            if process.is_retired {
                _ = locked_pool.request_spares(factory);
            }
            locked_pool.return_process(process);
            start += step_count;
            continue;
        }
        // Where one step hangs, more may follow.
        timer_delay = 0;
        let index = process.truncate_batch(process.get_step_index());
        let offset = batch[..index].iter().map(get_slot_size).sum();
        let execution = match result {
            BatchEnd::Paused(run_time) => Some(Execution::new(process, index, offset, run_time)),
            _ => None,
        };
        let (factory, pool, timeout, profile) =
            (factory.clone(), pool.clone(), limits.timeout, batch[index].profile.clone());
        batch[index].suspension =
            Some(Box::new(SuspendedStep { factory, pool, function, timeout, execution, is_alone: false, profile }));
        end = start + index;
    }
}
