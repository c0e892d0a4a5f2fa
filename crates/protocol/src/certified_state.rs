//! A loop's certified state, and the certificate that ends with it.

use crate::allocate_bytes;
use quorumloop_wire::{Certificate, Checkpoint, PrefetchRange, REPLICA_COUNT};

/// The state is stored once, and the head of its certificate is written before it. A further signature so copies no state.
#[derive(educe::Educe)]
#[educe(Clone)]
pub struct CertifiedState {
    /// Room for the largest head, and then the state.
    bytes: Box<[u8]>,
    head_offset: usize,
    /// Empty, unless the certificate has another state, from which this one was converted.
    former_certificate: Vec<u8>,
}

const STATE_OFFSET: usize = Certificate::get_size_max(0);

impl CertifiedState {
    /// It has no certificate.
    pub fn new(state: &[u8]) -> Self {
        let mut bytes = allocate_bytes(STATE_OFFSET + state.len());
        bytes[STATE_OFFSET..].copy_from_slice(state);
        Self { bytes, head_offset: STATE_OFFSET, former_certificate: Vec::new() }
    }

    pub fn get_state(&self) -> &[u8] {
        &self.bytes[STATE_OFFSET..]
    }

    /// The result is meaningless unless a certificate has been written since the last [`Self::set_state`].
    pub fn get_certificate(&self) -> &[u8] {
        if self.former_certificate.is_empty() { &self.bytes[self.head_offset..] } else { &self.former_certificate }
    }

    /// The memory that a new state and its certificate write.
    #[inline]
    pub fn get_range(&self) -> PrefetchRange {
        PrefetchRange::from_value(&*self.bytes)
    }

    pub fn set_state(&mut self, state: &[u8]) {
        self.bytes[STATE_OFFSET..].copy_from_slice(state);
    }

    /// `proofs` are those of [`Certificate::encode`].
    pub fn write_certificate(&mut self, checkpoint: &Checkpoint, proofs: [&[u8]; REPLICA_COUNT]) {
        self.former_certificate.clear();
        self.head_offset = STATE_OFFSET - Certificate::get_head_size(proofs);
        Certificate::write_head(checkpoint, proofs, &mut self.bytes[self.head_offset..STATE_OFFSET]);
    }

    /// It allocates only if `state` was converted from that of `certificate`.
    pub fn adopt_certificate(&mut self, certificate: &[u8], state: &[u8]) {
        self.set_state(state);
        self.former_certificate.clear();
        match certificate.strip_suffix(state).filter(|head| head.len() <= STATE_OFFSET) {
            Some(head) => {
                self.head_offset = STATE_OFFSET - head.len();
                self.bytes[self.head_offset..STATE_OFFSET].copy_from_slice(head);
            }
            None => self.former_certificate.extend_from_slice(certificate),
        }
    }
}
