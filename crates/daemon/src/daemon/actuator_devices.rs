//! Follows the calls to an actuator node's devices, to report their latches, and to leave them safe when the node stops.

use super::write_monitor::WriteMonitor;
use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_engine::{ActuatorDevice, Cluster};
use quorumloop_wire::{LoopId, Period, Time};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

/// The time for a device's own thread to output the safe setpoints before the process exits.
const FLUSH_DURATION: Duration = Duration::from_millis(250);
/// The time between the last application of a node that has a partner and its final miss.
const HANDOVER_PERIOD_COUNT: Period = 4;

struct DeviceState {
    loop_id: LoopId,
    device: Box<dyn ActuatorDevice>,
    /// Of the last call.
    period: Option<Period>,
    setpoints: Vec<f32>,
}

/// Returns its state to [`ActuatorDevices`] when the workers drop it.
struct ObservedDevice {
    state: Option<DeviceState>,
    is_latched: Arc<AtomicBool>,
    released_states: Sender<DeviceState>,
}

impl ObservedDevice {
    #[inline]
    fn note_call(&mut self, period: Period, setpoints: &[f32]) -> &mut dyn ActuatorDevice {
        let state = self.state.as_mut().expect("only drop takes the state");
        state.period = Some(period);
        state.setpoints.copy_from_slice(setpoints);
        &mut *state.device
    }
}

impl ActuatorDevice for ObservedDevice {
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]) {
        self.note_call(period, setpoints).apply_setpoints(period, setpoints);
    }

    fn apply_setpoints_before(&mut self, period: Period, deadline: Time, setpoints: &[f32]) {
        self.note_call(period, setpoints).apply_setpoints_before(period, deadline, setpoints);
    }

    fn signal_miss(&mut self, period: Period, held_setpoints: &[f32]) {
        self.note_call(period, held_setpoints).signal_miss(period, held_setpoints);
    }

    fn is_output_confirmed(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.device.is_output_confirmed())
    }

    fn get_clamped_setpoints(&self) -> Option<&[f32]> {
        self.state.as_ref()?.device.get_clamped_setpoints()
    }

    /// The engine asks exactly while the loop is latched, and only a reset ends that.
    fn is_reset_requested(&mut self, period: Period) -> bool {
        let is_requested = self.state.as_mut().is_some_and(|state| state.device.is_reset_requested(period));
        self.is_latched.store(!is_requested, Relaxed);
        is_requested
    }
}

impl Drop for ObservedDevice {
    fn drop(&mut self) {
        self.state.take().into_iter().for_each(|state| _ = self.released_states.send(state));
    }
}

/// Drop it after the workers: it then gives every device its safe setpoints.
pub struct ActuatorDevices {
    cluster: Arc<Cluster>,
    pub period_writes: WriteMonitor,
    /// The first period of the newest devices, for a device that has had no call.
    first_period: Period,
    /// The site has two actuator nodes.
    has_partner: bool,
    latches: Vec<(LoopId, Arc<AtomicBool>)>,
    released_states: (Sender<DeviceState>, Receiver<DeviceState>),
    /// The devices of removed loops, with the time of their last call.
    closing_devices: Vec<(Instant, DeviceState)>,
}

