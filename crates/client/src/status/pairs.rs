//! Judges a sensor or actuator node that has a partner: whether it does its job, and whether that partner can do it alone.

use super::verdict::NodeReports;
use crate::report::{InvalidReading, MISS_PPM_MAX, NodeReport};
use quorumloop_configuration::{Configuration, Site};
use quorumloop_engine::Shard;
use quorumloop_wire::{NodeId, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;

/// A link is unreliable with this many more recent interruptions than that of the other node of the pair. A restart causes one.
const INTERRUPTION_COUNT_MIN: usize = 2;
/// Fewer misses that the partner covers only prevent its stop.
const WARNING_MISS_PPM_MIN: u64 = 50_000;

/// Returns the reports of the site's actuator nodes that serve the most loops. Any other holds outdated setpoints.
pub fn select_serving_reports<'a>(site: &Site, reports: &[Option<&'a NodeReport>]) -> Vec<&'a NodeReport> {
    let count_loops = |report: &NodeReport| report.shards.values().map(|it| it.controlled_loop_count).sum::<usize>();
    let reports = site.get_actuators().filter_map(|id| reports[usize::from(id)]);
    let count_max = reports.clone().map(count_loops).max();
    reports.filter(|report| Some(count_loops(report)) == count_max).collect()
}

/// Returns the nodes that must do the work of `node_id` while it is stopped, or `None` if some of that work has no other node.
fn list_partners(shard: &Shard, node_id: NodeId) -> Option<Vec<NodeId>> {
    let device = &shard.devices[0];
    let sensors =
        (0..device.sources.len()).map(|source| [Some(device.sources[source]), device.find_second_sensor(source)]);
    let pairs = sensors.chain([[Some(device.actuator), device.second_actuator]]);
    let own_pairs = pairs.filter(|pair| pair.contains(&Some(node_id)));
    own_pairs.map(|[first, second]| if first == Some(node_id) { second } else { first }).collect()
}

/// One node of a pair, judged by whether it could do the work of `other` too.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    configuration: &'a Configuration,
    shard: &'a Shard,
    node_id: NodeId,
    other: NodeId,
    reports: NodeReports<'a>,
}

impl Candidate<'_> {
    fn is_actuator(self) -> bool {
        self.shard.devices[0].has_actuator(self.node_id)
    }

    /// True if `reporter` hears `other` well and this node not.
    fn has_worse_link(self, reporter: NodeId) -> bool {
        let [own, other] = [self.node_id, self.other]
            .map(|peer| self.reports.find_link(self.shard, reporter, peer).unwrap_or_default());
        other.is_heard
            && (!own.is_heard
                || own.interruption_count >= other.interruption_count.saturating_add(INTERRUPTION_COUNT_MIN))
    }

    /// Returns a sensor node that gets feedback only from `other`.
    fn find_sensor_without_feedback(self) -> Option<String> {
        let sensor =
            self.shard.devices[0].get_sensors().find(|&sensor| self.is_actuator() && self.has_worse_link(sensor))?;
        Some(format!("does not get its feedback to {}", self.configuration.get_node(sensor).name))
    }

    /// Returns a reading that only `other` has.
    fn find_invalid_reading(self, is_relevant: fn(&InvalidReading) -> bool) -> Option<String> {
        let list_readings =
            |node_id: NodeId| self.reports.0[usize::from(node_id)].into_iter().flat_map(|it| &it.invalid_readings);
        let get_key = |reading: &InvalidReading| (reading.loop_id, reading.source, reading.channel);
        let other_readings = BTreeMap::from_iter(list_readings(self.other).map(|it| (get_key(it), it.is_current)));
        let is_shared = |reading: &InvalidReading| other_readings.get(&get_key(reading)) >= Some(&reading.is_current);
        let device = &self.shard.devices[0];
        let is_supplied_by_other = |source: usize| {
            device
                .sources
                .get(source)
                .is_some_and(|&first| first == self.other || device.find_second_sensor(source) == Some(self.other))
        };
        let reading = list_readings(self.node_id)
            .filter(|reading| is_relevant(reading) && self.shard.loops.contains(&reading.loop_id))
            .find(|reading| is_supplied_by_other(reading.source) && !is_shared(reading))?;
        let channel = self.configuration.cluster.program.get_description().channels.get(reading.channel)?;
        Some(format!("has no valid reading of {} on loop {}", channel.name, reading.loop_id))
    }

    fn find_covered_misses(self, ppm_max: u64) -> Option<String> {
        let ppm = self.reports.0[usize::from(self.node_id)]?.covered_miss_ppm;
        (ppm > ppm_max).then(|| format!("has missed {:.1} % of its deadlines in the last 30 s", ppm as f64 / 1e4))
    }

    /// Returns what keeps this node from serving the shard alone.
    fn find_fault(self) -> Option<String> {
        let find_report = |node_id: NodeId| self.reports.0[usize::from(node_id)];
        let device_nodes = self.shard.devices[0].get_nodes().filter(|&id| id != self.node_id);
        let is_simulated = find_report(self.node_id).is_some_and(|report| report.is_simulated);
        if is_simulated && device_nodes.filter_map(find_report).any(|report| !report.is_simulated) {
            return Some("runs the simulated plant".into());
        }
        let replicas = self.shard.replicas.iter().filter(|&&replica| self.has_worse_link(replica));
        let has_unreliable_links = !self.is_actuator() && replicas.count() >= WEAK_QUORUM_SIZE;
        (find_node_fault(self.shard, self.node_id, self.reports).map(String::from))
            .or_else(|| has_unreliable_links.then(|| "is not reliably heard by the replicas".into()))
            .or_else(|| self.find_covered_misses(MISS_PPM_MAX))
            .or_else(|| self.find_sensor_without_feedback())
            .or_else(|| self.find_unconfirmed_feedback())
            .or_else(|| self.find_invalid_reading(|_| true))
    }

    /// A sensor node that runs without answering gives no evidence that the feedback arrives.
    fn find_unconfirmed_feedback(self) -> Option<String> {
        let is_running = |sensor| {
            let links =
                self.shard.replicas.iter().filter_map(|&replica| self.reports.find_link(self.shard, replica, sensor));
            links.filter(|link| link.is_heard).count() >= WEAK_QUORUM_SIZE
        };
        let mut silent_sensors =
            self.shard.devices[0].get_sensors().filter(|&id| self.reports.0[usize::from(id)].is_none());
        let sensor = silent_sensors.find(|&sensor| self.is_actuator() && is_running(sensor))?;
        Some(format!("may not reach {}, which does not answer", self.configuration.get_node(sensor).name))
    }

    /// Returns a fault that lasts, and that `other` hides.
    fn find_hidden_fault(self) -> Option<String> {
        (self.find_covered_misses(WARNING_MISS_PPM_MIN))
            .or_else(|| self.find_sensor_without_feedback())
            .or_else(|| self.find_invalid_reading(|reading| reading.is_stale))
    }
}

