//! A replica's artifacts: the files, and what has been compiled from them.

use super::kinds::Kind;
use super::quota::{RETENTION, Reserves, Uploader};
use super::{ARTIFACT_SIZE_MAX, Artifact};
use crate::ServiceContext;
use crate::programs::describe_switch;
use crate::service_context::wait_for_disk;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::apply::ARTIFACT_DIRECTORY_NAME;
use quorumloop_controller::commands::{Action, Schedule};
use quorumloop_controller::{ArtifactHash, Registration};
use quorumloop_engine::Node;
use quorumloop_node::{create_directory_durably, write_files_atomically};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirEntry, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

/// What no state names stays compiled for this long, so that the command which follows an upload finds it.
const COMPILED_RETENTION: Duration = Duration::from_secs(120);
/// Each compiled controller has instances or processes for every worker. Unused ones beyond this count stay only for
/// [`EXCESS_RETENTION`], which still covers an upload that waits for its fourth replica.
const UNUSED_CONTROLLER_COUNT_MAX: usize = 3;
const EXCESS_RETENTION: Duration = Duration::from_secs(15);
const BLOCK_SIZE: u64 = 4096;

pub(crate) struct ArtifactStore {
    directory: PathBuf,
    read_node: Arc<dyn Fn() -> Node + Send + Sync>,
    /// With the time of the last use.
    compiled: Mutex<BTreeMap<ArtifactHash, (Artifact, Instant)>>,
    /// Held while a controller is compiled.
    controller_turn: Mutex<()>,
    /// The bytes in the directory, once they have been counted. It is held during each write and deletion.
    used_size: Mutex<Option<u64>>,
    reserves: Mutex<Reserves>,
    pub completeness: super::completeness::Completeness,
}

impl ArtifactStore {
    pub fn new(ServiceContext { data_directory, read_node, .. }: &ServiceContext) -> Self {
        let (compiled, controller_turn, used_size, completeness) = Default::default();
        Self {
            directory: data_directory.join(ARTIFACT_DIRECTORY_NAME),
            read_node: read_node.clone(),
            compiled,
            controller_turn,
            used_size,
            reserves: Mutex::default(),
            completeness,
        }
    }

    fn get_path(&self, hash: ArtifactHash) -> PathBuf {
        self.directory.join(hash.to_string())
    }

    /// Returns the compiled artifact, and counts that as a use.
    fn find_compiled_artifact(&self, hash: ArtifactHash) -> Option<Artifact> {
        let (node, mut compiled) = ((self.read_node)(), self.compiled.lock());
        // A change of the configuration adds programs without the store.
        let find_added = || node.cluster.program.find_added_program(hash).map(Artifact::Program);
        let artifact = compiled.get(&hash).map(|(artifact, _)| artifact.clone()).or_else(find_added)?;
        compiled.insert(hash, (artifact.clone(), Instant::now()));
        Some(artifact)
    }

    /// Checks that `bytes` are the artifact `hash`, and one that this replica can use, and hands it to the workers. A controller's
    /// code runs, so a key that may deploy it, or a certified state, must have named `hash`.
    pub(super) fn compile_artifact(&self, hash: ArtifactHash, bytes: &[u8]) -> Result<Artifact> {
        ensure!(ArtifactHash::compute(bytes) == hash, "the bytes do not have the SHA-256 {hash}");
        let kind = Kind::detect_kind(bytes)?;
        let _turn = matches!(kind, Kind::Module | Kind::Library).then(|| self.controller_turn.lock());
        if let Some(artifact) = self.find_compiled_artifact(hash) {
            return Ok(artifact);
        }
        let node = (self.read_node)();
        let program = &node.cluster.program;
        let artifact = match kind {
            Kind::Schedule => {
                let schedule = Arc::new(Schedule::decode(bytes)?);
                program.check_schedule_fields(&schedule)?;
                node.command_mailbox.add_schedule(hash, schedule.clone());
                Artifact::Schedule(schedule)
            }
            Kind::Module | Kind::Library => {
                // SAFETY: the caller vouches for `hash`.
                #[expect(unsafe_code, reason = "this is the C boundary")]
                let registration = unsafe { Registration::load_artifact(bytes) }.map_err(anyhow::Error::msg)?;
                program.add_controller(hash, &registration.program, node.worker_count)?;
                Artifact::Controller
            }
            Kind::Program(artifact) => {
                if let Some(controller_hash) = artifact.setup.controller {
                    self.load_controller(controller_hash)?;
                }
                let program = program.add_named_program(&artifact)?;
                program.prepare_switches(node.worker_count)?;
                Artifact::Program(program)
            }
        };
        self.compiled.lock().insert(hash, (artifact.clone(), Instant::now()));
        Ok(artifact)
    }

    /// It follows no chain of programs, whatever `hash` names.
    fn load_controller(&self, hash: ArtifactHash) -> Result<()> {
        if self.find_compiled_artifact(hash).is_none() {
            let bytes = self.read_file(hash)?;
            ensure!(matches!(Kind::detect_kind(&bytes)?, Kind::Module | Kind::Library), "{hash:.12} is no controller");
            self.compile_artifact(hash, &bytes)?;
        }
        Ok(())
    }

    /// Returns the artifact from memory, or else from its file.
    pub fn load_artifact(&self, hash: ArtifactHash) -> Result<Artifact> {
        self.find_compiled_artifact(hash).map_or_else(|| self.compile_artifact(hash, &self.read_file(hash)?), Ok)
    }

