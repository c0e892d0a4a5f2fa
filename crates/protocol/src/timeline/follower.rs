//! The timeline as a replica or a sensor node keeps it.

use super::{CLOCK_REQUEST_PERIODS, STARTUP_PERIODS, compute_shift};
use crate::{Clock, Timing};
use quorumloop_wire::{ClockMessage, Period, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowerKind {
    /// It is never behind its wall clock. That is how a forward step of the replicas' clocks moves the timeline.
    Replica,
    /// It ignores a forward step too, until the timeline has made it.
    Sensor,
}

/// Until it hears from the actuator node, it uses the wall clock. Every `wall` argument is a reading of that clock.
#[derive(Clone)]
pub struct TimelineFollower {
    timing: Timing,
    kind: FollowerKind,
    wall_offset: Time,
    shift: Time,
    /// The lowest and the highest offset that the timeline can have. Delay only widens a message's bounds, so neither
    /// a late nor a repeated message moves the follower.
    bounds: Option<(Time, Time)>,
    /// Of the last request, while it is unanswered: the monotonic time at which it was sent.
    token: Option<Time>,
    /// Monotonic.
    request_at: Time,
    request_count: i64,
    is_confirmed: bool,
}

impl TimelineFollower {
    pub fn new(timing: Timing, kind: FollowerKind) -> Self {
        let (wall_offset, request_at) = (0, Time::MIN);
        Self {
            timing,
            kind,
            wall_offset,
            shift: 0,
            bounds: None,
            token: None,
            request_at,
            request_count: 0,
            is_confirmed: false,
        }
    }

    /// Returns the shard's clock.
    #[inline]
    pub fn convert_clock(&mut self, wall: Clock) -> Clock {
        if wall.get_offset() != self.wall_offset {
            (self.wall_offset, self.request_at) = (wall.get_offset(), wall.monotonic);
            self.update_shift(wall);
        }
        Clock { now: wall.now + self.shift, ..wall }
    }

    /// The shard's time minus the wall clock: whole periods.
    #[inline]
    pub fn get_shift(&self) -> Time {
        self.shift
    }

    /// True once the actuator node has answered a request of this process.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    #[cold]
    fn update_shift(&mut self, wall: Clock) {
        let Some((lowest, highest)) = self.bounds else { return };
        let compute_shift = |offset: Time| compute_shift(self.timing, offset - wall.get_offset());
        let is_ahead = self.kind == FollowerKind::Sensor && highest < wall.get_offset();
        let shift = compute_shift(lowest).max(if is_ahead { compute_shift(highest) } else { 0 });
        if std::mem::replace(&mut self.shift, shift) != shift {
            self.request_at = wall.monotonic;
        }
    }

    /// `message` must be from the actuator node.
    pub fn store_message(&mut self, message: &ClockMessage, wall: Clock) {
        let sent_at = self.token.take_if(|token| *token == message.token);
        let new_bounds = (message.time - wall.monotonic, sent_at.map_or(Time::MAX, |sent_at| message.time - sent_at));
        let common_bounds = self.bounds.map(|(lowest, highest)| (lowest.max(new_bounds.0), highest.min(new_bounds.1)));
        // Bounds that contradict the new ones are outdated: the timeline has moved, or the clocks have drifted.
        self.bounds = Some(common_bounds.filter(|(lowest, highest)| lowest <= highest).unwrap_or(new_bounds));
        self.is_confirmed |= sent_at.is_some();
        if message.token == 0 {
            // An answer that this announcement has overtaken would undo it.
            (self.token, self.request_at) = (None, wall.monotonic);
        }
        self.update_shift(wall);
    }

    /// The monotonic time from which [`Self::take_request`] returns one.
    #[inline]
    pub fn get_request_time(&self) -> Time {
        self.request_at
    }

    /// Returns the message to send to the actuator node, if one is due. `clock` is from [`Self::convert_clock`].
    #[inline]
    pub fn take_request(&mut self, clock: Clock, get_log_period: impl FnOnce() -> Period) -> Option<ClockMessage> {
        if clock.monotonic < self.request_at {
            return None;
        }
        self.request_count += 1;
        let is_starting = !self.is_confirmed && self.request_count < STARTUP_PERIODS;
        let interval = if is_starting { 1 } else { CLOCK_REQUEST_PERIODS };
        // In the last Δ of a period no vote is on its way.
        let next_period = ((self.timing.get_period(clock.now) + 1) / interval + 1) * interval;
        self.request_at = self.timing.get_hop_time(next_period, -1) - clock.get_offset();
        let token = *self.token.insert(clock.monotonic.max(1));
        Some(ClockMessage { time: clock.now, token, shift: self.shift.max(0), log_period: get_log_period() })
    }
}
