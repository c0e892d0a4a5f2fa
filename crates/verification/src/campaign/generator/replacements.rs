//! The families in which members are replaced among the faults.

use super::changes::DELIVERY_PERIODS;
use super::{Generator, HANDOVER_PERIODS, PERIOD_US, RECOVERY_PERIODS};
use crate::campaign::faults::{draw_stop, format_replica};
use quorumloop_wire::{Period, REPLICA_COUNT};

/// Without a fault or a late node: 7 of the operator's polls, and the rejoin.
const REPLACEMENT_PERIODS: Period = 160;

impl Generator {
    /// Returns the periods that the replacement can take once no fault delays it.
    fn add_replacement(&mut self, at_us: i64, [outgoing, incoming]: [usize; 2], is_outgoing_lost: bool) -> Period {
        let (delays, delay_ms_max) = self.draw_delays(REPLICA_COUNT.max(incoming + 1), &[3, 40, 100]);
        let at_ms = (self.lead_periods * PERIOD_US + at_us) as f64 / 1e3;
        let [outgoing, incoming] = [outgoing, incoming].map(format_replica);
        let keys = format!("outgoing = {outgoing}, incoming = {incoming}, is_outgoing_lost = {is_outgoing_lost}");
        self.changes.push((at_us, format!("at_ms = {at_ms}, {keys}, delays_ms = {{ {delays} }}")));
        REPLACEMENT_PERIODS + 3 * 1000 * delay_ms_max / PERIOD_US
    }

    /// All members of the index may be faulty at once. The last stop costs deadlines unless the last of them votes.
    pub(super) fn add_replacements_within_limit(&mut self) {
        self.replica_node_count_max = REPLICA_COUNT;
        let [first, other, ..] = self.draw_replicas();
        let mut members = vec![first, REPLICA_COUNT];
        let is_first_lost = self.random.draw_chance(25);
        if self.random.draw_chance(40) {
            members.push(if is_first_lost || self.random.draw_chance(50) { REPLICA_COUNT + 1 } else { first });
        }
        if is_first_lost {
            let at_ms = (self.lead_periods * PERIOD_US + self.random.draw_number(0..=20 * PERIOD_US)) as f64 / 1e3;
            self.faults.push(format!("kind = 'crash', node = {}, at_ms = {at_ms}", format_replica(first)));
        }
        for (index, &member) in members.iter().enumerate().skip(usize::from(is_first_lost)) {
            if self.random.draw_chance(70) {
                self.add_replica_faults(member, 0..(index as Period + 1) * REPLACEMENT_PERIODS / 2);
            }
        }
        let at_us = self.random.draw_number(0..=40 * PERIOD_US);
        self.end_period = self.end_period.max(at_us / PERIOD_US) + DELIVERY_PERIODS;
        for (index, pair) in members.windows(2).enumerate() {
            self.end_period += self.add_replacement(at_us, [pair[0], pair[1]], is_first_lost && index == 0);
        }
        let start = self.end_period + HANDOVER_PERIODS / 2;
        self.add_fault(start..start + 10, |random| draw_stop(random, &format_replica(other)));
    }

    pub(super) fn add_all_changes(&mut self) {
        self.add_changes_past_limit();
        let (mut members, mut next_number) = (Vec::from_iter(0..REPLICA_COUNT), REPLICA_COUNT);
        let (mut at_us, mut duration, mut former_member) = (0, 0, None);
        for _ in 0..self.random.draw_item(&[1, 1, 2, 3]) {
            at_us += self.random.draw_number(0..=80 * PERIOD_US);
            let incoming = former_member.filter(|_| self.random.draw_chance(40)).unwrap_or(next_number);
            next_number = next_number.max(incoming + 1);
            let outgoing = std::mem::replace(&mut members[self.random.draw_index(REPLICA_COUNT)], incoming);
            duration += self.add_replacement(at_us, [outgoing, incoming], false);
            former_member = Some(outgoing);
            if self.random.draw_chance(30) {
                // An empty disk would be one more than the other faults allow for.
                let kind = self.random.draw_item(&["'crash'", "'pause'"]);
                let start = at_us / PERIOD_US;
                self.add_fault(start..start + duration, |_| {
                    format!("kind = {kind}, node = {}", format_replica(incoming))
                });
            }
        }
        // Late programs on several replicas would be faults that the checker does not know.
        self.add_switches(0..self.end_period + duration, None, true);
        // No step is taken before the loops have recovered, and a later change of the loops waits for the last step.
        self.end_period = self.end_period.max(at_us / PERIOD_US) + RECOVERY_PERIODS / 2 + duration;
        self.end_period += self.delay_periods_max;
    }
}
