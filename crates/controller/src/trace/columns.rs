//! Finds the time, frequency and voltage columns by their names.

use super::TraceOptions;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Quantity {
    Time,
    Date,
    Frequency,
    Voltage,
}

/// Column indexes.
pub struct Columns {
    /// One column, or a date column and a time column.
    pub time: Vec<usize>,
    pub frequency: Option<usize>,
    pub voltages: Vec<usize>,
}

/// Splits a column name into lowercase words.
pub fn split_words(name: &str) -> Vec<String> {
    name.split(|character: char| !character.is_alphanumeric())
        .filter(|word| !word.is_empty())
        .map(str::to_lowercase)
        .collect()
}

fn classify_name(name: &str) -> Option<Quantity> {
    const PHASE_SUFFIXES: [&str; 13] = ["", "a", "b", "c", "1", "2", "3", "an", "bn", "cn", "rms", "pu", "mag"];
    let words = split_words(name);
    let has_part = |parts: &[&str]| words.iter().any(|word| parts.iter().any(|part| word.contains(part)));
    let first_word = words.first()?.as_str();
    if has_part(&["rocof", "angle", "zone"]) {
        None
    } else if has_part(&["freq"]) || ["f", "hz"].contains(&first_word) {
        Some(Quantity::Frequency)
    } else if has_part(&["volt"])
        || first_word.strip_prefix(['v', 'u']).is_some_and(|rest| PHASE_SUFFIXES.contains(&rest))
    {
        Some(Quantity::Voltage)
    } else if has_part(&["time"]) || ["t", "dtm", "seconds", "utc"].contains(&first_word) {
        Some(Quantity::Time)
    } else {
        (first_word == "date").then_some(Quantity::Date)
    }
}

fn find_by_quantity(names: &[String], quantity: Quantity) -> Vec<usize> {
    (0..names.len()).filter(|&index| classify_name(&names[index]) == Some(quantity)).collect()
}

fn find_by_name(names: &[String], key: &str, name: &str) -> Result<usize, String> {
    let indexes: Vec<_> = (0..names.len()).filter(|&index| names[index].eq_ignore_ascii_case(name.trim())).collect();
    match indexes[..] {
        [index] => Ok(index),
        [] => Err(format!("{key} names {name:?}, but the columns are {names:?}")),
        _ => Err(format!("{key} names {name:?}, but {} columns have that name", indexes.len())),
    }
}

/// Returns whether at least two of `names` are known or configured; a title above the header has at most one.
pub fn is_header(names: &[String], options: &TraceOptions) -> bool {
    let configured =
        options.time_column.iter().chain(&options.frequency_column).chain(options.voltage_columns.iter().flatten());
    let is_known = |name: &&String| {
        classify_name(name).is_some()
            || configured.clone().any(|configured| configured.trim().eq_ignore_ascii_case(name))
    };
    names.iter().filter(is_known).count() >= 2
}

impl Columns {
    pub fn select(names: &[String], options: &TraceOptions) -> Result<Self, String> {
        let frequency =
            select_column(names, Quantity::Frequency, "frequency_column", options.frequency_column.as_deref())?;
        let voltages = select_voltages(names, options.voltage_columns.as_deref())?;
        if frequency.is_none() && voltages.is_empty() {
            return Err(format!(
                "none of {names:?} is a frequency or a voltage; set frequency_column or voltage_columns"
            ));
        }
        Ok(Self { time: select_time(names, options.time_column.as_deref())?, frequency, voltages })
    }
}

fn select_column(
    names: &[String],
    quantity: Quantity,
    key: &str,
    configured: Option<&str>,
) -> Result<Option<usize>, String> {
    if let Some(name) = configured {
        return find_by_name(names, key, name).map(Some);
    }
    match find_by_quantity(names, quantity)[..] {
        [] => Ok(None),
        [index] => Ok(Some(index)),
        ref indexes => Err(describe_ambiguity(names, indexes, key)),
    }
}

fn select_time(names: &[String], configured: Option<&str>) -> Result<Vec<usize>, String> {
    let time = select_column(names, Quantity::Time, "time_column", configured)?;
    let date = if configured.is_none() { select_column(names, Quantity::Date, "time_column", None)? } else { None };
    let indexes: Vec<_> = date.into_iter().chain(time).collect();
    if indexes.is_empty() {
        return Err(format!("none of {names:?} is a time; set time_column"));
    }
    Ok(indexes)
}

fn select_voltages(names: &[String], configured: Option<&[String]>) -> Result<Vec<usize>, String> {
    let indexes = match configured {
        Some(configured) => {
            configured.iter().map(|name| find_by_name(names, "voltage_columns", name)).collect::<Result<_, _>>()?
        }
        None => find_by_quantity(names, Quantity::Voltage),
    };
    match indexes.len() {
        0 | 1 | 3 => Ok(indexes),
        count if configured.is_some() => Err(format!("voltage_columns has {count} names, expected 0, 1 or 3")),
        _ => Err(describe_ambiguity(names, &indexes, "voltage_columns")),
    }
}

fn describe_ambiguity(names: &[String], indexes: &[usize], key: &str) -> String {
    let candidates: Vec<_> = indexes.iter().map(|&index| &names[index]).collect();
    format!("columns {candidates:?} are ambiguous; set {key}")
}
