//! Steps of several clocks. The checker shows that the device gets a call in every period of elapsed time.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::{REFUSAL_STARTUP_PERIODS, Record};
use quorumloop_scenario::{ACTUATOR_NODE, get_node_name};
use quorumloop_wire::{Period, decode_floats};

const ALL_NODES: u8 = 0b11_1111;
/// A fault without a duration would end at its node's restart.
const PERSISTENT: &str = "at_ms = 10, duration_ms = 1e6";
const SPLIT: &str = "kind = 'partition', sides = [['replica0', 'replica1'], ['replica2', 'replica3']]";

/// Bit `i` of `nodes` selects the node with id `i`: the sensors, the actuators, then the replicas.
fn format_steps(nodes: u8, offset_us: i64, times: &str) -> Vec<String> {
    let names = (0..6).filter(|node| nodes >> node & 1 == 1).map(get_node_name);
    names.map(|node| format!("kind = 'clock_offset', node = '{node}', offset_us = {offset_us}, {times}")).collect()
}

fn add_faults(steps: Vec<String>, faults: &[&str]) -> Vec<String> {
    steps.into_iter().chain(faults.iter().map(|fault| fault.to_string())).collect()
}

/// Returns each device call's true period, its period number, and its first setpoint. The numbers must increase.
#[track_caller]
fn get_device_calls(run: &Run) -> Vec<(Period, Period, f32)> {
    let calls = Vec::from_iter(run.get_records(ACTUATOR_NODE).filter_map(|(true_period, record)| {
        let (period, setpoints) = match record {
            Record::Applied { period, setpoints, .. } => (period, setpoints),
            Record::Missed { first_period, period_count, setpoints, .. } => {
                (first_period + period_count - 1, setpoints)
            }
            _ => return None,
        };
        Some((true_period, period, decode_floats(setpoints).next()?))
    }));
    assert!(calls.is_sorted_by(|earlier, later| earlier.1 < later.1), "{run}");
    calls
}

#[test]
fn a_leap_second_costs_no_period() {
    let run =
        Run::simulate("duration_ms = 2200", &format_steps(ALL_NODES, -1_000_000, "at_ms = 1000")).expect_no_miss();
    assert_eq!((run.report.stale_input_count, run.report.epoch_change_count), (0, 0), "{run}");
    assert!(get_device_calls(&run).iter().all(|&(true_period, period, _)| period == run.first_period + true_period));
}

#[test]
fn a_leap_second_that_reaches_the_hosts_one_by_one_costs_no_period() {
    let steps =
        (0..6).flat_map(|node| format_steps(1 << node, -1_000_000, &format!("at_ms = {}", 20.3 + 31.1 * node as f64)));
    let run = Run::simulate("duration_ms = 300", &Vec::from_iter(steps)).expect_no_miss();
    assert_eq!(run.report.stale_input_count, 0, "{run}");
}

#[test]
fn a_leap_second_costs_no_period_if_the_period_does_not_divide_it() {
    for period_us in [2100, 2300, 3000, 7000] {
        let keys = format!("duration_ms = 700; period_us = {period_us}");
        get_device_calls(&Run::simulate(&keys, &format_steps(ALL_NODES, -1_000_000, "at_ms = 100.4")).expect_no_miss());
    }
}

#[test]
fn control_continues_after_all_clocks_step_back_by_37_s() {
    let keys = "duration_ms = 2000; ride_through = { hold_until_miss = 150, ramp_until_miss = 250 }";
    Run::simulate(keys, &format_steps(ALL_NODES, -37_000_000, "at_ms = 1000")).expect_no_miss();
}

#[test]
fn ride_through_and_the_latch_count_elapsed_time_across_a_step() {
    let keys = "duration_ms = 1400; ride_through = { hold_until_miss = 150, ramp_until_miss = 250 }";
    let split = format!("{SPLIT}, at_ms = 200, duration_ms = 1100");
    for offset_us in [-37_000_000, 37_000_000] {
        let run = Run::simulate(keys, &add_faults(format_steps(ALL_NODES, offset_us, "at_ms = 220"), &[&split]));
        // The miss of period 100 is signalled in period 101.
        let calls = get_device_calls(&run);
        let get_power = |period| calls.iter().find(|call| call.0 == period).unwrap().2;
        assert!(get_power(101) != 0.0 && get_power(250) == get_power(101), "{run}");
        assert!(get_power(349) != 0.0 && get_power(350) == 0.0, "{run}");
        assert_eq!(run.report.miss_causes[&MissCause::Latched], 100, "{run}");
    }
}

