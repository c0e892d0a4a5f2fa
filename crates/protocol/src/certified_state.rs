//! A loop's certified state with the certificate that ends with it, and the state of its snapshot.

use crate::allocate_bytes;
use quorumloop_wire::{Certificate, Checkpoint, PrefetchRange, REPLICA_COUNT};

/// Each state is stored once, and the head of its certificate is written before it. So neither a certificate of the snapshot
/// nor a further signature copies a state.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct CheckpointStates {
    /// Two buffers. Each has room for the largest head, and then a state.
    bytes: Box<[u8]>,
    /// The offsets of the two states' buffers. They are equal while the snapshot is certified.
    certified_offset: usize,
    snapshot_offset: usize,
    head_size: usize,
    /// Empty, unless the certificate has another state, from which the certified one was converted.
    former_certificate: Vec<u8>,
}

const STATE_OFFSET: usize = Certificate::get_size_max(0);

impl CheckpointStates {
    /// It has no certificate and no snapshot.
    pub fn new(certified_state: &[u8]) -> Self {
        let bytes = allocate_bytes(2 * (STATE_OFFSET + certified_state.len()));
        let mut states =
            Self { bytes, certified_offset: 0, snapshot_offset: 0, head_size: 0, former_certificate: Vec::new() };
        states.set_certified_state(certified_state);
        states
    }

    #[inline]
    fn get_buffer_size(&self) -> usize {
        self.bytes.len() / 2
    }

    #[inline]
    fn get_other_offset(&self, offset: usize) -> usize {
        self.get_buffer_size() - offset
    }

    #[inline]
    fn get_state(&self, offset: usize) -> &[u8] {
        &self.bytes[offset + STATE_OFFSET..offset + self.get_buffer_size()]
    }

    #[inline]
    fn set_state(&mut self, offset: usize, state: &[u8]) {
        let end = offset + self.get_buffer_size();
        self.bytes[offset + STATE_OFFSET..end].copy_from_slice(state);
    }

    /// Returns the bytes for a head of `size` bytes before the certified state.
    #[inline]
    fn open_head(&mut self, size: usize) -> &mut [u8] {
        self.head_size = size;
        &mut self.bytes[self.certified_offset + STATE_OFFSET - size..][..size]
    }

    pub fn get_certified_state(&self) -> &[u8] {
        self.get_state(self.certified_offset)
    }

    /// The result is meaningless before the first [`Self::set_snapshot_state`].
    pub fn get_snapshot_state(&self) -> &[u8] {
        self.get_state(self.snapshot_offset)
    }

    /// The result is meaningless unless a certificate has been written since the certified state has changed.
    pub fn get_certificate(&self) -> &[u8] {
        if !self.former_certificate.is_empty() {
            return &self.former_certificate;
        }
        &self.bytes[self.certified_offset..][STATE_OFFSET - self.head_size..self.get_buffer_size()]
    }

    pub fn set_certified_state(&mut self, state: &[u8]) {
        self.certified_offset = self.get_other_offset(self.snapshot_offset);
        self.set_state(self.certified_offset, state);
    }

    #[inline]
    pub fn set_snapshot_state(&mut self, state: &[u8]) {
        self.snapshot_offset = self.get_other_offset(self.certified_offset);
        self.set_state(self.snapshot_offset, state);
    }

    /// Makes the snapshot's state the certified one.
    pub fn certify_snapshot(&mut self) {
        self.certified_offset = self.snapshot_offset;
    }

    /// The memory that the next [`Self::set_snapshot_state`] writes.
    #[inline]
    pub fn get_next_snapshot_range(&self) -> PrefetchRange {
        PrefetchRange::from_value(self.get_state(self.get_other_offset(self.certified_offset)))
    }

    /// The memory that a certificate of the snapshot writes, if it has a head of `size` bytes.
    #[inline]
    pub fn get_snapshot_head_range(&self, size: usize) -> PrefetchRange {
        PrefetchRange::from_value(&self.bytes[self.snapshot_offset..][STATE_OFFSET.saturating_sub(size)..STATE_OFFSET])
    }

    /// `proofs` are those of [`Certificate::encode`].
    pub fn write_certificate(&mut self, checkpoint: &Checkpoint, proofs: [&[u8]; REPLICA_COUNT]) {
        self.former_certificate.clear();
        Certificate::write_head(checkpoint, proofs, self.open_head(Certificate::get_head_size(proofs)));
    }

    /// It allocates only if `state` was converted from that of `certificate`.
    pub fn adopt_certificate(&mut self, certificate: &[u8], state: &[u8]) {
        self.set_certified_state(state);
        self.former_certificate.clear();
        match certificate.strip_suffix(state).filter(|head| head.len() <= STATE_OFFSET) {
            Some(head) => self.open_head(head.len()).copy_from_slice(head),
            None => self.former_certificate.extend_from_slice(certificate),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_state_changes_the_other_in_any_order_of_calls() {
        for calls in 0..3_u32.pow(6) {
            let (mut states, mut expected) = (CheckpointStates::new(&[0; 5]), [[0; 5], [1; 5]]);
            states.set_snapshot_state(&expected[1]);
            for index in 0..6 {
                let state = [2 + index as u8; 5];
                match calls / 3_u32.pow(index) % 3 {
                    0 => (expected[0], ()) = (state, states.set_certified_state(&state)),
                    1 => (expected[1], ()) = (state, states.set_snapshot_state(&state)),
                    _ => (expected[0], ()) = (expected[1], states.certify_snapshot()),
                }
                states.write_certificate(&Checkpoint::default(), [&[7; 9], &[], &[8; 3], &[]]);
                assert_eq!([states.get_certified_state(), states.get_snapshot_state()], expected, "calls={calls}");
                assert_eq!(Certificate::parse_state(states.get_certificate()), Ok(&expected[0][..]));
            }
        }
    }
}
