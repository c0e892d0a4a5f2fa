//! Tests whether a controller is safe to replicate.
//!
//! The check records closed-loop runs, then executes the recorded steps again in the ways that replicas do and compares
//! every bit. It finds impurity only on the paths that the recorded inputs reach.

#![warn(missing_docs)]

mod module;
mod new_process;
mod parameters;
mod recording;
mod report;
mod settings;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::resume_unwind;
use std::process::Command;
use std::sync::Barrier;
use std::time::Duration;

use fastrand::Rng;
use module::ModuleCheck;
use new_process::replay_in_new_process;
pub use new_process::replay_standard_input;
use parameters::vary_parameters;
use recording::{LOOP_ID_END, RecordedStep, Recording, StepInput, StepOutput, record_steps};
pub use report::{CheckReport, Finding, FuelReport, Trial};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
pub use settings::CheckSettings;

use quorumloop_controller::{Program, Registration, StepContext, StepError};

const TIMING_PASS_COUNT: usize = 5;
/// The steps after which a library's global variables are compared. They can be megabytes.
const VARIABLE_COMPARISON_COUNT: usize = 500;

/// Reports nondeterminism, hidden global state, failed steps, setpoints that never changed, and the step time against
/// its budget.
pub fn check_controller(registration: &Registration, settings: &CheckSettings) -> CheckReport {
    run_trials_on_one_core(registration, settings, None)
}

/// Like [`check_controller`], and also finds what differs in a newly started program, such as a pointer in the state.
/// `command` must call [`replay_standard_input`] with the same controller and settings.
pub fn check_controller_with_new_process(
    registration: &Registration,
    settings: &CheckSettings,
    command: Command,
) -> CheckReport {
    run_trials_on_one_core(registration, settings, Some(command))
}

fn run_trials_on_one_core(
    registration: &Registration,
    settings: &CheckSettings,
    command: Option<Command>,
) -> CheckReport {
    let run_on_one_core = || {
        // A hand-over to a step process is several times quicker within a core.
        let mut cores = CpuSet::new();
        cores.set(sched_getcpu());
        _ = sched_setaffinity(None, &cores);
        run_trials(registration, settings, command)
    };
    std::thread::scope(|scope| scope.spawn(run_on_one_core).join()).unwrap_or_else(|panic| resume_unwind(panic))
}

fn run_trials(registration: &Registration, settings: &CheckSettings, command: Option<Command>) -> CheckReport {
    let program = &registration.program.with_isolation(true).with_period(settings.period_ns);
    // A replica forks before it computes an initial state. After an error, the first step reports it.
    _ = program.start_zygote();
    if let Err(error) =
        [program.clone(), program.with_demonstration()].iter().try_for_each(|it| it.check_loops(0..LOOP_ID_END))
    {
        let findings = vec![Finding::MissingInitialState(error.reason)];
        return CheckReport { findings, step_budget: settings.step_budget, ..Default::default() };
    }
    let Recording { mut steps, have_setpoints_changed } = record_steps(registration, settings);
    let failure = find_step_failure(&steps);
    let constant_setpoints = (failure.is_none() && !have_setpoints_changed).then_some(Finding::ConstantSetpoints);
    steps.retain(|step| !matches!(step.outcome, Err(StepError::Timeout | StepError::Crash { .. })));
    let replay = Replay { program, steps: &steps, timeout: settings.get_timeout() };
    let safe_setpoint_failure = replay.find_safe_setpoint_failure();
    let global_variables = replay.compare_global_variables(safe_setpoint_failure.is_none());
    let trip_error = safe_setpoint_failure.is_none().then(|| program.check_trips().err()).flatten();
    let undeclared_trips = trip_error.map(|error| Finding::UndeclaredTrips(error.reason));
    let mut findings: Vec<_> = [
        failure,
        constant_setpoints,
        undeclared_trips,
        safe_setpoint_failure,
        replay.find_stored_nan(),
        global_variables,
        replay.compare_initial_states(),
        replay.compare_repetitions(),
        replay.compare_after_candidates(settings.seed),
        replay.compare_in_random_order(Trial::RandomOrder, settings.seed),
        replay.compare_on_threads(settings),
        replay.compare_after_delay(settings),
        replay.compare_after_other_parameters(settings),
        command.and_then(|command| replay.compare_in_new_process(command)),
    ]
    .into_iter()
    .flatten()
    .collect();

    let mut fuel = None;
    match program.create_module_probe() {
        Some(Ok(probe)) => {
            let mut check =
                ModuleCheck { program, probe, steps: steps.iter().filter(|step| step.outcome.is_ok()).collect() };
            let (fuel_report, table) = check.measure_fuel();
            fuel = Some(fuel_report);
            findings.extend(table.into_iter().chain(check.find_static_state()));
        }
        Some(Err(error)) => findings.push(Finding::NewProcessFailure { cause: error.to_string() }),
        None => {}
    }

    let step_times = replay.measure_sorted_step_times();
    let step_time_max = step_times.last().copied().unwrap_or_default();
    if step_time_max > settings.step_budget {
        findings.push(Finding::OverBudget { step_time: step_time_max, budget: settings.step_budget });
    }
    let step_time_median = step_times.get(step_times.len() / 2).copied().unwrap_or_default();
    CheckReport {
        findings,
        step_count: steps.len(),
        step_time_median,
        step_time_max,
        step_budget: settings.step_budget,
        fuel,
    }
}

