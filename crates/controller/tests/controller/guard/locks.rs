//! A step that fails leaves no lock of the runtime held. Each test runs in a process of its own, because such a lock
//! would deadlock the other tests.

use std::hint::black_box;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};
use std::time::Duration;

use quorumloop_controller::*;

use crate::c_library::{EXAMPLE, STEP_START, create_loop, load_source};
use crate::guard::execute_once;

const CHILD_VARIABLE: &str = "QUORUMLOOP_TEST_IS_CHILD";
const STEP_TIMEOUT: Duration = Duration::from_micros(400);
const HEADERS: [&str; 8] = ["link", "malloc", "pthread", "signal", "stdio", "stdlib", "string", "unistd"];

/// Runs the calling test again in a child process, which is killed after 60 s. Returns `None` in the child.
fn run_in_child_process(test: impl FnOnce()) -> Option<Output> {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        test();
        return None;
    }
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -c 0; exec timeout --foreground --signal=KILL 60 \"$@\"", "sh"]);
    command.arg(std::env::current_exe().unwrap()).args(["--exact", "--nocapture"]);
    Some(command.arg(std::thread::current().name().unwrap()).env(CHILD_VARIABLE, "1").output().unwrap())
}

fn assert_passes_in_child_process(test: impl FnOnce()) {
    let Some(output) = run_in_child_process(test) else { return };
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}

fn assert_aborts_in_child_process(test: impl FnOnce()) {
    let Some(output) = run_in_child_process(test) else { return };
    assert_eq!(output.status.signal(), Some(libc::SIGABRT), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("terminating, because a control step"), "{output:?}");
}

/// The step executes `failure` if it has a command, and otherwise `check`.
fn load_controller(declarations: &str, failure: &str, check: &str) -> Registration {
    let includes = HEADERS.map(|name| format!("#include <{name}.h>\n")).concat();
    let source = EXAMPLE.replace(STEP_START, &format!("if (input->command) {{ {failure} }} {check} {STEP_START}"));
    load_source(&format!("#define _GNU_SOURCE\n{includes}{declarations}\n{source}")).unwrap()
}

fn execute_failure(registration: &Registration, timeout: Duration) -> StepError {
    let mut closed_loop = create_loop(registration);
    closed_loop.command = Some(vec![1.0]);
    with_step_timeout(timeout, || closed_loop.execute_step()).unwrap_err()
}

/// The locks of streams and of the loader are recursive, so `check` runs on another thread.
fn assert_timeouts_release_locks(declarations: &str, failure: &str, check: &str) {
    assert_passes_in_child_process(|| {
        let registration = load_controller(declarations, failure, check);
        for _ in 0..10 {
            assert_eq!(execute_failure(&registration, STEP_TIMEOUT), StepError::Timeout);
            std::thread::scope(|scope| _ = scope.spawn(|| create_loop(&registration).run_period().unwrap()));
        }
    });
}

/// `mallinfo` walks the free blocks under the allocator's lock, so the step holds that nearly all the time.
#[test]
fn a_timeout_waits_for_the_lock_of_the_allocator_to_be_released() {
    let declarations = "static void *blocks[100000]; __attribute__((constructor)) static void fragment_heap(void) {
        for (int index = 0; index < 100000; index++) blocks[index] = malloc(200);
        for (int index = 0; index < 100000; index += 2) free(blocks[index]);
    }";
    assert_timeouts_release_locks(declarations, "for (;;) mallinfo();", "mallinfo();");
}

