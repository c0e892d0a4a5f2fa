//! Keeps the loops of a shard on its timeline, and from voting before a new process knows that timeline.

use super::ReplicaShard;
use crate::lane::Lane;
use crate::link::Inbox;
use crate::replica::effects::VisitEffects;
use crate::timeline::follow_timeline;
use quorumloop_protocol::Clock;
use quorumloop_wire::{ClockMessage, Period};

impl ReplicaShard {
    /// Returns the shard's clock for the reading `wall`.
    #[inline]
    pub fn update_clock(&mut self, lane: &Lane<Self>, inbox: &Inbox, wall: Clock) -> Clock {
        follow_timeline(&mut self.timeline, lane, inbox, wall)
    }

    /// Call before a visit stores its input.
    #[inline]
    pub fn set_clock(&mut self, lane: &Lane<Self>, inbox: &Inbox, clock: Clock, effects: &mut VisitEffects) {
        if std::mem::replace(&mut self.clock_offset, clock.get_offset()) != clock.get_offset() {
            self.wake_at = clock.monotonic;
            self.replica.keep_fences(clock, self.fence_guard.get_guarded_loops());
        }
        self.replica.set_clock(clock, effects);
        if self.fence_guard.is_active() {
            self.update_fence_guard(lane, inbox, clock);
        }
    }

    #[cold]
    fn update_fence_guard(&mut self, lane: &Lane<Self>, inbox: &Inbox, clock: Clock) {
        for (index, peer, _) in lane.get_replica_links() {
            self.fence_guard.note_peer(peer, inbox.unshifted_links >> index & 1 == 1, inbox.caused_at[index], clock);
        }
        if self.fence_guard.needs_renewal(&self.timeline, clock, &self.replica) {
            self.replica.renew_fences(self.fence_guard.get_guarded_loops());
        }
        lane.timeline.publish_doubt(self.fence_guard.may_be_shifted());
    }

    #[inline]
    pub fn take_clock_request(&mut self, clock: Clock) -> Option<(u32, ClockMessage)> {
        self.timeline.take_request(clock, || self.replica.get_log_period())
    }

    /// Returns the periods to add to a frame of `period` from a sensor node that has not shifted its own, because it
    /// does not follow the timeline. If the frame is ahead of the wall clock, the shift is only this node's error.
    #[inline]
    pub(super) fn get_frame_shift(&self, period: Period, clock: Clock) -> Period {
        let (timing, shift) = (self.timing, self.timeline.get_shift());
        if shift == 0 || period > timing.get_period(clock.now - shift + timing.period_ns / 2) {
            return 0;
        }
        shift / timing.period_ns
    }
}
