//! Past the fault limit: signalled misses, no violation, and service within 250 periods of 3 connected replicas.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::Record;
use quorumloop_scenario::{get_node_name, get_replica_node};
use quorumloop_wire::{LoopId, Period};

/// The loops must stop no earlier than period 10, and recover in time from a fault that ends at `end_ms`.
#[track_caller]
fn simulate_outage(faults: &[impl AsRef<str>], end_ms: Period, cause: MissCause) -> Run {
    let recovered_period = end_ms / 2 + RECOVERY_PERIODS_MAX;
    let keys = format!("duration_ms = {}; loop_count = 2; shard_count = 1", 2 * recovered_period + 40);
    Run::simulate(&keys, faults).expect_misses(cause, 10..recovered_period)
}

/// Each of `loops` must have started one epoch, from a state with every slot that it had decided.
#[track_caller]
fn expect_lossless_epoch(run: &Run, loops: &[LoopId]) {
    let mut epochs = Vec::from_iter(run.report.discontinuities.iter().map(|epoch| (epoch.loop_id, epoch.lost_periods)));
    epochs.sort_unstable();
    assert_eq!(epochs, Vec::from_iter(loops.iter().map(|&loop_id| (loop_id, 0))), "{run}");
}

#[test]
fn two_against_two_recover_however_long_the_partition_lasts() {
    for duration_ms in [6, 100, 3000] {
        let sides = "[['replica0', 'replica1'], ['replica2', 'replica3']]";
        let fault = format!("kind = 'partition', sides = {sides}, at_ms = 20, duration_ms = {duration_ms}");
        let run = simulate_outage(&[fault], 20 + duration_ms, MissCause::LinkFault);
        assert!(run.report.consecutive_miss_max >= duration_ms as u64 / 2, "{run}");
        assert_eq!(run.report.epoch_change_count, 0, "a partition lost state");
        assert_eq!(run.report.alarms.stalled_loops.is_empty(), duration_ms < 256, "{run}");
    }
}

#[test]
fn two_restarts_lose_no_state() {
    let faults =
        [1, 2].map(|replica| format!("kind = 'restart', node = 'replica{replica}', disk = 'empty', at_ms = 20"));
    expect_lossless_epoch(&simulate_outage(&faults, 20, MissCause::Recovery), &[0, 1]);
}

#[test]
fn three_or_four_restarts_start_a_new_epoch() {
    for count in [3, 4] {
        let faults = (0..count).map(|replica| format!("kind = 'restart', node = 'replica{replica}', at_ms = 20"));
        assert_eq!(simulate_outage(&Vec::from_iter(faults), 20, MissCause::Recovery).report.epoch_change_count, 2);
    }
}

#[test]
fn a_restart_recovers_while_another_replica_is_down_for_good() {
    let faults =
        ["kind = 'crash', node = 'replica0'", "kind = 'restart', node = 'replica3', disk = 'empty', at_ms = 20"];
    expect_lossless_epoch(&simulate_outage(&faults, 20, MissCause::Recovery), &[0, 1]);
}

/// Replica 1 alone holds the last slots, and replica 0 has only received their frames.
#[test]
fn a_restart_beside_a_crash_loses_no_slot_that_a_third_replica_has_missed() {
    for (lag_periods, end_ms, disk) in
        [(2, 24, "empty"), (5, 32, "empty"), (10, 40, "empty"), (10, 52, "empty"), (12, 68, "intact")]
    {
        let (from, duration_ms) = ("['replica1', 'replica2', 'replica3']", 2 * lag_periods);
        let times = format!("at_ms = {}, duration_ms = {duration_ms}", end_ms - duration_ms);
        let faults = [
            format!("kind = 'link', from = {from}, to = ['replica0'], loss = 1, {times}"),
            format!("kind = 'restart', node = 'replica2', disk = '{disk}', at_ms = {end_ms}"),
            format!("kind = 'crash', node = 'replica3', at_ms = {end_ms}"),
        ];
        expect_lossless_epoch(&simulate_outage(&faults, end_ms, MissCause::FaultLimit), &[0, 1]);
    }
}

#[test]
fn an_actuator_without_any_replica_signals_every_period() {
    let format_crash = |replica| format!("kind = 'crash', node = 'replica{replica}', at_ms = 20, duration_ms = 2000");
    let run = simulate_outage(&[0, 1, 2, 3].map(format_crash), 2020, MissCause::FaultLimit);
    // The checker requires a signal and the safe default for each of these.
    assert!(run.report.consecutive_miss_max > 1000);
}

