//! Follows the calls to an actuator node's devices, to report their latches and to leave them safe when the node stops.

use super::stop_marker::{SharedSetpoints, StopMarker};
use crate::alarm::{AlarmKind, Alarms};
use quorumloop_engine::{ActuatorDevice, Cluster};
use quorumloop_wire::{LoopId, Period};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// The time for a device's own thread to output the safe setpoints before the process exits.
const FLUSH_DURATION: Duration = Duration::from_millis(250);

struct DeviceState {
    device: Box<dyn ActuatorDevice>,
    /// Of the last call.
    period: Option<Period>,
    setpoints: Vec<f32>,
    loop_id: LoopId,
    /// Until the first application of setpoints that are not provisional, unless the [`StopMarker`] lists the loop. The
    /// node then sends no feedback except the provisional setpoints.
    may_have_forgotten_trip: bool,
    provisional_setpoints: Option<Vec<f32>>,
}

impl DeviceState {
    fn is_provisional(&self) -> bool {
        self.provisional_setpoints.as_ref() == Some(&self.setpoints)
    }
}

/// Returns its state to [`ActuatorDevices`] when the workers drop it.
struct ObservedDevice {
    state: Option<DeviceState>,
    shared_setpoints: SharedSetpoints,
    is_latched: Arc<AtomicBool>,
    released_states: Sender<DeviceState>,
}

impl ObservedDevice {
    #[inline]
    fn note_call(&mut self, period: Period, setpoints: &[f32]) -> &mut dyn ActuatorDevice {
        let state = self.state.as_mut().expect("only drop takes the state");
        state.period = Some(period);
        state.setpoints.copy_from_slice(setpoints);
        self.shared_setpoints.iter().zip(setpoints).for_each(|(bits, value)| bits.store(value.to_bits(), Relaxed));
        &mut *state.device
    }
}

impl ActuatorDevice for ObservedDevice {
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]) {
        self.note_call(period, setpoints).apply_setpoints(period, setpoints);
        self.state
            .iter_mut()
            .for_each(|state| state.may_have_forgotten_trip = state.may_have_forgotten_trip && state.is_provisional());
    }

    fn signal_miss(&mut self, period: Period, held_setpoints: &[f32]) {
        self.note_call(period, held_setpoints).signal_miss(period, held_setpoints);
    }

    fn is_output_confirmed(&self) -> bool {
        self.state.as_ref().is_some_and(|state| {
            (!state.may_have_forgotten_trip || state.is_provisional()) && state.device.is_output_confirmed()
        })
    }

    fn get_clamped_setpoints(&self) -> Option<&[f32]> {
        self.state.as_ref()?.device.get_clamped_setpoints()
    }

    fn get_restored_setpoints(&self) -> Option<&[f32]> {
        self.state.as_ref().map(|state| &state.setpoints[..])
    }

    fn may_have_forgotten_trip(&self) -> bool {
        self.state.as_ref().is_none_or(|state| state.may_have_forgotten_trip)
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
    stop_marker: StopMarker,
    /// The node's first period, for a device that has had no call.
    first_period: Period,
    latches: Vec<(LoopId, Arc<AtomicBool>)>,
    released_states: (Sender<DeviceState>, Receiver<DeviceState>),
}

impl ActuatorDevices {
    pub fn new(cluster: &Arc<Cluster>, first_period: Period, data_directory: &Path) -> Self {
        let mut stop_marker = StopMarker::take_from_directory(data_directory, &cluster.program);
        stop_marker.start_saving_trips(&cluster.program);
        Self { cluster: cluster.clone(), stop_marker, first_period, latches: Vec::new(), released_states: channel() }
    }

    pub fn wrap_device(&mut self, loop_id: LoopId, device: Box<dyn ActuatorDevice>) -> Box<dyn ActuatorDevice> {
        let (program, name) = (&self.cluster.program, self.cluster.get_loop_name(loop_id));
        let (declared, provisional_setpoints) =
            (program.get_default_setpoints(), program.get_provisional_setpoints().map(Vec::from));
        let restored = self.stop_marker.find_setpoints(name).and_then(|held| {
            if provisional_setpoints.is_some() || held == declared {
                return Some(held.to_vec());
            }
            // A kept value that is not restored may have been a trip all the same.
            Some(program.extract_trips(held)).filter(|trips| *trips != declared)
        });
        let may_have_forgotten_trip = program.get_conditions().has_critical_condition() && restored.is_none();
        let setpoints = restored.unwrap_or(declared);
        let shared_setpoints = self.stop_marker.watch_loop(name, &setpoints);
        let state =
            DeviceState { device, period: None, setpoints, loop_id, may_have_forgotten_trip, provisional_setpoints };
        let is_latched = Arc::<AtomicBool>::default();
        self.latches.push((loop_id, is_latched.clone()));
        Box::new(ObservedDevice {
            state: Some(state),
            shared_setpoints,
            is_latched,
            released_states: self.released_states.0.clone(),
        })
    }

    pub fn update_alarms(&self, alarms: &mut Alarms) {
        for (loop_id, is_latched) in &self.latches {
            let cause = "the actuator holds the safe setpoints after latch_at_miss misses, until it is reset";
            alarms.set_loop_alarm(AlarmKind::Latched, *loop_id, is_latched.load(Relaxed).then(|| cause.into()));
        }
    }
}

impl Drop for ActuatorDevices {
    /// Nothing runs a ramp after the exit, so a ride-through policy does not apply.
    fn drop(&mut self) {
        let mut states: Vec<_> = self.released_states.1.try_iter().collect();
        for DeviceState { device, period, setpoints, .. } in &mut states {
            self.cluster.program.write_final_safe_setpoints(setpoints);
            device.signal_miss(period.map_or(self.first_period, |period| period + 1), setpoints);
        }
        tracing::info!(loop_count = states.len(), "gave the devices their safe setpoints");
        let known = states.iter().filter(|state| !state.may_have_forgotten_trip);
        self.stop_marker
            .write_loops(known.map(|state| (self.cluster.get_loop_name(state.loop_id), &state.setpoints[..])));
        std::thread::sleep(FLUSH_DURATION);
    }
}
