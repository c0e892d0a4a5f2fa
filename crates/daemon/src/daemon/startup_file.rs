//! Selects the configuration with which a node starts. A replica that has lost its `applied.toml` takes that of its peers.

use super::failure::{StartCancelled, TransientError, classify_read_error};
use super::options::DaemonOptions;
use anyhow::{Result, anyhow, bail, ensure};
use quorumloop_configuration::apply::fetch_lost_file;
use quorumloop_configuration::stored::read_stored_text;
use quorumloop_configuration::{Configuration, NodeKind, read_text};
use quorumloop_controller::{DeferredOptimization, Registry, defer_optimization};
use quorumloop_node::read_stored_generation;
use std::time::{Duration, Instant};

/// After a power loss the peers start at about the same time. If they need longer, the supervisor repeats the start.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the peers' file if the replica's state is of a later generation than `outdated`, and they have that or a later one.
fn recover_configuration(
    outdated: &Configuration,
    options: &DaemonOptions,
    registry: &Registry,
    is_stopping: impl Fn() -> bool,
) -> Result<Option<Configuration>> {
    let node = outdated.get_node_by_name(&options.name).ok().filter(|node| node.kind == NodeKind::Replica);
    let Some(node) = node else { return Ok(None) };
    let generation = read_stored_generation(&options.get_data_directory(outdated), &outdated.cluster.id);
    if generation <= outdated.plan.generation {
        return Ok(None);
    }
    tracing::warn!(
        "this replica has run generation {generation} of the configuration and lacks its file, so it asks its peers"
    );
    let deadline = Instant::now() + PEER_TIMEOUT;
    let file = loop {
        match fetch_lost_file(outdated, node.id, generation) {
            Ok(Some(file)) => break file,
            Ok(None) => return Ok(None),
            Err(_) if is_stopping() => bail!(StartCancelled),
            Err(_) if Instant::now() < deadline => std::thread::sleep(RETRY_INTERVAL),
            Err(error) => bail!(TransientError(anyhow!(
                "this replica has run generation {generation} of the configuration, and {} is of generation {}. Copy the \
                 newest file to this host, or start the other replicas: {error:#}",
                outdated.path.display(),
                outdated.plan.generation
            ))),
        }
    };
    let generation = file.plan.generation;
    ensure!(
        file.has_node(node)?,
        "the replicas have generation {generation}, which lacks this node, its key or its address"
    );
    let configuration = Configuration::load_text(&file.text, &outdated.path, registry).map_err(classify_read_error)?;
    configuration.check_descriptors()?;
    Ok(Some(Configuration { data_directory: outdated.data_directory.clone(), ..configuration }))
}

/// Only a replica defers the optimization of its module, because only it has a fork server for the compiler.
pub fn read_configuration(
    options: &DaemonOptions,
    kind: NodeKind,
    registry: &Registry,
    is_stopping: impl Fn() -> bool,
) -> Result<(Configuration, DeferredOptimization)> {
    let select = || select_configuration(options, registry, is_stopping);
    let (result, optimization) = match kind {
        NodeKind::Replica => defer_optimization(select),
        _ => (select(), DeferredOptimization::default()),
    };
    Ok((result?, optimization))
}

fn select_configuration(
    options: &DaemonOptions,
    registry: &Registry,
    is_stopping: impl Fn() -> bool,
) -> Result<Configuration> {
    let (path, data_directory) = (&options.configuration_path, options.data_directory.as_deref());
    match Configuration::read_file_for_node(path, registry, &options.name, data_directory) {
        Ok(configuration) => {
            Ok(recover_configuration(&configuration, options, registry, is_stopping)?.unwrap_or(configuration))
        }
        // The host's file can name a controller that a later generation has replaced, and that the host no longer has.
        Err(error) => {
            let outdated = read_text(path).and_then(|text| Configuration::parse_without_controller(&text, path));
            let outdated = outdated.ok().filter(|it| read_stored_text(&options.get_data_directory(it)).is_none());
            let recovered = outdated.map(|outdated| recover_configuration(&outdated, options, registry, is_stopping));
            recovered.transpose()?.flatten().ok_or_else(|| classify_read_error(error))
        }
    }
}
