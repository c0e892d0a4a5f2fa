//! Values and their readings, in the same layout in memory and in messages.

use crate::settings::{ROW_SIZE, SOURCE_COUNT};
use quorumloop_wire::{Ballot, Digest, Period};
use zerocopy::little_endian::I64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub type FrameDigest = [u8; Digest::SIZE];
pub const ABSENT: FrameDigest = Digest::ABSENT.0;
/// The frames of one value. The bytes of an absent frame have no meaning.
pub type Row = [u8; ROW_SIZE];
/// The ballot of a `DECIDED`, which counts as a `COMMIT` of any ballot.
pub const DECIDED: Ballot = Ballot::MAX;

#[derive(Clone, Copy, Debug, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Value {
    pub period: I64,
    pub frames: [FrameDigest; SOURCE_COUNT],
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        are_bytes_equal(self.as_bytes(), other.as_bytes())
    }
}

impl Value {
    pub fn create_empty(period: Period) -> Self {
        Self { period: period.into(), frames: [ABSENT; _] }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Vote {
    pub ballot: I64,
    pub value: Value,
}

/// For a constant size, this compiles to a few instructions instead of a call to `memcmp`.
#[inline(always)]
pub fn are_bytes_equal(first: &[u8], second: &[u8]) -> bool {
    let ((first_words, first_tail), (second_words, second_tail)) = (first.as_chunks::<16>(), second.as_chunks::<16>());
    let pairs = first_words.iter().zip(second_words);
    let difference =
        pairs.fold(0, |bits, (first, second)| bits | u128::from_ne_bytes(*first) ^ u128::from_ne_bytes(*second));
    first.len() == second.len() && difference == 0 && first_tail == second_tail
}
