//! Predicts each field of an entry from the earlier entries of its stream. The encoder and the decoder both run this code.
//!
//! The layouts are those of `quorumloop_engine::BlockWriter`. Any other bytes are restored too, and only take more space.
//! Correct replicas record the same rows, and sign the same statements, so most of those are copied from a [`RowTable`].
//! Every prediction is part of the file format, so a change here needs a new version.

use super::{Coder, Column, truncate_bits};
use quorumloop_wire::{OutputStatement, Period, SOURCE_COUNT_MAX, hash_frame, truncate_frame_digest};

const BLOCK_ENTRY_TYPE: u8 = 1;
/// The type, the node, the shard and the size.
const BLOCK_ENTRY_HEADER_SIZE: usize = 9;
/// The type, the loop, the epoch and the period.
const STATEMENT_KEY_SIZE: usize = 21;
/// Above any row of a valid record. It bounds the memory of a [`RowTable`].
const ROW_SIZE_MAX: usize = 512;
/// The flags, the execution count and three milestones.
const DECISION_TRAILER_SIZE: usize = 14;
/// Loops whose ids differ by a multiple of this share their predictions.
const LOOP_TABLE_SIZE: usize = 1 << 14;

/// The last two distinct values of a field, newest first. The other one is that of a late or a faulty replica.
#[derive(Default)]
struct RecentValues([Vec<u8>; 2]);

impl RecentValues {
    #[inline(always)]
    fn transfer_match(&self, coder: &mut impl Coder) -> bool {
        coder.transfer_match(&self.0[0]) || coder.transfer_match(&self.0[1])
    }

    #[inline(always)]
    fn push_value(&mut self, value: &[u8]) {
        self.0.swap(0, 1);
        self.0[0].clear();
        self.0[0].extend_from_slice(value);
    }

    #[inline(always)]
    fn transfer_setpoints(&mut self, coder: &mut impl Coder, size: usize) {
        for value in &self.0 {
            if value.len() == size && coder.transfer_match(value) {
                return;
            }
        }
        self.0.swap(0, 1);
        let [newest, previous] = &mut self.0;
        newest.clone_from(previous);
        newest.resize(size, 0);
        coder.transfer_floats(Column::Setpoints, newest);
    }
}

#[derive(Default)]
struct LastFrame {
    period: u64,
    readings: Vec<u8>,
}

#[derive(Default)]
struct LoopModel {
    epoch: u64,
    slot: u64,
    trips: u64,
    setpoints: RecentValues,
    /// The part of a decision without a run that correct replicas have in common.
    outcomes: RecentValues,
    /// By source.
    frames: [LastFrame; SOURCE_COUNT_MAX],
}

impl LoopModel {
    /// Transfers the epoch, the slot and the frames of a row. Usually it is the next slot, with the last frames.
    #[inline(always)]
    fn transfer_slot(&mut self, coder: &mut impl Coder, period: u64, frame_count: usize) {
        self.slot = self.slot.wrapping_add(1);
        let mut words = [[0; 8]; 2 + SOURCE_COUNT_MAX];
        (words[0], words[1]) = (self.epoch.to_le_bytes(), self.slot.to_le_bytes());
        for (source, frame) in self.frames.iter().enumerate().filter(|(_, frame)| frame.period == period) {
            words[2 + source] = hash_frame(period as Period, source, &frame.readings).to_le_bytes();
        }
        let prediction = words.get(..2 + frame_count).unwrap_or_default().as_flattened();
        // With too many frames there is no prediction. A corrupt chunk can still claim a match, which would shorten the row.
        if !coder.transfer_match(prediction) || prediction.is_empty() {
            transfer_update::<8>(coder, Column::Structure, &mut self.epoch);
            transfer_update::<8>(coder, Column::Structure, &mut self.slot);
            (0..frame_count).for_each(|source| self.transfer_frame_name(coder, period, source, hash_frame));
        }
    }

    /// Returns the first source from `first` on that had a frame. A command is no such source.
    #[inline(always)]
    fn find_source(&self, first: usize) -> Option<usize> {
        (first..SOURCE_COUNT_MAX - 1).find(|&source| !self.frames[source].readings.is_empty())
    }

