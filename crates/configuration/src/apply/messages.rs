//! The management requests of `quorumloop apply`, and a node's answers to them.

use super::revoked_keys::update_revoked_keys;
use crate::configuration::file::RootTable;
use crate::configuration::plan::{Plan, SignatureScope};
use crate::configuration::stored::{AppliedFile, is_same_directory};
use crate::management::{Handlers, Request};
use crate::{Configuration, NodeConfiguration, NodeKind};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_engine::{Acknowledgement, Layout, Shard, hash_state};
use quorumloop_node::{CheckpointFile, CurrentHost, write_join_certificates};
use quorumloop_wire::{ClusterId, LoopId, NodeId, SecretKey, ShardId, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop apply 1";
/// Of a configuration file, in one request. Its hexadecimal form fits the limit of a request.
const UPLOAD_CHUNK_SIZE: usize = 96 << 10;
/// The files that a node receives at once.
const UPLOAD_COUNT_MAX: usize = 4;
/// Of a configuration file or of certificates, in one response.
pub const DOWNLOAD_CHUNK_SIZE: usize = 1 << 20;
pub const FILE_SIZE_MAX: usize = 64 << 20;
pub const DATA_DIRECTORY_REMEDY: &str =
    "`apply` moves no data: stop each node, move its directory, edit the file on its host, and start it again";

/// Passes a file to the node's main thread.
type ChangeExecutor = dyn Fn(AppliedFile, ChangeAction) -> Result<Transition> + Send + Sync;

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
    /// See [`Plan::compute_digest`].
    pub digest: String,
    /// The generation of each running shard of which the replica has saved a new certificate for every loop.
    pub settled_shards: BTreeMap<ShardId, u32>,
    /// By node name: [`hash_key`] of the key that a replica accepts, reloads included.
    pub key_hashes: BTreeMap<String, u64>,
    /// `None` from a release that takes a change only at its start.
    #[serde(default)]
    pub running_generation: Option<u32>,
    /// The shards in which the replica has joined every loop.
    #[serde(default)]
    pub started_shards: BTreeSet<ShardId>,
    /// For each shard with a replacement, of which the replica is or was a member.
    #[serde(default)]
    pub acknowledgements: BTreeMap<ShardId, Acknowledgement>,
    /// See [`update_revoked_keys`].
    #[serde(default)]
    pub revoked_keys: Vec<u64>,
}

impl GenerationReport {
    pub fn has_settled(&self, shard: &Shard) -> bool {
        self.settled_shards.get(&shard.id) == Some(&shard.generation)
    }
}

/// Has the incoming member of a shard copy what its peers keep besides the states. The response says what it is doing, or is `None`
/// once it has all.
#[derive(Serialize, Deserialize)]
pub struct HandoverRequest(pub ShardId);

impl Request for HandoverRequest {
    const NAME: &'static str = "handover";
    type Response = Option<String>;
}

/// Has a replica copy what some spares have of the loops without a shard.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveOrder {
    /// Differs for each `apply`, so that no earlier result counts for it.
    pub nonce: Time,
    pub spare_ids: Vec<NodeId>,
}

/// Has an [`ArchiveOrder`]. The response is that of a [`HandoverRequest`].
#[derive(Serialize, Deserialize)]
pub struct ArchiveRequest(pub SignedOrder);

impl ArchiveRequest {
    pub fn open_order(&self, configuration: &Configuration) -> Result<ArchiveOrder> {
        self.0.verify_order(configuration)
    }
}

impl Request for ArchiveRequest {
    const NAME: &'static str = "archive";
    type Response = Option<String>;
}

/// The response has the node's configuration file from `offset`, and is empty at its end.
#[derive(Serialize, Deserialize)]
pub struct DownloadRequest {
    pub offset: usize,
    /// Selects the file that the node runs, and not a later one that it has only stored.
    #[serde(default)]
    pub selects_running: bool,
}

impl Request for DownloadRequest {
    const NAME: &'static str = "download_configuration";
    type Response = Bytes;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Bytes(#[serde(with = "hex")] pub Vec<u8>);

/// A part of a file of `size` bytes.
#[derive(Serialize, Deserialize)]
pub struct Chunk {
    file_hash: u64,
    size: usize,
    offset: usize,
    bytes: Bytes,
    /// The only node that may take it, so that a faulty replica cannot pass on the upload of an `apply` that then gives up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recipient: Option<String>,
}

impl Chunk {
    pub fn with_recipient(self, node: &NodeConfiguration) -> Self {
        Self { recipient: Some(node.name.clone()), ..self }
    }
}

pub fn split_bytes(bytes: &[u8]) -> impl Iterator<Item = Chunk> {
    let (file_hash, size) = (hash_state(bytes), bytes.len());
    let chunks = (0..).step_by(UPLOAD_CHUNK_SIZE).zip(bytes.chunks(UPLOAD_CHUNK_SIZE));
    chunks.map(move |(offset, bytes)| Chunk { file_hash, size, offset, bytes: Bytes(bytes.into()), recipient: None })
}

/// How a running node gets to another generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transition {
    /// While it runs, or it has that generation already.
    Live,
    /// With the cause.
    Restart(String),
    /// That generation does not have the node.
    Stop,
    /// The node has not looked at the file, because its process is ending.
    Stopping,
}

/// What a node's main thread is asked to do with a signed file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeAction {
    Check,
    Activate { allows_restart: bool },
}

