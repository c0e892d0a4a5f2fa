//! The former layouts and keys under which a replica's certificates may have been signed.

use crate::{Cluster, Predecessor};
use quorumloop_controller::{Conversion, ConversionError, Program, STATE_SIZE_MAX};
use quorumloop_wire::{Certificate, LoopId, NodeId, PublicKey, ShardId, VerifyingKey};
use std::collections::{BTreeMap, BTreeSet};

/// Signing keys, of which a node can have had several.
pub type SigningKeys = BTreeSet<(NodeId, [u8; 32])>;

/// Overwrites the last argument with what the certificate's state means to the program. The number is the
/// [`Layout::version`](crate::Layout::version) of that state. The result must depend on nothing else, so that it is the
/// same on all replicas.
pub type StateConverter = fn(&Program, &Conversion, u32, &Certificate, &mut [u8]) -> Result<(), ConversionError>;

impl Predecessor {
    pub fn create_conversion(&self, loop_id: LoopId, period_ns: i64) -> Conversion<'_> {
        let (stored_controller, stored_period_ns) = (&self.layout.controller, self.layout.period_ns);
        Conversion { loop_id, stored_controller, stored_period_ns, period_ns, retention: self.retention }
    }
}

/// What a replica needs to open the certificates from before its start.
pub struct Handover {
    /// In the order of precedence.
    predecessors: BTreeMap<ShardId, Vec<Predecessor>>,
    /// The keys that are not in the node's keyring.
    pub(crate) former_keys: BTreeMap<NodeId, Vec<VerifyingKey>>,
    pub(crate) convert_state: StateConverter,
}

impl Handover {
    /// `predecessors` may cover any loops. `signing_keys` are those that the replica's checkpoint file lists.
    pub fn new(
        (cluster, node_id): (&Cluster, NodeId),
        predecessors: &[Predecessor],
        signing_keys: &SigningKeys,
        convert_state: StateConverter,
    ) -> Self {
        let present_keys = cluster.list_signing_keys(node_id);
        let (layout, mut keys) = (cluster.get_layout(), signing_keys - &present_keys);
        let mut shard_predecessors = BTreeMap::new();
        for shard in cluster.get_shards_of(node_id) {
            let mut selected = Vec::from_iter(predecessors.iter().filter_map(|other| other.select_loops(&shard.loops)));
            let members = selected.iter().flat_map(|other| &other.layout.shards).flat_map(|(_, replicas)| replicas);
            let find_key = |&node_id: &NodeId| Some((node_id, cluster.public_keys.get(usize::from(node_id))?.signing));
            keys.extend(members.filter(|node_id| !shard.replicas.contains(node_id)).filter_map(find_key));
            if keys.iter().any(|(node_id, _)| shard.replicas.contains(node_id)) {
                selected
                    .extend(layout.select_loops(&shard.loops).map(|layout| Predecessor { layout, retention: None }));
            }
            shard_predecessors.insert(shard.id, selected);
        }
        let mut former_keys = BTreeMap::<_, Vec<_>>::new();
        for (node_id, signing) in keys {
            let key = VerifyingKey::new(node_id, &PublicKey { signing, ..PublicKey::ABSENT });
            former_keys.entry(node_id).or_default().extend(key);
        }
        Self { predecessors: shard_predecessors, former_keys, convert_state }
    }

    pub fn get_predecessors(&self, shard_id: ShardId) -> &[Predecessor] {
        self.predecessors.get(&shard_id).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn get_state_size_max(&self, shard_id: ShardId) -> usize {
        let sizes = self.get_predecessors(shard_id).iter().map(|predecessor| predecessor.layout.state_size);
        sizes.max().unwrap_or(0).min(2 * STATE_SIZE_MAX)
    }
}

impl Cluster {
    /// Returns the configured keys of the replicas of the shards of `node_id`.
    pub fn list_signing_keys(&self, node_id: NodeId) -> SigningKeys {
        let replicas = self.get_shards_of(node_id).flat_map(|shard| &shard.replicas);
        replicas.map(|&id| (id, self.public_keys[usize::from(id)].signing)).collect()
    }
}
