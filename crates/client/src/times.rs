//! Times as operators type them, and as the commands print them. A time needs a zone, because none is guessed.

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::{self, Date, DateTime};
use jiff::fmt::strtime::{self, BrokenDownTime};
use jiff::tz::AmbiguousOffset;
pub use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use quorumloop_wire::Time;
use std::str::FromStr;

const SECOND: Time = 1_000_000_000;
/// The offsets of all time zones.
const OFFSET_RANGE_S: std::ops::RangeInclusive<i32> = -12 * 3600..=14 * 3600;

/// Parses `UTC`, `Z`, an offset such as `+01:00`, or a name such as `Europe/Berlin`. An abbreviation such as `CST` is refused,
/// because it can mean several offsets.
pub fn parse_time_zone(text: &str) -> Result<TimeZone> {
    let upper_text = text.trim().to_uppercase();
    let offset = ["UTC", "GMT", "Z"].iter().find_map(|prefix| upper_text.strip_prefix(prefix)).unwrap_or(&upper_text);
    if offset.is_empty() && !upper_text.is_empty() {
        return Ok(TimeZone::UTC);
    }
    let offset = ["%z", "%:::z"].iter().find_map(|format| strtime::parse(format, offset).ok()?.offset());
    match offset {
        Some(offset) if OFFSET_RANGE_S.contains(&offset.seconds()) => Ok(TimeZone::fixed(offset)),
        Some(_) => bail!("the offset is {text:?}, expected -12:00 to +14:00; of an interval, give only the start"),
        None if text.contains('/') => TimeZone::get(text.trim())
            .ok()
            .with_context(|| format!("the time zone {text:?} is not in this host's database (the package tzdata)")),
        None => {
            bail!("the time zone is {text:?}, expected UTC, an offset such as +01:00 or a name such as Europe/Berlin")
        }
    }
}

/// A time of day, as in `14:03`, `2:03:07.25 PM` or `14:03+01:00`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClockTime {
    /// On the wall clocks of `zone`.
    pub time: civil::Time,
    /// The length of its last digit.
    pub resolution: Time,
    /// `None` if the text names none.
    pub zone: Option<TimeZone>,
    /// The text is `24:00`, so `time` is on the next day.
    pub is_end_of_day: bool,
}

impl FromStr for ClockTime {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let length =
            text.find(|letter: char| !letter.is_ascii_digit() && !":.,".contains(letter)).unwrap_or(text.len());
        let (digits, suffix) = (text[..length].replace(',', "."), text[length..].trim());
        let is_end_of_day = ["24:00", "24:00:00"].contains(&&*digits);
        let digits = if is_end_of_day { digits.replace("24", "00") } else { digits };
        let meridiem = ["AM", "PM", "A.M.", "P.M."].into_iter().find_map(|name| {
            let (head, rest) = suffix.split_at_checked(name.len())?;
            (head.eq_ignore_ascii_case(name) && !rest.starts_with(char::is_alphabetic))
                .then(|| (&name[..1], rest.trim()))
        });
        let (format, resolution) = match digits.split_once('.') {
            _ if digits.matches(':').count() == 1 => ("%H:%M", 60 * SECOND),
            fraction => {
                ("%H:%M:%S%.f", SECOND / Time::pow(10, fraction.map_or(0, |(_, digits)| digits.len().min(9) as u32)))
            }
        };
        let time = match meridiem {
            Some((letter, _)) => civil::Time::strptime(format.replace("%H", "%I") + "%p", format!("{digits}{letter}M")),
            None => civil::Time::strptime(format, digits),
        };
        let time = time.ok().context("expected a time such as 14:03, 14:03:07Z or 2027-01-08T14:03+01:00")?;
        // The last form is that of RFC 9557, `+01:00[Europe/Berlin]`, in which the offset decides.
        let zone = meridiem.map_or(suffix, |(_, rest)| rest);
        let zone = zone.split(['[', ']']).find(|part| !part.is_empty()).map(parse_time_zone).transpose()?;
        Ok(Self { time, resolution, zone, is_end_of_day })
    }
}

impl ClockTime {
    /// Returns this time on `date`.
    pub fn to_date_time(&self, date: Date) -> Result<DateTime> {
        Ok(if self.is_end_of_day { date.tomorrow()? } else { date }.to_datetime(self.time))
    }
}

/// What a local time means in a zone.
pub enum LocalTime {
    /// One instant.
    Unique(Time),
    /// The earlier and the later instant, because the clocks are set back.
    Repeated([Time; 2]),
    /// None, because the clocks skip it.
    Skipped,
}

impl LocalTime {
    /// Fails if the year is out of range.
    pub fn new(date_time: DateTime, zone: &TimeZone) -> Result<Self> {
        let convert = |offset: jiff::tz::Offset| {
            let time = offset.to_timestamp(date_time).ok().and_then(|time| Time::try_from(time.as_nanosecond()).ok());
            time.context("the year is out of range")
        };
        Ok(match zone.to_ambiguous_timestamp(date_time).offset() {
            AmbiguousOffset::Unambiguous { offset } => Self::Unique(convert(offset)?),
            AmbiguousOffset::Fold { before, after } => Self::Repeated([convert(before)?, convert(after)?]),
            AmbiguousOffset::Gap { .. } => Self::Skipped,
        })
    }

