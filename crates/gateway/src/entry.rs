//! The notation that the entries of channels and of setpoints share.

use anyhow::{Result, anyhow, bail};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

/// A string stands for a table with only the key `point`.
pub fn parse_entry<Entry: DeserializeOwned>(entry: &Value) -> Result<Entry> {
    let table = match entry {
        Value::String(_) => Table::from_iter([("point".into(), entry.clone())]),
        Value::Table(table) => table.clone(),
        _ => bail!("the value is {entry}, expected a point's name in quotes, or a table"),
    };
    table.try_into().map_err(|error| anyhow!("{}", error.to_string().trim_end().replace('\n', " ")))
}
