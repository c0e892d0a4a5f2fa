//! Has an incoming member copy what its peers keep besides the states: the artifacts, the audit log and the history.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use quorumloop_client::{ReplicaServices, ServiceContext};
use quorumloop_configuration::apply::HandoverRequest;
use quorumloop_configuration::management::Handlers;
use quorumloop_history::History;
use quorumloop_wire::{ShardId, Time};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::channel;

#[derive(Clone, Default)]
struct Progress {
    /// Of the replacement.
    member_generation: u32,
    /// What the thread is doing, or why it has stopped; `None` once it has all.
    task: Option<String>,
    has_failed: bool,
    /// See [`History::copy_samples`].
    next_times: [Time; 2],
}

struct Handover {
    context: ServiceContext,
    services: ReplicaServices,
    history: Arc<History>,
    progress: Mutex<BTreeMap<ShardId, Progress>>,
}

impl Handover {
    fn update_progress(&self, shard_id: ShardId, update: impl FnOnce(&mut Progress)) {
        update(self.progress.lock().entry(shard_id).or_default());
    }

    fn copy_data(&self, shard_id: ShardId) -> Result<()> {
        let configuration = (self.context.read_configuration)();
        let shard = configuration.cluster.shards.iter().find(|shard| shard.id == shard_id);
        let (shard, mut peers) =
            shard.and_then(|it| Some((it, it.find_former_members()?))).context("the replacement has ended")?;
        peers.retain(|&peer| peer != (self.context.read_node)().get_id() && !configuration.get_node(peer).is_lost());
        self.services.wait_for_artifacts().context("cannot get the artifacts")?;
        self.services.copy_audit_log(&peers).context("cannot copy the audit log")?;
        let next_times = self.progress.lock()[&shard_id].next_times;
        let note_progress = |next_times: [Time; 2]| {
            let seconds = next_times.map(|time| time / 1_000_000_000).into_iter().filter(|&it| it > 0).min();
            let task = format!("copies the history, and has reached the Unix time {}", seconds.unwrap_or(0));
            self.update_progress(shard_id, |progress| (progress.next_times, progress.task) = (next_times, Some(task)));
        };
        let loops = Vec::from_iter(shard.get_active_loops());
        self.history.copy_samples((&loops, &peers), next_times, note_progress).context("cannot copy the history")
    }
}

/// The first request for a shard starts its copy, as does one after a failure. A restart repeats it.
pub fn start_service(
    handlers: &mut Handlers,
    context: ServiceContext,
    services: ReplicaServices,
    history: Arc<History>,
) -> std::io::Result<()> {
    let (handover, (sender, shard_ids)) =
        (Arc::new(Handover { context, services, history, progress: Mutex::default() }), channel());
    let copier = handover.clone();
    std::thread::Builder::new().name("handover".into()).spawn(move || {
        for shard_id in shard_ids {
            let failure = copier.copy_data(shard_id).err().map(|error| format!("{error:#}"));
            copier.update_progress(shard_id, |progress| {
                (progress.has_failed, progress.task) = (failure.is_some(), failure)
            });
        }
    })?;
    handlers.add_handler(move |HandoverRequest(shard_id)| {
        let node = (handover.context.read_node)();
        let shard = node.get_shards().find(|it| it.id == shard_id && it.find_incoming() == Some(node.get_id()));
        let member_generation = shard.with_context(|| format!("it does not join shard {shard_id}"))?.member_generation;
        let mut all_progress = handover.progress.lock();
        let progress = all_progress.entry(shard_id).or_default();
        let is_new = progress.member_generation != member_generation;
        if is_new {
            let task = Some("copies the artifacts and the audit log".into());
            *progress = Progress { member_generation, task, ..Progress::default() };
        }
        if std::mem::take(&mut progress.has_failed) || is_new {
            sender.send(shard_id)?;
        }
        Ok(progress.task.clone())
    });
    Ok(())
}
