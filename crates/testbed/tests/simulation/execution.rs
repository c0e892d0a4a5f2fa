//! Eager execution: what it gains, how many candidates run, and that they delay nothing.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_controller::FEEDBACK_AGE_MAX;
use quorumloop_engine::Record;
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};
use quorumloop_testbed::simulator::ExecutedStep;
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeSet;

const DIVERGENT_SOURCES: &str = "kind = 'divergent_sensor', loops = [0]";
const EQUIVOCATION: &str = "kind = 'equivocate', node = 'replica3', variant_count = 64";
/// A step of this duration runs alternatives.
const SLOW_STEP_US: u32 = 40;

/// The most steps of one slot that ran on `replica` at one time. Each must be on a worker of its own.
fn count_overlapping_steps(run: &Run, replica: usize) -> usize {
    let steps = run.probe.steps.iter().filter(|step| step.node == get_replica_node(replica));
    let count_overlaps = |step: &ExecutedStep| {
        let is_same_slot = |other: &&ExecutedStep| {
            (other.context.loop_id, other.context.previous_period)
                == (step.context.loop_id, step.context.previous_period)
        };
        let overlapping =
            steps.clone().filter(is_same_slot).filter(|other| other.interval.contains(&step.interval.start));
        let workers: BTreeSet<_> = overlapping.clone().map(|other| other.worker_index).collect();
        assert_eq!(workers.len(), overlapping.count());
        workers.len()
    };
    steps.clone().map(count_overlaps).max().unwrap()
}

/// The longest time from a decision of the loop to its result, on the replicas 0 to 2.
fn get_execution_delay_max(run: &Run, loop_id: LoopId) -> Time {
    let delays = (0..3).flat_map(|replica| {
        let decisions = run.get_decisions(replica).filter(|(_, decision)| decision.loop_id == loop_id);
        decisions.filter_map(move |(_, decision)| {
            let steps = run.probe.steps.iter().filter(|step| step.node == get_replica_node(replica));
            let mut steps =
                steps.filter(|step| (step.context.loop_id, step.context.period) == (loop_id, decision.period));
            let decided_at = decision.milestones.decided_at - run.first_period * PERIOD_NS;
            Some(steps.next_back()?.interval.start - decided_at)
        })
    });
    delays.max().unwrap()
}

fn get_latency_max(run: &Run, expected_loop: LoopId) -> Time {
    let blocks = run.blocks.iter().filter(|block| block.0 == ACTUATOR_NODE);
    let latencies = blocks.map(|block| quorumloop_engine::Block::parse(&block.1).unwrap()).flat_map(|block| {
        block.filter_map(move |record| match record.unwrap() {
            Record::Applied { loop_id, period, delay, .. }
                if loop_id == expected_loop && period >= run.first_period =>
            {
                Some(block.clock.now + delay - period * PERIOD_NS)
            }
            _ => None,
        })
    });
    latencies.max().unwrap()
}

#[test]
fn eager_execution_hides_agreement_behind_a_slow_step() {
    let [eager, sequential, unreplicated] = ["eager", "sequential", "unreplicated"].map(|execution| {
        let keys = format!(
            "duration_ms = 200; delay_bound_us = 250; execution = '{execution}'; load = [{{ extra_step_us = 600 }}]"
        );
        Run::simulate(&keys, &["kind = 'link', delay_us = 150"]).expect_no_miss().report
    });
    assert_eq!((eager.eager_hit_ratio, sequential.eager_hit_ratio), (1.0, 0.0));
    let [eager, sequential, unreplicated] = [eager, sequential, unreplicated].map(|report| report.latency_us.p50);
    assert!(eager + 250 <= sequential, "eager p50 {eager} us, sequential p50 {sequential} us");
    assert!((900..eager + 50).contains(&unreplicated) && eager < unreplicated + 100, "{eager} and {unreplicated} us");
}

