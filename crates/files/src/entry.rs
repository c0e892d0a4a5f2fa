//! The entries of a recording: the nodes' blocks, and what the driver did to the nodes.

use quorumloop_wire::{NodeId, Period, ShardId, Time};

/// A driver emits entries in causal order: a block follows every block whose effects it shows.
#[derive(Clone, Copy, Debug)]
pub enum Entry<'a> {
    /// An encoded `quorumloop_engine::Block`.
    Block { node: NodeId, shard: ShardId, bytes: &'a [u8] },
    /// The tick of this period is time 0. The entry precedes every block from that tick on.
    Start { first_period: Period },
    /// `at` is true time. For a stop it is just before the signal was sent.
    Process { node: NodeId, change: ProcessChange, at: Time },
    /// A node could not record this many blocks of a shard.
    Lost { node: NodeId, shard: ShardId, block_count: u64 },
    /// The last entry of a complete recording.
    End(Usage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessChange {
    Created,
    Killed,
    Paused,
    Resumed,
    /// Its checkpoints could not be written, or not in time.
    DiskAlarm,
}

/// The resources that the nodes used from time 0 on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_core_count: f64,
    pub memory_mib_max: f64,
    /// The largest growth of a node process's resident size after its first second.
    pub memory_growth_mib_max: f64,
}
