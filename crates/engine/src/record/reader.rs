//! Decodes the blocks that [`BlockWriter`](super::BlockWriter) builds.

use super::{ApplicationRun, DecisionRun, DropReason, FrameRun, Item, Record};
use quorumloop_protocol::{Clock, RestartCause, StepFailure};
use quorumloop_wire::{DecodeError, NUMBER_MAX, REPLICA_COUNT, Reader, ReplicaSet, Sample, Time};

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
    /// The rows that iterating has not yielded yet.
    run: Item<'a>,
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
        Ok(Self { clock, shift, reader, run: Item::Record(Record::Repeated) })
    }

    /// Yields the records with their runs intact, which is faster than iterating. It ends after the first error.
    pub fn read_items(mut self) -> impl Iterator<Item = Result<Item<'a>, DecodeError>> {
        std::iter::from_fn(move || self.take_item())
    }

    fn take_item(&mut self) -> Option<Result<Item<'a>, DecodeError>> {
        (!self.reader.is_empty()).then(|| self.read_item().inspect_err(|_| self.reader = Reader::new(&[])))
    }

    /// Types 1 to 4, 15 and 17 occur only in recordings up to version 3, and 24 and 25 up to version 8.
    #[inline(always)]
    fn read_item(&mut self) -> Result<Item<'a>, DecodeError> {
        let (reader, now) = (&mut self.reader, self.clock.now);
        Ok(Item::Record(match reader.read_u8()? {
            1 => return FrameRun::decode_single(reader).map(Item::Frames),
            2 => return DecisionRun::decode_single(reader, now).map(Item::Decisions),
            4 => return ApplicationRun::decode_single(reader).map(Item::Applications),
            20 => return DecisionRun::decode(reader, now).map(Item::Decisions),
            21 => return FrameRun::decode(reader).map(Item::Frames),
            22 => return ApplicationRun::decode(reader).map(Item::Applications),
            17 => create_carried_record(DecisionRun::decode_single(reader, now)?)?,
            23 => create_carried_record(DecisionRun::decode(reader, now)?)?,
            3 | 24 | 26 => Record::Votes {
                replica: reader.read_index("replica", REPLICA_COUNT)?,
                payload: reader.read_sized_bytes()?,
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
            15 | 25 | 27 => Record::SurplusVotes {
                replica: reader.read_index("replica", REPLICA_COUNT)?,
                payload: reader.read_sized_bytes()?,
            },
            16 => Record::Command(Sample::decode(reader)?),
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
            44 => Record::HostStall { duration: reader.read_number("duration")? },
            43 => Record::Busy { duration: reader.read_number("duration")? },
            41 => Record::LateStep {
                loop_id: reader.read_u32()?,
                period: reader.read_number("period")?,
                duration: reader.read_number("duration")?,
            },
            50 => Record::LateOutput {
                loop_id: reader.read_u32()?,
                period: reader.read_number("period")?,
                lateness: reader.read_number("lateness")?,
            },
            record_type @ (51 | 53) => Record::TripMissing {
                loop_id: reader.read_u32()?,
                trips: quorumloop_wire::TripHistory::from_bits(u64::from_le_bytes(reader.read_array()?)),
                assumes_trip: record_type == 53,
            },
            52 => Record::TripOutput {
                loop_id: reader.read_u32()?,
                epoch: reader.read_number("epoch")?,
                period: reader.read_number("period")?,
            },
            42 => Record::Latched { loop_id: reader.read_u32()? },
            19 => Record::CommandSaved {
                loop_id: reader.read_u32()?,
                effect_period: reader.read_number("effect_period")?,
                sequence: u64::from_le_bytes(reader.read_array()?),
            },
            value => return Err(DecodeError::InvalidField { name: "record_type", value: value.into() }),
        }))
    }
}

fn create_carried_record(mut run: DecisionRun) -> Result<Record, DecodeError> {
    let row_count = run.count() as u64;
    let decision = run.next().filter(|_| row_count == 1);
    decision.map(Record::Carried).ok_or(DecodeError::InvalidField { name: "carried_row_count", value: row_count })
}

impl<'a> Iterator for Block<'a> {
    type Item = Result<Record<'a>, DecodeError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(result) = self.run.take_row() {
                return Some(result.inspect_err(|_| self.reader = Reader::new(&[])));
            }
            match self.take_item()? {
                Ok(Item::Record(record)) => return Some(Ok(record)),
                Ok(run) => self.run = run,
                Err(error) => return Some(Err(error)),
            }
        }
    }
}
