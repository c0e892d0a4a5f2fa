//! Only `arm` enables or closes, and a site that is armed returns by itself.

use super::campaign::create_campaign_table;
use super::equipment::{
    ACKNOWLEDGE, BRIDGE_TIMEOUT, CONNECT, DISCONNECT, Equipment, Fault, RevertTimer, STANDARD_MODELS,
};
use super::ramps::RAMP_STEP_MAX_KW;
use super::{POWER_KW, RUN, Simulation, TOLERANCE_KW, TRIP, create_table};
use crate::test_support::create_groups;
use std::sync::Arc;

const ARM_ALARM: &str = "run `quorumloop arm --loop site0/0`";
/// The controller's delay of 300 s, and its ramp.
const RETURN_TIMEOUT_S: f64 = 400.0;

#[track_caller]
fn wait_for_return(simulation: &mut Simulation) {
    simulation.wait_until(RETURN_TIMEOUT_S, |equipment| equipment.get_power_kw() >= POWER_KW - TOLERANCE_KW);
}

#[test]
fn arm_writes_each_setting_once_and_in_order() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.terminate_nodes();
    simulation.get_equipment().restart_firmware();
    simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
    simulation.get_equipment().set_integer("704.WSet", 200_000);
    simulation.get_equipment().writes.clear();
    simulation.restart_nodes();
    simulation.arm_equipment().unwrap();
    let mut writes = std::mem::take(&mut simulation.get_equipment().writes);
    writes.retain(|(name, _)| name.starts_with("704.WSet") || name == "802.SetOp");
    let expected = [("WSet", 0), ("WSetEnaRvrt", 1), ("WSetRvrtTms", 3), ("WSetMod", 1), ("WSetEna", 1)];
    assert_eq!(writes[..5], expected.map(|(name, integer)| (format!("704.{name}"), integer)));
    assert_eq!(writes[5..], [("802.SetOp".into(), CONNECT)]);
}

#[test]
fn arm_leaves_a_running_site_unchanged() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.take_powers_kw();
    simulation.arm_equipment().unwrap();
    assert!(simulation.take_powers_kw().iter().all(|power_kw| (power_kw - POWER_KW).abs() <= TOLERANCE_KW));
}

#[test]
fn neither_a_command_nor_a_restart_nor_the_revert_timer_undoes_an_action_at_the_panel() {
    let actions: [fn(&mut Equipment); 5] = [
        |equipment| equipment.set_integer("704.WSetEna", 0),
        |equipment| equipment.set_integer("704.VarSetMod", 1),
        |equipment| equipment.set_integer("704.WSetRvrtTms", 60),
        |equipment| equipment.set_integer("802.SetOp", DISCONNECT),
        Equipment::restart_firmware,
    ];
    for (index, action) in actions.into_iter().enumerate() {
        for round_remainder in [f64::ceil, f64::floor, |_| -1.0] {
            let mut simulation = Simulation::start_at_power(&create_table(""));
            simulation.get_equipment().revert_timer = RevertTimer::Enabling;
            simulation.get_equipment().round_remainder = round_remainder;
            action(&mut simulation.get_equipment());
            simulation.run_for(0.1);
            simulation.take_powers_kw();
            simulation.dispatch_power(POWER_KW, RUN);
            simulation.run_for(10.0);
            simulation.restart_nodes();
            simulation.run_for(10.0);
            assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0), "action {index}");
            simulation.assert_alarm(ARM_ALARM);
            // The controller trips on an open switch, for 300 s.
            if simulation.get_equipment().get_integer("802.SetOp") == DISCONNECT {
                assert!(simulation.arm_equipment().unwrap_err().contains("tripped"));
                simulation.run_for(300.0);
            }
            simulation.arm_equipment().unwrap();
            wait_for_return(&mut simulation);
            assert!(simulation.take_step_max_kw() <= RAMP_STEP_MAX_KW, "action {index}");
        }
    }
}

#[test]
fn a_setpoint_that_was_disabled_at_the_panel_stays_disabled_while_the_nodes_stop_for_over_the_revert_time() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.get_equipment().revert_timer = RevertTimer::Enabling;
    simulation.get_equipment().set_integer("704.WSetEna", 0);
    simulation.run_for(1.0);
    simulation.take_powers_kw();
    simulation.terminate_nodes();
    simulation.run_for(10.0);
    simulation.restart_nodes();
    simulation.run_for(10.0);
    assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0));
    simulation.assert_alarm(ARM_ALARM);
    simulation.arm_equipment().unwrap();
    wait_for_return(&mut simulation);
}

