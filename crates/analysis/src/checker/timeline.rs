//! What the records say about each period of one shard, from when they arrive until its deadlines are checked.

use super::late_hops::LateHops;
use super::roles::{RoleIndex, select_replicas, split_role};
use super::timing_evidence::{Delay, TimingEvidence};
use crate::report::Stage;
use quorumloop_engine::{DEVICE_COUNT_MAX, SHARD_SIZE_MAX};
use quorumloop_protocol::LoopSet;
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet};
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

/// Records for periods further ahead of true time come from a wrong clock, and count for no period.
const LOOKAHEAD_PERIODS: Period = 256;

type RoleSet = LoopSet;
const _: () = assert!(REPLICA_COUNT + 4 * DEVICE_COUNT_MAX <= SHARD_SIZE_MAX, "a RoleSet holds each role");

/// The arrays of sets are indexed by replica.
#[derive(Clone)]
pub struct PeriodFacts {
    pub applied: LoopSet,
    /// By actuator node of a pair.
    pub signalled: [LoopSet; 2],
    /// The ride-through policy refused setpoints.
    pub latched: LoopSet,
    pub stall_alarms: LoopSet,
    /// The replica had setpoints to sign in time.
    pub outputs: [LoopSet; REPLICA_COUNT],
    /// The actuator stored the replica's vote.
    pub votes: [LoopSet; REPLICA_COUNT],
    pub restarts: [LoopSet; REPLICA_COUNT],
    /// The replica replaced its state by a certificate's.
    pub installations: [LoopSet; REPLICA_COUNT],
    /// One of the running nodes got another generation.
    pub has_new_generation: bool,
    pub failed_steps: [LoopSet; REPLICA_COUNT],
    /// One of the failures is a crash or a timeout, after which the replica restarts the loop.
    pub aborted_steps: LoopSet,
    /// The loop's own step exceeded its time on some replica.
    pub slow_steps: LoopSet,
    pub corruptions: [LoopSet; REPLICA_COUNT],
    /// The nodes that were stopped during some of the period.
    pub down_roles: RoleSet,
    /// The deployed actuator nodes that neither recorded nor were heard.
    pub silent_roles: RoleSet,
    /// The delays that concern all loops, and by device those that concern only its loops.
    pub timing_evidence: TimingEvidence,
    pub device_evidence: [TimingEvidence; DEVICE_COUNT_MAX],
    /// Empty in virtual time. They become evidence once the records of all nodes have arrived.
    pub late_hops: LateHops,
    /// The delays that certainly came from outside the nodes: measured stalls of the host, and starts of processes.
    pub external_delays: TimingEvidence,
    /// The replicas that a measured stall of the host may have affected: all of them, and the other nodes, after that of a shared core.
    pub stalled_replicas: ReplicaSet,
    /// By replica: the delays in which it was involved. A stalled replica is involved in all that its stall causes.
    pub delay_counts: [u8; REPLICA_COUNT],
    /// By loop: the earliest stage in which a replica that finished late spent the most time, and that replica.
    pub late_stages: [Option<(Stage, u8)>; SHARD_SIZE_MAX],
}

impl Default for PeriodFacts {
    fn default() -> Self {
        Self {
            applied: LoopSet::EMPTY,
            signalled: [LoopSet::EMPTY; _],
            latched: LoopSet::EMPTY,
            stall_alarms: LoopSet::EMPTY,
            outputs: [LoopSet::EMPTY; _],
            votes: [LoopSet::EMPTY; _],
            restarts: [LoopSet::EMPTY; _],
            installations: [LoopSet::EMPTY; _],
            has_new_generation: false,
            failed_steps: [LoopSet::EMPTY; _],
            aborted_steps: LoopSet::EMPTY,
            slow_steps: LoopSet::EMPTY,
            corruptions: [LoopSet::EMPTY; _],
            down_roles: RoleSet::EMPTY,
            silent_roles: RoleSet::EMPTY,
            device_evidence: [TimingEvidence::default(); _],
            timing_evidence: TimingEvidence::default(),
            late_hops: LateHops::default(),
            external_delays: TimingEvidence::default(),
            stalled_replicas: ReplicaSet::EMPTY,
            delay_counts: [0; _],
            late_stages: [None; _],
        }
    }
}

impl PeriodFacts {
    pub fn add_delay(&mut self, delay: Delay, roles: [RoleIndex; 2]) {
        let device_index = roles.into_iter().find_map(|role| split_role(role).1);
        let evidence = device_index.map_or(&mut self.timing_evidence, |index| &mut self.device_evidence[index]);
        evidence.add_delay(delay, select_replicas(roles));
    }

    pub fn mark_stop(&mut self, role: RoleIndex, is_down: bool) {
        if is_down {
            self.down_roles.add_member(role);
        }
    }

    /// True if an actuator node has signalled the loop's miss.
    #[inline]
    pub fn is_signalled(&self, loop_index: usize) -> bool {
        self.signalled.iter().any(|loops| loops.contains(loop_index))
    }
}

/// The replicas whose set contains the loop.
#[inline]
pub fn select_loop(sets: &[LoopSet; REPLICA_COUNT], loop_index: usize) -> ReplicaSet {
    ReplicaSet::from_predicate(|replica| sets[replica].contains(loop_index))
}

#[derive(Default)]
pub struct Timeline {
    /// The scenario's periods that have not been taken. Empty until the start.
    pub open_periods: Range<Period>,
    /// The period of the newest entry.
    pub current_period: Period,
    facts: VecDeque<PeriodFacts>,
}

impl Timeline {
    #[inline]
    pub fn find_facts(&mut self, period: Period) -> Option<&mut PeriodFacts> {
        if !self.open_periods.contains(&period) || period > self.current_period + LOOKAHEAD_PERIODS {
            return None;
        }
        let index = (period - self.open_periods.start) as usize;
        if index >= self.facts.len() {
            self.facts.resize_with(index + 1, PeriodFacts::default);
        }
        self.facts.get_mut(index)
    }

    pub fn update_periods(&mut self, periods: RangeInclusive<Period>, mut update: impl FnMut(&mut PeriodFacts)) {
        let last_period = (self.current_period + LOOKAHEAD_PERIODS).min(*periods.end());
        for period in self.open_periods.start.max(*periods.start())..self.open_periods.end.min(last_period + 1) {
            self.find_facts(period).map(&mut update);
        }
    }

    /// Drops the open periods that are not within `periods`, and their memory.
    pub fn limit_periods(&mut self, periods: Range<Period>) {
        let Range { start: former_start, end: former_end } = self.open_periods;
        let start = periods.start.clamp(former_start, former_end.max(former_start));
        self.open_periods = start..periods.end.min(former_end).max(start);
        self.facts.drain(..self.facts.len().min((start - former_start) as usize));
        self.facts.truncate((self.open_periods.end - start) as usize);
        self.facts.shrink_to_fit();
    }

    /// Removes the oldest period, if it is before `end_period`.
    #[inline]
    pub fn take_period(&mut self, end_period: Period) -> Option<(Period, PeriodFacts)> {
        let period = (self.open_periods.start < end_period).then(|| self.open_periods.next())??;
        Some((period, self.facts.pop_front().unwrap_or_default()))
    }
}
