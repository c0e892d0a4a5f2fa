//! Compares two versions of a configuration file, as one node sees them, and takes over what a running node can apply.
//!
//! It works on the TOML tables, so a key that is added to the file format needs a restart unless it is listed here.

use super::plan::AppliedTable;
use super::{DEFAULT_DATA_DIRECTORY, DEFAULT_RECORDING_BUDGET_MIB};
use crate::{NodeConfiguration, NodeKind};
use anyhow::Result;
use quorumloop_controller::RideThroughSettings;
use quorumloop_engine::hash_state;
use quorumloop_files::cluster_keys::DEFAULT_CANDIDATE_LIMIT;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use toml::{Table, Value};

/// The keys of a node's table that the other nodes either apply while running or do not use.
const PEER_KEYS: [&str; 8] =
    ["address", "second_address", "public_key", "metrics_address", "worker_count", "polling", "cores", "device"];
/// The keys of the root table and of a site's table whose values are in the descriptors.
const PLANNED_KEYS: [&str; 7] =
    ["applied", "controller", "period_us", "delay_bound_us", "sensor_delay_us", "loops", "loop_count"];
/// The entries of [`NodeSettings`] that only the descriptors and the parameters give a meaning to.
const PLANNED_SETTINGS: [&str; 6] = [
    "generation of the descriptors",
    "sites_per_shard",
    "set of parameters",
    "list of replicas",
    "list of sites",
    "set of addresses",
];
/// The keys of a site's table that concern no device.
const PLANNED_SITE_KEYS: [&str; 10] = [
    "name",
    "id",
    "loops",
    "loop_count",
    "shard_count",
    "shard_size",
    "parameters",
    "loop_parameters",
    "sensor",
    "actuator",
];
const RECORDING_BUDGET_KEY: &str = "recording_budget_mib";
/// The top-level keys that every kind of node applies while running, or does not use.
const COMMON_RELOADABLE_KEYS: [&str; 2] = ["telemetry", "operator"];
/// Longer values are keys or hashes, whose start identifies them.
const SHOWN_LENGTH_MAX: usize = 40;

/// The top-level keys that a node of `kind` either applies while running or does not use.
fn list_reloadable_keys(kind: NodeKind) -> &'static [&'static str] {
    match kind {
        NodeKind::Replica => &["operator_public_key", "ride_through"],
        NodeKind::Sensor => {
            &["operator_public_key", "ride_through", "candidate_limit", "early_votes", "step_timeout_us"]
        }
        NodeKind::Actuator => &["operator_public_key", "candidate_limit", "step_timeout_us"],
    }
}

/// The value of each setting that concerns one node, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeSettings(BTreeMap<String, String>);

#[derive(Clone, Copy)]
pub struct Difference<'a> {
    pub name: &'a str,
    pub running: &'a str,
    pub configured: &'a str,
}

impl Difference<'_> {
    /// True if neither a reload nor a restart removes it.
    pub fn needs_apply(&self) -> bool {
        PLANNED_SETTINGS.contains(&self.name) && self.name != "set of addresses"
    }
}

impl NodeSettings {
    fn insert_value(&mut self, name: &str, value: &Value) {
        let text = match value {
            Value::Table(table) => {
                return table.iter().for_each(|(key, value)| self.insert_value(&format!("{name}.{key}"), value));
            }
            Value::Array(values) if values.iter().all(Value::is_table) => {
                return (1..).zip(values).for_each(|(number, it)| self.insert_value(&format!("{name}.{number}"), it));
            }
            Value::String(text) => text.clone(),
            Value::Float(number) => number.to_string(),
            _ => value.to_string(),
        };
        self.0.insert(name.into(), text);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_differences<'a>(&'a self, configured: &'a Self) -> Vec<Difference<'a>> {
        let names: BTreeSet<_> = self.0.keys().chain(configured.0.keys()).collect();
        let get_value = |settings: &'a Self, name| {
            let value = settings.0.get(name).map_or("unset", String::as_str);
            value.get(..SHOWN_LENGTH_MAX).filter(|_| !value.contains(['/', ' '])).unwrap_or(value)
        };
        let names = names.into_iter().filter(|&name| self.0.get(name) != configured.0.get(name));
        names
            .map(|name| Difference { name, running: get_value(self, name), configured: get_value(configured, name) })
            .collect()
    }
}

fn list_tables(value: &mut Value) -> Vec<&mut Table> {
    match value {
        Value::Array(values) => values.iter_mut().filter_map(Value::as_table_mut).collect(),
        _ => value.as_table_mut().into_iter().collect(),
    }
}

fn list_node_tables(root: &mut Table) -> Vec<&mut Table> {
    let tables = root.iter_mut().flat_map(|(key, value)| match &**key {
        "replica" | "sensor" | "actuator" => list_tables(value),
        "site" => list_tables(value).into_iter().flat_map(list_node_tables).collect(),
        _ => Vec::new(),
    });
    tables.collect()
}

const GATEWAY_KEYS: [&str; 2] = ["sunspec", "iec61850"];

