//! A trip reaches the loop that has its name, whatever the operator's file has become.

use crate::changes::HOST_FILE;
use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use serde_json::json;
use std::fs;
use std::sync::{Arc, RwLock, mpsc};

#[test]
fn with_an_outdated_file_a_trip_goes_to_the_loop_that_has_the_name_now() {
    let site = Site::new(2);
    site.edit_configuration("loop_count = 2", "loops = ['a', 'b']");
    let site = site.start_installed_hosts();
    site.apply_live("'a'", "'c'", "--rename site0/a=c");
    site.apply_live("'b'", "'a'", "--rename site0/b=a");
    site.run_command(&format!("trip --config {HOST_FILE} --loop site0/a"), 0);
    wait_until("the trip of loop 1", || site.wait_for_recovery()["tripped_loops"] == json!([1]));
}

#[test]
fn no_edit_before_the_first_apply_blocks_a_trip() {
    let site = Site::install_hosts(3);
    let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    let [operator_key, replica_key] = ["operator_public_key", "public_key"]
        .map(|key| text.lines().find_map(|line| line.strip_prefix(key)).unwrap().to_owned());
    let other_key = site.run_command("create-key other", 0);
    let other_key = other_key.lines().find_map(|line| line.strip_prefix("public_key")).unwrap();
    fs::create_dir(site.get_path("fleet")).unwrap();
    std::os::unix::fs::symlink("..", site.get_path("fleet/north")).unwrap();
    for (old, new) in [
        ("loop_count = 3", "loops = ['1', '2']"),
        ("period_us = 20000", "period_us = 25000"),
        ("\"inverter\"", "'droop'"),
        ("\"inverter\"", "'unknown'"),
        ("\ncluster_id", "\nunknown_key = 1\ncluster_id"),
        (&*operator_key, other_key),
        (&*replica_key, other_key),
    ] {
        fs::write(site.get_path("quorumloop.toml"), text.replacen(old, new, 1)).unwrap();
        let output = site.run_command("trip --all", 0);
        assert!(output.contains("took effect on loop") && output.contains("Using generation 0"), "{new}: {output}");
        let loops = site.read_json_output("trip --fleet fleet --json")["sites"][0]["loops"].take();
        assert_eq!(loops.as_array().map(Vec::len), Some(3), "{new}: {loops}");
    }
}

#[test]
fn a_trip_reaches_both_sites_while_only_one_runs_a_deferred_period() {
    const SECOND_NODES: [&str; 6] = ["actuator1", "sensor1", "replica4", "replica5", "replica6", "replica7"];
    let mut site = Site::create_empty();
    let hosts =
        "--replicas N.1,N.2,N.3,N.4,N.11,N.12,N.13,N.14 --site N.5,N.6 --site N.7,N.8".replace('N', &site.subnet);
    site.run_command(&format!("init {hosts} --loop-count 1 --period-us 20000 --delay-bound-us 2500"), 0);
    site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
    site.edit_configuration("loop_count = 1", "loop_count = 1\nshard_count = 1");
    fs::copy(site.get_path("quorumloop.toml"), site.get_path(HOST_FILE)).unwrap();
    site.start_hosts(&[NODE_NAMES, SECOND_NODES].concat());
    site.wait_for_recovery();
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command("apply --defer", 0);
    SECOND_NODES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.start_hosts(&SECOND_NODES);
    wait_until("site1 takes a trip", || site.create_command("trip --site site1").output().unwrap().status.success());
    // A shard that answers late on a loaded host gets the generation of the other.
    wait_until("both sites take one trip", || {
        let output = site.create_command("trip --all").output().unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stdout).matches("took effect").count() == 2
    });
}

#[test]
fn a_reset_whose_first_requests_are_slow_ends_no_later_trip() {
    let mut site = Site::new(1);
    site.start_nodes();
    let (gate, (sender, requests)) = (Arc::new(RwLock::new(())), mpsc::channel());
    let (proxy_gate, closure) = (gate.clone(), gate.write());
    site.start_proxies(move |request| {
        _ = sender.send(());
        drop(proxy_gate.read());
        request.forward_to_replica()
    });
    let mut reset = site.create_command("reset --config proxied.toml --all").spawn().unwrap();
    requests.recv().unwrap();
    site.run_command("trip --all", 0);
    drop(closure);
    assert_eq!(reset.wait().unwrap().code(), Some(1));
    assert_eq!(site.fetch_commands()[0]["state"], "tripped");
}
