//! Polls equipment, and passes each poll to the engine.
//!
//! In the periods between two polls the channels are invalid. The controller then keeps their last values and counts
//! their age, so it sees the time since the last poll.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::scheduler::Cycle;
use crate::timer::Timer;
use anyhow::{Context, Result};
use quorumloop_engine::SensorDevice;
use std::sync::Arc;
use std::time::{Duration, Instant};
use triple_buffer::{Input, Output, triple_buffer};

/// A reading is repeated in this many periods, so that one late frame does not lose a whole poll. The controller then
/// underestimates its age by as much, so the repeats also end after a quarter of the channel's age limit.
const REPEAT_COUNT_MAX: u32 = 2;

/// A response with an implausible reading is discarded whole, unless that reading has been implausible for this long.
/// It is then a real state, such as 0 Hz on a dead grid, and the status bits beside it must reach the protection.
const IMPLAUSIBLE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Reading {
    channel_index: usize,
    value: f32,
    polled_at: Instant,
    age_limit: Duration,
}

struct Inlet {
    readings: Output<Vec<Reading>>,
    /// The periods since the readings were first passed on.
    repeat_count: u32,
}

pub struct GatewaySensor {
    period: Duration,
    /// One per piece of the loop's equipment.
    inlets: Vec<Inlet>,
}

impl GatewaySensor {
    pub fn new(period: Duration) -> Self {
        Self { period, inlets: Vec::new() }
    }

    fn add_inlet(&mut self) -> Input<Vec<Reading>> {
        let (input, readings) = triple_buffer(&Vec::new());
        self.inlets.push(Inlet { readings, repeat_count: 0 });
        input
    }

    pub fn add_poller(&mut self, group: Arc<EquipmentGroup>, age_limits: Arc<[Option<Duration>]>) -> Poller {
        Poller {
            implausible_timers: vec![Timer::default(); group.channels.len()],
            group,
            age_limits,
            readings: self.add_inlet(),
        }
    }
}

impl SensorDevice for GatewaySensor {
    fn read_channels(&mut self, _period: i64, _applied: &[f32], channels: &mut [f32]) -> bool {
        channels.fill(f32::NAN);
        for Inlet { readings, repeat_count } in &mut self.inlets {
            *repeat_count = if readings.update() { 0 } else { repeat_count.saturating_add(1) };
            if *repeat_count > REPEAT_COUNT_MAX {
                continue;
            }
            let (now, age_limit_min) = (Instant::now(), 4 * *repeat_count * self.period);
            for reading in readings.output_buffer() {
                if reading.age_limit >= age_limit_min.max(now - reading.polled_at) {
                    channels[reading.channel_index] = reading.value;
                }
            }
        }
        true
    }
}

pub struct Poller {
    group: Arc<EquipmentGroup>,
    /// By channel index. `None` for a channel of another sensor node.
    age_limits: Arc<[Option<Duration>]>,
    readings: Input<Vec<Reading>>,
    /// One per channel of `group`.
    implausible_timers: Vec<Timer>,
}

impl Cycle for Poller {
    /// A point that cannot be read makes only its own channels invalid.
    async fn run_cycle(&mut self, connection: &mut Connection) -> Result<()> {
        connection.start_cycle().await?;
        let (polled_at, mut result) = (Instant::now(), Ok(()));
        let (mut candidates, mut discarded_model_ids) = (Vec::new(), Vec::new());
        for (mapping, timer) in self.group.channels.iter().zip(&mut self.implausible_timers) {
            let Some(age_limit) = self.age_limits[mapping.channel_index] else { continue };
            let value = mapping.read_value(connection).await;
            if let Ok(value) = value {
                let plausibility = mapping.check_plausibility(value);
                if !timer.update_condition(plausibility.is_err()).has_lasted(IMPLAUSIBLE_TIMEOUT)
                    && plausibility.is_err()
                {
                    discarded_model_ids.extend(mapping.list_model_ids());
                    result = result.and(plausibility.with_context(|| format!("channel {}", mapping.name)));
                }
            }
            match value {
                Ok(value) => candidates
                    .push((mapping, Reading { channel_index: mapping.channel_index, value, polled_at, age_limit })),
                Err(error) => result = result.and(Err(error)),
            }
        }
        candidates.retain(|(mapping, _)| !mapping.list_model_ids().any(|id| discarded_model_ids.contains(&id)));
        let readings = self.readings.input_buffer_mut();
        readings.clear();
        readings.extend(candidates.into_iter().map(|(_, reading)| reading));
        self.readings.publish();
        result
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
        let readings =
            age_limits.map(|(channel_index, age_limit)| Reading { channel_index, value: 5.0, polled_at, age_limit });
        sensor.add_inlet().write(readings.collect());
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
