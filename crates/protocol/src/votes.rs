//! One slot's observations, commits and decisions, and the quorums among them.
//!
//! Each distinct value is stored once and a vote is its index, so a slot without conflict fits in a few cache lines.
//! Quorums are counted as votes arrive, which leaves the rules nothing to compare.

use crate::suspicion::Evidence;
use quorumloop_wire::{Ballot, QUORUM_SIZE, REPLICA_COUNT, ReplicaSet, Value, WEAK_QUORUM_SIZE};
use std::num::NonZeroU8;

/// One more than an index into the values of one [`Votes`], so that an optional vote takes one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueId(NonZeroU8);

impl ValueId {
    #[inline]
    fn from_index(index: usize) -> Self {
        Self(NonZeroU8::MIN.saturating_add(index as u8))
    }

    #[inline]
    fn get_index(self) -> usize {
        usize::from(self.0.get()) - 1
    }
}

type Tally = [Option<ValueId>; REPLICA_COUNT];

/// Three votes per replica, a quorum and a decision whose commits were replaced, and the value being stored.
const VALUE_COUNT_MAX: usize = 3 * REPLICA_COUNT + 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tallies {
    /// Each replica's first `PREPARE` of ballot 0.
    pub observations: Tally,
    /// Each replica's first `COMMIT` of its highest ballot.
    commits: Tally,
    /// Each replica's first `DECIDED`.
    pub decisions: Tally,
    /// The first values that 2 and that 3 replicas observed.
    pub observed_twice: Option<ValueId>,
    pub observed_by_quorum: Option<ValueId>,
    /// The value with 3 `COMMIT`s of one ballot or 2 `DECIDED`s.
    pub decided: Option<ValueId>,
    /// What this replica has decided, which also takes the readings.
    pub decision: Option<ValueId>,
    /// Two observations differ, or two `DECIDED`s.
    pub has_conflict: bool,
    value_count: u8,
    commit_ballots: [Ballot; REPLICA_COUNT],
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct Votes {
    pub tallies: Tallies,
    values: [Value; VALUE_COUNT_MAX],
}

#[inline]
pub fn count_votes(tally: &Tally, id: ValueId) -> usize {
    tally.iter().filter(|&&vote| vote == Some(id)).count()
}

#[inline]
fn has_other_vote(tally: &Tally, id: ValueId) -> bool {
    tally.iter().any(|&vote| vote.is_some_and(|other| other != id))
}

impl Votes {
    #[inline]
    pub fn get_value(&self, id: ValueId) -> &Value {
        &self.values[id.get_index()]
    }

    #[inline]
    pub fn find_value(&self, id: Option<ValueId>) -> Option<&Value> {
        id.map(|id| self.get_value(id))
    }

    pub fn get_observations(&self) -> impl Iterator<Item = &Value> + Clone {
        self.tallies.observations.iter().filter_map(|&id| self.find_value(id))
    }

    #[inline]
    pub fn find_commit(&self, replica: usize) -> Option<(Ballot, &Value)> {
        Some((self.tallies.commit_ballots[replica], self.find_value(self.tallies.commits[replica])?))
    }

    /// No correct replica sends a `DECIDED` against the decision, or a `COMMIT` of ballot 0 against a quorum of
    /// observations.
    pub fn collect_evidence(&self) -> Evidence {
        let Tallies { commits, commit_ballots, decisions, observed_by_quorum, decision, .. } = self.tallies;
        let contradicts =
            |vote: Option<ValueId>, fact: Option<ValueId>| vote.is_some() && fact.is_some() && vote != fact;
        let faulty = ReplicaSet::from_predicate(|i| {
            contradicts(decisions[i], decision)
                || (commit_ballots[i] == 0 && contradicts(commits[i], observed_by_quorum))
        });
        Evidence {
            faulty,
            agreeing: ReplicaSet::from_predicate(|i| commits[i] == decision || decisions[i] == decision),
        }
    }

    /// Keeps only the votes of replica `index`, and those for its decision.
    pub fn forget_peer_votes(&mut self, index: usize) {
        let Tallies { observations, commits, decisions, decision, value_count, commit_ballots, .. } = self.tallies;
        let filter_votes =
            |tally: Tally| std::array::from_fn(|i| tally[i].filter(|_| i == index || tally[i] == decision));
        let [observations, commits, decisions] = [observations, commits, decisions].map(filter_votes);
        self.tallies = Tallies {
            commits,
            decisions,
            decided: decision,
            decision,
            value_count,
            commit_ballots,
            ..Tallies::default()
        };
        for (replica, id) in observations.into_iter().enumerate() {
            id.inspect(|&id| self.store_observation(replica, id));
        }
    }

    /// The id stays valid only if a vote for it is stored before the next call.
    #[inline]
    pub fn intern_value(&mut self, value: &Value) -> ValueId {
        let count = usize::from(self.tallies.value_count);
        if let Some(index) = self.values[..count].iter().position(|stored| stored == value) {
            return ValueId::from_index(index);
        }
        let id = if count < VALUE_COUNT_MAX { ValueId::from_index(count) } else { self.find_unused_id() };
        self.tallies.value_count = self.tallies.value_count.max(id.0.get());
        self.values[id.get_index()] = *value;
        id
    }

    #[cold]
    fn find_unused_id(&self) -> ValueId {
        let Tallies { observations, commits, decisions, decided, decision, .. } = self.tallies;
        let used = [observations, commits, decisions, [decided, decision, None, None]];
        let mut ids = (0..VALUE_COUNT_MAX).map(ValueId::from_index);
        ids.find(|&id| !used.as_flattened().contains(&Some(id))).expect("there are more values than votes")
    }

    #[inline]
    pub fn store_observation(&mut self, sender: usize, id: ValueId) {
        let tallies = &mut self.tallies;
        tallies.has_conflict |= has_other_vote(&tallies.observations, id);
        tallies.observations[sender] = Some(id);
        match count_votes(&tallies.observations, id) {
            WEAK_QUORUM_SIZE => _ = tallies.observed_twice.get_or_insert(id),
            QUORUM_SIZE => tallies.observed_by_quorum = Some(id),
            _ => {}
        }
    }

    #[inline]
    pub fn accepts_commit(&self, sender: usize, ballot: Ballot) -> bool {
        self.tallies.commits[sender].is_none() || self.tallies.commit_ballots[sender] < ballot
    }

    #[inline]
    pub fn store_commit(&mut self, sender: usize, ballot: Ballot, id: ValueId) {
        (self.tallies.commits[sender], self.tallies.commit_ballots[sender]) = (Some(id), ballot);
        self.count_commits(ballot, id);
    }

    /// A false first `DECIDED` is never replaced, but its sender may be repaired and then needed. So a later one still
    /// confirms another replica's, and conflicting `DECIDED`s contest the slot for a recovery ballot.
    #[inline]
    pub fn store_decision(&mut self, sender: usize, id: ValueId) {
        let tallies = &mut self.tallies;
        tallies.has_conflict |= has_other_vote(&tallies.decisions, id);
        let first = *tallies.decisions[sender].get_or_insert(id);
        if count_votes(&tallies.decisions, id) + usize::from(first != id) >= WEAK_QUORUM_SIZE {
            tallies.decided = Some(id);
        } else if tallies.decided != Some(first) {
            self.tallies.commit_ballots.into_iter().for_each(|ballot| self.count_commits(ballot, first));
        }
    }

    /// A `DECIDED` counts as its sender's `COMMIT` in every ballot.
    #[inline]
    fn count_commits(&mut self, ballot: Ballot, id: ValueId) {
        let Tallies { commits, commit_ballots, decisions, decided, .. } = &mut self.tallies;
        let has_voted =
            |&i: &usize| (commits[i] == Some(id) && commit_ballots[i] == ballot) || decisions[i] == Some(id);
        if (0..REPLICA_COUNT).filter(has_voted).count() >= QUORUM_SIZE {
            *decided = Some(id);
        }
    }
}
