//! The workers' side of the mailbox, for one shard.

use super::held_conditions::HeldConditions;
use super::mailbox::{CommandTables, ShardMailbox};
use super::pacing::{OfferPacer, TURN_PERIOD_COUNT, count_time_offer_periods};
use super::select_command;
use crate::replica::VisitEffects;
use crate::{Cluster, Host, Node, Record, Shard};
use quorumloop_controller::commands::{
    Action, Command, CommandState, NO_SIGNER, RowDemand, SignerId, SignerIds, StepTime, get_state_size,
};
use quorumloop_controller::{COMMAND_FIELD_COUNT_MAX, COMMAND_SOURCE, OFFSET_TOLERANCE, Program};
use quorumloop_protocol::{Clock, LoopSet, Replica};
use quorumloop_wire::{Certificate, LoopId, Period, Sample, Time};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use xxhash_rust::xxh3::xxh3_64;

struct LoopCommands {
    /// A copy of the mailbox's commands, so that a thread that holds its lock cannot delay an offer.
    submitted: Vec<Command>,
    /// The timeline's offset when they were submitted. On another timeline, their periods are other times.
    timeline_offset: Time,
    /// The certified state has a pending command or a schedule whose key the node no longer accepts.
    has_revoked_entry: bool,
    /// See [`select_command`].
    idle_slot_count: usize,
    decided_period: Period,
    revocation_pacer: OfferPacer,
    row_pacer: OfferPacer,
    conditions: Box<HeldConditions>,
    /// Of the controller that declares `conditions`.
    controller_fingerprint: u64,
    /// Of the command part that the mailbox has as certified.
    certified_hash: u64,
    /// The same from [`hash_without_rows`].
    urgent_hash: u64,
    /// The period of the last change in that part.
    certified_period: Option<Period>,
    /// The period and the id of the last saved command.
    saved_command: Option<(Period, u64)>,
}

pub(crate) struct CommandOffers {
    cluster: Arc<Cluster>,
    mailbox: Arc<ShardMailbox>,
    tables: Arc<CommandTables>,
    loops: Box<[LoopCommands]>,
    /// Those with a submitted command, a revoked one or a schedule.
    offering_loops: LoopSet,
    /// The last period in which the due commands were offered.
    offered_period: Option<Period>,
    /// The loops whose `saved_command` has not been recorded.
    unrecorded_loops: LoopSet,
}

impl LoopCommands {
    /// Returns the frame's command for a `step` from `state`. `has_decided` says that a slot was decided since the last call.
    fn select_offer(&mut self, program: &Program, state: &[u8], has_decided: bool, step: StepTime) -> Option<Command> {
        let is_due = self.submitted.iter().any(|command| command.periods.contains(&step.period));
        let offer =
            is_due.then(|| select_command(program, &self.submitted, state, step, self.idle_slot_count)).flatten();
        self.idle_slot_count = if offer.is_some() { self.idle_slot_count + usize::from(has_decided) } else { 0 };
        offer.cloned()
    }
}

/// Replicas with the same `commands` create the same frame, if their `signers` agree on the keys that those name.
fn create_revocation(commands: &CommandState, signers: &[SignerId], period: Period) -> Option<Command> {
    let (base, mut kept_signers) = (commands.get_base(), SignerIds::default());
    let accepted = commands.list_revocable_signers().filter(|signer| signers.contains(signer));
    kept_signers.iter_mut().zip(accepted).for_each(|(kept, signer)| *kept = signer);
    let has_revoked_signer = commands.list_revocable_signers().any(|signer| !signers.contains(&signer));
    (signers != [NO_SIGNER] && has_revoked_signer).then_some(Command {
        base: Some(base),
        ..Command::from_action(base.version | 1, period..=period, Action::Revoke(kept_signers))
    })
}

impl CommandOffers {
    pub fn new(node: &Node, shard: &Shard) -> Self {
        let (mailbox, _) = node.command_mailbox.find_shard(shard.loops.start).expect("the node is a replica");
        let create_loop = |_| LoopCommands {
            submitted: Vec::with_capacity(1),
            timeline_offset: 0,
            has_revoked_entry: false,
            idle_slot_count: 0,
            decided_period: 0,
            revocation_pacer: OfferPacer::default(),
            row_pacer: OfferPacer::default(),
            conditions: Box::new(HeldConditions::new()),
            controller_fingerprint: 0,
            certified_hash: 0,
            urgent_hash: 0,
            certified_period: None,
            saved_command: None,
        };
        Self {
            cluster: node.cluster.clone(),
            mailbox: mailbox.clone(),
            tables: node.command_mailbox.tables.clone(),
            loops: shard.loops.clone().map(create_loop).collect(),
            offering_loops: LoopSet::EMPTY,
            offered_period: None,
            unrecorded_loops: LoopSet::EMPTY,
        }
    }