#[test]
fn clocks_that_were_ahead_together_change_no_period() {
    let steps = format_steps(ALL_NODES, 2_000_000, "at_ms = 1000, duration_ms = 500");
    let run = Run::simulate("duration_ms = 1700", &steps).expect_no_miss();
    assert!(get_device_calls(&run).iter().all(|call| call.1 == run.first_period + call.0));
}

#[test]
fn a_forward_step_of_the_actuator_in_an_outage_leaves_no_period_unsignalled() {
    let faults = add_faults(format_steps(0b10, 37_000_000, "at_ms = 1000"), &[&format!("{SPLIT}, at_ms = 500")]);
    let run = Run::simulate("duration_ms = 1200", &faults);
    let periods = get_device_calls(&run).into_iter().map(|call| call.1 - run.first_period);
    assert!(periods.take(600).eq(0..600), "{run}");
}

#[test]
fn a_step_of_any_set_of_clocks_costs_no_period() {
    for nodes in 1..=ALL_NODES {
        // Each set steps one way by whole periods, and the other way by a fraction.
        for offset_us in [3_600_000_000, -41_300].map(|offset_us| if nodes % 3 == 0 { offset_us } else { -offset_us }) {
            let run =
                Run::simulate("duration_ms = 160", &format_steps(nodes, offset_us, "at_ms = 10.3, duration_ms = 40"));
            get_device_calls(&run.expect_no_miss());
        }
    }
}

#[test]
fn any_one_node_restarts_on_a_shifted_timeline() {
    for node in (0..6).map(get_node_name) {
        let restart = format!("kind = 'restart', node = '{node}', at_ms = 600");
        let run = Run::simulate(
            "duration_ms = 740",
            &add_faults(format_steps(ALL_NODES, -3_600_000_000, PERSISTENT), &[&restart]),
        );
        assert!(
            run.report.missed_count <= if node == "actuators" { 10 + REFUSAL_STARTUP_PERIODS as u64 } else { 0 },
            "{run}"
        );
        assert!(run.report.stale_input_count <= 12 && run.report.rejoin_periods_max <= 20, "{run}");
        get_device_calls(&run);
    }
}

#[test]
fn all_nodes_restart_on_a_shifted_timeline_and_repeat_no_period() {
    // The actuator node returns with the others or long after them.
    for actuator_downtime_ms in [20, 3000] {
        let mut faults = format_steps(ALL_NODES, 3_600_000_000, "at_ms = 10, duration_ms = 100");
        faults.extend((0..6).map(|node| {
            let downtime_ms = if node == ACTUATOR_NODE { actuator_downtime_ms } else { 20 };
            format!("kind = 'crash', node = '{}', at_ms = 800, duration_ms = {downtime_ms}", get_node_name(node))
        }));
        let resumed_period = (800 + actuator_downtime_ms) / 2 + RECOVERY_PERIODS_MAX;
        let run = Run::simulate(&format!("duration_ms = {}", 2 * resumed_period + 40), &faults);
        assert!(run.report.missed_periods.iter().all(|missed| missed.period < resumed_period), "{run}");
        let applied = run.get_records(ACTUATOR_NODE).filter_map(|(_, record)| match record {
            Record::Applied { period, .. } => Some(period),
            _ => None,
        });
        assert!(applied.is_sorted_by(|earlier, later| earlier < later), "{run}");
    }
}

#[test]
fn a_replica_that_restarts_on_a_shifted_timeline_does_not_vote_until_2_peers_have_answered() {
    // It hears every peer, but only one gets its requests.
    let faults = [
        "kind = 'link', from = ['replica0'], to = ['replica1', 'replica2'], loss = 1, at_ms = 590, duration_ms = 210",
        "kind = 'restart', node = 'replica0', at_ms = 600, disk = 'empty'",
    ];
    let run = Run::simulate("duration_ms = 940", &add_faults(format_steps(ALL_NODES, -4000, PERSISTENT), &faults));
    let run = run.expect_no_miss();
    let next_output = run.get_output_periods(0, 0).find(|&period| period > 300);
    assert!(
        next_output.is_some_and(|period| (400..400 + REJOIN_PERIODS_MAX).contains(&period)),
        "{next_output:?}\n{run}"
    );
}
