//! Tells the operator which peer's stored state keeps a loop from starting an epoch.

use crate::observer::Observer;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_engine::Node;

pub fn update_conflict_alarms(node: &Node, configuration: &Configuration, observer: &mut Observer) {
    for shard in node.get_shards().filter(|shard| shard.replicas.contains(&node.get_id())) {
        for loop_id in shard.get_active_loops() {
            let indexes = node.start_conditions.get_conflicting_peers(loop_id).iter();
            let mut peers = indexes.filter_map(|index| configuration.find_node(shard.replicas[index]));
            let cause = peers.next().filter(|_| observer.is_stalled(loop_id)).map(|peer| {
                format!(
                    "only {name} has a state of a later epoch, and it may lack commands that this replica has saved. Start \
                     all 4 replicas. If that is not possible, stop those whose state is outdated, delete their \
                     `checkpoints`, and start them",
                    name = peer.name
                )
            });
            observer.alarms.set_loop_alarm(AlarmKind::StateConflict, loop_id, cause);
        }
    }
}
