//! Trouble in one loop costs the other loops of its shard nothing, and a shard that is contested throughout keeps up.

use crate::fixture::*;
use quorumloop_engine::{Record, RestartCause};
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};
use quorumloop_wire::{LoopId, Period};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

const KEYS: &str = "duration_ms = 1200; loop_count = 130; shard_size = 130; shard_count = 1; sensor_delay_us = 0";
const FAULTY_LOOP: LoopId = 70;
/// Less than half of a hop's delay bound.
const EXTRA_LATENCY_MAX: i64 = 80_000;
static WITHOUT_FAULT: LazyLock<Applications> = LazyLock::new(|| list_applications(&Run::simulate(KEYS, NO_FAULT)));

/// By loop and period: the setpoints, and the time from the tick to their application.
type Applications = BTreeMap<(LoopId, Period), (Vec<u8>, i64)>;

/// Omits [`FAULTY_LOOP`].
fn list_applications(run: &Run) -> Applications {
    let mut applications = Applications::new();
    for (_, bytes) in run.blocks.iter().filter(|(node, _)| *node == ACTUATOR_NODE) {
        let block = quorumloop_engine::Block::parse(bytes).unwrap();
        let now = block.clock.now;
        for record in block {
            if let Record::Applied { loop_id, period, delay, setpoints, .. } = record.unwrap()
                && loop_id != FAULTY_LOOP
                && (0..run.report.period_count).contains(&(period - run.first_period))
            {
                let application = (setpoints.to_vec(), now + delay - period * PERIOD_NS);
                applications.insert((loop_id, period - run.first_period), application);
            }
        }
    }
    applications
}

/// Requires that the other loops get every setpoint of a run without a fault, and hardly later.
#[track_caller]
fn simulate_beside_other_loops(faults: &[String]) -> Run {
    let faults: Vec<_> = faults.iter().map(|fault| format!("{fault}, loops = [{FAULTY_LOOP}]")).collect();
    let run = Run::simulate(KEYS, &faults);
    let applications = list_applications(&run);
    assert_eq!(applications.len(), 129 * 600, "{run}");
    let latency_max = WITHOUT_FAULT.values().map(|(_, latency)| *latency).max().unwrap() + EXTRA_LATENCY_MAX;
    for (key, (setpoints, latency)) in applications {
        assert!(setpoints == WITHOUT_FAULT[&key].0, "(loop, period)={key:?}\n{run}");
        assert!(latency <= latency_max, "(loop, period)={key:?}, latency={latency}, latency_max={latency_max}\n{run}");
    }
    run
}

#[test]
fn a_loop_that_is_past_its_fault_limit_for_300_periods_costs_the_other_loops_nothing() {
    for fault in ["kind = 'link', loss = 1, from = ['replica@']", "kind = 'withhold', node = 'replica@'"] {
        let faults =
            ["2", "3"].map(|replica| format!("{}, at_ms = 40, duration_ms = 600", fault.replace('@', replica)));
        let run = simulate_beside_other_loops(&faults);
        let applied_periods: BTreeSet<_> = run.get_setpoints(FAULTY_LOOP).into_keys().collect();
        assert!(applied_periods.range(20..320).count() < 30, "{run}");
        assert_eq!(applied_periods.range(320 + RECOVERY_PERIODS_MAX..600).count(), 30, "{run}");
    }
}

#[test]
fn a_loop_that_keeps_repairing_its_state_costs_the_other_loops_nothing() {
    let run = simulate_beside_other_loops(&["kind = 'corrupt_state', node = 'replica1', interval_periods = 50".into()]);
    let restarts = run.get_records(get_replica_node(1)).filter_map(|(_, record)| match record {
        Record::Restarted { loop_id, cause } => Some((loop_id, cause)),
        _ => None,
    });
    let restarts: Vec<_> = restarts.collect();
    assert!(restarts.len() >= 10, "{run}");
    assert!(restarts.iter().all(|&restart| restart == (FAULTY_LOOP, RestartCause::StateDiverged)), "{restarts:?}");
    run.expect_no_miss();
}

#[test]
#[should_panic(expected = "because correct nodes were overloaded")]
fn known_issue_two_hundred_loops_with_a_liar_divergent_sources_and_slow_links_miss_deadlines() {
    let text = r#"
        seed = 40055
        duration_ms = 920
        loop_count = 200
        controller = 'droop'
        fault = [
          {kind = "flood", node = "replica1", at_ms = 11.575, duration_ms = 1.651},
          {kind = "equivocate", variant_count = 64, node = "replica3", at_ms = 228.916, duration_ms = 292.535},
          {kind = "divergent_sensor"},
          {kind = "link", from = ["sensors"], to = ["replica2", "replica3"], jitter_us = 3000, duration_ms = 4.2, repeat_ms = 10},
          {kind = "link", from = ["replica0", "replica1", "replica2", "replica3"], delay_us = 40, jitter_us = 40},
        ]"#;
    Run::simulate_with_registry(&create_registry(), text.into(), false, |_| ()).expect_no_miss();
}

#[test]
fn quick_steps_of_one_batch_that_turn_slow_together_move_to_free_workers() {
    for (seed, (loop_count, worker_count)) in (0..4).flat_map(|seed| [(2, 2), (2, 3), (3, 4)].map(|x| (seed, x))) {
        let keys = format!(
            "seed = {seed}; duration_ms = 60; loop_count = {loop_count}; worker_count = {worker_count}; shard_count = 1; \
             load = [{{ extra_step_us = 1100, at_ms = 20 }}]"
        );
        Run::simulate(&keys, &["kind = 'link', delay_us = 90"]).expect_no_miss();
    }
}
