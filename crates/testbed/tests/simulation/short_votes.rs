//! When replicas send short votes, and that the lies act on them too.

use crate::fixture::*;
use quorumloop_engine::Block;
use quorumloop_testbed::scenario::get_replica_node;
use quorumloop_wire::{Body, Message, Period};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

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

/// Returns the numbers of short observations and of short commits.
fn count_short_votes(run: &Run, replica: usize, periods: Range<Period>) -> [usize; 2] {
    get_messages(run, replica, periods).fold([0, 0], |[observation_count, commit_count], message| match message.body {
        Body::ShortObservation(_) => [observation_count + 1, commit_count],
        Body::ShortCommit => [observation_count, commit_count + 1],
        _ => [observation_count, commit_count],
    })
}

/// Starts a fault of replica 0 once short votes are in use.
#[track_caller]
fn simulate_late_fault(kind: &str) -> Run {
    let run = Run::simulate_with_probe(KEYS, &[format!("kind = '{kind}', node = 'replica0', at_ms = 600")]);
    assert_eq!(count_short_votes(&run, 1, 299..300), [2 * 3; 2], "{run}");
    run.expect_no_miss()
}

#[test]
fn short_votes_follow_the_first_256_periods_by_default() {
    let run = Run::simulate_with_probe(KEYS, NO_FAULT).expect_no_miss();
    for replica in 0..4 {
        // The replica starts before time 0, and records its first block within a period.
        let (_, block) = run.blocks.iter().find(|(node, _)| *node == get_replica_node(replica)).unwrap();
        let start_period = Block::parse(block).unwrap().clock.now / PERIOD_NS - run.first_period;
        let first_period =
            (0..LATE_PERIODS.end).find(|&period| count_short_votes(&run, replica, period..period + 1) != [0, 0]);
        assert!(first_period.is_some_and(|period| (255..=256).contains(&(period - start_period))), "{first_period:?}");
        assert_eq!(count_short_votes(&run, replica, LATE_PERIODS), [LATE_VOTE_COUNT; 2]);
    }
}

#[test]
fn a_large_shard_sends_short_votes_from_time_0() {
    let keys = "duration_ms = 20; loop_count = 128; shard_count = 1; shard_size = 128; sensor_delay_us = 0";
    let run = Run::simulate_with_probe(keys, NO_FAULT).expect_no_miss();
    assert_eq!(count_short_votes(&run, 0, 0..10), [10 * 128 * 3; 2]);
}

#[test]
fn no_short_vote_is_sent_if_they_are_disabled() {
    let run = Run::simulate_with_probe(&format!("{KEYS}; short_votes = false"), NO_FAULT).expect_no_miss();
    for replica in 0..4 {
        assert_eq!(count_short_votes(&run, replica, Period::MIN..Period::MAX), [0, 0]);
        let messages = get_messages(&run, replica, LATE_PERIODS);
        assert_eq!(messages.filter(|message| matches!(message.body, Body::Prepare(0, _))).count(), LATE_VOTE_COUNT);
    }
}

/// After the crash, every vote of either form is needed.
#[test]
fn a_cluster_in_which_only_some_replicas_send_short_votes_misses_nothing() {
    let faults = ["kind = 'crash', node = 'replica3', at_ms = 640", "kind = 'divergent_sensor', at_ms = 680"];
    for disabled_count in 1..=3 {
        let run = Run::simulate_configured(KEYS, &faults, |simulator| {
            let cluster = Arc::new((*simulator.setup.cluster).clone().with_short_votes(false));
            let overrides = (0..disabled_count).map(|replica| (get_replica_node(replica), cluster.clone()));
            simulator.cluster_overrides.extend(overrides);
        })
        .expect_no_miss();
        for replica in 0..4 {
            let has_short_votes = count_short_votes(&run, replica, LATE_PERIODS) != [0, 0];
            assert_eq!(has_short_votes, replica >= disabled_count, "replica={replica}\n{run}");
        }
    }
}

#[test]
fn an_equivocation_that_starts_among_short_votes_falsifies_every_vote() {
    let run = simulate_late_fault("equivocate");
    assert_eq!(count_short_votes(&run, 0, LATE_PERIODS), [0, 0]);
    let mut values: BTreeMap<_, [BTreeSet<_>; 2]> = BTreeMap::new();
    for message in get_messages(&run, 0, LATE_PERIODS) {
        let (round, value) = match message.body {
            Body::Observation(input) => (0, input.compute_value()),
            Body::Commit(0, value) => (1, value),
            _ => continue,
        };
        values.entry((message.loop_id, message.slot)).or_default()[round].insert(value);
    }
    assert_eq!(3 * values.len(), LATE_VOTE_COUNT);
    assert!(values.values().all(|[observed, committed]| observed.len() == 3 && observed == committed), "{run}");
}

#[test]
fn short_votes_are_withheld_from_two_of_three_peers() {
    assert_eq!(count_short_votes(&simulate_late_fault("withhold"), 0, LATE_PERIODS), [LATE_VOTE_COUNT / 3; 2]);
}

#[test]
fn short_votes_are_replayed_unchanged_and_relabelled() {
    let run = simulate_late_fault("replay");
    let mut periods_by_digest: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for message in get_messages(&run, 0, LATE_PERIODS) {
        if let Body::ShortObservation(value) = message.body {
            periods_by_digest.entry(value.digest).or_default().insert(value.period);
        }
    }
    assert!(periods_by_digest.values().any(|periods| periods.len() > 1), "no short observation was relabelled");
    let counts = count_short_votes(&run, 0, LATE_PERIODS);
    assert!(counts.iter().all(|&count| count > LATE_VOTE_COUNT), "{counts:?}");
}

#[test]
fn a_flood_contains_short_votes() {
    let counts = count_short_votes(&simulate_late_fault("flood"), 0, LATE_PERIODS);
    assert!(counts.iter().all(|&count| count > 10 * LATE_VOTE_COUNT), "{counts:?}");
}
