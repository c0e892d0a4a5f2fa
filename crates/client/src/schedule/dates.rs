//! The times in a schedule's file, in the notations of spreadsheets. What has two readings is refused.

use crate::times::{ClockTime, LocalTime, TimeZone};
use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::civil::{Date, DateTime};
use jiff::fmt::strtime;
use jiff::tz::AmbiguousOffset;
use quorumloop_wire::Time;
use std::str::FromStr;

/// The order of the day, the month and the year in a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    /// `ymd`
    YearFirst,
    /// `dmy`
    DayFirst,
    /// `mdy`
    MonthFirst,
}

impl DateOrder {
    const ALL: [Self; 3] = [Self::YearFirst, Self::DayFirst, Self::MonthFirst];

    fn get_name(self) -> &'static str {
        ["ymd", "dmy", "mdy"][self as usize]
    }
}

impl FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::ALL
            .into_iter()
            .find(|order| order.get_name().eq_ignore_ascii_case(text))
            .ok_or("expected dmy, mdy or ymd")
    }
}

/// Chinese, Japanese and Korean write these before the hour.
const MERIDIEM_PREFIXES: [(&str, &str); 6] =
    [("上午", "AM"), ("下午", "PM"), ("午前", "AM"), ("午後", "PM"), ("오전", "AM"), ("오후", "PM")];
/// The letters that stand for "year", "month" and "day". Another word could change the meaning of the hour.
const UNIT_LETTERS: &str = "年月日년월일гр";

const DECIMAL_HOURS_ERROR: &str =
    "the time can be decimal hours, or hours and minutes; write it with a colon, as in 17:30";

/// A cell whose date has not been interpreted.
struct Cell {
    date_parts: [String; 3],
    has_dots: bool,
    clock: ClockTime,
    /// The time is two numbers around a dot, which may be decimal hours.
    has_decimal_form: bool,
    /// The time has the form `08:00-09:00`, whose offset may be the end of an interval.
    has_interval_form: bool,
    /// The time has a usual notation of an offset: `T08:00-09:00`, `08:00:00-09:00`, `08:00:00-09` or `08:00-0900`.
    is_iso_form: bool,
    /// The time has the complete form of RFC 3339, `T08:00:00-09:00`, which no interval has.
    is_timestamp: bool,
}

/// The hundredths of an hour for each multiple of 5 minutes, up to those that cannot be minutes.
const DECIMAL_HOUR_FRACTIONS: [i8; 8] = [0, 8, 17, 25, 33, 42, 50, 58];
/// The most by which a zone's offset changes with the season.
const SEASONAL_CHANGE_MAX_S: i32 = 3600;
const AMERICAN_OFFSET_MAX_S: i32 = -3 * 3600;

fn parse_name(text: &str, formats: [&str; 2]) -> Option<strtime::BrokenDownTime> {
    formats.into_iter().find_map(|format| strtime::parse(format, text).ok())
}

