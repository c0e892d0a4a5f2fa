//! The most recently decided slots, for execution and for peers that lag.

use crate::frames::InputBuffer;
use crate::{FrameLayout, Milestones};
use quorumloop_wire::{Input, SlotIndex, Value};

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
    entries: Box<[Entry]>,
    /// The stored slots.
    pub slots: std::ops::Range<SlotIndex>,
}

impl Log {
    /// Four checkpoint intervals.
    pub const CAPACITY: SlotIndex = 64;

    pub fn new(layout: FrameLayout) -> Self {
        let (value, milestones) = Default::default();
        let entry = Entry { value, input: InputBuffer::new(layout), is_voted: false, milestones };
        Self { entries: vec![entry; Self::CAPACITY as usize].into(), slots: 1..1 }
    }

    /// Empties the log. The next entry follows `head_slot`.
    pub fn clear(&mut self, head_slot: SlotIndex) {
        self.slots = head_slot + 1..head_slot + 1;
    }

    /// Overwrites the oldest entry if the log is full.
    #[inline]
    pub fn push_entry(&mut self, value: &Value, input: &Input, is_voted: bool, milestones: Milestones) {
        let entry = &mut self.entries[(self.slots.end % Self::CAPACITY) as usize];
        (entry.value, entry.is_voted, entry.milestones) = (*value, is_voted, milestones);
        entry.input.set_input(input);
        self.slots.end += 1;
        self.truncate_through(self.slots.end - 1 - Self::CAPACITY);
    }

    pub fn truncate_through(&mut self, slot: SlotIndex) {
        self.slots.start = (slot + 1).clamp(self.slots.start, self.slots.end);
    }

    #[inline]
    pub fn find_entry(&self, slot: SlotIndex) -> Option<&Entry> {
        self.slots.contains(&slot).then(|| &self.entries[(slot % Self::CAPACITY) as usize])
    }
}
