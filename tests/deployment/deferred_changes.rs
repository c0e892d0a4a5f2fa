//! A generation that the nodes have stored with `apply --defer` has no effect until they run it.

use crate::{Site, wait_until};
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
