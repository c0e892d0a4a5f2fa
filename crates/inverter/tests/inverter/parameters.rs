//! A site whose parameters differ from the defaults.

use quorumloop_controller::commands::{Action, Command};
use quorumloop_controller::{
    ClosedLoop, LoopSetup, ParameterValues, PlantSettings, ProfileBuilder, ProgramArtifact, Registry, StepError,
};
use quorumloop_inverter::register_controllers;
use quorumloop_inverter::site::{Mode, channel, setpoint};

use crate::fixture::*;

fn create_site(name: &str, period_ns: i64, values: &[(&str, f64)]) -> Result<ClosedLoop, String> {
    let mut registry = Registry::default();
    register_controllers(&mut registry);
    let mut registration = registry.get(name).unwrap().clone();
    let mut builder = ProfileBuilder::new(&registration.program, period_ns);
    let values = ParameterValues::from_iter(values.iter().map(|&(name, value)| (name.into(), value)));
    builder.add_loops(&[&values], &[0]).map_err(|error| error.to_string())?;
    registration.program = builder.build_program();
    let plant = registration.create_plant(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 0.0 });
    let mut site = ClosedLoop::new(registration.program, plant, 0, period_ns);
    site.program.write_initial_state(0, &mut site.state);
    wait_for_feedback(&mut site, |_| {});
    Ok(site)
}

#[test]
fn the_command_ranges_the_readings_and_the_power_follow_the_ratings() {
    for (name, rated_power_kw) in [("inverter", 4200.0), ("droop", 50.0), ("inverter-50hz", 10_000.0)] {
        let values =
            [("rated_power_kw", rated_power_kw), ("nominal_phase_voltage_v", 6350.0), ("series_cell_count", 240.0)];
        let mut site = create_site(name, PERIOD_NS, &values).unwrap();
        let maximums = Vec::from_iter(site.program.get_command_fields(0).iter().map(|field| *field.range.end()));
        assert_eq!(maximums, [rated_power_kw as f32, (0.484 * rated_power_kw) as f32, 3.0]);
        set_command(&mut site, rated_power_kw as f32, Mode::Run);
        run_seconds(&mut site, 5.0, |_| {});
        assert_near(site.readings[channel::ACTIVE_POWER], 0.5 * rated_power_kw, 0.005 * rated_power_kw);
        run_seconds(&mut site, 6.0, |_| {});
        assert_near(site.readings[channel::ACTIVE_POWER], rated_power_kw, 0.001 * rated_power_kw);
        let dc_power_kw = site.readings[channel::DC_VOLTAGE] * site.readings[channel::DC_CURRENT] / 1e3;
        assert_near(dc_power_kw, rated_power_kw / 0.98, 0.002 * rated_power_kw);
        assert_near(site.readings[channel::PHASE_VOLTAGES.start], 1.02 * 6350.0, 1.0);
    }
}

#[test]
fn a_command_beyond_a_lowered_rating_is_clamped() {
    let mut site = create_site("droop", PERIOD_NS, &[("rated_power_kw", 1000.0)]).unwrap();
    site.command = Some(vec![-2500.0, 0.0, Mode::Run.to_value()]);
    run_seconds(&mut site, 11.0, |_| {});
    assert_near(get_power_kw(&site), -1000.0, 0.1);
}

#[test]
fn the_droop_follows_its_parameters() {
    for (name, frequency_hz, values, expected_kw) in [
        ("droop", 59.7, &[][..], 220.0),
        ("droop", 59.7, &[("droop_percent", 2.0), ("droop_deadband_hz", 0.1)], 416.7),
        ("droop", 59.7, &[("droop_percent", 0.0)], 0.0),
        ("droop-50hz", 50.3, &[("droop_percent", 4.0)], -330.0),
    ] {
        let mut site = create_site(name, LONG_PERIOD_NS, values).unwrap();
        set_command(&mut site, 0.0, Mode::Run);
        run_seconds(&mut site, 30.0, impose_grid(1.0, frequency_hz));
        assert_near(get_power_kw(&site), expected_kw, 0.1);
    }
}

#[test]
fn a_trip_its_report_and_the_return_to_service_follow_their_parameters() {
    for (droop_during_ramp, expected_kw) in [(1.0, 470.0), (0.0, 250.0)] {
        let values = [
            ("undervoltage_1_pu", 0.9),
            ("undervoltage_1_s", 0.5),
            ("enter_service_delay_s", 2.0),
            ("enter_service_ramp_s", 10.0),
            ("frequency_response_time_s", 0.0),
            ("droop_during_ramp", droop_during_ramp),
        ];
        let mut site = create_site("droop", PERIOD_NS, &values).unwrap();
        set_command(&mut site, 2500.0, Mode::Run);
        run_periods(&mut site, 1, |_| {});
        run_seconds(&mut site, 0.498, impose_grid(0.89, 60.0));
        assert_eq!(get_mode(&site), Mode::Run);
        run_periods(&mut site, 1, impose_grid(0.89, 60.0));
        assert_eq!(describe_conditions(&site), "tripped: voltage below 0.9 pu for 0.5 s");
        run_seconds(&mut site, 2.95, impose_grid(1.0, 60.0));
        run_seconds(&mut site, 0.05, impose_grid(1.0, 59.7));
        assert_near(site.applied[setpoint::ACTIVE_POWER], expected_kw, 15.0);
    }
}

