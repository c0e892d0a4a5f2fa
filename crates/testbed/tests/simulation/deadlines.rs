//! One faulty replica per loop costs no deadline, whatever it makes the correct replicas send. Each scenario runs on
//! several seeds, with and without receive offload.

use crate::fixture::*;
use quorumloop_controller::{Channel, Controller, Description, Input, Registry, Setpoint, Source};

/// The values of `seed` and `receive_offload`.
const VARIANTS: [(u64, bool); 4] = [(1, true), (2, false), (10, true), (11, false)];
/// Makes the correct replicas' datagrams overtake each other.
const PEER_JITTER: &str = "kind = 'link', from = ['replica0', 'replica1', 'replica2'], to = ['replica0', 'replica1', 'replica2'], jitter_us = 1";

#[track_caller]
fn expect_no_miss_with(registry: &Registry, keys: &str, faults: &[impl AsRef<str>]) {
    for (seed, receive_offload) in VARIANTS {
        let text = format_scenario(&format!("{keys}; seed = {seed}; receive_offload = {receive_offload}"), faults);
        Run::simulate_with_registry(registry, text, false, |_| ()).expect_no_miss();
    }
}

#[track_caller]
fn expect_no_miss(keys: &str, faults: &[impl AsRef<str>]) {
    expect_no_miss_with(&create_registry(), keys, faults);
}

/// Has the most sources, each with the largest frame.
struct WideController;

impl Controller for WideController {
    type State = [u32; 16];

    fn get_description(&self) -> Description {
        Description {
            name: "wide".into(),
            version: 1,
            channels: (0..240).map(|index| Channel::new(format!("channel{index}"), "")).collect(),
            sources: (0..4).map(|index| Source::new(format!("source{index}"), 60 * index..60 * (index + 1))).collect(),
            setpoints: (0..4).map(|index| Setpoint::new(format!("setpoint{index}"), "", 0.0)).collect(),
            command_fields: Vec::new(),
        }
    }

    fn get_initial_state(&self, loop_id: u32) -> Self::State {
        [loop_id; _]
    }

    fn step(&self, words: &mut Self::State, input: &Input, setpoints: &mut [f32]) {
        words[0] = words[0].wrapping_mul(31).wrapping_add(input.get_value(0).to_bits());
        setpoints.fill((words[0] % 1000) as f32);
    }
}

#[test]
fn a_liar_that_floods_one_peer_and_ignores_the_others_throttles_no_correct_replica() {
    let faults = [
        "kind = 'divergent_sensor'",
        PEER_JITTER,
        "kind = 'budget_flood', node = 'replica3', input = 'statuses'",
        "kind = 'link', from = ['replica3'], to = ['replica1', 'replica2'], loss = 1",
    ];
    expect_no_miss("duration_ms = 200; loop_count = 200; worker_count = 4; controller = 'inverter'", &faults);
}

#[test]
fn a_liar_that_lets_one_replica_decide_first_costs_nothing_with_the_largest_frames() {
    let mut registry = Registry::default();
    registry.register_trusted(WideController, |_: &_| CountingPlant(0.0), &[]).unwrap();
    let keys = "controller = 'wide'; duration_ms = 1500; period_us = 20_000; delay_bound_us = 2000; sensor_delay_us = 0; \
                loop_count = 100; shard_size = 100; shard_count = 1; worker_count = 4";
    let faults = [
        "kind = 'link', from = ['replica1'], to = ['replica0'], delay_us = 1200",
        PEER_JITTER,
        "kind = 'budget_flood', node = 'replica3', input = 'masks'",
        "kind = 'link', from = ['replica3'], to = ['replica1', 'replica2', 'actuators'], loss = 1",
    ];
    expect_no_miss_with(&registry, keys, &faults);
}

#[test]
fn one_liar_on_each_half_of_a_shard_costs_nothing() {
    let [first, second] = [0..25, 25..50].map(Vec::from_iter);
    let faults = [
        format!("kind = 'equivocate', node = 'replica3', variant_count = 64, loops = {first:?}"),
        format!("kind = 'equivocate', node = 'replica0', loops = {second:?}"),
    ];
    expect_no_miss("duration_ms = 200; loop_count = 50; shard_count = 1; worker_count = 4", &faults);
}

#[test]
fn decisions_that_a_liar_staggers_are_all_signed_in_time() {
    let mut faults = vec!["kind = 'divergent_sensor'".to_owned(), "kind = 'link', delay_us = 3400".to_owned()];
    faults.extend((0..8).map(|loop_id| format!("kind = 'delay_votes', node = 'replica3', loops = [{loop_id}]")));
    let keys = "duration_ms = 3200; period_us = 32_000; delay_bound_us = 4000; loop_count = 8; shard_count = 1; worker_count = 4";
    expect_no_miss(keys, &faults);
}

#[test]
#[should_panic(expected = "because correct nodes were overloaded")]
fn known_issue_recovery_ballots_on_128_loops_beside_a_liar_without_commits_cost_deadlines() {
    let keys = "duration_ms = 494; loop_count = 128; worker_count = 3; sensor_delay_us = 0; execution = 'sequential'; \
                early_votes = true; replica_node_count = 6; shard_count = 1; shard_size = 512; \
                command = [{ at_ms = 144, values = [900, 0, 1], to = ['replica3', 'replica0'] }]";
    let (liar, lost_frames) = ("kind = 'equivocate', node = 'replica2'", "kind = 'link', loss = 1, from = ['sensors']");
    let faults = [
        "kind = 'delay_votes', node = 'replica2', at_ms = 23.558, duration_ms = 162.849".to_owned(),
        format!("{liar}, variant_count = 64, withholds_commits = true, at_ms = 25.832, duration_ms = 109.094"),
        format!("{liar}, at_ms = 325.778, duration_ms = 6.696"),
        "kind = 'divergent_sensor', at_ms = 163.461, duration_ms = 29.861".to_owned(),
        format!(
            "{lost_frames}, to = ['replica2', 'replica3', 'replica0', 'replica1'], at_ms = 434.061, duration_ms = 132.454"
        ),
        format!("{lost_frames}, to = ['replica1', 'replica2'], at_ms = 47.116, duration_ms = 292.065"),
    ];
    expect_no_miss(keys, &faults);
}

#[test]
fn no_fault_of_one_replica_costs_a_deadline_beside_divergent_sensors() {
    let kinds =
        ["crash", "equivocate", "withhold", "omit", "delay_votes", "random_lies", "false_output", "replay", "flood"];
    for kind in kinds {
        let fault = format!("kind = '{kind}', node = 'replica3', at_ms = 4.3");
        expect_no_miss(
            "duration_ms = 40; loop_count = 16; shard_count = 1",
            &[&fault, "kind = 'divergent_sensor', at_ms = 20"],
        );
    }
}

/// The faults of the benchmark's `worst-liar`, on one of the default run's shards.
#[test]
fn the_worst_liar_costs_no_deadline() {
    let kinds = [
        "'random_lies'",
        "'omit', messages = ['decision', 'relay']",
        "'budget_flood', input = 'signatures'",
        "'vote_flood', is_signed = true",
        "'false_output'",
    ];
    let mut faults = Vec::from(kinds.map(|kind| format!("kind = {kind}, node = 'replica3'")));
    faults.push("kind = 'divergent_sensor', at_ms = 30".into());
    expect_no_miss(
        "duration_ms = 100; loop_count = 50; shard_count = 1; worker_count = 1; sensor_delay_us = 300",
        &faults,
    );
}
