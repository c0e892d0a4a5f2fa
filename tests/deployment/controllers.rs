//! What a node executes of a C controller before its first real step.

use super::{Site, wait_until};
use rustix::process::Signal;
use std::fs;

/// The step of the example starts with `statements`. All builds have one fingerprint.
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

/// The step of period 50 is slow in the first two runs, as if the host had preempted it in both.
#[test]
fn preflight_does_not_count_a_step_that_is_slow_in_only_two_of_its_runs() {
    let statements = "static int run_count; if (input->period == 50 && ++run_count <= 2) usleep(20000);";
    wait_until("preflight has the time for a third run", || estimate_step_duration_us(statements) < 20_000);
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

/// A step of 2 ms is a tenth of the period. It appends a byte to the file `steps`, if that exists.
#[test]
fn a_restarted_replica_executes_at_most_2_steps_while_its_peers_are_down() {
    let mut site = start_site(
        "extern int open(const char *, int, ...); int file = open(\"steps\", 02001); usleep(2000);
        if (file >= 0 && write(file, \"\", 1) == 1) close(file);",
    );
    for index in 0..4 {
        site.stop_node(&format!("replica{index}"), Signal::KILL);
    }
    fs::remove_file(site.get_path("replica0.log")).unwrap();
    fs::write(site.get_path("steps"), "").unwrap();
    site.start_node("replica0");
    site.wait_for_log("replica0", "is running at");
    let step_count = fs::read(site.get_path("steps")).unwrap().len();
    assert!((1..=2).contains(&step_count), "step_count={step_count}");
}

#[test]
fn a_command_executes_no_step_of_the_operators_build() {
    let site = start_site("");
    compile_controller(&site, "sleep(1000);");
    site.run_command("dispatch --loop 0 target_bar=5", 0);
}

#[test]
fn a_replica_refuses_a_table_that_would_give_a_loop_the_parameters_of_another() {
    let site = Site::new(2);
    compile_controller(
        &site,
        "static double cached; if (!cached) cached = input->parameters[0]; setpoints[0] = cached; return;",
    );
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    site.edit_configuration("[[site]]", "[[site]]\nloop_parameters.1 = { speed_max = 0.5 }");
    let output = site.run_command("replica replica0", 2);
    assert!(output.contains("which differ in speed_max"), "{output}");
}
