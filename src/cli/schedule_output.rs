//! Prints schedules, and what each means to its loops.

use super::dispatch_output::{format_table, print_failure, print_line};
use anyhow::Result;
use quorumloop_client::dispatch::describe_loops;
use quorumloop_client::schedule::{LoopSchedule, read_schedules};
use quorumloop_client::times::{TimeZone, format_time, format_timestamp};
use quorumloop_configuration::Configuration;
use quorumloop_controller::commands::{Row, Schedule};
use quorumloop_controller::{ArtifactHash, ValueNames};
use quorumloop_wire::LoopId;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a loop does with its schedule.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Usage {
    NoSchedule,
    TimeUnknown,
    Superseded,
    NotStarted,
    Overridden,
    /// With the index of the row.
    InForce(usize),
    /// The replicas do not supply the present row.
    RowMissing,
}

impl Usage {
    fn new(LoopSchedule { commands, time, .. }: &LoopSchedule, schedule: Option<&Schedule>) -> Self {
        let interval = time.get_interval();
        let started_count = schedule.map(|schedule| schedule.count_started_rows(interval.earliest));
        match started_count {
            _ if commands.schedule.is_none() => Self::NoSchedule,
            _ if commands.is_schedule_superseded() => Self::Superseded,
            _ if commands.lacks_time(interval) => Self::TimeUnknown,
            Some(0) => Self::NotStarted,
            _ if !commands.started.is_empty() => Self::Overridden,
            Some(count) if commands.find_row_in_force(interval).is_some() => Self::InForce(count - 1),
            _ => Self::RowMissing,
        }
    }

    /// Returns its name in JSON, and its text.
    fn describe_usage(self) -> (&'static str, &'static str) {
        match self {
            Self::NoSchedule => ("none", "no schedule"),
            Self::TimeUnknown => {
                ("time_unknown", "no row is in force, because the time is unknown; run `quorumloop set-time`")
            }
            Self::Superseded => ("superseded", "a command without an expiry overrides it; load it again to end that"),
            Self::NotStarted => ("not_started", "its first row has not started"),
            Self::Overridden => ("overridden", "a command overrides it until that expires"),
            Self::InForce(_) => ("in_force", "the marked row is in force"),
            Self::RowMissing => ("row_missing", "the replicas have not supplied the present row; see `status`"),
        }
    }

    fn find_row_index(self) -> Option<usize> {
        if let Self::InForce(index) = self { Some(index) } else { None }
    }
}

fn create_json_rows(schedule: &Schedule) -> Value {
    let create_row = |Row { time, values }: &Row| {
        // The shortest decimal form of an `f32`, which its widening to `f64` would lose.
        let numbers = values.iter().map(|value| json!(value.to_string().parse::<f64>().ok()));
        let values = Value::from_iter(schedule.get_field_names().iter().cloned().zip(numbers));
        json!({ "time": format_timestamp(*time), "values": values })
    };
    schedule.get_rows().iter().map(create_row).collect()
}

/// Returns a table in which the row `marked_index` is marked, or JSON.
pub fn describe_rows(
    schedule: &Schedule,
    names: &ValueNames,
    zone: &TimeZone,
    marked_index: Option<usize>,
    is_json: bool,
) -> String {
    if is_json {
        return json!({ "rows": create_json_rows(schedule) }).to_string();
    }
    let fields = schedule.get_field_names();
    let create_row = |(index, Row { time, values }): (usize, &Row)| {
        let values = fields.iter().zip(values).map(|(field, &value)| names.format_value(field, value));
        let mark = (marked_index == Some(index)).then(|| "<- in force".into());
        [format_time(*time, zone)].into_iter().chain(values).chain(mark).collect()
    };
    let header = Vec::from_iter(["time"].into_iter().chain(fields.iter().map(String::as_str)));
    format_table(&header, schedule.get_rows().iter().enumerate().map(create_row))
}

/// A schedule of some loops, and what they do with it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ScheduleUse {
    hash: Option<ArtifactHash>,
    usage: Usage,
}

impl ScheduleUse {
    fn create_json(self) -> Value {
        json!({ "schedule": self.hash, "state": self.usage.describe_usage().0, "row": self.usage.find_row_index() })
    }
}

/// The schedules of one deployment. Equal loops form one group.
#[derive(Default)]
pub struct ScheduleOverview {
    /// By the kept schedule and the present one.
    groups: BTreeMap<(Option<ScheduleUse>, ScheduleUse), Vec<LoopId>>,
    /// By what the replicas have said.
    failures: BTreeMap<Vec<String>, Vec<LoopId>>,
    artifacts: BTreeMap<ArtifactHash, Arc<Schedule>>,
}

impl ScheduleOverview {
    pub fn read_from_replicas(configuration: &Configuration, loops: &[LoopId]) -> Result<Self> {
        let mut overview = Self::default();
        for (&loop_id, result) in loops.iter().zip(read_schedules(configuration, loops)?) {
            match result.and_then(|state| overview.classify_loop(&state).map_err(|reason| vec![reason])) {
                Ok(key) => overview.groups.entry(key).or_default().push(loop_id),
                Err(replies) => overview.failures.entry(replies).or_default().push(loop_id),
            }
        }
        Ok(overview)
    }

