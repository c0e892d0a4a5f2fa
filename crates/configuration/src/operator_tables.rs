//! Adds and removes the tables `[[operator]]` of a configuration file.

use crate::Configuration;
use crate::file_edits::LockedText;
use crate::keys::{OPERATOR_NAME, draw_secret_key, format_public_key, get_key_path, write_key_file};
use crate::operators::Permission;
use anyhow::{Context, Result, ensure};
use quorumloop_node::sync_parent_directory;
use std::path::PathBuf;
use toml_edit::{Array, ArrayOfTables, DocumentMut, Item, Table, value};

const TABLE_NAME: &str = "operator";

/// Returns the text of `file` with its tables changed by `edit`, if that is a valid revision of `configuration`.
fn edit_tables(
    configuration: &Configuration,
    file: &LockedText,
    edit: impl FnOnce(&mut ArrayOfTables) -> Result<()>,
) -> Result<String> {
    let mut document: DocumentMut = file.text.parse()?;
    let mut tables = document.remove(TABLE_NAME).and_then(|item| item.into_array_of_tables().ok()).unwrap_or_default();
    edit(&mut tables)?;
    document.insert(TABLE_NAME, Item::ArrayOfTables(tables));
    let text = document.to_string();
    configuration.parse_revision(&text).map(|_| text)
}

/// Creates a key that may do `actions` on `sites`, or on all if that is empty. Returns the path of its secret part.
pub fn add_operator(
    configuration: &Configuration,
    name: &str,
    sites: &[String],
    actions: &[Permission],
) -> Result<PathBuf> {
    let (secret_key, mut table) = (draw_secret_key()?, Table::new());
    table["name"] = value(name);
    table["public_key"] = value(format_public_key(&secret_key.derive_public_key()));
    if !sites.is_empty() {
        table["sites"] = value(Array::from_iter(sites));
    }
    table["actions"] = value(Array::from_iter(actions.iter().map(|action| action.get_name())));
    let file = LockedText::lock_path(&configuration.path)?;
    let text = edit_tables(configuration, &file, |tables| {
        tables.push(table);
        Ok(())
    })?;
    let key_path = get_key_path(&configuration.get_directory(), name);
    write_key_file(&key_path, &secret_key)?;
    sync_parent_directory(&key_path).with_context(|| format!("cannot write {}", key_path.display()))?;
    file.replace_text(&file.text, &text).map(|()| key_path)
}

/// Removes the table of the key `name`.
pub fn remove_operator(configuration: &Configuration, name: &str) -> Result<()> {
    ensure!(name != OPERATOR_NAME, "the main key can only be replaced, by editing operator_public_key");
    let remove_table = |tables: &mut ArrayOfTables| {
        let index = tables.iter().position(|table| table.get("name").and_then(Item::as_str) == Some(name));
        tables.remove(index.with_context(|| format!("{} has no key {name:?}", configuration.path.display()))?);
        Ok(())
    };
    let file = LockedText::lock_path(&configuration.path)?;
    file.replace_text(&file.text, &edit_tables(configuration, &file, remove_table)?)
}
