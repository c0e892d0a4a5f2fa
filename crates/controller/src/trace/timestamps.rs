//! Converts a time column to seconds since its first row.

use chrono::{DateTime, NaiveDateTime, NaiveTime};

use super::columns::split_words;
use super::table::{Row, Table};

const DATE_FORMATS: [&str; 12] = [
    "%Y-%m-%dT",
    "%Y-%m-%d ",
    "%Y/%m/%d ",
    "%d/%m/%Y ",
    "%m/%d/%Y ",
    "%d.%m.%Y ",
    "%d-%m-%Y ",
    "%m-%d-%Y ",
    "%d-%b-%Y ",
    "%d %B %Y ",
    "%B %d, %Y ",
    "",
];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M:%S%.f %#z", "%I:%M:%S%.f %p", "%H:%M"];

/// Returns strictly increasing times that start at 0.
pub fn parse_times(table: &Table, columns: &[usize], format: Option<&str>) -> Result<Vec<f64>, String> {
    let join_cells = |row: &Row| columns.iter().map(|&column| row.get_cell(column)).collect::<Vec<_>>().join(" ");
    let cells: Vec<String> = table.rows.iter().map(join_cells).collect();
    let describe_row = |index: usize| format!("line {}: time {:?}", table.rows[index].line, cells[index]);

    let times_s = if format.is_none() && table.parse_number(&cells[0]).is_some() {
        let seconds_per_unit = find_seconds_per_unit(
            &table.names[columns[0]],
            [&cells[0], &cells[1]].map(|cell| table.parse_number(cell)),
        )
        .ok_or_else(|| {
            format!(
                "{} could be a spreadsheet date or seconds; end the column name with (days) or (s)",
                describe_row(0)
            )
        })?;
        let parse_cell = |cell: &str| table.parse_number(cell).filter(|number| number.is_finite());
        parse_offsets(&cells, parse_cell, |time, first| (time - first) * seconds_per_unit)
            .map_err(|index| format!("{} is not a number", describe_row(index)))?
    } else {
        parse_timestamps(&cells, format, describe_row)?
    };
    match times_s.array_windows().position(|[earlier, later]| later <= earlier) {
        Some(index) => Err(format!("{} is not after the previous row's {:?}", describe_row(index + 1), cells[index])),
        None => Ok(times_s),
    }
}

/// Takes the unit from the column name, or from the magnitude of a Unix time; the default is seconds. Returns
/// `None` for times that look like the day numbers of a spreadsheet.
fn find_seconds_per_unit(column_name: &str, first_times: [Option<f64>; 2]) -> Option<f64> {
    let named_unit = split_words(column_name).iter().find_map(|word| match word.as_str() {
        "days" => Some(86_400.0),
        "h" | "hours" => Some(3600.0),
        "min" | "minutes" => Some(60.0),
        "s" | "sec" | "seconds" => Some(1.0),
        "ms" | "msec" | "milliseconds" => Some(1e-3),
        "us" | "µs" | "microseconds" => Some(1e-6),
        "ns" | "nanoseconds" => Some(1e-9),
        _ => None,
    });
    named_unit.or(match first_times {
        [Some(1e17..), _] => Some(1e-9),
        [Some(1e14..), _] => Some(1e-6),
        [Some(1e11..), _] => Some(1e-3),
        [Some(first @ 2e4..8e4), Some(second)] if second - first < 0.005 => None,
        _ => Some(1.0),
    })
}

/// Only differences matter, so formats that disagree on the date but agree on every difference are not ambiguous.
fn parse_timestamps(
    cells: &[String],
    format: Option<&str>,
    describe_row: impl Fn(usize) -> String,
) -> Result<Vec<f64>, String> {
    let formats: Vec<String> = match format {
        Some(format) => vec![format.to_owned()],
        None => DATE_FORMATS.iter().flat_map(|date| TIME_FORMATS.map(|time| format!("{date}{time}"))).collect(),
    };
    let mut accepted: Option<(&str, Vec<f64>)> = None;
    let mut unreadable_index = 0;
    for format in &formats {
        let parsed =
            parse_offsets(cells, |cell| parse_timestamp(cell, format), |time, first| (time - first).as_seconds_f64());
        match (parsed, &accepted) {
            (Err(index), _) => unreadable_index = unreadable_index.max(index),
            (Ok(times_s), None) => accepted = Some((format, times_s)),
            (Ok(times_s), Some((other_format, other_times_s))) => {
                if let Some(index) = times_s.iter().zip(other_times_s).position(|(time, other)| time != other) {
                    return Err(format!(
                        "{} fits both {other_format:?} and {format:?}; set time_format",
                        describe_row(index)
                    ));
                }
            }
        }
    }
    accepted.map(|(_, times_s)| times_s).ok_or_else(|| match (format, unreadable_index) {
        (Some(format), index) => format!("{} does not fit time_format {format:?}", describe_row(index)),
        (None, 0) => format!("{} has an unknown format; set time_format", describe_row(0)),
        (None, index) => format!("{} does not have the format of the rows above it", describe_row(index)),
    })
}

fn parse_timestamp(cell: &str, format: &str) -> Option<NaiveDateTime> {
    let with_offset = DateTime::parse_from_str(cell, format).map(|time| time.naive_utc());
    let with_date = with_offset.or_else(|_| NaiveDateTime::parse_from_str(cell, format));
    let has_date = ["%d", "%e", "%j", "%F", "%D"].iter().any(|specifier| format.contains(specifier));
    match with_date {
        Err(_) if !has_date => {
            Some(DateTime::UNIX_EPOCH.date_naive().and_time(NaiveTime::parse_from_str(cell, format).ok()?))
        }
        parsed => parsed.ok(),
    }
}

/// Returns each cell's offset from the first, or the index of the first cell that `parse_cell` rejects.
fn parse_offsets<T: Copy>(
    cells: &[String],
    parse_cell: impl Fn(&str) -> Option<T>,
    compute_offset_s: impl Fn(T, T) -> f64,
) -> Result<Vec<f64>, usize> {
    let first = parse_cell(&cells[0]).ok_or(0usize)?;
    cells.iter().enumerate().map(|(index, cell)| Ok(compute_offset_s(parse_cell(cell).ok_or(index)?, first))).collect()
}
