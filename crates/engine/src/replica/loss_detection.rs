//! Selects the loops that may send `FETCH` before their period has ended.
//!
//! Under load, every loop of a shard times out at once although nothing was lost, and the replies would cost more than
//! the period itself. Peers send in loop order and links rarely reorder. So only the last loops send `FETCH`, and the
//! others once a later loop has decided. See `journal/wasted-work.md`.

use super::loop_set::LoopSet;
use quorumloop_wire::Period;
use std::ops::Range;

/// So many of the last loops that have not missed a period do not wait for a later one.
const PROBE_LOOP_COUNT: usize = 4;
/// A contested slot is overtaken without any loss, and its reply repeats a whole ballot. With more than this many, the
/// replies would delay those ballots.
const CONTESTED_COUNT_MAX: u32 = 64;

pub struct FetchFilter {
    /// The indexes of the loops that no later one has overtaken.
    queued_loops: Range<usize>,
    excluded_loops: LoopSet,
}

impl FetchFilter {
    pub fn new(decided_periods: &[Period], contested_loops: LoopSet, period: Period) -> Self {
        let mut current_loops = (0..decided_periods.len()).filter(|&index| decided_periods[index] + 1 >= period);
        let end = current_loops.nth_back(PROBE_LOOP_COUNT - 1).unwrap_or(0);
        let is_within_limit = contested_loops.get_member_count() <= CONTESTED_COUNT_MAX;
        Self {
            queued_loops: count_overtaken_loops(decided_periods, period)..end,
            excluded_loops: if is_within_limit { LoopSet::EMPTY } else { contested_loops },
        }
    }

    #[inline]
    pub fn allows_fetch(&self, index: usize) -> bool {
        !self.queued_loops.contains(&index) && !self.excluded_loops.contains(index)
    }

    /// Returns the undecided loops that a later one has overtaken since [`Self::new`].
    pub fn find_released_loops(&self, decided_periods: &[Period], period: Period) -> impl Iterator<Item = usize> {
        let end = count_overtaken_loops(decided_periods, period).min(self.queued_loops.end);
        (self.queued_loops.start..end).filter(move |&index| decided_periods[index] + 1 == period)
    }
}

fn count_overtaken_loops(decided_periods: &[Period], period: Period) -> usize {
    decided_periods.iter().rposition(|&decided| decided >= period).unwrap_or(0)
}
