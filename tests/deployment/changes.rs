//! `apply` on running nodes, whose hosts keep the configuration file of their installation.

use crate::{NODE_NAMES, Site, run_with_timeout, wait_until};
use quorumloop_configuration::stored::read_stored_text;
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;

pub const HOST_FILE: &str = "installed.toml";

impl Site {
    /// Returns running nodes. `quorumloop.toml` is only the operator's copy.
    pub fn install_hosts(loop_count: usize) -> Self {
        Self::new(loop_count).start_installed_hosts()
    }

    pub fn start_installed_hosts(mut self) -> Self {
        fs::copy(self.get_path("quorumloop.toml"), self.get_path(HOST_FILE)).unwrap();
        self.start_hosts(&NODE_NAMES);
        self.wait_for_recovery();
        self
    }

    pub fn start_hosts(&mut self, names: &[&'static str]) {
        for &name in names {
            let arguments = format!("{} {name} --config {HOST_FILE}", name.trim_end_matches(char::is_numeric));
            let log = fs::File::create(self.get_path(&format!("{name}.log"))).unwrap();
            self.processes.insert(name, self.create_command(&arguments).stderr(log).spawn().unwrap());
        }
        names.iter().for_each(|name| self.wait_for_log(name, "is running"));
    }

    /// Gives the hosts the operator's present file.
    pub fn copy_file_to_hosts(&self) {
        fs::copy(self.get_path("quorumloop.toml"), self.get_path("copied.toml")).unwrap();
        fs::rename(self.get_path("copied.toml"), self.get_path(HOST_FILE)).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn restart_hosts(&mut self) {
        self.stop_all_nodes(Signal::TERM);
        self.start_hosts(&NODE_NAMES);
    }

    pub fn command_loop(&self, loop_name: &str, power_kw: u32, mode: u32) {
        let values = format!("active_power_kw={power_kw} reactive_power_kvar=0 mode={mode}");
        self.run_command(&format!("dispatch --loop {loop_name} --delay-ms 1000 {values}"), 0);
    }

    /// Waits until the replicas agree on the command of each loop, and returns its power and its mode.
    pub fn fetch_loop_commands<const COUNT: usize>(&self, loop_names: [&str; COUNT]) -> [Option<[f64; 2]>; COUNT] {
        let mut groups = Vec::new();
        wait_until("the commands are known", || {
            groups = serde_json::from_value::<Vec<Value>>(self.fetch_commands()).unwrap();
            groups.iter().all(|group| group["state"] != "unknown")
        });
        loop_names.map(|name| {
            let loop_id = self.read_configuration().find_loop(name).unwrap().into();
            let group = groups.iter().find(|group| group["loops"].as_array().unwrap().contains(&loop_id)).unwrap();
            Some([group["values"][0][1].as_f64()?, group["values"][2][1].as_f64()?])
        })
    }

    /// Waits until the nodes have recovered and the replicas agree on each command, and returns the loops in an operator's trip.
    pub fn fetch_operator_trips(&self) -> Vec<u64> {
        let mut groups = Vec::new();
        wait_until("the commands are known", || {
            groups = serde_json::from_value::<Vec<Value>>(self.wait_for_recovery()["commands"].take()).unwrap();
            groups.iter().all(|group| group["state"] != "unknown")
        });
        let loops =
            groups.iter().filter(|group| group["is_tripped"] == true).flat_map(|it| it["loops"].as_array().unwrap());
        BTreeSet::from_iter(loops.map(|loop_id| loop_id.as_u64().unwrap())).into_iter().collect()
    }

    /// Returns the active power that the actuator node applies.
    pub fn scrape_power_kw(&self, loop_name: &str) -> Option<f64> {
        let (metrics, label) = (self.scrape_metrics(6), format!("loop=\"{loop_name}\""));
        let is_power = |line: &&str| line.starts_with("quorumloop_setpoint{") && line.contains("\"active_power\"");
        metrics.lines().filter(is_power).find(|line| line.contains(&label))?.rsplit(' ').next()?.parse().ok()
    }
}

#[test]
fn the_removal_of_the_first_loop_gives_its_command_to_no_other() {
    let mut site = Site::install_hosts(3);
    site.command_loop("site0/0", 1000, 1);
    site.command_loop("site0/1", 0, 0);
    site.command_loop("site0/2", 300, 1);
    site.edit_configuration("loop_count = 3", "loops = ['1', '2']");
    assert!(site.run_command("apply", 2).contains("the change removes site0/0"));
    assert!(site.run_command("apply --allow-removal", 0).contains("6 of 6 nodes have stored generation 1"));
    site.restart_hosts();
    assert_eq!(site.fetch_loop_commands(["site0/1", "site0/2"]), [Some([0.0, 0.0]), Some([300.0, 1.0])]);
    wait_until("the actuator node applies setpoints", || site.scrape_power_kw("site0/1").is_some());
    assert_eq!(["site0/0", "site0/1"].map(|name| site.scrape_power_kw(name)), [None, Some(0.0)]);
    site.stop_all_nodes(Signal::TERM);
    let report = site.run_command("check data", 0);
    assert!(report.contains("removed 1") && report.contains("violations 0") && !report.contains("Part 2"), "{report}");
    site.run_command("replay data --loop site0/2", 0);
}

#[test]
fn a_deployment_with_gaps_in_its_shard_ids_and_loop_ids_is_checked_and_replayed() {
    let mut site = Site::new(4);
    site.edit_configuration("loop_count = 4", "shard_size = 1\nloop_count = 4");
    site.start_nodes();
    site.edit_configuration("loop_count = 4", "loops = ['1', '3']");
    site.run_command("apply --allow-removal", 0);
    site.stop_all_nodes(Signal::TERM);
    NODE_NAMES.iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}/recording"))).unwrap());
    let configuration = site.read_configuration();
    let ids = configuration.cluster.get_shards_of(0).map(|shard| (shard.id, shard.loops.start));
    assert_eq!(Vec::from_iter(ids), [(1, 1), (3, 3)]);
    site.start_nodes();
    site.command_loop("site0/3", 300, 1);
    site.stop_all_nodes(Signal::TERM);
    site.run_command("merge data --output-directory merged", 0);
    for directory in ["data", "merged"] {
        let report = site.run_command(&format!("check {directory}"), 0);
        assert!(report.contains("violations 0") && !report.contains(" of 0 deadlines"), "{report}");
        for loop_name in ["1", "site0/3"] {
            let replay = site.run_command(&format!("replay {directory} --loop {loop_name}"), 0);
            assert!(replay.contains(" 0 differ"), "{replay}");
        }
        site.run_command(&format!("replay {directory} --loop 2"), 2);
        site.run_command(&format!("report {directory} --loop 3"), 0);
        site.run_command(&format!("export {directory}"), 0);
    }
}

#[test]
fn no_undo_of_a_change_replaces_a_later_trip() {
    let mut site = Site::install_hosts(2);
    site.command_loop("site0/0,site0/1", 1500, 1);
    let paths = NODE_NAMES[2..].iter().map(|name| site.get_path(&format!("data/{name}/checkpoints")));
    let former_files = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.run_command("apply --allow-removal", 0);
    site.restart_hosts();
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([1500.0, 1.0])]);
    site.command_loop("site0/0", 0, 3);

    fs::copy(site.get_path(HOST_FILE), site.get_path("quorumloop.toml")).unwrap();
    assert!(site.run_command("apply", 2).contains("has generation 1 from another `apply`"));
    site.run_command("apply --supersede", 0);
    site.restart_hosts();
    assert_eq!(site.fetch_loop_commands(["site0/0", "site0/1"]), [Some([0.0, 3.0]), None]);

    site.stop_all_nodes(Signal::TERM);
    for (name, (bytes, path)) in NODE_NAMES[2..].iter().zip(former_files) {
        fs::write(path, bytes).unwrap();
        let refusal = site.run_command(&format!("replica {name} --config {HOST_FILE}"), 2);
        assert!(refusal.contains("it is a copy from generation 0"), "{refusal}");
    }
}

