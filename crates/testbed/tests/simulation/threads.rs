//! The thread count changes the speed of a simulation, and nothing else.

use crate::fixture::{create_registry, format_scenario};
use quorumloop_files::recording::encode_entry;
use quorumloop_scenario::Scenario;
use quorumloop_testbed::simulator::Simulator;

#[test]
fn every_thread_count_gives_the_same_recording() {
    let faults = [
        "kind = 'link', loss = 0.02, jitter_us = 100, duplicate = 0.1",
        "kind = 'equivocate', node = 'replica0'",
        "kind = 'restart', node = 'replica1', at_ms = 20",
        "kind = 'pause', node = 'replica4', at_ms = 40, duration_ms = 30",
    ];
    let text = format_scenario("duration_ms = 100; loop_count = 12; replica_node_count = 6", &faults);
    let registry = create_registry();
    let [serial, parallel @ ..] = [1, 2, 8].map(|thread_count| {
        let simulator = Simulator::new(&Scenario::parse(&text, "test", &registry).unwrap(), &registry).unwrap();
        let mut bytes = Vec::new();
        let result = simulator.run_in_parallel(thread_count, |entry| {
            encode_entry(&entry, &mut bytes);
            Ok(())
        });
        result.map(|()| bytes).unwrap()
    });
    assert!(!serial.is_empty() && parallel.iter().all(|bytes| *bytes == serial));
}
