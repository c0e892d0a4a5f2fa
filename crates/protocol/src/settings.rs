//! The timing and the settings that all replicas of a loop share.

use crate::{FrameLayout, SENSOR_DELAY_LOOP_COUNTS};
use quorumloop_wire::{Period, Time, WEAK_QUORUM_SIZE};

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clock {
    /// The shared clock, which defines periods and may step.
    pub now: Time,
    pub monotonic: Time,
}

impl Clock {
    /// Changes only when the shared clock steps.
    pub fn get_offset(&self) -> Time {
        self.now - self.monotonic
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Timing {
    pub period_ns: Time,
    /// Δ: the bound on one hop, including clock offset and processing. At most an eighth of the period.
    pub delay_bound_ns: Time,
    /// The time after the tick by which sensors have sent their frames. It postpones every timer, but not the deadline.
    pub sensor_delay_ns: Time,
}

impl Timing {
    /// Returns the timing without a sensor delay.
    pub const fn new(period_ns: Time, delay_bound_ns: Time) -> Self {
        Self { period_ns, delay_bound_ns, sensor_delay_ns: 0 }
    }

    /// Returns what the period leaves beside the 8 hops of a recovered decision. It is negative if they do not fit.
    pub fn get_sensor_delay_max(&self) -> Time {
        self.period_ns - 8 * self.delay_bound_ns
    }

    /// Returns whole microseconds for a sensor node with `loop_count` loops. A frame that is sent too late costs a
    /// recovery ballot; see `journal/slow-hosts.md`. The step keeps a quarter of the slack, and most of a long period.
    pub fn compute_default_sensor_delay(&self, loop_count: usize) -> Time {
        let [low, high] = SENSOR_DELAY_LOOP_COUNTS;
        let delay_max_us = self.limit_default_sensor_delay(self.get_sensor_delay_max() * 3 / 4) / 1000;
        delay_max_us * (loop_count.clamp(low, high) - low) as Time / (high - low) as Time * 1000
    }

    /// Rounds `delay` down to whole microseconds, and to a fifth of the period.
    pub fn limit_default_sensor_delay(&self, delay: Time) -> Time {
        delay.clamp(0, self.period_ns / 5) / 1000 * 1000
    }

    #[inline]
    pub fn get_period(&self, time: Time) -> Period {
        time.div_euclid(self.period_ns)
    }

    /// Saturates well below overflow, because `period` may come from a peer.
    #[inline]
    pub fn get_tick(&self, period: Period) -> Time {
        period.saturating_mul(self.period_ns).min(1 << 62)
    }

    /// Returns `T(period) + hop_count * Δ`, plus the sensor delay if `hop_count` is positive: the first hop is that of
    /// the frames. A negative `hop_count` counts back from the previous period's deadline.
    #[inline]
    pub fn get_hop_time(&self, period: Period, hop_count: i64) -> Time {
        let sensor_delay = if hop_count > 0 { self.sensor_delay_ns } else { 0 };
        self.get_tick(period) + sensor_delay + hop_count * self.delay_bound_ns
    }

    /// A proposal in the last Δ of `period` could reach peers after they have proposed the next one.
    #[inline]
    pub fn is_proposal_timely(&self, period: Period, now: Time) -> bool {
        now <= self.get_hop_time(period + 1, -1)
    }

    /// True if an observation that is sent at `now` may reach the peers after the ballot of `period` is due.
    #[inline]
    pub fn is_observation_late(&self, period: Period, now: Time) -> bool {
        now >= self.get_hop_time(period, 2)
    }

    /// Returns the first boundary after `now`: a tick, or a time that is a multiple of Δ before or after the end of its
    /// period's sensor delay. Every timer expires at one.
    pub fn get_next_boundary(&self, now: Time) -> Time {
        let period = self.get_period(now);
        let elapsed = (now - self.get_tick(period) - self.sensor_delay_ns).rem_euclid(self.delay_bound_ns);
        (now - elapsed + self.delay_bound_ns).min(self.get_tick(period + 1))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum ExecutionMode {
    /// Execute plausible values during agreement.
    #[default]
    Eager,
    /// Decide, then execute. A baseline.
    Sequential,
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub timing: Timing,
    /// The replicas whose votes an actuator expects: 4, or 1 for a baseline that runs no replica of this crate.
    pub replica_count: usize,
    pub mode: ExecutionMode,
    /// Executions per slot before the decision.
    pub candidate_limit: usize,
    /// Replicas also sign the eager result of their ballot 0 `COMMIT`, and the actuator applies on 3 such votes. That
    /// saves one hop for one more signature per replica and one more verification, so it pays where hops are slow. It
    /// is off by default; see `journal/early-votes.md`.
    pub early_votes: bool,
    pub frame_layout: FrameLayout,
    pub state_size: usize,
    pub setpoint_count: usize,
}

impl Settings {
    /// The number of matching final votes on which an actuator applies.
    pub fn get_vote_quorum(&self) -> usize {
        WEAK_QUORUM_SIZE.min(self.replica_count)
    }
}
