//! Tells a lost vote from one that is only queued, before the period has ended.
//!
//! Under load, every loop of a shard times out at once although nothing was lost, and the replies to their `FETCH`es
//! cost more than the period itself. Peers send in loop order and links rarely reorder. So only the last loops ask, and
//! the others once a later loop has decided. See `journal/wasted-work.md`.

use quorumloop_wire::Period;
use std::ops::Range;

/// The last loops of a shard, which may always ask. With several, one that is stalled does not block the others.
const PROBE_LOOP_COUNT: usize = 4;

/// Returns the indexes of the loops for which nothing shows yet that a vote of `period` was lost.
pub fn find_queued_loops(decided_periods: &[Period], period: Period) -> Range<usize> {
    let end = decided_periods.len().saturating_sub(PROBE_LOOP_COUNT);
    let start = decided_periods.iter().rposition(|&decided| decided >= period).map_or(0, |index| index + 1);
    start.min(end)..end
}
