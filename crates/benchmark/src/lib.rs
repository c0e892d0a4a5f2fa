//! Runs cases of the benchmark matrix on real processes, with the checker on, and formats a table of the results.

mod cases;
mod interference;
mod phases;
mod probe;
mod row;
mod sweep;

pub use cases::{Case, create_cases};
pub use row::{Row, RowWriter, read_rows};
pub use sweep::draw_sweeps;

use anyhow::{Context, Result, ensure};
use cases::Machine;
use phases::Phases;
use quorumloop_analysis::report::{Report, Stage};
use quorumloop_controller::Registry;
use quorumloop_launcher::{MemorySeries, Plan, RunResult, list_allowed_cores, restrict_thread, run_scenario};
use quorumloop_node::{Polling, count_cores, read_system_clock};
use quorumloop_scenario::Scenario;
use quorumloop_wire::Time;
use std::ops::Range;
use std::panic::resume_unwind;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub const TABLE_HEADER: &str = "\
| Case | Missed ppm | In a row | Stale ppm | Late % | p50 | p99 | Stages p50 | Rejoin | Work | Median | At ballots | At pauses | Liar, sensors, actuators, checker | Mbit/s | MB | Cores | Stolen % | Probe ppm | Misses in probe stalls |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|";
const PHASES_FILE_NAME: &str = "phases.json";
/// The memory of a run is summarized by its peak in each of this many equal intervals.
const MEMORY_INTERVAL_COUNT: usize = 6;

pub struct Measurement {
    pub row: Row,
    /// Lines to print below the table.
    pub notes: Vec<String>,
    report: Report,
    /// `None` if no core is free for the probe.
    probe: Option<ProbeResult>,
}

struct ProbeResult {
    /// The share of periods in which a thread alone on a core lost at least half of the period.
    stalled_ppm: f64,
    /// Misses in those periods or the next, which suggests that the whole machine stalled.
    coinciding_miss_count: u64,
}

/// The bytes that this process and its ended children have written to disks; 0 if the kernel does not count them.
fn count_written_bytes() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok()).unwrap_or(0)
}

/// Returns what this machine lacks for `case`.
pub fn find_missing_requirement(case: &Case) -> Option<String> {
    match case.machine {
        Machine::Cores(count) if count > count_cores() => Some(format!("{count} cores")),
        Machine::Interference(_) | Machine::Namespaces if !rustix::process::geteuid().is_root() => Some("root".into()),
        _ => None,
    }
}

