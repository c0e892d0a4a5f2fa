//! The signed votes that one loop's actuator may still apply.

use quorumloop_protocol::EARLY_VOTE_QUORUM;
use quorumloop_wire::{Epoch, OutputStatement, Period, ReplicaSet, SlotIndex, Time};
use xxhash_rust::xxh3::xxh3_64;

/// Votes stored per loop. Only a faulty replica or a run of misses fills the store.
const CAPACITY: usize = 24;

/// Identifies a signed value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub period: Period,
    pub epoch: Epoch,
    pub output_hash: u64,
}

#[inline]
pub fn hash_output(setpoints: &[u8]) -> u64 {
    xxh3_64(setpoints)
}

impl Vote {
    #[inline]
    pub fn new(statement: &OutputStatement) -> Self {
        Self { period: statement.period, epoch: statement.epoch, output_hash: hash_output(statement.setpoints) }
    }
}

/// The stored votes that justify an application, as far as they do.
#[derive(Clone, Copy)]
pub struct Support {
    pub signers: ReplicaSet,
    /// The slot that the early votes name, if the final ones do not suffice.
    pub early_slot: Option<SlotIndex>,
}

impl Support {
    pub fn get_quorum(&self, final_quorum: usize) -> usize {
        if self.early_slot.is_some() { EARLY_VOTE_QUORUM } else { final_quorum }
    }
}

struct StoredVote<Proof> {
    replica: usize,
    vote: Vote,
    early_slot: Option<SlotIndex>,
    /// It arrived in its period or the one before, so the actuator may have counted it.
    is_timely: bool,
    proof: Proof,
}

impl<Proof> StoredVote<Proof> {
    #[inline(always)]
    fn supports_vote(&self, vote: Vote, early_slot: Option<SlotIndex>) -> bool {
        self.vote == vote && (self.early_slot.is_none() || self.early_slot == early_slot)
    }
}

/// Holds a `Proof` of the caller's choice with each vote.
pub struct VoteStore<Proof>(Vec<StoredVote<Proof>>);

impl<Proof> Default for VoteStore<Proof> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Proof> VoteStore<Proof> {
    /// A full store drops the vote that an actuator in `current_period` is least likely to have counted: one for a
    /// distant period, one that arrived too soon, or the latest of a replica that has sent several of one type for one period.
    #[inline]
    pub fn store_vote(
        &mut self,
        replica: usize,
        statement: &OutputStatement,
        proof: Proof,
        current_period: Period,
    ) -> Vote {
        let vote = Vote::new(statement);
        let is_timely = (current_period..=current_period + 1).contains(&vote.period);
        self.0.push(StoredVote { replica, vote, early_slot: statement.early_slot, is_timely, proof });
        if self.0.len() > CAPACITY {
            let get_key =
                |stored: &StoredVote<Proof>| (stored.replica, stored.vote.period, stored.early_slot.is_some());
            let get_rank = |&index: &usize| {
                let key @ (_, period, _) = get_key(&self.0[index]);
                let distance = (period - current_period).max(current_period - period + 1).max(1);
                let is_rival = |earlier: &&StoredVote<Proof>| earlier.is_timely && get_key(earlier) == key;
                (distance, !self.0[index].is_timely, self.0[..index].iter().filter(is_rival).count())
            };
            self.0.remove((0..self.0.len()).max_by_key(get_rank).expect("the store is full"));
        }
        vote
    }

    /// Returns the final vote of `replica`, or its early one for `early_slot`.
    #[inline]
    pub fn find_vote(&self, replica: usize, vote: Vote, early_slot: Option<SlotIndex>) -> Option<&Proof> {
        let stored = self.0.iter().find(|stored| stored.replica == replica && stored.supports_vote(vote, early_slot));
        stored.map(|stored| &stored.proof)
    }

    /// Counts the final votes of `voters` and, if those are too few, the early ones for the slot that has the most.
    #[inline]
    pub fn find_support(&self, vote: Vote, voters: ReplicaSet, final_quorum: usize) -> Support {
        let get_support = |early_slot| {
            let counted = self.0.iter().filter(|stored| stored.supports_vote(vote, early_slot));
            let bits = counted.fold(0, |bits, stored| bits | 1 << stored.replica);
            Support { signers: ReplicaSet::from_bits(bits & voters.to_bits()), early_slot }
        };
        let support = get_support(None);
        if support.signers.len() >= final_quorum {
            return support;
        }
        let slots = self.0.iter().filter(|stored| stored.vote == vote).filter_map(|stored| stored.early_slot);
        slots.map(Some).map(get_support).max_by_key(|support| support.signers.len()).unwrap_or(support)
    }

    #[inline]
    pub fn discard_through(&mut self, period: Period) {
        match self.0.iter().all(|stored| stored.vote.period <= period) {
            true => self.0.clear(),
            false => self.0.retain(|stored| stored.vote.period > period),
        }
    }
}

/// A vote that its replica has not recorded yet.
pub struct PendingVote {
    pub replica: usize,
    pub loop_index: usize,
    pub vote: Vote,
    /// The true time at which the actuator node stored it.
    pub stored_at: Time,
}
