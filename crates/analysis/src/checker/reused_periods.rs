//! Counts the misses of a loop whose replicas have begun a new timeline behind the former one.
//!
//! The actuator node signals misses until the reused numbers have passed. The check of the periods in order sees one outcome
//! per number, so it hides a miss unless the former timeline's outcome is not in the recording.

use super::statistics::Statistics;
use crate::report::MissCause;
use quorumloop_engine::Timing;
use quorumloop_wire::{Period, Time};
use std::ops::Range;

/// The correction of a starting clock, or an ordinary one, moves the timeline back by less than both of these.
const STEP_DURATION_MIN: Time = 500_000_000;
const STEP_PERIOD_COUNT_MIN: Period = 4;

#[derive(Default)]
pub struct ReusedPeriods {
    applied_period: Period,
    /// The highest period with an outcome.
    last_period: Period,
    /// The periods that the former timeline has used, and the present one has yet to pass.
    remaining_periods: Range<Period>,
    consecutive_miss_count: u64,
}

impl ReusedPeriods {
    pub fn note_application(&mut self, period: Period, statistics: &mut Statistics) {
        if period > self.applied_period {
            self.note_outcomes(period..period + 1, 0, statistics);
            self.applied_period = period;
        }
    }

    /// The check in order counts `ordered_count` of `periods`.
    pub fn note_misses(
        &mut self,
        periods: Range<Period>,
        ordered_count: u64,
        timing: Timing,
        statistics: &mut Statistics,
    ) {
        let step_min = timing.get_period(STEP_DURATION_MIN).max(STEP_PERIOD_COUNT_MIN);
        if self.remaining_periods.is_empty() && periods.start < self.applied_period.saturating_sub(step_min) {
            (self.remaining_periods, self.consecutive_miss_count) = (periods.start..self.last_period + 1, 0);
        }
        self.note_outcomes(periods, ordered_count, statistics);
    }

    fn note_outcomes(&mut self, periods: Range<Period>, ordered_count: u64, statistics: &mut Statistics) {
        self.last_period = self.last_period.max(periods.end - 1);
        if self.remaining_periods.is_empty() {
            return;
        }
        self.remaining_periods.start = periods.end;
        if let count @ 1.. = periods.end.min(self.remaining_periods.end).saturating_sub(periods.start) {
            if let hidden_count @ 1.. = (count as u64).saturating_sub(ordered_count) {
                statistics.reused_period_count += hidden_count;
                *statistics.miss_causes.entry(MissCause::FaultLimit).or_default() += hidden_count;
            }
            self.consecutive_miss_count += count as u64;
            statistics.consecutive_miss_max = statistics.consecutive_miss_max.max(self.consecutive_miss_count);
        }
    }
}
