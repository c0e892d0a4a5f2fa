//! The conditions of a node's start. A running node checks them for each later file, because it stores only one that meets them.

use anyhow::{Context, Result, ensure};
use quorumloop_configuration::management::LOOKUP_TIMEOUT;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_node::{bind_tcp_listener, check_cores};
use std::io::ErrorKind;

/// Gets the running configuration and the next one.
pub type ChangeCheck = dyn Fn(&Configuration, &Configuration) -> Result<()> + Send;
/// Validates the node's table `device`.
pub type DeviceCheck = fn(&NodeConfiguration) -> Result<()>;

/// The conditions that the node's program adds.
#[derive(Default)]
pub struct ProgramChecks {
    pub device_checks: Vec<DeviceCheck>,
    pub change_checks: Vec<Box<ChangeCheck>>,
}

/// Checks what depends on the controller, without running its code.
pub fn check_configuration(configuration: &Configuration, kind: NodeKind) -> Result<()> {
    configuration.check_shard_sizes()?;
    if kind == NodeKind::Actuator {
        configuration.check_trips()?;
    }
    Ok(())
}

/// Checks what depends on the host.
pub fn check_host(node: &NodeConfiguration) -> Result<()> {
    check_cores(&node.cores).with_context(|| format!("cores of {}", node.name))
}

/// Fails if a start could not bind the `metrics_address` of `next`, once `running` has released its own.
pub fn check_metrics_address(running: &NodeConfiguration, next: &NodeConfiguration) -> Result<()> {
    let Some(address) = next.metrics_address.as_ref().filter(|_| next.metrics_address != running.metrics_address)
    else {
        return Ok(());
    };
    let own_port = running.metrics_address.as_ref().map_or(running.address.port + 1, |own| own.port);
    match bind_tcp_listener(address.resolve_host_within(LOOKUP_TIMEOUT)?, false) {
        Err(error) if error.kind() == ErrorKind::AddrInUse && address.port == own_port => Ok(()),
        result => result.map(drop).with_context(|| format!("cannot use the metrics_address {address}")),
    }
}

/// A node whose configuration describes real devices must not silently run the simulated plant.
pub fn check_simulated_node(node: &NodeConfiguration) -> Result<()> {
    ensure!(node.device.is_none(), "{} has a table `device`, but this program has only the simulated plant", node.name);
    Ok(())
}
