//! The decided slots of one epoch of one loop, and their sequential re-execution.

use super::findings::Context;
use super::frames::FrameStore;
use super::outcome::Outcome;
use super::probe::{Reexecution, Step};
use super::search::search_sequence;
use super::votes::hash_output;
use crate::recorded_controller::ControllerMatch;
use crate::report::Check;
use arrayvec::ArrayVec;
use quorumloop_controller::{COMMAND_SOURCE, CommandFrame, SETPOINT_COUNT_MAX, StepContext, StepError};
use quorumloop_engine::hash_state;
use quorumloop_wire::{
    CheckpointId, Epoch, LoopId, Period, REPLICA_COUNT, SOURCE_COUNT_MAX, SlotIndex, Time, hash_frame,
    truncate_frame_digest,
};
use std::collections::VecDeque;
use std::num::NonZeroU32;

/// Slots that re-execution waits for a missing one once blocks are known to be lost.
const GAP_SLOT_COUNT: SlotIndex = 32;

/// At long periods each slot has a certificate, and the first must outlast the wait for a missing slot.
const CHECKPOINT_COUNT_MAX: usize = 2 * GAP_SLOT_COUNT as usize;

/// Slots of an epoch during which older frames are kept. The check of its origin needs those of a carried slot.
pub const ORIGIN_SLOT_COUNT: SlotIndex = 64;

#[derive(Clone, Copy, Default)]
pub struct Slot {
    pub index: SlotIndex,
    pub outcome: Outcome,
    /// By replica: nanoseconds from the tick until it had setpoints to sign or, with early votes, until its `COMMIT`.
    pub output_delays: [Option<NonZeroU32>; REPLICA_COUNT],
    pub needed_recovery: bool,
}

impl Slot {
    #[inline]
    pub fn note_output(&mut self, replica: usize, delay: Time) {
        let delay = NonZeroU32::new(delay.clamp(1, u32::MAX.into()) as u32);
        self.output_delays[replica] = self.output_delays[replica].or(delay);
    }
}

/// Little-endian `f32`.
type Setpoints = ArrayVec<[u8; 4], SETPOINT_COUNT_MAX>;

/// A state and the slot after which the loop had it.
pub struct Snapshot {
    pub slot: SlotIndex,
    pub period: Period,
    /// `None` if it cannot be computed because records are missing.
    pub state: Option<Vec<u8>>,
}

pub struct EpochLog {
    pub epoch: Epoch,
    /// The hash of the state of slot 0, if a record shows it.
    pub start_hash: Option<u64>,
    pub is_origin_checked: bool,
    /// In order. Nodes are read in turn, so a slot can be recorded before the previous one.
    slots: VecDeque<Slot>,
    /// Older slots that a lagging replica may still execute.
    retained: Vec<Slot>,
    evicted_slot: SlotIndex,
    executed: Snapshot,
    /// The certified states that re-execution has not reached, in order.
    checkpoints: VecDeque<Snapshot>,
}

impl EpochLog {
    /// Each loop starts at another offset. Otherwise the newest slots of all loops would share a few sets of the cache.
    pub fn new(epoch: Epoch, capacity: usize, loop_id: LoopId) -> Self {
        let mut slots = VecDeque::with_capacity(capacity + 1);
        for _ in 0..loop_id % 128 {
            slots.push_back(Slot::default());
            slots.pop_front();
        }
        Self {
            epoch,
            start_hash: None,
            is_origin_checked: false,
            slots,
            retained: Vec::new(),
            evicted_slot: 0,
            executed: Snapshot { slot: 0, period: epoch, state: None },
            checkpoints: VecDeque::new(),
        }
    }

    pub fn get_slots(&self) -> impl DoubleEndedIterator<Item = &Slot> {
        self.retained.iter().chain(&self.slots)
    }

    pub fn is_state_unknown(&self) -> bool {
        self.executed.state.is_none()
    }

    /// True if the log has never held the slot.
    #[inline]
    pub fn is_slot_new(&self, index: SlotIndex) -> bool {
        index > self.evicted_slot && search_sequence(&self.slots, index, |slot| slot.index).is_err()
    }

