//! Tracking, derating, dispatch, events and missed periods.

use quorumloop_controller::{ClosedLoop, math};
use quorumloop_inverter::site::{Mode, channel, setpoint};
use quorumloop_inverter::{GridModel, Settings, get_demonstration_dispatch_kw};

use crate::fixture::*;

#[test]
fn loops_start_in_service_and_setpoints_vary_every_period() {
    for name in CONTROLLER_NAMES {
        for loop_id in [0, 1, 199] {
            let mut site = create_registered_loop(name, loop_id, 1.0);
            wait_for_feedback(&mut site, |_| {});
            for _ in 0..2 * PERIODS_PER_S {
                let previous = site.applied.clone();
                site.run_period().unwrap();
                assert_eq!(get_mode(&site), Mode::Run);
                assert_ne!(site.applied, previous);
                assert_near(get_power_kw(&site), previous[setpoint::ACTIVE_POWER], STEP_MAX_KW.into());
            }
            assert_near(site.readings[channel::ACTIVE_POWER], get_demonstration_dispatch_kw(loop_id), 5.0);
        }
    }
}

/// Runs one period in which the plant and the feedback see the setpoints of one period earlier.
fn run_delayed_period(site: &mut ClosedLoop, in_transit: &mut Vec<f32>) {
    site.sample_plant();
    let setpoints = site.execute_step().unwrap();
    site.applied = std::mem::replace(in_transit, setpoints);
    site.finish_period();
}

#[test]
fn tracking_is_stable_at_any_period_length_with_delayed_actuation() {
    for name in ["inverter", "droop"] {
        for period_ns in [250_000, 1_000_000, 2_000_000, 5_000_000, 20_000_000, 100_000_000, 1_000_000_000] {
            let mut site = create_registered_loop(name, 0, 0.0);
            site.context.period_ns = period_ns;
            let mut in_transit = site.applied.clone();
            for period in 0..4000 {
                run_delayed_period(&mut site, &mut in_transit);
                if period == 1000 {
                    site.program.write_safe_setpoints(&mut in_transit);
                }
                if period >= 3900 {
                    assert_near(get_power_kw(&site), DISPATCH_KW, 0.5);
                }
            }
        }
    }
}

#[test]
fn control_resumes_without_a_step_after_missed_periods() {
    for (name, miss_count, is_step_executed) in
        [("inverter", 1, false), ("inverter", 150, false), ("inverter", 150, true), ("droop", 1, true)]
    {
        let mut site = create_registered_loop(name, 0, 1.0);
        run_periods(&mut site, PERIODS_PER_S, |_| {});
        for _ in 0..miss_count {
            if is_step_executed {
                site.sample_plant();
                site.execute_step().unwrap();
            }
            site.skip_period();
        }
        assert_eq!(site.applied, [0.0, 0.0, Mode::Standby.to_value(), 100.0]);
        site.run_period().unwrap();
        // The reading of the delivered power has 2 kW of noise.
        assert_near(get_power_kw(&site), site.readings[channel::ACTIVE_POWER], f64::from(STEP_MAX_KW) + 2.0);
        for _ in 1..PERIODS_PER_S {
            let previous_kw = get_power_kw(&site);
            site.run_period().unwrap();
            assert_near(get_power_kw(&site), previous_kw, STEP_MAX_KW.into());
        }
        assert_near(site.readings[channel::ACTIVE_POWER], DISPATCH_KW, 5.0);
    }
}

/// Returns how far the delivered power falls after one period whose feedback is not there at the next tick. The next
/// frame has `feedback` instead, or else the previous period's.
fn measure_power_dip_kw(is_missed: bool, feedback: Option<[f32; 4]>) -> f32 {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    let stale_feedback = site.applied.clone();
    site.sample_plant();
    site.applied = site.execute_step().unwrap();
    if is_missed {
        site.skip_period()
    } else {
        site.finish_period()
    }
    let mut lowest_kw = DISPATCH_KW;
    for index in 0..100 {
        run_periods(&mut site, 1, |readings| {
            if index == 0 {
                readings[channel::FEEDBACK]
                    .copy_from_slice(feedback.as_ref().map_or(&stale_feedback, |values| &values[..]));
            }
            lowest_kw = quorumloop_controller::math::min(lowest_kw, readings[channel::ACTIVE_POWER]);
        });
    }
    DISPATCH_KW - lowest_kw
}

