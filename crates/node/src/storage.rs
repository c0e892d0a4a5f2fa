//! Durable checkpoints: workers hand over certificates without blocking, and another thread writes them to one file.

use quorumloop_engine::Layout;
use quorumloop_wire::{Certificate, ClusterId, DecodeError, LoopId, Reader};
use spin::mutex::SpinMutex;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{
    AtomicBool,
    Ordering::{AcqRel, Relaxed, Release},
};
use std::thread::Thread;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// The shortest time between periodic writes. A command is written at once.
pub const SAVE_INTERVAL: Duration = Duration::from_millis(250);
const MAGIC: &[u8; 8] = b"QLCHECKP";
const VERSION: u32 = 2;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot read it: {0}")]
    Read(#[from] io::Error),
    #[error("its checksum does not match")]
    Corrupt,
    #[error("its format version is {0}, and this program reads versions 1 to {VERSION}")]
    UnknownVersion(u32),
    #[error("it belongs to another cluster_id: restore that setting, or delete the file to discard its state")]
    OtherCluster,
    /// The text names the changed settings and the way on.
    #[error("{0}")]
    Refused(String),
    #[error("cannot import {}: {cause}", path.display())]
    Import { path: PathBuf, cause: Box<Self> },
}

impl From<DecodeError> for StorageError {
    fn from(_: DecodeError) -> Self {
        Self::Corrupt
    }
}

/// The contents of a replica's checkpoint file. The crate's README has the format.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CheckpointFile {
    /// First the writer's layout, then each earlier one under which a certificate may have been signed. A file of
    /// version 1 has none.
    pub layouts: Vec<Layout>,
    /// The newest encoded certificate of each loop, by the loop's number in the writer's layout.
    pub certificates: BTreeMap<LoopId, Vec<u8>>,
}

impl CheckpointFile {
    pub fn new(layout: Layout) -> Self {
        Self { layouts: vec![layout], certificates: BTreeMap::new() }
    }

    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("checkpoints")
    }

    pub fn decode(bytes: &[u8], cluster_id: &ClusterId) -> Result<Self, StorageError> {
        let (covered, checksum) = bytes.split_last_chunk().ok_or(StorageError::Corrupt)?;
        let reader = &mut Reader::new(covered);
        if xxh3_64(covered) != u64::from_le_bytes(*checksum) || reader.read_array()? != *MAGIC {
            return Err(StorageError::Corrupt);
        }
        let version = reader.read_u32()?;
        if !(1..=VERSION).contains(&version) {
            return Err(StorageError::UnknownVersion(version));
        }
        if reader.read_array()? != *cluster_id {
            return Err(StorageError::OtherCluster);
        }
        let mut file = Self::default();
        if version > 1 {
            let size = reader.read_u32()? as usize;
            file.layouts = serde_json::from_slice(reader.read_bytes(size)?).map_err(|_| StorageError::Corrupt)?;
        }
        while !reader.is_empty() {
            let loop_id = (version > 1).then(|| reader.read_u32()).transpose()?;
            let certificate = reader.read_sized_bytes()?;
            let checkpoint = Certificate::parse_checkpoint(certificate)?;
            file.certificates.insert(loop_id.unwrap_or(checkpoint.loop_id), certificate.into());
        }
        Ok(file)
    }

    pub fn encode(&self, cluster_id: &ClusterId) -> Vec<u8> {
        let layouts = serde_json::to_vec(&self.layouts).expect("a layout has only strings and integers");
        let size = (layouts.len() as u32).to_le_bytes();
        let mut bytes = [&MAGIC[..], &VERSION.to_le_bytes(), cluster_id, &size, &layouts].concat();
        for (loop_id, certificate) in &self.certificates {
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

/// The hand-over between the workers and the thread that writes.
pub struct CheckpointStore {
    /// Sorted by loop. A buffer is empty unless it holds a certificate that has not been collected.
    buffers: Vec<(LoopId, SpinMutex<Vec<u8>>)>,
    has_changes: AtomicBool,
    is_requested: AtomicBool,
    save_interval: SpinMutex<Option<Duration>>,
    /// The thread that collects the certificates.
    collector: OnceLock<Thread>,
}

impl CheckpointStore {
    pub fn new(loop_ids: impl Iterator<Item = LoopId>, certificate_size_max: usize) -> Self {
        let create_buffer =
            |loop_id| (loop_id, SpinMutex::new(quorumloop_engine::allocate_vector(certificate_size_max)));
        Self {
            buffers: loop_ids.map(create_buffer).collect(),
            has_changes: false.into(),
            is_requested: false.into(),
            save_interval: SpinMutex::new(Some(SAVE_INTERVAL)),
            collector: OnceLock::new(),
        }
    }

    /// Sets the time between periodic writes, and so about what a power loss on every replica rolls back. `None` derives it
    /// from the size of the file. Until this is called it is [`SAVE_INTERVAL`].
    pub fn set_save_interval(&self, interval: Option<Duration>) {
        *self.save_interval.lock() = interval;
    }

    pub(crate) fn find_save_interval(&self) -> Option<Duration> {
        *self.save_interval.lock()
    }

    /// Has the offered certificates written at once. It does not block.
    pub fn request_save(&self) {
        self.is_requested.store(true, Release);
        self.collector.get().into_iter().for_each(Thread::unpark);
    }

    /// Only one thread may call it. The first call returns at once, since that thread may have missed a request.
    pub(crate) fn wait_for_request(&self, timeout: Duration) {
        if self.collector.set(std::thread::current()).is_err() {
            std::thread::park_timeout(timeout);
        }
    }

    /// Returns false if the writing thread is reading this loop's buffer.
    pub fn offer_certificate(&self, loop_id: LoopId, certificate: &[u8]) -> bool {
        let index = self.buffers.binary_search_by_key(&loop_id, |buffer| buffer.0).expect("the node holds the loop");
        let Some(mut buffer) = self.buffers[index].1.try_lock() else { return false };
        buffer.clear();
        buffer.extend_from_slice(certificate);
        self.has_changes.store(true, Relaxed);
        true
    }

    /// Moves the new certificates into `file`.
    pub(crate) fn collect_certificates(&self, file: &mut CheckpointFile) -> Collection {
        let is_requested = self.is_requested.swap(false, AcqRel);
        let mut has_changes = self.has_changes.swap(false, Relaxed);
        for (loop_id, buffer) in &self.buffers {
            let Some(mut buffer) = buffer.try_lock() else {
                self.has_changes.store(true, Relaxed);
                self.is_requested.fetch_or(is_requested, Relaxed);
                continue;
            };
            if !buffer.is_empty() {
                file.certificates.entry(*loop_id).or_default().clone_from(&buffer);
                buffer.clear();
                has_changes = true;
            }
        }
        Collection { has_changes, is_requested }
    }
}

pub(crate) struct Collection {
    pub has_changes: bool,
    pub is_requested: bool,
}

/// After a power loss, `path` holds either its old contents or `bytes`.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    std::fs::rename(&temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_wire::Checkpoint;

    fn create_file() -> CheckpointFile {
        let mut certificate = Vec::new();
        Checkpoint { loop_id: 7, ..Checkpoint::default() }.encode(&mut certificate);
        CheckpointFile { layouts: Vec::new(), certificates: [(8, certificate)].into() }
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
        let mut bytes = [&MAGIC[..], &3_u32.to_le_bytes()].concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        assert!(matches!(CheckpointFile::decode(&bytes, &[1; 16]), Err(StorageError::UnknownVersion(3))));
    }
}
