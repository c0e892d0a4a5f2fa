//! What a node's workers and its ordinary threads know together about each loop's commands.

use super::executed::ExecutedCommands;
use crate::constants::SUBMITTED_COMMAND_COUNT_MAX;
use crate::{Cluster, Shard};
use quorumloop_controller::commands::{
    Command, CommandState, NO_SIGNER, RowDemand, Schedule, SignerId, Verdict, get_frame_size, get_state_size,
};
use quorumloop_controller::{ArtifactHash, LoopTime, Program};
use quorumloop_wire::{Certificate, Epoch, LoopId, NodeId, Period};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockWriteGuard};

/// The time and the commands in one certified state.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandSnapshot {
    /// That of the checkpoint.
    pub period: Period,
    pub time: LoopTime,
    /// An epoch starts from this state, whose commands still name the previous epoch.
    pub is_epoch_start: bool,
    /// The command part; empty if there is no such state.
    pub bytes: Vec<u8>,
}

impl CommandSnapshot {
    /// Returns `None` if there is no such state.
    pub fn decode_commands(&self) -> Option<CommandState> {
        CommandState::decode(&self.bytes)
    }

    /// True unless the sender of `command` may have read a later state. It signs before the command's first period.
    pub fn has_reached_base(&self, command: &Command) -> bool {
        let has_base = |commands: CommandState| command.base.is_some_and(|base| commands.has_had_version(base.version));
        self.decode_commands().is_some_and(|commands| self.period >= *command.periods.start() || has_base(commands))
    }

    pub(super) fn copy_state(&mut self, program: &Program, period: Period, is_epoch_start: bool, state: &[u8]) {
        (self.period, self.time, self.is_epoch_start) = (period, program.get_loop_time(state), is_epoch_start);
        program.get_command_bytes(state).clone_into(&mut self.bytes);
    }
}

/// One replica's view of a loop's commands.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandStatus {
    /// Those that the replica offers in their periods. They are only in memory.
    pub submitted: Vec<Command>,
    /// From the replica's newest certified state.
    pub certified: CommandSnapshot,
    /// The command part of the certified state that is on the replica's disk.
    pub saved_bytes: Vec<u8>,
    /// That of the certificate on the disk. The state of a `RESET` names the epoch before.
    pub saved_epoch: Epoch,
    /// That of the certified commands.
    pub version: u64,
    /// The first epochs in which this process has had a certificate with `version`, or 0.
    pub version_epochs: [Epoch; 3],
    /// The [`Shard::member_generation`] in which the replica runs. Only 3 reports of one confirm a command.
    pub member_generation: u32,
    /// The replica has executed no step after this period that accepted a command, not even one that a new epoch has lost. That
    /// holds for the periods of those in `submitted`.
    pub last_executed_change: Option<Period>,
}

impl CommandStatus {
    /// Returns the epochs in which the replica has had a certificate with the saved commands, and since which it has kept them.
    /// The last is that of its disk.
    pub fn list_saved_epochs(&self) -> Vec<Epoch> {
        let saved_version = CommandState::decode(&self.saved_bytes).map(|commands| commands.get_base().version);
        let is_saved = |epoch: &Epoch| saved_version == Some(self.version) && (1..self.saved_epoch).contains(epoch);
        self.version_epochs.into_iter().filter(is_saved).chain([self.saved_epoch]).collect()
    }

    /// Notes that a certificate of `epoch` has the commands of `version`.
    pub(super) fn note_certified_version(&mut self, version: u64, epoch: Epoch) {
        if std::mem::replace(&mut self.version, version) != version {
            self.version_epochs.fill(0);
        }
        if let Some(entry) = self.version_epochs.iter_mut().find(|entry| [0, epoch].contains(entry)) {
            *entry = epoch;
        }
    }

    /// True if the certified state shows that the loop has accepted a command.
    pub fn has_accepted_command(&self) -> bool {
        self.certified.decode_commands().is_some_and(|commands| !commands.receipts.is_empty())
    }

    /// Drops the submitted commands that no step of `period` or later accepts. One that was executed stays until it is
    /// certified, because the loop may repeat its slot.
    pub(super) fn drop_finished_commands(&mut self, period: Period) {
        let certified = self.certified.decode_commands().unwrap_or_default();
        self.submitted.retain(|command| {
            let verdict = certified.find_verdict(command, self.certified.period);
            period <= *command.periods.end() && matches!(verdict, Verdict::Open | Verdict::Unknown)
        });
    }
}

