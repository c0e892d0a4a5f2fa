//! Assigns the nodes' alarms to sites and nodes. One replica alone cannot raise an alarm about a site.

use crate::report::NodeReport;
use quorumloop_alarm::Alarm;
use quorumloop_configuration::{Configuration, NodeKind, Site};
use quorumloop_wire::{LoopId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// By name and cause: the loops whose alarm a device node or 2 of their replicas report.
pub struct ConfirmedAlarms<'a>(BTreeMap<(&'a str, &'a str), BTreeSet<LoopId>>);

impl<'a> ConfirmedAlarms<'a> {
    /// `reports` has one entry per node, by id.
    pub fn new(configuration: &Configuration, reports: &[Option<&'a NodeReport>]) -> Self {
        let (mut confirmed, mut first_reporters) = (Self(BTreeMap::new()), BTreeMap::<_, NodeId>::new());
        for node in &configuration.nodes {
            let has_role = |loop_id: &&LoopId| {
                configuration.cluster.find_shard(**loop_id).is_some_and(|shard| {
                    shard.replicas.contains(&node.id) || shard.get_device(**loop_id).get_nodes().any(|id| id == node.id)
                })
            };
            for alarm in reports[usize::from(node.id)].iter().flat_map(|report| &report.alarms) {
                let key = (&*alarm.name, &*alarm.cause);
                for &loop_id in alarm.loops.iter().filter(has_role) {
                    let first_reporter = *first_reporters.entry((key, loop_id)).or_insert(node.id);
                    if node.kind != NodeKind::Replica || first_reporter != node.id {
                        confirmed.0.entry(key).or_default().insert(loop_id);
                    }
                }
            }
        }
        confirmed
    }

    pub fn list_site_alarms(&self, site: &Site) -> Vec<Alarm> {
        let alarms = self.0.iter().map(|(&(name, cause), loops)| Alarm {
            name: name.into(),
            cause: cause.into(),
            loops: site.loops.iter().copied().filter(|loop_id| loops.contains(loop_id)).collect(),
        });
        alarms.filter(|alarm| !alarm.loops.is_empty()).collect()
    }

    /// Returns the alarms of `report` that no site shows.
    pub fn list_node_alarms(&self, report: &NodeReport) -> Vec<Alarm> {
        let remove_confirmed_loops = |alarm: &Alarm| {
            let confirmed = self.0.get(&(&*alarm.name, &*alarm.cause));
            let mut remainder = alarm.clone();
            remainder.loops.retain(|loop_id| !confirmed.is_some_and(|loops| loops.contains(loop_id)));
            (alarm.loops.is_empty() || !remainder.loops.is_empty()).then_some(remainder)
        };
        report.alarms.iter().filter_map(remove_confirmed_loops).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_configuration::init::{DeploymentParameters, create_deployment};

    #[test]
    fn an_alarm_belongs_to_its_reporter_after_a_node_with_a_lower_id_was_removed() {
        let mut registry = quorumloop_controller::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let parameters = DeploymentParameters {
            controller: "inverter".into(),
            controller_parameters: BTreeMap::new(),
            period_us: 2000.0,
            delay_bound_us: 200.0,
            loop_count: 1,
            replicas: vec!["127.0.0.1".into(); 4],
            sites: vec![["127.0.0.1".into(), "127.0.0.1".into()]; 2],
        };
        let mut configuration = create_deployment(tempfile::tempdir().unwrap().path(), &parameters, &registry).unwrap();
        let alarms = vec![Alarm { name: "latched".into(), cause: String::new(), loops: vec![1] }];
        let (report, mut reports) =
            (NodeReport { alarms, ..NodeReport::default() }, vec![None; configuration.get_node_id_end()]);
        reports[usize::from(configuration.sites[1].actuator)] = Some(&report);
        configuration.nodes.remove(0);
        assert_eq!(
            ConfirmedAlarms::new(&configuration, &reports).list_site_alarms(&configuration.sites[1]),
            report.alarms
        );
    }
}