#[test]
fn a_timeout_waits_for_the_lock_of_a_c_stream_to_be_released() {
    let declarations = "static FILE *stream;
        __attribute__((constructor)) static void open_stream(void) { stream = fopen(\"/dev/null\", \"w\"); }";
    assert_timeouts_release_locks(declarations, "for (;;) fprintf(stream, \"%1000000d\", 1);", "fflush(stream);");
}

#[test]
fn a_timeout_in_a_callback_waits_for_the_lock_of_its_caller_to_be_released() {
    let declarations = "static int spin(struct dl_phdr_info *info, size_t size, void *data) {
        for (volatile int count = 0; count < 20000; count++) {}
        return 0;
    }";
    let call = "dl_iterate_phdr(spin, NULL);";
    assert_timeouts_release_locks(declarations, &format!("for (;;) {call}"), call);
}

#[test]
fn a_timeout_waits_for_the_handler_of_another_signal_to_return() {
    let declarations = "static volatile int is_in_handler;
        static void spin(int signal) { is_in_handler = 1; usleep(100000); is_in_handler = 0; }";
    let failure = "signal(SIGUSR1, spin); for (;;) raise(SIGUSR1);";
    assert_timeouts_release_locks(declarations, failure, "if (is_in_handler) abort();");
}

#[test]
fn a_timeout_waits_for_the_locks_of_rusts_streams_to_be_released() {
    struct SlowValue;

    impl std::fmt::Display for SlowValue {
        fn fmt(&self, _: &mut std::fmt::Formatter) -> std::fmt::Result {
            (0..100_000).for_each(|index| _ = black_box(index));
            Ok(())
        }
    }

    assert_passes_in_child_process(|| {
        for _ in 0..10 {
            let print_to_stdout = |_: &mut u64, _: &Input, _: &mut [f32]| loop {
                print!("{SlowValue}")
            };
            let print_to_stderr = |_: &mut u64, _: &Input, _: &mut [f32]| loop {
                eprint!("{SlowValue}")
            };
            assert_eq!(execute_once(STEP_TIMEOUT, print_to_stdout), Err(StepError::Timeout));
            assert_eq!(execute_once(STEP_TIMEOUT, print_to_stderr), Err(StepError::Timeout));
            std::thread::spawn(|| drop((std::io::stdout().lock(), std::io::stderr().lock()))).join().unwrap();
        }
    });
}

#[test]
fn a_step_that_blocks_without_a_lock_of_the_runtime_is_ended() {
    let declarations = "static char buffer[1 << 20];";
    let lock = "pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER; pthread_mutex_lock(&mutex);";
    let failure = format!(
        "switch (input->period) {{
            case 0: {{ {lock} pthread_mutex_lock(&mutex); }}
            case 1: {{ {lock} pthread_cond_t condition = PTHREAD_COND_INITIALIZER; pthread_cond_wait(&condition, &mutex); }}
            case 2: {{ int descriptors[2]; pipe(descriptors); read(descriptors[0], buffer, 1); }}
            case 3: for (;;) pause();
            case 4: for (void *(*volatile fill)(void *, int, size_t) = memset;;) fill(buffer, 1, sizeof buffer);
        }}"
    );
    assert_passes_in_child_process(|| {
        let registration = load_controller(declarations, &failure, "");
        for period in 0..5 {
            let mut closed_loop = create_loop(&registration);
            (0..period).for_each(|_| closed_loop.run_period().unwrap());
            closed_loop.command = Some(vec![1.0]);
            assert_eq!(with_step_timeout(STEP_TIMEOUT, || closed_loop.execute_step()), Err(StepError::Timeout));
        }
        assert_eq!(
            execute_once(STEP_TIMEOUT, |_, _, _| loop {
                std::thread::park()
            }),
            Err(StepError::Timeout)
        );
    });
}

#[test]
fn a_step_that_hangs_with_a_corrupt_stack_is_ended() {
    let failure = "for (volatile size_t *slot = __builtin_frame_address(0);;) slot[0] = slot[1] = 0x1000;";
    assert_timeouts_release_locks("", failure, "mallinfo();");
}

#[test]
fn a_crash_in_the_c_library_that_leaves_no_lock_fails_only_that_step() {
    assert_passes_in_child_process(|| {
        let registration = load_controller("static char *volatile null;", "snprintf(null, 9, \"%p\", input);", "");
        assert!(matches!(execute_failure(&registration, Duration::from_secs(10)), StepError::Crash { .. }));
        create_loop(&registration).run_period().unwrap();
    });
}

#[test]
fn a_crash_that_leaves_the_allocator_locked_aborts_the_process() {
    let double_free = "void *volatile block = malloc(5000), *volatile next = malloc(5000); free(block); free(block);";
    assert_aborts_in_child_process(|| {
        execute_failure(&load_controller("", double_free, ""), Duration::from_secs(10));
    });
}

#[test]
fn a_call_of_the_runtime_that_never_returns_aborts_the_process() {
    let failure = "int descriptors[2]; pipe(descriptors); fgetc(fdopen(descriptors[0], \"r\"));";
    assert_aborts_in_child_process(|| {
        _ = execute_failure(&load_controller("", failure, ""), Duration::from_millis(200))
    });
}