    /// True if the slot for `period`, if there was one, may have been evicted.
    pub fn is_period_evicted(&self, period: Period) -> bool {
        self.evicted_slot > 0 && self.slots.front().is_none_or(|slot| period < slot.outcome.period)
    }

    #[inline]
    pub fn find_slot(&mut self, index: SlotIndex) -> Option<&mut Slot> {
        match search_sequence(&self.slots, index, |slot| slot.index) {
            Ok(position) => self.slots.get_mut(position),
            Err(0) => self.retained.iter_mut().find(|slot| slot.index == index),
            Err(_) => None,
        }
    }

    #[inline]
    pub fn find_period(&self, period: Period) -> Option<&Slot> {
        search_sequence(&self.slots, period, |slot| slot.outcome.period).ok().map(|position| &self.slots[position])
    }

    #[inline]
    pub fn insert_slot(&mut self, index: SlotIndex, outcome: Outcome) {
        let slot = Slot { index, outcome, output_delays: [None; _], needed_recovery: false };
        match search_sequence(&self.slots, index, |slot| slot.index) {
            Err(position) if position == self.slots.len() => self.slots.push_back(slot),
            Err(position) => self.slots.insert(position, slot),
            Ok(_) => {}
        }
    }

    /// Drops the oldest slots beyond `capacity`, except those that `is_needed`.
    #[inline]
    pub fn evict_slots(&mut self, capacity: usize, is_needed: impl Fn(SlotIndex) -> bool) {
        while self.slots.len() > capacity {
            let slot = self.slots.pop_front().expect("the log exceeds its capacity");
            self.evicted_slot = slot.index;
            if is_needed(slot.index) {
                self.retained.retain(|slot| is_needed(slot.index));
                self.retained.push(slot);
            }
        }
    }

    /// Compares a certified state with the decided one, or keeps it until its slot is recorded.
    pub fn store_checkpoint(&mut self, slot: SlotIndex, period: Period, state: &[u8], context: &mut Context) {
        let state_hash = hash_state(state);
        let expected = match slot {
            0 => Some((self.epoch, *self.start_hash.get_or_insert(state_hash))),
            _ => self.find_slot(slot).map(|slot| (slot.outcome.period, slot.outcome.state_hash)),
        };
        if expected.is_some_and(|expected| expected != (period, state_hash)) {
            let detail = format_args!("the certified state of slot {slot} is not the one that correct replicas have");
            return context.report_violation(Check::Certificate, period, detail);
        }
        if slot > self.executed.slot {
            let snapshot = Snapshot { slot, period, state: Some(state.to_vec()) };
            match self.checkpoints.binary_search_by_key(&slot, |checkpoint| checkpoint.slot) {
                Ok(index) => self.checkpoints[index] = snapshot,
                Err(index) => self.checkpoints.insert(index, snapshot),
            }
            if self.checkpoints.len() > CHECKPOINT_COUNT_MAX {
                self.checkpoints.pop_front();
            }
        } else if self.executed.state.is_none() && self.executed.slot - slot <= GAP_SLOT_COUNT {
            let state = context.controller_match.import_state(context.cluster, context.loop_id, state);
            self.executed = Snapshot { slot, period, state };
        }
    }

    /// Executes the slots that follow the last executed one. It skips a missing slot once `wait_count` follow it.
    #[inline]
    pub fn execute_slots(&mut self, frames: &mut FrameStore, wait_count: SlotIndex, context: &mut Context) {
        while !context.statistics.probe.excludes_loop(context.loop_id) {
            match search_sequence(&self.slots, self.executed.slot + 1, |slot| slot.index) {
                Ok(position) => self.execute_slot(position, frames, context),
                Err(position) => {
                    let (Some(next), Some(last)) = (self.slots.get(position), self.slots.back()) else { return };
                    let has_gaps = context.findings.has_gaps();
                    if last.index - next.index < if has_gaps { wait_count.min(GAP_SLOT_COUNT) } else { wait_count } {
                        return;
                    }
                    context.count_unverified();
                    self.executed = Snapshot { slot: next.index - 1, period: self.executed.period, state: None };
                }
            }
            while let Some(checkpoint) =
                self.checkpoints.pop_front_if(|checkpoint| checkpoint.slot <= self.executed.slot)
            {
                let state = checkpoint.state.expect("a checkpoint has a state");
                self.store_checkpoint(checkpoint.slot, checkpoint.period, &state, context);
            }
        }
    }

