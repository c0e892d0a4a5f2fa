//! What the passing of time changes in a replica, and when it must wake next.

use super::Replica;
use crate::ballots::find_ballot_timer;
use crate::late_joins::{LateJoinBudget, OBSERVATION_HOP_COUNT};
use crate::{Clock, EVIDENCE_PERIODS, Effects, RESET_PERIODS, RestartCause, Timing};
use quorumloop_wire::{Period, Time};
use std::ops::Range;

/// A replica whose last decided period is older than this needs the rules of a stall.
const LAG_PERIODS: Period = 4;

impl Replica {
    #[inline(always)]
    pub fn set_clock(&mut self, clock: Clock, effects: &mut impl Effects) {
        if clock == self.clock {
            return;
        }
        let last_clock = std::mem::replace(&mut self.clock, clock);
        self.highest_time = self.highest_time.max(clock.now);
        if self.late_join_budget.used_count > 0 {
            self.refill_late_join_budget(last_clock);
        }
        if !self.interval.contains(&clock.now) || clock.get_offset() != last_clock.get_offset() {
            self.enter_interval(last_clock, effects);
        }
    }

    /// Handles a new period or a step of the shared clock.
    #[inline(never)]
    fn enter_interval(&mut self, last_clock: Clock, effects: &mut impl Effects) {
        let (timing, clock) = (self.settings.timing, self.clock);
        // Time during which this process was stopped says nothing about the loop.
        let stopped_duration = (clock.monotonic - last_clock.monotonic - 2 * timing.period_ns).max(0);
        (self.alarm_at, self.stalled_since) = (self.alarm_at + stopped_duration, self.stalled_since + stopped_duration);
        self.interval = get_period_interval(timing, clock.now);
        if clock.get_offset() != last_clock.get_offset() {
            self.leave_fast_path();
            self.fence = self.membership.get_fence(clock);
        }
        self.membership.expire_voters(clock);
        self.needs_agreement = true;
        let period = timing.get_period(clock.now);
        let last_period = std::mem::replace(&mut self.period, period);
        if last_period != period {
            if period - self.window.head_period > LAG_PERIODS {
                self.needs_rejoin_rules = true;
                self.expire_votes(last_period);
            }
            self.needs_rejoin_rules |= self.has_deferred_rejoin_rule;
            self.update_evidence();
            self.suspicion.update_suspects(period, self.window.head_period);
            self.readings_policy.update_recipients(self.window.previous.as_deref(), self.index);
        }
        if self.has_clock_stepped_back() {
            self.restart(RestartCause::ClockSteppedBack, effects);
        }
    }

    /// A slot that stays open keeps its votes, and those of a repaired peer could combine with those of the next faulty one.
    /// They are dropped once per [`EVIDENCE_PERIODS`], between two long ballots and just after an attempt at a new epoch.
    #[cold]
    fn expire_votes(&mut self, last_period: Period) {
        let get_interval = |period| (period + RESET_PERIODS - 1) / EVIDENCE_PERIODS;
        if get_interval(self.period) != get_interval(last_period) {
            self.leave_fast_path();
            self.window.forget_peer_votes(self.index, self.executor.get_candidate_values());
        }
    }

    /// Has an effect only if the votes that were stored by 3Δ show that no correct replica skips the period. One
    /// that skips it contests the slot and sends no observation.
    #[cold]
    fn refill_late_join_budget(&mut self, last_clock: Clock) {
        let (window, period) = (&self.window, self.period);
        let due_at = self.settings.timing.get_hop_time(period, OBSERVATION_HOP_COUNT);
        if !(last_clock.now < due_at && due_at <= self.clock.now) {
            return;
        }
        let is_decided = window.head_period == period;
        let slot = if is_decided { window.previous.as_deref() } else { Some(window.get_open_slot()) };
        let peers = self.membership.get_recent_voters(last_clock).remove_replicas(self.suspicion.suspects);
        let have_all_joined = (slot.filter(|slot| slot.is_contested))
            .map_or(is_decided, |slot| slot.has_observations(peers.add_replica(self.index), period));
        if have_all_joined {
            self.late_join_budget = LateJoinBudget::default();
        }
    }

    /// Returns the time on the shared clock at which [`Self::apply_rules`] is due if no input arrives.
    #[inline]
    pub fn get_wake_time(&self) -> Time {
        self.wake_at
    }

    /// The earliest of the next tick, the frames' cutoff, a ballot's timer and `FETCH`, each only if it can enable a
    /// rule. Waking stalled loops at every Δ instead would take most of a loaded worker's time.
    #[inline]
    pub(super) fn find_next_timer(&self) -> Time {
        let (timing, now, period) = (self.settings.timing, self.clock.now, self.period);
        let is_fast = self.fast_path.is_active;
        if self.window.head_period == period && (is_fast || self.is_window_idle()) && self.has_rejoined {
            let is_next_complete = self.local_frames.is_complete(period + 1);
            return if is_next_complete { self.interval.end } else { timing.get_hop_time(period + 1, 1) };
        }
        let has_observed =
            self.fast_path.has_observed(self.index) || (!is_fast && self.window.has_observed(self.index));
        let cutoff = Some(timing.get_hop_time(period, 1)).filter(|&time| !has_observed && time > now);
        let ballot_timer =
            (!is_fast && self.window.may_recover(self.index)).then(|| find_ballot_timer(timing, period, now));
        let fetch_at = self.retransmission.get_fetch_time(self.window.head_period, self.clock).max(now + 1);
        let wake_at = [cutoff, ballot_timer.flatten()].into_iter().flatten().fold(self.interval.end, Time::min);
        if fetch_at < wake_at && self.may_fetch() { timing.get_next_boundary(fetch_at - 1) } else { wake_at }
    }

    /// True if the open slot has no message, and no timer can enable a rule of the last decided one.
    pub(super) fn is_window_idle(&self) -> bool {
        self.window.get_open_slot().is_unused()
            && self.window.previous.as_ref().is_none_or(|slot| slot.is_finished(self.index))
    }
}

pub(super) fn get_period_interval(timing: Timing, now: Time) -> Range<Time> {
    let period = timing.get_period(now);
    timing.get_tick(period)..timing.get_tick(period + 1)
}
