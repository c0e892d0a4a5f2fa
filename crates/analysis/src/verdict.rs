//! The sentences with which the summary and the page begin. A run without a violation can still have served badly.

use crate::report::{REJOIN_PERIODS_MAX, Report};

pub struct Verdict {
    /// The most serious first. There is at least one.
    pub sentences: Vec<String>,
    /// Every check passed, every deadline was met on fresh inputs, and no time limit was exceeded.
    pub is_clean: bool,
}

/// Formats `count` of `total` with 3 significant digits of the percentage, so that a small share never shows as 0.
fn format_share(count: u64, total: u64) -> String {
    let percent = 100.0 * count as f64 / total.max(count).max(1) as f64;
    let decimal_count = (2.0 - percent.log10().floor()).clamp(0.0, 12.0) as usize;
    format!("{count} of {total} ({percent:.decimal_count$}%)")
}

impl Verdict {
    pub fn new(report: &Report) -> Self {
        let Report { violation_count, missed_count, loop_period_count, late_count, stale_input_count, .. } = *report;
        let Report { applied_count, slow_rejoin_count, rejoin_periods_max, unverified_count, .. } = *report;
        let main_cause = report.miss_causes.iter().max_by_key(|(_, count)| **count);
        let main_cause = main_cause.map(|(cause, count)| format!("; {count} because {}", cause.get_description()));
        let plural = if violation_count == 1 { "" } else { "s" };
        let findings = [
            (violation_count > 0, format!("{violation_count} violation{plural}")),
            (
                report.faulty_replica.is_some(),
                format!(
                    "{} was faulty, and the promises held: its records contradict those of all other nodes, and are left out",
                    report.faulty_replica.as_deref().unwrap_or_default()
                ),
            ),
            (report.period_count == 0, "No period was checked".into()),
            (
                missed_count > 0,
                format!(
                    "Deadlines missed: {}{}",
                    format_share(missed_count, loop_period_count),
                    main_cause.unwrap_or_default()
                ),
            ),
            (
                report.inconclusive_count > 0,
                format!(
                    "Inconclusive: {} of the misses follow a delay that neither an injected fault nor a measured stall of \
                     the host explains, so the nodes' own load may have caused it",
                    report.inconclusive_count
                ),
            ),
            (
                missed_count > 0 && report.host_stalls.total_us > 0,
                format!(
                    "The host stalled: it took at least {:.1} ms from one node or core, and up to {:.1} ms at once",
                    report.host_stalls.total_us as f64 / 1e3,
                    report.host_stalls.longest_us as f64 / 1e3
                ),
            ),
            (
                late_count > 0,
                format!("Loop periods with the delay bound exceeded: {}", format_share(late_count, loop_period_count)),
            ),
            (
                stale_input_count > 0,
                format!("Setpoints applied on stale inputs: {}", format_share(stale_input_count, applied_count)),
            ),
            (
                slow_rejoin_count > 0,
                format!(
                    "Rejoins over {REJOIN_PERIODS_MAX} periods: {slow_rejoin_count}; \
                     the longest took {rejoin_periods_max}"
                ),
            ),
            (
                report.unrecorded_count > 0,
                format!(
                    "Loop periods without a record of the actuator: {}",
                    format_share(report.unrecorded_count, loop_period_count)
                ),
            ),
            (unverified_count > 0, format!("Checks that lacked their records: {unverified_count}")),
            (
                !report.is_complete && report.period_count > 0,
                format!("Only the first {} periods were checked", report.period_count),
            ),
        ];
        let mut sentences: Vec<_> =
            findings.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect();
        sentences.extend(report.damaged_segments.iter().map(|segment| format!("Incomplete: {}", segment.description)));
        let is_clean = sentences.is_empty();
        if is_clean {
            sentences.push("No promise was violated, and every deadline was met".into());
        } else if violation_count == 0 && report.period_count > 0 {
            sentences.push("The checker found no violation".into());
        }
        Self { sentences, is_clean }
    }
}
