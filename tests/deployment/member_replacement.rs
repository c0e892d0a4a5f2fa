//! `apply` moves a shard to other replicas while its loops run.

use crate::{Site, wait_until};
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use toml::{Table, Value};

impl Site {
    fn edit_replicas(&self, edit: impl FnOnce(&mut Vec<Value>)) {
        let mut root: Table = fs::read_to_string(self.get_path("quorumloop.toml")).unwrap().parse().unwrap();
        edit(root["replica"].as_array_mut().unwrap());
        fs::write(self.get_path("quorumloop.toml"), root.to_string()).unwrap();
    }

    pub fn add_replica(&self, name: &str, host: u8) {
        let output = self.run_command(&format!("create-key {name}"), 0);
        let key_line = output.lines().find(|line| line.starts_with("public_key")).unwrap();
        let address = format!("{}.{host}:7400", self.subnet);
        let text = format!("name = '{name}'\naddress = '{address}'\npolling = 'sleep'\nworker_count = 2\n{key_line}");
        self.edit_replicas(|replicas| replicas.push(text.parse::<Table>().unwrap().into()));
    }

    pub fn remove_replica(&self, name: &str) {
        self.edit_replicas(|replicas| replicas.retain(|replica| replica["name"].as_str() != Some(name)));
    }

    /// Runs `apply` for the first time after `name` was added, and installs its host.
    pub fn install_replica(&mut self, name: &'static str, options: &str) {
        let output = self.run_command(format!("apply {options}").trim_end(), 1);
        assert!(output.contains(&format!("waits for {name}, which does not answer. Install its host")), "{output}");
        fs::copy(self.get_path("quorumloop.toml"), self.get_path(crate::changes::HOST_FILE)).unwrap();
        self.start_hosts(&[name]);
    }

    fn list_members(&self) -> Vec<String> {
        let configuration = self.read_configuration();
        Vec::from_iter(
            configuration.cluster.shards[0].replicas.iter().map(|&id| configuration.get_node(id).name.clone()),
        )
    }
}

#[test]
fn a_running_and_a_lost_replica_are_replaced_without_a_restart() {
    let mut site = Site::install_hosts(2);
    site.command_loop("site0/0", 700, 1);
    site.run_command("trip --loop site0/1", 0);
    let export_command = format!("telemetry --loop site0/0 {}", site.wait_for_range());
    let [samples, audit_log] = [&export_command, "audit"].map(|command| site.run_to_end(command, 0).0);
    assert!(
        samples.lines().count() > 2 && audit_log.contains(" operator ") && audit_log.contains("=700"),
        "{samples}{audit_log}"
    );

    fs::copy(site.get_path("quorumloop.toml"), site.get_path("first.toml")).unwrap();
    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    let output = site.run_command("apply --dry-run", 0);
    assert!(
        output.contains("replace replica0 with replica4 in shard 0") && output.contains("has 3 replicas"),
        "{output}"
    );
    assert!(site.run_command("apply --lost replica0", 2).contains("replica0 answers, so it is not lost"));
    site.install_replica("replica4", "");
    let output = site.run_command("apply", 0);
    assert!(output.contains("replica4 votes in shard 0") && output.contains("These nodes stop: replica0."), "{output}");
    assert!(site.processes.remove("replica0").unwrap().wait().unwrap().success());
    site.wait_for_recovery();

    let output = site.run_command(&format!("status --config {}", crate::changes::HOST_FILE), 1);
    assert!(output.contains("so this file of generation 1 is outdated"), "{output}");

    // Its successor has its address.
    site.stop_node("replica1", Signal::KILL);
    site.add_replica("replica5", 2);
    site.remove_replica("replica1");
    site.install_replica("replica5", "--lost replica1");
    site.run_command("apply --lost replica1", 0);
    assert!(site.run_command("apply --lost replica1", 0).contains("The file has not changed"));
    site.wait_for_recovery();
    assert_eq!(site.list_members(), ["replica4", "replica5", "replica2", "replica3"]);
    assert!(site.processes.keys().all(|name| site.count_starts(name) == 1));
    site.command_loop("site0/0", 800, 1);

    // The file of generation 0 has 2 of the present members.
    let text = site.run_command("trip --loop site0/1 --config first.toml", 0);
    assert!(text.contains("took effect on loop 1 ") && text.contains("first.toml differs"), "{text}");
    let status: serde_json::Value =
        serde_json::from_str(&site.run_to_end("status --json --config first.toml", 1).0).unwrap();
    for name in ["replica0", "replica1"] {
        let node = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap();
        assert!(node["state"] == "unreachable" && node["voting_loop_count"] == 0, "{status}");
    }

    // Only the new members have anything.
    for name in ["replica2", "replica3"] {
        site.stop_node(name, Signal::KILL);
        fs::rename(site.get_path(&format!("data/{name}")), site.get_path(name)).unwrap();
    }
    site.start_hosts(&["replica2", "replica3"]);
    // The hosts' file has too few of the present members for them to take the generation from those.
    site.run_command("apply", 0);
    let status = site.wait_for_recovery();
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([800.0, 1.0])]);
    assert!(status["tripped_loops"].as_array().unwrap().contains(&1.into()), "{status}");
    assert_eq!(site.run_to_end(&export_command, 0).0, samples);
    let new_audit_log = site.run_to_end("audit", 0).0;
    let split_words = |text: &str| {
        Vec::from_iter(
            text.lines()
                .filter(|line| line.contains(" operator "))
                .map(|line| Vec::from_iter(line.split_whitespace()).join(" ")),
        )
    };
    assert!(
        split_words(&audit_log).iter().all(|line| split_words(&new_audit_log).contains(line)),
        "{audit_log}{new_audit_log}"
    );
}

