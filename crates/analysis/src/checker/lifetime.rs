//! The periods in which a loop that a change adds or removes has deadlines.

use super::recovery::RECOVERY_PERIODS_MAX;
use super::statistics::Statistics;
use quorumloop_wire::{LoopId, Period};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// No actuator node has the loop yet, or a node has removed it.
    Absent,
    /// The loop is new, and has had no setpoint yet.
    Starting,
    Running,
}

#[derive(Clone, Debug)]
pub struct Lifetime {
    /// From the period in which an actuator node got the loop to that in which the first node removed it.
    pub periods: Range<Period>,
    /// The generation that added the loop, until its first application.
    starting_generation: Option<u32>,
    /// The checked periods that count as neither applied, missed nor unrecorded.
    pub uncounted_period_count: u64,
}

impl Lifetime {
    /// A loop that `is_masked` was removed before the recording.
    pub fn new(adding_generation: Option<u32>, is_masked: bool) -> Self {
        let start = if adding_generation.is_some() { Period::MAX } else { Period::MIN };
        let end = if is_masked { Period::MIN } else { Period::MAX };
        Self { periods: start..end, starting_generation: adding_generation, uncounted_period_count: 0 }
    }

    /// Returns the phase in `period`. Call it once for each period, in order.
    #[inline]
    pub fn follow_application(&mut self, period: Period, is_applied: bool, statistics: &mut Statistics) -> Phase {
        match self.starting_generation {
            _ if !self.periods.contains(&period) => Phase::Absent,
            Some(generation) if is_applied => {
                statistics.note_start(generation, period);
                self.starting_generation = None;
                Phase::Running
            }
            Some(_) => Phase::Starting,
            None => Phase::Running,
        }
    }

    /// A start that takes longer than a recovery may counts as missed from then on, whatever its cause.
    pub fn is_start_overdue(&self, period: Period) -> bool {
        period >= self.periods.start.saturating_add(RECOVERY_PERIODS_MAX)
    }

    pub fn leave_out_period(&mut self, loop_id: LoopId, period: Period, statistics: &mut Statistics) {
        self.uncounted_period_count += 1;
        if statistics.probe.loop_id == Some(loop_id) {
            statistics.probe.uncounted_period = Some(period);
        }
    }

    /// Returns those of `periods`, which are not checked, that count as unrecorded.
    pub fn skip_periods(&mut self, periods: &Range<Period>) -> Range<Period> {
        let start = self.periods.start.clamp(periods.start, periods.end);
        let end = self.periods.end.clamp(start, periods.end);
        self.uncounted_period_count += (periods.end - periods.start - (end - start)) as u64;
        start..end
    }
}
