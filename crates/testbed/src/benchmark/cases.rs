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

/// Casts no vote that proves it faulty, and keeps every slot contested.
const QUIET_LIAR: &str = r#"
[[fault]]
kind = "equivocate"
node = "replica3"
withholds_commits = true

[[fault]]
kind = "false_output"
node = "replica3"
"#;

/// The most expensive input within the budget of a large shard's link; see `journal/link-budget.md`.
const BUDGET_FLOOD: &str = "[[fault]]\nkind = 'budget_flood'\nnode = 'replica3'\ninput = 'deferred_masks'\n";

/// Of the combinations that `journal/strict-checker.md` compares, this delays the correct replicas the most. It votes, so
/// that rounds wait for it, but never relays. It lies differently to each peer in each loop, and floods every link.
const WORST_LIAR: &str = r#"
[[fault]]
kind = "random_lies"
node = "replica3"

[[fault]]
kind = "omit"
node = "replica3"
messages = ["decision", "relay"]

[[fault]]
kind = "budget_flood"
node = "replica3"
input = "signatures"

[[fault]]
kind = "vote_flood"
node = "replica3"
is_signed = true

[[fault]]
kind = "false_output"
node = "replica3"
"#;

const FAULTS: [(&str, &str); 13] = [
    ("none", ""),
    ("crash", "[[fault]]\nkind = 'crash'\nnode = 'replica3'\n"),
    ("liar", LIAR),
    ("quiet-liar", QUIET_LIAR),
    ("worst-liar", WORST_LIAR),
    ("withhold", "[[fault]]\nkind = 'withhold'\nnode = 'replica3'\n"),
    ("flood", "[[fault]]\nkind = 'flood'\nnode = 'replica3'\nrate_per_s = 100000\n"),
    ("budget-flood", BUDGET_FLOOD),
    ("signature-flood", "[[fault]]\nkind = 'budget_flood'\nnode = 'replica3'\ninput = 'signatures'\n"),
    ("vote-flood", "[[fault]]\nkind = 'vote_flood'\nnode = 'replica3'\n"),
    ("signed-vote-flood", "[[fault]]\nkind = 'vote_flood'\nnode = 'replica3'\nis_signed = true\n"),
    ("pause", "[[fault]]\nkind = 'pause'\nnode = 'replica3'\nat_ms = 0.7\nduration_ms = 300\nrepeat_ms = 1000.3\n"),
    ("restart", "[[fault]]\nkind = 'restart'\nnode = 'replica3'\nat_ms = 0.7\nrepeat_ms = 1000.3\n"),
];

const SITE_KEYS: &str =
    "loop_count = 1\npolling = 'sleep'\nworker_count = 1\nsensor_worker_count = 1\nactuator_worker_count = 1";

pub struct Case {
    pub name: String,
    /// Copies of the scenario that run at once, each on processes of its own.
    pub site_count: u64,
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

/// One loop with a step of 1,000 us, one inconsistent source and a liar, with 120 us of delay on every link.
fn create_contested_step_case(execution: &str) -> (String, String, String) {
    let faults = "[[fault]]\nkind = 'link'\ndelay_us = 120\n[[fault]]\nkind = 'divergent_sensor'\nsources = ['ac']\n";
    let keys = format!("loop_count = 1\nworker_count = 6\nexecution = '{execution}'");
    (format!("contested-step/{execution}"), keys, format!("[[load]]\nextra_step_us = 1000\n{faults}{LIAR}"))
}

/// `step_us` of extra step time on all loops, for a quarter of the run or 1 s if that is less.
fn create_overload_case(step_us: u32, duration_ms: f64) -> (String, String, String) {
    let window_ms = (duration_ms / 4.0).min(1000.0);
    let tables = format!("[[load]]\nextra_step_us = {step_us}\nat_ms = {window_ms}\nduration_ms = {window_ms}\n");
    (format!("overload/{step_us}us"), "controller = 'droop'".into(), tables)
}

pub fn create_cases(duration_ms: f64) -> Vec<Case> {
    let create = |name: &str, keys: &str, tables: &str| (name.to_owned(), keys.to_owned(), tables.to_owned());
    let fleet = FAULTS.map(|(name, fault)| create(&format!("fleet/{name}"), "", &format!("{UNEVEN_LOAD}{fault}")));
    let site = FAULTS.map(|(name, fault)| create(&format!("site/{name}"), "loop_count = 1", fault));
    let others = [
        create("latency/liar", "", LIAR),
        create("latency/sequential", "execution = 'sequential'", LIAR),
        create("latency/unreplicated", "execution = 'unreplicated'", ""),
        create("steps/worker-1", "loop_count = 1", ""),
        create("steps/process-1", "loop_count = 1\nisolate_steps = true", ""),
        create("steps/worker-200", "", ""),
        create("steps/process-200", "isolate_steps = true", ""),
        create("latency/droop", "controller = 'droop'", ""),
        create("recovery/none", "", "[[fault]]\nkind = 'divergent_sensor'\n"),
        create("recovery/liar", "", &format!("[[fault]]\nkind = 'divergent_sensor'\n{LIAR}")),
        create("recovery/worst-liar", "", &format!("[[fault]]\nkind = 'divergent_sensor'\n{WORST_LIAR}")),
        create("recovery/crash", "", &format!("[[fault]]\nkind = 'divergent_sensor'\n{}", FAULTS[1].1)),
        create("capacity/none", "controller = 'droop'\nloop_count = 2000", ""),
        create("capacity/budget-flood", "controller = 'droop'\nloop_count = 2000", BUDGET_FLOOD),
        create("capacity/liar", "controller = 'droop'\nloop_count = 2000", LIAR),
    ];
    let slow_steps = [600, 1100, 1200, 1300, 1400, 1500, 1600]
        .into_iter()
        .flat_map(|step_us| ["eager", "sequential", "unreplicated"].map(|mode| create_slow_step_case(mode, step_us)));
    let create_sweep_case = |name: String, key: String| create(&name, &format!("controller = 'droop'\n{key}"), LIAR);
    let loops = [1, 20, 200, 600, 1000, 2000, 3000, 4000]
        .map(|count| create_sweep_case(format!("loops/{count}"), format!("loop_count = {count}")));
    let nodes =
        [4, 8, 16].map(|count| create_sweep_case(format!("nodes/{count}"), format!("replica_node_count = {count}")));
    let overloads = [50, 200, 1000].map(|step_us| create_overload_case(step_us, duration_ms));
    let soak = create("soak/random", "", "[random_faults]\n");
    let cases = fleet.into_iter().chain(site).chain(others).chain(slow_steps);
    let cases = cases.chain(["eager", "sequential"].map(create_contested_step_case));
    let cases = cases.chain(loops).chain(nodes).chain(overloads).chain([soak]);
    let sites = Case { name: "sites/20".into(), site_count: 20, keys: SITE_KEYS.into(), tables: LIAR.into() };
    cases.map(|(name, keys, tables)| Case { name, site_count: 1, keys, tables }).chain([sites]).collect()
}
