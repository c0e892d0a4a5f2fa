//! Exhausted resources and stalls of the host become neither the result of a step nor a lasting answer to a query.

use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use quorumloop_controller::*;
use rustix::process::{Pid, Signal, kill_process};

use crate::c_library::load_source;
use crate::c_linking::create_source;
use crate::isolation::{LONG_LIMITS, PERIOD, create_program, execute_batch};

#[test]
fn a_leaking_step_that_handles_a_failed_allocation_keeps_its_results() {
    for allocation in ["malloc(100 << 20)", "fopen(\"/dev/null\", \"r\")"] {
        let statements = format!(
            "if (input->period != 7) return; setrlimit(RLIMIT_NOFILE, &(struct rlimit){{20, 20}});
            void *volatile resource = {allocation}; setpoints[0] = resource != NULL; return;"
        );
        let headers = "#include <stdio.h>\n#include <stdlib.h>\n#include <sys/resource.h>";
        let program = load_source(&create_source(headers, &statements)).unwrap().program;
        let outcomes = execute_batch(&StepRunner::new(&program).unwrap(), &program, &LONG_LIMITS, &[0; 40]);
        assert_eq!(Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.unwrap().1[0])), [1.0; 40]);
    }
}

#[test]
fn leaked_threads_fail_no_step() {
    let program = create_program(|_, input, _| {
        if input.period == PERIOD {
            std::thread::Builder::new().stack_size(100 << 20).spawn(|| std::thread::sleep(Duration::MAX)).unwrap();
        }
    });
    let outcomes = execute_batch(&StepRunner::new(&program).unwrap(), &program, &LONG_LIMITS, &[0; 40]);
    assert_eq!(outcomes.into_iter().find_map(Result::err), None);
}

/// `statements` start `write_safe_setpoints`, which otherwise holds its argument, and `is_latching_command`.
fn load_queries(statements: &str) -> Program {
    let functions = format!(
        "#include <stdbool.h>\n#include <unistd.h>
        static void hold(float *held) {{ {statements} }}
        bool quorumloop_is_latching_command(const float *values) {{ {statements} return true; }}"
    );
    let source = create_source(&functions, "").replace(".step = step,", ".step = step, .write_safe_setpoints = hold,");
    load_source(&source).unwrap().program
}

fn compute_safe_setpoint(program: &Program) -> f32 {
    let mut held = [0.5];
    program.write_safe_setpoints(&mut held);
    held[0]
}

#[test]
fn a_failed_query_is_repeated_once_its_cause_has_passed() {
    for failure in ["for (;;) pause();", "_exit(1);"] {
        let marker = tempfile::NamedTempFile::new().unwrap();
        let program = load_queries(&format!("if (access({:?}, F_OK) == 0) {failure}", marker.path()));
        let call_queries = || (compute_safe_setpoint(&program), program.is_latching_command(&[2.0]));
        assert_eq!(call_queries(), (0.0, false));
        drop(marker);
        let mut attempts = (0..600).inspect(|_| std::thread::sleep(Duration::from_millis(20)));
        assert!(attempts.any(|_| call_queries() == (0.5, true)), "{failure}");
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "the test reads the clock, and no step")]
fn the_safe_setpoints_wait_for_no_stopped_or_replaced_zygote() {
    for signal in [Signal::STOP, Signal::KILL] {
        // The argument 7 returns the zygote's id, and 8 ends the process. A warm-up lasts while the file exists.
        let directory = tempfile::tempdir().unwrap();
        let marker = directory.path().join("marker");
        let functions = "#include <unistd.h>
            static void hold(float *held) { if (*held == 8) _exit(1); if (*held == 7) *held = getppid(); }";
        let source = create_source(functions, &format!("while (access({marker:?}, F_OK) == 0) usleep(1000);"));
        let program = load_source(&source.replace(".step = step,", ".step = step, .write_safe_setpoints = hold,"));
        let program = program.unwrap().program;
        let compute_setpoint = |value| {
            let mut held = [value];
            program.write_safe_setpoints(&mut held);
            held[0]
        };
        let list_attempts = || (0..1500).inspect(|_| std::thread::sleep(Duration::from_millis(20)));
        let zygote = list_attempts().find_map(|_| Pid::from_raw(compute_setpoint(7.0) as i32)).unwrap();
        std::fs::write(&marker, "").unwrap();
        kill_process(zygote, signal).unwrap();
        let started_at = std::time::Instant::now();
        // Spares may be left, and each of these uses some up.
        let values = [8.0, 8.0, 0.5].map(compute_setpoint);
        let duration = started_at.elapsed();
        std::fs::remove_file(&marker).unwrap();
        if signal == Signal::STOP {
            kill_process(zygote, Signal::CONT).unwrap();
        }
        assert!(values == [0.0; 3] && duration < Duration::from_secs(4), "{signal:?}: {values:?} after {duration:?}");
        assert!(list_attempts().any(|_| compute_setpoint(0.25) == 0.25), "{signal:?}");
    }
}

