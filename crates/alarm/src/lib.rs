//! Conditions that need an operator. Each gets a log line, an entry in `status`, a metric and an alert.
//!
//! To add one, add a row to the table below and call [`Alarms::set_alarm`] or [`Alarms::set_loop_alarm`].

use quorumloop_wire::LoopId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Bounds the size of a report. The loops with further causes share one entry.
const CAUSE_COUNT_MAX: usize = 16;
const LISTED_RANGE_COUNT_MAX: usize = 8;

/// What an alarm is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The node is impaired, so it is not safe to stop another replica of its loops.
    Node,
    /// The node works, but not as the configuration file says.
    Configuration,
    /// Some loops. An alarm of replicas counts for the site once 2 of them report it.
    Loops,
}

macro_rules! define_alarm_kinds {
    ($($kind:ident = $name:literal, $scope:ident, $severity:literal, $subject:literal;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum AlarmKind {
            $($kind),*
        }

        impl AlarmKind {
            pub const ALL: &[Self] = &[$(Self::$kind),*];

            pub fn get_definition(self) -> AlarmDefinition {
                match self {
                    $(Self::$kind => {
                        AlarmDefinition { name: $name, scope: Scope::$scope, severity: $severity, subject: $subject }
                    })*
                }
            }
        }
    };
}

define_alarm_kinds! {
    CheckpointsUnsaved = "checkpoints_unsaved", Node, "warning", "cannot save checkpoints";
    RecordingFailed = "recording_failed", Node, "warning", "cannot record";
    ArtifactMissing = "artifact_missing", Node, "warning", "cannot get or save a schedule or a program";
    ThreadFailed = "thread_failed", Node, "critical", "a thread has panicked";
    AuditFailed = "audit_failed", Configuration, "warning", "cannot write the audit log";
    IncidentUnsaved = "incident_unsaved", Configuration, "warning", "cannot save an incident";
    HistoryUnsaved = "history_unsaved", Configuration, "warning", "cannot save the history";
    ClockUnsynchronized = "clock_unsynchronized", Node, "critical", "clock is not synchronized";
    NetworkFailed = "network_failed", Configuration, "warning", "one of two networks has failed";
    ReloadIncomplete = "reload_incomplete", Configuration, "warning", "configuration not applied";
    StaleInput = "stale_input", Loops, "critical", "stale input";
    StateLost = "state_lost", Loops, "critical", "state lost";
    TimeUnknown = "time_unknown", Loops, "critical", "time unknown";
    PeriodsReused = "periods_reused", Loops, "critical", "period numbers reused";
    Latched = "latched", Loops, "critical", "latched";
    LateOutput = "late_output", Loops, "warning", "late output";
    StepFailed = "step_failed", Loops, "critical", "step failed";
    ControllerFault = "controller_fault", Loops, "critical", "controller fault";
    ControllerWarning = "controller_warning", Loops, "warning", "controller warning";
    DeviceFailed = "device_failed", Loops, "critical", "device failed";
    StateConflict = "state_conflict", Loops, "critical", "stored states conflict";
}

pub struct AlarmDefinition {
    /// The label `alarm` of the metric.
    pub name: &'static str,
    pub scope: Scope,
    /// The label `severity` of the metric and the alert.
    pub severity: &'static str,
    /// Starts the line in the log and in `status`.
    pub subject: &'static str,
}

/// One raised alarm in a node's report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Alarm {
    /// An [`AlarmDefinition::name`], possibly of a later version.
    pub name: String,
    pub cause: String,
    /// Ascending; empty if the alarm is about the node.
    pub loops: Vec<LoopId>,
}

impl Alarm {
    pub fn find_kind(&self) -> Option<AlarmKind> {
        AlarmKind::ALL.iter().copied().find(|kind| kind.get_definition().name == self.name)
    }

    pub fn get_subject(&self) -> &str {
        self.find_kind().map_or(&self.name, |kind| kind.get_definition().subject)
    }

    pub fn get_scope(&self) -> Scope {
        let default_scope = if self.loops.is_empty() { Scope::Node } else { Scope::Loops };
        self.find_kind().map_or(default_scope, |kind| kind.get_definition().scope)
    }
}

