//! The votes that a worker sends in idle time.
//!
//! An actuator node needs 2 votes, and any 3 replicas include 2 correct ones. So in a shard with several devices, which cost one
//! send each, a replica's votes for every fourth device are *spare*: they wait while the worker has urgent work, but only for as
//! long as they can still meet the deadline. `journal/separate-sites.md` has the measurements.

use crate::lane::Lane;
use crate::link::Sender;
use crate::output_sender::sign_outputs;
use crate::schedule::WorkerPool;
use crate::{Host, Node};
use quorumloop_protocol::allocate_vector;
use quorumloop_wire::{BatchBuilder, DatagramBuffer, Kind, PAYLOAD_SIZE_MAX, REPLICA_COUNT, Time};
use std::collections::VecDeque;

/// Those of 256 devices. Further ones are sent at once.
const PAYLOAD_COUNT_MAX: usize = 64;
/// A spare vote leaves this many delay bounds before its deadline at the latest: one for the sends, and one for its hop.
const MARGIN_HOP_COUNT: Time = 2;

struct SpareVote {
    lane_index: usize,
    device_index: usize,
    /// The monotonic time from which it is urgent.
    due_at: Time,
    /// Of the lane's timeline at the signing.
    timeline_offset: Time,
    payload: Vec<u8>,
}

/// One worker's.
pub struct SpareVotes {
    /// The oldest first.
    votes: VecDeque<SpareVote>,
    free_payloads: Vec<Vec<u8>>,
    buffer: DatagramBuffer,
}

impl SpareVotes {
    pub fn new(node: &Node) -> Self {
        let device_count: usize = node.get_shards().map(|shard| shard.devices.len()).filter(|&count| count > 1).sum();
        let capacity = device_count.min(PAYLOAD_COUNT_MAX);
        Self {
            votes: VecDeque::with_capacity(capacity),
            free_payloads: (0..capacity).map(|_| allocate_vector(PAYLOAD_SIZE_MAX)).collect(),
            buffer: DatagramBuffer::new(1),
        }
    }

    /// As [`send_outputs`](crate::output_sender::send_outputs) with final outputs, but keeps the spare votes.
    pub fn send_outputs(
        &mut self,
        (pool, lane_index): (&WorkerPool<()>, usize),
        caused_at: Time,
        (batch, buffer): (&mut BatchBuilder, &mut DatagramBuffer),
        sender: &mut Sender,
        host: &mut dyn Host,
    ) {
        let (node, lane, timing) = (&pool.node, &pool.lanes[lane_index], pool.node.cluster.settings.timing);
        let timeline_offset = lane.timeline.get_offset();
        let deadline = timing.get_tick(timing.get_period(caused_at) + 1) - timeline_offset;
        let due_at = deadline - MARGIN_HOP_COUNT * timing.delay_bound_ns;
        let may_wait = lane.shard.devices.len() > 1 && host.read_clock().monotonic < due_at;
        sign_outputs(node, &lane.shard, Kind::Outputs, (batch, buffer), host, |device_index, buffer, host| {
            if may_wait && is_spare(node, lane, device_index) && buffer.get_datagram_count() <= self.free_payloads.len()
            {
                for (_, bytes) in buffer.get_payloads() {
                    let mut payload = self.free_payloads.pop().expect("the condition has counted them");
                    bytes.clone_into(&mut payload);
                    self.votes.push_back(SpareVote { lane_index, device_index, due_at, timeline_offset, payload });
                }
                buffer.clear();
            } else {
                sender.send_on_links(node, lane, buffer, caused_at, host, lane.select_actuators(device_index));
            }
        });
    }

    /// Sends the oldest vote if it is urgent at the monotonic time `due_at_max`, and returns true if there was such a vote.
    #[inline]
    pub fn send_vote(
        &mut self,
        pool: &WorkerPool<()>,
        sender: &mut Sender,
        due_at_max: Time,
        host: &mut dyn Host,
    ) -> bool {
        let Some(vote) = self.votes.pop_front_if(|vote| vote.due_at <= due_at_max) else { return false };
        let (node, lane) = (&pool.node, &pool.lanes[vote.lane_index]);
        let clock = lane.timeline.convert_monotonic_time(host.read_clock().monotonic);
        // The datagram gets the present timeline's id, which must not vouch for a vote of another timeline.
        if clock.get_offset().abs_diff(vote.timeline_offset) <= node.cluster.settings.timing.delay_bound_ns as u64 {
            self.buffer.push_datagram(Kind::Outputs, &vote.payload);
            // Its hop starts now. The wait is no delay of the network, so it must not excuse a miss.
            sender.send_on_links(
                node,
                lane,
                &mut self.buffer,
                clock.now,
                host,
                lane.select_actuators(vote.device_index),
            );
        }
        self.free_payloads.push(vote.payload);
        true
    }
}

/// True for one replica of each device.
fn is_spare(node: &Node, lane: &Lane<()>, device_index: usize) -> bool {
    lane.shard.replicas.get(device_index % REPLICA_COUNT) == Some(&node.get_id())
}
