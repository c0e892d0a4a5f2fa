//! Checks a stream of entries against the five promises, in bounded memory. `README.md` states each check.
//!
//! Shards are independent. Within one, safety is checked as each record arrives, and deadlines some seconds later,
//! once the records that may explain a miss have arrived too.

mod actuation;
mod attribution;
mod commands;
mod condition;
mod coverage;
mod digest_cache;
mod epoch_log;
mod equipment;
mod faults;
mod feedback;
mod findings;
mod frames;
mod history;
mod injected_delays;
mod late_hops;
mod lifetime;
mod liveness;
mod node_state;
mod outcome;
mod probe;
mod recovery;
mod replica;
mod reused_periods;
mod roles;
mod search;
mod shard;
mod signatures;
mod statistics;
mod timeline;
mod timing_evidence;
mod votes;

pub(crate) use coverage::{Coverage, StepMeter, get_true_time};
pub(crate) use outcome::Outcome;
pub(crate) use probe::{Miss, Probe, Reexecution, Step};
pub use statistics::Progress;
pub(crate) use statistics::Statistics;
pub(crate) use timing_evidence::ASYNCHRONY_PERIODS;
pub(crate) use votes::{Vote, VoteStore, hash_output};

use crate::html::TimeSeries;
use crate::manifest::Setup;
use anyhow::{Context, Result};
use quorumloop_engine::Shard;
use quorumloop_files::entry::Entry;
use shard::ShardChecker;

/// Checks one shard.
pub(crate) struct Checker {
    shard: ShardChecker,
    statistics: Statistics,
}

impl Checker {
    /// The checker fills `time_series`, which saves decoding each record again.
    pub fn new(setup: &Setup, shard: &Shard, time_series: Option<TimeSeries>) -> Result<Self> {
        Ok(Self { shard: ShardChecker::new(setup, shard)?, statistics: Statistics::new(time_series) })
    }

    /// `entry` must have passed [`Coverage::note_entry`], and concern this shard or all shards.
    pub fn check_entry(&mut self, entry: Entry) -> Result<()> {
        let statistics = &mut self.statistics;
        match entry {
            Entry::Block { node, shard, bytes } => (self.shard.check_block(node, bytes, statistics))
                .with_context(|| format!("malformed block of {} for shard {shard}", self.shard.get_node_name(node)))?,
            Entry::Start { first_period } => {
                self.shard.start_periods(first_period);
                statistics.time_series.iter_mut().for_each(|time_series| time_series.start_periods(first_period));
            }
            Entry::Process { node, change, at } => self.shard.follow_process(node, change, at, statistics),
            Entry::Generation { node, generation, at } => self.shard.note_generation(node, generation, at, statistics),
            Entry::HostStall { duration, at, .. } => self.shard.note_core_stall(at - duration..=at),
            Entry::Lost { .. } => self.shard.note_lost_blocks(),
            Entry::End(_) => {}
        }
        Ok(())
    }

    pub fn get_probe(&mut self) -> &mut Probe {
        &mut self.statistics.probe
    }

    pub fn get_progress(&self) -> Progress {
        Progress { violation_count: self.shard.get_violation_count(), ..self.statistics.progress }
    }

    pub fn finish_checks(mut self, coverage: &Coverage) -> Statistics {
        self.shard.finish_checks(coverage, &mut self.statistics);
        self.statistics
    }
}
