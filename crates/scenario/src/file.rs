//! Parses and validates a scenario file. Every error names the key and its value.

use crate::changes::{ChangeTable, REPLICA_NODE_COUNT_MAX};
use crate::commands::{CommandTable, ScheduleTable, TripTable};
use crate::events::EventTable;
use crate::faults::{FaultTable, end_faults_at_restarts};
use crate::random_faults::RandomFaultsTable;
use crate::ranges::{Checked, DURATION_MS_MAX, check_optional, check_range, convert_duration, convert_time};
use crate::scheduled_command::order_commands;
use crate::switches::{SwitchKind, SwitchTable};
use crate::*;
use quorumloop_controller::commands::Action;
use quorumloop_controller::{ParameterValues, ProfileBuilder, Registry, RideThroughSettings};
use quorumloop_engine::{DEFAULT_SHARD_SIZE, SHARD_SIZE_MAX};
use quorumloop_files::cluster_keys::{
    DEFAULT_CONTROLLER, RIDE_THROUGH_PAIR_ERROR, check_period, convert_candidate_limit, convert_step_timeout,
};
use quorumloop_files::toml_file::{parse_toml, read_text};
use std::collections::BTreeMap;
use std::path::Path;

const LOOP_COUNT_MAX: usize = 100_000;
/// Larger shards take less CPU time, but their stages overlap less; see `journal/shard-core.md`.
const LARGE_SHARD_SIZE: usize = 100;
/// Each takes about 5 MiB and 30 file descriptors.
const DEVICE_COUNT_MAX: usize = 500;
/// For the default sensor delay, a further device counts as this many loops, because of its system calls.
const DEVICE_WEIGHT: usize = 4;
/// One sensor node with this many loops also needs the time that the default sensor delay leaves to the step.
const SATURATING_LOOP_COUNT: usize = 1000;
/// 10 years.
const RECORDED_DURATION_MS_MAX: f64 = 3653.0 * 24.0 * 3600e3;