    /// Returns the text for the audit log, which is the same on all replicas that have the program `hash`.
    pub fn describe_switch(&self, hash: ArtifactHash) -> String {
        match self.find_compiled_artifact(hash) {
            Some(Artifact::Program(program)) => describe_switch(&program),
            _ => Action::Switch(hash).to_string(),
        }
    }

    /// Returns the contents of the artifact's file, unless they are corrupt.
    pub(super) fn read_file(&self, hash: ArtifactHash) -> Result<Vec<u8>> {
        let bytes = self.read_chunk(hash, 0, ARTIFACT_SIZE_MAX)?;
        ensure!(ArtifactHash::compute(&bytes) == hash, "this replica's copy of the artifact {hash:.12} is corrupt");
        Ok(bytes)
    }

    pub(super) fn read_chunk(&self, hash: ArtifactHash, offset: usize, size: usize) -> Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(self.get_path(hash)), Vec::new());
        let file =
            file.as_mut().map_err(|error| anyhow::anyhow!("this replica lacks the artifact {hash:.12}: {error}"))?;
        file.seek(SeekFrom::Start(offset as u64))?;
        file.take(size as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// Returns once `files` are on the disk. Those that a state names have no `uploader`, and no size limit.
    pub(super) fn write_files(&self, files: &[(ArtifactHash, &[u8])], uploader: Option<Uploader>) -> Result<()> {
        let mut used_size = wait_for_disk(&self.used_size)?;
        let count_size =
            || self.list_files().filter_map(|entry| entry.metadata().ok()).map(|it| round_size(it.len())).sum();
        let new_files = files.iter().filter(|&&(hash, _)| !self.get_path(hash).exists());
        let added_size = new_files.map(|(_, bytes)| round_size(bytes.len() as u64)).sum::<u64>();
        let former_size = used_size.unwrap_or_else(count_size);
        if let Some(uploader) = uploader {
            self.reserves.lock().admit_upload(uploader, former_size, added_size)?;
        }
        let files = Vec::from_iter(files.iter().map(|&(hash, bytes)| (hash.to_string(), bytes)));
        let result =
            create_directory_durably(&self.directory).and_then(|()| write_files_atomically(&self.directory, &files));
        result.with_context(|| format!("cannot write in {}", self.directory.display()))?;
        *used_size = Some(former_size + added_size);
        Ok(())
    }

    fn list_files(&self) -> impl Iterator<Item = DirEntry> + use<> {
        self.directory.read_dir().into_iter().flatten().flatten()
    }

    /// Frees the memory and the processes of the artifacts that nothing has used recently. The workers need `needed`.
    pub(super) fn drop_unused_artifacts(&self, needed: &BTreeSet<ArtifactHash>) {
        // The node has a controller before `compiled` does.
        let Some(_turn) = self.controller_turn.try_lock() else { return };
        let (node, mut compiled) = ((self.read_node)(), self.compiled.lock());
        let programs = needed.iter().filter_map(|&hash| node.cluster.program.find_added_program(hash));
        let controllers = BTreeSet::from_iter(programs.filter_map(|program| program.find_controller_hash()));
        let is_needed = |hash| needed.contains(hash) || controllers.contains(hash);
        let mut unused = Vec::from_iter(compiled.iter().filter(|(hash, _)| !is_needed(hash)));
        unused.sort_by_key(|(_, (_, used_at))| Reverse(*used_at));
        let (mut dropped, mut controller_count) = (BTreeSet::new(), 0);
        for (&hash, (artifact, used_at)) in unused {
            let has_controller = match artifact {
                Artifact::Program(program) => program.find_controller_hash().is_some(),
                Artifact::Controller => true,
                Artifact::Schedule(_) => false,
            };
            controller_count += usize::from(matches!(artifact, Artifact::Controller));
            let is_excess = has_controller && controller_count >= UNUSED_CONTROLLER_COUNT_MAX;
            if used_at.elapsed() >= if is_excess { EXCESS_RETENTION } else { COMPILED_RETENTION } {
                dropped.insert(hash);
            }
        }
        for hash in &dropped {
            if let Some((Artifact::Schedule(_), _)) = compiled.remove(hash) {
                node.command_mailbox.remove_schedule(hash);
            }
        }
        node.cluster.program.retain_artifacts(|hash| {
            let added = node.cluster.program.find_added_program(hash).filter(|_| !dropped.contains(&hash));
            added
                .into_iter()
                .for_each(|program| _ = compiled.entry(hash).or_insert((Artifact::Program(program), Instant::now())));
            compiled.contains_key(&hash)
        });
    }

    /// Renews the files of `needed`, and deletes the others that are older than [`RETENTION`].
    pub(super) fn collect_files(&self, needed: &BTreeSet<ArtifactHash>) {
        let (mut used_size, now) = (self.used_size.lock(), SystemTime::now());
        for path in self.list_files().map(|entry| entry.path()) {
            let Some(hash) = path.file_stem().and_then(|name| name.to_str()?.parse().ok()) else { continue };
            let age = path.metadata().and_then(|metadata| metadata.modified()).map(|time| now.duration_since(time));
            if needed.contains(&hash) {
                _ = File::options().write(true).open(&path).and_then(|file| file.set_modified(now));
            } else if age.is_ok_and(|age| age.is_ok_and(|age| age > RETENTION)) {
                _ = fs::remove_file(&path);
            }
        }
        *used_size = None;
    }
}

fn round_size(size: u64) -> u64 {
    size.next_multiple_of(BLOCK_SIZE)
}
