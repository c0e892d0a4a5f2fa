//! Drains all nodes' record rings into one causally ordered stream per shard.
//!
//! The rings are the only queue. If the checker falls behind, they fill, and the nodes count the blocks that they lose.

use crate::child::DISK_ALARM_WORD;
use anyhow::Result;
use quorumloop_analysis::monitor::{Monitor, ShardSource};
use quorumloop_engine::{Block, Cluster, Shard};
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_node::{RecordRings, read_system_clock};
use quorumloop_testbed::orchestration::StartDetector;
use quorumloop_wire::{NodeId, Period, ShardId, Time};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A longer batch loads a shard's state into the cache less often. It must stay far below the capacity of a ring.
const BATCH_PERIODS: Period = 20;
/// Shards are this far apart in the recording, which must be less than the margin of a truncated one.
const BATCH_DURATION_MAX: Time = 40_000_000;
/// Batches of a backlog that the threads divide at once. With several, few shards keep all threads busy.
const ROUND_BATCH_COUNT_MAX: Time = 4;
/// Half of what a ring holds.
const OVERLOAD_LAG_PERIODS: Period = 256;
/// A stall makes one round slow, and a lack of CPU time all of them.
const OVERLOAD_ROUND_COUNT: u32 = 3;

/// Tells when the rings will overflow unless the recording ends. A complete check is worth more than a recording with gaps.
struct OverloadDetector {
    lag_max: Time,
    previous_lag: Time,
    /// Consecutive rounds after which the lag was too high and had grown.
    slow_round_count: u32,
}

impl OverloadDetector {
    /// `lag` is how far the drained blocks are behind the clock after a round. Returns true on overload.
    fn note_round(&mut self, lag: Time) -> bool {
        let is_slow = lag > std::mem::replace(&mut self.previous_lag, lag).max(self.lag_max);
        self.slow_round_count = if is_slow { self.slow_round_count + 1 } else { 0 };
        self.slow_round_count >= OVERLOAD_ROUND_COUNT
    }
}

/// One node's ring for one shard, with its next block.
struct Cursor {
    node: NodeId,
    lane_index: usize,
    block: Vec<u8>,
    /// The monotonic time of `block`, if it has not been emitted.
    block_time: Option<Time>,
}

impl Cursor {
    fn peek_time(&mut self, rings: &[RecordRings]) -> Option<Time> {
        if self.block_time.is_none() && rings[usize::from(self.node)].read_block(self.lane_index, &mut self.block) {
            self.block_time = Some(Block::parse(&self.block).map_or(0, |block| block.clock.monotonic));
        }
        self.block_time
    }
}

struct ShardRings<'a> {
    shard: ShardId,
    /// By node id.
    rings: &'a [RecordRings],
    cursors: Vec<Cursor>,
    start_detector: StartDetector,
}

impl<'a> ShardRings<'a> {
    fn new(cluster: &Cluster, shard: &Shard, rings: &'a [RecordRings]) -> Self {
        let start_detector = StartDetector::new(std::slice::from_ref(shard), &cluster.program);
        Self { shard: shard.id, rings, cursors: Vec::new(), start_detector }
    }
}

impl ShardSource for ShardRings<'_> {
    /// Emits the blocks in order of time. That order is causal if `cutoff` has passed, because a node writes a block
    /// before any datagram shows its effect.
    fn drain_entries(&mut self, cutoff: Time, mut sink: impl FnMut(Entry) -> Result<()>) -> Result<()> {
        let Self { shard, rings, .. } = *self;
        for cursor in &self.cursors {
            let block_count = rings[usize::from(cursor.node)].take_lost_count(cursor.lane_index);
            if block_count > 0 {
                sink(Entry::Lost { node: cursor.node, shard, block_count })?;
            }
        }
        while let Some((_, cursor)) = (self.cursors.iter_mut())
            .filter_map(|cursor| Some((cursor.peek_time(rings).filter(|&time| time <= cutoff)?, cursor)))
            .min_by_key(|(time, _)| *time)
        {
            cursor.block_time = None;
            let entry = Entry::Block { node: cursor.node, shard, bytes: &cursor.block };
            self.start_detector.observe_entry(&entry);
            sink(entry)?;
        }
        Ok(())
    }
}

pub struct Collector<'a> {
    rings: &'a [RecordRings],
    /// By shard id.
    shards: Vec<ShardRings<'a>>,
    batch_duration: Time,
    /// The monotonic time up to which all shards are drained.
    drained_until: Time,
    overload_detector: OverloadDetector,
}

impl<'a> Collector<'a> {
    pub fn new(cluster: &Cluster, rings: &'a [RecordRings]) -> Self {
        let mut shards: Vec<_> = cluster.shards.iter().map(|shard| ShardRings::new(cluster, shard, rings)).collect();
        for node in 0..rings.len() as NodeId {
            for (lane_index, shard) in cluster.get_shards_of(node).enumerate() {
                let cursor = Cursor { node, lane_index, block: Vec::new(), block_time: None };
                shards[usize::from(shard.id)].cursors.push(cursor);
            }
        }
        let batch_duration = cluster.settings.timing.get_tick(BATCH_PERIODS).min(BATCH_DURATION_MAX);
        let lag_max = cluster.settings.timing.get_tick(OVERLOAD_LAG_PERIODS);
        let overload_detector = OverloadDetector { lag_max, previous_lag: 0, slow_round_count: 0 };
        Self { rings, shards, batch_duration, overload_detector, drained_until: read_system_clock().monotonic }
    }

