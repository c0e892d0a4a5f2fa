//! Moves many programs at once. Loops that differ in a parameter each have their own, and a request and a sync for each would take seconds.
//!
//! ```text
//! bundle = "quorumloop-bundle-1\n" + for each artifact: u32 size, little-endian + its bytes
//! ```

use anyhow::{Context, Result, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Request, send_request};
use quorumloop_controller::{ArtifactHash, PROGRAM_MAGIC, Program, ProgramArtifact};
use quorumloop_wire::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

const BUNDLE_MAGIC: &[u8] = b"quorumloop-bundle-1\n";
const BUNDLE_COUNT_MAX: usize = 256;
/// Of its programs. A bundle is then within the size limits of an upload, and in hexadecimal within that of a response.
const BUNDLE_SIZE_MAX: usize = 15 << 17;
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long further replicas are waited for, once one has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);

/// The response is a bundle of those programs that the replica has compiled, as far as they fit. It needs no key.
#[derive(Serialize, Deserialize)]
pub(super) struct BundleRequest(Vec<ArtifactHash>);

#[derive(Serialize, Deserialize)]
pub(super) struct Bundle(#[serde(with = "hex")] Vec<u8>);

impl Request for BundleRequest {
    const NAME: &'static str = "fetch_programs";
    type Response = Bundle;
}

impl BundleRequest {
    pub fn create_response(&self, program: &Program) -> Result<Bundle> {
        let count = self.0.len();
        ensure!(count <= BUNDLE_COUNT_MAX, "the request has {count} programs, expected at most {BUNDLE_COUNT_MAX}");
        let artifacts =
            self.0.iter().filter_map(|&hash| Some(program.find_added_program(hash)?.get_artifact(0).encode()));
        Ok(Bundle(encode_bundles(artifacts).next().unwrap_or_else(|| BUNDLE_MAGIC.into())))
    }
}

/// Uploads of the results stand for uploads of all `programs`. The bundles themselves are not saved.
pub(crate) fn encode_bundles(programs: impl Iterator<Item = Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    let mut programs = programs.peekable();
    std::iter::from_fn(move || {
        let first = programs.next()?;
        let mut size = first.len();
        let take_fitting = || {
            programs.next_if(|bytes| {
                size += bytes.len();
                size <= BUNDLE_SIZE_MAX
            })
        };
        Some(encode_bundle([first].into_iter().chain(std::iter::from_fn(take_fitting)).take(BUNDLE_COUNT_MAX)))
    })
}

fn encode_bundle(programs: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    let parts = programs.flat_map(|bytes| (bytes.len() as u32).to_le_bytes().into_iter().chain(bytes));
    BUNDLE_MAGIC.iter().copied().chain(parts).collect()
}

/// Returns the programs in `bytes`, or `None` if that is no bundle.
pub(super) fn split_bundle(bytes: &[u8]) -> Result<Option<Vec<&[u8]>>> {
    let (Some(mut rest), mut programs) = (bytes.strip_prefix(BUNDLE_MAGIC), Vec::new()) else { return Ok(None) };
    while !rest.is_empty() {
        ensure!(programs.len() < BUNDLE_COUNT_MAX, "the bundle has over {BUNDLE_COUNT_MAX} programs");
        let parts =
            rest.split_first_chunk().and_then(|(&size, rest)| rest.split_at_checked(u32::from_le_bytes(size) as usize));
        let program;
        (program, rest) =
            parts.filter(|(program, _)| program.starts_with(PROGRAM_MAGIC)).context("the bundle is malformed")?;
        programs.push(program);
    }
    Ok(Some(programs))
}

/// Returns those of the programs `hashes` that one of the replicas `node_ids` has sent promptly.
pub(crate) fn fetch_programs(
    configuration: &Configuration,
    node_ids: &[NodeId],
    hashes: &BTreeSet<ArtifactHash>,
) -> BTreeMap<ArtifactHash, ProgramArtifact> {
    let ((sender, bundles), configuration) = (channel(), Arc::new(configuration.clone()));
    for &node_id in node_ids {
        // These threads are not joined, so that a replica which does not answer costs no time.
        let (configuration, sender, hashes) = (configuration.clone(), sender.clone(), Vec::from_iter(hashes.clone()));
        _ = std::thread::Builder::new().spawn(move || {
            hashes.chunks(BUNDLE_COUNT_MAX).try_for_each(|batch| {
                let (node, request) = (configuration.get_node(node_id), &BundleRequest(batch.into()));
                sender.send(send_request(&configuration, node, request, FETCH_TIMEOUT).ok()?).ok()
            })
        });
    }
    drop(sender);
    let (mut programs, mut deadline) = (BTreeMap::new(), Instant::now() + FETCH_TIMEOUT);
    while programs.len() < hashes.len()
        && let Ok(Bundle(bytes)) = bundles.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        deadline = Instant::now() + STRAGGLER_TIMEOUT;
        let named = split_bundle(&bytes).into_iter().flatten().flatten().map(|it| (ArtifactHash::compute(it), it));
        let requested = named.filter(|(hash, _)| hashes.contains(hash));
        programs.extend(requested.filter_map(|(hash, bytes)| Some((hash, ProgramArtifact::decode(bytes)?))));
    }
    programs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_and_many_programs_are_split_into_bundles_that_can_be_uploaded() {
        for (parameter_count, program_count) in [(1, 600), (128, 500)] {
            let parameters = (0..parameter_count).map(|index| (format!("{index:064}"), 2.0)).collect();
            let program = ProgramArtifact::from_file(parameters).encode();
            let bundles = Vec::from_iter(encode_bundles(std::iter::repeat_n(program, program_count)));
            assert!(bundles.iter().all(|bundle| 2 * bundle.len() < super::super::ARTIFACT_SIZE_MAX));
            let counts = bundles.iter().map(|bundle| split_bundle(bundle).unwrap().unwrap().len());
            assert_eq!(counts.sum::<usize>(), program_count);
        }
    }

    #[test]
    fn a_bundle_holds_only_whole_programs_up_to_its_limit() {
        let program = ProgramArtifact::from_file([("gain".into(), 2.0)].into()).encode();
        let create_bundle = |count| encode_bundle(std::iter::repeat_n(program.clone(), count));
        let bundle = create_bundle(2);
        assert_eq!(split_bundle(&bundle).unwrap(), Some(vec![&program[..]; 2]));
        assert_eq!(split_bundle(&program).unwrap(), None);
        assert!((1..program.len()).all(|count| split_bundle(&bundle[..bundle.len() - count]).is_err()));
        assert!(split_bundle(&encode_bundle([b"\x7fELF".to_vec()].into_iter())).is_err());
        assert!(split_bundle(&create_bundle(BUNDLE_COUNT_MAX + 1)).is_err());
    }
}
