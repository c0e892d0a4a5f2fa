//! The gateway's loops in the configuration that is current.

use crate::settings::Settings;
use quorumloop_configuration::Configuration;
use quorumloop_wire::LoopId;
use std::sync::Arc;

pub struct Deployment {
    pub settings: Arc<Settings>,
    pub configuration: Configuration,
    /// By loop index; `None` for a loop that has been removed or renamed since the gateway started.
    pub loop_ids: Vec<Option<LoopId>>,
}

impl Deployment {
    pub fn new(settings: Arc<Settings>, configuration: Configuration) -> Self {
        let loop_ids = settings.loops.iter().map(|entry| configuration.find_loop(&entry.name).ok()).collect();
        Self { settings, configuration, loop_ids }
    }

    /// Returns the index and the id of each loop that exists.
    pub fn list_loops(&self) -> impl Iterator<Item = (usize, LoopId)> {
        self.loop_ids.iter().enumerate().filter_map(|(loop_index, loop_id)| Some((loop_index, (*loop_id)?)))
    }
}