fn find_step_failure(steps: &[RecordedStep]) -> Option<Finding> {
    steps.iter().find_map(|RecordedStep { input, outcome }| {
        let error = outcome.as_ref().err()?.clone();
        Some(Finding::StepFailure { loop_id: input.context.loop_id, period: input.context.period, error })
    })
}

struct Replay<'a> {
    program: &'a Program,
    steps: &'a [RecordedStep],
    timeout: i64,
}

impl Replay<'_> {
    fn execute_step(&self, input: &StepInput) -> Result<StepOutput, StepError> {
        input.execute_timed(self.program, self.timeout).0
    }

    /// Calls `write_safe_setpoints` as in two missed periods after `step`.
    fn call_safe_setpoints(&self, step: &RecordedStep) -> Result<(), StepError> {
        let Ok(StepOutput { setpoints, .. }) = &step.outcome else { return Ok(()) };
        let mut held = setpoints.clone();
        (0..2).try_for_each(|_| self.program.finish_safe_setpoints(self.timeout, &mut held))
    }

    fn find_safe_setpoint_failure(&self) -> Option<Finding> {
        self.steps.iter().find_map(|step| {
            let (error, context) = (self.call_safe_setpoints(step).err()?, step.input.context);
            Some(Finding::SafeSetpointFailure { loop_id: context.loop_id, period: context.period, error })
        })
    }

    /// The state's types are unknown, so an offset counts once it has the bits of a computed NaN in two steps of each
    /// of two loops.
    fn find_stored_nan(&self) -> Option<Finding> {
        let (mut step_counts, mut offsets) = (BTreeMap::new(), BTreeSet::new());
        self.steps.iter().find_map(|step| {
            let state = &step.outcome.as_ref().ok()?.state[self.program.get_controller_state_offset()..];
            let StepContext { loop_id, period, .. } = step.input.context;
            let offset = list_nan_offsets(state).find(|&offset| {
                let step_count = step_counts.entry((loop_id, offset)).and_modify(|count| *count += 1).or_insert(1);
                *step_count == 2
                    && !offsets.insert(offset)
                    && !self.is_fraction_word(offset)
                    && !self.is_constant_integer(offset)
            })?;
            Some(Finding::StoredNan { loop_id, period, offset })
        })
    }

    /// True if `offset` seems to hold the low word of a finite `f64`. Such a word has the bits of an `f32` NaN now and then,
    /// but those of a huge `f32` over 50 times as often.
    fn is_fraction_word(&self, offset: usize) -> bool {
        let values = self.list_state_words(offset);
        let is_huge = |bytes: &&[u8; 8]| (1e30..f32::MAX).contains(&f32::from_ne_bytes(bytes.as_chunks().0[0]).abs());
        let nan_count = values.clone().filter(|bytes| list_nan_offsets(&bytes[..]).next().is_some()).count();
        offset.is_multiple_of(size_of::<f64>())
            && !values.clone().any(|&bytes| f64::from_ne_bytes(bytes).is_nan())
            && values.filter(is_huge).count() > 10 * nan_count
    }

    /// True if each NaN at `offset` is the low word of the same `f64` integer, such as 2,147,483,647. The high word of such an
    /// integer is an `f32` of a magnitude from 26 to 28, and counts as one if it has at most 3 decimals.
    fn is_constant_integer(&self, offset: usize) -> bool {
        let mut values = self.list_state_words(offset).filter(|bytes| list_nan_offsets(&bytes[..]).next() == Some(0));
        let Some(bytes) = values.next().filter(|_| offset.is_multiple_of(size_of::<f64>())) else { return false };
        let (value, high_word) = (f64::from_ne_bytes(*bytes), f32::from_ne_bytes(bytes.as_chunks().0[1]));
        (1.0..=i32::MAX.into()).contains(&value.abs())
            && value.fract() == 0.0
            && (high_word * 1000.0).round() / 1000.0 != high_word
            && values.all(|other| other == bytes)
    }

    /// Lists the 8 bytes at `offset` of the controller's state after each step.
    fn list_state_words(&self, offset: usize) -> impl Iterator<Item = &[u8; 8]> + Clone {
        let start = self.program.get_controller_state_offset() + offset;
        self.steps.iter().filter_map(move |step| step.outcome.as_ref().ok()?.state[start..].first_chunk())
    }

    fn list_first_steps(&self) -> impl Iterator<Item = &RecordedStep> {
        let loops = self.steps.chunk_by(|first, second| first.input.context.loop_id == second.input.context.loop_id);
        loops.map(|steps| &steps[0])
    }

    fn compute_initial_state(&self, first_step: &RecordedStep) -> Vec<u8> {
        let mut state = first_step.input.state.clone();
        self.program.with_demonstration().write_initial_state(first_step.input.context.loop_id, &mut state);
        state
    }

    fn compare_in_new_process(&self, mut command: Command) -> Option<Finding> {
        let results = match replay_in_new_process(&mut command, self.steps) {
            Ok(results) => results,
            Err(error) => return Some(Finding::NewProcessFailure { cause: error.to_string() }),
        };
        let compare_initial_state = |step: &RecordedStep| {
            let state = &results.initial_states[step.input.context.loop_id as usize];
            Some(create_mismatch(Trial::InitialState, step, self.describe_state_difference(&step.input.state, state)?))
        };
        self.list_first_steps().find_map(compare_initial_state).or_else(|| {
            self.steps.iter().zip(&results.outcomes).find_map(|(step, outcome)| {
                Some(create_mismatch(Trial::NewProcess, step, self.describe_difference(&step.outcome, outcome)?))
            })
        })
    }

    /// Finds global state even where it has not changed a result. The plant, which may have some, does not run here.
    fn compare_global_variables(&self, calls_safe_setpoints: bool) -> Option<Finding> {
        let expected = self.program.hash_global_variables();
        let mut groups = self.steps.chunks(self.steps.len().div_ceil(VARIABLE_COMPARISON_COUNT).max(1));
        let changes_variables = |steps: &[RecordedStep]| {
            steps.iter().for_each(|step| _ = self.execute_step(&step.input));
            if calls_safe_setpoints {
                _ = self.call_safe_setpoints(&steps[0]);
            }
            self.program.hash_global_variables() != expected
        };
        let in_process = self.program.with_isolation(false);
        let initialization_changes_variables = |step| {
            let expected = in_process.hash_global_variables();
            self.compute_initial_state(step);
            in_process.hash_global_variables() != expected
        };
        (groups.any(changes_variables) || self.list_first_steps().any(initialization_changes_variables))
            .then_some(Finding::GlobalVariableWritten)
    }

    fn compare_initial_states(&self) -> Option<Finding> {
        self.list_first_steps().find_map(|step| {
            let state = self.compute_initial_state(step);
            Some(create_mismatch(Trial::InitialState, step, self.describe_state_difference(&step.input.state, &state)?))
        })
    }

    fn compare_repetitions(&self) -> Option<Finding> {
        self.steps.iter().find_map(|step| {
            let [first, second] = [(); 2].map(|()| self.execute_step(&step.input));
            Some(create_mismatch(Trial::Repetition, step, self.describe_difference(&first, &second)?))
        })
    }

    /// The candidates are the step with one source absent, and with another period's frames.
    fn compare_after_candidates(&self, seed: u64) -> Option<Finding> {
        let mut generator = Rng::with_seed(seed);
        self.steps.iter().find_map(|step| {
            let mut candidate = step.input.clone();
            let source_index = generator.usize(..candidate.frames.len());
            candidate.frames[source_index].clear();
            _ = self.execute_step(&candidate);
            candidate.frames.clone_from(&self.steps[generator.usize(..self.steps.len())].input.frames);
            _ = self.execute_step(&candidate);
            self.compare_with_recording(Trial::DiscardedCandidates, step)
        })
    }

    fn compare_in_random_order(&self, trial: Trial, seed: u64) -> Option<Finding> {
        let mut steps: Vec<_> = self.steps.iter().collect();
        Rng::with_seed(seed).shuffle(&mut steps);
        steps.into_iter().find_map(|step| self.compare_with_recording(trial, step))
    }

    fn compare_on_threads(&self, settings: &CheckSettings) -> Option<Finding> {
        let barrier = &Barrier::new(settings.thread_count);
        std::thread::scope(|scope| {
            let spawn_thread = |thread_index| {
                scope.spawn(move || {
                    barrier.wait();
                    self.compare_in_random_order(Trial::Threads, settings.seed ^ thread_index as u64)
                })
            };
            let threads: Vec<_> = (0..settings.thread_count).map(spawn_thread).collect();
            threads.into_iter().find_map(|thread| thread.join().expect("Program catches a controller's panic"))
        })
    }

    fn compare_after_delay(&self, settings: &CheckSettings) -> Option<Finding> {
        std::thread::sleep(settings.delay);
        self.steps.iter().find_map(|step| self.compare_with_recording(Trial::Delay, step))
    }

    /// A module's steps all start from one memory.
    fn compare_after_other_parameters(&self, settings: &CheckSettings) -> Option<Finding> {
        let native_program = self.program.get_module_hash().is_none().then_some(self.program)?;
        let (program, varied_steps) = vary_parameters(native_program, settings.period_ns, self.steps)?;
        let programs = [(); 2].map(|()| program.without_warm_up());
        let [used, new] = programs.each_ref().map(|program| Replay { program, ..*self });
        self.steps.iter().for_each(|step| _ = used.execute_step(&step.input));
        // The recorded states may not suit the parameters, so a step may hang.
        let outcomes = varied_steps.iter().map(|step| (step, [&new, &used].map(|it| it.execute_step(&step.input))));
        outcomes.take_while(|(_, [new, _])| new.is_ok()).find_map(|(step, [new, used])| {
            Some(create_mismatch(Trial::OtherParameters, step, self.describe_difference(&new, &used)?))
        })
    }

    fn measure_sorted_step_times(&self) -> Vec<Duration> {
        let mut step_times = vec![Duration::MAX; self.steps.len()];
        for _ in 0..TIMING_PASS_COUNT {
            for (step, step_time) in self.steps.iter().zip(&mut step_times) {
                *step_time = step.input.execute_timed(self.program, self.timeout).1.min(*step_time);
            }
        }
        step_times.sort_unstable();
        step_times
    }

    fn compare_with_recording(&self, trial: Trial, step: &RecordedStep) -> Option<Finding> {
        let difference = self.describe_difference(&step.outcome, &self.execute_step(&step.input))?;
        Some(create_mismatch(trial, step, difference))
    }

    fn describe_difference(
        &self,
        first: &Result<StepOutput, StepError>,
        second: &Result<StepOutput, StepError>,
    ) -> Option<String> {
        let (first, second) = match (first, second) {
            (Ok(first), Ok(second)) => (first, second),
            (Err(_), Err(_)) => return None,
            (Err(error), Ok(_)) | (Ok(_), Err(error)) => return Some(format!("one of two executions failed: {error}")),
        };
        let Some(index) = find_difference(&first.setpoints, &second.setpoints) else {
            return self.describe_state_difference(&first.state, &second.state);
        };
        let name = &self.program.get_description().setpoints[index].name;
        Some(format!("setpoint \"{name}\" was {:?}, then {:?}", first.setpoints[index], second.setpoints[index]))
    }

    /// Gives the offset within the controller's own state.
    fn describe_state_difference(&self, first: &[u8], second: &[u8]) -> Option<String> {
        let start = self.program.get_controller_state_offset();
        let (first, second) = (&first[start..], &second[start..]);
        let offset = find_difference(first, second)?;
        Some(format!("state byte {offset} was {:#04x}, then {:#04x}", first[offset], second[offset]))
    }
}

/// Lists the aligned `f32` and `f64` values that are a quiet NaN without a payload, of either sign.
fn list_nan_offsets(state: &[u8]) -> impl Iterator<Item = usize> {
    (0..state.len()).step_by(size_of::<f32>()).filter(|&offset| {
        let bytes = &state[offset..];
        bytes.first_chunk().is_some_and(|&bytes| u32::from_ne_bytes(bytes) << 1 == 0x7fc << 21)
            || (offset.is_multiple_of(size_of::<f64>())
                && bytes.first_chunk().is_some_and(|&bytes| u64::from_ne_bytes(bytes) << 1 == 0x7ff8 << 49))
    })
}

fn find_difference<T: PartialEq>(first: &[T], second: &[T]) -> Option<usize> {
    first.iter().zip(second).position(|(first, second)| first != second)
}

fn create_mismatch(trial: Trial, step: &RecordedStep, difference: String) -> Finding {
    Finding::Mismatch { trial, loop_id: step.input.context.loop_id, period: step.input.context.period, difference }
}