    #[inline(always)]
    fn transfer_frame_name(
        &self,
        coder: &mut impl Coder,
        period: u64,
        source: usize,
        name_frame: impl Fn(Period, usize, &[u8]) -> u64,
    ) {
        let frame = self.frames.get(source).filter(|frame| frame.period == period);
        let predict_name = |frame: &LastFrame| name_frame(period as Period, source, &frame.readings).to_le_bytes();
        if !(coder.transfer_match(&[0; 8]) || frame.is_some_and(|frame| coder.transfer_match(&predict_name(frame)))) {
            coder.transfer_hash();
        }
    }
}

/// The last value of each field that is not kept per loop.
#[derive(Default)]
struct LastFields {
    now: u64,
    clock_offset: u64,
    period: u64,
    setpoint_size: u64,
    delay: u64,
    /// The last vote had the field `trips`.
    has_trips: bool,
    decision_trailer: [u8; DECISION_TRAILER_SIZE],
}

#[derive(Default)]
struct LoopTable {
    last_loop_id: u64,
    /// By loop id modulo [`LOOP_TABLE_SIZE`]: the index in `models` plus 1, or 0.
    numbers: Vec<u16>,
    models: Vec<LoopModel>,
}

impl LoopTable {
    #[inline(always)]
    fn transfer_loop_id(&mut self, coder: &mut impl Coder) -> &mut LoopModel {
        let index = self.transfer_index(coder);
        &mut self.models[index]
    }

    /// Transfers a loop id, and returns the index of its model.
    #[inline(always)]
    fn transfer_index(&mut self, coder: &mut impl Coder) -> usize {
        let loop_id = coder.transfer_number::<4>(Column::Structure, self.last_loop_id + 1);
        self.select_loop(loop_id)
    }

    #[inline(always)]
    fn select_loop(&mut self, loop_id: u64) -> usize {
        self.last_loop_id = loop_id;
        let key = loop_id as usize % LOOP_TABLE_SIZE;
        if self.numbers.get(key).is_none_or(|&number| number == 0) {
            self.add_model(key);
        }
        usize::from(self.numbers[key]) - 1
    }

    #[cold]
    fn add_model(&mut self, key: usize) {
        self.models.push(LoopModel::default());
        self.numbers.resize(self.numbers.len().max(key + 1), 0);
        self.numbers[key] = self.models.len() as u16;
    }
}

/// The last row of each loop, by the index of its model, in one array per parity of the period. A row of another size
/// overwrites parts of the adjacent ones, which then only take more space.
#[derive(Default)]
struct RowTable([Vec<u8>; 2]);

impl RowTable {
    /// Returns the rows from that of model `index` on.
    #[inline(always)]
    fn get_rows(&self, period: u64, index: usize, row_size: usize) -> &[u8] {
        self.0[period as usize % 2].get(index * row_size..).unwrap_or_default()
    }

    /// `row_size` is at most [`ROW_SIZE_MAX`].
    #[inline(always)]
    fn open_row(&mut self, period: u64, index: usize, row_size: usize) -> &mut [u8] {
        let (rows, end) = (&mut self.0[period as usize % 2], (index + 1) * row_size);
        if rows.len() < end {
            rows.resize(end, 0);
        }
        &mut rows[end - row_size..end]
    }
}

#[derive(Default)]
pub struct Model {
    last: LastFields,
    loops: LoopTable,
    decisions: RowTable,
    statements: RowTable,
}

/// Returns that of a final vote.
fn get_statement_type(has_trips: bool) -> u8 {
    OutputStatement::FINAL_TYPE ^ (u8::from(!has_trips) * OutputStatement::TRIPS_FLAG)
}

/// Transfers a number that is predicted to equal `last`, and stores it there.
#[inline(always)]
fn transfer_update<const SIZE: usize>(coder: &mut impl Coder, column: Column, last: &mut u64) -> u64 {
    *last = coder.transfer_number::<SIZE>(column, *last);
    *last
}

#[inline(always)]
fn transfer_size(coder: &mut impl Coder) -> usize {
    usize::from(u16::from_le_bytes([coder.transfer_byte(), coder.transfer_byte()]))
}

