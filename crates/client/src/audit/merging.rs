//! Merges the replicas' audit logs. What 2 of them report is true, and whatever one reports is shown, so a faulty replica can
//! neither invent an entry unnoticed nor hide one.

use super::AuditResult;
use super::record::Record;
use quorumloop_engine::Shard;
use quorumloop_wire::{LoopId, NodeId, Time, WEAK_QUORUM_SIZE};
use rangemap::{RangeMap, RangeSet};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

/// Each replica has its own time of one command. Those of correct replicas differ by less than this.
pub(super) const TIME_MARGIN: Time = 60_000_000_000;
/// Stands for the loops of a change of the configuration, which has none.
const CHANGE_LOOPS: Range<LoopId> = LoopId::MAX - 1..LoopId::MAX;

/// One command or change, for the loops on which it had the same result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditEntry {
    /// When the replicas received it, in nanoseconds since 1970.
    pub time: Time,
    /// The name of the key that has signed it. It is empty for a configuration file that was edited on the hosts.
    pub key: String,
    /// What it asked for.
    pub action: String,
    /// Ascending. Empty for a change of the configuration.
    pub loops: Vec<Range<LoopId>>,
    /// What became of it.
    pub result: AuditResult,
    /// The only node that reports it, which may be faulty. `None` if at least 2 members of the loops' shards do.
    pub only_reporter: Option<NodeId>,
    /// [`Record::id`].
    pub(super) id: u64,
    /// [`Record::receipt_id`].
    pub(super) receipt_id: Option<u64>,
    /// From the earliest time that a replica reports to the latest.
    pub(super) reported_times: RangeInclusive<Time>,
}

impl AuditEntry {
    /// Lists the ids in [`Self::loops`].
    pub fn list_loops(&self) -> impl Iterator<Item = LoopId> {
        self.loops.iter().cloned().flatten()
    }
}

pub(super) fn sort_entries(entries: &mut [AuditEntry]) {
    fn get_order(entry: &AuditEntry) -> impl Ord {
        (entry.time, &entry.key, &entry.action, entry.loops.first().map(|loops| loops.start), &entry.result)
    }
    entries.sort_by(|left, right| get_order(left).cmp(&get_order(right)));
}

/// What a replica says about a command. Accepted results are the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim<'a> {
    result: &'a AuditResult,
    action: &'a str,
    /// `None` once the attempt has ended without effect, so that replicas agree which have got different attempts.
    receipt_id: Option<u64>,
}

/// By replica: the loops for which it makes one claim, and its first time of that.
type Reports = BTreeMap<NodeId, (RangeSet<LoopId>, Time)>;

fn add_report(reports: &mut Reports, node_id: NodeId, loops: impl IntoIterator<Item = Range<LoopId>>, time: Time) {
    let (known_loops, first_time) = reports.entry(node_id).or_insert((RangeSet::new(), time));
    known_loops.extend(loops);
    *first_time = time.min(*first_time);
}

fn subtract_loops(loops: RangeSet<LoopId>, removed_loops: Option<&RangeSet<LoopId>>) -> RangeSet<LoopId> {
    let Some(removed_loops) = removed_loops else { return loops };
    loops.iter().flat_map(|range| removed_loops.gaps(range)).collect()
}

fn intersect_ranges(left: &Range<LoopId>, right: &Range<LoopId>) -> Range<LoopId> {
    left.start.max(right.start)..left.end.min(right.end)
}

/// Chooses which claims about one command are shown. It must get them in descending order.
#[derive(Default)]
struct Selection<'a> {
    covered_loops: RangeSet<LoopId>,
    /// The loops with a final result, by the action and the receipt's id.
    finished_loops: BTreeMap<(&'a str, Option<u64>), RangeSet<LoopId>>,
}

impl<'a> Selection<'a> {
    /// Returns those of `loops` for which `claim` is shown. A key's holder can give several commands one id, so whatever a
    /// loop has accepted is shown. An attempt without effect is shown only if no other has got further.
    fn select_loops(&mut self, claim: Claim<'a>, loops: RangeSet<LoopId>) -> RangeSet<LoopId> {
        let attempt = (claim.action, claim.receipt_id);
        let loops = match claim.result {
            result if result.is_final() => {
                self.finished_loops.entry(attempt).or_default().extend(loops.iter().cloned());
                loops
            }
            AuditResult::Pending => subtract_loops(loops, self.finished_loops.get(&attempt)),
            _ => subtract_loops(loops, Some(&self.covered_loops)),
        };
        self.covered_loops.extend(loops.iter().cloned());
        loops
    }
}