#[test]
fn sixty_four_variants_add_no_candidate_while_the_sources_are_consistent() {
    for extra_step_us in [0, SLOW_STEP_US] {
        let keys = format!("duration_ms = 100; loop_count = 4; load = [{{ extra_step_us = {extra_step_us} }}]");
        let run = Run::simulate_with_probe(&keys, &[EQUIVOCATION]).expect_no_miss();
        let inputs = run.get_observed_inputs(3).into_iter();
        let first_inputs = inputs.filter(|(loop_id, input)| (*loop_id, input.period) == (0, run.first_period));
        let variants = first_inputs.map(|(_, input)| input.frames[0].to_vec());
        assert_eq!(BTreeSet::from_iter(variants).len(), 64);
        assert_eq!((run.report.candidate_count_max, run.report.eager_hit_ratio), (1, 1.0));
        let steps = run.probe.steps.iter().filter(|step| step.node == get_replica_node(0));
        assert_eq!(steps.filter(|step| step.context.period < run.first_period + 50).count(), 4 * 50);
    }
}

#[test]
fn contested_sources_run_candidates_in_parallel_and_the_decided_one_is_kept() {
    let keys = "duration_ms = 100; worker_count = 6; load = [{ extra_step_us = 300 }]";
    let run = Run::simulate_with_probe(keys, &[DIVERGENT_SOURCES, EQUIVOCATION]).expect_no_miss();
    for replica in 0..3 {
        assert!(count_overlapping_steps(&run, replica) >= 3, "{run}");
    }
    // The checker has re-executed every decided input, so the result that was kept is the decided value's.
    assert!(run.report.candidate_count_max >= 3 && run.report.eager_hit_ratio > 0.99, "{run}");
}

#[test]
fn the_candidate_limit_bounds_the_executions_of_a_slot() {
    let slow_cases = [(1, SLOW_STEP_US, 2..=2), (3, SLOW_STEP_US, 2..=4), (8, SLOW_STEP_US, 5..=5)];
    for (candidate_limit, extra_step_us, expected) in slow_cases.into_iter().chain([(1, 0, 1..=2), (3, 0, 1..=2)]) {
        let keys = format!(
            "duration_ms = 60; worker_count = 6; candidate_limit = {candidate_limit}; load = [{{ extra_step_us = {extra_step_us} }}]"
        );
        let run =
            Run::simulate(&keys, &[DIVERGENT_SOURCES, EQUIVOCATION, "kind = 'link', delay_us = 60"]).expect_no_miss();
        assert!(expected.contains(&run.report.candidate_count_max), "{run}");
    }
}

#[test]
fn only_slow_steps_run_alternatives() {
    for (loop_count, extra_step_us, expected) in [(4, SLOW_STEP_US, 3..=9), (4, 0, 1..=2), (32, 0, 1..=2)] {
        let load = format!("load = [{{ loops = [0], extra_step_us = {extra_step_us} }}]");
        let keys = format!("duration_ms = 60; loop_count = {loop_count}; shard_count = 1; {load}");
        let run = Run::simulate(&keys, &[DIVERGENT_SOURCES, EQUIVOCATION]).expect_no_miss();
        assert!(expected.contains(&run.report.candidate_count_max), "{run}");
    }
}

#[test]
fn speculation_never_delays_a_decided_step() {
    for worker_count in [1, 2, 3] {
        // With a limit of 1 or 2 the decided value is often no candidate, while candidates are still running.
        let keys = format!(
            "duration_ms = 60; candidate_limit = 2; worker_count = {worker_count}; load = [{{ extra_step_us = 700 }}]"
        );
        let run = Run::simulate_with_probe(&keys, &[DIVERGENT_SOURCES]).expect_no_miss();
        assert_eq!(run.report.candidate_count_max > 1, worker_count > 1, "{run}");
        let delay = get_execution_delay_max(&run, 0);
        assert!(delay < 30_000, "a decided step started {delay} ns after its decision\n{run}");
    }
}

#[test]
fn speculation_on_one_loop_never_delays_another() {
    for (worker_count, shard_count) in [(2, 1), (2, 2), (4, 1), (4, 4)] {
        let keys =
            format!("duration_ms = 60; loop_count = 4; worker_count = {worker_count}; shard_count = {shard_count}");
        let idle = Run::simulate(&keys, NO_FAULT);
        let keys = format!("{keys}; load = [{{ loops = [0], extra_step_us = 500 }}]");
        let busy = Run::simulate(&keys, &[DIVERGENT_SOURCES, EQUIVOCATION]).expect_no_miss();
        assert!(busy.report.candidate_count_max > 1, "{busy}");
        for loop_id in 1..4 {
            // Without the liar's votes a quorum waits for the slowest link, and its messages take time to read.
            let delay = get_latency_max(&busy, loop_id) - get_latency_max(&idle, loop_id);
            assert!(delay < 100_000, "loop {loop_id} was delayed by {delay} ns\n{busy}");
        }
    }
}