#[test]
fn the_time_for_which_a_query_blocks_counts_towards_its_timeout() {
    // Each time slice interrupts one sleep, so the call needs more slices than a query has, on any host.
    let program = load_queries("for (int index = 0; index < 30; index++) usleep(1000);");
    assert_eq!(compute_safe_setpoint(&program), 0.0);
}

/// A worker with many suspended steps gives each a slice that rarely.
#[test]
fn a_blocked_step_times_out_after_few_slices_if_they_are_far_apart() {
    let program = create_program(|_, input, _| {
        if input.period == PERIOD {
            std::thread::sleep(Duration::MAX);
        }
    });
    let (mut state, mut setpoints) = (vec![0; program.get_state_size()], program.get_default_setpoints());
    let context = StepContext { period: PERIOD, ..StepContext::default() };
    let mut steps = [Step::new(context, Default::default(), &mut state, &mut setpoints)];
    let (runner, limits) = (StepRunner::new(&program).unwrap(), StepLimits { timeout: 50_000_000, ..LONG_LIMITS });
    runner.execute_steps(&limits, &mut steps);
    let ([step], mut slice_count) = (&mut steps, 0);
    while let Some(suspension) = step.suspension.take() {
        std::thread::sleep(Duration::from_millis(10));
        suspension.resume_step(step, limits.time_slice);
        slice_count += 1;
    }
    // The slices alone would reach the limit of 200 ms after 1,000.
    assert!(step.result == Err(StepError::Timeout) && slice_count < 500, "{slice_count}");
}

/// Returns the first setpoint of 40 steps that evaluate `has_allocated` and then overwrite `errno`.
fn execute_leaking_steps(has_allocated: &str) -> Vec<f32> {
    let statements = format!(
        "if (input->period != 7) return; void *block, *volatile memory; size_t size = 100 << 20;
        setpoints[0] = {has_allocated}; errno = 0; return;"
    );
    let headers = "#include <errno.h>\n#include <stdlib.h>\n#include <sys/mman.h>";
    let program = load_source(&create_source(headers, &statements)).unwrap().program;
    let outcomes = execute_batch(&StepRunner::new(&program).unwrap(), &program, &LONG_LIMITS, &[0; 40]);
    Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.unwrap().1[0]))
}

#[test]
fn a_leaking_step_that_overwrites_errno_keeps_its_results() {
    for has_allocated in [
        "(memory = malloc(size)) != NULL",
        "(memory = calloc(size, 1)) != NULL",
        "(memory = malloc(1), memory = realloc(memory, size)) != NULL",
        "(memory = aligned_alloc(64, size)) != NULL",
        "posix_memalign(&block, 64, size) == 0 && (memory = block)",
        "mmap(NULL, size, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED",
        "mmap(NULL, 5 * size, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED",
    ] {
        assert_eq!(execute_leaking_steps(has_allocated), [1.0; 40], "{has_allocated}");
    }
}

#[test]
fn a_panic_that_poisons_a_lock_fails_no_other_step() {
    static TABLE: std::sync::Mutex<[f32; 2]> = std::sync::Mutex::new([3.0; 2]);
    let program = create_program(|_, input, setpoints| {
        let index = if input.period == PERIOD { input.loop_id as usize } else { 0 };
        // Both panics, of the index and of the poisoned lock, end with one location and one text.
        setpoints[0] = std::panic::catch_unwind(|| TABLE.lock().unwrap()[index]).expect("planted");
    });
    let runner = StepRunner::new(&program).unwrap();
    for loop_ids in [[0, 2, 1, 3, 0], [0, 1, 0, 1, 0]] {
        for (loop_id, outcome) in loop_ids.iter().zip(execute_batch(&runner, &program, &LONG_LIMITS, &loop_ids)) {
            match outcome {
                Ok((_, setpoints)) => assert_eq!((*loop_id < 2, setpoints[0]), (true, 3.0)),
                Err(error) => assert!(*loop_id >= 2 && error.to_string().contains("planted"), "{loop_id}: {error}"),
            }
        }
    }
}

