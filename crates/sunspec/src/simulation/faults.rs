//! Trips and writes beside unreadable models, connection limits and restarts.

use super::equipment::{
    BATTERY_PORT, BRIDGE_TIMEOUT, DISCONNECT, Fault, ILLEGAL_ADDRESS, INVERTER_PORT, SERIAL_NUMBER, STANDARD_MODELS,
};
use super::{NodeTask, PERIOD, POWER_KW, RUN, Simulation, TOLERANCE_KW, TRIP, create_table, split_table};
use crate::poller::Poller;
use crate::sensor::GatewaySensor;
use crate::test_support::create_groups;
use std::sync::Arc;
use std::time::Duration;

const UNREADABLE_FAULTS: [Fault; 3] =
    [Fault::Exception(BRIDGE_TIMEOUT), Fault::Exception(ILLEGAL_ADDRESS), Fault::Silence];
const OVER_TEMPERATURE: i128 = 1 << 1;
const EMERGENCY_STOP: i128 = 1 << 6;

#[test]
fn restarted_nodes_trip_behind_any_unreadable_models() {
    for fault in UNREADABLE_FAULTS {
        for model_ids in [&[64001][..], &[701, 64001, 704]] {
            let mut simulation =
                Simulation::new(&create_table(""), &[(1, 66), (701, 153), (64001, 41), (704, 65), (802, 62)]);
            simulation.start_site();
            simulation.get_equipment().faults.extend(model_ids.iter().map(|&model_id| (model_id, fault)));
            simulation.get_equipment().set_integer("802.Evt1", OVER_TEMPERATURE);
            simulation.restart_nodes();
            simulation.wait_for_integer(10.0, "802.SetOp", DISCONNECT);
        }
    }
}

#[test]
fn a_trip_opens_only_once_the_power_has_ended() {
    let table = create_table("opening_delay_ms = 2000");
    for (table, response_ms, ramp_kw_per_s, timeout_s) in [
        (create_table(""), 1, f32::MAX, 0.1),
        (create_table(""), 1, 4000.0, 0.25),
        (table, 1, 500.0, 1.1),
        (split_table(&create_table("")), 1, 4000.0, 0.25),
        (split_table(&create_table("")), 40, f32::MAX, 0.35),
    ] {
        let mut simulation = Simulation::start_at_power(&table);
        simulation.get_equipment().ramp_kw_per_s = ramp_kw_per_s;
        simulation.get_equipment().port_delays.insert(INVERTER_PORT, Duration::from_millis(response_ms));
        simulation.run_for(1.0);
        simulation.dispatch_power(0.0, TRIP);
        simulation.wait_for_integer(timeout_s, "802.SetOp", DISCONNECT);
        assert!(matches!(simulation.get_equipment().opening_powers_kw[..], [..75.0]), "{ramp_kw_per_s} kW/s");
    }
}

#[test]
fn a_trip_during_a_link_failure_writes_zero_first_too() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().ramp_kw_per_s = 4000.0;
    simulation.get_equipment().unreachable_port = Some(5020);
    simulation.get_equipment().close_connections();
    simulation.dispatch_power(0.0, TRIP);
    simulation.run_for(0.8);
    simulation.get_equipment().unreachable_port = None;
    simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
    assert!(matches!(simulation.get_equipment().opening_powers_kw[..], [..75.0]));
}

#[test]
fn power_that_does_not_end_delays_a_trip_by_the_opening_delay() {
    for fault in [None, Some(Fault::Silence), Some(Fault::WriteSilence), Some(Fault::Exception(BRIDGE_TIMEOUT))] {
        let mut simulation = Simulation::start_at_power(&create_table("timeout_ms = 3000\nrevert_timeout_s = 10"));
        simulation.get_equipment().ramp_kw_per_s = 1.0;
        simulation.get_equipment().faults.extend(fault.map(|fault| (704, fault)));
        simulation.dispatch_power(0.0, TRIP);
        simulation.run_for(0.2);
        assert_eq!(simulation.count_writes("802.SetOp"), 0);
        simulation.wait_for_integer(if fault.is_some() { 0.5 } else { 0.1 }, "802.SetOp", DISCONNECT);
    }
}

