//! Stalls, stops and starts of the nodes beside slow, silent or locally controlled equipment.

use super::equipment::{BATTERY_PORT, BRIDGE_TIMEOUT, DISCONNECT, Fault, STANDARD_MODELS};
use super::{POWER_KW, RUN, Simulation, TOLERANCE_KW, TRIP, create_table, split_table};
use std::time::Duration;

const PORT: u16 = 5020;

impl Simulation {
    #[track_caller]
    fn assert_no_writes(&mut self, duration_s: f64) {
        self.get_equipment().writes.clear();
        self.run_for(duration_s);
        assert_eq!(self.get_equipment().writes, []);
    }
}

#[test]
fn no_setpoint_from_before_a_stall_is_written_after_a_slow_read() {
    for phase_index in 0..20 {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.dispatch_power(3.0 * POWER_KW, RUN);
        simulation.get_equipment().port_delays.insert(PORT, Duration::from_millis(100));
        simulation.run_for(0.5 + 0.02 * f64::from(phase_index));
        // The age limit of 3 periods, and a write that was sent just before its end.
        simulation.pause_engine(0.06 + 0.11);
        simulation.get_equipment().writes.clear();
        simulation.pause_engine(2.0);
        let equipment = simulation.get_equipment();
        let mut integers = equipment.writes.iter().filter(|(name, _)| name == "704.WSet").map(|write| write.1);
        assert!(integers.all(|integer| integer == 0), "phase_index={phase_index}: {:?}", equipment.writes);
        assert_eq!(equipment.get_integer("704.WSet"), 0, "phase_index={phase_index}");
    }
}

#[test]
fn a_stopping_node_writes_the_safe_value_to_equipment_that_is_slow_or_has_closed_its_connection() {
    for (delay_ms, closes_connections) in [(400, false), (1, true), (100, true)] {
        for phase_index in 0..3 {
            let mut simulation = Simulation::start_at_power(&create_table(""));
            simulation.get_equipment().port_delays.insert(PORT, Duration::from_millis(delay_ms));
            simulation.run_for(0.02 * f64::from(phase_index));
            if closes_connections {
                simulation.get_equipment().close_connections();
            }
            simulation.terminate_nodes();
            let integer = simulation.get_equipment().get_integer("704.WSet");
            assert_eq!(integer, 0, "delay_ms={delay_ms}, phase_index={phase_index}");
        }
    }
}

#[test]
fn the_feedback_ends_while_a_request_waits_for_a_long_timeout() {
    let mut simulation = Simulation::start_at_power(&create_table("timeout_ms = 60000\nrevert_timeout_s = 70"));
    assert!(simulation.feedback.is_some());
    simulation.get_equipment().faults.insert(704, Fault::Silence);
    simulation.run_for(1.5);
    assert_eq!(simulation.feedback, None);
}

#[test]
fn starting_nodes_do_not_trust_a_frozen_heartbeat() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().is_heartbeat_frozen = true;
    simulation.wait_for_power(0.0);
    simulation.restart_nodes();
    simulation.take_powers_kw();
    simulation.run_for(5.0);
    assert!(simulation.take_powers_kw().iter().all(|power_kw| power_kw.abs() <= TOLERANCE_KW));
    simulation.get_equipment().is_heartbeat_frozen = false;
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn local_control_of_the_battery_stops_all_writes_also_while_it_is_unreadable_and_after_a_restart() {
    for table in [create_table(""), split_table(&create_table(""))] {
        let mut simulation = Simulation::start_at_power(&table);
        simulation.get_equipment().set_integer("802.LocRemCtl", 1);
        simulation.run_for(0.2);
        simulation.assert_no_writes(2.0);
        simulation.get_equipment().faults.insert(802, Fault::Exception(BRIDGE_TIMEOUT));
        simulation.assert_no_writes(3.0);
        simulation.restart_nodes();
        simulation.assert_no_writes(3.0);
        simulation.get_equipment().faults.clear();
        simulation.get_equipment().set_integer("802.LocRemCtl", 0);
        simulation.wait_for_power(POWER_KW);
    }
}

#[test]
fn silent_controls_do_not_hold_back_a_trip() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(715, Fault::Silence);
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(1.5, "802.SetOp", DISCONNECT);
}

#[test]
fn a_silent_battery_does_not_hold_back_the_safe_value() {
    for table in [create_table(""), split_table(&create_table(""))] {
        let mut simulation = Simulation::start_at_power(&table);
        simulation.get_equipment().faults.insert(802, Fault::Silence);
        simulation.get_equipment().port_delays.insert(BATTERY_PORT, Duration::from_secs(60));
        // Before the revert timer could.
        simulation.wait_for_integer(2.0, "704.WSet", 0);
    }
}

#[test]
fn starting_nodes_do_not_trust_a_heartbeat_that_is_no_longer_implemented() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().is_heartbeat_frozen = true;
    simulation.get_equipment().set_integer("802.Hb", -1);
    simulation.wait_for_power(0.0);
    simulation.restart_nodes();
    simulation.take_powers_kw();
    simulation.run_for(10.0);
    assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0));
    assert!(simulation.describe_state().contains("802.Hb has not changed within"), "{}", simulation.describe_state());
    simulation.get_equipment().is_heartbeat_frozen = false;
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn a_battery_that_has_never_implemented_a_heartbeat_needs_none() {
    let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
    simulation.get_equipment().is_heartbeat_frozen = true;
    simulation.get_equipment().set_integer("802.Hb", -1);
    simulation.start_site();
    simulation.reach_power();
}

#[test]
fn a_stopped_poller_sends_no_request_on_its_second_connection() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().connection_count_max = 3;
    simulation.get_equipment().faults.insert(802, Fault::Delay(Duration::from_millis(200)));
    simulation.run_for(3.0);
    simulation.terminate_nodes();
    simulation.run_for(1.0);
    let request_count = simulation.get_equipment().request_count;
    simulation.run_for(10.0);
    assert_eq!(simulation.get_equipment().request_count, request_count);
}
