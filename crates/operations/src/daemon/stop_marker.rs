//! Tells an actuator node what its loops held when its previous process stopped in order, or their trips if it crashed.
//!
//! On any other loop the node may have forgotten a trip, and its feedback must not tell a controller that has lost its state
//! that there was none. A copy of the file can be older than a trip, so it lists no loop.

use quorumloop_controller::Program;
use quorumloop_engine::LoopName;
use quorumloop_node::{STOP_TIMEOUT, write_with_timeout};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

const FILE_NAME: &str = "stopped_loops";
const TEMPORARY_FILE_NAME: &str = "stopped_loops.new";
/// Names the format and its version. [`Content`] follows as JSON.
const FILE_HEADER: &str = "quorumloop-stopped-loops-2\n";
/// The name of each loop that held the declared safe setpoints follows, one per line.
const VERSION_1_HEADER: &str = "quorumloop-stopped-loops-1\n";

const TRIP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Between two writes, unless [`has_urgent_change`] is true.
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

/// Replaces the file atomically, and returns the new one. A partial file is not valid JSON, and so lists no loop.
fn replace_file(
    directory: &Path,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
    before_rename: fn(&File) -> io::Result<()>,
) -> io::Result<File> {
    let temporary_path = directory.join(TEMPORARY_FILE_NAME);
    let mut file = File::create(&temporary_path)?;
    let content = Content { file: FileIdentity::new(&file.metadata()?), setpoint_names, loops };
    file.write_all(format!("{FILE_HEADER}{}\n", serde_json::to_string(&content)?).as_bytes())?;
    before_rename(&file)?;
    fs::rename(temporary_path, directory.join(FILE_NAME))?;
    // The rename has advanced the change time. This write makes the modification time equal to it, for `read_loops`.
    file.write_all_at(FILE_HEADER.as_bytes(), 0)?;
    Ok(file)
}

fn open_file(directory: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(directory.join(FILE_NAME))
}

/// The previous file is truncated, for a backup that consists of hard links.
fn write_file(directory: &Path, setpoint_names: Vec<String>, loops: LoopSetpoints) -> io::Result<()> {
    let previous_file = open_file(directory);
    replace_file(directory, setpoint_names, loops, File::sync_all)?.sync_all()?;
    File::open(directory)?.sync_all()?;
    previous_file.map_or(Ok(()), |file| file.set_len(0))
}

/// Returns the declared trips among `setpoints` with the declared safe value of every other one, if there is a trip.
fn find_declared_trips(program: &Program, declared: &[f32], setpoints: impl Iterator<Item = f32>) -> Option<Vec<f32>> {
    let trips = Vec::from_iter(setpoints.zip(declared).enumerate().map(|(index, (value, &safe_value))| {
        if program.is_declared_trip(index, value) == Some(true) { value } else { safe_value }
    }));
    (trips != declared).then_some(trips)
}

fn filter_declared_trips(program: &Program, loops: &LoopSetpoints) -> LoopSetpoints {
    let declared = program.get_default_setpoints();
    let find_trips = |setpoints: &[f32]| find_declared_trips(program, &declared, setpoints.iter().copied());
    loops.iter().filter_map(|(name, setpoints)| Some((name.clone(), find_trips(setpoints)?))).collect()
}

/// Returns whether a setpoint's trip has started or ended since `written`, or has a new value that equals the `previous`
/// poll's.
fn has_urgent_change(
    declared: &[f32],
    written: &LoopSetpoints,
    previous: &LoopSetpoints,
    current: &LoopSetpoints,
) -> bool {
    !current.keys().eq(written.keys())
        || current.iter().any(|(name, values)| {
            values.iter().zip(&written[name]).enumerate().any(|(index, (value, written_value))| {
                let is_constant = previous.get(name).and_then(|values| values.get(index)) == Some(value);
                value != written_value && (is_constant || [value, written_value].contains(&&declared[index]))
            })
        })
}

