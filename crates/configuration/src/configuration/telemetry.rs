//! What a replica keeps in its telemetry history. `docs/configuration.md` describes each key.

use anyhow::{Context, Result, ensure};
use quorumloop_controller::{Column, Indicator, Program};
use quorumloop_files::toml_file::check_range;
use serde::Deserialize;

/// The table `telemetry`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TelemetrySettings {
    pub rate_hz: u32,
    /// In place of those that the controller declares.
    fast_channels: Option<Vec<String>>,
    pub retention_days: usize,
    /// `None` for half of the file system; 0 turns the history off.
    pub budget_mib: Option<u64>,
}

impl Default for TelemetrySettings {
    fn default() -> Self {
        Self { rate_hz: Self::RATE_MAX_HZ, fast_channels: None, retention_days: 30, budget_mib: None }
    }
}

impl TelemetrySettings {
    pub const RATE_MAX_HZ: u32 = 60;

    pub fn check_values(&self, program: &Program) -> Result<()> {
        check_range("telemetry.rate_hz", self.rate_hz, 1..=Self::RATE_MAX_HZ)?;
        check_range("telemetry.retention_days", self.retention_days, 1..=1100)?;
        check_range("telemetry.budget_mib", self.budget_mib.unwrap_or(0), 0..=1 << 30)?;
        self.list_fast_columns(program).map(drop)
    }

    /// Returns the columns that are sampled at `rate_hz`.
    pub fn list_fast_columns(&self, program: &Program) -> Result<Vec<Column>> {
        let Some(names) = &self.fast_channels else {
            let indexes = program.get_indicators().iter().filter_map(Indicator::find_channel_index);
            return Ok(indexes.map(Column::Channel).collect());
        };
        let columns = program.list_columns();
        let all_names = Vec::from_iter(columns.iter().map(|&column| program.describe_column(column).0));
        let find_column = |(position, name): (usize, &String)| {
            ensure!(!names[..position].contains(name), "telemetry.fast_channels has {name:?} twice");
            let index = all_names.iter().position(|other| other == name).with_context(|| {
                format!("telemetry.fast_channels has {name:?}, expected one of: {}", all_names.join(", "))
            })?;
            Ok(columns[index])
        };
        names.iter().enumerate().map(find_column).collect()
    }
}
