//! A replica's fence protects the votes of its earlier process only if it is set on that process's timeline.

use super::Timeline;
use crate::{Clock, Effects, LoopSet, Replica, TIMELINE_MOVE_MAX};
use quorumloop_wire::{Period, ReplicaSet, Time};

/// Gives a replica its clock, and renews its fences for as long as that clock may be behind the earlier process's.
#[derive(Clone)]
pub struct FenceGuard {
    /// Of the last reading.
    period: Period,
    offset: Time,
    was_tentative: bool,
    was_verified: bool,
    /// The loops that have not voted yet. One that stalls needs the guard for longer than the others.
    guarded_loops: LoopSet,
}

impl FenceGuard {
    /// `clock` is the one with which the replica was created.
    pub fn new(timeline: &Timeline, clock: Clock) -> Self {
        let (period, was_tentative) = (timeline.timing.get_period(clock.now), timeline.is_tentative);
        Self { period, offset: clock.get_offset(), was_tentative, was_verified: true, guarded_loops: LoopSet::ALL }
    }

    /// Replaces [`Replica::set_clock`]. Returns true if the timeline has moved.
    #[inline]
    pub fn set_clock(
        &mut self,
        timeline: &Timeline,
        clock: Clock,
        replica: &mut Replica,
        effects: &mut impl Effects,
    ) -> bool {
        let distance = clock.get_offset() - std::mem::replace(&mut self.offset, clock.get_offset());
        let has_moved = distance != 0;
        if has_moved {
            replica.keep_fences(clock, self.guarded_loops);
        }
        let was_verified = std::mem::replace(&mut self.was_verified, timeline.is_verified());
        if was_verified && !timeline.is_verified() {
            replica.fence_unknown_epochs();
        }
        replica.set_clock(clock, effects);
        if distance.abs() > TIMELINE_MOVE_MAX && !self.was_tentative {
            replica.fence_moved_loops();
        }
        if timeline.is_verified() && (has_moved || !was_verified) {
            replica.lower_epoch_fence();
        }
        if !timeline.is_verified() || !was_verified {
            replica.set_steady_peers(if timeline.is_verified() {
                ReplicaSet::EMPTY
            } else {
                timeline.select_steady_peers()
            });
        }
        if !self.guarded_loops.is_empty() {
            self.renew_fences(timeline, clock, has_moved, replica);
        }
        has_moved
    }

    #[cold]
    fn renew_fences(&mut self, timeline: &Timeline, clock: Clock, has_moved: bool, replica: &mut Replica) {
        let last_period = std::mem::replace(&mut self.period, timeline.timing.get_period(clock.now));
        let was_tentative = std::mem::replace(&mut self.was_tentative, timeline.is_tentative);
        if !was_tentative && replica.get_log_period() <= last_period + 1 {
            self.guarded_loops &= replica.get_fenced_loops();
        } else if self.period != last_period || has_moved {
            replica.renew_fences(self.guarded_loops);
        }
    }
}
