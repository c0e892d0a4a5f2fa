//! Named operator keys and the audit log, on real processes.

use super::dispatch_proxy::ProxiedRequest;
use super::{NODE_NAMES, Site, wait_until};
use quorumloop_client::times::format_timestamp;
use quorumloop_node::read_system_clock;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;

const RUN: &str = "active_power_kw=100 reactive_power_kvar=0 mode=run";
const PLAN: &str = "time,active_power_kw,reactive_power_kvar,mode\n2020-01-01T00:00Z,1,0,run\n";
const HOUR: i64 = 3_600_000_000_000;

impl Site {
    /// Returns the key, the first word of the action, the loops and the result of each entry.
    fn list_audit_entries(&self) -> Vec<String> {
        let log: Value = self.read_json_output("audit --json");
        let format_entry = |entry: &Value| {
            let [key, action, result] = ["key", "action", "result"].map(|name| entry[name].as_str().unwrap_or("-"));
            let reporter = entry["only_reporter"].as_str().map_or(String::new(), |name| format!(" by {name}"));
            format!("{key} {} {} {result}{reporter}", action.split(' ').next().unwrap(), entry["loops"])
        };
        log["entries"].as_array().unwrap().iter().map(format_entry).collect()
    }

    /// A revocation takes effect after `apply` has returned.
    #[track_caller]
    fn wait_for_audit_entries(&self, expected: &[&str]) {
        wait_until(&format!("the entries {expected:?}"), || print_entries(self.list_audit_entries()) == expected);
    }

    fn reload_keys(&self) {
        self.reload_nodes();
        NODE_NAMES[2..].iter().for_each(|name| self.wait_for_log(name, "the named keys have changed"));
    }

    fn format_distant_dispatch(&self, key: &str) -> String {
        format!(
            "dispatch --loop 0 {RUN} --key-file keys/{key}.key --at {}",
            format_timestamp(read_system_clock().now + HOUR)
        )
    }
}

/// The output of a failed test then shows what the log had.
fn print_entries(entries: Vec<String>) -> Vec<String> {
    println!("{entries:?}");
    entries
}

