//! A shard's *timeline*: the time that defines and orders its periods. It says nothing about UTC.
//!
//! It is each node's monotonic clock plus an *offset*, so it counts elapsed time and ignores every step of a wall clock.
//! The replicas own it. A new process starts with a *tentative* offset, and learns the right one from the replicas'
//! answers to its requests. Answers give bounds as wide as a round trip. The wall clock plus the replicas' *shift* is
//! more precise, and is used if it agrees with them.

mod bounds;
mod device;
mod fence_guard;
mod replica;
mod slew;
mod start;
mod state;

pub use fence_guard::FenceGuard;
pub use state::{SavedTimeline, UsedPeriods};

use crate::{Clock, START_TIME_MAX, Settings, Timing};
use bounds::ReplicaBounds;
use quorumloop_wire::{ClockMessage, Period, ReplicaSet, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimelineRole {
    /// With its replica index.
    Replica(usize),
    Sensor,
    Actuator,
}

/// One process's view of a shard's timeline. Every `wall` argument is a reading of the wall clock.
#[derive(Clone)]
pub struct Timeline {
    timing: Timing,
    role: TimelineRole,
    offset: Time,
    /// That of the wall clock since its last step.
    wall_offset: Time,
    /// See [`ClockMessage::timeline_id`].
    id: u32,
    is_tentative: bool,
    /// See [`ClockMessage::is_resumed`].
    is_resumed: bool,
    /// See [`Self::is_verified`].
    is_verified: bool,
    /// The offset is not one that the wall clock gave. Only then can that clock replace it, so that no step has an effect.
    is_estimate: bool,
    needs_announcement: bool,
    bounds: ReplicaBounds,
    replica: state::ReplicaState,
    start: state::StartState,
    slew: state::SlewState,
}

impl Timeline {
    /// `seed` must be freshly random, so that no answer to an earlier process counts. Nodes with different values of
    /// `phase` send their periodic requests in different periods.
    pub fn new(settings: &Settings, role: TimelineRole, wall: Clock, seed: u64, phase: Period) -> Self {
        let mut replicas: ReplicaSet = (0..settings.replica_count).collect();
        if let TimelineRole::Replica(index) = role {
            replicas = replicas.remove_replica(index);
        }
        Self {
            timing: settings.timing,
            role,
            offset: settings.timing.limit_start_time(wall.now) - wall.monotonic,
            wall_offset: wall.get_offset(),
            id: (seed >> 40).max(1) as u32,
            is_tentative: !replicas.is_empty(),
            is_resumed: false,
            is_verified: replicas.is_empty() || !matches!(role, TimelineRole::Replica(_)),
            is_estimate: true,
            needs_announcement: true,
            bounds: ReplicaBounds::new(settings.timing, replicas, wall.monotonic, seed, phase),
            replica: Default::default(),
            start: Default::default(),
            slew: Default::default(),
        }
    }

    /// Returns the shard's clock.
    #[inline]
    pub fn convert_clock(&self, wall: Clock) -> Clock {
        Clock { now: wall.monotonic + self.offset, ..wall }
    }

    #[inline]
    pub fn is_replica(&self) -> bool {
        matches!(self.role, TimelineRole::Replica(_))
    }

    /// True until enough replicas have confirmed this process's time.
    #[inline]
    pub fn is_tentative(&self) -> bool {
        self.is_tentative
    }

    /// True if no correct replica can hold a slot that is ahead of this time, even one from before a loss of disks.
    #[inline]
    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// A replica sends this with its votes.
    #[inline]
    pub fn get_id(&self) -> u32 {
        self.id
    }

    fn update_wall_offset(&mut self, wall: Clock) {
        if !self.timing.is_same_offset(self.wall_offset, wall.get_offset()) {
            self.wall_offset = wall.get_offset();
        }
    }

    fn set_offset(&mut self, offset: Time, is_tentative: bool) {
        if (offset, is_tentative) != (self.offset, self.is_tentative) {
            (self.offset, self.is_tentative, self.needs_announcement) = (offset, is_tentative, true);
            (self.id, self.is_resumed) = (self.id % (1 << 24) + 1, false);
        }
    }

    /// Stores an answer or an announcement of `replica`. Only a replica's timeline calls `get_used_periods`.
    pub fn store_message(
        &mut self,
        replica: usize,
        message: &ClockMessage,
        wall: Clock,
        get_used_periods: impl FnOnce() -> UsedPeriods,
    ) {
        self.update_wall_offset(wall);
        let is_replica = self.is_replica();
        let leaves_own_shift = self.bounds.find_answer(replica).is_some_and(|stored| {
            let has_own_shift = self.timing.is_same_offset(stored.shift, self.offset - self.wall_offset);
            has_own_shift && stored.timeline_id != message.timeline_id
        });
        if (is_replica || !message.is_tentative) && self.bounds.store_message(replica, message, wall.monotonic) {
            // A node follows a replica that moves from its shift to that of a quorum. Its ticks could otherwise stay Δ apart.
            self.is_estimate |= leaves_own_shift
                && !self.timing.is_same_offset(message.shift, self.offset - self.wall_offset)
                && self.bounds.is_quorum_shift(message.shift);
            if is_replica { self.update_replica(wall, get_used_periods()) } else { self.update_device(wall.monotonic) }
        }
    }

    /// Returns the answer to `request`, which must have arrived before `wall` was read. Only replicas may get a
    /// tentative one.
    pub fn create_answer(&mut self, request: &ClockMessage, wall: Clock) -> ClockMessage {
        self.update_wall_offset(wall);
        ClockMessage {
            time: wall.monotonic + self.offset,
            token: request.token,
            shift: self.offset - self.wall_offset,
            timeline_id: self.id,
            is_tentative: self.is_tentative,
            is_resumed: self.is_resumed,
            is_unverified: !self.is_verified && !self.is_tentative,
            has_stored_timeline: self.start.has_stored_timeline,
            is_blank: self.is_blank(),
            has_moved_back: self.has_moved_back(wall.monotonic),
        }
    }

    /// Returns the message that makes a replica's peers ask again, if its timeline has changed or been slewed since the last call.
    #[inline]
    pub fn take_announcement(&mut self, wall: Clock) -> Option<ClockMessage> {
        let is_due = std::mem::take(&mut self.needs_announcement) && self.is_replica();
        is_due.then(|| self.create_answer(&ClockMessage::default(), wall))
    }

    /// Asks `replica` again soon.
    pub fn schedule_request(&mut self, replica: usize, wall: Clock) {
        self.bounds.schedule_request(replica, wall.monotonic);
    }

    /// The monotonic time from which [`Self::take_request`] returns one.
    #[inline]
    pub fn get_request_time(&self) -> Time {
        self.bounds.get_request_time()
    }

    /// Returns the request that is due, if any, after its recipients.
    #[inline]
    pub fn take_request(&mut self, wall: Clock) -> Option<(ReplicaSet, ClockMessage)> {
        (wall.monotonic >= self.get_request_time()).then(|| self.bounds.create_request(self.convert_clock(wall)))
    }
}

impl Timing {
    /// Returns `wall_time`, or only its phase within the period if it is no time at which a node can start.
    fn limit_start_time(&self, wall_time: Time) -> Time {
        if (0..START_TIME_MAX).contains(&wall_time) { wall_time } else { wall_time.rem_euclid(self.period_ns) }
    }

    /// Two readings of a wall clock's offset differ slightly without any step.
    fn is_same_offset(&self, left: Time, right: Time) -> bool {
        left.abs_diff(right) <= self.delay_bound_ns as u64 / 32
    }

    /// Returns the whole number of periods that is nearest to `duration`.
    #[inline]
    pub fn round_to_periods(&self, duration: Time) -> Period {
        self.get_period(duration.saturating_add(self.period_ns / 2))
    }
}
