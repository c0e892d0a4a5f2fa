//! The Byzantine replica. It sees every frame, vote and clock at once, and its packets arrive when it chooses.

mod epoch_attacks;
mod forgery;
mod knowledge;
mod leftovers;
mod strategy;

use super::packet::{Class, LOOP_ID, Packet};
use super::safety::SafetyChecker;
use super::schedule::{ACTUATOR, HOP, Schedule};
use crate::random::Random;
use epoch_attacks::EpochAttack;
use forgery::Forger;
use knowledge::Knowledge;
use leftovers::Leftovers;
use quorumloop_protocol::Replica;
use quorumloop_wire::{Body, CheckpointId, Kind, OutputStatement, REPLICA_COUNT, ReplicaSet, Status, Time};
use strategy::Strategy;

/// What the adversary can read.
pub struct SystemView<'a> {
    pub now: Time,
    /// The correct replicas.
    pub replicas: [Option<&'a Replica>; REPLICA_COUNT],
    pub history: &'a SafetyChecker<'a>,
}

impl SystemView<'_> {
    fn get_open_slot(&self, replica: usize) -> CheckpointId {
        let head = self.replicas[replica].map_or_else(CheckpointId::default, |replica| replica.get_head().0);
        CheckpointId { slot: head.slot + 1, ..head }
    }
}

pub struct Adversary<'a> {
    schedule: &'a Schedule<'a>,
    pub index: usize,
    peers: [usize; 3],
    random: Random,
    strategy: Strategy,
    knowledge: Knowledge,
    epoch_attack: EpochAttack,
    leftovers: Leftovers,
    /// Arrival time, recipient and packet.
    pub outbox: Vec<(Time, usize, Packet)>,
}

impl<'a> Adversary<'a> {
    pub fn new(schedule: &'a Schedule, index: usize, mut random: Random) -> Self {
        let peers = [1, 2, 3].map(|distance| (index + distance) % REPLICA_COUNT);
        let strategy = Strategy::draw(schedule, peers, &mut random);
        let epoch_attack = EpochAttack::new(Random::new(schedule.seed.rotate_left(32)));
        let (knowledge, leftovers) = (Knowledge::default(), Leftovers::new(schedule, index));
        Self { schedule, index, peers, random, strategy, knowledge, epoch_attack, leftovers, outbox: Vec::new() }
    }

    /// Takes over replica `index` with a new strategy, and with all that has been learned and signed.
    pub fn move_to(mut self, index: usize) -> Self {
        self.leftovers.signers = self.leftovers.signers.add_replica(index);
        Self { knowledge: self.knowledge, leftovers: self.leftovers, ..Self::new(self.schedule, index, self.random) }
    }

    /// Sends the periodic forgeries that are due within the next hop, and some noise.
    pub fn poll_timers(&mut self, view: &SystemView) {
        if self.schedule.scenario.has_moving_fault() {
            self.plant_leftovers(view);
        }
        for forgery_index in 0..self.strategy.periodic_forgeries.len() {
            let forgery = self.strategy.periodic_forgeries[forgery_index];
            let time = self.get_next_phase_time(view.now, forgery.recipient, forgery.phase);
            if time > forgery.due_at && time <= view.now + 2 * HOP {
                self.strategy.periodic_forgeries[forgery_index].due_at = time;
                let (recipient, slot) = (forgery.recipient, view.get_open_slot(forgery.recipient));
                let main_random = std::mem::replace(&mut self.random, Random::new(forgery.seed));
                self.send_forgery(view, time, recipient, slot, |forger| forger.forge_packets(forgery.class));
                self.random = main_random;
            }
        }
        if self.random.draw_chance(self.strategy.noise_percent) {
            let (recipient, class) = (self.random.draw_item(&self.peers), self.random.draw_item(&Class::ALL));
            let mut slot = view.get_open_slot(recipient);
            slot.slot += self.random.draw_item(&[-1, -1, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 31, 32]);
            let time = view.now + self.random.draw_number(1..=HOP);
            self.send_forgery(view, time, recipient, slot, |forger| forger.forge_packets(class));
        }
    }

    /// Learns from a correct replica's packet, and answers it in kind.
    pub fn observe_packet(&mut self, view: &SystemView, recipients: ReplicaSet, packet: &Packet) {
        let Some(class) = packet.class else { return };
        let mut slot = view.get_open_slot(packet.sender);
        let mut is_broadcast = recipients.len() > 1;
        if class == Class::Signature {
            let signers = ReplicaSet::from_replica(packet.sender).add_replica(self.index);
            let checkpoint = packet.decode_checkpoint();
            self.knowledge.record_signature(view, signers, checkpoint, self.schedule.settings.state_size);
            if checkpoint.is_reset() {
                self.run_epoch_attack(|adversary| adversary.answer_reset(view, packet.sender, checkpoint));
            }
        } else {
            let message = packet.decode_message();
            slot = CheckpointId { epoch: message.epoch, slot: message.slot };
            // An observation is split by form, so its first part may have a single recipient.
            let votes = self.knowledge.find_votes(slot, packet.sender);
            is_broadcast |= class == Class::Observation && votes.is_none_or(|votes| votes.observation.is_none());
            self.knowledge.record_message(packet.sender, &message);
            if let Body::Report(report) = message.body {
                if self.strategy.resumes_for_new_epoch && report.proposal.is_some() {
                    self.strategy.omitted_recipients = ReplicaSet::EMPTY;
                }
                return self.run_epoch_attack(|adversary| adversary.answer_report(view, packet.sender, slot, report));
            }
        }
        if !is_broadcast {
            return;
        }
        for recipient in self.peers {
            // Confirming a replica's own vote to it is what splits the replicas, so other echoes are rarer.
            let reaction = self.strategy.reactions[class as usize][recipient];
            if self.random.draw_chance(reaction.percent / if recipient == packet.sender { 1 } else { 3 }) {
                let time = match reaction.phase {
                    Some(phase) => self.get_next_phase_time(view.now, recipient, phase),
                    None => view.now + self.random.draw_number(1..=self.strategy.delay_max),
                };
                self.answer_packet(view, time, recipient, slot, packet);
            }
        }
    }

