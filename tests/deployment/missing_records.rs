//! What `check`, `replay` and the page say about the times for which a running node has saved nothing.

#[cfg(target_arch = "x86_64")]
use super::virtual_hosts::HostFault;
use super::{NODE_NAMES, Site, wait_until};
use quorumloop_engine::Block;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{RecordingReader, RecordingWriter};
use quorumloop_recorder::{IncidentFile, Severity, find_node_recordings};
use quorumloop_wire::Time;
use rustix::process::Signal;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

impl Site {
    /// Removes the records of the node `name` from `end_time` on.
    fn truncate_recording(&self, name: &str, end_time: Time) {
        self.select_records(name, 0..end_time);
    }

    /// Removes the records of the node `name` outside `times`.
    fn select_records(&self, name: &str, times: Range<Time>) {
        for segment in find_node_recordings(&self.get_path(&format!("data/{name}"))).concat() {
            let mut reader = RecordingReader::open(&segment).unwrap();
            fs::remove_file(segment.join("recording.bin")).unwrap();
            let mut writer = RecordingWriter::create(&segment, 64).unwrap();
            let mut copy_entry = |entry: Entry| match entry {
                Entry::Block { bytes, .. } if !times.contains(&Block::parse(bytes)?.clock.now) => Ok(()),
                Entry::Process { at, .. } if !times.contains(&at) => Ok(()),
                _ => writer.push_entry(&entry),
            };
            while reader.read_chunk(&mut copy_entry).unwrap() {}
            writer.flush_chunk().unwrap();
        }
    }

