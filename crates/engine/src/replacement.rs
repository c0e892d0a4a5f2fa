//! Replaces one member of a running shard, in three generations of its descriptor. The crate's README has the rules, and
//! `verification/model/Replacement.tla` their model.

use crate::{CertificateOpener, Cluster, Node, Replacement, Shard};
use quorumloop_wire::{
    Certificate, Checkpoint, CheckpointId, Keyring, Kind, LoopId, NodeId, ShardId, WEAK_QUORUM_SIZE,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The members with which a node runs a shard, or which it knows to run it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    member_generation: u32,
    replicas: Vec<NodeId>,
}

impl Shard {
    /// Disconnects the member `index`. `generation` is that of the new descriptor. [`assign_ports`](crate::assign_ports) must follow.
    ///
    /// The other 3 members must be voting, and must have saved a certificate since the last replacement.
    pub fn start_replacement(&mut self, index: usize, incoming: NodeId, generation: u32) {
        // A member that was never admitted has never voted, so the one before it still has to acknowledge.
        let pending = self.replacement.filter(|replacement| replacement.index == index && !replacement.is_admitted);
        let outgoing = pending.map_or(self.replicas[index], |replacement| replacement.outgoing);
        self.first_replicas.get_or_insert_with(|| self.replicas.clone());
        (self.replicas[index], self.member_generation) = (incoming, generation);
        self.replacement = Some(Replacement { index, outgoing, is_admitted: false });
    }

    /// The disk of the incoming member must have the result of [`JoinEvidence::select_certificates`].
    pub fn admit_incoming(&mut self) {
        self.replacement.iter_mut().for_each(|replacement| replacement.is_admitted = true);
    }

    /// Revokes the outgoing member's key. The incoming one must be voting, and 3 members must have saved a certificate since.
    pub fn end_replacement(&mut self) {
        self.replacement = None;
    }

    pub fn find_incoming(&self) -> Option<NodeId> {
        self.replacement.map(|replacement| self.replicas[replacement.index])
    }

    /// True if `node_id` runs a replica of the shard.
    #[inline]
    pub fn has_member(&self, node_id: NodeId) -> bool {
        let is_waiting =
            |replacement: Replacement| !replacement.is_admitted && self.replicas[replacement.index] == node_id;
        self.replicas.contains(&node_id) && !self.replacement.is_some_and(is_waiting)
    }

    /// The 3 members that a replacement keeps; all 4 without one.
    pub fn get_remaining_members(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().copied().filter(|&node_id| Some(node_id) != self.find_incoming())
    }

    /// By replica index; `None` without a replacement.
    pub fn find_former_members(&self) -> Option<Vec<NodeId>> {
        let (Replacement { index, outgoing, .. }, mut members) = (self.replacement?, self.replicas.clone());
        members[index] = outgoing;
        Some(members)
    }

    /// Returns what a datagram of `kind` has for `interface_hash`. An actuator node so counts no early vote of other members
    /// than its own, whose liar would add to that of its own.
    #[inline]
    pub(crate) fn bind_hash(&self, interface_hash: u32, kind: Kind) -> u32 {
        if kind == Kind::EarlyOutputs { interface_hash ^ self.member_generation } else { interface_hash }
    }

    fn create_acknowledgement(&self) -> Acknowledgement {
        Acknowledgement { member_generation: self.member_generation, replicas: self.replicas.clone() }
    }
}

impl Node {
    /// Returns `None` until [`Self::finish_succession`]. The node's descriptors must be on its disk, and the certificates that
    /// accompany the result must be read after this call.
    pub fn find_acknowledgement(&self, shard_id: ShardId) -> Option<Acknowledgement> {
        let index = self.cluster.find_shard_index(shard_id).filter(|_| !self.runtimes.has_former_workers())?;
        Some(self.cluster.shards[index].create_acknowledgement())
    }

    /// True if this node is the incoming member of the loop's shard, and the stored `certificate` may be from before its join. The
    /// former members may have signed a `RESET` without its commands, so it confirms none.
    pub fn is_handed_certificate(&self, loop_id: LoopId, certificate: &[u8]) -> bool {
        let follows_join =
            |checkpoint: Checkpoint| self.start_conditions.has_started_before(loop_id, checkpoint.period);
        self.cluster.find_shard(loop_id).and_then(Shard::find_incoming) == Some(self.get_id())
            && !Certificate::parse_checkpoint(certificate).is_ok_and(follows_join)
    }

    /// Call it after each completed write. `find_certificate` returns a loop's certificate as the disk now holds it.
    pub fn note_saved_certificates<'a>(&self, find_certificate: impl Fn(LoopId) -> Option<&'a [u8]>) {
        self.command_mailbox.note_saved_certificates(|loop_id| {
            find_certificate(loop_id).filter(|certificate| !self.is_handed_certificate(loop_id, certificate))
        });
    }
}

