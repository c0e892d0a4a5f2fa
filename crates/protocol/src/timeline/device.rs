//! How a sensor or actuator node follows the replicas. It has no influence on them.

use super::{Timeline, TimelineRole};
use quorumloop_wire::Time;

impl Timeline {
    pub(super) fn update_device(&mut self) {
        let (bounds, is_actuator) = (&self.bounds, self.role == TimelineRole::Actuator);
        let Some(range) = bounds.find_range() else { return };
        // A slow request leaves the time uncertain. That must shorten an actuator's deadline, and never extend it.
        let highest = bounds.find_common_value(|answer| answer.highest).filter(|_| is_actuator);
        let offset_min = highest.map_or(Time::MIN, |highest| highest - self.timing.delay_bound_ns);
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
        self.is_estimate = is_estimate;
        self.set_offset(offset, self.is_tentative && !is_confirmed);
    }

    #[inline]
    fn has_reached(&self, offset: Time, replica_offset: Time) -> bool {
        replica_offset <= offset + self.timing.delay_bound_ns
    }

    #[inline]
    fn find_reached_id(&self, replica: usize) -> Option<u32> {
        let answer = self.bounds.find_answer(replica)?;
        self.has_reached(self.offset, answer.highest).then_some(answer.timeline_id)
    }

    /// Returns the timeline id with which an actuator node may count the votes of `replica`: an answer shows that this
    /// timeline of that replica is not ahead of the node's. Of 2 voters one is correct, so no setpoint is late.
    #[inline]
    pub fn find_voter_id(&self, replica: usize) -> Option<u32> {
        self.find_reached_id(replica).filter(|_| !self.is_tentative)
    }

    /// True if `timeline_id` is that of [`Self::find_voter_id`]. An unknown one causes a request. `now` is monotonic.
    #[inline]
    pub fn check_voter(&mut self, replica: usize, timeline_id: u32, now: Time) -> bool {
        if self.find_reached_id(replica) != Some(timeline_id) {
            self.bounds.schedule_request(replica, now);
        }
        self.find_voter_id(replica) == Some(timeline_id)
    }
}
