//! What a run simulates.

use crate::Switches;
use quorumloop_wire::{Period, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Core {
    /// `quorumloop-engine` with one worker, in shards of up to 128 loops.
    Old,
    Columns,
}

/// What the sources of one loop send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sources {
    Consistent,
    /// Each replica gets other readings.
    Divergent,
    /// In half of the periods, each replica gets one of 2 variants of each frame.
    Random,
    /// The same, and in those periods 1 frame in 8 is lost.
    Lossy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Observes other readings than its peers, and sends no `COMMIT` or `DECIDED`.
    Quiet,
    /// Drops and forges votes and statuses per loop and recipient. Only for [`Core::Columns`].
    Equivocation,
}

/// What replica 3 sends in addition, until its budget is spent. Only for [`Core::Columns`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flood {
    /// Messages without rows, each of which names all loops of a block.
    Masks,
    /// The same for the slot after the open one.
    LaterSlots,
    Statuses,
    /// One block's `FETCH` for logged slots per message.
    Fetches,
    /// Full batches of checkpoints, each with the recipient's own statement and another invalid signature.
    Signatures,
    /// Datagrams with one short message.
    Datagrams,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub core: Core,
    pub switches: Switches,

    pub loop_count: usize,
    pub seed: u64,
    /// Periods without faults before the measurement. The old core needs about 100 to start its first epoch.
    pub warmup_period_count: Period,
    pub period_count: Period,
    /// Periods after the measurement in which no datagram is lost or late. Lies go on.
    pub recovery_period_count: Period,
    pub get_sources: fn(usize) -> Sources,
    pub find_liar: fn(usize) -> Option<usize>,
    pub lie: Lie,
    pub flood: Option<Flood>,
    /// The period of the measurement from which replicas 2 and 3 send nothing for a loop, until its end.
    pub find_stall_start: fn(usize) -> Option<Period>,
    /// The loop's step takes 300 us of virtual time on a second worker. Only for [`Core::Columns`].
    pub is_slow: fn(usize) -> bool,
    pub loss_percent: u32,
    /// A hop takes 50 us plus a random time of up to this.
    pub jitter: Time,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            core: Core::Columns,
            switches: Switches::default(),

            loop_count: 512,
            seed: 1,
            warmup_period_count: 0,
            period_count: 32,
            recovery_period_count: 0,
            get_sources: |_| Sources::Consistent,
            find_liar: |_| None,
            lie: Lie::Quiet,
            flood: None,
            find_stall_start: |_| None,
            is_slow: |_| false,
            loss_percent: 0,
            jitter: 0,
        }
    }
}
