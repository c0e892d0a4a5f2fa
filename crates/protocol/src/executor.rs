//! The replicated state of each loop, and the competing executions of its next slot.
//!
//! The results are in three columns, whose roles rotate with each slot of a loop: the previous state, the current one, and the
//! result of the first candidate. Only further candidates take rows from a pool.

use crate::agreement::CandidateValue;
use crate::result_rows::ResultRows;
use crate::{LoopSet, Priority, SPECULATING_LOOP_COUNT, Settings, StepFailure, StepJob};
use quorumloop_wire::{CheckpointId, Period, PrefetchRange, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Queued,
    Running,
    /// Started once, and queued again because its worker is late.
    Overdue,
    Done(Option<StepFailure>),
}

#[derive(Clone, Copy)]
struct Candidate {
    /// Never reused, so a result that arrives after its slot is recognized.
    id: u64,
    /// Of its result.
    row: u16,
    /// Into [`Executor::values`], unless it `is_observation`.
    value_index: u16,
    is_observation: bool,
    priority: Priority,
    progress: Progress,
}

impl Candidate {
    #[inline(always)]
    fn find_waiting_priority(&self) -> Option<Priority> {
        matches!(self.progress, Progress::Queued | Progress::Overdue).then_some(self.priority)
    }
}

/// The state after a step, and its setpoints or failure.
pub type EagerResult<'a> = (&'a [u8], Result<&'a [f32], StepFailure>);

/// How the decided value of a slot came to be executed.
#[derive(Clone, Copy)]
pub struct Speculation {
    pub was_candidate: bool,
    pub execution_count: u8,
}

#[derive(Clone)]
pub struct LoopExecution {
    /// The last executed slot.
    pub position: CheckpointId,
    pub period: Period,
    /// That of the slot before it, unless the state `is_installed`.
    previous_period: Period,
    is_installed: bool,
    /// The period for which its setpoints may be signed. Under a trip it can be that of a later decided slot.
    pub output_period: Option<Period>,
    /// Present once the next slot is decided. Its value is then the only candidate.
    decision: Option<Speculation>,
    previous_row: u16,
    current_row: u16,
    /// One of the candidates has it, if there are any.
    next_row: u16,
    candidate_count: u8,
    /// That of the best step that waits for a worker.
    waiting_priority: Option<Priority>,
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct Executor {
    pub loops: Box<[LoopExecution]>,
    /// By rank, then by loop. A loop's candidates have the first ranks, in the order of their ids.
    candidates: Box<[Candidate]>,
    results: ResultRows,
    /// That of each loop's first candidate, and then one for each row of the pool.
    values: Box<[Value]>,
    spare_rows: Vec<u16>,
    /// Candidates per slot before the decision.
    candidate_limit: usize,
    last_candidate_id: u64,
    /// By [`LoopExecution::waiting_priority`].
    waiting_loops: [LoopSet; 4],
    /// Among them are all that have another candidate than the observation.
    pub disputed_loops: LoopSet,
}

impl Executor {
    pub fn new(settings: &Settings, loop_count: usize) -> Self {
        let spare_count = (settings.candidate_limit - 1) * loop_count.min(SPECULATING_LOOP_COUNT) + loop_count / 4;
        let (row_count, column_size) = (3 * loop_count + spare_count, loop_count as u16);
        let create_loop = |index| LoopExecution {
            position: CheckpointId::default(),
            period: 0,
            previous_period: 0,
            is_installed: true,
            output_period: None,
            decision: None,
            previous_row: index,
            current_row: column_size + index,
            next_row: 2 * column_size + index,
            candidate_count: 0,
            waiting_priority: None,
        };
        let candidate = Candidate {
            id: 0,
            row: 0,
            value_index: 0,
            is_observation: true,
            priority: Priority::Decided,
            progress: Progress::Queued,
        };
        Self {
            loops: (0..column_size).map(create_loop).collect(),
            candidates: vec![candidate; settings.candidate_limit * loop_count].into(),
            results: ResultRows::new(settings, row_count),
            values: vec![Value::create_empty(Period::MAX); loop_count + spare_count].into(),
            spare_rows: (3 * column_size..row_count as u16).collect(),
            candidate_limit: settings.candidate_limit,
            last_candidate_id: 0,
            waiting_loops: Default::default(),
            disputed_loops: LoopSet::EMPTY,
        }
    }

    /// The state after the loop's last executed slot.
    #[inline(always)]
    pub fn get_state(&self, index: usize) -> &[u8] {
        self.results.get_state(self.loops[index].current_row)
    }

    /// The setpoints of the loop's last executed slot, unless that has failed.
    #[inline(always)]
    pub fn get_setpoints(&self, index: usize) -> &[f32] {
        self.results.get_setpoints(self.loops[index].current_row)
    }

