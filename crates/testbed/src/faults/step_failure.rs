//! Makes control steps fail.

use super::WorkerState;
use crate::scenario::{FaultKind, Scenario};
use quorumloop_controller::{StepContext, StepError};
use quorumloop_engine::{Host, Step, StepFailure, Work};
use quorumloop_wire::{LoopId, Period};

/// Returns how the loop's step for `period`, counted from time 0, fails on every replica. It depends on the period and
/// not on the time of the execution, so that a replica that catches up and the checker get the same result.
pub fn find_common_failure(scenario: &Scenario, loop_id: LoopId, period: Period) -> Option<StepFailure> {
    let tick = period.saturating_mul(scenario.timing.period_ns);
    scenario.faults.iter().take_while(|fault| fault.interval.start <= tick).find_map(|fault| match fault.kind {
        FaultKind::FailStep(failure) if fault.node.is_none() && tick < fault.interval.end => {
            fault.loops.contains(loop_id).then_some(failure)
        }
        _ => None,
    })
}

impl WorkerState {
    /// Executes `step` as a failing one, if a fault requires that.
    pub(super) fn inject_step_failure(&self, step: &mut Step, host: &mut dyn Host) -> Result<(), StepError> {
        let Some(failure) = self.find_step_failure(step.context, host) else { return Ok(()) };
        step.program.execute_failed_step(&step.context, step.frames, step.state);
        Err(match failure {
            StepFailure::NonFiniteSetpoint => StepError::NonFiniteSetpoint { index: 0, value: f32::NAN },
            StepFailure::Panic => StepError::Panic { message: "injected fault".into() },
            StepFailure::Crash => StepError::Crash { signal: "an injected fault" },
            StepFailure::Timeout => {
                let ends_at = host.read_clock().monotonic + step.timeout;
                host.note_work(Work::TimedOutStep(step.timeout));
                while !self.injector.is_simulated && host.read_clock().monotonic < ends_at {}
                StepError::Timeout
            }
        })
    }

    fn find_step_failure(&self, context: StepContext, host: &mut dyn Host) -> Option<StepFailure> {
        let own_faults =
            self.active.0.iter().filter(|fault| fault.node.is_some() && fault.loops.contains(context.loop_id));
        let own_failure = own_faults.filter_map(|fault| fault.kind.find_step_failure()).next();
        own_failure.or_else(|| {
            let scenario = &self.injector.scenario;
            let origin = self.injector.has_common_step_failures.then(|| (self.injector.origin)())??;
            let first_tick = origin + host.read_clock().get_offset();
            let first_period = scenario.timing.get_period(first_tick + scenario.timing.period_ns / 2);
            find_common_failure(scenario, context.loop_id, context.period - first_period)
        })
    }
}
