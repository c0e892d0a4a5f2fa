//! The actuator node: verifies signed batches of votes, applies agreed setpoints and signals missed periods.

use crate::constants::{SILENT_START_NS, WITNESS_PERIODS};
use crate::device_kind::DeviceKind;
use crate::lane::Lane;
use crate::link::{Datagram, Inbox, select_next_link};
use crate::pair_feedback::ReportKind;
use crate::schedule::{Service, WorkerContext, create_workers};
use crate::timeline::{ClockOutbox, LaneTimeline};
use crate::unused_votes::UnusedVotes;
use crate::vote_verifier::{SharedLane, VoteVerifier};
use crate::voters::Voters;
use crate::{BlockWriter, DropReason, Host, LinkSet, Node, Record, Role, SHARD_SIZE_MAX, Shard, Work, Worker};
use quorumloop_controller::HeldSetpoints;
use quorumloop_protocol::{Action, Actuator, Clock, LoopSet, Timeline, Timing, allocate_vector};
use quorumloop_wire::{
    DatagramBuffer, FRAME_SIZE_MAX, Kind, LoopId, OutputStatement, Period, Sample, SignedBatch, Time, decode_floats,
    encode_floats,
};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The outputs of one loop. It is called under the shard's lock, so it must return within microseconds.
///
/// It gets one call in every period of elapsed time, whatever the wall clocks do. The numbers of applied periods increase
/// strictly. Those of misses can jump either way while the node learns the time from the replicas.
///
/// If the controller has trips, a new process signals no miss until its first application, for at most 1 s: it does not know
/// what the equipment holds.
///
/// If the site has two actuator nodes, send each miss with the period of this process's last application, so that the equipment
/// can arbitrate.
pub trait ActuatorDevice: Send {
    /// Called at most once per period, in increasing order and before the deadline, with setpoints that a quorum
    /// signed.
    fn apply_setpoints(&mut self, period: Period, setpoints: &[f32]);
    /// What the node calls. Implement it if the hardware can discard an output that reaches it after `deadline`, which is in
    /// nanoseconds of `CLOCK_BOOTTIME`. A call that returns after the deadline raises the alarm `late_output`.
    fn apply_setpoints_before(&mut self, period: Period, _deadline: Time, setpoints: &[f32]) {
        self.apply_setpoints(period, setpoints);
    }
    /// `period` has ended without setpoints. The device must hold `held_setpoints`: the safe ones, or those of the
    /// ride-through policy. After a stall of the node, one call stands for all the periods since the previous call.
    fn signal_miss(&mut self, period: Period, held_setpoints: &[f32]);
    /// Called in each period while the ride-through policy is latched. Returns true once an operator has reset it.
    fn is_reset_requested(&mut self, _period: Period) -> bool {
        false
    }
    /// Called after each application and miss. Return false while the equipment may not have the setpoints. The node
    /// then sends no feedback for the loop, so the controller's feedback channels become invalid.
    fn is_output_confirmed(&self) -> bool {
        true
    }
    /// Called after each application and miss. Return the values that the equipment gets if the device has clamped the
    /// setpoints to its rating. The feedback then has those, so that the controller does not wind up.
    fn get_clamped_setpoints(&self) -> Option<&[f32]> {
        None
    }
}

/// Takes the place of a masked loop's device. It has no size, so a worker can box it without allocating.
struct NoDevice;

impl ActuatorDevice for NoDevice {
    fn apply_setpoints(&mut self, _: Period, _: &[f32]) {}

    fn signal_miss(&mut self, _: Period, _: &[f32]) {}
}

struct Loop {
    actuator: Actuator,
    device: Box<dyn ActuatorDevice>,
    /// What the device last applied or was told to hold.
    held: HeldSetpoints,
    /// Monotonic. Until then a miss is not signalled, so that a restart of this node alone trips nothing.
    silent_until: Time,
    /// The period of the device's last application, or 0. `None` unless the site has two actuator nodes.
    paired_period: Option<Period>,
}

struct ActuatorShard {
    loops: Vec<Loop>,
    timeline: LaneTimeline,
    /// The clock's offset when the lane's timer was set.
    timer_offset: Time,
    unused_votes: UnusedVotes,
    /// They have no device any more, and nothing is done or recorded for them.
    masked_loops: LoopSet,
    voters: Voters,
}

