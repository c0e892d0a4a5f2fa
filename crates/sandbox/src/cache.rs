//! A directory of results that are slow to compute, such as machine code. Losing it costs only time.
//!
//! An entry is a file named by the SHA-256 of its key. It holds the SHA-256 of that name and its value, and then the value.

use std::fs::{DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use sha2::{Digest, Sha256};

/// Writing one more entry deletes the one that was used least recently.
const ENTRY_COUNT_MAX: usize = 256;
const DIGEST_SIZE: usize = 32;

/// The cache of one user. The default has no directory, and keeps nothing.
#[derive(Clone, Debug, Default)]
pub struct Cache {
    directory: Option<PathBuf>,
}

fn compute_digest(name: &str, value: &[u8]) -> [u8; DIGEST_SIZE] {
    Sha256::new().chain_update(name).chain_update(value).finalize().into()
}

fn format_entry_name(key: &str) -> String {
    hex::encode(Sha256::digest(key))
}

impl Cache {
    /// Returns the cache in `directory`, which is created on first use.
    pub fn new(directory: PathBuf) -> Self {
        Self { directory: Some(directory) }
    }

    /// Returns the cache `modules` in systemd's `$CACHE_DIRECTORY`, or else in `$XDG_CACHE_HOME/quorumloop` or
    /// `$HOME/.cache/quorumloop`.
    pub fn from_environment() -> Self {
        let candidates = [("CACHE_DIRECTORY", ""), ("XDG_CACHE_HOME", "quorumloop"), ("HOME", ".cache/quorumloop")];
        let directory = candidates.into_iter().find_map(|(variable, suffix)| {
            Some(PathBuf::from(std::env::var_os(variable)?).join(suffix).join("modules"))
                .filter(|path| path.is_absolute())
        });
        Self { directory }
    }

    /// Returns the value that this user has stored for `key`.
    pub fn find_value(&self, key: &str) -> Option<Vec<u8>> {
        read_entry(self.directory.as_ref()?, &format_entry_name(key))
    }

    /// Returns the value that this user has stored for `key`, or else stores and returns that of `compute_value`.
    pub fn get_value<E>(&self, key: &str, compute_value: impl FnOnce() -> Result<Vec<u8>, E>) -> Result<Vec<u8>, E> {
        let Some(directory) = &self.directory else { return compute_value() };
        let name = format_entry_name(key);
        if let Some(value) = read_entry(directory, &name) {
            return Ok(value);
        }
        let value = compute_value()?;
        if let Err(error) = write_entry(directory, &name, &value) {
            tracing::warn!("cannot write to {}, so each start compiles the module again: {error}", directory.display());
        }
        Ok(value)
    }
}

/// The digest detects damage, but no forgery. So a file that another user could have written is ignored.
fn read_entry(directory: &Path, name: &str) -> Option<Vec<u8>> {
    let mut file = File::open(directory.join(name)).ok()?;
    let metadata = file.metadata().ok()?;
    if !metadata.is_file() || metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return None;
    }
    let (mut digest, mut value) = ([0; DIGEST_SIZE], Vec::new());
    file.read_exact(&mut digest).and_then(|()| file.read_to_end(&mut value)).ok()?;
    _ = file.set_modified(SystemTime::now());
    (digest == compute_digest(name, &value)).then_some(value)
}

fn write_entry(directory: &Path, name: &str, value: &[u8]) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&compute_digest(name, value))?;
    file.write_all(value)?;
    file.persist(directory.join(name))?;
    let entries = directory.read_dir()?.flatten();
    let mut entries =
        Vec::from_iter(entries.filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()))));
    entries.sort_unstable();
    entries.iter().rev().skip(ENTRY_COUNT_MAX).for_each(|(_, path)| _ = std::fs::remove_file(path));
    Ok(())
}
