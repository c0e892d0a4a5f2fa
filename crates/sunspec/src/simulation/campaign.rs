//! Random equipment and faults beside local actions, exchanged equipment, disconnecting commands and trips.
//!
//! The equipment checks each write of each seed: none enables or closes outside `arm`, and none comes from a client that
//! has not been shown the commissioned identity, or has been shown local control.

use super::equipment::{
    ACKNOWLEDGE, BRIDGE_TIMEOUT, BUSY, COUNTS_PER_KW, DISCONNECT, Fault, ILLEGAL_ADDRESS, RevertTimer, SERIAL_NUMBER,
    STANDARD_MODELS,
};
use super::ramps::CLAMP_STEP_MAX_KW;
use super::{CEASE, POWER_KW, RUN, Simulation, TOLERANCE_KW, TRIP, create_table, split_table};
use fastrand::Rng;
use std::time::Duration;

const SEED_COUNT: u64 = 24;
/// 1.13 pu, at which the controller ceases at once and trips after 13 s.
const HIGH_VOLTAGE: i128 = 450;
const NORMAL_VOLTAGE: i128 = 400;

/// Disconnections do not trip and cessation disconnects, so nothing takes 300 s.
pub fn create_campaign_table(has_separate_addresses: bool) -> String {
    let table = create_table("").replace("3 = 2 }", "2 = 2, 3 = 2 }");
    if has_separate_addresses {
        return split_table(&table);
    }
    table.replace("is_one_of = [1], then = 1", "is_one_of = [0, 1], then = 1").replace("[3, 4, 5]", "[1, 3]")
}

struct Campaign {
    simulation: Simulation,
    generator: Rng,
}

impl Campaign {
    fn run_for_random_time(&mut self) {
        self.simulation.run_for(1.5 * self.generator.f64());
    }

    /// The nodes may restart during the fault.
    fn inject_fault(&mut self, model_ids: &[u16]) {
        let faults = [
            Fault::Silence,
            Fault::Delay(Duration::from_millis(self.generator.u64(20..480))),
            Fault::Exception(ILLEGAL_ADDRESS),
            Fault::Exception(BRIDGE_TIMEOUT),
            Fault::WriteException(BUSY),
            Fault::LostWriteResponse,
            Fault::AppliedWriteException(ACKNOWLEDGE),
            Fault::Zeros,
        ];
        let (model_id, fault) = (*self.generator.choice(model_ids).unwrap(), self.generator.choice(faults).unwrap());
        let has_restart = self.generator.u8(..4) == 0;
        println!("model {model_id} has {fault:?}, has_restart = {has_restart}");
        self.simulation.get_equipment().faults.insert(model_id, fault);
        self.run_for_random_time();
        if has_restart {
            self.simulation.restart_nodes();
            self.simulation.run_for(8.0);
        }
    }

    fn repair_fault(&mut self) {
        self.run_for_random_time();
        self.simulation.get_equipment().faults.clear();
        self.simulation.run_for(4.0);
    }

    /// Neither an unreadable model nor a restart nor `arm` leads to a write.
    fn assert_no_writes(&mut self, alarm: &str) {
        self.simulation.run_for(0.2);
        let write_count = self.simulation.get_equipment().writes.len();
        self.inject_fault(&[1, 701, 704, 715, 802]);
        self.simulation.dispatch_power(POWER_KW, *self.generator.choice(&[RUN, CEASE]).unwrap());
        self.run_for_random_time();
        assert!(self.simulation.arm_equipment().is_err());
        self.repair_fault();
        assert_eq!(self.simulation.get_equipment().writes[write_count..], []);
        self.simulation.assert_alarm(alarm);
    }

    fn select_local_control(&mut self) {
        let name = self.generator.choice(["715.LocRemCtl", "802.LocRemCtl"]).unwrap();
        self.simulation.get_equipment().set_integer(name, 1);
        self.assert_no_writes("in local control");
        self.simulation.get_equipment().set_integer(name, 0);
    }

    fn exchange_equipment(&mut self) {
        self.simulation.get_equipment().set_serial_number(SERIAL_NUMBER + 1);
        if self.generator.bool() {
            self.simulation.get_equipment().close_connections();
        }
        self.assert_no_writes("found serial number");
        self.simulation.get_equipment().set_serial_number(SERIAL_NUMBER);
    }

    fn disarm_at_panel(&mut self) {
        self.inject_fault(&[701, 715, 802]);
        match self.generator.bool() {
            true => self.simulation.get_equipment().set_integer("704.WSetEna", 0),
            false => self.simulation.get_equipment().restart_firmware(),
        }
        self.repair_fault();
        self.simulation.assert_alarm("not armed");
    }

