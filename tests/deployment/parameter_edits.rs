//! Only a command or a signed edit of the file changes a parameter, through `apply`, `restore` and `rollback`.

use crate::programs::SOURCE;
use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

impl Site {
    #[track_caller]
    pub fn wait_for_gains(&self, version: f64, gains: &[f64]) {
        (0..).zip(gains).for_each(|(loop_id, &gain)| self.wait_for_program(loop_id, version, gain, -1.0));
    }

    /// The state follows the gain, so it is always a multiple of that.
    pub fn start_scaling_integrators(parameters: &str) -> Self {
        let mut site = Self::new(2);
        site.compile_integrator("first", &["SCALES_INTEGRAL", "CONVERSION 1"]);
        site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
        site.set_parameters(parameters);
        site.start_nodes();
        site
    }

    #[track_caller]
    pub fn expect_error(&self, arguments: &str, expected: &str) {
        let text = self.run_command(arguments, 2);
        assert!(text.contains(expected), "{arguments}: expected {expected:?} in {text}");
    }

    /// `entries` are the C initializers of the library's value names.
    pub fn compile_with_names(&self, name: &str, entries: &str) {
        let function = format!(
            "const quorumloop_value_name *quorumloop_get_value_names(size_t *count) {{
                static const quorumloop_value_name names[] = {{{entries}}};
                *count = sizeof names / sizeof *names;
                return names;
            }}"
        );
        self.compile_library(name, &format!("{SOURCE}{function}"));
    }

    /// Pauses an `apply` once the nodes have its file, until `interrupt` has returned.
    fn interrupt_apply(&self, interrupt: impl FnOnce()) {
        let mut process = self.create_command("apply").stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|line| line.contains("have stored")));
        kill_process(Pid::from_child(&process), Signal::STOP).unwrap();
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(interrupt));
        kill_process(Pid::from_child(&process), Signal::CONT).unwrap();
        lines.for_each(drop);
        process.wait().unwrap();
        result.unwrap();
    }
}

#[test]
fn a_newly_stated_default_replaces_a_set_once_even_if_its_apply_was_deferred() {
    let mut site = Site::start_integrators(1, "limit = 90");
    site.run_command("set --all gain=7", 0);
    site.edit_configuration("limit = 90", "limit = 90, gain = 1");
    let output = site.run_command("apply --defer", 0);
    assert!(output.contains("The edited parameters of loop 0 need an `apply` without --defer"), "{output}");
    site.stop_sites();
    site.start_nodes();
    site.run_command("apply", 0);
    site.wait_for_gains(1.0, &[1.0]);
    site.run_command("set --all gain=5", 0);
    for _ in 0..2 {
        assert!(!site.run_command("apply", 0).contains("Parameters of"));
    }
    site.wait_for_gains(1.0, &[5.0]);
}

#[test]
fn a_command_after_a_deferred_edit_is_not_undone_by_that_edit() {
    let mut site = Site::start_integrators(4, "gain = 2");
    site.edit_configuration("gain = 2", "gain = 3");
    site.run_command("apply --defer", 0);
    site.stop_sites();
    site.start_nodes();
    site.run_command("set --loop 0 gain=7", 0);
    site.run_command("set --loop 1 gain=2", 0);
    site.run_command("rollback --loop 2 --to-file", 0);
    site.wait_for_gains(1.0, &[7.0, 2.0, 3.0, 2.0]);
    site.run_command("apply", 0);
    site.wait_for_program(3, 1.0, 3.0, -1.0);
    site.wait_for_gains(1.0, &[7.0, 2.0, 3.0, 3.0]);
}

#[test]
fn a_controller_with_another_default_keeps_a_set_and_a_stated_value() {
    let site = Site::start_integrators(3, "gain = 1");
    site.run_command("set --loop 0 gain=7", 0);
    site.run_command("set --loop 1 limit=50", 0);
    site.compile_integrator("other", &["VERSION 2", "CONVERSION 1", "DEFAULT_GAIN 3"]);
    site.edit_configuration("libfirst.so", "libother.so");
    for arguments in ["apply --allow-restart", "apply"] {
        assert!(!site.run_command(arguments, 0).contains("Parameters of"));
        site.wait_for_recovery();
        assert_eq!(site.read_programs(), json!([[[0], 2, { "gain": 7.0 }], [[1], 2, { "limit": 50.0 }]]));
    }
}