    #[inline]
    pub fn is_active(&self) -> bool {
        !self.offering_loops.is_empty() || self.mailbox.has_any_change.load(Relaxed)
    }

    fn get_loop_id(&self, index: usize) -> LoopId {
        self.mailbox.loops.start + index as LoopId
    }

    /// Once per period, appends one due command of each loop to `frames`, which become part of its local value.
    #[cold]
    pub fn offer_commands(&mut self, replica: &Replica, clock: Clock, frames: &mut Vec<u8>) {
        let timing = self.cluster.settings.timing;
        let period = timing.get_period(clock.now);
        if self.mailbox.has_any_change.load(SeqCst) && self.mailbox.has_any_change.swap(false, SeqCst) {
            (0..self.loops.len()).for_each(|index| self.read_change(index, clock));
        }
        if self.offered_period.replace(period) == Some(period) {
            return;
        }
        let (program, step) = (&self.cluster.program, StepTime { period, period_ns: timing.period_ns });
        for index in self.offering_loops {
            let (loop_id, state) = (self.get_loop_id(index), replica.get_state(index));
            let commands = &mut self.loops[index];
            if commands.submitted.iter().any(|command| period >= *command.periods.start()) {
                let change_period = program.get_command_state(state).change_period;
                self.mailbox.last_executed_changes[index].fetch_max(change_period, SeqCst);
            }
            let has_moved = has_timeline_moved(commands, clock);
            if has_moved || commands.submitted.iter().any(|command| period > *command.periods.end()) {
                self.mailbox.note_change(index);
            }
            let decided_period = replica.get_head(index).1;
            let has_decided = std::mem::replace(&mut commands.decided_period, decided_period) != decided_period;
            let offer = if has_moved { None } else { commands.select_offer(program, state, has_decided, step) };
            let slot = (loop_id, period, has_decided);
            // The first step of an epoch needs its frame for the time. Rows could recur in each turn of a later time offer, so they
            // leave that free too, unless a loop with the time needs them at once.
            let needs_time_offer = |demand: &RowDemand| {
                let is_turn = (period - index as Period) % count_time_offer_periods(timing) == 0;
                let lacks_time = program.get_loop_time(state).find_offset().is_none();
                replica.get_starting_loops().contains(index) || is_turn && (lacks_time || demand.slack > step.period_ns)
            };
            let demand = program.find_row_demand(state, step).filter(|demand| !needs_time_offer(demand));
            let offer_rows = |pacer: &mut OfferPacer| {
                let is_urgent = demand.is_some_and(|demand| demand.slack < 2 * TURN_PERIOD_COUNT * step.period_ns);
                pacer.pace_offer(slot, is_urgent, || self.tables.create_rows_frame(demand?))
            };
            // After an outage, this step has no row without that frame. A command can take the next slot.
            let lacks_row = demand.is_some_and(|demand| demand.slack <= 0) && !commands.has_revoked_entry;
            let offer = match offer {
                Some(command) if lacks_row && !command.is_immediate_trip() => {
                    offer_rows(&mut commands.row_pacer).or(Some(command))
                }
                Some(command) => Some(command),
                None => {
                    let revocation = commands.revocation_pacer.pace_offer(slot, commands.has_revoked_entry, || {
                        let signers = commands.has_revoked_entry.then(|| self.tables.signers.try_read())?.ok()?;
                        create_revocation(&program.get_command_state(state), &signers, period)
                    });
                    revocation.or_else(|| offer_rows(&mut commands.row_pacer))
                }
            };
            if let Some(command) = offer {
                let values = &command.encode(program.get_description().command_fields.len())[..];
                Sample { loop_id, period, source: COMMAND_SOURCE, values }.encode(frames);
            }
        }
    }

