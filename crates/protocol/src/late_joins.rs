//! The earliest period that a replica joins after a contested slot.
//!
//! If only 2 correct replicas join a period, a faulty one chooses when each decides, and so who joins the next. That
//! costs no further deadline if a replica joins only after a decision by 7Δ, which meets its own. But most later
//! decisions come from a stall or a slow hop, and skipping would double their cost. So a replica has a budget of *late
//! joins*, which is refilled only by a period that no correct replica skips. See `journal/late-decisions.md`.

use crate::{DECISION_HOP_COUNT, LATE_JOIN_COUNT_MAX, Timing};
use quorumloop_wire::{Period, Time};

#[derive(Clone, Default)]
pub struct LateJoinBudget {
    /// The periods with a late join, since the last one that all correct replicas joined in time.
    pub used_count: u8,
    /// The last of them. A replica that catches up decides many slots in it.
    last_used_period: Period,
}

impl LateJoinBudget {
    /// Call when a contested slot decides `decided_period`. Returns the earliest period of the next slot.
    /// `is_isolated`: the slot before was decided at least Δ before its deadline.
    pub fn note_decision(&mut self, timing: Timing, decided_period: Period, now: Time, is_isolated: bool) -> Period {
        let period = timing.get_period(now);
        let strict_period = period + 1 + Period::from(now > timing.get_hop_time(period, DECISION_HOP_COUNT));
        // Peers may decide up to Δ later, and must be able to join too. A single late decision is exempt from that.
        let joinable_period = period + 1 + Period::from(!timing.is_proposal_timely(period, now));
        let relaxed_period = if is_isolated { decided_period + 1 } else { joinable_period };
        if relaxed_period < strict_period && period != self.last_used_period {
            if self.used_count == LATE_JOIN_COUNT_MAX {
                return strict_period;
            }
            (self.used_count, self.last_used_period) = (self.used_count + 1, period);
        }
        relaxed_period
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In a period of 10Δ, a decision at 9Δ can miss the deadline although it leaves time to join the next period.
    #[test]
    fn decisions_after_seven_hops_skip_a_period_once_the_budget_is_used() {
        let timing = Timing::new(10, 1);
        for (hop_count, expected) in [(7, [1; 5]), (8, [1, 1, 1, 2, 2]), (9, [1, 1, 1, 2, 2])] {
            let mut late_join_budget = LateJoinBudget::default();
            let distances = [1, 2, 3, 4, 5].map(|period| {
                late_join_budget.note_decision(timing, period, timing.get_hop_time(period, hop_count), true) - period
            });
            assert_eq!(distances, expected, "hop_count={hop_count}");
        }
    }
}
