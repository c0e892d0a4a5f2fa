//! Sends each peer a burst of one type of well-formed input. It follows the replica's first observation of a period, so it
//! delays the other replicas' votes. See `journal/link-budget.md`.

use crate::certificate_parts::split_certificate;
use crate::decoding::decode_datagrams;
use crate::extra_traffic::ExtraTraffic;
use crate::flood_size::{
    DATAGRAM_COST, READ_COST, SAVED_COST, VERIFICATION_COST, compute_payload_cost, get_flood_cost,
};
use crate::links::Route;
use quorumloop_engine::{Host, Node};
use quorumloop_protocol::LOG_LENGTH;
use quorumloop_scenario::{Fault, FaultKind, FloodInput};
use quorumloop_wire::{
    BATCH_SIZE_MAX, Body, Certificate, Checkpoint, CheckpointId, DATAGRAM_SIZE_MAX, Digest, FRAME_SIZE_MAX, History,
    Input, Kind, LoopId, Message, NodeId, Period, Proof, Report, Request, ShardId, SlotId, Status, Time, Value,
};
use std::collections::HashMap;
use std::ops::Range;

/// The loops of one group.
const MASK_SIZE: u32 = u64::BITS;

/// What the messages of one period refer to.
#[derive(Clone, Copy)]
struct Target<'a> {
    node: &'a Node,
    slot: SlotId,
    period: Period,
}

pub struct BudgetFlooder {
    /// Its buffer holds the flood for `buffered`, which all peers get.
    traffic: ExtraTraffic,
    buffered: Option<(ShardId, Period)>,
    flooded_periods: HashMap<(ShardId, NodeId), Period>,
    frame_sizes: Vec<usize>,
    /// A status of the largest size.
    status: Vec<u8>,
    certificate: Vec<u8>,
}

fn decode_observations(datagrams: &[u8]) -> impl Iterator<Item = (Message<'_>, Period)> {
    decode_datagrams(datagrams.chunks(DATAGRAM_SIZE_MAX))
        .filter_map(|message| Some((message, message.body.find_observed_period()?)))
}

fn create_value(period: Period, number: u64) -> Value {
    let mut digest = Digest([1; _]);
    // Values that differ only at their end are the slowest to compare.
    digest.0[Digest::SIZE - 8..].copy_from_slice(&number.to_le_bytes());
    Value { period, frames: std::array::from_fn(|source| if source == 0 { digest } else { Digest::ABSENT }) }
}

impl BudgetFlooder {
    pub fn new(node: &Node, seed: u64, worker_index: usize) -> Self {
        let (mut history, mut status) = (History::default(), Vec::new());
        for number in 1..32 {
            let value = Value { period: number, frames: [Digest([number as u8; _]); _] };
            history.prepared.record_prepare(number, &value);
            (history.observation, history.commit) = (value, Some((number, value)));
        }
        history.encode(&mut status);
        Self {
            traffic: ExtraTraffic::new(node, seed, 128 + worker_index),
            buffered: None,
            flooded_periods: HashMap::new(),
            frame_sizes: node.cluster.program.get_frame_sizes().to_vec(),
            status,
            certificate: Vec::new(),
        }
    }

    /// Call after the engine has sent `datagrams`.
    pub fn send_flood(&mut self, route: Route, datagrams: &[u8], host: &mut dyn Host) {
        let find_flood = |fault: &Fault| match fault.kind {
            FaultKind::BudgetFlood { input, interval_periods } => Some((input, interval_periods)),
            _ => None,
        };
        let Some((input, interval_periods)) = route.active.0.iter().find_map(find_flood) else { return };
        let Some((Message { slot, .. }, period)) = decode_observations(datagrams).next() else {
            return;
        };
        let (node, shard) = (route.node, route.header.shard);
        let flooded_period = self.flooded_periods.entry((shard, route.peer)).or_default();
        if period % interval_periods != 0 || period <= *flooded_period {
            return;
        }
        *flooded_period = period;
        let (mut loops, target) = (node.cluster.get_shard(shard).loops.clone(), Target { node, slot, period });
        let mut token_count = get_flood_cost(loops.len()) + if interval_periods > 1 { SAVED_COST } else { 0 };
        if matches!(input, FloodInput::TinyDatagrams | FloodInput::StaggeredCommits) {
            let is_staggered = input == FloodInput::StaggeredCommits;
            token_count /= 1 + usize::from(is_staggered);
            let commits = decode_observations(datagrams).map(|(message, _)| match is_staggered {
                true => Message { body: Body::CommitObserved, ..message },
                false => Message { body: Body::Decided(create_value(period, message.loop_id.into())), ..message },
            });
            self.send_single_messages(route, commits.collect(), token_count, host);
            if !is_staggered {
                return;
            }
            loops.end = loops.end.min(loops.start + MASK_SIZE);
        }
        if self.buffered.replace((shard, period)) != Some((shard, period)) {
            self.fill_buffer(input, target, loops, token_count);
        }
        self.traffic.send_copy(route, host);
    }

    /// Spreads one datagram per message over a delay bound, so that each causes a visit of its own.
    fn send_single_messages(&mut self, route: Route, messages: Vec<Message>, token_count: usize, host: &mut dyn Host) {
        let datagram_count = token_count / (READ_COST + DATAGRAM_COST + 20);
        let interval = route.node.cluster.settings.timing.delay_bound_ns / datagram_count as Time;
        self.buffered = None;
        self.traffic.buffer.clear();
        for (index, message) in messages.iter().cycle().take(datagram_count).enumerate() {
            self.traffic.push_message(message);
            self.traffic.send_buffer_later(route, interval * index as Time, host);
        }
    }

