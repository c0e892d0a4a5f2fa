//! Reads the nodes' audit logs in windows of time, so that the memory depends neither on their length nor on a faulty replica.

use super::files::CHUNK_COUNT_MAX;
use super::merging::{AuditEntry, Merger, TIME_MARGIN, sort_entries};
use super::record::{AuditRequest, Record};
use anyhow::{Error, Result, anyhow, bail};
use quorumloop_configuration::management::{NodeReader, ReadLimits, is_unknown_request, read_from_nodes};
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_wire::{NodeId, Time, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const READ_LIMITS: ReadLimits = ReadLimits::from_timeout(Duration::from_secs(3));
/// Of one node's records in one window, in bytes of memory.
const WINDOW_SIZE_MAX: usize = 4 << 20;
/// The logs of a shard's correct members are similar. So if one exceeds [`WINDOW_SIZE_MAX`], another exceeds this.
const LARGE_WINDOW_SIZE: usize = WINDOW_SIZE_MAX / 2;
const WINDOW_DURATION_MIN: Time = 10_000_000;
/// From one window's duration to the next.
const GROWTH_FACTOR_MAX: usize = 16;

/// The result of [`read_audit_log`].
pub struct AuditLog {
    /// In the order of their times.
    pub entries: Vec<AuditEntry>,
    /// A line for each node whose log could not be read.
    pub failures: Vec<String>,
    /// At most one replica of each shard is among those, so every command that took effect has an entry.
    pub is_complete: bool,
}

/// One node's records in one window.
struct NodeLog<'a> {
    node: &'a NodeConfiguration,
    /// Only the first ones if `size` exceeds [`WINDOW_SIZE_MAX`].
    records: Vec<Record>,
    size: usize,
}

impl NodeLog<'_> {
    fn find_median_time(&self) -> Option<Time> {
        let mut times = Vec::from_iter(self.records.iter().map(|record| record.time));
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }
}

/// Returns the records within `times` and their size. It stops once that exceeds [`WINDOW_SIZE_MAX`].
fn read_records(reader: &NodeReader, times: &Range<Time>) -> Result<(Vec<Record>, usize)> {
    let (mut records, mut size, mut position) = (Vec::new(), 0, (0, 0));
    for _ in 0..CHUNK_COUNT_MAX {
        let (chunk, next_position) = reader.send_request(&AuditRequest { times: times.clone(), position })?;
        for record in chunk.into_iter().filter(|record| times.contains(&record.time)) {
            size += record.compute_size();
            if size > WINDOW_SIZE_MAX {
                return Ok((records, size));
            }
            records.push(record);
        }
        let Some(next_position) = next_position else { return Ok((records, size)) };
        position = next_position;
    }
    bail!("its log has over {CHUNK_COUNT_MAX} chunks")
}

/// Yields the entries of successive windows of time. A node that has failed is not asked again.
pub(super) struct LogReader<'a> {
    configuration: &'a Configuration,
    nodes: Vec<&'a NodeConfiguration>,
    merger: Merger,
    remaining_times: Range<Time>,
    window_duration: Time,
    /// The entries of earlier windows whose records this one can fetch again.
    recent_entries: Vec<AuditEntry>,
    /// A line for each node whose log could not be read.
    pub failures: BTreeMap<NodeId, String>,
}

