//! Decides which changes of a site's loops a running gateway can follow, and which loops can be commissioned beside it.

use crate::configuration::{EquipmentGroup, list_equipment};
use crate::records::format_loop_name;
use anyhow::{Result, ensure};
use quorumloop_configuration::management::{Request, send_request};
use quorumloop_configuration::settings::SettingsFile;
use quorumloop_configuration::{Configuration, NodeConfiguration, Site};
use quorumloop_daemon::Daemon;
use quorumloop_wire::{LoopId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use toml::Value;

pub const TABLE_KEY: &str = "sunspec";
/// The keys of a table that have an entry for each loop.
const LOOP_KEYS: [&str; 2] = ["addresses", "unit_ids"];

/// What identifies a loop's equipment.
#[derive(PartialEq, Serialize, Deserialize)]
struct LoopEquipment {
    /// `SITE_ID/NAME`.
    name: String,
    /// One for each table, with whether the table has setpoints.
    endpoints: Vec<(String, bool)>,
}

impl LoopEquipment {
    /// Loops may share equipment that they only read.
    fn conflicts_with(&self, other: &Self) -> bool {
        self.name == other.name || self.endpoints.iter().any(|entry| entry.1 && other.endpoints.contains(entry))
    }
}

/// Returns the loops of the site that has the sensor or actuator node `node_id`, each with its index in the site.
fn list_loops(configuration: &Configuration, node_id: NodeId) -> Result<BTreeMap<LoopId, (usize, LoopEquipment)>> {
    let mut groups = list_equipment(configuration)?;
    groups.retain(|group| group.site.actuator == node_id || group.site.to_device().has_sensor(node_id));
    let describe_loop = |(index, &loop_id): (usize, &LoopId)| {
        let describe_endpoint =
            |group: &EquipmentGroup| (group.endpoints[index].to_string(), !group.setpoints.is_empty());
        let (name, endpoints) = (format_loop_name(&groups[0], index), groups.iter().map(describe_endpoint).collect());
        (loop_id, (index, LoopEquipment { name, endpoints }))
    };
    Ok(groups.first().iter().flat_map(|group| &group.site.loops).enumerate().map(describe_loop).collect())
}

/// Returns what all loops of the node's site have in common: the tables without [`LOOP_KEYS`].
fn get_common_settings(configuration: &Configuration, node: &NodeConfiguration) -> Result<Vec<Value>> {
    let site_tables = SettingsFile::parse_text(&configuration.text)?.find_equipment_tables(node).unwrap_or_default();
    let mut tables = site_tables.get(TABLE_KEY).and_then(Value::as_array).cloned().unwrap_or_default();
    tables.iter_mut().filter_map(Value::as_table_mut).for_each(|it| it.retain(|key, _| !LOOP_KEYS.contains(&key)));
    Ok(tables)
}

/// Returns the site indexes of the loops that `next` adds. The error says why `node` must restart instead.
pub fn list_added_loops(running: &Configuration, next: &Configuration, node: &NodeConfiguration) -> Result<Vec<usize>> {
    ensure!(
        get_common_settings(running, node)? == get_common_settings(next, node)?,
        "a table [[site.sunspec]] of its site changes"
    );
    let (running_loops, mut added_indexes) = (list_loops(running, node.id)?, Vec::new());
    for (loop_id, (index, equipment)) in list_loops(next, node.id)? {
        let name = &equipment.name;
        if let Some((_, former)) = running_loops.get(&loop_id) {
            ensure!(*former == equipment, "the name or an address of {name} changes, which also needs commissioning");
        } else {
            let is_free = !running_loops.values().any(|(_, former)| former.conflicts_with(&equipment));
            ensure!(is_free, "{name} takes the name or the equipment of a loop that still runs");
            added_indexes.push(index);
        }
    }
    Ok(added_indexes)
}

/// Returns whether the node `node_name` takes `next` without a restart and with the same equipment.
pub fn keeps_node_running(running: &Configuration, next: &Configuration, node_name: &str) -> Result<bool> {
    let Some(&node_id) = running.plan.node_ids.get(node_name) else { return Ok(false) };
    let node = running.get_node(node_id);
    let (former_settings, settings) = (SettingsFile::parse_text(&running.text)?, SettingsFile::parse_text(&next.text)?);
    Ok(next.plan.node_ids.get(node_name) == Some(&node.id)
        && running.cluster.find_restart_cause(&next.cluster, node.id).is_none()
        && former_settings.find_restart_setting(&settings, node, None)?.is_none()
        && list_loops(running, node.id)? == list_loops(next, node.id)?)
}

#[derive(Serialize, Deserialize)]
struct LoopsRequest;

impl Request for LoopsRequest {
    const NAME: &'static str = "sunspec_loops";
    type Response = Vec<LoopEquipment>;
}

/// Lets an actuator node tell which equipment it drives.
pub fn add_loop_handler(daemon: &mut Daemon) {
    let (read_configuration, node_id) = (daemon.create_configuration_reader(), daemon.node.id);
    daemon.handlers.add_handler(move |LoopsRequest| {
        Ok(list_loops(&read_configuration(), node_id)?.into_values().map(|(_, equipment)| equipment).collect())
    });
}

/// True if the actuator node of `site` answers within `timeout` that it has neither one of `loops` nor their equipment.
pub fn lacks_loops(
    configuration: &Configuration,
    site: &Site,
    loops: &BTreeSet<LoopId>,
    timeout: Duration,
) -> Result<bool> {
    let mut selected = list_loops(configuration, site.actuator)?;
    selected.retain(|loop_id, _| loops.contains(loop_id));
    let response = send_request(configuration, configuration.get_node(site.actuator), &LoopsRequest, timeout);
    Ok(response.is_ok_and(|running_loops| {
        !selected.values().any(|(_, equipment)| running_loops.iter().any(|other| other.conflicts_with(equipment)))
    }))
}