    fn classify_loop(&mut self, state: &LoopSchedule) -> Result<(Option<ScheduleUse>, ScheduleUse), String> {
        let mut create_use = |artifact: Option<(ArtifactHash, Result<Arc<Schedule>, String>)>| {
            let artifact = artifact.map(|(hash, result)| result.map(|schedule| (hash, schedule))).transpose()?;
            self.artifacts.extend(artifact.clone());
            let (hash, schedule) = artifact.unzip();
            Ok::<_, String>(ScheduleUse { hash, usage: Usage::new(state, schedule.as_deref()) })
        };
        let kept = state.kept_schedule.clone().map(|kept| create_use(Some(kept))).transpose()?;
        Ok((kept, create_use(state.commands.schedule.as_ref().map(|it| it.hash).zip(state.schedule.clone()))?))
    }

    /// False if some loop's schedule cannot be read.
    pub fn is_complete(&self) -> bool {
        self.failures.is_empty()
    }

    pub fn create_json(&self, configuration: &Configuration) -> Value {
        let groups = self.groups.iter().map(|(&(kept, present), loops)| {
            let mut entry = present.create_json();
            entry["previous"] = json!(kept.map(ScheduleUse::create_json));
            (entry, loops)
        });
        let failures =
            self.failures.iter().map(|(replies, ids)| (json!({ "state": "unknown", "replies": replies }), ids));
        let mut entries = BTreeMap::new();
        for (entry, loops) in groups.chain(failures) {
            for &loop_id in loops {
                let entry = entries.entry(loop_id).or_insert(entry.clone());
                (entry["loop"], entry["name"]) =
                    (json!(loop_id), json!(configuration.get_loop_name(loop_id).to_string()));
            }
        }
        let schedules = self.artifacts.iter().map(|(hash, schedule)| (hash.to_string(), create_json_rows(schedule)));
        json!({ "loops": Vec::from_iter(entries.into_values()), "schedules": Value::from_iter(schedules) })
    }

    fn list_uses(&self) -> impl Iterator<Item = (ScheduleUse, &[LoopId])> {
        (self.groups.iter())
            .flat_map(|(&(kept, present), ids)| kept.into_iter().chain([present]).map(|it| (it, &ids[..])))
    }

    pub fn print_rows(&self, configuration: &Configuration, zone: &TimeZone) {
        for (ScheduleUse { hash, usage }, loops) in self.list_uses() {
            let (loops, text) = (describe_loops(configuration, loops), usage.describe_usage().1);
            let Some(hash) = hash else {
                print_line(&format!("On {loops}: {text}."));
                continue;
            };
            print_line(&format!("Schedule {hash:.12} on {loops}: {text}."));
            let names = configuration.cluster.program.get_value_names();
            print_line(&describe_rows(&self.artifacts[&hash], names, zone, usage.find_row_index(), false));
        }
        for (replies, loops) in &self.failures {
            print_failure(
                &format!("The schedule of {} cannot be read.", describe_loops(configuration, loops)),
                replies,
            );
        }
    }

    /// Returns the cells under [`SUMMARY_HEADER`] for each schedule of each group.
    pub fn list_summaries(&self, configuration: &Configuration, zone: &TimeZone) -> Vec<[String; 6]> {
        let names = configuration.cluster.program.get_value_names();
        let summarize_use = |(ScheduleUse { hash, usage }, loops): (ScheduleUse, &[LoopId])| {
            let [count, state] = [loops.len().to_string(), usage.describe_usage().0.into()];
            let Some((hash, schedule)) = hash.map(|hash| (hash, &self.artifacts[&hash])) else {
                return [count, state, "-".into(), "-".into(), "-".into(), String::new()];
            };
            let rows = schedule.get_rows();
            let [first, last] = [0, rows.len() - 1].map(|index| format_time(rows[index].time, zone));
            let values = usage.find_row_index().into_iter().flat_map(|index| &rows[index].values);
            let format_field = |(field, &value): (&String, _)| format!("{field}={}", names.format_value(field, value));
            let fields = Vec::from_iter(schedule.get_field_names().iter().zip(values).map(format_field));
            [count, state, format!("{hash:.12}"), first, last, fields.join(" ").escape_debug().to_string()]
        };
        let failures = self.failures.iter().map(|(replies, loops)| create_failure_summary(loops.len(), &replies[0]));
        self.list_uses().map(summarize_use).chain(failures).collect()
    }
}

pub const SUMMARY_HEADER: [&str; 6] = ["LOOPS", "STATE", "SCHEDULE", "FIRST ROW", "LAST ROW", "IN FORCE"];

pub fn create_failure_summary(loop_count: impl ToString, cause: &str) -> [String; 6] {
    [&loop_count.to_string(), "unknown", "-", "-", "-", cause].map(String::from)
}
