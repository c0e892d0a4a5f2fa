//! A CSV file as the source of a trace.

use super::columns::{is_same_name, split_unit};
use super::known_names::{find_phases, is_date, is_frequency, is_phase_voltage, is_time, is_voltage};
use super::series::{GAP_INTERVAL_COUNT_MAX, MISSING_VALUE_ADVICE, Series};
use super::source::{ColumnMatch, Source};
use super::time_axis::{TimeAxis, select_time};
use super::{GapPolicy, MissingValue, TraceOptions};
use quorumloop_files::csv_table::{Table, decode_text};

const MISSING_VALUE_MARKERS: [&str; 8] = ["", "-", "nan", "na", "n/a", "#n/a", "null", "none"];

pub struct CsvFile {
    table: Table,
    pub time_columns: Vec<usize>,
    time_axis: TimeAxis,
}

impl CsvFile {
    /// `feed_names` are the names of columns that may feed a controller's channels, and help to find the header.
    pub fn parse_bytes(bytes: &[u8], options: &TraceOptions, feed_names: &[&str]) -> Result<Self, String> {
        let mut table = read_table(&decode_text(bytes), options, feed_names)?;
        table.decimal_mark = options.decimal_mark;
        let time_columns = select_time(&table.names, options).map_err(|reason| table.locate_in_header(reason))?;
        if let Some(&column) = time_columns.first() {
            table.detect_unit_row(column);
        }
        // A misread mark can be the cause of an error in the times. Otherwise the other columns may yet show the mark.
        let time_axis = TimeAxis::from_table(&table, &time_columns, options)
            .or_else(|reason| table.validate_decimal_mark(&time_columns, "decimal_mark").and(Err(reason)))?;
        Ok(Self { table, time_columns, time_axis })
    }

    /// Returns NaN for a missing sample.
    fn parse_cell(&self, row_index: usize, column: usize, options: &TraceOptions) -> Result<f64, String> {
        let cell = self.table.rows[row_index].get_cell(column);
        let number = self.table.parse_number(cell);
        let is_configured = options.missing_values.iter().any(|marker| match marker {
            MissingValue::Number(marker) => number == Some(*marker),
            MissingValue::Text(marker) => marker.trim().eq_ignore_ascii_case(cell),
        });
        if is_configured || MISSING_VALUE_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(cell)) {
            return Ok(f64::NAN);
        }
        number.filter(|number| number.is_finite()).ok_or_else(|| {
            format!("{} is not a number; {MISSING_VALUE_ADVICE}", self.table.describe_cell(row_index, column))
        })
    }

    fn find_columns(&self, is_match: impl Fn(&str) -> bool) -> Vec<usize> {
        let columns = (0..self.table.names.len()).filter(|column| !self.time_columns.contains(column));
        columns.filter(|&column| is_match(&self.table.get_label(column))).collect()
    }

    pub fn validate_decimal_mark(&self, columns: &[usize]) -> Result<(), String> {
        self.table.validate_decimal_mark(columns, "decimal_mark")
    }
}

impl Source for CsvFile {
    fn get_names(&self) -> &[String] {
        &self.table.names
    }

    fn get_unit(&self, column: usize) -> &str {
        match self.table.get_unit_cell(column).trim_matches(['(', ')', '[', ']']) {
            "" => split_unit(&self.table.names[column]).1,
            unit => unit,
        }
    }

    fn get_label(&self, column: usize) -> String {
        self.table.get_label(column)
    }

    fn get_times_s(&self) -> &[f64] {
        &self.time_axis.times_s
    }

    fn read_series(&self, column: usize, options: &TraceOptions) -> Result<Series, String> {
        let values = (0..self.table.rows.len()).map(|row_index| self.parse_cell(row_index, column, options));
        let series =
            Series::new(self.get_names(), column, self.get_times_s(), &values.collect::<Result<Vec<_>, _>>()?)?;
        let is_interpolated = options.gaps == Some(GapPolicy::Interpolate);
        Ok(series.bridge_missing_samples(if is_interpolated { f64::INFINITY } else { GAP_INTERVAL_COUNT_MAX }))
    }

    fn match_frequency(&self) -> ColumnMatch {
        let known = Some(self.find_columns(is_frequency)).filter(|columns| columns.len() == 1);
        ColumnMatch { known: known.unwrap_or_default(), candidates: self.find_columns(may_be_frequency) }
    }

    fn match_voltages(&self) -> ColumnMatch {
        let columns = self.find_columns(is_voltage);
        let phases = find_phases(&columns, |column, phase| is_phase_voltage(&self.table.get_label(column), phase));
        let phases = phases.filter(|phases| phases.len() == columns.len());
        let known = if columns.len() == 1 { columns } else { phases.unwrap_or_default() };
        ColumnMatch { known, candidates: self.find_columns(may_be_voltage) }
    }

    fn describe_times(&self) -> String {
        self.time_axis.description.clone()
    }

    fn describe_cell(&self, row_index: usize, column: usize, _value: f64) -> String {
        self.table.describe_cell(row_index, column)
    }
}

fn may_be_frequency(label: &str) -> bool {
    is_frequency(label) || label.to_lowercase().contains("freq")
}

fn may_be_voltage(label: &str) -> bool {
    is_voltage(label) || label.to_lowercase().contains("volt")
}

/// Counts the names that a header could have. A title above the header has at most one.
fn count_header_names(names: &[String], options: &TraceOptions, feed_names: &[&str]) -> usize {
    let configured =
        options.time_column.iter().chain(&options.frequency_column).chain(options.voltage_columns.iter().flatten());
    let configured = configured.map(String::as_str).chain(feed_names.iter().copied()).filter(|name| !name.is_empty());
    let is_header_name = |name: &&String| {
        let is_named = |configured| is_same_name(name, configured) || is_same_name(split_unit(name).0, configured);
        [is_time, is_date, may_be_frequency, may_be_voltage].iter().any(|is_match| is_match(name))
            || configured.clone().any(is_named)
    };
    names.iter().filter(is_header_name).count()
}

fn read_table(text: &str, options: &TraceOptions, feed_names: &[&str]) -> Result<Table, String> {
    if text.lines().next().is_some_and(|line| line.contains('\0')) {
        return Err("line 1 contains a NUL byte, expected CSV text, in UTF-16 only with a byte order mark, or a \
                    COMTRADE record with the extension .cfg or .cff"
            .into());
    }
    let find_table = |known_count: usize, name_count: usize| {
        let is_header = |names: &[String]| {
            count_header_names(names, options, feed_names) >= known_count
                && names.iter().filter(|name| !name.is_empty()).count() >= name_count
        };
        Table::find_in_text(text, is_header)
    };
    let has_fallback = options.sample_interval_s.is_some() || !feed_names.is_empty();
    let table = find_table(2, 2)
        .or_else(|| if feed_names.is_empty() { None } else { find_table(1, 2) })
        .or_else(|| if has_fallback { find_table(1, 1) } else { None });
    let table = table.ok_or_else(|| {
        let first_line: String = text.lines().next().unwrap_or_default().chars().take(200).collect();
        format!(
            "no row names a time column and a column to replay (line 1 is {first_line:?}); add a header or set \
             time_column, sample_interval_s, frequency_column, voltage_columns or channels"
        )
    })?;
    table.validate_shape()?;
    match table.rows.len() {
        row_count @ ..2 => Err(format!("it has {row_count} rows below the header, expected at least 2")),
        _ => Ok(table),
    }
}
