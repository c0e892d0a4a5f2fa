//! A slow step of a module gives up its worker, and a quick one allocates nothing.

use super::fixture::*;
use quorumloop_controller::{Preemption, StepLimits, StepRunner};

const ENDLESS_LOOP: usize = 10;
const SLOW_STEP: usize = 16;

#[test]
#[ignore = "needs clang for wasm32"]
fn a_slow_step_is_suspended_with_its_arguments_unchanged_and_finishes_on_another_thread() {
    let runner = StepRunner::new(&DEFECTS_PROGRAM).unwrap();
    let mut expected = StepBuffers::new(0, 3.0, SLOW_STEP);
    DEFECTS_PROGRAM.finish_steps(1, &mut [expected.create_step()]);
    // More steps are suspended at once than a runner has spare instances.
    let mut buffers =
        [SLOW_STEP, 0].repeat(6).into_iter().map(|selector| StepBuffers::new(0, 3.0, selector)).collect::<Vec<_>>();
    let initial_state = buffers[0].state.clone();
    let mut steps = Vec::from_iter(buffers.iter_mut().map(StepBuffers::create_step));
    runner.execute_steps(&LIMITS, &mut steps);
    for pair in steps.chunks(2) {
        assert!(pair[0].suspension.is_some() && pair[0].state == initial_state);
        assert!(pair[1].suspension.is_none() && pair[1].setpoints == [6.0, 0.0]);
    }
    std::thread::scope(|scope| steps.into_iter().for_each(|step| _ = scope.spawn(|| finish_step(step).unwrap())));
    for slow in buffers.iter().step_by(2) {
        assert_eq!((&slow.state, &slow.setpoints), (&expected.state, &expected.setpoints));
    }
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_batch_defers_the_steps_after_a_suspended_one() {
    let mut buffers = [ENDLESS_LOOP, 0].map(|selector| StepBuffers::new(0, 3.0, selector));
    let mut steps = buffers.each_mut().map(StepBuffers::create_step);
    let limits = StepLimits { batch_duration: LIMITS.time_slice, needs_durations: false, ..LIMITS };
    StepRunner::new(&DEFECTS_PROGRAM).unwrap().execute_steps(&limits, &mut steps);
    assert!(steps[0].suspension.is_some() && steps[1].is_deferred);
}

#[test]
#[ignore = "needs clang for wasm32"]
fn another_thread_interrupts_a_candidate() {
    // At this period, the fuel lasts for minutes.
    const LONG_PERIOD_NS: i64 = 100_000_000_000;
    let runner = StepRunner::new(&DEFECTS_PROGRAM.with_period(LONG_PERIOD_NS)).unwrap();
    let limits = StepLimits { time_slice: i64::MAX, preemption: Preemption::Interrupt, ..LIMITS };
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            let mut buffers = StepBuffers::new(0, 3.0, ENDLESS_LOOP);
            let mut steps = [buffers.create_step()];
            runner.execute_steps(&limits, &mut steps);
            steps[0].suspension.is_some()
        });
        while !worker.is_finished() {
            runner.interrupt_step();
            std::thread::yield_now();
        }
        assert!(worker.join().unwrap());
    });
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_quick_step_and_the_safe_setpoints_allocate_nothing() {
    let (runner, mut buffers) = (StepRunner::new(&DEFECTS_PROGRAM).unwrap(), StepBuffers::new(0, 3.0, 0));
    let mut run_period = || {
        runner.execute_steps(&LIMITS, &mut [buffers.create_step()]);
        assert_eq!(buffers.setpoints, [6.0, 0.0]);
        DEFECTS_PROGRAM.write_safe_setpoints(&mut buffers.setpoints);
    };
    run_period();
    // Another test may hold the shared instance at first, which makes this one create another.
    assert!((0..100).any(|_| allocation_counter::measure(&mut run_period).count_total == 0));
}

#[test]
#[ignore = "needs clang for wasm32"]
fn workers_that_call_a_prepared_module_at_once_create_no_instance() {
    const WORKER_COUNT: usize = 3;
    let (program, barrier) = (load_source(DEFECTS_SOURCE).program, std::sync::Barrier::new(WORKER_COUNT));
    program.prepare_switches(WORKER_COUNT).unwrap();
    let run_worker = || {
        let mut setpoints = program.get_default_setpoints();
        barrier.wait();
        let call_module = || (0..100_000).for_each(|_| program.write_safe_setpoints(&mut setpoints));
        assert_eq!(allocation_counter::measure(call_module).count_total, 0);
    };
    std::thread::scope(|scope| (0..WORKER_COUNT).for_each(|_| _ = scope.spawn(run_worker)));
}