/// A replayed one changes nothing, because a node activates only its newest file, and only once.
#[derive(Serialize, Deserialize)]
pub enum ChangeOrder {
    /// The response to the last chunk is the transition that the file would take.
    Check(Chunk),
    /// Runs the stored file, whose table has `digest`.
    Activate { digest: String, allows_restart: bool },
}

/// Has a [`ChangeOrder`].
#[derive(Serialize, Deserialize)]
pub struct SignedChange(pub SignedOrder);

impl Request for SignedChange {
    const NAME: &'static str = "change";
    type Response = Option<Transition>;
}

/// What only the operator may ask for. A replayed order changes nothing, because no older generation is stored.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// The node stores the file once it has all of it.
    Upload(Chunk),
    /// Fails unless the file at `path`, relative to the node's configuration file, has `file_hash`.
    CheckLibrary { path: PathBuf, file_hash: u64 },
    /// The response has saved certificates from `first_loop` on, and is empty after the last.
    ReadCertificates { first_loop: LoopId },
    /// The replica starts to write its newest certificates.
    SaveCertificates,
    /// The incoming member of the shard stores the [`CheckpointFile`] once it has all of it.
    StoreCertificates(ShardId, Chunk),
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
    pub fn new(order: &impl Serialize, cluster_id: &ClusterId, operator_key: &SecretKey) -> Result<Self> {
        let json = serde_json::to_string(order)?;
        let sign = SignatureScope { context: SIGNATURE_CONTEXT, cluster_id }.create_signer(operator_key)?;
        Ok(Self { signature: sign(&json), json })
    }

    fn open_order<T: DeserializeOwned>(&self, configuration: &Mutex<Arc<Configuration>>) -> Result<T> {
        let configuration = configuration.lock().clone();
        self.verify_order(&configuration)
    }

    fn verify_order<T: DeserializeOwned>(&self, configuration: &Configuration) -> Result<T> {
        let scope = SignatureScope { context: SIGNATURE_CONTEXT, cluster_id: &configuration.cluster.id };
        let verify = scope.create_verifier(&configuration.operator_public_key)?;
        ensure!(verify(&self.json, &self.signature), "the node has another operator_public_key");
        Ok(serde_json::from_str(&self.json)?)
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
    node_name: String,
    data_directory: PathBuf,
    /// The `data_directory` of the host's file, unless the node has a directory of its own.
    parent_directory: Option<PathBuf>,
    configuration_path: PathBuf,
    cluster_id: ClusterId,
    newest: Mutex<Option<Arc<AppliedFile>>>,
    /// Held from the check of a file until it is on the disk.
    write_lock: Mutex<()>,
    revoked_keys: Mutex<Vec<u64>>,
    /// The hash of each file that is being uploaded, and its bytes so far.
    uploads: Mutex<VecDeque<(u64, Vec<u8>)>>,
}

impl ConfigurationStore {
    pub fn new(configuration: &Configuration, node_name: &str, data_directory: &Path) -> Self {
        Self {
            node_name: node_name.into(),
            data_directory: data_directory.into(),
            parent_directory: data_directory.parent().filter(|&it| it == configuration.data_directory).map(Into::into),
            configuration_path: configuration.path.clone(),
            cluster_id: configuration.cluster.id,
            newest: Mutex::default(),
            write_lock: Mutex::default(),
            revoked_keys: Mutex::default(),
            uploads: Mutex::default(),
        }
    }

    /// Stores `file`, unless the node has a later or a conflicting one. The node reports it even if the write fails.
    pub fn store_file(&self, file: AppliedFile) -> Result<()> {
        let (_guard, file) = (self.write_lock.lock(), Arc::new(file));
        let stored = AppliedFile::read_from_directory(&self.data_directory, &file.cluster_id);
        let newest = self.newest.lock().clone();
        newest.as_deref().into_iter().chain(&stored).try_for_each(|other| file.check_succession(other))?;
        *self.newest.lock() = Some(file.clone());
        // This is first, so that a crash loses no revocation. A failure must not keep the revoked key in the stored file.
        let result = update_revoked_keys(&self.data_directory, stored.as_ref(), &file);
        if !file.is_in_directory(&self.data_directory) {
            file.write_to_directory(&self.data_directory)?;
        }
        *self.revoked_keys.lock() = result?;
        Ok(())
    }

