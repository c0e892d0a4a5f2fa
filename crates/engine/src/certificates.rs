//! Opens a certificate for a loop: verifies it, and converts it if it was signed under an earlier layout.
//!
//! A replica knows earlier layouts only from its own disk, and accepts them for a loop only until it has saved a
//! certificate of the present one. After that, a replaced key is worthless. A replica without a stored certificate also
//! takes a [`ReportedChange`] from a peer.

use crate::roots::RootCache;
use crate::{Cluster, DropReason, Layout, LoopName, Node};
use arrayvec::ArrayVec;
use quorumloop_controller::{ControllerIdentity, Conversion, ConversionError, Retention, STATE_SIZE_MAX};
use quorumloop_wire::{
    Certificate, Checkpoint, CheckpointId, Digest, LoopId, MerkleTree, NodeId, Period, PublicKey, REPLICA_COUNT,
    ReplicaSet, Time, VerifyingKey,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A layout under which the newest certificates of some loops may have been signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierLayout {
    pub layout: Layout,
    /// The key in `carry_over` for the change from `layout` to the present one.
    pub change_id: String,
    /// The loops for which it is accepted, by their present numbers.
    pub loops: BTreeSet<LoopId>,
}

/// What a peer says about one of its earlier layouts. It names no key and no controller, so a certificate still needs the
/// present replicas' signatures, and those cover the binding that confirms `period_ns`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedChange {
    pub period_ns: Time,
    /// As [`EarlierLayout::change_id`].
    pub change_id: String,
}

/// A peer can choose among too few periods to make the 64-bit binding of another loop or controller match.
const REPORTED_PERIOD_MAX: Time = 1_000_000_000;
const REPORTED_CHANGE_COUNT_MAX: usize = 64;

struct AcceptedChange {
    controller: ControllerIdentity,
    period_ns: Time,
    retention: Option<Retention>,
}

struct AcceptedLayout {
    layout: Layout,
    loops: BTreeSet<LoopId>,
    retention: Option<Retention>,
    keys: BTreeMap<NodeId, VerifyingKey>,
}

fn parse_key(node_id: NodeId, signing: [u8; 32]) -> Option<VerifyingKey> {
    VerifyingKey::new(node_id, &PublicKey { signing, exchange: [0; _] }).ok()
}

fn parse_keys(layout: &Layout) -> BTreeMap<NodeId, VerifyingKey> {
    layout.signing_keys.iter().filter_map(|(&node_id, &key)| Some((node_id, parse_key(node_id, key)?))).collect()
}

impl Layout {
    /// Returns the loops whose entry in `certificates` was signed under this layout.
    pub fn list_certified_loops(
        &self,
        cluster: &Cluster,
        certificates: &BTreeMap<LoopId, Vec<u8>>,
    ) -> BTreeSet<LoopId> {
        let (keys, CertificateOpener { roots, tree, .. }) = (parse_keys(self), &mut CertificateOpener::default());
        let mut is_certified = |loop_id, certificate: Certificate| {
            let find_key = |signer| self.get_replicas(loop_id).get(signer).and_then(|id| Some((*id, keys.get(id)?)));
            self.sites.find_name(loop_id).is_some_and(|name| self.is_certificate_of(name, &certificate))
                && verify_quorum(cluster, &certificate, find_key, roots, tree, &mut || true).is_ok()
        };
        let parsed = certificates.iter().filter_map(|(&id, bytes)| Some((id, Certificate::parse(bytes).ok()?)));
        parsed.filter(|&(loop_id, certificate)| is_certified(loop_id, certificate)).map(|(id, _)| id).collect()
    }

    /// Returns the one of `keys` with which `node_id` signed the newest of `certificates` that has its signature.
    pub fn find_signing_key(
        &self,
        cluster: &Cluster,
        node_id: NodeId,
        keys: &[[u8; 32]],
        certificates: &BTreeMap<LoopId, Vec<u8>>,
    ) -> Option<[u8; 32]> {
        let signed = certificates.values().flat_map(|bytes| Certificate::parse(bytes)).filter_map(|certificate| {
            let signer = self.get_replicas(certificate.checkpoint.loop_id).iter().position(|&id| id == node_id)?;
            Some((certificate, (*certificate.proofs.get(signer)?)?))
        });
        let (certificate, proof) = signed.max_by_key(|(certificate, _)| certificate.checkpoint.period)?;
        let root = proof.compute_root([certificate.statement].into_iter(), &mut MerkleTree::default()).ok()?;
        let has_signed = |key: VerifyingKey| root.verify_signature(&cluster.id, node_id, &key);
        keys.iter().copied().find(|&key| parse_key(node_id, key).is_some_and(has_signed))
    }
}