#[test]
fn an_apply_sets_neither_an_unsigned_edit_nor_values_that_a_later_apply_has_replaced() {
    let site = Site::start_integrators(1, "gain = 2");
    site.edit_configuration("gain = 2", "gain = 3");
    site.interrupt_apply(|| site.edit_configuration("gain = 3", "gain = 4"));
    let audit_log = site.run_command("audit", 0);
    assert!(!audit_log.contains("gain=4"), "{audit_log}");

    site.interrupt_apply(|| {
        let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
        fs::write(site.get_path("later.toml"), text.replace("gain = 4", "gain = 5")).unwrap();
        wait_until("the later apply is complete", || {
            site.create_command("apply --config later.toml").output().unwrap().status.success()
        });
    });
    site.wait_for_gains(1.0, &[5.0]);
}

#[test]
fn a_conversion_that_would_skip_the_adaptation_of_a_state_is_refused() {
    let site = Site::start_scaling_integrators("gain = 2");
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.edit_configuration("gain = 2", "gain = 97");
    site.expect_error("apply --allow-restart", "the change gives loops 0 to 1 other values of gain");
    site.edit_configuration("period_us = 25000", "period_us = 20000");
    site.run_command("apply", 0);
    site.edit_configuration("gain = 97", "limit = 90");
    site.run_command("apply", 0);

    site.compile_integrator("other", &["SCALES_INTEGRAL", "CONVERSION 1", "DEFAULT_GAIN 3"]);
    site.edit_configuration("libfirst.so", "libother.so");
    site.expect_error("apply --allow-restart", "other values of gain");
    fs::remove_file(site.get_path("libfirst.so")).unwrap();
    site.expect_error("apply --allow-restart", "other values of gain");
    site.edit_configuration("limit = 90", "limit = 90, gain = 1");
    site.run_command("apply --allow-restart", 0);
}

#[test]
fn discarding_the_controllers_states_keeps_the_values_of_a_set() {
    let site = Site::start_integrators(2, "");
    site.run_command("set --all gain=7", 0);
    site.run_command("deploy libsecond.so --loop 0", 0);
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.expect_error("apply --allow-restart --keep commands", "site0/0 would lose its values of gain");
    site.edit_configuration("libfirst.so", "libsecond.so");
    site.run_command("apply --allow-restart --keep commands", 0);
    site.wait_for_recovery();
    assert_eq!(site.read_programs(), json!([[[0, 1], 2, { "gain": 7.0 }]]));

    site.run_command("backup backup", 0);
    site.edit_configuration("libsecond.so", "libfirst.so");
    for (kept_state, gain) in [("commands", 7.0), ("nothing", 1.0)] {
        site.run_command(&format!("restore backup --keep {kept_state}"), 0);
        site.wait_for_recovery();
        site.run_command("reset --all", 0);
        wait_until("the restored gains", || site.read_programs().to_string().contains("gain") == (gain == 7.0));
    }
}

#[test]
fn a_set_must_be_valid_at_a_deferred_period() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.edit_configuration("period_us = 20000", "period_us = 40000");
    site.run_command("apply --defer", 0);
    site.expect_refusal("set --all reading_age_max_ms=50", "must also be valid at the period");
    site.run_command("set --all reading_age_max_ms=200", 0);
}

#[test]
fn a_set_is_refused_while_another_controller_is_deferred() {
    let site = Site::start_integrators(1, "");
    site.edit_configuration("libfirst.so", "libsecond.so");
    site.run_command("apply --defer", 0);
    site.expect_refusal("set --all gain=7", "is stored and has not run yet");
    site.run_command("apply --allow-restart", 0);
    site.wait_for_recovery();
    site.run_command("set --all gain=7", 0);
}

#[test]
fn a_restore_gives_every_loop_the_edits_since_the_backup_and_adapts_its_state() {
    let mut site = Site::start_scaling_integrators("gain = 2");
    site.run_command("set --loop 0 limit=200", 0);
    site.run_command("backup backup", 0);
    site.edit_configuration("gain = 2", "gain = 97");
    site.run_command("apply", 0);
    site.stop_all_nodes(Signal::KILL);
    fs::remove_dir_all(site.get_path("data")).unwrap();
    let output = site.run_command("restore backup", 0);
    assert!(output.contains("give the loops the file's edited parameters: gain"), "{output}");
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    site.run_command("reset --all", 0);
    site.wait_for_gains(1.0, &[97.0; 2]);
    assert_eq!(site.read_programs(), json!([[[0], 1, { "limit": 200.0 }]]));
    for output in [0, 1].into_iter().flat_map(|loop_id| site.list_integrator_outputs(loop_id)) {
        assert_eq!(output.integral % 97.0, 0.0, "{output:?}");
    }
}

