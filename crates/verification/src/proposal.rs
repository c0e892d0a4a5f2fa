//! Values over a small alphabet of readings, so that random choices often collide and traces are short.

use quorumloop_wire::{Digest, Input, Period, Value, ValueDigest};
use std::fmt;

pub const SOURCE_COUNT: usize = 3;
pub const FRAME_SIZE: usize = 4;

/// Selects one of a few readings for a frame.
pub type Variant = u8;
pub const ABSENT: Variant = 0;
/// No source sends this variant.
pub const FORGED: Variant = 4;

pub fn get_readings(variant: Variant) -> &'static [u8] {
    static READINGS: [[u8; FRAME_SIZE]; FORGED as usize] = [[1; _], [2; _], [3; _], [4; _]];
    if variant == ABSENT { &[] } else { &READINGS[usize::from(variant) - 1] }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Proposal {
    pub period: Period,
    pub variants: [Variant; SOURCE_COUNT],
}

impl Proposal {
    pub fn from_input(input: &Input) -> Self {
        let variants = std::array::from_fn(|source| input.frames[source].first().copied().unwrap_or(ABSENT));
        Self { period: input.period, variants }
    }

    /// A digest that names no reading of the value's period becomes [`FORGED`].
    pub fn from_value(value: &Value) -> Self {
        let variants = std::array::from_fn(|source| {
            let compute_digest = |variant| Digest::compute_for_frame(value.period, source, get_readings(variant));
            (ABSENT..FORGED).find(|&variant| compute_digest(variant) == value.frames[source]).unwrap_or(FORGED)
        });
        Self { period: value.period, variants }
    }

    /// Returns `None` for the digest of no proposal, which only a faulty replica sends.
    pub fn find_by_digest(digest: &ValueDigest) -> Option<Self> {
        let count = usize::from(FORGED);
        let create_proposal = |number: usize| {
            let get_variant = |source: usize| 1 + (number / count.pow(source as u32) % count) as Variant;
            let variants = std::array::from_fn(|source| get_variant(source) * (digest.sources >> source & 1));
            Self { period: digest.period, variants }
        };
        (0..count.pow(SOURCE_COUNT as u32))
            .map(create_proposal)
            .find(|proposal| proposal.to_input().compute_digest() == *digest)
    }

    pub fn to_input(self) -> Input<'static> {
        let frames = std::array::from_fn(|source| get_readings(self.variants.get(source).copied().unwrap_or(ABSENT)));
        Input { period: self.period, frames }
    }

    pub fn to_value(self) -> Value {
        self.to_input().compute_value()
    }
}

impl fmt::Debug for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{:?}", self.period, self.variants)
    }
}
