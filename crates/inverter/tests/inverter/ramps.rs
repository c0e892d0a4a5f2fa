//! Every rise starts from the delivered power and keeps its ramp: after a limit, ride-through, a miss or a reconnection.

use fastrand::Rng;
use quorumloop_controller::{ClosedLoop, math};
use quorumloop_inverter::site::{Mode, channel, setpoint};

use crate::fixture::*;

fn impose_limit(limit_a: f32, frequency_hz: f32) -> impl Fn(&mut [f32]) + Copy {
    move |readings| {
        readings[channel::CHARGE_CURRENT_LIMIT..=channel::DISCHARGE_CURRENT_LIMIT].fill(limit_a);
        readings[channel::FREQUENCY] = frequency_hz;
    }
}

#[test]
fn the_dispatch_and_the_droop_rise_at_their_own_rates_when_a_battery_limit_ends() {
    for name in TRACKING_NAMES {
        // The droop of 803 kW at 59 Hz covers 37 % in 1 s.
        for (command_kw, frequency_hz, expected_kw) in
            [(2500.0, 60.0, 250.0), (-2500.0, 60.0, -250.0), (0.0, 59.0, 296.0)]
        {
            let mut site = create_running_loop(name, command_kw);
            run_seconds(&mut site, 12.0, impose_limit(0.0, frequency_hz));
            run_seconds(&mut site, 1.0, impose_limit(2200.0, frequency_hz));
            assert_near(get_power_kw(&site), expected_kw, 6.0);
        }
    }
}

#[test]
fn the_end_of_a_battery_limit_does_not_raise_the_power_against_the_droop() {
    let mut site = create_running_loop("droop", 2500.0);
    run_seconds(&mut site, 1.0, impose_limit(770.0, 60.0));
    run_seconds(&mut site, 6.0, impose_limit(770.0, 60.6));
    let limited_kw = get_power_kw(&site);
    assert_eq!(describe_conditions(&site), "");
    assert!(measure_setpoint_range(&mut site, 3.0, impose_limit(2200.0, 60.6))[1] <= limited_kw + 1.0);
}

#[test]
fn the_dispatch_stops_at_the_limit_to_which_the_actuator_clamps_it() {
    let run_clamped = |site: &mut ClosedLoop, duration_s, frequency_hz| {
        for _ in 0..count_periods(site, duration_s) {
            site.sample_plant();
            site.readings[channel::FREQUENCY] = frequency_hz;
            site.applied = site.execute_step().unwrap();
            site.applied.iter_mut().zip([1000.0, 70.0]).for_each(|(value, limit)| *value = math::min(*value, limit));
            site.finish_period();
        }
    };
    for name in TRACKING_NAMES {
        for (period_ns, noise_scale) in
            [(PERIOD_NS, 0.0), (PERIOD_NS, 1.0), (LONG_PERIOD_NS, 0.0), (LONG_PERIOD_NS, 1.0)]
        {
            let site = &mut create_registered_loop(name, 0, noise_scale);
            (site.context.period_ns, site.command) = (period_ns, Some(vec![2500.0, 600.0, Mode::Run.to_value()]));
            wait_for_feedback(site, |_| {});
            run_clamped(site, 12.0, 60.0);
            site.command = Some(vec![2500.0, 0.0, Mode::Run.to_value()]);
            for _ in 0..100 {
                run_clamped(site, 0.02, 60.0);
                assert_eq!(get_power_kw(site), 1000.0);
                assert!(describe_conditions(site).starts_with("command deferred: the command is beyond the limit"));
            }
            miss_period(site);
            run_clamped(site, 0.5, 60.0);
            assert_near(get_power_kw(site), 1000.0, 1.0);
            // The droop is 803 kW, of which 99 % are reached.
            run_clamped(site, 10.0, 61.0);
            assert_near(get_power_kw(site), 205.0, 30.0);
        }
    }
}