#[test]
fn an_incoming_member_gets_the_program_of_a_removed_loop() {
    let mut site = Site::install_hosts(2);
    site.run_command("set --loop site0/1 droop_percent=3", 0);
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.run_command("apply --allow-removal", 0);
    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    site.install_replica("replica4", "");
    let output = site.run_command("apply", 0);
    assert!(output.contains("replica4 votes in shard 0"), "{output}");
    // Without it on any member, the loop gets no new checkpoint, for which the next replacement would wait.
    let list_artifacts = |name: &str| {
        let entries = site.get_path(&format!("data/{name}/artifacts")).read_dir().unwrap();
        BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name()))
    };
    // The configuration has the other loop's program, so the only artifact is that of `set`.
    wait_until("replica4 has the artifact of replica1", || {
        let artifacts = list_artifacts("replica4");
        artifacts.len() == 1 && artifacts == list_artifacts("replica1")
    });
}

/// Returns when the obstacles to the replacement of replica0 have just ended. The loop may have stalled, because replica0 was
/// killed while replica1 was rejoining.
fn obstruct_replacement() -> Site {
    let mut site = Site::install_hosts(1);
    site.command_loop("site0/0", 700, 1);
    site.add_replica("replica4", 7);
    assert!(site.run_command("apply", 0).contains("replica4 is new"));
    site.start_node("replica4");
    site.wait_for_recovery();
    let former_text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();

    site.stop_node("replica1", Signal::KILL);
    site.remove_replica("replica0");
    let output = site.run_command("apply", 1);
    assert!(output.contains("waits for replica1") && output.contains("so the loops would stall"), "{output}");
    site.start_hosts(&["replica1"]);
    site.stop_node("replica0", Signal::KILL);
    let output = site.run_command("apply", 1);
    assert!(output.contains("waits for replica0, which does not answer. If its host is gone"), "{output}");
    assert_eq!(site.list_members(), ["replica0", "replica1", "replica2", "replica3"]);

    let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    fs::write(site.get_path("quorumloop.toml"), former_text).unwrap();
    site.remove_replica("replica3");
    assert!(site.run_command("apply", 2).contains("from another `apply`"));
    fs::write(site.get_path("quorumloop.toml"), text).unwrap();
    site.start_hosts(&["replica0"]);
    site
}

/// A device node that is down learns the new member when it starts.
fn replace_member_without_actuator(site: &mut Site) {
    site.stop_node("actuator0", Signal::KILL);
    assert!(site.run_command("apply", 1).contains("actuator0 lacks it"));
    assert_eq!(site.list_members(), ["replica4", "replica1", "replica2", "replica3"]);
    site.start_hosts(&["actuator0"]);
    site.run_command("apply", 0);
}

#[test]
fn a_replacement_waits_for_each_former_member_and_a_conflicting_one_is_refused() {
    let mut site = obstruct_replacement();
    site.wait_for_recovery();
    replace_member_without_actuator(&mut site);
    site.wait_for_recovery();
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
}

