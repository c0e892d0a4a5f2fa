//! A recording in which a loop gets other parameters and another controller.

use crate::fixture::{Trace, create_registry, format_scenario};
use quorumloop_analysis::manifest::Setup;
use quorumloop_analysis::monitor::check_directory;
use quorumloop_analysis::replay::{Request, replay_directory};
use quorumloop_analysis::report::Check;
use quorumloop_controller::Registry;
use std::sync::LazyLock;

static TRACE: LazyLock<Trace> = LazyLock::new(|| {
    let keys = "set = [{ at_ms = 20, parameters = { droop_percent = 4 } }]\n\
                deploy = [{ at_ms = 40, controller = 'inverter', keep = 'everything' }]";
    Trace::simulate_text(&(format_scenario(60, 1, &[]) + keys))
});

#[test]
fn replay_executes_each_step_with_its_program_and_names_the_switches() {
    let directory = TRACE.write_directory();
    let summary = replay_directory(directory.path(), &create_registry(), Request::default()).unwrap().summary;
    assert_eq!((summary.reproduced_count, summary.skipped_count, summary.difference_count), (30, 0, 0));
    let text = summary.to_string();
    assert!(text.contains("switched in period 10 to droop_percent=4\n"), "{text}");
    assert!(text.contains("switched in period 20 to controller \"inverter\""), "{text}");
}

#[test]
fn the_steps_of_a_controller_that_the_reader_lacks_are_unverified() {
    let (directory, mut registry) = (TRACE.write_directory(), Registry::default());
    registry.insert(create_registry().get("droop").unwrap().clone()).unwrap();
    let report = check_directory(directory.path(), &registry).unwrap();
    assert!(report.violation_count == 0 && report.unverified_count >= 10, "{report}");
    let limitation = Setup::read_from(directory.path(), &registry).unwrap().describe_limitation().unwrap();
    assert!(limitation.contains("--controller-library"), "{limitation}");
    let summary = replay_directory(directory.path(), &registry, Request::default()).unwrap().summary;
    assert_eq!((summary.reproduced_count, summary.skipped_count), (20, 10));
}

#[test]
fn a_switch_to_other_parameters_than_the_operator_gave_is_a_violation() {
    TRACE.expect_clean();
    let trace =
        TRACE.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace("percent = 4", "percent = 3"));
    trace.expect_violations(&[Check::FrameOrigin]);
}
