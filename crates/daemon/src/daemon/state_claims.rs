//! Keeps a loop from starting with less than another replica has stored: from its initial state, or from a single import.
//!
//! A claim is not verified, because its evidence can be signed with revoked keys. So it never gives a loop a state, and
//! only delays the loop's first epoch.

use parking_lot::Mutex;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Handlers, Request, send_request};
use quorumloop_engine::Node;
use quorumloop_node::{StoredState, UnconfirmedImport};
use quorumloop_wire::{LoopId, NodeId, Period, Time, WEAK_QUORUM_SIZE};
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

#[derive(Serialize, Deserialize)]
struct ClaimRequest;

impl Request for ClaimRequest {
    const NAME: &'static str = "stored_loops";
    type Response = Claim;
}

/// By loop name.
#[derive(Default, Serialize, Deserialize)]
struct Claim {
    /// Those of which the replica has loaded a state, or has commands now.
    stored_loops: BTreeSet<String>,
    /// See [`quorumloop_node::CheckpointFile::former_command_times`].
    former_command_times: BTreeMap<String, Time>,
}

/// What is in doubt about the state with which a loop would start.
enum Doubt {
    MissingState,
    SingleImport(UnconfirmedImport),
}

struct AwaitedLoop {
    loop_id: LoopId,
    name: String,
    /// The replicas whose claims count.
    peers: Vec<NodeId>,
    doubt: Doubt,
}

impl AwaitedLoop {
    /// Returns the lowest period of a checkpoint from which the loop may start, and the peer whose claim requires it.
    /// `claims` has an entry for each peer that has answered or failed to.
    fn find_required_period(&self, claims: &BTreeMap<NodeId, Claim>, node: &Node) -> (Period, Option<NodeId>) {
        let mut peers = self.peers.iter().copied();
        match self.doubt {
            // The initial state has period 0.
            Doubt::MissingState => {
                let holder = peers
                    .clone()
                    .find(|id| claims.get(id).is_some_and(|claim| claim.stored_loops.contains(&self.name)));
                (Period::from(holder.is_some() || !peers.all(|id| claims.contains_key(&id))), holder)
            }
            // A confirmed command is on 3 of 4 disks, so if the import lacks it, at most the faulty witness does too.
            Doubt::SingleImport(_) => {
                let find_period = |id| {
                    let time = *claims.get(&id)?.former_command_times.get(&self.name)?;
                    Some((node.cluster.settings.timing.get_period(time), Some(id)))
                };
                let periods = BTreeSet::from_iter(peers.filter_map(find_period));
                periods.into_iter().nth(WEAK_QUORUM_SIZE - 1).unwrap_or((Period::MAX, None))
            }
        }
    }

    fn describe_remedy(&self, peer_name: Option<&str>) -> Option<String> {
        const DESTINATION: &str = "into import/ on each replica of the loop";
        match (&self.doubt, peer_name) {
            (Doubt::MissingState, None) => None,
            (Doubt::MissingState, Some(peer)) => Some(format!(
                "{peer} has a state that this replica cannot verify. Stop all replicas, and copy its `checkpoints` \
                 {DESTINATION}. To discard that state, stop {peer} and \
                 restart the other replicas"
            )),
            (Doubt::SingleImport(_), Some(peer)) => Some(format!(
                "{peer} has stored a command that the imported file lacks. Stop all replicas, and copy \
                 the former replicas' files from before the move, now `checkpoints.HASH.backup`, {DESTINATION}"
            )),
            (Doubt::SingleImport(import), None) => Some(format!(
                "no 2 other former replicas have confirmed the imported file. Start them, or import a second file. If \
                 none is left, put this line at the top of the configuration on every host, and restart: carry_over.{} = \
                 \"everything\"",
                import.decision_id
            )),
        }
    }
}

