//! A step that crashes, hangs or leaks fails alone, and the other steps of its batch get their usual results.

use std::hint::black_box;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use quorumloop_check::*;
use quorumloop_controller::*;
use zerocopy::IntoBytes;

use crate::c_library::{EXAMPLE, STEP_START, load_source};
use crate::check::create_short_settings;
use crate::program::TestController;

/// No trial run or warm-up reaches this period.
pub const PERIOD: i64 = 7;
const SHORT_LIMITS: StepLimits = StepLimits {
    time_slice: 200_000,
    batch_duration: i64::MAX,
    timeout: 8_000_000,
    needs_durations: true,
    preemption: Preemption::Never,
};
pub const LONG_LIMITS: StepLimits = StepLimits { timeout: 10_000_000_000, ..SHORT_LIMITS };

/// The state and the setpoints of a step.
pub type Outcome = Result<(Vec<u8>, Vec<f32>), StepError>;

/// Executes the first step of each of `loop_ids` in one batch, and resumes those that are suspended until they end.
pub fn execute_batch(runner: &StepRunner, program: &Program, limits: &StepLimits, loop_ids: &[u32]) -> Vec<Outcome> {
    let mut buffers = vec![(vec![0; program.get_state_size()], program.get_default_setpoints()); loop_ids.len()];
    let frame = [2.5_f32, 0.5].map(f32::to_le_bytes);
    let mut steps = Vec::from_iter(buffers.iter_mut().zip(loop_ids).map(|((state, setpoints), &loop_id)| {
        program.write_initial_state(loop_id, state);
        let context = StepContext { loop_id, period: PERIOD, period_ns: 2_000_000, ..Default::default() };
        Step::new(context, [frame.as_bytes(), &[], &[], &[], &[]], state, setpoints)
    }));
    runner.execute_steps(limits, &mut steps);
    for step in &mut steps {
        while let Some(suspension) = step.suspension.take() {
            suspension.resume_step(step, limits.time_slice);
        }
    }
    let results = Vec::from_iter(steps.into_iter().map(|step| step.result));
    results.into_iter().zip(buffers).map(|(result, buffers)| result.map(|()| buffers)).collect()
}

/// Loop `i` must fail with `expected_errors[i]` in its message, and the loops from 100 on must be unaffected.
#[track_caller]
fn assert_fails_alone(program: &Program, expected_errors: &[&str]) {
    let (runner, trusted) = (StepRunner::new(program).unwrap(), program.with_isolation(false));
    let healthy = execute_batch(&StepRunner::new(&trusted).unwrap(), &trusted, &LONG_LIMITS, &[100, 101, 102]);
    assert!(healthy.iter().all(Result::is_ok));
    for (loop_id, &expected) in (0..).zip(expected_errors) {
        let limits = if expected == "timeout" { &SHORT_LIMITS } else { &LONG_LIMITS };
        let [first, failed, second, failed_again, third] =
            execute_batch(&runner, program, limits, &[100, loop_id, 101, loop_id, 102]).try_into().unwrap();
        for error in [failed, failed_again].map(Result::err) {
            assert!(
                error.as_ref().is_some_and(|error| error.to_string().contains(expected)),
                "loop {loop_id}: {error:?}"
            );
        }
        assert_eq!([first, second, third], healthy[..], "beside loop {loop_id}");
    }
}

pub fn create_program(step: fn(&mut u64, &Input, &mut [f32])) -> Program {
    Program::new(TestController::new(step)).unwrap()
}

