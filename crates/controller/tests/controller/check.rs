//! The controller check passes a pure controller and finds each planted defect.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, SystemTime};

use quorumloop_check::*;
use quorumloop_controller::*;

use crate::program::TestController;

pub fn create_short_settings() -> CheckSettings {
    CheckSettings {
        period_count: 200,
        delay: Duration::ZERO,
        step_budget: Duration::from_secs(1),
        ..Default::default()
    }
}

fn check_step(step: fn(&mut u64, &Input, &mut [f32]), settings: &CheckSettings) -> CheckReport {
    let mut registry = Registry::default();
    registry.register(TestController::new(step), NoisePlant::new, &[]).unwrap();
    check_controller(registry.get("test").unwrap(), settings)
}

pub fn get_failed_trials(report: &CheckReport) -> Vec<Trial> {
    let get_trial = |finding: &Finding| if let Finding::Mismatch { trial, .. } = finding { Some(*trial) } else { None };
    report.findings.iter().filter_map(get_trial).collect()
}

#[test]
fn a_pure_controller_passes() {
    let step = |state: &mut u64, input: &Input, setpoints: &mut [f32]| {
        *state ^= u64::from(input.get_value(0).to_bits());
        setpoints[0] = *state as f32;
    };
    let report = check_step(step, &create_short_settings());
    assert_eq!((report.findings, report.step_count), (vec![], 800));
}

#[test]
fn setpoints_that_change_only_on_invalid_readings_do_not_pass() {
    let step = |_: &mut u64, input: &Input, setpoints: &mut [f32]| setpoints[0] = input.get_age(0).into();
    assert_eq!(check_step(step, &create_short_settings()).findings, [Finding::ConstantSetpoints]);
}

#[test]
fn readings_beyond_those_of_the_plant_are_tried_until_a_setpoint_changes() {
    static INTEGRAL: AtomicU32 = AtomicU32::new(0);
    let step = |_: &mut u64, input: &Input, setpoints: &mut [f32]| {
        if input.get_value(0) > 200.0 {
            setpoints[0] = INTEGRAL.fetch_add(1, Ordering::Relaxed) as f32;
        }
    };
    assert!(get_failed_trials(&check_step(step, &create_short_settings())).contains(&Trial::Repetition));
}

#[test]
fn a_step_that_never_returns_fails() {
    let step = |_: &mut u64, input: &Input, _: &mut [f32]| {
        while (input.loop_id, std::hint::black_box(input.period)) == (1, 17) {}
    };
    let settings =
        CheckSettings { step_budget: Duration::from_millis(50), period_count: 18, ..create_short_settings() };
    let expected = Finding::StepFailure { loop_id: 1, period: 17, error: StepError::Timeout };
    assert_eq!(check_step(step, &settings).findings, [expected]);
}

#[test]
fn a_cache_keyed_by_period_fails_only_when_the_order_changes() {
    static CACHED_PERIOD: AtomicU32 = AtomicU32::new(u32::MAX);
    static CACHED_READING: AtomicU32 = AtomicU32::new(0);
    let step = |state: &mut u64, input: &Input, _: &mut [f32]| {
        if CACHED_PERIOD.swap(input.period as u32, Ordering::Relaxed) != input.period as u32 {
            CACHED_READING.store(input.get_value(0).to_bits(), Ordering::Relaxed);
        }
        *state = CACHED_READING.load(Ordering::Relaxed).into();
    };
    let trials = get_failed_trials(&check_step(step, &create_short_settings()));
    assert!(trials.contains(&Trial::DiscardedCandidates) && !trials.contains(&Trial::Repetition), "{trials:?}");
}

#[test]
fn a_value_that_depends_on_the_process_fails_in_concurrent_processes() {
    let step = |_: &mut u64, _: &Input, setpoints: &mut [f32]| setpoints[1] = std::process::id() as f32;
    let report = check_step(step, &create_short_settings());
    assert_eq!(get_failed_trials(&report)[0], Trial::Threads);
    assert!(report.to_string().contains("setpoint \"x\" was "), "{report}");
}

#[test]
fn a_clock_with_a_resolution_of_one_second_fails() {
    let step = |state: &mut u64, _: &Input, _: &mut [f32]| *state = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let report = check_step(step, &CheckSettings { delay: CheckSettings::default().delay, ..create_short_settings() });
    assert!(get_failed_trials(&report).contains(&Trial::Delay), "{report}");
}

#[test]
fn a_division_by_an_absent_reading_fails() {
    let report = check_step(|_, input, setpoints| setpoints[0] = 1.0 / input.get_value(0), &create_short_settings());
    assert!(
        matches!(report.findings[..], [Finding::StepFailure { error: StepError::NonFiniteSetpoint { .. }, .. }]),
        "{report}"
    );
}

#[test]
fn one_slow_step_exceeds_the_budget() {
    let step = |_: &mut u64, input: &Input, setpoints: &mut [f32]| {
        setpoints[0] = input.get_value(0);
        if (input.loop_id, input.period) == (0, 17) {
            std::thread::sleep(Duration::from_millis(2));
        }
    };
    let report = check_step(step, &CheckSettings { step_budget: Duration::from_millis(1), ..create_short_settings() });
    assert!(matches!(report.findings[..], [Finding::OverBudget { .. }]), "{report}");
}