impl Cell {
    fn parse_text(text: &str) -> Result<Self> {
        // The hour precedes the first colon. Some locales write `14.03` instead, and spreadsheets omit a time of 00:00.
        let find_hour = |end: usize| text[..end].trim_end_matches(|letter: char| letter.is_ascii_digit()).len();
        let split_at_hour = |end| (&text[..find_hour(end)], text[find_hour(end)..].to_owned());
        let (date, clock) = match (text.find(':').map(split_at_hour), text.rsplit_once(char::is_whitespace)) {
            (Some(parts), _) => parts,
            (None, Some((date, clock))) if clock.trim_end_matches('.').contains('.') => (date, clock.replace('.', ":")),
            _ => (text, "00:00".into()),
        };
        let has_decimal_form = !text.contains(':') && clock.matches(':').count() == 1 && !text.ends_with(date);
        let minute_digit_count =
            clock.chars().skip_while(|&letter| letter != ':').skip(1).take_while(char::is_ascii_digit).count();
        ensure!(!has_decimal_form || minute_digit_count == 2, DECIMAL_HOURS_ERROR);
        let is_interval = |(start, _): (&str, &str)| !start.to_uppercase().trim_end().ends_with(['C', 'T', 'Z']);
        let has_offset_notation = |(start, end): (&str, &str)| {
            matches!(
                (start.matches(':').count(), end.matches(':').count(), end.trim().len()),
                (2, 0..=1, _) | (_, 0, 4)
            )
        };
        let is_iso_form = date.ends_with(['T', 't']) || clock.split_once('-').is_some_and(has_offset_notation);
        let is_timestamp = date.ends_with(['T', 't'])
            && clock
                .split_once('-')
                .is_some_and(|(start, end)| start.matches(':').count() == 2 && end.trim().len() <= 5);
        let has_interval_form = !clock.contains('[') && clock.split_once('-').is_some_and(is_interval);
        let split_meridiem =
            |&(prefix, suffix)| Some((date.trim_end().strip_suffix::<&str>(prefix)?, format!("{clock} {suffix}")));
        let (date, clock) = MERIDIEM_PREFIXES.iter().find_map(split_meridiem).unwrap_or((date, clock));
        let is_unknown =
            |&letter: &char| !letter.is_ascii() && letter.is_alphanumeric() && !UNIT_LETTERS.contains(letter);
        if let Some(letter) = date.chars().find(is_unknown) {
            bail!("the word with {letter:?} is unknown; expected a date and a time, such as 2027-01-08 14:05");
        }
        let parts = date.strip_suffix(['T', 't']).unwrap_or(date).split(|letter: char| !letter.is_ascii_alphanumeric());
        let parts = parts.filter(|part| !part.is_empty() && parse_name(part, ["%A", "%a"]).is_none()).map(String::from);
        let date_parts =
            Vec::from_iter(parts).try_into().ok().context("expected a date and a time, such as 2027-01-08 14:05")?;
        Ok(Self {
            date_parts,
            has_dots: date.contains('.'),
            clock: clock.parse()?,
            has_decimal_form,
            has_interval_form,
            is_iso_form,
            is_timestamp,
        })
    }

    fn find_date_time(&self, order: DateOrder) -> Option<DateTime> {
        let [year, month, day] = match (order, &self.date_parts) {
            (DateOrder::YearFirst, [year, month, day]) | (DateOrder::DayFirst, [day, month, year]) => {
                [year, month, day]
            }
            (DateOrder::MonthFirst, [month, day, year]) => [year, month, day],
        };
        let year = year.parse::<i16>().ok()? + [(2, 2000), (4, 0)].iter().find(|(length, _)| year.len() == *length)?.1;
        let month = month.parse().ok().or_else(|| parse_name(month, ["%B", "%b"])?.month())?;
        let date = Date::new(year, month, day.parse().ok().filter(|_| day.len() <= 2)?).ok()?;
        self.clock.to_date_time(date).ok()
    }

    /// No locale separates a month and a following day by a dot.
    fn may_have_order(&self, order: DateOrder) -> bool {
        !(order == DateOrder::MonthFirst && self.has_dots && self.date_parts[0].parse::<u8>().is_ok())
    }
}

/// An error with the index of its cell.
type CellResult<T> = Result<T, (usize, anyhow::Error)>;

