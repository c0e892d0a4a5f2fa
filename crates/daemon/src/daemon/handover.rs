//! Has an incoming member copy what its peers keep besides the states: the artifacts, the audit log and the history.
//! A member copies the last two of removed shards in the same way, before their replicas leave.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use quorumloop_client::{ReplicaServices, ServiceContext};
use quorumloop_configuration::NodeKind;
use quorumloop_configuration::apply::{ArchiveRequest, HandoverRequest};
use quorumloop_configuration::management::Handlers;
use quorumloop_engine::Shard;
use quorumloop_history::History;
use quorumloop_wire::{NodeId, ShardId, WEAK_QUORUM_SIZE};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

/// For the requests about the other shards of the same generation.
const BATCHING_DELAY: Duration = Duration::from_millis(50);

/// The shard whose data is copied, or `None` for the loops without a shard.
type Subject = Option<ShardId>;

#[derive(Clone, Default)]
struct Progress {
    /// Of the replacement, or of the configuration for the loops without a shard.
    generation: u32,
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
    progress: Mutex<BTreeMap<Subject, Progress>>,
}

impl Handover {
    /// Without `shards`, it updates the progress of the loops without a shard.
    fn update_progress(&self, shards: &[&Shard], update: impl Fn(&mut Progress)) {
        let mut progress = self.progress.lock();
        let subjects = shards.iter().map(|shard| Some(shard.id)).chain(shards.is_empty().then_some(None));
        subjects.for_each(|subject| update(progress.entry(subject).or_default()));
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

    fn finish_progress(&self, shards: &[&Shard], result: Result<()>) {
        let failure = result.err().map(|error| format!("{error:#}"));
        self.update_progress(shards, |it| (it.has_failed, it.task) = (failure.is_some(), failure.clone()));
    }

    /// Shards with the same former members are copied together.
    fn copy_subjects(&self, subjects: &BTreeSet<Subject>) {
        let (configuration, node_id) = ((self.context.read_configuration)(), (self.context.read_node)().get_id());
        let mut shards_by_peers = BTreeMap::<_, Vec<_>>::new();
        for shard in configuration.cluster.shards.iter().filter(|shard| subjects.contains(&Some(shard.id))) {
            let Some(mut peers) = shard.find_former_members() else { continue };
            peers.retain(|&peer| peer != node_id && !configuration.get_node(peer).is_lost());
            peers.sort_unstable();
            shards_by_peers.entry(peers).or_default().push(shard);
        }
        for (peers, shards) in &shards_by_peers {
            self.finish_progress(shards, self.copy_data(shards, peers));
        }
        if subjects.contains(&None) {
            let replicas = configuration.nodes.iter().filter(|node| node.kind == NodeKind::Replica && !node.is_lost());
            let spares = replicas.filter(|node| configuration.cluster.get_shards_of(node.id).next().is_none());
            let running_spares = spares.filter(|node| configuration.fetch_stored_generation(node).is_ok());
            let peers = Vec::from_iter(running_spares.map(|node| node.id));
            // What only one replica has is unconfirmed.
            self.finish_progress(
                &[],
                if peers.len() < WEAK_QUORUM_SIZE { Ok(()) } else { self.copy_data(&[], &peers) },
            );
        }
    }

    /// Returns the task of the copy for `generation`. The first call starts that copy, as does one after a failure.
    fn poll_copy(&self, subject: Subject, generation: u32, sender: &Sender<Subject>) -> Result<Option<String>> {
        let mut all_progress = self.progress.lock();
        let progress = all_progress.entry(subject).or_default();
        let is_new = progress.generation != generation;
        if is_new {
            let task = Some("copies the artifacts and the audit log".into());
            *progress = Progress { generation, task, ..Progress::default() };
        }
        if std::mem::take(&mut progress.has_failed) || is_new {
            sender.send(subject)?;
        }
        Ok(progress.task.clone())
    }
}

/// A restart repeats each copy.
pub fn start_service(
    handlers: &mut Handlers,
    context: ServiceContext,
    services: ReplicaServices,
    history: Arc<History>,
) -> std::io::Result<()> {
    let (handover, (sender, subjects)) =
        (Arc::new(Handover { context, services, history, progress: Mutex::default() }), channel());
    let copier = handover.clone();
    quorumloop_node::spawn_service_thread("handover", move || {
        for subject in &subjects {
            std::thread::sleep(BATCHING_DELAY);
            copier.copy_subjects(&subjects.try_iter().chain([subject]).collect());
        }
    })?;
    let (archiver, archive_sender) = (handover.clone(), sender.clone());
    handlers.add_handler(move |ArchiveRequest| {
        archiver.poll_copy(None, (archiver.context.read_configuration)().plan.generation, &archive_sender)
    });
    handlers.add_handler(move |HandoverRequest(shard_id)| {
        let node = (handover.context.read_node)();
        let shard = node.get_shards().find(|it| it.id == shard_id && it.find_incoming() == Some(node.get_id()));
        let member_generation = shard.with_context(|| format!("it does not join shard {shard_id}"))?.member_generation;
        handover.poll_copy(Some(shard_id), member_generation, &sender)
    });
    Ok(())
}
