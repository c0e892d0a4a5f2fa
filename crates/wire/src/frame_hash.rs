//! The 64-bit names of a frame in recordings. They detect faults, not forgery, and are 0 for an absent frame.

use crate::{Digest, Period};

/// The name in the record of an executed slot.
#[inline]
pub fn hash_frame(period: Period, source: usize, readings: &[u8]) -> u64 {
    let seed = (period as u64) << 3 | source as u64;
    if readings.is_empty() { 0 } else { xxhash_rust::xxh3::xxh3_64_with_seed(readings, seed).max(1) }
}

/// The first 8 bytes of a digest. Printed as 16 hexadecimal digits, they are a prefix of the digest.
pub fn truncate_digest(digest: &Digest) -> u64 {
    u64::from_be_bytes(*digest.0.first_chunk().expect("a digest has 20 bytes"))
}

/// The name in an export, in the record of a carried slot, and in all records of recordings up to version 3.
pub fn truncate_frame_digest(period: Period, source: usize, readings: &[u8]) -> u64 {
    truncate_digest(&Digest::compute_for_frame(period, source, readings))
}