#[test]
fn each_kind_of_crash_and_hang_in_c_fails_only_that_step() {
    let declarations =
        "#define _DEFAULT_SOURCE\n#include <signal.h>\n#include <stdio.h>\n#include <stdlib.h>\n#include <unistd.h>
        static void *volatile sink;
        static int recurse(volatile int depth) { sink = malloc(20); return recurse(depth + 1) + depth; }
        __attribute__((noinline)) static void fill_array(void) { char array[8 << 20]; *(volatile char *)(sink = array) = 1; }";
    let defects = "volatile int zero = 0; sigset_t signals;
        switch (input->period == 7 ? (int)input->loop_id : -1) {
            case 0: *(volatile int *)(size_t)zero = 1; break;
            case 1: abort();
            case 2: exit(0);
            case 3: recurse(0); break;
            case 4: for (volatile int index = 0; index < 100; index++) ((volatile char *)state_bytes)[index] = 1; break;
            case 5: for (volatile int index = 0; index < 100; index++) ((volatile float *)setpoints)[index] = 1; break;
            case 6: __builtin_trap();
            case 7: close(2); sink = malloc(5000); free(sink); free(sink); break;
            case 8: fill_array(); break;
            case 9: for (;;) *(char *)(sink = malloc(1 << 20)) = 1;
            case 10: for (;;) zero = 0;
            case 11: for (;;) sleep(100);
            case 12: for (;;) free(sink = malloc(5000));
            case 13: for (flockfile(stdout);;) zero = 0;
            case 14: sigfillset(&signals); for (sigprocmask(SIG_SETMASK, &signals, NULL);;) zero = 0;
            default: flockfile(stdout); funlockfile(stdout);
        }";
    let source = format!("{declarations}\n{}", EXAMPLE.replace(STEP_START, &format!("{defects} {STEP_START}")));
    let crashes = ["SEGV", "ABRT", "exit", "SEGV", "SEGV", "SEGV", "crashed", "ABRT", "SEGV", "SEGV"];
    assert_fails_alone(&load_source(&source).unwrap().program, &[&crashes[..], &["timeout"; 5]].concat());
}

#[test]
fn a_write_just_outside_the_state_or_the_setpoints_crashes() {
    let defects = "volatile int size = sizeof(controller_state), one = 1;
        switch (input->period == 7 ? (int)input->loop_id : -1) {
            case 0: ((char *)state_bytes)[size] = 0; break;
            case 1: ((char *)state_bytes)[-one] = 0; break;
            case 2: setpoints[one] = 0;
        }";
    let source = EXAMPLE.replace(STEP_START, &format!("{defects} {STEP_START}"));
    assert_fails_alone(&load_source(&source).unwrap().program, &["SEGV"; 3]);
}

/// Each index aims at the library's table, as far as its 32 bits reach.
#[test]
fn a_write_with_any_32_bit_index_into_the_state_the_setpoints_or_the_stack_crashes() {
    let defects = "static volatile double table = 1; volatile double scratch[1];
        volatile double *volatile arrays[] = {state_bytes, (double *)setpoints, scratch};
        if (input->period == 7 && input->loop_id < 3) {
            intptr_t index = ((intptr_t)&table - (intptr_t)arrays[input->loop_id]) / 8;
            arrays[input->loop_id][index < INT32_MIN ? INT32_MIN : index > UINT32_MAX ? UINT32_MAX : index] = 2;
        }
        setpoints[0] = table; return;";
    assert_fails_alone(&load_source(&crate::c_linking::create_source("", defects)).unwrap().program, &["SEGV"; 3]);
}

fn recurse(depth: u64) -> u64 {
    let values = black_box(vec![1_u8; 200]);
    if black_box(depth) == u64::MAX { 0 } else { recurse(depth + 1) + u64::from(black_box(&values)[0]) }
}

#[test]
fn each_kind_of_crash_and_hang_in_rust_fails_only_that_step() {
    let program = create_program(|state, input, setpoints| match (input.period, input.loop_id) {
        (PERIOD, 0) => *state = recurse(0),
        (PERIOD, 1) => std::process::abort(),
        (PERIOD, 2) => std::process::exit(0),
        (PERIOD, 3) => panic!("planted"),
        (PERIOD, 4) => setpoints[2] = f32::NAN,
        (PERIOD, 5) => std::thread::sleep(Duration::MAX),
        // The thread keeps writing to the state after the step has timed out.
        (PERIOD, 6) => std::thread::scope(|scope| {
            scope.spawn(|| (0..u64::MAX).for_each(|_| *black_box(&mut *state) = 777));
        }),
        _ => {
            (0..5000).for_each(|index| _ = black_box(index));
            setpoints[0] = *black_box(state) as f32;
        }
    });
    assert_fails_alone(&program, &["SEGV", "ABRT", "exit", "isolation.rs:", "setpoint 2 is NaN", "timeout", "timeout"]);
}

#[expect(clippy::disallowed_methods, reason = "this clock times steps and is no input of one")]
fn measure_time(function: impl FnOnce()) -> Duration {
    let started_at = Instant::now();
    function();
    started_at.elapsed()
}

/// Takes about 100 ms of processor time.
fn compute_table() -> f32 {
    (0..1_500_000).map(|index| black_box(math::sin(f64::from(index) * 1e3))).fold(1.0, |first, _| first)
}

