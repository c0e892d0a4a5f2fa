//! Gives a replica that starts the commands that are pending on its peers.

use super::messages::{INVALID_SIGNATURE_COUNT_MAX, PendingRequest, SignedCommand};
use super::{LEAD_TIME_MAX_S, REQUEST_TIMEOUT};
use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use quorumloop_configuration::management::{Backoff, send_request};
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_wire::{LoopId, NodeId, WEAK_QUORUM_SIZE};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// From the start until submissions no longer wait for a peer's response.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(200);
/// From the start until every command that was pending before it is due, so that the replicated state orders it.
const PENDING_DURATION_MAX: Duration = Duration::from_secs(LEAD_TIME_MAX_S as u64 + 1);

pub(super) struct Recovery {
    /// Those whose response has not been processed.
    unfinished_peers: Mutex<BTreeSet<NodeId>>,
    has_finished_peer: Condvar,
    started_at: Instant,
}

impl Recovery {
    pub fn new(configuration: &Configuration, node_id: NodeId) -> Self {
        let peers = configuration.get_peers(node_id).filter(|peer| peer.kind == NodeKind::Replica);
        Self {
            unfinished_peers: Mutex::new(peers.map(|peer| peer.id).collect()),
            has_finished_peer: Condvar::new(),
            started_at: Instant::now(),
        }
    }

    /// Asks each peer. `recover_command` gets each reported command with the number of its loop's replicas that have
    /// reported it so far, and fails if its signature is invalid.
    pub fn start_requests(
        self: &Arc<Self>,
        configuration: &Arc<Configuration>,
        recover_command: impl Fn(&SignedCommand, usize) -> Result<()> + Clone + Send + 'static,
    ) {
        let holders = Arc::new(Mutex::new(HashMap::<(LoopId, Vec<u8>), BTreeSet<NodeId>>::new()));
        let (recovery, configuration, peers) =
            (self.clone(), configuration.clone(), self.unfinished_peers.lock().clone());
        let recover_from_peer = move |peer: NodeId| {
            let node = configuration.get_node(peer);
            let mut backoff = Backoff::default();
            let response = loop {
                match send_request(&configuration, node, &PendingRequest, REQUEST_TIMEOUT) {
                    Ok(response) => break response,
                    Err(_) if recovery.started_at.elapsed() >= PENDING_DURATION_MAX => return,
                    Err(_) => backoff.wait_for_next_attempt(true),
                }
            };
            // A peer that still runs with other settings can have another loop under the same number.
            let is_of_peer = |(binding, signed): &(u64, SignedCommand)| {
                configuration.cluster.find_shard(signed.loop_id).is_some_and(|shard| shard.replicas.contains(&peer))
                    && *binding == configuration.cluster.get_loop_binding(signed.loop_id)
            };
            let count_holders = |signed: &SignedCommand| {
                let mut holders = holders.lock();
                let peers = holders.entry((signed.loop_id, signed.frame.clone())).or_default();
                peers.insert(peer);
                peers.len()
            };
            let mut invalid_count = 0;
            for (_, signed) in response.into_iter().filter(is_of_peer) {
                let holder_count = count_holders(&signed);
                if invalid_count < INVALID_SIGNATURE_COUNT_MAX || holder_count >= WEAK_QUORUM_SIZE {
                    invalid_count += usize::from(recover_command(&signed, holder_count).is_err());
                }
            }
            recovery.finish_peer(peer);
        };
        for peer in peers {
            let recover_from_peer = recover_from_peer.clone();
            if let Err(error) =
                std::thread::Builder::new().name("recovery".into()).spawn(move || recover_from_peer(peer))
            {
                tracing::warn!("cannot request the pending commands of node {peer}: {error}");
            }
        }
    }

    fn finish_peer(&self, peer: NodeId) {
        self.unfinished_peers.lock().remove(&peer);
        self.has_finished_peer.notify_all();
    }

    pub fn wait_for_peers(&self) {
        let (mut peers, deadline) = (self.unfinished_peers.lock(), self.started_at + RECOVERY_TIMEOUT);
        self.has_finished_peer.wait_while_until(&mut peers, |peers| !peers.is_empty(), deadline);
    }

    /// True if a command that 2 of `replicas` hold since before the start, as it needs to take effect, has been reported.
    pub fn is_complete_for(&self, replicas: &[NodeId]) -> bool {
        let peers = self.unfinished_peers.lock();
        replicas.iter().filter(|replica| peers.contains(replica)).count() < WEAK_QUORUM_SIZE
            || self.started_at.elapsed() >= PENDING_DURATION_MAX
    }
}
