//! Applies the rules of the open slot and the last decided one, and appends each decision to the log.

use super::Replica;
use crate::log::{Entry, Log};
use crate::window::Window;
use crate::{Context, Effects, Milestones, Slot};
use quorumloop_wire::{Body, Message, Period};

impl Replica {
    #[inline]
    pub(super) fn apply_agreement_rules(&mut self, effects: &mut impl Effects) {
        if self.fast_path.is_active {
            self.apply_fast_rules(effects);
        }
        while !self.fast_path.is_active && self.advance_agreement(effects) {
            self.log_decision();
        }
    }

    /// False while execution lags, so that an overloaded loop skips periods instead of queueing them.
    #[inline]
    pub(super) fn can_propose(&self) -> bool {
        self.window.head.slot - self.executor.position.slot < 2
    }

    /// Applies rules until the open slot is decided or none is enabled. Returns true in the first case.
    #[inline(never)]
    fn advance_agreement(&mut self, effects: &mut impl Effects) -> bool {
        let (voters, head) = (self.get_voters(), self.window.head);
        let execution_lag = head.slot - self.executor.position.slot;
        let context = Context {
            timing: self.settings.timing,
            index: self.index,
            now: self.clock.now,
            period: self.period,
            fence: self.fence,
            voters,
            readings_recipients: self.readings_policy.get_recipients(),
            sends_short_votes: self.sends_short_votes,
            may_retry: self.may_retry,
            suspects: self.suspicion.suspects,
            can_propose: self.can_propose(),
            local_frames: &self.local_frames,
        };
        let decide_value = |slot: &mut Slot| {
            slot.expand_short_observations(&context);
            execution_lag < Log::CAPACITY && slot.decide_value(&context)
        };
        let Window { previous, slots, recovery_pool, .. } = &mut self.window;
        let (open_slot, loop_id, epoch) = (&mut *slots[0], self.loop_id, head.epoch);
        previous.iter_mut().for_each(|slot| slot.expand_short_observations(&context));
        let mut is_decided = decide_value(open_slot);
        if is_decided {
            return true;
        }
        let mut send = |slot, recipients, body: Body| {
            effects.send_message(recipients, &Message { loop_id, voters, epoch, slot, body });
        };
        // No rule of one slot enables a rule of the other.
        if let Some(slot) = previous {
            while slot.apply_next_rule(&context, recovery_pool, &mut |peers, body| send(head.slot, peers, body)) {
                slot.expand_short_observations(&context);
            }
        }
        let (milestones, retransmission, clock) = (&mut self.milestones, &mut self.retransmission, self.clock);
        let mut send_vote = |recipients, body: Body| {
            match body {
                Body::Observation(_) | Body::Prepare(0, _) | Body::ShortObservation(_)
                    if milestones.observed_at == 0 =>
                {
                    milestones.observed_at = context.now
                }
                Body::Commit(..) | Body::ShortCommit => milestones.committed_at = context.now,
                Body::Status(..) => milestones.needed_recovery = true,
                _ => {}
            }
            retransmission.note_vote(clock);
            send(head.slot + 1, recipients, body);
        };
        while !is_decided && open_slot.apply_next_rule(&context, recovery_pool, &mut send_vote) {
            is_decided = decide_value(open_slot);
        }
        is_decided
    }

    /// Stores what the last decided slot proves about the peers. Call at each tick, and before the slot leaves the
    /// window, because votes keep arriving until then.
    #[inline]
    pub(super) fn update_evidence(&mut self) {
        let collect_from_slot = || self.window.previous.as_ref().map(|slot| slot.votes.collect_evidence());
        if let Some(evidence) = self.fast_path.collect_evidence().or_else(collect_from_slot) {
            self.suspicion.store_evidence(evidence, self.window.head_period);
        }
    }

    #[inline(never)]
    fn log_decision(&mut self) {
        self.update_evidence();
        let (slot, timing) = (self.window.get_open_slot(), self.settings.timing);
        let period = slot.find_decision().expect("the slot is decided").period;
        let is_timely = |entry: &Entry| timing.is_proposal_timely(entry.value.period, entry.milestones.decided_at);
        let earliest_period = if slot.is_contested {
            let was_timely = self.log.find_entry(self.window.head.slot).is_some_and(is_timely);
            self.late_join_budget.note_decision(timing, period, self.clock.now, was_timely)
        } else {
            0
        };
        self.window.advance_head(period, earliest_period);
        self.window.drop_unreachable_slots(self.period);

        let (is_voted, milestones) = (self.is_voting(), self.take_milestones());
        let slot = self.window.previous.as_ref().expect("the decided slot stays in the window");
        let value = slot.find_decision().expect("the slot is decided");
        let input = slot.frames.find_input(value).expect("a slot is decided only with its readings");
        let is_discarded = slot.get_ballot() > 0 && slot.find_observation(self.index) != Some(value);
        self.log.push_entry(value, is_voted, milestones).set_input(&input);
        self.note_decision(period);
        self.was_observation_discarded = is_discarded;
    }

    #[inline]
    pub(super) fn take_milestones(&mut self) -> Milestones {
        Milestones { decided_at: self.clock.now, ..std::mem::take(&mut self.milestones) }
    }

    #[inline]
    pub(super) fn note_decision(&mut self, period: Period) {
        (self.has_voted_early, self.was_observation_discarded) = (false, false);
        self.retransmission.note_decision(period, self.clock);
        self.note_progress(self.period - period);
    }
}
