//! Moves an artifact to or from the replicas.

use super::ARTIFACT_SIZE_MAX;
use super::messages::{Chunk, FETCH_CHUNK_SIZE, FetchRequest, UPLOAD_CHUNK_SIZE, UploadRequest};
use crate::dispatch::BATCHING_TIMEOUT;
use anyhow::{Result, bail, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{
    NodeReader, ReadLimits, compute_transfer_time, read_from_nodes, repeat_request_while_busy,
};
use quorumloop_configuration::operators::get_signer_id;
use quorumloop_controller::{ArtifactHash, MODULE_MAGIC};
use quorumloop_engine::Shard;
use quorumloop_wire::{Keyring, NodeId, QUORUM_SIZE, REPLICA_COUNT, SecretKey, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// A command may name an artifact that only 3 replicas have saved once this has passed. Until then the fourth gets its
/// chance, so that one lost disk and one faulty replica usually still leave 2 copies.
pub const UPLOAD_QUORUM_DELAY: Duration = Duration::from_secs(10);
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// The last chunk also waits for the compilation and the disk.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(8);
/// Replicas that are still compiling a controller are waited for this long, until 3 have saved it.
const COMPILATION_TIMEOUT: Duration = Duration::from_secs(130);
const UPLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
enum FailureKind {
    Refusal,
    Timeout,
    Connection,
}

fn fetch_from_node(reader: &NodeReader, hash: ArtifactHash) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        let request = FetchRequest { hash, offset: bytes.len() };
        let Chunk(chunk) = reader.send_request(&request)?;
        bytes.extend(&chunk);
        ensure!(bytes.len() <= ARTIFACT_SIZE_MAX, "it sends over {ARTIFACT_SIZE_MAX} bytes");
        if chunk.len() < FETCH_CHUNK_SIZE {
            ensure!(ArtifactHash::compute(&bytes) == hash, "its copy has another SHA-256");
            return Ok(bytes);
        }
    }
}

/// Returns the artifact `hash` from the first of the replicas `node_ids` whose copy has that hash.
pub fn fetch_artifact(configuration: &Configuration, node_ids: &[NodeId], hash: ArtifactHash) -> Result<Vec<u8>> {
    let (sender, results) = channel();
    let (shared_configuration, node_ids) = (configuration.clone(), node_ids.to_vec());
    // This thread is not joined, so that a replica which does not answer costs no time.
    std::thread::Builder::new().spawn(move || {
        let nodes = Vec::from_iter(node_ids.iter().map(|&node_id| shared_configuration.get_node(node_id)));
        let send_result =
            |reader: &NodeReader| Ok(sender.send((reader.node.id, fetch_from_node(reader, hash))).is_ok());
        read_from_nodes(&shared_configuration, &nodes, ReadLimits::from_timeout(FETCH_TIMEOUT), send_result);
    })?;
    let mut failures = BTreeMap::new();
    for (node_id, result) in results {
        match result {
            Ok(bytes) => return Ok(bytes),
            Err(error) => failures.insert(node_id, describe_failure(configuration, node_id, &error)),
        };
    }
    bail!("no replica has sent the artifact {hash:.12} ({})", Vec::from_iter(failures.into_values()).join("; "))
}

fn describe_failure(configuration: &Configuration, node_id: NodeId, error: &anyhow::Error) -> String {
    format!("{}: {}", configuration.get_node(node_id).name, format!("{error:#}").replace(char::is_control, " "))
}

/// Returns once the replica `node_id` has compiled the artifact `bytes` and has it on its disk. `key` is an operator's.
pub fn upload_artifact(configuration: &Configuration, key: &SecretKey, node_id: NodeId, bytes: &[u8]) -> Result<()> {
    let (cluster_id, node) = (configuration.cluster.id, configuration.get_node(node_id));
    let (keyring, signer) = (Keyring::new(cluster_id, 0, key, [])?, get_signer_id(&key.derive_public_key()));
    let (hash, size) = (ArtifactHash::compute(bytes), bytes.len());
    for (offset, chunk) in (0..).step_by(UPLOAD_CHUNK_SIZE).zip(bytes.chunks(UPLOAD_CHUNK_SIZE)) {
        let mut request = UploadRequest { hash, size, offset, bytes: chunk.into(), signer, signature: Vec::new() };
        request.signature = keyring.sign_bytes(&request.get_signed_bytes(&cluster_id, node_id)).into();
        if repeat_request_while_busy(configuration, node, &request, UPLOAD_TIMEOUT, UPLOAD_TIMEOUT)? {
            return Ok(());
        }
    }
    bail!("it has not confirmed the last chunk")
}

/// Uploads each artifact to the replicas of its shard. It returns once all 4 have saved it, or after
/// [`UPLOAD_QUORUM_DELAY`] without progress. For each of `uploads` that fewer than 3 have saved, the result has what the others said.
/// `note_delay` is called once, with what a replica said, if the fourth is being waited for.
pub fn upload_to_shards(
    configuration: &Configuration,
    key: &SecretKey,
    uploads: &[(Arc<[u8]>, &Shard)],
    note_delay: impl FnOnce(&str),
) -> Result<Vec<Result<(), Vec<String>>>> {
    upload_with_progress(configuration, key, uploads, note_delay, |_| ())
}

