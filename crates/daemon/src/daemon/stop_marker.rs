//! Tells an actuator node what its loops held when its previous process stopped in order, or their trips if it crashed.
//!
//! On any other loop the node may have forgotten a trip, and its feedback must not tell a controller that has lost its state
//! that there was none. A copy of the file can be older than a trip, so it lists no loop. So can a file of another key,
//! because another host may have been the node since.

use super::write_monitor::WriteMonitor;
use quorumloop_controller::{Program, RideThrough};
use quorumloop_engine::LoopName;
use quorumloop_node::{NodeOutputs, OutputMirror, STOP_TIMEOUT, create_write_timeout, write_with_timeout};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant, SystemTime};

const FILE_NAME: &str = "stopped_loops";
const TEMPORARY_FILE_NAME: &str = "stopped_loops.new";
/// Names the format and its version. [`Content`] follows as JSON.
const FILE_HEADER: &str = "quorumloop-stopped-loops-2\n";
/// The name of each loop that held the declared safe setpoints follows, one per line.
const VERSION_1_HEADER: &str = "quorumloop-stopped-loops-1\n";
/// A start appends it. With anything after the line of the JSON, only the declared trips count.
const START_SUFFIX: &str = "started\n";

const TRIP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Between two writes, unless [`has_urgent_change`] is true.
const REWRITE_INTERVAL: Duration = Duration::from_secs(10);

/// By loop name.
type LoopSetpoints = BTreeMap<String, Vec<f32>>;

type SigningKey = [u8; 32];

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
    /// When the writer's process started.
    started_at: Option<SystemTime>,
    /// The writer's public key. Earlier releases do not store it.
    signing_key: Option<SigningKey>,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
}

pub struct StopMarker {
    directory: PathBuf,
    signing_key: SigningKey,
    declared_setpoints: Vec<f32>,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
    /// When the file's writer started, or its modification time if it does not say.
    file_time: Option<SystemTime>,
    /// Of this process. It is later than that of the file and of the previous outputs, whatever the clock does.
    pub started_at: SystemTime,
    /// The entries that the file still has.
    written_trips: LoopSetpoints,
    /// The thread of [`save_trips`] ends with the write of the loops that it receives, and sends the result. At a stop, no
    /// new thread may be able to start.
    final_write: Option<(Sender<LoopSetpoints>, Receiver<io::Result<()>>)>,
    pub trip_writes: WriteMonitor,
}

fn open_file(directory: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(directory.join(FILE_NAME))
}

