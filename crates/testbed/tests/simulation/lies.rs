//! One lying replica per loop changes no setpoint and costs no deadline.

use crate::fixture::*;
use quorumloop_engine::Record;
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};
use quorumloop_wire::{Body, Kind, LoopId, OutputStatement, SignedBatch};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

const KEYS: &str = "duration_ms = 200; loop_count = 4; shard_count = 1";
static WITHOUT_FAULT: LazyLock<Run> = LazyLock::new(|| Run::simulate_with_probe(KEYS, NO_FAULT));

#[track_caller]
fn simulate_lies(faults: &[&str]) -> Run {
    let run = Run::simulate_with_probe(KEYS, faults).expect_no_miss();
    for loop_id in 0..4 {
        assert!(run.get_setpoints(loop_id) == WITHOUT_FAULT.get_setpoints(loop_id), "{run}");
    }
    run
}

/// The loops for which `replica` sent its peers different observations in the first period.
fn get_equivocated_loops(run: &Run, replica: usize) -> Vec<LoopId> {
    let mut frames: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (loop_id, input) in run.get_observed_inputs(replica) {
        if input.period == run.first_period {
            frames.entry(loop_id).or_default().insert(input.frames[0]);
        }
    }
    frames.into_iter().filter(|(_, frames)| frames.len() > 1).map(|(loop_id, _)| loop_id).collect()
}

/// The votes of `replica` that reached the actuator node, each with whether it is for the applied setpoints.
fn get_votes(run: &Run, replica: usize) -> Vec<(LoopId, bool)> {
    let applied = [0, 1, 2, 3].map(|loop_id| run.get_setpoints(loop_id));
    let batches = run.get_datagrams(get_replica_node(replica)).filter(|&(_, _, kind, _)| kind == Kind::Outputs);
    let statements = batches.flat_map(|(.., payload)| SignedBatch::parse(payload).unwrap().get_statements());
    let votes = statements.filter_map(|statement| {
        let vote = OutputStatement::parse(statement).unwrap();
        let setpoints = applied[vote.loop_id as usize].get(&(vote.period - run.first_period))?;
        Some((vote.loop_id, quorumloop_wire::decode_floats(vote.setpoints).eq(setpoints.iter().copied())))
    });
    votes.collect()
}

#[test]
fn equivocation_is_masked() {
    let run = simulate_lies(&["kind = 'equivocate', node = 'replica0'"]);
    assert_eq!(get_equivocated_loops(&run, 0), [0, 1, 2, 3]);
}

#[test]
fn equivocation_without_commits_is_masked_and_makes_no_correct_replica_send_more() {
    let run =
        simulate_lies(&["kind = 'equivocate', node = 'replica0', withholds_commits = true, focus_loop_count = 8"]);
    let mut digests: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (_, message) in (0..2).flat_map(|replica| run.get_messages(replica)) {
        if let Body::Observed(digest) = message.body {
            digests.entry((digest.period - run.first_period, message.loop_id)).or_default().insert(digest);
        }
    }
    // The true digest, and a false one for each peer.
    assert_eq!(digests.range((1, 0)..(100, 0)).filter(|(_, digests)| digests.len() == 4).count(), 99 * 4, "{run}");
    let count_messages = |replica, is_match: fn(Body) -> bool| {
        let messages = run.get_messages(replica).filter(|(delivery, _)| delivery.arrived_at > PERIOD_NS);
        messages.filter(|(_, message)| is_match(message.body)).count()
    };
    assert_eq!(count_messages(0, |body| !matches!(body, Body::Observed(_))), 0);
    // 99 periods, 4 loops, 3 peers, and an observation and a commit for each.
    assert!(count_messages(1, |body| body == Body::CommitObserved) >= 99 * 4 * 3, "{run}");
    assert_eq!(count_messages(1, |body| !matches!(body, Body::Observed(_) | Body::CommitObserved)), 0, "{run}");
}

