//! The newest `REPORT` of each peer about one loop.

use crate::{REPORT_LIFETIME_PERIODS, Timing};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Checkpoint, CheckpointId, Digest, EpochProposal, History, REPLICA_COUNT, REPORT_CHECKPOINT_COUNT_MAX, ReplicaSet,
    Report, STATUS_SIZE_MAX, SlotId, Status, Time, ValueTag,
};

/// Times are monotonic.
#[derive(Clone)]
pub struct StoredReport {
    peer: usize,
    /// Since when the peer has reported without a gap.
    first_received_at: Time,
    received_at: Time,
    pub open_slot: SlotId,
    pub is_voting: bool,
    /// The peer claims that it may have forgotten its votes.
    pub has_restarted: bool,
    pub certified: CheckpointId,
    pub proposal: Option<EpochProposal>,
    /// The peer's open slot was later than this replica's, so `bytes` has its tags instead of its status.
    is_ahead: bool,
    bytes: ArrayVec<u8, STATUS_SIZE_MAX>,
    checkpoints: ArrayVec<Checkpoint, REPORT_CHECKPOINT_COUNT_MAX>,
}

impl StoredReport {
    pub fn decode_history(&self) -> Option<History> {
        Status::from_bytes(Some(&self.bytes).filter(|_| !self.is_ahead)?).decode_history()
    }

    pub fn get_tags(&self) -> impl Iterator<Item = ValueTag> {
        ValueTag::decode_tags(if self.is_ahead { &self.bytes } else { &[] })
    }
}

#[derive(Clone, Default)]
pub struct Reports(ArrayVec<StoredReport, { REPLICA_COUNT - 1 }>);

impl Reports {
    pub fn store_report(&mut self, peer: usize, open_slot: SlotId, is_ahead: bool, report: &Report, now: Time) {
        let bytes = if is_ahead { report.tags } else { report.status.as_bytes() };
        let first_received_at = self.find_report(peer).map_or(now, |stored| stored.first_received_at);
        self.0.retain(|stored| stored.peer != peer);
        self.0.push(StoredReport {
            peer,
            first_received_at,
            received_at: now,
            open_slot,
            is_voting: report.is_voting,
            has_restarted: report.status.decode_history().is_none(),
            certified: report.certified,
            proposal: report.proposal,
            is_ahead,
            bytes: bytes.iter().copied().take(STATUS_SIZE_MAX).collect(),
            checkpoints: report.get_checkpoints().collect(),
        });
    }

    /// Call before using or storing a report.
    pub fn expire_reports(&mut self, timing: Timing, now: Time) {
        self.0.retain(|report| now - report.received_at <= REPORT_LIFETIME_PERIODS * timing.period_ns);
    }

    pub fn find_report(&self, peer: usize) -> Option<&StoredReport> {
        self.0.iter().find(|report| report.peer == peer)
    }

    pub fn get_reports(&self, peers: ReplicaSet) -> impl Iterator<Item = &StoredReport> + Clone {
        peers.iter().filter_map(|peer| self.find_report(peer))
    }

    /// The peers whose report satisfies `predicate`.
    pub fn select_peers(&self, predicate: impl Fn(&StoredReport) -> bool) -> ReplicaSet {
        self.0.iter().filter(|report| predicate(report)).map(|report| report.peer).collect()
    }

    pub fn find_vouchers(&self, checkpoint: &Checkpoint) -> ReplicaSet {
        self.select_peers(|report| report.checkpoints.contains(checkpoint))
    }

    pub fn find_state_vouchers(&self, state_digest: Digest) -> ReplicaSet {
        self.select_peers(|report| report.checkpoints.iter().any(|checkpoint| checkpoint.state_digest == state_digest))
    }

    /// Returns the time since which 2 peers have reported, which makes a quorum with this replica.
    pub fn find_quorum_time(&self) -> Option<Time> {
        let mut times: ArrayVec<_, REPLICA_COUNT> = self.0.iter().map(|report| report.first_received_at).collect();
        times.sort_unstable();
        times.get(1).copied()
    }
}
