//! The most recently decided slots of each loop, for execution and for peers that lag.

use crate::frame_layout::{Readings, Row, SourceSet};
use crate::{FrameLayout, LOG_LENGTH, Milestones, allocate_bytes};
use quorumloop_wire::{CheckpointId, Input, Period, SlotId, SlotIndex};

#[derive(Clone, Copy, Default)]
pub struct Entry {
    pub previous_period: Period,
    pub milestones: Milestones,
    /// The replica was voting when it decided.
    pub is_voted: bool,
    period: Period,
    sources: SourceSet,
}

/// The last decided slot of a loop.
#[derive(Clone, Copy, Default)]
pub struct Head {
    pub position: CheckpointId,
    pub period: Period,
    /// The slots that the log holds end with this one.
    entry_count: SlotIndex,
}

impl Head {
    #[inline]
    pub fn get_open_slot_id(&self) -> SlotId {
        SlotId { epoch: self.position.epoch, previous_period: self.period }
    }
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct Log {
    layout: FrameLayout,
    /// By loop.
    pub heads: Box<[Head]>,
    /// By slot index modulo [`LOG_LENGTH`], then by loop. `bytes` has one row of readings for each.
    entries: Box<[Entry]>,
    bytes: Box<[u8]>,
}

impl Log {
    pub fn new(layout: FrameLayout, loop_count: usize) -> Self {
        let row_count = LOG_LENGTH as usize * loop_count;
        Self {
            layout,
            heads: vec![Head::default(); loop_count].into(),
            entries: vec![Entry::default(); row_count].into(),
            bytes: allocate_bytes(row_count * layout.get_total_size()),
        }
    }

    #[inline]
    fn get_row(&self, index: usize, slot: SlotIndex) -> usize {
        slot as usize % LOG_LENGTH as usize * self.heads.len() + index
    }

    /// Empties the log of loop `index`. Its next entry follows `position`.
    pub fn move_head(&mut self, index: usize, position: CheckpointId, period: Period) {
        self.heads[index] = Head { position, period, entry_count: 0 };
    }

    /// Overwrites the oldest entry if the log is full.
    #[inline]
    pub(crate) fn push_entry(
        &mut self,
        index: usize,
        readings: &impl Readings,
        is_voted: bool,
        milestones: Milestones,
    ) {
        let (row, size) = (self.get_row(index, self.heads[index].position.slot + 1), self.layout.get_total_size());
        let (period, sources) = readings.write_row(&self.layout, &mut self.bytes[row * size..][..size]);
        let head = &mut self.heads[index];
        self.entries[row] = Entry { previous_period: head.period, milestones, is_voted, period, sources };
        (head.position.slot, head.period) = (head.position.slot + 1, period);
        head.entry_count = LOG_LENGTH.min(head.entry_count + 1);
    }

    #[inline]
    pub fn find_entry(&self, index: usize, slot: SlotIndex) -> Option<&Entry> {
        let Head { position, entry_count, .. } = self.heads[index];
        (0..entry_count).contains(&(position.slot - slot)).then(|| &self.entries[self.get_row(index, slot)])
    }

    /// `slot` must be in the log.
    #[inline(always)]
    pub(crate) fn get_entry(&self, index: usize, slot: SlotIndex) -> (&Entry, Row<'_>) {
        let (row, size) = (self.get_row(index, slot), self.layout.get_total_size());
        let entry = &self.entries[row];
        (entry, Row { period: entry.period, sources: entry.sources, bytes: &self.bytes[row * size..][..size] })
    }

    /// `slot` must be in the log.
    #[inline]
    pub fn get_input(&self, index: usize, slot: SlotIndex) -> Input<'_> {
        self.layout.read_row(self.get_entry(index, slot).1)
    }

    /// Returns the index of the slot named `id`, if it is logged or open.
    pub fn find_slot_index(&self, index: usize, id: SlotId) -> Option<SlotIndex> {
        let Head { position, period, entry_count } = self.heads[index];
        let get_previous_period = |slot| self.find_entry(index, slot).map_or(period, |entry| entry.previous_period);
        let mut slots = (position.slot + 1 - entry_count..=position.slot + 1).rev();
        slots.find(|&slot| id == SlotId { epoch: position.epoch, previous_period: get_previous_period(slot) })
    }
}
