//! Faults that start after hundreds of periods in which the replicas have exchanged only digests and masks.

use crate::fixture::*;
use quorumloop_wire::{Body, Message, Period};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const KEYS: &str = "duration_ms = 700; loop_count = 2; shard_count = 1";
/// The faults last for these.
const LATE_PERIODS: Range<Period> = 300..350;
/// Per replica: 50 periods, 2 loops and 3 peers.
const LATE_VOTE_COUNT: usize = 300;

fn get_messages(run: &Run, replica: usize, periods: Range<Period>) -> impl Iterator<Item = Message<'_>> {
    let messages = run.get_messages(replica);
    messages
        .filter(move |(delivery, _)| periods.contains(&(delivery.arrived_at / PERIOD_NS)))
        .map(|(_, message)| message)
}

/// Returns the numbers of observations and of commits for them.
fn count_votes(run: &Run, replica: usize, periods: Range<Period>) -> [usize; 2] {
    get_messages(run, replica, periods).fold([0, 0], |[observation_count, commit_count], message| match message.body {
        Body::Observed(_) | Body::Prepare(0, _) => [observation_count + 1, commit_count],
        Body::CommitObserved => [observation_count, commit_count + 1],
        _ => [observation_count, commit_count],
    })
}

/// Starts a fault of replica 0 in the first of [`LATE_PERIODS`].
#[track_caller]
fn simulate_late_fault(kind: &str) -> Run {
    let run = Run::simulate_with_probe(KEYS, &[format!("kind = '{kind}', node = 'replica0', at_ms = 600")]);
    assert_eq!(count_votes(&run, 1, 299..300), [2 * 3; 2], "{run}");
    run.expect_no_miss()
}

#[test]
fn without_a_fault_replicas_send_only_an_observation_and_a_commit() {
    let large_shard = "duration_ms = 20; loop_count = 128; shard_count = 1; shard_size = 128; sensor_delay_us = 0";
    for (keys, periods, vote_count) in [(KEYS, LATE_PERIODS, LATE_VOTE_COUNT), (large_shard, 0..10, 10 * 128 * 3)] {
        let run = Run::simulate_with_probe(keys, NO_FAULT).expect_no_miss();
        for replica in 0..4 {
            assert_eq!(count_votes(&run, replica, periods.clone()), [vote_count; 2]);
            assert_eq!(get_messages(&run, replica, periods.clone()).count(), 2 * vote_count);
        }
    }
}

#[test]
fn a_scenario_with_the_key_short_votes_runs_as_one_without() {
    let [with_key, without_key] =
        ["; short_votes = false", ""].map(|key| Run::simulate(&format!("{KEYS}{key}"), NO_FAULT).expect_no_miss());
    assert!(with_key.get_setpoints(0) == without_key.get_setpoints(0));
}

#[test]
fn a_late_crash_and_then_divergent_sources_cost_no_deadline() {
    let faults = ["kind = 'crash', node = 'replica3', at_ms = 640", "kind = 'divergent_sensor', at_ms = 680"];
    Run::simulate(KEYS, &faults).expect_no_miss();
}

#[test]
fn a_late_equivocation_falsifies_every_vote() {
    let run = simulate_late_fault("equivocate");
    let inputs = run.get_observed_inputs(0);
    let (mut claims, mut values) = (BTreeMap::new(), BTreeMap::<_, [BTreeSet<_>; 2]>::new());
    let messages =
        run.get_messages(0).filter(|(delivery, _)| LATE_PERIODS.contains(&(delivery.arrived_at / PERIOD_NS)));
    for (delivery, Message { loop_id, slot, body }) in messages {
        let (round, value) = match body {
            Body::Prepare(0, value) => {
                (0, *claims.entry((delivery.recipient, loop_id, slot)).insert_entry(value).get())
            }
            Body::CommitObserved => (1, claims[&(delivery.recipient, loop_id, slot)]),
            Body::Commit(0, value) => (1, value),
            _ => continue,
        };
        assert!(inputs.iter().any(|(_, input)| input.period == value.period && input.compute_value() == value));
        values.entry((loop_id, slot)).or_default()[round].insert(value);
    }
    assert_eq!(3 * values.len(), LATE_VOTE_COUNT);
    assert!(values.values().all(|[observed, committed]| observed.len() == 3 && observed == committed), "{run}");
}

#[test]
fn votes_are_withheld_from_two_of_three_peers() {
    assert_eq!(count_votes(&simulate_late_fault("withhold"), 0, LATE_PERIODS), [LATE_VOTE_COUNT / 3; 2]);
}

#[test]
fn votes_are_replayed_unchanged_and_relabelled() {
    let run = simulate_late_fault("replay");
    let mut periods_by_digest: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for message in get_messages(&run, 0, LATE_PERIODS) {
        if let Body::Observed(value) = message.body {
            periods_by_digest.entry(value.digest).or_default().insert(value.period);
        }
    }
    assert!(periods_by_digest.values().any(|periods| periods.len() > 1), "no observation was relabelled");
    let counts = count_votes(&run, 0, LATE_PERIODS);
    assert!(counts.iter().all(|&count| count > LATE_VOTE_COUNT), "{counts:?}");
}

#[test]
fn a_flood_contains_votes() {
    let counts = count_votes(&simulate_late_fault("flood"), 0, LATE_PERIODS);
    assert!(counts.iter().all(|&count| count > 10 * LATE_VOTE_COUNT), "{counts:?}");
}
