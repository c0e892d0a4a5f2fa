//! Gives a replica each artifact that its loops' states name, and deletes those that it no longer needs.

use super::{ArtifactStore, fetch_artifact, fetch_programs, list_dependencies};
use crate::ServiceContext;
use anyhow::Result;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::apply::read_artifact_file;
use quorumloop_controller::commands::{Action, CommandState};
use quorumloop_controller::{ArtifactHash, ProgramArtifact, defer_optimization};
use quorumloop_engine::Node;
use quorumloop_node::CheckpointFile;
use quorumloop_wire::{Certificate, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A step that lacks an artifact ends this wait.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// It limits the work that a faulty replica's candidates can cause in that way.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(10);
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
    dependencies: Vec<ArtifactHash>,
}

struct Maintenance {
    store: Arc<ArtifactStore>,
    context: ServiceContext,
    progress: BTreeMap<ArtifactHash, Progress>,
    next_collection_at: Instant,
    alarm_cause: Option<String>,
}

/// Artifacts, each with the peers that can have it.
type Sources = BTreeMap<ArtifactHash, BTreeSet<NodeId>>;

/// Lists what the states in the checkpoint file name, if those need no conversion. The mailbox has the others.
fn list_stored_artifacts(context: &ServiceContext) -> Vec<ArtifactHash> {
    let (cluster, path) = ((context.read_node)().cluster, CheckpointFile::get_path(&context.data_directory));
    let file = std::fs::read(path).ok().and_then(|bytes| CheckpointFile::decode(&bytes, &cluster.id).ok());
    let states = file.iter().flat_map(|file| &file.certificates).filter_map(|(&loop_id, bytes)| {
        Certificate::parse_state(bytes).ok().filter(|state| cluster.has_current_binding(loop_id, state))
    });
    states.flat_map(|state| cluster.program.get_command_state(state).list_artifacts()).collect()
}

/// Calls `load` for controllers that the loops already need, so a module does not wait for the optimizing compiler.
fn load_running_controllers<T>(node: &Node, load: impl FnOnce() -> T) -> T {
    let ((result, mut optimization), cluster) = (defer_optimization(load), &node.cluster);
    let (period_ns, loop_count) = (cluster.settings.timing.period_ns, cluster.count_loops_of(node.get_id()));
    optimization.finish_slow_modules(period_ns, loop_count, node.worker_count);
    if let Err(error) = optimization.start_thread() {
        tracing::warn!("a deployed module keeps its slower baseline code: {error}");
    }
    result
}

/// Compiles what the stored states name, so that the first steps find it. The thread runs until the process exits.
pub(super) fn start_maintenance(store: Arc<ArtifactStore>, context: ServiceContext) -> Result<()> {
    let node = (context.read_node)();
    let mut maintenance = Maintenance {
        store,
        context,
        progress: BTreeMap::new(),
        next_collection_at: Instant::now(),
        alarm_cause: None,
    };
    let hashes = maintenance.list_named_artifacts().0.into_keys().chain(list_stored_artifacts(&maintenance.context));
    let hashes = BTreeSet::from_iter(hashes);
    load_running_controllers(&node, || hashes.into_iter().for_each(|hash| _ = maintenance.store.load_artifact(hash)));
    let handle = quorumloop_node::spawn_service_thread("artifacts", move || {
        loop {
            maintenance.update_artifacts();
            std::thread::sleep(POLL_INTERVAL_MIN);
            std::thread::park_timeout(POLL_INTERVAL);
        }
    })?;
    node.cluster.program.set_artifact_supplier(handle.thread().clone());
    Ok(())
}