/// It panics under a lock in loops above 1, and in the warm-up from its step `WARM_UP_INDEX` on. The lock is a static variable
/// whose poisoning leads to the same panic location, or with `IS_BOXED` one on the heap.
fn step_under_lock<const IS_BOXED: bool, const WARM_UP_INDEX: u64>(
    state: &mut u64,
    input: &Input,
    setpoints: &mut [f32],
) {
    static LOCK: Mutex<f32> = Mutex::new(3.0);
    static BOXED_LOCK: LazyLock<Box<Mutex<f32>>> = LazyLock::new(|| Box::new(3.0.into()));
    let fail_step = || -> ! { panic!("planted") };
    let value = if IS_BOXED { BOXED_LOCK.lock().unwrap() } else { LOCK.lock().unwrap_or_else(|_| fail_step()) };
    if input.loop_id > 1 || (input.period != PERIOD && *state >= WARM_UP_INDEX) {
        fail_step();
    }
    (*state, setpoints[0]) = (*state + 1, *value);
}

#[test]
fn a_lock_that_a_step_or_the_warm_up_poisons_fails_no_other_step() {
    let steps = [
        step_under_lock::<false, { u64::MAX }>,
        step_under_lock::<true, { u64::MAX }>,
        step_under_lock::<false, 0>,
        step_under_lock::<true, 0>,
        step_under_lock::<false, 3>,
        step_under_lock::<true, 3>,
    ];
    for (index, program) in steps.map(create_program).iter().enumerate() {
        let runner = StepRunner::new(program).unwrap();
        for loop_ids in [&[0, 2, 1, 3, 2, 0][..], &[2], &[0], &[2], &[2, 1]] {
            for (loop_id, outcome) in loop_ids.iter().zip(execute_batch(&runner, program, &LONG_LIMITS, loop_ids)) {
                match outcome {
                    Ok((_, setpoints)) => assert_eq!((*loop_id < 2, setpoints[0]), (true, 3.0)),
                    Err(error) => assert!(
                        *loop_id >= 2 && error.to_string().contains("planted"),
                        "program {index}, loop {loop_id}: {error}"
                    ),
                }
            }
        }
    }
}

/// A new process would delay the other loops, and lack the tables that their steps have computed.
#[test]
#[should_panic(expected = "a panic has replaced the process")]
fn known_issue_a_panic_that_poisons_no_lock_keeps_its_process() {
    static RARE_PROCESS_ID: LazyLock<u32> = LazyLock::new(std::process::id);
    let program = create_program(|_, input, setpoints| {
        assert!(input.period == PERIOD && input.loop_id == 0, "planted in loop {}", input.loop_id);
        setpoints[0] = *RARE_PROCESS_ID as f32;
    });
    let runner = StepRunner::new(&program).unwrap();
    let limits = StepLimits { time_slice: LONG_LIMITS.timeout, ..LONG_LIMITS };
    let outcomes = [(); 3].map(|()| execute_batch(&runner, &program, &limits, &[0, 1, 2, 0, 3])).concat();
    let mut setpoints = Vec::from_iter(outcomes.into_iter().flatten().map(|(_, setpoints)| setpoints));
    assert_eq!(setpoints.len(), 6);
    setpoints.dedup();
    crate::assert_promise(setpoints.len() == 1, "a panic has replaced the process");
}

#[test]
fn the_warm_up_computes_a_table_although_its_steps_without_a_command_panic() {
    static TABLE_PERIOD: std::sync::OnceLock<i64> = std::sync::OnceLock::new();
    let program = create_program(|_, input, setpoints| {
        setpoints[0] = u8::from(*TABLE_PERIOD.get_or_init(|| input.period) != PERIOD).into();
        assert!(input.period == PERIOD || input.command.is_some(), "planted");
    });
    let outcomes = execute_batch(&StepRunner::new(&program).unwrap(), &program, &LONG_LIMITS, &[0]);
    assert_eq!(outcomes[0].as_ref().unwrap().1[0], 1.0, "a real step has computed the table");
}

#[test]
fn a_poisoned_lock_on_the_heap_changes_no_other_loops_setpoint() {
    static GAIN: LazyLock<Box<Mutex<f32>>> = LazyLock::new(|| Box::new(7.0.into()));
    let program = create_program(|_, input, setpoints| {
        let gain = GAIN.lock();
        assert!(input.period != PERIOD || input.loop_id != 1, "planted");
        setpoints[0] = gain.map_or(0.0, |gain| *gain);
    });
    let runner = StepRunner::new(&program).unwrap();
    let outcomes = [(); 2].map(|()| execute_batch(&runner, &program, &LONG_LIMITS, &[0, 1, 2])).concat();
    let setpoints = Vec::from_iter(outcomes.into_iter().flatten().map(|(_, setpoints)| setpoints[0]));
    assert_eq!(setpoints, [7.0; 4]);
}

