//! The agreement state of 64 loops: two slots each, the local values, the log, and messages for later slots.
//!
//! A loop alternates between the two [`Slots`]: one holds its open slot, and the other its last executed one.

use crate::frames::FrameRing;
use crate::mask::{BLOCK_SIZE, Column, Mask, filter_loops, has_loop, iterate_loops};
use crate::message::{Message, MessageHeader, MessageType, Outbox};
use crate::settings::{
    Context, DEFERRED_SIZE_PER_LOOP, FETCH_SLOT_COUNT, LOG_LENGTH, PEERS, REPLY_CHARGE, SOURCE_COUNT,
};
use crate::slots::Slots;
use crate::value::{ABSENT, DECIDED, Row, Value};
use quorumloop_wire::{Digest, Period, REPLICA_COUNT};
use zerocopy::{FromZeros, IntoBytes};

#[derive(FromZeros)]
struct LogEntry {
    previous_period: Period,
    /// 0 in an unused entry.
    period: Period,
    has_frames: [bool; SOURCE_COUNT],
    row: Row,
}

/// One peer's messages for slots that have not opened. They expire at the second tick.
#[derive(FromZeros)]
struct DeferredMessages {
    size: usize,
    size_at_tick: usize,
    bytes: [u8; DEFERRED_SIZE_PER_LOOP * BLOCK_SIZE],
}

#[derive(FromZeros)]
pub struct Block {
    /// The loops whose open slot is in each of `slots`.
    pub open: [Mask; 2],
    pub slots: [Slots; 2],
    pub frames: FrameRing,
    /// Indexed by the previous period.
    log: [Column<LogEntry>; LOG_LENGTH],
    deferred: [DeferredMessages; REPLICA_COUNT - 1],
}

impl Block {
    pub fn new(block: u16, loops: Mask, first_period: Period) -> Box<Self> {
        let mut this = Self::new_box_zeroed().expect("a block can be allocated");
        this.slots.iter_mut().for_each(|slots| slots.block = block);
        (this.open[0], this.slots[0].active) = (loops, loops);
        this.slots[0].previous_periods.fill(first_period - 1);
        this.slots[0].earliest_periods.fill(first_period);
        this
    }

    pub fn enter_period(&mut self, period: Period) {
        self.frames.enter_period(period);
        self.slots.iter_mut().for_each(|slots| slots.enter_period(period));
        for deferred in &mut self.deferred {
            deferred.bytes.copy_within(deferred.size_at_tick..deferred.size, 0);
            deferred.size -= deferred.size_at_tick;
            deferred.size_at_tick = deferred.size;
        }
    }

    pub fn store_message(&mut self, sender: usize, message: &Message) {
        let (previous_period, mut remaining) = (message.header.previous_period.get(), message.header.mask.get());
        for slots in &mut self.slots {
            let mask = slots.select_slot(remaining, previous_period);
            if mask != 0 {
                slots.store_message(sender, message, mask);
                remaining &= !mask;
            }
        }
        let is_later = self.slots.iter().zip(self.open).any(|(slots, open)| {
            iterate_loops(remaining & open).any(|index| slots.previous_periods[index] < previous_period)
        });
        let DeferredMessages { size, bytes, .. } = &mut self.deferred[sender - 1];
        let message_size = size_of::<MessageHeader>() + message.rows.len();
        if is_later && let Some(bytes) = bytes[*size..].get_mut(..message_size) {
            let (header, rows) = bytes.split_at_mut(size_of::<MessageHeader>());
            header.copy_from_slice(message.header.as_bytes());
            rows.copy_from_slice(message.rows);
            *size += message_size;
        }
    }

