//! The state of agreement on one slot.

mod context;
mod rules;
mod storage;

pub use context::Context;

use crate::FrameLayout;
use crate::frames::FrameTable;
use crate::readings::SentObservation;
use crate::recovery::{Recovery, RecoveryPool};
use crate::short_votes::PendingVotes;
use crate::votes::Votes;
use quorumloop_wire::{Ballot, History, Period, REPLICA_COUNT, ReplicaSet, Value};

/// The fields are in order of use, so that an uncontested slot touches few cache lines.
#[derive(Clone, Debug)]
#[repr(C)]
pub struct Slot {
    /// The period of the slot before this one. Meaningful once the slot is open.
    pub(crate) previous_period: Period,
    /// The first period that this replica may observe.
    pub(crate) earliest_period: Period,
    /// Attached on first use, because it is large and rarely needed.
    pub(crate) recovery: Option<Box<Recovery>>,
    pub(crate) is_contested: bool,
    has_sent_contested: bool,
    /// A prepare was stored since the candidates were last selected.
    pub(crate) has_new_prepare: bool,
    is_empty: bool,
    pub(crate) sent_observation: SentObservation,
    pub(crate) pending_votes: PendingVotes,
    pub(crate) votes: Votes,
    pub(crate) frames: FrameTable,
    /// The last value that rule N chose, whose readings are needed.
    pub(crate) carried_value: Option<Value>,
}

impl Slot {
    pub fn new(layout: FrameLayout) -> Self {
        Self {
            previous_period: 0,
            earliest_period: 0,
            recovery: None,
            is_contested: false,
            has_sent_contested: false,
            has_new_prepare: false,
            is_empty: true,
            sent_observation: SentObservation::default(),
            pending_votes: PendingVotes::default(),
            votes: Votes::default(),
            frames: FrameTable::new(layout),
            carried_value: None,
        }
    }

    #[inline]
    pub(crate) fn clear(&mut self, pool: &mut RecoveryPool) {
        (self.is_contested, self.has_sent_contested, self.has_new_prepare, self.is_empty) = (false, false, false, true);
        (self.votes.tallies, self.sent_observation) = Default::default();
        self.pending_votes.clear();
        pool.release_recovery(self.recovery.take());
        self.frames.clear();
        self.carried_value = None;
    }

    /// Makes this the open slot. Skipping a period contests it, because peers that decided earlier may not skip.
    #[inline]
    pub fn open(&mut self, previous_period: Period, earliest_period: Period) {
        self.previous_period = previous_period;
        self.earliest_period = earliest_period.max(previous_period + 1);
        self.is_contested |= earliest_period > previous_period + 1;
    }

    #[inline]
    pub fn find_decision(&self) -> Option<&Value> {
        self.votes.find_value(self.votes.tallies.decision)
    }

    #[inline]
    pub(crate) fn find_observation(&self, index: usize) -> Option<&Value> {
        self.votes.find_value(self.votes.tallies.observations[index])
    }

    /// The votes of replica `index`. Its observation is of period 0 if it has none.
    #[inline]
    pub fn get_history(&self, index: usize) -> History {
        History {
            observation: self.find_observation(index).copied().unwrap_or_default(),
            commit: self.votes.find_commit(index).map(|(ballot, value)| (ballot, *value)),
            prepared: self.recovery.as_ref().map(|recovery| recovery.prepared.clone()).unwrap_or_default(),
        }
    }

    /// True if each of `replicas` has observed a value of `period`.
    pub(crate) fn has_observations(&self, replicas: ReplicaSet, period: Period) -> bool {
        replicas.iter().all(|replica| self.find_observation(replica).is_some_and(|value| value.period == period))
    }

    /// The value that replica `index` committed in ballot 0, unless it has committed in a later one.
    #[inline]
    pub fn find_initial_commit(&self, index: usize) -> Option<&Value> {
        self.votes.find_commit(index).filter(|&(ballot, _)| ballot == 0).map(|(_, value)| value)
    }

    /// The replica may have voted in this slot before a restart, or has signed a `RESET` that replaces it.
    #[inline]
    pub(crate) fn is_fenced(&self, context: &Context) -> bool {
        self.previous_period < context.fence
    }

    /// The replicas whose observation differs from that of replica `index`.
    #[inline]
    pub(crate) fn find_differing_observers(&self, index: usize) -> ReplicaSet {
        let observations = self.votes.tallies.observations;
        let differs = |i: usize| observations[i].is_some() && observations[i] != observations[index];
        ReplicaSet::from_predicate(|i| differs(i) || self.pending_votes.differing_observers.contains(i))
    }

    /// The ballot of this replica's last `STATUS`, or 0.
    #[inline]
    pub(crate) fn get_ballot(&self) -> Ballot {
        self.recovery.as_ref().map_or(0, |recovery| recovery.ballot)
    }

    /// Two peers have announced the decision, so every correct replica can learn it without this one.
    #[inline]
    pub(crate) fn is_settled(&self, index: usize) -> bool {
        let [first, second, third] =
            [1, 2, 3].map(|offset| self.votes.tallies.decisions[(index + offset) % REPLICA_COUNT]);
        (first.is_some() && (first == second || first == third)) || (second.is_some() && second == third)
    }

    /// True if no timer can enable a rule of this decided slot.
    #[inline]
    pub(crate) fn is_finished(&self, index: usize) -> bool {
        self.find_observation(index).is_some() && (!self.is_contested || self.is_settled(index))
    }

    /// True if no message has been stored or is due.
    #[inline]
    pub(crate) fn is_unused(&self) -> bool {
        self.is_empty && !self.is_contested && self.carried_value.is_none()
    }
}
