//! Sensor and actuator nodes after changes of the configuration, and controllers that use their loop's number.

use crate::{NODE_NAMES, Site, real_devices, wait_until};
use rustix::process::Signal;
use std::fs;

fn create_two_sites() -> Site {
    let site = Site::new(1);
    fs::remove_file(site.get_path("quorumloop.toml")).unwrap();
    fs::remove_dir_all(site.get_path("keys")).unwrap();
    let hosts = "--replicas N.1,N.2,N.3,N.4 --site N.5,N.6 --site N.7,N.8".replace('N', &site.subnet);
    site.run_command(&format!("init {hosts} --period-us 20000"), 0);
    site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
    site
}

fn add_loop_to_first_site(site: &Site) {
    site.edit_configuration("\"site0\"\nloop_count = 1", "\"site0\"\nloop_count = 2");
}

/// Starts and stops a node that opens its devices by name or by number.
fn run_device_node(site: &mut Site, name: &'static str, uses_names: bool) {
    _ = fs::remove_file(site.get_path(&format!("{name}.log")));
    _ = fs::remove_file(site.get_path(real_devices::NAMES_FILE));
    if uses_names {
        fs::write(site.get_path(real_devices::NAMES_FILE), "").unwrap();
    }
    site.processes.insert(name, real_devices::spawn_node(site.directory.path(), name));
    site.wait_for_log(name, "is running");
    site.stop_node(name, Signal::KILL);
}

/// True if a node that opens its devices by number exits with an error instead of running.
fn is_start_refused(site: &mut Site, name: &'static str) -> bool {
    let log_path = site.get_path(&format!("{name}.log"));
    fs::remove_file(&log_path).unwrap();
    let process = site.processes.entry(name).or_insert(real_devices::spawn_node(site.directory.path(), name));
    wait_until("the node runs or exits", || {
        process.try_wait().unwrap().is_some() || fs::read_to_string(&log_path).unwrap().contains("is running")
    });
    process.try_wait().unwrap().is_some_and(|status| !status.success()) && site.processes.remove(name).is_some()
}

/// Returns stopped nodes, whose replicas have run before the loops of site1 got other numbers.
fn create_renumbered_site() -> Site {
    let mut site = create_two_sites();
    site.start_with_new_logs(&NODE_NAMES[2..]);
    site.stop_all_nodes(Signal::TERM);
    add_loop_to_first_site(&site);
    site
}

#[test]
fn a_device_node_with_an_empty_disk_that_starts_before_the_replicas_applies_nothing_under_moved_numbers() {
    let mut site = create_renumbered_site();
    // The number that this run saves must not count as confirmed.
    run_device_node(&mut site, "actuator1", false);
    for name in ["sensor0", "actuator1"] {
        fs::write(site.get_path(&format!("{name}.log")), "").unwrap();
        site.processes.insert(name, real_devices::spawn_node(site.directory.path(), name));
        site.wait_for_log(name, "is running");
    }
    site.start_with_new_logs(&NODE_NAMES[2..]);
    site.wait_for_log("sensor0", "the replicas have confirmed the loop numbers");
    wait_until("the replicas get frames from sensor0", || site.fetch_node_status("sensor0")["state"] == "running");
    site.wait_for_log("actuator1", "carry_over.site1-from-1-to-2");
    assert!(!site.processes.remove("actuator1").unwrap().wait().unwrap().success());
    let outputs = fs::read_to_string(site.get_path(real_devices::OUTPUTS_FILE)).unwrap();
    assert!(outputs.contains("missed") && !outputs.contains("applied"), "{outputs}");
}

#[test]
fn replicas_that_still_run_with_the_former_numbers_do_not_confirm_the_new_ones() {
    let mut site = create_two_sites();
    site.start_with_new_logs(&NODE_NAMES[2..]);
    add_loop_to_first_site(&site);
    site.processes.insert("actuator1", real_devices::spawn_node(site.directory.path(), "actuator1"));
    site.wait_for_log("actuator1", "carry_over.site1-from-1-to-2");
}

fn restart_with_empty_disk(site: &mut Site, name: &'static str) {
    site.stop_node(name, Signal::KILL);
    fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
    site.start_with_new_logs(&[name]);
}

fn wait_for_former_number(site: &Site, name: &str) {
    wait_until(&format!("{name} has saved the former number of site1, and no other"), || {
        site.read_checkpoint_file(name).former_first_loops == [("site1".into(), 1)].into()
    });
}

#[test]
fn replicas_that_get_new_disks_in_turn_keep_the_former_loop_numbers_beside_a_liar() {
    let mut site = create_renumbered_site();
    site.start_with_new_logs(&NODE_NAMES[2..]);
    site.stop_node("replica0", Signal::TERM);
    let (mut file, path) = (site.read_checkpoint_file("replica0"), site.get_path("data/replica0/checkpoints"));
    // The cluster id follows the magic number and the version.
    let cluster_id = *fs::read(&path).unwrap()[12..].first_chunk().unwrap();
    file.former_first_loops = [("site0".into(), 7), ("site1".into(), 7)].into();
    fs::write(path, file.encode(&cluster_id)).unwrap();
    site.start_with_new_logs(&["replica0"]);
    for name in &NODE_NAMES[3..] {
        restart_with_empty_disk(&mut site, name);
        wait_for_former_number(&site, name);
    }
    for name in ["actuator0", "actuator1"] {
        site.processes.insert(name, real_devices::spawn_node(site.directory.path(), name));
    }
    site.wait_for_log("actuator1", "carry_over.site1-from-1-to-2");
    wait_until("actuator0 has confirmed its loop numbers", || {
        fs::read_to_string(site.get_path("data/actuator0/first_loop")).is_ok_and(|text| text.ends_with(" 0\n"))
    });
}