#[test]
fn other_equipment_at_the_address_gets_no_write_and_gives_no_reading() {
    for closes_connections in [false, true] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().set_serial_number(SERIAL_NUMBER + 1);
        if closes_connections {
            simulation.get_equipment().close_connections();
        }
        simulation.run_period();
        simulation.get_equipment().writes.clear();
        simulation.run_for(1.2);
        simulation.get_equipment().set_integer("802.Evt1", OVER_TEMPERATURE);
        simulation.run_for(5.0);
        simulation.assert_alarm("found serial number \"02\"");
        assert!(simulation.arm_equipment().is_err());
        assert_eq!(simulation.get_equipment().writes, []);
        simulation.get_equipment().set_integer("802.Evt1", 0);
        simulation.get_equipment().set_serial_number(SERIAL_NUMBER);
        simulation.wait_for_power(POWER_KW);
    }
}

#[test]
fn a_response_of_zeros_does_not_end_local_control() {
    for (model_id, name) in [(715, "715.LocRemCtl"), (802, "802.LocRemCtl")] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().set_integer(name, 1);
        simulation.run_for(0.1);
        simulation.get_equipment().writes.clear();
        simulation.get_equipment().faults.insert(model_id, Fault::Zeros);
        simulation.run_for(3.0);
        assert_eq!(simulation.get_equipment().writes, []);
    }
}

#[test]
fn a_moved_model_stops_all_writes() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().set_header(802, [802, 64]);
    simulation.run_for(0.1);
    simulation.get_equipment().writes.clear();
    simulation.run_for(5.0);
    simulation.assert_alarm("has model 802 of length 64, expected 802 of length 62");
    assert_eq!(simulation.get_equipment().writes, []);
    simulation.get_equipment().set_header(802, [802, 62]);
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn an_alarm_of_one_poll_trips() {
    for phase_ms in 0..20 {
        let mut simulation = Simulation::start_at_power(&create_table("interval_ms = 4"));
        simulation.runtime.block_on(async {
            tokio::time::sleep(Duration::from_millis(phase_ms)).await;
            simulation.get_equipment().set_integer("701.Alrm", EMERGENCY_STOP);
            tokio::time::sleep(Duration::from_millis(5)).await;
            simulation.get_equipment().set_integer("701.Alrm", 0);
            tokio::time::sleep(Duration::from_millis(10)).await;
        });
        simulation.wait_for_integer(0.5, "802.SetOp", DISCONNECT);
    }
}

#[test]
fn unchanged_values_are_written_only_for_a_timer_and_heartbeats_each_second() {
    // A power limit has a constant setpoint, unlike the controller's active power.
    let mut simulation = Simulation::start_with_power_limit();
    simulation.dispatch_power(0.0, 0.0);
    simulation.run_for(2.0);
    simulation.get_equipment().writes.clear();
    simulation.run_for(20.0);
    let names = ["704.WSet", "704.VarSet", "704.WMaxLimPct", "715.ControllerHb", "802.CtrlHb"];
    let counts = names.map(|name| simulation.count_writes(name));
    assert!(matches!(counts, [0, 0, 19..=21, 19..=21, 19..=21]), "{counts:?}");
    assert_eq!(simulation.get_equipment().writes.len(), counts.iter().sum::<usize>());
    assert!(simulation.get_equipment().get_integer("802.CtrlHb") > 20);
}

#[test]
fn power_that_moves_against_its_setpoint_ends_until_arm() {
    // The controller sees no reversal, so only the gateway can end it.
    let mut simulation = Simulation::start_at_power(&create_table("").replace("= \"701.W\"", "= { constant = 0 }"));
    simulation.get_equipment().gain = -1.0;
    simulation.run_for(2.5);
    simulation.take_powers_kw();
    simulation.run_for(20.0);
    assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0));
    simulation.assert_alarm("the power moves against its setpoint");
    simulation.get_equipment().gain = 1.0;
    simulation.arm_equipment().unwrap();
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn a_slow_ramp_through_zero_is_no_reversal() {
    let mut simulation = Simulation::start_at_power(&create_table("").replace("= \"701.W\"", "= { constant = 0 }"));
    simulation.get_equipment().ramp_kw_per_s = 40.0;
    simulation.dispatch_power(-POWER_KW, RUN);
    simulation.wait_for_power(-POWER_KW);
}

