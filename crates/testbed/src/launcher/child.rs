//! The main function of a node process that the launcher started.

use super::plan::Plan;
use crate::assembly::assemble_workers;
use crate::faults::Injector;
use crate::manifest::{Manifest, Setup};
use crate::scenario::FaultKind;
use crate::timeline::{Origin, find_disk_fault};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::Registry;
use quorumloop_engine::Node;
use quorumloop_node::{
    CheckpointFile, Network, RecordRings, Runtime, Scheduling, SystemHost, draw_random_bytes, read_system_clock,
    write_atomically,
};
use quorumloop_wire::{NodeId, SecretKey, Time};
use rustix::process::{Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The hidden command that runs [`run_child`].
pub const CHILD_COMMAND: &str = "testbed-node";
/// Holds the [`Launch`]. Unlike an argument, it is hidden from other users.
pub(super) const LAUNCH_VARIABLE: &str = "QUORUMLOOP_LAUNCH";
/// Mailbox words: the monotonic time of time 0, from the launcher; the number of disk alarms, from the node.
pub(super) const ORIGIN_WORD: usize = 0;
pub(super) const DISK_ALARM_WORD: usize = 16;

/// What a node process needs besides the manifest. Its record rings are its standard input.
#[derive(Serialize, Deserialize)]
pub(super) struct Launch {
    pub launcher_pid: u32,
    pub output_directory: PathBuf,
    pub data_directory: PathBuf,
    pub node_id: NodeId,
    pub secret_key: [u8; 32],
    pub addresses: Vec<SocketAddr>,
    pub plan: Plan,
}

/// Runs until it is killed.
pub fn run_child(registry: &Registry) -> Result<()> {
    let launch = std::env::var(LAUNCH_VARIABLE).with_context(|| format!("only `run` starts {CHILD_COMMAND}"))?;
    let launch: Launch = serde_json::from_str(&launch)?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid().is_some_and(|pid| pid.as_raw_pid() as u32 == launch.launcher_pid), "the launcher has exited");

    let setup = Setup::new(Manifest::read_from(&launch.output_directory)?, registry)?;
    let (cluster, node_id) = (&setup.cluster, launch.node_id);
    let (worker_count, nonce_seed) = (launch.plan.get_worker_count(node_id), u128::from_le_bytes(draw_random_bytes()?));
    let node = Node::new(cluster.clone(), node_id, &SecretKey(launch.secret_key), worker_count, nonce_seed)?;
    let rings = RecordRings::open(io::stdin().as_fd().try_clone_to_owned()?.into(), cluster, node_id)?;
    let mut host = SystemHost::new(&node, Network::open(&node, &launch.addresses)?, rings)?;

    let mailbox_host = host.clone();
    let origin: Origin = Arc::new(move || {
        Some(mailbox_host.get_rings().get_mailbox()[ORIGIN_WORD].load(Relaxed) as Time).filter(|&x| x != 0)
    });
    let checkpoints = CheckpointFile::read_from(&launch.data_directory, &cluster.id)?;
    let injector = Injector::new(&node, &setup.scenario, origin.clone(), false);
    let workers = assemble_workers(&setup, &node, &origin, &injector, &checkpoints, &mut host);
    let polling = launch.plan.polling;
    let mut runtime =
        Runtime::start_workers(&host, workers, &Scheduling { polling, cores: Vec::new(), is_real_time: false })?;

    let path = CheckpointFile::get_path(&launch.data_directory);
    let write_file = move |bytes: &[u8]| {
        let time = origin().map_or(-1, |origin| read_system_clock().monotonic - origin);
        match find_disk_fault(&setup.scenario, node_id, time) {
            Some(FaultKind::SlowDisk(delay)) => std::thread::sleep(Duration::from_nanos(*delay as u64)),
            Some(_) => return Err(io::ErrorKind::StorageFull.into()),
            None => {}
        }
        write_atomically(&path, bytes)
    };
    runtime.start_saving(checkpoints, write_file, move |alarm| {
        host.get_rings().get_mailbox()[DISK_ALARM_WORD].fetch_add(alarm.is_some().into(), Relaxed);
    })?;
    loop {
        std::thread::park();
    }
}
