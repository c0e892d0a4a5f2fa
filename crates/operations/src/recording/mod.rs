//! A node's production recording: a sequence of segments within a disk budget.
//!
//! A segment is a directory, named by its sequence number, that holds a recording file and the configuration in
//! force.

mod free_space;
mod recorder;

pub(crate) use recorder::{Recorder, RecorderInput};

use std::io;
use std::path::{Path, PathBuf};

/// In a node's data directory.
const DIRECTORY_NAME: &str = "recording";
/// Levels of directories that are searched for recordings.
const SEARCH_DEPTH: usize = 4;

/// Returns the segments of each node's recording in or below `directory`.
pub fn find_node_recordings(directory: &Path) -> Vec<Vec<PathBuf>> {
    let (mut recordings, mut directories) = (Vec::new(), vec![(directory.to_owned(), 0)]);
    while let Some((directory, depth)) = directories.pop() {
        if let Ok(segments) = list_segments(&directory.join(DIRECTORY_NAME)) {
            recordings.push(segments.into_iter().map(|(_, path)| path).collect());
        } else if depth < SEARCH_DEPTH {
            directories
                .extend(directory.read_dir().into_iter().flatten().flatten().map(|entry| (entry.path(), depth + 1)));
        }
    }
    recordings.sort();
    recordings
}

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
