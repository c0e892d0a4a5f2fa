//! Paces the replies to one peer's `FETCH`es by the speed of this host's link, which they share with all votes.
//!
//! Replies leave in *bursts*. The next begins once the last has left the host, so a vote waits for at most one. A burst grows
//! while it leaves within a quarter of Δ. All lanes share the pacer of a peer. Times are monotonic.

use crate::Host;
use crate::budget::Budget;
use crate::constants::{COPY_PERIODS, LOCK_RETRY_DELAY};
use quorumloop_protocol::{CHECKPOINT_PERIODS, Clock, Settings, TRANSFER_COUNT_MAX, Timing};
use quorumloop_wire::{CHECKPOINT_PART_SIZE, Certificate, NodeId, REPLICA_COUNT, ShardId, Time};
use spin::mutex::SpinMutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// Sizes are in bytes of certificates and readings.
#[derive(Default)]
struct Burst {
    size_max: usize,
    size: usize,
    /// The shard and the time of the last reply.
    shard: ShardId,
    sent_at: Time,
    /// For how long after `sent_at` the link has been seen with unsent datagrams.
    queued_duration: Time,
    /// The least time that a burst has taken to leave. It includes the delay with which the network card reports that.
    base_duration: Time,
}

pub struct ReplyPacer {
    peer: NodeId,
    timing: Timing,
    size_min: usize,
    /// In parts of certificates; `None` for small states. See [`COPY_PERIODS`].
    copy_budget: Option<Budget>,
    burst: SpinMutex<Burst>,
    ready_at: AtomicI64,
    /// Until then one worker may have replies that it has not sent, which no socket shows.
    claimed_until: AtomicI64,
}

impl ReplyPacer {
    /// `loop_count` counts the loops of all shards of this node.
    pub fn new(peer: NodeId, settings: &Settings, loop_count: usize) -> Self {
        let [ready_at, claimed_until] = [Time::MIN; 2].map(AtomicI64::new);
        let (timing, readings_size) = (settings.timing, settings.frame_layout.get_total_size());
        // The link must carry the frames of one period within Δ in any case.
        let size_min = (loop_count * readings_size).max(CHECKPOINT_PART_SIZE);
        let loop_size = Certificate::get_size_max(settings.state_size) + 2 * COPY_PERIODS as usize * readings_size;
        let part_count = (loop_count.max(TRANSFER_COUNT_MAX) * loop_size).div_ceil(CHECKPOINT_PART_SIZE);
        let copy_budget = (settings.state_size > CHECKPOINT_PART_SIZE)
            .then(|| Budget::new(part_count, COPY_PERIODS * timing.period_ns, 2 * part_count));
        Self { peer, timing, size_min, copy_budget, burst: SpinMutex::default(), ready_at, claimed_until }
    }

    /// The time at which to call [`Self::claim_allowance`].
    pub fn get_ready_time(&self, now: Time) -> Time {
        if now < self.claimed_until.load(Relaxed) { now + LOCK_RETRY_DELAY } else { self.ready_at.load(Relaxed) }
    }

    /// Returns the monotonic time at which the copy budget was last refilled. All replicas refill it at once, because a
    /// certificate counts only if two of them offer it within a few periods.
    fn get_refill_time(&self, clock: Clock) -> Time {
        clock.monotonic - clock.now.rem_euclid(COPY_PERIODS * self.timing.period_ns)
    }

    pub fn allows_certificates(&self, clock: Clock) -> bool {
        self.copy_budget.as_ref().is_none_or(|budget| self.get_refill_time(clock) >= budget.get_ready_time())
    }

    /// Returns the bytes that the caller may send. Unless that is 0, it must then call [`Self::release_allowance`].
    pub fn claim_allowance(&self, now: Time, host: &mut dyn Host) -> usize {
        let Timing { period_ns, delay_bound_ns, .. } = self.timing;
        let is_ready = || now >= self.get_ready_time(now);
        let Some(mut burst) = is_ready().then(|| self.burst.try_lock()).flatten().filter(|_| is_ready()) else {
            return 0;
        };
        let (elapsed, is_full) = (now - burst.sent_at, burst.size >= burst.size_max.max(1));
        if is_full && host.has_unsent_datagrams(burst.shard, self.peer) {
            burst.queued_duration = elapsed;
            self.ready_at.store(now + (elapsed / 4).min(delay_bound_ns).max(LOCK_RETRY_DELAY), Relaxed);
            return 0;
        }
        if burst.size_max == 0 || elapsed > CHECKPOINT_PERIODS * period_ns {
            *burst = Burst { size_max: self.size_min, sent_at: now, base_duration: delay_bound_ns, ..Burst::default() };
        } else if is_full {
            // All three peers reply, and their bursts must not queue up at the requester's link.
            let ready_at = burst.sent_at + (REPLICA_COUNT as Time * burst.queued_duration).min(period_ns);
            self.resize_burst(&mut burst, elapsed);
            if now < ready_at {
                self.ready_at.store(ready_at, Relaxed);
                return 0;
            }
        } else if elapsed > period_ns {
            burst.size = 0;
        }
        self.claimed_until.store(now + delay_bound_ns, Relaxed);
        burst.size_max - burst.size
    }

    /// Begins the next burst. The last has left between its `queued_duration` and `elapsed` after it was sent.
    fn resize_burst(&self, burst: &mut Burst, elapsed: Time) {
        burst.base_duration = burst.base_duration.min(elapsed);
        if burst.queued_duration > burst.base_duration + self.timing.delay_bound_ns / 2 {
            burst.size_max = (burst.size_max / 2).max(self.size_min);
        } else if elapsed <= burst.base_duration + self.timing.delay_bound_ns / 4 {
            // Doubling would overshoot behind a traffic shaper, which passes the first bursts without delay.
            burst.size_max += CHECKPOINT_PART_SIZE;
        }
        (burst.size, burst.queued_duration) = (0, 0);
    }

    /// Call after sending `size` bytes of the allowance on the link of `shard`.
    pub fn release_allowance(&self, shard: ShardId, size: usize, clock: Clock) {
        // The holder of the lock may have stalled. One reply that goes uncounted costs less than waiting for it.
        if size > 0
            && let Some(mut burst) = self.burst.try_lock()
        {
            (burst.size, burst.shard, burst.sent_at) = (burst.size + size, shard, clock.monotonic);
        }
        if let Some(budget) = self.copy_budget.as_ref().filter(|_| self.allows_certificates(clock)) {
            budget.spend_tokens(size / CHECKPOINT_PART_SIZE, self.get_refill_time(clock));
        }
        self.claimed_until.store(Time::MIN, Relaxed);
    }
}
