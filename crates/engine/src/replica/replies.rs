//! How much one visit may reply to each peer's `FETCH`es.

use crate::Host;
use crate::lane::Lane;
use quorumloop_wire::{REPLICA_COUNT, Time};

/// Bytes of certificates and readings, by replica index.
#[derive(Default)]
pub struct ReplySizes {
    pub allowed: [usize; REPLICA_COUNT],
    pub allows_certificates: [bool; REPLICA_COUNT],
    pub used: [usize; REPLICA_COUNT],
}

impl ReplySizes {
    /// Call before the visit.
    pub fn claim_allowances(&mut self, lane: &Lane<()>, now: Time, host: &mut dyn Host) {
        for (peer, link, pacer) in lane.get_requesting_links() {
            if now >= link.reply_budget.get_ready_time() {
                self.allowed[peer] = pacer.claim_allowance(now, host);
                self.allows_certificates[peer] = pacer.allows_certificates(lane.timeline.convert_monotonic_time(now));
            }
        }
    }

    /// Call once the visit's messages are sent.
    pub fn release_allowances(&mut self, lane: &Lane<()>, host: &mut dyn Host) {
        let Self { allowed, used, .. } = std::mem::take(self);
        for (peer, _, pacer) in lane.select_paced_links(|peer| allowed[peer] > 0) {
            pacer.release_allowance(
                lane.shard.id,
                used[peer],
                lane.timeline.convert_monotonic_time(host.read_clock().monotonic),
            );
        }
    }
}
