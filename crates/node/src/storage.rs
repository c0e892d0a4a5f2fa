//! Durable checkpoints: workers hand over certificates without blocking, and another thread writes them to one file.

use crate::yield_if_idle;
use quorumloop_engine::{CHECKPOINT_VERSION, Layout, Predecessor, STABLE_ID_VERSION, SigningKeys};
use quorumloop_migration::MigrationError;
use quorumloop_wire::{Certificate, ClusterId, DecodeError, LoopId, Reader, Time};
use serde::{Deserialize, Serialize};
use spin::mutex::SpinMutex;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{
    AtomicBool,
    Ordering::{AcqRel, Relaxed, Release},
};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::Thread;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// The shortest time between periodic writes. A command is written at once.
pub const SAVE_INTERVAL: Duration = Duration::from_millis(250);
const MAGIC: &[u8; 8] = b"QLCHECKP";

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot read it: {0}")]
    Read(#[from] io::Error),
    #[error("its checksum does not match")]
    Corrupt,
    #[error("its format version is {0}, and this program reads versions 1 to {CHECKPOINT_VERSION}")]
    UnknownVersion(u32),
    #[error("it belongs to another cluster_id: restore that setting, or delete the file to discard its state")]
    OtherCluster,
    /// The text names the changed settings and the way on.
    #[error("{0}")]
    Refused(String),
}

impl From<MigrationError> for StorageError {
    fn from(error: MigrationError) -> Self {
        match error {
            MigrationError::Corrupt => Self::Corrupt,
            MigrationError::Refused(text) => Self::Refused(text),
        }
    }
}

impl From<DecodeError> for StorageError {
    fn from(_: DecodeError) -> Self {
        Self::Corrupt
    }
}

/// A loop's start from its initial state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialStart {
    /// On the loop's timeline.
    pub time: Time,
    /// The loop had run before.
    pub is_state_lost: bool,
}

/// The contents of a replica's checkpoint file. The crate's README has the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointFile {
    /// Of the writer's configuration.
    pub generation: u32,
    /// The writer's, with all shards. Only a replica has one.
    pub layout: Option<Layout>,
    /// Of the replicas of the writer's shards.
    pub signing_keys: SigningKeys,
    /// The layouts of the writer's earlier runs, until every loop has a new certificate.
    pub predecessors: Vec<Predecessor>,
    /// The keys that have been replaced or removed, for as long.
    pub former_keys: SigningKeys,
    /// The loops whose certificate the writer has lost, and not yet replaced.
    pub lost_loops: BTreeSet<LoopId>,
    /// The loops that have recently started from their initial state, and have had no command since.
    pub initial_starts: BTreeMap<LoopId, InitialStart>,
    /// The newest encoded certificate of each loop.
    #[serde(skip)]
    pub certificates: BTreeMap<LoopId, Vec<u8>>,
}

