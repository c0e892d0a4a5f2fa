//! Keeps two processes from sharing a data directory.

use super::TransientError;
use super::failure::classify_system_error;
use anyhow::{Context, Result, anyhow};
use quorumloop_node::create_directory_durably;
use rustix::io::Errno;
use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

/// The kernel releases it when the process ends in any way.
pub struct DirectoryLock {
    _directory: Option<File>,
}

/// It does not wait for the disk. A replica syncs the directory again before it first saves a checkpoint.
fn open_directory(directory: &Path) -> io::Result<File> {
    std::fs::create_dir_all(directory)?;
    if directory.read_dir()?.next().is_none() {
        let directory = directory.to_owned();
        quorumloop_node::spawn_service_thread("directory", move || {
            if let Err(error) = create_directory_durably(&directory) {
                tracing::warn!("cannot sync {}: {error}", directory.display());
            }
        })?;
    }
    File::open(directory)
}

fn is_disk_failure(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::ROFS | Errno::NOSPC | Errno::DQUOT | Errno::IO))
}

impl DirectoryLock {
    /// Creates `directory` if it is missing. The lock is on the directory itself, so it needs no free space.
    pub fn lock_directory(directory: &Path) -> Result<Self> {
        let context = format!("cannot create {}", directory.display());
        let file = match open_directory(directory) {
            // Control must not depend on the disk, whose failure raises an alarm at the first write.
            Err(error) if is_disk_failure(&error) => {
                tracing::warn!("{context}: {error}");
                return Ok(Self { _directory: None });
            }
            result => result.context(context).map_err(classify_system_error)?,
        };
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                let error = anyhow!("the data directory {} is in use by another process", directory.display());
                return Err(TransientError(error).into());
            }
            // Control must not depend on a file system's support for locks.
            Err(TryLockError::Error(error)) => tracing::warn!("cannot lock {}: {error}", directory.display()),
        }
        Ok(Self { _directory: Some(file) })
    }
}
