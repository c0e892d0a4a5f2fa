//! What `dispatch` reports when other commands are pending, and when responses are delayed.

use crate::commands::TRIP;
use crate::dispatch_faults::start_site;
use crate::dispatch_proxy::ProxiedRequest;
use crate::{NODE_NAMES, Site, run_with_timeout, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once, OnceLock, mpsc};
use std::thread::sleep;
use std::time::Duration;

fn format_dispatch(options: &str, power_kw: u32) -> String {
    format!("dispatch {options} active_power_kw={power_kw} reactive_power_kvar=0 mode=1")
}

/// Until a step of a new epoch is certified, a client reads the former epoch and needs a second attempt.
fn start_site_with_certified_step() -> Site {
    let site = start_site(1);
    site.run_command(&format_dispatch("--all", 50), 0);
    site
}

#[test]
fn a_command_whose_first_responses_are_delayed_is_confirmed_and_sent_only_once() {
    let site = start_site_with_certified_step();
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
    assert_eq!(fs::read_to_string(site.get_path("replica0.log")).unwrap().matches("active_power_kw=300").count(), 1);
}

impl Site {
    fn spawn_client(&self, arguments: &str) -> Child {
        self.create_command(&format!("{arguments} --json")).stdout(Stdio::piped()).spawn().unwrap()
    }

    /// Returns the client, which waits for the command to start.
    fn start_pending_command(&self, options: &str, power_kw: u32) -> Child {
        let client = self.spawn_client(&format_dispatch(options, power_kw));
        wait_until("the pending command is saved", || {
            let is_pending = |command: &Value| command["values"][0][1] == f64::from(power_kw);
            let group = self.fetch_commands()[0].take();
            group["is_saved"] == true && group["pending"].as_array().unwrap().iter().any(is_pending)
        });
        client
    }
}

/// Returns the outcome on each loop, and checks the exit status against them.
fn wait_for_outcomes(client: Child) -> Vec<String> {
    let output = client.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let outcomes = Vec::from_iter(
        report["loops"].as_array().unwrap().iter().map(|entry| entry["outcome"].as_str().unwrap().to_owned()),
    );
    let is_confirmed = outcomes.iter().all(|outcome| outcome == "in_effect");
    assert_eq!((output.status.code(), &report["is_confirmed"]), (Some((!is_confirmed).into()), &json!(is_confirmed)));
    outcomes
}

#[test]
fn a_trip_removes_a_pending_command_and_only_a_reset_lets_the_loop_take_another() {
    let site = start_site(2);
    for trip in ["trip --loop 0".into(), crate::commands::format_dispatch("--loop 0", 0, TRIP)] {
        let client = site.start_pending_command("--all --delay-ms 8000", 900);
        assert!(
            site.fetch_status_text()
                .lines()
                .any(|line| line.contains("pending, in") && line.contains("active_power_kw=900 "))
        );
        site.run_command(&trip, 0);
        assert_eq!(wait_for_outcomes(client), ["cancelled", "in_effect"]);

        let output = site.run_command(&format_dispatch("--all", 500), 1);
        assert!(
            output.contains("took effect on loop 1") && output.contains("only `quorumloop reset` ends"),
            "{output}"
        );
        wait_until("status shows the trip", || site.fetch_commands()[0]["is_tripped"] == true);
        site.run_command("reset --all", 0);
        wait_until("only the tripped loop is without a command", || {
            let groups = site.fetch_commands();
            groups[0]["state"] == "none" && groups[1]["values"][0][1] == 500.0
        });
        site.run_command(&format_dispatch("--all", 100), 0);
    }
}