    fn answer_packet(&mut self, view: &SystemView, time: Time, recipient: usize, slot: CheckpointId, packet: &Packet) {
        let (Some(class), is_echo) = (packet.class, self.random.draw_chance(self.strategy.echo_percent)) else {
            return;
        };
        match class {
            Class::Fetch => {
                let classes = [Class::Decided, Class::Decided, Class::Certificate, Class::Readings, Class::Fetch];
                let class = self.random.draw_item(&classes);
                self.send_forgery(view, time, recipient, slot, |forger| forger.forge_packets(class));
            }
            _ if !is_echo => self.send_forgery(view, time, recipient, slot, |forger| forger.forge_packets(class)),
            Class::Signature => self.send_forgery(view, time, recipient, slot, |forger| {
                let mut packets = vec![Packet { sender: forger.index, ..packet.clone() }];
                packets.extend(forger.forge_packets(Class::Certificate));
                packets
            }),
            Class::Status => self.broadcast_status(view, slot, packet),
            _ => self.send_forgery(view, time, recipient, slot, |forger| match packet.decode_message().body {
                Body::Relay { ballot, .. } => forger.forge_relays(ballot, 0),
                body => vec![forger.create_packet(body)],
            }),
        }
    }

    /// A false status enters a vector only if 2 correct replicas relay the same one.
    fn broadcast_status(&mut self, view: &SystemView, slot: CheckpointId, packet: &Packet) {
        let ballot = packet.decode_message().body.get_ballot().expect("a status has a ballot");
        let mut status = None;
        for recipient in self.peers {
            let reaction = self.strategy.reactions[Class::Status as usize][recipient];
            let time =
                reaction.phase.map_or(view.now + 1, |phase| self.get_next_phase_time(view.now, recipient, phase));
            self.send_forgery(view, time, recipient, slot, |forger| {
                let bytes = status.get_or_insert_with(|| forger.draw_status());
                vec![forger.create_packet(Body::Status(ballot, Status::from_trusted_bytes(bytes)))]
            });
        }
    }

    /// Seconds a correct replica's vote, or sends the actuator a false one for this period or the next.
    pub fn observe_vote(&mut self, view: &SystemView, vote: &Packet) {
        if self.random.draw_chance(self.strategy.true_vote_percent) {
            return self.outbox.push((view.now + 1, ACTUATOR, Packet { sender: self.index, ..vote.clone() }));
        }
        let OutputStatement { epoch, period, .. } = vote.decode_vote();
        let period = period + self.random.draw_number(0..=1);
        let packet = Packet::new(Kind::Outputs, None, self.index, |bytes| {
            OutputStatement::encode(LOOP_ID, epoch, period, None, &[0.5, 0.5], bytes);
        });
        self.outbox.push((view.now + 1, ACTUATOR, packet));
    }

    fn get_next_phase_time(&self, now: Time, recipient: usize, phase: Time) -> Time {
        let local_time = now + self.schedule.clock_offsets[recipient];
        now + 1 + (phase - local_time - 1).rem_euclid(self.schedule.get_period_ns())
    }

    /// Usually confirms the recipient's own list of voters.
    fn draw_voters(&mut self, view: &SystemView, recipient: usize) -> ReplicaSet {
        let voters = view.replicas[recipient].map(Replica::get_voters).filter(|_| self.random.draw_chance(90));
        let voters = voters.unwrap_or_else(|| ReplicaSet::from_bits(self.random.draw_seed() as u8));
        let is_voting = self.random.draw_chance(self.strategy.voting_percents[recipient]);
        if is_voting { voters.add_replica(self.index) } else { voters.remove_replica(self.index) }
    }

    fn send_forgery(
        &mut self,
        view: &SystemView,
        time: Time,
        recipient: usize,
        slot: CheckpointId,
        forge: impl FnOnce(&mut Forger) -> Vec<Packet>,
    ) {
        if self.strategy.omitted_recipients.contains(recipient) && self.strategy.omission_interval.contains(&view.now) {
            return;
        }
        let voters = self.draw_voters(view, recipient);
        let Self { schedule, index, knowledge, random, .. } = self;
        let packets = forge(&mut Forger { schedule, view, knowledge, random, index: *index, recipient, voters, slot });
        self.outbox.extend(packets.into_iter().map(|packet| (time, recipient, packet)));
    }
}
