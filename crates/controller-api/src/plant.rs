//! The simulated physical system that closes a loop in the testbed.

use std::fmt::Debug;
use std::sync::Arc;

/// The event kind of a trace. A plant registers it if it can follow a grid's frequency and voltage.
pub const TRACE_EVENT_KIND: &str = "trace";

/// A recorded grid frequency and voltage against time. A value is NaN where samples are missing, like the reading of a
/// failed sensor. After the end, the last values remain.
pub trait GridTrace: Debug + Send + Sync {
    /// Returns 50 or 60, or `None` if the trace does not show the nominal frequency of its grid.
    fn get_nominal_frequency_hz(&self) -> Option<f64>;

    /// Returns the time from the start of the replay to the last row.
    fn get_duration_s(&self) -> f64;

    /// Returns the frequency `time_s` after the start of the replay, if the trace has one.
    fn interpolate_frequency_hz(&self, time_s: f64) -> Option<f64>;

    /// Returns the three phase voltages `time_s` after the start of the replay, if the trace has any.
    fn interpolate_voltages_pu(&self, time_s: f64) -> Option<[f64; 3]>;
}

/// What [`Plant::follow_trace`] receives.
pub type Trace = dyn GridTrace;

/// A model of what one loop controls. It is not replicated, so it only needs to be repeatable for a seed.
pub trait Plant: Send {
    /// Advances the model by `elapsed_s` with the setpoints that the actuator `applied` or held. After a pause
    /// `elapsed_s` can be many seconds; the model must stay stable and the work bounded.
    fn advance(&mut self, elapsed_s: f64, applied: &[f32]);

    /// Writes the current readings, with sensor noise. `channels` has one entry per declared channel; the caller fills
    /// the feedback channels.
    fn sample(&mut self, channels: &mut [f32]);

    /// Takes the loop's value of each parameter that the controller declares, before the first `advance`.
    fn set_parameters(&mut self, _parameters: &[f64]) {}

    /// Starts a disturbance. `kind` is one of the event kinds registered with the plant.
    fn start_event(&mut self, _kind: &str) {}

    /// Replaces the model's frequency, voltage or both with `trace`, starting now. A plant that implements this
    /// registers [`TRACE_EVENT_KIND`].
    fn follow_trace(&mut self, _trace: Arc<Trace>) {}
}

/// What distinguishes one loop's plant from another's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlantSettings {
    /// The loop's number.
    pub loop_id: u32,
    /// The scenario's seed. A plant combines it with `loop_id`, so that the noise differs between loops.
    pub seed: u64,
    /// A factor on the sensor noise: 1 is nominal and 0 is none.
    pub noise_scale: f64,
}

impl PlantSettings {
    /// Returns a seed that differs between loops.
    pub fn compute_loop_seed(&self) -> u64 {
        self.seed ^ fastrand::Rng::with_seed(self.loop_id.into()).u64(..)
    }
}

/// The plant of a controller that has no model: every channel reads uniform noise between -1 and 1, times the noise
/// scale, whatever the setpoints are.
pub struct NoisePlant {
    generator: fastrand::Rng,
    amplitude: f32,
}

impl NoisePlant {
    /// Creates the plant of one loop. Pass this function to `Registry::register`.
    pub fn new(settings: &PlantSettings) -> Self {
        Self {
            generator: fastrand::Rng::with_seed(settings.compute_loop_seed()),
            amplitude: settings.noise_scale as f32,
        }
    }
}

impl Plant for NoisePlant {
    fn advance(&mut self, _elapsed_s: f64, _applied: &[f32]) {}

    fn sample(&mut self, channels: &mut [f32]) {
        channels.fill_with(|| self.amplitude * (2.0 * self.generator.f32() - 1.0));
    }
}
