//! With the measured costs on a slow host, the misses of 200 inverters beside a liar end soon after their cause.

use crate::fixture::*;
use Disturbance::{DivergentPeriod, LateFrames, Pause};
use quorumloop_wire::{Body, Period};

const QUIET_LIAR: &str = "kind = 'equivocate', node = 'replica3', withholds_commits = true, focus_loop_count = 8";
/// A ballot in every loop takes this worker about a period.
const ONE_SHARD: &str = "worker_count = 1; shard_size = 200";
const TWO_SHARDS: &str = "worker_count = 2; shard_size = 100";
const FOUR_WORKERS: &str = "worker_count = 4";
const FIRST_PHASE: Phase = Phase { seed: 1, period: 10, pause_offset_us: 400 };
/// The number of misses depends on the seed, and on the disturbance's start relative to the periodic work.
const PHASES: [Phase; 6] = [
    FIRST_PHASE,
    Phase { seed: 2, period: 11, pause_offset_us: 400 },
    Phase { seed: 3, period: 12, pause_offset_us: 800 },
    Phase { seed: 4, period: 13, pause_offset_us: 1200 },
    Phase { seed: 5, period: 14, pause_offset_us: 1600 },
    Phase { seed: 6, period: 23, pause_offset_us: 400 },
];

#[derive(Clone, Copy)]
struct Phase {
    seed: u64,
    /// The period in which the disturbance starts.
    period: Period,
    pause_offset_us: i64,
}

#[derive(Clone, Copy)]
enum Disturbance {
    DivergentPeriod,
    LateFrames,
    /// With its duration in periods.
    Pause(Period),
}

impl Disturbance {
    fn get_period_count(self) -> Period {
        if let Pause(period_count) = self { period_count } else { 1 }
    }

    fn format_fault(self, phase: Phase) -> String {
        let at_ms = 2 * phase.period;
        match self {
            DivergentPeriod => format!("kind = 'divergent_sensor', at_ms = {at_ms}, duration_ms = 2"),
            LateFrames => format!(
                "kind = 'link', from = ['sensors'], to = ['replica1'], delay_us = 1000, at_ms = {at_ms}, duration_ms = 1"
            ),
            Pause(period_count) => {
                let at_ms = (1000 * at_ms + phase.pause_offset_us) as f64 / 1e3;
                format!("kind = 'pause', node = 'replica0', at_ms = {at_ms}, duration_ms = {}", 2 * period_count)
            }
        }
    }
}

/// Requires, in each of `phases`, that the periods with a miss outnumber those of `disturbance` by at most `excess_count_max`.
#[track_caller]
fn expect_recovery(keys: &str, disturbance: Disturbance, phases: &[Phase], excess_count_max: Period) {
    let missed_count_max = disturbance.get_period_count() + excess_count_max;
    for &phase in phases {
        let keys = format!(
            "host_slowdown = 1.6; controller = 'inverter'; loop_count = 200; seed = {}; duration_ms = {}; {keys}",
            phase.seed,
            2 * (phase.period + missed_count_max + 15)
        );
        let text = format_scenario(&keys, &[&disturbance.format_fault(phase), QUIET_LIAR]);
        // A miss of a contested period is a violation, because this host is too slow for the delay bound.
        let run = Run::simulate_unchecked(&create_registry(), text, false, |_| ());
        let missed_count = run.report.missed_periods.len() as Period;
        assert!(missed_count <= missed_count_max, "{missed_count} periods have misses\n{run}");
        assert!(run.report.violations.iter().all(|violation| violation.promise == 4), "{run}");
        assert_eq!((run.report.epoch_change_count, run.report.is_complete), (0, true), "{run}");
    }
}

#[test]
fn two_workers_miss_at_most_4_further_periods() {
    for disturbance in [DivergentPeriod, LateFrames, Pause(1), Pause(3), Pause(10), Pause(20)] {
        expect_recovery(TWO_SHARDS, disturbance, &PHASES, 4);
    }
}

#[test]
fn four_workers_miss_at_most_4_further_periods() {
    for disturbance in [DivergentPeriod, LateFrames, Pause(1), Pause(3), Pause(10), Pause(20)] {
        expect_recovery(FOUR_WORKERS, disturbance, &PHASES, 4);
    }
}

#[test]
fn one_worker_misses_at_most_4_further_periods_after_a_short_disturbance() {
    for disturbance in [DivergentPeriod, LateFrames, Pause(1), Pause(3)] {
        expect_recovery(ONE_SHARD, disturbance, &PHASES, 4);
    }
}

/// On this host a ballot in every loop takes about 2 periods.
#[test]
fn late_frames_do_not_sustain_an_overload_of_one_worker() {
    expect_recovery(&format!("{ONE_SHARD}; host_slowdown = 2.0"), LateFrames, &PHASES, 24);
}

#[test]
fn one_worker_misses_at_most_4_further_periods_after_a_stall() {
    [10, 20, 30].into_iter().for_each(|count| expect_recovery(ONE_SHARD, Pause(count), &PHASES, 4));
}

