//! The state machine of one replica of one shard: the clock, the links with their budgets, and the signatures.

use crate::block::Block;
use crate::checkpoints::Checkpoints;
use crate::execution::Executor;
use crate::mask::{BLOCK_SIZE, Mask, filter_loops, has_loop, iterate_loops};
use crate::message::{Message, MessageHeader, MessageType, Outbox, Outboxes};
use crate::settings::*;
use crate::value::{DECIDED, Value};
use quorumloop_controller::Program;
use quorumloop_wire::{
    BATCH_SIZE_MAX, BatchBuilder, DATAGRAM_SIZE_MAX, DatagramBuffer, Header, Keyring, Kind, LoopId, NodeId,
    NonceSequence, OutputStatement, Period, REPLICA_COUNT, Reader, Sample, Time, open_datagram,
};

/// The replicas are the nodes 0 to 3.
pub const SENSOR: NodeId = 4;
pub const ACTUATOR: NodeId = 5;
/// After a recovery ballot with timely hops has decided.
const FETCH_HOP: i64 = 8;
const CHECKPOINT_HOP: i64 = 6;

pub trait Effects {
    fn send_datagrams(&mut self, recipient: NodeId, datagrams: &[u8]);
    fn record_decision(&mut self, loop_id: LoopId, previous_period: Period, value: &Value, state_hash: u64);
}

pub struct Shard {
    context: Context,
    keyring: Keyring,
    nonces: NonceSequence,
    loop_count: usize,
    blocks: Vec<(Box<Block>, Executor)>,
    outboxes: Outboxes,
    /// By relative replica index, less 1.
    budgets: [usize; REPLICA_COUNT - 1],
    /// Apart from `budgets`, so that the checkpoints of lagging loops cannot displace votes.
    verification_budgets: [usize; REPLICA_COUNT - 1],
    fetched_period: Period,
    batch: BatchBuilder,
    batch_size: usize,
    signed_datagrams: DatagramBuffer,
    pub checkpoints: Checkpoints,
}

impl Shard {
    pub fn new(
        program: &Program,
        keyring: Keyring,
        loop_count: usize,
        first_period: Period,
        switches: Switches,
        is_slow: impl Fn(usize) -> bool,
    ) -> Self {
        let sizes = program.get_frame_sizes();
        let get_offset = |source: usize| sizes[..source].iter().sum::<usize>();
        let shape = (program.get_description().sources.len(), get_offset(SOURCE_COUNT));
        assert_eq!(shape, (SOURCE_COUNT, ROW_SIZE), "the program must have SOURCE_COUNT sources of ROW_SIZE bytes");
        let frame_ranges = std::array::from_fn(|source| get_offset(source)..get_offset(source + 1));
        PEERS.for_each(|peer| keyring.get_verifying_key(get_node_id(&keyring, peer)).precompute_multiples());
        let create_block = |start: usize| {
            let loops = filter_loops(Mask::MAX, |index| start + index < loop_count);
            let executor = Executor::new(
                program,
                start as LoopId,
                filter_loops(loops, |index| switches.speculates && is_slow(start + index)),
            );
            (Block::new((start / BLOCK_SIZE) as u16, loops, first_period), executor)
        };
        Self {
            context: Context { period: 0, hop: 0, frame_ranges, switches },
            keyring,
            nonces: NonceSequence::new(0),
            loop_count,
            blocks: (0..loop_count).step_by(BLOCK_SIZE).map(create_block).collect(),
            outboxes: Outboxes {
                outboxes: std::array::from_fn(|_| {
                    Outbox::new(8 + loop_count * OUTBOX_SIZE_PER_LOOP / DATAGRAM_SIZE_MAX)
                }),
                shares_encoding: switches.shares_encoding,
            },
            budgets: [0; _],
            verification_budgets: [0; _],
            fetched_period: 0,
            batch: BatchBuilder::default(),
            batch_size: 0,
            signed_datagrams: DatagramBuffer::new(4 + loop_count / 8),
            checkpoints: Checkpoints::new(loop_count, program.get_state_size()),
        }
    }

    /// Must precede the input that arrives at `now`. Returns the time of the next timer.
    pub fn set_clock(&mut self, now: Time) -> Time {
        let (period, hop) = (now / PERIOD_NS, now % PERIOD_NS / HOP_NS);
        if period != self.context.period {
            self.budgets.fill(BUDGET_PER_LOOP * self.loop_count + BUDGET_PER_SHARD);
            self.verification_budgets.fill(1 + self.loop_count.div_ceil(BATCH_SIZE_MAX));
            self.blocks.iter_mut().for_each(|(block, _)| block.enter_period(period));
        } else if hop != self.context.hop {
            for slots in self.blocks.iter_mut().flat_map(|(block, _)| &mut block.slots) {
                slots.needs_rules |= slots.needs_timers || !self.context.switches.skips_idle_slots;
            }
        }
        (self.context.period, self.context.hop) = (period, hop);
        (now / HOP_NS + 1) * HOP_NS
    }

