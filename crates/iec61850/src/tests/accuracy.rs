//! The estimator against closed formulas for the amplitudes and phases from which its samples are made.

use crate::estimator::{Estimator, Sample};
use crate::subscriber::PointValue;
use fastrand::Rng;
use std::f64::consts::{SQRT_2, TAU};

pub(super) const VOLTAGE_V: f64 = 400.0;
const CURRENT_A: f64 = 2000.0;
pub(super) const FREQUENCY: usize = 4;

/// Each harmonic's order, RMS value and phase. Order 0 is an offset.
type Waveform = Vec<(f64, f64, f64)>;

fn compute_value(waveform: &Waveform, angle: f64) -> f64 {
    waveform
        .iter()
        .map(|&(order, rms, phase)| if order == 0.0 { rms } else { SQRT_2 * rms * (order * angle + phase).cos() })
        .sum()
}

/// Up to 10% and 5 degrees of unbalance, and an offset of 1%.
fn draw_phases(generator: &mut Rng, rms: f64, lag: f64, harmonic_share: f64) -> [Waveform; 3] {
    [0.0, 1.0, 2.0].map(|phase| {
        let fundamental =
            (1.0, rms * (0.9 + 0.2 * generator.f64()), -lag - TAU * (phase / 3.0 + generator.f64() / 72.0));
        let harmonics = [2.0, 3.0, 5.0, 7.0, 11.0, 13.0]
            .map(|order| (order, rms * harmonic_share * generator.f64(), TAU * generator.f64()));
        [fundamental, (0.0, 0.01 * rms * generator.f64(), 0.0)].into_iter().chain(harmonics).collect()
    })
}

/// Feeds `sample_count` samples, rounded as 9-2LE does, and returns the results after each.
pub(super) fn run_estimator(
    estimator: &mut Estimator,
    sample_count: usize,
    compute_sample: impl Fn(f64) -> [[f64; 3]; 2],
) -> Vec<[PointValue; 10]> {
    Vec::from_iter((0..sample_count).map(|index| {
        let [voltages, currents] = compute_sample(index as f64 / f64::from(estimator.sample_rate));
        let round_values = |values: [f64; 3], step: f64| Ok(values.map(|value| (value / step).round() * step));
        estimator
            .push_sample(Sample { voltages: round_values(voltages, 0.01), currents: round_values(currents, 0.001) });
        estimator.compute_quantities()
    }))
}

pub(super) fn compute_balanced_sample(voltage_v: f64, angle: f64) -> [[f64; 3]; 2] {
    [voltage_v, CURRENT_A].map(|rms| [0.0, 1.0, 2.0].map(|phase| SQRT_2 * rms * (angle - TAU * phase / 3.0).cos()))
}

#[test]
fn the_results_have_the_stated_accuracy() {
    // Relative for RMS values, in Hz, and relative to the apparent power.
    let mut errors = [0.0_f64; 3];
    for seed in 0..400 {
        let generator = &mut Rng::with_seed(seed);
        let (rate, nominal_hz) = [(4000, 50.0), (4800, 60.0), (4800, 50.0), (4000, 60.0)][seed as usize % 4];
        let frequency_hz = 40.0 + 30.0 * generator.f64();
        let (voltage_v, lag) = (VOLTAGE_V * (0.2 + generator.f64()), TAU * generator.f64());
        let phases = [draw_phases(generator, voltage_v, 0.0, 0.05), draw_phases(generator, CURRENT_A, lag, 0.1)];
        let [voltages, currents] = phases.each_ref().map(|waveforms| {
            waveforms.each_ref().map(|waveform| waveform.iter().map(|(_, rms, _)| rms * rms).sum::<f64>().sqrt())
        });
        let products = || phases[0].iter().zip(&phases[1]).flat_map(|(voltage, current)| voltage.iter().zip(current));
        let active_w: f64 =
            products().map(|(voltage, current)| voltage.1 * current.1 * (voltage.2 - current.2).cos()).sum();
        let fundamentals = products().filter(|(voltage, _)| voltage.0 == 1.0);
        let reactive_var: f64 =
            fundamentals.map(|(voltage, current)| voltage.1 * current.1 * (voltage.2 - current.2).sin()).sum();
        let apparent_va: f64 = voltages.iter().zip(currents).map(|(voltage, current)| voltage * current).sum();
        let results = run_estimator(&mut Estimator::new(rate, nominal_hz, VOLTAGE_V), 520, |time_s| {
            phases.each_ref().map(|waveforms| {
                waveforms.each_ref().map(|waveform| compute_value(waveform, TAU * frequency_hz * time_s))
            })
        });
        assert!(results[430..].iter().flatten().all(Result::is_ok), "seed {seed}");
        for results in results.into_iter().filter(|values| values[0].is_ok()) {
            // The frequency needs more samples than the other values.
            let values: [f64; 10] = std::array::from_fn(|index| {
                results[index].unwrap_or(if index == FREQUENCY { frequency_hz } else { f64::MAX })
            });
            let expected = voltages.into_iter().chain([voltages.iter().sum::<f64>() / 3.0]).chain(currents);
            for (value, expected) in values[..4].iter().chain(&values[5..8]).zip(expected) {
                errors[0] = errors[0].max((value / expected - 1.0).abs());
            }
            errors[1] = errors[1].max((values[FREQUENCY] - frequency_hz).abs());
            errors[2] = errors[2].max((values[8] - active_w).abs().max((values[9] - reactive_var).abs()) / apparent_va);
        }
    }
    println!("{errors:?}");
    assert!(errors[0] < 2e-4 && errors[1] < 2e-3 && errors[2] < 5e-4, "{errors:?}");
}

