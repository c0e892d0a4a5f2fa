//! Readings that are wrong but finite, and channels that no function reads.

use quorumloop_controller::{ClosedLoop, math};
use quorumloop_inverter::site::{Mode, channel, setpoint};

use crate::fixture::*;

/// The largest error that a wrong power reading can cause.
const CORRECTION_MAX_KW: f64 = 10.01;

/// Returns a loop with sensor noise that has settled at its command.
fn create_commanded_loop(name: &str, active_kw: f32, reactive_kvar: f32) -> ClosedLoop {
    let mut site = create_registered_loop(name, 0, 1.0);
    site.command = Some(vec![active_kw, reactive_kvar, Mode::Run.to_value()]);
    run_seconds(&mut site, 14.0, |_| {});
    site
}

#[test]
fn a_wrong_power_reading_moves_the_power_by_at_most_10_kw() {
    let edits: [fn(f32) -> f32; 4] = [|power| -power, |_| 0.0, |_| 750.0, |power| 1.5 * power];
    for name in TRACKING_NAMES {
        for command_kw in [0.0, 750.0, -2000.0] {
            let mut site = create_commanded_loop(name, command_kw, 300.0);
            for edit in edits {
                let range_kw = measure_delivered_range(&mut site, 1.0, |readings| {
                    for index in [channel::ACTIVE_POWER, channel::REACTIVE_POWER] {
                        readings[index] = edit(readings[index]);
                    }
                });
                // The measurement has 2 kW of noise.
                range_kw.into_iter().for_each(|power_kw| assert_near(power_kw, command_kw, CORRECTION_MAX_KW + 2.0));
                assert_near(site.applied[setpoint::REACTIVE_POWER], 300.0, 11.01);
            }
        }
    }
}

#[test]
fn any_alarm_word_other_than_zero_trips() {
    for name in TRACKING_NAMES {
        for alarm_word in [32768.0, -32768.0, -1.0, 0.25, f32::from_bits(1), f32::MAX, f32::MIN] {
            let mut site = create_registered_loop(name, 0, 1.0);
            run_periods(&mut site, 100, |_| {});
            run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = alarm_word);
            assert_eq!((get_mode(&site), get_power_kw(&site)), (Mode::Trip, 0.0), "{alarm_word}");
        }
    }
}

/// Returns the largest magnitude of the DC current from 0.5 s after the limit has fallen to `limit_a`.
fn measure_limited_current_a(site: &mut ClosedLoop, limit_a: f32, dc_voltage_v: Option<f32>) -> f32 {
    let mut currents_a = Vec::new();
    run_seconds(site, 2.0, |readings| {
        currents_a.push(readings[channel::DC_CURRENT].abs());
        readings[channel::CHARGE_CURRENT_LIMIT..=channel::DISCHARGE_CURRENT_LIMIT].fill(limit_a);
        readings[channel::DC_VOLTAGE] = dc_voltage_v.unwrap_or(readings[channel::DC_VOLTAGE]);
    });
    currents_a[PERIODS_PER_S / 2..].iter().copied().fold(0.0, math::max)
}

#[test]
fn the_current_stays_within_the_battery_limit_whatever_the_dc_voltage_reads() {
    for name in TRACKING_NAMES {
        for command_kw in [2500.0, -2500.0] {
            let mut site = create_commanded_loop(name, command_kw, 0.0);
            for (limit_a, dc_voltage_v) in [(1500.0, None), (500.0, None), (500.0, Some(1600.0)), (200.0, None)] {
                let current_a = measure_limited_current_a(&mut site, limit_a, dc_voltage_v);
                assert!((0.97 * limit_a..=limit_a).contains(&current_a), "{current_a} A, limit {limit_a} A");
            }
            assert!(measure_limited_current_a(&mut site, 200.0, Some(6553.5)) <= 1.0);
            assert_eq!(get_mode(&site), Mode::Standby);
        }
    }
}