    pub fn receive_datagram(&mut self, sender: NodeId, datagram: &[u8]) {
        let key = self.keyring.get_incoming_key(sender);
        if sender == SENSOR {
            if let Ok((_, Kind::Frames, payload)) = open_datagram(datagram, key) {
                self.store_frames(payload);
            }
            return;
        }
        let peer = (usize::from(sender) + REPLICA_COUNT - usize::from(self.keyring.node_id)) % REPLICA_COUNT;
        let budget = &mut self.budgets[peer - 1];
        let Some(remainder) = budget.checked_sub(DATAGRAM_CHARGE + datagram.len()) else { return };
        *budget = remainder;
        match open_datagram(datagram, key) {
            Ok((_, Kind::Checkpoints, payload)) => self.checkpoints.store_signatures(
                &self.keyring,
                sender,
                payload,
                &mut self.verification_budgets[peer - 1],
            ),
            Ok((_, Kind::Messages, payload)) => {
                for Message { header, rows } in Message::parse_all(payload) {
                    *budget =
                        budget.saturating_sub(MESSAGE_CHARGE + LOOP_CHARGE * header.mask.get().count_ones() as usize);
                    let block = self.blocks.get_mut(usize::from(header.block));
                    let Some((block, _)) = block.filter(|_| is_header_valid(&header, peer, self.context.period)) else {
                        continue;
                    };
                    match header.message_type {
                        MessageType::Fetch => {
                            block.answer_fetch(&self.context, &header, &mut self.outboxes.outboxes[peer], budget)
                        }
                        _ => block.store_message(peer, &Message { header, rows }),
                    }
                }
            }
            _ => {}
        }
    }

    fn store_frames(&mut self, payload: &[u8]) {
        let reader = &mut Reader::new(payload);
        while let Ok(sample) = Sample::decode(reader) {
            if let Some((block, _)) = self.blocks.get_mut(sample.loop_id as usize / BLOCK_SIZE) {
                block.frames.store_frame(&self.context, sample.loop_id as usize % BLOCK_SIZE, &sample);
                block.slots.iter_mut().for_each(|slots| slots.needs_rules = true);
            }
        }
    }

    /// Applies the rules to the stored input. Sends votes first, then outputs, and speculates last.
    pub fn process_input(&mut self, effects: &mut impl Effects) {
        loop {
            for (block, _) in &mut self.blocks {
                block.frames.hash_frames(&self.context);
                for slots in block.slots.iter_mut().filter(|slots| slots.needs_rules) {
                    slots.apply_rules(&self.context, &block.frames, &mut self.outboxes);
                }
            }
            self.flush_outboxes(effects);
            let mut has_executed = false;
            for (block_index, side) in (0..self.blocks.len()).flat_map(|index| [(index, 0), (index, 1)]) {
                let (block, executor) = &self.blocks[block_index];
                let slots = &block.slots[side];
                let computed = executor.speculated & slots.decided_observation;
                let mask = block.open[side] & slots.decided & (computed | !executor.slow_loops);
                if mask != 0 {
                    self.execute_decisions(block_index, side, mask, effects);
                    has_executed = true;
                }
            }
            if !has_executed {
                break;
            }
        }
        self.sign_outputs();
        self.send_signed_datagrams([ACTUATOR], effects);
        for (block, executor) in self.blocks.iter_mut().filter(|_| self.context.switches.speculates) {
            speculate_observations(&self.context, block, executor, !executor.slow_loops);
        }
        if self.context.hop >= CHECKPOINT_HOP {
            self.checkpoints.sign_checkpoints(&mut self.batch, &self.keyring, &mut self.signed_datagrams);
            self.send_signed_datagrams([1, 2, 3].map(|peer| get_node_id(&self.keyring, peer)), effects);
        }
        if self.context.hop >= FETCH_HOP && self.fetched_period < self.context.period {
            self.fetched_period = self.context.period;
            self.blocks.iter().for_each(|(block, _)| block.send_fetches(&self.context, self.outboxes.select_all()));
            self.flush_outboxes(effects);
        }
    }