    /// Makes `setpoints` the loop's output for `period`, whose step has not been executed.
    pub fn set_output(&mut self, index: usize, period: Period, setpoints: &[f32]) {
        self.results.set_setpoints(self.loops[index].current_row, setpoints);
        self.loops[index].output_period = Some(period);
    }

    #[inline(always)]
    pub fn get_result_range(&self, index: usize) -> PrefetchRange {
        PrefetchRange::from_value(self.results.get_state(self.loops[index].next_row))
    }

    /// The period and the state of the slot before the last executed one, unless the state was installed since.
    pub fn find_previous_state(&self, index: usize) -> Option<(Period, &[u8])> {
        let LoopExecution { previous_period, previous_row, is_installed, .. } = self.loops[index];
        (!is_installed).then(|| (previous_period, self.results.get_state(previous_row)))
    }

    /// Lists the loop's indexes into `candidates`.
    #[inline(always)]
    fn list_candidates(&self, index: usize) -> impl Iterator<Item = usize> + use<> {
        let loop_count = self.loops.len();
        (0..usize::from(self.loops[index].candidate_count)).map(move |rank| rank * loop_count + index)
    }

    #[inline(always)]
    fn find_candidate(&self, index: usize, predicate: impl Fn(&Candidate) -> bool) -> Option<usize> {
        self.list_candidates(index).find(|&candidate_index| predicate(&self.candidates[candidate_index]))
    }

    #[inline(always)]
    fn has_value(&self, candidate: &Candidate, value: &CandidateValue) -> bool {
        match value {
            CandidateValue::Observation => candidate.is_observation,
            CandidateValue::Other(value) => {
                !candidate.is_observation && self.values[usize::from(candidate.value_index)] == *value
            }
        }
    }

    #[inline(always)]
    fn find_value(&self, index: usize, value: &CandidateValue) -> Option<usize> {
        self.find_candidate(index, |candidate| self.has_value(candidate, value))
    }

    /// The result that the loop's next slot has if it decides `value`, once that step has finished.
    #[inline(always)]
    pub fn find_eager_result(&self, index: usize, value: &CandidateValue) -> Option<EagerResult<'_>> {
        let Candidate { row, progress, .. } = self.candidates[self.find_value(index, value)?];
        let Progress::Done(failure) = progress else { return None };
        Some((self.results.get_state(row), failure.map_or(Ok(self.results.get_setpoints(row)), Err)))
    }

    /// The loops that have a waiting step of at least `priority_min`.
    #[inline]
    pub fn get_waiting_loops(&self, priority_min: Priority) -> LoopSet {
        self.waiting_loops[priority_min as usize..].iter().fold(LoopSet::EMPTY, |loops, &others| loops | others)
    }

    #[inline(always)]
    fn set_waiting_priority(&mut self, index: usize, priority: Option<Priority>) {
        if let Some(previous) = std::mem::replace(&mut self.loops[index].waiting_priority, priority) {
            self.waiting_loops[previous as usize].set_member(index, false);
        }
        priority.inspect(|&priority| self.waiting_loops[priority as usize].add_member(index));
    }

    #[inline(always)]
    fn update_waiting_priority(&mut self, index: usize) {
        let mut priority = None;
        self.list_candidates(index).for_each(|it| priority = priority.max(self.candidates[it].find_waiting_priority()));
        self.set_waiting_priority(index, priority);
    }

    #[inline(always)]
    fn push_candidate(&mut self, index: usize, value: &CandidateValue, priority: Priority) {
        let (loop_count, execution) = (self.loops.len(), &mut self.loops[index]);
        let (rank, waiting_priority) = (usize::from(execution.candidate_count), execution.waiting_priority);
        let row = if rank == 0 { execution.next_row } else { self.spare_rows.pop().expect("the pool has room") };
        execution.candidate_count += 1;
        self.last_candidate_id += 1;
        let value_index = if rank == 0 { index as u16 } else { row - 2 * loop_count as u16 };
        if let CandidateValue::Other(value) = value {
            self.values[usize::from(value_index)] = *value;
            self.disputed_loops.add_member(index);
        }
        let (id, is_observation) = (self.last_candidate_id, matches!(value, CandidateValue::Observation));
        self.candidates[rank * loop_count + index] =
            Candidate { id, row, value_index, is_observation, priority, progress: Progress::Queued };
        self.set_waiting_priority(index, waiting_priority.max(Some(priority)));
    }