#[test]
fn a_liar_echoes_the_divergent_frames_of_each_peer_in_every_other_period() {
    let faults = ["kind = 'equivocate', node = 'replica0'", "kind = 'divergent_sensor'"];
    let run = Run::simulate_with_probe(KEYS, &faults).expect_no_miss();
    for peer in 1..4 {
        let get_observations = |sender, recipient| -> BTreeSet<_> {
            let messages = run.get_messages(sender);
            let messages = messages.filter(|(delivery, _)| delivery.recipient == get_replica_node(recipient));
            let observations = messages.filter_map(|(_, message)| match message.body {
                Body::Observed(value) if value.period - run.first_period < 100 => Some((message.loop_id, value)),
                _ => None,
            });
            observations.collect()
        };
        assert_eq!(get_observations(0, peer).intersection(&get_observations(peer, 0)).count(), 4 * 50, "{run}");
    }
}

#[test]
fn false_outputs_are_masked_even_under_other_replicas_names() {
    let run = simulate_lies(&["kind = 'false_output', node = 'replica1'"]);
    let votes = get_votes(&run, 1);
    assert!(votes.len() >= 5 * 400 && votes.iter().all(|(_, is_correct)| !is_correct));
    let is_liars_vote = |(_, record): &(_, Record)| matches!(record, Record::Votes { replica: 1, .. });
    assert!(run.get_records(ACTUATOR_NODE).any(|record| is_liars_vote(&record)), "no false vote was validly signed");
    assert!(run.count_drops("malformed") >= 300, "{run}");
}

#[test]
fn a_caught_liar_costs_no_verification_and_is_still_recorded() {
    let slow_links = "kind = 'link', from = ['replica0', 'replica2', 'replica3'], to = ['actuators'], delay_us = 100";
    let run = simulate_lies(&["kind = 'false_output', node = 'replica1'", slow_links]);
    let (mut verified_periods, mut recorded_periods) = (BTreeSet::new(), BTreeSet::new());
    for (period, record) in run.get_records(ACTUATOR_NODE) {
        match record {
            Record::Votes { replica: 1, .. } => _ = verified_periods.insert(period),
            Record::SurplusVotes { replica: 1, .. } => _ = recorded_periods.insert(period),
            _ => {}
        }
    }
    assert!(
        verified_periods == [0].into() && recorded_periods.len() >= 11,
        "{verified_periods:?} {recorded_periods:?}"
    );
}

#[test]
fn a_former_liar_that_is_still_suspected_does_not_stop_another_fault_from_being_masked() {
    simulate_lies(&[
        "kind = 'false_output', node = 'replica1', duration_ms = 20",
        "kind = 'link', from = ['replica0', 'replica2', 'replica3'], to = ['actuators'], delay_us = 100",
        "kind = 'false_output', node = 'replica2', at_ms = 60, duration_ms = 20",
        "kind = 'crash', node = 'replica0', at_ms = 120",
    ]);
}

#[test]
fn withholding_is_masked() {
    let run = simulate_lies(&["kind = 'withhold', node = 'replica2'"]);
    assert_eq!(get_votes(&run, 2), []);
    let links: BTreeSet<_> =
        run.get_messages(2).map(|(delivery, _)| (delivery.arrived_at / PERIOD_NS, delivery.recipient)).collect();
    assert_eq!(links.iter().filter(|(period, _)| *period < 100).count(), 100, "expected one peer per period");
}

#[test]
fn votes_that_are_aimed_at_timeouts_are_masked() {
    let run = simulate_lies(&["kind = 'delay_votes', node = 'replica2'", "kind = 'equivocate', node = 'replica2'"]);
    let delayed_count = run.get_hop_times(get_replica_node(2)).filter(|&time| time > 200_000).count();
    assert!(delayed_count > 100, "only {delayed_count} datagrams were late");
}

#[test]
fn replayed_messages_are_dropped() {
    let fault = "kind = 'replay', node = 'replica3'";
    let run = simulate_lies(&[fault]);
    // The liar repeats an observation and a commit in each of 100 periods, and most are for slots that are gone.
    assert!(run.count_drops("out_of_range") > 100 * 3, "{run}");
    // Only with these costs does a replayed batch arrive while its signature is still needed.
    let run = Run::simulate(&format!("{KEYS}; cost_model = 'optimistic'"), &[fault]).expect_no_miss();
    assert!(run.count_drops("invalid_signature") > 0, "{run}");
}

