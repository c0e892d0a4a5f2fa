//! What `check`, `replay` and the page say about the times for which a running node has saved nothing.

use super::{NODE_NAMES, Site};
use quorumloop_engine::Block;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{RecordingReader, RecordingWriter};
use quorumloop_operations::recording::find_node_recordings;
use quorumloop_wire::Time;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::time::Duration;

impl Site {
    /// Removes the records of the node `name` from `end_time` on.
    fn truncate_recording(&self, name: &str, end_time: Time) {
        for segment in find_node_recordings(&self.get_path(&format!("data/{name}"))).concat() {
            let mut reader = RecordingReader::open(&segment).unwrap();
            fs::remove_file(segment.join("recording.bin")).unwrap();
            let mut writer = RecordingWriter::create(&segment, 64).unwrap();
            let mut copy_entry = |entry: Entry| match entry {
                Entry::Block { bytes, .. } if Block::parse(bytes)?.clock.now >= end_time => Ok(()),
                Entry::Process { at, .. } if at >= end_time => Ok(()),
                _ => writer.push_entry(&entry),
            };
            while reader.read_chunk(&mut copy_entry).unwrap() {}
            writer.flush_chunk().unwrap();
        }
    }

    /// Returns the absolute period, the outcome and the cause of each period of loop 0.
    fn list_outcomes(&self) -> Vec<(i64, String, String)> {
        self.run_command("replay data --loop 0 --csv loop.csv", 0);
        let text = fs::read_to_string(self.get_path("loop.csv")).unwrap();
        let rows = text.lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
        rows.map(|cells| (cells[1].parse().unwrap(), cells[3].into(), cells[4].into())).collect()
    }
}

/// Returns the time in the middle of a second.
fn wait_one_second() -> Time {
    std::thread::sleep(Duration::from_millis(500));
    let now = quorumloop_node::read_system_clock().now;
    std::thread::sleep(Duration::from_millis(500));
    now
}

#[test]
fn missing_records_are_neither_kills_nor_misses_nor_causes() {
    let mut site = Site::new(1);
    site.start_nodes();
    let replica_end_time = wait_one_second();
    // It misses periods with all replicas running.
    let signal_actuator = |signal| kill_process(Pid::from_child(&site.processes["actuator0"]), signal).unwrap();
    signal_actuator(Signal::STOP);
    std::thread::sleep(Duration::from_millis(100));
    signal_actuator(Signal::CONT);
    let actuator_end_time = wait_one_second();
    site.stop_node("actuator0", Signal::KILL);
    site.truncate_recording("actuator0", actuator_end_time);
    site.start_node("actuator0");
    site.run_command("status --wait-s 60", 0);
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let complete_outcomes = site.list_outcomes();
    ["replica1", "replica2"].into_iter().for_each(|name| site.truncate_recording(name, replica_end_time));

    let outcomes = site.list_outcomes();
    let count_cause = |outcomes: &[(i64, String, String)], cause| outcomes.iter().filter(|row| row.2 == cause).count();
    assert!(outcomes.iter().any(|row| row.1 == "missed"), "{outcomes:?}");
    assert!(count_cause(&outcomes, "fault_limit") <= count_cause(&complete_outcomes, "fault_limit"), "{outcomes:?}");
    let gap = actuator_end_time / 20_000_000 + 1..actuator_end_time / 20_000_000 + 21;
    assert_eq!(outcomes.iter().filter(|row| gap.contains(&row.0) && row.1 == "unrecorded").count(), 20, "{outcomes:?}");

    let text = site.run_command(&format!("replay data --loop 0 --period {}", gap.end - 1), 0);
    for expected in ["outcome is unknown", "replica1   has no records", "actuator0  has no records", "without a record"]
    {
        assert!(
            text.contains(expected) && !text.contains("killed") && !text.contains("recorded no decision"),
            "{text}"
        );
    }
    let missed_count = outcomes.iter().filter(|row| row.1 == "missed").count();
    let text = site.run_command("check data", 0);
    assert!(
        text.contains(&format!("missed     {missed_count} of")) && text.contains("without a record of the actuator"),
        "{text}"
    );

    site.run_command("report data", 0);
    let page = fs::read_to_string(site.get_path("data/report.html")).unwrap();
    let bars =
        page.split("<title>").filter_map(|title| title.split_once(" missed in periods ")?.0.parse::<usize>().ok());
    assert_eq!(bars.sum::<usize>(), missed_count);
    assert!(page.contains("no records: ") && page.contains("</i>no records") && !page.contains("</i>stopped"));
}

#[test]
fn a_continuous_recording_after_an_incident_is_the_last_part() {
    let mut site = Site::new(1);
    for (old, new) in [("continuous = true", "continuous = false"), ("continuous = false", "continuous = true")] {
        site.edit_configuration(old, new);
        site.start_nodes();
        wait_one_second();
        NODE_NAMES.into_iter().rev().for_each(|name| site.stop_node(name, Signal::TERM));
    }
    let text = site.run_command("replay data --loop 0", 0);
    assert!(text.starts_with("Part 2 of 2") && !text.contains("saved at"), "{text}");
}
