//! Raises an alarm for each loop whose step has failed recently.

use crate::alarm::{AlarmKind, Alarms};
use quorumloop_engine::StepFailure;
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeMap;

/// An alarm lasts this long after the last failure, so that `status` and a scrape see even a single one.
const ALARM_DURATION: Time = 30_000_000_000;

/// By loop: the kind of its last failure, and the monotonic time at which the alarm ends.
#[derive(Default)]
pub struct FailedSteps(BTreeMap<LoopId, (StepFailure, Time)>);

impl FailedSteps {
    /// Keeps the first `cause` of a series of one kind. A panic's message can differ in every period.
    pub fn note_failure(
        &mut self,
        loop_id: LoopId,
        failure: StepFailure,
        cause: &[u8],
        now: Time,
        alarms: &mut Alarms,
    ) {
        if self.0.insert(loop_id, (failure, now + ALARM_DURATION)).is_none_or(|(previous, _)| previous != failure) {
            let cause = String::from_utf8_lossy(cause).replace(char::is_control, " ");
            alarms.set_loop_alarm(AlarmKind::StepFailed, loop_id, Some(cause));
        }
    }

    /// Call when the loop has executed a slot. A loop that has not done so since its failure keeps the alarm.
    pub fn note_execution(&mut self, loop_id: LoopId, now: Time, alarms: &mut Alarms) {
        if self.0.get(&loop_id).is_some_and(|&(_, ends_at)| now >= ends_at) {
            self.0.remove(&loop_id);
            alarms.set_loop_alarm(AlarmKind::StepFailed, loop_id, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_alarm_keeps_its_first_cause_and_ends_30_seconds_after_the_last_failure() {
        let (mut steps, mut alarms) = (FailedSteps::default(), Alarms::default());
        steps.note_failure(3, StepFailure::Panic, b"left: 1\nright: 2", 0, &mut alarms);
        steps.note_failure(3, StepFailure::Panic, b"left: 5\nright: 2", 10, &mut alarms);
        steps.note_execution(3, ALARM_DURATION + 9, &mut alarms);
        assert_eq!(alarms.list_alarms()[0].to_string(), "step failed on loop 3: left: 1 right: 2");
        steps.note_execution(3, ALARM_DURATION + 10, &mut alarms);
        assert_eq!(alarms.list_alarms(), []);
    }
}
