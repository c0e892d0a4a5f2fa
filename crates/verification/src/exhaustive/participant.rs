//! One correct replica's production [`Agreement`], and the votes that it has cast.

use crate::proposal::{FRAME_SIZE, Proposal, get_readings};
use quorumloop_protocol::{Agreement, CandidateValue, Context, FrameLayout, LoopSet, MessageSink, SlotSet, Timing};
use quorumloop_wire::{Ballot, Body, Message, MessageGroup, Period, ReplicaSet, SlotId, Time};
use std::sync::{Arc, Mutex, MutexGuard};

pub const BYZANTINE: usize = 3;
pub const TIMING: Timing = Timing::new(8, 1);
/// The period of the slot before the one under test.
pub const PREVIOUS_PERIOD: Period = 99;
/// The slot under test, which belongs to the only loop.
pub const SLOT: usize = 0;
const SLOT_ID: SlotId = SlotId { epoch: 0, previous_period: PREVIOUS_PERIOD };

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
        Message { loop_id: 0, slot: SLOT_ID, body }.encode(&mut bytes);
        let fingerprint = xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, sender as u64);
        Self { sender, recipients, fingerprint, bytes: bytes.into() }
    }

    pub fn decode_body(&self) -> Body<'_> {
        let mut messages = MessageGroup::decode_all(&self.bytes).flat_map(MessageGroup::get_messages);
        messages.next().expect("an encoded message decodes").body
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

struct Sink<Consume>(Consume);

impl<Consume: FnMut(ReplicaSet, &Message)> MessageSink for Sink<Consume> {
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.0(recipients, message);
    }
}

pub struct Participant {
    pub index: usize,
    /// It caches digests even while it is only read, and the threads of a search share it.
    agreement: Mutex<Agreement>,
    now: Time,
    pub votes: Votes,
}

impl Clone for Participant {
    fn clone(&self) -> Self {
        Self { agreement: self.lock_agreement().clone().into(), votes: self.votes.clone(), ..*self }
    }
}

impl Participant {
    /// Returns a replica that has observed `input`.
    pub fn new(index: usize, input: Proposal) -> Self {
        let mut agreement = Agreement::new(TIMING, FrameLayout::new(&[FRAME_SIZE], 1), index, 0..1, input.period);
        agreement.open_slots([SLOT].into_iter().collect(), SLOT_ID, 0, |_| 0);
        let mut row = agreement.open_local_row(0, input.period).expect("the period is recent");
        row.store_frame(0, get_readings(input.variants[0])).expect("the frame fits the layout");
        let now = TIMING.get_hop_time(input.period, 1);
        let mut participant = Self { index, agreement: agreement.into(), now, votes: Votes::default() };
        participant.apply_rules();
        assert_eq!(participant.votes.observation, input, "a replica observes its local value");
        participant
    }

    pub fn lock_agreement(&self) -> MutexGuard<'_, Agreement> {
        self.agreement.lock().expect("no thread has panicked")
    }

    /// Returns a copy whose clock has reached `now`, and which has then stored `envelopes`.
    pub fn receive_messages<'a>(&self, now: Time, envelopes: impl IntoIterator<Item = &'a Envelope>) -> Self {
        let mut successor = Self { now: now.max(self.now), ..self.clone() };
        if TIMING.get_period(now) > TIMING.get_period(self.now) {
            successor.lock_agreement().enter_period(TIMING.get_period(now));
        }
        envelopes.into_iter().for_each(|envelope| successor.store_message(envelope));
        successor
    }

    fn store_message(&mut self, envelope: &Envelope) {
        for group in MessageGroup::decode_all(&envelope.bytes) {
            let result = self.lock_agreement().store_group(envelope.sender, SlotSet::from_iter([SLOT]), &group);
            result.expect("the message fits the layout");
        }
    }

    /// Applies every rule but D, and returns what the replica sent. The Byzantine replica supplies any readings that a
    /// rule waits for.
    pub fn apply_rules(&mut self) -> Vec<Envelope> {
        let mut sent = Vec::new();
        self.apply_enabled_rules(&mut sent);
        let missing_value = self.lock_agreement().find_missing_value(SLOT, None);
        if let Some(value) = missing_value {
            let readings = Body::Readings(Proposal::from_value(&value).to_input());
            self.store_message(&Envelope::new(BYZANTINE, ReplicaSet::from_replica(self.index), readings));
            self.apply_enabled_rules(&mut sent);
        }
        sent
    }

    fn apply_enabled_rules(&mut self, sent: &mut Vec<Envelope>) {
        let (index, votes) = (self.index, &mut self.votes);
        let agreement = self.agreement.get_mut().expect("no thread has panicked");
        let awaited_peers = ReplicaSet::ALL.remove_replica(index);
        let context = Context {
            now: self.now,
            awaited_peers,
            lagging_loops: LoopSet::EMPTY,
            throttled_loops: LoopSet::EMPTY,
            catching_up_loops: LoopSet::EMPTY,
            recently_late_loops: LoopSet::EMPTY,
            reset_loops: LoopSet::EMPTY,
            speculating_loops: LoopSet::ALL,
        };
        loop {
            let voted = agreement.apply_rules(
                &context,
                &mut Sink(|recipients, message: &Message| {
                    match &message.body {
                        Body::Observed(digest) => {
                            votes.observation = Proposal::find_by_digest(digest).expect("the replica holds its frames")
                        }
                        Body::Prepare(0, value) => {
                            assert_eq!(votes.observation, Proposal::from_value(value), "a second observation")
                        }
                        Body::Prepare(ballot, value) => votes.prepares.push((*ballot, Proposal::from_value(value))),
                        Body::PrepareShared(ballot) => votes.prepares.push((*ballot, votes.observation)),
                        Body::Commit(ballot, value) => votes.commits.push((*ballot, Proposal::from_value(value))),
                        Body::CommitShared(ballot) => votes.commits.push((*ballot, votes.observation)),
                        Body::CommitObserved => votes.commits.push((0, votes.observation)),
                        _ => {}
                    }
                    // Peers may get one vote in different forms.
                    votes.prepares.dedup();
                    votes.commits.dedup();
                    sent.push(Envelope::new(index, recipients, message.body));
                }),
            );
            if voted.is_empty() {
                return;
            }
            let initial_commit = agreement.find_initial_commit(SLOT).map(|(value, _)| match value {
                CandidateValue::Observation => votes.observation,
                CandidateValue::Other(value) => Proposal::from_value(&value),
            });
            votes.early_vote = votes.early_vote.or(initial_commit);
        }
    }

    /// Rule D.
    pub fn decide_value(&mut self) -> Option<Proposal> {
        let mut agreement = self.lock_agreement();
        agreement.decide_values(LoopSet::EMPTY);
        agreement.find_decision(SLOT).map(Proposal::from_value)
    }
}
