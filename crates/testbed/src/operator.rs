//! The simulated operator: gives a replica node the scenario's commands, as its management channel would.

use crate::scenario::Scenario;
use quorumloop_engine::{Host, Node, Poll, Worker};
use quorumloop_wire::{LoopId, Period, Time};
use std::sync::Arc;

/// A command reaches the replicas this many periods before its activation.
const LEAD_PERIOD_COUNT: Period = 2;

/// Returns the period that starts at time 0, once that is known.
pub type FirstPeriod = Arc<dyn Fn() -> Option<Period> + Send + Sync>;

/// Posts the commands that are due, then polls one of the node's workers.
pub struct OperatorWorker {
    pub inner: Box<dyn Worker>,
    pub node: Node,
    pub scenario: Arc<Scenario>,
    pub first_period: FirstPeriod,
    /// True time minus the monotonic clock.
    pub clock_offset: Time,
    pub next_index: usize,
}

impl Worker for OperatorWorker {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        while let Some(scheduled) = self.scenario.commands.get(self.next_index)
            && let Some(command) = (self.first_period)().map(|first_period| scheduled.create_command(first_period))
            && self.scenario.timing.get_period(host.read_clock().monotonic + self.clock_offset)
                >= command.activation_period - LEAD_PERIOD_COUNT
        {
            self.next_index += 1;
            if scheduled.recipients.contains(&self.node.get_id()) {
                for loop_id in (0..self.scenario.loop_count as LoopId).filter(|&id| scheduled.loops.contains(id)) {
                    self.node.command_mailbox.post_request(loop_id, Some(command.clone()));
                }
            }
        }
        self.inner.poll(host)
    }
}
