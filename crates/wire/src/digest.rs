//! The one hash function of the wire format.

use crate::sha256::{MESSAGE_SIZE_MAX, compute_digest, compute_digests};
use crate::{Period, Sample};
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
        if parts.iter().map(|part| part.len()).sum::<usize>() <= MESSAGE_SIZE_MAX {
            return compute_digest(|message| message.set_parts(parts));
        }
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

    /// Writes [`Self::compute_for_frame`] of each of `frames` to `digests`, which has the same length. From 16 frames
    /// on, it can take less than half the time. A frame has 1 to [`FRAME_SIZE_MAX`](crate::FRAME_SIZE_MAX) bytes of
    /// values.
    pub fn compute_for_frames(frames: &[Sample], digests: &mut [Self]) {
        compute_digests(digests, |index, message| {
            let Sample { period, source, values, .. } = frames[index];
            message.set_parts(&[&period.to_le_bytes(), &[source as u8], values]);
        });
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
    use crate::FRAME_SIZE_MAX;

    #[test]
    fn frames_have_the_same_digests_together_as_alone() {
        let create_frame =
            |size| Sample { loop_id: 0, period: 7, source: size % 5, values: &[3; FRAME_SIZE_MAX][..size] };
        let frames: Vec<_> = (1..=FRAME_SIZE_MAX).map(create_frame).collect();
        let mut digests = [Digest::ABSENT; FRAME_SIZE_MAX];
        Digest::compute_for_frames(&frames, &mut digests);
        for (frame, digest) in frames.iter().zip(digests) {
            assert_eq!(digest, Digest::compute_for_frame(frame.period, frame.source, frame.values));
        }
    }
}