#[test]
fn the_rms_bound_holds_with_all_harmonics_in_phase() {
    let waveform = Vec::from_iter((1..=13).map(|order| (order.into(), if order == 1 { 1000.0 } else { 100.0 }, 0.0)));
    for (rate, frequency_hz) in
        [4000, 4800].into_iter().flat_map(|rate| (0..100).map(move |it| (rate, 70.0 - 0.3 * f64::from(it))))
    {
        let results = run_estimator(&mut Estimator::new(rate, 50.0, VOLTAGE_V), 380, |time_s| {
            let angle = TAU * frequency_hz * time_s;
            [compute_balanced_sample(VOLTAGE_V, angle)[0], [compute_value(&waveform, angle); 3]]
        });
        for values in &results[260..] {
            let error = values[5].unwrap() / (1000.0 * 1.12_f64.sqrt()) - 1.0;
            assert!(error.abs() < 2e-4, "rate={rate}, frequency_hz={frequency_hz}: {error}");
        }
    }
}

#[test]
fn a_ramp_of_the_frequency_lags_by_one_cycle_and_within_1_hz_of_nominal_by_150_ms_more() {
    for (rate_hz_per_s, first_s, filter_lag_s) in [(0.5, 1.0, 0.15), (2.0, 0.55, 0.0), (-6.0, 0.2, 0.0)] {
        let results = run_estimator(&mut Estimator::new(4000, 50.0, VOLTAGE_V), 6000, |time_s| {
            compute_balanced_sample(VOLTAGE_V, TAU * (50.0 - rate_hz_per_s / 2.0 * time_s) * time_s)
        });
        for (index, values) in results.iter().enumerate().skip((first_s * 4000.0) as usize) {
            let (time_s, cycle_s) = (index as f64 / 4000.0, 1.0 / (50.0 - rate_hz_per_s * index as f64 / 4000.0));
            let expected_hz = 50.0 - rate_hz_per_s * (time_s - cycle_s - filter_lag_s);
            assert!((values[FREQUENCY].unwrap() - expected_hz).abs() < 0.003, "{rate_hz_per_s} at {index}: {values:?}");
        }
    }
}

#[test]
fn a_sag_of_any_depth_shows_in_the_voltage_within_a_cycle_and_never_in_the_frequency() {
    for ratio in [0.0, 0.05, 0.1, 0.3, 0.85, 0.95, 1.3] {
        let results = run_estimator(&mut Estimator::new(4800, 60.0, VOLTAGE_V), 1500, |time_s| {
            compute_balanced_sample(
                VOLTAGE_V * if (0.1..0.2).contains(&time_s) { ratio } else { 1.0 },
                TAU * 60.0 * time_s,
            )
        });
        for (index, values) in results.iter().enumerate().skip(290) {
            let voltage_v = values[3].unwrap();
            if (564..960).contains(&index) {
                assert!((voltage_v - ratio * VOLTAGE_V).abs() < 0.1, "{ratio} at {index}: {values:?}");
            }
            assert!((values[FREQUENCY].unwrap() - 60.0).abs() < 0.002, "{ratio} at {index}: {values:?}");
        }
    }
}

#[test]
fn a_wrong_phase_order_or_a_frequency_out_of_range_gives_no_value() {
    for frequency_hz in [-60.0, -50.0, 16.7, 25.0, 30.0, 80.0, 90.0, 100.0, 120.0, 150.0, 400.0] {
        let results = run_estimator(&mut Estimator::new(4800, 60.0, VOLTAGE_V), 600, |time_s| {
            compute_balanced_sample(VOLTAGE_V, TAU * frequency_hz * time_s)
        });
        assert_eq!(results.iter().flatten().find(|value| value.is_ok()), None, "{frequency_hz} Hz");
    }
}
