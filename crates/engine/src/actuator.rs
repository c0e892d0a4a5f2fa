//! The actuator node: verifies signed batches of votes, applies agreed setpoints and signals missed periods.

use crate::constants::WITNESS_PERIODS;
use crate::device_shard::{DeviceShard, DeviceVisit};
use crate::lane::Lane;
use crate::link::{Datagram, select_next_link};
use crate::schedule::{Service, WorkerContext, create_workers};
use crate::simulation_guard::{DeviceKind, SimulationGuard};
use crate::timeline::{ClockOutbox, select_roles};
use crate::unused_votes::UnusedVotes;
use crate::visit_order::WaitingBlocks;
use crate::vote_demand::VoteDemand;
use crate::vote_verifier::VoteVerifier;
use crate::{DropReason, Host, LinkSet, Node, Record, Role, SHARD_SIZE_MAX, Shard, Work, Worker};
use crossbeam_utils::CachePadded;
use quorumloop_controller::HeldSetpoints;
use quorumloop_protocol::{Action, Actuator, Clock, Timing, allocate_vector};
use quorumloop_wire::{
    DatagramBuffer, FRAME_SIZE_MAX, Kind, LoopId, OutputStatement, Period, Sample, SignedBatch, Time, decode_floats,
    encode_floats,
};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The outputs of one loop. The same worker calls the shard's other devices next, so it must return within microseconds.
///
/// It gets one call in every period of elapsed time, whatever the wall clocks do. The numbers of applied periods increase
/// strictly. Those of misses can jump either way while the node learns the time from the replicas.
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
    /// Called after each application and miss. Return false while the equipment may not have the setpoints. The node
    /// then sends no feedback for the loop, so the controller's feedback channels become invalid.
    fn is_output_confirmed(&self) -> bool {
        true
    }
}

struct Loop {
    actuator: Actuator,
    device: Box<dyn ActuatorDevice>,
    /// What the device last applied or was told to hold.
    held: HeldSetpoints,
}

struct ActuatorShard {
    loops: DeviceShard<Loop>,
    demand: VoteDemand,
    simulation_guard: SimulationGuard,
}

struct ActuatorService {
    shards: Arc<[CachePadded<ActuatorShard>]>,
    /// By lane.
    records: Vec<(WaitingBlocks, UnusedVotes)>,
    verifier: VoteVerifier,
    /// Indexes of the inbox's datagrams whose signature is valid.
    verified: Vec<usize>,
    last_link_index: usize,
    feedback: DatagramBuffer,
    clock_outbox: ClockOutbox,
    setpoint_bytes: Vec<u8>,
    setpoints: Vec<f32>,
}

pub fn create_actuator_workers(
    node: Node,
    clock: Clock,
    mut create_device: impl FnMut(LoopId) -> Box<dyn ActuatorDevice>,
) -> Vec<Box<dyn Worker>> {
    let cluster = &node.cluster;
    let create_shard = |shard: &Shard| {
        shard.replicas.iter().for_each(|&id| node.keyring.get_verifying_key(id).precompute_multiples());
        let loops = shard.loops.clone().map(|loop_id| Loop {
            actuator: Actuator::new(&cluster.settings, clock),
            device: create_device(loop_id),
            held: HeldSetpoints::new(&cluster.program, cluster.ride_through),
        });
        CachePadded::new(ActuatorShard {
            loops: DeviceShard::new(&node, shard, clock, loops),
            demand: VoteDemand::new(shard.loops.len()),
            simulation_guard: SimulationGuard::new(&node, clock),
        })
    };
    let shards: Arc<[_]> = node.get_shards().map(create_shard).collect();
    let lanes = node.get_shards().map(|shard| Lane::new(&node, shard, ())).collect();
    create_workers(node, lanes, |node| ActuatorService {
        shards: shards.clone(),
        records: shards.iter().map(|_| Default::default()).collect(),
        verifier: VoteVerifier::new(),
        verified: Vec::with_capacity(256),
        last_link_index: 0,
        feedback: DatagramBuffer::new(SHARD_SIZE_MAX / 4),
        clock_outbox: ClockOutbox::new(),
        setpoint_bytes: allocate_vector(FRAME_SIZE_MAX),
        setpoints: Vec::with_capacity(node.get_shard_size_max() * node.cluster.settings.setpoint_count),
    })
}

