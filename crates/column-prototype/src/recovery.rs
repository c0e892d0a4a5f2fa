//! Recovery ballots: the rules S, R and V.

use crate::frames::FrameRing;
use crate::mask::{Column, Mask, filter_loops, find_complete_rounds, has_loop, iterate_loops, select_if};
use crate::message::{MessageType, Outboxes};
use crate::settings::{Context, PEERS};
use crate::slots::Slots;
use crate::status::{Status, choose_value};
use crate::tally::{ALL_VOTERS, Tally};
use crate::value::Value;
use arrayvec::ArrayVec;
use quorumloop_wire::{Ballot, REPLICA_COUNT};
use std::array::from_fn;
use zerocopy::{FromZeros, IntoBytes};

/// The hop at which a ballot is due. R times out one hop later, and V two.
const START_HOP: i64 = 3;

/// What one sender has reported of one origin: the first report of the highest ballot.
#[derive(FromZeros)]
struct Reports {
    present: Mask,
    /// The report is of this replica's ballot.
    current: Mask,
    has_status: Mask,
    ballots: Column<Ballot>,
    statuses: Column<Status>,
}

#[derive(FromZeros)]
pub struct Recovery {
    /// This replica has sent a `STATUS`.
    pub started: Mask,
    /// Its last one was of the current period's ballot.
    pub in_current_ballot: Mask,
    relayed: Mask,
    /// Per peer: its status was in this replica's relay. One that arrives later is no part of the agreed vector.
    relayed_statuses: [Mask; REPLICA_COUNT - 1],
    prepared: Mask,
    has_own_status: Mask,
    ballots: Column<Ballot>,
    own_statuses: Column<Status>,
    /// By origin and sender, each less 1.
    reports: [[Reports; REPLICA_COUNT - 1]; REPLICA_COUNT - 1],
    pub prepares: Tally,
}

impl Recovery {
    pub fn reset_loops(&mut self, mask: Mask) {
        let masks = [&mut self.started, &mut self.in_current_ballot, &mut self.has_own_status];
        masks.into_iter().chain(&mut self.prepares.present).for_each(|stored| *stored &= !mask);
        for reports in self.reports.as_flattened_mut() {
            (reports.present, reports.current) = (reports.present & !mask, reports.current & !mask);
        }
    }

    pub fn get_ballot(&self, index: usize) -> Ballot {
        if has_loop(self.started, index) { self.ballots[index] } else { 0 }
    }

    /// An empty row reports that the sender has no status.
    #[inline]
    pub fn store_statuses<'a>(
        &mut self,
        origin: usize,
        sender: usize,
        ballot: Ballot,
        rows: impl Iterator<Item = (usize, &'a [u8])>,
    ) {
        let reports = &mut self.reports[origin - 1][sender - 1];
        let (mut stored, mut has_status) = (0, 0);
        for (index, row) in rows {
            if !has_loop(reports.present, index) || reports.ballots[index] < ballot {
                reports.ballots[index] = ballot;
                reports.statuses[index].as_mut_bytes()[..row.len()].copy_from_slice(row);
                stored |= 1 << index;
                has_status |= Mask::from(!row.is_empty()) << index;
            }
        }
        let current = filter_loops(stored & self.started, |index| self.ballots[index] == ballot);
        reports.present |= stored;
        reports.current = reports.current & !stored | current;
        reports.has_status = reports.has_status & !stored | has_status;
    }

    fn find_status(&self, origin: usize, sender: usize, index: usize) -> Option<&Status> {
        let reports = &self.reports[origin - 1][sender - 1];
        has_loop(reports.current & reports.has_status, index).then_some(&reports.statuses[index])
    }

    /// The status of `origin` on which 2 of the other 3 replicas agree.
    fn find_agreed_status(&self, origin: usize, index: usize) -> Option<&Status> {
        let [first, second, third] = from_fn(|peer| {
            let is_reported = peer + 1 != origin || has_loop(self.relayed_statuses[peer], index);
            self.find_status(origin, peer + 1, index).filter(|_| is_reported)
        });
        let are_equal = |status: &Status, other: Option<&Status>| {
            other.is_some_and(|other| status.get_encoding() == other.get_encoding())
        };
        first
            .filter(|status| are_equal(status, second) || are_equal(status, third))
            .or_else(|| second.filter(|status| are_equal(status, third)))
    }
}

impl Slots {
    pub fn get_own_status(&mut self, index: usize) -> &mut Status {
        let (status, observation) = (&mut self.recovery.own_statuses[index], &self.observations.votes[0][index]);
        if !has_loop(self.recovery.has_own_status, index) {
            self.recovery.has_own_status |= 1 << index;
            status.reset(&observation.value);
            if has_loop(self.implicit_commits[0], index) {
                status.record_commit(*observation);
            }
        }
        status
    }

    pub fn advance_recovery(&mut self, context: &Context, frames: &FrameRing, outboxes: &mut Outboxes) -> bool {
        let running = self.contested & self.observations.present[0] & !self.find_settled_loops();
        running != 0
            && (self.send_statuses(context, outboxes, running)
                || self.send_relays(context, outboxes, running)
                || self.send_prepares(context, frames, outboxes, running))
    }

