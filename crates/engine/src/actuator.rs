//! The actuator node: verifies signed batches of votes, applies agreed setpoints and signals missed periods.

use crate::budget::Budget;
use crate::lane::Lane;
use crate::link::{Datagram, Inbox};
use crate::roots::RootCache;
use crate::schedule::{Service, WorkerContext, WorkerPool, create_workers};
use crate::{
    BlockWriter, DropReason, Host, LinkSet, Node, Record, Role, SHARD_SIZE_MAX, Shard, WITNESS_PERIODS, Work, Worker,
};
use quorumloop_controller::HeldSetpoints;
use quorumloop_protocol::{Action, Actuator, Clock, allocate_vector};
use quorumloop_wire::{
    DatagramBuffer, FRAME_SIZE_MAX, Kind, LoopId, MerkleTree, OutputStatement, Period, REPLICA_COUNT, Sample,
    SignedBatch, Time, decode_floats, encode_floats,
};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Signed batches of outputs that a replica sends per shard and period, and how many of them at once. The actuator
/// verifies 1.5 times as many, so a correct replica is never refused and a faulty one cannot use up its time.
pub(crate) const ROOT_RATE: usize = 8;
pub(crate) const ROOT_BURST: usize = 4;
/// The same for early votes. Both ends budget them separately, so they never take a token from a final vote.
pub(crate) const EARLY_ROOT_RATE: usize = 4;
pub(crate) const EARLY_ROOT_BURST: usize = 2;

/// The outputs of one loop. It is called under the shard's lock, so it must return within microseconds.
pub trait ActuatorDevice: Send {
    /// Called at most once per period, in increasing order and before the deadline, with setpoints that a quorum
    /// signed.
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]);
    /// `period` has ended without setpoints. The device must hold `held_setpoints`: the safe ones, or those of the
    /// ride-through policy. After a stall of the node, one call stands for all the periods since the previous call.
    fn signal_miss(&mut self, period: Period, held_setpoints: &[f32]);
    /// Called after each miss while the ride-through policy is latched. Returns true once an operator has reset it.
    fn is_reset_requested(&mut self, _period: Period) -> bool {
        false
    }
}

struct Loop {
    actuator: Actuator,
    device: Box<dyn ActuatorDevice>,
    /// What the device last applied or was told to hold.
    held: HeldSetpoints,
}

/// What workers use of a lane without taking its lock.
struct SharedLane {
    /// By loop: the last period that was applied. Votes up to it are not verified.
    applied_periods: Box<[AtomicI64]>,
    /// By replica index, in signature verifications.
    early_budgets: [Budget; REPLICA_COUNT],
}

struct ActuatorService {
    shared: Arc<[SharedLane]>,
    roots: RootCache,
    tree: MerkleTree,
    /// Indexes of the inbox's datagrams whose signature is valid.
    verified: Vec<usize>,
    last_link_index: usize,
    feedback: DatagramBuffer,
    setpoint_bytes: Vec<u8>,
}

pub fn create_actuator_workers(
    node: Node,
    clock: Clock,
    mut create_device: impl FnMut(LoopId) -> Box<dyn ActuatorDevice>,
) -> Vec<Box<dyn Worker>> {
    let cluster = &node.cluster;
    let create_budget = |rate, burst| Budget::new(rate * 3 / 2, cluster.settings.timing.period_ns, burst * 3 / 2);
    let create_lane = |shard: &Shard| {
        shard.replicas.iter().for_each(|&id| node.keyring.get_verifying_key(id).precompute_multiples());
        let loops = shard.loops.clone().map(|loop_id| Loop {
            actuator: Actuator::new(&cluster.settings, clock),
            device: create_device(loop_id),
            held: HeldSetpoints::new(&cluster.program, cluster.ride_through),
        });
        Lane::new(&node, shard, loops.collect(), || create_budget(ROOT_RATE, ROOT_BURST))
    };
    let lanes = node.get_shards().map(create_lane).collect();
    let create_shared_lane = |shard: &Shard| SharedLane {
        applied_periods: shard.loops.clone().map(|_| 0.into()).collect(),
        early_budgets: std::array::from_fn(|_| create_budget(EARLY_ROOT_RATE, EARLY_ROOT_BURST)),
    };
    let shared: Arc<[_]> = node.get_shards().map(create_shared_lane).collect();
    create_workers(node, lanes, |_| ActuatorService {
        shared: shared.clone(),
        roots: RootCache::new(),
        tree: MerkleTree::default(),
        verified: Vec::with_capacity(256),
        last_link_index: 0,
        feedback: DatagramBuffer::new(SHARD_SIZE_MAX / 4),
        setpoint_bytes: allocate_vector(FRAME_SIZE_MAX),
    })
}

