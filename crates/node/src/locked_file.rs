//! Replaces a file that users and concurrent commands also edit.

use crate::sync_parent_directory;
use std::ffi::OsString;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The exclusive right to replace one file, which need not exist. Read the file after [`Self::lock_path`], so that no concurrent
/// edit is lost.
///
/// The lock is on `.NAME.lock` beside the file, because a replacement changes the file's inode. It ends with its process.
pub struct LockedFile {
    /// Without symbolic links.
    path: PathBuf,
    lock_path: PathBuf,
    _lock_file: File,
}

/// Returns `.NAME` and `suffix`, for the file `path`.
fn get_hidden_name(path: &Path, suffix: &str) -> OsString {
    OsString::from_iter([".".as_ref(), path.file_name().unwrap_or_default(), suffix.as_ref()])
}

/// Returns `None` if another process has the lock.
fn try_lock_path(lock_path: &Path) -> io::Result<Option<File>> {
    // NFS locks only a file that is open for writing. Another user's lock file can only be read.
    let file = File::options().append(true).create(true).open(lock_path);
    let file = file.or_else(|error| File::open(lock_path).map_err(|_| error))?;
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Ok(None),
        Err(TryLockError::Error(error)) => return Err(error),
    }
    // The previous holder deletes the lock file before it unlocks it.
    let inode = file.metadata()?.ino();
    let is_current = lock_path.metadata().is_ok_and(|metadata| metadata.ino() == inode);
    Ok(is_current.then_some(file))
}

impl LockedFile {
    /// Waits up to 30 s for other holders. It follows symbolic links.
    pub fn lock_path(path: &Path) -> io::Result<Self> {
        let path = match path.canonicalize() {
            Err(error) if error.kind() == ErrorKind::NotFound => std::path::absolute(path)?,
            result => result?,
        };
        let lock_path = path.with_file_name(get_hidden_name(&path, ".lock"));
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(lock_file) = try_lock_path(&lock_path)? {
                return Ok(Self { path, lock_path, _lock_file: lock_file });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let message = format!("another command has held {} for {LOCK_TIMEOUT:?}", lock_path.display());
        Err(io::Error::new(ErrorKind::TimedOut, message))
    }

    /// After a power loss, the file has either its old contents or `bytes`. It keeps its mode, and its owner and group where that is
    /// permitted.
    pub fn replace_contents(&self, bytes: &[u8]) -> io::Result<()> {
        let former_metadata = self.path.metadata().ok();
        let initial_mode = if former_metadata.is_some() { 0o600 } else { 0o666 };
        let mut temporary_file = tempfile::Builder::new()
            .prefix(&get_hidden_name(&self.path, "."))
            .permissions(Permissions::from_mode(initial_mode))
            .tempfile_in(self.path.with_file_name(""))?;
        if let Some(metadata) = former_metadata {
            _ = fchown(&temporary_file, Some(metadata.uid()), None);
            _ = fchown(&temporary_file, None, Some(metadata.gid()));
            temporary_file.as_file().set_permissions(metadata.permissions())?;
        }
        temporary_file.write_all(bytes)?;
        temporary_file.as_file().sync_all()?;
        temporary_file.persist(&self.path)?;
        sync_parent_directory(&self.path)
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.lock_path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_edits_all_remain_and_touch_no_other_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("counter.toml");
        let sibling_path = path.with_extension("new");
        fs::write(&sibling_path, "draft").unwrap();
        let append_byte = || {
            let file = LockedFile::lock_path(&path).unwrap();
            let contents = fs::read_to_string(&path).unwrap_or_default();
            file.replace_contents((contents + "x").as_bytes()).unwrap();
        };
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..5).for_each(|_| append_byte()));
            }
        });
        assert_eq!(fs::read(&path).unwrap().len(), 20);
        assert_eq!(fs::read_to_string(sibling_path).unwrap(), "draft");
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);
    }
}
