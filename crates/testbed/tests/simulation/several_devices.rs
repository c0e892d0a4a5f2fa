//! Shards with several devices, each with its own keys, links and clocks.

use crate::fixture::*;
use quorumloop_engine::REFUSAL_STARTUP_PERIODS;
use quorumloop_engine::Record;
use quorumloop_scenario::{Scenario, get_replica_node};
use quorumloop_wire::{Kind, LoopId, NodeId, Period, SignedBatch};
use std::collections::{BTreeMap, BTreeSet};

/// Loop `i` is that of device `i`.
const KEYS: &str = "loop_count = 5; device_count = 5; shard_count = 1";
const ALL_NODES: [&str; 6] = ["sensors", "actuators", "replica0", "replica1", "replica2", "replica3"];
/// A fault without a duration would end at its node's restart.
const PERSISTENT: &str = "at_ms = 10, duration_ms = 1e6";

fn format_step(node: &str, offset_us: i64, times: &str) -> String {
    format!("kind = 'clock_offset', node = '{node}', offset_us = {offset_us}, {times}")
}

fn format_fault(kind: &str, node: &str, times: &str) -> String {
    format!("kind = '{kind}', node = '{node}', {times}")
}

fn get_actuator(device_index: usize) -> NodeId {
    if device_index == 0 { 1 } else { 5 + 2 * device_index as NodeId }
}

/// Returns the true periods of the run in which the loop of `device_index` got no setpoints.
fn list_misses(run: &Run, device_index: usize) -> Vec<Period> {
    let applications =
        run.get_records(get_actuator(device_index)).filter(|(_, record)| matches!(record, Record::Applied { .. }));
    let applied: BTreeSet<_> = applications.map(|(period, _)| period).collect();
    (0..run.report.period_count).filter(|period| !applied.contains(period)).collect()
}

/// Requires that every loop but `faulty_loops` was applied in every period, with every frame, on an unmoved timeline.
#[track_caller]
fn expect_isolation(run: &Run, faulty_loops: &[LoopId]) {
    for loop_id in (0..run.report.loop_count as LoopId).filter(|loop_id| !faulty_loops.contains(loop_id)) {
        assert_eq!(list_misses(run, loop_id as usize), [0; 0], "loop {loop_id}\n{run}");
    }
    for (period, decision) in run.get_decisions(0).filter(|(_, decision)| !faulty_loops.contains(&decision.loop_id)) {
        assert!(decision.frames[0] != 0 && decision.period <= run.first_period + period, "{decision:?}\n{run}");
    }
}