#[test]
fn invalid_or_inconsistent_values_are_refused_by_name() {
    for (name, value, expected) in [
        ("rated_power", 1.0, "unknown parameter \"rated_power\"; expected one of: rated_power_kw, "),
        ("rated_power_kw", 0.0, "rated_power_kw = 0 is out of range: expected 1 to 1000000 kW"),
        ("droop_percent", f64::NAN, "droop_percent = NaN is out of range"),
        ("droop_percent", 0.05, "droop_percent = 0.05 is out of range"),
        ("series_cell_count", 10.5, "series_cell_count = 10.5 is not an integer"),
        ("charge_derating_start_v", 3.7, "charge_derating_start_v = 3.7 and charge_derating_end_v = 3.65"),
        ("overvoltage_1_pu", 1.02, "overvoltage_1_pu = 1.02 is within enter_service_voltage_max_pu = 1.05"),
        ("underfrequency_2_hz", 59.9, "underfrequency_2_hz = 59.9 is within enter_service_frequency_min_hz"),
    ] {
        let error = create_site("inverter", PERIOD_NS, &[(name, value)]).err().unwrap();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn a_period_above_half_the_age_limit_is_refused_until_that_limit_is_raised() {
    assert!(create_site("droop", 50_000_000, &[]).is_ok());
    let error = create_site("droop", 200_000_000, &[]).err().unwrap();
    assert!(
        error.starts_with("reading_age_max_ms = 100 is under 2 periods") && error.contains("at least 400"),
        "{error}"
    );

    let mut site = create_site("droop", 200_000_000, &[("reading_age_max_ms", 400.0)]).unwrap();
    assert_eq!(site.program.get_profile(0).age_limits_ms[channel::FREQUENCY], 400);
    set_command(&mut site, 250.0, Mode::Run);
    run_periods(&mut site, 20, |_| {});
    for expected in [Mode::Run, Mode::Run, Mode::Standby] {
        run_periods(&mut site, 1, |readings| readings[channel::FREQUENCY] = f32::NAN);
        assert_eq!(get_mode(&site), expected);
    }
}

/// Switches `site`, which has the default parameters, to `values` before its next step.
fn switch_parameters(site: &mut ClosedLoop, values: &[(&str, f64)]) {
    let parameters = values.iter().map(|&(name, value)| (name.into(), value)).collect();
    let artifact = ProgramArtifact::default().create_successor(LoopSetup { controller: None, parameters }, None);
    let (program, action) = (site.program.add_program(&artifact).unwrap(), Action::Switch(artifact.compute_hash()));
    let frame = Command::from_action(1, 0..=site.context.period, action).encode(3);
    // A failed step leaves the controller's own part as the switch has written it.
    let (mut state, frames) = (site.state.clone(), [&[][..], &[], &[], &[], &frame]);
    _ = site.program.execute_failed_step(&site.context, &frames, &mut state, &mut [0.0; 4], StepError::OutOfFuel);
    assert_eq!(program.get_command_state(&state).program.hash, artifact.compute_hash());
    site.state[CONTROLLER_STATE_RANGE].copy_from_slice(&state[CONTROLLER_STATE_RANGE]);
    let mut builder = ProfileBuilder::new(&site.program, PERIOD_NS);
    builder.add_loops(&[&artifact.setup.parameters], &[0]).unwrap();
    site.program = builder.build_program();
}

#[test]
fn another_rating_moves_the_power_of_a_running_site_by_under_half_a_percent() {
    for (name, rated_power_kw) in [("inverter", 4200.0), ("inverter", 1500.0), ("droop", 4200.0)] {
        let mut site = create_deployed_loop(name);
        site.command = Some(vec![1000.0, 300.0, Mode::Run.to_value()]);
        run_seconds(&mut site, 6.0, |_| {});
        switch_parameters(&mut site, &[("rated_power_kw", rated_power_kw)]);
        for _ in 0..PERIODS_PER_S {
            run_periods(&mut site, 1, |_| {});
            assert_near(site.applied[setpoint::ACTIVE_POWER], 1000.0, 5.0);
            assert_near(site.applied[setpoint::REACTIVE_POWER], 300.0, 1.5);
        }
    }
}

#[test]
fn the_droop_keeps_the_enter_service_ramp_unless_droop_during_ramp_is_set() {
    let mut site = create_site("droop", LONG_PERIOD_NS, &[("droop_during_ramp", 0.0)]).unwrap();
    set_command(&mut site, 250.0, Mode::Run);
    run_periods(&mut site, 1, |readings| readings[channel::BATTERY_ALARMS] = 1.0);
    // The ramp allows 84 kW after 10 s.
    let [_, power_kw] = measure_setpoint_range(&mut site, 310.0, impose_grid(1.0, 59.6));
    assert!(power_kw <= 100.0, "the power exceeds the enter-service ramp: {power_kw} kW");
}

#[test]
fn a_site_with_a_narrow_deadband_follows_commands_at_an_ordinary_frequency() {
    for (deadband_hz, frequency_hz, expected_kw) in [(0.0, 60.001, 999.2), (0.017, 59.98, 1002.5), (0.0, 59.94, 50.0)] {
        let mut site = create_site("droop", LONG_PERIOD_NS, &[("droop_deadband_hz", deadband_hz)]).unwrap();
        set_command(&mut site, 1000.0, Mode::Run);
        run_seconds(&mut site, 30.0, impose_grid(1.0, frequency_hz));
        assert_near(get_power_kw(&site), expected_kw, 0.2);
    }
}

#[test]
fn a_derated_site_keeps_its_power_beside_the_unchanged_limits_of_its_battery() {
    for rated_power_kw in [800.0, 520.0] {
        let mut site = create_deployed_loop("inverter");
        site.command = Some(vec![500.0, 0.0, Mode::Run.to_value()]);
        run_seconds(&mut site, 4.0, |_| {});
        switch_parameters(&mut site, &[("rated_power_kw", rated_power_kw)]);
        run_seconds(&mut site, 5.0, |_| {});
        assert_near(site.applied[setpoint::ACTIVE_POWER], 500.0, 5.0);
    }
}
