//! Assembles the workers of one scenario node: the production engine, simulated devices and the node's faults.

use crate::operator::{FirstPeriod, OperatorWorker};
use crate::unreplicated::create_unreplicated_workers;
use anyhow::Result;
use quorumloop_analysis::manifest::Setup;
use quorumloop_controller::PlantSettings;
use quorumloop_engine::{
    ActuatorDevice, Cluster, Host, Node, PublishedTimeline, Role, SensorDevice, Worker, create_actuator_workers,
    create_replica_workers, create_sensor_workers,
};
use quorumloop_faults::Injector;
use quorumloop_faults::origin::Origin;
use quorumloop_node::{CheckpointFile, SimulatedSensors};
use quorumloop_scenario::Scenario;
use quorumloop_trace::TraceFile;
use quorumloop_wire::{LoopId, Period, Time};
use std::sync::Arc;

/// Starts the scenario's events in a loop's plant, and replaces the readings that their traces supply.
struct ScenarioSensors {
    sensors: SimulatedSensors,
    loop_id: LoopId,
    scenario: Arc<Scenario>,
    first_period: FirstPeriod,
    next_event_index: usize,
    /// The traces that feed this loop's channels, in the order of their start times.
    channel_traces: Vec<(Time, Arc<TraceFile>)>,
}

impl ScenarioSensors {
    /// A trace that starts at time 0 supplies its first values during the cold start.
    fn replace_readings(&self, period: Period, channels: &mut [f32]) {
        let timing = self.scenario.timing;
        for (start_time, trace) in &self.channel_traces {
            let period_count = (self.first_period)().map_or(0, |first_period| (period - first_period).max(0));
            let elapsed = timing.get_tick(period_count) - start_time;
            if elapsed >= 0 {
                trace.write_channels(elapsed as f64 / 1e9, channels);
            }
        }
    }
}

impl SensorDevice for ScenarioSensors {
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool {
        let timing = self.scenario.timing;
        while let Some(event) = self.scenario.events.get(self.next_event_index)
            && (self.first_period)().is_some_and(|first_period| {
                // The plant next advances from the previous tick, which must be the time of a trace's first row.
                let start_period = period - Period::from(event.trace.is_some());
                timing.get_tick(start_period - first_period) >= event.at - timing.period_ns / 2
            })
        {
            self.next_event_index += 1;
            if event.loops.contains(self.loop_id) {
                match &event.trace {
                    Some(trace) if trace.has_grid() => self.sensors.plant.follow_trace(trace.clone()),
                    Some(_) => {}
                    None => self.sensors.plant.start_event(&event.kind),
                }
            }
        }
        let has_readings = self.sensors.read_channels(period, applied, channels);
        self.replace_readings(period, channels);
        has_readings
    }
}

/// Only requests latch resets. The engine itself reports the setpoints to the sensor node, where the plant is.
struct ScenarioActuator {
    scenario: Arc<Scenario>,
    first_period: FirstPeriod,
    timeline: Arc<PublishedTimeline>,
    /// True time minus the monotonic clock.
    clock_offset: Time,
}

impl ActuatorDevice for ScenarioActuator {
    fn apply_setpoints(&mut self, _period: Period, _setpoints: &[f32]) {}
    fn signal_miss(&mut self, _period: Period, _held_setpoints: &[f32]) {}

    fn is_reset_requested(&mut self, period: Period) -> bool {
        let period = period - self.scenario.timing.round_to_periods(self.timeline.get_offset() - self.clock_offset);
        (self.first_period)().is_some_and(|first_period| self.scenario.is_latch_reset(period - first_period))
    }
}

/// Returns `cluster` for one process, which has the scenario's controllers but gets each program from the operator.
pub fn create_process_cluster(
    scenario: &Scenario,
    cluster: &Arc<Cluster>,
    worker_count: usize,
) -> Result<Arc<Cluster>> {
    if scenario.commands.iter().all(|command| command.program.is_none()) {
        return Ok(cluster.clone());
    }
    let mut cluster = Cluster::clone(cluster);
    cluster.program = cluster.program.without_artifacts();
    for (&hash, controller) in &scenario.deployed_controllers {
        let controller = controller.with_isolation(scenario.isolate_steps || controller.is_isolated());
        cluster.program.add_controller(hash, &controller, worker_count)?;
    }
    Ok(cluster.into())
}

pub fn assemble_workers(
    setup: &Setup,
    node: &Node,
    origin: &Origin,
    injector: &Arc<Injector>,
    checkpoints: &CheckpointFile,
    host: &mut dyn Host,
) -> Vec<Box<dyn Worker>> {
    let (scenario, clock_offset) = (&setup.scenario, host.read_clock().get_offset());
    let (timing, origin) = (scenario.timing, origin.clone());
    let first_period: FirstPeriod =
        Arc::new(move || Some(timing.get_period(origin()? + clock_offset + timing.period_ns / 2)));
    let create_sensors = |loop_id| -> Box<dyn SensorDevice> {
        let noise_scale = scenario.get_noise_scale(loop_id);
        // The second sensor node of a pair measures with other noise.
        let seed = if scenario.is_second_node(node.get_id()) { !scenario.seed } else { scenario.seed };
        let plant = setup.registration.create_plant(&PlantSettings { loop_id, seed, noise_scale });
        let events = scenario.events.iter().filter(|event| event.loops.contains(loop_id));
        let traces = events.filter_map(|event| Some((event.at, event.trace.clone()?)));
        Box::new(ScenarioSensors {
            sensors: SimulatedSensors::new(plant, timing),
            loop_id,
            scenario: scenario.clone(),
            first_period: first_period.clone(),
            next_event_index: 0,
            channel_traces: traces.filter(|(_, trace)| trace.has_channels()).collect(),
        })
    };
    let create_actuator = |loop_id| -> Box<dyn ActuatorDevice> {
        let timeline = node.find_timeline(loop_id).expect("the node has the loop").clone();
        Box::new(ScenarioActuator {
            scenario: scenario.clone(),
            first_period: first_period.clone(),
            timeline,
            clock_offset,
        })
    };
    let mut workers =
        injector.wrap_workers(injector.with_faulty_host(host, |host| match scenario.find_device(node.get_id()) {
            Some((Role::Sensor, _)) => create_sensor_workers(node.clone(), host.read_clock(), create_sensors),
            Some(_) => create_actuator_workers(node.clone(), host.read_clock(), create_actuator),
            _ if scenario.is_unreplicated() => {
                create_unreplicated_workers(node.clone(), host.read_clock(), !scenario.commands.is_empty())
            }
            _ => create_replica_workers(node.clone(), host, |loop_id| checkpoints.find_certificate(loop_id)),
        }));
    if !scenario.commands.is_empty() {
        let operator = OperatorWorker::new(workers.remove(0), node, scenario, first_period, clock_offset, host);
        workers.insert(0, Box::new(operator));
    }
    workers
}
