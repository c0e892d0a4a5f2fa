//! Reads a schedule from a CSV file with a column `time` and one for each command field.

use super::dates::{DateOrder, is_conflicting_meridiem, parse_times};
use super::units::is_other_unit;
use crate::times::{TimeZone, parse_time_zone};
use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumloop_configuration::RunningController;
use quorumloop_controller::commands::{ROW_COUNT_MAX, Row, Schedule, ScheduleError};
use quorumloop_files::csv_table::{Table, decode_text};
use std::io::Read;
use std::path::Path;

const FILE_SIZE_MAX: u64 = 8 << 20;
const TIME_COLUMN: &str = "time";
/// If the file has this column, `time` has only the time of day.
const DATE_COLUMN: &str = "date";

/// What a file may leave open.
#[derive(Clone, Debug, Default)]
pub struct FileOptions {
    /// Of the times that name none.
    pub time_zone: Option<TimeZone>,
    /// Needed for a date such as `01/02/2027`.
    pub date_order: Option<DateOrder>,
    /// Needed for a number such as `1.500`.
    pub decimal_mark: Option<char>,
}

/// A schedule, and where its rows came from.
#[derive(Clone, Debug)]
pub struct ScheduleFile {
    /// Its rows.
    pub schedule: Schedule,
    /// The named columns that are neither the time nor a command field.
    pub ignored_columns: Vec<String>,
    /// By row.
    lines: Vec<u64>,
}

fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase().replace([' ', '-'], "_")
}

fn find_column(table: &Table, name: &str) -> Result<Option<usize>> {
    let mut columns =
        (0..table.names.len()).filter(|&column| normalize_name(&table.names[column]) == normalize_name(name));
    let column = columns.next();
    ensure!(columns.next().is_none(), table.locate_in_header(format!("the column {name:?} occurs twice")));
    Ok(column)
}

/// The row of units is not read, so it must not contradict the fields' names or the time zone.
fn check_units<'a>(
    table: &Table,
    fields: impl Iterator<Item = (&'a String, usize)>,
    time_columns: &[usize],
    options: &FileOptions,
) -> Result<()> {
    for (name, cell) in fields.map(|(name, column)| (name, table.get_unit_cell(column))) {
        ensure!(
            !is_other_unit(name, cell),
            table.locate_in_units(format!("the unit of {name} is {cell:?}; convert the values, and delete this row"))
        );
    }
    for cell in time_columns.iter().map(|&column| table.get_unit_cell(column)) {
        let zones = parse_time_zone(cell.trim_matches(['(', ')', '[', ']'])).ok().zip(options.time_zone.as_ref());
        ensure!(
            zones.is_none_or(|(zone, given)| zone == *given),
            table.locate_in_units(format!("the times are in {cell:?}; give that as --time-zone, or delete this row"))
        );
    }
    Ok(())
}

/// Fails if a row's time, which is its element of `texts`, is incomplete. `value_columns` are those of the fields.
fn check_time_cells(table: &Table, time_columns: &[usize], value_columns: &[usize], texts: &[String]) -> Result<()> {
    if let &[date_column, column] = time_columns
        && let Some(row) = table.rows.iter().find(|row| row.get_cell(column).is_empty())
    {
        let has_only_dates = table.rows.iter().all(|row| row.get_cell(column).is_empty());
        ensure!(
            has_only_dates,
            "line {}: the time is empty beside {:?}; write 00:00 for midnight",
            row.line,
            row.get_cell(date_column)
        );
    }
    let other_columns = Vec::from_iter((0..table.names.len()).filter(|column| !value_columns.contains(column)));
    for (row, text) in table.rows.iter().zip(texts) {
        let mut cells = other_columns.iter().map_while(|&column| row.find_cell(column));
        if let Some(cell) = cells.find(|cell| is_conflicting_meridiem(cell, text)) {
            bail!("line {}: {cell:?} is in a column of its own; put it after the time, or use 24 hours", row.line);
        }
    }
    Ok(())
}

fn locate_error(lines: &[u64], error: ScheduleError) -> anyhow::Error {
    match error {
        ScheduleError::Row { index, reason } => anyhow!("line {}: {reason}", lines[index]),
        error => error.into(),
    }
}

impl ScheduleFile {
    /// Reads the file at `path` for the fields of `controller`.
    pub fn read_file(path: &Path, controller: &RunningController, options: &FileOptions) -> Result<Self> {
        Self::parse_bytes(&Self::read_bytes(path)?, controller, options).with_context(|| path.display().to_string())
    }

