//! What the flight recorder writes to the disk, with the seconds passed to it directly.

#[path = "../../configuration/tests/configuration/fixture.rs"]
mod fixture;

use crate::fixture::{create_blueprint, initialize_directory};
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_engine::{Block, BlockWriter, Clock, Record};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{RecordingReader, encode_entry};
use quorumloop_recorder::{
    IncidentFile, Recorder, RecorderInput, Severity, Trigger, TriggerDetector, find_node_recordings, read_time_marker,
};
use quorumloop_wire::ReplicaSet;
use std::ops::Range;
use std::sync::Arc;
use tempfile::TempDir;

/// Of a budget of 4 MiB, this is the share that the 4.5 MB of a second of 200 loops have of the default.
const SECOND_SIZE: usize = 17_000;
const DAY_S: i64 = 86_400;

fn create_configuration(keys: &str) -> anyhow::Result<(TempDir, Configuration)> {
    let (directory, configuration) = initialize_directory(&create_blueprint(4, 1, 2));
    let text = configuration.text.replace("recording_budget_mib = 1024", &format!("recording_budget_mib = 4\n{keys}"));
    Ok((directory, configuration.parse_revision(&text)?))
}

struct Node {
    directory: TempDir,
    recorder: Recorder,
    random_state: u64,
    is_time_confirmed: bool,
}

impl Node {
    fn new(keys: &str) -> Self {
        let mut node = Self::with_unconfirmed_clock(keys);
        node.recorder.record_input(RecorderInput::TimeConfirmation);
        node
    }

    fn with_unconfirmed_clock(keys: &str) -> Self {
        let (directory, configuration) = create_configuration(keys).unwrap();
        let recorder = Recorder::new(Arc::new(configuration), directory.path().join("node"));
        Self { directory, recorder, random_state: 1, is_time_confirmed: true }
    }

    /// Each second has one block that starts with its time, and cannot be compressed.
    fn record_seconds(&mut self, seconds: Range<i64>) {
        for time_s in seconds {
            let (mut bytes, mut entries) = ([time_s.to_le_bytes(); 2].concat(), Vec::new());
            bytes.push(200);
            while bytes.len() < SECOND_SIZE {
                self.random_state = quorumloop_engine::hash_state(&self.random_state.to_le_bytes());
                bytes.extend(self.random_state.to_le_bytes());
            }
            encode_entry(&Entry::Block { node: 0, shard: 0, bytes: &bytes }, &mut entries);
            self.recorder.set_confirmed_time(self.is_time_confirmed.then_some(time_s));
            self.recorder.record_input(RecorderInput::Entries(entries, time_s));
        }
    }

    /// Returns true if the peers are told.
    fn trigger_incident(&mut self, severity: Severity, time_s: i64) -> bool {
        let trigger = Trigger { severity, cause: format!("cause {time_s}"), time_s };
        self.recorder.record_input(RecorderInput::Trigger { trigger, loops: Vec::new(), is_from_peer: false }).is_some()
    }

    /// Records the 8 seconds of an incident and the second that completes them, and makes the recorder try to save them.
    fn record_incident(&mut self, severity: Severity, time_s: i64) {
        self.record_seconds(time_s - 5..time_s + 1);
        self.trigger_incident(severity, time_s);
        self.record_seconds(time_s + 1..time_s + 4);
        self.retry_saving();
    }

    fn retry_saving(&mut self) {
        self.recorder.record_input(RecorderInput::Confirmation(std::sync::mpsc::sync_channel(1).0));
    }

    fn has_incident(&self, time_s: i64) -> bool {
        let seconds = self.list_saved_seconds();
        (time_s - 5..time_s + 3).all(|second| seconds.contains(&second))
    }

    fn find_incident_alarm(&self) -> Option<String> {
        self.recorder.list_alarms().into_iter().find(|(kind, _)| *kind == AlarmKind::IncidentUnsaved)?.1
    }

    fn measure_recording(&self) -> u64 {
        let segments = find_node_recordings(self.directory.path()).concat();
        let files = segments.iter().flat_map(|segment| segment.read_dir().unwrap());
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    }

