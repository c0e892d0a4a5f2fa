//! Sensor noise.

use std::ops::Range;

use quorumloop_controller_api::PlantSettings;

use crate::site::channel;

const NOISY_CHANNEL_COUNT: usize = channel::SLOW.end;

/// Uniform noise, at a quarter of a random number per reading.
pub(super) struct Noise {
    generator: fastrand::Rng,
    /// Each channel's amplitude divided by the range of `i16`.
    factors: [f32; NOISY_CHANNEL_COUNT],
}

impl Noise {
    pub fn new(settings: &PlantSettings) -> Self {
        let mut amplitudes = [0.0; NOISY_CHANNEL_COUNT];
        amplitudes[channel::PHASE_VOLTAGES].fill(0.2);
        amplitudes[channel::PHASE_CURRENTS].fill(1.0);
        amplitudes[channel::FREQUENCY] = 0.001;
        amplitudes[channel::FREQUENCY_RATE] = 0.01;
        amplitudes[channel::ACTIVE_POWER] = 2.0;
        amplitudes[channel::REACTIVE_POWER] = 2.0;
        amplitudes[channel::GRID_VOLTAGE] = 0.0005;
        amplitudes[channel::DC_VOLTAGE] = 0.5;
        amplitudes[channel::DC_CURRENT] = 1.0;
        amplitudes[channel::RACK_CURRENTS].fill(0.5);
        amplitudes[channel::CELL_VOLTAGE_MIN..=channel::CELL_VOLTAGE_MAX].fill(0.001);
        amplitudes[channel::STATE_OF_CHARGE] = 0.01;
        amplitudes[channel::CELL_TEMPERATURES.start..=channel::AMBIENT_TEMPERATURE].fill(0.02);
        amplitudes[channel::INSULATION_RESISTANCE] = 0.005;
        amplitudes[channel::HYDROGEN] = 0.5;
        Self {
            generator: fastrand::Rng::with_seed(settings.compute_loop_seed()),
            factors: amplitudes.map(|amplitude| (amplitude * settings.noise_scale / 32768.0) as f32),
        }
    }

    #[inline]
    pub fn add_to_readings(&mut self, channels: &mut [f32], channel_indexes: Range<usize>) {
        let factors = self.factors[channel_indexes.clone()].chunks(4);
        for (readings, factors) in channels[channel_indexes].chunks_mut(4).zip(factors) {
            let samples: [i16; 4] = zerocopy::transmute!(self.generator.u64(..));
            for ((reading, factor), sample) in readings.iter_mut().zip(factors).zip(samples) {
                *reading += factor * f32::from(sample);
            }
        }
    }
}