#[test]
fn a_silent_model_does_not_delay_a_trip_without_a_spare_connection() {
    for (model_id, name, integer) in [(802, "701.Alrm", EMERGENCY_STOP), (701, "802.Evt1", OVER_TEMPERATURE)] {
        for closes_oldest_connection in [false, true] {
            for silent_duration_s in [0.0, 0.5, 2.9, 3.5, 6.5, 12.5, 14.0] {
                let mut simulation =
                    Simulation::start_at_power(&create_table("timeout_ms = 3000\nrevert_timeout_s = 10"));
                simulation.get_equipment().closes_oldest_connection = closes_oldest_connection;
                simulation.get_equipment().faults.insert(model_id, Fault::ReadSilence);
                simulation.run_for(silent_duration_s);
                simulation.get_equipment().set_integer(name, integer);
                println!(
                    "{model_id} is silent for {silent_duration_s} s, closes_oldest_connection = {closes_oldest_connection}"
                );
                simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
            }
        }
    }
}

#[test]
#[should_panic(expected = "not met within 1 s")]
fn known_issue_a_model_that_blocks_its_connection_does_not_delay_a_trip_without_a_spare_connection() {
    let mut simulation = Simulation::start_at_power(&create_table("timeout_ms = 3000\nrevert_timeout_s = 10"));
    simulation.get_equipment().faults.insert(802, Fault::Delay(Duration::from_millis(2500)));
    simulation.run_for(0.1);
    simulation.get_equipment().set_integer("701.Alrm", EMERGENCY_STOP);
    simulation.wait_for_integer(1.0, "802.SetOp", DISCONNECT);
}

#[test]
fn a_slow_model_is_still_read_without_a_spare_connection() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::Delay(Duration::from_millis(450)));
    simulation.run_for(5.0);
    simulation.get_equipment().set_integer("802.Evt1", OVER_TEMPERATURE);
    simulation.wait_for_integer(3.0, "802.SetOp", DISCONNECT);
}

#[test]
fn equipment_that_closes_its_oldest_connection_gets_no_series_of_reconnections() {
    for fault in [Fault::Silence, Fault::Delay(Duration::from_millis(300))] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().closes_oldest_connection = true;
        simulation.get_equipment().faults.insert(802, fault);
        simulation.run_for(60.0);
        let eviction_count = simulation.get_equipment().eviction_count;
        assert!(eviction_count <= 6, "eviction_count is {eviction_count} with {fault:?}");
        simulation.get_equipment().faults.clear();
        simulation.wait_for_power(POWER_KW);
    }
}

#[test]
fn a_second_connection_does_not_take_that_of_the_actuator_node() {
    for slow_duration_s in [0.0, 0.1, 0.2, 0.3, 5.0] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().faults.insert(701, Fault::Delay(Duration::from_millis(450)));
        simulation.run_for(slow_duration_s);
        simulation.dispatch_power(0.0, TRIP);
        simulation.wait_for_integer(1.5, "802.SetOp", DISCONNECT);
    }
}

