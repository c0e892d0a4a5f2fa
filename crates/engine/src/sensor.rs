//! The sensor node: at each tick it samples every loop and sends one frame per source to all replicas.

use crate::device_kind::DeviceKind;
use crate::feedback::FeedbackAge;
use crate::lane::Lane;
use crate::link::Datagram;
use crate::pair_feedback::PairFeedback;
use crate::receipts::ReceiptTally;
use crate::schedule::{Service, WorkerContext, create_workers};
use crate::simulation_guard::push_announcement;
use crate::timeline::{ClockOutbox, LaneTimeline};
use crate::{DropReason, Host, LoopSet, Node, Record, Role, SHARD_SIZE_MAX, Shard, Work, Worker};
use quorumloop_controller::Description;
use quorumloop_protocol::{Clock, FRAME_PERIODS, Timing};
use quorumloop_wire::{
    DatagramBuffer, Kind, LoopId, PAYLOAD_SIZE_MAX, Period, Reader, ReplicaSet, Sample, Time, decode_floats,
};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

/// The sensors of one loop. It is called under the shard's lock, so it must return within microseconds.
pub trait SensorDevice: Send {
    /// Writes the readings of `period`, whose tick has just passed, one per declared channel. A reading that is not
    /// finite is invalid. `applied` holds the setpoints that the actuator last reported, or what the equipment makes of
    /// two actuator nodes. Returns false to send nothing.
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool;
    /// Called after `read_channels`. Return true while the device waits for proof that a step has consumed a reading.
    fn needs_receipt(&self) -> bool {
        false
    }
    /// Two replicas report that the step of `period` has consumed these readings of one source, which may be a second sensor node's.
    /// `find_reading` takes a channel's index, and returns `None` for a channel of another source.
    fn store_receipt(&mut self, _period: Period, _find_reading: &dyn Fn(usize) -> Option<f32>) {}
}

/// Takes the place of a masked loop's device. It has no size, so a worker can box it without allocating.
struct NoDevice;

impl SensorDevice for NoDevice {
    fn read_channels(&mut self, _: Period, _: &[f32], _: &mut [f32]) -> bool {
        false
    }
}

struct Loop {
    device: Box<dyn SensorDevice>,
    feedback_age: FeedbackAge,
    /// Replaces `feedback_age` if the site has two actuator nodes.
    pair: Option<Box<PairFeedback>>,
    /// The loop's part of `channels` holds the readings of the sampled period.
    has_readings: bool,
}

impl Loop {
    /// True if no actuator node has sent a recent report.
    #[inline]
    fn is_silent(&self, period: Period) -> bool {
        !self.pair.as_ref().map_or(self.feedback_age.has_recent_report(period), |pair| pair.has_recent_report(period))
    }
}

struct SensorShard {
    timeline: LaneTimeline,
    sampling_plan: SamplingPlan,
    loops: Vec<Loop>,
    /// The setpoints of all loops, in loop order.
    applied: Vec<f32>,
    /// The channels of all loops, in loop order.
    channels: Vec<f32>,
    sampled_period: Period,
    /// Of the frames of that period: all replicas or none.
    recipients: ReplicaSet,
    /// Monotonic. The process before a restart may have sent other readings for any earlier tick, whatever the wall clock showed.
    started_at: Time,
    feedback_kind: Kind,
    /// Those whose device has asked for a receipt in the sampled period.
    requesting_loops: LoopSet,
    /// For each loop, one per frame of the plan.
    receipt_tallies: Vec<ReceiptTally>,
    masked_loops: LoopSet,
}

/// What sampling needs of the controller's description, so that no period searches that.
struct SamplingPlan {
    setpoint_count: usize,
    channel_count: usize,
    /// Channel index and setpoint index.
    feedback_channels: Vec<(usize, usize)>,
    /// Of the sources that are on this node.
    frames: Vec<FramePlan>,
}

struct FramePlan {
    source: usize,
    reading_count: usize,
    /// The frame's channel indexes, as ranges that can be copied whole.
    channel_ranges: Vec<Range<usize>>,
}

impl FramePlan {
    fn new(source: usize, channel_indexes: &[usize]) -> Self {
        let runs = channel_indexes.chunk_by(|index, next_index| index + 1 == *next_index);
        let channel_ranges = runs.map(|run| run[0]..run[0] + run.len()).collect();
        Self { source, reading_count: channel_indexes.len(), channel_ranges }
    }

    fn find_reading(&self, readings: &[u8], channel_index: usize) -> Option<f32> {
        let position = self.channel_ranges.iter().cloned().flatten().position(|index| index == channel_index)?;
        decode_floats(readings).nth(position)
    }

