//! Derives RMS values, power and frequency from the last two cycles of three-phase samples.
//!
//! The frequency is the one at which the positive-sequence voltage has the same phase in two successive cycles. All else is
//! a mean over exactly the last cycle, so neither harmonics nor unbalance nor an offset causes a ripple.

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

/// Returns the ages that the interval from `start` of `length` samples needs. Each has its weight in the mean of the
/// linearly interpolated signal, and the factor that turns a phasor of that cycle length back.
fn list_weights(start: f64, length: f64) -> impl Iterator<Item = (usize, f64, Complex64)> {
    let integrate_triangle = |end: f64| {
        let end = end.clamp(-1.0, 1.0);
        0.5 + end - end * end.abs() / 2.0
    };
    let (first_age, step) = (start as usize, Complex64::cis(TAU / length));
    (first_age..=(start + length).ceil() as usize).scan(step.powi(first_age as i32), move |rotation, age| {
        let weight = integrate_triangle(start + length - age as f64) - integrate_triangle(start - age as f64);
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
        self.samples.get((start + length).ceil() as usize).ok_or(self.fault)?;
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
}

impl Estimator {
    pub fn new(sample_rate: u16, nominal_frequency_hz: f64, nominal_voltage_v: f64) -> Self {
        let run = Run { samples: VecDeque::new(), fault: Fault::Silent };
        Self { sample_rate, nominal_frequency_hz, nominal_voltage_v, voltages: run.clone(), currents: run }
    }

    /// Returns `false` if the sample has ended a run.
    pub fn push_sample(&mut self, Sample { voltages, currents }: Sample) -> bool {
        let mut is_continued = true;
        for (run, phases) in [(&mut self.voltages, voltages), (&mut self.currents, currents)] {
            is_continued &= phases.is_ok() || run.samples.is_empty();
            run.push_sample(phases);
        }
        is_continued
    }

    pub fn clear_samples(&mut self, fault: Fault) {
        self.push_sample(Sample { voltages: Err(fault), currents: Err(fault) });
    }

    /// Returns `None` for a voltage that is dead or in a step. Its RMS values must still reach the protection.
    fn compute_frequency(&self) -> Result<Option<f64>, Fault> {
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
                return Ok(None);
            }
            let correction_hz = frequency_hz * (newer * older.conj()).arg() / TAU;
            frequency_hz += correction_hz;
            let is_steady = lower >= STEADY_RATIO_MIN * higher;
            if !FREQUENCY_RANGE_HZ.contains(&frequency_hz) {
                return if is_steady { Err(Fault::NoPositiveSequence) } else { Ok(None) };
            } else if correction_hz.abs() < FREQUENCY_TOLERANCE_HZ {
                return Ok(is_steady.then_some(frequency_hz));
            }
        }
        Ok(None)
    }

    /// Returns the values in the order of [`QUANTITIES`].
    pub fn compute_quantities(&self) -> [PointValue; QUANTITIES.len()] {
        let compute_values = || {
            let frequency_hz = self.compute_frequency()?;
            let length = f64::from(self.sample_rate) / frequency_hz.unwrap_or(self.nominal_frequency_hz);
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
