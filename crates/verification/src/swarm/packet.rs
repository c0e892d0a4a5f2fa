//! What travels between nodes: one message, frame or statement in its production encoding.

use super::schedule::SENSOR;
use crate::proposal::Proposal;
use quorumloop_protocol::OpenedCertificate;
use quorumloop_wire::{
    Body, Certificate, Checkpoint, ClockMessage, GroupWriter, Kind, Message, MessageGroup, OutputStatement,
    REPLICA_COUNT, Reader, ReplicaSet, Report, Sample, Status,
};
use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;
use xxhash_rust::xxh3::xxh3_64;

/// Signatures are ideal: the simulation knows who signed what, so every proof can be these bytes.
pub const PROOF: [u8; 66] = [1; _];

/// Groups of packets that faults and attacks treat alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Observation,
    /// Of a recovery ballot.
    Prepare,
    Commit,
    Decided,
    Contested,
    Status,
    /// Also `STABLE`.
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
            Body::Observed(_) | Body::Prepare(0, _) => Self::Observation,
            Body::Prepare(..) | Body::PrepareShared(_) => Self::Prepare,
            Body::Commit(..) | Body::CommitObserved | Body::CommitShared(_) => Self::Commit,
            Body::Decided(_) | Body::DecidedObserved | Body::Logged(_) => Self::Decided,
            Body::Contested => Self::Contested,
            Body::Status(..) => Self::Status,
            Body::Relay(..) | Body::Stable(_) => Self::Relay,
            Body::Fetch(_) | Body::Missing | Body::Report(_) => Self::Fetch,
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
    /// Equal for the packets of different loops that a node would send in one datagram.
    pub datagram_key: u64,
    pub bytes: Rc<Vec<u8>>,
}

impl Packet {
    pub fn new(kind: Kind, class: Option<Class>, sender: usize, encode: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut bytes = Vec::with_capacity(128);
        encode(&mut bytes);
        Self { kind, class, sender, datagram_key: kind as u64, bytes: bytes.into() }
    }

    pub fn from_message(sender: usize, message: &Message) -> Self {
        thread_local!(static WRITER: RefCell<GroupWriter> = RefCell::default());
        let encode = |bytes: &mut Vec<u8>| {
            WRITER.with_borrow_mut(|writer| {
                writer.push_message(message, |_| {});
                writer.finish_group(|group| bytes.extend_from_slice(group));
            });
        };
        let Message { slot, body, .. } = message;
        let number = if let Body::Checkpoint(part) = body { part.index.into() } else { body.get_ballot().unwrap_or(0) };
        let header = [body.get_type() as i64, slot.epoch, slot.previous_period, number].map(i64::to_le_bytes);
        let packet = Self::new(Kind::Messages, Some(Class::from_body(body)), sender, encode);
        Self { datagram_key: xxh3_64(header.as_flattened()), ..packet }
    }

    pub fn from_sample(sample: &Sample) -> Self {
        let packet = Self::new(Kind::Frames, None, SENSOR, |bytes| sample.encode(bytes));
        Self { datagram_key: !(sample.source as u64), ..packet }
    }

    pub fn from_signature(signer: usize, checkpoint: &Checkpoint) -> Self {
        Self::new(Kind::Checkpoints, Some(Class::Signature), signer, |bytes| checkpoint.encode(bytes))
    }

    pub fn decode_message(&self) -> Message<'_> {
        decode_group(&self.bytes).get_messages().next().expect("an encoded message decodes")
    }

    /// As [`Self::decode_message`], but with the value of an observation that was sent as a digest.
    pub fn expand_message(&self) -> Message<'_> {
        let message = self.decode_message();
        let proposal = if let Body::Observed(digest) = message.body { Proposal::find_by_digest(&digest) } else { None };
        proposal.map_or(message, |proposal| Message { body: Body::Prepare(0, proposal.to_value()), ..message })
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

pub fn decode_group(bytes: &[u8]) -> MessageGroup<'_> {
    MessageGroup::decode(&mut Reader::new(bytes)).expect("an encoded group decodes")
}

/// Returns the observation and the commit, unless the status is unknown or a reference.
fn summarize_status(status: Status) -> Result<(Proposal, Option<(i64, Proposal)>), Status> {
    let history = status.decode_history().ok_or(status)?;
    let commit = history.commit.map(|(ballot, value)| (ballot, Proposal::from_value(&value)));
    Ok((Proposal::from_value(&history.observation), commit))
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
            Kind::Frames | Kind::Feedback | Kind::Simulated | Kind::Receipts => {
                return self.decode_sample().fmt(formatter);
            }
            Kind::Checkpoints => return self.decode_checkpoint().fmt(formatter),
            Kind::Outputs | Kind::EarlyOutputs => return self.decode_vote().fmt(formatter),
            Kind::Clock => return ClockMessage::parse(&self.bytes).fmt(formatter),
            Kind::Messages => {}
        }
        let Message { loop_id, slot, body } = self.decode_message();
        write!(formatter, "loop={loop_id} epoch={} previous={} ", slot.epoch, slot.previous_period)?;
        match &body {
            Body::Observed(digest) => write!(formatter, "Observed({:?})", Proposal::find_by_digest(digest)),
            Body::Logged(input) => write!(formatter, "Logged({:?})", Proposal::from_input(input)),
            Body::Readings(input) => write!(formatter, "Readings({:?})", Proposal::from_input(input)),
            Body::Prepare(ballot, value) => write!(formatter, "Prepare({ballot}, {:?})", Proposal::from_value(value)),
            Body::Commit(ballot, value) => write!(formatter, "Commit({ballot}, {:?})", Proposal::from_value(value)),
            Body::Status(ballot, status) => write!(formatter, "Status({ballot}, {:?})", summarize_status(*status)),
            Body::Relay(ballot, statuses) => {
                write!(formatter, "Relay({ballot}, {:?})", statuses.map(|status| status.map(summarize_status)))
            }
            Body::Fetch(request) => {
                let missing = request.missing_value.as_ref().map(Proposal::from_value);
                write!(formatter, "Fetch({:?}, missing={missing:?})", request.certified)
            }
            Body::Decided(value) => write!(formatter, "Decided({:?})", Proposal::from_value(value)),
            Body::Checkpoint(part) => write!(formatter, "Checkpoint({:?}, part={})", part.id, part.index),
            Body::Report(Report { status, is_voting, certified, proposal, .. }) => {
                let status = summarize_status(*status);
                write!(formatter, "Report({status:?}, is_voting={is_voting}, {certified:?}, {proposal:?})")
            }
            _ => body.fmt(formatter),
        }
    }
}

pub fn open_certificate(bytes: &[u8]) -> OpenedCertificate<'_> {
    OpenedCertificate::parse(bytes).expect("the certificate has been verified")
}
