//! The figures of one run of a case, and the CSV file that holds them.

use crate::launcher::RunResult;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// Where a case has several sites, rates are means, and latencies and other maxima are those of the worst site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// The work of one replica per loop and period. Files of earlier versions lack it.
    #[serde(default)]
    pub loop_work_us: f64,
}

fn round_decimals(value: f64, decimal_count: i32) -> f64 {
    let factor = 10f64.powi(decimal_count);
    (value * factor).round() / factor
}

fn get_total_memory_mib(site: &RunResult) -> f64 {
    let samples = site.resources.memory.samples.iter();
    // The last process is the launcher.
    samples.map(|(_, sizes)| sizes.iter().rev().skip(1).sum()).fold(0.0, f64::max)
}

impl Row {
    pub fn new(case_name: &str, sites: &[RunResult]) -> Self {
        let get_sum = |get_value: fn(&RunResult) -> f64| sites.iter().map(get_value).sum::<f64>();
        let get_mean = |get_value| get_sum(get_value) / sites.len() as f64;
        let get_max = |get_value: fn(&RunResult) -> u64| sites.iter().map(get_value).max().unwrap_or(0);
        Self {
            case: case_name.into(),
            loops: sites.iter().map(|site| site.report.loop_count).sum(),
            missed_ppm: round_decimals(get_mean(|site| site.report.missed_ppm), 2),
            misses_in_a_row: get_max(|site| site.report.consecutive_miss_max),
            stale_ppm: round_decimals(get_mean(|site| site.report.healthy_stale_ppm), 1),
            p50_us: get_max(|site| site.report.latency_us.p50),
            p99_us: get_max(|site| site.report.latency_us.p99),
            p999_us: get_max(|site| site.report.latency_us.p999),
            rejoin_periods: get_max(|site| site.report.rejoin_periods_max as u64),
            cpu_cores: round_decimals(get_sum(|site| site.report.cpu_core_count), 1),
            work_cores: round_decimals(get_sum(|site| site.resources.work_core_count), 2),
            node_mib: sites.iter().map(|site| site.report.memory_mib_max).fold(0.0, f64::max).round(),
            total_mib: get_sum(get_total_memory_mib).round(),
            stolen_percent: round_decimals(100.0 * get_mean(|site| site.resources.stolen_ratio), 1),
            loop_work_us: round_decimals(get_mean(|site| site.resources.loop_work_us), 2),
            violations: sites.iter().map(|site| site.report.violation_count).sum(),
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