impl ActuatorDevices {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        let period_writes = WriteMonitor::default();
        Self {
            cluster,
            period_writes,
            first_period: 0,
            closing_devices: Vec::new(),
            has_partner: false,
            latches: Vec::new(),
            released_states: channel(),
        }
    }

    /// Call it before wrapping the new devices of `cluster`.
    pub fn replace_cluster(&mut self, cluster: Arc<Cluster>, first_period: Period) {
        (self.cluster, self.first_period) = (cluster, first_period);
    }

    /// Nothing runs a ramp after this call, so a ride-through policy does not apply.
    fn signal_last_miss(&self, DeviceState { device, period, setpoints, .. }: &mut DeviceState) {
        if self.cluster.program.get_unknown_state_setpoints() != Some(setpoints) {
            self.cluster.program.write_final_safe_setpoints(setpoints);
        }
        device.signal_miss(period.map_or(self.first_period, |period| period + 1), setpoints);
    }

    /// Gives the devices of removed loops their safe setpoints, and later drops them. Waits for them until `deadline` at most.
    pub fn close_removed_devices(&mut self, deadline: Instant) {
        self.closing_devices.retain(|(called_at, _)| called_at.elapsed() < FLUSH_DURATION);
        while self.latches.iter().any(|&(loop_id, _)| !self.cluster.has_loop(loop_id))
            && let Ok(mut state) =
                self.released_states.1.recv_timeout(deadline.saturating_duration_since(Instant::now()))
        {
            self.signal_last_miss(&mut state);
            self.latches.retain(|&(loop_id, _)| loop_id != state.loop_id);
            self.closing_devices.push((Instant::now(), state));
        }
    }

    pub fn wrap_device(&mut self, loop_id: LoopId, device: Box<dyn ActuatorDevice>) -> Box<dyn ActuatorDevice> {
        let program = &self.cluster.program;
        let setpoints =
            program.get_unknown_state_setpoints().map_or_else(|| program.get_default_setpoints(), Vec::from);
        let shard = self.cluster.find_shard(loop_id);
        self.has_partner |= shard.is_some_and(|shard| shard.get_device(loop_id).second_actuator.is_some());
        let is_latched = Arc::<AtomicBool>::default();
        self.latches.push((loop_id, is_latched.clone()));
        Box::new(ObservedDevice {
            state: Some(DeviceState { loop_id, device, period: None, setpoints }),
            is_latched,
            released_states: self.released_states.0.clone(),
        })
    }

    pub fn update_alarms(&self, alarms: &mut Alarms) {
        alarms.set_alarm(AlarmKind::CheckpointsUnsaved, self.period_writes.find_failure());
        for (loop_id, is_latched) in &self.latches {
            let cause = "the actuator holds the safe setpoints after latch_at_miss misses, until it is reset";
            alarms.set_loop_alarm(AlarmKind::Latched, *loop_id, is_latched.load(Relaxed).then(|| cause.into()));
        }
    }
}

impl Drop for ActuatorDevices {
    fn drop(&mut self) {
        let mut states = Vec::from_iter(self.released_states.1.try_iter());
        if self.has_partner {
            // The equipment ignores the miss once the other node has applied a later period.
            let delay_ns = self.cluster.settings.timing.get_tick(HANDOVER_PERIOD_COUNT);
            std::thread::sleep(Duration::from_nanos(delay_ns as u64));
        }
        states.iter_mut().for_each(|state| self.signal_last_miss(state));
        tracing::info!(loop_count = states.len(), "gave the devices their safe setpoints");
        std::thread::sleep(FLUSH_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct TimedDevice(Sender<Instant>);

    impl ActuatorDevice for TimedDevice {
        fn apply_setpoints(&mut self, _period: Period, _setpoints: &[f32]) {}

        fn signal_miss(&mut self, _period: Period, _held_setpoints: &[f32]) {
            self.0.send(Instant::now()).unwrap();
        }
    }

    /// An earlier miss would be current, and the equipment would hold the safe setpoints until the partner's next application.
    #[test]
    fn a_stopping_node_of_a_pair_signals_its_last_miss_once_the_partner_has_applied_later_periods() {
        let mut registry = quorumloop_controller::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let text = "loop_count = 1\nperiod_us = 50000\nactuator_node_count = 2";
        let scenario = quorumloop_scenario::Scenario::parse(text, "test", &registry).unwrap();
        let cluster =
            quorumloop_testbed::simulator::Simulator::new(&scenario, &registry).unwrap().setup.cluster.clone();
        let (mut devices, (sender, miss_times)) = (ActuatorDevices::new(cluster), channel());
        drop(devices.wrap_device(0, Box::new(TimedDevice(sender))));
        let stopped_at = Instant::now();
        drop(devices);
        assert!(miss_times.try_recv().unwrap() - stopped_at >= Duration::from_millis(3 * 50));
    }
}