/// Executes a batch of 48 steps with a `batch_duration` of 5 ms. Returns the first setpoint of each finished step, the number of
/// suspended steps and the number of deferred ones.
fn execute_limited_batch(program: &Program, time_slice: i64) -> (Vec<f32>, usize, usize) {
    let mut buffers = vec![(vec![0; program.get_state_size()], program.get_default_setpoints()); 48];
    let mut steps = Vec::from_iter(buffers.iter_mut().zip(0..).map(|((state, setpoints), loop_id)| {
        let context = StepContext { loop_id, period: PERIOD, ..StepContext::default() };
        Step::new(context, Default::default(), state, setpoints)
    }));
    let limits = StepLimits { time_slice, batch_duration: 5_000_000, needs_durations: false, ..LONG_LIMITS };
    StepRunner::new(program).unwrap().execute_steps(&limits, &mut steps);
    let finished_steps = steps.iter().filter(|step| step.suspension.is_none() && !step.is_deferred);
    let suspended_count = steps.iter().filter(|step| step.suspension.is_some()).count();
    let deferred_count = steps.iter().filter(|step| step.is_deferred).count();
    (finished_steps.map(|step| step.setpoints[0]).collect(), suspended_count, deferred_count)
}

#[test]
fn a_batch_of_blocked_steps_ends_with_the_first() {
    let program = create_program(|_, input, _| {
        if input.period == PERIOD {
            std::thread::sleep(Duration::MAX);
        }
    });
    assert_eq!(execute_limited_batch(&program, 5_000_000), (vec![], 1, 47));
}

#[test]
fn a_batch_ends_by_elapsed_time_although_each_step_fits_its_time_slice() {
    let program = create_program(|_, input, setpoints| {
        if input.period == PERIOD {
            std::thread::sleep(Duration::from_millis(1));
        }
        setpoints[0] = 1.0 + input.loop_id as f32;
    });
    for is_isolated in [true, false] {
        let (setpoints, suspended_count, deferred_count) =
            execute_limited_batch(&program.with_isolation(is_isolated), 5_000_000);
        assert!(deferred_count > 0, "is_isolated={is_isolated}");
        assert_eq!(setpoints, Vec::from_iter((1..=48 - suspended_count - deferred_count).map(|value| value as f32)));
    }
}

/// The first step returns after its first pause, which ends the batch. Its process then answers 0.5 s late, as if preempted.
#[test]
fn a_step_behind_the_end_of_a_batch_does_not_count_as_finished() {
    let declarations = "#include <pthread.h>\n#include <sys/socket.h>\n#include <unistd.h>
        static int caller_socket, pair[2];
        static void *relay_answer(void *result) {
            char answer; read(pair[1], &answer, 1); usleep(500000); write(caller_socket, &answer, 1); return result;
        }
        static void delay_answer(void) {
            int descriptor = 3; pthread_t thread;
            while (getsockname(descriptor, &(struct sockaddr){0}, &(socklen_t){2}) != 0) descriptor++;
            caller_socket = dup(descriptor); socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair); dup2(pair[0], descriptor);
            pthread_create(&thread, NULL, relay_answer, NULL);
        }";
    let statements = "if (input->period == 7 && input->loop_id == 0) { usleep(1000000); delay_answer(); }
        setpoints[0] = 7; return;";
    let program = load_source(&create_source(declarations, statements)).unwrap().program;
    let mut buffers = [(); 2].map(|()| (vec![0; program.get_state_size()], program.get_default_setpoints()));
    let mut steps = Vec::from_iter(buffers.iter_mut().zip(0..).map(|((state, setpoints), loop_id)| {
        let context = StepContext { loop_id, period: PERIOD, ..StepContext::default() };
        Step::new(context, Default::default(), state, setpoints)
    }));
    let limits = StepLimits { time_slice: 20_000_000, batch_duration: 0, ..LONG_LIMITS };
    StepRunner::new(&program).unwrap().execute_steps(&limits, &mut steps);
    for step in &mut steps {
        while let Some(suspension) = step.suspension.take() {
            suspension.resume_step(step, limits.time_slice);
        }
    }
    let results = Vec::from_iter(steps.iter().map(|step| (!step.is_deferred).then_some(step.setpoints[0])));
    assert_eq!(results, [Some(7.0), None]);
}
