//! Passes the engine's setpoints to each [`Writer`](crate::writer::Writer), and tells the engine whether they arrive.

use crate::setpoints::{SetpointMapping, Target};
use quorumloop_controller::{SETPOINT_COUNT_MAX, UNLIMITED_RANGE};
use quorumloop_engine::ActuatorDevice;
use quorumloop_wire::Period;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use tokio::time::Instant;
use triple_buffer::{Input, Output, triple_buffer};

#[derive(Clone)]
pub struct Setpoints {
    pub values: Vec<f32>,
    /// `None` if the values are held after a miss.
    pub applied_period: Option<Period>,
    /// `None` before the engine's first call.
    pub received_at: Option<Instant>,
}

/// The values that a writer currently passes to one function of the equipment.
pub struct WritableRange([AtomicU32; 2]);

impl Default for WritableRange {
    fn default() -> Self {
        Self([UNLIMITED_RANGE.start(), UNLIMITED_RANGE.end()].map(|bound| bound.to_bits().into()))
    }
}

impl WritableRange {
    pub fn store_range(&self, range: &RangeInclusive<f32>) {
        self.0.iter().zip([range.start(), range.end()]).for_each(|(bits, bound)| bits.store(bound.to_bits(), Relaxed));
    }

    fn clamp_value(&self, value: f32) -> f32 {
        let [lower, upper] = self.0.each_ref().map(|bits| f32::from_bits(bits.load(Relaxed)));
        value.max(lower).min(upper)
    }
}

struct Outlet {
    setpoints: Input<Setpoints>,
    is_confirmed: Arc<AtomicBool>,
}

#[derive(Default)]
pub struct GatewayActuator {
    /// One per piece of the loop's equipment.
    outlets: Vec<Outlet>,
    has_applied: bool,
    mappings: Vec<SetpointMapping>,
    /// One per mapping.
    pub writable_ranges: Arc<[WritableRange]>,
    /// The latest setpoints within their limits; empty if none was beyond.
    clamped_setpoints: Vec<f32>,
}

impl GatewayActuator {
    pub fn new(mappings: Vec<SetpointMapping>) -> Self {
        let writable_ranges = mappings.iter().map(|_| WritableRange::default()).collect();
        Self { mappings, writable_ranges, clamped_setpoints: Vec::with_capacity(SETPOINT_COUNT_MAX), ..Self::default() }
    }

    /// Returns the source of the setpoints, and the flag that enables the loop's feedback.
    pub fn add_outlet(&mut self, values: Vec<f32>) -> (Output<Setpoints>, Arc<AtomicBool>) {
        let (input, output) = triple_buffer(&Setpoints { values, applied_period: None, received_at: None });
        let is_confirmed = Arc::<AtomicBool>::default();
        self.outlets.push(Outlet { setpoints: input, is_confirmed: is_confirmed.clone() });
        (output, is_confirmed)
    }

    fn publish_setpoints(&mut self, applied_period: Option<Period>, setpoints: &[f32]) {
        for outlet in &mut self.outlets {
            let buffer = outlet.setpoints.input_buffer_mut();
            buffer.values.copy_from_slice(setpoints);
            (buffer.applied_period, buffer.received_at) = (applied_period, Some(Instant::now()));
            outlet.setpoints.publish();
        }
        self.clamped_setpoints.clear();
        self.clamped_setpoints.extend(setpoints.iter().enumerate().map(|(index, &value)| {
            let mappings = self.mappings.iter().zip(&*self.writable_ranges);
            let clamped_values = mappings.filter_map(|(mapping, range)| match &mapping.target {
                Target::Function(function) if mapping.setpoint_index == index => {
                    Some(range.clamp_value(function.clamp_setpoint(value)))
                }
                _ => None,
            });
            // Equipment with a higher limit must still get a higher setpoint.
            clamped_values.max_by(|left, right| left.abs().total_cmp(&right.abs())).unwrap_or(value)
        }));
        if self.clamped_setpoints == setpoints {
            self.clamped_setpoints.clear();
        }
    }
}

impl ActuatorDevice for GatewayActuator {
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]) {
        self.has_applied = true;
        self.publish_setpoints(Some(period), setpoints);
    }

    fn signal_miss(&mut self, _period: Period, held_setpoints: &[f32]) {
        self.publish_setpoints(None, held_setpoints);
    }

    fn get_clamped_setpoints(&self) -> Option<&[f32]> {
        (!self.clamped_setpoints.is_empty()).then_some(&self.clamped_setpoints)
    }

    /// Until the first application the setpoints are the safe ones. Replicas that start later need that feedback.
    fn is_output_confirmed(&self) -> bool {
        !self.has_applied || self.outlets.iter().all(|outlet| outlet.is_confirmed.load(Relaxed))
    }
}
