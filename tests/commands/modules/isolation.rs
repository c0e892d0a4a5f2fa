//! No step of a module reaches another one, except through its own loop's state.

use super::fixture::*;
use crate::fixture::run_binary;
use quorumloop_controller::StepRunner;

/// By selector: a part of the error of a step with a value of 3.
const DEFECTS: [(&str, Option<&str>); 17] = [
    ("none", None),
    ("static variable", None),
    ("heap", None),
    ("uninitialized stack", None),
    ("wild stack write", None),
    ("constant write", None),
    ("memset", None),
    ("write then abort", None),
    ("abort", Some("trapped with a call of abort")),
    ("out of bounds", Some("trapped with an access outside its memory")),
    ("endless loop", Some("ran out of fuel")),
    ("recursion", Some("trapped with too deep a recursion")),
    ("failed assertion", Some("panicked: controller.c:88: step: assertion failed: input->period < 0")),
    ("exit", Some("panicked: a call of exit")),
    ("NaN bits", None),
    ("random writes", None),
    ("slow step", None),
];

#[test]
#[ignore = "needs clang for wasm32"]
fn no_defect_of_a_discarded_candidate_changes_a_replica_or_another_loop() {
    let create_runner = || StepRunner::new(&DEFECTS_PROGRAM).unwrap();
    let (eager_runner, healthy) = (create_runner(), StepBuffers::new(1, 3.0, 0).execute_on(&create_runner()));
    assert_eq!(healthy.1, Ok(vec![6.0, 0.0]));
    for (selector, (name, expected_error)) in DEFECTS.into_iter().enumerate() {
        let expected = StepBuffers::new(0, 3.0, selector).execute_on(&create_runner());
        let error = expected.1.as_ref().err().map(ToString::to_string);
        let is_expected = |error: &String| expected_error.is_some_and(|expected| error.contains(expected));
        // Whether random writes trap depends on the layout of the memory.
        assert!(
            name == "random writes" || error.as_ref().map_or(expected_error.is_none(), is_expected),
            "{name}: {error:?}"
        );
        for next_step in [(0, selector, &expected), (1, 0, &healthy)] {
            // A slow candidate is abandoned after its first time slice.
            eager_runner.execute_steps(&LIMITS, &mut [StepBuffers::new(0, 9.0, selector).create_step()]);
            assert_eq!(
                StepBuffers::new(next_step.0, 3.0, next_step.1).execute_on(&eager_runner),
                *next_step.2,
                "{name}"
            );
        }
        let mut blocking = StepBuffers::new(0, 3.0, selector);
        let mut steps = [blocking.create_step()];
        DEFECTS_PROGRAM.finish_steps(1, &mut steps);
        assert_eq!(finish_step(steps.into_iter().next().unwrap()).err(), expected.1.err(), "{name}");
        assert_eq!(blocking.state, expected.0, "{name}");
    }
}

/// The control of the test above.
#[test]
#[ignore = "needs clang for wasm32"]
fn each_stray_write_would_change_the_next_step_without_the_restoration() {
    let mut probe = DEFECTS_PROGRAM.create_module_probe().unwrap().unwrap();
    for (selector, (name, _)) in DEFECTS.into_iter().enumerate().take(8).skip(1) {
        let [expected, changed] = [true, false].map(|restores_memory| {
            probe.restore_memory();
            _ = probe.execute_step(StepBuffers::new(0, 9.0, selector).create_step(), None);
            if restores_memory {
                probe.restore_memory();
            }
            let mut buffers = StepBuffers::new(0, 3.0, selector);
            probe.execute_step(buffers.create_step(), None).unwrap();
            buffers.setpoints
        });
        assert_ne!(expected, changed, "{name}");
    }
}