    /// The two models show it at different times, and the controller opens the switch too.
    fn disconnect_at_panel(&mut self) {
        self.inject_fault(&[701, 704, 802]);
        let mut changes = [("701.ConnSt", 0), ("802.SetOp", DISCONNECT)];
        self.generator.shuffle(&mut changes);
        for (name, integer) in changes.into_iter().chain([("701.VL1", NORMAL_VOLTAGE)]) {
            self.simulation.get_equipment().set_integer("701.VL1", HIGH_VOLTAGE);
            self.simulation.get_equipment().set_integer(name, integer);
            self.run_for_random_time();
        }
        self.repair_fault();
    }

    /// The fault of another model delays neither the opening nor the safe value by more than a few timeouts.
    fn disconnect_by_command(&mut self, mode: f32) {
        let model_id = self.generator.choice([701, 704, 802]).unwrap();
        self.inject_fault(&[model_id]);
        self.simulation.dispatch_power(0.0, mode);
        // On stale input the controller stands by instead of ceasing.
        if model_id != 802 && mode == TRIP {
            self.simulation.wait_for_integer(1.5, "802.SetOp", DISCONNECT);
        }
        if model_id != 704 {
            self.simulation.wait_for_integer(if mode == TRIP { 1.5 } else { 3.5 }, "704.WSet", 0);
        }
        self.repair_fault();
        assert_eq!(self.simulation.get_equipment().get_integer("802.SetOp"), DISCONNECT);
    }

    /// The engine's workers stop, so the gateway's last setpoints become stale.
    fn pause_engine(&mut self) {
        self.inject_fault(&[701, 802]);
        self.simulation.pause_engine(0.2);
        let write_count = self.simulation.get_equipment().writes.len();
        self.simulation.pause_engine(3.0);
        let writes = self.simulation.get_equipment().writes[write_count..].to_vec();
        assert_eq!(writes.iter().find(|(name, integer)| name == "704.WSet" && *integer != 0), None);
        self.repair_fault();
    }

    fn terminate_nodes(&mut self) {
        self.inject_fault(&[701]);
        self.simulation.terminate_nodes();
        // The longest `write_delay`.
        self.simulation.run_for(0.1);
        assert_eq!(self.simulation.get_equipment().get_integer("704.WSet"), 0);
        self.simulation.restart_nodes();
        self.repair_fault();
    }

    fn run_actions(&mut self) {
        let mut actions: [fn(&mut Self); 7] = [
            Self::select_local_control,
            Self::disconnect_at_panel,
            |campaign| campaign.disconnect_by_command(CEASE),
            Self::terminate_nodes,
            Self::pause_engine,
            Self::exchange_equipment,
            Self::disarm_at_panel,
        ];
        self.generator.shuffle(&mut actions);
        for action in actions {
            action(self);
            self.simulation.run_for(4.0);
            self.simulation.take_powers_kw();
            self.simulation.dispatch_power(POWER_KW, RUN);
            self.simulation.run_for(1.0);
            if self.simulation.get_alarm().contains("not armed") {
                self.simulation.arm_equipment().unwrap();
            }
            self.simulation.wait_for_power(POWER_KW);
            assert!(self.simulation.take_step_max_kw() <= CLAMP_STEP_MAX_KW);
        }
        self.disconnect_by_command(TRIP);
        let equipment = self.simulation.get_equipment();
        assert!(!equipment.has_closed_under_power);
        // A response of zeros has a scale factor that would multiply a setpoint by 10.
        let integer_max = (POWER_KW + 2.0 * TOLERANCE_KW) as i128 * COUNTS_PER_KW;
        assert_eq!(equipment.writes.iter().find(|(_, integer)| integer.abs() > integer_max), None);
    }
}

#[test]
fn no_equipment_and_no_fault_leads_to_a_forbidden_write_or_holds_back_a_trip() {
    let read_number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    for seed in (read_number("SUNSPEC_FIRST_SEED", 0)..).take(read_number("SUNSPEC_SEED_COUNT", SEED_COUNT) as usize) {
        println!("seed {seed}");
        let mut generator = Rng::with_seed(seed);
        let mut simulation = Simulation::new(&create_campaign_table(seed % 2 == 1), &STANDARD_MODELS);
        let mut equipment = simulation.get_equipment();
        equipment.connection_count_max = generator.usize(2..=4);
        equipment.closes_oldest_connection = generator.bool();
        equipment.round_remainder = generator.choice([f64::ceil, f64::floor, |_| -1.0]).unwrap();
        equipment.write_delay = Duration::from_millis(generator.choice([0, 0, 30, 100]).unwrap());
        equipment.read_count_max = generator.choice([125, 125, 100, 70]).unwrap();
        equipment.revert_timer = generator.choice([RevertTimer::Standard, RevertTimer::Enabling]).unwrap();
        drop(equipment);
        simulation.start_site();
        simulation.reach_power();
        Campaign { simulation, generator }.run_actions();
    }
}