/// The layouts, other than the present one, under which a node's stored certificates may have been signed.
#[derive(Default)]
pub struct EarlierLayouts {
    layouts: Vec<AcceptedLayout>,
    /// By loop; empty if there is no earlier layout.
    is_accepted: Box<[AtomicBool]>,
    /// The epoch of each stored certificate. A change of the settings starts a later one.
    stored_epochs: BTreeMap<LoopId, Period>,
    /// The operator has discarded the states up to these periods.
    discarded_periods: BTreeMap<LoopId, Period>,
    /// By replica node.
    reported_changes: BTreeMap<NodeId, OnceLock<Vec<AcceptedChange>>>,
}

impl EarlierLayouts {
    /// `certificates` are the stored ones, by their loops' present numbers.
    pub fn new(cluster: &Cluster, layouts: &[EarlierLayout], certificates: &BTreeMap<LoopId, Vec<u8>>) -> Self {
        let open_layout = |EarlierLayout { layout, change_id, loops }| {
            let retention = cluster.carry_over.get(&change_id).copied();
            AcceptedLayout { keys: parse_keys(&layout), layout, loops, retention }
        };
        let find_epoch = |bytes| Some(Certificate::parse_checkpoint(bytes).ok()?.id.epoch);
        let loop_count = if layouts.is_empty() { 0 } else { cluster.get_loop_id_end() };
        Self {
            layouts: layouts.iter().cloned().map(open_layout).collect(),
            is_accepted: (0..loop_count).map(|_| true.into()).collect(),
            discarded_periods: BTreeMap::new(),
            reported_changes: (cluster.shards.iter().flat_map(|shard| &shard.replicas))
                .map(|&id| (id, OnceLock::new()))
                .collect(),
            stored_epochs: certificates.iter().filter_map(|(&id, bytes)| Some((id, find_epoch(bytes)?))).collect(),
        }
    }

    /// Invalidates the certificates of any layout up to `times`, which are by loop name.
    #[must_use]
    pub fn with_discarded_times(self, cluster: &Cluster, times: &BTreeMap<String, Time>) -> Self {
        let find_period = |(name, &time): (&String, _)| {
            let (site_id, name) = name.rsplit_once('/')?;
            let loop_id = cluster.get_sites().find_loop(LoopName::new(site_id, name))?;
            Some((loop_id, cluster.settings.timing.get_period(time)))
        };
        Self { discarded_periods: times.iter().filter_map(find_period).collect(), ..self }
    }

    /// Only the first call for each `peer` has an effect.
    pub fn store_reported_changes(&self, cluster: &Cluster, peer: NodeId, changes: &[ReportedChange]) {
        let accept_change = |change: &ReportedChange| AcceptedChange {
            controller: cluster.program.get_identity(),
            period_ns: change.period_ns,
            retention: cluster.carry_over.get(&change.change_id).copied(),
        };
        let is_valid = |change: &AcceptedChange| {
            (1..=REPORTED_PERIOD_MAX).contains(&change.period_ns) && change.retention != Some(Retention::Nothing)
        };
        if let Some(entry) = self.reported_changes.get(&peer) {
            _ = entry.set(changes.iter().take(REPORTED_CHANGE_COUNT_MAX).map(accept_change).filter(is_valid).collect());
        }
    }

    fn get_reported_changes(&self, peer: NodeId, loop_id: LoopId) -> &[AcceptedChange] {
        let changes = self.reported_changes.get(&peer).and_then(OnceLock::get);
        changes.filter(|_| !self.stored_epochs.contains_key(&loop_id)).map_or(&[], Vec::as_slice)
    }

    fn check_period(&self, checkpoint: Checkpoint) -> Result<Checkpoint, DropReason> {
        let is_kept = Some(&checkpoint.period) > self.discarded_periods.get(&checkpoint.loop_id);
        is_kept.then_some(checkpoint).ok_or(DropReason::OutOfRange)
    }

    /// 0 if there is no earlier layout.
    pub(crate) fn get_state_size_max(&self) -> usize {
        self.layouts.iter().map(|earlier| earlier.layout.state_size.min(STATE_SIZE_MAX)).max().unwrap_or(0)
    }