    /// Copies the only segment of the node `name`, with an interval that starts `gap_s` after its end.
    fn add_later_segment(&self, name: &str, gap_s: i64) -> PathBuf {
        let [first, second] = [0, 1].map(|number| self.get_path(&format!("data/{name}/recording/{number:08}")));
        fs::create_dir(&second).unwrap();
        fs::read_dir(first)
            .unwrap()
            .flatten()
            .for_each(|file| _ = fs::copy(file.path(), second.join(file.file_name())).unwrap());
        let mut file = IncidentFile::read_from(&second).unwrap().unwrap();
        file.interval_s = file.interval_s.end + gap_s..file.interval_s.end + gap_s + 7;
        fs::write(second.join("incident.json"), serde_json::to_vec(&file).unwrap()).unwrap();
        second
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
    let signal_actuator = |signal| site.signal_nodes(&["actuator0"], signal);
    signal_actuator(Signal::STOP);
    std::thread::sleep(Duration::from_millis(100));
    signal_actuator(Signal::CONT);
    let actuator_end_time = wait_one_second();
    site.stop_node("actuator0", Signal::KILL);
    site.truncate_recording("actuator0", actuator_end_time);
    site.start_node("actuator0");
    site.wait_for_recovery();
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
        assert!(text.contains(expected), "{text}");
    }
    for unexpected in ["killed", "replica1   recorded no decision", "replica2   recorded no decision"] {
        assert!(!text.contains(unexpected), "{text}");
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

#[test]
fn a_request_during_an_outage_shows_its_misses() {
    let mut site = Site::new(1);
    site.edit_configuration("continuous = true", "");
    NODE_NAMES[..4].iter().for_each(|name| site.start_node(name));
    NODE_NAMES[..4].iter().for_each(|name| site.wait_for_log(name, "is running"));
    wait_one_second();
    assert!(site.run_command("save-recording", 1).contains("4 of 6 nodes"));
    let text = site.run_command("check data", 0);
    assert!(text.contains("Deadlines missed"), "{text}");
    assert!(site.list_outcomes().iter().any(|row| row.1 == "missed"));
}

#[test]
fn an_incident_without_the_actuator_node_lists_its_downtime_as_missed() {
    let mut site = Site::new(1);
    site.edit_configuration("continuous = true", "");
    site.start_nodes();
    site.run_command("save-recording", 0);
    site.stop_node("actuator0", Signal::KILL);
    std::thread::sleep(Duration::from_secs(6));
    assert!(site.run_command("save-recording", 1).contains("5 of 6 nodes"));
    let text = site.run_command("check data", 0);
    assert!(text.contains("actuator_down "), "{text}");
}

#[test]
fn a_truncated_segment_is_incomplete_and_a_corrupt_one_is_an_error() {
    let site = Site::copy_fixture("release-0.3.0/inverter");
    let path = site.get_path("data/actuator0/recording/00000000/recording.bin");
    let mut bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let text = site.run_command("check data", 0);
    assert!(text.contains("Incomplete: data/actuator0/recording/00000000 is truncated"), "{text}");
    bytes[100] ^= 1;
    fs::write(&path, &bytes).unwrap();
    let text = site.run_command("check data", 2);
    assert!(text.contains("error: data/actuator0/recording/00000000/recording.bin, chunk 0 is corrupt"), "{text}");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_continuous_recording_is_split_at_a_stop_of_8_days() {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    for day_count in [0, 8_i64] {
        site.set_host_fault(HostFault::WallOffsetNs, day_count * 86_400_000_000_000);
        site.change_boot_id();
        NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
        site.wait_for_recovery();
        wait_one_second();
        site.stop_all_nodes(Signal::TERM);
        site.edit_configuration("\ncluster_id", "\nride_through = { latch_at_miss = 900 }\n cluster_id");
    }
    let text = site.run_command("check data", 0);
    assert!(text.contains("Part 2 of 2") && text.matches("violations 0").count() == 2, "{text}");
    // Each part is judged by its own settings.
    site.run_command("merge data --output-directory merged", 0);
    assert!(fs::read_to_string(site.get_path("merged/manifest.json")).unwrap().contains("latch_at_miss = 900"));
}

#[test]
fn an_alarm_about_loops_from_the_start_on_saves_an_incident() {
    let mut site = Site::copy_fixture("release-0.3.0/inverter");
    site.edit_configuration("continuous = true", "");
    fs::remove_dir_all(site.get_path("data/replica0/recording")).unwrap();
    site.edit_configuration("period_us = 40000", "period_us = 20000");
    site.edit_configuration("delay_bound_us = 5000", "delay_bound_us = 2500");
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    wait_until("replica0 saves a major incident", || {
        let segments = find_node_recordings(&site.get_path("data/replica0")).concat();
        segments
            .iter()
            .flat_map(|segment| IncidentFile::read_from(segment))
            .flatten()
            .any(|file| file.severity >= Severity::Major)
    });
}

#[test]
fn incidents_beside_a_merged_recording_are_read() {
    let site = Site::copy_fixture("release-0.3.0/inverter");
    site.run_command("merge data --output-directory data", 0);
    assert!(site.run_command("check data", 0).contains("Part 1 of 1"));
}

#[test]
fn a_time_that_two_incidents_have_is_refused() {
    let site = Site::copy_fixture("release-0.3.0/inverter");
    site.add_later_segment("actuator0", 2);
    assert!(site.run_command("replay data --loop 0 --time 10:01", 2).contains("the parts [1, 2] all have this time"));
}

#[test]
fn misses_under_a_latch_that_closed_before_the_recording_starts_are_latched() {
    let mut site = Site::new(1);
    let policy = "ride_through = { hold_until_miss = 2, ramp_until_miss = 4, latch_at_miss = 50 }";
    site.edit_configuration("\ncluster_id", &format!("\n{policy}\ncluster_id"));
    site.start_nodes();
    site.stop_node("replica0", Signal::TERM);
    site.stop_node("replica1", Signal::TERM);
    site.wait_for_log("actuator0", "latched");
    let start_time = wait_one_second();
    ["replica0", "replica1"].into_iter().for_each(|name| site.start_node(name));
    wait_one_second();
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.select_records("actuator0", start_time..Time::MAX);
    let outcomes = site.list_outcomes();
    assert!(outcomes.len() > 40 && outcomes.iter().all(|row| row.2 == "latched"), "{outcomes:?}");
}

#[test]
fn the_misses_of_a_long_cold_start_are_counted() {
    let mut site = Site::new(1);
    NODE_NAMES[..2].iter().for_each(|name| site.start_node(name));
    NODE_NAMES[..2].iter().for_each(|name| site.wait_for_log(name, "is running"));
    std::thread::sleep(Duration::from_secs(3));
    NODE_NAMES[2..].iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    site.stop_all_nodes(Signal::TERM);
    let outcomes = site.list_outcomes();
    assert!(outcomes.iter().take_while(|row| row.1 == "missed").count() > 100, "{outcomes:?}");
    assert!(site.run_command("check data", 0).contains("Deadlines missed"));
}

#[test]
fn a_restarted_actuator_node_does_not_hide_what_the_replicas_saved_before() {
    let start_site = || {
        let mut site = Site::new(1);
        site.edit_configuration("continuous = true", "");
        site.start_nodes();
        let earlier_period = wait_one_second() / 20_000_000;
        std::thread::sleep(Duration::from_secs(4));
        site.stop_node("actuator0", Signal::KILL);
        (site, earlier_period)
    };
    // After a stall of the host, an incident of its own has `earlier_period`, so the requested one starts later.
    let has_incident =
        |site: &Site| fs::read_to_string(site.get_path("replica0.log")).unwrap().contains("saving the recording");
    let mut attempts = std::iter::repeat_with(start_site).take(8);
    let (mut site, earlier_period) = attempts.find(|(site, _)| !has_incident(site)).expect("the host keeps stalling");
    // A stall of the host may have caused an incident of the actuator node alone.
    fs::remove_dir_all(site.get_path("data/actuator0/recording")).unwrap();
    site.start_node("actuator0");
    site.wait_for_recovery();
    site.run_command("save-recording", 0);
    let outcomes = site.list_outcomes();
    assert!(outcomes.iter().any(|row| row.0 == earlier_period && row.1 == "unrecorded"), "{outcomes:?}");
    assert!(site.run_command("check data", 0).contains("without a record of the actuator"));
}

#[test]
fn a_corrupt_file_is_an_error_whether_or_not_a_part_has_its_segment() {
    let files = [
        ("recording.bin", 0),
        ("recording.bin", 50),
        ("incident.json", 0),
        ("controller.json", 0),
        ("quorumloop.toml", 0),
    ];
    for (node_name, (file_name, offset)) in
        ["actuator0", "replica1"].into_iter().flat_map(|name| files.map(|file| (name, file)))
    {
        let site = Site::copy_fixture("release-0.3.0/inverter");
        let segment = site.add_later_segment(node_name, 1000);
        let mut bytes = fs::read(segment.join(file_name)).unwrap();
        bytes[offset] ^= 0x80;
        fs::write(segment.join(file_name), bytes).unwrap();
        let text = site.run_command("check data", 2);
        let name = format!("data/{node_name}/recording/00000001/{file_name}");
        assert!(text.lines().any(|line| line.contains("Incomplete") && line.contains(&name)), "{name}: {text}");
    }
}

#[test]
fn a_minor_incident_with_a_corrupt_segment_of_the_actuator_node_is_a_part() {
    let site = Site::copy_fixture("release-0.3.0/inverter");
    for segment in find_node_recordings(&site.get_path("data")).concat() {
        let mut file = IncidentFile::read_from(&segment).unwrap().unwrap();
        file.severity = Severity::Minor;
        fs::write(segment.join("incident.json"), serde_json::to_vec(&file).unwrap()).unwrap();
    }
    site.add_later_segment("actuator0", 1000);
    site.add_later_segment("replica0", 1000);
    let path = site.get_path("data/actuator0/recording/00000000/recording.bin");
    let mut bytes = fs::read(&path).unwrap();
    bytes[50] ^= 1;
    fs::write(path, bytes).unwrap();
    let text = site.run_command("check data", 2);
    assert!(text.contains("Part 1 of 2") && text.contains("without a record of the actuator"), "{text}");
}

#[test]
fn check_refuses_a_time_that_a_merged_recording_lacks() {
    let site = Site::copy_fixture("release-0.3.0/inverter");
    site.run_command("merge data --output-directory merged", 0);
    site.run_command("check merged --time 10:01", 0);
    assert!(site.run_command("check merged --time 01:00", 2).contains("does not cover 01:00"));
}

#[test]
fn the_alarms_of_a_start_at_a_long_period_are_no_incident() {
    let mut site = Site::new(1);
    site.edit_configuration("continuous = true", "");
    site.edit_configuration("period_us = 20000", "period_us = 200000");
    site.set_parameters("reading_age_max_ms = 400");
    site.edit_configuration("delay_bound_us = 2500", "delay_bound_us = 25000");
    site.start_nodes();
    wait_one_second();
    let segments = find_node_recordings(&site.get_path("data")).concat();
    for file in segments.iter().flat_map(|segment| IncidentFile::read_from(segment)).flatten() {
        assert!(file.severity == Severity::Minor || !file.cause.starts_with("alarm"), "{file:?}");
    }
}

#[test]
#[cfg(target_arch = "x86_64")]
fn records_wait_in_memory_while_the_disk_stalls_for_6_seconds() {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    site.set_host_fault(HostFault::SyncDelayMs, 3_600_000);
    site.start_virtual_host("actuator0");
    site.wait_for_log("actuator0", "the disk is too slow");
    wait_one_second();
    site.set_host_fault(HostFault::SyncDelayMs, 0);
    site.wait_for_log("actuator0", "cleared: cannot record");
    assert!(site.run_command("save-recording", 1).contains("1 of 6 nodes"));
    site.stop_node("actuator0", Signal::TERM);
    let mut block_count = 0;
    for segment in find_node_recordings(&site.get_path("data/actuator0")).concat() {
        let mut reader = RecordingReader::open(&segment).unwrap();
        let mut check_entry = |entry: Entry| {
            assert!(!matches!(entry, Entry::Lost { .. }), "{entry:?}");
            block_count += usize::from(matches!(entry, Entry::Block { .. }));
            Ok(())
        };
        while reader.read_chunk(&mut check_entry).unwrap() {}
    }
    assert!(block_count > 0);
}

#[test]
fn a_running_actuator_node_without_records_is_unrecorded_and_not_down() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.wait_for_recovery();
    std::thread::sleep(Duration::from_secs(2));
    site.run_command("save-recording", 0);
    site.stop_all_nodes(Signal::KILL);
    fs::remove_dir_all(site.get_path("data/actuator0")).unwrap();
    let text = site.run_command("check data", 0);
    assert!(text.contains("without a record of the actuator") && !text.contains("actuator_down"), "{text}");
}
