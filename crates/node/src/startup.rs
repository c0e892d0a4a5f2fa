//! Starts a node. The launcher's processes and deployed nodes both come through here.

use crate::saved_periods::PeriodWriter;
use crate::saving::{SavedData, WriteRequest};
use crate::system::heap::reserve_whole_heaps;
use crate::system::memory_lock::load_locked_program;
use crate::{
    CheckpointFile, CurrentHost, Network, NetworkError, RecordRings, Runtime, SavedPeriods, Scheduling, StorageError,
    StoredState, SystemHost, draw_random_bytes, load_stored_state, set_idle_policy,
};
use quorumloop_engine::{Cluster, ClusterError, Node, Worker};
use quorumloop_migration::ReleaseContext;
use quorumloop_wire::{NodeId, SecretKey};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use std::net::SocketAddr;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::Builder;

/// The sockets of a replica of about 1,300 sites that each have a shard.
const RESERVED_DESCRIPTOR_COUNT: u64 = 8192;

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
    /// By network and node id: the address of the node's first port.
    pub addresses: &'a [Vec<SocketAddr>],
    pub data_directory: &'a Path,
    pub release_context: ReleaseContext<'a>,
}

/// A node that has its keys, sockets and checkpoints, but no threads yet.
pub struct OpenNode {
    pub host: SystemHost,
    /// Follows the changes of the [`Runtime`] that [`Self::start_threads`] returns.
    pub current_host: CurrentHost,
    /// Empty unless the node is a replica.
    pub stored: StoredState,
    /// Once the workers have started, all other work gets the idle policy. That suits only a test run on shared cores,
    /// because other programs could then delay the writes without limit.
    pub has_idle_background: bool,
    period_writer: PeriodWriter,
}

/// A replica has a socket per device node, which can exceed the usual soft limit of 1,024 files.
pub fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    // If the limit stays too low, opening a socket reports that.
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Grows the process's table of descriptors. Call it before any thread starts: from then on, each doubling of that table waits
/// for an RCU grace period of the kernel, which can take 20 ms of a rejoin.
pub fn reserve_descriptors() {
    let limit = getrlimit(Resource::Nofile);
    raise_descriptor_limit();
    let descriptor_count = limit.maximum.unwrap_or(u64::MAX).min(RESERVED_DESCRIPTOR_COUNT);
    // A failure only costs time.
    _ = std::fs::File::open("/").map(|file| rustix::io::fcntl_dupfd_cloexec(file, descriptor_count as i32 - 1));
    _ = setrlimit(Resource::Nofile, limit);
}

/// Opens the sockets and buffers that the node of `host` needs in `cluster`, and changes nothing that runs. Create workers with
/// the result, and pass both to [`Runtime::replace_workers`]. `addresses` is as in [`NodeSettings`].
pub fn open_successor(
    host: &SystemHost,
    cluster: &Cluster,
    secret_key: &SecretKey,
    addresses: &[Vec<SocketAddr>],
) -> Result<SystemHost, StartupError> {
    let node = host.get_node().create_successor(cluster, secret_key, u128::from_le_bytes(draw_random_bytes()?))?;
    Ok(host.create_successor(&node, host.get_network().open_successor(&node, addresses)?)?)
}

impl OpenNode {
    pub fn open(settings: NodeSettings, rings: RecordRings) -> Result<Self, StartupError> {
        let NodeSettings { cluster, node_id, secret_key, worker_count, addresses, data_directory, .. } = settings;
        cluster.program.start_zygote()?;
        reserve_whole_heaps();
        raise_descriptor_limit();
        let nonce_seed = u128::from_le_bytes(draw_random_bytes()?);
        let mut node = Node::new(cluster.clone(), node_id, secret_key, worker_count, nonce_seed)?;
        node.network_count = addresses.len();
        let (checkpoint_path, mut stored) = (CheckpointFile::get_path(data_directory), StoredState::default());
        let periods_path = SavedPeriods::get_path(data_directory);
        // With many sites, the sockets take as long as the stored state, which changes no file.
        let network = std::thread::scope(|scope| {
            let socket_node = node.clone();
            let sockets = Builder::new().spawn_scoped(scope, move || Network::open(&socket_node, addresses))?;
            // Only a replica can be without a shard.
            if node.get_shards().all(|shard| shard.replicas.contains(&node_id)) {
                stored = load_stored_state(&mut node, data_directory, settings.release_context)
                    .map_err(|cause| StartupError::Storage { path: checkpoint_path, cause })?;
            }
            Ok::<_, StartupError>(sockets.join().unwrap_or_else(|panic| resume_unwind(panic))?)
        })?;
        let period_writer = PeriodWriter::new(periods_path, cluster.id);
        let host = SystemHost::new(&node, network, rings)?;
        Ok(Self { current_host: CurrentHost::new(&host), host, stored, has_idle_background: false, period_writer })
    }

    /// `prepare_write` runs before each write of the checkpoints or periods, so that the testbed can delay or fail it.
    /// `report_disk` gets the cause of each disk alarm, and `None` when the alarm ends.
    pub fn start_threads(
        self,
        workers: Vec<Box<dyn Worker>>,
        scheduling: &Scheduling,
        mut prepare_write: impl FnMut() -> io::Result<()> + Send + 'static,
        report_disk: impl FnMut(Option<io::Error>) + Send + 'static,
    ) -> io::Result<Runtime> {
        let mut runtime = Runtime::start_workers(&self.host, workers, scheduling)?;
        runtime.host = self.current_host;
        self.has_idle_background.then(set_idle_policy).transpose()?;
        let (StoredState { file, needs_write, timelines, mut writer, .. }, mut period_writer) =
            (self.stored, self.period_writer);
        let write_files = move |WriteRequest { periods, checkpoints, backup, new_generation }| {
            backup.into_iter().for_each(|bytes| writer.keep_backup(bytes));
            new_generation.into_iter().for_each(|generation| writer.start_generation(generation));
            prepare_write()?;
            let period_result = periods.map_or(Ok(()), |periods| period_writer.write_periods(&periods));
            checkpoints.map_or(Ok(()), |bytes| writer.write_file(&bytes)).and(period_result)
        };
        // Only a replica has a file.
        if file.layout.is_some() {
            runtime.start_saving(SavedData { file, needs_write, timelines }, write_files, report_disk)?;
        }
        // These take up to 2 ms per MB, so a replica votes first; see `journal/startup.md`.
        load_locked_program();
        self.host.run_deferred_allocation();
        self.host.get_rings().touch_pages();
        Ok(runtime)
    }
}
