//! The virtual time that a worker's actions take. `journal/late-loops.md` and `journal/ballot-columns.md` compare it with real processes.

use quorumloop_scenario::{CostModel, Scenario};
use quorumloop_wire::Time;

/// In nanoseconds.
#[derive(Clone, Copy)]
pub struct Costs {
    pub receive_call: Time,
    pub send_call: Time,
    /// The kernel's work, the copies and the MAC, on each side.
    pub datagram: Time,
    pub message: Time,
    /// In addition to `message`.
    pub rule_input: Time,
    /// A leaf and its share of the inner nodes.
    pub hash: Time,
    pub signature: Time,
    pub verification: Time,
    pub step: Time,
}

impl Costs {
    pub fn new(scenario: &Scenario) -> Self {
        let scale = |cost: Time| (cost as f64 * scenario.host_slowdown) as Time;
        let select = |measured, optimistic| match scenario.cost_model {
            CostModel::Measured => scale(measured),
            CostModel::Optimistic => scale(optimistic),
        };
        Self {
            receive_call: scale(1_000),
            send_call: select(6_000, 3_000),
            datagram: select(1_100, 300),
            message: scale(100),
            rule_input: select(150, 0),
            hash: scale(130),
            signature: scale(10_000),
            verification: scale(25_000),
            step: select(900, 1_500),
        }
    }
}
