//! `apply` on nodes that keep running.

use crate::changes::HOST_FILE;
use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::net::UdpSocket;
use std::process::Command;

impl Site {
    pub(crate) fn count_starts(&self, name: &str) -> usize {
        fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap().matches(" is running at ").count()
    }

    #[track_caller]
    pub(crate) fn apply_live(&self, old: &str, new: &str, options: &str) -> String {
        self.edit_configuration(old, new);
        let output = self.run_command(format!("apply {options}").trim_end(), 0);
        assert!(output.contains("No node restarts") && output.contains("They run generation"), "{output}");
        output
    }

    pub fn wait_for_loop_power(&self, loop_name: &str, power_kw: f64) {
        let is_reached = || self.scrape_power_kw(loop_name).is_some_and(|it| (it - power_kw).abs() < 0.2 * power_kw);
        wait_until(&format!("{loop_name} delivers {power_kw} kW"), is_reached);
    }

    /// Returns the table of a site with one loop, whose nodes are `sensor1` and `actuator1`.
    pub(crate) fn create_second_site(&self) -> String {
        self.create_site_table("north", 1)
    }

    /// The site's device nodes have `index` in their names.
    pub(crate) fn create_site_table(&self, site_name: &str, index: u8) -> String {
        let [sensor, actuator] = [("sensor", 5), ("actuator", 6)].map(|(kind, first_host)| {
            let (name, host) = (format!("{kind}{index}"), first_host + 2 * index);
            let output = self.run_command(&format!("create-key {name}"), 0);
            let key_line = output.lines().find(|line| line.starts_with("public_key")).unwrap();
            format!("name = '{name}'\naddress = '{}.{host}:7400'\npolling = 'sleep'\n{key_line}\n", self.subnet)
        });
        format!("[[site]]\nname = '{site_name}'\nloop_count = 1\n[[site.sensor]]\n{sensor}[site.actuator]\n{actuator}")
    }
}

#[test]
fn loops_are_added_removed_and_renamed_without_a_restart() {
    let site = Site::new(3);
    site.edit_configuration("loop_count = 3", "loops = ['a', 'b', 'c']\nloop_parameters.b.rated_power_kw = 1000");
    let mut site = site.start_installed_hosts();
    site.command_loop("site0/a,site0/b", 700, 1);
    site.run_command("trip --loop site0/c", 0);

    site.apply_live("'c']", "'c', 'd']\nloop_parameters.d.rated_power_kw = 4200", "");
    site.command_loop("site0/d", 4000, 1);
    site.edit_configuration("loop_parameters.b.rated_power_kw = 1000", "");
    site.apply_live("'b', ", "", "--allow-removal");
    assert!(site.run_command("trip --loop 1", 2).contains("there is no loop"));
    site.apply_live("'a'", "'west'", "--rename site0/a=west");
    site.apply_live("'c'", "'b', 'c'", "");
    let status = site.wait_for_recovery();
    assert_eq!((&status["sites"][0]["loop_count"], &status["tripped_loops"]), (&4.into(), &[2, 4].into()));
    assert_eq!(site.fetch_loop_commands(["site0/west", "site0/d"]), [Some([700.0, 1.0]), Some([4000.0, 1.0])]);
    site.wait_for_loop_power("site0/west", 700.0);
    assert_eq!(site.scrape_power_kw("site0/a"), None);
    // The file of the installation has the former name.
    site.run_command(
        &format!("dispatch --config {HOST_FILE} --loop site0/a active_power_kw=9 reactive_power_kvar=0 mode=1"),
        0,
    );
    assert_eq!(NODE_NAMES.map(|name| site.count_starts(name)), [1; _]);

    // A replica that has started with a masked loop works with those that have masked it while running.
    site.stop_node("replica0", Signal::KILL);
    site.start_hosts(&["replica0"]);
    site.wait_for_recovery();
    site.restart_hosts();
    assert_eq!(site.fetch_loop_commands(["site0/west", "site0/d"]), [Some([9.0, 1.0]), Some([4000.0, 1.0])]);
    site.stop_all_nodes(Signal::TERM);
    let report = site.run_command("check data", 0);
    assert!(report.contains("violations 0"), "{report}");
    assert!(site.run_command("replay data --loop site0/b", 2).contains("the loops [1, 4] have had the name site0/b"));
}

#[test]
fn a_site_with_new_nodes_is_added_and_removed_without_a_restart() {
    let mut site = Site::install_hosts(1);
    site.command_loop("site0/0", 700, 1);
    let table = site.create_second_site();
    let output = site.apply_live("[[site]]", &format!("{table}[[site]]"), "");
    assert!(output.contains("sensor1 is new"), "{output}");
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    site.command_loop("north/0", 300, 1);

    let output = site.apply_live(&table, "", "--allow-removal");
    assert!(output.contains("These nodes stop: actuator1, sensor1."), "{output}");
    for name in ["sensor1", "actuator1"] {
        assert!(site.processes.remove(name).unwrap().wait().unwrap().success());
    }
    site.wait_for_log("actuator1", "gave the devices their safe setpoints");
    site.wait_for_recovery();
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
    assert_eq!(NODE_NAMES.map(|name| site.count_starts(name)), [1; _]);
}

