//! Saves the audit entries and the telemetry of removed shards before their last replicas leave.

use super::messages::ArchiveRequest;
use super::survey::NodeView;
use crate::NodeKind;
use crate::configuration::plan::Plan;
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use anyhow::{Result, bail};
use quorumloop_wire::{QUORUM_SIZE, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a copy may show no progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

/// Has the members of the first shard copy what the spare replicas have of the loops without a shard, if one of `removed_views`
/// is such a spare. `views` are the remaining nodes, which run `base`.
pub fn archive_removed_loops(
    base: &Plan,
    views: &[&NodeView],
    removed_views: &[&NodeView],
    output: &mut dyn Write,
) -> Result<()> {
    let loop_count: usize = base.descriptors.iter().map(|descriptor| descriptor.shard.loops.len()).sum();
    let is_running_replica = |view: &&NodeView| view.is_running && view.node.kind == NodeKind::Replica;
    let is_spare = |view: &&NodeView| {
        is_running_replica(view) && base.node_ids.get(&view.node.name).is_some_and(|&id| !base.needs_replica(id))
    };
    // What only one replica has is unconfirmed, and is not copied.
    let has_witnesses = views.iter().chain(removed_views).filter(|view| is_spare(view)).count() >= WEAK_QUORUM_SIZE;
    if loop_count == base.next_ids.r#loop as usize || !removed_views.iter().any(is_spare) || !has_witnesses {
        return Ok(());
    }
    let members = &base.descriptors[0].shard.replicas;
    let is_member = |view: &&NodeView| base.node_ids.get(&view.node.name).is_some_and(|id| members.contains(id));
    let copiers = Vec::from_iter(views.iter().copied().filter(is_member).filter(is_running_replica));
    // By name: the last task of each member that has not finished, and since when it has had that.
    let mut tasks = BTreeMap::<_, (String, Instant)>::new();
    for poll_index in 0.. {
        let results = map_in_parallel(&copiers, CLIENT_THREAD_COUNT, |view| view.send_request(&ArchiveRequest));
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
                 {QUORUM_SIZE} members of shard {} can copy those{}. Repeat `apply`, or stop the leaving replicas to go on \
                 without their data",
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
