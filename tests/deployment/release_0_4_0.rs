//! The files that version 0.4.0 wrote. The expected values are those that its `status` showed.

use super::release_0_2_0::{expect_parts, get_setpoints};
use super::{Site, list_commands, wait_until};
use crate::NODE_NAMES;
use crate::virtual_hosts::HostFault;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

/// The Unix time at which the nodes stopped.
const STOP_TIME_S: i64 = 1_799_539_396;
/// Of the timed commands of loops 3, 5 and 6, about an hour later.
const EXPIRY_PERIODS: [i64; 3] = [44_988_574_652, 44_988_574_666, 44_988_574_673];
/// By loop: the power of the command in force, and whether an operator's trip holds.
type Commands = [(Option<f64>, bool); 7];
const STORED_COMMANDS: Commands = [
    (Some(-2000.0), false),
    (Some(0.0), true),
    (Some(700.0), false),
    (Some(900.0), false),
    (None, false),
    (Some(800.0), false),
    (Some(400.0), false),
];

/// Returns stopped nodes whose clocks are `outage_s` past their stop.
fn copy_site(outage_s: i64) -> Site {
    let site = Site::copy_fixture("release-0.4.0/inverter");
    site.edit_configuration("\npolling = \"sleep\"", "");
    site.edit_configuration("\nflight_recorder = { history_s = 10 }", "");
    fs::remove_dir_all(site.get_path("data/actuator0/recording")).unwrap();
    site.remove_enter_service_delay(&["0", "1", "3", "6"]);
    site.prepare_virtual_hosts();
    let offset_ns = (STOP_TIME_S + outage_s) * 1_000_000_000 - quorumloop_node::read_system_clock().now;
    site.set_host_fault(HostFault::WallOffsetNs, offset_ns);
    site.set_host_fault(HostFault::ClockErrorUs, 1000);
    site
}

fn fetch_groups(site: &Site) -> Vec<Value> {
    let output = site.create_virtual_command("status --json").output().unwrap();
    serde_json::from_value(serde_json::from_slice::<Value>(&output.stdout).unwrap()["commands"].take()).unwrap()
}

fn find_group(groups: &[Value], loop_id: usize) -> &Value {
    groups.iter().find(|group| group["loops"].as_array().unwrap().contains(&loop_id.into())).unwrap()
}

