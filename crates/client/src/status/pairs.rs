//! Judges a sensor or actuator node that has a partner: whether it does its job, and whether that partner can do it alone.

use super::verdict::NodeReports;
use crate::report::NodeReport;
use quorumloop_configuration::{Configuration, Site};
use quorumloop_engine::Shard;
use quorumloop_wire::NodeId;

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

/// Returns what keeps `partner` from serving the shard alone.
fn find_partner_fault(shard: &Shard, partner: NodeId, reports: NodeReports) -> Option<&'static str> {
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
        find_partner_fault(shard, partner, reports).map(|fault| format!("{} {fault}", get_name(partner)))
    });
    let mut warnings = Vec::new();
    let Some(report) = reports.0[usize::from(node_id)] else { return Some((stop_hazard, warnings)) };
    let count_loops = |shard, node| reports.find_controlled_count(shard, node).unwrap_or(0);
    if let Some((_, partner)) = partners.find(|&(shard, id)| count_loops(shard, node_id) < count_loops(shard, id)) {
        warnings.push(format!("only {} applies the setpoints of some loops", get_name(partner)));
    }
    if report.deadlines.as_ref().is_some_and(|deadlines| deadlines.is_restart_loop) {
        warnings.push("it keeps restarting".into());
    }
    Some((stop_hazard, warnings))
}
