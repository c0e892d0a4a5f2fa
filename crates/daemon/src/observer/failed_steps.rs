//! Raises an alarm for each loop whose step has failed recently. The step of a discarded candidate raises none.

use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_engine::StepFailure;
use quorumloop_wire::{LoopId, Period, Time};
use std::collections::BTreeMap;

/// An alarm lasts this long after the last failure, so that `status` and a scrape see even a single one.
const ALARM_DURATION: Time = 30_000_000_000;

pub struct FailedStep {
    pub period: Period,
    pub failure: StepFailure,
    pub cause: String,
}

#[derive(Default)]
struct LoopSteps {
    executed_period: Period,
    /// The last period that the loop has passed without a successful step.
    omitted_period: Period,
    /// The last failure, while it is unknown whether its candidate is discarded.
    undecided: Option<FailedStep>,
    /// The kind of the last failure, and the monotonic time at which the alarm ends.
    alarm: Option<(StepFailure, Time)>,
}

impl LoopSteps {
    /// Keeps the first cause of a series of one kind. A panic's message can differ in every period.
    fn raise_alarm(&mut self, loop_id: LoopId, now: Time, alarms: &mut Alarms) {
        if let Some(FailedStep { failure, cause, .. }) = self.undecided.take()
            && self.alarm.replace((failure, now + ALARM_DURATION)).is_none_or(|(previous, _)| previous != failure)
        {
            alarms.set_loop_alarm(AlarmKind::StepFailed, loop_id, Some(cause.replace(char::is_control, " ")));
        }
    }

    fn resolve_failure(&mut self, loop_id: LoopId, now: Time, alarms: &mut Alarms) {
        if self.undecided.as_ref().is_some_and(|step| step.period <= self.omitted_period) {
            self.raise_alarm(loop_id, now, alarms);
        }
        self.undecided.take_if(|step| step.period <= self.executed_period);
    }
}

#[derive(Default)]
pub struct FailedSteps(BTreeMap<LoopId, LoopSteps>);

impl FailedSteps {
    pub fn note_failure(&mut self, loop_id: LoopId, step: FailedStep, now: Time, alarms: &mut Alarms) {
        let steps = self.0.entry(loop_id).or_default();
        steps.undecided = Some(step);
        steps.resolve_failure(loop_id, now, alarms);
    }

    /// Call when an aborted step has restarted the loop.
    pub fn note_restart(&mut self, loop_id: LoopId, now: Time, alarms: &mut Alarms) {
        self.0.entry(loop_id).or_default().raise_alarm(loop_id, now, alarms);
    }

    /// Call when the loop has installed a checkpoint of `period`, as it does while its own step hangs.
    pub fn note_installation(&mut self, loop_id: LoopId, period: Period, now: Time, alarms: &mut Alarms) {
        let steps = self.0.entry(loop_id).or_default();
        (steps.executed_period, steps.omitted_period) = (period, period);
        steps.resolve_failure(loop_id, now, alarms);
    }

    /// Call when the loop has executed a slot. A loop that has not done so since its failure keeps the alarm.
    pub fn note_execution(
        &mut self,
        loop_id: LoopId,
        period: Period,
        has_failed: bool,
        now: Time,
        alarms: &mut Alarms,
    ) {
        let steps = self.0.entry(loop_id).or_default();
        steps.executed_period = period;
        if has_failed {
            steps.omitted_period = period;
        }
        steps.resolve_failure(loop_id, now, alarms);
        if steps.alarm.take_if(|&mut (_, ends_at)| now >= ends_at).is_some() {
            alarms.set_loop_alarm(AlarmKind::StepFailed, loop_id, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_step(period: Period, cause: &str) -> FailedStep {
        FailedStep { period, failure: StepFailure::Panic, cause: cause.into() }
    }

    #[test]
    fn the_alarm_keeps_its_first_cause_and_ends_30_seconds_after_the_last_failure() {
        let (mut steps, mut alarms) = (FailedSteps::default(), Alarms::default());
        for (period, cause, now) in [(1, "left: 1\nright: 2", 0), (2, "left: 5\nright: 2", 10)] {
            steps.note_failure(3, create_step(period, cause), now, &mut alarms);
            steps.note_execution(3, period, true, now, &mut alarms);
        }
        steps.note_execution(3, 3, false, ALARM_DURATION + 9, &mut alarms);
        assert_eq!(alarms.list_alarms()[0].to_string(), "step failed on loop 3: left: 1 right: 2");
        steps.note_execution(3, 4, false, ALARM_DURATION + 10, &mut alarms);
        assert_eq!(alarms.list_alarms(), []);
    }

    #[test]
    fn a_failure_raises_no_alarm_if_its_period_has_a_successful_step() {
        let (mut steps, mut alarms) = (FailedSteps::default(), Alarms::default());
        (0..3).for_each(|loop_id| steps.note_failure(loop_id, create_step(5, "cause"), 0, &mut alarms));
        steps.note_restart(1, 0, &mut alarms);
        [2, 3].into_iter().for_each(|loop_id| steps.note_installation(loop_id, 16, 0, &mut alarms));
        [0, 4].into_iter().for_each(|loop_id| steps.note_execution(loop_id, 5, false, 0, &mut alarms));
        (0..5).for_each(|loop_id| steps.note_execution(loop_id, 17, false, 0, &mut alarms));
        (3..5).for_each(|loop_id| steps.note_failure(loop_id, create_step(5, "cause"), 0, &mut alarms));
        assert_eq!(alarms.list_alarms()[0].loops, [1, 2, 3]);
    }
}