#[test]
fn a_command_that_expires_in_an_outage_is_not_confirmed() {
    let site = start_site(1);
    let fallback = "--fallback active_power_kw=7,reactive_power_kvar=0,mode=0";
    let client = site.start_pending_command(&format!("--all --delay-ms 5000 --duration-ms 500 {fallback}"), 1000);
    site.signal_nodes(&["replica0", "replica1"], Signal::STOP);
    sleep(Duration::from_millis(5600));
    site.signal_nodes(&["replica0", "replica1"], Signal::CONT);
    // If the outage has ended the epoch and no clock is synchronized, the loop reaches the expiry by counting its steps.
    assert_eq!(wait_for_outcomes(client), ["expired"]);
    wait_until("the fallback is in force", || site.fetch_commands()[0]["values"][0][1] == 7.0);
}

#[test]
fn a_pending_command_outlasts_its_client_and_all_replicas_until_it_is_cancelled() {
    let mut site = start_site(1);
    site.run_command(&format_dispatch("--all", 100), 0);
    let client = site.start_pending_command("--all --sequence 10 --delay-ms 60000", 200);
    site.processes.insert("dispatch", client);
    site.stop_node("dispatch", Signal::KILL);
    site.stop_replicas(Signal::KILL);
    site.start_replicas();
    wait_until("status shows the pending command", || site.fetch_commands()[0]["pending"][0]["sequence"] == 10);
    assert!(
        site.run_command(&format_dispatch("--all --sequence 9", 300), 1).contains("sequence is 9, expected above 10")
    );
    site.run_command("dispatch --all --cancel-pending", 0);
    wait_until("only the first command is left", || {
        let group = site.fetch_commands()[0].take();
        group["pending"] == json!([]) && group["values"][0][1] == 100.0
    });
}

#[test]
fn a_counter_resumes_after_a_default_number_and_restarts_after_one_that_was_too_high() {
    let site = start_site(1);
    for (options, status) in [
        ("--sequence 5", 0),
        ("--delay-ms 250", 0),
        ("--sequence 6", 0),
        ("--sequence 7000000000000000000", 0),
        ("--sequence 7", 1),
        ("--sequence 7 --reset-sequence", 0),
        ("--sequence 7", 1),
        ("--sequence 8", 0),
    ] {
        site.run_command(&format_dispatch(&format!("--all {options}"), 100), status);
    }
}

#[test]
fn a_command_that_loses_its_base_is_repeated_unless_a_trip_has_intervened() {
    for (rivals, expected) in [
        (vec![format_dispatch("--all", 100)], "in_effect"),
        (vec!["trip --all".into(), "reset --all".into()], "refused"),
    ] {
        let site = start_site_with_certified_step();
        let (rivals, once) =
            (Mutex::new(Vec::from_iter(rivals.iter().map(|rival| site.create_command(rival)))), Once::new());
        site.start_proxies(move |request| {
            if request.is_submission() {
                once.call_once(|| {
                    rivals
                        .lock()
                        .unwrap()
                        .iter_mut()
                        .for_each(|rival| assert!(rival.output().unwrap().status.success()))
                });
            }
            request.forward_to_replica()
        });
        assert_eq!(
            wait_for_outcomes(site.spawn_client(&format_dispatch("--config proxied.toml --all", 900))),
            [expected]
        );
        assert_eq!(site.fetch_commands()[0]["values"][0][1] == 900.0, expected == "in_effect");
    }
}

#[test]
fn a_trip_takes_effect_once_although_its_client_is_cut_off_while_later_commands_and_a_restart_evict_its_receipt() {
    let mut site = start_site(1);
    let (release, has_submitted, (sender, submissions)) =
        (Arc::new(OnceLock::new()), AtomicBool::new(false), mpsc::channel());
    let proxy_release = release.clone();
    site.start_proxies(move |request| {
        if request.is_submission() {
            has_submitted.store(true, Relaxed);
            _ = (sender.send(request.clone()), request.forward_to_replica());
        }
        if has_submitted.load(Relaxed) {
            proxy_release.wait();
        }
        request.forward_to_replica()
    });
    let client = site.spawn_client("trip --config proxied.toml --all");
    wait_until("status shows the trip", || site.fetch_commands()[0]["is_tripped"] == true);
    site.run_command("reset --all", 0);
    (1..=8).for_each(|power_kw| _ = site.run_command(&format_dispatch("--all", power_kw), 0));
    site.stop_replicas(Signal::KILL);
    site.start_replicas();
    for request in submissions.try_iter() {
        wait_until("the replica answers the replayed trip", || request.forward_to_replica().is_ok());
    }
    release.set(()).unwrap();
    assert_eq!(wait_for_outcomes(client), ["unconfirmed"]);
    wait_until("status shows a command", || site.fetch_commands()[0]["state"] != "unknown");
    assert_eq!(site.fetch_commands()[0]["values"][0][1], 8.0);
}

