//! The flight recorder of deployed nodes, with its default settings.

use super::{NODE_NAMES, Site, wait_until};
use quorumloop_recorder::{IncidentFile, Severity, Trigger, find_node_recordings};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

impl Site {
    fn with_flight_recorder(loop_count: usize) -> Self {
        let site = Self::new(loop_count);
        site.edit_configuration("continuous = true", "");
        site
    }

    /// Returns the output of `arguments` as soon as it contains all of `expected`.
    #[track_caller]
    fn wait_for_output(&self, arguments: &str, expected: &[&str]) -> String {
        let mut text = String::new();
        wait_until(&format!("{arguments} prints {expected:?}"), || {
            text = String::from_utf8(self.create_command(arguments).output().unwrap().stdout).unwrap();
            let missing = expected.iter().find(|&part| !text.contains(part));
            missing.inspect(|part| println!("the output lacks {part:?}")).is_none()
        });
        text
    }
}

fn read_utc_time() -> jiff::Timestamp {
    jiff::Timestamp::from_nanosecond(quorumloop_node::read_system_clock().now.into()).unwrap()
}

#[test]
fn a_double_fault_is_saved_by_all_nodes_and_explained_by_its_time_of_day() {
    let mut site = Site::with_flight_recorder(2);
    site.start_nodes();
    // The alarm of the cold start would otherwise pass for that of the faults.
    wait_until("the log shows no alarm about safe setpoints", || {
        let log = fs::read_to_string(site.get_path("actuator0.log")).unwrap();
        log.lines().rfind(|line| line.contains("holding safe setpoints")).is_none_or(|line| line.contains("cleared: "))
    });
    site.stop_node("replica1", Signal::KILL);
    site.signal_nodes(&["replica2"], Signal::STOP);
    site.wait_for_alarm("actuator0", "holding safe setpoints", true);
    let times = [(); 5].map(|()| {
        let time = read_utc_time().strftime("%T%.3f").to_string();
        std::thread::sleep(Duration::from_millis(100));
        time
    });
    site.signal_nodes(&["replica2"], Signal::CONT);

    // No node is stopped or asked. The sensor node sees no miss, and replica2 was paused when the notices were sent.
    // A stall of the host leaves a period without a frame, and its incident may join this one with records of replica1.
    let mut time = None;
    wait_until("five nodes have saved a period of the outage that has a frame", || {
        time = times.iter().find(|time| {
            let output = site.create_command(&format!("replay data --loop 1 --time {time}")).output().unwrap();
            let text = String::from_utf8_lossy(&output.stdout);
            let has_major_incident =
                |name| site.read_incidents(name).iter().any(|file| file.severity == Severity::Major);
            text.contains("sent ac=") && site.processes.keys().copied().all(has_major_incident)
        });
        time.is_some()
    });
    let time = time.unwrap();

    let explanation = site.wait_for_output(
        &format!("replay data --loop 1 --time {time}"),
        &[" nodes; saved at", "missed its deadline", "cause     fault_limit", "sent ac=", ", 0 differ"],
    );
    let node_count = 5 + usize::from(!site.read_incidents("replica1").is_empty());
    assert!((5..=node_count).any(|count| explanation.contains(&format!("{count} nodes; saved at"))), "{explanation}");
    assert!(explanation.contains("replica1   has no records of this time"), "{explanation}");
    assert!(site.run_command("check data", 0).contains("violations 0"));
    let error = site.run_command("replay data --loop 1 --time 2001-01-01T00:00Z", 2);
    assert!(error.contains("does not cover 2001") && error.contains("Part 1 of"), "{error}");

    site.run_command(&format!("report data --loop 1 --time {time}"), 0);
    let page = fs::read_to_string(site.get_path("data/report.html")).unwrap();
    // If replica1 has saved an incident of its own, its records end later than the page's start.
    let gap = if site.read_incidents("replica1").is_empty() { "no records: 0 to" } else { "no records: " };
    let lane = page.split("<rect class=\"lane\"").find(|lane| lane.contains(">replica1</text>")).unwrap();
    assert!(lane.contains(gap), "the lane of replica1 lacks {gap:?}");
    for expected in ["A deployment, from", "saved at", "fault_limit", "Signals of loop 1"] {
        assert!(page.contains(expected), "the page lacks {expected:?}");
    }
}

