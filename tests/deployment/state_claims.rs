//! Loops wait instead of starting with less than another replica has stored.

use crate::{Site, wait_until};
use rustix::process::Signal;
use std::fs;

const REPLICA_NAMES: [&str; 8] =
    ["replica0", "replica1", "replica2", "replica3", "replica4", "replica5", "replica6", "replica7"];

impl Site {
    fn dispatch_active_power(&self, loop_name: &str, power_kw: u32) {
        let values = format!("active_power_kw={power_kw} reactive_power_kvar=0 mode=1");
        self.run_command(&format!("dispatch --loop {loop_name} --delay-ms 1000 {values}"), 0);
    }

    fn wait_for_commanded_power(&self, power_kw: f64) {
        wait_until("replica0 is voting", || self.fetch_node_status("replica0")["state"] == "voting");
        wait_until("status shows the command", || {
            self.fetch_commands().as_array().unwrap().iter().any(|group| group["values"][0][1] == power_kw)
        });
    }

    pub(crate) fn start_with_new_logs(&mut self, names: &[&'static str]) {
        for name in names {
            fs::write(self.get_path(&format!("{name}.log")), "").unwrap();
            self.start_node(name);
        }
        names.iter().for_each(|name| self.wait_for_log(name, "is running"));
    }

    fn copy_import(&self, source: &str, targets: &[&str]) {
        for directory in targets.iter().map(|name| self.get_path(&format!("data/{name}/import"))) {
            fs::create_dir_all(&directory).unwrap();
            fs::copy(self.get_path(&format!("data/{source}/checkpoints")), directory.join(source)).unwrap();
        }
    }

    /// Adds the `carry_over` line of the refusal of replica `name`, which must contain `expected`.
    fn accept_refusal(&self, name: &str, expected: &str) {
        let refusal = self.run_command(&format!("replica {name}"), 2);
        assert!(refusal.contains(expected), "{refusal}");
        self.accept_proposal(refusal.trim_end());
    }
}

/// Only replica3 has the loop's command of 200 kW, and the hosts of the others are replaced.
fn start_site_with_three_new_hosts() -> Site {
    let mut site = Site::new(1);
    site.start_nodes();
    site.dispatch_active_power("site0/0", 200);
    wait_until("replica3 saves the command", || {
        let file = site.read_checkpoint_file("replica3");
        let state = file.find_certificate(0).map(|bytes| quorumloop_wire::Certificate::parse(bytes).unwrap().state);
        state.and_then(|state| file.layout.as_ref()?.controller.revision?.find_newest_effect_period(state)).is_some()
    });
    site.stop_all_nodes(Signal::KILL);
    for name in &REPLICA_NAMES[..3] {
        fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
        site.run_command(&format!("replace {name}"), 0);
    }
    site.start_with_new_logs(&["actuator0", "sensor0", "replica3"]);
    site.start_with_new_logs(&REPLICA_NAMES[..3]);
    site.wait_for_log("replica0", "not starting loop 0: replica3 has a state that this replica cannot verify");
    site
}

#[test]
fn three_new_hosts_wait_for_the_import_of_the_state_that_the_fourth_has() {
    let mut site = start_site_with_three_new_hosts();
    site.stop_all_nodes(Signal::KILL);
    site.copy_import("replica3", &REPLICA_NAMES[..3]);
    site.accept_refusal("replica0", "keys that are not in the configuration");
    site.start_with_new_logs(&crate::NODE_NAMES);
    site.wait_for_commanded_power(200.0);
}

#[test]
fn three_new_hosts_start_from_the_initial_state_once_the_fourth_has_deleted_its_own() {
    let mut site = start_site_with_three_new_hosts();
    site.stop_node("replica3", Signal::KILL);
    fs::remove_file(site.get_path("data/replica3/checkpoints")).unwrap();
    site.start_node("replica3");
    site.dispatch_active_power("site0/0", 300);
}

/// To the three new hosts, this is a first installation in which replica3 has made up a state with keys of its own.
#[test]
#[should_panic(expected = "one replica keeps three correct ones from starting")]
fn known_issue_a_false_claim_of_a_state_delays_the_first_start_of_a_site() {
    let site = start_site_with_three_new_hosts();
    assert!(
        site.fetch_node_status("replica0")["state"] == "voting",
        "one replica keeps three correct ones from starting"
    );
}

#[test]
fn the_claim_of_one_replica_does_not_delay_an_added_loop() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.stop_all_nodes(Signal::TERM);
    let copy_data = |source: &str, target: &str| {
        assert!(
            std::process::Command::new("cp")
                .arg("-r")
                .args([source, target].map(|name| site.get_path(name)))
                .status()
                .unwrap()
                .success()
        );
    };
    copy_data("data", "former_data");
    copy_data("keys", "former_keys");
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    let configuration = fs::read(site.get_path("quorumloop.toml")).unwrap();
    // replica3 gets a state of the added loop under keys that its peers never have.
    REPLICA_NAMES[..3].iter().for_each(|name| _ = site.run_command(&format!("replace {name}"), 0));
    site.start_with_new_logs(&crate::NODE_NAMES);
    wait_until("replica3 saves the added loop", || site.read_checkpoint_file("replica3").certificates.contains_key(&1));
    site.stop_all_nodes(Signal::KILL);
    fs::write(site.get_path("quorumloop.toml"), configuration).unwrap();
    for name in &REPLICA_NAMES[..3] {
        for path in [format!("data/{name}/checkpoints"), format!("keys/{name}.key")] {
            fs::rename(site.get_path(&format!("former_{path}")), site.get_path(&path)).unwrap();
        }
    }
    site.start_with_new_logs(&["actuator0", "sensor0", "replica3"]);
    site.start_with_new_logs(&REPLICA_NAMES[..3]);
    wait_until("replica0 saves the added loop", || site.read_checkpoint_file("replica0").certificates.contains_key(&1));
}

