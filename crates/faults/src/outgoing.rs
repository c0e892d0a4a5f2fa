//! The destination of the datagrams that a lie writes.

use crate::active_faults::ActiveFaults;
use fastrand::Rng;
use quorumloop_engine::Node;
use quorumloop_protocol::LoopSet;
use quorumloop_scenario::{Fault, FaultKind, MessageClass};
use quorumloop_wire::{DatagramBuffer, GroupWriter, Kind, LoopId, Message, NodeId, Period, SOURCE_COUNT_MAX};

/// Where rewritten datagrams go, and the keys with which to sign them.
pub struct Outgoing<'a> {
    pub node: &'a Node,
    pub active: &'a ActiveFaults,
    pub random: &'a mut Rng,
    pub buffer: &'a mut DatagramBuffer,
    pub shard: &'a quorumloop_engine::Shard,
    pub peer: NodeId,
    pub period: Period,
    pub scratch: &'a mut Vec<u8>,
    /// Its last group is added to `buffer` when that is sealed.
    pub groups: &'a mut GroupWriter,
}

impl Outgoing<'_> {
    #[inline]
    pub fn push_message(&mut self, message: &Message) {
        self.groups.push_message(message, |group| self.buffer.push_message(Kind::Messages, group));
    }

    /// The replica index of a node in this shard.
    pub fn find_replica(&self, node_id: NodeId) -> Option<usize> {
        self.shard.replicas.iter().position(|&id| id == node_id)
    }

    /// `loop_id` is from a datagram that the engine sends for this shard.
    #[inline]
    pub fn get_loop_index(&self, loop_id: LoopId) -> usize {
        (loop_id - self.shard.loops.start) as usize
    }

    /// Returns the shard's loops that have an active fault of this kind.
    pub fn select_loops(&self, kind: &FaultKind) -> LoopSet {
        let mut loops = LoopSet::EMPTY;
        for fault in self.active.0.iter().filter(|fault| fault.kind == *kind) {
            loops |= fault.loops.select_in_shard(self.shard);
        }
        loops
    }

    /// Returns, by source, the shard's loops in which that source gives each replica other readings.
    pub fn select_divergent_loops(&self) -> [LoopSet; SOURCE_COUNT_MAX] {
        let mut loops = [LoopSet::EMPTY; _];
        for fault in &self.active.0 {
            if let FaultKind::DivergentSensor { sources } = fault.kind {
                let fault_loops = fault.loops.select_in_shard(self.shard);
                loops.iter_mut().zip(sources).for_each(|(loops, is_listed)| *loops |= fault_loops.keep_if(is_listed));
            }
        }
        loops
    }

    /// Returns the loops whose messages of `class` the peer does not get. A withholding replica serves one peer, a
    /// different one in each period, and never the actuator.
    pub fn select_withheld_loops(&self, class: MessageClass) -> LoopSet {
        let mut peers = self.shard.replicas.iter().filter(|&&id| id != self.node.get_id());
        let is_served = peers.nth(self.period as usize % 3) == Some(&self.peer);
        let is_withheld = |fault: &&Fault| match &fault.kind {
            FaultKind::Omit(classes) => classes.contains(&class),
            kind => *kind == FaultKind::Withhold && !is_served,
        };
        let faults = self.active.0.iter().filter(is_withheld);
        faults.fold(LoopSet::EMPTY, |loops, fault| loops | fault.loops.select_in_shard(self.shard))
    }
}
