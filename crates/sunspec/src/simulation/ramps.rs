//! The power has neither a needless dip nor a step.

use super::equipment::{BRIDGE_TIMEOUT, BUSY, COUNTS_PER_KW, Equipment, Fault, STANDARD_MODELS};
use super::{POWER_KW, RUN, Simulation, TOLERANCE_KW, create_table};
use std::time::Duration;

/// The dispatch ramp adds 10 kW per write, and the controller may lead its reference by 20 kW.
pub const RAMP_STEP_MAX_KW: f32 = 30.0;
/// The writes exceed a clamp by 3% of `limit`.
pub const CLAMP_STEP_MAX_KW: f32 = 75.0 + RAMP_STEP_MAX_KW;
const DISPATCH_RAMP_KW_PER_S: f32 = 250.0;

#[track_caller]
fn assert_steady_power(simulation: &Simulation) {
    let powers_kw = simulation.take_powers_kw();
    assert_eq!(powers_kw.into_iter().find(|power_kw| (power_kw - POWER_KW).abs() > TOLERANCE_KW), None);
    assert_eq!(simulation.get_alarm(), "");
}

fn start_with_write_delay(delay_ms: u64) -> Simulation {
    let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
    simulation.get_equipment().write_delay = Duration::from_millis(delay_ms);
    simulation.start_site();
    simulation
}

#[test]
fn short_errors_leave_the_power_unchanged() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    simulation.take_powers_kw();
    for fault in
        [Fault::WriteException(BUSY), Fault::WriteException(BRIDGE_TIMEOUT), Fault::Exception(BUSY), Fault::Zeros]
    {
        simulation.get_equipment().faults.insert(704, fault);
        simulation.run_for(0.4);
        simulation.get_equipment().faults.clear();
        simulation.run_for(1.0);
        simulation.get_equipment().close_connections();
        simulation.run_for(1.0);
        assert_steady_power(&simulation);
    }
}

#[test]
fn equipment_whose_writes_lag_ramps_and_keeps_its_power() {
    for delay_ms in [0, 30, 100, 400, 1000] {
        let mut simulation = start_with_write_delay(delay_ms);
        simulation.dispatch_power(POWER_KW, RUN);
        simulation.wait_for_power(POWER_KW);
        let powers_kw = simulation.take_powers_kw();
        assert!(powers_kw.windows(2).all(|pair| (pair[1] - pair[0]).abs() <= RAMP_STEP_MAX_KW), "{delay_ms} ms");
        simulation.run_for(10.0);
        assert_steady_power(&simulation);
        // Once the lag is known, it does not slow a ramp.
        simulation.dispatch_power(2000.0, RUN);
        simulation
            .wait_until(6.2 + delay_ms as f64 / 1e3, |equipment| equipment.get_power_kw() > 2000.0 - TOLERANCE_KW);
    }
}

/// Ramps up and down. Each delay is below `LAG_MAX`, and the equipment has no clamp.
fn assert_lag_is_no_failure(is_lag_commissioned: bool) {
    for (period_ms, keys, limit_kw) in [(20, "", 2500), (200, "interval_ms = 100", 600)] {
        for delay_ms in [1100, 1400, 1900] {
            let table = create_table(keys).replace("limit = 2500", &format!("limit = {limit_kw}"));
            let mut simulation = Simulation::with_period(&table, &STANDARD_MODELS, Duration::from_millis(period_ms));
            let write_delay = Duration::from_millis(delay_ms);
            simulation.get_equipment().write_delay = if is_lag_commissioned { write_delay } else { Duration::ZERO };
            simulation.start_site();
            simulation.run_for(2.0);
            simulation.get_equipment().write_delay = write_delay;
            for power_kw in [POWER_KW, 100.0] {
                simulation.dispatch_power(power_kw, RUN);
                for _ in 0..12_000 / period_ms {
                    simulation.run_period();
                    let state = simulation.describe_state();
                    let is_deferred = is_lag_commissioned && state.contains("command deferred");
                    let is_normal = !is_deferred && simulation.get_alarm().is_empty() && simulation.feedback.is_some();
                    assert!(is_normal, "period_ms={period_ms}, delay_ms={delay_ms}: {state}");
                }
                let error_kw = simulation.get_equipment().get_power_kw() - power_kw;
                assert!(error_kw.abs() <= TOLERANCE_KW, "period_ms={period_ms}, delay_ms={delay_ms}: {error_kw} kW");
            }
        }
    }
}

#[test]
fn equipment_whose_writes_lag_defers_no_command() {
    assert_lag_is_no_failure(true);
}