    /// Checks the frames of a slot that is not in the log, and executes it on a copy of the state before it. Returns `None` if
    /// the records do not show that state or those frames.
    pub fn compute_state_hash(
        &self,
        slot: SlotIndex,
        outcome: &Outcome,
        frames: &FrameStore,
        context: &mut Context,
    ) -> Option<u64> {
        let mut command = CommandFrame::new();
        let readings = find_input(outcome, frames, &mut command, context)?;
        let mut state = self
            .executed
            .state
            .clone()
            .filter(|_| self.executed.slot + 1 == slot && context.controller_match == ControllerMatch::Same)?;
        let step = create_step_context(slot, outcome.period, self.executed.period, context);
        repeat_step(&step, &readings, &mut state, context)?;
        Some(hash_state(&state))
    }

    fn execute_slot(&mut self, position: usize, frames: &mut FrameStore, context: &mut Context) {
        let Slot { index, outcome, .. } = self.slots[position];
        let (period, previous_period) = (outcome.period, self.executed.period);
        (self.executed.slot, self.executed.period) = (index, period);
        if period <= previous_period {
            let detail = format_args!("the period of slot {index} does not follow that of the previous slot");
            context.report_violation(Check::SlotOrder, period, detail);
        }
        let mut command = CommandFrame::new();
        let readings = find_input(&outcome, frames, &mut command, context);
        let (mut reexecution, mut setpoints) = (Reexecution::Skipped, Setpoints::new());
        if let (Some(readings), Some(state)) = (readings, &mut self.executed.state)
            && let step = create_step_context(index, period, previous_period, context)
            && let Some(repeated) = repeat_step(&step, &readings, state, context)
        {
            setpoints = repeated;
            let expected = Outcome {
                output_hash: hash_output(setpoints.as_flattened()),
                state_hash: hash_state(state),
                ..outcome
            };
            reexecution = Reexecution::Reproduced;
            if context.controller_match != ControllerMatch::Same {
                reexecution =
                    if expected.output_hash == outcome.output_hash { reexecution } else { Reexecution::Skipped };
            } else if expected != outcome {
                reexecution = Reexecution::Differs;
                let field = expected.name_difference(&outcome);
                let detail = format_args!("re-executing slot {index} does not reproduce the recorded {field}");
                context.report_violation(Check::Reexecution, period, detail);
                self.slots[position].outcome = expected;
            }
        }
        if reexecution == Reexecution::Skipped {
            // An earlier version gave its safe setpoints in place of the unknown-state ones, so later steps can match again.
            let unknown = context.cluster.program.get_unknown_state_setpoints();
            if !unknown
                .is_some_and(|values| values.iter().map(|value| value.to_le_bytes()).eq(setpoints.iter().copied()))
            {
                self.executed.state = None;
            }
            context.count_unverified();
        }
        if let Some((time_series, state)) = context.statistics.time_series.as_mut().zip(self.executed.state.as_ref()) {
            time_series.note_state(context.loop_id, period - context.periods.start, state);
        }
        let (program, loop_id) = (&context.cluster.program, context.loop_id);
        let list_conditions = |state| {
            let program = program.find_loop_program(loop_id, state)?;
            let conditions = program.get_conditions();
            Some(conditions.list_conditions(conditions.read_mask(state)).map(ToString::to_string).collect())
        };
        context.statistics.probe.note_step(context.loop_id, || Step {
            position: CheckpointId { epoch: self.epoch, slot: index },
            outcome: self.slots[position].outcome,
            readings: readings.unwrap_or_default().map(<[u8]>::to_vec),
            setpoints: if reexecution == Reexecution::Skipped { Vec::new() } else { setpoints.concat() },
            reexecution,
            conditions: self.executed.state.as_deref().and_then(list_conditions).unwrap_or_default(),
            program: self.executed.state.as_deref().map(|state| program.get_command_state(state).program.hash),
        });
        // A reproduced slot is needed again only to reach a later one whose records came out of order.
        if reexecution == Reexecution::Reproduced && !context.findings.has_gaps() {
            frames.release_frames(period);
        }
        if index > ORIGIN_SLOT_COUNT {
            frames.note_decided_period(period);
        }
    }
}

