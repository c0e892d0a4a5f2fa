//! Every kind of fault, injected into real processes.

use crate::fixture::Workspace;

#[test]
fn a_liar_with_divergent_sources_causes_no_violation() {
    let kinds = ["equivocate", "false_output", "false_checkpoint", "replay", "delay_votes"];
    let lies = kinds.map(|kind| format!("kind = '{kind}', node = 'replica3', duration_ms = 1500"));
    let others = [
        "kind = 'withhold', node = 'replica3', loops = [0], duration_ms = 1500",
        "kind = 'flood', node = 'replica3', rate_per_s = 5000, duration_ms = 1500",
        "kind = 'divergent_sensor', loops = [1], duration_ms = 1500",
    ];
    let faults: Vec<_> = lies.iter().map(String::as_str).chain(others).collect();
    let outcome = Workspace::new(2500, &faults).run_scenario();
    for count in ["/dropped/unauthenticated", "/dropped/out_of_range", "/recovery_ballot_count", "/stale_input_count"] {
        assert!(outcome.get_count(count) > 0, "{count}: {:#}", outcome.report);
    }
    outcome.expect_service_after(1500, 0..4);
}

#[test]
fn a_replica_rejoins_from_each_state_of_its_disk() {
    let faults = [
        "kind = 'restart', node = 'replica0', disk = 'intact', at_ms = 300",
        "kind = 'restart', node = 'replica1', disk = 'old', at_ms = 1300",
        "kind = 'restart', node = 'replica2', disk = 'empty', at_ms = 2300",
        "kind = 'restart', node = 'replica3', disk = 'corrupt', at_ms = 3300",
    ];
    let outcome = Workspace::new(5000, &faults).run_scenario();
    for (replica, restart_ms) in (0..4).zip([300, 1300, 2300, 3300]) {
        assert!(outcome.get_times_ms("rejoined", Some(replica)).iter().any(|&time_ms| time_ms >= restart_ms));
    }
    outcome.expect_service_after(3300, 0..4);
}

#[test]
fn a_replica_catches_up_after_a_pause_a_partition_and_a_clock_step() {
    let faults = [
        "kind = 'pause', node = 'replica0', duration_ms = 800",
        "kind = 'partition', sides = [['replica1'], ['replica0', 'replica2', 'replica3']], at_ms = 1500, duration_ms = 800",
        "kind = 'clock_offset', node = 'replica2', offset_us = 3600e6, at_ms = 3000, duration_ms = 800",
    ];
    let outcome = Workspace::new(5000, &faults).run_scenario();
    for (replica, absence_ms) in [(0, 500..790), (1, 2000..2290)] {
        assert!(!outcome.get_times_ms("decision", Some(replica)).iter().any(|time_ms| absence_ms.contains(time_ms)));
    }
    assert!(outcome.get_count("/dropped/backlog") > 0, "{:#}", outcome.report);
    assert!(outcome.get_times_ms("rejoined", Some(2)).iter().any(|&time_ms| time_ms >= 3800));
    outcome.expect_service_after(3800, 0..4);
}

#[test]
fn corrupt_state_and_failed_steps_are_repaired_and_failing_disks_raise_alarms() {
    let faults = [
        "kind = 'corrupt_state', node = 'replica0', loops = [1], interval_periods = 20, duration_ms = 1500",
        "kind = 'panic_step', node = 'replica1', loops = [0], duration_ms = 500",
        "kind = 'full_disk', node = 'replica2'",
        // This write never ends during the run.
        "kind = 'slow_disk', node = 'replica3', delay_us = 60e6",
    ];
    let outcome = Workspace::new(3500, &faults).run_scenario();
    assert!(outcome.get_count("/self_repair_count") >= 2 && !outcome.get_times_ms("rejoined", Some(0)).is_empty());
    let alarms = outcome.report["alarms"]["disk"].as_array().unwrap();
    assert!(alarms.contains(&"replica2".into()) && alarms.contains(&"replica3".into()), "{alarms:?}");
    outcome.expect_service_after(1500, 0..4);
}

#[test]
fn the_loops_resume_from_their_disks_after_all_replicas_are_killed() {
    let faults =
        [0, 1, 2, 3].map(|index| format!("kind = 'crash', node = 'replica{index}', at_ms = 2000, duration_ms = 200"));
    let outcome = Workspace::new(5500, &faults.each_ref().map(String::as_str)).run_scenario();
    assert!(outcome.get_count("/miss_causes/fault_limit") > 0 && outcome.get_count("/epoch_change_count") >= 2);
    // The state is newer than that of time 0.
    assert!(outcome.get_count("/discontinuities/0/lost_periods") < 200, "{:#}", outcome.report);
    assert!(outcome.get_times_ms("missed", None).len() > 20);
    outcome.expect_service_after(2500, 0..4);
}

#[test]
fn sensor_and_actuator_nodes_restart_while_a_replica_is_down() {
    let faults = [
        "kind = 'crash', node = 'replica3'",
        "kind = 'crash', node = 'sensors', at_ms = 300, duration_ms = 500",
        "kind = 'crash', node = 'actuators', at_ms = 1200, duration_ms = 300",
        "kind = 'link', loss = 0.05, jitter_us = 500, duplicate = 0.2, at_ms = 1500, duration_ms = 500",
    ];
    let outcome = Workspace::new(3000, &faults).run_scenario();
    assert!(outcome.get_count("/stale_input_count") > 0 && outcome.get_count("/miss_causes/actuator_down") > 0);
    assert!(outcome.get_times_ms("decision", Some(3)).iter().all(|&time_ms| time_ms < 1000));
    outcome.expect_service_after(2000, 0..3);
}

#[test]
fn the_loops_signal_misses_under_an_overload_and_recover_after_it() {
    let workspace = Workspace::new(3000, &[]);
    // A replica's worker needs 16 ms for the steps of a 10 ms period.
    let scenario = std::fs::read_to_string(workspace.get_path().join("scenario.toml")).unwrap();
    workspace.write_file("scenario.toml", scenario + "[[load]]\nat_ms = 500\nduration_ms = 500\nextra_step_us = 8000");
    let outcome = workspace.run_scenario();
    assert!(outcome.get_count("/timed_load/missed_count") >= 25, "{:#}", outcome.report);
    outcome.expect_service_after(1500, 0..4);
    let memory = std::fs::read_to_string(workspace.get_path().join("output/memory.csv")).unwrap();
    assert!(memory.starts_with("time_s,sensors_mib,actuators_mib,replica0_mib") && memory.lines().count() > 2);
}
