//! Builds false messages from the pieces of true ones, because only a plausible lie can complete a quorum.

use super::SystemView;
use super::knowledge::Knowledge;
use super::strategy::Strategy;
use crate::proposal::{FORGED, Proposal};
use crate::random::Random;
use crate::swarm::packet::{Class, Packet, encode_certificate};
use crate::swarm::schedule::{HOP, Schedule};
use crate::swarm::step::get_first_checkpoint;
use quorumloop_protocol::{LONG_BALLOT_INTERVAL, LONG_BALLOT_PERIODS, RESET_PERIODS};
use quorumloop_wire::{
    Ballot, Body, CHECKPOINT_PART_SIZE, Checkpoint, CheckpointId, CheckpointPart, Digest, History, Message, NUMBER_MAX,
    Period, ReplicaSet, Request, SOURCE_COUNT_MAX, STATUS_SIZE_MAX, SlotId, Status, Time, Value, get_relayed_origins,
};

/// Forges packets about one slot for one recipient.
pub struct Forger<'a> {
    pub schedule: &'a Schedule<'a>,
    pub view: &'a SystemView<'a>,
    pub knowledge: &'a Knowledge,
    pub strategy: &'a Strategy,
    pub random: &'a mut Random,
    pub index: usize,
    pub recipient: usize,
    pub slot: SlotId,
}

