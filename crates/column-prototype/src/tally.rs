//! One type of vote of all replicas, with the masks of pairwise equality.

use crate::mask::{Column, Mask, filter_loops, has_loop, unite_masks};
use crate::value::{DECIDED, Value, Vote};
use quorumloop_wire::{Ballot, REPLICA_COUNT};
use zerocopy::FromZeros;

/// A mask per replica.
pub type Masks = [Mask; REPLICA_COUNT];
pub const ALL_VOTERS: Masks = [Mask::MAX; _];

#[derive(FromZeros)]
pub struct Tally {
    pub present: Masks,
    /// Meaningful only where both votes are present.
    equal: [Masks; REPLICA_COUNT],
    pub votes: [Column<Vote>; REPLICA_COUNT],
}

impl Tally {
    /// Keeps the first vote of the highest ballot. [`Self::compare_votes`] must follow for the loops that were stored.
    #[inline]
    pub fn store_vote(&mut self, sender: usize, index: usize, ballot: Ballot, value: &Value) -> Mask {
        let vote = &mut self.votes[sender][index];
        if has_loop(self.present[sender], index) && vote.ballot >= ballot {
            return 0;
        }
        *vote = Vote { ballot: ballot.into(), value: *value };
        1 << index
    }

    pub fn compare_votes(&mut self, sender: usize, stored: Mask) {
        self.present[sender] |= stored;
        for other in (0..REPLICA_COUNT).filter(|&other| other != sender && stored != 0) {
            let (first, second) = (&self.votes[sender], &self.votes[other]);
            let equal = filter_loops(stored & self.present[other], |index| {
                let (first, second) = (&first[index], &second[index]);
                first.value == second.value
                    && (first.ballot == second.ballot || first.ballot.max(second.ballot) == DECIDED)
            });
            self.equal[sender][other] = self.equal[sender][other] & !stored | equal;
            self.equal[other][sender] = self.equal[sender][other];
        }
    }

    pub fn get_equal(&self, first: usize, second: usize) -> Mask {
        self.present[first] & self.present[second] & self.equal[first][second]
    }

    pub fn get_differing(&self, first: usize, second: usize) -> Mask {
        self.present[first] & self.present[second] & !self.equal[first][second]
    }

    /// The loops in which two of `voters` differ.
    pub fn find_conflicts(&self, voters: Masks) -> Mask {
        unite_masks(&collect_pairs(|first, second| self.get_differing(first, second) & voters[first] & voters[second]))
    }

    /// Per replica, the loops in which it is the first of 2 `voters` with equal votes.
    pub fn find_pairs(&self, voters: Masks) -> Masks {
        collect_pairs(|first, second| self.get_equal(first, second) & voters[first] & voters[second])
    }

    /// Per replica, the loops in which it is the first of 3 `voters` with equal votes.
    pub fn find_quorums(&self, voters: Masks) -> Masks {
        collect_triples(|first, second| self.get_equal(first, second) & voters[first] & voters[second])
    }

    /// The loops in which 3 equal votes exist or can still arrive.
    pub fn find_possible_quorums(&self) -> Mask {
        unite_masks(&collect_triples(|first, second| !self.get_differing(first, second)))
    }

    /// The vote of the first replica whose mask in `holders` has the loop.
    pub fn find_vote(&self, holders: Masks, index: usize) -> Option<&Vote> {
        holders.iter().position(|&mask| has_loop(mask, index)).map(|sender| &self.votes[sender][index])
    }
}

#[inline]
fn collect_pairs(pair: impl Fn(usize, usize) -> Mask) -> Masks {
    [pair(0, 1) | pair(0, 2) | pair(0, 3), pair(1, 2) | pair(1, 3), pair(2, 3), 0]
}

#[inline]
fn collect_triples(pair: impl Fn(usize, usize) -> Mask) -> Masks {
    let triple = |first, second, third| pair(first, second) & pair(first, third) & pair(second, third);
    [triple(0, 1, 2) | triple(0, 1, 3) | triple(0, 2, 3), triple(1, 2, 3), 0, 0]
}
