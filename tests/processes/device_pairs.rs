//! Two sensor nodes and two actuator nodes, each in a process of its own.

use crate::fixture::Workspace;

#[test]
fn the_loops_are_served_while_each_device_node_fails_in_turn_beside_a_liar() {
    let keys = "loop_count = 4\nperiod_us = 50000\ndelay_bound_us = 5000\nworker_count = 1\npolling = 'sleep'\n\
                sensor_node_count = 2\nactuator_node_count = 2";
    let faults = [
        "kind = 'equivocate', node = 'replica2'",
        "kind = 'pause', node = 'actuator0', at_ms = 300, duration_ms = 700",
        "kind = 'crash', node = 'sensor0', at_ms = 300, duration_ms = 500",
        "kind = 'crash', node = 'actuator1', at_ms = 2000",
        "kind = 'pause', node = 'sensor1', at_ms = 2500, duration_ms = 500",
    ];
    let outcome = Workspace::with_keys(keys, 4000, &faults).run_scenario();
    assert_eq!(outcome.get_count("/miss_causes/actuator_down"), 0, "{:#}", outcome.report);
    assert_eq!(outcome.get_count("/applied_count") + outcome.get_count("/missed_count"), 4 * 80);
    outcome.expect_service_after(3500, 0..2);
}
