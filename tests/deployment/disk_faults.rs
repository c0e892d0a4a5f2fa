//! Nodes that start, reload and stop beside a failed disk, and what their disks hold after an outage.

use super::virtual_hosts::HostFault;
use super::{NODE_NAMES, Site, wait_until};
use quorumloop_wire::Certificate;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;

/// Returns a site on which replica0 has saved a command and has been killed.
fn create_site() -> Site {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    site.start_nodes();
    site.run_command("dispatch --all active_power_kw=300 reactive_power_kvar=0 mode=1", 0);
    site.stop_node("replica0", Signal::KILL);
    site
}

fn start_first_replica(site: &mut Site) {
    site.start_virtual_host("replica0");
    site.wait_for_log("replica0", "is running");
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
}

fn terminate_node(site: &mut Site, name: &str) -> Option<i32> {
    let process = site.processes.get_mut(name).unwrap();
    kill_process(Pid::from_child(process), Signal::TERM).unwrap();
    wait_until("the node exits", || process.try_wait().unwrap().is_some());
    site.processes.remove(name).unwrap().wait().unwrap().code()
}

#[test]
fn a_replica_votes_and_keeps_a_file_that_it_cannot_read() {
    let mut site = create_site();
    let former_bytes = fs::read(site.get_path("data/replica0/checkpoints")).unwrap();
    site.set_host_fault(HostFault::CheckpointReadErrno, Errno::IO.raw_os_error());
    start_first_replica(&mut site);
    site.wait_for_log("replica0", ".unreadable");
    let mut paths = site.get_path("data/replica0").read_dir().unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.any(|path| fs::read(path).is_ok_and(|bytes| bytes == former_bytes)));

    site.stop_node("replica0", Signal::KILL);
    fs::remove_dir_all(site.get_path("data/replica0")).unwrap();
    site.set_host_fault(HostFault::WriteErrno, Errno::ROFS.raw_os_error());
    start_first_replica(&mut site);
    site.wait_for_alarm("replica0", "cannot save checkpoints", true);
    site.set_host_fault(HostFault::WriteErrno, 0);
    site.wait_for_alarm("replica0", "cannot save checkpoints", false);
}

#[test]
fn a_replica_starts_with_a_corrupt_file_or_an_empty_directory_on_a_hung_disk() {
    let mut site = create_site();
    site.set_host_fault(HostFault::SyncDelayMs, 3_600_000);
    fs::write(site.get_path("data/replica0/checkpoints"), "").unwrap();
    for _ in 0..2 {
        start_first_replica(&mut site);
        site.wait_for_log("replica0", "cannot save checkpoints");
        site.stop_node("replica0", Signal::KILL);
        fs::remove_dir_all(site.get_path("data/replica0")).unwrap();
    }
}

#[test]
fn a_failed_last_write_is_reported() {
    let mut site = create_site();
    start_first_replica(&mut site);
    site.set_host_fault(HostFault::SyncErrno, Errno::IO.raw_os_error());
    let (status, log) =
        (terminate_node(&mut site, "replica0"), fs::read_to_string(site.get_path("replica0.log")).unwrap());
    assert!(status == Some(75) && log.contains("has stopped, but cannot save checkpoints"), "{status:?}: {log}");
}

#[test]
fn the_saved_time_keeps_running_while_a_loop_is_stalled() {
    let mut site = create_site();
    site.stop_node("replica1", Signal::KILL);
    // Longer than the 2 s that a boot skips and the epoch change after it.
    std::thread::sleep(std::time::Duration::from_secs(6));
    let period = quorumloop_node::read_system_clock().now / 20_000_000;
    for name in ["replica2", "replica2", "replica3", "replica3"] {
        let read_periods = || fs::read(site.get_path(&format!("data/{name}/periods"))).unwrap();
        let previous_bytes = read_periods();
        wait_until("the time is saved", || read_periods() != previous_bytes);
    }
    site.stop_all_nodes(Signal::KILL);
    let read_epoch = |site: &Site| {
        Certificate::parse_checkpoint(&site.read_checkpoint_file("replica2").certificates[&0]).unwrap().id.epoch
    };
    let former_epoch = read_epoch(&site);
    site.set_host_fault(HostFault::WallOffsetNs, -3_600_000_000_000_i64);
    NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
    wait_until("a new epoch is saved", || read_epoch(&site) > former_epoch);
    assert!(read_epoch(&site) > period);
}

#[test]
fn lost_state_is_reported_without_a_recording_and_after_further_restarts() {
    let mut site = create_site();
    site.stop_all_nodes(Signal::KILL);
    site.edit_configuration("recording_budget_mib = 1024", "recording_budget_mib = 0");
    for name in &NODE_NAMES[2..] {
        fs::remove_file(site.get_path(&format!("data/{name}/checkpoints"))).unwrap();
        fs::remove_dir_all(site.get_path(&format!("data/{name}/recording"))).unwrap();
        site.start_node(name);
        site.wait_for_log(name, "stored state is lost: the checkpoint file is missing");
        site.stop_node(name, Signal::TERM);
    }
    for _ in 0..2 {
        NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
        for name in &NODE_NAMES[2..] {
            wait_until("a step is saved", || {
                let file = site.read_checkpoint_file(name);
                file.lost_loops.is_empty() && !file.certificates.is_empty()
            });
        }
        site.wait_for_log("replica0", "is running");
        wait_until("status shows the loss", || site.run_command("status", 1).contains("state lost on loop 0"));
        site.stop_all_nodes(Signal::TERM);
    }
}

