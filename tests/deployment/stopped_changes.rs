//! An `apply` on stopped nodes checks the loops' stored programs as one on running nodes does, or it refuses.

use crate::programs::SOURCE;
use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use serde_json::json;
use std::fs;

const UNKNOWN_STATES: &str = "and no replica shows those";
/// The workstation has a copy of one replica's data directory.
const FROM_COPY: &str = "--from hosts/replica2/applied.toml";

impl Site {
    /// Stops the nodes, and moves their data directories to where `apply` does not look.
    fn stop_remote_nodes(&mut self) {
        self.stop_all_nodes(Signal::TERM);
        fs::rename(self.get_path("data"), self.get_path("hosts")).unwrap();
        self.save_former_file();
    }

    fn save_former_file(&self) {
        fs::copy(self.get_path("quorumloop.toml"), self.get_path("former.toml")).unwrap();
    }

    fn start_remote_nodes(&mut self) {
        fs::rename(self.get_path("hosts"), self.get_path("data")).unwrap();
        NODE_NAMES.into_iter().for_each(|name| self.start_node(name));
        self.wait_for_recovery();
    }

    /// Expects that `apply` refuses with `expected` beside a replica's states, and that it also refuses without them.
    #[track_caller]
    fn expect_offline_refusal(&self, options: &str, expected: &str) {
        let text = fs::read_to_string(self.get_path("quorumloop.toml")).unwrap();
        self.expect_error(format!("apply --from former.toml {options}").trim_end(), UNKNOWN_STATES);
        self.expect_error(format!("apply {FROM_COPY} {options}").trim_end(), expected);
        assert_eq!(fs::read_to_string(self.get_path("quorumloop.toml")).unwrap(), text);
    }
}

