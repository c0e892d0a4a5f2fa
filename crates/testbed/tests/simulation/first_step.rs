//! The first step of an epoch waits for the sensor's frames, and the inverter does not trip without them.

use crate::fixture::*;
use quorumloop_engine::Record;
use quorumloop_scenario::ACTUATOR_NODE;
use quorumloop_wire::decode_floats;

/// Restarts all replicas beside `fault`, and returns whether any application was a trip, and the mode of the last one.
fn simulate_restart(fault: &str) -> (bool, f32) {
    let restarts = (0..4).map(|index| format!("{{ kind = 'restart', node = 'replica{index}', at_ms = 200 }}"));
    let faults = restarts.chain([format!("{{ at_ms = 200, duration_ms = 400, {fault} }}")]);
    let text = format!("loop_count = 1\nduration_ms = 700\nfault = [{}]", Vec::from_iter(faults).join(", "));
    let run = Run::simulate_with_registry(&create_registry(), text, false, |_| ());
    let applications = run.get_records(ACTUATOR_NODE).filter_map(|(_, record)| match record {
        Record::Applied { setpoints, .. } => Some(Vec::from_iter(decode_floats(setpoints))),
        _ => None,
    });
    // The first 100 periods are before the restart.
    let applications = Vec::from_iter(applications.skip(100));
    (applications.iter().any(|setpoints| setpoints[2] >= 3.0), applications.last().unwrap()[2])
}

#[test]
fn a_late_frame_after_a_restart_of_all_replicas_causes_no_trip() {
    for delay_us in [300, 1000] {
        let outcome = simulate_restart(&format!("kind = 'link', from = ['sensors'], delay_us = {delay_us}"));
        assert_eq!(outcome, (false, 1.0), "delay_us={delay_us}");
    }
}

#[test]
fn an_epoch_starts_without_its_sensor_and_the_inverter_runs_once_it_returns() {
    assert_eq!(simulate_restart("kind = 'crash', node = 'sensor0'"), (false, 1.0));
}
