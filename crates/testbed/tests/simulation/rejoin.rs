//! One replica at a time is stopped, cut off or wrong. It comes back within 50 periods, and no deadline is missed.

use crate::fixture::*;
use quorumloop_engine::{Record, RestartCause};
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::{Body, Kind, LoopId, Period, SlotId};

fn get_self_restarts(run: &Run, replica: usize) -> Vec<(Period, LoopId, RestartCause)> {
    let restarts = run.get_records(get_replica_node(replica)).filter_map(|(period, record)| match record {
        Record::Restarted { loop_id, cause } => Some((period, loop_id, cause)),
        _ => None,
    });
    restarts.collect()
}

#[test]
fn a_crash_at_any_phase_of_the_period_costs_no_deadline() {
    for (index, at_ms) in [0.0, 0.04, 0.08, 0.12, 0.16, 0.2, 1.0, 1.99].into_iter().enumerate() {
        let replica = index % 4;
        let fault = format!("kind = 'crash', node = 'replica{replica}', at_ms = {at_ms}");
        let run = Run::simulate("duration_ms = 20; loop_count = 2", &[fault]).expect_no_miss();
        assert!(run.get_output_periods(replica, 0).all(|period| period == 0), "{run}");
    }
}

#[test]
fn rolling_restarts_60_periods_apart_cost_no_deadline() {
    let disks = ["intact", "empty", "old", "corrupt", "empty", "old", "corrupt", "intact"];
    let format_restart = |(index, disk)| {
        let (replica, at_ms) = (index % 4, 120.0 * index as f64 + 0.1);
        format!("kind = 'restart', node = 'replica{replica}', disk = '{disk}', at_ms = {at_ms}")
    };
    let faults: Vec<_> = disks.iter().enumerate().map(format_restart).collect();
    let run = Run::simulate("duration_ms = 960; loop_count = 8", &faults).expect_no_miss();
    // A process needs at least 2 periods to start.
    (0..8).for_each(|index| run.expect_rejoin(index as usize % 4, 60 * index + 1..60 * index + 3));
    assert_eq!(run.report.epoch_change_count, 0);
}

#[test]
fn a_restarted_replica_sends_no_vote_before_it_has_caught_up() {
    let faults = ["kind = 'restart', node = 'replica1', disk = 'old', at_ms = 100", "kind = 'divergent_sensor'"];
    let run = Run::simulate_with_probe("duration_ms = 160", &faults).expect_no_miss();
    let messages = || run.get_messages(1).filter(|(delivery, _)| delivery.arrived_at > 51 * PERIOD_NS);
    let (first_delivery, first_message) = messages().next().unwrap();
    assert!(matches!(first_message.body, Body::Fetch(_)));

    // The slots that follow these periods may hold votes of the old process. The fence moves until 2 peers have told their time.
    let find_answer_time = |peer| {
        let datagrams = run.get_datagrams(get_replica_node(peer)).filter(|&(_, _, kind, _)| kind == Kind::Clock);
        let deliveries = datagrams.map(|(delivery, ..)| delivery).filter(|x| x.recipient == get_replica_node(1));
        deliveries.map(|x| x.arrived_at).filter(|&time| time > first_delivery.arrived_at).min().unwrap()
    };
    let mut answer_times = [0, 2, 3].map(find_answer_time);
    answer_times.sort();
    let fence = answer_times[1] / PERIOD_NS + 2;
    let (_, last_fenced) =
        run.get_decisions(0).find(|(_, decision)| decision.period == run.first_period + fence).unwrap();
    let is_vote = |body: &Body| body.get_ballot().is_some();
    let first_voted_slot =
        messages().filter(|(_, message)| is_vote(&message.body)).map(|(_, message)| message.slot).min();
    assert_eq!(
        first_voted_slot,
        Some(SlotId { epoch: last_fenced.position.epoch, previous_period: last_fenced.period })
    );
}

fn check_pause(duration_ms: i64, keys: &str) {
    let fault = format!("kind = 'pause', node = 'replica2', at_ms = 10.1, duration_ms = {duration_ms}");
    let run = Run::simulate(&format!("duration_ms = {}; {keys}", duration_ms + 120), &[fault]).expect_no_miss();
    let resumed_period = 5 + duration_ms / 2;
    run.expect_rejoin(2, 6..resumed_period);
    assert!(run.count_drops("backlog") > 0, "{run}");
    assert!(run.get_installed_periods(2, 6)[0] > resumed_period - 32, "expected a new checkpoint\n{run}");
    // Four hops of at most the delay bound: answering the replica has not delayed its peers beyond that.
    assert!(run.report.latency_us.max < 4 * 200, "{run}");
}

#[test]
fn a_replica_catches_up_after_a_pause_of_300_ms() {
    check_pause(300, "loop_count = 50");
}

#[test]
fn a_replica_catches_up_after_a_pause_of_5_s() {
    check_pause(5000, "loop_count = 50; worker_count = 1");
}

#[test]
fn a_replica_catches_up_after_a_pause_of_a_minute() {
    check_pause(60_000, "worker_count = 1");
}

