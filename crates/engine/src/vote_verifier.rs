//! Decides whether a batch of votes is worth verifying, and only then hashes it.

use crate::digest_cache::DigestCache;
use crate::lane::Link;
use crate::link::Datagram;
use crate::roots::RootCache;
use crate::simulation_guard::SimulationGuard;
use crate::vote_demand::VoteDemand;
use crate::{AppliedTrips, Clock, DropReason, Host, Node, Role, Shard, Work};
use quorumloop_wire::{Kind, NodeId, OutputStatement, Period, SignedBatch};
use std::sync::Arc;

/// What the workers of an actuator node use of a lane without taking its lock.
pub struct SharedLane {
    pub demand: VoteDemand,
    pub simulation_guard: SimulationGuard,
    /// By loop.
    pub applied_trips: Arc<[AppliedTrips]>,
}

impl SharedLane {
    pub fn new(node: &Node, shard: &Shard, clock: Clock) -> Self {
        Self {
            demand: VoteDemand::new(shard.loops.len()),
            simulation_guard: SimulationGuard::new(node, clock),
            applied_trips: node.applied_trips[usize::from(shard.id)].clone(),
        }
    }
}

/// One worker's caches.
pub struct VoteVerifier {
    roots: RootCache,
    digests: DigestCache,
    /// The signer and the signature that were checked last.
    last_signature: Option<(NodeId, [u8; 64])>,
}

impl VoteVerifier {
    pub fn new() -> Self {
        Self { roots: RootCache::new(), digests: DigestCache::new(), last_signature: None }
    }

    /// Returns false, without verifying it, if no vote of the batch is needed in `period` or later.
    pub fn verify_batch(
        &mut self,
        node: &Node,
        (shard, shared, link): (&Shard, &SharedLane, &Link),
        datagram: Datagram,
        period: Period,
        host: &mut dyn Host,
    ) -> Result<bool, DropReason> {
        let Role::Replica(replica) = link.role else { return Err(DropReason::Malformed) };
        if datagram.kind != Kind::Outputs && (datagram.kind != Kind::EarlyOutputs || !node.cluster.settings.early_votes)
        {
            return Err(DropReason::Malformed);
        }
        let batch = SignedBatch::parse(datagram.payload)?;
        for statement in batch.get_statements() {
            let vote = OutputStatement::parse(statement)?;
            let loop_index = shard.find_loop_index(vote.loop_id).ok_or(DropReason::OutOfRange)?;
            if vote.setpoints.len() != node.cluster.settings.setpoint_count * size_of::<f32>() {
                return Err(DropReason::Malformed);
            }
            // Even after an application, because that may have been of a second history.
            let is_new_trip = vote.trips.is_tripped() && !shared.applied_trips[loop_index].get_history().is_tripped();
            if vote.period >= period && (is_new_trip || shared.demand.needs_vote(loop_index, replica, vote.period)) {
                let root = self.digests.compute_root(&batch, |count| host.note_work(Work::Hashes(count)))?;
                // A signature is valid for at most one root, so the datagrams of a batch cost at most one verification.
                let signature = (link.peer, root.signature);
                if self.last_signature.replace(signature) == Some(signature) && !self.roots.has_root(link.peer, &root) {
                    return Err(DropReason::InvalidSignature);
                }
                return self.roots.verify_root(node, link.peer, &root, host).map(|()| true);
            }
        }
        Ok(false)
    }
}
