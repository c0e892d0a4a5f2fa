//! Two networks. `NETWORK_CAMPAIGN_SEEDS=1000..2000` selects other seeds for the campaign.

use crate::device_pairs::{PAIR_KEYS, format_liar, format_outage};
use crate::fixture::*;
use fastrand::Rng;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::Record;
use quorumloop_scenario::Scenario;

const IMPAIRMENTS: [&str; 7] = [
    "loss = 1.0",
    "loss = 0.3",
    "delay_us = 300",
    "delay_us = 1900, jitter_us = 4000",
    "delay_us = 60000",
    "loss = 0.2, jitter_us = 900, duplicate = 0.5",
    "loss = 1.0, duration_ms = 3.1, repeat_ms = 7.3",
];

fn format_link(network: usize, keys: &str) -> String {
    format!("kind = 'link', network = {network}, {keys}")
}

/// Requires that no node has seen a late or lost datagram of the replicas `correct_nodes`, which would accuse them.
#[track_caller]
fn expect_no_evidence(run: &Run, correct_nodes: [u16; 3]) {
    for node in correct_nodes {
        let is_evidence = |(_, record): &(_, Record)| matches!(record, Record::LateHop { peer, .. } | Record::Dropped { peer, .. } if correct_nodes.contains(peer));
        assert!(!run.get_records(node).any(|record| is_evidence(&record)), "node {node} has evidence\n{run}");
    }
}

#[test]
fn a_fault_of_either_network_beside_a_liar_costs_no_deadline_and_accuses_no_replica() {
    for (index, impairment) in IMPAIRMENTS.into_iter().enumerate() {
        for (network, direction) in [(index % 2, ""), (1 - index % 2, "to = ['replica0', 'actuator0'], ")] {
            let mut faults = format_liar(3).to_vec();
            faults.push(format_link(network, &format!("{direction}at_ms = 10.3, {impairment}")));
            let run = Run::simulate("network_count = 2; loop_count = 3; duration_ms = 160", &faults).expect_no_miss();
            assert_eq!(run.report.stale_input_count, 0, "{run}");
            expect_no_evidence(&run, [2, 3, 4]);
        }
    }
}

#[test]
fn a_network_that_repeats_each_datagram_100_times_costs_no_deadline() {
    for receive_offload in [true, false] {
        let mut faults = format_liar(3).to_vec();
        // Delayed copies cost their sender nothing, like those of a switch.
        faults.extend(vec![format_link(0, "at_ms = 10.3, duration_ms = 40, duplicate = 1.0, delay_us = 0.01"); 100]);
        faults.push(format_link(1, "at_ms = 70, loss = 1.0"));
        let keys =
            format!("network_count = 2; loop_count = 20; duration_ms = 100; receive_offload = {receive_offload}");
        assert_eq!(Run::simulate(&keys, &faults).expect_no_miss().report.stale_input_count, 0);
    }
}

#[test]
fn a_link_fails_only_while_both_of_its_networks_do() {
    let faults = [
        format_link(0, "at_ms = 20, duration_ms = 60, loss = 1.0"),
        format_link(1, "at_ms = 60, duration_ms = 200, loss = 1.0, to = ['actuator0']"),
    ];
    let run =
        Run::simulate("network_count = 2; duration_ms = 300", &faults).expect_misses(MissCause::LinkFault, 30..41);
    assert_eq!(run.report.missed_count, 10, "{run}");
}

#[test]
fn a_replica_rejoins_over_either_network() {
    for network in 0..2 {
        let faults = [
            format_link(network, "loss = 1.0"),
            "kind = 'restart', node = 'replica1', at_ms = 40, disk = 'empty'".into(),
        ];
        let run = Run::simulate("network_count = 2; loop_count = 20; duration_ms = 200", &faults).expect_no_miss();
        run.expect_rejoin(1, 20..20);
    }
}

#[test]
fn invalid_keys_are_refused_by_name() {
    for (keys, fault_keys, expected) in [
        ("network_count = 3", "loss = 1.0", "network_count = 3 is out of range"),
        ("network_count = 1", "network = 1", "network = 1 is out of range"),
        ("network_count = 2", "network = 2", "network = 2 is out of range"),
        ("network_count = 2", "network = 0, loops = [0]", "remove the key loops"),
    ] {
        let text = format_scenario(keys, &[format!("kind = 'link', {fault_keys}")]);
        let error = Scenario::parse(&text, "test", &create_registry()).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// Each sender has one impaired network at a time, while a replica lies and each device node is down in turn.
fn simulate_seed(seed: u64) -> Run {
    let random = &mut Rng::with_seed(seed);
    let mut faults = format_liar(random.usize(..4)).to_vec();
    let groups: &[&str] = match random.bool() {
        true => &["'replica0', 'replica1', 'replica2', 'replica3', 'sensors', 'actuators'"],
        false => &["'replica0'", "'replica1'", "'replica2'", "'replica3'", "'sensors'", "'actuators'"],
    };
    for senders in groups {
        let mut at_ms = 20.0 * random.f64();
        while at_ms < 390.0 {
            let (duration_ms, impairment) = (0.1 + 80.0 * random.f64().powi(3), IMPAIRMENTS[random.usize(..6)]);
            let keys = format!("from = [{senders}], at_ms = {at_ms}, duration_ms = {duration_ms}, {impairment}");
            faults.push(format_link(random.usize(..2), &keys));
            at_ms += duration_ms + 0.001 + 10.0 * random.f64().powi(2);
        }
    }
    for role in ["sensor", "actuator"] {
        let first_index = random.usize(..2);
        for (index, start_ms) in [(first_index, 10.0), (1 - first_index, 250.0)] {
            let kind = random.choice(["crash", "pause", "restart", "cut"]).unwrap();
            faults.push(format_outage(
                kind,
                &format!("{role}{index}"),
                start_ms + 30.0 * random.f64(),
                60.0 * random.f64() + 1.0,
            ));
        }
    }
    let (loop_count, receive_offload) = (random.choice([1, 3, 20]).unwrap(), random.bool());
    let keys = format!(
        "{PAIR_KEYS}; network_count = 2; seed = {seed}; duration_ms = 400; loop_count = {loop_count}; \
         receive_offload = {receive_offload}; worker_count = {}",
        random.usize(1..=3)
    );
    Run::simulate(&keys, &faults)
}

#[test]
fn no_deadline_is_missed_while_the_networks_and_the_device_nodes_fail_in_turn_beside_a_liar() {
    let text = std::env::var("NETWORK_CAMPAIGN_SEEDS").unwrap_or("0..16".into());
    let (first_seed, end_seed) = text.split_once("..").expect("NETWORK_CAMPAIGN_SEEDS is FIRST..END");
    for seed in first_seed.parse().unwrap()..end_seed.parse().unwrap() {
        let run = simulate_seed(seed).expect_no_miss();
        assert_eq!(run.report.stale_input_count, 0, "{run}");
    }
}
