//! What commissioning accepts, refuses and leaves behind.

use super::equipment::{CONNECT, DISCONNECT, Equipment, Fault, ILLEGAL_ADDRESS, RevertTimer, STANDARD_MODELS};
use super::{Simulation, create_table, split_table};
use crate::commissioning::proof::Disproof;
use crate::test_support::create_groups;
use std::time::Duration;
use tokio::time::sleep;

type Behavior = fn(&mut Equipment);

fn create_simulation(table: &str, configure: impl FnOnce(&mut Equipment)) -> Simulation {
    let simulation = Simulation::new(table, &STANDARD_MODELS);
    configure(&mut simulation.get_equipment());
    simulation
}

#[track_caller]
fn assert_refusal(simulation: &mut Simulation, expected: &str) {
    let message = format!("{:#}", simulation.commission_equipment(false).unwrap_err());
    assert!(message.contains(expected), "{message}");
    simulation.run_for(5.0);
    let equipment = simulation.get_equipment();
    assert_eq!(["704.WSet", "704.WSetEna", "704.VarSetEna"].map(|name| equipment.get_integer(name)), [0; 3]);
}

#[test]
fn equipment_that_cannot_be_proven_is_refused_and_left_without_power() {
    let cases: [(Behavior, &str); 12] = [
        (|equipment| equipment.gain = -1.0, "moves against the setpoint"),
        (|equipment| equipment.gain = 0.0, "changes the measured power by 0"),
        (|equipment| equipment.gain = 0.1, "changes the measured power by 12500"),
        (|equipment| equipment.gain = 10.0, "check the scale factors"),
        (|equipment| equipment.revert_timer = RevertTimer::Ineffective, "does not end the power"),
        (|equipment| equipment.revert_timer = RevertTimer::StartedByEnableFlag, "does not end the power"),
        (|equipment| equipment.revert_timer = RevertTimer::StoppedByExpiry, "does not end the power"),
        (|equipment| equipment.revert_timer = RevertTimer::Disabling, "changes the function's settings"),
        (|equipment| equipment.set_integer("715.LocRemCtl", 1), "715.LocRemCtl is 1"),
        (|equipment| equipment.set_integer("802.SetOp", DISCONNECT), "add --close"),
        (|equipment| equipment.repeat_last_model(2), "lists model 802 2 times"),
        (|equipment| _ = equipment.faults.insert(703, Fault::Silence), "see scan_addresses"),
    ];
    for (configure, expected) in cases {
        assert_refusal(&mut create_simulation(&create_table(""), configure), expected);
    }
}

#[test]
fn the_proof_uses_a_twentieth_of_the_limit_in_the_direction_that_the_battery_permits() {
    for (name, expected) in [("802.AChaMax", (0.0, 125.0)), ("802.ADisChaMax", (-125.0, 0.0))] {
        let mut simulation = create_simulation(&create_table(""), |equipment| equipment.set_integer(name, 0));
        assert_eq!(simulation.commission_equipment(false).unwrap(), [""; 0]);
        let powers_kw = simulation.take_powers_kw();
        assert_eq!(
            powers_kw.iter().fold((0.0, 0.0), |(low, high), &power| (power.min(low), power.max(high))),
            expected
        );
    }
}

#[test]
fn only_equipment_that_was_armed_is_armed_afterwards() {
    let mut simulation = create_simulation(&create_table("revert_timeout_s = 60"), |equipment| {
        equipment.revert_timer = RevertTimer::Enabling;
        equipment.set_integer("802.SetOp", DISCONNECT);
    });
    simulation.commission_equipment(true).unwrap();
    simulation.run_for(70.0);
    assert_eq!(["704.WSetEna", "802.SetOp"].map(|name| simulation.get_equipment().get_integer(name)), [0, DISCONNECT]);
    assert_eq!(simulation.get_equipment().opening_powers_kw, [0.0]);
    simulation.restart_nodes();
    simulation.arm_equipment().unwrap();
    simulation.terminate_nodes();
    simulation.commission_equipment(false).unwrap();
    assert_eq!(simulation.get_equipment().get_integer("802.SetOp"), CONNECT);
    simulation.restart_nodes();
    simulation.reach_power();
}

#[test]
fn a_reversed_setpoint_works_with_negate_and_the_record_then_refuses_its_removal() {
    let table = create_table("").replace("limit = 2500", "limit = 2500, negate = true");
    let mut simulation = create_simulation(&table, |equipment| equipment.gain = -1.0);
    simulation.start_site();
    simulation.reach_power();
    let error = simulation.records[0].check_mapping(&create_groups(&create_table("")).1[0]).unwrap_err();
    assert!(error.to_string().contains("add `negate = true`"), "{error}");
}

