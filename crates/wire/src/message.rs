//! Messages between the replicas of a loop.

use crate::codec::write_sized_bytes;
use crate::{
    Ballot, CheckpointId, DecodeError, Digest, Epoch, Input, LoopId, REPLICA_COUNT, Reader, ReplicaSet, Report,
    ShortValue, SlotIndex, Status, Value,
};

/// Bytes of an encoded [`Certificate`](crate::Certificate) in each part but the last.
pub const CHECKPOINT_PART_SIZE: usize = 1344;
const HEADER_SIZE: usize = 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    pub loop_id: LoopId,
    /// The sender's voters, which include the sender if it is voting.
    pub voters: ReplicaSet,
    pub epoch: Epoch,
    pub slot: SlotIndex,
    pub body: Body<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Body<'a> {
    /// `PREPARE` of ballot 0. With the readings, for a peer that may lack them.
    Observation(Input<'a>),
    /// `PREPARE` of any ballot, with the frames named by digest.
    Prepare(Ballot, Value),
    Commit(Ballot, Value),
    /// `PREPARE` of ballot 0, for peers that are expected to hold the same frames.
    ShortObservation(ShortValue),
    /// `COMMIT` of ballot 0 for the sender's observation.
    ShortCommit,
    Decided(Value),
    /// `DECIDED` with the readings, in reply to a `FETCH`.
    Logged(Input<'a>),
    Contested,
    Status(Ballot, Status<'a>),
    /// What the sender received from `origin`. A `RELAY` is the two of these about neither sender nor recipient.
    Relay {
        ballot: Ballot,
        origin: usize,
        status: Option<Status<'a>>,
    },
    /// Asks for everything from the message's slot on, and for a checkpoint newer than this one.
    Fetch(CheckpointId),
    /// Readings of a value that the sender prepared in a recovery ballot, in reply to a `FETCH`. Not a vote.
    Readings(Input<'a>),
    /// A part of the certified checkpoint that the message's epoch and slot identify.
    Checkpoint(CheckpointPart<'a>),
    /// The sender has stalled in the message's slot.
    Report(Report<'a>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPart<'a> {
    pub index: u8,
    /// Size of the whole encoded certificate.
    pub total_size: u16,
    pub bytes: &'a [u8],
}

impl<'a> Message<'a> {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let mut header = [0; HEADER_SIZE];
        header[..2].copy_from_slice(&[self.body.get_type(), self.voters.to_bits()]);
        header[2..6].copy_from_slice(&self.loop_id.to_le_bytes());
        header[6..14].copy_from_slice(&self.epoch.to_le_bytes());
        header[14..].copy_from_slice(&self.slot.to_le_bytes());
        output.extend_from_slice(&header);
        self.body.encode(output);
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Self::decode_with(reader, |message| *message)
    }

    /// Passes the next message to `consume`. Inlined, that is specialized for short votes, which then are never copied.
    #[inline(always)]
    pub fn decode_with<T>(reader: &mut Reader<'a>, consume: impl FnOnce(&Self) -> T) -> Result<T, DecodeError> {
        let header = &mut Reader::new(reader.read_bytes(HEADER_SIZE)?);
        let (body_type, voters, loop_id) = (header.read_u8()?, ReplicaSet::decode(header)?, header.read_u32()?);
        let (epoch, slot) = (header.read_number("epoch")?, header.read_number("slot")?);
        let create_message = |body| Self { loop_id, voters, epoch, slot, body };
        Ok(match body_type {
            12 => {
                let value = ShortValue { period: reader.read_number("period")?, digest: Digest(reader.read_array()?) };
                consume(&create_message(Body::ShortObservation(value)))
            }
            13 => consume(&create_message(Body::ShortCommit)),
            _ => consume(&create_message(Body::decode(body_type, reader)?)),
        })
    }
}

impl<'a> Body<'a> {
    pub fn get_type(&self) -> u8 {
        match self {
            Self::Observation(_) => 1,
            Self::Prepare(..) => 2,
            Self::Commit(..) => 3,
            Self::Decided(_) => 4,
            Self::Logged(_) => 5,
            Self::Contested => 6,
            Self::Status(..) => 7,
            Self::Relay { .. } => 8,
            Self::Fetch(_) => 9,
            Self::Readings(_) => 10,
            Self::Checkpoint(_) => 11,
            Self::ShortObservation(_) => 12,
            Self::ShortCommit => 13,
            Self::Report(_) => 14,
        }
    }

    pub fn get_ballot(&self) -> Option<Ballot> {
        match *self {
            Self::Prepare(ballot, _) | Self::Commit(ballot, _) => Some(ballot),
            Self::Status(ballot, _) | Self::Relay { ballot, .. } => Some(ballot),
            _ => None,
        }
    }

    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        if let Some(ballot) = self.get_ballot() {
            output.extend(ballot.to_le_bytes());
        }
        match self {
            Self::Observation(input) | Self::Logged(input) | Self::Readings(input) => input.encode(output),
            Self::Prepare(_, value) | Self::Commit(_, value) | Self::Decided(value) => value.encode(output),
            Self::ShortObservation(value) => {
                output.extend_from_slice(&value.period.to_le_bytes());
                output.extend_from_slice(&value.digest.0);
            }
            Self::Contested | Self::ShortCommit => {}
            Self::Status(_, status) => write_sized_bytes(status.as_bytes(), output),
            Self::Relay { origin, status, .. } => {
                output.push(*origin as u8);
                write_sized_bytes(status.map_or(&[], Status::as_bytes), output);
            }
            Self::Fetch(id) => id.encode(output),
            Self::Report(report) => report.encode(output),
            Self::Checkpoint(part) => {
                output.push(part.index);
                output.extend(part.total_size.to_le_bytes());
                write_sized_bytes(part.bytes, output);
            }
        }
    }

    /// Decodes the types other than short votes.
    #[inline]
    fn decode(body_type: u8, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match body_type {
            1 => Self::Observation(Input::decode(reader)?),
            2 => Self::Prepare(reader.read_number("ballot")?, Value::decode(reader)?),
            3 => Self::Commit(reader.read_number("ballot")?, Value::decode(reader)?),
            4 => Self::Decided(Value::decode(reader)?),
            5 => Self::Logged(Input::decode(reader)?),
            6 => Self::Contested,
            7 => Self::Status(read_recovery_ballot(reader)?, Status::parse(reader.read_sized_bytes()?)?),
            8 => Self::Relay {
                ballot: read_recovery_ballot(reader)?,
                origin: reader.read_index("origin", REPLICA_COUNT)?,
                status: Some(reader.read_sized_bytes()?)
                    .filter(|bytes| !bytes.is_empty())
                    .map(Status::parse)
                    .transpose()?,
            },
            9 => Self::Fetch(CheckpointId::decode(reader)?),
            10 => Self::Readings(Input::decode(reader)?),
            11 => Self::Checkpoint(CheckpointPart {
                index: reader.read_u8()?,
                total_size: reader.read_u16()?,
                bytes: reader.read_sized_bytes()?,
            }),
            14 => Self::Report(Report::decode(reader)?),
            _ => return Err(DecodeError::InvalidField { name: "message_type", value: body_type.into() }),
        })
    }
}

fn read_recovery_ballot(reader: &mut Reader) -> Result<Ballot, DecodeError> {
    let ballot = reader.read_number("ballot")?;
    DecodeError::check_field(ballot > 0, "ballot", ballot).map(|()| ballot)
}
