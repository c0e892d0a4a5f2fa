//! The sensor node: at each tick it samples every loop and sends one frame per source to all replicas.

use crate::budget::Budget;
use crate::lane::Lane;
use crate::link::Datagram;
use crate::schedule::{Service, WorkerContext, create_workers};
use crate::{DropReason, Host, Node, Record, Role, SHARD_SIZE_MAX, Shard, Work, Worker};
use quorumloop_protocol::{FRAME_PERIODS, allocate_vector};
use quorumloop_wire::{
    DatagramBuffer, FRAME_SIZE_MAX, Kind, LoopId, Period, Reader, ReplicaSet, Sample, Time, decode_floats,
};
use std::sync::atomic::Ordering::Relaxed;

/// The sensors of one loop. It is called under the shard's lock, so it must return within microseconds.
pub trait SensorDevice: Send {
    /// Writes the readings of `period`, whose tick has just passed, one per declared channel. A reading that is not
    /// finite is invalid. `applied` holds the setpoints that the actuator last reported. Returns false to send nothing.
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool;
}

struct Loop {
    device: Box<dyn SensorDevice>,
    applied: Vec<f32>,
    /// The period of the actuator's last report.
    feedback_period: Period,
    channels: Vec<f32>,
    /// `channels` are the readings of the sampled period.
    has_readings: bool,
}

struct SensorShard {
    loops: Vec<Loop>,
    sampled_period: Period,
}

struct SensorService {
    frames: DatagramBuffer,
    readings: Vec<u8>,
    encoded_sample: Vec<u8>,
}

pub fn create_sensor_workers(
    node: Node,
    started_at: Time,
    mut create_device: impl FnMut(LoopId) -> Box<dyn SensorDevice>,
) -> Vec<Box<dyn Worker>> {
    let (program, timing) = (&node.cluster.program, node.cluster.settings.timing);
    let create_lane = |shard: &Shard| {
        let loops = shard.loops.clone().map(|loop_id| Loop {
            device: create_device(loop_id),
            applied: program.get_default_setpoints(),
            feedback_period: 0,
            channels: vec![0.0; program.get_description().channels.len()],
            has_readings: false,
        });
        // The process before a restart may have sent other readings for the current period.
        let state = SensorShard { loops: loops.collect(), sampled_period: timing.get_period(started_at) };
        Lane::new(&node, shard, state, || Budget::new(1, timing.period_ns, 1))
    };
    let lanes = node.get_shards().map(create_lane).collect();
    create_workers(node, lanes, |_| SensorService {
        frames: DatagramBuffer::new(SHARD_SIZE_MAX),
        readings: allocate_vector(FRAME_SIZE_MAX),
        encoded_sample: allocate_vector(2 * FRAME_SIZE_MAX),
    })
}

impl SensorShard {
    fn store_feedback(&mut self, lane: &Lane<Self>, datagram: Datagram) -> Result<(), DropReason> {
        if (datagram.kind, lane.links[datagram.link_index].role) != (Kind::Feedback, Role::Actuator) {
            return Err(DropReason::Malformed);
        }
        let reader = &mut Reader::new(datagram.payload);
        while !reader.is_empty() {
            let sample = Sample::decode(reader)?;
            let state = &mut self.loops[lane.shard.find_loop_index(sample.loop_id).ok_or(DropReason::OutOfRange)?];
            if sample.values.len() != size_of_val(&state.applied[..]) {
                return Err(DropReason::Malformed);
            }
            state.applied.iter_mut().zip(decode_floats(sample.values)).for_each(|(applied, value)| *applied = value);
            state.feedback_period = self.sampled_period;
        }
        Ok(())
    }

    fn sample_loops(&mut self, node: &Node, period: Period) {
        let program = &node.cluster.program;
        for state in &mut self.loops {
            // A silent actuator applies nothing, and what it holds is unknown.
            let has_feedback = (self.sampled_period - state.feedback_period).abs() < FRAME_PERIODS;
            if !has_feedback {
                program.write_safe_setpoints(&mut state.applied);
            }
            state.has_readings = state.device.read_channels(period, &state.applied, &mut state.channels);
            for (reading, channel) in state.channels.iter_mut().zip(&program.get_description().channels) {
                if let Some(setpoint) = channel.feedback_setpoint {
                    *reading = if has_feedback { state.applied[setpoint] } else { f32::NAN };
                }
            }
        }
        self.sampled_period = period;
    }
}

impl SensorService {
    /// Encodes the frames of this node's sources and passes each to `record`.
    fn encode_frames(&mut self, node: &Node, shard: &Shard, state: &SensorShard, mut record: impl FnMut(Sample)) {
        let sources = node.cluster.program.get_description().sources.iter().enumerate();
        let sources = sources.filter(|(index, _)| shard.sources[*index] == node.get_id());
        for (loop_id, sampled) in shard.loops.clone().zip(&state.loops).filter(|(_, sampled)| sampled.has_readings) {
            for (source, description) in sources.clone() {
                self.readings.resize(description.channel_indexes.len() * size_of::<f32>(), 0);
                for (bytes, &channel) in self.readings.as_chunks_mut().0.iter_mut().zip(&description.channel_indexes) {
                    *bytes = sampled.channels[channel].to_le_bytes();
                }
                let sample = Sample { loop_id, period: state.sampled_period, source, values: &self.readings };
                self.encoded_sample.clear();
                sample.encode(&mut self.encoded_sample);
                self.frames.push_message(Kind::Frames, &self.encoded_sample);
                record(sample);
            }
        }
    }
}

impl Service for SensorService {
    type State = SensorShard;
    /// Frames that are later than the delay bound count as absent.
    const TAKEOVER_PERCENT: Time = 50;

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<SensorShard>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, sender, block, assignment } = context;
        let (node, lane, timing) = (&pool.node, &pool.lanes[lane_index], pool.node.cluster.settings.timing);
        let links = host.poll_links(lane.shard.id);
        if !inbox.receive_datagrams(node, lane, links, now, host) && !lane.is_due(now) {
            return false;
        }
        let Some((mut state, clock)) = lane.lock_state(now, host) else { return true };
        block.start_block(clock);
        for datagram in inbox.get_datagrams() {
            if let Err(reason) = state.store_feedback(lane, datagram) {
                lane.count_drops(&lane.links[datagram.link_index], reason, 1);
            }
        }
        let (period, is_repeat) = (timing.get_period(clock.now), lane.take_repeat(block));
        lane.wake_at.store(timing.get_tick(period + 1) - clock.get_offset(), Relaxed);
        // After a small backward clock step, replicas still hold the frames that were sent for these periods.
        if !(state.sampled_period - FRAME_PERIODS..=state.sampled_period).contains(&period) {
            state.sample_loops(node, period);
            host.note_work(Work::Messages(state.loops.len()));
            let recipients = (0..lane.shard.replicas.len()).collect::<ReplicaSet>();
            self.encode_frames(node, &lane.shard, &state, |sample| {
                block.push_record(&Record::Frame { sample, recipients })
            });
            // A repeat must reach the replicas before they declare the frames absent, at Δ.
            assignment.announce_work(pool, lane_index, clock.monotonic + timing.delay_bound_ns * 5 / 8);
        } else if is_repeat && period == state.sampled_period {
            self.encode_frames(node, &lane.shard, &state, |_| ());
        }
        lane.record_block(block, host);
        drop(state);
        sender.send_buffer(node, lane, &mut self.frames, timing.get_tick(period), host, |role| role != Role::Actuator);
        true
    }
}
