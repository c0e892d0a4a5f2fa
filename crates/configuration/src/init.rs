//! Creates a deployment: one commented configuration file, and a secret key for each node and for the operator.

use crate::address::split_addresses;
use crate::configuration::file::RootTable;
use crate::configuration::{DEFAULT_DATA_DIRECTORY, DEFAULT_RECORDING_BUDGET_MIB};
use crate::keys::{OPERATOR_NAME, draw_secret_key, format_public_key, get_key_path, read_secret_key, write_key_file};
use crate::{Address, Configuration, NodeKind};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::{ParameterValues, Registry};
use quorumloop_node::draw_random_bytes;
use quorumloop_wire::SecretKey;
use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::Path;

pub const FILE_NAME: &str = "quorumloop.toml";
const FIRST_PORT: usize = 7400;
/// Default ports of nodes on one host are a multiple of this apart.
const PORT_SPACING: usize = 100;
/// A replica serves the sites of a shard one by one, so larger shards would add latency and save little.
const SITES_PER_SHARD_MAX: usize = 16;

/// Addresses are `HOST` or `HOST:PORT`. With two networks, each node has two with a `/` between them.
pub struct DeploymentParameters {
    pub controller: String,
    /// The table `parameters` of each site.
    pub controller_parameters: ParameterValues,
    pub period_us: f64,
    pub delay_bound_us: f64,
    /// Per site.
    pub loop_count: usize,
    pub replicas: Vec<String>,
    /// The sensor node and the actuator node of each site. Either can be two addresses with a `+` between them.
    pub sites: Vec<[String; 2]>,
}

#[derive(Clone, Copy, Default)]
pub struct InitOptions<'a> {
    /// The file from which the controller was loaded. It is copied to the directory.
    pub library: Option<&'a Path>,
    /// One for each site, or none for `site0` and so on.
    pub site_names: &'a [String],
    /// The parent of the directory. Its operator's key, which is created if it has none, is linked into the deployment.
    pub fleet_directory: Option<&'a Path>,
}

#[derive(Default)]
struct DeploymentBuilder<'a> {
    site_names: &'a [String],
    fleet_key: Option<SecretKey>,
    secret_keys: Vec<(String, SecretKey)>,
    /// By host.
    node_counts: HashMap<String, usize>,
    port_spacing: usize,
}

impl DeploymentBuilder<'_> {
    /// Returns the public key.
    fn add_key(&mut self, name: &str) -> Result<String> {
        let key = self.fleet_key.clone().filter(|_| name == OPERATOR_NAME).map_or_else(draw_secret_key, Ok)?;
        self.secret_keys.push((name.into(), key.clone()));
        Ok(format_public_key(&key.derive_public_key()))
    }

    /// Returns the node's TOML table.
    fn add_node(&mut self, header: &str, name: &str, address: &str) -> Result<String> {
        let mut text = format!("\n{header}\nname = \"{name}\"\n");
        for (key, (host, port)) in ["address", "second_address"].into_iter().zip(split_addresses(address)?) {
            let node_count = self.node_counts.entry(host.clone()).or_default();
            let port = port.or(u16::try_from(FIRST_PORT + *node_count * self.port_spacing).ok());
            *node_count += 1;
            let address = Address { port: port.with_context(|| format!("no default port is left on {host}"))?, host };
            text += &format!("{key} = \"{address}\"\n");
        }
        Ok(format!("{text}public_key = \"{}\"\n", self.add_key(name)?))
    }

    /// Returns the tables of 1 or 2 nodes with the same job. The second one's number follows those of all first ones.
    fn add_device_nodes(&mut self, kind: NodeKind, addresses: &str, index: usize, site_count: usize) -> Result<String> {
        let addresses = Vec::from_iter(addresses.split('+'));
        ensure!(addresses.len() <= 2, "a site has 1 or 2 {kind} nodes, but {addresses:?} names {}", addresses.len());
        let is_single_table = kind == NodeKind::Actuator && addresses.len() == 1;
        let header = if is_single_table { format!("[site.{kind}]") } else { format!("[[site.{kind}]]") };
        let nodes = addresses.into_iter().zip([index, site_count + index]);
        nodes.map(|(address, number)| self.add_node(&header, &format!("{kind}{number}"), address)).collect()
    }

    fn format_file(&mut self, parameters: &DeploymentParameters, library_name: Option<&str>) -> Result<String> {
        let DeploymentParameters { controller, period_us, delay_bound_us, loop_count, .. } = parameters;
        let library_line = library_name.map(|name| format!("\ncontroller_library = {}", toml::Value::from(name)));
        let mut text = format!(
            include_str!("template.toml"),
            cluster_id = hex::encode(draw_random_bytes::<16>()?),
            controller = toml::Value::from(controller.as_str()).to_string() + &library_line.unwrap_or_default(),
            period_us = period_us,
            delay_bound_us = delay_bound_us,
            sites_per_shard = (parameters.sites.len() / parameters.replicas.len().max(1)).clamp(1, SITES_PER_SHARD_MAX),
            operator_public_key = self.add_key(OPERATOR_NAME)?,
            data_directory = DEFAULT_DATA_DIRECTORY,
            recording_budget_mib = DEFAULT_RECORDING_BUDGET_MIB,
        );
        for (index, address) in parameters.replicas.iter().enumerate() {
            text += &self.add_node("[[replica]]", &format!("replica{index}"), address)?;
        }
        text += "\n# A site's loops share its sensor and actuator nodes. To name them, replace loop_count with loops = [\"a\", \"b\"].";
        for (index, [sensor, actuator]) in parameters.sites.iter().enumerate() {
            let name = toml::Value::from(self.site_names.get(index).cloned().unwrap_or(format!("site{index}")));
            text += &format!("\n[[site]]\nname = {name}\nloop_count = {loop_count}\n");
            if !parameters.controller_parameters.is_empty() {
                text += &format!("\n[site.parameters]\n{}", toml::to_string(&parameters.controller_parameters)?);
            }
            text += &self.add_device_nodes(NodeKind::Sensor, sensor, index, parameters.sites.len())?;
            text += &self.add_device_nodes(NodeKind::Actuator, actuator, index, parameters.sites.len())?;
        }
        Ok(text)
    }
}

