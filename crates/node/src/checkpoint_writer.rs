//! Writes the checkpoint file. Before the first write it keeps a damaged file, and after it the generation.

use crate::{create_directory_durably, write_atomically};
use std::io;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

/// What must succeed before the file is next written.
pub(crate) enum Preparation {
    CreateDirectory,
    /// Keeps these contents under a name that tells them apart.
    WriteBackup(Vec<u8>),
    RenameUnreadableFile,
}

/// Returns the file that tells a copy of the checkpoint file `path` from before a change from the present one.
fn get_generation_path(path: &Path) -> PathBuf {
    path.with_file_name("saved_generation")
}

/// Returns the contents of that file. One flipped bit must not pass for a later generation, so it has a checksum.
fn format_generation(generation: u32) -> String {
    format!("{generation} {:08x}\n", xxh3_64(&generation.to_le_bytes()) as u32)
}

/// Returns the newest generation of the configuration under which the checkpoint file `path` has been written, or 0 if that
/// is unknown. Earlier releases wrote no checksum.
pub(crate) fn read_saved_generation(path: &Path) -> u32 {
    let text = std::fs::read_to_string(get_generation_path(path)).unwrap_or_default();
    let generation = text.split([' ', '\n']).next().and_then(|digits| digits.parse().ok()).unwrap_or(0);
    let is_intact = text == format_generation(generation) || text == format!("{generation}\n");
    if is_intact { generation } else { 0 }
}

#[derive(Default)]
pub struct CheckpointWriter {
    path: PathBuf,
    preparations: Vec<Preparation>,
    new_generation: Option<u32>,
}

impl CheckpointWriter {
    pub(crate) fn new(path: PathBuf, preparation: Option<Preparation>, new_generation: Option<u32>) -> Self {
        Self { path, preparations: Vec::from_iter(preparation), new_generation }
    }

    /// The next file is the first of `generation`.
    pub(crate) fn start_generation(&mut self, generation: u32) {
        self.new_generation = Some(generation);
    }

    /// Keeps the checkpoint file `bytes` as a backup before the next write.
    pub(crate) fn keep_backup(&mut self, bytes: Vec<u8>) {
        self.preparations.push(Preparation::WriteBackup(bytes));
    }

    fn run_preparation(&self, preparation: &Preparation) -> io::Result<()> {
        let kept_path = match preparation {
            Preparation::CreateDirectory => return create_directory_durably(&self.path.with_file_name("")),
            Preparation::WriteBackup(bytes) => {
                let path = self.path.with_extension(format!("{:08x}.backup", xxh3_64(bytes) as u32));
                write_atomically(&path, bytes).map(|()| path)
            }
            Preparation::RenameUnreadableFile => {
                let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
                let path = self.path.with_extension(format!("{}.unreadable", time.as_micros()));
                match std::fs::rename(&self.path, &path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                    result => result.map(|()| path),
                }
            }
        };
        let describe_error = |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot keep a backup of {}: {error}", self.path.display()))
        };
        let kept_path = kept_path.map_err(describe_error)?;
        tracing::info!("the previous checkpoint file is now {}", kept_path.display());
        Ok(())
    }

    pub fn write_file(&mut self, bytes: &[u8]) -> io::Result<()> {
        while let Some(preparation) = self.preparations.first() {
            self.run_preparation(preparation)?;
            self.preparations.remove(0);
        }
        write_atomically(&self.path, bytes)?;
        if let Some(generation) = self.new_generation {
            write_atomically(&get_generation_path(&self.path), format_generation(generation).as_bytes())?;
            self.new_generation = None;
        }
        Ok(())
    }
}
