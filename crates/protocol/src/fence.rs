//! The period below which a loop casts no vote, because it has forgotten its votes or has signed a `RESET`.

use crate::{Clock, Timing};
use quorumloop_wire::{Period, Time};

/// Each is the middle of a period on the monotonic clock, so that it moves with every clock step.
#[derive(Clone, Copy)]
pub struct Fence {
    voting_at: Time,
    /// A `RESET` does not raise this one.
    restart_at: Time,
}

fn convert_period(timing: Timing, period: Period, clock: Clock) -> Time {
    timing.get_tick(period) + timing.period_ns / 2 - clock.get_offset()
}

impl Fence {
    /// A process may have voted before it started, in any slot up to one that follows the next period.
    pub fn new(timing: Timing, clock: Clock) -> Self {
        let time = convert_period(timing, timing.get_period(clock.now) + 2, clock);
        Self { voting_at: time, restart_at: time }
    }

    /// Raises both fences to those of a start at `clock`.
    pub fn renew(&mut self, timing: Timing, clock: Clock) {
        let renewed = Self::new(timing, clock);
        *self = Self {
            voting_at: self.voting_at.max(renewed.voting_at),
            restart_at: self.restart_at.max(renewed.restart_at),
        };
    }

    /// The loop casts no vote in a slot whose previous period is below this.
    pub fn get_voting_fence(&self, timing: Timing, clock: Clock) -> Period {
        timing.get_period(self.voting_at + clock.get_offset())
    }

    /// The loop may have forgotten votes in a slot whose previous period is below this.
    pub fn get_restart_fence(&self, timing: Timing, clock: Clock) -> Period {
        timing.get_period(self.restart_at + clock.get_offset())
    }

    pub fn raise_voting_fence(&mut self, timing: Timing, period: Period, clock: Clock) {
        self.voting_at = self.voting_at.max(convert_period(timing, period, clock));
    }

    /// Keeps the periods of both fences across a forward step of the clock by `step`.
    pub fn exclude_step(&mut self, step: Time) {
        *self = Self { voting_at: self.voting_at - step, restart_at: self.restart_at - step };
    }
}
