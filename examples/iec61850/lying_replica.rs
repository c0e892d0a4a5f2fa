//! Runs a replica of a deployment with one site as a liar: it equivocates, and signs false setpoints.
//!
//! Usage: `lying_replica CONFIGURATION NAME`

use anyhow::{Context, Result};
use quorumloop::Registry;
use quorumloop_configuration::NodeKind;
use quorumloop_daemon::{Daemon, DaemonOptions};
use quorumloop_faults::Injector;
use quorumloop_node::read_system_clock;
use quorumloop_scenario::Scenario;
use std::sync::Arc;

fn main() -> Result<()> {
    let [_, path, name] =
        std::env::args().collect::<Vec<_>>().try_into().ok().context("expected CONFIGURATION NAME")?;
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    quorumloop_daemon::log::start_node_log()?;
    let options =
        DaemonOptions { configuration_path: path.into(), name: name.clone(), key_path: None, data_directory: None };
    let daemon = Daemon::open(&options, NodeKind::Replica, &registry)?;
    let (site, timing) = (&daemon.configuration.sites[0], daemon.configuration.cluster.settings.timing);
    // `init` numbers the nodes as a scenario does.
    let mut text = format!(
        "duration_ms = 3600000\nloop_count = {}\nsensor_node_count = {}\nactuator_node_count = {}\n",
        site.loops.len(),
        1 + usize::from(!site.second_sources.is_empty()),
        site.get_actuators().count()
    );
    for kind in ["equivocate", "false_output"] {
        text += &format!("[[fault]]\nkind = \"{kind}\"\nnode = \"{name}\"\n");
    }
    let scenario = Arc::new(Scenario { timing, ..Scenario::parse(&text, "the lies", &registry)? });
    let started_at = read_system_clock().monotonic;
    daemon.run_wrapped_replica(|node, workers| {
        Injector::new(node, &scenario, Arc::new(move || Some(started_at)), false).wrap_workers(workers)
    })
}
