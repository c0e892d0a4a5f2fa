//! A step keeps its full time while one source is inconsistent, and its candidates take no worker from other loops.

use crate::fixture::{Run, create_registry, format_scenario};
use quorumloop_engine::Record;
use quorumloop_scenario::{SENSOR_NODE, Scenario};
use std::collections::{BTreeMap, BTreeSet};

const ONE_SOURCE: &str = "kind = 'divergent_sensor', sources = ['ac'], loops = [0]";
const QUIET_LIAR: &str = "kind = 'equivocate', node = 'replica2', withholds_commits = true";
const SLOW_LINKS: &str = "kind = 'link', delay_us = 120";

fn format_keys(step_us: u32, keys: &str) -> String {
    format!(
        "duration_ms = 200; controller = 'inverter'; worker_count = 6; load = [{{ extra_step_us = {step_us} }}]; {keys}"
    )
}

#[test]
fn a_slow_step_misses_nothing_with_one_inconsistent_source_unless_it_is_sequential() {
    let [eager, sequential] = ["eager", "sequential"].map(|execution| {
        Run::simulate(&format_keys(1000, &format!("execution = '{execution}'")), &[ONE_SOURCE, QUIET_LIAR, SLOW_LINKS])
    });
    assert!(sequential.report.missed_ppm > 900_000.0, "{sequential}");
    assert!((4..=5).contains(&eager.report.candidate_count_max), "{eager}");
    eager.expect_no_miss();
}

#[test]
fn a_slow_step_misses_nothing_when_every_source_is_inconsistent() {
    Run::simulate(&format_keys(900, "seed = 1"), &["kind = 'divergent_sensor'", QUIET_LIAR, SLOW_LINKS])
        .expect_no_miss();
}

/// The period minus 4Δ, and minus 10 us for the step itself.
#[test]
fn the_longest_step_misses_nothing_with_one_inconsistent_source_and_any_faulty_replica() {
    let faults = [
        "kind = 'crash'",
        "kind = 'equivocate', variant_count = 64",
        "kind = 'equivocate', withholds_commits = true, to = ['replica0', 'replica1']",
        "kind = 'omit', messages = ['observation', 'commit']",
        "kind = 'delay_votes'",
        "kind = 'withhold'",
        "kind = 'random_lies'",
    ];
    // A sensor node that is late for one replica leaves the other two with equal observations.
    let late_source = "kind = 'link', from = ['sensors'], to = ['replica0'], delay_us = 300";
    for (seed, fault) in (1..).zip(faults) {
        for source_fault in [ONE_SOURCE, late_source] {
            let keys = format_keys(1190, &format!("seed = {seed}"));
            let run = Run::simulate(&keys, &[source_fault, &format!("node = 'replica3', {fault}"), SLOW_LINKS]);
            assert!(run.report.candidate_count_max <= 5, "{run}");
            run.expect_no_miss();
        }
    }
}

/// The frames of loops 1 to 3 arrive after loop 0 has all its candidates, and there is one worker for each loop.
#[test]
fn alternatives_take_no_worker_from_the_likely_step_of_another_loop() {
    let late_frames = "kind = 'link', from = ['sensors'], loops = [1, 2, 3], delay_us = 110";
    let slow_votes = "kind = 'link', from = ['replica0', 'replica1', 'replica3'], loops = [1, 2, 3], delay_us = 110";
    for shard_count in [1, 4] {
        let loads = "load = [{ extra_step_us = 400, loops = [0] }, { extra_step_us = 1190, loops = [1, 2, 3] }]";
        let keys = format_keys(0, &format!("loop_count = 4; worker_count = 5; shard_count = {shard_count}; {loads}"));
        let run = Run::simulate_with_probe(&keys, &[ONE_SOURCE, QUIET_LIAR, late_frames, slow_votes]).expect_no_miss();
        let steps = run.probe.steps.iter().filter(|step| step.context.loop_id > 0 && step.interval.start >= 0);
        let start_max = steps.map(|step| step.interval.start % crate::fixture::PERIOD_NS).max().unwrap();
        assert!(start_max < 260_000, "a step started {start_max} ns after its tick\n{run}");
    }
}

#[test]
fn only_the_listed_sources_diverge() {
    let run =
        Run::simulate("duration_ms = 20; controller = 'inverter'", &["kind = 'divergent_sensor', sources = ['dc']"]);
    let mut variants = BTreeMap::<_, BTreeSet<_>>::new();
    for (_, record) in run.get_records(SENSOR_NODE) {
        if let Record::Frame { sample, .. } = record {
            variants.entry((sample.source, sample.period)).or_default().insert(sample.values);
        }
    }
    let divergent = variants.iter().filter(|(_, values)| values.len() > 1).map(|((source, _), _)| *source);
    assert_eq!(BTreeSet::from_iter(divergent), [1].into());
}

