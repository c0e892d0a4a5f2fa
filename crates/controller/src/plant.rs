//! The simulated physical system that closes a loop in the testbed.

/// A model of what one loop controls. It is not replicated, so it only needs to be repeatable for a seed.
pub trait Plant: Send {
    /// Advances the model by `elapsed_s` with the setpoints that the actuator `applied` or held. After a pause
    /// `elapsed_s` can be many seconds; the model must stay stable and the work bounded.
    fn advance(&mut self, elapsed_s: f64, applied: &[f32]);

    /// Writes the current readings, with sensor noise. `channels` has one entry per declared channel; the caller fills
    /// the feedback channels.
    fn sample(&mut self, channels: &mut [f32]);

    /// Starts a disturbance. `kind` is one of the event kinds registered with the plant.
    fn start_event(&mut self, _kind: &str) {}
}

/// What distinguishes one loop's plant from another's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlantSettings {
    pub loop_id: u32,
    /// The scenario's seed. A plant combines it with `loop_id`, so that the noise differs between loops.
    pub seed: u64,
    /// A factor on the sensor noise: 1 is nominal and 0 is none.
    pub noise_scale: f64,
}
