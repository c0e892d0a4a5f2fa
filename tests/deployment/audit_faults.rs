//! The audit log beside lost and damaged files, partitions, long logs and a liar.

use super::{NODE_NAMES, Site, wait_until};
use quorumloop_node::read_system_clock;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const SECOND: i64 = 1_000_000_000;
const HOUR: i64 = 3600 * SECOND;

impl Site {
    fn get_audit_path(&self, name: &str, file_name: &str) -> PathBuf {
        self.get_path(&format!("data/{name}/audit/{file_name}"))
    }

    fn read_audit_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_audit_path(name, "00000001.jsonl")).unwrap_or_default()
    }

    fn read_audit_progress(&self, name: &str) -> i64 {
        fs::read_to_string(self.get_audit_path(name, "compared_until")).map_or(0, |text| text.parse().unwrap())
    }

    /// Gives each of `names` a log of `count` commands, one a second, which ends an hour ago.
    fn write_audit_logs(&self, names: &[&str], count: i64) {
        let start = read_system_clock().now - HOUR - count * SECOND;
        let format_record = |index| {
            let record = json!({
                "time": start + index * SECOND, "id": index + 1, "key": "alice", "action": "x".repeat(200),
                "loops": [{ "start": 0, "end": 1 }], "result": "in_effect", "period": index
            });
            format!("{record}\n")
        };
        let text = String::from_iter((0..count).map(format_record));
        for name in names {
            fs::create_dir_all(self.get_audit_path(name, "")).unwrap();
            fs::write(self.get_audit_path(name, "00000001.jsonl"), &text).unwrap();
        }
    }

    fn read_peak_memory_mib(&self, name: &str) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.processes[name].id())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
    }
}

