//! Devices that close a loop through its controller's simulated plant.

use quorumloop_controller::Plant;
use quorumloop_engine::{ActuatorDevice, SensorDevice, Timing};
use quorumloop_wire::Period;

/// A loop's plant, driven by the setpoints that the actuator reports.
pub struct SimulatedSensors {
    pub plant: Box<dyn Plant>,
    timing: Timing,
    last_period: Option<Period>,
}

impl SimulatedSensors {
    pub fn new(plant: Box<dyn Plant>, timing: Timing) -> Self {
        Self { plant, timing, last_period: None }
    }
}

impl SensorDevice for SimulatedSensors {
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool {
        let period_count = self.last_period.replace(period).map_or(1, |last| (period - last).max(1));
        self.plant.advance(self.timing.get_tick(period_count) as f64 / 1e9, applied);
        self.plant.sample(channels);
        true
    }
}

/// The engine itself reports what was applied or held to the sensor node, where the plant is.
pub struct SimulatedActuator;

impl ActuatorDevice for SimulatedActuator {
    fn apply_setpoints(&mut self, _period: Period, _setpoints: &[f32]) {}
    fn signal_miss(&mut self, _period: Period, _held_setpoints: &[f32]) {}
}
