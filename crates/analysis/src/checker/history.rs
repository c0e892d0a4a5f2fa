//! The one history that all correct replicas of a loop must share, and that every applied value must come from.

use super::epoch_log::{EpochLog, ORIGIN_SLOT_COUNT, Slot};
use super::findings::Context;
use super::frames::FrameStore;
use super::outcome::Outcome;
use super::votes::{Vote, hash_output};
use crate::recorded_controller::ControllerMatch;
use crate::report::{Check, Discontinuity, Stage};
use quorumloop_engine::{Cluster, hash_state};
use quorumloop_wire::{Certificate, CheckpointId, Epoch, LoopId, Period, REPLICA_COUNT, ReplicaSet, SlotIndex, Time};
use std::collections::VecDeque;

/// Slots kept for all loops together. Records of one slot that are further apart than a loop's share are unverified.
const TOTAL_SLOT_COUNT: usize = 1 << 20;
const EPOCH_COUNT_MAX: usize = 8;
/// Slots kept of an epoch that two later ones have replaced.
const OLD_EPOCH_SLOT_COUNT: usize = 128;
/// Slots after its last one that a replica can execute when a long pause ends: its log and its window.
const CATCH_UP_SLOT_COUNT: SlotIndex = 96;
const CERTIFIED_STATE_COUNT_MAX: usize = 32;
/// They last for longer than an application waits for its decision.
const TRIP_OUTPUT_COUNT_MAX: usize = 2 * CATCH_UP_SLOT_COUNT as usize;

#[derive(Clone, Copy)]
pub struct Application {
    pub vote: Vote,
    pub voters: ReplicaSet,
    /// The slot that the early votes name, if the application needed them.
    pub early_slot: Option<SlotIndex>,
    /// From the tick.
    pub latency: Time,
    /// One of the voters never lies, so a decision must exist.
    pub has_correct_voter: bool,
    /// The loop's other actuator node has applied this period before.
    pub is_repeat: bool,
}

pub struct History {
    pub frames: FrameStore,
    /// In order. Only the unreplicated baseline, which starts anew in epoch 0, has several with one number.
    epochs: Vec<EpochLog>,
    /// Each replica's last executed or installed slot.
    pub positions: [CheckpointId; REPLICA_COUNT],
    /// Hash and period of the states in recent certificates. One from a disk can be older than any slot in `epochs`.
    certified_states: VecDeque<(u64, Period)>,
    /// The undecided slots that replicas last proposed to carry into a new epoch.
    carried_slots: VecDeque<(CheckpointId, Outcome)>,
    /// Applications that were recorded before a correct replica's decision.
    unmatched: VecDeque<Application>,
    /// The recent votes for the trip setpoints that preceded their step, with their signers.
    trip_outputs: VecDeque<(Vote, ReplicaSet)>,
    initial_state: Vec<u8>,
    /// Periods of the first and the last decided slot of any epoch.
    decided_periods: Option<(Period, Period)>,
    capacity: usize,
    pub has_healthy_sensors: bool,
}

impl History {
    pub fn new(cluster: &Cluster, loop_id: LoopId, loop_count: usize, has_healthy_sensors: bool) -> Self {
        // One below a power of two, so that a full queue does not double its allocation.
        let capacity = (1 << (TOTAL_SLOT_COUNT / loop_count).clamp(512, 4096).ilog2()) - 1;
        let mut initial_state = vec![0; cluster.settings.state_size];
        cluster.program.write_initial_state(loop_id, &mut initial_state);
        Self {
            frames: FrameStore::new(capacity),
            epochs: Vec::new(),
            positions: Default::default(),
            certified_states: VecDeque::new(),
            carried_slots: VecDeque::new(),
            unmatched: VecDeque::new(),
            trip_outputs: VecDeque::new(),
            initial_state,
            decided_periods: None,
            capacity,
            has_healthy_sensors,
        }
    }

    /// Returns the index of the epoch's log, or `None` if the epoch is too old to have one.
    #[inline]
    fn open_epoch(&mut self, epoch: Epoch, context: &mut Context) -> Option<usize> {
        self.epochs.iter().rposition(|log| log.epoch == epoch).or_else(|| self.create_epoch(epoch, context))
    }

    #[cold]
    fn create_epoch(&mut self, epoch: Epoch, context: &mut Context) -> Option<usize> {
        if self.epochs.len() == EPOCH_COUNT_MAX {
            if epoch < self.epochs[0].epoch {
                return None;
            }
            self.close_epoch(0, context);
            // The next epoch can start from a slot that only this log has.
            self.check_origin(1, context);
            self.epochs.remove(0);
        }
        self.epochs.iter_mut().rev().skip(1).for_each(|log| log.evict_slots(OLD_EPOCH_SLOT_COUNT, |_| false));
        let mut log = EpochLog::new(epoch, self.capacity, context.loop_id);
        if epoch == 0 {
            log.store_checkpoint(0, 0, &self.initial_state, context);
        }
        let index = self.epochs.partition_point(|log| log.epoch <= epoch);
        self.epochs.insert(index, log);
        Some(index)
    }

