//! The commands that build, check and use a module.

use super::fixture::*;
use crate::fixture::{EXAMPLE, create_command, run_binary};
use std::fs;

fn check_source(declarations: &str, statements: &str, expected_status: i32) -> String {
    let directory = tempfile::tempdir().unwrap();
    build_module(directory.path(), &edit_example(declarations, statements));
    run_binary(
        directory.path(),
        "check-controller controller.wasm --period-count 300 --budget-us 100000",
        expected_status,
    )
}

#[test]
#[ignore = "needs clang for wasm32"]
fn check_controller_reports_fuel_and_time_and_accepts_scratch_memory() {
    let statements = "static volatile float scratch[9]; scratch[input->period % 9] = input->values[0];
        float *volatile block = malloc(4 + input->period % 99); *block = scratch[input->period % 9]; free(block);";
    let report = check_source("#include <stdlib.h>", statements, 0);
    assert!(
        ["step time: median", "fuel: median", "limit 32000000", "PASS"].iter().all(|text| report.contains(text)),
        "{report}"
    );
}

/// Each unit of fuel takes several nanoseconds here, so the fuel alone would last for many seconds.
#[test]
#[ignore = "needs clang for wasm32"]
fn an_endless_preparation_is_refused_after_its_timeout() {
    let declarations = "#include <stdint.h>\nvoid quorumloop_prepare_module(int64_t period_ns) { static volatile uint32_t next[1 << 21];
        for (uint32_t index = 0; index < 1 << 21; index++) next[index] = (index * 1664525 + 1013904223) % (1 << 21);
        for (uint32_t index = 0;;) index = next[next[next[index]]]; }";
    let report = check_source(declarations, "", 1);
    assert!(report.contains("a timeout of prepare_module"), "{report}");
}

#[test]
#[ignore = "needs clang for wasm32"]
fn check_controller_finds_static_state_and_a_table_of_a_rare_branch() {
    for (statements, expected) in [
        (
            "static float previous; float change = input->values[0] - previous; previous += change; *(float *)state_bytes += change;",
            "static variable",
        ),
        ("static int count; if (++count > 100000000) return;", "static variable"),
        (
            "static volatile float table[9999]; if (input->period == 77) for (int i = 0; !table[9998]; i++) table[i] = 1;",
            "on a table",
        ),
    ] {
        let report = check_source("", statements, 1);
        assert!(report.contains(expected) && report.matches("FAIL").count() == 1, "{report}");
    }
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_scenario_runs_a_module_whose_recording_is_checked_and_replayed() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    build_module(directory, EXAMPLE);
    let scenario = "controller_library = 'controller.wasm'\nloop_count = 3\nduration_ms = 1000\n\
        [[fault]]\nkind = 'equivocate'\nnode = 'replica3'";
    fs::write(directory.join("pressure.toml"), scenario).unwrap();
    assert!(run_binary(directory, "simulate pressure.toml --output-directory run", 0).contains("violations 0"));
    let check_recording = || run_binary(directory, "check run --controller-library controller.wasm", 0);
    assert!(!check_recording().contains("has changed"));
    run_binary(directory, "replay run --loop 1 --controller-library controller.wasm --csv loop.csv", 0);
    assert!(fs::read_to_string(directory.join("loop.csv")).unwrap().lines().count() > 400);
    build_module(directory, &EXAMPLE.replace("= 0.2f;", "= 0.3f;"));
    assert!(check_recording().contains("has changed"));
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_build_is_repeatable_and_a_failed_one_keeps_the_former_module() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, second] = directories.each_ref().map(|directory| {
        build_module(directory.path(), &edit_example("#include <assert.h>", "assert(input->period_ns);"));
        fs::read(directory.path().join("controller.wasm")).unwrap()
    });
    assert!(first == second);
    let directory = directories[0].path();
    for (declarations, statements, expected) in [
        ("", "syntax error", "the controller does not compile"),
        // None of these can be a value outside the module's hash.
        ("#include <stdlib.h>", "if (getenv(\"LIMIT\")) return;", "imports \"environ_get\""),
        ("#include <stdio.h>", "if (fopen(\"limit\", \"r\")) return;", "expected no imports"),
        ("#include <time.h>", "if (time(0)) return;", "imports \"clock_time_get\""),
        (
            "__attribute__((constructor)) static void hang(void) { for (volatile int i;;) i = 0; }",
            "",
            "initialization does not finish",
        ),
        (
            "#include <assert.h>\n__attribute__((constructor)) static void fail(void) { assert(1 > 2); }",
            "",
            "assertion failed: 1 > 2",
        ),
    ] {
        fs::write(directory.join("controller.c"), edit_example(declarations, statements)).unwrap();
        let output = run_binary(directory, "build-controller controller.c --output controller.wasm", 2);
        assert!(output.contains(expected), "{output}");
    }
    assert!(fs::read(directory.join("controller.wasm")).unwrap() == first);
}

#[test]
fn build_controller_names_the_packages_if_clang_is_missing_and_overwrites_no_source() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("pressure.c"), EXAMPLE).unwrap();
    for options in ["", " --compiler /bin/false"] {
        let mut command =
            create_command(directory.path(), &format!("build-controller pressure.c --output pressure.wasm{options}"));
        let output = command.env("PATH", directory.path()).output().unwrap();
        assert!(
            output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains("lld-19, wasi-libc"),
            "{output:?}"
        );
    }
    assert!(
        run_binary(directory.path(), "build-controller pressure.c --output ./pressure.c", 2)
            .contains("is a source file")
    );
}

#[test]
#[ignore = "needs clang for wasm32"]
fn init_copies_the_module_and_overwrites_no_other() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    build_module(directory, EXAMPLE);
    for target in ["site", "."] {
        run_binary(directory, &format!("init {target} --controller-library controller.wasm"), 0);
        let configuration = fs::read_to_string(directory.join(target).join("quorumloop.toml")).unwrap();
        assert!(configuration.contains("\ncontroller = \"pressure\"\ncontroller_library = \"controller.wasm\"\n"));
        assert!(directory.join(target).join("controller.wasm").exists());
    }
    fs::create_dir(directory.join("other")).unwrap();
    fs::write(directory.join("other/controller.wasm"), "other").unwrap();
    assert!(run_binary(directory, "init other --controller-library controller.wasm", 2).contains("never overwrites"));
    assert_eq!(directory.join("other").read_dir().unwrap().count(), 1);
}