#[test]
fn a_trip_between_apply_and_the_restart_outlasts_a_controller_that_keeps_nothing() {
    let mut site = Site::install_hosts(2);
    site.command_loop("site0/0,site0/1", 1500, 1);
    site.edit_configuration("controller = \"inverter\"", "controller = 'droop-50hz'");
    assert!(site.run_command("apply", 2).contains("the stored state cannot be converted"));
    site.run_command("apply --defer --keep nothing", 0);
    assert!(site.run_command("trip --loop site0/0", 0).contains("Using generation 0"));
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    assert_eq!(
        site.fetch_node_status("replica0")["warnings"][0],
        "it runs generation 0, expected 1: run `quorumloop apply`"
    );
    site.restart_hosts();
    assert_eq!(site.fetch_loop_commands(["site0/1"]), [None]);
    let refusal = site.run_command("dispatch --loop 0 active_power_kw=5 reactive_power_kvar=0 mode=1", 1);
    assert!(refusal.contains("trip"), "{refusal}");
    // The other loop has had a command, so it waits for its reconnection as after any restart of all nodes.
    site.wait_for_status(crate::trips::LOST_STATE_TRIP);
}

#[test]
fn a_second_apply_reaches_the_node_that_the_first_has_missed() {
    let mut site = Site::install_hosts(1);
    site.stop_node("sensor0", Signal::KILL);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    assert!(site.run_command("apply", 1).contains("sensor0 lacks it: it does not answer"));
    site.start_hosts(&["sensor0"]);
    let output = site.run_command("apply", 0);
    assert!(output.contains("has not changed since generation 1") && output.contains("6 of 6 nodes"), "{output}");
    site.restart_hosts();
    site.command_loop("site0/1", 100, 1);

    // The edit could have revoked a key.
    fs::write(site.get_path(HOST_FILE), fs::read_to_string(site.get_path(HOST_FILE)).unwrap() + "\n").unwrap();
    site.reload_nodes();
    site.wait_for_log("replica0", "has changed, but this node has a later generation");
}