impl Cluster {
    /// Returns a cluster with which to sign commands for replicas whose controller has `fingerprint`.
    pub fn bind_to_controller(&self, fingerprint: u64) -> Self {
        let (bindings, mut cluster) =
            (self.get_bound_sites().compute_bindings(fingerprint, self.settings.timing.period_ns), self.clone());
        cluster.program = self.program.with_bindings(bindings);
        cluster
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmissionError {
    #[error("this node has no replica of loop {0}")]
    UnknownLoop(LoopId),
    #[error("{SUBMITTED_COMMAND_COUNT_MAX} commands are waiting to enter the loop's state, which is the limit")]
    TooManyCommands,
}

/// What all shards of a node share. A worker only try-locks these.
pub(super) struct CommandTables {
    /// The operator keys that the node accepts. In a scenario, that is only [`NO_SIGNER`].
    pub signers: RwLock<Vec<SignerId>>,
    schedules: RwLock<BTreeMap<ArtifactHash, Arc<Schedule>>>,
}

impl CommandTables {
    #[cold]
    pub fn create_rows_frame(&self, RowDemand { hash, kept_hash, id, time, .. }: RowDemand) -> Option<Command> {
        let schedules = self.schedules.try_read().ok()?;
        let kept = if let Some(hash) = kept_hash { Some(&**schedules.get(&hash)?) } else { None };
        Some(Command::from_rows(id, schedules.get(&hash)?.get_window_after(kept, time)))
    }
}

pub(super) fn read_epoch(certificate: &[u8]) -> Epoch {
    Certificate::parse_checkpoint(certificate).map_or(0, |checkpoint| checkpoint.id.epoch)
}

fn lock_table<Table>(table: &RwLock<Table>) -> RwLockWriteGuard<'_, Table> {
    table.write().unwrap_or_else(PoisonError::into_inner)
}

pub(super) struct ShardMailbox {
    pub loops: Range<LoopId>,
    /// By loop. A worker only try-locks these.
    pub statuses: Box<[Mutex<CommandStatus>]>,
    /// By loop: a command was submitted, certified or saved since a worker last read the status.
    pub has_change: Box<[AtomicBool]>,
    pub has_any_change: AtomicBool,
    /// By loop: [`CommandStatus::last_executed_change`], or 0.
    pub last_executed_changes: Box<[AtomicI64]>,
    /// By loop: the controller's conditions in the newest certified state.
    pub condition_masks: Box<[AtomicU64]>,
    /// By loop: when a condition last started again without a change of its mask.
    pub condition_recurrence_times: Box<[AtomicU64]>,
    executed_commands: ExecutedCommands,
}

impl ShardMailbox {
    fn new(shard: &Shard, field_count: usize) -> Self {
        // A worker copies each certified state into `bytes`, and must not allocate.
        let create_status = |_| {
            let certified =
                CommandSnapshot { bytes: Vec::with_capacity(get_state_size(field_count)), ..Default::default() };
            Mutex::new(CommandStatus { certified, member_generation: shard.member_generation, ..Default::default() })
        };
        Self {
            loops: shard.loops.clone(),
            statuses: shard.loops.clone().map(create_status).collect(),
            has_change: shard.loops.clone().map(|_| false.into()).collect(),
            has_any_change: false.into(),
            last_executed_changes: shard.loops.clone().map(|_| 0.into()).collect(),
            executed_commands: ExecutedCommands::new(shard.loops.len(), get_frame_size(field_count)),
            condition_recurrence_times: shard.loops.clone().map(|_| 0.into()).collect(),
            condition_masks: shard.loops.clone().map(|_| 0.into()).collect(),
        }
    }

    fn lock_status(&self, index: usize) -> MutexGuard<'_, CommandStatus> {
        self.statuses[index].lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_change(&self, index: usize) {
        self.has_change[index].store(true, SeqCst);
        self.has_any_change.store(true, SeqCst);
    }
}

/// Holds a [`CommandStatus`] for each loop of which the node is a replica.
pub struct CommandMailbox {
    cluster: Arc<Cluster>,
    shards: Vec<Arc<ShardMailbox>>,
    pub(super) tables: Arc<CommandTables>,
}

impl CommandMailbox {
    pub(crate) fn new(cluster: &Arc<Cluster>, node_id: NodeId) -> Self {
        let shards = cluster.shards.iter().filter(|shard| shard.has_member(node_id));
        let field_count = cluster.program.get_description().command_fields.len();
        Self {
            cluster: cluster.clone(),
            tables: CommandTables { signers: vec![NO_SIGNER].into(), schedules: RwLock::default() }.into(),
            shards: shards.map(|shard| ShardMailbox::new(shard, field_count).into()).collect(),
        }
    }

