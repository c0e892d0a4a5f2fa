//! Plans the generation that follows another. Ids and ports stay wherever the file allows it, and no shard changes a member.

use super::file::RootTable;
use super::kept_shards::KeptShards;
use super::lineage::Lineage;
use super::members::Replicas;
use super::parameters::{hash_parameters, list_loop_parameters};
use super::plan::{Descriptor, NextIds, Plan, ShardProgram};
use super::sites::SiteRequest;
use super::start_state::StartState;
use crate::operators::Operator;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::Retention;
use quorumloop_engine::{
    DEVICE_NODE_COUNT_MAX, Device, LOOP_ID_END_MAX, LoopName, Predecessor, Shard, Sites, assign_ports, split_evenly,
};
use quorumloop_wire::{LoopId, NodeId, REPLICA_COUNT, ShardId};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

/// What the operator decides about a change, besides the contents of the file.
#[derive(Clone, Debug, Default)]
pub struct RevisionOptions {
    /// What to keep of the states of another controller or period.
    pub retention: Option<Retention>,
    /// The new name within its site, by a loop's former `SITE/NAME`.
    pub renames: BTreeMap<String, String>,
    pub merges_shards: bool,
    /// A replica that holds no shard implies it.
    pub rebalances: bool,
}

/// Consecutive loops of one site, which are in one shard of the base or all new.
#[derive(Clone)]
struct Part<'a> {
    loops: Range<LoopId>,
    site: &'a SiteRequest<'a>,
    origin: Option<&'a Descriptor>,
    /// The part is all of `origin`, which [keeps its loops and devices](KeptShards). `site` is then one of its sites.
    is_kept: bool,
}

/// A shard of the new plan.
struct Draft<'a> {
    parts: Vec<Part<'a>>,
    /// The layouts under which the newest certificates of its loops may have been signed.
    predecessors: Vec<Predecessor>,
    replicas: Vec<NodeId>,
}

impl Draft<'_> {
    fn get_loops(&self) -> Range<LoopId> {
        self.parts[0].loops.start..self.parts[self.parts.len() - 1].loops.end
    }
}

/// Takes the next of `next_id`.
fn take_id(next_id: &mut u16, kind: &str) -> Result<u16> {
    let id = *next_id;
    *next_id = id.checked_add(1).with_context(|| format!("all {} {kind} ids have been used", u16::MAX))?;
    Ok(id)
}

/// The most loops that the shard of `part` may have.
fn get_size_max(&Part { site, is_kept, .. }: &Part) -> usize {
    let share = site.shard_count.filter(|&count| count > 1).map(|count| site.loop_names.len().div_ceil(count));
    if is_kept { usize::MAX } else { share.unwrap_or(usize::MAX).min(site.shard_size) }
}

/// Of two decisions about successive changes of a state, returns the one that assumes and keeps less.
fn combine_retentions(earlier: Option<Retention>, later: Option<Retention>) -> Option<Retention> {
    let order = [Some(Retention::Everything), None, Some(Retention::Commands), Some(Retention::Nothing)];
    std::cmp::max_by_key(earlier, later, |retention| order.iter().position(|other| other == retention))
}

fn list_actuator_names<'a>(
    shards: impl Iterator<Item = &'a Shard>,
    node_ids: &BTreeMap<String, NodeId>,
) -> BTreeSet<String> {
    let ids = BTreeSet::from_iter(shards.flat_map(|shard| &shard.devices).flat_map(|device| device.get_actuators()));
    node_ids.iter().filter(|(_, id)| ids.contains(id)).map(|(name, _)| name.clone()).collect()
}

pub struct Planner<'a> {
    pub base: &'a Plan,
    /// The shards of `base` whose predecessors no certificate needs any more.
    pub settled_shards: &'a BTreeSet<ShardId>,
    /// The nodes of `base` that do not answer.
    pub stopped_ids: &'a BTreeSet<NodeId>,
    pub table: &'a RootTable,
    /// The file with which the nodes run `base`, if it is known.
    pub former_table: Option<&'a RootTable>,
    pub requests: &'a [SiteRequest<'a>],
    pub program: ShardProgram,
    pub options: &'a RevisionOptions,
}

