//! Lets the two actuator nodes of a site tell each other their misses, so that each counts only those of the equipment,
//! and the trips that they have applied.

use super::telemetry::SharedObserver;
use crate::observer::{LoopMisses, list_absences};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Handlers, Request, send_request, send_requests};
use quorumloop_engine::Node;
use quorumloop_node::{CurrentHost, read_system_clock};
use quorumloop_wire::{LoopId, NodeId, Period, ShardId, Time, TripHistory};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel, sync_channel};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a start waits for the partner's trips. If the partner is down, the equipment has no setpoints meanwhile.
const TRIP_REQUEST_TIMEOUT: Duration = Duration::from_millis(250);
/// The replicas are asked once the partner has been silent for this long. That is before its silence counts as misses.
const PRESENCE_DELAY: Time = 1_000_000_000;

/// By loop: the first period of interest.
#[derive(Serialize, Deserialize)]
struct MissRequest(BTreeMap<LoopId, Period>);

impl Request for MissRequest {
    const NAME: &'static str = "misses";
    type Response = BTreeMap<LoopId, LoopMisses>;
}

/// Asks a replica when it has heard this node.
#[derive(Serialize, Deserialize)]
struct PresenceRequest(NodeId);

impl Request for PresenceRequest {
    const NAME: &'static str = "presence";
    /// Relative to the time of the response.
    type Response = BTreeMap<ShardId, Vec<Range<Time>>>;
}

/// Asks an actuator node for its trips. Only responses are signed, so a request carries none.
#[derive(Serialize, Deserialize)]
struct TripRequest {
    /// The recipient is to ask its partner in turn.
    has_news: bool,
}

impl Request for TripRequest {
    const NAME: &'static str = "trip_report";
    type Response = TripReport;
}

#[derive(Serialize, Deserialize)]
struct TripReport {
    restore_id: u64,
    /// The bits of each [`TripHistory`] but the default.
    histories: BTreeMap<LoopId, u64>,
}

impl TripReport {
    fn from_node(node: &Node) -> Self {
        let histories = node.list_applied_trips().map(|(loop_id, trips)| (loop_id, trips.get_history().to_bits()));
        let restore_id = node.cluster.get_sites().get_restore_id();
        Self { restore_id, histories: histories.filter(|&(_, bits)| bits != 0).collect() }
    }

    /// The histories from before a `restore` are abandoned, so a report counts only under the same one.
    fn store_in_node(&self, node: &Node) {
        let has_same_restore = self.restore_id == node.cluster.get_sites().get_restore_id();
        for (loop_id, trips) in node.list_applied_trips().filter(|_| has_same_restore) {
            self.histories.get(&loop_id).inspect(|&&bits| trips.store_partner_history(TripHistory::from_bits(bits)));
        }
    }
}

fn fetch_trips(configuration: &Configuration, node: &Node, partner: NodeId, has_news: bool) -> anyhow::Result<()> {
    let request = TripRequest { has_news };
    send_request(configuration, configuration.get_node(partner), &request, REQUEST_TIMEOUT)?.store_in_node(node);
    Ok(())
}

fn find_partner(configuration: &Configuration, node_id: NodeId) -> Option<NodeId> {
    let site = configuration.sites.iter().find(|site| site.get_actuators().any(|id| id == node_id))?;
    site.get_actuators().find(|&id| id != node_id)
}

/// Takes over a trip that the partner has applied while `node` was down. Call it before the workers are created.
pub fn adopt_partner_trips(configuration: Arc<Configuration>, node: &Node) -> io::Result<()> {
    let Some(partner) = find_partner(&configuration, node.get_id()) else { return Ok(()) };
    // The request's own timeout does not cover the lookup of the partner's name.
    let ((sender, results), node) = (channel(), node.clone());
    quorumloop_node::spawn_service_thread("trips", move || {
        _ = sender.send(fetch_trips(&configuration, &node, partner, false));
    })?;
    if !matches!(results.recv_timeout(TRIP_REQUEST_TIMEOUT), Ok(Ok(()))) {
        tracing::info!("the other actuator node does not answer, so this one knows only the trips that it has applied");
    }
    Ok(())
}