#[test]
fn replicas_of_two_generations_run_the_shard_that_both_have() {
    let mut site = Site::install_hosts(1);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    site.run_command("apply --defer", 0);
    for name in ["replica0", "replica1"] {
        site.stop_node(name, Signal::TERM);
        site.start_hosts(&[name]);
    }
    site.wait_for_log("replica0", "has generation 1");
    site.run_command(&format!("trip --config {HOST_FILE} --loop site0/0"), 0);
}

#[test]
fn a_file_from_before_a_replacement_does_not_bring_back_the_revoked_key() {
    let mut site = Site::new(1);
    site.start_nodes();
    let former_text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    site.stop_node("replica3", Signal::KILL);
    site.run_command("replace replica3", 0);
    site.reload_nodes();
    NODE_NAMES[2..5].iter().for_each(|name| site.wait_for_log(name, "reloaded"));
    fs::write(site.get_path("former.toml"), former_text.replace("loop_count = 1", "loop_count = 2")).unwrap();
    let refusal = site.run_command("apply --config former.toml --supersede", 2);
    assert!(refusal.contains("the replicas have another public_key for replica3"), "{refusal}");
}

#[test]
fn of_two_concurrent_changes_exactly_one_reaches_the_nodes() {
    let site = Site::install_hosts(1);
    let text = fs::read_to_string(site.get_path(HOST_FILE)).unwrap();
    let outputs = std::thread::scope(|scope| {
        let start_apply = |name: &str| {
            let edited = text.replace("loop_count = 1", &format!("loops = ['0', '{name}']"));
            fs::write(site.get_path(&format!("{name}.toml")), edited).unwrap();
            let mut command = site.create_command(&format!("apply --config {name}.toml"));
            scope.spawn(move || run_with_timeout(&mut command))
        };
        ["first", "second"].map(start_apply).map(|thread| thread.join().unwrap())
    });
    let statuses = outputs.each_ref().map(|output| output.status.code().unwrap());
    assert!([[0, 2], [2, 0]].contains(&statuses), "{outputs:?}");
    let [winner, loser] = if statuses[0] == 0 { ["first.toml", "second.toml"] } else { ["second.toml", "first.toml"] };
    let read_text = |path: &str| fs::read_to_string(site.get_path(path)).unwrap();
    let read_stored_file = |name| read_stored_text(&site.get_path(&format!("data/{name}"))).unwrap();
    NODE_NAMES.iter().for_each(|name| assert_eq!(read_stored_file(name), read_text(winner)));
    assert!(!read_text(loser).contains("[[applied.shard]]"));
}

#[test]
fn apply_refuses_a_library_that_a_host_lacks() {
    let (mut site, source) = (Site::new(1), include_str!("../../examples/c/pressure.c"));
    site.compile_library("first", source);
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libfirst.so'");
    site.start_nodes();
    site.run_command("dispatch --all target_bar=5", 0);
    site.compile_library("second", &source.replace("= 0.2f;", "= 0.3f;"));
    let path = |name| site.get_path(name);
    fs::create_dir(path("workstation")).unwrap();
    fs::rename(path("libsecond.so"), path("workstation/libsecond.so")).unwrap();
    let text = fs::read_to_string(path("quorumloop.toml")).unwrap().replace("libfirst", "libsecond");
    fs::write(path("workstation/quorumloop.toml"), text).unwrap();
    let arguments = "apply --config workstation/quorumloop.toml --key-file keys/operator.key --keep everything --defer";
    assert!(site.run_command(arguments, 2).contains("install the controller_library on the host of"));
    fs::copy(path("workstation/libsecond.so"), path("libsecond.so")).unwrap();
    site.run_command(arguments, 0);
    site.stop_all_nodes(Signal::TERM);
    site.start_with_new_logs(&NODE_NAMES);
    fs::copy(site.get_path("workstation/quorumloop.toml"), site.get_path("quorumloop.toml")).unwrap();
    site.wait_for_recovery();
    assert_eq!(site.fetch_commands()[0]["values"][0][1], 5.0);
}

#[test]
fn a_tripped_loop_that_is_removed_and_added_again_needs_a_reset() {
    let mut site = Site::install_hosts(2);
    site.run_command("trip --loop site0/1", 0);
    for (old, new) in [("loop_count = 2", "loop_count = 1"), ("loop_count = 1", "loop_count = 2")] {
        site.edit_configuration(old, new);
        site.run_command("apply --allow-removal", 0);
        site.restart_hosts();
    }
    site.wait_for_recovery();
    let refusal = site.run_command("dispatch --loop site0/1 active_power_kw=5 reactive_power_kvar=0 mode=1", 1);
    assert!(refusal.contains("reset"), "{refusal}");
    site.run_command("reset --loop site0/1", 0);
    site.command_loop("site0/1", 5, 1);
}
