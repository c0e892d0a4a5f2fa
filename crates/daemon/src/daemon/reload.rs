//! Rereads the configuration file on SIGHUP. It applies what can change while the loops run, and names everything else.

use super::peers::Peers;
use super::telemetry::Telemetry;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::apply::{ConfigurationStore, hash_file};
use quorumloop_configuration::read_text;
use quorumloop_configuration::settings::{Difference, SettingsFile};
use quorumloop_configuration::stored::{AppliedFile, read_stored_text, select_node_text};
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_controller::Registry;
use quorumloop_node::{SAVE_DURATION_MAX, SystemHost, write_with_timeout};
use quorumloop_wire::{Keyring, SecretKey};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

pub struct Reloader {
    node: NodeConfiguration,
    pub secret_key: SecretKey,
    pub registry: Registry,
    pub current_configuration: Arc<Mutex<Arc<Configuration>>>,
    /// Of the file at the path of `controller_library` when the node started.
    pub library_hash: Option<u64>,
    /// Of the configuration file at the start, or at the last reload that used it.
    file_hash: Mutex<Option<u64>>,
    /// The last reload has not applied all of the file.
    pub is_incomplete: bool,
    pub data_directory: PathBuf,
    pub store: Arc<ConfigurationStore>,
}

fn hash_library(configuration: &Configuration) -> Option<u64> {
    hash_file(configuration.controller_library.as_ref()?).ok()
}

impl Reloader {
    pub fn new(
        configuration: &Arc<Configuration>,
        node: &NodeConfiguration,
        secret_key: &SecretKey,
        registry: &Registry,
        data_directory: &Path,
    ) -> Self {
        Self {
            node: node.clone(),
            secret_key: secret_key.clone(),
            registry: registry.clone(),
            current_configuration: Arc::new(Mutex::new(configuration.clone())),
            library_hash: hash_library(configuration),
            file_hash: hash_file(&configuration.path).ok().into(),
            is_incomplete: false,
            data_directory: data_directory.into(),
            store: ConfigurationStore::new(configuration, &node.name, data_directory).into(),
        }
    }

    /// Keeps the node from returning to an earlier generation. A failing disk does not stop the node.
    pub fn store_configuration(&self, configuration: &Arc<Configuration>) {
        // A rejoin does not wait for the disk, because a replica that lacks the file takes it from its peers.
        let is_stored = || read_stored_text(&self.data_directory).is_some_and(|text| text == configuration.text);
        let needs_write = self.node.kind != NodeKind::Replica && configuration.plan.generation > 0 && !is_stored();
        let timeout = if needs_write { SAVE_DURATION_MAX } else { Duration::ZERO };
        let (store, configuration) = (self.store.clone(), configuration.clone());
        _ = write_with_timeout(timeout, move || {
            if let Err(error) = configuration.create_applied_file().and_then(|file| store.store_file(file)) {
                tracing::warn!("cannot store the configuration: {error:#}");
            }
            Ok(())
        });
    }

    /// Returns the host's file if it is of a later generation than any that the node has. A stored one waits for its `apply`.
    pub fn find_later_file(&self, running: &Configuration) -> Option<AppliedFile> {
        let text = select_node_text(&running.path, &self.node.name, Some(&self.data_directory)).ok()?;
        let file = AppliedFile::parse_text(&text).ok()??;
        let stored = AppliedFile::read_from_directory(&self.data_directory, &running.cluster.id);
        let generation = running.plan.generation.max(stored.map_or(0, |stored| stored.plan.generation));
        (file.cluster_id == running.cluster.id && file.plan.generation > generation).then_some(file)
    }

    pub fn store_later_file(&self, file: AppliedFile) -> Result<()> {
        let store = self.store.clone();
        Ok(write_with_timeout(SAVE_DURATION_MAX, move || store.store_file(file).map_err(std::io::Error::other))?)
    }

    pub fn reload_configuration(&mut self, host: &SystemHost, peers: &mut Peers, telemetry: &Telemetry) {
        let path = peers.configuration.path.clone();
        let cause = match self.apply_file(host, peers, telemetry) {
            Ok(unapplied) if unapplied.is_empty() => {
                tracing::info!("reloaded {}", path.display());
                None
            }
            Ok(unapplied) => {
                let cause = format!("a restart is needed for {}", unapplied.join(", "));
                tracing::error!("did not apply all of {}: {cause}", path.display());
                Some(cause)
            }
            Err(error) => {
                tracing::error!("keeping the previous configuration: {error:#}");
                Some(format!("{error:#}"))
            }
        };
        self.is_incomplete = cause.is_some();
        telemetry.observer.set_alarm(AlarmKind::ReloadIncomplete, cause);
    }