/// Examines the answer, the alarms and the links to the replicas of `partner`.
fn find_node_fault(shard: &Shard, partner: NodeId, reports: NodeReports) -> Option<&'static str> {
    let Some(report) = reports.0[usize::from(partner)] else { return Some("does not answer") };
    let is_actuator = shard.devices[0].has_actuator(partner);
    // Only a replica that the other node of the pair reaches can be expected to reach this one.
    let count_links = |node| {
        let links = shard.replicas.iter().filter_map(|&replica| match is_actuator {
            true => reports.find_link(shard, node, replica),
            false => reports.find_link(shard, replica, node),
        });
        links.filter(|link| link.is_heard).count()
    };
    let link_count_max = list_partners(shard, partner).into_iter().flatten().map(count_links).max().unwrap_or(0);
    if is_actuator && reports.find_controlled_count(shard, partner) != Some(shard.count_active_loops(&shard.loops)) {
        Some("does not apply the setpoints of all loops")
    } else if count_links(partner) < link_count_max.max(shard.replicas.len() - 1) {
        Some("is not connected to all replicas")
    } else {
        (!report.alarms.is_empty()).then_some("has an alarm")
    }
}

/// Returns the node's stop hazard and its warnings, or `None` unless it has a partner in each of its shards.
pub fn evaluate_pair(
    configuration: &Configuration,
    node_id: NodeId,
    reports: NodeReports,
) -> Option<(Option<String>, Vec<String>)> {
    let shards = configuration.cluster.get_shards_of(node_id);
    let pairs = shards.map(|shard| Some((shard, list_partners(shard, node_id)?))).collect::<Option<Vec<_>>>()?;
    let mut partners = pairs.iter().flat_map(|(shard, partners)| partners.iter().map(move |&id| (*shard, id)));
    let get_name = |node_id| &configuration.get_node(node_id).name;
    let stop_hazard = partners.clone().find_map(|(shard, partner)| {
        Candidate { configuration, shard, node_id: partner, other: node_id, reports }
            .find_fault()
            .map(|fault| format!("{} {fault}", get_name(partner)))
    });
    let mut warnings = Vec::new();
    let Some(report) = reports.0[usize::from(node_id)] else { return Some((stop_hazard, warnings)) };
    let count_loops = |shard, node| reports.find_controlled_count(shard, node).unwrap_or(0);
    let find_hidden_fault =
        |(shard, other)| Candidate { configuration, shard, node_id, other, reports }.find_hidden_fault();
    warnings.extend(partners.clone().find_map(find_hidden_fault).map(|fault| format!("it {fault}")));
    if let Some((_, partner)) = partners.find(|&(shard, id)| count_loops(shard, node_id) < count_loops(shard, id)) {
        warnings.push(format!("only {} applies the setpoints of some loops", get_name(partner)));
    }
    if report.deadlines.as_ref().is_some_and(|deadlines| deadlines.is_restart_loop) {
        warnings.push("it keeps restarting".into());
    }
    Some((stop_hazard, warnings))
}
