//! Merges the replicas' audit logs. What 2 of them report is true, and whatever one reports is shown, so a faulty replica can
//! neither invent an entry unnoticed nor hide one.

use super::AuditResult;
use super::record::{AuditRequest, Record};
use anyhow::{Result, ensure};
use quorumloop_configuration::management::{is_unknown_request, repeat_request_while_busy};
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_wire::{LoopId, Time, WEAK_QUORUM_SIZE};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// These bound what a faulty replica can cost.
const READING_TIMEOUT: Duration = Duration::from_secs(60);
const RECORD_COUNT_MAX: usize = 1_000_000;
const THREAD_COUNT: usize = 64;
/// Replicas are asked for this much more on both sides, because each has its own time of one command.
pub(super) const TIME_MARGIN: Time = 60_000_000_000;

/// One command or change, for the loops on which it had the same result.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AuditEntry {
    /// When the replicas received it, in nanoseconds since 1970.
    pub time: Time,
    /// The name of the key that has signed it. It is empty for a configuration file that was edited on the hosts.
    pub key: String,
    /// What it asked for.
    pub action: String,
    /// Ascending. Empty for a change of the configuration.
    pub loops: Vec<LoopId>,
    /// What became of it.
    pub result: AuditResult,
    /// The name of the only replica that reports it, which may be faulty. `None` if at least 2 do.
    pub only_reporter: Option<String>,
    /// [`Record::id`].
    pub(super) id: u64,
    /// [`Record::receipt_id`].
    pub(super) receipt_id: Option<u64>,
}

/// The result of [`read_audit_log`].
pub struct AuditLog {
    /// In the order of their times.
    pub entries: Vec<AuditEntry>,
    /// A line for each node whose log could not be read.
    pub failures: Vec<String>,
    /// At most one replica of each shard is among those, so every command that took effect has an entry.
    pub is_complete: bool,
}

fn read_records(configuration: &Configuration, node: &NodeConfiguration, times: &Range<Time>) -> Result<Vec<Record>> {
    let (mut records, mut next_position, deadline) = (Vec::new(), Some((0, 0)), Instant::now() + READING_TIMEOUT);
    while let Some(position) = next_position {
        ensure!(
            records.len() < RECORD_COUNT_MAX && Instant::now() < deadline,
            "its log is too long; select a shorter time"
        );
        let request = AuditRequest { times: times.clone(), position };
        let response = repeat_request_while_busy(configuration, node, &request, REQUEST_TIMEOUT, REQUEST_TIMEOUT)?;
        records.extend(response.0);
        next_position = response.1;
    }
    Ok(records)
}

/// Returns the commands and changes that the replicas received within `times`.
pub fn read_audit_log(configuration: &Configuration, times: Range<Time>) -> AuditLog {
    read_logs(
        configuration,
        &Vec::from_iter(configuration.nodes.iter().filter(|node| node.kind != NodeKind::Sensor)),
        times,
    )
}

/// As [`read_audit_log`], from only `nodes`.
pub(super) fn read_logs(configuration: &Configuration, nodes: &[&NodeConfiguration], times: Range<Time>) -> AuditLog {
    let wider_times = times.start.saturating_sub(TIME_MARGIN)..times.end.saturating_add(TIME_MARGIN);
    let results = map_in_parallel(nodes, THREAD_COUNT, |node| read_records(configuration, node, &wider_times));
    let (mut logs, mut failures, mut entries) = (Vec::new(), BTreeMap::new(), Vec::new());
    let loop_id_end = configuration.plan.next_ids.r#loop;
    for (node, result) in nodes.iter().zip(results) {
        match (result, node.kind) {
            (Ok(records), NodeKind::Replica) => logs.push((&*node.name, records)),
            // Only the node knows what it did with its equipment. The entry names it, so it cannot pass for the replicas'.
            (Ok(records), _) => {
                entries.extend(merge_logs(&[(&node.name, records)], loop_id_end).into_iter().map(|entry| AuditEntry {
                    action: format!("on {}: {}", node.name, entry.action),
                    only_reporter: None,
                    ..entry
                }))
            }
            // Most devices take no command.
            (Err(error), NodeKind::Actuator) if is_unknown_request(&error) => {}
            (Err(error), _) => {
                failures.insert(node.id, format!("{}: {}", node.name, format!("{error:#}").escape_debug()));
            }
        }
    }
    let mut failure_counts = configuration
        .cluster
        .shards
        .iter()
        .map(|shard| shard.replicas.iter().filter(|id| failures.contains_key(id)).count());
    let is_complete = failure_counts.all(|count| count < WEAK_QUORUM_SIZE);
    entries.extend(merge_logs(&logs, loop_id_end));
    entries.sort();
    entries.retain(|entry| times.contains(&entry.time));
    AuditLog { entries, failures: failures.into_values().collect(), is_complete }
}