impl<'a> LogReader<'a> {
    pub fn new(
        configuration: &'a Configuration,
        nodes: Vec<&'a NodeConfiguration>,
        times: Range<Time>,
        includes_unverified: bool,
    ) -> Self {
        Self {
            configuration,
            nodes,
            merger: Merger::new(&configuration.cluster.shards, configuration.plan.next_ids.r#loop, includes_unverified),
            remaining_times: times,
            window_duration: Time::MAX,
            recent_entries: Vec::new(),
            failures: BTreeMap::new(),
        }
    }

    fn remove_node(&mut self, node: &NodeConfiguration, error: &Error) {
        self.nodes.retain(|other| other.id != node.id);
        // Most devices take no command.
        if node.kind == NodeKind::Replica || !is_unknown_request(error) {
            self.failures.insert(node.id, format!("{}: {}", node.name, format!("{error:#}").escape_debug()));
        }
    }

    fn fetch_logs(&mut self, window: &Range<Time>) -> Vec<NodeLog<'a>> {
        let margin = TIME_MARGIN.min(self.window_duration);
        let times = window.start.saturating_sub(margin)..window.end.saturating_add(margin);
        let (nodes, mut logs) = (self.nodes.clone(), Vec::new());
        let results = read_from_nodes(self.configuration, &nodes, READ_LIMITS, |reader| read_records(reader, &times));
        for (node, result) in nodes.into_iter().zip(results) {
            match result {
                Ok((records, size)) => logs.push(NodeLog { node, records, size }),
                Err(error) => self.remove_node(node, &error),
            }
        }
        logs
    }

    /// Returns the size of `log`, as far as another member of one of its shards confirms that. A device node is trusted.
    fn find_confirmed_size(&self, log: &NodeLog, logs: &[NodeLog]) -> usize {
        if log.node.kind != NodeKind::Replica {
            return log.size;
        }
        let share_shard = |other: &&NodeLog| {
            self.configuration.cluster.shards.iter().any(|shard| {
                let members = [shard.replicas.to_vec(), shard.find_former_members().unwrap_or_default()].concat();
                members.contains(&log.node.id) && members.contains(&other.node.id)
            })
        };
        let peer_logs = logs.iter().filter(|other| other.node.id != log.node.id).filter(share_shard);
        peer_logs.map(|other| other.size).max().unwrap_or(0).min(log.size)
    }

    /// Shortens the window to at most about half of the records of each large one of `logs`.
    fn shorten_window(&mut self, window: &Range<Time>, logs: &[NodeLog]) {
        let duration = self.window_duration.min(window.end.saturating_sub(window.start).max(TIME_MARGIN));
        let large_logs = logs.iter().filter(|log| log.size > LARGE_WINDOW_SIZE);
        let median_time = large_logs.filter_map(NodeLog::find_median_time).min();
        self.window_duration = match median_time.unwrap_or(window.start).saturating_sub(window.start) {
            ..=TIME_MARGIN => TIME_MARGIN.min(duration / 2),
            median_offset if median_offset < duration => median_offset,
            _ => duration / 2,
        };
    }

    fn merge_logs(&self, logs: &[NodeLog]) -> Vec<AuditEntry> {
        let (replica_logs, device_logs): (Vec<_>, Vec<_>) =
            logs.iter().partition(|log| log.node.kind == NodeKind::Replica);
        let mut entries =
            self.merger.merge_logs(&Vec::from_iter(replica_logs.iter().map(|log| (log.node.id, &*log.records))));
        // Only the node knows what it did with its equipment. The entry names it, so it cannot pass for the replicas'.
        for NodeLog { node, records, .. } in device_logs {
            entries.extend(self.merger.merge_logs(&[(node.id, records)]).into_iter().map(|entry| AuditEntry {
                action: format!("on {}: {}", node.name, entry.action),
                only_reporter: None,
                ..entry
            }));
        }
        entries
    }
}

/// Keeps the entries that any replica reports within `window`, because one could shift the median out of each window. That replica
/// can also report an earlier window's entry in this one, which `recent_entries` then has.
fn select_entries(window: &Range<Time>, entries: &mut Vec<AuditEntry>, recent_entries: &mut Vec<AuditEntry>) {
    entries.retain(|entry| *entry.reported_times.start() < window.end && *entry.reported_times.end() >= window.start);
    let mut former_entries_by_id = BTreeMap::<_, Vec<_>>::new();
    recent_entries.iter().for_each(|entry| former_entries_by_id.entry(entry.id).or_default().push(entry));
    let is_repeated = |entry: &AuditEntry| {
        let get_contents = |it: &AuditEntry| AuditEntry { time: 0, reported_times: 0..=0, ..it.clone() };
        let start = window.start.min(*entry.reported_times.start());
        let mut candidates = former_entries_by_id.get(&entry.id).into_iter().flatten();
        candidates.any(|former| *former.reported_times.end() >= start && get_contents(former) == get_contents(entry))
    };
    let repeated_entries = Vec::from_iter(entries.extract_if(.., |entry| is_repeated(entry)));
    let is_recent = |entry: &AuditEntry| *entry.reported_times.end() >= window.end.saturating_sub(TIME_MARGIN);
    recent_entries.retain(is_recent);
    // A repetition can reach further than the entry that it repeats.
    let reaching_entries = repeated_entries.into_iter().filter(|entry| *entry.reported_times.end() >= window.end);
    recent_entries.extend(entries.iter().filter(|entry| is_recent(entry)).cloned().chain(reaching_entries));
}

