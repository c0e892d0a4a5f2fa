//! Gives a replica each artifact that its loops' states name, and deletes those that it no longer needs.

use super::{ArtifactStore, fetch_artifact};
use crate::ServiceContext;
use anyhow::Result;
use quorumloop_alarm::AlarmKind;
use quorumloop_controller::ArtifactHash;
use quorumloop_controller::commands::CommandState;
use quorumloop_wire::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Between attempts to get a missing artifact.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Between checks that the file of a needed artifact is intact.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(600);
/// The attempts that fail before the alarm is raised.
const SILENT_FAILURE_COUNT: usize = 3;

/// What became of an artifact that a state names.
struct Progress {
    next_attempt_at: Instant,
    failure_count: usize,
    failure: String,
}

struct Maintenance {
    store: Arc<ArtifactStore>,
    context: ServiceContext,
    progress: BTreeMap<ArtifactHash, Progress>,
    next_collection_at: Instant,
    alarm_cause: Option<String>,
}

/// The thread runs until the process exits.
pub(super) fn start_maintenance(store: Arc<ArtifactStore>, context: ServiceContext) -> Result<()> {
    let mut maintenance = Maintenance {
        store,
        context,
        progress: BTreeMap::new(),
        next_collection_at: Instant::now(),
        alarm_cause: None,
    };
    std::thread::Builder::new().name("artifacts".into()).spawn(move || {
        loop {
            maintenance.update_artifacts();
            std::thread::sleep(POLL_INTERVAL);
        }
    })?;
    Ok(())
}

impl Maintenance {
    /// Returns the artifacts that the certified and the saved states name, each with the replicas of those loops. The flag
    /// says that every loop has a certified state.
    fn list_needed_artifacts(&self) -> (BTreeMap<ArtifactHash, BTreeSet<NodeId>>, bool) {
        let (node, mut needed, mut is_complete) = ((self.context.read_node)(), BTreeMap::<_, BTreeSet<_>>::new(), true);
        for shard in node.get_shards() {
            for status in shard.loops.clone().filter_map(|loop_id| node.command_mailbox.read_status(loop_id)) {
                is_complete &= !status.certified.bytes.is_empty();
                let states = [&status.certified.bytes, &status.saved_bytes].map(|bytes| CommandState::decode(bytes));
                for hash in states.iter().flatten().flat_map(CommandState::list_artifacts) {
                    needed.entry(hash).or_default().extend(shard.replicas.iter().filter(|&&id| id != node.get_id()));
                }
            }
        }
        (needed, is_complete)
    }

    /// Ensures that the artifact is compiled and on the disk. The workers get it even if the disk fails.
    fn obtain_artifact(&self, hash: ArtifactHash, peers: &BTreeSet<NodeId>) -> Result<()> {
        if self.store.read_file(hash).is_ok() {
            return self.store.load_artifact(hash).map(drop);
        }
        let bytes = fetch_artifact(&(self.context.read_configuration)(), &Vec::from_iter(peers.iter().copied()), hash)?;
        self.store.publish_artifact(hash, &self.store.compile_artifact(hash, &bytes)?);
        self.store.write_file(hash, &bytes, true)?;
        tracing::info!("fetched the artifact {hash:.12} from a peer");
        Ok(())
    }

    fn update_artifacts(&mut self) {
        let ((needed, is_complete), now) = (self.list_needed_artifacts(), Instant::now());
        self.progress.retain(|hash, _| needed.contains_key(hash));
        for (&hash, peers) in &needed {
            let previous = self.progress.get(&hash);
            if previous.is_none_or(|progress| now >= progress.next_attempt_at) {
                let (interval, failure_count, failure) = match self.obtain_artifact(hash, peers) {
                    Ok(()) => (CHECK_INTERVAL, 0, String::new()),
                    Err(error) => (RETRY_INTERVAL, previous.map_or(0, |it| it.failure_count) + 1, format!("{error:#}")),
                };
                self.progress
                    .insert(hash, Progress { next_attempt_at: Instant::now() + interval, failure_count, failure });
            }
        }
        let failed = self.progress.values().find(|progress| progress.failure_count > SILENT_FAILURE_COUNT);
        let cause = failed.map(|progress| progress.failure.clone());
        if std::mem::replace(&mut self.alarm_cause, cause.clone()) != cause {
            (self.context.set_alarm)(AlarmKind::ArtifactMissing, cause);
        }
        let needed = needed.into_keys().collect();
        self.store.drop_unused_artifacts(&needed);
        if is_complete && now >= self.next_collection_at {
            self.store.collect_files(&needed);
            self.next_collection_at = now + COLLECTION_INTERVAL;
        }
    }
}
