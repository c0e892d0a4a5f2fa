//! The command `init`.

use super::output::OutputArguments;
use anyhow::{Context, Result, ensure};
use clap::Args;
use quorumloop_client::fleet::list_members;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::{DeploymentParameters, InitOptions, create_deployment_with_options};
use quorumloop_configuration::keys::{OPERATOR_NAME, get_key_path};
use quorumloop_controller::Registry;
use quorumloop_files::cluster_keys::DEFAULT_CONTROLLER;
use quorumloop_iec61850 as iec61850;
use quorumloop_wire::REPLICA_COUNT;
use serde_json::{Value, json};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(Args)]
pub struct InitArguments {
    /// Where to write quorumloop.toml and keys/
    #[arg(value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// Add each site of --name to this fleet, as a deployment of its own with the fleet's operator key. In an address, {name} stands
    /// for the site's name
    #[arg(long, value_name = "DIR", conflicts_with = "directory", requires = "names")]
    fleet: Option<PathBuf>,
    /// The name of each site [default: site0 and so on]
    #[arg(long = "name", value_name = "NAME,...", value_delimiter = ',')]
    names: Vec<String>,
    /// 4 or more addresses, each HOST or HOST:PORT. With two networks, give every node two, as A/B [default: a loopback address]
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',')]
    replicas: Vec<String>,
    /// The addresses of a site's sensor node and actuator node, each as A+B for a redundant pair; repeat for more sites
    /// [default: a loopback address]
    #[arg(long = "site", value_name = "SENSOR,ACTUATOR", value_parser = parse_site)]
    sites: Vec<[String; 2]>,
    /// A parameter of the controller, for every site; repeat for more
    #[arg(long = "parameter", value_name = "NAME=VALUE", value_parser = parse_parameter)]
    controller_parameters: Vec<(String, f64)>,
    /// Loops per site
    #[arg(long, default_value_t = 1)]
    loop_count: usize,
    /// A built-in controller [default: inverter, or else the first registered one]
    #[arg(long)]
    controller: Option<String>,
    /// A WebAssembly module or a shared library with the controller; it is copied to DIR
    #[arg(long, value_name = "FILE", conflicts_with = "controller")]
    controller_library: Option<PathBuf>,
    /// The time between ticks, which is also the deadline
    #[arg(long, default_value_t = 2000.0)]
    period_us: f64,
    /// The most that one hop may take [default: a tenth of the period]
    #[arg(long)]
    delay_bound_us: Option<f64>,
    /// Connect the sites' equipment by GOOSE and Sampled Values, on this network interface
    #[arg(long, value_name = "INTERFACE", value_parser = iec61850::parse_interface)]
    iec61850: Option<String>,
    #[command(flatten)]
    output: OutputArguments,
}

/// The controller `inverter` if it is registered, and otherwise the first in alphabetical order.
pub fn get_default_controller(registry: &Registry) -> Result<&str> {
    registry.get_names().min_by_key(|&name| name != DEFAULT_CONTROLLER).context("no controller is registered")
}

fn parse_parameter(text: &str) -> Result<(String, f64), &'static str> {
    let parameter = text.split_once('=').and_then(|(name, value)| Some((name.into(), value.parse().ok()?)));
    parameter.ok_or("expected a name and a number, such as rated_power_kw=4200")
}

fn parse_site(text: &str) -> Result<[String; 2]> {
    let (sensor, actuator) = text.split_once(',').context("expected two addresses, separated by a comma")?;
    Ok([sensor.into(), actuator.into()])
}