/// Starts a thread that has the partner fetch this node's trips: after each change, and repeatedly while this node refuses a state.
/// The partner may have missed a trip, and then applies that state.
pub fn start_trip_exchange(
    handlers: &mut Handlers,
    current_host: CurrentHost,
    read_configuration: impl Fn() -> Arc<Configuration> + Send + 'static,
) -> io::Result<()> {
    let (sender, partner_news) = sync_channel(1);
    let served_host = current_host.clone();
    handlers.add_handler(move |TripRequest { has_news }| {
        if has_news {
            _ = sender.try_send(());
        }
        Ok(TripReport::from_node(served_host.get_host().get_node()))
    });
    let (mut announced, mut needs_fetch) = (None, false);
    let exchange_trips = move || loop {
        needs_fetch |= match partner_news.recv_timeout(POLL_INTERVAL) {
            Err(RecvTimeoutError::Disconnected) => return,
            result => result.is_ok(),
        };
        let (configuration, node) = (read_configuration(), current_host.get_host().get_node().clone());
        let Some(partner) = find_partner(&configuration, node.get_id()) else { continue };
        let message = Some((partner, TripReport::from_node(&node).histories));
        let has_news = announced != message || node.list_applied_trips().any(|(_, trips)| trips.is_refusing());
        if has_news || needs_fetch {
            if fetch_trips(&configuration, &node, partner, has_news).is_ok() {
                (announced, needs_fetch) = (message, false);
            }
            // Two refusing nodes would otherwise prompt each other without a pause.
            std::thread::sleep(POLL_INTERVAL / 2);
        }
    };
    quorumloop_node::spawn_service_thread("trips", exchange_trips).map(drop)
}

pub fn add_presence_handler(handlers: &mut Handlers, observer: SharedObserver) {
    handlers.add_handler(move |PresenceRequest(peer)| {
        Ok(observer.lock_observer().list_presence(peer, read_system_clock().monotonic))
    });
}

/// Returns what the replicas can answer for the silent `partner` about this node's downtime. `asked_at` is monotonic.
fn fetch_downtime_answer(
    configuration: &Configuration,
    partner: NodeId,
    observer: &SharedObserver,
    asked_at: Time,
) -> BTreeMap<LoopId, LoopMisses> {
    let shards = configuration.cluster.get_shards_of(partner);
    let replica_ids = BTreeSet::from_iter(shards.clone().flat_map(|shard| shard.replicas.iter().copied()));
    let replicas = Vec::from_iter(replica_ids.iter().map(|&id| configuration.get_node(id)));
    let responses = send_requests(configuration, &replicas, &PresenceRequest(partner), REQUEST_TIMEOUT);
    let responses =
        BTreeMap::from_iter(replica_ids.into_iter().zip(responses).filter_map(|(id, it)| Some((id, it.ok()?))));
    let mut answer = BTreeMap::new();
    for shard in shards {
        let claims = shard.replicas.iter().filter_map(|id| responses.get(id)?.get(&shard.id));
        // Without 2 answers, this node may be isolated, and must wait.
        if claims.clone().count() >= 2 {
            let misses = observer.lock_observer().pair_misses.create_downtime_answer(&list_absences(claims), asked_at);
            answer.extend(shard.get_active_loops().map(|loop_id| (loop_id, misses.clone())));
        }
    }
    answer
}

/// Starts a thread for the actuator node `node_id`. It sends a request only while that node has open misses.
pub fn start_miss_exchange(
    handlers: &mut Handlers,
    node_id: NodeId,
    observer: SharedObserver,
    read_configuration: impl Fn() -> Arc<Configuration> + Send + 'static,
) -> io::Result<()> {
    let served = observer.clone();
    handlers.add_handler(move |MissRequest(periods)| {
        Ok(served.lock_observer().pair_misses.list_misses(&periods, read_system_clock().monotonic))
    });
    let mut silent_since = None;
    let exchange_misses = move || loop {
        let request = MissRequest(observer.lock_observer().pair_misses.list_open_periods());
        let configuration = read_configuration();
        let partner = find_partner(&configuration, node_id);
        let asked_at = read_system_clock().monotonic;
        let answer = partner.filter(|_| !request.0.is_empty()).map_or(Ok(BTreeMap::new()), |partner| {
            send_request(&configuration, configuration.get_node(partner), &request, REQUEST_TIMEOUT)
        });
        let error = answer.as_ref().err().and_then(|error| error.downcast_ref::<io::Error>());
        let is_refused = error.is_some_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        silent_since = answer.is_err().then(|| silent_since.unwrap_or(asked_at));
        let needs_witnesses = silent_since.is_some_and(|since| asked_at - since >= PRESENCE_DELAY)
            && observer.lock_observer().pair_misses.has_open_downtime();
        let (asked_at, answer) = match partner.filter(|_| needs_witnesses) {
            Some(partner) => {
                let asked_at = read_system_clock().monotonic;
                (asked_at, fetch_downtime_answer(&configuration, partner, &observer, asked_at))
            }
            None => (asked_at, answer.unwrap_or_default()),
        };
        observer.lock_observer().close_pair_misses(&answer, is_refused, asked_at);
        std::thread::sleep(POLL_INTERVAL);
    };
    quorumloop_node::spawn_service_thread("partner", exchange_misses).map(drop)
}
