//! Messages between the replicas of a loop. They travel in [groups](crate::MessageGroup).

use crate::codec::write_sized_bytes;
use crate::{
    Ballot, CheckpointId, DecodeError, Digest, Epoch, Input, LoopId, Period, REPLICA_COUNT, Reader, ReplicaSet, Report,
    SOURCE_COUNT_MAX, Status, Value, ValueDigest,
};

/// Bytes of an encoded [`Certificate`](crate::Certificate) in each part but the last.
pub const CHECKPOINT_PART_SIZE: usize = 1328;

/// Names a slot by the period that the slot before it decided. Loops that have skipped different periods so share the
/// name again once they decide the same period. Later slots compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SlotId {
    pub epoch: Epoch,
    pub previous_period: Period,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    pub loop_id: LoopId,
    pub slot: SlotId,
    pub body: Body<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Body<'a> {
    /// In ballot 0, this is the sender's observation.
    Prepare(Ballot, Value),
    /// The sender's observation, for a recipient that holds the same frames. Its period takes the place of the ballot in the header.
    Observed(ValueDigest),
    /// `PREPARE` of a recovery ballot for the recipient's observation.
    PrepareShared(Ballot),
    Commit(Ballot, Value),
    /// `COMMIT` of a recovery ballot for the recipient's observation.
    CommitShared(Ballot),
    /// `COMMIT` of ballot 0 for the sender's observation.
    CommitObserved,
    Decided(Value),
    /// `DECIDED` for the sender's observation.
    DecidedObserved,
    /// `DECIDED` with the readings, in reply to a `FETCH`.
    Logged(Input<'a>),
    Contested,
    Status(Ballot, Status<'a>),
    /// What the sender received from the two replicas that [`get_relayed_origins`] returns.
    Relay(Ballot, [Option<Status<'a>>; 2]),
    /// In place of a `RELAY`: the statuses that the sender has received give the same choice without any one of them.
    Stable(Ballot),
    /// Readings that the recipient may lack. This is no vote.
    Readings(Input<'a>),
    /// The sender lacks frames, and asks for the readings of the recipient's observation.
    Missing,
    /// Asks for everything from the message's slot on.
    Fetch(Request),
    Checkpoint(CheckpointPart<'a>),
    /// The sender has stalled in the message's slot.
    Report(Report<'a>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// The sender's newest certified checkpoint.
    pub certified: CheckpointId,
    /// The sender votes and is at most a few slots behind, so it needs no certificate, even if there is a newer one.
    pub is_current: bool,
    /// The sender votes and executes what it decides, so it needs no certificate of a slot before the requested one.
    pub has_state: bool,
    /// A value whose readings the sender needs.
    pub missing_value: Option<Value>,
    pub stored_votes: StoredVotes,
}

/// The replicas whose messages the sender of a `FETCH` stores for its open slot, itself included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredVotes {
    pub observations: ReplicaSet,
    /// Of the ballot that is due, as are the relays.
    pub statuses: ReplicaSet,
    pub relays: ReplicaSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPart<'a> {
    pub id: CheckpointId,
    pub index: u8,
    /// Size of the whole encoded certificate.
    pub total_size: u16,
    pub bytes: &'a [u8],
}

/// The variants of [`Body`], with their numbers in the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageType {
    Prepare = 16,
    Commit,
    CommitObserved,
    Decided,
    DecidedObserved,
    Logged,
    Contested,
    Status,
    Relay,
    Readings,
    Fetch,
    Checkpoint,
    Report,
    Observed,
    PrepareShared,
    CommitShared,
    Stable,
    Missing,
}

impl MessageType {
    pub const ALL: [Self; 18] = [
        Self::Prepare,
        Self::Commit,
        Self::CommitObserved,
        Self::Decided,
        Self::DecidedObserved,
        Self::Logged,
        Self::Contested,
        Self::Status,
        Self::Relay,
        Self::Readings,
        Self::Fetch,
        Self::Checkpoint,
        Self::Report,
        Self::Observed,
        Self::PrepareShared,
        Self::CommitShared,
        Self::Stable,
        Self::Missing,
    ];

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let value = reader.read_u8()?;
        let message_type = Self::ALL.get(usize::from(value.wrapping_sub(Self::Prepare as u8)));
        message_type.copied().ok_or(DecodeError::InvalidField { name: "message_type", value: value.into() })
    }
}

/// Returns the two replicas other than `sender` and `recipient`, which must differ, in increasing order.
#[inline]
pub fn get_relayed_origins(sender: usize, recipient: usize) -> [usize; 2] {
    let others = !(1_u32 << sender | 1 << recipient) & ((1 << REPLICA_COUNT) - 1);
    [others.trailing_zeros() as usize, others.ilog2() as usize]
}

impl<'a> Body<'a> {
    #[inline(always)]
    pub fn get_type(&self) -> MessageType {
        match self {
            Self::Prepare(..) => MessageType::Prepare,
            Self::Observed(_) => MessageType::Observed,
            Self::PrepareShared(_) => MessageType::PrepareShared,
            Self::Commit(..) => MessageType::Commit,
            Self::CommitShared(_) => MessageType::CommitShared,
            Self::CommitObserved => MessageType::CommitObserved,
            Self::Decided(_) => MessageType::Decided,
            Self::DecidedObserved => MessageType::DecidedObserved,
            Self::Logged(_) => MessageType::Logged,
            Self::Contested => MessageType::Contested,
            Self::Status(..) => MessageType::Status,
            Self::Relay(..) => MessageType::Relay,
            Self::Stable(_) => MessageType::Stable,
            Self::Readings(_) => MessageType::Readings,
            Self::Missing => MessageType::Missing,
            Self::Fetch(_) => MessageType::Fetch,
            Self::Checkpoint(_) => MessageType::Checkpoint,
            Self::Report(_) => MessageType::Report,
        }
    }

    /// Returns `None` for a message that belongs to no ballot.
    #[inline(always)]
    pub fn get_ballot(&self) -> Option<Ballot> {
        match *self {
            Self::Prepare(ballot, _) | Self::Commit(ballot, _) => Some(ballot),
            Self::PrepareShared(ballot) | Self::CommitShared(ballot) => Some(ballot),
            Self::Status(ballot, _) | Self::Relay(ballot, _) | Self::Stable(ballot) => Some(ballot),
            Self::Observed(_) | Self::CommitObserved => Some(0),
            _ => None,
        }
    }

    /// Returns the period of an observation in either form.
    pub fn find_observed_period(&self) -> Option<Period> {
        match *self {
            Self::Prepare(0, Value { period, .. }) | Self::Observed(ValueDigest { period, .. }) => Some(period),
            _ => None,
        }
    }

    /// Returns what the group's header holds as the ballot.
    #[inline(always)]
    pub(crate) fn get_header_ballot(&self) -> Ballot {
        if let Self::Observed(digest) = self { digest.period } else { self.get_ballot().unwrap_or(0) }
    }

    /// Appends everything but the type and the ballot, which are in the group's header.
    #[inline(always)]
    pub(crate) fn encode_row(&self, output: &mut Vec<u8>) {
        match self {
            Self::Prepare(_, value) | Self::Commit(_, value) | Self::Decided(value) => value.encode(output),
            Self::Observed(ValueDigest { sources, digest, .. }) => {
                output.push(*sources);
                output.extend_from_slice(&digest.0);
            }
            Self::CommitObserved | Self::DecidedObserved | Self::Contested | Self::Missing => {}
            Self::PrepareShared(_) | Self::CommitShared(_) | Self::Stable(_) => {}
            Self::Logged(input) | Self::Readings(input) => input.encode(output),
            Self::Status(_, status) => Status::encode(Some(*status), output),
            Self::Relay(_, statuses) => statuses.iter().for_each(|&status| Status::encode(status, output)),
            Self::Fetch(Request { certified, is_current, has_state, missing_value, stored_votes }) => {
                certified.encode(output);
                output.extend([u8::from(*is_current), u8::from(*has_state), missing_value.is_some().into()]);
                missing_value.inspect(|value| value.encode(output));
                let StoredVotes { observations, statuses, relays } = *stored_votes;
                output.extend([observations, statuses, relays].map(ReplicaSet::to_bits));
            }
            Self::Checkpoint(part) => {
                part.id.encode(output);
                output.push(part.index);
                output.extend(part.total_size.to_le_bytes());
                write_sized_bytes(part.bytes, output);
            }
            Self::Report(report) => report.encode(output),
        }
    }

    #[inline(always)]
    pub(crate) fn decode_row(
        message_type: MessageType,
        ballot: Ballot,
        reader: &mut Reader<'a>,
    ) -> Result<Self, DecodeError> {
        Ok(match message_type {
            MessageType::Prepare => Self::Prepare(ballot, Value::decode(reader)?),
            MessageType::Observed => Self::Observed(ValueDigest {
                period: ballot,
                sources: reader.read_index("source_mask", 1 << SOURCE_COUNT_MAX)? as u8,
                digest: Digest(reader.read_array()?),
            }),
            MessageType::Commit => Self::Commit(ballot, Value::decode(reader)?),
            MessageType::CommitObserved => Self::CommitObserved,
            MessageType::PrepareShared => Self::PrepareShared(ballot),
            MessageType::CommitShared => Self::CommitShared(ballot),
            MessageType::Decided => Self::Decided(Value::decode(reader)?),
            MessageType::DecidedObserved => Self::DecidedObserved,
            MessageType::Logged => Self::Logged(Input::decode(reader)?),
            MessageType::Contested => Self::Contested,
            MessageType::Status => Self::Status(ballot, Status::decode_own(reader)?),
            MessageType::Relay => Self::Relay(ballot, Status::decode_pair(reader)?),
            MessageType::Stable => Self::Stable(ballot),
            MessageType::Missing => Self::Missing,
            MessageType::Readings => Self::Readings(Input::decode(reader)?),
            MessageType::Fetch => Self::Fetch(Request {
                certified: CheckpointId::decode(reader)?,
                is_current: reader.read_index("is_current", 2)? == 1,
                has_state: reader.read_index("has_state", 2)? == 1,
                missing_value: (reader.read_index("value_count", 2)? == 1)
                    .then(|| Value::decode(reader))
                    .transpose()?,
                stored_votes: StoredVotes {
                    observations: ReplicaSet::decode(reader)?,
                    statuses: ReplicaSet::decode(reader)?,
                    relays: ReplicaSet::decode(reader)?,
                },
            }),
            MessageType::Checkpoint => Self::Checkpoint(CheckpointPart {
                id: CheckpointId::decode(reader)?,
                index: reader.read_u8()?,
                total_size: reader.read_u16()?,
                bytes: reader.read_sized_bytes()?,
            }),
            MessageType::Report => Self::Report(Report::decode(reader)?),
        })
    }
}