impl ActuatorService {
    /// Selects one link, round robin. A worker that stalls then holds the votes of only one replica, and a faulty
    /// replica gets no more than its share of the verifications.
    fn select_link(&mut self, links: LinkSet) -> LinkSet {
        let later_links = links >> self.last_link_index >> 1 << self.last_link_index << 1;
        let links = if later_links == 0 { links } else { later_links };
        self.last_link_index = links.trailing_zeros() as usize % LinkSet::BITS as usize;
        links & links.wrapping_neg()
    }

    /// Returns false, without verifying it, if each vote of the batch is for a period that is applied or has ended.
    fn verify_batch(
        &mut self,
        pool: &WorkerPool<Vec<Loop>>,
        lane_index: usize,
        datagram: Datagram,
        period: Period,
        host: &mut dyn Host,
    ) -> Result<bool, DropReason> {
        let (node, lane, shared) = (&pool.node, &pool.lanes[lane_index], &self.shared[lane_index]);
        let link = &lane.links[datagram.link_index];
        let budget = match (datagram.kind, link.role) {
            (Kind::Outputs, Role::Replica(_)) => &link.verify_budget,
            (Kind::EarlyOutputs, Role::Replica(index)) if node.cluster.settings.early_votes => {
                &shared.early_budgets[index]
            }
            _ => return Err(DropReason::Malformed),
        };
        let batch = SignedBatch::parse(datagram.payload)?;
        for statement in batch.get_statements() {
            let vote = OutputStatement::parse(statement)?;
            let loop_index = lane.shard.find_loop_index(vote.loop_id).ok_or(DropReason::OutOfRange)?;
            if vote.period >= period && vote.period > shared.applied_periods[loop_index].load(Relaxed) {
                let root = batch.compute_root(&mut self.tree)?;
                return self.roots.verify_root(node, link.peer, &root, Some(budget), host).map(|()| true);
            }
        }
        Ok(false)
    }

    /// The inbox holds one link's datagrams. Early votes are skipped if that replica's final ones have followed them.
    fn verify_batches(&mut self, context: &WorkerContext<Vec<Loop>>, lane_index: usize, host: &mut dyn Host) {
        let (pool, lane) = (&*context.pool, &context.pool.lanes[lane_index]);
        let period = pool.node.cluster.settings.timing.get_period(host.read_clock().now);
        self.verified.clear();
        for (index, datagram) in context.inbox.get_datagrams().enumerate() {
            let is_superseded = datagram.kind == Kind::EarlyOutputs
                && context.inbox.get_datagrams().skip(index).any(|later| later.kind == Kind::Outputs);
            if is_superseded {
                continue;
            }
            match self.verify_batch(pool, lane_index, datagram, period, host) {
                Ok(is_verified) => self.verified.extend(is_verified.then_some(index)),
                Err(reason) => lane.count_drops(&lane.links[datagram.link_index], reason, 1),
            }
        }
    }

    fn record_surplus_votes(&self, lane: &Lane<Vec<Loop>>, inbox: &Inbox, block: &mut BlockWriter) {
        let datagrams = inbox.get_datagrams().enumerate().filter(|(index, _)| !self.verified.contains(index));
        // The limit keeps a flood out of the recording.
        for (_, Datagram { link_index, kind, payload }) in datagrams.take(2 * ROOT_BURST) {
            if let (Kind::Outputs, Role::Replica(replica)) = (kind, lane.links[link_index].role) {
                block.push_record(&Record::SurplusVotes { replica, payload });
            }
        }
    }

    /// Applies or signals whatever is due for one loop. Each application is checked against a clock reading of its
    /// own, because the previous device call may have blocked. An old reading can only postpone the signal of a miss.
    fn poll_loop(&mut self, loop_id: LoopId, state: &mut Loop, visit: &mut Visit) -> Option<Period> {
        let mut applied_period = None;
        loop {
            if state.actuator.has_quorum() {
                visit.latest_clock = visit.host.read_clock();
            }
            let clock = visit.latest_clock;
            let period = match state.actuator.poll_action(clock) {
                None => return applied_period,
                Some(Action::Apply { epoch, period, setpoints, voters }) => {
                    if !state.held.apply_setpoints(decode_floats(setpoints)) {
                        self.signal_miss(loop_id, state, period, 1, visit);
                        continue;
                    }
                    state.device.apply_setpoints(period, state.held.get_values());
                    let delay = clock.monotonic - visit.clock.monotonic;
                    visit.block.push_record(&Record::Applied { loop_id, epoch, period, voters, delay, setpoints });
                    self.push_feedback(loop_id, period, state.held.get_values());
                    period
                }
                Some(Action::SignalMiss { first_period, period_count }) => {
                    self.signal_miss(loop_id, state, first_period, period_count, visit);
                    continue;
                }
            };
            applied_period = Some(period);
            if !state.actuator.has_quorum() {
                return applied_period;
            }
        }
    }