    fn close_epoch(&mut self, index: usize, context: &mut Context) {
        self.check_origin(index, context);
        self.epochs[index].execute_slots(&mut self.frames, 0, context);
    }

    #[inline]
    pub fn find_slot(&mut self, position: CheckpointId) -> Option<&mut Slot> {
        self.epochs.iter_mut().rfind(|log| log.epoch == position.epoch)?.find_slot(position.slot)
    }

    #[inline(always)]
    fn find_voted_slot(&self, vote: Vote) -> Option<&Slot> {
        for log in self.epochs.iter().rev().filter(|log| log.epoch == vote.epoch) {
            if let Some(slot) = log.find_period(vote.period) {
                return Some(slot);
            }
        }
        None
    }

    fn is_vote_evicted(&self, vote: Vote) -> bool {
        self.epochs.iter().any(|log| log.epoch == vote.epoch && log.is_period_evicted(vote.period))
    }

    /// Compares a correct replica's decision with the slot, which the first such decision defines.
    #[inline]
    pub fn check_decision(
        &mut self,
        replica: usize,
        position: CheckpointId,
        outcome: &Outcome,
        context: &mut Context,
    ) -> Option<&mut Slot> {
        if position.slot == 1 && context.cluster.settings.replica_count == 1 {
            self.create_epoch(position.epoch, context);
        }
        let index = self.open_epoch(position.epoch, context);
        if let Some(index) = index.filter(|&index| self.epochs[index].is_slot_new(position.slot)) {
            self.insert_slot(index, position.slot, *outcome, context);
            return self.epochs[index].find_slot(position.slot);
        }
        let slot = index.and_then(|index| self.epochs[index].find_slot(position.slot));
        match &slot {
            Some(slot) if slot.outcome == *outcome => {}
            Some(Slot { index, outcome: expected, .. }) => {
                let field = expected.name_difference(outcome);
                let detail = format_args!("replica {replica} has another {field} for slot {index} than the loop");
                context.report_violation(Check::Agreement, outcome.period, detail);
            }
            None => context.count_unverified(),
        }
        slot
    }

    fn insert_slot(&mut self, index: usize, slot: SlotIndex, outcome: Outcome, context: &mut Context) {
        let period = outcome.period;
        let (first_period, last_period) = self.decided_periods.unwrap_or((period, 0));
        if period <= last_period && self.epochs.iter().any(|log| log.find_period(period).is_some()) {
            context.report_violation(Check::ResultPerPeriod, period, format_args!("two slots decide this period"));
        }
        self.decided_periods = Some((first_period, last_period.max(period)));

        // Without an application nothing else checks the origins, and the frames of a carried slot are about to go.
        if slot == ORIGIN_SLOT_COUNT {
            (0..=index).for_each(|index| self.check_origin(index, context));
        }
        let (log, positions) = (&mut self.epochs[index], &self.positions);
        let epoch = log.epoch;
        log.insert_slot(slot, outcome);
        log.execute_slots(&mut self.frames, self.capacity as SlotIndex / 2, context);
        log.evict_slots(self.capacity, |slot| {
            positions.iter().any(|last| last.epoch == epoch && (1..=CATCH_UP_SLOT_COUNT).contains(&(slot - last.slot)))
        });
    }

    /// Checks the application that waits for the decision of `period` or of `position`.
    #[inline]
    pub fn match_application(&mut self, position: CheckpointId, period: Period, context: &mut Context) {
        if self.unmatched.is_empty() {
            return;
        }
        let is_match = |Application { vote, early_slot, .. }: &Application| {
            vote.epoch == position.epoch && (vote.period == period || *early_slot == Some(position.slot))
        };
        if let Some(application) =
            self.unmatched.iter().position(is_match).and_then(|index| self.unmatched.remove(index))
        {
            self.check_application(application, context);
        }
    }

    pub fn is_state_unknown(&self, epoch: Epoch) -> bool {
        self.epochs.iter().any(|log| log.epoch == epoch && log.is_state_unknown())
    }

    /// The signatures of `certificate` must have been verified.
    pub fn store_certificate(&mut self, certificate: &Certificate, context: &mut Context) {
        let (checkpoint, state) = (certificate.checkpoint, certificate.state);
        let certified_state = (hash_state(state), checkpoint.period);
        if !checkpoint.is_reset() {
            self.remember_state(certified_state);
        }
        if let Some(index) = self.open_epoch(checkpoint.id.epoch, context) {
            self.epochs[index].store_checkpoint(checkpoint.id.slot, checkpoint.period, state, context);
        }
    }

