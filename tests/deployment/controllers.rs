//! What a node executes of a C controller before its first real step.

use super::{Site, wait_until};
use rustix::process::Signal;
use std::fs;

/// While the file `slow` exists, the trial run takes 17 minutes. The file `changed` alters its results.
const CHANGEABLE_TRIAL: &str = "if (input->period_ns == 2000000 && access(\"slow\", F_OK) == 0) sleep(1);
    if (input->period_ns == 2000000 && access(\"changed\", F_OK) == 0) return;";

/// The step of the example starts with `statements`, and only the trial run tells its builds apart.
fn compile_controller(site: &Site, statements: &str) {
    let source = include_str!("../../examples/c/pressure.c")
        .replace("controller_state *state =", &format!("{statements} controller_state *state ="))
        .replace(".version = 1,", ".version = 1, .parameter_hash = 9,");
    site.compile_library("pressure", &format!("#include <unistd.h>\n{source}"));
}

fn start_site(statements: &str) -> Site {
    let mut site = Site::new(1);
    compile_controller(&site, statements);
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    site.start_nodes();
    // A replica's own trial run may still be in progress, and the tests' files must not affect it.
    for name in ["replica0", "replica1"] {
        site.run_command(&format!("status --safe-to-stop {name} --wait-s 60"), 0);
    }
    site
}

#[test]
fn a_constant_that_is_computed_on_first_use_has_the_deployments_period() {
    let site = start_site(
        "static float period_ms; if (!period_ms) period_ms = input->period_ns / 1e6; setpoints[0] = period_ms; return;",
    );
    let list_applications = || site.list_applications("data/actuator0 --controller-library libpressure.so");
    wait_until("an application is recorded", || !list_applications().is_empty());
    assert_eq!(list_applications()[0]["setpoints"][0], 20.0);
}

#[test]
fn preflight_times_the_steps_under_commands_and_survives_one_that_crashes() {
    let site = Site::new(1);
    compile_controller(
        &site,
        "if (input->command && input->command[0] == 1) __builtin_trap();
        if (input->command && input->command[0] == 6 && input->period % 40 == 1) for (int index = 0; index < 25; index++) usleep(1000);",
    );
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    let table = site.run_command("preflight replica0 --wait-s 0 --duration-s 1", 1);
    assert!(table.lines().any(|line| line.starts_with("fail") && line.contains(" cores, ")), "{table}");
}

#[test]
fn preflight_fails_a_step_that_exceeds_the_period_once_in_100_periods() {
    let site = Site::new(1);
    compile_controller(&site, "if (input->period % 100 == 50) for (int index = 0; index < 25; index++) usleep(1000);");
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    let table = site.run_command("preflight replica0 --wait-s 0 --duration-s 1", 1);
    assert!(table.lines().any(|line| line.starts_with("fail") && line.contains(" cores, ")), "{table}");
}

/// Returns the time that `preflight` estimates for the steps of one period, with the `statements` of [`compile_controller`].
fn estimate_step_duration_us(statements: &str) -> u64 {
    let site = Site::new(1);
    compile_controller(&site, statements);
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    let table = site.run_command("preflight replica0 --wait-s 0 --duration-s 1", 1);
    table.split_once("loops take about ").unwrap().1.split(' ').next().unwrap().parse().unwrap()
}

/// On a loaded host the table ends after 5 to 6 s of elapsed time, because a step also times out after twice its limit of 5 s.
#[test]
fn preflight_does_not_count_a_table_of_3_s_that_a_command_first_needs() {
    let duration_us = estimate_step_duration_us(
        "static int has_table; extern long clock(void), time(long *);
        if (input->command && input->command[0] == 6 && input->period == 50 && !has_table) {
            for (long start = clock(), start_s = time(0); clock() - start < 3000000 && time(0) - start_s < 6;);
            has_table = 1;
        }",
    );
    assert!(duration_us < 2_000_000, "duration_us={duration_us}");
}

/// A stall of the host can end the timed run before the slow step.
#[test]
fn preflight_counts_a_slow_step_that_outlasts_the_timed_run() {
    let statements = "if (input->period == 105) for (int index = 0; index < 300; index++) usleep(1000);";
    wait_until("preflight counts the step", || estimate_step_duration_us(statements) >= 300_000);
}

#[test]
#[should_panic(expected = "preflight has not seen the slow step")]
fn known_issue_preflight_fails_a_slow_step_beyond_its_timed_steps() {
    let duration_us = estimate_step_duration_us(
        "if (input->period % 5000 == 2500) for (int index = 0; index < 1500; index++) usleep(1000);",
    );
    assert!(duration_us >= 1_500_000, "preflight has not seen the slow step: duration_us={duration_us}");
}

#[test]
fn preflight_fails_a_step_that_times_out_under_a_command() {
    let site = Site::new(1);
    compile_controller(
        &site,
        "if (input->command && input->command[0] == 6 && input->period == 50) for (volatile int index = 0;;) index = 1;",
    );
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    let table = site.run_command("preflight replica0 --wait-s 0 --duration-s 1", 1);
    assert!(table.lines().any(|line| line.starts_with("fail") && line.contains(" cores, ")), "{table}");
}

#[test]
fn a_rejoin_with_an_empty_disk_and_a_command_do_not_wait_for_the_trial_run() {
    let mut site = start_site(CHANGEABLE_TRIAL);
    fs::write(site.get_path("slow"), "").unwrap();
    site.stop_node("replica0", Signal::KILL);
    fs::remove_dir_all(site.get_path("data/replica0")).unwrap();
    site.start_node("replica0");
    site.wait_for_recovery();
    // The operator's host may have another build.
    compile_controller(&site, "sleep(1);");
    site.run_command("dispatch --loop 0 target_bar=5", 0);

    fs::rename(site.get_path("slow"), site.get_path("changed")).unwrap();
    site.wait_for_log("replica0", "not in its parameter hash");
    assert_eq!(site.processes.remove("replica0").unwrap().wait().unwrap().code(), Some(2));
}

#[test]
fn a_stop_is_unsafe_until_the_other_replicas_have_confirmed_their_fingerprints() {
    let mut site = start_site("if (input->period_ns == 2000000 && access(\"slow\", F_OK) == 0) sleep(1);");
    fs::write(site.get_path("slow"), "").unwrap();
    site.stop_node("replica0", Signal::TERM);
    site.start_node("replica0");
    site.wait_for_recovery();
    wait_until("the trial run is the reason against the stop", || {
        site.run_command("status --safe-to-stop replica1", 1).contains("the trial run of replica0 has not confirmed")
    });
    fs::remove_file(site.get_path("slow")).unwrap();
    site.run_command("status --safe-to-stop replica1 --wait-s 60", 0);
}

/// Two such replicas could sign the setpoints of their changed control law.
#[test]
fn a_shard_has_at_most_one_replica_with_an_unconfirmed_fingerprint() {
    let mut site = start_site(CHANGEABLE_TRIAL);
    for name in ["slow", "changed"] {
        fs::write(site.get_path(name), "").unwrap();
    }
    site.stop_node("replica0", Signal::TERM);
    site.start_node("replica0");
    site.wait_for_recovery();
    site.stop_node("replica1", Signal::TERM);
    fs::remove_file(site.get_path("replica1.log")).unwrap();
    site.start_node("replica1");
    let read_log = || fs::read_to_string(site.get_path("replica1.log")).unwrap();
    let is_running = || read_log().contains("is running at");
    wait_until("replica1 has asked its peers", || is_running() || read_log().contains("replica0 has not confirmed"));
    fs::remove_file(site.get_path("slow")).unwrap();
    wait_until("replica1 refuses its stored state", || is_running() || read_log().contains("carry_over"));
    assert!(!is_running(), "replica1 ran with a changed controller: {}", read_log());
}

#[test]
#[should_panic(expected = "replica0 votes with a changed controller")]
fn known_issue_a_parameter_outside_the_hash_lets_a_replica_vote_until_its_trial_run_ends() {
    let mut site =
        start_site("if (input->period_ns == 2000000 && access(\"changed\", F_OK) == 0) { sleep(1); return; }");
    fs::write(site.get_path("changed"), "").unwrap();
    site.stop_node("replica0", Signal::TERM);
    site.start_node("replica0");
    let read_log = || fs::read_to_string(site.get_path("replica0.log")).unwrap();
    let is_refused = || read_log().contains("carry_over");
    wait_until("replica0 has a fingerprint", || is_refused() || read_log().matches("is running at").count() == 2);
    assert!(is_refused(), "replica0 votes with a changed controller: {}", site.wait_for_recovery());
}
