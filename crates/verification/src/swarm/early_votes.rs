//! What reaches the actuator because of a correct replica's early vote: that vote, and the Byzantine replica's answer.

use super::packet::Packet;
use super::schedule::{HOP, Schedule};
use crate::random::Random;
use quorumloop_wire::{Kind, OutputStatement, Time, decode_floats};

pub struct EarlyVoteTraffic {
    random: Random,
    loss_percent: u32,
    answer_percent: u32,
}

impl EarlyVoteTraffic {
    pub fn new(schedule: &Schedule) -> Self {
        let mut random = Random::new(schedule.early_seed);
        Self { loss_percent: random.draw_item(&[0, 0, 20]), answer_percent: random.draw_item(&[50, 100, 100]), random }
    }

    /// Returns each packet with its delay. No deadline may depend on an early vote, so it can always be late or lost.
    pub fn draw_arrivals(&mut self, vote: Packet, byzantine: Option<usize>) -> Vec<(Time, Packet)> {
        let answer = byzantine.filter(|_| self.random.draw_chance(self.answer_percent));
        let mut arrivals = Vec::from_iter(answer.map(|index| (1, self.forge_answer(index, vote.decode_vote()))));
        if !self.random.draw_chance(self.loss_percent) {
            let delay_max = self.random.draw_item(&[1, HOP, 8 * HOP]);
            arrivals.push((self.random.draw_number(1..=delay_max), vote));
        }
        arrivals
    }

    /// Mostly seconds the vote, as an early or a final one, because an undecided value is the only one that can harm.
    fn forge_answer(&mut self, index: usize, vote: OutputStatement) -> Packet {
        let OutputStatement { loop_id, epoch, period, early_slot, setpoints, .. } = vote;
        let early_slot = self.random.draw_item(&[early_slot, early_slot, None, early_slot.map(|slot| slot + 1)]);
        let setpoints = if self.random.draw_chance(90) { decode_floats(setpoints).collect() } else { vec![0.5; 2] };
        let encode =
            |bytes: &mut _| OutputStatement::encode(loop_id, epoch, period, vote.trips, early_slot, &setpoints, bytes);
        Packet::new(Kind::EarlyOutputs, None, index, encode)
    }
}
