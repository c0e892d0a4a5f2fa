//! The replicated state of each loop, and the competing executions of its next slot.

use crate::agreement::CandidateValue;
use crate::step::StepResult;
use crate::{LoopSet, Priority, SPECULATING_LOOP_COUNT, Settings, StepFailure, StepJob, allocate_bytes};
use quorumloop_wire::{CheckpointId, Period, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Queued,
    Running,
    /// Started once, and queued again because its worker is late.
    Overdue,
    Done(Option<StepFailure>),
}

#[derive(educe::Educe)]
#[educe(Clone)]
struct Candidate {
    /// Never reused, so a result that arrives after its slot is recognized.
    id: u64,
    value: CandidateValue,
    priority: Priority,
    progress: Progress,
    result: StepResult,
}

/// The state after a step, and its setpoints or failure.
pub type EagerResult<'a> = (&'a [u8], Result<&'a [f32], StepFailure>);

/// How the decided value of a slot came to be executed.
#[derive(Clone, Copy)]
pub struct Speculation {
    pub was_candidate: bool,
    pub execution_count: usize,
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct LoopExecution {
    /// The last executed slot.
    pub position: CheckpointId,
    pub period: Period,
    /// Its setpoints may be signed.
    pub has_output: bool,
    pub current: StepResult,
    /// The period and the state of the slot before it. There is no period if `current` was installed.
    pub previous_period: Option<Period>,
    pub previous_state: Box<[u8]>,
    /// Present once the next slot is decided. Its value is then the only candidate.
    pub decision: Option<Speculation>,
    #[expect(clippy::vec_box, reason = "the boxes move between the loops and the pool")]
    candidates: Vec<Box<Candidate>>,
}

impl LoopExecution {
    /// The result that the next slot has if it decides `value`, once that step has finished.
    #[inline]
    pub fn find_eager_result(&self, value: &CandidateValue) -> Option<EagerResult<'_>> {
        let Candidate { progress, result, .. } =
            &**self.candidates.iter().find(|candidate| candidate.value == *value)?;
        let Progress::Done(failure) = *progress else { return None };
        Some((&result.state, failure.map_or(Ok(&result.setpoints), Err)))
    }

    /// The best step that waits for a worker.
    #[inline(always)]
    fn find_waiting_candidate(&mut self) -> Option<&mut Candidate> {
        let is_waiting =
            |candidate: &&mut Candidate| matches!(candidate.progress, Progress::Queued | Progress::Overdue);
        let waiting = self.candidates.iter_mut().map(Box::as_mut).filter(is_waiting);
        waiting.reduce(|best, candidate| if candidate.priority > best.priority { candidate } else { best })
    }
}

#[derive(Default)]
pub struct Executor {
    pub loops: Box<[LoopExecution]>,
    /// Candidates per slot before the decision.
    candidate_limit: usize,
    /// The pool has one candidate for each loop, and `spare_count` more that no loop has taken.
    #[expect(clippy::vec_box, reason = "the boxes move between the loops and the pool")]
    pool: Vec<Box<Candidate>>,
    spare_count: usize,
    last_candidate_id: u64,
    /// By [`Priority`]: the loops with a waiting step of at least that.
    waiting_loops: [LoopSet; 4],
}

impl Clone for Executor {
    fn clone(&self) -> Self {
        Self { loops: self.loops.clone(), pool: self.pool.clone(), ..*self }
    }

    /// Allocates nothing if both have the same size, because each loop first takes as many candidates as it has in `source`.
    fn clone_from(&mut self, source: &Self) {
        let Self { mut loops, mut pool, .. } = std::mem::take(self);
        loops.iter_mut().for_each(|execution| pool.append(&mut execution.candidates));
        for (execution, source) in loops.iter_mut().zip(&source.loops) {
            execution.candidates.extend(pool.drain(pool.len().saturating_sub(source.candidates.len())..));
        }
        loops.clone_from(&source.loops);
        pool.clone_from(&source.pool);
        *self = Self { loops, pool, ..*source };
    }
}

impl Executor {
    pub fn new(settings: &Settings, loop_count: usize) -> Self {
        let spare_count = (settings.candidate_limit - 1) * loop_count.min(SPECULATING_LOOP_COUNT) + loop_count / 4;
        let (value, priority, result) = (CandidateValue::Observation, Priority::Decided, StepResult::new(settings));
        let candidate = Box::new(Candidate { id: 0, value, priority, progress: Progress::Queued, result });
        let create_loop = |_| LoopExecution {
            position: CheckpointId::default(),
            period: 0,
            has_output: false,
            current: StepResult::new(settings),
            previous_period: None,
            previous_state: allocate_bytes(settings.state_size),
            decision: None,
            candidates: Vec::with_capacity(settings.candidate_limit),
        };
        Self {
            loops: (0..loop_count).map(create_loop).collect(),
            candidate_limit: settings.candidate_limit,
            pool: vec![candidate; loop_count + spare_count],
            spare_count,
            last_candidate_id: 0,
            waiting_loops: Default::default(),
        }
    }

