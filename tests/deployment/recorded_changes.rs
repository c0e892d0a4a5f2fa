//! The recordings of nodes that `apply` has changed while they ran.

use crate::{Site, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};

/// The steps of a removed loop are re-executed with it too.
const PARAMETER: &str = "loop_parameters.a.rated_power_kw = 1000";

impl Site {
    /// Adds the loop `c` while replica3 is stopped, and then removes `a` and renames `b`.
    fn change_loops(&mut self) {
        self.stop_node("replica3", Signal::TERM);
        self.edit_configuration("'b']", "'b', 'c']");
        self.run_command("apply", 1);
        self.start_hosts(&["replica3"]);
        self.run_command("apply", 0);
        self.wait_for_recovery();
        self.command_loop("site0/c", 300, 1);
        self.edit_configuration(PARAMETER, "");
        self.edit_configuration("['a', 'b'", "['west'");
        self.run_command("apply --allow-removal --rename site0/b=west", 0);
        self.command_loop("site0/west", 500, 1);
    }

    /// Checks the one part in `data`.
    fn check_changed_recording(&self) {
        let text = self.run_command("check data", 0);
        assert_eq!(text.lines().filter(|line| line.starts_with("verdict")).count(), 1, "{text}");
        assert!(text.contains("changes    2; loops added 1, removed 1, renamed 1; longest start "), "{text}");

        let changes = self.export_lines_of_type("data", "generation");
        let find_time_us = |node: &str, generation: u32| {
            let line =
                changes.iter().find(|line| (&line["node"], &line["generation"]) == (&json!(node), &json!(generation)));
            line.unwrap_or_else(|| panic!("{changes:?}"))["time_us"].as_i64().unwrap()
        };
        assert!(find_time_us("actuator0", 1) < find_time_us("replica3", 1));
        let applications = self.export_lines_of_type("data", "applied");
        let list_times_us = |loop_id: u32| {
            let lines = applications.iter().filter(|line| line["loop"] == loop_id);
            Vec::from_iter(lines.map(|line: &Value| line["time_us"].as_i64().unwrap()))
        };
        let [removed, renamed, added] = [0, 1, 2].map(list_times_us);
        assert!(renamed[0] < added[0] && removed.last() < renamed.last());

        for (name, change) in
            [("0", "removed in generation 2"), ("site0/west", "renamed to \"west\""), ("site0/c", "added")]
        {
            let summary = self.run_command(&format!("replay data --loop {name}"), 0);
            assert!(
                summary.contains(change) && summary.contains(", 0 differ") && !summary.contains(": 0 steps"),
                "{summary}"
            );
        }
        self.run_command("report data --output page.html", 0);
        assert!(std::fs::read_to_string(self.get_path("page.html")).unwrap().contains("renamed loop 1 to west"));
    }
}

#[test]
fn a_continuous_recording_is_checked_across_its_changes() {
    let site = Site::new(2);
    site.edit_configuration("loop_count = 2", &format!("loops = ['a', 'b']\n{PARAMETER}"));
    let mut site = site.start_installed_hosts();
    site.change_loops();
    site.stop_all_nodes(Signal::TERM);
    site.check_changed_recording();
}

#[test]
fn an_incident_is_checked_across_its_changes() {
    let site = Site::new(2);
    site.edit_configuration("continuous = true", "history_s = 600");
    site.edit_configuration("loop_count = 2", "loops = ['a', 'b']");
    let mut site = site.start_installed_hosts();
    site.change_loops();
    wait_until("all nodes have saved", || site.create_command("save-recording").output().unwrap().status.success());
    site.stop_all_nodes(Signal::TERM);
    site.check_changed_recording();
}

#[test]
fn an_incident_is_checked_and_replayed_across_switches_without_the_artifacts() {
    let mut site = Site::new(2);
    site.compile_integrator("first", &[]);
    site.compile_integrator("second", &["VERSION 2", "CONVERSION 1"]);
    site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
    site.edit_configuration("continuous = true", "history_s = 600");
    site.start_nodes();
    for command in ["dispatch --all target=80", "set --all gain=3", "deploy libsecond.so --loop 1", "set --all gain=2"]
    {
        site.run_command(command, 0);
    }
    // The incident then goes on after the last switch.
    site.run_command("dispatch --all target=70", 0);
    wait_until("all nodes have saved", || site.create_command("save-recording").output().unwrap().status.success());
    site.stop_all_nodes(Signal::TERM);
    for index in 0..4 {
        _ = std::fs::remove_dir_all(site.get_path(&format!("data/replica{index}/artifacts")));
    }

    let libraries = "--controller-library libsecond.so --controller-library libfirst.so";
    let text = site.run_command(&format!("check data {libraries}"), 0);
    assert!(!text.contains("Loops can have run"), "{text}");
    let summary = site.run_command(&format!("replay data --loop 1 {libraries}"), 0);
    for part in [" to gain=3\n", " to controller \"integrator\" version 2\n", " to gain=2\n", ", 0 differ"] {
        assert!(summary.contains(part), "expected {part:?} in {summary}");
    }
    let summary = site.run_command("replay data --loop 1 --controller-library libfirst.so", 0);
    assert!(
        summary.contains("Loops can have run") && summary.contains("skipped") && !summary.contains("gain=2"),
        "{summary}"
    );
}

#[test]
fn a_continuous_recording_is_checked_across_the_replacement_of_a_member() {
    let mut site = Site::install_hosts(1);
    site.add_replica("replica4", 7);
    site.remove_replica("replica0");
    site.install_replica("replica4", "");
    site.run_command("apply", 0);
    site.stop_node("replica1", Signal::TERM);
    site.command_loop("site0/0", 700, 1);
    site.processes.remove("replica0").unwrap().wait().unwrap();
    site.stop_all_nodes(Signal::TERM);

    let text = site.run_command("check data", 0);
    assert_eq!(text.lines().filter(|line| line.starts_with("verdict")).count(), 1, "{text}");
    assert!(text.contains("members replaced 1") && !text.contains("contradict"), "{text}");
    let summary = site.run_command("replay data --loop 0", 0);
    assert!(summary.contains("joined by replica4") && summary.contains(", 0 differ"), "{summary}");
}