/// Writes nothing unless the configuration is valid and none of its files exists.
pub fn create_deployment(
    directory: &Path,
    parameters: &DeploymentParameters,
    registry: &Registry,
) -> Result<Configuration> {
    create_deployment_with_options(directory, parameters, registry, InitOptions::default())
}

/// Like [`create_deployment`].
pub fn create_deployment_with_options(
    directory: &Path,
    parameters: &DeploymentParameters,
    registry: &Registry,
    options: InitOptions,
) -> Result<Configuration> {
    let read_library = |library| {
        let name =
            Path::file_name(library).and_then(|name| name.to_str()).context("the library's file name is not UTF-8")?;
        anyhow::Ok((name, std::fs::read(library).with_context(|| format!("cannot read {}", library.display()))?))
    };
    let library = options.library.map(read_library).transpose()?;
    let library = library.as_ref().map(|(name, bytes)| (*name, &bytes[..]));
    let (name_count, site_count) = (options.site_names.len(), parameters.sites.len());
    ensure!(name_count == 0 || name_count == site_count, "there are {name_count} names for {site_count} sites");
    let fleet_key_path = options.fleet_directory.map(|directory| get_key_path(directory, OPERATOR_NAME));
    let fleet_key =
        fleet_key_path.as_deref().filter(|path| path.symlink_metadata().is_ok()).map(read_secret_key).transpose()?;
    let shard_count_max =
        parameters.loop_count.div_ceil(quorumloop_engine::DEFAULT_SHARD_SIZE).saturating_mul(parameters.sites.len());
    let port_spacing =
        (shard_count_max.min(u16::MAX.into()) + parameters.replicas.len()).next_multiple_of(PORT_SPACING);
    let mut builder =
        DeploymentBuilder { port_spacing, site_names: options.site_names, fleet_key, ..DeploymentBuilder::default() };
    let (text, path) = (builder.format_file(parameters, library.map(|(name, _)| name))?, directory.join(FILE_NAME));
    let timing = Configuration::parse(&text, &path, registry)?.cluster.settings.timing;
    let text = match timing.compute_default_sensor_delay(parameters.loop_count) / 1000 {
        0 => text,
        delay_us => text.replace("# sensor_delay_us = 0", &format!("sensor_delay_us = {delay_us}")),
    };
    let configuration = Configuration::parse(&text, &path, registry)?;
    crate::configuration::check_site_names(&RootTable::parse_text(&text)?)?;
    let key_paths: Vec<_> = builder.secret_keys.iter().map(|(name, _)| get_key_path(directory, name)).collect();
    let library = library.map(|(name, bytes)| (directory.join(name), bytes));
    let library = library.filter(|(path, bytes)| !std::fs::read(path).is_ok_and(|present| present == *bytes));
    for path in std::iter::once(&path).chain(&key_paths).chain(library.iter().map(|(path, _)| path)) {
        ensure!(path.symlink_metadata().is_err(), "{} exists, and init never overwrites a file", path.display());
    }
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    // A node's key creates the directory for the link.
    for (path, (name, key)) in key_paths.iter().zip(&builder.secret_keys).rev() {
        match fleet_key_path.as_ref().filter(|_| name == OPERATOR_NAME) {
            Some(fleet_key_path) => {
                builder.fleet_key.as_ref().map_or_else(|| write_key_file(fleet_key_path, key), |_| Ok(()))?;
                let result = symlink(get_key_path(Path::new("../.."), OPERATOR_NAME), path);
                result.with_context(|| format!("cannot create the link {}", path.display()))?
            }
            None => write_key_file(path, key)?,
        }
    }
    for (path, bytes) in library.into_iter().chain([(path, text.as_bytes())]) {
        let result = File::create_new(&path).and_then(|mut file| file.write_all(bytes));
        result.with_context(|| format!("cannot create {}", path.display()))?;
    }
    Ok(configuration)
}
