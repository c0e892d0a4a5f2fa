//! One type of vote of all replicas in all slots.
//!
//! Loops in lockstep vote for what this replica has observed. Such a vote is one bit, so any set of those slots is counted at once.
//! Only the other votes have a row.

use crate::SlotSet;
use crate::memory::Column;
use arrayvec::ArrayVec;
use quorumloop_wire::{Ballot, REPLICA_COUNT, ReplicaSet};

/// The ballot of a `DECIDED`, which counts as a `COMMIT` of every ballot.
pub const DECIDED_BALLOT: Ballot = Ballot::MAX;
/// The id of this replica's observation, in every slot.
pub const OBSERVED_ID: ValueId = 0;
pub const PAIRS: [(usize, usize); 6] = [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)];

/// An index into the distinct values of one slot.
pub type ValueId = u8;
/// A set of slots per replica.
pub type ReplicaSlots = [SlotSet; REPLICA_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Vote {
    pub ballot: Ballot,
    pub value_id: ValueId,
}

impl Vote {
    #[inline(always)]
    fn matches(self, other: Self) -> bool {
        self.value_id == other.value_id
            && (self.ballot == other.ballot || self.ballot.max(other.ballot) == DECIDED_BALLOT)
    }
}

/// Holds each replica's first vote of its highest ballot.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct Tally {
    pub present: ReplicaSlots,
    /// The votes for [`OBSERVED_ID`] in ballot 0, or as a `DECIDED`.
    pub matching: ReplicaSlots,
    /// The votes that are a `DECIDED`.
    pub announced: ReplicaSlots,
    /// A vote was stored since `quorums` was updated.
    uncounted: SlotSet,
    quorums: SlotSet,
    /// A `DECIDED` was stored since the last [`Self::compare_announcements`].
    uncompared: SlotSet,
    votes: Column<[Vote; REPLICA_COUNT]>,
}

/// Returns the union of `get_slots` over `items`.
#[inline(always)]
pub fn unite_slots<T>(items: impl IntoIterator<Item = T>, get_slots: impl Fn(T) -> SlotSet) -> SlotSet {
    let mut union = SlotSet::EMPTY;
    for item in items {
        union |= get_slots(item);
    }
    union
}

/// Returns the 3 replicas other than `replica`.
#[inline(always)]
pub fn get_peer_indexes(replica: usize) -> [usize; REPLICA_COUNT - 1] {
    [1, 2, 3].map(|offset| (replica + offset) % REPLICA_COUNT)
}

/// Returns the slots that are in at least 2 of `sets`.
#[inline(always)]
pub fn select_majority([first, second, third]: [SlotSet; 3]) -> SlotSet {
    first & (second | third) | second & third
}

/// Returns the slots that are in at least 3 of `sets`.
#[inline(always)]
fn select_quorums(&[first, second, third, fourth]: &ReplicaSlots) -> SlotSet {
    first & second & (third | fourth) | third & fourth & (first | second)
}

/// Partitions the slots that `get_slots` returns for each of `recipients` by who gets them, so that each row is encoded once.
#[inline(always)]
pub fn group_recipients(
    recipients: ReplicaSet,
    get_slots: impl Fn(usize) -> SlotSet,
) -> ArrayVec<(ReplicaSet, SlotSet), 7> {
    let mut groups = ArrayVec::<(ReplicaSet, SlotSet), 7>::new();
    for peer in recipients.iter() {
        let mut slots = get_slots(peer);
        for index in 0..groups.len() {
            let common = groups[index].1 & slots;
            groups[index].1 -= common;
            groups.extend((!common.is_empty()).then(|| (groups[index].0.add_replica(peer), common)));
            slots -= common;
        }
        groups.extend((!slots.is_empty()).then_some((ReplicaSet::from_replica(peer), slots)));
    }
    groups.retain(|group| !group.1.is_empty());
    groups
}

impl Tally {
    pub fn new(loop_count: usize) -> Self {
        let (present, matching, announced, uncounted, quorums, uncompared) = Default::default();
        Self { present, matching, announced, uncounted, quorums, uncompared, votes: Column::new(loop_count) }
    }

    #[inline(always)]
    pub fn find_vote(&self, sender: usize, slot: usize) -> Option<Vote> {
        self.present[sender].contains(slot).then(|| self.get_vote(sender, slot))
    }

    #[inline(always)]
    fn get_vote(&self, sender: usize, slot: usize) -> Vote {
        if !self.matching[sender].contains(slot) {
            return self.votes[slot][sender];
        }
        Vote { ballot: if self.announced[sender].contains(slot) { DECIDED_BALLOT } else { 0 }, value_id: OBSERVED_ID }
    }

    /// A `DECIDED` replaces an earlier one, because a liar may be repaired and then needed.
    #[inline(always)]
    pub fn accepts_vote(&self, sender: usize, slot: usize, ballot: Ballot) -> bool {
        ballot == DECIDED_BALLOT || self.find_vote(sender, slot).is_none_or(|vote| vote.ballot < ballot)
    }

    #[inline(always)]
    pub fn store_vote(&mut self, sender: usize, slot: usize, vote: Vote) {
        let is_matching = vote.value_id == OBSERVED_ID && matches!(vote.ballot, 0 | DECIDED_BALLOT);
        if !is_matching {
            self.votes[slot][sender] = vote;
        }
        self.matching[sender].set_member(slot, is_matching);
        // Only a `DECIDED` replaces a `DECIDED`.
        if vote.ballot == DECIDED_BALLOT {
            self.announced[sender].add_member(slot);
            self.uncompared.add_member(slot);
        }
        self.present[sender].add_member(slot);
        self.uncounted.add_member(slot);
    }

