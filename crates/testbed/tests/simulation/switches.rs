//! Scenarios that give running loops other parameters and controllers.

use crate::fixture::*;
use quorumloop_scenario::{Scenario, get_replica_node};
use quorumloop_wire::{Checkpoint, Kind, SignedBatch};
use std::collections::BTreeSet;

const LIAR: [&str; 2] = ["kind = 'equivocate', node = 'replica3'", "kind = 'false_output', node = 'replica3'"];
const KEYS: &str = "loop_count = 3; duration_ms = 300; command = [{ at_ms = 10, values = [2000, 0, 1] }]";
const FAST_RAMP: &str = "parameters = { dispatch_ramp_pu_per_s = 1 }";

fn find_first_difference(left: &Run, right: &Run, loop_id: u32) -> Option<i64> {
    let setpoints = right.get_setpoints(loop_id);
    left.get_setpoints(loop_id)
        .into_iter()
        .find(|(period, values)| setpoints.get(period) != Some(values))
        .map(|it| it.0)
}

#[test]
fn a_set_beside_a_liar_changes_only_its_loops_and_ends_no_trip() {
    let keys = format!("{KEYS}; trip = [{{ at_ms = 20, loops = [2] }}]");
    let run = Run::simulate(&format!("{keys}; set = [{{ at_ms = 100, loops = [1, 2], {FAST_RAMP} }}]"), &LIAR)
        .expect_no_miss();
    let unchanged = Run::simulate(&keys, &LIAR);
    assert_eq!([0, 1, 2].map(|loop_id| find_first_difference(&run, &unchanged, loop_id)), [None, Some(50), None]);
}

/// Returns the loop and the period of each checkpoint that replica 0 has signed.
fn list_signed_checkpoints(run: &Run) -> BTreeSet<(u32, i64)> {
    let datagrams = run.get_datagrams(get_replica_node(0)).filter(|&(_, _, kind, _)| kind == Kind::Checkpoints);
    let statements = datagrams.flat_map(|(_, _, _, payload)| SignedBatch::parse(payload).unwrap().get_statements());
    let checkpoints = statements.map(|statement| Checkpoint::parse(statement).unwrap());
    checkpoints.map(|checkpoint| (checkpoint.loop_id, checkpoint.period - run.first_period)).collect()
}

#[test]
fn switches_of_200_loops_beside_a_liar_cost_no_deadline_and_no_checkpoint() {
    let keys = "loop_count = 200; worker_count = 2; duration_ms = 90";
    let switches = format!(
        "set = [{{ at_ms = 10, {FAST_RAMP} }}]; rollback = [{{ at_ms = 48 }}]; \
         deploy = [{{ at_ms = 28, controller = 'inverter', keep = 'everything' }}]"
    );
    let [checkpoints, regular] = [&format!("{keys}; {switches}"), keys]
        .map(|keys| list_signed_checkpoints(&Run::simulate_with_probe(keys, &LIAR).expect_no_miss()));
    assert!(regular.len() >= 400, "{regular:?}");
    assert_eq!(checkpoints.difference(&regular).count(), 0);
}

#[test]
fn a_rollback_returns_to_the_former_controller() {
    let keys = format!("{KEYS}; deploy = [{{ at_ms = 100, controller = 'inverter', keep = 'everything' }}]");
    let deployed = Run::simulate(&keys, NO_FAULT).expect_no_miss();
    assert_eq!(find_first_difference(&deployed, &Run::simulate(KEYS, NO_FAULT), 0), Some(50));
    let run = Run::simulate(&format!("{keys}; rollback = [{{ at_ms = 200 }}]"), NO_FAULT).expect_no_miss();
    assert_eq!(find_first_difference(&run, &deployed, 0), Some(100));
}

#[test]
fn a_controller_that_cannot_convert_the_state_leaves_the_former_one_running() {
    let run = Run::simulate(&format!("{KEYS}; deploy = [{{ at_ms = 100, controller = 'inverter' }}]"), NO_FAULT);
    assert_eq!(find_first_difference(&run.expect_no_miss(), &Run::simulate(KEYS, NO_FAULT), 0), None);
}

/// The loop needs its vote in the agreement, and the signatures of the two others.
#[test]
fn a_replica_without_the_program_keeps_the_loop_deciding_beside_a_crash() {
    let keys = format!("{KEYS}; set = [{{ at_ms = 40, {FAST_RAMP}, delays_ms = {{ replica0 = 150 }} }}]");
    let run = Run::simulate(&keys, &["kind = 'crash', node = 'replica3'"]).expect_no_miss();
    run.expect_rejoin(0, 20..95);
}

#[test]
fn an_invalid_switch_is_refused_with_its_table_and_its_cause() {
    for (text, expected) in [
        ("set = [{}]", "[[set]] number 1: the key parameters is missing"),
        ("set = [{ parameters = { gain = 1 } }]", "gain"),
        ("set = [{ parameters = { droop_percent = -1 } }]", "droop_percent"),
        ("set = [{ parameters = { droop_percent = 4 }, controller = 'droop' }]", "only [[deploy]] names a controller"),
        ("deploy = [{}]", "the key controller or controller_library is missing"),
        ("deploy = [{ controller = 'pump' }]", "unknown controller \"pump\""),
        ("deploy = [{ controller = 'droop', keep = 'nothing' }]", "expected \"everything\" or \"commands\""),
        ("rollback = [{ loops = [1] }]", "[[rollback]] number 1: loop 1: no earlier table has switched it"),
    ] {
        let error = Scenario::parse(&format!("loop_count = 2\n{text}"), "site.toml", &create_registry()).unwrap_err();
        assert!(error.to_string().contains(expected), "{text}: {error}");
    }
}
