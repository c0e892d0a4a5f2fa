//! Every kind of fault, injected into real processes. The period is long enough for a busy machine with 2 cores, so
//! these tests require every deadline that the promises do, except while the host itself stalls.

use crate::fixture::{Outcome, Workspace};
use std::ops::Range;

const PERIOD_MS: i64 = 50;
const REJOIN_PERIODS_MAX: i64 = 50;
const LOOP_COUNT: u64 = 16;
/// Periods after an outage of the network or of a device node, in which a loop may still miss.
const RESUMPTION_MS: i64 = 4 * PERIOD_MS;

fn create_workspace(duration_ms: u32, faults: &[&str], other_keys: &str) -> Workspace {
    let keys = format!(
        "loop_count = {LOOP_COUNT}\nperiod_us = {PERIOD_MS}000\ndelay_bound_us = 5000\nworker_count = 1\n\
         polling = 'sleep'\n{other_keys}"
    );
    Workspace::with_keys(&keys, duration_ms, faults)
}

fn run_faults(duration_ms: u32, faults: &[&str]) -> Outcome {
    create_workspace(duration_ms, faults, "").run_scenario()
}

impl Outcome {
    fn has_host_stall(&self, period: i64) -> bool {
        self.overlaps_host_stall(period * PERIOD_MS..(period + 1) * PERIOD_MS)
    }

    /// Requires that every loop applied setpoints in every period that overlaps neither `outages_ms` nor a stall of the
    /// host, and that each of `replicas` decides in the last 10 periods.
    #[track_caller]
    fn expect_continuous_service(&self, outages_ms: &[Range<i64>], replicas: Range<u64>) {
        let (report, period_count) = (&self.report, self.get_count("/period_count") as i64);
        let is_excused = |period: i64| {
            outages_ms.iter().any(|outage| outage.start < (period + 1) * PERIOD_MS && period * PERIOD_MS < outage.end)
        };
        let missed_periods = report["missed_periods"].as_array().unwrap().iter();
        let missed_periods = missed_periods.map(|missed| missed["period"].as_i64().unwrap());
        let is_required = |&period: &i64| !is_excused(period) && !self.has_host_stall(period);
        let unexpected: Vec<_> = missed_periods.filter(is_required).collect();
        assert!(
            unexpected.is_empty(),
            "missed the periods {unexpected:?}, host_stalls_ms={:?}: {report:#}",
            self.host_stalls_ms
        );
        assert!(!(period_count - 10..period_count).any(is_excused), "the run must go on after its last outage");
        let served_count = (0..period_count).filter(is_required).count() as u64;
        assert!(self.get_count("/applied_count") >= served_count * LOOP_COUNT, "{report:#}");
        assert_eq!(self.get_count("/unverified_count"), 0, "{report:#}");
        self.expect_service_after((period_count - 10) * PERIOD_MS, replicas);
    }

    /// Requires that `replica` rejoined within 50 periods of `return_ms`, and that no other rejoin took longer.
    #[track_caller]
    fn expect_rejoin(&self, replica: u64, return_ms: i64) {
        let (times_ms, limit_ms) = (self.get_times_ms("rejoined", Some(replica)), REJOIN_PERIODS_MAX * PERIOD_MS);
        let is_in_time = |time_ms: &i64| (return_ms..return_ms + limit_ms).contains(time_ms);
        assert!(times_ms.iter().any(is_in_time), "replica {replica} rejoined at {times_ms:?} ms: {:#}", self.report);
        let rejoin_periods_max = self.get_count("/rejoin_periods_max") as i64;
        assert!((1..=REJOIN_PERIODS_MAX).contains(&rejoin_periods_max), "{:#}", self.report);
    }
}

/// The runs mostly sleep, so they share the time.
#[test]
fn one_faulty_replica_costs_no_deadline_and_rejoins_within_50_periods() {
    std::thread::scope(|scope| {
        scope.spawn(check_liar_with_divergent_sources);
        scope.spawn(check_restart_from_each_disk_state);
        scope.spawn(check_pause_partition_and_clock_step);
        scope.spawn(check_corrupt_state_failed_steps_and_failing_disks);
        scope.spawn(check_restart_after_steps_of_all_clocks);
    });
}

