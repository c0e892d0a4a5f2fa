//! File operations whose results survive a power loss.

use std::fs::File;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

/// After a power loss, `path` holds either its old contents or `bytes`. The temporary file is `path` with the extension `new`, so
/// the directory must be the node's own and `path` must have one writer. [`LockedFile`](crate::LockedFile) replaces a user's file.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    std::fs::rename(&temporary_path, path)?;
    sync_parent_directory(path)
}

/// As [`write_atomically`] for each name and contents of `files`, in `directory`. The first sync of a journaling file system
/// does most of the work for all of them.
pub fn write_files_atomically(directory: &Path, files: &[(String, &[u8])]) -> io::Result<()> {
    let get_temporary_path = |name| directory.join(name).with_extension("new");
    files.iter().try_for_each(|(name, bytes)| std::fs::write(get_temporary_path(name), bytes))?;
    files.iter().try_for_each(|(name, _)| File::open(get_temporary_path(name))?.sync_all())?;
    files.iter().try_for_each(|(name, _)| std::fs::rename(get_temporary_path(name), directory.join(name)))?;
    File::open(directory)?.sync_all()
}

/// Runs `write` on its own thread, which goes on if it has not finished after `timeout`.
pub fn write_with_timeout(
    timeout: Duration,
    write: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let (sender, result) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("write".into()).spawn(move || _ = sender.send(write()))?;
    result.recv_timeout(timeout).unwrap_or_else(|_| Err(create_write_timeout(timeout)))
}

pub fn create_write_timeout(timeout: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("a write has not finished after {timeout:?}"))
}

/// Makes the creation, renaming or deletion of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// A directory survives a power loss only once its parent is synced. An installer or a killed process may have created
/// any of the ancestors, so all are synced.
pub fn create_directory_durably(directory: &Path) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    for ancestor in directory.canonicalize()?.ancestors().skip(1) {
        match File::open(ancestor).and_then(|file| file.sync_all()) {
            // No process of this user has created an entry that it can sync there.
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput) => {}
            result => result?,
        }
    }
    Ok(())
}
