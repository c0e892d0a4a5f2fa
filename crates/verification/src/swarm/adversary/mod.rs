//! The Byzantine replica. It sees every frame, vote and clock at once, and its packets arrive when it chooses.

mod epoch_attacks;
mod forgery;
mod knowledge;
mod moving_fault;
mod strategy;
mod view;

pub use view::SystemView;

use super::packet::{Class, Packet};
use super::schedule::{ACTUATOR, HOP, Schedule};
use crate::random::Random;
use forgery::Forger;
use knowledge::{EarlierLies, Knowledge};
use quorumloop_protocol::RESET_PERIODS;
use quorumloop_wire::{Body, Kind, NUMBER_MAX, OutputStatement, REPLICA_COUNT, ReplicaSet, SlotId, Status, Time};
use strategy::{EpochAttack, Strategy};

pub struct Adversary<'a> {
    schedule: &'a Schedule<'a>,
    pub index: usize,
    peers: [usize; 3],
    random: Random,
    strategy: Strategy,
    knowledge: Knowledge,
    epoch_attack: EpochAttack,
    earlier_lies: EarlierLies,
    /// Arrival time, recipient and packet.
    pub outbox: Vec<(Time, usize, Packet)>,
}

impl<'a> Adversary<'a> {
    pub fn new(schedule: &'a Schedule, index: usize, mut random: Random) -> Self {
        let peers = [1, 2, 3].map(|distance| (index + distance) % REPLICA_COUNT);
        let strategy = Strategy::draw_parameters(schedule, peers, &mut random);
        let epoch_attack = EpochAttack::new(Random::new(schedule.seed.rotate_left(32)));
        let (knowledge, earlier_lies) = (Knowledge::default(), EarlierLies::new(schedule, index));
        Self { schedule, index, peers, random, strategy, knowledge, epoch_attack, earlier_lies, outbox: Vec::new() }
    }

    /// Takes over replica `index` with a new strategy, and with all that has been learned and signed.
    pub fn move_to(mut self, index: usize) -> Self {
        self.earlier_lies.signers = self.earlier_lies.signers.add_replica(index);
        Self {
            knowledge: self.knowledge,
            earlier_lies: self.earlier_lies,
            ..Self::new(self.schedule, index, self.random)
        }
    }

    /// Sends the periodic forgeries that are due within the next hop.
    pub fn poll_timers(&mut self, view: &SystemView) {
        if self.schedule.scenario.has_moving_fault() {
            self.repeat_earlier_lies(view);
        }
        for forgery_index in 0..self.strategy.periodic_forgeries.len() {
            let forgery = self.strategy.periodic_forgeries[forgery_index];
            let time = self.get_next_phase_time(view.now, forgery.recipient, forgery.phase);
            if time > forgery.due_at && time <= view.now + 2 * HOP {
                self.strategy.periodic_forgeries[forgery_index].due_at = time;
                let (recipient, slot) = (forgery.recipient, view.get_open_slot(forgery.recipient));
                let main_random = std::mem::replace(&mut self.random, Random::new(forgery.seed));
                self.send_forgery(view, time, recipient, slot, |forger| match forgery.observation_age {
                    Some(age) => forger.observe_received_frames(time, age),
                    None => forger.forge_packets(forgery.class),
                });
                self.random = main_random;
            }
        }
    }

    /// Each arrival causes a poll, so a poll of a replica must call this for only one loop.
    pub fn send_noise(&mut self, view: &SystemView) {
        if self.random.draw_chance(self.strategy.noise_percent) {
            let (recipient, class) = (self.random.draw_item(&self.peers), self.random.draw_item(&Class::ALL));
            let slot = self.draw_slot(view, recipient);
            let time = view.now + self.random.draw_number(1..=HOP);
            self.send_forgery(view, time, recipient, slot, |forger| forger.forge_packets(class));
        }
    }

    /// Usually the recipient's open slot; otherwise its last decided one, a later one, or one of a later epoch.
    fn draw_slot(&mut self, view: &SystemView, recipient: usize) -> SlotId {
        let (open, period) = (view.get_open_slot(recipient), self.schedule.settings.timing.get_period(view.now));
        let reset_period = (period + 1) / RESET_PERIODS * RESET_PERIODS;
        let later_period = open.previous_period + self.random.draw_item(&[1, 1, 2, 3, 32]);
        match self.random.draw_index(16) {
            0 | 1 => view.history.results.get(&open.previous_period).map_or(open, |result| result.slot),
            2..6 => SlotId { previous_period: later_period, ..open },
            6 => SlotId { previous_period: period, ..open },
            7 => SlotId { epoch: self.random.draw_item(&[reset_period, NUMBER_MAX]), previous_period: reset_period },
            _ => open,
        }
    }