    fn are_accepted_for(&self, loop_id: LoopId) -> bool {
        self.is_accepted.get(loop_id as usize).is_some_and(|is_accepted| is_accepted.load(Relaxed))
    }

    /// From now on, only certificates of the present layout are valid for `loop_id`.
    pub fn retire_for(&self, loop_id: LoopId) {
        self.is_accepted.get(loop_id as usize).inspect(|is_accepted| is_accepted.store(false, Relaxed));
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum OpenError {
    /// It is malformed, belongs to no known layout of the loop, lacks valid signatures or exceeds the budget.
    Invalid(DropReason),
    /// With the index of its layout among the earlier ones.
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
    /// The index of an earlier layout, and roots that its keys have signed.
    earlier_roots: (usize, RootCache),
    pub(crate) tree: MerkleTree,
}

impl Default for CertificateOpener {
    fn default() -> Self {
        Self { roots: RootCache::new(), earlier_roots: (0, RootCache::new()), tree: MerkleTree::default() }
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
        let (cluster, certificate) = (&*node.cluster, &Certificate::parse(bytes).map_err(DropReason::from)?);
        let (name, layouts) = (cluster.get_loop_name(loop_id), &node.earlier_layouts);
        // A correct peer can hold a certificate of a layout that this replica does not know.
        let mut reason = DropReason::OutOfRange;
        let is_current = cluster.is_current_certificate(loop_id, bytes) && certificate.state.len() == state.len();
        let accepted_layouts = if layouts.are_accepted_for(loop_id) { &layouts.layouts[..] } else { &[] };
        for (index, earlier) in accepted_layouts.iter().enumerate() {
            if !earlier.loops.contains(&loop_id) || !earlier.layout.is_certificate_of(name, certificate) {
                continue;
            }
            if self.earlier_roots.0 != index {
                self.earlier_roots = (index, RootCache::new());
            }
            let replicas = earlier.layout.get_replicas(certificate.checkpoint.loop_id);
            let find_key = |signer: usize| replicas.get(signer).and_then(|id| Some((*id, earlier.keys.get(id)?)));
            match verify_quorum(cluster, certificate, find_key, &mut self.earlier_roots.1, &mut self.tree, may_verify) {
                Ok(()) => {
                    // A change can leave a loop's number, binding and keys as they were.
                    let is_after_change =
                        is_current && Some(&certificate.checkpoint.id.epoch) > layouts.stored_epochs.get(&loop_id);
                    let retention = earlier.retention.filter(|_| !is_after_change);
                    let Layout { controller, period_ns, .. } = &earlier.layout;
                    let checkpoint =
                        convert_certificate(cluster, loop_id, controller, *period_ns, retention, certificate, state)
                            .map_err(|error| OpenError::NotConverted(index, error))?;
                    return Ok((layouts.check_period(checkpoint)?, certificate.get_signers()));
                }
                Err(error) => reason = error,
            }
        }
        if !is_current {
            return Err(reason.into());
        }
        self.verify_present_quorum(node, loop_id, certificate, may_verify)?;
        state.copy_from_slice(certificate.state);
        let mut checkpoint = certificate.checkpoint;
        if cluster.program.end_replaced_latches(state, checkpoint.period, cluster.settings.timing.period_ns) {
            checkpoint.state_digest = Digest::compute(&[state]);
        }
        Ok((layouts.check_period(checkpoint)?, certificate.get_signers()))
    }

    /// As [`Self::open_certificate`], but also accepts the changes that `sender` has reported.
    pub fn open_received_certificate(
        &mut self,
        node: &Node,
        sender: NodeId,
        loop_id: LoopId,
        bytes: &[u8],
        state: &mut [u8],
        may_verify: &mut dyn FnMut() -> bool,
    ) -> Result<(Checkpoint, ReplicaSet), OpenError> {
        let (cluster, result) = (&*node.cluster, self.open_certificate(node, loop_id, bytes, state, may_verify));
        if result != Err(DropReason::OutOfRange.into()) || cluster.is_current_certificate(loop_id, bytes) {
            return result;
        }
        let (name, certificate) =
            (cluster.get_loop_name(loop_id), &Certificate::parse(bytes).map_err(DropReason::from)?);
        let has_binding = |change: &&AcceptedChange| {
            let binding = name.compute_binding(cluster.program.get_fingerprint(), change.period_ns);
            certificate.state.len() == state.len() && certificate.state.ends_with(&binding.to_le_bytes())
        };
        let changes = node.earlier_layouts.get_reported_changes(sender, loop_id);
        let Some(AcceptedChange { controller, period_ns, retention }) = changes.iter().find(has_binding) else {
            return result;
        };
        // A failure is no evidence against `sender`, because the keys or the placement may have changed too.
        self.verify_present_quorum(node, loop_id, certificate, may_verify).or(Err(DropReason::OutOfRange))?;
        let checkpoint = convert_certificate(cluster, loop_id, controller, *period_ns, *retention, certificate, state)
            .or(Err(DropReason::OutOfRange))?;
        Ok((node.earlier_layouts.check_period(checkpoint)?, certificate.get_signers()))
    }

    /// True if `bytes` can be opened without an earlier layout.
    pub fn is_of_present_layout(&mut self, node: &Node, loop_id: LoopId, bytes: &[u8]) -> bool {
        node.cluster.is_current_certificate(loop_id, bytes)
            && Certificate::parse(bytes)
                .is_ok_and(|certificate| self.verify_present_quorum(node, loop_id, &certificate, &mut || true).is_ok())
    }

    fn verify_present_quorum(
        &mut self,
        node: &Node,
        loop_id: LoopId,
        certificate: &Certificate,
        may_verify: &mut dyn FnMut() -> bool,
    ) -> Result<(), DropReason> {
        let replicas = &node.cluster.find_shard(loop_id).ok_or(DropReason::OutOfRange)?.replicas;
        let find_key = |signer: usize| replicas.get(signer).map(|&id| (id, node.keyring.get_verifying_key(id)));
        verify_quorum(&node.cluster, certificate, find_key, &mut self.roots, &mut self.tree, may_verify)
    }
}

/// A quorum of valid signatures suffices, so a certificate outlives the replacement of one signer's key.
fn verify_quorum<'a>(
    cluster: &Cluster,
    certificate: &Certificate,
    find_key: impl Fn(usize) -> Option<(NodeId, &'a VerifyingKey)>,
    roots: &mut RootCache,
    tree: &mut MerkleTree,
    may_verify: &mut dyn FnMut() -> bool,
) -> Result<(), DropReason> {
    let (mut missing_count, mut unverified) =
        (certificate.checkpoint.get_quorum(), ArrayVec::<_, REPLICA_COUNT>::new());
    for (signer, proof) in certificate.proofs.iter().enumerate() {
        let Some((proof, (node_id, key))) = proof.zip(find_key(signer)) else { continue };
        let root = proof.compute_root([certificate.statement].into_iter(), tree)?;
        if roots.has_root(node_id, &root) {
            missing_count = missing_count.saturating_sub(1);
        } else {
            unverified.push((node_id, key, root));
        }
    }
    while missing_count > 0 {
        if unverified.len() < missing_count {
            return Err(DropReason::InvalidSignature);
        }
        if !may_verify() {
            return Err(DropReason::OverBudget);
        }
        let (node_id, key, root) = unverified.remove(0);
        if root.verify_signature(&cluster.id, node_id, key) {
            roots.remember_root(node_id, &root);
            missing_count -= 1;
        }
    }
    Ok(())
}

fn convert_certificate(
    cluster: &Cluster,
    loop_id: LoopId,
    stored_controller: &ControllerIdentity,
    stored_period_ns: Time,
    retention: Option<Retention>,
    certificate: &Certificate,
    state: &mut [u8],
) -> Result<Checkpoint, ConversionError> {
    let conversion = Conversion {
        loop_id,
        stored_controller,
        stored_period_ns,
        period_ns: cluster.settings.timing.period_ns,
        retention,
    };
    // The same binding means the same state, down to the bytes that a conversion resets.
    if cluster.has_current_binding(loop_id, certificate.state) && retention != Some(Retention::Commands) {
        state.copy_from_slice(certificate.state);
    } else {
        cluster.program.convert_state(&conversion, certificate.state, state)?;
    }
    let Checkpoint { id, period, .. } = certificate.checkpoint;
    cluster.program.end_replaced_latches(state, conversion.convert_period(period), conversion.period_ns);
    Ok(Checkpoint {
        loop_id,
        id: CheckpointId { epoch: conversion.convert_period(id.epoch), ..id },
        period: conversion.convert_period(period),
        state_digest: Digest::compute(&[state]),
    })
}