    fn remember_state(&mut self, certified_state: (u64, Period)) {
        self.certified_states.retain(|&state| state != certified_state);
        self.certified_states.truncate(CERTIFIED_STATE_COUNT_MAX - 1);
        self.certified_states.push_front(certified_state);
    }

    pub fn store_carried_slot(&mut self, position: CheckpointId, outcome: Outcome) {
        if !self.carried_slots.contains(&(position, outcome)) {
            self.carried_slots.truncate(CERTIFIED_STATE_COUNT_MAX - 1);
            self.carried_slots.push_front((position, outcome));
        }
    }

    /// Returns the hash and period of the carried state with `state_hash`, unless re-execution contradicts it.
    fn find_carried_state(&mut self, state_hash: u64, context: &mut Context) -> Option<(u64, Period)> {
        let mut slots = self.carried_slots.iter().filter(|(_, outcome)| outcome.state_hash == state_hash);
        let (_, outcome) = slots.find(|(position, outcome)| {
            let log = self.epochs.iter().rfind(|log| log.epoch == position.epoch);
            let computed = log.and_then(|log| log.compute_state_hash(position.slot, outcome, &self.frames, context));
            computed.is_none().then(|| context.count_unverified());
            computed.is_none_or(|computed| computed == state_hash)
        })?;
        Some((state_hash, outcome.period))
    }

    /// Checks that an epoch starts from a state that the loop had. It is called late, when all signers' records are in.
    #[cold]
    fn check_origin(&mut self, index: usize, context: &mut Context) {
        let log = &mut self.epochs[index];
        let (epoch, start_hash) = (log.epoch, log.start_hash);
        if std::mem::replace(&mut log.is_origin_checked, true) {
            return;
        }
        let Some(start_hash) = start_hash else {
            return context.report_absence(Check::EpochOrigin, epoch, format_args!("no replica started this epoch"));
        };
        let earlier_slots = self.epochs[..index].iter().flat_map(EpochLog::get_slots);
        let mut states = earlier_slots.map(|slot| (slot.outcome.state_hash, slot.outcome.period)).rev().peekable();
        let last_period = states.peek().map(|&(_, period)| period);
        let initial_state = (hash_state(&self.initial_state), self.decided_periods.map_or(0, |(first, _)| first - 1));
        let certified_states = self.certified_states.iter().copied().filter(|&(_, period)| epoch > period);
        let origin = states.chain(certified_states).chain([initial_state]).find(|&(hash, _)| hash == start_hash);
        let Some(origin @ (_, origin_period)) = origin.or_else(|| self.find_carried_state(start_hash, context)) else {
            if context.controller_match != ControllerMatch::Same {
                // Only the recorded controller has the initial state, and the result of a carried value.
                return context.count_unverified();
            }
            let detail = format_args!("a new epoch starts from a state that the loop never had");
            return context.report_absence(Check::EpochOrigin, epoch, detail);
        };
        self.remember_state(origin);
        // A restart of the unreplicated baseline has no epoch number.
        let period =
            self.epochs[index].get_slots().next().filter(|_| epoch == 0).map_or(epoch, |slot| slot.outcome.period);
        if index > 0 && context.periods.contains(&period) {
            let lost_periods = last_period.map_or(0, |last_period| (last_period - origin_period).max(0));
            context.statistics.count_epoch_change(Discontinuity { period, loop_id: context.loop_id, lost_periods });
        }
    }

    pub fn store_trip_output(&mut self, replica: usize, (epoch, period): (Epoch, Period), context: &Context) {
        let mut setpoints = Vec::new();
        quorumloop_wire::encode_floats(context.cluster.program.get_trip_setpoints(), &mut setpoints);
        let vote = Vote { period, epoch, output_hash: hash_output(&setpoints) };
        if let Some((_, signers)) = self.trip_outputs.iter_mut().find(|(other, _)| *other == vote) {
            *signers = signers.add_replica(replica);
        } else {
            self.trip_outputs.truncate(TRIP_OUTPUT_COUNT_MAX - 1);
            self.trip_outputs.push_front((vote, ReplicaSet::from_replica(replica)));
        }
    }

    #[cold]
    fn get_trip_signers(&self, vote: Vote) -> ReplicaSet {
        self.trip_outputs.iter().find(|(other, _)| *other == vote).map_or(ReplicaSet::EMPTY, |&(_, signers)| signers)
    }

    /// A correct replica signs only what it recorded as its output.
    #[inline]
    pub fn is_vote_recorded(&self, replica: usize, vote: Vote) -> bool {
        self.find_voted_slot(vote).is_some_and(|slot| slot.output_delays[replica].is_some())
            || self.get_trip_signers(vote).contains(replica)
    }

