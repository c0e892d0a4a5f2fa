//! Spreads the sites' loops over the replica nodes.

use super::file::{RootTable, SiteTable};
use super::nodes::{NodeConfiguration, NodeKind, is_valid_name};
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::Description;
use quorumloop_engine::{
    Cluster, DEFAULT_SHARD_SIZE, DEVICE_COUNT_MAX, DEVICE_NODE_COUNT_MAX, Device, LoopName, SHARD_SIZE_MAX, Shard,
    Sites, place_devices,
};
use quorumloop_files::toml_file::check_range;
use quorumloop_wire::{LoopId, NodeId, REPLICA_COUNT, ShardId, Time};
use std::collections::{HashMap, HashSet};

const LOOP_COUNT_MAX: usize = 100_000;
/// The part of the period that each loop of a shard needs: 2 ms for 128 loops.
const LOOP_PERIOD_MIN: Time = 15_625;

/// Loops that share their sensor and actuator nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Site {
    /// The name in the configuration file.
    pub name: String,
    /// Part of its loops' identities. It is the name, unless the site has been renamed.
    pub id: String,
    /// The ids of its loops, in ascending order. They can have gaps.
    pub loops: Vec<LoopId>,
    /// The name of each of `loops` within the site.
    pub loop_names: Vec<String>,
    /// The sensor node of each source.
    pub sources: Vec<NodeId>,
    /// The id of its actuator node.
    pub actuator: NodeId,
}

/// `dispatch` splits its lists of sites at commas. An `id` may be any text, so that a site can keep its state.
pub fn check_site_names(root: &RootTable) -> Result<()> {
    for SiteTable { name, .. } in &root.site {
        ensure!(
            (1..=64).contains(&name.chars().count())
                && !name.contains(|character: char| character == ',' || character.is_control()),
            "the site name {name:?} must have 1 to 64 characters, and no comma or control character: rename the site, and \
             if it has stored state, give it the former name as `id`"
        );
    }
    Ok(())
}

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

pub fn list_site_loops(sites: &[Site]) -> Sites {
    let names = sites.iter().flat_map(|site| site.loop_names.iter().map(|name| LoopName::new(&site.id, name)));
    let mut names = Vec::from_iter(sites.iter().flat_map(|site| site.loops.iter().copied()).zip(names));
    names.sort_by_key(|&(loop_id, _)| loop_id);
    names.into_iter().collect()
}

/// Returns the names of the site's loops, of which there may be `count_max`.
fn list_loop_names(table: &SiteTable, count_max: usize) -> Result<Vec<String>> {
    let site = &table.name;
    match (table.loop_count, &table.loops) {
        (Some(count), None) => {
            check_range(&format!("loop_count of site {site}"), count, 1..=count_max)?;
            Ok((0..count).map(|index| index.to_string()).collect())
        }
        (None, Some(names)) => {
            check_range(&format!("the number of loops of site {site}"), names.len(), 1..=count_max)?;
            let mut known_names = HashSet::new();
            for name in names {
                ensure!(
                    is_valid_name(name),
                    "the loop name {name:?} of site {site} must be 1 to 64 letters, digits, - or _"
                );
                ensure!(known_names.insert(name), "site {site} has the loop name {name:?} twice");
            }
            Ok(names.clone())
        }
        _ => bail!("site {site} must have either `loop_count` or `loops`"),
    }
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
pub fn place_sites(
    root: &RootTable,
    nodes: &[NodeConfiguration],
    description: &Description,
) -> Result<(Vec<Site>, Vec<Shard>)> {
    let (tables, sites_per_shard) = (&root.site, root.sites_per_shard.unwrap_or(1));
    check_range("sites_per_shard", sites_per_shard, 1..=DEVICE_COUNT_MAX)?;
    let node_ids: HashMap<&str, NodeId> = nodes.iter().map(|node| (&*node.name, node.id)).collect();
    let mut replicas: Vec<_> = nodes.iter().filter(|node| node.kind == NodeKind::Replica).map(|node| node.id).collect();
    // After this many shards, every replica node holds the same number of them.
    let cycle_length = (1..).find(|count| (count * REPLICA_COUNT).is_multiple_of(replicas.len())).unwrap_or(1);
    let (mut sites, mut plans, mut names) = (Vec::<Site>::new(), Vec::new(), HashSet::new());
    for table in tables {
        let name = &table.name;
        ensure!(names.insert(name), "the site name {name:?} is used twice");
        let id = table.id.as_ref().unwrap_or(name);
        ensure!(id == name || names.insert(id), "the id {id:?} of site {name} is the name or the id of another site");
        let first_loop = plans.last().map_or(0, |plan: &SitePlan| plan.device.loops.end);
        let loop_names = list_loop_names(table, LOOP_COUNT_MAX - first_loop as usize)?;
        let shard_count = table.shard_count.unwrap_or(cycle_length.div_ceil(tables.len()));
        check_range(&format!("shard_count of site {name}"), shard_count, 1..=ShardId::MAX.into())?;
        let shard_size = table.shard_size.unwrap_or(DEFAULT_SHARD_SIZE);
        check_range(&format!("shard_size of site {name}"), shard_size, 1..=SHARD_SIZE_MAX)?;
        let sources = assign_sources(table, description).with_context(|| format!("site {name}"))?;
        let sources: Vec<_> = sources.into_iter().map(|name| node_ids[name]).collect();
        let actuator = node_ids[&*table.actuator.name];

        let loops = first_loop..first_loop + loop_names.len() as LoopId;
        let device = Device { loops: loops.clone(), sources: sources.clone(), actuator };
        plans.push(SitePlan { device, shard_size, shard_count });
        sites.push(Site { name: name.clone(), id: id.clone(), loops: loops.collect(), loop_names, sources, actuator });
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
    Ok((sites, shards))
}

/// Returns the name of the sensor node of each source. A node without `sources` supplies all of them.
fn assign_sources<'a>(site: &'a SiteTable, description: &Description) -> Result<Vec<&'a str>> {
    let known_names: Vec<_> = description.sources.iter().map(|source| source.name.clone()).collect();
    for (sensor, name) in
        site.sensor.iter().flat_map(|sensor| sensor.sources.iter().flatten().map(move |name| (sensor, name)))
    {
        let (sensor, expected) = (&sensor.name, known_names.join(", "));
        ensure!(known_names.contains(name), "{sensor} lists the source {name:?}, expected one of: {expected}");
    }
    let find_sensor = |name: &String| {
        let mut sensors =
            site.sensor.iter().filter(|sensor| sensor.sources.as_ref().is_none_or(|names| names.contains(name)));
        match (sensors.next(), sensors.next()) {
            (Some(sensor), None) => Ok(&*sensor.name),
            (Some(first), Some(second)) => bail!("{} and {} both supply the source {name:?}", first.name, second.name),
            _ => bail!("no sensor node supplies the source {name:?}"),
        }
    };
    known_names.iter().map(find_sensor).collect()
}
