//! No period is applied twice or late, and no device has a say in another's time. Each case runs on several seeds.

use crate::fixture::*;
use quorumloop_engine::Record;
use quorumloop_scenario::{ACTUATOR_NODE, Scenario, get_node_name};
use quorumloop_testbed::simulator::Simulator;
use quorumloop_wire::{NodeId, Period, decode_floats};

const SEEDS: [u64; 3] = [1, 2, 3];
/// The actuator node of device 1.
const SECOND_ACTUATOR: NodeId = 7;

/// The last run has datagrams that arrive one by one.
fn simulate_seeds(text: &str) -> impl Iterator<Item = Run> {
    SEEDS.into_iter().map(move |seed| {
        let text = format!("seed = {seed}\nreceive_offload = {}\n{text}", seed != SEEDS[2]);
        Run::simulate_with_registry(&create_registry(), text, false, |_| ())
    })
}

/// Returns the true period and the first setpoint of each application in the run, whose number must be that period's.
#[track_caller]
fn list_applications(run: &Run, actuator: NodeId) -> Vec<(Period, f32)> {
    let applications = run.get_records(actuator).filter_map(|(true_period, record)| {
        let Record::Applied { period, setpoints, .. } = record else { return None };
        assert_eq!(period - run.first_period, true_period, "{run}");
        Some((true_period, decode_floats(setpoints).next()?))
    });
    applications.filter(|&(period, _)| period < run.report.period_count).collect()
}

fn format_common_step(offset_us: i64) -> Vec<String> {
    let keys = format!("kind = 'clock_offset', offset_us = {offset_us}, at_ms = 10, duration_ms = 1e6");
    (0..6).map(|node| format!("{keys}, node = '{}'", get_node_name(node))).collect()
}

#[test]
fn a_restarted_actuator_with_its_clock_behind_signals_late_votes_as_misses() {
    for run in simulate_seeds(include_str!("timeline_cases/late-after-actuator-restart.toml")) {
        assert!(list_applications(&run, ACTUATOR_NODE).iter().map(|call| call.0).eq(0..250), "{run}");
        assert_eq!(run.report.missed_count, 750, "{run}");
    }
}

#[test]
fn a_slow_device_delays_no_rejoin() {
    for run in simulate_seeds(include_str!("timeline_cases/slow-device.toml")) {
        assert_eq!(list_applications(&run, SECOND_ACTUATOR).len(), 2000, "{run}");
        run.expect_rejoin(0, 250..250);
    }
}

#[test]
fn a_wrong_clock_of_one_device_ends_no_command_of_another() {
    let text = include_str!("timeline_cases/two-devices-clock.toml");
    let [without_faults, without_command] = ["[[fault]]", "[[command]]"].map(|table| text.split(table).next().unwrap());
    let idle_run = simulate_seeds(without_command).next().unwrap();
    for (run, expected_run) in simulate_seeds(text).zip(simulate_seeds(without_faults)) {
        let [actual, expected, idle] =
            [&run, &expected_run, &idle_run].map(|run| list_applications(run, SECOND_ACTUATOR));
        assert!(actual.len() == 1000 && actual == expected, "{run}");
        assert!((actual[999].1 - idle[999].1).abs() > 10.0, "{:?}, {:?}", actual[999], idle[999]);
    }
}

#[test]
fn a_flooding_device_moves_no_timeline() {
    let resumed_period = 260 + quorumloop_engine::REFUSAL_STARTUP_PERIODS;
    for run in simulate_seeds(include_str!("timeline_cases/device-moves-timeline.toml")) {
        let periods = Vec::from_iter(list_applications(&run, SECOND_ACTUATOR).into_iter().map(|call| call.0));
        assert!(
            periods
                .iter()
                .copied()
                .filter(|period| !(100..resumed_period).contains(period))
                .eq((0..100).chain(resumed_period..3000)),
            "{run}"
        );
        assert_eq!(run.report.applied_count as usize, periods.len() + list_applications(&run, ACTUATOR_NODE).len());
    }
}

#[test]
fn votes_that_are_as_late_as_a_leap_second_was_long_are_not_applied() {
    let mut faults = format_common_step(-100_000);
    faults.push("kind = 'link', to = ['actuators'], delay_us = 100_000, at_ms = 200, duration_ms = 400".into());
    faults.push("kind = 'restart', node = 'actuators', at_ms = 320".into());
    for run in simulate_seeds(&format_scenario("duration_ms = 800", &faults)) {
        let periods = Vec::from_iter(list_applications(&run, ACTUATOR_NODE).into_iter().map(|call| call.0));
        assert!(
            periods.into_iter().filter(|period| !(300..303).contains(period)).eq((0..100).chain(303..400)),
            "{run}"
        );
    }
}