    /// Returns the mailbox of the node in `cluster`, which shares the shards that this one has.
    pub(crate) fn create_successor(&self, cluster: &Arc<Cluster>, node_id: NodeId) -> Self {
        let mut successor = Self { tables: self.tables.clone(), ..Self::new(cluster, node_id) };
        for shard in &mut successor.shards {
            self.find_shard(shard.loops.start).into_iter().for_each(|(former, _)| *shard = former.clone());
        }
        successor
    }

    pub(crate) fn publish_member_generations(&self) {
        for shard in &self.shards {
            let generation = self.cluster.find_shard(shard.loops.start).map_or(0, |shard| shard.member_generation);
            (0..shard.loops.len()).for_each(|index| shard.lock_status(index).member_generation = generation);
        }
    }

    /// As [`Self::find_shard`], unless the loop is masked.
    fn find_active_shard(&self, loop_id: LoopId) -> Option<(&Arc<ShardMailbox>, usize)> {
        self.find_shard(loop_id).filter(|_| self.cluster.has_loop(loop_id))
    }

    pub(super) fn find_shard(&self, loop_id: LoopId) -> Option<(&Arc<ShardMailbox>, usize)> {
        let shard = self.shards.iter().find(|shard| shard.loops.contains(&loop_id))?;
        Some((shard, (loop_id - shard.loops.start) as usize))
    }

    /// Returns `None` if the node has no replica of the loop.
    pub fn read_status(&self, loop_id: LoopId) -> Option<CommandStatus> {
        let (shard, index) = self.find_active_shard(loop_id)?;
        let status = shard.lock_status(index).clone();
        let last_executed_change = Some(shard.last_executed_changes[index].load(SeqCst)).filter(|&period| period != 0);
        Some(CommandStatus { last_executed_change, ..status })
    }

    /// As [`Self::read_status`], also for a masked loop, which is still executed.
    pub fn read_executed_status(&self, loop_id: LoopId) -> Option<CommandStatus> {
        self.find_shard(loop_id).map(|(shard, index)| shard.lock_status(index).clone())
    }

    /// Returns the loops whose newest certified state gives no command, because that depends on a time which it lacks.
    pub fn list_loops_without_time(&self) -> impl Iterator<Item = LoopId> {
        let lacks_time = |CommandSnapshot { time, bytes, .. }: &CommandSnapshot| {
            time.find_offset().is_none()
                && CommandState::decode(bytes).is_some_and(|commands| commands.lacks_time(time.get_interval()))
        };
        self.shards.iter().flat_map(move |shard| {
            let indexes = (0..shard.loops.len()).filter(move |&index| lacks_time(&shard.lock_status(index).certified));
            indexes.map(|index| shard.loops.start + index as LoopId).filter(|&loop_id| self.cluster.has_loop(loop_id))
        })
    }

    /// Returns each loop on which a condition has started again while it was still published, with the last such time.
    pub fn read_condition_recurrences(&self) -> impl Iterator<Item = (LoopId, u64)> {
        let times = self.shards.iter().flat_map(|shard| shard.loops.clone().zip(&shard.condition_recurrence_times));
        times
            .map(|(loop_id, time)| (loop_id, time.load(SeqCst)))
            .filter(|&(loop_id, time)| time != 0 && self.cluster.has_loop(loop_id))
    }

    /// Returns each loop with the mask of the controller's conditions in its newest certified state.
    pub fn read_condition_masks(&self) -> impl Iterator<Item = (LoopId, u64)> {
        let masks = self.shards.iter().flat_map(|shard| shard.loops.clone().zip(&shard.condition_masks));
        masks.map(|(loop_id, mask)| (loop_id, mask.load(SeqCst))).filter(|&(loop_id, _)| self.cluster.has_loop(loop_id))
    }

    /// Makes the replica offer `command`, which the caller must have verified. `period` is the current one. The step
    /// decides whether it takes effect. Returns false if the replica already had it.
    pub fn submit_command(&self, loop_id: LoopId, command: &Command, period: Period) -> Result<bool, SubmissionError> {
        let (shard, index) = self.find_active_shard(loop_id).ok_or(SubmissionError::UnknownLoop(loop_id))?;
        let mut status = shard.lock_status(index);
        status.drop_finished_commands(period);
        let is_new = !status.submitted.contains(command)
            && status
                .certified
                .decode_commands()
                .is_none_or(|state| state.find_effect(command.compute_receipt_id()).is_none());
        if is_new {
            // Trips have a limit of their own, so that other commands cannot keep one out.
            let is_rival = |other: &&Command| other.is_immediate_trip() == command.is_immediate_trip();
            if status.submitted.iter().filter(is_rival).count() >= SUBMITTED_COMMAND_COUNT_MAX {
                return Err(SubmissionError::TooManyCommands);
            }
            // The workers watch the steps only from now on.
            shard.last_executed_changes[index].fetch_max(period, SeqCst);
            status.submitted.push(command.clone());
        }
        drop(status);
        shard.note_change(index);
        Ok(is_new)
    }

