//! Writes the checkpoint file. It keeps the former file before the first write, and deletes the imports after it.

use crate::{create_directory_durably, sync_parent_directory, write_atomically};
use std::io;
use std::path::PathBuf;
use xxhash_rust::xxh3::xxh3_64;

/// What must succeed before the file is first written.
pub(crate) enum Preparation {
    CreateDirectory,
    /// Keeps these contents under a name that tells them apart, so that a wrong decision can be undone.
    WriteBackup(Vec<u8>),
    RenameUnreadableFile,
}

#[derive(Default)]
pub struct CheckpointWriter {
    pub(crate) path: PathBuf,
    pub(crate) preparations: Vec<Preparation>,
    pub(crate) import_paths: Vec<PathBuf>,
    has_undeleted_import: bool,
}

impl CheckpointWriter {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, ..Self::default() }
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
        for path in self.import_paths.drain(..) {
            if let Err(error) = std::fs::remove_file(&path).and_then(|()| sync_parent_directory(&path)) {
                tracing::warn!("cannot delete {}, which is imported and now ignored: {error}", path.display());
                self.has_undeleted_import = true;
            }
        }
        Ok(())
    }

    /// True if the next start may find an import that has been applied.
    pub(crate) fn has_imports(&self) -> bool {
        self.has_undeleted_import || !self.import_paths.is_empty()
    }
}
