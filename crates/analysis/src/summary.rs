//! Formats a report for a terminal.

use crate::report::{ChangeReport, Latency, Report};
use crate::verdict::Verdict;
use quorumloop_scenario::Revision;
use serde::Serialize;
use std::fmt;

const SUMMARY_VIOLATION_COUNT: usize = 3;

/// Lists counts under their JSON keys.
fn format_counts(counts: &impl Serialize) -> String {
    let object = serde_json::to_value(counts).unwrap_or_default();
    let pairs = object.as_object().into_iter().flatten();
    pairs.map(|(name, count)| format!("{name} {count}")).collect::<Vec<_>>().join(", ")
}

fn format_changes(changes: &[ChangeReport]) -> String {
    if changes.is_empty() {
        return String::new();
    }
    let count_loops =
        |count: fn(&Revision) -> usize| changes.iter().map(|change| count(&change.revision)).sum::<usize>();
    let replacement_count = count_loops(|revision| revision.list_admissions().count());
    let measure_start = |change: &ChangeReport| Some(change.start_period? - change.find_arrival_periods()?.start());
    let start_periods_max = changes.iter().filter_map(measure_start).max();
    format!(
        "{}; loops added {}, removed {}, renamed {}{}{}",
        changes.len(),
        count_loops(|revision| revision.added_loops.len()),
        count_loops(|revision| revision.removed_loops.len()),
        count_loops(|revision| revision.renamed_loops.len()),
        start_periods_max.map_or(String::new(), |count| format!("; longest start {count} periods")),
        if replacement_count > 0 { format!("; members replaced {replacement_count}") } else { String::new() }
    )
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { missed_count, loop_period_count, missed_ppm, consecutive_miss_max, .. } = self;
        let Self { stale_input_count, stale_ppm, candidate_count_max, eager_hit_ratio, recovery_ballot_count, .. } =
            self;
        let Self { rejoin_periods_max, epoch_change_count, self_repair_count, cpu_core_count, memory_mib_max, .. } =
            self;
        let Latency { p50, p99, p999, max, .. } = self.latency_us;
        let sensor_delay = (self.sensor_delay_us > 0.0).then(|| format!("sensor delay {} us", self.sensor_delay_us));
        let cores = (self.cpu_core_count > 0.0).then(|| format!("{cpu_core_count:.1} cores"));
        let memory = (self.memory_mib_max > 0.0).then(|| format!("at most {memory_mib_max:.0} MiB per node"));
        let lines = [
            (
                "missed",
                format!(
                    "{missed_count} of {loop_period_count} deadlines ({missed_ppm:.1} ppm), \
                     at most {consecutive_miss_max} in a row"
                ),
            ),
            ("causes", format_counts(&self.miss_causes)),
            ("timed load", self.timed_load.map_or(String::new(), |load| load.to_string())),
            ("changes", format_changes(&self.changes)),
            ("stale", format!("{stale_input_count} inputs ({stale_ppm:.1} ppm)")),
            ("latency", format!("p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {max} us")),
            ("sensors", sensor_delay.unwrap_or_default()),
            (
                "agreement",
                format!(
                    "eager hit ratio {eager_hit_ratio:.4}, candidates per slot at most {candidate_count_max}, \
                     recovery ballots {recovery_ballot_count}"
                ),
            ),
            (
                "rejoin",
                format!(
                    "at most {rejoin_periods_max} periods; new epochs {epoch_change_count}, \
                     self-repairs {self_repair_count}"
                ),
            ),
            ("dropped", format_counts(&self.dropped)),
            ("resources", Vec::from_iter(cores.into_iter().chain(memory)).join(", ")),
        ];
        let warnings = self.get_warnings().into_iter().map(|text| ("warning", text));
        let labels = std::iter::once("verdict").chain(std::iter::repeat(""));
        let verdict = labels.zip(Verdict::new(self).sentences);
        for (label, text) in verdict.chain(lines).chain(warnings).filter(|(_, text)| !text.is_empty()) {
            writeln!(formatter, "{label:<11}{text}")?;
        }
        write!(formatter, "{:<11}{}", "violations", self.violation_count)?;
        if self.unverified_count > 0 {
            write!(formatter, " ({} checks lacked their records)", self.unverified_count)?;
        }
        // The first of each check too, so that many missed deadlines cannot hide a false setpoint.
        let mut checks = std::collections::BTreeSet::new();
        let violations = self.violations.iter().enumerate();
        let mut listed = violations.filter(|(index, it)| checks.insert(it.check) || *index < SUMMARY_VIOLATION_COUNT);
        listed.try_for_each(|(_, violation)| write!(formatter, "\n  {violation}"))
    }
}
