//! Tells an actuator node which of its loops held just the declared safe setpoints when its previous process ended.
//!
//! A new process holds those setpoints on every loop. On the other loops it may so have forgotten a trip, and its
//! feedback must not tell a controller that has lost its state that there was none.

use quorumloop_engine::LoopName;
use quorumloop_node::write_atomically;
use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const FILE_NAME: &str = "stopped_loops";
/// Names the format and its version. One loop name per line follows.
const FILE_HEADER: &str = "quorumloop-stopped-loops-1\n";

pub struct StopMarker {
    path: PathBuf,
    loop_names: HashSet<String>,
}

impl StopMarker {
    /// Reads and deletes the file, so that there is none after a crash. One that cannot be deleted lists no loop.
    pub fn take_from_directory(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let deletion = fs::remove_file(&path).and_then(|()| File::open(data_directory)?.sync_all());
        let names = text.strip_prefix(FILE_HEADER).filter(|_| deletion.is_ok()).unwrap_or_default();
        Self { loop_names: names.lines().map(String::from).collect(), path }
    }

    pub fn has_loop(&self, name: LoopName) -> bool {
        self.loop_names.contains(&name.to_string())
    }

    /// Call it once the workers have stopped.
    pub fn write_loops<'a>(&self, names: impl Iterator<Item = LoopName<'a>>) {
        let text = names.fold(FILE_HEADER.to_owned(), |text, name| text + &name.to_string() + "\n");
        if let Err(error) = write_atomically(&self.path, text.as_bytes()) {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }
}