/// As [`upload_to_shards`]. Whenever the remaining uploads stall, `note_saved` gets the indexes of those that 4 replicas have saved
/// since its last call.
pub(crate) fn upload_with_progress(
    configuration: &Configuration,
    key: &SecretKey,
    uploads: &[(Arc<[u8]>, &Shard)],
    note_delay: impl FnOnce(&str),
    mut note_saved: impl FnMut(Vec<usize>),
) -> Result<Vec<Result<(), Vec<String>>>> {
    let (mut deadline, (sender, results)) = (Instant::now() + UPLOAD_QUORUM_DELAY, channel());
    let hashes = Vec::from_iter(uploads.iter().map(|(bytes, _)| ArtifactHash::compute(bytes)));
    let mut queues = BTreeMap::<NodeId, BTreeMap<ArtifactHash, Arc<[u8]>>>::new();
    for ((bytes, shard), &hash) in uploads.iter().zip(&hashes) {
        shard.replicas.iter().for_each(|&node_id| _ = queues.entry(node_id).or_default().insert(hash, bytes.clone()));
    }
    let shared_configuration = Arc::new(configuration.clone());
    for (node_id, mut queue) in queues {
        let (configuration, key, sender) = (shared_configuration.clone(), key.clone(), sender.clone());
        // It ends with its queue, or once nobody receives its results.
        std::thread::Builder::new().spawn(move || {
            let mut is_awaited = true;
            while is_awaited && !queue.is_empty() {
                queue.retain(|&hash, bytes| {
                    let result = upload_artifact(&configuration, &key, node_id, bytes);
                    let failure = result.as_ref().err().map(|error| describe_failure(&configuration, node_id, error));
                    let kind = match result.as_ref().err().and_then(|error| error.downcast_ref()).map(io::Error::kind) {
                        None => FailureKind::Refusal,
                        Some(io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock) => FailureKind::Timeout,
                        Some(_) => FailureKind::Connection,
                    };
                    is_awaited &= sender.send(((node_id, hash), failure.map(|text| (text, kind)))).is_ok();
                    is_awaited && result.is_err()
                });
                std::thread::sleep(UPLOAD_RETRY_INTERVAL);
            }
        })?;
    }
    let (mut answers, mut note_delay) = (BTreeMap::<_, Option<(String, FailureKind)>>::new(), Some(note_delay));
    let (mut open_indexes, mut saved_counts) = (Vec::from_iter(0..uploads.len()), BTreeMap::<_, usize>::new());
    let (mut saved_indexes, mut saved_at) = (Vec::new(), Instant::now());
    while !open_indexes.is_empty() {
        if !saved_indexes.is_empty() && saved_at.elapsed() >= BATCHING_TIMEOUT {
            note_saved(std::mem::take(&mut saved_indexes));
        }
        if let Ok((upload, failure)) = results.recv_timeout(UPLOAD_RETRY_INTERVAL / 10) {
            // A replica saves one artifact after another. One that is faulty cannot prolong the wait by itself.
            let saved_count = saved_counts.entry(upload.1).or_default();
            *saved_count += usize::from(failure.is_none());
            if failure.is_none() && *saved_count == WEAK_QUORUM_SIZE && uploads.len() > 1 {
                deadline = Instant::now() + UPLOAD_QUORUM_DELAY;
            }
            answers.insert(upload, failure);
        }
        open_indexes.retain(|&index| {
            let known = uploads[index].1.replicas.iter().filter_map(|&node_id| answers.get(&(node_id, hashes[index])));
            let saved_count = known.clone().filter(|failure| failure.is_none()).count();
            if let Some((text, _)) = known.clone().flatten().next().filter(|_| saved_count == QUORUM_SIZE) {
                note_delay.take().into_iter().for_each(|note_delay| note_delay(text));
            }
            if saved_count == REPLICA_COUNT {
                saved_indexes.push(index);
                saved_at = Instant::now();
            }
            // A replica that compiles, or is behind a slow link, lets the request time out. One that is down refuses the connection.
            let bytes = &uploads[index].0;
            let compilation_time = if bytes.starts_with(MODULE_MAGIC) { COMPILATION_TIMEOUT } else { Duration::ZERO };
            let may_be_slow = deadline.elapsed() < compilation_time + compute_transfer_time(2 * bytes.len())
                && known.clone().flatten().filter(|(_, kind)| *kind != FailureKind::Timeout).count() < WEAK_QUORUM_SIZE;
            saved_count < REPLICA_COUNT
                && (Instant::now() < deadline || saved_count < QUORUM_SIZE && may_be_slow)
                && known.flatten().filter(|(_, kind)| *kind == FailureKind::Refusal).count() < WEAK_QUORUM_SIZE
        });
    }
    let create_result = |((_, shard), &hash): (&(_, &Shard), _)| {
        let describe_replica = |&node_id: &NodeId| match answers.get(&(node_id, hash)) {
            Some(failure) => failure.as_ref().map(|(text, _)| text.clone()),
            None => Some(format!("{}: no answer", configuration.get_node(node_id).name)),
        };
        // A summary shows only the first, and two refusals end the wait for the others.
        let mut replicas = shard.replicas.clone();
        replicas.sort_by_key(|&node_id| !answers.contains_key(&(node_id, hash)));
        let failures = Vec::from_iter(replicas.iter().filter_map(describe_replica));
        if failures.len() <= REPLICA_COUNT - QUORUM_SIZE { Ok(()) } else { Err(failures) }
    };
    Ok(uploads.iter().zip(&hashes).map(create_result).collect())
}