    /// Adds `input` for one loop after the other, until the buffer costs `token_count` or is full.
    fn fill_buffer(&mut self, input: FloodInput, target: Target, loops: Range<LoopId>, token_count: usize) {
        self.traffic.buffer.clear();
        let (mut cost, mut counted_count) = (READ_COST, 0);
        for (number, loop_id) in loops.clone().cycle().enumerate() {
            let round = number / loops.len();
            match input {
                FloodInput::Signatures => cost += self.push_signatures(target, loop_id..loop_id + 1, round),
                FloodInput::Statements => cost += self.push_signatures(target, loops.clone(), number),
                FloodInput::Certificates => self.push_certificate(target, loop_id),
                _ => self.push_message(input, target, loop_id, round),
            }
            // The last datagram of messages may still grow.
            let is_signed = matches!(input, FloodInput::Signatures | FloodInput::Statements);
            let complete_count = self.traffic.buffer.get_datagram_count().saturating_sub(usize::from(!is_signed));
            if complete_count > counted_count {
                let payloads = self.traffic.buffer.get_payloads().take(complete_count).skip(counted_count);
                cost += payloads.map(|(kind, bytes)| DATAGRAM_COST + compute_payload_cost(kind, bytes)).sum::<usize>();
                counted_count = complete_count;
            }
            if cost >= token_count || self.traffic.buffer.take_overflow_count() > 0 {
                return self.traffic.finish_group();
            }
        }
    }

    fn push_message(
        &mut self,
        input: FloodInput,
        Target { mut slot, period, .. }: Target,
        loop_id: LoopId,
        round: usize,
    ) {
        let (readings, status) = ([round as u8; FRAME_SIZE_MAX], Status::from_bytes(&self.status));
        let create_input = || {
            let frames = std::array::from_fn(|source| &readings[..self.frame_sizes.get(source).copied().unwrap_or(0)]);
            Input { period, frames }
        };
        let ballot = period + (round / 2 % 2) as Period;
        let body = match input {
            FloodInput::Masks | FloodInput::DeferredMasks if round.is_multiple_of(2) => Body::DecidedObserved,
            FloodInput::Masks | FloodInput::DeferredMasks => Body::Contested,
            FloodInput::Readings => Body::Readings(create_input()),
            FloodInput::Logged | FloodInput::DeferredLogged => Body::Logged(create_input()),
            FloodInput::Statuses if round.is_multiple_of(2) => Body::Status(ballot, status),
            FloodInput::Statuses => Body::Relay(ballot, [Some(status); 2]),
            FloodInput::Requests => Body::Fetch(Request::default()),
            FloodInput::Reports => {
                let (status, certified) = (Status::UNKNOWN, CheckpointId::default());
                Body::Report(Report {
                    status,
                    is_voting: true,
                    certified,
                    proposal: None,
                    tags: &[],
                    checkpoints: &[],
                    period,
                })
            }
            _ => Body::Decided(create_value(period, round as u64)),
        };
        slot.previous_period += match input {
            FloodInput::DeferredMasks | FloodInput::DeferredValues | FloodInput::DeferredLogged => 1,
            FloodInput::StaggeredCommits => 1,
            FloodInput::Requests => -LOG_LENGTH / 2,
            _ => 0,
        };
        self.traffic.push_message(&Message { loop_id, slot, body });
    }

    /// Validly signs false checkpoints. Returns the cost of the verification.
    fn push_signatures(&mut self, target: Target, loops: Range<LoopId>, number: usize) -> usize {
        let ExtraTraffic { batch, buffer, .. } = &mut self.traffic;
        for loop_id in loops.take(BATCH_SIZE_MAX) {
            let id = CheckpointId { epoch: target.slot.epoch, slot: target.period + number as i64 };
            let checkpoint = Checkpoint { loop_id, id, period: target.period, state_digest: Digest([1; _]) };
            batch.add_statement(|bytes| checkpoint.encode(bytes));
        }
        batch.sign_batch(Kind::Checkpoints, &target.node.keyring, buffer);
        VERIFICATION_COST
    }

    /// Its state has the right digest, and its signatures cost a full verification to reject.
    fn push_certificate(&mut self, Target { node, slot, period }: Target, loop_id: LoopId) {
        let (mut state, mut signature, mut proof) = (vec![0; node.cluster.settings.state_size], [0; 64], Vec::new());
        node.cluster.program.write_initial_state(loop_id, &mut state);
        self.traffic.random.fill(&mut signature[..63]);
        Proof { leaf_count: 1, first_index: 0, signature: &signature, path: &[] }.encode(&mut proof);
        let id = CheckpointId { epoch: slot.epoch, slot: period };
        let checkpoint = Checkpoint { loop_id, id, period, state_digest: Digest::compute(&[&state]) };
        self.certificate.clear();
        Certificate::encode(&checkpoint, [&proof, &proof, &[], &[]], &state, &mut self.certificate);
        split_certificate(id, &self.certificate)
            .for_each(|body| self.traffic.push_message(&Message { loop_id, slot, body }));
    }
}
