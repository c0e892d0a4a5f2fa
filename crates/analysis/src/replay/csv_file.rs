//! Writes one row per period. No cell can start a spreadsheet formula: the controller's names appear only after a
//! prefix.

use super::rows::Row;
use super::subject::Subject;
use crate::checker::Reexecution;
use crate::report::get_variant_name;
use anyhow::{Context, Result, ensure};
use quorumloop_controller::commands::Action;
use quorumloop_wire::decode_floats;
use std::fs::File;
use std::io::Read;
use std::path::Path;

const FIXED_COLUMNS: [&str; 12] = [
    "period",
    "absolute_period",
    "time_s",
    "outcome",
    "miss_cause",
    "latency_us",
    "voters",
    "epoch",
    "slot",
    "reexecution",
    "state_hash",
    "command_sequence",
];

pub struct CsvFile<'a> {
    subject: Subject<'a>,
    path: &'a Path,
    writer: csv::Writer<File>,
}

/// Formats `column_count` cells, which are empty if `bytes` is. Parsing any but NaN as `f32` gives the same bits.
fn format_floats(bytes: Option<&Vec<u8>>, column_count: usize) -> impl Iterator<Item = String> {
    let values = decode_floats(bytes.map_or(&[], Vec::as_slice));
    let cells = values.map(|value| format!("{value:?}"));
    cells.chain(std::iter::repeat(String::new())).take(column_count)
}

/// Only an earlier export may be replaced, so that a mistyped path cannot destroy a recording.
fn check_replaceable(path: &Path) -> Result<()> {
    let header = FIXED_COLUMNS.join(",");
    let mut start = Vec::new();
    if path.is_file() {
        File::open(path)?.take(header.len() as u64).read_to_end(&mut start)?;
    }
    ensure!(header.as_bytes().starts_with(&start), "the file exists, and replay did not write it");
    Ok(())
}

impl<'a> CsvFile<'a> {
    pub fn create(path: &'a Path, subject: Subject<'a>) -> Result<Self> {
        let writer = check_replaceable(path).and_then(|()| Ok(csv::Writer::from_path(path)?));
        let mut file =
            Self { subject, path, writer: writer.with_context(|| format!("cannot write {}", path.display()))? };
        let description = subject.setup.cluster.program.get_description();
        let inputs = description.sources.iter().flat_map(|source| {
            let channels = source.channel_indexes.iter().map(|&index| &description.channels[index]);
            channels.map(|channel| format!("input.{}.{}", source.name, channel.name))
        });
        let outputs = ["output", "actuator"]
            .into_iter()
            .flat_map(|prefix| description.setpoints.iter().map(move |setpoint| format!("{prefix}.{}", setpoint.name)));
        file.write_cells(FIXED_COLUMNS.map(String::from).into_iter().chain(inputs).chain(outputs))?;
        Ok(file)
    }

    pub fn write_row(&mut self, row: &Row) -> Result<()> {
        let description = self.subject.setup.cluster.program.get_description();
        let (step, setpoint_count) = (row.step.as_ref(), description.setpoints.len());
        let inputs = description.sources.iter().enumerate().flat_map(|(index, source)| {
            format_floats(step.map(|step| &step.readings[index]), source.channel_indexes.len())
        });
        let outputs = [step.map(|step| &step.setpoints), row.actuation.as_ref().map(|actuation| &actuation.setpoints)];
        let outputs = outputs.into_iter().flat_map(|bytes| format_floats(bytes, setpoint_count));
        let fixed_cells = self.format_fixed_cells(row).map(Option::unwrap_or_default);
        self.write_cells(fixed_cells.into_iter().chain(inputs).chain(outputs))
    }

    fn format_fixed_cells(&self, row: &Row) -> [Option<String>; FIXED_COLUMNS.len()] {
        let (step, actuation) = (row.step.as_ref(), row.actuation.as_ref());
        let reexecution = step.map(|step| match step.reexecution {
            Reexecution::Reproduced => "reproduced",
            Reexecution::Differs => "differs",
            Reexecution::Skipped => "skipped",
        });
        [
            Some(row.period.to_string()),
            Some(row.absolute_period.to_string()),
            Some((self.subject.setup.scenario.timing.get_tick(row.period) as f64 / 1e9).to_string()),
            Some(
                if row.miss.is_some() {
                    "missed"
                } else if row.is_unrecorded() {
                    "unrecorded"
                } else {
                    "applied"
                }
                .into(),
            ),
            row.miss.map(|miss| get_variant_name(miss.cause)),
            actuation.and_then(|actuation| actuation.latency).map(|latency| (latency / 1000).to_string()),
            actuation.map(|actuation| {
                self.subject.format_nodes(&self.subject.list_replicas(row.absolute_period, row.shift), actuation.voters)
            }),
            step.map(|step| step.position.epoch.to_string()),
            step.map(|step| step.position.slot.to_string()),
            reexecution.map(String::from),
            // Without the prefix, a spreadsheet would round a hash that has only decimal digits.
            step.map(|step| format!("0x{:016x}", step.outcome.state_hash)),
            row.find_command().map(|command| match command.action {
                Action::Set(setting) => setting.sequence.to_string(),
                action => action.to_string(),
            }),
        ]
    }

    fn write_cells(&mut self, cells: impl Iterator<Item = String>) -> Result<()> {
        self.writer.write_record(cells).with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn finish_file(mut self) -> Result<()> {
        self.writer.flush().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn infinity_keeps_its_sign() {
        let bytes = [f32::INFINITY, f32::NEG_INFINITY, f32::NAN].map(f32::to_le_bytes).concat();
        assert_eq!(Vec::from_iter(super::format_floats(Some(&bytes), 3)), ["inf", "-inf", "NaN"]);
    }
}
