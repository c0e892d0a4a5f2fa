//! Appends each decision to the log, and opens the next slot.

use super::Replica;
use crate::agreement::{CandidateValue, get_loop_index, get_other_slot};
use crate::{ALARM_PERIODS, LOG_LENGTH, LoopSet, SlotSet};
use quorumloop_wire::{Period, SlotId, SlotIndex};
use std::ops::RangeInclusive;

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
            let [recovered_loops, mispredicted_loops] = self.agreement.select_recovered_loops(decided);
            self.recovered_loops = (self.recovered_loops - loops) | recovered_loops;
            self.mispredicted_loops = (self.mispredicted_loops - loops) | mispredicted_loops;
            let is_overloaded = self.is_overloaded();
            let periods = self.open_next_slots(decided, (loops - self.overload.strict_loops).keep_if(is_overloaded));
            let late_loops = (loops & self.voting_loops) - self.timely_loops;
            self.overload.note_decisions(loops, late_loops, self.settings.timing, self.clock.now);
            self.extend_late_streaks(late_loops.keep_if(is_overloaded));
            self.unexecuted_loops |= loops;
            self.executable_loops |= loops;
            self.early_voted_loops -= loops;
            self.replay_deferred_messages(loops, |header| periods.contains(&header.slot.previous_period));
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
    }

    /// Opens the slots after `decided`, those of consecutive loops with equal names together. Returns a range with the decided periods.
    /// `exempt_loops` skip no period.
    fn open_next_slots(&mut self, decided: SlotSet, exempt_loops: LoopSet) -> RangeInclusive<Period> {
        let (timing, now, mut first_period, mut last_period) =
            (self.settings.timing, self.clock.now, Period::MAX, Period::MIN);
        let (mut run, mut run_key) = (SlotSet::EMPTY, None);
        for slot in decided {
            let (index, mut earliest_period) = (get_loop_index(slot), 0);
            let id = self.log.heads[index].get_open_slot_id();
            // A skipped period would contest the next slot, and its ballot would prolong an overload.
            if self.agreement.is_contested(slot) && !exempt_loops.contains(index) {
                let budget = &mut self.progress[index].late_join_budget;
                let period = budget.note_decision(timing, id.previous_period, now, self.timely_loops.contains(index));
                earliest_period = if period > id.previous_period + 1 { period } else { 0 };
                self.late_loops.set_member(index, budget.used_count > 0);
            }
            if run_key != Some((id, earliest_period)) {
                run_key.replace((id, earliest_period)).inspect(|&key| self.open_slots(std::mem::take(&mut run), key));
                (first_period, last_period) =
                    (first_period.min(id.previous_period), last_period.max(id.previous_period));
            }
            run.add_member(get_other_slot(slot));
        }
        run_key.inspect(|&key| self.open_slots(run, key));
        first_period..=last_period
    }

    /// Call when the loops of `slots` have decided the period before `id`.
    fn open_slots(&mut self, slots: SlotSet, (id, earliest_period): (SlotId, Period)) {
        let (loops, period, timing, now) = (slots.to_loops(), id.previous_period, self.settings.timing, self.clock.now);
        self.agreement.open_slots(slots, id, earliest_period, |index| self.progress[index].fence);
        self.timely_loops = (self.timely_loops - loops) | loops.keep_if(timing.is_proposal_timely(period, now));
        self.undecided_loops = (self.undecided_loops - loops) | loops.keep_if(period < self.period);
        if period == self.period {
            self.overload.note_decision_delay(now - timing.get_tick(period));
        }
        self.restart_fetch_timers(loops, now <= timing.get_hop_time(period, 4));
        self.note_progress(loops, self.period - period);
    }

    /// Notes a decision for the period `age` periods ago. A stall counts from that period. Otherwise a faulty replica could
    /// suppress the alarm and the new epoch, by letting a slot for an old period be decided now and then.
    #[inline]
    pub(super) fn note_progress(&mut self, loops: LoopSet, age: Period) {
        let decided_at = self.get_running_time() - age.clamp(0, ALARM_PERIODS) * self.settings.timing.period_ns;
        for index in loops {
            let progress = &mut self.progress[index];
            (progress.opened_at, progress.stalled_since) =
                (self.clock.monotonic, progress.stalled_since.max(decided_at));
        }
    }
}
