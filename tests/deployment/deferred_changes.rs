//! A generation that the nodes have stored with `apply --defer` has no effect until they run it.

use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use std::fs;

#[test]
fn a_node_with_an_empty_disk_takes_the_running_generation_beside_a_deferred_one() {
    let mut site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.edit_configuration("loop_count = 2", "loop_count = 3");
    site.run_command("apply --defer", 0);
    for name in ["replica3", "actuator0"] {
        site.stop_node(name, Signal::KILL);
        fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
        site.start_hosts(&[name]);
        site.wait_for_log(name, "runs generation 1 ");
    }
    wait_until("the added loop is controlled", || site.scrape_power_kw("site0/1").is_some());
}

#[test]
fn a_trip_reaches_replicas_whose_running_file_exceeds_one_response() {
    let site = Site::new(2);
    site.edit_configuration("[[site]]", &format!("# {}\n[[site]]", "x".repeat(5 << 20)));
    let site = site.start_installed_hosts();
    site.edit_configuration(&"x".repeat(5 << 20), "");
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command("apply --defer", 0);
    assert!(site.run_command("trip --all", 0).contains("Using generation 0"));
}

fn restart_actuator_into_deferred_removal() -> Site {
    let mut site = Site::install_hosts(2);
    site.command_loop("site0/0,site0/1", 700, 1);
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.run_command("apply --defer --allow-removal", 0);
    site.stop_node("actuator0", Signal::TERM);
    site.start_hosts(&["actuator0"]);
    site
}

#[test]
fn a_loop_returns_tripped_once_its_actuator_node_has_run_the_deferred_removal() {
    let site = restart_actuator_into_deferred_removal();
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    site.run_command("apply --allow-restart", 0);
    wait_until("the trip of the returning loop", || site.fetch_operator_trips().len() == 1);
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
}

#[test]
fn a_loop_returns_tripped_if_its_actuator_node_has_stopped_again_after_the_deferred_removal() {
    let mut site = restart_actuator_into_deferred_removal();
    site.stop_node("actuator0", Signal::TERM);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    site.run_command("apply --allow-restart", 1);
    site.start_hosts(&["actuator0"]);
    site.run_command("apply --allow-restart", 0);
    wait_until("the trip of the returning loop", || site.fetch_operator_trips().len() == 1);
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
}

#[test]
fn undoing_a_deferred_removal_keeps_the_command_also_beside_a_stopped_replica() {
    let mut site = Site::install_hosts(2);
    site.command_loop("site0/0,site0/1", 700, 1);
    for supersedes in [false, true] {
        let earlier_text = site.read_file("quorumloop.toml");
        site.edit_configuration("loop_count = 2", "loop_count = 1");
        site.run_command("apply --defer --allow-removal", 0);
        let plan = site.run_command("apply --dry-run", 0);
        assert!(plan.contains("remove loops, with their commands and trips: site0/1"), "{plan}");
        if supersedes {
            site.stop_node("replica3", Signal::KILL);
            fs::write(site.get_path("quorumloop.toml"), earlier_text).unwrap();
            site.run_command("apply --supersede", 1);
            site.start_hosts(&["replica3"]);
        } else {
            site.apply_live("loop_count = 1", "loop_count = 2", "");
        }
        assert_eq!(site.fetch_operator_trips(), [0; 0], "supersedes={supersedes}");
        assert_eq!(site.fetch_loop_commands(["site0/0", "site0/1"]), [Some([700.0, 1.0]); 2]);
    }
}

#[test]
fn an_edit_after_a_deferred_change_keeps_its_renames_and_asks_again_for_its_removals() {
    let site = Site::install_hosts(3);
    site.run_command("trip --loop site0/0", 0);
    site.edit_configuration("loop_count = 3", "loops = ['a', '1']");
    site.run_command("apply --defer --allow-removal --rename site0/0=a", 0);
    site.edit_configuration("'1']", "'1', 'b']");
    assert!(site.run_command("apply", 2).contains("the change removes site0/2:"));
    site.run_command("apply --allow-removal", 0);
    assert_eq!(site.read_configuration().find_loop("site0/a").unwrap(), 0);
    assert_eq!(site.fetch_operator_trips(), [0]);
}

