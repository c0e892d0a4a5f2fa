//! A fault moves from one replica to another. What the first replica signed or sent must not help the second.

use crate::fixture::Run;
use quorumloop_wire::{Body, CHECKPOINT_PART_SIZE, Certificate, Period};
use std::collections::BTreeMap;

/// The replica lies for 2 periods and then restarts as a correct one.
fn format_first_lie(replica: usize, keys: &str, at_ms: i64) -> [String; 2] {
    [
        format!("kind = 'future_checkpoint', node = 'replica{replica}', {keys}, at_ms = {at_ms}, duration_ms = 4"),
        format!("kind = 'restart', node = 'replica{replica}', at_ms = {}", at_ms + 4),
    ]
}

/// replica0 lies in period 10, and replica1 supports that for 20 periods from `accomplice_period`. Afterwards replica2
/// restarts, and then all four do.
fn simulate_collusion(keys: &str, accomplice_period: Period) -> Run {
    let (accomplice_ms, mut faults) = (2 * accomplice_period, format_first_lie(0, keys, 20).to_vec());
    faults.push(format!("kind = 'accomplice', node = 'replica1', at_ms = {accomplice_ms}, duration_ms = 40"));
    faults.push(format!("kind = 'restart', node = 'replica2', at_ms = {}", accomplice_ms + 60));
    faults.extend(
        (0..4).map(|index| format!("kind = 'restart', node = 'replica{index}', at_ms = {}", accomplice_ms + 600)),
    );
    let run = Run::simulate_with_probe(&format!("duration_ms = {}", accomplice_ms + 1200), &faults);

    let offers = run.get_messages(1).filter(|(delivery, _)| delivery.arrived_at / 1_000_000 < accomplice_ms + 41);
    let mut certificates = BTreeMap::<_, Vec<u8>>::new();
    let has_offer = Vec::from_iter(offers).into_iter().any(|(delivery, message)| {
        let Body::Checkpoint(part) = message.body else { return false };
        let bytes = certificates.entry((delivery.recipient, part.id)).or_default();
        bytes.truncate(usize::from(part.index) * CHECKPOINT_PART_SIZE);
        bytes.extend(part.bytes);
        Certificate::parse(bytes).is_ok_and(|certificate| certificate.get_signers().to_bits() == 0b11)
    });
    assert!(has_offer, "the accomplice offered no certificate\n{run}");
    run.expect_rejoin(2, accomplice_period + 30..accomplice_period + 30);
    let outage = accomplice_period + 300..accomplice_period + 550;
    assert!(run.report.missed_periods.iter().all(|missed| outage.contains(&missed.period)), "{run}");
    assert_eq!(run.report.epoch_change_count, 1, "{run}");
    run
}

#[test]
fn a_false_checkpoint_of_a_later_epoch_is_not_adopted_when_another_replica_signs_it_950_periods_later() {
    simulate_collusion("claims_new_epoch = true, lead_periods = 16", 962);
}

#[test]
fn a_false_checkpoint_of_a_later_slot_is_not_adopted_when_another_replica_signs_it() {
    for lead_periods in [100, 140, 1000, 1_i64 << 40] {
        simulate_collusion(&format!("lead_periods = {lead_periods}"), 100);
    }
}

#[test]
fn false_decisions_for_a_later_slot_do_not_count_when_another_replica_repeats_them() {
    for lead_periods in [20, 31] {
        let run = simulate_collusion(&format!("lead_periods = {lead_periods}"), 28);
        let is_false_decision = |body| matches!(body, Body::Logged(input) if input.period >= run.first_period + 30);
        let mut messages = run.get_messages(1).filter(|(delivery, _)| delivery.arrived_at < 58_000_000);
        assert!(messages.any(|(_, message)| is_false_decision(message.body)), "{run}");
    }
}

/// Without a restart, each liar keeps the others' signatures and each receiver keeps the liar's.
#[test]
fn signatures_for_a_far_future_slot_do_not_keep_a_restarted_replica_from_rejoining() {
    let lie = |replica| {
        let keys = format!("lead_periods = {}, at_ms = {}, duration_ms = 2", 1_i64 << 40, 20 + 2000 * replica);
        format!("kind = 'future_checkpoint', node = 'replica{replica}', {keys}")
    };
    // The crash outlasts the logs, so the replica needs a checkpoint that the other three certified.
    let restart = "kind = 'crash', node = 'replica3', at_ms = 5500, duration_ms = 500".to_owned();
    let run = Run::simulate("duration_ms = 6200", &[lie(0), lie(1), lie(2), restart]).expect_no_miss();
    run.expect_rejoin(3, 3000..3000);
}
