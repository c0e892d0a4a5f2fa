//! The part of a visit that changes a shard's state. It is a deterministic function of that state, a [`Visit`] and its
//! [`Choices`], so that a second copy of the state can replay it.

use super::backlog::Purpose;
use super::effects::VisitEffects;
use super::outbox::Outbox;
use super::replies::ReplySizes;
use super::shard::ReplicaShard;
use super::signatures::Verifier;
use super::steps::StepBatch;
use super::suspensions::SuspendedLoops;
use crate::lane::Lane;
use crate::link::Inbox;
use crate::timeline::ClockOutbox;
use crate::visit_log::{Choices, EntryReader, EntryWriter};
use crate::{BlockWriter, Host, Node, Record};
use quorumloop_protocol::{Clock, Load, Priority, TRANSFER_COUNT_MAX};
use quorumloop_wire::{BatchBuilder, REPLICA_COUNT, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl Purpose {
    const ALL: [Self; 5] = [
        Self::Urgent,
        Self::SlowStep(Priority::Decided),
        Self::SlowStep(Priority::Likely),
        Self::SlowStep(Priority::Alternative),
        Self::Background,
    ];
}

/// What a worker took from the lane to do without the lock.
#[derive(Clone, Copy)]
pub enum Task {
    None,
    /// With the time at which the oldest output became ready.
    SignOutputs(Time),
    SignEarlyOutputs,
    SignExpectedOutputs,
    SignCheckpoints,
    /// With the index of the link that they came from.
    VerifyCertificates(usize),
    ExecuteSteps,
}

/// The input of a visit besides its inbox, and the buffers for its output.
pub struct Visit {
    pub purpose: Purpose,
    pub wall: Clock,
    /// A worker has stalled with work from this lane.
    pub is_repeat: bool,
    pub is_stopping: bool,
    /// Of the other lanes of this one's usual worker.
    pub other_load: Load,
    pub is_worker_busy: bool,
    pub is_worker_saturated: bool,
    /// It was read from the log.
    is_replay: bool,
    pub suspended_loops: SuspendedLoops,
    /// With `is_repeat`, the candidate ids of the suspended steps that no stalled worker holds.
    pub resumable_ids: Vec<u64>,
    /// The encoded frames of the operator commands that are due.
    pub command_frames: Vec<u8>,
    /// These two hold results before the visit, and its task afterwards.
    pub steps: StepBatch,
    pub verifier: Verifier,
    pub batch: BatchBuilder,
    pub reply_sizes: ReplySizes,
    pub outbox: Outbox,
    pub clock_outbox: ClockOutbox,
}

pub struct Outcome {
    pub task: Task,
    pub clock: Clock,
    /// The cause time of the new messages.
    pub caused_at: Time,
    pub load: Load,
}

impl Visit {
    pub fn new(node: &Node, steps: StepBatch) -> Self {
        let (settings, shard_size) = (&node.cluster.settings, node.get_shard_size_max());
        Self {
            purpose: Purpose::Urgent,
            wall: Clock { now: 0, monotonic: 0 },
            is_repeat: false,
            is_stopping: false,
            other_load: Load::default(),
            is_worker_busy: false,
            is_worker_saturated: false,
            is_replay: false,
            suspended_loops: Default::default(),
            resumable_ids: Vec::new(),
            command_frames: Vec::with_capacity(shard_size * (32 + settings.frame_layout.get_total_size())),
            steps,
            verifier: Verifier::new(settings, shard_size),
            batch: BatchBuilder::default(),
            reply_sizes: ReplySizes::default(),
            outbox: Outbox::new(settings, shard_size),
            clock_outbox: ClockOutbox::new(),
        }
    }

    pub fn clear_output(&mut self) {
        self.outbox.clear();
        self.clock_outbox.clear();
        self.batch.clear();
    }

    /// Call if the input could not be stored.
    pub fn drop_input(&mut self) {
        self.steps.clear();
        self.verifier.clear();
        self.command_frames.clear();
    }

    /// The choices are the clock's synchronization, its error bound and its lead, the delay of the peers' datagrams, the sending time, two for each peer's reply allowance or each certificate to verify, the hash of the output, and those of the inbox.
    pub fn count_choices(inbox: &Inbox) -> usize {
        5 + (2 * (REPLICA_COUNT - 1) + TRANSFER_COUNT_MAX) + 1 + inbox.count_choices()
    }

    pub fn write_entry(&mut self, inbox: &Inbox, writer: &mut EntryWriter) {
        let purpose = Purpose::ALL.iter().position(|&purpose| purpose == self.purpose).expect("ALL has the purpose");
        writer.write_words([self.wall.now as u64, self.wall.monotonic as u64, purpose as u64]);
        writer.write_words(
            [self.is_repeat, self.is_stopping, self.is_worker_busy, self.is_worker_saturated].map(u64::from),
        );
        writer.write_word(self.other_load.late_count as u64);
        for loops in self.suspended_loops {
            writer.write_word(loops.into_iter().count() as u64);
            loops.into_iter().for_each(|index| writer.write_word(index as u64));
        }
        writer.write_word(self.resumable_ids.len() as u64);
        self.resumable_ids.iter().for_each(|&candidate_id| writer.write_word(candidate_id));
        writer.write_vector(&self.command_frames);
        self.steps.write_results(writer);
        self.verifier.write_results(writer);
        inbox.write_datagrams(writer);
    }

    pub fn read_entry(&mut self, inbox: &mut Inbox, reader: &mut EntryReader) {
        self.is_replay = true;
        let [now, monotonic, purpose] = reader.read_words();
        (self.wall, self.purpose) =
            (Clock { now: now as Time, monotonic: monotonic as Time }, Purpose::ALL[purpose as usize]);
        [self.is_repeat, self.is_stopping, self.is_worker_busy, self.is_worker_saturated] =
            reader.read_words().map(|flag| flag != 0);
        self.other_load = Load { late_count: reader.read_size() };
        self.suspended_loops = std::array::from_fn(|_| (0..reader.read_size()).map(|_| reader.read_size()).collect());
        self.resumable_ids.clear();
        self.resumable_ids.extend((0..reader.read_size()).flat_map(|_| reader.read_words::<1>()));
        reader.read_vector(&mut self.command_frames);
        self.steps.read_results(reader);
        self.verifier.read_results(reader);
        inbox.read_datagrams(reader);
    }

    /// Stores the input, applies the rules and takes one task. Whatever it reads from `lane` or `host` may reach `state` only
    /// through `choices`.
    pub fn advance_state(
        &mut self,
        state: &mut ReplicaShard,
        (node, lane): (&Node, &Lane<()>),
        (inbox, block): (&mut Inbox, &mut BlockWriter),
        choices: &mut Choices,
        host: &mut dyn Host,
    ) -> Outcome {
        let Self { wall, steps, verifier, batch, outbox, clock_outbox, .. } = self;
        let clock = state.update_clock((lane, inbox), *wall, clock_outbox, choices, host);
        block.start_shifted_block(clock, clock.now - wall.now);
        inbox.record_late_hops(node, lane, clock, block);
        let caused_at = state.get_cause_time(clock);
        if self.is_repeat {
            block.push_record(&Record::Repeated);
        }
        outbox.sender = state.replica_index;
        let effects = &mut VisitEffects::new(outbox, block, &lane.shard, node);
        effects.is_replay = self.is_replay;
        state.replica.set_worker_load(self.other_load, self.is_worker_busy);
        state.replica.set_worker_saturation(self.is_worker_saturated);
        state.set_clock(clock, effects);
        state.store_results(steps, verifier, clock, effects);
        state.store_datagrams((lane, inbox), clock, effects, choices, host);
        state.store_commands(&self.command_frames, effects);
        self.command_frames.clear();
        state.offer_time(node, (*wall, clock), effects, choices, host);
        state.set_conditions(self.is_stopping, self.suspended_loops);
        let sending_at = choices.choose_value(host.read_clock().monotonic as u64) as Time;
        if self.is_repeat {
            state.repeat_work(&self.resumable_ids, effects);
        }
        state.advance_loops(clock, sending_at, effects);
        let task = match self.purpose {
            Purpose::Urgent => (state.take_outputs(batch, clock).map(Task::SignOutputs))
                .or_else(|| state.take_early_outputs(batch, clock).then_some(Task::SignEarlyOutputs))
                .or_else(|| state.take_quick_steps(steps, Priority::Likely).then_some(Task::ExecuteSteps))
                .or_else(|| state.take_expected_outputs(batch, clock).then_some(Task::SignExpectedOutputs)),
            Purpose::SlowStep(priority) => state.take_slow_step(steps, priority, clock).then_some(Task::ExecuteSteps),
            Purpose::Background if clock.monotonic >= state.get_overdue_signing_time() => {
                state.take_checkpoints(batch).then_some(Task::SignCheckpoints)
            }
            Purpose::Background if state.answer_requests(lane, &mut self.reply_sizes, clock, effects, choices) => None,
            Purpose::Background => (state.take_certificates(lane, verifier, choices).map(Task::VerifyCertificates))
                .or_else(|| state.take_checkpoints(batch).then_some(Task::SignCheckpoints))
                .or_else(|| state.take_quick_steps(steps, Priority::Alternative).then_some(Task::ExecuteSteps)),
        };
        Outcome { task: task.unwrap_or(Task::None), clock, caused_at, load: state.replica.get_load() }
    }

    /// Returns false if the other copy has derived other messages or steps from this visit.
    pub fn compare_output(&mut self, choices: &mut Choices) -> bool {
        let candidate_ids =
            self.steps.get_steps().iter().fold(0, |hash: u64, step| hash.rotate_left(5) ^ step.job.candidate_id);
        let hash = self.outbox.get_payloads().fold(candidate_ids, |hash, payload| xxh3_64_with_seed(payload, hash)) / 2;
        choices.choose_value(hash) == hash
    }
}