#[test]
fn a_command_that_equals_the_limit_of_the_actuator_is_not_deferred() {
    // In the last case, one step of the ramp goes from below the limit to the command.
    for (period_ns, command_kvar, expected) in
        [(LONG_PERIOD_NS, 600.0, false), (LONG_PERIOD_NS, 601.0, true), (500_000_000, 620.0, true)]
    {
        let site = &mut create_deployed_loop("droop");
        (site.context.period_ns, site.command) = (period_ns, Some(vec![0.0, command_kvar, Mode::Run.to_value()]));
        wait_for_feedback(site, |_| {});
        for _ in 0..count_periods(site, 8.0) {
            site.sample_plant();
            site.readings[channel::REACTIVE_POWER] *= 0.95;
            site.applied = site.execute_step().unwrap();
            site.applied[setpoint::REACTIVE_POWER] = math::min(site.applied[setpoint::REACTIVE_POWER], 600.0);
            site.finish_period();
        }
        assert_eq!(describe_conditions(site).starts_with("command deferred"), expected, "{command_kvar} kvar");
    }
}

#[test]
fn reactive_power_ramps_when_the_heatsink_limit_ends() {
    let mut site = create_deployed_loop("droop");
    site.command = Some(vec![0.0, 1200.0, Mode::Run.to_value()]);
    run_seconds(&mut site, 6.0, |readings| readings[channel::HEATSINK_TEMPERATURES].fill(110.0));
    run_seconds(&mut site, 1.0, |_| {});
    assert_near(site.applied[setpoint::REACTIVE_POWER], 275.0, 6.0);
}

#[test]
fn a_limit_that_lasts_one_period_costs_one_step_of_the_output_ramp() {
    let mut site = create_running_loop("droop", 2000.0);
    run_periods(&mut site, 1, impose_limit(0.0, 60.0));
    assert_near(measure_setpoint_range(&mut site, 1.0, |_| {})[0], 2000.0 - STEP_MAX_KW, 3.0);
}

#[test]
fn the_power_ramps_from_the_held_value_after_a_long_ride_through() {
    for name in TRACKING_NAMES {
        let mut site = create_deployed_loop(name);
        site.context.period_ns = LONG_PERIOD_NS;
        set_command(&mut site, 2400.0, Mode::Run);
        run_seconds(&mut site, 12.0, |_| {});
        let actuator = &mut create_actuator(&site, true);
        (0..110).for_each(|_| run_actuator_period(&mut site, actuator, true, |_| {}));
        (0..50).for_each(|_| run_actuator_period(&mut site, actuator, false, |_| {}));
        assert_near(get_power_kw(&site), 250.0, 10.0);
    }
}

#[test]
fn a_falling_ramp_continues_after_a_few_misses() {
    for name in TRACKING_NAMES {
        for interrupt in [miss_period, ClosedLoop::skip_period] {
            let mut site = create_running_loop(name, 2500.0);
            set_command(&mut site, 0.0, Mode::Run);
            run_seconds(&mut site, 0.5, |_| {});
            (0..4).for_each(|_| interrupt(&mut site));
            assert!(measure_delivered_range(&mut site, 2.5, |_| {})[1] < 2375.0);
            assert_near(get_power_kw(&site), 1750.0, 10.0);
        }
    }
}

#[test]
fn dynamic_containment_keeps_the_enter_service_ramp() {
    for name in ["inverter-50hz", "droop-50hz"] {
        let mut site = create_deployed_loop(name);
        site.context.period_ns = LONG_PERIOD_NS;
        set_command(&mut site, 250.0, Mode::Run);
        wait_for_feedback(&mut site, |_| {});
        run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = 1.0);
        assert_near(measure_setpoint_range(&mut site, 360.0, impose_grid(1.0, 49.6))[1], 500.0, 1.0);
    }
}

