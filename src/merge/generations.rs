//! The generations of a part, between which its nodes can have changed while they ran.

use quorumloop_analysis::manifest::{Deployment, NodeKeys};
use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_controller::RecordedProgram;
use quorumloop_engine::{Cluster, Shard, Sites};
use quorumloop_scenario::{MemberChange, ReplacementStep, Revision};
use quorumloop_wire::{NodeId, PublicKey};
use std::collections::{BTreeMap, BTreeSet};

/// One configuration of each generation. Another of the same differs at most in keys and in settings that concern one node.
#[derive(Clone, Default)]
pub struct Generations {
    configurations: BTreeMap<u32, Configuration>,
    /// Each as it is in the first configuration that was added with it.
    nodes: BTreeMap<NodeId, NodeConfiguration>,
    /// Each other key that a node has in any added configuration.
    alternative_keys: Vec<(NodeId, PublicKey)>,
}

fn is_live_change(former: &Configuration, next: &Configuration) -> bool {
    let mut nodes = former.nodes.iter().filter(|node| next.find_node(node.id).is_some()).peekable();
    let [former_restore, next_restore] = [former, next].map(|it| it.cluster.get_bound_sites().get_restore_id());
    former_restore == next_restore
        && nodes.peek().is_some()
        && nodes.all(|node| former.cluster.find_restart_cause(&next.cluster, node.id).is_none())
}

fn compare_clusters(former: &Cluster, next: &Cluster) -> Revision {
    let (kept_loops, removed_loops): (Vec<_>, _) = former.get_loops().partition(|&loop_id| next.has_loop(loop_id));
    let names = kept_loops.into_iter().map(|loop_id| (loop_id, next.get_loop_name(loop_id).name));
    let renamed = names.filter(|&(loop_id, name)| former.get_loop_name(loop_id).name != name);
    Revision {
        generation: next.generation,
        added_loops: next.get_loops().filter(|&loop_id| !former.has_loop(loop_id)).collect(),
        removed_loops,
        renamed_loops: renamed.map(|(loop_id, name)| (loop_id, name.into())).collect(),
        member_changes: (next.shards.iter())
            .filter_map(|shard| Some(compare_members(&former.shards[former.find_shard_index(shard.id)?], shard)))
            .flatten()
            .collect(),
    }
}

/// No node may have recorded the generations in between, so these can be all steps of several replacements.
fn compare_members(former: &Shard, next: &Shard) -> Vec<MemberChange> {
    let mut changes = Vec::new();
    for (index, &node) in next.replicas.iter().enumerate() {
        let is_new = former.replicas.get(index) != Some(&node);
        let steps = [
            (ReplacementStep::Start, is_new),
            (ReplacementStep::Admit, (is_new || !former.has_member(node)) && next.has_member(node)),
            (
                ReplacementStep::End,
                (is_new || former.find_incoming() == Some(node)) && next.find_incoming() != Some(node),
            ),
        ];
        let steps = steps.into_iter().filter(|&(_, has_happened)| has_happened);
        changes.extend(steps.map(|(step, _)| MemberChange { shard: next.id, index, node, step }));
    }
    changes
}

impl Generations {
    pub fn add_configuration(&mut self, configuration: &Configuration) {
        self.configurations.entry(configuration.cluster.generation).or_insert_with(|| configuration.clone());
        for node in &configuration.nodes {
            self.nodes.entry(node.id).or_insert_with(|| node.clone());
            self.add_key((node.id, node.public_key));
        }
    }

    fn add_key(&mut self, key: (NodeId, PublicKey)) {
        if self.nodes.get(&key.0).is_some_and(|node| node.public_key != key.1) && !self.alternative_keys.contains(&key)
        {
            self.alternative_keys.push(key);
        }
    }

