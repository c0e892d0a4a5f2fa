//! Opens a certificate for a loop: verifies it, and converts it if it was signed under a [`Predecessor`](crate::Predecessor).
//!
//! A replica accepts predecessors and former keys for a loop only until it has saved a certificate that the loop has signed
//! since the replica's start. After that, a replaced key is worthless.

use crate::roots::RootCache;
use crate::{Cluster, DropReason, Node, Shard};
use arrayvec::ArrayVec;
use quorumloop_controller::ConversionError;
use quorumloop_wire::{
    Certificate, Checkpoint, CheckpointId, Digest, Keyring, LoopId, MerkleTree, NodeId, REPLICA_COUNT, ReplicaSet,
    Root, VerifyingKey,
};

#[derive(Clone, Debug, PartialEq)]
pub enum OpenError {
    /// It is malformed, belongs to no known layout of the loop, lacks valid signatures or exceeds the budget.
    Invalid(DropReason),
    /// With the index of its layout in [`Handover::get_predecessors`](crate::Handover::get_predecessors).
    NotConverted(usize, ConversionError),
}

impl From<DropReason> for OpenError {
    fn from(reason: DropReason) -> Self {
        Self::Invalid(reason)
    }
}

pub struct CertificateOpener {
    /// Roots that a present key has signed.
    pub(crate) roots: RootCache,
    /// Roots that a present or a former key has signed.
    former_roots: RootCache,
    pub(crate) tree: MerkleTree,
}

impl Default for CertificateOpener {
    fn default() -> Self {
        Self { roots: RootCache::new(), former_roots: RootCache::new(), tree: MerkleTree::default() }
    }
}

impl CertificateOpener {
    /// Writes the certified state to `state` in the present terms, and returns its checkpoint and its signers.
    /// `may_verify` is called before each verification of a signature.
    pub fn open_certificate(
        &mut self,
        node: &Node,
        loop_id: LoopId,
        bytes: &[u8],
        state: &mut [u8],
        may_verify: &mut dyn FnMut() -> bool,
    ) -> Result<(Checkpoint, ReplicaSet), OpenError> {
        self.open_from_source(node, (loop_id, bytes), state, may_verify, false)
    }

    /// As [`Self::open_certificate`], for one from a peer. A `RESET` then needs 3 present members, because a former one may
    /// have signed it after the present ones had confirmed a command.
    pub fn open_offered_certificate(
        &mut self,
        node: &Node,
        loop_id: LoopId,
        bytes: &[u8],
        state: &mut [u8],
        may_verify: &mut dyn FnMut() -> bool,
    ) -> Result<(Checkpoint, ReplicaSet), OpenError> {
        self.open_from_source(node, (loop_id, bytes), state, may_verify, true)
    }

    fn open_from_source(
        &mut self,
        node: &Node,
        (loop_id, bytes): (LoopId, &[u8]),
        state: &mut [u8],
        may_verify: &mut dyn FnMut() -> bool,
        is_offered: bool,
    ) -> Result<(Checkpoint, ReplicaSet), OpenError> {
        let (cluster, certificate) = (&*node.cluster, &Certificate::parse(bytes).map_err(DropReason::from)?);
        let shard = cluster.find_shard(loop_id).ok_or(DropReason::OutOfRange)?;
        let (is_settled, accepts_former_members) =
            (node.start_conditions.is_settled(loop_id), !(is_offered && certificate.checkpoint.is_reset()));
        let mut result =
            self.verify_present_certificate(cluster, &node.keyring, loop_id, bytes, certificate, may_verify);
        if result == Err(DropReason::InvalidSignature) && shard.replacement.is_some() {
            // A correct peer can hold a certificate that needs the outgoing member's signature.
            let is_valid = accepts_former_members
                && !is_settled
                && self.is_of_former_members((cluster, shard), &node.keyring, certificate, may_verify);
            result = if is_valid { Ok(()) } else { Err(DropReason::OutOfRange) };
        }
        let Err(mut reason) = result else {
            state.copy_from_slice(certificate.state);
            return Ok((certificate.checkpoint, certificate.get_signers()));
        };
        let Some(handover) = node.handover.as_deref().filter(|_| !is_settled) else {
            return Err(reason.into());
        };
        let is_signed = |node_id, root: &Root| {
            let present_key = shard.replicas.contains(&node_id).then(|| node.keyring.get_verifying_key(node_id));
            let mut keys = present_key.into_iter().chain(handover.former_keys.get(&node_id).into_iter().flatten());
            keys.any(|key| root.verify_signature(&cluster.id, node_id, key))
        };
        for (index, predecessor) in handover.get_predecessors(shard.id).iter().enumerate() {
            if !predecessor.layout.is_certificate_of(loop_id, certificate) {
                continue;
            }
            let (replicas, roots) = (predecessor.layout.get_replicas(loop_id), &mut self.former_roots);
            let has_former_member = replicas.iter().any(|node_id| !shard.replicas.contains(node_id));
            if has_former_member && !accepts_former_members
                || verify_quorum(certificate, replicas, is_signed, roots, &mut self.tree, may_verify).is_err()
            {
                // A correct peer can hold a certificate with a former key that this replica has never had.
                reason = DropReason::OutOfRange;
                continue;
            }
            let conversion = predecessor.create_conversion(loop_id, cluster.settings.timing.period_ns);
            if cluster.has_current_binding(loop_id, certificate.state) {
                state.copy_from_slice(certificate.state);
            } else {
                (handover.convert_state)(&cluster.program, &conversion, predecessor.layout.version, certificate, state)
                    .map_err(|error| OpenError::NotConverted(index, error))?;
            }
            let Checkpoint { id, period, .. } = certificate.checkpoint;
            let checkpoint = Checkpoint {
                loop_id,
                id: CheckpointId { epoch: conversion.convert_period(id.epoch), ..id },
                period: conversion.convert_period(period),
                state_digest: Digest::compute(&[state]),
            };
            return Ok((checkpoint, certificate.get_signers()));
        }
        Err(reason.into())
    }

