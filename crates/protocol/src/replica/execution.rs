//! Connects agreement to the executor: candidates before the decision, the kept result after it.

use super::Replica;
use crate::agreement::{CandidateValue, get_loop_index};
use crate::executor::LoopExecution;
use crate::{
    Effects, Event, Execution, ExecutionMode, LoopSet, Priority, RestartCause, SPECULATING_LOOP_COUNT, STALL_PERIODS,
    SlotSet, StepFailure, StepJob,
};
use quorumloop_wire::{
    CheckpointId, Epoch, Input, LoopId, OutputStatement, Period, PrefetchRange, SOURCE_COUNT_MAX, SlotIndex,
    TripHistory,
};

/// Setpoints that the replica vouches for.
#[derive(Clone, Copy, Debug)]
pub struct Output<'a> {
    pub loop_id: LoopId,
    pub epoch: Epoch,
    pub period: Period,
    /// The undecided slot, in an early vote.
    pub early_slot: Option<SlotIndex>,
    pub setpoints: &'a [f32],
    /// It has the operator's trips as of that period.
    pub state: &'a [u8],
}

impl Output<'_> {
    /// Appends the statement to sign. `trips` are those of [`Self::state`].
    #[inline]
    pub fn encode(&self, trips: TripHistory, bytes: &mut Vec<u8>) {
        OutputStatement::encode(self.loop_id, self.epoch, self.period, trips, self.early_slot, self.setpoints, bytes);
    }
}

impl Replica {
    /// The state after the loop's last executed slot.
    #[inline]
    pub fn get_state(&self, index: usize) -> &[u8] {
        self.executor.get_state(index)
    }

    /// The memory to which [`Self::complete_step`] copies the state of the loop's first candidate.
    #[inline]
    pub fn get_result_range(&self, index: usize) -> PrefetchRange {
        self.executor.get_result_range(index)
    }