impl<'a> Planner<'a> {
    /// Returns the name of each loop, and the parts that the loops form.
    fn assign_loop_ids(&self, next_id: &mut LoopId) -> Result<(Sites, Vec<Part<'a>>)> {
        let list_names = |site: &'a SiteRequest| site.loop_names.iter().map(move |name| ((site.id, &**name), site));
        let mut unassigned: HashMap<_, _> = self.requests.iter().flat_map(list_names).collect();
        let (mut names, mut parts, mut renames) = (Vec::new(), Vec::<Part>::new(), self.options.renames.clone());
        let mut add_loop = |loop_id, name, site: &'a SiteRequest, origin: Option<&'a Descriptor>| {
            names.push((loop_id, LoopName::new(site.id, name)));
            let get_id = |origin: Option<&Descriptor>| origin.map(|descriptor| descriptor.shard.id);
            let is_continued = |part: &&mut Part| {
                (part.loops.end, part.site.id, get_id(part.origin)) == (loop_id, site.id, get_id(origin))
            };
            match parts.last_mut().filter(is_continued) {
                Some(part) => part.loops.end += 1,
                None => parts.push(Part { loops: loop_id..loop_id + 1, site, origin, is_kept: false }),
            }
        };
        let base_sites = self.base.list_sites();
        for descriptor in &self.base.descriptors {
            for (loop_id, former) in
                descriptor.shard.get_active_loops().filter_map(|id| Some((id, base_sites.find_name(id)?)))
            {
                let new_name =
                    self.options.renames.get(&former.to_string()).inspect(|_| _ = renames.remove(&former.to_string()));
                let entry = unassigned.remove_entry(&(former.site_id, new_name.map_or(former.name, String::as_str)));
                if let Some(name) = new_name.map(|name| LoopName::new(former.site_id, name)) {
                    let is_free = entry.is_some() && base_sites.find_loop(name).is_none();
                    ensure!(
                        is_free,
                        "cannot rename {former}: the file must have {name}, and no loop may have that name yet"
                    );
                    ensure!(
                        !self.base.removed_names.as_ref().is_some_and(|names| names.contains(&name.to_string())),
                        "cannot rename {former}: {name} is the name of a removed loop, whose equipment may be tripped. \
                         Choose another name, or remove {former} and add {name}"
                    );
                }
                entry.into_iter().for_each(|((_, name), site)| add_loop(loop_id, name, site, Some(descriptor)));
            }
        }
        if let Some(name) = renames.keys().next() {
            bail!("cannot rename {name}: generation {} has no such loop", self.base.generation);
        }
        for ((_, name), site) in
            self.requests.iter().flat_map(list_names).filter(|(key, _)| unassigned.contains_key(key))
        {
            ensure!(*next_id < LOOP_ID_END_MAX, "all {LOOP_ID_END_MAX} loop ids have been used");
            add_loop(*next_id, name, site, None);
            *next_id += 1;
        }
        Ok((Sites::from_iter(names).with_restore_id(base_sites.get_restore_id()), parts))
    }