#[test]
fn congestion_beside_a_liar_recovers_when_it_ends() {
    for congestion in ["delay_us = 3000, jitter_us = 5000", "loss = 0.5"] {
        let faults = [
            format!("kind = 'link', {congestion}, at_ms = 20, duration_ms = 600"),
            "kind = 'equivocate', node = 'replica2'".into(),
            "kind = 'delay_votes', node = 'replica2'".into(),
            "kind = 'false_output', node = 'replica2'".into(),
        ];
        assert!(simulate_outage(&faults, 620, MissCause::LinkFault).report.missed_count > 400);
    }
}

#[test]
fn a_restart_beside_a_liar_that_still_votes_recovers() {
    let faults = [
        "kind = 'false_output', node = 'replica0'",
        "kind = 'false_checkpoint', node = 'replica0'",
        "kind = 'crash', node = 'replica1', at_ms = 20, duration_ms = 20",
        "kind = 'link', from = ['replica2'], to = ['actuators'], loss = 1, at_ms = 20, duration_ms = 20",
    ];
    let run = simulate_outage(&faults, 40, MissCause::FaultLimit);
    run.expect_rejoin(1, 10..20);
}

#[test]
fn a_cold_start_works_in_any_order_of_the_nodes() {
    let mut random = fastrand::Rng::with_seed(1);
    // The gaps lie below and above the fence, the interval of a RESET, and the timeout of a voter.
    for gap_ms in [0, 3, 3, 20, 20, 70, 140, 300] {
        let mut nodes = [0, 1, 2, 3, 4, 5].map(get_node_name);
        random.shuffle(&mut nodes);
        let faults = (0..).zip(&nodes).flat_map(|(index, node)| {
            let at_ms = 40 + index * gap_ms;
            let start = format!("kind = 'restart', node = '{node}', disk = 'empty', at_ms = {at_ms}");
            [format!("kind = 'crash', node = '{node}', at_ms = 20"), start]
        });
        let run = simulate_outage(&Vec::from_iter(faults), 40 + 5 * gap_ms, MissCause::ActuatorDown);
        for replica in 0..4 {
            assert_eq!(run.get_output_periods(replica, 0).last(), Some(run.report.period_count + 7), "{run}");
        }
    }
}

#[test]
fn the_alarm_of_one_isolated_replica_does_not_mark_the_loop_as_stalled() {
    let sides = "[['replica0'], ['replica1', 'replica2', 'replica3']]";
    let fault = format!("kind = 'partition', sides = {sides}, at_ms = 20, duration_ms = 300");
    let run = Run::simulate("duration_ms = 440", &[fault]).expect_no_miss();
    assert!(run.get_records(get_replica_node(0)).any(|(_, record)| matches!(record, Record::Stalled { .. })), "{run}");
    assert!(run.report.alarms.stalled_loops.is_empty(), "{run}");
}

#[test]
fn a_liar_beside_a_restart_costs_its_loop_one_epoch() {
    let faults =
        ["kind = 'equivocate', node = 'replica0', loops = [1]", "kind = 'restart', node = 'replica1', at_ms = 20"];
    let run = simulate_outage(&faults, 20, MissCause::Recovery);
    expect_lossless_epoch(&run, &[1]);
    assert_eq!(run.get_setpoints(0).range(..270).count(), 270, "the other loop was affected");
}

#[test]
fn a_liar_does_not_prevent_a_cold_start() {
    let restarts =
        (0..4).map(|replica| format!("kind = 'restart', node = 'replica{replica}', disk = 'empty', at_ms = 20"));
    // A fault without a duration would end at its node's restart.
    let faults = Vec::from_iter(restarts.chain(["kind = 'equivocate', node = 'replica0', duration_ms = 1e6".into()]));
    assert_eq!(simulate_outage(&faults, 20, MissCause::Recovery).report.epoch_change_count, 2);
}

#[test]
fn a_liar_a_restart_and_a_cut_keep_agreement() {
    let faults = [
        "kind = 'equivocate', node = 'replica0', at_ms = 10",
        "kind = 'partition', sides = [['replica3'], ['replica0', 'replica1', 'replica2']], at_ms = 100, duration_ms = 400",
        "kind = 'restart', node = 'replica2', at_ms = 101",
    ];
    assert!(simulate_outage(&faults, 500, MissCause::LinkFault).report.missed_count > 0);
}

/// Replica 1 decides slots that replica 2 never sees, and no second replica is left to confirm them.
#[test]
fn an_unverifiable_commit_raises_an_alarm_and_ends_without_the_fourth_replica() {
    let faults = [
        "kind = 'partition', sides = [['replica2'], ['replica0', 'replica1', 'replica3', 'sensors']], at_ms = 20, duration_ms = 20",
        "kind = 'crash', node = 'replica0', at_ms = 39, duration_ms = 800",
        "kind = 'restart', node = 'replica3', at_ms = 39",
    ];
    let run = Run::simulate("duration_ms = 1378; loop_count = 2; shard_count = 1", &faults)
        .expect_misses(MissCause::Recovery, 10..270);
    assert_eq!(run.report.alarms.stalled_loops, [0, 1]);
    assert!(run.report.discontinuities.iter().all(|epoch| epoch.lost_periods <= 16), "{run}");
    assert_eq!(run.report.epoch_change_count, 2, "{run}");
}