    /// Logs the executed slots of `mask`, which are in `slots[side]`, and opens their successors.
    pub fn open_next_slots(&mut self, context: &Context, side: usize, mask: Mask) {
        let [last, next] = self.slots.get_disjoint_mut([side, 1 - side]).expect("side is 0 or 1");
        next.reset_loops(mask);
        let earliest_after_contest = context.period + 1 + Period::from(context.hop >= 7);
        for index in iterate_loops(mask) {
            let ((value, row), previous_period) = (last.get_decision(index), last.previous_periods[index]);
            let (period, has_frames) = (value.period.get(), value.frames.map(|frame| frame != ABSENT));
            self.log[previous_period as usize % LOG_LENGTH][index] =
                LogEntry { previous_period, period, has_frames, row: *row };
            let earliest = (period + 1).max(if has_loop(last.contested, index) { earliest_after_contest } else { 0 });
            (next.previous_periods[index], next.earliest_periods[index]) = (period, earliest);
            next.contested |= Mask::from(earliest > period + 1) << index;
            next.may_propose |= Mask::from(earliest <= context.period) << index;
        }
        next.needs_rules |= (next.contested | next.may_propose) & mask != 0;
        self.open[side] &= !mask;
        self.open[1 - side] |= mask;
        for (sender, deferred) in PEERS.zip(&self.deferred) {
            for message in Message::parse_all(&deferred.bytes[..deferred.size]) {
                let mask = next.select_slot(mask & message.header.mask.get(), message.header.previous_period.get());
                if mask != 0 {
                    next.store_message(sender, &message, mask);
                }
            }
        }
    }

    /// Sends `FETCH` for the loops that have not decided the current period.
    pub fn send_fetches(&self, context: &Context, outboxes: &mut [Outbox]) {
        for (slots, open) in self.slots.iter().zip(self.open) {
            let mask = filter_loops(open & !slots.decided, |index| slots.previous_periods[index] < context.period);
            slots.send_mask(outboxes, MessageType::Fetch, 0, mask);
        }
    }

    /// Replies with this replica's votes and the logged slots, as far as `budget` lasts.
    pub fn answer_fetch(&self, context: &Context, header: &MessageHeader, outbox: &mut Outbox, budget: &mut usize) {
        let mut charge_replies = |mask: Mask| {
            filter_loops(mask, |_| budget.checked_sub(REPLY_CHARGE).map(|remainder| *budget = remainder).is_some())
        };
        let (first_period, mut remaining) = (header.previous_period.get(), header.mask.get());
        for slots in &self.slots {
            let mask = slots.select_slot(remaining, first_period) & !slots.find_settled_loops();
            slots.resend_votes(std::slice::from_mut(outbox), charge_replies(mask));
        }
        let mut previous_periods = [first_period; BLOCK_SIZE];
        for _ in 0..FETCH_SLOT_COUNT {
            let get_entry = |index: usize| &self.log[previous_periods[index] as usize % LOG_LENGTH][index];
            let get_key = |index: usize| (get_entry(index).previous_period, get_entry(index).period);
            remaining = charge_replies(filter_loops(remaining, |index| {
                get_entry(index).period != 0 && get_entry(index).previous_period == previous_periods[index]
            }));
            if remaining == 0 {
                return;
            }
            let (mut values, mut unsent) = ([Value::create_empty(0); BLOCK_SIZE], remaining);
            for index in iterate_loops(remaining) {
                let LogEntry { period, has_frames, row, .. } = get_entry(index);
                values[index].period = (*period).into();
                for (source, range) in context.frame_ranges.iter().enumerate().filter(|&(source, _)| has_frames[source])
                {
                    values[index].frames[source] = Digest::compute_for_frame(*period, source, &row[range.clone()]).0;
                }
            }
            while unsent != 0 {
                let key = get_key(unsent.trailing_zeros() as usize);
                let mask = filter_loops(unsent, |index| get_key(index) == key);
                let create_header =
                    |message_type, ballot| MessageHeader::new(message_type, header.block.get(), key.0, ballot, mask);
                outbox.push_message(create_header(MessageType::Commit, DECIDED), |index| values[index].as_bytes());
                outbox.push_message(create_header(MessageType::Readings, key.1), |index| &get_entry(index).row);
                unsent &= !mask;
            }
            previous_periods = values.map(|value| value.period.get());
        }
    }
}
