//! A sensor node that runs a gateway runs no other device, so the gateways together must supply all its channels.

use anyhow::{Context, Result, ensure};
use quorumloop_configuration::{Configuration, Site};
use quorumloop_files::toml_file::parse_toml;
use quorumloop_wire::NodeId;
use serde::Deserialize;
use std::collections::BTreeSet;
use toml::{Table, Value};

const GATEWAY_KEYS: [&str; 2] = ["sunspec", "iec61850"];

#[derive(Deserialize)]
struct RootTable {
    site: Vec<Table>,
}

pub fn find_index<'a>(name: &str, names: impl Iterator<Item = &'a str>) -> Result<usize> {
    let names: Vec<_> = names.collect();
    let index = names.iter().position(|&known_name| known_name == name);
    index.with_context(|| format!("the controller has none of that name, expected one of: {}", names.join(", ")))
}

/// `value` is an array of tables with `channels`, or a table of such arrays.
fn collect_channel_names(value: &Value, names: &mut Vec<String>) {
    let arrays = value.as_table().into_iter().flat_map(Table::values).chain([value]).filter_map(Value::as_array);
    let tables = arrays.flatten().filter_map(|table| table.get("channels")?.as_table());
    names.extend(tables.flat_map(Table::keys).cloned());
}

/// Returns, for each site, the channels' names in the tables of all gateways.
pub fn list_mapped_channels(configuration: &Configuration) -> Result<Vec<Vec<String>>> {
    let list_names = |site: &Table| {
        let mut names = Vec::new();
        GATEWAY_KEYS.iter().filter_map(|&key| site.get(key)).for_each(|value| collect_channel_names(value, &mut names));
        names
    };
    Ok(parse_toml::<RootTable>(&configuration.text).map_err(anyhow::Error::msg)?.site.iter().map(list_names).collect())
}

/// Returns the indexes of the channels that the node `node_id` sends for `site`.
pub fn list_supplied_channels(configuration: &Configuration, site: &Site, node_id: NodeId) -> BTreeSet<usize> {
    let (sources, device) = (&configuration.cluster.program.get_description().sources, site.to_device());
    let sources = sources.iter().enumerate().filter(|&(index, _)| device.is_supplier(index, node_id));
    sources.flat_map(|(_, source)| source.channel_indexes.clone()).collect()
}

/// `mapped_names` is the entry of `site` in [`list_mapped_channels`].
pub fn check_channel_coverage(configuration: &Configuration, site: &Site, mapped_names: &[String]) -> Result<()> {
    let (program, mut mapped_indexes) = (&configuration.cluster.program, BTreeSet::new());
    let channels = &program.get_description().channels;
    for name in mapped_names {
        let index = find_index(name, channels.iter().map(|channel| &*channel.name));
        ensure!(
            mapped_indexes.insert(index.with_context(|| format!("channel {name}"))?),
            "two tables have the channel {name}"
        );
    }
    for node_id in site.to_device().get_sensors() {
        let indexes = list_supplied_channels(configuration, site, node_id);
        let missing = indexes.difference(&mapped_indexes).filter(|&&index| program.is_channel_used(index));
        let missing = missing.map(|&index| &channels[index]).filter(|channel| channel.feedback_setpoint.is_none());
        let names: Vec<_> = missing.map(|channel| &*channel.name).collect();
        let is_complete = names.is_empty() || indexes.is_disjoint(&mapped_indexes);
        ensure!(is_complete, "the controller needs these channels too: {}", names.join(", "));
    }
    Ok(())
}
