//! Copies into a replica's audit log what 2 of its peers report and it lacks, so that the log outlasts an outage and the loss of
//! one disk after another.

use super::AuditEntry;
use super::files::LogFiles;
use super::merging::{TIME_MARGIN, read_logs};
use super::record::{AuditRequest, Record, create_ranges};
use crate::ServiceContext;
use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::management::send_requests;
use quorumloop_configuration::{NodeConfiguration, NodeKind};
use quorumloop_node::{read_system_clock, write_atomically};
use quorumloop_wire::{LoopId, NodeId, Time};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const DAY: Time = 86_400_000_000_000;
/// Older entries are not copied.
const HISTORY_DURATION: Time = 90 * DAY;
/// The entries of this long are in memory at once.
const WINDOW_DURATION: Time = 3 * DAY;
/// A younger command may still be on its way into this replica's own log.
const ENTRY_AGE_MIN: Time = 3_000_000_000;
/// From the start to the first comparison. The intervals then double.
const FIRST_INTERVAL: Duration = Duration::from_secs(4);
const INTERVAL_MAX: Duration = Duration::from_secs(600);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Has the time up to which the log has been found complete.
const PROGRESS_FILE_NAME: &str = "compared_until";

/// By [`Record::id`].
type KnownLoops = BTreeMap<u64, Vec<Range<LoopId>>>;

pub(crate) struct Repair {
    context: ServiceContext,
    files: LogFiles,
    /// Passes records to the writer, and waits for it. Its lock is held during a comparison, so that no two copy one entry.
    append_records: Mutex<Box<dyn Fn(Vec<Record>) + Send>>,
}

impl Repair {
    pub(super) fn start_thread(
        context: ServiceContext,
        files: LogFiles,
        append_records: impl Fn(Vec<Record>) + Send + 'static,
    ) -> Result<Arc<Self>> {
        let repair = Arc::new(Self { context, files, append_records: Mutex::new(Box::new(append_records)) });
        let thread_repair = repair.clone();
        std::thread::Builder::new().name("audit-repair".into()).spawn(move || thread_repair.repair_log())?;
        Ok(repair)
    }

    fn repair_log(&self) {
        let (path, mut interval) = (self.files.directory.join(PROGRESS_FILE_NAME), FIRST_INTERVAL);
        loop {
            std::thread::sleep(interval);
            interval = (2 * interval).min(INTERVAL_MAX);
            let end = read_system_clock().now - ENTRY_AGE_MIN;
            // A time ahead of the clock is from a wrong one.
            let start =
                std::fs::read_to_string(&path).ok().and_then(|text| text.parse().ok()).filter(|&start| start <= end);
            let (configuration, node_id) = ((self.context.read_configuration)(), (self.context.read_node)().get_id());
            let peers = Vec::from_iter(configuration.get_peers(node_id).filter(|peer| peer.kind == NodeKind::Replica));
            let result =
                self.copy_entries(&peers, start.unwrap_or(0).saturating_sub(TIME_MARGIN)..end, WINDOW_DURATION);
            if !peers.is_empty() && result.is_ok_and(|record_count| record_count == 0) {
                _ = write_atomically(&path, end.to_string().as_bytes());
            }
        }
    }

    /// Copies what the former members of a shard have logged, and fails unless this replica's log then has it.
    pub fn copy_log(&self, peer_ids: &[NodeId]) -> Result<()> {
        let (configuration, end) = ((self.context.read_configuration)(), read_system_clock().now);
        let peers = Vec::from_iter(peer_ids.iter().filter_map(|&node_id| configuration.find_node(node_id)));
        // Each window costs every peer a pass over its log, so the logs that fit one response are read at once.
        let request = AuditRequest { times: 0..end, position: Default::default() };
        let responses = send_requests(&configuration, &peers, &request, REQUEST_TIMEOUT);
        let are_short = responses.iter().all(|response| response.as_ref().is_ok_and(|it| it.1.is_none()));
        let copy_entries =
            || self.copy_entries(&peers, 0..end, if are_short { HISTORY_DURATION } else { WINDOW_DURATION });
        let is_complete = copy_entries()? == 0 || copy_entries()? == 0;
        ensure!(is_complete, "its disk has not taken the entries");
        Ok(())
    }

