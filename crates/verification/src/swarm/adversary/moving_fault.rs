//! A fault that moves between replicas. Each liar leaves false votes and signatures behind, and the next one seconds them.

use super::knowledge::EarlierLies;
use super::{Adversary, SystemView};
use crate::proposal::{ABSENT, FORGED, Proposal};
use crate::swarm::packet::Packet;
use quorumloop_protocol::{CHECKPOINT_PERIODS, DEFERRAL_PERIODS, get_checkpoint_offset};
use quorumloop_wire::{Body, Checkpoint, CheckpointId, NUMBER_MAX, Period, SlotId};

impl Adversary<'_> {
    /// Acts once per period.
    pub(super) fn repeat_earlier_lies(&mut self, view: &SystemView) {
        let period = self.schedule.settings.timing.get_period(view.now);
        let last_period = std::mem::replace(&mut self.earlier_lies.attacked_period, period);
        for recipient in self.peers.into_iter().filter(|_| period != last_period) {
            let Some((head, head_period)) =
                view.replicas[recipient].map(|replica| replica.get_head(self.schedule.loop_index))
            else {
                continue;
            };
            self.send_false_decisions(view, recipient, head, head_period);
            // A new liar first repeats what the last one signed.
            if period == last_period + 1 && self.random.draw_chance(30) {
                self.earlier_lies.checkpoint = self.draw_false_checkpoint(head, head_period, period);
            }
            let EarlierLies { signers, ref false_state, checkpoint, .. } = self.earlier_lies;
            let state = false_state.clone();
            self.outbox.push((view.now + 1, recipient, Packet::from_signature(self.index, &checkpoint)));
            self.send_forgery(view, view.now + 1, recipient, view.get_open_slot(recipient), |forger| {
                forger.split_certificate(checkpoint.id, &checkpoint, signers, &state)
            });
        }
    }

    fn send_false_decisions(&mut self, view: &SystemView, recipient: usize, head: CheckpointId, head_period: Period) {
        for distance in [1, 2, self.random.draw_number(3..=4 * DEFERRAL_PERIODS)] {
            let slot = SlotId { epoch: head.epoch, previous_period: head_period + distance - 1 };
            let forged = Proposal { period: head_period + distance, variants: [FORGED, ABSENT, ABSENT] };
            let proposal = *self.earlier_lies.proposals.entry(slot).or_insert(forged);
            self.send_forgery(view, view.now + 1, recipient, slot, |forger| {
                vec![forger.create_packet(Body::Logged(proposal.to_input()))]
            });
        }
    }

    /// For a later epoch, for a slot that will never come, or for the recipient's last or next checkpoint.
    fn draw_false_checkpoint(&mut self, head: CheckpointId, head_period: Period, period: Period) -> Checkpoint {
        let phase =
            self.schedule.checkpoint_phase + get_checkpoint_offset(self.schedule.loop_index, self.schedule.loop_count);
        let last_distance = -(head_period + phase) % CHECKPOINT_PERIODS;
        let shift_head = |distance| (CheckpointId { slot: head.slot + distance, ..head }, head_period + distance);
        let (id, period) = self.random.draw_item(&[
            (CheckpointId { epoch: period - 1, slot: 1 }, period),
            (CheckpointId { epoch: period, slot: 0 }, period),
            (CheckpointId { slot: NUMBER_MAX, ..head }, period),
            (CheckpointId { epoch: NUMBER_MAX, slot: NUMBER_MAX }, NUMBER_MAX),
            shift_head(last_distance.max(1 - head.slot)),
            shift_head(last_distance + CHECKPOINT_PERIODS),
        ]);
        Checkpoint { id, period, ..self.earlier_lies.checkpoint }
    }
}
