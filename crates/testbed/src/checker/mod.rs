//! Checks a stream of entries against the five promises, in bounded memory. `docs/recordings.md` states each check.
//!
//! Shards are independent. Within one, safety is checked as each record arrives, and deadlines some seconds later,
//! once the records that may explain a miss have arrived too.

mod actuation;
mod attribution;
mod coverage;
mod epoch_log;
mod faults;
mod findings;
mod frames;
mod history;
mod liveness;
mod probe;
mod recovery;
mod replica;
mod shard;
mod signatures;
mod statistics;
mod timeline;
mod timing_evidence;
mod votes;

pub(crate) use coverage::{Coverage, get_true_time};
pub(crate) use epoch_log::Outcome;
pub(crate) use probe::{Miss, Probe, Reexecution, Step};
pub(crate) use statistics::Statistics;
pub(crate) use timing_evidence::ASYNCHRONY_PERIODS;
pub(crate) use votes::{Vote, VoteStore, hash_output};

use crate::manifest::Setup;
use crate::monitor::Progress;
use crate::scenario::get_node_name;
use anyhow::{Context, Result};
use quorumloop_files::entry::Entry;
use quorumloop_wire::REPLICA_COUNT;
use shard::ShardChecker;

/// Bit `i` represents loop `i` of a shard.
type LoopMask = u128;

/// Indexes a shard's nodes: the replicas by replica index, then these two.
type RoleIndex = usize;
const SENSOR_ROLE: RoleIndex = REPLICA_COUNT;
const ACTUATOR_ROLE: RoleIndex = REPLICA_COUNT + 1;
const ROLE_COUNT: usize = REPLICA_COUNT + 2;

/// Checks every `stride`-th shard.
pub(crate) struct Checker {
    shards: Vec<ShardChecker>,
    stride: usize,
    statistics: Statistics,
}

impl Checker {
    pub fn new(setup: &Setup, first_shard: usize, stride: usize) -> Result<Self> {
        let shards = setup.cluster.shards.iter().skip(first_shard).step_by(stride);
        let shards = shards.map(|shard| ShardChecker::new(setup, shard)).collect::<Result<_>>()?;
        Ok(Self { shards, stride, statistics: Statistics::default() })
    }

    /// `entry` must have passed [`Coverage::note_entry`], and concern one of this checker's shards or all shards.
    pub fn check_entry(&mut self, entry: Entry) -> Result<()> {
        let statistics = &mut self.statistics;
        match entry {
            Entry::Block { node, shard, bytes } => self.shards[usize::from(shard) / self.stride]
                .check_block(node, bytes, statistics)
                .with_context(|| format!("malformed block of {} for shard {shard}", get_node_name(node)))?,
            Entry::Start { first_period } => self.shards.iter_mut().for_each(|shard| shard.start_periods(first_period)),
            Entry::Process { node, change, at } => {
                self.shards.iter_mut().for_each(|shard| shard.note_process_change(node, change, at, statistics))
            }
            Entry::Lost { shard, .. } => self.shards[usize::from(shard) / self.stride].note_lost_blocks(),
            Entry::End(_) => {}
        }
        Ok(())
    }

    pub fn get_probe(&mut self) -> &mut Probe {
        &mut self.statistics.probe
    }

    pub fn get_progress(&self) -> Progress {
        let violation_count = self.shards.iter().map(ShardChecker::get_violation_count).sum();
        Progress { violation_count, ..self.statistics.progress }
    }

    pub fn finish(mut self, coverage: &Coverage) -> Statistics {
        self.shards.into_iter().for_each(|shard| shard.finish(coverage, &mut self.statistics));
        self.statistics
    }
}