#[test]
fn a_table_that_every_step_uses_is_computed_before_the_first_and_survives_a_crash() {
    static TABLE: LazyLock<f32> = LazyLock::new(compute_table);
    let program = create_program(|_, input, setpoints| {
        setpoints[0] = *TABLE;
        if input.loop_id == 9 {
            std::process::abort();
        }
    });
    let outcomes = execute_batch(&StepRunner::new(&program).unwrap(), &program, &SHORT_LIMITS, &[0, 9, 1]);
    assert_eq!(Vec::from_iter(outcomes.iter().map(Result::is_ok)), [true, false, true], "{outcomes:?}");
}

#[test]
fn a_table_of_a_rare_branch_costs_timeouts_only_until_it_is_complete() {
    static TABLE: LazyLock<f32> = LazyLock::new(compute_table);
    let program =
        create_program(|_, input, setpoints| setpoints[0] = if input.period == PERIOD { *TABLE } else { 0.0 });
    let runner = StepRunner::new(&program).unwrap();
    assert_eq!(execute_batch(&runner, &program, &SHORT_LIMITS, &[0, 1]), [const { Err(StepError::Timeout) }; 2]);
    while runner.continue_initialization(1_000_000) {}
    assert_eq!(execute_batch(&runner, &program, &SHORT_LIMITS, &[0])[0].as_ref().unwrap().1[0], 1.0);
}

#[test]
fn a_controller_with_a_thread_pool_gets_its_threads_in_each_process() {
    use std::sync::mpsc::{SyncSender, sync_channel};
    static POOL: LazyLock<SyncSender<SyncSender<f32>>> = LazyLock::new(|| {
        let (sender, requests) = sync_channel::<SyncSender<f32>>(1);
        std::thread::spawn(move || requests.iter().for_each(|reply| reply.send(3.0).unwrap()));
        sender
    });
    let program = create_program(|_, _, setpoints| {
        let (reply, result) = sync_channel(1);
        POOL.send(reply).unwrap();
        setpoints[0] = result.recv().unwrap();
    });
    let outcomes = execute_batch(&StepRunner::new(&program).unwrap(), &program, &LONG_LIMITS, &[0]);
    assert_eq!(outcomes[0].as_ref().unwrap().1[0], 3.0);
}

#[test]
fn a_thread_that_a_step_leaves_running_causes_no_timeout_of_another_loop() {
    static LOCK: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let program = create_program(|_, input, _| {
        if (input.period, input.loop_id) != (PERIOD, 0) {
            return drop(LOCK.lock());
        }
        std::thread::spawn(|| {
            let _guard = LOCK.lock();
            (0..u64::MAX).for_each(|index| _ = black_box(index));
        });
        while LOCK.try_lock().is_ok() {}
    });
    let runner = StepRunner::new(&program).unwrap();
    assert!(execute_batch(&runner, &program, &LONG_LIMITS, &[0])[0].is_ok());
    assert_eq!(execute_batch(&runner, &program, &SHORT_LIMITS, &[100]).remove(0).err(), None);
}

#[test]
fn a_leak_in_every_step_ends_its_process_and_fails_no_step() {
    let program = create_program(|_, input, setpoints| {
        if input.period == PERIOD {
            black_box(Vec::<u8>::with_capacity(100 << 20)).leak();
        }
        setpoints[0] = std::process::id() as f32;
    });
    let runner = StepRunner::new(&program).unwrap();
    let mut process_ids =
        Vec::from_iter((0..20).map(|_| execute_batch(&runner, &program, &LONG_LIMITS, &[0]).remove(0).unwrap().1[0]));
    process_ids.dedup();
    assert!(process_ids.len() >= 4, "{process_ids:?}");
}

#[test]
fn a_step_is_never_ended_before_its_timeout() {
    let program = create_program(|_, input, _| while black_box(input.period) == PERIOD {});
    let runner = StepRunner::new(&program).unwrap();
    for _ in 0..10 {
        let execute = || assert_eq!(execute_batch(&runner, &program, &SHORT_LIMITS, &[0]), [Err(StepError::Timeout)]);
        assert!(measure_time(execute) >= Duration::from_nanos(SHORT_LIMITS.timeout as u64));
    }
}

