//! The first step of an epoch gets the actuator's feedback, without which the inverter assumes a trip.

use crate::fixture::*;
use quorumloop_engine::Record;
use quorumloop_scenario::ACTUATOR_NODE;
use quorumloop_wire::decode_floats;

/// Restarts all replicas beside `fault`, and returns the mode of the last application.
fn simulate_last_mode(fault: &str) -> f32 {
    let restarts = (0..4).map(|index| format!("{{ kind = 'restart', node = 'replica{index}', at_ms = 200 }}"));
    let faults = restarts.chain([format!("{{ at_ms = 200, duration_ms = 400, {fault} }}")]);
    let text = format!("loop_count = 1\nduration_ms = 700\nfault = [{}]", Vec::from_iter(faults).join(", "));
    let run = Run::simulate_with_registry(&create_registry(), text, false, |_| ());
    let modes = run.get_records(ACTUATOR_NODE).filter_map(|(_, record)| match record {
        Record::Applied { setpoints, .. } => decode_floats(setpoints).nth(2),
        _ => None,
    });
    modes.last().unwrap()
}

#[test]
fn a_late_frame_after_a_restart_of_all_replicas_causes_no_trip() {
    for delay_us in [300, 1000] {
        let mode = simulate_last_mode(&format!("kind = 'link', from = ['sensors'], delay_us = {delay_us}"));
        assert_eq!(mode, 1.0, "delay_us={delay_us}");
    }
}

#[test]
fn an_epoch_starts_without_its_sensor_and_the_inverter_then_assumes_a_trip() {
    assert_eq!(simulate_last_mode("kind = 'crash', node = 'sensor0'"), 3.0);
}
