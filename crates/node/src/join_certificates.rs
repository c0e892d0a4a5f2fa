//! The certificates that an incoming member gets before it runs a shard: `joining/SHARD` in its data directory, in the format of
//! the checkpoint file.

use crate::{CheckpointFile, create_directory_durably, write_atomically};
use quorumloop_engine::{Cluster, Node, Shard};
use quorumloop_wire::{Certificate, LoopId, NodeId, ShardId};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

const DIRECTORY_NAME: &str = "joining";

fn get_path(data_directory: &Path, shard_id: ShardId) -> PathBuf {
    data_directory.join(DIRECTORY_NAME).join(shard_id.to_string())
}

fn find_joined_shard(cluster: &Cluster, shard_id: ShardId, node_id: NodeId) -> Option<&Shard> {
    Some(&cluster.shards[cluster.find_shard_index(shard_id)?]).filter(|shard| shard.find_incoming() == Some(node_id))
}

/// `bytes` is an encoded [`CheckpointFile`] whose generation is the shard's [`Shard::member_generation`].
pub fn write_join_certificates(node: &Node, shard_id: ShardId, bytes: &[u8], data_directory: &Path) -> io::Result<()> {
    let generation = CheckpointFile::decode(bytes, &node.cluster.id).map_err(io::Error::other)?.generation;
    if find_joined_shard(&node.cluster, shard_id, node.get_id()).is_none_or(|it| it.member_generation != generation) {
        return Err(io::Error::other(format!(
            "it is not the incoming member of shard {shard_id} in generation {generation}"
        )));
    }
    create_directory_durably(&data_directory.join(DIRECTORY_NAME))?;
    write_atomically(&get_path(data_directory, shard_id), bytes)
}

/// Adds the certificates of the shards that `node` joins, unless `certificates` has later ones. A file that cannot be read is a
/// fault of the disk, like a lost checkpoint file.
pub fn read_join_certificates(node: &Node, data_directory: &Path, certificates: &mut BTreeMap<LoopId, Vec<u8>>) {
    let get_id = |bytes: &[u8]| Certificate::parse_checkpoint(bytes).ok().map(|checkpoint| checkpoint.id);
    for shard in node.get_new_shards().filter(|shard| shard.find_incoming() == Some(node.get_id())) {
        let path = get_path(data_directory, shard.id);
        match std::fs::read(&path)
            .map_err(Into::into)
            .and_then(|bytes| CheckpointFile::decode(&bytes, &node.cluster.id))
        {
            Ok(file) => {
                for (loop_id, bytes) in file.certificates.into_iter().filter(|(id, _)| shard.loops.contains(id)) {
                    let stored = certificates.entry(loop_id).or_default();
                    if get_id(&bytes) > get_id(stored) {
                        *stored = bytes;
                    }
                }
            }
            Err(error) => tracing::warn!("joining shard {} without {}: {error}", shard.id, path.display()),
        }
    }
}

/// Deletes the files of the replacements that have ended.
pub fn delete_join_certificates(node: &Node, data_directory: &Path) {
    for entry in data_directory.join(DIRECTORY_NAME).read_dir().into_iter().flatten().flatten() {
        let shard_id = entry.file_name().to_str().and_then(|name| name.parse().ok());
        if shard_id.is_some_and(|shard_id| find_joined_shard(&node.cluster, shard_id, node.get_id()).is_none()) {
            // A later replacement overwrites the file.
            _ = std::fs::remove_file(entry.path());
        }
    }
}
