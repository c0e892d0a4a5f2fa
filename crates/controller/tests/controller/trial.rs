//! Synthetic steps change nothing, and a fingerprint depends neither on the host nor on a part of the trial run.

use std::sync::OnceLock;

use quorumloop_controller::*;

use crate::c_library::{EXAMPLE, load_source};
use crate::c_linking::create_source;
use crate::isolation::create_program;

const RANGE: &str = "#include <stdint.h>
    void quorumloop_get_plausible_range(uint32_t index, float *minimum, float *maximum) { *minimum = 0, *maximum = 10; }";

/// With a parameter hash, only the trial run tells libraries apart.
fn load_hashed_program(declarations: &str, statements: &str) -> Program {
    let source = create_source(declarations, statements).replace(".version = 1,", ".version = 1, .parameter_hash = 9,");
    load_source(&source).unwrap().program
}

#[test]
fn a_constant_that_is_computed_on_first_use_gets_the_real_period() {
    static PERIOD_MS: OnceLock<f32> = OnceLock::new();
    let program = create_program(|_, input, setpoints| {
        setpoints[0] = *PERIOD_MS.get_or_init(|| (input.period_ns / 1_000_000) as f32);
    });
    for period_ms in [20, 2, 10] {
        let (mut state, mut setpoints) = (vec![0; program.get_state_size()], program.get_default_setpoints());
        let context = StepContext { period_ns: period_ms * 1_000_000, ..StepContext::default() };
        program.finish_steps(
            i64::from(u32::MAX),
            &mut [Step::new(context, Default::default(), &mut state, &mut setpoints)],
        );
        assert_eq!(setpoints[0], period_ms as f32);
    }
}

#[test]
fn a_controller_depends_on_loop_numbers_unless_it_declares_otherwise() {
    let declared = load_source(&format!("{EXAMPLE} bool quorumloop_uses_loop_id(void) {{ return false; }}"));
    let undeclared = load_source(&create_source("", "if (input->period == 7) setpoints[0] = input->loop_id;"));
    let programs = [declared.unwrap().program, undeclared.unwrap().program, create_program(|_, _, _| {})];
    assert_eq!(programs.map(|program| program.depends_on_loop_numbers(&[[1, 2]])), [false, true, true]);
}

#[test]
fn a_slow_or_failing_first_step_hides_no_change() {
    let table = "static bool has_table; while (!has_table) has_table = clock() > 1.3 * CLOCKS_PER_SEC;";
    for statements in [table, "if (input->period_ns == 2000000) __builtin_trap();"] {
        let [first, second] = [1, 2].map(|gain| {
            let statements = format!("{statements} setpoints[0] = {gain} * input->values[0]; return;");
            load_hashed_program("#include <stdbool.h>\n#include <time.h>", &statements)
        });
        assert!(!second.has_fingerprint(first.get_fingerprint()), "{statements}");
    }
}

#[test]
fn a_trial_run_that_is_killed_is_repeated_or_gives_no_fingerprint() {
    let marker = tempfile::NamedTempFile::new().unwrap();
    let load_program = |call: String| {
        load_hashed_program("#include <signal.h>\n#include <unistd.h>", &format!("if ({call} == 0) raise(SIGKILL);"))
    };
    assert!(load_program(format!("access({:?}, F_OK)", marker.path())).compute_revision().is_err());
    let killed_once = load_program(format!("unlink({:?})", marker.path()));
    assert_eq!(killed_once.get_fingerprint(), load_hashed_program("", "").get_fingerprint());
    assert!(!marker.path().exists());
}

#[test]
fn the_trial_run_passes_only_plausible_readings() {
    let guarded = load_hashed_program(RANGE, "if (input->values[0] < 0 || input->values[0] > 10) __builtin_trap();");
    assert_eq!(guarded.get_fingerprint(), load_hashed_program(RANGE, "").get_fingerprint());
}

#[test]
fn the_fingerprint_of_a_leaking_step_does_not_depend_on_the_limit_on_open_files() {
    let load_program = |file_count_max: u32, failure: &str| {
        let statements = format!(
            "setrlimit(RLIMIT_NOFILE, &(struct rlimit){{{file_count_max}, {file_count_max}}});
            if (!fopen(\"/dev/null\", \"r\")) {failure};"
        );
        load_hashed_program("#include <stdio.h>\n#include <sys/resource.h>", &statements)
    };
    let expected = load_hashed_program("", "").get_fingerprint();
    for (file_count_max, failure) in [(50, "return"), (500, "return"), (500, "__builtin_trap()")] {
        assert_eq!(load_program(file_count_max, failure).get_fingerprint(), expected, "{file_count_max}, {failure}");
    }
    assert!(load_program(10, "return").compute_revision().is_err());
}

#[test]
fn only_a_library_that_cannot_read_its_host_is_self_contained() {
    let headers = "#include <math.h>\n#include <stdio.h>\n#include <stdlib.h>\nextern char **environ;";
    for (expression, expected) in [
        ("sinf(input->values[0]) + sqrtf(input->values[0])", true),
        ("!getenv(\"LIMIT\")", false),
        ("!environ[0]", false),
        ("!fopen(\"limit\", \"r\")", false),
    ] {
        let program = load_hashed_program(headers, &format!("setpoints[0] = {expression}; return;"));
        assert_eq!(program.is_self_contained(), expected, "{expression}");
    }
    assert!(!create_program(|_, _, _| {}).is_self_contained());
}

#[test]
#[should_panic(expected = "two control laws have one fingerprint")]
fn known_issue_a_lock_that_the_trial_run_poisons_hides_a_changed_control_law() {
    fn step_under_lock<const GAIN: u8>(_: &mut u64, input: &Input, setpoints: &mut [f32]) {
        static LOCK: std::sync::Mutex<()> = std::sync::Mutex::new(());
        let _guard = LOCK.lock().unwrap();
        assert!(!input.is_state_lost);
        setpoints[0] = GAIN.into();
    }
    let [first, second] = [step_under_lock::<1>, step_under_lock::<2>].map(create_program);
    crate::assert_promise(first.get_fingerprint() != second.get_fingerprint(), "two control laws have one fingerprint");
}
