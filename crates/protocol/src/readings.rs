//! Which peers get an observation with its readings, and which get only the digests.
//!
//! A peer with the same frames needs only digests, which saves two thirds of the traffic. One that lacks a frame could
//! adopt the observation at once if it had the readings, so a peer whose observation recently differed gets them.

use crate::Slot;
use quorumloop_wire::{Body, Input, REPLICA_COUNT, ReplicaSet, ShortValue, Value};

/// How a replica sent its observation.
#[derive(Clone, Copy, Debug, Default)]
pub struct SentObservation {
    /// The peers that did not get the readings.
    pub digest_recipients: ReplicaSet,
    pub is_short: bool,
    /// See [`Timing::is_observation_late`](crate::Timing::is_observation_late).
    pub is_late: bool,
}

impl SentObservation {
    /// Sends the readings of `value` to `readings_recipients`, and the shortest form to the other `peers`.
    #[inline]
    pub fn send_observation<'a>(
        peers: ReplicaSet,
        readings_recipients: ReplicaSet,
        value: &Value,
        is_late: bool,
        find_short_value: impl FnOnce() -> Option<&'a ShortValue>,
        get_input: impl FnOnce() -> Input<'a>,
        send: &mut impl FnMut(ReplicaSet, Body),
    ) -> Self {
        let digest_recipients = peers.remove_replicas(readings_recipients);
        if digest_recipients != peers {
            send(peers.remove_replicas(digest_recipients), Body::Observation(get_input()));
        } else if let Some(&short_value) = find_short_value() {
            send(peers, Body::ShortObservation(short_value));
            return Self { digest_recipients, is_short: true, is_late };
        }
        if !digest_recipients.is_empty() {
            send(digest_recipients, Body::Prepare(0, *value));
        }
        Self { digest_recipients, is_short: false, is_late }
    }
}

#[derive(Clone)]
pub struct ReadingsPolicy {
    /// See [`Settings::readings_periods`](crate::Settings::readings_periods).
    period_count: u32,
    /// Per peer: the periods since its observation last differed.
    ages: [u32; REPLICA_COUNT],
    recipients: ReplicaSet,
}

impl ReadingsPolicy {
    pub fn new(period_count: u32) -> Self {
        Self { period_count, ages: [0; _], recipients: ReplicaSet::from_predicate(|_| period_count > 0) }
    }

    /// Call once per period, with the last decided slot.
    pub fn update_recipients(&mut self, slot: Option<&Slot>, index: usize) {
        let differing_peers = slot.map_or(ReplicaSet::EMPTY, |slot| slot.find_differing_observers(index));
        for (peer, age) in self.ages.iter_mut().enumerate() {
            *age = if differing_peers.contains(peer) { 0 } else { (*age + 1).min(u32::MAX - 1) };
        }
        self.recipients = ReplicaSet::from_predicate(|peer| self.ages[peer] < self.period_count);
    }

    #[inline]
    pub fn get_recipients(&self) -> ReplicaSet {
        self.recipients
    }
}
