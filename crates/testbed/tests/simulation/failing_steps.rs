//! A step that fails costs its own loop the stated periods, and the other loops next to nothing.

use crate::fixture::{NO_FAULT, PERIOD_NS, RECOVERY_PERIODS_MAX, Run, format_scenario};
use quorumloop_analysis::report::MissCause;
use quorumloop_controller::{Channel, CommandField, Controller, Description, Input, Plant, Registry, Setpoint, Source};
use quorumloop_engine::{Block, Record};
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::{LoopId, Period};
use std::collections::BTreeSet;

fn list_missed_periods(run: &Run, loop_id: LoopId) -> Vec<Period> {
    let setpoints = run.get_setpoints(loop_id);
    (0..run.report.period_count).filter(|period| !setpoints.contains_key(period)).collect()
}

fn list_failed_loops(run: &Run, replica: usize) -> BTreeSet<LoopId> {
    let records = run.get_records(get_replica_node(replica));
    records
        .filter_map(|(_, record)| if let Record::StepFailed { loop_id, .. } = record { Some(loop_id) } else { None })
        .collect()
}

#[test]
fn a_panic_or_a_non_finite_setpoint_costs_exactly_its_period() {
    // 17 consecutive positions include that of a checkpoint.
    for (period, failure) in (10..27).zip(["panic", "non_finite_setpoint"].into_iter().cycle()) {
        let fault =
            format!("kind = 'fail_step', failure = '{failure}', loops = [1], at_ms = {}, duration_ms = 2", 2 * period);
        let run =
            Run::simulate(&format!("duration_ms = 100; loop_count = 2; early_votes = {}", period % 3 == 0), &[fault]);
        assert_eq!([0, 1].map(|loop_id| list_missed_periods(&run, loop_id)), [vec![], vec![period]], "{run}");
        assert_eq!(run.report.miss_causes, [(MissCause::StepFailed, 1)].into(), "{run}");
        assert_eq!((run.report.self_repair_count, list_failed_loops(&run, 0)), (0, [1].into()), "{run}");
    }
}

#[test]
fn a_loop_whose_steps_panic_accepts_a_command_and_lets_a_replica_rejoin() {
    let keys = "duration_ms = 600; command = [{ at_ms = 60, values = [-700, 0, 1] }]";
    let faults = [
        "kind = 'fail_step', failure = 'panic', at_ms = 20, duration_ms = 540",
        "kind = 'restart', node = 'replica0', disk = 'empty', at_ms = 200",
        "kind = 'crash', node = 'replica1', at_ms = 400",
    ];
    let run = Run::simulate(keys, &faults);
    assert_eq!(list_missed_periods(&run, 0), Vec::from_iter(10..280), "{run}");
    let command_periods =
        run.get_decisions(2).filter(|(_, decision)| decision.frames[quorumloop_controller::COMMAND_SOURCE] != 0);
    assert_eq!(Vec::from_iter(command_periods.map(|(period, _)| period)), [30], "{run}");
}

#[test]
fn a_failure_on_one_replica_costs_no_deadline_and_is_repaired() {
    for failure in ["non_finite_setpoint", "panic", "crash", "timeout"] {
        let faults = [
            format!(
                "kind = 'fail_step', failure = '{failure}', node = 'replica2', loops = [1], at_ms = 21, duration_ms = 30"
            ),
            "kind = 'crash', node = 'replica3', at_ms = 152".into(),
        ];
        let run = Run::simulate("duration_ms = 200; loop_count = 3; shard_count = 1", &faults).expect_no_miss();
        assert_eq!([1, 2].map(|replica| list_failed_loops(&run, replica)), [[].into(), [1].into()], "{run}");
    }
}

