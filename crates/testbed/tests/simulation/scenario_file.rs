//! Reading scenario files: the shipped ones, and the errors of bad ones.

use crate::fixture::*;
use quorumloop_scenario::{Disk, FaultKind, Scenario};
use std::path::Path;

fn parse_scenario(text: &str) -> Result<Scenario, String> {
    Scenario::parse(text, "site.toml", &create_registry()).map_err(|error| error.to_string())
}

#[test]
fn the_default_sensor_delay_follows_the_loop_count() {
    for (text, expected_us) in [
        ("loop_count = 50", 0),
        ("loop_count = 125", 150),
        ("loop_count = 200", 300),
        ("loop_count = 999", 300),
        ("loop_count = 2000", 400),
        ("loop_count = 9000", 400),
        ("loop_count = 2000\ndelay_bound_us = 240", 80),
        ("loop_count = 2000\nperiod_us = 10000", 2000),
        ("loop_count = 2000\nsensor_delay_us = 0", 0),
    ] {
        assert_eq!(parse_scenario(text).unwrap().timing.sensor_delay_ns, expected_us * 1000, "{text}");
    }
}

#[test]
fn an_error_names_the_file_the_key_and_the_value() {
    let top_level = [
        "loop_count = 0",
        "loop_count = -3",
        "loop_count = 'many'",
        "loops_count = 5",
        "duration_ms = 1",
        "duration_ms = inf",
        "period_us = 50",
        "delay_bound_us = 251",
        "sensor_delay_us = 401",
        "sensor_delay_us = -1",
        "candidate_limit = 65",
        "worker_count = 0",
        "shard_size = 513",
        "execution = 'lazy'",
        "controller = 'boiler'",
    ];
    let in_tables = [
        ("[[load]]", "extra_step_us = -1"),
        ("[[load]]", "loops = [200]"),
        ("[[event]]", "kind = 'eclipse'"),
        ("[[fault]]", "kind = 'meltdown'"),
        ("[[fault]]\nkind = 'crash'", "node = 'replica4'"),
        ("[[fault]]\nkind = 'withhold'", "node = 'sensors'"),
        ("[[fault]]\nkind = 'crash'\nnode = 'replica0'", "at_ms = 10001"),
        ("[[fault]]\nkind = 'pause'\nnode = 'replica0'", "duration_ms = 0"),
        ("[[fault]]\nkind = 'restart'\nnode = 'replica0'", "disk = 'wet'"),
        ("[[fault]]\nkind = 'equivocate'\nnode = 'replica0'", "variant_count = 0"),
        ("[[fault]]\nkind = 'link'", "loss = 1.5"),
        ("[[fault]]\nkind = 'link'", "from = ['router']"),
        ("[[fault]]\nkind = 'partition'", "sides = [['replica1'], ['replica1']]"),
    ];
    for (context, line) in top_level.map(|line| ("", line)).into_iter().chain(in_tables) {
        let error = parse_scenario(&format!("{context}\n{line}\n")).expect_err(line);
        let (key, value) = line.split_once(" = ").unwrap();
        let value = value.split(',').next().unwrap().trim_matches(['\'', '[', ']']);
        assert!(error.starts_with("site.toml: ") && error.contains(key) && error.contains(value), "{line}: {error}");
    }
}

#[test]
fn a_missing_key_and_a_key_of_another_kind_are_named_with_their_table() {
    for (text, expected) in [
        ("fault = [{ kind = 'link' }, { kind = 'crash' }]", "[[fault]] number 2: the key node is missing"),
        ("fault = [{ kind = 'link', disk = 'old' }]", "disk = \"old\" does not apply to kind = \"link\""),
        ("load = [{ noise_scale = 2, at_ms = 5 }]", "[[load]] number 1: noise_scale applies to the whole run"),
    ] {
        let error = parse_scenario(text).expect_err(text);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_byte_order_mark_and_windows_line_endings_are_accepted() {
    let scenario = parse_scenario("\u{feff}loop_count = 3\r\n[[fault]]\r\nkind = 'pause'\r\nnode = 'Replica1'\r\n");
    assert_eq!(scenario.map(|scenario| (scenario.loop_count, scenario.faults.len())), Ok((3, 1)));
}

#[test]
fn a_crash_ends_with_a_restart_and_a_restart_ends_a_lie() {
    let text = "duration_ms = 25\nfault = [{ kind = 'withhold', node = 'replica0' },
                { kind = 'crash', node = 'replica0', at_ms = 1.5, duration_ms = 2, repeat_ms = 20 }]";
    let faults = parse_scenario(text).unwrap().faults.into_iter();
    let faults: Vec<_> =
        faults.map(|fault| (fault.kind, fault.interval.start / 1000..fault.interval.end / 1000)).collect();
    let expected = [
        (FaultKind::Withhold, 0..3500),
        (FaultKind::Crash, 1500..3500),
        (FaultKind::Restart(Disk::Intact), 3500..3500),
        (FaultKind::Crash, 21_500..23_500),
        (FaultKind::Restart(Disk::Intact), 23_500..23_500),
    ];
    assert_eq!(faults, expected);
}

#[test]
fn every_shipped_scenario_is_valid() {
    let entries = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")).unwrap();
    let paths = entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "toml"));
    let scenarios: Vec<_> = paths.map(|path| Scenario::read_file(&path, &create_registry()).unwrap()).collect();
    assert!(scenarios.iter().any(|scenario| !scenario.faults.is_empty()));
}
