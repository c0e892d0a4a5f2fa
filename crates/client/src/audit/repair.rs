//! Copies into a replica's audit log what 2 of its peers report and it lacks, so that the log outlasts an outage and the loss of
//! one disk after another.

use super::checksums::Checksums;
use super::files::LogFiles;
use super::merging::{AuditEntry, TIME_MARGIN};
use super::reading::LogReader;
use super::record::Record;
use super::recovery::SavedReceipts;
use crate::ServiceContext;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_node::{read_system_clock, write_atomically};
use quorumloop_wire::{LoopId, NodeId, Time, WEAK_QUORUM_SIZE};
use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const DAY: Time = 86_400_000_000_000;
/// Older entries are not copied.
const HISTORY_DURATION: Time = 90 * DAY;
/// A younger command may still be on its way into this replica's own log.
const ENTRY_AGE_MIN: Time = 3_000_000_000;
/// From the start to the first comparison. The intervals then double.
const FIRST_INTERVAL: Duration = Duration::from_secs(4);
const INTERVAL_MAX: Duration = Duration::from_secs(600);
/// Has the time up to which the log has been found complete.
const PROGRESS_FILE_NAME: &str = "compared_until";

/// Passes records to the writer, and returns whether the disk has taken them.
type RecordAppender = dyn Fn(Vec<Record>) -> bool + Send;

pub(crate) struct Repair {
    context: ServiceContext,
    files: LogFiles,
    /// Its lock is held from the search for missing entries to their write, so that no two comparisons copy one entry.
    append_records: Mutex<Box<RecordAppender>>,
}

/// The result of one pass over the peers' logs.
struct Comparison {
    copied_count: usize,
    /// The disk has taken those.
    is_saved: bool,
    /// A line for each peer that has not answered.
    failures: Vec<String>,
}

impl Repair {
    pub(super) fn start_thread(
        context: ServiceContext,
        files: LogFiles,
        append_records: impl Fn(Vec<Record>) -> bool + Send + 'static,
    ) -> Result<Arc<Self>> {
        let repair = Arc::new(Self { context, files, append_records: Mutex::new(Box::new(append_records)) });
        let thread_repair = repair.clone();
        quorumloop_node::spawn_service_thread("audit-repair", move || thread_repair.repair_log())?;
        Ok(repair)
    }

    /// Returns the time up to which the log has all that the peers have.
    fn read_progress(&self, now: Time) -> Time {
        let text = std::fs::read_to_string(self.files.directory.join(PROGRESS_FILE_NAME)).unwrap_or_default();
        // A time ahead of the clock is from a wrong one.
        text.parse().ok().filter(|&time| time <= now).unwrap_or(0)
    }

    fn write_progress(&self, time: Time) -> std::io::Result<()> {
        write_atomically(&self.files.directory.join(PROGRESS_FILE_NAME), time.to_string().as_bytes())
    }

    /// Returns the times to compare, for a log that is complete up to `progress`.
    fn select_times(&self, progress: Time, end: Time) -> Range<Time> {
        // A copy of what the size limit has deleted would only make it delete later records.
        let retention_start = self.files.find_retention_start().filter(|&time| time < end).unwrap_or(0);
        progress.saturating_sub(TIME_MARGIN).max(end - HISTORY_DURATION).max(retention_start)..end
    }

