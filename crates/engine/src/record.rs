//! What nodes record about their own actions. The checker, the metrics and the alarms all derive from these records.

use quorumloop_protocol::{Clock, Milestones, RestartCause, allocate_vector};
use quorumloop_wire::{
    CheckpointId, DecodeError, Digest, Epoch, LoopId, NodeId, Period, REPLICA_COUNT, Reader, ReplicaSet,
    SOURCE_COUNT_MAX, Sample, Time,
};

/// The interval at which a node records evidence that its peers are working.
pub const WITNESS_PERIODS: Period = 8;

/// Setpoints are little-endian `f32`. Times are on the recording node's shared clock.
#[derive(Clone, Copy, Debug)]
pub enum Record<'a> {
    /// A sensor node sent this frame. A later record overrides an earlier one for its recipients.
    Frame {
        sample: Sample<'a>,
        recipients: ReplicaSet,
    },
    /// A replica offered this operator command as input. The values are its frame.
    Command(Sample<'a>),
    /// A replica executed a decided slot, at the block's time.
    Decision(Decision<'a>),
    /// An actuator node verified this [`SignedBatch`](quorumloop_wire::SignedBatch) of outputs.
    Votes {
        replica: usize,
        payload: &'a [u8],
    },
    /// `delay` is the time from the block's clock reading to the application.
    Applied {
        loop_id: LoopId,
        epoch: Epoch,
        period: Period,
        voters: ReplicaSet,
        delay: Time,
        setpoints: &'a [u8],
    },
    /// `setpoints` are the values held.
    Missed {
        loop_id: LoopId,
        first_period: Period,
        period_count: i64,
        setpoints: &'a [u8],
    },
    /// A replica replaced its state by that of this [`Certificate`](quorumloop_wire::Certificate).
    Installed {
        certificate: &'a [u8],
    },
    /// A replica's newest certificate, about once a second. Re-execution starts there if earlier records are missing.
    Certified {
        certificate: &'a [u8],
    },
    Rejoined {
        loop_id: LoopId,
        checkpoint_period: Period,
        signers: ReplicaSet,
    },
    Restarted {
        loop_id: LoopId,
        cause: RestartCause,
    },
    Stalled {
        loop_id: LoopId,
        last_period: Period,
        voters: ReplicaSet,
    },
    /// A datagram was handled, at the block's time, more than the delay bound after what caused it.
    LateHop {
        peer: NodeId,
        caused_at: Time,
    },
    /// Datagrams or messages of one link were dropped since the last such record.
    Dropped {
        peer: NodeId,
        reason: DropReason,
        count: u32,
    },
    /// A worker repeated the shard's work because another had held it for too long.
    Repeated,
    /// An authentic datagram of `peer` was accepted. Recorded once per link and [`WITNESS_PERIODS`].
    Heard {
        peer: NodeId,
    },
    /// An actuator node no longer needed this batch of outputs, so it checked only the MAC. Recorded in one period of
    /// every [`WITNESS_PERIODS`], so that the slower replicas can be judged too.
    SurplusVotes {
        replica: usize,
        payload: &'a [u8],
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Decision<'a> {
    pub loop_id: LoopId,
    pub position: CheckpointId,
    pub period: Period,
    /// From [`truncate_digest`]; 0 if the frame is absent.
    pub frames: [u64; SOURCE_COUNT_MAX],
    pub setpoints: &'a [u8],
    /// From [`hash_state`].
    pub state_hash: u64,
    /// The replica was voting and signed these setpoints.
    pub is_output: bool,
    pub was_candidate: bool,
    pub execution_count: u8,
    pub milestones: Milestones,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DropReason {
    Unauthenticated,
    Malformed,
    /// For an epoch, slot, period or ballot that the node does not store.
    OutOfRange,
    InvalidSignature,
    /// The peer exceeded its limit of signatures.
    OverBudget,
    /// Another worker held the shard for too long.
    ShardLocked,
    /// The send buffer was full.
    Overflow,
    /// It waited in the socket while the node was stopped.
    Backlog,
    ControllerDiffers,
    TimingDiffers,
    PlacementDiffers,
}

impl DropReason {
    pub const ALL: [Self; 11] = [
        Self::Unauthenticated,
        Self::Malformed,
        Self::OutOfRange,
        Self::InvalidSignature,
        Self::OverBudget,
        Self::ShardLocked,
        Self::Overflow,
        Self::Backlog,
        Self::ControllerDiffers,
        Self::TimingDiffers,
        Self::PlacementDiffers,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unauthenticated => "unauthenticated",
            Self::Malformed => "malformed",
            Self::OutOfRange => "out_of_range",
            Self::InvalidSignature => "invalid_signature",
            Self::OverBudget => "over_budget",
            Self::ShardLocked => "shard_locked",
            Self::Overflow => "overflow",
            Self::Backlog => "backlog",
            Self::ControllerDiffers => "controller_differs",
            Self::TimingDiffers => "timing_differs",
            Self::PlacementDiffers => "placement_differs",
        }
    }
}

const RESTART_CAUSES: [RestartCause; 3] =
    [RestartCause::StateDiverged, RestartCause::StepFailed, RestartCause::ClockSteppedBack];

/// The first 8 bytes of a digest. Printed as 16 hexadecimal digits, they are a prefix of the digest.
#[inline]
pub fn truncate_digest(digest: &Digest) -> u64 {
    u64::from_be_bytes(*digest.0.first_chunk().expect("a digest has 20 bytes"))
}

/// A fast hash that identifies a state in a recording. It detects faults, not forgery.
#[inline]
pub fn hash_state(state: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(state)
}

/// Builds a block: one clock reading and the records of one visit to a shard.
pub struct BlockWriter {
    bytes: Vec<u8>,
    now: Time,
}

impl BlockWriter {
    const HEADER_SIZE: usize = 16;

    pub fn new(capacity: usize) -> Self {
        Self { bytes: allocate_vector(capacity), now: 0 }
    }

    #[inline]
    pub fn start_block(&mut self, clock: Clock) {
        self.now = clock.now;
        self.bytes.clear();
        self.put(clock.now.to_le_bytes()).put(clock.monotonic.to_le_bytes());
    }

    /// Returns `None` if the block has no record.
    pub fn find_block(&self) -> Option<&[u8]> {
        (self.bytes.len() > Self::HEADER_SIZE).then_some(&self.bytes)
    }

    #[inline]
    fn put<const SIZE: usize>(&mut self, bytes: [u8; SIZE]) -> &mut Self {
        self.bytes.extend_from_slice(&bytes);
        self
    }

    #[inline]
    fn put_sized(&mut self, bytes: &[u8]) -> &mut Self {
        self.put((bytes.len() as u16).to_le_bytes()).bytes.extend_from_slice(bytes);
        self
    }

    #[inline]
    pub fn push_record(&mut self, record: &Record) {
        match *record {
            Record::Frame { sample, recipients } => {
                sample.encode(&mut self.put([1, recipients.to_bits()]).bytes);
                self
            }
            Record::Command(sample) => {
                sample.encode(&mut self.put([16]).bytes);
                self
            }
            Record::Decision(ref decision) => self.put([2]).put_decision(decision),
            Record::Votes { replica, payload } => self.put([3, replica as u8]).put_sized(payload),
            Record::Applied { loop_id, epoch, period, voters, delay, setpoints } => {
                self.put([4]).put(loop_id.to_le_bytes()).put(epoch.to_le_bytes()).put(period.to_le_bytes());
                self.put([voters.to_bits()]).put(delay.to_le_bytes()).put_sized(setpoints)
            }
            Record::Missed { loop_id, first_period, period_count, setpoints } => {
                self.put([5]).put(loop_id.to_le_bytes()).put(first_period.to_le_bytes());
                self.put(period_count.to_le_bytes()).put_sized(setpoints)
            }
            Record::Installed { certificate } => self.put([6]).put_sized(certificate),
            Record::Rejoined { loop_id, checkpoint_period, signers } => {
                self.put([7]).put(loop_id.to_le_bytes()).put(checkpoint_period.to_le_bytes()).put([signers.to_bits()])
            }
            Record::Restarted { loop_id, cause } => self.put([8]).put(loop_id.to_le_bytes()).put([cause as u8]),
            Record::Stalled { loop_id, last_period, voters } => {
                self.put([9]).put(loop_id.to_le_bytes()).put(last_period.to_le_bytes()).put([voters.to_bits()])
            }
            Record::LateHop { peer, caused_at } => self.put([10]).put(peer.to_le_bytes()).put(caused_at.to_le_bytes()),
            Record::Dropped { peer, reason, count } => {
                self.put([11]).put(peer.to_le_bytes()).put([reason as u8]).put(count.to_le_bytes())
            }
            Record::Repeated => self.put([12]),
            Record::Certified { certificate } => self.put([13]).put_sized(certificate),
            Record::Heard { peer } => self.put([14]).put(peer.to_le_bytes()),
            Record::SurplusVotes { replica, payload } => self.put([15, replica as u8]).put_sized(payload),
        };
    }

    #[inline]
    fn put_decision(&mut self, decision: &Decision) -> &mut Self {
        let Decision { position, milestones, .. } = *decision;
        self.put(decision.loop_id.to_le_bytes()).put(position.epoch.to_le_bytes()).put(position.slot.to_le_bytes());
        self.put(decision.period.to_le_bytes());
        let frame_count = decision.frames.iter().rposition(|&frame| frame != 0).map_or(0, |index| index + 1);
        self.put([frame_count as u8]);
        for frame in &decision.frames[..frame_count] {
            self.put(frame.to_le_bytes());
        }
        let flags = [decision.is_output, decision.was_candidate, milestones.needed_recovery].map(u8::from);
        self.put_sized(decision.setpoints).put(decision.state_hash.to_le_bytes());
        self.put([flags[0] | flags[1] << 1 | flags[2] << 2, decision.execution_count]);
        for time in [milestones.observed_at, milestones.committed_at, milestones.decided_at] {
            // A stage that was skipped, or is over 4 seconds old, is stored as the maximum age.
            self.put(u32::try_from((self.now - time).max(0)).unwrap_or(u32::MAX).to_le_bytes());
        }
        self
    }
}

/// Decodes a block. Iterating yields its records, and ends after the first error.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a> {
    pub clock: Clock,
    reader: Reader<'a>,
}

impl<'a> Block<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        Ok(Self {
            clock: Clock { now: reader.read_number("now")?, monotonic: reader.read_number("monotonic")? },
            reader,
        })
    }

    #[inline]
    fn read_record(&mut self) -> Result<Record<'a>, DecodeError> {
        let reader = &mut self.reader;
        Ok(match reader.read_u8()? {
            1 => Record::Frame { recipients: ReplicaSet::decode(reader)?, sample: Sample::decode(reader)? },
            2 => Record::Decision(self.read_decision()?),
            3 => Record::Votes {
                replica: reader.read_index("replica", REPLICA_COUNT)?,
                payload: reader.read_sized_bytes()?,
            },
            4 => Record::Applied {
                loop_id: reader.read_u32()?,
                epoch: reader.read_number("epoch")?,
                period: reader.read_number("period")?,
                voters: ReplicaSet::decode(reader)?,
                delay: reader.read_number("delay")?,
                setpoints: reader.read_sized_bytes()?,
            },
            5 => Record::Missed {
                loop_id: reader.read_u32()?,
                first_period: reader.read_number("first_period")?,
                period_count: reader.read_number("period_count")?,
                setpoints: reader.read_sized_bytes()?,
            },
            6 => Record::Installed { certificate: reader.read_sized_bytes()? },
            7 => Record::Rejoined {
                loop_id: reader.read_u32()?,
                checkpoint_period: reader.read_number("checkpoint_period")?,
                signers: ReplicaSet::decode(reader)?,
            },
            8 => Record::Restarted {
                loop_id: reader.read_u32()?,
                cause: RESTART_CAUSES[reader.read_index("cause", RESTART_CAUSES.len())?],
            },
            9 => Record::Stalled {
                loop_id: reader.read_u32()?,
                last_period: reader.read_number("last_period")?,
                voters: ReplicaSet::decode(reader)?,
            },
            10 => Record::LateHop { peer: reader.read_u16()?, caused_at: reader.read_number("caused_at")? },
            11 => Record::Dropped {
                peer: reader.read_u16()?,
                reason: DropReason::ALL[reader.read_index("reason", DropReason::ALL.len())?],
                count: reader.read_u32()?,
            },
            12 => Record::Repeated,
            13 => Record::Certified { certificate: reader.read_sized_bytes()? },
            14 => Record::Heard { peer: reader.read_u16()? },
            15 => Record::SurplusVotes {
                replica: reader.read_index("replica", REPLICA_COUNT)?,
                payload: reader.read_sized_bytes()?,
            },
            16 => Record::Command(Sample::decode(reader)?),
            value => return Err(DecodeError::InvalidField { name: "record_type", value: value.into() }),
        })
    }

    #[inline]
    fn read_decision(&mut self) -> Result<Decision<'a>, DecodeError> {
        let (reader, now) = (&mut self.reader, self.clock.now);
        let (loop_id, position, period) =
            (reader.read_u32()?, CheckpointId::decode(reader)?, reader.read_number("period")?);
        let mut frames = [0; SOURCE_COUNT_MAX];
        for frame in &mut frames[..reader.read_index("frame_count", SOURCE_COUNT_MAX + 1)?] {
            *frame = u64::from_le_bytes(reader.read_array()?);
        }
        let (setpoints, state_hash) = (reader.read_sized_bytes()?, u64::from_le_bytes(reader.read_array()?));
        let [flags, execution_count] = reader.read_array()?;
        let mut read_time = || reader.read_u32().map(|age| if age == u32::MAX { 0 } else { now - Time::from(age) });
        let milestones = Milestones {
            observed_at: read_time()?,
            committed_at: read_time()?,
            decided_at: read_time()?,
            needed_recovery: flags & 4 != 0,
        };
        let (is_output, was_candidate) = (flags & 1 != 0, flags & 2 != 0);
        Ok(Decision {
            loop_id,
            position,
            period,
            frames,
            setpoints,
            state_hash,
            is_output,
            was_candidate,
            execution_count,
            milestones,
        })
    }
}

impl<'a> Iterator for Block<'a> {
    type Item = Result<Record<'a>, DecodeError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        (!self.reader.is_empty()).then(|| self.read_record().inspect_err(|_| self.reader = Reader::new(&[])))
    }
}
