//! Finds columns by their names.

/// Splits a column name into lowercase words, also where a capital follows two lowercase letters: `TimeMs`, but not `kV`.
pub fn split_words(name: &str) -> Vec<String> {
    let (mut spaced, mut lowercase_count) = (String::new(), 0);
    for character in name.chars() {
        if character.is_uppercase() && lowercase_count >= 2 {
            spaced.push(' ');
        }
        lowercase_count = if character.is_lowercase() { lowercase_count + 1 } else { 0 };
        // An undecodable byte is a letter, so that the unit of microseconds in Latin-1 does not become `s`.
        let is_letter = character.is_alphanumeric() || character == char::REPLACEMENT_CHARACTER;
        spaced.push(if is_letter { character } else { ' ' });
    }
    spaced.split_whitespace().map(str::to_lowercase).collect()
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

pub fn list_names<'a>(names: &'a [String], indexes: &[usize]) -> Vec<&'a str> {
    indexes.iter().map(|&index| &*names[index]).collect()
}