impl ActuatorService {
    /// Returns the links of the replicas whose votes no loop needs.
    fn select_surplus_links(&self, lane: &Lane<()>, lane_index: usize) -> LinkSet {
        let demand = &self.shards[lane_index].demand;
        select_roles(lane, |role| matches!(role, Role::Replica(replica) if !demand.needs_replica(replica)))
    }

    /// Fills the inbox from one of `links`, round robin, so that a worker that stalls holds the votes of only one replica.
    /// Returns false if none had anything to read.
    fn receive_votes(
        &mut self,
        context: &mut WorkerContext<()>,
        lane_index: usize,
        mut links: LinkSet,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, .. } = context;
        while links != 0 {
            self.last_link_index = select_next_link(links, self.last_link_index);
            let link = 1 << self.last_link_index;
            links &= !link;
            if inbox.receive_datagrams(&pool.node, &pool.lanes[lane_index], link, now, host) {
                return true;
            }
        }
        false
    }

    /// Handles the inbox and the lane's timer.
    fn visit_lane(&mut self, context: &mut WorkerContext<()>, lane_index: usize, now: Time, host: &mut dyn Host) {
        self.verify_batches(context, lane_index, host);

        let WorkerContext { pool, inbox, sender, block, .. } = context;
        let (node, lane, shard) = (&pool.node, &pool.lanes[lane_index], &self.shards[lane_index]);
        let (timing, (waiting, unused_votes)) = (node.cluster.settings.timing, &mut self.records[lane_index]);
        let old_offset = lane.timeline.get_offset();
        let request_at = shard.loops.update_timeline((lane, inbox), &mut self.clock_outbox, host);
        let visit = shard.loops.start_visit(lane, now, (block, Some(waiting)), host);
        let (clock, period) = (visit.get_clock(), timing.get_period(visit.get_clock().now));
        // The claim only keeps idle workers from repeating the visit.
        let claim = lane.try_claim_input(clock.monotonic, Self::get_lease_duration(timing));
        inbox.record_late_hops(node, lane, clock, visit.block);
        let is_due = lane.is_due(clock.monotonic) || clock.get_offset() != old_offset;
        let mut actuation = Actuation {
            visit,
            demand: &shard.demand,
            is_refusing: shard.simulation_guard.is_refusing(period, clock.monotonic),
            feedback: &mut self.feedback,
            feedback_kind: node.device_kind.get_feedback_kind(),
            setpoint_bytes: &mut self.setpoint_bytes,
        };
        let mut admit_unused =
            |replica, payload: &[u8]| unused_votes.admit_batch(replica, payload, period, lane.shard.loops.len());
        let is_verified = |datagram: &Datagram| self.verified.contains(&datagram.index);
        if is_witness_period(node, period) {
            for Datagram { link_index, kind, payload, .. } in
                inbox.get_datagrams().filter(|datagram| !is_verified(datagram))
            {
                if let (Kind::Outputs, Role::Replica(replica)) = (kind, lane.links[link_index].role)
                    && admit_unused(replica, payload)
                {
                    actuation.visit.block.push_record(&Record::SurplusVotes { replica, payload });
                }
            }
        }
        inbox.serve_datagrams(lane, host, is_verified, |datagram, host| {
            if let Err(reason) = actuation.store_votes(datagram, &mut admit_unused, host) {
                lane.count_drops(&lane.links[datagram.link_index], reason, 1);
            }
        });
        if is_due {
            shard.loops.prepare_safe_setpoints(node, &mut self.setpoints, |state| {
                (state.actuator.get_applied_period() < period - 1).then(|| state.held.get_values())
            });
            let next_tick = timing.get_tick(period + 1) - clock.get_offset();
            lane.wake_at.store(actuation.poll_loops(host).min(next_tick), Relaxed);
        }
        if request_at < lane.wake_at.load(Relaxed) {
            lane.wake_at.fetch_min(request_at, Relaxed);
        }
        shard.demand.publish_needed_replicas(period);
        actuation.visit.finish_visit(host);
        claim.into_iter().for_each(|claim| lane.release_input(claim));
        sender.send_buffer(node, lane, &mut self.feedback, clock.now, host, |role| role == Role::Sensor);
        self.clock_outbox.send_messages(node, lane, sender, host);
    }

    /// The inbox holds one link's datagrams. Early votes are skipped if that replica's final ones have followed them.
    fn verify_batches(&mut self, context: &mut WorkerContext<()>, lane_index: usize, host: &mut dyn Host) {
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
                    let guard = &self.shards[lane_index].simulation_guard;
                    lane.count_drops(link, guard.store_announcement(datagram.payload, period), 1);
                }
                return;
            }
            let origin = (&lane.shard, &self.shards[lane_index].demand, link);
            match self.verifier.verify_batch(&pool.node, origin, datagram, period, host) {
                Ok(is_verified) => self.verified.extend(is_verified.then_some(datagram.index)),
                Err(reason) => lane.count_drops(link, reason, 1),
            }
        });
    }
}