/// Returns the greatest of `values` that occurs at least twice.
fn find_shared_value<T: Ord>(values: impl Iterator<Item = T> + Clone) -> Option<T> {
    values.clone().filter(|value| values.clone().filter(|other| other == value).count() >= WEAK_QUORUM_SIZE).max()
}

/// Each of `logs` has the name of its replica. No loop has an id from `loop_id_end` on.
fn merge_logs(logs: &[(&str, Vec<Record>)], loop_id_end: LoopId) -> Vec<AuditEntry> {
    // A configuration can return after another one, which is a change of its own. A replica that has copied a change from its peers
    // logs it again when it runs that configuration, which is none.
    let mut groups = BTreeMap::<(u64, usize, &str), Vec<(&str, &Record)>>::new();
    for (name, records) in logs {
        let (mut change_counts, mut last_change_id) = (BTreeMap::<u64, usize>::new(), None);
        for record in records {
            let count = change_counts.entry(record.id).or_default();
            *count += usize::from(record.loops.is_empty() && last_change_id.replace(record.id) != Some(record.id));
            groups.entry((record.id, *count, &record.key)).or_default().push((name, record));
        }
    }
    let mut entries = Vec::from_iter(groups.values().flat_map(|records| merge_records(records, loop_id_end)));
    entries.sort();
    entries
}

