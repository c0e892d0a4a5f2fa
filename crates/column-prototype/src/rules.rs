//! The order of the rules, and D, K, O and C. Each rule computes the mask of the loops in which it is enabled.

use crate::frames::FrameRing;
use crate::mask::{Mask, filter_loops, has_loop, iterate_loops, select_if, unite_masks};
use crate::message::{MessageType, Outbox, Outboxes};
use crate::settings::{Context, HOP_NS, PEERS, PERIOD_NS};
use crate::slots::Slots;
use crate::tally::{ALL_VOTERS, Masks, Tally};
use crate::value::{DECIDED, Row, Value, Vote};
use quorumloop_wire::REPLICA_COUNT;
use std::array::from_fn;
use zerocopy::IntoBytes;

impl Slots {
    pub fn apply_rules(&mut self, context: &Context, frames: &FrameRing, outboxes: &mut Outboxes) {
        loop {
            self.expand_implicit_votes();
            self.decide_values(context, frames);
            self.announce_contests(context, outboxes);
            let has_voted = self.send_observations(context, frames, outboxes)
                || self.send_commits(context, outboxes)
                || self.advance_recovery(context, frames, outboxes);
            if !has_voted {
                break;
            }
        }
        let is_open = !self.decided & (self.may_propose | unite_masks(&self.observations.present));
        self.needs_timers = self.active & (is_open | self.contested & !self.find_settled_loops()) != 0;
        self.needs_rules = false;
    }

    /// Implicit votes are compared through the observations. A loop with an explicit one needs all of them as values.
    fn expand_implicit_votes(&mut self) {
        let explicit = unite_masks(&self.commits.present);
        for sender in (0..REPLICA_COUNT).filter(|_| explicit != 0) {
            let expandable = explicit & self.observations.present[sender];
            let decisions = expandable & self.implicit_decisions[sender] & !self.explicit_decisions[sender];
            let commits = expandable & self.implicit_commits[sender] & !self.commits.present[sender];
            for index in iterate_loops(decisions | commits) {
                let ballot = if has_loop(decisions, index) { DECIDED } else { 0 };
                self.commits.store_vote(sender, index, ballot, &self.observations.votes[sender][index].value);
            }
            self.commits.compare_votes(sender, decisions | commits);
            self.explicit_decisions[sender] |= decisions;
        }
    }

    /// The loops in which 2 peers have sent equal `DECIDED`s.
    pub fn find_settled_loops(&self) -> Mask {
        let find_pairs = |tally: &Tally, [_, first, second, third]: Masks| tally.find_pairs([0, first, second, third]);
        unite_masks(&find_pairs(&self.observations, self.implicit_decisions))
            | unite_masks(&find_pairs(&self.commits, self.explicit_decisions))
    }

    /// Rule D.
    fn decide_values(&mut self, context: &Context, frames: &FrameRing) {
        let find_holders = |tally: &Tally, commits: Masks, decisions: Masks| -> Masks {
            let quorums = tally.find_quorums(from_fn(|sender| commits[sender] | decisions[sender]));
            let pairs = tally.find_pairs(decisions);
            from_fn(|sender| (quorums[sender] | pairs[sender]) & !self.decided)
        };
        let implicit = find_holders(&self.observations, self.implicit_commits, self.implicit_decisions);
        let explicit = find_holders(&self.commits, ALL_VOTERS, self.explicit_decisions);
        let observed = (PEERS.map(|peer| implicit[peer] & self.observations.get_equal(0, peer)))
            .fold(implicit[0], |observed, mask| observed | mask);
        self.decided_observation |= observed;
        self.decided |= observed;
        for index in iterate_loops((unite_masks(&implicit) | unite_masks(&explicit)) & !observed) {
            let vote = self.observations.find_vote(implicit, index).or(self.commits.find_vote(explicit, index));
            let value = vote.expect("the loop is in one of the masks").value;
            if has_loop(self.observations.present[0], index) && value == *self.get_observation(index) {
                self.decided_observation |= 1 << index;
            } else if let Some(row) = self.find_readings(context, frames, index, &value) {
                (self.decisions[index], self.decided_rows[index]) = (value, row);
            } else {
                continue;
            }
            self.decided |= 1 << index;
        }
    }

    /// Rule K, and the readings for each peer that may lack them.
    fn announce_contests(&mut self, context: &Context, outboxes: &mut Outboxes) {
        self.contested |=
            self.observations.find_conflicts(ALL_VOTERS) | self.commits.find_conflicts(self.explicit_decisions);
        if self.contested == 0 {
            return;
        }
        self.send_mask(outboxes.select_all(), MessageType::Contested, 0, self.contested & !self.sent_contested);
        self.sent_contested = self.contested;

        let decided = self.contested & self.decided & !self.sent_decided;
        let implicit = decided & self.decided_observation & select_if(context.switches.implicit_votes);
        self.send_mask(outboxes.select_all(), MessageType::ImplicitCommit, DECIDED, implicit);
        self.implicit_decisions[0] |= implicit;
        for index in iterate_loops(decided & !implicit) {
            let value = *self.get_decision(index).0;
            self.commits.store_vote(0, index, DECIDED, &value);
        }
        self.commits.compare_votes(0, decided & !implicit);
        self.explicit_decisions[0] |= decided & !implicit;
        self.send_votes(outboxes.select_all(), MessageType::Commit, &self.commits, decided & !implicit);
        self.sent_decided |= decided;

        let is_over = self.contested & self.observations.present[0] & (self.decided | self.recovery.started);
        for peer in PEERS {
            let lacking = self.observations.get_differing(0, peer) | is_over & !self.observations.present[peer];
            self.send_readings(outboxes.select_peer(peer), lacking & !self.sent_readings[peer]);
            self.sent_readings[peer] |= lacking;
        }
    }

