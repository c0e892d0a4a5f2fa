//! Connects agreement to the executor: candidates before the decision, the kept result after it.

use super::Replica;
use crate::agreement::{CandidateValue, get_loop_index};
use crate::executor::{LoopExecution, Speculation};
use crate::{
    Effects, Execution, ExecutionMode, LoopSet, Priority, RestartCause, SPECULATING_LOOP_COUNT, SlotSet, StepFailure,
    StepJob,
};
use quorumloop_wire::{Epoch, LoopId, OutputStatement, Period, SOURCE_COUNT_MAX, SlotIndex};

/// Setpoints that the replica vouches for.
#[derive(Clone, Copy, Debug)]
pub struct Output<'a> {
    pub loop_id: LoopId,
    pub epoch: Epoch,
    pub period: Period,
    /// The undecided slot, in an early vote.
    pub early_slot: Option<SlotIndex>,
    pub setpoints: &'a [f32],
}

impl Output<'_> {
    /// Appends the statement to sign.
    #[inline]
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        OutputStatement::encode(self.loop_id, self.epoch, self.period, self.early_slot, self.setpoints, bytes);
    }
}

impl Replica {
    /// The state after the loop's last executed slot.
    pub fn get_state(&self, index: usize) -> &[u8] {
        &self.executor.loops[index].current.state
    }

    /// The loops for which [`Self::claim_step`] has a step of at least `priority_min`.
    #[inline]
    pub fn get_waiting_loops(&self, priority_min: Priority) -> LoopSet {
        let recomputing_loops = self.recomputing_loops.keep_if(priority_min == Priority::Alternative);
        (self.executor.get_waiting_loops(priority_min) | recomputing_loops) - self.backlog.skipping_loops
    }

    /// The loops in which a step of rule L waits. [`Self::get_waiting_loops`] counts it as an alternative, but a new epoch needs it.
    #[inline]
    pub fn get_recomputing_loops(&self) -> LoopSet {
        self.recomputing_loops & self.get_waiting_loops(Priority::Alternative)
    }

    /// Copies the loop's best waiting step into `job`. Returns false if there is none, or if its readings are gone.
    #[inline]
    pub fn claim_step(&mut self, index: usize, job: &mut StepJob) -> bool {
        job.loop_id = self.get_loop_id(index);
        if self.recomputing_loops.contains(index) && !self.executor.get_waiting_loops(Priority::Likely).contains(index)
        {
            return self.claim_recomputed_step(index, job);
        }
        let slot = self.executor.loops[index].position.slot + 1;
        self.executor.claim_step(index, job, |value, job| {
            match value {
                _ if self.unexecuted_loops.contains(index) => job.set_input(&self.log.get_readings(index, slot)),
                CandidateValue::Observation => {
                    job.set_input(&self.agreement.get_observed_row(self.agreement.get_open_slot(index)))
                }
                CandidateValue::Other(value) => {
                    let (input, true) = self.agreement.frames.get_input(index, value) else { return false };
                    job.set_input(&input);
                }
            }
            true
        })
    }

    /// Takes the result of a claimed step. `job` can then be reused.
    #[inline]
    pub fn complete_step(&mut self, job: &mut StepJob) {
        let index = self.find_index(job.loop_id).expect("the job is from this replica");
        if job.priority == Priority::Carried {
            self.complete_recomputed_step(index, job);
        }
        self.executor.complete_step(index, job);
        self.executable_loops.add_member(index);
    }

    /// Takes back a claimed step that has not been executed. Its priority must not be [`Priority::Carried`].
    pub fn return_step(&mut self, index: usize, candidate_id: u64) {
        self.executor.return_step(index, candidate_id);
    }

    /// Returns the current priority of a claimed step, or `None` once its result is of no use. An outdated copy of the replica
    /// returns `None` only if the current one does.
    pub fn find_step_priority(&self, index: usize, candidate_id: u64) -> Option<Priority> {
        let prepared_value = self.agreement.find_prepared_candidate(self.agreement.get_open_slot(index));
        self.executor.find_step_priority(index, candidate_id, prepared_value)
    }

    /// Offers the running steps again, except the candidates of `excluded_ids`, in case the thread that holds them has stalled.
    /// `FETCH` recovers its messages.
    pub fn repeat_steps(&mut self, excluded_ids: &[u64]) {
        self.executor.repeat_running_steps(self.loops, excluded_ids);
    }

