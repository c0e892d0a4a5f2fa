//! Prints schedules, and what each means to its loops.

use super::dispatch_output::{format_table, print_failure, print_line};
use quorumloop_client::dispatch::describe_loops;
use quorumloop_client::schedule::LoopSchedule;
use quorumloop_client::times::{TimeZone, format_time, format_timestamp};
use quorumloop_configuration::Configuration;
use quorumloop_controller::commands::{Row, Schedule};
use quorumloop_controller::{ArtifactHash, ValueNames};
use quorumloop_wire::LoopId;
use serde_json::{Value, json};
use std::collections::BTreeMap;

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

/// Prints each schedule once. Returns false if some loop's cannot be read.
pub fn print_schedules(
    configuration: &Configuration,
    schedules: &[(LoopId, Result<LoopSchedule, Vec<String>>)],
    zone: &TimeZone,
    is_json: bool,
) -> bool {
    let (mut groups, mut failures) = (BTreeMap::<_, Vec<LoopId>>::new(), BTreeMap::<_, Vec<LoopId>>::new());
    let mut artifacts = BTreeMap::<ArtifactHash, &Schedule>::new();
    for (loop_id, result) in schedules {
        let (state, schedule) = match result.as_ref().map(|state| (state, state.schedule.as_ref())) {
            Ok((state, None)) => (state, None),
            Ok((state, Some(Ok(schedule)))) => (state, Some(&**schedule)),
            Ok((_, Some(Err(reason)))) => {
                failures.entry(vec![reason.clone()]).or_default().push(*loop_id);
                continue;
            }
            Err(replies) => {
                failures.entry(replies.clone()).or_default().push(*loop_id);
                continue;
            }
        };
        let hash = state.commands.schedule.as_ref().map(|schedule| schedule.hash);
        artifacts.extend(hash.zip(schedule));
        groups.entry((hash, Usage::new(state, schedule))).or_default().push(*loop_id);
    }
    if is_json {
        let create_entry =
            |loop_id: LoopId| json!({ "loop": loop_id, "name": configuration.get_loop_name(loop_id).to_string() });
        let mut loops = BTreeMap::new();
        for (&(hash, usage), &loop_id) in groups.iter().flat_map(|(key, ids)| ids.iter().map(move |id| (key, id))) {
            let entry = loops.entry(loop_id).or_insert(create_entry(loop_id));
            (entry["schedule"], entry["state"], entry["row"]) =
                (json!(hash), json!(usage.describe_usage().0), json!(usage.find_row_index()));
        }
        for (replies, &loop_id) in failures.iter().flat_map(|(key, ids)| ids.iter().map(move |id| (key, id))) {
            let entry = loops.entry(loop_id).or_insert(create_entry(loop_id));
            (entry["state"], entry["replies"]) = (json!("unknown"), json!(replies));
        }
        let rows =
            Value::from_iter(artifacts.iter().map(|(hash, schedule)| (hash.to_string(), create_json_rows(schedule))));
        print_line(&json!({ "loops": Vec::from_iter(loops.into_values()), "schedules": rows }).to_string());
        return failures.is_empty();
    }
    for ((hash, usage), loops) in groups {
        let (loops, text) = (describe_loops(configuration, &loops), usage.describe_usage().1);
        let Some(hash) = hash else {
            print_line(&format!("On {loops}: {text}."));
            continue;
        };
        print_line(&format!("Schedule {hash:.12} on {loops}: {text}."));
        let names = configuration.cluster.program.get_value_names();
        print_line(&describe_rows(artifacts[&hash], names, zone, usage.find_row_index(), false));
    }
    for (replies, loops) in &failures {
        print_failure(&format!("The schedule of {} cannot be read.", describe_loops(configuration, loops)), replies);
    }
    failures.is_empty()
}
