//! The replica node. A visit to a lane reads its links, advances its loops under the lock, takes one batch of work,
//! and then sends, signs or executes without the lock.

mod backlog;
mod effects;
mod outbox;
mod output_queue;
mod shard;
mod signatures;
mod steps;

use crate::lane::{InputClaim, Lane};
use crate::output_sender::{prepare_outputs, send_outputs};
use crate::parallel::map_in_parallel;
use crate::schedule::{Service, WorkerContext, create_workers};
use crate::timeline::ClockOutbox;
use crate::{CertificateOpener, Host, Node, Role, SHARD_SIZE_MAX, Shard, Work, Worker};
use backlog::Backlogs;
pub(crate) use effects::VisitEffects;
use outbox::Outbox;
use quorumloop_protocol::{Clock, OpenedCertificate, Priority, Timing};
use quorumloop_wire::{BatchBuilder, DatagramBuffer, Kind, LoopId, Time};
use shard::ReplicaShard;
use signatures::Verifier;
use std::sync::Arc;
pub use steps::classify_step_error;
use steps::{OfferedSteps, StepBatch};

/// Why a worker visits a lane, which decides the work that it takes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// Outputs, and quick steps of values that are decided or likely.
    Urgent,
    /// One slow step of at least this priority.
    SlowStep(Priority),
    /// Replies to `FETCH`, checkpoints, and quick steps of alternative values.
    Background,
}

struct ReplicaService {
    backlogs: Arc<Backlogs>,
    outbox: Outbox,
    clock_outbox: ClockOutbox,
    steps: StepBatch,
    verifier: Verifier,
    batch: BatchBuilder,
    signed: DatagramBuffer,
    /// The lane for which `steps` or `verifier` hold results.
    unfinished_lane: Option<usize>,
    input_claim: Option<InputClaim>,
    /// The lowest priority of the slow step for which this worker is counted in `backlogs`.
    slow_priority: Option<Priority>,
}

/// `load_certificate` returns a loop's certificate from the disk. One that cannot be opened is ignored.
pub fn create_replica_workers<'a>(
    node: Node,
    host: &mut dyn Host,
    load_certificate: impl Fn(LoopId) -> Option<&'a [u8]>,
) -> Vec<Box<dyn Worker>> {
    let (mut opener, mut stored_state) = (CertificateOpener::default(), vec![0; node.cluster.settings.state_size]);
    let clock = host.read_clock();
    // A controller's initial state need not be thread-safe, so it is not part of the parallel work.
    let shards: Vec<_> = node.get_shards().map(|shard| (shard, create_initial_states(&node, shard))).collect();
    let create_state = |(shard, states): &(&Shard, Vec<_>)| ReplicaShard::new(&node, shard, states, clock);
    let states = map_in_parallel(&shards, node.worker_count, create_state);
    let create_lane = |(shard, mut state): (&Shard, ReplicaShard)| {
        let replica = &mut state.replica;
        replica.set_saved_period(node.saved_timelines.get(&shard.id).map_or(0, |saved| saved.period));
        replica.accept_stored_state_size(node.earlier_layouts.get_state_size_max());
        for loop_id in shard.loops.clone() {
            let may_verify = &mut || {
                host.note_work(Work::Verify);
                true
            };
            if let Some(bytes) = load_certificate(loop_id)
                && let Ok((checkpoint, signers)) =
                    opener.open_certificate(&node, loop_id, bytes, &mut stored_state, may_verify)
            {
                _ = replica
                    .store_certificate(None, OpenedCertificate { checkpoint, state: &stored_state, signers, bytes });
            }
        }
        Lane::new(&node, shard, state)
    };
    let lanes: Vec<_> = node.get_shards().zip(states).map(create_lane).collect();
    let (backlogs, offered_steps) = (Arc::new(Backlogs::new(lanes.len())), Arc::new(OfferedSteps::default()));
    create_workers(node, lanes, |node| ReplicaService {
        backlogs: backlogs.clone(),
        outbox: Outbox::new(&node.cluster.settings, node.get_shard_size_max()),
        clock_outbox: ClockOutbox::new(),
        steps: StepBatch::new(&node.cluster.settings, offered_steps.clone()),
        verifier: Verifier::new(&node.cluster.settings, node.get_shard_size_max()),
        batch: BatchBuilder::default(),
        signed: DatagramBuffer::new(SHARD_SIZE_MAX / 4),
        unfinished_lane: None,
        input_claim: None,
        slow_priority: None,
    })
}