/// The feedback of a miss races with the tick, so the next frame has either it or the previous feedback.
#[test]
fn a_single_miss_dips_the_power_by_under_10_percent_whenever_its_feedback_arrives() {
    let reported_miss = Some([0.0, 0.0, Mode::Standby.to_value(), 100.0]);
    assert!(measure_power_dip_kw(false, None) < 0.1);
    assert!(measure_power_dip_kw(true, None) < 0.1 * DISPATCH_KW);
    assert!(measure_power_dip_kw(true, reported_miss) < 0.1 * DISPATCH_KW);
}

#[test]
fn control_resumes_from_a_value_that_the_actuator_ramped_down() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    site.applied[setpoint::ACTIVE_POWER] = 300.0;
    site.finish_period();
    site.run_period().unwrap();
    assert_near(get_power_kw(&site), 325.0, 0.01);
}

#[test]
fn dispatch_ramps_at_a_tenth_of_the_rating_per_second() {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    site.command = Some(vec![-2000.0, 400.0, Mode::Run.to_value()]);
    run_periods(&mut site, PERIODS_PER_S, |_| {});
    assert_near(site.readings[channel::ACTIVE_POWER], DISPATCH_KW - 250.0, 5.0);
    run_periods(&mut site, 11 * PERIODS_PER_S, |_| {});
    assert_near(get_power_kw(&site), -2000.0, 0.1);
    assert_near(site.applied[setpoint::REACTIVE_POWER], 400.0, 0.1);
}

#[test]
fn battery_limits_override_dispatch_and_frequency_response() {
    let cases = [
        (2500.0, channel::STATE_OF_CHARGE, 7.5, 1250.0),
        (2500.0, channel::STATE_OF_CHARGE, 5.0, 0.0),
        (-2500.0, channel::STATE_OF_CHARGE, 94.0, -500.0),
        (-2500.0, channel::STATE_OF_CHARGE, 5.0, -2500.0),
        (2500.0, channel::CELL_TEMPERATURES.start + 3, 52.5, 625.0),
        (-2500.0, channel::CELL_TEMPERATURES.start + 7, 2.0, -500.0),
        (2500.0, channel::CELL_TEMPERATURES.start + 7, 2.0, 2500.0),
        (-2500.0, channel::HEATSINK_TEMPERATURES.start + 1, 99.0, -1000.0),
        (2500.0, channel::CELL_VOLTAGE_MIN, 2.6, 1250.0),
        (-2500.0, channel::CELL_VOLTAGE_MAX, 3.7, 0.0),
        (2500.0, channel::DISCHARGE_CURRENT_LIMIT, 1000.0, 0.97 * 1300.0),
        (-2500.0, channel::CHARGE_CURRENT_LIMIT, 500.0, -650.0),
    ];
    for (command_kw, channel_index, reading, expected_kw) in cases {
        let mut site = create_settled_loop(Settings { dispatch_ramp_pu_per_s: 5.0, ..Settings::new_gb() });
        site.command = Some(vec![command_kw, 0.0, Mode::Run.to_value()]);
        run_periods(&mut site, PERIODS_PER_S, |readings| {
            readings[channel::FREQUENCY] = if command_kw > 0.0 { 49.0 } else { 51.0 };
            readings[channel::DC_VOLTAGE] = 1300.0;
            readings[channel_index] = reading;
        });
        assert_near(get_power_kw(&site), expected_kw, 0.1);
    }
}

