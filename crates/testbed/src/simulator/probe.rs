//! What only a simulator can show: every execution of a step, and every datagram. A recording has neither.

use quorumloop_controller::StepContext;
use quorumloop_wire::{NodeId, Time};
use std::ops::Range;

/// Times count from time 0.
#[derive(Default)]
pub struct Probe {
    pub steps: Vec<ExecutedStep>,
    pub deliveries: Vec<Delivery>,
}

#[derive(Clone, Debug)]
pub struct ExecutedStep {
    pub node: NodeId,
    pub worker_index: usize,
    pub context: StepContext,
    pub interval: Range<Time>,
}

/// Consecutive datagrams that reached a running or paused process.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub sender: NodeId,
    pub recipient: NodeId,
    pub arrived_at: Time,
    pub datagrams: Vec<u8>,
}