/// While it sleeps with its signals blocked, a process does nothing, just as while it is preempted or stopped.
#[test]
fn a_pause_far_above_the_timeout_does_not_end_a_step() {
    let pause = "sigset_t all, previous; sigfillset(&all); sigprocmask(SIG_SETMASK, &all, &previous);
        usleep(input->period == 7 ? 100000 : 0); sigprocmask(SIG_SETMASK, &previous, NULL);";
    let source = EXAMPLE.replace(STEP_START, &format!("{pause} {STEP_START}"));
    let source = format!("#define _DEFAULT_SOURCE\n#include <signal.h>\n#include <unistd.h>\n{source}");
    let program = load_source(&source).unwrap().program;
    assert!(execute_batch(&StepRunner::new(&program).unwrap(), &program, &SHORT_LIMITS, &[0])[0].is_ok());
}

#[test]
fn the_times_of_different_steps_do_not_add_up_and_a_batch_may_exceed_the_shared_memory() {
    let program = create_program(|state, input, setpoints| {
        (0..20_000).for_each(|index| _ = black_box(index));
        setpoints[0] = (*state + u64::from(input.loop_id)) as f32;
    });
    let outcomes =
        execute_batch(&StepRunner::new(&program).unwrap(), &program, &SHORT_LIMITS, &Vec::from_iter(0..2000));
    assert!((0..).zip(outcomes).all(|(loop_id, outcome)| outcome.unwrap().1[0] == (2 * loop_id) as f32));
}

#[test]
fn a_crash_or_a_hang_in_another_function_affects_only_that_call() {
    let functions = "static void fail_on(float value) { if (value == 2) __builtin_trap(); for (volatile float x = value; x == 3;); }
        static void halve(float *held) { fail_on(held[0]); held[0] /= 2; }
        bool quorumloop_is_latching_command(const float *values) { fail_on(values[0]); return true; }
        bool quorumloop_convert_state(void *state, const quorumloop_stored_state *stored) { fail_on(2); return true; }
        static const quorumloop_plant PLANT";
    let source = EXAMPLE.replace("static const quorumloop_plant PLANT", functions);
    let program =
        load_source(&source.replace(".step = step,", ".step = step, .write_safe_setpoints = halve,")).unwrap().program;
    let arguments = [[1.0], [2.0], [4.0], [3.0], [5.0]];
    for is_prepared in [false, true] {
        let arguments = arguments.map(|[value]| [if is_prepared && value > 3.0 { 2.0 * value } else { value }]);
        if is_prepared {
            program.prepare_safe_setpoints(arguments.iter().map(|values| &values[..]));
        }
        for (mut held, is_valid) in arguments.into_iter().zip([true, false, true, false, true]) {
            let expected = if is_valid { held[0] / 2.0 } else { 0.0 };
            assert_eq!(program.is_latching_command(&held), is_valid);
            program.write_safe_setpoints(&mut held);
            assert_eq!(held, [expected]);
        }
    }
    let stored_controller = &load_source(EXAMPLE).unwrap().program.get_identity();
    let conversion = Conversion {
        loop_id: 0,
        stored_controller,
        stored_period_ns: 2_000_000,
        period_ns: 2_000_000,
        retention: None,
    };
    let mut state = vec![0; program.get_state_size()];
    assert_eq!(program.convert_state(&conversion, &state.clone(), &mut state), Err(ConversionError::NotConverted));
}

#[test]
fn a_function_named_step_without_static_is_the_librarys_own() {
    let registration = load_source(&EXAMPLE.replace("static void step(", "void step(")).unwrap();
    assert_eq!(check_controller(&registration, &create_short_settings()).findings, []);
}

#[test]
fn a_step_is_timed_by_its_processor_time_unless_it_hangs() {
    let measure_time = |step: fn(&mut u64, &Input, &mut [f32])| {
        Program::new(TestController::new(step)).unwrap().with_period(200_000_000).measure_step_time()
    };
    let slow_time = measure_time(|state, _, _| (0..2_000_000).for_each(|_| *state = black_box(*state + 1)));
    let quick_time = measure_time(|_, _, _| ());
    assert!(slow_time > Some(100_000) && quick_time.is_some_and(|time| time < 30_000), "{slow_time:?}, {quick_time:?}");
    let program = Program::new(TestController::new(|_, _, _| while black_box(true) {})).unwrap();
    assert_eq!(program.without_warm_up().measure_step_time(), None);
}