#[test]
fn a_lag_that_commissioning_has_not_measured_is_not_taken_for_a_clamp() {
    assert_lag_is_no_failure(false);
}

#[test]
fn the_power_ramps_after_each_interruption() {
    let interruptions: [fn(&mut Equipment); 6] = [
        |equipment| equipment.set_integer("715.LocRemCtl", 1),
        |equipment| equipment.set_integer("802.LocRemCtl", 1),
        |equipment| _ = equipment.faults.insert(701, Fault::Zeros),
        |equipment| _ = equipment.faults.insert(704, Fault::Silence),
        |equipment| _ = equipment.faults.insert(704, Fault::WriteException(BUSY)),
        |equipment| _ = equipment.faults.insert(802, Fault::Exception(BRIDGE_TIMEOUT)),
    ];
    for (index, interrupt) in interruptions.into_iter().enumerate() {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        interrupt(&mut simulation.get_equipment());
        simulation.wait_for_power(0.0);
        simulation.run_for(1.5);
        simulation.get_equipment().faults.clear();
        ["715.LocRemCtl", "802.LocRemCtl"].iter().for_each(|name| simulation.get_equipment().set_integer(name, 0));
        simulation.wait_for_power(POWER_KW);
        assert!(simulation.take_step_max_kw() <= RAMP_STEP_MAX_KW, "interruption {index}");
    }
}

#[test]
fn a_dead_grid_trips_only_after_a_second() {
    let mut simulation = Simulation::start_at_power(&create_table(""));
    for (frequency, state, duration_s) in [(0, 0, 0.9), (60_000, 1, 5.0), (0, 0, 0.0)] {
        simulation.get_equipment().set_integer("701.Hz", frequency);
        simulation.get_equipment().set_integer("701.ConnSt", state);
        simulation.run_for(duration_s);
    }
    assert!(!simulation.describe_state().contains("tripped"), "{}", simulation.describe_state());
    simulation.run_for(1.3);
    assert!(simulation.describe_state().contains("tripped"), "{}", simulation.describe_state());
}

#[test]
fn the_power_ramps_after_a_refusal() {
    for power_max_kw in [0, 150] {
        let mut simulation = start_with_write_delay(0);
        simulation.get_equipment().accepted_power_max_kw = power_max_kw;
        simulation.dispatch_power(POWER_KW, RUN);
        simulation.run_for(10.0);
        simulation.get_equipment().accepted_power_max_kw = 2500;
        simulation.wait_for_power(POWER_KW);
        assert!(simulation.take_step_max_kw() <= CLAMP_STEP_MAX_KW, "{power_max_kw} kW");
    }
}

/// Returns the largest step when a ramp meets a clamp of `clamp_kw` for `duration_s`.
fn measure_step_after_clamp_kw(delay_ms: u64, clamp_kw: i128, duration_s: f64) -> f32 {
    let mut simulation = start_with_write_delay(delay_ms);
    simulation.get_equipment().clamp_kw = clamp_kw;
    simulation.dispatch_power(2000.0, RUN);
    simulation.wait_until(30.0, |equipment| equipment.get_power_kw() == clamp_kw as f32);
    simulation.run_for(duration_s);
    simulation.get_equipment().clamp_kw = 2500;
    simulation.wait_for_power(2000.0);
    simulation.take_step_max_kw()
}

#[test]
fn a_clamp_ends_in_no_larger_step_than_the_lag_explains() {
    // A clamp of 15 kW comes before the read-back has changed 8 times.
    for (delay_ms, clamp_kw) in [(0, 15), (0, 200), (100, 15), (100, 200), (300, 800)] {
        for duration_s in [0.2, 0.6, 1.0, 1.4, 1.8, 2.2, 8.0] {
            let step_kw = measure_step_after_clamp_kw(delay_ms, clamp_kw, duration_s);
            let step_max_kw = CLAMP_STEP_MAX_KW + 2.0 * DISPATCH_RAMP_KW_PER_S * delay_ms as f32 / 1e3;
            assert!(step_kw <= step_max_kw, "{step_kw} kW after {duration_s} s at {clamp_kw} kW, lag {delay_ms} ms");
        }
    }
}

#[test]
#[should_panic(expected = "the clamp ended in a step")]
fn known_issue_a_clamp_that_is_shorter_than_the_lag_ends_without_a_step() {
    assert!(measure_step_after_clamp_kw(1000, 1000, 0.8) <= CLAMP_STEP_MAX_KW, "the clamp ended in a step");
}