    /// Returns the number of records that it has copied. It fails, after copying what it can, unless every peer has answered.
    fn copy_entries(&self, peers: &[&NodeConfiguration], times: Range<Time>, window_duration: Time) -> Result<usize> {
        let (append_records, mut result) = (self.append_records.lock(), Ok(0));
        for start in (times.start.max(times.end - HISTORY_DURATION)..times.end).step_by(window_duration as usize) {
            let window = start..times.end.min(start + window_duration);
            let (records, failures) = find_missing_records(&self.context, &self.files, peers, window)?;
            result =
                result.and_then(|count| failures.first().map_or(Ok(count + records.len()), |it| Err(anyhow!("{it}"))));
            append_records(records);
        }
        result
    }
}

/// Also returns a line for each peer that has not answered.
fn find_missing_records(
    context: &ServiceContext,
    files: &LogFiles,
    peers: &[&NodeConfiguration],
    times: Range<Time>,
) -> Result<(Vec<Record>, Vec<String>)> {
    let (configuration, node_id) = ((context.read_configuration)(), (context.read_node)().get_id());
    let log = read_logs(&configuration, peers, times.clone());
    let (mut known_loops, mut next_position) = (KnownLoops::new(), Some((0, 0)));
    while let Some(position) = next_position.filter(|_| !log.entries.is_empty()) {
        let (records, position) = files.read_records(&(times.start - DAY..times.end + DAY), position)?;
        records.into_iter().for_each(|record| known_loops.entry(record.id).or_default().extend(record.loops));
        next_position = position;
    }
    let is_own_loop = |&loop_id: &LoopId| {
        configuration.cluster.find_shard(loop_id).is_none_or(|shard| shard.replicas.contains(&node_id))
    };
    let records = log.entries.into_iter().filter_map(|entry| find_missing_record(entry, &known_loops, is_own_loop));
    Ok((records.collect(), log.failures))
}

/// A replica can have a command for only some of its loops: it may have got the others too late, or have joined their shard since.
fn find_missing_record(
    AuditEntry { time, id, receipt_id, key, action, mut loops, result, only_reporter }: AuditEntry,
    known_loops: &KnownLoops,
    is_own_loop: impl Fn(&LoopId) -> bool,
) -> Option<Record> {
    let (ranges, is_change) = (known_loops.get(&id), loops.is_empty());
    loops.retain(|loop_id| ranges.is_none_or(|ranges| ranges.iter().all(|range| !range.contains(loop_id))));
    let is_missing = if is_change { ranges.is_none() } else { loops.iter().any(is_own_loop) };
    (is_missing && only_reporter.is_none()).then(|| Record {
        time,
        id,
        receipt_id,
        key,
        action,
        loops: create_ranges(loops),
        result,
    })
}

#[cfg(test)]
mod tests {
    use super::super::record::AuditResult;
    use super::*;

    #[test]
    fn an_entry_is_copied_for_the_loops_that_the_log_lacks() {
        let known_loops = KnownLoops::from([(1, vec![0..2, 5..6]), (2, Vec::new())]);
        let find_ranges = |id, loops: &[LoopId]| {
            let (key, action, result) = (String::new(), String::new(), AuditResult::Applied);
            let entry = AuditEntry {
                time: 0,
                id,
                receipt_id: None,
                key,
                action,
                loops: loops.into(),
                result,
                only_reporter: None,
            };
            find_missing_record(entry, &known_loops, |&loop_id| loop_id < 9).map(|record| record.loops)
        };
        assert_eq!(find_ranges(1, &[0, 1, 2, 3, 5, 6]), Some(vec![2..4, 6..7]));
        assert_eq!(find_ranges(3, &[0, 9]), Some(vec![0..1, 9..10]));
        assert_eq!(find_ranges(3, &[]), Some(Vec::new()));
        assert_eq!([find_ranges(1, &[0, 5]), find_ranges(1, &[0, 9]), find_ranges(2, &[])], [None, None, None]);
    }
}
