//! The gateway follows parameters other than the defaults.

use super::equipment::{BUSY, Fault, STANDARD_MODELS};
use super::ramps::{CLAMP_STEP_MAX_KW, RAMP_STEP_MAX_KW};
use super::{RUN, Simulation, create_table};
use crate::test_support::create_groups;
use quorumloop_gateway::LimitSource;
use quorumloop_inverter::site::channel::PHASE_VOLTAGES;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub fn format_parameters(lines: &str) -> String {
    format!("\n[site.parameters]\n{lines}\n")
}

/// If `is_set`, only the controller has the `parameters`, as after the command `set`.
fn create_simulation(table: &str, parameters: &str, is_set: bool) -> Simulation {
    let mut simulation = Simulation::new(&(table.to_owned() + &format_parameters(parameters)), &STANDARD_MODELS);
    if is_set {
        simulation.limit_source = LimitSource::new(&create_groups("").0, 0);
    }
    simulation
}

#[test]
fn the_power_ramps_after_an_interruption_with_any_timeouts_of_the_controller() {
    for parameters in
        ["reading_age_max_ms = 1000", "resume_timeout_s = 5", "reading_age_max_ms = 2500\nresume_timeout_s = 3"]
    {
        for (is_set, step_max_kw) in [(false, RAMP_STEP_MAX_KW), (true, CLAMP_STEP_MAX_KW)] {
            let mut simulation = create_simulation(&create_table(""), parameters, is_set);
            simulation.start_site();
            simulation.dispatch_power(2000.0, RUN);
            simulation.wait_for_power(2000.0);
            simulation.get_equipment().faults.insert(704, Fault::WriteException(BUSY));
            simulation.run_for(2.1);
            simulation.get_equipment().faults.clear();
            simulation.wait_for_power(0.0);
            simulation.wait_until(20.0, |equipment| equipment.get_power_kw() > 0.0);
            simulation.run_for(4.0);
            assert!(simulation.get_equipment().get_power_kw() < 1200.0, "{parameters}, is_set = {is_set}");
            simulation.wait_for_power(2000.0);
            assert!(simulation.take_step_max_kw() <= step_max_kw, "{parameters}, is_set = {is_set}");
        }
    }
}

#[test]
fn a_power_above_the_plausible_range_of_the_default_rating_is_steady() {
    for is_set in [false, true] {
        let table = create_table("").replace("limit = 2500", "limit = 6000");
        let mut simulation = create_simulation(&table, "rated_power_kw = 6000", is_set);
        for (name, integer) in [("701.W_SF", 3), ("802.AChaMax", 5400), ("802.ADisChaMax", 5400)] {
            simulation.get_equipment().set_integer(name, integer);
        }
        simulation.start_site();
        simulation.dispatch_power(5800.0, RUN);
        simulation.wait_for_power(5800.0);
        simulation.take_powers_kw();
        simulation.run_for(10.0);
        let is_steady = simulation.take_powers_kw().iter().all(|&power_kw| power_kw > 5700.0);
        assert!(is_steady, "is_set = {is_set}: {}", simulation.describe_state());
    }
}

#[test]
fn a_longer_age_limit_permits_a_longer_interval() {
    let (_, groups) =
        create_groups(&(create_table("interval_ms = 200") + &format_parameters("reading_age_max_ms = 1000")));
    assert_eq!(groups[0].interval, Duration::from_millis(200));
}

#[test]
fn the_limits_follow_an_applied_edit_of_the_parameters() {
    let configuration = Arc::new(Mutex::new(Arc::new(create_groups("").0)));
    let shared_configuration = configuration.clone();
    let source = LimitSource::follow_configuration(move || shared_configuration.lock().unwrap().clone(), 0);
    assert!(source.get_limits().check_plausibility(PHASE_VOLTAGES.start, 6350.0).is_err());
    let parameters = format_parameters("nominal_phase_voltage_v = 6350\nresume_timeout_s = 5");
    *configuration.lock().unwrap() = Arc::new(create_groups(&parameters).0);
    source.get_limits().check_plausibility(PHASE_VOLTAGES.start, 6350.0).unwrap();
    assert_eq!(source.get_limits().feedback_timeout, Duration::from_millis(5100));
}
