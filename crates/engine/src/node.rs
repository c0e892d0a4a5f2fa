//! What the workers and the other threads of one node share.

use crate::challenges::Challenges;
use crate::constants::THREAD_KEY_COUNT;
use crate::parallel::map_in_parallel;
use crate::reply_pacer::ReplyPacer;
use crate::shard_runtimes::ShardRuntimes;
use crate::{
    AppliedTrips, Cluster, ClusterError, CommandMailbox, DeviceKind, Handover, PublishedTimeline, Shard, SigningKeys,
};
use quorumloop_wire::{Keyring, LoopId, NodeId, SecretKey, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

/// One node's view of the cluster.
#[derive(Clone)]
pub struct Node {
    pub cluster: Arc<Cluster>,
    pub keyring: Arc<Keyring>,
    pub worker_count: usize,
    /// Must be freshly random in every process: it makes the MAC nonces unique.
    pub nonce_seed: u128,
    pub command_mailbox: Arc<CommandMailbox>,
    pub samples: Arc<crate::SampleQueues>,
    /// [`Self::new`] gives none.
    pub handover: Option<Arc<Handover>>,
    pub start_conditions: Arc<crate::StartConditions>,
    /// What the disk held of each shard's timeline at the start. [`Self::new`] gives none.
    pub saved_timelines: Arc<BTreeMap<ShardId, crate::SavedTimeline>>,
    /// Set it some periods before an orderly stop. The node's replicas then stop voting, and certify their last slots.
    pub is_stopping: Arc<AtomicBool>,
    /// By shard id. Only the entries of this node's shards change.
    pub timelines: Arc<[Arc<PublishedTimeline>]>,
    /// By shard id.
    pub challenges: Arc<[Arc<Challenges>]>,
    /// By shard id and loop index. Only an actuator node changes them.
    pub applied_trips: Arc<[Arc<[AppliedTrips]>]>,
    /// See [`Self::share_parts`].
    pub runtimes: Arc<ShardRuntimes>,
    /// By replica node.
    pub reply_pacers: Arc<BTreeMap<NodeId, Arc<ReplyPacer>>>,
    pub device_kind: DeviceKind,
    /// The networks on which its host sends each datagram. [`Self::new`] gives 1.
    pub network_count: usize,
    pub network_counters: Arc<crate::NetworkCounters>,
}

impl Node {
    /// Derives keys only for the node's own peers, so the cost does not grow with the fleet.
    pub fn new(
        cluster: Arc<Cluster>,
        node_id: NodeId,
        secret_key: &SecretKey,
        worker_count: usize,
        nonce_seed: u128,
    ) -> Result<Self, ClusterError> {
        let peers = cluster.get_shards_of(node_id).flat_map(|shard| shard.get_peers(node_id));
        let node_ids: std::collections::BTreeSet<NodeId> = peers.chain([node_id]).collect();
        let public_keys: Vec<_> = node_ids.into_iter().map(|id| (id, cluster.public_keys[usize::from(id)])).collect();
        let chunks: Vec<_> = public_keys.chunks(THREAD_KEY_COUNT).collect();
        let create_keyring = |keys: &&[_]| Keyring::new(cluster.id, node_id, secret_key, keys.iter().copied());
        let keyrings: Vec<_> =
            map_in_parallel(&chunks, chunks.len(), create_keyring).into_iter().collect::<Result<_, _>>()?;
        let keyring = Arc::new(keyrings.into_iter().reduce(Keyring::merge_peers).expect("node_ids has the node"));
        let command_mailbox = Arc::new(CommandMailbox::new(&cluster, node_id));
        // The nonces disclose most of their seed, but nobody else can sign it.
        let process_secret = keyring.sign_bytes(&[&b"quorumloop challenge"[..], &nonce_seed.to_le_bytes()].concat());
        // Ids are never reused, so the unused entries share their memory.
        let (timeline, challenge) = (Arc::default(), Arc::new(Challenges::new(&process_secret, ShardId::MAX)));
        let (mut timelines, mut challenges) =
            (vec![timeline; cluster.get_shard_id_end()], vec![challenge; cluster.get_shard_id_end()]);
        let mut applied_trips = vec![Arc::default(); cluster.get_shard_id_end()];
        for &Shard { id, ref loops, .. } in cluster.get_shards_of(node_id) {
            applied_trips[usize::from(id)] = loops.clone().map(|_| AppliedTrips::default()).collect();
            timelines[usize::from(id)] = Arc::default();
            challenges[usize::from(id)] = Challenges::new(&process_secret, id).into();
        }
        let (settings, shards) = (&cluster.settings, cluster.get_shards_of(node_id));
        let loop_count = cluster.count_loops_of(node_id);
        let mut reply_pacers = BTreeMap::new();
        for &peer in shards.flat_map(|shard| &shard.replicas) {
            reply_pacers.entry(peer).or_insert_with(|| Arc::new(ReplyPacer::new(peer, settings, loop_count)));
        }
        let (device_kind, is_stopping) = (DeviceKind::default(), Arc::default());
        Ok(Self {
            start_conditions: crate::StartConditions::new(cluster.get_shards_of(node_id)).into(),
            runtimes: Arc::default(),
            cluster,
            keyring,
            timelines: timelines.into(),
            challenges: challenges.into(),
            applied_trips: applied_trips.into(),
            reply_pacers: reply_pacers.into(),
            worker_count,
            nonce_seed,
            device_kind,
            is_stopping,
            handover: None,
            network_count: 1,
            network_counters: Arc::default(),
            saved_timelines: Arc::default(),
            command_mailbox,
            samples: crate::SampleQueues::new(worker_count).into(),
        })
    }

    pub fn get_id(&self) -> NodeId {
        self.keyring.node_id
    }

    /// Returns the configured keys of the replicas of the node's shards.
    pub fn list_signing_keys(&self) -> SigningKeys {
        self.cluster.list_signing_keys(self.get_id())
    }

    pub fn get_shards(&self) -> impl Iterator<Item = &Shard> + Clone {
        self.cluster.get_shards_of(self.get_id())
    }

    /// Makes a replica verify its peers' checkpoints several times faster. It takes about a millisecond per peer, so a driver
    /// calls it beside the running workers.
    pub fn precompute_peer_keys(&self) {
        let replica_sets = self.get_shards().map(|shard| &shard.replicas).filter(|ids| ids.contains(&self.get_id()));
        for &peer in replica_sets.flatten().filter(|&&peer| peer != self.get_id()) {
            self.keyring.get_verifying_key(peer).precompute_multiples();
        }
    }

    /// Returns the timeline that defines the periods of `loop_id`, if the node has a role in that loop.
    pub fn find_timeline(&self, loop_id: LoopId) -> Option<&Arc<PublishedTimeline>> {
        let shard = self.get_shards().find(|shard| shard.loops.contains(&loop_id))?;
        Some(&self.timelines[usize::from(shard.id)])
    }

    /// Lists the loops of the node's shards that have not been removed.
    pub fn list_applied_trips(&self) -> impl Iterator<Item = (LoopId, &AppliedTrips)> {
        self.get_shards().flat_map(|shard| {
            let loops = shard.loops.clone().zip(self.applied_trips[usize::from(shard.id)].iter());
            loops.filter(|(loop_id, _)| !shard.masked_loops.contains(loop_id))
        })
    }

    /// The loop count of the node's largest shard, which sizes the workers' buffers.
    pub fn get_shard_size_max(&self) -> usize {
        self.get_shards().map(|shard| shard.loops.len()).max().unwrap_or(0)
    }

    /// The worker that usually serves a lane.
    pub fn get_usual_worker(&self, lane_index: usize) -> usize {
        lane_index % self.worker_count
    }
}
