//! No poll of a worker allocates in Rust code, with or without faults. Allocations inside the cryptographic C
//! library are not counted.

use crate::cluster::{ACTUATOR, Faults, SENSORS, STANDBY_LOOP_COUNT, TestCluster};
use quorumloop_engine::{Record, RestartCause};

/// Runs `period_count` periods under `faults`, and requires a record that `is_evidence` of the path under test.
#[track_caller]
fn run_phase(cluster: &mut TestCluster, period_count: i64, faults: Faults, is_evidence: impl Fn(&Record) -> bool) {
    cluster.allocate_standbys();
    let allocations = cluster.run_periods(period_count, &faults);
    assert!(cluster.take_records(is_evidence), "the expected record is missing");
    assert_eq!(allocations.count_total, 0, "{allocations:?}");
}

#[test]
fn neither_the_steady_state_nor_a_fault_allocates() {
    run_all_phases(&mut TestCluster::new(0));
}

/// Each struct in a shard's state that owns heap memory needs a `clone_from` that goes field by field, as `educe` derives it.
#[test]
fn neither_attaching_a_standby_nor_a_replay_allocates() {
    run_all_phases(&mut TestCluster::with_loops(STANDBY_LOOP_COUNT, 0));
}

fn run_all_phases(cluster: &mut TestCluster) {
    let is_applied = |record: &Record| matches!(record, Record::Applied { .. });
    let is_installed = |record: &Record| matches!(record, Record::Installed { .. });
    let is_restarted =
        |expected| move |record: &Record| matches!(record, Record::Restarted { cause, .. } if *cause == expected);
    let has_recovered =
        |record: &Record| matches!(record, Record::Decision(decision) if decision.milestones.needed_recovery);

    // The cold start, with its new epoch, and the steady state with its checkpoints.
    run_phase(cluster, 100, Faults::default(), is_installed);
    run_phase(cluster, 50, Faults::default(), is_applied);

    let lose_frames = |sender, recipient| sender == SENSORS && recipient != 0 || sender == 3;
    run_phase(cluster, 20, Faults { is_lost: lose_frames, ..Faults::default() }, has_recovered);
    run_phase(cluster, 50, Faults { has_noise: true, ..Faults::default() }, |record| {
        matches!(record, Record::Dropped { .. })
    });

    run_phase(cluster, 80, Faults { paused: Some(1), ..Faults::default() }, is_applied);
    run_phase(cluster, 20, Faults::default(), is_installed);
    cluster.restart_node(2);
    run_phase(cluster, 20, Faults::default(), |record| matches!(record, Record::Rejoined { .. }));

    run_phase(
        cluster,
        40,
        Faults { corrupted: Some(0), ..Faults::default() },
        is_restarted(RestartCause::StateDiverged),
    );
    run_phase(cluster, 10, Faults { failing: Some(0), ..Faults::default() }, is_restarted(RestartCause::StepFailed));

    run_phase(
        cluster,
        10,
        Faults { has_non_finite_setpoints: true, ..Faults::default() },
        |record| matches!(record, Record::StepFailed { failure, .. } if !failure.is_abort()),
    );

    let lose_votes = |_, recipient| recipient == ACTUATOR;
    run_phase(cluster, 5, Faults { is_lost: lose_votes, ..Faults::default() }, |record| {
        matches!(record, Record::Missed { .. })
    });
    let split_replicas = |sender, recipient| sender < 4 && recipient < 4 && sender % 2 != recipient % 2;
    run_phase(cluster, 140, Faults { is_lost: split_replicas, ..Faults::default() }, |record| {
        matches!(record, Record::Stalled { .. })
    });
    run_phase(cluster, 60, Faults::default(), is_applied);
    let is_clock_corrected = is_restarted(RestartCause::ClockSteppedBack);
    run_phase(cluster, 80, Faults { clock_ahead: Some(0), ..Faults::default() }, is_clock_corrected);
}