    /// Sends this replica's votes in `tally`.
    pub fn send_votes(&self, outboxes: &mut [Outbox], message_type: MessageType, tally: &Tally, mask: Mask) {
        let votes = &tally.votes[0];
        let get_ballot = |index: usize| votes[index].ballot.get();
        self.send_messages(outboxes, (message_type, 0), mask, get_ballot, |index| votes[index].value.as_bytes());
    }

    fn send_readings(&self, outboxes: &mut [Outbox], mask: Mask) {
        let get_period = |index| self.get_observation(index).period.get();
        self.send_messages(outboxes, (MessageType::Readings, 0), mask, get_period, |index| &self.observed_rows[index]);
    }

    /// Rule O.
    fn send_observations(&mut self, context: &Context, frames: &FrameRing, outboxes: &mut Outboxes) -> bool {
        let pending = self.active & !self.observations.present[0];
        let adoptable = pending & (self.decided | unite_masks(&self.observations.present));
        let mut observed = filter_loops(adoptable, |index| {
            let Some((value, row)) = self.find_adoption(context, frames, index) else { return false };
            self.observations.store_vote(0, index, 0, &value);
            self.observed_rows[index] = row;
            self.observed_now |= Mask::from(value.period == context.period) << index;
            true
        });
        if let Some(local) = frames.find_period(context.period).filter(|_| context.hop < PERIOD_NS / HOP_NS - 1) {
            let proposed = pending & !observed & !self.decided & self.may_propose & local.get_ready_loops(context);
            for index in iterate_loops(proposed) {
                self.observations.store_vote(0, index, 0, &local.values[index]);
                self.observed_rows[index] = local.rows[index];
            }
            self.observed_now |= proposed;
            observed |= proposed;
        }
        self.observations.compare_votes(0, observed);
        self.send_votes(outboxes.select_all(), MessageType::Prepare, &self.observations, observed);
        observed != 0
    }

    /// Rules O.1 to O.3.
    fn find_adoption(&mut self, context: &Context, frames: &FrameRing, index: usize) -> Option<(Value, Row)> {
        if has_loop(self.decided, index) {
            let (value, row) = self.get_decision(index);
            return (value.period <= context.period).then_some((*value, *row));
        }
        let periods = self.earliest_periods[index]..=context.period;
        let shared = self.observations.find_vote(self.observations.find_pairs(ALL_VOTERS), index);
        if let Some(&Vote { value, .. }) = shared.filter(|vote| periods.contains(&vote.value.period.get()))
            && let Some(row) = self.find_readings(context, frames, index, &value)
        {
            return Some((value, row));
        }
        let find_local_value = |peer: usize| {
            let value = &self.observations.votes[peer][index].value;
            let is_allowed = has_loop(self.observations.present[peer], index) && periods.contains(&value.period.get());
            let local = frames.find_period(value.period.get()).filter(|_| is_allowed)?;
            (has_loop(local.get_ready_loops(context), index) && local.values[index] == *value)
                .then_some((value, &local.rows[index]))
        };
        PEERS.filter_map(find_local_value).max_by_key(|(value, _)| value.period).map(|(value, row)| (*value, *row))
    }

    /// Rule C.
    fn send_commits(&mut self, context: &Context, outboxes: &mut Outboxes) -> bool {
        let (pending, started) = (self.observations.present[0] & !self.committed, self.recovery.started);
        let observed = self.observations.find_quorums([pending & !started; _]);
        let prepared = self.recovery.prepares.find_quorums([pending & started; _]);
        let implicit = observed[0] & select_if(context.switches.implicit_votes);
        self.send_mask(outboxes.select_all(), MessageType::ImplicitCommit, 0, implicit);
        self.implicit_commits[0] |= implicit;

        let explicit = filter_loops((unite_masks(&observed) | unite_masks(&prepared)) & !implicit, |index| {
            let vote =
                self.observations.find_vote(observed, index).or(self.recovery.prepares.find_vote(prepared, index));
            let vote = *vote.expect("the loop is in one of the masks");
            if vote.ballot != self.recovery.get_ballot(index) {
                return false;
            }
            self.get_own_status(index).record_commit(vote);
            self.commits.store_vote(0, index, vote.ballot.get(), &vote.value);
            true
        });
        // After a `DECIDED`, the tally still holds that, and peers count it in every ballot.
        self.commits.compare_votes(0, explicit);
        self.send_votes(outboxes.select_all(), MessageType::Commit, &self.commits, explicit);
        self.committed |= implicit | explicit;
        implicit | explicit != 0
    }

    /// Repeats the votes that no later ballot replaces.
    pub fn resend_votes(&self, outboxes: &mut [Outbox], mask: Mask) {
        let observed = mask & self.observations.present[0];
        self.send_mask(outboxes, MessageType::Contested, 0, mask & self.contested);
        self.send_votes(outboxes, MessageType::Prepare, &self.observations, observed);
        self.send_readings(outboxes, observed);
        self.send_mask(outboxes, MessageType::ImplicitCommit, 0, mask & self.implicit_commits[0]);
        self.send_votes(outboxes, MessageType::Commit, &self.commits, mask & self.commits.present[0]);
    }
}
