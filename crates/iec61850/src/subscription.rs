//! One stream of one loop: from its frames to the readings that a worker takes without waiting.

use crate::configuration::{Input, InputPoint};
use crate::subscriber::{Fault, Subscriber};
use crate::tables::Publisher;
use anyhow::{Context, Result};
use iec61850_rs::proto::ethernet::Frame;
use quorumloop_gateway::{ChannelMapping, EventReceiver, EventSender, LimitSource, create_event_queue};
use quorumloop_wire::{Period, Time};
use std::collections::BTreeSet;
use std::sync::Arc;
use triple_buffer::triple_buffer;

#[derive(Clone)]
struct Readings {
    /// NaN is invalid.
    values: Vec<f32>,
    /// Monotonic.
    expires_at: Time,
}

struct ChannelOutput {
    /// In the input's channels.
    mapping_index: usize,
    /// `None` for a continuous channel.
    events: Option<EventSender>,
    /// Of the last reading that had all its terms.
    complete_terms: Option<Vec<f64>>,
}

/// The receiving thread's end.
pub struct Subscription {
    pub input: Arc<Input>,
    pub limit_source: LimitSource,
    loop_index: usize,
    subscriber: Box<dyn Subscriber>,
    outputs: Vec<ChannelOutput>,
    readings: triple_buffer::Input<Readings>,
    /// The first one since [`Self::take_fault`], with the index of its channel's mapping.
    fault: Option<(usize, Fault)>,
    terms: Vec<Option<f64>>,
}

/// The worker's end.
pub struct Inlet {
    readings: triple_buffer::Output<Readings>,
    /// Each channel's index.
    channels: Vec<(usize, Option<EventReceiver>)>,
}

impl Subscription {
    /// Returns `None` if `input` has none of the node's `channel_indexes`.
    pub fn new(input: &Arc<Input>, loop_index: usize, channel_indexes: &BTreeSet<usize>) -> Option<(Self, Inlet)> {
        let mappings = input.channels.iter().enumerate();
        let ends = mappings.filter(|(_, mapping)| channel_indexes.contains(&mapping.channel_index)).map(
            |(mapping_index, mapping)| {
                let (events, receiver) =
                    mapping.is_discrete().then(|| create_event_queue(mapping.typical_reading)).unzip();
                (ChannelOutput { mapping_index, events, complete_terms: None }, (mapping.channel_index, receiver))
            },
        );
        let (outputs, channels): (Vec<_>, Vec<_>) = ends.unzip();
        let (readings, output) =
            triple_buffer(&Readings { values: vec![f32::NAN; outputs.len()], expires_at: Time::MIN });
        let (input, subscriber) = (input.clone(), input.create_subscriber(loop_index));
        let limit_source = input.limit_sources[loop_index].clone();
        let mut subscription =
            Self { input, limit_source, loop_index, subscriber, outputs, readings, fault: None, terms: Vec::new() };
        subscription.update_limits();
        (!channels.is_empty()).then_some((subscription, Inlet { readings: output, channels }))
    }

    /// Follows an `apply` of the loop's parameters.
    pub fn update_limits(&mut self) {
        self.subscriber.set_limits(&self.limit_source.get_limits());
    }

    pub fn get_publisher(&self) -> &Publisher {
        &self.input.publishers[self.loop_index]
    }

    /// The EtherType, the source address and the APPID.
    pub fn get_key(&self) -> StreamKey {
        (self.input.get_ethertype(), self.get_publisher().source.0, self.get_publisher().app_id)
    }