fn check_liar_with_divergent_sources() {
    let kinds = ["equivocate", "false_output", "false_checkpoint", "future_checkpoint", "replay", "delay_votes"];
    let lies = kinds.map(|kind| format!("kind = '{kind}', node = 'replica3', duration_ms = 1500"));
    let others = [
        "kind = 'withhold', node = 'replica3', loops = [0], duration_ms = 1500",
        "kind = 'flood', node = 'replica3', rate_per_s = 5000, duration_ms = 1500",
        "kind = 'vote_flood', node = 'replica3', rate_per_s = 2000, duration_ms = 1500",
        "kind = 'divergent_sensor', loops = [1], duration_ms = 1500",
    ];
    let faults: Vec<_> = lies.iter().map(String::as_str).chain(others).collect();
    let outcome = run_faults(3000, &faults);
    for count in ["/dropped/unauthenticated", "/dropped/out_of_range", "/recovery_ballot_count", "/stale_input_count"] {
        assert!(outcome.get_count(count) > 0, "{count}: {:#}", outcome.report);
    }
    outcome.expect_continuous_service(&[], 0..4);
}

fn check_restart_from_each_disk_state() {
    let faults = [
        "kind = 'restart', node = 'replica0', disk = 'intact', at_ms = 300",
        "kind = 'restart', node = 'replica1', disk = 'old', at_ms = 1300",
        "kind = 'restart', node = 'replica2', disk = 'empty', at_ms = 2300",
        "kind = 'restart', node = 'replica3', disk = 'corrupt', at_ms = 3300",
    ];
    let outcome = run_faults(5000, &faults);
    (0..4).zip([300, 1300, 2300, 3300]).for_each(|(replica, restart_ms)| outcome.expect_rejoin(replica, restart_ms));
    outcome.expect_continuous_service(&[], 0..4);
}

fn check_pause_partition_and_clock_step() {
    let faults = [
        // After over 32 periods a node discards its backlog.
        "kind = 'pause', node = 'replica0', duration_ms = 1900",
        // The partition outlasts the peers' logs of 32 slots, so the replica needs a checkpoint.
        "kind = 'partition', sides = [['replica1'], ['replica0', 'replica2', 'replica3']], at_ms = 2600, duration_ms = 1900",
        "kind = 'clock_offset', node = 'replica2', offset_us = 3600e6, at_ms = 5200, duration_ms = 500",
    ];
    let outcome = run_faults(6900, &faults);
    for (replica, absence_ms) in [(0, 500..1890), (1, 3100..4490)] {
        assert!(!outcome.get_times_ms("decision", Some(replica)).iter().any(|time_ms| absence_ms.contains(time_ms)));
    }
    assert!(outcome.get_count("/dropped/backlog") > 0, "{:#}", outcome.report);
    outcome.expect_rejoin(0, 1900);
    let has_decided = outcome.get_times_ms("decision", Some(2)).iter().any(|time_ms| (5300..5600).contains(time_ms));
    assert!(has_decided || (5300 / PERIOD_MS..5600 / PERIOD_MS).all(|period| outcome.has_host_stall(period)));
    outcome.expect_continuous_service(&[], 0..4);
}

/// Neither a leap second nor an hour's error and its correction costs a deadline.
fn check_restart_after_steps_of_all_clocks() {
    let steps =
        ["offset_us = -1e6, at_ms = 520, duration_ms = 1e6", "offset_us = 3600e6, at_ms = 1520, duration_ms = 500"];
    let nodes = ["sensors", "actuators", "replica0", "replica1", "replica2", "replica3"];
    let steps = steps.map(|step| nodes.map(|node| format!("kind = 'clock_offset', node = '{node}', {step}")));
    let restart = "kind = 'restart', node = 'replica0', at_ms = 2500";
    let outcome = run_faults(4500, &Vec::from_iter(steps.as_flattened().iter().map(String::as_str).chain([restart])));
    assert_eq!(outcome.get_count("/epoch_change_count"), 0, "{:#}", outcome.report);
    outcome.expect_rejoin(0, 2500);
    outcome.expect_continuous_service(&[], 0..4);
}

fn check_corrupt_state_failed_steps_and_failing_disks() {
    let faults = [
        "kind = 'corrupt_state', node = 'replica0', loops = [1], interval_periods = 20, duration_ms = 1500",
        "kind = 'panic_step', node = 'replica1', loops = [0], duration_ms = 500",
        "kind = 'full_disk', node = 'replica2'",
        // This write never ends during the run.
        "kind = 'slow_disk', node = 'replica3', delay_us = 60e6",
    ];
    let outcome = run_faults(3500, &faults);
    assert!(outcome.get_count("/self_repair_count") >= 2, "{:#}", outcome.report);
    let alarms = outcome.report["alarms"]["disk"].as_array().unwrap();
    assert!(alarms.contains(&"replica2".into()) && alarms.contains(&"replica3".into()), "{alarms:?}");
    outcome.expect_rejoin(0, 0);
    outcome.expect_continuous_service(&[], 0..4);
}

