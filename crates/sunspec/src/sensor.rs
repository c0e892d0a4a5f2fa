//! Passes the readings of each [`Poller`](crate::poller::Poller) to the engine.
//!
//! In the periods between two polls the channels are invalid. The controller then keeps their last values and counts
//! their age, so it sees the time since the last poll.

use quorumloop_engine::SensorDevice;
use std::time::Duration;
use tokio::time::Instant;
use triple_buffer::{Input, Output, triple_buffer};

/// A reading is repeated in this many periods, so that one late frame does not lose a whole poll. The controller then
/// underestimates its age by as much, so the repeats also end after a quarter of the channel's age limit.
const REPEAT_COUNT_MAX: u32 = 2;

#[derive(Clone, Copy)]
pub struct Reading {
    pub value: f32,
    pub polled_at: Instant,
}

struct Inlet {
    channel_index: usize,
    age_limit: Duration,
    readings: Output<Option<Reading>>,
    /// The periods since the reading was first passed on.
    repeat_count: u32,
}

pub struct GatewaySensor {
    period: Duration,
    /// One per channel.
    inlets: Vec<Inlet>,
}

impl GatewaySensor {
    pub fn new(period: Duration) -> Self {
        Self { period, inlets: Vec::new() }
    }

    pub fn add_inlet(&mut self, channel_index: usize, age_limit: Duration) -> Input<Option<Reading>> {
        let (input, readings) = triple_buffer(&None);
        self.inlets.push(Inlet { channel_index, age_limit, readings, repeat_count: 0 });
        input
    }
}

impl SensorDevice for GatewaySensor {
    fn read_channels(&mut self, _period: i64, _applied: &[f32], channels: &mut [f32]) -> bool {
        channels.fill(f32::NAN);
        let now = Instant::now();
        for Inlet { channel_index, age_limit, readings, repeat_count } in &mut self.inlets {
            *repeat_count = if readings.update() { 0 } else { repeat_count.saturating_add(1) };
            if *repeat_count <= REPEAT_COUNT_MAX
                && let Some(Reading { value, polled_at }) = *readings.output_buffer()
                && *age_limit >= (4 * *repeat_count * self.period).max(now - polled_at)
            {
                channels[*channel_index] = value;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_is_valid_in_at_most_three_periods_and_never_beyond_its_age_limit() {
        let (mut sensor, mut channels) = (GatewaySensor::new(Duration::from_secs(100)), [0.0; 5]);
        let polled_at = Instant::now() - Duration::from_millis(2);
        let age_limits = [3600.0, 400.0, 200.0, 0.001].map(Duration::from_secs_f64).into_iter().enumerate();
        for (channel_index, age_limit) in age_limits {
            sensor.add_inlet(channel_index, age_limit).write(Some(Reading { value: 5.0, polled_at }));
        }
        for valid_count in [3, 2, 1, 0, 0] {
            assert!(sensor.read_channels(0, &[], &mut channels));
            let (valid, invalid) = channels.split_at(valid_count);
            assert!(
                valid.iter().all(|&value| value == 5.0) && invalid.iter().all(|value| value.is_nan()),
                "{channels:?}"
            );
        }
    }
}