/// The part of a visit that stores votes and calls devices.
struct Actuation<'a> {
    visit: DeviceVisit<'a, Loop>,
    demand: &'a VoteDemand,
    /// A sensor node of the shard is or may be simulated, and this node is real.
    is_refusing: bool,
    feedback: &'a mut DatagramBuffer,
    feedback_kind: Kind,
    setpoint_bytes: &'a mut Vec<u8>,
}

impl Actuation<'_> {
    /// Stores the votes of a verified batch. A vote that completes a quorum is applied under the same lock, so a stall leaves no
    /// quorum behind, and another replica's votes complete the other loops.
    fn store_votes(
        &mut self,
        Datagram { link_index, timeline_id, payload, .. }: Datagram,
        admit_unused: impl FnOnce(usize, &[u8]) -> bool,
        host: &mut dyn Host,
    ) -> Result<(), DropReason> {
        let Role::Replica(replica) = self.visit.lane.links[link_index].role else { return Err(DropReason::Malformed) };
        if !self.visit.check_voter(replica, timeline_id) {
            return Err(DropReason::OutOfRange);
        }
        let (mut statements, mut is_recorded) = (SignedBatch::parse(payload)?.get_statements(), false);
        host.note_work(Work::Messages(statements.len()));
        let result = statements.try_for_each(|statement| {
            let vote = OutputStatement::parse(statement)?;
            let loop_index = self.visit.lane.shard.find_loop_index(vote.loop_id).ok_or(DropReason::OutOfRange)?;
            let Some(mut guard) = self.visit.lock_loop(loop_index, host) else { return Ok(()) };
            if guard.state.actuator.store_vote(replica, &vote, self.visit.get_clock())? {
                if !std::mem::replace(&mut is_recorded, true) {
                    self.visit.block.push_record(&Record::Votes { replica, payload });
                }
                if guard.state.actuator.has_quorum() {
                    self.poll_loop(loop_index, &mut guard.state, host);
                }
            }
            Ok(())
        });
        if !is_recorded && admit_unused(replica, payload) {
            self.visit.block.push_record(&Record::Votes { replica, payload });
        }
        result
    }

    /// Returns the monotonic time at which a loop must be polled again.
    fn poll_loops(&mut self, host: &mut dyn Host) -> Time {
        let wake_times = (0..self.visit.lane.shard.loops.len()).filter_map(|loop_index| {
            let mut guard = self.visit.lock_loop(loop_index, host)?;
            self.poll_loop(loop_index, &mut guard.state, host);
            Some(guard.state.actuator.get_wake_time(self.visit.get_clock()))
        });
        wake_times.fold(Time::MAX, Time::min)
    }

    /// Applies or signals whatever is due for one loop. Each application is checked against a clock reading of its
    /// own, because the previous device call may have blocked. An old reading can only postpone the signal of a miss.
    #[inline]
    fn poll_loop(&mut self, loop_index: usize, state: &mut Loop, host: &mut dyn Host) {
        let (loop_id, mut clock) = (self.visit.lane.shard.loops.start + loop_index as LoopId, self.visit.get_clock());
        loop {
            if state.actuator.has_quorum() {
                let monotonic = host.read_clock().monotonic;
                clock = Clock { now: monotonic + clock.get_offset(), monotonic };
            }
            match state.actuator.poll_action(clock) {
                None => break,
                Some(Action::Apply { epoch, period, setpoints, voters }) => {
                    if self.is_refusing || !state.held.apply_setpoints(decode_floats(setpoints)) {
                        self.visit.set_block_time(clock, host);
                        self.signal_miss(loop_id, state, period, 1);
                        continue;
                    }
                    state.device.apply_setpoints(period, state.held.get_values());
                    let delay = clock.monotonic - self.visit.get_clock().monotonic;
                    self.visit.block.push_record(&Record::Applied { loop_id, epoch, period, voters, delay, setpoints });
                    self.push_feedback(loop_id, period, &*state.device, state.held.get_values());
                    if !state.actuator.has_quorum() {
                        break;
                    }
                }
                Some(Action::SignalMiss { first_period, period_count }) => {
                    self.visit.set_block_time(clock, host);
                    self.signal_miss(loop_id, state, first_period, period_count)
                }
            }
        }
        self.demand.publish_loop(loop_index, &state.actuator);
    }

    fn signal_miss(&mut self, loop_id: LoopId, state: &mut Loop, first_period: Period, period_count: i64) {
        let (Loop { held, device, .. }, last_period) = (state, first_period + period_count - 1);
        held.note_misses(period_count);
        device.signal_miss(last_period, held.get_values());
        if held.is_latched() && device.is_reset_requested(last_period) {
            held.reset_latch();
        }
        self.push_feedback(loop_id, last_period, &**device, held.get_values());
        self.setpoint_bytes.clear();
        encode_floats(held.get_values(), self.setpoint_bytes);
        let setpoints = &self.setpoint_bytes;
        self.visit.block.push_record(&Record::Missed { loop_id, first_period, period_count, setpoints });
    }

    #[inline]
    fn push_feedback(&mut self, loop_id: LoopId, period: Period, device: &dyn ActuatorDevice, setpoints: &[f32]) {
        if !device.is_output_confirmed() {
            if self.feedback.is_empty() {
                // The kind of an empty datagram still tells a sensor node whether this node is simulated.
                self.feedback.push_datagram(self.feedback_kind, &[]);
            }
            return;
        }
        Sample::encode_in_buffer(self.feedback, self.feedback_kind, (loop_id, period, 0), setpoints.len(), |values| {
            values.iter_mut().zip(setpoints).for_each(|(bytes, value)| *bytes = value.to_le_bytes())
        });
    }
}