impl Maintenance {
    /// Returns the artifacts that the certified, the saved and the restored states name, and the programs of the submitted switches. The flag
    /// says that every loop has a certified state.
    fn list_named_artifacts(&self) -> (Sources, bool) {
        let (node, mut named, mut is_complete) = ((self.context.read_node)(), Sources::new(), true);
        let program = &node.cluster.program;
        for shard in node.get_shards() {
            for (loop_id, status) in
                shard.loops.clone().filter_map(|id| Some((id, node.command_mailbox.read_executed_status(id)?)))
            {
                is_complete &= !status.certified.bytes.is_empty();
                let start_state = program.find_start_state(loop_id).filter(|_| status.certified.bytes.is_empty());
                let start_bytes = start_state.map_or(&[][..], |state| program.get_command_bytes(state));
                let states = [&status.certified.bytes, &status.saved_bytes, start_bytes].map(CommandState::decode);
                let switches = status.submitted.iter().filter_map(|command| match command.action {
                    Action::Switch(hash) => Some(hash),
                    _ => None,
                });
                // The program with all defaults has no file, but must be compiled if the configured one has other parameters.
                let program_hashes = states.iter().flatten().map(|state| state.program.hash);
                let missing_hashes = program_hashes.filter(|&hash| program.find_program(loop_id, hash).is_none());
                let hashes = states.iter().flatten().flat_map(CommandState::list_artifacts).chain(missing_hashes);
                for hash in hashes.chain(switches) {
                    named.entry(hash).or_default().extend(shard.replicas.iter().filter(|&&id| id != node.get_id()));
                }
            }
        }
        (named, is_complete)
    }

    /// Returns the artifact from the disk, from the configuration, from a restored backup or from a peer. The flag says that the disk has it.
    fn read_artifact(&self, hash: ArtifactHash, peers: &BTreeSet<NodeId>) -> Result<(Vec<u8>, bool)> {
        if let Ok(bytes) = self.store.read_file(hash) {
            return Ok((bytes, true));
        }
        let cluster = (self.context.read_node)().cluster;
        let loops = cluster.shards.iter().flat_map(|shard| shard.loops.clone());
        let mut programs = loops.filter_map(|id| Some((id, cluster.program.find_program(id, hash)?)));
        if let Some((loop_id, program)) = programs.next() {
            return Ok((program.get_artifact(loop_id).encode(), false));
        }
        let configuration = (self.context.read_configuration)();
        if let Ok(bytes) = read_artifact_file(&configuration.get_directory(), hash) {
            return Ok((bytes, false));
        }
        let bytes = fetch_artifact(&configuration, &Vec::from_iter(peers.iter().copied()), hash)?;
        tracing::info!("fetched the artifact {hash:.12} from a peer");
        Ok((bytes, false))
    }

    /// Ensures that the artifact is compiled, and on the disk with its `dependencies`. The workers get it even if the disk fails.
    fn obtain_artifact(
        &self,
        hash: ArtifactHash,
        peers: &BTreeSet<NodeId>,
        dependencies: &mut Vec<ArtifactHash>,
    ) -> Result<()> {
        if hash == ArtifactHash::default() {
            let node = (self.context.read_node)();
            let program = node.cluster.program.add_named_program(&ProgramArtifact::default())?;
            return Ok(program.prepare_switches(node.worker_count)?);
        }
        let (bytes, is_saved) = self.read_artifact(hash, peers)?;
        *dependencies = list_dependencies(&bytes);
        let mut files = BTreeMap::new();
        if let Some(controller_hash) = ProgramArtifact::decode(&bytes).and_then(|artifact| artifact.setup.controller) {
            let file = self.read_artifact(controller_hash, peers)?;
            let node = (self.context.read_node)();
            load_running_controllers(&node, || self.store.compile_artifact(controller_hash, &file.0))?;
            files.insert(controller_hash, file);
        }
        self.store.compile_artifact(hash, &bytes)?;
        files.insert(hash, (bytes, is_saved));
        [hash].iter().chain(&*dependencies).try_for_each(|&hash| {
            match files.remove(&hash).map_or_else(|| self.read_artifact(hash, peers), Ok)? {
                (bytes, false) => self.store.write_files(&[(hash, &bytes)], None),
                (_, true) => Ok(()),
            }
        })
    }