    /// Adds the keys that these nodes have in `other`.
    pub fn add_keys(&mut self, other: &Self) {
        let keys = other.nodes.values().map(|node| (node.id, node.public_key));
        keys.chain(other.alternative_keys.iter().copied()).for_each(|key| self.add_key(key));
    }

    /// True if nodes with `other` can have run beside those of these generations. Without `allows_changes`, that needs the same
    /// loops.
    pub fn accepts_configuration(&self, other: &Configuration, allows_changes: bool) -> bool {
        let generation = other.cluster.generation;
        let mut neighbors =
            [self.configurations.range(..=generation).next_back(), self.configurations.range(generation..).next()]
                .into_iter()
                .flatten();
        neighbors.all(|(&number, configuration)| {
            let (former, next) = if number < generation { (configuration, other) } else { (other, configuration) };
            former.find_incompatibility(next).is_none()
                || allows_changes && number != generation && is_live_change(former, next)
        })
    }

    pub fn get_numbers(&self) -> impl DoubleEndedIterator<Item = u32> + Clone {
        self.configurations.keys().copied()
    }

    pub fn get_nodes(&self) -> &BTreeMap<NodeId, NodeConfiguration> {
        &self.nodes
    }

    /// Returns the programs of the parameters that a generation changes.
    pub fn list_configured_programs(&self) -> BTreeSet<RecordedProgram> {
        let clusters = Vec::from_iter(self.configurations.values().map(|configuration| &*configuration.cluster));
        let changed_loops = clusters.windows(2).flat_map(|pair| {
            let get_hash = |index: usize, loop_id| pair[index].program.get_profile(loop_id).program_hash;
            let kept_loops = pair[0].get_loops().filter(|&loop_id| pair[1].has_loop(loop_id));
            kept_loops.filter(move |&id| get_hash(0, id) != get_hash(1, id)).map(|loop_id| (&pair[1].program, loop_id))
        });
        changed_loops.map(|(program, loop_id)| RecordedProgram::new(&program.get_artifact(loop_id), program)).collect()
    }

    /// Returns the keys by node id, and the shards, loops and revisions of all generations.
    pub fn describe_deployment(&self) -> (Vec<NodeKeys>, Deployment) {
        let clusters = Vec::from_iter(self.configurations.values().map(|configuration| &*configuration.cluster));
        let (mut shards, mut parameters) = (BTreeMap::new(), Vec::new());
        for &cluster in &clusters {
            let new_shards =
                Vec::from_iter(cluster.shards.iter().filter(|shard| !shards.contains_key(&shard.loops.start)));
            parameters
                .extend(cluster.program.list_parameter_values(new_shards.iter().flat_map(|shard| shard.loops.clone())));
            shards.extend(new_shards.into_iter().map(|shard| (shard.loops.start, (cluster, shard))));
        }
        let names =
            shards.values().flat_map(|(cluster, shard)| shard.loops.clone().map(|id| (id, cluster.get_bound_name(id))));
        let node_id_end = clusters.iter().map(|cluster| cluster.public_keys.len()).max().unwrap_or(0);
        let nodes = (0..node_id_end).map(|node_id| self.nodes.get(&(node_id as NodeId)));
        let restore_id = clusters.first().map_or(0, |cluster| cluster.get_bound_sites().get_restore_id());
        let deployment = Deployment {
            node_names: nodes.clone().map(|node| node.map_or_else(String::new, |node| node.name.clone())).collect(),
            sites: Some(Sites::from_iter(names).with_restore_id(restore_id)),
            shards: shards.values().map(|&(_, shard)| Shard::clone(shard)).collect(),
            revisions: clusters.windows(2).map(|pair| compare_clusters(pair[0], pair[1])).collect(),
            parameters,
            alternative_keys: self.alternative_keys.iter().map(|&(node_id, key)| (node_id, key.into())).collect(),
            ..Deployment::default()
        };
        (nodes.map(|node| node.map_or(PublicKey::ABSENT, |node| node.public_key).into()).collect(), deployment)
    }
}
