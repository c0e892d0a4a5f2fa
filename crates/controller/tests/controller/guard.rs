//! A step that crashes or never returns fails alone, and the thread executes the next one.

mod locks;

use std::time::{Duration, Instant};

use quorumloop_controller::*;

use crate::c_library::{EXAMPLE, STEP_START, create_loop, load_source};
use crate::program::TestController;

/// The command selects the defect.
const DEFECTS: &str = "
    volatile int zero = 0;
    switch (input->command ? (int)(input->command[0] * 4) - 4 : -1) {
        case 0: *(volatile int *)(size_t)zero = 1; break;
        case 1: abort();
        case 2: exit(0);
        case 3: recurse(0); break;
        case 4: for (volatile char *byte = state_bytes;; byte++) *byte = 1;
        case 5: for (volatile float *setpoint = setpoints;; setpoint++) *setpoint = 1;
        case 6: __builtin_trap();
        case 7: for (;;) zero = 0;
        case 8: for (;;) sleep(100);
        case 9: for (;;) { void *volatile block = malloc(5000); free(block); }
    }";

#[test]
fn each_kind_of_crash_and_hang_in_c_fails_only_that_step() {
    let declarations = "#include <stdlib.h>\n#include <unistd.h>
        static int recurse(volatile int depth) { return recurse(depth + 1) + depth; }";
    let source = format!("{declarations}\n{}", EXAMPLE.replace(STEP_START, &format!("{DEFECTS} {STEP_START}")));
    let registration = load_source(&source).unwrap();
    let (mut healthy_loop, mut reference_loop) = (create_loop(&registration), create_loop(&registration));
    let expected_errors = ["SEGV", "ABRT", "ABRT", "SEGV", "SEGV", "SEGV", "crashed", "timeout", "timeout", "timeout"];
    for (index, expected) in expected_errors.into_iter().enumerate().cycle().take(30) {
        let mut failing_loop = create_loop(&registration);
        failing_loop.command = Some(vec![1.0 + index as f32 / 4.0]);
        let timeout = if expected == "timeout" { Duration::from_millis(1) } else { Duration::from_secs(10) };
        let error = with_step_timeout(timeout, || failing_loop.execute_step()).unwrap_err();
        assert!(error.to_string().contains(expected), "case {index}: {error}");
        healthy_loop.run_period().unwrap();
    }
    (0..30).for_each(|_| reference_loop.run_period().unwrap());
    assert_eq!(healthy_loop.state, reference_loop.state);
}

/// A step that is ended while it holds the allocator's lock deadlocks the next allocation.
#[test]
fn a_timeout_in_an_allocation_loop_leaves_the_allocator_unlocked() {
    let allocation_loop = "for (;;) { void *volatile block = malloc(5000); free(block); }";
    let source = EXAMPLE.replace(STEP_START, &format!("{allocation_loop} {STEP_START}"));
    let registration = load_source(&format!("#include <stdlib.h>\n{source}")).unwrap();
    for _ in 0..200 {
        let mut closed_loop = create_loop(&registration);
        let result = with_step_timeout(Duration::from_micros(200), || closed_loop.execute_step());
        assert_eq!(result, Err(StepError::Timeout));
        drop(std::hint::black_box(vec![1_u8; 5000]));
    }
}

pub fn execute_once(timeout: Duration, step: fn(&mut u64, &Input, &mut [f32])) -> Result<Vec<f32>, StepError> {
    let plant = Box::new(NoisePlant::new(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 1.0 }));
    let mut closed_loop = ClosedLoop::new(Program::new(TestController::new(step)).unwrap(), plant, 0, 2_000_000);
    with_step_timeout(timeout, || closed_loop.execute_step())
}

fn recurse(depth: u64) -> u64 {
    if std::hint::black_box(depth) == u64::MAX { 0 } else { std::hint::black_box(recurse(depth + 1)) + 1 }
}

#[test]
fn a_stack_overflow_an_abort_and_a_panic_in_rust_are_errors() {
    let timeout = Duration::from_secs(10);
    assert!(matches!(execute_once(timeout, |state, _, _| *state = recurse(0)), Err(StepError::Crash { .. })));
    assert!(matches!(execute_once(timeout, |_, _, _| std::process::abort()), Err(StepError::Crash { .. })));
    let error = execute_once(timeout, |_, _, _| panic!("planted")).unwrap_err().to_string();
    assert!(error.contains("guard.rs:") && error.ends_with(": planted"), "{error}");
}

#[test]
#[expect(clippy::disallowed_methods, reason = "this clock times steps and is no input of one")]
fn a_step_is_never_ended_before_its_timeout() {
    let timeout = Duration::from_millis(4);
    for _ in 0..10 {
        let started_at = Instant::now();
        assert_eq!(execute_once(timeout, |_, _, _| std::thread::sleep(Duration::MAX)), Err(StepError::Timeout));
        assert!(started_at.elapsed() >= timeout);
    }
}

#[test]
fn samples_of_different_steps_do_not_add_up() {
    let step = |state: &mut u64, _: &Input, _: &mut [f32]| *state = recurse(u64::MAX - 1000);
    (0..20_000).for_each(|_| assert!(execute_once(Duration::from_millis(1), step).is_ok()));
}

/// While its signals are blocked, the thread runs no handler, just as while it is preempted or stopped.
fn run_period_with_pauses(pause_count: u32, pause_us: u32) -> Result<(), StepError> {
    let pauses = format!(
        "sigset_t all, previous; sigfillset(&all);
        for (unsigned index = 0; index < {pause_count}; index++) {{
            sigprocmask(SIG_SETMASK, &all, &previous); usleep({pause_us}); sigprocmask(SIG_SETMASK, &previous, NULL);
        }}"
    );
    let source = EXAMPLE.replace(STEP_START, &format!("{pauses} {STEP_START}"));
    let source = format!("#define _DEFAULT_SOURCE\n#include <signal.h>\n#include <unistd.h>\n{source}");
    let mut closed_loop = create_loop(&load_source(&source).unwrap());
    with_step_timeout(Duration::from_millis(8), || closed_loop.run_period())
}

#[test]
fn pauses_far_above_the_timeout_do_not_end_a_step() {
    assert_eq!(run_period_with_pauses(3, 50_000), Ok(()));
}

/// Each sample is late and finds the same instruction, as when a signal's delivery takes longer than the interval.
#[test]
fn late_samples_without_progress_delay_a_timeout_but_do_not_prevent_it() {
    assert_eq!(run_period_with_pauses(12, 4000), Ok(()));
    assert_eq!(run_period_with_pauses(2000, 4000), Err(StepError::Timeout));
}
