//! Constants, and what the rules read of the shard.

use quorumloop_wire::{Period, Time};
use std::ops::Range;

pub const PERIOD_NS: Time = 2_000_000;
/// Δ.
pub const HOP_NS: Time = 200_000;
/// The sensor sources of `droop`. The operator's command is not implemented.
pub const SOURCE_COUNT: usize = 3;
/// Bytes of all frames of one value.
pub const ROW_SIZE: usize = 176;
pub const PEERS: Range<usize> = 1..4;
/// The local frames of the next period, the current one and the 2 before it.
pub const FRAME_PERIODS: usize = 4;
/// Two checkpoint intervals.
pub const LOG_LENGTH: usize = 32;
pub const CHECKPOINT_PERIODS: Period = 16;
/// Logged slots in one reply to a `FETCH`. All but the first must fit in [`DEFERRED_SIZE_PER_LOOP`].
pub const FETCH_SLOT_COUNT: usize = 3;
/// Bytes per peer of messages for slots that have not opened.
pub const DEFERRED_SIZE_PER_LOOP: usize = 512;
/// Bytes that one pass over the rules can send to one peer. More are dropped, as a network would.
pub const OUTBOX_SIZE_PER_LOOP: usize = 768;
/// A link's budget per period, in bytes: about twice what a correct peer sends for a contested slot.
pub const BUDGET_PER_LOOP: usize = 1536;
/// For the headers of a small shard, whose datagrams are mostly empty.
pub const BUDGET_PER_SHARD: usize = 100_000;
/// What a link is charged in addition to the bytes, for work that does not depend on them.
pub const DATAGRAM_CHARGE: usize = 512;
pub const MESSAGE_CHARGE: usize = 128;
/// Per loop in a message's mask: 8 bytes of mask can otherwise cause 64 loops' work.
pub const LOOP_CHARGE: usize = 8;

/// What a link is charged for each slot of one loop that is sent in reply to its `FETCH`.
pub const REPLY_CHARGE: usize = 512;

/// Mechanisms that the benchmark turns off one at a time. All are on by default.
#[derive(Clone, Copy, Debug)]
pub struct Switches {
    /// A `COMMIT(0)` or `DECIDED` for the sender's observation has no column.
    pub implicit_votes: bool,
    /// Frames are hashed 16 at a time.
    pub vector_hashing: bool,
    /// A timer runs the rules only for slots that can depend on it.
    pub skips_idle_slots: bool,
    /// A message to all peers is encoded once.
    pub shares_encoding: bool,
    /// The observation's step runs on a copy of the state before the decision. Otherwise the step runs in place after it.
    pub speculates: bool,
}

impl Default for Switches {
    fn default() -> Self {
        Self {
            implicit_votes: true,
            vector_hashing: true,
            skips_idle_slots: true,
            shares_encoding: true,
            speculates: true,
        }
    }
}

/// The shard's clock and settings.
#[derive(Clone)]
pub struct Context {
    pub period: Period,
    /// Whole hops since the tick.
    pub hop: i64,
    pub frame_ranges: [Range<usize>; SOURCE_COUNT],
    pub switches: Switches,
}