#[test]
fn the_loops_are_divided_among_the_devices_and_those_among_the_shards() {
    let registry = create_registry();
    let list_shards = |keys: &str| {
        let scenario = Scenario::parse(&format_scenario(keys, NO_FAULT), "test", &registry).unwrap();
        let (devices, count_min) = (scenario.list_devices(), scenario.get_shard_count_min(2));
        for (index, device) in devices.iter().enumerate() {
            assert!(device.loops.clone().all(|id| scenario.get_loop_nodes(id) == [device.sources[0], device.actuator]));
            assert_eq!(device.actuator, get_actuator(index));
        }
        let shards = quorumloop_engine::place_devices(&devices, scenario.shard_size, count_min, &[2, 3, 4, 5]);
        Vec::from_iter(shards.iter().map(|shard| (shard.loops.len(), shard.devices.len())))
    };
    assert_eq!(list_shards("loop_count = 64; device_count = 64"), [(32, 32); 2]);
    assert_eq!(list_shards("loop_count = 65; device_count = 65; shard_count = 1"), [(21, 21), (22, 22), (22, 22)]);
    assert_eq!(list_shards("loop_count = 10; device_count = 3"), [(3, 1), (7, 2)]);
    assert_eq!(list_shards("loop_count = 200; device_count = 2"), [(50, 1); 4]);
    assert_eq!(list_shards("loop_count = 200; device_count = 5; shard_count = 1"), [(40, 1); 5]);
    for (keys, expected) in [
        ("device_count = 2", "device_count = 2 is out of range: expected 1 to 1"),
        ("device_count = 0", "device_count = 0 is out of range"),
        (KEYS, "expected replica0 to replica3, sensor0 to sensor4, actuator0 to actuator4, sensors or actuators"),
    ] {
        let text = format_scenario(keys, &["kind = 'crash', node = 'sensor5'"]);
        let error = Scenario::parse(&text, "test", &registry).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn one_signature_covers_many_devices_and_each_gets_only_its_own_votes() {
    // The 200 statements fill two batches, and no device must be in both.
    let keys = "loop_count = 200; device_count = 7; shard_count = 1; shard_size = 512; duration_ms = 20";
    let run = Run::simulate_with_probe(keys, NO_FAULT).expect_no_miss();
    let (mut recipients, mut batch_counts) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (delivery, header, _, payload) in
        run.get_datagrams(get_replica_node(0)).filter(|datagram| datagram.2 == Kind::Outputs)
    {
        let batch = SignedBatch::parse(payload).unwrap();
        let device_index = (0..7).find(|&index| get_actuator(index) == delivery.recipient).unwrap() as LoopId;
        assert!(
            batch
                .get_votes()
                .all(|vote| (device_index * 200 / 7..(device_index + 1) * 200 / 7).contains(&vote.loop_id))
        );
        recipients.entry(batch.proof.signature).or_default().insert(device_index);
        batch_counts.entry((header.caused_at, device_index)).or_default().insert(batch.proof.signature);
    }
    assert!(recipients.values().any(|devices| devices.len() >= 4));
    assert!(batch_counts.values().all(|signatures| signatures.len() == 1));
}

#[test]
fn devices_whose_frames_arrive_one_by_one_share_their_rounds() {
    expect_shared_rounds(400, 40);
}

#[test]
fn devices_share_their_rounds_without_a_sensor_delay() {
    expect_shared_rounds(0, 15);
}

/// The frames of each further device arrive `gap_us` later.
#[track_caller]
fn expect_shared_rounds(sensor_delay_us: i64, gap_us: i64) {
    let keys = format!(
        "loop_count = 8; device_count = 8; shard_count = 1; sensor_delay_us = {sensor_delay_us}; duration_ms = 40"
    );
    let format_delay = |index| format!("kind = 'link', from = ['sensor{index}'], delay_us = {}", gap_us * index);
    let run = Run::simulate_with_probe(&keys, &Vec::from_iter((1..8).map(format_delay))).expect_no_miss();
    let votes = run.get_datagrams(get_replica_node(0)).filter(|datagram| datagram.2 == Kind::Outputs);
    let mut signatures = BTreeMap::<_, BTreeSet<_>>::new();
    for batch in votes.map(|(.., payload)| SignedBatch::parse(payload).unwrap()) {
        signatures.entry(batch.get_votes().next().unwrap().period).or_default().insert(batch.proof.signature);
    }
    let counts = Vec::from_iter(signatures.values().rev().take(20).map(BTreeSet::len));
    assert_eq!(counts, [1; 20]);
}

#[test]
fn sixty_four_devices_miss_nothing_beside_a_quiet_liar() {
    let liar = format_fault("equivocate", "replica1", "withholds_commits = true");
    let run = Run::simulate("loop_count = 64; device_count = 64; worker_count = 4; duration_ms = 40", &[liar]);
    assert_eq!(run.expect_no_miss().report.stale_input_count, 0);
}

#[test]
fn a_dead_or_flooding_device_costs_the_others_nothing_beside_a_liar() {
    let liar = format_fault("equivocate", "replica1", "withholds_commits = true");
    let stop = "at_ms = 10, duration_ms = 40";
    for (kind, keys) in
        [("crash", stop), ("pause", stop), ("flood", "at_ms = 10, duration_ms = 40, rate_per_s = 200000")]
    {
        // The first link of a replica is that to the sensor node of device 0.
        for device_index in [0, 3] {
            let [sensor, actuator] =
                ["sensor", "actuator"].map(|role| format_fault(kind, &format!("{role}{device_index}"), keys));
            let run = Run::simulate(&format!("{KEYS}; duration_ms = 120"), &[&liar, &sensor, &actuator]);
            expect_isolation(&run, &[device_index]);
            assert!(list_misses(&run, device_index as usize).iter().all(|&period| period < 45), "{run}");
            assert_eq!(run.count_drops("malformed") > 0, kind == "flood", "{run}");
        }
    }
}

#[test]
fn a_wrong_clock_of_one_device_costs_the_others_nothing() {
    for offset_us in [3_600_000_000, 41_300, 1200, -1200, -3_600_000_000] {
        for keys in [KEYS, "loop_count = 2; device_count = 2; shard_count = 1"] {
            let faults = ["sensor1", "actuator1"].map(|node| {
                let restarts = ["at_ms = 40", "at_ms = 160"].map(|time| format_fault("restart", node, time));
                [&restarts[..], &[format_step(node, offset_us, "at_ms = 10, duration_ms = 130")]].concat()
            });
            let run = Run::simulate(&format!("{keys}; duration_ms = 240"), &faults.concat());
            expect_isolation(&run, &[1]);
            assert!(
                list_misses(&run, 1).iter().all(|period| (20..30 + REFUSAL_STARTUP_PERIODS).contains(period)
                    || (80..90 + REFUSAL_STARTUP_PERIODS).contains(period)),
                "{run}"
            );
        }
    }
}

#[test]
fn an_actuator_that_starts_ahead_alone_applies_at_once() {
    let faults = [
        format_step("actuator1", 5_000_000, "at_ms = 10, duration_ms = 590"),
        format_fault("restart", "actuator1", "at_ms = 20"),
    ];
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 700"), &faults);
    expect_isolation(&run, &[1]);
    assert!(list_misses(&run, 1).iter().all(|period| (10..20 + REFUSAL_STARTUP_PERIODS).contains(period)), "{run}");
}

#[test]
fn an_actuator_does_not_go_back_to_replicas_whose_datagrams_are_late() {
    let delay = "kind = 'link', to = ['actuator1'], delay_us = 6000, at_ms = 20";
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 400"), &[delay]);
    assert!(list_misses(&run, 1).into_iter().eq(10..200), "{run}");
}

#[test]
fn a_replica_whose_clock_was_ahead_does_not_stay_with_an_actuator_that_is_ahead() {
    let faults = [
        format_step("actuator1", 5_000_000, PERSISTENT),
        format_fault("restart", "actuator1", "at_ms = 20"),
        format_step("replica2", 10_000_000, "at_ms = 50, duration_ms = 10"),
    ];
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 300"), &faults);
    expect_isolation(&run, &[1]);
    assert!(run.get_output_periods(2, 0).any(|period| period == 149), "{run}");
}

#[test]
fn most_actuators_with_one_wrong_clock_move_no_other_device() {
    let faults = (0..4).map(|index| format!("actuator{index}"));
    let faults = faults
        .flat_map(|node| [format_step(&node, 5_000_000, PERSISTENT), format_fault("restart", &node, "at_ms = 20")]);
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 120"), &Vec::from_iter(faults));
    expect_isolation(&run, &[0, 1, 2, 3]);
    assert!(run.report.missed_periods.iter().all(|missed| missed.period < 20 + REFUSAL_STARTUP_PERIODS), "{run}");
}

#[test]
fn an_actuator_whose_clock_steps_in_an_outage_applies_as_soon_as_votes_arrive() {
    let cut = |at_ms| format!("kind = 'link', to = ['actuator1'], loss = 1, at_ms = {at_ms}, duration_ms = 40");
    let faults = [format_step("actuator1", 900, "at_ms = 10, duration_ms = 100"), cut(20), cut(120)];
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 340"), &faults);
    assert!(list_misses(&run, 1).into_iter().eq((10..30).chain(60..80)), "{run}");
    expect_isolation(&run, &[1]);
}

#[test]
fn a_leap_second_and_restarts_cost_nothing_while_most_devices_are_down() {
    let mut faults = Vec::from(ALL_NODES.map(|node| format_step(node, -1_000_000, "at_ms = 20, duration_ms = 1e6")));
    faults
        .extend((1..5).map(|index| format_fault("crash", &format!("actuator{index}"), "at_ms = 2, duration_ms = 400")));
    faults.extend(
        [("replica0", 200), ("replica1", 300)]
            .map(|(node, at_ms)| format_fault("restart", node, &format!("at_ms = {at_ms}, disk = 'empty'"))),
    );
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 460"), &faults);
    expect_isolation(&run, &[1, 2, 3, 4]);
    run.expect_rejoin(0, 100..100);
    assert!(run.report.missed_periods.iter().all(|missed| missed.period < 215 + REFUSAL_STARTUP_PERIODS), "{run}");
}

#[test]
fn a_replica_rejoins_on_a_shifted_timeline_without_any_actuator() {
    let mut faults = Vec::from(ALL_NODES.map(|node| format_step(node, -4000, PERSISTENT)));
    faults.push(format_fault("crash", "actuators", "at_ms = 90, duration_ms = 210"));
    faults.push(format_fault("restart", "replica0", "at_ms = 100, disk = 'empty'"));
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 420"), &faults);
    run.expect_rejoin(0, 50..50);
    assert!(run.report.missed_periods.iter().all(|missed| missed.period < 160 + REFUSAL_STARTUP_PERIODS), "{run}");
}

#[test]
fn an_actuator_that_missed_a_jump_follows_it_and_takes_no_replica_back() {
    // Replicas that all start without their disks take the time of their wall clocks.
    let mut faults = Vec::from_iter(ALL_NODES[2..].iter().flat_map(|node| {
        [format_step(node, 1_000_000, PERSISTENT), format_fault("restart", node, "at_ms = 20, disk = 'empty'")]
    }));
    faults.push("kind = 'link', to = ['actuator1'], loss = 1, at_ms = 10, duration_ms = 390".into());
    let run = Run::simulate("loop_count = 2; device_count = 2; shard_count = 1; duration_ms = 520", &faults);
    assert!(
        run.get_decisions(0)
            .all(|(period, decision)| period < 10 || decision.period == run.first_period + period + 500)
    );
    assert!(list_misses(&run, 0).iter().all(|&period| period < 120), "{run}");
    assert!(list_misses(&run, 1).iter().all(|&period| period < 202), "{run}");
}

#[test]
fn all_nodes_restart_on_a_shifted_timeline_and_every_device_resumes() {
    let mut faults = Vec::from(ALL_NODES.map(|node| format_step(node, 3_600_000_000, "at_ms = 10, duration_ms = 100")));
    let nodes = ["sensors", "replica0", "replica1", "replica2", "replica3", "actuator2"].map(|node| (node, 20));
    let nodes = nodes.into_iter().chain(["actuator0", "actuator1", "actuator3", "actuator4"].map(|node| (node, 40)));
    faults.extend(
        nodes.map(|(node, downtime_ms)| {
            format_fault("crash", node, &format!("at_ms = 800, duration_ms = {downtime_ms}"))
        }),
    );
    let run = Run::simulate(&format!("{KEYS}; duration_ms = 1400"), &faults);
    assert!(run.report.missed_periods.iter().all(|missed| missed.period < 420 + RECOVERY_PERIODS_MAX), "{run}");
}

/// The stalls are shorter than a lease, and the other worker has time for the shards that they delay.
#[test]
fn a_finished_worker_serves_the_undecided_shards_of_a_slower_one() {
    let keys = "loop_count = 48; device_count = 48; shard_count = 6; sensor_delay_us = 400; host_slowdown = 2.0; duration_ms = 400";
    let liar = format_fault("equivocate", "replica3", "withholds_commits = true");
    Run::simulate(keys, &[liar, format_fault("stall", "replica0", "share = 0.1, longest_us = 600")]).expect_no_miss();
}

/// The workers are as busy as with 200 sites on 32 cores, so the rest of the period is too short for a takeover.
#[test]
#[should_panic(expected = "Deadlines missed")]
fn known_issue_stalls_cost_deadlines_if_each_worker_has_three_shards_of_devices() {
    let keys = "loop_count = 48; device_count = 48; shard_count = 6; sensor_delay_us = 400; host_slowdown = 2.4; duration_ms = 200";
    let liar = format_fault("equivocate", "replica3", "withholds_commits = true");
    Run::simulate(keys, &[liar, format_fault("stall", "replica0", "share = 0.1, longest_us = 2000")]).expect_no_miss();
}