#[test]
fn dynamic_containment_follows_its_curve_within_one_second() {
    for (frequency_hz, expected_share) in
        [(50.01, 0.0), (49.8, 0.05), (49.65, 0.525), (49.5, 1.0), (48.8, 1.0), (50.2, -0.05), (50.5, -1.0)]
    {
        let mut site = create_settled_loop(Settings { dispatch_ramp_pu_per_s: 5.0, ..Settings::new_gb() });
        site.command = Some(vec![0.0, 0.0, Mode::Run.to_value()]);
        run_periods(&mut site, PERIODS_PER_S, |_| {});
        run_periods(&mut site, PERIODS_PER_S, impose_grid(1.0, frequency_hz));
        assert_near(site.readings[channel::ACTIVE_POWER], 2500.0 * expected_share, 0.5);
    }
}

/// Returns the smallest and the largest active power setpoint in the 5 s after an event.
fn run_event(kind: &str) -> (f32, f32, ClosedLoop) {
    let mut site = create_settled_loop(Settings::new_ieee_1547());
    site.plant.start_event(kind);
    let (mut lowest_kw, mut highest_kw) = (f32::MAX, f32::MIN);
    for _ in 0..5 * PERIODS_PER_S {
        site.run_period().unwrap();
        lowest_kw = math::min(lowest_kw, get_power_kw(&site));
        highest_kw = math::max(highest_kw, get_power_kw(&site));
    }
    assert_eq!(get_mode(&site), Mode::Run, "{kind}");
    (lowest_kw, highest_kw, site)
}

#[test]
fn each_event_changes_the_output_without_a_trip() {
    let (_, highest_kw, _) = run_event("frequency_drop");
    assert!(highest_kw > DISPATCH_KW + 300.0, "{highest_kw}");

    let (lowest_kw, _, site) = run_event("voltage_sag");
    assert_eq!(lowest_kw, 0.0);
    assert_near(get_power_kw(&site), DISPATCH_KW, 0.1);

    let (lowest_kw, highest_kw, _) = run_event("oscillation");
    assert!(lowest_kw < DISPATCH_KW - 5.0 && highest_kw > DISPATCH_KW + 5.0, "{lowest_kw} to {highest_kw}");

    let (_, _, site) = run_event("overheat");
    assert!(get_power_kw(&site) < 250.0 && site.applied[setpoint::COOLING] == 100.0, "{:?}", site.applied);
}

#[test]
fn droop_raises_the_frequency_nadir_of_an_island() {
    let measure_nadir_hz = |settings| {
        let mut site = create_loop(settings, GridModel::new_island(60.0));
        run_periods(&mut site, 10 * PERIODS_PER_S, |_| {});
        site.plant.start_event("frequency_drop");
        let mut nadir_hz = 60.0;
        run_periods(&mut site, 10 * PERIODS_PER_S, |readings| {
            nadir_hz = math::min(nadir_hz, readings[channel::FREQUENCY])
        });
        nadir_hz
    };
    let mut without_droop = Settings::new_ieee_1547();
    without_droop.frequency_response.curve.clear();
    let (with_hz, without_hz) = (measure_nadir_hz(Settings::new_ieee_1547()), measure_nadir_hz(without_droop));
    assert!(with_hz > without_hz + 0.02, "{with_hz} Hz with droop, {without_hz} Hz without");
}

#[test]
fn plant_stays_plausible_after_any_elapsed_time() {
    for elapsed_s in [0.0, -1.0, f64::NAN, 1e-9, 0.3, 20.0, 1e6] {
        let mut site = create_settled_loop(Settings::new_ieee_1547());
        site.plant.start_event("frequency_drop");
        site.plant.advance(elapsed_s, &[2500.0, 1210.0, Mode::Run.to_value(), 0.0]);
        site.sample_plant();
        assert!(site.readings.iter().all(|reading| reading.is_finite()), "{elapsed_s} s: {:?}", site.readings);
        assert_near(site.readings[channel::FREQUENCY], 60.0, 1.0);
        assert_near(site.readings[channel::ACTIVE_POWER], 1250.0, 1250.0);
        assert_near(site.readings[channel::STATE_OF_CHARGE], 50.0, 50.0);
    }
}
