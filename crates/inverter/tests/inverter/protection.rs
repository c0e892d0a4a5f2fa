//! Trips, stale inputs and lost state.

use quorumloop_controller::ClosedLoop;
use quorumloop_inverter::Settings;
use quorumloop_inverter::site::{Mode, channel, setpoint, switch};

use crate::fixture::*;

fn create_tripped_loop() -> ClosedLoop {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    run_periods(&mut site, 100, impose_grid(1.25, 60.0));
    assert_eq!(get_mode(&site), Mode::GridTrip);
    site
}

fn lose_state(site: &mut ClosedLoop, replacement_state: &[u8]) {
    site.state.copy_from_slice(replacement_state);
    site.context.is_state_lost = true;
    site.context.previous_period = i64::MIN;
}

/// Returns the initial state, and a state from before any trip.
fn create_replacement_states() -> [Vec<u8>; 2] {
    [create_registered_loop("inverter", 0, 0.0).state, create_settled_loop(Settings::new_ieee_1547()).state]
}

#[test]
fn stale_channels_give_the_safe_setpoints_until_they_return() {
    for (channel_index, age_limit) in [
        (channel::FREQUENCY, 50),
        (channel::DC_VOLTAGE, 50),
        (channel::STATE_OF_CHARGE, 1500),
        (channel::BATTERY_ALARMS, 1500),
        (channel::FEEDBACK.start, 50),
    ] {
        let mut site = create_settled_loop(Settings::new_ieee_1547());
        run_periods(&mut site, age_limit, |readings| readings[channel_index] = f32::NAN);
        assert_near(get_power_kw(&site), DISPATCH_KW, 0.1);
        run_periods(&mut site, 1, |readings| readings[channel_index] = f32::INFINITY);
        assert_eq!(site.applied, site.program.get_default_setpoints());
        site.run_period().unwrap();
        assert_eq!(get_mode(&site), Mode::Run);
        assert_near(get_power_kw(&site), 25.0, 0.01);
    }
}

#[test]
fn alarms_and_switches_trip_at_once() {
    let closed = switch::BREAKER_CLOSED | switch::CONTACTOR_CLOSED;
    for (channel_index, reading, expected_mode) in [
        (channel::BATTERY_ALARMS, 8.0, Mode::Trip),
        (channel::HYDROGEN, 1500.0, Mode::Trip),
        (channel::INSULATION_RESISTANCE, 0.05, Mode::Trip),
        (channel::SWITCH_STATUS, (closed | switch::EMERGENCY_STOP) as f32, Mode::Trip),
        (channel::SWITCH_STATUS, switch::BREAKER_CLOSED as f32, Mode::GridTrip),
        (channel::SWITCH_STATUS, switch::CONTACTOR_CLOSED as f32, Mode::GridTrip),
    ] {
        let mut site = create_settled_loop(Settings::new_ieee_1547());
        run_periods(&mut site, 1, |readings| readings[channel_index] = reading);
        assert_eq!((get_mode(&site), get_power_kw(&site)), (expected_mode, 0.0), "channel {channel_index}");
    }
}

#[test]
fn a_grid_trip_opens_nothing_and_never_replaces_a_trip_of_mode_3() {
    let mut site = create_tripped_loop();
    run_seconds(&mut site, 1.0, |readings| assert_eq!(readings[channel::SWITCH_STATUS], 3.0));
    run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = 1.0);
    for (voltage_pu, duration_s) in [(1.25, 1.0), (1.0, 299.9)] {
        run_seconds(&mut site, duration_s, impose_grid(voltage_pu, 60.0));
        assert_eq!(get_mode(&site), Mode::Trip);
    }
    run_seconds(&mut site, 0.2, |_| {});
    assert_eq!(get_mode(&site), Mode::Run);
}

#[test]
fn trip_timers_count_the_skipped_periods_before_and_during_an_excursion() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    (0..40).for_each(|_| site.skip_period());
    run_periods(&mut site, 1, impose_grid(1.25, 60.0));
    (0..37).for_each(|_| site.skip_period());
    run_periods(&mut site, 1, impose_grid(1.25, 60.0));
    assert_eq!(get_mode(&site), Mode::Cease);
    run_periods(&mut site, 1, impose_grid(1.25, 60.0));
    assert_eq!(get_mode(&site), Mode::GridTrip);
}

#[test]
fn a_tripped_site_returns_after_300_s_and_ramps_for_300_s() {
    let mut site = create_tripped_loop();
    run_periods(&mut site, 10 * PERIODS_PER_S, |_| {});
    run_periods(&mut site, 1, impose_grid(1.0, 60.2));
    run_periods(&mut site, 300 * PERIODS_PER_S - 1, |_| {});
    assert_eq!(get_mode(&site), Mode::GridTrip);
    site.run_period().unwrap();
    assert_eq!((get_mode(&site), get_power_kw(&site)), (Mode::Run, 0.0));
    run_periods(&mut site, 30 * PERIODS_PER_S, |_| {});
    assert_near(get_power_kw(&site), 250.0, 1.0);
}

