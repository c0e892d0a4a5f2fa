//! Rate limits that several workers can share without a lock, and what a link's budget is charged for.

use quorumloop_wire::{Kind, MessageGroup, MessageType, SignedBatch, Time};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

// A token of a link's budget represents about 10 ns of work. `journal/link-budget.md` has the measurements.

/// The system call that reads a replica's datagrams, and the visit that follows.
pub const READ_COST: usize = 200;
/// Copying a datagram and checking its MAC.
pub const DATAGRAM_COST: usize = 32;
/// Building and sending a datagram in reply to a `FETCH`.
pub const REPLY_COST: usize = 160;
const GROUP_COST: usize = 8;
/// Each loop in the mask of a group without rows.
const MASK_BIT_COST: usize = 1;
const ROW_COST: usize = 10;
/// A `LOGGED` or a checkpoint statement, which must be hashed.
pub const HASH_COST: usize = 32;
const HASHED_SIZE_PER_TOKEN: usize = 8;
pub const VERIFICATION_COST: usize = 3000;
/// What a read holds is not known before it is made. With this overdraft, a correct peer's reply to `FETCH` fits.
pub const OVERDRAFT_MAX: usize = 8000;

/// Returns the tokens per period by which a replica's input may exceed that of the second busiest peer:
/// a batch of checkpoint signatures, and the first rounds of a contested period.
pub fn get_input_rate(loop_count: usize) -> usize {
    6000 + 48 * loop_count
}

/// Returns the tokens that a replica may use at once: a verification, and about one round. With the overdraft they must
/// take less than Δ, because no vote leaves while a read is stored.
pub fn get_input_burst(loop_count: usize) -> usize {
    5000 + 8 * loop_count
}

/// Returns the tokens for storing a replica's payload, without a verification.
#[inline]
pub fn compute_payload_cost(kind: Kind, payload: &[u8]) -> usize {
    let get_group_cost = |group: MessageGroup| {
        let message_count = group.mask.count_ones() as usize;
        GROUP_COST
            + match group.header.message_type {
                MessageType::CommitObserved | MessageType::DecidedObserved | MessageType::Contested => {
                    MASK_BIT_COST * message_count
                }
                MessageType::Logged => HASH_COST * message_count + group.rows.len() / HASHED_SIZE_PER_TOKEN,
                _ => ROW_COST * message_count,
            }
    };
    match kind {
        Kind::Messages => MessageGroup::decode_all(payload).map(get_group_cost).sum(),
        Kind::Checkpoints => SignedBatch::parse(payload).map_or(0, |batch| HASH_COST * batch.get_statements().len()),
        _ => 0,
    }
}

/// A token bucket, stored as the time at which it is full again. Concurrent spending may go uncounted.
pub struct Budget {
    /// Monotonic.
    full_at: AtomicI64,
    token_interval: Time,
    burst_interval: Time,
}

impl Budget {
    /// Allows `token_count` tokens per `interval`, and `burst_count` at once.
    pub fn new(token_count: usize, interval: Time, burst_count: usize) -> Self {
        let token_interval = (interval / token_count as Time).max(1);
        Self { full_at: AtomicI64::new(0), token_interval, burst_interval: token_interval * (burst_count as Time - 1) }
    }

    /// The monotonic time from which a token is available.
    #[inline]
    pub fn get_ready_time(&self) -> Time {
        self.full_at.load(Relaxed) - self.burst_interval
    }

    /// May overdraw the bucket.
    #[inline]
    pub fn spend_tokens(&self, token_count: usize, now: Time) {
        self.full_at.store(self.full_at.load(Relaxed).max(now) + token_count as Time * self.token_interval, Relaxed);
    }

    /// Leaves no token until the next one is due.
    pub fn empty_bucket(&self, now: Time) {
        self.full_at.fetch_max(now + self.burst_interval + self.token_interval, Relaxed);
    }

    /// True if the bucket is overdrawn by more than [`OVERDRAFT_MAX`].
    #[inline]
    pub fn is_overdrawn(&self, now: Time) -> bool {
        self.get_ready_time() - OVERDRAFT_MAX as Time * self.token_interval > now
    }

    /// The time until the bucket is full.
    #[inline]
    pub fn get_debt(&self, now: Time) -> Time {
        (self.full_at.load(Relaxed) - now).max(0)
    }

    /// Adds the tokens of `duration`.
    #[inline]
    pub fn refund_debt(&self, duration: Time) {
        self.full_at.store(self.full_at.load(Relaxed) - duration, Relaxed);
    }

    #[inline]
    pub fn try_spend_token(&self, now: Time) -> bool {
        self.try_spend_tokens(1, now)
    }

    /// May overdraw the bucket, unless it is empty.
    #[inline]
    pub fn try_spend_tokens(&self, token_count: usize, now: Time) -> bool {
        let is_ready = now >= self.get_ready_time();
        if is_ready {
            self.spend_tokens(token_count, now);
        }
        is_ready
    }
}
