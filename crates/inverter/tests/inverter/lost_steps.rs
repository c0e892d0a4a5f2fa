//! The controller resumes from a checkpoint, and has lost the steps after it.

use quorumloop_controller::{ClosedLoop, FEEDBACK_AGE_MAX};
use quorumloop_inverter::Settings;
use quorumloop_inverter::site::{Mode, UNKNOWN_STATE_SETPOINTS, channel, setpoint};

use crate::fixture::*;

fn restore_checkpoint(site: &mut ClosedLoop, checkpoint: &[u8], outage_s: f64) {
    (0..count_periods(site, outage_s)).for_each(|_| site.skip_period());
    site.state.copy_from_slice(checkpoint);
    site.context.is_state_lost = true;
}

#[test]
fn a_trip_after_the_checkpoint_lasts_300_s_although_the_actuator_and_the_breaker_have_forgotten_it() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    let checkpoint = site.state.clone();
    run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = 1.0);
    restore_checkpoint(&mut site, &checkpoint, 2.0);
    site.applied = UNKNOWN_STATE_SETPOINTS.into();
    wait_for_feedback(&mut site, close_breaker);
    run_periods(&mut site, 1, close_breaker);
    assert_eq!(describe_conditions(&site), "tripped: state was lost, and no feedback ruled out a trip");
    run_seconds(&mut site, 299.9, close_breaker);
    assert_eq!(get_mode(&site), Mode::GridTrip);
    run_seconds(&mut site, 0.2, close_breaker);
    assert_eq!(get_mode(&site), Mode::Run);
}

#[test]
fn feedback_from_before_the_lost_state_hides_no_trip() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    let (checkpoint, old_feedback) = (site.state.clone(), site.applied.clone());
    run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = 1.0);
    restore_checkpoint(&mut site, &checkpoint, 0.0);
    wait_for_feedback(&mut site, |readings| {
        close_breaker(readings);
        readings[channel::FEEDBACK].copy_from_slice(&old_feedback);
    });
    run_periods(&mut site, 10, close_breaker);
    assert_eq!(get_mode(&site), Mode::Trip);
}

#[test]
fn a_grid_trip_in_the_checkpoint_or_in_the_first_readings_does_not_replace_the_mode_3_of_a_lost_step() {
    for (earlier_pu, later_pu) in [(1.25, 1.0), (1.0, 1.25)] {
        let mut site = create_settled_loop(Settings::new_ieee_1547());
        run_seconds(&mut site, 1.0, impose_grid(earlier_pu, 60.0));
        let checkpoint = site.state.clone();
        run_periods(&mut site, 1, |readings| readings[channel::HYDROGEN] = 2000.0);
        restore_checkpoint(&mut site, &checkpoint, 1.0);
        for _ in 0..200 {
            run_periods(&mut site, 1, impose_grid(later_pu, 60.0));
            assert_eq!(get_mode(&site), Mode::Trip, "earlier_pu={earlier_pu}");
        }
    }
}

#[test]
fn an_excursion_after_a_gap_of_unknown_length_trips_at_once_however_few_periods_have_passed() {
    for (voltage_pu, frequency_hz) in [(0.8, 60.0), (1.15, 60.0), (1.0, 58.0)] {
        let mut site = create_settled_loop(Settings::new_ieee_1547());
        let checkpoint = site.state.clone();
        restore_checkpoint(&mut site, &checkpoint, 0.1);
        run_periods(&mut site, FEEDBACK_AGE_MAX as usize + 1, impose_grid(voltage_pu, frequency_hz));
        assert_eq!(get_mode(&site), Mode::GridTrip);
    }
}

