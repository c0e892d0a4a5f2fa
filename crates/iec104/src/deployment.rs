//! The gateway's loops in the configuration that is current.

use crate::settings::Settings;
use anyhow::Result;
use quorumloop_configuration::settings::SettingsFile;
use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_wire::{LoopId, ShardId};
use std::sync::Arc;

pub struct Deployment {
    pub settings: Arc<Settings>,
    pub configuration: Configuration,
    /// By loop index; `None` for a loop that has been removed or renamed since the gateway started.
    pub loop_ids: Vec<Option<LoopId>>,
    /// Likewise.
    pub shard_ids: Vec<Option<ShardId>>,
}

impl Deployment {
    pub fn new(settings: Arc<Settings>, configuration: Configuration) -> Self {
        let loop_ids = Vec::from_iter(settings.loops.iter().map(|entry| configuration.find_loop(&entry.name).ok()));
        let shard_ids = loop_ids.iter().map(|&loop_id| Some(configuration.cluster.find_shard(loop_id?)?.id)).collect();
        Self { settings, configuration, loop_ids, shard_ids }
    }

    /// Takes from `revision` what the nodes take: all of another generation, and otherwise what a reload applies. So it follows
    /// `quorumloop replace`, which keeps the generation, but no edit that awaits `quorumloop apply`.
    pub fn follow_revision(&self, revision: Configuration) -> Result<Self> {
        if revision.plan.generation != self.configuration.plan.generation {
            return Ok(Self::new(self.settings.clone(), revision));
        }
        // A node keeps its own table, and the gateway has none.
        let peer = NodeConfiguration { name: String::new(), ..self.configuration.nodes[0].clone() };
        let (file, revised_file) =
            (SettingsFile::parse_text(&self.configuration.text)?, SettingsFile::parse_text(&revision.text)?);
        let text = file.merge_reloadable_settings(&revised_file, &peer)?;
        Ok(Self::new(self.settings.clone(), self.configuration.parse_revision(&text)?))
    }

    /// Returns the index and the id of each loop that exists.
    pub fn list_loops(&self) -> impl Iterator<Item = (usize, LoopId)> {
        self.loop_ids.iter().enumerate().filter_map(|(loop_index, loop_id)| Some((loop_index, (*loop_id)?)))
    }
}
