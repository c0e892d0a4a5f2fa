//! Appends each decision to the log, and opens the next slot.

use super::Replica;
use crate::agreement::{CandidateValue, get_loop_index, get_other_slot};
use crate::{ALARM_PERIODS, LOG_LENGTH, LoopSet, SlotSet};
use quorumloop_wire::{Period, SlotIndex};

impl Replica {
    /// The loops that have at least `slot_count` decided slots to execute.
    #[inline]
    pub(super) fn select_lagging_loops(&self, slot_count: SlotIndex) -> LoopSet {
        let get_lag = |index: usize| self.log.heads[index].position.slot - self.executor.loops[index].position.slot;
        self.unexecuted_loops.select_members(|index| get_lag(index) >= slot_count)
    }

    /// Applies rule D until it is enabled in no loop.
    pub(super) fn log_decisions(&mut self) {
        loop {
            let decided = self.agreement.decide_values(self.select_lagging_loops(LOG_LENGTH));
            if decided.is_empty() {
                return;
            }
            let loops = decided.to_loops();
            let retired: SlotSet = loops.to_slots() - decided;
            self.agreement.collect_evidence(retired, &mut self.evidence);
            decided.into_iter().for_each(|slot| self.log_decision(slot));
            self.agreement.clear_slots(retired);
            let (mut first_period, mut last_period) = (Period::MAX, Period::MIN);
            for slot in decided {
                let period = self.open_next_slot(slot);
                (first_period, last_period) = (first_period.min(period), last_period.max(period));
            }
            self.unexecuted_loops |= loops;
            self.executable_loops |= loops;
            self.early_voted_loops -= loops;
            self.replay_deferred_messages(loops, |header| {
                (first_period..=last_period).contains(&header.slot.previous_period)
            });
        }
    }

    #[inline]
    fn log_decision(&mut self, slot: usize) {
        let (index, milestones) = (get_loop_index(slot), self.agreement.get_milestones(slot, self.clock.now));
        let is_voted = self.log.heads[index].period >= self.progress[index].fence;
        let value = self.agreement.get_decided_value(slot);
        match &value {
            CandidateValue::Observation => {
                self.log.push_entry(index, &self.agreement.get_observed_row(slot), is_voted, milestones)
            }
            CandidateValue::Other(value) => {
                let (input, is_complete) = self.agreement.frames.get_input(index, value);
                assert!(is_complete, "a slot is decided only with its readings: value={value:?}");
                self.log.push_entry(index, &input, is_voted, milestones);
            }
        }
        if !self.unexecuted_loops.contains(index) {
            self.executor.store_decision(index, &value);
        }
        self.recovered_loops.set_member(index, milestones.needed_recovery);
        self.mispredicted_loops.set_member(index, self.agreement.was_observation_discarded(slot));
    }

    /// Returns the period that `slot` has decided.
    #[inline]
    fn open_next_slot(&mut self, slot: usize) -> Period {
        let (index, timing, now) = (get_loop_index(slot), self.settings.timing, self.clock.now);
        let (head, progress) = (self.log.heads[index], &mut self.progress[index]);
        let was_timely = std::mem::replace(&mut progress.was_timely, timing.is_proposal_timely(head.period, now));
        let mut earliest_period = 0;
        if self.agreement.is_contested(slot) {
            earliest_period = progress.late_join_budget.note_decision(timing, head.period, now, was_timely);
            self.late_loops.set_member(index, progress.late_join_budget.used_count > 0);
        }
        self.agreement.open_slot(get_other_slot(slot), head.get_open_slot_id(), earliest_period, progress.fence);
        self.undecided_loops.set_member(index, head.period < self.period);
        self.restart_fetch_timer(index, now <= timing.get_hop_time(head.period, 4));
        self.note_progress(index, self.period - head.period);
        head.period
    }

    /// Notes a decision for the period `age` periods ago. A stall counts from that period. Otherwise a faulty replica could
    /// suppress the alarm and the new epoch, by letting a slot for an old period be decided now and then.
    #[inline]
    pub(super) fn note_progress(&mut self, index: usize, age: Period) {
        let decided_at = self.get_running_time() - age.clamp(0, ALARM_PERIODS) * self.settings.timing.period_ns;
        let progress = &mut self.progress[index];
        (progress.opened_at, progress.stalled_since) = (self.clock.monotonic, progress.stalled_since.max(decided_at));
    }
}
