//! Validates the ids and times of entries, and tracks what concerns the whole run.

use crate::manifest::{Driver, Manifest, Setup};
use crate::report::HostStalls;
use anyhow::{Context, Result, ensure};
use quorumloop_engine::{Block, Clock};
use quorumloop_files::entry::{Entry, ProcessChange, Usage};
use quorumloop_scenario::FaultKind;
use quorumloop_wire::{NodeId, Period, ShardId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Keeps sums of times from overflowing.
const TIME_LIMIT: Time = 3 << 60;
/// When a recording ends early, some nodes' records of the last moments are missing.
const CUT_MARGIN: Time = 50_000_000;

/// The time of `clock` without injected steps, as far as the manifest allows.
pub fn get_true_time(manifest: &Manifest, clock: Clock) -> Time {
    manifest.monotonic_offset.map_or(clock.now, |offset| clock.monotonic + offset)
}

/// Measures how far a scenario's clock steps have put a node's timeline from true time.
#[derive(Clone, Copy)]
pub struct StepMeter {
    /// `None` if the scenario steps no clock. The manifest's offset is exact to a few microseconds only, which is
    /// enough to move an application past its deadline.
    monotonic_offset: Option<Time>,
    is_scenario: bool,
}

impl StepMeter {
    pub fn new(setup: &Setup) -> Self {
        let has_step = setup.scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::ClockOffset(_)));
        Self {
            monotonic_offset: setup.manifest.monotonic_offset.filter(|_| has_step),
            is_scenario: setup.manifest.monotonic_offset.is_some(),
        }
    }

    #[inline]
    pub fn measure_offset(self, clock: Clock) -> Time {
        self.monotonic_offset.map_or(0, |offset| clock.get_offset() - offset)
    }

    /// As [`Self::measure_offset`], but includes a shift that a slow clock request has caused.
    #[inline]
    pub fn measure_block(self, block: &Block) -> Time {
        if self.monotonic_offset.is_none() && self.is_scenario { block.shift } else { self.measure_offset(block.clock) }
    }
}

pub struct Coverage {
    setup: Setup,
    /// Empty until the start.
    pub scheduled_periods: Range<Period>,
    latest_time: Time,
    pub usage: Option<Usage>,
    pub lost_block_count: u64,
    pub disk_alarm_nodes: BTreeSet<NodeId>,
    pub core_stalls: BTreeMap<u16, HostStalls>,
    /// The newest that each node has had.
    generations: BTreeMap<NodeId, u32>,
    /// By generation: when it first reached each node that had recorded an earlier one.
    pub arrival_times: BTreeMap<u32, BTreeMap<NodeId, Time>>,
}

impl Coverage {
    pub fn new(setup: &Setup) -> Result<Self> {
        let offset = setup.manifest.monotonic_offset.unwrap_or(0);
        ensure!((-TIME_LIMIT..TIME_LIMIT).contains(&offset), "monotonic_offset is {offset}, which is out of range");
        Ok(Self {
            setup: setup.clone(),
            scheduled_periods: 0..0,
            latest_time: 0,
            usage: None,
            lost_block_count: 0,
            disk_alarm_nodes: BTreeSet::new(),
            core_stalls: BTreeMap::new(),
            generations: BTreeMap::new(),
            arrival_times: BTreeMap::new(),
        })
    }

    pub fn note_entry(&mut self, entry: &Entry) -> Result<()> {
        match *entry {
            Entry::Block { node, shard, bytes } => {
                self.check_role(node, shard)?;
                let clock = Block::parse(bytes).context("malformed block header")?.clock;
                self.note_time(get_true_time(&self.setup.manifest, clock))?;
            }
            Entry::Start { first_period } => {
                ensure!(self.scheduled_periods.is_empty(), "the start occurs twice");
                let is_valid = (1..TIME_LIMIT / self.setup.scenario.timing.period_ns).contains(&first_period);
                ensure!(is_valid, "first_period is {first_period}, which is out of range");
                self.scheduled_periods = first_period..first_period + self.setup.scenario.get_period_count();
            }
            Entry::Process { node, change, at } => {
                self.note_time(at)?;
                self.disk_alarm_nodes.extend((change == ProcessChange::DiskAlarm).then_some(node));
            }
            Entry::Lost { node, shard, block_count } => {
                self.check_role(node, shard)?;
                self.lost_block_count = self.lost_block_count.saturating_add(block_count);
            }
            Entry::Generation { node, generation, at } => {
                self.note_time(at)?;
                ensure!(usize::from(node) < self.setup.manifest.nodes.len(), "node {node} is not in the manifest");
                let newest = self.generations.entry(node).or_insert(generation);
                let is_reached = |number: &u32| (*newest < *number) && *number <= generation;
                if *newest < generation {
                    for number in self.setup.get_revisions().map(|revision| revision.generation).filter(is_reached) {
                        self.arrival_times.entry(number).or_default().insert(node, at);
                    }
                    *newest = generation;
                }
            }
            Entry::HostStall { core, duration, at } => {
                ensure!(at < TIME_LIMIT && duration <= at, "a host stall of {duration} ns until {at} is out of range");
                if self.scheduled_periods.contains(&self.setup.scenario.timing.get_period(at - duration)) {
                    let stalls = self.core_stalls.entry(core).or_default();
                    stalls.longest_us = stalls.longest_us.max(duration / 1000);
                    stalls.total_us = stalls.total_us.saturating_add(duration / 1000);
                }
            }
            Entry::End(usage) => self.usage = Some(usage),
        }
        Ok(())
    }

    /// Adds what `other` has noted of `Block` and `Lost` entries.
    pub fn merge_blocks(&mut self, other: &Self) {
        self.latest_time = self.latest_time.max(other.latest_time);
        self.lost_block_count = self.lost_block_count.saturating_add(other.lost_block_count);
    }

    fn check_role(&self, node: NodeId, shard_id: ShardId) -> Result<()> {
        let cluster = &self.setup.cluster;
        let has_role =
            cluster.find_shard_index(shard_id).is_some_and(|index| self.setup.has_role(&cluster.shards[index], node));
        ensure!(has_role, "{} has no role in shard {shard_id}", self.setup.get_node_name(node));
        Ok(())
    }

    fn note_time(&mut self, time: Time) -> Result<()> {
        ensure!((0..TIME_LIMIT).contains(&time), "the time {time} is out of range");
        self.latest_time = self.latest_time.max(time);
        Ok(())
    }

    /// The periods for which all records are in the stream.
    pub fn get_checked_periods(&self) -> Range<Period> {
        let (timing, Range { start, end }) = (self.setup.scenario.timing, self.scheduled_periods.clone());
        // If every node is stopped, no block shows that the time passed. A simulation always reaches its end.
        let has_ended = self.setup.manifest.driver == Driver::Simulate || self.latest_time >= timing.get_tick(end);
        if has_ended && self.usage.is_some() {
            return start..end;
        }
        start..timing.get_period(self.latest_time - CUT_MARGIN).clamp(start, end)
    }

    pub fn is_complete(&self) -> bool {
        let periods = self.get_checked_periods();
        self.usage.is_some() && !periods.is_empty() && periods == self.scheduled_periods
    }
}