#[test]
fn an_implausible_frequency_causes_no_response_and_then_standby() {
    for name in ["inverter-50hz", "droop-50hz"] {
        for frequency_hz in [0.0, 655.35] {
            let mut site = create_commanded_loop(name, 750.0, 0.0);
            let impose_frequency = |readings: &mut [f32]| readings[channel::FREQUENCY] = frequency_hz;
            let range_kw = measure_setpoint_range(&mut site, 0.1, impose_frequency);
            range_kw.into_iter().for_each(|power_kw| assert_near(power_kw, 750.0, 5.0));
            run_seconds(&mut site, 1.0, impose_frequency);
            assert_eq!(site.applied, site.program.get_default_setpoints());
        }
    }
}

#[test]
fn readings_far_beyond_a_trip_limit_still_trip() {
    for (channel_index, reading) in [
        (channel::HYDROGEN, 65535.0),
        (channel::INSULATION_RESISTANCE, -3276.8),
        (channel::PHASE_VOLTAGES.start, 790.0),
        (channel::FREQUENCY, 41.0),
    ] {
        let mut site = create_commanded_loop("droop", 750.0, 0.0);
        run_seconds(&mut site, 0.16, |readings| readings[channel_index] = reading);
        assert!(get_mode(&site).is_trip(), "channel {channel_index}");
    }
}

#[test]
fn a_hot_heatsink_limits_reactive_power() {
    for (heatsink_celsius, expected_kvar) in [(97.5, 605.0), (130.0, 0.0)] {
        let mut site = create_commanded_loop("inverter", 0.0, 1210.0);
        run_seconds(&mut site, 1.0, |readings| readings[channel::HEATSINK_TEMPERATURES].fill(heatsink_celsius));
        assert_near(site.applied[setpoint::REACTIVE_POWER], expected_kvar, 0.5);
    }
}

#[test]
fn unused_channels_never_affect_the_setpoints() {
    let unused: Vec<_> = (channel::PHASE_CURRENTS.chain(channel::RACK_CURRENTS))
        .chain([channel::FREQUENCY_RATE, channel::DC_CURRENT, channel::STATE_OF_HEALTH])
        .chain([channel::COOLANT_TEMPERATURE, channel::AMBIENT_TEMPERATURE])
        .chain([channel::FEEDBACK.start + setpoint::COOLING])
        .collect();
    for name in TRACKING_NAMES {
        let [mut site, mut intact_site] = [(); 2].map(|()| create_registered_loop(name, 0, 1.0));
        [&mut site, &mut intact_site].into_iter().for_each(|site| wait_for_feedback(site, |_| {}));
        assert!((0..channel::COUNT).all(|index| site.program.is_channel_used(index) != unused.contains(&index)));
        for _ in 0..5 * PERIODS_PER_S {
            run_periods(&mut site, 1, |readings| unused.iter().for_each(|&index| readings[index] = f32::NAN));
            intact_site.run_period().unwrap();
            assert_eq!((get_mode(&site), &site.applied), (Mode::Run, &intact_site.applied));
        }
    }
}

/// The command falls from 1500 to 750 kW when the fault starts, so a frozen reading is wrong too.
#[test]
fn no_faulty_channel_takes_the_power_beyond_the_command_or_reverses_it() {
    for (name, sign) in [("inverter", 1.0), ("droop", 1.0), ("inverter-50hz", -1.0), ("droop-50hz", -1.0)] {
        for channel_index in 0..channel::COUNT {
            for fault in ReadingFault::ALL {
                let mut site = create_deployed_loop(name);
                site.context.period_ns = 10_000_000;
                set_command(&mut site, sign * 1500.0, Mode::Run);
                run_seconds(&mut site, 6.5, |_| {});
                let edit_readings = fault.create_edit(channel_index, &site.readings);
                set_command(&mut site, sign * 750.0, Mode::Run);
                let falling_kw = measure_delivered_range(&mut site, 3.2, edit_readings);
                let settled_kw = measure_delivered_range(&mut site, 0.5, edit_readings);
                for (range_kw, limit_kw) in [(falling_kw, 1500.0), (settled_kw, 750.0)] {
                    let is_within = |power_kw: f32| (-11.0..limit_kw + 11.0).contains(&(sign * power_kw));
                    assert!(
                        range_kw.into_iter().all(is_within),
                        "{name}, channel {channel_index}, {fault:?}: {range_kw:?}"
                    );
                }
            }
        }
    }
}
