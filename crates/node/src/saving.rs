//! The loop of the thread that writes a node's certificates and their periods.

use crate::durable_files::create_write_timeout;
use crate::{CheckpointFile, CheckpointStore, CurrentHost, SAVE_INTERVAL, SavedPeriods, read_system_clock};
use quorumloop_engine::{CertificateOpener, Node, Predecessor, Shard, read_trip_history};
use quorumloop_wire::{Certificate, Checkpoint, LoopId, Period, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

/// A write that takes longer raises the disk alarm.
pub const SAVE_DURATION_MAX: Duration = Duration::from_secs(1);
/// The time between writes of [`SavedPeriods`], which add 0.7 GB a day. Without a disk alarm, the saved periods are
/// at most twice [`SAVE_DURATION_MAX`] old, which is the age that a restarted timeline allows for.
pub const PERIOD_SAVE_INTERVAL: Duration = Duration::from_millis(500);
/// The default interval keeps the periodic writes to this many bytes per second, which is 2.6 GB a day.
const WRITE_RATE: f64 = 30e3;
/// What a file system writes for a synchronized rename, besides the file.
const WRITE_OVERHEAD_SIZE: usize = 32 << 10;
const DEFAULT_INTERVAL_MAX: Duration = Duration::from_secs(60);
/// How long a node that stops waits for its disk.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the time between periodic writes of a file of `file_size` bytes.
fn get_default_save_interval(file_size: usize) -> Duration {
    Duration::from_secs_f64((file_size + WRITE_OVERHEAD_SIZE) as f64 / WRITE_RATE).min(DEFAULT_INTERVAL_MAX)
}

/// The files to write. They share one timeout.
pub(crate) struct WriteRequest {
    pub periods: Option<SavedPeriods>,
    pub checkpoints: Option<Vec<u8>>,
    /// A checkpoint file to keep as a backup, before `checkpoints` is written.
    pub backup: Option<Vec<u8>>,
    /// Present if no earlier `checkpoints` were of this generation.
    pub new_generation: Option<u32>,
}

/// The thread that does the writes, so that one which never returns still raises the alarm.
pub(crate) struct DiskThread {
    pub requests: Sender<WriteRequest>,
    pub results: Receiver<io::Result<()>>,
}

impl DiskThread {
    /// Returns `None` if the node stops and the write has not finished after [`STOP_TIMEOUT`].
    fn wait_for_result(&self, is_stopping: &AtomicBool) -> Option<io::Result<()>> {
        while !is_stopping.load(Relaxed) {
            if let Ok(result) = self.results.recv_timeout(SAVE_INTERVAL) {
                return Some(result);
            }
        }
        self.results.recv_timeout(STOP_TIMEOUT - SAVE_DURATION_MAX).ok()
    }
}

fn find_checkpoint(file: &CheckpointFile, loop_id: LoopId) -> Option<Checkpoint> {
    Certificate::parse_checkpoint(file.find_certificate(loop_id)?).ok()
}

/// Returns `file` with the `former` certificates, if one of those has a command or a trip that its successor lacks.
fn encode_lost_states(node: &Node, file: &CheckpointFile, former: BTreeMap<LoopId, Vec<u8>>) -> Option<Vec<u8>> {
    let (cluster, program) = (&node.cluster, &node.cluster.program);
    let find_commands = |loop_id, bytes: &[u8]| {
        let state = Certificate::parse(bytes).ok().filter(|_| cluster.is_current_certificate(loop_id, bytes))?.state;
        Some((program.get_command_state(state).change_period, read_trip_history(program.get_command_bytes(state))))
    };
    let is_lost = |(&loop_id, bytes): (&LoopId, &Vec<u8>)| {
        let pair = find_commands(loop_id, bytes).zip(find_commands(loop_id, &file.certificates[&loop_id]));
        pair.is_some_and(|((old_period, old_trips), (period, trips))| {
            old_period > period || !trips.may_follow(old_trips)
        })
    };
    former.iter().any(is_lost).then(|| {
        let mut file = file.clone();
        file.certificates.extend(former);
        file.encode(&cluster.id)
    })
}

fn read_period(node: &Node, shard: &Shard) -> Period {
    let offset = node.timelines[usize::from(shard.id)].get_offset();
    node.cluster.settings.timing.get_period(read_system_clock().monotonic + offset)
}

/// Keeps the predecessors and the former keys in the file until no loop's newest certificate on any replica can need them.
struct HandoverTracker {
    /// The loops without a new certificate, and the checkpoint that each had at the start.
    unsettled_loops: BTreeMap<LoopId, Option<Checkpoint>>,
    /// The loops whose first new certificate awaits its write.
    unwritten_loops: BTreeSet<LoopId>,
    /// The last period of a checkpoint on which a key that a reload has replaced can have been accepted.
    revocation_periods: BTreeMap<ShardId, Period>,
}

impl HandoverTracker {
    fn new(node: &Node, file: &CheckpointFile) -> Self {
        let loops = node.get_shards().flat_map(|shard| shard.loops.clone());
        let unsettled_loops = loops.map(|loop_id| (loop_id, find_checkpoint(file, loop_id))).collect();
        Self { unsettled_loops, unwritten_loops: BTreeSet::new(), revocation_periods: BTreeMap::new() }
    }

    /// Keeps the former members of `shard` in `file`, because its certificates may need the outgoing one's signature.
    fn note_replacement(&mut self, node: &Node, shard: &Shard, file: &mut CheckpointFile) {
        let layout = file.layout.as_ref().and_then(|layout| layout.select_loops(&shard.loops));
        let members = layout.iter().flat_map(|layout| layout.get_replicas(shard.loops.start));
        let outgoing_ids = Vec::from_iter(members.filter(|node_id| !shard.replicas.contains(node_id)));
        file.former_keys.extend(file.signing_keys.iter().filter(|(node_id, _)| outgoing_ids.contains(&node_id)));
        file.predecessors.extend(layout.map(|layout| Predecessor { layout, retention: None }));
        self.unsettled_loops.extend(shard.loops.clone().map(|loop_id| (loop_id, find_checkpoint(file, loop_id))));
        self.unwritten_loops.retain(|loop_id| !shard.loops.contains(loop_id));
        self.revocation_periods.insert(shard.id, read_period(node, shard) + 1);
    }

    /// Makes `file` that of `node`, which succeeds `former`.
    fn follow_successor(&mut self, former: &Node, node: &Node, file: &mut CheckpointFile) {
        let loops = BTreeSet::from_iter(node.get_shards().flat_map(|shard| shard.loops.clone()));
        for shard in node.get_shards().filter(|shard| node.runtimes.is_inherited(shard.id)) {
            let former_shard = former.get_shards().find(|former_shard| former_shard.id == shard.id);
            if former_shard.is_some_and(|former_shard| former_shard.member_generation != shard.member_generation) {
                self.note_replacement(node, shard, file);
            }
        }
        (file.generation, file.layout) = (node.cluster.generation, Some(node.cluster.get_layout()));
        file.certificates.retain(|loop_id, _| loops.contains(loop_id));
        file.initial_starts.retain(|loop_id, _| loops.contains(loop_id));
        file.lost_loops.retain(|loop_id| loops.contains(loop_id));
        // A replaced key arrives as an update.
        let (keys, former_ids) =
            (node.list_signing_keys(), BTreeSet::from_iter(file.signing_keys.iter().map(|key| key.0)));
        file.signing_keys.retain(|(node_id, _)| keys.iter().any(|key| key.0 == *node_id));
        file.signing_keys.extend(keys.into_iter().filter(|(node_id, _)| !former_ids.contains(node_id)));
        self.unsettled_loops.retain(|loop_id, _| loops.contains(loop_id));
        self.unwritten_loops.retain(|loop_id| loops.contains(loop_id));
        let new_loops = loops.into_iter().filter(|loop_id| former.get_shards().all(|it| !it.loops.contains(loop_id)));
        self.unsettled_loops.extend(new_loops.map(|loop_id| (loop_id, None)));
    }

    /// Call it after collecting the certificates, so that `file` names the keys of each. Returns true after a change.
    fn apply_updates(&mut self, node: &Node, store: &CheckpointStore, file: &mut CheckpointFile) -> bool {
        let mut updates = store.lock_updates();
        let has_changes = !updates.signing_keys.is_empty() || updates.initial_starts.is_some();
        for signing_keys in updates.signing_keys.drain(..) {
            file.former_keys = &(&file.former_keys | &file.signing_keys) - &signing_keys;
            file.signing_keys = signing_keys;
            self.unsettled_loops = Self::new(node, file).unsettled_loops;
            self.revocation_periods = node.get_shards().map(|shard| (shard.id, read_period(node, shard) + 1)).collect();
        }
        if let Some(initial_starts) = updates.initial_starts.take() {
            file.initial_starts = initial_starts;
        }
        drop(updates);
        let is_lost = |&loop_id: &LoopId| find_checkpoint(file, loop_id).is_none_or(|checkpoint| checkpoint.is_reset());
        file.lost_loops = file.lost_loops.iter().copied().filter(is_lost).collect();
        self.find_new_certificates(node, file) || has_changes
    }

    /// Besides the loaded one, a worker offers only certificates from after its start, or of a predecessor. Returns true
    /// once the last loop has a new one.
    fn find_new_certificates(&mut self, node: &Node, file: &mut CheckpointFile) -> bool {
        let (mut opener, had_unsettled_loop) = (CertificateOpener::default(), !self.unsettled_loops.is_empty());
        let is_settled = |&loop_id: &LoopId, loaded: &mut Option<Checkpoint>| {
            crate::yield_if_idle();
            let revocation_period =
                node.cluster.find_shard(loop_id).and_then(|shard| self.revocation_periods.get(&shard.id));
            let is_new =
                |checkpoint: Checkpoint| Some(checkpoint) != *loaded && Some(&checkpoint.period) > revocation_period;
            find_checkpoint(file, loop_id).is_some_and(is_new)
                && !node.is_handed_certificate(loop_id, &file.certificates[&loop_id])
                && opener.is_of_present_layout(node, loop_id, &file.certificates[&loop_id])
        };
        self.unwritten_loops.extend(self.unsettled_loops.extract_if(.., is_settled).map(|(loop_id, _)| loop_id));
        if self.unsettled_loops.is_empty() {
            file.predecessors.clear();
            file.former_keys.clear();
        }
        had_unsettled_loop && self.unsettled_loops.is_empty()
    }

    /// Call it when the disk has all collected certificates.
    fn note_saved_file(&mut self, node: &Node) {
        std::mem::take(&mut self.unwritten_loops).into_iter().for_each(|id| node.start_conditions.note_settled(id));
    }
}

/// What the thread starts with.
pub(crate) struct SavedData {
    pub file: CheckpointFile,
    /// `file` differs from what the disk holds.
    pub needs_write: bool,
    pub timelines: SavedPeriods,
}

/// Writes periodically, when a worker requests it, and once more after `is_stopping` is set. Returns the result of that.
pub(crate) fn save_certificates(
    (mut source, current_host): ((Node, Arc<CheckpointStore>), &CurrentHost),
    SavedData { mut file, needs_write, mut timelines }: SavedData,
    disk: &DiskThread,
    is_stopping: &AtomicBool,
    mut report: impl FnMut(Option<io::Error>),
) -> io::Result<()> {
    let (mut handover, mut new_generation) = (HandoverTracker::new(&source.0, &file), None);
    let (mut has_alarm, mut has_unsaved_changes, mut is_last) = (false, needs_write, false);
    let started_at = Instant::now();
    let [mut due_at, mut periods_due_at, mut collected_at] = [started_at; _];
    let mut saved_periods = SavedPeriods::default();
    while !is_last {
        if !is_stopping.load(Relaxed) {
            source.1.wait_for_request(SAVE_INTERVAL.saturating_sub(collected_at.elapsed()));
        }
        (is_last, collected_at) = (is_stopping.load(Relaxed), Instant::now());
        let (former_node, former_store) =
            std::mem::replace(&mut source, current_host.get_host().create_saving_source());
        let (node, store) = &source;
        if !Arc::ptr_eq(store, &former_store) {
            handover.follow_successor(&former_node, node, &mut file);
            timelines.retain_loops(&node.cluster);
            new_generation = Some(file.generation);
        }
        drop((former_node, former_store));
        let collection = store.collect_certificates(&mut file);
        timelines.update_timelines(node, read_system_clock().monotonic);
        let has_new_header = handover.apply_updates(node, store, &mut file) || new_generation.is_some();
        has_unsaved_changes |= collection.has_changes || has_new_header;
        let backup = encode_lost_states(node, &file, collection.former_epochs);
        let is_urgent = has_alarm || backup.is_some() || is_last || collection.is_requested || has_new_header;
        let mut request =
            WriteRequest { periods: None, checkpoints: None, backup, new_generation: new_generation.take() };
        if has_alarm || (has_unsaved_changes && (is_urgent || collected_at >= due_at)) {
            let bytes = file.encode(&node.cluster.id);
            let interval = store.find_save_interval().unwrap_or(get_default_save_interval(bytes.len()));
            // The interval grows with the uptime, so that the state after a start or a conversion is saved soon.
            due_at = Instant::now() + interval.min(started_at.elapsed()).saturating_sub(SAVE_INTERVAL / 2);
            (has_unsaved_changes, request.checkpoints) = (false, Some(bytes));
        }
        if has_alarm
            || (timelines != saved_periods
                && (is_urgent || request.checkpoints.is_some() || collected_at >= periods_due_at))
        {
            periods_due_at = collected_at + PERIOD_SAVE_INTERVAL - SAVE_INTERVAL / 8;
            saved_periods.clone_from(&timelines);
            request.periods = Some(timelines.clone());
        }
        if request.periods.is_some() || request.checkpoints.is_some() {
            _ = disk.requests.send(request);
            let timely_result = disk.results.recv_timeout(SAVE_DURATION_MAX).ok();
            let alarm = match &timely_result {
                Some(result) => result.as_ref().err().map(|error| io::Error::new(error.kind(), error.to_string())),
                None => Some(create_write_timeout(SAVE_DURATION_MAX)),
            };
            if std::mem::replace(&mut has_alarm, alarm.is_some()) != has_alarm {
                report(alarm);
            }
            match timely_result.or_else(|| disk.wait_for_result(is_stopping)) {
                Some(Ok(())) => {}
                Some(Err(error)) if is_last => return Err(error),
                Some(Err(_)) => continue,
                None => return Err(create_write_timeout(STOP_TIMEOUT)),
            }
        }
        if !has_unsaved_changes {
            handover.note_saved_file(node);
            node.note_saved_certificates(|loop_id| file.find_certificate(loop_id).inspect(|_| crate::yield_if_idle()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periodic_writes_stay_under_3_gb_a_day_up_to_1000_inverters() {
        for loop_count in [1, 200, 1000] {
            let file_size = loop_count * Certificate::get_size_max(656);
            let write_count = 86_400.0 / (get_default_save_interval(file_size) - SAVE_INTERVAL / 2).as_secs_f64();
            assert!(write_count * ((file_size + WRITE_OVERHEAD_SIZE) as f64) < 3e9, "{loop_count} loops");
        }
    }
}
