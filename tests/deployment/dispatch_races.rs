//! What `dispatch` reports when other commands are pending, and when responses are delayed.

use crate::Site;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

fn format_dispatch(options: &str, power_kw: u32) -> String {
    format!("dispatch {options} active_power_kw={power_kw} reactive_power_kvar=0 mode=1")
}

#[test]
fn a_pending_command_that_would_evict_the_permanent_one_is_refused() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command(&format_dispatch("--all", 100), 0);
    let format_nested = |index: u32| {
        let options = format!("--all --delay-ms {} --duration-ms {}", 3000 + 100 * index, 5000 - 1500 * index);
        format_dispatch(&options, 110 + index)
    };
    let start_dispatch = |index| {
        let process = site.create_command(&format_nested(index)).stdout(Stdio::null()).spawn().unwrap();
        for replica in 0..4 {
            site.wait_for_log(&format!("replica{replica}"), &format!("): active_power_kw={} ", 110 + index));
        }
        process
    };
    let processes = [0, 1, 2].map(start_dispatch);
    let output = site.run_command(&format_nested(3), 1);
    assert!(output.contains("was refused") && output.contains("nested too deeply"), "{output}");
    assert!(processes.into_iter().all(|mut process| process.wait().unwrap().success()));
    site.wait_for_status("active_power_kw=100 ");
}

#[test]
fn a_command_whose_first_responses_are_delayed_is_confirmed_and_sent_only_once() {
    let mut site = Site::new(1);
    site.start_nodes();
    let delay_flags = Arc::<[AtomicBool; 4]>::default();
    let flags = delay_flags.clone();
    site.start_proxies(move |request| {
        let response = request.forward_to_replica();
        if request.is_submission() && !flags[request.replica].swap(true, Relaxed) {
            sleep(Duration::from_secs(3));
        }
        response
    });

    let output = site.run_command(&format_dispatch("--config proxied.toml --all --sequence 7 --delay-ms 1000", 300), 0);
    assert!(
        output.starts_with("Command 7 took effect") && delay_flags.iter().all(|flag| flag.load(Relaxed)),
        "{output}"
    );
    assert_eq!(fs::read_to_string(site.get_path("replica0.log")).unwrap().matches("accepted a").count(), 1);
}

/// Returns a site with a pending command of sequence 10, whose client has ended.
fn start_site_with_pending_command() -> Site {
    let mut site = Site::new(1);
    site.start_nodes();
    let mut client = site.create_command(&format_dispatch("--all --sequence 10 --delay-ms 60000", 0)).spawn().unwrap();
    let replicas = ["replica0", "replica1", "replica2", "replica3"];
    replicas.iter().for_each(|name| site.wait_for_log(name, "sequence 10,"));
    // A running client resubmits its command to a restarted replica within a second.
    client.kill().unwrap();
    client.wait().unwrap();
    site
}

#[test]
#[should_panic(expected = "the outdated sequence was accepted")]
fn known_issue_a_replica_that_restarts_beside_silent_peers_accepts_an_outdated_sequence() {
    let mut site = start_site_with_pending_command();
    for name in ["replica2", "replica3"] {
        kill_process(Pid::from_child(&site.processes[name]), Signal::STOP).unwrap();
    }
    ["replica0", "replica1"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    fs::write(site.get_path("replica0.log"), "").unwrap();
    ["replica0", "replica1"].into_iter().for_each(|name| site.start_node(name));
    site.wait_for_log("replica0", "is running");
    let client = site.create_command(&format_dispatch("--all --sequence 9 --delay-ms 9000", 100)).spawn().unwrap();
    let log_path = site.get_path("replica0.log");
    let is_accepted = || fs::read_to_string(&log_path).unwrap().contains("sequence 9,");
    let client = site.processes.entry("dispatch").or_insert(client);
    crate::wait_until("replica0 answers", || is_accepted() || client.try_wait().unwrap().is_some());
    assert!(!is_accepted(), "the outdated sequence was accepted");
}

#[test]
fn restarted_replicas_recover_a_pending_command_and_refuse_an_outdated_sequence() {
    let mut site = start_site_with_pending_command();
    for name in &crate::NODE_NAMES[2..] {
        site.stop_node(name, Signal::KILL);
        site.start_node(name);
        site.wait_for_log(name, "recovered a pending command");
    }
    let output = site.run_command(&format_dispatch("--all --sequence 9 --delay-ms 2000", 100), 1);
    assert!(output.contains("sequence is 9, expected above 10"), "{output}");
}
