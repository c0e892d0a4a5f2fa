//! The replica node. A visit to a lane reads its links, advances its loops under the lock, takes one batch of work,
//! and then sends, signs or executes without the lock.

mod background;
mod backlog;
mod claimed_step;
mod copies;
mod effects;
mod outbox;
mod output_queue;
mod replies;
mod shard;
mod signatures;
mod spare_votes;
mod steps;
mod suspended_steps;
mod suspension_token;
mod suspensions;
mod time_slices;
mod visit;
mod worker_loads;

use crate::constants::LOCK_RETRY_DELAY;
use crate::lane::{InputClaim, Lane};
use crate::output_sender::{prepare_outputs, send_outputs};
use crate::parallel::map_in_parallel;
use crate::schedule::{Service, WorkerContext, WorkerPool, create_workers};
use crate::{CertificateOpener, Host, Node, Role, SHARD_SIZE_MAX, Shard, Work, Worker};
use backlog::{Backlogs, Purpose};
pub use claimed_step::classify_step_error;
pub use copies::count_standby_workers;
use copies::{ShardCopies, needs_standbys};
pub(crate) use effects::VisitEffects;
use quorumloop_controller::Preemption;
use quorumloop_protocol::{Clock, OpenedCertificate, Priority, STARVED_STEP_PERIODS, Timing};
use quorumloop_wire::{DatagramBuffer, Kind, LoopId, Time};
use shard::ReplicaShard;
use spare_votes::SpareVotes;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use steps::StepBatch;
use suspended_steps::{BackgroundWork, OfferedSteps, SuspendedSteps};
use visit::{Outcome, Task, Visit};

struct ReplicaService {
    backlogs: Arc<Backlogs>,
    /// By lane.
    shards: Arc<[Arc<ShardCopies>]>,
    visit: Visit,
    signed: DatagramBuffer,
    spare_votes: SpareVotes,
    /// The lane for which `steps` or `verifier` hold results.
    unfinished_lane: Option<usize>,
    input_claim: Option<InputClaim>,
    /// The lowest priority of the slow step for which this worker is counted in `backlogs`.
    slow_priority: Option<Priority>,
    suspended_steps: SuspendedSteps,
    /// The monotonic time before which no retry is resumed. Retries so take half of the idle time at most, and a loop
    /// that keeps hanging cannot make the kernel throttle a real-time worker.
    retry_at: Time,
    /// The monotonic time from which a late step gets a time slice although the worker has had no idle time.
    starved_at: Time,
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
    let shards: Vec<_> = node.get_new_shards().map(|shard| (shard, create_initial_states(&node, shard))).collect();
    let states = map_in_parallel(&shards, node.get_setup_thread_count(), |(shard, states)| {
        create_state(&node, shard, states, clock)
    });
    let create_copies = |(shard, mut state): (&Shard, ReplicaShard)| {
        for loop_id in shard.loops.clone() {
            let may_verify = &mut || {
                host.note_work(Work::Verify);
                true
            };
            if let Some(bytes) = load_certificate(loop_id)
                && let Ok((checkpoint, signers)) =
                    opener.open_certificate(&node, loop_id, bytes, &mut stored_state, may_verify)
            {
                let certificate = OpenedCertificate { checkpoint, state: &stored_state, signers, bytes };
                if state.replica.store_certificate(certificate).is_ok() {
                    node.command_mailbox.note_loaded_certificate(loop_id, bytes, checkpoint.period, &stored_state);
                }
            }
        }
        ShardCopies::new(&node, shard, state)
    };
    let shards: Arc<[_]> = node.share_parts(node.get_new_shards().zip(states).map(create_copies)).into();
    if needs_standbys(&node) {
        let (node, shards) = (node.clone(), shards.clone());
        host.defer_allocation(Box::new(move || {
            for (shard, copies) in node.get_shards().zip(&*shards).filter(|(it, _)| !node.runtimes.is_inherited(it.id))
            {
                let states = vec![vec![0; node.cluster.settings.state_size]; shard.loops.len()];
                copies.allocate_standby(&node, shard, create_state(&node, shard, &states, clock));
            }
        }));
    }
    let lanes: Vec<_> = node.get_new_shards().map(|shard| Lane::new(&node, shard, ())).collect();
    let (backlogs, offered_steps) =
        (Arc::new(Backlogs::new(shards.len(), node.worker_count)), Arc::new(OfferedSteps::default()));
    create_workers(node, lanes, |node| ReplicaService {
        backlogs: backlogs.clone(),
        shards: shards.clone(),
        visit: Visit::new(node, StepBatch::new(&node.cluster.settings)),
        signed: DatagramBuffer::new(SHARD_SIZE_MAX / 4),
        spare_votes: SpareVotes::new(node),
        unfinished_lane: None,
        input_claim: None,
        slow_priority: None,
        suspended_steps: SuspendedSteps::new(offered_steps.clone()),
        retry_at: Time::MIN,
        starved_at: Time::MAX,
    })
}

