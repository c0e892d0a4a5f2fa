//! Follows the calls to an actuator node's devices, to report their latches and the disk, and to leave them safe when the node stops.

use super::stop_marker::StopMarker;
use super::write_monitor::WriteMonitor;
use quorumloop_alarm::{AlarmKind, Alarms};
use quorumloop_engine::{ActuatorDevice, Cluster, Node};
use quorumloop_node::{LoopOutput, MirroredLoop, NodeOutputs, OutputMirror, SavedPeriods, read_system_clock};
use quorumloop_wire::{LoopId, Period, PublicKey, Time};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// A node is in a restart loop once [`RESTART_LOOP_RUN_COUNT`] processes in a row had a successor within this time of their start.
const SHORT_RUN_DURATION: std::time::Duration = std::time::Duration::from_secs(60);
const RESTART_LOOP_RUN_COUNT: u32 = 3;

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
    mirror: MirroredLoop,
}

impl DeviceState {
    fn is_provisional(&self) -> bool {
        self.provisional_setpoints.as_ref() == Some(&self.setpoints)
    }
}

/// Returns its state to [`ActuatorDevices`] when the workers drop it.
struct ObservedDevice {
    state: Option<DeviceState>,
    period_ns: Time,
    is_latched: Arc<AtomicBool>,
    released_states: Sender<DeviceState>,
}

impl ObservedDevice {
    #[inline]
    fn note_call(&mut self, period: Period, setpoints: &[f32]) -> &mut dyn ActuatorDevice {
        let state = self.state.as_mut().expect("only drop takes the state");
        state.period = Some(period);
        state.setpoints.copy_from_slice(setpoints);
        state.mirror.store_setpoints(setpoints);
        &mut *state.device
    }
}

impl ActuatorDevice for ObservedDevice {
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]) {
        self.state.iter().for_each(|state| state.mirror.store_applied_time((period + 1) * self.period_ns));
        self.note_call(period, setpoints).apply_setpoints(period, setpoints);
        if let Some(state) =
            self.state.as_mut().filter(|state| state.may_have_forgotten_trip && !state.is_provisional())
        {
            state.may_have_forgotten_trip = false;
            state.mirror.clear_forgotten_trip();
        }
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
    pub mirror: OutputMirror,
    pub period_writes: WriteMonitor,
    /// The node keeps restarting. No process counts the periods between two of them as missed.
    pub is_restart_loop: bool,
    /// By loop name, until [`Self::wrap_device`] takes them.
    initial_outputs: BTreeMap<String, (LoopOutput, MirroredLoop)>,
    /// The node's first period, for a device that has had no call.
    first_period: Period,
    latches: Vec<(LoopId, Arc<AtomicBool>)>,
    released_states: (Sender<DeviceState>, Receiver<DeviceState>),
}

/// Returns what a loop starts with. `held` is its entry in the [`StopMarker`].
fn restore_output(cluster: &Cluster, held: Option<&[f32]>, applied_until: Time) -> LoopOutput {
    let (program, declared) = (&cluster.program, cluster.program.get_default_setpoints());
    let restored = held.and_then(|held| {
        if program.get_provisional_setpoints().is_some() || held == declared {
            return Some(held.to_vec());
        }
        // A kept value that is not restored may have been a trip all the same.
        Some(program.extract_trips(held, cluster.ride_through)).filter(|trips| *trips != declared)
    });
    let may_have_forgotten_trip = program.get_conditions().has_critical_condition() && restored.is_none();
    LoopOutput { applied_until, may_have_forgotten_trip, setpoints: restored.unwrap_or(declared) }
}