/// Transfers the size of a run's rows, and returns the position at which they or the entry end.
fn transfer_run_end(coder: &mut impl Coder, entry_size: usize) -> usize {
    let size = u32::from_le_bytes([(); 4].map(|()| coder.transfer_byte()));
    entry_size.min(coder.get_position() + size as usize)
}

/// Returns the size of the fixed fields of a record without a model, and whether bytes with their size follow.
fn find_record_layout(record_type: u8) -> Option<(usize, bool)> {
    Some(match record_type {
        6 | 13 => (0, true),
        7 | 9 => (13, false),
        8 => (5, false),
        11 => (7, false),
        12 => (0, false),
        14 => (2, false),
        19 | 41 | 52 => (20, false),
        40 => (13, true),
        42 => (4, false),
        51 => (12, false),
        43 | 255 => (8, false),
        _ => return None,
    })
}

impl Model {
    /// Transfers an encoded entry of `size` bytes. After a truncated record the position is beyond them.
    pub fn transfer_entry(&mut self, coder: &mut impl Coder, size: usize) {
        if coder.transfer_byte() != BLOCK_ENTRY_TYPE {
            return coder.transfer_literal(size.saturating_sub(1));
        }
        (0..4).for_each(|_| _ = coder.transfer_byte());
        coder.transfer_number::<4>(Column::Structure, size.wrapping_sub(BLOCK_ENTRY_HEADER_SIZE) as u64);
        let now = transfer_update::<8>(coder, Column::Times, &mut self.last.now);
        let monotonic = coder.transfer_number::<8>(Column::Times, now.wrapping_sub(self.last.clock_offset));
        self.last.clock_offset = now.wrapping_sub(monotonic);
        while coder.get_position() < size {
            // Types 1 to 4, 15 and 17 are those of recordings up to version 3, and 24 and 25 up to version 8.
            match coder.transfer_byte() {
                1 => {
                    coder.transfer_byte();
                    self.transfer_frame(coder);
                }
                16 => _ = self.transfer_frame(coder),
                2 | 17 => self.transfer_decision(coder),
                20 | 23 => self.transfer_decision_run(coder, size),
                21 => self.transfer_frame_run(coder, size),
                22 => self.transfer_application_run(coder, size),
                3 | 15 => self.transfer_votes::<false, false>(coder),
                24 | 25 => self.transfer_votes::<true, false>(coder),
                26 | 27 => self.transfer_votes::<true, true>(coder),
                4 => self.transfer_application(coder),
                5 => self.transfer_miss(coder),
                10 => self.transfer_late_hop(coder),
                18 => self.transfer_health(coder),
                record_type => {
                    let remaining_size = size.saturating_sub(coder.get_position());
                    let (fixed_size, has_bytes) = find_record_layout(record_type).unwrap_or((remaining_size, false));
                    coder.transfer_literal(fixed_size);
                    let byte_count = if has_bytes { transfer_size(coder) } else { 0 };
                    coder.transfer_literal(byte_count);
                }
            }
        }
    }

    /// Returns the source.
    fn transfer_frame(&mut self, coder: &mut impl Coder) -> usize {
        let model = self.loops.transfer_loop_id(coder);
        let period = transfer_update::<8>(coder, Column::Structure, &mut self.last.period);
        let source = usize::from(coder.transfer_byte()) % SOURCE_COUNT_MAX;
        let frame = &mut model.frames[source];
        let size = coder.transfer_number::<2>(Column::Structure, frame.readings.len() as u64);
        frame.period = period;
        frame.readings.resize(size as usize, 0);
        if !coder.transfer_match(&frame.readings) {
            coder.transfer_floats(Column::Readings, &mut frame.readings);
        }
        source
    }

    #[inline(always)]
    fn transfer_decision(&mut self, coder: &mut impl Coder) {
        let (model, last) = (self.loops.transfer_loop_id(coder), &mut self.last);
        if !model.outcomes.transfer_match(coder) {
            let start = coder.get_position();
            transfer_update::<8>(coder, Column::Structure, &mut model.epoch);
            model.slot = coder.transfer_number::<8>(Column::Structure, model.slot.wrapping_add(1));
            let period = transfer_update::<8>(coder, Column::Structure, &mut last.period);
            for source in 0..usize::from(coder.transfer_byte()) {
                model.transfer_frame_name(coder, period, source, truncate_frame_digest);
            }
            let size = transfer_update::<2>(coder, Column::Structure, &mut last.setpoint_size);
            model.setpoints.transfer_setpoints(coder, size as usize);
            coder.transfer_hash();
            model.outcomes.push_value(coder.get_bytes_from(start));
        }
        self.transfer_decision_trailer(coder);
    }

