//! What the simulator and the launcher both decide: when time 0 is, and what happens to which process when.

use quorumloop_controller::Program;
use quorumloop_engine::{Block, Record, Shard};
use quorumloop_files::entry::Entry;
use quorumloop_protocol::CHECKPOINT_PERIODS;
use quorumloop_scenario::{Disk, FaultKind, Scenario};
use quorumloop_wire::{LoopId, NodeId, Period, Time, encode_floats};
use std::collections::HashSet;

/// Periods that run past the end, so that the last ones are decided, applied or signalled, and recorded.
pub const TRAILING_PERIODS: Period = 8;
/// If the loops have not all started by then, time 0 is set anyway and the report shows the misses.
pub const START_TIMEOUT_PERIODS: Period = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessAction {
    Kill,
    Pause,
    Resume,
    Start(Disk),
}

/// Returns the actions in order of time. Processes that restart at the same time are all killed first.
pub fn plan_process_actions(scenario: &Scenario) -> Vec<(Time, NodeId, ProcessAction)> {
    let mut actions = Vec::new();
    for (fault, node) in scenario.faults.iter().filter_map(|fault| Some((fault, fault.node?))) {
        let (start, end) = (fault.interval.start, fault.interval.end);
        match fault.kind {
            FaultKind::Crash => actions.push((start, node, ProcessAction::Kill)),
            FaultKind::Restart(disk) => {
                actions.extend([(start, node, ProcessAction::Kill), (start, node, ProcessAction::Start(disk))])
            }
            FaultKind::Pause => {
                let mut pauses =
                    scenario.faults.iter().filter(|other| other.kind == FaultKind::Pause && other.node == fault.node);
                let resume =
                    (!pauses.any(|other| other.interval.contains(&end))).then_some((end, node, ProcessAction::Resume));
                actions.extend([(start, node, ProcessAction::Pause)].into_iter().chain(resume));
            }
            _ => {}
        }
    }
    actions.retain(|action| action.0 <= scenario.duration);
    actions.sort_by_key(|&(at, _, action)| (at, action != ProcessAction::Kill));
    actions
}

/// Returns the disk fault of `node` at `time` from time 0.
pub fn find_disk_fault(scenario: &Scenario, node: NodeId, time: Time) -> Option<&FaultKind> {
    let faults = scenario.faults.iter().filter(|fault| fault.node == Some(node) && fault.interval.contains(&time));
    faults.map(|fault| &fault.kind).find(|kind| matches!(kind, FaultKind::FullDisk | FaultKind::SlowDisk(_)))
}

/// Returns what a restart finds in place of the checkpoint file `current`, which was `old` at time 0.
pub fn select_disk_contents(disk: Disk, current: Option<Vec<u8>>, old: Option<Vec<u8>>) -> Option<Vec<u8>> {
    match disk {
        Disk::Intact => current,
        Disk::Empty => None,
        Disk::Old => old,
        Disk::Corrupt => {
            let mut bytes = current.unwrap_or_else(|| vec![0; 64]);
            bytes.iter_mut().skip(37).step_by(101).for_each(|byte| *byte ^= 0x10);
            Some(bytes)
        }
    }
}

/// Waits until every loop has applied setpoints, other than those of the unknown state, and all its replicas vote, so that a
/// fault at time 0 is the only one. A loop whose step fails may never do so, and has started with that step's miss.
pub struct StartDetector {
    waiting: HashSet<(NodeId, LoopId)>,
    failing_loops: HashSet<LoopId>,
    unknown_state_setpoints: Vec<u8>,
}

impl StartDetector {
    pub fn new(shards: &[Shard], program: &Program) -> Self {
        let waiting = shards.iter().flat_map(|shard| {
            let replicas = shard.replicas.iter().map(|&node| (node, shard.loops.clone()));
            let devices = shard.devices.iter();
            let nodes = replicas.chain(devices.flat_map(|it| it.get_actuators().map(|node| (node, it.loops.clone()))));
            nodes.flat_map(|(node, loops)| loops.map(move |loop_id| (node, loop_id)))
        });
        let mut unknown_state_setpoints = Vec::new();
        encode_floats(program.get_unknown_state_setpoints().unwrap_or_default(), &mut unknown_state_setpoints);
        Self { waiting: waiting.collect(), failing_loops: HashSet::new(), unknown_state_setpoints }
    }

    pub fn observe_entry(&mut self, entry: &Entry) {
        if let Entry::Block { node, bytes, .. } = *entry
            && !self.is_ready()
        {
            for record in Block::parse(bytes).into_iter().flatten().flatten() {
                match record {
                    Record::Applied { setpoints, epoch, period, .. } if self.is_starting(period - epoch, setpoints) => {
                    }
                    Record::Applied { loop_id, .. } | Record::Rejoined { loop_id, .. } => {
                        self.waiting.remove(&(node, loop_id));
                    }
                    Record::StepFailed { loop_id, .. } => {
                        self.failing_loops.insert(loop_id);
                        self.waiting.remove(&(node, loop_id));
                    }
                    Record::Missed { loop_id, .. } if self.failing_loops.contains(&loop_id) => {
                        self.waiting.remove(&(node, loop_id));
                    }
                    _ => {}
                }
            }
        }
    }

    /// A controller with trips first waits for feedback. The wait counts in whole checkpoint intervals, so that a scenario's
    /// faults meet the same checkpoints with every controller.
    fn is_starting(&self, epoch_age: Period, setpoints: &[u8]) -> bool {
        !self.unknown_state_setpoints.is_empty()
            && (setpoints == self.unknown_state_setpoints || epoch_age % CHECKPOINT_PERIODS != 0)
    }

    pub fn is_ready(&self) -> bool {
        self.waiting.is_empty()
    }
}
