//! A trip reaches the loop that has its name, whatever the operator's file has become.

use crate::changes::HOST_FILE;
use crate::commands::{RUN, TRIP, format_dispatch};
use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use serde_json::json;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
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
fn an_outdated_file_trips_no_other_loop_if_the_replicas_miss_the_comparison() {
    let site = Site::new(2);
    site.edit_configuration("loop_count = 2", "loops = ['a', 'b']");
    let site = site.start_installed_hosts();
    let (accepts_comparison, recovers) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let proxy_recovers = recovers.clone();
    site.start_proxies(move |request| {
        let is_comparison = String::from_utf8_lossy(&request.bytes).contains("running_configuration");
        if is_comparison && !accepts_comparison.load(Ordering::SeqCst) {
            return Err(std::io::ErrorKind::ConnectionReset.into());
        }
        accepts_comparison.fetch_or(proxy_recovers.load(Ordering::SeqCst), Ordering::SeqCst);
        request.forward_to_replica()
    });
    site.apply_live("'a'", "'c'", "--rename site0/a=c");
    site.apply_live("'b'", "'a'", "--rename site0/b=a");
    let output = site.run_command("trip --config proxied.toml --loop site0/a", 1);
    assert!(output.contains("is outdated") && !output.contains("took effect"), "{output}");
    recovers.store(true, Ordering::SeqCst);
    site.run_command("trip --config proxied.toml --loop site0/a", 0);
    wait_until("the trip of loop 1 alone", || site.wait_for_recovery()["tripped_loops"] == json!([1]));
}

#[test]
fn a_trip_is_confirmed_with_an_outdated_file_that_has_former_addresses_of_two_replicas() {
    let site = Site::install_hosts(1);
    let mut text = site.read_file("quorumloop.toml");
    site.apply_live("recording_budget_mib = 1024", "recording_budget_mib = 512", "");
    for host in [1, 2] {
        text = text.replace(&format!("{}.{host}:", site.subnet), &format!("{}.{}:", site.subnet, host + 20));
    }
    fs::write(site.get_path("former.toml"), text).unwrap();
    // On a loaded host, a replica can answer too late at its present address.
    let mut command = site.create_command("trip --all --config former.toml");
    wait_until("a confirmed trip", || command.output().unwrap().status.success());
}

#[test]
fn no_edit_blocks_a_trip_if_each_host_has_a_file_of_its_own() {
    let mut site = Site::new(2);
    let text = site.read_file("quorumloop.toml");
    for (index, name) in NODE_NAMES.into_iter().enumerate() {
        let settings = format!("\ncheckpoint_interval_ms = {}\ncluster_id", 1000 + index);
        fs::write(site.get_path(HOST_FILE), format!("# {name}\n{}", text.replacen("\ncluster_id", &settings, 1)))
            .unwrap();
        site.start_hosts(&[name]);
    }
    wait_until("the loops take a trip", || site.create_command("trip --all").output().unwrap().status.success());
    for (old, new) in [
        ("loop_count = 2", "loops = ['1']"),
        ("period_us = 20000", "period_us = 25000"),
        ("\ncluster_id", "\nunknown_key = 1\ncluster_id"),
    ] {
        fs::write(site.get_path("quorumloop.toml"), text.replacen(old, new, 1)).unwrap();
        let loops = site.read_json_output("trip --all --json")["loops"].take();
        assert_eq!(loops.as_array().map(Vec::len), Some(2), "{new}: {loops}");
    }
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

const SECOND_NODES: [&str; 6] = ["actuator1", "sensor1", "replica4", "replica5", "replica6", "replica7"];

/// Each of the two sites has replicas of its own.
pub(crate) fn start_separate_sites() -> Site {
    let mut site = Site::create_empty();
    let hosts =
        "--replicas N.1,N.2,N.3,N.4,N.11,N.12,N.13,N.14 --site N.5,N.6 --site N.7,N.8".replace('N', &site.subnet);
    site.run_command(&format!("init {hosts} --loop-count 1 --period-us 20000 --delay-bound-us 2500"), 0);
    site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
    site.edit_configuration("loop_count = 1", "loop_count = 1\nshard_count = 1");
    fs::copy(site.get_path("quorumloop.toml"), site.get_path(HOST_FILE)).unwrap();
    site.start_hosts(&[NODE_NAMES, SECOND_NODES].concat());
    site.wait_for_recovery();
    site
}

#[test]
fn a_trip_reaches_both_sites_while_only_one_runs_a_deferred_period() {
    let mut site = start_separate_sites();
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
fn a_replica_that_lacks_the_senders_state_does_not_vouch_for_latching_values() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command(&format_dispatch("--all", 100, RUN), 0);
    let files = site.read_checkpoint_files();
    site.run_command(&format_dispatch("--all", 200, RUN), 0);
    let (sender, submissions) = mpsc::channel();
    site.start_proxies(move |request| match request.is_submission() {
        true => Err(std::io::Error::other(format!("{:?}", sender.send(request).is_ok()))),
        false => request.forward_to_replica(),
    });
    let mut client = site.create_command(&format_dispatch("--config proxied.toml --all", 0, TRIP)).spawn().unwrap();
    let submission = submissions.iter().find(|request| request.replica == 0).unwrap();
    client.kill().and_then(|()| client.wait()).unwrap();
    NODE_NAMES[2..].iter().for_each(|name| site.stop_node(name, Signal::KILL));
    fs::write(&files[0].0, &files[0].1).unwrap();
    site.start_node("replica0");
    wait_until("replica0 answers", || submission.forward_to_replica().is_ok());
    let answer = submission.fetch_answers()[0].take();
    assert!(answer.to_string().contains("lacks the sender's state") && answer["is_invalid"] == false, "{answer}");
}

#[test]
fn a_trip_is_confirmed_although_the_file_has_wrong_addresses_for_two_replicas() {
    let mut site = Site::new(1);
    site.start_nodes();
    let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    let move_host =
        |text: String, host| text.replace(&format!("{}.{host}:", site.subnet), &format!("{}.2{host}:", site.subnet));
    fs::write(site.get_path("edited.toml"), [1, 2].into_iter().fold(text, move_host)).unwrap();
    site.run_command("trip --all --config edited.toml", 0);
    assert_eq!(site.fetch_commands()[0]["state"], "tripped");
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