#[test]
fn a_period_at_which_the_values_of_a_set_are_invalid_is_refused() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("set --all reading_age_max_ms=50", 0);
    site.stop_remote_nodes();
    site.edit_configuration("period_us = 20000", "period_us = 40000");
    site.expect_offline_refusal("", "site0/0 keeps the parameters of a `set`");
    site.edit_configuration("period_us = 40000", "period_us = 25000");
    site.run_command(&format!("apply {FROM_COPY}"), 0);
    site.start_remote_nodes();
    assert!(site.read_programs().to_string().contains(r#""reading_age_max_ms":50"#));
}

#[test]
fn a_conversion_that_would_discard_the_values_of_a_set_is_refused() {
    let mut site = Site::start_integrators(2, "");
    site.run_command("deploy libsecond.so --all", 0);
    site.run_command("set --loop 1 gain=7", 0);
    site.compile_integrator("other", &["VERSION 3"]);
    site.stop_remote_nodes();
    site.edit_configuration("libfirst.so", "libother.so");
    site.expect_offline_refusal("--keep commands", "site0/1 would lose its values of gain");
    site.edit_configuration("libother.so", "libsecond.so");
    site.run_command(&format!("apply --keep commands {FROM_COPY}"), 0);
    site.start_remote_nodes();
    let expected = json!([[1], 2, { "gain": 7.0 }]);
    wait_until("loop 1 has its gain", || site.read_programs().as_array().unwrap().contains(&expected));
}

#[test]
fn replicas_refuse_to_discard_the_values_of_a_set_that_an_outdated_copy_has_hidden() {
    let mut site = Site::start_integrators(1, "");
    site.run_command("deploy libsecond.so --all", 0);
    site.stop_all_nodes(Signal::TERM);
    fs::rename(site.get_path("data/replica2"), site.get_path("outdated")).unwrap();
    site.start_nodes();
    site.run_command("set --all gain=7", 0);
    site.compile_integrator("other", &["VERSION 3"]);
    site.stop_remote_nodes();
    site.edit_configuration("libfirst.so", "libother.so");
    site.run_command("apply --keep commands --from outdated/applied.toml", 0);
    let output = site.create_command("replica replica0 --data-directory hosts/replica0").output().unwrap();
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(text.contains("site0/0 would keep its commands, and lose its values of gain"), "{text}");
}

#[test]
fn a_controller_may_drop_a_parameter_only_if_each_loop_with_a_set_has_its_default() {
    let mut site = Site::start_integrators(2, "limit = 100");
    site.run_command("set --all gain=7", 0);
    site.run_command("set --loop 1 limit=50", 0);
    site.compile_library("other", &format!("#define VERSION 3\n{SOURCE}").replace(r#"{"limit", "#, r#"{"ceiling", "#));
    site.compile_library(
        "plain",
        &format!("#define VERSION 3\n{SOURCE}")
            .replace("quorumloop_get_parameters", "get_unused_parameters")
            .replace("quorumloop_apply_parameters", "apply_unused_parameters"),
    );
    site.stop_remote_nodes();
    site.edit_configuration("limit = 100", "");
    site.edit_configuration("libfirst.so", "libplain.so");
    site.expect_offline_refusal("--keep commands --supersede", "site0/0 keeps the parameters of a `set`");
    site.edit_configuration("libplain.so", "libother.so");
    site.expect_offline_refusal("--keep commands --supersede", "site0/1 keeps the parameters of a `set`");

    fs::rename(site.get_path("quorumloop.toml"), site.get_path("edited.toml")).unwrap();
    fs::copy(site.get_path("former.toml"), site.get_path("quorumloop.toml")).unwrap();
    site.start_remote_nodes();
    site.run_command("rollback --loop 1", 0);
    site.stop_remote_nodes();
    fs::rename(site.get_path("edited.toml"), site.get_path("quorumloop.toml")).unwrap();
    site.run_command(&format!("apply --keep commands --supersede {FROM_COPY}"), 0);
    site.start_remote_nodes();
    site.wait_for_gains(3.0, &[7.0; 2]);
}

#[test]
fn two_changes_in_a_row_do_not_skip_the_adaptation_of_a_state() {
    let edits = [("gain = 2", "gain = 97"), ("period_us = 20000", "period_us = 25000")];
    for [first, second] in [edits, [edits[1], edits[0]]] {
        let mut site = Site::start_scaling_integrators("gain = 2");
        site.stop_remote_nodes();
        site.edit_configuration(first.0, first.1);
        site.run_command(&format!("apply {FROM_COPY}"), 0);
        site.save_former_file();
        site.edit_configuration(second.0, second.1);
        site.expect_error("apply --from former.toml", UNKNOWN_STATES);
        fs::create_dir(site.get_path("data")).unwrap();
        fs::rename(site.get_path("hosts/replica1"), site.get_path("data/replica1")).unwrap();
        site.expect_error("apply", "the change gives loops 0 to 1 other values of gain");
    }
}

#[test]
fn an_edit_of_parameters_waits_until_the_restored_loops_have_started() {
    let mut site = Site::start_scaling_integrators("gain = 2");
    site.run_command("backup backup", 0);
    site.stop_remote_nodes();
    site.run_command("restore backup", 0);
    site.save_former_file();
    site.edit_configuration("gain = 2", "gain = 97");
    site.expect_error("apply --from former.toml", UNKNOWN_STATES);
}

#[test]
fn a_conversion_needs_the_defaults_of_the_former_controller() {
    let mut site = Site::start_scaling_integrators("");
    site.compile_integrator("other", &["SCALES_INTEGRAL", "CONVERSION 1", "VERSION 2", "DEFAULT_GAIN 3"]);
    site.stop_all_nodes(Signal::TERM);
    site.edit_configuration("libfirst.so", "libother.so");
    site.expect_error("apply", "other values of gain");
    fs::remove_file(site.get_path("libfirst.so")).unwrap();
    site.expect_error("apply", "this host lacks the former controller");
}

#[test]
fn the_step_of_an_upgrade_needs_no_state_unless_a_range_narrows_and_names_the_unchecked_values() {
    let mut site = Site::start_integrators(1, "");
    site.run_command("set --all gain=70", 0);
    let compile_with_range = |name, range| {
        let source = SOURCE.replace("VERSION == 1", "VERSION != 2").replace(r#""gain", NULL, 1, 100"#, range);
        site.compile_library(name, &source);
        site.compile_library(&format!("{name}3"), &format!("#define VERSION 3\n{source}"));
    };
    compile_with_range("narrow", r#""gain", NULL, 1, 50"#);
    compile_with_range("wide", r#""gain", NULL, 1, 200"#);
    site.stop_remote_nodes();
    for library in ["libnarrow.so", "libnarrow3.so"] {
        site.edit_configuration("libfirst.so", library);
        site.expect_offline_refusal("--keep everything", "site0/0 keeps the parameters of a `set`");
        site.edit_configuration(library, "libfirst.so");
    }
    for library in ["libwide.so", "libwide3.so"] {
        fs::copy(site.get_path("former.toml"), site.get_path("quorumloop.toml")).unwrap();
        site.edit_configuration("libfirst.so", library);
        let output = site.run_command("apply --keep everything --from former.toml", 0);
        assert!(output.contains("The parameters from `set` of loop 0 are unchecked"), "{output}");
    }
    site.start_remote_nodes();
    site.wait_for_gains(3.0, &[70.0]);
}

#[test]
#[should_panic(expected = "the library is accepted although it refuses the loop's parameters")]
fn known_issue_the_step_of_an_upgrade_refuses_a_library_whose_code_refuses_the_values_of_a_set() {
    let mut site = Site::start_integrators(1, "");
    site.run_command("set --all gain=70", 0);
    site.compile_library("strict", &SOURCE.replace("<= parameters[LIMIT] ?", "<= 50 ?"));
    site.stop_remote_nodes();
    site.edit_configuration("libfirst.so", "libstrict.so");
    let output = site.create_command("apply --keep everything --from former.toml").output().unwrap();
    assert!(!output.status.success(), "the library is accepted although it refuses the loop's parameters");
}

#[test]
fn an_earlier_conversion_concerns_only_the_loops_whose_parameters_are_edited() {
    let mut site = Site::start_scaling_integrators("gain = 2");
    site.stop_remote_nodes();
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command(&format!("apply {FROM_COPY}"), 0);
    site.save_former_file();
    site.edit_configuration("loop_count = 2", "loop_count = 2\nloop_parameters.1.gain = 3");
    site.expect_error("apply --from former.toml", "the stored parameters of loop 1, and no replica shows those");
}

#[test]
fn an_edit_of_parameters_needs_no_state_after_a_conversion_that_the_loops_have_run() {
    let mut site = Site::start_scaling_integrators("gain = 2");
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    wait_until("`apply` has seen the converted states", || {
        site.create_command("apply --allow-restart").output().unwrap();
        site.read_file("quorumloop.toml").contains("settled_generation")
    });
    site.stop_remote_nodes();
    fs::copy(site.get_path("hosts/replica2/applied.toml"), site.get_path("former.toml")).unwrap();
    site.edit_configuration("gain = 2", "gain = 97");
    site.run_command("apply --from former.toml", 0);
    site.start_remote_nodes();
    site.run_command("apply", 0);
    site.wait_for_gains(1.0, &[97.0; 2]);
}

#[test]
fn a_restart_with_an_unapplied_edit_does_not_skip_the_adaptation_of_a_state() {
    let mut site = Site::start_scaling_integrators("gain = 2");
    site.stop_all_nodes(Signal::TERM);
    site.edit_configuration("gain = 2", "gain = 97");
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.expect_error("replica replica0", "site0/0 would get other values of gain");
    site.edit_configuration("gain = 97", "gain = 2");
    site.start_nodes();
}

#[test]
fn a_controller_that_renumbers_a_value_name_keeps_no_command() {
    let mut site = Site::new(1);
    site.compile_with_names("first", r#"{"target", 2, "stop"}, {"version", 1, "initial"}"#);
    site.compile_with_names("renumbered", r#"{"target", 2, "boost"}, {"target", 3, "stop"}"#);
    site.compile_with_names("extended", r#"{"target", 3, "boost"}, {"target", 2, "stop"}, {"version", 1, "first"}"#);
    site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
    site.start_nodes();
    site.run_command("dispatch --all target=stop", 0);
    site.edit_configuration("libfirst.so", "libextended.so");
    site.run_command("apply --dry-run --keep everything", 0);
    site.edit_configuration("libextended.so", "librenumbered.so");
    let expected = "the former controller names target = 2 `stop`";
    fs::rename(site.get_path("libfirst.so"), site.get_path("hidden.so")).unwrap();
    site.expect_error("apply --allow-restart --keep commands", expected);
    fs::rename(site.get_path("hidden.so"), site.get_path("libfirst.so")).unwrap();
    site.stop_all_nodes(Signal::TERM);
    site.expect_error("apply --keep everything", expected);
    site.run_command("apply --keep nothing", 0);
}
