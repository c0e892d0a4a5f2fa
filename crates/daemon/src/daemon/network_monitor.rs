//! Finds the failed one of a link's two networks, by comparing the authenticated datagrams that each has delivered.
//!
//! Only the receiver can tell, so each direction has its own verdict. A peer that is silent on both networks gets none.

use crate::observer::Observer;
use quorumloop_alarm::AlarmKind;
use quorumloop_client::report::{NetworkFault, NetworkReport};
use quorumloop_configuration::Configuration;
use quorumloop_engine::{ArrivalCounts, NETWORK_COUNT_MAX, Node};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{NodeId, Time};
use std::collections::BTreeMap;

/// A window ends once it has both this duration and this many different datagrams.
const WINDOW_DURATION_MIN: Time = 900_000_000;
const WINDOW_DATAGRAM_COUNT_MIN: u64 = 4;
/// A copy can be on its way at the end of a window, or be discarded unread after a stall.
const LOST_COUNT_MIN: u64 = 2;
const LOST_PERCENT_MIN: u64 = 5;
/// A fault is reported in the second of this many windows that shows one.
const SUSPICION_WINDOW_COUNT: u64 = 10;
/// It is cleared after this many windows without one.
const RECOVERY_WINDOW_COUNT: u64 = 3;
const LISTED_NAME_COUNT_MAX: usize = 8;

type PeerCounts = [ArrivalCounts; NETWORK_COUNT_MAX];

#[derive(Default)]
struct PeerState {
    /// The counts and the monotonic time at the start of the current window.
    counts: PeerCounts,
    started_at: Time,
    window_index: u64,
    /// By network: the last window with a fault.
    faulty_indexes: [Option<u64>; NETWORK_COUNT_MAX],
    faults: [Option<NetworkFault>; NETWORK_COUNT_MAX],
}

#[derive(Default)]
pub struct NetworkMonitor(BTreeMap<NodeId, PeerState>);

/// `datagram_count` counts the different datagrams of the window, on both networks.
fn find_fault(counts: ArrivalCounts, datagram_count: u64) -> Option<NetworkFault> {
    let delivered_count = counts.first_count + counts.get_copy_count();
    match datagram_count.saturating_sub(delivered_count) {
        _ if delivered_count == 0 => Some(NetworkFault::Down),
        lost_count if lost_count >= LOST_COUNT_MIN && 100 * lost_count >= LOST_PERCENT_MIN * datagram_count => {
            Some(NetworkFault::Lossy)
        }
        _ if 2 * delivered_count > 3 * datagram_count + 2 * LOST_COUNT_MIN => Some(NetworkFault::Repeating),
        _ => (2 * counts.late_count > datagram_count).then_some(NetworkFault::Late),
    }
}

impl PeerState {
    fn update_faults(&mut self, counts: PeerCounts, now: Time) {
        let window: PeerCounts = std::array::from_fn(|network| ArrivalCounts {
            first_count: counts[network].first_count - self.counts[network].first_count,
            timely_count: counts[network].timely_count - self.counts[network].timely_count,
            late_count: counts[network].late_count - self.counts[network].late_count,
        });
        let datagram_count = window.iter().map(|counts| counts.first_count).sum();
        if datagram_count < WINDOW_DATAGRAM_COUNT_MIN || now - self.started_at < WINDOW_DURATION_MIN {
            return;
        }
        (self.counts, self.started_at, self.window_index) = (counts, now, self.window_index + 1);
        let faults = window.map(|counts| find_fault(counts, datagram_count));
        for ((fault, faulty_index), reported) in faults.into_iter().zip(&mut self.faulty_indexes).zip(&mut self.faults)
        {
            let distance = faulty_index.map_or(u64::MAX, |index| self.window_index - index);
            if fault.is_some() {
                (*reported, *faulty_index) =
                    (fault.filter(|_| distance < SUSPICION_WINDOW_COUNT), Some(self.window_index));
            } else if distance >= RECOVERY_WINDOW_COUNT {
                *reported = None;
            }
        }
    }
}

