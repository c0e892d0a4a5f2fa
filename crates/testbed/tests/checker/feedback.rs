//! The feedback channels of a frame must hold what the actuator recently applied or held.

use crate::fixture::{Trace, format_scenario};
use quorumloop_analysis::report::Check;
use quorumloop_engine::Record;
use quorumloop_wire::Period;
use std::collections::HashMap;

const EDITED_PERIOD: Period = 60;

/// The setpoints change in every period, because they ramp towards the command.
fn simulate_ramp() -> Trace {
    Trace::simulate_text(&(format_scenario(200, 1, &[]) + "command = [{ values = [1000, 0, 1] }]"))
}

/// Gives the frames of [`EDITED_PERIOD`] the readings that the sources had `age` periods earlier.
fn find_stale_feedback(trace: &Trace, age: Period) -> Vec<Period> {
    let mut readings = HashMap::new();
    let trace = trace.edit_records(|origin, record| match record {
        Record::Frame { sample, .. } if origin.period == EDITED_PERIOD - age => {
            readings.insert(sample.source, &*sample.values.to_vec().leak());
        }
        Record::Frame { sample, .. } if origin.period == EDITED_PERIOD => sample.values = readings[&sample.source],
        _ => {}
    });
    let violations = trace.create_report().violations.into_iter();
    violations.filter(|violation| violation.check == Check::StaleFeedback).map(|violation| violation.period).collect()
}

#[test]
fn feedback_that_is_over_4_periods_old_is_a_violation() {
    let trace = simulate_ramp();
    trace.expect_clean();
    // A frame normally has the setpoints of the previous period.
    assert_eq!(find_stale_feedback(&trace, 3), [0; 0]);
    assert_eq!(find_stale_feedback(&trace, 4), [EDITED_PERIOD]);
    assert_eq!(find_stale_feedback(&trace, 50), [EDITED_PERIOD]);
}

#[test]
fn feedback_from_a_silent_actuator_is_a_violation() {
    let is_removed = |record: &Record| matches!(record, Record::Applied { .. });
    let trace = simulate_ramp().remove_records(|origin, record| origin.period >= 95 && is_removed(record));
    let violations = trace.create_report().violations;
    assert!(violations.iter().any(|violation| violation.check == Check::StaleFeedback), "{violations:?}");
}

#[test]
fn a_report_from_a_timeline_that_was_ahead_hides_no_later_report() {
    let faults = [
        "at_ms = 10, kind = 'partition', sides = [['replica0', 'replica1'], ['replica2', 'replica3']]",
        "at_ms = 51, duration_ms = 20, kind = 'pause', node = 'actuators'",
    ];
    // A slow clock request puts the actuator's timeline 20 periods ahead for one signal, shortly before the pause.
    let trace = Trace::simulate(120, &faults).rewrite_records(|origin, record, writer| {
        writer.push_record(&record);
        if let (20, Record::Missed { loop_id, first_period, period_count, setpoints }) = (origin.period, record) {
            writer.push_record(&Record::Missed { loop_id, first_period: first_period + 20, period_count, setpoints });
        }
    });
    trace.expect_clean();
}
