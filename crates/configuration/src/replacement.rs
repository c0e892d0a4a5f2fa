//! Creates the key of a new node, or of a node whose host is replaced.

use crate::address::split_addresses;
use crate::configuration::is_valid_name;
use crate::file_edits::LockedText;
use crate::keys::{draw_secret_key, format_public_key, get_key_path, write_key_file};
use crate::{Address, Configuration};
use anyhow::{Context, Result, ensure};
use quorumloop_node::sync_parent_directory;
use quorumloop_wire::PublicKey;
use std::fs;
use std::path::{Path, PathBuf};
use toml_edit::{DocumentMut, Item, Value};

/// Replaces the string and keeps the comment after it.
fn replace_string(item: &mut Item, text: String) {
    let mut value = Value::from(text);
    *value.decor_mut() = item.as_value().map(|old| old.decor().clone()).unwrap_or_default();
    *item = value.into();
}

/// Returns the tables of `item[key]`, which is an array of tables in either notation.
fn list_tables<'a>(item: &'a Item, key: &str) -> impl Iterator<Item = (usize, &'a Item)> {
    let array = item.get(key);
    (0..).map_while(move |index| Some((index, array?.get(index)?)))
}

fn find_node_table<'a>(document: &'a mut DocumentMut, name: &str) -> Option<&'a mut Item> {
    let has_name = |table: &Item| table.get("name").and_then(Item::as_str) == Some(name);
    let find_index = |item, key| list_tables(item, key).find(|(_, table)| has_name(table)).map(|(index, _)| index);
    let root = document.as_item();
    if let Some(index) = find_index(root, "replica") {
        return Some(&mut document["replica"][index]);
    }
    let (site_index, element) = list_tables(root, "site").find_map(|(site_index, site)| {
        let element = ["sensor", "actuator"].into_iter().find_map(|key| Some((key, find_index(site, key)?)));
        (element.is_some() || site.get("actuator").is_some_and(has_name)).then_some((site_index, element))
    })?;
    let site = &mut document["site"][site_index];
    Some(match element {
        Some((key, index)) => &mut site[key][index],
        None => &mut site["actuator"],
    })
}

/// Writes the key of the node `name` beside the configuration file `path`, which need not have that node yet. Returns the
/// key's path and its public part. An existing key is an error.
pub fn create_node_key(path: &Path, name: &str) -> Result<(PathBuf, PublicKey)> {
    ensure!(is_valid_name(name), "the node name {name:?} must be 1 to 64 letters, digits, - or _");
    fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (key_path, secret_key) = (get_key_path(&path.with_file_name(""), name), draw_secret_key()?);
    write_key_file(&key_path, &secret_key)?;
    sync_parent_directory(&key_path).with_context(|| format!("cannot write {}", key_path.display()))?;
    Ok((key_path, secret_key.derive_public_key()))
}

/// Edits the configuration file, and returns the path of the new key. An old key there is renamed, not overwritten.
pub fn replace_node(configuration: &Configuration, name: &str, address: Option<&str>) -> Result<PathBuf> {
    let (node, secret_key) = (configuration.get_node_by_name(name)?, draw_secret_key()?);
    let mut document: DocumentMut = configuration.text.parse()?;
    let table = find_node_table(&mut document, name).with_context(|| format!("{name} has no table"))?;
    replace_string(&mut table["public_key"], format_public_key(&secret_key.derive_public_key()));
    if let Some(addresses) = address.map(split_addresses).transpose()? {
        let (count, network_count) = (addresses.len(), node.list_addresses().count());
        ensure!(
            count == network_count,
            "{name} needs {network_count} address(es), as HOST or HOST/SECOND_HOST, and got {count}"
        );
        for ((key, old), (host, port)) in
            ["address", "second_address"].into_iter().zip(node.list_addresses()).zip(addresses)
        {
            replace_string(&mut table[key], Address { host, port: port.unwrap_or(old.port) }.to_string());
        }
    }
    let (text, path) = (document.to_string(), &configuration.path);
    configuration.parse_revision(&text)?;

    let file = LockedText::lock_path(path)?;
    let key_path = get_key_path(&configuration.get_directory(), name);
    let get_retired_path =
        |key: PublicKey| key_path.with_extension(format!("{}.retired", hex::encode(&key.signing[..4])));
    // An interrupted replacement has already retired the configured key.
    let retired_paths = [node.public_key, secret_key.derive_public_key()].map(get_retired_path);
    let retired_path = retired_paths.iter().find(|path| !path.exists());
    let retired_path = retired_path
        .with_context(|| format!("{} exists, and a key is never overwritten", retired_paths[1].display()))?;
    if key_path.exists() {
        fs::rename(&key_path, retired_path).with_context(|| format!("cannot rename {}", key_path.display()))?;
    }
    let result = write_key_file(&key_path, &secret_key).and_then(|()| {
        sync_parent_directory(&key_path).with_context(|| format!("cannot write {}", key_path.display()))?;
        file.replace_text(&configuration.text, &text)
    });
    if result.is_err() && !fs::read(path).is_ok_and(|bytes| bytes == text.as_bytes()) {
        // If that fails too, the next replacement still works.
        _ = fs::rename(retired_path, &key_path).or_else(|_| fs::remove_file(&key_path));
    }
    result.map(|()| key_path)
}
