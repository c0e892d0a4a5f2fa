//! `dispatch` and `status` beside failing controllers, outdated files and replicas that lag.

use crate::commands::{RUN, TRIP, format_dispatch, parse_effect_period};
use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, Once};

/// Its step crashes for `active_power_kw` = 13.
const FRAGILE_CONTROLLER: &str = r#"
#include "quorumloop.h"
static void execute_step(void *state, const quorumloop_input *input, float *setpoints) {
    if (input->command && input->command[0] == 13) __builtin_trap();
    if (input->command) setpoints[0] = GAIN * input->command[0];
}
static const quorumloop_channel CHANNELS[] = {{.name = "voltage"}};
static const uint32_t INDEXES[] = {0};
static const quorumloop_source SOURCES[] = {{"meter", INDEXES, 1}};
static const quorumloop_setpoint SETPOINTS[] = {{"power", "kW", 0}};
static const quorumloop_command_field FIELDS[] = {
    {"active_power_kw", -2500, 2500}, {"reactive_power_kvar", -1, 1}, {"mode", 0, 3}};
static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION, .version = 1, .name = "fragile", .channels = CHANNELS, .channel_count = 1,
    .sources = SOURCES, .source_count = 1, .setpoints = SETPOINTS, .setpoint_count = 1,
    .command_fields = FIELDS, .command_field_count = 3, .state_size = 8, .step = execute_step};
const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
bool quorumloop_is_latching_command(const float *values) { return values[2] == 3; }
"#;

pub(crate) fn start_site(loop_count: usize) -> Site {
    let mut site = Site::new(loop_count);
    site.start_nodes();
    site
}

fn start_fragile_site() -> Site {
    let mut site = Site::new(1);
    site.compile_library("fragile", &FRAGILE_CONTROLLER.replace("GAIN", "1"));
    site.edit_configuration("\"inverter\"", "'fragile'\ncontroller_library = 'libfragile.so'");
    site.start_nodes();
    site
}

#[test]
fn a_command_on_which_the_step_crashes_is_refused_and_one_that_is_pending_does_not_keep_out_a_trip() {
    let site = start_fragile_site();
    site.run_command(&format_dispatch("--all", 900, RUN), 0);
    site.run_command(&format_dispatch("--all", 13, RUN), 1);
    wait_until("the former command is in force", || site.fetch_commands()[0]["values"][0][1] == 900.0);
    // The command stays pending only if it is saved before its first step crashes, and the loop may still be recovering.
    let output = site.run_command(&format_dispatch("--all --delay-ms 4000", 13, RUN), 1);
    assert!(output.contains("is still pending"), "{output}");
    site.run_command("trip --all", 0);
    site.run_command("reset --all", 0);
    site.run_command(&format_dispatch("--all", 800, RUN), 0);
}

#[test]
fn a_trip_is_confirmed_although_every_step_with_its_values_crashes() {
    let site = start_fragile_site();
    site.run_command(&format_dispatch("--all", 13, TRIP), 0);
    assert_eq!(site.fetch_commands()[0]["is_tripped"], true);
}

#[test]
fn a_trip_is_confirmed_although_the_controller_has_crashed_in_every_step() {
    let mut site = Site::new(1);
    let source = FRAGILE_CONTROLLER
        .replace("GAIN", "1")
        .replace("input->command && input->command[0] == 13", "input->period > 1000000");
    site.compile_library("fragile", &source);
    site.edit_configuration("\"inverter\"", "'fragile'\ncontroller_library = 'libfragile.so'");
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    site.wait_for_log("replica0", "crashed with");
    site.run_command("trip --all", 0);
    assert_eq!(site.fetch_commands()[0]["state"], "tripped");
}

/// A command of 14 kW is the first to need a table. That takes 25 periods of processor time, so its first step times out.
fn start_site_with_slow_table() -> Site {
    let table = "static bool has_table;
        if (input->command && input->command[0] == 14 && !has_table) {
            for (clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 2;);
            has_table = true;
        }
        if (input->command) setpoints";
    let source = FRAGILE_CONTROLLER.replace("GAIN", "1").replace("if (input->command) setpoints", table);
    let mut site = Site::new(1);
    site.compile_library("fragile", &format!("#include <time.h>\n{source}"));
    site.edit_configuration("\"inverter\"", "'fragile'\ncontroller_library = 'libfragile.so'");
    site.start_nodes();
    site.run_command(&format_dispatch("--all", 900, RUN), 0);
    site
}

#[test]
#[should_panic(expected = "the trip has waited for the table")]
fn known_issue_a_trip_that_first_needs_a_slow_table_takes_effect_in_its_period() {
    let site = start_site_with_slow_table();
    let period = quorumloop_node::read_system_clock().now / 20_000_000 + 100;
    let arguments = format_dispatch(&format!("--all --activation-period {period}"), 14, TRIP);
    let output = site.create_command(&arguments).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && parse_effect_period(&text) <= period + 10,
        "the trip has waited for the table: period={period}, {output:?}"
    );
}

