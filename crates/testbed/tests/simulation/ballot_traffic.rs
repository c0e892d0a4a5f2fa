//! What a correct replica sends beside a quiet liar when all loops leave lockstep at once, and in the periods after that.

use crate::fixture::*;
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::{Body, Kind, Period};
use std::collections::BTreeSet;

const LOOP_COUNT: usize = 100;
/// A digest, and the headers.
const USUAL_SIZE_MAX: usize = 24;

fn simulate_fault(fault: &str) -> Run {
    simulate_shards("shard_count = 1", fault)
}

fn simulate_shards(shard_keys: &str, fault: &str) -> Run {
    let keys =
        format!("duration_ms = 36; loop_count = {LOOP_COUNT}; controller = 'inverter'; worker_count = 1; {shard_keys}");
    Run::simulate_with_probe(
        &keys,
        &[fault, "kind = 'equivocate', node = 'replica3', withholds_commits = true, focus_loop_count = 8"],
    )
}

/// Returns the most bytes of messages per loop that one correct replica has sent to another in `period`. The liar gets what it asks for.
fn get_sent_size(run: &Run, period: Period) -> usize {
    let get_size = |(sender, recipient)| {
        let datagrams = run.get_datagrams(get_replica_node(sender)).filter(|(delivery, _, kind, _)| {
            (*kind, delivery.recipient, delivery.arrived_at / PERIOD_NS)
                == (Kind::Messages, get_replica_node(recipient), period)
        });
        datagrams.map(|(.., payload)| payload.len()).sum::<usize>() / LOOP_COUNT
    };
    (0..9).map(|index| (index / 3, index % 3)).map(get_size).max().unwrap()
}

#[test]
fn a_ballot_in_all_loops_sends_each_value_once_per_round_and_the_next_period_is_usual() {
    // A value has 69 bytes, or 9 if its frames are absent, and its readings have 185.
    for (fault, size_max) in [
        ("kind = 'divergent_sensor', at_ms = 20, duration_ms = 2", 500),
        ("kind = 'link', from = ['sensors'], to = ['replica1'], delay_us = 1000, at_ms = 20, duration_ms = 1", 700),
    ] {
        let run = simulate_fault(fault).expect_no_miss();
        let sizes = [9, 10, 11, 12].map(|period| get_sent_size(&run, period));
        let is_usual = |size| size <= USUAL_SIZE_MAX;
        assert!(sizes.map(is_usual) == [true, false, true, true] && sizes[1] <= size_max, "sizes={sizes:?}\n{run}");
    }
}

/// The stalled replica finds requests for all loops, which its own votes answer.
#[test]
fn a_stall_costs_only_the_periods_that_it_overlaps_and_no_readings() {
    for (start_ms, duration_ms) in
        [20.1, 20.6, 21.1, 21.6].into_iter().flat_map(|start_ms| [(start_ms, 1), (start_ms, 3)])
    {
        let run = simulate_fault(&format!(
            "kind = 'pause', node = 'replica1', at_ms = {start_ms}, duration_ms = {duration_ms}"
        ));
        assert!(run.report.consecutive_miss_max <= u64::div_ceil(duration_ms, 2), "{run}");
        let sizes = [10, 11, 12, 13, 14].map(|period| get_sent_size(&run, period));
        // Each `FETCH` is about as large as a digest. Readings would add 185 bytes.
        assert!(
            sizes.iter().all(|&size| size <= 4 * USUAL_SIZE_MAX) && sizes[4] <= USUAL_SIZE_MAX,
            "sizes={sizes:?}\n{run}"
        );
    }
}

#[test]
fn a_replica_without_frames_needs_one_ballot_and_then_one_copy_of_the_readings() {
    let run = simulate_shards(
        "shard_size = 100",
        "kind = 'link', from = ['sensors'], to = ['replica1'], loss = 1.0, at_ms = 10, duration_ms = 16",
    )
    .expect_no_miss();
    let statuses =
        (0..3).flat_map(|replica| run.get_messages(replica)).filter(|(_, it)| matches!(it.body, Body::Status(..)));
    let ballot_periods = BTreeSet::from_iter(statuses.map(|(delivery, _)| delivery.arrived_at / PERIOD_NS));
    assert_eq!(ballot_periods, [5].into(), "{run}");
    let sizes = [8, 12, 15].map(|period| get_sent_size(&run, period));
    assert!(sizes[0] <= 200 && sizes[1] <= 200 && sizes[2] <= USUAL_SIZE_MAX, "sizes={sizes:?}\n{run}");
}
