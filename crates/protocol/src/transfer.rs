//! Splitting an encoded certificate into messages, and reassembling one.

use crate::{Rejection, allocate_bytes};
use quorumloop_wire::{CHECKPOINT_PART_SIZE, CheckpointId, CheckpointPart};

pub fn split_certificate(certificate: &[u8]) -> impl Iterator<Item = CheckpointPart<'_>> {
    let (parts, total_size) = (certificate.chunks(CHECKPOINT_PART_SIZE).enumerate(), certificate.len() as u16);
    parts.map(move |(index, bytes)| CheckpointPart { index: index as u8, total_size, bytes })
}

/// The certificate that one peer is sending. Nothing in it is trusted before its signatures are verified.
#[derive(Clone)]
pub struct Transfer {
    pub id: CheckpointId,
    total_size: usize,
    /// Bit mask of the parts received.
    parts: u64,
    bytes: Box<[u8]>,
}

impl Transfer {
    pub fn new(size_max: usize) -> Self {
        Self { id: CheckpointId::default(), total_size: 0, parts: 0, bytes: allocate_bytes(size_max) }
    }

    pub fn store_part(&mut self, id: CheckpointId, part: &CheckpointPart) -> Result<(), Rejection> {
        let total_size = usize::from(part.total_size);
        let whole = self.bytes.get_mut(..total_size).ok_or(Rejection::Malformed)?;
        let destination = whole.chunks_mut(CHECKPOINT_PART_SIZE).nth(part.index.into());
        destination
            .filter(|bytes| bytes.len() == part.bytes.len())
            .ok_or(Rejection::Malformed)?
            .copy_from_slice(part.bytes);
        if (id, total_size) != (self.id, self.total_size) {
            (self.id, self.total_size, self.parts) = (id, total_size, 0);
        }
        self.parts |= 1 << part.index;
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.parts != 0 && self.parts.count_ones() as usize == self.total_size.div_ceil(CHECKPOINT_PART_SIZE)
    }

    /// Returns the certificate once.
    pub fn take_certificate(&mut self) -> Option<&[u8]> {
        self.is_complete().then(|| {
            self.parts = 0;
            &self.bytes[..self.total_size]
        })
    }
}