struct ActuatorService {
    shared: Arc<[Arc<SharedLane>]>,
    verifier: VoteVerifier,
    /// Indexes of the inbox's datagrams whose signature is valid.
    verified: Vec<usize>,
    last_link_index: usize,
    feedback: DatagramBuffer,
    feedback_kind: Kind,
    clock_outbox: ClockOutbox,
    setpoint_bytes: Vec<u8>,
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
    let create_lane = |shard: &Shard| {
        let timeline = LaneTimeline::new(&node, shard, clock);
        let clock = timeline.timeline.convert_clock(clock);
        let loops = shard.loops.clone().map(|loop_id| {
            let device =
                if shard.masked_loops.contains(&loop_id) { Box::new(NoDevice) } else { create_device(loop_id) };
            let held = HeldSetpoints::new(&cluster.program, cluster.ride_through);
            let silent_until = if held.is_state_unknown() { clock.monotonic + SILENT_START_NS } else { Time::MIN };
            let saved_period = node.saved_timelines.get(&shard.id).map_or(0, |saved| saved.period);
            Loop {
                actuator: Actuator::new(&cluster.settings, clock).with_saved_period(saved_period),
                device,
                held,
                silent_until,
                paired_period: shard.devices[0].second_actuator.map(|_| 0),
            }
        });
        let (timer_offset, unused_votes) = (clock.get_offset(), UnusedVotes::default());
        Lane::new(
            &node,
            shard,
            ActuatorShard {
                loops: loops.collect(),
                timeline,
                timer_offset,
                unused_votes,
                masked_loops: LoopSet::EMPTY,
                voters: Voters::new(shard),
            },
        )
    };
    let lanes = node.get_new_shards().map(create_lane).collect();
    let shared: Arc<[_]> =
        node.share_parts(node.get_new_shards().map(|shard| SharedLane::new(&node, shard, clock))).into();
    create_workers(node, lanes, |node| ActuatorService {
        shared: shared.clone(),
        verifier: VoteVerifier::new(),
        verified: Vec::with_capacity(256),
        last_link_index: 0,
        feedback: DatagramBuffer::new(SHARD_SIZE_MAX / 4),
        feedback_kind: node.device_kind.get_feedback_kind(),
        clock_outbox: ClockOutbox::new(),
        setpoint_bytes: allocate_vector(FRAME_SIZE_MAX),
    })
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
    fn visit_lane(
        &mut self,
        context: &mut WorkerContext<ActuatorShard>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) {
        self.verify_batches(context, lane_index, host);

        let WorkerContext { pool, inbox, sender, block, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
        let Some((mut state, wall)) = lane.lock_state(now, host) else { return };
        let ActuatorShard { loops, timeline, timer_offset, unused_votes, masked_loops, voters } = &mut *state;
        for replica in voters.follow_members(&lane.shard).iter() {
            loops.iter_mut().for_each(|state| state.actuator.discard_votes(replica));
        }
        for loop_index in pool.masked_loops[lane_index] - *masked_loops {
            loops[loop_index].device = Box::new(NoDevice);
            self.shared[lane_index].demand.mask_loop(loop_index);
            masked_loops.add_member(loop_index);
        }
        let clock = timeline.update_clock((lane, inbox), wall, &mut self.clock_outbox, Default::default);
        let timeline = &mut timeline.timeline;
        block.start_shifted_block(clock, clock.now - wall.now);
        inbox.record_late_hops(node, lane, clock, block);
        let has_moved = std::mem::replace(timer_offset, clock.get_offset()) != clock.get_offset();
        let is_due = lane.take_repeat(block) || lane.is_due(clock.monotonic) || has_moved;
        let timing = &node.cluster.settings.timing;
        let period = timing.get_period(clock.now);
        let admit_unused =
            &mut |replica, payload: &[u8]| unused_votes.admit_batch(replica, payload, period, lane.shard.loops.len());
        if is_witness_period(node, clock) {
            self.record_surplus_votes(lane, inbox, block, admit_unused);
        }
        let is_refusing = self.shared[lane_index].simulation_guard.is_refusing(period, clock.monotonic);
        let is_verified = |datagram: &Datagram| {
            self.verified.contains(&datagram.index) && voters.has_voter(&lane.links[datagram.link_index])
        };
        let mut ready_loops = if is_due { LoopSet::ALL } else { LoopSet::EMPTY };
        inbox.serve_datagrams(lane, host, is_verified, |datagram, host| {
            let state = (&mut loops[..], &mut ready_loops, &mut *timeline);
            if let Err(reason) = store_votes(lane, state, datagram, clock, (block, admit_unused), host) {
                lane.count_drops(&lane.links[datagram.link_index], reason, 1);
            }
        });
        let visit =
            &mut Visit { lane, timing, is_refusing, clock, latest_clock: clock, is_clock_fresh: false, block, host };
        if is_due {
            let missing_loops = loops.iter().filter(|state| state.actuator.get_applied_period() < period - 1);
            node.cluster.program.prepare_safe_setpoints(missing_loops.map(|state| state.held.get_values()));
        }
        let loop_count = loops.len();
        if !ready_loops.is_empty() {
            for loop_index in (ready_loops - *masked_loops).into_iter().take_while(|&index| index < loop_count) {
                self.poll_loop(lane.shard.loops.start + loop_index as LoopId, &mut loops[loop_index], visit);
                self.shared[lane_index].demand.publish_loop(loop_index, &loops[loop_index].actuator);
            }
            self.shared[lane_index].demand.publish_needed_replicas(period);
        }
        if is_due {
            let active_loops = loops.iter().enumerate().filter(|&(index, _)| !masked_loops.contains(index));
            let wake_times = active_loops.map(|(_, state)| state.actuator.get_wake_time(clock));
            lane.wake_at.store(wake_times.fold(timeline.get_request_time(), Time::min), Relaxed);
        } else if timeline.get_request_time() < lane.wake_at.load(Relaxed) {
            lane.wake_at.store(timeline.get_request_time(), Relaxed);
        }
        lane.record_block(block, host);
        drop(state);
        sender.send_buffer(node, lane, &mut self.feedback, clock.now, host, |role| role == Role::Sensor);
        self.clock_outbox.send_messages(node, lane, sender, host);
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

    /// Applies or signals whatever is due for one loop. Each application is checked against a clock reading that
    /// follows the previous device call, because that may have blocked. An old reading can only postpone the signal of a miss.
    #[inline]
    fn poll_loop(&mut self, loop_id: LoopId, state: &mut Loop, visit: &mut Visit) {
        loop {
            if !std::mem::take(&mut visit.is_clock_fresh) && state.actuator.has_quorum() {
                visit.update_latest_clock();
            }
            match state.actuator.poll_action(visit.latest_clock) {
                None => return,
                Some(Action::Apply { epoch, period, setpoints, voters }) => {
                    if visit.is_refusing || !state.held.apply_setpoints(decode_floats(setpoints)) {
                        let kind = if visit.is_refusing { ReportKind::Missed } else { ReportKind::Refused };
                        self.signal_miss(loop_id, state, (period, 1), kind, visit);
                        continue;
                    }
                    let deadline = visit.timing.get_tick(period + 1) - visit.clock.get_offset();
                    state.device.apply_setpoints_before(period, deadline, state.held.get_values());
                    (state.silent_until, state.paired_period) = (Time::MIN, state.paired_period.map(|_| period));
                    let delay = visit.latest_clock.monotonic - visit.clock.monotonic;
                    visit.block.push_record(&Record::Applied { loop_id, epoch, period, voters, delay, setpoints });
                    self.finish_period(loop_id, period, ReportKind::Applied, state);
                    visit.update_latest_clock();
                    visit.is_clock_fresh = true;
                    if let lateness @ 0.. = visit.latest_clock.monotonic - deadline {
                        visit.block.push_record(&Record::LateOutput { loop_id, period, lateness });
                    }
                    if !state.actuator.has_quorum() {
                        return;
                    }
                }
                Some(Action::SignalMiss { first_period, period_count }) => {
                    self.signal_miss(loop_id, state, (first_period, period_count), ReportKind::Missed, visit)
                }
            }
        }
    }

    fn signal_miss(
        &mut self,
        loop_id: LoopId,
        state: &mut Loop,
        (first_period, period_count): (Period, i64),
        kind: ReportKind,
        visit: &mut Visit,
    ) {
        let last_period = first_period + period_count - 1;
        let was_latched = state.held.is_latched();
        state.held.note_misses(period_count);
        if visit.latest_clock.monotonic >= state.silent_until {
            state.device.signal_miss(last_period, state.held.get_values());
            self.finish_period(loop_id, last_period, kind, state);
        } else {
            self.push_empty_feedback();
        }
        self.setpoint_bytes.clear();
        encode_floats(state.held.get_values(), &mut self.setpoint_bytes);
        let setpoints = &self.setpoint_bytes;
        visit.update_block_time();
        if was_latched {
            visit.block.push_record(&Record::Latched { loop_id });
        }
        visit.block.push_record(&Record::Missed { loop_id, first_period, period_count, setpoints });
    }

    /// Follows each application and each miss.
    #[inline]
    fn finish_period(&mut self, loop_id: LoopId, period: Period, kind: ReportKind, state: &mut Loop) {
        let Loop { held, device, paired_period, .. } = state;
        if held.is_latched() && device.is_reset_requested(period) {
            held.reset_latch();
        }
        if device.is_output_confirmed() {
            let source = if paired_period.is_some() { kind } else { ReportKind::Unpaired } as usize;
            let setpoints = device.get_clamped_setpoints().unwrap_or(held.get_values());
            self.push_feedback(
                (loop_id, period, source),
                setpoints,
                paired_period.filter(|_| kind != ReportKind::Applied),
            );
        } else {
            self.push_empty_feedback();
        }
    }

    /// The kind of an empty datagram still tells a sensor node whether this node is simulated.
    fn push_empty_feedback(&mut self) {
        if self.feedback.is_empty() {
            self.feedback.push_datagram(self.feedback_kind, &[]);
        }
    }

    #[inline]
    fn push_feedback(&mut self, key: (LoopId, Period, usize), setpoints: &[f32], applied_period: Option<Period>) {
        let value_count = setpoints.len() + applied_period.map_or(0, |_| size_of::<Period>() / size_of::<f32>());
        Sample::encode_in_buffer(&mut self.feedback, self.feedback_kind, key, value_count, |values| {
            values.iter_mut().zip(setpoints).for_each(|(bytes, value)| *bytes = value.to_le_bytes());
            if let Some(period) = applied_period {
                values[setpoints.len()..].as_flattened_mut().copy_from_slice(&period.to_le_bytes());
            }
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
    lane: &'a Lane<ActuatorShard>,
    timing: &'a Timing,
    /// A sensor node of the shard is or may be simulated, and this node is real.
    is_refusing: bool,
    clock: Clock,
    latest_clock: Clock,
    /// Nothing that can block has been called since `latest_clock` was read.
    is_clock_fresh: bool,
    block: &'a mut BlockWriter,
    host: &'a mut dyn Host,
}

impl Visit<'_> {
    #[inline]
    fn update_latest_clock(&mut self) {
        let monotonic = self.host.read_clock().monotonic;
        self.latest_clock = Clock { now: monotonic + self.clock.get_offset(), monotonic };
    }

    /// Gives the following records the time of the latest clock reading.
    fn update_block_time(&mut self) {
        if self.clock != self.latest_clock {
            self.lane.record_block(self.block, self.host);
            self.clock = self.latest_clock;
            self.block.start_shifted_block(self.clock, self.lane.timeline.get_shift());
        }
    }
}

/// Stores the votes of a verified batch, and adds the loops that then have a quorum to `ready_loops`.
fn store_votes(
    lane: &Lane<ActuatorShard>,
    (loops, ready_loops, timeline): (&mut [Loop], &mut LoopSet, &mut Timeline),
    datagram: Datagram,
    clock: Clock,
    (block, admit_unused): (&mut BlockWriter, &mut impl FnMut(usize, &[u8]) -> bool),
    host: &mut dyn Host,
) -> Result<(), DropReason> {
    let Role::Replica(replica) = lane.links[datagram.link_index].role else { return Err(DropReason::Malformed) };
    if !timeline.check_voter(replica, datagram.timeline_id, clock.monotonic) {
        return Err(DropReason::OutOfRange);
    }
    let (mut statements, mut is_used) = (SignedBatch::parse(datagram.payload)?.get_statements(), false);
    host.note_work(Work::Messages(statements.len()));
    let result = statements.try_for_each(|statement| {
        let vote = OutputStatement::parse(statement)?;
        let loop_index = lane.shard.find_loop_index(vote.loop_id).ok_or(DropReason::OutOfRange)?;
        let actuator = &mut loops[loop_index].actuator;
        is_used |= actuator.store_vote(replica, &vote, clock)?;
        if actuator.has_quorum() {
            ready_loops.add_member(loop_index);
        }
        Ok(())
    });
    if is_used || admit_unused(replica, datagram.payload) {
        block.push_record(&Record::Votes { replica, payload: datagram.payload });
    }
    result
}

impl Service for ActuatorService {
    type State = ActuatorShard;

    fn get_lease_duration(timing: Timing) -> Time {
        timing.delay_bound_ns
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
            if !context.pool.lanes[lane_index].is_due(now) {
                return false;
            }
            context.inbox.clear();
        }
        self.visit_lane(context, lane_index, now, host);
        true
    }
}
