//! The frequency through phase jumps and faults, and in a closed loop with the reference controllers.

use super::accuracy::{FREQUENCY, VOLTAGE_V, compute_balanced_sample, run_estimator};
use super::create_site;
use crate::estimator::{Estimator, Sample};
use crate::subscriber::Fault;
use quorumloop_controller::{ClosedLoop, PlantSettings, Registry};
use quorumloop_gateway::ChannelLimits;
use quorumloop_inverter::site::{Mode, channel, setpoint};
use std::f64::consts::TAU;

const RATED_POWER_KW: f64 = 2500.0;
const INVERTER_TIME_CONSTANT_S: f64 = 0.02;
const REACTANCE_PU: f64 = 0.2;
const TIMINGS: [(i64, bool); 8] =
    [(2, false), (2, true), (5, false), (5, true), (10, false), (10, true), (20, false), (20, true)];

fn get_rate(nominal_hz: f64) -> u16 {
    80 * nominal_hz as u16
}

#[test]
fn jumps_of_up_to_20_degrees_around_a_fault_of_any_depth_hardly_change_the_frequency() {
    for seed in 0..400 {
        let generator = &mut fastrand::Rng::with_seed(seed);
        let nominal_hz = [50.0, 60.0][generator.usize(..2)];
        let (frequency_hz, ratio) =
            (nominal_hz + generator.f64() - 0.5, [0.0, 0.05, 0.3, 0.92, 1.0][generator.usize(..5)]);
        let fault_times_s = 0.1 + 0.02 * generator.f64()..0.12 + 0.3 * generator.f64();
        // At the fault's start, and at or up to two cycles after its end.
        let jumps = [fault_times_s.start, fault_times_s.end + f64::from(generator.u8(..5)) / 2.0 / nominal_hz]
            .map(|time_s| (time_s, (40.0 * generator.f64() - 20.0).to_radians()));
        let estimator = &mut Estimator::new(get_rate(nominal_hz), nominal_hz, VOLTAGE_V);
        let results = run_estimator(estimator, 3000, |time_s| {
            let jump: f64 = jumps.iter().filter(|jump| jump.0 <= time_s).map(|jump| jump.1).sum();
            let voltage_v = VOLTAGE_V * if fault_times_s.contains(&time_s) { ratio } else { 1.0 };
            compute_balanced_sample(voltage_v, TAU * frequency_hz * time_s + jump)
        });
        for (index, values) in results.iter().enumerate().skip(300) {
            let is_close = values[FREQUENCY].is_ok_and(|value| (value - frequency_hz).abs() < 0.03);
            assert!(is_close, "seed={seed}, index={index}: {:?}, expected {frequency_hz}", values[FREQUENCY]);
        }
    }
}

#[test]
fn a_step_beyond_a_trip_limit_shows_within_4_cycles() {
    for step_hz in [2.05, -3.55, 5.0] {
        let results = run_estimator(&mut Estimator::new(4800, 60.0, VOLTAGE_V), 1200, |time_s| {
            compute_balanced_sample(VOLTAGE_V, TAU * (60.0 * time_s + step_hz * (time_s - 0.1).max(0.0)))
        });
        let is_close =
            |values: &[_; 10]| matches!(values[FREQUENCY], Ok(value) if f64::abs(value - 60.0 - step_hz) < 0.002);
        assert!(results[480 + 4 * 80..].iter().all(is_close), "step_hz={step_hz}");
    }
}