#[test]
fn a_node_starts_reloads_and_stops_beside_a_hung_disk() {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    site.set_host_fault(HostFault::SyncDelayMs, 3_600_000);
    site.start_virtual_host("actuator0");
    site.wait_for_log("actuator0", "the disk is too slow");
    site.reload_nodes();
    site.wait_for_log("actuator0", "reloaded");
    assert_eq!(terminate_node(&mut site, "actuator0"), Some(0));
    site.wait_for_log("actuator0", "gave the devices their safe setpoints");
}

#[test]
fn a_read_error_at_a_start_is_transient() {
    let site = Site::new(1);
    // Reading this file at offset 0 fails with EIO.
    for option in ["--config", "--key-file"] {
        site.run_command(&format!("sensor sensor0 {option} /proc/self/mem"), 75);
        site.run_command(&format!("sensor sensor0 {option} missing"), 2);
    }
    site.edit_configuration("\"inverter\"", "'other'\ncontroller_library = '/proc/self/mem'");
    site.run_command("sensor sensor0", 75);
}

#[test]
fn a_restarted_actuator_node_refuses_the_period_numbers_of_a_lost_timeline() {
    let mut site = create_site();
    wait_until("the applied periods are saved", || site.get_path("data/actuator0/periods").exists());
    site.stop_all_nodes(Signal::KILL);
    NODE_NAMES[2..].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.set_host_fault(HostFault::WallOffsetNs, -3_600_000_000_000_i64);
    NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
    let has_applied = |site: &Site| {
        let metrics = site.scrape_metrics(6);
        !metrics.lines().find(|line| line.starts_with("quorumloop_applied_periods_total")).unwrap().ends_with(" 0")
    };
    site.wait_for_log("actuator0", "has already applied");
    wait_until("the replicas have decided 50 slots", || {
        let file = site.read_checkpoint_file("replica0");
        file.find_certificate(0).is_some_and(|bytes| Certificate::parse_checkpoint(bytes).unwrap().id.slot > 50)
    });
    assert!(!has_applied(&site));
    wait_until("status names the cause", || site.run_command("status", 1).contains("period numbers reused"));

    site.stop_node("actuator0", Signal::TERM);
    fs::remove_file(site.get_path("data/actuator0/periods")).unwrap();
    site.start_virtual_host("actuator0");
    site.wait_for_log("actuator0", "is running");
    wait_until("an application", || has_applied(&site));
}