    /// The first of the remaining candidates moves to the loop's own row, so that a single one takes none from the pool.
    fn drop_candidates(&mut self, index: usize, is_dropped: impl Fn(&Candidate) -> bool) {
        let (next_row, mut kept_count) = (self.loops[index].next_row, 0);
        for candidate_index in self.list_candidates(index) {
            let mut candidate = self.candidates[candidate_index];
            if candidate.row != next_row && (kept_count == 0 || is_dropped(&candidate)) {
                self.spare_rows.push(candidate.row);
            }
            if is_dropped(&candidate) {
                continue;
            }
            if kept_count == 0 && candidate.row != next_row {
                self.values[index] = self.values[usize::from(candidate.value_index)];
                if matches!(candidate.progress, Progress::Done(_)) {
                    self.results.copy_row(candidate.row, next_row);
                }
                (candidate.row, candidate.value_index) = (next_row, index as u16);
            }
            self.candidates[kept_count * self.loops.len() + index] = candidate;
            kept_count += 1;
        }
        self.loops[index].candidate_count = kept_count as u8;
        self.update_waiting_priority(index);
    }

    pub fn install_state(&mut self, index: usize, position: CheckpointId, period: Period, state: &[u8]) {
        self.drop_candidates(index, |_| true);
        let execution = &mut self.loops[index];
        (execution.position, execution.period) = (position, period);
        (execution.output_period, execution.is_installed, execution.decision) = (None, true, None);
        self.results.set_state(execution.current_row, state);
    }

