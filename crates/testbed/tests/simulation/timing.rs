//! No deadline is missed while every hop stays within the delay bound, whatever one replica and the sources do.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::Record;
use quorumloop_scenario::{ACTUATOR_NODE, SENSOR_NODE, get_replica_node};

/// The shortest period that the delay bound allows. With the simulator's own 20 to 60 us and the processing, the
/// longest hops then take about the 250 us of the bound.
const TIGHT_TIMING: &str = "duration_ms = 120; delay_bound_us = 250";
const SLOW_LINKS: [&str; 2] = ["kind = 'link', delay_us = 150", "kind = 'link', jitter_us = 150"];
const FAULTY_REPLICAS: [&[&str]; 6] = [
    &["crash"],
    &["equivocate"],
    &["withhold"],
    &["equivocate", "false_output"],
    &["equivocate", "delay_votes"],
    &["equivocate", "withhold", "replay"],
];

/// Runs each faulty replica on each kind of slow link, from a different phase of the first period.
fn simulate_faulty_replicas(source_faults: &[&str], mut check_run: impl FnMut(&Run)) {
    let cases = FAULTY_REPLICAS.iter().flat_map(|kinds| SLOW_LINKS.map(|link| (kinds, link)));
    for (index, (kinds, link)) in cases.enumerate() {
        let (faulty, at_ms) = (index % 4, index as f64 / 8.0);
        let faults = kinds.iter().map(|kind| format!("kind = '{kind}', node = 'replica{faulty}', at_ms = {at_ms}"));
        let faults: Vec<_> = faults.chain(source_faults.iter().chain([&link]).map(|fault| fault.to_string())).collect();
        let run = Run::simulate_with_probe(&format!("{TIGHT_TIMING}; seed = {index}"), &faults).expect_no_miss();

        let correct_nodes = (0..4).filter(|&replica| replica != faulty).map(get_replica_node);
        let hop_time_max = correct_nodes.clone().flat_map(|node| run.get_hop_times(node)).max().unwrap();
        assert!((200_000..275_000).contains(&hop_time_max), "the longest hop took {hop_time_max} ns\n{run}");
        check_run(&run);
    }
}

#[test]
fn hops_near_the_bound_cost_no_deadline_with_consistent_sources() {
    simulate_faulty_replicas(&[], |run| {
        assert_eq!(run.report.stale_input_count, 0, "{run}");
        assert!(run.report.latency_us.max <= 4 * 250, "expected at most 4 hops\n{run}");
    });
}

#[test]
fn hops_near_the_bound_cost_no_deadline_with_divergent_sources() {
    simulate_faulty_replicas(&["kind = 'divergent_sensor'"], |run| {
        assert!(run.report.recovery_ballot_count >= 55, "{run}");
    });
}

#[test]
fn hops_near_the_bound_cost_no_deadline_with_partial_sources() {
    simulate_faulty_replicas(&["kind = 'link', from = ['sensors'], loss = 0.4"], |run| {
        assert!(run.report.recovery_ballot_count > 0 && run.report.stale_input_count > 0, "{run}");
    });
}

#[test]
fn a_sensor_delay_postpones_the_timers_but_not_a_complete_value() {
    let simulate = |sensor_delay_us: u32, link_delay_us: u32| {
        let keys = format!("duration_ms = 100; sensor_delay_us = {sensor_delay_us}");
        Run::simulate_with_probe(&keys, &[format!("kind = 'link', from = ['sensors'], delay_us = {link_delay_us}")])
    };
    let count_late_hops = |run: &Run| {
        run.get_records(get_replica_node(0)).filter(|(_, record)| matches!(record, Record::LateHop { .. })).count()
    };
    let (undelayed, timely, late) = (simulate(0, 450), simulate(400, 450).expect_no_miss(), simulate(400, 650));
    assert_eq!((timely.report.stale_input_count, timely.report.recovery_ballot_count), (0, 0), "{timely}");
    assert_eq!((timely.report.sensor_delay_us, count_late_hops(&timely)), (400.0, 0), "{timely}");
    assert!(timely.report.latency_us.p50 > 450, "expected the latency to count from the tick\n{timely}");
    for run in [undelayed, late] {
        assert!(run.report.stale_input_count == run.report.loop_period_count && count_late_hops(&run) > 0, "{run}");
    }
    assert!(simulate(400, 1).report.latency_us.max < 400, "expected a complete value to be proposed at once");
}

#[test]
fn a_frame_that_reaches_two_replicas_is_still_used() {
    let fault = "kind = 'link', from = ['sensors'], to = ['replica0', 'replica2'], loss = 1";
    let run = Run::simulate_with_probe("duration_ms = 100", &[fault]).expect_no_miss();
    assert!(run.get_datagrams(SENSOR_NODE).all(|(delivery, ..)| delivery.recipient != get_replica_node(0)));
    assert_eq!(run.report.stale_input_count, 0, "{run}");
    let setpoints = |run: &Run| Vec::from_iter(run.get_setpoints(0).into_iter().take(50));
    assert_eq!(setpoints(&run), setpoints(&Run::simulate("duration_ms = 100", NO_FAULT)), "{run}");
}

#[test]
fn duplicated_and_reordered_datagrams_change_no_setpoint() {
    let [plain, duplicated] = [NO_FAULT, &["kind = 'link', duplicate = 1, jitter_us = 100"]]
        .map(|faults| Run::simulate_with_probe("duration_ms = 100", faults).expect_no_miss());
    assert_eq!(duplicated.get_setpoints(0), plain.get_setpoints(0));
    assert!(duplicated.probe.deliveries.len() > plain.probe.deliveries.len() * 3 / 2);
}

#[test]
fn late_votes_are_signalled_as_misses_on_their_loop_only() {
    let fault = "kind = 'link', to = ['actuators'], loops = [1], delay_us = 1900, at_ms = 20, duration_ms = 40";
    let run = Run::simulate("duration_ms = 100; loop_count = 3; shard_count = 1", &[fault]);
    let run = run.expect_misses(MissCause::LinkFault, 10..30);
    let signals = run.get_records(ACTUATOR_NODE).filter_map(|(_, record)| match record {
        Record::Missed { loop_id, period_count, .. } => Some((loop_id, period_count)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(signals), [(1, 1); 20]);
}

#[test]
fn a_seed_determines_the_recording() {
    let faults = [
        "kind = 'link', loss = 0.02, jitter_us = 100, duplicate = 0.1",
        "kind = 'divergent_sensor', loops = [1]",
        "kind = 'equivocate', node = 'replica0'",
        "kind = 'replay', node = 'replica0'",
        "kind = 'flood', node = 'replica0', rate_per_s = 5000",
        "kind = 'false_checkpoint', node = 'replica0'",
        "kind = 'restart', node = 'replica1', at_ms = 20",
    ];
    let [first, repeated, other] =
        [7, 7, 8].map(|seed| Run::simulate(&format!("duration_ms = 100; loop_count = 4; seed = {seed}"), &faults));
    assert!(first.blocks == repeated.blocks && first.report == repeated.report);
    assert!(first.blocks != other.blocks);
}
