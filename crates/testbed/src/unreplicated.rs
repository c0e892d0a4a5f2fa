//! The baseline without replication: one node executes each step on the frames that it has received, and signs the
//! setpoints. It has the engine's links, scheduling and records, so a comparison shows what agreement costs.

use quorumloop_controller::commands::StepTime;
use quorumloop_controller::{COMMAND_SOURCE, Preemption, Step, StepContext, StepError, StepLimits};
use quorumloop_engine::select_command;
use quorumloop_engine::service::{
    Budget, ClockOutbox, Datagram, Lane, LaneTimeline, Service, WorkerContext, create_workers, send_outputs,
};
use quorumloop_engine::{
    BlockWriter, Clock, Decision, DropReason, Host, Milestones, Node, Record, RestartCause, SHARD_SIZE_MAX, Shard,
    Timing, Work, Worker, classify_step_error, hash_state,
};
use quorumloop_wire::{
    BatchBuilder, CheckpointId, DatagramBuffer, Kind, LoopId, OutputStatement, Period, Reader, ReplicaSet,
    SOURCE_COUNT_MAX, Sample, SlotIndex, Time, encode_floats, hash_frame,
};
use std::sync::atomic::Ordering::Relaxed;

/// Signed batches per period. Outputs that are ready within that fraction of a period share a signature.
const BATCH_RATE: usize = 8;

#[derive(Default)]
struct Input {
    period: Period,
    /// By source; empty if absent.
    frames: [Vec<u8>; SOURCE_COUNT_MAX],
}

struct Loop {
    id: LoopId,
    state: Vec<u8>,
    setpoints: Vec<f32>,
    /// The last executed slot, and its period.
    slot: SlotIndex,
    period: Period,
    /// For the current period and the next, which a sensor node whose clock is ahead may already send.
    inputs: [Input; 2],
}

impl Loop {
    /// Returns the frames of `period`, in place of those of an earlier one.
    fn open_frames(&mut self, period: Period) -> &mut [Vec<u8>; SOURCE_COUNT_MAX] {
        let input = &mut self.inputs[period as usize % 2];
        if std::mem::replace(&mut input.period, period) != period {
            input.frames.iter_mut().for_each(Vec::clear);
        }
        &mut input.frames
    }

    /// Adds the first submitted command that is due in `period` and has not taken effect, or else the rows of a schedule.
    fn offer_command(&mut self, node: &Node, period: Period, block: &mut BlockWriter) {
        let program = &node.cluster.program;
        let submitted = node.command_mailbox.read_status(self.id).map_or(Vec::new(), |status| status.submitted);
        let step = StepTime { period, period_ns: node.cluster.settings.timing.period_ns };
        let create_rows = || node.command_mailbox.create_rows_frame(program.find_row_demand(&self.state, step)?);
        if let Some(command) = select_command(program, &submitted, &self.state, step, 0).cloned().or_else(create_rows) {
            let values = &command.encode(program.get_description().command_fields.len())[..];
            block.push_record(&Record::Command(Sample { loop_id: self.id, period, source: COMMAND_SOURCE, values }));
            values.clone_into(&mut self.open_frames(period)[COMMAND_SOURCE]);
        }
    }

    fn execute_step(&mut self, node: &Node, period: Period, host: &mut dyn Host) -> Result<(), StepError> {
        let (cluster, period_ns) = (&node.cluster, node.cluster.settings.timing.period_ns);
        let previous_period = std::mem::replace(&mut self.period, period);
        let is_state_lost = self.slot == 0;
        let previous_period = if is_state_lost { 0 } else { previous_period };
        self.slot += 1;
        let context = StepContext { loop_id: self.id, period, previous_period, period_ns, is_state_lost };
        let frames = self.inputs[period as usize % 2].frames.each_ref().map(Vec::as_slice);
        let step = &mut Step::new(context, frames, &mut self.state, &mut self.setpoints);
        let limits = StepLimits {
            time_slice: period_ns,
            batch_duration: Time::MAX,
            timeout: cluster.get_step_timeout(),
            needs_durations: false,
            preemption: Preemption::Never,
        };
        host.execute_steps(&cluster.program, &limits, std::slice::from_mut(step));
        while let Some(suspension) = step.suspension.take() {
            host.note_work(Work::TimeSlice(suspension.resume_step(step, limits.time_slice)));
        }
        step.result.clone()
    }

