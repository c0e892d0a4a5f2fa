//! Times one replica alone on the input that it had in a checked run, so that neither its peers nor the checker evict
//! its cache lines.

use super::replicas::{Ports, Replica};
use super::{FIRST_PERIOD, Scenario, Transmission};
use crate::settings::PERIOD_NS;
use quorumloop_engine::Cluster;
use quorumloop_wire::Time;
use std::sync::Arc;
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct TracedPoll {
    pub now: Time,
    pub arrivals: Vec<Transmission>,
    /// Of everything that the poll sent, and that the old core recorded.
    pub output_hash: u64,
}

/// The polls of replica 0.
pub struct Trace {
    pub(super) scenario: Scenario,
    pub(super) cluster: Arc<Cluster>,
    pub(super) polls: Vec<TracedPoll>,
}

impl Trace {
    /// Returns the time in polls for each measured period. Panics unless every poll repeats its output.
    pub fn replay_polls(&self) -> Vec<Duration> {
        let ports = &mut Ports::new(0, FIRST_PERIOD * PERIOD_NS, &self.cluster);
        let mut replica = Replica::new(&self.scenario, &self.cluster, ports);
        let mut durations = vec![Duration::ZERO; self.scenario.period_count as usize];
        for poll in &self.polls {
            ports.now = poll.now;
            poll.arrivals.iter().cloned().for_each(|transmission| ports.store_arrival(transmission));
            let started_at = Instant::now();
            replica.poll_until_idle(ports);
            let duration = started_at.elapsed();
            let offset = poll.now / PERIOD_NS - FIRST_PERIOD - self.scenario.warmup_period_count;
            if let Some(total) = durations.get_mut(offset as usize) {
                *total += duration;
            }
            assert_eq!(xxh3_64(&ports.bytes), poll.output_hash, "the replay differs at now={}", poll.now);
            ports.clear_effects();
        }
        durations
    }
}