    fn read_change(&mut self, index: usize, clock: Clock) {
        let has_change = &self.mailbox.has_change[index];
        if !has_change.load(SeqCst) {
            return;
        }
        let (Ok(mut status), Ok(signers)) = (self.mailbox.statuses[index].try_lock(), self.tables.signers.try_read())
        else {
            return self.mailbox.note_change(index);
        };
        has_change.store(false, SeqCst);
        let commands = &mut self.loops[index];
        let (period, has_moved) =
            (self.cluster.settings.timing.get_period(clock.now), has_timeline_moved(commands, clock));
        status.drop_finished_commands(period);
        status.submitted.retain(|command| {
            signers.contains(&command.signer) && !(has_moved && commands.submitted.contains(command))
        });
        if has_moved || commands.submitted.is_empty() {
            commands.timeline_offset = clock.get_offset();
        }
        commands.submitted.clone_from(&status.submitted);
        let certified = status.certified.decode_commands().unwrap_or_default();
        commands.has_revoked_entry = create_revocation(&certified, &signers, period).is_some();
        (commands.revocation_pacer, commands.row_pacer) = Default::default();
        let is_offering = !commands.submitted.is_empty() || commands.has_revoked_entry || certified.schedule.is_some();
        self.offering_loops.set_member(index, is_offering);
        let saved = CommandState::decode(&status.saved_bytes).and_then(|state| state.find_last_change());
        let saved = saved.map(|(period, receipt)| (period, receipt.id));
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

    /// Queues a loop's new `certificate` for the disk, and publishes its conditions, time and commands. If the commands
    /// have changed, asks for an immediate write. Returns false to be called again later.
    #[inline]
    pub fn save_certificate(&mut self, index: usize, certificate: &[u8], host: &mut dyn Host) -> bool {
        if !host.save_certificate(self.get_loop_id(index), certificate) {
            return false;
        }
        if !self.cluster.is_current_certificate(self.get_loop_id(index), certificate) {
            // Its state is not converted. The certificate of the next epoch has the same commands.
            return true;
        }
        let (program, commands) = (&self.cluster.program, &mut self.loops[index]);
        let state = &certificate[certificate.len() - self.cluster.settings.state_size..];
        let (period, is_reset) =
            Certificate::parse_checkpoint(certificate).map_or((0, true), |it| (it.period, it.is_reset()));
        let hash = xxh3_64(program.get_command_bytes(state));
        let mut has_new_command = false;
        match self.mailbox.statuses[index].try_lock() {
            Ok(mut status) => {
                status.certified.copy_state(program, period, is_reset, state);
                if hash != commands.certified_hash || is_reset {
                    let version = program.get_command_state(state).get_base().version;
                    status.note_certified_version(version, super::mailbox::read_epoch(certificate));
                }
            }
            Err(_) if hash != commands.certified_hash || is_reset => return false,
            Err(_) => {}
        }
        if std::mem::replace(&mut commands.certified_hash, hash) != hash {
            let change_period = program.get_command_state(state).find_last_change().map(|(period, _)| period);
            has_new_command = std::mem::replace(&mut commands.certified_period, change_period) != change_period;
            self.mailbox.note_change(index);
            let urgent_hash = hash_without_rows(program, state);
            if std::mem::replace(&mut commands.urgent_hash, urgent_hash) != urgent_hash && change_period.is_some() {
                host.request_save();
            }
        }
        let Some(program) = program.find_loop_program(self.mailbox.loops.start + index as LoopId, state) else {
            return true;
        };
        // The bits of another controller's mask have other meanings.
        if std::mem::replace(&mut commands.controller_fingerprint, program.get_fingerprint())
            != program.get_fingerprint()
        {
            *commands.conditions = HeldConditions::new();
        }
        let (mask, time) = (program.get_conditions().read_mask(state), self.cluster.settings.timing.get_tick(period));
        self.mailbox.condition_masks[index]
            .store(commands.conditions.update_mask(mask, time, has_new_command), Relaxed);
        self.mailbox.condition_recurrence_times[index].store(commands.conditions.recurred_at as u64, Relaxed);
        true
    }
}

/// Hashes the commands in `state` that only a write saves from a power loss. The replicas offer a schedule's rows again, but
/// a loop without the time needs to know that the last one is next.
#[cold]
fn hash_without_rows(program: &Program, state: &[u8]) -> u64 {
    let mut commands = program.get_command_state(state);
    if let Some(schedule) = commands.schedule.as_mut().filter(|schedule| schedule.window.times[2] != i64::MAX) {
        (schedule.window.times, schedule.window.values) = Default::default();
    }
    let bytes = &mut [0; get_state_size(COMMAND_FIELD_COUNT_MAX)][..program.get_command_bytes(state).len()];
    commands.encode(bytes);
    xxh3_64(bytes)
}

fn has_timeline_moved(commands: &LoopCommands, clock: Clock) -> bool {
    !commands.submitted.is_empty() && commands.timeline_offset.abs_diff(clock.get_offset()) > OFFSET_TOLERANCE as u64
}
