//! A starting replica runs an uncached module as baseline code, and takes the optimized code while it runs.

use super::fixture::*;
use quorumloop_controller::{DeferredOptimization, ModuleCache, Program, Registration, StepRunner, defer_optimization};
use std::path::Path;

const SELECTOR_COUNT: usize = 17;
const SLOW_STEP: usize = 16;

fn load_deferred(directory: &Path) -> (Program, DeferredOptimization) {
    let bytes = std::fs::read(directory.join("controller.wasm")).unwrap();
    defer_optimization(|| {
        Registration::load_module(&bytes, &ModuleCache::new(directory.join("cache"))).unwrap().program
    })
}

fn execute_defects(runner: &StepRunner) -> Vec<Outcome> {
    Vec::from_iter((0..SELECTOR_COUNT).map(|selector| StepBuffers::new(0, 3.0, selector).execute_on(runner)))
}

#[test]
#[ignore = "needs clang for wasm32"]
fn each_step_has_one_result_before_during_and_after_the_optimization() {
    let directory = tempfile::tempdir().unwrap();
    build_module(directory.path(), DEFECTS_SOURCE);
    let expected = execute_defects(&StepRunner::new(&DEFECTS_PROGRAM).unwrap());
    let (program, optimization) = load_deferred(directory.path());
    assert!(!optimization.is_empty(), "the start has waited for the optimizing compiler");
    let runner = StepRunner::new(&program).unwrap();
    assert_eq!(execute_defects(&runner), expected);
    assert!(!load_deferred(directory.path()).1.is_empty(), "the cache has baseline code");

    let mut suspended = StepBuffers::new(0, 3.0, SLOW_STEP);
    let mut steps = [suspended.create_step()];
    runner.execute_steps(&LIMITS, &mut steps);
    assert!(steps[0].suspension.is_some());
    optimization.start_thread().unwrap();
    let started_at = std::time::Instant::now();
    while !load_deferred(directory.path()).1.is_empty() {
        assert_eq!(execute_defects(&runner), expected);
        assert!(started_at.elapsed().as_secs() < 120, "the cache has no optimized code");
    }
    assert_eq!(execute_defects(&runner), expected);
    let [step] = steps;
    let result = finish_step(step);
    assert_eq!((suspended.state, result.map(|()| suspended.setpoints)), expected[SLOW_STEP]);
}

#[test]
#[ignore = "needs clang for wasm32"]
fn baseline_code_that_would_overload_the_workers_is_replaced_before_they_start() {
    let directory = tempfile::tempdir().unwrap();
    build_module(directory.path(), crate::fixture::EXAMPLE);
    let (_program, mut optimization) = load_deferred(directory.path());
    assert!(!optimization.finish_slow_modules(1000 * PERIOD_NS, 1, 1));
    assert!(!load_deferred(directory.path()).1.is_empty());
    assert!(optimization.finish_slow_modules(PERIOD_NS, 1_000_000, 1));
    assert!(optimization.is_empty() && load_deferred(directory.path()).1.is_empty());
}

/// The tables take baseline code many times its limit, also on an idle host. The step's result is correct.
#[test]
#[ignore = "needs clang for wasm32"]
#[should_panic(expected = "the first step has waited for the optimizing compiler")]
fn known_issue_a_module_with_slow_tables_starts_without_the_optimizing_compiler() {
    let (directory, statement) = (tempfile::tempdir().unwrap(), "prepared_period_ns = period_ns;");
    let slow_statement = "for (int index = 0; index < 300000000; index++) prepared_period_ns += period_ns;";
    assert!(DEFECTS_SOURCE.contains(statement));
    build_module(directory.path(), &DEFECTS_SOURCE.replace(statement, slow_statement));
    let runner = StepRunner::new(&load_deferred(directory.path()).0).unwrap();
    assert_eq!(StepBuffers::new(0, 3.0, 0).execute_on(&runner).1, Ok(vec![6.0, 0.0]));
    assert!(!load_deferred(directory.path()).1.is_empty(), "the first step has waited for the optimizing compiler");
}
