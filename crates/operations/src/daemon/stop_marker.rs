//! Tells an actuator node what its loops held when its previous process stopped in order, or their trips if it crashed.
//!
//! On any other loop the node may have forgotten a trip, and its feedback must not tell a controller that has lost its state
//! that there was none. A copy of the file can be older than a trip, so it lists no loop.

use quorumloop_controller::{Description, Program};
use quorumloop_engine::LoopName;
use quorumloop_node::{STOP_TIMEOUT, write_with_timeout};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

const FILE_NAME: &str = "stopped_loops";
/// Names the format and its version. [`Content`] follows as JSON.
const FILE_HEADER: &str = "quorumloop-stopped-loops-2\n";
/// The name of each loop that held the declared safe setpoints follows, one per line.
const VERSION_1_HEADER: &str = "quorumloop-stopped-loops-1\n";

const TRIP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Between two writes, unless a trip starts or ends.
const REWRITE_INTERVAL: Duration = Duration::from_secs(10);

/// The bits of the setpoints that a loop's device last got.
pub type SharedSetpoints = Arc<[AtomicU32]>;

/// By loop name.
type LoopSetpoints = BTreeMap<String, Vec<f32>>;

/// What a copy of a file does not keep.
#[derive(PartialEq, Serialize, Deserialize)]
struct FileIdentity {
    inode: u64,
    /// `None` if the file system does not record it.
    created_at: Option<SystemTime>,
}

impl FileIdentity {
    fn new(metadata: &Metadata) -> Self {
        Self { inode: metadata.ino(), created_at: metadata.created().ok() }
    }
}

#[derive(Serialize, Deserialize)]
struct Content {
    file: FileIdentity,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
}

pub struct StopMarker {
    directory: PathBuf,
    declared_setpoints: Vec<f32>,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
    /// Takes each loop's name and setpoints for [`save_trips`], whose thread ends without it.
    trip_sender: Option<Sender<(String, SharedSetpoints)>>,
    trip_thread: Option<JoinHandle<()>>,
}

/// A partial file is not valid JSON, and so lists no loop.
fn write_file(directory: &Path, setpoint_names: Vec<String>, loops: LoopSetpoints) -> io::Result<()> {
    let mut file = File::create(directory.join(FILE_NAME))?;
    let content = Content { file: FileIdentity::new(&file.metadata()?), setpoint_names, loops };
    file.write_all(format!("{FILE_HEADER}{}\n", serde_json::to_string(&content)?).as_bytes())?;
    file.sync_all()?;
    File::open(directory)?.sync_all()
}

/// Calls `write_trips` with the loops that hold a declared trip whenever those change, until `receiver` is disconnected.
fn save_trips(
    program: &Program,
    receiver: &Receiver<(String, SharedSetpoints)>,
    write_trips: impl Fn(LoopSetpoints) -> io::Result<()>,
) {
    let (declared, mut loops) = (program.get_default_setpoints(), Vec::new());
    let (mut written_trips, mut written_at, mut has_failed) = (LoopSetpoints::new(), Instant::now(), false);
    let find_trips = |(name, setpoints): &(String, SharedSetpoints)| {
        let trips = Vec::from_iter(setpoints.iter().enumerate().map(|(index, bits)| {
            let value = f32::from_bits(bits.load(Relaxed));
            if program.is_declared_trip(index, value) == Some(true) { value } else { declared[index] }
        }));
        (trips != declared).then(|| (name.clone(), trips))
    };
    loop {
        match receiver.recv_timeout(TRIP_POLL_INTERVAL) {
            Ok(entry) => loops.push(entry),
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) => {
                let trips: LoopSetpoints = loops.iter().filter_map(find_trips).collect();
                let is_rewrite_due = (has_failed || trips != written_trips) && written_at.elapsed() >= REWRITE_INTERVAL;
                if is_rewrite_due || !trips.keys().eq(written_trips.keys()) {
                    let result = write_trips(trips.clone());
                    (written_trips, written_at) = (trips, Instant::now());
                    if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
                        tracing::warn!("cannot save the held trips in {FILE_NAME}: {error}");
                    }
                }
            }
        }
    }
}

/// Reads and deletes the file. It is truncated too, for a backup that consists of hard links.
fn take_file(directory: &Path) -> io::Result<(String, Metadata)> {
    let file = File::options().read(true).write(true).open(directory.join(FILE_NAME));
    fs::remove_file(directory.join(FILE_NAME))?;
    // A slow disk must not delay the node's start.
    let directory = File::open(directory)?;
    std::thread::Builder::new().name("stop-marker".into()).spawn(move || {
        if let Err(error) = directory.sync_all() {
            tracing::warn!("cannot save the deletion of {FILE_NAME}: {error}");
        }
    })?;
    let file = file?;
    let (text, metadata) = (io::read_to_string(&file)?, file.metadata()?);
    file.set_len(0)?;
    Ok((text, metadata))
}