    /// Takes a frame whose [`get_stream_key`] is [`Self::get_key`].
    pub fn receive_frame(&mut self, frame: &Frame, arrived_at: Time, now: Time) {
        if !self.subscriber.receive_frame(frame, arrived_at, now) {
            return;
        }
        let (values, readings) = (self.subscriber.get_values(), self.readings.input_buffer_mut());
        for (output, reading) in self.outputs.iter_mut().zip(&mut readings.values) {
            let mapping = &self.input.channels[output.mapping_index];
            if let Some(events) = output.events.as_mut().filter(|_| !values.unsequenced_values.is_empty()) {
                let read_point = |point: &InputPoint| values.unsequenced_values[point.index];
                let terms = Vec::from_iter(mapping.decode_terms(read_point).map(Result::ok));
                let value = mapping.decode_value(read_point).ok();
                let value = value.or_else(|| mapping.complete_sum(&terms, output.complete_terms.as_deref()));
                value.into_iter().for_each(|value| events.send_alarm(value));
            }
            let read_point = |point: &InputPoint| values.get_value(point.index, arrived_at);
            let fault = mapping.list_points().find_map(|point| read_point(point).err());
            self.fault = self.fault.or(fault.map(|fault| (output.mapping_index, fault)));
            self.terms.clear();
            self.terms.extend(mapping.decode_terms(read_point).map(Result::ok));
            let value = if fault.is_none() {
                let terms = output.complete_terms.get_or_insert_default();
                terms.clear();
                terms.extend(self.terms.iter().flatten());
                Some(terms.iter().sum::<f64>() as f32)
            } else {
                mapping.complete_sum(&self.terms, output.complete_terms.as_deref())
            };
            if let Some((events, value)) = output.events.as_mut().zip(value) {
                events.send_value(value);
            }
            *reading = value.unwrap_or(f32::NAN);
        }
        readings.expires_at = values.expires_at;
        self.readings.publish();
    }

    /// Without a link, a change can have been lost. The second sensor node's readings then count, if there is one.
    pub fn expire_readings(&mut self) {
        self.readings.input_buffer_mut().expires_at = Time::MIN;
        self.readings.publish();
    }

    /// Returns each channel with its reading.
    pub fn list_readings(&self, now: Time) -> impl Iterator<Item = (&ChannelMapping<InputPoint>, Result<f32, Fault>)> {
        let values = self.subscriber.get_values();
        self.outputs.iter().map(move |output| {
            let mapping = &self.input.channels[output.mapping_index];
            // A constant expires with its table's stream.
            let reading = mapping.decode_value(|point| values.get_value(point.index, now));
            (mapping, values.check_expiry(now).and(reading))
        })
    }

    /// Fails if a channel has been invalid in a frame since the last call.
    pub fn take_fault(&mut self) -> Result<()> {
        let Some((mapping_index, fault)) = self.fault.take() else { return Ok(()) };
        Err(fault).with_context(|| format!("channel {}", self.input.channels[mapping_index].name))
    }

    /// Fails if a channel is invalid or implausible at `now`.
    pub fn check_readings(&self, now: Time) -> Result<()> {
        self.subscriber.get_values().check_expiry(now)?;
        let limits = self.limit_source.get_limits();
        self.list_readings(now).try_for_each(|(mapping, reading)| {
            let result =
                reading.map_err(Into::into).and_then(|value| limits.check_plausibility(mapping.channel_index, value));
            result.with_context(|| format!("channel {}", mapping.name))
        })
    }
}

pub type StreamKey = (u16, [u8; 6], u16);

pub fn get_stream_key(frame: &Frame) -> StreamKey {
    (frame.ethertype, frame.src.0, frame.appid)
}

impl Inlet {
    pub fn needs_receipt(&self) -> bool {
        self.channels.iter().filter_map(|(_, events)| events.as_ref()).any(EventReceiver::needs_receipt)
    }

    pub fn store_receipt(&mut self, period: Period, find_reading: &dyn Fn(usize) -> Option<f32>) {
        for (channel_index, events) in &mut self.channels {
            if let Some(events) = events
                && let Some(value) = find_reading(*channel_index)
            {
                events.store_receipt(period, value);
            }
        }
    }

    /// Call it once per period. It writes only its own channels.
    pub fn write_readings(&mut self, period: Period, now: Time, channels: &mut [f32]) {
        // An event is sent before its reading, so this order cannot pass on a reading ahead of an earlier event.
        let readings = self.readings.read();
        for ((channel_index, events), &value) in self.channels.iter_mut().zip(&readings.values) {
            let value = if now < readings.expires_at { value } else { f32::NAN };
            channels[*channel_index] = events.as_mut().and_then(|events| events.take_event(period)).unwrap_or(value);
        }
    }
}
