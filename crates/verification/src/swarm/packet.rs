//! What travels between nodes: one message, frame or statement in its production encoding.

use crate::proposal::Proposal;
use quorumloop_wire::{
    Body, Certificate, Checkpoint, ClockMessage, Kind, LoopId, Message, OutputStatement, REPLICA_COUNT, Reader,
    ReplicaSet, Report, Sample, Value,
};
use std::fmt;
use std::rc::Rc;

pub const LOOP_ID: LoopId = 7;
/// Signatures are ideal: the simulation knows who signed what, so every proof can be these bytes.
pub const PROOF: [u8; 66] = [1; _];

/// Groups of packets that faults and attacks treat alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// In any form.
    Observation,
    /// Of a recovery ballot.
    Prepare,
    Commit,
    Decided,
    Contested,
    Status,
    Relay,
    /// Also `REPORT`.
    Fetch,
    Readings,
    Certificate,
    Signature,
}

impl Class {
    pub const COUNT: usize = Self::ALL.len();
    pub const ALL: [Self; 11] = {
        use Class::*;
        [Observation, Prepare, Commit, Decided, Contested, Status, Relay, Fetch, Readings, Certificate, Signature]
    };

    fn from_body(body: &Body) -> Self {
        match body {
            Body::Observation(_) | Body::Prepare(0, _) | Body::ShortObservation(_) => Self::Observation,
            Body::Prepare(..) => Self::Prepare,
            Body::Commit(..) | Body::ShortCommit => Self::Commit,
            Body::Decided(_) | Body::Logged(_) => Self::Decided,
            Body::Contested => Self::Contested,
            Body::Status(..) => Self::Status,
            Body::Relay { .. } => Self::Relay,
            Body::Fetch(_) | Body::Report(_) => Self::Fetch,
            Body::Readings(_) => Self::Readings,
            Body::Checkpoint(_) => Self::Certificate,
        }
    }
}

#[derive(Clone)]
pub struct Packet {
    pub kind: Kind,
    /// Only for packets between replicas.
    pub class: Option<Class>,
    pub sender: usize,
    pub bytes: Rc<Vec<u8>>,
}

impl Packet {
    pub fn new(kind: Kind, class: Option<Class>, sender: usize, encode: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut bytes = Vec::with_capacity(128);
        encode(&mut bytes);
        Self { kind, class, sender, bytes: bytes.into() }
    }

    pub fn from_message(sender: usize, message: &Message) -> Self {
        Self::new(Kind::Messages, Some(Class::from_body(&message.body)), sender, |bytes| message.encode(bytes))
    }

    pub fn from_signature(signer: usize, checkpoint: &Checkpoint) -> Self {
        Self::new(Kind::Checkpoints, Some(Class::Signature), signer, |bytes| checkpoint.encode(bytes))
    }

    pub fn decode_message(&self) -> Message<'_> {
        Message::decode(&mut Reader::new(&self.bytes)).expect("an encoded message decodes")
    }

    pub fn decode_sample(&self) -> Sample<'_> {
        Sample::decode(&mut Reader::new(&self.bytes)).expect("an encoded sample decodes")
    }

    pub fn decode_checkpoint(&self) -> Checkpoint {
        Checkpoint::parse(&self.bytes).expect("an encoded checkpoint decodes")
    }

    pub fn decode_vote(&self) -> OutputStatement<'_> {
        OutputStatement::parse(&self.bytes).expect("an encoded vote decodes")
    }
}

/// Returns the value of an observation in any form.
pub fn find_observation(body: &Body) -> Option<Value> {
    match body {
        Body::Observation(input) => Some(input.compute_value()),
        Body::Prepare(0, value) => Some(*value),
        Body::ShortObservation(value) => Proposal::from_short_value(value).map(Proposal::to_value),
        _ => None,
    }
}

pub fn encode_certificate(checkpoint: &Checkpoint, signers: ReplicaSet, state: &[u8]) -> Vec<u8> {
    let proofs: [&[u8]; REPLICA_COUNT] = std::array::from_fn(|i| if signers.contains(i) { &PROOF[..] } else { &[] });
    let mut bytes = Vec::new();
    Certificate::encode(checkpoint, proofs, state, &mut bytes);
    bytes
}

impl fmt::Debug for Packet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "from={} ", self.sender)?;
        match self.kind {
            Kind::Frames | Kind::Feedback | Kind::Simulated => return self.decode_sample().fmt(formatter),
            Kind::Checkpoints => return self.decode_checkpoint().fmt(formatter),
            Kind::Outputs | Kind::EarlyOutputs => return self.decode_vote().fmt(formatter),
            Kind::Clock => return ClockMessage::parse(&self.bytes).fmt(formatter),
            Kind::Messages => {}
        }
        let Message { voters, epoch, slot, body, .. } = self.decode_message();
        write!(formatter, "epoch={epoch} slot={slot} voters={voters:?} ")?;
        match &body {
            Body::Observation(input) => write!(formatter, "Observation({:?})", Proposal::from_input(input)),
            Body::Logged(input) => write!(formatter, "Logged({:?})", Proposal::from_input(input)),
            Body::Readings(input) => write!(formatter, "Readings({:?})", Proposal::from_input(input)),
            Body::Prepare(ballot, value) => write!(formatter, "Prepare({ballot}, {:?})", Proposal::from_value(value)),
            Body::Commit(ballot, value) => write!(formatter, "Commit({ballot}, {:?})", Proposal::from_value(value)),
            Body::ShortObservation(value) => write!(formatter, "Short({:?})", Proposal::from_short_value(value)),
            Body::Decided(value) => write!(formatter, "Decided({:?})", Proposal::from_value(value)),
            Body::Checkpoint(part) => write!(formatter, "Checkpoint(part={})", part.index),
            Body::Report(Report { status, certified, proposal, .. }) => {
                let commit = status
                    .decode_history()
                    .map(|x| x.commit.map(|(ballot, value)| (ballot, Proposal::from_value(&value))));
                write!(formatter, "Report(commit={commit:?}, {certified:?}, {proposal:?})")
            }
            _ => body.fmt(formatter),
        }
    }
}
