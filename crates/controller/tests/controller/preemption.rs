//! A slow step gives up its worker to a more important one.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quorumloop_controller::*;

use crate::isolation::{LONG_LIMITS, PERIOD, create_program};

/// Calls `execute` with a step of `program`, and returns the step's setpoints.
fn call_with_step(program: &Program, execute: impl FnOnce(&mut Step)) -> Vec<f32> {
    let (mut state, mut setpoints) = (vec![0; program.get_state_size()], program.get_default_setpoints());
    let context = StepContext { period: PERIOD, period_ns: 2_000_000, ..Default::default() };
    execute(&mut Step::new(context, [&[]; _], &mut state, &mut setpoints));
    setpoints
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the step must last until it is interrupted")]
fn an_interrupt_suspends_only_an_interruptible_step_which_can_then_finish() {
    let program = create_program(|_, input, setpoints| {
        let started_at = Instant::now();
        while input.period == PERIOD && started_at.elapsed() < Duration::from_secs(1) {}
        setpoints[0] = 5.0;
    });
    let (runner, is_finished) = (StepRunner::new(&program).unwrap(), AtomicBool::new(false));
    let outcomes = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Relaxed) {
                runner.interrupt_step();
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        let outcomes = [Preemption::Interrupt, Preemption::Never].map(|preemption| {
            let (limits, mut was_suspended) =
                (StepLimits { time_slice: 5_000_000_000, preemption, ..LONG_LIMITS }, false);
            let setpoints = call_with_step(&program, |step| {
                runner.execute_steps(&limits, std::slice::from_mut(step));
                while let Some(suspension) = step.suspension.take() {
                    was_suspended = true;
                    suspension.resume_step(step, limits.time_slice);
                }
            });
            (was_suspended, setpoints[0])
        });
        is_finished.store(true, Relaxed);
        outcomes
    });
    assert_eq!(outcomes, [(true, 5.0), (false, 5.0)]);
}
