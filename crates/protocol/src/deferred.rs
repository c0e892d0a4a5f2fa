//! One peer's messages that came before their slot had opened, or before their ballot was due.

use crate::{
    DEFERRAL_PERIODS, DEFERRED_GROUP_COUNT_PER_SLOT, DEFERRED_SLOT_COUNT, FrameLayout, LOG_LENGTH, TRANSFER_COUNT_MAX,
    allocate_vector,
};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    GROUP_HEADER_SIZE, GroupHeader, LoopId, MessageGroup, PAYLOAD_SIZE_MAX, Period, Reader, SlotIndex,
};
use std::ops::Range;

/// More than a `LOGGED` of one loop needs beside its readings, if it is alone in its group.
const ROW_OVERHEAD: usize = GROUP_HEADER_SIZE + 23;

#[derive(Clone)]
struct Entry {
    header: GroupHeader,
    first_loop_id: LoopId,
    mask: u64,
    /// The part of `mask` that is still waiting.
    pending_mask: u64,
    /// One for each bit of `mask`, after its size, so that replaying one loop decodes no other. Empty for a type without
    /// rows. The offsets count the bytes that have been dropped too.
    rows: Range<usize>,
    received_period: Period,
}

/// If it is full, the older half is dropped.
#[derive(educe::Educe, Default)]
#[educe(Clone)]
pub struct DeferredMessages {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    dropped_size: usize,
    /// The capacities, which a clone of a `Vec` does not keep.
    limits: (usize, usize),
}

/// Returns how many logged slots a reply to `FETCH` may have, if it is for a full window of loops.
pub fn get_reply_slot_count(loop_count: usize) -> SlotIndex {
    LOG_LENGTH.min(
        (DEFERRED_SLOT_COUNT * (loop_count + TRANSFER_COUNT_MAX) / loop_count.min(TRANSFER_COUNT_MAX)) as SlotIndex,
    )
}

impl DeferredMessages {
    pub fn new(layout: FrameLayout, loop_count: usize) -> Self {
        let slot_count = DEFERRED_SLOT_COUNT * (loop_count + TRANSFER_COUNT_MAX);
        let entry_count = DEFERRED_GROUP_COUNT_PER_SLOT * DEFERRED_SLOT_COUNT * TRANSFER_COUNT_MAX + loop_count;
        let size = slot_count * (layout.get_total_size() + ROW_OVERHEAD) + 2 * PAYLOAD_SIZE_MAX;
        Self {
            entries: Vec::with_capacity(entry_count),
            bytes: allocate_vector(size),
            dropped_size: 0,
            limits: (entry_count, size),
        }
    }

    fn drop_oldest(&mut self, entry_count: usize) {
        let first_offset =
            self.entries.get(entry_count).map_or(self.dropped_size + self.bytes.len(), |entry| entry.rows.start);
        self.entries.drain(..entry_count);
        self.bytes.drain(..first_offset - self.dropped_size);
        self.dropped_size = first_offset;
    }

    /// Keeps the messages of `group` that are in `pending_mask`.
    pub fn push_group(&mut self, group: &MessageGroup, pending_mask: u64, received_period: Period) {
        let size_max = group.rows.len() + size_of::<u16>() * pending_mask.count_ones() as usize;
        while !self.entries.is_empty()
            && (self.entries.len() == self.limits.0 || self.bytes.len() + size_max > self.limits.1)
        {
            self.drop_oldest(self.entries.len().div_ceil(2));
        }
        let (offset, mut mask) = (self.dropped_size + self.bytes.len(), 0);
        match group.rows.is_empty() {
            true => mask = pending_mask,
            false => {
                for (bit, row) in group.split_rows().filter(|(bit, _)| pending_mask >> bit & 1 == 1) {
                    self.bytes.extend((row.len() as u16).to_le_bytes());
                    self.bytes.extend_from_slice(row);
                    mask |= 1 << bit;
                }
            }
        }
        let (MessageGroup { header, first_loop_id, .. }, rows) = (*group, offset..self.dropped_size + self.bytes.len());
        self.entries.push(Entry { header, first_loop_id, mask, pending_mask: mask, rows, received_period });
    }

    /// Call whenever the period changes.
    pub fn expire_groups(&mut self, period: Period) {
        let is_live =
            |entry: &Entry| entry.pending_mask != 0 && (period - entry.received_period).abs() <= DEFERRAL_PERIODS;
        self.drop_oldest(self.entries.iter().position(is_live).unwrap_or(self.entries.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Calls `store` with the waiting messages whose bits `select_due` returns for the header and the first loop of their
    /// group. `store` returns the part of its group's mask that must wait longer.
    pub fn replay_groups(
        &mut self,
        select_due: impl Fn(&GroupHeader, LoopId) -> u64,
        mut store: impl FnMut(&MessageGroup) -> u64,
    ) {
        for entry in self.entries.iter_mut().filter(|entry| entry.pending_mask != 0) {
            let (header, first_loop_id, mut mask) = (entry.header, entry.first_loop_id, entry.mask);
            let due_mask = entry.pending_mask & select_due(&header, first_loop_id);
            entry.pending_mask ^= due_mask;
            if due_mask == 0 {
                continue;
            }
            let mut reader = Reader::new(&self.bytes[entry.rows.start - self.dropped_size..]);
            let mut rows = ArrayVec::<u8, PAYLOAD_SIZE_MAX>::new();
            while !entry.rows.is_empty() && mask & due_mask != 0 {
                let row = reader.read_sized_bytes().expect("each bit has a row");
                if due_mask >> mask.trailing_zeros() & 1 == 1 {
                    rows.try_extend_from_slice(row).expect("the rows came in one datagram");
                }
                mask &= mask - 1;
            }
            entry.pending_mask |= store(&MessageGroup { header, first_loop_id, mask: due_mask, rows: &rows });
        }
    }
}
