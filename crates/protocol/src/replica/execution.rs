//! Connects agreement to the executor: candidates before the decision, the kept result after it.

use super::Replica;
use crate::candidates::select_candidates;
use crate::executor::Outcome;
use crate::suspicion::Evidence;
use crate::{CHECKPOINT_PERIODS, Effects, Execution, ExecutionMode, Priority, RestartCause, StepJob};
use quorumloop_wire::{Epoch, LoopId, OutputStatement, Period, SOURCE_COUNT_MAX, SlotIndex};

/// Setpoints that the replica vouches for.
#[derive(Clone, Copy, Debug)]
pub struct Output<'a> {
    pub epoch: Epoch,
    pub period: Period,
    /// The undecided slot, in an early vote.
    pub early_slot: Option<SlotIndex>,
    pub setpoints: &'a [f32],
}

impl Output<'_> {
    /// Appends the statement to sign.
    #[inline]
    pub fn encode(&self, loop_id: LoopId, bytes: &mut Vec<u8>) {
        OutputStatement::encode(loop_id, self.epoch, self.period, self.early_slot, self.setpoints, bytes);
    }
}

impl Replica {
    /// The state after the last executed slot.
    pub fn get_state(&self) -> &[u8] {
        self.executor.get_state()
    }

    /// Returns the priority of the step that [`Self::claim_step`] would return.
    #[inline]
    pub fn get_step_priority(&self) -> Option<Priority> {
        self.executor.get_waiting_priority()
    }

    /// Copies the best waiting step into `job`. Returns false if there is none.
    #[inline]
    pub fn claim_step(&mut self, job: &mut StepJob) -> bool {
        job.loop_id = self.loop_id;
        let decided = self.log.find_entry(self.executor.position.slot + 1);
        self.executor.claim_step(job, |value, input| match decided {
            Some(entry) => input.copy_from(&entry.input),
            None if self.fast_path.is_active => input.copy_from(&self.local_frames.get_local_value(value.period).input),
            None => {
                let frames = &self.window.get_open_slot().frames;
                input.set_input(&frames.find_input(value).expect("a candidate has its readings"));
            }
        })
    }

    /// With `is_wide` off, no alternative is a candidate, and after a discarded observation not even the next. That
    /// suits a step that fits in the two rounds between this replica's prepare and the decision.
    #[inline]
    pub fn set_speculation(&mut self, is_wide: bool) {
        self.speculates_widely = is_wide;
    }

    /// Takes the result of a claimed step. `job` can then be reused.
    #[inline]
    pub fn complete_step(&mut self, job: &mut StepJob) {
        self.executor.complete_step(job);
        self.needs_execution |= self.window.head.slot > self.executor.position.slot || self.settings.early_votes;
    }

    /// Offers the running steps again, in case the thread that holds them has stalled. `FETCH` recovers its messages.
    pub fn repeat_steps(&mut self) {
        self.executor.repeat_running_steps();
    }