/// Starts `names`, and waits until the loops have `expected`.
#[track_caller]
fn start_with_commands(site: &mut Site, names: &[&'static str], expected: Commands) {
    names.iter().for_each(|name| site.start_virtual_host(name));
    wait_until("replica1 is voting", || site.fetch_node_status("replica1")["state"] == "voting");
    wait_until("the loops have the expected commands", || {
        let groups = fetch_groups(site);
        let groups: [_; 7] = std::array::from_fn(|loop_id| find_group(&groups, loop_id));
        let commands = groups.map(|group| (group["values"][0][1].as_f64(), group["is_tripped"] == true));
        commands == expected && groups.iter().all(|group| group["state"] != "unknown")
    });
}

#[test]
fn trips_timed_commands_and_fallbacks_survive_an_upgrade() {
    let mut site = copy_site(60);
    start_with_commands(&mut site, &NODE_NAMES, STORED_COMMANDS);
    let groups = fetch_groups(&site);
    for (loop_id, expected) in [3, 5, 6].into_iter().zip(EXPIRY_PERIODS) {
        let expiry_period = find_group(&groups, loop_id)["expiry_period"].as_i64().unwrap();
        assert!((expiry_period - expected).abs() <= 1, "loop_id={loop_id}: {expiry_period}");
    }
    let values = "active_power_kw=5 reactive_power_kvar=0 mode=1";
    expect_parts(&site.run_command(&format!("dispatch --loop 0 --sequence 9 {values}"), 1), &["sequence"]);
    expect_parts(&site.run_command(&format!("dispatch --loop 1 {values}"), 1), &["reset"]);

    let mut applications = Vec::new();
    wait_until("loop 0 charges and loop 3 discharges over its fallback", || {
        applications = site.list_applications("data/actuator0");
        [(0, -1.0), (3, 1.0)].into_iter().all(|(loop_id, sign)| {
            applications.iter().any(|record| record["loop"] == loop_id && sign * get_setpoints(record)[0] > 250.0)
        })
    });
    // Loop 2 awaits its reconnection delay.
    applications.retain(|application| application["loop"] == 1 || application["loop"] == 2);
    assert!(applications.iter().all(|application| get_setpoints(application)[..2] == [0.0, 0.0]));
    assert!(applications.iter().rev().take(2).map(|application| get_setpoints(application)[2]).eq([3.0, 3.0]));

    // The converted state is now stored in the present format.
    site.stop_all_nodes(Signal::KILL);
    assert!(site.read_checkpoint_file("replica1").predecessors.is_empty());
    start_with_commands(&mut site, &NODE_NAMES, STORED_COMMANDS);
}

#[test]
fn commands_that_expired_before_the_upgrade_give_way_to_their_fallbacks() {
    let mut expected = STORED_COMMANDS;
    (expected[3], expected[5], expected[6]) = ((Some(200.0), false), (Some(300.0), false), (Some(0.0), true));
    start_with_commands(&mut copy_site(7200), &NODE_NAMES, expected);
}

/// The boot moves the timeline past the expiries, which are still an hour away.
#[test]
fn an_upgrade_with_clocks_ahead_ends_no_timed_command() {
    let mut site = copy_site(7200);
    site.set_host_fault(HostFault::ClockErrorUs, 0);
    let mut expected = STORED_COMMANDS;
    [3, 5, 6].into_iter().for_each(|loop_id| expected[loop_id] = (None, false));
    start_with_commands(&mut site, &NODE_NAMES, expected);
    let offset_ns = (STOP_TIME_S + 60) * 1_000_000_000 - quorumloop_node::read_system_clock().now;
    site.set_host_fault(HostFault::WallOffsetNs, offset_ns);
    let output = site.create_virtual_command("set-time --all").output().unwrap();
    expect_parts(&String::from_utf8_lossy(&[output.stdout, output.stderr].concat()), &["from before the upgrade"]);
    start_with_commands(&mut site, &[], expected);
}

#[test]
fn an_upgrade_keeps_the_commands_beside_an_empty_disk_and_a_replica_that_is_down() {
    let mut site = copy_site(60);
    fs::remove_dir_all(site.get_path("data/replica0")).unwrap();
    start_with_commands(&mut site, &NODE_NAMES[..5], STORED_COMMANDS);
    site.start_virtual_host("replica3");
    wait_until("replica3 is voting", || site.fetch_node_status("replica3")["state"] == "voting");
}

#[test]
fn an_upgrade_with_an_edited_configuration_is_refused_and_changes_no_file() {
    let site = copy_site(60);
    let bytes = fs::read(site.get_path("data/replica0/checkpoints")).unwrap();
    site.edit_configuration("loop_count = 7", "loops = ['0', '1', '3', '4', '5', '6']");
    let refusal = site.run_command("replica replica0", 2);
    expect_parts(
        &refusal,
        &["no longer has loop site0/2", "move the file away", "first start all nodes with their former settings"],
    );
    assert_eq!(fs::read(site.get_path("data/replica0/checkpoints")).unwrap(), bytes);
}

#[test]
fn an_unchanged_c_controller_keeps_its_command() {
    let mut site = Site::copy_fixture("release-0.4.0/pressure");
    site.edit_configuration("\npolling = \"sleep\"", "");
    site.compile_library("pressure", &fs::read_to_string(site.get_path("pressure.c")).unwrap());
    assert_eq!(list_commands(&site.start_sites(1)), [("[0]".into(), 5.5)]);
}

#[test]
fn a_library_that_is_rebuilt_for_an_upgrade_keeps_its_command_through_apply() {
    let mut site = Site::copy_fixture("release-0.4.0/pressure");
    site.edit_configuration("\npolling = \"sleep\"", "");
    let source = fs::read_to_string(site.get_path("pressure.c")).unwrap();
    site.compile_library("pressure", &source);
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    site.compile_library("rebuilt", &source.replace(".version = 1", ".version = 2"));
    site.edit_configuration("libpressure.so", "librebuilt.so");
    assert!(site.run_command("replica replica0", 2).contains("apply --keep everything --from"));
    site.run_command("apply --keep everything --from former.toml", 0);
    assert_eq!(list_commands(&site.start_sites(1)), [("[0]".into(), 5.5)]);
}

#[test]
fn a_change_that_the_release_had_begun_gives_each_renumbered_loop_its_own_command() {
    let status = Site::copy_fixture("release-0.4.0/unfinished-change").start_sites(2);
    let groups = status["commands"].as_array().unwrap();
    let find_command = |loop_id| find_group(groups, loop_id);
    let commands =
        [0, 1, 2, 3, 4].map(find_command).map(|group| (group["values"][0][1].as_f64(), group["is_tripped"] == true));
    assert_eq!(commands, [(None, false), (Some(111.0), false), (None, false), (Some(900.0), false), (Some(0.0), true)]);
}

#[test]
fn an_upgrade_after_going_back_names_a_remedy_that_keeps_the_state() {
    let mut site = copy_site(60);
    let path = site.get_path("data/replica0/saved_generation");
    fs::write(&path, "1\n").unwrap();
    let refusal = site.run_command("replica replica0", 2);
    expect_parts(&refusal, &["the file is the current state: delete `saved_generation` and `applied.toml`"]);
    fs::remove_file(path).unwrap();
    start_with_commands(&mut site, &NODE_NAMES, STORED_COMMANDS);
}