#[test]
fn a_site_that_shares_its_shard_is_removed_and_added_again_without_a_restart() {
    let mut site = Site::new(1);
    let table = site.create_second_site();
    site.edit_configuration("sites_per_shard = 1", "sites_per_shard = 2");
    site.edit_configuration("[[site]]", &format!("{table}[[site]]"));
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    let mut site = site.start_installed_hosts();
    site.command_loop("site0/0,north/0", 700, 1);

    let output = site.apply_live(&table, "", "--allow-removal");
    assert!(output.contains("These nodes stop: actuator1, sensor1.") && !output.contains("shard"), "{output}");
    for name in ["sensor1", "actuator1"] {
        assert!(site.processes.remove(name).unwrap().wait().unwrap().success());
    }
    site.wait_for_recovery();
    assert!(!site.scrape_metrics(1).contains("north"));
    site.apply_live("[[site]]", &format!("{table}[[site]]"), "");
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    assert_eq!(site.wait_for_recovery()["tripped_loops"], serde_json::json!([2]));
    assert_eq!(NODE_NAMES.map(|name| site.count_starts(name)), [1; _]);

    // A replica that has never had the removed nodes works with those that have.
    site.stop_node("replica0", Signal::KILL);
    site.start_hosts(&["replica0"]);
    site.wait_for_recovery();
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
    assert!(site.scrape_metrics(1).contains(r#"peer="sensor1""#));
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("check data", 0).contains("violations 0"));
}

#[test]
fn a_new_period_restarts_the_nodes_only_with_consent_and_once_all_have_it() {
    let mut site = Site::install_hosts(1);
    site.command_loop("site0/0", 700, 1);
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    let plan = site.run_command("apply --dry-run", 0);
    for expected in ["must restart, because the timing changes", "also trips each loop", "needs --allow-restart"] {
        assert!(plan.contains(expected), "{plan}");
    }
    let plan: Value = serde_json::from_str(&site.run_command("apply --dry-run --json", 0)).unwrap();
    assert_eq!((&plan["generation"], plan["restarting_nodes"].as_array().unwrap().len()), (&1.into(), 6));
    assert!(site.run_command("apply", 2).contains("pass --allow-restart"));
    site.stop_node("replica3", Signal::KILL);
    assert!(site.run_command("apply --allow-restart", 1).contains("No node restarts until all have it"));
    site.start_hosts(&["replica3"]);
    assert_eq!(NODE_NAMES.map(|name| site.count_starts(name)), [1; _]);

    assert!(site.run_command("apply --allow-restart", 0).contains("They run generation 1"));
    assert_eq!(NODE_NAMES.map(|name| site.count_starts(name)), [2; _]);
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
    assert!(site.run_command("apply --allow-restart", 0).contains("No node restarts"));
}

#[test]
fn an_edit_that_awaits_apply_does_not_block_a_trip() {
    let site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.run_command("trip --all", 0);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    assert_eq!(site.wait_for_recovery()["tripped_loops"], serde_json::json!([0, 1]));
}

#[test]
fn a_port_in_use_refuses_the_change_before_any_node_has_it() {
    let site = Site::install_hosts(1);
    let socket = UdpSocket::bind(format!("{}.3:7402", site.subnet)).unwrap();
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    assert!(site.run_command("apply", 2).contains("replica2 refuses the change: cannot use the UDP port 7402"));
    drop(socket);
    assert!(site.run_command("apply", 0).contains("Generation 1 follows generation 0"));
}

#[test]
fn an_actuator_node_that_misses_a_removal_gets_no_setpoint_for_that_loop() {
    let site = Site::new(2);
    site.set_parameters("enter_service_delay_s = 0, enter_service_ramp_s = 1");
    let site = site.start_installed_hosts();
    site.command_loop("site0/0,site0/1", 700, 1);
    site.signal_nodes(&["actuator0"], Signal::STOP);
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    assert!(site.run_command("apply --allow-removal", 1).contains("actuator0 lacks it"));
    site.signal_nodes(&["actuator0"], Signal::CONT);
    wait_until("loop 0 gets power", || site.scrape_power_kw("site0/0") > Some(0.0));
    let count_misses = || {
        let metrics = site.scrape_metrics(6);
        let line = metrics.lines().find(|line| line.starts_with("quorumloop_missed_periods_total")).unwrap();
        line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()
    };
    let missed_count = count_misses();
    wait_until("loop 1 keeps missing its periods", || count_misses() > missed_count + 50.0);
    assert_eq!(site.scrape_power_kw("site0/1"), Some(0.0));

    // A reload takes a copied file as `apply` would.
    fs::copy(site.get_path("quorumloop.toml"), site.get_path(HOST_FILE)).unwrap();
    site.reload_nodes();
    site.wait_for_log("actuator0", "runs generation 1");
    assert_eq!(site.scrape_power_kw("site0/1"), None);
}

#[test]
fn a_replica_whose_disk_hangs_closes_the_port_of_a_stopped_shard() {
    let site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    // Opening a pipe without a reader never returns.
    let path = site.get_path("data/replica0/checkpoints.new");
    wait_until("the pipe exists", || Command::new("mkfifo").arg(&path).status().unwrap().success());
    site.wait_for_log("replica0", "cannot save checkpoints");
    site.apply_live("loop_count = 2", "loop_count = 1", "--allow-removal");
    site.apply_live("loop_count = 1", "loops = ['0', 'a']", "");
    site.command_loop("site0/a", 100, 1);
}

#[test]
fn a_site_with_two_actuator_nodes_follows_a_change_that_one_of_them_gets_late() {
    let mut site = Site::create_empty();
    let hosts = "--replicas N.1,N.2,N.3,N.4 --site N.5+N.7,N.6+N.8".replace('N', &site.subnet);
    site.run_command(&format!("init {hosts} --period-us 20000 --delay-bound-us 2500 --loop-count 2"), 0);
    site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
    site.record_continuously();
    fs::copy(site.get_path("quorumloop.toml"), site.get_path(HOST_FILE)).unwrap();
    site.start_hosts(&["sensor1", "actuator1"]);
    site.start_hosts(&NODE_NAMES);
    site.wait_for_recovery();

    site.stop_node("actuator0", Signal::TERM);
    site.edit_configuration("loop_count = 2", "loops = ['1', 'a']");
    assert!(site.run_command("apply --allow-removal", 1).contains("actuator0 lacks it"));
    site.start_hosts(&["actuator0"]);
    assert!(site.run_command("apply", 0).contains("No node restarts"));
    site.command_loop("site0/1,site0/a", 700, 1);
    site.run_command("status --safe-to-stop actuator1 --wait-s 60", 0);
    site.stop_node("actuator1", Signal::TERM);
    ["site0/1", "site0/a"].into_iter().for_each(|name| site.wait_for_loop_power(name, 700.0));
    site.stop_node("sensor1", Signal::TERM);
    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("check data", 0).contains("violations 0"));
}

