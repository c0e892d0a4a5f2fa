//! Derives RMS values, power and frequency from the last two cycles of three-phase samples.
//!
//! The frequency's estimate is the one at which the positive-sequence voltage has the same phase in two successive cycles. All else is
//! a mean over exactly the last cycle, so neither harmonics nor unbalance nor an offset causes a ripple.

use crate::frequency::{Estimate, FrequencyTracker};
use crate::subscriber::{Fault, PointValue};
use num_complex::Complex64;
use std::collections::VecDeque;
use std::f64::consts::TAU;
use std::ops::RangeInclusive;

/// The name and the unit of each result.
pub const QUANTITIES: [(&str, &str); 10] = [
    ("voltage_a", "V"),
    ("voltage_b", "V"),
    ("voltage_c", "V"),
    ("voltage", "V"),
    ("frequency", "Hz"),
    ("current_a", "A"),
    ("current_b", "A"),
    ("current_c", "A"),
    ("active_power", "W"),
    ("reactive_power", "var"),
];
const FREQUENCY_RANGE_HZ: RangeInclusive<f64> = 35.0..=75.0;
/// Two cycles of the lowest frequency at 4,800 samples a second.
const SAMPLE_COUNT_MAX: usize = 280;
const ITERATION_COUNT_MAX: usize = 8;
const FREQUENCY_TOLERANCE_HZ: f64 = 1e-4;
/// Below this share of the nominal voltage, the positive sequence has no usable phase.
const VOLTAGE_RATIO_MIN: f64 = 0.1;
/// A larger change between the two cycles is a step, which shifts the phase.
const STEADY_RATIO_MIN: f64 = 0.9;
/// One live phase gives 0.58, and any other voltage in the right order more.
const POSITIVE_SEQUENCE_RATIO_MIN: f64 = 0.25;

pub struct Sample {
    pub voltages: Result<[f64; 3], Fault>,
    pub currents: Result<[f64; 3], Fault>,
}

/// The unbroken run of good samples of three phases.
#[derive(Clone)]
struct Run {
    /// The newest comes first, so an index is an age.
    samples: VecDeque<[f64; 3]>,
    /// What has ended the previous run.
    fault: Fault,
}

fn get_last_age(start: f64, length: f64) -> usize {
    (start + length).ceil() as usize + 2
}

/// Returns the ages that the interval from `start` of `length` samples needs. Each has its weight in the mean of the
/// signal's cubic B-spline, and the factor that turns a phasor of that cycle length back. Linear interpolation would alias the
/// squares of high harmonics. The spline needs a sample beyond each end, so the interval is one sample older.
fn list_weights(start: f64, length: f64) -> impl Iterator<Item = (usize, f64, Complex64)> {
    let integrate_spline = |end: f64| {
        if end.abs() >= 2.0 {
            return f64::from(end > 0.0);
        }
        let compute_term = |knot: f64| (knot - end.abs()).max(0.0).powi(4);
        0.5 + (0.5 - (compute_term(2.0) - 4.0 * compute_term(1.0)) / 24.0).copysign(end)
    };
    let (first_age, step) = (start as usize, Complex64::cis(TAU / length));
    (first_age..=get_last_age(start, length)).scan(step.powi(first_age as i32), move |rotation, age| {
        let offset = start + 1.0 - age as f64;
        let weight = integrate_spline(offset + length) - integrate_spline(offset);
        Some((age, weight / length, std::mem::replace(rotation, *rotation * step)))
    })
}

/// The RMS values and the RMS phasors of three phases.
type Cycle = ([f64; 3], [Complex64; 3]);

fn compute_positive_sequence([first, second, third]: [Complex64; 3]) -> Complex64 {
    let rotation = Complex64::new(-0.5, 0.75_f64.sqrt());
    (first + rotation * second + rotation.conj() * third) / 3.0
}

impl Run {
    fn push_sample(&mut self, phases: Result<[f64; 3], Fault>) {
        self.samples.truncate(if phases.is_ok() { SAMPLE_COUNT_MAX - 1 } else { 0 });
        match phases {
            Ok(phases) => self.samples.push_front(phases),
            Err(fault) => self.fault = fault,
        }
    }

    fn measure_cycle(&self, start: f64, length: f64) -> Result<Cycle, Fault> {
        let (mut squares, mut phasors) = ([0.0; 3], [Complex64::ZERO; 3]);
        self.samples.get(get_last_age(start, length)).ok_or(self.fault)?;
        for (age, weight, rotation) in list_weights(start, length) {
            for (phase, value) in self.samples[age].into_iter().enumerate() {
                squares[phase] += weight * value * value;
                phasors[phase] += weight * value * rotation;
            }
        }
        Ok((squares.map(f64::sqrt), phasors.map(|phasor| phasor * std::f64::consts::SQRT_2)))
    }
}

#[derive(Clone)]
pub struct Estimator {
    pub sample_rate: u16,
    nominal_frequency_hz: f64,
    nominal_voltage_v: f64,
    voltages: Run,
    currents: Run,
    /// The time of the newest sample, from any origin.
    time_s: f64,
    pub tracker: FrequencyTracker,
}

