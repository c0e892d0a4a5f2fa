//! For how long a loop follows the [rules of an overload](crate::overload) after its late decisions.
//!
//! Those rules let a faulty replica make each slot decide an expired period, which keeps the overload active. The usual rules do not,
//! but they prolong a real overload. So a loop alternates between both, and the phase that follows a failure of the usual rules is
//! the long one: a faulty replica alone cannot reach it. See `journal/bounded-backlog.md`.

use crate::{EXEMPT_DECISION_COUNT, LONG_EXEMPT_DECISION_COUNT, STRICT_DECISION_COUNT};
use quorumloop_wire::Period;

const STRICT_END_COUNT: u8 = EXEMPT_DECISION_COUNT + STRICT_DECISION_COUNT;

#[derive(Clone, Default)]
pub struct LateStreak {
    /// The periods with a late decision in an overload, since the last one that all correct replicas joined in time.
    count: u8,
    /// The last of them. A replica that catches up decides many slots in it.
    last_period: Period,
}

impl LateStreak {
    /// True if the next late decision follows the usual rules.
    pub fn is_strict(&self) -> bool {
        (EXEMPT_DECISION_COUNT..STRICT_END_COUNT).contains(&self.count)
    }

    pub fn note_late_decision(&mut self, period: Period) {
        if std::mem::replace(&mut self.last_period, period) != period {
            self.count += 1;
        }
        if self.count == STRICT_END_COUNT + LONG_EXEMPT_DECISION_COUNT {
            self.count = EXEMPT_DECISION_COUNT;
        }
    }

    /// Call after a timely decision that a correct replica may not have joined. The strict phase has not failed, and begins again.
    pub fn note_timely_decision(&mut self) {
        self.count = self.count.min(EXEMPT_DECISION_COUNT);
    }
}
