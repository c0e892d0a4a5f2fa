//! Where the time of a period goes: when each stage ends, what the workers do meanwhile, and why the slowest periods are slow.

use quorumloop_analysis::report::{Quantiles, Report, Stage};
use quorumloop_launcher::{Activity, ActivityTimes, INTERVAL_COUNT, ProcessActivity};
use quorumloop_scenario::Scenario;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

const WORK_ACTIVITIES: [Activity; 4] = [Activity::Steps, Activity::Computing, Activity::Sending, Activity::Receiving];
const WAITING_CAUSE: &str = "waiting";

#[derive(Serialize)]
pub struct Phases {
    stage_end_us: BTreeMap<Stage, Quantiles>,
    /// By process: the shares of its threads' time, from the tick until 90% of the setpoints are applied.
    activity_percent: BTreeMap<String, BTreeMap<Activity, f64>>,
    /// By cause: the number of periods among the slowest 1%, and among those with a miss.
    slow_period_counts: BTreeMap<String, u64>,
    missed_period_counts: BTreeMap<String, u64>,
}

/// A process whose faults do not explain its times, with the median of each measure of [`get_delays`].
struct Suspect<'a> {
    process: &'a ProcessActivity,
    median_delays: [u64; 2],
}

/// Returns the time off the core, and the work.
fn get_delays(times: &ActivityTimes) -> [u64; 2] {
    [times[Activity::Preempted as usize], WORK_ACTIVITIES.iter().map(|&activity| times[activity as usize]).sum()]
}

impl<'a> Suspect<'a> {
    fn new(process: &'a ProcessActivity) -> Self {
        let median_delays = [0, 1].map(|index| {
            let mut delays = Vec::from_iter(process.periods.iter().map(|times| get_delays(times)[index]));
            delays.sort_unstable();
            delays.get(delays.len() / 2).copied().unwrap_or(0)
        });
        Self { process, median_delays }
    }
}

/// Names the process whose time off the core is furthest above its median, or else its work, if that explains at least half
/// of `excess_ns`. A stall comes first, because the others' extra work often follows from it.
fn find_cause(suspects: &[Suspect], period: usize, excess_ns: u64) -> String {
    let find_largest = |(index, kind): (usize, &str)| {
        let excesses = suspects.iter().filter_map(|Suspect { process, median_delays }| {
            Some((get_delays(process.periods.get(period)?)[index].saturating_sub(median_delays[index]), &process.name))
        });
        excesses.max().filter(|&(excess, _)| 2 * excess >= excess_ns).map(|(_, name)| format!("{name} {kind}"))
    };
    ["preempted", "had more work"].into_iter().enumerate().find_map(find_largest).unwrap_or(WAITING_CAUSE.into())
}

fn compute_percentages(intervals: &[ActivityTimes]) -> BTreeMap<Activity, f64> {
    let total = intervals.iter().flatten().sum::<u64>().max(1) as f64;
    let sum_times = |activity: Activity| intervals.iter().map(|times| times[activity as usize]).sum::<u64>() as f64;
    Activity::ALL.map(|activity| (activity, 100.0 * sum_times(activity) / total)).into()
}

impl Phases {
    pub fn new(scenario: &Scenario, report: &Report, processes: &[ProcessActivity]) -> Self {
        let (period_ns, latency) = (scenario.timing.period_ns as u64, report.stage_end_us[&Stage::Application]);
        let interval_count = (1000 * latency.p90 * INTERVAL_COUNT as u64).div_ceil(period_ns) as usize;
        let get_percentages = |process: &ProcessActivity| {
            (process.name.clone(), compute_percentages(&process.intervals[..interval_count.clamp(1, INTERVAL_COUNT)]))
        };
        let lies = scenario.faults.iter().filter(|fault| fault.kind.is_lie());
        let liars = Vec::from_iter(lies.filter_map(|fault| fault.node).map(|node| scenario.get_node_name(node)));
        let suspects =
            Vec::from_iter(processes.iter().filter(|process| !liars.contains(&process.name)).map(Suspect::new));
        let count_causes = |latencies: &mut dyn Iterator<Item = (i64, u64)>| {
            let mut counts = BTreeMap::new();
            for (period, latency_ns) in latencies.filter(|&(period, _)| (period as usize) < processes[0].periods.len())
            {
                let excess_ns = latency_ns.saturating_sub(1000 * latency.p90).max(1);
                *counts.entry(find_cause(&suspects, period as usize, excess_ns)).or_default() += 1;
            }
            counts
        };
        let mut slow_periods = report.slowest_periods.iter().map(|slow| (slow.period, 1000 * slow.latency_us));
        let mut missed_periods = report.missed_periods.iter().map(|missed| (missed.period, period_ns));
        Self {
            stage_end_us: report.stage_end_us.clone(),
            activity_percent: processes.iter().map(get_percentages).collect(),
            slow_period_counts: count_causes(&mut slow_periods),
            missed_period_counts: count_causes(&mut missed_periods),
        }
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "us from the tick at 50/90/99/100%:")?;
        for (stage, Quantiles { p50, p90, p99, max }) in &self.stage_end_us {
            write!(formatter, " {stage:?} {p50}/{p90}/{p99}/{max}")?;
        }
        write!(formatter, "\n  until 90%  step comp send recv prmp dsch wdev wrep wtim done")?;
        for (name, percentages) in &self.activity_percent {
            write!(formatter, "\n  {name:<10}")?;
            percentages.values().try_for_each(|percent| write!(formatter, " {percent:4.0}"))?;
        }
        for (title, counts) in [("slowest 1%", &self.slow_period_counts), ("missed", &self.missed_period_counts)] {
            let causes = Vec::from_iter(counts.iter().map(|(cause, count)| format!("{count} {cause}")));
            if !causes.is_empty() {
                write!(formatter, "\n  {title}: {}", causes.join(", "))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_process(name: &str, last_periods: [(u64, u64); 3]) -> ProcessActivity {
        let periods = [(100, 0); 4].into_iter().chain(last_periods);
        let periods = periods.map(|(work, preempted)| [0, work, 0, 0, preempted, 0, 0, 0, 0, 0]).collect();
        ProcessActivity { name: name.into(), intervals: Vec::new(), periods }
    }

    #[test]
    fn a_slow_period_is_due_to_a_stall_or_else_to_extra_work_or_else_to_waiting() {
        let processes = [
            create_process("replica0", [(900, 0), (400, 0), (140, 0)]),
            create_process("sensors", [(100, 300), (100, 20), (100, 40)]),
        ];
        let suspects = processes.each_ref().map(Suspect::new);
        let causes = [4, 5, 6].map(|period| find_cause(&suspects, period, 500));
        assert_eq!(causes, ["sensors preempted", "replica0 had more work", WAITING_CAUSE]);
    }
}
