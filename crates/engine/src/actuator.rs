//! The actuator node: verifies signed batches of votes, applies agreed setpoints and signals missed periods.

mod actuation;
mod device;
mod loop_locks;
mod removed_shards;
mod state;
mod visit;

use crate::applied_trips::create_classifier;
use crate::constants::{WITNESS_PERIODS, get_silent_start_duration};
use crate::device_kind::DeviceKind;
use crate::fair_queue::list_links;
use crate::lane::Lane;
use crate::link::{Datagram, Inbox, select_next_link};
use crate::schedule::{Service, WorkerContext, WorkerPool, create_workers};
use crate::timeline::{ClockOutbox, LaneTimeline};
use crate::unused_votes::UnusedVotes;
use crate::vote_verifier::{SharedLane, VoteVerifier};
use crate::voters::Voters;
use crate::{BlockWriter, Host, LinkSet, Node, Record, Role, Shard, Worker};
use actuation::Actuation;
pub use device::ActuatorDevice;
use device::NoDevice;
use loop_locks::retry_until_timeout;
use quorumloop_controller::HeldSetpoints;
use quorumloop_protocol::{Actuator, Clock, LoopSet, Timing};
use quorumloop_wire::{Kind, LoopId, OutputStatement, Period, Time};
use state::{ActuatorShard, Loop, Loops, ShardView};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use visit::Visit;
use xxhash_rust::xxh3::xxh3_64_with_seed;

struct ActuatorService {
    /// These two are by lane.
    loops: Arc<[Arc<Loops>]>,
    shared: Arc<[Arc<SharedLane>]>,
    verifier: VoteVerifier,
    /// Indexes of the inbox's datagrams whose signature is valid.
    verified: Vec<usize>,
    last_link_index: usize,
    clock_outbox: ClockOutbox,
    actuation: Actuation,
}

/// A worker drops the device of a loop that a [successor](Node::create_successor) masks, so that must not block.
pub fn create_actuator_workers(
    node: Node,
    clock: Clock,
    mut create_device: impl FnMut(LoopId) -> Box<dyn ActuatorDevice>,
) -> Vec<Box<dyn Worker>> {
    let cluster = &node.cluster;
    let replicas = node.get_shards().flat_map(|shard| &shard.replicas);
    replicas.for_each(|&id| node.keyring.get_verifying_key(id).precompute_multiples());
    let classifier = create_classifier(&cluster.program);
    let create_lane = |shard: &Shard| {
        let timeline = LaneTimeline::new(&node, shard, clock);
        let clock = timeline.timeline.convert_clock(clock);
        let loops = shard.loops.clone().zip(&*node.applied_trips[usize::from(shard.id)]).map(|(loop_id, trips)| {
            let device =
                if shard.masked_loops.contains(&loop_id) { Box::new(NoDevice) } else { create_device(loop_id) };
            let held = HeldSetpoints::new(&cluster.program, cluster.ride_through);
            let silent_duration = get_silent_start_duration(cluster.settings.timing);
            let silent_until = if held.is_state_unknown() { clock.monotonic + silent_duration } else { Time::MIN };
            let saved_period = node.saved_timelines.get(&shard.id).map_or(0, |saved| saved.period);
            Loop {
                actuator: Actuator::new(&cluster.settings, clock)
                    .with_saved_period(saved_period)
                    .with_saved_trips(trips.get_history())
                    .with_tripped_epoch(trips.find_tripped_epoch())
                    .with_classifier(classifier.clone()),
                device,
                held,
                silent_until,
                paired_period: shard.devices[0].second_actuator.map(|_| 0),
            }
        });
        let view = ShardView {
            offset: clock.get_offset(),
            voter_ids: [None; _],
            member_generation: shard.member_generation,
            masked_loops: LoopSet::EMPTY,
        };
        let state = ActuatorShard { timeline, view, unused_votes: UnusedVotes::default(), voters: Voters::new(shard) };
        (Lane::new(&node, shard, state), Loops::new(loops, view, cluster.settings.timing))
    };
    let (lanes, loops): (Vec<_>, Vec<_>) = node.get_new_shards().map(create_lane).unzip();
    let loops: Arc<[_]> = node.share_parts(loops).into();
    let shared: Arc<[_]> =
        node.share_parts(node.get_new_shards().map(|shard| SharedLane::new(&node, shard, clock))).into();
    let removed = Vec::from_iter(node.runtimes.list_removed_parts());
    let workers = create_workers(node, lanes, |node| ActuatorService {
        loops: loops.clone(),
        shared: shared.clone(),
        verifier: VoteVerifier::new(),
        verified: Vec::with_capacity(256),
        last_link_index: 0,
        clock_outbox: ClockOutbox::new(),
        actuation: Actuation::new(node),
    });
    workers.into_iter().map(|worker| removed_shards::wrap_worker(worker, &removed)).collect()
}

