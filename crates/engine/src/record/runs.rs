//! A *run* holds consecutive records of one type: what they share once, and a row for each.
//!
//! A record of a recording up to version 3 is a run of one row, with the shared fields between the others.

use super::{Decision, Record};
use quorumloop_protocol::Milestones;
use quorumloop_wire::{
    CheckpointId, DecodeError, Epoch, LoopId, NUMBER_MAX, Period, Reader, ReplicaSet, SOURCE_COUNT_MAX, Sample, Time,
};

/// The loop id, the epoch, and a decision's slot or an application's delay.
const ROW_KEY_SIZE: usize = 20;

#[inline(always)]
fn get_word(row: &[u8], offset: usize) -> i64 {
    i64::from_le_bytes(*row[offset..].first_chunk().expect("the row has the field"))
}

#[inline(always)]
fn get_loop_id(row: &[u8]) -> LoopId {
    LoopId::from_le_bytes(*row.first_chunk().expect("the row has a key"))
}

/// Checks that `rows` are whole, and that their keys have numbers in range.
#[inline]
fn check_rows(rows: &[u8], row_size: usize) -> Result<(), DecodeError> {
    DecodeError::check_field(rows.len().is_multiple_of(row_size), "run_size", rows.len())?;
    let bits = rows.chunks_exact(row_size).fold(0, |bits, row| bits | get_word(row, 4) | get_word(row, 12)) as u64;
    DecodeError::check_field(bits <= NUMBER_MAX as u64, "row_number", bits)
}

#[inline]
fn read_rows<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let size = reader.read_u32()?;
    reader.read_bytes(size as usize)
}

/// Frames with the same recipients. The rows are encoded samples, as in a datagram.
#[derive(Clone, Copy, Debug)]
pub struct FrameRun<'a> {
    pub recipients: ReplicaSet,
    rows: Reader<'a>,
}

impl<'a> FrameRun<'a> {
    pub(super) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self { recipients: ReplicaSet::decode(reader)?, rows: Reader::new(read_rows(reader)?) })
    }

    pub(super) fn decode_single(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (recipients, row) = (ReplicaSet::decode(reader)?, reader.get_remainder());
        Sample::decode(reader)?;
        Ok(Self { recipients, rows: Reader::new(&row[..row.len() - reader.get_remainder().len()]) })
    }
}

impl<'a> Iterator for FrameRun<'a> {
    type Item = Result<Sample<'a>, DecodeError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let rows = &mut self.rows;
        (!rows.is_empty()).then(|| Sample::decode(rows).inspect_err(|_| *rows = Reader::new(&[])))
    }
}

/// Decisions that differ only in their loops, positions, frames, setpoints and states.
#[derive(Clone, Copy, Debug)]
pub struct DecisionRun<'a> {
    pub period: Period,
    pub is_output: bool,
    pub was_candidate: bool,
    pub execution_count: u8,
    pub milestones: Milestones,
    /// In bytes; 0 if the steps failed.
    pub setpoint_size: usize,
    frames_offset: usize,
    frame_count: usize,
    row_size: usize,
    rows: &'a [u8],
}

impl<'a> DecisionRun<'a> {
    /// `now` is the time of the block.
    pub(super) fn decode(reader: &mut Reader<'a>, now: Time) -> Result<Self, DecodeError> {
        let (period, frame_count) =
            (reader.read_number("period")?, reader.read_index("frame_count", SOURCE_COUNT_MAX + 1)?);
        let setpoint_size = usize::from(reader.read_u16()?);
        let header = Self::decode_stages(reader, now)?;
        let (row_size, rows) = (ROW_KEY_SIZE + 8 * frame_count + setpoint_size + 8, read_rows(reader)?);
        check_rows(rows, row_size).map(|()| Self { period, setpoint_size, frame_count, row_size, rows, ..header })
    }

    pub(super) fn decode_single(reader: &mut Reader<'a>, now: Time) -> Result<Self, DecodeError> {
        let row = reader.get_remainder();
        check_rows(reader.read_bytes(ROW_KEY_SIZE)?, ROW_KEY_SIZE)?;
        let (period, frame_count) =
            (reader.read_number("period")?, reader.read_index("frame_count", SOURCE_COUNT_MAX + 1)?);
        reader.read_bytes(8 * frame_count)?;
        let setpoint_size = reader.read_sized_bytes()?.len();
        reader.read_bytes(8)?;
        let (frames_offset, row_size) = (ROW_KEY_SIZE + 9, row.len() - reader.get_remainder().len());
        let header = Self::decode_stages(reader, now)?;
        Ok(Self { period, setpoint_size, frames_offset, frame_count, row_size, rows: &row[..row_size], ..header })
    }