/// If the stall ends in a new epoch, no actuator node can rule out a trip, and the inverter must then wait.
#[test]
fn a_replacement_that_follows_a_stall_without_the_actuator_keeps_the_command() {
    let mut site = obstruct_replacement();
    replace_member_without_actuator(&mut site);
    wait_until("all nodes run, and control the loop", || {
        let output = site.create_command("status --json").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let is_ready = |node: &serde_json::Value| {
            matches!(node["state"].as_str(), Some("running" | "voting")) && node["warnings"] == serde_json::json!([])
        };
        let is_lost_state_trip = |alarm: &serde_json::Value| alarm["cause"] == crate::trips::LOST_STATE_TRIP;
        status["nodes"].as_array().unwrap().iter().all(is_ready)
            && status["sites"][0]["controlled_loop_count"] == 1
            && status["sites"][0]["alarms"].as_array().unwrap().iter().all(is_lost_state_trip)
    });
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
}

#[test]
fn an_incoming_member_has_the_programs_and_schedules_when_apply_ends() {
    let mut site = Site::install_hosts(2);
    site.run_command("set --loop site0/0 rated_power_kw=3000", 0);
    let schedule = "time,active_power_kw,reactive_power_kvar,mode\n2020-01-01T00:00Z,600,0,1\n";
    fs::write(site.get_path("plan.csv"), schedule).unwrap();
    site.run_command("schedule load plan.csv --loop site0/1", 0);
    let read_artifacts = |site: &Site, name: &str| {
        let entries = site.get_path(&format!("data/{name}/artifacts")).read_dir().unwrap();
        BTreeSet::from_iter(entries.map(|entry| fs::read(entry.unwrap().path()).unwrap()))
    };
    let expected = read_artifacts(&site, "replica1");
    assert_eq!(expected.len(), 2);

    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    site.install_replica("replica4", "");
    site.run_command("apply", 0);
    assert_eq!(read_artifacts(&site, "replica4"), expected);

    // Each quorum now includes replica4.
    site.run_command("status --safe-to-stop replica1 --wait-s 60", 0);
    site.stop_node("replica1", Signal::KILL);
    site.command_loop("site0/0", 700, 1);
    site.wait_for_loop_power("site0/0", 700.0);
    site.wait_for_loop_power("site0/1", 600.0);
}

#[test]
fn a_repeated_apply_takes_no_second_member_from_an_unreachable_device_node() {
    let mut site = Site::install_hosts(1);
    for (name, host) in [("replica4", 7), ("replica5", 8)] {
        site.add_replica(name, host);
    }
    site.run_command("apply", 0);
    ["replica4", "replica5"].into_iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    site.stop_node("actuator0", Signal::KILL);
    ["replica0", "replica1"].into_iter().for_each(|name| site.remove_replica(name));
    for _ in 0..2 {
        let output = site.run_command("apply", 1);
        assert!(output.contains("waits for actuator0, which must run this file"), "{output}");
        assert_eq!(site.list_members(), ["replica4", "replica1", "replica2", "replica3"]);
    }
    site.run_command("apply --devices-updated", 1);
    assert_eq!(site.list_members(), ["replica4", "replica5", "replica2", "replica3"]);
}

#[test]
fn of_two_leaving_members_the_faulty_one_is_first() {
    let mut site = Site::install_hosts(1);
    site.add_replica("replica4", 7);
    site.add_replica("replica5", 8);
    site.run_command("apply", 0);
    site.start_node("replica4");
    site.wait_for_log("replica4", "is running");
    site.stop_node("replica3", Signal::KILL);
    wait_until("the peers miss replica3", || {
        site.fetch_node_status("replica3")["warnings"].to_string().contains("its peers do not hear it")
    });
    ["replica0", "replica3"].into_iter().for_each(|name| site.remove_replica(name));
    let output = site.run_command("apply --dry-run", 0);
    assert!(output.contains("pass --lost replica3") && !output.contains("would stall"), "{output}");
}

