//! Turns the effects of a visit into messages and records.

use super::outbox::Outbox;
use crate::constants::RECORDED_CHECKPOINT_STRIDE;
use crate::{
    BlockWriter, Cluster, CommandMailbox, Decision, Node, Record, SampleQueues, Shard, StartConditions, hash_state,
};
use quorumloop_controller::COMMAND_SOURCE;
use quorumloop_controller::commands::{Command, CommandState, RECEIPT_COUNT_MAX};
use quorumloop_protocol::{
    CHECKPOINT_PERIODS, Effects, Event, Execution, LINEAGE_LENGTH_MAX, Lineage, LoopSet, MessageSink,
};
use quorumloop_wire::{
    Certificate, Checkpoint, LoopId, Message, MessageGroup, ReplicaSet, Sample, encode_floats, hash_frame,
    truncate_digest,
};

/// At long periods the stride is shorter, so that the seconds before an incident's trigger hold a state.
const RECORDED_CHECKPOINT_INTERVAL_MAX: i64 = 20_000_000_000;

pub struct VisitEffects<'a> {
    pub outbox: &'a mut Outbox,
    block: &'a mut BlockWriter,
    shard: &'a Shard,
    pub cluster: &'a Cluster,
    start_conditions: &'a StartConditions,
    samples: &'a SampleQueues,
    command_mailbox: &'a CommandMailbox,
    /// Loops that have executed a slot whose setpoints must be signed.
    pub outputs: LoopSet,
    /// The other copy of the shard records this visit.
    pub is_replay: bool,
}

impl<'a> VisitEffects<'a> {
    pub fn new(outbox: &'a mut Outbox, block: &'a mut BlockWriter, shard: &'a Shard, node: &'a Node) -> Self {
        Self {
            outbox,
            block,
            shard,
            cluster: &node.cluster,
            start_conditions: &node.start_conditions,
            samples: &node.samples,
            command_mailbox: &node.command_mailbox,
            outputs: LoopSet::EMPTY,
            is_replay: false,
        }
    }

    pub fn push_record(&mut self, record: &Record) {
        self.block.push_record(record);
    }

    pub fn record_command(&mut self, sample: Sample) {
        self.block.push_record(&Record::Command(sample));
    }

    /// Records `sample` as the frame of replica `index`. The sensor node knows it under another period.
    #[cold]
    pub fn record_shifted_frame(&mut self, index: usize, sample: Sample) {
        self.block.push_record(&Record::Frame { sample, recipients: ReplicaSet::from_replica(index) });
    }

    /// Records `certificate` if it is due. Loops are staggered, so that one visit copies at most two states.
    pub fn record_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) {
        let checkpoint = Certificate::parse_checkpoint(certificate).ok();
        let checkpoint_interval = self.cluster.settings.timing.get_tick(CHECKPOINT_PERIODS);
        let stride = (RECORDED_CHECKPOINT_INTERVAL_MAX / checkpoint_interval).clamp(1, RECORDED_CHECKPOINT_STRIDE);
        let get_phase =
            |checkpoint: Checkpoint| (checkpoint.period / CHECKPOINT_PERIODS + i64::from(checkpoint.loop_id)) % stride;
        if checkpoint.is_some_and(|checkpoint| get_phase(checkpoint) == 0)
            && self.cluster.is_current_certificate(loop_id, certificate)
        {
            self.block.push_record(&Record::Certified { certificate });
        }
    }
}

/// Encodes the setpoints into `setpoints`.
#[inline(always)]
fn describe_execution<'a>(execution: &Execution, setpoints: &'a mut Vec<u8>) -> Decision<'a> {
    setpoints.clear();
    encode_floats(execution.setpoints, setpoints);
    let mut frames = [0; _];
    for (source, (hash, readings)) in frames.iter_mut().zip(execution.input.frames).enumerate() {
        *hash = hash_frame(execution.input.period, source, readings);
    }
    Decision {
        loop_id: execution.loop_id,
        position: execution.position,
        period: execution.input.period,
        frames,
        setpoints,
        state_hash: hash_state(execution.state),
        is_output: execution.is_output,
        was_candidate: execution.was_candidate,
        execution_count: execution.execution_count,
        milestones: execution.milestones,
    }
}

