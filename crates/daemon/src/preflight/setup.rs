//! Checks that the node's own settings can be applied on this host.

use super::findings::{Finding, Outcome, create_finding};
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_node::{Polling, Scheduling, check_cores};
use std::net::TcpListener;

pub fn check_setup(configuration: &Configuration, node: &NodeConfiguration, scheduling: &Scheduling) -> Vec<Finding> {
    let cores = (!node.cores.is_empty()).then(|| check_pinned_cores(configuration, node, scheduling));
    [Some(check_key(configuration, node)), cores, check_metrics_address(node)].into_iter().flatten().collect()
}

fn check_key(configuration: &Configuration, node: &NodeConfiguration) -> Finding {
    let path = get_key_path(&configuration.get_directory(), &node.name);
    let problem = read_key_file(&path, &node.name, &node.public_key).err().map(|error| match path.try_exists() {
        // The node may get `--key-file`, or run as another user.
        Ok(true) if std::fs::File::open(&path).is_ok() => (Outcome::Fail, format!("{error:#}")),
        _ => (Outcome::Warn, format!("{error:#}; the node needs it there, or --key-file")),
    });
    create_finding("key", path.display().to_string(), problem)
}

fn check_pinned_cores(configuration: &Configuration, node: &NodeConfiguration, scheduling: &Scheduling) -> Finding {
    let find_problem = || {
        if let Err(error) = check_cores(&node.cores) {
            return Some((Outcome::Fail, format!("{error}; correct cores")));
        }
        let host_nodes = || configuration.nodes.iter().filter(|other| other.address.is_same_host(&node.address));
        let count_workers = |core| host_nodes().flat_map(|other| &other.cores).filter(|&other| other == core).count();
        let shared_core = node.cores.iter().find(|&core| count_workers(core) > 1)?;
        // A polling worker leaves its core to another only after a whole time slice.
        let outcome = if scheduling.polling == Polling::Sleep { Outcome::Warn } else { Outcome::Fail };
        Some((outcome, format!("core {shared_core} has {} workers; give each its own", count_workers(shared_core))))
    };
    create_finding("pinned cores", format!("{:?}", node.cores), find_problem())
}

fn check_metrics_address(node: &NodeConfiguration) -> Option<Finding> {
    let address = node.metrics_address.as_ref()?;
    // The node itself may hold the port.
    let result = address.resolve_host().and_then(|resolved| Ok(TcpListener::bind((resolved.ip(), 0))?));
    let problem =
        result.err().map(|error| (Outcome::Fail, format!("{error:#}; set metrics_address to an address of this host")));
    Some(create_finding("metrics address", address.to_string(), problem))
}