impl Estimator {
    pub fn new(sample_rate: u16, nominal_frequency_hz: f64, nominal_voltage_v: f64) -> Self {
        let run = Run { samples: VecDeque::new(), fault: Fault::Silent };
        let tracker = FrequencyTracker::new(nominal_frequency_hz);
        Self {
            sample_rate,
            nominal_frequency_hz,
            nominal_voltage_v,
            voltages: run.clone(),
            currents: run,
            time_s: 0.0,
            tracker,
        }
    }

    /// Returns `false` if the sample has ended a run.
    pub fn push_sample(&mut self, Sample { voltages, currents }: Sample) -> bool {
        let mut is_continued = true;
        self.time_s += 1.0 / f64::from(self.sample_rate);
        for (run, phases) in [(&mut self.voltages, voltages), (&mut self.currents, currents)] {
            is_continued &= phases.is_ok() || run.samples.is_empty();
            run.push_sample(phases);
        }
        is_continued
    }

    /// `gap_s` is the time since the previous sample, in which others may have been lost.
    pub fn clear_samples(&mut self, fault: Fault, gap_s: f64) {
        self.time_s += gap_s;
        self.push_sample(Sample { voltages: Err(fault), currents: Err(fault) });
    }

    /// A voltage that is dead or in a step is no error, because its RMS values must still reach the protection.
    fn compute_frequency(&self) -> Result<Estimate, Fault> {
        let mut frequency_hz = self.nominal_frequency_hz;
        let voltage_min = VOLTAGE_RATIO_MIN * self.nominal_voltage_v;
        for _ in 0..ITERATION_COUNT_MAX {
            let length = f64::from(self.sample_rate) / frequency_hz;
            let cycles = [self.voltages.measure_cycle(0.0, length)?, self.voltages.measure_cycle(length, length)?];
            let [newer, older] = cycles.map(|(_, phasors)| compute_positive_sequence(phasors));
            let [newer_rms, older_rms] =
                cycles.map(|(values, _)| (values.map(|rms| rms * rms).iter().sum::<f64>() / 3.0).sqrt());
            let (lower, higher) = (newer.norm().min(older.norm()), newer.norm().max(older.norm()));
            if newer_rms.min(older_rms) > voltage_min && higher < POSITIVE_SEQUENCE_RATIO_MIN * newer_rms.min(older_rms)
            {
                return Err(Fault::NoPositiveSequence);
            } else if lower < voltage_min {
                return Ok(Estimate::Collapsed);
            }
            let correction_hz = frequency_hz * (newer * older.conj()).arg() / TAU;
            frequency_hz += correction_hz;
            let is_steady = lower >= STEADY_RATIO_MIN * higher;
            if !FREQUENCY_RANGE_HZ.contains(&frequency_hz) {
                return if is_steady { Err(Fault::NoPositiveSequence) } else { Ok(Estimate::Unsteady) };
            } else if correction_hz.abs() < FREQUENCY_TOLERANCE_HZ {
                return Ok(if is_steady { Estimate::FrequencyHz(frequency_hz) } else { Estimate::Unsteady });
            }
        }
        Ok(Estimate::Unsteady)
    }

    /// Returns the values in the order of [`QUANTITIES`].
    pub fn compute_quantities(&mut self) -> [PointValue; QUANTITIES.len()] {
        let mut compute_values = || {
            let estimate = self.compute_frequency()?;
            let frequency_hz = self.tracker.track_frequency(self.time_s, estimate);
            let cycle_rate_hz = if let Estimate::FrequencyHz(it) = estimate { it } else { self.nominal_frequency_hz };
            let length = f64::from(self.sample_rate) / cycle_rate_hz;
            let ([voltage_a, voltage_b, voltage_c], voltage_phasors) = self.voltages.measure_cycle(0.0, length)?;
            let currents = self.currents.measure_cycle(0.0, length);
            let [current_a, current_b, current_c] = [0, 1, 2].map(|phase| currents.map(|(values, _)| values[phase]));
            let compute_power = |age: usize| -> f64 {
                self.voltages.samples[age]
                    .iter()
                    .zip(self.currents.samples[age])
                    .map(|(voltage, current)| voltage * current)
                    .sum()
            };
            Ok([
                Ok(voltage_a),
                Ok(voltage_b),
                Ok(voltage_c),
                Ok((voltage_a + voltage_b + voltage_c) / 3.0),
                frequency_hz.ok_or(Fault::NoFrequency),
                current_a,
                current_b,
                current_c,
                currents.map(|_| list_weights(0.0, length).map(|(age, weight, _)| weight * compute_power(age)).sum()),
                currents.map(|(_, phasors)| {
                    voltage_phasors.iter().zip(phasors).map(|(voltage, current)| (voltage * current.conj()).im).sum()
                }),
            ])
        };
        compute_values().unwrap_or_else(|fault| [Err(fault); QUANTITIES.len()])
    }
}