#[test]
fn each_switch_opens_on_a_trip_and_closes_only_by_arm_after_its_end() {
    for (name, open) in [("802.SetOp", DISCONNECT), ("703.ES", 0), ("715.OpCtl", 0)] {
        let table = create_table("")
            .replace("\"802.SetOp\"", &format!("\"{name}\""))
            .replace("3 = 2 }", &format!("3 = {open} }}"));
        let mut simulation = Simulation::start_at_power(&table);
        simulation.get_equipment().set_integer("802.Evt1", 1);
        simulation.wait_for_integer(0.3, name, open);
        assert!(simulation.arm_equipment().unwrap_err().contains("tripped"));
        // A restart of the equipment connects it.
        simulation.get_equipment().restart_firmware();
        simulation.wait_for_integer(0.6, name, open);
        simulation.run_for(310.0);
        simulation.assert_alarm(ARM_ALARM);
        simulation.arm_equipment().unwrap();
        wait_for_return(&mut simulation);
    }
}

#[test]
fn arm_is_refused_in_local_control_and_during_a_trip_that_opens_nothing() {
    let table = create_table("");
    let line = table.lines().find(|line| line.starts_with("mode =")).unwrap();
    let mut simulation = Simulation::start_at_power(&table.replace(line, "mode = \"unused\""));
    simulation.get_equipment().set_integer("715.LocRemCtl", 1);
    simulation.run_for(0.1);
    assert!(simulation.arm_equipment().unwrap_err().contains("local control"));
    simulation.get_equipment().set_integer("715.LocRemCtl", 0);
    simulation.dispatch_power(0.0, TRIP);
    simulation.run_for(0.1);
    assert!(simulation.arm_equipment().unwrap_err().contains("tripped"));
}

#[test]
fn a_closing_write_that_may_have_been_executed_is_not_repeated() {
    for fault in [
        Fault::AppliedWriteException(ACKNOWLEDGE),
        Fault::AppliedWriteException(BRIDGE_TIMEOUT),
        Fault::LostWriteResponse,
    ] {
        let mut simulation = Simulation::new(&create_campaign_table(false), &STANDARD_MODELS);
        simulation.get_equipment().set_integer("802.CtrlHb", -1);
        simulation.start_site();
        simulation.get_equipment().set_integer("802.SetOp", DISCONNECT);
        simulation.get_equipment().faults.insert(802, fault);
        assert!(simulation.arm_equipment().unwrap_err().contains("cannot write 802.SetOp"));
        simulation.run_for(5.0);
        assert_eq!(simulation.count_writes("802.SetOp"), 1, "{fault:?}");
    }
}

#[test]
fn a_site_returns_from_a_grid_outage_with_only_writes_of_its_setpoints() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    for (frequency, voltage, state) in [(0, 0, 0), (60_000, 400, 1)] {
        let mut equipment = simulation.get_equipment();
        ["701.LNV", "701.VL1", "701.VL2", "701.VL3"].iter().for_each(|name| equipment.set_integer(name, voltage));
        equipment.set_integer("701.Hz", frequency);
        equipment.set_integer("701.ConnSt", state);
        drop(equipment);
        simulation.run_for(5.0);
        assert_eq!(simulation.get_equipment().get_integer("704.WSet"), 0);
    }
    wait_for_return(&mut simulation);
    assert_eq!(simulation.count_writes("802.SetOp"), 0);
}

#[test]
fn a_power_limit_is_always_enabled_again() {
    let mut simulation = Simulation::start_with_power_limit();
    let limit = simulation.get_equipment().get_integer("704.WMaxLimPct");
    simulation.get_equipment().set_integer("704.WMaxLimPctEna", 0);
    simulation.wait_for_integer(0.1, "704.WMaxLimPctEna", 1);
    simulation.run_for(3.0);
    assert_eq!(simulation.get_equipment().get_integer("704.WMaxLimPct"), limit);
    simulation.get_equipment().restarting_point = Some("704.WMaxLimPct");
    simulation.wait_for_integer(1.1, "704.WMaxLimPctEna", 0);
    simulation.wait_for_integer(0.1, "704.WMaxLimPctEna", 1);
    assert_eq!(simulation.get_equipment().get_integer("704.WMaxLimPctRvrtTms"), 3);
}