    #[inline]
    fn write_readings(&self, channels: &[f32], mut readings: &mut [[u8; size_of::<f32>()]]) {
        for range in &self.channel_ranges {
            let run = readings.split_off_mut(..range.len()).expect("the ranges add up to reading_count");
            run.iter_mut().zip(&channels[range.clone()]).for_each(|(bytes, value)| *bytes = value.to_le_bytes());
        }
    }
}

impl SamplingPlan {
    fn new(node: &Node, shard: &Shard) -> Self {
        let Description { channels, setpoints, sources, .. } = node.cluster.program.get_description();
        let sources =
            sources.iter().enumerate().filter(|(index, _)| shard.devices[0].is_supplier(*index, node.get_id()));
        let feedback_channels =
            channels.iter().enumerate().filter_map(|(index, channel)| Some((index, channel.feedback_setpoint?)));
        Self {
            setpoint_count: setpoints.len(),
            channel_count: channels.len(),
            feedback_channels: feedback_channels.collect(),
            frames: sources.map(|(index, source)| FramePlan::new(index, &source.channel_indexes)).collect(),
        }
    }
}

struct SensorService {
    frames: DatagramBuffer,
    receipt_requests: DatagramBuffer,
    clock_outbox: ClockOutbox,
}

/// A worker drops the device of a loop that a [successor](Node::create_successor) masks, so that must not block.
pub fn create_sensor_workers(
    node: Node,
    wall: Clock,
    mut create_device: impl FnMut(LoopId) -> Box<dyn SensorDevice>,
) -> Vec<Box<dyn Worker>> {
    let (program, timing) = (&node.cluster.program, node.cluster.settings.timing);
    let create_lane = |shard: &Shard| {
        let create_loop = |loop_id| Loop {
            device: if shard.masked_loops.contains(&loop_id) { Box::new(NoDevice) } else { create_device(loop_id) },
            feedback_age: FeedbackAge::default(),
            pair: shard.devices[0].second_actuator.map(|_| PairFeedback::new(program, timing, wall.monotonic).into()),
            has_readings: false,
        };
        let sampling_plan = SamplingPlan::new(&node, shard);
        let state = SensorShard {
            timeline: LaneTimeline::new(&node, shard, wall),
            loops: shard.loops.clone().map(create_loop).collect(),
            applied: program.get_default_setpoints().repeat(shard.loops.len()),
            channels: vec![0.0; sampling_plan.channel_count * shard.loops.len()],
            receipt_tallies: (0..sampling_plan.frames.len() * shard.loops.len()).map(|_| Default::default()).collect(),
            sampling_plan,
            started_at: wall.monotonic,
            sampled_period: timing.get_period(wall.now),
            recipients: ReplicaSet::EMPTY,
            feedback_kind: node.device_kind.get_feedback_kind(),
            requesting_loops: LoopSet::EMPTY,
            masked_loops: LoopSet::EMPTY,
        };
        Lane::new(&node, shard, state)
    };
    let lanes = node.get_new_shards().map(create_lane).collect();
    create_workers(node, lanes, |_| SensorService {
        frames: DatagramBuffer::new(SHARD_SIZE_MAX),
        receipt_requests: DatagramBuffer::new(
            SHARD_SIZE_MAX.div_ceil(PAYLOAD_SIZE_MAX / (Sample::HEADER_SIZE + size_of::<f32>())),
        ),
        clock_outbox: ClockOutbox::new(),
    })
}

impl SensorShard {
    fn store_feedback(
        &mut self,
        (node, lane): (&Node, &Lane<Self>),
        datagram: Datagram,
        (period, clock): (Period, Clock),
    ) -> Result<(), DropReason> {
        match (datagram.kind, lane.links[datagram.link_index].role) {
            (kind, Role::Actuator) if kind == self.feedback_kind => {}
            (Kind::Receipts, Role::Replica(replica)) => {
                return self.store_receipts(lane, replica, datagram.payload, period);
            }
            (Kind::Feedback | Kind::Simulated, Role::Actuator) => return Err(DropReason::DevicesDiffer),
            _ => return Err(DropReason::Malformed),
        }
        let (reader, mut result) = (&mut Reader::new(datagram.payload), Ok(()));
        while !reader.is_empty() {
            let sample = Sample::decode(reader)?;
            let loop_index = lane.shard.find_loop_index(sample.loop_id).ok_or(DropReason::OutOfRange)?;
            let applied = &mut self.applied[loop_index * self.sampling_plan.setpoint_count..]
                [..self.sampling_plan.setpoint_count];
            if let Some(pair) = &mut self.loops[loop_index].pair {
                let node_index = usize::from(lane.links[datagram.link_index].peer != lane.shard.devices[0].actuator);
                result = pair
                    .store_report(&node.cluster.program, (node_index, &sample), (period, clock), applied)
                    .and(result);
                continue;
            }
            if sample.values.len() != size_of_val(applied) {
                return Err(DropReason::Malformed);
            }
            match self.loops[loop_index].feedback_age.accept_report(sample.period, period) {
                Ok(true) => {
                    applied.iter_mut().zip(decode_floats(sample.values)).for_each(|(applied, value)| *applied = value)
                }
                Ok(false) => {}
                // The other samples of the datagram may be for other periods.
                Err(reason) => result = Err(reason),
            }
        }
        result
    }

