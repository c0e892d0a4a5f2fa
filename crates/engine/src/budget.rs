//! A rate limit that several workers can share without a lock.

use quorumloop_wire::Time;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// A token bucket, stored as the time at which it is full again. Concurrent spending may go uncounted.
pub struct Budget {
    /// Monotonic.
    full_at: AtomicI64,
    token_interval: Time,
    burst_interval: Time,
}

impl Budget {
    /// Allows `token_count` tokens per `interval`, and `burst_count` at once.
    pub fn new(token_count: usize, interval: Time, burst_count: usize) -> Self {
        let token_interval = (interval / token_count as Time).max(1);
        Self {
            full_at: AtomicI64::new(Time::MIN / 2),
            token_interval,
            burst_interval: token_interval * (burst_count as Time - 1),
        }
    }

    /// The monotonic time from which a token is available.
    #[inline]
    pub fn get_ready_time(&self) -> Time {
        self.full_at.load(Relaxed) - self.burst_interval
    }

    /// May overdraw the bucket.
    #[inline]
    pub fn spend_tokens(&self, token_count: usize, now: Time) {
        self.full_at.store(self.full_at.load(Relaxed).max(now) + token_count as Time * self.token_interval, Relaxed);
    }

    #[inline]
    pub fn try_spend_token(&self, now: Time) -> bool {
        let is_ready = now >= self.get_ready_time();
        if is_ready {
            self.spend_tokens(1, now);
        }
        is_ready
    }
}
