//! Compares this host's clock with those of the replicas, with the probes of `preflight`.
//!
//! The kernel's synchronization flag is no substitute: chrony leaves it unset unless it has `rtcsync`, and it says
//! nothing about a host that follows another time source than its peers.

use super::peers::Peers;
use super::telemetry::SharedObserver;
use crate::preflight::probe::{ProbeSample, Prober};
use quorumloop_alarm::AlarmKind;
use quorumloop_wire::{NodeId, Time};
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc::{SyncSender, sync_channel};

const PROBE_COUNT: usize = 3;

struct Target {
    node_id: NodeId,
    name: String,
    /// By network.
    addresses: Vec<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Offset {
    /// The peer's clock minus this host's.
    estimate: Time,
    is_excessive: bool,
}

/// An offset becomes excessive only if no delay of the probe can explain it, so load raises no alarm.
fn evaluate_samples(samples: &[ProbeSample], limit: Time, was_excessive: bool) -> Option<Offset> {
    let fastest = samples.iter().min_by_key(|sample| sample.round_trip)?;
    let uncertainty = if was_excessive { 0 } else { fastest.round_trip / 2 };
    let is_excessive = fastest.clock_offset.saturating_abs() - uncertainty > limit;
    Some(Offset { estimate: fastest.clock_offset, is_excessive })
}

/// One replica with a wrong clock, or one that lies, must not raise the alarm on the other nodes.
fn find_alarm_cause(targets: &[Target], offsets: &BTreeMap<NodeId, Offset>, limit: Time) -> Option<String> {
    let describe_offset = |target: &Target| {
        let Offset { estimate, .. } = offsets.get(&target.node_id).filter(|offset| offset.is_excessive)?;
        let direction = if *estimate > 0 { "behind" } else { "ahead of" };
        Some(format!("{} us {direction} {}", estimate.unsigned_abs() / 1000, target.name))
    };
    let descriptions: Vec<_> = targets.iter().filter_map(describe_offset).collect();
    (descriptions.len() >= 2).then(|| format!("it is {}; the limit is {} us", descriptions.join(", "), limit / 1000))
}

/// Its thread ends when it is dropped.
pub struct ClockMonitor {
    node_id: NodeId,
    requests: SyncSender<Vec<Target>>,
}

impl ClockMonitor {
    pub fn start_thread(peers: &Peers, node_id: NodeId, observer: SharedObserver) -> io::Result<Self> {
        // The delay bound covers the offset and the hop.
        let limit = peers.configuration.cluster.settings.timing.delay_bound_ns / 2;
        let (locals, (requests, pending_requests)) =
            (peers.list_node_addresses(node_id), sync_channel::<Vec<Target>>(1));
        quorumloop_node::spawn_service_thread("clock", move || {
            let mut offsets = BTreeMap::<NodeId, Offset>::new();
            for targets in pending_requests {
                let measure_offset = |target: &Target| {
                    let was_excessive = offsets.get(&target.node_id).is_some_and(|offset| offset.is_excessive);
                    let paths =
                        locals.iter().zip(&target.addresses).filter(|(_, remote)| !remote.ip().is_unspecified());
                    let samples = Vec::from_iter(paths.flat_map(|(local, &remote)| send_probes(local.ip(), remote)));
                    Some((target.node_id, evaluate_samples(&samples, limit, was_excessive)?))
                };
                offsets = targets.iter().filter_map(measure_offset).collect();
                let mut observer = observer.lock_observer();
                observer.totals.clock_offsets_ns = offsets.iter().map(|(&id, offset)| (id, offset.estimate)).collect();
                observer.alarms.set_alarm(AlarmKind::ClockUnsynchronized, find_alarm_cause(&targets, &offsets, limit));
            }
        })?;
        Ok(Self { node_id, requests })
    }

    /// Measures against the replicas of the node's first shard. It does not block.
    pub fn request_measurement(&self, peers: &Peers) {
        let cluster = &peers.configuration.cluster;
        let replicas = cluster.get_shards_of(self.node_id).take(1).flat_map(|shard| shard.replicas.iter().copied());
        let create_target = |node_id| {
            let name = peers.configuration.get_node(node_id).name.clone();
            Target { node_id, name, addresses: peers.list_probe_addresses(node_id) }
        };
        _ = self.requests.try_send(replicas.filter(|&id| id != self.node_id).map(create_target).collect());
    }
}

fn send_probes(local: IpAddr, remote: SocketAddr) -> Vec<ProbeSample> {
    let Ok(prober) = Prober::connect_socket(local, remote) else { return Vec::new() };
    (0..PROBE_COUNT).map_while(|_| prober.send_clock_probe()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_probe_neither_raises_nor_clears_the_alarm() {
        let is_excessive = |round_trip, clock_offset, was_excessive| {
            evaluate_samples(&[ProbeSample { round_trip, clock_offset }], 100, was_excessive).unwrap().is_excessive
        };
        assert!(!is_excessive(4000, 2000, false) && is_excessive(4000, -2000, true));
        assert!(is_excessive(60, -1000, false) && !is_excessive(60, 90, true));
    }
}