#[test]
fn the_first_reading_decides_on_the_assumed_excursion_and_the_site_stands_by_until_then() {
    let cases = [(1.0, 60.0, Mode::Run), (0.8, 60.0, Mode::GridTrip), (1.0, 58.0, Mode::GridTrip)];
    for (voltage_pu, frequency_hz, expected_mode) in cases {
        // Equipment that is polled has no reading in most periods.
        for missing_count in [0, 1, 20, 2000] {
            let mut site = create_settled_loop(Settings::new_ieee_1547());
            let checkpoint = site.state.clone();
            restore_checkpoint(&mut site, &checkpoint, 400.0);
            for _ in 0..missing_count {
                run_periods(&mut site, 1, |readings| readings[..channel::FEEDBACK.start].fill(f32::NAN));
                assert_eq!(site.applied, site.program.get_default_setpoints());
            }
            run_periods(&mut site, 1, impose_grid(voltage_pu, frequency_hz));
            wait_for_feedback(&mut site, |_| {});
            assert_eq!(get_mode(&site), expected_mode, "missing_count={missing_count}");
            // A new excursion gets its whole time.
            run_seconds(&mut site, 1.0, impose_grid(0.8, 60.0));
            assert_eq!(get_mode(&site), expected_mode, "missing_count={missing_count}");
        }
    }
}

#[test]
fn a_site_that_has_had_no_command_assumes_no_trip() {
    let mut site = create_deployed_loop("inverter");
    site.applied = UNKNOWN_STATE_SETPOINTS.into();
    for _ in 0..2 {
        run_seconds(&mut site, 1.0, |readings| readings.fill(f32::NAN));
        let checkpoint = site.state.clone();
        restore_checkpoint(&mut site, &checkpoint, 1.0);
    }
    site.run_period().unwrap();
    set_command(&mut site, 500.0, Mode::Run);
    run_seconds(&mut site, 1.0, |_| {});
    assert_eq!(get_mode(&site), Mode::Run);
}

#[test]
fn the_trip_that_the_actuator_holds_decides_however_late_its_feedback_arrives() {
    for (is_initial_state, has_command) in [(false, true), (true, true), (true, false)] {
        for (is_tripped, missing_count) in [(true, 1), (true, 2000), (false, 1), (false, 2000)] {
            let mut site = create_running_loop("inverter", 500.0);
            let checkpoint = if is_initial_state { create_deployed_loop("inverter").state } else { site.state.clone() };
            run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = is_tripped.into());
            restore_checkpoint(&mut site, &checkpoint, 2.0);
            site.command.take_if(|_| !has_command);
            let actuator = &mut create_actuator(&site, true);
            for _ in 0..missing_count {
                run_actuator_period(&mut site, actuator, false, |readings| readings.fill(f32::NAN));
                assert_eq!(
                    (get_mode(&site), get_power_kw(&site)),
                    (if is_tripped { Mode::Trip } else { Mode::Standby }, 0.0)
                );
            }
            set_command(&mut site, 500.0, Mode::Run);
            (0..100).for_each(|_| run_actuator_period(&mut site, actuator, false, close_breaker));
            assert_eq!(get_mode(&site), if is_tripped { Mode::Trip } else { Mode::Run });
            assert!(!actuator.is_latched());
        }
    }
}

#[test]
fn an_initial_state_under_a_carried_command_trips_if_the_actuator_has_forgotten_what_it_held() {
    let mut site = create_deployed_loop("droop");
    set_command(&mut site, 750.0, Mode::Run);
    site.applied = UNKNOWN_STATE_SETPOINTS.into();
    run_periods(&mut site, 10, close_breaker);
    assert_eq!(describe_conditions(&site), "tripped: state was lost, and no feedback ruled out a trip");
}

#[test]
fn no_grid_trip_has_the_unknown_state_setpoints() {
    let mut settings = Settings::new_ieee_1547();
    settings.battery.cooling_curve = vec![(0.0, UNKNOWN_STATE_SETPOINTS[setpoint::COOLING].into())];
    let mut site = create_settled_loop(settings);
    run_seconds(&mut site, 1.0, impose_grid(1.25, 60.0));
    assert_eq!(get_mode(&site), Mode::GridTrip);
    assert_ne!(site.applied, UNKNOWN_STATE_SETPOINTS);
    assert_near(site.applied[setpoint::COOLING], UNKNOWN_STATE_SETPOINTS[setpoint::COOLING], 0.001);
}