    /// Returns the input of the loop's last executed slot, unless the state is from a certificate.
    pub fn find_executed_input(&self, index: usize) -> Option<Input<'_>> {
        let slot = self.executor.loops[index].position.slot;
        self.log.find_entry(index, slot).map(|_| self.log.get_input(index, slot))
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
    #[inline(always)]
    pub fn claim_step(&mut self, index: usize, job: &mut StepJob) -> bool {
        job.loop_id = self.get_loop_id(index);
        if self.recomputing_loops.contains(index) && !self.executor.get_waiting_loops(Priority::Likely).contains(index)
        {
            return self.claim_recomputed_step(index, job);
        }
        let slot = self.executor.loops[index].position.slot + 1;
        self.executor.claim_step(index, job, |value, job| {
            match value {
                _ if self.unexecuted_loops.contains(index) => job.set_input(&self.log.get_entry(index, slot).1),
                None => job.set_input(&self.agreement.get_observed_row(self.agreement.get_open_slot(index))),
                Some(value) => {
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
        let is_blocked = job.failure == Some(StepFailure::MissingArtifact);
        self.backlog.blocked_loops.set_member(index, is_blocked);
        if !is_blocked {
            self.executor.complete_step(index, job);
            self.executable_loops.add_member(index);
        }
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

    /// The first period that has not ended. The actuator's clock may be up to Δ behind.
    #[inline]
    fn get_first_timely_period(&self) -> Period {
        self.settings.timing.get_period(self.clock.now - self.settings.timing.delay_bound_ns)
    }

    /// Returns the newest setpoints of those of `loops` for which this replica may sign them, unless their period has ended.
    #[inline]
    pub fn list_outputs(&self, loops: LoopSet) -> impl Iterator<Item = Output<'_>> {
        let timely_period = self.get_first_timely_period();
        loops.into_iter().filter_map(move |index| {
            let LoopExecution { position: CheckpointId { epoch, .. }, output_period, .. } = self.executor.loops[index];
            let period = output_period.filter(|&period| period >= timely_period)?;
            let (setpoints, state) = (self.executor.get_setpoints(index), self.executor.get_state(index));
            Some(Output { loop_id: self.get_loop_id(index), epoch, period, early_slot: None, setpoints, state })
        })
    }

    /// As [`Self::list_outputs`], for one loop.
    pub fn find_output(&self, index: usize) -> Option<Output<'_>> {
        self.list_outputs(LoopSet::from_iter([index])).next()
    }

    /// The loops for which [`Self::take_early_output`] has a vote.
    pub fn get_early_output_loops(&self) -> LoopSet {
        if !self.settings.early_votes {
            return LoopSet::EMPTY;
        }
        let outputs = self.list_early_outputs(self.agreement.get_committed_loops() - self.early_voted_loops);
        outputs.map(|output| (output.loop_id - self.first_loop_id) as usize).collect()
    }

    /// Returns, once, the eager result of the value that this replica has committed in ballot 0 of the open slot.
    pub fn take_early_output(&mut self, index: usize) -> Option<Output<'_>> {
        let loops = (LoopSet::from_iter([index]) - self.early_voted_loops).keep_if(self.settings.early_votes);
        self.list_early_outputs(loops).next()?;
        self.early_voted_loops |= loops;
        self.list_early_outputs(loops).next()
    }

    /// Passes the outputs that the undecided loops have if this replica's commits of ballot 0 are decided to `consume`. They must not
    /// be sent. Returns false, perhaps after some, unless each loop has one.
    pub fn list_expected_outputs(&self, mut consume: impl FnMut(Output)) -> bool {
        let loops = self.undecided_loops;
        if loops.is_empty() || loops != self.agreement.get_committed_loops() {
            return false;
        }
        let mut outputs = self.list_early_outputs(loops);
        loops.into_iter().all(|index| {
            let output = outputs.next().filter(|output| output.loop_id == self.get_loop_id(index));
            output.map(|output| consume(Output { early_slot: None, ..output })).is_some()
        })
    }

    #[inline(always)]
    fn list_early_outputs(&self, loops: LoopSet) -> impl Iterator<Item = Output<'_>> {
        let timely_period = self.get_first_timely_period();
        // While execution lags, the candidates are those of an earlier slot.
        (loops - self.get_fenced_loops() - self.unexecuted_loops).into_iter().filter_map(move |index| {
            let (value, period) = self.agreement.find_initial_commit(self.agreement.get_open_slot(index))?;
            let (state, result) = self.executor.find_eager_result(index, &value).filter(|_| period >= timely_period)?;
            let setpoints = result.ok()?;
            let (loop_id, head) = (self.get_loop_id(index), self.log.heads[index].position);
            Some(Output { loop_id, epoch: head.epoch, period, early_slot: Some(head.slot + 1), setpoints, state })
        })
    }

    /// Applies the results of the decided steps that have finished, and takes the checkpoints that are due.
    pub(super) fn execute_decisions(&mut self, effects: &mut impl Effects) {
        let loops = std::mem::take(&mut self.executable_loops) & self.unexecuted_loops;
        if loops.is_empty() {
            return;
        }
        let (voting_loops, schedule) = (self.get_voting_loops(), self.checkpoint_schedule);
        let timely_period = self.get_first_timely_period();
        for index in loops {
            let LoopExecution { position, period: previous_period, .. } = self.executor.loops[index];
            let position = CheckpointId { slot: position.slot + 1, ..position };
            let (entry, row) = self.log.get_entry(index, position.slot);
            let Some((speculation, failure)) = self.executor.apply_decision(index, row.period) else { continue };
            if failure.is_some_and(StepFailure::is_abort) {
                self.abort_slot(index, effects);
                continue;
            }
            let is_voted = entry.is_voted && voting_loops.contains(index);
            let has_output = is_voted && failure.is_none();
            self.executor.loops[index].output_period = has_output.then_some(row.period);
            let is_new_interval = schedule.get_checkpoint_period(index, row.period) > previous_period;
            let evidence = (is_new_interval && is_voted).then(|| {
                self.recoveries.get(index + 2).inspect(|later| later.checkpoints.prefetch_fields());
                self.recoveries.get(index + 1).inspect(|next| next.checkpoints.prefetch_snapshot());
                let mut evidence = self.evidence.take_evidence(index);
                evidence.faulty = evidence.faulty.add_replicas(self.recoveries[index].checkpoints.find_false_signers());
                evidence
            });
            let (input, state) = (self.settings.frame_layout.read_row(row), self.executor.get_state(index));
            effects.report_execution(&Execution {
                loop_id: self.get_loop_id(index),
                position,
                input,
                setpoints: if failure.is_none() { self.executor.get_setpoints(index) } else { &[] },
                failure,
                state,
                is_output: has_output && row.period >= timely_period,
                was_candidate: speculation.was_candidate,
                execution_count: speculation.execution_count,
                milestones: entry.milestones,
                evidence,
            });
            // The last source is the operator's command, which is confirmed only once a checkpoint with it is saved.
            let command_frame = input.frames[SOURCE_COUNT_MAX - 1];
            let has_urgent_command = !command_frame.is_empty() && effects.needs_checkpoint(command_frame);
            if is_new_interval || has_urgent_command {
                // A stall makes the checkpoints of many groups due in one slot. After a long one, the disk's period is too old to wait.
                let is_postponed = self.overload.is_active
                    && !has_urgent_command
                    && schedule.get_checkpoint_period(index, row.period) < row.period
                    && row.period - previous_period <= STALL_PERIODS;
                self.postponed_loops.set_member(index, is_postponed);
                self.recoveries[index].checkpoints.store_snapshot(position, row.period, state, is_voted, self.clock);
                self.note_checkpoint_change(index);
            }
            self.start_next_decision(index);
        }
    }

    /// Gives a tripped loop the output of its last decided slot without waiting for the steps, which may overload the workers.
    pub(super) fn advance_trip_outputs(&mut self, effects: &mut impl Effects) {
        for index in self.unexecuted_loops {
            let (head, execution) = (self.log.heads[index], &self.executor.loops[index]);
            let Some(setpoints) = effects.find_trip_setpoints(self.executor.get_state(index)) else { continue };
            let is_due = head.period >= self.get_first_timely_period() && execution.output_period != Some(head.period);
            // A command's frame can be a reset, or a trip with values.
            let has_no_command = |slot| self.log.get_input(index, slot).frames[SOURCE_COUNT_MAX - 1].is_empty();
            if is_due
                && self.is_voting(index)
                && self.log.get_entry(index, head.position.slot).0.is_voted
                && (execution.position.slot + 1..=head.position.slot).all(has_no_command)
            {
                self.executor.set_output(index, head.period, setpoints);
                let event = Event::TripOutput { epoch: head.position.epoch, period: head.period };
                effects.report_event(self.get_loop_id(index), event);
            }
        }
    }

    /// Each restart would renew the fence and the stall clock, so peers that keep supplying this slot would prevent a new epoch.
    /// A replica that cannot vote anyway waits for a later certificate.
    #[cold]
    fn abort_slot(&mut self, index: usize, effects: &mut impl Effects) {
        let position = self.executor.loops[index].position;
        let is_repeated = self.recoveries[index].aborted_after.replace(position) == Some(position);
        if !is_repeated || !self.has_forgotten_votes(index) {
            self.restart_loop(index, RestartCause::StepFailed, effects)
        }
    }

    /// Schedules the step of the slot after the last executed one, if that is decided.
    #[inline(always)]
    pub(super) fn start_next_decision(&mut self, index: usize) {
        let is_decided = self.executor.loops[index].position.slot < self.log.heads[index].position.slot;
        self.unexecuted_loops.set_member(index, is_decided);
        if is_decided {
            // The loop has no candidate that the decision could match, and its step reads the log.
            self.executor.store_decision(index, &CandidateValue::Observation);
            // Agreement waits while execution lags.
            self.needs_agreement = true;
        }
    }

    /// Call with the slots in which the replica has just observed.
    #[inline]
    pub(super) fn rename_candidates(&mut self, slots: SlotSet) {
        for index in (self.agreement.select_open_loops(slots) & self.executor.disputed_loops) - self.unexecuted_loops {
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