    /// Call when the replica has observed in the slot of the candidates. Those before that are named by their frames.
    #[inline]
    pub fn rename_candidate<'a>(&mut self, index: usize, get_observation: impl Fn() -> &'a Value) {
        let is_observation =
            |it: &Candidate| !it.is_observation && self.values[usize::from(it.value_index)] == *get_observation();
        if let Some(candidate_index) = self.find_candidate(index, is_observation) {
            self.candidates[candidate_index].is_observation = true;
        }
        self.disputed_loops.set_member(index, self.find_candidate(index, |it| !it.is_observation).is_some());
    }

    /// Drops the candidates that have not started, before they are selected again.
    #[inline]
    pub fn drop_queued_candidates(&mut self, index: usize) {
        if self.loops[index].waiting_priority.is_some() {
            self.drop_candidates(index, |it| it.progress == Progress::Queued && it.priority != Priority::Carried);
        }
    }

    /// Returns false if there is no room. Alternatives leave the last entry for a value that gets prepared.
    #[inline(always)]
    pub fn schedule_candidate(&mut self, index: usize, value: &CandidateValue, priority: Priority) -> bool {
        let candidate_count = usize::from(self.loops[index].candidate_count);
        if candidate_count > 0 {
            if self.find_value(index, value).is_some() {
                return true;
            }
            let reserve = usize::from(priority == Priority::Alternative && self.candidate_limit > 2);
            if candidate_count + reserve >= self.candidate_limit || self.spare_rows.is_empty() {
                return false;
            }
        }
        self.push_candidate(index, value, priority);
        true
    }

    /// Gives `value` the `priority`, and drops all other candidates unless it was one and `keeps_others`.
    /// Returns true if it was a candidate.
    pub fn promote_value(
        &mut self,
        index: usize,
        value: &CandidateValue,
        priority: Priority,
        keeps_others: bool,
    ) -> bool {
        let id = self.find_value(index, value).map(|candidate_index| {
            self.candidates[candidate_index].priority = priority;
            self.candidates[candidate_index].id
        });
        self.drop_candidates(index, |candidate| id.is_none_or(|id| id != candidate.id && !keeps_others));
        if id.is_none() {
            self.push_candidate(index, value, priority);
        }
        id.is_some()
    }

    /// Makes `value`, the decision of the slot after the last executed one, the only candidate.
    #[inline(always)]
    pub fn store_decision(&mut self, index: usize, value: &CandidateValue) {
        if self.loops[index].candidate_count != 1 || !self.has_value(&self.candidates[index], value) {
            return self.replace_candidates(index, value);
        }
        self.candidates[index].priority = Priority::Decided;
        self.loops[index].decision = Some(Speculation { was_candidate: true, execution_count: 1 });
        if self.loops[index].waiting_priority.is_some() {
            self.set_waiting_priority(index, Some(Priority::Decided));
        }
    }

    fn replace_candidates(&mut self, index: usize, value: &CandidateValue) {
        let started = self.list_candidates(index).filter(|&it| self.candidates[it].progress != Progress::Queued);
        let started_count = started.count() as u8;
        let was_candidate = self.promote_value(index, value, Priority::Decided, false);
        let execution_count = started_count + u8::from(self.candidates[index].progress == Progress::Queued);
        self.loops[index].decision = Some(Speculation { was_candidate, execution_count });
    }

    /// Once the decided step, which is of `period`, has finished, returns its failure. Its result becomes the loop's state unless
    /// it was [aborted](StepFailure::is_abort).
    #[inline(always)]
    pub fn apply_decision(&mut self, index: usize, period: Period) -> Option<(Speculation, Option<StepFailure>)> {
        let execution = &mut self.loops[index];
        let (speculation, Progress::Done(failure)) = (execution.decision?, self.candidates[index].progress) else {
            return None;
        };
        if !failure.is_some_and(StepFailure::is_abort) {
            (execution.previous_row, execution.current_row, execution.next_row) =
                (execution.current_row, execution.next_row, execution.previous_row);
            (execution.previous_period, execution.is_installed) = (execution.period, false);
            (execution.position.slot, execution.period) = (execution.position.slot + 1, period);
            (execution.decision, execution.candidate_count) = (None, 0);
        }
        Some((speculation, failure))
    }

    /// Copies the best waiting step into `job`. If `copy_readings` has none for it, a candidate that has never
    /// started is dropped, and any other is left to its first worker. `copy_readings` gets no value for the observation.
    #[inline(always)]
    pub fn claim_step(
        &mut self,
        index: usize,
        job: &mut StepJob,
        copy_readings: impl FnOnce(Option<&Value>, &mut StepJob) -> bool,
    ) -> bool {
        let LoopExecution { position, period, current_row, candidate_count, waiting_priority, .. } = self.loops[index];
        let Some(priority) = waiting_priority else { return false };
        let is_best = |candidate: &Candidate| candidate.find_waiting_priority() == waiting_priority;
        let candidate_index = if candidate_count == 1 { Some(index) } else { self.find_candidate(index, is_best) };
        let candidate = &mut self.candidates[candidate_index.expect("a candidate has the waiting priority")];
        (job.candidate_id, job.priority, job.failure) = (candidate.id, priority, None);
        let is_new = std::mem::replace(&mut candidate.progress, Progress::Running) == Progress::Queued;
        if !copy_readings((!candidate.is_observation).then(|| &self.values[usize::from(candidate.value_index)]), job) {
            self.drop_candidates(index, |candidate| is_new && candidate.id == job.candidate_id);
            return false;
        }
        (job.previous_period, job.is_state_lost) = (period, position.slot == 0);
        job.result.state.copy_from_slice(self.results.get_state(current_row));
        if candidate_count == 1 {
            self.set_waiting_priority(index, None)
        } else {
            self.update_waiting_priority(index)
        }
        true
    }

    /// The first result of a candidate wins. Results of discarded candidates are ignored.
    #[inline(always)]
    pub fn complete_step(&mut self, index: usize, job: &StepJob) {
        let is_unfinished = |it: &Candidate| it.id == job.candidate_id && !matches!(it.progress, Progress::Done(_));
        let Some(candidate_index) = self.find_candidate(index, is_unfinished) else { return };
        let candidate = &mut self.candidates[candidate_index];
        self.results.set_state(candidate.row, &job.result.state);
        self.results.set_setpoints(candidate.row, &job.result.setpoints);
        if std::mem::replace(&mut candidate.progress, Progress::Done(job.failure)) != Progress::Running {
            self.update_waiting_priority(index);
        }
    }

    /// Queues a claimed step again.
    pub fn return_step(&mut self, index: usize, candidate_id: u64) {
        let is_running = |it: &Candidate| it.id == candidate_id && it.progress == Progress::Running;
        if let Some(candidate_index) = self.find_candidate(index, is_running) {
            self.candidates[candidate_index].progress = Progress::Queued;
            self.update_waiting_priority(index);
        }
    }

    /// Returns `None` if the candidate has been dropped or has a result. One that does not exist yet has the lowest priority.
    /// With a `prepared_value`, no other undecided one is likely.
    pub fn find_step_priority(
        &self,
        index: usize,
        candidate_id: u64,
        prepared_value: Option<CandidateValue>,
    ) -> Option<Priority> {
        if candidate_id > self.last_candidate_id {
            return Some(Priority::Alternative);
        }
        let candidate = &self.candidates[self.find_candidate(index, |candidate| candidate.id == candidate_id)?];
        match prepared_value.filter(|_| candidate.priority < Priority::Carried) {
            _ if matches!(candidate.progress, Progress::Done(_)) => None,
            Some(value) if self.has_value(candidate, &value) => Some(Priority::Likely),
            Some(_) => Some(Priority::Alternative),
            None => Some(candidate.priority),
        }
    }

    /// Lets other workers claim the steps of `loops` that are running, except the candidates of `excluded_ids`.
    pub fn repeat_running_steps(&mut self, loops: LoopSet, excluded_ids: &[u64]) {
        for index in loops {
            for candidate_index in self.list_candidates(index) {
                let candidate = &mut self.candidates[candidate_index];
                if candidate.progress == Progress::Running && !excluded_ids.contains(&candidate.id) {
                    candidate.progress = Progress::Overdue;
                }
            }
            self.update_waiting_priority(index);
        }
    }
}
