//! Exit statuses, `report.json`, `check` and `export`.

use crate::fixture::Workspace;
use std::collections::BTreeSet;

#[test]
fn run_simulate_and_check_give_the_documented_report() {
    let workspace = Workspace::new(1500, &["kind = 'restart', node = 'replica1', at_ms = 100"]);
    for command in ["run", "simulate"] {
        let summary = workspace.run_binary(&format!("{command} scenario.toml --output-directory output"), 0);
        let outcome = workspace.read_outcome();
        let keys = "missed_ppm consecutive_miss_max stale_input_count rejoin_periods_max candidate_count_max \
                    eager_hit_ratio cpu_core_count memory_mib_max latency_us/p50 latency_us/p99 latency_us/p999 \
                    latency_us/p9999 latency_us/max";
        for key in keys.split(' ') {
            assert!(outcome.report.pointer(&format!("/{key}")).is_some_and(|value| value.is_number()), "{key}");
        }
        assert!(outcome.report["miss_causes"].is_object() && outcome.report["violations"].is_array());
        assert_eq!(outcome.get_count("/loop_period_count"), 2 * 150);
        assert_eq!(outcome.get_count("/applied_count") + outcome.get_count("/missed_count"), 2 * 150);
        assert_eq!(outcome.report["memory_mib_max"].as_f64() > Some(1.0), command == "run");

        let checked = workspace.run_binary("check output", 0);
        assert!(summary.starts_with(&checked), "{command}:\n{summary}\ncheck:\n{checked}");
        let types: BTreeSet<_> = outcome.lines.iter().map(|line| line["type"].as_str().unwrap()).collect();
        assert!(types.is_superset(&["applied", "decision", "frame", "rejoined"].into()), "{types:?}");
        assert!(outcome.lines.iter().all(|line| line["loop"] == 1));
    }
}

#[test]
fn check_exits_with_1_if_a_promise_was_violated() {
    let workspace = Workspace::new(100, &[]);
    workspace.run_binary("simulate scenario.toml --output-directory output", 0);
    // Under each other's keys, no replica's signature verifies.
    let mut manifest = workspace.read_json("output/manifest.json");
    manifest["nodes"].as_array_mut().unwrap()[2..].rotate_left(1);
    workspace.write_file("output/manifest.json", manifest.to_string());
    assert!(workspace.run_binary("check output", 1).contains("promise "));
}

#[test]
fn bad_usage_and_bad_input_exit_with_2_and_name_the_cause() {
    let workspace = Workspace::new(100, &["kind = 'pause', node = 'replica7'"]);
    workspace.write_file("valid.toml", "duration_ms = 10\nloop_count = 1");
    workspace.write_file("binary.toml", [0x80, 0xff]);
    for (arguments, expected) in [
        ("run scenario.toml", "scenario.toml: [[fault]] number 1: node = \"replica7\""),
        ("simulate scenario.toml", "scenario.toml: [[fault]] number 1: node = \"replica7\""),
        ("run absent.toml", "absent.toml"),
        ("simulate binary.toml", "binary.toml"),
        ("simulate", "<SCENARIO>"),
        ("run valid.toml --output-directory valid.toml/output", "cannot create valid.toml/output"),
        ("check absent", "absent/manifest.json"),
        ("export absent --loops x", "--loops"),
    ] {
        let text = workspace.run_binary(arguments, 2);
        assert!(text.contains(expected), "{arguments}: {text}");
    }
    assert!(!workspace.get_path().join("quorumloop-output").exists());
}
