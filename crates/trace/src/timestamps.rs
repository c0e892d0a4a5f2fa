//! Converts timestamps to seconds since the first row.

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::fmt::strtime;
use jiff::tz::Offset;

const DATE_FORMATS: [&str; 11] = [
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
];
const SECOND_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M:%S%.f %z", "%H:%M:%S%.f UTC", "%I:%M:%S%.f %p"];
/// Needs a date, because `12:30` alone could be minutes and seconds.
const MINUTE_FORMAT: &str = "%H:%M";
const COMPACT_FORMATS: [&str; 3] = ["%Y%m%d%H%M%S%.f", "%Y%m%dT%H%M%S%.f", "%Y%m%dT%H%M%S%.f%z"];
/// The `strftime` specifiers that the parser lacks or restricts, and their replacements.
const SPECIFIER_ALIASES: [(&str, &str); 9] = [
    ("%+", "%FT%T%.f%z"),
    ("%:z", "%z"),
    ("%#z", "%z"),
    ("%Z", "%Q"),
    ("%c", "%a %b %e %T %Y"),
    ("%r", "%I:%M:%S %p"),
    ("%v", "%e-%b-%Y"),
    ("%x", "%D"),
    ("%X", "%T"),
];
/// `%z` accepts an offset in each of these forms.
const OFFSET_FORMATS: [&str; 4] = ["%:::z", "%z", "Z", "z"];
const FRACTION_DIGIT_COUNT_MAX: usize = 9;

pub struct Timestamps {
    pub format: String,
    pub times_s: Vec<f64>,
}

impl Timestamps {
    /// Returns whether the timestamps may follow daylight saving time.
    pub fn is_local(&self) -> bool {
        !["%z", "%s", "UTC"].iter().any(|specifier| expand_aliases(&self.format).contains(specifier))
    }
}

/// Returns whether `cell` is `YYYYMMDDhhmmss`, which also parses as a number.
pub fn is_compact_timestamp(cell: &str) -> bool {
    let has_length = cell.split('.').next().is_some_and(|digits| digits.len() == 14);
    has_length && ["19", "20"].iter().any(|century| cell.starts_with(century))
}

fn list_formats(first_cell: &str) -> Vec<String> {
    let time_formats = || SECOND_FORMATS.into_iter().chain([MINUTE_FORMAT]);
    let dated = DATE_FORMATS.iter().flat_map(|date| time_formats().map(move |time| format!("{date}{time}")));
    // The parser accepts fields of one digit, so a compact format fits many shorter numbers too.
    let is_compact = is_compact_timestamp(&first_cell.replacen('T', "", 1).replace(['Z', '+', '-'], "."));
    let undated = SECOND_FORMATS.into_iter().chain(COMPACT_FORMATS.into_iter().filter(|_| is_compact));
    dated.chain(undated.map(String::from)).collect()
}

/// Only differences matter, so formats that disagree on the date but agree on every difference are not ambiguous.
pub fn parse_timestamps(
    cells: &[String],
    format: Option<&str>,
    describe_row: impl Fn(usize) -> String,
) -> Result<Timestamps, String> {
    let formats = format.map_or_else(|| list_formats(&cells[0]), |format| vec![format.to_owned()]);
    let mut accepted: Option<(&str, Vec<f64>)> = None;
    let mut unreadable_index = 0;
    for format in &formats {
        match (parse_offsets(cells, format), &accepted) {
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
    accepted.map(|(format, times_s)| Timestamps { format: format.into(), times_s }).ok_or_else(|| {
        match (format, unreadable_index) {
            (Some(format), index) => format!("{} does not fit time_format {format:?}", describe_row(index)),
            (None, 0) => format!("{} has an unknown format; set time_format", describe_row(0)),
            (None, index) => format!(
                "{} does not have the format of the rows above it; correct it or set sample_interval_s",
                describe_row(index)
            ),
        }
    })
}

fn expand_aliases(format: &str) -> String {
    SPECIFIER_ALIASES.iter().fold(format.to_owned(), |format, (alias, replacement)| format.replace(alias, replacement))
}

/// Removes the digits below a nanosecond, which the parser refuses.
fn truncate_fraction(cell: &str) -> String {
    let Some((seconds, fraction)) = cell.rsplit_once('.') else { return cell.to_owned() };
    let digit_count = fraction.bytes().take_while(u8::is_ascii_digit).count();
    format!("{seconds}.{}{}", &fraction[..digit_count.min(FRACTION_DIGIT_COUNT_MAX)], &fraction[digit_count..])
}

fn parse_timestamp(cell: &str, format: &str) -> Option<Timestamp> {
    let fields = strtime::parse(format, cell).ok()?;
    fields.timestamp().or_else(|| {
        let has_date = fields.day().is_some() || fields.day_of_year().is_some();
        let date = if has_date { fields.to_date().ok()? } else { Date::ZERO };
        fields.offset().unwrap_or(Offset::UTC).to_timestamp(date.to_datetime(fields.to_time().ok()?)).ok()
    })
}

/// Returns each cell's offset from the first, or the index of the first cell that does not fit `format`.
fn parse_offsets(cells: &[String], format: &str) -> Result<Vec<f64>, usize> {
    let formats = OFFSET_FORMATS.map(|offset_format| expand_aliases(format).replace("%z", offset_format));
    // `%B` also accepts the abbreviated name of a month.
    let formats = [formats.clone(), formats.map(|format| format.replace("%B", "%b"))].concat();
    let parse_cell = |index: usize| {
        let cell = truncate_fraction(&cells[index]);
        formats.iter().find_map(|format| parse_timestamp(&cell, format)).ok_or(index)
    };
    let first = parse_cell(0)?;
    (0..cells.len()).map(|index| Ok(parse_cell(index)?.duration_since(first).as_secs_f64())).collect()
}
