//! Detects that the log has lost or changed bytes since it was compared with the peers' logs.

use super::files::{FILE_COUNT_MAX, FileVersion, LogFiles};
use quorumloop_engine::hash_state;
use quorumloop_node::write_atomically;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::time::{Duration, Instant};

const FILE_NAME: &str = "checksums.json";
const BLOCK_SIZE: u64 = 64 << 10;
/// A file whose size and time have not changed is read again after this long.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(86_400);

/// By a file's number: a size, and the hash of that many bytes. The hash is `None` if they cannot be read.
type FileHashes = BTreeMap<u64, (u64, Option<u64>)>;

pub(super) struct Checksums {
    files: LogFiles,
    /// As on the disk; `None` if that has none.
    hashes: Option<FileHashes>,
    /// The files that match `hashes`, and when they were read.
    verified_files: BTreeMap<u64, (FileVersion, Instant)>,
}

impl Checksums {
    pub fn read_from_directory(files: &LogFiles) -> Self {
        let bytes = std::fs::read(files.directory.join(FILE_NAME)).unwrap_or_default();
        Self { files: files.clone(), hashes: serde_json::from_slice(&bytes).ok(), verified_files: BTreeMap::new() }
    }

    fn hash_prefix(&self, number: u64, size: u64) -> Option<u64> {
        let (mut reader, mut hash) = (File::open(self.files.get_path(number)).ok()?.take(size), 0_u64);
        let mut block = Vec::new();
        loop {
            block.splice(.., hash.to_le_bytes());
            if reader.by_ref().take(BLOCK_SIZE).read_to_end(&mut block).ok()? == 0 {
                return Some(hash);
            }
            hash = hash_state(&block);
        }
    }

    /// Saves the checksums of the present files. It first calls `note_damage`, unless they have only grown since the last time.
    pub fn update_checksums(&mut self, note_damage: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let (numbers, former_hashes) = (self.files.list_numbers(), self.hashes.clone().unwrap_or_default());
        let is_expired = |number| numbers.len() >= FILE_COUNT_MAX && number < &numbers[0];
        let has_all_files = former_hashes.keys().all(|number| numbers.contains(number) || is_expired(number));
        let mut is_intact = self.hashes.is_some() && has_all_files;
        let (mut hashes, mut verified_files) = (FileHashes::new(), BTreeMap::new());
        for &number in &numbers {
            let version @ (size, _) = self.files.read_version(number)?;
            let verification = (self.verified_files.get(&number).copied())
                .filter(|(known, verified_at)| *known == version && verified_at.elapsed() < VERIFICATION_INTERVAL);
            let former = former_hashes.get(&number).copied();
            if let (None, Some((former_size, hash))) = (verification, former) {
                is_intact &= self.hash_prefix(number, former_size) == hash;
            }
            let unchanged = former.filter(|&(former_size, _)| former_size == size && is_intact);
            hashes.insert(number, unchanged.unwrap_or_else(|| (size, self.hash_prefix(number, size))));
            verified_files.insert(number, verification.unwrap_or((version, Instant::now())));
        }
        if !is_intact {
            note_damage()?;
        }
        if self.hashes.as_ref() != Some(&hashes) {
            write_atomically(&self.files.directory.join(FILE_NAME), &serde_json::to_vec(&hashes)?)?;
        }
        (self.hashes, self.verified_files) = (Some(hashes), verified_files);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_change_but_an_append_is_damage_once() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles::new(directory.path().into());
        let is_damaged = || {
            let mut is_damaged = false;
            let note_damage = || {
                is_damaged = true;
                Ok(())
            };
            Checksums::read_from_directory(&files).update_checksums(note_damage).unwrap();
            is_damaged
        };
        let path = files.prepare_file().unwrap();
        assert_eq!([is_damaged(), is_damaged()], [true, false]);
        for (text, is_expected) in [("ab", false), ("abcd", false), ("abXd", true), ("ab", true), ("\0\0\0", true)] {
            std::fs::write(&path, text).unwrap();
            assert_eq!([is_damaged(), is_damaged()], [is_expected, false], "{text:?}");
        }
        std::fs::remove_file(path).unwrap();
        assert_eq!([is_damaged(), is_damaged()], [true, false]);
    }
}