impl Iterator for LogReader<'_> {
    type Item = Vec<AuditEntry>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.remaining_times.is_empty() {
            let Range { start, end } = self.remaining_times;
            let window = start..start.saturating_add(self.window_duration).min(end);
            let mut logs = self.fetch_logs(&window);
            let is_oversized = |log: &&NodeLog| log.size > WINDOW_SIZE_MAX;
            let is_plausible = |log: &&NodeLog| self.find_confirmed_size(log, &logs) > LARGE_WINDOW_SIZE;
            let is_too_long = logs.iter().filter(is_oversized).any(|log| is_plausible(&log));
            if is_too_long && self.window_duration > WINDOW_DURATION_MIN {
                self.shorten_window(&window, &logs);
                continue;
            }
            for log in logs.extract_if(.., |log| is_oversized(&&*log)) {
                self.remove_node(log.node, &anyhow!("it reports far more records than the other replicas"));
            }
            let size = logs.iter().map(|log| self.find_confirmed_size(log, &logs)).max().unwrap_or(0);
            let growth_factor = (WINDOW_SIZE_MAX * 3 / 4 / size.max(1)).clamp(1, GROWTH_FACTOR_MAX);
            self.window_duration = self.window_duration.saturating_mul(growth_factor as Time);
            self.remaining_times.start = window.end;
            let mut entries = self.merge_logs(&logs);
            select_entries(&window, &mut entries, &mut self.recent_entries);
            return Some(entries);
        }
        None
    }
}

/// Returns the commands and changes that the replicas received within `times`.
pub fn read_audit_log(configuration: &Configuration, times: Range<Time>) -> AuditLog {
    let nodes = Vec::from_iter(configuration.nodes.iter().filter(|node| node.kind != NodeKind::Sensor));
    let mut reader = LogReader::new(configuration, nodes, times, true);
    let mut entries = Vec::from_iter(reader.by_ref().flatten());
    sort_entries(&mut entries);
    let is_complete = configuration.cluster.shards.iter().all(|shard| {
        shard.replicas.iter().filter(|node_id| reader.failures.contains_key(node_id)).count() < WEAK_QUORUM_SIZE
    });
    AuditLog { entries, failures: reader.failures.into_values().collect(), is_complete }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::AuditResult;

    #[test]
    fn an_entry_that_one_replica_moves_into_later_windows_is_listed_once() {
        let (merger, mut recent_entries) = (Merger::new(&[], 1, true), Vec::new());
        let mut count_entries = |window: Range<Time>, times: [Time; 3]| {
            let (key, action, result) =
                (String::from("alice"), String::from("trip"), AuditResult::InEffect { period: 7 });
            let record =
                Record { time: 0, id: 1, receipt_id: None, key, action, loops: Vec::from_iter(Some(0..1)), result };
            let logs = times.map(|time| [Record { time, ..record.clone() }]);
            let mut entries = merger.merge_logs(&Vec::from_iter((0..).zip(logs.iter().map(|log| &log[..]))));
            select_entries(&window, &mut entries, &mut recent_entries);
            entries.len()
        };
        assert_eq!(count_entries(0..100, [50, 51, 52]), 1);
        assert_eq!(count_entries(100..200, [50, 51, 100]), 0);
        assert_eq!(count_entries(200..300, [50, 51, 200]), 0);
        assert_eq!(count_entries(300..400, [350, 351, 352]), 1);
    }
}
