//! Replaces the operator's configuration file without losing a concurrent command's edit.

use crate::configuration::read_text;
use anyhow::{Context, Result, ensure};
use quorumloop_node::LockedFile;
use std::path::Path;

/// A configuration file that no other command can replace meanwhile.
pub(crate) struct LockedText<'a> {
    path: &'a Path,
    file: LockedFile,
    /// As read under the lock.
    pub text: String,
}

impl<'a> LockedText<'a> {
    pub fn lock_path(path: &'a Path) -> Result<Self> {
        let file = LockedFile::lock_path(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path, file, text: read_text(path)? })
    }

    /// Fails unless the file has `expected_text`, from which `new_text` was made.
    pub fn replace_text(&self, expected_text: &str, new_text: &str) -> Result<()> {
        let path = self.path.display();
        ensure!(self.text == expected_text, "{path} has been edited meanwhile: run the command again");
        self.file.replace_contents(new_text.as_bytes()).with_context(|| format!("cannot write {path}"))
    }
}

/// Replaces `expected_text` in the file `path` by `new_text`. It fails and changes nothing if the file has another text.
pub fn replace_text(path: &Path, expected_text: &str, new_text: &str) -> Result<()> {
    LockedText::lock_path(path)?.replace_text(expected_text, new_text)
}
