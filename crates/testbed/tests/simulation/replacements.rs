//! Scenarios that replace a member of a running shard.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_scenario::Scenario;
use quorumloop_wire::Period;

const CHANGE: &str = "change = [{ at_ms = 20, outgoing = 'replica3', incoming = 'replica4' }]";

/// Returns the first period in which a node had `generation`.
fn find_arrival(run: &Run, generation: usize) -> Option<Period> {
    run.report.changes[generation - 1].find_arrival_periods().map(|periods| *periods.start())
}

/// The last crash leaves only new members, and a quorum only if all of them vote.
#[test]
fn all_four_members_are_replaced_without_a_change_of_any_setpoint() {
    let keys = "controller = 'inverter'; loop_count = 2; duration_ms = 1500; early_votes = true; \
                command = [{ at_ms = 10, values = [900, 0, 1] }]; trip = [{ at_ms = 30, loops = [1] }]";
    let format_change = |index| format!("{{ outgoing = 'replica{index}', incoming = 'replica{}' }}", index + 4);
    let changes = Vec::from_iter((0..4).map(format_change)).join(", ");
    let crash = ["at_ms = 1400, kind = 'crash', node = 'replica4'"];
    let run = Run::simulate(&format!("{keys}; change = [{changes}]"), &crash).expect_no_miss();
    assert!(find_arrival(&run, 12).is_some_and(|period| period < 700) && run.report.epoch_change_count == 0, "{run}");
    assert!((1..=REJOIN_PERIODS_MAX).contains(&run.report.rejoin_periods_max), "{run}");
    // The start depends on the number of nodes, so this run has the same ones. Its changes come too late.
    let late_changes = changes.replace("{ ", "{ at_ms = 1500, ");
    let unchanged = Run::simulate(&format!("{keys}; change = [{late_changes}]"), NO_FAULT);
    assert!([0, 1].into_iter().all(|loop_id| run.get_setpoints(loop_id) == unchanged.get_setpoints(loop_id)));
}

#[test]
fn a_liar_is_replaced_without_a_miss_and_then_reaches_nobody() {
    let lies = ["equivocate", "false_output"].map(|kind| format!("kind = '{kind}', node = 'replica3'"));
    let faults = [&lies[0], &lies[1], "at_ms = 400, kind = 'crash', node = 'replica0'"];
    let run = Run::simulate(&format!("duration_ms = 500; {CHANGE}"), &faults).expect_no_miss();
    assert!(find_arrival(&run, 3).is_some(), "{run}");
}

#[test]
fn the_incoming_member_waits_for_the_outgoing_one_unless_that_is_declared_lost() {
    let crash = ["at_ms = 10, duration_ms = 400, kind = 'crash', node = 'replica3'"];
    let run = Run::simulate(&format!("duration_ms = 700; {CHANGE}"), &crash).expect_no_miss();
    assert!(find_arrival(&run, 2).is_some_and(|period| period > 205), "{run}");

    let change = CHANGE.replace(" }", ", is_outgoing_lost = true }");
    let faults = ["kind = 'crash', node = 'replica3'", "at_ms = 300, kind = 'crash', node = 'replica0'"];
    Run::simulate(&format!("duration_ms = 400; {change}"), &faults).expect_no_miss();
}

#[test]
fn no_replacement_starts_while_another_member_is_down() {
    let crash = ["duration_ms = 300, kind = 'crash', node = 'replica0'"];
    let run = Run::simulate(&format!("duration_ms = 700; {CHANGE}"), &crash).expect_no_miss();
    assert!(find_arrival(&run, 1).is_some_and(|period| period > 150) && find_arrival(&run, 3).is_some(), "{run}");
}

#[test]
fn a_crash_during_a_replacement_is_a_second_fault() {
    let crash = ["at_ms = 70, duration_ms = 100, kind = 'crash', node = 'replica0'"];
    let run =
        Run::simulate(&format!("duration_ms = 1000; {CHANGE}"), &crash).expect_misses(MissCause::FaultLimit, 35..335);
    assert!(find_arrival(&run, 3).is_some(), "{run}");
}

#[test]
fn a_replaced_member_that_returns_with_an_old_disk_signs_nothing() {
    let restart = ["at_ms = 400, kind = 'restart', node = 'replica3', disk = 'old'"];
    let run = Run::simulate(&format!("duration_ms = 600; {CHANGE}"), &restart).expect_no_miss();
    assert!(run.get_output_periods(3, 0).all(|period| period < 40), "{run}");
    assert!(run.get_output_periods(4, 0).count() > 200, "{run}");
}

#[test]
fn an_invalid_replacement_is_refused_with_its_cause() {
    for (keys, expected) in [
        ("outgoing = 'replica3'", "needs both of the keys outgoing and incoming"),
        ("is_outgoing_lost = true", "needs both of the keys outgoing and incoming"),
        ("outgoing = 'replica4', incoming = 'replica4'", "outgoing = \"replica4\": expected replica0 to replica3"),
        ("outgoing = 'replica0', incoming = 'replica5'", "incoming = \"replica5\": expected replica0 to replica4"),
        ("outgoing = 'replica0', incoming = 'replica0'", "outgoing and incoming are both replica0"),
        ("outgoing = 'replica0', incoming = 'replica4', add_loop_count = 1", "needs a table of its own"),
    ] {
        let error = Scenario::parse(&format!("change = [{{ {keys} }}]"), "site.toml", &create_registry()).unwrap_err();
        assert!(error.to_string().contains(expected), "{keys}: {error}");
    }
}