    /// Returns the contents for [`Self::parse_bytes`]. Several sites need one call, since a file can change, or be a pipe.
    pub fn read_bytes(path: &Path) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let result = std::fs::File::open(path).and_then(|file| file.take(FILE_SIZE_MAX + 1).read_to_end(&mut bytes));
        result.with_context(|| format!("cannot read {}", path.display()))?;
        Ok(bytes)
    }

    /// As [`Self::read_file`], for its contents.
    pub fn parse_bytes(bytes: &[u8], controller: &RunningController, options: &FileOptions) -> Result<Self> {
        ensure!(bytes.len() as u64 <= FILE_SIZE_MAX, "the file has over {} MiB", FILE_SIZE_MAX >> 20);
        ensure!(!bytes.starts_with(b"PK\x03\x04"), "it is a workbook or another ZIP archive; save it as CSV");
        let fields = &controller.field_names;
        let expectation = format!("expected the columns {TIME_COLUMN}, {}", fields.join(", "));
        let is_header =
            |names: &[String]| names.len() > 1 && names.iter().any(|name| normalize_name(name) == TIME_COLUMN);
        let table = Table::find_in_text(&decode_text(bytes), is_header);
        let mut table = table.with_context(|| format!("no row names a column {TIME_COLUMN:?}; {expectation}"))?;
        table.validate_shape().map_err(anyhow::Error::msg)?;
        ensure!((1..=ROW_COUNT_MAX).contains(&table.rows.len()), ScheduleError::RowCount(table.rows.len()));
        let get_column = |name: &str| {
            find_column(&table, name)?
                .with_context(|| table.locate_in_header(format!("{name:?} is missing; {expectation}")))
        };
        let time_columns =
            Vec::from_iter(find_column(&table, DATE_COLUMN)?.into_iter().chain([get_column(TIME_COLUMN)?]));
        let columns = fields.iter().map(|name| get_column(name)).collect::<Result<Vec<_>>>()?;
        table.detect_unit_row(time_columns[0]);
        check_units(&table, fields.iter().zip(columns.iter().copied()), &time_columns, options)?;
        table.select_decimal_mark(options.decimal_mark, &columns, "--decimal-mark").map_err(anyhow::Error::msg)?;

        let lines = Vec::from_iter(table.rows.iter().map(|row| row.line));
        let join_cells = |row: &quorumloop_files::csv_table::Row| {
            Vec::from_iter(time_columns.iter().map(|&column| row.get_cell(column))).join(" ")
        };
        let texts = Vec::from_iter(table.rows.iter().map(join_cells));
        check_time_cells(&table, &time_columns, &columns, &texts)?;
        let times = parse_times(&texts, options.time_zone.as_ref(), options.date_order)
            .map_err(|(index, error)| error.context(format!("line {}: {:?}", lines[index], texts[index])))?;
        let read_value = |index: usize, name: &str, column: usize| {
            let (cell, names) = (table.rows[index].get_cell(column), &controller.value_names);
            let number = table.parse_number(cell).map(|number| number as f32).filter(|number| number.is_finite());
            match names.find_value(name, cell).or(number) {
                Some(value) => Ok(value),
                None => bail!("line {}: {}", lines[index], names.describe_invalid_value(name, cell)),
            }
        };
        let read_row = |(index, time)| {
            let values = fields.iter().zip(&columns).map(|(name, &column)| read_value(index, name, column));
            Ok(Row { time, values: values.collect::<Result<_>>()? })
        };
        let rows = times.into_iter().enumerate().map(read_row).collect::<Result<_>>()?;
        let schedule = Schedule::new(fields.clone(), rows).map_err(|error| locate_error(&lines, error))?;
        let is_ignored = |(column, name): &(usize, &String)| {
            !name.is_empty() && !time_columns.contains(column) && !columns.contains(column)
        };
        let ignored_columns = table.names.iter().enumerate().filter(is_ignored).map(|(_, name)| name.clone()).collect();
        Ok(Self { schedule, ignored_columns, lines })
    }

    /// Replaces the row number in `error`, which is about this schedule, by that row's line.
    pub fn locate_error(&self, error: ScheduleError) -> anyhow::Error {
        locate_error(&self.lines, error)
    }
}

#[cfg(test)]
mod tests;