impl ActuatorDevices {
    /// Also raises the saved periods of `node` to those in the previous process's [`OutputMirror`].
    pub fn new(
        node: &mut Node,
        public_key: &PublicKey,
        first_period: Period,
        data_directory: &Path,
    ) -> io::Result<Self> {
        let (cluster, mirror_path) =
            (node.cluster.clone(), OutputMirror::get_path(&node.cluster, public_key, data_directory));
        let mut previous = NodeOutputs::read_file(&mirror_path, &cluster);
        let has_periods_file = SavedPeriods::get_path(data_directory).try_exists().ok();
        if previous.has_saved_periods && has_periods_file == Some(false) {
            previous.loops.values_mut().for_each(|output| output.applied_until = 0);
        }
        previous.restore_periods(node);
        let mut stop_marker = StopMarker::take_from_directory(data_directory, &cluster.program, public_key.signing);
        stop_marker.merge_outputs(&cluster.program, cluster.ride_through, &previous);

        let names = node.get_shards().flat_map(|shard| shard.loops.clone()).map(|id| cluster.get_loop_name(id));
        let loops = names.map(|name| {
            let applied_until = previous.loops.get(&name.to_string()).map_or(0, |output| output.applied_until);
            (name.to_string(), restore_output(&cluster, stop_marker.find_setpoints(name), applied_until))
        });
        let monotonic_start_time = read_system_clock().monotonic;
        let run_duration = previous.monotonic_start_time.map(|time| monotonic_start_time.abs_diff(time));
        let was_short_run = run_duration.is_some_and(|duration| Duration::from_nanos(duration) < SHORT_RUN_DURATION);
        let short_run_count = if was_short_run { previous.short_run_count.saturating_add(1) } else { 0 };
        let outputs = NodeOutputs {
            short_run_count,
            monotonic_start_time: Some(monotonic_start_time),
            started_at: Some(stop_marker.started_at),
            has_saved_periods: has_periods_file == Some(true),
            loops: loops.collect(),
        };
        let mirror = OutputMirror::create_file(&mirror_path, &cluster, &outputs)?;
        stop_marker.start_saving_trips(&cluster.program, mirror.clone());
        let entries = outputs.loops.into_iter().zip(mirror.list_loops());
        let initial_outputs = entries.map(|((name, output), (_, entry))| (name, (output, entry))).collect();
        let (latches, released_states) = (Vec::new(), channel());
        Ok(Self {
            cluster,
            stop_marker,
            mirror,
            period_writes: WriteMonitor::default(),
            is_restart_loop: short_run_count >= RESTART_LOOP_RUN_COUNT,
            initial_outputs,
            first_period,
            latches,
            released_states,
        })
    }

    pub fn wrap_device(&mut self, loop_id: LoopId, device: Box<dyn ActuatorDevice>) -> Box<dyn ActuatorDevice> {
        let name = self.cluster.get_loop_name(loop_id).to_string();
        let (LoopOutput { setpoints, may_have_forgotten_trip, .. }, mirror) =
            self.initial_outputs.remove(&name).expect("the engine asks once for each of the node's loops");
        let provisional_setpoints = self.cluster.program.get_provisional_setpoints().map(Vec::from);
        let state = DeviceState {
            device,
            period: None,
            setpoints,
            loop_id,
            may_have_forgotten_trip,
            provisional_setpoints,
            mirror,
        };
        let is_latched = Arc::<AtomicBool>::default();
        self.latches.push((loop_id, is_latched.clone()));
        Box::new(ObservedDevice {
            state: Some(state),
            period_ns: self.cluster.settings.timing.period_ns,
            is_latched,
            released_states: self.released_states.0.clone(),
        })
    }

    pub fn update_alarms(&self, alarms: &mut Alarms) {
        let failure = self.period_writes.find_failure().or(self.stop_marker.trip_writes.find_failure());
        alarms.set_alarm(AlarmKind::CheckpointsUnsaved, failure);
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
        for DeviceState { device, period, setpoints, mirror, .. } in &mut states {
            self.cluster.program.write_final_safe_setpoints(setpoints);
            mirror.store_setpoints(setpoints);
            device.signal_miss(period.map_or(self.first_period, |period| period + 1), setpoints);
        }
        tracing::info!(loop_count = states.len(), "gave the devices their safe setpoints");
        let known = states.iter().filter(|state| !state.may_have_forgotten_trip);
        self.stop_marker
            .write_loops(known.map(|state| (self.cluster.get_loop_name(state.loop_id), &state.setpoints[..])));
        std::thread::sleep(FLUSH_DURATION);
    }
}
