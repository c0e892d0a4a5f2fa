//! What an equivocating replica remembers: the frames that its node received, and what it has claimed to each peer.

use crate::decoding::decode_samples;
use crate::readings::{Masks, alter_input};
use quorumloop_controller::COMMAND_SOURCE;
use quorumloop_engine::{Node, Shard};
use quorumloop_protocol::FRAME_PERIODS;
use quorumloop_wire::{
    Input, Kind, LoopId, Period, REPLICA_COUNT, SOURCE_COUNT_MAX, Sample, SlotId, Value, parse_datagram,
};
use std::ops::Range;

/// The periods whose frames a replica can still observe, and the next one.
const RECEIVED_ROW_COUNT: usize = FRAME_PERIODS as usize + 1;
/// A replica votes in its open slot and in the last decided one.
const SLOT_COUNT: usize = 2;

#[derive(Clone, Copy, Default)]
struct SlotClaims {
    id: SlotId,
    /// Of the true observation. Bit `i` of `sources` is set if it has the frame of source `i`.
    period: Period,
    sources: u8,
    /// By the peer's replica index: the masks for which its entry of [`ClaimStore::claims`] was computed.
    masks: [Option<Masks>; REPLICA_COUNT],
}

/// For one shard. The node's workers share it.
pub struct ClaimStore {
    loops: Range<LoopId>,
    /// Of each source's frame within a row, and then the size of a row.
    offsets: [usize; SOURCE_COUNT_MAX + 1],
    /// One row per loop: first by period, then by slot. A frame that was lost leaves the readings of an earlier period,
    /// which make an equally valid lie.
    rows: Vec<u8>,
    slots: Vec<[SlotClaims; SLOT_COUNT]>,
    claims: Vec<[[Value; REPLICA_COUNT]; SLOT_COUNT]>,
}

impl ClaimStore {
    pub fn new(node: &Node, shard: &Shard) -> Self {
        let (frame_sizes, loop_count) = (node.cluster.program.get_frame_sizes(), shard.loops.len());
        let offsets: [usize; _] = std::array::from_fn(|source| frame_sizes.iter().take(source).sum());
        // A nonzero fill touches every page now instead of at first use.
        let rows = vec![1; (RECEIVED_ROW_COUNT + SLOT_COUNT) * loop_count * offsets[SOURCE_COUNT_MAX]];
        let (slots, claims) = (vec![Default::default(); loop_count], vec![Default::default(); loop_count]);
        Self { loops: shard.loops.clone(), offsets, rows, slots, claims }
    }

    #[inline]
    fn get_byte_range(&self, column: usize, loop_index: usize, source: usize) -> Range<usize> {
        let row_offset = (column * self.slots.len() + loop_index) * self.offsets[SOURCE_COUNT_MAX];
        row_offset + self.offsets[source]..row_offset + self.offsets[source + 1]
    }

    /// A command stays the same for as long as it is offered.
    #[inline]
    fn get_received_range(&self, period: Period, loop_index: usize, source: usize) -> Range<usize> {
        let column = if source == COMMAND_SOURCE { 0 } else { period as usize % RECEIVED_ROW_COUNT };
        self.get_byte_range(column, loop_index, source)
    }

    pub fn store_datagrams<'a>(&mut self, datagrams: impl Iterator<Item = &'a [u8]>) {
        for (_, kind, payload) in datagrams.filter_map(|datagram| parse_datagram(datagram).ok()) {
            if kind == Kind::Frames {
                decode_samples(payload).for_each(|frame| self.store_frame(&frame));
            }
        }
    }

    #[inline]
    pub fn store_frame(&mut self, frame: &Sample) {
        if self.loops.contains(&frame.loop_id) {
            let range =
                self.get_received_range(frame.period, (frame.loop_id - self.loops.start) as usize, frame.source);
            if range.len() == frame.values.len() {
                self.rows[range].copy_from_slice(frame.values);
            }
        }
    }

    /// Returns the index of the slot named `id` or, if it has no observation, that of the loop's newest slot.
    #[inline]
    fn get_slot_index(&self, loop_index: usize, id: SlotId) -> usize {
        let [first, second] = &self.slots[loop_index];
        usize::from(first.id != id && (second.id == id || second.id > first.id))
    }

    /// Keeps the readings of an observation, so that it is falsified equally whenever it is sent again.
    #[inline]
    pub fn store_observation(&mut self, loop_index: usize, id: SlotId, period: Period, sources: u8) {
        let mut slot_index = self.get_slot_index(loop_index, id);
        if self.slots[loop_index][slot_index].id != id {
            slot_index ^= 1;
        }
        let slot = &mut self.slots[loop_index][slot_index];
        if (slot.id, slot.period, slot.sources) != (id, period, sources) {
            *slot = SlotClaims { id, period, sources, masks: [None; _] };
            for source in (0..SOURCE_COUNT_MAX).filter(|&source| sources >> source & 1 == 1) {
                let received = self.get_received_range(period, loop_index, source);
                let destination = self.get_byte_range(RECEIVED_ROW_COUNT + slot_index, loop_index, source).start;
                self.rows.copy_within(received, destination);
            }
        }
    }

    #[inline]
    pub fn get_observed_input(&self, loop_index: usize, id: SlotId) -> Input<'_> {
        let slot_index = self.get_slot_index(loop_index, id);
        let observation = &self.slots[loop_index][slot_index];
        let get_frame = |source: usize| match observation.sources >> source & 1 == 0 {
            true => &[][..],
            false => &self.rows[self.get_byte_range(RECEIVED_ROW_COUNT + slot_index, loop_index, source)],
        };
        Input { period: observation.period, frames: std::array::from_fn(get_frame) }
    }

    #[inline]
    pub fn get_observed_period(&self, loop_index: usize, id: SlotId) -> Period {
        self.slots[loop_index][self.get_slot_index(loop_index, id)].period
    }

    /// Returns the observation, altered by `masks`. It is hashed once for each `peer`, and only if a message names it.
    #[inline]
    pub fn compute_claim(
        &mut self,
        loop_index: usize,
        id: SlotId,
        peer: usize,
        masks: Masks,
        scratch: &mut Vec<u8>,
    ) -> Value {
        let slot_index = self.get_slot_index(loop_index, id);
        if self.slots[loop_index][slot_index].masks[peer].replace(masks) != Some(masks) {
            let claim = alter_input(self.get_observed_input(loop_index, id), masks, scratch).compute_value();
            self.claims[loop_index][slot_index][peer] = claim;
        }
        self.claims[loop_index][slot_index][peer]
    }
}
