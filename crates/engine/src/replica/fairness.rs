//! Keeps one peer's messages from delaying those of the others.
//!
//! A link's budget has a burst for backlogs, and counts datagrams. A liar could so take most of a period with valid but
//! useless messages. Correct peers send about equally many, so a peer that is far ahead of all others can wait. See
//! `journal/wasted-work.md`.

use quorumloop_wire::{Period, REPLICA_COUNT};

/// The messages of a contested slot with a recovery ballot.
const LEAD_PER_LOOP: usize = 8;
/// A small shard stores this many messages without delay, and may need a peer that lies about only one of its loops.
const LEAD_MIN: usize = 512;
/// One peer may reply with all votes of two slots, and another with a single message.
const LEAD_PER_FETCH: usize = 24;

/// The messages that each peer has delivered to a shard in one period.
pub struct MessageCounts {
    period: Period,
    counts: [usize; REPLICA_COUNT],
    /// The `FETCH`es that the shard has sent in the period.
    fetch_count: usize,
    lead_max: usize,
}

impl MessageCounts {
    pub fn new(loop_count: usize) -> Self {
        Self { period: 0, counts: [0; _], fetch_count: 0, lead_max: LEAD_MIN.max(LEAD_PER_LOOP * loop_count) }
    }

    pub fn set_period(&mut self, period: Period) {
        if std::mem::replace(&mut self.period, period) != period {
            (self.counts, self.fetch_count) = Default::default();
        }
    }

    pub fn add_messages(&mut self, peer: usize, message_count: usize) {
        self.counts[peer] += message_count;
    }

    pub fn add_fetches(&mut self, fetch_count: usize) {
        self.fetch_count += fetch_count;
    }

    pub fn get_count(&self, peer: usize) -> usize {
        self.counts[peer]
    }

    /// True for at most one peer.
    pub fn is_excessive(&self, peer: usize) -> bool {
        let lead_max = self.lead_max + LEAD_PER_FETCH * self.fetch_count;
        (0..REPLICA_COUNT).all(|other| other == peer || self.counts[peer] > self.counts[other] + lead_max)
    }
}
