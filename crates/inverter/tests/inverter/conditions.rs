//! What the controller reports to the operator.

use quorumloop_controller::commands::{Action, COMMAND_SOURCE, Command};
use quorumloop_inverter::Settings;
use quorumloop_inverter::site::{Mode, channel, switch};

use crate::fixture::*;

#[test]
fn a_trip_is_reported_with_its_cause_until_the_site_is_in_service() {
    let closed = switch::BREAKER_CLOSED | switch::CONTACTOR_CLOSED;
    for (channel_index, reading, cause) in [
        (channel::BATTERY_ALARMS, 8.0, "battery alarm"),
        (channel::HYDROGEN, 1500.0, "high hydrogen concentration"),
        (channel::INSULATION_RESISTANCE, 0.05, "low insulation resistance"),
        (channel::SWITCH_STATUS, (closed | switch::EMERGENCY_STOP) as f32, "emergency stop"),
        (channel::SWITCH_STATUS, switch::CONTACTOR_CLOSED as f32, "the breaker or the contactor was open"),
        (channel::PHASE_VOLTAGES.start, 500.0, "voltage above 1.2 pu for 0.16 s"),
        (channel::FREQUENCY, 56.0, "frequency below 56.5 Hz for 0.16 s"),
    ] {
        let mut settings = Settings::new_ieee_1547();
        settings.enter_service.delay_ms = 2000;
        let mut site = create_settled_loop(settings);
        assert_eq!(describe_conditions(&site), "");
        run_seconds(&mut site, 0.2, |readings| readings[channel_index] = reading);
        run_seconds(&mut site, 1.5, |_| {});
        assert_eq!((get_mode(&site).is_trip(), describe_conditions(&site)), (true, format!("tripped: {cause}")));
        run_seconds(&mut site, 1.0, |_| {});
        assert_eq!((get_mode(&site), describe_conditions(&site)), (Mode::Run, String::new()));
    }
}

#[test]
fn the_trip_of_an_operator_is_reported_once_another_command_waits_for_it_and_hides_no_other_cause() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    for (mode, alarm_word, expected) in [
        (Mode::Trip, 0.0, ""),
        (Mode::Run, 0.0, "tripped: the reconnection delay after the operator's trip has not passed"),
        (Mode::Trip, 1.0, "tripped: battery alarm"),
        (Mode::Trip, 0.0, "tripped: battery alarm"),
    ] {
        set_command(&mut site, 0.0, mode);
        run_periods(&mut site, 10, |readings| readings[channel::BATTERY_ALARMS] = alarm_word);
        assert_eq!(describe_conditions(&site), expected);
    }
}

#[test]
fn a_command_that_droop_defers_is_reported_until_it_is_followed() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    set_command(&mut site, 2000.0, Mode::Run);
    run_seconds(&mut site, 10.0, impose_grid(1.0, 60.0));
    run_seconds(&mut site, 5.0, impose_grid(1.0, 60.05));
    assert_eq!(describe_conditions(&site), "");

    set_command(&mut site, 0.0, Mode::Run);
    run_seconds(&mut site, 20.0, impose_grid(1.0, 60.05));
    assert_near(get_power_kw(&site), 1988.0, 1.0);
    assert!(describe_conditions(&site).starts_with("command deferred: droop holds the active power"));

    run_periods(&mut site, 1, impose_grid(1.0, 60.0));
    assert_eq!(describe_conditions(&site), "");
    run_seconds(&mut site, 10.0, impose_grid(1.0, 60.0));
    assert_near(get_power_kw(&site), 0.0, 1.0);
}

#[test]
fn a_reconnection_delay_that_missing_readings_or_steps_have_restarted_is_reported() {
    for has_missing_steps in [false, true] {
        let mut settings = Settings::new_ieee_1547();
        settings.enter_service.delay_ms = 2000;
        let mut site = create_settled_loop(settings);
        run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = 1.0);
        run_seconds(&mut site, 1.5, |_| {});
        if has_missing_steps {
            (0..count_periods(&site, 0.2)).for_each(|_| site.skip_period());
        } else {
            run_seconds(&mut site, 0.2, |readings| readings[channel::FREQUENCY] = f32::NAN);
        }
        run_seconds(&mut site, 1.5, |_| {});
        let conditions = describe_conditions(&site);
        assert!(conditions.starts_with("tripped: battery alarm"), "{conditions}");
        assert!(conditions.contains("reconnection delayed: readings or steps were missing"), "{conditions}");
        run_seconds(&mut site, 1.0, |_| {});
        assert_eq!((get_mode(&site), describe_conditions(&site)), (Mode::Run, String::new()));
    }
}

#[test]
fn the_trip_of_an_operator_in_the_first_periods_of_an_epoch_is_no_fault() {
    for (trip_period, is_synchronized) in (1..40).flat_map(|period| [(period, false), (period, true)]) {
        let mut site = create_deployed_loop("inverter");
        // The loop stays unsynchronized until every used channel has had a reading.
        run_periods(&mut site, trip_period, |readings| {
            readings[channel::STATE_OF_CHARGE] = if is_synchronized { 50.0 } else { f32::NAN }
        });
        let periods = site.context.period..=site.context.period;
        let trip = Command::from_action(1, periods, Action::Trip).encode(3);
        for _ in 0..200 {
            site.sample_plant();
            let (mut frames, mut setpoints) = (site.encode_frames(), site.applied.clone());
            frames.resize(COMMAND_SOURCE, Vec::new());
            let frames = Vec::from_iter(frames.iter().map(Vec::as_slice).chain([&trip[..]]));
            site.program.execute_step(&site.context, &frames, &mut site.state, &mut setpoints).unwrap();
            site.context.previous_period = site.context.period;
            site.apply_setpoints(setpoints);
            site.finish_period();
        }
        assert_eq!((get_mode(&site), describe_conditions(&site)), (Mode::Trip, String::new()), "{trip_period}");
    }
}
