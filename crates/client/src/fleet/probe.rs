//! Finds out whether a site can be reached, and how slow its link is.

use super::UNREACHABLE_TIMEOUT;
use crate::dispatch::{LoopClocks, RunningController};
use anyhow::Result;
use quorumloop_configuration::Configuration;
use std::time::{Duration, Instant};

/// What a site has answered before a command is sent to it.
#[derive(Clone)]
pub struct Probe {
    /// The one that its replicas run.
    pub controller: RunningController,
    /// How long that answer took.
    pub duration: Duration,
}

/// Returns why no loop of the site can get a command now, unless one can.
pub fn probe_site(configuration: &Configuration) -> Result<Result<Probe, String>> {
    let started_at = Instant::now();
    let result = LoopClocks::probe_replicas(configuration, UNREACHABLE_TIMEOUT)?;
    Ok(result.map(|controller| Probe { controller, duration: started_at.elapsed() }))
}
