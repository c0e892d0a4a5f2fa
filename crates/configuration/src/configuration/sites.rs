//! The sites that the file asks for, before their loops have ids and shards.

use super::file::{RootTable, SiteTable};
use super::nodes::is_valid_name;
use super::plan::Plan;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::{Description, ProfileBuilder, Program};
use quorumloop_engine::{DEFAULT_SHARD_SIZE, Device, SHARD_SIZE_MAX};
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
    /// The id of its actuator node.
    pub actuator: NodeId,
}

/// A validated `[[site]]` table.
pub struct SiteRequest<'a> {
    pub name: &'a str,
    pub id: &'a str,
    pub loop_names: Vec<String>,
    pub shard_size: usize,
    pub shard_count: Option<usize>,
    /// The name of the sensor node of each source.
    sources: Vec<&'a str>,
    actuator: &'a str,
}

impl SiteRequest<'_> {
    /// Returns `None` if one of the site's nodes has no id.
    pub fn find_device(&self, loops: Range<LoopId>, node_ids: &BTreeMap<String, NodeId>) -> Option<Device> {
        let sources = self.sources.iter().map(|&name| node_ids.get(name).copied()).collect::<Option<_>>()?;
        Some(Device { loops, sources, actuator: *node_ids.get(self.actuator)? })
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
        requests.push(SiteRequest {
            name,
            id,
            loop_names,
            shard_size,
            shard_count,
            sources,
            actuator: &table.actuator.name,
        });
    }
    Ok(requests)
}

/// Returns the sites that `plan` has, in the order of `requests`.
pub fn list_planned_sites(plan: &Plan, requests: &[SiteRequest]) -> Result<Vec<Site>> {
    let indexes: HashMap<_, _> = requests.iter().map(|request| request.id).zip(0..).collect();
    let mut sites = BTreeMap::<usize, Site>::new();
    for descriptor in &plan.descriptors {
        for (loop_id, name) in descriptor.sites.get_names() {
            let &index = indexes.get(name.site_id).with_context(|| format!("the file lacks site {}", name.site_id))?;
            let site = sites.entry(index).or_insert_with(|| {
                let Device { sources, actuator, .. } = descriptor.shard.get_device(loop_id).clone();
                let (name, id) = (requests[index].name.into(), name.site_id.into());
                Site { name, id, loops: Vec::new(), loop_names: Vec::new(), sources, actuator }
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
    Ok(builder.build_program())
}

/// Names the first of `requests` that differs from its entry in `sites`, which [`list_planned_sites`] has returned.
pub fn find_changed_site(plan: &Plan, requests: &[SiteRequest], sites: &[Site]) -> Option<String> {
    let is_planned = |&(index, request): &(usize, &SiteRequest)| {
        sites.get(index).is_some_and(|Site { id, loop_names, sources, actuator, .. }| {
            let [planned_names, names] = [loop_names, &request.loop_names].map(HashSet::<&String>::from_iter);
            let device = Device { loops: 0..0, sources: sources.clone(), actuator: *actuator };
            id == request.id && planned_names == names && request.find_device(0..0, &plan.node_ids) == Some(device)
        })
    };
    let (_, request) = requests.iter().enumerate().find(|entry| !is_planned(entry))?;
    Some(format!("the loops or nodes of site {}", request.name))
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
