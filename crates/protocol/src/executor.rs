//! The replicated state, and the competing executions of the next slot.

use crate::frames::InputBuffer;
use crate::memory::{allocate_interleaved, prefetch_bytes};
use crate::{Priority, Settings, allocate_bytes};
use quorumloop_wire::{CheckpointId, Input, LoopId, Period, Value};

/// Why a step has no setpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StepFailure {
    NonFiniteSetpoint,
    Panic,
    Crash,
    Timeout,
}

impl StepFailure {
    pub const ALL: [Self; 4] = [Self::NonFiniteSetpoint, Self::Panic, Self::Crash, Self::Timeout];

    /// True if the step has no result at all. Such a failure depends on the host's memory layout or speed, so a peer
    /// may complete the same step, and no state may be derived from it. After the other failures every correct replica
    /// has the same state, and the slot is executed without an output.
    #[inline]
    pub fn is_abort(self) -> bool {
        matches!(self, Self::Crash | Self::Timeout)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::NonFiniteSetpoint => "non_finite_setpoint",
            Self::Panic => "panic",
            Self::Crash => "crash",
            Self::Timeout => "timeout",
        }
    }
}

/// One control step on a private copy of its input and state. Any thread can run it, and it can be repeated.
#[derive(Clone)]
pub struct StepJob {
    pub loop_id: LoopId,
    pub previous_period: Period,
    /// The slot is the first of its epoch, so slots after the state may have been lost.
    pub is_state_lost: bool,
    pub priority: Priority,
    /// The caller sets this if the step produced no setpoints.
    pub failure: Option<StepFailure>,
    pub(crate) candidate_id: u64,
    input: InputBuffer,
    result: StepResult,
}

#[derive(Clone)]
struct StepResult {
    state: Box<[u8]>,
    setpoints: Box<[f32]>,
}

impl StepResult {
    fn new(settings: &Settings) -> Self {
        Self { state: allocate_bytes(settings.state_size), setpoints: vec![0.0; settings.setpoint_count].into() }
    }
}

impl StepJob {
    pub fn new(settings: &Settings) -> Self {
        Self {
            loop_id: 0,
            previous_period: 0,
            is_state_lost: false,
            priority: Priority::Decided,
            failure: None,
            candidate_id: 0,
            input: InputBuffer::new(settings.frame_layout),
            result: StepResult::new(settings),
        }
    }

    /// Returns the input, the state to update in place, and the setpoints to write.
    #[inline]
    pub fn get_arguments(&mut self) -> (Input<'_>, &mut [u8], &mut [f32]) {
        (self.input.get_input(), &mut self.result.state, &mut self.result.setpoints)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Queued,
    Running,
    /// Started once, and queued again because its worker is late.
    Overdue,
    Done,
    Failed(StepFailure),
}

#[derive(Clone)]
struct Candidate {
    /// Never reused, so a result that arrives after its slot is recognized.
    id: u64,
    value: Value,
    priority: Priority,
    progress: Progress,
    result: StepResult,
}

/// The state after a step, and its setpoints or failure.
pub type EagerResult<'a> = (&'a [u8], Result<&'a [f32], StepFailure>);

/// What became of the decided value's step.
pub enum Outcome {
    Pending,
    Aborted,
    Applied { was_candidate: bool, execution_count: usize, failure: Option<StepFailure> },
}

#[derive(Clone)]
pub struct Executor {
    /// The last executed slot.
    pub position: CheckpointId,
    pub period: Period,
    current: StepResult,
    /// The state before the last executed slot, and its period unless `current` was installed.
    previous_state: Box<[u8]>,
    previous_period: Option<Period>,
    /// One more than the candidate limit, for a decided value that was not a candidate.
    candidates: Box<[Box<Candidate>]>,
    candidate_count: usize,
    /// Index of the decided value in `candidates`, and whether it was there before the decision.
    decided: Option<(usize, bool)>,
    last_candidate_id: u64,
}

impl Executor {
    /// Returns an executor for each of `loop_count` loops.
    pub fn create_for_loops(settings: &Settings, loop_count: usize) -> Vec<Self> {
        let create_candidate = || {
            let (value, result) = (Value::default(), StepResult::new(settings));
            Box::new(Candidate { id: 0, value, priority: Priority::Decided, progress: Progress::Queued, result })
        };
        let create_executor = |candidates: Vec<_>| Self {
            position: CheckpointId::default(),
            period: 0,
            current: StepResult::new(settings),
            previous_state: allocate_bytes(settings.state_size),
            previous_period: None,
            candidates: candidates.into(),
            candidate_count: 0,
            decided: None,
            last_candidate_id: 0,
        };
        let loops = allocate_interleaved(loop_count, settings.candidate_limit + 1, create_candidate);
        loops.into_iter().map(create_executor).collect()
    }

