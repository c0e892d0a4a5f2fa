//! Has an incoming member copy what its peers keep besides the states: the artifacts, the audit log and the history.
//! A member copies the last two of removed shards in the same way, before their replicas leave.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_client::{ReplicaServices, ServiceContext};
use quorumloop_configuration::apply::{ArchiveOrder, ArchiveRequest, HandoverRequest};
use quorumloop_configuration::management::Handlers;
use quorumloop_history::History;
use quorumloop_wire::{LoopId, NodeId, QUORUM_SIZE, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

/// For the requests about the other shards of the same generation.
const BATCHING_DELAY: Duration = Duration::from_millis(50);

/// Whose data is copied.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Shard(ShardId),
    RemovedLoops(ArchiveOrder),
}

#[derive(Clone, Default)]
struct Progress {
    /// Of the replacement, or of the configuration for the loops without a shard.
    generation: Option<u32>,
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
    fn update_progress(&self, subjects: &[Subject], update: impl Fn(&mut Progress)) {
        let mut progress = self.progress.lock();
        subjects.iter().for_each(|subject| update(progress.entry(subject.clone()).or_default()));
    }

    /// Without `loops`, it copies only those that have no shard.
    fn copy_data(&self, subjects: &[Subject], loops: Vec<Range<LoopId>>, peers: &[NodeId]) -> Result<()> {
        self.services.wait_for_artifacts().context("cannot get the artifacts")?;
        let note_entries = |entry_count| {
            // A repetition after a failure is no progress until it gets further.
            self.update_progress(subjects, |progress| {
                if entry_count > progress.entry_count {
                    progress.entry_count = entry_count;
                    progress.task = Some(format!("copies the audit log, and has got {entry_count} entries"));
                }
            });
        };
        // A faulty peer must not block its own removal. Any 3 members include 2 correct ones, but spares can be of any former shards.
        let answer_count_min =
            if loops.is_empty() { peers.len().saturating_sub(1) } else { QUORUM_SIZE.min(peers.len()) };
        self.services.copy_audit_log(peers, answer_count_min, note_entries).context("cannot copy the audit log")?;
        let note_progress = |sample_count| {
            self.update_progress(subjects, |progress| {
                progress.window_count += 1;
                progress.sample_count += sample_count;
                let Progress { window_count, sample_count, .. } = *progress;
                progress.task =
                    Some(format!("copies the history, and has got {sample_count} samples in {window_count} windows"));
            });
        };
        self.history.copy_samples(loops, peers, note_progress).context("cannot copy the history")
    }

    fn finish_progress(&self, subjects: &[Subject], result: Result<()>) {
        let failure = result.err().map(|error| format!("{error:#}"));
        self.update_progress(subjects, |it| (it.has_failed, it.task) = (failure.is_some(), failure.clone()));
    }

    /// Shards with the same former members are copied together.
    fn copy_subjects(&self, subjects: &BTreeSet<Subject>) {
        let (configuration, node_id) = ((self.context.read_configuration)(), (self.context.read_node)().get_id());
        let mut shards_by_peers = BTreeMap::<_, Vec<_>>::new();
        for shard in configuration.cluster.shards.iter().filter(|shard| subjects.contains(&Subject::Shard(shard.id))) {
            let Some(mut peers) = shard.find_former_members() else { continue };
            peers.retain(|&peer| peer != node_id && !configuration.get_node(peer).is_lost());
            peers.sort_unstable();
            shards_by_peers.entry(peers).or_default().push(shard);
        }
        for (peers, shards) in &shards_by_peers {
            let (subjects, loops): (Vec<_>, _) =
                shards.iter().map(|it| (Subject::Shard(it.id), it.loops.clone())).unzip();
            self.finish_progress(&subjects, self.copy_data(&subjects, loops, peers));
        }
        for subject in subjects {
            let Subject::RemovedLoops(ArchiveOrder { spare_ids, .. }) = subject else { continue };
            let subjects = std::slice::from_ref(subject);
            let result = self.check_spares(spare_ids).and_then(|()| self.copy_data(subjects, Vec::new(), spare_ids));
            self.finish_progress(subjects, result);
        }
    }

    /// Nothing is copied of a shard that the running generation still has.
    fn check_spares(&self, spare_ids: &[NodeId]) -> Result<()> {
        let configuration = (self.context.read_configuration)();
        let is_spare = |&id| configuration.find_node(id).is_some() && !configuration.plan.needs_replica(id);
        let generation = configuration.plan.generation;
        ensure!(spare_ids.iter().all(is_spare), "it runs generation {generation}, which has other spares");
        Ok(())
    }

    /// Returns the task of the copy for `generation`. The first call starts that copy, as does one after a failure.
    fn poll_copy(&self, subject: Subject, generation: u32, sender: &Sender<Subject>) -> Result<Option<String>> {
        let mut all_progress = self.progress.lock();
        let (progress, generation) = (all_progress.entry(subject.clone()).or_default(), Some(generation));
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
    handlers.add_handler(move |request: ArchiveRequest| {
        let configuration = (archiver.context.read_configuration)();
        let subject = Subject::RemovedLoops(request.open_order(&configuration)?);
        archiver.poll_copy(subject, configuration.plan.generation, &archive_sender)
    });
    handlers.add_handler(move |HandoverRequest(shard_id)| {
        let node = (handover.context.read_node)();
        let shard = node.get_shards().find(|it| it.id == shard_id && it.find_incoming() == Some(node.get_id()));
        let member_generation = shard.with_context(|| format!("it does not join shard {shard_id}"))?.member_generation;
        handover.poll_copy(Subject::Shard(shard_id), member_generation, &sender)
    });
    Ok(())
}
