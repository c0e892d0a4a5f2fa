//! The file in a segment whose times are those of a starting clock that the replicas have not confirmed.

use std::fs::{self, File};
use std::io;
use std::path::Path;

const FILE_NAME: &str = "unconfirmed_time";

/// Returns `None` if the segment's times are on the timeline. A node's segments with equal results have one clock.
pub fn read_time_marker(segment: &Path) -> Option<String> {
    let path = segment.join(FILE_NAME);
    path.exists().then(|| fs::read_to_string(path).unwrap_or_default())
}

/// `first_number` is that of the first segment with this clock.
pub fn write_time_marker(segment: &Path, first_number: u64) -> io::Result<()> {
    quorumloop_node::write_atomically(&segment.join(FILE_NAME), first_number.to_string().as_bytes())
}

pub fn remove_time_marker(segment: &Path) -> io::Result<()> {
    match fs::remove_file(segment.join(FILE_NAME)).and_then(|()| File::open(segment)?.sync_all()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