    /// Returns the newest setpoints if this replica may sign them and their period has not ended.
    #[inline]
    pub fn find_output(&self) -> Option<Output<'_>> {
        let (epoch, period) = (self.executor.position.epoch, self.executor.period);
        let setpoints = self.executor.get_setpoints();
        (self.has_output && self.is_timely(period)).then_some(Output { epoch, period, early_slot: None, setpoints })
    }

    /// True if [`Self::take_early_output`] would return a vote.
    #[inline]
    pub fn has_early_output(&self) -> bool {
        self.settings.early_votes && !self.has_voted_early && self.find_early_output().is_some()
    }

    /// Returns, once, the eager result of the value that this replica has committed in ballot 0 of the open slot.
    #[inline]
    pub fn take_early_output(&mut self) -> Option<Output<'_>> {
        if !self.has_early_output() {
            return None;
        }
        self.has_voted_early = true;
        self.find_early_output()
    }

    #[inline]
    fn find_early_output(&self) -> Option<Output<'_>> {
        let find_in_slot = || self.window.get_open_slot().find_initial_commit(self.index);
        let (head, value) = (self.window.head, self.fast_path.find_commit(self.index).or_else(find_in_slot)?);
        // While execution lags, the candidates are those of an earlier slot.
        if !self.is_voting() || self.executor.position != head || !self.is_timely(value.period) {
            return None;
        }
        let setpoints = self.executor.find_eager_result(value)?.1.ok()?;
        Some(Output { epoch: head.epoch, period: value.period, early_slot: Some(head.slot + 1), setpoints })
    }

    /// The actuator's clock may be up to Δ behind.
    #[inline]
    fn is_timely(&self, period: Period) -> bool {
        self.clock.now < self.settings.timing.get_tick(period + 1) + self.settings.timing.delay_bound_ns
    }

    #[inline]
    pub(super) fn advance_execution(&mut self, effects: &mut impl Effects) {
        while let Some(entry) = self.log.find_entry(self.executor.position.slot + 1) {
            let previous_period = self.executor.period;
            let (was_candidate, execution_count, failure) = match self.executor.apply_decision(&entry.value) {
                Outcome::Pending => return,
                Outcome::Aborted => return self.restart(RestartCause::StepFailed, effects),
                Outcome::Applied { was_candidate, execution_count, failure } => {
                    (was_candidate, execution_count, failure)
                }
            };
            // Agreement waits while execution lags.
            self.needs_agreement |= self.window.head.slot > self.executor.position.slot;
            let is_voted = entry.is_voted && self.is_voting();
            self.has_output = is_voted && failure.is_none();
            let (position, period, state) = (self.executor.position, entry.value.period, self.executor.get_state());
            let get_interval = |period| (period + self.checkpoint_phase) / CHECKPOINT_PERIODS;
            let is_new_interval = get_interval(period) > get_interval(previous_period);
            let evidence = (is_new_interval && is_voted).then(|| {
                let Evidence { faulty, agreeing } = self.suspicion.take_recent_evidence();
                Evidence { faulty: faulty.add_replicas(self.checkpoints.find_false_signers()), agreeing }
            });
            effects.report_execution(&Execution {
                loop_id: self.loop_id,
                position,
                value: &entry.value,
                setpoints: if failure.is_none() { self.executor.get_setpoints() } else { &[] },
                failure,
                state,
                is_output: self.find_output().is_some(),
                was_candidate,
                execution_count,
                milestones: entry.milestones,
                evidence,
            });
            // The last source is the operator's command, which is confirmed only once a checkpoint with it is saved.
            let has_command = !entry.value.frames[SOURCE_COUNT_MAX - 1].is_absent();
            if is_new_interval || has_command {
                self.checkpoints.store_snapshot(position, period, state, is_voted, self.clock);
                (self.needs_rejoin_rules, self.has_new_background_work) = (true, true);
            }
        }
        if self.settings.mode == ExecutionMode::Eager {
            self.schedule_candidates();
        }
    }

    #[inline]
    fn schedule_candidates(&mut self) {
        if self.fast_path.is_active {
            let priority_min = self.get_candidate_priority_min();
            if let Some(value) = self.fast_path.take_candidate().filter(|_| priority_min <= Priority::Observed) {
                self.executor.schedule_candidate(value, Priority::Observed);
            }
        } else if std::mem::take(&mut self.window.slots[0].has_new_prepare) {
            self.reselect_candidates();
        }
    }

    /// What made a recovery ballot discard one observation usually persists.
    #[inline]
    fn get_candidate_priority_min(&self) -> Priority {
        match (self.speculates_widely, self.was_observation_discarded) {
            (true, _) => Priority::Alternative,
            (false, false) => Priority::Observed,
            (false, true) => Priority::PreparedByQuorum,
        }
    }

    #[inline(never)]
    fn reselect_candidates(&mut self) {
        self.executor.drop_queued_candidates();
        select_candidates(&self.window.slots[0], self.index, self.get_candidate_priority_min(), |value, priority| {
            self.executor.schedule_candidate(value, priority)
        });
    }
}
