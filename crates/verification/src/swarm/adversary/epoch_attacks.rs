//! Lies that steer a change of epoch: false reports, and `RESET` certificates that only some replicas get, late.

use super::strategy::{CLAIMS, Claim};
use super::{Adversary, SystemView};
use crate::proposal::{ABSENT, FORGED, Proposal};
use crate::random::Random;
use crate::swarm::packet::{Class, Packet};
use crate::swarm::step::{compute_state_hash, create_state};
use quorumloop_protocol::RESET_PERIODS;
use quorumloop_wire::{
    Body, Checkpoint, CheckpointId, Digest, EpochProposal, Message, NUMBER_MAX, Report, SlotId, Status, ValueTag,
};

impl Adversary<'_> {
    /// Runs `attack` with the random numbers of the epoch attack.
    pub(super) fn run_epoch_attack(&mut self, attack: impl FnOnce(&mut Self)) {
        std::mem::swap(&mut self.random, &mut self.epoch_attack.random);
        attack(self);
        std::mem::swap(&mut self.random, &mut self.epoch_attack.random);
    }

    /// Mostly seconds the sender's own proposal, which is what makes it sign.
    pub(super) fn answer_report(&mut self, view: &SystemView, sender: usize, slot: SlotId, report: Report) {
        if !self.schedule.scenario.has_false_reports {
            return;
        }
        if self.epoch_attack.repeats_old_reports {
            self.repeat_old_reports(view, sender);
        }
        if self.schedule.scenario.has_false_lead && self.random.draw_chance(80) {
            return self.claim_lead(view, sender, report);
        }
        let is_changed = self.random.draw_chance(self.epoch_attack.change_percent);
        let claim = if is_changed { self.random.draw_item(&CLAIMS) } else { self.epoch_attack.claims[sender] };
        let false_checkpoint = self.earlier_lies.checkpoint;
        self.send_forgery(view, view.now + 1, sender, slot, |forger| {
            let status = match claim {
                Claim::Silence => return Vec::new(),
                Claim::Restart => Status::UNKNOWN.as_bytes().to_vec(),
                Claim::Echo | Claim::Fenced => report.status.as_bytes().to_vec(),
                Claim::Forgery => forger.draw_status(),
            };
            let far_id = CheckpointId { epoch: NUMBER_MAX, slot: NUMBER_MAX };
            let false_proposal = Some(EpochProposal { base: far_id, state_digest: false_checkpoint.state_digest });
            let mut checkpoints = Vec::new();
            false_checkpoint.encode(&mut checkpoints);
            let body = Body::Report(Report {
                status: Status::from_bytes(&status),
                is_voting: matches!(claim, Claim::Echo | Claim::Forgery),
                certified: forger.random.draw_item(&[report.certified, far_id]),
                proposal: forger.random.draw_item(&[report.proposal, report.proposal, report.proposal, false_proposal]),
                checkpoints: forger.random.draw_item(&[report.checkpoints, &checkpoints]),
                tags: report.tags,
                period: report.period,
            });
            let mut packets = vec![forger.create_packet(body)];
            if matches!(claim, Claim::Forgery) && forger.random.draw_chance(10) {
                packets.extend(forger.forge_packets(Class::Decided));
            }
            packets
        });
    }

    /// Proposes the true result of a slot that nobody has decided. Replicas with the same open slot get the same one.
    fn claim_lead(&mut self, view: &SystemView, recipient: usize, report: Report) {
        let has_false_base = self.schedule.scenario.has_false_base;
        let target = if has_false_base { self.schedule.get_survivors()[1] } else { recipient };
        let (Some(replica), (head, previous_period)) = (view.replicas[target], view.get_head(target)) else {
            return;
        };
        let random = &mut Random::new(self.schedule.seed ^ previous_period as u64);
        let mut proposal = Proposal { period: previous_period + random.draw_number(1..=3), ..Proposal::default() };
        proposal.variants[..self.schedule.source_count]
            .fill_with(|| random.draw_item(&[ABSENT, ABSENT, 1, 1, 2, FORGED]));
        let (loop_id, state, mut tags) = (self.schedule.get_loop_id(), replica.get_state(view.loop_index), Vec::new());
        let state_hash = compute_state_hash(state, &proposal.to_input(), loop_id, previous_period, head.slot == 0);
        let state_digest = Digest::compute(&[&create_state(state_hash, state.len())]);
        ValueTag::from_value(&proposal.to_value()).encode(&mut tags);
        let base = CheckpointId { slot: if has_false_base { NUMBER_MAX } else { head.slot + 1 }, ..head };
        let body = Body::Report(Report {
            status: random.draw_item(&[Status::UNKNOWN, report.status]),
            is_voting: false,
            proposal: Some(EpochProposal { base, state_digest }),
            tags: &tags,
            ..report
        });
        let slot = SlotId { epoch: head.epoch, previous_period: proposal.period };
        self.outbox.push((view.now + 1, recipient, Packet::from_message(self.index, &Message { loop_id, slot, body })));
    }

    fn repeat_old_reports(&mut self, view: &SystemView, recipient: usize) {
        let (status, period) = (Status::UNKNOWN, self.schedule.first_period - 2 * RESET_PERIODS);
        let report = Report {
            status,
            is_voting: false,
            certified: CheckpointId::default(),
            proposal: None,
            checkpoints: &[],
            tags: &[],
            period,
        };
        let message =
            Message { loop_id: self.schedule.get_loop_id(), slot: SlotId::default(), body: Body::Report(report) };
        // Just before the recipient's next attempt, so that they replace the senders' current reports.
        let time = view.now + self.schedule.get_period_ns() * 3 / 2;
        let senders = self.peers.into_iter().filter(|&peer| peer != recipient);
        self.outbox.extend(senders.map(|sender| (time, recipient, Packet::from_message(sender, &message))));
    }

    /// Once 2 correct replicas have signed, the adversary alone decides who starts the epoch, and when.
    pub(super) fn answer_reset(&mut self, view: &SystemView, signer: usize, reset: Checkpoint) {
        if self.random.draw_chance(self.epoch_attack.signature_percent) {
            self.outbox.push((view.now + 1, signer, Packet::from_signature(self.index, &reset)));
        }
        let signers = self.epoch_attack.reset_signers.entry(reset).or_default();
        *signers = signers.add_replica(signer).add_replica(self.index);
        let signers = *signers;
        if signers.has_quorum()
            && self.random.draw_chance(self.epoch_attack.certificate_percent)
            && let Some((state_hash, _)) = view.history.epochs.find_state(reset.state_digest)
        {
            let state = create_state(state_hash, self.schedule.settings.state_size);
            let delay = self.random.draw_number(1..=3 * RESET_PERIODS * self.schedule.get_period_ns());
            let recipient = self.random.draw_item(&self.peers);
            self.send_forgery(view, view.now + delay, recipient, view.get_open_slot(recipient), |forger| {
                forger.split_certificate(reset.id, &reset, signers, &state)
            });
        }
    }
}
