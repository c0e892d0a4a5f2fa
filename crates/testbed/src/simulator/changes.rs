//! Gives the nodes the scenario's changes, as `quorumloop apply` does when it is repeated until every node has them.

use super::host::{CLOCK_OFFSET, VirtualHost};
use super::{Event, Simulator, Sink};
use crate::assembly::assemble_workers;
use crate::orchestration::ProcessAction;
use anyhow::Result;
use quorumloop_engine::Cluster;
use quorumloop_files::entry::Entry;
use quorumloop_protocol::CHECKPOINT_PERIODS;
use quorumloop_scenario::Disk;
use quorumloop_wire::{NodeId, Period, Time};

/// A node that is stopped or busy with a change, or that has started with an older generation, gets the newest this much later.
const DELIVERY_INTERVAL: Time = 50_000_000;
/// Between the polls for a step of a replacement. A loop that runs certifies a checkpoint in that time.
const POLL_PERIODS: Period = CHECKPOINT_PERIODS + 4;

impl Simulator {
    /// The changes before `index` have been issued.
    pub(super) fn schedule_change(&mut self, index: usize, origin: Time) {
        if let Some(change) = self.setup.scenario.changes.get(index) {
            self.schedule_event(self.now.max(origin + change.at), Event::Issue(index));
        }
    }

    pub(super) fn issue_change(&mut self, index: usize, sink: Sink) -> Result<()> {
        let scenario = self.setup.scenario.clone();
        let (change, origin) = (&scenario.changes[index], self.get_origin().expect("the loops have started"));
        let generation = change.revision.generation;
        if let Some(replacement) = change.replacement
            && !self.prepare_step(generation, replacement, sink)?
        {
            self.schedule_event(self.now + scenario.timing.get_tick(POLL_PERIODS), Event::Issue(index));
            return Ok(());
        }
        for node in 0..self.machines.len() as NodeId {
            self.schedule_event(self.now + change.delays.get(&node).unwrap_or(&0), Event::Deliver(node, generation));
        }
        self.schedule_change(index + 1, origin);
        Ok(())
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
        let (running, next) =
            (machine.process.as_ref().map(|it| &it.node.cluster), self.setup.create_cluster(generation)?);
        // A node that has lost its generation can have had another index in a shard.
        if running.is_some_and(|cluster| cluster.find_restart_cause(&next, node).is_some()) {
            self.apply_action(node, ProcessAction::Kill, sink)?;
            return self.apply_action(node, ProcessAction::Start(Disk::Intact), sink);
        }
        self.record_generation(node, former_generation, self.now, sink)?;
        self.start_change(node, &next)
    }

    /// A thread that is no worker builds the successors, so that takes no worker's time.
    fn start_change(&mut self, node_id: NodeId, cluster: &Cluster) -> Result<()> {
        let origin = self.create_origin();
        let process = self.machines[usize::from(node_id)].process.as_mut().expect("the node is running");
        let node =
            process.node.create_successor(cluster, &self.secret_keys[usize::from(node_id)], self.random.u128(..))?;
        let (injector, saved) = (process.injector.create_successor(&node), process.peripherals.checkpoints.clone());
        let host = &mut VirtualHost::new(self.now, origin(), &self.setup.scenario, &mut process.peripherals);
        let workers = assemble_workers(&self.setup, &node, &origin, &injector, &saved, host);
        process.start_change(node, injector, workers);
        self.wake_workers(node_id);
        Ok(())
    }
}
