//! Decides whether a batch of votes is worth verifying, and only then hashes it.

use crate::digest_cache::DigestCache;
use crate::lane::Link;
use crate::link::Datagram;
use crate::roots::RootCache;
use crate::vote_demand::VoteDemand;
use crate::{DropReason, Host, Node, Role, Shard, Work};
use quorumloop_wire::{Kind, NodeId, OutputStatement, Period, SignedBatch};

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
        (shard, demand, link): (&Shard, &VoteDemand, &Link),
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
            if vote.period >= period && demand.needs_vote(loop_index, replica, vote.period) {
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
