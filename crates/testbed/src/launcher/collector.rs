//! Drains all nodes' record rings into one causally ordered stream.

use super::child::DISK_ALARM_WORD;
use anyhow::Result;
use quorumloop_engine::{Block, Cluster};
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_node::{RecordRings, read_system_clock};
use quorumloop_wire::{NodeId, ShardId, Time};
use std::sync::atomic::Ordering::Relaxed;

/// One node's ring for one shard, with its next block.
struct Cursor {
    node: NodeId,
    lane_index: usize,
    block: Vec<u8>,
    /// The monotonic time of `block`, if it has not been emitted.
    block_time: Option<Time>,
}

pub struct Collector<'a> {
    rings: &'a [RecordRings],
    /// By shard id.
    cursors: Vec<Vec<Cursor>>,
}

impl Cursor {
    fn peek_time(&mut self, rings: &[RecordRings]) -> Option<Time> {
        if self.block_time.is_none() && rings[usize::from(self.node)].read_block(self.lane_index, &mut self.block) {
            self.block_time = Some(Block::parse(&self.block).map_or(0, |block| block.clock.monotonic));
        }
        self.block_time
    }
}

impl<'a> Collector<'a> {
    pub fn new(cluster: &Cluster, rings: &'a [RecordRings]) -> Self {
        let mut cursors: Vec<Vec<_>> = cluster.shards.iter().map(|_| Vec::new()).collect();
        for node in 0..rings.len() as NodeId {
            for (lane_index, shard) in cluster.get_shards_of(node).enumerate() {
                cursors[usize::from(shard.id)].push(Cursor { node, lane_index, block: Vec::new(), block_time: None });
            }
        }
        Self { rings, cursors }
    }

    /// Emits the blocks up to the monotonic time `cutoff`, which must have passed, each shard's in order of time. That
    /// order is causal, because a node writes a block before any datagram shows its effect.
    pub fn drain_rings(&mut self, cutoff: Time, mut sink: impl FnMut(Entry) -> Result<()>) -> Result<()> {
        for (shard, cursors) in (0 as ShardId..).zip(&mut self.cursors) {
            for cursor in cursors.iter() {
                let block_count = self.rings[usize::from(cursor.node)].take_lost_count(cursor.lane_index);
                if block_count > 0 {
                    sink(Entry::Lost { node: cursor.node, shard, block_count })?;
                }
            }
            while let Some((_, cursor)) = (cursors.iter_mut())
                .filter_map(|cursor| Some((cursor.peek_time(self.rings).filter(|&time| time <= cutoff)?, cursor)))
                .min_by_key(|(time, _)| *time)
            {
                cursor.block_time = None;
                sink(Entry::Block { node: cursor.node, shard, bytes: &cursor.block })?;
            }
        }
        for (node, rings) in (0..).zip(self.rings) {
            let alarm_count = &rings.get_mailbox()[DISK_ALARM_WORD];
            if alarm_count.load(Relaxed) > 0 && alarm_count.swap(0, Relaxed) > 0 {
                sink(Entry::Process { node, change: ProcessChange::DiskAlarm, at: read_system_clock().now })?;
            }
        }
        Ok(())
    }
}