    #[inline(always)]
    fn transfer_decision_trailer(&mut self, coder: &mut impl Coder) {
        if !coder.transfer_match(&self.last.decision_trailer) {
            let (flags, ages) = self.last.decision_trailer.split_at_mut(2);
            flags.fill_with(|| coder.transfer_byte());
            coder.transfer_floats(Column::Times, ages);
        }
    }

    fn transfer_frame_run(&mut self, coder: &mut impl Coder, entry_size: usize) {
        coder.transfer_byte();
        let end = transfer_run_end(coder, entry_size);
        let (mut index, mut next_source) = (self.loops.select_loop(self.loops.last_loop_id), SOURCE_COUNT_MAX);
        while coder.get_position() < end {
            let mut source = self.loops.models[index].find_source(next_source);
            if source.is_none() {
                index = self.loops.select_loop(self.loops.last_loop_id + 1);
                source = self.loops.models[index].find_source(0);
            }
            let (source, loop_id) = (source.unwrap_or(0), truncate_bits(self.loops.last_loop_id, 32));
            let frame = &mut self.loops.models[index].frames[source];
            let fields =
                [(loop_id, 0), (self.last.period, 32), (source as u64, 96), (frame.readings.len() as u64, 104)];
            let header = fields.iter().fold(0, |bits, &(value, shift)| bits | u128::from(value) << shift).to_le_bytes();
            if coder.transfer_match(&header[..15]) {
                (frame.period, next_source) = (self.last.period, source + 1);
                if !coder.transfer_match(&frame.readings) {
                    coder.transfer_noisy_floats(&mut frame.readings);
                }
            } else {
                next_source = self.transfer_frame(coder) + 1;
                index = self.loops.select_loop(self.loops.last_loop_id);
            }
        }
    }

    fn transfer_decision_run(&mut self, coder: &mut impl Coder, entry_size: usize) {
        let period = transfer_update::<8>(coder, Column::Structure, &mut self.last.period);
        let frame_count = usize::from(coder.transfer_byte());
        let setpoint_size = transfer_update::<2>(coder, Column::Structure, &mut self.last.setpoint_size) as usize;
        self.transfer_decision_trailer(coder);
        let (row_size, end) = (28 + 8 * frame_count + setpoint_size, transfer_run_end(coder, entry_size));
        while coder.get_position() < end && row_size <= ROW_SIZE_MAX {
            let (start, index) = (coder.get_position(), self.loops.transfer_index(coder));
            let row = self.decisions.open_row(period, index, row_size);
            if coder.transfer_match(&row[4..]) {
                let rows = self.decisions.get_rows(period, index + 1, row_size);
                self.loops.last_loop_id += coder.transfer_equal_rows(rows, row_size, end) as u64;
                continue;
            }
            let model = &mut self.loops.models[index];
            model.transfer_slot(coder, period, frame_count);
            model.setpoints.transfer_setpoints(coder, setpoint_size);
            coder.transfer_hash();
            row.copy_from_slice(coder.get_bytes_from(start));
            let (trips, has_trips) = (model.trips.to_le_bytes(), self.last.has_trips);
            let setpoint_offset = STATEMENT_KEY_SIZE + if has_trips { trips.len() } else { 0 };
            let statement = self.statements.open_row(period, index, setpoint_offset + setpoint_size);
            statement[0] = get_statement_type(has_trips);
            statement[1..13].copy_from_slice(&row[..12]);
            statement[13..STATEMENT_KEY_SIZE].copy_from_slice(&period.to_le_bytes());
            statement[STATEMENT_KEY_SIZE..setpoint_offset]
                .copy_from_slice(&trips[..setpoint_offset - STATEMENT_KEY_SIZE]);
            statement[setpoint_offset..].copy_from_slice(&row[row_size - 8 - setpoint_size..row_size - 8]);
        }
    }