#[test]
fn a_stall_during_a_short_clamp_causes_no_step() {
    for (stall_s, remainder_s) in [(0.2, 0.0), (0.2, 0.1), (0.2, 0.6), (0.5, 0.0), (0.5, 0.6)] {
        let mut simulation = start_with_write_delay(0);
        simulation.get_equipment().clamp_kw = 50;
        simulation.dispatch_power(POWER_KW, RUN);
        simulation.wait_for_power(50.0);
        simulation.run_for(0.8);
        simulation.pause_engine(stall_s);
        simulation.run_for(remainder_s);
        simulation.get_equipment().clamp_kw = 2500;
        simulation.wait_for_power(POWER_KW);
        // After a short dip the controller returns to its previous setpoint at once.
        let step_kw = simulation.take_step_max_kw();
        assert!(step_kw <= 50.0 + CLAMP_STEP_MAX_KW, "{step_kw} kW, {remainder_s} s after a stall of {stall_s} s");
    }
}

#[test]
fn the_power_returns_on_a_ramp_after_a_clamp_of_any_value_and_duration() {
    for (clamp_kw, duration_s) in [(0, 3.0), (0, 6.0), (30, 6.0), (200, 3.0), (200, 20.0)] {
        let mut simulation = Simulation::start_at_power(&create_table(""));
        simulation.get_equipment().clamp_kw = clamp_kw;
        simulation.get_equipment().set_integer("704.WSet", clamp_kw * COUNTS_PER_KW);
        simulation.run_for(duration_s);
        simulation.get_equipment().clamp_kw = 2500;
        simulation.wait_until(5.0, |equipment| equipment.get_power_kw() >= POWER_KW - TOLERANCE_KW);
        assert!(simulation.take_step_max_kw() <= CLAMP_STEP_MAX_KW, "{clamp_kw} kW for {duration_s} s");
    }
}

#[test]
fn the_power_follows_a_rising_clamp_without_a_dip() {
    for (delay_ms, rise_kw, interval_s) in [(0, 1, 0.1), (0, 50, 2.0), (0, 200, 4.0), (100, 1, 0.1), (100, 50, 2.0)] {
        let mut simulation = start_with_write_delay(delay_ms);
        simulation.get_equipment().clamp_kw = 1000;
        simulation.dispatch_power(2000.0, RUN);
        simulation.run_for(12.0);
        simulation.take_powers_kw();
        while simulation.get_equipment().clamp_kw < 1400 {
            simulation.get_equipment().clamp_kw += rise_kw;
            simulation.run_for(interval_s);
        }
        let powers_kw = simulation.take_powers_kw();
        let is_rising = |pair: &[f32]| (-TOLERANCE_KW..=CLAMP_STEP_MAX_KW).contains(&(pair[1] - pair[0]));
        assert_eq!(powers_kw.windows(2).find(|pair| !is_rising(pair)), None, "{delay_ms} ms, {rise_kw} kW");
        assert!(simulation.get_equipment().get_power_kw() >= 1380.0, "{}", simulation.describe_state());
    }
}

#[test]
fn a_power_limit_that_the_equipment_has_lost_is_written_until_it_shows() {
    let mut simulation = Simulation::start_with_power_limit();
    simulation.run_for(3.0);
    let limit = simulation.get_equipment().get_integer("704.WMaxLimPct");
    assert!(limit < 9000, "limit is {limit}");
    simulation.get_equipment().ignored_point = Some("704.WMaxLimPct");
    simulation.get_equipment().set_integer("704.WMaxLimPct", 10_000);
    simulation.run_for(4.0);
    simulation.get_equipment().ignored_point = None;
    simulation.wait_for_integer(1.1, "704.WMaxLimPct", limit);
}

#[test]
fn one_response_of_zeros_in_a_split_read_leaves_the_power_unchanged() {
    for (read_count_max, name) in
        [(40, "701.VL1"), (40, "701.St"), (40, "701.W_SF"), (20, "704.VarSetEna"), (20, "802.State")]
    {
        let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
        simulation.get_equipment().read_count_max = read_count_max;
        simulation.start_site();
        simulation.reach_power();
        simulation.take_powers_kw();
        simulation.get_equipment().zeroed_point = Some(name);
        simulation.run_for(3.0);
        assert_steady_power(&simulation);
    }
}

#[test]
fn equipment_that_stores_0_below_a_minimum_starts_if_commissioning_has_moved_it() {
    let mut simulation = Simulation::new(&create_table(""), &STANDARD_MODELS);
    simulation.get_equipment().power_min_kw = 120;
    simulation.start_site();
    simulation.reach_power();
}