#[test]
fn the_filter_neither_delays_nor_prolongs_an_excursion_beyond_a_trip_limit_within_1_hz() {
    let parameters =
        "\n[site.parameters]\noverfrequency_1_hz = 60.5\noverfrequency_2_hz = 60.7\nunderfrequency_1_hz = 59.3\n";
    let (configuration, _) = create_site("droop", 1, |text| text + parameters).unwrap();
    for (step_hz, limit_hz) in [(0.55, 60.5), (0.72, 60.7), (0.9, 60.5), (-0.75, 59.3), (2.0, 60.5)] {
        let estimator = &mut Estimator::new(4800, 60.0, VOLTAGE_V);
        estimator.tracker.trip_limits_hz = ChannelLimits::new(&configuration, 0).frequency_trip_limits_hz;
        // The excursion lasts from sample 480 to sample 2880.
        let results = run_estimator(estimator, 4800, |time_s| {
            compute_balanced_sample(VOLTAGE_V, TAU * (60.0 * time_s + step_hz * (time_s - 0.1).clamp(0.0, 0.5)))
        });
        let is_beyond = |values: &[Result<f64, Fault>; 10]| (values[FREQUENCY].unwrap() - limit_hz) * step_hz > 0.0;
        assert!(results[480 + 4 * 80..2880].iter().all(is_beyond), "step_hz={step_hz}");
        assert!(!results[2880 + 4 * 80..].iter().any(is_beyond), "step_hz={step_hz}");
    }
}

#[test]
fn no_frequency_is_held_for_over_5_s_of_a_collapse_or_across_a_long_gap() {
    let estimator = &mut Estimator::new(4000, 50.0, VOLTAGE_V);
    let results = run_estimator(estimator, 22_000, |time_s| {
        compute_balanced_sample(if time_s < 0.2 { VOLTAGE_V } else { 0.0 }, TAU * 50.0 * time_s)
    });
    assert!(results[400..20_800].iter().all(|values| values[FREQUENCY].is_ok()));
    assert!(results[21_000..].iter().all(|values| values[FREQUENCY] == Err(Fault::NoFrequency)));
    for (gap_s, frequency_hz) in [(0.0, 50.5), (0.3, 49.5)] {
        estimator.clear_samples(Fault::Silent, gap_s);
        let results =
            run_estimator(estimator, 400, |time_s| compute_balanced_sample(VOLTAGE_V, TAU * frequency_hz * time_s));
        let values = Vec::from_iter(results.iter().filter_map(|values| values[FREQUENCY].ok()));
        assert!(values.len() > 100 && values.iter().all(|value| (value - frequency_hz).abs() < 0.002), "{values:?}");
    }
}

