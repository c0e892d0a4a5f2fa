//! Passes the readings of each [`Poller`](crate::poller::Poller) to the engine.
//!
//! In the periods between two polls the channels are invalid. The controller then keeps their last values and counts
//! their age, so it sees the time since the last poll. It counts whole periods, so it keeps no value if its age limit is
//! shorter than one. The gateway then repeats each reading until that is 2 periods old.

use quorumloop_engine::SensorDevice;
use std::time::{Duration, Instant};
use triple_buffer::{Input, Output, triple_buffer};

/// A reading is repeated in this many periods, so that one late frame does not lose a whole poll. The controller then
/// underestimates its age by as much, so the repeats also end after a quarter of the channel's age limit.
const REPEAT_COUNT_MAX: u32 = 2;

/// Returns the age beyond which a polled reading is stale. It is at least 2 periods, so that `interval_ms` may be 1 period.
pub fn extend_age_limit(controller_age_limit: Duration, period: Duration) -> Duration {
    controller_age_limit.max(2 * period)
}

#[derive(Clone, Copy)]
pub struct Reading {
    pub value: f32,
    pub polled_at: Instant,
}

struct Inlet {
    channel_index: usize,
    /// The controller's.
    age_limit: Duration,
    readings: Output<Option<Reading>>,
    /// The periods since the reading was first passed on.
    repeat_count: u32,
}

pub struct GatewaySensor {
    pub period: Duration,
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
            let extended_limit = extend_age_limit(*age_limit, self.period);
            if *repeat_count <= REPEAT_COUNT_MAX
                && let Some(Reading { value, polled_at }) = *readings.output_buffer()
                && now - polled_at <= extended_limit
                && (*age_limit < self.period || 4 * *repeat_count * self.period <= extended_limit)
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
        for (channel_index, (age_limit_s, age_s)) in [(3600, 0), (400, 0), (200, 0), (200, 201)].into_iter().enumerate()
        {
            let (age_limit, polled_at) =
                (Duration::from_secs(age_limit_s), Instant::now() - Duration::from_secs(age_s));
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

    #[test]
    fn a_reading_is_repeated_until_it_is_two_periods_old_if_the_age_limit_is_below_one_period() {
        for (age_limit_s, age_s, expected) in
            [(50, 0, [true, true]), (100, 0, [true, false]), (50, 201, [false, false])]
        {
            let (mut sensor, mut channels) = (GatewaySensor::new(Duration::from_secs(100)), [0.0]);
            let polled_at = Instant::now() - Duration::from_secs(age_s);
            sensor.add_inlet(0, Duration::from_secs(age_limit_s)).write(Some(Reading { value: 5.0, polled_at }));
            let validities = [0, 1].map(|period| sensor.read_channels(period, &[], &mut channels) && channels == [5.0]);
            assert_eq!(validities, expected, "age_limit_s = {age_limit_s}, age_s = {age_s}");
        }
    }
}