    /// Returns the saved times in order, after checking that each segment's incident file covers them.
    fn list_saved_seconds(&self) -> Vec<i64> {
        let mut seconds = Vec::new();
        for segment in find_node_recordings(self.directory.path()).concat() {
            let (mut reader, incident) = (RecordingReader::open(&segment).unwrap(), IncidentFile::read_from(&segment));
            let interval_s = incident.unwrap().unwrap().interval_s;
            let mut push_second = |entry: Entry| {
                let Entry::Block { bytes, .. } = entry else { panic!("{entry:?}") };
                seconds.push(Block::parse(bytes)?.clock.now);
                assert!(interval_s.contains(seconds.last().unwrap()));
                Ok(())
            };
            while reader.read_chunk(&mut push_second).unwrap() {}
        }
        seconds.sort();
        seconds
    }
}

#[test]
fn only_the_seconds_around_an_incident_are_written_and_each_once() {
    let mut node = Node::new("");
    node.record_seconds(1000..1201);
    assert_eq!(node.list_saved_seconds(), [0; 0]);
    assert!(node.trigger_incident(Severity::Major, 1200) && !node.trigger_incident(Severity::Minor, 1200));
    node.record_seconds(1201..1210);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter(1195..1203));

    // A peer's notice can come late. A request saves the last 60 seconds, and the open one.
    assert!(node.trigger_incident(Severity::Major, 1180));
    node.record_seconds(1210..1211);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter((1175..1183).chain(1195..1203)));
    node.record_seconds(1211..1230);
    node.trigger_incident(Severity::Request, 1229);
    node.record_seconds(1230..1240);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter(1169..1230));
}

#[test]
fn the_history_stays_within_its_memory() {
    let mut node = Node::new("flight_recorder = { memory_mib = 1, history_s = 500 }");
    node.record_seconds(1000..1200);
    node.trigger_incident(Severity::Request, 1199);
    node.record_seconds(1200..1201);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter(1199 - (1 << 20) / (SECOND_SIZE as i64 + 100)..1200));
}

#[test]
fn only_bytes_limit_incidents_and_a_trip_replaces_the_least_severe() {
    let mut node = Node::new("flight_recorder = { incidents_per_day = 4 }");
    node.record_incident(Severity::Major, 1000);
    node.record_incident(Severity::Minor, 1020);
    let mut times_s = (1040..).step_by(20);
    while node.has_incident(1020) {
        assert_eq!(node.find_incident_alarm(), None);
        node.record_incident(Severity::Major, times_s.next().unwrap());
    }
    assert!(node.has_incident(1000) && (15 << 18..=4 << 20).contains(&node.measure_recording()));

    // Equally severe incidents find no room, delete nothing, and keep the alarm raised.
    times_s.by_ref().take(2).for_each(|time_s| node.record_incident(Severity::Major, time_s));
    let saved_seconds = node.list_saved_seconds();
    node.record_incident(Severity::Major, 2000);
    node.record_seconds(2010..2200);
    assert!(node.find_incident_alarm().unwrap().contains("recording_budget_mib is used up"));
    assert!(node.list_saved_seconds() == saved_seconds && node.has_incident(1000));

    node.record_incident(Severity::Trip, 3000);
    assert!(node.has_incident(3000) && !node.has_incident(1000) && node.has_incident(1060));
    assert!(node.find_incident_alarm().is_some() && node.measure_recording() <= 4 << 20);

    // After a day the waiting ones replace the oldest, but not the trip.
    node.record_seconds(3000 + DAY_S..3001 + DAY_S);
    node.retry_saving();
    assert!(node.has_incident(2000) && node.has_incident(3000) && !node.has_incident(1060));
    assert_eq!(node.find_incident_alarm(), None);
}

#[test]
fn a_trip_protects_its_seconds_that_were_saved_for_a_minor_cause_for_30_days() {
    let mut node = Node::new("");
    node.record_seconds(990..1001);
    node.trigger_incident(Severity::Minor, 1000);
    node.record_seconds(1001..1010);
    assert!(node.trigger_incident(Severity::Trip, 1001) && !node.trigger_incident(Severity::Trip, 1001));
    let first_file = IncidentFile::read_from(&find_node_recordings(node.directory.path())[0][0]).unwrap().unwrap();
    assert_eq!((first_file.severity, &*first_file.cause), (Severity::Trip, "cause 1001"));
    for (day, is_kept) in [(1, true), (29, true), (31, false)] {
        (0..32).for_each(|index| node.record_incident(Severity::Major, day * DAY_S + 20 * index));
        assert_eq!(node.has_incident(1001), is_kept, "day {day}");
    }
}

