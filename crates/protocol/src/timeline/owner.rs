//! The timeline as the actuator node keeps it: the monotonic clock plus an offset that no single clock can change.

use super::{compute_shift, get_lag_tolerance, get_unused_time};
use crate::{ALIGNMENT_MISS_COUNT, CLOCK_REPORT_PERIODS, Clock, RETURN_PERIODS, Settings, Timing};
use quorumloop_wire::{ClockMessage, Period, QUORUM_SIZE, REPLICA_COUNT, Time};

/// The year 2079. It leaves room below the largest time that a message can hold.
const TIME_MAX: Time = 3 << 60;

/// The offset that a replica's last request asks for.
#[derive(Clone, Copy)]
struct Report {
    offset: Time,
    /// The replica's exact offset, if the request shows that it was not delayed and that the wall clocks agree.
    exact_offset: Option<Time>,
    /// Monotonic.
    expires_at: Time,
}

/// Every `wall` argument is a reading of the wall clock.
#[derive(Clone)]
pub struct TimelineOwner {
    timing: Timing,
    /// The replicas that move the timeline, and those that must have reported before it answers.
    weak_quorum_size: usize,
    quorum_size: usize,
    offset: Time,
    wall_offset: Time,
    reports: [Option<Report>; REPLICA_COUNT],
    /// Before a quorum has reported, the timeline may be behind that of an earlier process.
    has_heard_quorum: bool,
    needs_announcement: bool,
    /// Since the ticks were last those of the wall clock.
    miss_count: u32,
    /// Calls of [`Self::return_to_replicas`] since the last move.
    idle_count: Period,
}

impl TimelineOwner {
    pub fn new(settings: &Settings, wall: Clock) -> Self {
        Self {
            timing: settings.timing,
            weak_quorum_size: settings.get_vote_quorum(),
            quorum_size: QUORUM_SIZE.min(settings.replica_count),
            offset: wall.get_offset(),
            wall_offset: wall.get_offset(),
            reports: [None; _],
            has_heard_quorum: false,
            needs_announcement: true,
            miss_count: 0,
            idle_count: 0,
        }
    }

    /// Returns the shard's clock.
    #[inline]
    pub fn convert_clock(&mut self, wall: Clock) -> Clock {
        if wall.get_offset() != self.wall_offset {
            self.follow_replicas(wall);
        }
        Clock { now: wall.monotonic + self.offset, ..wall }
    }

    /// `request` must be from `replica`.
    pub fn store_report(&mut self, replica: usize, request: &ClockMessage, wall: Clock) {
        let timing = self.timing;
        let mut time = request.time;
        // A delayed request understates the timeline, and a setpoint would be late by that delay. A larger difference
        // means that the wall clocks disagree.
        let undelayed_time = wall.now.saturating_add(request.shift);
        if !self.has_heard_quorum && (0..=timing.get_tick(CLOCK_REPORT_PERIODS)).contains(&(undelayed_time - time)) {
            time = undelayed_time;
        }
        if request.log_period > timing.get_period(time.max(wall.monotonic + self.offset)) + 1 {
            // The nodes that knew the timeline have restarted. They may have used periods that no disk holds.
            time = get_unused_time(timing, request.log_period);
        }
        let expires_at = wall.monotonic + timing.get_tick(CLOCK_REPORT_PERIODS);
        let is_exact = time == request.time && time.abs_diff(undelayed_time) <= get_lag_tolerance(timing) as u64;
        let exact_offset = is_exact.then_some(undelayed_time - wall.monotonic);
        self.reports[replica] =
            (time < TIME_MAX).then_some(Report { offset: time - wall.monotonic, exact_offset, expires_at });
        self.follow_replicas(wall);
        if !self.has_heard_quorum && self.reports.iter().flatten().count() >= self.quorum_size {
            (self.has_heard_quorum, self.needs_announcement) = (true, true);
        }
    }

    /// Moves to the latest time that has the wall clock's ticks and that a weak quorum has reached.
    #[cold]
    fn follow_replicas(&mut self, wall: Clock) {
        self.wall_offset = wall.get_offset();
        let mut offsets =
            self.reports.map(|report| report.filter(|report| wall.monotonic < report.expires_at).map(|x| x.offset));
        offsets.sort_unstable();
        let Some(reported_offset) = offsets[REPLICA_COUNT - self.weak_quorum_size] else { return };
        // This covers a hop. It is below the followers' tolerance, so their reaction never causes another move.
        let limit = reported_offset + self.timing.period_ns * 3 / 16;
        self.set_offset(self.offset.max(limit - (limit - self.wall_offset).rem_euclid(self.timing.period_ns)));
    }

    fn set_offset(&mut self, offset: Time) {
        if std::mem::replace(&mut self.offset, offset) != offset {
            (self.needs_announcement, self.idle_count) = (true, 0);
        }
    }

    /// Call once for each period in which a loop had no quorum. A step by part of a period leaves the ticks as they
    /// were, in case that only this node's clock made it. Misses show that the replicas' ticks have moved too.
    pub fn note_miss(&mut self) {
        let aligned_offset = self.wall_offset + compute_shift(self.timing, self.offset - self.wall_offset);
        self.miss_count = if aligned_offset == self.offset { 0 } else { self.miss_count + 1 };
        if self.miss_count >= ALIGNMENT_MISS_COUNT {
            self.miss_count = 0;
            self.set_offset(aligned_offset);
        }
    }

    /// Call after [`Self::note_miss`] if the shard has other actuator nodes, because the replicas then do not follow this
    /// one alone. It goes back to their timeline, as a restart would, but never to `applied_period` or before.
    pub fn return_to_replicas(&mut self, applied_period: Period, wall: Clock) {
        self.idle_count += 1;
        let reports = self.reports.iter().flatten().filter(|report| wall.monotonic < report.expires_at);
        let offsets = reports.filter_map(|report| report.exact_offset);
        let has_quorum = |&offset: &Time| offsets.clone().filter(|&other| other == offset).count() >= self.quorum_size;
        if let Some(offset) = offsets.clone().find(has_quorum).filter(|&offset| offset < self.offset)
            && self.idle_count >= RETURN_PERIODS
            && self.timing.get_period(wall.monotonic + offset) >= applied_period + RETURN_PERIODS
        {
            self.set_offset(offset);
        }
    }

    /// `clock` is from [`Self::convert_clock`], and was read after `request` arrived.
    pub fn create_answer(&self, request: &ClockMessage, clock: Clock) -> Option<ClockMessage> {
        let answer = ClockMessage { time: clock.now, token: request.token, ..ClockMessage::default() };
        (self.has_heard_quorum && request.token != 0).then_some(answer)
    }

    /// Returns the message for all followers, if the timeline has started or moved since the last call.
    #[inline]
    pub fn take_announcement(&mut self, clock: Clock) -> Option<ClockMessage> {
        let time = clock.monotonic + self.offset;
        std::mem::take(&mut self.needs_announcement).then(|| ClockMessage { time, ..ClockMessage::default() })
    }
}
