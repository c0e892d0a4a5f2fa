//! Sensor and actuator nodes after changes of the configuration.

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

/// Returns true once the actuator node of site1, which opens its device by loop id, has applied setpoints.
fn has_applied_setpoints(site: &Site) -> bool {
    fs::read_to_string(site.get_path(real_devices::OUTPUTS_FILE)).unwrap_or_default().contains("applied")
}

#[test]
fn a_device_node_with_an_empty_disk_never_gets_another_id_for_its_loop() {
    let mut site = create_two_sites();
    site.start_with_new_logs(&NODE_NAMES[2..]);
    wait_until("replica0 has saved both loops", || site.read_checkpoint_file("replica0").certificates.len() == 2);
    add_loop_to_first_site(&site);
    // Without descriptors, this file gives site1/0 the id 2.
    for name in ["sensor1", "actuator1"] {
        site.processes.insert(name, real_devices::spawn_node(site.directory.path(), name));
    }
    site.wait_for_log("replica0", "refusing actuator1");
    assert!(!has_applied_setpoints(&site));
    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("replica replica0", 2).contains("gives loop site0/1 the id 1, which site1/0 had"));

    site.run_command("apply", 0);
    NODE_NAMES[3..].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.start_with_new_logs(&NODE_NAMES[2..]);
    for name in ["sensor1", "actuator1"] {
        fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
        site.processes.insert(name, real_devices::spawn_node(site.directory.path(), name));
    }
    wait_until("actuator1 applies setpoints", || has_applied_setpoints(&site));
    let configuration = site.read_configuration();
    assert_eq!(["site1/0", "site0/1"].map(|name| configuration.find_loop(name).unwrap()), [1, 2]);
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