    /// Returns true if the loop has restarted from its initial state.
    #[cold]
    fn handle_error(&mut self, node: &Node, error: &StepError, block: &mut BlockWriter) -> bool {
        let failure = classify_step_error(error);
        let cause = error.to_string();
        let cause = &cause.as_bytes()[..cause.len().min(u8::MAX.into())];
        block.push_record(&Record::StepFailed { loop_id: self.id, period: self.period, failure, cause });
        if failure.is_abort() {
            block.push_record(&Record::Restarted { loop_id: self.id, cause: RestartCause::StepFailed });
            node.cluster.program.write_initial_state(self.id, &mut self.state);
            self.slot = 0;
        }
        failure.is_abort()
    }
}

struct UnreplicatedShard {
    timeline: LaneTimeline,
    loops: Vec<Loop>,
    frame_sizes: Vec<usize>,
    /// In visits that sign outputs.
    root_budget: Budget,
}

impl UnreplicatedShard {
    /// Returns the number of frames.
    fn store_frames(&mut self, lane: &Lane<Self>, datagram: Datagram, period: Period) -> Result<usize, DropReason> {
        let (reader, mut frame_count) = (&mut Reader::new(datagram.payload), 0);
        while !reader.is_empty() {
            let frame = Sample::decode(reader)?;
            if datagram.kind != Kind::Frames
                || !lane.links[datagram.link_index].may_send_frame(&lane.shard, &frame)
                || frame.values.len() != self.frame_sizes[frame.source]
            {
                return Err(DropReason::Malformed);
            }
            let state = &mut self.loops[lane.shard.find_loop_index(frame.loop_id).ok_or(DropReason::OutOfRange)?];
            if (period..=period + 1).contains(&frame.period) {
                frame.values.clone_into(&mut state.open_frames(frame.period)[frame.source]);
            }
            frame_count += 1;
        }
        Ok(frame_count)
    }
}

struct UnreplicatedService {
    has_commands: bool,
    /// The loop indexes and results of a visit's steps.
    results: Vec<(usize, Result<(), StepError>)>,
    setpoint_bytes: Vec<u8>,
    batch: BatchBuilder,
    signed: DatagramBuffer,
    clock_outbox: ClockOutbox,
}

/// Without `has_commands` the workers do not read the node's command mailbox.
pub fn create_unreplicated_workers(node: Node, wall: Clock, has_commands: bool) -> Vec<Box<dyn Worker>> {
    let (program, settings) = (&node.cluster.program, &node.cluster.settings);
    let create_loop = |id| {
        let mut state = vec![0; settings.state_size];
        program.write_initial_state(id, &mut state);
        // The process before a restart may have signed other setpoints for the current period.
        let (setpoints, period) = (program.get_default_setpoints(), settings.timing.get_period(wall.now));
        Loop { id, state, setpoints, slot: 0, period, inputs: Default::default() }
    };
    let create_lane = |shard: &Shard| {
        let timeline = LaneTimeline::new(&node, shard, wall);
        let (loops, frame_sizes) = (shard.loops.clone().map(create_loop).collect(), program.get_frame_sizes().to_vec());
        let root_budget = Budget::new(BATCH_RATE, settings.timing.period_ns, BATCH_RATE / 2);
        Lane::new(&node, shard, UnreplicatedShard { timeline, loops, frame_sizes, root_budget })
    };
    let lanes = node.get_shards().map(create_lane).collect();
    create_workers(node, lanes, |_| UnreplicatedService {
        has_commands,
        results: Vec::with_capacity(SHARD_SIZE_MAX),
        setpoint_bytes: Vec::new(),
        batch: BatchBuilder::default(),
        signed: DatagramBuffer::new(SHARD_SIZE_MAX / 4),
        clock_outbox: ClockOutbox::new(),
    })
}

