//! The timeline as a replica or a sensor node keeps it.

use super::{compute_shift, get_lag_tolerance, get_unused_time};
use crate::{
    CLOCK_REPORT_PERIODS, CLOCK_REQUEST_PERIODS, CLOCK_STARTUP_PERIODS, Clock, IGNORED_REQUEST_COUNT_MAX, Timing,
};
use quorumloop_wire::{ClockMessage, Period, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowerKind {
    /// With the number of the shard's actuator nodes, 1 to 32. It is never behind its wall clock. That is how a forward
    /// step of the replicas' clocks moves the timeline.
    Replica(usize),
    /// It ignores a forward step too, until the timeline of its actuator node has made it.
    Sensor,
}

/// What a follower knows of one actuator node. Times are monotonic.
#[derive(Clone, Default)]
struct ActuatorState {
    /// The lowest and the highest offset that its timeline can have. Delay only widens a message's bounds, so neither
    /// a late nor a repeated message moves the follower.
    bounds: Option<(Time, Time)>,
    /// Of the last request, while it is unanswered: the time at which it was sent.
    token: Option<Time>,
    request_at: Time,
    request_count: i64,
    ignored_count: u32,
    has_answered: bool,
}

/// Until it hears from an actuator node, it uses the wall clock. Every `wall` argument is a reading of that clock.
///
/// Of several actuator nodes it follows the highest timeline that more than half of them have reached, or that its own
/// requests have asked for. So the others catch up, and one whose clock is wrong moves nothing.
#[derive(Clone)]
pub struct TimelineFollower {
    timing: Timing,
    kind: FollowerKind,
    wall_offset: Time,
    shift: Time,
    /// The shift that the majority alone would give.
    majority_shift: Time,
    actuators: Vec<ActuatorState>,
    /// The highest offset that a recent request has asked for, and the monotonic time until which no lower replaces it.
    /// Following a minority does not renew it, so that ends unless the others catch up.
    requested_offset: (Time, Time),
    /// Monotonic: the earliest of the next requests, and the last message.
    request_at: Time,
    heard_at: Time,
}

impl TimelineFollower {
    pub fn new(timing: Timing, kind: FollowerKind) -> Self {
        let actuators = vec![ActuatorState::default(); if let FollowerKind::Replica(count) = kind { count } else { 1 }];
        Self {
            timing,
            kind,
            wall_offset: 0,
            shift: 0,
            majority_shift: 0,
            actuators,
            requested_offset: (0, 0),
            request_at: 0,
            heard_at: 0,
        }
    }

    /// Returns the shard's clock.
    #[inline]
    pub fn convert_clock(&mut self, wall: Clock) -> Clock {
        if wall.get_offset() != self.wall_offset {
            self.wall_offset = wall.get_offset();
            self.schedule_all_requests(wall);
            self.update_shift(wall);
        }
        Clock { now: wall.now + self.shift, ..wall }
    }

    /// The shard's time minus the wall clock: whole periods.
    #[inline]
    pub fn get_shift(&self) -> Time {
        self.shift
    }

    /// Returns how many actuator nodes have answered this process and are not ahead of `clock`, and how many have not.
    pub(super) fn count_confirmations(&self, clock: Clock) -> (usize, usize) {
        let is_reached = |(lowest, _)| compute_shift(self.timing, lowest - clock.get_offset()) <= 0;
        let answered = self.actuators.iter().filter(|actuator| actuator.has_answered);
        let count = answered.filter(|actuator| actuator.bounds.is_some_and(is_reached)).count();
        (count, self.actuators.len() - count)
    }

    fn schedule_all_requests(&mut self, wall: Clock) {
        self.actuators.iter_mut().for_each(|actuator| actuator.request_at = wall.monotonic);
        self.request_at = wall.monotonic;
    }

    #[cold]
    fn update_shift(&mut self, wall: Clock) {
        let active = self.actuators.iter().filter(|actuator| actuator.ignored_count < IGNORED_REQUEST_COUNT_MAX);
        let offsets = active.map(|actuator| actuator.bounds.map(|(lowest, _)| lowest));
        let (active_count, limit) = (offsets.clone().count(), self.requested_offset.0 + get_lag_tolerance(self.timing));
        let has_majority = |offset| 2 * offsets.clone().filter(|&other| other >= Some(offset)).count() > active_count;
        let select_higher =
            |best: Option<Time>, offset| if Some(offset) > best && has_majority(offset) { Some(offset) } else { best };
        let majority_offset = offsets.clone().flatten().fold(None, select_higher);
        let followed_offset = offsets.clone().flatten().filter(|&offset| offset <= limit).max().max(majority_offset);
        let compute_shift = |offset: Time| compute_shift(self.timing, offset - wall.get_offset());
        let shift_min = match (self.kind, self.actuators[0].bounds) {
            (FollowerKind::Sensor, Some((_, highest))) if highest < wall.get_offset() => compute_shift(highest),
            _ => 0,
        };
        self.majority_shift = majority_offset.map_or(0, compute_shift).max(shift_min);
        let shift = followed_offset.map_or(0, compute_shift).max(shift_min);
        if std::mem::replace(&mut self.shift, shift) != shift {
            self.schedule_all_requests(wall);
        }
    }

    /// `message` must be from the actuator node of the device `device_index`.
    pub fn store_message(&mut self, device_index: usize, message: &ClockMessage, wall: Clock) {
        let actuator = &mut self.actuators[device_index];
        let sent_at = actuator.token.take_if(|token| *token == message.token);
        let new_bounds = (message.time - wall.monotonic, sent_at.map_or(Time::MAX, |sent_at| message.time - sent_at));
        let common_bounds =
            actuator.bounds.map(|(lowest, highest)| (lowest.max(new_bounds.0), highest.min(new_bounds.1)));
        // Bounds that contradict the new ones are outdated: the timeline has moved, or the clocks have drifted.
        actuator.bounds = Some(common_bounds.filter(|(lowest, highest)| lowest <= highest).unwrap_or(new_bounds));
        actuator.has_answered |= sent_at.is_some();
        (actuator.ignored_count, self.heard_at) = (0, wall.monotonic);
        if message.token == 0 {
            // An answer that this announcement has overtaken would undo it.
            (actuator.token, actuator.request_at, self.request_at) = (None, wall.monotonic, wall.monotonic);
        }
        self.update_shift(wall);
    }

    /// The monotonic time from which [`Self::take_request`] returns one.
    #[inline]
    pub fn get_request_time(&self) -> Time {
        self.request_at
    }

    /// Returns the message that is due, if any, after its recipients: bit `i` represents the actuator node of device `i`.
    /// `clock` is from [`Self::convert_clock`].
    #[inline]
    pub fn take_request(
        &mut self,
        clock: Clock,
        get_log_period: impl FnOnce() -> Period,
    ) -> Option<(u32, ClockMessage)> {
        (clock.monotonic >= self.request_at).then(|| self.create_request(clock, get_log_period()))
    }

    fn create_request(&mut self, clock: Clock, log_period: Period) -> (u32, ClockMessage) {
        let (timing, token, mut recipients) = (self.timing, clock.monotonic.max(1), 0);
        let (period, actuators) = (timing.get_period(clock.now), self.actuators.iter_mut().zip(0..));
        for (actuator, index) in actuators.filter(|(actuator, _)| clock.monotonic >= actuator.request_at) {
            recipients |= 1 << index;
            actuator.request_count += 1;
            let is_ignored = actuator.token.replace(token).is_some_and(|sent_at| sent_at < self.heard_at);
            actuator.ignored_count = actuator.ignored_count.saturating_add(is_ignored.into());
            let is_starting = !actuator.has_answered && actuator.request_count < CLOCK_STARTUP_PERIODS;
            let interval = if is_starting { 1 } else { CLOCK_REQUEST_PERIODS };
            // In the last Δ of a period no vote is on its way. The actuator nodes have different periods.
            let next_period = ((period + 1 + index) / interval + 1) * interval - index;
            actuator.request_at = timing.get_hop_time(next_period, -1) - clock.get_offset();
        }
        self.request_at = self.actuators.iter().map(|actuator| actuator.request_at).min().unwrap_or(Time::MAX);
        let majority_time = clock.now - self.shift + self.majority_shift;
        let time = if log_period > period + 1 { get_unused_time(timing, log_period) } else { majority_time };
        if time - clock.monotonic >= self.requested_offset.0 || clock.monotonic >= self.requested_offset.1 {
            self.requested_offset = (time - clock.monotonic, clock.monotonic + timing.get_tick(CLOCK_REPORT_PERIODS));
        }
        (recipients, ClockMessage { time: clock.now, token, shift: self.shift.max(0), log_period })
    }
}