/// Selects one period of every [`WITNESS_PERIODS`]. The node's secret seed keeps a replica from predicting which.
#[inline]
fn is_witness_period(node: &Node, period: Period) -> bool {
    let hash = xxh3_64_with_seed(&(period / WITNESS_PERIODS).to_le_bytes(), (node.nonce_seed >> 96) as u64);
    (hash as Period).rem_euclid(WITNESS_PERIODS) == period % WITNESS_PERIODS
}

impl Service for ActuatorService {
    type State = ();

    fn get_lease_duration(timing: Timing) -> Time {
        timing.delay_bound_ns
    }

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<()>,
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
            if !context.pool.lanes[lane_index].is_due(now) {
                return false;
            }
            context.inbox.clear();
        }
        self.visit_lane(context, lane_index, now, host);
        true
    }

    fn serve_background(
        &mut self,
        context: &mut WorkerContext<()>,
        now: Time,
        host: &mut dyn Host,
    ) -> Result<(), Time> {
        let lanes = self.shards.iter().zip(&mut self.records);
        let is_flushed =
            lanes.fold(true, |is_flushed, (shard, (waiting, _))| shard.loops.flush_blocks(waiting, host) & is_flushed);
        Err(if is_flushed { Time::MAX } else { now + context.pool.node.cluster.settings.timing.delay_bound_ns })
    }
}