#[test]
fn a_flood_is_dropped_and_its_requests_are_rate_limited() {
    let run = simulate_lies(&["kind = 'flood', node = 'replica0', rate_per_s = 200000"]);
    for reason in ["unauthenticated", "malformed", "out_of_range", "invalid_signature", "over_budget"] {
        assert!(run.count_drops(reason) > 0, "nothing was dropped as {reason}\n{run}");
    }
    let count_messages = |sender, recipient, is_counted: fn(&Body) -> bool| {
        let messages =
            run.get_messages(sender).filter(|(delivery, _)| delivery.recipient == get_replica_node(recipient));
        messages.filter(|(_, message)| is_counted(&message.body)).count()
    };
    let request_count = count_messages(0, 1, |body| matches!(body, Body::Fetch(_)));
    let reply_count = count_messages(1, 0, |body| matches!(body, Body::Checkpoint(part) if part.index == 0));
    assert!((1..request_count / 20).contains(&reply_count), "{reply_count} replies to {request_count} requests");
}

#[test]
fn false_checkpoints_do_not_mislead_a_replica_that_catches_up() {
    let faults = [
        "kind = 'false_checkpoint', node = 'replica0'",
        "kind = 'restart', node = 'replica1', disk = 'empty', at_ms = 70, repeat_ms = 30",
    ];
    let run = simulate_lies(&faults);
    assert!(run.count_drops("invalid_signature") > 0, "{run}");
    assert!(
        run.get_messages(0)
            .any(|(_, message)| matches!(message.body, Body::Checkpoint(part) if part.id.slot > 1 << 60))
    );
    run.expect_rejoin(1, 35..35);
}

#[test]
fn each_loop_can_have_another_faulty_replica() {
    let run = simulate_lies(&[
        "kind = 'equivocate', node = 'replica0', loops = [0]",
        "kind = 'false_output', node = 'replica1', loops = [1]",
        "kind = 'withhold', node = 'replica2', loops = [2]",
        "kind = 'panic_step', node = 'replica3', loops = [3]",
    ]);
    assert_eq!(get_equivocated_loops(&run, 0), [0]);
    assert_eq!(BTreeSet::from_iter(get_votes(&run, 1)), [(0, true), (1, false), (2, true), (3, true)].into());
    assert_eq!(BTreeSet::from_iter(get_votes(&run, 2)), [(0, true), (1, true), (3, true)].into());
    assert_eq!(BTreeSet::from_iter(get_votes(&run, 3)), [(0, true), (1, true), (2, true)].into());
}

/// Each burst of recovery ballots finds the liar's budget of verifications full, and a shard's worth of requests for
/// it to answer with forgeries.
#[test]
fn forged_certificates_delay_a_recovery_ballot_no_more_than_silence_does() {
    let [forging, silent, correct] = [Some("false_checkpoint"), Some("withhold"), None].map(|kind| {
        let mut faults = vec![
            "kind = 'divergent_sensor', at_ms = 40, duration_ms = 10, repeat_ms = 30".into(),
            "kind = 'link', delay_us = 60".into(),
        ];
        faults.splice(..0, kind.map(|kind| format!("kind = '{kind}', node = 'replica2'")));
        let simulate_seed = |seed| {
            let keys =
                format!("duration_ms = 100; loop_count = 64; shard_count = 1; sensor_delay_us = 0; seed = {seed}");
            let run = Run::simulate(&keys, &faults).expect_no_miss();
            assert_eq!(run.count_drops("invalid_signature") > 0, kind == Some("false_checkpoint"), "{run}");
            run.report.latency_us.max
        };
        (1..=3).map(simulate_seed).max().unwrap()
    });
    assert!(forging < silent + 100, "the latency reached {forging} us with forgeries, and {silent} us without");
    // Silence costs the timeouts of R and V, which would hide most of the delay.
    assert!(
        forging < correct + 100,
        "the latency reached {forging} us with forgeries, and {correct} us without a fault"
    );
}
