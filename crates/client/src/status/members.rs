//! Tells `apply` which members the other nodes of their shards do not see voting, and which cannot save a command.

use super::State;
use super::verdict::NodeReports;
use crate::report::fetch_reports;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::{MemberFault, MemberFaults};

/// A member whose actuator node does not answer is judged by its peers alone.
pub fn list_member_faults(configuration: &Configuration) -> MemberFaults {
    let nodes = Vec::from_iter(configuration.nodes.iter().filter(|node| !node.is_lost()));
    let (responses, mut reports) = (fetch_reports(configuration, &nodes), vec![None; configuration.get_node_id_end()]);
    nodes.iter().zip(&responses).for_each(|(node, response)| reports[usize::from(node.id)] = response.as_ref().ok());
    let mut faults = MemberFaults::new();
    for shard in &configuration.cluster.shards {
        for (replica, &node_id) in shard.replicas.iter().enumerate() {
            let (state, reason) = NodeReports(&reports).evaluate_replica(shard, replica);
            let mut alarms = reports[usize::from(node_id)].iter().flat_map(|report| &report.alarms);
            if ![State::Voting, State::Unknown].contains(&state) {
                faults.insert((shard.id, node_id), MemberFault { reason, is_lasting: state == State::Disagreeing });
            } else if alarms.any(|alarm| alarm.find_kind() == Some(AlarmKind::CheckpointsUnsaved)) {
                // A command is confirmed only once 3 members have saved it.
                faults.insert(
                    (shard.id, node_id),
                    MemberFault { reason: "its disk fails to save checkpoints", is_lasting: true },
                );
            }
        }
    }
    faults
}
