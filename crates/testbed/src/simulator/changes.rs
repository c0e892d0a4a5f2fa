//! Gives the nodes the scenario's changes, as `quorumloop apply` does when it is repeated until every node has them.

use super::host::{CLOCK_OFFSET, VirtualHost};
use super::{Event, Simulator, Sink};
use crate::assembly::assemble_workers;
use crate::orchestration::ProcessAction;
use anyhow::Result;
use quorumloop_files::entry::Entry;
use quorumloop_scenario::Disk;
use quorumloop_wire::{NodeId, Time};

/// A node that is stopped or busy with a change, or that has started with an older generation, gets the newest this much later.
const DELIVERY_INTERVAL: Time = 50_000_000;

impl Simulator {
    pub(super) fn schedule_changes(&mut self, origin: Time) {
        let scenario = self.setup.scenario.clone();
        for change in &scenario.changes {
            for node in 0..self.machines.len() as NodeId {
                let at = origin + change.get_arrival_time(node);
                self.schedule_event(at, Event::Deliver(node, change.revision.generation));
            }
        }
    }

    /// Says which generation the node's process runs now. A scenario without changes has no such entries.
    pub(super) fn record_generation(&self, node: NodeId, generation: u32, at: Time, sink: Sink) -> Result<()> {
        if self.setup.scenario.changes.is_empty() {
            return Ok(());
        }
        sink(Entry::Generation { node, generation, at: at + CLOCK_OFFSET })
    }

    pub(super) fn repeat_delivery(&mut self, node: NodeId) {
        let machine = &mut self.machines[usize::from(node)];
        if machine.disk.generation < machine.due_generation
            && !std::mem::replace(&mut machine.is_delivery_pending, true)
        {
            self.schedule_event(self.now + DELIVERY_INTERVAL, Event::Redeliver(node));
        }
    }

    /// The node skips the generations that it has missed.
    pub(super) fn deliver_generation(&mut self, node: NodeId, generation: u32, sink: Sink) -> Result<()> {
        let machine = &mut self.machines[usize::from(node)];
        machine.due_generation = machine.due_generation.max(generation);
        let (generation, former_generation) = (machine.due_generation, machine.disk.generation);
        if machine.disk.installed_generation.is_none() {
            if self.setup.scenario.find_first_generation(node) > generation {
                return Ok(());
            }
            machine.disk.installed_generation = Some(generation);
            return self.apply_action(node, ProcessAction::Start(Disk::Empty), sink);
        }
        if generation == former_generation {
            return Ok(());
        }
        if machine.is_paused || machine.process.as_ref().is_none_or(|process| process.is_changing()) {
            self.repeat_delivery(node);
            return Ok(());
        }
        machine.disk.generation = generation;
        self.record_generation(node, former_generation, self.now, sink)?;
        self.start_change(node, generation)
    }

    /// A thread that is no worker builds the successors, so that takes no worker's time.
    fn start_change(&mut self, node_id: NodeId, generation: u32) -> Result<()> {
        let (cluster, origin) = (self.setup.create_cluster(generation)?, self.create_origin());
        let process = self.machines[usize::from(node_id)].process.as_mut().expect("the node is running");
        let node =
            process.node.create_successor(&cluster, &self.secret_keys[usize::from(node_id)], self.random.u128(..))?;
        let (injector, saved) = (process.injector.create_successor(&node), process.peripherals.checkpoints.clone());
        let host = &mut VirtualHost::new(self.now, origin(), &self.setup.scenario, &mut process.peripherals);
        let workers = assemble_workers(&self.setup, &node, &origin, &injector, &saved, host);
        process.start_change(node, injector, workers);
        self.wake_workers(node_id);
        Ok(())
    }
}
