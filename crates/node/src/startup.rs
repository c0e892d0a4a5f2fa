//! Starts a node. The launcher's processes and deployed nodes both come through here.

use crate::system::heap::reserve_whole_heaps;
use crate::{
    CheckpointFile, Network, NetworkError, RecordRings, Runtime, Scheduling, StorageError, SystemHost,
    draw_random_bytes, write_atomically,
};
use quorumloop_engine::{Cluster, ClusterError, Node, Worker};
use quorumloop_wire::{NodeId, SecretKey};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum StartupError {
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("{}: {cause}", path.display())]
    Storage { path: PathBuf, cause: StorageError },
    #[error(transparent)]
    System(#[from] io::Error),
}

pub struct NodeSettings<'a> {
    pub cluster: &'a Arc<Cluster>,
    pub node_id: NodeId,
    pub secret_key: &'a SecretKey,
    pub worker_count: usize,
    /// Each node's first address, by node id.
    pub addresses: &'a [SocketAddr],
    pub data_directory: &'a Path,
}

/// A node that has its keys, sockets and checkpoints, but no threads yet.
pub struct OpenNode {
    pub host: SystemHost,
    pub checkpoints: CheckpointFile,
    checkpoint_path: PathBuf,
}

impl OpenNode {
    pub fn open(settings: NodeSettings, rings: RecordRings) -> Result<Self, StartupError> {
        let NodeSettings { cluster, node_id, secret_key, worker_count, addresses, data_directory } = settings;
        reserve_whole_heaps();
        let nonce_seed = u128::from_le_bytes(draw_random_bytes()?);
        let node = Node::new(cluster.clone(), node_id, secret_key, worker_count, nonce_seed)?;
        let host = SystemHost::new(&node, Network::open(&node, addresses)?, rings)?;
        let checkpoint_path = CheckpointFile::get_path(data_directory);
        let checkpoints = CheckpointFile::read_from(data_directory, &cluster.id)
            .map_err(|cause| StartupError::Storage { path: checkpoint_path.clone(), cause })?;
        Ok(Self { host, checkpoints, checkpoint_path })
    }

    /// `prepare_write` runs before each write of the checkpoints, so that the testbed can delay or fail it.
    /// `report_disk` gets the cause of each disk alarm, and `None` when the alarm ends.
    pub fn start_threads(
        self,
        workers: Vec<Box<dyn Worker>>,
        scheduling: &Scheduling,
        mut prepare_write: impl FnMut() -> io::Result<()> + Send + 'static,
        report_disk: impl FnMut(Option<io::Error>) + Send + 'static,
    ) -> io::Result<Runtime> {
        let mut runtime = Runtime::start_workers(&self.host, workers, scheduling)?;
        let path = self.checkpoint_path;
        let write_file = move |bytes: &[u8]| prepare_write().and_then(|()| write_atomically(&path, bytes));
        runtime.start_saving(self.checkpoints, write_file, report_disk)?;
        Ok(runtime)
    }
}
