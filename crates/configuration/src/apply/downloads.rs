//! Reads files and certificates from replicas, of which one may send too much, too slowly, or a file that expands when it is parsed.

use super::messages::{
    Bytes, DOWNLOAD_CHUNK_SIZE, DownloadRequest, FILE_SIZE_MAX, GenerationRequest, Order, SignedOrder,
};
use crate::configuration::file::RootTable;
use crate::configuration::plan::AppliedTable;
use crate::management::{NodeReader, ReadLimits, read_from_cluster_nodes, repeat_request_while_busy};
use crate::{Configuration, NodeConfiguration};
use anyhow::{Result, ensure};
use quorumloop_controller::STATE_SIZE_MAX;
use quorumloop_wire::{Certificate, ClusterId, LoopId, PublicKey, SecretKey};
use std::collections::BTreeMap;
use std::time::Duration;

pub const READ_LIMITS: ReadLimits = ReadLimits::from_timeout(Duration::from_secs(5));

/// Returns the size up to which one replica's file is parsed, if other nodes have one of `known_size` bytes. TOML takes many times
/// its size in memory.
pub fn compute_plausible_size(known_size: usize) -> usize {
    (2 * known_size + (1 << 20)).min(FILE_SIZE_MAX)
}

/// Returns the file that a node runs if `selects_running`, or else its newest one.
pub fn read_chunks(
    selects_running: bool,
    size_max: usize,
    send_request: impl Fn(&DownloadRequest) -> Result<Bytes>,
) -> Result<String> {
    let mut bytes = Vec::new();
    loop {
        let Bytes(chunk) = send_request(&DownloadRequest { offset: bytes.len(), selects_running })?;
        bytes.extend(&chunk);
        ensure!(bytes.len() <= size_max, "its file has more than {size_max} bytes");
        // Only the last chunk is short, so a faulty node cannot prolong this with small ones.
        if chunk.len() < DOWNLOAD_CHUNK_SIZE {
            return Ok(String::from_utf8(bytes)?);
        }
    }
}

impl Configuration {
    /// Returns the generation of the newest file that `node` claims to have, which it may not run yet.
    pub fn fetch_stored_generation(&self, node: &NodeConfiguration) -> Result<u32> {
        let timeout = READ_LIMITS.timeout;
        Ok(repeat_request_while_busy(self, node, &GenerationRequest, timeout, timeout)?.generation)
    }
}

/// Leaves the descriptors unparsed, since a few bytes of those can name millions of loops.
pub fn find_applied_table(text: &str) -> Option<AppliedTable> {
    RootTable::parse_text(text).ok()?.applied
}

/// Returns the file of each of `replicas`, if `operator_key` has signed its table `applied` or another replica has the same table.
pub fn download_texts(
    cluster_id: &ClusterId,
    operator_key: &PublicKey,
    replicas: &[&NodeConfiguration],
    selects_running: bool,
) -> Vec<Option<String>> {
    let read_text =
        |reader: &NodeReader| read_chunks(selects_running, FILE_SIZE_MAX, |request| reader.send_request(request));
    let results = read_from_cluster_nodes(cluster_id, replicas, |_| 0, READ_LIMITS, read_text);
    let mut sizes = Vec::from_iter(results.iter().flatten().map(String::len));
    sizes.sort_unstable();
    let size_max = sizes.iter().nth_back(1).map_or(FILE_SIZE_MAX, |&size| compute_plausible_size(size));
    let texts = Vec::from_iter(results.into_iter().map(|result| result.ok().filter(|text| text.len() <= size_max)));
    let mut tables_by_text = BTreeMap::new();
    for text in texts.iter().flatten() {
        tables_by_text.entry(text).or_insert_with(|| find_applied_table(text));
    }
    let tables = Vec::from_iter(texts.iter().map(|text| tables_by_text[text.as_ref()?].as_ref()));
    let is_trusted = |table: &AppliedTable| {
        table.verify_signature(cluster_id, operator_key).is_ok()
            || tables.iter().filter(|&&other| other == Some(table)).count() > 1
    };
    let trusted_flags = Vec::from_iter(tables.iter().map(|table| table.is_some_and(is_trusted)));
    texts.into_iter().zip(trusted_flags).map(|(text, is_trusted)| text.filter(|_| is_trusted)).collect()
}

/// Returns a replica's saved certificates of loops below `loop_id_end`, unverified.
pub fn read_certificate_chunks(
    reader: &NodeReader,
    cluster_id: &ClusterId,
    loop_id_end: LoopId,
    operator_key: &SecretKey,
) -> Result<BTreeMap<LoopId, Vec<u8>>> {
    let (mut certificates, mut first_loop) = (BTreeMap::new(), 0);
    loop {
        let mut chunk = reader.send_request(&SignedOrder::new(
            &Order::ReadCertificates { first_loop },
            cluster_id,
            operator_key,
        )?)?;
        chunk.retain(|loop_id, _| (first_loop..loop_id_end).contains(loop_id));
        let Some((&last_loop, _)) = chunk.last_key_value() else { return Ok(certificates) };
        first_loop = last_loop + 1;
        chunk.retain(|_, Bytes(bytes)| bytes.len() <= Certificate::get_size_max(STATE_SIZE_MAX));
        certificates.extend(chunk.into_iter().map(|(loop_id, Bytes(bytes))| (loop_id, bytes)));
    }
}
