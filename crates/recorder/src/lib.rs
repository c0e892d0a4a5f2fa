//! A node's production recording: a sequence of segments within a disk budget.
//!
//! A segment is a directory, named by its sequence number, that holds a recording file, the configuration in force and
//! the controller's description and fingerprint. By default only the seconds around an incident are saved.

mod clock;
mod controller_file;
mod history;
mod incident_file;
mod json_file;
mod notice_queue;
mod notices;
mod program_file;
mod recorder;
mod retention;
mod segments;
mod time_marker;
mod triggers;

pub use clock::RecordingClock;
pub use controller_file::ControllerFile;
pub use incident_file::IncidentFile;
pub use notice_queue::Announcement;
pub use notices::NoticeExchange;
pub use notices::request_recordings;
pub use program_file::ProgramFile;
pub use recorder::{Recorder, RecorderInput};
pub use segments::compute_checkpoint_reserve;
pub use time_marker::read_time_marker;
pub use triggers::{Severity, Trigger, TriggerDetector};

use quorumloop_configuration::layout::parse_recorded_layout;
use quorumloop_configuration::{Configuration, init};
use quorumloop_engine::Timing;
use quorumloop_migration::ReleaseLayout;
use quorumloop_wire::Time;
use std::io;
use std::path::{Path, PathBuf};

/// Covers the time from a start of all nodes to the first application, which is about 75 periods.
pub const START_PERIODS: i64 = 100;
const COLD_START_DURATION: Time = 2_000_000_000;
const START_DURATION: Time = 5_000_000_000;
/// In a node's data directory.
const DIRECTORY_NAME: &str = "recording";
/// Levels of directories that are searched for recordings.
const SEARCH_DEPTH: usize = 4;

/// A cold start that takes longer is an outage, and its periods are checked.
pub fn get_cold_start_duration_max(configuration: &Configuration) -> Time {
    COLD_START_DURATION.max(configuration.cluster.settings.timing.get_tick(START_PERIODS))
}

/// For this long after a node's start, its alarms and its wait for the first setpoints are no incident.
pub fn get_start_duration(timing: Timing) -> Time {
    START_DURATION.max(timing.get_tick(START_PERIODS))
}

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

/// True if a node has run in `data_directory` with recording on.
pub fn has_recording_directory(data_directory: &Path) -> bool {
    data_directory.join(DIRECTORY_NAME).is_dir()
}

/// Returns the layout of each segment that version 0.1.0 has left in `data_directory`, newest first. If recording is
/// off, later changes of the configuration have left no segment, so there is none.
pub fn list_version_1_layouts(configuration: &Configuration, data_directory: &Path) -> Vec<ReleaseLayout> {
    let segments = list_segments(&data_directory.join(DIRECTORY_NAME)).unwrap_or_default();
    let segments = segments.iter().rev().map(|(_, path)| path).filter(|_| configuration.recording_budget_mib > 0);
    let segments = segments.filter(|path| matches!(ControllerFile::read_from(path), Ok(None)));
    segments
        .filter_map(|path| parse_recorded_layout(&std::fs::read_to_string(path.join(init::FILE_NAME)).ok()?).ok())
        .collect()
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