#[test]
fn an_outage_of_all_nodes_counts_for_the_periods_of_a_shifted_timeline() {
    for offset_us in [-3_600_000_000, 3_600_000_000, -41_300] {
        let mut faults = format_common_step(offset_us);
        let crash = "kind = 'crash', at_ms = 400, duration_ms = 600";
        faults.extend((0..6).map(|node| format!("{crash}, node = '{}'", get_node_name(node))));
        for run in simulate_seeds(&format_scenario("duration_ms = 1300", &faults)) {
            assert_eq!(list_applications(&run, ACTUATOR_NODE).last().unwrap().0, 649, "{run}");
        }
    }
}

#[test]
fn three_replicas_without_disks_and_with_clocks_behind_pass_the_periods_of_the_fourth() {
    let mut faults = format_common_step(-3_600_000_000);
    faults
        .extend((0..3).map(|index| format!("kind = 'restart', node = 'replica{index}', disk = 'empty', at_ms = 100")));
    for run in simulate_seeds(&format_scenario("duration_ms = 700", &faults)) {
        assert!(run.report.missed_periods.iter().all(|missed| missed.period < 50 + RECOVERY_PERIODS_MAX), "{run}");
    }
}

/// Slow requests cannot show the new process that its clock is ahead, so it starts with a wrong offset.
#[test]
fn a_replica_that_started_ahead_behind_slow_links_rejoins_within_50_periods_of_their_repair() {
    for (delay_us, duration_ms) in [(700, 200), (3000, 214), (16_000, 200), (16_000, 222), (60_000, 214)] {
        let faults = [
            "kind = 'clock_offset', node = 'replica1', offset_us = 5_000_000, at_ms = 10, duration_ms = 1e6".into(),
            format!(
                "kind = 'link', from = ['replica1'], delay_us = {delay_us}, at_ms = 20, duration_ms = {duration_ms}"
            ),
            "kind = 'restart', node = 'replica1', disk = 'empty', at_ms = 30".into(),
            format!("kind = 'crash', node = 'replica2', at_ms = {}", 20 + duration_ms + 100),
        ];
        simulate_seeds(&format_scenario("duration_ms = 420", &faults)).for_each(|run| _ = run.expect_no_miss());
    }
}

#[test]
fn two_replicas_without_disks_and_with_clocks_behind_resume_with_the_third() {
    for offset_us in [-3_600_000_000, -1_000_000] {
        let mut faults = format_common_step(offset_us);
        faults.push("kind = 'crash', node = 'replica3', at_ms = 80".into());
        faults.extend(
            (0..2).map(|index| format!("kind = 'restart', node = 'replica{index}', disk = 'empty', at_ms = 100")),
        );
        for run in simulate_seeds(&format_scenario("duration_ms = 700", &faults)) {
            assert!(run.report.missed_periods.iter().all(|missed| missed.period < 50 + RECOVERY_PERIODS_MAX), "{run}");
        }
    }
}

/// The devices' own clocks do not step, so the checker compares their feedback.
#[test]
fn a_timeline_that_moves_back_in_an_outage_is_no_violation() {
    let step = "kind = 'clock_offset', offset_us = -41_300, at_ms = 10, duration_ms = 1e6";
    let mut faults = Vec::from_iter((0..4).map(|index| format!("{step}, node = 'replica{index}'")));
    faults.push("kind = 'crash', node = 'replica3', at_ms = 280".into());
    for (index, disk) in ["empty", "empty", "intact"].into_iter().enumerate() {
        faults.push(format!("kind = 'restart', node = 'replica{index}', disk = '{disk}', at_ms = 300"));
    }
    let (text, registry) = (format_scenario("duration_ms = 900", &faults), create_registry());
    let simulator = Simulator::new(&Scenario::parse(&text, "test", &registry).unwrap(), &registry).unwrap();
    let report = simulator.run_and_check(None, |_| ()).unwrap();
    assert!(report.violation_count == 0 && report.missed_count < RECOVERY_PERIODS_MAX as u64, "{report}");
    // Only frames of the 21 periods whose numbers are reused.
    assert!(report.unverified_count <= 21, "{report}");
}
