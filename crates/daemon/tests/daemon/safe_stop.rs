//! `--safe-to-stop` with pairs of device nodes, and with a file that lacks a node's shard.

use crate::status::{ACTUATOR, Fleet, REPLICAS, get_healthy_fleet, simulate_scenario};
use quorumloop_alarm::{Alarm, AlarmKind};
use quorumloop_client::report::{NodeReport, ShardReport};
use quorumloop_client::status::{FleetStatus, State};

/// By node id.
const NODE_NAMES: [&str; 8] =
    ["sensor0", "actuator0", "replica0", "replica1", "replica2", "replica3", "sensor1", "actuator1"];
const SECOND_ACTUATOR: usize = 7;

fn simulate_pairs(duration_ms: u32, faults: &[String]) -> Fleet {
    let keys = "sensor_node_count = 2\nactuator_node_count = 2\nperiod_us = 20_000\ndelay_bound_us = 2_500";
    simulate_scenario(&format!("{keys}\nduration_ms = {duration_ms}\nfault = [{}]", faults.join(", ")))
}

fn format_cut(from: &str, to: &str, keys: &str) -> String {
    format!("{{ kind = 'link', from = ['{from}'], to = ['{to}'], loss = 1, {keys} }}")
}

fn find_hazard(fleet: &Fleet, node: usize) -> Option<String> {
    fleet.judge_fleet().nodes.swap_remove(node).stop_hazard
}

#[test]
fn control_continues_after_each_approved_stop_beside_random_faults() {
    let (mut approved_count, mut refused_count) = (0, 0);
    for seed in 0..8 {
        let mut generator = fastrand::Rng::with_seed(seed);
        let draw_fault = |_| {
            let (sensor, actuator, replica) = (generator.u8(0..2), generator.u8(0..2), generator.u8(0..4));
            let [sensor, actuator, replica] =
                [format!("sensor{sensor}"), format!("actuator{actuator}"), format!("replica{replica}")];
            let format_fault = |kind, node| format!("{{ kind = '{kind}', node = '{node}', at_ms = 300 }}");
            match generator.u8(0..8) {
                0 | 1 => format_cut(&actuator, &sensor, "at_ms = 300"),
                2 => format_cut(&sensor, &replica, "at_ms = 300"),
                3 => format_cut(&replica, &actuator, "at_ms = 300"),
                4 => format_fault("crash", &sensor),
                5 => format_fault("crash", &actuator),
                6 => format_fault("crash", &replica),
                _ => format_fault("withhold", &replica),
            }
        };
        let faults = Vec::from_iter((0..1 + seed % 2).map(draw_fault));
        let has_control = |fleet: &Fleet| {
            let site = fleet.judge_fleet().sites.remove(0);
            site.controlled_loop_count == Some(4) && site.alarms.is_empty()
        };
        let (fleet, undisturbed) = (simulate_pairs(2000, &faults), simulate_pairs(4000, &faults));
        for (node, name) in NODE_NAMES.into_iter().enumerate().filter(|_| has_control(&undisturbed)) {
            if find_hazard(&fleet, node).is_some() {
                refused_count += 1;
                continue;
            }
            let stop = format!("{{ kind = 'crash', node = '{name}', at_ms = 2000 }}");
            let stopped = simulate_pairs(4000, &[&faults[..], &[stop]].concat());
            assert!(has_control(&stopped), "{name} beside {faults:?}\n{}", stopped.judge_fleet());
            assert!(stopped.missed_count <= undisturbed.missed_count, "{name} beside {faults:?}");
            approved_count += 1;
        }
    }
    assert!(approved_count >= 16 && refused_count >= 8, "{approved_count} {refused_count}");
}

#[test]
fn a_partner_that_cannot_do_the_job_alone_prevents_the_stop_and_has_a_warning() {
    let healthy = simulate_pairs(2000, &[]);
    assert!((0..8).all(|node| find_hazard(&healthy, node).is_none()) && healthy.judge_fleet().is_healthy);
    let cut_feedback = |sensor| ["actuator0", "actuator1"].map(|from| format_cut(from, sensor, "at_ms = 300"));
    let mut missing = healthy.clone();
    missing.reports[SECOND_ACTUATOR].covered_miss_ppm = 400_000;
    for (fleet, node, expected) in [
        (
            simulate_pairs(2000, &cut_feedback("sensor0")[1..]),
            ACTUATOR,
            "actuator1 does not get its feedback to sensor0",
        ),
        (simulate_pairs(2000, &cut_feedback("sensor1")), 0, "sensor1 has no valid reading of "),
        (missing, ACTUATOR, "actuator1 has missed 40.0 % of its deadlines"),
    ] {
        let hazard = find_hazard(&fleet, node).unwrap_or_default();
        assert!(
            hazard.starts_with(expected) && !fleet.judge_fleet().is_healthy,
            "{expected}: {hazard}\n{}",
            fleet.judge_fleet()
        );
    }
    let mut fleet = healthy;
    fleet.reports[SECOND_ACTUATOR].is_simulated = true;
    assert_eq!(find_hazard(&fleet, ACTUATOR).as_deref(), Some("actuator1 runs the simulated plant"));
}

