//! Feeds the records of simulated nodes to their observers, and judges the reports.

use crate::fixture::{create_blueprint, create_registry, initialize_directory};
use quorumloop_alarm::{Alarm, AlarmDefinition, AlarmKind, Scope};
use quorumloop_client::dispatch::{CommandInForce, CommandReport, LoopCommands};
use quorumloop_client::report::{ColumnReport, LoopSample, NodeReport, SharedSettings};
use quorumloop_client::status::{FleetStatus, State};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::DeploymentParameters;
use quorumloop_daemon::metrics::format_metrics;
use quorumloop_daemon::observer::Observer;
use quorumloop_engine::{Block, Clock, Node};
use quorumloop_files::entry::Entry;
use quorumloop_scenario::Scenario;
use quorumloop_testbed::simulator::Simulator;
use quorumloop_wire::{NodeId, SecretKey};
use std::sync::LazyLock;

pub const ACTUATOR: usize = 1;
/// The node ids of `replica0` to `replica3`.
pub const REPLICAS: [usize; 4] = [2, 3, 4, 5];

#[derive(Clone)]
pub struct Fleet {
    pub configuration: Configuration,
    pub reports: Vec<NodeReport>,
    /// At the equipment, as the checker counts them.
    pub missed_count: u64,
}

pub fn get_healthy_fleet() -> Fleet {
    static FLEET: LazyLock<Fleet> = LazyLock::new(|| simulate_fleet(""));
    FLEET.clone()
}

fn simulate_fleet(faults: &str) -> Fleet {
    simulate_scenario(&format!("duration_ms = 800\n{faults}"))
}

pub fn simulate_scenario(keys: &str) -> Fleet {
    simulate_controller("droop", keys)
}

fn simulate_controller(controller: &str, keys: &str) -> Fleet {
    let (registry, text) = (create_registry(), format!("controller = '{controller}'\nloop_count = 4\n{keys}"));
    let simulator = Simulator::new(&Scenario::parse(&text, "test", &registry).unwrap(), &registry).unwrap();
    let cluster = simulator.setup.cluster.clone();
    let create_observer = |node_id: NodeId| {
        // An observer uses only the public keys of the node's peers.
        let (mut own_cluster, secret_key) = ((*cluster).clone(), SecretKey([1; 32]));
        own_cluster.public_keys[usize::from(node_id)] = secret_key.derive_public_key();
        let mut observer = Observer::new(&Node::new(own_cluster.into(), node_id, &secret_key, 1, 0).unwrap());
        observer.totals.settings = SharedSettings::new(&cluster);
        observer
    };
    let (mut observers, mut clock) =
        (Vec::from_iter((0..cluster.public_keys.len() as NodeId).map(create_observer)), Clock::default());
    let observe_entry = |entry: &Entry| {
        if let Entry::Block { node, shard, bytes } = *entry {
            observers[usize::from(node)].observe_block(shard, bytes).unwrap();
            let block = Block::parse(bytes).unwrap();
            clock = Clock { now: block.clock.now - block.shift, ..block.clock };
        }
    };
    let result = simulator.run_and_check(None, observe_entry).unwrap();
    assert_eq!(result.violation_count, 0);
    let has_pairs = cluster.shards[0].devices[0].second_actuator.is_some();
    let site_count = if has_pairs { 1 } else { (observers.len() - REPLICAS.len()) / 2 };
    let mut parameters = create_blueprint(4, site_count, 4 / site_count);
    if has_pairs {
        parameters.sites = vec![["s0.invalid+s1.invalid".into(), "t0.invalid+t1.invalid".into()]];
    }
    let configuration = Configuration { cluster, ..initialize_directory(&parameters).1 };
    let reports = observers.iter().map(|observer| observer.create_report(clock)).collect();
    Fleet { configuration, reports, missed_count: result.missed_count }
}

fn format_fault(kind: &str) -> String {
    format!("[[fault]]\nat_ms = 100\nkind = '{kind}'\nnode = 'replica1'\n")
}

impl Fleet {
    pub fn judge_fleet(&self) -> FleetStatus {
        FleetStatus::new(&self.configuration, &Vec::from_iter(self.reports.iter().cloned().map(Ok)))
    }

    pub fn get_states(&self) -> [State; 4] {
        REPLICAS.map(|node| self.judge_fleet().nodes[node].state)
    }