#[test]
fn a_restore_refuses_a_period_at_which_the_values_of_a_set_are_invalid() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("set --all reading_age_max_ms=50", 0);
    site.run_command("backup backup", 0);
    site.edit_configuration("period_us = 20000", "period_us = 40000");
    site.expect_error(
        "restore backup",
        "cannot restore site0/0: it keeps the parameters of a `set`, which are refused",
    );
}

#[test]
fn a_rollback_of_different_changes_is_refused_unless_they_deploy_one_controller() {
    let site = Site::start_integrators(2, "");
    site.run_command("set --loop 0 gain=7", 0);
    site.run_command("set --all gain=7", 0);
    site.expect_refusal(
        "rollback --all",
        "loop 1 had `set gain=7 (was default)`; loop 0 had `set gain=7 (was default)`",
    );
    for arguments in ["deploy libsecond.so --loop 0", "deploy libsecond.so --all", "rollback --all"] {
        site.run_command(arguments, 0);
    }
    // One command deploys to a loop, and only sets a value of the other.
    for arguments in ["deploy libsecond.so --loop 0", "deploy libsecond.so gain=3 --all", "rollback --all"] {
        site.run_command(arguments, 0);
    }
    site.run_command("deploy libfirst.so --keep commands --loop 0", 0);
    site.wait_for_gains(1.0, &[7.0; 2]);
}

#[test]
fn an_apply_that_changes_no_value_keeps_the_rollback_target() {
    let site = Site::start_integrators(2, "limit = 90");
    for arguments in ["deploy libfirst.so --all", "set gain=7 --loop 0", "apply", "rollback --loop 0"] {
        site.run_command(arguments, 0);
    }
    site.wait_for_gains(1.0, &[1.0; 2]);
    site.expect_refusal("rollback --loop 1", "no change to roll back");
    site.run_command("set --all limit=50", 0);
    site.edit_configuration("limit = 90", "limit = 50");
    site.run_command("apply", 0);
    site.run_command("rollback --all", 0);
    wait_until("the former limit", || site.read_programs() == json!([[[0, 1], 1, { "limit": 90.0 }]]));
}

#[test]
fn a_deployed_controller_must_keep_the_value_names() {
    let mut site = Site::new(1);
    site.compile_with_names("first", r#"{"target", 2, "stop"}"#);
    site.compile_with_names("renumbered", r#"{"target", 2, "boost"}, {"target", 3, "stop"}"#);
    site.compile_with_names("renamed", r#"{"target", 3, "halt"}"#);
    site.compile_with_names("extended", r#"{"target", 3, "boost"}, {"target", 2, "stop"}"#);
    site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
    site.start_nodes();
    for name in ["renumbered", "renamed"] {
        site.expect_refusal(&format!("deploy lib{name}.so --all"), "the configured controller names target = 2 `stop`");
    }
    site.run_command("deploy libextended.so --all --keep everything", 0);
}

#[test]
fn the_alarm_for_stale_inputs_follows_the_age_limit_of_a_set() {
    let mut site = Site::new(1);
    site.set_parameters("reading_age_max_ms = 60000");
    site.start_nodes();
    site.run_command("set --all reading_age_max_ms=100 nominal_phase_voltage_v=120", 0);
    site.wait_for_status("no valid reading of");
    site.run_command("set --all reading_age_max_ms=60000", 0);
    site.run_command("set --all nominal_phase_voltage_v=default", 0);
    wait_until("the alarm ends", || !site.fetch_status_text().contains("no valid reading of"));
}

#[test]
fn status_and_backup_use_the_running_library_while_an_edit_names_another() {
    let site = Site::start_integrators(1, "");
    site.run_command("dispatch --all target=70", 0);
    site.compile_integrator("other", &["VERSION 3", "FIELD_NAME \"goal\""]);
    for generation in 0..2 {
        site.edit_configuration("libfirst.so", "libother.so");
        site.wait_for_status("target=70");
        site.run_command(&format!("backup backup{generation}"), 0);
        assert!(site.get_path(&format!("backup{generation}/libfirst.so")).exists());
        site.edit_configuration("libother.so", "libfirst.so");
        site.run_command("apply", 0);
    }
    fs::rename(site.get_path("libother.so"), site.get_path("libfirst.so")).unwrap();
    site.wait_for_status("target=70");
}