    /// With `is_wide` off, no alternative is a candidate, and after a discarded observation not even the next. That
    /// suits a step that fits in the two rounds between this replica's prepare and the decision.
    #[inline]
    pub fn set_speculation(&mut self, index: usize, is_wide: bool) {
        self.speculating_loops.set_member(index, is_wide);
    }

    /// Turns wide [speculation](Self::set_speculation) on, also for the votes that the loop's open slot already holds.
    pub fn widen_speculation(&mut self, index: usize) {
        if !self.speculating_loops.contains(index) {
            self.speculating_loops.add_member(index);
            self.agreement.request_candidates(self.agreement.get_open_slot(index));
        }
    }

    /// With `is_optimistic`, the observation is a candidate even after a discarded one, as long as few loops have had one.
    /// Only its step can show in time that a quick loop has turned slow.
    pub fn set_optimism(&mut self, index: usize, is_optimistic: bool) {
        self.optimistic_loops.set_member(index, is_optimistic);
    }

    /// The actuator's clock may be up to Δ behind.
    #[inline]
    fn is_timely(&self, period: Period) -> bool {
        self.clock.now < self.settings.timing.get_tick(period + 1) + self.settings.timing.delay_bound_ns
    }

    /// Returns the loop's newest setpoints if this replica may sign them and their period has not ended.
    #[inline]
    pub fn find_output(&self, index: usize) -> Option<Output<'_>> {
        let (loop_id, execution) = (self.get_loop_id(index), &self.executor.loops[index]);
        let (epoch, period, setpoints) = (execution.position.epoch, execution.period, &execution.current.setpoints);
        (execution.has_output && self.is_timely(period)).then_some(Output {
            loop_id,
            epoch,
            period,
            early_slot: None,
            setpoints,
        })
    }

    /// The loops for which [`Self::take_early_output`] has a vote.
    pub fn get_early_output_loops(&self) -> LoopSet {
        let loops = self.agreement.get_committed_loops().keep_if(self.settings.early_votes) - self.early_voted_loops;
        loops.select_members(|index| self.find_early_output(index).is_some())
    }

    /// Returns, once, the eager result of the value that this replica has committed in ballot 0 of the open slot.
    pub fn take_early_output(&mut self, index: usize) -> Option<Output<'_>> {
        if !self.settings.early_votes
            || self.early_voted_loops.contains(index)
            || self.find_early_output(index).is_none()
        {
            return None;
        }
        self.early_voted_loops.add_member(index);
        self.find_early_output(index)
    }

    /// Returns the outputs of the undecided loops if this replica's commits of ballot 0 are decided, or `None` unless each has
    /// one. They must not be sent.
    pub fn find_expected_outputs(&self) -> Option<impl Iterator<Item = Output<'_>>> {
        let loops = self.undecided_loops;
        let is_committed = !loops.is_empty() && loops == self.agreement.get_committed_loops();
        let outputs = move || loops.into_iter().map(|index| self.find_early_output(index));
        (is_committed && outputs().all(|output| output.is_some()))
            .then(|| outputs().flatten().map(|output| Output { early_slot: None, ..output }))
    }

    fn find_early_output(&self, index: usize) -> Option<Output<'_>> {
        let (head, (value, period)) =
            (self.log.heads[index].position, self.agreement.find_initial_commit(self.agreement.get_open_slot(index))?);
        // While execution lags, the candidates are those of an earlier slot.
        if !self.is_voting(index) || self.unexecuted_loops.contains(index) || !self.is_timely(period) {
            return None;
        }
        let (loop_id, setpoints) =
            (self.get_loop_id(index), self.executor.loops[index].find_eager_result(&value)?.1.ok()?);
        Some(Output { loop_id, epoch: head.epoch, period, early_slot: Some(head.slot + 1), setpoints })
    }

    /// Applies the results of the decided steps that have finished.
    pub(super) fn execute_decisions(&mut self, effects: &mut impl Effects) {
        for index in std::mem::take(&mut self.executable_loops) & self.unexecuted_loops {
            let LoopExecution { position, period: previous_period, .. } = self.executor.loops[index];
            match self.executor.apply_decision(index, self.log.get_readings(index, position.slot + 1).period) {
                None => {}
                Some((_, Some(failure))) if failure.is_abort() => {
                    // Each restart would renew the fence and the stall clock, so peers that keep supplying this slot
                    // would prevent a new epoch. A replica that cannot vote anyway waits for a later certificate.
                    let is_repeated = self.recoveries[index].aborted_after.replace(position) == Some(position);
                    if !is_repeated || !self.has_forgotten_votes(index) {
                        self.restart_loop(index, RestartCause::StepFailed, effects)
                    }
                }
                Some((speculation, failure)) => {
                    self.finish_slot(index, previous_period, speculation, failure, effects);
                    self.start_next_decision(index);
                }
            }
        }
    }

    /// Schedules the step of the slot after the last executed one, if that is decided.
    #[inline]
    pub(super) fn start_next_decision(&mut self, index: usize) {
        let slot = self.executor.loops[index].position.slot + 1;
        let is_decided = slot <= self.log.heads[index].position.slot;
        self.unexecuted_loops.set_member(index, is_decided);
        if is_decided {
            // The loop has no candidate that the decision could match, and its step reads the log.
            self.executor.store_decision(index, &CandidateValue::Observation);
            // Agreement waits while execution lags.
            self.needs_agreement = true;
        }
    }

    /// Reports the slot that has just been executed, and takes its checkpoint if one is due.
    #[inline]
    fn finish_slot(
        &mut self,
        index: usize,
        previous_period: Period,
        Speculation { was_candidate, execution_count }: Speculation,
        failure: Option<StepFailure>,
        effects: &mut impl Effects,
    ) {
        let LoopExecution { position, period, .. } = self.executor.loops[index];
        let entry = self.log.find_entry(index, position.slot).expect("the log holds every slot that is not executed");
        let is_voted = entry.is_voted && self.is_voting(index);
        self.executor.loops[index].has_output = is_voted && failure.is_none();
        let is_new_interval = self.get_checkpoint_period(index, period) > previous_period;
        let evidence = (is_new_interval && is_voted).then(|| {
            let mut evidence = self.evidence.take_evidence(index);
            evidence.faulty = evidence.faulty.add_replicas(self.recoveries[index].checkpoints.find_false_signers());
            evidence
        });
        let (result, input) = (&self.executor.loops[index].current, self.log.get_input(index, position.slot));
        effects.report_execution(&Execution {
            loop_id: self.get_loop_id(index),
            position,
            input,
            setpoints: if failure.is_none() { &result.setpoints } else { &[] },
            failure,
            state: &result.state,
            is_output: self.find_output(index).is_some(),
            was_candidate,
            execution_count,
            milestones: entry.milestones,
            evidence,
        });
        // The last source is the operator's command, which is confirmed only once a checkpoint with it is saved.
        if is_new_interval || !input.frames[SOURCE_COUNT_MAX - 1].is_empty() {
            self.recoveries[index].checkpoints.store_snapshot(position, period, &result.state, is_voted, self.clock);
            self.note_checkpoint_change(index);
        }
    }

    /// Call with the slots in which the replica has just observed.
    #[inline]
    pub(super) fn rename_candidates(&mut self, slots: SlotSet) {
        for index in self.agreement.select_open_loops(slots) - self.unexecuted_loops {
            self.executor
                .rename_candidate(index, || self.agreement.get_observation(self.agreement.get_open_slot(index)));
        }
    }

    pub(super) fn schedule_candidates(&mut self) {
        let loops = (self.loops - self.unexecuted_loops).keep_if(self.settings.mode == ExecutionMode::Eager);
        // What made a recovery ballot discard one observation usually persists.
        let mut pessimistic_loops = self.mispredicted_loops - self.speculating_loops;
        pessimistic_loops -= self.optimistic_loops.keep_if(pessimistic_loops.count_members() <= SPECULATING_LOOP_COUNT);
        let (undisputed, disputed) = self.agreement.take_changed_slots(loops, pessimistic_loops);
        for slot in undisputed {
            self.executor.schedule_candidate(get_loop_index(slot), &CandidateValue::Observation, Priority::Likely);
        }
        for (slot, index) in disputed.into_iter().map(|slot| (slot, get_loop_index(slot))) {
            let priority_min = match (self.speculating_loops.contains(index), pessimistic_loops.contains(index)) {
                (true, _) => Priority::Alternative,
                (false, false) => Priority::Likely,
                (false, true) => Priority::Decided,
            };
            self.executor.drop_queued_candidates(index);
            let schedule = |value: &CandidateValue, priority| self.executor.schedule_candidate(index, value, priority);
            self.agreement.select_candidates(slot, priority_min, schedule);
        }
    }
}