/// `records` are of one command or change, and each replica's are in the order of its log.
fn merge_records(records: &[(&str, &Record)], loop_id_end: LoopId) -> Vec<AuditEntry> {
    // Between two of these bounds, every record applies to all loops or to none.
    let ranges = records.iter().flat_map(|(_, record)| &record.loops);
    let bounds = Vec::from_iter(BTreeSet::from_iter(
        ranges.flat_map(|range| [range.start, range.end].map(|id| id.min(loop_id_end))),
    ));
    let spans = bounds.windows(2).map(|pair| pair[0]..pair[1]).chain(std::iter::once(0..0));
    let mut first_times = BTreeMap::new();
    records.iter().for_each(|&(name, record)| _ = first_times.entry(name).or_insert(record.time));
    let mut times = Vec::from_iter(first_times.into_values());
    times.sort_unstable();
    // Of 3 or more times, the second lies between those of correct replicas.
    let (time, mut entries) = (times[usize::from(times.len() > 1)], BTreeMap::<AuditEntry, Vec<LoopId>>::new());
    for loops in spans {
        let is_covering = |record: &Record| match loops.is_empty() {
            true => record.loops.is_empty(),
            false => record.loops.iter().any(|range| range.contains(&loops.start)),
        };
        let mut last_records = BTreeMap::<_, &Record>::new();
        for &(name, record) in records.iter().filter(|(_, record)| is_covering(record)) {
            // A late copy of an earlier attempt cannot undo what a step has done.
            last_records
                .entry(name)
                .and_modify(|last| *last = if last.result.is_final() { last } else { record })
                .or_insert(record);
        }
        let shared_action = find_shared_value(last_records.values().map(|record| &record.action));
        let shared_result = find_shared_value(last_records.values().map(|record| &record.result));
        let shared_receipt_id = find_shared_value(last_records.values().map(|record| record.receipt_id));
        let create_entry = |record: &Record, result: &AuditResult, only_reporter: Option<&str>| {
            let (key, action, only_reporter) =
                (record.key.clone(), record.action.clone(), only_reporter.map(String::from));
            let (id, receipt_id) = (record.id, shared_receipt_id.flatten().filter(|_| result.is_open()));
            AuditEntry { time, key, action, loops: Vec::new(), result: result.clone(), only_reporter, id, receipt_id }
        };
        let new_entries = match last_records.values().find(|record| Some(&record.action) == shared_action) {
            Some(record) => vec![create_entry(record, shared_result.unwrap_or(&AuditResult::Unknown), None)],
            None => Vec::from_iter(
                last_records.iter().map(|(name, record)| create_entry(record, &record.result, Some(name))),
            ),
        };
        new_entries.into_iter().for_each(|entry| entries.entry(entry).or_default().extend(loops.clone()));
    }
    entries.into_iter().map(|(entry, loops)| AuditEntry { loops, ..entry }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const IN_EFFECT: AuditResult = AuditResult::InEffect { period: 7 };

    fn create_record(id: u64, time: Time, loops: Range<LoopId>, result: AuditResult) -> Record {
        let loops = Vec::from_iter(Some(loops).filter(|loops| !loops.is_empty()));
        Record { time, id, receipt_id: None, key: "alice".into(), action: "trip".into(), loops, result }
    }

    fn create_log(time: Time) -> Vec<Record> {
        let results = [(0..4, AuditResult::Received), (0..3, IN_EFFECT), (2..4, AuditResult::Lapsed)];
        results.map(|(loops, result)| create_record(1, time, loops, result)).into()
    }

    fn summarize_entries(logs: [Vec<Record>; 3]) -> Vec<(Vec<LoopId>, AuditResult, Option<String>)> {
        let entries = merge_logs(&Vec::from_iter(["a", "b", "liar"].into_iter().zip(logs)), 5);
        let is_plausible = |entry: &AuditEntry| {
            (100..=101).contains(&entry.time) && (&*entry.key, &*entry.action) == ("alice", "trip")
        };
        assert!(entries.iter().all(|entry| entry.only_reporter.is_some() || is_plausible(entry)), "{entries:?}");
        entries.into_iter().map(|entry| (entry.loops, entry.result, entry.only_reporter)).collect()
    }

    #[test]
    fn one_replica_can_neither_hide_nor_alter_an_entry_and_its_own_are_marked() {
        let expected = vec![(vec![0, 1, 2], IN_EFFECT, None), (vec![3], AuditResult::Lapsed, None)];
        for lies in [
            Vec::new(),
            vec![create_record(1, 0, 0..4, AuditResult::Cancelled)],
            vec![Record { action: "reset".into(), ..create_record(1, 999, 0..4, IN_EFFECT) }],
        ] {
            assert_eq!(summarize_entries([create_log(100), create_log(101), lies]), expected);
        }
        for (lie, loops) in [
            (create_record(2, 200, 0..LoopId::MAX, IN_EFFECT), 0..5),
            (create_record(1, 200, 4..5, IN_EFFECT), 4..5),
            (Record { key: "bob".into(), ..create_record(1, 200, 0..1, IN_EFFECT) }, 0..1),
        ] {
            let entries = summarize_entries([create_log(100), create_log(101), vec![lie]]);
            assert_eq!(entries, [&expected[..], &[(loops.collect(), IN_EFFECT, Some("liar".into()))]].concat());
        }
    }

    #[test]
    fn a_result_needs_two_replicas_and_a_configuration_has_one_entry_each_time_it_returns() {
        let logs = [
            vec![create_record(1, 100, 0..1, AuditResult::Received)],
            Vec::new(),
            vec![create_record(1, 100, 0..1, IN_EFFECT)],
        ];
        assert_eq!(summarize_entries(logs), [(vec![0], AuditResult::Unknown, None)]);
        for (ids, expected_count) in [(vec![1, 2, 1], 3), (vec![1, 2, 2], 2)] {
            let changes = Vec::from_iter(ids.into_iter().map(|id| create_record(id, 100, 0..0, AuditResult::Applied)));
            assert_eq!(
                summarize_entries([changes.clone(), changes, Vec::new()]),
                vec![(Vec::new(), AuditResult::Applied, None); expected_count]
            );
        }
    }
}
