//! What one node has recently seen of a peer on one shard. Times are monotonic.

use super::presence::Presence;
use quorumloop_client::report::{Complaint, LinkReport, Refusal};
use quorumloop_engine::DropReason;
use quorumloop_wire::Time;
use std::collections::VecDeque;

/// A lie counts against a replica for this long, so that a scrape sees even a single one.
pub const CONTRADICTION_TIMEOUT: Time = 30_000_000_000;
/// A peer is late if it has this many recent late hops, and [`LATE_HOP_RATIO`] times as many as any other. A stall of
/// the receiver makes the hops of all peers late.
const LATE_HOP_COUNT_MIN: usize = 16;
const LATE_HOP_RATIO: usize = 4;
const LATE_HOP_COUNT_MAX: usize = 1024;
/// A link is lossy after this many interruptions within [`LOSS_WINDOW_DURATION`]. A restart or a pause causes only one.
const LOSS_COUNT_MIN: usize = 5;
const LOSS_WINDOW_DURATION: Time = 30_000_000_000;

#[derive(Clone, Default)]
pub struct LinkState {
    pub heard_at: Option<Time>,
    pub presence: Presence,
    /// The last time that the peer had not voted for any value that a loop decided since its previous sample.
    absent_votes_at: Option<Time>,
    false_vote_at: Option<Time>,
    /// For this long from `first_votes_at`, a false vote can be that of the former member with the peer's replica index.
    inherited_duration: Time,
    first_votes_at: Option<Time>,
    refusal: Option<(Refusal, Time)>,
    invalid_message_at: Option<Time>,
    late_hop_times: VecDeque<Time>,
    /// Of the last interruptions, oldest first.
    loss_times: [Option<Time>; LOSS_COUNT_MIN],
}

impl LinkState {
    /// For a peer that has joined a running shard.
    pub fn for_new_member(inherited_duration: Time) -> Self {
        Self { inherited_duration, ..Self::default() }
    }

    pub fn note_drop(&mut self, reason: DropReason, now: Time) {
        let refusal = match reason {
            DropReason::Unauthenticated => Refusal::Key,
            DropReason::ControllerDiffers => Refusal::Controller,
            DropReason::TimingDiffers => Refusal::Timing,
            DropReason::PlacementDiffers => Refusal::Placement,
            DropReason::DevicesDiffer => Refusal::Devices,
            DropReason::InterfaceDiffers => Refusal::Interface,
            DropReason::Malformed | DropReason::InvalidSignature | DropReason::OverBudget => {
                return self.invalid_message_at = Some(now);
            }
            DropReason::Lost => {
                self.loss_times[0] = Some(now);
                return self.loss_times.rotate_left(1);
            }
            _ => return,
        };
        self.refusal = Some((refusal, now));
    }

    pub fn note_votes(&mut self, is_absent: bool, is_false: bool, now: Time) {
        self.absent_votes_at = self.absent_votes_at.max(is_absent.then_some(now));
        let is_own = now - *self.first_votes_at.get_or_insert(now) >= self.inherited_duration;
        self.false_vote_at = self.false_vote_at.max((is_false && is_own).then_some(now));
    }

    pub fn note_late_hop(&mut self, now: Time) {
        if self.late_hop_times.len() == LATE_HOP_COUNT_MAX {
            self.late_hop_times.pop_front();
        }
        self.late_hop_times.push_back(now);
    }

    pub fn count_late_hops(&self, since: Time) -> usize {
        self.late_hop_times.iter().rev().take_while(|&&time| time >= since).count()
    }

    /// Evidence expires after `timeout`. `other_late_hop_count` is the highest [`Self::count_late_hops`] of another peer.
    pub fn create_report(&self, now: Time, timeout: Time, other_late_hop_count: usize) -> LinkReport {
        let is_within = |time: Option<Time>, timeout| time.is_some_and(|time| now - time <= timeout);
        let is_heard = is_within(self.heard_at, timeout);
        let refusal = self.refusal.filter(|(_, time)| !is_heard && now - time <= timeout);
        let is_late =
            self.count_late_hops(now - timeout) >= LATE_HOP_COUNT_MIN.max(LATE_HOP_RATIO * other_late_hop_count);
        let complaints = [
            (Complaint::FalseVotes, is_within(self.false_vote_at, CONTRADICTION_TIMEOUT)),
            (Complaint::InvalidMessages, is_within(self.invalid_message_at, timeout)),
            (Complaint::AbsentVotes, is_within(self.absent_votes_at, timeout)),
            (Complaint::LateMessages, is_late),
            (Complaint::LostMessages, is_within(self.loss_times[0], LOSS_WINDOW_DURATION)),
        ];
        let complaint =
            complaints.into_iter().find_map(|(complaint, applies)| (is_heard && applies).then_some(complaint));
        let first_heard_age_ns = self.presence.find_start().map(|time| now - time);
        let interruption_count = self.presence.count_resumptions(now - LOSS_WINDOW_DURATION);
        LinkReport {
            is_heard,
            refusal: refusal.map(|(refusal, _)| refusal),
            complaint,
            first_heard_age_ns,
            interruption_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_member_is_not_accused_of_the_false_votes_of_the_former_one() {
        let mut link = LinkState::for_new_member(64);
        let complaints = [1000, 1063, 1064].map(|now| {
            link.heard_at = Some(now);
            link.note_votes(false, true, now);
            link.create_report(now, 10, 0).complaint
        });
        assert!(matches!(complaints, [None, None, Some(Complaint::FalseVotes)]));
    }
}