impl std::fmt::Display for Alarm {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let loops = if self.loops.is_empty() { String::new() } else { format!(" on {}", format_loops(&self.loops)) };
        write!(formatter, "{}{loops}: {}", self.get_subject(), self.cause)
    }
}

/// Formats ascending loop ids as `loop 3` or `loops 0 to 4, 7`.
pub fn format_loops(loops: &[LoopId]) -> String {
    let runs: Vec<_> = loops.chunk_by(|left, right| left.checked_add(1) == Some(*right)).collect();
    let format_run = |run: &&[LoopId]| match run {
        [first, .., last] => format!("{first} to {last}"),
        _ => run[0].to_string(),
    };
    let listed: Vec<_> = runs.iter().take(LISTED_RANGE_COUNT_MAX).map(format_run).collect();
    let text = format!("{} {}", if loops.len() == 1 { "loop" } else { "loops" }, listed.join(", "));
    match runs.iter().skip(LISTED_RANGE_COUNT_MAX).map(|run| run.len()).sum() {
        0usize => text,
        count => format!("{text} and {count} more"),
    }
}

/// The cause of each alarm that a node has raised.
#[derive(Clone, Default)]
pub struct Alarms(BTreeMap<(AlarmKind, Option<LoopId>), String>);

impl Alarms {
    /// Raises an alarm about the node, or clears it if `cause` is `None`.
    pub fn set_alarm(&mut self, kind: AlarmKind, cause: Option<String>) {
        self.set_cause((kind, None), cause);
    }

    /// As [`Self::set_alarm`], for a kind of [`Scope::Loops`]. Loops and replicas with equal causes are shown together,
    /// so `cause` should not name the loop or anything that differs between correct replicas.
    pub fn set_loop_alarm(&mut self, kind: AlarmKind, loop_id: LoopId, cause: Option<String>) {
        self.set_cause((kind, Some(loop_id)), cause);
    }

    /// Clears the alarms of each loop for which `has_loop` is false.
    pub fn retain_loops(&mut self, has_loop: impl Fn(LoopId) -> bool) {
        self.0.retain(|(_, loop_id), _| loop_id.is_none_or(&has_loop));
    }

    fn set_cause(&mut self, key: (AlarmKind, Option<LoopId>), cause: Option<String>) {
        match cause {
            Some(cause) => self.0.insert(key, cause),
            None => self.0.remove(&key),
        };
    }

    /// Returns one entry per kind and cause.
    pub fn list_alarms(&self) -> Vec<Alarm> {
        let mut groups = BTreeMap::<AlarmKind, BTreeMap<&str, Vec<LoopId>>>::new();
        for (&(kind, loop_id), cause) in &self.0 {
            let causes = groups.entry(kind).or_default();
            let is_listed = causes.len() < CAUSE_COUNT_MAX || causes.contains_key(&**cause);
            causes.entry(if is_listed { cause } else { "other causes" }).or_default().extend(loop_id);
        }
        let alarms = groups.into_iter().flat_map(|(kind, causes)| {
            let name = kind.get_definition().name;
            causes.into_iter().map(move |(cause, loops)| Alarm { name: name.into(), cause: cause.into(), loops })
        });
        alarms.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_with_equal_causes_share_an_entry_and_the_entry_count_is_bounded() {
        let mut alarms = Alarms::default();
        (0..6).for_each(|loop_id| alarms.set_loop_alarm(AlarmKind::StaleInput, loop_id, Some("level".into())));
        alarms.set_loop_alarm(AlarmKind::StaleInput, 4, None);
        assert_eq!(alarms.list_alarms()[0].to_string(), "stale input on loops 0 to 3, 5: level");

        (0..100).for_each(|id| alarms.set_loop_alarm(AlarmKind::StaleInput, id, Some(format!("channel {id}"))));
        let entries = alarms.list_alarms();
        assert_eq!(entries.len(), CAUSE_COUNT_MAX + 1);
        assert_eq!(entries.iter().map(|alarm| alarm.loops.len()).sum::<usize>(), 100);
    }
}