#[test]
fn a_command_that_cannot_enter_the_state_in_its_periods_does_not_take_effect_after_the_outage() {
    let site = start_site(1);
    site.run_command(&format_dispatch("--all", 100), 0);
    site.signal_nodes(&["replica0", "replica1"], Signal::STOP);
    assert_eq!(wait_for_outcomes(site.spawn_client(&format_dispatch("--all", 900))), ["unconfirmed"]);
    assert!(fs::read_to_string(site.get_path("replica3.log")).unwrap().contains("active_power_kw=900 "));
    site.signal_nodes(&["replica0", "replica1"], Signal::CONT);
    site.run_command("dispatch --all --cancel-pending", 0);
    assert_eq!(site.fetch_commands()[0]["values"][0][1], 100.0);
}

#[test]
fn a_replica_refuses_a_request_without_the_signature_of_all_its_commands() {
    let site = start_site(2);
    let (sender, submissions) = mpsc::channel();
    site.start_proxies(move |request| {
        _ = request.is_submission().then(|| sender.send(request.clone()));
        request.forward_to_replica()
    });
    site.run_command("trip --config proxied.toml --all", 0);
    let request: ProxiedRequest = submissions.recv().unwrap();
    let envelope: Value = serde_json::from_slice(&request.bytes).unwrap();
    let commands = &envelope["arguments"]["commands"];
    assert_eq!(request.fetch_answers(), json!([null, null]));
    for (key, value, expected) in [
        ("signature", json!(""), "unsigned"),
        ("commands", json!([commands[1], commands[0]]), "does not verify"),
        ("commands", json!([commands[0]]), "does not verify"),
    ] {
        let mut changed = envelope.clone();
        changed["arguments"][key] = value;
        let answers = ProxiedRequest { bytes: changed.to_string().into(), ..request.clone() }.fetch_answers();
        assert!(answers[0]["reason"].as_str().unwrap().contains(expected), "{answers}");
    }
}

