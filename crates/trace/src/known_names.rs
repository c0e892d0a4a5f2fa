//! The names by which a column is selected without a key. Letter case, spaces and punctuation do not count.

use crate::TimeUnit;
use crate::columns::{split_unit, split_words};

const TIME_NAMES: &str =
    "t time timestamp datetime dtm seconds utc timeofday localtime unixtime elapsedtime relativetime";
const FREQUENCY_NAMES: &str = "f hz freq frequency gridfrequency systemfrequency linefrequency mainsfrequency";
const VOLTAGE_NAMES: &str = "v u vpu upu vrms urms volt volts voltage gridvoltage acvoltage linevoltage mainsvoltage";
/// What precedes the label of a phase in a name that ends with it.
const PHASE_PREFIXES: [&str; 6] = ["v", "u", "voltage", "voltagephase", "phasevoltage", "gridvoltage"];
const VOLTAGE_UNITS: &str = "v kv mv volt volts kilovolt kilovolts pu perunit percent pct rms vrms kvrms rmsv rmskv";
const LINE_TO_NEUTRAL_LABELS: [[&str; 3]; 7] = [
    ["a", "b", "c"],
    ["an", "bn", "cn"],
    ["l1", "l2", "l3"],
    ["l1n", "l2n", "l3n"],
    ["1", "2", "3"],
    ["r", "s", "t"],
    ["r", "y", "b"],
];
const LINE_TO_LINE_LABELS: [[&str; 3]; 8] = [
    ["ab", "bc", "ca"],
    ["ab", "cb", "ac"],
    ["12", "23", "31"],
    ["21", "32", "13"],
    ["12", "32", "13"],
    ["l12", "l23", "l31"],
    ["l1l2", "l2l3", "l3l1"],
    ["rs", "st", "tr"],
];

fn is_listed(list: &str, name: &str) -> bool {
    list.split(' ').any(|entry| entry == name)
}

/// Returns whether `label` is a name that `is_name` accepts, alone or followed by units that `is_unit` accepts. A row
/// of units may repeat the one in a name.
fn match_label(label: &str, is_name: impl Fn(&str) -> bool, is_unit: impl Fn(&str) -> bool) -> bool {
    let words = split_words(label);
    (1..=words.len()).any(|word_count| {
        let (name, unit) = words.split_at(word_count);
        is_name(&name.concat()) && (unit.iter().all(|word| is_unit(word)) || is_unit(&unit.concat()))
    })
}

/// Brackets may hold any unit, format or time zone, because the cells decide how a time is read.
pub fn is_time(name: &str) -> bool {
    let is_unit = |unit: &str| TimeUnit::parse_word(unit).is_some() || is_listed("utc local", unit);
    match_label(split_unit(name).0, |name| is_listed(TIME_NAMES, name), is_unit)
}

pub fn is_date(name: &str) -> bool {
    split_words(split_unit(name).0) == ["date"]
}

pub fn is_frequency(label: &str) -> bool {
    match_label(label, |name| is_listed(FREQUENCY_NAMES, name), |unit| unit == "hz")
}

/// Also accepts the voltage of one phase.
pub fn is_voltage(label: &str) -> bool {
    let mut phases = LINE_TO_NEUTRAL_LABELS.iter().chain(&LINE_TO_LINE_LABELS).flatten();
    match_label(label, |name| is_listed(VOLTAGE_NAMES, name), |unit| is_listed(VOLTAGE_UNITS, unit))
        || phases.any(|phase| is_phase_voltage(label, phase))
}

pub fn is_phase_voltage(label: &str, phase: &str) -> bool {
    let is_name = |name: &str| match name.strip_suffix("voltage") {
        Some(start) => matches!(start.strip_suffix(phase), Some("" | "phase")),
        None => name.strip_suffix(phase).is_some_and(|prefix| PHASE_PREFIXES.contains(&prefix)),
    };
    match_label(label, is_name, |unit| is_listed(VOLTAGE_UNITS, unit))
}

/// Returns three of `columns` in phase order, or else two line-to-line voltages. Returns `None` if there is no such set,
/// or a phase has several columns. `has_phase` takes a column and a label in lowercase.
pub fn find_phases(columns: &[usize], has_phase: impl Fn(usize, &str) -> bool) -> Option<Vec<usize>> {
    let triples = LINE_TO_NEUTRAL_LABELS.iter().chain(&LINE_TO_LINE_LABELS).map(|labels| labels.to_vec());
    let pairs = LINE_TO_LINE_LABELS
        .iter()
        .flat_map(|&[first, second, third]| [vec![first, second], vec![second, third], vec![third, first]]);
    let list_columns = |phase: &str| Vec::from_iter(columns.iter().copied().filter(|&column| has_phase(column, phase)));
    let mut sets = triples.chain(pairs).map(|labels| Vec::from_iter(labels.into_iter().map(list_columns)));
    let set = sets.find(|set| set.iter().all(|columns| !columns.is_empty()))?;
    set.iter().all(|columns| columns.len() == 1).then(|| set.concat())
}
