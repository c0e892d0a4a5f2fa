//! Copies into a replica's audit log what 2 of its peers report and it lacks, so that the log outlasts an outage and the loss of
//! one disk after another.

use super::AuditEntry;
use super::files::LogFiles;
use super::merging::{TIME_MARGIN, read_logs};
use super::record::{Record, create_ranges};
use crate::ServiceContext;
use anyhow::Result;
use quorumloop_configuration::NodeKind;
use quorumloop_node::{read_system_clock, write_atomically};
use quorumloop_wire::Time;
use std::collections::BTreeSet;
use std::ops::Range;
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
/// Has the time up to which the log has been found complete.
const PROGRESS_FILE_NAME: &str = "compared_until";

/// `append_records` passes records to the writer.
pub(super) fn start_repair(
    context: ServiceContext,
    files: LogFiles,
    append_records: impl Fn(Vec<Record>) + Send + 'static,
) -> Result<()> {
    let repair_log = move || {
        let (path, mut interval) = (files.directory.join(PROGRESS_FILE_NAME), FIRST_INTERVAL);
        loop {
            std::thread::sleep(interval);
            interval = (2 * interval).min(INTERVAL_MAX);
            let end = read_system_clock().now - ENTRY_AGE_MIN;
            // A time ahead of the clock is from a wrong one.
            let start =
                std::fs::read_to_string(&path).ok().and_then(|text| text.parse().ok()).filter(|&start| start <= end);
            let start = start.unwrap_or(0).saturating_sub(TIME_MARGIN).max(end - HISTORY_DURATION);
            let mut is_complete = true;
            for start in (start..end).step_by(WINDOW_DURATION as usize) {
                let result = find_missing_records(&context, &files, start..end.min(start + WINDOW_DURATION));
                let (records, has_all_answers) = result.unwrap_or_default();
                is_complete &= has_all_answers && records.is_empty();
                append_records(records);
            }
            if is_complete {
                _ = write_atomically(&path, end.to_string().as_bytes());
            }
        }
    };
    std::thread::Builder::new().name("audit-repair".into()).spawn(repair_log)?;
    Ok(())
}

/// The flag says that every peer has answered.
fn find_missing_records(context: &ServiceContext, files: &LogFiles, times: Range<Time>) -> Result<(Vec<Record>, bool)> {
    let (configuration, node_id) = ((context.read_configuration)(), (context.read_node)().get_id());
    let peers = Vec::from_iter(configuration.get_peers(node_id).filter(|peer| peer.kind == NodeKind::Replica));
    let log = read_logs(&configuration, &peers, times.clone());
    let (mut known_ids, mut next_position) = (BTreeSet::new(), Some((0, 0)));
    while let Some(position) = next_position.filter(|_| !log.entries.is_empty()) {
        let (records, position) = files.read_records(&(times.start - DAY..times.end + DAY), position)?;
        known_ids.extend(records.iter().map(|record| record.id));
        next_position = position;
    }
    let is_own_loop =
        |&loop_id: &_| configuration.cluster.find_shard(loop_id).is_none_or(|shard| shard.replicas.contains(&node_id));
    let is_missing = |entry: &AuditEntry| {
        entry.only_reporter.is_none()
            && !known_ids.contains(&entry.id)
            && (entry.loops.is_empty() || entry.loops.iter().any(is_own_loop))
    };
    let create_record = |AuditEntry { time, id, key, action, loops, result, .. }| Record {
        time,
        id,
        key,
        action,
        loops: create_ranges(loops),
        result,
    };
    Ok((log.entries.into_iter().filter(is_missing).map(create_record).collect(), log.failures.is_empty()))
}