impl CheckpointFile {
    pub fn new(layout: Layout) -> Self {
        Self { layout: Some(layout), ..Self::default() }
    }

    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("checkpoints")
    }

    /// Checks what all versions share. Returns the version, and the bytes between the cluster id and the checksum.
    pub(crate) fn open_envelope<'a>(bytes: &'a [u8], cluster_id: &ClusterId) -> Result<(u32, &'a [u8]), StorageError> {
        let (covered, checksum) = bytes.split_last_chunk().ok_or(StorageError::Corrupt)?;
        let reader = &mut Reader::new(covered);
        if xxh3_64(covered) != u64::from_le_bytes(*checksum) || reader.read_array()? != *MAGIC {
            return Err(StorageError::Corrupt);
        }
        let version = reader.read_u32()?;
        if !(1..=CHECKPOINT_VERSION).contains(&version) {
            return Err(StorageError::UnknownVersion(version));
        }
        if reader.read_array()? != *cluster_id {
            return Err(StorageError::OtherCluster);
        }
        Ok((version, reader.get_remainder()))
    }

    /// Takes only the versions that have the present format. The file's layout has the version of its states.
    pub fn decode(bytes: &[u8], cluster_id: &ClusterId) -> Result<Self, StorageError> {
        let (version, body) = Self::open_envelope(bytes, cluster_id)?;
        if version < STABLE_ID_VERSION {
            return Err(StorageError::Refused(format!(
                "its format version is {version}, and no replica has converted it"
            )));
        }
        let reader = &mut Reader::new(body);
        let size = reader.read_u32()? as usize;
        let mut file: Self = serde_json::from_slice(reader.read_bytes(size)?).map_err(|_| StorageError::Corrupt)?;
        while !reader.is_empty() {
            let (loop_id, certificate) = (reader.read_u32()?, reader.read_sized_bytes()?);
            Certificate::parse_checkpoint(certificate)?;
            file.certificates.insert(loop_id, certificate.into());
        }
        Ok(file)
    }

    pub fn encode(&self, cluster_id: &ClusterId) -> Vec<u8> {
        let header = serde_json::to_vec(self).expect("the keys of all maps are strings or integers");
        let size = (header.len() as u32).to_le_bytes();
        let mut bytes = [&MAGIC[..], &CHECKPOINT_VERSION.to_le_bytes(), cluster_id, &size, &header].concat();
        for (loop_id, certificate) in &self.certificates {
            yield_if_idle();
            bytes.extend(loop_id.to_le_bytes());
            bytes.extend((certificate.len() as u16).to_le_bytes());
            bytes.extend_from_slice(certificate);
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    pub fn find_certificate(&self, loop_id: LoopId) -> Option<&[u8]> {
        self.certificates.get(&loop_id).map(Vec::as_slice)
    }
}

/// What threads other than the workers have for the checkpoint file.
#[derive(Default)]
pub struct FileUpdates {
    /// The keys after each reload that replaced one. The lock must be held while the keyring changes.
    pub signing_keys: Vec<SigningKeys>,
    /// Replaces [`CheckpointFile::initial_starts`].
    pub initial_starts: Option<BTreeMap<LoopId, InitialStart>>,
}

/// What a store shares with its successors.
struct StoreSignals {
    has_changes: AtomicBool,
    is_requested: AtomicBool,
    save_interval: SpinMutex<Option<Duration>>,
    updates: Mutex<FileUpdates>,
    /// The thread that collects the certificates.
    collector: OnceLock<Thread>,
}

/// The hand-over between the workers and the thread that writes.
pub struct CheckpointStore {
    /// Sorted by loop. A buffer is empty unless it holds a certificate that has not been collected.
    buffers: Vec<(LoopId, Arc<SpinMutex<Vec<u8>>>)>,
    signals: Arc<StoreSignals>,
}

impl CheckpointStore {
    pub fn new(loop_ids: impl Iterator<Item = LoopId>, certificate_size_max: usize) -> Self {
        let signals = StoreSignals {
            has_changes: false.into(),
            is_requested: false.into(),
            save_interval: SpinMutex::new(Some(SAVE_INTERVAL)),
            updates: Mutex::default(),
            collector: OnceLock::new(),
        };
        Self { buffers: Vec::new(), signals: signals.into() }.create_successor(loop_ids, certificate_size_max)
    }

    /// Returns a store for `loop_ids`, which shares the buffers that this one has for them.
    pub(crate) fn create_successor(&self, loop_ids: impl Iterator<Item = LoopId>, certificate_size_max: usize) -> Self {
        let create_buffer = |loop_id| match self.buffers.binary_search_by_key(&loop_id, |buffer| buffer.0) {
            Ok(index) => self.buffers[index].clone(),
            Err(_) => (loop_id, SpinMutex::new(quorumloop_engine::allocate_vector(certificate_size_max)).into()),
        };
        Self { buffers: loop_ids.map(create_buffer).collect(), signals: self.signals.clone() }
    }

    /// Sets the time between periodic writes, and so about what a power loss on every replica rolls back. `None` derives it
    /// from the size of the file. Until this is called it is [`SAVE_INTERVAL`].
    pub fn set_save_interval(&self, interval: Option<Duration>) {
        *self.signals.save_interval.lock() = interval;
    }

    pub(crate) fn find_save_interval(&self) -> Option<Duration> {
        *self.signals.save_interval.lock()
    }

    /// The updates are written within [`SAVE_INTERVAL`]. No thread holds the lock while it uses the disk.
    pub fn lock_updates(&self) -> MutexGuard<'_, FileUpdates> {
        self.signals.updates.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Has the offered certificates written at once. It does not block.
    pub fn request_save(&self) {
        self.signals.is_requested.store(true, Release);
        self.signals.collector.get().into_iter().for_each(Thread::unpark);
    }

    /// Only one thread may call it. The first call returns at once, since that thread may have missed a request.
    pub fn wait_for_request(&self, timeout: Duration) {
        if self.signals.collector.set(std::thread::current()).is_err() {
            std::thread::park_timeout(timeout);
        }
    }

    /// Returns false if the writing thread is reading this loop's buffer.
    pub fn offer_certificate(&self, loop_id: LoopId, certificate: &[u8]) -> bool {
        let index = self.buffers.binary_search_by_key(&loop_id, |buffer| buffer.0).expect("the node holds the loop");
        let Some(mut buffer) = self.buffers[index].1.try_lock() else { return false };
        buffer.clear();
        buffer.extend_from_slice(certificate);
        self.signals.has_changes.store(true, Relaxed);
        true
    }

    /// Moves the new certificates into `file`.
    pub(crate) fn collect_certificates(&self, file: &mut CheckpointFile) -> Collection {
        let is_requested = self.signals.is_requested.swap(false, AcqRel);
        let mut has_changes = self.signals.has_changes.swap(false, Relaxed);
        let mut former_epochs = BTreeMap::new();
        for (loop_id, buffer) in &self.buffers {
            yield_if_idle();
            let Some(mut buffer) = buffer.try_lock() else {
                self.signals.has_changes.store(true, Relaxed);
                self.signals.is_requested.fetch_or(is_requested, Relaxed);
                continue;
            };
            if !buffer.is_empty() {
                let certificate = file.certificates.entry(*loop_id).or_default();
                let find_epoch =
                    |bytes| Certificate::parse_checkpoint(bytes).ok().map(|checkpoint| checkpoint.id.epoch);
                if find_epoch(certificate).is_some_and(|epoch| Some(epoch) != find_epoch(&buffer)) {
                    former_epochs.insert(*loop_id, certificate.clone());
                }
                certificate.clone_from(&buffer);
                buffer.clear();
                has_changes = true;
            }
        }
        Collection { has_changes, is_requested, former_epochs }
    }
}

pub(crate) struct Collection {
    pub has_changes: bool,
    pub is_requested: bool,
    /// The certificates that one of another epoch has replaced.
    pub former_epochs: BTreeMap<LoopId, Vec<u8>>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::write_atomically;
    use quorumloop_wire::Checkpoint;

    fn create_file() -> CheckpointFile {
        let mut certificate = Vec::new();
        Checkpoint { loop_id: 7, ..Checkpoint::default() }.encode(&mut certificate);
        CheckpointFile { certificates: [(8, certificate)].into(), generation: 2, ..CheckpointFile::default() }
    }

    #[test]
    fn a_written_file_reads_back() {
        let directory = tempfile::tempdir().unwrap();
        let path = &CheckpointFile::get_path(directory.path());
        write_atomically(path, &create_file().encode(&[1; 16])).unwrap();
        let bytes = &std::fs::read(path).unwrap();
        assert_eq!(CheckpointFile::decode(bytes, &[1; 16]).unwrap(), create_file());
        assert!(matches!(CheckpointFile::decode(bytes, &[2; 16]), Err(StorageError::OtherCluster)));
    }

    #[test]
    fn every_flipped_bit_and_truncation_is_detected() {
        let bytes = create_file().encode(&[1; 16]);
        for index in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[index] ^= 1 << (index % 8);
            assert!(matches!(CheckpointFile::decode(&flipped, &[1; 16]), Err(StorageError::Corrupt)));
            assert!(matches!(CheckpointFile::decode(&bytes[..index], &[1; 16]), Err(StorageError::Corrupt)));
        }
    }

    #[test]
    fn a_later_version_is_refused_instead_of_overwritten() {
        const LATER_VERSION: u32 = CHECKPOINT_VERSION + 1;
        let mut bytes = [&MAGIC[..], &LATER_VERSION.to_le_bytes()].concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        assert!(matches!(CheckpointFile::decode(&bytes, &[1; 16]), Err(StorageError::UnknownVersion(LATER_VERSION))));
    }
}
