//! What is known about the process of one of a shard's nodes.

use super::faults::{FaultCursor, is_corruption};
use super::roles::{RoleIndex, find_role};
use crate::manifest::Setup;
use quorumloop_engine::Shard;
use quorumloop_protocol::LoopSet;
use quorumloop_scenario::Fault;
use quorumloop_wire::{Period, Time};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

#[derive(Default)]
pub struct NodeState {
    pub last_block_at: Time,
    /// The last time at which a peer recorded a datagram of it, or 0.
    pub heard_at: Time,
    /// The sum of its recorded host stalls.
    pub stalled_time: Time,
    pub down_since: Option<Time>,
    /// Since when it has had no link to some other member, because they run different generations.
    pub disconnected_since: Option<Time>,
    /// When a process was created that has not recorded a block yet.
    pub created_at: Option<Time>,
    /// If that is a running node which has got the shard: its last entry before, after which it has set its fence.
    pub earliest_creation: Option<Time>,
    /// The scenario's faults at the time of the last block.
    pub faults: FaultCursor,
    /// Of the last block, and the true period in which it last changed.
    pub clock_offset: Time,
    pub stepped_period: Period,
    /// Of a replica: the `clock_offset` of its outputs, by the period from which it applies.
    pub output_offsets: BTreeMap<Period, Time>,
    /// The machine's own clock has not been stepped, so the true time of each period is known.
    pub has_true_clock: bool,
    /// No fault in the scenario makes this replica sign anything but its decided outputs.
    pub is_always_correct: bool,
    pub lying_loops: LoopSet,
    /// Loops whose state is corrupted again and again, and those with one flip, which recurs if its slot is replayed.
    pub corrupted_loops: LoopSet,
    pub flipped_loops: LoopSet,
    /// By peer: the times of that peer's datagrams say nothing about this node.
    pub has_false_times: Vec<bool>,
    /// By peer: the periods that its last late hop covers.
    pub late_periods: Vec<Option<RangeInclusive<Period>>>,
}

impl NodeState {
    /// Returns the `clock_offset` that this replica had when it signed the output of `period`.
    #[inline]
    pub fn get_output_offset(&self, period: Period) -> Time {
        self.output_offsets.range(..=period).next_back().map_or(0, |(_, &offset)| offset)
    }

    pub fn new(setup: &Setup, shard: &Shard, role: RoleIndex, role_count: usize) -> Self {
        let members = setup.get_members(shard.id).get_members(role);
        let has_role = |node| find_role(shard, node) == Some(role) || members.iter().any(|member| member.node == node);
        let mut faults = setup.scenario.faults.iter().filter(|fault| fault.node.is_some_and(has_role));
        let is_wrong = |fault: &Fault| fault.kind.is_lie() || is_corruption(&fault.kind);
        let is_always_correct = !faults.any(is_wrong);
        Self {
            has_true_clock: true,
            is_always_correct,
            has_false_times: vec![false; role_count],
            late_periods: vec![None; role_count],
            ..Self::default()
        }
    }
}
