//! What a node's workers and its ordinary threads know together about each loop's commands.

use crate::constants::PENDING_COMMAND_COUNT_MAX;
use crate::{Cluster, Role, Shard};
use arrayvec::ArrayVec;
use quorumloop_controller::{
    AcceptedCommand, COMMAND_HISTORY_LENGTH, Command, CommandHistory, CommandRules, OrderError, Program,
};
use quorumloop_wire::{Certificate, LoopId, NodeId, Period};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The latching commands that a replica remembers per loop after their eviction from the state.
const EVICTED_LATCH_COUNT_MAX: usize = 8;

/// One replica's view of a loop's commands.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandStatus {
    /// Those that the replica offers from their activation, in the order in which they take effect.
    pub pending: Vec<Command>,
    /// Those in the replica's newest certified state.
    pub certified: CommandHistory,
    /// Those in the certified state that is on the replica's disk.
    pub saved: CommandHistory,
    /// The last latching ones that later commands have evicted from `certified`. No rule of the step refuses their repetitions.
    evicted_latches: ArrayVec<AcceptedCommand, EVICTED_LATCH_COUNT_MAX>,
}

impl CommandStatus {
    /// Returns the period in which an attempt of `command` took effect, if a certified state has shown that.
    pub fn find_effect_period(&self, command: &Command, period_ns: i64) -> Option<Period> {
        self.certified.find_effect_period(command, period_ns).or_else(|| self.find_evicted_period(command, period_ns))
    }

    /// As [`Self::find_effect_period`], if the disk holds that command, or a later one in place of its evicted record.
    pub fn find_saved_period(&self, command: &Command, period_ns: i64) -> Option<Period> {
        self.saved.find_effect_period(command, period_ns).or_else(|| {
            let saved_period = self.saved.find_newest()?.effect_period;
            self.find_evicted_period(command, period_ns).filter(|&effect_period| effect_period < saved_period)
        })
    }

    fn find_evicted_period(&self, command: &Command, period_ns: i64) -> Option<Period> {
        let evicted = self.evicted_latches.iter().find(|evicted| evicted.command.is_attempt_of(command, period_ns));
        evicted.map(|evicted| evicted.effect_period)
    }

    /// Replaces `certified` with `history`, and remembers the latching commands that this has evicted.
    pub(super) fn update_certified(&mut self, history: CommandHistory, cluster: &Cluster) {
        let previous = std::mem::replace(&mut self.certified, history);
        let (certified, period_ns) = (&self.certified, cluster.settings.timing.period_ns);
        for accepted in previous.list_records().rev() {
            // Without a later command, the state was lost or replaced, and a repetition must restore the latching one.
            if certified.find_newest().is_some_and(|newest| newest.effect_period > accepted.effect_period)
                && certified.find_effect_period(&accepted.command, period_ns).is_none()
                && cluster.program.is_latching_command(&accepted.command.values)
            {
                if self.evicted_latches.is_full() {
                    self.evicted_latches.remove(0);
                }
                self.evicted_latches.push(accepted.clone());
            }
        }
    }

    /// Drops the pending commands that have taken effect, or no longer can.
    pub(super) fn drop_finished_commands(&mut self, cluster: &Cluster, period: Period) {
        let (rules, mut pending) = (cluster.get_command_rules(), std::mem::take(&mut self.pending));
        pending.retain(|command| {
            period < command.get_entry_periods().end
                && self.certified.check_order(command, period, &rules).is_ok()
                && self.find_evicted_period(command, cluster.settings.timing.period_ns).is_none()
        });
        self.pending = pending;
    }
}

impl Cluster {
    /// Returns a cluster with which to sign commands for replicas whose controller has `fingerprint`.
    pub fn bind_to_controller(&self, fingerprint: u64) -> Self {
        let (bindings, mut cluster) =
            (self.get_sites().compute_bindings(fingerprint, self.settings.timing.period_ns), self.clone());
        cluster.program = self.program.with_bindings(bindings);
        cluster
    }

