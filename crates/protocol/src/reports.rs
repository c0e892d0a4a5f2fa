//! The newest `REPORT` of each peer.

use crate::{REPORT_LIFETIME_PERIODS, Timing};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Checkpoint, CheckpointId, Digest, EpochProposal, History, REPLICA_COUNT, REPORT_CHECKPOINT_COUNT_MAX, ReplicaSet,
    Report, Time,
};

/// Times are monotonic.
#[derive(Clone)]
pub struct StoredReport {
    /// Since when the peer has reported without a gap.
    pub first_received_at: Time,
    received_at: Time,
    pub open_slot: CheckpointId,
    pub is_voting: bool,
    /// `None` if the peer claims to have restarted.
    pub history: Option<History>,
    pub certified: CheckpointId,
    pub proposal: Option<EpochProposal>,
    checkpoints: ArrayVec<Checkpoint, REPORT_CHECKPOINT_COUNT_MAX>,
}

#[derive(Clone, Default)]
pub struct Reports([Option<StoredReport>; REPLICA_COUNT]);

impl Reports {
    pub fn store_report(&mut self, peer: usize, open_slot: CheckpointId, is_voting: bool, report: &Report, now: Time) {
        self.0[peer] = Some(StoredReport {
            first_received_at: self.0[peer].as_ref().map_or(now, |stored| stored.first_received_at),
            received_at: now,
            open_slot,
            is_voting,
            history: report.status.decode_history(),
            certified: report.certified,
            proposal: report.proposal,
            checkpoints: report.get_checkpoints().collect(),
        });
    }

    /// Call before using or storing a report.
    pub fn expire_reports(&mut self, timing: Timing, now: Time) {
        for report in &mut self.0 {
            report.take_if(|report| now - report.received_at > REPORT_LIFETIME_PERIODS * timing.period_ns);
        }
    }

    pub fn find_report(&self, peer: usize) -> Option<&StoredReport> {
        self.0[peer].as_ref()
    }

    /// The peers whose report satisfies `predicate`.
    pub fn select_peers(&self, predicate: impl Fn(&StoredReport) -> bool) -> ReplicaSet {
        ReplicaSet::from_predicate(|peer| self.find_report(peer).is_some_and(&predicate))
    }

    pub fn find_vouchers(&self, checkpoint: &Checkpoint) -> ReplicaSet {
        self.select_peers(|report| report.checkpoints.contains(checkpoint))
    }

    pub fn find_state_vouchers(&self, state_digest: Digest) -> ReplicaSet {
        self.select_peers(|report| report.checkpoints.iter().any(|checkpoint| checkpoint.state_digest == state_digest))
    }

    /// Returns the time since which 2 peers have reported, which makes a quorum with this replica.
    pub fn find_quorum_time(&self) -> Option<Time> {
        let mut times: ArrayVec<_, REPLICA_COUNT> =
            self.0.iter().flatten().map(|report| report.first_received_at).collect();
        times.sort_unstable();
        times.get(1).copied()
    }
}
