//! Finds columns by their names.

use super::TraceOptions;

/// A frequency or voltage column with one of these words in its name may hold something other than the grid's value.
const QUALIFIERS: [&str; 31] = [
    "dc",
    "battery",
    "batt",
    "bat",
    "cell",
    "pack",
    "pv",
    "supply",
    "nominal",
    "nom",
    "rated",
    "setpoint",
    "set",
    "ref",
    "reference",
    "target",
    "limit",
    "threshold",
    "min",
    "minimum",
    "max",
    "maximum",
    "deviation",
    "error",
    "thd",
    "unbalance",
    "neutral",
    "sampling",
    "sample",
    "switching",
    "response",
];
/// What may distinguish the names of three phases.
const PHASE_LABELS: [[&str; 3]; 9] = [
    ["1", "2", "3"],
    ["a", "b", "c"],
    ["r", "s", "t"],
    ["r", "y", "b"],
    ["u", "v", "w"],
    ["12", "23", "31"],
    ["1l2", "2l3", "3l1"],
    ["ab", "bc", "ca"],
    ["rs", "st", "tr"],
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Quantity {
    Time,
    Date,
    Frequency,
    Voltage,
}

/// Column indexes.
pub struct GridColumns {
    pub frequency: Option<usize>,
    pub voltages: Vec<usize>,
}

/// Splits a column name into lowercase words, also where a capital follows two lowercase letters: `TimeMs`, but not `kV`.
pub fn split_words(name: &str) -> Vec<String> {
    let (mut spaced, mut lowercase_count) = (String::new(), 0);
    for character in name.chars() {
        if character.is_uppercase() && lowercase_count >= 2 {
            spaced.push(' ');
        }
        lowercase_count = if character.is_lowercase() { lowercase_count + 1 } else { 0 };
        spaced.push(if character.is_alphanumeric() { character } else { ' ' });
    }
    spaced.split_whitespace().map(str::to_lowercase).collect()
}

fn classify_name(name: &str) -> Option<Quantity> {
    const PHASE_SUFFIXES: [&str; 22] = [
        "", "a", "b", "c", "1", "2", "3", "l1", "l2", "l3", "an", "bn", "cn", "ab", "bc", "ca", "12", "23", "31",
        "rms", "pu", "mag",
    ];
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

/// Splits `Voltage (kV)` or `Voltage [kV]` into the name and the unit, which is empty if there is none.
pub fn split_unit(name: &str) -> (&str, &str) {
    let parts = name.strip_suffix([')', ']']).and_then(|name| name.rsplit_once(['(', '[']));
    parts.map_or((name, ""), |(name, unit)| (name.trim_end(), unit.trim()))
}

/// Ignores letter case and the width of spaces, with which recorders align their names.
pub fn is_same_name(first: &str, second: &str) -> bool {
    first.split_whitespace().map(str::to_lowercase).eq(second.split_whitespace().map(str::to_lowercase))
}

/// `name` is a column's name, which may lack its unit, or `#` and the column's number. The closest match applies.
pub fn find_by_name(names: &[String], key: &str, name: &str) -> Result<usize, String> {
    let number = name.strip_prefix('#').and_then(|digits| digits.parse().ok());
    let rank_match = |index: usize| {
        let is_same = [&names[index], split_unit(&names[index]).0].map(|candidate| is_same_name(candidate, name));
        [names[index] == name, is_same[0], is_same[1], number == Some(index + 1)].iter().position(|&is_match| is_match)
    };
    let best_rank = (0..names.len()).filter_map(rank_match).min();
    let best_rank = best_rank.ok_or_else(|| format!("{key} names {name:?}, but the columns are {names:?}"))?;
    match Vec::from_iter((0..names.len()).filter(|&index| rank_match(index) == Some(best_rank)))[..] {
        [index] => Ok(index),
        ref indexes => {
            let numbers = Vec::from_iter(indexes.iter().map(|index| format!("#{}", index + 1)));
            Err(format!("{key} names {name:?}, but {} columns have that name; use one of {numbers:?}", numbers.len()))
        }
    }
}

/// Counts the names that are known or configured. A title above the header has at most one.
pub fn count_known_names(names: &[String], options: &TraceOptions, feed_names: &[&str]) -> usize {
    let configured =
        options.time_column.iter().chain(&options.frequency_column).chain(options.voltage_columns.iter().flatten());
    let configured = configured.map(String::as_str).chain(feed_names.iter().copied());
    let is_known = |name: &&String| {
        let is_named = |configured| is_same_name(name, configured) || is_same_name(split_unit(name).0, configured);
        classify_name(name).is_some() || configured.clone().any(is_named)
    };
    names.iter().filter(is_known).count()
}

impl GridColumns {
    pub fn select(names: &[String], time_columns: &[usize], options: &TraceOptions) -> Result<Self, String> {
        let frequency =
            select_column(names, Quantity::Frequency, "frequency_column", options.frequency_column.as_deref())?;
        if let (Some(index), None) = (frequency, &options.frequency_column) {
            check_qualifiers(&names[index], "frequency", "frequency_column")?;
        }
        let voltages = select_voltages(names, options.voltage_columns.as_deref())?;
        if frequency.is_none() && voltages.is_empty() {
            return Err(format!(
                "none of {names:?} is a frequency or a voltage; set frequency_column, voltage_columns or channels"
            ));
        }
        let indexes: Vec<_> = time_columns.iter().chain(&frequency).chain(&voltages).copied().collect();
        match (1..indexes.len()).find(|&position| indexes[..position].contains(&indexes[position])) {
            Some(position) => Err(format!(
                "column {:?} is selected twice; check time_column, frequency_column and voltage_columns",
                names[indexes[position]]
            )),
            None => Ok(Self { frequency, voltages }),
        }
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

/// Returns one column, a date column and a time column, or none if `sample_interval_s` is set.
pub fn select_time(names: &[String], options: &TraceOptions) -> Result<Vec<usize>, String> {
    if options.sample_interval_s.is_some() {
        return Ok(Vec::new());
    }
    let configured = options.time_column.as_deref();
    let time = select_column(names, Quantity::Time, "time_column", configured)?;
    let date = if configured.is_none() { select_column(names, Quantity::Date, "time_column", None)? } else { None };
    let indexes: Vec<_> = date.into_iter().chain(time).collect();
    if indexes.is_empty() {
        return Err(format!("none of {names:?} is a time; set time_column or sample_interval_s"));
    }
    Ok(indexes)
}

pub fn find_configured_voltages(names: &[String], configured: &[String]) -> Result<Vec<usize>, String> {
    match configured.len() {
        0 | 1 | 3 => configured.iter().map(|name| find_by_name(names, "voltage_columns", name)).collect(),
        count => Err(format!("voltage_columns has {count} names, expected 0, 1 or 3")),
    }
}

fn select_voltages(names: &[String], configured: Option<&[String]>) -> Result<Vec<usize>, String> {
    const KEY: &str = "voltage_columns";
    if let Some(configured) = configured {
        return find_configured_voltages(names, configured);
    }
    let indexes = find_by_quantity(names, Quantity::Voltage);
    let selected = match indexes[..] {
        [] | [_] => Some(indexes.clone()),
        [first, second, third] => order_phases(names, [first, second, third]),
        _ => None,
    };
    let selected = selected.ok_or_else(|| describe_ambiguity(names, &indexes, KEY))?;
    selected.iter().try_for_each(|&index| check_qualifiers(&names[index], "voltage", KEY))?;
    Ok(selected)
}

/// Returns `indexes` in phase order, if their names differ in nothing but a phase label.
fn order_phases(names: &[String], indexes: [usize; 3]) -> Option<Vec<usize>> {
    let words = indexes.map(|index| split_words(&names[index]).concat());
    let find_phases = |prefix: &str, labels: &[&str; 3], suffix: &str| -> Option<Vec<usize>> {
        let find_phase = |label| words.iter().position(|word| *word == format!("{prefix}{label}{suffix}"));
        labels.iter().map(|label| Some(indexes[find_phase(label)?])).collect()
    };
    PHASE_LABELS.iter().find_map(|labels| {
        let mut matches = labels.iter().flat_map(|label| words[0].match_indices(label));
        matches.find_map(|(start, label)| find_phases(&words[0][..start], labels, &words[0][start + label.len()..]))
    })
}

fn check_qualifiers(name: &str, quantity: &str, key: &str) -> Result<(), String> {
    let lowercase_name = name.to_lowercase();
    let is_prefix = |qualifier: &&str| {
        ["volt", "freq"].iter().any(|stem| lowercase_name.starts_with(&format!("{qualifier}{stem}")))
    };
    if split_words(name).iter().any(|word| QUALIFIERS.contains(&&**word)) || QUALIFIERS.iter().any(is_prefix) {
        return Err(format!("column {name:?} may not be the measured {quantity} of the grid; set {key}"));
    }
    Ok(())
}

fn describe_ambiguity(names: &[String], indexes: &[usize], key: &str) -> String {
    let candidates: Vec<_> = indexes.iter().map(|&index| &names[index]).collect();
    format!("columns {candidates:?} are ambiguous; set {key}")
}