#[test]
fn check_counts_the_misses_of_reused_period_numbers_and_keeps_both_timelines_in_order() {
    let mut site = Site::new(1);
    site.edit_configuration("continuous = true", "history_s = 600");
    site.prepare_virtual_hosts();
    site.start_nodes();
    std::thread::sleep(std::time::Duration::from_secs(5));
    // The former timeline so gets a segment that starts later than the first one of the new timeline.
    site.run_command("save-recording", 0);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let stop_time = quorumloop_node::read_system_clock().now;
    NODE_NAMES[2..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    NODE_NAMES[2..].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.set_host_fault(HostFault::WallOffsetNs, stop_time - 7_000_000_000 - quorumloop_node::read_system_clock().now);
    NODE_NAMES[2..].iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_log("actuator0", "has already applied");
    site.wait_for_alarm("actuator0", "period numbers reused", false);
    std::thread::sleep(std::time::Duration::from_secs(1));
    site.run_command("save-recording", 0);

    let outcomes = site
        .export_records("data")
        .into_iter()
        .filter(|record| record["type"] == "applied" || record["type"] == "missed");
    let periods = Vec::from_iter(outcomes.map(|record| record["period"].as_i64().unwrap()));
    let steps = Vec::from_iter(periods.array_windows().map(|[first, second]| first - second).filter(|&step| step > 25));
    assert_eq!(steps.len(), 1, "the timeline has moved back once: steps={steps:?}");
    let text = site.run_command("check data", 0);
    assert!(sum_missed_counts(&text) >= steps[0], "reused_period_count={}: {text}", steps[0]);
}

/// Returns the misses of all parts in the output of `check`.
fn sum_missed_counts(text: &str) -> i64 {
    text.split("\nmissed").skip(1).map(|line| line.split_whitespace().next().unwrap().parse::<i64>().unwrap()).sum()
}

fn read_missed_count(site: &Site) -> i64 {
    let metrics = site.scrape_metrics(6);
    let line = metrics.lines().find(|line| line.starts_with("quorumloop_missed_periods_total")).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

fn wait_for_400_misses(site: &Site) {
    let expected_count = read_missed_count(site) + 400;
    wait_until("400 more periods are missed", || read_missed_count(site) >= expected_count);
}

/// Restarts the replicas with empty disks and clocks that are `step_s` behind the site's start, and expects `check` to count
/// at least 300 misses, and none twice. `recorder_keys` replace those of the continuous recording.
fn expect_misses_behind_a_lost_timeline(step_s: i64, recorder_keys: &str, wait_before_saving: fn(&Site)) {
    let mut site = Site::new(1);
    site.edit_configuration("continuous = true", recorder_keys);
    site.prepare_virtual_hosts();
    let new_time = quorumloop_node::read_system_clock().now - step_s * 1_000_000_000;
    site.start_nodes();
    NODE_NAMES[2..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    NODE_NAMES[2..].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.set_host_fault(HostFault::WallOffsetNs, new_time - quorumloop_node::read_system_clock().now);
    NODE_NAMES[2..].iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_log("actuator0", "has already applied");
    wait_before_saving(&site);
    site.run_command("save-recording", 0);
    let (text, signalled_count) = (site.run_command("check data", 0), read_missed_count(&site));
    assert!((300..=signalled_count).contains(&sum_missed_counts(&text)), "signalled_count={signalled_count}: {text}");
}

#[test]
fn check_counts_a_miss_once_if_its_reused_period_number_precedes_the_recording() {
    expect_misses_behind_a_lost_timeline(60, "continuous = true", wait_for_400_misses);
}

#[test]
fn check_counts_the_misses_of_an_incident_far_behind_a_lost_timeline() {
    expect_misses_behind_a_lost_timeline(300, "history_s = 600", wait_for_400_misses);
}

#[test]
fn check_counts_the_misses_of_a_new_timeline_that_starts_before_the_actuator_node() {
    expect_misses_behind_a_lost_timeline(12, "history_s = 600", |site| {
        site.wait_for_alarm("actuator0", "period numbers reused", false);
        std::thread::sleep(std::time::Duration::from_secs(1));
    });
}

/// The former timeline has at least 400 misses, of which `check` must count 200. A stall only raises `expected_count`.
#[test]
fn check_counts_a_former_timeline_that_is_ahead_of_the_end_of_the_new_one() {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    site.start_nodes();
    NODE_NAMES[2..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    NODE_NAMES[2..].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    wait_for_400_misses(&site);
    let former_count = read_missed_count(&site);
    site.set_host_fault(HostFault::WallOffsetNs, -600_000_000_000_i64);
    NODE_NAMES[2..].iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_log("actuator0", "has already applied");
    wait_for_400_misses(&site);
    site.run_command("save-recording", 0);
    let (text, expected_count) = (site.run_command("check data", 0), read_missed_count(&site) - former_count + 200);
    assert!(
        sum_missed_counts(&text) >= expected_count,
        "`check` omits the misses of the former timeline: expected_count={expected_count}: {text}"
    );
}

/// Returns 0 if the actuator node has no file.
pub fn read_saved_period(site: &Site) -> i64 {
    let bytes = fs::read(site.get_path("data/actuator0/periods")).unwrap_or_default();
    // The time of the first entry is at offset 64 of each copy.
    let times = bytes.chunks(4096).map(|copy| i64::from_le_bytes(*copy[64..].first_chunk().unwrap()));
    times.max().map_or(0, |time| time / 20_000_000 - 1)
}

#[test]
fn an_actuator_node_saves_its_applied_periods_but_not_those_of_an_outage() {
    let mut site = create_site();
    wait_until("a period is saved", || read_saved_period(&site) > 0);
    ["replica1", "replica2", "replica3"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    let read_period = || quorumloop_node::read_system_clock().now / 20_000_000;
    let expected_max = read_period() + 50;
    wait_until("the outage has lasted 100 periods", || read_period() > expected_max + 50);
    site.stop_node("actuator0", Signal::TERM);
    let applications = site.list_applications("data/actuator0");
    let expected_min = applications.last().unwrap()["absolute_period"].as_i64().unwrap();
    let (saved_period, expected) = (read_saved_period(&site), expected_min..=expected_max);
    assert!(expected.contains(&saved_period), "saved_period={saved_period}, expected {expected:?}");
}

/// The node is down for at least 2 s, or 100 periods. A crash loses its last records, so up to 32 of them can stay unrecorded.
#[test]
fn check_counts_the_downtime_of_an_actuator_node_as_missed() {
    for signal in [Signal::TERM, Signal::KILL] {
        let mut site = Site::new(1);
        site.start_nodes();
        site.wait_for_recovery();
        site.stop_node("actuator0", signal);
        std::thread::sleep(std::time::Duration::from_secs(2));
        site.start_node("actuator0");
        site.wait_for_recovery();
        assert!(site.run_command("save-recording", 1).contains("the node was restarted"));
        let text = site.run_command("check data", 0);
        let counts = text.split("actuator_down ").skip(1).map(|rest| rest.split([',', '\n']).next().unwrap());
        let down_count: i64 = counts.map(|count| count.parse::<i64>().unwrap()).sum();
        assert!(down_count >= 68, "down_count={down_count}: {text}");
    }
}
