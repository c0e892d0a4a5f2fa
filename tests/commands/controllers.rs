//! A C controller and a recorded trace, through the `quorumloop` binary.

use crate::fixture::{EXAMPLE, compile_library, run_binary};
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::Path;

const LYING_REPLICA: &str = r#"
    [[fault]]
    kind = "equivocate"
    node = "replica1"
    [[fault]]
    kind = "false_output"
    node = "replica1"
"#;

/// Returns loop 0's applied setpoints by period.
fn export_setpoints(directory: &Path, recording: &str) -> BTreeMap<i64, Vec<f64>> {
    let export = run_binary(directory, &format!("export {recording} --loops 0"), 0);
    let records = export.lines().filter(|line| line.contains("\"applied\"")).map(serde_json::from_str::<Value>);
    let read_record = |mut record: Value| {
        (record["period"].as_i64().unwrap(), serde_json::from_value(record["setpoints"].take()).unwrap())
    };
    records.map(Result::unwrap).map(read_record).collect()
}

#[test]
fn a_c_controller_runs_on_real_processes_with_a_lying_replica() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, site) = (temporary.path(), &temporary.path().join("site"));
    std::fs::create_dir(site).unwrap();
    compile_library(site, EXAMPLE);
    let scenario = "controller_library = 'libpressure.so'\nloop_count = 1\nduration_ms = 3000\nperiod_us = 20000\n\
                    delay_bound_us = 2500\nworker_count = 1\npolling = 'sleep'\ncommand = [{ values = [4] }]\n";
    std::fs::write(site.join("scenario.toml"), format!("{scenario}{LYING_REPLICA}")).unwrap();

    run_binary(directory, "run site/scenario.toml --output-directory output", 0);
    let setpoints = export_setpoints(directory, "output --controller-library site/libpressure.so");
    assert!(!setpoints.is_empty() && setpoints.values().all(|speeds| (0.0..=1.0).contains(&speeds[0])));
    assert!(setpoints.values().any(|speeds| speeds[0] > 0.3), "{setpoints:?}");
    run_binary(site, "check ../output --controller-library libpressure.so", 0);
    let period = setpoints.range(9..).next().unwrap().0;
    let replay = run_binary(
        site,
        &format!("replay ../output --loop 0 --period {period} --controller-library libpressure.so"),
        0,
    );
    assert!(replay.contains(" UTC): ") && replay.contains("bit for bit, 0 differ"), "{replay}");
    let page = std::fs::read_to_string(directory.join("output/report.html")).unwrap();
    assert!(page.contains("Loop 0, measured pressure"), "the page does not plot the first channel");

    // The recording names this library, which now shows whether it is loaded.
    let constructor = "#include <stdio.h>\n__attribute__((constructor)) static void load(void) { puts(\"LOADED\"); }";
    compile_library(site, &format!("{EXAMPLE}{constructor}"));
    for command in ["check", "export", "replay --loop 0"] {
        let output = run_binary(directory, &format!("{command} output"), 2);
        assert!(output.contains("--controller-library") && !output.contains("LOADED"), "{output}");
    }
    let output = run_binary(directory, "check output --controller-library site/libpressure.so", 0);
    let (notice, report) = output.split_once("verdict ").expect(&output);
    assert!(notice.contains("has changed since this recording was made") && output.contains("LOADED"), "{output}");
    assert!(report.contains("Checks that lacked their records") && report.contains("violations 0"), "{output}");
    assert!(!report.contains("No promise was violated"), "{output}");
}