#[test]
fn the_largest_read_is_found() {
    for read_count_max in [125, 123, 100, 64, 33, 16] {
        let mut simulation =
            create_simulation(&create_table(""), |equipment| equipment.read_count_max = read_count_max);
        simulation.start_site();
        simulation.reach_power();
        assert_eq!(
            usize::from(simulation.records[0].read_count_max),
            if read_count_max < 123 { read_count_max } else { 125 }
        );
    }
}

#[test]
fn equipment_with_a_least_revert_time_is_proven_with_the_configured_one() {
    let configure = |equipment: &mut Equipment| equipment.revert_time_min_s = 10;
    assert_refusal(&mut create_simulation(&create_table(""), configure), "cannot set the revert timer");
    create_simulation(&create_table("revert_timeout_s = 10"), configure).start_site();
}

#[test]
fn a_list_that_is_not_readable_to_its_end_needs_a_declaration_of_local_control() {
    assert_refusal(&mut create_simulation(&create_table(""), Equipment::remove_end_model), "may hide local control");
    let keys = "local_control = [\"802.LocRemCtl\"]\nscan_addresses = [40244]";
    let mut simulation = create_simulation(&create_table(keys), |equipment| {
        equipment.remove_end_model();
        equipment.faults.insert(703, Fault::Exception(ILLEGAL_ADDRESS));
    });
    simulation.start_site();
    simulation.reach_power();
}

#[test]
fn a_setpoint_in_percent_is_proven_without_a_rating() {
    // The setpoint `cooling` stands in for it. Its safe value is 100%.
    let table = create_table("")
        .replace("\"unused\"", "{ point = \"704.WSetPct\", limit = 100 }")
        .replace("{ point = \"704.WSet\", limit = 2500 }", "\"unused\"");
    assert_refusal(&mut create_simulation(&table, |equipment| equipment.gain = -1.0), "moves against the setpoint");
    let configure = |equipment: &mut Equipment| equipment.revert_timer = RevertTimer::Ineffective;
    assert_refusal(&mut create_simulation(&table, configure), "does not end the power");
    let mut simulation = create_simulation(&table, |_| {});
    simulation.start_site();
    assert_eq!(simulation.records[0].functions[0].gain, Some(25_000.0));
    simulation.run_for(5.0);
    assert!(simulation.get_equipment().get_power_kw() < 2400.0, "{}", simulation.describe_state());
}

#[test]
fn the_proof_starts_only_within_the_current_limits_and_towards_a_half_charge() {
    // The test power needs 93 A.
    for (charge_limit_a, discharge_limit_a, charge_percent, expected_kw) in
        [(0, 0, 50, 0.0), (90, 90, 50, 0.0), (100, 90, 90, -125.0), (2200, 100, 90, 125.0), (100, 2200, 10, -125.0)]
    {
        let mut simulation = create_simulation(&create_table(""), |equipment| {
            equipment.set_integer("802.AChaMax", charge_limit_a);
            equipment.set_integer("802.ADisChaMax", discharge_limit_a);
            equipment.set_integer("802.SoC", charge_percent);
        });
        let result = simulation.commission_equipment(false);
        assert_eq!(result.is_ok(), expected_kw != 0.0, "{result:?}");
        assert_eq!(
            simulation.take_powers_kw().into_iter().find(|&power_kw| power_kw != 0.0).unwrap_or(0.0),
            expected_kw
        );
    }
}

#[test]
fn an_alarm_or_a_limit_that_starts_during_the_proof_ends_its_power_and_disproves_nothing() {
    let cases: [(Behavior, f64, &str); 8] = [
        (|equipment| equipment.set_integer("701.ConnSt", 0), 0.2, "has disconnected: 701.ConnSt is 0"),
        (|equipment| equipment.gain = 0.0, 0.2, "still has the test value"),
        (|equipment| _ = equipment.faults.insert(802, Fault::Exception(ILLEGAL_ADDRESS)), 2.2, "cannot read model 802"),
        (|equipment| equipment.set_integer("802.Evt1", 2), 0.2, "alarm"),
        (|equipment| equipment.set_integer("701.Alrm", 1 << 6), 0.2, "emergency stop"),
        (|equipment| equipment.set_integer("802.ADisChaMax", 50), 0.2, "802.ADisChaMax is 50 A"),
        (|equipment| equipment.set_integer("802.V", 60_000), 0.2, "implausible"),
        (|equipment| equipment.is_heartbeat_frozen = true, 3.2, "802.Hb has not changed"),
    ];
    for (start_behavior, duration_max_s, expected) in cases {
        let mut simulation = create_simulation(&create_table(""), |_| {});
        let equipment = simulation.equipment.clone();
        let power_task = simulation.runtime.spawn(async move {
            while equipment.lock().get_power_kw() == 0.0 {
                sleep(Duration::from_millis(10)).await;
            }
            // The proof has read the power by then.
            sleep(Duration::from_millis(100)).await;
            start_behavior(&mut equipment.lock());
            sleep(Duration::from_secs_f64(duration_max_s)).await;
            equipment.lock().get_power_kw()
        });
        let error = simulation.commission_equipment(false).unwrap_err();
        assert!(format!("{error:#}").contains(expected) && !error.is::<Disproof>(), "{error:#}");
        assert_eq!(simulation.runtime.block_on(power_task).unwrap(), 0.0, "{expected}");
        assert_eq!(simulation.get_equipment().get_integer("704.WSetEna"), 0, "{expected}");
    }
}