/// Its time and memory grow with the ranges in the records, and not with the loops in those.
pub(super) struct Merger {
    /// The replicas whose reports count for each loop. They are `None` for a change and for a loop without a shard, where all do.
    voters: RangeMap<LoopId, Option<Vec<NodeId>>>,
    loop_id_end: LoopId,
    /// It also returns what only one node reports.
    includes_unverified: bool,
}

impl Merger {
    /// No loop has an id from `loop_id_end` on.
    pub fn new(shards: &[Shard], loop_id_end: LoopId, includes_unverified: bool) -> Self {
        let mut voters = RangeMap::from_iter([(0..LoopId::MAX, None)]);
        for shard in shards.iter().filter(|shard| !shard.loops.is_empty()) {
            let former_members = shard.find_former_members().unwrap_or_default();
            voters.insert(shard.loops.clone(), Some([&shard.replicas[..], &former_members].concat()));
        }
        Self { voters, loop_id_end, includes_unverified }
    }

    /// Each of `logs` has the records of one node, in the order of its log.
    pub fn merge_logs(&self, logs: &[(NodeId, &[Record])]) -> Vec<AuditEntry> {
        // A configuration can return after another one, which is a change of its own. A replica that has copied a change from its peers
        // logs it again when it runs that configuration, which is none.
        let mut records = Vec::new();
        for &(node_id, log) in logs {
            let (mut change_counts, mut last_change_id) = (BTreeMap::<u64, usize>::new(), None);
            for record in log {
                let mut change_count = 0;
                if record.loops.is_empty() {
                    let count = change_counts.entry(record.id).or_default();
                    *count += usize::from(last_change_id.replace(record.id) != Some(record.id));
                    change_count = *count;
                }
                records.push((change_count, node_id, record));
            }
        }
        records.sort_by_key(|&(change_count, _, record)| (record.id, change_count, &record.key));
        let groups = records.chunk_by(|(left_count, _, left), (right_count, _, right)| {
            (left.id, left_count, &left.key) == (right.id, right_count, &right.key)
        });
        let mut entries = Vec::new();
        for group in groups {
            let claims = self.collect_claims(group.iter().map(|&(_, node_id, record)| (node_id, record)));
            self.add_entries(group[0].2, &claims, &mut entries);
        }
        sort_entries(&mut entries);
        entries
    }

    fn list_ranges(&self, record: &Record) -> impl Iterator<Item = Range<LoopId>> {
        let ranges = record.loops.iter().map(|range| intersect_ranges(range, &(0..self.loop_id_end)));
        ranges.filter(|range| !range.is_empty()).chain(record.loops.is_empty().then_some(CHANGE_LOOPS))
    }