/// The limit of 64.3 GiB would just fit two guards of 32 GiB.
#[test]
fn guard_regions_leave_a_step_its_heap_under_a_limit_on_the_address_space() {
    let directory = tempfile::tempdir().unwrap();
    let first_line = "controller_state *state = state_bytes;";
    let allocation = "char *volatile block = malloc(400 << 20); if (!block) abort(); free(block);";
    let source = EXAMPLE.replace(first_line, &format!("{first_line} {allocation}"));
    compile_library(directory.path(), &format!("#include <stdlib.h>\n{source}"));
    let script =
        r#"ulimit -v 67430400 && exec "$0" check-controller libpressure.so --period-count 20 --period-us 200000"#;
    let mut command = std::process::Command::new("sh");
    let output =
        command.args(["-c", script, env!("CARGO_BIN_EXE_quorumloop")]).current_dir(&directory).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn check_controller_passes_the_inverter_and_fails_a_global_variable() {
    let directory = tempfile::tempdir().unwrap();
    assert!(run_binary(directory.path(), "check-controller inverter", 0).contains("PASS"));
    compile_library(
        directory.path(),
        &EXAMPLE.replace("controller_state *state = state_bytes;", "static controller_state state[1];"),
    );
    assert!(run_binary(directory.path(), "check-controller libpressure.so", 1).contains("hidden global state"));
    assert!(run_binary(directory.path(), "check-controller absent.so", 2).contains("absent.so"));
}

#[test]
fn check_controller_fails_what_differs_in_a_new_process_or_fails_outside_the_step() {
    let check_library = |initialization: &str, step: &str, hold: &str, expected_status| {
        let functions = format!(
            "#include <math.h>\n#include <stdlib.h>\n#include <unistd.h>\nstatic volatile float global;
            static void initialize(void *state, unsigned loop_id) {{ {initialization} }}
            static void hold(float *held) {{ {hold} }}
            void quorumloop_get_trip_range(unsigned index, float *minimum, float *maximum) {{}}\n"
        );
        let source = EXAMPLE
            .replace(
                "controller_state *state = state_bytes;",
                &format!("controller_state *state = state_bytes; {step}"),
            )
            .replace("sizeof(controller_state)", "64")
            .replace(".step = step,", ".step = step, .initialize_state = initialize, .write_safe_setpoints = hold,");
        let directory = tempfile::tempdir().unwrap();
        compile_library(directory.path(), &(functions + &source));
        run_binary(
            directory.path(),
            "check-controller libpressure.so --period-count 50 --budget-us 100000",
            expected_status,
        )
    };
    let tare = "if (!global) global = input->values[0]; ((float *)state)[8] = global;";
    std::thread::scope(|scope| {
        for (initialization, step, hold, expected) in [
            ("", "if (!global) global = input->period_ns; ((float *)state)[8] = global;", "", "PASS"),
            ("", "((volatile void **)state)[4] = &global;", "", "a newly started process gives another result"),
            ("", tare, "", "a newly started process gives another result"),
            ("((int *)state)[8] = getpid();", "", "", "nondeterministic initial state"),
            ("global = loop_id;", "", "", "writes a global"),
            ("", "", "global += 1;", "writes a global"),
            ("", "", "if (*held > 0.1f) abort();", "write_safe_setpoints fails"),
            ("", "", "*held = NAN;", "write_safe_setpoints fails"),
            ("", "((float *)state)[8] = global / global;", "", "the state holds NaN"),
            ("", "((double *)state)[4] = (double)global / global;", "", "the state holds NaN"),
            // In every 25th step, the low word of this finite value has the bits of a `float` NaN.
            ("", "((double *)state)[4] = 1 + (511 - input->period % 25) * 0x1p-30;", "", "PASS"),
            // So has that of these constants, in every step.
            ("", "((double *)state)[4] = 2147483647; ((double *)state)[5] = -1999999999;", "", "PASS"),
            // With the next `float`, each of these NaNs also has the bits of a `double` integer.
            ("", "((float *)state)[8] = global / global; ((float *)state)[9] = 27.3f;", "", "the state holds NaN"),
            (
                "",
                "((float *)state)[8] = global / global; ((float *)state)[9] = 27 + input->period % 9 / 9.1f + 1e-4f;",
                "",
                "the state holds NaN",
            ),
        ] {
            scope.spawn(move || {
                let output = check_library(initialization, step, hold, (expected != "PASS").into());
                assert!(output.contains(expected), "{initialization}{step}{hold}: {output}");
            });
        }
    });
}

#[test]
fn a_50_hz_trace_gives_dynamic_containment_and_the_same_setpoints_with_a_lying_replica() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let frequencies_hz = [50.0, 50.0, 49.8, 49.8, 49.65, 49.65, 48.8, 48.8];
    let rows =
        frequencies_hz.iter().enumerate().map(|(row, hz)| format!("2019-08-09 15:52:{:04.1},{hz}\n", row as f64 / 2.0));
    std::fs::write(directory.join("trace.csv"), format!("dtm,f\n{}", rows.collect::<String>())).unwrap();

    let [without_fault, with_fault] = [("correct", ""), ("lying", LYING_REPLICA)].map(|(name, faults)| {
        let scenario = "loop_count = 1\nduration_ms = 3500\n[[event]]\nkind = 'trace'\nfile = 'trace.csv'\n";
        std::fs::write(directory.join("scenario.toml"), format!("{scenario}{faults}")).unwrap();
        run_binary(directory, &format!("simulate scenario.toml --output-directory {name}"), 0);
        export_setpoints(directory, name)
    });
    assert_eq!(with_fault.len(), 1750);
    assert!(with_fault == without_fault, "a lying replica changed the setpoints");

    // Loop 0's dispatch is 750 kW. The response is 5 %, 52.5 % and 100 % of 2500 kW, and the sum is limited to that.
    for (end_period, expected_kw) in [(250, 750.0), (750, 875.0), (1250, 2062.5), (1750, 2500.0)] {
        let mean_kw = (end_period - 100..end_period).map(|period| with_fault[&period][0]).sum::<f64>() / 100.0;
        assert!((mean_kw - expected_kw).abs() < 5.0, "{mean_kw} kW before period {end_period}, expected {expected_kw}");
    }
}