    /// Runs one step of a slow loop, as another worker would. [`Self::process_input`] must follow.
    pub fn execute_slow_step(&mut self, effects: &mut impl Effects) {
        for (block_index, side) in (0..self.blocks.len()).flat_map(|index| [(index, 0), (index, 1)]) {
            let (block, executor) = &mut self.blocks[block_index];
            let slots = &block.slots[side];
            let candidates = slots.observations.present[0] & !executor.speculated & !executor.mispredicted;
            if let Some(index) =
                iterate_loops(executor.slow_loops & block.open[side] & (slots.decided | candidates)).next()
            {
                return match has_loop(slots.decided, index) {
                    true => self.execute_decisions(block_index, side, 1 << index, effects),
                    false => speculate_observations(&self.context, block, executor, 1 << index),
                };
            }
        }
    }

    fn execute_decisions(&mut self, block_index: usize, side: usize, mask: Mask, effects: &mut impl Effects) {
        for index in iterate_loops(mask) {
            let (block, executor) = &mut self.blocks[block_index];
            let slots = &block.slots[side];
            let (input, previous_period) = (slots.get_decision(index), slots.previous_periods[index]);
            if !has_loop(executor.speculated & slots.decided_observation, index) {
                executor.execute_step(&self.context, side, index, previous_period, input);
            }
            let (loop_id, period) = (executor.first_loop + index as LoopId, input.0.period.get());
            let (state, setpoints) = executor.get_result(&self.context, side, index);
            effects.record_decision(loop_id, previous_period, input.0, xxhash_rust::xxh3::xxh3_64(state));
            if period / CHECKPOINT_PERIODS != previous_period / CHECKPOINT_PERIODS {
                self.checkpoints.take_checkpoint(loop_id, period, state);
            }
            if period >= self.context.period {
                self.batch.add_statement(|bytes| OutputStatement::encode(loop_id, 0, period, None, setpoints, bytes));
                self.batch_size += 1;
                if self.batch_size == BATCH_SIZE_MAX {
                    self.sign_outputs();
                }
            }
        }
        let (block, executor) = &mut self.blocks[block_index];
        executor.speculated &= !mask;
        executor.mispredicted = executor.mispredicted & !mask | mask & !block.slots[side].decided_observation;
        block.open_next_slots(&self.context, side, mask);
    }

    fn sign_outputs(&mut self) {
        if std::mem::take(&mut self.batch_size) > 0 {
            self.batch.sign_batch(Kind::Outputs, &self.keyring, &mut self.signed_datagrams);
        }
    }

    fn send_signed_datagrams(&mut self, recipients: impl IntoIterator<Item = NodeId>, effects: &mut impl Effects) {
        for recipient in recipients {
            send_buffer(&self.keyring, &mut self.nonces, &mut self.signed_datagrams, recipient, effects);
        }
        self.signed_datagrams.clear();
    }

    fn flush_outboxes(&mut self, effects: &mut impl Effects) {
        for (index, outbox) in self.outboxes.outboxes.iter_mut().enumerate() {
            let buffer = outbox.finish_datagrams();
            for peer in PEERS.filter(|&peer| index == 0 || index == peer) {
                send_buffer(&self.keyring, &mut self.nonces, buffer, get_node_id(&self.keyring, peer), effects);
            }
            buffer.clear();
        }
    }
}

fn speculate_observations(context: &Context, block: &Block, executor: &mut Executor, loops: Mask) {
    for (side, slots) in block.slots.iter().enumerate() {
        let mask =
            loops & block.open[side] & slots.observations.present[0] & !executor.speculated & !executor.mispredicted;
        for index in iterate_loops(mask) {
            let input = (slots.get_observation(index), &slots.observed_rows[index]);
            executor.execute_step(context, side, index, slots.previous_periods[index], input);
        }
        executor.speculated |= mask;
    }
}

fn is_header_valid(header: &MessageHeader, sender: usize, period: Period) -> bool {
    let (ballot, origin) = (header.ballot.get(), (sender + usize::from(header.origin)) % REPLICA_COUNT);
    let is_ballot_valid = match header.message_type {
        MessageType::Commit | MessageType::ImplicitCommit if ballot == DECIDED => true,
        MessageType::ImplicitCommit => ballot == 0,
        // A later ballot would replace a status that has been relayed. With clock offsets, it must wait for its tick.
        _ => (0..=period).contains(&ballot),
    };
    is_ballot_valid && origin != 0 && header.previous_period <= period + 1
}

fn get_node_id(keyring: &Keyring, peer: usize) -> NodeId {
    ((usize::from(keyring.node_id) + peer) % REPLICA_COUNT) as NodeId
}

fn send_buffer(
    keyring: &Keyring,
    nonces: &mut NonceSequence,
    buffer: &mut DatagramBuffer,
    recipient: NodeId,
    effects: &mut impl Effects,
) {
    if !buffer.is_empty() {
        let header = Header { sender: keyring.node_id, ..Header::default() };
        effects.send_datagrams(recipient, buffer.seal_datagrams(&header, keyring.get_outgoing_key(recipient), nonces));
    }
}
