//! The names of a configuration's loops, and the layout that a recorded configuration describes.

use super::file::RootTable;
use super::placement::create_initial_plan;
use super::plan::ShardProgram;
use super::{Configuration, Site, list_examples, list_nodes, list_site_requests};
use anyhow::{Context, Result};
use quorumloop_controller::{ControllerIdentity, Description};
use quorumloop_engine::{LoopName, Timing};
use quorumloop_migration::ReleaseLayout;
use quorumloop_wire::LoopId;

/// Returns the layout of a recorded configuration without descriptors, whose controller need not be available. It has no
/// revision, and a state size of 0.
pub fn parse_recorded_layout(text: &str) -> Result<ReleaseLayout> {
    let mut table = RootTable::parse_text(text)?;
    table.site.iter_mut().flat_map(|site| &mut site.sensor).for_each(|sensor| sensor.sources = None);
    let (nodes, Timing { period_ns, delay_bound_ns, sensor_delay_ns }) = (list_nodes(&table)?, table.convert_timing()?);
    let controller = ControllerIdentity { name: table.controller.clone(), revision: None };
    let program = ShardProgram {
        checkpoint_version: 0,
        controller: controller.clone(),
        state_size: 0,
        period_ns,
        delay_bound_ns,
        sensor_delay_ns,
    };
    let plan = create_initial_plan(&table, &nodes, &list_site_requests(&table, &Description::default())?, program)?;
    let shards = Vec::from_iter(plan.descriptors.iter().map(|it| (it.shard.loops.clone(), it.shard.replicas.clone())));
    let replicas = shards.iter().flat_map(|(_, replicas)| replicas);
    let signing_keys = replicas.map(|&id| (id, nodes[usize::from(id)].public_key.signing)).collect();
    Ok(ReleaseLayout { controller, state_size: 0, period_ns, sites: plan.list_sites(), shards, signing_keys })
}

impl Configuration {
    /// Returns the id of the loop that `text` names: `SITE/NAME`, with the site's name or id, or that id itself.
    pub fn find_loop(&self, text: &str) -> Result<LoopId> {
        let Some((site_text, name)) = text.rsplit_once('/') else {
            let loop_id = text.parse().ok().filter(|&loop_id| self.cluster.has_loop(loop_id));
            let ids = list_examples(self.get_loops().map(|loop_id| loop_id.to_string()));
            return loop_id.with_context(|| format!("there is no loop {text:?}: expected SITE/NAME, or one of {ids}"));
        };
        let site = self.sites.iter().find(|site| site.name == site_text || site.id == site_text);
        let site = site.with_context(|| format!("there is no loop {text:?}: no site has the name {site_text:?}"))?;
        self.cluster.get_sites().find_loop(LoopName::new(&site.id, name)).with_context(|| {
            let names = list_examples(site.loop_names.iter().cloned());
            format!("there is no loop {text:?}: site {} has the loops {names}", site.name)
        })
    }

    /// Returns the ids of all loops in ascending order. They can have gaps.
    pub fn get_loops(&self) -> impl Iterator<Item = LoopId> + Clone {
        self.cluster.get_loops()
    }

    /// Panics unless `loop_id` is one of [`get_loops`](Self::get_loops).
    pub fn get_loop_name(&self, loop_id: LoopId) -> LoopName<'_> {
        self.cluster.get_loop_name(loop_id)
    }

    /// Panics unless `loop_id` is one of [`get_loops`](Self::get_loops).
    pub fn get_site_of(&self, loop_id: LoopId) -> &Site {
        &self.sites[self.site_indexes[self.get_loop_name(loop_id).site_id]]
    }
}
