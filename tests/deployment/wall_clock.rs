//! Recordings on hosts whose wall clock is wrong.

use super::virtual_hosts::HostFault;
use super::{NODE_NAMES, Site, wait_until};
use quorumloop_engine::Block;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::RecordingReader;
use quorumloop_recorder::{IncidentFile, Severity, find_node_recordings, read_time_marker};
use std::path::PathBuf;
use std::time::Duration;

const SECOND_NS: i64 = 1_000_000_000;

fn create_site() -> Site {
    let site = Site::new(1);
    site.edit_configuration("continuous = true", "");
    site.prepare_virtual_hosts();
    site
}

#[test]
fn a_request_saves_the_recordings_whatever_the_clock_of_the_operator_shows() {
    for offset_s in [-3600, 3600] {
        let mut site = create_site();
        site.start_nodes();
        site.set_host_fault(HostFault::WallOffsetNs, offset_s * SECOND_NS);
        let output = site.create_virtual_command("save-recording").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let recordings = find_node_recordings(&site.get_path("data"));
        let is_request = |segment: &PathBuf| {
            IncidentFile::read_from(segment).unwrap().is_some_and(|file| file.severity == Severity::Request)
        };
        assert_eq!(recordings.iter().filter(|segments| segments.iter().any(is_request)).count(), 6);
    }
}

#[test]
fn a_clock_that_is_set_back_causes_no_false_violation() {
    let mut site = create_site();
    site.start_virtual_host("actuator0");
    NODE_NAMES[1..].iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    for offset_s in [0, -10] {
        site.set_host_fault(HostFault::WallOffsetNs, offset_s * SECOND_NS);
        std::thread::sleep(Duration::from_secs(2));
    }
    site.run_command("save-recording", 0);
    let text = site.run_command("check data", 0);
    assert!(text.contains("Part 1 of 1") && text.contains("6 nodes") && text.contains("violations 0"), "{text}");
}

#[test]
fn an_actuator_node_that_starts_with_a_wrong_clock_saves_only_true_periods() {
    for offset_s in [-60, 3600] {
        let mut site = create_site();
        let started_at_s = quorumloop_node::read_system_clock().now / SECOND_NS;
        site.set_host_fault(HostFault::WallOffsetNs, offset_s * SECOND_NS);
        site.start_virtual_host("actuator0");
        site.wait_for_log("actuator0", "is running");
        NODE_NAMES[1..].iter().for_each(|name| site.start_node(name));
        site.run_command("status --safe-to-stop replica0 --wait-s 60", 0);
        std::thread::sleep(Duration::from_millis(500));
        site.run_command("save-recording", 0);
        let segments = find_node_recordings(&site.get_path("data/actuator0")).concat();
        let segment = segments.iter().find(|segment| read_time_marker(segment).is_none()).unwrap();
        let file = IncidentFile::read_from(segment).unwrap().unwrap();
        assert!(file.interval_s.start >= started_at_s, "{file:?}");
        assert!(site.run_command("replay data --loop 0", 0).contains(", 0 differ"));
    }
}

/// Returns by how many seconds each block on the actuator node's disk differs from the true time, in the segments that have
/// a time marker or in those that have none.
fn read_time_errors_s(site: &Site, has_marker: bool) -> Vec<i64> {
    let (mut errors_s, now) = (Vec::new(), quorumloop_node::read_system_clock().now);
    let mut visit_entry = |entry: Entry| {
        if let Entry::Block { bytes, .. } = entry {
            errors_s.push((Block::parse(bytes)?.clock.now - now).abs() / SECOND_NS);
        }
        Ok(())
    };
    let segments = find_node_recordings(&site.get_path("data/actuator0")).concat();
    let segments = segments.iter().filter(|segment| read_time_marker(segment).is_some() == has_marker);
    // The node may be creating or extending a segment.
    for mut reader in segments.flat_map(|segment| RecordingReader::open(segment)) {
        while reader.read_chunk(&mut visit_entry).unwrap_or(false) {}
    }
    errors_s
}

fn check_continuous_recording(offset_s: i64, has_early_request: bool) {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    site.set_host_fault(HostFault::WallOffsetNs, offset_s * SECOND_NS);
    site.start_virtual_host("actuator0");
    let has_wrong_block = |site: &Site| read_time_errors_s(site, true).iter().any(|&error_s| error_s > 1800);
    wait_until("a block with the wrong time", || has_wrong_block(&site));
    if has_early_request {
        site.run_command("save-recording", 1);
    }
    NODE_NAMES[1..].iter().for_each(|name| site.start_node(name));
    wait_until("20 blocks with the true time", || {
        read_time_errors_s(&site, false).iter().filter(|&&error_s| error_s < 1800).count() >= 20
    });
    let error_max_s = read_time_errors_s(&site, false).into_iter().max().unwrap_or(0);
    assert!(error_max_s < 1800, "a block has a wrong time: error_max_s={error_max_s}");
    assert!(has_wrong_block(&site), "the records from before the correction are lost");
}

#[test]
fn a_continuous_recording_has_no_period_of_a_wrong_starting_clock() {
    [-3600, 3600].into_iter().for_each(|offset_s| check_continuous_recording(offset_s, false));
}

#[test]
fn a_request_before_the_correction_of_a_clock_is_kept_apart_from_the_timeline() {
    check_continuous_recording(3600, true);
}

#[test]
fn misses_on_an_unconfirmed_clock_are_no_evidence_about_the_periods_that_they_name() {
    let mut site = create_site();
    site.set_host_fault(HostFault::WallOffsetNs, 2 * SECOND_NS);
    site.start_virtual_host("actuator0");
    site.wait_for_log("actuator0", "is running");
    std::thread::sleep(Duration::from_secs(1));
    assert!(site.run_command("save-recording", 1).contains("1 of 6 nodes"));
    NODE_NAMES[1..].iter().for_each(|name| site.start_node(name));
    site.run_command("status --safe-to-stop replica0 --wait-s 60", 0);
    std::thread::sleep(Duration::from_secs(2));
    site.run_command("save-recording", 0);
    let text = site.run_command("check data", 0);
    let early_part = text.split("Part ").find(|part| part.contains("a clock that the replicas did not confirm"));
    assert!(early_part.is_some_and(|part| part.contains("Deadlines missed")), "{text}");
    let text = site.run_command("replay data --loop 0", 0);
    assert!(text.contains(", 0 differ") && !text.contains("did not confirm"), "{text}");
}

#[test]
fn a_correction_of_the_clock_does_not_hide_the_outage_before_it() {
    let mut site = create_site();
    site.set_host_fault(HostFault::WallOffsetNs, -SECOND_NS);
    site.start_virtual_host("actuator0");
    site.wait_for_log("actuator0", "is running");
    std::thread::sleep(Duration::from_secs(3));
    NODE_NAMES[1..].iter().for_each(|name| site.start_node(name));
    site.wait_for_log("actuator0", "cleared: holding safe setpoints");
    NODE_NAMES.iter().for_each(|name| site.wait_for_log(name, "is running"));
    site.run_command("save-recording", 0);
    let text = site.run_command("check data", 0);
    let early_part = text.split("Part ").find(|part| part.contains("a clock that the replicas did not confirm"));
    assert!(early_part.is_some_and(|part| part.contains("Deadlines missed")), "{text}");
}