impl StopMarker {
    /// Reads and deletes the file, so that it rules out no trip after a crash. One that cannot be deleted lists no loop.
    pub fn take_from_directory(data_directory: &Path, description: &Description) -> Self {
        let (setpoint_names, declared): (Vec<_>, Vec<_>) =
            description.setpoints.iter().map(|setpoint| (setpoint.name.clone(), setpoint.safe_value)).unzip();
        let loops = take_file(data_directory).ok().and_then(|(text, metadata)| {
            if let Some(names) = text.strip_prefix(VERSION_1_HEADER) {
                return Some(names.lines().map(|name| (name.to_owned(), declared.clone())).collect());
            }
            let content: Content = serde_json::from_str(text.strip_prefix(FILE_HEADER)?).ok()?;
            // An inode number alone can be reused. A copy that keeps the modification time has a later change time.
            let is_unchanged = (metadata.ctime(), metadata.ctime_nsec()) == (metadata.mtime(), metadata.mtime_nsec());
            let is_original =
                content.file == FileIdentity::new(&metadata) && (content.file.created_at.is_some() || is_unchanged);
            (is_original && content.setpoint_names == setpoint_names).then_some(content.loops)
        });
        Self {
            directory: data_directory.into(),
            declared_setpoints: declared,
            setpoint_names,
            loops: loops.unwrap_or_default(),
            trip_sender: None,
            trip_thread: None,
        }
    }

    /// From now on the file has the declared trips of the loops that are passed to [`Self::watch_loop`].
    pub fn start_saving_trips(&mut self, program: &Program) {
        let ((sender, receiver), program) = (channel(), program.clone());
        let (directory, setpoint_names) = (self.directory.clone(), self.setpoint_names.clone());
        let result = std::thread::Builder::new().name("held-trips".into()).spawn(move || {
            save_trips(&program, &receiver, |trips| write_file(&directory, setpoint_names.clone(), trips));
        });
        self.trip_thread = result.inspect_err(|error| tracing::warn!("cannot save the held trips: {error}")).ok();
        self.trip_sender = Some(sender);
    }

    /// The caller must store the loop's later setpoints in the result.
    pub fn watch_loop(&self, name: LoopName, setpoints: &[f32]) -> SharedSetpoints {
        let shared: SharedSetpoints = setpoints.iter().map(|value| value.to_bits().into()).collect();
        self.trip_sender.iter().for_each(|sender| _ = sender.send((name.to_string(), shared.clone())));
        shared
    }

    pub fn find_setpoints(&self, name: LoopName) -> Option<&[f32]> {
        let setpoints = self.loops.get(&name.to_string())?;
        (setpoints.len() == self.setpoint_names.len()).then_some(setpoints)
    }

    /// Call it once the workers have stopped. It keeps the loops of an earlier configuration, which may be restored. After a
    /// new trip it keeps only their trips, because the tripped equipment may have had any of their names.
    pub fn write_loops<'a>(&mut self, loops: impl Iterator<Item = (LoopName<'a>, &'a [f32])>) {
        let path = self.directory.join(FILE_NAME);
        let mut present: LoopSetpoints = loops.map(|(name, setpoints)| (name.to_string(), setpoints.into())).collect();
        let is_trip = |setpoints: &[f32]| setpoints != self.declared_setpoints;
        let has_new_trip =
            present.iter().any(|(name, setpoints)| is_trip(setpoints) && self.loops.get(name) != Some(setpoints));
        let mut loops = self.loops.clone();
        loops.retain(|_, setpoints| !has_new_trip || is_trip(setpoints));
        loops.append(&mut present);
        let (directory, setpoint_names) = (self.directory.clone(), self.setpoint_names.clone());
        self.trip_sender = None;
        let trip_thread = self.trip_thread.take();
        let result = write_with_timeout(STOP_TIMEOUT, move || {
            _ = trip_thread.map(JoinHandle::join);
            write_file(&directory, setpoint_names, loops)
        });
        if let Err(error) = result {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_marker(directory: &Path) -> StopMarker {
        StopMarker::take_from_directory(directory, &Description::default())
    }

    #[test]
    #[should_panic(expected = "the outdated file rules out a trip")]
    fn known_issue_a_file_from_a_file_system_snapshot_lists_no_loop() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link_path) = (directory.path().join(FILE_NAME), directory.path().join("link"));
        write_file(directory.path(), Vec::new(), [("site0/0".into(), Vec::new())].into()).unwrap();
        // A rollback restores the inode and its contents.
        let contents = fs::read(&path).unwrap();
        fs::hard_link(&path, &link_path).unwrap();
        take_marker(directory.path());
        fs::rename(&link_path, &path).unwrap();
        fs::write(&path, contents).unwrap();
        assert!(take_marker(directory.path()).loops.is_empty(), "the outdated file rules out a trip");
    }
}