    pub fn get_state(&self) -> &[u8] {
        &self.current.state
    }

    /// Loads the state that the next step reads, and the buffer that its job takes in exchange for the result.
    #[inline]
    pub fn prefetch_states(&self) {
        prefetch_bytes(&self.current.state);
        prefetch_bytes(&self.candidates[0].result.state);
    }

    /// The period and the state of the slot before the last executed one.
    pub fn find_previous_state(&self) -> Option<(Period, &[u8])> {
        Some((self.previous_period?, &self.previous_state))
    }

    /// The setpoints of the last executed slot, unless its step failed.
    pub fn get_setpoints(&self) -> &[f32] {
        &self.current.setpoints
    }

    pub fn install_state(&mut self, position: CheckpointId, period: Period, state: &[u8]) {
        (self.position, self.period, self.candidate_count, self.decided) = (position, period, 0, None);
        self.previous_period = None;
        self.current.state.copy_from_slice(state);
    }

    fn get_candidates(&self) -> &[Box<Candidate>] {
        &self.candidates[..self.candidate_count]
    }

    pub fn get_candidate_values(&self) -> impl Iterator<Item = &Value> + Clone {
        self.get_candidates().iter().map(|candidate| &candidate.value)
    }

    fn push_candidate(&mut self, value: &Value, priority: Priority) {
        self.last_candidate_id += 1;
        let candidate = &mut self.candidates[self.candidate_count];
        (candidate.id, candidate.value) = (self.last_candidate_id, *value);
        (candidate.priority, candidate.progress) = (priority, Progress::Queued);
        self.candidate_count += 1;
    }

    /// Drops the candidates that have not started, before they are selected again.
    pub fn drop_queued_candidates(&mut self) {
        for index in (0..self.candidate_count).rev() {
            let Candidate { progress, priority, .. } = *self.candidates[index];
            if progress == Progress::Queued && priority != Priority::Carried {
                self.candidate_count -= 1;
                self.candidates.swap(index, self.candidate_count);
            }
        }
    }

    /// Returns false if the limit is reached. Alternatives leave the last entry for a value that gets prepared.
    pub fn schedule_candidate(&mut self, value: &Value, priority: Priority) -> bool {
        let limit = self.candidates.len() - 1;
        if self.get_candidates().iter().any(|candidate| candidate.value == *value) {
            return true;
        }
        let has_room = self.candidate_count + usize::from(priority == Priority::Alternative && limit > 2) < limit;
        if has_room {
            self.push_candidate(value, priority);
        }
        has_room
    }

    /// Schedules the step of `value` in place of all others, unless it is a candidate. Call only before the decision.
    pub fn schedule_carried_value(&mut self, value: &Value) {
        match self.get_candidates().iter().position(|candidate| candidate.value == *value) {
            Some(index) => self.candidates[index].priority = Priority::Carried,
            None => {
                self.candidate_count = 0;
                self.push_candidate(value, Priority::Carried);
            }
        }
    }

