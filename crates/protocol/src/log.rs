//! The most recently decided slots, for execution and for peers that lag.

use crate::frames::InputBuffer;
use crate::memory::allocate_interleaved;
use crate::{FrameLayout, Milestones};
use quorumloop_wire::{SlotIndex, Value};

#[derive(Clone)]
pub struct Entry {
    pub value: Value,
    pub input: InputBuffer,
    /// The replica was voting when it decided.
    pub is_voted: bool,
    pub milestones: Milestones,
}

#[derive(Clone)]
pub struct Log {
    entries: Box<[Box<Entry>]>,
    /// The stored slots.
    pub slots: std::ops::Range<SlotIndex>,
}

impl Log {
    /// Four checkpoint intervals.
    pub const CAPACITY: SlotIndex = 64;

    /// Returns an empty log for each of `loop_count` loops.
    pub fn create_for_loops(layout: FrameLayout, loop_count: usize) -> Vec<Self> {
        let (value, milestones) = Default::default();
        let create_entry = || Box::new(Entry { value, input: InputBuffer::new(layout), is_voted: false, milestones });
        let loops = allocate_interleaved(loop_count, Self::CAPACITY as usize, create_entry);
        loops.into_iter().map(|entries| Self { entries: entries.into(), slots: 1..1 }).collect()
    }

    /// Empties the log. The next entry follows `head_slot`.
    pub fn clear(&mut self, head_slot: SlotIndex) {
        self.slots = head_slot + 1..head_slot + 1;
    }

    /// Overwrites the oldest entry if the log is full. Returns the buffer to which the caller must write the readings.
    #[inline]
    pub fn push_entry(&mut self, value: &Value, is_voted: bool, milestones: Milestones) -> &mut InputBuffer {
        let slot = self.slots.end;
        self.slots = self.slots.start.max(slot + 1 - Self::CAPACITY)..slot + 1;
        let entry = &mut self.entries[slot as usize % Self::CAPACITY as usize];
        (entry.value, entry.is_voted, entry.milestones) = (*value, is_voted, milestones);
        &mut entry.input
    }

    /// The entry that the next push overwrites.
    #[inline]
    pub fn get_next_entry(&self) -> &Entry {
        &self.entries[self.slots.end as usize % Self::CAPACITY as usize]
    }

    /// The entry that was pushed last.
    #[inline]
    pub fn get_newest_entry(&self) -> &Entry {
        &self.entries[(self.slots.end - 1) as usize % Self::CAPACITY as usize]
    }

    #[inline]
    pub fn find_entry(&self, slot: SlotIndex) -> Option<&Entry> {
        self.slots.contains(&slot).then(|| &*self.entries[slot as usize % Self::CAPACITY as usize])
    }
}