#[test]
fn three_replicas_resume_after_a_pause_a_crash_and_a_restart() {
    let faults = [
        "kind = 'pause', node = 'replica2', at_ms = 20, duration_ms = 200",
        "kind = 'crash', node = 'replica3', at_ms = 219, duration_ms = 1e6",
        "kind = 'restart', node = 'replica0', at_ms = 219",
    ];
    let run = simulate_outage(&faults, 220, MissCause::Recovery);
    assert_eq!(run.report.epoch_change_count, 2, "{run}");
    assert!(run.report.discontinuities.iter().all(|epoch| epoch.lost_periods <= 16), "{run}");
}

/// Each process of replica 3 reports, and ends before it can sign.
#[test]
fn three_replicas_resume_beside_one_that_keeps_crashing() {
    let mut faults = vec![
        "kind = 'pause', node = 'replica2', at_ms = 20, duration_ms = 200".to_owned(),
        "kind = 'restart', node = 'replica0', at_ms = 219".to_owned(),
    ];
    let crash_times = (219..760).step_by(108);
    faults.extend(
        crash_times.map(|at_ms| format!("kind = 'crash', node = 'replica3', at_ms = {at_ms}, duration_ms = 80")),
    );
    let run = Run::simulate("duration_ms = 760; loop_count = 2; shard_count = 1", &faults);
    assert!(run.get_setpoints(0).contains_key(&(110 + RECOVERY_PERIODS_MAX)), "{run}");
}

/// Only replica 1 has the newest certificates, and they do not all fit in a peer's buffers at once.
#[test]
fn three_replicas_of_a_large_shard_resume_from_the_only_copy_of_their_state() {
    let keys = "controller = 'inverter'; loop_count = 512; shard_size = 512; shard_count = 1; period_us = 20_000; \
                delay_bound_us = 2_500; duration_ms = 6_200";
    let faults = [
        "kind = 'pause', node = 'replica2', at_ms = 200, duration_ms = 800",
        "kind = 'crash', node = 'replica3', at_ms = 990, duration_ms = 1e6",
        "kind = 'restart', node = 'replica0', at_ms = 990, disk = 'empty'",
    ];
    let run = Run::simulate(keys, &faults).expect_misses(MissCause::Recovery, 10..50 + RECOVERY_PERIODS_MAX);
    assert_eq!(run.report.epoch_change_count, 512, "{run}");
    assert!(run.report.discontinuities.iter().all(|epoch| epoch.lost_periods <= 16), "{run}");
}

#[test]
fn a_lasting_stall_raises_an_alarm_every_128_periods() {
    let faults =
        [0, 3].map(|replica| format!("kind = 'crash', node = 'replica{replica}', at_ms = 39, duration_ms = 800"));
    let run = Run::simulate("duration_ms = 900; loop_count = 2; shard_count = 1", &faults);
    let alarms =
        run.get_records(get_replica_node(1)).filter(|(_, record)| matches!(record, Record::Stalled { loop_id: 1, .. }));
    assert_eq!(Vec::from_iter(alarms.map(|(period, _)| period / 128)), [1, 2, 3]);
}

/// Replica 2 misses the votes of one slot. It can validate replica 1's decision only in the loop whose frames it has.
#[test]
fn an_unverifiable_commit_stalls_and_names_only_its_own_loop() {
    let faults = [
        "kind = 'partition', sides = [['replica2'], ['replica0', 'replica1', 'replica3']], at_ms = 20, duration_ms = 2",
        "kind = 'link', from = ['sensors'], to = ['replica2'], loops = [1], loss = 1, at_ms = 20, duration_ms = 2",
        "kind = 'crash', node = 'replica0', at_ms = 21.5, duration_ms = 800",
        "kind = 'restart', node = 'replica3', at_ms = 21.5",
    ];
    let run = Run::simulate("duration_ms = 1362; loop_count = 2; shard_count = 1", &faults)
        .expect_misses(MissCause::Recovery, 10..261);
    assert_eq!(run.report.alarms.stalled_loops, [1], "{run}");
    assert_eq!(Vec::from_iter(run.report.discontinuities.iter().map(|epoch| epoch.lost_periods)), [0, 1], "{run}");
    assert_eq!(run.get_setpoints(0).range(100..660).count(), 560, "the other loop was affected\n{run}");
}