#[test]
fn the_loops_resume_from_their_disks_after_all_replicas_are_killed() {
    let faults =
        [0, 1, 2, 3].map(|index| format!("kind = 'crash', node = 'replica{index}', at_ms = 2000, duration_ms = 200"));
    let outcome = run_faults(8000, &faults.each_ref().map(String::as_str));
    assert!(outcome.get_count("/miss_causes/fault_limit") > 0);
    assert!(outcome.get_count("/epoch_change_count") >= LOOP_COUNT, "{:#}", outcome.report);
    // The state is newer than that of time 0.
    assert!(outcome.get_count("/discontinuities/0/lost_periods") < 2000 / PERIOD_MS as u64, "{:#}", outcome.report);
    assert!(outcome.get_times_ms("missed", None).len() > 20);
    outcome.expect_continuous_service(std::slice::from_ref(&(2000..2200 + 100 * PERIOD_MS)), 0..4);
}

#[test]
fn sensor_and_actuator_nodes_restart_while_a_replica_is_down() {
    let faults = [
        "kind = 'crash', node = 'replica3'",
        "kind = 'crash', node = 'sensors', at_ms = 300, duration_ms = 500",
        "kind = 'crash', node = 'actuators', at_ms = 1200, duration_ms = 300",
        "kind = 'link', loss = 0.05, jitter_us = 2500, duplicate = 0.2, at_ms = 2000, duration_ms = 500",
    ];
    let outcome = run_faults(3500, &faults);
    assert!(outcome.get_count("/stale_input_count") > 0 && outcome.get_count("/miss_causes/actuator_down") > 0);
    assert!(outcome.get_times_ms("decision", Some(3)).iter().all(|&time_ms| time_ms < 1000));
    // An actuator node skips the period in which it starts, and refuses 8 more.
    outcome.expect_continuous_service(&[1150..1500 + 8 * PERIOD_MS + RESUMPTION_MS, 2000..2500 + RESUMPTION_MS], 0..3);
}

#[test]
fn the_loops_signal_misses_under_an_overload_and_recover_after_it() {
    // A replica's worker needs 80 ms for the steps of a 50 ms period.
    let workspace = create_workspace(3500, &[], "load = [{ at_ms = 500, duration_ms = 500, extra_step_us = 5000 }]");
    let outcome = workspace.run_scenario();
    assert!(outcome.get_count("/timed_load/missed_count") >= 10 * LOOP_COUNT / 4, "{:#}", outcome.report);
    outcome.expect_continuous_service(std::slice::from_ref(&(500..1000 + 24 * PERIOD_MS)), 0..4);
    let memory = std::fs::read_to_string(workspace.get_path().join("output/memory.csv")).unwrap();
    assert!(memory.starts_with("time_s,sensors_mib,actuators_mib,replica0_mib") && memory.lines().count() > 2);
}

#[test]
fn devices_that_share_a_process_are_not_disturbed_by_one_that_crashes_and_one_that_floods() {
    let faults = [
        "kind = 'crash', node = 'actuator3', at_ms = 200, duration_ms = 400",
        "kind = 'flood', node = 'sensor2', at_ms = 100, rate_per_s = 5000",
        "kind = 'equivocate', node = 'replica1', withholds_commits = true",
    ];
    let workspace = create_workspace(1500, &faults, "device_count = 16");
    let outcome = workspace.run_scenario();
    let report = &outcome.report;
    let mut missed_periods = report["missed_periods"].as_array().unwrap().clone();
    missed_periods.retain(|missed| !outcome.has_host_stall(missed["period"].as_i64().unwrap()));
    // The node can still apply period 4, in which it crashes, and skips period 12, in which it starts.
    let down_periods = Vec::from_iter((5..=12).filter(|&period| !outcome.has_host_stall(period)));
    let expected_counts = down_periods.len()..=outcome.get_count("/miss_causes/actuator_down") as usize;
    assert!(expected_counts.contains(&missed_periods.len()), "{report:#}");
    assert!(missed_periods.iter().all(|missed| missed["loop_count"] == 1), "{report:#}");
    assert!(outcome.get_count("/dropped/malformed") > 0 && outcome.get_count("/unverified_count") == 0, "{report:#}");
    let memory = std::fs::read_to_string(workspace.get_path().join("output/memory.csv")).unwrap();
    assert!(
        memory.contains("sensors_mib,actuators_mib,replica0_mib") && memory.contains(",actuator3_mib,"),
        "{memory}"
    );
    // A stall of the host also delays the crash.
    if let Some(period) = down_periods.get(down_periods.len() / 2) {
        let explanation = workspace.run_binary(&format!("replay output --loop 3 --period {period}"), 0);
        assert!(explanation.contains("crash on actuator3") && !explanation.contains("sensor2"), "{explanation}");
    }
}