    /// The result that the next slot has if it decides `value`, once that step has finished.
    #[inline]
    pub fn find_eager_result(&self, value: &Value) -> Option<EagerResult<'_>> {
        let Candidate { progress, result, .. } =
            &**self.get_candidates().iter().find(|candidate| candidate.value == *value)?;
        match *progress {
            Progress::Done => Some((&result.state, Ok(&result.setpoints))),
            Progress::Failed(failure) => Some((&result.state, Err(failure))),
            _ => None,
        }
    }

    /// Adopts the result for `value`, the decision of the next slot, or schedules its step ahead of all others.
    #[inline]
    pub fn apply_decision(&mut self, value: &Value) -> Outcome {
        let (index, was_candidate) = self.decided.unwrap_or_else(|| {
            let found = self.get_candidates().iter().position(|candidate| candidate.value == *value);
            let index = found.unwrap_or(self.candidate_count);
            if found.is_none() {
                self.push_candidate(value, Priority::Decided);
            }
            self.candidates[index].priority = Priority::Decided;
            (index, found.is_some())
        });
        self.decided = Some((index, was_candidate));
        let failure = match self.candidates[index].progress {
            Progress::Done => None,
            Progress::Failed(failure) if failure.is_abort() => return Outcome::Aborted,
            Progress::Failed(failure) => Some(failure),
            _ => return Outcome::Pending,
        };
        let execution_count =
            self.get_candidates().iter().filter(|candidate| candidate.progress != Progress::Queued).count();
        std::mem::swap(&mut self.current.state, &mut self.previous_state);
        std::mem::swap(&mut self.current, &mut self.candidates[index].result);
        self.previous_period = Some(self.period);
        (self.position.slot, self.period) = (self.position.slot + 1, value.period);
        (self.candidate_count, self.decided) = (0, None);
        Outcome::Applied { was_candidate, execution_count, failure }
    }

    /// Index of the best step that waits for a worker. After the decision only the decided value's is left.
    #[inline]
    fn find_waiting_index(&self) -> Option<usize> {
        let indexes = self.decided.map_or(0..self.candidate_count, |(index, _)| index..index + 1);
        let is_waiting = |&i: &usize| matches!(self.candidates[i].progress, Progress::Queued | Progress::Overdue);
        if indexes.len() <= 1 {
            return indexes.into_iter().find(is_waiting);
        }
        indexes.filter(is_waiting).rev().max_by_key(|&index| self.candidates[index].priority)
    }

    #[inline]
    pub fn get_waiting_priority(&self) -> Option<Priority> {
        self.find_waiting_index().map(|index| self.candidates[index].priority)
    }

    /// Copies the best waiting step into `job`. `write_input` supplies the readings of its value.
    #[inline]
    pub fn claim_step(&mut self, job: &mut StepJob, write_input: impl FnOnce(&Value, &mut InputBuffer)) -> bool {
        let Some(index) = self.find_waiting_index() else { return false };
        let candidate = &mut self.candidates[index];
        candidate.progress = Progress::Running;
        (job.candidate_id, job.priority, job.failure) = (candidate.id, candidate.priority, None);
        (job.previous_period, job.is_state_lost) = (self.period, self.position.slot == 0);
        write_input(&candidate.value, &mut job.input);
        job.result.state.copy_from_slice(&self.current.state);
        true
    }

    /// The first result of a candidate wins. Results of discarded candidates are ignored.
    #[inline]
    pub fn complete_step(&mut self, job: &mut StepJob) {
        let mut candidates = self.candidates[..self.candidate_count].iter_mut();
        if let Some(candidate) = candidates.find(|candidate| candidate.id == job.candidate_id)
            && matches!(candidate.progress, Progress::Running | Progress::Overdue)
        {
            candidate.progress = job.failure.map_or(Progress::Done, Progress::Failed);
            std::mem::swap(&mut candidate.result, &mut job.result);
        }
    }

    /// Lets other workers claim the steps that are running.
    pub fn repeat_running_steps(&mut self) {
        for candidate in &mut self.candidates[..self.candidate_count] {
            if candidate.progress == Progress::Running {
                candidate.progress = Progress::Overdue;
            }
        }
    }
}
