//! Passes the readings of each [`Poller`](crate::poller::Poller) to the engine.
//!
//! In the periods between two polls the channels are invalid. The controller then keeps their last values and counts
//! their age, so it sees the time since the last poll. Repeats make it underestimate that age, so they also end after a
//! quarter of the channel's age limit.

use crate::scheduler::CycleGuard;
use quorumloop_engine::SensorDevice;
use quorumloop_gateway::{EventReceiver, EventSender, REPEAT_COUNT_MAX, create_event_queue};
use quorumloop_wire::Period;
use std::time::Duration;
use tokio::time::Instant;
use triple_buffer::{Input, Output, triple_buffer};

#[derive(Clone, Copy)]
pub struct Reading {
    pub value: f32,
    pub polled_at: Instant,
    pub age_limit: Duration,
}

/// A poller's end of one channel.
pub struct ChannelSender {
    readings: Input<Option<Reading>>,
    /// `None` for a continuous channel.
    events: Option<EventSender>,
    pub last_value: f32,
}

impl ChannelSender {
    pub fn send_reading(&mut self, reading: Reading) {
        if let Some(events) = &mut self.events {
            events.send_value(reading.value);
        }
        self.last_value = reading.value;
        self.readings.write(Some(reading));
    }
}

struct Inlet {
    channel_index: usize,
    readings: Output<Option<Reading>>,
    /// The periods since the reading was first passed on.
    repeat_count: u32,
    events: Option<EventReceiver>,
}

pub struct GatewaySensor {
    period: Duration,
    /// One per channel.
    inlets: Vec<Inlet>,
    pub cycle_guard: CycleGuard,
}

impl GatewaySensor {
    pub fn new(period: Duration) -> Self {
        Self { period, inlets: Vec::new(), cycle_guard: CycleGuard::default() }
    }

    /// Only a discrete channel has a `typical_reading`.
    pub fn add_inlet(&mut self, channel_index: usize, typical_reading: Option<f32>) -> ChannelSender {
        let (input, readings) = triple_buffer(&None);
        let (sender, events) = typical_reading.map(create_event_queue).unzip();
        self.inlets.push(Inlet { channel_index, readings, repeat_count: 0, events });
        ChannelSender { readings: input, events: sender, last_value: f32::NAN }
    }
}

impl SensorDevice for GatewaySensor {
    fn read_channels(&mut self, period: Period, _applied: &[f32], channels: &mut [f32]) -> bool {
        channels.fill(f32::NAN);
        let now = Instant::now();
        for inlet in &mut self.inlets {
            let event = inlet.events.as_mut().and_then(|events| events.take_event(period));
            let Inlet { channel_index, readings, repeat_count, .. } = inlet;
            *repeat_count = if readings.update() { 0 } else { repeat_count.saturating_add(1) };
            if let Some(value) = event {
                channels[*channel_index] = value;
            } else if *repeat_count <= REPEAT_COUNT_MAX
                && let Some(Reading { value, polled_at, age_limit }) = *readings.output_buffer()
                && age_limit >= (4 * *repeat_count * self.period).max(now - polled_at)
            {
                channels[*channel_index] = value;
            }
        }
        true
    }

    fn needs_receipt(&self) -> bool {
        self.inlets.iter().filter_map(|inlet| inlet.events.as_ref()).any(EventReceiver::needs_receipt)
    }

    fn store_receipt(&mut self, period: Period, find_reading: &dyn Fn(usize) -> Option<f32>) {
        for inlet in &mut self.inlets {
            if let Some(events) = &mut inlet.events
                && let Some(value) = find_reading(inlet.channel_index)
            {
                events.store_receipt(period, value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reading(value: f32) -> Reading {
        Reading { value, polled_at: Instant::now(), age_limit: Duration::from_secs(3600) }
    }

    #[test]
    fn a_reading_is_valid_in_at_most_three_periods_and_never_beyond_its_age_limit() {
        let (mut sensor, mut channels) = (GatewaySensor::new(Duration::from_secs(100)), [0.0; 5]);
        let polled_at = Instant::now() - Duration::from_millis(2);
        let age_limits = [3600.0, 400.0, 200.0, 0.001].map(Duration::from_secs_f64).into_iter().enumerate();
        for (channel_index, age_limit) in age_limits {
            sensor.add_inlet(channel_index, None).send_reading(Reading { value: 5.0, polled_at, age_limit });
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
    fn alarms_that_no_step_has_consumed_are_sent_again_once_steps_run() {
        let (mut sensor, mut channels) = (GatewaySensor::new(Duration::from_secs(1)), [0.0]);
        let mut sender = sensor.add_inlet(0, Some(3.0));
        for value in [7.0, 1.0] {
            sender.send_reading(create_reading(value));
        }
        for (first_period, has_steps) in [(0, false), (10, true)] {
            for (period, expected) in (first_period..).zip([7.0, 7.0, 7.0, 1.0, 1.0, 1.0, 3.0, 3.0, 3.0, 3.0]) {
                sender.send_reading(create_reading(3.0));
                if has_steps {
                    sensor.store_receipt(period - 1, &|_| Some(channels[0]));
                }
                sensor.read_channels(period, &[], &mut channels);
                assert_eq!(channels, [expected], "period={period}");
            }
            assert_eq!(sensor.needs_receipt(), !has_steps);
        }
    }

    #[test]
    fn later_polls_overwrite_no_alarm() {
        let (mut sensor, mut channels) = (GatewaySensor::new(Duration::from_secs(1)), [0.0]);
        let mut sender = sensor.add_inlet(0, Some(3.0));
        for value in [3.0, 7.0, 3.0, 7.0, 1.0, 3.0] {
            sender.send_reading(create_reading(value));
        }
        for expected in [3.0, 7.0, 7.0, 7.0, 1.0, 1.0, 1.0, 3.0] {
            sensor.read_channels(0, &[], &mut channels);
            assert_eq!(channels, [expected]);
            sender.send_reading(create_reading(3.0));
        }
    }
}