    /// True if the node has a later generation than `plan`.
    pub fn has_later_file(&self, plan: &Plan) -> bool {
        self.get_newest_file().is_ok_and(|file| file.plan.generation > plan.generation)
    }

    /// Returns the layout of a stored generation after `running`, if that converts the loops' states.
    pub fn find_deferred_layout(&self, running: &Plan) -> Option<Layout> {
        let get_layout = |plan: &Plan| plan.descriptors[0].get_layout();
        let newest = self.get_newest_file().ok().filter(|file| file.plan.generation > running.generation);
        newest.map(|file| get_layout(&file.plan)).filter(|layout| !layout.has_same_program(&get_layout(running)))
    }

    /// A host that got `file` would start the node in an empty directory, without any command or trip.
    fn check_data_directory(&self, file: &AppliedFile) -> Result<()> {
        let Some(parent_directory) = &self.parent_directory else { return Ok(()) };
        let directory = RootTable::parse_text(&file.text)?.get_data_directory(&self.configuration_path);
        ensure!(
            is_same_directory(&directory, parent_directory),
            "data_directory is {}, but its data is in {}. {DATA_DIRECTORY_REMEDY}",
            directory.display(),
            parent_directory.display()
        );
        Ok(())
    }

    fn get_newest_file(&self) -> Result<Arc<AppliedFile>> {
        self.newest.lock().clone().context("the node is starting")
    }

    /// Returns the file once `chunk` completes it.
    fn receive_bytes(&self, Chunk { file_hash, size, offset, bytes, recipient }: Chunk) -> Result<Option<Vec<u8>>> {
        ensure!(recipient.is_none_or(|name| name == self.node_name), "the order is for another node");
        ensure!(size <= FILE_SIZE_MAX, "the file has {size} bytes, expected at most {FILE_SIZE_MAX}");
        let mut uploads = self.uploads.lock();
        let index = uploads.iter().position(|(hash, received)| (*hash, received.len()) == (file_hash, offset));
        let mut received = index.and_then(|index| uploads.remove(index)).unwrap_or_default().1;
        ensure!(received.len() == offset, "other uploads have interrupted this one");
        received.extend(bytes.0);
        if received.len() < size {
            uploads.truncate(UPLOAD_COUNT_MAX - 1);
            uploads.push_front((file_hash, received));
            return Ok(None);
        }
        Ok(Some(received))
    }

    /// As [`Self::receive_bytes`], for a configuration file.
    fn receive_chunk(&self, chunk: Chunk) -> Result<Option<AppliedFile>> {
        let Some(received) = self.receive_bytes(chunk)? else { return Ok(None) };
        let file =
            AppliedFile::parse_text(&String::from_utf8(received)?)?.context("the file has no table `applied`")?;
        ensure!(file.cluster_id == self.cluster_id, "the file has another cluster_id");
        self.check_data_directory(&file)?;
        Ok(Some(file))
    }

    fn store_upload(&self, file: AppliedFile, execute_change: &ChangeExecutor) -> Result<()> {
        // A file of the same generation can have later keys than this one, which may be replayed.
        let newest = AppliedFile::read_from_directory(&self.data_directory, &file.cluster_id);
        if newest.is_some_and(|newest| newest.plan == file.plan) {
            return Ok(());
        }
        // The node may have missed the check of this `apply`, and stores only a file with which it can start.
        ensure!(execute_change(file.clone(), ChangeAction::Check)? != Transition::Stopping, "it is stopping");
        let generation = file.plan.generation;
        self.store_file(file)?;
        tracing::info!("stored generation {generation} of the configuration");
        Ok(())
    }

    /// Returns the file that `order` is about, and what to do with it. Returns `None` if the file is not complete yet.
    fn select_change(&self, order: ChangeOrder) -> Result<Option<(AppliedFile, ChangeAction)>> {
        match order {
            ChangeOrder::Check(chunk) => {
                let Some(file) = self.receive_chunk(chunk)? else { return Ok(None) };
                let result = self.newest.lock().as_ref().map_or(Ok(()), |newest| file.check_succession(newest));
                result.context("another `apply` has reached it first")?;
                Ok(Some((file, ChangeAction::Check)))
            }
            ChangeOrder::Activate { digest, allows_restart } => {
                // A node must not run what a restart would take from it.
                let file = AppliedFile::read_from_directory(&self.data_directory, &self.cluster_id);
                let file = file.filter(|file| file.plan.compute_digest() == digest).context("it has another file")?;
                Ok(Some((file, ChangeAction::Activate { allows_restart })))
            }
        }
    }

