//! Bounds the memory with which a recording is read, by the size of its files.
//!
//! Anyone can craft a recording, and its manifest and its compressed records drive dozens of tables in the checker. One
//! limit on the process covers all of them, also those that are added later.

use anyhow::{Context, Result};
use quorumloop_node::ProcessUsage;
use std::path::PathBuf;
use std::time::Duration;

const BASE_LIMIT_MIB: u64 = 64;
/// Bytes of memory per byte of `recording.bin`. `journal/crafted-recordings.md` has what real recordings take.
const LIMIT_RATIO: u64 = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Ends the process with status 2 once its resident memory exceeds `limit_mib`, or else what the recordings in
/// `directories` justify.
pub fn limit_memory<'a>(directories: impl Iterator<Item = &'a PathBuf>, limit_mib: Option<u64>) -> Result<()> {
    let files = directories.flat_map(|directory| directory.join(quorumloop_files::recording::FILE_NAME).metadata());
    let size = files.map(|file| file.len()).fold(0, u64::saturating_add);
    let limit_mib = limit_mib.unwrap_or(BASE_LIMIT_MIB + (size.saturating_mul(LIMIT_RATIO) >> 20));
    let watch_memory = move || {
        while let Ok(usage) = ProcessUsage::read_from_kernel(std::process::id()) {
            if usage.memory_mib > limit_mib as f64 {
                quorumloop_daemon::log::write_line(&format!(
                    "error: reading a recording of {size} bytes takes over {limit_mib} MiB of memory; if you trust it, \
                     pass a higher --memory-limit-mib"
                ));
                std::process::exit(2);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch_memory).map(drop).context("cannot start a thread")
}
