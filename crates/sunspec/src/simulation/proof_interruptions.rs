//! What commissioning concludes if something other than a revert timer ends the power or changes a setting.

use super::equipment::{Equipment, RevertTimer, STANDARD_MODELS};
use super::{Simulation, create_table};
use crate::commissioning::proof::Disproof;
use std::time::Duration;
use tokio::time::sleep;

/// Runs `action` `delay_s` after the point `name` has first differed from 0.
fn schedule_action(simulation: &Simulation, name: &'static str, delay_s: f64, action: fn(&mut Equipment)) {
    let equipment = simulation.equipment.clone();
    simulation.runtime.spawn(async move {
        while equipment.lock().get_integer(name) == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_secs_f64(delay_s)).await;
        action(&mut equipment.lock());
    });
}

#[test]
fn a_stop_that_opens_no_contact_does_not_prove_a_revert_timer() {
    // The proof holds the power for 4 s, and then waits for the timer.
    for (resumption_s, is_disproof) in [(1000.0, false), (6.0, true), (12.0, true)] {
        let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
        simulation.get_equipment().revert_timer = RevertTimer::Ineffective;
        schedule_action(&simulation, "701.W", 5.0, |equipment| equipment.gain = 0.0);
        schedule_action(&simulation, "701.W", 5.0, |equipment| equipment.set_integer("704.VarSet", 0));
        schedule_action(&simulation, "701.W", resumption_s, |equipment| equipment.gain = 1.0);
        let error = simulation.commission_equipment(false).unwrap_err();
        assert_eq!(error.is::<Disproof>(), is_disproof, "{error:#}");
    }
}

#[test]
fn a_revert_timer_that_ends_the_power_twice_is_proven() {
    // The power starts once, or again after a disconnection at the timer's expiry.
    for (disconnects, expected_start_count) in [(false, 1), (true, 2)] {
        let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
        if disconnects {
            schedule_action(&simulation, "701.W", 5.0, |equipment| equipment.set_integer("701.ConnSt", 0));
            schedule_action(&simulation, "701.W", 10.0, |equipment| equipment.set_integer("701.ConnSt", 1));
        }
        simulation.commission_equipment(false).unwrap();
        let powers_kw = simulation.take_powers_kw();
        assert_eq!(powers_kw.windows(2).filter(|pair| pair[0] == 0.0 && pair[1] != 0.0).count(), expected_start_count);
    }
}

#[test]
fn a_disconnection_that_disables_the_setpoint_disproves_nothing() {
    for (name, delay_s) in [("704.WSetEna", 1.0), ("701.W", 5.0)] {
        let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
        schedule_action(&simulation, name, delay_s, |equipment| {
            ["701.ConnSt", "704.WSetEna"].iter().for_each(|name| equipment.set_integer(name, 0));
        });
        let error = simulation.commission_equipment(false).unwrap_err();
        assert!(!error.is::<Disproof>() && error.to_string().contains("has disconnected"), "{error:#}");
    }
}

#[test]
fn a_contact_that_is_never_shown_as_closed_is_no_disconnection() {
    let table = create_table("").replace("{ point = \"802.SetOp\", values = { 3 = 2 } }", "\"unused\"");
    let mut simulation = Simulation::new(&table, &STANDARD_MODELS);
    // As in a meter's model 701, it is not 1 although the power flows.
    simulation.get_equipment().set_integer("701.ConnSt", 2);
    simulation.commission_equipment(false).unwrap();
}