#[test]
fn a_replica_catches_up_after_a_partition() {
    let sides = "[['replica3'], ['replica0', 'replica1', 'replica2']]";
    let fault = format!("kind = 'partition', sides = {sides}, at_ms = 10, duration_ms = 400");
    Run::simulate("duration_ms = 520; loop_count = 4", &[fault]).expect_no_miss().expect_rejoin(3, 5..205);
}

#[test]
fn a_flipped_bit_is_repaired_before_a_crash_60_periods_later() {
    for (seed, controller) in [(1, "droop"), (2, "droop"), (3, "inverter"), (4, "inverter")] {
        let faults = [
            format!("kind = 'corrupt_state', node = 'replica0', loops = [1], at_ms = {}", 8 * seed),
            format!("kind = 'crash', node = 'replica1', at_ms = {}", 8 * seed + 120),
        ];
        let keys = format!("duration_ms = 220; loop_count = 2; controller = '{controller}'; seed = {seed}");
        let run = Run::simulate(&keys, &faults).expect_no_miss();
        let restarts = get_self_restarts(&run, 0);
        assert!(matches!(restarts[..], [(_, 1, RestartCause::StateDiverged)]), "{restarts:?}\n{run}");
        assert_eq!(run.get_output_periods(0, 0).take_while(|&period| period < 110).count(), 110);
    }
}

/// Two restarts stall the loop before a checkpoint can repair it. Only two replicas with the same corruption certify that state.
#[test]
fn a_new_epoch_starts_from_a_corrupted_state_only_if_two_replicas_have_it() {
    for (corrupted_count, restart_at_ms) in [1, 2].into_iter().flat_map(|count| [102, 106, 110].map(|ms| (count, ms))) {
        let corruptions =
            (0..corrupted_count).map(|index| format!("kind = 'corrupt_state', node = 'replica{index}', at_ms = 98"));
        let restarts =
            [2, 3].map(|index| format!("kind = 'restart', node = 'replica{index}', at_ms = {restart_at_ms}"));
        let text =
            format_scenario("duration_ms = 640; controller = 'inverter'", &Vec::from_iter(corruptions.chain(restarts)));
        let run = Run::simulate_unchecked(&create_registry(), text, false, |_| ());
        let findings = ["is not the one that correct replicas have", "starts from a state that the loop never had"];
        let has_false_state = findings.iter().any(|finding| run.report.to_string().contains(finding));
        assert_eq!(
            (has_false_state, run.report.violation_count > 0),
            (corrupted_count == 2, corrupted_count == 2),
            "{run}"
        );
        assert!(run.report.missed_count < RECOVERY_PERIODS_MAX as u64, "{run}");
    }
}

/// No epoch has an application or 64 slots, so the checker examines their origins only when it drops their logs.
#[test]
fn many_short_epochs_without_an_application_each_start_from_a_known_state() {
    let restarts =
        [0, 1].map(|index| format!("kind = 'restart', node = 'replica{index}', at_ms = 20, repeat_ms = 180"));
    let run = Run::simulate(
        "duration_ms = 6000",
        &[&restarts[0], &restarts[1], "kind = 'link', loss = 1, to = ['actuators']"],
    );
    assert!(run.report.epoch_change_count > 16, "{run}");
}

#[test]
fn repeated_corruption_is_repaired_repeatedly() {
    let fault = "kind = 'corrupt_state', node = 'replica2', interval_periods = 40";
    let run = Run::simulate("duration_ms = 400", &[fault]).expect_no_miss();
    assert!(run.report.self_repair_count >= 4, "{run}");
}

#[test]
fn a_panicking_step_stops_only_its_own_loop_on_its_own_replica() {
    let fault = "kind = 'panic_step', node = 'replica1', loops = [2], at_ms = 20, duration_ms = 100";
    let run = Run::simulate("duration_ms = 240; loop_count = 4; shard_count = 1", &[fault]).expect_no_miss();
    let restarts = get_self_restarts(&run, 1);
    assert!(
        !restarts.is_empty()
            && restarts.iter().all(|&(_, loop_id, cause)| (loop_id, cause) == (2, RestartCause::StepFailed))
    );
    let count_outputs = |loop_id| run.get_output_periods(1, loop_id).filter(|period| (10..60).contains(period)).count();
    assert_eq!([0, 1, 2, 3].map(count_outputs), [50, 50, 0, 50]);
    assert!(run.get_output_periods(1, 2).any(|period| (60..60 + REJOIN_PERIODS_MAX).contains(&period)));
}

#[test]
fn a_clock_step_of_any_replica_in_either_direction_costs_no_deadline() {
    let offsets_us = [1000, 20_000, 1_000_000, 3_600_000_000].into_iter().flat_map(|size: i64| [size, -size]);
    for (index, offset_us) in offsets_us.enumerate() {
        // Each replica's clock steps in both directions.
        let replica = index / 2;
        let times = "at_ms = 10.3, duration_ms = 80";
        let fault = format!("kind = 'clock_offset', node = 'replica{replica}', offset_us = {offset_us}, {times}");
        // The replica is needed after its 50 periods.
        let crash = format!("kind = 'crash', node = 'replica{}', at_ms = 192", (replica + 1) % 4);
        let run = Run::simulate("duration_ms = 220", &[fault, crash]).expect_no_miss();
        assert!(run.get_clock_offsets(get_replica_node(replica)).any(|offset| offset == 1000 * offset_us), "{run}");
    }
}