    #[cold]
    fn store_receipts(
        &mut self,
        lane: &Lane<Self>,
        replica: usize,
        payload: &[u8],
        period: Period,
    ) -> Result<(), DropReason> {
        let (reader, plans) = (&mut Reader::new(payload), &self.sampling_plan.frames);
        while !reader.is_empty() {
            let receipt = Sample::decode(reader)?;
            let loop_index = lane.shard.find_loop_index(receipt.loop_id).ok_or(DropReason::OutOfRange)?;
            let plan_index =
                plans.iter().position(|plan| plan.source == receipt.source).ok_or(DropReason::Malformed)?;
            let tally = &mut self.receipt_tallies[loop_index * plans.len() + plan_index];
            if self.requesting_loops.contains(loop_index) && tally.store_receipt(replica, &receipt, period) {
                let find_reading = |channel_index| plans[plan_index].find_reading(receipt.values, channel_index);
                self.loops[loop_index].device.store_receipt(receipt.period, &find_reading);
            }
        }
        Ok(())
    }

    fn encode_receipt_requests(&self, shard: &Shard, buffer: &mut DatagramBuffer) {
        for loop_index in self.requesting_loops {
            let key = (shard.loops.start + loop_index as LoopId, self.sampled_period, 0);
            Sample::encode_in_buffer(buffer, Kind::Receipts, key, 1, |values| values.fill([0; _]));
        }
    }

    fn sample_loops(&mut self, node: &Node, (period, clock): (Period, Clock)) {
        let program = &node.cluster.program;
        let loops = self.loops.iter().zip(self.applied.chunks_exact(self.sampling_plan.setpoint_count));
        let silent_loops = loops.filter(|(state, _)| state.is_silent(period));
        program.prepare_safe_setpoints(silent_loops.map(|(_, applied)| applied));
        self.requesting_loops = LoopSet::EMPTY;
        let applied = self.applied.chunks_exact_mut(self.sampling_plan.setpoint_count);
        let channels = self.channels.chunks_exact_mut(self.sampling_plan.channel_count);
        for (loop_index, ((state, applied), channels)) in self.loops.iter_mut().zip(applied).zip(channels).enumerate() {
            let is_silent = state.is_silent(period);
            let feedback = match &mut state.pair {
                Some(pair) => {
                    pair.poll_watchdog(program, period, applied);
                    pair.find_feedback(program, (period, clock), applied)
                }
                // A silent actuator applies nothing, and what it holds is unknown.
                None if is_silent => {
                    program.write_safe_setpoints(applied);
                    None
                }
                None => Some(&*applied),
            };
            state.has_readings = state.device.read_channels(period, applied, channels)
                && (!is_silent || node.device_kind != DeviceKind::Simulated);
            if state.device.needs_receipt() {
                self.requesting_loops.add_member(loop_index);
            }
            for &(channel, setpoint) in &self.sampling_plan.feedback_channels {
                channels[channel] = feedback.map_or(f32::NAN, |values| values[setpoint]);
            }
        }
        self.sampled_period = period;
    }

    /// Gives `masked_loops` invalid readings. Without frames, the replicas would wait for them in every period.
    fn mask_loops(&mut self, masked_loops: LoopSet) {
        (masked_loops - self.masked_loops).into_iter().for_each(|index| self.loops[index].device = Box::new(NoDevice));
        self.masked_loops |= masked_loops;
        for index in self.masked_loops {
            self.loops[index].has_readings = true;
            self.channels[index * self.sampling_plan.channel_count..][..self.sampling_plan.channel_count]
                .fill(f32::NAN);
        }
    }

