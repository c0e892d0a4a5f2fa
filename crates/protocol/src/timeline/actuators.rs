//! How a replica that has booted learns the timeline from the shard's actuator nodes, if those have kept running.
//!
//! A wall clock may be wrong after a boot, and a single peer may lie. Each site depends on its own actuator node in any case,
//! so a time on which all of them agree is as reliable for each site as that node.

use super::{Timeline, UsedPeriods};
use crate::{ACTUATOR_TIME_PERIODS, ANSWER_TIME_MAX, Clock};
use quorumloop_wire::{ClockMessage, Time};

/// One bit per actuator node. The caller chooses the indexes.
pub type ActuatorSet = u128;

#[derive(Clone, Default)]
pub struct ActuatorBounds {
    /// Those that have yet to answer.
    awaited_actuators: ActuatorSet,
    /// The lowest and the highest offset that any answer allows.
    range: Option<(Time, Time)>,
    /// The monotonic time from which the peers' answers would have sufficed without theirs.
    awaited_since: Option<Time>,
}

impl Timeline {
    /// Call once on a new replica, after [`Self::restore_saved_timeline`].
    pub fn set_actuators(&mut self, actuators: ActuatorSet) {
        self.actuators.awaited_actuators = if self.is_resumed { 0 } else { actuators };
    }

    /// Returns the actuator nodes that must get each result of [`Self::take_request`] too.
    #[inline]
    pub fn get_awaited_actuators(&self) -> ActuatorSet {
        if self.is_tentative { self.actuators.awaited_actuators } else { 0 }
    }

    /// Stores the answer of the actuator node with the index `actuator`.
    pub fn store_actuator_answer(
        &mut self,
        actuator: usize,
        message: &ClockMessage,
        wall: Clock,
        get_used_periods: impl FnOnce() -> UsedPeriods,
    ) {
        let (now, tolerance) = (wall.monotonic, self.timing.get_tick(ACTUATOR_TIME_PERIODS));
        let is_awaited = self.get_awaited_actuators() >> actuator & 1 == 1;
        let sent_at = self.bounds.find_request_time(message.token);
        let Some(sent_at) = sent_at.filter(|sent_at| is_awaited && (now - tolerance..=now).contains(sent_at)) else {
            return;
        };
        let (lowest, highest) = (message.time - now, message.time - sent_at);
        let range = self.actuators.range.map_or((lowest, highest), |range| (range.0.min(lowest), range.1.max(highest)));
        if message.is_tentative || message.time > ANSWER_TIME_MAX || range.1 - range.0 > 2 * tolerance {
            self.actuators = ActuatorBounds::default();
        } else {
            self.actuators.range = Some(range);
            self.actuators.awaited_actuators &= !(1 << actuator);
        }
        if self.actuators.awaited_actuators == 0 {
            self.update_wall_offset(wall);
            self.follow_actuators(now);
            self.update_replica(wall, get_used_periods());
        }
    }

    /// Replaces the offset that the wall clock gave. The wall clock is more precise, so it stays if it is nearly right.
    fn follow_actuators(&mut self, now: Time) {
        let Some(range) = self.actuators.range else { return };
        let target = self.bounds.estimate_offset(range, self.offset).max(self.get_unused_offset(now));
        if target.abs_diff(self.offset) > self.timing.get_tick(ACTUATOR_TIME_PERIODS) as u64 {
            self.is_estimate = true;
            self.set_offset(target, true);
        }
        self.is_resumed = true;
    }

    /// True if all actuator nodes have answered with a time that is at most `distance_max` from this replica's.
    pub(super) fn is_near_actuators(&self, distance_max: Time) -> bool {
        let range = self.actuators.range.filter(|_| self.actuators.awaited_actuators == 0);
        range.is_some_and(|(lowest, highest)| (lowest - distance_max..=highest + distance_max).contains(&self.offset))
    }

    /// Returns true while the answers of running actuator nodes may still be on their way. `now` is monotonic.
    pub(super) fn wait_for_actuators(&mut self, now: Time) -> bool {
        self.get_awaited_actuators() != 0
            && now - *self.actuators.awaited_since.get_or_insert(now) < self.timing.get_tick(ACTUATOR_TIME_PERIODS)
    }
}
