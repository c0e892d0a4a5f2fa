//! The families in which loops get other parameters and controllers among the faults.

use super::{Generator, HANDOVER_PERIODS, PERIOD_US};
use crate::campaign::faults::{draw_replica_list, format_replica};
use quorumloop_wire::{LoopId, Period};
use std::ops::Range;

/// A trip that reaches every replica is in force within this many periods.
const TRIP_PERIODS: Period = 8;

impl Generator {
    /// The faulty replica of the first turn may also lack the programs.
    pub(super) fn add_switches_within_limit(&mut self) {
        let [first, second, ..] = self.draw_replicas();
        if self.random.draw_chance(50) {
            let (loop_id, period) =
                (self.random.draw_index(self.loop_count), self.lead_periods + self.random.draw_number(2..=20));
            let keys = format!("at_ms = {}, loops = [{loop_id}]", period * PERIOD_US / 1000);
            self.operator_tables.entry("trip").or_default().push(keys);
            self.tripped_loop = Some((loop_id as LoopId, period + TRIP_PERIODS));
        }
        self.add_replica_faults(first, 0..20);
        self.add_switches(0..self.end_period + 10, Some(first), false);
        let start = self.end_period + HANDOVER_PERIODS;
        self.add_replica_faults(second, start..start + 20);
        self.add_switches(start..self.end_period + 10, None, false);
    }

    /// `late_replica` can get a program up to 20 periods late. With `may_restart`, a deployed controller can start from its initial state,
    /// which costs the periods until it has feedback.
    pub(super) fn add_switches(&mut self, periods: Range<Period>, late_replica: Option<usize>, may_restart: bool) {
        let mut starts = Vec::from_iter(
            (0..self.random.draw_number(1..=4)).map(|_| self.random.draw_number(periods.start..=periods.end)),
        );
        starts.sort_unstable();
        starts.dedup();
        let mut previous_loops = None;
        for start in starts {
            let random = &mut self.random;
            let loops = Vec::from_iter((0..self.loop_count).filter(|&index| index == 0 || random.draw_chance(50)));
            let keep = if may_restart && random.draw_chance(40) { "commands" } else { "everything" };
            let (name, loops, mut keys) = match (random.draw_index(4), previous_loops.take()) {
                (0 | 1, Some(loops)) => ("rollback", loops, format!("keep = '{keep}'")),
                (2, _) => (
                    "deploy",
                    loops,
                    format!("controller = '{}', keep = '{keep}'", random.draw_item(&["droop", "inverter"])),
                ),
                _ => {
                    let name = random.draw_item(&["droop_percent", "dispatch_ramp_pu_per_s"]);
                    ("set", loops, format!("parameters = {{ {name} = {} }}", random.draw_number(2..=5)))
                }
            };
            keys += &format!(", at_ms = {}, loops = {loops:?}", (self.lead_periods + start) * PERIOD_US / 1000);
            if random.draw_chance(30) {
                keys += &format!(", to = [{}]", draw_replica_list(random));
            }
            if let Some(replica) = late_replica.filter(|_| random.draw_chance(50)) {
                let delay_periods = random.draw_number(0..=20);
                keys +=
                    &format!(", delays_ms = {{ {} = {} }}", format_replica(replica), delay_periods * PERIOD_US / 1000);
                self.end_period = self.end_period.max(start + delay_periods);
            }
            self.operator_tables.entry(name).or_default().push(keys);
            (previous_loops, self.end_period) = (Some(loops), self.end_period.max(start + 1));
        }
    }
}