impl ActuatorService {
    /// Returns the links of the replicas whose votes no loop needs.
    fn select_surplus_links(&self, lane: &Lane<ActuatorShard>, lane_index: usize) -> LinkSet {
        let demand = &self.shared[lane_index].demand;
        lane.select_roles(|role| matches!(role, Role::Replica(replica) if !demand.needs_replica(replica)))
    }

    /// Fills the inbox from one of `links`, round robin, so that a worker that stalls holds the votes of only one replica.
    /// Returns false if none had anything to read.
    fn receive_votes(
        &mut self,
        context: &mut WorkerContext<ActuatorShard>,
        lane_index: usize,
        mut links: LinkSet,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, .. } = context;
        // The postponed votes of a replica that has just been in a quorum probably complete the next with one verification.
        let (lane, voters) = (&pool.lanes[lane_index], std::mem::take(&mut self.actuation.last_voters));
        let is_preferred = |&index: &usize| {
            lane.queue.has_postponed(index)
                && matches!(lane.links[index].role, Role::Replica(it) if voters.contains(it))
        };
        if let Some(index) = list_links(links).find(is_preferred)
            && inbox.receive_datagrams(&pool.node, lane, 1 << index, now, host)
        {
            return true;
        }
        while links != 0 {
            self.last_link_index = select_next_link(links, self.last_link_index);
            let link = 1 << self.last_link_index;
            links &= !link;
            if inbox.receive_datagrams(&pool.node, lane, link, now, host) {
                return true;
            }
        }
        false
    }

    /// Handles the inbox and the lane's timer.
    fn visit_lane(
        &mut self,
        context: &mut WorkerContext<ActuatorShard>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) {
        self.verify_batches(context, lane_index, host);
        if context.pool.lanes[lane_index].is_in_use(now) && self.try_substitute(context, lane_index, host) {
            return;
        }
        if self.visit_as_holder(context, lane_index, now, host) {
            // The votes that it has not stored may be the ones that a loop lacks.
            let polled_at = context.pool.lanes[lane_index].visited_at.load(Relaxed);
            context.inbox.has_clock_messages = false;
            self.visit_as_holder(context, lane_index, polled_at, host);
        }
    }

    /// Returns true if a substitute has interrupted the visit.
    fn visit_as_holder(
        &mut self,
        context: &mut WorkerContext<ActuatorShard>,
        lane_index: usize,
        polled_at: Time,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, sender, block, .. } = context;
        let (node, lane, loops) = (&pool.node, &pool.lanes[lane_index], &*self.loops[lane_index]);
        let Some((mut state, mut wall)) = lane.lock_state(polled_at, host) else { return false };
        let drop_input = || {
            lane.needs_repeat.store(true, Relaxed);
            false
        };
        let ActuatorShard { timeline, view, unused_votes, voters } = &mut *state;
        loops.start_holding(wall.monotonic);
        let was_interrupted = loops.is_interrupted();
        let new_masked_loops = pool.masked_loops[lane_index] - view.masked_loops;
        if was_interrupted || !new_masked_loops.is_empty() || lane.shard.member_generation > view.member_generation {
            let Some(mut exchange) = loops.lock_exchange(host) else { return drop_input() };
            loops.record_waiting_blocks(&mut exchange, lane.shard.id, host);
            let lock_loop = |loop_index| loops.lock_loop(loop_index, true).expect("no substitute has a loop");
            let monotonic = host.read_clock().monotonic;
            for (replica, statement) in exchange.take_deferred_votes() {
                let vote = OutputStatement::parse(&statement).expect("the substitute has parsed it");
                let loop_index = lane.shard.find_loop_index(vote.loop_id).expect("the substitute has found it");
                _ = lock_loop(loop_index).actuator.store_vote(
                    replica,
                    &vote,
                    Clock { now: monotonic + view.offset, monotonic },
                );
            }
            let replaced = voters.follow_members(&lane.shard);
            for loop_index in 0..lane.shard.loops.len() {
                let mut state = lock_loop(loop_index);
                replaced.iter().for_each(|replica| state.actuator.discard_votes(replica));
                if new_masked_loops.contains(loop_index) {
                    state.release_device();
                    self.shared[lane_index].demand.mask_loop(loop_index);
                }
            }
            view.masked_loops |= new_masked_loops;
            view.member_generation = view.member_generation.max(lane.shard.member_generation);
            (exchange.view, wall) = (*view, host.read_clock());
            loops.start_holding(wall.monotonic);
        }
        let clock = timeline.update_clock(
            (lane, inbox),
            wall,
            &mut self.clock_outbox,
            || host.read_clock_lead(),
            Default::default,
        );
        let timeline = &mut timeline.timeline;
        let voter_ids = std::array::from_fn(|replica| timeline.find_voter_id(replica));
        let (new_view, has_moved) =
            (ShardView { offset: clock.get_offset(), voter_ids, ..*view }, view.offset != clock.get_offset());
        if new_view != *view {
            let Some(mut exchange) = loops.lock_exchange(host) else {
                self.clock_outbox.clear();
                return drop_input();
            };
            (exchange.view, *view) = (new_view, new_view);
        }
        block.start_shifted_block(clock, clock.now - wall.now);
        inbox.record_late_hops(node, lane, clock, block);
        let is_due = lane.take_repeat(block) || lane.is_due(clock.monotonic) || has_moved || was_interrupted;
        let period = node.cluster.settings.timing.get_period(clock.now);
        let admit_unused =
            &mut |replica, payload: &[u8]| unused_votes.admit_batch(replica, payload, period, lane.shard.loops.len());
        if is_witness_period(node, clock) {
            self.record_surplus_votes(lane, inbox, block, admit_unused);
        }
        let visit = &mut Visit::new((node, lane), (loops, &self.shared[lane_index]), None, clock, block, host);
        let is_verified = |datagram: &Datagram| {
            self.verified.contains(&datagram.index) && voters.has_voter(&lane.links[datagram.link_index])
        };
        let check_voter = |replica, timeline_id| timeline.check_voter(replica, timeline_id, clock.monotonic);
        let ready_loops = visit.store_batches(inbox, is_verified, check_voter, admit_unused);
        let wake_at = self.actuation.poll_loops(visit, ready_loops, is_due, view.masked_loops);
        if is_due || timeline.get_request_time() < lane.wake_at.load(Relaxed) {
            lane.wake_at.store(wake_at.min(timeline.get_request_time()), Relaxed);
        }
        visit.record_block();
        let is_interrupted = loops.is_interrupted();
        if is_interrupted {
            lane.wake_at.store(Time::MIN, Relaxed);
        }
        drop(state);
        sender.send_buffer(node, lane, &mut self.actuation.feedback, clock.now, host, |role| role == Role::Sensor);
        self.clock_outbox.send_messages(node, lane, sender, host);
        is_interrupted
    }

    /// Visits the lane without its lock once the holder of that is overdue. Returns false if the caller must wait for the lock.
    ///
    /// Clock messages are dropped. So is the feedback, because no datagram may show an action before it is recorded.
    #[cold]
    fn try_substitute(
        &mut self,
        context: &mut WorkerContext<ActuatorShard>,
        lane_index: usize,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, block, .. } = context;
        let (node, lane, loops) = (&pool.node, &pool.lanes[lane_index], &*self.loops[lane_index]);
        let attempt = |now| match lane.is_in_use(now) {
            true => loops.needs_substitute(now).then(|| loops.start_substitution()).flatten().map(Some),
            false => Some(None),
        };
        let timeout = 2 * node.cluster.settings.timing.delay_bound_ns;
        let Some((mut exchange, is_first)) = retry_until_timeout(timeout, host, attempt).flatten() else {
            return false;
        };
        let ShardView { offset, voter_ids, member_generation, masked_loops } = exchange.view;
        if (member_generation, masked_loops) != (lane.shard.member_generation, pool.masked_loops[lane_index]) {
            return false;
        }
        let wall = host.read_clock();
        let clock = Clock { now: wall.monotonic + offset, ..wall };
        lane.visited_at.store(inbox.polled_at, Relaxed);
        block.start_shifted_block(clock, clock.now - wall.now);
        inbox.record_late_hops(node, lane, clock, block);
        let is_due = lane.take_repeat(block) || is_first || lane.is_due(clock.monotonic);
        let parts = (loops, &*self.shared[lane_index]);
        let visit = &mut Visit::new((node, lane), parts, Some(&mut exchange), clock, block, host);
        let is_verified = |datagram: &Datagram| self.verified.contains(&datagram.index);
        let check_voter = |replica: usize, timeline_id| voter_ids[replica] == Some(timeline_id);
        let ready_loops = visit.store_batches(inbox, is_verified, check_voter, &mut |_, _| false);
        let wake_at = self.actuation.poll_loops(visit, ready_loops, is_due, masked_loops);
        if is_due {
            let timing = node.cluster.settings.timing;
            lane.wake_at.store(wake_at.min(timing.get_tick(timing.get_period(clock.now) + 1) - offset), Relaxed);
        }
        visit.record_block();
        self.actuation.feedback.clear();
        true
    }

    /// The inbox holds one link's datagrams. Early votes are skipped if that replica's final ones have followed them.
    fn verify_batches(&mut self, context: &mut WorkerContext<ActuatorShard>, lane_index: usize, host: &mut dyn Host) {
        let (pool, lane) = (&*context.pool, &context.pool.lanes[lane_index]);
        let period =
            pool.node.cluster.settings.timing.get_period(host.read_clock().monotonic + lane.timeline.get_offset());
        self.verified.clear();
        let final_index = context
            .inbox
            .get_datagrams()
            .filter(|datagram| datagram.kind == Kind::Outputs)
            .last()
            .map(|last| last.index);
        let is_selected = |datagram: &Datagram| {
            datagram.kind != Kind::Clock && (datagram.kind != Kind::EarlyOutputs || Some(datagram.index) > final_index)
        };
        context.inbox.serve_datagrams(lane, host, is_selected, |datagram, host| {
            let link = &lane.links[datagram.link_index];
            if (datagram.kind, link.role) == (Kind::Simulated, Role::Sensor) {
                if pool.node.device_kind != DeviceKind::Simulated {
                    let guard = &self.shared[lane_index].simulation_guard;
                    lane.count_drops(link, guard.store_announcement(datagram.payload, period), 1);
                }
                return;
            }
            let origin = (&lane.shard, &*self.shared[lane_index], &**link);
            match self.verifier.verify_batch(&pool.node, origin, datagram, period, host) {
                Ok(is_verified) => self.verified.extend(is_verified.then_some(datagram.index)),
                Err(reason) => lane.count_drops(link, reason, 1),
            }
        });
    }

    fn record_surplus_votes(
        &self,
        lane: &Lane<ActuatorShard>,
        inbox: &Inbox,
        block: &mut BlockWriter,
        admit_unused: &mut impl FnMut(usize, &[u8]) -> bool,
    ) {
        let datagrams = inbox.get_datagrams().filter(|datagram| !self.verified.contains(&datagram.index));
        for Datagram { link_index, kind, payload, .. } in datagrams {
            if let (Kind::Outputs, Role::Replica(replica)) = (kind, lane.links[link_index].role)
                && admit_unused(replica, payload)
            {
                block.push_record(&Record::SurplusVotes { replica, payload });
            }
        }
    }
}

