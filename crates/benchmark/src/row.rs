//! The figures of one run of a case, and the CSV file that holds them.

use anyhow::{Context, Result};
use quorumloop_launcher::RunResult;
use quorumloop_scenario::{FaultKind, Scenario};
use quorumloop_wire::Period;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// The crate's `README.md` defines the figures. Files of earlier versions lack those after `violations`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Row {
    pub case: String,
    pub loops: usize,
    pub missed_ppm: f64,
    pub misses_in_a_row: u64,
    /// On the loops with healthy sensor links.
    pub stale_ppm: f64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub p999_us: u64,
    pub rejoin_periods: u64,
    /// The nodes' CPU time per second, and the part of it in polls that found work.
    pub cpu_cores: f64,
    pub work_cores: f64,
    /// The peak resident size of one node, and of all together.
    pub node_mib: f64,
    pub total_mib: f64,
    pub stolen_percent: f64,
    pub violations: u64,
    /// The work of `replica0` per loop and period.
    pub loop_work_us: f64,
    /// Its work per period: the mean, the median, and the mean at a recovery ballot and at the end of a pause.
    pub work_us: f64,
    pub work_p50_us: f64,
    pub ballot_work_us: f64,
    pub ballot_period_count: usize,
    pub pause_work_us: f64,
    /// Per period, of `replica3`, of the sensor nodes, of the actuator nodes, and of the launcher.
    pub liar_work_us: f64,
    pub sensor_work_us: f64,
    pub actuator_work_us: f64,
    pub checker_work_us: f64,
    /// Loop periods with the delay bound exceeded.
    pub late_percent: f64,
    pub received_mbit_s: f64,
    pub written_mb: f64,
}

fn round_decimals(value: f64, decimal_count: i32) -> f64 {
    let factor = 10f64.powi(decimal_count);
    (value * factor).round() / factor
}

impl Row {
    pub fn new(case_name: &str, scenario: &Scenario, result: &RunResult, written_byte_count: u64) -> Self {
        let RunResult { report, resources } = result;
        let period_us = scenario.timing.period_ns as f64 / 1e3;
        let [sensor_work_us, actuator_work_us] =
            resources.device_work_core_counts.map(|count| (count * period_us).round());
        let get_work_us = |process_name: &str| {
            let index = resources.memory.process_names.iter().position(|name| name == process_name);
            index.map_or(0.0, |index| resources.work_core_counts[index] * period_us)
        };
        // A period that ends after its deadline has part of its work in the next one.
        let get_mean_work_us = |periods: &[Period]| {
            let get_peak = |&period: &Period| {
                resources.period_work_us.iter().skip(period as usize).take(2).copied().reduce(f64::max)
            };
            let peaks: Vec<_> = periods.iter().filter_map(get_peak).collect();
            peaks.iter().fold(0.0, |mean, peak| mean + peak / peaks.len() as f64).round()
        };
        let pauses = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Pause);
        let pause_periods: Vec<_> = pauses.map(|fault| scenario.timing.get_period(fault.interval.end)).collect();
        let mut period_work_us = resources.period_work_us.clone();
        period_work_us.sort_by(f64::total_cmp);
        let replica_loop_count = (scenario.loop_count * 4 / scenario.replica_node_count.max(4)).max(1);
        // The last process is the launcher.
        let sum_nodes = |values: &[f64]| values.iter().rev().skip(1).sum::<f64>();
        Self {
            case: case_name.into(),
            loops: report.loop_count,
            missed_ppm: round_decimals(report.missed_ppm, 2),
            misses_in_a_row: report.consecutive_miss_max,
            stale_ppm: round_decimals(report.healthy_stale_ppm, 1),
            p50_us: report.latency_us.p50,
            p99_us: report.latency_us.p99,
            p999_us: report.latency_us.p999,
            rejoin_periods: report.rejoin_periods_max as u64,
            cpu_cores: round_decimals(report.cpu_core_count, 1),
            work_cores: round_decimals(sum_nodes(&resources.work_core_counts), 2),
            node_mib: report.memory_mib_max.round(),
            total_mib: resources.memory.samples.iter().map(|(_, sizes)| sum_nodes(sizes)).fold(0.0, f64::max).round(),
            stolen_percent: round_decimals(100.0 * resources.stolen_ratio, 1),
            violations: report.violation_count,
            loop_work_us: round_decimals(get_work_us("replica0") / replica_loop_count as f64, 2),
            work_us: get_work_us("replica0").round(),
            work_p50_us: period_work_us[period_work_us.len() / 2].round(),
            ballot_work_us: get_mean_work_us(&report.recovery_ballot_periods),
            ballot_period_count: report.recovery_ballot_periods.len(),
            pause_work_us: get_mean_work_us(&pause_periods),
            liar_work_us: get_work_us("replica3").round(),
            sensor_work_us,
            actuator_work_us,
            checker_work_us: get_work_us("launcher").round(),
            late_percent: round_decimals(100.0 * report.late_count as f64 / report.loop_period_count.max(1) as f64, 2),
            received_mbit_s: round_decimals(resources.received_bytes_per_s * 8e-6, 1),
            written_mb: round_decimals(written_byte_count as f64 / 1e6, 1),
        }
    }
}

/// Reads a file that `benchmark --csv` wrote, or several of them joined with their headers.
pub fn read_rows(path: &Path) -> Result<Vec<Row>> {
    let read_file = || -> csv::Result<_> {
        let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path)?;
        let header = reader.headers()?.clone();
        let records = reader.records().filter(|record| !record.as_ref().is_ok_and(|record| *record == header));
        records.map(|record| record?.deserialize(Some(&header))).collect()
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}

/// Writes each row at once, so that an interrupted benchmark keeps those so far.
pub struct RowWriter(csv::Writer<std::fs::File>);

impl RowWriter {
    pub fn create(path: &Path) -> Result<Self> {
        Ok(Self(csv::Writer::from_path(path).with_context(|| format!("cannot create {}", path.display()))?))
    }

    pub fn write_row(&mut self, row: &Row) -> Result<()> {
        self.0.serialize(row).and_then(|()| Ok(self.0.flush()?)).context("cannot write a CSV row")
    }
}
