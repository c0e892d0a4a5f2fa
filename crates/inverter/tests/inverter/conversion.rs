//! Stored states of another version or period.

use quorumloop_controller::{ClosedLoop, Controller, StoredState};
use quorumloop_inverter::site::Mode;
use quorumloop_inverter::{InverterController, Settings};
use zerocopy::IntoBytes;

use crate::fixture::*;

/// Version 2 wrote these states without a command: at 750 kW, after a trip, and 30 s into the enter-service ramp.
fn read_version_2_state(name: &str) -> Vec<u8> {
    find_state(include_str!("../data/version_2_states.csv"), name)
}

fn find_state(table: &str, name: &str) -> Vec<u8> {
    let digits = table.lines().find_map(|row| row.strip_prefix(name)?.strip_prefix(',')).unwrap();
    (0..digits.len()).step_by(2).map(|index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap()).collect()
}

/// Returns a loop with the converted state and a site whose breaker is closed, so only the state can show a trip.
fn restore_loop(version: Option<u32>, bytes: &[u8], period_ns: i64) -> Option<ClosedLoop> {
    let stored = StoredState { loop_id: 0, version, stored_period_ns: PERIOD_NS, period_ns, bytes };
    let state = InverterController::new("test", Settings::new_ieee_1547()).convert_state(&stored)?;
    let mut site = create_deployed_loop("inverter");
    site.state[CONTROLLER_STATE_RANGE].copy_from_slice(state.as_bytes());
    site.context.period_ns = period_ns;
    Some(site)
}

/// After lost state, any excursion trips at once.
fn continue_without_gap(site: &mut ClosedLoop) {
    (site.context.previous_period, site.context.is_state_lost) = (site.context.period - 1, false);
}

#[test]
fn a_running_state_of_version_2_follows_its_command_and_stands_by_without_one() {
    let mut site = restore_loop(None, &read_version_2_state("running"), PERIOD_NS).unwrap();
    run_seconds(&mut site, 1.0, |_| {});
    assert_eq!((get_mode(&site), get_power_kw(&site)), (Mode::Standby, 0.0));

    let mut site = restore_loop(None, &read_version_2_state("running"), PERIOD_NS).unwrap();
    set_command(&mut site, -1000.0, Mode::Run);
    run_seconds(&mut site, 1.0, |_| {});
    assert_near(get_power_kw(&site), -250.0, 6.0);
}

#[test]
fn a_trip_and_the_enter_service_ramp_of_version_2_carry_over() {
    let mut site = restore_loop(None, &read_version_2_state("tripped"), LONG_PERIOD_NS).unwrap();
    set_command(&mut site, 2500.0, Mode::Run);
    run_seconds(&mut site, 299.0, |_| {});
    assert_eq!(get_mode(&site), Mode::Trip);
    run_seconds(&mut site, 2.0, |_| {});
    assert_eq!(get_mode(&site), Mode::Run);

    let mut site = restore_loop(None, &read_version_2_state("entering_service"), LONG_PERIOD_NS).unwrap();
    set_command(&mut site, 2500.0, Mode::Run);
    wait_for_feedback(&mut site, |_| {});
    run_seconds(&mut site, 30.0, |_| {});
    assert_near(get_power_kw(&site), 500.0, 1.0);
}

/// Version 4 wrote these states under a command of 2,500 kW: after 10.5 s, after 10 s more at 0.8 pu, after a hydrogen trip,
/// and 30 s into the enter-service ramp.
#[test]
fn the_power_the_timers_and_the_trip_of_version_4_carry_over() {
    let restore = |name, saved_at_s| {
        let bytes = find_state(include_str!("../data/version_4_states.csv"), name);
        let mut site = restore_loop(Some(4), &bytes, PERIOD_NS).unwrap();
        site.context.period = count_periods(&site, saved_at_s) as i64;
        set_command(&mut site, 2500.0, Mode::Run);
        site
    };
    for (name, saved_at_s, duration_s, expected_kw) in
        [("running", 10.5, 11.0, 2500.0), ("tripped", 20.5, 330.0, 250.0), ("entering_service", 350.5, 30.0, 500.0)]
    {
        let mut site = restore(name, saved_at_s);
        site.run_period().unwrap();
        assert_eq!(
            describe_conditions(&site),
            if name == "tripped" { "tripped: high hydrogen concentration" } else { "" }
        );
        run_seconds(&mut site, duration_s, |_| {});
        assert_near(get_power_kw(&site), expected_kw, 1.0);
    }
    let mut site = restore("undervoltage", 20.5);
    continue_without_gap(&mut site);
    for (duration_s, expected_mode) in [(10.9, Mode::Run), (0.2, Mode::GridTrip)] {
        run_seconds(&mut site, duration_s, impose_grid(0.8, 60.0));
        assert_eq!(get_mode(&site), expected_mode);
    }
}

#[test]
fn a_trip_timer_keeps_its_time_under_another_period() {
    let mut original = create_registered_loop("inverter", 0, 0.0);
    run_seconds(&mut original, 10.0, impose_grid(0.8, 60.0));
    let version = original.program.get_description().version;
    let mut site = restore_loop(Some(version), &original.state[CONTROLLER_STATE_RANGE], LONG_PERIOD_NS).unwrap();
    site.context.period = original.context.period * PERIOD_NS / LONG_PERIOD_NS;
    continue_without_gap(&mut site);
    run_seconds(&mut site, 10.9, impose_grid(0.8, 60.0));
    assert_eq!(get_mode(&site), Mode::Run);
    run_seconds(&mut site, 0.2, impose_grid(0.8, 60.0));
    assert_eq!(get_mode(&site), Mode::GridTrip);
}

#[test]
fn a_state_of_another_version_or_controller_is_not_converted() {
    let state = read_version_2_state("running");
    for (version, bytes) in [
        (Some(7), &state[..]),
        (Some(6), &state),
        (Some(5), &state),
        (Some(3), &state),
        (None, &state[1..]),
        (None, &[0x7f; 120]),
    ] {
        assert!(restore_loop(version, bytes, PERIOD_NS).is_none(), "{version:?}, {} bytes", bytes.len());
    }
}
