//! Saves the audit entries and the telemetry of removed shards before their last replicas leave.

use super::messages::{ArchiveOrder, ArchiveRequest, SignedOrder};
use super::survey::NodeView;
use crate::NodeKind;
use crate::configuration::plan::Plan;
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use anyhow::{Result, bail};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{ClusterId, QUORUM_SIZE, SecretKey, WEAK_QUORUM_SIZE};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a copy may show no progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

fn has_removed_shard(plan: &Plan) -> bool {
    let loop_count: usize = plan.descriptors.iter().map(|descriptor| descriptor.shard.loops.len()).sum();
    loop_count != plan.next_ids.r#loop as usize
}

/// True if no spare can leave until the nodes run `base`. The replicas `behind_names` have only stored that, and a member copies
/// nothing of a shard that its running generation still has.
pub fn needs_activation(base: &Plan, behind_names: &BTreeSet<&str>) -> bool {
    let behind_ids = behind_names.iter().filter_map(|&name| base.node_ids.get(name));
    let behind_count = behind_ids.filter(|id| base.descriptors[0].shard.replicas.contains(id)).count();
    has_removed_shard(base) && behind_count >= WEAK_QUORUM_SIZE
}

/// Has the members of the first shard copy what the spare replicas have of the loops without a shard, if one of `removed_views`
/// is such a spare. `views` are the remaining nodes, which run `base`. The spares `lost_names` are left out.
pub fn archive_removed_loops(
    base: &Plan,
    [views, removed_views]: [&[&NodeView]; 2],
    lost_names: &[String],
    (cluster_id, operator_key): (&ClusterId, &SecretKey),
    output: &mut dyn Write,
) -> Result<()> {
    let is_running_replica = |view: &&NodeView| view.is_running && view.node.kind == NodeKind::Replica;
    let find_spare_id = |view: &&NodeView| {
        let is_available = is_running_replica(view) && !lost_names.contains(&view.node.name);
        base.node_ids.get(&view.node.name).copied().filter(|&id| is_available && !base.needs_replica(id))
    };
    let spare_ids = Vec::from_iter(views.iter().chain(removed_views).filter_map(find_spare_id));
    let has_leaving_spare = removed_views.iter().find_map(find_spare_id).is_some();
    // What only one replica has is unconfirmed, and is not copied.
    if !has_removed_shard(base) || !has_leaving_spare || spare_ids.len() < WEAK_QUORUM_SIZE {
        return Ok(());
    }
    let order = &ArchiveOrder { nonce: read_system_clock().now, spare_ids };
    let request = &ArchiveRequest(SignedOrder::new(order, cluster_id, operator_key)?);
    let members = &base.descriptors[0].shard.replicas;
    let is_member = |view: &&NodeView| base.node_ids.get(&view.node.name).is_some_and(|id| members.contains(id));
    let copiers = Vec::from_iter(views.iter().copied().filter(is_member).filter(is_running_replica));
    // By name: the last task of each member that has not finished, and since when it has had that.
    let mut tasks = BTreeMap::<_, (String, Instant)>::new();
    for poll_index in 0.. {
        let results = map_in_parallel(&copiers, CLIENT_THREAD_COUNT, |view| view.send_request(request));
        for (view, result) in copiers.iter().zip(results) {
            match result.unwrap_or_else(|error| Some(format!("{error:#}"))) {
                None => _ = tasks.remove(&view.node.name),
                Some(task) if tasks.get(&view.node.name).is_some_and(|(former, _)| *former == task) => {}
                Some(task) => _ = tasks.insert(&view.node.name, (task, Instant::now())),
            }
        }
        if copiers.len() - tasks.len() >= QUORUM_SIZE {
            break;
        }
        let stalled_tasks = Vec::from_iter(tasks.iter().filter(|(_, (_, since))| since.elapsed() >= PROGRESS_TIMEOUT));
        if copiers.len() - stalled_tasks.len() < QUORUM_SIZE {
            let causes = stalled_tasks.iter().map(|(name, (task, _))| format!("; {name}: {}", task.escape_debug()));
            bail!(
                "the leaving replicas may have the only audit entries and telemetry of removed loops, and fewer than \
                 {QUORUM_SIZE} members of shard {} can copy those{}. Repeat `apply`, or pass --lost with the name of each \
                 spare without whose data it may go on",
                base.descriptors[0].shard.id,
                String::from_iter(causes)
            );
        }
        if poll_index == 0 {
            writeln!(output, "The remaining replicas copy the audit entries and the telemetry of removed loops.")?;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
