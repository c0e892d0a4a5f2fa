//! The benchmark matrix, as scenarios.

use quorumloop_controller::Registry;
use quorumloop_files::cluster_keys::DEFAULT_CONTROLLER;
use quorumloop_launcher::format_default_scenario;
use std::collections::BTreeMap;

const SLOW_LOOPS: &str = "[[load]]\nloops = [5, 88, 141]\nextra_step_us = 100\nnoise_scale = 20\n";
const LOSSY_SENSORS: &str = "[[fault]]\nkind = 'link'\nfrom = ['sensors']\nloops = [17, 120, 190]\nloss = 0.02\n";

/// Casts no vote that proves it faulty, and keeps every slot contested.
const QUIET_LIAR: &str = r#"
[[fault]]
kind = "equivocate"
node = "replica3"
withholds_commits = true
focus_loop_count = 8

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

/// One loop, with the worker that a deployed node chooses on a host with 2 cores.
const SMALL_HOST_KEYS: &str =
    "loop_count = 1\nworker_count = 1\nsensor_worker_count = 1\nactuator_worker_count = 1\npolling = 'sleep'";

const DIVERGENT_SENSORS: &str = "[[fault]]\nkind = 'divergent_sensor'\n";

/// Beside a liar, no loop then has 3 equal observations.
const LOST_FRAMES: &str = "[[fault]]\nkind = 'link'\nfrom = ['sensors']\nto = ['replica1']\nloss = 1.0\n";

const FAULTS: [(&str, &str); 9] = [
    ("none", ""),
    ("crash", "[[fault]]\nkind = 'crash'\nnode = 'replica3'\n"),
    ("quiet-liar", QUIET_LIAR),
    ("worst-liar", WORST_LIAR),
    ("withhold", "[[fault]]\nkind = 'withhold'\nnode = 'replica3'\n"),
    ("flood", "[[fault]]\nkind = 'flood'\nnode = 'replica3'\nrate_per_s = 100000\n"),
    ("budget-flood", BUDGET_FLOOD),
    ("pause", "[[fault]]\nkind = 'pause'\nnode = 'replica3'\nat_ms = 0.7\nduration_ms = 300\nrepeat_ms = 1000.3\n"),
    ("restart", "[[fault]]\nkind = 'restart'\nnode = 'replica3'\nat_ms = 0.7\nrepeat_ms = 1000.3\n"),
];

/// What a case changes about the machine.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Machine {
    Whole,
    /// Only this many, without real-time priority.
    Cores(usize),
    /// This share of each core's time is taken away.
    Interference(f64),
    Namespaces,
}

pub struct Case {
    pub name: String,
    pub(crate) machine: Machine,
    /// Top-level keys, one per line.
    keys: String,
    tables: String,
}

impl Case {
    fn new(name: impl Into<String>, keys: impl Into<String>, tables: &[&str]) -> Self {
        Self { name: name.into(), machine: Machine::Whole, keys: keys.into(), tables: tables.concat() }
    }

    fn with_machine(self, machine: Machine) -> Self {
        Self { machine, ..self }
    }

    /// Returns the scenario. `defaults` and `overrides` are `key = value` lines that the case's keys replace, and that
    /// replace those.
    pub fn format_scenario(&self, defaults: &[String], overrides: &[String]) -> String {
        let lines =
            defaults.iter().map(String::as_str).chain(self.keys.lines()).chain(overrides.iter().map(String::as_str));
        let lines: BTreeMap<_, _> = lines.map(|line| (line.split('=').next().map(str::trim), line)).collect();
        lines.into_values().chain([&self.tables[..]]).collect::<Vec<_>>().join("\n")
    }
}

/// The built-in scenario of `run`, with its own duration and its recording.
fn create_default_case(name: &str, core_count: usize, registry: &Registry) -> Option<Case> {
    let text = format_default_scenario(core_count, registry.get(DEFAULT_CONTROLLER).ok()?);
    let (keys, tables) = text.split_at(text.find("[[")?);
    Some(Case::new(format!("default/{name}"), format!("recording_budget_mib = 4096\n{keys}"), &[tables]))
}

/// 200 loops on one worker per node, for the work of one replica.
fn create_work_cases(duration_ms: f64) -> [Case; 6] {
    let keys = "worker_count = 1\nsensor_worker_count = 1\nactuator_worker_count = 1";
    let commands = String::from_iter((1..(duration_ms / 100.0) as usize).map(|index| {
        format!("[[command]]\nat_ms = {}\nloops = [{}]\nvalues = [900, 0, 1]\n", 100 * index, 37 * index % 200)
    }));
    // The interval is no multiple of the period, so the stall starts in each phase of it.
    let stall = "[[fault]]\nkind = 'pause'\nnode = 'replica1'\nat_ms = 50\nduration_ms = 1\nrepeat_ms = 100.3\n";
    [
        Case::new("work/even", keys, &[QUIET_LIAR]),
        Case::new("work/uneven", keys, &[LOSSY_SENSORS, &commands, QUIET_LIAR]),
        Case::new("work/worst-liar", keys, &[WORST_LIAR]),
        Case::new("work/stall", keys, &[stall, QUIET_LIAR]),
        Case::new("work/divergent", keys, &[DIVERGENT_SENSORS, QUIET_LIAR]),
        Case::new("work/lost-frames", keys, &[LOST_FRAMES, QUIET_LIAR]),
    ]
}