/// Selects one period of every [`WITNESS_PERIODS`]. The node's secret seed keeps a replica from predicting which.
#[inline]
fn is_witness_period(node: &Node, clock: Clock) -> bool {
    let period = node.cluster.settings.timing.get_period(clock.now);
    let hash = xxh3_64_with_seed(&(period / WITNESS_PERIODS).to_le_bytes(), (node.nonce_seed >> 96) as u64);
    (hash as Period).rem_euclid(WITNESS_PERIODS) == period % WITNESS_PERIODS
}

impl Service for ActuatorService {
    type State = ActuatorShard;

    fn get_lease_duration(timing: Timing) -> Time {
        timing.delay_bound_ns
    }

    fn is_lane_in_use(&self, pool: &WorkerPool<ActuatorShard>, lane_index: usize, now: Time) -> bool {
        pool.lanes[lane_index].is_in_use(now) && !self.loops[lane_index].needs_substitute(now)
    }

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<ActuatorShard>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let lane = &context.pool.lanes[lane_index];
        let links = lane.poll_links(host);
        // Surplus votes wait until no lane has needed ones.
        let surplus_links = if links == 0 { 0 } else { links & self.select_surplus_links(lane, lane_index) };
        context.inbox.has_skipped_input |= surplus_links != 0;
        let links = if context.inbox.is_idle { links } else { links & !surplus_links };
        if !self.receive_votes(context, lane_index, links, now, host) {
            let (lane, loops) = (&context.pool.lanes[lane_index], &self.loops[lane_index]);
            // The holder may have stalled after it has stored a quorum.
            let needs_first_substitute = lane.is_in_use(now) && loops.needs_substitute(now) && !loops.is_interrupted();
            if !lane.is_due(now) && !needs_first_substitute {
                return false;
            }
            context.inbox.clear();
            context.inbox.polled_at = now;
        }
        self.visit_lane(context, lane_index, now, host);
        true
    }
}
