//! The main function of a node process that the launcher started.

use super::plan::Plan;
use super::work_meter::WorkMeter;
use crate::assembly::assemble_workers;
use crate::faults::Injector;
use crate::manifest::{Manifest, Setup};
use crate::orchestration::{Origin, find_disk_fault, get_scenario_time};
use crate::scenario::{ACTUATOR_NODE, FaultKind};
use anyhow::{Context, Result, ensure};
use quorumloop_controller::Registry;
use quorumloop_node::{NodeSettings, OpenNode, RecordRings, Scheduling, read_system_clock};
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
    /// The core of each worker; empty to let the kernel choose.
    pub cores: Vec<usize>,
}

/// Runs until it is killed.
pub fn run_child(registry: &Registry) -> Result<()> {
    let launch = std::env::var(LAUNCH_VARIABLE).with_context(|| format!("only `run` starts {CHILD_COMMAND}"))?;
    let launch: Launch = serde_json::from_str(&launch)?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid().is_some_and(|pid| pid.as_raw_pid() as u32 == launch.launcher_pid), "the launcher has exited");

    let setup = Setup::new_trusted(Manifest::read_from(&launch.output_directory)?, registry)?;
    let (cluster, node_id) = (&setup.cluster, launch.node_id);
    let rings = RecordRings::open(io::stdin().as_fd().try_clone_to_owned()?.into(), cluster, node_id)?;
    let settings = NodeSettings {
        cluster,
        node_id,
        secret_key: &SecretKey(launch.secret_key),
        worker_count: launch.plan.get_worker_count(node_id),
        addresses: &launch.addresses,
        data_directory: &launch.data_directory,
        list_recorded_layouts: &Vec::new,
    };
    let mut open_node = OpenNode::open(settings, rings)?;
    let host = open_node.host.clone();

    let mailbox_host = host.clone();
    let origin: Origin = Arc::new(move || {
        Some(mailbox_host.get_rings().get_mailbox()[ORIGIN_WORD].load(Relaxed) as Time).filter(|&origin| origin != 0)
    });
    let injector = Injector::new(host.get_node(), &setup.scenario, origin.clone(), false);
    let workers =
        assemble_workers(&setup, host.get_node(), &origin, &injector, &open_node.stored.file, &mut open_node.host);
    let workers = workers.into_iter().map(|worker| WorkMeter::wrap_worker(worker, &host)).collect();
    let scheduling =
        Scheduling { polling: launch.plan.polling, cores: launch.cores, is_real_time: launch.plan.is_real_time };
    // All nodes have the same scheduling, so the first process of one reports it.
    let reports_scheduling = launch.plan.reports_scheduling && node_id == ACTUATOR_NODE && origin().is_none();
    let inject_disk_fault = move || {
        let time = get_scenario_time(origin(), read_system_clock().monotonic);
        match find_disk_fault(&setup.scenario, node_id, time) {
            Some(FaultKind::SlowDisk(delay)) => std::thread::sleep(Duration::from_nanos(*delay as u64)),
            Some(_) => return Err(io::ErrorKind::StorageFull.into()),
            None => {}
        }
        Ok(())
    };
    let runtime = open_node.start_threads(workers, &scheduling, inject_disk_fault, move |alarm| {
        host.get_rings().get_mailbox()[DISK_ALARM_WORD].fetch_add(alarm.is_some().into(), Relaxed);
    })?;
    if reports_scheduling {
        eprintln!("Scheduling: {}.", runtime.policy);
    }
    loop {
        std::thread::park();
    }
}
