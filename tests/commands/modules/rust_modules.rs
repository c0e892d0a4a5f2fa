//! Controllers in Rust, built with `export_controller!`.

use super::fixture::{PERIOD_NS, load_module};
use crate::fixture::run_binary;
use quorumloop_controller::{Registration, Registry, defer_optimization};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");

/// `file_name` is relative to Cargo's output directory.
fn build_rust_module(options: &str, file_name: &str) -> PathBuf {
    let mut command = Command::new(Path::new(ROOT).join("scripts/build-rust-module"));
    let output = command.args(options.split(' ')).stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "{options}");
    Path::new(String::from_utf8(output.stdout).unwrap().trim_end()).join(file_name)
}

fn build_inverter() -> PathBuf {
    build_rust_module("--package quorumloop-inverter --example inverter_module", "examples/inverter_module.wasm")
}

/// Returns each application and miss of a simulation, without its times and signatures.
fn simulate_scenario(directory: &Path, scenario: &str, options: &str) -> Vec<serde_json::Value> {
    let output_directory = tempfile::tempdir_in(directory).unwrap();
    let output_directory = output_directory.path().display();
    fs::write(directory.join("event.toml"), scenario).unwrap();
    run_binary(directory, &format!("simulate event.toml --output-directory {output_directory}"), 0);
    let export = run_binary(directory, &format!("export {output_directory}{options}"), 0);
    let lines = export.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
    lines.filter(|line| line["type"] == "applied").map(|line| line["setpoints"].clone()).collect()
}

#[test]
#[ignore = "needs Rust's wasm32 target"]
fn the_inverter_gives_the_bits_of_the_native_one_over_the_recorded_grid_events() {
    let directory = tempfile::tempdir().unwrap();
    let events = [
        ("inverter-50hz", "gb-2019-08-09-frequency.csv'\nstart_s = 25", 30_000),
        ("inverter", "comtrade/line-fault-1999-binary.cfg'", 2000),
        ("inverter", "comtrade/line-to-line-1997-binary.cfg'", 2000),
    ];
    for (name, file, duration_ms) in events {
        let example = if name == "inverter" { "inverter_module" } else { "inverter_50hz_module" };
        let path = build_rust_module(
            &format!("--package quorumloop-inverter --example {example}"),
            &format!("examples/{example}.wasm"),
        );
        let scenario = format!(
            "loop_count = 1\nduration_ms = {duration_ms}\n[[event]]\nkind = 'trace'\nat_ms = 200\nfile = '{ROOT}/tests/data/{file}"
        );
        let native = simulate_scenario(directory.path(), &format!("controller = '{name}'\n{scenario}"), "");
        let options = format!(" --controller-library {}", path.display());
        let module =
            simulate_scenario(directory.path(), &format!("controller_library = {path:?}\n{scenario}"), &options);
        let distinct_count = std::collections::HashSet::<_>::from_iter(&native).len();
        assert!(
            native.len() > duration_ms / 2 - 20 && distinct_count > 100,
            "{file}: {} {distinct_count}",
            native.len()
        );
        assert!(module == native, "{file}");
    }
}

#[test]
#[ignore = "needs Rust's wasm32 target"]
fn the_inverter_has_the_states_of_the_native_one_through_every_event_and_command() {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let (native, path): (&Registration, _) = (registry.get("inverter").unwrap(), build_inverter());
    let (module, (baseline, optimization)) =
        (load_module(&path).program, defer_optimization(|| load_module(&path).program));
    assert!(!optimization.is_empty(), "a replica without a cache would wait for the optimizing compiler");
    assert_eq!(module.get_description(), native.program.get_description());
    for (index, kind) in (0..).zip(&native.event_kinds) {
        let mut closed_loops = [&native.program, &module, &baseline].map(|program| {
            let plant = native.create_plant(&quorumloop::PlantSettings { loop_id: index, seed: 1, noise_scale: 1.0 });
            quorumloop::ClosedLoop::new(program.clone(), plant, index, PERIOD_NS)
        });
        for period in 0..3000 {
            for closed_loop in &mut closed_loops {
                match period {
                    500 => closed_loop.plant.start_event(kind),
                    2000 => closed_loop.command = Some(vec![-900.0, 300.0, (index % 4) as f32]),
                    2500 => closed_loop.context.is_state_lost = true,
                    _ => {}
                }
                closed_loop.run_period().unwrap();
            }
            let [expected, others @ ..] = &closed_loops;
            for other in others {
                assert!(other.state == expected.state && other.applied == expected.applied, "{kind}, period {period}");
            }
        }
    }
}

#[test]
#[ignore = "needs Rust's wasm32 target"]
fn the_inverter_passes_check_controller() {
    let path = build_inverter();
    let report = run_binary(Path::new(ROOT), &format!("check-controller {} --budget-us 100000", path.display()), 0);
    assert!(report.contains("PASS"), "{report}");
}

/// The commands of docs/tutorial.md.
#[test]
#[ignore = "needs Rust's wasm32 target"]
fn the_tank_compensates_a_leak_while_a_replica_lies() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::copy(build_rust_module("--package tank-module", "tank_module.wasm"), directory.join("tank.wasm")).unwrap();
    fs::copy(Path::new(ROOT).join("examples/tank-module/liar.toml"), directory.join("liar.toml")).unwrap();
    assert!(run_binary(directory, "check-controller tank.wasm --budget-us 100000", 0).contains("PASS"));
    let scenario = fs::read_to_string(directory.join("liar.toml")).unwrap();
    let valve =
        simulate_scenario(directory, &scenario, " --controller-library tank.wasm").pop().unwrap()[0].as_f64().unwrap();
    // A level of 2 m needs 0.5 before the leak and 0.625 after it.
    assert!((0.6..0.65).contains(&valve), "valve={valve}");
}
