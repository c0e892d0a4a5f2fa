//! Trips during a deferred change, and after a change is undone or superseded.

use crate::{NODE_NAMES, Site};
use rustix::process::Signal;
use serde_json::json;
use std::fs;

#[test]
fn a_removed_loop_returns_tripped_under_a_name_from_before_a_rename() {
    let mut site = Site::new(1);
    site.edit_configuration("loop_count = 1", "loops = ['a', 'b']");
    site.start_nodes();
    site.run_command("trip --loop site0/a", 0);
    site.apply_live("'a'", "'x'", "--rename site0/a=x");
    site.apply_live("'x'", "'a'", "--rename site0/x=a");
    site.apply_live("'a'", "'y'", "--rename site0/a=y");
    site.apply_live("'y'", "'a', 'c'", "--allow-removal");
    site.apply_live("'c'", "'c', 'x'", "");
    assert_eq!(site.wait_for_recovery()["tripped_loops"], json!([2, 4]));
}

#[test]
fn a_loop_can_be_tripped_until_its_deferred_removal_takes_effect() {
    let mut site = Site::new(2);
    site.start_nodes();
    site.edit_configuration("loop_count = 2", "loop_count = 1");
    site.run_command("apply --allow-removal --defer", 0);
    site.run_command("trip --loop site0/1", 0);
    site.run_command("trip --all", 0);
}

#[test]
fn superseding_the_change_of_one_replica_keeps_the_trips_of_the_running_loops() {
    let mut site = Site::new(1);
    site.edit_configuration("loop_count = 1", "loops = ['a']");
    site.start_nodes();
    site.apply_live("'a'", "'a', 'b'", "");
    let [path, data_path, hidden_path] = ["quorumloop.toml", "data/replica3", "hidden"].map(|name| site.get_path(name));
    let (text, other_names) = (fs::read(&path).unwrap(), &NODE_NAMES[..5]);
    other_names.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.edit_configuration("'b'", "'b', 'p'");
    site.run_command("apply", 1);

    site.stop_node("replica3", Signal::TERM);
    fs::rename(&data_path, &hidden_path).unwrap();
    fs::write(&path, text).unwrap();
    other_names.iter().for_each(|name| site.start_node(name));
    site.run_command("status --safe-to-stop replica3 --wait-s 60", 0);
    site.edit_configuration("'b'", "'b', 'q'");
    site.run_command("apply", 1);
    site.run_command("trip --loop site0/q", 0);

    fs::rename(&hidden_path, &data_path).unwrap();
    assert!(site.run_command("apply", 2).contains("pass --supersede"));
    site.run_command("apply --supersede --allow-removal", 1);
    site.start_node("replica3");
    assert_eq!(site.wait_for_recovery()["tripped_loops"], json!([2]));
}