#[test]
fn new_hosts_that_start_before_the_first_apply_do_not_pass_for_the_deployment() {
    let mut site = Site::install_hosts(1);
    site.command_loop("site0/0", 700, 1);
    let new_names = ["replica4", "replica5", "replica6", "replica7"];
    for (index, name) in (0..).zip(new_names) {
        site.add_replica(name, 7 + index);
        site.remove_replica(&format!("replica{index}"));
    }
    new_names.into_iter().for_each(|name| site.start_node(name));
    new_names.into_iter().for_each(|name| site.wait_for_log(name, "is running"));
    let output = site.run_command("apply", 2);
    assert!(output.contains("works with replica0") && output.contains("--from"), "{output}");
}

#[test]
fn the_table_of_a_replaced_member_stays_until_an_unreachable_device_node_has_followed() {
    let mut site = Site::install_hosts(1);
    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    site.install_replica("replica4", "");
    site.stop_node("actuator0", Signal::KILL);
    for _ in 0..2 {
        site.run_command("apply", 1);
        assert_eq!(site.list_members(), ["replica4", "replica1", "replica2", "replica3"]);
        assert!(site.read_configuration().get_node_by_name("replica0").is_ok());
    }
    site.run_command("apply --devices-updated", 1);
    assert!(site.read_configuration().get_node_by_name("replica0").is_err());
}

#[test]
fn no_replacement_starts_beside_a_member_that_cannot_save() {
    let mut site = Site::install_hosts(1);
    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    site.install_replica("replica4", "");
    let path = site.get_path("data/replica1/checkpoints.new");
    wait_until("no write is in progress", || fs::create_dir(&path).is_ok());
    site.wait_for_log("replica1", "cannot save checkpoints");
    let output = site.run_command("apply", 1);
    assert!(output.contains("waits for replica1"), "{output}");
    assert_eq!(site.list_members(), ["replica0", "replica1", "replica2", "replica3"]);
}

#[test]
fn a_removed_loop_whose_step_crashes_blocks_no_replacement() {
    let site = Site::new(2);
    let crash = "    if (input->command && input->command[0] == 777 && ++*power_max > 60) __builtin_trap();\n    if (input->command) return;\n";
    site.compile_library(
        "crashing",
        &crate::backups::CONTROLLER.replace("    setpoints[1] = *", &format!("{crash}    setpoints[1] = *")),
    );
    site.edit_configuration("\"inverter\"", "'maximum'\ncontroller_library = 'libcrashing.so'");
    let mut site = site.start_installed_hosts();
    site.run_command("dispatch --loop site0/1 power=777", 0);
    wait_until("the step crashes", || {
        site.scrape_metrics(6).lines().any(|it| it.contains("site0/1") && it.ends_with(" -1"))
    });
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.run_command("apply --allow-removal", 0);
    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    site.install_replica("replica4", "");
    site.run_command("apply", 0);
}

#[test]
fn a_replica_with_an_empty_disk_rejoins_while_one_peer_of_its_hosts_file_is_left() {
    let mut site = Site::install_hosts(1);
    let initial_text = site.read_file(crate::changes::HOST_FILE);
    for (name, host, former_name) in [("replica4", 7, "replica0"), ("replica5", 8, "replica1")] {
        site.add_replica(name, host);
        site.remove_replica(former_name);
        site.install_replica(name, "");
        site.run_command("apply", 0);
    }
    site.stop_node("replica3", Signal::KILL);
    fs::remove_dir_all(site.get_path("data/replica3")).unwrap();
    fs::write(site.get_path(crate::changes::HOST_FILE), initial_text).unwrap();
    site.start_hosts(&["replica3"]);
    wait_until("replica3 is voting", || site.fetch_node_status("replica3")["state"] == "voting");
}

#[test]
fn a_busy_replica_is_not_taken_for_lost() {
    let site = Site::install_hosts(1);
    // replica0 closes the first connection of each request.
    let is_repetition = AtomicBool::new(false);
    site.start_proxies(move |request| match request.replica == 0 && !is_repetition.fetch_xor(true, Relaxed) {
        true => Err(std::io::ErrorKind::ConnectionReset.into()),
        false => request.forward_to_replica(),
    });
    fs::rename(site.get_path("proxied.toml"), site.get_path("quorumloop.toml")).unwrap();
    site.edit_configuration("name = \"replica0\"", "name = \"replica0\"\nstate = 'leaving'");
    site.add_replica("replica4", 7);
    assert!(site.run_command("apply --lost replica0", 2).contains("replica0 answers, so it is not lost"));
}
