//! The workers' side of the mailbox, for one shard.

use super::held_conditions::HeldConditions;
use super::mailbox::ShardMailbox;
use super::offer_queue::OfferQueue;
use crate::replica::VisitEffects;
use crate::{Cluster, Host, Node, Record, Shard};
use quorumloop_controller::COMMAND_SOURCE;
use quorumloop_protocol::{Clock, LoopSet, Priority, Replica, StepJob};
use quorumloop_wire::{Certificate, LoopId, Period, Sample};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

struct LoopCommands {
    pending: OfferQueue,
    conditions: Box<HeldConditions>,
    /// The effect period of the newest certified command.
    certified_period: Option<Period>,
    /// The effect period and the sequence number of the newest saved command.
    saved_command: Option<(Period, u64)>,
}

pub(crate) struct CommandOffers {
    cluster: Arc<Cluster>,
    mailbox: Arc<ShardMailbox>,
    loops: Box<[LoopCommands]>,
    pending_loops: LoopSet,
    /// The last period in which the due commands were offered.
    offered_period: Option<Period>,
    /// The loops whose `saved_command` has not been recorded.
    unrecorded_loops: LoopSet,
}

impl CommandOffers {
    pub fn new(node: &Node, shard: &Shard) -> Self {
        let (mailbox, _) = node.command_mailbox.find_shard(shard.loops.start).expect("the node is a replica");
        let has_commands = |loop_id| {
            node.command_mailbox.read_status(loop_id).is_some_and(|status| status.certified.find_newest().is_some())
        };
        let create_loop = |loop_id| LoopCommands {
            pending: OfferQueue::new(node.cluster.settings.timing.period_ns),
            conditions: Box::new(HeldConditions::new()),
            // The first certificate must replace converted commands, even if it has none.
            certified_period: has_commands(loop_id).then_some(Period::MIN),
            saved_command: None,
        };
        Self {
            cluster: node.cluster.clone(),
            mailbox: mailbox.clone(),
            loops: shard.loops.clone().map(create_loop).collect(),
            pending_loops: LoopSet::EMPTY,
            offered_period: None,
            unrecorded_loops: LoopSet::EMPTY,
        }
    }

    #[inline]
    pub fn is_active(&self) -> bool {
        !self.pending_loops.is_empty() || self.mailbox.has_any_change.load(Relaxed)
    }

    fn get_loop_id(&self, index: usize) -> LoopId {
        self.mailbox.loops.start + index as LoopId
    }

    /// Keeps a command on which the finished step `job` has crashed or timed out from ending one epoch after another.
    /// An undecided value may have a faulty replica's readings, so its abort counts only once the replica has decided it.
    pub fn note_step_result(&mut self, index: usize, job: &mut StepJob) {
        if job.priority == Priority::Decided
            && let Some(failure) = job.failure.filter(|failure| failure.is_abort())
        {
            let (period, initialization_count) = (job.period, self.cluster.program.get_initialization_count());
            let frame = job.get_arguments().0.frames[COMMAND_SOURCE];
            self.loops[index].pending.note_aborted_step(frame, period, failure, initialization_count);
        }
    }

