//! What the adversary has learned from the packets of the correct replicas, whoever they were addressed to.

use super::SystemView;
use crate::proposal::Proposal;
use crate::swarm::schedule::Schedule;
use crate::swarm::step::create_state;
use quorumloop_wire::{Ballot, Body, Checkpoint, Digest, Message, Period, REPLICA_COUNT, ReplicaSet, SlotId};
use std::collections::BTreeMap;

/// One replica's latest votes in one slot.
#[derive(Default)]
pub struct Votes {
    pub observation: Option<Proposal>,
    pub prepare: Option<Proposal>,
    pub commit: Option<(Ballot, Proposal)>,
    pub status: Option<(Ballot, Vec<u8>)>,
    relay_ballot: Ballot,
    has_sent_readings: bool,
}

/// A checkpoint that a correct replica signed, which the adversary's own signature turns into a certificate.
pub struct SignedCheckpoint {
    pub checkpoint: Checkpoint,
    pub signers: ReplicaSet,
    pub state: Vec<u8>,
}

#[derive(Default)]
pub struct Knowledge {
    slots: BTreeMap<SlotId, [Votes; REPLICA_COUNT]>,
    pub signed_checkpoints: Vec<SignedCheckpoint>,
    pub last_reset: Option<Checkpoint>,
}

impl Knowledge {
    pub fn find_votes(&self, slot: SlotId, replica: usize) -> Option<&Votes> {
        self.slots.get(&slot).map(|votes| &votes[replica])
    }

    /// Returns true for the sender's first relay of a ballot, and for its first readings in a slot.
    pub fn record_message(&mut self, sender: usize, message: &Message) -> bool {
        let votes = &mut self.slots.entry(message.slot).or_default()[sender];
        match &message.body {
            Body::Prepare(0, value) => votes.observation = Some(Proposal::from_value(value)),
            Body::CommitObserved => votes.commit = votes.observation.map(|proposal| (0, proposal)),
            Body::Prepare(_, value) => votes.prepare = Some(Proposal::from_value(value)),
            Body::Commit(ballot, value) => votes.commit = Some((*ballot, Proposal::from_value(value))),
            Body::PrepareShared(_) => votes.prepare = votes.observation,
            Body::CommitShared(ballot) => votes.commit = votes.observation.map(|proposal| (*ballot, proposal)),
            Body::Status(ballot, status) => {
                let (observation, buffer) = (votes.observation.unwrap_or_default().to_value(), &mut [0; _]);
                votes.status = Some((*ballot, status.expand_reference(|| &observation, buffer).as_bytes().to_vec()));
            }
            Body::Relay(ballot, _) => return std::mem::replace(&mut votes.relay_ballot, *ballot) != *ballot,
            Body::Readings(_) => return !std::mem::replace(&mut votes.has_sent_readings, true),
            _ => {}
        }
        false
    }

    pub fn record_signature(
        &mut self,
        view: &SystemView,
        signers: ReplicaSet,
        checkpoint: Checkpoint,
        state_size: usize,
    ) {
        if checkpoint.is_reset() {
            self.last_reset = Some(checkpoint);
        } else if let Some(result) = view.history.results.get(&checkpoint.period) {
            self.signed_checkpoints.push(SignedCheckpoint {
                checkpoint,
                signers,
                state: create_state(result.state_hash, state_size),
            });
        }
    }
}

/// No step computes this state.
const FALSE_STATE_HASH: u64 = 2;

/// What the liars of a moving fault have voted for and signed so far.
pub struct EarlierLies {
    /// The replicas that have been Byzantine. Each has signed every false checkpoint that will be needed.
    pub signers: ReplicaSet,
    pub false_state: Vec<u8>,
    /// The false value that the first liar gave each slot.
    pub proposals: BTreeMap<SlotId, Proposal>,
    /// The false checkpoint that was signed last.
    pub checkpoint: Checkpoint,
    pub attacked_period: Period,
}

impl EarlierLies {
    pub fn new(schedule: &Schedule, index: usize) -> Self {
        let false_state = create_state(FALSE_STATE_HASH, schedule.settings.state_size);
        let checkpoint = Checkpoint {
            loop_id: schedule.get_loop_id(),
            state_digest: Digest::compute(&[&false_state]),
            ..Checkpoint::default()
        };
        Self {
            signers: ReplicaSet::from_replica(index),
            false_state,
            proposals: BTreeMap::new(),
            checkpoint,
            attacked_period: 0,
        }
    }
}