/// Replaces the file atomically. The previous one is truncated, for a backup that consists of hard links.
fn write_file(
    directory: &Path,
    started_at: SystemTime,
    signing_key: SigningKey,
    setpoint_names: Vec<String>,
    loops: LoopSetpoints,
) -> io::Result<()> {
    let (previous_file, temporary_path) = (open_file(directory), directory.join(TEMPORARY_FILE_NAME));
    let mut file = File::create(&temporary_path)?;
    let content = Content {
        file: FileIdentity::new(&file.metadata()?),
        started_at: Some(started_at),
        signing_key: Some(signing_key),
        setpoint_names,
        loops,
    };
    file.write_all(format!("{FILE_HEADER}{}\n", serde_json::to_string(&content)?).as_bytes())?;
    file.sync_all()?;
    fs::rename(temporary_path, directory.join(FILE_NAME))?;
    // The rename has advanced the change time. This write makes the modification time equal to it, for `read_loops`.
    file.write_all_at(FILE_HEADER.as_bytes(), 0)?;
    file.sync_all()?;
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

/// Returns whether a setpoint's trip has started or ended since `written`, or has a new value that is farther from the
/// safe one or equals the `previous` poll's.
fn has_urgent_change(
    declared: &[f32],
    written: &LoopSetpoints,
    previous: &LoopSetpoints,
    current: &LoopSetpoints,
) -> bool {
    !current.keys().eq(written.keys())
        || current.iter().any(|(name, values)| {
            values.iter().zip(&written[name]).enumerate().any(|(index, (&value, &written_value))| {
                let is_constant = previous.get(name).and_then(|values| values.get(index)) == Some(&value);
                let is_covered = (value - declared[index]) * (written_value - value) > 0.0;
                value != written_value && (is_constant || !is_covered)
            })
        })
}

/// Calls `write_trips` whenever the result of `poll_trips` differs from the file's, until that is `None`. It repeats a
/// call that has returned false.
fn save_trips(
    declared: &[f32],
    mut written_trips: LoopSetpoints,
    mut poll_trips: impl FnMut() -> Option<LoopSetpoints>,
    mut write_trips: impl FnMut(LoopSetpoints) -> bool,
) {
    let (mut previous_trips, mut written_at, mut has_failed) = (LoopSetpoints::new(), Instant::now(), false);
    while let Some(trips) = poll_trips() {
        let is_rewrite_due = (has_failed || trips != written_trips) && written_at.elapsed() >= REWRITE_INTERVAL;
        if is_rewrite_due || has_urgent_change(declared, &written_trips, &previous_trips, &trips) {
            has_failed = !write_trips(trips.clone());
            (written_trips, written_at) = (trips.clone(), Instant::now());
        }
        previous_trips = trips;
    }
}

/// Returns the loops, [`StopMarker::file_time`] and the writer's key, or `None` if `file` is invalid, is a copy, or has other
/// `setpoint_names`.
fn read_loops(
    file: &File,
    program: &Program,
    setpoint_names: &[String],
) -> Option<(LoopSetpoints, Option<SystemTime>, Option<SigningKey>)> {
    let (text, metadata) = (io::read_to_string(file).ok()?, file.metadata().ok()?);
    if let Some(names) = text.strip_prefix(VERSION_1_HEADER) {
        let loops = names.lines().map(|name| (name.to_owned(), program.get_default_setpoints()));
        return Some((loops.collect(), metadata.modified().ok(), None));
    }
    let (json, suffix) = text.strip_prefix(FILE_HEADER)?.split_once('\n')?;
    let content: Content = serde_json::from_str(json).ok()?;
    // An inode number alone can be reused. A copy that keeps the modification time has a later change time.
    let is_unchanged = (metadata.ctime(), metadata.ctime_nsec()) == (metadata.mtime(), metadata.mtime_nsec());
    let is_original =
        content.file == FileIdentity::new(&metadata) && (content.file.created_at.is_some() || is_unchanged);
    let loops = if suffix.is_empty() { content.loops } else { filter_declared_trips(program, &content.loops) };
    (is_original && content.setpoint_names == setpoint_names).then_some((
        loops,
        content.started_at.or(metadata.modified().ok()),
        content.signing_key,
    ))
}

/// Leaves only the declared trips among the file's `loops` in force, and returns those that it still has. They are not
/// rewritten, so no power loss can lose them. Without any, it deletes the file and truncates it as [`write_file`] does.
fn invalidate_file(
    directory: &Path,
    file: File,
    program: &Program,
    loops: &LoopSetpoints,
) -> io::Result<LoopSetpoints> {
    let mut trips = filter_declared_trips(program, loops);
    if !trips.is_empty() && trips == *loops {
        return Ok(trips);
    }
    if trips.is_empty() || file.write_all_at(START_SUFFIX.as_bytes(), file.metadata()?.len()).is_err() {
        fs::remove_file(directory.join(FILE_NAME))?;
        file.set_len(0)?;
        trips.clear();
    }
    // A slow disk must not delay the node's start.
    let directory = File::open(directory)?;
    std::thread::Builder::new().name("stop-marker".into()).spawn(move || {
        if let Err(error) = [file, directory].iter().try_for_each(File::sync_all) {
            tracing::warn!("cannot save the invalidation of {FILE_NAME}: {error}");
        }
    })?;
    Ok(trips)
}

fn compute_later_time(time: SystemTime, earlier_time: Option<SystemTime>) -> SystemTime {
    earlier_time.and_then(|earlier| earlier.checked_add(Duration::from_nanos(1))).map_or(time, |later| later.max(time))
}

impl StopMarker {
    /// Reads the file and invalidates all but its declared trips, so that it rules out no trip after a crash. If that fails,
    /// it lists only those.
    pub fn take_from_directory(data_directory: &Path, program: &Program, signing_key: SigningKey) -> Self {
        let setpoint_names =
            Vec::from_iter(program.get_description().setpoints.iter().map(|setpoint| setpoint.name.clone()));
        let file = File::open(data_directory.join(FILE_NAME)).ok();
        let (mut loops, file_time, writer_key) =
            file.and_then(|file| read_loops(&file, program, &setpoint_names)).unwrap_or_default();
        let result = open_file(data_directory).and_then(|file| invalidate_file(data_directory, file, program, &loops));
        let declared_setpoints = program.get_default_setpoints();
        if writer_key.is_some_and(|key| key != signing_key) {
            loops.retain(|_, setpoints| *setpoints != declared_setpoints);
        }
        Self {
            directory: data_directory.into(),
            signing_key,
            declared_setpoints,
            loops: if result.is_ok() { loops } else { filter_declared_trips(program, &loops) },
            file_time,
            started_at: compute_later_time(SystemTime::now(), file_time),
            written_trips: result.unwrap_or_default(),
            setpoint_names,
            final_write: None,
            trip_writes: WriteMonitor::default(),
        }
    }

    /// Adds the trips among the previous process's last `outputs`. An entry that differs from those was not written when
    /// that process stopped, so it rules out no trip, and its own trip has ended if that process applied setpoints without one.
    pub fn merge_outputs(&mut self, program: &Program, policy: Option<RideThrough>, outputs: &NodeOutputs) {
        self.started_at = compute_later_time(self.started_at, outputs.started_at);
        // A later process has run without this mirror, such as one of release 0.3.0.
        if self.file_time > outputs.started_at {
            return;
        }
        for (name, output) in outputs.loops.iter().filter(|(_, output)| !output.setpoints.is_empty()) {
            if self.loops.get(name) == Some(&output.setpoints) && !output.may_have_forgotten_trip {
                continue;
            }
            let has_no_trip = !output.may_have_forgotten_trip
                && output.applied_until != 0
                && find_declared_trips(program, &self.declared_setpoints, output.setpoints.iter().copied()).is_none();
            let saved_trips = (self.loops.remove(name).filter(|_| !has_no_trip))
                .and_then(|saved| find_declared_trips(program, &self.declared_setpoints, saved.into_iter()));
            let trips = Some(program.extract_trips(&output.setpoints, policy));
            let trips = trips.filter(|trips| *trips != self.declared_setpoints).or(saved_trips);
            self.loops.extend(trips.map(|trips| (name.clone(), trips)));
        }
    }

    /// From now on the file has the declared trips in `mirror`, and keeps those of all other loops.
    pub fn start_saving_trips(&mut self, program: &Program, mirror: OutputMirror) {
        let ((sender, receiver), (result_sender, results), program) = (channel(), channel(), program.clone());
        let (directory, setpoint_names) = (self.directory.clone(), self.setpoint_names.clone());
        let (declared, written_trips) = (self.declared_setpoints.clone(), self.written_trips.clone());
        let (monitor, started_at, signing_key) = (self.trip_writes.clone(), self.started_at, self.signing_key);
        let mut other_trips = filter_declared_trips(&program, &self.loops);
        mirror.list_loops().for_each(|(name, _)| _ = other_trips.remove(name));
        let result = std::thread::Builder::new().name("held-trips".into()).spawn(move || {
            let mut final_loops = Err(RecvTimeoutError::Timeout);
            let poll_trips = || {
                final_loops = receiver.recv_timeout(TRIP_POLL_INTERVAL);
                let is_running = final_loops == Err(RecvTimeoutError::Timeout);
                let trips = mirror.list_loops().filter_map(|(name, entry)| {
                    find_declared_trips(&program, &declared, entry.load_setpoints()).map(|trips| (name.into(), trips))
                });
                is_running.then(|| trips.chain(other_trips.clone()).collect())
            };
            save_trips(&declared, written_trips, poll_trips, |trips| {
                let add_name = |error: io::Error| io::Error::new(error.kind(), format!("{FILE_NAME}: {error}"));
                monitor.run_write(|| {
                    write_file(&directory, started_at, signing_key, setpoint_names.clone(), trips).map_err(add_name)
                });
                monitor.find_failure().is_none()
            });
            if let Ok(loops) = final_loops {
                _ = result_sender.send(write_file(&directory, started_at, signing_key, setpoint_names, loops));
            }
        });
        let thread = result.inspect_err(|error| tracing::warn!("cannot save the held trips: {error}")).ok();
        self.final_write = thread.map(|_| (sender, results));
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
        let result = match self.final_write.take() {
            Some((sender, results)) if sender.send(loops.clone()).is_ok() => {
                results.recv_timeout(STOP_TIMEOUT).unwrap_or_else(|_| Err(create_write_timeout(STOP_TIMEOUT)))
            }
            _ => {
                let (directory, names, started_at, signing_key) =
                    (self.directory.clone(), self.setpoint_names.clone(), self.started_at, self.signing_key);
                write_with_timeout(STOP_TIMEOUT, move || write_file(&directory, started_at, signing_key, names, loops))
            }
        };
        if let Err(error) = result {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_controller::{Channel, Controller, Description, Input, Setpoint, Source};
    use quorumloop_node::LoopOutput;
    use std::ops::RangeInclusive;

    const SETPOINT_NAMES: [&str; 2] = ["charge_limit", "discharge_limit"];

    const SIGNING_KEY: SigningKey = [1; 32];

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

        fn write_safe_setpoints(&self, _declared: &[f32], held: &mut [f32]) {
            held.iter_mut().filter(|value| **value > 50.0).for_each(|value| *value = 100.0);
        }
    }

    fn take_marker(directory: &Path) -> StopMarker {
        StopMarker::take_from_directory(directory, &Program::new(Limiter).unwrap(), SIGNING_KEY)
    }

    fn create_loops(setpoints: &[[f32; 2]]) -> LoopSetpoints {
        setpoints.iter().enumerate().map(|(index, values)| (format!("site0/{index}"), values.to_vec())).collect()
    }

    fn write_setpoints(directory: &Path, setpoints: &[[f32; 2]]) {
        write_file(
            directory,
            SystemTime::UNIX_EPOCH,
            SIGNING_KEY,
            SETPOINT_NAMES.map(String::from).into(),
            create_loops(setpoints),
        )
        .unwrap();
    }

    #[test]
    fn only_a_trip_value_that_still_moves_towards_the_safe_one_waits_for_the_rewrite_interval() {
        for (polls, expected) in [
            ([[50.0, 100.0], [50.0, 100.0], [50.0, 0.0]], true),
            ([[50.0, 0.0], [50.0, 0.0], [50.0, 100.0]], true),
            ([[50.0, 30.0], [0.0, 20.0], [0.0, 10.0]], true),
            ([[50.0, 30.0], [50.0, 20.0], [50.0, 10.0]], true),
            ([[50.0, 10.0], [50.0, 30.0], [50.0, 20.0]], false),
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
    fn a_file_of_another_key_keeps_its_trips_and_rules_out_none() {
        let (directory, program) = (tempfile::tempdir().unwrap(), Program::new(Limiter).unwrap());
        write_setpoints(directory.path(), &[[0.0, 100.0], [100.0, 100.0]]);
        for signing_key in [[2; 32], SIGNING_KEY] {
            let marker = StopMarker::take_from_directory(directory.path(), &program, signing_key);
            assert_eq!(marker.loops, create_loops(&[[0.0, 100.0]]));
        }
    }

    #[test]
    fn a_start_keeps_the_bytes_of_the_saved_trips_whatever_part_of_its_write_is_lost() {
        let directory = tempfile::tempdir().unwrap();
        write_setpoints(directory.path(), &[[0.0, 80.0], [100.0, 100.0]]);
        let (file, path) = (open_file(directory.path()).unwrap(), directory.path().join(FILE_NAME));
        let saved_bytes = fs::read(&path).unwrap();
        take_marker(directory.path());
        assert!(io::read_to_string(&file).unwrap().as_bytes().starts_with(&saved_bytes));
        for size in (saved_bytes.len()..saved_bytes.len() + START_SUFFIX.len()).rev() {
            file.set_len(size as u64).unwrap();
            assert_eq!(take_marker(directory.path()).loops["site0/0"][0], 0.0, "size={size}");
        }
    }

    #[test]
    fn an_entry_that_differs_from_the_last_output_rules_out_no_trip() {
        for (saved, setpoints, may_have_forgotten_trip, expected) in [
            ([100.0; 2], [100.0; 2], false, &[[100.0; 2]][..]),
            ([100.0; 2], [100.0; 2], true, &[]),
            ([100.0; 2], [80.0; 2], false, &[]),
            ([100.0; 2], [20.0, 80.0], false, &[[20.0, 100.0]]),
            ([50.0; 2], [20.0, 80.0], false, &[[20.0, 100.0]]),
            ([50.0; 2], [80.0; 2], true, &[[50.0; 2]]),
            ([50.0; 2], [80.0; 2], false, &[]),
        ] {
            let directory = tempfile::tempdir().unwrap();
            write_setpoints(directory.path(), &[saved]);
            let output = LoopOutput { applied_until: 1, may_have_forgotten_trip, setpoints: setpoints.into() };
            let (started_at, loops) = (Some(SystemTime::UNIX_EPOCH), [("site0/0".into(), output)].into());
            let outputs = NodeOutputs { started_at, loops, ..Default::default() };
            let mut marker = take_marker(directory.path());
            marker.merge_outputs(&Program::new(Limiter).unwrap(), None, &outputs);
            assert_eq!(marker.loops, create_loops(expected), "saved={saved:?}, setpoints={setpoints:?}");
        }
    }

    #[test]
    fn the_outputs_of_a_process_before_the_writer_of_the_file_are_ignored() {
        for is_version_1 in [false, true] {
            let (directory, started_at) = (tempfile::tempdir().unwrap(), SystemTime::UNIX_EPOCH);
            let (names, saved) = (SETPOINT_NAMES.map(String::from).into(), create_loops(&[[100.0; 2]]));
            write_file(directory.path(), SystemTime::now(), SIGNING_KEY, names, saved.clone()).unwrap();
            if is_version_1 {
                fs::write(directory.path().join(FILE_NAME), format!("{VERSION_1_HEADER}site0/0\n")).unwrap();
            }
            let output = LoopOutput { applied_until: 1, may_have_forgotten_trip: false, setpoints: vec![0.0; 2] };
            let loops = [("site0/0".into(), output)].into();
            let outputs = NodeOutputs { started_at: Some(started_at), loops, ..Default::default() };
            let mut marker = take_marker(directory.path());
            marker.merge_outputs(&Program::new(Limiter).unwrap(), None, &outputs);
            assert_eq!(marker.loops, saved, "is_version_1={is_version_1}");
        }
    }

    #[test]
    #[should_panic(expected = "the outdated file rules out a trip")]
    fn known_issue_a_file_from_a_file_system_snapshot_lists_no_loop_after_a_boot() {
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

    #[test]
    #[should_panic(expected = "the outdated file rules out a trip")]
    fn known_issue_a_restored_file_of_release_0_3_0_lists_no_loop_after_a_boot() {
        let directory = tempfile::tempdir().unwrap();
        for is_restored in [false, true] {
            fs::write(directory.path().join(FILE_NAME), "quorumloop-stopped-loops-1\nsite0/0\n").unwrap();
            let loop_count = take_marker(directory.path()).loops.len();
            assert!(is_restored || loop_count == 1, "an upgrade has lost the entry");
            assert!(!is_restored || loop_count == 0, "the outdated file rules out a trip");
        }
    }
}
