//! The ride-through policy in simulated runs, and the checker's model of it.

use crate::fixture::{Trace, flip_bit, format_scenario};
use quorumloop_analysis::report::{Check, MissCause};
use quorumloop_engine::Record;

/// Cuts the links to the actuator for `miss_count` periods from period 50, when the output has settled.
fn simulate_outage(duration_ms: u32, miss_count: u32, keys: &str) -> Trace {
    let outage = format!("at_ms = 100, duration_ms = {}, kind = 'link', to = ['actuators'], loss = 1", 2 * miss_count);
    Trace::simulate_text(&(format_scenario(duration_ms, 1, &[&outage]) + keys))
}

#[test]
fn an_outage_of_any_length_causes_no_power_step() {
    for miss_count in [1, 2, 25, 50, 100] {
        let trace = simulate_outage(400, miss_count, "[ride_through]");
        assert_eq!(trace.expect_clean().missed_count, u64::from(miss_count));
        let actuations = trace.get_actuations();
        for [previous, next] in actuations[49..].array_windows() {
            // The controller ramps by 25 kW, from a feedback that is one 15 kW step of the actuator's ramp behind.
            assert!((next.setpoints[0] - previous.setpoints[0]).abs() < 41.0, "{previous:?}, {next:?}");
        }
        let lowest_kw = actuations[49..].iter().map(|actuation| actuation.setpoints[0]).fold(f32::MAX, f32::min);
        let expected_kw = 750.0 * (75.0 - miss_count.clamp(25, 75) as f32) / 50.0;
        assert!((lowest_kw - expected_kw).abs() < 10.0, "{lowest_kw} kW after {miss_count} misses");
    }
}

const SHORT_POLICY: &str = "[ride_through]\nhold_until_miss = 2\nramp_until_miss = 4\nlatch_at_miss = 10\n";

#[test]
fn the_latch_refuses_setpoints_until_a_reset() {
    let trace = simulate_outage(400, 10, &format!("latch_resets_ms = [300]\n{SHORT_POLICY}"));
    let report = trace.expect_clean();
    assert_eq!((report.missed_count, report.miss_causes[&MissCause::Latched]), (101, 91));
    let actuations = trace.get_actuations();
    assert!(
        actuations[53..=150]
            .iter()
            .all(|actuation| !actuation.is_applied && actuation.setpoints == [0.0, 0.0, 0.0, 100.0])
    );
    assert!(actuations[151].is_applied && actuations[151].setpoints[0] == 25.0, "{:?}", actuations[151]);

    let without_reset = trace.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace("[300]", "[]"));
    without_reset.expect_violations(&[Check::SafeDefault]);
}

#[test]
fn the_latch_admits_a_trip() {
    let trace = simulate_outage(300, 10, &format!("command = [{{ at_ms = 200, values = [0, 0, 3] }}]\n{SHORT_POLICY}"));
    trace.expect_clean();
    let actuations = trace.get_actuations();
    assert_eq!(actuations[99].setpoints, [0.0, 0.0, 0.0, 100.0]);
    assert!(actuations[100..].iter().all(|actuation| actuation.setpoints == [0.0, 0.0, 3.0, 100.0]));

    let trip: Vec<_> = [0.0_f32, 0.0, 3.0, 100.0].iter().flat_map(|value| value.to_le_bytes()).collect();
    let unsigned_trip = trace.edit_records(|origin, record| match record {
        Record::Missed { setpoints, .. } if origin.period == 90 => *setpoints = trip.clone().leak(),
        _ => {}
    });
    unsigned_trip.ignore_feedback().expect_violations(&[Check::SafeDefault]);
}

/// The node records this if its query of the controller ends after the deadline.
#[test]
fn the_latch_is_reset_during_a_trip() {
    // At hot cells the cooling has its safe value, so the latch applies the trip. Otherwise it holds it after a miss.
    for events in ["", "event = [{ at_ms = 0, kind = 'overheat' }]"] {
        let keys = format!(
            "{events}\ncommand = [{{ at_ms = 200, values = [0, 0, 3] }}]\nlatch_resets_ms = [1500]\n{SHORT_POLICY}"
        );
        let outage = "at_ms = 1600, duration_ms = 4, kind = 'link', to = ['actuators'], loss = 1";
        let first_outage = outage.replace("1600", "100").replace("= 4", "= 20");
        let trace = Trace::simulate_text(&(format_scenario(1700, 1, &[&first_outage, outage]) + &keys));
        let report = trace.expect_clean();
        assert_eq!(report.missed_count - report.miss_causes[&MissCause::Latched], 12, "{events}: {report}");
        assert!(trace.get_actuations()[751..800].iter().all(|actuation| actuation.is_applied), "{events}");
    }
}

#[test]
fn the_checker_rejects_a_wrong_held_value_in_each_phase() {
    let trace = simulate_outage(400, 100, "[ride_through]");
    for period in [60, 100, 140] {
        let edited = trace.edit_records(|origin, record| match record {
            Record::Missed { setpoints, .. } if origin.period == period => *setpoints = flip_bit(setpoints, 0),
            _ => {}
        });
        assert_eq!(edited.ignore_feedback().expect_violations(&[Check::SafeDefault]).violation_count, 1);
    }
    let without_policy =
        trace.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace("[ride_through]", ""));
    without_policy.expect_violations(&[Check::SafeDefault]);
}

#[test]
fn power_under_the_latch_is_a_violation_for_an_earlier_controller_version_too() {
    for (mode, expected) in [(1, &[Check::SafeDefault][..]), (3, &[])] {
        let command = format!("command = [{{ at_ms = 200, values = [500, 0, {mode}] }}]");
        let trace = simulate_outage(400, 10, &format!("latch_resets_ms = [300]\n{command}\n{SHORT_POLICY}"));
        let without_reset = trace.edit_manifest(|manifest| {
            manifest.scenario = manifest.scenario.replace("[300]", "[]");
            manifest.controller_fingerprint[0] ^= 1;
            manifest.controller.as_mut().unwrap().version -= 1;
        });
        without_reset.expect_violations(expected);
    }
}

#[test]
fn a_recorded_latch_does_not_excuse_misses_that_follow_an_application() {
    let trace = simulate_outage(400, 10, SHORT_POLICY);
    let later_latch =
        trace.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace("= 10\n", "= 900\n"));
    let report = later_latch.create_report();
    assert!(report.missed_count == 150 && !report.miss_causes.contains_key(&MissCause::Latched), "{report}");
}