#[test]
fn a_named_key_is_limited_to_its_sites_and_actions_and_each_command_is_in_the_log() {
    let mut site = Site::with_site_count(2, 2);
    site.run_command("key add alice --site site1 --actions dispatch,schedule", 0);
    site.run_command("key add bob --actions trip", 0);
    assert!(site.run_command("key add bob --actions reset", 2).contains("has this name"));
    assert!(site.run_command("key add carol --site north --actions trip", 2).contains("no site of this file"));
    assert!(site.run_command("key list", 0).contains("alice     site1  dispatch,schedule"));
    ["actuator1", "sensor1"].into_iter().for_each(|name| site.start_node(name));
    site.start_nodes();

    let output = site.run_command(&format!("dispatch --all {RUN} --key-file keys/alice.key"), 1);
    assert!(
        output.contains("took effect on loops 2 to 3") && output.contains("may not command the site site0"),
        "{output}"
    );
    for arguments in ["trip", "set-time", &format!("dispatch {}", RUN.replace("run", "trip"))] {
        let output = site.run_command(&format!("{arguments} --loop 2 --key-file keys/alice.key"), 1);
        assert!(output.contains("the key alice may not"), "{output}");
    }
    fs::write(site.get_path("plan.csv"), PLAN).unwrap();
    assert!(
        site.run_command("schedule load plan.csv --loop 2 --key-file keys/bob.key", 1).contains("may not schedule")
    );
    site.run_command("schedule load plan.csv --loop 2 --key-file keys/alice.key", 0);
    site.run_command("trip --loop 0 --key-file keys/bob.key", 0);
    site.run_command("reset --loop 0 --key-file keys/bob.key", 1);
    site.run_command("reset --loop 0", 0);
    let expected = [
        "alice dispatch [0,1] refused",
        "alice dispatch [2,3] in_effect",
        "alice trip [2] refused",
        "alice set-time [2] refused",
        "alice dispatch [2] refused",
        "alice schedule [2] in_effect",
        "bob trip [0] in_effect",
        "bob reset [0] refused",
        "operator reset [0] in_effect",
    ];
    site.wait_for_audit_entries(&expected);
    let output = site.run_command("audit --key alice", 0);
    assert!(
        output.contains(&format!("dispatch {RUN} ")) && output.ends_with("Z.\n") && !output.contains("bob"),
        "{output}"
    );

    // One replica loses its log and another has a forged one. All lose power.
    NODE_NAMES[2..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    fs::remove_dir_all(site.get_path("data/replica0/audit")).unwrap();
    let path = site.get_path("data/replica1/audit/00000001.jsonl");
    let lines = fs::read_to_string(&path).unwrap();
    let forged = lines
        .lines()
        .filter(|line| line.contains(r#""key":"operator""#))
        .map(|line| line.replace("operator", "bob") + "\n");
    fs::write(&path, String::from_iter(forged)).unwrap();
    NODE_NAMES[2..].iter().for_each(|name| site.start_node(name));
    wait_until("the replicas", || {
        site.create_command("audit").output().is_ok_and(|it| it.status.success() && it.stderr.is_empty())
    });
    let (marked, verified): (Vec<_>, Vec<_>) =
        site.list_audit_entries().into_iter().partition(|entry| entry.contains(" by "));
    assert!(verified == expected && marked == ["bob reset [0] in_effect by replica1"], "{verified:?}, {marked:?}");
    NODE_NAMES[4..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    assert!(site.run_command("audit", 1).contains("entries may be missing"));
}

#[test]
fn a_revocation_on_running_nodes_removes_only_that_keys_pending_commands_and_schedules() {
    let mut site = Site::new(2);
    site.start_nodes();
    ["alice", "bob"]
        .iter()
        .for_each(|name| _ = site.run_command(&format!("key add {name} --actions dispatch,schedule"), 0));
    assert!(site.run_command(&site.format_distant_dispatch("alice"), 1).contains("revoked or unknown"));
    site.reload_keys();
    fs::write(site.get_path("plan.csv"), PLAN).unwrap();
    for (name, loop_id) in [("alice", 0), ("bob", 1)] {
        site.run_command(&site.format_distant_dispatch(name), 0);
        site.run_command(&format!("schedule load plan.csv --loop {loop_id} --key-file keys/{name}.key"), 0);
    }

    // The results of pending commands are recorded by processes that did not receive them.
    for name in &NODE_NAMES[2..] {
        site.stop_node(name, Signal::TERM);
        site.start_node(name);
        site.wait_for_recovery();
    }
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    site.run_command("key revoke alice", 0);
    site.run_command("apply", 0);
    site.wait_for_audit_entries(&[
        "- change [] applied",
        "alice dispatch [0] cancelled",
        "alice schedule [0] in_effect",
        "bob dispatch [0] pending",
        "bob schedule [1] in_effect",
        "operator change [] applied",
    ]);
    assert!(site.run_command("audit", 0).contains("change the configuration: generation: 1; removed key alice"));
    let status: Value = site.read_json_output("schedule show --json");
    assert_eq!([0, 1].map(|index| status["loops"][index]["state"].clone()), [json!("none"), json!("in_force")]);
    let dispatch = site.format_distant_dispatch("alice");
    assert!(site.run_command(&dispatch, 2).contains("is not the key of operator"));
    assert!(site.run_command(&format!("{dispatch} --config former.toml"), 1).contains("revoked or unknown"));

    // A loop that is added while the nodes run takes the keys, and a schedule that its replicas already have.
    site.edit_configuration("loop_count = 2", "loop_count = 3");
    site.run_command("apply", 0);
    site.wait_for_recovery();
    site.run_command("schedule load plan.csv --loop 2 --key-file keys/bob.key", 0);
    assert!(site.run_command("audit", 0).contains("site site0: 3 loops (0, 1, 2)"));
}

#[test]
fn a_revocation_removes_only_that_keys_rows_where_one_keys_schedule_continues_anothers() {
    let mut site = Site::new(2);
    site.run_command("key add alice --actions dispatch,schedule", 0);
    site.start_nodes();
    for year in ["2020", "2100", "2101"] {
        fs::write(site.get_path(&format!("{year}.csv")), PLAN.replace("2020", year)).unwrap();
    }
    for (year, loop_id, key) in [(2020, 0, "alice"), (2100, 0, "operator"), (2020, 1, "operator"), (2100, 1, "alice")] {
        site.run_command(&format!("schedule load {year}.csv --loop {loop_id} --key-file keys/{key}.key"), 0);
    }
    // A key may add to its own rows, but the state has no room for a third schedule.
    let output = site.run_command("schedule load 2101.csv --all", 1);
    assert!(output.contains("took effect on loop 0") && output.contains("the schedules of 2 keys"), "{output}");
    let read_states = || {
        let status: Value = site.read_json_output("schedule show --json");
        [0, 1].map(|index| json!([status["loops"][index]["previous"]["state"], status["loops"][index]["state"]]))
    };
    assert_eq!(read_states(), [0, 1].map(|_| json!(["in_force", "not_started"])));
    site.run_command("key revoke alice", 0);
    site.run_command("apply", 0);
    wait_until("the revocation", || read_states() == [json!([null, "not_started"]), json!([null, "in_force"])]);
}

#[test]
fn a_loop_that_the_senders_file_names_otherwise_keeps_no_trip_from_the_others() {
    let mut site = Site::new(3);
    site.edit_configuration("loop_count = 3", "loops = ['a', 'b', 'c']");
    site.start_nodes();
    site.edit_configuration("'b'", "'former'");
    assert!(site.run_command("trip --loop site0/former", 2).contains("there is no loop"));
    let output = site.run_command("trip --all", 0);
    assert!(output.contains("took effect on loops 0 to 2"), "{output}");
}

#[test]
fn a_replayed_request_changes_nothing_in_the_log() {
    let mut site = Site::new(1);
    site.run_command("key add bob --actions trip", 0);
    site.start_nodes();
    let (sender, submissions) = std::sync::mpsc::channel();
    site.start_proxies(move |request| {
        if request.is_submission() {
            _ = sender.send(request.clone());
        }
        request.forward_to_replica()
    });
    site.run_command("reset --all --config proxied.toml", 0);
    site.run_command("reset --all --config proxied.toml --key-file keys/bob.key", 1);
    let requests = Vec::from_iter(submissions.try_iter());
    let replay_requests = || requests.iter().for_each(|request| _ = request.fetch_answers());
    (0..3).for_each(|_| replay_requests());
    // These evict the first command's receipt, and outlast its periods.
    (0..9).for_each(|_| _ = site.run_command("dispatch --all --cancel-pending", 0));
    replay_requests();
    site.run_command("trip --all", 0);
    let expected = ["operator reset [0] in_effect", "bob reset [0] refused"].into_iter();
    let expected = expected.chain(["operator cancel-pending [0] in_effect"; 9]).chain(["operator trip [0] in_effect"]);
    site.wait_for_audit_entries(&Vec::from_iter(expected));
    let log = fs::read_to_string(site.get_path("data/replica0/audit/00000001.jsonl")).unwrap();
    let first_line_count = log.lines().position(|line| line.contains("cancel-pending")).unwrap();
    assert!(
        log.lines()
            .skip(first_line_count)
            .all(|line| !line.contains(r#""result":"received""#) || !line.contains("reset")),
        "{log}"
    );
    assert!(
        log.matches(r#""key":"bob""#).count() < requests.iter().filter(|request| request.replica == 0).count(),
        "{log}"
    );
}

#[test]
fn an_upload_is_valid_only_for_its_replica_and_its_bytes() {
    let mut site = Site::new(1);
    site.start_nodes();
    let (sender, uploads) = std::sync::mpsc::channel();
    site.start_proxies(move |request| {
        if request.replica == 0 && String::from_utf8_lossy(&request.bytes).contains("upload_artifact") {
            _ = sender.send(request.clone());
        }
        request.forward_to_replica()
    });
    fs::write(site.get_path("plan.csv"), PLAN).unwrap();
    site.run_command("schedule load plan.csv --all --config proxied.toml", 0);
    let upload = uploads.recv().unwrap();
    assert_eq!(upload.fetch_answers(), true);
    let bytes = String::from_utf8_lossy(&upload.bytes).replace("0000803f", "00000040").into_bytes();
    for request in [ProxiedRequest { replica: 1, ..upload.clone() }, ProxiedRequest { bytes, ..upload }] {
        let response = request.forward_to_replica().unwrap();
        assert!(String::from_utf8_lossy(&response).contains("the signature does not verify"));
    }
}

#[test]
fn the_log_outlasts_an_empty_disk_on_every_replica_in_turn() {
    let mut site = Site::new(2);
    site.start_nodes();
    site.run_command("trip --loop 1", 0);
    site.run_command(&site.format_distant_dispatch("operator"), 0);
    for name in &NODE_NAMES[2..] {
        site.stop_node(name, Signal::KILL);
        fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
        site.start_node(name);
        site.wait_for_recovery();
        let path = site.get_path(&format!("data/{name}/audit/00000001.jsonl"));
        wait_until("the copy", || fs::read_to_string(&path).is_ok_and(|log| log.contains("pending")));
    }
    site.run_command("dispatch --loop 0 --cancel-pending", 0);
    let expected =
        ["operator trip [1] in_effect", "operator dispatch [0] cancelled", "operator cancel-pending [0] in_effect"];
    assert_eq!(site.list_audit_entries(), expected);
}
