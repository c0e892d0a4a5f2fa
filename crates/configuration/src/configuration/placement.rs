//! Generation 0: the placement that follows from a file without descriptors. Stored state and recordings depend on it, so it
//! must not change.

use super::file::{NodeKind, RootTable};
use super::nodes::NodeConfiguration;
use super::plan::{Descriptor, NextIds, Plan, ShardProgram};
use super::sites::SiteRequest;
use anyhow::{Result, bail, ensure};
use quorumloop_engine::{
    Cluster, DEFAULT_SHARD_SIZE, DEVICE_NODE_COUNT_MAX, Device, LoopName, Shard, Sites, assign_ports, place_devices,
};
use quorumloop_files::toml_file::check_range;
use quorumloop_wire::{LoopId, NodeId, REPLICA_COUNT, ShardId, Time};

/// The part of the period that each loop of a shard needs: 2 ms for 128 loops.
const LOOP_PERIOD_MIN: Time = 15_625;

/// One worker runs a shard's recovery ballots, so a larger shard misses deadlines beside one liar on any number of cores.
pub fn check_shard_sizes(cluster: &Cluster) -> Result<()> {
    let period_ns = cluster.settings.timing.period_ns;
    let size_max = ((period_ns / LOOP_PERIOD_MIN) as usize).max(DEFAULT_SHARD_SIZE);
    let Some(shard) = cluster.shards.iter().find(|shard| shard.loops.len() > size_max) else { return Ok(()) };
    bail!(
        "a shard of site {} has {} loops, which miss deadlines beside a faulty replica: set shard_size to at most {size_max} or \
         period_us to at least {}",
        cluster.get_loop_name(shard.loops.start).site_id,
        shard.loops.len(),
        (shard.loops.len() * LOOP_PERIOD_MIN as usize).div_ceil(1000)
    )
}

/// One site's loops, and how they may be divided.
struct SitePlan {
    device: Device,
    shard_size: usize,
    shard_count: usize,
}

impl SitePlan {
    /// True if at least two sites like this one fit a shard.
    fn is_small(&self) -> bool {
        self.shard_count == 1 && 2 * self.device.loops.len() <= self.shard_size
    }
}

/// `plans` is one site, or consecutive small ones with equal `shard_size`.
fn place_group(plans: &[SitePlan], sites_per_shard: usize, replicas: &[NodeId]) -> Vec<Shard> {
    let count_fitting = |SitePlan { device, shard_size, .. }: &SitePlan| {
        (shard_size / device.loops.len()).min(DEVICE_NODE_COUNT_MAX / device.get_nodes().count())
    };
    let site_count_max = plans.iter().map(count_fitting).fold(sites_per_shard, usize::min).max(1);
    let devices: Vec<_> = plans.iter().map(|plan| plan.device.clone()).collect();
    place_devices(&devices, plans[0].shard_size, plans[0].shard_count * plans.len().div_ceil(site_count_max), replicas)
}

/// Each site continues the round robin over the replica nodes where the previous site left it.
pub fn create_initial_plan(
    root: &RootTable,
    nodes: &[NodeConfiguration],
    requests: &[SiteRequest],
    program: ShardProgram,
) -> Result<Plan> {
    let node_ids = nodes.iter().map(|node| (node.name.clone(), node.id)).collect();
    let mut replicas: Vec<_> = nodes.iter().filter(|node| node.kind == NodeKind::Replica).map(|node| node.id).collect();
    // After this many shards, every replica node holds the same number of them.
    let cycle_length = (1..).find(|count| (count * REPLICA_COUNT).is_multiple_of(replicas.len())).unwrap_or(1);
    let (sites_per_shard, mut plans, mut loop_count) = (root.sites_per_shard.unwrap_or(1), Vec::new(), 0);
    for request in requests {
        let device = request.create_device(loop_count..loop_count + request.loop_names.len() as LoopId, &node_ids);
        let shard_count = request.shard_count.unwrap_or(cycle_length.div_ceil(requests.len()));
        loop_count = device.loops.end;
        plans.push(SitePlan { device, shard_size: request.shard_size, shard_count });
    }
    let mut shards = Vec::new();
    for group in
        plans.chunk_by(|left, right| left.is_small() && right.is_small() && left.shard_size == right.shard_size)
    {
        let placed = place_group(group, sites_per_shard, &replicas);
        check_range("the number of shards", shards.len() + placed.len(), 1..=ShardId::MAX.into())?;
        let (rotation, first_shard) = (placed.len() * REPLICA_COUNT % replicas.len(), shards.len() as ShardId);
        replicas.rotate_left(rotation);
        shards.extend(placed.into_iter().map(|shard| Shard { id: first_shard + shard.id, ..shard }));
    }
    ensure!(
        shards.len() * REPLICA_COUNT >= replicas.len(),
        "{} replica nodes are too many: the loops occupy only {}",
        replicas.len(),
        shards.len() * REPLICA_COUNT
    );
    assign_ports(&mut shards);
    let names = requests.iter().flat_map(|site| site.loop_names.iter().map(|name| LoopName::new(site.id, name)));
    let sites: Sites = (0..).zip(names).collect();
    let next_ids = NextIds { node: nodes.len() as NodeId, shard: shards.len() as ShardId, r#loop: loop_count };
    let create_descriptor = |shard: Shard| Descriptor {
        sites: sites.select_loops(shard.loops.clone()),
        shard,
        program: program.clone(),
        predecessors: Vec::new(),
        initial_trips: Default::default(),
        start_states: Default::default(),
        masked_parameters: Default::default(),
    };
    let descriptors = shards.into_iter().map(create_descriptor).collect();
    Ok(Plan {
        generation: 0,
        source_hash: 0,
        node_ids,
        next_ids,
        parameters_hash: None,
        removed_names: None,
        former_names: Default::default(),
        is_rebalancing: false,
        lineage: Default::default(),
        descriptors,
    })
}