#[test]
fn a_pending_trip_of_an_unreachable_table_does_not_preempt_another() {
    let mut simulation = Simulation::start_at_power(&split_table(&create_table("")));
    simulation.get_equipment().unreachable_port = Some(BATTERY_PORT);
    simulation.get_equipment().close_connections();
    simulation.run_for(1.0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.get_equipment().faults.insert(704, Fault::ReadSilence);
    simulation.run_for(0.6);
    simulation.get_equipment().faults.insert(704, Fault::Delay(Duration::from_millis(50)));
    simulation.run_for(5.0);
    assert!(!simulation.get_alarm().contains("model 704"), "{}", simulation.get_alarm());
    simulation.get_equipment().unreachable_port = None;
    simulation.wait_for_integer(5.0, "802.SetOp", DISCONNECT);
}

#[test]
fn a_table_with_a_long_interval_that_is_read_first_does_not_delay_the_start() {
    let slow_table = format!(
        "[[site.sunspec]]\naddresses = [\"127.0.0.1:{BATTERY_PORT}\"]\ninterval_ms = 60000\nheartbeat_timeout_s = 0\n\
         channels = {{ state_of_health = \"802.SoC\" }}\n"
    );
    let mut simulation = Simulation::new(&(create_table("") + &slow_table), &STANDARD_MODELS);
    simulation.start_site();
    simulation.get_equipment().port_delays.insert(5020, Duration::from_millis(10));
    simulation.restart_nodes();
    simulation.dispatch_power(POWER_KW, RUN);
    simulation.wait_for_power(POWER_KW);
}

/// The second table only reads the battery.
fn start_with_read_only_table(interval_ms: u32) -> Simulation {
    let table = format!(
        "[[site.sunspec]]\naddresses = [\"127.0.0.1:{BATTERY_PORT}\"]\ninterval_ms = {interval_ms}\nheartbeat_timeout_s = 0\n\
         channels = {{ state_of_health = \"802.SoC\" }}\n"
    );
    let simulation = Simulation::start_at_power(&(create_table("") + &table));
    simulation.take_powers_kw();
    simulation
}

fn wait_for_failed_cycle(simulation: &mut Simulation) {
    let mut period_indexes = 0..600;
    while simulation.get_alarm().is_empty() {
        assert!(period_indexes.next().is_some(), "no cycle has failed");
        simulation.run_period();
    }
}

#[test]
fn one_failed_cycle_of_a_table_with_a_long_interval_keeps_the_power() {
    let mut simulation = start_with_read_only_table(10_000);
    simulation.get_equipment().unreachable_port = Some(BATTERY_PORT);
    simulation.get_equipment().close_port_connections(BATTERY_PORT);
    wait_for_failed_cycle(&mut simulation);
    simulation.run_for(0.3);
    simulation.get_equipment().unreachable_port = None;
    simulation.run_for(12.0);
    assert_constant_power(&simulation);
}

#[test]
fn a_table_that_is_busy_for_just_below_the_failure_timeout_keeps_the_power() {
    for interval_ms in [40, 240, 320, 480, 940, 10_000] {
        println!("interval_ms is {interval_ms}");
        let mut simulation = start_with_read_only_table(interval_ms);
        simulation.get_equipment().busy_port = Some(BATTERY_PORT);
        wait_for_failed_cycle(&mut simulation);
        simulation.run_for(0.9);
        simulation.get_equipment().busy_port = None;
        simulation.run_for(2.0);
        assert_constant_power(&simulation);
    }
}

#[track_caller]
fn assert_constant_power(simulation: &Simulation) {
    let power_min_kw = simulation.take_powers_kw().into_iter().fold(f32::MAX, f32::min);
    assert!(power_min_kw >= POWER_KW - TOLERANCE_KW, "the power has dipped to {power_min_kw} kW");
}

#[test]
fn a_trip_is_written_to_a_model_whose_data_is_refused() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::DataException(ILLEGAL_ADDRESS));
    simulation.run_for(1.0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(0.2, "802.SetOp", DISCONNECT);
}

/// The battery has the switch and `interval_ms = 1000`. The inverter answers later.
fn start_with_slow_battery_table() -> Simulation {
    let address = format!("{BATTERY_PORT}\"]\n");
    let tables = split_table(&create_table(""))
        .replace("dc_voltage = \"802.V\"\n", "")
        .replace("switch_status =", "dc_voltage = { constant = 1340 }\nswitch_status =")
        .replace(&address, &format!("{address}interval_ms = 1000\nrevert_timeout_s = 0\n"));
    let simulation = Simulation::start_at_power(&tables);
    simulation.get_equipment().port_delays.insert(INVERTER_PORT, Duration::from_millis(10));
    simulation
}

#[test]
fn a_switch_in_a_table_with_a_long_interval_opens_without_that_delay() {
    let mut simulation = start_with_slow_battery_table();
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(0.3, "802.SetOp", DISCONNECT);
}

