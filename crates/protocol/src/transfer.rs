//! Splitting an encoded certificate into messages, and reassembling those of one peer.

use crate::{LoopSet, Rejection, TRANSFER_COUNT_MAX, allocate_bytes};
use quorumloop_wire::{CHECKPOINT_PART_SIZE, CheckpointId, CheckpointPart, Period};

pub fn split_certificate(id: CheckpointId, certificate: &[u8]) -> impl Iterator<Item = CheckpointPart<'_>> {
    let (parts, total_size) = (certificate.chunks(CHECKPOINT_PART_SIZE).enumerate(), certificate.len() as u16);
    parts.map(move |(index, bytes)| CheckpointPart { id, index: index as u8, total_size, bytes })
}

#[derive(educe::Educe)]
#[educe(Clone)]
struct Transfer {
    /// The loop's index, the checkpoint and the size of the certificate.
    key: (usize, CheckpointId, usize),
    /// Bit mask of the parts received, and the period of the last.
    parts: u64,
    period: Period,
    bytes: Box<[u8]>,
}

/// The certificates that one peer is sending. Nothing in them is trusted before their signatures are verified.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct Transfers {
    /// At most one with parts per loop.
    transfers: Box<[Transfer]>,
    pub complete_loops: LoopSet,
}

impl Transfers {
    pub fn new(loop_count: usize, size_max: usize) -> Self {
        let transfer = Transfer { key: Default::default(), parts: 0, period: 0, bytes: allocate_bytes(size_max) };
        Self { transfers: vec![transfer; loop_count.min(TRANSFER_COUNT_MAX)].into(), complete_loops: LoopSet::EMPTY }
    }

    fn find_position(&self, index: usize) -> Option<usize> {
        self.transfers.iter().position(|transfer| transfer.parts != 0 && transfer.key.0 == index)
    }

    /// Drops `part` if every buffer holds another loop's certificate that is complete or has had a part in `period`.
    /// Otherwise loops whose parts arrive interleaved would displace each other in every reply.
    pub fn store_part(&mut self, index: usize, part: &CheckpointPart, period: Period) -> Result<(), Rejection> {
        let is_free = |transfer: &Transfer| {
            transfer.parts == 0 || (transfer.period != period && !self.complete_loops.contains(transfer.key.0))
        };
        let Some(position) = self.find_position(index).or_else(|| self.transfers.iter().position(is_free)) else {
            return Ok(());
        };
        let (transfer, total_size) = (&mut self.transfers[position], usize::from(part.total_size));
        let whole = transfer.bytes.get_mut(..total_size).ok_or(Rejection::Malformed)?;
        let destination = whole.chunks_mut(CHECKPOINT_PART_SIZE).nth(part.index.into());
        destination
            .filter(|bytes| bytes.len() == part.bytes.len())
            .ok_or(Rejection::Malformed)?
            .copy_from_slice(part.bytes);
        let is_same = std::mem::replace(&mut transfer.key, (index, part.id, total_size)) == transfer.key;
        (transfer.parts, transfer.period) = (if is_same { transfer.parts } else { 0 } | 1 << part.index, period);
        self.complete_loops
            .set_member(index, transfer.parts.count_ones() as usize == total_size.div_ceil(CHECKPOINT_PART_SIZE));
        Ok(())
    }

    /// Returns a complete certificate once, with its loop's index.
    pub fn take_certificate(&mut self) -> Option<(usize, &[u8])> {
        let index = self.complete_loops.into_iter().next()?;
        let transfer = &mut self.transfers[self.find_position(index)?];
        self.complete_loops.set_member(index, false);
        transfer.parts = 0;
        Some((index, &transfer.bytes[..transfer.key.2]))
    }
}
