//! The simulated operator: gives a replica node the scenario's commands, as its management channel would.

use quorumloop_controller::commands::Action;
use quorumloop_controller::{ArtifactHash, ProgramArtifact};
use quorumloop_engine::{Host, Node, Poll, Worker};
use quorumloop_scenario::{Scenario, ScheduledCommand};
use quorumloop_wire::{Period, Time};
use std::sync::Arc;

/// A command reaches the replicas this many periods before its activation.
const LEAD_PERIOD_COUNT: Period = 2;

/// Returns the period that starts at time 0, once that is known.
pub type FirstPeriod = Arc<dyn Fn() -> Option<Period> + Send + Sync>;

/// Submits the commands that are due, then polls one of the node's workers.
pub struct OperatorWorker {
    inner: Box<dyn Worker>,
    node: Node,
    scenario: Arc<Scenario>,
    first_period: FirstPeriod,
    /// True time minus the monotonic clock.
    clock_offset: Time,
    next_index: usize,
    /// The programs that the node gets late, each with that time from time 0, the earliest last.
    late_programs: Vec<(Time, Arc<ProgramArtifact>)>,
}

/// Only the recipients of a schedule ever have it.
fn store_schedule(node: &Node, scheduled: &ScheduledCommand, first_period: Period) {
    if scheduled.recipients.contains(&node.get_id())
        && let Some(Ok(schedule)) = scheduled.create_schedule(first_period)
    {
        node.command_mailbox.add_schedule(ArtifactHash::compute(&schedule.encode()), schedule.into());
    }
}

fn store_program(node: &Node, artifact: &ProgramArtifact) {
    node.cluster.program.add_named_program(artifact).expect("the process has every controller of the scenario");
}

/// Gives the node the programs that it has in time, and returns the others.
fn store_programs(node: &Node, scenario: &Scenario) -> Vec<(Time, Arc<ProgramArtifact>)> {
    let mut late_programs = Vec::new();
    for (start, program) in scenario.commands.iter().filter_map(|it| Some((it.get_start(), it.program.as_ref()?))) {
        match program.delays.get(&node.get_id()) {
            Some(delay) => late_programs.push((scenario.timing.get_tick(start) + delay, program.artifact.clone())),
            None => store_program(node, &program.artifact),
        }
    }
    late_programs.sort_by_key(|&(time, _)| std::cmp::Reverse(time));
    late_programs
}

impl OperatorWorker {
    /// A restarted process does not get the commands whose activation has passed, since no client sends them again. It
    /// has their schedules, as from its disk or its peers.
    pub fn new(
        inner: Box<dyn Worker>,
        node: &Node,
        scenario: &Arc<Scenario>,
        first_period: FirstPeriod,
        clock_offset: Time,
        host: &mut dyn Host,
    ) -> Self {
        let period = scenario.timing.get_period(host.read_clock().monotonic + clock_offset);
        let next_index = first_period().map_or(0, |first_period| {
            scenario.commands.partition_point(|scheduled| scheduled.get_start() + first_period <= period)
        });
        if let Some(first_period) = first_period() {
            scenario.commands[..next_index].iter().for_each(|scheduled| store_schedule(node, scheduled, first_period));
        }
        let late_programs = store_programs(node, scenario);
        Self {
            inner,
            node: node.clone(),
            scenario: scenario.clone(),
            first_period,
            clock_offset,
            next_index,
            late_programs,
        }
    }

    /// `first_period` is that of time 0 and `period` the current one, both in true time.
    fn submit_command(&self, scheduled: &ScheduledCommand, first_period: Period, period: Period) {
        store_schedule(&self.node, scheduled, first_period);
        // A replica refuses a command whose artifact it lacks.
        if matches!(scheduled.action, Action::Switch(hash) if self.node.cluster.program.find_added_program(hash).is_none())
        {
            return;
        }
        for shard in self.node.get_shards().filter(|_| scheduled.recipients.contains(&self.node.get_id())) {
            // After a clock step, the shard's periods are ahead of true time. The offset is 0 before the first visit.
            let offset = self.node.timelines[usize::from(shard.id)].get_offset();
            let shift = if offset == 0 { 0 } else { self.scenario.timing.round_to_periods(offset - self.clock_offset) };
            let (command, mailbox) = (scheduled.create_command(first_period, shift), &self.node.command_mailbox);
            for loop_id in shard.loops.clone().filter(|&loop_id| scheduled.loops.contains(loop_id)) {
                // A scenario may list a command in order to show that it is refused.
                _ = mailbox.submit_command(loop_id, &command, period + shift);
            }
        }
    }
}

impl Worker for OperatorWorker {
    fn try_retire(&mut self, host: &mut dyn Host) -> bool {
        self.inner.try_retire(host)
    }

    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        let remaining = &self.scenario.commands[self.next_index..];
        if !(remaining.is_empty() && self.late_programs.is_empty())
            && let Some(first_period) = (self.first_period)()
        {
            let period = self.scenario.timing.get_period(host.read_clock().monotonic + self.clock_offset);
            let tick = self.scenario.timing.get_tick(period - first_period);
            while let Some((_, artifact)) = self.late_programs.pop_if(|(time, _)| *time <= tick) {
                store_program(&self.node, &artifact);
            }
            let due_count = remaining
                .partition_point(|scheduled| first_period + scheduled.get_start() - LEAD_PERIOD_COUNT <= period);
            remaining[..due_count].iter().for_each(|scheduled| self.submit_command(scheduled, first_period, period));
            self.next_index += due_count;
        }
        self.inner.poll(host)
    }
}
