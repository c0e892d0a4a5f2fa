//! Compares a schedule's row of units with the units in the names of its columns. Nothing is converted.

const PREFIXES: [&str; 7] = ["", "m", "k", "g", "kilo", "mega", "giga"];
const BASE_UNITS: [&str; 13] = ["w", "var", "va", "wh", "hz", "v", "a", "pa", "bar", "pu", "%", "watt", "watts"];
/// A longer word is a description, and no symbol of another language.
const SYMBOL_LENGTH_MAX: usize = 4;

fn is_unit(word: &str) -> bool {
    PREFIXES.iter().filter_map(|prefix| word.strip_prefix(prefix)).any(|base| BASE_UNITS.contains(&base))
}

/// True if `cell` may give the column of the field `name`, such as `active_power_kw`, another unit than that name does.
pub(super) fn is_other_unit(name: &str, cell: &str) -> bool {
    let (name, cell) = (name.to_lowercase(), cell.to_lowercase().replace("p.u.", "pu"));
    let Some(unit) = name.rsplit_once('_').map(|(_, unit)| unit).filter(|unit| is_unit(unit)) else { return false };
    let words = cell.split(|letter: char| !letter.is_alphanumeric() && letter != '%').filter(|word| !word.is_empty());
    let is_symbol = |word: &str| is_unit(word) || word.starts_with(|letter: char| letter.is_ascii_digit());
    let ends_with_other_symbol =
        words.clone().next_back().is_some_and(|word| word.chars().count() <= SYMBOL_LENGTH_MAX)
            && words.clone().all(|word| word != unit);
    ends_with_other_symbol || words.clone().any(|word| word != unit && is_symbol(word))
}
