//! Turns a set of slots into messages. Loops in lockstep get whole groups, without a step per loop unless they have rows.

use super::{Agreement, get_loop_index, get_other_slot};
use crate::{LoopSet, MessageSink, SlotSet};
use quorumloop_wire::{Body, Digest, GroupHeader, LoopId, Message, MessageGroup, MessageType, ReplicaSet};

impl Agreement {
    /// Sends one message in each of `slots`.
    #[inline(always)]
    pub(crate) fn send_messages<'a>(
        &self,
        recipients: ReplicaSet,
        slots: SlotSet,
        send: &mut impl MessageSink,
        create_body: impl Fn(usize) -> Body<'a>,
    ) {
        for slot in slots {
            send.send_message(recipients, &self.create_message(slot, create_body(slot)));
        }
    }

    #[inline(always)]
    pub(super) fn create_message<'a>(&self, slot: usize, body: Body<'a>) -> Message<'a> {
        Message { loop_id: self.first_loop_id + get_loop_index(slot) as LoopId, slot: self.ids[slot], body }
    }

    /// Sends `body`, which must have no row, in each of `slots`.
    #[inline]
    pub(crate) fn send_masks(&self, recipients: ReplicaSet, slots: SlotSet, send: &mut impl MessageSink, body: Body) {
        if slots.is_empty() {
            return;
        }
        let mut others = slots;
        for &(slot, range) in self.ranges.iter().rev() {
            let header = GroupHeader { message_type: body.get_type(), slot, ballot: body.get_ballot().unwrap_or(0) };
            for (first_loop_id, mask) in self.split_loops((slots & range).to_loops()) {
                send.send_group(recipients, &MessageGroup { header, first_loop_id, mask, rows: &[] });
            }
            others -= range;
        }
        self.send_messages(recipients, others, send, |_| body);
    }

    /// Sends the digests of the new observations in `slots` to all peers.
    pub(super) fn send_digests(&self, slots: SlotSet, send: &mut impl MessageSink) {
        let (digests, (slot, range)) = (&self.digests[self.replica_index], self.ranges[0]);
        let usual = slots & range & self.masks.observed_now;
        let header = GroupHeader { message_type: MessageType::Observed, slot, ballot: self.period };
        let mut rows = [[0; 1 + Digest::SIZE]; u64::BITS as usize];
        for (first_loop_id, mask) in self.split_loops(usual.to_loops()) {
            let loops = LoopSet::from_mask((first_loop_id - self.first_loop_id) as usize, mask);
            for (index, [sources, digest @ ..]) in loops.into_iter().zip(&mut rows) {
                let stored = &digests[if usual.contains(index) { index } else { get_other_slot(index) }];
                (*sources, *digest) = (stored.sources, stored.digest.0);
            }
            let rows = rows[..mask.count_ones() as usize].as_flattened();
            send.send_group(self.get_peers(), &MessageGroup { header, first_loop_id, mask, rows });
        }
        self.send_messages(self.get_peers(), slots - usual, send, |slot| Body::Observed(digests[slot]));
    }

    /// Returns the first loop and the mask of each group that `loops` need.
    #[inline(always)]
    fn split_loops(&self, mut loops: LoopSet) -> impl Iterator<Item = (LoopId, u64)> {
        std::iter::from_fn(move || {
            let first_index = loops.into_iter().next()?;
            let mask = loops.get_mask(first_index);
            loops -= LoopSet::from_mask(first_index, mask);
            Some((self.first_loop_id + first_index as LoopId, mask))
        })
    }
}
