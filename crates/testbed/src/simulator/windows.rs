//! Conservative parallel simulation. No datagram arrives within the shortest hop, so machines run that long without
//! each other. Their effects are then committed in the order of one global event queue, which makes every random draw
//! and every entry independent of the thread count.

use super::host::{Effects, Transmission};
use super::machine::{EventKey, Window};
use super::{DATAGRAM_INTERVAL, ExecutedStep, SAVE_TIME, Simulator, Sink};
use anyhow::Result;
use quorumloop_files::entry::Entry;
use quorumloop_scenario::SIMULATED_HOP_TIME;
use quorumloop_wire::{DATAGRAM_SIZE_MAX, NodeId, Period, Time};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Instant;

impl Simulator {
    /// Handles all polls and arrivals before `end`.
    pub(super) fn run_machines(&mut self, end: EventKey, sink: Sink) -> Result<()> {
        let (scenario, origin, has_probe) = (self.setup.scenario.clone(), self.get_origin(), self.probe.is_some());
        let mut window = Window { end, event_count: 0, scenario, origin, has_probe };
        while let Some((start_time, _)) = self.find_next_key().filter(|&key| key < end) {
            self.finish_requested_saves(start_time, sink)?;
            (window.end, window.event_count) =
                (end.min((start_time + SIMULATED_HOP_TIME.start(), 0)), self.event_count);
            self.run_window(&window, window.scenario.timing.get_period(start_time));
            self.commit_window(&window, sink)?;
        }
        self.finish_requested_saves(end.0, sink)
    }

    fn finish_requested_saves(&mut self, end: Time, sink: Sink) -> Result<()> {
        while let Some(&(done_at, node)) = self.requested_saves.first().filter(|(done_at, _)| *done_at <= end) {
            self.requested_saves.pop_first();
            self.now = self.now.max(done_at);
            self.save_checkpoints_of(node, sink)?;
        }
        Ok(())
    }

    fn find_next_key(&self) -> Option<EventKey> {
        self.machines.iter().filter_map(|machine| Some(machine.find_next_event()?.0)).min()
    }

    fn run_window(&mut self, window: &Window, period: Period) {
        if let Some((threads, selector)) = &mut self.threads
            && selector.select_parallel_mode(period, Instant::now)
        {
            return threads.run_window(&mut self.machines, window);
        }
        self.machines.iter_mut().for_each(|machine| machine.run_window(window));
    }

    fn commit_window(&mut self, window: &Window, sink: Sink) -> Result<()> {
        let find_head = |simulator: &Self, node: NodeId| {
            simulator.machines[usize::from(node)].find_uncommitted_key(window).map(|key| Reverse((key, node)))
        };
        let mut heads: BinaryHeap<_> =
            (0..self.machines.len() as NodeId).filter_map(|node| find_head(self, node)).collect();
        while let Some(Reverse((_, node))) = heads.pop() {
            let effects = self.machines[usize::from(node)].commit_event(window, &mut self.event_count);
            self.apply_effects(node, effects, sink)?;
            heads.extend(find_head(self, node));
        }
        Ok(())
    }

    fn apply_effects(&mut self, node: NodeId, effects: Effects, sink: Sink) -> Result<()> {
        self.busy_time += effects.busy_time;
        self.requested_saves.extend(effects.save_requested_at.map(|requested_at| (requested_at + SAVE_TIME, node)));
        for transmission in effects.transmissions {
            let link = (node, transmission.peer, transmission.shard, transmission.network);
            let earliest_arrival = self.last_arrivals.get(&link).copied().unwrap_or(0);
            let last_arrival = self.schedule_arrivals(node, transmission, earliest_arrival);
            self.last_arrivals.insert(link, last_arrival);
        }
        for transmission in effects.delayed_transmissions {
            self.schedule_arrivals(node, transmission, 0);
        }
        if let Some(probe) = &mut self.probe {
            let (steps, worker_index) = (effects.steps.into_iter(), effects.worker_index);
            let steps = steps.map(|(context, interval)| ExecutedStep { node, worker_index, context, interval });
            probe.steps.extend(steps.filter(|step| step.interval.start >= 0));
            probe.deliveries.extend(effects.delivery);
        }
        effects.blocks.iter().try_for_each(|(shard, bytes)| {
            let entry = match bytes.is_empty() {
                true => Entry::Lost { node, shard: *shard, block_count: 1 },
                false => Entry::Block { node, shard: *shard, bytes },
            };
            self.start_detector.observe_entry(&entry);
            sink(entry)
        })?;
        effects.completed_change.map_or(Ok(()), |(generation, at)| self.record_generation(node, generation, at, sink))
    }

    /// Returns the time at which the last datagram arrives.
    fn schedule_arrivals(&mut self, sender: NodeId, transmission: Transmission, earliest_arrival: Time) -> Time {
        let Transmission { sent_at, peer, network, ref datagrams, .. } = transmission;
        let forwarded_at = self
            .downlinks
            .get_mut(&peer)
            .filter(|_| network == 0)
            .map_or(sent_at, |link| link.queue_datagrams(datagrams, sent_at));
        let first_arrival = forwarded_at + self.random.i64(SIMULATED_HOP_TIME);
        let arrivals = &mut self.machines[usize::from(transmission.peer)].arrivals;
        let mut insert_arrival = |at: Time, part| {
            self.event_count += 1;
            arrivals.insert((at.max(earliest_arrival), self.event_count), (sender, part));
            at.max(earliest_arrival)
        };
        if self.setup.scenario.receive_offload {
            return insert_arrival(first_arrival, transmission);
        }
        (0..).zip(transmission.datagrams.chunks(DATAGRAM_SIZE_MAX)).fold(earliest_arrival, |_, (index, datagram)| {
            let part = Transmission { datagrams: datagram.into(), ..transmission };
            insert_arrival(first_arrival + index * DATAGRAM_INTERVAL, part)
        })
    }
}
