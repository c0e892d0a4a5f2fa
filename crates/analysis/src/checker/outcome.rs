//! The result of a decided slot.

use super::votes::hash_output;
use quorumloop_engine::Decision;
use quorumloop_wire::{Period, SOURCE_COUNT_MAX};

/// What all correct replicas must have in common for a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub period: Period,
    pub frames: [u64; SOURCE_COUNT_MAX],
    pub output_hash: u64,
    pub state_hash: u64,
}

impl Outcome {
    #[inline]
    pub fn new(decision: &Decision) -> Self {
        let Decision { period, frames, setpoints, state_hash, .. } = *decision;
        Self { period, frames, output_hash: hash_output(setpoints), state_hash }
    }

    /// Names the first field in which `other` differs.
    pub fn name_difference(&self, other: &Self) -> &'static str {
        match self {
            _ if self.period != other.period => "period",
            _ if self.frames != other.frames => "input",
            _ if self.output_hash != other.output_hash => "output",
            _ => "state",
        }
    }
}
