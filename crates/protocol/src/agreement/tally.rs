//! One type of vote of all replicas in all slots. Quorums are a few operations on the masks of pairwise equality.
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
/// The indexes in [`PAIRS`] of the pairs within each set of 3 replicas.
const TRIPLES: [[usize; 3]; 4] = [[0, 1, 3], [0, 2, 4], [1, 2, 5], [3, 4, 5]];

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
    /// The votes that were stored since the last [`Self::compare_votes`], and their senders.
    uncompared: ReplicaSlots,
    uncompared_senders: ReplicaSet,
    /// By pair: both votes are present and match.
    equal: [SlotSet; PAIRS.len()],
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
        let (present, matching, announced, uncompared, uncompared_senders, equal) = Default::default();
        Self { present, matching, announced, uncompared, uncompared_senders, equal, votes: Column::new(loop_count) }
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

    /// [`Self::compare_votes`] must follow before the next query of equal votes.
    #[inline(always)]
    pub fn store_vote(&mut self, sender: usize, slot: usize, vote: Vote) {
        let is_matching = vote.value_id == OBSERVED_ID && matches!(vote.ballot, 0 | DECIDED_BALLOT);
        if !is_matching {
            self.votes[slot][sender] = vote;
        }
        self.matching[sender].set_member(slot, is_matching);
        self.announced[sender].set_member(slot, vote.ballot == DECIDED_BALLOT);
        self.present[sender].add_member(slot);
        self.uncompared[sender].add_member(slot);
        self.uncompared_senders = self.uncompared_senders.add_replica(sender);
    }

    /// Stores a vote for [`OBSERVED_ID`] in each of `slots`. `ballot` is 0 or [`DECIDED_BALLOT`].
    #[inline]
    pub fn store_matching_votes(&mut self, sender: usize, slots: SlotSet, ballot: Ballot) {
        self.announced[sender] = (self.announced[sender] - slots) | slots.keep_if(ballot == DECIDED_BALLOT);
        for masks in [&mut self.present, &mut self.matching, &mut self.uncompared] {
            masks[sender] |= slots;
        }
        self.uncompared_senders = self.uncompared_senders.add_replica(sender);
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
        let [first, second, third, fourth] = self.matching;
        first & second & (third | fourth) | third & fourth & (first | second)
    }

    /// Returns false if no vote was stored since the last call.
    #[inline]
    pub fn compare_votes(&mut self) -> bool {
        let senders = std::mem::take(&mut self.uncompared_senders);
        if !senders.is_empty() {
            self.compare_votes_of(senders);
        }
        !senders.is_empty()
    }

    fn compare_votes_of(&mut self, senders: ReplicaSet) {
        for (index, (first, second)) in PAIRS.into_iter().enumerate() {
            if senders.contains(first) || senders.contains(second) {
                let changed =
                    (self.uncompared[first] | self.uncompared[second]) & self.present[first] & self.present[second];
                let matching = changed & self.matching[first] & self.matching[second];
                let is_equal = |slot: usize| self.get_vote(first, slot).matches(self.get_vote(second, slot));
                self.equal[index] =
                    (self.equal[index] - changed) | matching | (changed - matching).select_members(is_equal);
            }
        }
        senders.iter().for_each(|sender| self.uncompared[sender] = SlotSet::EMPTY);
    }

    pub fn remove_votes(&mut self, senders: ReplicaSet, slots: SlotSet) {
        for masks in [&mut self.present, &mut self.matching, &mut self.announced] {
            senders.iter().for_each(|sender| masks[sender] -= slots);
        }
        for (equal, (first, second)) in self.equal.iter_mut().zip(PAIRS) {
            if senders.contains(first) || senders.contains(second) {
                *equal -= slots;
            }
        }
    }

    #[inline(always)]
    fn get_differing_pair(&self, pair_index: usize) -> SlotSet {
        let (first, second) = PAIRS[pair_index];
        (self.present[first] & self.present[second]) - self.equal[pair_index]
    }

    /// The slots in which 2 replicas have sent equal `DECIDED`s, and those in which 2 have sent different ones.
    pub fn compare_announcements(&self) -> (SlotSet, SlotSet) {
        let get_voters = |pair_index: usize| self.announced[PAIRS[pair_index].0] & self.announced[PAIRS[pair_index].1];
        (
            unite_slots(0..PAIRS.len(), |index| self.equal[index] & get_voters(index)),
            unite_slots(0..PAIRS.len(), |index| self.get_differing_pair(index) & get_voters(index)),
        )
    }

    /// The slots with 3 equal votes.
    pub fn find_quorums(&self) -> SlotSet {
        unite_slots(TRIPLES, |[first, second, third]| self.equal[first] & self.equal[second] & self.equal[third])
    }

    /// Returns a vote of at least `ballot_min` that `count_min` replicas have cast in `slot`.
    #[inline(always)]
    pub fn find_repeated_vote(&self, slot: usize, count_min: usize, ballot_min: Ballot) -> Option<Vote> {
        let find_vote = |sender| self.find_vote(sender, slot).filter(|vote| vote.ballot >= ballot_min);
        (0..=REPLICA_COUNT - count_min).find_map(|first| {
            let vote = find_vote(first)?;
            let others = (first + 1..REPLICA_COUNT).filter_map(find_vote);
            (1 + others.filter(|&other| vote.matches(other)).count() >= count_min).then_some(vote)
        })
    }
}