#[test]
fn an_unknown_source_and_an_empty_list_are_rejected_with_the_known_names() {
    for (sources, expected) in [("['ac', 'grid']", "the unknown \"grid\""), ("[]", "sources is empty")] {
        let text =
            format_scenario("controller = 'inverter'", &[format!("kind = 'divergent_sensor', sources = {sources}")]);
        let error = Scenario::parse(&text, "test", &create_registry()).err().unwrap().to_string();
        assert!(error.contains(expected) && error.contains(r#"["ac", "dc", "battery"]"#), "{error}");
    }
}

const CRASH: &str = "kind = 'crash', node = 'replica3'";

#[test]
fn a_slow_step_misses_nothing_while_every_worker_has_a_contested_shard() {
    let keys = format_keys(0, "loop_count = 6; shard_count = 6; load = [{ extra_step_us = 1080, loops = [0] }]");
    Run::simulate(&keys, &["kind = 'divergent_sensor', sources = ['ac']", CRASH, SLOW_LINKS]).expect_no_miss();
}

#[test]
fn a_step_that_is_slow_in_every_fifth_period_misses_nothing() {
    let format_load = |ms| format!("{{ extra_step_us = 1080, at_ms = {ms}, duration_ms = 2 }}");
    let loads = Vec::from_iter((10..200).step_by(10).map(format_load)).join(", ");
    let faults = [ONE_SOURCE, CRASH, SLOW_LINKS];
    Run::simulate(&format_keys(0, &format!("load = [{loads}]")), &faults).expect_no_miss();
}

#[test]
fn the_first_slow_step_beside_an_inconsistent_source_misses_nothing() {
    let keys = format_keys(0, "load = [{ extra_step_us = 1080, at_ms = 100, duration_ms = 2 }]");
    Run::simulate(&keys, &[ONE_SOURCE, CRASH, SLOW_LINKS]).expect_no_miss();
}

#[test]
fn discarded_candidates_cost_no_deadline_that_sequential_execution_meets() {
    for (loop_count, worker_count) in [(2, 2), (2, 3), (3, 4), (4, 6)] {
        for execution in ["sequential", "eager"] {
            let keys = format!(
                "period_us = 10000; duration_ms = 400; shard_count = 1; loop_count = {loop_count}; \
                 worker_count = {worker_count}; execution = '{execution}'"
            );
            Run::simulate(&format_keys(8300, &keys), &["kind = 'divergent_sensor'", SLOW_LINKS]).expect_no_miss();
        }
    }
}

/// Nothing announces the first contested period, and the steps are too long to wait for a discarded one.
#[test]
fn the_first_contested_period_costs_no_deadline_that_sequential_execution_meets() {
    for (loop_count, worker_count, step_us) in [(2, 2, 942), (2, 3, 1190), (3, 4, 942)] {
        for execution in ["sequential", "eager"] {
            let keys = format!(
                "duration_ms = 40; shard_count = 1; loop_count = {loop_count}; worker_count = {worker_count}; \
                 execution = '{execution}'"
            );
            let fault = "kind = 'divergent_sensor', sources = ['ac'], at_ms = 10, duration_ms = 4, repeat_ms = 10";
            Run::simulate(&format_keys(step_us, &keys), &[fault]).expect_no_miss();
        }
    }
}

#[test]
fn steps_that_turn_slow_together_miss_nothing() {
    for (loop_count, worker_count, step_us) in [(40, 3, 450), (100, 4, 200), (6, 7, 5990), (12, 13, 5990)] {
        let keys = format!(
            "period_us = 10000; delay_bound_us = 1000; sensor_delay_us = 0; shard_count = 1; loop_count = {loop_count}; \
             worker_count = {worker_count}; load = [{{ extra_step_us = {step_us}, at_ms = 50, duration_ms = 100 }}]"
        );
        Run::simulate(&format_keys(0, &keys), &["kind = 'link', delay_us = 300"]).expect_no_miss();
    }
}

/// The fifth batch of outputs in a period waits for a timer, which a worker without a shard sets.
#[test]
fn the_timer_of_a_slow_steps_output_wakes_the_worker_of_its_shard() {
    let keys = "period_us = 10000; delay_bound_us = 1000; duration_ms = 300; seed = 446; loop_count = 24; shard_count = 1; \
                worker_count = 21; load = [{ extra_step_us = 5391, loops = [6, 12, 13, 19] }]";
    let faults = ["kind = 'link', delay_us = 828", "kind = 'divergent_sensor', sources = ['ac']", CRASH];
    Run::simulate(&format_keys(0, keys), &faults).expect_no_miss();
}

/// Only the steps that start in the first 150 us of one period, the observations, take 5 ms, as with a table on first use.
#[test]
fn a_discarded_step_that_exceeds_its_estimate_finishes_in_idle_time() {
    let [usual_ms, extended_ms] = [0, 5000].map(|step_us| {
        let load = format!("load = [{{ extra_step_us = {step_us}, at_ms = 10, duration_ms = 0.15 }}]");
        let run = Run::simulate(&format_keys(0, &format!("duration_ms = 40; {load}")), &["kind = 'divergent_sensor'"]);
        40.0 * run.expect_no_miss().report.cpu_core_count
    });
    assert!(extended_ms - usual_ms > 10.0, "the processor time went from {usual_ms} to {extended_ms} ms");
}