    pub fn get_stop_permissions(&self) -> [bool; 4] {
        REPLICAS.map(|node| self.judge_fleet().nodes[node].stop_hazard.is_none())
    }

    fn format_node_metrics(&self, node: usize) -> String {
        format_metrics(&self.configuration, &self.configuration.nodes[node], &self.reports[node])
    }
}

#[test]
fn a_fault_free_fleet_is_healthy_although_only_two_votes_are_verified() {
    let fleet = get_healthy_fleet();
    assert!(fleet.judge_fleet().is_healthy, "{}", fleet.judge_fleet());
    assert_eq!((fleet.get_states(), fleet.get_stop_permissions()), ([State::Voting; 4], [true; 4]));
    assert!(fleet.judge_fleet().nodes[ACTUATOR].stop_hazard.is_some());
}

#[test]
fn a_faulty_replica_cannot_hide_behind_a_healthy_report() {
    let healthy_report = get_healthy_fleet().reports.swap_remove(REPLICAS[1]);
    let muted_outputs = "[[fault]]\nat_ms = 100\nkind = 'link'\nfrom = ['replica1']\nto = ['actuators']\n";
    for (faults, expected) in [
        (format_fault("crash"), State::Unreachable),
        (format_fault("false_output"), State::Disagreeing),
        (format_fault("withhold"), State::Recovering),
        (format!("{muted_outputs}loss = 1"), State::Recovering),
        (format!("{muted_outputs}delay_us = 2500"), State::Recovering),
    ] {
        let mut fleet = simulate_fleet(&faults);
        fleet.reports[REPLICAS[1]] = healthy_report.clone();
        assert_eq!(fleet.get_states(), [State::Voting, expected, State::Voting, State::Voting], "{faults}");
        assert_eq!(fleet.get_stop_permissions(), [false, true, false, false], "{faults}");
    }
}

#[test]
fn an_actuator_that_starts_with_its_clock_ahead_controls_its_loops() {
    let step = "{ kind = 'clock_offset', node = 'actuator0', offset_us = 5e6, duration_ms = 1e6 }";
    let restart = "{ kind = 'restart', node = 'actuator0', at_ms = 20 }";
    let fleet = simulate_fleet(&format!("device_count = 4\nshard_count = 1\nfault = [{step}, {restart}]"));
    let status = fleet.judge_fleet();
    assert!(status.sites.iter().map(|site| site.controlled_loop_count).eq([Some(1); 4]), "{status}");
    assert_eq!((fleet.get_states(), fleet.get_stop_permissions()), ([State::Voting; 4], [true; 4]));
}

#[test]
fn one_replica_cannot_accuse_its_peers() {
    let mut fleet = get_healthy_fleet();
    let report = &mut fleet.reports[REPLICAS[1]];
    for link in report.shards.values_mut().flat_map(|shard| shard.links.values_mut()) {
        (link.is_heard, link.refusal) = (false, Some(quorumloop_client::report::Refusal::Key));
    }
    (report.stalled_loops, report.version) = (vec![1, 1, 2], "\n\x1b[2J".into());
    let status = fleet.judge_fleet();
    assert_eq!((fleet.get_states(), status.nodes[0].state), ([State::Voting; 4], State::Running));
    assert!(status.stalled_loops.is_empty() && !status.to_string().contains('\x1b'));
    assert_eq!(fleet.get_stop_permissions(), [false, true, false, false]);
}

#[test]
fn a_broken_link_makes_only_its_ends_safe_to_stop() {
    let fleet =
        simulate_fleet("[[fault]]\nat_ms = 100\nkind = 'link'\nfrom = ['replica0']\nto = ['replica3']\nloss = 1");
    assert_eq!(fleet.get_stop_permissions(), [true, false, false, true]);
}

#[test]
fn a_replica_that_has_just_restarted_does_not_count_for_a_stop() {
    let mut fleet = get_healthy_fleet();
    fleet.reports[REPLICAS[1]].shards.values_mut().for_each(|shard| shard.signing_loop_count = 0);
    assert_eq!(fleet.get_stop_permissions(), [false, true, false, false]);
}

