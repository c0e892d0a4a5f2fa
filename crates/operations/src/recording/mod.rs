//! A node's production recording: a sequence of segments within a disk budget.
//!
//! A segment is a directory, named by its sequence number, that holds a recording file of the testbed's format and the
//! configuration in force.

mod merge;
mod recorder;
mod source;

pub use merge::{find_node_recordings, merge_recordings};
pub(crate) use recorder::{Recorder, RecorderInput};

use std::io;
use std::path::{Path, PathBuf};

/// In a node's data directory.
const DIRECTORY_NAME: &str = "recording";

/// Returns the sequence number and the path of each segment, oldest first.
fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        segments
            .extend(entry.file_name().to_str().and_then(|name| name.parse().ok()).map(|number| (number, entry.path())));
    }
    segments.sort();
    Ok(segments)
}