#[test]
fn a_trip_and_a_request_of_the_operator_are_saved_and_the_metrics_show_each_loop() {
    let mut site = Site::with_flight_recorder(2);
    site.start_nodes();
    site.run_command("dispatch --loop 1 --delay-ms 1000 active_power_kw=0 reactive_power_kvar=0 mode=3", 0);
    let sample = r#"quorumloop_setpoint{node="actuator0",site="site0",loop="site0/1",setpoint="mode",unit=""} 3"#;
    wait_until("the metrics show the trip", || site.scrape_metrics(6).contains(sample));
    let sample = r#"reading_age_seconds{node="replica0",site="site0",loop="site0/0",source="dc"} 0"#;
    wait_until("the readings are fresh", || site.scrape_metrics(1).lines().any(|line| line.ends_with(sample)));
    site.wait_for_output("check data", &["6 nodes; saved at"]);

    // A stranger who has the configuration can sign only with a key of their own.
    let stranger = Site::new(1);
    let read_key_line = |site: &Site| {
        let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
        text.lines().find(|line| line.starts_with("operator_public_key")).unwrap().to_owned()
    };
    let stranger_key_line = read_key_line(&stranger);
    fs::copy(site.get_path("quorumloop.toml"), stranger.get_path("quorumloop.toml")).unwrap();
    stranger.edit_configuration(&read_key_line(&site), &stranger_key_line);
    let refusal = stranger.run_command("save-recording", 1);
    assert!(refusal.contains("0 of 6 nodes") && refusal.contains("does not verify"), "{refusal}");

    site.stop_node("sensor0", Signal::KILL);
    wait_until("the readings age", || {
        let metrics = site.scrape_metrics(1);
        let age_s = metrics.lines().find_map(|line| line.split_once(&sample[..sample.len() - 1])).unwrap().1;
        age_s.parse::<f64>().unwrap() >= 0.3
    });
    let time = read_utc_time().strftime("%FT%T%.9f%:z");
    std::thread::sleep(Duration::from_millis(200));
    assert!(site.run_command("save-recording", 1).contains("5 of 6 nodes"));
    // What was confirmed does not depend on the processes.
    NODE_NAMES.into_iter().filter(|&name| name != "sensor0").for_each(|name| site.stop_node(name, Signal::KILL));
    assert!(site.run_command(&format!("replay data --loop site0/1 --time {time}"), 0).contains("loop 1, period"));
    assert!(site.run_command("replay data --loop site0/2", 2).contains("number or name, such as site0/0"));
}

impl Site {
    /// Returns the incident file of each of a node's segments.
    fn read_incidents(&self, name: &str) -> Vec<IncidentFile> {
        let segments = find_node_recordings(&self.get_path(&format!("data/{name}"))).concat();
        segments.iter().filter_map(|segment| IncidentFile::read_from(segment).ok().flatten()).collect()
    }

    /// Gives a node a stored incident of `size` bytes from a minute ago.
    fn plant_incident(&self, name: &str, number: u64, severity: Severity, size: usize) -> PathBuf {
        let (segment, time_s) =
            (self.get_path(&format!("data/{name}/recording/{number:08}")), read_utc_time().as_second());
        let trigger = Trigger { severity, cause: "planted".into(), time_s: time_s - 60 };
        let file = IncidentFile::new(trigger, time_s - 65..time_s - 57);
        fs::create_dir_all(&segment).unwrap();
        fs::write(segment.join("incident.json"), serde_json::to_vec(&file).unwrap()).unwrap();
        fs::write(segment.join("recording.bin"), vec![0; size]).unwrap();
        segment
    }
}

#[test]
fn a_trip_replaces_lesser_incidents_and_one_that_finds_no_room_keeps_an_alarm_raised() {
    let mut site = Site::with_flight_recorder(1);
    site.edit_configuration("recording_budget_mib = 1024", "recording_budget_mib = 1");
    site.edit_configuration("flight_recorder = {  }", "flight_recorder = { incidents_per_day = 4 }");
    let segments = NODE_NAMES.map(|name| {
        site.plant_incident(name, 0, if name == "replica0" { Severity::Trip } else { Severity::Major }, 1 << 20)
    });
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    site.run_command("dispatch --loop 0 --delay-ms 1000 active_power_kw=0 reactive_power_kvar=0 mode=3", 0);
    let has_trip = |name| {
        site.read_incidents(name).iter().any(|file| file.cause.ends_with("tripped") && file.severity == Severity::Trip)
    };
    wait_until("the trip is saved", || NODE_NAMES.into_iter().filter(|&name| name != "replica0").all(has_trip));

    site.wait_for_alarm("replica0", "cannot save an incident", true);
    assert!(site.run_command("status", 1).contains("waits in memory: recording_budget_mib is used up"));
    assert!(site.scrape_metrics(1).contains("alarm=\"incident_unsaved\",severity=\"warning\"} 1\n"));
    assert_eq!(
        segments
            .each_ref()
            .map(|segment| segment.join("recording.bin").metadata().is_ok_and(|file| file.len() == 1 << 20)),
        NODE_NAMES.map(|name| name == "replica0")
    );
    fs::remove_dir_all(&segments[2]).unwrap();
    site.wait_for_alarm("replica0", "cannot save an incident", false);
    assert!(has_trip("replica0"));
}

