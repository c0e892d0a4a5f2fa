//! A replica rejoins within 50 periods at the documented limits of step time, state size, frame size and shard size.

use crate::fixture::{CountingPlant, NO_FAULT, PERIOD_NS, REJOIN_PERIODS_MAX, Run, create_registry, format_scenario};
use quorumloop_analysis::report::{Check, Report};
use quorumloop_controller::{Channel, Controller, Description, Input, Registry, Setpoint, Source};
use quorumloop_protocol::{CHECKPOINT_PERIODS, LOG_LENGTH};
use quorumloop_scenario::get_replica_node;
use quorumloop_testbed::simulator::SlowLink;
use quorumloop_wire::{Checkpoint, Kind, SignedBatch};
use std::sync::LazyLock;

/// Each step changes the first word of the state, and one other.
struct SizedController<const WORD_COUNT: usize> {
    name: &'static str,
    source_count: usize,
    source_channel_count: usize,
}

impl<const WORD_COUNT: usize> Controller for SizedController<WORD_COUNT> {
    type State = [u32; WORD_COUNT];

    fn get_description(&self) -> Description {
        let channel_count = self.source_count * self.source_channel_count;
        let create_source = |index: usize| {
            let first_channel = index * self.source_channel_count;
            Source::new(format!("source{index}"), first_channel..first_channel + self.source_channel_count)
        };
        Description {
            name: self.name.into(),
            version: 1,
            channels: (0..channel_count).map(|index| Channel::new(format!("channel{index}"), "")).collect(),
            sources: (0..self.source_count).map(create_source).collect(),
            setpoints: vec![Setpoint::new("hash", "", 0.0)],
            command_fields: Vec::new(),
        }
    }

    fn get_initial_state(&self, loop_id: u32) -> Self::State {
        [loop_id; _]
    }

    fn step(&self, words: &mut Self::State, input: &Input, setpoints: &mut [f32]) {
        words[0] = words[0].wrapping_mul(31).wrapping_add(input.get_value(0).to_bits());
        words[words[0] as usize % WORD_COUNT] ^= 1;
        setpoints[0] = (words[0] % 1000) as f32;
    }
}

/// `small` has a state of 16 bytes. `large_state` and `largest` have 16,384 with the 6 bytes per channel.
static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
    let (mut registry, create_plant) = (Registry::default(), |_: &_| CountingPlant(0.0));
    let small = SizedController::<4> { name: "small", source_count: 1, source_channel_count: 4 };
    let large_state = SizedController::<4090> { name: "large_state", source_count: 1, source_channel_count: 4 };
    let largest = SizedController::<3736> { name: "largest", source_count: 4, source_channel_count: 60 };
    registry.register_trusted(small, create_plant, &[]).unwrap();
    registry.register_trusted(large_state, create_plant, &[]).unwrap();
    registry.register_trusted(largest, create_plant, &[]).unwrap();
    registry
});

/// Replica 1 is absent until a checkpoint phase that depends on the seed: it restarts with an empty disk if `pause_periods`
/// is 0. Replica 2 crashes 50 periods later, so that every loop then depends on the one that has rejoined.
#[track_caller]
fn check_rejoin(keys: &str, period_ms: f64, step_us: u32, seed: u32, pause_periods: f64) {
    let (at_ms, pause_ms) = (f64::from(seed) * 5.3 % 16.0 * period_ms, pause_periods * period_ms);
    let crash_at_ms = at_ms + pause_ms + REJOIN_PERIODS_MAX as f64 * period_ms;
    let absence = match pause_periods {
        0.0 => "kind = 'restart', disk = 'empty'".into(),
        _ => format!("kind = 'pause', duration_ms = {pause_ms}"),
    };
    let faults = [
        format!("{absence}, node = 'replica1', at_ms = {at_ms}"),
        format!("kind = 'crash', node = 'replica2', at_ms = {crash_at_ms}"),
    ];
    let (period_us, duration_ms) = (1000.0 * period_ms, crash_at_ms + 4.0 * period_ms);
    let keys = format!(
        "shard_count = 1; shard_size = 512; {keys}; seed = {seed}; period_us = {period_us}; duration_ms = {duration_ms}; \
         load = [{{ extra_step_us = {step_us} }}]"
    );
    let run = Run::simulate_with_registry(&REGISTRY, format_scenario(&keys, &faults), false, |_| ()).expect_no_miss();
    assert!((1..=REJOIN_PERIODS_MAX).contains(&run.report.rejoin_periods_max), "{run}");
}

