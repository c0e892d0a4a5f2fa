//! Decides which shards of a plan keep their loops and their bound names through a revision, so that they need not restart.
//! A loop that the file no longer has is then masked, and a renamed one gets an alias. The device of a removed site stays too,
//! with ids that no node has.

use super::file::RootTable;
use super::parameters::{LoopParameters, list_loop_parameters};
use super::plan::{Descriptor, Plan, ShardProgram};
use super::sites::SiteRequest;
use quorumloop_engine::{Device, LoopName, Sites};
use quorumloop_wire::{LoopId, NodeId};
use std::collections::{BTreeMap, HashMap, HashSet};

pub struct KeptShards<'a, 'b> {
    program: &'b ShardProgram,
    sites_per_shard: usize,
    /// By site id. It lacks the sites whose shards the file asks to divide anew.
    requests: HashMap<&'a str, &'a SiteRequest<'a>>,
    /// Those with which the loops of the base run.
    former_parameters: LoopParameters,
}

impl<'a, 'b> KeptShards<'a, 'b> {
    /// `former_table` is the file with which the nodes run `base`.
    pub fn new(
        base: &Plan,
        former_table: Option<&RootTable>,
        table: &RootTable,
        requests: &'a [SiteRequest<'a>],
        program: &'b ShardProgram,
    ) -> Self {
        let former_sites = former_table.iter().flat_map(|table| &table.site);
        let shard_counts: HashMap<_, _> = former_sites.map(|site| (site.get_id(), site.shard_count)).collect();
        let has_same_count =
            |site: &&SiteRequest| shard_counts.get(site.id).is_none_or(|&count| count == site.shard_count);
        Self {
            program,
            sites_per_shard: table.sites_per_shard.unwrap_or(1),
            requests: requests.iter().filter(has_same_count).map(|site| (site.id, site)).collect(),
            former_parameters: former_table.map(|it| list_loop_parameters(it, &base.list_sites())).unwrap_or_default(),
        }
    }

    /// True if the shard of `descriptor` keeps its loops and devices. `sites` and `node_ids` are those of the new plan.
    pub fn is_kept(&self, descriptor: &Descriptor, sites: &Sites, node_ids: &BTreeMap<String, NodeId>) -> bool {
        let shard = &descriptor.shard;
        let is_present = |loop_id: LoopId| sites.find_name(loop_id).is_some();
        // The replicas of a shard must agree on the parameters of its masked loops too.
        let can_stay = |loop_id| is_present(loop_id) || self.former_parameters.contains_key(&loop_id);
        let present_ids = HashSet::<&NodeId>::from_iter(node_ids.values());
        let is_removed = |device: &Device| {
            !device.loops.clone().any(is_present) && device.get_nodes().all(|id| !present_ids.contains(&id))
        };
        let is_unchanged = |device: &Device| {
            let site = descriptor.sites.find_name(device.loops.start).and_then(|name| self.requests.get(name.site_id));
            site.is_some_and(|site| {
                shard.loops.len() <= site.shard_size
                    && site.find_device(device.loops.clone(), node_ids).as_ref() == Some(device)
            })
        };
        descriptor.program == *self.program
            && shard.devices.len() <= self.sites_per_shard
            && shard.get_active_loops().any(is_present)
            && shard.get_active_loops().all(can_stay)
            && shard.devices.iter().all(|device| is_unchanged(device) || is_removed(device))
    }

    /// Gives `descriptor`, which has the loops of the kept `origin`, the bound names of that.
    pub fn mask_loops(&self, descriptor: &mut Descriptor, origin: &Descriptor) {
        let sites = std::mem::replace(&mut descriptor.sites, origin.sites.clone());
        descriptor.masked_parameters.clone_from(&origin.masked_parameters);
        for (loop_id, bound_name) in origin.sites.get_names() {
            match sites.find_name(loop_id) {
                Some(name) if name == bound_name => {}
                Some(LoopName { name, .. }) => _ = descriptor.shard.renamed_loops.insert(loop_id, name.into()),
                None => {
                    descriptor.shard.masked_loops.insert(loop_id);
                    if let Some(values) = self.former_parameters.get(&loop_id).filter(|values| !values.is_empty()) {
                        let values = values.iter().map(|(name, value)| (name.clone(), value.to_bits()));
                        descriptor.masked_parameters.insert(loop_id, values.collect());
                    }
                }
            }
        }
    }
}
