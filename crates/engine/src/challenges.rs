//! Binds each datagram between replicas to a recent *challenge* of its recipient. Nobody can predict one, so a datagram that
//! the network delays or repeats stops counting, whatever its sender wrote in it.

use crate::constants::CHALLENGE_LIFETIME_PERIODS;
use quorumloop_protocol::CLOCK_REQUEST_PERIODS;
use quorumloop_wire::{Digest, Period, REPLICA_COUNT, ShardId};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// A challenge has the low bits of the period in which it was created, and above them 32 bits of a keyed hash.
const PERIOD_BIT_COUNT: u32 = 30;
const PERIOD_MASK: i64 = (1 << PERIOD_BIT_COUNT) - 1;

#[derive(Default)]
struct PeerChallenges {
    /// The peer's, from its answer to the newest clock request.
    received: AtomicI64,
    received_period: AtomicI64,
    /// The last of this replica's that the peer has returned, so that it is hashed only once.
    verified: AtomicI64,
    /// The tokens of a process increase. Only an answer with one above `answered_token`, up to `requested_token`, is new.
    answered_token: AtomicI64,
    requested_token: AtomicI64,
}

/// Of one replica in one shard. Periods count on its monotonic clock, so no move of the timeline affects them.
pub struct Challenges {
    secret: Digest,
    /// By replica index.
    peers: [PeerChallenges; REPLICA_COUNT],
}

impl Challenges {
    /// `process_secret` must differ in each process.
    pub(crate) fn new(process_secret: &[u8], shard: ShardId) -> Self {
        let secret = Digest::compute(&[process_secret, &shard.to_le_bytes()]);
        Self { secret, peers: Default::default() }
    }

    pub fn create_challenge(&self, period: Period) -> i64 {
        let digest = Digest::compute(&[&self.secret.0, &period.to_le_bytes()]);
        let hash = u32::from_le_bytes(*digest.0.first_chunk().expect("a digest has over 4 bytes"));
        i64::from(hash.max(1)) << PERIOD_BIT_COUNT | period & PERIOD_MASK
    }

    /// True if this process created `challenge` at most [`CHALLENGE_LIFETIME_PERIODS`] before `period`.
    #[inline]
    pub(crate) fn check_challenge(&self, replica: usize, challenge: i64, period: Period) -> bool {
        // Another worker may have read the clock later.
        let (age, verified) = ((period + 1).wrapping_sub(challenge) & PERIOD_MASK, &self.peers[replica].verified);
        if age > CHALLENGE_LIFETIME_PERIODS || challenge == 0 {
            return false;
        }
        if challenge != verified.load(Relaxed) {
            if challenge != self.create_challenge(period + 1 - age) {
                return false;
            }
            verified.store(challenge, Relaxed);
        }
        true
    }

    /// Returns the challenge for a datagram to `replica`, or 0 if it has sent none.
    #[inline]
    pub fn get_peer_challenge(&self, replica: usize) -> i64 {
        self.peers[replica].received.load(Relaxed)
    }

    /// True if a periodic request or its answer was lost. The challenge could then expire after the link has recovered.
    #[inline]
    pub(crate) fn is_renewal_overdue(&self, replica: usize, period: Period) -> bool {
        period - self.peers[replica].received_period.load(Relaxed) > CLOCK_REQUEST_PERIODS + 2
    }

    pub(crate) fn note_request(&self, replica: usize, token: i64) {
        let peer = &self.peers[replica];
        _ = peer.answered_token.compare_exchange(0, token - 1, Relaxed, Relaxed);
        peer.requested_token.fetch_max(token, Relaxed);
    }

    pub(crate) fn store_answer(&self, replica: usize, token: i64, challenge: i64, period: Period) {
        let peer = &self.peers[replica];
        if token <= peer.requested_token.load(Relaxed) && peer.answered_token.fetch_max(token, Relaxed) < token {
            peer.received.store(challenge, Relaxed);
            peer.received_period.store(period, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_challenge_of_this_process_is_valid() {
        let [challenges, earlier] = [b"new", b"old"].map(|secret| Challenges::new(secret, 0));
        let (period, challenge) = (PERIOD_MASK - 5, challenges.create_challenge(PERIOD_MASK - 5));
        let results = [-2, 0, 39, 40].map(|age| challenges.check_challenge(1, challenge, period + age));
        assert_eq!(results, [false, true, true, false]);
        for invalid in [0, challenge + 1, earlier.create_challenge(period), i64::MIN] {
            assert!(!challenges.check_challenge(1, invalid, period + 10), "challenge={invalid}");
        }
    }

    #[test]
    fn a_replayed_answer_does_not_replace_a_challenge() {
        let challenges = Challenges::new(b"new", 0);
        [100, 200].into_iter().for_each(|token| challenges.note_request(1, token));
        let stored = [50, 200, 100, 300].map(|token| {
            challenges.store_answer(1, token, token, 0);
            challenges.get_peer_challenge(1)
        });
        assert_eq!(stored, [0, 200, 200, 200]);
    }
}