/// Three restarts, and pauses that leave a lag of part of a period, a backlog, and no log to catch up from.
#[track_caller]
fn check_rejoins(keys: &str, period_ms: f64, step_us: u32) {
    for (seed, pause_periods) in (1..).zip([0.0, 0.0, 0.0, 1.8, 7.5, 30.6]) {
        check_rejoin(keys, period_ms, step_us, seed, pause_periods);
    }
}

/// The period minus 4Δ, and minus 10 us for the step itself.
fn get_step_limit_us(period_ms: f64) -> u32 {
    (1000.0 * period_ms) as u32 - 810
}

#[test]
fn a_replica_rejoins_with_the_longest_step_of_any_period() {
    for period_ms in [2.0, 10.0, 100.0, 1000.0] {
        check_rejoins("controller = 'largest'", period_ms, get_step_limit_us(period_ms));
    }
}

#[test]
fn a_replica_rejoins_when_its_steps_leave_no_worker_free() {
    check_rejoins("controller = 'small'; worker_count = 1", 100.0, get_step_limit_us(100.0));
    check_rejoins("controller = 'small'; loop_count = 4", 10.0, 4500);
    check_rejoins("controller = 'small'; loop_count = 20", 10.0, 850);
}

/// 13 shards take each replica's only worker about a period, so deadlines are missed.
#[test]
fn a_replica_rejoins_many_shards_while_no_worker_is_ever_idle() {
    let keys = "controller = 'inverter'; loop_count = 104; shard_count = 13; worker_count = 1; sensor_worker_count = 4; \
                actuator_worker_count = 4; duration_ms = 160; load = [{ extra_step_us = 6, at_ms = 1 }]";
    let text = format_scenario(keys, &["kind = 'restart', node = 'replica1', disk = 'empty', at_ms = 16"]);
    let run = Run::simulate_unchecked(&create_registry(), text, true, |_| ());
    run.expect_rejoin(1, 8..8);
    assert!(run.report.violations.iter().all(|violation| violation.check == Check::Overload), "{run}");

    // A peer can continue from a certificate only while the log still has the slot after it.
    let mut delays = Vec::new();
    for replica in [0, 2, 3] {
        let datagrams = run.get_datagrams(get_replica_node(replica));
        for (delivery, _, _, payload) in datagrams.filter(|&(_, _, kind, _)| kind == Kind::Checkpoints) {
            let statement = SignedBatch::parse(payload).unwrap().get_statements().next().unwrap();
            let period = Checkpoint::parse(statement).unwrap().period - run.first_period;
            delays.extend((period >= 0).then(|| delivery.arrived_at / PERIOD_NS - period));
        }
    }
    let delay_max = delays.into_iter().max().unwrap();
    assert!(delay_max <= LOG_LENGTH - CHECKPOINT_PERIODS, "a checkpoint was signed after {delay_max} periods\n{run}");
}

#[test]
fn a_replica_rejoins_with_the_longest_step_in_several_loops() {
    check_rejoins("controller = 'small'; loop_count = 3; worker_count = 4", 10.0, get_step_limit_us(10.0));
}

#[test]
fn a_replica_rejoins_with_large_states_in_100_loops() {
    for (seed, pause_periods) in [(3, 0.0), (4, 20.3)] {
        check_rejoin("controller = 'large_state'; loop_count = 100", 2.0, 0, seed, pause_periods);
    }
}

#[test]
fn a_replica_rejoins_with_the_largest_states_and_frames_in_the_largest_shard() {
    check_rejoin("controller = 'largest'; loop_count = 512", 10.0, 0, 1, 0.0);
}

