//! Decodes the blocks that [`BlockWriter`](super::BlockWriter) builds.

use super::{Decision, DropReason, Record};
use quorumloop_protocol::{Clock, Milestones, RestartCause, StepFailure};
use quorumloop_wire::{
    CheckpointId, DecodeError, NUMBER_MAX, REPLICA_COUNT, Reader, ReplicaSet, SOURCE_COUNT_MAX, Sample, Time,
};

const RESTART_CAUSES: [RestartCause; 3] =
    [RestartCause::StateDiverged, RestartCause::StepFailed, RestartCause::ClockSteppedBack];

/// Decodes a block. Iterating yields its records, and ends after the first error.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a> {
    /// On the shard's timeline.
    pub clock: Clock,
    /// `clock.now` minus the node's wall clock.
    pub shift: Time,
    reader: Reader<'a>,
}

impl<'a> Block<'a> {
    /// Follows the clock reading, in place of a record's tag, if the shift is not 0.
    pub(super) const SHIFT_TAG: u8 = 255;

    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let clock = Clock { now: reader.read_number("now")?, monotonic: reader.read_number("monotonic")? };
        let (mut shift, mut remainder) = (0, reader);
        if remainder.read_u8() == Ok(Self::SHIFT_TAG) {
            shift = Time::from_le_bytes(remainder.read_array()?).clamp(-NUMBER_MAX, NUMBER_MAX);
            reader = remainder;
        }
        Ok(Self { clock, shift, reader })
    }

    /// Decodes the record at `remainder`, and continues after it only if it is valid.
    #[inline(always)]
    fn read_record(&mut self, mut remainder: Reader<'a>) -> Result<Record<'a>, DecodeError> {
        let reader = &mut remainder;
        let record = match reader.read_u8()? {
            1 => Record::Frame { recipients: ReplicaSet::decode(reader)?, sample: Sample::decode(reader)? },
            2 | 20 => Record::Decision(Self::read_decision(reader, self.clock.now)?),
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
            17 => Record::Carried(Self::read_decision(reader, self.clock.now)?),
            18 => Record::Health {
                loop_id: reader.read_u32()?,
                supporters: ReplicaSet::decode(reader)?,
                liars: ReplicaSet::decode(reader)?,
                ages: reader.read_sized_bytes()?,
            },
            40 => Record::StepFailed {
                loop_id: reader.read_u32()?,
                period: reader.read_number("period")?,
                failure: StepFailure::ALL[reader.read_index("failure", StepFailure::ALL.len())?],
                cause: reader.read_sized_bytes()?,
            },
            19 => Record::CommandSaved {
                loop_id: reader.read_u32()?,
                effect_period: reader.read_number("effect_period")?,
                sequence: u64::from_le_bytes(reader.read_array()?),
            },
            value => return Err(DecodeError::InvalidField { name: "record_type", value: value.into() }),
        };
        self.reader = remainder;
        Ok(record)
    }

    #[inline(always)]
    fn read_decision(reader: &mut Reader<'a>, now: Time) -> Result<Decision<'a>, DecodeError> {
        let (loop_id, position, period) =
            (reader.read_u32()?, CheckpointId::decode(reader)?, reader.read_number("period")?);
        let frame_count = reader.read_index("frame_count", SOURCE_COUNT_MAX + 1)?;
        let digests = reader.read_bytes(frame_count * size_of::<u64>())?.as_chunks().0;
        let frames = std::array::from_fn(|index| digests.get(index).map_or(0, |&bytes| u64::from_le_bytes(bytes)));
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

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.reader.is_empty() {
            return None;
        }
        // The reader stays empty after an error. Inspecting the result instead would copy every record.
        let reader = std::mem::replace(&mut self.reader, Reader::new(&[]));
        Some(self.read_record(reader))
    }
}
