//! The families in which deadlines may be missed: several faulty replicas, failing steps, stalls and faulty devices.

use super::{Generator, PERIOD_US};
use crate::campaign::faults::*;
use quorumloop_engine::StepFailure;
use quorumloop_wire::{LoopId, REPLICA_COUNT};

impl Generator {
    pub(super) fn add_stalls(&mut self) {
        match self.random.draw_chance(25) {
            true => self.add_failing_steps(),
            false => self.add_faulty_replica(0..60),
        }
        let (share, longest_us) =
            (self.random.draw_item(&[0.02, 0.1, 0.3]), self.random.draw_item(&[400, 4000, 20_000, 150_000]));
        let times = self.format_times(0..(self.end_period + 20) * PERIOD_US);
        self.faults.push(format!("kind = 'stall', share = {share}, longest_us = {longest_us}, {times}"));
        self.end_period += longest_us / PERIOD_US;
    }

    pub(super) fn add_outage(&mut self) {
        for _ in 0..self.random.draw_number(2..=6) {
            let node = &format_replica(self.random.draw_index(REPLICA_COUNT));
            match self.random.draw_index(12) {
                0..7 => self.add_fault(0..100, |random| draw_stop(random, node)),
                7 => self.add_fault(0..100, |_| format!("kind = 'panic_step', node = {node}")),
                8 => self.add_overload(),
                _ => self.add_fault(0..100, draw_network_fault),
            }
        }
    }

    pub(super) fn add_failing_steps(&mut self) {
        for _ in 0..=self.random.draw_index(3) {
            let loops = format!("loops = [{}]", self.random.draw_index(self.loop_count));
            let failure = self.random.draw_item(&StepFailure::ALL);
            // A panic on some replicas only would make each of them a liar.
            let is_common = !failure.is_abort() || self.random.draw_chance(50);
            let node =
                if is_common { String::new() } else { format!(", node = {}", format_replica(self.draw_replicas()[0])) };
            self.add_fault(0..60, |_| format!("kind = 'fail_step', failure = '{}', {loops}{node}", failure.get_name()));
        }
        if self.random.draw_chance(70) {
            self.add_faulty_replica(0..60);
        }
    }

    fn add_overload(&mut self) {
        let (interval_us, extra_step_us) = (self.draw_interval_us(0..100), self.random.draw_number(500..=6000));
        let times = self.format_times(interval_us);
        self.loads.push(format!("extra_step_us = {extra_step_us}, {times}"));
    }

    pub(super) fn add_liar(&mut self) {
        let [liar, others @ ..] = &self.draw_replicas().map(format_replica);
        for _ in 0..=self.random.draw_index(3) {
            self.add_fault(0..40, |random| draw_lie(random, liar));
        }
        if self.random.draw_chance(40) {
            return self.add_fault(0..60, |random| draw_stop(random, &others[0]));
        }
        for _ in 0..=self.random.draw_index(3) {
            let node = &others[self.random.draw_index(others.len())];
            match self.random.draw_index(3) {
                0 => self.add_fault(0..60, |_| format!("kind = 'pause', node = {node}")),
                _ => self.add_fault(0..60, draw_network_fault),
            }
        }
    }

    pub(super) fn add_lasting_fault(&mut self) {
        let [faulty, restarted, ..] = &self.draw_replicas().map(format_replica);
        let at_ms = (self.lead_periods + self.random.draw_number(0..=20)) * PERIOD_US / 1000;
        for _ in 0..=self.random.draw_index(3) {
            let keys = match self.random.draw_index(10) {
                0 => format!("kind = 'crash', node = {faulty}"),
                1 => draw_future_checkpoint(&mut self.random, faulty),
                _ => draw_lie(&mut self.random, faulty),
            };
            self.faults.push(format!("{keys}, at_ms = {at_ms}"));
        }
        for starts in [0..40, 40..200].into_iter().take(1 + self.random.draw_index(2)) {
            self.add_fault(starts, |random| draw_restart(random, restarted));
        }
    }

    pub(super) fn add_device_faults(&mut self) {
        for _ in 0..=self.random.draw_index(3) {
            let node = self.random.draw_item(&["'sensors'", "'actuators'"]);
            let draw_keys = if self.random.draw_chance(50) { draw_stop } else { draw_clock_step };
            self.add_fault(0..100, |random| draw_keys(random, node));
        }
        if self.random.draw_chance(50) {
            self.add_faulty_replica(0..100);
        }
    }

    pub(super) fn add_faulty_device(&mut self) {
        self.device_count = self.loop_count;
        let index = self.random.draw_index(self.device_count);
        self.reliable_loops = (0..self.loop_count as LoopId).filter(|&loop_id| loop_id != index as LoopId).collect();
        let nodes = [format!("'sensor{index}'"), format!("'actuator{index}'")];
        for _ in 0..=self.random.draw_index(5) {
            let node = &nodes[self.random.draw_index(2)];
            self.add_fault(0..60, |random| match random.draw_index(6) {
                0 | 1 => draw_stop(random, node),
                2 | 3 => draw_clock_step(random, node),
                4 => format!("kind = 'flood', node = {node}, rate_per_s = {}", random.draw_item(&[10_000, 200_000])),
                _ => format!("{}, {} = [{node}]", draw_impairment(random), random.draw_item(&["from", "to"])),
            });
        }
        if self.random.draw_chance(70) {
            self.add_faulty_replica(0..100);
        }
    }

    pub(super) fn add_several_devices(&mut self) {
        self.device_count = self.loop_count.min(self.random.draw_item(&[2, 3, 7]));
        match self.random.draw_index(4) {
            0 => self.add_outage(),
            1 => self.add_device_faults(),
            _ => self.add_timeline_faults(),
        }
        let starts = 0..self.end_period + 40;
        for _ in 0..self.random.draw_index(4) {
            let role = self.random.draw_item(&["sensor", "actuator", "actuator"]);
            let node = format!("'{role}{}'", self.random.draw_index(self.device_count));
            self.add_fault(starts.clone(), |random| draw_stop(random, &node));
        }
    }
}
