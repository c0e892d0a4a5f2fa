//! A shard's *timeline*: the time that defines its periods. It equals the wall clock until a clock steps.
//!
//! An actuator node owns its timeline, and moves it back only if nothing follows it. Replicas and sensor nodes follow it by adding whole
//! periods to their wall clocks. So the wall clock supplies the phase of the tick, to microseconds, and messages supply
//! only the period number, which tolerates their delay. An *offset* here is a time minus the local monotonic clock.

mod fence_guard;
mod follower;
mod owner;

pub use fence_guard::FenceGuard;
pub use follower::{FollowerKind, TimelineFollower};
pub use owner::TimelineOwner;

use crate::{CHECKPOINT_AGE_MAX, CHECKPOINT_PERIODS, Timing};
use quorumloop_wire::{Period, Time};

/// Returns a time that the timeline had not reached when a process stopped whose disk holds `saved_period`.
fn get_unused_time(timing: Timing, saved_period: Period) -> Time {
    timing.get_tick(saved_period + CHECKPOINT_PERIODS) + CHECKPOINT_AGE_MAX
}

/// How far a follower may be behind the timeline before it adds a period. It is at least 2Δ.
pub fn get_lag_tolerance(timing: Timing) -> Time {
    timing.period_ns / 4
}

/// Returns the fewest whole periods, as a time, that take a clock from `lag` behind to within the tolerance.
fn compute_shift(timing: Timing, lag: Time) -> Time {
    -(get_lag_tolerance(timing) - lag).div_euclid(timing.period_ns) * timing.period_ns
}

impl Timing {
    /// Returns the whole number of periods that is nearest to `duration`.
    #[inline]
    pub fn round_to_periods(&self, duration: Time) -> Period {
        self.get_period(duration.saturating_add(self.period_ns / 2))
    }
}