#[test]
fn a_sensor_node_whose_frames_keep_pausing_is_no_substitute() {
    let cut_sensor = |index| {
        format_cut("sensor1", "replica0', 'replica1", &format!("at_ms = {}, duration_ms = 1500", 500 + index * 2500))
    };
    let hazard = find_hazard(&simulate_pairs(8000, &[0, 1, 2].map(cut_sensor)), 0);
    assert_eq!(hazard.as_deref(), Some("sensor1 is not reliably heard by the replicas"));
}

#[test]
fn a_lie_to_either_actuator_node_is_a_lie() {
    let lying = simulate_pairs(1000, &["{ kind = 'false_output', node = 'replica1', at_ms = 300 }".into()]);
    for actuator in [ACTUATOR, SECOND_ACTUATOR] {
        let mut fleet = simulate_pairs(1000, &[]);
        fleet.reports[actuator] = lying.reports[actuator].clone();
        assert_eq!(fleet.get_states(), [State::Voting, State::Disagreeing, State::Voting, State::Voting]);
        assert_eq!(fleet.get_stop_permissions(), [false, true, false, false]);
    }
}

#[test]
fn a_replica_with_any_disk_alarm_prevents_the_stop_of_the_others() {
    for kind in [AlarmKind::CheckpointsUnsaved, AlarmKind::HistoryUnsaved, AlarmKind::AuditFailed] {
        let mut fleet = get_healthy_fleet();
        fleet.reports[REPLICAS[1]].alarms = vec![Alarm { name: kind.get_definition().name.into(), ..Alarm::default() }];
        assert_eq!(fleet.get_stop_permissions(), [false, true, false, false], "{kind:?}");
    }
}

#[test]
fn a_node_that_may_run_a_shard_which_the_file_lacks_is_not_safe_to_stop() {
    let mut fleet = get_healthy_fleet();
    fleet.reports[REPLICAS[0]].shards.insert(9, ShardReport::default());
    assert!(find_hazard(&fleet, REPLICAS[0]).unwrap().starts_with("it runs shard 9"));
    let fleet = get_healthy_fleet();
    let advance_report = |report: &NodeReport| Ok(NodeReport { generation: Some(3), ..report.clone() });
    let mut responses = Vec::from_iter(fleet.reports.iter().map(advance_report));
    responses[REPLICAS[0]] = Err(anyhow::anyhow!("timed out"));
    let hazard = FleetStatus::new(&fleet.configuration, &responses).nodes.swap_remove(REPLICAS[0]).stop_hazard;
    assert!(hazard.unwrap().contains("may have a shard in generation 3"));
}

#[test]
fn no_loop_is_controlled_without_the_reports_of_two_replicas_and_no_other_node_confirms_a_stall() {
    let mut fleet = get_healthy_fleet();
    [0, REPLICAS[0]].into_iter().for_each(|node| fleet.reports[node].stalled_loops = vec![1]);
    let mut responses = Vec::from_iter(fleet.reports.iter().cloned().map(Ok));
    REPLICAS[1..].iter().for_each(|&node| responses[node] = Err(anyhow::anyhow!("timed out")));
    let status = FleetStatus::new(&fleet.configuration, &responses);
    assert!(status.loops.iter().all(|it| it.state == "unknown") && status.stalled_loops.is_empty(), "{status}");
}

#[test]
fn a_shard_whose_incoming_member_has_not_joined_is_not_healthy() {
    let mut fleet = get_healthy_fleet();
    let replacement = quorumloop_engine::Replacement { index: 0, outgoing: REPLICAS[0] as _, is_admitted: false };
    let shards = &mut std::sync::Arc::make_mut(&mut fleet.configuration.cluster).shards;
    shards.iter_mut().for_each(|shard| shard.replacement = Some(replacement));
    let status = fleet.judge_fleet();
    assert!(!status.is_healthy && status.to_string().contains("it has not joined shard 0"), "{status}");
}