fn create_state(node: &Node, shard: &Shard, initial_states: &[Vec<u8>], clock: Clock) -> ReplicaShard {
    let mut state = ReplicaShard::new(node, shard, initial_states, clock);
    state.replica.accept_stored_state_size(node.handover.as_ref().map_or(0, |it| it.get_state_size_max(shard.id)));
    if node.runtimes.has_former_workers() && shard.replacement.is_none() {
        state.replica.mark_loops_as_added();
    }
    state
}

fn create_initial_states(node: &Node, shard: &Shard) -> Vec<Vec<u8>> {
    let create_state = |loop_id| {
        let mut state = vec![0; node.cluster.settings.state_size];
        node.cluster.program.write_initial_state(loop_id, &mut state);
        state
    };
    shard.loops.clone().map(create_state).collect()
}

impl ReplicaService {
    fn claim_input(&mut self, node: &Node, lane: &Lane<()>, now: Time) -> bool {
        self.input_claim = lane.try_claim_input(now, node.cluster.settings.timing.delay_bound_ns);
        self.input_claim.is_some()
    }

    fn release_input(&mut self, lane: &Lane<()>) {
        if let Some(claim) = self.input_claim.take() {
            lane.release_input(claim);
        }
    }

    fn visit_lane(
        &mut self,
        context: &mut WorkerContext<()>,
        lane_index: usize,
        purpose: Purpose,
        host: &mut dyn Host,
    ) {
        self.unfinished_lane = None;
        self.suspended_steps.offer_steps();
        let WorkerContext { pool, inbox, assignment, work_meter, .. } = context;
        self.visit.is_worker_saturated = work_meter.is_saturated(inbox.polled_at);
        self.visit.is_worker_busy = work_meter.is_busy(inbox.polled_at);
        // The worker may stall after it has taken a task and released the lock, before it can announce that task.
        let lease_duration = Self::get_lease_duration(pool.node.cluster.settings.timing);
        assignment.announce_work(pool, lane_index, inbox.polled_at + 2 * lease_duration);
        self.visit.verifier.verify_signature_batches(&pool.node, &pool.lanes[lane_index], inbox, host);
        self.visit.other_load = self.backlogs.loads.get_other_load(&pool.node, lane_index);
        let (visit, backlog) = (&mut self.visit, &self.backlogs.lanes[lane_index]);
        let (wake_at, waiting_priorities) =
            (pool.lanes[lane_index].wake_at.load(Relaxed), backlog.get_waiting_priorities());
        let result = self.shards[lane_index].advance_shard(context, (lane_index, purpose), backlog, visit, host);
        self.release_input(&context.pool.lanes[lane_index]);
        if result.is_none() {
            self.visit.drop_input();
        }
        let (node, lane) = (&context.pool.node, &context.pool.lanes[lane_index]);
        let has_suspended_steps = !self.visit.steps.suspended_steps.is_empty();
        if has_suspended_steps {
            let late_at = self.visit.wall.monotonic + node.cluster.settings.timing.period_ns;
            self.suspended_steps.add_steps(&mut self.visit.steps.suspended_steps, context.assignment.index, late_at);
        }
        // A sleeping worker knows neither of new slow steps nor of an earlier timer of its lane.
        let new_priorities = self.backlogs.lanes[lane_index].get_waiting_priorities();
        let new_priorities @ [has_decided_step, has_likely_step, _] =
            std::array::from_fn(|index| new_priorities[index] && !waiting_priorities[index]);
        let has_new_steps = new_priorities.contains(&true);
        if has_decided_step || has_likely_step && self.are_workers_occupied(node.worker_count) {
            host.interrupt_steps();
        }
        let is_usual_worker = node.get_usual_worker(lane_index) == context.assignment.index;
        if has_suspended_steps || has_new_steps || !is_usual_worker && lane.wake_at.load(Relaxed) < wake_at {
            host.wake_workers();
        }
        let Some(Outcome { task, caused_at, clock, load }) = result else { return };
        self.backlogs.loads.set_load(node, lane_index, load, self.visit.is_worker_busy);
        let is_speculating = self.slow_priority.is_some_and(|priority| priority < Priority::Decided);
        let preemption = if is_speculating { self.select_preemption(context, clock) } else { Preemption::Never };
        let WorkerContext { pool, sender, assignment, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        self.visit.clock_outbox.send_messages(node, lane, sender, host);
        let clock = lane.timeline.convert_monotonic_time(host.read_clock().monotonic);
        let timeout = node.cluster.settings.timing.delay_bound_ns + 2 * self.visit.steps.get_expected_duration();
        assignment.renew_lease(pool, clock.monotonic);
        assignment.announce_work(pool, lane_index, clock.monotonic + timeout);
        if is_speculating || self.visit.steps.get_expected_duration() > node.cluster.settings.timing.delay_bound_ns {
            assignment.release_lease(pool, host);
        } else if self.slow_priority.is_some() {
            host.wake_workers();
        }
        if self.visit.outbox.is_urgent || !matches!(task, Task::SignOutputs(_)) {
            self.visit.outbox.send_messages(node, lane, sender, caused_at, host);
        }
        match task {
            Task::None => return,
            Task::SignOutputs(ready_at) => {
                let buffers = (&mut self.visit.batch, &mut self.signed);
                self.spare_votes.send_outputs((pool, lane_index), ready_at, buffers, sender, host);
                return self.visit.outbox.send_messages(node, lane, sender, caused_at, host);
            }
            Task::SignEarlyOutputs => {
                let header = (Kind::EarlyOutputs, clock.now);
                return send_outputs(node, lane, header, &mut self.visit.batch, &mut self.signed, sender, host);
            }
            Task::SignExpectedOutputs => {
                return prepare_outputs(node, &lane.shard, &mut self.visit.batch, &mut self.signed, host);
            }
            Task::SignCheckpoints => {
                self.sign_batch(node, Kind::Checkpoints, host);
                self.visit.verifier.accept_own_signatures(node, &lane.shard, &self.signed);
                let is_replica = |role| matches!(role, Role::Replica(_));
                sender.send_buffer(node, lane, &mut self.signed, clock.now, host, is_replica);
            }
            Task::VerifyCertificates(link_index) => {
                self.visit.verifier.verify_certificates(node, lane, link_index, host)
            }
            Task::ExecuteSteps => self.visit.steps.execute_steps(node, lane_index, preemption, host),
        }
        self.unfinished_lane = Some(lane_index);
    }

    /// Replays one visit on a standby of this worker, or attaches one, and returns true if it has. That must not delay a round
    /// of agreement.
    fn update_standby(&mut self, context: &WorkerContext<()>, now: Time, host: &mut dyn Host) -> bool {
        let (node, timing) = (&context.pool.node, context.pool.node.cluster.settings.timing);
        if !self.is_finished(context, now + timing.delay_bound_ns) {
            return false;
        }
        self.shards.iter().zip(&self.backlogs.lanes).enumerate().any(|(index, (shard, backlog))| {
            // Ballot 0 leaves the 4 hops of a recovery ballot unused, and a recovery ballot the hop of the votes.
            let attached_at = now + if backlog.is_contested.load(Relaxed) { 1 } else { 4 } * timing.delay_bound_ns;
            let can_attach = || attached_at < backlog.busy_from.load(Relaxed) && self.is_finished(context, attached_at);
            // The standbys are assigned like further lanes, so first to the workers that have none.
            node.get_usual_worker(self.shards.len() + index) == context.assignment.index
                && (shard.replay_finished_visit(node, host) || can_attach() && shard.attach_standby(node, now, host))
        })
    }

    fn sign_batch(&mut self, node: &Node, kind: Kind, host: &mut dyn Host) {
        (0..self.visit.batch.sign_batch(kind, &node.keyring, &mut self.signed))
            .for_each(|_| host.note_work(Work::Sign));
    }
}

impl Service for ReplicaService {
    /// The states are in `shards`.
    type State = ();

