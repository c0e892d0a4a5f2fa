//! The families with at most one faulty replica per loop at a time.

use super::{Generator, HANDOVER_PERIODS, PERIOD_US};
use crate::campaign::faults::*;
use crate::random::Random;
use quorumloop_wire::{Period, REPLICA_COUNT};

/// A simulated replica reads this many variants with their readings in Δ/4. A liar that sends one peer more in a period is a
/// flooder by `docs/promises.md`, and so faulty in all loops of its shard. See `journal/campaign.md`.
const FLOOD_VARIANT_COUNT: i64 = 125;
/// [`HANDOVER_PERIODS`] in the families that test it: after a lie or a flood, and after a stop, which includes the simulator's rejoin.
const LIE_HANDOVER_PERIODS: Period = 4;
const STOP_HANDOVER_PERIODS: Period = 16;

impl Generator {
    pub(super) fn add_single_faults(&mut self) {
        self.add_faulty_replica(0..20);
        let first_period = self.end_period + HANDOVER_PERIODS;
        self.add_faulty_replica(first_period..first_period + 20);
        if self.random.draw_chance(10) {
            let (kind, replica) = (self.random.draw_item(&["full_disk", "slow_disk"]), self.draw_replicas()[0]);
            self.add_fault(0..20, |_| format!("kind = '{kind}', node = {}", format_replica(replica)));
        }
    }

    /// Each turn belongs to another replica than the one before. The last needs every other replica and a checkpoint.
    pub(super) fn add_moving_fault(&mut self) {
        let mut replica = self.random.draw_index(REPLICA_COUNT);
        let turn_count = self.random.draw_number(3..=6);
        for turn in 0..turn_count {
            replica = (replica + 1 + self.random.draw_index(REPLICA_COUNT - 1)) % REPLICA_COUNT;
            let (node, start) = (&format_replica(replica), self.end_period + self.random.draw_item(&[0, 0, 0, 10]));
            let (draw_keys, mut gap_periods): (fn(&mut Random, &str) -> String, _) = match turn {
                0 => (draw_future_checkpoint, LIE_HANDOVER_PERIODS),
                _ if turn + 1 == turn_count || self.random.draw_chance(20) => (draw_stop, STOP_HANDOVER_PERIODS),
                _ => (draw_later_lie, LIE_HANDOVER_PERIODS),
            };
            let keys = draw_keys(&mut self.random, node);
            self.add_fault(start..start + 1, |_| keys);
            if self.random.draw_chance(30) {
                let (keys, at_us) = (draw_restart(&mut self.random, node), self.end_period * PERIOD_US);
                self.faults.push(format!("{keys}, at_ms = {}", (self.lead_periods * PERIOD_US + at_us) / 1000));
                gap_periods = STOP_HANDOVER_PERIODS;
            }
            self.end_period += gap_periods;
        }
    }

    pub(super) fn add_pair_faults(&mut self) {
        let first_numbers = [(); 2].map(|()| self.random.draw_index(2));
        let mut start = 0;
        for turn in 0..2 {
            for (role, number) in ["sensor", "actuator"].into_iter().zip(first_numbers) {
                let node = &format!("'{role}{}'", (number + turn) % 2);
                for _ in 0..=self.random.draw_index(3) {
                    self.add_fault(start..start + 30, |random| match random.draw_index(6) {
                        0 | 1 => draw_stop(random, node),
                        2 => draw_clock_step(random, node),
                        3 => format!(
                            "{}, to = [{node}], from = [{}]",
                            draw_impairment(random),
                            draw_replica_list(random)
                        ),
                        _ => format!("{}, {} = [{node}]", draw_impairment(random), random.draw_item(&["from", "to"])),
                    });
                }
            }
            self.add_faulty_replica(start..start + 30);
            start = self.end_period + HANDOVER_PERIODS;
        }
    }

    pub(super) fn add_budget_flood(&mut self) {
        let [flooder, next, ..] = &self.draw_replicas().map(format_replica);
        for _ in 0..=self.random.draw_index(2) {
            self.add_fault(0..20, |random| draw_budget_flood(random, flooder));
        }
        for _ in 0..self.random.draw_index(3) {
            self.add_fault(0..20, |random| draw_lie(random, flooder));
        }
        let start = self.end_period + LIE_HANDOVER_PERIODS;
        self.add_fault(start..start + 25, |random| draw_stop(random, next));
    }

    /// A flood makes its replica faulty in all loops, so only a single liar floods.
    pub(super) fn add_selective_liars(&mut self) {
        let (replicas, liar_count) = (self.draw_replicas(), self.random.draw_item(&[1, 1, 2, 4]));
        let liar_indexes: Vec<_> = (0..self.loop_count).map(|_| self.random.draw_index(liar_count)).collect();
        for (index, &replica) in replicas[..liar_count].iter().enumerate() {
            let loops: Vec<_> = (0..self.loop_count).filter(|&loop_id| liar_indexes[loop_id] == index).collect();
            let (interval_us, node) = (self.draw_interval_us(0..20), format_replica(replica));
            let times = self.format_times(interval_us.start..interval_us.end + 20 * PERIOD_US);
            let variants_per_peer = self.scale_time(FLOOD_VARIANT_COUNT) as usize / loops.len().max(1);
            let variant_count_max =
                if liar_count == 1 { usize::MAX } else { (REPLICA_COUNT - 1) * variants_per_peer.max(1) };
            for _ in 0..=self.random.draw_index(5) {
                let keys = match liar_count == 1 && self.random.draw_chance(20) {
                    true => format!(
                        "{}, to = [{}]",
                        draw_budget_flood(&mut self.random, &node),
                        draw_replica_list(&mut self.random)
                    ),
                    false => draw_selective_lie(&mut self.random, &node, &loops, variant_count_max),
                };
                self.faults.push(format!("{keys}, {times}"));
            }
        }
        let (start, next) = (self.end_period + LIE_HANDOVER_PERIODS, &format_replica(self.draw_replicas()[0]));
        self.add_fault(start..start + 1, |random| draw_stop(random, next));
    }

    pub(super) fn add_excess_input(&mut self) {
        let [flooder, next, ..] = &self.draw_replicas().map(format_replica);
        for _ in 0..=self.random.draw_index(2) {
            self.add_fault(0..20, |random| draw_flood(random, flooder));
        }
        let start = self.end_period + LIE_HANDOVER_PERIODS;
        self.add_fault(start..start + 25, |random| draw_stop(random, next));
        for _ in 0..=self.random.draw_index(3) {
            self.add_fault(0..start, draw_feedback_fault);
        }
    }

    pub(super) fn add_sensor_delay(&mut self) {
        self.sensor_delay_us = self.random.draw_item(&[70, 200, 330, 400]);
        let key = self.random.draw_item(&["delay_us", "jitter_us"]);
        self.faults.push(format!("kind = 'link', from = ['sensors'], {key} = {}", self.sensor_delay_us));
        self.add_single_faults();
    }

    pub(super) fn add_faults_per_loop(&mut self) {
        for (loop_id, node) in self.draw_replicas().map(format_replica).iter().enumerate() {
            for _ in 0..=self.random.draw_index(2) {
                let draw_keys = if self.random.draw_chance(25) { draw_step_fault } else { draw_loop_lie };
                self.add_fault(0..20, |random| format!("{}, loops = [{loop_id}]", draw_keys(random, node)));
            }
        }
    }
}
