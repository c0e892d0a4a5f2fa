//! Whether a worker has had much work lately. If not, its late loops wait for a peer or the network, and shedding load would not help.

use crate::constants::{BUSY_PERIODS, BUSY_SHARE_DIVISOR, SATURATED_IDLE_DIVISOR, SATURATED_PERIODS};
use quorumloop_wire::Time;

/// Times are monotonic.
#[derive(Default)]
pub struct WorkMeter {
    interval_ends_at: Time,
    duration: Time,
    busy_until: Time,
    saturated_until: Time,
}

impl WorkMeter {
    /// Call after urgent work of `duration`.
    #[inline]
    pub fn add_work(&mut self, duration: Time, now: Time, period_ns: Time) {
        if now >= self.interval_ends_at {
            (self.interval_ends_at, self.duration) = (now + period_ns, 0);
        }
        self.duration += duration;
        if self.duration > period_ns / BUSY_SHARE_DIVISOR {
            self.busy_until = now + BUSY_PERIODS * period_ns;
        }
        if self.duration > period_ns - period_ns / SATURATED_IDLE_DIVISOR {
            self.saturated_until = now + SATURATED_PERIODS * period_ns;
        }
    }

    #[inline]
    pub fn is_saturated(&self, now: Time) -> bool {
        now < self.saturated_until
    }

    #[inline]
    pub fn is_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_is_busy_for_a_while_after_over_a_quarter_of_one_period() {
        let mut meter = WorkMeter::default();
        [1000, 1500, 2000, 2500].into_iter().for_each(|now| meter.add_work(125, now, 1000));
        assert!(!meter.is_busy(2500));
        meter.add_work(1, 2600, 1000);
        let expires_at = 2600 + BUSY_PERIODS * 1000;
        assert_eq!([expires_at - 1, expires_at].map(|now| meter.is_busy(now)), [true, false]);
    }

    #[test]
    fn a_worker_is_saturated_briefly_after_over_seven_eighths_of_one_period() {
        let mut meter = WorkMeter::default();
        meter.add_work(875, 1000, 1000);
        assert!(!meter.is_saturated(1000));
        meter.add_work(1, 1900, 1000);
        let expires_at = 1900 + SATURATED_PERIODS * 1000;
        assert_eq!([expires_at - 1, expires_at].map(|now| meter.is_saturated(now)), [true, false]);
    }
}
