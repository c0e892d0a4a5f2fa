//! Logs each alarm of a node once when it starts and once when it ends.

use quorumloop_alarm::format_loops;
use quorumloop_client::report::{NodeReport, Refusal};
use quorumloop_configuration::Configuration;
use quorumloop_recorder::Severity;
use quorumloop_wire::{LoopId, NodeId};
use std::collections::BTreeMap;

const STALL_SUBJECT: &str = "no decisions";

#[derive(Default)]
pub struct AlarmLog {
    /// The details of each active alarm, by its subject.
    alarms: BTreeMap<String, String>,
    initial_state_loops: Vec<LoopId>,
    recurrence_times: BTreeMap<LoopId, u64>,
}

fn list_alarms(configuration: &Configuration, node_id: NodeId, report: &NodeReport) -> BTreeMap<String, String> {
    let mut alarms = BTreeMap::new();
    let get_name = |node_id| &configuration.get_node(node_id).name;
    for (shard, shard_report) in configuration.cluster.get_shards_of(node_id).zip(report.shards.values()) {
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
        if shard_report.votes.is_some() && shard_report.controlled_loop_count < shard.loops.len() {
            alarms.entry("holding safe setpoints".into()).or_insert(format!("no setpoints applied {loops}"));
            continue;
        }
        for (&replica, votes) in shard.replicas.iter().zip(shard_report.votes.into_iter().flatten()) {
            if votes.contradicting_loop_count > 0 {
                alarms.entry(format!("{} disagrees", get_name(replica))).or_insert(format!("false setpoints {loops}"));
            } else if votes.matching_loop_count < shard.loops.len() {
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
    pub fn log_recurrences(&mut self, times: impl Iterator<Item = (LoopId, u64)>) -> Option<(Severity, String)> {
        let new_times = times.filter(|&(loop_id, time)| self.recurrence_times.insert(loop_id, time) != Some(time));
        let loops = Some(Vec::from_iter(new_times.map(|(loop_id, _)| loop_id))).filter(|loops| !loops.is_empty())?;
        let subject = format!("a controller condition has started again on {}", format_loops(&loops));
        tracing::warn!("{subject}");
        Some((Severity::Major, format!("alarm: {subject}")))
    }

    /// `report` must be the node's own. Returns the most severe of the new alarms.
    pub fn log_changes(
        &mut self,
        configuration: &Configuration,
        node_id: NodeId,
        report: &NodeReport,
    ) -> Option<(Severity, String)> {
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
        let mut started_loops = report.initial_state_loops.clone();
        started_loops.retain(|loop_id| self.initial_state_loops.binary_search(loop_id).is_err());
        if !started_loops.is_empty() {
            tracing::info!("started without stored state or commands: {}", format_loops(&started_loops));
        }
        self.initial_state_loops.clone_from(&report.initial_state_loops);
        raised
    }
}
