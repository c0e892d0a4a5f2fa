//! A replica's memory of its answers to signed commands, by which a refused one stays refused when anyone repeats it.

use super::LEAD_TIME_MAX_S;
use super::messages::Refusal;
use quorumloop_wire::{Digest, PublicKey};
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

/// After this, the activation of every command that could have been accepted has passed.
const RETENTION_TIME: Duration = Duration::from_secs(2 * LEAD_TIME_MAX_S as u64);

pub(super) struct Answers {
    /// By the digest of a verified message and its signature. `None` is an acceptance.
    by_digest: HashMap<Digest, Option<Refusal>>,
    /// Oldest first.
    arrivals: VecDeque<(Instant, Digest)>,
    /// An answer from before this may be missing, because the process started or the key was replaced.
    pub complete_since: Instant,
    operator_key: PublicKey,
    key_used_at: Instant,
}

impl Answers {
    pub fn new(operator_key: PublicKey) -> Self {
        let now = Instant::now();
        Self {
            by_digest: HashMap::new(),
            arrivals: VecDeque::new(),
            complete_since: now,
            operator_key,
            key_used_at: now,
        }
    }

    /// Call it before each verification. Commands that were refused under another key may be valid under this one.
    /// Accepted ones stay so.
    pub fn set_operator_key(&mut self, operator_key: PublicKey) {
        if operator_key != self.operator_key {
            self.by_digest.retain(|_, answer| answer.is_none());
            self.arrivals.retain(|(_, digest)| self.by_digest.contains_key(digest));
            (self.operator_key, self.complete_since) = (operator_key, self.key_used_at);
        }
        self.key_used_at = Instant::now();
    }

    pub fn find_answer(&self, digest: &Digest) -> Option<&Option<Refusal>> {
        self.by_digest.get(digest)
    }

    pub fn store_answer(&mut self, digest: Digest, answer: Option<Refusal>) {
        while let Some((_, expired)) = self.arrivals.pop_front_if(|(time, _)| time.elapsed() > RETENTION_TIME) {
            self.by_digest.remove(&expired);
        }
        if self.by_digest.insert(digest, answer).is_none() {
            self.arrivals.push_back((Instant::now(), digest));
        }
    }
}
