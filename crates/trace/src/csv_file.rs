//! A CSV file as the source of a trace.

use super::columns::{GridColumns, count_known_names, select_time, split_unit};
use super::series::{GAP_INTERVAL_COUNT_MAX, MISSING_VALUE_ADVICE, Series};
use super::source::Source;
use super::table::Table;
use super::text::decode_text;
use super::time_axis::TimeAxis;
use super::{GapPolicy, MissingValue, TraceOptions};

const MISSING_VALUE_MARKERS: [&str; 8] = ["", "-", "nan", "na", "n/a", "#n/a", "null", "none"];

pub struct CsvFile {
    table: Table,
    pub time_columns: Vec<usize>,
    time_axis: TimeAxis,
}

impl CsvFile {
    /// `feed_names` are the names of columns that may feed a controller's channels, and help to find the header.
    pub fn parse(bytes: &[u8], options: &TraceOptions, feed_names: &[&str]) -> Result<Self, String> {
        let mut table = read_table(&decode_text(bytes), options, feed_names)?;
        let time_columns = select_time(&table.names, options).map_err(|reason| table.locate_in_header(reason))?;
        if let Some(&column) = time_columns.first() {
            table.detect_unit_row(column);
        }
        table.validate_decimal_mark(&time_columns)?;
        let time_axis = TimeAxis::read(&table, &time_columns, options)?;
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

    pub fn validate_decimal_mark(&self, columns: &[usize]) -> Result<(), String> {
        self.table.validate_decimal_mark(columns)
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
        let series = Series::new(self, column, self.get_times_s(), &values.collect::<Result<Vec<_>, _>>()?)?;
        let is_interpolated = options.gaps == Some(GapPolicy::Interpolate);
        Ok(series.bridge_missing_samples(if is_interpolated { f64::INFINITY } else { GAP_INTERVAL_COUNT_MAX }))
    }

    fn select_grid_columns(&self, options: &TraceOptions) -> Result<GridColumns, String> {
        let columns = GridColumns::select(&self.table.names, &self.time_columns, options);
        columns.map_err(|reason| self.table.locate_in_header(reason))
    }

    fn describe_times(&self) -> String {
        self.time_axis.description.clone()
    }

    fn describe_cell(&self, row_index: usize, column: usize, _value: f64) -> String {
        self.table.describe_cell(row_index, column)
    }
}

fn read_table(text: &str, options: &TraceOptions, feed_names: &[&str]) -> Result<Table, String> {
    if text.lines().next().is_some_and(|line| line.contains('\0')) {
        return Err("line 1 contains a NUL byte, expected CSV text, in UTF-16 only with a byte order mark, or a \
                    COMTRADE record with the extension .cfg or .cff"
            .into());
    }
    let find_table = |known_count: usize, name_count: usize| {
        let is_header = |names: &[String]| {
            count_known_names(names, options, feed_names) >= known_count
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
    Ok(table)
}
