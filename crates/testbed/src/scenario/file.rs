//! Parses and validates a scenario file. Every error names the key and its value.

use super::commands::CommandTable;
use super::events::EventTable;
use super::*;
use quorumloop_controller::{Registry, RideThroughSettings};
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;

const DEFAULT_CONTROLLER: &str = "inverter";
const LOOP_COUNT_MAX: usize = 100_000;
const DURATION_MS_MAX: f64 = 7.0 * 24.0 * 3600e3;
const FAULT_COUNT_MAX: usize = 100_000;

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
    controller: Option<String>,
    controller_library: Option<PathBuf>,
    execution: Execution,
    candidate_limit: usize,
    early_votes: bool,
    replica_node_count: usize,
    worker_count: Option<usize>,
    shard_count: Option<usize>,
    polling: Option<Polling>,
    recording_budget_mib: u64,
    ride_through: Option<RideThroughSettings>,
    latch_resets_ms: Vec<f64>,
    command: Vec<CommandTable>,
    load: Vec<LoadTable>,
    event: Vec<EventTable>,
    fault: Vec<FaultTable>,
}

impl Default for ScenarioTable {
    fn default() -> Self {
        Self {
            seed: 1,
            duration_ms: 10_000.0,
            loop_count: 200,
            period_us: 2000.0,
            delay_bound_us: 200.0,
            controller: None,
            controller_library: None,
            execution: Execution::Eager,
            candidate_limit: 8,
            early_votes: false,
            replica_node_count: 4,
            worker_count: None,
            shard_count: None,
            polling: None,
            recording_budget_mib: 4096,
            ride_through: None,
            latch_resets_ms: Vec::new(),
            command: Vec::new(),
            load: Vec::new(),
            event: Vec::new(),
            fault: Vec::new(),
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

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindName {
    Crash,
    Restart,
    Pause,
    Link,
    Partition,
    ClockOffset,
    CorruptState,
    PanicStep,
    FullDisk,
    SlowDisk,
    Equivocate,
    Withhold,
    DelayVotes,
    FalseOutput,
    FalseCheckpoint,
    Replay,
    Flood,
    DivergentSensor,
}

/// The keys of every kind. Validation takes those of one kind, and reports any that is left.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultTable {
    kind: KindName,
    #[serde(default)]
    at_ms: f64,
    duration_ms: Option<f64>,
    repeat_ms: Option<f64>,
    node: Option<String>,
    loops: Option<Vec<LoopId>>,
    disk: Option<Disk>,
    from: Option<Vec<String>>,
    to: Option<Vec<String>>,
    sides: Option<Vec<Vec<String>>>,
    loss: Option<f64>,
    delay_us: Option<f64>,
    jitter_us: Option<f64>,
    duplicate: Option<f64>,
    offset_us: Option<f64>,
    interval_periods: Option<i64>,
    variant_count: Option<u32>,
    rate_per_s: Option<f64>,
}

pub(super) type Checked<T> = Result<T, String>;

fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Checked<T> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(format!("{key} = {value} is out of range: expected {} to {}", range.start(), range.end()))
}

fn check_optional<T: PartialOrd + Display>(
    key: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Checked<Option<T>> {
    value.map(|value| check_range(key, value, range)).transpose()
}

/// Converts to nanoseconds from the unit that ends `key`.
pub(super) fn convert_time(key: &str, value: f64, range: RangeInclusive<f64>) -> Checked<Time> {
    Ok((check_range(key, value, range)? * if key.ends_with("_ms") { 1e6 } else { 1e3 }).round() as Time)
}

fn convert_duration(duration_ms: Option<f64>) -> Checked<Time> {
    duration_ms.map_or(Ok(Time::MAX), |value| convert_time("duration_ms", value, 0.001..=DURATION_MS_MAX))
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
        let text = std::fs::read_to_string(path)
            .map_err(|error| ScenarioError { origin: origin.clone(), reason: error.to_string() })?;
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
        let table = toml::from_str(text).map_err(|error| error.to_string().trim_end().to_owned());
        let scenario = table.and_then(|table| Self::convert_table(table, text, directory, access));
        scenario.map_err(|reason| ScenarioError { origin: origin.into(), reason })
    }

    fn convert_table(table: ScenarioTable, text: &str, directory: &Path, access: Access) -> Checked<Self> {
        let period_ns = convert_time("period_us", table.period_us, 100.0..=1e6)?;
        let delay_bound_ns = convert_time("delay_bound_us", table.delay_bound_us, 10.0..=table.period_us / 8.0)
            .map_err(|reason| {
                format!("{reason}, because period_us = {} must be 8 delay bounds or more", table.period_us)
            })?;
        let mode = match table.execution {
            Execution::Eager => ExecutionMode::Eager,
            Execution::Sequential => ExecutionMode::Sequential,
            Execution::Unreplicated => ExecutionMode::Unreplicated,
        };
        let replica_node_count = check_range("replica_node_count", table.replica_node_count, 4..=256)?;
        let directory = directory.canonicalize().unwrap_or_else(|_| directory.into());
        let registration = match access {
            Access::Files(registry) => table.select_controller(&directory, registry)?,
            Access::Recorded(registration) => registration.clone(),
        };
        let mut scenario = Self {
            text: text.into(),
            directory,
            seed: table.seed,
            duration: convert_time("duration_ms", table.duration_ms, table.period_us / 1e3..=DURATION_MS_MAX)?,
            loop_count: check_range("loop_count", table.loop_count, 1..=LOOP_COUNT_MAX)?,
            timing: Timing { period_ns, delay_bound_ns },
            controller: registration.program.get_description().name.clone(),
            registration,
            mode,
            candidate_limit: check_range("candidate_limit", table.candidate_limit, 1..=64)?,
            early_votes: table.early_votes,
            replica_node_count: if mode == ExecutionMode::Unreplicated { 1 } else { replica_node_count },
            worker_count: check_optional("worker_count", table.worker_count, 1..=64)?,
            shard_count: check_optional("shard_count", table.shard_count, 1..=1024)?,
            polling: table.polling,
            recording_budget_mib: check_range("recording_budget_mib", table.recording_budget_mib, 0..=1 << 30)?,
            ride_through: None,
            latch_resets: Vec::new(),
            commands: Vec::new(),
            loads: Vec::new(),
            events: Vec::new(),
            faults: Vec::new(),
        };
        scenario.loads = convert_tables("load", table.load, |load| scenario.convert_load(load))?;
        let reads_traces = matches!(access, Access::Files(_));
        scenario.events = convert_tables("event", table.event, |event| scenario.convert_event(event, reads_traces))?;
        if let (Access::Files(registry), None) = (access, &table.controller_library) {
            scenario.select_grid_profile(registry)?;
        }
        let description = scenario.registration.program.get_description();
        let ride_through = table.ride_through.map(|settings| RideThrough::new(&settings, description));
        scenario.ride_through = ride_through.transpose().map_err(|error| error.to_string())?;
        let convert_reset = |at_ms| convert_time("latch_resets_ms", at_ms, 0.0..=table.duration_ms);
        scenario.latch_resets = table.latch_resets_ms.into_iter().map(convert_reset).collect::<Checked<_>>()?;
        scenario.commands = convert_tables("command", table.command, |command| scenario.convert_command(command))?;
        scenario.commands.sort_by_key(ScheduledCommand::get_start);
        scenario.events.sort_by_key(|event| event.at);
        scenario.faults = convert_tables("fault", table.fault, |fault| scenario.convert_fault(fault))?.concat();
        scenario.faults.sort_by_key(|fault| fault.interval.start);
        end_faults_at_restarts(&mut scenario.faults);
        Ok(scenario)
    }

    pub(super) fn convert_start(&self, at_ms: f64) -> Checked<Time> {
        convert_time("at_ms", at_ms, 0.0..=self.duration as f64 / 1e6)
    }

    pub(super) fn convert_loops(&self, mut loops: Option<Vec<LoopId>>) -> Checked<Loops> {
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

    fn get_node_ids(&self) -> Range<NodeId> {
        0..self.get_node_count() as NodeId
    }

    fn convert_node(&self, key: &str, name: &str) -> Checked<NodeId> {
        self.get_node_ids().find(|&id| get_node_name(id).eq_ignore_ascii_case(name)).ok_or_else(|| {
            let last = self.replica_node_count - 1;
            format!("{key} = {name:?} is not a node: expected replica0 to replica{last}, sensors or actuators")
        })
    }

    pub(super) fn convert_nodes(&self, key: &str, names: Option<Vec<String>>) -> Checked<Vec<NodeId>> {
        names.map_or(Ok(self.get_node_ids().collect()), |names| {
            names.iter().map(|x| self.convert_node(key, x)).collect()
        })
    }

    /// Returns one fault per repetition and, for a partition, per side.
    fn convert_fault(&self, mut table: FaultTable) -> Checked<Vec<Fault>> {
        use KindName::*;
        let kinds = self.take_kinds(&mut table)?;
        let node = match table.kind {
            Link | Partition => None,
            DivergentSensor => Some(SENSOR_NODE),
            Crash | Restart | Pause | ClockOffset => Some(self.take_node(&mut table, false)?),
            _ => Some(self.take_node(&mut table, true)?),
        };
        let has_loops = matches!(
            table.kind,
            Link | CorruptState
                | PanicStep
                | Equivocate
                | Withhold
                | DelayVotes
                | FalseOutput
                | FalseCheckpoint
                | DivergentSensor
        );
        let loops = self.convert_loops(table.loops.take_if(|_| has_loops))?;
        let duration = if matches!(table.kind, Restart) { 0 } else { convert_duration(table.duration_ms.take())? };
        table.check_keys_taken()?;

        let shortest_repeat_ms = self.duration as f64 / 1e6 / FAULT_COUNT_MAX as f64;
        let repeat =
            table.repeat_ms.map(|value| convert_time("repeat_ms", value, shortest_repeat_ms..=DURATION_MS_MAX));
        let first_start = self.convert_start(table.at_ms)?;
        let mut faults = Vec::new();
        for start in
            (first_start..self.duration.max(first_start + 1)).step_by(repeat.unwrap_or(Ok(Time::MAX))? as usize)
        {
            let end = start.saturating_add(duration);
            let create_fault = |interval, kind| Fault { interval, node, loops: loops.clone(), kind };
            faults.extend(kinds.iter().map(|kind| create_fault(start..end, kind.clone())));
            if matches!(table.kind, Crash) && end < self.duration {
                faults.push(create_fault(end..end, FaultKind::Restart(Disk::Intact)));
            }
        }
        Ok(faults)
    }

    fn take_node(&self, table: &mut FaultTable, must_be_replica: bool) -> Checked<NodeId> {
        let name = table.node.take().ok_or("the key node is missing")?;
        let node_id = self.convert_node("node", &name)?;
        if must_be_replica && find_replica_number(node_id).is_none() {
            return Err(format!("node = {name:?} is not a replica, which this kind requires"));
        }
        Ok(node_id)
    }

    fn take_kinds(&self, table: &mut FaultTable) -> Checked<Vec<FaultKind>> {
        let take_delay = |key, value: &mut Option<f64>| convert_time(key, value.take().unwrap_or(0.0), 0.0..=60e6);
        let take_share = |key, value: &mut Option<f64>| check_range(key, value.take().unwrap_or(0.0), 0.0..=1.0);
        Ok(vec![match table.kind {
            KindName::Partition => return self.convert_sides(table.sides.take().ok_or("the key sides is missing")?),
            KindName::Link => FaultKind::Link(Link {
                senders: self.convert_nodes("from", table.from.take())?,
                recipients: self.convert_nodes("to", table.to.take())?,
                loss: take_share("loss", &mut table.loss)?,
                delay: take_delay("delay_us", &mut table.delay_us)?,
                jitter: take_delay("jitter_us", &mut table.jitter_us)?,
                duplicate: take_share("duplicate", &mut table.duplicate)?,
            }),
            KindName::Restart => FaultKind::Restart(table.disk.take().unwrap_or_default()),
            KindName::ClockOffset => {
                let offset_us = table.offset_us.take().ok_or("the key offset_us is missing")?;
                FaultKind::ClockOffset(convert_time("offset_us", offset_us, -86_400e6..=86_400e6)?)
            }
            KindName::CorruptState => FaultKind::CorruptState {
                interval_periods: check_optional("interval_periods", table.interval_periods.take(), 1..=1 << 40)?,
            },
            KindName::SlowDisk => {
                FaultKind::SlowDisk(take_delay("delay_us", &mut table.delay_us.take().or(Some(2e6)))?)
            }
            KindName::Equivocate => FaultKind::Equivocate {
                variant_count: check_range("variant_count", table.variant_count.take().unwrap_or(3), 1..=1024)?,
            },
            KindName::Flood => FaultKind::Flood {
                rate_per_s: check_range("rate_per_s", table.rate_per_s.take().unwrap_or(100e3), 1.0..=10e6)?,
            },
            KindName::Crash => FaultKind::Crash,
            KindName::Pause => FaultKind::Pause,
            KindName::PanicStep => FaultKind::PanicStep,
            KindName::FullDisk => FaultKind::FullDisk,
            KindName::Withhold => FaultKind::Withhold,
            KindName::DelayVotes => FaultKind::DelayVotes,
            KindName::FalseOutput => FaultKind::FalseOutput,
            KindName::FalseCheckpoint => FaultKind::FalseCheckpoint,
            KindName::Replay => FaultKind::Replay,
            KindName::DivergentSensor => FaultKind::DivergentSensor,
        }])
    }

    fn convert_sides(&self, names: Vec<Vec<String>>) -> Checked<Vec<FaultKind>> {
        check_range("the number of sides", names.len(), 2..=self.get_node_count())?;
        let sides =
            names.into_iter().map(|side| self.convert_nodes("sides", Some(side))).collect::<Checked<Vec<_>>>()?;
        let listed = sides.concat();
        if let Some((_, &node_id)) = listed.iter().enumerate().find(|(index, id)| listed[..*index].contains(id)) {
            return Err(format!("sides lists {:?} twice", get_node_name(node_id)));
        }
        let isolate_side = |senders: Vec<NodeId>| {
            let recipients = listed.iter().copied().filter(|id| !senders.contains(id)).collect();
            FaultKind::Link(Link { senders, recipients, loss: 1.0, ..Link::default() })
        };
        Ok(sides.into_iter().map(isolate_side).collect())
    }
}

impl ScenarioTable {
    fn select_controller(&self, directory: &Path, registry: &Registry) -> Checked<Registration> {
        let Some(path) = &self.controller_library else {
            let name = self.controller.as_deref().unwrap_or(DEFAULT_CONTROLLER);
            return registry.get(name).cloned().map_err(|error| format!("controller: {error}"));
        };
        let registration = Registration::load_library(&directory.join(path))
            .map_err(|error| format!("controller_library: {error}"))?;
        let library_name = &registration.program.get_description().name;
        match &self.controller {
            Some(name) if name != library_name => {
                Err(format!("controller = {name:?}, but controller_library = {path:?} contains {library_name:?}"))
            }
            _ => Ok(registration),
        }
    }
}

impl FaultTable {
    fn check_keys_taken(&self) -> Checked<()> {
        let keys = [
            ("duration_ms", self.duration_ms.is_some()),
            ("node", self.node.is_some()),
            ("loops", self.loops.is_some()),
            ("disk", self.disk.is_some()),
            ("from", self.from.is_some()),
            ("to", self.to.is_some()),
            ("sides", self.sides.is_some()),
            ("loss", self.loss.is_some()),
            ("delay_us", self.delay_us.is_some()),
            ("jitter_us", self.jitter_us.is_some()),
            ("duplicate", self.duplicate.is_some()),
            ("offset_us", self.offset_us.is_some()),
            ("interval_periods", self.interval_periods.is_some()),
            ("variant_count", self.variant_count.is_some()),
            ("rate_per_s", self.rate_per_s.is_some()),
        ];
        keys.iter()
            .find(|(_, is_left)| *is_left)
            .map_or(Ok(()), |(key, _)| Err(format!("the key {key} does not apply to this kind")))
    }
}

/// A fault without a duration, and any crash or pause, lasts only until its node is restarted.
fn end_faults_at_restarts(faults: &mut [Fault]) {
    let mut next_restarts = std::collections::HashMap::new();
    for fault in faults.iter_mut().rev().filter(|fault| fault.node.is_some()) {
        if matches!(fault.kind, FaultKind::Restart(_)) {
            next_restarts.insert(fault.node, fault.interval.start);
        } else if let Some(&restart_at) = next_restarts.get(&fault.node)
            && (fault.interval.end == Time::MAX || matches!(fault.kind, FaultKind::Crash | FaultKind::Pause))
        {
            fault.interval.end = fault.interval.end.min(restart_at);
        }
    }
}