/// The tables of a site's gateways concern only its sensor and actuator nodes, so each of those gets their hash instead.
fn move_gateway_tables(root: &mut Table) {
    for site in root.get_mut("site").map(list_tables).unwrap_or_default() {
        for key in GATEWAY_KEYS {
            let Some(tables) = site.remove(key) else { continue };
            let hash = format!("hash {:016x}", hash_state(tables.to_string().as_bytes()));
            list_node_tables(site).into_iter().for_each(|table| _ = table.insert(key.into(), hash.clone().into()));
        }
    }
}

/// Removes the parameters from each site's table, and returns them in the order of the sites.
fn take_parameters(root: &mut Table) -> Value {
    let sites = root.get_mut("site").map(list_tables).unwrap_or_default();
    let take_tables = |site: &mut Table| {
        Table::from_iter(["parameters", "loop_parameters"].into_iter().filter_map(|key| site.remove_entry(key)))
    };
    let tables = sites.into_iter().map(take_tables).enumerate().filter(|(_, tables)| !tables.is_empty());
    Table::from_iter(tables.map(|(index, tables)| (index.to_string(), tables.into()))).into()
}

/// Gives each setting of a named operator key a name of its own, such as `operator.alice.actions`.
fn name_operator_tables(root: &mut Table) {
    if let Some(operators) = root.get_mut("operator") {
        let name_table = |table: &mut Table| {
            let name = get_name(table);
            table.remove("name");
            (name, Value::from(std::mem::take(table)))
        };
        *operators = Table::from_iter(list_tables(operators).into_iter().map(name_table)).into();
    }
}

fn get_name(node_table: &Table) -> String {
    node_table.get("name").and_then(Value::as_str).unwrap_or_default().into()
}

fn copy_keys(source: &Table, target: &mut Table, keys: &[&str]) {
    for &key in keys {
        match source.get(key) {
            Some(value) => target.insert(key.into(), value.clone()),
            None => target.remove(key),
        };
    }
}

/// One version of the file.
pub struct SettingsFile {
    root: Table,
    /// By name.
    node_tables: BTreeMap<String, Table>,
    /// All but those of a node's own table.
    common_settings: NodeSettings,
}

impl SettingsFile {
    pub fn parse_text(text: &str) -> Result<Self> {
        let root: Table = text.parse()?;
        let (mut remainder, mut node_tables) = (root.clone(), BTreeMap::new());
        move_gateway_tables(&mut remainder);
        // They have no effect, so removing them from a file needs no restart.
        remainder.retain(|key, _| !["short_votes", "carry_over"].contains(&key));
        let plan =
            remainder.remove("applied").map(|table| table.try_into::<AppliedTable>()?.parse_plan()).transpose()?;
        let generation = plan.map_or(0, |plan| plan.get_shard_generation());
        remainder.insert("generation of the descriptors".into(), generation.into());
        for table in list_node_tables(&mut remainder) {
            // Only `apply` reads it.
            table.remove("state");
            node_tables.insert(get_name(table), table.clone());
            table.retain(|key, _| !PEER_KEYS.contains(&key) && !GATEWAY_KEYS.contains(&key));
        }
        let defaults: [(_, Value); _] = [
            ("sensor_delay_us", 0.into()),
            ("candidate_limit", (DEFAULT_CANDIDATE_LIMIT as i64).into()),
            ("sites_per_shard", 1.into()),
            ("early_votes", false.into()),
            ("data_directory", DEFAULT_DATA_DIRECTORY.into()),
            (RECORDING_BUDGET_KEY, (DEFAULT_RECORDING_BUDGET_MIB as i64).into()),
        ];
        defaults.into_iter().for_each(|(key, value)| _ = remainder.entry(key).or_insert(value));
        if let Some(table) = remainder.get_mut("ride_through") {
            *table = Value::try_from(table.clone().try_into::<RideThroughSettings>()?)?;
        }
        let addresses: Vec<_> = node_tables
            .values()
            .flat_map(|table| ["address", "second_address"].map(|key| table.get(key).cloned()))
            .flatten()
            .collect();
        let lists = [
            ("set of parameters", Some(take_parameters(&mut remainder))),
            ("list of replicas", remainder.remove("replica")),
            ("list of sites", remainder.remove("site")),
            ("set of addresses", Some(addresses.into())),
        ];
        let mut common_settings = NodeSettings::default();
        name_operator_tables(&mut remainder);
        for (name, list) in lists {
            let hash = hash_state(list.map(|list| list.to_string()).unwrap_or_default().as_bytes());
            common_settings.0.insert(name.into(), format!("hash {hash:016x}"));
        }
        remainder.iter().for_each(|(key, value)| common_settings.insert_value(key, value));
        Ok(Self { root, node_tables, common_settings })
    }

    pub fn get_recording_budget_mib(&self) -> u64 {
        let budget_mib = self.root.get(RECORDING_BUDGET_KEY).and_then(Value::as_integer);
        budget_mib.map_or(DEFAULT_RECORDING_BUDGET_MIB, |budget_mib| budget_mib.clamp(0, 1 << 30) as u64)
    }