fn select_date_times(cells: &[Cell], given_order: Option<DateOrder>) -> CellResult<Vec<DateTime>> {
    let convert_cells = |order: DateOrder| {
        let convert_cell = |(index, cell): (usize, &Cell)| {
            // A date of the form 2027-01-08 has one reading, whatever the order of the others.
            let order = if cell.date_parts[0].len() == 4 && cell.date_parts[0].parse::<u16>().is_ok() {
                DateOrder::YearFirst
            } else {
                order
            };
            cell.find_date_time(order).filter(|_| given_order.is_some() || cell.may_have_order(order)).ok_or(index)
        };
        cells.iter().enumerate().map(convert_cell).collect::<Result<Vec<_>, _>>()
    };
    let orders = DateOrder::ALL.into_iter().filter(|&order| given_order.is_none_or(|given| given == order));
    let readings = Vec::from_iter(orders.map(|order| (order, convert_cells(order))));
    let mut valid_readings = readings.iter().filter_map(|(order, reading)| Some((order, reading.as_ref().ok()?)));
    let Some((order, date_times)) = valid_readings.next() else {
        let index = readings.iter().filter_map(|(_, reading)| reading.as_ref().err()).max();
        let reference = given_order.map_or("that of the rows above it", DateOrder::get_name);
        return Err((index.copied().unwrap_or(0), anyhow!("the date is not valid, or its order is not {reference}")));
    };
    for (other_order, others) in valid_readings {
        if let Some(index) = date_times.iter().zip(others).position(|(date_time, other)| date_time != other) {
            let ([date, other], [order, other_order]) =
                ([date_times[index].date(), others[index].date()], [order, other_order].map(|it| it.get_name()));
            let error = anyhow!("the date can be {date} ({order}) or {other} ({other_order}); give --date-order");
            return Err((index, error));
        }
    }
    Ok(date_times.clone())
}

/// Fails if the times with a dot are as plausible as decimal hours, such as `17.25` and `17.50`.
fn check_decimal_hours(cells: &[Cell]) -> CellResult<()> {
    let minutes = cells.iter().enumerate().filter(|(_, cell)| cell.has_decimal_form);
    let mut minutes = minutes.map(|(index, cell)| (index, cell.clock.time.minute()));
    let may_be_decimal = minutes.clone().all(|(_, minute)| DECIMAL_HOUR_FRACTIONS.contains(&minute));
    match minutes.find(|&(_, minute)| may_be_decimal && minute != 0) {
        Some((index, _)) => Err((index, anyhow!(DECIMAL_HOURS_ERROR))),
        None => Ok(()),
    }
}

fn count_day_seconds(date_time: DateTime) -> i32 {
    i32::from(date_time.hour()) * 3600 + i32::from(date_time.minute()) * 60
}

/// Fails unless `zone` or the rows show that what follows the hyphen in `08:00-09:00` is an offset.
fn check_intervals(cells: &[Cell], date_times: &[DateTime], zone: Option<&TimeZone>) -> CellResult<()> {
    let find_row = |(index, (cell, &date_time)): (usize, (&Cell, &DateTime))| {
        Some((
            index,
            date_time,
            cell.clock.zone.as_ref().filter(|_| cell.has_interval_form)?.to_fixed_offset().ok()?.seconds(),
        ))
    };
    let rows = Vec::from_iter(cells.iter().zip(date_times).enumerate().filter_map(find_row));
    let Some(&(first_index, _, first_offset)) = rows.first() else { return Ok(()) };
    let is_of_zone = rows.iter().all(|&(_, date_time, offset)| {
        zone.is_some_and(|zone| match zone.to_ambiguous_timestamp(date_time).offset() {
            AmbiguousOffset::Unambiguous { offset: other } => other.seconds() == offset,
            AmbiguousOffset::Fold { before, after } => [before.seconds(), after.seconds()].contains(&offset),
            AmbiguousOffset::Gap { .. } => false,
        })
    });
    let is_one_zone =
        rows.iter().all(|&(.., offset)| [0, SEASONAL_CHANGE_MAX_S].contains(&(offset - first_offset).abs()));
    // No two intervals of a day have the same end.
    let has_repeated_offset =
        rows.windows(2).any(|pair| (pair[0].1.date(), pair[0].2) == (pair[1].1.date(), pair[1].2));
    // An interval that passes midnight needs a zone.
    let has_end_before_start = zone.is_none()
        && rows.iter().any(|&(_, date_time, offset)| (1..=count_day_seconds(date_time)).contains(&-offset));
    // West of Greenwich, every zone is a multiple of 30 minutes.
    let has_iso_offsets = rows.iter().all(|&(index, _, offset)| cells[index].is_iso_form && offset % 1800 == 0);
    // The ends of a day's intervals differ, as a zone's offsets do on only 2 days of a year.
    let has_change_within_day =
        rows.windows(2).any(|pair| pair[0].1.date() == pair[1].1.date() && pair[0].2 != pair[1].2);
    // With one row a day, any other form can be an interval. Exports of a date in an American zone have it at midnight.
    let is_date = |date_time: DateTime, offset| {
        zone.is_none() && date_time.time() == jiff::civil::Time::midnight() && offset <= AMERICAN_OFFSET_MAX_S
    };
    let has_one_reading =
        rows.iter().all(|&(index, date_time, offset)| cells[index].is_timestamp || is_date(date_time, offset));
    let has_usual_offsets = has_iso_offsets && has_one_reading && !has_change_within_day;
    if is_of_zone || is_one_zone && (has_repeated_offset || has_end_before_start || has_usual_offsets) {
        return Ok(());
    }
    let text = "the time can be an interval, or have an offset; give only the start of an interval, or else the offset's \
                --time-zone, or write the offset as in 08:00 UTC-09:00";
    Err((first_index, anyhow!(text)))
}

