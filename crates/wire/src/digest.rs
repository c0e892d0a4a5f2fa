//! The one hash function of the wire format.

use crate::Period;
use crate::sha256_blocks::{LANE_COUNT, compute_hashes};
use arrayvec::ArrayVec;
use sha2::{Digest as _, Sha256};
use std::fmt;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// The first 20 bytes of SHA-256. Two of them fit in one SHA-256 block, which halves the cost of a Merkle node.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct Digest(pub [u8; Self::SIZE]);

impl Digest {
    pub const SIZE: usize = 20;
    /// Stands for a frame that is not part of a value.
    pub const ABSENT: Self = Self([0; Self::SIZE]);

    #[inline]
    pub fn compute(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        parts.iter().filter(|part| !part.is_empty()).for_each(|part| hasher.update(part));
        Self(*hasher.finalize().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// Sets `digests[i]` to the digest of `prefix` and the `i`-th of `bodies`, until either ends. Consecutive bodies of equal
    /// size are hashed together, several times faster than by [`Self::compute`].
    #[inline]
    pub fn compute_each<'a>(prefix: &[u8], bodies: impl IntoIterator<Item = &'a [u8]>, mut digests: &mut [Self]) {
        let mut group = ArrayVec::<&[u8], LANE_COUNT>::new();
        for body in bodies.into_iter().take(digests.len()) {
            if group.is_full() || group.first().is_some_and(|first| first.len() != body.len()) {
                Self::compute_group(prefix, &group, digests);
                digests = &mut digests[group.len()..];
                group.clear();
            }
            group.push(body);
        }
        Self::compute_group(prefix, &group, digests);
    }

    /// `bodies` are at most [`LANE_COUNT`], of equal size.
    fn compute_group(prefix: &[u8], bodies: &[&[u8]], digests: &mut [Self]) {
        #[cfg(target_arch = "x86_64")]
        if crate::sha256_lanes::try_compute_digests::<{ Self::SIZE }>(
            prefix,
            bodies,
            zerocopy::transmute_mut!(&mut digests[..bodies.len()]),
        ) {
            return;
        }
        match bodies {
            [] => {}
            [body] => digests[0] = Self::compute(&[prefix, body]),
            _ => {
                for (digest, hash) in digests[..bodies.len()].iter_mut().zip(compute_hashes(prefix, bodies)) {
                    digest.0.copy_from_slice(&hash.map(u32::to_be_bytes).as_flattened()[..Self::SIZE]);
                }
            }
        }
    }

    /// Identifies a frame, or returns [`Self::ABSENT`] for empty `readings`.
    pub fn compute_for_frame(period: Period, source: usize, readings: &[u8]) -> Self {
        if readings.is_empty() {
            return Self::ABSENT;
        }
        Self::compute(&[&period.to_le_bytes(), &[source as u8], readings])
    }

    /// As [`Self::compute_for_frame`] for each of `frames`, which must not be empty, through [`Self::compute_each`].
    #[inline]
    pub fn compute_for_frames<'a>(
        period: Period,
        source: usize,
        frames: impl Iterator<Item = &'a [u8]>,
        digests: &mut [Self],
    ) {
        let mut prefix = [source as u8; size_of::<Period>() + 1];
        prefix[..size_of::<Period>()].copy_from_slice(&period.to_le_bytes());
        Self::compute_each(&prefix, frames, digests);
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

    #[test]
    fn hashing_messages_together_gives_the_digests_of_the_library() {
        let bytes: Vec<u8> = (0..700_u32).flat_map(|index| Digest::compute(&[&index.to_le_bytes()]).0).collect();
        let sizes = (0..=260).flat_map(|body_size| [0, 1, 9, 64, 70].map(|prefix_size| (prefix_size, body_size)));
        for (case_index, (prefix_size, body_size)) in sizes.enumerate() {
            // Every count up to 2 groups and a half occurs, and the size changes after 23 bodies.
            let (prefix, body_count) = (&bytes[13_000..][..prefix_size], case_index % 41);
            let bodies = (0..body_count).map(|index| &bytes[300 * index..][..body_size + index / 23]);
            let mut expected: Vec<_> = bodies.clone().map(|body| Digest::compute(&[prefix, body])).collect();
            expected.push(Digest::ABSENT);
            let mut digests = vec![Digest::ABSENT; body_count + 1];
            Digest::compute_each(prefix, bodies, &mut digests);
            assert!(digests == expected, "prefix_size={prefix_size}, body_size={body_size}, body_count={body_count}");
        }
    }
}
