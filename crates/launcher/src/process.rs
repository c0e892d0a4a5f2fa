//! Starts, stops and measures the process of one or more nodes.

use crate::child::{CHILD_COMMAND, LAUNCH_VARIABLE, Launch};
use crate::cores::{list_allowed_cores, move_process, restrict_thread};
use anyhow::{Context, Result, bail};
use quorumloop_files::entry::ProcessChange;
use quorumloop_node::ProcessUsage;
use quorumloop_node::{CheckpointFile, SavedPeriods};
use quorumloop_scenario::Disk;
use quorumloop_testbed::orchestration::{ProcessAction, select_disk_contents};
use quorumloop_wire::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// A process has touched all its memory by this age.
const WARM_UP_DURATION: Duration = Duration::from_secs(1);
/// The buffers of so many nodes are on more small pages than the processor keeps translations for; see `journal/many-devices.md`.
const HUGE_PAGE_NODE_COUNT_MIN: usize = 100;

struct Running {
    child: Child,
    created_at: Instant,
    is_paused: bool,
    cpu_s: f64,
    memory_mib: f64,
    warm_memory_mib: Option<f64>,
}

/// Dropping it kills the process.
pub struct NodeProcess {
    launch: Launch,
    running: Option<Running>,
    /// Killed, and not yet reaped.
    unreaped: Option<Child>,
    old_disk: Option<Vec<u8>>,
    /// Of this node's processes so far.
    pub cpu_s: f64,
    pub memory_mib_max: f64,
    pub memory_growth_mib_max: f64,
}

impl NodeProcess {
    pub(crate) fn new(launch: Launch) -> Result<Self> {
        let directory = &launch.data_directory;
        std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let (cpu_s, memory_mib_max, memory_growth_mib_max) = Default::default();
        Ok(Self { launch, running: None, unreaped: None, old_disk: None, cpu_s, memory_mib_max, memory_growth_mib_max })
    }

    pub fn get_node_ids(&self) -> &[NodeId] {
        &self.launch.process.node_ids
    }

    /// Returns the core of its only worker, if another replica's worker has it too and no core is spare.
    pub fn find_contended_core(&self) -> Option<usize> {
        let Launch { plan, placement, .. } = &self.launch;
        let [core] = placement.cores[..] else { return None };
        (plan.shares_cores && placement.shares_replica_core).then_some(core)
    }

    pub fn is_replica(&self) -> bool {
        self.launch.process.is_replica
    }

    pub fn move_to_cores(&self, cores: &[usize]) {
        // This fails only if the process has exited, which the next sample reports.
        self.running.iter().for_each(|running| _ = move_process(running.child.id(), cores));
    }

    fn read_disk(&self) -> Option<Vec<u8>> {
        std::fs::read(CheckpointFile::get_path(&self.launch.data_directory)).ok()
    }

    pub fn remember_old_disk(&mut self) {
        self.old_disk = self.read_disk();
    }

    /// Calls `report` just before the action takes effect. An action that changes nothing is not reported.
    pub fn apply_action(&mut self, action: ProcessAction, report: impl FnOnce(ProcessChange)) -> Result<()> {
        match (action, &mut self.running) {
            (ProcessAction::Start(disk), _) => {
                self.kill_process();
                // The old process holds the ports until it is gone.
                self.unreaped.take().map(|mut child| child.wait()).transpose()?;
                let (path, current) = (CheckpointFile::get_path(&self.launch.data_directory), self.read_disk());
                match select_disk_contents(disk, current.clone(), self.old_disk.clone()) {
                    contents if contents == current => {}
                    Some(bytes) => std::fs::write(&path, bytes)?,
                    None => std::fs::remove_file(&path)?,
                }
                let periods_path = SavedPeriods::get_path(&self.launch.data_directory);
                if disk != Disk::Intact && periods_path.exists() {
                    std::fs::remove_file(periods_path)?;
                }
                report(ProcessChange::Created);
                self.spawn_process()?;
            }
            (ProcessAction::Kill, Some(_)) => {
                report(ProcessChange::Killed);
                self.kill_process();
            }
            (ProcessAction::Pause | ProcessAction::Resume, Some(running))
                if running.is_paused != (action == ProcessAction::Pause) =>
            {
                running.is_paused = !running.is_paused;
                report(if running.is_paused { ProcessChange::Paused } else { ProcessChange::Resumed });
                kill_process(
                    Pid::from_child(&running.child),
                    if running.is_paused { Signal::STOP } else { Signal::CONT },
                )?;
            }
            _ => {}
        }
        Ok(())
    }

    fn spawn_process(&mut self) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        // In its own process group the node does not get the terminal's Ctrl-C, so the launcher can end the run in
        // order.
        command.args([CHILD_COMMAND, &self.launch.process.name]).process_group(0);
        command.env(LAUNCH_VARIABLE, serde_json::to_string(&self.launch)?).stdin(Stdio::null());
        if self.launch.process.node_ids.len() >= HUGE_PAGE_NODE_COUNT_MIN {
            command.env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        }
        // The process inherits the cores of this thread, and its start must not take those of the other replicas.
        let own_cores = list_allowed_cores()?;
        if self.launch.plan.shares_cores && !self.launch.placement.cores.is_empty() {
            restrict_thread(&self.launch.placement.cores)?;
        }
        let child = command.spawn().context("cannot start a node process");
        restrict_thread(&own_cores)?;
        let child = child?;
        self.running = Some(Running {
            child,
            created_at: Instant::now(),
            is_paused: false,
            cpu_s: 0.0,
            memory_mib: 0.0,
            warm_memory_mib: None,
        });
        Ok(())
    }

    pub fn kill_process(&mut self) {
        if let Some(mut running) = self.running.take() {
            // These calls fail only if the process has already exited.
            if !self.launch.plan.shares_cores && self.launch.placement.shares_replica_core {
                // An exit takes milliseconds, which the other replicas on its cores need.
                _ = kill_process(Pid::from_child(&running.child), Signal::STOP);
                _ = list_allowed_cores().and_then(|cores| move_process(running.child.id(), &cores));
            }
            _ = running.child.kill();
            self.unreaped = Some(running.child);
        }
    }

    /// As of the last [`Self::sample_usage`]; 0 if the node is down.
    pub fn get_memory_mib(&self) -> f64 {
        self.running.as_ref().map_or(0.0, |running| running.memory_mib)
    }

    /// Updates the resource figures. Fails if the process has exited by itself.
    pub fn sample_usage(&mut self) -> Result<()> {
        let Some(running) = &mut self.running else { return Ok(()) };
        if let Some(status) = running.child.try_wait()? {
            bail!("the process of {} ended unexpectedly ({status})", self.launch.process.name);
        }
        let ProcessUsage { cpu_s, memory_mib } = ProcessUsage::read_from_kernel(running.child.id())?;
        running.memory_mib = memory_mib;
        self.cpu_s += cpu_s - std::mem::replace(&mut running.cpu_s, cpu_s);
        self.memory_mib_max = self.memory_mib_max.max(memory_mib);
        if running.created_at.elapsed() >= WARM_UP_DURATION {
            let growth = memory_mib - *running.warm_memory_mib.get_or_insert(memory_mib);
            self.memory_growth_mib_max = self.memory_growth_mib_max.max(growth);
        }
        Ok(())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill_process();
        _ = self.unreaped.take().map(|mut child| child.wait());
    }
}
