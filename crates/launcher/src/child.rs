//! The main function of a node process that the launcher started.

use crate::activity::{ActivityMeters, ActivityTarget};
use crate::hosting::ProcessPlan;
use crate::meters::{MeterTarget, Meters};
use crate::namespaces::enter_namespace;
use crate::plan::Plan;
use crate::reservation::Placement;
use anyhow::{Context, Result, ensure};
use quorumloop_analysis::manifest::{Manifest, Setup};
use quorumloop_controller::Registry;
use quorumloop_engine::Worker;
use quorumloop_faults::Injector;
use quorumloop_faults::origin::{Origin, get_scenario_time};
use quorumloop_node::{NodeSettings, OpenNode, RecordRings, Runtime, Scheduling, read_system_clock};
use quorumloop_scenario::{Disk, FaultKind, get_replica_node};
use quorumloop_testbed::assembly::{assemble_workers, create_process_cluster};
use quorumloop_testbed::orchestration::find_disk_fault;
use quorumloop_wire::{SecretKey, Time};
use rustix::process::{Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The hidden command that runs [`run_child`].
pub const CHILD_COMMAND: &str = "testbed-node";
/// Holds the [`Launch`]. Unlike an argument, it is hidden from other users.
pub(crate) const LAUNCH_VARIABLE: &str = "QUORUMLOOP_LAUNCH";
/// Mailbox words: the monotonic time of time 0, from the launcher; the number of disk alarms, from the node.
pub(crate) const ORIGIN_WORD: usize = 0;
pub(crate) const DISK_ALARM_WORD: usize = 16;

/// What a node process needs besides the manifest. Descriptors are those of the launcher.
#[derive(Serialize, Deserialize)]
pub(crate) struct Launch {
    pub launcher_pid: u32,
    pub output_directory: PathBuf,
    pub data_directory: PathBuf,
    pub process: ProcessPlan,
    pub process_index: usize,
    pub meters_descriptor: RawFd,
    pub activity_descriptor: Option<RawFd>,
    /// For each of its nodes: the key, the record rings and, if the plan has them, the network namespace.
    pub secret_keys: Vec<[u8; 32]>,
    pub rings_descriptors: Vec<RawFd>,
    pub namespace_descriptors: Vec<RawFd>,
    /// By network and node id.
    pub addresses: Vec<Vec<SocketAddr>>,
    pub plan: Plan,
    pub placement: Placement,
}

impl Launch {
    fn open_descriptor(&self, descriptor: RawFd, is_writable: bool) -> Result<File> {
        let path = format!("/proc/{}/fd/{descriptor}", self.launcher_pid);
        File::options().read(true).write(is_writable).open(&path).with_context(|| format!("cannot open {path}"))
    }
}

type AssembledNode = (OpenNode, Vec<Box<dyn Worker>>, Origin);

/// Opens the node at `index` in the process, and assembles its workers.
fn assemble_node(launch: &Launch, setup: &Setup, index: usize, meter: &MeterTarget) -> Result<AssembledNode> {
    let cluster = &create_process_cluster(&setup.scenario, &setup.cluster, launch.process.node_worker_count)?;
    let node_id = launch.process.node_ids[index];
    let rings_file = launch.open_descriptor(launch.rings_descriptors[index], true)?;
    if let Some(&descriptor) = launch.namespace_descriptors.get(index) {
        enter_namespace(&launch.open_descriptor(descriptor, false)?)?;
    }
    let settings = NodeSettings {
        cluster,
        node_id,
        secret_key: &SecretKey(launch.secret_keys[index]),
        worker_count: launch.process.node_worker_count,
        addresses: &launch.addresses,
        data_directory: &launch.data_directory,
        release_context: Default::default(),
    };
    let mut open_node = OpenNode::open(settings, RecordRings::open(rings_file, cluster, node_id)?)?;
    open_node.has_idle_background = launch.plan.shares_cores;
    // As under a fault. A replica that alone offered its time would contest a loop's slot in every second.
    open_node.host.has_exact_clock = true;
    let host = open_node.host.clone();
    // A scenario that tests the disks has the interval of `simulate`, and any other that of a deployment.
    if !setup.scenario.faults.iter().any(|fault| involves_disk(&fault.kind)) {
        host.get_store().set_save_interval(None);
    }

    let mailbox_host = host.clone();
    let origin: Origin = Arc::new(move || {
        Some(mailbox_host.get_rings().get_mailbox()[ORIGIN_WORD].load(Relaxed) as Time).filter(|&origin| origin != 0)
    });
    let injector = Injector::new(host.get_node(), &setup.scenario, origin.clone(), false);
    let workers =
        assemble_workers(setup, host.get_node(), &origin, &injector, &open_node.stored.file, &mut open_node.host);
    let device_role = setup.scenario.find_device(node_id).map(|(role, _)| role);
    Ok((open_node, workers.into_iter().map(|worker| meter.wrap_worker(worker, device_role)).collect(), origin))
}

/// Runs until it is killed.
pub fn run_child(registry: &Registry) -> Result<()> {
    let launch = std::env::var(LAUNCH_VARIABLE).with_context(|| format!("only `run` starts {CHILD_COMMAND}"))?;
    let launch: Launch = serde_json::from_str(&launch)?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid().is_some_and(|pid| pid.as_raw_pid() as u32 == launch.launcher_pid), "the launcher has exited");

    let setup = Setup::new_trusted(Manifest::read_from(&launch.output_directory)?, registry)?;
    let Launch { process, plan, .. } = &launch;
    let meter = MeterTarget {
        meters: Arc::new(Meters::open(launch.open_descriptor(launch.meters_descriptor, true)?)?),
        process_index: launch.process_index,
        has_period_work: process.node_ids == [get_replica_node(0)],
        period_ns: setup.scenario.timing.period_ns,
    };
    let nodes = (0..process.node_ids.len()).map(|index| assemble_node(&launch, &setup, index, &meter));
    let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
    if let Some(descriptor) = launch.activity_descriptor {
        let meters = Arc::new(ActivityMeters::open(launch.open_descriptor(descriptor, true)?)?);
        let replica_nodes = get_replica_node(0)..get_replica_node(setup.scenario.replica_node_count);
        let target =
            ActivityTarget { meters, process_index: launch.process_index, period_ns: meter.period_ns, replica_nodes };
        for (_, workers, _) in &mut nodes {
            *workers = workers.drain(..).map(|worker| target.wrap_worker(worker)).collect();
        }
    }
    let (host, mut published_count) = (nodes[0].0.host.clone(), 0);
    let scheduling = Scheduling {
        polling: launch.placement.select_polling(process, setup.cluster.shards.len()),
        cores: launch.placement.cores.clone(),
        is_real_time: plan.is_real_time,
    };
    // All replicas have the same scheduling, so the first process of one reports it.
    let reports_scheduling =
        plan.reports_scheduling && process.node_ids == [get_replica_node(0)] && (nodes[0].2)().is_none();
    let runtime = if setup.scenario.find_device(process.node_ids[0]).is_some() {
        let hosts = Vec::from_iter(nodes.iter().map(|(open_node, ..)| open_node.host.clone()));
        let nodes = nodes.into_iter().map(|(open_node, workers, _)| (open_node.host, workers));
        let runtime = Runtime::start_nodes(nodes.collect(), process.thread_count, &scheduling)?;
        // As in a deployed node. The launcher has only allocated the pages, and each would fault once in this process.
        hosts.iter().for_each(|host| host.get_rings().touch_pages());
        runtime
    } else {
        start_replica(setup, nodes.remove(0), &scheduling)?
    };
    if reports_scheduling {
        eprintln!("Scheduling: {}.", runtime.policy);
    }
    loop {
        std::thread::sleep(if meter.has_period_work { Duration::from_millis(20) } else { Duration::MAX });
        let count = host.get_network().count_received_bytes();
        meter
            .meters
            .get_received_byte_count()
            .fetch_add(count - std::mem::replace(&mut published_count, count), Relaxed);
    }
}

fn start_replica(
    setup: Setup,
    (open_node, workers, origin): AssembledNode,
    scheduling: &Scheduling,
) -> io::Result<Runtime> {
    let host = open_node.host.clone();
    let node_id = host.get_node().get_id();
    let inject_disk_fault = move || {
        let time = get_scenario_time(origin(), read_system_clock().monotonic);
        match find_disk_fault(&setup.scenario, node_id, time) {
            Some(FaultKind::SlowDisk(delay)) => std::thread::sleep(Duration::from_nanos(*delay as u64)),
            Some(_) => return Err(io::ErrorKind::StorageFull.into()),
            None => {}
        }
        Ok(())
    };
    open_node.start_threads(workers, scheduling, inject_disk_fault, move |alarm| {
        host.get_rings().get_mailbox()[DISK_ALARM_WORD].fetch_add(alarm.is_some().into(), Relaxed);
    })
}

fn involves_disk(kind: &FaultKind) -> bool {
    match kind {
        FaultKind::Restart(disk) => *disk != Disk::Empty,
        _ => matches!(kind, FaultKind::Crash | FaultKind::FullDisk | FaultKind::SlowDisk(_)),
    }
}