#[test]
fn metrics_name_the_lost_replica_before_a_deadline_is_missed() {
    let fleet = simulate_fleet(&format_fault("crash"));
    let metrics = fleet.format_node_metrics(ACTUATOR);
    for (replica, count) in [0, 4, 0, 0].into_iter().enumerate() {
        let line = format!(
            "quorumloop_replica_absent_loops{{node=\"actuator0\",site=\"site0\",replica=\"replica{replica}\"}} {count}\n"
        );
        assert!(metrics.contains(&line), "{metrics}");
    }
    let cold_start_miss_count = get_healthy_fleet().judge_fleet().sites[0].missed_count;
    assert_eq!(fleet.judge_fleet().sites[0].missed_count, cold_start_miss_count);
}

#[test]
fn the_alert_rules_use_only_exported_metrics() {
    let fleet = get_healthy_fleet();
    let replica_metrics = format_metrics(&fleet.configuration, &fleet.configuration.nodes[2], &fleet.reports[2]);
    let metrics = fleet.format_node_metrics(ACTUATOR) + &replica_metrics;
    let rules =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus/alerts.yml")).unwrap();
    let names: Vec<_> =
        rules.split([' ', '(', ')', '[', '{', '\n']).filter(|word| word.starts_with("quorumloop_")).collect();
    assert!(
        names.len() >= 8
            && names.iter().all(|name| metrics.contains(&format!("# TYPE {} ", name.trim_end_matches("_bucket")))),
        "{names:?}"
    );
}

#[test]
fn each_alarm_has_an_alert_rule() {
    let rules = include_str!("../../../../packaging/prometheus/alerts.yml");
    let is_excluded = |metric: &str, name: &str| {
        let patterns = rules.split(&format!("{metric}{{alarm!~\"")).nth(1).unwrap().split('"').next().unwrap();
        patterns.split('|').any(|it| it == name || it.strip_suffix(".*").is_some_and(|prefix| name.starts_with(prefix)))
    };
    for &kind in AlarmKind::ALL {
        let AlarmDefinition { name, scope, .. } = kind.get_definition();
        let metric = if scope == Scope::Loops { "quorumloop_alarmed_loops" } else { "quorumloop_node_alarm" };
        let selector = match kind {
            _ if !is_excluded(metric, name) => continue,
            AlarmKind::CheckpointsUnsaved | AlarmKind::RecordingFailed => "quorumloop_disk_alarm > 0".into(),
            AlarmKind::NetworkFailed => "quorumloop_network_failed > 0".into(),
            AlarmKind::StaleInput => "quorumloop_stale_loops > 0".into(),
            AlarmKind::ControllerFault | AlarmKind::ControllerWarning => "quorumloop_condition_loops > 0".into(),
            _ => format!("{metric}{{alarm=\"{name}\""),
        };
        assert!(rules.contains(&selector), "no rule has {selector}");
    }
}

#[test]
fn two_lost_replicas_show_as_stalled_loops() {
    let mut fleet = simulate_fleet(&(format_fault("crash") + &format_fault("crash").replace("replica1", "replica2")));
    // A crashed node gives no node_reports.
    fleet.reports[REPLICAS[1]..=REPLICAS[2]].fill(NodeReport::default());
    let status = fleet.judge_fleet();
    assert_eq!((status.stalled_loops, status.sites[0].controlled_loop_count), (vec![0, 1, 2, 3], Some(0)));
    assert_eq!(fleet.get_states(), [State::Waiting, State::Unreachable, State::Unreachable, State::Waiting]);
}