#[test]
fn a_command_whose_step_computes_a_table_takes_effect_once_that_is_complete() {
    for mode in [RUN, TRIP] {
        let site = start_site_with_slow_table();
        // It may end before the table is complete, and then reports the command as not confirmed.
        site.create_command(&format_dispatch("--all", 14, mode)).output().unwrap();
        wait_until("status shows the command", || site.fetch_commands()[0]["values"][0][1] == 14.0);
    }
}

#[test]
fn a_replaced_library_blocks_no_command_and_makes_a_stop_unsafe() {
    let site = start_fragile_site();
    site.compile_library("new", &FRAGILE_CONTROLLER.replace("GAIN", "2"));
    fs::rename(site.get_path("libnew.so"), site.get_path("libfragile.so")).unwrap();
    site.run_command(&format_dispatch("--all", 0, TRIP), 0);
    wait_until("the controller is the reason against the stop", || {
        site.run_command("status --safe-to-stop replica0", 1)
            .contains("would refuse it after a restart: its controller")
    });

    site.compile_library("other", &FRAGILE_CONTROLLER.replace("GAIN", "1").replace("fragile", "other"));
    fs::write(site.get_path("libnew.so"), "truncated").unwrap();
    for file_name in ["libother.so", "libnew.so"] {
        fs::rename(site.get_path(file_name), site.get_path("libfragile.so")).unwrap();
        assert!(site.run_command(&format_dispatch("--all", 0, TRIP), 0).contains("without the controller_library"));
    }
}

#[test]
fn status_and_replace_work_on_a_host_without_the_library() {
    let site = start_fragile_site();
    site.run_command(&format_dispatch("--all", 100, RUN), 0);
    fs::remove_file(site.get_path("libfragile.so")).unwrap();
    assert_eq!(site.wait_for_recovery()["commands"][0]["values"][0], serde_json::json!(["active_power_kw", 100.0]));
    assert!(site.run_command("status --safe-to-stop replica0", 2).contains("libfragile.so"));
    site.edit_configuration(
        "\ncluster_id",
        "\nride_through = { hold_until_miss = 1, ramp_until_miss = 2, latch_at_miss = 3, ramped_setpoints = ['power'] }\ncluster_id",
    );
    site.run_command("replace replica2", 0);
}

#[test]
fn a_correction_with_the_same_activation_stays_in_force() {
    const LOOP_COUNT: usize = 6;
    let site = start_site(LOOP_COUNT);
    let period = parse_effect_period(&site.run_command(&format_dispatch("--all", 0, RUN), 0)) + 400;
    let mut processes = Vec::new();
    for power_kw in [2000, 200] {
        for loop_id in 0..LOOP_COUNT {
            let arguments = format_dispatch(&format!("--loop {loop_id} --activation-period {period}"), power_kw, RUN);
            processes.push(site.create_command(&arguments).stdout(Stdio::null()).spawn().unwrap());
        }
        wait_until("the commands are pending", || {
            let groups = site.fetch_commands();
            let find_last = |group: &serde_json::Value| group["pending"].as_array()?.last()?["values"][0][1].as_f64();
            groups.as_array().unwrap().iter().all(|group| find_last(group) == Some(power_kw.into()))
        });
    }
    // No step gets the values of the first commands.
    let statuses = Vec::from_iter(processes.into_iter().map(|mut process| process.wait().unwrap().code()));
    assert_eq!(statuses, [[Some(1); LOOP_COUNT], [Some(0); LOOP_COUNT]].concat());
    let commands = site.fetch_commands();
    assert!(commands.as_array().unwrap().iter().all(|group| group["values"][0][1] == 200.0), "{commands}");
}

#[test]
fn a_command_for_all_loops_reaches_those_that_the_configuration_lacks() {
    let site = start_site(8);
    site.edit_configuration("loop_count = 8", "loop_count = 2");
    for (target, last_loop) in [("--all", 7), ("--site site0", 7), ("--loop 0,1", 1)] {
        let output = site.run_command(&format_dispatch(target, 0, TRIP), 0);
        assert!(output.contains(&format!("took effect on loops 0 to {last_loop} ")), "{output}");
    }
}

#[test]
fn status_does_not_take_the_word_of_replicas_that_lag_for_the_absence_of_a_command() {
    let mut site = start_site(1);
    site.stop_node("replica3", Signal::KILL);
    site.run_command(&format_dispatch("--all", 0, TRIP), 0);
    site.stop_replicas(Signal::KILL);
    fs::remove_dir_all(site.get_path("data/replica1")).unwrap();
    for name in ["replica1", "replica3"] {
        site.start_node(name);
        wait_until("the replica answers", || site.fetch_node_status(name)["version"].is_string());
    }
    assert_eq!(site.fetch_commands()[0]["state"], "unknown");
}

