//! Gives a replica a new key, and optionally a new address, when its host is replaced.

use crate::address::split_address;
use crate::keys::{draw_secret_key, format_public_key, get_key_path, write_key_file};
use crate::{Address, Configuration, NodeKind};
use anyhow::{Context, Result, ensure};
use std::path::PathBuf;
use toml_edit::{DocumentMut, Item, Value};

/// Replaces the string and keeps the comment after it.
fn replace_string(item: &mut Item, text: String) {
    let mut value = Value::from(text);
    *value.decor_mut() = item.as_value().map(|old| old.decor().clone()).unwrap_or_default();
    *item = value.into();
}

/// Edits the configuration file, and returns the path of the new key. An old key there is renamed, not overwritten.
pub fn replace_replica(configuration: &Configuration, name: &str, address: Option<&str>) -> Result<PathBuf> {
    let (node, secret_key) = (configuration.get_node_by_name(name)?, draw_secret_key()?);
    ensure!(node.kind == NodeKind::Replica, "the kind of {name} is {}, expected replica", node.kind);
    let index =
        configuration.nodes[..usize::from(node.id)].iter().filter(|other| other.kind == NodeKind::Replica).count();
    let mut document: DocumentMut = configuration.text.parse()?;
    let table = &mut document["replica"][index];
    replace_string(&mut table["public_key"], format_public_key(&secret_key.derive_public_key()));
    if let Some((host, port)) = address.map(split_address).transpose()? {
        replace_string(&mut table["address"], Address { host, port: port.unwrap_or(node.address.port) }.to_string());
    }
    let (text, path) = (document.to_string(), &configuration.path);
    configuration.parse_revision(&text)?;

    let key_path = get_key_path(&configuration.get_directory(), name);
    if key_path.exists() {
        let old_path = key_path.with_extension(format!("{}.retired", hex::encode(&node.public_key.signing[..4])));
        ensure!(!old_path.exists(), "{} exists, and a key is never overwritten", old_path.display());
        std::fs::rename(&key_path, old_path).with_context(|| format!("cannot rename {}", key_path.display()))?;
    }
    write_key_file(&key_path, &secret_key)?;
    quorumloop_node::write_atomically(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(key_path)
}
