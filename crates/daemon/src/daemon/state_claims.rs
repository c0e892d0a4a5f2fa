//! Keeps a loop from starting with its initial state while another replica has stored one.
//!
//! A claim is not verified, because its evidence can be signed with revoked keys. So it never gives a loop a state, and
//! only delays the loop's first epoch.

use parking_lot::Mutex;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Handlers, Request, send_request};
use quorumloop_engine::{Node, Shard};
use quorumloop_node::{CurrentHost, StoredState};
use quorumloop_wire::{LoopId, NodeId, Period};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Between requests to a peer that has not answered. A new epoch waits 40 periods for a peer's certificate.
const REQUEST_INTERVAL_PERIODS: Period = 8;
/// The same after [`LOG_DELAY_PERIODS`], or after an answer, because the peer's operator can delete its state.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A loop that has not started after this many periods is logged.
const LOG_DELAY_PERIODS: Period = 256;

/// Has the restore id of the replica that asks, if it has been restored. No state from before that restore counts.
#[derive(Serialize, Deserialize)]
struct ClaimRequest(Option<u64>);

impl Request for ClaimRequest {
    const NAME: &'static str = "stored_loops";
    type Response = Claim;
}

/// The loops of which the replica has loaded or saved a state.
type Claim = BTreeSet<LoopId>;

/// A loop of which this replica has no state.
struct AwaitedLoop {
    loop_id: LoopId,
    /// The loop's other replicas.
    peers: Vec<NodeId>,
}

impl AwaitedLoop {
    fn find_holder(&self, claims: &BTreeMap<NodeId, Claim>) -> Option<NodeId> {
        self.peers.iter().copied().find(|id| claims.get(id).is_some_and(|claim| claim.contains(&self.loop_id)))
    }
}

fn list_awaited_loops(node: &Node, StoredState { file, added_loops, .. }: &StoredState) -> Vec<AwaitedLoop> {
    let loops = node.get_shards().flat_map(|shard| shard.loops.clone().map(move |loop_id| (shard, loop_id)));
    let loops = loops.filter(|(_, loop_id)| !file.certificates.contains_key(loop_id) && !added_loops.contains(loop_id));
    let list_peers = |shard: &Shard| shard.replicas.iter().copied().filter(|&peer| peer != node.get_id()).collect();
    loops.map(|(shard, loop_id)| AwaitedLoop { loop_id, peers: list_peers(shard) }).collect()
}

struct Exchange {
    node: Node,
    loops: Vec<AwaitedLoop>,
    claims: Mutex<BTreeMap<NodeId, Claim>>,
    logged_remedies: Mutex<BTreeSet<String>>,
    configuration: Arc<Mutex<Arc<Configuration>>>,
}

impl Exchange {
    /// `claims` has an entry for each peer that has answered or failed to.
    fn update_start_conditions(&self, claims: &BTreeMap<NodeId, Claim>) {
        for awaited in &self.loops {
            let has_all_claims = awaited.peers.iter().all(|peer| claims.contains_key(peer));
            let needs_stored_state = !has_all_claims || awaited.find_holder(claims).is_some();
            self.node.start_conditions.require_stored_state(awaited.loop_id, needs_stored_state);
        }
    }

    fn log_blocked_loops(&self, configuration: &Configuration) {
        let (claims, mut loops_by_remedy) = (self.claims.lock(), BTreeMap::<_, Vec<_>>::new());
        let is_blocked = |awaited: &&AwaitedLoop| {
            configuration.cluster.has_loop(awaited.loop_id) && self.node.start_conditions.is_blocked(awaited.loop_id)
        };
        for awaited in self.loops.iter().filter(is_blocked) {
            let Some(peer) = awaited.find_holder(&claims).map(|id| &configuration.get_node(id).name) else { continue };
            let remedy = format!(
                "{peer} has a state that this replica cannot verify. Stop all replicas, and copy its `checkpoints` to \
                 those that have none. To discard that state, stop {peer} and restart the other replicas"
            );
            loops_by_remedy.entry(remedy).or_default().push(awaited.loop_id);
        }
        for (remedy, loops) in loops_by_remedy {
            if self.logged_remedies.lock().insert(remedy.clone()) {
                tracing::error!(
                    "not starting {}: {remedy}",
                    quorumloop_client::dispatch::describe_loops(configuration, &loops)
                );
            }
        }
    }

    /// Returns once all awaited loops have started. The claim of a peer that stops stays.
    fn poll_peer(&self, peer: NodeId) {
        let (cluster, started_at) = (&self.node.cluster, Instant::now());
        let [interval, log_delay] = [REQUEST_INTERVAL_PERIODS, LOG_DELAY_PERIODS]
            .map(|count| Duration::from_nanos(cluster.settings.timing.get_tick(count) as u64));
        let request = ClaimRequest(Some(cluster.get_sites().get_restore_id()).filter(|&id| id != 0));
        loop {
            let configuration = self.configuration.lock().clone();
            let Some(peer_node) = configuration.find_node(peer) else { return };
            let response = send_request(&configuration, peer_node, &request, REQUEST_TIMEOUT);
            let (is_answered, mut claims) = (response.is_ok(), self.claims.lock());
            let claim = claims.entry(peer).or_default();
            response.into_iter().for_each(|response| *claim = response);
            self.update_start_conditions(&claims);
            drop(claims);
            let is_done =
                |id| self.node.start_conditions.has_started(id) || configuration.cluster.find_shard(id).is_none();
            if self.loops.iter().all(|awaited| is_done(awaited.loop_id)) {
                return;
            }
            let is_delayed = started_at.elapsed() >= log_delay;
            if is_delayed {
                self.log_blocked_loops(&configuration);
            }
            std::thread::sleep(if is_answered || is_delayed { REFRESH_INTERVAL } else { interval });
        }
    }
}

/// Answers with the claim of `stored`, and asks for the claims that its loops need. Call it before the workers start.
pub fn start_exchange(
    handlers: &mut Handlers,
    host: CurrentHost,
    stored: &StoredState,
    configuration: &Arc<Mutex<Arc<Configuration>>>,
) -> std::io::Result<()> {
    let (loaded_loops, node) =
        (Claim::from_iter(stored.file.certificates.keys().copied()), host.get_host().get_node().clone());
    handlers.add_handler(move |ClaimRequest(restore_id)| {
        let own_node = host.get_host().get_node().clone();
        if restore_id.is_some_and(|id| id != own_node.cluster.get_sites().get_restore_id()) {
            return Ok(Claim::new());
        }
        let has_state =
            |loop_id: &LoopId| loaded_loops.contains(loop_id) || own_node.start_conditions.is_settled(*loop_id);
        Ok(own_node.get_shards().flat_map(|shard| shard.loops.clone()).filter(has_state).collect())
    });
    let exchange = Arc::new(Exchange {
        loops: list_awaited_loops(&node, stored),
        node,
        claims: Mutex::default(),
        logged_remedies: Mutex::default(),
        configuration: configuration.clone(),
    });
    exchange.update_start_conditions(&BTreeMap::new());
    for &peer in BTreeSet::from_iter(exchange.loops.iter().flat_map(|awaited| &awaited.peers)) {
        let exchange = exchange.clone();
        quorumloop_node::spawn_service_thread("state-claims", move || exchange.poll_peer(peer))?;
    }
    Ok(())
}
