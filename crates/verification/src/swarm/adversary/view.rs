//! What the adversary can read of the correct nodes.

use crate::swarm::safety::SafetyChecker;
use quorumloop_protocol::Replica;
use quorumloop_wire::{CheckpointId, Period, REPLICA_COUNT, SlotId, Time};

pub struct SystemView<'a> {
    pub now: Time,
    pub loop_index: usize,
    /// The correct replicas.
    pub replicas: [Option<&'a Replica>; REPLICA_COUNT],
    pub history: &'a SafetyChecker<'a>,
}

impl SystemView<'_> {
    pub fn get_head(&self, replica: usize) -> (CheckpointId, Period) {
        self.replicas[replica].map(|replica| replica.get_head(self.loop_index)).unwrap_or_default()
    }

    pub fn get_open_slot(&self, replica: usize) -> SlotId {
        let (head, previous_period) = self.get_head(replica);
        SlotId { epoch: head.epoch, previous_period }
    }
}