#[test]
fn endless_minor_triggers_write_a_quarter_of_the_budget_in_a_day() {
    let mut node = Node::new("");
    (1..20).for_each(|index| node.record_incident(Severity::Minor, 20 * index));
    assert_eq!((node.list_saved_seconds().len(), node.find_incident_alarm()), (8 * 8, None));
    node.record_incident(Severity::Major, 1000);
    node.record_incident(Severity::Minor, DAY_S / 4);
    assert!(node.has_incident(1000) && node.has_incident(DAY_S / 4));
}

#[test]
fn waiting_incidents_stay_within_the_memory_and_the_most_severe_is_kept() {
    let mut node = Node::new("flight_recorder = { memory_mib = 1 }");
    let obstacle = node.directory.path().join("node");
    std::fs::write(&obstacle, "").unwrap();
    (1..30)
        .for_each(|index| node.record_incident(if index == 15 { Severity::Trip } else { Severity::Major }, 20 * index));
    assert!(node.find_incident_alarm().unwrap().contains("cause 300"));
    std::fs::remove_file(obstacle).unwrap();
    node.retry_saving();
    assert!(node.has_incident(300) && node.has_incident(20));
    assert_eq!(node.list_saved_seconds().len(), (1 << 20) / (SECOND_SIZE + 100));
}

#[test]
fn an_incident_waits_in_memory_for_a_failing_disk() {
    let mut node = Node::new("");
    let obstacle = node.directory.path().join("node");
    std::fs::write(&obstacle, "").unwrap();
    node.record_seconds(1000..1011);
    node.trigger_incident(Severity::Major, 1010);
    node.record_seconds(1011..1020);
    node.record_seconds(1020..1500);
    assert!(node.recorder.list_alarms().iter().all(|(_, cause)| cause.as_ref().unwrap().contains("cannot write in")));
    std::fs::remove_file(obstacle).unwrap();
    let (sender, confirmation) = std::sync::mpsc::sync_channel(1);
    node.recorder.record_input(RecorderInput::Confirmation(sender));
    assert_eq!((confirmation.recv().unwrap(), node.list_saved_seconds()), (None, Vec::from_iter(1005..1013)));
    assert_eq!(node.recorder.list_alarms().map(|(_, cause)| cause), [None, None]);
}

impl Node {
    /// Records incidents from `time_s` on until one has to wait, and returns the time of that one.
    fn fill_budget(&mut self, severity: Severity, time_s: i64) -> i64 {
        let has_to_wait = |&time_s: &i64| {
            self.record_incident(severity, time_s);
            self.find_incident_alarm().is_some()
        };
        (time_s..).step_by(20).find(has_to_wait).unwrap()
    }
}

#[test]
fn a_waiting_trip_is_saved_when_the_node_stops_for_a_raised_budget() {
    // The file has the default budget, and the recorder one of 4 MiB.
    let mut node = Node::new("");
    let time_s = node.fill_budget(Severity::Trip, 1000);
    assert!(!node.has_incident(time_s));
    std::mem::replace(&mut node.recorder, Node::new("").recorder).finish();
    assert!(node.has_incident(time_s));
}

#[test]
fn a_request_that_cannot_fit_deletes_nothing_and_holds_back_no_other_incident() {
    let mut node = Node::new("");
    node.record_incident(Severity::Minor, 900);
    node.record_incident(Severity::Minor, 920);
    node.record_incident(Severity::Major, 940);
    (0..25).for_each(|index| node.record_incident(Severity::Trip, 1000 + 20 * index));
    node.record_seconds(2000..2100);
    node.trigger_incident(Severity::Request, 2099);
    node.retry_saving();
    assert!(node.find_incident_alarm().unwrap().contains("cause 2099"));
    assert_eq!([900, 920, 940].map(|time_s| node.has_incident(time_s)), [true; 3]);
    node.record_incident(Severity::Major, 3000);
    assert!(node.has_incident(3000) && node.find_incident_alarm().is_some());
}

#[test]
fn a_trip_of_unknown_age_or_kind_is_not_replaced_by_a_minor_incident() {
    const YEAR_S: i64 = 365 * DAY_S;
    for (time_s, is_time_confirmed, is_readable) in
        [(1000, true, true), (3 * YEAR_S, false, true), (YEAR_S + 5000, true, false)]
    {
        let mut node = Node::new("");
        node.fill_budget(Severity::Trip, YEAR_S);
        let segments = find_node_recordings(node.directory.path()).concat();
        for segment in segments.iter().filter(|_| !is_readable) {
            std::fs::write(segment.join("incident.json"), "{").unwrap();
        }
        node.is_time_confirmed = is_time_confirmed;
        node.record_incident(Severity::Minor, time_s);
        assert!(segments.iter().all(|segment| segment.exists()), "time_s = {time_s}");
    }
}

