//! How a sensor or actuator node follows the replicas. It has no influence on running ones.

use super::bounds::Answer;
use super::{Timeline, TimelineRole};
use quorumloop_wire::Time;

impl Timeline {
    pub(super) fn update_device(&mut self, now: Time) {
        let (bounds, is_actuator) = (&self.bounds, self.role == TimelineRole::Actuator);
        let Some(range) = bounds.find_range() else { return };
        // A slow request leaves the time uncertain. That must shorten an actuator's deadline, and never extend it.
        let highest = bounds.find_common_value(|answer| answer.highest).filter(|_| is_actuator);
        // With one replica down, confirmation needs the highest of the other 3 too, unless that one is implausible.
        let is_plausible = |&bound: &Time| self.has_reached(bounds.widen_range(range).1, bound);
        let quorum_bound =
            bounds.find_quorum_bound().filter(|bound| is_actuator && self.is_tentative && is_plausible(bound));
        let offset_min = highest.max(quorum_bound).map_or(Time::MIN, |highest| highest - self.timing.delay_bound_ns);
        let [range, wide_range] =
            [range, bounds.widen_range(range)].map(|range| (range.0.max(offset_min), range.1.max(offset_min)));
        let wall_offset = bounds.find_common_shift(None).map(|shift| self.wall_offset.saturating_add(shift));
        let wall_offset = wall_offset.filter(|&offset| bounds.is_plausible(offset, wide_range, self.offset));
        let is_within = |(lowest, highest)| (lowest..=highest).contains(&self.offset);
        let (offset, is_estimate) = match wall_offset {
            _ if !self.is_estimate && is_within(wide_range) => (self.offset, false),
            Some(offset) => (offset, false),
            None if is_within(range) => (self.offset, true),
            None => (bounds.estimate_offset(range, self.offset), true),
        };
        let is_confirmed = match is_actuator {
            // Of 3 replicas, one is correct and took part in the last decision that an earlier process can have applied.
            true => {
                bounds.get_answers().filter(|answer| self.has_reached(offset, answer.highest)).count()
                    >= bounds.get_quorum()
            }
            false => bounds.select_supporters(offset).count() >= bounds.get_weak_quorum(),
        };
        let is_jump = !self.is_tentative && offset.abs_diff(self.offset) > self.timing.delay_bound_ns as u64;
        if is_jump && !self.bounds.check_move(self.offset, offset, false, now) {
            return;
        }
        self.is_estimate = is_estimate;
        self.set_offset(offset, self.is_tentative && !is_confirmed);
    }

    #[inline]
    fn has_reached(&self, offset: Time, replica_offset: Time) -> bool {
        replica_offset <= offset + self.timing.delay_bound_ns
    }

    #[inline]
    fn find_reached_answer(&self, replica: usize) -> Option<&Answer> {
        self.bounds.find_answer(replica).filter(|answer| self.has_reached(self.offset, answer.highest))
    }

    /// Returns the timeline id that [`Self::check_voter`] accepts from `replica`.
    #[inline]
    pub fn find_voter_id(&self, replica: usize) -> Option<u32> {
        self.find_reached_answer(replica).filter(|_| !self.is_tentative).map(|answer| answer.timeline_id)
    }

    /// True if an actuator node may count the votes that `replica` sent with `timeline_id`: an answer shows that this
    /// timeline of that replica is not ahead of the node's. Of 2 voters one is correct, so no setpoint is late.
    /// `now` is monotonic.
    #[inline]
    pub fn check_voter(&mut self, replica: usize, timeline_id: u32, now: Time) -> bool {
        let is_reached = self.find_reached_answer(replica).is_some_and(|answer| answer.timeline_id == timeline_id);
        if !is_reached {
            self.bounds.schedule_request(replica, now);
        }
        is_reached && !self.is_tentative
    }
}