    /// Returns each replica's last result of each attempt, and all final ones.
    fn collect_claims<'a>(&self, records: impl Iterator<Item = (NodeId, &'a Record)>) -> BTreeMap<Claim<'a>, Reports> {
        let mut claims = BTreeMap::<_, Reports>::new();
        let mut last_results = BTreeMap::<_, RangeMap<LoopId, &AuditResult>>::new();
        for (node_id, record @ Record { time, action, receipt_id, result, .. }) in records {
            let results = last_results.entry((node_id, *time, &**action, *receipt_id)).or_default();
            results.extend(self.list_ranges(record).map(|range| (range, result)));
            if result.is_final() {
                let reports = claims.entry(Claim { result, action, receipt_id: *receipt_id }).or_default();
                add_report(reports, node_id, self.list_ranges(record), *time);
            }
        }
        for ((node_id, time, action, receipt_id), results) in last_results {
            for (range, result) in results.into_iter().filter(|(_, result)| !result.is_final()) {
                let has_ended =
                    matches!(result, AuditResult::Unknown | AuditResult::Refused { .. } | AuditResult::Lapsed);
                let claim = Claim { result, action, receipt_id: receipt_id.filter(|_| !has_ended) };
                add_report(claims.entry(claim).or_default(), node_id, [range], time);
            }
        }
        claims
    }

    /// Returns the loops for which 2 voters are among `reports`.
    fn find_confirmed_loops(&self, reports: &Reports) -> RangeSet<LoopId> {
        let mut confirmed_loops = RangeSet::new();
        let times = Vec::from_iter(reports.values().map(|&(_, time)| time));
        let is_time_confirmed = match times[..] {
            [first, second] => first.abs_diff(second) <= TIME_MARGIN as u64,
            _ => times.len() > WEAK_QUORUM_SIZE,
        };
        if !is_time_confirmed {
            return confirmed_loops;
        }
        let ranges = reports.values().flat_map(|(loops, _)| loops.iter());
        let span = ranges.cloned().reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        for (shard_loops, voters) in span.iter().flat_map(|span| self.voters.overlapping(span)) {
            let mut reported_loops = RangeSet::new();
            let is_voter = |node_id| voters.as_ref().is_none_or(|voters| voters.contains(node_id));
            for (_, (loops, _)) in reports.iter().filter(|&(node_id, _)| is_voter(node_id)) {
                for range in loops.overlapping(shard_loops).map(|range| intersect_ranges(range, shard_loops)) {
                    confirmed_loops.extend(reported_loops.overlapping(&range).map(|it| intersect_ranges(it, &range)));
                    reported_loops.insert(range);
                }
            }
        }
        confirmed_loops
    }

    /// Appends the entries for `claims`, which are about the id and the key of `subject`.
    fn add_entries(&self, subject: &Record, claims: &BTreeMap<Claim, Reports>, entries: &mut Vec<AuditEntry>) {
        let mut add_entry = |claim: Claim, loops: RangeSet<LoopId>, mut times: Vec<Time>, only_reporter| {
            times.sort_unstable();
            entries.extend((!loops.is_empty()).then(|| AuditEntry {
                // Of 3 or more times, the median lies between those of correct replicas.
                time: times[(times.len() - 1) / 2],
                key: subject.key.clone(),
                action: claim.action.into(),
                loops: loops.into_iter().filter(|range| *range != CHANGE_LOOPS).collect(),
                result: claim.result.clone(),
                only_reporter,
                id: subject.id,
                receipt_id: claim.receipt_id,
                reported_times: times[0]..=times[times.len() - 1],
            }));
        };
        let list_times = |reports: &Reports| reports.values().map(|&(_, time)| time).collect();
        let mut selection = Selection::default();
        let mut loops_by_result = BTreeMap::<_, RangeSet<_>>::new();
        let mut reports_by_action = BTreeMap::<_, Reports>::new();
        for (&claim, reports) in claims.iter().rev() {
            let loops = self.find_confirmed_loops(reports);
            loops_by_result.entry(claim.result).or_default().extend(loops.iter().cloned());
            add_entry(claim, selection.select_loops(claim, loops), list_times(reports), None);
            for (&node_id, (loops, time)) in reports {
                add_report(reports_by_action.entry(claim.action).or_default(), node_id, loops.iter().cloned(), *time);
            }
        }
        let mut loops_by_action = BTreeMap::new();
        for (action, reports) in &reports_by_action {
            let (claim, loops) =
                (Claim { result: &AuditResult::Unknown, action, receipt_id: None }, self.find_confirmed_loops(reports));
            add_entry(claim, selection.select_loops(claim, loops.clone()), list_times(reports), None);
            loops_by_action.insert(action, loops);
        }
        if !self.includes_unverified {
            return;
        }
        let mut selections = BTreeMap::<_, Selection>::new();
        for (&claim, reports) in claims.iter().rev() {
            // A replica that lacks an artifact has another text for the same effect.
            let shown_loops = match claim.result.is_accepted() {
                true => loops_by_result.get(claim.result),
                false => Some(&selection.covered_loops),
            };
            for (&node_id, (loops, time)) in reports {
                let loops =
                    subtract_loops(subtract_loops(loops.clone(), shown_loops), loops_by_action.get(&claim.action));
                add_entry(
                    claim,
                    selections.entry(node_id).or_default().select_loops(claim, loops),
                    vec![*time],
                    Some(node_id),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIAR_ID: NodeId = 2;
    const IN_EFFECT: AuditResult = AuditResult::InEffect { period: 7 };

    fn create_record(id: u64, time: Time, loops: Range<LoopId>, result: AuditResult) -> Record {
        let loops = Vec::from_iter(Some(loops).filter(|loops| !loops.is_empty()));
        Record { time, id, receipt_id: None, key: "alice".into(), action: "trip".into(), loops, result }
    }

    fn create_log(time: Time) -> Vec<Record> {
        let results = [(0..4, AuditResult::Received), (0..3, IN_EFFECT), (2..4, AuditResult::Lapsed)];
        results.map(|(loops, result)| create_record(1, time, loops, result)).into()
    }

    fn merge_logs(merger: &Merger, logs: &[Vec<Record>]) -> Vec<AuditEntry> {
        merger.merge_logs(&Vec::from_iter((0..).zip(logs.iter().map(Vec::as_slice))))
    }

    fn summarize_entries(logs: [Vec<Record>; 3]) -> Vec<(Vec<LoopId>, AuditResult, Option<NodeId>)> {
        let mut entries = merge_logs(&Merger::new(&[], 5, true), &logs);
        entries.sort_by_key(|entry| (entry.only_reporter, entry.list_loops().next()));
        let is_plausible = |entry: &AuditEntry| {
            (100..=101).contains(&entry.time) && (&*entry.key, &*entry.action) == ("alice", "trip")
        };
        assert!(entries.iter().all(|entry| entry.only_reporter.is_some() || is_plausible(entry)), "{entries:?}");
        entries.iter().map(|entry| (entry.list_loops().collect(), entry.result.clone(), entry.only_reporter)).collect()
    }

    #[test]
    fn one_replica_can_neither_hide_nor_alter_an_entry_and_its_own_are_marked() {
        let expected = vec![(vec![0, 1, 2], IN_EFFECT, None), (vec![3], AuditResult::Lapsed, None)];
        for lies in [
            Vec::new(),
            vec![create_record(1, 0, 0..4, AuditResult::Cancelled)],
            vec![Record { action: "reset".into(), ..create_record(1, 999, 0..3, IN_EFFECT) }],
        ] {
            assert_eq!(summarize_entries([create_log(100), create_log(101), lies]), expected);
        }
        for (lie, loops) in [
            (create_record(2, 200, 0..LoopId::MAX, IN_EFFECT), 0..5),
            (create_record(1, 200, 4..5, IN_EFFECT), 4..5),
            (Record { action: "reset".into(), ..create_record(1, 999, 0..4, IN_EFFECT) }, 3..4),
            (Record { key: "bob".into(), ..create_record(1, 200, 0..1, IN_EFFECT) }, 0..1),
        ] {
            let entries = summarize_entries([create_log(100), create_log(101), vec![lie]]);
            assert_eq!(entries, [&expected[..], &[(loops.collect(), IN_EFFECT, Some(LIAR_ID))]].concat());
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

    #[test]
    fn one_of_two_reporters_cannot_move_an_entry() {
        for false_time in [Time::MIN, 100 + 2 * TIME_MARGIN, Time::MAX] {
            let logs = [100, false_time].map(|time| vec![create_record(1, time, 0..1, IN_EFFECT)]);
            let entries = merge_logs(&Merger::new(&[], 5, true), &logs);
            assert!(entries.iter().all(|entry| entry.only_reporter.is_some()), "{entries:?}");
            assert!(entries.iter().any(|entry| entry.time == 100), "{entries:?}");
        }
    }

    #[test]
    fn commands_that_share_an_id_hide_none_that_a_loop_has_accepted() {
        let attempts = [
            ("first", IN_EFFECT),
            ("first", AuditResult::InEffect { period: 9 }),
            ("second", AuditResult::Pending),
            ("decoy", AuditResult::Lapsed),
        ];
        let create_attempt = |(action, result): &(&str, AuditResult)| Record {
            action: action.to_string(),
            ..create_record(1, 100, 0..1, result.clone())
        };
        let log = Vec::from_iter(attempts.iter().map(create_attempt));
        let entries = merge_logs(&Merger::new(&[], 5, true), &[log.clone(), log]);
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| (&*entry.action, entry.result.clone()))), attempts[..3]);
    }

    #[test]
    fn only_the_members_of_a_shard_confirm_its_loops_and_ranges_stay_unexpanded() {
        let mut shards = quorumloop_engine::place_loops(1, 1, 1, &[0, 1, 5, 6], &[8], 9);
        shards[0].loops = 0..1 << 30;
        let merger = Merger::new(&shards, 1 << 30, false);
        let log = vec![create_record(1, 100, 0..1 << 30, IN_EFFECT)];
        assert_eq!(merge_logs(&merger, &[log.clone(), Vec::new(), log.clone()]), []);
        assert_eq!(merge_logs(&merger, &[log.clone(), log])[0].loops, [shards[0].loops.clone()]);
    }
}
