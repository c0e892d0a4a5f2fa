//! The sensor node: at each tick it samples every loop and sends one frame per source to all replicas.

use crate::device_shard::{DeviceShard, DeviceVisit};
use crate::feedback::FeedbackAge;
use crate::lane::Lane;
use crate::link::Datagram;
use crate::schedule::{Service, WorkerContext, create_workers};
use crate::simulation_guard::{DeviceKind, push_announcement};
use crate::timeline::ClockOutbox;
use crate::{DropReason, Host, Node, Record, Role, SHARD_SIZE_MAX, Shard, Work, Worker};
use crossbeam_utils::CachePadded;
use quorumloop_controller::Description;
use quorumloop_protocol::{Clock, FRAME_PERIODS, Timing};
use quorumloop_wire::{DatagramBuffer, Kind, LoopId, Period, Reader, ReplicaSet, Sample, Time, decode_floats};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// The sensors of one loop. The shard's frames wait for it, so it must return within microseconds.
pub trait SensorDevice: Send {
    /// Writes the readings of `period`, whose tick has just passed, one per declared channel. A reading that is not
    /// finite is invalid. `applied` holds the setpoints that the actuator last reported. Returns false to send nothing.
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool;
}

struct Loop {
    device: Box<dyn SensorDevice>,
    feedback_age: FeedbackAge,
    applied: Vec<f32>,
    channels: Vec<f32>,
    sampled_period: Period,
    /// `channels` holds the readings of `sampled_period`.
    has_readings: bool,
}

struct SensorShard {
    loops: DeviceShard<Loop>,
    sampling_plan: SamplingPlan,
    /// The last period that a worker has begun to sample. It only saves work: each loop has its own.
    sampled_period: AtomicI64,
    /// Monotonic. The process before a restart may have sent other readings for any earlier tick, whatever the wall clock showed.
    started_at: Time,
}

/// What sampling needs of the controller's description, so that no period searches that.
struct SamplingPlan {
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
        let Description { channels, sources, .. } = node.cluster.program.get_description();
        let sources = sources.iter().enumerate().filter(|(index, _)| shard.devices[0].sources[*index] == node.get_id());
        let feedback_channels =
            channels.iter().enumerate().filter_map(|(index, channel)| Some((index, channel.feedback_setpoint?)));
        Self {
            feedback_channels: feedback_channels.collect(),
            frames: sources.map(|(index, source)| FramePlan::new(index, &source.channel_indexes)).collect(),
        }
    }
}

struct SensorService {
    shards: Arc<[CachePadded<SensorShard>]>,
    setpoints: Vec<f32>,
    frames: DatagramBuffer,
    clock_outbox: ClockOutbox,
}

pub fn create_sensor_workers(
    node: Node,
    wall: Clock,
    mut create_device: impl FnMut(LoopId) -> Box<dyn SensorDevice>,
) -> Vec<Box<dyn Worker>> {
    let (program, timing) = (&node.cluster.program, node.cluster.settings.timing);
    let sampled_period = timing.get_period(wall.now);
    let create_shard = |shard: &Shard| {
        let loops = shard.loops.clone().map(|loop_id| Loop {
            device: create_device(loop_id),
            feedback_age: FeedbackAge::default(),
            applied: program.get_default_setpoints(),
            channels: vec![0.0; program.get_description().channels.len()],
            sampled_period,
            has_readings: false,
        });
        CachePadded::new(SensorShard {
            loops: DeviceShard::new(&node, shard, wall, loops),
            sampling_plan: SamplingPlan::new(&node, shard),
            sampled_period: sampled_period.into(),
            started_at: wall.monotonic,
        })
    };
    let shards: Arc<[_]> = node.get_shards().map(create_shard).collect();
    let lanes = node.get_shards().map(|shard| Lane::new(&node, shard, ())).collect();
    create_workers(node, lanes, |node| SensorService {
        shards: shards.clone(),
        setpoints: Vec::with_capacity(node.get_shard_size_max() * node.cluster.settings.setpoint_count),
        frames: DatagramBuffer::new(SHARD_SIZE_MAX),
        clock_outbox: ClockOutbox::new(),
    })
}

/// After a small backward clock step, replicas still hold the frames that were sent for the periods before `sampled_period`.
#[inline]
fn is_new_period(period: Period, sampled_period: Period) -> bool {
    !(sampled_period - FRAME_PERIODS..=sampled_period).contains(&period)
}