fn list_awaited_loops(node: &Node, StoredState { file, added_loops, .. }: &StoredState) -> Vec<AwaitedLoop> {
    let loops = node.get_shards().flat_map(|shard| shard.loops.clone().map(move |loop_id| (shard, loop_id)));
    let awaited = loops.filter_map(|(shard, loop_id)| {
        let name = node.cluster.get_loop_name(loop_id).to_string();
        let (mut peers, doubt) = match file.unconfirmed_imports.get(&loop_id) {
            Some(import) => (import.list_witnesses(&node.cluster), Doubt::SingleImport(import.clone())),
            None if file.certificates.contains_key(&loop_id) || file.discarded_times.contains_key(&name) => {
                return None;
            }
            None if added_loops.contains(&loop_id) => return None,
            None => (shard.replicas.to_vec(), Doubt::MissingState),
        };
        peers.retain(|&peer| peer != node.get_id());
        Some(AwaitedLoop { loop_id, name, peers, doubt })
    });
    awaited.collect()
}

struct Exchange {
    node: Node,
    loops: Vec<AwaitedLoop>,
    claims: Mutex<BTreeMap<NodeId, Claim>>,
    logged_remedies: Mutex<BTreeSet<String>>,
    configuration: Arc<Mutex<Arc<Configuration>>>,
}

impl Exchange {
    fn update_required_periods(&self, claims: &BTreeMap<NodeId, Claim>) {
        for awaited in &self.loops {
            let (period, _) = awaited.find_required_period(claims, &self.node);
            self.node.start_conditions.set_required_period(awaited.loop_id, period);
        }
    }

    fn log_blocked_loops(&self, configuration: &Configuration) {
        let (claims, mut loops_by_remedy) = (self.claims.lock(), BTreeMap::<_, Vec<_>>::new());
        let is_blocked =
            |awaited: &&AwaitedLoop| awaited.peers.is_empty() || self.node.start_conditions.is_blocked(awaited.loop_id);
        for awaited in self.loops.iter().filter(is_blocked) {
            let peer_name =
                awaited.find_required_period(&claims, &self.node).1.map(|id| &*configuration.get_node(id).name);
            if let Some(remedy) = awaited.describe_remedy(peer_name) {
                loops_by_remedy.entry(remedy).or_default().push(awaited.loop_id);
            }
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
        loop {
            let configuration = self.configuration.lock().clone();
            let response = send_request(&configuration, configuration.get_node(peer), &ClaimRequest, REQUEST_TIMEOUT);
            let (is_answered, mut claims) = (response.is_ok(), self.claims.lock());
            let claim = claims.entry(peer).or_default();
            response.into_iter().for_each(|response| *claim = response);
            self.update_required_periods(&claims);
            drop(claims);
            if self.loops.iter().all(|awaited| self.node.start_conditions.has_started(awaited.loop_id)) {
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
    node: &Node,
    stored: &StoredState,
    configuration: &Arc<Mutex<Arc<Configuration>>>,
) -> std::io::Result<()> {
    let file = &stored.file;
    let (loaded_loops, former_command_times, own_node) =
        (BTreeSet::from_iter(file.certificates.keys().copied()), file.former_command_times.clone(), node.clone());
    handlers.add_handler(move |ClaimRequest| {
        let has_state = |loop_id: &LoopId| {
            let status = own_node.command_mailbox.read_status(*loop_id);
            loaded_loops.contains(loop_id) || status.is_some_and(|status| status.certified.find_newest().is_some())
        };
        let loops = own_node.get_shards().flat_map(|shard| shard.loops.clone()).filter(has_state);
        let stored_loops = loops.map(|loop_id| own_node.cluster.get_loop_name(loop_id).to_string()).collect();
        Ok(Claim { stored_loops, former_command_times: former_command_times.clone() })
    });
    let exchange = Arc::new(Exchange {
        node: node.clone(),
        loops: list_awaited_loops(node, stored),
        claims: Mutex::default(),
        logged_remedies: Mutex::default(),
        configuration: configuration.clone(),
    });
    exchange.update_required_periods(&BTreeMap::new());
    // No thread would log a loop whose witnesses have all left the configuration.
    exchange.log_blocked_loops(&configuration.lock().clone());
    for &peer in BTreeSet::from_iter(exchange.loops.iter().flat_map(|awaited| &awaited.peers)) {
        let exchange = exchange.clone();
        std::thread::Builder::new().name("state-claims".into()).spawn(move || exchange.poll_peer(peer))?;
    }
    Ok(())
}
