//! Changes of mode, and gaps in time.

use quorumloop_controller::{ClosedLoop, FEEDBACK_AGE_MAX};
use quorumloop_inverter::site::{Mode, channel, setpoint};

use crate::fixture::*;

type Interruption = fn(&mut ClosedLoop, f64);

/// The ways in which a site in run mode delivers nothing for some seconds, although the grid is normal.
const INTERRUPTIONS: [(&str, Interruption); 4] = [
    ("stale readings", |site, duration_s| run_seconds(site, duration_s, |readings| readings.fill(f32::NAN))),
    ("skipped periods", |site, duration_s| (0..count_periods(site, duration_s)).for_each(|_| site.skip_period())),
    ("lost votes", |site, duration_s| (0..count_periods(site, duration_s)).for_each(|_| miss_period(site))),
    ("lost state", |site, duration_s| {
        (0..count_periods(site, duration_s)).for_each(|_| site.skip_period());
        site.context.is_state_lost = true;
        wait_for_feedback(site, |_| {});
    }),
];

fn create_tripped_loop(name: &str) -> ClosedLoop {
    let mut site = create_deployed_loop(name);
    site.context.period_ns = LONG_PERIOD_NS;
    set_command(&mut site, 2500.0, Mode::Run);
    run_seconds(&mut site, 1.0, impose_grid(1.0, 56.0));
    assert_eq!(get_mode(&site), Mode::GridTrip);
    site
}

#[test]
fn a_deployed_loop_stands_by_until_its_first_command_and_then_ramps() {
    for name in CONTROLLER_NAMES {
        let mut site = create_deployed_loop(name);
        assert_eq!(measure_setpoint_range(&mut site, 2.0, |_| {}), [0.0, 0.0]);
        assert_eq!(get_mode(&site), Mode::Standby);
        set_command(&mut site, 1000.0, Mode::Run);
        run_seconds(&mut site, 1.0, |_| {});
        assert_near(get_power_kw(&site), 250.0, 6.0);
    }
}

#[test]
fn run_mode_starts_from_zero_after_standby_cease_or_no_command() {
    for name in TRACKING_NAMES {
        for mode in [Some(Mode::Standby), Some(Mode::Cease), None] {
            let mut site = create_running_loop(name, 2500.0);
            site.command = mode.map(|mode| vec![2500.0, 1000.0, mode.to_value()]);
            run_seconds(&mut site, 0.5, |_| {});
            set_command(&mut site, -500.0, Mode::Run);
            let [lowest_kw, highest_kw] = measure_setpoint_range(&mut site, 1.0, |_| {});
            assert_near(lowest_kw, -250.0, 6.0);
            assert_near(highest_kw, 0.0, 0.01);
            assert_near(site.applied[setpoint::REACTIVE_POWER], 0.0, 0.01);
        }
    }
}

/// The droop gives (60.036 - 60.05) / 3 pu, which is -11.7 kW.
#[test]
fn run_mode_outside_the_deadband_adds_the_droop_to_zero_after_standby() {
    for name in TRACKING_NAMES {
        let mut site = create_running_loop(name, 750.0);
        set_command(&mut site, 0.0, Mode::Standby);
        run_seconds(&mut site, 10.0, impose_grid(1.0, 60.05));
        set_command(&mut site, 0.0, Mode::Run);
        let [lowest_kw, highest_kw] = measure_setpoint_range(&mut site, 20.0, impose_grid(1.0, 60.05));
        assert_near(lowest_kw, -11.7, 0.1);
        assert_near(highest_kw, 0.0, 0.1);
    }
}

#[test]
fn a_command_that_changed_in_an_interruption_replaces_the_old_power() {
    for name in TRACKING_NAMES {
        for (kind, interrupt) in INTERRUPTIONS {
            for (duration_s, command_kw) in [(0.5, 0.0), (0.5, 400.0), (0.5, -400.0), (20.0, 0.0), (20.0, 400.0)] {
                let mut site = create_running_loop(name, 2500.0);
                interrupt(&mut site, duration_s);
                set_command(&mut site, command_kw, Mode::Run);
                let [lowest_kw, highest_kw] = measure_delivered_range(&mut site, 2.0, |_| {});
                let case = format!("{name}, {kind} for {duration_s} s: {lowest_kw} to {highest_kw} kW");
                assert!(lowest_kw > -410.0 && (command_kw < 0.0 || lowest_kw > -1.0), "{case}");
                assert!(highest_kw < 410.0 && (command_kw > 0.0 || highest_kw < 1.0), "{case}");
                assert_near(get_power_kw(&site), command_kw, 0.1);
            }
        }
    }
}

