//! Nodes whose controller is a WebAssembly module. `.ci/run modules` installs the toolchain and runs these tests.

use super::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;

const LIBRARY_OPTION: &str = "--controller-library defects.wasm";
const PERIOD_NS: i64 = 20_000_000;
// The selectors of `module_defects.c`.
const ABORT: u32 = 1008;
const ENDLESS_LOOP: u32 = 1010;
const SLOW_TABLE: u32 = 1017;

fn build_module(site: &Site, options: &str) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/module_defects.c");
    site.run_command(&format!("build-controller {source} --output defects.wasm -- -w{options}"), 0);
}

fn start_site(loop_count: usize) -> Site {
    let mut site = Site::new(loop_count);
    build_module(&site, "");
    site.edit_configuration("\"inverter\"", "'defects'\ncontroller_library = 'defects.wasm'");
    site.start_nodes();
    site
}

fn list_applications(site: &Site, loop_id: u32) -> Vec<Value> {
    site.export_lines_of_type(&format!("data/actuator0 --loops {loop_id} {LIBRARY_OPTION}"), "applied")
}

fn stop_and_check(mut site: Site) {
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let summary = site.run_command(&format!("check data {LIBRARY_OPTION}"), 0);
    assert!(summary.contains("violations 0") && summary.contains("new epochs 0, self-repairs 0"), "{summary}");
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_step_that_traps_or_runs_out_of_fuel_names_its_cause_and_cannot_block_a_trip() {
    let site = start_site(5);
    for (loop_id, selector, cause) in [(1, ABORT, "trapped with a call of abort"), (2, ENDLESS_LOOP, "ran out of fuel")]
    {
        site.run_command(&format!("dispatch --loop {loop_id} selector={selector} trip=0"), 0);
        site.wait_for_log("replica0", &format!("step failed on loop {loop_id}: the controller {cause}"));
        site.run_command(&format!("trip --loop {loop_id}"), 0);
        // The step under this trip still gets the selector.
        site.run_command(&format!("dispatch --loop {} selector={selector} trip=1", loop_id + 2), 0);
    }
    for loop_id in 1..5 {
        let is_tripped =
            || list_applications(&site, loop_id).last().is_some_and(|line| line["setpoints"] == json!([0.0, 1.0]));
        wait_until(&format!("loop {loop_id} applies its trip"), is_tripped);
    }
    let applications = list_applications(&site, 0);
    assert!(applications.iter().all(|line| line["setpoints"][1] == 0.0 && line["epoch"] == applications[0]["epoch"]));
    stop_and_check(site);
}

/// The table needs about 10 times a step's fuel.
#[test]
#[ignore = "needs clang for wasm32"]
fn a_trip_that_first_needs_a_slow_table_takes_effect_in_its_period() {
    let site = start_site(1);
    let period = quorumloop_node::read_system_clock().now / PERIOD_NS + 100;
    let output =
        site.run_command(&format!("dispatch --all --activation-period {period} selector={SLOW_TABLE} trip=1"), 0);
    assert!(crate::commands::parse_effect_period(&output) <= period + 10, "period={period}: {output}");
    wait_until("the trip is applied", || list_applications(&site, 0).iter().any(|line| line["setpoints"][1] == 1.0));
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_replica_rejoins_with_a_damaged_or_lost_cache_but_not_with_another_module() {
    let mut site = start_site(2);
    let cache_directory = site.get_path("cache/modules");
    let list_entries = || Vec::from_iter(cache_directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    let damage_entries = || list_entries().iter().for_each(|path| fs::write(path, vec![0xcc; 100_000]).unwrap());
    let delete_entries = || fs::remove_dir_all(&cache_directory).unwrap();
    for edit_cache in [&damage_entries as &dyn Fn(), &delete_entries] {
        site.run_command("status --safe-to-stop replica1 --wait-s 60", 0);
        site.stop_node("replica1", Signal::KILL);
        edit_cache();
        site.start_node("replica1");
        site.wait_for_recovery();
        assert_eq!(list_entries().len(), 2);
    }
    site.stop_node("replica1", Signal::KILL);
    fs::remove_dir_all(site.get_path("data/replica1")).unwrap();
    build_module(&site, " -O1");
    site.start_node("replica1");
    site.wait_for_log("replica0", "its controller differs");
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_module_that_traps_in_the_initial_state_of_a_later_loop_is_refused() {
    let site = Site::new(3);
    let source = include_str!("../../examples/c/pressure.c")
        .replace(
            "static void step(",
            "static void fail(void *state, uint32_t id) { if (id == 2) __builtin_trap(); }\nstatic void step(",
        )
        .replace(".version = 1,", ".version = 1, .initialize_state = fail,");
    fs::write(site.get_path("pressure.c"), source).unwrap();
    site.run_command("build-controller pressure.c --output pressure.wasm -- -w", 0);
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'pressure.wasm'");
    for (command, status) in [("replica replica0", 2), ("check-controller pressure.wasm", 1)] {
        let output = site.run_command(command, status);
        assert!(output.contains("the loop with id 2 has no initial state: the controller trapped"), "{output}");
    }
}

#[test]
#[ignore = "needs clang for wasm32"]
fn a_loop_that_apply_adds_runs_in_the_module_of_the_running_nodes() {
    let site = start_site(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.run_command("dispatch --loop 1 selector=0 trip=1", 0);
    wait_until("the trip is applied", || list_applications(&site, 1).iter().any(|line| line["setpoints"][1] == 1.0));
    stop_and_check(site);
}

#[test]
#[ignore = "needs clang for wasm32"]
fn modules_replace_a_library_and_each_other() {
    let site = Site::start_integrators(3, "");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/integrator.c");
    for (name, version, conversion) in [("first", 1, 1), ("second", 2, 1), ("trapping", 2, 2)] {
        let options = format!("-DVERSION={version} -DCONVERSION={conversion}");
        site.run_command(&format!("build-controller {source} --output {name}.wasm -- {options}"), 0);
    }
    site.expect_refusal("deploy trapping.wasm --all", "the conversion of a state fails: the controller trapped");
    crate::programs::check_continuous_switches(&site, "first.wasm", "second.wasm");
}

#[test]
#[ignore = "needs clang for wasm32"]
fn each_loop_runs_the_module_or_the_library_of_the_model() {
    crate::parameter_model::check_conversions(4, |site| {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/integrator.c");
        site.run_command(&format!("build-controller {source} --output second.wasm -- -DVERSION=2 -DCONVERSION=1"), 0);
        "second.wasm"
    });
}
