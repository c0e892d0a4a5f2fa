//! Equipment that does not behave like the reference plant.

use quorumloop_controller::math;
use quorumloop_inverter::site::{Mode, channel};

use crate::fixture::*;

fn reverse_power(readings: &mut [f32]) {
    readings[channel::ACTIVE_POWER] *= -1.0;
}

#[test]
fn power_with_the_opposite_sign_trips_the_site_until_the_operator_has_stopped_it() {
    for (command_kw, miss_interval) in [(-700.0, usize::MAX), (2500.0, usize::MAX), (-700.0, 100)] {
        let mut site = create_running_loop("droop", 0.0);
        set_command(&mut site, command_kw, Mode::Run);
        for index in 1..3 * PERIODS_PER_S {
            run_periods(&mut site, 1, reverse_power);
            if index % miss_interval == 0 {
                site.skip_period();
            }
        }
        assert_eq!(get_mode(&site), Mode::GridTrip, "command_kw={command_kw}, miss_interval={miss_interval}");
        assert_eq!(measure_setpoint_range(&mut site, 400.0, reverse_power), [0.0, 0.0]);
        assert!(describe_conditions(&site).starts_with("tripped: the measured power had the opposite sign"));

        set_command(&mut site, 0.0, Mode::Standby);
        run_periods(&mut site, 1, |_| {});
        set_command(&mut site, 250.0, Mode::Run);
        run_seconds(&mut site, 331.0, |_| {});
        assert_near(get_power_kw(&site), 250.0, 1.0);
    }
}

#[test]
fn equipment_that_follows_a_reversal_slowly_does_not_trip() {
    let (mut site, mut power_kw) = (create_running_loop("inverter", 2500.0), 2500.0);
    set_command(&mut site, -2500.0, Mode::Run);
    for _ in 0..120 * PERIODS_PER_S {
        // 50 kW/s.
        power_kw += math::clamp(get_power_kw(&site) - power_kw, -0.1, 0.1);
        run_periods(&mut site, 1, |readings| readings[channel::ACTIVE_POWER] = power_kw);
        assert_eq!(get_mode(&site), Mode::Run);
    }
}

#[test]
fn a_battery_limit_without_hysteresis_is_approached_slowly_and_reported() {
    for (sign, limit_channel) in [(1.0, channel::DISCHARGE_CURRENT_LIMIT), (-1.0, channel::CHARGE_CURRENT_LIMIT)] {
        let (mut site, mut was_cut) = (create_running_loop("droop", sign * 1000.0), false);
        let mut count_cutoffs = |site: &mut _, duration_s| {
            let mut cutoff_count = 0;
            run_seconds(site, duration_s, |readings| {
                let is_cut = sign * readings[channel::ACTIVE_POWER] > 500.0;
                cutoff_count += u32::from(is_cut && !std::mem::replace(&mut was_cut, is_cut));
                was_cut = is_cut;
                readings[limit_channel] = if is_cut { 0.0 } else { 2200.0 };
            });
            cutoff_count
        };
        assert_eq!(count_cutoffs(&mut site, 15.0), 3);
        assert!(describe_conditions(&site).starts_with("power limited: a battery limit has cut the power repeatedly"));
        let cutoff_count = count_cutoffs(&mut site, 120.0);
        assert!((2..=4).contains(&cutoff_count), "{cutoff_count} cutoffs in 120 s");

        site.context.period_ns = LONG_PERIOD_NS;
        run_seconds(&mut site, 900.0, |_| {});
        assert_near(get_power_kw(&site), sign * 1000.0, 1.0);
        assert_eq!(describe_conditions(&site), "");
    }
}

#[test]
fn a_battery_limit_that_falls_in_steps_is_no_repeated_cutoff() {
    let mut site = create_running_loop("droop", 2000.0);
    for limit_a in [1200.0, 900.0, 600.0, 300.0, 2200.0] {
        run_seconds(&mut site, 9.0, |readings| readings[channel::DISCHARGE_CURRENT_LIMIT] = limit_a);
        assert_eq!(describe_conditions(&site), "");
    }
    assert_near(get_power_kw(&site), 2000.0, 1.0);
}
