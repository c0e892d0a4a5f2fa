//! The arguments with which a node is opened.

use quorumloop_configuration::Configuration;
use std::path::PathBuf;

/// Selects the node that [`Daemon::open`](crate::Daemon::open) opens, and its files.
#[derive(Clone, Debug)]
pub struct DaemonOptions {
    /// The deployment's configuration file.
    pub configuration_path: PathBuf,
    /// The node's name in that file.
    pub name: String,
    /// By default `keys/NAME.key` beside the configuration file.
    pub key_path: Option<PathBuf>,
    /// By default `NAME` in the configuration's `data_directory`.
    pub data_directory: Option<PathBuf>,
}

impl DaemonOptions {
    pub(super) fn get_data_directory(&self, configuration: &Configuration) -> PathBuf {
        self.data_directory.clone().unwrap_or(configuration.data_directory.join(&self.name))
    }
}