/// Moves site0/2 from replicas 4 to 7 to replicas 0 to 3 with only the file of replica4. That has a command of 200 kW, and
/// misses a later run with one of 50 kW if `has_later_run`. The disk of replica7 then loses that run too.
fn move_loop_with_one_file(has_later_run: bool) -> Site {
    let mut site = Site::create_empty();
    let hosts = "--replicas N.1,N.2,N.3,N.4,N.5,N.6,N.7,N.8 --site N.9,N.10".replace('N', &site.subnet);
    site.run_command(&format!("init {hosts} --loop-count 4 --period-us 20000 --delay-bound-us 2500"), 0);
    site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
    site.start_with_new_logs(&[&["actuator0", "sensor0"], &REPLICA_NAMES[..]].concat());
    site.wait_for_recovery();
    site.dispatch_active_power("site0/2", 200);
    // A stall of the host can keep a replica from stopping together with the others.
    wait_until("replica4 stops together with its loops", || {
        site.stop_all_nodes(Signal::TERM);
        let is_stopped_together = site.read_checkpoint_file("replica4").stopped_loops.contains(&2);
        if !is_stopped_together {
            site.start_with_new_logs(&[&["actuator0", "sensor0"], &REPLICA_NAMES[..]].concat());
            wait_until("replica4 is voting", || site.fetch_node_status("replica4")["state"] == "voting");
        }
        is_stopped_together
    });
    if has_later_run {
        let old_contents = fs::read(site.get_path("data/replica7/checkpoints")).unwrap();
        site.start_with_new_logs(&["actuator0", "sensor0", "replica5", "replica6", "replica7"]);
        wait_until("replica5 is voting", || site.fetch_node_status("replica5")["state"] == "voting");
        site.dispatch_active_power("site0/2", 50);
        site.stop_all_nodes(Signal::KILL);
        fs::write(site.get_path("data/replica7/checkpoints"), old_contents).unwrap();
    }
    site.copy_import("replica4", &REPLICA_NAMES[..4]);
    site.edit_configuration("loop_count = 4", "loop_count = 6");
    site.accept_refusal("replica5", "moves the loops site0/2");
    site
}

#[test]
fn a_single_import_counts_once_two_other_former_replicas_confirm_it() {
    let mut site = move_loop_with_one_file(false);
    site.start_with_new_logs(&[&["actuator0", "sensor0"], &REPLICA_NAMES[..6]].concat());
    site.wait_for_log("replica0", "not starting loop 2: no 2 other former replicas have confirmed the imported file");
    site.start_with_new_logs(&REPLICA_NAMES[6..]);
    site.wait_for_commanded_power(200.0);
}

#[test]
fn a_single_import_whose_witnesses_have_all_been_replaced_logs_the_line_that_accepts_it() {
    let mut site = move_loop_with_one_file(false);
    site.start_with_new_logs(&["replica0"]);
    wait_until("the import is deleted", || !site.get_path("data/replica0/import/replica4").exists());
    site.stop_all_nodes(Signal::KILL);
    REPLICA_NAMES[5..].iter().for_each(|name| _ = site.run_command(&format!("replace {name}"), 0));
    site.start_with_new_logs(&["replica0"]);
    site.wait_for_log("replica0", "carry_over.import-");
}

#[test]
fn a_single_import_that_lacks_a_command_from_a_later_run_does_not_start_its_loop() {
    let mut site = move_loop_with_one_file(true);
    // The first start applies and deletes the imports.
    site.start_with_new_logs(&REPLICA_NAMES[..4]);
    wait_until("the import is deleted", || !site.get_path("data/replica0/import/replica4").exists());
    site.stop_all_nodes(Signal::KILL);
    let node_names = [&["actuator0", "sensor0"], &REPLICA_NAMES[..]].concat();
    site.start_with_new_logs(&node_names);
    site.wait_for_log("replica0", "has stored a command that the imported file lacks");
    site.stop_all_nodes(Signal::KILL);
    for name in &REPLICA_NAMES[..4] {
        let directory = site.get_path(&format!("data/{name}/import"));
        fs::create_dir_all(&directory).unwrap();
        for source in ["replica5", "replica6"] {
            let paths = site.get_path(&format!("data/{source}")).read_dir().unwrap().map(|entry| entry.unwrap().path());
            let backups = paths.filter(|path| path.extension().is_some_and(|extension| extension == "backup"));
            backups.for_each(|path| _ = fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap());
        }
    }
    site.start_with_new_logs(&node_names);
    site.wait_for_commanded_power(50.0);
}
