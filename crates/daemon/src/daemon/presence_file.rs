//! Keeps, across a replica's restarts, the times at which it has heard each node of an actuator pair.
//!
//! The file only feeds reports, so it is never synced, and an unreadable one counts as empty.

use super::last_run::Timestamp;
use super::telemetry::SharedObserver;
use crate::observer::LinkPresence;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

const FILE_NAME: &str = "presence";
/// After a stop of 3 replicas, a returning actuator node overstates the misses by up to this time.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct PresenceFile {
    updated_at: Timestamp,
    /// The intervals are relative to `updated_at`.
    links: Vec<LinkPresence>,
}

impl PresenceFile {
    /// It overwrites in place, because some file systems synchronize a file that is emptied or renamed.
    fn write_file(&self, path: &Path) -> io::Result<()> {
        let json = serde_json::to_vec(self)?;
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all(&json).and_then(|()| file.set_len(json.len() as u64))
    }
}

/// Call it before the workers start. The thread runs until the process ends, and writes nothing unless a site has a pair.
pub fn start_thread(data_directory: &Path, observer: SharedObserver) -> io::Result<()> {
    let (path, started_at) = (data_directory.join(FILE_NAME), Timestamp::read_clocks());
    let previous = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    if let Some(PresenceFile { updated_at, links }) = previous {
        let age = started_at.compute_time_since(updated_at).max(0);
        observer.lock_observer().restore_pair_presence(links, started_at.monotonic.saturating_sub(age));
    }
    let update_file = move || loop {
        std::thread::sleep(UPDATE_INTERVAL);
        let updated_at = started_at.update_clocks();
        let links = observer.lock_observer().list_pair_presence(updated_at.monotonic);
        if !links.is_empty() {
            // The writes of `checkpoints` raise the alarm for a failed disk.
            _ = PresenceFile { updated_at, links }.write_file(&path);
        }
    };
    quorumloop_node::spawn_service_thread("presence", update_file).map(drop)
}
