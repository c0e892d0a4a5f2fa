//! Passes the engine's setpoints to each [`Writer`](crate::writer::Writer), and tells the engine whether they arrive.

use crate::function::Function;
use crate::scheduler::CycleGuard;
use quorumloop_controller::{SETPOINT_COUNT_MAX, UNLIMITED_RANGE};
use quorumloop_engine::ActuatorDevice;
use quorumloop_wire::Period;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use tokio::time::Instant;
use triple_buffer::{Input, Output, triple_buffer};

#[derive(Clone)]
pub struct Setpoints {
    pub values: Vec<f32>,
    /// `false` if the values are held after a miss.
    pub is_applied: bool,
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

pub struct GatewayActuator {
    setpoints: Input<Setpoints>,
    /// When the loop's feedback ends, as of the last period.
    feedback_deadline: Output<Option<Instant>>,
    has_applied: bool,
    functions: Vec<Function>,
    /// One per function.
    pub writable_ranges: Arc<[WritableRange]>,
    /// The latest setpoints within their limits; empty if none was beyond.
    clamped_setpoints: Vec<f32>,
    pub cycle_guard: CycleGuard,
}

impl GatewayActuator {
    /// Also returns the source of the setpoints, which start as `values`.
    pub fn new(
        functions: Vec<Function>,
        values: Vec<f32>,
        feedback_deadline: Output<Option<Instant>>,
    ) -> (Self, Output<Setpoints>) {
        let (setpoints, output) = triple_buffer(&Setpoints { values, is_applied: false, received_at: None });
        let writable_ranges = functions.iter().map(|_| WritableRange::default()).collect();
        let clamped_setpoints = Vec::with_capacity(SETPOINT_COUNT_MAX);
        (
            Self {
                setpoints,
                feedback_deadline,
                has_applied: false,
                functions,
                writable_ranges,
                clamped_setpoints,
                cycle_guard: CycleGuard::default(),
            },
            output,
        )
    }

    fn publish_setpoints(&mut self, is_applied: bool, setpoints: &[f32]) {
        let buffer = self.setpoints.input_buffer_mut();
        buffer.values.copy_from_slice(setpoints);
        (buffer.is_applied, buffer.received_at) = (is_applied, Some(Instant::now()));
        self.setpoints.publish();
        self.feedback_deadline.update();
        self.clamped_setpoints.clear();
        self.clamped_setpoints.extend(setpoints.iter().enumerate().map(|(index, &value)| {
            let functions = self.functions.iter().zip(&*self.writable_ranges);
            let functions = functions.filter(|(function, _)| function.setpoint_index == index);
            let clamped_values = functions.map(|(function, range)| range.clamp_value(function.clamp_setpoint(value)));
            // Equipment with a higher limit must still get a higher setpoint.
            clamped_values.max_by(|left, right| left.abs().total_cmp(&right.abs())).unwrap_or(value)
        }));
        if self.clamped_setpoints == setpoints {
            self.clamped_setpoints.clear();
        }
    }
}

impl ActuatorDevice for GatewayActuator {
    fn apply_setpoints(&mut self, _period: Period, setpoints: &[f32]) {
        self.has_applied = true;
        self.publish_setpoints(true, setpoints);
    }

    fn signal_miss(&mut self, _period: Period, held_setpoints: &[f32]) {
        self.publish_setpoints(false, held_setpoints);
    }

    fn get_clamped_setpoints(&self) -> Option<&[f32]> {
        (!self.clamped_setpoints.is_empty()).then_some(&self.clamped_setpoints)
    }

    /// Until the first application the setpoints are the safe ones. Replicas that start later need that feedback.
    fn is_output_confirmed(&self) -> bool {
        !self.has_applied || self.feedback_deadline.output_buffer().is_none_or(|deadline| Instant::now() < deadline)
    }
}