/// Calls `write_trips` with the loops that hold a declared trip whenever those change, until `receiver` is disconnected.
/// The file has `initial_trips`, each of which stays until its loop is received.
fn save_trips(
    program: &Program,
    mut initial_trips: LoopSetpoints,
    receiver: &Receiver<(String, SharedSetpoints)>,
    write_trips: impl Fn(LoopSetpoints) -> io::Result<()>,
) {
    let (declared, mut loops) = (program.get_default_setpoints(), Vec::new());
    let (mut written_trips, mut written_at, mut has_failed) = (initial_trips.clone(), Instant::now(), false);
    let mut previous_trips = LoopSetpoints::new();
    let find_trips = |(name, setpoints): &(String, SharedSetpoints)| {
        let values = setpoints.iter().map(|bits| f32::from_bits(bits.load(Relaxed)));
        find_declared_trips(program, &declared, values).map(|trips| (name.clone(), trips))
    };
    loop {
        match receiver.recv_timeout(TRIP_POLL_INTERVAL) {
            Ok(entry) => {
                initial_trips.remove(&entry.0);
                loops.push(entry);
            }
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) => {
                let trips: LoopSetpoints = loops.iter().filter_map(find_trips).chain(initial_trips.clone()).collect();
                let is_rewrite_due = (has_failed || trips != written_trips) && written_at.elapsed() >= REWRITE_INTERVAL;
                if is_rewrite_due || has_urgent_change(&declared, &written_trips, &previous_trips, &trips) {
                    let result = write_trips(trips.clone());
                    (written_trips, written_at) = (trips.clone(), Instant::now());
                    if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
                        tracing::warn!("cannot save the held trips in {FILE_NAME}: {error}");
                    }
                }
                previous_trips = trips;
            }
        }
    }
}

/// Returns `None` if `file` is invalid, is a copy, or has other `setpoint_names`.
fn read_loops(file: &File, setpoint_names: &[String], declared: &[f32]) -> Option<LoopSetpoints> {
    let (text, metadata) = (io::read_to_string(file).ok()?, file.metadata().ok()?);
    if let Some(names) = text.strip_prefix(VERSION_1_HEADER) {
        return Some(names.lines().map(|name| (name.to_owned(), declared.to_vec())).collect());
    }
    let content: Content = serde_json::from_str(text.strip_prefix(FILE_HEADER)?).ok()?;
    // An inode number alone can be reused. A copy that keeps the modification time has a later change time.
    let is_unchanged = (metadata.ctime(), metadata.ctime_nsec()) == (metadata.mtime(), metadata.mtime_nsec());
    let is_original =
        content.file == FileIdentity::new(&metadata) && (content.file.created_at.is_some() || is_unchanged);
    (is_original && content.setpoint_names == setpoint_names).then_some(content.loops)
}

/// Returns the file's loops, and leaves only their declared trips in it. Without any it deletes the file. The previous
/// file is truncated as in [`write_file`].
fn take_loops(directory: &Path, program: &Program, setpoint_names: &[String]) -> io::Result<LoopSetpoints> {
    let (file, declared) = (open_file(directory), program.get_default_setpoints());
    let loops = file.as_ref().ok().and_then(|file| read_loops(file, setpoint_names, &declared)).unwrap_or_default();
    let trips = filter_declared_trips(program, &loops);
    let new_file = if trips.is_empty() {
        None
    } else if trips == loops {
        return Ok(loops);
    } else {
        replace_file(directory, setpoint_names.to_vec(), trips, |_| Ok(())).ok()
    };
    if new_file.is_none() {
        fs::remove_file(directory.join(FILE_NAME))?;
    }
    // A slow disk must not delay the node's start.
    let directory = File::open(directory)?;
    std::thread::Builder::new().name("stop-marker".into()).spawn(move || {
        if let Err(error) = new_file.iter().chain([&directory]).try_for_each(File::sync_all) {
            tracing::warn!("cannot save the deletion or replacement of {FILE_NAME}: {error}");
        }
    })?;
    file?.set_len(0)?;
    Ok(loops)
}

impl StopMarker {
    /// Reads the file and removes all but its declared trips, so that it rules out no trip after a crash. If that fails, it
    /// lists no loop.
    pub fn take_from_directory(data_directory: &Path, program: &Program) -> Self {
        let setpoint_names =
            Vec::from_iter(program.get_description().setpoints.iter().map(|setpoint| setpoint.name.clone()));
        Self {
            directory: data_directory.into(),
            declared_setpoints: program.get_default_setpoints(),
            loops: take_loops(data_directory, program, &setpoint_names).unwrap_or_default(),
            setpoint_names,
            trip_sender: None,
            trip_thread: None,
        }
    }