#[test]
fn steps_that_crash_or_never_return_cost_the_other_loops_nothing() {
    for (failure, failing_loops, keys) in [
        ("crash", &[2, 3, 9][..], "loop_count = 12; worker_count = 1"),
        ("timeout", &[2], "loop_count = 6; worker_count = 3"),
        ("timeout", &[2], "loop_count = 130"),
        ("timeout", &[0, 2, 3, 5, 7, 9], "loop_count = 12; worker_count = 1; shard_count = 3"),
    ] {
        let fault = format!(
            "kind = 'fail_step', failure = '{failure}', loops = {failing_loops:?}, at_ms = 20, duration_ms = 500"
        );
        let run = Run::simulate(&format!("duration_ms = 1040; {keys}"), &[fault]);
        assert_eq!(Vec::from_iter(list_failed_loops(&run, 0)), failing_loops);
        for loop_id in 0..run.report.loop_count as LoopId {
            let missed = list_missed_periods(&run, loop_id);
            if failing_loops.contains(&loop_id) {
                assert!(
                    missed[0] == 10 && (259..260 + RECOVERY_PERIODS_MAX).contains(&missed[missed.len() - 1]),
                    "{run}"
                );
            } else {
                assert!(missed.is_empty(), "loop {loop_id} missed {missed:?}\n{run}");
            }
        }
    }
}

#[test]
fn a_step_of_3_ms_costs_the_other_loops_of_its_shard_nothing() {
    for (keys, miss_count_max) in
        [("seed = 1", 101), ("seed = 2; receive_offload = false", 101), ("worker_count = 1", 102)]
    {
        let load = "load = [{ loops = [7], extra_step_us = 3000, at_ms = 100, duration_ms = 200 }]";
        let run = Run::simulate(
            &format!("controller = 'inverter'; duration_ms = 400; loop_count = 200; {keys}; {load}"),
            &[""; 0],
        );
        let missed = list_missed_periods(&run, 7);
        assert!(run.report.missed_count == missed.len() as u64 && missed.len() <= miss_count_max, "{missed:?}\n{run}");
    }
}

#[test]
fn a_step_that_nearly_fills_a_long_period_meets_its_deadlines() {
    Run::simulate("period_us = 1000000; parameters.reading_age_max_ms = 2000; duration_ms = 8000; load = [{ extra_step_us = 999190 }]", &[""; 0])
        .expect_no_miss();
}

#[test]
fn a_hang_in_one_loop_does_not_shorten_the_timeout_of_another() {
    // Loop 1 needs half a period just after the hang, and again later.
    let loads =
        [24, 26, 100].map(|at_ms| format!("{{ loops = [1], extra_step_us = 1000, at_ms = {at_ms}, duration_ms = 2 }}"));
    let fault = "kind = 'fail_step', failure = 'timeout', loops = [0], at_ms = 20, duration_ms = 2";
    let run = Run::simulate(
        &format!("duration_ms = 600; loop_count = 2; shard_count = 1; load = [{}]", loads.join(", ")),
        &[fault],
    );
    assert_eq!((list_missed_periods(&run, 1), list_failed_loops(&run, 0)), (vec![], [0].into()), "{run}");
}

/// Each restarted replica holds the decision while it repeats the slow steps before it, and so while its peers ask for it.
#[test]
fn replicas_do_not_pass_a_decision_whose_step_times_out_around_for_ever() {
    let keys = "duration_ms = 260; worker_count = 3; execution = 'sequential'; receive_offload = false; replica_node_count = 5";
    let faults = [
        "kind = 'fail_step', failure = 'timeout', at_ms = 79.479, duration_ms = 6.606",
        "kind = 'divergent_sensor', at_ms = 12.817, duration_ms = 158.357",
        "kind = 'link', delay_us = 124, from = ['sensors'], to = ['replica1', 'replica2'], at_ms = 122.167",
    ];
    for seed in 1..=12 {
        let run = Run::simulate(&format!("{keys}; seed = {seed}; load = [{{ extra_step_us = 366 }}]"), &faults);
        assert_eq!(run.report.epoch_change_count, 1, "{run}");
    }
}