#[test]
fn a_trip_is_saved_beside_an_unreadable_incident_file_within_its_lead_time() {
    let mut node = Node::new("");
    node.record_incident(Severity::Minor, 1000);
    let path = find_node_recordings(node.directory.path()).concat()[0].join("incident.json");
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, "{").unwrap();
    node.record_seconds(1004..1006);
    node.trigger_incident(Severity::Trip, 1005);
    node.record_seconds(1006..1009);
    node.retry_saving();
    assert!(node.find_incident_alarm().is_some());
    std::fs::write(&path, bytes).unwrap();
    assert!(node.has_incident(1005), "{:?}", node.list_saved_seconds());
}

#[test]
fn no_number_is_used_again_after_all_segments_were_moved_out() {
    let mut node = Node::new("");
    node.record_incident(Severity::Major, 1000);
    let moved = find_node_recordings(node.directory.path()).concat();
    moved.iter().for_each(|segment| std::fs::remove_dir_all(segment).unwrap());
    node.record_incident(Severity::Major, 2000);
    assert!(node.has_incident(2000) && !moved.iter().any(|segment| segment.exists()));
}

#[test]
fn only_changes_after_the_start_are_triggers() {
    let mut detector = TriggerDetector::new(&create_configuration("").unwrap().1);
    // A positive number is a count of misses, and any other the negated mode of an application.
    let severities = [20, -3, -1, -1, 1, 1, -1, 7, 1, 100, -1, -3, -3].map(|event: i64| {
        let (mut writer, setpoints) = (BlockWriter::new(100), [0.0, 0.0, -event as f32, 0.0].map(f32::to_le_bytes));
        let (loop_id, setpoints, voters) = (1, setpoints.as_flattened(), ReplicaSet::ALL);
        writer.start_block(Clock { now: 1, monotonic: 1 });
        writer.push_record(&match event {
            1.. => Record::Missed { loop_id, first_period: 1, period_count: event, setpoints },
            _ => Record::Applied { loop_id, epoch: 0, period: 1, voters, delay: 0, setpoints },
        });
        detector.observe_block(Block::parse(writer.find_block().unwrap()).unwrap());
        detector.take_trigger(0).map(|(trigger, _)| trigger.severity)
    });
    let [minor, major, trip] = [Severity::Minor, Severity::Major, Severity::Trip].map(Some);
    assert_eq!(severities, [None, None, None, None, minor, None, None, minor, major, None, major, trip, None]);
}

#[test]
fn the_first_application_is_a_trigger_if_the_node_has_waited_for_over_5_seconds() {
    for (wait_s, expected) in [(5, None), (6, Some(Severity::Major))] {
        let mut detector = TriggerDetector::new(&create_configuration("").unwrap().1);
        let (loop_id, setpoints, voters) = (1, &[0; 16][..], ReplicaSet::ALL);
        let application = || Record::Applied { loop_id, epoch: 0, period: 2, voters, delay: 0, setpoints };
        let miss = Record::Missed { loop_id, first_period: 1, period_count: 1, setpoints };
        let severities = [(0, miss), (wait_s, application()), (60, application())].map(|(time_s, record)| {
            let mut writer = BlockWriter::new(100);
            writer.start_block(Clock { now: 1, monotonic: (1000 + time_s) * 1_000_000_000 });
            writer.push_record(&record);
            detector.observe_block(Block::parse(writer.find_block().unwrap()).unwrap());
            detector.take_trigger(0).map(|(trigger, _)| trigger.severity)
        });
        assert_eq!(severities, [None, expected, None], "wait_s={wait_s}");
    }
}

#[test]
fn a_trip_that_passes_the_latch_is_a_trigger_unless_it_is_the_declared_safe_value() {
    for (trip_mode, expected) in [(3.0, Severity::Trip), (0.0, Severity::Minor)] {
        let keys = format!("flight_recorder = {{ trip_setpoint = 'mode', trip_values = [{trip_mode}] }}");
        let mut detector = TriggerDetector::new(&create_configuration(&keys).unwrap().1);
        let [applied, held] = [1.0, trip_mode].map(|mode| [0.0, 0.0, mode, 0.0].map(f32::to_le_bytes).concat());
        let (mut writer, voters) = (BlockWriter::new(200), ReplicaSet::ALL);
        writer.start_block(Clock { now: 1, monotonic: 1 });
        writer.push_record(&Record::Applied { loop_id: 1, epoch: 0, period: 1, voters, delay: 0, setpoints: &applied });
        writer.push_record(&Record::Missed { loop_id: 1, first_period: 2, period_count: 1, setpoints: &held });
        detector.observe_block(Block::parse(writer.find_block().unwrap()).unwrap());
        assert_eq!(detector.take_trigger(0).unwrap().0.severity, expected);
    }
}

