//! Selects the applications and misses of one loop that reach its equipment, for the views of a recording.

use quorumloop_wire::{NodeId, Period};
use std::collections::BTreeMap;

/// It selects every record of a loop that has one actuator node.
#[derive(Clone, Default)]
pub struct OutputSelector {
    /// By actuator node.
    applied_periods: BTreeMap<NodeId, Period>,
}

impl OutputSelector {
    fn find_partner_period(&self, node: NodeId) -> Option<&Period> {
        self.applied_periods.iter().find(|&(&other, _)| other != node).map(|(_, period)| period)
    }

    /// Returns false if the other node has applied `period` already.
    pub fn select_application(&mut self, node: NodeId, period: Period) -> bool {
        self.applied_periods.insert(node, period);
        self.find_partner_period(node) < Some(&period)
    }

    /// Returns false if the other node has applied a later period than `node`.
    pub fn select_miss(&self, node: NodeId) -> bool {
        self.find_partner_period(node) <= self.applied_periods.get(&node)
    }
}