#[test]
fn the_site_returns_at_once_after_a_short_interruption_and_ramps_after_a_long_one() {
    for name in TRACKING_NAMES {
        for (kind, interrupt) in INTERRUPTIONS {
            for (duration_s, expected_kw) in [(0.9, 2000.0), (1.2, 250.0), (20.0, 250.0)] {
                let mut site = create_running_loop(name, 2000.0);
                interrupt(&mut site, duration_s);
                run_seconds(&mut site, 1.0, |_| {});
                // The length of a gap with lost state is unknown.
                let (power_kw, expected_kw) =
                    (get_power_kw(&site), if kind == "lost state" { 250.0 } else { expected_kw });
                assert!((power_kw - expected_kw).abs() < 6.0, "{name}, {kind} for {duration_s} s: {power_kw} kW");
            }
        }
    }
}

#[test]
fn a_setpoint_leads_its_reference_by_at_most_20_kw() {
    for name in TRACKING_NAMES {
        let mut site = create_running_loop(name, 750.0);
        (0..100).for_each(|_| site.skip_period());
        assert!(measure_setpoint_range(&mut site, 1.0, |_| {})[1] <= 770.0);
        set_command(&mut site, 0.0, Mode::Standby);
        site.run_period().unwrap();
        set_command(&mut site, 0.0, Mode::Run);
        assert!(measure_setpoint_range(&mut site, 1.0, |_| {})[0] >= -20.0);
    }
}

/// IEEE 1547 requires 80 % of the earlier output within 0.4 s.
#[test]
fn the_site_returns_at_once_after_momentary_cessation_of_any_length() {
    for name in TRACKING_NAMES {
        let mut site = create_running_loop(name, 2500.0);
        run_seconds(&mut site, 12.0, impose_grid(1.15, 60.0));
        assert_eq!(get_mode(&site), Mode::Cease);
        run_seconds(&mut site, 0.4, |_| {});
        assert_near(site.readings[channel::ACTIVE_POWER], 2500.0, 1.0);
    }
}

#[test]
fn a_ramp_down_starts_at_the_battery_limit_and_does_not_rise_when_that_ends() {
    for name in TRACKING_NAMES {
        let mut site = create_running_loop(name, 2500.0);
        let limit_to_500_kw = |readings: &mut [f32]| readings[channel::STATE_OF_CHARGE] = 6.0;
        run_seconds(&mut site, 1.0, limit_to_500_kw);
        set_command(&mut site, 0.0, Mode::Run);
        run_seconds(&mut site, 1.0, limit_to_500_kw);
        assert_near(measure_delivered_range(&mut site, 1.0, |_| {})[1], 250.0, 6.0);
    }
}

#[test]
fn unobserved_time_restarts_the_reconnection_delay() {
    for name in TRACKING_NAMES {
        for (kind, interrupt) in INTERRUPTIONS.into_iter().filter(|(kind, _)| *kind != "lost votes") {
            for duration_s in [0.2, 310.0] {
                let mut site = create_tripped_loop(name);
                run_seconds(&mut site, 200.0, |_| {});
                interrupt(&mut site, duration_s);
                run_seconds(&mut site, 299.9, |_| {});
                assert_eq!(get_mode(&site), Mode::GridTrip, "{name}, {kind} for {duration_s} s");
                run_seconds(&mut site, 0.2, |_| {});
                assert_eq!(get_mode(&site), Mode::Run, "{name}, {kind} for {duration_s} s");
            }
        }
    }
}

#[test]
fn a_gap_within_the_age_limit_does_not_restart_the_reconnection_delay() {
    let mut site = create_tripped_loop("inverter");
    for _ in 0..301 {
        run_seconds(&mut site, 0.9, |_| {});
        (0..count_periods(&site, 0.1)).for_each(|_| site.skip_period());
    }
    site.run_period().unwrap();
    assert_eq!(get_mode(&site), Mode::Run);
}

#[test]
fn the_enter_service_ramp_pauses_in_an_interruption() {
    for name in TRACKING_NAMES {
        for (kind, interrupt) in INTERRUPTIONS {
            let mut site = create_tripped_loop(name);
            run_seconds(&mut site, 330.0, |_| {});
            interrupt(&mut site, 200.0);
            let [_, highest_kw] = measure_setpoint_range(&mut site, 30.0, |_| {});
            assert!((highest_kw - 500.0).abs() < 2.0, "{name}, {kind}: {highest_kw} kW");
        }
    }
}

#[test]
fn a_gap_with_lost_state_does_not_delay_a_trip() {
    let mut site = create_running_loop("inverter", 750.0);
    run_seconds(&mut site, 1.0, impose_grid(0.4, 60.0));
    (0..PERIODS_PER_S).for_each(|_| site.skip_period());
    site.context.is_state_lost = true;
    run_periods(&mut site, 1, impose_grid(0.4, 60.0));
    assert_eq!(get_power_kw(&site), 0.0);
    wait_for_feedback(&mut site, |_| {});
    assert_eq!(get_mode(&site), Mode::GridTrip);
}

