//! Derives one file from those of replicas whose hosts differ in comments, or in settings such as `worker_count`.

use super::downloads::compute_plausible_size;
use crate::configuration::plan::has_initial_table;
use anyhow::{Context, Result};
use quorumloop_wire::WEAK_QUORUM_SIZE;
use std::collections::BTreeSet;
use toml::{Table, Value};

/// Returns the value that 2 of `values` have, or else the parts of a table or an array that 2 have.
fn merge_values(values: &[&Value]) -> Option<Value> {
    let is_confirmed = |value: &&&Value| values.iter().filter(|other| other == value).count() >= WEAK_QUORUM_SIZE;
    if let Some(&value) = values.iter().find(is_confirmed) {
        return Some(value.clone());
    }
    let tables = Vec::from_iter(values.iter().filter_map(|value| value.as_table()));
    if tables.len() >= WEAK_QUORUM_SIZE {
        return Some(merge_tables(&tables).into());
    }
    let arrays = Vec::from_iter(values.iter().filter_map(|value| value.as_array()));
    let merge_elements = |index| merge_values(&Vec::from_iter(arrays.iter().filter_map(|array| array.get(index))));
    (arrays.len() >= WEAK_QUORUM_SIZE).then(|| Vec::from_iter((0..).map_while(merge_elements)).into())
}

fn merge_tables(tables: &[&Table]) -> Table {
    let merge_entry = |key: &String| {
        let values = Vec::from_iter(tables.iter().filter_map(|table| table.get(key)));
        // A node's table needs an address. Responses are signed, so a false one can only leave that node unreachable.
        let address = values.last().filter(|_| key == "address" && values.len() >= WEAK_QUORUM_SIZE);
        Some((key.clone(), merge_values(&values).or_else(|| address.copied().cloned())?))
    };
    BTreeSet::from_iter(tables.iter().flat_map(|table| table.keys())).into_iter().filter_map(merge_entry).collect()
}

/// Returns a file with each setting that 2 of `texts` have, so that of a correct replica.
pub fn merge_texts(texts: &[String]) -> Result<String> {
    let mut sizes = Vec::from_iter(texts.iter().map(String::len));
    sizes.sort_unstable();
    let size_max = compute_plausible_size(*sizes.iter().nth_back(1).context("no 2 replicas have sent their file")?);
    let parse_table = |text: &String| {
        let mut table: Table = text.parse().ok()?;
        // The plan of generation 0 follows from the settings, but has a hash of the host's text.
        if has_initial_table(text) {
            table.remove("applied");
        }
        Some(table)
    };
    let tables = Vec::from_iter(texts.iter().filter(|text| text.len() <= size_max).filter_map(parse_table));
    Ok(toml::to_string(&merge_tables(&Vec::from_iter(&tables)))?)
}

#[cfg(test)]
mod tests {
    use super::merge_texts;

    #[test]
    fn one_replica_can_neither_add_nor_remove_a_setting() {
        let create_text = |count| format!("# {count}\nperiod = 2\n[[node]]\nname = 'a'\nworker_count = {count}");
        let false_text = "library = 'x'\n[[node]]\nname = 'b'\n[[node]]\naddress = 'c'".to_owned();
        let mut texts = [false_text, create_text(1), create_text(2)];
        for _ in 0..texts.len() {
            assert_eq!(merge_texts(&texts).unwrap().parse::<toml::Table>(), "period = 2\n[[node]]\nname = 'a'".parse());
            texts.rotate_left(1);
        }
    }
}