#[test]
fn a_stopping_node_opens_a_switch_that_has_waited_for_another_table() {
    for delay_ms in (10..300).step_by(10) {
        let tables = split_table(&create_table("")).replace("802.SetOp", "703.ES").replace("3 = 2 }", "3 = 0 }");
        let (rest, switch) = tables.split_at(tables.rfind("mode =").unwrap());
        let mut simulation = Simulation::start_at_power(&rest.replace("cooling =", &format!("{switch}cooling =")));
        let delays = [(INVERTER_PORT, 20), (BATTERY_PORT, delay_ms)];
        simulation.get_equipment().port_delays.extend(delays.map(|(port, ms)| (port, Duration::from_millis(ms))));
        simulation.run_for(0.5);
        simulation.dispatch_power(0.0, TRIP);
        simulation.run_period();
        simulation.stop_writers();
        assert_eq!(simulation.get_equipment().get_integer("703.ES"), 0, "delay_ms is {delay_ms}");
    }
}

#[test]
fn a_write_with_an_outdated_scale_factor_lasts_one_cycle() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().is_rescaling_due = true;
    simulation.wait_for_integer(1.0, "704.WSet", 0);
    let duration = simulation.get_equipment().rescaled_duration;
    assert!(!duration.is_zero() && duration <= Duration::from_millis(45), "the wrong value has lasted {duration:?}");
    simulation.run_for(10.0);
    simulation.assert_alarm("the scale factor of 704.WSet is 2, expected 1");
    assert_eq!(simulation.get_equipment().get_power_kw(), 0.0);
    assert!(simulation.arm_equipment().is_err());
}

#[test]
#[should_panic(expected = "a write had the wrong scale")]
fn known_issue_a_scale_factor_that_changes_before_a_write_causes_no_wrong_write() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().is_rescaling_due = true;
    simulation.run_for(2.0);
    assert!(simulation.get_equipment().rescaled_duration.is_zero(), "a write had the wrong scale");
}

#[test]
fn a_trip_during_local_control_opens_only_after_the_safe_values() {
    let tables = split_table(&create_table("")).replacen("addresses =", "revert_timeout_s = 30\naddresses =", 1);
    for (table, phase_count) in [(tables, 3), (create_table("revert_timeout_s = 30"), 1)] {
        for phase_index in 0..phase_count {
            let mut simulation = Simulation::start_at_power(&table);
            simulation.get_equipment().port_delays.insert(INVERTER_PORT, Duration::from_millis(5));
            simulation.get_equipment().ramp_kw_per_s = 4000.0;
            simulation.get_equipment().set_integer("802.LocRemCtl", 1);
            simulation.run_for(1.0);
            simulation.dispatch_power(0.0, TRIP);
            simulation.run_for(2.0 + 0.02 * f64::from(phase_index));
            simulation.get_equipment().set_integer("802.LocRemCtl", 0);
            simulation.wait_for_integer(0.5, "802.SetOp", DISCONNECT);
            assert!(matches!(simulation.get_equipment().opening_powers_kw[..], [..75.0]));
        }
    }
}

#[test]
fn an_inverter_that_connects_during_a_trip_is_stopped_again_or_reported() {
    for name in ["703.ES", "715.OpCtl"] {
        let table = create_table("").replace("\"802.SetOp\"", &format!("\"{name}\"")).replace("3 = 2 }", "3 = 0 }");
        let mut simulation = Simulation::start_at_power(&table);
        simulation.dispatch_power(0.0, TRIP);
        simulation.wait_for_integer(0.3, "701.ConnSt", 0);
        simulation.run_for(1.0);
        assert_eq!((simulation.count_writes(name), simulation.get_alarm()), (1, String::new()));
        simulation.get_equipment().set_integer("701.ConnSt", 1);
        simulation.wait_for_integer(0.6, "701.ConnSt", 0);
        simulation.get_equipment().ignored_point = Some(name);
        simulation.get_equipment().set_integer("701.ConnSt", 1);
        simulation.run_for(5.5);
        simulation.assert_alarm("still connected");
    }
}

#[test]
fn equipment_that_needs_function_code_6_is_armed_and_tripped() {
    let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
    simulation.get_equipment().needs_function_code_6 = true;
    simulation.start_site();
    simulation.reach_power();
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(0.1, "802.SetOp", DISCONNECT);
}