#[test]
fn an_alarm_trips_while_another_channel_is_still_unknown() {
    let mut site = create_deployed_loop("inverter");
    let hide_frequency = |readings: &mut [f32]| readings[channel::FREQUENCY] = f32::NAN;
    run_periods(&mut site, 10, hide_frequency);
    assert_eq!(get_mode(&site), Mode::Standby);
    run_periods(&mut site, 1, |readings| {
        hide_frequency(readings);
        readings[channel::HYDROGEN] = 1500.0;
    });
    assert_eq!(get_mode(&site), Mode::Trip);
}

#[test]
fn an_operator_trip_stays_until_another_command_even_if_the_state_is_lost() {
    for name in TRACKING_NAMES {
        let mut site = create_tripped_loop(name);
        set_command(&mut site, 0.0, Mode::Trip);
        run_seconds(&mut site, 400.0, |_| {});
        assert_eq!(get_mode(&site), Mode::Trip);
        (site.command, site.state, site.context.is_state_lost) = (None, create_deployed_loop(name).state, true);
        run_seconds(&mut site, 400.0, |_| {});
        assert_eq!(get_mode(&site), Mode::Trip);
        set_command(&mut site, 1000.0, Mode::Run);
        run_seconds(&mut site, 30.0, |_| {});
        assert_near(get_power_kw(&site), 250.0, 1.0);
    }
}

#[test]
fn a_trip_that_has_cleared_in_standby_does_not_return() {
    let high_frequency: Interruption = |site, duration_s| run_seconds(site, duration_s, impose_grid(1.0, 60.12));
    for (kind, interrupt) in INTERRUPTIONS.into_iter().chain([("60.12 Hz", high_frequency)]) {
        let mut site = create_tripped_loop("droop");
        run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = 1.0);
        set_command(&mut site, 0.0, Mode::Standby);
        run_seconds(&mut site, 301.0, |_| {});
        interrupt(&mut site, 0.2);
        run_seconds(&mut site, 1.0, |_| {});
        assert_eq!((get_mode(&site), describe_conditions(&site)), (Mode::Standby, String::new()), "{kind}");

        set_command(&mut site, 500.0, Mode::Run);
        high_frequency(&mut site, 1.0);
        assert_eq!(get_mode(&site), Mode::Standby, "{kind}");
        assert!(describe_conditions(&site).starts_with("command deferred: the site waits for a normal grid"));
        run_seconds(&mut site, 30.0, |_| {});
        assert_near(get_power_kw(&site), 250.0, 1.0);
    }
}

#[test]
fn a_stored_trip_ends_if_the_feedback_shows_that_lost_steps_have_cleared_it() {
    // In the second case the delay cannot have passed, so the feedback is wrong.
    for is_cleared in [true, false] {
        for missing_count in [0, 5] {
            let mut site = create_tripped_loop("inverter");
            run_seconds(&mut site, 260.0, |_| {});
            let checkpoint = site.state.clone();
            run_seconds(&mut site, if is_cleared { 43.0 } else { 30.0 }, |_| {});
            site.applied = site.program.get_default_setpoints();
            let actuator = &mut create_actuator(&site, false);
            (site.state, site.context.is_state_lost) = (checkpoint, true);
            (0..missing_count)
                .for_each(|_| run_actuator_period(&mut site, actuator, false, |readings| readings.fill(f32::NAN)));
            (0..=FEEDBACK_AGE_MAX).for_each(|_| run_actuator_period(&mut site, actuator, false, close_breaker));
            assert_eq!(
                get_mode(&site),
                if is_cleared { Mode::Run } else { Mode::GridTrip },
                "missing_count={missing_count}"
            );
        }
    }
}

#[test]
fn a_stored_trip_ends_if_lost_steps_have_cleared_it_in_standby() {
    for (has_tripped_again, missing_count) in [(false, 0), (false, 5), (true, 0), (true, 5)] {
        let mut site = create_tripped_loop("inverter");
        set_command(&mut site, 0.0, Mode::Standby);
        run_seconds(&mut site, 260.0, |_| {});
        let checkpoint = site.state.clone();
        run_seconds(&mut site, 43.0, |_| {});
        assert_eq!(get_mode(&site), Mode::Standby);
        run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = f32::from(has_tripped_again));
        let (actuator, expected_mode) = (&mut create_actuator(&site, false), get_mode(&site));
        (site.state, site.context.is_state_lost) = (checkpoint, true);
        for _ in 0..missing_count {
            run_actuator_period(&mut site, actuator, false, |readings| readings[channel::FEEDBACK].fill(f32::NAN));
        }
        (0..=FEEDBACK_AGE_MAX).for_each(|_| run_actuator_period(&mut site, actuator, false, |_| {}));
        assert_eq!(get_mode(&site), expected_mode, "missing_count={missing_count}");
        set_command(&mut site, 500.0, Mode::Run);
        run_seconds(&mut site, 30.0, |_| {});
        assert_near(get_power_kw(&site), if has_tripped_again { 0.0 } else { 250.0 }, 1.0);
    }
}
