//! The names of a configuration's loops, and the layout that a recorded configuration describes.

use super::file::RootTable;
use super::nodes::list_nodes;
use super::placement::{list_site_loops, place_sites};
use super::{Configuration, Site, list_examples};
use anyhow::{Context, Result};
use quorumloop_controller::{ControllerIdentity, Description};
use quorumloop_engine::{Layout, LoopName};
use quorumloop_wire::LoopId;

/// Returns the layout of a configuration that version 0.1.0 ran, whose controller need not be available. The caller
/// must set the state size.
pub fn parse_version_1_layout(text: &str) -> Result<Layout> {
    let mut table = RootTable::parse_text(text)?;
    table.check_table_counts()?;
    let nodes = list_nodes(&table)?;
    table.site.iter_mut().flat_map(|site| &mut site.sensor).for_each(|sensor| sensor.sources = None);
    let (sites, shards) = place_sites(&table, &nodes, &Description::default())?;
    let public_keys: Vec<_> = nodes.iter().map(|node| node.public_key).collect();
    let period_ns = table.convert_timing()?.period_ns;
    let controller = ControllerIdentity { name: table.controller, revision: None };
    Ok(Layout::new(controller, 0, period_ns, list_site_loops(&sites), &shards, &public_keys))
}

impl Configuration {
    /// Returns the id of the loop that `text` names: `SITE/NAME`, with the site's name or id, or that id itself.
    pub fn find_loop(&self, text: &str) -> Result<LoopId> {
        let Some((site_text, name)) = text.rsplit_once('/') else {
            let loop_id = text.parse().ok().filter(|&loop_id| self.cluster.find_shard(loop_id).is_some());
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