    /// Learns from a correct replica's packet, and answers it in kind.
    pub fn observe_packet(&mut self, view: &SystemView, recipients: ReplicaSet, packet: &Packet) {
        let Some(class) = packet.class else { return };
        // A packet for a single recipient usually repeats an earlier one, in reply to `FETCH`.
        let (mut slot, mut is_new) = (view.get_open_slot(packet.sender), recipients.len() > 1);
        if class == Class::Signature {
            let signers = ReplicaSet::from_replica(packet.sender).add_replica(self.index);
            let checkpoint = packet.decode_checkpoint();
            self.knowledge.record_signature(view, signers, checkpoint, self.schedule.settings.state_size);
            if checkpoint.is_reset() {
                self.run_epoch_attack(|adversary| adversary.answer_reset(view, packet.sender, checkpoint));
            }
        } else {
            let message = packet.expand_message();
            slot = message.slot;
            is_new |= self.knowledge.record_message(packet.sender, &message);
            if let Body::Report(report) = message.body {
                if self.strategy.resumes_for_new_epoch && report.proposal.is_some() {
                    self.strategy.omitted_recipients = ReplicaSet::EMPTY;
                }
                return self.run_epoch_attack(|adversary| adversary.answer_report(view, packet.sender, slot, report));
            }
        }
        if !is_new {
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

    fn answer_packet(&mut self, view: &SystemView, time: Time, recipient: usize, slot: SlotId, packet: &Packet) {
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
            _ => self.send_forgery(view, time, recipient, slot, |forger| {
                forger.echo_message(packet.sender, packet.expand_message().body)
            }),
        }
    }

    /// A false status enters a vector only if 2 correct replicas relay the same one.
    fn broadcast_status(&mut self, view: &SystemView, slot: SlotId, packet: &Packet) {
        let ballot = packet.decode_message().body.get_ballot().expect("a status has a ballot");
        let mut status = None;
        for recipient in self.peers {
            let reaction = self.strategy.reactions[Class::Status as usize][recipient];
            let time =
                reaction.phase.map_or(view.now + 1, |phase| self.get_next_phase_time(view.now, recipient, phase));
            self.send_forgery(view, time, recipient, slot, |forger| {
                let bytes = status.get_or_insert_with(|| forger.draw_status());
                vec![forger.create_packet(Body::Status(ballot, Status::from_bytes(bytes)))]
            });
        }
    }

    /// Seconds a correct replica's vote, or sends the actuator a false one for this period or the next.
    pub fn observe_vote(&mut self, view: &SystemView, vote: &Packet) {
        if self.random.draw_chance(self.strategy.true_vote_percent) {
            return self.outbox.push((view.now + 1, ACTUATOR, Packet { sender: self.index, ..vote.clone() }));
        }
        let OutputStatement { loop_id, epoch, period, .. } = vote.decode_vote();
        let period = period + self.random.draw_number(0..=1);
        let packet = Packet::new(Kind::Outputs, None, self.index, |bytes| {
            OutputStatement::encode(loop_id, epoch, period, Default::default(), None, &[0.5, 0.5], bytes);
        });
        self.outbox.push((view.now + 1, ACTUATOR, packet));
    }

    fn get_next_phase_time(&self, now: Time, recipient: usize, phase: Time) -> Time {
        let local_time = now + self.schedule.clock_offsets[recipient];
        now + 1 + (phase - local_time - 1).rem_euclid(self.schedule.get_period_ns())
    }

    fn send_forgery(
        &mut self,
        view: &SystemView,
        time: Time,
        recipient: usize,
        slot: SlotId,
        forge: impl FnOnce(&mut Forger) -> Vec<Packet>,
    ) {
        if self.strategy.omitted_recipients.contains(recipient) && self.strategy.omission_interval.contains(&view.now) {
            return;
        }
        let Self { schedule, index, knowledge, strategy, random, .. } = self;
        let packets =
            forge(&mut Forger { schedule, view, knowledge, strategy, random, index: *index, recipient, slot });
        self.outbox.extend(packets.into_iter().map(|packet| (time, recipient, packet)));
    }
}