    /// The loops that have a waiting step of at least `priority_min`.
    #[inline]
    pub fn get_waiting_loops(&self, priority_min: Priority) -> LoopSet {
        self.waiting_loops[priority_min as usize]
    }

    #[inline(always)]
    fn update_waiting_loops(&mut self, index: usize) {
        let priority = self.loops[index].find_waiting_candidate().map(|candidate| candidate.priority);
        for (loops, priority_min) in self.waiting_loops.iter_mut().zip([
            Priority::Alternative,
            Priority::Likely,
            Priority::Carried,
            Priority::Decided,
        ]) {
            loops.set_member(index, priority >= Some(priority_min));
        }
    }

    #[inline(always)]
    fn push_candidate(&mut self, index: usize, value: &CandidateValue, priority: Priority) {
        let candidates = &mut self.loops[index].candidates;
        self.spare_count -= usize::from(!candidates.is_empty());
        self.last_candidate_id += 1;
        let mut candidate = self.pool.pop().expect("the pool has room");
        (candidate.id, candidate.priority, candidate.progress) = (self.last_candidate_id, priority, Progress::Queued);
        if candidate.value != *value {
            candidate.value = *value;
        }
        candidates.push(candidate);
        self.update_waiting_loops(index);
    }

    #[inline]
    fn drop_candidates(&mut self, index: usize, is_dropped: impl Fn(&Candidate) -> bool) {
        let candidates = &mut self.loops[index].candidates;
        while let Some(position) = candidates.iter().rposition(|candidate| is_dropped(candidate)) {
            self.pool.push(candidates.remove(position));
            self.spare_count += usize::from(!candidates.is_empty());
        }
        self.update_waiting_loops(index);
    }

    pub fn install_state(&mut self, index: usize, position: CheckpointId, period: Period, state: &[u8]) {
        self.drop_candidates(index, |_| true);
        let execution = &mut self.loops[index];
        (execution.position, execution.period) = (position, period);
        (execution.has_output, execution.previous_period, execution.decision) = (false, None, None);
        execution.current.state.copy_from_slice(state);
    }