#[test]
fn a_trip_replaces_the_earlier_seconds_of_a_request_that_it_overlaps() {
    let mut node = Node::new("flight_recorder = { history_s = 500 }");
    node.record_seconds(1063..1300);
    node.trigger_incident(Severity::Request, 1299);
    node.retry_saving();
    let free_size = (4 << 20) - node.measure_recording();
    assert!(node.find_incident_alarm().is_none() && free_size < 3 * SECOND_SIZE as u64, "{free_size}");
    node.record_seconds(1300..1302);
    node.trigger_incident(Severity::Trip, 1301);
    node.record_seconds(1302..1305);
    node.retry_saving();
    assert!(node.has_incident(1301), "{:?}", node.find_incident_alarm());
}

#[test]
fn a_wrong_setting_is_named() {
    for (keys, expected) in [
        ("flight_recorder = { history_s = 1 }", "flight_recorder.history_s"),
        ("flight_recorder = { trip_setpoint = 'mode' }", "expected both or neither"),
        ("flight_recorder = { trip_setpoint = 'mod', trip_values = [2, 3] }", "\"mod\", expected one of"),
        ("flight_recorder = { memory = 5 }", "unknown field `memory`"),
        ("checkpoint_interval_ms = 10", "checkpoint_interval_ms"),
    ] {
        let error = format!("{:#}", create_configuration(keys).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_request_is_refused_while_a_continuous_recording_has_a_recent_gap() {
    let mut node = Node::new("flight_recorder = { continuous = true }");
    let confirm_request = |node: &mut Node| {
        let (sender, confirmation) = std::sync::mpsc::sync_channel(1);
        node.recorder.record_input(RecorderInput::Confirmation(sender));
        confirmation.recv().unwrap()
    };
    node.record_seconds(1000..1002);
    assert_eq!(confirm_request(&mut node), None);

    // The directory stays writable, but the open segment cannot be synchronized.
    node.record_seconds(1002..1003);
    std::fs::remove_dir_all(&find_node_recordings(node.directory.path())[0][0]).unwrap();
    (0..2).for_each(|_| assert!(confirm_request(&mut node).unwrap().contains("cannot write in")));
    while node.recorder.list_alarms()[0].1.is_some() {
        std::thread::sleep(std::time::Duration::from_millis(100));
        node.record_seconds(1003..1004);
    }
    node.record_seconds(1004..1063);
    assert!(confirm_request(&mut node).unwrap().contains("a gap that ended 59 s ago"));
    node.record_seconds(1063..1064);
    assert_eq!(confirm_request(&mut node), None);
}

#[test]
fn each_of_overlapping_trips_has_a_segment_with_its_cause() {
    let mut node = Node::new("");
    for time_s in 990..1020 {
        node.record_seconds(time_s..time_s + 1);
        if [1000, 1001, 1007].contains(&time_s) {
            node.trigger_incident(Severity::Trip, time_s);
        }
    }
    let segments = find_node_recordings(node.directory.path()).concat();
    let causes = segments.iter().map(|segment| IncidentFile::read_from(segment).unwrap().unwrap().cause);
    assert_eq!(Vec::from_iter(causes), ["cause 1000", "cause 1001", "cause 1007"]);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter(995..1010));
}

#[test]
fn incidents_from_before_a_correction_of_the_clock_are_kept_and_marked() {
    for is_disk_failing in [false, true] {
        let mut node = Node::with_unconfirmed_clock("");
        let obstacle = node.directory.path().join("node");
        if is_disk_failing {
            std::fs::write(&obstacle, "").unwrap();
        }
        node.record_incident(Severity::Request, 1000);
        node.recorder.record_input(RecorderInput::TimeCorrection { is_outage: false });
        _ = std::fs::remove_file(obstacle);
        node.record_incident(Severity::Major, 90 * DAY_S);
        let list_markers = |node: &Node| {
            let segments = find_node_recordings(node.directory.path()).concat();
            Vec::from_iter(segments.iter().map(|segment| read_time_marker(segment)))
        };
        assert_eq!(list_markers(&node), [Some("0".into()), Some("1".into())]);
        node.recorder.record_input(RecorderInput::TimeConfirmation);
        assert_eq!(list_markers(&node), [Some("0".into()), None]);

        // The request is not 90 days old.
        node.fill_budget(Severity::Major, 90 * DAY_S + 20);
        assert_eq!(node.list_saved_seconds()[..6], Vec::from_iter(995..1001));
    }
}

impl Node {
    /// Returns why a request at `time_s` is refused.
    fn request_recording(&mut self, time_s: i64) -> Option<String> {
        self.trigger_incident(Severity::Request, time_s);
        let (sender, confirmation) = std::sync::mpsc::sync_channel(1);
        self.recorder.record_input(RecorderInput::Confirmation(sender));
        confirmation.recv().unwrap()
    }

    fn record_lost_blocks(&mut self, time_s: i64) {
        let mut entries = Vec::new();
        encode_entry(&Entry::Lost { node: 0, shard: 0, block_count: 600 }, &mut entries);
        self.recorder.record_input(RecorderInput::Entries(entries, time_s));
    }

    /// Ends the recorder as a crash does, and starts a continuous one.
    fn restart_continuous_recorder(&mut self) {
        let (_directory, configuration) = create_configuration(CONTINUOUS_KEYS).unwrap();
        self.recorder = Recorder::new(Arc::new(configuration), self.directory.path().join("node"));
    }
}

const CONTINUOUS_KEYS: &str = "flight_recorder = { continuous = true }";

#[test]
fn a_request_is_refused_for_history_s_after_blocks_were_lost() {
    for keys in ["", CONTINUOUS_KEYS] {
        let mut node = Node::new(keys);
        node.record_seconds(1000..1002);
        node.record_lost_blocks(1008);
        node.record_seconds(1008..1068);
        assert!(node.request_recording(1067).is_some_and(|cause| cause.contains("a gap that ended 59 s ago")));
        node.record_seconds(1068..1069);
        assert_eq!(node.request_recording(1068), None);
    }
}

#[test]
fn a_request_is_refused_for_history_s_after_a_restart_of_a_continuous_recording() {
    let mut node = Node::new(CONTINUOUS_KEYS);
    node.record_seconds(1000..1002);
    node.record_lost_blocks(1008);
    node.restart_continuous_recorder();
    node.record_seconds(1010..1070);
    assert!(node.request_recording(1069).is_some_and(|cause| cause.contains("59 s ago: the node was restarted")));
    node.record_seconds(1070..1071);
    assert_eq!(node.request_recording(1070), None);
}

#[test]
fn a_gap_is_reported_after_a_restart_and_a_time_correction_if_the_data_directory_was_unwritable() {
    let mut node = Node::new(CONTINUOUS_KEYS);
    node.record_seconds(1000..1002);
    let (data_directory, moved_directory) = (node.directory.path().join("node"), node.directory.path().join("moved"));
    std::fs::rename(&data_directory, &moved_directory).unwrap();
    std::fs::write(&data_directory, "").unwrap();
    assert!(node.request_recording(1001).is_some_and(|cause| cause.contains("cannot write in")));
    node.record_seconds(1002..1010);
    std::fs::remove_file(&data_directory).unwrap();
    std::fs::rename(&moved_directory, &data_directory).unwrap();
    node.restart_continuous_recorder();
    node.record_seconds(5..6);
    node.recorder.record_input(RecorderInput::TimeCorrection { is_outage: false });
    node.record_seconds(1010..1011);
    assert!(node.request_recording(1010).is_some_and(|cause| cause.contains("a gap that ended 0 s ago")));
}

#[test]
fn an_outage_before_a_correction_of_the_clock_is_saved_and_marked() {
    for (is_outage, expected_seconds) in [(true, 1000..1010), (false, 0..0)] {
        let mut node = Node::with_unconfirmed_clock("");
        node.record_seconds(1000..1010);
        node.recorder.record_input(RecorderInput::TimeCorrection { is_outage });
        node.recorder.record_input(RecorderInput::TimeConfirmation);
        node.record_seconds(1008..1020);
        assert_eq!(node.list_saved_seconds(), Vec::from_iter(expected_seconds));
        let segments = find_node_recordings(node.directory.path()).concat();
        assert!(segments.iter().all(|segment| read_time_marker(segment).is_some()));
    }
}