#[test]
#[ignore = "needs clang for wasm32"]
fn the_memory_returns_to_its_snapshot_after_random_writes() {
    let mut probe = DEFECTS_PROGRAM.create_module_probe().unwrap().unwrap();
    let (expected, mut failure_count) = (probe.get_memory().to_vec(), 0);
    for seed in 0..2000 {
        failure_count +=
            usize::from(probe.execute_step(StepBuffers::new(0, seed as f32, 15).create_step(), None).is_err());
        probe.restore_memory();
        assert!(probe.get_memory() == expected, "seed={seed}");
    }
    assert!((20..1000).contains(&failure_count), "failure_count={failure_count}");
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_stored_nan_has_the_same_bits_on_every_processor() {
    let (state, _) = StepBuffers::new(0, 3.0, 14).execute_on(&StepRunner::new(&DEFECTS_PROGRAM).unwrap());
    assert_eq!(state[DEFECTS_PROGRAM.get_controller_state_offset()..][4..8], 0x7fc0_0000_u32.to_le_bytes());
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_stray_write_of_a_synthetic_step_does_not_enter_the_snapshot() {
    let statements = "static volatile float gain = 1; if (input->period > 1000) gain = 2; setpoints[0] = gain; return;";
    let registration = load_source(&edit_example("", statements));
    let mut closed_loop = super::c_interface::create_closed_loop(&registration);
    assert_eq!(closed_loop.execute_step(), Ok(vec![1.0]));
}

#[test]
#[ignore = "needs clang for wasm32"]
fn real_replicas_agree_on_every_defect_while_a_source_causes_candidates() {
    let directory = tempfile::tempdir().unwrap();
    build_module(directory.path(), &format!("#define SELECTS_BY_LOOP\n{DEFECTS_SOURCE}"));
    let scenario = "controller_library = 'controller.wasm'\nloop_count = 16\nworker_count = 1\nduration_ms = 4000\n\
        period_us = 20000\ndelay_bound_us = 2500\nexecution = 'eager'\n[[fault]]\nkind = 'divergent_sensor'";
    std::fs::write(directory.path().join("defects.toml"), scenario).unwrap();
    // The exit status also depends on the deadlines.
    let output =
        crate::fixture::create_command(directory.path(), "run defects.toml --output-directory run").output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1 | 3)), "{output:?}");
    let summary = run_binary(directory.path(), "check run --controller-library controller.wasm", 0);
    assert!(summary.contains("violations 0") && summary.contains("self-repairs 0"), "{summary}");
    let export = run_binary(directory.path(), "export run --controller-library controller.wasm", 0);
    let lines = Vec::from_iter(export.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok()));
    for (loop_id, (name, error)) in DEFECTS.into_iter().enumerate().take(15) {
        let is_applied = lines.iter().any(|line| line["type"] == "applied" && line["loop"] == loop_id);
        assert_eq!(is_applied, error.is_none(), "{name}: {summary}");
    }
}

/// The simulator gives a step no real time, so this shows only the results. `tests/deployment/modules.rs` has real nodes.
#[test]
#[ignore = "needs clang for wasm32"]
fn a_trip_is_applied_in_its_period_although_its_step_traps_or_needs_a_slow_table() {
    let directory = tempfile::tempdir().unwrap();
    build_module(directory.path(), DEFECTS_SOURCE);
    let commands = [1008, 1010, 1017].into_iter().enumerate().map(|(loop_id, selector)| {
        format!("[[command]]\nat_ms = 300\nloops = [{loop_id}]\nvalues = [{selector}, 1]\n")
    });
    let scenario = format!(
        "controller_library = 'controller.wasm'\nloop_count = 3\nduration_ms = 1000\n{}",
        String::from_iter(commands)
    );
    std::fs::write(directory.path().join("trips.toml"), scenario).unwrap();
    assert!(run_binary(directory.path(), "simulate trips.toml --output-directory run", 0).contains("missed     0 of"));
    let export = run_binary(directory.path(), "export run --controller-library controller.wasm", 0);
    let lines = export.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
    let trip_count =
        lines.filter(|line| line["type"] == "applied" && line["setpoints"] == serde_json::json!([0.0, 1.0])).count();
    assert!((3 * 340..=3 * 350).contains(&trip_count), "trip_count={trip_count}");
}
