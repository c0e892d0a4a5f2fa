//! The report of a replica node with many loops, through the management channel.

use crate::fixture::{create_blueprint, initialize_directory};
use quorumloop_client::dispatch::{CommandInForce, CommandReport, LoopCommands};
use quorumloop_client::report::{ColumnReport, LoopSample, NodeReport, ReportRequest, fetch_reports};
use quorumloop_client::status::FleetStatus;
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::management::Handlers;
use quorumloop_configuration::{Address, NodeConfiguration};
use quorumloop_wire::Keyring;
use std::net::TcpListener;

#[test]
fn the_report_of_100_000_loops_with_timed_commands_and_samples_is_fetched_and_summarized() {
    const LOOP_COUNT: usize = 100_000;
    let (directory, configuration) = initialize_directory(&create_blueprint(4, 1, LOOP_COUNT));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = Address::try_from(listener.local_addr().unwrap().to_string()).unwrap();
    let node = NodeConfiguration { address, ..configuration.get_node(2).clone() };
    let secret_key = read_key_file(&get_key_path(directory.path(), &node.name), &node.name, &node.public_key).unwrap();

    let period = 900_000_000_000;
    let values = vec![1000.0, 0.0, 1.0];
    let in_force = CommandInForce { sequence: 1, effect_period: period, values, expiry_period: Some(period + 1) };
    let commands = LoopCommands { change_period: period, in_force: Some(in_force), ..LoopCommands::default() };
    let command_report = CommandReport { program: None, commands, is_saved: true, period: Some(period) };
    let commands = (0..).take(LOOP_COUNT).map(|loop_id| (loop_id, command_report.clone())).collect();
    let columns = vec![ColumnReport { name: "power".into(), unit: "kW".into(), is_additive: true }];
    let sample = LoopSample { period, state: "running".into(), values: vec![Some(2.0)], reconnection_s: None };
    let samples = (0..).take(LOOP_COUNT).map(|loop_id| (loop_id, vec![sample.clone(); 3])).collect();
    let (report, mut handlers) =
        (NodeReport { commands, columns, samples, ..NodeReport::default() }, Handlers::default());
    handlers.add_handler(move |ReportRequest| Ok(report.clone()));
    let keyring = Keyring::new(configuration.cluster.id, node.id, &secret_key, []).unwrap();
    handlers.start_serving(listener, keyring.into()).unwrap();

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
