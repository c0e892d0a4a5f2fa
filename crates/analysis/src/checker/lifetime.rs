//! The periods in which a loop that a change adds or removes has deadlines.

use super::recovery::{Phase, RECOVERY_PERIODS_MAX};
use super::statistics::Statistics;
use quorumloop_wire::Period;
use std::ops::Range;

#[derive(Clone, Debug)]
pub struct Lifetime {
    /// From the period in which an actuator node got the loop to that in which the first node removed it.
    pub periods: Range<Period>,
    /// The generation that added the loop, until its first application.
    starting_generation: Option<u32>,
    /// The period of that application.
    started_period: Option<Period>,
}

impl Lifetime {
    /// A loop that `is_masked` was removed before the recording.
    pub fn new(adding_generation: Option<u32>, is_masked: bool) -> Self {
        let start = if adding_generation.is_some() { Period::MAX } else { Period::MIN };
        let end = if is_masked { Period::MIN } else { Period::MAX };
        Self { periods: start..end, starting_generation: adding_generation, started_period: None }
    }

    /// Returns the phase in `period`. Call it once for each period, in order.
    #[inline]
    pub fn follow_application(&mut self, period: Period, is_applied: bool, statistics: &mut Statistics) -> Phase {
        match self.starting_generation {
            _ if !self.periods.contains(&period) => Phase::Absent,
            Some(generation) if is_applied => {
                statistics.note_start(generation, period);
                (self.starting_generation, self.started_period) = (None, Some(period));
                Phase::Running
            }
            Some(_) => Phase::Starting,
            None => Phase::Running,
        }
    }

    /// Returns those of `periods` that count as applied, missed or unrecorded. A start that takes longer than a recovery may
    /// counts as missed from then on, whatever its cause.
    #[inline]
    pub fn select_counted_periods(&self, periods: &Range<Period>) -> Range<Period> {
        let overdue_period = self.periods.start.saturating_add(RECOVERY_PERIODS_MAX);
        let start = overdue_period.min(self.started_period.unwrap_or(Period::MAX)).clamp(periods.start, periods.end);
        start..self.periods.end.clamp(start, periods.end)
    }

    pub fn count_uncounted_periods(&self, periods: &Range<Period>) -> u64 {
        let counted = self.select_counted_periods(periods);
        (periods.end - periods.start - (counted.end - counted.start)) as u64
    }
}
