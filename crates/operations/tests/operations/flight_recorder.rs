//! What the flight recorder writes to the disk, with the seconds passed to it directly.

use crate::fixture::{create_blueprint, initialize_directory};
use quorumloop_engine::{Block, BlockWriter, Clock, Record};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{RecordingReader, encode_entry};
use quorumloop_operations::Configuration;
use quorumloop_operations::recording::{
    IncidentFile, Recorder, RecorderInput, Severity, Trigger, TriggerDetector, find_node_recordings,
};
use quorumloop_wire::ReplicaSet;
use std::ops::Range;
use std::sync::Arc;
use tempfile::TempDir;

/// Of a budget of 4 MiB, this is the share that the 4.5 MB of a second of 200 loops have of the default.
const SECOND_SIZE: usize = 17_000;

fn create_configuration(keys: &str) -> anyhow::Result<(TempDir, Configuration)> {
    let (directory, configuration) = initialize_directory(&create_blueprint(4, 1, 2));
    let text = configuration.text.replace("recording_budget_mib = 1024", &format!("recording_budget_mib = 4\n{keys}"));
    Ok((directory, configuration.parse_revision(&text)?))
}

struct Node {
    directory: TempDir,
    recorder: Recorder,
    random_state: u64,
}

impl Node {
    fn new(keys: &str) -> Self {
        let (directory, configuration) = create_configuration(keys).unwrap();
        let recorder = Recorder::new(Arc::new(configuration), directory.path().join("node"));
        Self { directory, recorder, random_state: 1 }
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
            self.recorder.record_input(RecorderInput::Entries(entries, time_s));
        }
    }

    /// Returns true if the peers are told.
    fn trigger_incident(&mut self, severity: Severity, time_s: i64) -> bool {
        let trigger = Trigger { severity, cause: format!("cause {time_s}"), time_s };
        self.recorder.record_input(RecorderInput::Trigger { trigger, is_from_peer: false }).is_some()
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
    assert!(node.trigger_incident(Severity::Minor, 1200) && !node.trigger_incident(Severity::Major, 1200));
    node.record_seconds(1201..1210);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter(1195..1203));

    // A peer's notice can come late. A request saves the 60 seconds that are left, and the open one.
    assert!(node.trigger_incident(Severity::Major, 1180));
    node.record_seconds(1210..1211);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter((1175..1183).chain(1195..1203)));
    node.record_seconds(1211..1230);
    node.trigger_incident(Severity::Request, 1229);
    node.record_seconds(1230..1240);
    assert_eq!(node.list_saved_seconds(), Vec::from_iter(1153..1230));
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
fn an_incident_is_still_saved_after_an_hour_of_further_ones() {
    let mut node = Node::new("");
    node.record_seconds(1000..1021);
    node.trigger_incident(Severity::Major, 1020);
    for time_s in (1040..1040 + 3600).step_by(20) {
        node.record_seconds(time_s - 19..time_s + 1);
        node.trigger_incident(if time_s < 2000 { Severity::Minor } else { Severity::Major }, time_s);
    }
    let seconds = node.list_saved_seconds();
    assert_eq!(seconds[..8], Vec::from_iter(1015..1023));
    assert!(seconds.contains(&2000) && seconds.len() == 16 * 8, "{seconds:?}");
}

#[test]
fn an_incident_waits_in_memory_for_a_failing_disk() {
    let mut node = Node::new("");
    let obstacle = node.directory.path().join("node");
    std::fs::write(&obstacle, "").unwrap();
    node.record_seconds(1000..1011);
    node.trigger_incident(Severity::Major, 1010);
    node.record_seconds(1011..1020);
    assert!(node.recorder.find_alarm().unwrap().contains("cannot write in"));
    std::fs::remove_file(obstacle).unwrap();
    let (sender, confirmation) = std::sync::mpsc::sync_channel(1);
    node.recorder.record_input(RecorderInput::Confirmation(sender));
    assert_eq!((confirmation.recv().unwrap(), node.list_saved_seconds()), (None, Vec::from_iter(1005..1013)));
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
        detector.take_trigger(0).map(|trigger| trigger.severity)
    });
    let (minor, major) = (Some(Severity::Minor), Some(Severity::Major));
    assert_eq!(severities, [None, None, None, None, minor, None, None, minor, major, None, major, major, None]);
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