    /// Fails unless it is one instant.
    pub fn get_instant(&self) -> Result<Time> {
        match *self {
            Self::Unique(time) => Ok(time),
            Self::Repeated(_) => {
                bail!("this time occurs twice, because the clocks are set back; add its offset, such as +01:00")
            }
            Self::Skipped => bail!("this time does not exist, because the clocks are set forward"),
        }
    }
}

/// A [`ClockTime`], which a date of the form `2027-01-08` may precede. A date alone is its midnight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TypedTime {
    /// `None` for a time of day.
    pub date: Option<Date>,
    /// The rest.
    pub clock: ClockTime,
}

impl FromStr for TypedTime {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let Ok((fields, length)) = BrokenDownTime::parse_prefix("%F", text) else {
            return Ok(Self { date: None, clock: text.parse()? });
        };
        let clock = match text[length..].trim_start_matches(['T', 't', ' ']) {
            "" => ClockTime { resolution: 86_400 * SECOND, .."00:00".parse()? },
            clock => clock.parse()?,
        };
        Ok(Self { date: Some(fields.to_date()?), clock })
    }
}

/// Which occurrence a time without a date names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// The last one up to the reference time.
    Past,
    /// The first one after it.
    Future,
}

impl TypedTime {
    /// Returns nanoseconds since 1970. `default_zone` applies unless the text names a zone.
    pub fn resolve_time(&self, default_zone: Option<&TimeZone>, reference: Time, direction: Direction) -> Result<Time> {
        let zone = self.clock.zone.as_ref().or(default_zone);
        let zone = zone.context("the time has no zone; add one, as in 14:00Z or 14:00+01:00, or give --time-zone")?;
        let local = zone.to_datetime(Timestamp::from_nanosecond(reference.into())?);
        let day_count = match direction {
            Direction::Past => -i64::from(self.clock.time > local.time()),
            Direction::Future => i64::from(self.clock.time <= local.time()),
        };
        let date_time = match self.date {
            Some(date) => self.clock.to_date_time(date)?,
            None => local.date().checked_add(day_count.days())?.to_datetime(self.clock.time),
        };
        let time = LocalTime::new(date_time, zone)?.get_instant()?;
        ensure!(time >= 0, "the time is before 1970");
        Ok(time)
    }
}

/// Returns the form `2027-01-08 14:03:07Z` for UTC, and one with the offset for another `zone`.
pub fn format_time(time: Time, zone: &TimeZone) -> String {
    let time =
        jiff::ZonedDateTime::new(Timestamp::from_nanosecond(time.into()).expect("every i64 is in range"), zone.clone());
    time.strftime(if *zone == TimeZone::UTC { "%F %T%.fZ" } else { "%F %T%.f%:z" }).to_string()
}

/// Returns the form of RFC 3339, for JSON.
pub fn format_timestamp(time: Time) -> String {
    Timestamp::from_nanosecond(time.into()).expect("every i64 is in range").to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 2027-01-08 14:00:00 UTC.
    const NOW: Time = 1_799_416_800 * SECOND;

    fn resolve_text(text: &str, zone: Option<&str>, direction: Direction) -> String {
        let zone = zone.map(|zone| parse_time_zone(zone).unwrap());
        let time = text.parse::<TypedTime>().and_then(|time| time.resolve_time(zone.as_ref(), NOW, direction));
        time.map_or_else(|error| error.to_string(), format_timestamp)
    }

    #[test]
    fn a_time_of_day_is_its_next_or_last_occurrence_in_its_own_zone() {
        for text in [
            "14:30Z",
            "15:30+01:00",
            "9:30 -05",
            "15:30 Europe/Berlin",
            "2:30 pm UTC",
            "9:30 America/New_York",
            "15:30 UTC+01",
        ] {
            assert_eq!(resolve_text(text, Some("Asia/Tokyo"), Direction::Future), "2027-01-08T14:30:00Z", "{text}");
            assert_eq!(resolve_text(text, None, Direction::Past), "2027-01-07T14:30:00Z", "{text}");
        }
        assert_eq!(resolve_text("00:30", Some("Asia/Tokyo"), Direction::Future), "2027-01-08T15:30:00Z");
        assert_eq!(resolve_text("2027-07-01", Some("Europe/Berlin"), Direction::Past), "2027-06-30T22:00:00Z");
    }

    #[test]
    fn no_zone_and_no_offset_is_guessed() {
        for (text, expected) in [
            ("14:30", "the time has no zone"),
            ("14:30 CST", "the time zone is \"CST\""),
            ("14:30 Europe/Atlantis", "the time zone \"Europe/Atlantis\" is not in"),
            ("2027-03-28 02:30 Europe/Berlin", "this time does not exist"),
            ("2027-10-31 02:30 Europe/Berlin", "this time occurs twice"),
            ("2027-10-31T02:30+01:00[Europe/Berlin]", "2027-10-31T01:30:00Z"),
            ("9999-01-01 00:00Z", "the year is out of range"),
            ("14Z", "expected a time such as"),
        ] {
            let actual = resolve_text(text, None, Direction::Future);
            assert!(actual.starts_with(expected), "{text}: {actual}");
        }
    }
}
