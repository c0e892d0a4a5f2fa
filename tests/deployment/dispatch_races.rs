//! What `dispatch` reports when other commands are pending, and when responses are delayed.

use crate::Site;
use rustix::process::Signal;
use std::fs;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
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
fn replicas_that_restart_beside_silent_peers_accept_no_outdated_sequence() {
    let mut site = start_site_with_pending_command();
    site.signal_nodes(&["replica2", "replica3"], Signal::STOP);
    ["replica0", "replica1"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    ["replica0", "replica1"].into_iter().for_each(|name| site.start_with_new_logs(&[name]));
    let answers = Arc::new(Mutex::new(String::new()));
    let proxy_answers = answers.clone();
    site.start_proxies(move |request| {
        let response = request.forward_to_replica()?;
        if request.is_submission() && request.replica == 0 {
            *proxy_answers.lock().unwrap() += &String::from_utf8_lossy(&response);
        }
        Ok(response)
    });
    let send_outdated_command = |site: &mut Site, expected: &str| {
        let arguments = format_dispatch("--config proxied.toml --all --sequence 9 --delay-ms 9000", 100);
        site.processes.insert("dispatch", site.create_command(&arguments).spawn().unwrap());
        let is_accepted = || fs::read_to_string(site.get_path("replica0.log")).unwrap().contains("sequence 9,");
        crate::wait_until("replica0 answers", || is_accepted() || answers.lock().unwrap().contains(expected));
        assert!(!is_accepted(), "the outdated sequence was accepted");
        let mut client = site.processes.remove("dispatch").unwrap();
        _ = client.kill().and_then(|()| client.wait());
    };
    send_outdated_command(&mut site, "needs the pending commands of 2 peers");
    // One report does not make the command pending, but suffices to refuse a lower number.
    site.signal_nodes(&["replica2"], Signal::CONT);
    send_outdated_command(&mut site, "sequence is 9, expected above 10");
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

/// Reloads the nodes with another operator key. `former.toml` keeps the former one.
fn replace_operator_key(site: &Site) {
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    let [former_line, line] = [site, &Site::new(1)].map(|site| {
        let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
        text.lines().find(|line| line.starts_with("operator_public_key")).unwrap().to_owned()
    });
    site.edit_configuration(&former_line, &line);
    site.reload_nodes();
    crate::NODE_NAMES[2..].iter().for_each(|name| site.wait_for_log(name, "the operator has a new key"));
}

#[test]
fn restarted_replicas_recover_the_commands_that_were_accepted_under_a_former_operator_key() {
    let mut site = Site::new(12);
    site.start_nodes();
    let client = site.create_command(&format_dispatch("--all --delay-ms 60000", 100)).spawn().unwrap();
    crate::NODE_NAMES[2..].iter().for_each(|name| site.wait_for_log(name, "accepted a command for loop 11"));
    site.processes.insert("dispatch", client);
    site.stop_node("dispatch", Signal::KILL);
    replace_operator_key(&site);
    let output = site.run_command(&format_dispatch("--config former.toml --loop 0", 200), 1);
    assert!(output.contains("the signature does not verify"), "{output}");
    for name in &crate::NODE_NAMES[2..] {
        site.stop_node(name, Signal::KILL);
        site.start_node(name);
        site.wait_for_log(name, "recovered a pending command for loop 11");
    }
}

#[test]
fn a_command_whose_responses_are_lost_while_the_operator_key_is_replaced_is_confirmed() {
    let mut site = Site::new(1);
    site.start_nodes();
    let is_replaced = Arc::new(AtomicBool::new(false));
    let proxy_flag = is_replaced.clone();
    site.start_proxies(move |request| {
        let is_lost = request.is_submission() && !proxy_flag.load(Relaxed);
        request
            .forward_to_replica()
            .and_then(|response| if is_lost { Err(std::io::ErrorKind::Other.into()) } else { Ok(response) })
    });
    let mut client =
        site.create_command(&format_dispatch("--config proxied.toml --all --delay-ms 2000", 100)).spawn().unwrap();
    crate::NODE_NAMES[2..].iter().for_each(|name| site.wait_for_log(name, "accepted a command"));
    replace_operator_key(&site);
    is_replaced.store(true, Relaxed);
    assert!(client.wait().unwrap().success());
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

/// An `LD_PRELOAD` library with which no thread starts once the file `thread_limit` exists.
const THREAD_LIMIT_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
int pthread_create(void *thread, void *attributes, void *function, void *argument) {
    int (*create_thread)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return access("thread_limit", F_OK) ? create_thread(thread, attributes, function, argument) : EAGAIN;
}
"#;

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
        let output = crate::run_with_timeout(&mut command);
        unsent_powers_kw.extend((output.status.code() == Some(2)).then_some(100 + thread_number));
        if !String::from_utf8_lossy(&output.stderr).contains("injected EAGAIN") {
            break;
        }
    }
    for name in &crate::NODE_NAMES[2..] {
        let log = fs::read_to_string(site.get_path(&format!("{name}.log"))).unwrap();
        assert!(log.contains("active_power_kw=1"), "{log}");
        let is_logged = |power_kw| log.contains(&format!("active_power_kw={power_kw} "));
        assert!(!unsent_powers_kw.iter().any(is_logged), "unsent_powers_kw={unsent_powers_kw:?}: {log}");
    }
}

#[test]
fn a_thread_that_cannot_start_after_a_submission_gives_exit_status_1() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.compile_library("thread_limit", THREAD_LIMIT_SOURCE);
    let limit_path = site.get_path("thread_limit");
    // The first attempt arrives late, and its repetition needs a thread.
    site.start_proxies(move |request| {
        if request.is_submission() {
            sleep(Duration::from_secs(1));
            fs::write(&limit_path, "")?;
        }
        request.forward_to_replica()
    });
    let mut command = site.create_command(&format_dispatch("--config proxied.toml --all", 100));
    let output = crate::run_with_timeout(command.env("LD_PRELOAD", site.get_path("libthread_limit.so")));
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && errors.contains("cannot start a thread"), "{output:?}");
}