impl UnreplicatedService {
    /// Executes the steps of the loops that have all their frames or whose frames are overdue. It stops when the
    /// next signature is allowed, so that slow steps do not hold back finished outputs. Returns the monotonic time at
    /// which to call it again.
    fn execute_steps(
        &mut self,
        node: &Node,
        loops: &mut [Loop],
        clock: Clock,
        block: &mut BlockWriter,
        host: &mut dyn Host,
    ) -> Time {
        let (timing, source_count) =
            (node.cluster.settings.timing, node.cluster.program.get_description().sources.len());
        let period = timing.get_period(clock.now);
        let (frame_timeout, mut wake_at) = (timing.get_hop_time(period, 1), timing.get_tick(period + 1));
        for (index, state) in loops.iter_mut().enumerate().filter(|(_, state)| state.period < period) {
            if state.open_frames(period)[..source_count].iter().any(Vec::is_empty) && clock.now < frame_timeout {
                wake_at = frame_timeout;
                continue;
            }
            if self.has_commands {
                state.offer_command(node, period, block);
            }
            self.results.push((index, state.execute_step(node, period, host)));
            if host.read_clock().monotonic > clock.monotonic + timing.period_ns / BATCH_RATE as Time {
                return clock.monotonic;
            }
        }
        wake_at - clock.get_offset()
    }

    /// Records the results and adds their outputs to the batch.
    fn finish_steps(&mut self, node: &Node, loops: &mut [Loop], started_at: Time, block: &mut BlockWriter) {
        for (index, result) in self.results.drain(..) {
            let state = &mut loops[index];
            if result.as_ref().is_err_and(|error| state.handle_error(node, error, block)) {
                continue;
            }
            let Loop { id: loop_id, slot, period, .. } = *state;
            if slot == 1 {
                block.push_record(&Record::Rejoined { loop_id, checkpoint_period: 0, signers: ReplicaSet::EMPTY });
            }
            self.setpoint_bytes.clear();
            if result.is_ok() {
                encode_floats(&state.setpoints, &mut self.setpoint_bytes);
                self.batch.add_statement(|bytes| {
                    OutputStatement::encode(loop_id, 0, period, Default::default(), None, &state.setpoints, bytes)
                });
            }
            let frames = &state.inputs[period as usize % 2].frames;
            let identify_frame = |source| hash_frame(period, source, &frames[source]);
            block.push_record(&Record::Decision(Decision {
                loop_id,
                position: CheckpointId { epoch: 0, slot },
                period,
                frames: std::array::from_fn(identify_frame),
                setpoints: &self.setpoint_bytes,
                state_hash: hash_state(&state.state),
                is_output: result.is_ok(),
                was_candidate: false,
                execution_count: 1,
                milestones: Milestones { observed_at: started_at, decided_at: started_at, ..Milestones::default() },
            }));
        }
    }
}

impl Service for UnreplicatedService {
    type State = UnreplicatedShard;

    /// That of a replica.
    fn get_lease_duration(timing: Timing) -> Time {
        timing.delay_bound_ns * 5 / 4 + timing.sensor_delay_ns
    }

    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<UnreplicatedShard>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool {
        let WorkerContext { pool, inbox, sender, block, .. } = context;
        let (node, lane) = (&pool.node, &pool.lanes[lane_index]);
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
        inbox.record_late_hops(node, lane, clock, block);
        lane.take_repeat(block);
        for datagram in inbox.get_datagrams().filter(|datagram| datagram.kind != Kind::Clock) {
            match state.store_frames(lane, datagram, node.cluster.settings.timing.get_period(clock.now)) {
                Ok(frame_count) => host.note_work(Work::Messages(frame_count)),
                Err(reason) => lane.count_drops(&lane.links[datagram.link_index], reason, 1),
            }
        }
        let mut wake_at = state.root_budget.get_ready_time();
        if clock.monotonic >= wake_at {
            wake_at = self.execute_steps(node, &mut state.loops, clock, block, host);
        }
        state.root_budget.spend_tokens(self.results.len().min(1), clock.monotonic);
        lane.wake_at.store(wake_at, Relaxed);
        lane.record_block(block, host);

        // A decision has the time of its block, which must be after the step.
        let monotonic = host.read_clock().monotonic;
        let executed_at = monotonic + clock.get_offset();
        block.start_shifted_block(Clock { now: executed_at, monotonic }, clock.now - wall.now);
        self.finish_steps(node, &mut state.loops, clock.now, block);
        lane.record_block(block, host);
        drop(state);
        if !self.batch.is_empty() {
            send_outputs(node, lane, (Kind::Outputs, executed_at), &mut self.batch, &mut self.signed, sender, host);
        }
        self.clock_outbox.send_messages(node, lane, sender, host);
        true
    }
}