/// True if `word`, in a cell of its own, is an AM or a PM that would change the time `text`.
pub(super) fn is_conflicting_meridiem(word: &str, text: &str) -> bool {
    let word = word.to_uppercase().replace(['.', ' '], "");
    let word = MERIDIEM_PREFIXES.iter().find(|(prefix, _)| *prefix == word).map_or(&*word, |(_, suffix)| suffix);
    let find_hour = || Some(Cell::parse_text(text).ok()?.clock.time.hour());
    match word {
        "AM" => find_hour() == Some(12),
        "PM" => find_hour().is_some_and(|hour| hour < 12),
        _ => false,
    }
}

/// Returns the instant of each of `local_times`. If rows pass twice through an hour that the clocks repeat, their order
/// shows which is which.
fn resolve_times(local_times: &[LocalTime]) -> CellResult<Vec<Time>> {
    let mut times = Vec::new();
    for run in
        local_times.chunk_by(|left, right| matches!((left, right), (LocalTime::Repeated(_), LocalTime::Repeated(_))))
    {
        let is_step_back = |pair: &[LocalTime]| matches!(pair, [LocalTime::Repeated(left), LocalTime::Repeated(right)] if right <= left);
        let last_earlier_index = run.windows(2).position(is_step_back);
        for (index, local_time) in run.iter().enumerate() {
            times.push(match (local_time, last_earlier_index) {
                (LocalTime::Repeated(instants), Some(last_index)) => instants[usize::from(index > last_index)],
                _ => local_time.get_instant().map_err(|error| (times.len(), error))?,
            });
        }
    }
    Ok(times)
}

/// Returns the UTC of each of `texts`. `zone` applies to those that name none.
pub(super) fn parse_times(
    texts: &[String],
    zone: Option<&TimeZone>,
    order: Option<DateOrder>,
) -> CellResult<Vec<Time>> {
    let cells = texts.iter().enumerate().map(|(index, text)| Cell::parse_text(text).map_err(|error| (index, error)));
    let cells = cells.collect::<CellResult<Vec<_>>>()?;
    let locate_time = |cell: &Cell, date_time| match cell.clock.zone.as_ref().or(zone) {
        Some(zone) => LocalTime::new(date_time, zone),
        None => bail!("the time has no zone; give --time-zone, such as Europe/Berlin or UTC"),
    };
    let date_times = select_date_times(&cells, order)?;
    check_decimal_hours(&cells)?;
    check_intervals(&cells, &date_times, zone)?;
    let pairs = cells.iter().zip(date_times).enumerate();
    let local_times =
        pairs.map(|(index, (cell, date_time))| locate_time(cell, date_time).map_err(|error| (index, error)));
    resolve_times(&local_times.collect::<CellResult<Vec<_>>>()?)
}
