//! The one hash function of the wire format.

use crate::Period;
use sha2::{Digest as _, Sha256};
use std::fmt;

/// The first 20 bytes of SHA-256. Two of them fit in one SHA-256 block, which halves the cost of a Merkle node.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; Self::SIZE]);

impl Digest {
    pub const SIZE: usize = 20;
    /// Stands for a frame that is not part of a value.
    pub const ABSENT: Self = Self([0; Self::SIZE]);

    #[inline]
    pub fn compute(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(*hasher.finalize().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// Identifies a frame, or returns [`Self::ABSENT`] for empty `readings`.
    pub fn compute_for_frame(period: Period, source: usize, readings: &[u8]) -> Self {
        if readings.is_empty() {
            return Self::ABSENT;
        }
        Self::compute(&[&period.to_le_bytes(), &[source as u8], readings])
    }

    #[inline]
    pub fn is_absent(&self) -> bool {
        *self == Self::ABSENT
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&if self.is_absent() { "absent".into() } else { hex::encode(&self.0[..4]) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_is_the_start_of_sha256_of_the_concatenated_parts() {
        // The first example of FIPS 180-2.
        assert_eq!(hex::encode(Digest::compute(&[b"a", b"", b"bc"]).0), "ba7816bf8f01cfea414140de5dae2223b00361a3");
    }
}
