//! The sites that the file asks for, before their loops have ids and shards.

use super::file::{RootTable, SiteTable};
use super::nodes::is_valid_name;
use super::plan::Plan;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::{Description, ProfileBuilder, Program};
use quorumloop_engine::{DEFAULT_SHARD_SIZE, Device, SHARD_SIZE_MAX};
use quorumloop_files::cluster_keys::RIDE_THROUGH_PAIR_ERROR;
use quorumloop_files::toml_file::check_range;
use quorumloop_wire::{LoopId, NodeId, ShardId};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

const LOOP_COUNT_MAX: usize = 100_000;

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
    /// The id of its first actuator node.
    pub actuator: NodeId,
    /// By source: a further sensor node that supplies it. Empty if no source has one.
    pub second_sources: Vec<Option<NodeId>>,
    /// The id of its second actuator node. Both are active.
    pub second_actuator: Option<NodeId>,
}

impl Site {
    /// Returns its nodes as a device without loops.
    pub fn to_device(&self) -> Device {
        let (sources, second_sources) = (self.sources.clone(), self.second_sources.clone());
        Device { second_sources, second_actuator: self.second_actuator, ..Device::new(0..0, sources, self.actuator) }
    }

    /// Returns the ids of its 1 or 2 actuator nodes.
    pub fn get_actuators(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        std::iter::once(self.actuator).chain(self.second_actuator)
    }
}

/// A validated `[[site]]` table.
pub struct SiteRequest<'a> {
    pub name: &'a str,
    pub id: &'a str,
    pub loop_names: Vec<String>,
    pub shard_size: usize,
    pub shard_count: Option<usize>,
    /// The sensor nodes of each source.
    sources: Vec<NodeNames<'a>>,
    actuators: NodeNames<'a>,
}

/// The name of a node, and that of a second one with the same job.
type NodeNames<'a> = (&'a str, Option<&'a str>);

impl SiteRequest<'_> {
    /// Returns `None` if one of the site's nodes has no id.
    pub fn find_device(&self, loops: Range<LoopId>, node_ids: &BTreeMap<String, NodeId>) -> Option<Device> {
        let find_ids = |&(first, second): &NodeNames| match second {
            Some(second) => Some((*node_ids.get(first)?, Some(*node_ids.get(second)?))),
            None => Some((*node_ids.get(first)?, None)),
        };
        let (sources, mut second_sources): (_, Vec<_>) = self.sources.iter().map(find_ids).collect::<Option<_>>()?;
        if second_sources.iter().all(Option::is_none) {
            second_sources.clear();
        }
        let (actuator, second_actuator) = find_ids(&self.actuators)?;
        Some(Device { loops, sources, actuator, second_sources, second_actuator })
    }

    /// `node_ids` must have the site's nodes.
    pub fn create_device(&self, loops: Range<LoopId>, node_ids: &BTreeMap<String, NodeId>) -> Device {
        self.find_device(loops, node_ids).expect("each node of the file has an id")
    }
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

/// In the order of the file.
pub fn list_site_requests<'a>(root: &'a RootTable, description: &Description) -> Result<Vec<SiteRequest<'a>>> {
    let (mut requests, mut names, mut loop_count) = (Vec::new(), HashSet::new(), 0);
    for table in &root.site {
        let name = &table.name;
        ensure!(names.insert(name), "the site name {name:?} is used twice");
        let id = table.id.as_ref().unwrap_or(name);
        ensure!(id == name || names.insert(id), "the id {id:?} of site {name} is the name or the id of another site");
        let loop_names = list_loop_names(table, LOOP_COUNT_MAX - loop_count)?;
        loop_count += loop_names.len();
        let (shard_size, shard_count) = (table.shard_size.unwrap_or(DEFAULT_SHARD_SIZE), table.shard_count);
        check_range(&format!("shard_count of site {name}"), shard_count.unwrap_or(1), 1..=ShardId::MAX.into())?;
        check_range(&format!("shard_size of site {name}"), shard_size, 1..=SHARD_SIZE_MAX)?;
        let sources = assign_sources(table, description).with_context(|| format!("site {name}"))?;
        let actuators = (&*table.actuator[0].name, table.actuator.get(1).map(|second| &*second.name));
        let request = SiteRequest { name, id, loop_names, shard_size, shard_count, sources, actuators };
        check_redundancy(root, table, &request, description)?;
        requests.push(request);
    }
    Ok(requests)
}