    /// Shards that need a sensor delay have long visits. A worker that is merely slow is still faster than one with a
    /// cold cache, whose own lanes would be taken over in turn; see `journal/slow-hosts.md`.
    fn get_lease_duration(timing: Timing) -> Time {
        timing.delay_bound_ns * 5 / 4 + timing.sensor_delay_ns
    }

    /// A shard with several devices costs mostly system calls, so it is hardly slower on a cold cache. A worker that has finished
    /// its own lanes therefore serves an undecided one as soon as the usual worker has spent Δ/4 on anything else.
    fn get_takeover_lead(&self, context: &WorkerContext<()>, lane_index: usize, now: Time) -> Time {
        let (lane, timing) = (&context.pool.lanes[lane_index], context.pool.node.cluster.settings.timing);
        let is_eligible = lane.shard.devices.len() > 1 && context.pool.lanes.len() > context.pool.node.worker_count;
        if !is_eligible || !self.is_finished(context, now) {
            return 0;
        }
        let has_work = now >= self.backlogs.lanes[lane_index].busy_from.load(Relaxed) || lane.is_due(now);
        if has_work { Self::get_lease_duration(timing) - timing.delay_bound_ns / 4 } else { 0 }
    }

    fn is_lane_in_use(&self, pool: &WorkerPool<()>, lane_index: usize, now: Time) -> bool {
        pool.lanes[lane_index].is_in_use(now) || self.shards[lane_index].find_free_copy(now).is_none()
    }

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<()>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        self.end_slow_step();
        let WorkerContext { pool, inbox, sender, .. } = context;
        if self.spare_votes.send_vote(pool, sender, now, host) {
            return true;
        }
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        let (links, has_results) = (lane.poll_links(host), self.unfinished_lane.is_some());
        let is_due = has_results || lane.is_due(now);
        if links == 0 && !is_due {
            return false;
        }
        if self.shards[lane_index].prepare_takeover(node, now, host) {
            return true;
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

    fn holds_step(&self) -> bool {
        self.suspended_steps.held_step.is_some()
    }

    fn has_suspended_steps(&self) -> bool {
        !self.suspended_steps.is_empty()
    }

    fn abandon_steps(&mut self, pool: &WorkerPool<()>) -> bool {
        let Some(steps) = self.suspended_steps.take_steps() else { return false };
        // A repeat skips a step that still exists.
        let lane_indexes = Vec::from_iter(steps.into_iter().map(|step| step.lane_index));
        lane_indexes.into_iter().for_each(|index| pool.lanes[index].needs_repeat.store(true, Relaxed));
        true
    }

    fn continue_step(&mut self, context: &mut WorkerContext<()>, now: Time, host: &mut dyn Host) -> bool {
        self.find_continued_rank(context, now).map(|rank| self.resume_step(context, rank, now, host)).is_some()
    }

    fn serve_background(
        &mut self,
        context: &mut WorkerContext<()>,
        now: Time,
        host: &mut dyn Host,
    ) -> Result<(), Time> {
        if self.spare_votes.send_vote(&context.pool, &mut context.sender, Time::MAX, host) {
            return Ok(());
        }
        if let Some(rank) = self.find_starved_step(context, now) {
            self.resume_step(context, rank, now, host);
            return Ok(());
        }
        let work = match self.find_background_work(context, now) {
            Err(wake_at) => {
                self.starved_at = now + context.pool.node.cluster.settings.timing.get_tick(STARVED_STEP_PERIODS);
                self.suspended_steps.offer_steps();
                if self.update_standby(context, now, host) {
                    return Ok(());
                }
                self.find_idle_step(context, now).map(BackgroundWork::Resume).map_err(|time| time.min(wake_at))
            }
            work => work,
        };
        let (lane_index, purpose) = match work {
            Ok(BackgroundWork::Visit(lane_index, purpose)) => (lane_index, purpose),
            Ok(BackgroundWork::Resume(rank)) => {
                self.resume_step(context, rank, now, host);
                return Ok(());
            }
            Err(wake_at) => {
                self.suspended_steps.offer_steps();
                return Err(if self.suspended_steps.needs_retry() {
                    wake_at.min(now + LOCK_RETRY_DELAY)
                } else {
                    wake_at
                });
            }
        };
        let lane = &context.pool.lanes[lane_index];
        if self.claim_input(&context.pool.node, lane, now) {
            // Timers may expire during any visit, and the rules require that all pending input is read first.
            let links = lane.poll_links(host);
            context.inbox.receive_datagrams(&context.pool.node, lane, links, now, host);
            if purpose == Purpose::Background {
                self.visit.reply_sizes.claim_allowances(lane, now, host);
            }
            self.visit_lane(context, lane_index, purpose, host);
            self.visit.reply_sizes.release_allowances(&context.pool.lanes[lane_index], host);
        }
        if self.unfinished_lane.is_none() {
            self.end_slow_step();
        }
        Ok(())
    }
}
