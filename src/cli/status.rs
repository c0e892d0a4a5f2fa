//! The command `status`.

use super::deployment::{ConfigurationArguments, find_later_configuration};
use super::fleet::{fetch_statuses, select_members};
use super::loop_selection::LoopSelection;
use anyhow::Result;
use clap::Args;
use quorumloop_client::fleet::FleetOverview;
use quorumloop_client::status::fetch_status;
use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_controller::Registry;
use serde::Serialize;
use std::fmt::Display;
use std::io::{IsTerminal, Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const WAIT_INTERVAL: Duration = Duration::from_millis(100);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Args)]
pub struct StatusArguments {
    #[command(flatten)]
    configuration: ConfigurationArguments,
    /// Print one JSON object instead of tables
    #[arg(long)]
    json: bool,
    /// A directory with a subdirectory for each site, in place of --config
    #[arg(long, value_name = "DIR", conflicts_with_all = ["safe_to_stop", "loops"])]
    fleet: Option<PathBuf>,
    #[command(flatten)]
    selection: LoopSelection,
    /// List every node, site and loop, however many there are
    #[arg(long)]
    all: bool,
    /// Repeat every second
    #[arg(long, conflicts_with_all = ["safe_to_stop", "wait_s"])]
    watch: bool,
    /// Exit with 0 only if every loop of this node stays controlled without it
    #[arg(long, value_name = "NAME")]
    safe_to_stop: Option<String>,
    /// Wait this long for the exit status to become 0
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait_s: u32,
}

/// Only `--safe-to-stop` needs the `controller_library`, because the replica cannot restart without it.
fn read_status_configuration(arguments: &StatusArguments, registry: &Registry) -> Result<Configuration> {
    let path = &arguments.configuration.path;
    Configuration::read_file(path, registry).or_else(|error| {
        match arguments.safe_to_stop.is_none().then(|| quorumloop_client::read_running_configuration(path)) {
            Some(Ok(configuration)) => {
                _ = writeln!(std::io::stderr(), "Continuing without the controller_library: {error:#}");
                Ok(configuration)
            }
            _ => Err(error),
        }
    })
}

/// A restart activates what `apply --defer` has stored, and only a file of that generation shows whether the peers accept it.
fn find_deferred_change(configuration: &Configuration, node: &NodeConfiguration) -> Option<String> {
    let generation =
        configuration.fetch_stored_generation(node).ok().filter(|&it| it > configuration.plan.generation)?;
    Some(format!("it would start with generation {generation}, which this file lacks: give --config the newest file"))
}

impl StatusArguments {
    fn format_status(&self, status: &(impl Display + Serialize), is_selected: bool) -> Result<String> {
        Ok(match self.all || is_selected {
            _ if self.json => serde_json::to_string(status)?,
            true => format!("{status:#}"),
            false => status.to_string(),
        })
    }

    /// Returns the text, and whether the exit status is 0.
    fn query_deployment(&self, file: &Configuration, registry: &Registry) -> Result<(String, bool)> {
        let running = match self.safe_to_stop {
            None => file.find_running_configuration(registry),
            // A node that stops returns with the later of the file and the generation that it has stored.
            Some(_) => find_later_configuration(file, registry)?,
        };
        let configuration = running.as_ref().unwrap_or(file);
        let node = self.safe_to_stop.as_ref().map(|name| configuration.get_node_by_name(name)).transpose()?;
        let (loops, mut status) = (self.selection.select_loops(configuration)?, fetch_status(configuration));
        status.expect_generation(file.plan.generation);
        status.loops.retain(|status| loops.is_empty() || loops.contains(&status.id));
        if let Some(node) = node {
            let node_status =
                status.nodes.iter_mut().find(|other| other.name == node.name).expect("each node has a status");
            node_status.stop_hazard =
                node_status.stop_hazard.take().or_else(|| find_deferred_change(configuration, node));
        }
        let node = node.and_then(|node| status.nodes.iter().find(|other| other.name == node.name));
        let text = match node.filter(|_| !self.json).map(|node| (&node.name, &node.stop_hazard)) {
            Some((name, None)) => format!("It is safe to stop {name}."),
            Some((name, Some(hazard))) => format!("It is not safe to stop {name}: {hazard}."),
            None => self.format_status(&status, !loops.is_empty())?,
        };
        Ok((text, node.map_or(status.is_healthy, |node| node.stop_hazard.is_none())))
    }

    fn query_fleet(&self, directory: &Path, registry: &Registry) -> Result<(String, bool)> {
        let overview = FleetOverview::new(fetch_statuses(&select_members(directory, &self.selection.sites)?, registry));
        Ok((self.format_status(&overview, !self.selection.sites.is_empty())?, overview.is_healthy))
    }
}

/// `--watch` ends when standard output is closed. It reads the files anew each time, so that a replaced host shows.
pub fn show_status(arguments: StatusArguments, registry: &Registry) -> Result<ExitCode> {
    let prefix = if arguments.watch && stdout().is_terminal() && !arguments.json { CLEAR_SCREEN } else { "" };
    let (mut configuration, mut deadline) = (None, None);
    loop {
        if arguments.fleet.is_none() && (arguments.watch || configuration.is_none()) {
            configuration = Some(read_status_configuration(&arguments, registry)?);
        }
        let deadline = *deadline.get_or_insert(Instant::now() + Duration::from_secs(arguments.wait_s.into()));
        let (text, is_success) = match (&arguments.fleet, &configuration) {
            (Some(directory), _) => arguments.query_fleet(directory, registry)?,
            (None, configuration) => {
                arguments.query_deployment(configuration.as_ref().expect("it has been read"), registry)?
            }
        };
        if arguments.watch {
            if writeln!(stdout(), "{prefix}{text}").is_err() {
                return Ok(ExitCode::SUCCESS);
            }
        } else if is_success || Instant::now() >= deadline {
            // The exit status holds the verdict even if the reader has closed the pipe.
            _ = writeln!(stdout(), "{text}");
            return Ok(ExitCode::from(u8::from(!is_success)));
        }
        std::thread::sleep(if arguments.watch || arguments.fleet.is_some() { WATCH_INTERVAL } else { WAIT_INTERVAL });
    }
}