    fn repair_log(&self) {
        let started_at = read_system_clock().now;
        let receipt_times = self.select_times(self.read_progress(started_at), started_at + TIME_MARGIN);
        let mut saved_receipts = Some(SavedReceipts::read_from_checkpoints(&self.context, &receipt_times));
        let (mut checksums, mut interval) = (Checksums::read_from_directory(&self.files), FIRST_INTERVAL);
        // While a peer is down, the time up to which the log has all that the other peers have.
        let mut partial_progress = 0;
        loop {
            std::thread::sleep(interval);
            interval = (2 * interval).min(INTERVAL_MAX);
            let note_damage = || {
                partial_progress = 0;
                self.write_progress(0)
            };
            if let Err(error) = checksums.update_checksums(note_damage) {
                tracing::debug!("cannot check the audit log in {}: {error}", self.files.directory.display());
                continue;
            }
            let (configuration, node_id) = ((self.context.read_configuration)(), (self.context.read_node)().get_id());
            let peers = Vec::from_iter(configuration.get_peers(node_id).filter(|peer| peer.kind == NodeKind::Replica));
            let end = read_system_clock().now - ENTRY_AGE_MIN;
            let progress = self.read_progress(end);
            let start = if partial_progress <= end { progress.max(partial_progress) } else { progress };
            let mut comparison = self.copy_entries(&configuration, &peers, self.select_times(start, end), drop);
            if comparison.failures.is_empty() && start > progress {
                comparison = self.copy_entries(&configuration, &peers, self.select_times(progress, end), drop);
            }
            if peers.len() - comparison.failures.len() < WEAK_QUORUM_SIZE {
                continue;
            }
            // The peers' records are better than those from a receipt.
            if let Some(receipts) = saved_receipts.take_if(|_| comparison.is_saved) {
                self.append_records.lock()(receipts.create_missing_records(&self.files));
            }
            if comparison.copied_count == 0 {
                partial_progress = end;
                if comparison.failures.is_empty() {
                    _ = self.write_progress(end);
                }
            }
            quorumloop_node::release_thread_heap();
        }
    }

    /// Copies what the former members of a shard have logged, and fails unless this replica's log then has it. `note_progress` gets
    /// the number of entries that it has compared.
    pub fn copy_log(&self, peer_ids: &[NodeId], answer_count_min: usize, note_progress: impl Fn(usize)) -> Result<()> {
        let (configuration, end) = ((self.context.read_configuration)(), read_system_clock().now);
        let peers = Vec::from_iter(peer_ids.iter().filter_map(|&node_id| configuration.find_node(node_id)));
        let Comparison { is_saved, failures, .. } =
            self.copy_entries(&configuration, &peers, self.select_times(0, end), note_progress);
        ensure!(failures.is_empty() || peers.len() - failures.len() >= answer_count_min, "{}", failures.join("; "));
        ensure!(is_saved, "its disk has not taken the entries");
        Ok(())
    }

    fn copy_entries(
        &self,
        configuration: &Configuration,
        peers: &[&NodeConfiguration],
        times: Range<Time>,
        note_progress: impl Fn(usize),
    ) -> Comparison {
        let node_id = (self.context.read_node)().get_id();
        let other_shards = configuration.cluster.shards.iter().filter(|shard| !shard.replicas.contains(&node_id));
        let other_loops = other_shards.map(|shard| shard.loops.clone()).filter(|loops| !loops.is_empty()).collect();
        let mut reader = LogReader::new(configuration, peers.into(), times, false);
        let (mut compared_count, mut copied_count, mut is_saved) = (0, 0, true);
        while let Some(entries) = is_saved.then(|| reader.next()).flatten() {
            let append_records = self.append_records.lock();
            compared_count += entries.len();
            let mut missing_entries = MissingEntries::new(entries, &other_loops);
            // A replica that was down logs a change when it runs it.
            for margin in [TIME_MARGIN, DAY] {
                let Some(times) = missing_entries.find_times(margin == DAY) else { break };
                let times = times.start.saturating_sub(margin)..times.end.saturating_add(margin);
                self.files.list_records(times, (0, 0)).for_each(|record| missing_entries.remove_record(&record));
            }
            let records = missing_entries.create_records(&other_loops);
            copied_count += records.len();
            is_saved = append_records(records);
            note_progress(compared_count);
        }
        Comparison { copied_count, is_saved, failures: reader.failures.into_values().collect() }
    }
}

/// A replica can have a command for only some of its loops: it may have got the others too late, or have joined their shard since.
fn concerns_replica(entry: &AuditEntry, other_loops: &RangeSet<LoopId>) -> bool {
    entry.loops.is_empty() || entry.loops.iter().any(|loops| other_loops.gaps(loops).next().is_some())
}