    /// Returns the host's file, or `None` if the node ignores that because it has a later generation. It then refuses an edit,
    /// which may revoke a key.
    fn read_used_file(&self, path: &Path) -> Result<Option<String>> {
        let (file_hash, mut known_hash) = (hash_file(path).ok(), self.file_hash.lock());
        let text = select_node_text(path, &self.node.name, Some(&self.data_directory))?;
        let is_ignored =
            read_text(path)? != text && read_stored_text(&self.data_directory).is_some_and(|it| it == text);
        ensure!(
            file_hash == *known_hash || !is_ignored,
            "{} has changed, but this node has a later generation: copy the newest file to this host",
            path.display()
        );
        *known_hash = file_hash;
        Ok((!is_ignored).then_some(text))
    }

    /// Gives the node of `host` the operator keys of `new`, and tells its checkpoint file of the keys that `replace_keys` replaces.
    pub fn adopt_keys(&self, old: &Configuration, new: &Configuration, host: &SystemHost, replace_keys: impl FnOnce()) {
        if new.operators != old.operators {
            host.get_node().command_mailbox.set_signers(new.operators.list_signer_ids());
            let has_new_key = new.operator_public_key != old.operator_public_key;
            tracing::info!(
                "{}",
                if has_new_key { "the operator has a new key" } else { "the named keys have changed" }
            );
        }
        let mut updates = host.get_store().lock_updates();
        replace_keys();
        let is_replaced =
            |node: &NodeConfiguration| old.find_node(node.id).is_some_and(|it| it.public_key != node.public_key);
        if self.node.kind == NodeKind::Replica && new.nodes.iter().any(is_replaced) {
            updates.signing_keys.push(new.cluster.list_signing_keys(self.node.id));
            host.get_store().request_save();
        }
    }

    /// Returns the changes that need a restart. They do not hold back the others: a replaced key must stop being valid.
    fn apply_file(&self, host: &SystemHost, peers: &mut Peers, telemetry: &Telemetry) -> Result<Vec<String>> {
        let old = peers.configuration.clone();
        let old_file = SettingsFile::parse_text(&old.text)?;
        let host_text = self.read_used_file(&old.path)?;
        let text = host_text.clone().unwrap_or_else(|| old.text.clone());
        let generation = AppliedFile::parse_text(&text)?.map_or(0, |file| file.plan.generation);
        let [new_id, old_id] = [old.validate_revision(&text, &self.registry)?, old.cluster.id].map(hex::encode);
        ensure!(
            new_id == old_id,
            "{} is of another cluster: cluster_id is {new_id}, expected {old_id}",
            old.path.display()
        );
        // The disk has failed to store the running generation, and the keys of an earlier one may have been revoked since.
        ensure!(
            generation >= old.plan.generation,
            "{} is of generation {generation}, but this node has a later generation: copy the newest file to this host",
            old.path.display()
        );
        let file = SettingsFile::parse_text(&text)?;
        let merged_text = old_file.merge_reloadable_settings(&file, &self.node)?;
        let (running, configured) =
            (SettingsFile::parse_text(&merged_text)?.list_settings(&self.node), file.list_settings(&self.node));
        let describe_difference =
            |Difference { name, running, configured }| format!("{name} = {configured} (running: {running})");
        let mut unapplied: Vec<_> =
            running.list_differences(&configured).into_iter().map(describe_difference).collect();
        if unapplied.is_empty() && generation > old.plan.generation {
            unapplied.push(format!("generation {generation}"));
        }
        let new = Arc::new(old.parse_revision(if unapplied.is_empty() { &text } else { &merged_text })?);
        if hash_library(&new) != self.library_hash {
            unapplied.push("the new contents of controller_library".into());
        }
        let replaced_peers: Vec<_> =
            new.get_peers(self.node.id).filter(|peer| peer.public_key != old.get_node(peer.id).public_key).collect();
        for peer in &replaced_peers {
            Keyring::new(new.cluster.id, self.node.id, &self.secret_key, [(peer.id, peer.public_key)])
                .with_context(|| format!("cannot replace the key of {}", peer.name))?;
        }

        self.adopt_keys(&old, &new, host, || {
            for peer in replaced_peers {
                let result = host.get_node().keyring.replace_public_key(&self.secret_key, peer.id, &peer.public_key);
                result.expect("a keyring has been created with this key");
                tracing::info!("{} has a new key", peer.name);
            }
        });
        *self.current_configuration.lock() = new.clone();
        peers.replace_configuration(new.clone());
        peers.refresh_addresses(host);
        telemetry.note_configuration(&new, running);
        if unapplied.is_empty() && host_text.is_some() {
            self.store_configuration(&new);
        }
        Ok(unapplied)
    }
}
