//! Predicts each field of an entry from the earlier entries of its stream. The encoder and the decoder both run this code.
//!
//! The layouts are those of `quorumloop_engine::BlockWriter`. Any other bytes are restored too, and only take more space.
//! Every prediction is part of the file format, so a change here needs a new version.

use super::{Coder, Column};
use quorumloop_wire::{Period, SOURCE_COUNT_MAX, hash_frame, truncate_frame_digest};

const BLOCK_ENTRY_TYPE: u8 = 1;
/// The type, the node, the shard and the size.
const BLOCK_ENTRY_HEADER_SIZE: usize = 9;
const EARLY_STATEMENT_TYPE: u8 = 3;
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
        if self.0.iter().any(|value| value.len() == size && coder.transfer_match(value)) {
            return;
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
    setpoints: RecentValues,
    /// The part of a decision that correct replicas have in common.
    outcomes: RecentValues,
    /// By source.
    frames: [LastFrame; SOURCE_COUNT_MAX],
}

/// The last value of each field that is not kept per loop.
#[derive(Default)]
struct LastFields {
    now: u64,
    clock_offset: u64,
    period: u64,
    setpoint_size: u64,
    delay: u64,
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
        self.last_loop_id = coder.transfer_number::<4>(Column::Structure, self.last_loop_id + 1);
        let key = self.last_loop_id as usize % LOOP_TABLE_SIZE;
        if self.numbers.get(key).is_none_or(|&number| number == 0) {
            self.add_model(key);
        }
        &mut self.models[usize::from(self.numbers[key]) - 1]
    }

    #[cold]
    fn add_model(&mut self, key: usize) {
        self.models.push(LoopModel::default());
        self.numbers.resize(self.numbers.len().max(key + 1), 0);
        self.numbers[key] = self.models.len() as u16;
    }
}

#[derive(Default)]
pub struct Model {
    last: LastFields,
    loops: LoopTable,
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

/// Returns the size of the fixed fields of a record without a model, and whether bytes with their size follow.
fn find_record_layout(record_type: u8) -> Option<(usize, bool)> {
    Some(match record_type {
        6 | 13 => (0, true),
        7 | 9 => (13, false),
        8 => (5, false),
        11 => (7, false),
        12 => (0, false),
        14 => (2, false),
        19 => (20, false),
        40 => (13, true),
        255 => (8, false),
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
            match coder.transfer_byte() {
                1 => {
                    coder.transfer_byte();
                    self.transfer_frame(coder)
                }
                16 => self.transfer_frame(coder),
                2 | 17 => self.transfer_decision(coder, truncate_frame_digest),
                20 => self.transfer_decision(coder, hash_frame),
                3 | 15 => self.transfer_votes(coder),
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

    #[inline(always)]
    fn transfer_frame(&mut self, coder: &mut impl Coder) {
        let model = self.loops.transfer_loop_id(coder);
        let period = transfer_update::<8>(coder, Column::Structure, &mut self.last.period);
        let frame = &mut model.frames[usize::from(coder.transfer_byte()) % SOURCE_COUNT_MAX];
        let size = coder.transfer_number::<2>(Column::Structure, frame.readings.len() as u64);
        frame.period = period;
        frame.readings.resize(size as usize, 0);
        if !coder.transfer_match(&frame.readings) {
            coder.transfer_floats(Column::Readings, &mut frame.readings);
        }
    }

    #[inline(always)]
    fn transfer_decision(&mut self, coder: &mut impl Coder, name_frame: impl Fn(Period, usize, &[u8]) -> u64) {
        let (model, last) = (self.loops.transfer_loop_id(coder), &mut self.last);
        if !model.outcomes.transfer_match(coder) {
            let start = coder.get_position();
            transfer_update::<8>(coder, Column::Structure, &mut model.epoch);
            model.slot = coder.transfer_number::<8>(Column::Structure, model.slot.wrapping_add(1));
            let period = transfer_update::<8>(coder, Column::Structure, &mut last.period);
            for source in 0..usize::from(coder.transfer_byte()) {
                let frame = model.frames.get(source).filter(|frame| frame.period == period);
                let is_transferred = coder.transfer_match(&[0; 8])
                    || frame.is_some_and(|frame| {
                        coder.transfer_digest_match(|| {
                            name_frame(period as Period, source, &frame.readings).to_le_bytes()
                        })
                    });
                if !is_transferred {
                    coder.transfer_hash();
                }
            }
            let size = transfer_update::<2>(coder, Column::Structure, &mut last.setpoint_size);
            model.setpoints.transfer_setpoints(coder, size as usize);
            coder.transfer_hash();
            model.outcomes.push_value(coder.get_bytes_from(start));
        }
        if !coder.transfer_match(&last.decision_trailer) {
            let (flags, ages) = last.decision_trailer.split_at_mut(2);
            flags.fill_with(|| coder.transfer_byte());
            coder.transfer_floats(Column::Times, ages);
        }
    }

    fn transfer_votes(&mut self, coder: &mut impl Coder) {
        coder.transfer_byte();
        let size = transfer_size(coder);
        let end = coder.get_position() + size;
        let [statement_count, statement_size] = [coder.transfer_byte(), coder.transfer_byte()].map(usize::from);
        for _ in 0..statement_count {
            let statement_end = coder.get_position() + statement_size;
            if statement_end > end {
                break;
            }
            let is_early = coder.transfer_byte() == EARLY_STATEMENT_TYPE;
            let model = self.loops.transfer_loop_id(coder);
            transfer_update::<8>(coder, Column::Structure, &mut model.epoch);
            transfer_update::<8>(coder, Column::Structure, &mut self.last.period);
            if is_early {
                transfer_update::<8>(coder, Column::Structure, &mut model.slot);
            }
            let size = statement_end.saturating_sub(coder.get_position());
            model.setpoints.transfer_setpoints(coder, size);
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
