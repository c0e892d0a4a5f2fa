//! A *receipt* tells a sensor node which frame a step has consumed. A replica sends one only on request, so a period without an
//! event costs nothing. Two equal receipts include a correct replica's, and so are proof.

use crate::feedback::FeedbackAge;
use crate::lane::Lane;
use crate::link::Sender;
use crate::{Host, Node};
use quorumloop_protocol::{Settings, allocate_vector};
use quorumloop_wire::{
    DatagramBuffer, Digest, Kind, Period, REPLICA_COUNT, SOURCE_COUNT_MAX, Sample, Time, WEAK_QUORUM_SIZE,
};
use std::ops::Range;

/// Of one send call.
const DATAGRAM_COUNT_MAX: usize = 16;

/// A replica's unsent receipts.
pub struct ReceiptOutbox {
    /// The link's index, and the encoded sample in `bytes`.
    receipts: Vec<(usize, Range<usize>)>,
    bytes: Vec<u8>,
    buffer: DatagramBuffer,
}

impl ReceiptOutbox {
    /// It has room for a request of two sensor nodes in every loop.
    pub fn new(settings: &Settings, shard_size: usize) -> Self {
        let row_size = SOURCE_COUNT_MAX * Sample::HEADER_SIZE + settings.frame_layout.get_total_size();
        Self {
            receipts: Vec::with_capacity(2 * shard_size * SOURCE_COUNT_MAX),
            bytes: allocate_vector(2 * shard_size * row_size),
            buffer: DatagramBuffer::new(DATAGRAM_COUNT_MAX),
        }
    }

    /// Drops `receipt` if there is no room. The sensor node repeats its request in the next period.
    pub fn push_receipt(&mut self, link_index: usize, receipt: &Sample) {
        let (start, size) = (self.bytes.len(), Sample::HEADER_SIZE + receipt.values.len());
        if self.receipts.len() < self.receipts.capacity() && start + size <= self.bytes.capacity() {
            receipt.encode(&mut self.bytes);
            self.receipts.push((link_index, start..start + size));
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        self.receipts.clear();
        self.bytes.clear();
    }

    #[inline]
    pub fn send_receipts<State>(
        &mut self,
        (node, lane): (&Node, &Lane<State>),
        sender: &mut Sender,
        caused_at: Time,
        host: &mut dyn Host,
    ) {
        for (index, (link_index, range)) in self.receipts.iter().enumerate() {
            self.buffer.push_message(Kind::Receipts, &self.bytes[range.clone()]);
            let is_last = self.receipts.get(index + 1).is_none_or(|(next_index, _)| next_index != link_index);
            if is_last || self.buffer.get_datagram_count() == DATAGRAM_COUNT_MAX {
                sender.send_on_links(node, lane, &mut self.buffer, caused_at, host, 1 << link_index);
            }
        }
        self.clear();
    }
}

/// Each replica's newest receipt for one source of one loop.
#[derive(Default)]
pub struct ReceiptTally([(FeedbackAge, Option<Digest>); REPLICA_COUNT]);

impl ReceiptTally {
    /// Returns true if `receipt` is the second of its content.
    pub fn store_receipt(&mut self, replica: usize, receipt: &Sample, current_period: Period) -> bool {
        // A stalled loop's last slot is old, so that is no fault of the sender.
        if self.0[replica].0.accept_report(receipt.period, current_period) != Ok(true) {
            return false;
        }
        let digest = Some(Digest::compute(&[&receipt.period.to_le_bytes(), receipt.values]));
        self.0[replica].1 = digest;
        self.0.iter().filter(|(_, other)| *other == digest).count() == WEAK_QUORUM_SIZE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_equal_and_recent_receipts_of_two_replicas_are_proof() {
        let mut tally = ReceiptTally::default();
        let cases = [
            (0, 90, 1, false),
            (1, 90, 1, false),
            (0, 98, 1, false),
            (0, 98, 1, false),
            (1, 98, 2, false),
            (2, 99, 1, false),
            (3, 98, 1, true),
        ];
        for (replica, period, byte, expected) in cases {
            let receipt = Sample { loop_id: 0, period, source: 0, values: &[byte; 4] };
            assert_eq!(tally.store_receipt(replica, &receipt, 100), expected, "replica={replica}, period={period}");
        }
    }
}
