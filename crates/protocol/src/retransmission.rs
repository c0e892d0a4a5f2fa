//! When to ask peers for missing messages, and which of their requests to answer.

use crate::{Clock, Timing};
use quorumloop_wire::{CheckpointId, Period, REPLICA_COUNT, Time};

/// Without backoff, the replies would keep the queues full after an overload has ended.
const FETCH_INTERVAL_PERIODS_MAX: Period = 4;

#[derive(Clone, Copy)]
pub struct Request {
    /// The requester's open slot.
    pub open_slot: CheckpointId,
    /// The requester's newest certified checkpoint.
    pub certified: CheckpointId,
}

/// Intervals are measured on the monotonic clock.
#[derive(Clone)]
pub struct Retransmission {
    timing: Timing,
    fetch_at: Time,
    fetch_interval: Time,
    /// Per peer: the newest unanswered request.
    requests: [Option<Request>; REPLICA_COUNT],
    /// Per peer: requests before this time are ignored.
    accept_at: [Time; REPLICA_COUNT],
}

impl Retransmission {
    pub fn new(timing: Timing) -> Self {
        let fetch_interval = 2 * timing.delay_bound_ns;
        Self { timing, fetch_at: Time::MIN, fetch_interval, requests: [None; _], accept_at: [Time::MIN; _] }
    }

    /// Only a timely decision shows that the network has recovered. A late one shows that messages still arrive, and
    /// replies would only delay a replica that is working through its backlog.
    #[inline]
    pub fn note_decision(&mut self, period: Period, clock: Clock) {
        if clock.now <= self.timing.get_hop_time(period, 4) {
            self.reset_backoff();
        } else {
            self.note_vote(clock);
        }
    }

    #[inline]
    pub fn reset_backoff(&mut self) {
        (self.fetch_at, self.fetch_interval) = (Time::MIN, 2 * self.timing.delay_bound_ns);
    }

    /// While this replica still casts votes, nothing that it needs has been lost. Under load, a `FETCH` for a slot
    /// that is merely slow would only add load. Nodes that need a sensor delay take about as long for a round.
    #[inline]
    pub fn note_vote(&mut self, clock: Clock) {
        let delay = 3 * self.timing.delay_bound_ns / 2 + self.timing.sensor_delay_ns;
        self.fetch_at = self.fetch_at.max(clock.monotonic + delay);
    }

    /// The time on the shared clock from which a `FETCH` is due.
    #[inline]
    pub fn get_fetch_time(&self, head_period: Period, clock: Clock) -> Time {
        // The wake time is rounded up to a multiple of Δ. Half of Δ keeps jitter from moving it to the next one.
        let offset = clock.get_offset() - self.timing.delay_bound_ns / 2;
        self.timing.get_hop_time(head_period + 1, 2).max(self.fetch_at.saturating_add(offset))
    }

    /// Returns true if a `FETCH` must be sent now.
    #[inline]
    pub fn start_fetch(&mut self, head_period: Period, clock: Clock) -> bool {
        let is_due = clock.now >= self.get_fetch_time(head_period, clock);
        if is_due {
            self.fetch_at = clock.monotonic + self.fetch_interval;
            self.fetch_interval = (2 * self.fetch_interval).min(FETCH_INTERVAL_PERIODS_MAX * self.timing.period_ns);
        }
        is_due
    }

    pub fn store_request(&mut self, peer: usize, request: Request, clock: Clock) {
        if clock.monotonic >= self.accept_at[peer] {
            self.accept_at[peer] = clock.monotonic + self.timing.delay_bound_ns;
            self.requests[peer] = Some(request);
        }
    }

    pub fn has_request(&self, peer: usize) -> bool {
        self.requests[peer].is_some()
    }

    pub fn take_request(&mut self, peer: usize) -> Option<Request> {
        self.requests[peer].take()
    }
}