fn create_initial_states(node: &Node, shard: &Shard) -> Vec<Vec<u8>> {
    let create_state = |loop_id| {
        let mut state = vec![0; node.cluster.settings.state_size];
        node.cluster.program.write_initial_state(loop_id, &mut state);
        state
    };
    shard.loops.clone().map(create_state).collect()
}

/// What a worker took from the lane to do without the lock.
#[derive(Clone, Copy)]
enum Task {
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

impl ReplicaService {
    fn claim_input(&mut self, node: &Node, lane: &Lane<ReplicaShard>, now: Time) -> bool {
        self.input_claim = lane.try_claim_input(now, node.cluster.settings.timing.delay_bound_ns);
        self.input_claim.is_some()
    }

    fn release_input(&mut self, lane: &Lane<ReplicaShard>) {
        if let Some(claim) = self.input_claim.take() {
            lane.release_input(claim);
        }
    }

    fn visit_lane(
        &mut self,
        context: &mut WorkerContext<ReplicaShard>,
        lane_index: usize,
        purpose: Purpose,
        host: &mut dyn Host,
    ) {
        self.unfinished_lane = None;
        let result = self.advance_lane(context, lane_index, purpose, host);
        self.release_input(&context.pool.lanes[lane_index]);
        let Some((task, caused_at)) = result else {
            self.steps.clear();
            return self.verifier.clear();
        };
        let WorkerContext { pool, sender, assignment, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        self.clock_outbox.send_messages(node, lane, sender, host);
        let monotonic = host.read_clock().monotonic;
        let clock = Clock { now: monotonic + lane.timeline.get_offset(), monotonic };
        let timeout = node.cluster.settings.timing.delay_bound_ns + 2 * self.steps.get_expected_duration();
        assignment.renew_lease(pool, clock.monotonic);
        assignment.announce_work(pool, lane_index, clock.monotonic + timeout);
        let is_speculating = self.slow_priority.is_some_and(|priority| priority < Priority::Decided);
        if is_speculating || self.steps.get_expected_duration() > node.cluster.settings.timing.delay_bound_ns {
            assignment.release_lease(pool, host);
        } else if self.steps.is_slow() || self.steps.has_offered_steps() {
            host.wake_workers();
        }
        if self.outbox.is_urgent || !matches!(task, Task::SignOutputs(_)) {
            self.outbox.send_messages(node, lane, sender, caused_at, host);
        }
        match task {
            Task::None => return,
            Task::SignOutputs(ready_at) => {
                send_outputs(node, lane, (Kind::Outputs, ready_at), &mut self.batch, &mut self.signed, sender, host);
                return self.outbox.send_messages(node, lane, sender, caused_at, host);
            }
            Task::SignEarlyOutputs => {
                let header = (Kind::EarlyOutputs, clock.now);
                return send_outputs(node, lane, header, &mut self.batch, &mut self.signed, sender, host);
            }
            Task::SignExpectedOutputs => {
                return prepare_outputs(node, &lane.shard, &mut self.batch, &mut self.signed, host);
            }
            Task::SignCheckpoints => {
                self.sign_batch(node, Kind::Checkpoints, host);
                self.verifier.accept_own_signatures(node, &lane.shard, &self.signed);
                let is_replica = |role| matches!(role, Role::Replica(_));
                sender.send_buffer(node, lane, &mut self.signed, clock.now, host, is_replica);
            }
            Task::VerifyCertificates(link_index) => self.verifier.verify_certificates(node, lane, link_index, host),
            Task::ExecuteSteps => self.steps.execute_steps(node, lane_index, host),
        }
        self.unfinished_lane = Some(lane_index);
    }

    /// The part of a visit that needs the lock. Returns the task taken and the cause time of the new messages.
    fn advance_lane(
        &mut self,
        context: &mut WorkerContext<ReplicaShard>,
        lane_index: usize,
        purpose: Purpose,
        host: &mut dyn Host,
    ) -> Option<(Task, Time)> {
        let Self { outbox, clock_outbox, steps, verifier, batch, .. } = self;
        let WorkerContext { pool, inbox, block, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        verifier.verify_signature_batches(node, lane, inbox, host);

        let (mut state, wall) = lane.lock_state(inbox.polled_at, host)?;
        let clock = state.update_clock((lane, inbox), wall, clock_outbox, host);
        block.start_shifted_block(clock, clock.now - wall.now);
        inbox.record_late_hops(node, lane, clock, block);
        let (caused_at, is_repeat) = (state.get_cause_time(clock), lane.take_repeat(block));
        outbox.sender = state.replica_index;
        let effects = &mut VisitEffects::new(outbox, block, &lane.shard, &node.cluster);
        state.set_clock(clock, effects);
        state.store_results(steps, verifier, clock, effects);
        state.store_datagrams(lane, inbox, clock, effects, host);
        state.advance_loops(is_repeat, clock, effects, host);
        let task = match purpose {
            Purpose::Urgent => (state.take_outputs(batch, clock).map(Task::SignOutputs))
                .or_else(|| state.take_early_outputs(batch, clock).then_some(Task::SignEarlyOutputs))
                .or_else(|| state.take_quick_steps(steps, Priority::Likely).then_some(Task::ExecuteSteps))
                .or_else(|| state.take_expected_outputs(batch, clock).then_some(Task::SignExpectedOutputs)),
            Purpose::SlowStep(priority) => state.take_slow_step(steps, priority, clock).then_some(Task::ExecuteSteps),
            Purpose::Background if state.answer_requests(lane, clock, effects) => None,
            Purpose::Background => (state.take_certificates(lane, verifier).map(Task::VerifyCertificates))
                .or_else(|| state.take_checkpoints(batch).then_some(Task::SignCheckpoints))
                .or_else(|| state.take_quick_steps(steps, Priority::Alternative).then_some(Task::ExecuteSteps)),
        };
        state.publish_status(lane, &self.backlogs.lanes[lane_index], clock);
        lane.record_block(block, host);
        Some((task.unwrap_or(Task::None), caused_at))
    }

    fn sign_batch(&mut self, node: &Node, kind: Kind, host: &mut dyn Host) {
        (0..self.batch.sign_batch(kind, &node.keyring, &mut self.signed)).for_each(|_| host.note_work(Work::Sign));
    }
}

impl Service for ReplicaService {
    type State = ReplicaShard;

    /// Shards that need a sensor delay have long visits. A worker that is merely slow is still faster than one with a
    /// cold cache, whose own lanes would be taken over in turn; see `journal/slow-hosts.md`.
    fn get_lease_duration(timing: Timing) -> Time {
        timing.delay_bound_ns * 5 / 4 + timing.sensor_delay_ns
    }

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<ReplicaShard>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        self.end_slow_step();
        let WorkerContext { pool, inbox, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        let (links, has_results) = (lane.poll_links(host), self.unfinished_lane.is_some());
        let is_due = has_results || lane.is_due(now);
        if links == 0 && !is_due {
            return false;
        }
        // Results cannot wait for another worker's claim, because this worker does nothing else meanwhile.
        let links = match self.claim_input(node, lane, now) {
            true => links,
            false if has_results => 0,
            false => return false,
        };
        let has_work = inbox.receive_datagrams(node, lane, links, now, host) || is_due;
        if has_work {
            self.visit_lane(context, lane_index, Purpose::Urgent, host);
        } else {
            self.release_input(lane);
        }
        has_work
    }

    fn find_unfinished_lane(&self) -> Option<usize> {
        self.unfinished_lane
    }

    fn serve_background(
        &mut self,
        context: &mut WorkerContext<ReplicaShard>,
        now: Time,
        host: &mut dyn Host,
    ) -> Result<(), Time> {
        let (lane_index, purpose) = match self.find_background_work(context, now) {
            Err(wake_at) if self.steps.has_suspended_steps() => {
                self.unfinished_lane =
                    self.steps.resume_step(&context.pool.node, now, host).map_err(|time| time.min(wake_at))?;
                return Ok(());
            }
            result => result?,
        };
        let lane = &context.pool.lanes[lane_index];
        if self.claim_input(&context.pool.node, lane, now) {
            // Timers may expire during any visit, and the rules require that all pending input is read first.
            let links = lane.poll_links(host);
            context.inbox.receive_datagrams(&context.pool.node, lane, links, now, host);
            self.visit_lane(context, lane_index, purpose, host);
        }
        if self.unfinished_lane.is_none() {
            self.end_slow_step();
        }
        Ok(())
    }
}