/// Replica 2 restarts with an empty disk, or resumes after 30 periods. Either the replicas' uplinks or their downlinks
/// have `megabits_per_second`.
fn simulate_slow_links(
    keys: &str,
    period_ms: u32,
    megabits_per_second: i64,
    has_slow_uplinks: bool,
    is_restart: bool,
) -> Run {
    let absence = match is_restart {
        true => "kind = 'restart', disk = 'empty'".into(),
        false => format!("kind = 'pause', duration_ms = {}", 30 * period_ms),
    };
    let keys = format!(
        "controller = 'large_state'; period_us = {period_ms}000; delay_bound_us = {period_ms}00; duration_ms = {}; {keys}",
        85 * period_ms
    );
    let text = format_scenario(&keys, &[format!("{absence}, node = 'replica2', at_ms = 30")]);
    Run::simulate_unchecked(&REGISTRY, text, false, |simulator| {
        let links = (0..4).map(|index| (get_replica_node(index), SlowLink::new(megabits_per_second)));
        if has_slow_uplinks { simulator.uplinks.extend(links) } else { simulator.downlinks.extend(links) }
    })
}

#[track_caller]
fn expect_timely_rejoin(run: Run) {
    let Report { missed_count, violation_count, rejoin_periods_max, .. } = run.report;
    assert!(
        (missed_count, violation_count) == (0, 0) && (1..=REJOIN_PERIODS_MAX).contains(&rejoin_periods_max),
        "{run}"
    );
}

#[test]
fn a_catch_up_on_slow_links_costs_no_deadline() {
    for (keys, period_ms, megabits_per_second, is_restart) in [
        ("loop_count = 64; shard_count = 1", 20, 100, false),
        ("loop_count = 8; shard_count = 8; worker_count = 3", 20, 25, true),
        ("loop_count = 16; shard_count = 1", 100, 10, true),
        ("loop_count = 1", 20, 3, false),
    ] {
        expect_timely_rejoin(simulate_slow_links(keys, period_ms, megabits_per_second, true, is_restart));
    }
}

#[test]
fn a_replica_catches_up_behind_a_queue_that_its_peers_cannot_see() {
    expect_timely_rejoin(simulate_slow_links("loop_count = 64; shard_count = 1", 20, 100, false, false));
}

#[test]
fn several_shards_catch_up_behind_a_queue_that_their_peers_cannot_see() {
    for (keys, megabits_per_second, is_restart) in [
        ("loop_count = 32; shard_count = 4", 50, false),
        ("loop_count = 32; shard_count = 4", 50, true),
        ("loop_count = 8; shard_count = 8", 16, false),
    ] {
        expect_timely_rejoin(simulate_slow_links(keys, 20, megabits_per_second, false, is_restart));
    }
}

/// Three copies take 26 periods, which the peers' logs do not cover.
#[test]
#[should_panic(expected = "Rejoins over 50 periods")]
fn known_issue_several_shards_exceed_50_periods_behind_a_queue_that_their_peers_cannot_see() {
    expect_timely_rejoin(simulate_slow_links("loop_count = 32; shard_count = 4", 20, 25, false, false));
}

/// These links exceed the delay bound in every period, and have little room for the ballots that the returning replica starts.
#[test]
fn a_rejoin_is_safe_and_timely_on_links_that_are_too_slow_for_the_delay_bound() {
    let keys = "loop_count = 8; shard_count = 8; duration_ms = 2400";
    let run = simulate_slow_links(keys, 20, 12, false, false);
    let Report { violations, violation_count, rejoin_periods_max, .. } = &run.report;
    // The checker reports each miss of the known issue below as an overload.
    let overload_count = violations.iter().filter(|violation| violation.check == Check::Overload).count() as u64;
    assert!(overload_count == *violation_count && (1..=REJOIN_PERIODS_MAX).contains(rejoin_periods_max), "{run}");
}