    /// Notes that a decided step of the loop has got the command `frame`.
    #[cold]
    pub(crate) fn note_executed_frame(&self, loop_id: LoopId, frame: &[u8]) {
        if let Some((shard, _)) = self.find_shard(loop_id) {
            shard.executed_commands.add_frame(loop_id, frame);
        }
    }

    /// Returns the operators' commands that decided steps have got since the last call. A step may have refused its command.
    pub fn take_executed_commands(&self) -> Vec<(LoopId, Command)> {
        let mut commands = Vec::new();
        self.shards.iter().for_each(|shard| shard.executed_commands.take_commands(&mut commands));
        commands
    }

    /// From now on the replica offers no command of another operator key, and offers to remove what those have pending.
    pub fn set_signers(&self, signers: Vec<SignerId>) {
        *lock_table(&self.tables.signers) = signers;
        self.shards.iter().for_each(|shard| (0..shard.loops.len()).for_each(|index| shard.note_change(index)));
    }

    /// Lets the replica offer the rows of `schedule`, which the caller has checked against `hash` and the controller.
    pub fn add_schedule(&self, hash: ArtifactHash, schedule: Arc<Schedule>) {
        lock_table(&self.tables.schedules).insert(hash, schedule);
    }

    /// Undoes [`Self::add_schedule`].
    pub fn remove_schedule(&self, hash: &ArtifactHash) {
        let _schedule = lock_table(&self.tables.schedules).remove(hash);
    }

    /// Returns the frame with the rows that `demand` names, if the node has that schedule.
    pub fn create_rows_frame(&self, demand: RowDemand) -> Option<Command> {
        self.tables.create_rows_frame(demand)
    }

    /// Publishes the commands of a stored `certificate` that was converted to `state`. The workers publish only those of
    /// certificates that need no conversion.
    pub(crate) fn note_loaded_certificate(&self, loop_id: LoopId, certificate: &[u8], period: Period, state: &[u8]) {
        if !self.cluster.is_current_certificate(loop_id, certificate)
            && let Some((shard, index)) = self.find_shard(loop_id)
        {
            let mut status = shard.lock_status(index);
            status.certified.copy_state(&self.cluster.program, period, true, state);
            (status.saved_bytes, status.saved_epoch) = (status.certified.bytes.clone(), read_epoch(certificate));
        }
    }

    /// See [`Node::note_saved_certificates`](crate::Node::note_saved_certificates).
    pub(crate) fn note_saved_certificates<'a>(&self, find_certificate: impl Fn(LoopId) -> Option<&'a [u8]>) {
        for shard in &self.shards {
            for (index, loop_id) in shard.loops.clone().enumerate() {
                let Some(certificate) = find_certificate(loop_id) else { continue };
                let Some(saved) = self.find_commands(loop_id, certificate) else { continue };
                let mut status = shard.lock_status(index);
                status.saved_epoch = read_epoch(certificate);
                if status.saved_bytes != saved {
                    saved.clone_into(&mut status.saved_bytes);
                    drop(status);
                    shard.note_change(index);
                }
            }
        }
    }

    fn find_commands<'a>(&self, loop_id: LoopId, certificate: &'a [u8]) -> Option<&'a [u8]> {
        let state = Certificate::parse(certificate).ok()?.state;
        self.cluster.has_current_binding(loop_id, state).then(|| self.cluster.program.get_command_bytes(state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_saved_epochs_start_with_the_last_change_to_the_saved_version() {
        let (commands, mut saved_bytes) = (CommandState::default(), vec![0; get_state_size(1)]);
        commands.encode(&mut saved_bytes);
        let version = commands.get_base().version;
        let mut status = CommandStatus { saved_bytes, saved_epoch: 5, ..CommandStatus::default() };
        let certificates = [(version, 1), (version, 3), (version + 1, 3), (version, 4), (version + 1, 6), (version, 7)];
        let epochs = certificates.map(|(version, epoch)| {
            status.note_certified_version(version, epoch);
            status.list_saved_epochs()
        });
        assert_eq!(epochs, [&[1, 5][..], &[1, 3, 5], &[5], &[4, 5], &[5], &[5]]);
    }
}