#[test]
fn a_reload_applies_a_raised_budget_to_a_waiting_request() {
    let mut site = Site::with_flight_recorder(1);
    site.edit_configuration("recording_budget_mib = 1024", "recording_budget_mib = 1");
    site.plant_incident("sensor0", 0, Severity::Trip, 1 << 20);
    site.start_node("sensor0");
    site.wait_for_log("sensor0", "is running");
    assert!(site.run_command("save-recording", 1).contains("recording_budget_mib is used up"));
    site.edit_configuration("recording_budget_mib = 1", "recording_budget_mib = 8");
    site.reload_nodes();
    let has_request = || site.read_incidents("sensor0").iter().any(|file| file.severity == Severity::Request);
    wait_until("the request is saved", has_request);
}

/// Makes the next `fdatasync` of a recording fail once the file `sync-fails` exists, and every thread start while `threads-fail` does.
const FAILING_CALLS_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    readlink(link, path, sizeof path - 1);
    if (!strstr(path, "recording.bin")) return fsync(descriptor);
    static off_t synchronized_sizes[1000];
    off_t *size = &synchronized_sizes[atoi(strrchr(path, '/') - 3)];
    /* The kernel may drop the pages whose write has failed: those since the segment's last call, or after its header. */
    if (unlink("sync-fails") == 0) return truncate(path, *size ? *size : 12), errno = EIO, -1;
    struct stat status;
    fstat(descriptor, &status);
    *size = status.st_size;
    return fsync(descriptor);
}
int pthread_create(void *thread, void *attributes, void *function, void *argument) {
    if (access("threads-fail", F_OK) == 0) return close(creat("thread-failed", 0600)), EAGAIN;
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, function, argument);
}
"#;

impl Site {
    fn start_actuator_with_failing_calls(&mut self) {
        self.compile_library("failing", FAILING_CALLS_SOURCE);
        let mut command = self.create_command("actuator actuator0");
        command.env("LD_PRELOAD", self.get_path("libfailing.so"));
        command.stderr(fs::File::create(self.get_path("actuator0.log")).unwrap());
        self.processes.insert("actuator0", command.spawn().unwrap());
        NODE_NAMES[1..].iter().for_each(|name| self.start_node(name));
        self.wait_for_recovery();
    }
}

#[test]
fn records_whose_synchronization_failed_are_written_again_and_read_once() {
    let mut site = Site::with_flight_recorder(1);
    site.start_actuator_with_failing_calls();
    site.run_command("dispatch --loop 0 --delay-ms 1000 active_power_kw=0 reactive_power_kvar=0 mode=1", 0);
    let time = read_utc_time().strftime("%FT%T%.9f%:z");
    std::thread::sleep(Duration::from_millis(1200));
    fs::write(site.get_path("sync-fails"), "").unwrap();
    let output = super::run_with_timeout(&mut site.create_command("save-recording"));
    // The answer can precede the second write, which needs no further request.
    if !output.status.success() {
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(text.lines().count() == 1 && text.contains("cannot write in data/actuator0"), "{output:?}");
        // Any trigger repeats the write, so the alarm can end before the log has sampled it.
        wait_until("the incident is saved", || {
            let status = site.fetch_node_status("actuator0");
            status["state"] == "running" && !status["warnings"].to_string().contains("cannot save an incident")
        });
    }
    assert!(!site.get_path("sync-fails").exists());
    assert!(site.run_command(&format!("replay data --loop 0 --time {time}"), 0).contains("loop 0, period"));
    assert!(site.run_command("check data", 0).contains("violations 0"));
}

#[test]
fn a_notice_is_sent_although_a_thread_could_not_start() {
    let mut site = Site::with_flight_recorder(1);
    site.start_actuator_with_failing_calls();
    fs::write(site.get_path("threads-fail"), "").unwrap();
    let mut time_s = 0;
    // Only the actuator node sees its misses. One that an earlier incident covers sends no notice.
    wait_until("a thread start fails", || {
        site.signal_nodes(&["actuator0"], Signal::STOP);
        std::thread::sleep(Duration::from_millis(300));
        site.signal_nodes(&["actuator0"], Signal::CONT);
        time_s = read_utc_time().as_second();
        site.get_path("thread-failed").exists()
    });
    fs::remove_file(site.get_path("threads-fail")).unwrap();
    let has_incident = || {
        site.read_incidents("replica0")
            .iter()
            .any(|file| file.severity == Severity::Major && file.interval_s.contains(&time_s))
    };
    wait_until("replica0 saves the incident", has_incident);
}