#[test]
fn a_command_that_reaches_two_replicas_is_in_the_logs_of_the_others() {
    let mut site = Site::new(1);
    site.start_nodes();
    // Without the peers' logs, only the agreed input can give replica2 and replica3 the command.
    for name in ["replica0", "replica1"] {
        wait_until("the log", || site.get_audit_path(name, "configuration.json").exists());
        fs::rename(site.get_audit_path(name, ""), site.get_path(name)).unwrap();
        fs::write(site.get_path(&format!("data/{name}/audit")), "").unwrap();
    }
    site.start_proxies(|request| match request.is_submission() && request.replica >= 2 {
        true => Err(std::io::ErrorKind::ConnectionRefused.into()),
        false => request.forward_to_replica(),
    });
    // Whether the client can confirm it does not matter.
    site.create_command("trip --all --config proxied.toml").output().unwrap();
    let has_trip = |name: &str| {
        let is_effective_trip =
            |line: &str| line.contains(r#""key":"operator","action":"trip""#) && line.contains("in_effect");
        site.read_audit_file(name).lines().any(is_effective_trip)
    };
    wait_until("the records", || has_trip("replica2") || has_trip("replica3"));
}

#[test]
fn a_damaged_file_is_repaired_although_its_time_was_compared() {
    let mut site = Site::new(1);
    site.write_audit_logs(&NODE_NAMES[2..], 1);
    site.start_nodes();
    wait_until("the comparison", || site.read_audit_progress("replica0") > 0);
    site.stop_node("replica0", Signal::TERM);
    let size = site.read_audit_file("replica0").len();
    fs::write(site.get_audit_path("replica0", "00000001.jsonl"), vec![0; size]).unwrap();
    site.start_node("replica0");
    wait_until("the copy", || site.read_audit_file("replica0").contains("alice"));
}

#[test]
fn a_saved_command_whose_records_a_power_loss_has_destroyed_gets_an_entry() {
    let mut site = Site::new(2);
    site.start_nodes();
    wait_until("the file for the first record", || site.get_audit_path("replica0", "00000001.jsonl").exists());
    site.run_command("trip --loop 0", 0);
    site.run_command("dispatch --loop 1 active_power_kw=700 reactive_power_kvar=0 mode=run", 0);
    NODE_NAMES[2..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    for name in &NODE_NAMES[2..] {
        fs::remove_dir_all(site.get_audit_path(name, "")).unwrap();
        site.start_node(name);
    }
    let expected = json!([
        ["(unknown)", "unrecorded command, after which the loop is tripped", [0], "in_effect"],
        [
            "operator",
            "unrecorded command: dispatch active_power_kw=700 reactive_power_kvar=0 mode=run",
            [1],
            "in_effect"
        ]
    ]);
    wait_until("the entries", || {
        let log: Value = serde_json::from_slice(&site.create_command("audit --json").output().unwrap().stdout).unwrap();
        let verified_entries =
            log["entries"].as_array().unwrap().iter().filter(|entry| entry["only_reporter"].is_null());
        let summarize_entry = |entry: &Value| json!(["key", "action", "loops", "result"].map(|name| &entry[name]));
        Value::from_iter(verified_entries.map(summarize_entry)) == expected
    });
}

#[test]
fn a_log_of_many_windows_is_copied_and_printed_once_while_a_replica_is_down() {
    const COMMAND_COUNT: usize = 25_000;
    let mut site = Site::new(1);
    site.write_audit_logs(&["replica1", "replica2"], COMMAND_COUNT as i64);
    NODE_NAMES[..5].iter().for_each(|name| site.start_node(name));
    let count_copies = || {
        let paths =
            site.get_audit_path("replica0", "").read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
        paths.map(|path| fs::read_to_string(path).unwrap_or_default().matches("alice").count()).sum::<usize>()
    };
    wait_until("the copies", || count_copies() >= COMMAND_COUNT);
    assert_eq!(count_copies(), COMMAND_COUNT);
    let mut log = Value::Null;
    wait_until("a complete log", || {
        log = serde_json::from_slice(&site.create_command("audit --json").output().unwrap().stdout).unwrap();
        log["is_complete"] == true
    });
    let entries = log["entries"].as_array().unwrap();
    assert!(entries.iter().map(|entry| entry["period"].as_u64().unwrap()).eq(0..COMMAND_COUNT as u64));
    assert!(entries.iter().all(|entry| entry["only_reporter"].is_null()));
}

#[test]
fn an_oversized_log_costs_its_peers_little_memory_and_hides_no_entry() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("trip --all", 0);
    let initial_size_mib = site.read_peak_memory_mib("replica0");
    let first_request_count = Arc::new(AtomicUsize::new(0));
    let counter = first_request_count.clone();
    site.start_liar(move |name, arguments| {
        let Some(number) = arguments["position"][0].as_u64().filter(|_| name == "read_audit_log") else {
            return json!({ "Err": "no" });
        };
        counter.fetch_add((number == 0).into(), SeqCst);
        let record = json!({
            "time": arguments["times"]["start"], "id": number, "key": "", "action": "x".repeat(3 << 20), "loops": [],
            "result": "applied"
        });
        json!({ "Ok": [[record], (number < 50).then_some([number + 1, 0])] })
    });
    // A replica compares its log soon after its start.
    site.stop_node("replica0", Signal::TERM);
    site.start_node("replica0");
    let former_count = first_request_count.load(SeqCst);
    wait_until("two comparisons", || first_request_count.load(SeqCst) >= former_count + 2);
    site.wait_for_answers(&["replica0"]);
    let output = site.run_command("audit", 0);
    assert!(output.contains("1 entries") && output.contains("replica3: "), "{output}");
    // The replicas have read the liar's log for as long as that command.
    for name in &NODE_NAMES[2..5] {
        let peak_size_mib = site.read_peak_memory_mib(name);
        assert!(peak_size_mib < initial_size_mib + 64, "{name}: from {initial_size_mib} to {peak_size_mib} MiB");
    }
}

#[test]
fn a_restore_has_an_entry() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("backup saved", 0);
    site.run_command("restore saved", 0);
    wait_until("the entry", || {
        String::from_utf8_lossy(&site.create_command("audit").output().unwrap().stdout).contains("restored a backup")
    });
}

#[test]
fn a_time_of_day_in_to_follows_the_one_in_from() {
    let mut site = Site::new(1);
    site.write_audit_logs(&NODE_NAMES[2..], 1);
    site.start_nodes();
    let zone = format!("--time-zone={:+03}:00", 12 - read_system_clock().now / HOUR % 24);
    assert!(site.run_command(&format!("audit --from 08:00 --to 18:00 {zone}"), 0).contains("1 entries"));
    assert!(site.run_command("audit --from 2027-01-08 --to 2027-01-06", 2).contains("--to is before --from"));
}