fn check_redundancy(
    root: &RootTable,
    table: &SiteTable,
    request: &SiteRequest,
    description: &Description,
) -> Result<()> {
    let (name, has_second_actuator) = (request.name, request.actuators.1.is_some());
    ensure!(
        !has_second_actuator || table.sunspec.iter().all(|table| !table.contains_key("setpoints")),
        "site {name} has two actuator nodes, but SunSpec equipment cannot arbitrate between them: remove one"
    );
    let is_polled = |&index: &usize| {
        table
            .sunspec
            .iter()
            .any(|table| table.get("channels").and_then(|names| names.get(&description.channels[index].name)).is_some())
    };
    let mut sources = description.sources.iter().zip(&request.sources);
    ensure!(
        sources.all(|(source, (_, second))| second.is_none() || !source.channel_indexes.iter().any(is_polled)),
        "site {name} has two sensor nodes for one source, but a SunSpec source has only one: give each its own `sources`"
    );
    ensure!(!has_second_actuator || root.ride_through.is_none(), "site {name}: {RIDE_THROUGH_PAIR_ERROR}");
    Ok(())
}

/// Returns the sites that `plan` has, in the order of `requests`.
pub fn list_planned_sites(plan: &Plan, requests: &[SiteRequest]) -> Result<Vec<Site>> {
    let indexes: HashMap<_, _> = requests.iter().map(|request| request.id).zip(0..).collect();
    let mut sites = BTreeMap::<usize, Site>::new();
    for descriptor in &plan.descriptors {
        for (loop_id, name) in descriptor.list_sites().get_names() {
            let &index = indexes.get(name.site_id).with_context(|| format!("the file lacks site {}", name.site_id))?;
            let site = sites.entry(index).or_insert_with(|| {
                let Device { sources, actuator, second_sources, second_actuator, .. } =
                    descriptor.shard.get_device(loop_id).clone();
                let (name, id) = (requests[index].name.into(), name.site_id.into());
                Site {
                    name,
                    id,
                    loops: Vec::new(),
                    loop_names: Vec::new(),
                    sources,
                    actuator,
                    second_sources,
                    second_actuator,
                }
            });
            site.loops.push(loop_id);
            site.loop_names.push(name.name.into());
        }
    }
    Ok(sites.into_values().collect())
}

/// Returns `program` with the parameters of each loop of `sites`. Those of loops that await `apply` are only validated.
pub fn assign_parameters(
    program: &Program,
    root: &RootTable,
    requests: &[SiteRequest],
    sites: &[Site],
    plan: &Plan,
) -> Result<Program> {
    let mut builder = ProfileBuilder::new(program, root.convert_timing()?.period_ns);
    let sites: HashMap<_, _> = sites.iter().map(|site| (&*site.id, site)).collect();
    for (table, request) in root.site.iter().zip(requests) {
        let mut loops: BTreeMap<_, _> = request.loop_names.iter().map(|name| (&**name, None)).collect();
        let planned = sites.get(request.id).into_iter().flat_map(|site| site.loop_names.iter().zip(&site.loops));
        loops.extend(planned.map(|(name, &loop_id)| (&**name, Some(loop_id))));
        (builder.add_site(&table.parameters, &table.loop_parameters, loops.into_iter()))
            .with_context(|| format!("site {}", request.name))?;
    }
    for descriptor in &plan.descriptors {
        for loop_id in &descriptor.shard.masked_loops {
            let values = descriptor.masked_parameters.get(loop_id).into_iter().flatten();
            let values = values.map(|(name, &bits)| (name.clone(), f64::from_bits(bits))).collect();
            builder.add_loops(&[&values], &[*loop_id]).context("the parameters of a removed loop")?;
        }
    }
    Ok(builder.build_program())
}

/// Names the first of `requests` that differs from its entry in `sites`, which [`list_planned_sites`] has returned.
pub fn find_changed_site(plan: &Plan, requests: &[SiteRequest], sites: &[Site]) -> Option<String> {
    let is_planned = |&(index, request): &(usize, &SiteRequest)| {
        sites.get(index).is_some_and(|site @ Site { id, loop_names, .. }| {
            let [planned_names, names] = [loop_names, &request.loop_names].map(HashSet::<&String>::from_iter);
            let device = site.to_device();
            id == request.id && planned_names == names && request.find_device(0..0, &plan.node_ids) == Some(device)
        })
    };
    let (_, request) = requests.iter().enumerate().find(|entry| !is_planned(entry))?;
    Some(format!("the loops or nodes of site {}", request.name))
}

/// Returns the sensor nodes of each source. A node without `sources` supplies all of them.
fn assign_sources<'a>(site: &'a SiteTable, description: &Description) -> Result<Vec<NodeNames<'a>>> {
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
        match [(); 3].map(|()| sensors.next().map(|sensor| &*sensor.name)) {
            [Some(first), second, None] => Ok((first, second)),
            [Some(first), Some(second), Some(third)] => {
                bail!("{first}, {second} and {third} all supply the source {name:?}, expected at most 2 nodes")
            }
            _ => bail!("no sensor node supplies the source {name:?}"),
        }
    };
    known_names.iter().map(find_sensor).collect()
}
