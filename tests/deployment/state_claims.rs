//! Loops wait instead of starting with less than another replica has stored.

use crate::{Site, wait_until};
use rustix::process::Signal;
use std::fs;

const REPLICA_NAMES: [&str; 4] = ["replica0", "replica1", "replica2", "replica3"];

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
}

/// Only replica3 has the loop's command of 200 kW, and the hosts of the others are replaced.
fn start_site_with_three_new_hosts() -> Site {
    let mut site = Site::new(1);
    site.start_nodes();
    site.dispatch_active_power("site0/0", 200);
    let period = site.read_saved_period("replica3");
    wait_until("replica3 saves a later state", || site.read_saved_period("replica3") > period + 100);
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
fn three_new_hosts_wait_for_a_copy_of_the_state_that_the_fourth_has() {
    let mut site = start_site_with_three_new_hosts();
    site.stop_all_nodes(Signal::KILL);
    for name in &REPLICA_NAMES[..3] {
        fs::copy(site.get_path("data/replica3/checkpoints"), site.get_path(&format!("data/{name}/checkpoints")))
            .unwrap();
    }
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
fn stated_limit_a_false_claim_of_a_state_delays_the_first_start_of_a_site() {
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
