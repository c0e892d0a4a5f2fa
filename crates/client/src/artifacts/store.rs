//! A replica's artifacts: the files, and what has been compiled from them.

use super::ARTIFACT_SIZE_MAX;
use crate::ServiceContext;
use crate::service_context::wait_for_disk;
use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::operators::Permission;
use quorumloop_controller::ArtifactHash;
use quorumloop_controller::commands::{SCHEDULE_MAGIC, Schedule};
use quorumloop_engine::Node;
use quorumloop_node::{create_directory_durably, write_atomically};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirEntry, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

/// A file stays for this long after it was saved, or a state has last named it.
const RETENTION: Duration = Duration::from_secs(24 * 3600);
/// What no state names stays compiled for this long, so that the command which follows an upload finds it.
const COMPILED_RETENTION: Duration = Duration::from_secs(120);
/// Uploads beyond this are refused.
const DIRECTORY_SIZE_MAX: u64 = 1 << 30;
const BLOCK_SIZE: u64 = 4096;

/// An artifact that has been checked against the controller, in the form in which the workers use it. Its first bytes give
/// its kind.
#[derive(Clone)]
pub(crate) enum Artifact {
    Schedule(Arc<Schedule>),
}

impl Artifact {
    fn compile(bytes: &[u8], node: &Node) -> Result<Self> {
        ensure!(bytes.starts_with(SCHEDULE_MAGIC), "the artifact is of no known kind");
        let schedule = Schedule::decode(bytes)?;
        node.cluster.program.check_schedule_fields(&schedule)?;
        Ok(Self::Schedule(schedule.into()))
    }

    /// Returns what a key needs to upload it.
    pub fn get_permission(&self) -> Permission {
        match self {
            Self::Schedule(_) => Permission::Schedule,
        }
    }
}

pub(crate) struct ArtifactStore {
    directory: PathBuf,
    read_node: Arc<dyn Fn() -> Node + Send + Sync>,
    /// With the time of the last use.
    compiled: Mutex<BTreeMap<ArtifactHash, (Artifact, Instant)>>,
    /// The bytes in the directory, once they have been counted. It is held during each write and deletion.
    used_size: Mutex<Option<u64>>,
}

impl ArtifactStore {
    pub fn new(ServiceContext { data_directory, read_node, .. }: &ServiceContext) -> Self {
        let (compiled, used_size) = Default::default();
        Self { directory: data_directory.join("artifacts"), read_node: read_node.clone(), compiled, used_size }
    }

    fn get_path(&self, hash: ArtifactHash) -> PathBuf {
        self.directory.join(hash.to_string())
    }

    /// Checks that `bytes` are the artifact `hash`, and one that this replica can use.
    pub(super) fn compile_artifact(&self, hash: ArtifactHash, bytes: &[u8]) -> Result<Artifact> {
        ensure!(ArtifactHash::compute(bytes) == hash, "the bytes do not have the SHA-256 {hash}");
        Artifact::compile(bytes, &(self.read_node)())
    }

    /// Hands `artifact` to the workers.
    pub(super) fn publish_artifact(&self, hash: ArtifactHash, artifact: &Artifact) {
        let mut compiled = self.compiled.lock();
        match artifact {
            Artifact::Schedule(schedule) => (self.read_node)().command_mailbox.add_schedule(hash, schedule.clone()),
        }
        compiled.insert(hash, (artifact.clone(), Instant::now()));
    }

    /// Returns the artifact from memory, or else from its file.
    pub fn load_artifact(&self, hash: ArtifactHash) -> Result<Artifact> {
        if let Some((artifact, used_at)) = self.compiled.lock().get_mut(&hash) {
            *used_at = Instant::now();
            return Ok(artifact.clone());
        }
        let artifact = self.compile_artifact(hash, &self.read_file(hash)?)?;
        self.publish_artifact(hash, &artifact);
        Ok(artifact)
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

    /// Returns once the file is on the disk. Only one that a state names, which `is_needed` says, may exceed the size limit.
    pub(super) fn write_file(&self, hash: ArtifactHash, bytes: &[u8], is_needed: bool) -> Result<()> {
        let (mut used_size, path) = (wait_for_disk(&self.used_size)?, self.get_path(hash));
        let count_size =
            || self.list_files().filter_map(|entry| entry.metadata().ok()).map(|it| round_size(it.len())).sum();
        let size =
            used_size.unwrap_or_else(count_size) + if path.exists() { 0 } else { round_size(bytes.len() as u64) };
        if size > DIRECTORY_SIZE_MAX && !is_needed {
            bail!(
                "the artifacts of the last 24 h would take over {} MiB, which is the limit",
                DIRECTORY_SIZE_MAX >> 20
            );
        }
        let result = create_directory_durably(&self.directory).and_then(|()| write_atomically(&path, bytes));
        result.with_context(|| format!("cannot write {}", path.display()))?;
        *used_size = Some(size);
        Ok(())
    }

    fn list_files(&self) -> impl Iterator<Item = DirEntry> + use<> {
        self.directory.read_dir().into_iter().flatten().flatten()
    }

    /// Frees the memory of the artifacts that nothing has used recently.
    pub(super) fn drop_unused_artifacts(&self, needed: &BTreeSet<ArtifactHash>) {
        self.compiled.lock().retain(|hash, (artifact, used_at)| {
            let is_kept = needed.contains(hash) || used_at.elapsed() < COMPILED_RETENTION;
            match artifact {
                Artifact::Schedule(_) if !is_kept => (self.read_node)().command_mailbox.remove_schedule(hash),
                Artifact::Schedule(_) => {}
            }
            is_kept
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