impl InitArguments {
    /// `default_host` serves the nodes without an address.
    fn write_deployment(
        &self,
        directory: &Path,
        names: &[String],
        default_host: &str,
        registry: &Registry,
    ) -> Result<Configuration> {
        let insert_name =
            |address: &String| names.iter().take(1).fold(address.clone(), |it, name| it.replace("{name}", name));
        let mut parameters = DeploymentParameters {
            controller: self.controller.as_deref().map_or_else(|| get_default_controller(registry), Ok)?.into(),
            controller_parameters: self.controller_parameters.iter().cloned().collect(),
            period_us: self.period_us,
            delay_bound_us: self.delay_bound_us.unwrap_or(self.period_us / 10.0),
            loop_count: self.loop_count,
            replicas: self.replicas.iter().map(insert_name).collect(),
            sites: self.sites.iter().map(|addresses| addresses.each_ref().map(insert_name)).collect(),
        };
        if parameters.replicas.is_empty() {
            parameters.replicas = vec![default_host.into(); REPLICA_COUNT];
        }
        if parameters.sites.is_empty() {
            parameters.sites = vec![[default_host.into(), default_host.into()]; names.len().max(1)];
        }
        let options = InitOptions {
            library: self.controller_library.as_deref(),
            site_names: names,
            fleet_directory: self.fleet.as_deref(),
        };
        let configuration = create_deployment_with_options(directory, &parameters, registry, options)?;
        if let Some(interface) = &self.iec61850 {
            let text = iec61850::add_tables(&configuration, &parameters.controller_parameters, interface)?;
            quorumloop_configuration::replace_text(&configuration.path, &configuration.text, &text)?;
        }
        Ok(configuration)
    }

    /// Checks all names before it writes the first site.
    fn extend_fleet(&self, fleet: &Path, registry: &Registry) -> Result<Vec<Configuration>> {
        for (index, name) in self.names.iter().enumerate() {
            let is_valid =
                name.starts_with(char::is_alphanumeric) && !name.contains(|it: char| it == '/' || it.is_control());
            ensure!(
                is_valid && name != "keys",
                "{name:?} cannot name a site's directory: it must start with a letter or a digit, have no slash, and not be \"keys\""
            );
            ensure!(!self.names[..index].contains(name), "--name has {name:?} twice");
            ensure!(
                !fleet.join(name).exists(),
                "{} exists, and init never overwrites a file",
                fleet.join(name).display()
            );
        }
        let mut addresses = self.replicas.iter().chain(self.sites.iter().flatten());
        if let Some(address) = addresses.find(|address| self.names.len() > 1 && !address.contains("{name}")) {
            anyhow::bail!(
                "all sites would have the address {address}: put {{name}} into it, or add one site at a time"
            );
        }
        let member_count = if fleet.exists() { list_members(fleet)?.len() } else { 0 };
        let write_member = |(number, name): (usize, &String)| {
            let host = format!("127.1.{}.{}", number / 250, 1 + number % 250);
            self.write_deployment(&fleet.join(name), std::slice::from_ref(name), &host, registry)
        };
        (member_count..).zip(&self.names).map(write_member).collect()
    }
}

fn describe_deployment(configuration: &Configuration) -> Value {
    let nodes = configuration
        .nodes
        .iter()
        .map(|node| json!({ "name": node.name, "kind": node.kind, "address": node.address.to_string() }));
    json!({ "configuration_path": configuration.path.display().to_string(), "nodes": Vec::from_iter(nodes) })
}

pub fn create_deployment(arguments: InitArguments, registry: &Registry) -> Result<ExitCode> {
    let registry = &super::recordings::select_registry(arguments.controller_library.as_slice(), registry)?;
    let configurations = match &arguments.fleet {
        Some(fleet) => arguments.extend_fleet(fleet, registry)?,
        None => vec![arguments.write_deployment(&arguments.directory, &arguments.names, "127.0.0.1", registry)?],
    };
    let (mut output, mut lines) = (arguments.output.start_output(), Vec::new());
    for configuration in &configurations {
        let (path, key_directory) = (configuration.path.display(), configuration.get_directory().join("keys"));
        _ = writeln!(output, "Wrote {path} and the secret keys in {}.", key_directory.display());
        let nodes = configuration.nodes.iter();
        lines.extend(
            nodes.map(|node| {
                format!("  on {}: quorumloop {} {} --config {path}", node.address.host, node.kind, node.name)
            }),
        );
    }
    if let Some(fleet) = &arguments.fleet {
        _ = writeln!(output, "The operator's key of the fleet is {}.", get_key_path(fleet, OPERATOR_NAME).display());
    }
    let library = if arguments.controller_library.is_some() { ", the controller library" } else { "" };
    output.print_result(
        format_args!(
            "Give each host the configuration{library} and only its own key, then start its node:\n{}",
            lines.join("\n")
        ),
        json!({ "deployments": Vec::from_iter(configurations.iter().map(describe_deployment)) }),
    );
    Ok(ExitCode::SUCCESS)
}