#[test]
fn a_switch_that_takes_no_write_is_refused() {
    let mut simulation = create_simulation(&create_table(""), |equipment| {
        equipment.faults.insert(802, Fault::WriteException(ILLEGAL_ADDRESS));
    });
    assert_refusal(&mut simulation, "a trip could not be written: cannot write 802.SetOp");
}

#[test]
fn the_proof_does_not_start_an_inverter_that_was_stopped_at_the_panel() {
    let table = create_table("").replace("\"802.SetOp\"", "\"715.OpCtl\"").replace("3 = 2 }", "3 = 0 }");
    let mut simulation = create_simulation(&table, |equipment| equipment.set_integer("701.ConnSt", 0));
    assert_refusal(&mut simulation, "701.ConnSt is 0 although 715.OpCtl is 1");
    assert_eq!(simulation.get_equipment().writes, []);
}

#[test]
fn only_equipment_that_behaves_wrongly_disproves_its_record() {
    let cases: [(Behavior, bool); 5] = [
        (|equipment| equipment.gain = -1.0, true),
        (|equipment| equipment.revert_timer = RevertTimer::Ineffective, true),
        (|equipment| equipment.revert_timer = RevertTimer::Disabling, true),
        (|equipment| equipment.set_integer("715.LocRemCtl", 1), false),
        (|equipment| equipment.set_integer("802.SetOp", DISCONNECT), false),
    ];
    for (configure, expected) in cases {
        let error = create_simulation(&create_table(""), configure).commission_equipment(false).unwrap_err();
        assert_eq!(error.is::<Disproof>(), expected, "{error:#}");
    }
}

#[test]
fn a_disconnection_does_not_prove_a_revert_timer() {
    let mut simulation = create_simulation(&create_table(""), |it| it.revert_timer = RevertTimer::Ineffective);
    let equipment = simulation.equipment.clone();
    simulation.runtime.spawn(async move {
        while equipment.lock().get_power_kw() == 0.0 {
            sleep(Duration::from_millis(10)).await;
        }
        // The proof holds the power for 4 s, and then waits for the timer.
        sleep(Duration::from_secs(5)).await;
        equipment.lock().set_integer("701.ConnSt", 0);
    });
    assert_refusal(&mut simulation, "has disconnected");
}

#[test]
fn the_current_limits_of_an_open_battery_count_once_it_is_closed() {
    for (limit_a, expected_kw) in [(2200, 125.0), (50, 0.0)] {
        let mut simulation = create_simulation(&create_table(""), |equipment| {
            ["802.AChaMax", "802.ADisChaMax"].iter().for_each(|name| equipment.set_integer(name, 0));
            equipment.set_integer("802.SetOp", DISCONNECT);
        });
        let equipment = simulation.equipment.clone();
        simulation.runtime.spawn(async move {
            while equipment.lock().get_integer("802.SetOp") != CONNECT {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_secs(2)).await;
            ["802.AChaMax", "802.ADisChaMax"].iter().for_each(|name| equipment.lock().set_integer(name, limit_a));
        });
        let result = simulation.commission_equipment(true);
        assert_eq!(result.is_ok(), expected_kw != 0.0, "{result:?}");
        assert_eq!(simulation.take_powers_kw().into_iter().map(f32::abs).fold(0.0, f32::max), expected_kw);
        assert_eq!(simulation.get_equipment().get_integer("802.SetOp"), DISCONNECT);
    }
}

#[test]
fn an_inverter_that_connects_only_with_its_battery_is_proven_once_that_is_closed() {
    let table = split_table(&create_table(""))
        .replace("cooling = \"unused\"", "cooling = \"unused\"\nmode = { point = \"715.OpCtl\", values = { 3 = 0 } }");
    let mut simulation = create_simulation(&table, |equipment| {
        equipment.set_integer("802.SetOp", DISCONNECT);
        equipment.set_integer("701.ConnSt", 0);
    });
    simulation.commission_equipment(true).unwrap();
    assert_eq!(simulation.count_writes("715.OpCtl"), 1);
}
