//! Runs a replica of a deployment as a liar. By default it equivocates, and signs false setpoints.
//!
//! Usage: `lying_replica CONFIGURATION NAME [KIND...]`, with the kinds of a scenario's faults.

use anyhow::{Result, bail};
use quorumloop::Registry;
use quorumloop_configuration::NodeKind;
use quorumloop_daemon::{Daemon, DaemonOptions};
use quorumloop_faults::Injector;
use quorumloop_node::read_system_clock;
use quorumloop_scenario::Scenario;
use std::sync::Arc;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, path, name, kinds @ ..] = &arguments[..] else { bail!("expected CONFIGURATION NAME [KIND...]") };
    let default_kinds = ["equivocate", "false_output"].map(String::from);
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
    for kind in if kinds.is_empty() { &default_kinds } else { kinds } {
        text += &format!("[[fault]]\nkind = \"{kind}\"\nnode = \"replica0\"\n");
    }
    let mut scenario = Scenario { timing, ..Scenario::parse(&text, "the lies", &registry)? };
    // A replica that `apply` has added has an id that no scenario gives to a replica.
    let node_id = daemon.configuration.plan.node_ids[name];
    scenario.faults.iter_mut().for_each(|fault| fault.node = Some(node_id));
    let scenario = Arc::new(scenario);
    let started_at = read_system_clock().monotonic;
    daemon.run_wrapped_replica(|node, workers| {
        Injector::new(node, &scenario, Arc::new(move || Some(started_at)), false).wrap_workers(workers)
    })
}