#[test]
fn a_replica_with_a_new_disk_takes_the_former_loop_numbers_from_peers_that_restart_after_it() {
    let mut site = create_two_sites();
    site.start_with_new_logs(&NODE_NAMES[2..]);
    add_loop_to_first_site(&site);
    restart_with_empty_disk(&mut site, "replica0");
    for name in &NODE_NAMES[3..] {
        site.stop_node(name, Signal::TERM);
        site.start_with_new_logs(&[name]);
    }
    wait_for_former_number(&site, "replica0");
}

/// The three disks are lost at once, so only one replica reports the former number.
#[test]
#[should_panic(expected = "the node accepts moved loop numbers")]
fn known_issue_replicas_with_new_disks_do_not_know_that_loop_numbers_have_moved() {
    let mut site = create_renumbered_site();
    NODE_NAMES[3..].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.start_with_new_logs(&NODE_NAMES[2..]);
    fs::write(site.get_path("actuator1.log"), "").unwrap();
    assert!(is_start_refused(&mut site, "actuator1"), "the node accepts moved loop numbers");
}

#[test]
fn a_device_node_with_an_empty_disk_learns_of_moved_numbers_from_the_replicas() {
    let mut site = create_renumbered_site();
    site.start_with_new_logs(&NODE_NAMES[2..]);
    fs::write(site.get_path("actuator1.log"), "").unwrap();
    assert!(is_start_refused(&mut site, "actuator1"));
    site.wait_for_log("actuator1", "carry_over.site1-from-1-to-2");
    run_device_node(&mut site, "actuator0", false);
}

#[test]
fn devices_that_are_opened_by_number_refuse_other_numbers_until_those_are_confirmed() {
    let mut site = create_two_sites();
    ["sensor1", "actuator0", "actuator1"].into_iter().for_each(|name| run_device_node(&mut site, name, false));
    add_loop_to_first_site(&site);
    for name in ["sensor1", "actuator1", "actuator1"] {
        fs::remove_file(site.get_path(&format!("{name}.log"))).unwrap();
        assert!(!real_devices::spawn_node(site.directory.path(), name).wait().unwrap().success());
        site.wait_for_log(name, "the loops of site1 are numbered from 2 instead of 1");
        site.wait_for_log(name, "carry_over.site1-from-1-to-2 = \"everything\"");
    }
    run_device_node(&mut site, "actuator0", false);
    run_device_node(&mut site, "actuator1", true);
    assert_eq!(fs::read_to_string(site.get_path(real_devices::NAMES_FILE)).unwrap(), "site1/0");

    let confirmation = "\ncarry_over.site1-from-1-to-2 = \"everything\"\ncluster_id";
    site.edit_configuration("\ncluster_id", confirmation);
    run_device_node(&mut site, "sensor1", false);
    site.edit_configuration(confirmation, "\ncluster_id");
    run_device_node(&mut site, "sensor1", false);

    // The former number needs a confirmation with other settings than the former ones.
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.edit_configuration("\"site1\"\nloop_count = 1", "\"site1\"\nloop_count = 3");
    assert!(is_start_refused(&mut site, "sensor1"));
    site.edit_configuration("loop_count = 3", "loop_count = 1");
    run_device_node(&mut site, "sensor1", false);
}

#[test]
fn a_controller_that_uses_its_loop_number_refuses_other_numbers_until_those_are_confirmed() {
    let (mut site, source) = (create_two_sites(), include_str!("../data/defective.c"));
    site.compile_library("table", &source.replace("(float)*phase;", "(float)*phase + (input->loop_id == 1);"));
    site.edit_configuration("\"inverter\"", "'defective'\ncontroller_library = 'libtable.so'");
    site.start_node("replica0");
    site.wait_for_log("replica0", "is running");
    site.stop_node("replica0", Signal::TERM);

    add_loop_to_first_site(&site);
    let refusal = site.run_command("replica replica0", 2);
    assert!(refusal.contains("site1/0 other numbers, and the controller's results depend on loop_id"), "{refusal}");
    site.accept_proposal(&refusal);
    site.start_node("replica0");
    site.wait_for_log("replica0", "are numbered from 2 instead of 1");
}

#[test]
fn the_hosts_of_a_sensor_and_an_actuator_node_are_replaced_while_the_replicas_run() {
    let mut site = Site::new(1);
    site.start_nodes();
    for (name, host) in NODE_NAMES[..2].iter().zip(7..) {
        site.stop_node(name, Signal::KILL);
        let status = site.run_command("status", 1);
        assert_eq!(status.contains("the state of 4 of 4 replicas is unknown"), *name == "actuator0", "{status}");
        site.run_command(&format!("replace {name} --address {}.{host}", site.subnet), 0);
        site.reload_nodes();
        site.start_node(name);
        site.wait_for_log("replica0", &format!("{name} has a new key"));
        site.wait_for_recovery();
    }
    site.run_command("dispatch --loop 0 active_power_kw=500 reactive_power_kvar=0 mode=1", 0);
    // The inverter delivers power only with readings from the new sensor node and feedback from the new actuator node.
    wait_until("the actuator applies power", || {
        let export = String::from_utf8(site.create_command("export data").output().unwrap().stdout).unwrap();
        let line = export.lines().rfind(|line| line.contains(r#""type":"applied""#)).unwrap_or("{}");
        serde_json::from_str::<serde_json::Value>(line).unwrap()["setpoints"][0].as_f64() > Some(10.0)
    });
    assert!(site.run_command("check data", 0).contains("violations 0"));
}