#[test]
fn a_dead_unit_occupies_its_bridge_little_and_gets_a_trip_once_any_of_it_returns() {
    for returning_model_ids in [&[1, 701, 704, 715, 802][..], &[802]] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().port_delays.insert(5020, Duration::from_millis(50));
        simulation.get_equipment().faults.extend(STANDARD_MODELS.map(|(id, _)| (id, Fault::Exception(BRIDGE_TIMEOUT))));
        simulation.run_for(3.0);
        simulation.get_equipment().request_count = 0;
        simulation.run_for(20.0);
        let request_count = simulation.get_equipment().request_count;
        assert!(request_count <= 50, "{request_count} requests of 50 ms in 20 s");
        simulation.dispatch_power(0.0, TRIP);
        simulation.run_for(5.0);
        simulation.get_equipment().faults.retain(|id, _| !returning_model_ids.contains(id));
        let timeout_s = if returning_model_ids.len() == 1 { 10.0 } else { 2.0 };
        simulation.wait_for_integer(timeout_s, "802.SetOp", DISCONNECT);
    }
}

#[test]
fn a_declared_response_to_the_grid_is_no_reversal() {
    let table = create_table("grid_models = [711]").replace("= \"701.W\"", "= { constant = 0 }");
    let mut simulation = Simulation::start_at_power(&table);
    simulation.get_equipment().grid_response_kw = -800.0;
    simulation.run_for(5.0);
    simulation.get_equipment().grid_response_kw = 0.0;
    simulation.wait_for_power(POWER_KW);
}

#[test]
#[should_panic(expected = "reversed power has flowed again")]
fn known_issue_the_latch_for_reversed_power_outlasts_the_loss_of_the_data_directory() {
    let mut simulation = Simulation::start_at_power(&create_table("").replace("= \"701.W\"", "= { constant = 0 }"));
    simulation.get_equipment().gain = -1.0;
    simulation.run_for(4.0);
    simulation.loop_state = None;
    simulation.restart_nodes();
    simulation.take_powers_kw();
    simulation.run_for(10.0);
    assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0), "reversed power has flowed again");
}

#[test]
fn dead_units_do_not_fill_the_queue_of_a_bridge_whose_timeout_exceeds_timeout_ms() {
    let mut simulation = start_behind_shared_bridge();
    simulation.get_equipment().port_delays.insert(5020, Duration::from_secs(1));
    simulation.get_equipment().faults.extend(STANDARD_MODELS.map(|(id, _)| (id, Fault::Exception(BRIDGE_TIMEOUT))));
    simulation.run_for(15.0);
    simulation.get_equipment().request_count = 0;
    simulation.run_for(60.0);
    // Each of 4 connections may have one request of 1 s per pause of 5 s.
    let request_count = simulation.get_equipment().request_count;
    assert!(request_count <= 44, "{request_count} requests in 60 s");
    simulation.get_equipment().port_delays.clear();
    simulation.get_equipment().faults.clear();
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(7.0, "802.SetOp", DISCONNECT);
}

#[test]
fn responses_of_0xffff_are_failed_reads_and_no_action_at_the_panel() {
    for read_count_max in [125, 16] {
        let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
        simulation.get_equipment().read_count_max = read_count_max;
        simulation.start_site();
        simulation.reach_power();
        for delay_s in [0.02, 0.04, 0.2, 3.0] {
            simulation.get_equipment().faults.insert(704, Fault::Ones);
            simulation.run_for(delay_s);
            simulation.get_equipment().faults.clear();
            simulation.run_for(3.0);
            simulation.wait_for_power(POWER_KW);
        }
    }
}

/// Returns an armed site whose address also has a second unit.
fn start_behind_shared_bridge() -> Simulation {
    let second_table = "[[site.sunspec]]\naddresses = [\"127.0.0.1:5020\"]\nunit_ids = [2]\n\
                        channels = { state_of_health = \"802.SoC\" }\n";
    let mut simulation = Simulation::new(&(create_table("") + second_table), &STANDARD_MODELS);
    simulation.get_equipment().connection_count_max = 8;
    simulation.start_site();
    simulation
}

