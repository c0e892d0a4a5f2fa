//! The benchmark matrix, as scenarios.

use std::collections::BTreeMap;

/// A few loops with a slow step, and a few whose sensors lose frames.
const UNEVEN_LOAD: &str = r#"
[[load]]
loops = [5, 88, 141]
extra_step_us = 100
noise_scale = 20

[[fault]]
kind = "link"
from = ["sensors"]
loops = [17, 120, 190]
loss = 0.02
"#;

const LIAR: &str = r#"
[[fault]]
kind = "equivocate"
node = "replica3"

[[fault]]
kind = "false_output"
node = "replica3"
"#;

const FAULTS: [(&str, &str); 7] = [
    ("none", ""),
    ("crash", "[[fault]]\nkind = 'crash'\nnode = 'replica3'\n"),
    ("liar", LIAR),
    ("withhold", "[[fault]]\nkind = 'withhold'\nnode = 'replica3'\n"),
    ("flood", "[[fault]]\nkind = 'flood'\nnode = 'replica3'\nrate_per_s = 100000\n"),
    ("pause", "[[fault]]\nkind = 'pause'\nnode = 'replica3'\nat_ms = 0.7\nduration_ms = 300\nrepeat_ms = 1000.3\n"),
    ("restart", "[[fault]]\nkind = 'restart'\nnode = 'replica3'\nat_ms = 0.7\nrepeat_ms = 1000.3\n"),
];

pub struct Case {
    pub name: String,
    /// Top-level keys, one per line.
    keys: String,
    tables: String,
}

impl Case {
    /// Returns the scenario. Each of `overrides` is a `key = value` line that replaces earlier ones of that key.
    pub fn format_scenario(&self, overrides: &[String]) -> String {
        let lines = self.keys.lines().chain(overrides.iter().map(String::as_str));
        let lines: BTreeMap<_, _> = lines.map(|line| (line.split('=').next().map(str::trim), line)).collect();
        lines.into_values().chain([&self.tables[..]]).collect::<Vec<_>>().join("\n")
    }
}

/// One loop whose step takes `step_us`, with 150 us of delay on every link.
fn create_slow_step_case(execution: &str, step_us: u32) -> (String, String, String) {
    let liar = if execution == "unreplicated" { "" } else { LIAR };
    let tables = format!("[[load]]\nextra_step_us = {step_us}\n[[fault]]\nkind = 'link'\ndelay_us = 150\n{liar}");
    (format!("step-{step_us}/{execution}"), format!("loop_count = 1\nexecution = '{execution}'"), tables)
}

pub fn create_cases() -> Vec<Case> {
    let create = |name: &str, keys: &str, tables: &str| (name.to_owned(), keys.to_owned(), tables.to_owned());
    let fleet = FAULTS.map(|(name, fault)| create(&format!("fleet/{name}"), "", &format!("{UNEVEN_LOAD}{fault}")));
    let site = FAULTS.map(|(name, fault)| create(&format!("site/{name}"), "loop_count = 1", fault));
    let others = [
        create("latency/liar", "", LIAR),
        create("latency/sequential", "execution = 'sequential'", LIAR),
        create("latency/unreplicated", "execution = 'unreplicated'", ""),
        create("latency/droop", "controller = 'droop'", ""),
        create("recovery/none", "", "[[fault]]\nkind = 'divergent_sensor'\n"),
        create("recovery/liar", "", &format!("[[fault]]\nkind = 'divergent_sensor'\n{LIAR}")),
        create("recovery/crash", "", &format!("[[fault]]\nkind = 'divergent_sensor'\n{}", FAULTS[1].1)),
        create("capacity/none", "controller = 'droop'\nloop_count = 2000", ""),
        create("capacity/liar", "controller = 'droop'\nloop_count = 2000", LIAR),
    ];
    let slow_steps = [600, 1100, 1200, 1300, 1400, 1500, 1600]
        .into_iter()
        .flat_map(|step_us| ["eager", "sequential", "unreplicated"].map(|mode| create_slow_step_case(mode, step_us)));
    let cases = fleet.into_iter().chain(site).chain(others).chain(slow_steps);
    cases.map(|(name, keys, tables)| Case { name, keys, tables }).collect()
}