#[test]
fn an_overload_is_signalled_and_service_resumes_when_it_ends() {
    // A step longer than a period, and steps that only together exceed the workers' time.
    for (loop_count, extra_step_us, cause) in [(1, 5000, MissCause::SlowStep), (16, 600, MissCause::Overload)] {
        let load = format!("[{{ extra_step_us = {extra_step_us}, at_ms = 20, duration_ms = 600 }}]");
        let run = Run::simulate(&format!("duration_ms = 700; loop_count = {loop_count}; load = {load}"), NO_FAULT);
        assert!(run.report.missed_ppm > 400_000.0, "{run}");
        run.expect_misses(cause, 10..310 + 24);
    }
}

#[test]
fn a_trip_reaches_every_loop_while_the_steps_overload_the_workers() {
    for (seed, extra_step_us) in [(0, 120), (1, 210), (2, 210), (3, 500)] {
        let keys = format!(
            "seed = {seed}; duration_ms = 1600; loop_count = 24; worker_count = 1; shard_count = 1; controller = 'inverter'; \
             load = [{{ extra_step_us = {extra_step_us}, at_ms = 20 }}]; trip = [{{ at_ms = 400 }}]"
        );
        let run = Run::simulate(&keys, NO_FAULT);
        let is_tripped = |loop_id: &u32| run.get_setpoints(*loop_id).values().any(|setpoints| setpoints[2] == 3.0);
        assert_eq!(Vec::from_iter((0..24).filter(|loop_id| !is_tripped(loop_id))), [0; 0], "{run}");
    }
}

#[test]
fn two_hundred_inverter_loops_meet_every_deadline_through_the_built_in_faults() {
    let faults = [
        "kind = 'equivocate', node = 'replica3', duration_ms = 60",
        "kind = 'false_output', node = 'replica3', duration_ms = 60",
        "kind = 'pause', node = 'replica1', at_ms = 120.7, duration_ms = 300",
        "kind = 'restart', node = 'replica2', at_ms = 540.3, disk = 'empty'",
    ];
    let keys = "duration_ms = 660; loop_count = 200; controller = 'inverter'; worker_count = 4";
    for keys in [keys, &format!("{keys}; sensor_delay_us = 0")] {
        let run = Run::simulate(keys, &faults).expect_no_miss();
        run.expect_rejoin(1, 61..210);
        run.expect_rejoin(2, 271..271);
        assert!(run.report.stale_input_count == 0 && run.report.eager_hit_ratio > 0.99, "{run}");
    }
}

#[test]
fn the_unreplicated_baseline_follows_commands_and_outlasts_lost_frames_failed_steps_and_a_restart() {
    let keys = "duration_ms = 400; loop_count = 5; execution = 'unreplicated'; \
                command = [{ at_ms = 20, loops = [1], values = [0, 0, 0] }]";
    let lost_frames = "kind = 'link', from = ['sensors'], loss = 1, at_ms = 40, duration_ms = 10";
    let run = Run::simulate(keys, &[lost_frames]).expect_no_miss();
    let records = run.get_records(get_replica_node(0));
    assert_eq!(records.filter(|(_, record)| matches!(record, Record::Command(_))).count(), 1, "{run}");

    for fault in ["'fail_step', failure = 'panic'", "'fail_step', failure = 'crash'", "'crash', node = 'replica0'"] {
        let run = Run::simulate(keys, &[format!("kind = {fault}, at_ms = 100, duration_ms = 20")]);
        let periods = Vec::from_iter(run.report.missed_periods.iter().map(|missed| missed.period));
        assert!(
            periods.len() >= 10 && periods.iter().all(|period| (50..70 + FEEDBACK_AGE_MAX).contains(period)),
            "{run}"
        );
    }
}