impl Forger<'_> {
    pub fn create_packet(&self, body: Body) -> Packet {
        Packet::from_message(self.index, &Message { loop_id: self.schedule.get_loop_id(), slot: self.slot, body })
    }

    /// Repeats a vote of the correct replica `sender` in the adversary's name.
    pub fn echo_message(&mut self, sender: usize, body: Body) -> Vec<Packet> {
        let observation = self.knowledge.find_votes(self.slot, sender).and_then(|votes| votes.observation);
        let keeps_form = self.random.draw_chance(self.strategy.observed_form_percent);
        let body = match (body, observation) {
            (Body::Relay(ballot, _), _) if keeps_form => Body::Stable(ballot),
            (Body::Stable(ballot), _) if self.random.draw_chance(25) => return vec![self.forge_relay(ballot, 0)],
            (Body::Relay(ballot, _), _) => return vec![self.forge_relay(ballot, 0)],
            (Body::Prepare(0, _), Some(proposal)) if self.random.draw_chance(self.strategy.readings_percent) => {
                return vec![self.create_packet(body), self.create_packet(Body::Readings(proposal.to_input()))];
            }
            (Body::Prepare(0, value), _) if keeps_form => {
                Body::Observed(Proposal::from_value(&value).to_input().compute_digest())
            }
            (Body::CommitObserved, Some(proposal)) if !keeps_form => Body::Commit(0, proposal.to_value()),
            (Body::DecidedObserved, Some(proposal)) if !keeps_form => Body::Decided(proposal.to_value()),
            (Body::PrepareShared(ballot), Some(proposal)) if !keeps_form => Body::Prepare(ballot, proposal.to_value()),
            (Body::CommitShared(ballot), Some(proposal)) if !keeps_form => Body::Commit(ballot, proposal.to_value()),
            _ => body,
        };
        vec![self.create_packet(body)]
    }

    pub fn forge_packets(&mut self, class: Class) -> Vec<Packet> {
        let proposal = self.draw_proposal();
        let body = match class {
            Class::Observation => return self.forge_observation(proposal),
            Class::Prepare if self.random.draw_chance(20) => Body::PrepareShared(self.draw_ballot()),
            Class::Prepare => Body::Prepare(self.draw_ballot(), proposal.to_value()),
            Class::Commit if self.random.draw_chance(30) => Body::CommitObserved,
            Class::Commit if self.random.draw_chance(20) => Body::CommitShared(self.draw_ballot()),
            Class::Commit => {
                let ballots = [0, self.draw_ballot()];
                let own_commit = self.knowledge.find_votes(self.slot, self.recipient).and_then(|votes| votes.commit);
                let invented = (self.random.draw_item(&ballots), proposal);
                let (ballot, proposal) = own_commit.filter(|_| self.random.draw_chance(80)).unwrap_or(invented);
                Body::Commit(ballot, proposal.to_value())
            }
            Class::Decided => {
                let mut packets = vec![self.forge_decision(proposal)];
                if self.random.draw_chance(20) {
                    let replacement = self.draw_proposal();
                    packets.push(self.forge_decision(replacement));
                }
                return packets;
            }
            Class::Contested => Body::Contested,
            Class::Readings => Body::Readings(proposal.to_input()),
            Class::Fetch => {
                let far_id = CheckpointId { epoch: NUMBER_MAX, slot: NUMBER_MAX };
                let certified = self.random.draw_item(&[CheckpointId::default(), CheckpointId::default(), far_id]);
                let values = [None, Some(proposal.to_value()), Some(self.draw_unknown_value(proposal))];
                Body::Fetch(Request { certified, missing_value: self.random.draw_item(&values), ..Request::default() })
            }
            Class::Status => {
                let (ballot, status) = (self.draw_due_ballot(), self.draw_status());
                return vec![self.create_packet(Body::Status(ballot, Status::from_bytes(&status)))];
            }
            Class::Relay if self.random.draw_chance(30) => Body::Stable(self.draw_due_ballot()),
            Class::Relay => {
                let ballot = self.draw_due_ballot();
                return vec![self.forge_relay(ballot, 35)];
            }
            Class::Certificate => return self.forge_certificate(),
            Class::Signature => return vec![Packet::from_signature(self.index, &self.draw_checkpoint())],
        };
        vec![self.create_packet(body)]
    }

    /// Observes the frames that the recipient has received `age` periods before the packet arrives at `time`.
    pub fn observe_received_frames(&self, time: Time, age: Period) -> Vec<Packet> {
        let period = self.schedule.settings.timing.get_period(time + self.schedule.clock_offsets[self.recipient]) - age;
        let frames = self.view.history.frames.get(&period).filter(|_| period > self.slot.previous_period);
        let proposal =
            frames.map(|frames| Proposal { period, variants: frames.map(|frames| frames[self.recipient].variant) });
        Vec::from_iter(
            proposal.map(|proposal| self.create_packet(Body::Observed(proposal.to_input().compute_digest()))),
        )
    }

    fn forge_decision(&mut self, proposal: Proposal) -> Packet {
        let (decided, logged) = (Body::Decided(proposal.to_value()), Body::Logged(proposal.to_input()));
        let body = self.random.draw_item(&[decided, decided, logged, logged, Body::DecidedObserved]);
        self.create_packet(body)
    }

    /// Names a frame that nobody holds.
    fn draw_unknown_value(&mut self, proposal: Proposal) -> Value {
        let mut value = proposal.to_value();
        value.frames[self.random.draw_index(SOURCE_COUNT_MAX)] =
            Digest::compute(&[&self.random.draw_seed().to_le_bytes()]);
        value
    }

    /// A digest may name a frame that nobody holds, or one of another period. The readings may be those of another
    /// value. They and a vote for the observation arrive before it or after it. It comes whole, as a digest, or as both,
    /// which may differ.
    fn forge_observation(&mut self, proposal: Proposal) -> Vec<Packet> {
        let (mut value, mut pushed) = (proposal.to_value(), proposal);
        match self.random.draw_index(12) {
            5 => value = self.draw_unknown_value(proposal),
            6 | 7 => {
                pushed.period = (pushed.period - 1).max(0);
                value.frames = pushed.to_value().frames;
            }
            8 => pushed = self.draw_proposal(),
            _ => {}
        }
        let mut digest = self.random.draw_item(&[proposal, proposal, pushed]).to_input().compute_digest();
        // No readings have the digest of a value that names an unknown frame.
        digest.digest.0[0] ^= u8::from(value != proposal.to_value() && digest.period == proposal.period);
        digest.sources ^= self.random.draw_item(&[0, 0, 0, 0, 1, 16]);
        let forms = [Body::Observed(digest), Body::Prepare(0, value)];
        let mut bodies = self.random.draw_item(&[&forms[..1], &forms[1..], &forms[1..], &forms[..]]).to_vec();
        bodies.extend(self.random.draw_chance(75).then(|| Body::Readings(pushed.to_input())));
        bodies.extend([Body::CommitObserved, Body::DecidedObserved].into_iter().filter(|_| self.random.draw_chance(8)));
        self.random.shuffle_items(&mut bodies);
        bodies.into_iter().map(|body| self.create_packet(body)).collect()
    }

    fn get_period(&self) -> Period {
        self.schedule.settings.timing.get_period(self.view.now + self.schedule.clock_offsets[self.recipient] + 1)
    }

    fn draw_peer(&mut self) -> usize {
        (self.index + 1 + self.random.draw_index(3)) % 4
    }

    /// The running ballot, or the early or long ballot that the recipient is in.
    fn get_ballot(&self) -> Ballot {
        let local_time = self.view.now + self.schedule.clock_offsets[self.recipient] + 1;
        let period = self.schedule.settings.timing.get_period(local_time - 3 * HOP);
        let status = self.knowledge.find_votes(self.slot, self.recipient).and_then(|votes| votes.status.as_ref());
        let is_running = |&ballot: &Ballot| ballot > period || (ballot % 32 == 0 && period < ballot + 16);
        status.map(|status| status.0).filter(is_running).unwrap_or(period)
    }

    fn draw_ballot(&mut self) -> Ballot {
        self.get_ballot() + self.random.draw_item(&[0, 0, 0, 0, 0, 0, 0, 0, 1, -1])
    }

    /// Usually the only ballot whose statuses and relays the recipient stores now; otherwise one that it must defer or drop.
    fn draw_due_ballot(&mut self) -> Ballot {
        let period = self.get_period();
        let long_ballot = period - period % LONG_BALLOT_INTERVAL;
        let is_long = period < long_ballot + LONG_BALLOT_PERIODS
            && long_ballot - LONG_BALLOT_INTERVAL >= self.slot.previous_period;
        let ballot = if is_long { long_ballot } else { period };
        if self.random.draw_chance(75) {
            ballot
        } else {
            self.random.draw_item(&[0, ballot - 1, period, period + 1, period + 1, period + 2, NUMBER_MAX])
        }
    }

    /// Usually some correct replica's input or vote; otherwise one with a false frame or period.
    fn draw_proposal(&mut self) -> Proposal {
        let (owner, period) = (self.draw_peer(), self.get_period() - self.random.draw_item(&[0, 0, 0, 1, 1, 2]));
        let frames = self.view.history.frames.get(&period).copied().unwrap_or_default();
        let received = Proposal { period, variants: frames.map(|frames| frames[owner].variant) };
        let votes = self.knowledge.find_votes(self.slot, owner);
        let observed = votes.and_then(|votes| votes.observation).unwrap_or(received);
        let prepared = votes.and_then(|votes| votes.prepare).unwrap_or(observed);
        let committed = votes.and_then(|votes| votes.commit).map_or(prepared, |commit| commit.1);
        let mut proposal = self.random.draw_item(&[received, observed, observed, prepared, prepared, committed]);
        let source = self.random.draw_index(self.schedule.source_count);
        match self.random.draw_index(40) {
            0..5 => proposal.variants[source] = self.random.draw_number(0..=3) as u8,
            5..9 => proposal.variants[source] = FORGED,
            9..12 => proposal.period = (proposal.period + self.random.draw_number(-2..=3)).clamp(0, NUMBER_MAX),
            12 => proposal.period = self.random.draw_item(&[0, NUMBER_MAX]),
            _ => {}
        }
        proposal
    }

    /// May report an invented or stale commit, and supports it in its own prepared table. May be undecodable, or a reference.
    pub fn draw_status(&mut self) -> Vec<u8> {
        if self.random.draw_chance(8) {
            return Status::UNKNOWN.as_bytes().to_vec();
        }
        if self.random.draw_chance(20) {
            return Status::create_reference(self.random.draw_chance(40)).as_bytes().to_vec();
        }
        let ballot = self.get_ballot();
        let ballots = [0, 0, ballot - 2, ballot - 1, ballot - 1, ballot];
        let mut history = History { observation: self.draw_proposal().to_value(), ..History::default() };
        if self.random.draw_chance(55) {
            let value = self.draw_proposal().to_value();
            history.commit = Some((self.random.draw_item(&ballots), value));
            history.prepared.record_prepare(ballot, &value);
        }
        for _ in 0..self.random.draw_index(4) {
            let value = self.draw_proposal().to_value();
            history.prepared.record_prepare(self.random.draw_item(&ballots), &value);
        }
        let is_large = self.random.draw_chance(self.strategy.large_status_percent);
        for _ in 0..if is_large { STATUS_SIZE_MAX / Digest::SIZE } else { 0 } {
            history.prepared.record_prepare(ballot, &self.draw_unknown_value(Proposal::default()));
        }
        let mut bytes = Vec::new();
        history.encode(&mut bytes);
        if self.random.draw_chance(5) {
            bytes.resize(if is_large { STATUS_SIZE_MAX } else { 1 + self.random.draw_index(bytes.len() + 8) }, u8::MAX);
        }
        bytes
    }

    /// Each status is withheld or invented with probability `lie_percent`.
    fn forge_relay(&mut self, ballot: Ballot, lie_percent: u32) -> Packet {
        let statuses = get_relayed_origins(self.index, self.recipient).map(|origin| {
            if self.random.draw_chance(lie_percent) {
                self.random.draw_chance(50).then(|| self.draw_status())
            } else {
                self.knowledge.find_votes(self.slot, origin).and_then(|votes| Some(votes.status.clone()?.1))
            }
        });
        self.create_packet(Body::Relay(
            ballot,
            statuses.each_ref().map(|bytes| bytes.as_deref().map(Status::from_bytes)),
        ))
    }

    /// A `RESET` that a correct replica could join, or a false state for a slot.
    fn draw_checkpoint(&mut self) -> Checkpoint {
        let signed = self.knowledge.signed_checkpoints.last().map(|signed| signed.checkpoint);
        let signed = signed.unwrap_or_else(|| get_first_checkpoint(self.schedule));
        let period = (self.get_period() + self.random.draw_item(&[0, 0, 1])) / RESET_PERIODS * RESET_PERIODS;
        let base = self.knowledge.last_reset.unwrap_or(signed);
        let reset = Checkpoint { id: CheckpointId { epoch: period, slot: 0 }, period, ..base };
        let false_state = Checkpoint { state_digest: Digest::ABSENT, ..signed };
        let head = self.view.get_head(self.recipient).0;
        let next_id = CheckpointId { slot: head.slot + 1, ..head };
        self.random.draw_item(&[reset, reset, false_state, Checkpoint { id: next_id, ..false_state }])
    }

    /// Returns the parts of a certificate that is fresh, stale or altered in one field.
    fn forge_certificate(&mut self) -> Vec<Packet> {
        let signed_checkpoints = &self.knowledge.signed_checkpoints;
        let Some(last_index) = signed_checkpoints.len().checked_sub(1) else { return Vec::new() };
        let signed = &signed_checkpoints[self.random.draw_index(2 * signed_checkpoints.len()).min(last_index)];
        let mut checkpoint = signed.checkpoint;
        match self.random.draw_index(8) {
            0 => checkpoint.period += self.random.draw_item(&[-1, 1, 1000]),
            1 => checkpoint.id.epoch += 1,
            2 => checkpoint.id.slot = NUMBER_MAX,
            _ => {}
        }
        // The label in the message is not signed.
        let label = self.random.draw_item(&[checkpoint.id, CheckpointId { epoch: NUMBER_MAX, slot: NUMBER_MAX }]);
        self.split_certificate(label, &checkpoint, signed.signers, &signed.state)
    }

    pub fn split_certificate(
        &self,
        id: CheckpointId,
        checkpoint: &Checkpoint,
        signers: ReplicaSet,
        state: &[u8],
    ) -> Vec<Packet> {
        let bytes = encode_certificate(checkpoint, signers, state);
        let total_size = bytes.len() as u16;
        let parts = (0..).zip(bytes.chunks(CHECKPOINT_PART_SIZE));
        parts
            .map(|(index, bytes)| self.create_packet(Body::Checkpoint(CheckpointPart { id, index, total_size, bytes })))
            .collect()
    }
}
