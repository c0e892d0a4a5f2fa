//! Completes a configuration with the controller that its replicas run.

use crate::dispatch::LoopClocks;
use anyhow::{Result, ensure};
use quorumloop_configuration::Configuration;
use std::path::Path;

/// Like [`Configuration::read_file_without_library`], with the names and the fingerprint of the controller that
/// 2 replicas run. It fails if no 2 report one of the configured name.
pub fn read_running_configuration(path: &Path) -> Result<Configuration> {
    let configuration = Configuration::read_file_without_library(path)?;
    let loops = Vec::from_iter(configuration.cluster.shards.iter().map(|shard| shard.loops.start));
    let controller = LoopClocks::read_available_times(&configuration, &loops)?.0.get_running_controller();
    ensure!(controller.fingerprint != 0, "no 2 replicas have reported a controller {:?}", controller.name);
    Configuration::parse_with_placeholder(&configuration.text, path, controller)
}