    pub fn get_command_rules(&self) -> CommandRules<impl Fn(&[f32]) -> bool> {
        self.program.get_command_rules(self.settings.timing.period_ns)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandRefusal {
    #[error("this node has no replica of loop {0}")]
    UnknownLoop(LoopId),
    /// By the certified state.
    #[error(transparent)]
    Order(#[from] OrderError),
    #[error("{0}, which is pending")]
    PendingSequence(OrderError),
    #[error("another pending command has the same activation period, sequence and time of issue")]
    Ambiguous,
    #[error("a latching command stays in force until the next one, and cannot have an expiry")]
    ExpiringLatch,
    #[error("{PENDING_COMMAND_COUNT_MAX} commands are pending, which is the limit for a loop")]
    TooManyPending,
    #[error(
        "nested too deeply: with the pending commands, the loop would have to return to {COMMAND_HISTORY_LENGTH} earlier \
         ones; give this one a fallback or no expiry"
    )]
    TooDeeplyNested,
}

pub(super) struct ShardMailbox {
    pub loops: Range<LoopId>,
    /// By loop. A worker only try-locks these.
    pub statuses: Box<[Mutex<CommandStatus>]>,
    /// By loop: a command was submitted or saved since a worker last read the status.
    pub has_change: Box<[AtomicBool]>,
    pub has_any_change: AtomicBool,
    /// By loop: the controller's conditions in the newest certified state.
    pub condition_masks: Box<[AtomicU64]>,
    /// By loop: when a condition last started again without a change of its mask.
    pub condition_recurrence_times: Box<[AtomicU64]>,
}

impl ShardMailbox {
    fn new(shard: &Shard) -> Self {
        Self {
            loops: shard.loops.clone(),
            statuses: shard.loops.clone().map(|_| Mutex::default()).collect(),
            has_change: shard.loops.clone().map(|_| false.into()).collect(),
            has_any_change: false.into(),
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
}

impl CommandMailbox {
    pub(crate) fn new(cluster: &Arc<Cluster>, node_id: NodeId) -> Self {
        let shards = cluster.shards.iter().filter(|shard| matches!(shard.find_role(node_id), Some(Role::Replica(_))));
        Self { cluster: cluster.clone(), shards: shards.map(ShardMailbox::new).map(Arc::new).collect() }
    }

    pub(super) fn find_shard(&self, loop_id: LoopId) -> Option<(&Arc<ShardMailbox>, usize)> {
        let shard = self.shards.iter().find(|shard| shard.loops.contains(&loop_id))?;
        Some((shard, (loop_id - shard.loops.start) as usize))
    }

    /// Returns `None` if the node has no replica of the loop.
    pub fn read_status(&self, loop_id: LoopId) -> Option<CommandStatus> {
        self.find_shard(loop_id).map(|(shard, index)| shard.lock_status(index).clone())
    }

    /// Returns each loop on which a condition has started again while it was still published, with the last such time.
    pub fn read_condition_recurrences(&self) -> impl Iterator<Item = (LoopId, u64)> {
        let times = self.shards.iter().flat_map(|shard| shard.loops.clone().zip(&shard.condition_recurrence_times));
        times.map(|(loop_id, time)| (loop_id, time.load(SeqCst))).filter(|&(_, time)| time != 0)
    }

    /// Returns each loop with the mask of the controller's conditions in its newest certified state.
    pub fn read_condition_masks(&self) -> impl Iterator<Item = (LoopId, u64)> {
        let masks = self.shards.iter().flat_map(|shard| shard.loops.clone().zip(&shard.condition_masks));
        masks.map(|(loop_id, mask)| (loop_id, mask.load(SeqCst)))
    }

    /// Adds `command` to the pending ones, in the current `period`. No command displaces another. The caller must
    /// have verified it. A refusal is only an early answer: the step decides whether a command takes effect.
    pub fn submit_command(&self, loop_id: LoopId, command: &Command, period: Period) -> Result<(), CommandRefusal> {
        let (shard, index) = self.find_shard(loop_id).ok_or(CommandRefusal::UnknownLoop(loop_id))?;
        let (program, mut status) = (&self.cluster.program, shard.lock_status(index));
        status.drop_finished_commands(&self.cluster, period);
        self.check_command(&status, command, period)?;
        let search = status.pending.binary_search_by_key(&command.get_order(program), |other| other.get_order(program));
        let mut pending = status.pending.clone();
        let position = search.err().ok_or(CommandRefusal::Ambiguous)?;
        pending.insert(position, command.clone());
        // A command that never ends makes all earlier ones obsolete, so it has room and leaves room for later ones.
        let is_permanent = command.expiry_period == Period::MAX || command.fallback.is_some();
        let rules = self.cluster.get_command_rules();
        let add_command =
            |history: CommandHistory, next: &Command| history.add_command(next, next.activation_period, &rules);
        if !is_permanent && pending.iter().try_fold(status.certified.clone(), add_command).is_none() {
            return Err(CommandRefusal::TooDeeplyNested);
        }
        status.pending = pending;
        drop(status);
        shard.note_change(index);
        Ok(())
    }

    fn check_command(&self, status: &CommandStatus, command: &Command, period: Period) -> Result<(), CommandRefusal> {
        let (program, period_ns) = (&self.cluster.program, self.cluster.settings.timing.period_ns);
        status.certified.check_order(command, period, &self.cluster.get_command_rules())?;
        (status.pending.iter().try_for_each(|other| command.check_sequence_against(other, period_ns)))
            .map_err(CommandRefusal::PendingSequence)?;
        if command.clone().remove_latch_expiry(program) {
            Err(CommandRefusal::ExpiringLatch)
        } else if status.pending.len() >= get_pending_limit(program, command, &status.pending) {
            Err(CommandRefusal::TooManyPending)
        } else {
            Ok(())
        }
    }

    /// Publishes the commands of a stored `certificate` that was converted to `state`. The workers publish only those of
    /// certificates that need no conversion.
    pub(crate) fn note_loaded_certificate(&self, loop_id: LoopId, certificate: &[u8], state: &[u8]) {
        if !self.cluster.is_current_certificate(loop_id, certificate)
            && let Some((shard, index)) = self.find_shard(loop_id)
        {
            let (history, mut status) = (self.cluster.program.get_command_history(state), shard.lock_status(index));
            (status.saved, status.certified) = (history.clone(), history);
        }
    }

    /// Call it after each completed write. `find_certificate` returns a loop's certificate as the disk now holds it.
    pub fn note_saved_certificates<'a>(&self, find_certificate: impl Fn(LoopId) -> Option<&'a [u8]>) {
        for shard in &self.shards {
            for (index, loop_id) in shard.loops.clone().enumerate() {
                let mut status = shard.lock_status(index);
                if status.saved != status.certified
                    && let Some(saved) = find_certificate(loop_id).and_then(|bytes| self.find_history(loop_id, bytes))
                    && saved != status.saved
                {
                    status.saved = saved;
                    drop(status);
                    shard.note_change(index);
                }
            }
        }
    }

    fn find_history(&self, loop_id: LoopId, certificate: &[u8]) -> Option<CommandHistory> {
        let state = Certificate::parse(certificate).ok()?.state;
        self.cluster.has_current_binding(loop_id, state).then(|| self.cluster.program.get_command_history(state))
    }
}

/// Further entries are reserved for latching commands, so that neither a full queue nor a scheduled trip keeps out a trip.
fn get_pending_limit(program: &Program, command: &Command, pending: &[Command]) -> usize {
    let is_latching = |command: &Command| program.is_latching_command(&command.values);
    let mut earlier = pending.iter().filter(|other| other.activation_period <= command.activation_period);
    match is_latching(command) {
        false => PENDING_COMMAND_COUNT_MAX + usize::from(pending.iter().any(is_latching)),
        true if earlier.any(is_latching) => PENDING_COMMAND_COUNT_MAX + 1,
        true => 2 * PENDING_COMMAND_COUNT_MAX,
    }
}