#[test]
fn a_trip_that_opens_the_contactor_clears_and_the_power_waits_for_the_contactor() {
    let mut site = create_tripped_loop();
    let open_contactor = |readings: &mut [f32]| readings[channel::SWITCH_STATUS] = switch::BREAKER_CLOSED as f32;
    run_periods(&mut site, 330 * PERIODS_PER_S, open_contactor);
    assert_eq!((get_mode(&site), get_power_kw(&site)), (Mode::Run, 0.0));
    run_periods(&mut site, 30 * PERIODS_PER_S, |_| {});
    assert_near(get_power_kw(&site), 250.0, 1.0);
}

#[test]
fn the_actuator_keeps_a_trip_latched_through_missed_periods() {
    let mut site = create_tripped_loop();
    site.skip_period();
    site.skip_period();
    assert_eq!(site.applied, [0.0, 0.0, Mode::GridTrip.to_value(), 100.0]);
}

#[test]
fn a_trip_stays_latched_after_lost_state() {
    let applied_mode_channel = channel::FEEDBACK.start + setpoint::MODE;
    for replacement_state in create_replacement_states() {
        for invalid_channel in [applied_mode_channel, channel::SWITCH_STATUS] {
            let mut site = create_tripped_loop();
            lose_state(&mut site, &replacement_state);
            run_periods(&mut site, 1, |readings| readings[invalid_channel] = f32::NAN);
            assert_eq!(get_mode(&site), Mode::GridTrip);
            run_periods(&mut site, PERIODS_PER_S, |_| {});
            assert_eq!(get_mode(&site), Mode::GridTrip);
        }
    }
}

#[test]
fn after_lost_state_the_controller_waits_for_the_feedback_and_the_breaker() {
    let hide_status = |readings: &mut [f32]| {
        readings[channel::SWITCH_STATUS] = f32::NAN;
        readings[channel::FEEDBACK].fill(f32::NAN);
    };
    for replacement_state in create_replacement_states() {
        for (has_alarm, expected_mode) in [(true, Mode::GridTrip), (false, Mode::Run)] {
            let mut site = create_settled_loop(Settings::new_ieee_1547());
            run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = has_alarm.into());
            lose_state(&mut site, &replacement_state);
            // Only the breaker shows the trip.
            site.applied = site.program.get_default_setpoints();
            let actuator = &mut create_actuator(&site, false);
            for _ in 0..10 {
                run_actuator_period(&mut site, actuator, false, hide_status);
                assert_eq!(site.applied, site.program.get_default_setpoints());
            }
            for _ in 0..10 {
                run_actuator_period(&mut site, actuator, false, |readings| readings[channel::SWITCH_STATUS] = f32::NAN);
                assert_eq!(site.applied, site.program.get_default_setpoints());
            }
            site.run_period().unwrap();
            assert_eq!(get_mode(&site), expected_mode);
        }
    }
}

#[test]
fn a_phase_without_a_reading_neither_hides_nor_hastens_the_trip_of_another() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    site.context.is_state_lost = true;
    for (voltage_pu, period_count, expected_mode) in
        [(1.0, 500, Mode::Standby), (1.3, 79, Mode::Standby), (1.3, 1, Mode::GridTrip)]
    {
        run_periods(&mut site, period_count, |readings| {
            impose_grid(voltage_pu, 60.0)(readings);
            readings[channel::PHASE_VOLTAGES.end - 1] = f32::NAN;
        });
        assert_eq!(get_mode(&site), expected_mode);
    }
}

#[test]
fn a_sag_before_a_sensor_outage_trips_only_if_the_next_reading_still_shows_it() {
    for (voltage_pu, expected_mode) in [(1.0, Mode::Run), (0.4, Mode::GridTrip)] {
        let mut site = create_settled_loop(Settings::new_ieee_1547());
        run_seconds(&mut site, 0.1, impose_grid(0.4, 60.0));
        run_seconds(&mut site, 3.0, |readings| readings[channel::PHASE_VOLTAGES].fill(f32::NAN));
        assert_eq!(get_mode(&site), Mode::Standby);
        run_periods(&mut site, 1, impose_grid(voltage_pu, 60.0));
        assert_eq!(get_mode(&site), expected_mode);
    }
}

#[test]
fn the_operator_can_stop_and_trip_the_site() {
    for (requested_mode, mode_after_expiry) in [(Mode::Standby, Mode::Standby), (Mode::Trip, Mode::Trip)] {
        let mut site = create_settled_loop(Settings::new_ieee_1547());
        site.command = Some(vec![1000.0, 0.0, requested_mode.to_value()]);
        site.run_period().unwrap();
        assert_eq!((get_mode(&site), get_power_kw(&site)), (requested_mode, 0.0));
        site.command = None;
        site.run_period().unwrap();
        assert_eq!(get_mode(&site), mode_after_expiry);
    }
}