    /// Once per period, appends one due command of each loop to `frames`, which become part of its local value.
    #[cold]
    pub fn offer_commands(&mut self, replica: &Replica, clock: Clock, frames: &mut Vec<u8>) {
        let period = self.cluster.settings.timing.get_period(clock.now);
        if self.mailbox.has_any_change.swap(false, SeqCst) {
            (0..self.loops.len()).for_each(|index| self.read_change(index, period));
        }
        if self.offered_period.replace(period) == Some(period) {
            return;
        }
        for index in self.pending_loops {
            let (loop_id, program) = (self.get_loop_id(index), &self.cluster.program);
            let pending = &mut self.loops[index].pending;
            pending.drop_expired_commands(period);
            self.pending_loops.set_member(index, !pending.is_empty());
            if !pending.has_due_command(period) {
                continue;
            }
            if let Some((aborted_period, failure, frame)) = replica.find_aborted_command(index) {
                pending.note_aborted_step(frame, *aborted_period, *failure, program.get_initialization_count());
            }
            pending.grant_retry(period, program.get_initialization_count());
            // An executed command stays pending until it is certified, because a new epoch may drop its slot.
            let history = program.get_command_history(replica.get_state(index));
            let rules = self.cluster.get_command_rules();
            pending.note_progress(replica.get_head(index).1, history.find_newest().map(|newest| newest.effect_period));
            if pending.list_abandoned_commands().next().is_some() {
                self.mailbox.note_change(index);
            }
            let is_acceptable = |command: &_| rules.apply_command(&history, command, period).is_some();
            if let Some(command) = pending.select_command(program, period, is_acceptable) {
                Sample { loop_id, period, source: COMMAND_SOURCE, values: &command.encode()[..] }.encode(frames);
            }
        }
    }

    fn read_change(&mut self, index: usize, period: Period) {
        let has_change = &self.mailbox.has_change[index];
        if !has_change.load(SeqCst) {
            return;
        }
        let Ok(mut status) = self.mailbox.statuses[index].try_lock() else { return self.mailbox.note_change(index) };
        has_change.store(false, SeqCst);
        status.drop_finished_commands(&self.cluster, period);
        let commands = &mut self.loops[index];
        status.pending.retain(|command| commands.pending.list_abandoned_commands().all(|other| other != command));
        commands.pending.replace_commands(&status.pending);
        self.pending_loops.set_member(index, !commands.pending.is_empty());
        let saved = status.saved.find_newest().map(|saved| (saved.effect_period, saved.command.sequence));
        if std::mem::replace(&mut commands.saved_command, saved) != saved {
            self.unrecorded_loops.add_member(index);
        }
    }

    #[inline]
    pub fn record_saved_commands(&mut self, effects: &mut VisitEffects) {
        for index in std::mem::take(&mut self.unrecorded_loops) {
            if let Some((effect_period, sequence)) = self.loops[index].saved_command {
                effects.push_record(&Record::CommandSaved {
                    loop_id: self.get_loop_id(index),
                    effect_period,
                    sequence,
                });
            }
        }
    }

    /// Queues a loop's new `certificate` for the disk, and publishes its conditions. If its commands have changed,
    /// publishes them and asks for an immediate write. Returns false to be called again later.
    #[inline]
    pub fn save_certificate(&mut self, index: usize, certificate: &[u8], host: &mut dyn Host) -> bool {
        if !host.save_certificate(self.get_loop_id(index), certificate) {
            return false;
        }
        if !self.cluster.is_current_certificate(self.get_loop_id(index), certificate) {
            // Its state is not converted. The certificate of the next epoch has the same commands.
            return true;
        }
        let state = &certificate[certificate.len() - self.cluster.settings.state_size..];
        let certified_period = self.cluster.program.find_accepted_command(state).map(|newest| newest.effect_period);
        let has_new_command = certified_period != self.loops[index].certified_period;
        let period = Certificate::parse_checkpoint(certificate).map_or(0, |checkpoint| checkpoint.period);
        let (mask, time) =
            (self.cluster.program.get_conditions().read_mask(state), self.cluster.settings.timing.get_tick(period));
        self.mailbox.condition_masks[index]
            .store(self.loops[index].conditions.update_mask(mask, time, has_new_command), Relaxed);
        self.mailbox.condition_recurrence_times[index].store(self.loops[index].conditions.recurred_at as u64, Relaxed);
        if has_new_command {
            let mut history = self.cluster.program.get_command_history(state);
            // The replica's state has had this change since the certificate was opened.
            history.end_replaced_latches(period, &self.cluster.get_command_rules());
            let Ok(mut status) = self.mailbox.statuses[index].try_lock() else { return false };
            status.update_certified(history, &self.cluster);
            drop(status);
            self.loops[index].certified_period = certified_period;
            self.mailbox.note_change(index);
            host.request_save();
        }
        true
    }
}