#[test]
fn a_c_controller_gets_a_loop_in_its_running_processes_and_a_restart_leaves_no_zombie() {
    let site = Site::new(1);
    site.compile_library("pressure", include_str!("../../examples/c/pressure.c"));
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    let mut site = site.start_installed_hosts();
    site.apply_live("loop_count = 1", "loops = ['a']", "--allow-removal");
    site.run_command("dispatch --loop site0/a target_bar=4", 0);

    site.apply_live("loops = ['a']", "loops = ['a', 'b']\nloop_parameters.b.speed_max = 0.5", "");
    site.run_command("dispatch --loop site0/b target_bar=3", 0);

    // The processes that have forked the steps before the restart must not remain as zombies.
    let process_id = site.processes["replica0"].id();
    let read_child_ids = || fs::read_to_string(format!("/proc/{process_id}/task/{process_id}/children")).unwrap();
    let former_ids = read_child_ids();
    site.edit_configuration("delay_bound_us = 2500", "delay_bound_us = 2400");
    assert!(site.run_command("apply --allow-restart", 0).contains("must restart"));
    site.run_command("dispatch --loop site0/b target_bar=2", 0);
    let child_ids = read_child_ids();
    assert_eq!(child_ids.split_whitespace().count(), former_ids.split_whitespace().count(), "{child_ids}");
    let is_former = |id| former_ids.split_whitespace().any(|former_id| former_id == id);
    assert!(!former_ids.is_empty() && !child_ids.split_whitespace().any(is_former), "{former_ids}, {child_ids}");
    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("check data --controller-library libpressure.so", 0).contains("violations 0"));
}

#[test]
fn a_node_that_has_lost_its_disk_takes_the_generation_that_the_replicas_run() {
    let mut site = Site::install_hosts(1);
    let replace_disk = |site: &mut Site, name, generation| {
        site.stop_node(name, Signal::KILL);
        fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
        site.start_hosts(&[name]);
        site.wait_for_log(name, &format!("taking generation {generation} of the configuration"));
        site.wait_for_recovery();
    };
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.run_command("trip --loop site0/1", 0);
    replace_disk(&mut site, "replica0", 1);
    replace_disk(&mut site, "sensor0", 1);

    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command("apply --allow-restart", 0);
    site.wait_for_recovery();
    replace_disk(&mut site, "replica1", 2);
    assert_eq!(site.wait_for_recovery()["tripped_loops"], serde_json::json!([1]));
}

#[test]
fn apply_is_to_be_repeated_if_it_meets_a_node_that_is_stopping() {
    let site = Site::install_hosts(1);
    // Opening a pipe without a reader never returns, so the node stops only after its timeout for the last write.
    let path = site.get_path("data/replica0/checkpoints.new");
    wait_until("the pipe exists", || Command::new("mkfifo").arg(&path).status().unwrap().success());
    site.signal_nodes(&["replica0"], Signal::TERM);
    std::thread::sleep(std::time::Duration::from_millis(500));
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    let output = site.run_command("apply", 1);
    assert!(
        output.contains("replica0 does not run it: it is stopping") || output.contains("replica0 lacks it"),
        "{output}"
    );
}
