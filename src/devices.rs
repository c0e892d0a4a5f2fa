//! The devices that the commands `sensor` and `actuator` drive.

use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_daemon::Daemon;

/// Connects a deployed node to real I/O. Each method opens the hardware, passes one device per loop to
/// [`Daemon::run_named_sensor`] or [`Daemon::run_named_actuator`], and returns when that does. By default the node drives
/// the controller's simulated plant. A simulated and a real node of one site refuse each other, so implement both methods
/// unless the other node is a program of its own. A node whose channels or setpoints are in a `[[site.sunspec]]` or
/// `[site.iec61850]` table runs that gateway instead.
pub trait Devices {
    /// Runs the command `sensor` until the node is stopped.
    fn run_sensor(&self, daemon: Daemon) -> Result<()> {
        daemon.run_simulated_sensor()
    }

    /// Runs the command `actuator` until the node is stopped.
    fn run_actuator(&self, daemon: Daemon) -> Result<()> {
        daemon.run_simulated_actuator()
    }
}

pub(crate) struct SimulatedDevices;

impl Devices for SimulatedDevices {}

/// Fails if a sensor or actuator node would refuse the tables of its gateways, and so not start again. The nodes
/// check their own copies of `equipment.toml` too.
pub(crate) fn check_gateways(configuration: &Configuration, base_texts: &[&str]) -> Result<()> {
    quorumloop_sunspec::Gateway::check_changed_sites(configuration, base_texts)?;
    quorumloop_iec61850::list_buses(configuration).map(drop)
}
