//! The gateway of both nodes and the controller `droop` in virtual time. No host stall excuses a dip or a step here.

mod arming;
mod behaviors;
mod campaign;
mod commissioning;
pub mod equipment;
mod faults;
mod interruptions;
mod parameters;
mod proof_interruptions;
mod ramps;
mod records;
mod stops;

use crate::actuator::GatewayActuator;
use crate::commissioning::discovery::discover_equipment;
use crate::commissioning::monitor::ProofMonitor;
use crate::commissioning::proof::{ProofOptions, prove_loop};
use crate::commissioning::trial::ControllerTrial;
use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::loop_state::{Arming, LoopState};
use crate::poller::Poller;
use crate::records::EquipmentRecord;
use crate::scheduler::{Cycle, repeat_cycles};
use crate::sensor::GatewaySensor;
use crate::test_support::create_groups_with_period;
use crate::writer::Writer;
use anyhow::Result;
use equipment::{BATTERY_PORT, Equipment, INVERTER_PORT, STANDARD_MODELS};
use parking_lot::{Mutex, MutexGuard};
use quorumloop_configuration::Configuration;
use quorumloop_controller::StepContext;
use quorumloop_engine::{ActuatorDevice, SensorDevice};
use quorumloop_gateway::{ChannelLimits, LimitSource};
use quorumloop_wire::{Period, encode_floats};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;

const PERIOD: Duration = Duration::from_millis(20);
const POWER_KW: f32 = 500.0;
/// The controller corrects its setpoint by up to 10 kW.
const TOLERANCE_KW: f32 = 11.0;
const RUN: f32 = 1.0;
const CEASE: f32 = 2.0;
const TRIP: f32 = 3.0;

/// The example's table with further `keys`.
fn create_table(keys: &str) -> String {
    include_str!("../inverter.toml").replace("addresses =", &format!("{keys}\naddresses ="))
}

/// Gives the inverter and the battery of `table` an address each. A sum has one table, so it loses its other terms.
fn split_table(table: &str) -> String {
    let (channels, setpoints) = table.split_once("[site.sunspec.setpoints]").unwrap();
    let (mut battery, mut inverter) = ([String::new(), String::new()], [String::new(), String::new()]);
    let mut is_in_sum = false;
    for (index, text) in [channels.split_once("[site.sunspec.channels]").unwrap().1, setpoints].into_iter().enumerate()
    {
        for line in text.split_inclusive('\n') {
            is_in_sum |= line.ends_with("[\n");
            if !is_in_sum {
                *if line.contains("\"802.") { &mut battery[index] } else { &mut inverter[index] } += line;
            }
            is_in_sum &= line != "]\n";
        }
    }
    inverter[0] += "switch_status = { constant = 3 }\n";
    battery[0] += "battery_alarms = { point = \"802.Evt1\", has_any_bit = [1] }\n";
    let format_table = |(port, [channels, setpoints]): (u16, [String; 2])| {
        format!(
            "[[site.sunspec]]\naddresses = [\"127.0.0.1:{port}\"]\n[site.sunspec.channels]\n{channels}\
             [site.sunspec.setpoints]\n{setpoints}"
        )
    };
    [(INVERTER_PORT, inverter), (BATTERY_PORT, battery)].map(format_table).concat()
}

/// The cycles of one node on one table. Dropping it is a crash.
struct NodeTask {
    task: JoinHandle<()>,
    stop_sender: watch::Sender<()>,
    /// The error of the last cycle.
    alarm: Arc<Mutex<Option<String>>>,
}

impl NodeTask {
    fn start_cycles(cycle: impl Cycle, group: &EquipmentGroup, record: &EquipmentRecord) -> Self {
        let (connection, (stop_sender, stop_receiver)) = (Connection::new(group, 0, record), watch::channel(()));
        let alarm = Arc::<Mutex<Option<String>>>::default();
        let shared_alarm = alarm.clone();
        let report_result =
            move |result: anyhow::Result<()>| *shared_alarm.lock() = result.err().map(|error| format!("{error:#}"));
        let task = tokio::spawn(repeat_cycles(cycle, connection, stop_receiver, report_result));
        Self { task, stop_sender, alarm }
    }
}