    /// Call when the replica has observed in the slot of the candidates. Those before that are named by their frames.
    #[inline]
    pub fn rename_candidate<'a>(&mut self, index: usize, get_observation: impl Fn() -> &'a Value) {
        let mut candidates = self.loops[index].candidates.iter_mut();
        let is_observation =
            |value: &CandidateValue| matches!(value, CandidateValue::Other(value) if value == get_observation());
        if let Some(candidate) = candidates.find(|candidate| is_observation(&candidate.value)) {
            candidate.value = CandidateValue::Observation;
        }
    }

    /// Drops the candidates that have not started, before they are selected again.
    pub fn drop_queued_candidates(&mut self, index: usize) {
        self.drop_candidates(index, |candidate| {
            candidate.progress == Progress::Queued && candidate.priority != Priority::Carried
        });
    }

    /// Returns false if there is no room. Alternatives leave the last entry for a value that gets prepared.
    #[inline(always)]
    pub fn schedule_candidate(&mut self, index: usize, value: &CandidateValue, priority: Priority) -> bool {
        let candidates = &self.loops[index].candidates;
        if candidates.iter().any(|candidate| candidate.value == *value) {
            return true;
        }
        let reserve = usize::from(priority == Priority::Alternative && self.candidate_limit > 2);
        let has_room =
            candidates.is_empty() || (candidates.len() + reserve < self.candidate_limit && self.spare_count > 0);
        if has_room {
            self.push_candidate(index, value, priority);
        }
        has_room
    }

    /// Gives `value` the `priority`, and drops all other candidates unless it was one and `keeps_others`.
    /// Returns true if it was a candidate.
    #[inline]
    pub fn promote_value(
        &mut self,
        index: usize,
        value: &CandidateValue,
        priority: Priority,
        keeps_others: bool,
    ) -> bool {
        let candidate = self.loops[index].candidates.iter_mut().find(|candidate| candidate.value == *value);
        let id = candidate.map(|candidate| {
            candidate.priority = priority;
            candidate.id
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
        let execution = &mut self.loops[index];
        if let [candidate] = &mut execution.candidates[..]
            && candidate.value == *value
        {
            candidate.priority = Priority::Decided;
            execution.decision = Some(Speculation { was_candidate: true, execution_count: 1 });
            if !matches!(candidate.progress, Progress::Done(_)) {
                self.update_waiting_loops(index);
            }
        } else {
            self.replace_candidates(index, value);
        }
    }

    fn replace_candidates(&mut self, index: usize, value: &CandidateValue) {
        let candidates = self.loops[index].candidates.iter();
        let started_count = candidates.filter(|candidate| candidate.progress != Progress::Queued).count();
        let was_candidate = self.promote_value(index, value, Priority::Decided, false);
        let execution = &mut self.loops[index];
        let execution_count = started_count + usize::from(execution.candidates[0].progress == Progress::Queued);
        execution.decision = Some(Speculation { was_candidate, execution_count });
    }

    /// Once the decided step, which is of `period`, has finished, returns its failure. Its result becomes the loop's state unless
    /// it was [aborted](StepFailure::is_abort).
    #[inline]
    pub fn apply_decision(&mut self, index: usize, period: Period) -> Option<(Speculation, Option<StepFailure>)> {
        let execution = &mut self.loops[index];
        let (speculation, candidate) = (execution.decision?, &mut *execution.candidates[0]);
        let Progress::Done(failure) = candidate.progress else { return None };
        if !failure.is_some_and(StepFailure::is_abort) {
            std::mem::swap(&mut execution.current.state, &mut execution.previous_state);
            std::mem::swap(&mut execution.current, &mut candidate.result);
            (execution.previous_period, execution.decision) = (Some(execution.period), None);
            (execution.position.slot, execution.period) = (execution.position.slot + 1, period);
            self.pool.push(execution.candidates.pop().expect("the decision is a candidate"));
        }
        Some((speculation, failure))
    }

    /// Copies the best waiting step into `job`. If `copy_readings` has none for it, a candidate that has never
    /// started is dropped, and any other is left to its first worker.
    #[inline]
    pub fn claim_step(
        &mut self,
        index: usize,
        job: &mut StepJob,
        copy_readings: impl FnOnce(&CandidateValue, &mut StepJob) -> bool,
    ) -> bool {
        let Some(candidate) = self.loops[index].find_waiting_candidate() else { return false };
        (job.candidate_id, job.priority, job.failure) = (candidate.id, candidate.priority, None);
        let is_new = std::mem::replace(&mut candidate.progress, Progress::Running) == Progress::Queued;
        if !copy_readings(&candidate.value, job) {
            self.drop_candidates(index, |candidate| is_new && candidate.id == job.candidate_id);
            return false;
        }
        let execution = &self.loops[index];
        (job.previous_period, job.is_state_lost) = (execution.period, execution.position.slot == 0);
        job.result.state.copy_from_slice(&execution.current.state);
        self.update_waiting_loops(index);
        true
    }

    /// The first result of a candidate wins. Results of discarded candidates are ignored.
    #[inline]
    pub fn complete_step(&mut self, index: usize, job: &mut StepJob) {
        let candidate = self.loops[index].candidates.iter_mut().find(|candidate| candidate.id == job.candidate_id);
        let Some(candidate) = candidate.filter(|candidate| !matches!(candidate.progress, Progress::Done(_))) else {
            return;
        };
        std::mem::swap(&mut candidate.result, &mut job.result);
        if std::mem::replace(&mut candidate.progress, Progress::Done(job.failure)) != Progress::Running {
            self.update_waiting_loops(index);
        }
    }

    /// Queues a claimed step again.
    pub fn return_step(&mut self, index: usize, candidate_id: u64) {
        let candidate = self.loops[index].candidates.iter_mut().find(|candidate| candidate.id == candidate_id);
        if let Some(candidate) = candidate.filter(|candidate| candidate.progress == Progress::Running) {
            candidate.progress = Progress::Queued;
            self.update_waiting_loops(index);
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
        let candidate = self.loops[index].candidates.iter().find(|candidate| candidate.id == candidate_id)?;
        match prepared_value.filter(|_| candidate.priority < Priority::Carried) {
            _ if matches!(candidate.progress, Progress::Done(_)) => None,
            Some(value) => Some(if value == candidate.value { Priority::Likely } else { Priority::Alternative }),
            None => Some(candidate.priority),
        }
    }

    /// Lets other workers claim the steps of `loops` that are running, except the candidates of `excluded_ids`.
    pub fn repeat_running_steps(&mut self, loops: LoopSet, excluded_ids: &[u64]) {
        for index in loops {
            let candidates = self.loops[index].candidates.iter_mut();
            candidates
                .filter(|candidate| candidate.progress == Progress::Running && !excluded_ids.contains(&candidate.id))
                .for_each(|candidate| candidate.progress = Progress::Overdue);
            self.update_waiting_loops(index);
        }
    }
}