/// Why the incoming member cannot be admitted yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum JoinObstacle {
    /// These former members have not acknowledged the replacement.
    Acknowledgements(Vec<NodeId>),
    /// No 2 members have shown the same certificate that is as new as the first of `holder`.
    Voucher { loop_id: LoopId, holder: NodeId },
}

/// The valid certificates that the remaining members have shown of one loop.
#[derive(Default)]
struct LoopEvidence {
    /// The newest in a member's first answer, and that member. It has every command that the former members have confirmed.
    floor: Option<(CheckpointId, NodeId)>,
    /// Those that only one member has shown, each with that member. At most one per answer.
    offers: Vec<(Checkpoint, NodeId)>,
    /// The newest that 2 have shown.
    vouched: Option<(CheckpointId, Vec<u8>)>,
}

/// What the operator collects from the former members of one shard, before the incoming member is admitted.
pub struct JoinEvidence<'a> {
    cluster: &'a Cluster,
    shard: &'a Shard,
    keyring: &'a Keyring,
    awaited_members: BTreeSet<NodeId>,
    loops: BTreeMap<LoopId, LoopEvidence>,
    opener: CertificateOpener,
}

impl<'a> JoinEvidence<'a> {
    /// The shard must have a replacement, and `keyring` the keys of its replicas. `is_outgoing_lost` is the operator's
    /// declaration that the outgoing member never runs the shard again, which stands for its acknowledgement.
    pub fn new(cluster: &'a Cluster, shard_id: ShardId, keyring: &'a Keyring, is_outgoing_lost: bool) -> Self {
        let shard = cluster.get_shard(shard_id);
        let outgoing = shard.replacement.expect("the shard has a replacement").outgoing;
        let awaited_members = shard.get_remaining_members().chain((!is_outgoing_lost).then_some(outgoing)).collect();
        Self { cluster, shard, keyring, awaited_members, loops: BTreeMap::new(), opener: CertificateOpener::default() }
    }

    /// Stores an authenticated answer of `node_id`. `find_certificate` returns what that node had on its disk after it had
    /// created `acknowledgement`.
    pub fn store_answer<'b>(
        &mut self,
        node_id: NodeId,
        acknowledgement: &Acknowledgement,
        find_certificate: impl Fn(LoopId) -> Option<&'b [u8]>,
    ) {
        if *acknowledgement != self.shard.create_acknowledgement() {
            return;
        }
        let is_first = self.awaited_members.remove(&node_id);
        if self.shard.get_remaining_members().all(|member| member != node_id) {
            return;
        }
        for loop_id in self.shard.loops.clone() {
            let is_valid = |bytes: &&[u8]| self.opener.is_certified(self.cluster, self.keyring, loop_id, bytes);
            let Some(bytes) = find_certificate(loop_id).filter(is_valid) else { continue };
            let checkpoint = Certificate::parse_checkpoint(bytes).expect("the certificate is valid");
            let evidence = self.loops.entry(loop_id).or_default();
            evidence.floor = evidence.floor.max(is_first.then_some((checkpoint.id, node_id)));
            evidence.offers.extend(Some((checkpoint, node_id)).filter(|offer| !evidence.offers.contains(offer)));
            // Signatures outlive the fault of their signer, so the incoming member must not vouch on the word of one.
            let is_vouched = evidence.offers.iter().filter(|offer| offer.0 == checkpoint).count() >= WEAK_QUORUM_SIZE;
            if is_vouched && evidence.vouched.as_ref().is_none_or(|(id, _)| *id < checkpoint.id) {
                evidence.vouched = Some((checkpoint.id, bytes.into()));
            }
        }
    }

    /// Returns what the incoming member needs on its disk. After an error, store further answers.
    pub fn select_certificates(&self) -> Result<BTreeMap<LoopId, Vec<u8>>, JoinObstacle> {
        if !self.awaited_members.is_empty() {
            return Err(JoinObstacle::Acknowledgements(self.awaited_members.iter().copied().collect()));
        }
        let select_certificate = |(&loop_id, evidence): (&LoopId, &LoopEvidence)| {
            let (floor, holder) = evidence.floor?;
            let vouched = evidence.vouched.as_ref().filter(|(id, _)| *id >= floor);
            Some(vouched.map(|(_, bytes)| (loop_id, bytes.clone())).ok_or(JoinObstacle::Voucher { loop_id, holder }))
        };
        self.loops.iter().filter_map(select_certificate).collect()
    }
}