#[derive(Debug, thiserror::Error)]
#[error("{origin}: {reason}")]
pub struct ScenarioError {
    origin: String,
    reason: String,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ScenarioTable {
    seed: u64,
    duration_ms: f64,
    loop_count: usize,
    period_us: f64,
    delay_bound_us: f64,
    sensor_delay_us: Option<f64>,
    controller: Option<String>,
    controller_library: Option<PathBuf>,
    parameters: ParameterValues,
    loop_parameters: BTreeMap<String, ParameterValues>,
    execution: Execution,
    candidate_limit: Option<usize>,
    early_votes: bool,
    /// Has no effect. Stored scenarios contain it.
    #[serde(rename = "short_votes")]
    _short_votes: bool,
    step_timeout_us: Option<i64>,
    isolate_steps: bool,
    receive_offload: bool,
    cost_model: CostModel,
    host_slowdown: f64,
    replica_node_count: usize,
    device_count: usize,
    network_count: usize,
    sensor_node_count: usize,
    actuator_node_count: usize,
    worker_count: Option<usize>,
    sensor_worker_count: Option<usize>,
    actuator_worker_count: Option<usize>,
    shard_count: Option<usize>,
    shard_size: Option<usize>,
    polling: Option<Polling>,
    recording_budget_mib: u64,
    ride_through: Option<RideThroughSettings>,
    latch_resets_ms: Vec<f64>,
    command: Vec<CommandTable>,
    schedule: Vec<ScheduleTable>,
    set: Vec<SwitchTable>,
    deploy: Vec<SwitchTable>,
    rollback: Vec<SwitchTable>,
    trip: Vec<TripTable>,
    reset: Vec<TripTable>,
    change: Vec<ChangeTable>,
    load: Vec<LoadTable>,
    event: Vec<EventTable>,
    fault: Vec<FaultTable>,
    random_faults: Option<RandomFaultsTable>,
}

impl Default for ScenarioTable {
    fn default() -> Self {
        Self {
            seed: 1,
            duration_ms: 10_000.0,
            loop_count: 200,
            period_us: 2000.0,
            delay_bound_us: 200.0,
            sensor_delay_us: None,
            controller: None,
            controller_library: None,
            parameters: ParameterValues::new(),
            loop_parameters: BTreeMap::new(),
            execution: Execution::Eager,
            candidate_limit: None,
            early_votes: false,
            _short_votes: false,
            step_timeout_us: None,
            isolate_steps: false,
            receive_offload: true,
            cost_model: CostModel::Measured,
            host_slowdown: 1.0,
            replica_node_count: 4,
            device_count: 1,
            network_count: 1,
            sensor_node_count: 1,
            actuator_node_count: 1,
            worker_count: None,
            sensor_worker_count: None,
            actuator_worker_count: None,
            shard_count: None,
            shard_size: None,
            polling: None,
            recording_budget_mib: 4096,
            ride_through: None,
            latch_resets_ms: Vec::new(),
            command: Vec::new(),
            schedule: Vec::new(),
            set: Vec::new(),
            deploy: Vec::new(),
            rollback: Vec::new(),
            trip: Vec::new(),
            reset: Vec::new(),
            change: Vec::new(),
            load: Vec::new(),
            event: Vec::new(),
            fault: Vec::new(),
            random_faults: None,
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Execution {
    Eager,
    Sequential,
    Unreplicated,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LoadTable {
    at_ms: Option<f64>,
    duration_ms: Option<f64>,
    loops: Option<Vec<LoopId>>,
    extra_step_us: Option<f64>,
    noise_scale: Option<f64>,
}

/// Validates each table of an array, and names the one that fails.
fn convert_tables<T, U>(name: &str, tables: Vec<T>, convert: impl Fn(T) -> Checked<U>) -> Checked<Vec<U>> {
    let locate = |(index, table)| convert(table).map_err(|reason| format!("[[{name}]] number {}: {reason}", index + 1));
    tables.into_iter().enumerate().map(locate).collect()
}

/// Whether a scenario may open the files that it names.
#[derive(Clone, Copy)]
enum Access<'a> {
    Files(&'a Registry),
    /// The text comes from a recording that was made with this controller.
    Recorded(&'a Registration),
}

impl Scenario {
    pub fn read_file(path: &Path, registry: &Registry) -> Result<Self, ScenarioError> {
        let origin = path.display().to_string();
        let text =
            read_text(path).map_err(|error| ScenarioError { origin: origin.clone(), reason: error.to_string() })?;
        Self::parse_in_directory(&text, &origin, Path::new(".").join(path).parent().unwrap_or(path), registry)
    }

    /// `origin` names the text in errors. Paths in `text` are relative to the working directory.
    pub fn parse(text: &str, origin: &str, registry: &Registry) -> Result<Self, ScenarioError> {
        Self::parse_in_directory(text, origin, Path::new("."), registry)
    }

    /// Paths in `text` are relative to `directory`.
    pub fn parse_in_directory(
        text: &str,
        origin: &str,
        directory: &Path,
        registry: &Registry,
    ) -> Result<Self, ScenarioError> {
        Self::parse_with_access(text, origin, directory, Access::Files(registry))
    }

    /// Parses text that anyone may have written, so it loads no library and reads no trace.
    pub fn parse_recorded(text: &str, registration: &Registration) -> Result<Self, ScenarioError> {
        Self::parse_with_access(text, "the recorded scenario", Path::new("."), Access::Recorded(registration))
    }

    fn parse_with_access(text: &str, origin: &str, directory: &Path, access: Access) -> Result<Self, ScenarioError> {
        let table = parse_toml(text);
        let scenario = table.and_then(|table| Self::convert_table(table, text, directory, access));
        scenario.map_err(|reason| ScenarioError { origin: origin.into(), reason })
    }

    fn convert_table(table: ScenarioTable, text: &str, directory: &Path, access: Access) -> Checked<Self> {
        let timing = table.convert_timing()?;
        let mode = match table.execution {
            Execution::Eager => ExecutionMode::Eager,
            Execution::Sequential | Execution::Unreplicated => ExecutionMode::Sequential,
        };
        let replica_node_count =
            check_range("replica_node_count", table.replica_node_count, 4..=REPLICA_NODE_COUNT_MAX)?;
        let replica_node_count =
            if matches!(table.execution, Execution::Unreplicated) { 1 } else { replica_node_count };
        let directory = directory.canonicalize().unwrap_or_else(|_| directory.into());
        let registration = match access {
            Access::Files(registry) => select_controller(
                table.controller.as_deref(),
                table.controller_library.as_deref(),
                &directory,
                registry,
            )?,
            Access::Recorded(registration) => registration.clone(),
        };
        // Repeated and random faults take memory in proportion to the duration. A deployment's recording has none.
        let is_long_allowed =
            matches!(access, Access::Recorded(_)) && table.fault.is_empty() && table.random_faults.is_none();
        let duration_ms_max = if is_long_allowed { RECORDED_DURATION_MS_MAX } else { DURATION_MS_MAX };
        let mut scenario = Self {
            text: text.into(),
            directory,
            seed: table.seed,
            duration: convert_time("duration_ms", table.duration_ms, table.period_us / 1e3..=duration_ms_max)?,
            loop_count: check_range("loop_count", table.loop_count, 1..=LOOP_COUNT_MAX)?,
            timing,
            controller: registration.program.get_description().name.clone(),
            registration,
            mode,
            candidate_limit: convert_candidate_limit(table.candidate_limit).map_err(|error| error.to_string())?,
            early_votes: table.early_votes,
            step_timeout: convert_step_timeout(table.step_timeout_us).map_err(|error| error.to_string())?,
            isolate_steps: table.isolate_steps,
            receive_offload: table.receive_offload,
            cost_model: table.cost_model,
            host_slowdown: check_range("host_slowdown", table.host_slowdown, 0.1..=100.0)?,
            replica_node_count,
            initial_replica_node_count: replica_node_count,
            device_count: check_range("device_count", table.device_count, 1..=table.loop_count.min(DEVICE_COUNT_MAX))?,
            network_count: check_range("network_count", table.network_count, 1..=quorumloop_engine::NETWORK_COUNT_MAX)?,
            sensor_node_count: check_range("sensor_node_count", table.sensor_node_count, 1..=2)?,
            actuator_node_count: check_range("actuator_node_count", table.actuator_node_count, 1..=2)?,
            worker_count: check_optional("worker_count", table.worker_count, 1..=64)?,
            sensor_worker_count: check_optional("sensor_worker_count", table.sensor_worker_count, 1..=64)?,
            actuator_worker_count: check_optional("actuator_worker_count", table.actuator_worker_count, 1..=64)?,
            shard_count: check_optional("shard_count", table.shard_count, 1..=1024)?,
            shard_size: check_range("shard_size", table.get_shard_size(), 1..=SHARD_SIZE_MAX)?,
            has_default_shard_size: table.shard_size.is_none(),
            has_default_sensor_delay: table.sensor_delay_us.is_none(),
            polling: table.polling,
            recording_budget_mib: check_range("recording_budget_mib", table.recording_budget_mib, 0..=1 << 30)?,
            ride_through: None,
            latch_resets: Vec::new(),
            commands: Vec::new(),
            deployed_controllers: BTreeMap::new(),
            initial_counts: (table.loop_count, table.device_count),
            changes: Vec::new(),
            loads: Vec::new(),
            events: Vec::new(),
            faults: Vec::new(),
            has_random_faults: table.random_faults.is_some(),
        };
        scenario.convert_changes(table.change, [LOOP_COUNT_MAX, DEVICE_COUNT_MAX])?;
        scenario.loads = convert_tables("load", table.load, |load| scenario.convert_load(load))?;
        let reads_traces = matches!(access, Access::Files(_));
        scenario.events = convert_tables("event", table.event, |event| scenario.convert_event(event, reads_traces))?;
        if let (Access::Files(registry), None) = (access, &table.controller_library) {
            scenario.select_grid_profile(registry)?;
        }
        let mut builder = ProfileBuilder::new(&scenario.registration.program, timing.period_ns);
        let loop_names = Vec::from_iter((0..scenario.loop_count).map(|index| index.to_string()));
        match builder.add_site(
            &table.parameters,
            &table.loop_parameters,
            loop_names.iter().map(String::as_str).zip((0..).map(Some)),
        ) {
            Ok(()) => scenario.registration.program = builder.build_program(),
            // Only a controller that has changed since the recording refuses them, and that one executes no step.
            Err(_) if matches!(access, Access::Recorded(_)) => {}
            Err(error) => return Err(error.to_string()),
        }
        let description = scenario.registration.program.get_description();
        if scenario.actuator_node_count > 1 && table.ride_through.is_some() {
            return Err(format!("actuator_node_count = 2: {RIDE_THROUGH_PAIR_ERROR}"));
        }
        if scenario.is_unreplicated() && scenario.has_second_nodes() {
            return Err("execution = \"unreplicated\" needs sensor_node_count = 1 and actuator_node_count = 1".into());
        }
        let ride_through = table.ride_through.map(|settings| RideThrough::new(&settings, description));
        scenario.ride_through = ride_through.transpose().map_err(|error| error.to_string())?;
        let convert_reset = |at_ms| convert_time("latch_resets_ms", at_ms, 0.0..=table.duration_ms);
        scenario.latch_resets = table.latch_resets_ms.into_iter().map(convert_reset).collect::<Checked<_>>()?;
        let is_recorded = matches!(access, Access::Recorded(_));
        let (directory, registry) =
            (scenario.directory.clone(), if let Access::Files(it) = access { Some(it) } else { None });
        let load_controller = registry.map(|registry| {
            move |name: Option<&str>, path: Option<&Path>| select_controller(name, path, &directory, registry)
        });
        let switches =
            [(SwitchKind::Set, table.set), (SwitchKind::Deploy, table.deploy), (SwitchKind::Rollback, table.rollback)];
        // At one time, a reset comes first and a trip last.
        scenario.commands = [
            convert_tables("reset", table.reset, |reset| scenario.convert_action(reset, Action::Reset))?,
            scenario.convert_switches(switches, load_controller.as_ref().map(|it| it as _))?,
            convert_tables("schedule", table.schedule, |schedule| scenario.convert_schedule(schedule, is_recorded))?,
            convert_tables("command", table.command, |command| scenario.convert_command(command, is_recorded))?,
            convert_tables("trip", table.trip, |trip| scenario.convert_action(trip, Action::Trip))?,
        ]
        .concat();
        order_commands(&mut scenario.commands);
        scenario.events.sort_by_key(|event| event.at);
        scenario.faults = convert_tables("fault", table.fault, |fault| scenario.convert_fault(fault))?.concat();
        if let Some(table) = table.random_faults {
            let faults = scenario.draw_random_faults(table).map_err(|reason| format!("[random_faults]: {reason}"))?;
            scenario.faults.extend(faults);
        }
        scenario.faults.sort_by_key(|fault| fault.interval.start);
        crate::networks::add_implied_faults(&mut scenario.faults)?;
        end_faults_at_restarts(&mut scenario.faults);
        Ok(scenario)
    }

    pub(crate) fn convert_start(&self, at_ms: f64) -> Checked<Time> {
        convert_time("at_ms", at_ms, 0.0..=self.duration as f64 / 1e6)
    }

    pub(crate) fn convert_loops(&self, mut loops: Option<Vec<LoopId>>) -> Checked<Loops> {
        if let Some(loops) = &mut loops {
            loops.sort_unstable();
            check_optional("loops", loops.last().copied(), 0..=self.loop_count as LoopId - 1)?;
        }
        Ok(Loops(loops))
    }

    fn convert_load(&self, table: LoadTable) -> Checked<Load> {
        if table.noise_scale.is_some() && table.at_ms.or(table.duration_ms).is_some() {
            return Err("noise_scale applies to the whole run, so it cannot have at_ms or duration_ms".into());
        }
        let start = table.at_ms.map(|at_ms| self.convert_start(at_ms)).transpose()?;
        let end = convert_duration(table.duration_ms)?.saturating_add(start.unwrap_or(0));
        Ok(Load {
            interval: start.unwrap_or(Time::MIN)..end,
            loops: self.convert_loops(table.loops)?,
            extra_step_time: convert_time("extra_step_us", table.extra_step_us.unwrap_or(0.0), 0.0..=1e6)?,
            noise_scale: check_range("noise_scale", table.noise_scale.unwrap_or(1.0), 0.0..=1e6)?,
        })
    }
}

impl ScenarioTable {
    /// Once 4 workers would each have several shards, larger ones save signatures and system calls.
    fn get_shard_size(&self) -> usize {
        let is_large = self.loop_count > 4 * DEFAULT_SHARD_SIZE;
        self.shard_size.unwrap_or(if is_large { LARGE_SHARD_SIZE } else { DEFAULT_SHARD_SIZE })
    }

    fn convert_timing(&self) -> Checked<Timing> {
        check_period(self.period_us, self.delay_bound_us).map_err(|error| error.to_string())?;
        let [period_ns, delay_bound_ns] =
            [self.period_us, self.delay_bound_us].map(|time_us| (time_us * 1e3).round() as Time);
        let timing = Timing::new(period_ns, delay_bound_ns);
        let sensor_delay_ns = match self.sensor_delay_us {
            None if self.loop_count >= SATURATING_LOOP_COUNT => {
                timing.limit_default_sensor_delay(timing.get_sensor_delay_max())
            }
            None => {
                let further_count = self.device_count.clamp(1, DEVICE_COUNT_MAX) - 1;
                timing.compute_default_sensor_delay(self.loop_count + DEVICE_WEIGHT * further_count)
            }
            Some(delay_us) => {
                convert_time("sensor_delay_us", delay_us, 0.0..=timing.get_sensor_delay_max() as f64 / 1e3).map_err(
                    |reason| format!("{reason}, because period_us = {} must also hold 8 delay bounds", self.period_us),
                )?
            }
        };
        Ok(Timing { sensor_delay_ns, ..timing })
    }
}

/// `name` and `path` are the keys `controller` and `controller_library`.
fn select_controller(
    name: Option<&str>,
    path: Option<&Path>,
    directory: &Path,
    registry: &Registry,
) -> Checked<Registration> {
    let Some(path) = path else {
        return registry
            .get(name.unwrap_or(DEFAULT_CONTROLLER))
            .cloned()
            .map_err(|error| format!("controller: {error}"));
    };
    #[expect(unsafe_code, reason = "this is the C boundary")]
    // SAFETY: the user has named this library in the scenario.
    let registration = unsafe { registry.load_library(&directory.join(path)) }
        .map_err(|error| format!("controller_library: {error}"))?;
    let library_name = &registration.program.get_description().name;
    match name {
        Some(name) if name != library_name => {
            Err(format!("controller = {name:?}, but controller_library = {path:?} contains {library_name:?}"))
        }
        _ => Ok(registration),
    }
}
