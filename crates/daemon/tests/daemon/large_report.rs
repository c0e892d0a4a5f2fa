//! The report of a replica node with many loops, through the management channel.

use crate::fixture::{create_blueprint, initialize_directory};
use quorumloop_client::dispatch::{CommandInForce, CommandReport, LoopCommands};
use quorumloop_client::report::{NodeReport, ReportRequest, fetch_reports};
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::management::Handlers;
use quorumloop_configuration::{Address, NodeConfiguration};
use quorumloop_wire::Keyring;
use std::net::TcpListener;

#[test]
fn the_report_of_100_000_loops_with_timed_commands_is_fetched() {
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
    let command_report = CommandReport { commands, is_saved: true, period: Some(period) };
    let commands = (0..).take(LOOP_COUNT).map(|loop_id| (loop_id, command_report.clone())).collect();
    let (report, mut handlers) = (NodeReport { commands, ..NodeReport::default() }, Handlers::default());
    handlers.add_handler(move |ReportRequest| Ok(report.clone()));
    let keyring = Keyring::new(configuration.cluster.id, node.id, &secret_key, []).unwrap();
    handlers.start_serving(listener, keyring.into()).unwrap();

    assert_eq!(fetch_reports(&configuration, &[&node]).remove(0).unwrap().commands.len(), LOOP_COUNT);
}