#[test]
fn a_rename_replaces_a_deferred_removal_and_is_refused_after_an_activated_one() {
    let site = Site::install_hosts(2);
    site.run_command("trip --loop site0/1", 0);
    site.edit_configuration("loop_count = 2", "loops = ['0', 'west']");
    site.run_command("apply --defer --allow-removal", 0);
    for _ in 0..2 {
        site.run_command("apply --rename site0/1=west", 0);
    }
    assert_eq!(site.read_configuration().find_loop("site0/west").unwrap(), 1);
    assert_eq!(site.fetch_operator_trips(), [1]);
    site.apply_live("'west'", "'east'", "--allow-removal");
    assert!(site.run_command("apply --rename site0/west=east", 2).contains("cannot rename site0/west"));
}

#[test]
fn a_replaced_keep_nothing_discards_no_command() {
    let site = Site::install_hosts(1);
    site.command_loop("site0/0", 0, 1);
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command("apply --defer --keep nothing", 0);
    site.edit_configuration("period_us = 25000", "period_us = 30000");
    site.run_command("apply --allow-restart --keep everything", 0);
    assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([0.0, 1.0])]);
}

#[test]
fn a_reload_does_not_activate_a_deferred_change() {
    let site = Site::install_hosts(2);
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.run_command("apply --defer --allow-removal", 0);
    site.reload_nodes();
    NODE_NAMES.iter().for_each(|name| site.wait_for_log(name, "reloaded"));
    site.copy_file_to_hosts();
    site.reload_nodes();
    for name in NODE_NAMES {
        site.wait_for_log(name, "did not apply all of");
        assert!(!site.read_file(&format!("{name}.log")).contains("runs generation 1"), "{name}");
    }
}

#[test]
fn the_nodes_of_a_site_stop_when_its_deferred_removal_is_activated() {
    let mut site = Site::new(1);
    let table = site.create_second_site();
    site.edit_configuration("[[site]]", &format!("{table}[[site]]"));
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    let mut site = site.start_installed_hosts();
    site.edit_configuration(&table, "");
    site.run_command("apply --defer --allow-removal", 0);
    assert!(site.run_command("apply", 0).contains("These nodes stop: actuator1, sensor1."));
    for name in ["sensor1", "actuator1"] {
        assert!(site.processes.remove(name).unwrap().wait().unwrap().success());
    }
}

#[test]
fn a_deferred_controller_with_other_command_fields_needs_keep_nothing() {
    let site = Site::start_integrators(1, "");
    site.compile_integrator("renamed", &["FIELD_NAME \"level\""]);
    site.edit_configuration("libfirst", "librenamed");
    assert!(site.run_command("apply --defer --keep commands", 2).contains("other command fields"));
    site.run_command("apply --defer --keep nothing", 0);
}

#[test]
fn loops_with_default_parameters_run_after_a_restart_into_a_file_that_has_others() {
    let mut site = Site::install_hosts(1);
    site.run_command("trip --all", 0);
    site.set_parameters("rated_power_kw = 1000");
    site.run_command("apply --defer", 0);
    site.restart_hosts();
    assert_eq!(site.fetch_operator_trips(), [0]);
    assert!(site.run_command("apply", 0).contains("rated_power_kw=1000"));
}

#[test]
fn no_controller_is_deployed_while_a_conversion_is_deferred() {
    let site = Site::start_integrators(1, "");
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command("apply --defer --keep everything", 0);
    site.expect_refusal("deploy libsecond.so --all", "has not run yet");
    site.run_command("set --all gain=2", 0);
    site.edit_configuration("period_us = 25000", "period_us = 20000");
    site.run_command("apply", 0);
    site.run_command("deploy libsecond.so --all", 0);
}
