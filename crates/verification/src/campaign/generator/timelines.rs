//! Faults of the timeline: clock steps, devices that could disturb each other through it, and restarts while it is shifted.

use super::{Generator, PERIOD_US};
use crate::campaign::faults::*;
use quorumloop_wire::{LoopId, REPLICA_COUNT};

impl Generator {
    pub(super) fn add_clock_faults(&mut self) {
        let [stepped, stopped, ..] = &self.draw_replicas().map(format_replica);
        self.add_fault(0..60, |random| draw_clock_step(random, stepped));
        for _ in 0..=self.random.draw_index(2) {
            let node = self.random.draw_item(&[stepped, stopped, stopped]);
            self.add_fault(0..60, |random| draw_stop(random, node));
        }
    }

    pub(super) fn add_timeline_faults(&mut self) {
        // A permanent step must reach every replica node, or the clocks never agree again.
        self.replica_node_count_max = REPLICA_COUNT;
        let replicas = self.draw_replicas().map(format_replica);
        let [sensors, actuators] = ["'sensors'", "'actuators'"].map(String::from);
        let nodes: Vec<_> = [&actuators, &sensors].into_iter().chain(&replicas).collect();
        for _ in 0..=self.random.draw_index(2) {
            self.add_common_step(&nodes);
        }
        let starts = 0..self.end_period + 40;
        // The timeline outlives the actuator node or the replicas. Periods can repeat if it is lost on both at once.
        let stopped_nodes = match self.random.draw_index(5) {
            0 => return,
            1 => return self.add_fault(starts, |random| draw_lie(random, &replicas[0])),
            2 => return self.add_fault(starts, draw_network_fault),
            3 => &nodes[..3],
            _ => &nodes[1..],
        };
        for _ in 0..=self.random.draw_index(5) {
            let node = self.random.draw_item(stopped_nodes);
            self.add_fault(starts.clone(), |random| draw_stop(random, node));
        }
    }

    /// Steps the clocks of all `nodes` or of some, at nearly the same time. Only a step of all may be permanent.
    fn add_common_step(&mut self, nodes: &[&String]) {
        let (percent, offset_us) = (self.random.draw_item(&[50, 80, 100, 100]), draw_clock_offset_us(&mut self.random));
        let offset_us = if self.random.draw_chance(30) { offset_us - offset_us % PERIOD_US } else { offset_us };
        let (interval_us, spread_us) = (self.draw_interval_us(0..60), self.random.draw_item(&[0, 300, 5000, 100_000]));
        let is_permanent = percent == 100 && self.random.draw_chance(50);
        for node in nodes {
            if self.random.draw_chance(percent) {
                let delay_us = self.random.draw_number(0..=spread_us);
                let times = self.format_times(interval_us.start + delay_us..interval_us.end + delay_us);
                // A fault without a duration would end at its node's restart.
                let start = times.split(',').next().unwrap_or_default();
                let times = if is_permanent { format!("{start}, duration_ms = 1e6") } else { times };
                self.faults.push(format!("{}, {times}", format_clock_step(node, offset_us)));
            }
        }
    }

    /// A fault without a duration would end at its node's restart.
    fn add_permanent_step(&mut self, node: &str, offset_us: i64) {
        let at_ms = (self.lead_periods * PERIOD_US + self.random.draw_number(0..=10 * PERIOD_US)) as f64 / 1e3;
        self.faults.push(format!("{}, at_ms = {at_ms}, duration_ms = 1e6", format_clock_step(node, offset_us)));
    }

    /// Steps all clocks by one offset, or each by its own. Returns the first offset.
    fn shift_timeline(&mut self) -> i64 {
        self.replica_node_count_max = REPLICA_COUNT;
        let (offset_us, is_common) = (draw_clock_offset_us(&mut self.random), self.random.draw_chance(70));
        for node in
            ["'actuators'", "'sensors'"].map(String::from).into_iter().chain((0..REPLICA_COUNT).map(format_replica))
        {
            let offset_us = if is_common { offset_us } else { draw_clock_offset_us(&mut self.random) };
            self.add_permanent_step(&node, offset_us);
        }
        offset_us
    }

    /// All devices but one may be faulty, and agree on one wrong time.
    pub(super) fn add_device_clocks(&mut self) {
        self.device_count = self.loop_count;
        self.shift_timeline();
        let (healthy_index, offset_us) =
            (self.random.draw_index(self.device_count), draw_clock_offset_us(&mut self.random));
        for index in 0..self.device_count {
            if index == healthy_index || self.random.draw_chance(20) {
                self.reliable_loops.push(index as LoopId);
                continue;
            }
            for node in [format!("'sensor{index}'"), format!("'actuator{index}'")] {
                self.add_permanent_step(&node, offset_us);
                self.add_fault(10..60, |random| draw_restart(random, &node));
                self.add_fault(0..60, |random| match random.draw_index(4) {
                    0 => format!("kind = 'crash', node = {node}"),
                    1 => format!("kind = 'flood', node = {node}, rate_per_s = 10_000"),
                    _ => format!("{}, {} = [{node}]", draw_impairment(random), random.draw_item(&["from", "to"])),
                });
            }
        }
        self.add_faulty_replica(10..100);
    }

    /// One replica keeps its disk, because nothing else knows the used periods after all have restarted.
    pub(super) fn add_shifted_restarts(&mut self) {
        // Votes that are late by as much as the clock is behind seem to be in time.
        let delay_us = self.shift_timeline().abs().min(40 * PERIOD_US);
        let direction = self.random.draw_item(&["to", "to", "from"]);
        let impairment = self.random.draw_item(&["delay_us", "duplicate = 1, jitter_us"]);
        self.add_fault(10..40, |_| format!("kind = 'link', {direction} = ['actuators'], {impairment} = {delay_us}"));
        let [kept, others @ ..] = &self.draw_replicas().map(format_replica);
        for node in ["'actuators'", "'actuators'", "'sensors'"].into_iter().chain(others.iter().map(String::as_str)) {
            if self.random.draw_chance(60) {
                self.add_fault(10..80, |random| draw_restart(random, node));
            }
        }
        self.add_fault(10..80, |_| format!("kind = 'crash', node = {kept}"));
    }
}