#[test]
fn the_rolling_restart_misses_no_period() {
    let (registry, path) = (create_registry(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/upgrade.toml"));
    let simulator = Simulator::new(&Scenario::read_file(path.as_ref(), &registry).unwrap(), &registry).unwrap();
    let report = simulator.run_and_check(None, |_| ()).unwrap();
    assert_eq!((report.loop_period_count, report.missed_count, report.violation_count), (100_000, 0, 0));
    assert!((1..=50).contains(&report.rejoin_periods_max));
}

#[test]
fn a_fleet_is_healthy_after_a_leap_second_and_shows_the_shift() {
    let nodes = ["sensors", "actuators", "replica0", "replica1", "replica2", "replica3"];
    let format_step =
        |node| format!("[[fault]]\nat_ms = 100\nkind = 'clock_offset'\nnode = '{node}'\noffset_us = -1e6\n");
    let fleet = simulate_fleet(&nodes.map(format_step).concat());
    assert!(fleet.judge_fleet().is_healthy, "{}", fleet.judge_fleet());
    assert_eq!(fleet.judge_fleet().sites[0].timeline_shift_s, Some(1.0));
    let metrics = fleet.format_node_metrics(ACTUATOR);
    assert!(metrics.lines().any(|line| line.starts_with("quorumloop_timeline_shift_seconds") && line.ends_with(" 1")));
}

#[test]
fn only_the_unhealthy_replica_is_safe_to_stop() {
    let lost_frames = "[[fault]]\nat_ms = 100\nkind = 'link'\nfrom = ['sensors']\nto = ['replica1']\nloss = 1";
    for faults in [format_fault("replay"), format_fault("delay_votes"), lost_frames.into()] {
        assert_eq!(simulate_fleet(&faults).get_stop_permissions(), [false, true, false, false], "{faults}");
    }
    let mut fleet = get_healthy_fleet();
    for (kind, expected) in
        [(AlarmKind::ClockUnsynchronized, [false, true, false, false]), (AlarmKind::ReloadIncomplete, [true; 4])]
    {
        fleet.reports[REPLICAS[1]].alarms = vec![Alarm { name: kind.get_definition().name.into(), ..Alarm::default() }];
        assert_eq!((fleet.get_stop_permissions(), fleet.judge_fleet().is_healthy), (expected, false));
    }
}

#[test]
fn a_lossy_link_between_two_replicas_blocks_the_stop_of_the_others() {
    for (from, to) in [("replica1", "replica2"), ("replica2", "replica1")] {
        let faults = format!("[[fault]]\nat_ms = 0\nkind = 'link'\nfrom = ['{from}']\nto = ['{to}']\nloss = 0.4");
        assert_eq!(simulate_fleet(&faults).get_stop_permissions(), [false, true, true, false], "{faults}");
    }
}

#[test]
fn a_link_with_a_small_loss_blocks_a_stop() {
    let keys = "duration_ms = 30_000\nperiod_us = 20_000\ndelay_bound_us = 2_500";
    let fault = "[[fault]]\nat_ms = 0\nkind = 'link'\nfrom = ['replica1']\nto = ['replica2']\nloss = 0.005";
    // A recent absent vote blocks the stop too.
    for seed in 1..=4 {
        let permissions = simulate_scenario(&format!("{keys}\nseed = {seed}\n{fault}")).get_stop_permissions();
        assert!(!permissions[0] && !permissions[3], "a stop is approved beside a lossy link: seed={seed}");
    }
}

#[test]
fn a_stop_is_unsafe_while_the_file_has_other_keys_than_the_remaining_replicas() {
    let mut fleet = get_healthy_fleet();
    fleet.reports[REPLICAS[1]].settings.public_keys = "hash 0".into();
    assert_eq!(fleet.get_stop_permissions(), [false, true, false, false]);
}

#[test]
fn a_replica_that_lies_only_to_its_peers_blocks_the_stop_of_any_other() {
    let healthy_report = get_healthy_fleet().reports.swap_remove(REPLICAS[1]);
    for (faults, expected) in [
        (format_fault("equivocate"), State::Disagreeing),
        (format_fault("equivocate") + "withholds_commits = true", State::Recovering),
        (format_fault("equivocate") + "loops = [2]", State::Disagreeing),
        (format_fault("false_checkpoint"), State::Disagreeing),
    ] {
        let mut fleet = simulate_fleet(&faults);
        fleet.reports[REPLICAS[1]] = healthy_report.clone();
        assert_eq!(fleet.get_states(), [State::Voting, expected, State::Voting, State::Voting], "{faults}");
        assert_eq!(fleet.get_stop_permissions(), [false, true, false, false], "{faults}");
        assert!(fleet.format_node_metrics(REPLICAS[0]).contains("distrusted{node=\"replica0\",peer=\"replica1\"} 1\n"));
    }
}

#[test]
fn each_cause_of_stale_input_raises_an_alarm_for_the_site() {
    let link = "[[fault]]\nat_ms = 100\nkind = 'link'\nfrom = ";
    for (faults, expected_loops, expected_cause) in [
        (format!("{link}['actuators']\nto = ['sensors']\nloss = 1"), vec![0, 1, 2, 3], "gets no feedback"),
        (format!("{link}['sensors']\nloops = [1]\nloss = 1"), vec![1], "no valid reading of the source"),
        (format!("{link}['sensors']\ndelay_us = 1000"), vec![0, 1, 2, 3], "no valid reading of the source"),
    ] {
        let fleet = simulate_fleet(&faults);
        let status = fleet.judge_fleet();
        let [alarm] = &status.sites[0].alarms[..] else { panic!("{faults}\n{status}") };
        assert_eq!((&*alarm.name, &alarm.loops, status.is_healthy), ("stale_input", &expected_loops, false));
        assert!(status.to_string().contains(expected_cause), "{status}");
        let sample = format!("site=\"site0\",alarm=\"stale_input\",severity=\"critical\"}} {}\n", expected_loops.len());
        assert!(fleet.format_node_metrics(REPLICAS[0]).contains(&sample));
    }
}

#[test]
fn one_replica_cannot_raise_an_alarm_for_a_site_whose_name_stays_text() {
    let mut fleet = get_healthy_fleet();
    let alarm = Alarm { name: "stale_input".into(), cause: "a lie".into(), loops: vec![1, 1, 99] };
    fleet.reports[REPLICAS[1]].alarms = vec![alarm.clone(), alarm];
    let status = fleet.judge_fleet();
    assert!(status.sites[0].alarms.is_empty() && status.nodes[REPLICAS[1]].warnings[0].ends_with("a lie"));
    fleet.configuration.sites[0].name = "a\"b\\\n".into();
    assert!(fleet.format_node_metrics(ACTUATOR).contains(r#"{node="actuator0",site="a\"b\\\n"}"#));
}

#[test]
fn recurring_misses_degrade_a_fleet_whose_replicas_all_vote() {
    let format_outage = |at_ms: &u32| {
        format!("[[fault]]\nat_ms = {at_ms}\nduration_ms = 20\nkind = 'link'\nto = ['actuators']\nloss = 1\n")
    };
    for (outage_times_ms, is_healthy) in [(&[100][..], true), (&[100, 200, 300], false)] {
        let fleet = simulate_fleet(&String::from_iter(outage_times_ms.iter().map(format_outage)));
        let status = fleet.judge_fleet();
        assert_eq!((fleet.get_states(), status.is_healthy), ([State::Voting; 4], is_healthy), "{status}");
        assert_eq!(status.to_string().contains("1 of 1 sites keep missing deadlines"), !is_healthy);
    }
}

#[test]
fn a_replica_that_votes_but_does_not_report_may_be_the_one_that_hears_the_sensor_node() {
    let mut fleet = get_healthy_fleet();
    for &node in &REPLICAS[1..] {
        fleet.reports[node].shards.get_mut(&0).unwrap().links.get_mut(&0).unwrap().is_heard = false;
    }
    let mut responses = Vec::from_iter(fleet.reports.iter().cloned().map(Ok));
    responses[REPLICAS[0]] = Err(anyhow::anyhow!("connection refused"));
    let hazard = FleetStatus::new(&fleet.configuration, &responses).nodes.swap_remove(REPLICAS[0]).stop_hazard;
    assert_eq!(hazard.as_deref(), Some("replica1 does not confirm that it hears sensor0"));
}

#[test]
fn a_trip_degrades_the_fleet_before_any_replica_reports_it() {
    let running = simulate_controller("inverter", "duration_ms = 800").judge_fleet();
    assert!(running.is_healthy, "{running}");
    let status = simulate_controller("inverter", "duration_ms = 800\ntrip = [{ at_ms = 300 }]").judge_fleet();
    assert!(status.sites[0].alarms.is_empty() && !status.is_healthy, "{status}");
    assert!(status.to_string().contains("Tripped: loops 0 to 3."), "{status}");
}

#[test]
fn a_loop_that_only_the_file_has_does_not_count_against_the_replicas() {
    let mut fleet = get_healthy_fleet();
    fleet.configuration = initialize_directory(&create_blueprint(4, 1, 5)).1;
    let status = fleet.judge_fleet();
    assert_eq!((fleet.get_states(), status.is_healthy), ([State::Voting; 4], false), "{status}");
}

impl Fleet {
    /// Gives `replica` a sample of each loop for each of `periods`, with the period as its power.
    fn add_samples(&mut self, replica: usize, periods: std::ops::Range<i64>, state: &str) {
        let create_sample = |period| LoopSample {
            period,
            state: state.into(),
            values: vec![Some(period as f32)],
            reconnection_s: None,
        };
        let report = &mut self.reports[REPLICAS[replica]];
        report.columns = vec![ColumnReport { name: "power".into(), unit: "kW".into(), is_additive: true }];
        report.samples =
            self.configuration.get_loops().map(|id| (id, periods.clone().map(create_sample).collect())).collect();
    }

    fn get_first_loop(&self) -> (String, Option<f32>) {
        let status = self.judge_fleet().loops.swap_remove(0);
        (status.state, status.values.get("power").copied())
    }
}

#[test]
fn a_loop_shows_the_newest_sample_of_2_replicas_whatever_one_reports() {
    let mut fleet = get_healthy_fleet();
    fleet.add_samples(0, 10..13, "running");
    assert_eq!(fleet.get_first_loop(), ("controlled".into(), None));
    fleet.add_samples(1, 11..14, "running");
    fleet.add_samples(2, 1..4, "standby");
    for (periods, state) in [(1..4, "standby"), (13..100, "tripped"), (0..0, "")] {
        fleet.add_samples(3, periods, state);
        fleet.reports[REPLICAS[3]].columns[0].unit = "MW".into();
        assert_eq!(fleet.get_first_loop(), ("running".into(), Some(12.0)), "{state}");
        assert_eq!(fleet.judge_fleet().columns, fleet.reports[REPLICAS[0]].columns);
    }
    fleet.reports[ACTUATOR].uncontrolled_loops = vec![0];
    assert_eq!(fleet.get_first_loop().0, "uncontrolled");
    fleet.reports[ACTUATOR].tripped_loops = vec![0];
    assert_eq!(fleet.get_first_loop().0, "tripped");
}

#[test]
fn the_status_of_2000_loops_with_2000_commands_fits_a_screen_and_starts_with_the_tripped_ones() {
    let mut fleet = get_healthy_fleet();
    fleet.configuration =
        initialize_directory(&DeploymentParameters { controller: "inverter".into(), ..create_blueprint(4, 1, 2000) }).1;
    for (replica, node) in REPLICAS.into_iter().enumerate() {
        fleet.add_samples(replica, 5..6, "running");
        let create_report = |loop_id: u32| {
            let in_force = CommandInForce {
                sequence: 1,
                effect_period: 1,
                values: vec![loop_id as f32, 0.0, 1.0],
                expiry_period: None,
            };
            let commands = LoopCommands { in_force: Some(in_force), ..LoopCommands::default() };
            (loop_id, CommandReport { program: None, commands, is_saved: true, period: None })
        };
        fleet.reports[node].commands = (0..2000).map(create_report).collect();
    }
    fleet.reports[ACTUATOR].tripped_loops = vec![7, 1500];
    let status = fleet.judge_fleet();
    let lines =
        Vec::from_iter(status.to_string().lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")));
    let rows =
        ["site0/7, site0/1500 TRIPPED 10.00 kW various", "1998 loops: site0/0 ... site0/1999 running 9990 kW various"];
    assert!(lines.len() < 25 && lines.windows(2).any(|window| window == rows), "{status}");
    assert!(format!("{status:#}").contains("active_power_kw=1999 reactive_power_kvar=0 mode=run"));
}

#[test]
fn the_readings_have_at_most_10000_series_and_always_the_columns_of_status() {
    for (loop_count, channel_count) in [(1, 44), (200, 44), (1000, 10), (5000, 2)] {
        let parameters = DeploymentParameters { controller: "inverter".into(), ..create_blueprint(4, 1, loop_count) };
        let mut configuration = initialize_directory(&parameters).1;
        configuration.sites[0].name = "a\"b\\c".into();
        // The last loop has been removed.
        let readings = (0..=loop_count as u32).map(|loop_id| (loop_id, vec![1.5; 44])).collect();
        let metrics =
            format_metrics(&configuration, &configuration.nodes[2], &NodeReport { readings, ..NodeReport::default() });
        assert_eq!(metrics.matches("\nquorumloop_reading{").count(), loop_count * channel_count);
        assert!(metrics.contains(r#"site="a\"b\\c",loop="site0/0",channel="state_of_charge",unit="%"} 1.5"#));
    }
}
