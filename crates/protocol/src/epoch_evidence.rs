//! Whether a replica may give up its certificate for one with a higher id.
//!
//! Clocks give the epochs their numbers, so a higher or an equal one can be of an *abandoned* history: the other replicas have lost or never had it,
//! and have gone on at an earlier or the same time. See `journal/abandoned-timelines.md`, and `IsCredible` in `verification/model/Lineage.tla`.

use crate::checkpoints::Checkpoints;
use crate::lineage::Offer;
use crate::reports::Reports;
use crate::{EVIDENCE_PERIODS, Effects};
use quorumloop_wire::{Digest, ReplicaSet, Time, WEAK_QUORUM_SIZE};

/// What a stalled replica knows about its peers' certificates in one loop.
pub struct EpochEvidence<'a> {
    pub checkpoints: &'a Checkpoints,
    pub reports: &'a Reports,
    pub peers: ReplicaSet,
    /// The peers whose certificates the attempt does not leave out.
    pub senders: ReplicaSet,
    /// Monotonic.
    pub now: Time,
}

impl EpochEvidence<'_> {
    /// Returns the offer of `peer` if it is newer than this replica's certificate.
    pub fn find_newer_offer(&self, peer: usize) -> Option<&Offer> {
        let offer = self.checkpoints.vouchers.find_offer(peer, EVIDENCE_PERIODS, self.now)?;
        (offer.checkpoint.id > self.checkpoints.certified.id).then_some(offer)
    }

    /// True if the state with `state_digest` may replace this replica's certificate. One peer alone cannot make it lose a saved
    /// command so.
    pub fn is_credible_state(&self, state_digest: Digest, effects: &impl Effects) -> bool {
        let certified = self.checkpoints.certified;
        if state_digest == certified.state_digest || self.checkpoints.signers.is_empty() {
            return true;
        }
        // One of 2 such peers is correct, and has compared the state with a certificate that has this replica's confirmed commands.
        let witnesses = self.reports.select_peers(|report| {
            report.certified > certified.id && report.proposal.is_some_and(|it| it.state_digest == state_digest)
        });
        let has_state = |peer| self.find_newer_offer(peer).is_some_and(|it| it.checkpoint.state_digest == state_digest);
        witnesses.len() >= WEAK_QUORUM_SIZE
            || self.peers.iter().any(|peer| has_state(peer) && self.has_credible_offer(peer, effects))
    }

    /// Returns the peers whose offers are of a state that is not credible.
    pub fn select_conflicting_peers(&self, effects: &impl Effects) -> ReplicaSet {
        ReplicaSet::from_predicate(|peer| {
            self.find_newer_offer(peer).is_some_and(|it| !self.is_credible_state(it.checkpoint.state_digest, effects))
        })
    }

    fn has_credible_offer(&self, peer: usize, effects: &impl Effects) -> bool {
        let Some(offer) = self.find_newer_offer(peer) else { return false };
        if self.checkpoints.vouchers.has_signed_reset(&offer.checkpoint) {
            return true;
        }
        let lineage = effects.read_lineage(self.checkpoints.get_certified_state());
        let own = Offer { checkpoint: self.checkpoints.certified, lineage };
        let other_peers = self.peers.remove_replica(peer);
        // A second peer that is ahead of this replica has its confirmed commands, unless that peer is the faulty one.
        let witnesses = other_peers.iter().filter_map(|other| self.find_newer_offer(other));
        let mut continued_offers = witnesses.chain([&own]).filter(|earlier| offer.continues_offer(earlier)).peekable();
        if continued_offers.peek().is_none() {
            return false;
        }
        // Without a further command, either state has all confirmed ones. That of 3 replicas more likely has the controller's last trip.
        let is_earlier_epoch = |epoch| (1..offer.checkpoint.id.epoch).contains(&epoch);
        let earlier_peers = self.reports.select_peers(|report| is_earlier_epoch(report.certified.epoch));
        let is_outvoted = other_peers.iter().all(|other| earlier_peers.contains(other) && self.senders.contains(other));
        !is_outvoted || continued_offers.all(|earlier| earlier.lineage.last() != offer.lineage.last())
    }
}