    fn signal_miss(
        &mut self,
        loop_id: LoopId,
        state: &mut Loop,
        first_period: Period,
        period_count: i64,
        visit: &mut Visit,
    ) {
        let (Loop { held, device, .. }, last_period) = (state, first_period + period_count - 1);
        held.note_misses(period_count);
        device.signal_miss(last_period, held.get_values());
        if held.is_latched() && device.is_reset_requested(last_period) {
            held.reset_latch();
        }
        self.push_feedback(loop_id, last_period, held.get_values());
        self.setpoint_bytes.clear();
        encode_floats(held.get_values(), &mut self.setpoint_bytes);
        let setpoints = &self.setpoint_bytes;
        visit.block.push_record(&Record::Missed { loop_id, first_period, period_count, setpoints });
    }

    #[inline]
    fn push_feedback(&mut self, loop_id: LoopId, period: Period, setpoints: &[f32]) {
        Sample::encode_in_buffer(&mut self.feedback, Kind::Feedback, (loop_id, period, 0), setpoints.len(), |values| {
            values.iter_mut().zip(setpoints).for_each(|(bytes, value)| *bytes = value.to_le_bytes())
        });
    }
}

/// Selects one period of every [`WITNESS_PERIODS`]. The node's secret seed keeps a replica from predicting which.
#[inline]
fn is_witness_period(node: &Node, clock: Clock) -> bool {
    let period = node.cluster.settings.timing.get_period(clock.now);
    let hash = xxh3_64_with_seed(&(period / WITNESS_PERIODS).to_le_bytes(), (node.nonce_seed >> 96) as u64);
    (hash as Period).rem_euclid(WITNESS_PERIODS) == period % WITNESS_PERIODS
}

/// The first and the latest clock reading, the record block and host of one visit, while it holds the lane's lock.
struct Visit<'a> {
    clock: Clock,
    latest_clock: Clock,
    block: &'a mut BlockWriter,
    host: &'a mut dyn Host,
}

/// Stores the votes of a verified batch.
fn store_votes(
    lane: &Lane<Vec<Loop>>,
    loops: &mut [Loop],
    datagram: Datagram,
    visit: &mut Visit,
) -> Result<(), DropReason> {
    let Role::Replica(replica) = lane.links[datagram.link_index].role else { return Err(DropReason::Malformed) };
    visit.block.push_record(&Record::Votes { replica, payload: datagram.payload });
    let statements = SignedBatch::parse(datagram.payload)?.get_statements();
    visit.host.note_work(Work::Messages(statements.len()));
    for statement in statements {
        let vote = OutputStatement::parse(statement)?;
        let loop_index = lane.shard.find_loop_index(vote.loop_id).ok_or(DropReason::OutOfRange)?;
        loops[loop_index].actuator.store_vote(replica, &vote, visit.clock)?;
    }
    Ok(())
}

impl Service for ActuatorService {
    type State = Vec<Loop>;
    const TAKEOVER_PERCENT: Time = 100;

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<Vec<Loop>>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let lane = &context.pool.lanes[lane_index];
        let mut links = host.poll_links(lane.shard.id);
        let mut has_read = false;
        while !has_read && links != 0 {
            let link = self.select_link(links);
            links &= !link;
            has_read = context.inbox.receive_datagrams(&context.pool.node, lane, link, now, host);
        }
        if !has_read {
            if !lane.is_due(now) {
                return false;
            }
            context.inbox.clear();
        }
        self.verify_batches(context, lane_index, host);

        let WorkerContext { pool, inbox, sender, block, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        let Some((mut loops, clock)) = lane.lock_state(now, host) else { return true };
        block.start_block(clock);
        inbox.record_late_hops(node, lane, clock, block);
        let is_due = lane.take_repeat(block) || lane.is_due(clock.monotonic);
        if is_witness_period(node, clock) {
            self.record_surplus_votes(lane, inbox, block);
        }
        let visit = &mut Visit { clock, latest_clock: clock, block, host };
        for (_, datagram) in inbox.get_datagrams().enumerate().filter(|(index, _)| self.verified.contains(index)) {
            if let Err(reason) = store_votes(lane, &mut loops, datagram, visit) {
                lane.count_drops(&lane.links[datagram.link_index], reason, 1);
            }
        }
        for ((loop_index, state), loop_id) in loops.iter_mut().enumerate().zip(lane.shard.loops.clone()) {
            if (is_due || state.actuator.has_quorum())
                && let Some(period) = self.poll_loop(loop_id, state, visit)
            {
                self.shared[lane_index].applied_periods[loop_index].store(period, Relaxed);
            }
        }
        if is_due {
            let wake_times = loops.iter().map(|state| state.actuator.get_wake_time(clock));
            lane.wake_at.store(wake_times.min().expect("a shard has a loop"), Relaxed);
        }
        lane.record_block(block, host);
        drop(loops);
        sender.send_buffer(node, lane, &mut self.feedback, clock.now, host, |role| role == Role::Sensor);
        true
    }
}