    /// True if `bytes` can be opened without a predecessor or a former key.
    pub fn is_of_present_layout(&mut self, node: &Node, loop_id: LoopId, bytes: &[u8]) -> bool {
        Certificate::parse(bytes).is_ok_and(|certificate| {
            let (cluster, keyring) = (&node.cluster, &node.keyring);
            self.verify_present_certificate(cluster, keyring, loop_id, bytes, &certificate, &mut || true).is_ok()
        })
    }

    /// As [`Self::is_of_present_layout`], for a client, which also accepts the outgoing member of a replacement. `keyring` has
    /// the keys of the loop's replicas.
    pub fn is_certified(&mut self, cluster: &Cluster, keyring: &Keyring, loop_id: LoopId, bytes: &[u8]) -> bool {
        let (Ok(certificate), Some(shard)) = (&Certificate::parse(bytes), cluster.find_shard(loop_id)) else {
            return false;
        };
        match self.verify_present_certificate(cluster, keyring, loop_id, bytes, certificate, &mut || true) {
            Err(DropReason::InvalidSignature) => {
                self.is_of_former_members((cluster, shard), keyring, certificate, &mut || true)
            }
            result => result.is_ok(),
        }
    }

    /// True if `shard` has a replacement, and a quorum of the members before it has signed `certificate`.
    #[cold]
    fn is_of_former_members(
        &mut self,
        (cluster, shard): (&Cluster, &Shard),
        keyring: &Keyring,
        certificate: &Certificate,
        may_verify: &mut dyn FnMut() -> bool,
    ) -> bool {
        let is_signed = |node_id, root: &Root| match shard.replicas.contains(&node_id) {
            true => root.verify_signature(&cluster.id, node_id, keyring.get_verifying_key(node_id)),
            false => VerifyingKey::new(node_id, &cluster.public_keys[usize::from(node_id)])
                .is_ok_and(|key| root.verify_signature(&cluster.id, node_id, &key)),
        };
        shard.find_former_members().is_some_and(|members| {
            verify_quorum(certificate, &members, is_signed, &mut self.former_roots, &mut self.tree, may_verify).is_ok()
        })
    }

    fn verify_present_certificate(
        &mut self,
        cluster: &Cluster,
        keyring: &Keyring,
        loop_id: LoopId,
        bytes: &[u8],
        certificate: &Certificate,
        may_verify: &mut dyn FnMut() -> bool,
    ) -> Result<(), DropReason> {
        let shard = cluster.find_shard(loop_id).filter(|_| cluster.is_current_certificate(loop_id, bytes));
        let replicas = &shard.ok_or(DropReason::OutOfRange)?.replicas;
        let is_signed =
            |node_id, root: &Root| root.verify_signature(&cluster.id, node_id, keyring.get_verifying_key(node_id));
        verify_quorum(certificate, replicas, is_signed, &mut self.roots, &mut self.tree, may_verify)
    }
}

/// A quorum of valid signatures suffices, so a certificate outlives the replacement of one signer's key.
fn verify_quorum(
    certificate: &Certificate,
    replicas: &[NodeId],
    is_signed: impl Fn(NodeId, &Root) -> bool,
    roots: &mut RootCache,
    tree: &mut MerkleTree,
    may_verify: &mut dyn FnMut() -> bool,
) -> Result<(), DropReason> {
    let (mut missing_count, mut unverified) =
        (certificate.checkpoint.get_quorum(), ArrayVec::<_, REPLICA_COUNT>::new());
    for (proof, &node_id) in certificate.proofs.iter().zip(replicas) {
        let Some(proof) = proof else { continue };
        let root = proof.compute_root([certificate.statement].into_iter(), tree)?;
        if roots.has_root(node_id, &root) {
            missing_count = missing_count.saturating_sub(1);
        } else {
            unverified.push((node_id, root));
        }
    }
    while missing_count > 0 {
        if unverified.len() < missing_count {
            return Err(DropReason::InvalidSignature);
        }
        if !may_verify() {
            return Err(DropReason::OverBudget);
        }
        let (node_id, root) = unverified.remove(0);
        if is_signed(node_id, &root) {
            roots.remember_root(node_id, &root);
            missing_count -= 1;
        }
    }
    Ok(())
}