    /// Returns a run without rows.
    fn decode_stages(reader: &mut Reader, now: Time) -> Result<Self, DecodeError> {
        let [flags, execution_count] = reader.read_array()?;
        let mut read_time = || reader.read_u32().map(|age| if age == u32::MAX { 0 } else { now - Time::from(age) });
        let milestones = Milestones {
            observed_at: read_time()?,
            committed_at: read_time()?,
            decided_at: read_time()?,
            needed_recovery: flags & 4 != 0,
        };
        Ok(Self {
            period: 0,
            is_output: flags & 1 != 0,
            was_candidate: flags & 2 != 0,
            execution_count,
            milestones,
            setpoint_size: 0,
            frames_offset: ROW_KEY_SIZE,
            frame_count: 0,
            row_size: ROW_KEY_SIZE,
            rows: &[],
        })
    }
}

impl<'a> Iterator for DecisionRun<'a> {
    type Item = Decision<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Decision<'a>> {
        let row = self.rows.split_off(..self.row_size)?;
        let hashes = row[self.frames_offset..][..8 * self.frame_count].as_chunks().0;
        let (fields, state_hash) = row.split_last_chunk()?;
        Some(Decision {
            loop_id: get_loop_id(row),
            position: CheckpointId { epoch: get_word(row, 4), slot: get_word(row, 12) },
            period: self.period,
            frames: std::array::from_fn(|source| hashes.get(source).map_or(0, |&hash| u64::from_le_bytes(hash))),
            setpoints: &fields[fields.len() - self.setpoint_size..],
            state_hash: u64::from_le_bytes(*state_hash),
            is_output: self.is_output,
            was_candidate: self.was_candidate,
            execution_count: self.execution_count,
            milestones: self.milestones,
        })
    }
}

/// Applications of one period, on the votes of the same replicas.
#[derive(Clone, Copy, Debug)]
pub struct ApplicationRun<'a> {
    pub period: Period,
    pub voters: ReplicaSet,
    delay_offset: usize,
    setpoint_offset: usize,
    row_size: usize,
    rows: &'a [u8],
}

/// The other fields of a [`Record::Applied`].
#[derive(Clone, Copy, Debug)]
pub struct ApplicationRow<'a> {
    pub loop_id: LoopId,
    pub epoch: Epoch,
    pub delay: Time,
    pub setpoints: &'a [u8],
}

impl<'a> ApplicationRun<'a> {
    pub(super) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (period, voters) = (reader.read_number("period")?, ReplicaSet::decode(reader)?);
        let (row_size, rows) = (ROW_KEY_SIZE + usize::from(reader.read_u16()?), read_rows(reader)?);
        check_rows(rows, row_size)?;
        Ok(Self { period, voters, delay_offset: 12, setpoint_offset: ROW_KEY_SIZE, row_size, rows })
    }

    pub(super) fn decode_single(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let row = reader.get_remainder();
        reader.read_u32().and_then(|_| reader.read_number("epoch"))?;
        let (period, voters) = (reader.read_number("period")?, ReplicaSet::decode(reader)?);
        reader.read_number("delay").and_then(|_| reader.read_sized_bytes())?;
        let row_size = row.len() - reader.get_remainder().len();
        Ok(Self { period, voters, delay_offset: 21, setpoint_offset: 31, row_size, rows: &row[..row_size] })
    }
}

impl<'a> Iterator for ApplicationRun<'a> {
    type Item = ApplicationRow<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<ApplicationRow<'a>> {
        let row = self.rows.split_off(..self.row_size)?;
        let (epoch, delay) = (get_word(row, 4), get_word(row, self.delay_offset));
        Some(ApplicationRow { loop_id: get_loop_id(row), epoch, delay, setpoints: &row[self.setpoint_offset..] })
    }
}

/// A part of a block. Frames, decisions and applications are always in runs.
#[derive(Clone, Copy, Debug)]
pub enum Item<'a> {
    Frames(FrameRun<'a>),
    Decisions(DecisionRun<'a>),
    Applications(ApplicationRun<'a>),
    Record(Record<'a>),
}

impl<'a> Item<'a> {
    /// Removes the first record of a run.
    #[inline(always)]
    pub(super) fn take_row(&mut self) -> Option<Result<Record<'a>, DecodeError>> {
        Some(match self {
            Self::Frames(run) => run.next()?.map(|sample| Record::Frame { sample, recipients: run.recipients }),
            Self::Decisions(run) => Ok(Record::Decision(run.next()?)),
            Self::Applications(run) => {
                let ApplicationRow { loop_id, epoch, delay, setpoints } = run.next()?;
                Ok(Record::Applied { loop_id, epoch, period: run.period, voters: run.voters, delay, setpoints })
            }
            Self::Record(_) => return None,
        })
    }
}
