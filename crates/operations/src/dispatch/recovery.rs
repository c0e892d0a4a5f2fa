//! Gives a replica that starts the commands that are pending on its peers.

use super::messages::{INVALID_SIGNATURE_COUNT_MAX, PendingRequest, SignedCommand};
use super::{BUSY_TIMEOUT, REQUEST_TIMEOUT};
use crate::management::repeat_request_while_busy;
use crate::{Configuration, NodeKind};
use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use quorumloop_wire::{LoopId, NodeId};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// From the start until submissions no longer wait for a peer's response.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(200);
const REQUEST_ATTEMPT_COUNT: usize = 5;

pub(super) struct Recovery {
    unfinished_peers: Mutex<BTreeSet<NodeId>>,
    has_finished_peer: Condvar,
    deadline: Instant,
}

impl Recovery {
    pub fn new(configuration: &Configuration, node_id: NodeId) -> Self {
        let peers = configuration.get_peers(node_id).filter(|peer| peer.kind == NodeKind::Replica);
        Self {
            unfinished_peers: Mutex::new(peers.map(|peer| peer.id).collect()),
            has_finished_peer: Condvar::new(),
            deadline: Instant::now() + RECOVERY_TIMEOUT,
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
            let response = (0..REQUEST_ATTEMPT_COUNT).find_map(|_| {
                repeat_request_while_busy(&configuration, node, &PendingRequest, REQUEST_TIMEOUT, BUSY_TIMEOUT).ok()
            });
            let is_of_peer = |signed: &SignedCommand| {
                configuration.cluster.find_shard(signed.loop_id).is_some_and(|shard| shard.replicas.contains(&peer))
            };
            let count_holders = |signed: &SignedCommand| {
                let mut holders = holders.lock();
                let peers = holders.entry((signed.loop_id, signed.frame.clone())).or_default();
                peers.insert(peer);
                peers.len()
            };
            let mut invalid_count = 0;
            for signed in response.into_iter().flatten().filter(is_of_peer) {
                invalid_count += usize::from(recover_command(&signed, count_holders(&signed)).is_err());
                if invalid_count == INVALID_SIGNATURE_COUNT_MAX {
                    break;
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
                self.finish_peer(peer);
            }
        }
    }

    fn finish_peer(&self, peer: NodeId) {
        self.unfinished_peers.lock().remove(&peer);
        self.has_finished_peer.notify_all();
    }

    pub fn wait_for_peers(&self) {
        let mut peers = self.unfinished_peers.lock();
        self.has_finished_peer.wait_while_until(&mut peers, |peers| !peers.is_empty(), self.deadline);
    }
}
