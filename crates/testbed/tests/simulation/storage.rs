//! Checkpoints on disk: what a restart finds there, and what a failing disk costs.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::Record;
use quorumloop_inverter::site::Mode;
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::{Certificate, Period};
use std::ops::RangeInclusive;

/// A checkpoint is up to 16 periods old when it is saved, and a save happens every 125 periods.
const SAVED_AGE_MAX: Period = 16 + 2 + 125;

fn format_power_loss(at_ms: u32, disks: [&str; 4]) -> Vec<String> {
    let format_restart = |(replica, disk)| format!("kind = 'restart', node = 'replica{replica}', disk = '{disk}'");
    disks.iter().enumerate().map(format_restart).map(|keys| format!("{keys}, at_ms = {at_ms}")).collect()
}

#[track_caller]
fn expect_discontinuity(run: &Run, lost_periods: RangeInclusive<Period>) {
    assert_eq!(run.report.discontinuities.len(), run.report.loop_count, "{run}");
    for discontinuity in &run.report.discontinuities {
        assert!(lost_periods.contains(&discontinuity.lost_periods), "{discontinuity:?}, expected {lost_periods:?}");
    }
}

#[test]
fn a_replica_rejoins_from_each_state_of_its_disk() {
    let (from_own_disk, from_peers) = (200 - SAVED_AGE_MAX..200, 270..310);
    for (disk, expected) in
        [("intact", from_own_disk), ("old", -100..0), ("empty", from_peers.clone()), ("corrupt", from_peers)]
    {
        let crash = "kind = 'crash', node = 'replica1', at_ms = 400".into();
        let restart = format!("kind = 'restart', node = 'replica1', disk = '{disk}', at_ms = 600");
        let run = Run::simulate("duration_ms = 700; loop_count = 8", &[crash, restart]).expect_no_miss();
        run.expect_rejoin(1, 200..300);
        let first_installed = run.get_installed_periods(1, 300)[0];
        assert!(expected.contains(&first_installed), "started from period {first_installed}\n{run}");
    }
}

#[test]
fn a_full_or_slow_disk_raises_an_alarm_and_costs_no_deadline() {
    let faults = [
        "kind = 'full_disk', node = 'replica0'",
        "kind = 'slow_disk', node = 'replica1', delay_us = 60e6",
        "kind = 'slow_disk', node = 'replica2', delay_us = 300e3",
        "kind = 'restart', node = 'replica0', at_ms = 1600",
        "kind = 'restart', node = 'replica1', at_ms = 1720",
        "kind = 'restart', node = 'replica2', at_ms = 1840",
    ];
    let run = Run::simulate("duration_ms = 1900", &faults).expect_no_miss();
    assert_eq!(run.report.alarms.disk, ["replica0", "replica1"]);
    let has_saved = |replica| run.get_installed_periods(replica, 800)[0] > 0;
    assert_eq!([0, 1, 2].map(has_saved), [false, false, true]);
}

#[test]
fn a_power_loss_resumes_from_the_newest_saved_checkpoint_and_is_reported() {
    // Only one disk has that checkpoint in the second case.
    for disks in [["intact"; 4], ["old", "empty", "intact", "corrupt"]] {
        let run = Run::simulate("duration_ms = 1320; loop_count = 3", &format_power_loss(800, disks));
        expect_discontinuity(
            &run.expect_misses(MissCause::Recovery, 400..400 + RECOVERY_PERIODS_MAX),
            0..=SAVED_AGE_MAX,
        );
    }
}

#[test]
fn a_power_loss_with_only_old_disks_reports_the_longer_discontinuity() {
    let run = Run::simulate("duration_ms = 1320", &format_power_loss(800, ["old"; 4]));
    expect_discontinuity(&run.expect_misses(MissCause::Recovery, 400..400 + RECOVERY_PERIODS_MAX), 399..=420);
}

#[test]
fn a_trip_stays_latched_through_the_loss_of_all_state() {
    // The overfrequency has ended before the power loss, so only the latch keeps the site tripped.
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("overfrequency.csv");
    std::fs::write(&path, "t,f\n0,60\n0.1,60\n0.2,63\n0.3,63\n0.4,63\n0.5,63\n0.6,60\n0.7,60\n").unwrap();
    let keys =
        format!("duration_ms = 1520; loop_count = 2; event = [{{ kind = 'trace', loops = [0], file = {path:?} }}]");
    let run = Run::simulate(&keys, &format_power_loss(1000, ["empty"; 4]));
    let run = run.expect_misses(MissCause::Recovery, 500..500 + RECOVERY_PERIODS_MAX);
    let get_modes = |loop_id| {
        Vec::from_iter(run.get_setpoints(loop_id).range(490..).map(|(_, setpoints)| Mode::from_value(setpoints[2])))
    };
    assert!(get_modes(0).len() > 20 && get_modes(0).iter().all(|&mode| mode == Mode::GridTrip), "{:?}", get_modes(0));
    assert_eq!(get_modes(1).last(), Some(&Mode::Run));
}

#[test]
fn a_large_shard_resumes_every_loop_from_the_only_disk() {
    let keys = "controller = 'droop'; loop_count = 512; shard_size = 512; shard_count = 1; period_us = 20_000; \
                delay_bound_us = 2_500; duration_ms = 5_400";
    let run = Run::simulate(keys, &format_power_loss(400, ["empty", "empty", "empty", "intact"]));
    let mut digests = vec![Vec::new(); 512];
    for (_, record) in run.get_records(get_replica_node(3)) {
        if let Record::Installed { certificate } = record {
            let checkpoint = Certificate::parse_checkpoint(certificate).unwrap();
            digests[checkpoint.loop_id as usize].push(checkpoint.state_digest);
        }
    }
    let is_kept = |digests: &&Vec<_>| matches!(&digests[..], [_initial, stored, resumed] if stored == resumed);
    assert_eq!(digests.iter().filter(is_kept).count(), 512);
    run.expect_misses(MissCause::Recovery, 20..20 + 100);
}

#[test]
fn at_a_long_period_a_power_loss_loses_no_more_than_a_second() {
    for at_ms in [4_000, 6_000] {
        let keys =
            "period_us = 250_000; delay_bound_us = 20_000; duration_ms = 32_000; parameters.reading_age_max_ms = 500";
        expect_discontinuity(&Run::simulate(keys, &format_power_loss(at_ms, ["intact"; 4])), 0..=4);
    }
}