/// One loop whose step takes `step_us`, with 150 us of delay on every link.
fn create_slow_step_case(execution: &str, step_us: u32) -> Case {
    let liar = if execution == "unreplicated" { "" } else { QUIET_LIAR };
    let tables = format!("[[load]]\nextra_step_us = {step_us}\n[[fault]]\nkind = 'link'\ndelay_us = 150\n");
    Case::new(
        format!("step-{step_us}/{execution}"),
        format!("loop_count = 1\nexecution = '{execution}'"),
        &[&tables, liar],
    )
}

/// One loop with a step of 1,000 us, one inconsistent source and a liar, with 120 us of delay on every link.
fn create_contested_step_case(execution: &str) -> Case {
    let faults = "[[fault]]\nkind = 'link'\ndelay_us = 120\n[[fault]]\nkind = 'divergent_sensor'\nsources = ['ac']\n";
    let keys = format!("loop_count = 1\nworker_count = 6\nexecution = '{execution}'");
    Case::new(format!("contested-step/{execution}"), keys, &["[[load]]\nextra_step_us = 1000\n", faults, QUIET_LIAR])
}

/// `step_us` of extra step time on all loops, for a quarter of the run or 1 s if that is less.
fn create_overload_case(step_us: u32, duration_ms: f64) -> Case {
    let window_ms = (duration_ms / 4.0).min(1000.0);
    let tables = format!("[[load]]\nextra_step_us = {step_us}\nat_ms = {window_ms}\nduration_ms = {window_ms}\n");
    Case::new(format!("overload/{step_us}us"), "controller = 'droop'", &[&tables])
}

pub fn create_cases(duration_ms: f64, registry: &Registry) -> Vec<Case> {
    let create_liar_case = |name: &str, keys: &str| Case::new(name, keys, &[QUIET_LIAR]);
    let create_sweep_case =
        |name: String, key: String| create_liar_case(&name, &format!("controller = 'droop'\n{key}"));
    let mut cases = Vec::from(create_work_cases(duration_ms));
    cases.extend(
        FAULTS.map(|(name, fault)| Case::new(format!("fleet/{name}"), "", &[SLOW_LOOPS, LOSSY_SENSORS, fault])),
    );
    cases.extend(FAULTS.map(|(name, fault)| Case::new(format!("site/{name}"), "loop_count = 1", &[fault])));
    cases.extend([
        create_liar_case("latency/200", ""),
        create_liar_case("latency/sequential", "execution = 'sequential'"),
        Case::new("latency/unreplicated", "execution = 'unreplicated'", &[]),
        create_liar_case("steps/process-1", "loop_count = 1\nisolate_steps = true"),
        create_liar_case("steps/process-200", "isolate_steps = true"),
        Case::new("divergent/200", "", &[DIVERGENT_SENSORS, QUIET_LIAR]),
        Case::new("divergent/400", "loop_count = 400", &[DIVERGENT_SENSORS, QUIET_LIAR]),
        Case::new("divergent/none", "", &[DIVERGENT_SENSORS]),
        Case::new("divergent/worst-liar", "", &[DIVERGENT_SENSORS, WORST_LIAR]),
        Case::new("capacity/none", "controller = 'droop'\nloop_count = 2000", &[]),
        create_liar_case("devices/64", "loop_count = 64\ndevice_count = 64"),
        create_liar_case("devices/200", "device_count = 200"),
        create_liar_case("machine/4-cores", "").with_machine(Machine::Cores(4)),
        create_liar_case("machine/2-cores", "loop_count = 50").with_machine(Machine::Cores(2)),
        create_liar_case("machine/interference", "").with_machine(Machine::Interference(0.01)),
        create_liar_case("machine/heavy-interference", "").with_machine(Machine::Interference(0.05)),
        create_liar_case("machine/small-hosts", SMALL_HOST_KEYS),
        Case::new("machine/stalls", "", &["[[fault]]\nkind = 'stall'\n", QUIET_LIAR]),
        create_liar_case("network/offload", "").with_machine(Machine::Namespaces),
        create_liar_case("network/no-offload", "receive_offload = false").with_machine(Machine::Namespaces),
    ]);
    cases.extend(create_default_case("all-cores", quorumloop_node::count_cores(), registry));
    cases.extend([4, 2].into_iter().filter_map(|count| {
        Some(create_default_case(&format!("{count}-cores"), count, registry)?.with_machine(Machine::Cores(count)))
    }));
    for step_us in [600, 1200, 1500] {
        cases
            .extend(["eager", "sequential", "unreplicated"].map(|execution| create_slow_step_case(execution, step_us)));
    }
    cases.extend(["eager", "sequential"].map(create_contested_step_case));
    let loop_counts = [1, 20, 200, 600, 1000, 2000, 4000];
    cases.extend(loop_counts.map(|count| create_sweep_case(format!("loops/{count}"), format!("loop_count = {count}"))));
    cases.extend(
        [4, 8, 16].map(|count| create_sweep_case(format!("nodes/{count}"), format!("replica_node_count = {count}"))),
    );
    cases.extend([50, 1000].map(|step_us| create_overload_case(step_us, duration_ms)));
    cases.push(Case::new("soak/random", "", &["[random_faults]\n"]));
    cases
}
