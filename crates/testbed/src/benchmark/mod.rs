//! Runs cases of the benchmark matrix on real processes, with the checker on, and formats a table of the results.

mod cases;
mod probe;

pub use cases::{Case, create_cases};

use crate::launcher::{Plan, run_scenario};
use crate::report::{Report, Stage};
use crate::scenario::Scenario;
use anyhow::Result;
use quorumloop_controller::Registry;
use quorumloop_node::{Polling, count_cores, read_system_clock};
use quorumloop_wire::Time;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub const TABLE_HEADER: &str = "\
| Case | Missed ppm | In a row | Stale ppm | p50 | p99 | p99.9 | Stages p50 | Cores | Probe ppm | Misses in probe stalls | Largest attribution |
|---|---|---|---|---|---|---|---|---|---|---|---|";

pub struct Measurement {
    pub report: Report,
    /// `None` if no core is free for the probe.
    probe: Option<ProbeResult>,
}

struct ProbeResult {
    /// The share of periods in which a thread alone on a core lost at least half of the period.
    stalled_ppm: f64,
    /// Misses in those periods or the next, which suggests that the whole machine stalled.
    coinciding_miss_count: u64,
}

pub fn measure_scenario(
    scenario: &Scenario,
    registry: &Registry,
    directory: &Path,
    is_interrupted: &AtomicBool,
) -> Result<Measurement> {
    let (plan, timing) = (Plan::new(scenario, count_cores()), scenario.timing);
    let (is_finished, mut origin) = (AtomicBool::new(false), None);
    let (report, stalls) = std::thread::scope(|scope| {
        let probing = (plan.polling == Polling::Busy)
            .then(|| scope.spawn(|| probe::record_stalls(timing.period_ns / 2, &is_finished)));
        let report = run_scenario(scenario, registry, plan, directory, is_interrupted, |status| {
            origin = origin.or(status.elapsed.map(|elapsed| read_system_clock().now - elapsed));
        });
        is_finished.store(true, Relaxed);
        (report, probing.and_then(|thread| thread.join().ok()))
    });
    let report = report?;
    let probe = stalls.zip(origin).map(|(stalls, origin)| {
        let first_tick = timing.get_tick(timing.get_period(origin));
        compare_stalls(stalls.iter().map(|stall| stall.start - first_tick..stall.end - first_tick), scenario, &report)
    });
    Ok(Measurement { report, probe })
}

/// `stalls` are times from time 0.
fn compare_stalls(stalls: impl Iterator<Item = Range<Time>>, scenario: &Scenario, report: &Report) -> ProbeResult {
    let timing = scenario.timing;
    let get_periods = |stall: Range<Time>| {
        let periods = timing.get_period(stall.start)..=timing.get_period(stall.end);
        periods.filter(move |&k| {
            stall.end.min(timing.get_tick(k + 1)) - stall.start.max(timing.get_tick(k)) >= timing.period_ns / 2
        })
    };
    let stalled: Vec<_> =
        stalls.flat_map(get_periods).filter(|period| (0..report.period_count).contains(period)).collect();
    let coinciding = report
        .missed_periods
        .iter()
        .filter(|missed| stalled.contains(&missed.period) || stalled.contains(&(missed.period - 1)));
    ProbeResult {
        stalled_ppm: stalled.len() as f64 * 1e6 / report.period_count.max(1) as f64,
        coinciding_miss_count: coinciding.map(|missed| missed.loop_count).sum(),
    }
}

impl Measurement {
    /// Times are microseconds. The stages are observation, commit, decision, step and application.
    pub fn format_row(&self, case_name: &str) -> String {
        let (report, latency) = (&self.report, self.report.latency_us);
        let stages =
            Stage::ALL.map(|stage| report.stage_latency_us.get(&stage).map_or(0, |latency| latency.p50).to_string());
        let largest = report.miss_attribution.iter().max_by_key(|attribution| attribution.missed_count);
        let cells = [
            case_name.into(),
            format!("{:.1}", report.missed_ppm),
            report.consecutive_miss_max.to_string(),
            format!("{:.0}", report.healthy_stale_ppm),
            latency.p50.to_string(),
            latency.p99.to_string(),
            latency.p999.to_string(),
            stages.join("+"),
            format!("{:.1}", report.cpu_core_count),
            self.probe.as_ref().map_or("-".into(), |probe| format!("{:.0}", probe.stalled_ppm)),
            self.probe
                .as_ref()
                .map_or("-".into(), |probe| format!("{}/{}", probe.coinciding_miss_count, report.missed_count)),
            largest.map_or("-".into(), |largest| {
                format!("{:?} {} {}", largest.stage, largest.node, largest.missed_count).to_lowercase()
            }),
        ];
        let violations =
            if report.violation_count > 0 { format!(" {} VIOLATIONS", report.violation_count) } else { String::new() };
        format!("| {} |{violations}", cells.join(" | "))
    }
}
