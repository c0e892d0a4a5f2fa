//! The options `--loop` and `--site` of the commands that can do without them.

use anyhow::{Context, Result};
use clap::Args;
use quorumloop_configuration::Configuration;
use quorumloop_wire::LoopId;
use std::collections::BTreeSet;

#[derive(Args)]
#[group(id = "selected_loops")]
pub struct LoopSelection {
    /// Only these loops, each as SITE/NAME or as its id
    #[arg(long = "loop", value_name = "LOOP,...", value_delimiter = ',')]
    loops: Vec<String>,
    /// Only the loops of these sites
    #[arg(long = "site", value_name = "NAME,...", value_delimiter = ',')]
    pub sites: Vec<String>,
}

impl LoopSelection {
    /// The result is empty if neither option is given.
    pub fn select_loops(&self, configuration: &Configuration) -> Result<BTreeSet<LoopId>> {
        let mut loops = self.loops.iter().map(|text| configuration.find_loop(text)).collect::<Result<BTreeSet<_>>>()?;
        for name in &self.sites {
            let site = configuration.sites.iter().find(|site| site.name == *name || site.id == *name);
            loops.extend(
                &site.with_context(|| format!("the site {name:?} is not in {}", configuration.path.display()))?.loops,
            );
        }
        Ok(loops)
    }
}
