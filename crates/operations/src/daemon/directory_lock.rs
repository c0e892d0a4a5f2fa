//! Keeps two processes from sharing a data directory.

use super::TransientError;
use super::failure::classify_system_error;
use anyhow::{Context, Result, anyhow};
use std::fs::{File, TryLockError};
use std::path::Path;

/// The kernel releases it when the process ends in any way.
pub struct DirectoryLock {
    _directory: File,
}

impl DirectoryLock {
    /// Creates `directory` if it is missing. The lock is on the directory itself, so it needs no free space.
    pub fn lock_directory(directory: &Path) -> Result<Self> {
        let file = std::fs::create_dir_all(directory).and_then(|()| File::open(directory));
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
