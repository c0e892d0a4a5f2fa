//! Logs each alarm of a node once when it starts and once when it ends.

use quorumloop_alarm::format_loops;
use quorumloop_client::report::{NodeReport, Refusal};
use quorumloop_configuration::Configuration;
use quorumloop_recorder::Severity;
use quorumloop_wire::{LoopId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

const STALL_SUBJECT: &str = "no decisions";

/// The reason for an incident.
pub struct RaisedAlarm {
    pub severity: Severity,
    pub cause: String,
    /// Empty if it is about the node.
    pub loops: Vec<LoopId>,
}

impl RaisedAlarm {
    /// Returns the most severe of `alarms`, with the loops of all.
    pub fn merge_alarms(alarms: impl IntoIterator<Item = Self>) -> Option<Self> {
        alarms.into_iter().reduce(|left, right| {
            let (mut worse, other) = if (left.severity, &left.cause) > (right.severity, &right.cause) {
                (left, right)
            } else {
                (right, left)
            };
            worse.loops.extend(other.loops);
            worse
        })
    }
}

#[derive(Default)]
pub struct AlarmLog {
    /// The loops of each active alarm, by its name and cause.
    loop_alarms: BTreeMap<(String, String), BTreeSet<LoopId>>,
    /// The details of each active alarm, by its subject.
    alarms: BTreeMap<String, String>,
    initial_state_loops: Vec<LoopId>,
    recurrence_times: BTreeMap<LoopId, u64>,
}

fn list_alarms(configuration: &Configuration, node_id: NodeId, report: &NodeReport) -> BTreeMap<String, String> {
    let mut alarms = BTreeMap::new();
    let get_name = |node_id| &configuration.get_node(node_id).name;
    for shard in configuration.cluster.get_shards_of(node_id) {
        let Some(shard_report) = report.shards.get(&shard.id) else { continue };
        let loop_count = shard.count_active_loops(&shard.loops);
        let loops = format!("on loops {} to {}", shard.loops.start, shard.loops.end - 1);
        for (&peer, refusal) in shard_report.links.iter().filter_map(|(peer, link)| Some((peer, link.refusal?))) {
            let expectation = match refusal {
                Refusal::Devices if report.is_simulated => "simulated devices".into(),
                Refusal::Devices => "real devices".into(),
                _ => report.settings.describe_expectation(refusal),
            };
            let details = format!("{}; this node has {expectation}", refusal.get_description());
            alarms.insert(format!("refusing {}", get_name(peer)), details);
        }
        if shard_report.votes.is_some() && shard_report.controlled_loop_count < loop_count {
            alarms.entry("holding safe setpoints".into()).or_insert(format!("no setpoints applied {loops}"));
            continue;
        }
        for (&replica, votes) in shard.replicas.iter().zip(shard_report.votes.into_iter().flatten()) {
            if votes.contradicting_loop_count > 0 {
                alarms.entry(format!("{} disagrees", get_name(replica))).or_insert(format!("false setpoints {loops}"));
            } else if votes.matching_loop_count < loop_count {
                let subject = format!("redundancy lost without {}", get_name(replica));
                alarms.entry(subject).or_insert(format!("no timely votes {loops}"));
            }
        }
    }
    if !report.stalled_loops.is_empty() {
        alarms.insert(STALL_SUBJECT.into(), format_loops(&report.stalled_loops));
    }
    for alarm in &report.alarms {
        // The subject of an alarm about loops is its whole text, so that a further loop or cause is logged too.
        let (subject, details) = if alarm.loops.is_empty() {
            (alarm.get_subject().into(), alarm.cause.clone())
        } else {
            (alarm.to_string(), String::new())
        };
        alarms.insert(subject, details);
    }
    alarms
}

impl AlarmLog {
    /// Logs and returns the conditions that have started again while their alarm was still raised.
    pub fn log_recurrences(&mut self, times: impl Iterator<Item = (LoopId, u64)>) -> Option<RaisedAlarm> {
        let new_times = times.filter(|&(loop_id, time)| self.recurrence_times.insert(loop_id, time) != Some(time));
        let loops = Some(Vec::from_iter(new_times.map(|(loop_id, _)| loop_id))).filter(|loops| !loops.is_empty())?;
        let subject = format!("a controller condition has started again on {}", format_loops(&loops));
        tracing::warn!("{subject}");
        Some(RaisedAlarm { severity: Severity::Major, cause: format!("alarm: {subject}"), loops })
    }

    /// `report` must be the node's own. Returns the most severe of the new alarms, with the loops that have a new one.
    pub fn log_changes(
        &mut self,
        configuration: &Configuration,
        node_id: NodeId,
        report: &NodeReport,
    ) -> Option<RaisedAlarm> {
        let alarms = list_alarms(configuration, node_id, report);
        // In this order, the last line about an alarm whose loops or cause have changed says that it is raised.
        for subject in self.alarms.keys().filter(|subject| !alarms.contains_key(*subject)) {
            tracing::info!("cleared: {subject}");
        }
        for (subject, details) in alarms.iter().filter(|(subject, _)| !self.alarms.contains_key(*subject)) {
            tracing::warn!("{subject}{}{details}", if details.is_empty() { "" } else { ": " });
        }
        let get_severity = |subject: &String| {
            let is_about_loops =
                report.alarms.iter().any(|alarm| !alarm.loops.is_empty() && alarm.to_string() == *subject);
            if is_about_loops || subject == STALL_SUBJECT { Severity::Major } else { Severity::Minor }
        };
        let new_subjects = alarms.keys().filter(|subject| !self.alarms.contains_key(*subject));
        let raised = new_subjects.map(|subject| (get_severity(subject), format!("alarm: {subject}"))).max();
        self.alarms = alarms;
        self.recurrence_times.retain(|&loop_id, _| configuration.cluster.has_loop(loop_id));
        let mut started_loops = report.initial_state_loops.clone();
        started_loops.retain(|loop_id| self.initial_state_loops.binary_search(loop_id).is_err());
        if !started_loops.is_empty() {
            tracing::info!("started without stored state or commands: {}", format_loops(&started_loops));
        }
        self.initial_state_loops.clone_from(&report.initial_state_loops);
        let loops = self.find_newly_alarmed_loops(report);
        raised.map(|(severity, cause)| RaisedAlarm { severity, cause, loops })
    }

    fn find_newly_alarmed_loops(&mut self, report: &NodeReport) -> Vec<LoopId> {
        let alarms = report.alarms.iter().map(|alarm| ((alarm.name.clone(), alarm.cause.clone()), &alarm.loops));
        let alarms = alarms.chain([((STALL_SUBJECT.into(), String::new()), &report.stalled_loops)]);
        let current = alarms.map(|(key, loops)| (key, loops.iter().copied().collect())).collect();
        let (previous, no_loops) = (std::mem::replace(&mut self.loop_alarms, current), BTreeSet::new());
        self.loop_alarms.iter().flat_map(|(key, loops)| loops - previous.get(key).unwrap_or(&no_loops)).collect()
    }
}
