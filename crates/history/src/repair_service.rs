//! When a replica repairs its history: after each slot in the background, and at once when it joins a shard.

use crate::inventory::{LocalHistory, RepairRequest, RepairResponse};
use crate::query::REQUEST_TIMEOUT;
use crate::repair::{NoteWindow, PeerGroup, Repair, RepairTarget};
use crate::segment::{Batch, Tier};
use crate::service::History;
use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::send_requests;
use quorumloop_wire::{LoopId, NodeId};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After this replica has saved a slot, the peers get this long to save it too.
const SETTLING_DELAY: Duration = Duration::from_secs(1);
/// Without a new slot. A pass also ends after this long, so that a long repair does not delay that of a new gap.
const PASS_INTERVAL: Duration = Duration::from_secs(10);
/// A window without a gap is followed by a pause of this many times its duration, which bounds the load on all replicas.
const PAUSE_FACTOR: u32 = 4;

impl RepairTarget for History {
    fn get_history(&self) -> &dyn LocalHistory {
        self
    }

    fn send_requests(&self, peers: &[NodeId], request: &RepairRequest) -> Vec<Result<RepairResponse>> {
        let configuration = &self.read_configuration();
        // A change can remove a peer during a pass.
        let nodes =
            Vec::from_iter(peers.iter().filter_map(|&id| configuration.nodes.iter().find(|node| node.id == id)));
        if nodes.len() < peers.len() {
            return Vec::new();
        }
        send_requests(configuration, &nodes, request, REQUEST_TIMEOUT)
    }

    fn has_no_shard(&self, loop_id: LoopId) -> bool {
        self.read_configuration().cluster.find_shard(loop_id).is_none()
    }

    fn has_room_for_copy(&self, tier: Tier, hour: i64) -> Result<bool> {
        Ok(self.update_store(|store, limits| Ok(store.has_room_for_copy(tier, hour, limits)))?.unwrap_or(false))
    }

    fn save_copy(&self, batch: &Batch) -> Result<bool> {
        Ok(self.update_store(|store, limits| store.write_copy(batch, limits))?.unwrap_or(false))
    }
}

/// Shards with the same members are compared together.
fn list_peer_groups(configuration: &Configuration, node_id: NodeId) -> Vec<PeerGroup> {
    let mut loops_by_peers = BTreeMap::<_, Vec<_>>::new();
    for shard in configuration.cluster.get_shards_of(node_id) {
        let mut peers = shard.replicas.clone();
        peers.retain(|&peer| peer != node_id && !configuration.get_node(peer).is_lost());
        peers.sort_unstable();
        loops_by_peers.entry(peers).or_default().push(shard.loops.clone());
    }
    loops_by_peers.into_iter().map(|(peers, loops)| PeerGroup { peers, loops, is_handover: false }).collect()
}

impl History {
    fn compare_with_group(&self, repair: &mut Repair, group: &PeerGroup, note_window: &NoteWindow) -> Result<()> {
        if self.read_configuration().telemetry.budget_mib == Some(0) {
            return Ok(());
        }
        repair.compare_history(self, group, note_window)
    }

    /// Saves all rows of `loops` that 2 of `peers` have. `note_progress` gets the number of copied rows of each window.
    /// A repetition after a failure continues.
    pub fn copy_samples(
        &self,
        loops: Vec<Range<LoopId>>,
        peers: &[NodeId],
        note_progress: impl Fn(usize),
    ) -> Result<()> {
        let group = PeerGroup { peers: peers.into(), loops, is_handover: true };
        let note_window = |row_count, is_open: bool| {
            // Each repetition compares the newest slot again, which is no progress.
            if row_count > 0 || !is_open {
                note_progress(row_count);
            }
            ControlFlow::Continue(())
        };
        let mut handover = self.handover.lock();
        self.compare_with_group(&mut handover, &group, &note_window)?;
        *handover = Repair::default();
        Ok(())
    }

    fn run_repair_pass(&self, repair: &mut Repair) {
        let groups = list_peer_groups(&self.read_configuration(), self.node_id);
        for group in &groups {
            let (started_at, window_started_at) = (Cell::new(Instant::now()), Cell::new(Instant::now()));
            let note_window = |row_count, is_open| {
                if row_count == 0 {
                    std::thread::sleep((PAUSE_FACTOR * window_started_at.get().elapsed()).min(PASS_INTERVAL));
                }
                window_started_at.set(Instant::now());
                // Otherwise the new slots could take every pass, and leave no time for the earlier hours.
                if is_open {
                    started_at.set(Instant::now());
                }
                let is_over =
                    started_at.get().elapsed() >= PASS_INTERVAL || self.handover.is_locked() || self.is_stopping();
                if is_over { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            // A handover copies the same rows.
            if self.handover.is_locked() {
                break;
            }
            // `status` shows a silent peer and a failing disk.
            if let Err(error) = self.compare_with_group(repair, group, &note_window) {
                tracing::debug!("cannot repair the history: {error:#}");
            }
        }
        repair.save_progress(&self.get_directory(), groups.iter());
    }

    /// Call it once the node answers its peers. The thread is not joined, since it can wait for a peer.
    pub fn start_repair(self: Arc<Self>) -> std::io::Result<()> {
        let repair_until_stopped = move || {
            let mut repair = Repair::read_progress(&self.get_directory());
            let (mut due_at, mut known_count) = (Instant::now() + 2 * SETTLING_DELAY, 0);
            while !self.is_stopping() {
                let saved_count = self.count_saved_batches();
                if std::mem::replace(&mut known_count, saved_count) != saved_count {
                    due_at = due_at.min(Instant::now() + SETTLING_DELAY);
                }
                let started_at = Instant::now();
                if started_at >= due_at {
                    self.run_repair_pass(&mut repair);
                    due_at = started_at + PASS_INTERVAL;
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        };
        quorumloop_node::spawn_service_thread("repair", repair_until_stopped).map(drop)
    }
}
