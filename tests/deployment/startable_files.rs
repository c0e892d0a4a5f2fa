//! A node stores only a file with which it can start, and finds its state with that file.

use crate::changes::HOST_FILE;
use crate::{NODE_NAMES, Site, run_with_timeout};
use rustix::process::Signal;
use std::fs;
use std::process::Stdio;

#[test]
fn apply_refuses_each_setting_with_which_a_node_would_not_start() {
    let site = Site::install_hosts(1);
    let text = site.read_file("quorumloop.toml");
    let add_key = |name: &str, line: &str| (format!("name = \"{name}\""), format!("name = \"{name}\"\n{line}"));
    let used_address = format!("metrics_address = '{}.2:7400'", site.subnet);
    for ((old, new), expected) in [
        (add_key("replica1", "cores = [999]"), "cannot run on core 999"),
        (add_key("sensor0", "metrics_address = '192.0.2.1:9000'"), "cannot use the metrics_address"),
        (add_key("replica0", &used_address), "Address already in use"),
        (add_key("actuator0", "device = { port = 1 }"), "has only the simulated plant"),
        (("data_directory = \"data\"".into(), "data_directory = 'new'".into()), "`apply` moves no data"),
        ((".6:7400".into(), ".6:7500".into()), "actuator0 still runs at"),
    ] {
        for (controller, keep_option) in [("\"inverter\"", ""), ("'inverter-50hz'", " --keep commands")] {
            fs::write(site.get_path("quorumloop.toml"), text.replace(&old, &new).replace("\"inverter\"", controller))
                .unwrap();
            for option in ["--dry-run", "--defer", "--allow-restart"] {
                let refusal = site.run_command(&format!("apply {option}{keep_option}"), 2);
                assert!(refusal.contains(expected), "{new}, {controller}, {option}: {refusal}");
            }
        }
    }
    assert_eq!(NODE_NAMES.map(|name| site.count_starts(name)), [1; _]);
}

#[test]
fn apply_restarts_no_node_whose_library_is_missing_or_replaced() {
    let site = Site::start_integrators(1, "");
    fs::create_dir(site.get_path("workstation")).unwrap();
    let text = site.read_file("quorumloop.toml");
    let expect_refusal = |text: String, expected: &str| {
        fs::write(site.get_path("workstation/quorumloop.toml"), text).unwrap();
        let arguments = "apply --config workstation/quorumloop.toml --key-file keys/operator.key --allow-restart";
        let refusal = site.run_command(arguments, 2);
        assert!(refusal.contains(expected), "{refusal}");
    };
    for name in ["libfirst.so", "librenamed.so"] {
        fs::copy(site.get_path("libfirst.so"), site.get_path("workstation").join(name)).unwrap();
    }
    expect_refusal(text.replace("libfirst", "librenamed"), "install the controller_library");
    fs::rename(site.get_path("libsecond.so"), site.get_path("libfirst.so")).unwrap();
    expect_refusal(text.replace("worker_count = 1", "worker_count = 2"), "has changed since its start");
}

#[test]
fn a_refused_reload_stores_nothing() {
    let mut site = Site::install_hosts(1);
    let host_text = site.read_file(HOST_FILE);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    site.sign_without_nodes();
    let invalid_text =
        site.read_file("quorumloop.toml").replace("loop_count = 2", "loop_count = 2\nparameters.misspelled = 1");
    fs::write(site.get_path(HOST_FILE), invalid_text).unwrap();
    site.reload_nodes();
    NODE_NAMES.iter().for_each(|name| site.wait_for_log(name, "keeping the previous configuration"));
    fs::write(site.get_path(HOST_FILE), host_text).unwrap();
    site.restart_hosts();
    site.run_command("apply", 0);
    site.wait_for_recovery();
}

#[test]
fn a_moved_data_directory_is_used_after_an_apply_and_a_second_one_is_refused() {
    let mut site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.run_command("trip --loop site0/0", 0);
    site.stop_all_nodes(Signal::TERM);
    let former_copy = site.read_file("data/replica0/applied.toml");
    fs::rename(site.get_path("data"), site.get_path("moved")).unwrap();
    site.edit_configuration("data_directory = \"data\"", "data_directory = 'other'");
    assert!(site.run_command("apply --from moved/replica0/applied.toml", 2).contains("`apply` moves no data"));
    site.edit_configuration("'other'", "'moved'");
    fs::write(site.get_path(HOST_FILE), site.read_file(HOST_FILE).replace("\"data\"", "'moved'")).unwrap();
    site.start_hosts(&NODE_NAMES);
    assert_eq!(site.fetch_operator_trips(), [0]);
    assert!(!site.get_path("data").exists());

    site.stop_node("replica0", Signal::TERM);
    fs::write(site.get_path("moved/replica0/applied.toml"), former_copy).unwrap();
    fs::create_dir_all(site.get_path("data/replica0")).unwrap();
    fs::copy(site.get_path("moved/replica0/checkpoints"), site.get_path("data/replica0/checkpoints")).unwrap();
    let refusal = site.run_command(&format!("replica replica0 --config {HOST_FILE}"), 2);
    assert!(refusal.contains("are data directories of this node"), "{refusal}");
}

#[test]
fn nodes_restart_into_another_path_of_the_same_data_directory() {
    let site = Site::install_hosts(1);
    site.edit_configuration("data_directory = \"data\"", "data_directory = './data'");
    site.run_command("apply --allow-restart", 0);
    site.wait_for_recovery();
}

#[test]
fn apply_finishes_its_change_if_its_output_is_closed() {
    let site = Site::install_hosts(1);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert!(site.create_command("apply").stdout(writer).stdin(Stdio::null()).status().unwrap().success());
    NODE_NAMES.iter().for_each(|name| site.wait_for_log(name, "runs generation 1"));
}

#[test]
fn a_scenario_changes_no_file_of_a_deployment_in_its_output_directory() {
    let mut site = Site::install_hosts(1);
    site.run_command("trip --all", 0);
    site.stop_all_nodes(Signal::TERM);
    let scenario = "loop_count = 1\nduration_ms = 200\nperiod_us = 20000\ndelay_bound_us = 2000\n";
    fs::write(site.get_path("scenario.toml"), scenario).unwrap();
    run_with_timeout(&mut site.create_command("run scenario.toml --output-directory ."));
    assert!(site.get_path("report.json").exists());
    let refusal = site.run_command("simulate scenario.toml --output-directory data/replica0", 2);
    assert!(refusal.contains("is a node's data directory"), "{refusal}");
    site.start_hosts(&NODE_NAMES);
    assert_eq!(site.fetch_operator_trips(), [0]);
}

#[test]
fn an_added_loop_starts_beside_two_stopped_spares() {
    let site = Site::install_hosts(1);
    site.add_replica("replica4", 7);
    site.add_replica("replica5", 8);
    site.run_command("apply", 0);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    let plan = site.run_command("apply --dry-run", 0);
    assert!(plan.contains("with site0/1 on replica0, replica1, replica2, replica3"), "{plan}");
}