fn create_step_context(slot: SlotIndex, period: Period, previous_period: Period, context: &Context) -> StepContext {
    let period_ns = context.cluster.settings.timing.period_ns;
    StepContext { loop_id: context.loop_id, period, previous_period, period_ns, is_state_lost: slot == 1 }
}

/// Returns the readings of each source, if the sensors recorded all the decided frames and the operator issued the
/// decided command. `command` receives that command's frame.
fn find_input<'a>(
    outcome: &Outcome,
    frames: &'a FrameStore,
    command: &'a mut CommandFrame,
    context: &mut Context,
) -> Option<[&'a [u8]; SOURCE_COUNT_MAX]> {
    let mut input = frames.find_frames(outcome.period, &outcome.frames);
    if let Some(source) = (0..COMMAND_SOURCE).find(|&source| outcome.frames[source] != 0 && input[source].is_empty()) {
        if !frames.may_have_dropped(outcome.period) {
            let detail = format_args!("source {source} never sent the decided frame {:016x}", outcome.frames[source]);
            context.report_absence(Check::FrameOrigin, outcome.period, detail);
        }
        return None;
    }
    if context.controller_match == ControllerMatch::FormerRelease {
        // The step counts as unverified, and with it the origin of its command, whose frame has another layout.
        input[COMMAND_SOURCE] = &[];
    } else if outcome.frames[COMMAND_SOURCE] != 0 && input[COMMAND_SOURCE].is_empty() {
        // For a deployment, a replica has recorded the command.
        let digest = outcome.frames[COMMAND_SOURCE];
        let frame = find_command(outcome.period, digest, context);
        // As for a sensor's frame, the store may have dropped a time offer, which no scenario gives.
        if frame.is_none() && !frames.may_have_dropped(outcome.period) {
            let detail = format_args!("the operator never issued the decided command {digest:016x}");
            context.report_absence(Check::FrameOrigin, outcome.period, detail);
        }
        *command = frame?;
        input[COMMAND_SOURCE] = command;
    }
    Some(input)
}

/// A scenario gives the frame, so that a forged command is a violation.
#[cold]
fn find_command(period: Period, digest: u64, context: &Context) -> Option<CommandFrame> {
    let first_periods = context.first_periods;
    let issued = context.scenario.commands.iter().filter(|scheduled| scheduled.loops.contains(context.loop_id));
    let field_count = context.cluster.program.get_description().command_fields.len();
    (issued.flat_map(|scheduled| {
        first_periods.iter().map(|&first| scheduled.create_command(first, 0).encode(field_count))
    }))
    .find(|frame| [hash_frame, truncate_frame_digest].iter().any(|name| name(period, COMMAND_SOURCE, frame) == digest))
}

/// Executes a step as the replicas did, with any failure that the scenario injects into all of them. The result is empty
/// after a failure, and `None` without the program that the state or the command names.
fn repeat_step(
    step: &StepContext,
    frames: &[&[u8]; SOURCE_COUNT_MAX],
    state: &mut [u8],
    context: &Context,
) -> Option<Setpoints> {
    let program = &context.cluster.program;
    let setpoints = &mut [0.0; SETPOINT_COUNT_MAX][..context.cluster.settings.setpoint_count];
    let failure = context.scenario.find_common_failure(step.loop_id, step.period - context.periods.start);
    // These steps have returned on the replicas. Only the one loop of a replay can afford a step process.
    let result = if failure.is_some_and(|failure| !failure.is_abort()) {
        program.execute_failed_step(step, frames, state, setpoints, StepError::Panic { message: String::new() })
    } else if context.statistics.probe.loop_id.is_some() {
        let mut steps = [quorumloop_controller::Step::new(*step, *frames, state, setpoints)];
        program.finish_steps(context.cluster.get_step_timeout().max(1_000_000_000), &mut steps);
        steps[0].result.clone()
    } else {
        program.execute_step(step, frames, state, setpoints)
    };
    match result {
        Ok(()) => Some(setpoints.iter().map(|value| value.to_le_bytes()).collect()),
        Err(StepError::MissingArtifact) => None,
        Err(_) => Some(Setpoints::new()),
    }
}
