//! The management requests of `quorumloop apply`, and a node's answers to them.

use crate::configuration::plan::SignatureScope;
use crate::configuration::stored::AppliedFile;
use crate::management::{Handlers, Request};
use crate::{Configuration, NodeConfiguration, NodeKind};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_engine::{Node, Shard, hash_state};
use quorumloop_node::CheckpointFile;
use quorumloop_wire::{ClusterId, LoopId, SecretKey, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop apply 1";
/// Of a configuration file, in one request. Its hexadecimal form fits the limit of a request.
pub const UPLOAD_CHUNK_SIZE: usize = 96 << 10;
/// Of a configuration file or of certificates, in one response.
const DOWNLOAD_CHUNK_SIZE: usize = 1 << 20;
pub const FILE_SIZE_MAX: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub struct GenerationRequest;

impl Request for GenerationRequest {
    const NAME: &'static str = "generation";
    type Response = GenerationReport;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct GenerationReport {
    /// Of the newest configuration that the node has, which it may not run yet.
    pub generation: u32,
    /// See [`AppliedTable::compute_digest`](crate::configuration::plan::AppliedTable::compute_digest).
    pub digest: String,
    /// The generation of each running shard of which the replica has saved a new certificate for every loop.
    pub settled_shards: BTreeMap<ShardId, u32>,
    /// By node name: [`hash_key`] of the key that a replica accepts, reloads included.
    pub key_hashes: BTreeMap<String, u64>,
}

/// The response has the node's newest configuration file from `offset`, and is empty at its end.
#[derive(Serialize, Deserialize)]
pub struct DownloadRequest {
    pub offset: usize,
}

impl Request for DownloadRequest {
    const NAME: &'static str = "download_configuration";
    type Response = Bytes;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Bytes(#[serde(with = "hex")] pub Vec<u8>);

/// What only the operator may ask for. A replayed order changes nothing, because no older generation is stored.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// The node stores the file once it has all `size` bytes.
    Upload { file_hash: u64, size: usize, offset: usize, bytes: Bytes },
    /// Fails unless the file at `path`, relative to the node's configuration file, has `file_hash`.
    CheckLibrary { path: PathBuf, file_hash: u64 },
    /// The response has saved certificates from `first_loop` on, and is empty after the last.
    ReadCertificates { first_loop: LoopId },
}

#[derive(Serialize, Deserialize)]
pub struct SignedOrder {
    json: String,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Request for SignedOrder {
    const NAME: &'static str = "apply";
    type Response = BTreeMap<LoopId, Bytes>;
}

impl SignedOrder {
    pub fn new(order: &Order, cluster_id: &ClusterId, operator_key: &SecretKey) -> Result<Self> {
        let json = serde_json::to_string(order)?;
        let sign = SignatureScope { context: SIGNATURE_CONTEXT, cluster_id }.create_signer(operator_key)?;
        Ok(Self { signature: sign(&json), json })
    }
}

pub fn hash_key(node: &NodeConfiguration) -> u64 {
    hash_state(&node.public_key.signing)
}

pub fn hash_file(path: &Path) -> Result<u64> {
    Ok(hash_state(&std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?))
}

pub fn read_certificates(data_directory: &Path, cluster_id: &ClusterId) -> Result<BTreeMap<LoopId, Vec<u8>>> {
    Ok(CheckpointFile::decode(&std::fs::read(CheckpointFile::get_path(data_directory))?, cluster_id)?.certificates)
}

/// Keeps a node's `applied.toml`.
pub struct ConfigurationStore {
    data_directory: PathBuf,
    configuration_directory: PathBuf,
    name: String,
    newest: Mutex<Option<Arc<AppliedFile>>>,
    /// Held from the check of a file until it is on the disk.
    write_lock: Mutex<()>,
    /// The hash of a file that is being uploaded, and its bytes so far.
    upload: Mutex<(u64, Vec<u8>)>,
}

impl ConfigurationStore {
    pub fn new(configuration: &Configuration, node: &NodeConfiguration, data_directory: &Path) -> Self {
        Self {
            data_directory: data_directory.into(),
            configuration_directory: configuration.get_directory(),
            name: node.name.clone(),
            newest: Mutex::default(),
            write_lock: Mutex::default(),
            upload: Mutex::default(),
        }
    }

    /// Stores `file`, unless the node has a later or a conflicting one. The node reports it even if the write fails.
    pub fn store_file(&self, file: AppliedFile) -> Result<()> {
        let (_guard, file) = (self.write_lock.lock(), Arc::new(file));
        let stored = AppliedFile::read_from_directory(&self.data_directory, &file.cluster_id);
        let newest = self.newest.lock().clone();
        newest.as_deref().into_iter().chain(&stored).try_for_each(|other| file.check_succession(other))?;
        *self.newest.lock() = Some(file.clone());
        match stored.is_some_and(|stored| stored.text == file.text) {
            true => Ok(()),
            false => file.write_to_directory(&self.data_directory),
        }
    }

    fn get_newest_file(&self) -> Result<Arc<AppliedFile>> {
        self.newest.lock().clone().context("the node is starting")
    }

    fn receive_chunk(&self, file_hash: u64, size: usize, offset: usize, bytes: &[u8], node: &Node) -> Result<()> {
        let mut upload = self.upload.lock();
        if offset == 0 {
            *upload = (file_hash, Vec::new());
        }
        ensure!((upload.0, upload.1.len()) == (file_hash, offset), "another upload has interrupted this one");
        ensure!(size <= FILE_SIZE_MAX, "the file has {size} bytes, expected at most {FILE_SIZE_MAX}");
        upload.1.extend(bytes);
        if upload.1.len() < size {
            return Ok(());
        }
        let text = String::from_utf8(std::mem::take(&mut upload.1))?;
        let file = AppliedFile::parse_text(&text)?.context("the file has no table `applied`")?;
        ensure!(file.cluster_id == node.cluster.id, "the file has another cluster_id");
        ensure!(file.plan.node_ids.contains_key(&self.name), "the file has no node {}", self.name);
        // A file of the same generation can have later keys than this one, which may be replayed.
        let newest = AppliedFile::read_from_directory(&self.data_directory, &file.cluster_id);
        if newest.is_some_and(|newest| newest.plan == file.plan) {
            return Ok(());
        }
        let generation = file.plan.generation;
        self.store_file(file)?;
        tracing::info!("stored generation {generation} of the configuration, which takes effect at the next start");
        Ok(())
    }

    fn execute_order(&self, order: Order, node: &Node) -> Result<BTreeMap<LoopId, Bytes>> {
        match order {
            Order::Upload { file_hash, size, offset, bytes } => {
                self.receive_chunk(file_hash, size, offset, &bytes.0, node)?
            }
            Order::CheckLibrary { path, file_hash } => {
                let path = self.configuration_directory.join(path);
                ensure!(hash_file(&path)? == file_hash, "{} differs from the operator's", path.display());
            }
            Order::ReadCertificates { first_loop } => {
                let certificates = read_certificates(&self.data_directory, &node.cluster.id)?.split_off(&first_loop);
                let count = DOWNLOAD_CHUNK_SIZE / certificates.values().map(Vec::len).fold(1, usize::max);
                return Ok(certificates.into_iter().take(count).map(|(id, bytes)| (id, Bytes(bytes))).collect());
            }
        }
        Ok(BTreeMap::new())
    }

    /// `configuration` is that of the latest reload.
    pub fn add_handlers(
        self: Arc<Self>,
        handlers: &mut Handlers,
        node: &Node,
        configuration: Arc<Mutex<Arc<Configuration>>>,
    ) {
        super::running::add_running_handler(handlers, configuration.clone());
        let (store, own_node, current) = (self.clone(), node.clone(), configuration.clone());
        handlers.add_handler(move |GenerationRequest| {
            let is_settled = |shard: &&Shard| shard.loops.clone().all(|id| own_node.start_conditions.is_settled(id));
            let settled_shards = own_node.get_shards().filter(is_settled).map(|shard| (shard.id, shard.generation));
            let file = store.get_newest_file()?;
            let (generation, digest) = (file.plan.generation, file.table.compute_digest());
            let current = current.lock().clone();
            let is_replica = current.get_node(own_node.get_id()).kind == NodeKind::Replica;
            let key_hashes =
                current.nodes.iter().filter(|_| is_replica).map(|node| (node.name.clone(), hash_key(node)));
            Ok(GenerationReport {
                generation,
                digest,
                settled_shards: settled_shards.collect(),
                key_hashes: key_hashes.collect(),
            })
        });
        let store = self.clone();
        handlers.add_handler(move |DownloadRequest { offset }| {
            let file = store.get_newest_file()?;
            Ok(Bytes(file.text.bytes().skip(offset).take(DOWNLOAD_CHUNK_SIZE).collect()))
        });
        let node = node.clone();
        handlers.add_handler(move |SignedOrder { json, signature }| {
            let scope = SignatureScope { context: SIGNATURE_CONTEXT, cluster_id: &node.cluster.id };
            let key = configuration.lock().operator_public_key;
            ensure!(scope.create_verifier(&key)?(&json, &signature), "the node has another operator_public_key");
            self.execute_order(serde_json::from_str(&json)?, &node)
        });
    }
}