/// The peers' entries by their id, with the loops for which this replica's log has not shown them.
struct MissingEntries(BTreeMap<u64, Vec<AuditEntry>>);

impl MissingEntries {
    /// `other_loops` are those of the shards without this replica.
    fn new(entries: Vec<AuditEntry>, other_loops: &RangeSet<LoopId>) -> Self {
        let mut entries_by_id = BTreeMap::<_, Vec<_>>::new();
        for entry in entries.into_iter().filter(|entry| concerns_replica(entry, other_loops)) {
            entries_by_id.entry(entry.id).or_default().push(entry);
        }
        Self(entries_by_id)
    }

    /// Returns the times of all entries, or of only the changes.
    fn find_times(&self, has_only_changes: bool) -> Option<Range<Time>> {
        let entries = self.0.values().flatten().filter(|entry| entry.loops.is_empty() || !has_only_changes);
        let times = entries.map(|entry| entry.time);
        Some(times.clone().min()?..times.max()?.saturating_add(1))
    }

    fn remove_record(&mut self, record: &Record) {
        let Some(entries) = self.0.get_mut(&record.id) else { return };
        entries.retain_mut(|entry| {
            let is_same_command = match entry.result.is_final() {
                true => record.result == entry.result,
                false => record.action == entry.action,
            };
            if entry.loops.is_empty() {
                return !record.loops.is_empty();
            }
            if record.key != entry.key || !is_same_command {
                return true;
            }
            let known_loops = RangeSet::from_iter(record.loops.iter().cloned());
            entry.loops = entry.loops.iter().flat_map(|loops| known_loops.gaps(loops)).collect();
            !entry.loops.is_empty()
        });
    }

    /// In the order of their times.
    fn create_records(self, other_loops: &RangeSet<LoopId>) -> Vec<Record> {
        let entries = self.0.into_values().flatten().filter(|entry| concerns_replica(entry, other_loops));
        let create_record = |AuditEntry { time, id, receipt_id, key, action, loops, result, .. }| Record {
            time,
            id,
            receipt_id,
            key,
            action,
            loops,
            result,
        };
        let mut records = Vec::from_iter(entries.map(create_record));
        records.sort_by_key(|record| record.time);
        records
    }
}

#[cfg(test)]
mod tests {
    use super::super::merging::Merger;
    use super::super::record::{AuditResult, create_ranges};
    use super::*;

    fn create_record(id: u64, loops: &[LoopId], result: AuditResult) -> Record {
        let (key, action, loops) = (String::new(), String::new(), create_ranges(loops.into()));
        Record { time: 0, id, receipt_id: None, key, action, loops, result }
    }

    #[test]
    fn an_entry_is_copied_for_the_loops_that_the_log_lacks() {
        let own_records = [
            create_record(1, &[0, 1, 5], AuditResult::Expired),
            create_record(2, &[], AuditResult::Applied),
            create_record(4, &[0], AuditResult::Received),
        ];
        let other_loops = RangeSet::from_iter(std::iter::once(9..20));
        let find_ranges = |id, loops: &[LoopId]| {
            let log =
                &[create_record(id, loops, if loops.is_empty() { AuditResult::Applied } else { AuditResult::Expired })];
            let entries = Merger::new(&[], 20, false).merge_logs(&[(0, log), (1, log)]);
            let mut missing_entries = MissingEntries::new(entries, &other_loops);
            own_records.iter().for_each(|record| missing_entries.remove_record(record));
            missing_entries.create_records(&other_loops).pop().map(|record| record.loops)
        };
        assert_eq!(find_ranges(1, &[0, 1, 2, 3, 5, 6]), Some(vec![2..4, 6..7]));
        assert_eq!(find_ranges(3, &[0, 9]), Some(vec![0..1, 9..10]));
        assert_eq!(find_ranges(3, &[]), Some(Vec::new()));
        assert_eq!(find_ranges(4, &[0]), Some(create_ranges(vec![0])));
        assert_eq!([find_ranges(1, &[0, 5]), find_ranges(1, &[0, 9]), find_ranges(2, &[])], [None, None, None]);
    }
}
