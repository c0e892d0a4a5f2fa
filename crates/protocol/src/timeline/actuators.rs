//! How a replica that has booted learns the timeline from the shard's actuator nodes, if those have kept running.
//!
//! A wall clock may be wrong after a boot, and a single peer may lie. A time on which all actuator nodes agree decides between
//! those two. It counts alone only if the wall clock is known to be behind.

use super::bounds::Answer;
use super::{PEER_SHIFT_TOLERANCE, Timeline, UsedPeriods};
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
    has_followed: bool,
}

impl ActuatorBounds {
    fn find_complete_range(&self) -> Option<(Time, Time)> {
        self.range.filter(|_| self.awaited_actuators == 0)
    }

    /// True if all actuator nodes have answered with an offset that is at most `distance_max` from `offset`.
    pub fn is_near(&self, offset: Time, distance_max: Time) -> bool {
        let range = self.find_complete_range();
        range.is_some_and(|(lowest, highest)| (lowest - distance_max..=highest + distance_max).contains(&offset))
    }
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
        let is_too_late = message.time > ANSWER_TIME_MAX || lowest > self.get_witnessed_offset_max(now);
        if message.is_tentative || is_too_late || range.1 - range.0 > 2 * tolerance {
            self.actuators = ActuatorBounds::default();
        } else {
            self.actuators.range = Some(range);
            self.actuators.awaited_actuators &= !(1 << actuator);
        }
        if self.actuators.awaited_actuators == 0 {
            self.update_wall_offset(wall);
            self.update_replica(wall, get_used_periods());
        }
    }

    /// Replaces the offset that the wall clock gave. The wall clock is more precise, so it stays if it is nearly right.
    pub(super) fn follow_actuators(&mut self, now: Time) {
        let range = self.actuators.find_complete_range();
        let Some(range) = range.filter(|_| self.is_tentative && !self.actuators.has_followed) else { return };
        let target = self.bounds.estimate_offset(range, self.offset).max(self.get_unused_offset(now));
        if target.abs_diff(self.offset) > PEER_SHIFT_TOLERANCE.min(self.timing.get_tick(ACTUATOR_TIME_PERIODS) as u64) {
            let is_witness = |answer: &Answer| {
                !answer.is_from_wall_clock() && self.actuators.is_near(answer.lowest, self.get_boot_lead_max())
            };
            let is_credible =
                target > self.offset && self.replica.is_clock_behind || self.bounds.get_answers().any(is_witness);
            if !is_credible {
                return;
            }
            self.is_estimate = true;
            self.set_offset(target, true);
        }
        (self.is_resumed, self.actuators.has_followed) = (true, true);
    }

    /// Returns true while the answers of running actuator nodes, or that of a peer who confirms them, may still be on their
    /// way. `now` is monotonic.
    pub(super) fn wait_for_actuators(&mut self, now: Time) -> bool {
        let needs_witness = self.actuators.range.is_some()
            && !self.actuators.has_followed
            && self.bounds.get_answers().count() < self.bounds.get_quorum();
        self.is_tentative
            && (self.actuators.awaited_actuators != 0 || needs_witness)
            && now - *self.actuators.awaited_since.get_or_insert(now) < self.timing.get_tick(ACTUATOR_TIME_PERIODS)
    }
}
