//! Selects a node's faults, and holds the state that its workers share.

use crate::active_faults::ActiveFaults;
use crate::claims::ClaimStore;
use crate::collusion::Colluder;
use crate::corruption::Corrupter;
use crate::links::{DelayQueue, Route};
use crate::origin::Origin;
use crate::replay::Replayer;
use quorumloop_engine::{Block, Node, Record};
use quorumloop_scenario::{Fault, FaultKind, SENSOR_NODE, Scenario};
use quorumloop_wire::{Header, NodeId, ShardId, Time};
use std::sync::{Arc, Mutex, MutexGuard};

/// The faults of one node, shared by its workers.
#[derive(Clone)]
pub struct Injector {
    pub(crate) node: Node,
    pub(crate) scenario: Arc<Scenario>,
    pub(crate) origin: Origin,
    pub(crate) faults: Vec<Fault>,
    /// It keeps its certificates in the whole run, to alter them during the fault.
    pub(crate) forges_checkpoints: bool,
    /// It keeps other replicas' lies in the whole run, to support them during the fault.
    pub(crate) is_accomplice: bool,
    /// It follows its decisions in the whole run, to name future slots during the fault.
    pub(crate) signs_future_checkpoints: bool,
    pub(crate) colluder: Arc<Colluder>,
    /// By shard id, if the node equivocates at any time.
    pub(crate) claims: Vec<Option<Arc<Mutex<ClaimStore>>>>,
    /// A simulator takes the delayed datagrams and charges the extra step time itself.
    pub(crate) is_simulated: bool,
    pub(crate) has_common_step_failures: bool,
    pub(crate) corrupter: Arc<Corrupter>,
    pub(crate) replayer: Arc<Replayer>,
    pub delay_queue: Arc<DelayQueue>,
}

/// Returns the stores of [`Injector::claims`], which continue those in `former`.
fn list_claims(
    node: &Node,
    faults: &[Fault],
    former: &[Option<Arc<Mutex<ClaimStore>>>],
) -> Vec<Option<Arc<Mutex<ClaimStore>>>> {
    let equivocates =
        faults.iter().any(|fault| matches!(fault.kind, FaultKind::Equivocate { .. } | FaultKind::RandomLies { .. }));
    let mut claims = vec![None; node.cluster.get_shard_id_end()];
    for shard in node.get_shards().filter(|shard| equivocates && shard.replicas.contains(&node.get_id())) {
        let former_store = former.get(usize::from(shard.id)).cloned().flatten();
        claims[usize::from(shard.id)] = former_store.or_else(|| Some(Arc::new(ClaimStore::new(node, shard).into())));
    }
    claims
}

impl Injector {
    pub fn new(node: &Node, scenario: &Arc<Scenario>, origin: Origin, is_simulated: bool) -> Arc<Self> {
        let is_replica = scenario.find_device(node.get_id()).is_none();
        let is_injected = |fault: &&Fault| match &fault.kind {
            FaultKind::Link(link) | FaultKind::NetworkLink(_, link) => {
                !link.is_implied && link.senders.contains(&node.get_id())
            }
            FaultKind::Crash | FaultKind::Restart(_) | FaultKind::Pause => false,
            FaultKind::Stall { nodes, .. } => nodes.contains(&node.get_id()),
            FaultKind::FullDisk | FaultKind::SlowDisk(_) => false,
            // An equivocating replica knows what the sources told its peers.
            FaultKind::DivergentSensor { .. } if is_replica => fault.node == Some(SENSOR_NODE),
            FaultKind::FailStep(_) if fault.node.is_none() => is_replica,
            _ => fault.node == Some(node.get_id()),
        };
        let faults: Vec<_> = scenario.faults.iter().filter(is_injected).cloned().collect();
        let forges_checkpoints = faults.iter().any(|fault| fault.kind == FaultKind::FalseCheckpoint);
        let is_accomplice = faults.iter().any(|fault| fault.kind == FaultKind::Accomplice);
        let signs_future_checkpoints =
            faults.iter().any(|fault| matches!(fault.kind, FaultKind::FutureCheckpoint { .. }));
        let claims = list_claims(node, &faults, &[]);
        let has_common_step_failures =
            faults.iter().any(|fault| matches!(fault.kind, FaultKind::FailStep(_)) && fault.node.is_none());
        let (node, scenario, corrupter) = (node.clone(), scenario.clone(), Corrupter::new(scenario).into());
        Arc::new(Self {
            node,
            scenario,
            origin,
            faults,
            forges_checkpoints,
            is_accomplice,
            signs_future_checkpoints,
            colluder: Arc::default(),
            claims,
            is_simulated,
            has_common_step_failures,
            corrupter,
            replayer: Arc::default(),
            delay_queue: Arc::default(),
        })
    }

    /// Returns the injector of `node`, a successor of this one's. Its lies go on from what this one remembers.
    pub fn create_successor(&self, node: &Node) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), claims: list_claims(node, &self.faults, &self.claims), ..self.clone() })
    }

    pub(crate) fn lock_claims(&self, shard: ShardId) -> Option<MutexGuard<'_, ClaimStore>> {
        Some(self.claims[usize::from(shard)].as_ref()?.lock().expect("a panic aborts the node"))
    }

    /// Keeps what the lies need and no datagram shows.
    pub(crate) fn note_records(&self, shard: ShardId, block: &[u8]) {
        let alters_commands = !self.scenario.commands.is_empty() && self.claims[usize::from(shard)].is_some();
        if !alters_commands && !self.signs_future_checkpoints {
            return;
        }
        for record in Block::parse(block).expect("the engine records valid blocks").flatten() {
            match record {
                Record::Command(frame) => _ = self.lock_claims(shard).map(|mut store| store.store_frame(&frame)),
                Record::Decision(decision) if self.signs_future_checkpoints => self.colluder.note_decision(&decision),
                _ => {}
            }
        }
    }

    pub(crate) fn get_route<'a>(&'a self, active: &'a ActiveFaults, peer: NodeId, header: Header) -> Route<'a> {
        Route { node: &self.node, delay_queue: &self.delay_queue, active, peer, header }
    }

    /// For datagrams that the engine has not sent.
    pub(crate) fn create_route<'a>(
        &'a self,
        active: &'a ActiveFaults,
        shard: ShardId,
        peer: NodeId,
        caused_at: Time,
    ) -> Route<'a> {
        let cluster = &self.node.cluster;
        let fingerprint = match cluster.find_interface_hash(cluster.get_shard(shard), [self.node.get_id(), peer]) {
            Some(hash) => self.node.timelines[usize::from(shard)].get_fingerprint(hash),
            None => {
                let replica = cluster.get_shard(shard).replicas.iter().position(|&id| id == peer);
                quorumloop_wire::Fingerprint::from_challenge(
                    replica.map_or(0, |replica| self.node.challenges[usize::from(shard)].get_peer_challenge(replica)),
                )
            }
        };
        self.get_route(
            active,
            peer,
            Header { sender: self.node.get_id(), shard, fingerprint, caused_at, is_shifted: false },
        )
    }
}