    pub fn have_loops_started(&self) -> bool {
        self.shards.iter().all(|shard| shard.start_detector.is_ready())
    }

    /// Sleeps until the time of the next batch has passed.
    pub fn wait_for_batch(&self) {
        let remaining_time = self.drained_until + self.batch_duration - read_system_clock().monotonic;
        std::thread::sleep(Duration::from_nanos(remaining_time.max(0) as u64));
    }

    /// Passes the whole batches before the monotonic time `now` to `monitor`. A backlog is drained batch by batch, so
    /// that every ring regains space at the same rate.
    pub fn drain_rings(&mut self, now: Time, monitor: &mut Monitor) -> Result<()> {
        while self.drained_until + self.batch_duration <= now {
            let batch_count = ((now - self.drained_until) / self.batch_duration).min(ROUND_BATCH_COUNT_MAX);
            let cutoffs: Vec<_> =
                (1..=batch_count).map(|count| self.drained_until + count * self.batch_duration).collect();
            self.drained_until += batch_count * self.batch_duration;
            self.drain_batches(&cutoffs, monitor)?;
            if self.overload_detector.note_round(read_system_clock().monotonic - self.drained_until) {
                monitor.stop_recording();
            }
        }
        Ok(())
    }

    /// Passes all remaining blocks to `monitor`. The nodes must have stopped.
    pub fn drain_remaining_blocks(mut self, monitor: &mut Monitor) -> Result<()> {
        self.overload_detector.lag_max = Time::MAX;
        self.drain_rings(read_system_clock().monotonic, monitor)?;
        self.drain_batches(&[Time::MAX], monitor)
    }

    fn drain_batches(&mut self, cutoffs: &[Time], monitor: &mut Monitor) -> Result<()> {
        monitor.pull_entries(&mut self.shards, cutoffs)?;
        for (node, rings) in (0..).zip(self.rings) {
            let alarm_count = &rings.get_mailbox()[DISK_ALARM_WORD];
            if alarm_count.load(Relaxed) > 0 && alarm_count.swap(0, Relaxed) > 0 {
                let at = read_system_clock().now;
                monitor.push_entry(Entry::Process { node, change: ProcessChange::DiskAlarm, at })?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_analysis::monitor::check_directory;
    use quorumloop_analysis::report::Report;
    use quorumloop_scenario::Scenario;
    use quorumloop_testbed::simulator::Simulator;

    /// Passes a simulated run through rings that are drained every `drain_interval`, and returns its report.
    fn collect_simulation(keys: &str, drain_interval: Time) -> Report {
        let mut registry = quorumloop_controller::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let text = format!("controller = 'droop'\n{keys}");
        let simulator = Simulator::new(&Scenario::parse(&text, "test", &registry).unwrap(), &registry).unwrap();
        let (cluster, directory) = (simulator.setup.cluster.clone(), tempfile::tempdir().unwrap());
        let mut monitor = Monitor::new(&simulator.setup, Some(directory.path()), 3).unwrap();
        let nodes = 0..cluster.public_keys.len() as NodeId;
        let rings: Vec<_> = nodes.map(|node| RecordRings::create(&cluster, node).unwrap()).collect();
        let (mut collector, mut drained_at) = (Collector::new(&cluster, &rings), 0);
        let result = simulator.run_to_end(&mut |entry| match entry {
            Entry::Block { node, shard, bytes } => {
                let time = Block::parse(bytes)?.clock.monotonic;
                if time - drained_at >= drain_interval {
                    drained_at = time;
                    collector.drain_batches(&[2, 1, 0].map(|count| time - count * drain_interval / 3), &mut monitor)?;
                }
                rings[usize::from(node)].write_block(shard.into(), bytes);
                Ok(())
            }
            Entry::End(_) => {
                collector.drain_batches(&[Time::MAX], &mut monitor).and_then(|()| monitor.push_entry(entry))
            }
            _ => monitor.push_entry(entry),
        });
        let report = result.and_then(|()| monitor.finish_report()).unwrap();
        assert!(collector.have_loops_started() && report.is_complete && report.violation_count == 0, "{report}");
        assert_eq!(check_directory(directory.path(), &registry).unwrap(), report);
        report
    }

    #[test]
    fn shards_that_are_drained_in_parallel_are_checked_and_recorded_completely() {
        let keys = "loop_count = 12\nduration_ms = 200\nfault = [{ kind = 'restart', node = 'replica1', at_ms = 50 }]";
        let report = collect_simulation(keys, BATCH_DURATION_MAX);
        assert_eq!((report.applied_count, report.lost_block_count, report.unverified_count), (1200, 0, 0));
        assert!(report.rejoin_periods_max > 0);
    }

    #[test]
    fn a_growing_lag_is_an_overload_and_a_stall_is_not() {
        let find_overload = |lags: &[Time]| {
            let mut detector = OverloadDetector { lag_max: 256, previous_lag: 0, slow_round_count: 0 };
            lags.iter().position(|&lag| detector.note_round(lag))
        };
        assert_eq!(find_overload(&[100, 200, 250, 270, 290, 310]), Some(5));
        assert_eq!(find_overload(&[20, 480, 490, 430, 370, 400, 340, 280, 220]), None);
    }

    #[test]
    fn a_checker_that_falls_behind_loses_blocks_and_says_so() {
        let report = collect_simulation("loop_count = 1\nduration_ms = 4000", 3_000_000_000);
        assert!(report.lost_block_count > 0 && report.unverified_count > 0, "{report}");
        assert!(report.to_string().contains("fell behind"), "{report}");
    }
}