#[test]
fn a_trip_does_not_wait_for_a_request_that_a_shared_bridge_has_dropped() {
    for outage_s in [1.0, 2.5, 3.0, 5.0, 8.0, 13.0, 20.0, 33.0] {
        let mut simulation = start_behind_shared_bridge();
        simulation.reach_power();
        simulation.get_equipment().faults.extend(STANDARD_MODELS.map(|(id, _)| (id, Fault::Silence)));
        simulation.run_for(outage_s);
        simulation.get_equipment().faults.clear();
        simulation.dispatch_power(0.0, TRIP);
        // The longest quiet time, `timeout_ms` and the delays of an opening.
        simulation.wait_for_integer(4.0, "802.SetOp", DISCONNECT);
    }
}

#[test]
fn a_unit_that_is_dead_for_under_1_s_returns_to_its_power_without_a_ramp() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    for outage_s in [0.5, 0.6, 0.64, 0.7, 0.74, 0.8] {
        simulation.get_equipment().port_delays.insert(5020, Duration::from_millis(50));
        simulation.get_equipment().faults.extend(STANDARD_MODELS.map(|(id, _)| (id, Fault::Exception(BRIDGE_TIMEOUT))));
        simulation.run_for(outage_s);
        simulation.get_equipment().port_delays.clear();
        simulation.get_equipment().faults.clear();
        simulation.run_for(0.6);
        let power_kw = simulation.get_equipment().get_power_kw();
        assert!(power_kw >= POWER_KW - TOLERANCE_KW, "{power_kw} kW after an outage of {outage_s} s");
        simulation.run_for(2.0);
    }
}

/// Returns a site at power, and the tasks of two nodes that poll the dead unit of another loop behind the same bridge.
fn start_beside_dead_unit(bridge_timeout: Duration) -> (Simulation, [NodeTask; 2]) {
    let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
    simulation.get_equipment().connection_count_max = 8;
    let [group, dead_group] = ["", "unit_ids = [2]"].map(|keys| {
        let mut group = create_groups(&create_table(keys)).1.remove(0);
        group.endpoints[0].shares_bridge = true;
        Arc::new(group)
    });
    simulation.groups = vec![group];
    simulation.start_site();
    simulation.reach_power();
    let tasks = [(); 2].map(|()| {
        let (_guard, record) = (simulation.runtime.enter(), &simulation.records[0]);
        let poller =
            Poller::new(&mut GatewaySensor::new(PERIOD), &dead_group, record, &[0].into(), &simulation.limit_source);
        NodeTask::start_cycles(poller, &dead_group, record)
    });
    simulation.run_for(1.0);
    simulation.get_equipment().dead_unit = Some((2, bridge_timeout));
    (simulation, tasks)
}

#[test]
fn a_trip_passes_a_slow_bridge_once_the_first_requests_for_a_dead_unit_have_failed() {
    let (mut simulation, _tasks) = start_beside_dead_unit(Duration::from_secs(2));
    simulation.run_for(1.0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(15.0, "802.SetOp", DISCONNECT);
}

#[test]
#[should_panic(expected = "not met within 5 s")]
fn known_issue_a_dead_unit_does_not_delay_the_trip_of_a_healthy_one_behind_a_slow_bridge() {
    let (mut simulation, _tasks) = start_beside_dead_unit(Duration::from_secs(2));
    simulation.run_for(1.0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.wait_for_integer(5.0, "802.SetOp", DISCONNECT);
}

/// A bridge serves one request at a time, so each probe of the dead unit holds back the reads of the healthy one.
#[test]
#[should_panic(expected = "the healthy unit has lost its power")]
fn known_issue_a_dead_unit_does_not_interrupt_a_healthy_one_behind_a_slow_bridge() {
    let (mut simulation, _tasks) = start_beside_dead_unit(Duration::from_millis(300));
    simulation.run_for(30.0);
    simulation.wait_for_power(POWER_KW);
    simulation.take_powers_kw();
    simulation.run_for(20.0);
    let has_kept_power = simulation.take_powers_kw().iter().all(|&power_kw| power_kw >= POWER_KW - TOLERANCE_KW);
    assert!(has_kept_power, "the healthy unit has lost its power");
}