    pub fn list_settings(&self, node: &NodeConfiguration) -> NodeSettings {
        let mut settings = self.common_settings.clone();
        self.node_tables
            .get(&node.name)
            .into_iter()
            .flatten()
            .for_each(|(key, value)| settings.insert_value(key, value));
        settings
    }

    /// Returns the root table, each site's table and each node's table without the tables of the others, by a name prefix.
    fn split_tables(&self) -> BTreeMap<String, Table> {
        let (mut root, mut tables) = (self.root.clone(), BTreeMap::new());
        tables.extend(
            list_node_tables(&mut root).into_iter().map(|node| (format!("node {}: ", get_name(node)), node.clone())),
        );
        for site in root.get_mut("site").map(list_tables).unwrap_or_default() {
            let id = site.remove("id").and_then(|id| id.as_str().map(String::from)).unwrap_or(get_name(site));
            site.retain(|key, _| !["sensor", "actuator"].contains(&key));
            tables.insert(format!("site {id}: "), site.clone());
        }
        root.retain(|key, _| !["replica", "site"].contains(&key));
        name_operator_tables(&mut root);
        tables.insert(String::new(), root);
        tables
    }

    /// Returns the settings that no descriptor has, apart from those of sites and nodes that `other` lacks.
    pub fn list_unplanned_settings(&self, other: &Self) -> NodeSettings {
        let (other_tables, mut settings) = (other.split_tables(), NodeSettings::default());
        for (prefix, table) in self.split_tables().iter().filter(|&(prefix, _)| other_tables.contains_key(prefix)) {
            for (key, value) in table.iter().filter(|(key, _)| !PLANNED_KEYS.contains(&key.as_str())) {
                settings.insert_value(&format!("{prefix}{key}"), value);
            }
        }
        settings
    }

    /// Returns the tables of equipment of the site that has `node`.
    pub fn find_equipment_tables(&self, node: &NodeConfiguration) -> Option<Table> {
        let mut sites = self.root.get("site")?.as_array()?.iter().filter_map(Value::as_table).cloned();
        sites.find_map(|mut site| {
            let has_node = list_node_tables(&mut site).iter().any(|table| get_name(table) == node.name);
            site.retain(|key, _| !PLANNED_SITE_KEYS.contains(&key));
            has_node.then_some(site)
        })
    }

    /// Names a setting outside the descriptors in which `revision` differs, and which `node` reads only at its start. It
    /// skips the site's table `followed_key`.
    pub fn find_restart_setting(
        &self,
        revision: &Self,
        node: &NodeConfiguration,
        followed_key: Option<&str>,
    ) -> Result<Option<String>> {
        let [tables, revised_tables] =
            [self, revision].map(|file| file.find_equipment_tables(node).unwrap_or_default());
        let mut keys = tables.keys().chain(revised_tables.keys()).filter(|&key| followed_key != Some(key));
        if let Some(key) = keys.find(|&key| tables.get(key) != revised_tables.get(key)) {
            return Ok(Some(format!("its site's table `{key}`")));
        }
        let merged = Self::parse_text(&self.merge_reloadable_settings(revision, node)?)?;
        let (running, configured) = (merged.list_settings(node), revision.list_settings(node));
        let names = running.list_differences(&configured).into_iter().map(|difference| difference.name);
        Ok(names
            .into_iter()
            .find(|&name| !PLANNED_SETTINGS.contains(&name) && followed_key != Some(name))
            .map(String::from))
    }

    /// True if `other` has the same values of the top-level keys that a replica takes from a reload.
    pub fn has_same_reloadable_settings(&self, other: &Self) -> bool {
        let mut keys = list_reloadable_keys(NodeKind::Replica)
            .iter()
            .chain(&COMMON_RELOADABLE_KEYS)
            .chain([&RECORDING_BUDGET_KEY]);
        keys.all(|&key| self.root.get(key) == other.root.get(key))
    }

    /// Returns the text of this version, with those settings of `revision` that `node` can apply while it runs.
    pub fn merge_reloadable_settings(&self, revision: &Self, node: &NodeConfiguration) -> Result<String> {
        let mut root = self.root.clone();
        copy_keys(&revision.root, &mut root, list_reloadable_keys(node.kind));
        copy_keys(&revision.root, &mut root, &COMMON_RELOADABLE_KEYS);
        // Only turning the recording on or off needs a restart.
        if self.get_recording_budget_mib() > 0 && revision.get_recording_budget_mib() > 0 {
            copy_keys(&revision.root, &mut root, &[RECORDING_BUDGET_KEY]);
        }
        for table in list_node_tables(&mut root) {
            let name = get_name(table);
            if let Some(revised) = revision.node_tables.get(&name).filter(|_| name != node.name) {
                copy_keys(revised, table, &PEER_KEYS);
            }
        }
        Ok(toml::to_string(&root)?)
    }
}