fn store_feedback(
    node: &Node,
    visit: &mut DeviceVisit<Loop>,
    datagram: Datagram,
    host: &mut dyn Host,
) -> Result<(), DropReason> {
    match (datagram.kind, visit.lane.links[datagram.link_index].role) {
        (kind, Role::Actuator) if kind == node.device_kind.get_feedback_kind() => {}
        (Kind::Feedback | Kind::Simulated, Role::Actuator) => return Err(DropReason::DevicesDiffer),
        _ => return Err(DropReason::Malformed),
    }
    let (reader, mut result) = (&mut Reader::new(datagram.payload), Ok(()));
    while !reader.is_empty() {
        let sample = Sample::decode(reader)?;
        let loop_index = visit.lane.shard.find_loop_index(sample.loop_id).ok_or(DropReason::OutOfRange)?;
        let Some(mut guard) = visit.lock_loop(loop_index, host) else { continue };
        let Loop { applied, feedback_age, .. } = &mut guard.state;
        if sample.values.len() != size_of_val(&applied[..]) {
            return Err(DropReason::Malformed);
        }
        match feedback_age.accept_report(sample.period, visit.get_period()) {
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

impl SensorShard {
    #[inline]
    fn sample_loop(&self, node: &Node, state: &mut Loop, period: Period) {
        // A silent actuator applies nothing, and what it holds is unknown.
        let has_feedback = state.feedback_age.has_recent_report(period);
        if !has_feedback {
            node.cluster.program.write_safe_setpoints(&mut state.applied);
        }
        state.has_readings = state.device.read_channels(period, &state.applied, &mut state.channels)
            && (has_feedback || node.device_kind != DeviceKind::Simulated);
        for &(channel, setpoint) in &self.sampling_plan.feedback_channels {
            state.channels[channel] = if has_feedback { state.applied[setpoint] } else { f32::NAN };
        }
        state.sampled_period = period;
    }

    /// Appends the frames of this node's sources to `buffer`, and records them. Whichever worker first reaches a loop in a period
    /// samples it, so all send the same frames.
    fn encode_frames(
        &self,
        node: &Node,
        visit: &mut DeviceVisit<Loop>,
        buffer: &mut DatagramBuffer,
        host: &mut dyn Host,
    ) {
        let (shard, period) = (&visit.lane.shard, visit.get_period());
        let recipients = (0..shard.replicas.len()).collect::<ReplicaSet>();
        for (loop_index, loop_id) in shard.loops.clone().enumerate() {
            let Some(mut guard) = visit.lock_loop(loop_index, host) else { continue };
            let state = &mut guard.state;
            if visit.get_period() != period {
                return;
            }
            if is_new_period(period, state.sampled_period) {
                self.sample_loop(node, state, period);
                host.note_work(Work::Messages(1));
            }
            if state.sampled_period != period || !state.has_readings {
                continue;
            }
            for plan in &self.sampling_plan.frames {
                let (key, count) = ((loop_id, period, plan.source), plan.reading_count);
                let write_readings = |readings: &mut _| plan.write_readings(&state.channels, readings);
                if let Some(sample) = Sample::encode_in_buffer(buffer, Kind::Frames, key, count, write_readings) {
                    visit.block.push_record(&Record::Frame { sample, recipients });
                }
            }
        }
    }
}

impl Service for SensorService {
    type State = ();

    /// Half of the time after which replicas declare a frame absent.
    fn get_lease_duration(timing: Timing) -> Time {
        (timing.sensor_delay_ns + timing.delay_bound_ns) / 2
    }

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<()>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, sender, block, assignment } = context;
        let (node, lane, timing) = (&pool.node, &pool.lanes[lane_index], pool.node.cluster.settings.timing);
        let links = lane.poll_links(host);
        if !inbox.receive_datagrams(node, lane, links, now, host) && !lane.is_due(now) {
            return false;
        }
        let shard = &self.shards[lane_index];
        // The claim only keeps idle workers from repeating the visit.
        let claim = lane.try_claim_input(now, Self::get_lease_duration(timing));
        let request_at = shard.loops.update_timeline((lane, inbox), &mut self.clock_outbox, host);
        // A frame must be recorded before it is sent, and its record depends on no other.
        let mut visit = shard.loops.start_visit(lane, now, (block, None), host);
        for datagram in inbox.get_datagrams().filter(|datagram| datagram.kind != Kind::Clock) {
            if let Err(reason) = store_feedback(node, &mut visit, datagram, host) {
                lane.count_drops(&lane.links[datagram.link_index], reason, 1);
            }
        }
        let (clock, period, is_repeat) = (visit.get_clock(), visit.get_period(), lane.take_repeat(visit.block));
        let is_new_period = is_new_period(period, shard.sampled_period.load(Relaxed))
            && timing.get_tick(period) - clock.get_offset() > shard.started_at;
        if is_new_period {
            // A repeat must reach the replicas before they declare the frames absent, at S + Δ.
            let timeout = (timing.sensor_delay_ns + timing.delay_bound_ns) * 5 / 8;
            assignment.announce_work(pool, lane_index, clock.monotonic + timeout);
            shard.sampled_period.store(period, Relaxed);
        }
        lane.wake_at.store(request_at.min(timing.get_tick(period + 1) - clock.get_offset()), Relaxed);
        if is_new_period || is_repeat {
            shard.loops.prepare_safe_setpoints(node, &mut self.setpoints, |state| {
                (!state.feedback_age.has_recent_report(period)).then_some(&state.applied)
            });
            shard.encode_frames(node, &mut visit, &mut self.frames, host);
        }
        visit.finish_visit(host);
        claim.into_iter().for_each(|claim| lane.release_input(claim));
        sender.send_buffer(node, lane, &mut self.frames, timing.get_tick(period), host, |role| role != Role::Actuator);
        if node.device_kind == DeviceKind::Simulated && is_new_period {
            push_announcement(&mut self.frames, period);
            sender.send_buffer(node, lane, &mut self.frames, clock.now, host, |role| role == Role::Actuator);
        }
        self.clock_outbox.send_messages(node, lane, sender, host);
        true
    }
}
