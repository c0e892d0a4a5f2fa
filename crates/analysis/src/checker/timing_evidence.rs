//! Evidence that a hop or a step exceeded its bound. It explains a miss only if the nodes involved were correct.

use crate::report::MissCause;
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet};

/// Periods that a loop may miss after asynchrony has ended.
pub const ASYNCHRONY_PERIODS: Period = 24;
/// That allowance ends after this many periods in a row without a delay, in which the loop was served by all correct replicas.
const RECOVERED_PERIODS: Period = 4;

/// From the most specific to the least.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    NodeStall,
    Dropped,
    SlowStep,
    /// A step that fits its time waits for a worker.
    Overload,
    LateHop,
    /// The work of its two nodes has made a hop late.
    BusyHop,
}

const CAUSES: [MissCause; 6] = [
    MissCause::NodeStall,
    MissCause::Dropped,
    MissCause::SlowStep,
    MissCause::Overload,
    MissCause::LateHop,
    MissCause::Overload,
];
/// Follows the replica indexes.
const NO_FAULTY_REPLICA: usize = REPLICA_COUNT;

/// For each kind of delay, bit `i` of its byte says that one occurred among the correct nodes if replica `i` is the faulty one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TimingEvidence(u64);

impl TimingEvidence {
    pub fn add_delay(&mut self, delay: Delay, involved: ReplicaSet) {
        let bits = ReplicaSet::ALL.to_bits() & !involved.to_bits() | 1 << NO_FAULTY_REPLICA;
        self.0 |= u64::from(bits) << (8 * delay as usize);
    }

    pub fn unite_evidence(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Keeps the evidence that a hop exceeded the delay bound.
    pub fn remove_slow_steps(self) -> Self {
        self.remove_delay(Delay::SlowStep).remove_delay(Delay::Overload)
    }

    pub fn select_delay(self, delay: Delay) -> Self {
        Self(self.0 & 0xff << (8 * delay as usize))
    }

    pub fn remove_delay(self, delay: Delay) -> Self {
        Self(self.0 ^ self.select_delay(delay).0)
    }

    /// To a loop whose own step fits, the slow steps of others are an overload.
    pub fn convert_slow_steps(self) -> Self {
        let bits = self.select_delay(Delay::SlowStep).0 >> (8 * Delay::SlowStep as usize);
        Self(self.remove_delay(Delay::SlowStep).0 | bits << (8 * Delay::Overload as usize))
    }

    /// Returns a cause if there is one whichever of `suspects` is the faulty replica. All or none of the replicas as
    /// `suspects` means that no node is excluded.
    #[inline]
    pub fn find_cause(self, suspects: ReplicaSet) -> Option<MissCause> {
        let kinds = (self.0 != 0).then(|| self.0.to_le_bytes())?;
        let is_open = suspects == ReplicaSet::ALL || suspects.is_empty();
        let required = if is_open { 1 << NO_FAULTY_REPLICA } else { suspects.to_bits() };
        let is_explained = kinds.iter().fold(0, |bits, kind| bits | kind) & required == required;
        kinds.iter().position(|kind| is_explained && kind & required != 0).map(|index| CAUSES[index])
    }
}

/// One loop's evidence of the last [`ASYNCHRONY_PERIODS`].
#[derive(Default)]
pub struct EvidenceWindow {
    periods: [TimingEvidence; ASYNCHRONY_PERIODS as usize],
    /// From this period on, all of `periods` are empty.
    empty_from: Period,
    /// The last period with a delay, a miss, or a correct replica without an output.
    disturbed_period: Period,
}

impl EvidenceWindow {
    /// Returns the evidence of `period`, which is `current`, united with that of the window before it.
    #[inline]
    pub fn unite_evidence(&self, period: Period, current: TimingEvidence) -> TimingEvidence {
        let earlier = if period < self.empty_from { &self.periods[..] } else { &[] };
        earlier.iter().copied().fold(current, TimingEvidence::unite_evidence)
    }

    /// Call after [`Self::push_period`]. `is_complete` tells that `period` was applied, and that each correct replica had its output.
    #[inline]
    pub fn note_service(&mut self, period: Period, is_complete: bool) {
        if !is_complete {
            self.disturbed_period = period;
        } else if period < self.empty_from && period >= self.disturbed_period + RECOVERED_PERIODS {
            *self = Self::default();
        }
    }

    /// Call once for each period, in order. Delays that the replica which is faulty in `period` accounts for are not
    /// kept, so they explain no miss after its repair.
    #[inline]
    pub fn push_period(&mut self, period: Period, evidence: TimingEvidence, suspects: ReplicaSet) {
        let is_kept = evidence != TimingEvidence::default() && evidence.find_cause(suspects).is_some();
        if is_kept {
            self.empty_from = period + ASYNCHRONY_PERIODS + 1;
            self.disturbed_period = period;
        }
        if period < self.empty_from {
            self.periods[period as usize % self.periods.len()] =
                if is_kept { evidence } else { TimingEvidence::default() };
        }
    }
}