#[test]
fn a_c_step_that_recurses_and_allocates_costs_only_its_loop() {
    let source = include_str!("../../../../examples/c/pressure.c").replace(
        "static void step(void *state_bytes, const quorumloop_input *input, float *setpoints) {",
        "#include <stdlib.h>
        static void *volatile sink;
        static int __attribute__((noinline)) recurse(volatile int depth) { sink = malloc(200); return recurse(depth + 1) + depth; }
        static void step(void *state_bytes, const quorumloop_input *input, float *setpoints) {
            if (input->command && input->command[0] == 5.5f) recurse(0);",
    );
    let directory = tempfile::tempdir().unwrap();
    let [source_path, library_path] = ["recursion.c", "librecursion.so"].map(|name| directory.path().join(name));
    std::fs::write(&source_path, source).unwrap();
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-O2", "-shared", "-fPIC", "-I", concat!(env!("CARGO_MANIFEST_DIR"), "/../../include")]);
    assert!(compiler.arg(source_path).arg("-o").arg(&library_path).status().unwrap().success());
    let mut registry = Registry::default();
    #[expect(unsafe_code, reason = "this is the C boundary")]
    // SAFETY: the library is compiled from the source above.
    registry.insert(unsafe { quorumloop_controller::Registration::load_library(&library_path) }.unwrap()).unwrap();
    let keys = "controller = 'pressure'; duration_ms = 100; loop_count = 8; command = [{ at_ms = 40, loops = [3], values = [5.5] }]";
    let run = Run::simulate_with_registry(&registry, format_scenario(keys, &[""; 0]), false, |_| ());
    assert_eq!((list_missed_periods(&run, 3), run.report.missed_count), (Vec::from_iter(20..50), 30), "{run}");
}

/// A step near its timeout can finish on some replicas only.
#[test]
fn timeouts_on_any_subset_of_the_replicas_keep_agreement() {
    for replica_count in 2..=4 {
        let create_fault = |replica| {
            format!("kind = 'fail_step', failure = 'timeout', node = 'replica{replica}', at_ms = 20, duration_ms = 2")
        };
        let run = Run::simulate("duration_ms = 560", &Vec::from_iter((0..replica_count).map(create_fault)));
        assert!(
            list_missed_periods(&run, 0).iter().all(|period| (10..10 + RECOVERY_PERIODS_MAX).contains(period)),
            "{run}"
        );
    }
}

const READING: f32 = 1.0;

/// Counts its steps, and calls the function on the reading that `divergent_sensor` gives the last replica.
struct DefectiveController(fn());

impl Controller for DefectiveController {
    type State = u32;

    fn get_description(&self) -> Description {
        Description {
            name: "defective".into(),
            version: 1,
            channels: vec![Channel::new("reading", "")],
            sources: vec![Source::new("sensor", [0])],
            setpoints: vec![Setpoint::new("step_count", "", 0.0)],
            command_fields: vec![CommandField::new("unused", 0.0..=1.0)],
        }
    }

    fn get_initial_state(&self, _loop_id: u32) -> u32 {
        0
    }

    fn step(&self, step_count: &mut u32, input: &Input, setpoints: &mut [f32]) {
        *step_count += 1;
        if input.get_value(0).to_bits() == READING.to_bits() ^ 4 {
            self.0();
        }
        setpoints[0] = *step_count as f32;
    }
}

struct ConstantPlant(f32);

impl Plant for ConstantPlant {
    fn advance(&mut self, _elapsed_s: f64, _applied: &[f32]) {}

    fn sample(&mut self, channels: &mut [f32]) {
        channels[0] = self.0;
    }

    fn start_event(&mut self, _kind: &str) {}
}

#[test]
fn a_crash_or_a_hang_on_a_value_that_is_never_decided_costs_no_deadline_and_no_state() {
    let hang: fn() = || {
        while std::hint::black_box(true) {}
    };
    // The hung step ends with its candidate, long before its timeout.
    for (defect, failed_loops) in [((|| std::process::abort()) as fn(), [1].into()), (hang, BTreeSet::new())] {
        let mut registry = Registry::default();
        registry.register(DefectiveController(defect), |_: &_| ConstantPlant(READING), &[]).unwrap();
        // The crash makes the loops depend on the replica whose step has failed.
        let faults = [
            "kind = 'divergent_sensor', loops = [1], at_ms = 19.9, duration_ms = 20",
            "kind = 'crash', node = 'replica0', at_ms = 100",
        ];
        let text = format_scenario("controller = 'defective'; duration_ms = 160; loop_count = 2", &faults);
        let run = Run::simulate_with_registry(&registry, text, false, |_| ()).expect_no_miss();
        assert_eq!([2, 3].map(|replica| list_failed_loops(&run, replica)), [[].into(), failed_loops], "{run}");
        let step_counts = Vec::from_iter(run.get_setpoints(1).into_values().map(|setpoints| setpoints[0]));
        assert!(step_counts.windows(2).all(|pair| pair[1] == pair[0] + 1.0), "{step_counts:?}");
        assert_eq!((run.report.self_repair_count, run.report.epoch_change_count), (0, 0), "{run}");
    }
}

#[test]
fn a_step_that_fails_from_the_start_does_not_delay_time_0() {
    let mut registry = Registry::default();
    let create_plant = |_: &_| ConstantPlant(f32::from_bits(READING.to_bits() ^ 4));
    registry.register(DefectiveController(|| std::process::abort()), create_plant, &[]).unwrap();
    let text = format_scenario("controller = 'defective'; duration_ms = 20", NO_FAULT);
    let run = Run::simulate_with_registry(&registry, text, false, |_| ());
    assert_eq!(Vec::from_iter(run.report.miss_causes.clone()), [(MissCause::StepFailed, 10)], "{run}");
    let start_period_count = run.first_period - Block::parse(&run.blocks[0].1).unwrap().clock.now / PERIOD_NS;
    assert!((1..=RECOVERY_PERIODS_MAX).contains(&start_period_count), "start_period_count={start_period_count}");
}

/// Replica 3 crashes on its own reading beside the command, which needs its offer once replica 2 is connected again.
#[test]
fn a_crash_on_a_value_that_is_never_decided_does_not_drop_the_command_in_it() {
    let mut registry = Registry::default();
    registry.register(DefectiveController(|| std::process::abort()), |_: &_| ConstantPlant(READING), &[]).unwrap();
    let keys = "controller = 'defective'; duration_ms = 200; \
                command = [{ at_ms = 20, values = [1], to = ['replica2', 'replica3'] }]";
    let faults = [
        "kind = 'divergent_sensor', at_ms = 19.9, duration_ms = 2",
        "kind = 'partition', sides = [['replica2'], ['replica0', 'replica1', 'replica3']], at_ms = 15, duration_ms = 20",
    ];
    let run = Run::simulate_with_registry(&registry, format_scenario(keys, &faults), false, |_| ()).expect_no_miss();
    assert_eq!(list_failed_loops(&run, 3), [0].into(), "{run}");
    let commands =
        run.get_decisions(0).filter(|(_, decision)| decision.frames[quorumloop_controller::COMMAND_SOURCE] != 0);
    assert_eq!(commands.count(), 1, "{run}");
}

/// The slot has no frame, so replicas that have restarted can decide it again from each other's `DECIDED` alone.
#[test]
fn a_contested_decision_whose_step_crashes_everywhere_is_not_passed_on_for_ever() {
    let keys = "seed = 1070; duration_ms = 1426; worker_count = 1; sensor_delay_us = 0; controller = 'inverter'; \
                replica_node_count = 5; command = [{ at_ms = 38, values = [-492, 0, 1], to = ['replica2', 'replica3'] }, \
                { at_ms = 145, values = [346, 0, 1], to = ['replica1'] }]";
    let faults = [
        "kind = 'fail_step', failure = 'crash', at_ms = 596.467, duration_ms = 288.715",
        "kind = 'link', loss = 0.02, from = ['sensors'], to = ['replica2'], at_ms = 565.722, duration_ms = 1.31",
        "kind = 'link', loss = 1, from = ['sensors'], to = ['replica1', 'replica2', 'replica3'], at_ms = 733.603, \
         duration_ms = 3.738",
        "kind = 'divergent_sensor', at_ms = 552.466, duration_ms = 74.136",
        "kind = 'link', jitter_us = 78",
    ];
    Run::simulate(keys, &faults).expect_misses(MissCause::StepFailed, 298..443 + RECOVERY_PERIODS_MAX);
}

/// The paused replica stops at an earlier slot than the fourth, so no certificate passes the slot that has timed out.
#[test]
fn timeouts_on_two_replicas_beside_a_pause_of_a_third_do_not_stall_the_loop() {
    for pause_at_ms in [20.3, 20.6, 21.0, 21.6, 22.1, 23.6, 25.6] {
        let faults = [0, 1].map(|replica| {
            format!("kind = 'fail_step', failure = 'timeout', node = 'replica{replica}', at_ms = 20, duration_ms = 2")
        });
        let pause = format!("kind = 'pause', node = 'replica3', at_ms = {pause_at_ms}, duration_ms = 60");
        let run = Run::simulate("duration_ms = 660", &[&faults[..], &[pause]].concat());
        let last_miss = list_missed_periods(&run, 0).pop();
        assert!(last_miss < Some(10 + RECOVERY_PERIODS_MAX), "pause_at_ms={pause_at_ms}: {last_miss:?}\n{run}");
    }
}

/// The step that times out follows the newest certificate, so the two replicas must carry it into the new epoch.
#[test]
fn timeouts_of_a_carried_step_on_two_replicas_do_not_stall_the_loop() {
    for (at_ms, pause_at_ms) in [(40, 40), (62, 46), (62, 62), (68, 68)] {
        let faults = [0, 1].map(|replica| {
            format!(
                "kind = 'fail_step', failure = 'timeout', node = 'replica{replica}', at_ms = {at_ms}, duration_ms = 2"
            )
        });
        let pause = format!("kind = 'pause', node = 'replica3', at_ms = {pause_at_ms}, duration_ms = 76");
        let run = Run::simulate("duration_ms = 700", &[&faults[..], &[pause]].concat());
        let last_miss = list_missed_periods(&run, 0).pop();
        assert!(last_miss < Some(at_ms / 2 + RECOVERY_PERIODS_MAX), "at_ms={at_ms}: {last_miss:?}\n{run}");
    }
}

#[test]
fn a_loop_resumes_after_failures_in_different_periods_have_split_its_states() {
    let mut registry = Registry::default();
    registry.register_trusted(DefectiveController(|| {}), |_: &_| ConstantPlant(READING), &[]).unwrap();
    // Each replica omits this many steps from its count; `None` is a crashed one.
    for failure_counts in [
        [1, 1, 2, 2].map(Some),
        [1, 2, 2, 1].map(Some),
        [1, 2, 1, 2].map(Some),
        [1, 2, 3, 4].map(Some),
        [None, Some(1), Some(2), Some(3)],
    ] {
        let faults = Vec::from_iter(failure_counts.iter().enumerate().map(|(replica, count)| match count {
            Some(count) => format!(
                "kind = 'fail_step', failure = 'panic', node = 'replica{replica}', at_ms = 40, duration_ms = {}",
                2 * count
            ),
            None => format!("kind = 'crash', node = 'replica{replica}', at_ms = 10"),
        }));
        let text = format_scenario("controller = 'defective'; duration_ms = 700", &faults);
        // The checker follows one of the states, so it cannot verify the steps of another.
        let run = Run::simulate_unchecked(&registry, text, false, |_| ());
        assert_eq!(run.report.violation_count, 0, "{run}");
        let last_miss = list_missed_periods(&run, 0).pop();
        assert!(last_miss < Some(24 + RECOVERY_PERIODS_MAX), "{failure_counts:?}: {last_miss:?}\n{run}");
    }
}

/// Replica 0 restarts between its prepare and its commit, so only a new epoch that carries the value forward ends the stall.
#[test]
fn a_carried_step_runs_where_no_candidate_may() {
    let faults = [
        "kind = 'crash', node = 'replica3', at_ms = 290",
        "kind = 'link', loss = 1, from = ['replica1', 'replica2'], to = ['replica0'], at_ms = 299.9, duration_ms = 1.1",
        "kind = 'restart', node = 'replica0', at_ms = 300.5",
    ];
    let earlier_crash = ["kind = 'fail_step', failure = 'crash', at_ms = 10, duration_ms = 2"];
    for (keys, step_faults) in
        [("worker_count = 1; load = [{ extra_step_us = 100 }]", &[][..]), ("worker_count = 3", &earlier_crash)]
    {
        let run = Run::simulate(&format!("duration_ms = 840; {keys}"), &[&faults, step_faults].concat());
        let last_miss = list_missed_periods(&run, 0).pop().unwrap();
        assert!((200..150 + RECOVERY_PERIODS_MAX).contains(&last_miss), "last_miss={last_miss}\n{run}");
    }
}
