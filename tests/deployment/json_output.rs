//! `--json` of the commands that an operator runs.

use super::{NODE_NAMES, Site, run_with_timeout};
use rustix::process::Signal;
use serde_json::Value;

/// Nodes, the gateway, the commands of the testbed, and those whose output is already a file format.
const TEXT_COMMANDS: [&str; 11] =
    ["replica", "sensor", "actuator", "iec104", "run", "simulate", "benchmark", "plot", "export", "export-scl", "help"];

impl Site {
    #[track_caller]
    fn run_with_json(&self, arguments: &str) -> Value {
        let output = run_with_timeout(&mut self.create_command(&format!("{arguments} --json")));
        serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{arguments}: {error}: {output:?}"))
    }

    /// Returns the subcommands of `command` that lack the option.
    fn list_commands_without_json(&self, command: &str) -> Vec<String> {
        let help = self.run_command(format!("{command} --help").trim_start(), 0);
        let Some((_, list)) = help.split_once("\nCommands:\n") else {
            return Vec::from_iter((!help.contains("--json")).then(|| command.into()));
        };
        let names =
            list.lines().map_while(|line| line.split_whitespace().next()).filter(|name| !TEXT_COMMANDS.contains(name));
        names.flat_map(|name| self.list_commands_without_json(format!("{command} {name}").trim_start())).collect()
    }
}

#[test]
fn every_command_of_an_operator_has_the_option() {
    assert_eq!(Site::create_empty().list_commands_without_json(""), [""; 0]);
}

#[test]
fn standard_output_is_then_one_object_with_the_result() {
    let mut site = Site::new(1);
    let findings = site.run_with_json("preflight replica0 --wait-s 0 --duration-s 1");
    assert!(
        findings["has_failure"] == true
            && findings["findings"].as_array().unwrap().iter().any(|it| it["outcome"] == "fail")
    );
    site.start_nodes();
    assert_eq!(site.run_with_json("save-recording")["saved_count"], 6);
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    for (arguments, pointer, expected) in [
        ("check data", "/parts/0/violation_count", Value::from(0)),
        ("replay data --loop 0", "/summary/difference_count", 0.into()),
        ("report data", "/path", "data/report.html".into()),
        ("merge data --output-directory merged", "/recording_count", 6.into()),
        ("replace replica1", "/node", "replica1".into()),
        ("check-controller droop --period-count 10 --budget-us 1000000", "/controllers/0/name", "droop".into()),
    ] {
        assert_eq!(site.run_with_json(arguments).pointer(pointer), Some(&expected), "{arguments}");
    }
    assert!(site.run_with_json("wait-for-clock --wait-s 0")["is_synchronized"].is_boolean());
}
