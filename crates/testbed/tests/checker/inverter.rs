//! The reference inverter's setpoints at the actuator, through commands and outages of the whole stack.

use crate::fixture::Trace;
use std::ops::{Range, RangeInclusive};

const STANDBY: f32 = 0.0;
const RUN: f32 = 1.0;
const TRIP: f32 = 3.0;
const GRID_TRIP: f32 = 4.0;
/// The MPC leads a ramp of 250 kW/s by the inverter's 20 ms, and amplifies 2 kW of sensor noise.
const NOISE_KW: f32 = 5.0 + 3.0;

/// The time in seconds and the setpoints of each period, for the MPC and for `droop`.
struct Setpoints([Vec<(f64, Vec<f32>)>; 2]);

impl Setpoints {
    fn simulate(text: &str) -> Self {
        Self(["inverter", "droop"].map(|name| {
            let trace = Trace::simulate_text(&format!("loop_count = 1\ncontroller = '{name}'\n{text}"));
            trace.expect_clean();
            let period_s = trace.setup.scenario.timing.period_ns as f64 / 1e9;
            let actuations = trace.get_actuations().into_iter();
            actuations.map(|actuation| (actuation.period as f64 * period_s, actuation.setpoints)).collect()
        }))
    }

    #[track_caller]
    fn expect(&self, times_s: Range<f64>, mode: f32, power_kw: RangeInclusive<f32>) {
        let power_kw = power_kw.start() - NOISE_KW..=power_kw.end() + NOISE_KW;
        for periods in &self.0 {
            let selected: Vec<_> = periods.iter().filter(|(time_s, _)| times_s.contains(time_s)).collect();
            assert!(!selected.is_empty(), "no period in {times_s:?} s");
            let unexpected = selected.iter().find(|(_, values)| values[2] != mode || !power_kw.contains(&values[0]));
            assert_eq!(unexpected, None, "expected mode {mode} and {power_kw:?} kW");
        }
    }
}

#[test]
fn an_expired_command_returns_to_the_earlier_standby() {
    let setpoints = Setpoints::simulate(
        "duration_ms = 14000
        period_us = 20000
        command = [{ at_ms = 100, values = [0, 0, 0] }, { at_ms = 4000, values = [-200, 0, 1], duration_ms = 3000 }]",
    );
    setpoints.expect(4.0..5.0, RUN, -200.0..=0.0);
    setpoints.expect(5.0..7.0, RUN, -200.0..=-200.0);
    setpoints.expect(7.0..14.0, STANDBY, 0.0..=0.0);
}

#[test]
fn the_demonstration_dispatch_does_not_return_after_a_command() {
    let setpoints =
        Setpoints::simulate("duration_ms = 800\ncommand = [{ at_ms = 400, values = [750, 0, 1], duration_ms = 200 }]");
    setpoints.expect(0.3..0.6, RUN, 750.0..=750.0);
    setpoints.expect(0.6..0.8, STANDBY, 0.0..=0.0);
}

#[test]
fn a_command_given_in_a_sensor_outage_applies_when_the_readings_return() {
    let setpoints = Setpoints::simulate(
        "duration_ms = 32000
        period_us = 20000
        command = [{ at_ms = 100, values = [2500, 0, 1] }, { at_ms = 10000, values = [0, 0, 1] }]
        fault = [{ kind = 'link', from = ['sensors'], loss = 1.0, at_ms = 9000, duration_ms = 20000 }]",
    );
    setpoints.expect(8.0..9.0, RUN, 2500.0..=2500.0);
    setpoints.expect(9.2..29.0, STANDBY, 0.0..=0.0);
    setpoints.expect(29.05..32.0, RUN, 0.0..=0.0);
}

#[test]
fn a_charge_command_after_standby_never_discharges() {
    let setpoints = Setpoints::simulate(
        "duration_ms = 14000
        period_us = 20000
        command = [
            { at_ms = 100, values = [2500, 0, 1] },
            { at_ms = 9000, values = [0, 0, 0] },
            { at_ms = 11000, values = [-500, 0, 1] },
        ]",
    );
    setpoints.expect(8.0..9.0, RUN, 2500.0..=2500.0);
    setpoints.expect(11.0..12.0, RUN, -250.0..=0.0);
    setpoints.expect(12.0..13.0, RUN, -500.0..=-250.0);
    setpoints.expect(13.1..14.0, RUN, -500.0..=-500.0);
}

/// The grid is normal from 5 to 19 s and from 318 s, and no step runs from 10 to 320 s.
#[test]
fn a_partition_does_not_count_towards_the_reconnection_delay() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("frequency.csv");
    let format_row = |time_s| format!("{time_s},{}\n", if matches!(time_s, 2..5 | 20..318) { "56.0" } else { "60.0" });
    std::fs::write(&path, format!("time (s),frequency\n{}", (0..650).map(format_row).collect::<String>())).unwrap();
    let sides = "[['replica0', 'replica1'], ['replica2', 'replica3']]";
    let setpoints = Setpoints::simulate(&format!(
        "duration_ms = 640000
        period_us = 250000
        parameters.reading_age_max_ms = 500
        delay_bound_us = 20000
        event = [{{ kind = 'trace', file = {path:?} }}]
        fault = [{{ kind = 'partition', sides = {sides}, at_ms = 10000, duration_ms = 310000 }}]"
    ));
    setpoints.expect(2.5..619.7, GRID_TRIP, 0.0..=0.0);
    setpoints.expect(635.0..640.0, RUN, 0.0..=170.0);
}

#[test]
fn an_operator_trip_outlasts_its_duration_and_ends_300_s_after_a_reset() {
    let setpoints = Setpoints::simulate(
        "duration_ms = 720000
        period_us = 500000
        parameters.reading_age_max_ms = 1000
        command = [
            { at_ms = 1000, values = [500, 0, 1] },
            { at_ms = 5000, values = [0, 0, 3], duration_ms = 2000 },
            { at_ms = 50000, values = [200, 0, 1] },
            { at_ms = 400000, values = [100, 0, 1] },
        ]
        reset = [{ at_ms = 400000 }]",
    );
    setpoints.expect(5.0..699.4, TRIP, 0.0..=0.0);
    setpoints.expect(715.0..720.0, RUN, 100.0..=100.0);
}
