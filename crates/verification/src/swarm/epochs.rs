//! What a new epoch may start from, and when a loop may stall instead.

use super::outbox::Executed;
use super::schedule::Schedule;
use super::step::create_state;
use crate::Violation;
use crate::violation::check_property;
use quorumloop_wire::{
    Body, Checkpoint, CheckpointId, Digest, Epoch, Message, REPLICA_COUNT, ReplicaSet, SlotId, Value,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// One replica's votes since it last forgot them.
#[derive(Default)]
struct Votes {
    prepares: BTreeMap<SlotId, Vec<Value>>,
    /// The last value that it committed or decided in each slot.
    commits: BTreeMap<SlotId, Value>,
}

pub struct EpochChecker<'a> {
    schedule: &'a Schedule<'a>,
    /// By state hash: the slot that produced the state, whether it was decided or carried.
    states: HashMap<u64, CheckpointId>,
    /// By epoch: the hash of its first state.
    origins: BTreeMap<Epoch, u64>,
    /// By epoch: its last executed slot, and the hash of the state after it.
    ends: BTreeMap<Epoch, (CheckpointId, u64)>,
    votes: [Votes; REPLICA_COUNT],
    /// The replicas that have forgotten their votes at some time.
    restarted: ReplicaSet,
    /// The epochs that three correct replicas could end only without a commit that one of them cannot verify.
    deadlocked_epochs: BTreeSet<Epoch>,
}

impl<'a> EpochChecker<'a> {
    pub fn new(schedule: &'a Schedule, first_checkpoint: CheckpointId) -> Self {
        Self {
            schedule,
            states: [(0, CheckpointId::default()), (1, first_checkpoint)].into(),
            origins: BTreeMap::new(),
            ends: BTreeMap::new(),
            votes: Default::default(),
            restarted: ReplicaSet::EMPTY,
            deadlocked_epochs: BTreeSet::new(),
        }
    }

    /// Returns the hash and the slot of the state that has `digest`, if a correct replica has computed it.
    pub fn find_state(&self, digest: Digest) -> Option<(u64, CheckpointId)> {
        let mut states = self.states.iter().map(|(&hash, &position)| (hash, position));
        states.find(|&(hash, _)| Digest::compute(&[&create_state(hash, self.schedule.settings.state_size)]) == digest)
    }

    pub fn record_restart(&mut self, replica: usize) {
        (self.votes[replica], self.restarted) = (Votes::default(), self.restarted.add_replica(replica));
    }

    pub fn record_deadlock(&mut self) {
        self.deadlocked_epochs.extend(self.ends.keys().next_back());
    }

    pub fn record_message(&mut self, sender: usize, message: &Message) {
        let (votes, slot) = (&mut self.votes[sender], message.slot);
        match &message.body {
            Body::Prepare(_, value) => votes.prepares.entry(slot).or_default().push(*value),
            Body::Commit(_, value) => _ = votes.commits.insert(slot, *value),
            Body::CommitObserved | Body::CommitShared(_) => {
                votes.commits.extend(votes.prepares.get(&slot).map(|values| (slot, values[0])))
            }
            _ => {}
        }
    }

    pub fn record_carried_step(&mut self, executed: Executed) {
        self.states.insert(executed.state_hash, executed.position);
    }

    pub fn check_execution(&mut self, replica: usize, executed: Executed) -> Result<(), Violation> {
        let Executed { position, state_hash, .. } = executed;
        self.votes[replica].commits.insert(executed.slot, executed.proposal.to_value());
        if executed.is_corrupt {
            return Ok(());
        }
        self.states.insert(state_hash, position);
        let end = self.ends.entry(position.epoch).or_insert((position, state_hash));
        *end = (position, state_hash).max(*end);
        self.check_origins()
    }

    /// Applies to every certificate that a correct replica installs.
    pub fn check_installation(&mut self, checkpoint: Checkpoint, state_hash: u64) -> Result<(), Violation> {
        let origin = self.states.get(&state_hash);
        let is_true = if checkpoint.is_reset() { origin.is_some() } else { origin == Some(&checkpoint.id) };
        check_property!(is_true, "no forged state", "{checkpoint:?}, state_hash={state_hash}, origin={origin:?}");
        if checkpoint.is_reset() {
            let first = *self.origins.entry(checkpoint.id.epoch).or_insert(state_hash);
            check_property!(first == state_hash, "one state per epoch", "{checkpoint:?}, expected state_hash={first}");
        }
        self.check_origins()
    }

    /// While at most one replica has lied or restarted, each epoch starts from the last slot that any earlier one has
    /// executed, or from the slot after it.
    fn check_origins(&self) -> Result<(), Violation> {
        let faulty = self.schedule.find_byzantine_replica().into_iter().fold(self.restarted, ReplicaSet::add_replica);
        for (epoch, state_hash) in self.origins.iter().filter(|_| faulty.len() <= 1) {
            let Some((_, &(end, end_hash))) = self.ends.range(..epoch).next_back() else { continue };
            let origin = self.states[state_hash];
            check_property!(
                *state_hash == end_hash || origin > end || self.deadlocked_epochs.contains(&end.epoch),
                "no decided slot lost",
                "epoch={epoch}, {origin:?}, {end:?}"
            );
        }
        Ok(())
    }

    /// True if only 2 of the running replicas remember their votes, and one of them has committed a value in a slot that the
    /// other has neither executed nor prepared it in. That value may be decided or forged, and no replica can tell which.
    pub fn has_unverifiable_commit(&self, open_slots: [Option<SlotId>; REPLICA_COUNT], restarted: ReplicaSet) -> bool {
        // `restarted` is the replicas' own claim, which counts only after a restart that the simulation has seen.
        let has_forgotten = |replica| restarted.contains(replica) && self.restarted.contains(replica);
        let survivors = Vec::from_iter((0..REPLICA_COUNT).filter(|&i| open_slots[i].is_some() && !has_forgotten(i)));
        let [first, second] = survivors[..] else { return false };
        [(first, second), (second, first)].into_iter().any(|(holder, other)| {
            let mut commits = self.votes[holder].commits.iter().filter(|(slot, _)| Some(**slot) >= open_slots[other]);
            commits
                .any(|(slot, value)| self.votes[other].prepares.get(slot).is_none_or(|values| !values.contains(value)))
        })
    }
}