#[test]
fn a_new_operator_key_removes_the_pending_commands_of_the_former_one() {
    let site = start_site(1);
    site.run_command(&format_dispatch("--all", 100), 0);
    let client = site.start_pending_command("--all --delay-ms 60000", 200);
    replace_operator_key(&site);
    assert_eq!(wait_for_outcomes(client), ["cancelled"]);
    assert_eq!(site.fetch_commands()[0]["values"][0][1], 100.0);
    let output = site.run_command(&format_dispatch("--config former.toml --all", 300), 1);
    assert!(output.contains("was refused") && output.contains("the signature does not verify"), "{output}");
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_pending_command_of_a_former_key_does_not_start_after_an_outage() {
    for is_restart in [false, true] {
        let mut site = Site::new(1);
        site.prepare_virtual_hosts();
        site.set_host_fault(crate::virtual_hosts::HostFault::ClockErrorUs, 1000);
        NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
        site.wait_for_recovery();
        site.run_command(&format_dispatch("--all", 100), 0);
        let mut client = site.start_pending_command("--all --delay-ms 6000", 200);
        client.kill().and_then(|()| client.wait()).unwrap();
        site.signal_nodes(&NODE_NAMES[2..], Signal::STOP);
        write_new_operator_key(&site);
        site.reload_nodes();
        // One replica at a time runs and loads the key, so no slot is decided.
        for name in &NODE_NAMES[2..] {
            site.signal_nodes(&[name], Signal::CONT);
            site.wait_for_log(name, "the operator has a new key");
            site.signal_nodes(&[name], Signal::STOP);
        }
        sleep(Duration::from_secs(6));
        if is_restart {
            site.stop_replicas(Signal::KILL);
            NODE_NAMES[2..].iter().for_each(|name| site.start_virtual_host(name));
        } else {
            site.signal_nodes(&NODE_NAMES[2..], Signal::CONT);
        }
        wait_until("no pending command", || {
            let group = site.fetch_commands()[0].take();
            group["state"] == "in_force" && group["pending"] == json!([])
        });
        assert_eq!(site.fetch_commands()[0]["values"][0][1], 100.0, "is_restart={is_restart}");
    }
}

/// `former.toml` keeps the former key.
fn write_new_operator_key(site: &Site) {
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    let [former_line, line] = [site, &Site::new(1)].map(|site| {
        let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
        text.lines().find(|line| line.starts_with("operator_public_key")).unwrap().to_owned()
    });
    site.edit_configuration(&former_line, &line);
}

fn replace_operator_key(site: &Site) {
    write_new_operator_key(site);
    site.reload_nodes();
    NODE_NAMES[2..].iter().for_each(|name| site.wait_for_log(name, "the operator has a new key"));
}

#[cfg(target_arch = "x86_64")]
#[test]
fn replicas_that_have_booted_with_unconfirmed_clocks_do_not_date_a_command() {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    site.set_host_fault(crate::virtual_hosts::HostFault::WallOffsetNs, 75_000_000_000_i64);
    for name in ["replica0", "replica1"] {
        site.start_virtual_host(name);
        site.wait_for_log(name, "is running");
    }
    let output = site.run_command(&format_dispatch("--all", 900), 1);
    assert!(output.contains("its peers have not confirmed its time"), "{output}");
    assert!(!fs::read_to_string(site.get_path("replica0.log")).unwrap().contains("accepted a command"));
}

/// An `LD_PRELOAD` library with which the thread of number `FAILED_THREAD` does not start. The earlier ones get time to run.
const FAILED_THREAD_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int pthread_create(void *thread, void *attributes, void *function, void *argument) {
    static _Atomic int thread_count;
    int (*create_thread)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    if (thread_count++ != atoi(getenv("FAILED_THREAD"))) return create_thread(thread, attributes, function, argument);
    fputs("injected EAGAIN\n", stderr);
    usleep(100000);
    return EAGAIN;
}
"#;

#[test]
fn exit_status_2_means_that_nothing_was_sent_whichever_thread_cannot_start() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.compile_library("failed_thread", FAILED_THREAD_SOURCE);
    let mut unsent_powers_kw = Vec::new();
    for thread_number in 0.. {
        let mut command = site.create_command(&format_dispatch("--all", 100 + thread_number));
        command.env("LD_PRELOAD", site.get_path("libfailed_thread.so")).env("FAILED_THREAD", thread_number.to_string());
        let output = run_with_timeout(&mut command);
        unsent_powers_kw.extend((output.status.code() == Some(2)).then_some(100 + thread_number));
        if !String::from_utf8_lossy(&output.stderr).contains("injected EAGAIN") {
            break;
        }
    }
    for name in &NODE_NAMES[2..] {
        let log = fs::read_to_string(site.get_path(&format!("{name}.log"))).unwrap();
        assert!(log.contains("active_power_kw=1"), "{log}");
        let is_logged = |power_kw| log.contains(&format!("active_power_kw={power_kw} "));
        assert!(!unsent_powers_kw.iter().any(is_logged), "unsent_powers_kw={unsent_powers_kw:?}: {log}");
    }
}