    fn find_timed_out_loops(&self, context: &Context, round: i64) -> Mask {
        !self.recovery.in_current_ballot | select_if(context.hop >= START_HOP + round)
    }

    /// Rule S.
    fn send_statuses(&mut self, context: &Context, outboxes: &mut Outboxes, running: Mask) -> bool {
        let due = !self.observed_now | !self.observations.find_possible_quorums() | select_if(context.hop >= START_HOP);
        let mask = running & due & !self.recovery.in_current_ballot;
        if mask == 0 {
            return false;
        }
        for index in iterate_loops(mask) {
            self.get_own_status(index);
            self.recovery.ballots[index] = context.period;
        }
        let recovery = &mut self.recovery;
        for reports in recovery.reports.as_flattened_mut() {
            let current = filter_loops(mask & reports.present, |index| reports.ballots[index] == context.period);
            reports.current = reports.current & !mask | current;
        }
        (recovery.started, recovery.in_current_ballot) = (recovery.started | mask, recovery.in_current_ballot | mask);
        (recovery.relayed, recovery.prepared) = (recovery.relayed & !mask, recovery.prepared & !mask);
        self.committed &= !mask;
        let get_row = |index: usize| self.recovery.own_statuses[index].get_encoding();
        self.send_messages(outboxes.select_all(), (MessageType::Status, 0), mask, |_| context.period, get_row);
        true
    }

    /// Rule R.
    fn send_relays(&mut self, context: &Context, outboxes: &mut Outboxes, running: Mask) -> bool {
        let recovery = &self.recovery;
        let received = from_fn(|peer| recovery.reports[peer][peer].current & recovery.reports[peer][peer].has_status);
        let mask = running & !recovery.relayed & find_complete_rounds(received, self.find_timed_out_loops(context, 1));
        for recipient in PEERS.filter(|_| mask != 0) {
            for origin in PEERS.filter(|&origin| origin != recipient) {
                let (statuses, received) = (&recovery.reports[origin - 1][origin - 1].statuses, received[origin - 1]);
                for (message_type, mask) in
                    [(MessageType::Status, mask & received), (MessageType::NoStatus, mask & !received)]
                {
                    let (get_ballot, get_row) =
                        (|index: usize| recovery.ballots[index], |index: usize| statuses[index].get_encoding());
                    self.send_messages(
                        outboxes.select_peer(recipient),
                        (message_type, origin as u8),
                        mask,
                        get_ballot,
                        get_row,
                    );
                }
            }
        }
        for (relayed, received) in self.recovery.relayed_statuses.iter_mut().zip(received) {
            *relayed = *relayed & !mask | received & mask;
        }
        self.recovery.relayed |= mask;
        mask != 0
    }

    /// Rule V.
    fn send_prepares(&mut self, context: &Context, frames: &FrameRing, outboxes: &mut Outboxes, running: Mask) -> bool {
        let (reports, timed_out) = (&self.recovery.reports, self.find_timed_out_loops(context, 2));
        let relays = from_fn(|peer| reports[(peer + 1) % 3][peer].current & reports[(peer + 2) % 3][peer].current);
        let complete = self.recovery.relayed & find_complete_rounds(relays, timed_out);
        let quorums = self.observations.find_quorums(ALL_VOTERS).map(|mask| mask & timed_out);
        let enabled = running & self.recovery.started & !self.recovery.prepared & (complete | quorums[0] | quorums[1]);
        let mask = filter_loops(enabled, |index| {
            let ballot = self.recovery.ballots[index];
            // After a commit in this ballot, the own status is no longer the one that the peers' vectors hold.
            let commit = self.recovery.own_statuses[index].find_commit().filter(|commit| commit.ballot == ballot);
            let choose_value = || has_loop(complete, index).then(|| self.choose_value(index))?;
            let value = commit.map(|commit| commit.value).or_else(choose_value).or_else(|| {
                self.observations
                    .find_vote(quorums, index)
                    .map(|vote| vote.value)
                    .filter(|value| value.period == ballot)
            });
            let Some(value) = value.filter(|value| self.find_readings(context, frames, index, value).is_some()) else {
                return false;
            };
            self.recovery.own_statuses[index].record_prepare(ballot, &value);
            self.recovery.prepares.store_vote(0, index, ballot, &value);
            true
        });
        self.recovery.prepares.compare_votes(0, mask);
        self.recovery.prepared |= mask;
        self.send_votes(outboxes.select_all(), MessageType::Prepare, &self.recovery.prepares, mask);
        mask != 0
    }

    fn choose_value(&self, index: usize) -> Option<Value> {
        let recovery = &self.recovery;
        let choose_from = |statuses: [Option<&Status>; 3]| {
            let mut vector = ArrayVec::<_, REPLICA_COUNT>::new();
            vector.extend([&recovery.own_statuses[index]].into_iter().chain(statuses.into_iter().flatten()));
            choose_value(&vector, self.previous_periods[index])
        };
        choose_from(from_fn(|peer| recovery.find_agreed_status(peer + 1, index)))
            .or_else(|| choose_from(from_fn(|peer| recovery.find_status(peer + 1, peer + 1, index))))
    }
}