    /// Replaces the parts of each shard for which `is_kept` holds with one part.
    fn extend_kept_parts(&self, parts: &[Part<'a>], is_kept: impl Fn(&Descriptor) -> bool) -> Vec<Part<'a>> {
        let get_id = |part: &Part| part.origin.map(|origin| origin.shard.id);
        let extend_parts = |parts: &[Part<'a>]| match parts[0].origin {
            Some(origin) if !self.options.merges_shards && is_kept(origin) => {
                vec![Part { loops: origin.shard.loops.clone(), is_kept: true, ..parts[0] }]
            }
            _ => parts.to_vec(),
        };
        parts.chunk_by(|left, right| get_id(left) == get_id(right)).flat_map(extend_parts).collect()
    }

    fn may_join(&self, parts: &[Part], part: &Part, node_ids: &BTreeMap<String, NodeId>) -> bool {
        let (first, last) = (&parts[0], &parts[parts.len() - 1]);
        let get_members = |origin: &Descriptor| BTreeSet::from_iter(origin.shard.replicas.clone());
        let has_same_origin = match (first.origin, part.origin) {
            (Some(left), Some(right)) if self.options.merges_shards => get_members(left) == get_members(right),
            (Some(left), Some(right)) => left.shard.id == right.shard.id,
            (Some(_), None) => self.options.merges_shards,
            (None, _) => true,
        };
        let mut sites = Vec::from_iter(parts.iter().chain([part]).map(|part| part.site));
        sites.dedup_by_key(|site| site.id);
        let node_count: usize = sites.iter().map(|site| site.create_device(0..0, node_ids).get_nodes().count()).sum();
        has_same_origin
            && last.loops.end == part.loops.start
            && parts.iter().chain([part]).all(|it| (first.loops.start..part.loops.end).len() <= get_size_max(it))
            && sites.len() <= self.table.sites_per_shard.unwrap_or(1)
            && BTreeSet::from_iter(sites.iter().map(|site| site.id)).len() == sites.len()
            && node_count <= DEVICE_NODE_COUNT_MAX
    }

    /// Splits the parts that are too large, and puts those together that may share a shard.
    fn form_shards(&self, parts: Vec<Part<'a>>, node_ids: &BTreeMap<String, NodeId>) -> Vec<Draft<'a>> {
        let mut drafts = Vec::<Draft>::new();
        for whole @ Part { loops, .. } in &parts {
            for range in split_evenly(loops.len(), loops.len().div_ceil(get_size_max(whole))) {
                let loops = loops.start + range.start as LoopId..loops.start + range.end as LoopId;
                let (part, origin) = (Part { loops, ..*whole }, whole.origin);
                match drafts.last_mut().filter(|draft| self.may_join(&draft.parts, &part, node_ids)) {
                    Some(draft) => draft.parts.push(part),
                    None => {
                        let replicas = origin.map_or(Vec::new(), |origin| origin.shard.replicas.clone());
                        drafts.push(Draft { parts: vec![part], predecessors: Vec::new(), replicas });
                    }
                }
            }
        }
        drafts.iter_mut().for_each(|draft| draft.predecessors = self.list_predecessors(draft));
        drafts
    }

    fn list_predecessors(&self, draft: &Draft) -> Vec<Predecessor> {
        let (base_program, retention) = (self.base.get_program(), self.options.retention);
        let has_new_program =
            (&base_program.controller, base_program.period_ns) != (&self.program.controller, self.program.period_ns);
        let mut origins = Vec::from_iter(draft.parts.iter().filter_map(|part| part.origin));
        origins.dedup_by_key(|origin| origin.shard.id);
        let mut predecessors = Vec::new();
        for origin in origins {
            predecessors.push(Predecessor { layout: origin.get_layout(), retention });
            for earlier in origin.predecessors.iter().filter(|_| !self.settled_shards.contains(&origin.shard.id)) {
                let retention = match earlier.layout.has_same_program(&origin.get_layout()) {
                    true => retention,
                    false if has_new_program => combine_retentions(earlier.retention, retention),
                    false => retention.or(earlier.retention),
                };
                predecessors.push(Predecessor { layout: earlier.layout.clone(), retention });
            }
        }
        predecessors.iter().filter_map(|predecessor| predecessor.select_loops(&draft.get_loops())).collect()
    }

    fn list_start_states(&self, draft: &Draft) -> BTreeMap<LoopId, StartState> {
        let states = draft.parts.iter().flat_map(|part| {
            let origin = part.origin.filter(|origin| !self.settled_shards.contains(&origin.shard.id));
            origin.into_iter().flat_map(|origin| origin.start_states.range(part.loops.clone()))
        });
        states.map(|(&loop_id, state)| (loop_id, state.clone())).collect()
    }

    /// Gives each new shard the 4 replicas with the fewest shards. It would not start on stopped ones, so those are last.
    fn assign_members(&self, drafts: &mut [Draft], replicas: &Replicas) {
        let mut loads = replicas.count_loads(drafts.iter().flat_map(|draft| &draft.replicas));
        for draft in drafts.iter_mut().filter(|draft| draft.replicas.is_empty()) {
            let mut preferred_ids = replicas.sort_by_load(&loads);
            draft.replicas.clone_from(&preferred_ids);
            preferred_ids.sort_by_key(|id| self.stopped_ids.contains(id));
            draft.replicas.retain(|id| preferred_ids[..REPLICA_COUNT].contains(id));
            draft.replicas.iter().for_each(|&id| *loads.entry(id).or_default() += 1);
        }
    }

    /// A shard keeps its id and its ports for the first of the shards that it becomes.
    fn create_shards(
        &self,
        drafts: &[Draft],
        node_ids: &BTreeMap<String, NodeId>,
        next_id: &mut ShardId,
    ) -> Result<Vec<Shard>> {
        let (mut shards, mut used_ids) = (Vec::new(), BTreeSet::new());
        for Draft { parts, replicas, .. } in drafts {
            let create_device = |parts: &[Part]| -> Device {
                parts[0].site.create_device(parts[0].loops.start..parts[parts.len() - 1].loops.end, node_ids)
            };
            let devices = match parts[0] {
                Part { origin: Some(origin), is_kept: true, .. } => origin.shard.devices.clone(),
                _ => parts.chunk_by(|left, right| left.site.id == right.site.id).map(create_device).collect(),
            };
            let mut shard = Shard::new(0, replicas.clone(), devices);
            if let Some(Descriptor { shard: former, .. }) = parts[0].origin {
                (shard.member_generation, shard.replacement) = (former.member_generation, former.replacement);
                shard.first_replicas.clone_from(&former.first_replicas);
            }
            shards.push(
                match parts[0].origin.map(|origin| &origin.shard).filter(|former| used_ids.insert(former.id)) {
                    Some(Shard { id, generation, port_offsets, .. }) => {
                        Shard { id: *id, generation: *generation, port_offsets: port_offsets.clone(), ..shard }
                    }
                    None => Shard { id: take_id(next_id, "shard")?, ..shard },
                },
            );
        }
        // A shard that stops still has its ports while the new ones open theirs.
        shards
            .extend(self.base.descriptors.iter().map(|it| &it.shard).filter(|it| !used_ids.contains(&it.id)).cloned());
        assign_ports(&mut shards);
        shards.truncate(drafts.len());
        Ok(shards)
    }

    /// Returns the loops that start in an operator's trip. A new loop does if it has the name or the actuator node of a removed
    /// one, because the equipment's former state is unknown.
    fn list_initial_trips(
        &self,
        sites: &Sites,
        shards: &[Shard],
        node_ids: &BTreeMap<String, NodeId>,
    ) -> BTreeSet<LoopId> {
        let returning_ids =
            BTreeSet::from_iter(self.base.lineage.removed_actuators.iter().filter_map(|it| node_ids.get(it)));
        let (removed_names, mut former_sites) = (self.list_removed_names(sites), HashMap::new());
        for Descriptor { shard, sites, .. } in &self.base.descriptors {
            for (device, name) in shard.devices.iter().filter_map(|it| Some((it, sites.find_name(it.loops.start)?))) {
                former_sites.extend(device.get_actuators().map(|node_id| (node_id, name.site_id)));
            }
        }
        let mut loops =
            BTreeSet::from_iter(self.base.descriptors.iter().flat_map(|it| it.initial_trips.iter().copied()));
        for device in shards.iter().flat_map(|shard| &shard.devices) {
            let is_successor = |name: LoopName| {
                removed_names.as_ref().is_none_or(|names| names.contains(&name.to_string()))
                    || device.get_actuators().any(|id| returning_ids.contains(&id))
                    || device
                        .get_actuators()
                        .filter_map(|id| former_sites.get(&id))
                        .any(|&site_id| site_id != name.site_id)
            };
            let new_loops = device.loops.clone().filter(|&loop_id| loop_id >= self.base.next_ids.r#loop);
            loops.extend(new_loops.filter(|&loop_id| sites.find_name(loop_id).is_some_and(is_successor)));
        }
        loops
    }

    /// `shards` and `node_ids` are those of the new plan.
    fn create_lineage(&self, shards: &[Shard], node_ids: &BTreeMap<String, NodeId>) -> Lineage {
        let mut lineage = self.base.extend_lineage();
        let former_shards = self.base.descriptors.iter().map(|descriptor| &descriptor.shard);
        lineage.removed_actuators.extend(list_actuator_names(former_shards, &self.base.node_ids));
        lineage.removed_actuators = &lineage.removed_actuators - &list_actuator_names(shards.iter(), node_ids);
        lineage.operator_hashes = self.table.operator.iter().map(Operator::compute_hash).collect();
        lineage
    }

    /// Returns every name that a loop of the base has or has had, with the id of that loop.
    fn list_base_names(&self) -> BTreeMap<String, LoopId> {
        let mut names = self.base.former_names.clone();
        names.extend(self.base.list_sites().get_names().map(|(loop_id, name)| (name.to_string(), loop_id)));
        names
    }

    /// Returns the names of all loops that `sites` or an earlier generation has removed.
    fn list_removed_names(&self, sites: &Sites) -> Option<BTreeSet<String>> {
        let mut names = self.base.find_removed_names()?;
        let removed_loops = self.list_base_names().into_iter().filter(|&(_, id)| sites.find_name(id).is_none());
        names.extend(removed_loops.map(|(name, _)| name));
        Some(names)
    }

    /// Returns the plan of the next generation. A shard that is as in the base keeps its own generation.
    pub fn plan_revision(&self, source_hash: u64) -> Result<Plan> {
        let generation = self.base.generation.checked_add(1).context("all generations have been used")?;
        let (mut next_ids, mut node_ids) = (self.base.next_ids, BTreeMap::new());
        let NextIds { node: next_node_id, shard: next_shard_id, r#loop: next_loop_id } = &mut next_ids;
        for (_, node) in self.table.list_node_tables() {
            let id = self.base.node_ids.get(&node.name).map_or_else(|| take_id(next_node_id, "node"), |&id| Ok(id))?;
            node_ids.insert(node.name.clone(), id);
        }
        let (sites, parts) = self.assign_loop_ids(next_loop_id)?;
        let kept_shards = &KeptShards::new(self.base, self.former_table, self.table, self.requests, &self.program);
        let parts = self.extend_kept_parts(&parts, |origin| kept_shards.is_kept(origin, &sites, &node_ids));
        let mut drafts = self.form_shards(parts, &node_ids);
        let replicas = Replicas::new(self.table, &node_ids);
        self.assign_members(&mut drafts, &replicas);
        let shards = self.create_shards(&drafts, &node_ids, next_shard_id)?;
        let is_idle = |id: &NodeId| shards.iter().all(|shard| !shard.replicas.contains(id));
        let is_rebalancing =
            self.base.is_rebalancing || self.options.rebalances || replicas.staying_ids.iter().any(is_idle);
        let initial_trips = self.list_initial_trips(&sites, &shards, &node_ids);
        let lineage = self.create_lineage(&shards, &node_ids);

        let create_descriptor = |(shard, draft): (Shard, Draft)| {
            let (sites, program) = (sites.select_loops(shard.loops.clone()), self.program.clone());
            let start_states = self.list_start_states(&draft);
            let initial_trips = initial_trips.range(shard.loops.clone()).copied().collect();
            let (predecessors, masked_parameters) = Default::default();
            let mut descriptor =
                Descriptor { shard, sites, program, predecessors, initial_trips, start_states, masked_parameters };
            if let Part { origin: Some(origin), is_kept: true, .. } = draft.parts[0] {
                kept_shards.mask_loops(&mut descriptor, origin);
            }
            let is_unchanged = |origin: &Descriptor| {
                let Shard { masked_loops, renamed_loops, .. } = descriptor.shard.clone();
                (&Shard { masked_loops, renamed_loops, ..origin.shard.clone() }, &origin.sites, &origin.program)
                    == (&descriptor.shard, &descriptor.sites, &descriptor.program)
            };
            let is_unchanged = draft.parts[0].origin.is_some_and(is_unchanged);
            let layout = descriptor.get_layout();
            for mut predecessor in draft.predecessors {
                predecessor.retention.take_if(|_| predecessor.layout.has_same_program(&layout));
                let loops = predecessor.layout.shards[0].0.clone();
                let is_present = layout.select_loops(&loops).is_some_and(|present| present == predecessor.layout);
                if !is_present && !descriptor.predecessors.iter().any(|other| other.layout == predecessor.layout) {
                    descriptor.predecessors.push(predecessor);
                }
            }
            // Replicas that convert a state differently must not work together.
            let has_same_retentions = draft.parts[0].origin.is_some_and(|origin| {
                descriptor.predecessors.iter().all(|predecessor| origin.predecessors.contains(predecessor))
            });
            if !(is_unchanged && has_same_retentions) {
                descriptor.shard.generation = generation;
            }
            descriptor
        };
        let descriptors = shards.into_iter().zip(drafts).map(create_descriptor).collect();
        let parameters_hash = Some(hash_parameters(&list_loop_parameters(self.table, &sites)));
        let (mut removed_names, mut former_names) = (self.list_removed_names(&sites), self.list_base_names());
        former_names.retain(|_, &mut loop_id| sites.find_name(loop_id).is_some());
        for name in sites.get_names().map(|(_, name)| name.to_string()) {
            removed_names.iter_mut().for_each(|names| _ = names.remove(&name));
            former_names.remove(&name);
        }
        let mut plan = Plan {
            generation,
            is_rebalancing,
            source_hash,
            node_ids,
            next_ids,
            parameters_hash,
            removed_names,
            former_names,
            lineage,
            descriptors,
        };
        plan.is_rebalancing &= !replicas.list_rounds(&plan).is_empty();
        Ok(plan)
    }

    /// Refuses `plan` if it gives a shard other loops or another program while that shard replaces a member.
    pub fn check_replacements(&self, plan: &Plan) -> Result<()> {
        for Descriptor { shard: former, .. } in self.base.descriptors.iter().filter(|it| it.shard.replacement.is_some())
        {
            let mut shards = plan.descriptors.iter().map(|descriptor| &descriptor.shard);
            let has_loop = |shard: &Shard| shard.loops.clone().any(|loop_id| former.loops.contains(&loop_id));
            ensure!(
                !shards.any(|shard| shard.generation == plan.generation && has_loop(shard)),
                "shard {} is replacing a member, and cannot take this change meanwhile. Undo the edit, and first finish the \
                 replacement with `quorumloop apply`",
                former.id
            );
        }
        Ok(())
    }
}