#[test]
fn status_shows_a_converted_command_before_the_loop_resumes() {
    let mut site = start_site(1);
    site.stop_node("replica3", Signal::KILL);
    site.run_command(&format_dispatch("--all --sequence 100", 0, TRIP), 0);
    site.stop_replicas(Signal::KILL);
    site.edit_configuration("period_us = 20000", "period_us = 33000");
    // Two replicas cannot start an epoch.
    ["replica0", "replica1"].into_iter().for_each(|name| site.start_node(name));
    wait_until("status shows the trip", || site.fetch_commands()[0]["sequence"] == 100);
}

#[test]
fn a_full_standard_output_does_not_change_the_exit_status_of_dispatch() {
    let (site, full_device) = (start_site(1), File::options().write(true).open("/dev/full").unwrap());
    let output = site.create_command(&format_dispatch("--all", 0, RUN)).stdout(full_device).output().unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("took effect"), "{output:?}");
}

#[test]
fn status_asks_again_when_a_busy_replica_closes_the_connection() {
    let (site, has_closed) = (start_site(1), <[AtomicBool; 4]>::default());
    site.start_proxies(move |request| match has_closed[request.replica].swap(true, Relaxed) {
        true => request.forward_to_replica(),
        false => Err(ErrorKind::ConnectionReset.into()),
    });
    let output = site.create_command("status --config proxied.toml").output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("replica3") && !text.contains("no answer"), "{text}");
}

#[test]
fn a_command_that_all_replicas_lose_at_its_activation_is_repeated() {
    let mut site = start_site(1);
    let mut trip =
        site.create_command(&format_dispatch("--all --delay-ms 2000", 0, TRIP)).stdout(Stdio::null()).spawn().unwrap();
    (0..4).for_each(|replica| site.wait_for_log(&format!("replica{replica}"), "accepted a command"));
    site.stop_replicas(Signal::KILL);
    std::thread::sleep(std::time::Duration::from_secs(2));
    site.start_replicas();
    assert!(trip.wait().unwrap().success());
}

#[test]
fn the_longest_delay_is_accepted_with_a_period_that_does_not_divide_it() {
    let mut site = Site::new(1);
    site.edit_configuration("period_us = 20000", "period_us = 35000");
    site.start_nodes();
    let process = site.create_command(&format_dispatch("--all --delay-ms 60000", 0, RUN)).spawn().unwrap();
    site.processes.insert("dispatch", process);
    site.wait_for_log("replica0", "accepted a command");
}

#[test]
fn a_site_without_a_quorum_does_not_delay_the_repetition_of_a_trip_on_another() {
    let mut site = Site::create_empty();
    let format_hosts =
        |hosts: &[u8]| Vec::from_iter(hosts.iter().map(|host| format!("{}.{host}", site.subnet))).join(",");
    let [replicas, first_site, second_site] = [&[1, 2, 3, 4, 21, 22, 23, 24][..], &[5, 6], &[7, 8]].map(format_hosts);
    // At this period, `dispatch` waits longer for the effect on site1 than the test waits for the log.
    site.run_command(
        &format!("init --replicas {replicas} --site {first_site} --site {second_site} --period-us 250000 --parameter reading_age_max_ms=500"),
        0,
    );
    site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
    site.edit_configuration("\nsites_per_shard", "\n# sites_per_shard");
    let names = ["replica0", "replica1", "replica2", "replica3", "replica4"];
    names.into_iter().for_each(|name| site.start_node(name));
    names.into_iter().for_each(|name| site.wait_for_log(name, "is running"));
    let once = Once::new();
    site.start_proxies(move |request| {
        if request.is_submission() {
            once.call_once(|| std::thread::sleep(std::time::Duration::from_millis(1100)));
        }
        request.forward_to_replica()
    });
    let process = site.create_command(&format_dispatch("--config proxied.toml --all", 0, TRIP)).spawn().unwrap();
    site.processes.insert("dispatch", process);
    site.wait_for_log("replica0", "accepted a command for loop 0");
}

#[test]
fn a_command_that_waits_for_the_replicas_does_not_end_a_trip_that_was_confirmed_meanwhile() {
    let site = start_site(1);
    let (trip, once) =
        (Mutex::new(site.create_command(&format_dispatch("--all --delay-ms 500", 0, TRIP))), Once::new());
    site.start_proxies(move |request| {
        once.call_once(|| assert!(trip.lock().unwrap().output().unwrap().status.success()));
        request.forward_to_replica()
    });
    site.run_command(&format_dispatch("--config proxied.toml --all", 900, RUN), 1);
    wait_until("status shows the trip", || site.fetch_commands()[0]["values"][2][1] == f64::from(TRIP));
}
