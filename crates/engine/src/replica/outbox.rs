//! Turns the effects of a visit into datagrams and records.

use super::loop_set::LoopSet;
use crate::lane::Lane;
use crate::link::Sender;
use crate::{BlockWriter, Decision, Host, Node, Record, Role, Shard, hash_state, truncate_digest};
use quorumloop_protocol::{CHECKPOINT_PERIODS, Effects, Event, Execution, Settings, allocate_vector};
use quorumloop_wire::{
    Body, Checkpoint, DatagramBuffer, Kind, LoopId, Message, PAYLOAD_SIZE_MAX, REPLICA_COUNT, ReplicaSet, Sample, Time,
    encode_floats,
};

/// One in this many of a loop's checkpoints is recorded. `journal/replay.md` has the cost.
const RECORDED_CHECKPOINT_STRIDE: i64 = 32;
const PEER_COUNT: usize = REPLICA_COUNT - 1;

#[derive(Clone, Copy)]
enum Contents {
    Empty,
    /// Every message so far is for all peers, and is only in the buffer of this index, the sender's.
    Broadcast(usize),
    /// Each recipient's buffer has its own messages.
    Separate,
}

/// A worker's unsent messages.
pub struct Outbox {
    /// By replica index of the recipient.
    buffers: [DatagramBuffer; REPLICA_COUNT],
    contents: Contents,
    /// The buffers hold a vote that a peer's decision may be waiting for.
    pub is_urgent: bool,
    scratch: Vec<u8>,
}

impl Outbox {
    pub fn new(settings: &Settings, shard_size: usize) -> Self {
        // Every loop can send two observations and a recovery round in one visit.
        let datagram_count =
            32 + shard_size * (1 + (2 * settings.frame_layout.get_total_size()).div_ceil(PAYLOAD_SIZE_MAX));
        Self {
            buffers: std::array::from_fn(|_| DatagramBuffer::new(datagram_count)),
            contents: Contents::Empty,
            is_urgent: false,
            scratch: allocate_vector(PAYLOAD_SIZE_MAX),
        }
    }

    /// The number of datagrams that are addressed to `peer` separately.
    pub fn get_datagram_count(&self, peer: usize) -> usize {
        self.buffers[peer].get_datagram_count()
    }

    #[inline]
    fn push_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.scratch.clear();
        message.encode(&mut self.scratch);
        match self.contents {
            Contents::Broadcast(index) if recipients.len() == PEER_COUNT => {
                self.buffers[index].push_message(Kind::Messages, &self.scratch);
            }
            _ => self.push_encoded_message(recipients),
        }
    }

    fn push_encoded_message(&mut self, mut recipients: ReplicaSet) {
        match self.contents {
            Contents::Empty if recipients.len() == PEER_COUNT => {
                recipients = ReplicaSet::ALL.remove_replicas(recipients);
                self.contents = recipients.iter().next().map_or(Contents::Separate, Contents::Broadcast);
            }
            Contents::Broadcast(index) => self.copy_broadcast(index),
            _ => self.contents = Contents::Separate,
        }
        recipients.iter().for_each(|index| self.buffers[index].push_message(Kind::Messages, &self.scratch));
    }

    fn copy_broadcast(&mut self, index: usize) {
        for peer in ReplicaSet::ALL.remove_replica(index).iter() {
            let [broadcast, buffer] = self.buffers.get_disjoint_mut([index, peer]).expect("a peer is another replica");
            broadcast.get_payloads().for_each(|(kind, payload)| buffer.push_datagram(kind, payload));
        }
        self.buffers[index].clear();
        self.contents = Contents::Separate;
    }

    pub fn send_messages<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        sender: &mut Sender,
        caused_at: Time,
        host: &mut dyn Host,
    ) {
        self.is_urgent = false;
        let is_broadcast = matches!(std::mem::replace(&mut self.contents, Contents::Empty), Contents::Broadcast(_));
        for (index, buffer) in self.buffers.iter_mut().enumerate() {
            let is_recipient = |role| matches!(role, Role::Replica(peer) if is_broadcast || peer == index);
            sender.send_buffer(node, lane, buffer, caused_at, host, is_recipient);
        }
    }
}

pub struct VisitEffects<'a> {
    pub outbox: &'a mut Outbox,
    block: &'a mut BlockWriter,
    shard: &'a Shard,
    /// Loops that have executed a slot whose setpoints must be signed.
    pub outputs: LoopSet,
}

impl<'a> VisitEffects<'a> {
    pub fn new(outbox: &'a mut Outbox, block: &'a mut BlockWriter, shard: &'a Shard) -> Self {
        Self { outbox, block, shard, outputs: LoopSet::EMPTY }
    }

    pub fn record_command(&mut self, sample: Sample) {
        self.block.push_record(&Record::Command(sample));
    }

    /// Records `certificate` if it is due. Loops are staggered, so that one visit copies at most two states.
    pub fn record_certificate(&mut self, certificate: &[u8]) {
        let checkpoint = certificate.get(..Checkpoint::ENCODED_SIZE).and_then(|bytes| Checkpoint::parse(bytes).ok());
        let get_phase = |checkpoint: Checkpoint| {
            (checkpoint.period / CHECKPOINT_PERIODS + i64::from(checkpoint.loop_id)) % RECORDED_CHECKPOINT_STRIDE
        };
        if checkpoint.is_some_and(|checkpoint| get_phase(checkpoint) == 0) {
            self.block.push_record(&Record::Certified { certificate });
        }
    }
}

impl Effects for VisitEffects<'_> {
    #[inline]
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.outbox.is_urgent |= !matches!(message.body, Body::Decided(_) | Body::Contested | Body::Fetch(_));
        self.outbox.push_message(recipients, message);
    }

    #[inline]
    fn report_execution(&mut self, execution: &Execution) {
        let loop_index = self.shard.find_loop_index(execution.loop_id).expect("the loop belongs to the visited shard");
        self.outputs.set_member(loop_index, execution.is_output);
        let setpoints = &mut self.outbox.scratch;
        setpoints.clear();
        encode_floats(execution.setpoints, setpoints);
        self.block.push_record(&Record::Decision(Decision {
            loop_id: execution.loop_id,
            position: execution.position,
            period: execution.value.period,
            frames: execution.value.frames.each_ref().map(truncate_digest),
            setpoints,
            state_hash: hash_state(execution.state),
            is_output: execution.is_output,
            was_candidate: execution.was_candidate,
            execution_count: execution.execution_count as u8,
            milestones: execution.milestones,
        }));
    }

    fn report_event(&mut self, loop_id: LoopId, event: Event) {
        self.block.push_record(&match event {
            Event::Installed(certificate) => Record::Installed { certificate },
            Event::Rejoined { checkpoint_period, signers } => Record::Rejoined { loop_id, checkpoint_period, signers },
            Event::Restarted(cause) => Record::Restarted { loop_id, cause },
            Event::Stalled { last_period, voters } => Record::Stalled { loop_id, last_period, voters },
        });
    }
}