/// Commands 1,000 kW, and measures a voltage whose angle leads the grid's by the reactance times the power. From 0 s on,
/// `compute_grid` gives the voltage in pu and the angle that is added to the nominal one. With `is_late`, setpoints apply
/// one period after their step. Returns each period's time, mode and power.
fn run_closed_loop(
    name: &str,
    (period_ms, is_late): (i64, bool),
    compute_grid: impl Fn(f64) -> (f64, f64),
) -> Vec<(f64, Mode, f64)> {
    let (mut registry, nominal_hz) = (Registry::default(), if name.ends_with("50hz") { 50.0 } else { 60.0 });
    quorumloop_inverter::register_controllers(&mut registry);
    let registration = registry.get(name).unwrap();
    let plant = registration.create_plant(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 0.0 });
    let mut site = ClosedLoop::new(registration.program.clone(), plant, 0, period_ms * 1_000_000);
    site.command = Some(vec![1000.0, 0.0, Mode::Run.to_value()]);
    let (rate, period_s) = (f64::from(get_rate(nominal_hz)), period_ms as f64 / 1000.0);
    let mut estimator = Estimator::new(get_rate(nominal_hz), nominal_hz, VOLTAGE_V);
    let (mut sample_number, mut power_kw, mut target_kw) = ((-2.2 * rate) as i64, 0.0, 0.0);
    let (mut quantities, mut results) = (estimator.compute_quantities(), Vec::new());
    for period in -2000 / period_ms..4000 / period_ms {
        let time_s = period as f64 * period_s;
        while (sample_number as f64) < time_s * rate {
            let sample_time_s = sample_number as f64 / rate;
            let (voltage_pu, angle) = if sample_number < 0 { (1.0, 0.0) } else { compute_grid(sample_time_s) };
            power_kw += (target_kw - power_kw) / (rate * INVERTER_TIME_CONSTANT_S);
            let angle = angle + TAU * nominal_hz * sample_time_s + REACTANCE_PU * power_kw / RATED_POWER_KW;
            let [voltages, _] = compute_balanced_sample(VOLTAGE_V * voltage_pu, angle);
            let [currents, _] = compute_balanced_sample(1000.0 * power_kw / (3.0 * VOLTAGE_V), angle);
            estimator.push_sample(Sample { voltages: Ok(voltages), currents: Ok(currents) });
            sample_number += 1;
            if sample_number % 4 == 0 {
                quantities = estimator.compute_quantities();
            }
        }
        let previous_kw = site.applied[setpoint::ACTIVE_POWER];
        site.sample_plant();
        site.readings[channel::FREQUENCY] = quantities[FREQUENCY].unwrap_or(f64::NAN) as f32;
        site.readings[channel::ACTIVE_POWER] = (quantities[8].unwrap() / 1000.0) as f32;
        let voltage_pu = (quantities[3].unwrap() / VOLTAGE_V) as f32;
        site.readings[channel::PHASE_VOLTAGES].iter_mut().for_each(|reading| *reading *= voltage_pu);
        site.readings[channel::GRID_VOLTAGE] = voltage_pu;
        let setpoints = site.execute_step().unwrap();
        site.apply_setpoints(setpoints);
        site.finish_period();
        target_kw = if is_late { previous_kw } else { site.applied[setpoint::ACTIVE_POWER] }.into();
        results.push((time_s, Mode::from_value(site.applied[setpoint::MODE]), power_kw));
    }
    results.split_off((2000 / period_ms) as usize)
}

#[track_caller]
fn assert_power(results: &[(f64, Mode, f64)], first_s: f64, expected_kw: f64, tolerance_kw: f64) {
    for result @ &(_, mode, power_kw) in results.iter().filter(|result| result.0 >= first_s) {
        assert!(
            mode == Mode::Run && (power_kw - expected_kw).abs() <= tolerance_kw,
            "{result:?}, expected {expected_kw} kW"
        );
    }
}

#[test]
fn dynamic_containment_is_stable_and_complete_within_1_s_on_a_reactance_of_0_2_pu() {
    for (name, timing) in ["inverter-50hz", "droop-50hz"].into_iter().flat_map(|name| TIMINGS.map(|it| (name, it))) {
        for (deviation_hz, response_kw) in [(-0.3, 916.7), (0.45, -2104.2)] {
            let results = run_closed_loop(name, timing, |time_s| (1.0, TAU * deviation_hz * time_s));
            assert_power(&results, 1.0, 1000.0 + response_kw, 0.05 * response_kw.abs());
            assert_power(&results, 2.5, 1000.0 + response_kw, 2.0);
        }
    }
}

#[test]
fn the_power_stays_through_a_phase_jump_and_returns_at_once_after_a_collapse() {
    for (name, timing) in
        ["inverter-50hz", "droop"].into_iter().flat_map(|name| [(2, false), (20, true)].map(|it| (name, it)))
    {
        for degrees in [1.0, -5.0, 20.0_f64] {
            assert_power(&run_closed_loop(name, timing, |_| (1.0, degrees.to_radians())), 0.0, 1000.0, 10.0);
        }
        for duration_s in [0.25, 1.5] {
            let results = run_closed_loop(name, timing, |time_s| {
                let jump = if time_s < duration_s + 1.0 / 60.0 { 0.0 } else { 20.0_f64.to_radians() };
                (if time_s < duration_s { 0.05 } else { 1.0 }, jump)
            });
            assert_power(&results, duration_s + 0.25, 1000.0, 50.0);
        }
    }
}
