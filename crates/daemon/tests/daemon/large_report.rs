//! The report of a replica node with many loops, through the management channel.

use crate::fixture::{create_blueprint, initialize_directory};
use quorumloop_client::dispatch::{CommandInForce, CommandReport, LoopCommands};
use quorumloop_client::programs::ProgramReport;
use quorumloop_client::report::{ColumnReport, LoopSample, NodeReport, ReportRequest, fetch_reports};
use quorumloop_client::status::FleetStatus;
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::management::{Handlers, send_request};
use quorumloop_configuration::{Address, Configuration, NodeConfiguration};
use quorumloop_wire::Keyring;
use std::net::TcpListener;
use std::time::Duration;

/// Serves `report` as a replica of `configuration`, and returns that node with its address.
fn serve_report(configuration: &Configuration, report: NodeReport) -> NodeConfiguration {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = Address::try_from(listener.local_addr().unwrap().to_string()).unwrap();
    let node = NodeConfiguration { address, ..configuration.get_node(2).clone() };
    let key_path = get_key_path(&configuration.get_directory(), &node.name);
    let secret_key = read_key_file(&key_path, &node.name, &node.public_key).unwrap();
    let mut handlers = Handlers::default();
    handlers.add_handler(move |ReportRequest| Ok(report.clone()));
    let keyring = Keyring::new(configuration.cluster.id, node.id, &secret_key, []).unwrap();
    handlers.start_serving(listener, keyring.into()).unwrap();
    node
}

#[test]
fn a_report_has_room_for_every_parameter_of_every_loop() {
    const LOOP_COUNT: usize = 400;
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, LOOP_COUNT));
    let changed_parameters = (0..128).map(|index| (format!("{index:p>100}"), 12.5)).collect();
    let program = ProgramReport {
        controller: "droop".into(),
        version: 1,
        file_hash: None,
        changed_parameters,
        is_file_pending: false,
    };
    let command_report =
        CommandReport { program: Some(program), commands: LoopCommands::default(), is_saved: true, period: None };
    let commands = (0..).take(LOOP_COUNT).map(|loop_id| (loop_id, command_report.clone())).collect();
    let node = serve_report(&configuration, NodeReport { commands, ..NodeReport::default() });
    let report = send_request(&configuration, &node, &ReportRequest, Duration::from_secs(60)).unwrap();
    assert_eq!(report.commands.len(), LOOP_COUNT);
}

#[test]
fn the_report_of_100_000_loops_with_timed_commands_and_samples_is_fetched_and_summarized() {
    const LOOP_COUNT: usize = 100_000;
    let (_directory, configuration) = initialize_directory(&create_blueprint(4, 1, LOOP_COUNT));
    let period = 900_000_000_000;
    let values = vec![1000.0, 0.0, 1.0];
    let in_force = CommandInForce { sequence: 1, effect_period: period, values, expiry_period: Some(period + 1) };
    let commands = LoopCommands { change_period: period, in_force: Some(in_force), ..LoopCommands::default() };
    let command_report = CommandReport { program: None, commands, is_saved: true, period: Some(period) };
    let commands = (0..).take(LOOP_COUNT).map(|loop_id| (loop_id, command_report.clone())).collect();
    let columns = vec![ColumnReport { name: "power".into(), unit: "kW".into(), is_additive: true }];
    let sample = LoopSample { period, state: "running".into(), values: vec![Some(2.0)], reconnection_s: None };
    let samples = (0..).take(LOOP_COUNT).map(|loop_id| (loop_id, vec![sample.clone(); 3])).collect();
    let node = serve_report(&configuration, NodeReport { commands, columns, samples, ..NodeReport::default() });
    let report = fetch_reports(&configuration, &[&node]).remove(0).unwrap();
    assert_eq!(report.commands.len(), LOOP_COUNT);
    let reports = Vec::from_iter((0..6).map(|id| Ok(if id < 4 { report.clone() } else { NodeReport::default() })));
    let text = FleetStatus::new(&configuration, &reports).to_string();
    let row = text.lines().find(|line| line.starts_with("100000 loops: ")).unwrap();
    assert!(
        row.contains(" 200000 kW ") && row.contains("active_power_kw=1000 ") && text.lines().count() < 25,
        "{text}"
    );
}