    /// Gets new programs in bundles, and saves them together. A request and a sync for each would delay a rejoin by seconds.
    /// [`Self::obtain_artifact`] repeats and reports whatever fails here.
    fn obtain_programs(&self, named: &Sources) {
        let (mut missing, node) = (BTreeMap::<_, BTreeSet<_>>::new(), (self.context.read_node)());
        let loops = node.get_shards().flat_map(|shard| shard.loops.clone());
        let mut new_artifacts = named.iter().filter(|(hash, _)| !self.progress.contains_key(hash)).peekable();
        if new_artifacts.peek().is_none() {
            return;
        }
        let configured =
            BTreeSet::from_iter(loops.map(|loop_id| node.cluster.program.get_profile(loop_id).program_hash));
        for (&hash, peers) in
            new_artifacts.filter(|&(&hash, _)| !configured.contains(&hash) && self.store.read_file(hash).is_err())
        {
            missing.entry(peers).or_default().insert(hash);
        }
        let (configuration, mut files) = ((self.context.read_configuration)(), Vec::new());
        let mut has_controllers = BTreeMap::new();
        for (peers, hashes) in missing.into_iter().filter(|(_, hashes)| hashes.len() > 1) {
            for (hash, artifact) in fetch_programs(&configuration, &Vec::from_iter(peers.iter().copied()), &hashes) {
                let has_controller = artifact.setup.controller.is_none_or(|hash| {
                    *has_controllers
                        .entry(hash)
                        .or_insert_with(|| self.obtain_artifact(hash, peers, &mut Vec::new()).is_ok())
                });
                let bytes = artifact.encode();
                if has_controller && self.store.compile_artifact(hash, &bytes).is_ok() {
                    files.push((hash, bytes));
                }
            }
        }
        if !files.is_empty() {
            tracing::info!("fetched {} programs from the peers", files.len());
            _ = self.store.write_files(&Vec::from_iter(files.iter().map(|(hash, bytes)| (*hash, &bytes[..]))), None);
        }
    }

    fn update_artifacts(&mut self) {
        let started_at = Instant::now();
        let ((named, is_complete), now) = (self.list_named_artifacts(), Instant::now());
        self.progress.retain(|hash, _| named.contains_key(hash));
        self.obtain_programs(&named);
        for (&hash, peers) in &named {
            let previous = self.progress.get(&hash);
            if previous.is_none_or(|progress| now >= progress.next_attempt_at) {
                let mut dependencies = previous.map_or(Vec::new(), |progress| progress.dependencies.clone());
                let (interval, failure_count, failure) = match self.obtain_artifact(hash, peers, &mut dependencies) {
                    Ok(()) => (CHECK_INTERVAL, 0, String::new()),
                    Err(error) => (RETRY_INTERVAL, previous.map_or(0, |it| it.failure_count) + 1, format!("{error:#}")),
                };
                let next_attempt_at = Instant::now() + interval;
                self.progress.insert(hash, Progress { next_attempt_at, failure_count, failure, dependencies });
            }
        }
        let failure = self.progress.values().find(|progress| progress.failure_count > 0);
        self.store.completeness.note_pass(started_at, failure.map(|progress| progress.failure.clone()));
        let failed = self.progress.values().find(|progress| progress.failure_count > SILENT_FAILURE_COUNT);
        let cause = failed.map(|progress| progress.failure.clone());
        if std::mem::replace(&mut self.alarm_cause, cause.clone()) != cause {
            (self.context.set_alarm)(AlarmKind::ArtifactMissing, cause);
        }
        let mut needed = named.into_keys().collect();
        self.store.drop_unused_artifacts(&needed);
        if is_complete && now >= self.next_collection_at {
            needed.extend(self.progress.values().flat_map(|progress| &progress.dependencies));
            self.store.collect_files(&needed);
            self.next_collection_at = now + COLLECTION_INTERVAL;
        }
    }
}