    /// Appends the frames of this node's sources to `buffer`, and passes each to `record`.
    fn encode_frames(&self, shard: &Shard, buffer: &mut DatagramBuffer, mut record: impl FnMut(Sample)) {
        let loops = shard.loops.clone().zip(self.channels.chunks_exact(self.sampling_plan.channel_count));
        for (_, (loop_id, channels)) in self.loops.iter().zip(loops).filter(|(state, _)| state.has_readings) {
            for plan in &self.sampling_plan.frames {
                let key = (loop_id, self.sampled_period, plan.source);
                let write_readings = |readings: &mut _| plan.write_readings(channels, readings);
                if let Some(sample) =
                    Sample::encode_in_buffer(buffer, Kind::Frames, key, plan.reading_count, write_readings)
                {
                    record(sample);
                }
            }
        }
    }
}

impl Service for SensorService {
    type State = SensorShard;

    /// Half of the time after which replicas declare a frame absent.
    fn get_lease_duration(timing: Timing) -> Time {
        (timing.sensor_delay_ns + timing.delay_bound_ns) / 2
    }

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<SensorShard>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, sender, block, assignment, .. } = context;
        let (node, lane, timing) = (&pool.node, &pool.lanes[lane_index], pool.node.cluster.settings.timing);
        let links = lane.poll_links(host);
        if !inbox.receive_datagrams(node, lane, links, now, host) && !lane.is_due(now) {
            return false;
        }
        let Some((mut state, wall)) = lane.lock_state(now, host) else { return true };
        let clock = state.timeline.update_clock(
            (lane, inbox),
            wall,
            &mut self.clock_outbox,
            || host.read_clock_lead(),
            Default::default,
        );
        block.start_shifted_block(clock, clock.now - wall.now);
        let (period, is_repeat) = (timing.get_period(clock.now), lane.take_repeat(block));
        for datagram in inbox.get_datagrams().filter(|datagram| datagram.kind != Kind::Clock) {
            let link = &lane.links[datagram.link_index];
            match state.store_feedback((node, lane), datagram, (period, clock)) {
                Err(reason) => lane.count_drops(link, reason, 1),
                // The feedback of one actuator node hides that its partner's does not arrive.
                Ok(()) if link.role == Role::Actuator && lane.shard.devices[0].second_actuator.is_some() => {
                    link.record_presence(timing, clock, block)
                }
                Ok(()) => {}
            }
        }
        let next_tick = timing.get_tick(period + 1) - clock.get_offset();
        lane.wake_at.store(next_tick.min(state.timeline.timeline.get_request_time()), Relaxed);
        // After a small backward clock step, replicas still hold the frames that were sent for these periods.
        let is_new_period = !(state.sampled_period - FRAME_PERIODS..=state.sampled_period).contains(&period)
            && timing.get_tick(period) - clock.get_offset() > state.started_at;
        if is_new_period {
            // An unconfirmed period can be in the future, where a delayed or repeated datagram would count as current.
            state.recipients = ReplicaSet::from_predicate(|replica| {
                replica < lane.shard.replicas.len() && !state.timeline.timeline.is_tentative()
            });
            state.sample_loops(node, (period, clock));
            host.note_work(Work::Messages(state.loops.len()));
            state.mask_loops(pool.masked_loops[lane_index]);
            let recipients = state.recipients;
            state.encode_frames(&lane.shard, &mut self.frames, |sample| {
                block.push_record(&Record::Frame { sample, recipients })
            });
            state.encode_receipt_requests(&lane.shard, &mut self.receipt_requests);
            // A repeat must reach the replicas before they declare the frames absent, at S + Δ.
            let timeout = (timing.sensor_delay_ns + timing.delay_bound_ns) * 5 / 8;
            assignment.announce_work(pool, lane_index, clock.monotonic + timeout);
        } else if is_repeat && period == state.sampled_period {
            state.encode_frames(&lane.shard, &mut self.frames, |_| ());
        }
        if state.recipients.is_empty() {
            self.frames.clear();
        }
        lane.record_block(block, host);
        drop(state);
        sender.send_buffer(node, lane, &mut self.frames, timing.get_tick(period), host, |role| role != Role::Actuator);
        sender.send_buffer(node, lane, &mut self.receipt_requests, clock.now, host, |role| role != Role::Actuator);
        if node.device_kind == DeviceKind::Simulated && is_new_period {
            push_announcement(&mut self.frames, period);
            sender.send_buffer(node, lane, &mut self.frames, clock.now, host, |role| role == Role::Actuator);
        }
        self.clock_outbox.send_messages(node, lane, sender, host);
        true
    }
}