impl MessageSink for VisitEffects<'_> {
    #[inline(always)]
    fn send_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.outbox.push_message(recipients, message);
    }

    #[inline]
    fn send_group(&mut self, recipients: ReplicaSet, group: &MessageGroup) {
        self.outbox.push_group(recipients, group);
    }
}

impl Effects for VisitEffects<'_> {
    #[inline]
    fn report_execution(&mut self, execution: &Execution) {
        self.outputs.set_member((execution.loop_id - self.shard.loops.start) as usize, execution.is_output);
        if self.is_replay {
            return;
        }
        self.block.push_record(&Record::Decision(describe_execution(execution, &mut self.outbox.scratch)));
        if let frame @ [_, ..] = execution.input.frames[COMMAND_SOURCE] {
            self.command_mailbox.note_executed_frame(execution.loop_id, frame);
        }
        let (timing, period) = (self.cluster.settings.timing, execution.input.period);
        if self.samples.is_due(period, timing) {
            let position = (self.shard.id.into(), execution.loop_id, period);
            self.samples.record_sample((&self.cluster.program, timing), position, execution.state, execution.setpoints);
        }
        if let Some(evidence) = execution.evidence {
            let ages = self.cluster.program.get_channel_ages(execution.state);
            let ages = if ages.iter().fold(0, |bits, byte| bits | byte) == 0 { &[] } else { ages };
            let (supporters, liars) = (evidence.agreeing, evidence.faulty);
            self.block.push_record(&Record::Health { loop_id: execution.loop_id, supporters, liars, ages });
        }
    }

    #[inline]
    fn find_trip_setpoints(&self, state: &[u8]) -> Option<&[f32]> {
        let program = &self.cluster.program;
        CommandState::is_tripped_without_values(program.get_command_bytes(state)).then(|| program.get_trip_setpoints())
    }

    /// A switch comes to all loops in one period, and their checkpoints would overload the next. The regular ones take turns.
    fn needs_checkpoint(&self, frame: &[u8]) -> bool {
        !Command::is_switch_frame(frame)
    }

    fn may_start_epoch(&self, base: &Checkpoint) -> bool {
        self.start_conditions.check_base(base)
    }

    fn read_lineage(&self, state: &[u8]) -> Lineage {
        const { assert!(RECEIPT_COUNT_MAX < LINEAGE_LENGTH_MAX) };
        self.cluster.program.get_command_state(state).list_versions().collect()
    }

    fn report_conflicting_peers(&mut self, loop_id: LoopId, peers: ReplicaSet) {
        self.start_conditions.set_conflicting_peers(loop_id, peers);
    }

    fn report_event(&mut self, loop_id: LoopId, event: Event) {
        self.block.push_record(&match event {
            // Its numbers are those of another configuration. The certificate of the next epoch has the converted state.
            Event::Installed(certificate) if !self.cluster.is_current_certificate(loop_id, certificate) => return,
            Event::Installed(certificate) => Record::Installed { certificate },
            Event::Carried(execution, value) => Record::Carried(Decision {
                frames: value.frames.each_ref().map(truncate_digest),
                ..describe_execution(execution, &mut self.outbox.scratch)
            }),
            Event::Rejoined { checkpoint_period, signers } => {
                self.start_conditions.note_start(loop_id, checkpoint_period);
                Record::Rejoined { loop_id, checkpoint_period, signers }
            }
            Event::TripOutput { epoch, period } => {
                self.outputs.add_member((loop_id - self.shard.loops.start) as usize);
                Record::TripOutput { loop_id, epoch, period }
            }
            Event::Restarted(cause) => Record::Restarted { loop_id, cause },
            Event::Stalled { last_period, voters } => Record::Stalled { loop_id, last_period, voters },
        });
    }
}
