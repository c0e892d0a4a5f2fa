//! The operator's part in the replacement of a member: it waits until the nodes allow each step.

use super::polls::{Answer, PollHistory};
use super::{Simulator, Sink};
use anyhow::Result;
use quorumloop_engine::{Cluster, JoinEvidence, Node, Shard};
use quorumloop_node::CheckpointFile;
use quorumloop_scenario::{MemberChange, NodeReplacement, ReplacementStep, get_replica_node};
use quorumloop_wire::{Keyring, LoopId, NodeId, QUORUM_SIZE};
use std::collections::BTreeMap;

impl Simulator {
    fn find_answering_node(&self, node_id: NodeId, generation: u32) -> Option<&Node> {
        let machine = &self.machines[usize::from(node_id)];
        let process = machine.process.as_ref().filter(|process| !machine.is_paused && !process.is_changing())?;
        Some(&process.node).filter(|node| node.cluster.generation == generation)
    }

    fn read_answer(&self, node: &Node) -> Answer {
        let shard_ids = node.cluster.shards.iter().map(|shard| shard.id);
        let contents = self.machines[usize::from(node.get_id())].disk.contents.as_deref();
        Answer {
            acknowledgements: shard_ids.filter_map(|id| Some((id, node.find_acknowledgement(id)?))).collect(),
            saved: contents.and_then(|bytes| CheckpointFile::decode(bytes, &node.cluster.id).ok()).unwrap_or_default(),
        }
    }

    /// True if the node has started each loop of `shard`, and has saved another certificate of it since the previous poll.
    fn is_following(&self, node_id: NodeId, cluster: &Cluster, shard: &Shard) -> bool {
        let answers = self.polls.previous.get(&node_id).zip(self.polls.last.get(&node_id));
        let Some(((previous, last), node)) = answers.zip(self.find_answering_node(node_id, cluster.generation)) else {
            return false;
        };
        shard.get_active_loops().all(|loop_id| {
            node.start_conditions.has_started(loop_id)
                && previous
                    .saved
                    .find_certificate(loop_id)
                    .is_some_and(|it| last.saved.find_certificate(loop_id) != Some(it))
        })
    }

    /// Returns what the incoming member needs on its disk, unless a former member has yet to answer.
    fn select_certificates(
        &self,
        cluster: &Cluster,
        shard: &Shard,
        replacement: NodeReplacement,
    ) -> Result<Option<BTreeMap<LoopId, Vec<u8>>>> {
        let NodeReplacement { incoming, is_outgoing_lost, .. } = replacement;
        let keys = shard.replicas.iter().map(|&id| (id, cluster.public_keys[usize::from(id)]));
        let keyring = Keyring::new(cluster.id, incoming, &self.secret_keys[usize::from(incoming)], keys)?;
        let mut evidence = JoinEvidence::new(cluster, shard.id, &keyring, is_outgoing_lost);
        for (&node_id, answer) in [&self.polls.first, &self.polls.previous, &self.polls.last].into_iter().flatten() {
            if let Some(acknowledgement) = answer.acknowledgements.get(&shard.id) {
                evidence.store_answer(node_id, acknowledgement, |loop_id| answer.saved.find_certificate(loop_id));
            }
        }
        Ok(evidence.select_certificates().ok())
    }

    /// Returns true once the certificates are on the disk of the incoming member.
    fn transfer_certificates(
        &mut self,
        cluster: &Cluster,
        changes: &[MemberChange],
        replacement: NodeReplacement,
        sink: Sink,
    ) -> Result<bool> {
        let mut certificates = BTreeMap::new();
        for change in changes {
            match self.select_certificates(cluster, cluster.get_shard(change.shard), replacement)? {
                Some(selected) if self.polls.last.contains_key(&replacement.incoming) => certificates.extend(selected),
                _ => return Ok(false),
            }
        }
        if let Some(process) = &mut self.machines[usize::from(replacement.incoming)].process {
            process.peripherals.checkpoints.certificates.extend(certificates.clone());
        }
        self.save_checkpoints_of(replacement.incoming, sink)?;
        let answer =
            self.find_answering_node(replacement.incoming, cluster.generation).map(|node| self.read_answer(node));
        let saved = answer.map(|answer| answer.saved).unwrap_or_default();
        Ok(certificates.iter().all(|(&loop_id, bytes)| saved.find_certificate(loop_id) == Some(bytes)))
    }

    /// Polls the replica nodes, which first write their checkpoints. Returns true if they allow the step that makes `generation`.
    pub(super) fn prepare_step(&mut self, generation: u32, replacement: NodeReplacement, sink: Sink) -> Result<bool> {
        let (setup, mut answers) = (self.setup.clone(), BTreeMap::new());
        let cluster = &*setup.create_cluster(generation - 1)?;
        for node_id in (0..setup.scenario.replica_node_count).map(get_replica_node) {
            self.save_checkpoints_of(node_id, sink)?;
            if let Some(answer) = self.find_answering_node(node_id, generation - 1).map(|node| self.read_answer(node)) {
                self.polls.first.entry(node_id).or_insert_with(|| answer.clone());
                answers.insert(node_id, answer);
            }
        }
        self.polls.previous = std::mem::replace(&mut self.polls.last, answers);
        let revision = setup.get_revisions().find(|revision| revision.generation == generation);
        let changes = revision.map_or(&[][..], |revision| &revision.member_changes);
        let allows_step = |change: &MemberChange| {
            let shard = cluster.get_shard(change.shard);
            let is_following = |node_id: &&NodeId| self.is_following(**node_id, cluster, shard);
            let followers = Vec::from_iter(shard.replicas.iter().filter(is_following).copied());
            match change.step {
                ReplacementStep::Start => {
                    followers.iter().filter(|&&id| id != replacement.outgoing).count() >= QUORUM_SIZE
                }
                _ => followers.len() >= QUORUM_SIZE && followers.contains(&replacement.incoming),
            }
        };
        let is_allowed = match replacement.step {
            ReplacementStep::Admit => self.transfer_certificates(cluster, changes, replacement, sink)?,
            _ => changes.iter().all(allows_step),
        };
        if is_allowed {
            self.polls = PollHistory::default();
        }
        Ok(is_allowed)
    }
}
