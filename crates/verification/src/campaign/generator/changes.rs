//! The families in which loops and devices are added, renamed and removed among the faults.

use super::{Generator, PERIOD_US};
use crate::campaign::faults::draw_stop;
use quorumloop_wire::{LoopId, Period, REPLICA_COUNT};

/// The simulator gives a restarted node the newest generation within this time.
pub(super) const DELIVERY_PERIODS: Period = 30;

impl Generator {
    pub(super) fn add_changes_within_limit(&mut self) {
        self.add_single_faults();
        self.reliable_loops = self.add_changes();
    }

    pub(super) fn add_changes_past_limit(&mut self) {
        match self.random.draw_index(10) {
            0..3 => self.add_outage(),
            3 | 4 => self.add_liar(),
            5 => self.add_failing_steps(),
            6 | 7 => self.add_timeline_faults(),
            8 => self.add_stalls(),
            _ => self.add_single_faults(),
        }
        for _ in 0..self.random.draw_index(3) {
            let node = self.random.draw_item(&["'sensors'", "'actuators'", "'actuator0'"]);
            self.add_fault(0..200, |random| draw_stop(random, node));
        }
        self.add_changes();
    }

    /// Returns the keys of `delays_ms`, and the longest delay. A node that is late lacks the new loops, and keeps the removed ones.
    pub(super) fn draw_delays(&mut self, replica_count: usize, scales_ms: &[i64]) -> (String, i64) {
        let replicas = (0..replica_count).map(|replica| format!("replica{replica}"));
        let (percent, mut delay_ms_max) = (self.random.draw_item(&[0, 20, 50, 100]), 0);
        let mut keys = Vec::new();
        for name in replicas.chain(["sensors".into(), "actuators".into()]) {
            if self.random.draw_chance(percent) {
                let scale_ms = self.random.draw_item(scales_ms);
                let delay_ms = self.random.draw_number(0..=scale_ms);
                delay_ms_max = delay_ms_max.max(delay_ms);
                keys.push(format!("{name} = {delay_ms}"));
            }
        }
        (keys.join(", "), delay_ms_max)
    }

    /// Adds changes from before the first fault until the end of the last. Returns the first loops that none removes.
    fn add_changes(&mut self) -> Vec<LoopId> {
        let first_loop_count = self.loop_count as LoopId;
        let (mut loops, mut next_loop) = (Vec::from_iter(0..first_loop_count), first_loop_count);
        let (mut device_count, end_us) = (self.device_count, (self.end_period + 80) * PERIOD_US);
        let mut times_us =
            Vec::from_iter((0..self.random.draw_number(1..=5)).map(|_| self.random.draw_number(0..=end_us)));
        times_us.sort_unstable();
        for (index, at_us) in times_us.into_iter().enumerate() {
            let mut keys = format!("at_ms = {}", (self.lead_periods * PERIOD_US + at_us) as f64 / 1e3);
            let is_adding = self.random.draw_chance(60);
            let removed_count = self.random.draw_item(&[0, 0, 1, 1, 3]).min(loops.len() - usize::from(!is_adding));
            let removed = Vec::from_iter((0..removed_count).map(|_| loops.remove(self.random.draw_index(loops.len()))));
            keys += &format!(", remove_loops = {removed:?}");
            if !loops.is_empty() && self.random.draw_chance(30) {
                keys += &format!(", rename = {{ {} = 'name{index}' }}", self.random.draw_item(&loops));
            }
            if is_adding {
                let (loop_count, device) =
                    (self.random.draw_item(&[1, 1, 2, 5]), self.random.draw_index(device_count + 1));
                keys += &format!(", add_loop_count = {loop_count}, device = {device}");
                loops.extend(next_loop..next_loop + loop_count);
                (next_loop, device_count) = (next_loop + loop_count, device_count.max(device + 1));
            }
            let (delays, delay_ms_max) = self.draw_delays(REPLICA_COUNT, &[3, 40, 200, 700]);
            self.changes.push((at_us, format!("{keys}, delays_ms = {{ {delays} }}")));
            self.delay_periods_max = self.delay_periods_max.max(1000 * delay_ms_max / PERIOD_US);
            self.end_period = self.end_period.max((at_us + 1000 * delay_ms_max) / PERIOD_US + 1);
        }
        self.end_period += DELIVERY_PERIODS;
        loops.retain(|&loop_id| loop_id < first_loop_count);
        loops
    }
}
