//! Keeps two processes from sharing a data directory.

use super::TransientError;
use super::failure::classify_system_error;
use anyhow::{Context, Result, anyhow};
use std::fs::{File, TryLockError};
use std::io::{
    self,
    ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem},
};
use std::path::Path;

/// The kernel releases it when the process ends in any way.
pub struct DirectoryLock {
    _directory: File,
}

/// A directory survives a power loss only once its parent is synced. An installer or a killed process may have created
/// any of the ancestors, so all are synced for as long as the directory is empty.
fn create_directory_durably(directory: &Path) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    if directory.read_dir()?.next().is_some() {
        return Ok(());
    }
    for ancestor in directory.canonicalize()?.ancestors() {
        match File::open(ancestor).and_then(|file| file.sync_all()) {
            // No process of this user has created an entry that it can sync there.
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput) => {}
            // Control must not depend on the disk, whose failure raises an alarm at the first save.
            Err(error) => tracing::warn!("cannot sync {}: {error}", ancestor.display()),
            Ok(()) => {}
        }
    }
    Ok(())
}

impl DirectoryLock {
    /// Creates `directory` if it is missing. The lock is on the directory itself, so it needs no free space.
    pub fn lock_directory(directory: &Path) -> Result<Self> {
        let file = create_directory_durably(directory).and_then(|()| File::open(directory));
        let file =
            file.with_context(|| format!("cannot create {}", directory.display())).map_err(classify_system_error)?;
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                let error = anyhow!("the data directory {} is in use by another process", directory.display());
                return Err(TransientError(error).into());
            }
            // Control must not depend on a file system's support for locks.
            Err(TryLockError::Error(error)) => tracing::warn!("cannot lock {}: {error}", directory.display()),
        }
        Ok(Self { _directory: file })
    }
}
