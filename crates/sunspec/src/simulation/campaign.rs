//! Random faults of models beside local actions, disconnecting commands and trips.

use super::equipment::{BRIDGE_TIMEOUT, BUSY, CONNECT, COUNTS_PER_KW, DISCONNECT, Fault, ILLEGAL_ADDRESS};
use super::ramps::CLAMP_STEP_MAX_KW;
use super::{CEASE, POWER_KW, RUN, Simulation, TOLERANCE_KW, TRIP, create_table, split_table};
use fastrand::Rng;
use std::time::Duration;

const SEED_COUNT: u64 = 12;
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

    fn count_connect_writes(&self) -> usize {
        self.simulation.get_equipment().writes.iter().filter(|write| **write == ("802.SetOp".into(), CONNECT)).count()
    }

    /// Neither an unreadable model nor a restart ends local control.
    fn select_local_control(&mut self) {
        self.simulation.get_equipment().set_integer("802.LocRemCtl", 1);
        self.simulation.run_for(0.1);
        let write_count = self.simulation.get_equipment().writes.len();
        self.inject_fault(&[1, 701, 704, 802, 802]);
        self.simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
        self.simulation.dispatch_power(POWER_KW, RUN);
        self.repair_fault();
        assert_eq!(self.simulation.get_equipment().writes[write_count..], []);
        assert!(self.simulation.get_alarm().contains("in local control"));
        self.simulation.get_equipment().set_integer("802.LocRemCtl", 0);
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

    /// A mapping can control only one.
    fn add_second_battery(&mut self) {
        self.inject_fault(&[701, 704]);
        self.simulation.get_equipment().repeat_last_model(2);
        self.repair_fault();
        self.simulation.wait_for_power(0.0);
        assert!(self.simulation.describe_state().contains("lists it 2 times"), "{}", self.simulation.describe_state());
        self.simulation.get_equipment().repeat_last_model(1);
    }

    fn terminate_nodes(&mut self) {
        self.inject_fault(&[701]);
        self.simulation.terminate_nodes();
        assert_eq!(self.simulation.get_equipment().get_integer("704.WSet"), 0);
        self.simulation.restart_nodes();
        self.repair_fault();
    }

    fn run_actions(&mut self) {
        let mut actions: [fn(&mut Self); 6] = [
            Self::select_local_control,
            Self::disconnect_at_panel,
            |campaign| campaign.disconnect_by_command(CEASE),
            Self::terminate_nodes,
            Self::pause_engine,
            Self::add_second_battery,
        ];
        self.generator.shuffle(&mut actions);
        for action in actions {
            let connect_count = self.count_connect_writes();
            action(self);
            self.simulation.run_for(4.0);
            assert_eq!(self.count_connect_writes(), connect_count, "the gateway has reconnected without a command");
            self.simulation.take_powers_kw();
            self.simulation.dispatch_power(POWER_KW, RUN);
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
fn no_fault_of_a_model_undoes_a_local_action_or_holds_back_a_trip() {
    for seed in 0..std::env::var("SUNSPEC_SEED_COUNT").map_or(SEED_COUNT, |text| text.parse().unwrap()) {
        println!("seed {seed}");
        let mut campaign = Campaign {
            simulation: Simulation::start_at_power(&create_campaign_table(seed % 2 == 1)),
            generator: Rng::with_seed(seed),
        };
        let mut equipment = campaign.simulation.get_equipment();
        equipment.connection_count_max = campaign.generator.usize(2..=4);
        equipment.closes_oldest_connection = campaign.generator.bool();
        drop(equipment);
        campaign.run_actions();
    }
}