/// Runs `scenario`, which `case` has formatted, on the machine of `case`. With `measures_phases`, the notes and a file in
/// `directory` say where the time goes.
pub fn measure_case(
    case: &Case,
    scenario: &Scenario,
    registry: &Registry,
    directory: &Path,
    measures_phases: bool,
    is_interrupted: &AtomicBool,
) -> Result<Measurement> {
    let requirement = find_missing_requirement(case);
    ensure!(requirement.is_none(), "the case {} needs {}", case.name, requirement.unwrap_or_default());
    let (cores, is_finished, written_byte_count) =
        (list_allowed_cores()?, &AtomicBool::new(false), count_written_bytes());
    let measure = || {
        if let Machine::Cores(count) = case.machine {
            restrict_thread(&cores[cores.len() - count..])?;
        }
        let mut plan = Plan { reports_scheduling: false, monitors_cores: false, ..Plan::new(scenario) };
        plan.measures_activity = measures_phases;
        plan.has_namespaces = case.machine == Machine::Namespaces;
        plan.is_real_time &= !matches!(case.machine, Machine::Cores(_));
        measure_scenario(scenario, plan, registry, directory, is_interrupted)
    };
    let (result, probe) = std::thread::scope(|scope| {
        let stolen_ratio = if let Machine::Interference(ratio) = case.machine { Some(ratio) } else { None };
        let stall = |core| {
            stolen_ratio
                .map(|ratio| scope.spawn(move || interference::stall_core(core, ratio, scenario.seed, is_finished)))
        };
        let threads = Vec::from_iter(cores.iter().copied().filter_map(stall));
        let result = scope.spawn(measure).join();
        is_finished.store(true, Relaxed);
        threads.iter().for_each(|thread| thread.thread().unpark());
        for thread in threads {
            thread.join().unwrap_or_else(|panic| resume_unwind(panic)).context("cannot start a real-time thread")?;
        }
        result.unwrap_or_else(|panic| resume_unwind(panic))
    })?;
    let row = Row::new(&case.name, scenario, &result, count_written_bytes() - written_byte_count);
    let mut notes = format_notes(&case.name, scenario, &result);
    if measures_phases {
        let (phases, path) =
            (Phases::new(scenario, &result.report, &result.resources.activities), directory.join(PHASES_FILE_NAME));
        std::fs::write(&path, serde_json::to_vec(&phases)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        notes.push(format!("{}: {phases}", case.name));
    }
    Ok(Measurement { row, notes, report: result.report, probe })
}

fn measure_scenario(
    scenario: &Scenario,
    plan: Plan,
    registry: &Registry,
    directory: &Path,
    is_interrupted: &AtomicBool,
) -> Result<(RunResult, Option<ProbeResult>)> {
    let timing = scenario.timing;
    // The probe needs a core that neither a worker nor the checker uses.
    let has_probe =
        plan.polling == Polling::Busy && plan.total_worker_count + plan.checker_thread_count < plan.core_count;
    let (is_finished, mut origin) = (AtomicBool::new(false), None);
    let (result, stalls) = std::thread::scope(|scope| {
        let probing = has_probe.then(|| scope.spawn(|| probe::record_stalls(timing.period_ns / 2, &is_finished)));
        let result = run_scenario(scenario, registry, plan, directory, is_interrupted, |status| {
            origin = origin.or(status.elapsed.map(|elapsed| read_system_clock().now - elapsed));
        });
        is_finished.store(true, Relaxed);
        (result, probing.and_then(|thread| thread.join().ok()))
    });
    let mut result = result?;
    if let Some(launcher_core_count) = result.resources.work_core_counts.last_mut() {
        *launcher_core_count -= f64::from(has_probe);
    }
    let probe = stalls.zip(origin).map(|(stalls, origin)| {
        let first_tick = timing.get_tick(timing.get_period(origin));
        compare_stalls(
            stalls.iter().map(|stall| stall.start - first_tick..stall.end - first_tick),
            scenario,
            &result.report,
        )
    });
    Ok((result, probe))
}

fn format_notes(case_name: &str, scenario: &Scenario, RunResult { report, resources }: &RunResult) -> Vec<String> {
    let mut notes = Vec::from_iter(report.timed_load.map(|load| format!("timed load: {load}")));
    if scenario.has_random_faults {
        let Report { violation_count, unverified_count, missed_count, loop_period_count, .. } = report;
        notes.push(format!(
            "{violation_count} violations, {unverified_count} unverified checks, {missed_count} of \
             {loop_period_count} missed, peak MiB in each of {MEMORY_INTERVAL_COUNT} intervals:{}",
            format_memory(&resources.memory)
        ));
    }
    notes.extend(report.violations.first().map(|violation| format!("first violation: {violation}")));
    // A benchmark records nothing on purpose.
    let warnings = Report { is_recording_over_budget: false, ..report.clone() }.get_warnings();
    notes.extend(warnings.iter().map(|warning| format!("warning: {warning}")));
    notes.iter().map(|note| format!("{case_name}: {note}")).collect()
}

fn format_memory(MemorySeries { process_names, samples, .. }: &MemorySeries) -> String {
    let format_process = |(index, name): (usize, &String)| {
        let intervals = samples.chunks(samples.len().div_ceil(MEMORY_INTERVAL_COUNT).max(1));
        let peaks = intervals.map(|interval| interval.iter().map(|(_, sizes)| sizes[index]).fold(0.0, f64::max));
        format!("\n  {name:<10}{}", String::from_iter(peaks.map(|mib| format!(" {mib:6.1}"))))
    };
    process_names.iter().enumerate().map(format_process).collect()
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
    pub fn format_row(&self) -> String {
        let Self { row, report, .. } = self;
        let stages =
            Stage::ALL.map(|stage| report.stage_latency_us.get(&stage).map_or(0, |latency| latency.p50).to_string());
        let cells = [
            row.case.clone(),
            format!("{:.1}", row.missed_ppm),
            row.misses_in_a_row.to_string(),
            format!("{:.0}", row.stale_ppm),
            row.late_percent.to_string(),
            row.p50_us.to_string(),
            row.p99_us.to_string(),
            stages.join("+"),
            row.rejoin_periods.to_string(),
            row.work_us.to_string(),
            row.work_p50_us.to_string(),
            format!("{} ({})", row.ballot_work_us, row.ballot_period_count),
            row.pause_work_us.to_string(),
            format!("{} {} {} {}", row.liar_work_us, row.sensor_work_us, row.actuator_work_us, row.checker_work_us),
            row.received_mbit_s.to_string(),
            row.written_mb.to_string(),
            row.cpu_cores.to_string(),
            row.stolen_percent.to_string(),
            self.probe.as_ref().map_or("-".into(), |probe| format!("{:.0}", probe.stalled_ppm)),
            self.probe
                .as_ref()
                .map_or("-".into(), |probe| format!("{}/{}", probe.coinciding_miss_count, report.missed_count)),
        ];
        let violations = if row.violations > 0 { format!(" {} VIOLATIONS", row.violations) } else { String::new() };
        format!("| {} |{violations}", cells.join(" | "))
    }
}
