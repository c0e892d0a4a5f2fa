//! Every pair of equipment behaviors, one overlapping the other, with and without a trip.
//!
//! The equipment checks that each write is agreed, and that none enables or closes outside `arm`. This checks that the power
//! never exceeds its command, that a switch opens only without power, and that the site returns unless it needs `arm`.

use super::campaign::create_campaign_table;
use super::equipment::{
    BRIDGE_TIMEOUT, BUSY, COUNTS_PER_KW, DISCONNECT, Equipment, Fault, RevertTimer, STANDARD_MODELS,
};
use super::parameters::format_parameters;
use super::{POWER_KW, Simulation, TOLERANCE_KW, TRIP};
use fastrand::Rng;

/// From the end of the last behavior to the opening.
const OPENING_TIMEOUT_S: f64 = 2.0;

struct Behavior {
    name: &'static str,
    /// Starts it for `true`, and ends it for `false`.
    set_active: fn(&mut Equipment, bool),
    needs_arming: bool,
    /// The safe values may be written and are not accepted, so a switch opens after its delay.
    blocks_writes: bool,
}

const fn create_behavior(name: &'static str, set_active: fn(&mut Equipment, bool)) -> Behavior {
    Behavior { name, set_active, needs_arming: false, blocks_writes: false }
}

fn set_clamp(equipment: &mut Equipment, clamp_kw: i128) {
    equipment.clamp_kw = clamp_kw;
    equipment.set_integer("704.WSet", equipment.get_integer("704.WSet").min(clamp_kw * COUNTS_PER_KW));
}

fn set_fault(equipment: &mut Equipment, model_id: u16, fault: Fault, is_active: bool) {
    match is_active {
        true => _ = equipment.faults.insert(model_id, fault),
        false => equipment.faults.retain(|_, other| *other != fault),
    }
}

const BEHAVIORS: [Behavior; 9] = [
    create_behavior("local control", |equipment, is_active| equipment.set_integer("802.LocRemCtl", is_active.into())),
    create_behavior("a clamp at 0 kW", |equipment, is_active| set_clamp(equipment, if is_active { 0 } else { 2500 })),
    create_behavior("a clamp at 200 kW", |equipment, is_active| {
        set_clamp(equipment, if is_active { 200 } else { 2500 })
    }),
    create_behavior("refused increases", |equipment, is_active| {
        equipment.accepted_power_max_kw = if is_active { 300 } else { 2500 }
    }),
    create_behavior("zeros", |equipment, is_active| set_fault(equipment, 701, Fault::Zeros, is_active)),
    create_behavior("a lost battery", |equipment, is_active| {
        set_fault(equipment, 802, Fault::DataException(BRIDGE_TIMEOUT), is_active)
    }),
    Behavior {
        blocks_writes: true,
        ..create_behavior("busy writes", |equipment, is_active| {
            set_fault(equipment, 704, Fault::WriteException(BUSY), is_active)
        })
    },
    Behavior {
        needs_arming: true,
        ..create_behavior("a disabled setpoint", |equipment, is_active| {
            if is_active {
                equipment.set_integer("704.WSetEna", 0);
            }
        })
    },
    Behavior {
        needs_arming: true,
        ..create_behavior("a changed revert value", |equipment, is_active| {
            if is_active {
                equipment.set_integer("704.WSetRvrt", 400 * COUNTS_PER_KW);
            }
        })
    },
];

fn run_pair(behaviors: [&Behavior; 2], has_trip: bool, generator: &mut Rng) {
    let (has_two_tables, has_restart) = (generator.bool(), generator.u8(..3) == 0);
    let keys = generator.choice(["", "revert_timeout_s = 30"]).unwrap();
    let parameters = generator.choice(["", "resume_timeout_s = 3", "reading_age_max_ms = 1000"]).unwrap();
    let names = behaviors.map(|behavior| behavior.name);
    println!("{names:?}, {has_trip}, {has_two_tables}, {has_restart}, {keys:?}, {parameters:?}");
    let tables = create_campaign_table(has_two_tables).replacen("addresses =", &format!("{keys}\naddresses ="), 1);
    let mut simulation = Simulation::new(&(tables + &format_parameters(parameters)), &STANDARD_MODELS);
    simulation.get_equipment().revert_timer = RevertTimer::Enabling;
    simulation.start_site();
    simulation.reach_power();
    for behavior in behaviors {
        (behavior.set_active)(&mut simulation.get_equipment(), true);
        simulation.run_for(0.5 + 4.0 * generator.f64());
    }
    if has_trip {
        simulation.dispatch_power(0.0, TRIP);
        simulation.run_for(1.0);
    }
    if has_restart {
        simulation.restart_nodes();
    }
    for index in if generator.bool() { [0, 1] } else { [1, 0] } {
        simulation.run_for(3.0 * generator.f64());
        (behaviors[index].set_active)(&mut simulation.get_equipment(), false);
    }
    if has_trip {
        simulation.wait_for_integer(OPENING_TIMEOUT_S, "802.SetOp", DISCONNECT);
        let may_have_power = behaviors.iter().any(|behavior| behavior.blocks_writes);
        assert!(may_have_power || simulation.get_equipment().opening_powers_kw == [0.0]);
    } else {
        if behaviors.iter().any(|behavior| behavior.needs_arming) {
            simulation.run_for(1.5);
            let first_index = simulation.get_equipment().powers_kw.len();
            simulation.run_for(8.0);
            assert!(simulation.get_equipment().powers_kw[first_index..].iter().all(|&power_kw| power_kw == 0.0));
            simulation.assert_alarm("not armed");
            simulation.arm_equipment().unwrap();
        }
        simulation.run_for(1.0);
        simulation.wait_for_power(POWER_KW);
    }
    // The controller corrects its setpoint in both directions, and may lead its reference by one more tolerance.
    let power_range_kw = -TOLERANCE_KW..=POWER_KW + 2.0 * TOLERANCE_KW;
    assert_eq!(simulation.take_powers_kw().into_iter().find(|power_kw| !power_range_kw.contains(power_kw)), None);
    simulation.terminate_nodes();
    let equipment = simulation.get_equipment();
    assert_eq!(["704.WSet", "704.WSetRvrt"].map(|name| equipment.get_integer(name)), [0, 0]);
}

fn run_all_pairs(has_trip: bool) {
    let mut generator = Rng::with_seed(std::env::var("SUNSPEC_FIRST_SEED").map_or(0, |text| text.parse().unwrap()));
    for (index, first) in BEHAVIORS.iter().enumerate() {
        for second in &BEHAVIORS[index + 1..] {
            let mut behaviors = [first, second];
            generator.shuffle(&mut behaviors);
            run_pair(behaviors, has_trip, &mut generator);
        }
    }
}

#[test]
fn no_pair_of_behaviors_gives_power_that_was_not_agreed_or_keeps_the_site_from_returning() {
    run_all_pairs(false);
}

#[test]
fn no_pair_of_behaviors_holds_back_a_trip_or_opens_a_switch_under_power() {
    run_all_pairs(true);
}
