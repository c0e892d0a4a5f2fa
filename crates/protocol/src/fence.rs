//! The period below which a loop casts no vote, because it has forgotten its votes or has signed a `RESET`.

use crate::{Clock, Timing};
use quorumloop_wire::{Period, Time};

#[derive(Clone, Copy)]
pub struct Fence {
    /// The middle of a period on the monotonic clock. It moves with a clock step, because the clock may have been wrong.
    restart_at: Time,
    /// That of the last `RESET`. No clock step moves it, because the signature stays valid.
    reset_period: Period,
    /// This process has forgotten its votes in the slots whose previous period is below this. No clock step moves it.
    forgotten_period: Period,
}

fn convert_period(timing: Timing, period: Period, clock: Clock) -> Time {
    timing.get_tick(period) + timing.period_ns / 2 - clock.get_offset()
}

impl Fence {
    /// A process may have voted before it started, in any slot up to one that follows the next period.
    pub fn new(timing: Timing, clock: Clock) -> Self {
        let restart_at = convert_period(timing, timing.get_period(clock.now) + 2, clock);
        Self { restart_at, reset_period: 0, forgotten_period: 0 }
    }

    /// The loop forgets its votes while its last decided period is `head_period`.
    pub fn restart(&mut self, head_period: Period, timing: Timing, clock: Clock) {
        let has_voted = head_period >= self.get_restart_fence(timing, clock);
        let forgotten_period = if has_voted { head_period + 1 } else { self.forgotten_period };
        *self = Self { forgotten_period, ..Self::new(timing, clock) };
    }

    /// Raises the fence to that of a start at `clock`.
    pub fn renew(&mut self, timing: Timing, clock: Clock) {
        self.restart_at = self.restart_at.max(Self::new(timing, clock).restart_at);
    }

    /// The loop casts no vote in a slot whose previous period is below this.
    pub fn get_voting_fence(&self, timing: Timing, clock: Clock) -> Period {
        self.get_restart_fence(timing, clock).max(self.reset_period)
    }

    /// The loop may have forgotten votes in a slot whose previous period is below this.
    pub fn get_restart_fence(&self, timing: Timing, clock: Clock) -> Period {
        timing.get_period(self.restart_at + clock.get_offset()).max(self.forgotten_period)
    }

    pub fn raise_voting_fence(&mut self, period: Period) {
        self.reset_period = self.reset_period.max(period);
    }

    /// Keeps the fence's period across a negative `step` that leads to `clock`, but not above that of a start at `clock`.
    pub fn exclude_backward_step(&mut self, step: Time, timing: Timing, clock: Clock) {
        self.restart_at = (self.restart_at - step).min(Self::new(timing, clock).restart_at);
    }

    /// Keeps the fence's period across a forward step of the clock by `step`.
    pub fn exclude_step(&mut self, step: Time) {
        self.restart_at -= step;
    }
}
