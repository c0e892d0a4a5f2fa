//! Has an incoming member copy what its peers keep besides the states: the artifacts, the audit log and the history.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use quorumloop_client::{ReplicaServices, ServiceContext};
use quorumloop_configuration::apply::HandoverRequest;
use quorumloop_configuration::management::Handlers;
use quorumloop_engine::Shard;
use quorumloop_history::History;
use quorumloop_wire::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

/// For the requests about the other shards of the same generation.
const BATCHING_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Default)]
struct Progress {
    /// Of the replacement.
    member_generation: u32,
    /// What the thread is doing, or why it has stopped; `None` once it has all.
    task: Option<String>,
    has_failed: bool,
    /// Of the audit log.
    entry_count: usize,
    /// Of the history.
    window_count: usize,
    sample_count: usize,
}

struct Handover {
    context: ServiceContext,
    services: ReplicaServices,
    history: Arc<History>,
    progress: Mutex<BTreeMap<ShardId, Progress>>,
}

impl Handover {
    fn update_progress(&self, shards: &[&Shard], update: impl Fn(&mut Progress)) {
        let mut progress = self.progress.lock();
        shards.iter().for_each(|shard| update(progress.entry(shard.id).or_default()));
    }

    fn copy_data(&self, shards: &[&Shard], peers: &[NodeId]) -> Result<()> {
        self.services.wait_for_artifacts().context("cannot get the artifacts")?;
        let note_entries = |entry_count| {
            // A repetition after a failure is no progress until it gets further.
            self.update_progress(shards, |progress| {
                if entry_count > progress.entry_count {
                    progress.entry_count = entry_count;
                    progress.task = Some(format!("copies the audit log, and has got {entry_count} entries"));
                }
            });
        };
        self.services.copy_audit_log(peers, note_entries).context("cannot copy the audit log")?;
        let note_progress = |sample_count| {
            self.update_progress(shards, |progress| {
                progress.window_count += 1;
                progress.sample_count += sample_count;
                let Progress { window_count, sample_count, .. } = *progress;
                progress.task =
                    Some(format!("copies the history, and has got {sample_count} samples in {window_count} windows"));
            });
        };
        let loops = shards.iter().map(|shard| shard.loops.clone()).collect();
        self.history.copy_samples(loops, peers, note_progress).context("cannot copy the history")
    }

    /// Shards with the same former members are copied together.
    fn copy_shards(&self, shard_ids: &BTreeSet<ShardId>) {
        let (configuration, node_id) = ((self.context.read_configuration)(), (self.context.read_node)().get_id());
        let mut shards_by_peers = BTreeMap::<_, Vec<_>>::new();
        for shard in configuration.cluster.shards.iter().filter(|shard| shard_ids.contains(&shard.id)) {
            let Some(mut peers) = shard.find_former_members() else { continue };
            peers.retain(|&peer| peer != node_id && !configuration.get_node(peer).is_lost());
            peers.sort_unstable();
            shards_by_peers.entry(peers).or_default().push(shard);
        }
        for (peers, shards) in &shards_by_peers {
            let failure = self.copy_data(shards, peers).err().map(|error| format!("{error:#}"));
            self.update_progress(shards, |it| (it.has_failed, it.task) = (failure.is_some(), failure.clone()));
        }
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
    quorumloop_node::spawn_service_thread("handover", move || {
        for shard_id in &shard_ids {
            std::thread::sleep(BATCHING_DELAY);
            copier.copy_shards(&shard_ids.try_iter().chain([shard_id]).collect());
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
