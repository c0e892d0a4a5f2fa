//! Finds the unit of a numeric time column.

use std::ops::Range;

use super::TimeUnit::{self, Days, Hours, Microseconds, Milliseconds, Minutes, Nanoseconds, Seconds};
use super::columns::split_words;
use super::series::compute_median_interval;

/// From 2001 to 2096. Most other encodings of a date, such as `YYYYMMDDhhmm`, are outside it in every unit.
const UNIX_TIMES_S: Range<f64> = 1e9..4e9;
/// A column without a unit holds seconds only if its median interval is in this range. Below it are fractions of a
/// day, and above it milliseconds.
const UNNAMED_INTERVALS_S: Range<f64> = 0.0009..10.0;
/// And only if it starts below this. Above it are a spreadsheet's day numbers, and `hhmmss`.
const UNNAMED_START_MAX_S: f64 = 1e4;
/// And only if it cannot be whole milliseconds, of which a trace has at least this many.
const DURATION_MIN_MS: f64 = 100.0;
/// The words of a column name that cannot be a unit.
const NEUTRAL_WORDS: [&str; 8] = ["t", "time", "timestamp", "stamp", "elapsed", "relative", "offset", "utc"];
/// The words, in the singular, that scale a unit.
const FACTOR_WORDS: [&str; 13] = [
    "half",
    "ten",
    "tenth",
    "hundred",
    "hundredth",
    "thousand",
    "thousandth",
    "millionth",
    "deci",
    "centi",
    "milli",
    "micro",
    "nano",
];
/// The symbols that scale the unit after them, as in "time_m_sec".
const PREFIX_SYMBOLS: [&str; 8] = ["k", "c", "m", "u", "\u{b5}", "\u{3bc}", "n", "p"];

impl TimeUnit {
    pub(super) fn get_duration_s(self) -> f64 {
        match self {
            Days => 86_400.0,
            Hours => 3600.0,
            Minutes => 60.0,
            Seconds => 1.0,
            Milliseconds => 1e-3,
            Microseconds => 1e-6,
            Nanoseconds => 1e-9,
        }
    }

    pub(super) fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub(super) fn parse_word(word: &str) -> Option<Self> {
        Some(match word {
            "d" | "day" | "days" => Days,
            "h" | "hr" | "hrs" | "hour" | "hours" => Hours,
            "min" | "mins" | "minute" | "minutes" => Minutes,
            "s" | "sec" | "secs" | "second" | "seconds" => Seconds,
            "ms" | "msec" | "millis" | "milliseconds" => Milliseconds,
            "us" | "\u{b5}s" | "\u{3bc}s" | "usec" | "micros" | "microseconds" => Microseconds,
            "ns" | "nsec" | "nanos" | "nanoseconds" => Nanoseconds,
            _ => return None,
        })
    }
}

/// Returns `None` if neither the column's name nor its numbers determine the unit.
pub fn find_time_unit(column_name: &str, times: &[f64]) -> Option<TimeUnit> {
    let (mut words, first_time, median_interval) = (split_words(column_name), times[0], compute_median_interval(times));
    // A number may be a factor, as in "time (0.1 s)".
    let is_number = |word: &str| word.trim_start_matches('x').starts_with(|character: char| character.is_ascii_digit());
    let is_factor =
        |word: &str| FACTOR_WORDS.contains(&word.trim_end_matches('s')) && TimeUnit::parse_word(word).is_none();
    let has_prefix_symbol = words
        .array_windows()
        .any(|[first, second]| PREFIX_SYMBOLS.contains(&&**first) && TimeUnit::parse_word(second).is_some());
    if has_prefix_symbol || words.iter().any(|word| is_number(word) || is_factor(word)) {
        return None;
    }
    // So may any word before the unit in brackets, as in "time (quarter hours)".
    let bracket_words = split_words(column_name.rsplit_once(['(', '[']).map_or("", |(_, text)| text));
    let unit_index = bracket_words.iter().position(|word| TimeUnit::parse_word(word).is_some()).unwrap_or(0);
    let is_neutral = |word: &str| NEUTRAL_WORDS.contains(&word) || ["in", "unix", "epoch"].contains(&word);
    if !bracket_words[..unit_index].iter().all(|word| is_neutral(word)) {
        return None;
    }
    // The last word of "time of day" is not a unit.
    if let Some(index) = words.array_windows().position(|[first, second]| first == "of" && second == "day") {
        words.remove(index + 1);
    }
    let is_unix_time = |unit: &TimeUnit| UNIX_TIMES_S.contains(&(first_time * unit.get_duration_s()));
    let unix_unit = [Seconds, Milliseconds, Microseconds, Nanoseconds].into_iter().find(is_unix_time);
    let mut named_units = words.iter().filter_map(|word| TimeUnit::parse_word(word));
    if let Some(unit) = named_units.next() {
        let is_consistent =
            named_units.all(|other| other == unit) && (unit != Seconds || first_time < UNIX_TIMES_S.end);
        return is_consistent.then_some(unit);
    }
    let may_be_milliseconds =
        times.iter().all(|time| time.fract() == 0.0) && times[times.len() - 1] - first_time >= DURATION_MIN_MS;
    let is_seconds = !may_be_milliseconds
        && words.iter().all(|word| NEUTRAL_WORDS.contains(&&**word))
        && first_time < UNNAMED_START_MAX_S
        && UNNAMED_INTERVALS_S.contains(&median_interval);
    unix_unit.or(is_seconds.then_some(Seconds))
}