    /// Reports a vote that is not recorded.
    #[cold]
    pub fn reject_vote(&self, replica: usize, vote: Vote, context: &mut Context) {
        if self.find_voted_slot(vote).is_none() && self.is_vote_evicted(vote) {
            return context.count_unverified();
        }
        let detail = format_args!("replica {replica} signed an output for which it was not voting");
        context.report_absence(Check::VoteBeforeRejoin, vote.period, detail);
    }

    /// Checks that an applied value is the decided output, now or when its decision is recorded.
    #[inline]
    pub fn check_application(&mut self, application: Application, context: &mut Context) {
        let Application { vote, voters, latency, .. } = application;
        if let Some(index) = self.epochs.iter().rposition(|log| log.epoch == vote.epoch && !log.is_origin_checked) {
            self.check_origin(index, context);
        }
        let Some(slot) = self.find_voted_slot(vote) else { return self.defer_application(application, context) };
        if slot.outcome.output_hash != vote.output_hash {
            let detail = format_args!("the setpoints that replicas {voters:?} signed are not the decided output");
            context.report_violation(Check::DecidedOutput, vote.period, detail);
        }
        if context.periods.contains(&vote.period) && !application.is_repeat {
            let is_stale = slot.outcome.frames[..context.cluster.program.get_description().sources.len()].contains(&0);
            let statistics = &mut *context.statistics;
            statistics.stale_input_count += u64::from(is_stale);
            statistics.healthy_stale_input_count += u64::from(is_stale && self.has_healthy_sensors);
            statistics.latency.add_samples(latency, 1);
            statistics.note_period_latency(vote.period - context.periods.start, latency);
            if let Some(delay) = voters.iter().filter_map(|replica| slot.output_delays[replica]).max() {
                statistics.stage_latencies[Stage::Application as usize]
                    .add_samples(latency - Time::from(delay.get()), 1);
            }
        }
    }

    /// True if the application needed early votes, and no replica has recorded their slot or a later one.
    fn is_slot_open(&self, Application { vote, early_slot, .. }: Application) -> bool {
        let slots = self.epochs.iter().rfind(|log| log.epoch == vote.epoch).map(EpochLog::get_slots);
        early_slot > slots.and_then(|mut slots| slots.next_back()).map(|slot| slot.index)
    }

    /// True if a new epoch starts from the state of the slot that the early votes of `application` name.
    fn is_slot_carried(&self, Application { vote, early_slot, .. }: Application) -> bool {
        self.carried_slots.iter().any(|(position, outcome)| {
            (position.epoch, Some(position.slot)) == (vote.epoch, early_slot)
                && (outcome.period, outcome.output_hash) == (vote.period, vote.output_hash)
                && self.epochs.iter().any(|log| log.start_hash == Some(outcome.state_hash))
        })
    }

    fn defer_application(&mut self, application: Application, context: &mut Context) {
        let position = application.early_slot.map(|slot| CheckpointId { epoch: application.vote.epoch, slot });
        if position.is_some_and(|position| self.find_slot(position).is_some()) {
            // The slot has decided another period.
            return self.reject_application(application, context);
        }
        self.unmatched.push_back(application);
        if self.unmatched.len() > CATCH_UP_SLOT_COUNT as usize {
            let oldest = self.unmatched.pop_front().expect("the queue is full");
            self.reject_application(oldest, context);
        }
    }

    fn reject_application(&self, application: Application, context: &mut Context) {
        let period = application.vote.period;
        if context.periods.contains(&period) {
            context.statistics.latency.add_samples(application.latency, 1);
        }
        if self.is_slot_open(application) {
            if self.is_slot_carried(application) {
                return;
            }
            // A new epoch has replaced the slot, or the recording has ended. No record shows its input.
            if context.periods.contains(&period) {
                context.count_unverified();
            }
            return;
        }
        // The step of a trip's output may never have ended. An earlier step must have had that output.
        if !self.get_trip_signers(application.vote).is_empty() {
            let logs = self.epochs.iter().filter(|log| log.epoch == application.vote.epoch);
            let last_slot = logs.flat_map(EpochLog::get_slots).rfind(|slot| slot.outcome.period < period);
            if last_slot.is_none_or(|slot| slot.outcome.output_hash != application.vote.output_hash) {
                context.count_unverified();
            }
            return;
        }
        if !application.has_correct_voter || self.is_vote_evicted(application.vote) {
            return context.count_unverified();
        }
        context.report_absence(Check::DecidedOutput, period, format_args!("no correct replica decided this period"));
    }

    pub fn finish_checks(&mut self, context: &mut Context) {
        (0..self.epochs.len()).for_each(|index| self.close_epoch(index, context));
        self.unmatched.iter().for_each(|&application| self.reject_application(application, context));
        context.statistics.healthy_loop_count += u64::from(self.has_healthy_sensors);
    }
}
