//! One correct replica's production [`Slot`], and the votes that it has cast.

use crate::proposal::{FRAME_SIZE, Proposal, get_readings};
use quorumloop_protocol::{Context, FrameLayout, LocalFrames, RecoveryPool, Slot, Timing};
use quorumloop_wire::{Ballot, Body, Digest, Message, Period, Reader, ReplicaSet, Time};
use std::sync::Arc;

pub const TIMING: Timing = Timing::new(8, 1);
/// The period of the slot before the one under test.
pub const PREVIOUS_PERIOD: Period = 99;

/// An encoded message.
#[derive(Clone)]
pub struct Envelope {
    pub sender: usize,
    pub recipients: ReplicaSet,
    pub fingerprint: u64,
    bytes: Arc<[u8]>,
}

impl Envelope {
    pub fn new(sender: usize, recipients: ReplicaSet, body: Body) -> Self {
        let mut bytes = Vec::with_capacity(256);
        Message { loop_id: 0, voters: ReplicaSet::ALL, epoch: 0, slot: 0, body }.encode(&mut bytes);
        let fingerprint = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, sender as u64);
        Self { sender, recipients, fingerprint, bytes: bytes.into() }
    }

    pub fn decode_body(&self) -> Body<'_> {
        Message::decode(&mut Reader::new(&self.bytes)).expect("an encoded message decodes").body
    }
}

/// Everything that a replica's later messages can depend on, other than input that has not yet had an effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Votes {
    pub observation: Proposal,
    pub prepares: Vec<(Ballot, Proposal)>,
    pub commits: Vec<(Ballot, Proposal)>,
    /// The value whose result the replica may have sent to the actuator before any decision.
    pub early_vote: Option<Proposal>,
}

#[derive(Clone)]
pub struct Participant {
    pub index: usize,
    pub slot: Slot,
    frames: Arc<LocalFrames>,
    pub votes: Votes,
}

fn create_context(index: usize, now: Time, local_frames: &LocalFrames) -> Context<'_> {
    let (period, voters) = (TIMING.get_period(now), ReplicaSet::ALL);
    Context {
        timing: TIMING,
        index,
        now,
        period,
        fence: 0,
        voters,
        readings_recipients: ReplicaSet::ALL,
        sends_short_votes: false,
        may_retry: true,
        suspects: ReplicaSet::EMPTY,
        can_propose: true,
        local_frames,
    }
}

impl Participant {
    /// Returns a replica that has observed `input`.
    pub fn new(index: usize, input: Proposal) -> Self {
        let layout = FrameLayout::new(&[FRAME_SIZE], 1);
        let mut frames = LocalFrames::new(layout);
        let readings = get_readings(input.variants[0]);
        frames.store_hashed_frame(input.period, 0, readings, &Digest::compute_for_frame(input.period, 0, readings));
        let mut participant = Self { index, slot: Slot::new(layout), frames: frames.into(), votes: Votes::default() };
        participant.slot.open(PREVIOUS_PERIOD, 0);
        participant.apply_rules(TIMING.get_hop_time(input.period, 1), &mut RecoveryPool::default());
        assert_eq!(participant.votes.observation, input, "a replica observes its local value");
        participant
    }

    pub fn store_messages<'a>(&mut self, envelopes: impl IntoIterator<Item = &'a Envelope>, pool: &mut RecoveryPool) {
        for envelope in envelopes {
            self.slot.store_message(envelope.sender, &envelope.decode_body(), pool);
        }
    }

    /// Applies every rule but D, and returns what the replica sent.
    pub fn apply_rules(&mut self, now: Time, pool: &mut RecoveryPool) -> Vec<Envelope> {
        let (context, votes) = (create_context(self.index, now, &self.frames), &mut self.votes);
        let mut sent = Vec::new();
        let mut send = |recipients, body: Body| {
            match &body {
                Body::Observation(input) => votes.observation = Proposal::from_input(input),
                Body::Prepare(ballot, value) => votes.prepares.push((*ballot, Proposal::from_value(value))),
                Body::Commit(ballot, value) => votes.commits.push((*ballot, Proposal::from_value(value))),
                _ => {}
            }
            sent.push(Envelope::new(context.index, recipients, body));
        };
        let mut early_vote = None;
        while self.slot.apply_next_rule(&context, pool, &mut send) {
            early_vote = early_vote.or(self.slot.find_initial_commit(self.index).copied());
        }
        votes.early_vote = votes.early_vote.or_else(|| early_vote.as_ref().map(Proposal::from_value));
        sent
    }

    /// Rule D.
    pub fn decide_value(&mut self, now: Time) -> Option<Proposal> {
        self.slot.decide_value(&create_context(self.index, now, &self.frames));
        self.slot.find_decision().map(Proposal::from_value)
    }
}