/// Dynamic Containment: nothing within 0.015 Hz, 5 % of the rating at 0.2 Hz, and all of it at 0.5 Hz.
fn compute_containment_kw(frequency_hz: f64) -> f64 {
    let deviation_hz = (50.0 - frequency_hz).abs();
    let share =
        0.05 * ((deviation_hz - 0.015) / 0.185).clamp(0.0, 1.0) + 0.95 * ((deviation_hz - 0.2) / 0.3).clamp(0.0, 1.0);
    2500.0 * share.copysign(50.0 - frequency_hz)
}

/// The whole file at 20 Hz, because 500 Hz would take minutes. Supported by National Grid ESO Open Data.
#[test]
fn the_gb_event_of_9_august_2019_gives_dynamic_containment_with_a_lying_replica() {
    const PERIODS_PER_ROW: usize = 20;
    let (temporary, trace) = (tempfile::tempdir().unwrap(), include_str!("../data/gb-2019-08-09-frequency.csv"));
    let directory = temporary.path();
    std::fs::write(directory.join("trace.csv"), trace).unwrap();
    let scenario = "loop_count = 1\nduration_ms = 359000\nperiod_us = 50000\ndelay_bound_us = 5000\nworker_count = 1\n\
                    command = [{ at_ms = 100, values = [0, 0, 1] }]\nevent = [{ kind = 'trace', file = 'trace.csv' }]\n";
    let [without_fault, with_fault] = [("correct", ""), ("lying", LYING_REPLICA)].map(|(name, faults)| {
        std::fs::write(directory.join("scenario.toml"), format!("{scenario}{faults}")).unwrap();
        run_binary(directory, &format!("simulate scenario.toml --output-directory {name}"), 0);
        export_setpoints(directory, name)
    });
    assert_eq!(with_fault.len(), 359 * PERIODS_PER_ROW);
    assert!(with_fault == without_fault, "a lying replica changed the setpoints");

    let frequencies_hz = trace.lines().skip(1).map(|row| row.split_once(',').unwrap().1.parse::<f64>().unwrap());
    // The dispatch takes 3 s to ramp to 0. The tolerance is 2 % of the rating.
    for (row, frequency_hz) in frequencies_hz.enumerate().take(359).skip(4) {
        let (power_kw, expected_kw) =
            (with_fault[&((row * PERIODS_PER_ROW) as i64)][0], compute_containment_kw(frequency_hz));
        assert!((power_kw - expected_kw).abs() < 50.0, "{power_kw} kW after {row} s, expected {expected_kw}");
    }
    assert!(with_fault.values().any(|setpoints| setpoints[0] == 2500.0));
}