#[test]
#[ignore = "needs root, to mount a small file system"]
fn a_disk_that_another_file_fills_costs_no_incident() {
    struct Mount(PathBuf);
    impl Drop for Mount {
        fn drop(&mut self) {
            _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
        }
    }
    let mut site = Site::with_flight_recorder(1);
    let mount = Mount(site.get_path("data"));
    fs::create_dir(&mount.0).unwrap();
    assert!(
        Command::new("mount")
            .args(["-t", "tmpfs", "-o", "size=32m", "tmpfs"])
            .arg(&mount.0)
            .status()
            .unwrap()
            .success()
    );
    site.start_nodes();
    let segments = NODE_NAMES.map(|name| site.plant_incident(name, 1000, Severity::Minor, 100_000));
    fs::write(site.get_path("data/other"), vec![0; 32 << 20]).unwrap_err();
    assert!(site.run_command("save-recording", 1).contains("0 of 6 nodes"));
    NODE_NAMES.into_iter().for_each(|name| site.wait_for_alarm(name, "cannot save an incident", true));
    fs::remove_file(site.get_path("data/other")).unwrap();
    site.wait_for_recovery();
    assert!(segments.iter().all(|segment| segment.exists()));
    let has_request = |name| site.read_incidents(name).iter().any(|file| file.severity == Severity::Request);
    assert!(NODE_NAMES.into_iter().all(has_request));
}

/// At a fixed interval of 0.5 s, a notice would be sent 24 times.
#[test]
fn a_notice_that_a_peer_does_not_accept_is_repeated_at_growing_intervals() {
    let mut site = Site::with_flight_recorder(1);
    site.start_nodes();
    site.stop_node("sensor0", Signal::KILL);
    let listener = TcpListener::bind(site.read_configuration().get_node(0).address.resolve_host().unwrap()).unwrap();
    listener.set_nonblocking(true).unwrap();
    // The misses of the actuator node are an incident.
    site.signal_nodes(&["actuator0"], Signal::STOP);
    std::thread::sleep(Duration::from_millis(500));
    site.signal_nodes(&["actuator0"], Signal::CONT);
    let (end, mut attempt_counts) = (Instant::now() + Duration::from_secs(12), BTreeMap::<String, u32>::new());
    while Instant::now() < end {
        let Ok((mut stream, _)) = listener.accept() else {
            std::thread::sleep(Duration::from_millis(5));
            continue;
        };
        // An oversized response is an error that the sender does not repeat at once.
        let mut request = Vec::new();
        _ = stream.write_all(&u32::MAX.to_le_bytes()).and_then(|()| stream.read_to_end(&mut request));
        if let Ok(envelope) = serde_json::from_slice::<serde_json::Value>(request.get(4..).unwrap_or_default()) {
            *attempt_counts.entry(envelope["arguments"].to_string()).or_default() += 1;
        }
    }
    assert!(attempt_counts.values().max().is_some_and(|count| (2..=14).contains(count)), "{attempt_counts:?}");
}

#[test]
fn a_continuous_recording_has_a_gap_after_the_loss_of_the_data_directory_but_not_after_a_late_first_start() {
    let mut site = Site::new(1);
    site.edit_configuration("continuous = true", "continuous = true, history_s = 600");
    super::NODE_NAMES[..5].iter().for_each(|name| site.start_node(name));
    wait_until("replica0 votes", || site.fetch_node_status("replica0")["state"] == "voting");
    site.start_node("replica3");
    site.wait_for_recovery();
    site.run_command("save-recording", 0);

    site.stop_node("replica3", Signal::KILL);
    fs::remove_dir_all(site.get_path("data/replica3")).unwrap();
    site.start_node("replica3");
    site.wait_for_recovery();
    wait_until("save-recording reports the gap", || {
        let output = super::run_with_timeout(&mut site.create_command("save-recording"));
        !output.status.success()
            && String::from_utf8_lossy(&output.stderr).starts_with("replica3: the recording has a gap that ended")
    });
}

#[test]
fn the_trip_of_one_site_is_not_saved_by_another() {
    let mut site = Site::with_site_count(1, 2);
    site.edit_configuration("continuous = true", "");
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    site.start_nodes();
    site.run_command("trip --loop 0", 0);
    let has_saved_trip = |name| site.read_incidents(name).iter().any(|file| file.cause.contains("(site0/0) tripped"));
    wait_until("the site's own sensor node has saved the trip", || has_saved_trip("sensor0"));
    std::thread::sleep(Duration::from_secs(3));
    assert!(!has_saved_trip("sensor1"), "another site has saved the trip");
}

#[test]
fn the_report_of_an_incident_names_the_trip_of_an_operator() {
    let mut site = Site::with_flight_recorder(2);
    site.start_nodes();
    site.run_command("trip --loop 1", 0);
    wait_until("the page names the trip and its loop", || {
        site.run_command("save-recording", 0);
        site.run_command("report data", 0);
        let page = fs::read_to_string(site.get_path("data/report.html")).unwrap();
        page.contains("tripped by the operator</td><td>loop 1</td>")
    });
}