/// The same links, on which about half of all seeds miss deadlines.
#[test]
#[should_panic(expected = "Deadlines missed")]
fn known_issue_a_rejoin_costs_deadlines_on_links_that_are_too_slow_for_the_delay_bound() {
    for seed in 1..=12 {
        let keys = format!("loop_count = 8; shard_count = 8; duration_ms = 2400; seed = {seed}");
        simulate_slow_links(&keys, 20, 12, false, false).expect_no_miss();
    }
}

/// Lost parts use up the peers' budgets for copies, at different loops.
#[test]
fn a_replica_rejoins_once_its_lossy_links_are_repaired() {
    for seed in 1..=6 {
        let keys =
            format!("controller = 'large_state'; loop_count = 16; shard_count = 1; seed = {seed}; duration_ms = 420");
        let faults = [
            "kind = 'restart', node = 'replica3', at_ms = 10",
            "kind = 'link', from = ['replica3'], to = ['replica0', 'replica1', 'replica2'], loss = 0.45, duration_ms = 310",
            "kind = 'link', from = ['replica0', 'replica1', 'replica2'], to = ['replica3'], loss = 0.45, duration_ms = 310",
        ];
        Run::simulate_with_registry(&REGISTRY, format_scenario(&keys, &faults), false, |_| ()).expect_no_miss();
    }
}

#[test]
fn a_replica_rejoins_after_repeated_restarts() {
    let keys = "controller = 'large_state'; loop_count = 64; shard_count = 1; duration_ms = 300";
    let faults =
        Vec::from_iter((1..=15).map(|index| format!("kind = 'restart', node = 'replica3', at_ms = {}", 13 * index)));
    let run = Run::simulate_with_registry(&REGISTRY, format_scenario(keys, &faults), false, |_| ()).expect_no_miss();
    run.expect_rejoin(3, 98..98);
}

#[test]
#[ignore = "takes minutes"]
fn a_replica_rejoins_at_every_shard_size_and_state_size() {
    for (loop_count, period_ms) in [(16, 2.0), (17, 2.0), (64, 2.0), (129, 2.0), (200, 2.0), (512, 10.0)] {
        for controller in ["small", "large_state", "largest"] {
            check_rejoins(&format!("controller = '{controller}'; loop_count = {loop_count}"), period_ms, 0);
        }
    }
    check_rejoins("controller = 'largest'; loop_count = 512; worker_count = 4", 10.0, 40);
}

/// Each step gains only 4Δ on the clock, so the replicas would stay late for hundreds of periods unless they skipped some.
#[test]
fn replicas_that_all_lag_with_the_longest_step_skip_periods() {
    for seed in 1..=16 {
        let keys = format!(
            "controller = 'small'; seed = {seed}; period_us = 100000; duration_ms = 3000; step_timeout_us = 1000000; load = \
             [{{ extra_step_us = {} }}, {{ extra_step_us = 170000, at_ms = {}, duration_ms = 100 }}]",
            get_step_limit_us(100.0),
            100 * seed
        );
        let run = Run::simulate_with_registry(&REGISTRY, format_scenario(&keys, NO_FAULT), false, |_| ());
        assert!((1..=6).contains(&run.report.missed_count), "{run}");
    }
}

/// Replica 3 finishes its step on time and proposes every period, but one signature meets no deadline.
#[test]
fn three_replicas_that_lag_skip_periods_although_the_fourth_does_not() {
    let keys =
        format!("period_us = 10000; duration_ms = 400; load = [{{ extra_step_us = {} }}]", get_step_limit_us(10.0));
    for (at_ms, pause_ms) in
        [23, 68].into_iter().flat_map(|at_ms| [9, 12, 15, 18, 25].map(|pause_ms| (at_ms, pause_ms)))
    {
        let pauses = [0, 1, 2].map(|replica| {
            format!("kind = 'pause', node = 'replica{replica}', at_ms = {at_ms}, duration_ms = {pause_ms}")
        });
        let run = Run::simulate(&keys, &pauses);
        assert!((1..=8).contains(&run.report.missed_count), "{run}");
    }
}