#[test]
fn no_power_flows_while_a_longer_revert_time_runs() {
    let mut simulation = Simulation::start_at_power(&create_table("revert_timeout_s = 30"));
    simulation.terminate_nodes();
    simulation.get_equipment().revert_timer = RevertTimer::StartedByEnableFlag;
    simulation.groups = create_groups(&create_table("")).1.into_iter().map(Arc::new).collect();
    simulation.restart_nodes();
    simulation.arm_equipment().unwrap();
    simulation.take_powers_kw();
    simulation.run_for(20.0);
    simulation.assert_alarm("above revert_timeout_s = 3");
    assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0));
}

#[test]
fn arm_is_refused_during_a_grid_trip() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    for name in ["701.LNV", "701.VL1", "701.VL2", "701.VL3"] {
        simulation.get_equipment().set_integer(name, 498);
    }
    simulation.run_for(2.0);
    assert!(simulation.arm_equipment().unwrap_err().contains("tripped"));
}

#[test]
fn a_setpoint_that_was_disabled_in_local_control_needs_arm_although_its_timer_has_enabled_it() {
    for has_restart in [false, true] {
        let mut simulation = Simulation::start_at_power(&create_table("revert_timeout_s = 10"));
        simulation.get_equipment().revert_timer = RevertTimer::Enabling;
        simulation.get_equipment().set_integer("802.LocRemCtl", 1);
        simulation.run_for(2.0);
        simulation.get_equipment().set_integer("704.WSetEna", 0);
        simulation.wait_for_integer(10.0, "704.WSetEna", 1);
        if has_restart {
            simulation.restart_nodes();
        }
        simulation.get_equipment().set_integer("802.LocRemCtl", 0);
        simulation.take_powers_kw();
        simulation.run_for(10.0);
        assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0));
        simulation.assert_alarm("704.WSetEna was 0: run `quorumloop arm");
        simulation.arm_equipment().unwrap();
        wait_for_return(&mut simulation);
    }
}

#[test]
fn an_arm_that_fails_does_not_end_the_latch_for_reversed_power() {
    let mut simulation = Simulation::start_at_power(&create_table("").replace("= \"701.W\"", "= { constant = 0 }"));
    simulation.get_equipment().gain = -1.0;
    simulation.run_for(4.0);
    simulation.get_equipment().faults.insert(704, Fault::Silence);
    simulation.run_for(1.0);
    assert!(simulation.arm_equipment().is_err());
    simulation.get_equipment().faults.clear();
    simulation.take_powers_kw();
    simulation.run_for(12.0);
    assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0));
    simulation.assert_alarm("the power moves against its setpoint");
}

#[test]
fn charging_in_local_control_is_no_reversal() {
    let mut simulation = Simulation::start_at_power(&create_table("").replace("= \"701.W\"", "= { constant = 0 }"));
    simulation.get_equipment().local_power_kw = Some(-300.0);
    simulation.get_equipment().set_integer("802.LocRemCtl", 1);
    simulation.run_for(10.0);
    simulation.get_equipment().set_integer("802.LocRemCtl", 0);
    simulation.wait_for_power(POWER_KW);
}

#[test]
fn during_a_trip_for_a_dead_bus_arm_closes_only_a_batterys_contactor() {
    let set_voltages = |equipment: &mut Equipment, voltage_v| {
        for name in ["701.LLV", "701.LNV", "701.VL1", "701.VL2", "701.VL3"] {
            equipment.set_integer(name, voltage_v);
        }
    };
    for (name, open, voltage_v, mode, expected) in [
        ("802.SetOp", DISCONNECT, 0, RUN, true),
        ("802.SetOp", DISCONNECT, 0, TRIP, false),
        ("802.SetOp", DISCONNECT, 120, RUN, false),
        ("802.SetOp", CONNECT, 0, RUN, false),
        ("715.OpCtl", 0, 0, RUN, false),
    ] {
        let table = match name {
            "715.OpCtl" => create_table("").replace("\"802.SetOp\"", "\"715.OpCtl\"").replace("3 = 2 }", "3 = 0 }"),
            _ => create_table(""),
        };
        let mut simulation = Simulation::start_at_power(&table);
        simulation.get_equipment().set_integer(name, open);
        set_voltages(&mut simulation.get_equipment(), voltage_v);
        simulation.dispatch_power(POWER_KW, mode);
        simulation.run_for(5.0);
        simulation.take_powers_kw();
        assert_eq!(simulation.arm_equipment().is_ok(), expected, "{name} = {open} at {voltage_v} V in mode {mode}");
        set_voltages(&mut simulation.get_equipment(), 400);
        simulation.run_for(10.0);
        assert!(simulation.take_powers_kw().iter().all(|&power_kw| power_kw == 0.0));
        if expected {
            wait_for_return(&mut simulation);
        }
    }
}
