//! The names of a configuration's loops, and the layout that a recorded configuration describes.

use super::Configuration;
use super::file::RootTable;
use super::nodes::list_nodes;
use super::placement::{list_site_loops, place_sites};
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
    /// Returns the number of the loop that `text` names: `SITE/INDEX`, with the site's name or id, or that number.
    pub fn find_loop(&self, text: &str) -> Result<LoopId> {
        let last_loop_id = self.cluster.get_loop_count() - 1;
        let Some((site_text, index)) = text.rsplit_once('/') else {
            let loop_id = text.parse().ok().filter(|&loop_id| loop_id <= last_loop_id);
            return loop_id
                .with_context(|| format!("there is no loop {text:?}: expected SITE/INDEX, or 0 to {last_loop_id}"));
        };
        let site = self.sites.iter().find(|site| site.name == site_text || site.id == site_text);
        let site = site.with_context(|| format!("there is no loop {text:?}: no site has the name {site_text:?}"))?;
        let loop_id = index
            .parse()
            .ok()
            .and_then(|index| self.cluster.get_sites().find_loop(LoopName { site_id: &site.id, index }));
        loop_id
            .with_context(|| format!("there is no loop {text:?}: expected an index from 0 to {}", site.loops.len() - 1))
    }
}