    /// From now on the file has the declared trips of the loops that are passed to [`Self::watch_loop`].
    pub fn start_saving_trips(&mut self, program: &Program) {
        let ((sender, receiver), program) = (channel(), program.clone());
        let (directory, setpoint_names) = (self.directory.clone(), self.setpoint_names.clone());
        // `take_loops` has deleted the file if it could not replace it.
        let has_file = directory.join(FILE_NAME).exists();
        let initial_trips = if has_file { filter_declared_trips(&program, &self.loops) } else { LoopSetpoints::new() };
        let result = std::thread::Builder::new().name("held-trips".into()).spawn(move || {
            save_trips(&program, initial_trips, &receiver, |trips| {
                write_file(&directory, setpoint_names.clone(), trips)
            });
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
    use quorumloop_controller::{Channel, Controller, Description, Input, Setpoint, Source};
    use std::ops::RangeInclusive;

    const SETPOINT_NAMES: [&str; 2] = ["charge_limit", "discharge_limit"];

    /// Has two limits with the safe value 100, and declares 0 to 50 as their trips.
    struct Limiter;

    impl Controller for Limiter {
        type State = ();

        fn get_description(&self) -> Description {
            let setpoints = SETPOINT_NAMES.map(|name| Setpoint::new(name, "%", 100.0)).into();
            let (channels, sources) = (vec![Channel::new("unused", "")], vec![Source::new("meter", [0])]);
            Description { name: "limiter".into(), channels, sources, setpoints, ..Description::default() }
        }

        fn get_trip_range(&self, _setpoint_index: usize) -> Option<RangeInclusive<f32>> {
            Some(0.0..=50.0)
        }

        fn get_initial_state(&self, _loop_id: u32) {}

        fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}
    }

    fn take_marker(directory: &Path) -> StopMarker {
        StopMarker::take_from_directory(directory, &Program::new(Limiter).unwrap())
    }

    fn create_loops(setpoints: &[[f32; 2]]) -> LoopSetpoints {
        setpoints.iter().enumerate().map(|(index, values)| (format!("site0/{index}"), values.to_vec())).collect()
    }

    fn write_setpoints(directory: &Path, setpoints: &[[f32; 2]]) {
        write_file(directory, SETPOINT_NAMES.map(String::from).into(), create_loops(setpoints)).unwrap();
    }

    #[test]
    fn only_a_trip_value_that_still_changes_waits_for_the_rewrite_interval() {
        for (polls, expected) in [
            ([[50.0, 100.0], [50.0, 100.0], [50.0, 0.0]], true),
            ([[50.0, 0.0], [50.0, 0.0], [50.0, 100.0]], true),
            ([[50.0, 30.0], [0.0, 20.0], [0.0, 10.0]], true),
            ([[50.0, 30.0], [50.0, 20.0], [50.0, 10.0]], false),
            ([[50.0, 100.0]; 3], false),
        ] {
            let [written, previous, current] = polls.map(|values| create_loops(&[values]));
            assert_eq!(has_urgent_change(&[100.0; 2], &written, &previous, &current), expected, "{polls:?}");
        }
    }

    #[test]
    fn a_start_leaves_exactly_the_declared_trips_in_the_file() {
        for saved in [&[[0.0, 100.0]][..], &[[0.0, 80.0], [100.0, 100.0]]] {
            let directory = tempfile::tempdir().unwrap();
            write_setpoints(directory.path(), saved);
            assert_eq!(take_marker(directory.path()).loops, create_loops(saved));
            assert_eq!(take_marker(directory.path()).loops, create_loops(&[[0.0, 100.0]]));
        }
    }

    #[test]
    fn an_initial_trip_ends_only_on_a_watched_loop() {
        let ((loop_sender, loop_receiver), (write_sender, write_receiver)) = (channel(), channel());
        let safe_setpoints = SharedSetpoints::from([100f32; 2].map(|value| AtomicU32::new(value.to_bits())));
        loop_sender.send(("site0/1".into(), safe_setpoints)).unwrap();
        std::thread::spawn(move || {
            let write_trips = |trips| write_sender.send(trips).map_err(io::Error::other);
            save_trips(&Program::new(Limiter).unwrap(), create_loops(&[[0.0; 2]; 2]), &loop_receiver, write_trips);
        });
        assert_eq!(write_receiver.recv_timeout(Duration::from_secs(60)), Ok(create_loops(&[[0.0; 2]])));
    }

    #[test]
    #[should_panic(expected = "the outdated file rules out a trip")]
    fn known_issue_a_file_from_a_file_system_snapshot_lists_no_loop() {
        let directory = tempfile::tempdir().unwrap();
        let (path, link_path) = (directory.path().join(FILE_NAME), directory.path().join("link"));
        write_setpoints(directory.path(), &[[100.0; 2]]);
        // A rollback restores the inode and its contents.
        let contents = fs::read(&path).unwrap();
        fs::hard_link(&path, &link_path).unwrap();
        take_marker(directory.path());
        fs::rename(&link_path, &path).unwrap();
        fs::write(&path, contents).unwrap();
        assert!(take_marker(directory.path()).loops.is_empty(), "the outdated file rules out a trip");
    }
}
