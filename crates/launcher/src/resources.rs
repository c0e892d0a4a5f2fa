//! What a run uses of this machine: CPU time, and memory over time.

use crate::activity::ProcessActivity;
use anyhow::{Context, Result};
use quorumloop_node::ProcessUsage;
use quorumloop_scenario::Scenario;
use quorumloop_wire::Time;
use std::path::Path;

const MEMORY_FILE_NAME: &str = "memory.csv";
/// Longer runs get samples that are further apart.
const MEMORY_SAMPLE_COUNT_MAX: Time = 1000;

/// The figures from time 0 on that a recording does not hold.
pub struct Resources {
    /// By process, as in [`MemorySeries::process_names`]: the mean number of workers in a poll that found work. For the
    /// launcher it is the CPU time per second.
    pub work_core_counts: Vec<f64>,
    /// That work of all sensor nodes, and of all actuator nodes.
    pub device_work_core_counts: [f64; 2],
    /// That work of `replica0` in each of the first periods.
    pub period_work_us: Vec<f64>,
    /// What `replica0` reads from its sockets, with headers.
    pub received_bytes_per_s: f64,
    /// The share of the machine's CPU time in which a hypervisor ran something else.
    pub stolen_ratio: f64,
    pub memory: MemorySeries,
    /// By process of the nodes; empty unless the plan measures it.
    pub activities: Vec<ProcessActivity>,
}

/// The resident size of each process over time.
pub struct MemorySeries {
    /// The nodes' processes, then the launcher, which runs the checker.
    pub process_names: Vec<String>,
    /// The time from time 0, and the MiB of each process. One that is down has 0.
    pub samples: Vec<(Time, Vec<f64>)>,
    interval: Time,
}

impl MemorySeries {
    pub(crate) fn new(scenario: &Scenario, node_names: impl Iterator<Item = String>) -> Self {
        let process_names = node_names.chain(["launcher".into()]).collect();
        Self { process_names, samples: Vec::new(), interval: scenario.duration / MEMORY_SAMPLE_COUNT_MAX }
    }

    pub(crate) fn add_sample(&mut self, time: Time, node_memory_mib: impl Iterator<Item = f64>) -> Result<()> {
        if time >= self.samples.len() as Time * self.interval {
            let launcher = ProcessUsage::read_from_kernel(std::process::id())?;
            self.samples.push((time, node_memory_mib.chain([launcher.memory_mib]).collect()));
        }
        Ok(())
    }

    pub(crate) fn write_to(&self, directory: &Path) -> Result<()> {
        let header: String = self.process_names.iter().map(|name| format!(",{name}_mib")).collect();
        let format_sample = |(time, sizes): &(Time, Vec<f64>)| {
            let cells: String = sizes.iter().map(|mib| format!(",{mib:.2}")).collect();
            format!("{:.1}{cells}\n", *time as f64 / 1e9)
        };
        let (path, rows) = (directory.join(MEMORY_FILE_NAME), self.samples.iter().map(format_sample));
        std::fs::write(&path, format!("time_s{header}\n{}", String::from_iter(rows)))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Clock ticks of all cores since the machine started.
#[derive(Clone, Copy)]
pub(crate) struct MachineTime {
    total_tick_count: u64,
    stolen_tick_count: u64,
}

impl MachineTime {
    /// Both counts are 0 where `/proc/stat` is hidden.
    pub fn read_from_kernel() -> Self {
        let statistics = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        // In proc_stat(5), the 8th number is the stolen time, and those after it are included in earlier ones.
        let counts: Vec<u64> = statistics.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
        Self { total_tick_count: counts.iter().sum(), stolen_tick_count: counts.get(7).copied().unwrap_or(0) }
    }

    pub fn get_stolen_ratio(self, earlier: Self) -> f64 {
        let total_tick_count = self.total_tick_count.saturating_sub(earlier.total_tick_count).max(1);
        self.stolen_tick_count.saturating_sub(earlier.stolen_tick_count) as f64 / total_tick_count as f64
    }
}
