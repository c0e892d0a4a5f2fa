//! Reads a replica's own checkpoint file and its imports, in any version.

use super::refusal::IMPORT_DIRECTORY;
use super::{version_1, version_2};
use crate::{CheckpointFile, StorageError};
use quorumloop_engine::{Cluster, Layout, Node};
use rustix::io::Errno;
use std::io;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const READ_ATTEMPT_COUNT: usize = 3;

/// True for the errors of a bad sector, and of a file system's checksums and consistency checks.
pub fn is_media_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

pub fn read_with_retries(path: &Path) -> io::Result<Vec<u8>> {
    (1..READ_ATTEMPT_COUNT).fold(std::fs::read(path), |result, _| result.or_else(|_| std::fs::read(path)))
}

/// `bytes` are the contents of `path`. The result has a layout.
pub fn decode_own_file(
    bytes: &[u8],
    path: &Path,
    node: &Node,
    list_recorded_layouts: &dyn Fn() -> Vec<Layout>,
) -> Result<CheckpointFile, StorageError> {
    let mut file = CheckpointFile::decode(bytes, &node.cluster.id)?;
    if file.layout.is_none() {
        let written_at = std::fs::metadata(path)?.modified()?;
        let layouts = version_1::infer_layouts(&mut file, written_at, node, list_recorded_layouts())?;
        file.set_layouts(layouts);
    }
    if file.writer_id.is_none() {
        version_2::complete_layouts(&mut file, &node.cluster);
    }
    Ok(file)
}

pub struct Import {
    pub path: PathBuf,
    /// Of the file's contents.
    pub hash: u64,
    /// It has a layout.
    pub file: CheckpointFile,
}

fn read_import(path: &Path, cluster: &Cluster) -> Result<Import, StorageError> {
    let bytes = read_with_retries(path)?;
    let mut file = CheckpointFile::decode(&bytes, &cluster.id)?;
    file.layout.as_ref().ok_or(StorageError::UnknownVersion(1))?;
    if file.writer_id.is_none() {
        version_2::complete_layouts(&mut file, cluster);
    }
    Ok(Import { path: path.into(), hash: xxh3_64(&bytes), file })
}

/// Reads the files in [`IMPORT_DIRECTORY`], in the order of their names.
pub fn read_imports(data_directory: &Path, cluster: &Cluster) -> Result<Vec<Import>, StorageError> {
    let add_path = |path: &Path, cause: StorageError| StorageError::Import { path: path.into(), cause: cause.into() };
    let directory = &data_directory.join(IMPORT_DIRECTORY);
    if directory.symlink_metadata().is_err() {
        return Ok(Vec::new());
    }
    let paths = directory.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> = paths.map_err(|error| add_path(directory, error.into()))?;
    paths.sort();
    paths.iter().map(|path| read_import(path, cluster).map_err(|cause| add_path(path, cause))).collect()
}