    fn execute_order(
        &self,
        order: Order,
        host: &CurrentHost,
        execute_change: &ChangeExecutor,
    ) -> Result<BTreeMap<LoopId, Bytes>> {
        match order {
            Order::Upload(chunk) => {
                self.receive_chunk(chunk)?.map_or(Ok(()), |file| self.store_upload(file, execute_change))?
            }
            Order::CheckLibrary { path, file_hash } => {
                let path = self.configuration_path.with_file_name("").join(path);
                ensure!(hash_file(&path)? == file_hash, "{} differs from the operator's", path.display());
            }
            Order::SaveCertificates => host.get_host().get_store().request_save(),
            Order::StoreCertificates(shard_id, chunk) => {
                if let Some(bytes) = self.receive_bytes(chunk)? {
                    let (node, _guard) = (host.get_host().get_node().clone(), self.write_lock.lock());
                    write_join_certificates(&node, shard_id, &bytes, &self.data_directory)?;
                }
            }
            Order::ReadCertificates { first_loop } => {
                let certificates = read_certificates(&self.data_directory, &self.cluster_id)?.split_off(&first_loop);
                let count = DOWNLOAD_CHUNK_SIZE / certificates.values().map(Vec::len).fold(1, usize::max);
                return Ok(certificates.into_iter().take(count).map(|(id, bytes)| (id, Bytes(bytes))).collect());
            }
        }
        Ok(BTreeMap::new())
    }

    /// `configuration` is the one that the node runs. `execute_change` passes a file to the node's main thread.
    pub fn add_handlers(
        self: Arc<Self>,
        handlers: &mut Handlers,
        host: CurrentHost,
        configuration: Arc<Mutex<Arc<Configuration>>>,
        execute_change: impl Fn(AppliedFile, ChangeAction) -> Result<Transition> + Send + Sync + 'static,
    ) {
        let (store, current, reported_host) = (self.clone(), configuration.clone(), host.clone());
        handlers.add_handler(move |GenerationRequest| {
            let own_node = reported_host.get_host().get_node().clone();
            let has_started =
                |shard: &&Shard| shard.get_active_loops().all(|id| own_node.start_conditions.has_started(id));
            let is_settled = |shard: &&Shard| {
                // A removed loop counts only while its certificate may need a predecessor. Its step may crash for good.
                let has_predecessor =
                    own_node.cluster.predecessors.iter().any(|it| it.select_loops(&shard.loops).is_some());
                let mut loops = shard.loops.clone().filter(|id| has_predecessor || !shard.masked_loops.contains(id));
                loops.all(|id| own_node.start_conditions.is_settled(id))
            };
            let settled_shards = own_node.get_shards().filter(is_settled).map(|shard| (shard.id, shard.generation));
            let file = store.get_newest_file()?;
            let (generation, digest) = (file.plan.generation, file.plan.compute_digest());
            let current = current.lock().clone();
            let is_replica = current.get_node(own_node.get_id()).kind == NodeKind::Replica;
            let key_hashes =
                current.nodes.iter().filter(|_| is_replica).map(|node| (node.name.clone(), hash_key(node)));
            let has_node = |members: Vec<_>| members.contains(&own_node.get_id());
            let shards = own_node.cluster.shards.iter().filter(|it| it.find_former_members().is_some_and(has_node));
            let acknowledgements = shards.filter_map(|it| Some((it.id, own_node.find_acknowledgement(it.id)?)));
            Ok(GenerationReport {
                acknowledgements: acknowledgements.collect(),
                revoked_keys: store.revoked_keys.lock().clone(),
                generation,
                digest,
                settled_shards: settled_shards.collect(),
                key_hashes: key_hashes.collect(),
                running_generation: Some(own_node.cluster.generation),
                started_shards: own_node.get_shards().filter(has_started).map(|shard| shard.id).collect(),
            })
        });
        let (store, current) = (self.clone(), configuration.clone());
        handlers.add_handler(move |DownloadRequest { offset, selects_running }| {
            let cut_chunk = |text: &str| Bytes(text.bytes().skip(offset).take(DOWNLOAD_CHUNK_SIZE).collect());
            let running = current.lock().clone();
            if !selects_running {
                let newest = store.get_newest_file()?;
                // Otherwise the running file is the newer one, because it has the keys of every reload.
                if newest.plan.generation > running.plan.generation {
                    return Ok(cut_chunk(&newest.text));
                }
            }
            Ok(cut_chunk(&running.format_applied_text()?))
        });
        let execute_change = Arc::new(execute_change);
        let (store, current, execute_signed_change) = (self.clone(), configuration.clone(), execute_change.clone());
        handlers.add_handler(move |SignedChange(order)| {
            let change = store.select_change(order.open_order(&current)?)?;
            change.map(|(file, action)| execute_signed_change(file, action)).transpose()
        });
        handlers.add_handler(move |order: SignedOrder| {
            self.execute_order(order.open_order(&configuration)?, &host, &*execute_change)
        });
    }
}