impl NetworkMonitor {
    /// Call it about twice a second.
    pub fn update_observer(&mut self, node: &Node, configuration: &Configuration, observer: &mut Observer) {
        let mut totals = node.network_counters.read_counts();
        // A later file may have removed the peer, or the second network.
        let peers = configuration.get_peers(node.get_id()).filter(|peer| peer.second_address.is_some());
        let counts = peers.filter_map(|peer| totals.remove_entry(&peer.id)).collect();
        observer.totals.networks = self.update_reports(counts, read_system_clock().monotonic);
        let cause = describe_faults(&observer.totals.networks, |peer| &configuration.get_node(peer).name);
        observer.alarms.set_alarm(AlarmKind::NetworkFailed, cause);
    }

    /// `counts` has the totals of each peer that has two networks.
    fn update_reports(
        &mut self,
        counts: BTreeMap<NodeId, PeerCounts>,
        now: Time,
    ) -> BTreeMap<NodeId, Vec<NetworkReport>> {
        self.0.retain(|peer, _| counts.contains_key(peer));
        let report_peer = |(peer, counts): (NodeId, PeerCounts)| {
            let state = self.0.entry(peer).or_insert(PeerState { counts, started_at: now, ..PeerState::default() });
            state.update_faults(counts, now);
            let reports = counts.into_iter().zip(state.faults).map(|(counts, fault)| {
                let ArrivalCounts { first_count, timely_count, late_count } = counts;
                NetworkReport { first_count, timely_count, late_count, fault }
            });
            (peer, reports.collect())
        };
        counts.into_iter().map(report_peer).collect()
    }
}

/// Returns the cause of the alarm, which names each network, its fault and the senders.
fn describe_faults<'a>(
    reports: &BTreeMap<NodeId, Vec<NetworkReport>>,
    get_name: impl Fn(NodeId) -> &'a str,
) -> Option<String> {
    let mut senders = BTreeMap::<_, Vec<_>>::new();
    for (&peer, reports) in reports {
        let faults = reports.iter().enumerate().filter_map(|(network, report)| Some((network, report.fault?)));
        faults.for_each(|key| senders.entry(key).or_default().push(get_name(peer)));
    }
    let describe_fault = |((network, fault), names): ((usize, NetworkFault), Vec<&str>)| {
        let (listed, others) = names.split_at(names.len().min(LISTED_NAME_COUNT_MAX));
        let suffix = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        format!("network {network} {} from {}{suffix}", fault.get_description(), listed.join(", "))
    };
    (!senders.is_empty()).then(|| Vec::from_iter(senders.into_iter().map(describe_fault)).join("; "))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each half second has 16 first copies on network 0, and `[timely_count, late_count]` on network 1. Returns the causes.
    fn list_causes(copy_counts: impl IntoIterator<Item = [u64; 2]>) -> Vec<String> {
        let (mut monitor, mut counts) = (NetworkMonitor::default(), PeerCounts::default());
        let update = |(index, [timely_count, late_count]): (Time, [u64; 2])| {
            counts[0].first_count += 16;
            counts[1].timely_count += timely_count;
            counts[1].late_count += late_count;
            let reports = monitor.update_reports([(2, counts)].into(), index * 500_000_000);
            describe_faults(&reports, |_| "replica0").unwrap_or_default()
        };
        (0..).zip(copy_counts).map(update).collect()
    }

    #[test]
    fn each_fault_is_named_within_3_seconds_and_cleared_after_its_repair() {
        let cases =
            [([0, 0], "delivers nothing"), ([14, 0], "loses datagrams"), ([0, 16], "delays"), ([99, 0], "repeats")];
        for (counts, text) in cases {
            let causes = list_causes([[[16, 0]; 6], [counts; 6], [[16, 0]; 6], [[16, 0]; 6]].concat());
            assert!(causes[..7].iter().chain(&causes[19..]).all(String::is_empty), "{causes:?}");
            assert!(
                causes[11].starts_with(&format!("network 1 {text}")) && causes[11].ends_with("from replica0"),
                "{causes:?}"
            );
        }
    }

    #[test]
    fn one_interruption_or_a_copy_in_flight_is_no_fault_but_flapping_is() {
        assert_eq!(list_causes((0..60).map(|index| [if index == 9 { 0 } else { 16 }, 0])).concat(), "");
        assert_eq!(list_causes((0..60).map(|index| [[15, 0], [16, 0], [17, 0], [16, 0]][index % 4])).concat(), "");
        let causes = list_causes((0..60).map(|index| [if index % 5 == 1 { 0 } else { 16 }, 0]));
        assert!(causes[10..].iter().all(|cause| cause.starts_with("network 1 loses")), "{causes:?}");
    }
}
