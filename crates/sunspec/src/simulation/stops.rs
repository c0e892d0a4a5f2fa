//! What the revert timer and a stopping node leave in the equipment.

use super::equipment::{BUSY, COUNTS_PER_KW, DISCONNECT, Fault};
use super::{POWER_KW, Simulation, TRIP, create_table};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const REVERT_INTEGER: i128 = 800 * COUNTS_PER_KW;

impl Simulation {
    /// Clears the equipment's faults after `duration_s`, also while the nodes stop.
    fn schedule_repair(&self, duration_s: u64) {
        let equipment = self.equipment.clone();
        self.runtime.spawn(async move {
            sleep(Duration::from_secs(duration_s)).await;
            equipment.lock().faults.clear();
        });
    }

    fn measure_stop_duration(&mut self, stop_nodes: fn(&mut Self)) -> Duration {
        let started_at = self.runtime.block_on(async { Instant::now() });
        stop_nodes(self);
        self.runtime.block_on(async { started_at.elapsed() })
    }

    #[track_caller]
    fn assert_no_power(&mut self, duration_s: f64) {
        self.take_powers_kw();
        self.run_for(duration_s);
        assert_eq!(self.take_powers_kw().into_iter().find(|&power_kw| power_kw != 0.0), None);
    }
}

#[test]
fn a_changed_revert_value_is_restored_and_needs_arm() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().set_integer("704.WSetRvrt", REVERT_INTEGER);
    simulation.run_for(0.1);
    simulation.assert_no_power(10.0);
    simulation.assert_alarm("704.WSetRvrt was 80000: run `quorumloop arm");
    simulation.terminate_nodes();
    simulation.assert_no_power(10.0);
    simulation.restart_nodes();
    simulation.arm_equipment().unwrap();
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn the_timer_of_a_revert_value_that_cannot_be_restored_never_expires() {
    for round_remainder in [f64::ceil, f64::floor, |_| -1.0] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().round_remainder = round_remainder;
        simulation.get_equipment().ignored_point = Some("704.WSetRvrt");
        simulation.get_equipment().set_integer("704.WSetRvrt", REVERT_INTEGER);
        simulation.run_for(0.1);
        simulation.assert_no_power(15.0);
    }
}

#[test]
fn a_starting_node_starts_no_timer_whose_revert_value_it_cannot_restore() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.terminate_nodes();
    simulation.run_for(5.0);
    simulation.get_equipment().ignored_point = Some("704.WSetRvrt");
    simulation.get_equipment().set_integer("704.WSetRvrt", REVERT_INTEGER);
    simulation.restart_nodes();
    simulation.assert_no_power(5.0);
    simulation.nodes = None;
    simulation.assert_no_power(5.0);
}

#[test]
fn a_stopping_node_writes_the_safe_value_once_the_equipment_takes_it() {
    for fault in [Fault::WriteException(BUSY), Fault::Exception(BUSY), Fault::Silence] {
        for duration_s in [2, 20] {
            let mut simulation = Simulation::start_at_power(&create_table("revert_timeout_s = 30"));
            simulation.get_equipment().faults.insert(704, fault);
            simulation.schedule_repair(duration_s);
            let stop_duration = simulation.measure_stop_duration(Simulation::terminate_nodes);
            assert_eq!(simulation.get_equipment().get_integer("704.WSet"), 0, "{fault:?}");
            assert!(stop_duration.as_secs() < duration_s + 3, "{stop_duration:?} with {fault:?}");
        }
    }
}

#[test]
fn a_stopping_node_waits_for_unreachable_equipment_only_until_its_timer_has_expired() {
    for (timeout_s, expected_range_s) in [(3, 3..7), (30, 30..37), (100, 60..67)] {
        let mut simulation = Simulation::start_at_power(&create_table(&format!("revert_timeout_s = {timeout_s}")));
        simulation.get_equipment().unreachable_port = Some(5020);
        simulation.get_equipment().close_connections();
        let stop_duration = simulation.measure_stop_duration(Simulation::terminate_nodes);
        assert!(expected_range_s.contains(&stop_duration.as_secs()), "{stop_duration:?} for {timeout_s} s");
    }
}

#[test]
fn a_stopping_node_opens_a_switch_once_the_equipment_takes_it() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().faults.insert(802, Fault::WriteException(BUSY));
    simulation.dispatch_power(0.0, TRIP);
    simulation.run_for(1.0);
    simulation.schedule_repair(20);
    simulation.stop_writers();
    assert_eq!(simulation.get_equipment().get_integer("802.SetOp"), DISCONNECT);
}
