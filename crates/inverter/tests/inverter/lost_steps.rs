//! The controller resumes from a checkpoint, and has lost the steps after it.

use quorumloop_controller::ClosedLoop;
use quorumloop_inverter::Settings;
use quorumloop_inverter::site::{Mode, PROVISIONAL_SETPOINTS, channel, setpoint};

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
    run_periods(&mut site, 1, |readings| {
        close_breaker(readings);
        readings[channel::FEEDBACK].fill(f32::NAN);
    });
    // The feedback has the provisional setpoints, like that of an actuator node that has crashed.
    run_periods(&mut site, 1, close_breaker);
    assert_eq!(describe_conditions(&site), "tripped: state was lost, and no feedback ruled out a trip");
    run_seconds(&mut site, 299.9, close_breaker);
    assert_eq!(get_mode(&site), Mode::Trip);
    run_seconds(&mut site, 0.2, close_breaker);
    assert_eq!(get_mode(&site), Mode::Run);
}

#[test]
fn an_excursion_that_started_after_the_checkpoint_trips_no_later_than_its_limit() {
    // The controller must assume that the excursion started at the checkpoint.
    for (voltage_pu, frequency_hz, limit_s) in [(0.8, 60.0, 21.0), (1.15, 60.0, 13.0), (1.0, 58.0, 300.0)] {
        let (mut site, excursion) =
            (create_settled_loop(Settings::new_ieee_1547()), impose_grid(voltage_pu, frequency_hz));
        let checkpoint = site.state.clone();
        run_seconds(&mut site, 9.0, excursion);
        restore_checkpoint(&mut site, &checkpoint, 2.8);
        run_seconds(&mut site, limit_s - 11.81, excursion);
        assert_ne!(get_mode(&site), Mode::Trip);
        run_seconds(&mut site, 0.01, excursion);
        assert_eq!(get_mode(&site), Mode::Trip);
    }
}

#[test]
fn the_first_reading_decides_on_the_assumed_excursion_and_the_site_stands_by_until_then() {
    let cases = [(1.0, 60.0, Mode::Run), (0.8, 60.0, Mode::Trip), (1.0, 58.0, Mode::Trip)];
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
    for _ in 0..2 {
        run_seconds(&mut site, 1.0, |readings| readings.fill(f32::NAN));
        let checkpoint = site.state.clone();
        restore_checkpoint(&mut site, &checkpoint, 1.0);
    }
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
    run_periods(&mut site, 1, |readings| readings[channel::FEEDBACK].fill(f32::NAN));
    run_periods(&mut site, 10, close_breaker);
    assert_eq!(describe_conditions(&site), "tripped: state was lost, and no feedback ruled out a trip");
}

#[test]
fn no_standby_with_feedback_has_the_provisional_setpoints() {
    let mut settings = Settings::new_ieee_1547();
    settings.battery.cooling_curve = vec![(0.0, PROVISIONAL_SETPOINTS[setpoint::COOLING].into())];
    let mut site = create_settled_loop(settings);
    set_command(&mut site, 0.0, Mode::Standby);
    site.run_period().unwrap();
    assert_ne!(site.applied, PROVISIONAL_SETPOINTS);
    assert_near(site.applied[setpoint::COOLING], PROVISIONAL_SETPOINTS[setpoint::COOLING], 0.001);
}
