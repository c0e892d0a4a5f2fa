//! The signed votes that one loop's actuator may still apply.

use quorumloop_wire::{Epoch, OutputStatement, Period};
use xxhash_rust::xxh3::xxh3_64;

/// Votes stored per loop. Only a faulty replica or a run of misses fills the store.
const CAPACITY: usize = 16;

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

/// Holds a `Proof` of the caller's choice with each vote.
pub struct VoteStore<Proof>(Vec<(usize, Vote, Proof)>);

impl<Proof> Default for VoteStore<Proof> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Proof> VoteStore<Proof> {
    /// A full store drops the vote that an actuator in `current_period` is least likely to have counted: one for a
    /// distant period, or the latest of a replica that has sent several for one period.
    #[inline]
    pub fn store_vote(&mut self, replica: usize, vote: Vote, proof: Proof, current_period: Period) {
        self.0.push((replica, vote, proof));
        if self.0.len() > CAPACITY {
            let get_rank = |&index: &usize| {
                let (replica, Vote { period, .. }, _) = self.0[index];
                let distance = (period - current_period).max(current_period - period + 1).max(1);
                (distance, self.0[..index].iter().filter(|x| (x.0, x.1.period) == (replica, period)).count())
            };
            self.0.remove((0..self.0.len()).max_by_key(get_rank).expect("the store is full"));
        }
    }

    #[inline]
    pub fn find_vote(&self, replica: usize, vote: Vote) -> Option<&Proof> {
        self.0.iter().find(|entry| (entry.0, entry.1) == (replica, vote)).map(|(.., proof)| proof)
    }

    #[inline]
    pub fn discard_through(&mut self, period: Period) {
        self.0.retain(|(_, vote, _)| vote.period > period);
    }
}