    fn transfer_application_run(&mut self, coder: &mut impl Coder, entry_size: usize) {
        transfer_update::<8>(coder, Column::Structure, &mut self.last.period);
        coder.transfer_byte();
        let size = transfer_update::<2>(coder, Column::Structure, &mut self.last.setpoint_size);
        let end = transfer_run_end(coder, entry_size);
        while coder.get_position() < end {
            let model = self.loops.transfer_loop_id(coder);
            transfer_update::<8>(coder, Column::Structure, &mut model.epoch);
            transfer_update::<8>(coder, Column::Times, &mut self.last.delay);
            model.setpoints.transfer_setpoints(coder, size as usize);
        }
    }

    fn transfer_votes<const USES_TABLE: bool, const HAS_TRIPS: bool>(&mut self, coder: &mut impl Coder) {
        coder.transfer_byte();
        let size = transfer_size(coder);
        let end = coder.get_position() + size;
        let [mut statement_count, statement_size] = [coder.transfer_byte(), coder.transfer_byte()].map(usize::from);
        while statement_count > 0 {
            let start = coder.get_position();
            let statement_end = start + statement_size;
            if statement_end > end {
                break;
            }
            let is_early = coder.transfer_byte() == get_statement_type(HAS_TRIPS) | OutputStatement::EARLY_FLAG;
            self.last.has_trips = HAS_TRIPS;
            let index = self.loops.transfer_index(coder);
            let model = &mut self.loops.models[index];
            transfer_update::<8>(coder, Column::Structure, &mut model.epoch);
            transfer_update::<8>(coder, Column::Structure, &mut self.last.period);
            if HAS_TRIPS {
                transfer_update::<8>(coder, Column::Structure, &mut model.trips);
            }
            if is_early {
                transfer_update::<8>(coder, Column::Structure, &mut model.slot);
            }
            let size = statement_end.saturating_sub(coder.get_position());
            model.setpoints.transfer_setpoints(coder, size);
            statement_count -= 1;
            if USES_TABLE && size > 0 {
                let (period, rows_end) = (self.last.period, statement_end + statement_count * statement_size);
                self.statements.open_row(period, index, statement_size).copy_from_slice(coder.get_bytes_from(start));
                let rows = self.statements.get_rows(period, index + 1, statement_size);
                let row_count = coder.transfer_equal_rows(rows, statement_size, rows_end.min(end));
                statement_count -= row_count;
                self.loops.last_loop_id += row_count as u64;
            }
        }
        // The datagrams of a batch repeat its signature, and correct replicas repeat each other's Merkle paths.
        coder.transfer_literal(end.saturating_sub(coder.get_position()));
    }

    #[inline(always)]
    fn transfer_application(&mut self, coder: &mut impl Coder) {
        let (model, last) = (self.loops.transfer_loop_id(coder), &mut self.last);
        transfer_update::<8>(coder, Column::Structure, &mut model.epoch);
        transfer_update::<8>(coder, Column::Structure, &mut last.period);
        coder.transfer_byte();
        transfer_update::<8>(coder, Column::Times, &mut last.delay);
        let size = transfer_update::<2>(coder, Column::Structure, &mut last.setpoint_size);
        model.setpoints.transfer_setpoints(coder, size as usize);
    }

    fn transfer_miss(&mut self, coder: &mut impl Coder) {
        let (model, last) = (self.loops.transfer_loop_id(coder), &mut self.last);
        transfer_update::<8>(coder, Column::Structure, &mut last.period);
        coder.transfer_number::<8>(Column::Structure, 1);
        let size = transfer_update::<2>(coder, Column::Structure, &mut last.setpoint_size);
        model.setpoints.transfer_setpoints(coder, size as usize);
    }

    fn transfer_late_hop(&mut self, coder: &mut impl Coder) {
        transfer_size(coder);
        coder.transfer_number::<8>(Column::Times, self.last.now);
    }

    fn transfer_health(&mut self, coder: &mut impl Coder) {
        self.loops.transfer_loop_id(coder);
        (0..2).for_each(|_| _ = coder.transfer_byte());
        let size = transfer_size(coder);
        coder.transfer_literal(size);
    }
}
