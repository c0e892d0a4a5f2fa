//! Polls equipment, and passes each poll to the engine once.
//!
//! In the periods between two polls the channels are invalid. The controller then keeps their last values and counts
//! their age, so it sees the time since the last poll.

use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::gateway::Cycle;
use anyhow::Result;
use quorumloop_engine::SensorDevice;
use std::sync::Arc;
use std::time::{Duration, Instant};
use triple_buffer::{Input, Output};

#[derive(Clone)]
pub struct Reading {
    channel_index: usize,
    value: f32,
    /// The start of the poll, plus the channel's age limit.
    expires_at: Instant,
}

/// One buffer per piece of the loop's equipment.
pub struct GatewaySensor(pub Vec<Output<Vec<Reading>>>);

impl SensorDevice for GatewaySensor {
    fn read_channels(&mut self, _period: i64, _applied: &[f32], channels: &mut [f32]) -> bool {
        channels.fill(f32::NAN);
        for buffer in self.0.iter_mut().filter(|buffer| buffer.updated()) {
            let now = Instant::now();
            for reading in buffer.read().iter().filter(|reading| now <= reading.expires_at) {
                channels[reading.channel_index] = reading.value;
            }
        }
        true
    }
}

pub struct Poller {
    pub group: Arc<EquipmentGroup>,
    /// By channel index. `None` for a channel of another sensor node.
    pub age_limits: Arc<[Option<Duration>]>,
    pub readings: Input<Vec<Reading>>,
}

impl Cycle for Poller {
    /// A point that cannot be read makes only its own channels invalid.
    async fn run_cycle(&mut self, connection: &mut Connection) -> Result<()> {
        connection.start_cycle().await?;
        let (started_at, mut result, readings) = (Instant::now(), Ok(()), self.readings.input_buffer_mut());
        readings.clear();
        for mapping in &self.group.channels {
            let channel_index = mapping.channel_index;
            let Some(age_limit) = self.age_limits[channel_index] else { continue };
            match mapping.read_value(connection).await {
                Ok(value) => readings.push(Reading { channel_index, value, expires_at: started_at + age_limit }),
                Err(error) => result = result.and(Err(error)),
            }
        }
        self.readings.publish();
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_is_passed_on_once_and_not_after_its_age_limit() {
        let (mut input, output) = triple_buffer::triple_buffer(&Vec::new());
        let (mut sensor, mut channels) = (GatewaySensor(vec![output]), [0.0; 3]);
        let create_reading = |channel_index, expires_at| Reading { channel_index, value: 5.0, expires_at };
        let [past, future] = [Instant::now() - Duration::from_millis(1), Instant::now() + Duration::from_secs(3600)];
        input.write(vec![create_reading(0, future), create_reading(1, past)]);
        for expected in [[Some(5.0), None, None], [None; 3]] {
            assert!(sensor.read_channels(0, &[], &mut channels));
            assert_eq!(channels.map(|value| (!value.is_nan()).then_some(value)), expected);
        }
    }
}