impl Drop for NodeTask {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Simulation {
    configuration: Configuration,
    /// Those of the file, which a `set` does not change.
    limit_source: LimitSource,
    groups: Vec<Arc<EquipmentGroup>>,
    equipment: Arc<Mutex<Equipment>>,
    /// One for each of `groups`, once the equipment is commissioned.
    records: Vec<EquipmentRecord>,
    /// With the pollers and the writers.
    nodes: Option<(GatewaySensor, GatewayActuator, [Vec<NodeTask>; 2])>,
    loop_state: Option<Arc<Mutex<LoopState>>>,
    command: Option<[f32; 3]>,
    period: Period,
    period_duration: Duration,
    state: Vec<u8>,
    feedback: Option<Vec<f32>>,
    runtime: Runtime,
}

/// Every test checks the rules for writes.
impl Drop for Simulation {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            assert_eq!(self.get_equipment().violations, [""; 0]);
        }
    }
}

impl Simulation {
    /// The nodes do not run yet.
    fn new(table: &str, models: &[(u16, u16)]) -> Self {
        Self::with_period(table, models, PERIOD)
    }

    fn with_period(table: &str, models: &[(u16, u16)], period_duration: Duration) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let (configuration, groups) = create_groups_with_period(table, period_duration);
        let mut state = vec![0; configuration.cluster.program.get_state_size()];
        configuration.cluster.program.write_initial_state(0, &mut state);
        Self {
            feedback: Some(configuration.cluster.program.get_default_setpoints()),
            limit_source: LimitSource::new(&configuration, 0),
            configuration,
            groups: groups.into_iter().map(Arc::new).collect(),
            equipment: runtime.block_on(async { Equipment::start_server(models) }),
            records: Vec::new(),
            nodes: None,
            loop_state: None,
            command: None,
            period: 0,
            period_duration,
            state,
            runtime,
        }
    }

    /// Returns the warnings.
    fn commission_equipment(&mut self, closes_switches: bool) -> Result<Vec<String>> {
        let (mut records, mut notes) = (Vec::new(), Vec::new());
        self.get_equipment().is_arming = true;
        self.get_equipment().agreed_setpoints.clear();
        let started_at = self.runtime.block_on(async { tokio::time::Instant::now() });
        let result = self.runtime.block_on(async {
            for group in &self.groups {
                records.push(EquipmentRecord::clone(&discover_equipment(group, 0).await?.record));
            }
            let (trial, limits) =
                (ControllerTrial::new(&self.configuration, 0), ChannelLimits::new(&self.configuration, 0));
            let monitor = ProofMonitor::new(trial, limits, &self.groups, &records);
            let options = ProofOptions { closes_switches, keeps_armed: true, is_cancelled: Arc::default(), monitor };
            prove_loop(&self.groups, 0, records, options, &mut notes).await
        });
        self.period +=
            self.runtime.block_on(async { started_at.elapsed().div_duration_f64(self.period_duration) as Period });
        self.run_for(1.5);
        self.get_equipment().is_arming = false;
        self.records = result?;
        self.groups
            .iter()
            .zip(&self.records)
            .try_for_each(|(group, record)| record.check_mapping(group))
            .map(|()| notes)
    }

    /// Does what `quorumloop arm` does.
    fn arm_equipment(&mut self) -> Result<(), String> {
        let state = self.loop_state.clone().unwrap();
        self.run_period();
        let has_started =
            self.runtime.block_on(async { state.lock().start_arming() }).map_err(|error| error.to_string())?;
        assert!(has_started);
        self.get_equipment().is_arming = true;
        loop {
            self.run_period();
            if let Arming::Finished(result) = &state.lock().arming {
                self.get_equipment().is_arming = false;
                return result.clone();
            }
        }
    }

    /// Commissions the equipment, starts the nodes and arms the loop.
    #[track_caller]
    fn start_site(&mut self) {
        self.commission_equipment(false).unwrap();
        self.restart_nodes();
        self.run_for(0.5);
        self.arm_equipment().unwrap();
        let equipment = &mut *self.get_equipment();
        (equipment.powers_kw, equipment.writes) = (vec![0.0], Vec::new());
    }

    fn reach_power(&mut self) {
        self.dispatch_power(POWER_KW, RUN);
        self.wait_for_power(POWER_KW);
        self.run_for(1.0);
    }

    /// Returns once the equipment delivers [`POWER_KW`].
    fn start_at_power(table: &str) -> Self {
        let mut simulation = Self::new(table, &STANDARD_MODELS);
        simulation.start_site();
        simulation.reach_power();
        simulation
    }

    fn restart_nodes(&mut self) {
        let (_guard, program) = (self.runtime.enter(), &self.configuration.cluster.program);
        let channel_indexes = (0..program.get_description().channels.len()).collect();
        let limit_source = self.limit_source.clone();
        let mut sensor = GatewaySensor::new(self.period_duration);
        let (mut state, actuator) =
            LoopState::new("site0/0".into(), &self.groups, program, self.period_duration, limit_source.clone());
        // The data directory keeps it.
        state.latch = self.loop_state.as_ref().and_then(|former| former.lock().latch.clone());
        let (state, mut tasks) = (self.loop_state.insert(Arc::new(Mutex::new(state))), [Vec::new(), Vec::new()]);
        for (group, record) in self.groups.iter().zip(&self.records) {
            let poller = Poller::new(&mut sensor, group, record, &channel_indexes, &limit_source);
            tasks[0].push(NodeTask::start_cycles(poller, group, record));
        }
        for (index, writer) in Writer::create_writers(&self.groups, &Vec::from_iter(&self.records), state).unwrap() {
            tasks[1].push(NodeTask::start_cycles(writer, &self.groups[index], &self.records[index]));
        }
        self.nodes = Some((sensor, actuator, tasks));
    }

    /// Stops the nodes as SIGTERM does.
    fn terminate_nodes(&mut self) {
        let (setpoints, actuator) =
            (self.configuration.cluster.program.get_default_setpoints(), &mut self.nodes.as_mut().unwrap().1);
        self.runtime.block_on(async { actuator.signal_miss(self.period, &setpoints) });
        self.stop_writers();
    }

    /// Stops the nodes, with the last setpoints as the safe ones.
    fn stop_writers(&mut self) {
        let (_, _actuator, [_, mut writers]) = self.nodes.take().unwrap();
        self.runtime.block_on(async {
            writers.iter().for_each(|writer| writer.stop_sender.send_replace(()));
            for writer in &mut writers {
                (&mut writer.task).await.unwrap();
            }
        });
    }

    fn get_equipment(&self) -> MutexGuard<'_, Equipment> {
        self.equipment.lock()
    }

    fn count_writes(&self, name: &str) -> usize {
        self.get_equipment().writes.iter().filter(|(written_name, _)| written_name == name).count()
    }

    #[track_caller]
    fn assert_alarm(&self, text: &str) {
        assert!(self.get_alarm().contains(text), "{}", self.describe_state());
    }

    /// The setpoint `cooling` stands in for a power limit. Its safe value is 100%.
    fn start_with_power_limit() -> Self {
        Self::start_at_power(&create_table("").replace("\"unused\"", "{ point = \"704.WMaxLimPct\", limit = 100 }"))
    }

    /// Returns those of the actuator node as one text.
    fn get_alarm(&self) -> String {
        self.nodes.iter().flat_map(|(.., tasks)| &tasks[1]).filter_map(|task| task.alarm.lock().clone()).collect()
    }

    fn describe_state(&self) -> String {
        let conditions = self.configuration.cluster.program.get_conditions();
        let mut texts =
            Vec::from_iter(conditions.list_conditions(conditions.read_mask(&self.state)).map(ToString::to_string));
        texts.extend(
            self.nodes.iter().flat_map(|(.., tasks)| tasks).flatten().filter_map(|task| task.alarm.lock().clone()),
        );
        format!("{} kW, {texts:?}", self.get_equipment().get_power_kw())
    }

    fn dispatch_power(&mut self, power_kw: f32, mode: f32) {
        self.command = Some([power_kw, 0.0, mode]);
    }

    fn run_period(&mut self) {
        self.runtime.block_on(async { sleep(self.period_duration).await });
        self.period += 1;
        let (_guard, program, period) = (self.runtime.enter(), &self.configuration.cluster.program, self.period);
        self.equipment.lock().advance_time();
        let Some((sensor, actuator, _)) = &mut self.nodes else { return };
        let description = program.get_description();
        let mut readings = vec![f32::NAN; description.channels.len()];
        sensor.read_channels(period, &[], &mut readings);
        for (reading, channel) in readings.iter_mut().zip(&description.channels) {
            if let Some((index, feedback)) = channel.feedback_setpoint.zip(self.feedback.as_ref()) {
                *reading = feedback[index];
            }
        }
        let mut frames = vec![Vec::new(); description.sources.len()];
        for (frame, source) in frames.iter_mut().zip(&description.sources) {
            source.channel_indexes.iter().for_each(|&index| encode_floats(&[readings[index]], frame));
        }
        let (frames, mut setpoints) =
            (Vec::from_iter(frames.iter().map(Vec::as_slice)), program.get_default_setpoints());
        let period_ns = self.period_duration.as_nanos() as i64;
        let context = StepContext { loop_id: 0, period, previous_period: period - 1, period_ns, is_state_lost: false };
        let command = self.command.as_ref().map(|values| &values[..]);
        program.execute_step_with_command(&context, &frames, command, &mut self.state, &mut setpoints).unwrap();
        actuator.apply_setpoints(period, &setpoints);
        let find_agreed_value = |name: &str| {
            let mut functions = self.groups.iter().flat_map(|group| group.list_functions());
            let function = functions.find(|function| function.point.name == name);
            function.map_or(0.0, |function| setpoints[function.setpoint_index] * function.base.signum() as f32)
        };
        self.equipment.lock().record_agreed_setpoints(["WSet", "WMaxLimPct"].map(find_agreed_value));
        self.feedback =
            actuator.is_output_confirmed().then(|| actuator.get_clamped_setpoints().unwrap_or(&setpoints).to_vec());
    }

    /// Only the gateway and the equipment run.
    fn pause_engine(&mut self, duration_s: f64) {
        self.runtime.block_on(async { sleep(Duration::from_secs_f64(duration_s)).await });
        self.period += (duration_s / self.period_duration.as_secs_f64()).round() as Period;
    }

    fn run_for(&mut self, duration_s: f64) {
        (0..(duration_s / self.period_duration.as_secs_f64()).round() as usize).for_each(|_| self.run_period());
    }

    /// Panics unless `is_met` within `timeout_s`.
    #[track_caller]
    fn wait_until(&mut self, timeout_s: f64, is_met: impl Fn(&Equipment) -> bool) {
        let last_period = self.period + (timeout_s / self.period_duration.as_secs_f64()) as Period;
        while !is_met(&self.get_equipment()) {
            assert!(self.period < last_period, "not met within {timeout_s} s: {}", self.describe_state());
            self.run_period();
        }
    }

    #[track_caller]
    fn wait_for_integer(&mut self, timeout_s: f64, name: &str, integer: i128) {
        self.wait_until(timeout_s, |equipment| equipment.get_integer(name) == integer);
    }

    #[track_caller]
    fn wait_for_power(&mut self, power_kw: f32) {
        self.wait_until(30.0, |equipment| (equipment.get_power_kw() - power_kw).abs() <= TOLERANCE_KW);
    }

    /// Returns the powers since the previous call, beginning with the last one of that call.
    fn take_powers_kw(&self) -> Vec<f32> {
        let mut equipment = self.get_equipment();
        let power_kw = equipment.get_power_kw();
        std::mem::replace(&mut equipment.powers_kw, vec![power_kw])
    }

    /// Returns the largest rise in [`Self::take_powers_kw`].
    fn take_step_max_kw(&self) -> f32 {
        self.take_powers_kw().windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f32::max)
    }
}
