//! What a lane publishes of its timeline.

use quorumloop_protocol::{Clock, SavedTimeline, Timeline};
use quorumloop_wire::{Fingerprint, LoopId, Period, Time};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering::Acquire, Ordering::Relaxed, Ordering::Release};

/// The timeline of some loops as a node stores it, in nanoseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimelineEntry {
    pub loops: Range<LoopId>,
    /// The timeline's time when the entry was made.
    pub time: Time,
    /// The timeline minus the wall clock.
    pub shift: Time,
    /// The timeline minus the monotonic clock, unless the host has booted since.
    pub offset: Option<Time>,
}

/// One shard's timeline on this node as of the lane's last visit, for threads that do not hold the lane's lock.
#[derive(Default)]
pub struct PublishedTimeline {
    shift: AtomicI64,
    offset: AtomicI64,
    id: AtomicU32,
    is_confirmed: AtomicBool,
}

impl PublishedTimeline {
    /// The shard's time minus the wall clock.
    #[inline]
    pub fn get_shift(&self) -> Time {
        self.shift.load(Relaxed)
    }

    /// The shard's time minus the monotonic clock.
    #[inline]
    pub fn get_offset(&self) -> Time {
        self.offset.load(Relaxed)
    }

    #[inline]
    pub fn convert_monotonic_time(&self, monotonic: Time) -> Clock {
        Clock { now: monotonic + self.get_offset(), monotonic }
    }

    /// True once enough replicas have confirmed this process's time.
    #[inline]
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Acquire)
    }

    /// Returns what a replica saves beside its newest certified `period`.
    pub fn find_saved_timeline(&self, period: Period) -> Option<SavedTimeline> {
        self.is_confirmed().then(|| SavedTimeline { period, shift: self.get_shift(), offset: Some(self.get_offset()) })
    }

    /// Returns the fingerprint for a datagram on a device node's link, which holds the timeline id.
    #[inline]
    pub fn get_fingerprint(&self, interface_hash: u32) -> Fingerprint {
        Fingerprint::create_for_device(self.id.load(Relaxed), interface_hash)
    }

    /// Returns the shard's clock for the reading `wall`. A store would invalidate the cache line on the other cores, so only a change is stored.
    #[inline]
    pub(crate) fn publish_clock(&self, timeline: &Timeline, wall: Clock) -> Clock {
        let clock = timeline.convert_clock(wall);
        let (id, shift, is_confirmed) = (timeline.get_id(), clock.now - wall.now, !timeline.is_tentative());
        let old_state = (self.id.load(Relaxed), self.get_shift(), self.get_offset(), self.is_confirmed());
        if old_state != (id, shift, clock.get_offset(), is_confirmed) {
            self.shift.store(shift, Relaxed);
            self.offset.store(clock.get_offset(), Relaxed);
            self.id.store(id, Relaxed);
            self.is_confirmed.store(is_confirmed, Release);
        }
        clock
    }
}
