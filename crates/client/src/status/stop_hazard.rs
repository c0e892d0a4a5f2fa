//! Decides whether the other three replicas of a shard can carry it alone. A liar can only make the answer more cautious.

use super::State;
use super::verdict::NodeReports;
use crate::report::SharedSettings;
use quorumloop_alarm::{Alarm, AlarmKind, Scope};
use quorumloop_configuration::Configuration;
use quorumloop_engine::Shard;
use quorumloop_wire::{NodeId, ShardId};

struct Stop<'a> {
    configuration: &'a Configuration,
    shard: &'a Shard,
    stopped: NodeId,
    reports: NodeReports<'a>,
}

/// Returns why stopping the replica node `stopped` would cost deadlines on `shard`.
pub fn find_stop_hazard(
    configuration: &Configuration,
    shard: &Shard,
    stopped: NodeId,
    reports: NodeReports,
) -> Option<String> {
    let stop = Stop { configuration, shard, stopped, reports };
    let mut others = shard.replicas.iter().copied().enumerate().filter(|&(_, other)| other != stopped);
    (others.clone().find_map(|(replica, other)| stop.find_replica_fault(replica, other)))
        .or_else(|| others.clone().find_map(|(_, other)| stop.find_rejoin_obstacle(other)))
        .or_else(|| others.find_map(|(_, other)| stop.find_link_fault(other)))
}

/// A replica with a failing disk keeps no copy of the commands and samples that the stopped one misses.
fn is_impairing(alarm: &Alarm) -> bool {
    let is_about_disk = matches!(alarm.find_kind(), Some(AlarmKind::HistoryUnsaved | AlarmKind::AuditFailed));
    is_about_disk || alarm.get_scope() == Scope::Node
}

/// Returns why the file may lack a shard of the node `stopped`. The other rules examine only the file's shards.
pub fn find_unlisted_work(configuration: &Configuration, stopped: NodeId, reports: NodeReports) -> Option<String> {
    let is_listed = |shard_id: &ShardId| {
        let mut shards = configuration.cluster.shards.iter().filter(|shard| shard.id == *shard_id);
        shards.any(|shard| shard.get_nodes().any(|id| id == stopped))
    };
    let remedy = "give --config the newest file";
    if let Some(report) = reports.0[usize::from(stopped)] {
        let shard_id = report.shards.keys().find(|shard_id| !is_listed(shard_id))?;
        return Some(format!("it runs shard {shard_id}, which this file does not give it: {remedy}"));
    }
    let generations = reports.0.iter().flatten().filter_map(|report| report.generation);
    match generations.max() {
        None => Some("no node answers".into()),
        Some(generation) => (generation > configuration.plan.generation)
            .then(|| format!("it does not answer, and may have a shard in generation {generation}: {remedy}")),
    }
}

impl Stop<'_> {
    fn get_name(&self, node_id: NodeId) -> &str {
        &self.configuration.get_node(node_id).name
    }

    fn find_replica_fault(&self, replica: usize, node_id: NodeId) -> Option<String> {
        let (name, (state, reason)) = (self.get_name(node_id), self.reports.evaluate_replica(self.shard, replica));
        if state != State::Voting {
            return Some(format!("{name} is not voting: {reason}"));
        }
        if !self.reports.claims_to_vote(self.shard, node_id) {
            return Some(format!("{name} does not confirm that it votes"));
        }
        let votes = self
            .reports
            .get_witnesses(self.shard)
            .filter_map(|device| self.reports.find_votes(self.shard, device, replica));
        if let Some(late_percent) = votes.filter_map(|votes| votes.late_percent).max() {
            return Some(format!(
                "{name} is not reliably on time: it was late in {late_percent} % of the recent periods"
            ));
        }
        let report = self.reports.0[usize::from(node_id)]?;
        // The text of an unknown alarm would be the faulty node's own.
        let alarms = report.alarms.iter().filter(|alarm| is_impairing(alarm));
        let mut names =
            alarms.map(|alarm| alarm.find_kind().map_or("of a later version", |kind| kind.get_definition().name));
        names.next().map(|alarm| format!("{name} has the alarm {alarm}"))
    }

    /// The stopped replica restarts with the present files, and the replica `node_id` refuses it if it runs with others.
    fn find_rejoin_obstacle(&self, node_id: NodeId) -> Option<String> {
        let running = &self.reports.0[usize::from(node_id)]?.settings;
        let difference = running.describe_differences(&SharedSettings::new(&self.configuration.cluster)).next()?;
        Some(format!("{} would refuse it after a restart: {}", self.get_name(node_id), difference.escape_debug()))
    }

    /// Examines what the remaining nodes get from the replica `node_id`, and what it gets from the sensor nodes.
    fn find_link_fault(&self, node_id: NodeId) -> Option<String> {
        let (name, shard) = (self.get_name(node_id), self.shard);
        let is_heard = |reporter, peer| self.reports.find_link(shard, reporter, peer).is_some_and(|link| link.is_heard);
        let peers = shard.replicas.iter().copied().filter(|&peer| peer != node_id && peer != self.stopped);
        if let Some(peer) = peers.clone().find(|&peer| !is_heard(peer, node_id)) {
            return Some(format!("{} does not confirm that it hears {name}", self.get_name(peer)));
        }
        for reporter in
            peers.chain(self.reports.get_witnesses(shard).map(|device| self.reports.select_actuator(shard, device)))
        {
            if let Some(complaint) = self.reports.find_link(shard, reporter, node_id).and_then(|link| link.complaint) {
                return Some(format!(
                    "{} reports of {name} that {}",
                    self.get_name(reporter),
                    complaint.get_description()
                ));
            }
        }
        // A sensor node is no reason against the stop only if each replica is down or reports that it does not hear it.
        let may_be_heard = |sensor| {
            let may_hear = |&replica: &NodeId| match self.reports.find_link(shard, replica, sensor) {
                Some(link) => link.is_heard,
                None => shard.replicas.iter().any(|&peer| is_heard(peer, replica)),
            };
            shard.replicas.iter().any(may_hear)
        };
        let mut sensors = shard.get_active_devices().flat_map(|device| device.get_sensors());
        let sensor = sensors.find(|&sensor| may_be_heard(sensor) && !is_heard(node_id, sensor))?;
        Some(format!("{name} does not confirm that it hears {}", self.get_name(sensor)))
    }
}