/// Tracks the largest magnitude that the power may have: it grows at the documented rates, and falls to the delivered
/// power unless the site may still return from an interruption.
fn run_sequence(seed: u64) {
    /// The lead of a setpoint over its reference, in both directions.
    const TOLERANCE_KW: f64 = 45.0;
    let generator = &mut Rng::with_seed(seed);
    let mut site = create_registered_loop(generator.choice(TRACKING_NAMES).unwrap(), 0, generator.u8(..2).into());
    site.program.write_initial_state(0, &mut site.state);
    site.context.period_ns = generator.choice([PERIOD_NS, 5_000_000, LONG_PERIOD_NS]).unwrap();
    let (actuator, period_s) = (&mut create_actuator(&site, generator.bool()), get_period_s(&site));
    let (mut allowed_kw, mut missed_s, mut applied_s, mut droop_rate_kw_per_s) = (0.0, 0.0, 0.0, 0.0);
    let (mut limit_a, mut episodes) = (2200.0, vec![format!("seed {seed}, period {period_s} s")]);
    let mut missed_count = 0;
    for _ in 0..40 {
        if site.command.is_none() || generator.u8(..4) == 0 {
            set_command(&mut site, generator.choice([-2500.0, 0.0, 1000.0, 2500.0]).unwrap(), Mode::Run);
        }
        if generator.u8(..3) == 0 {
            limit_a = generator.choice([0.0, 500.0, 2200.0, 2200.0]).unwrap();
        }
        let frequency_hz = if generator.u8(..12) == 0 { generator.choice([59.7, 60.3]).unwrap() } else { 60.0 };
        let (is_missed, duration_s) = (generator.u8(..4) == 0, generator.choice([0.0, 0.06, 0.6, 2.2, 6.0]).unwrap());
        episodes.push(format!(
            "{:?}, {limit_a} A, {frequency_hz} Hz, is_missed={is_missed}, {duration_s} s from {:?}",
            site.command, site.applied
        ));
        for _ in 0..count_periods(&site, duration_s).max(1) {
            let previous_kw = f64::from(get_power_kw(&site).abs());
            run_actuator_period(&mut site, actuator, is_missed, impose_limit(limit_a, frequency_hz));
            actuator.reset_latch();
            let (power_kw, delivered_kw) =
                (f64::from(get_power_kw(&site).abs()), f64::from(site.readings[channel::ACTIVE_POWER].abs()));
            // The droop is 220 kW in either direction, and covers 90 % of a change in 5 s.
            droop_rate_kw_per_s =
                if frequency_hz == 60.0 { droop_rate_kw_per_s * (1.0 - 0.46 * period_s) } else { 0.46 * 440.0 };
            allowed_kw += (if is_missed { 0.0 } else { 250.0 } + droop_rate_kw_per_s) * period_s;
            // The output ramp goes on for the 4 periods in which held setpoints look like late feedback.
            let ramp_s = if applied_s == 0.0 && previous_kw > 0.0 { 4.0 * period_s } else { period_s };
            let step_limit_kw = math::max(previous_kw, delivered_kw) + 12_500.0 * ramp_s;
            assert!(
                power_kw <= math::min(allowed_kw, step_limit_kw) + TOLERANCE_KW,
                "{power_kw} kW, expected at most {allowed_kw} and {step_limit_kw} kW, in the last of {episodes:#?}"
            );
            // Held setpoints are an interruption only once they can no longer be late feedback.
            let is_held = get_mode(&site) == Mode::Run && power_kw == previous_kw && missed_count < 5;
            missed_count = if is_missed { missed_count + 1 } else { 0 };
            (missed_s, applied_s) = if is_missed {
                (missed_s + if is_held { 0.0 } else { period_s }, 0.0)
            } else {
                (0.0, applied_s + period_s)
            };
            if applied_s > 0.25 || missed_s > 1.0 + period_s {
                allowed_kw = math::min(allowed_kw, power_kw);
            }
        }
    }
}

#[test]
fn no_sequence_of_commands_limits_misses_and_frequency_events_exceeds_a_ramp() {
    (0..read_seed_count()).for_each(run_sequence);
}

#[test]
fn misses_with_unchanged_held_setpoints_count_towards_an_interruption() {
    let mut site = create_deployed_loop("droop");
    site.context.period_ns = LONG_PERIOD_NS;
    set_command(&mut site, 2400.0, Mode::Run);
    run_seconds(&mut site, 12.0, |_| {});
    let actuator = &mut create_actuator(&site, true);
    (0..count_periods(&site, 1.3)).for_each(|_| run_actuator_period(&mut site, actuator, true, |_| {}));
    let held_kw = get_power_kw(&site);
    (0..count_periods(&site, 1.0)).for_each(|_| run_actuator_period(&mut site, actuator, false, |_| {}));
    assert!(get_power_kw(&site) <= held_kw + 300.0, "the power returns faster than the dispatch ramp");
}
