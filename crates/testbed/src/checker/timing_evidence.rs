//! Evidence that a hop or a step exceeded its bound. It explains a miss only if the nodes involved were correct.

use crate::report::MissCause;
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet};

/// Periods that a loop may miss after asynchrony has ended.
pub const ASYNCHRONY_PERIODS: Period = 24;

/// From the most specific to the least.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    NodeStall,
    Dropped,
    SlowStep,
    LateHop,
}

const CAUSES: [MissCause; 4] = [MissCause::NodeStall, MissCause::Dropped, MissCause::SlowStep, MissCause::LateHop];
/// Follows the replica indexes.
const NO_FAULTY_REPLICA: usize = REPLICA_COUNT;

/// For each kind of delay, bit `i` says that one occurred among the correct nodes if replica `i` is the faulty one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TimingEvidence([u8; CAUSES.len()]);

impl TimingEvidence {
    pub fn add_delay(&mut self, delay: Delay, involved: ReplicaSet) {
        self.0[delay as usize] |= ReplicaSet::ALL.to_bits() & !involved.to_bits() | 1 << NO_FAULTY_REPLICA;
    }

    /// Keeps the evidence that a hop exceeded the delay bound.
    pub fn remove_slow_steps(mut self) -> Self {
        self.0[Delay::SlowStep as usize] = 0;
        self
    }

    /// Returns a cause if there is one whichever of `suspects` is the faulty replica. All or none of the replicas as
    /// `suspects` means that no node is excluded.
    pub fn find_cause(self, suspects: ReplicaSet) -> Option<MissCause> {
        let is_open = suspects == ReplicaSet::ALL || suspects.is_empty();
        let required = if is_open { 1 << NO_FAULTY_REPLICA } else { suspects.to_bits() };
        let is_explained = self.0.iter().fold(0, |bits, kind| bits | kind) & required == required;
        self.0.iter().position(|kind| is_explained && kind & required != 0).map(|index| CAUSES[index])
    }
}

/// The evidence of the current period and the [`ASYNCHRONY_PERIODS`] before it.
#[derive(Default)]
pub struct EvidenceWindow([TimingEvidence; ASYNCHRONY_PERIODS as usize + 1]);

impl EvidenceWindow {
    /// Call once for each period, in order.
    pub fn push_period(&mut self, period: Period, evidence: TimingEvidence) -> TimingEvidence {
        self.0[period as usize % self.0.len()] = evidence;
        TimingEvidence(self.0.iter().fold(0, |bits, evidence| bits | u32::from_ne_bytes(evidence.0)).to_ne_bytes())
    }
}
