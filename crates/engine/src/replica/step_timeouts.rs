//! Bounds the time that steps which never return take from the other loops. `journal/failing-steps.md` has the reasons.
//!
//! A timeout is no result: the replica restarts that loop, as if it had crashed. So timeouts may differ between replicas.

use crate::constants::{STEP_RESTRICTION_PERIODS, STEP_TIMEOUT_PERIODS, TIMEOUT_BURST_PERIODS};
use quorumloop_wire::Time;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// The timeouts of one node. Times are monotonic.
pub struct StepTimeouts {
    period_ns: Time,
    /// Replaces both the long and the short timeout.
    configured_timeout: Option<Time>,
    burst_ends_at: AtomicI64,
    next_retry_at: AtomicI64,
}

impl StepTimeouts {
    pub fn new(period_ns: Time, configured_timeout: Option<Time>) -> Self {
        Self { period_ns, configured_timeout, burst_ends_at: Time::MIN.into(), next_retry_at: Time::MIN.into() }
    }

    /// Returns the timeout of a step that usually takes `duration`, whose loop is restricted until `restricted_until`.
    #[inline]
    pub fn get_timeout(&self, duration: Time, restricted_until: Time, now: Time) -> Time {
        match now < restricted_until.max(self.burst_ends_at.load(Relaxed)) {
            true => self.get_short_timeout(duration),
            false => self.configured_timeout.unwrap_or(STEP_TIMEOUT_PERIODS * self.period_ns),
        }
    }

    /// It exceeds the budget of `check-controller`, and fits into the idle part of a period.
    pub fn get_short_timeout(&self, duration: Time) -> Time {
        let timeout = (2 * duration).clamp(self.period_ns / 3, STEP_TIMEOUT_PERIODS * self.period_ns);
        self.configured_timeout.unwrap_or(timeout)
    }

    /// Notes a timeout of a loop that was restricted until `restricted_until`. Returns the new end of its restriction.
    #[cold]
    pub fn note_timeout(&self, restricted_until: Time, now: Time) -> Time {
        if now >= restricted_until {
            self.burst_ends_at.store(now + TIMEOUT_BURST_PERIODS * self.period_ns, Relaxed);
        }
        now + STEP_RESTRICTION_PERIODS * self.period_ns
    }

    /// Returns true if a loop whose last step timed out may execute one now. Such steps get at most half of one worker.
    pub fn try_start_retry(&self, duration: Time, now: Time) -> bool {
        let advance = |retry_at| (now >= retry_at).then_some(now + 3 * self.get_short_timeout(duration));
        self.next_retry_at.fetch_update(Relaxed, Relaxed, advance).is_ok()
    }
}