#[test]
fn two_workers_miss_at_most_4_further_periods_after_a_long_stall() {
    expect_recovery(TWO_SHARDS, Pause(30), &PHASES, 4);
}

/// The replica stops just before it would decide, so its peers hold a certificate of the only slot that it lacks.
#[test]
fn a_replica_that_lacks_one_slot_after_a_long_stall_fetches_no_certificates() {
    expect_recovery(ONE_SHARD, Pause(30), &[Phase { seed: 8, period: 17, pause_offset_us: 600 }], 4);
}

#[test]
fn four_shards_on_one_slow_worker_miss_at_most_4_further_periods_after_a_stall() {
    expect_recovery("worker_count = 1; shard_size = 50", Pause(20), &PHASES, 4);
}

/// A quiet period takes this worker over half of the period.
#[test]
fn a_stall_does_not_sustain_an_overload_of_500_loops() {
    expect_recovery(
        "worker_count = 1; loop_count = 500; shard_size = 500; host_slowdown = 1.0",
        Pause(3),
        &PHASES[..3],
        8,
    );
}

/// This host misses some deadlines even without the late frames.
#[test]
#[should_panic(expected = "periods have misses")]
fn known_issue_late_frames_sustain_an_overload_of_500_loops() {
    let keys = "worker_count = 1; loop_count = 500; shard_size = 500; host_slowdown = 1.1";
    expect_recovery(keys, LateFrames, &[FIRST_PHASE], 4);
}

#[test]
#[should_panic(expected = "overload")]
fn known_issue_inconsistent_sources_beside_a_liar_overload_one_slow_worker() {
    let keys = format!("host_slowdown = 1.6; controller = 'inverter'; loop_count = 200; duration_ms = 20; {ONE_SHARD}");
    Run::simulate(&keys, &["kind = 'divergent_sensor'", QUIET_LIAR]).expect_no_miss();
}

/// `deadlines::one_liar_on_each_half_of_a_shard_costs_nothing` on a slow host.
#[test]
#[should_panic(expected = "overload")]
fn known_issue_a_liar_on_each_half_of_50_loops_causes_misses() {
    let [first, second] = [0..25, 25..50].map(Vec::from_iter);
    let faults = [
        format!("kind = 'equivocate', node = 'replica3', variant_count = 64, loops = {first:?}"),
        format!("kind = 'equivocate', node = 'replica0', loops = {second:?}"),
    ];
    let keys = "host_slowdown = 2.0; duration_ms = 200; loop_count = 50; shard_count = 1; worker_count = 4";
    Run::simulate(keys, &faults).expect_no_miss();
}

/// Nodes accept a shard of this size.
#[test]
fn ballots_in_128_loops_of_one_shard_miss_no_deadline() {
    let keys = "duration_ms = 20; loop_count = 128; shard_size = 128; shard_count = 1";
    Run::simulate(keys, &["kind = 'divergent_sensor'", QUIET_LIAR]).expect_no_miss();
}

/// The loops from 32 on need the votes of the replica that floods.
#[track_caller]
fn check_flood_of_variants(period_us: u32) {
    let [first, second] = [0..32, 32..64].map(Vec::from_iter);
    let faults = [
        "kind = 'divergent_sensor'".into(),
        format!("kind = 'equivocate', node = 'replica3', variant_count = 1024, loops = {first:?}"),
        format!("kind = 'equivocate', node = 'replica0', withholds_commits = true, loops = {second:?}"),
    ];
    let keys = format!(
        "duration_ms = 60; controller = 'inverter'; loop_count = 64; shard_size = 64; shard_count = 1; \
         period_us = {period_us}; delay_bound_us = {}; worker_count = 1",
        period_us / 10
    );
    let run = Run::simulate_with_probe(&keys, &faults).expect_no_miss();
    let message_count = run.get_messages(3).count() as Period;
    assert!(message_count > 6000 * run.report.period_count, "message_count={message_count}");
}

#[test]
fn a_flood_of_variants_beside_a_liar_in_other_loops_misses_no_deadline() {
    check_flood_of_variants(10_000);
}

/// At this period the flood makes its sender late, also in the loops in which it is correct.
#[test]
#[should_panic(expected = "Deadlines missed")]
fn known_issue_a_flood_of_variants_that_delays_its_sender_costs_deadlines_beside_another_liar() {
    check_flood_of_variants(2000);
}

#[test]
fn a_stall_of_60_periods_causes_no_reports() {
    let keys = format!("controller = 'inverter'; loop_count = 200; duration_ms = 160; {ONE_SHARD}");
    let run = Run::simulate_with_probe(&keys, &[&Pause(60).format_fault(FIRST_PHASE), QUIET_LIAR]);
    assert!(run.report.missed_periods.len() <= 60 + 4, "{run}");
    let messages = (0..3).flat_map(|replica| run.get_messages(replica));
    assert_eq!(messages.filter(|(_, message)| matches!(message.body, Body::Report(_))).count(), 0);
}
