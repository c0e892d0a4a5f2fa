//! A replica's handlers for artifacts.

use super::bundles::{BundleRequest, split_bundle};
use super::kinds::Kind;
use super::maintenance::start_maintenance;
use super::messages::{Chunk, DescribeRequest, FETCH_CHUNK_SIZE, FetchRequest, ProgramDescription, UploadRequest};
use super::quota::Uploader;
use super::{ARTIFACT_SIZE_MAX, Artifact, ArtifactStore, DESCRIPTION_COUNT_MAX};
use crate::ServiceContext;
use crate::service_context::wait_for_disk;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::management::Handlers;
use quorumloop_controller::ArtifactHash;
use quorumloop_controller::commands::{SCHEDULE_MAGIC, SignerId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// For each key, the uploads of several chunks that can be under way.
const UPLOAD_COUNT_MAX: usize = 4;
/// An upload without a new chunk for this long is dropped.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// The bytes so far of each upload, with the time of its last chunk.
#[derive(Default)]
struct Uploads {
    unfinished: BTreeMap<(SignerId, ArtifactHash), (Vec<u8>, Instant)>,
    /// Other clients with that key may be in the middle of the same artifact.
    last_complete: Option<((SignerId, ArtifactHash), Vec<u8>)>,
}

impl Uploads {
    /// Returns the artifact once it is complete. A repeated chunk changes nothing.
    fn add_chunk(&mut self, request: UploadRequest) -> Result<Option<Vec<u8>>> {
        let UploadRequest { hash, size, offset, bytes, signer, .. } = request;
        ensure!(size <= ARTIFACT_SIZE_MAX, "the artifact has {size} bytes, expected at most {ARTIFACT_SIZE_MAX}");
        self.unfinished.retain(|_, (_, received_at)| received_at.elapsed() < UPLOAD_TIMEOUT);
        if let Some((_, bytes)) = self.last_complete.as_ref().filter(|(key, _)| offset > 0 && *key == (signer, hash)) {
            self.unfinished.remove(&(signer, hash));
            return Ok(Some(bytes.clone()));
        }
        let mut received = self.unfinished.remove(&(signer, hash)).map_or(Vec::new(), |(received, _)| received);
        ensure!(offset <= received.len(), "the chunks before offset {offset} have not arrived");
        if offset == received.len() {
            received.extend(bytes);
        }
        if received.len() >= size {
            if offset > 0 {
                self.last_complete = Some(((signer, hash), received.clone()));
            }
            return Ok(Some(received));
        }
        let upload_count = self.unfinished.keys().filter(|(other, _)| *other == signer).count();
        ensure!(
            upload_count < UPLOAD_COUNT_MAX,
            "this key has {UPLOAD_COUNT_MAX} unfinished uploads, which is the limit"
        );
        self.unfinished.insert((signer, hash), (received, Instant::now()));
        Ok(None)
    }
}

/// Makes a replica node take, serve, fetch and collect artifacts.
pub(crate) fn start_service(handlers: &mut Handlers, context: &ServiceContext) -> Result<Arc<ArtifactStore>> {
    let store = Arc::new(ArtifactStore::new(context));
    start_maintenance(store.clone(), context.clone())?;
    let (fetch_store, turn) = (store.clone(), Mutex::new(()));
    handlers.add_handler(move |FetchRequest { hash, offset }| {
        let _turn = wait_for_disk(&turn)?;
        Ok(Chunk(fetch_store.read_chunk(hash, offset, FETCH_CHUNK_SIZE)?))
    });
    let read_node = context.read_node.clone();
    handlers.add_handler(move |request: BundleRequest| request.create_response(&read_node().cluster.program));
    let read_node = context.read_node.clone();
    let (upload_store, context, uploads) = (store.clone(), context.clone(), Mutex::<Uploads>::default());
    handlers.add_handler(move |request: UploadRequest| {
        let (configuration, hash) = ((context.read_configuration)(), request.hash);
        let signed_bytes = request.get_signed_bytes(&configuration.cluster.id, (context.read_node)().get_id());
        let operator = (configuration.operators.find_operator(request.signer))
            .filter(|operator| operator.has_signed(&signed_bytes, &request.signature))
            .context("the signature does not verify: this replica does not accept the key, or cluster_id differs")?;
        let Some(bytes) = uploads.lock().add_chunk(request)? else { return Ok(false) };
        let compile_artifact = |hash, bytes| {
            Kind::detect_kind(bytes)?.check_permission(operator)?;
            if let Artifact::Program(program) = upload_store.compile_artifact(hash, bytes)? {
                program.check_parameters()?;
            }
            anyhow::Ok((hash, bytes))
        };
        let compile_part = |bytes| {
            let hash = ArtifactHash::compute(bytes);
            compile_artifact(hash, bytes).with_context(|| format!("program {hash:.12}"))
        };
        let files = match split_bundle(&bytes)? {
            Some(programs) => BTreeSet::from_iter(programs).into_iter().map(compile_part).collect::<Result<_>>()?,
            None => vec![compile_artifact(hash, &bytes)?],
        };
        let is_schedule = files.iter().any(|(_, bytes)| bytes.starts_with(SCHEDULE_MAGIC));
        upload_store.write_files(&files, Some(Uploader { signer: operator.get_signer_id(), is_schedule }))?;
        Ok(true)
    });
    handlers.add_handler(move |DescribeRequest(hashes)| {
        let (node, hash_count) = (read_node(), hashes.len());
        ensure!(
            hash_count <= DESCRIPTION_COUNT_MAX,
            "the request has {hash_count} programs, expected at most {DESCRIPTION_COUNT_MAX}"
        );
        let describe_program = |hash| {
            let program = node.cluster.program.find_added_program(hash)?;
            let parameter_names = program.get_parameters().iter().map(|parameter| parameter.name.clone()).collect();
            Some(ProgramDescription { command_fields: program.get_command_fields(0).into(), parameter_names })
        };
        Ok(hashes.into_iter().map(describe_program).collect())
    });
    Ok(store)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_chunk(uploads: &mut Uploads, number: u8, size: usize, offset: usize) -> Result<Option<Vec<u8>>, String> {
        let (hash, bytes) = (ArtifactHash([number; 32]), vec![offset as u8; 2]);
        let request = UploadRequest { hash, size, offset, bytes, signer: 1, signature: Vec::new() };
        uploads.add_chunk(request).map_err(|error| error.to_string())
    }

    #[test]
    fn chunks_may_repeat_but_not_skip_and_a_key_has_a_limit_of_uploads() {
        let uploads = &mut Uploads::default();
        assert_eq!([0, 2, 0, 2].map(|offset| add_chunk(uploads, 0, 6, offset)), [const { Ok(None) }; 4]);
        assert_eq!(add_chunk(uploads, 0, 6, 4), Ok(Some(vec![0, 0, 2, 2, 4, 4])));
        // A concurrent client is still at its second chunk.
        assert_eq!(add_chunk(uploads, 0, 6, 2), Ok(Some(vec![0, 0, 2, 2, 4, 4])));
        assert!(add_chunk(uploads, 1, 6, 2).unwrap_err().contains("have not arrived"));
        assert!(add_chunk(uploads, 0, ARTIFACT_SIZE_MAX + 1, 0).unwrap_err().contains("expected at most"));
        assert!((0..4).all(|number| add_chunk(uploads, number, 6, 0) == Ok(None)));
        assert!(add_chunk(uploads, 4, 6, 0).unwrap_err().contains("unfinished uploads"));
        assert_eq!(add_chunk(uploads, 4, 2, 0), Ok(Some(vec![0, 0])));
    }
}
