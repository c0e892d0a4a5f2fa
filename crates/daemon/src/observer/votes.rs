//! Judges each replica of a loop by comparing its signed votes with the value that a quorum signed.

use quorumloop_engine::hash_state;
use quorumloop_wire::{Epoch, OutputStatement, Period, REPLICA_COUNT};

#[derive(Clone, Copy, Default, PartialEq)]
struct Vote {
    period: Period,
    value: (Epoch, u64),
}

impl Vote {
    fn new(statement: &OutputStatement) -> Self {
        Self { period: statement.period, value: (statement.epoch, hash_state(statement.setpoints)) }
    }
}

#[derive(Clone, Copy, Default)]
pub struct VoterHistory {
    /// The last period for which the replica signed the applied value before the deadline.
    pub matched_period: Period,
    /// The value of `matched_period` before its last change.
    previous_matched_period: Period,
    /// The last period for which it signed another value.
    pub contradicted_period: Period,
    /// Votes that came before the application, by the parity of their period.
    pending_votes: [Vote; 2],
}

impl VoterHistory {
    fn compare_vote(&mut self, vote: Vote, applied: Vote, is_timely: bool) {
        if vote.value != applied.value {
            self.contradicted_period = vote.period;
        } else if is_timely && self.matched_period != vote.period {
            self.previous_matched_period = std::mem::replace(&mut self.matched_period, vote.period);
        }
    }

    /// `period` must be one of the last two with an agreed value.
    pub fn has_matched(&self, period: Period) -> bool {
        [self.matched_period, self.previous_matched_period].contains(&period)
    }
}

#[derive(Clone, Default)]
pub struct LoopVotes {
    /// The newest value that 2 replicas signed. An actuator that is latched does not apply it.
    agreed: Vote,
    pub applied_period: Period,
    /// By replica index.
    pub voters: [VoterHistory; REPLICA_COUNT],
}

impl LoopVotes {
    pub fn note_vote(&mut self, replica: usize, statement: &OutputStatement, current_period: Period) {
        let (vote, voter) = (Vote::new(statement), &mut self.voters[replica]);
        if vote.period == self.agreed.period {
            voter.compare_vote(vote, self.agreed, current_period <= vote.period);
        } else if (current_period..=current_period + 1).contains(&vote.period) {
            let earlier = std::mem::replace(&mut voter.pending_votes[vote.period as usize % 2], vote);
            if earlier.period == vote.period && earlier.value != vote.value {
                voter.contradicted_period = current_period;
            }
            let supporters = self.voters.iter().filter(|voter| voter.pending_votes[vote.period as usize % 2] == vote);
            if vote.period == current_period && supporters.count() >= 2 {
                self.note_agreement(vote);
            }
        }
    }

    /// The time since the replica's last timely vote counts only as far as others have agreed without it.
    pub fn count_absent_periods(&self, replica: usize) -> Period {
        self.agreed.period - self.voters[replica].matched_period
    }

    pub fn note_application(&mut self, statement: &OutputStatement) {
        self.applied_period = statement.period;
        self.note_agreement(Vote::new(statement));
    }

    fn note_agreement(&mut self, agreed: Vote) {
        self.agreed = agreed;
        for voter in &mut self.voters {
            let vote = voter.pending_votes[agreed.period as usize % 2];
            if vote.period == agreed.period {
                voter.compare_vote(vote, agreed, true);
            }
        }
    }
}