    /// Stores a vote for [`OBSERVED_ID`] in each of `slots`. `ballot` is 0 or [`DECIDED_BALLOT`].
    #[inline]
    pub fn store_matching_votes(&mut self, sender: usize, slots: SlotSet, ballot: Ballot) {
        if ballot == DECIDED_BALLOT {
            self.announced[sender] |= slots;
            self.uncompared |= slots;
        }
        for mask in [&mut self.present[sender], &mut self.matching[sender], &mut self.uncounted] {
            *mask |= slots;
        }
    }

    /// Turns the votes for `value_id` into votes for [`OBSERVED_ID`].
    pub fn rename_value(&mut self, slot: usize, value_id: ValueId) {
        for sender in 0..REPLICA_COUNT {
            if let Some(vote) = self.find_vote(sender, slot).filter(|vote| vote.value_id == value_id) {
                self.store_vote(sender, slot, Vote { value_id: OBSERVED_ID, ..vote });
            }
        }
    }

    /// The slots in which 3 replicas have a matching vote.
    #[inline]
    pub fn find_matching_quorums(&self) -> SlotSet {
        select_quorums(&self.matching)
    }

    /// `senders` must include all peers.
    pub fn remove_votes(&mut self, senders: ReplicaSet, slots: SlotSet) {
        for masks in [&mut self.present, &mut self.matching, &mut self.announced] {
            senders.iter().for_each(|sender| masks[sender] -= slots);
        }
        self.quorums -= slots;
    }

    /// Returns those of the slots with a new `DECIDED` in which 2 replicas have sent equal ones, and those in which 2 have sent
    /// different ones.
    #[inline]
    pub fn compare_announcements(&mut self) -> (SlotSet, SlotSet) {
        let (mut equal, mut differing) = (SlotSet::EMPTY, SlotSet::EMPTY);
        if self.uncompared.is_empty() {
            return (equal, differing);
        }
        let slots = std::mem::take(&mut self.uncompared)
            & unite_slots(PAIRS, |(first, second)| self.announced[first] & self.announced[second]);
        let has_rows = slots & unite_slots(0..REPLICA_COUNT, |sender| self.announced[sender] - self.matching[sender]);
        for slot in has_rows {
            let (mut value_ids, mut is_repeated) = (0_u32, false);
            for sender in (0..REPLICA_COUNT).filter(|&sender| self.announced[sender].contains(slot)) {
                let bit = 1 << self.get_vote(sender, slot).value_id;
                (is_repeated, value_ids) = (is_repeated || value_ids & bit != 0, value_ids | bit);
            }
            equal.set_member(slot, is_repeated);
            differing.set_member(slot, !value_ids.is_power_of_two());
        }
        (equal | (slots - has_rows), differing)
    }

    /// Returns those of `slots` that have 3 equal votes. Only slots with a new vote that has a row are counted one by one.
    #[inline]
    pub fn find_quorums(&mut self, slots: SlotSet) -> SlotSet {
        let uncounted = slots & self.uncounted;
        if !uncounted.is_empty() {
            let matching = uncounted & self.find_matching_quorums();
            let has_rows = unite_slots(0..REPLICA_COUNT, |sender| self.present[sender] - self.matching[sender]);
            let others = ((uncounted & has_rows & select_quorums(&self.present)) - matching)
                .select_members(|slot| self.has_quorum(slot));
            self.quorums = (self.quorums - uncounted) | matching | others;
            self.uncounted -= uncounted;
        }
        slots & self.quorums
    }

    #[inline(always)]
    fn has_quorum(&self, slot: usize) -> bool {
        let votes =
            [self.find_vote(0, slot), self.find_vote(1, slot), self.find_vote(2, slot), self.find_vote(3, slot)];
        let is_equal = |first: usize, second: usize| votes[first].zip(votes[second]).is_some_and(|(a, b)| a.matches(b));
        let is_quorum =
            |first, second, third| is_equal(first, second) && is_equal(first, third) && is_equal(second, third);
        is_quorum(0, 1, 2) || is_quorum(0, 1, 3) || is_quorum(0, 2, 3) || is_quorum(1, 2, 3)
    }

    /// Returns a vote of at least `ballot_min` that `count_min` replicas have cast in `slot`.
    #[inline(always)]
    pub fn find_repeated_vote(&self, slot: usize, count_min: usize, ballot_min: Ballot) -> Option<Vote> {
        let (mut votes, mut vote_count) = ([Vote::default(); REPLICA_COUNT], 0);
        for sender in 0..REPLICA_COUNT {
            if let Some(vote) = self.find_vote(sender, slot).filter(|vote| vote.ballot >= ballot_min) {
                (votes[vote_count], vote_count) = (vote, vote_count + 1);
            }
        }
        for index in 0..(vote_count + 1).saturating_sub(count_min) {
            let (vote, others) = (votes[index], &votes[index + 1..vote_count]);
            if 1 + others.iter().filter(|&&other| vote.matches(other)).count() >= count_min {
                return Some(vote);
            }
        }
        None
    }
}
