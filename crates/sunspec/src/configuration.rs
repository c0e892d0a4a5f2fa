//! Reads and validates the `[[site.sunspec]]` tables.

use crate::channels::{ChannelMapping, ModelMapping};
use crate::function::Function;
use crate::points::{BATTERY_MODEL_IDS, Point, find_point};
use crate::setpoints::SetpointMapping;
use crate::switch::Switch;
use crate::transport::Endpoint;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_configuration::{Address, Configuration, Site};
use quorumloop_controller::{Description, Program};
use quorumloop_files::toml_file::{check_range, parse_toml};
use quorumloop_gateway::{ChannelLimits, check_channel_coverage, find_index, list_mapped_channels};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use toml::{Spanned, Value};

const DEFAULT_INTERVAL_MS: u32 = 40;
const DEFAULT_TIMEOUT_MS: u32 = 500;
const DEFAULT_REVERT_TIMEOUT_S: u32 = 3;
const DEFAULT_HEARTBEAT_TIMEOUT_S: u32 = 3;
const DEFAULT_OPENING_DELAY_MS: u32 = 200;
/// The equipment's own responses to the grid, each with the measurement that it changes.
pub(crate) const GRID_MODELS: [(u16, &str); 4] = [(705, "Var"), (706, "W"), (711, "W"), (712, "Var")];
/// The entry of a setpoint that no point takes.
const UNUSED: &str = "unused";

#[derive(Deserialize)]
struct RootTable {
    site: Vec<SiteTable>,
}

#[derive(Deserialize)]
struct SiteTable {
    loops: Option<Vec<String>>,
    #[serde(default)]
    sunspec: Vec<GroupTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupTable {
    addresses: Vec<Address>,
    unit_ids: Option<Vec<u8>>,
    interval_ms: Option<u32>,
    timeout_ms: Option<u32>,
    revert_timeout_s: Option<Spanned<u32>>,
    heartbeat_timeout_s: Option<u32>,
    opening_delay_ms: Option<u32>,
    local_control: Option<Vec<&'static Point>>,
    #[serde(default)]
    grid_models: Vec<u16>,
    #[serde(default)]
    scan_addresses: BTreeSet<u16>,
    #[serde(default)]
    channels: BTreeMap<String, Spanned<Value>>,
    #[serde(default)]
    setpoints: BTreeMap<String, Spanned<Value>>,
}

/// One `[[site.sunspec]]` table: a piece of equipment for each loop of a site, all with the same mapping.
pub struct EquipmentGroup {
    pub site: Site,
    /// One for each of the site's `loops`.
    pub(crate) endpoints: Vec<Endpoint>,
    pub(crate) interval: Duration,
    pub(crate) request_timeout: Duration,
    pub(crate) heartbeat_timeout: Option<Duration>,
    pub(crate) revert_timeout_s: Option<u32>,
    pub(crate) opening_delay: Duration,
    /// `None` selects all that the equipment implements.
    pub(crate) local_control: Option<Vec<&'static Point>>,
    /// The equipment's own grid functions that may be enabled beside the controller.
    pub(crate) grid_model_ids: Vec<u16>,
    /// Where commissioning continues the list of models behind an unreadable one.
    pub(crate) scan_addresses: BTreeSet<u16>,
    pub(crate) channels: Vec<ChannelMapping>,
    pub(crate) setpoints: Vec<SetpointMapping>,
    pub(crate) unused_setpoint_indexes: Vec<usize>,
}

/// The lists of `table` have the order of `loop_names`, the site's key `loops`.
fn list_endpoints(table: &GroupTable, site: &Site, loop_names: Option<&[String]>) -> Result<Vec<Endpoint>> {
    let (unit_ids, loop_count) = (table.unit_ids.as_deref().unwrap_or(&[1]), site.loops.len());
    for (key, count) in [("addresses", table.addresses.len()), ("unit_ids", unit_ids.len())] {
        ensure!([1, loop_count].contains(&count), "{key} has {count} entries, but the site has {loop_count} loops");
    }
    // Loops may share equipment that they only read, such as a meter, but a forgotten entry must not look like that.
    let (address, unit_id) = (&table.addresses[0], unit_ids[0]);
    ensure!(
        table.addresses.len().max(unit_ids.len()) == loop_count,
        "two loops would use {address} unit {unit_id}: give addresses or unit_ids one entry for each loop"
    );
    let names = (0..loop_count).map(|index| loop_names.map_or(index.to_string(), |names| names[index].clone()));
    let pairs = table.addresses.iter().cycle().zip(unit_ids.iter().cycle());
    let endpoints =
        pairs.map(|(address, &unit_id)| Endpoint { address: address.clone(), unit_id, shares_bridge: false });
    let mut endpoints = BTreeMap::from_iter(names.zip(endpoints));
    let take_endpoint = |name| endpoints.remove(name).with_context(|| format!("the loop {name} has no address"));
    site.loop_names.iter().map(take_endpoint).collect()
}

impl EquipmentGroup {
    fn new(
        table: GroupTable,
        site: &Site,
        loop_names: Option<&[String]>,
        configuration: &Configuration,
    ) -> Result<Self> {
        let find_line = |offset: usize| 1 + configuration.text[..offset].matches('\n').count();
        let interval_ms = table.interval_ms.unwrap_or(DEFAULT_INTERVAL_MS);
        let timeout_ms = table.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        let heartbeat_timeout_s = table.heartbeat_timeout_s.unwrap_or(DEFAULT_HEARTBEAT_TIMEOUT_S);
        let revert_timeout_s = table.revert_timeout_s.as_ref().map_or(DEFAULT_REVERT_TIMEOUT_S, |key| *key.get_ref());
        let revert_timeout_s = (revert_timeout_s > 0).then_some(revert_timeout_s);
        let opening_delay_ms = table.opening_delay_ms.unwrap_or(DEFAULT_OPENING_DELAY_MS);
        check_range("opening_delay_ms", opening_delay_ms, 0..=10_000)?;
        if let Some(point) = table.local_control.iter().flatten().find(|point| point.name != "LocRemCtl") {
            bail!("local_control has {point}, expected 715.LocRemCtl or 802.LocRemCtl");
        }
        check_range("interval_ms", interval_ms, 1..=60_000)?;
        check_range("timeout_ms", timeout_ms, 1..=60_000)?;
        if let Some(timeout_s) = revert_timeout_s.filter(|_| !table.setpoints.is_empty()) {
            // The timer counts whole seconds, and must outlast one failed cycle.
            let timeout_min_s = 1 + (2 * interval_ms + timeout_ms).div_ceil(1000);
            check_range("for this interval_ms and timeout_ms, revert_timeout_s", timeout_s, timeout_min_s..=3600)?;
        }
        let mut group = Self {
            site: site.clone(),
            endpoints: list_endpoints(&table, site, loop_names)?,
            interval: Duration::from_millis(interval_ms.into()),
            request_timeout: Duration::from_millis(timeout_ms.into()),
            heartbeat_timeout: (heartbeat_timeout_s > 0).then(|| Duration::from_secs(heartbeat_timeout_s.into())),
            revert_timeout_s,
            opening_delay: Duration::from_millis(opening_delay_ms.into()),
            local_control: table.local_control,
            grid_model_ids: table.grid_models,
            scan_addresses: table.scan_addresses,
            channels: Vec::new(),
            setpoints: Vec::new(),
            unused_setpoint_indexes: Vec::new(),
        };
        let loop_limits = Vec::from_iter(site.loops.iter().map(|&loop_id| ChannelLimits::new(configuration, loop_id)));
        for (name, entry) in &table.channels {
            let result = group.add_channel(name, entry.get_ref(), &configuration.cluster.program, &loop_limits);
            result.with_context(|| format!("line {}: channel {name}", find_line(entry.span().start)))?;
        }
        for (name, entry) in &table.setpoints {
            let result = group.add_setpoint(name, entry.get_ref(), configuration.cluster.program.get_description());
            result.with_context(|| format!("line {}: setpoint {name}", find_line(entry.span().start)))?;
        }
        if let Some(key) = table.revert_timeout_s.filter(|_| revert_timeout_s.is_none())
            && let Some(function) = group.list_functions().find(|function| !function.is_limit())
        {
            let (line, point) = (find_line(key.span().start), function.point);
            bail!("line {line}: revert_timeout_s is 0, but {point} needs a revert timer: remove that line");
        }
        ensure!(!table.channels.is_empty() || !table.setpoints.is_empty(), "it has neither channels nor setpoints");
        Ok(group)
    }

    /// `loop_limits` has one element for each of the site's `loops`.
    fn add_channel(
        &mut self,
        name: &str,
        entry: &Value,
        program: &Program,
        loop_limits: &[ChannelLimits],
    ) -> Result<()> {
        let mapping = ChannelMapping::from_entry(name, entry, program, find_point)?;
        let age_limit = loop_limits.iter().map(|limits| limits.get_age_limit(mapping.channel_index)).min();
        if let Some(age_limit) = age_limit.filter(|_| program.is_channel_used(mapping.channel_index)) {
            ensure!(
                self.interval <= age_limit / 2,
                "the controller takes it as stale after {} ms, so interval_ms = {} must be at most half of that",
                age_limit.as_millis(),
                self.interval.as_millis()
            );
        }
        self.channels.push(mapping);
        Ok(())
    }

    /// Returns half the least age limit of the channels that the controller uses, so that one poll may be lost.
    pub(crate) fn compute_poll_duration_max(&self, limits: &ChannelLimits) -> Duration {
        let indexes = self.channels.iter().map(|mapping| mapping.channel_index);
        let used_indexes = indexes.filter(|&index| limits.is_channel_used(index));
        used_indexes.map(|index| limits.get_age_limit(index) / 2).min().unwrap_or(Duration::MAX)
    }

    /// The channels must have been added.
    fn add_setpoint(&mut self, name: &str, entry: &Value, description: &Description) -> Result<()> {
        let index = find_index(name, description.setpoints.iter().map(|setpoint| &*setpoint.name))?;
        let setpoint = &description.setpoints[index];
        match entry.as_str() {
            Some(UNUSED) => self.unused_setpoint_indexes.push(index),
            _ => self.setpoints.push(SetpointMapping::from_entry(entry, index, setpoint, &self.channels)?),
        }
        Ok(())
    }

    pub(crate) fn list_functions(&self) -> impl Iterator<Item = &Function> {
        self.setpoints.iter().filter_map(|mapping| match mapping {
            SetpointMapping::Function(function) => Some(&**function),
            SetpointMapping::Switch(_) => None,
        })
    }

    /// Returns whether one of the declared grid functions adds to the power that `function` measures.
    pub(crate) fn has_grid_response(&self, function: &Function) -> bool {
        let mut declared = GRID_MODELS.iter().filter(|(model_id, _)| self.grid_model_ids.contains(model_id));
        declared.any(|(_, name)| function.measurement.is_some_and(|point| point.name == *name))
    }

    pub(crate) fn list_switches(&self) -> impl Iterator<Item = &Switch> {
        self.setpoints.iter().filter_map(|mapping| match mapping {
            SetpointMapping::Switch(switch) => Some(switch),
            SetpointMapping::Function(_) => None,
        })
    }

    /// Returns the models that a sensor node reads for the channel indexes that it `supplies`.
    pub(crate) fn list_polled_models(&self, supplies: impl Fn(usize) -> bool) -> BTreeSet<u16> {
        let mappings = self.channels.iter().filter(|mapping| supplies(mapping.channel_index));
        let mut model_ids: BTreeSet<_> = mappings.flat_map(ChannelMapping::list_model_ids).collect();
        if self.heartbeat_timeout.is_some() && BATTERY_MODEL_IDS.iter().any(|id| model_ids.contains(id)) {
            model_ids.insert(802);
        }
        model_ids
    }

    /// Returns the models that the equipment must have.
    pub(crate) fn list_mapped_models(&self) -> BTreeSet<u16> {
        let mut model_ids = self.list_polled_models(|_| true);
        model_ids.extend(self.setpoints.iter().map(|mapping| mapping.get_exclusive_point().model_id));
        model_ids.extend(self.list_functions().filter_map(|function| Some(function.measurement?.model_id)));
        model_ids.extend(self.local_control.iter().flatten().map(|point| point.model_id));
        model_ids
    }
}

/// An actuator node that runs the gateway runs no other device, so each setpoint must be listed.
fn check_setpoint_coverage(groups: &[EquipmentGroup], configuration: &Configuration) -> Result<()> {
    let setpoints = &configuration.cluster.program.get_description().setpoints;
    let mapped_indexes = groups.iter().flat_map(|group| &group.setpoints).map(SetpointMapping::get_setpoint_index);
    let listed_indexes: BTreeSet<_> =
        mapped_indexes.chain(groups.iter().flat_map(|group| group.unused_setpoint_indexes.clone())).collect();
    for (index, setpoint) in setpoints.iter().enumerate().filter(|_| !listed_indexes.is_empty()) {
        ensure!(listed_indexes.contains(&index), "the setpoint {} needs a point, or {UNUSED:?}", setpoint.name);
    }
    Ok(())
}

/// Commissioning finds one device at two addresses, by its identity.
fn check_exclusive_writers(groups: &[EquipmentGroup]) -> Result<()> {
    let mut targets = BTreeSet::new();
    for group in groups {
        for point in group.setpoints.iter().map(SetpointMapping::get_exclusive_point) {
            if let Some(endpoint) =
                group.endpoints.iter().find(|&endpoint| !targets.insert((endpoint, point.to_string())))
            {
                bail!("two loops or setpoints would write {point} at {endpoint}: check addresses and unit_ids");
            }
        }
    }
    Ok(())
}

fn mark_shared_bridges(groups: &mut [EquipmentGroup]) {
    let mut unit_ids = BTreeMap::<Address, BTreeSet<u8>>::new();
    for endpoint in groups.iter().flat_map(|group| &group.endpoints) {
        unit_ids.entry(endpoint.address.clone()).or_default().insert(endpoint.unit_id);
    }
    for endpoint in groups.iter_mut().flat_map(|group| &mut group.endpoints) {
        endpoint.shares_bridge = unit_ids[&endpoint.address].len() > 1;
    }
}

/// Returns the tables of all sites, in the order of the file.
pub fn list_equipment(configuration: &Configuration) -> Result<Vec<EquipmentGroup>> {
    let convert_tables = || {
        let (root, mut groups) =
            (parse_toml::<RootTable>(&configuration.text).map_err(anyhow::Error::msg)?, Vec::new());
        let tables = root.site.into_iter().zip(list_mapped_channels(configuration)?);
        for (site, (SiteTable { loops, sunspec }, channel_names)) in configuration.sites.iter().zip(tables) {
            if sunspec.is_empty() {
                continue;
            }
            let first_index = groups.len();
            for (number, table) in (1..).zip(sunspec) {
                let group = EquipmentGroup::new(table, site, loops.as_deref(), configuration);
                groups.push(group.with_context(|| format!("[[site.sunspec]] number {number} of site {}", site.name))?);
            }
            check_channel_coverage(configuration, site, &channel_names)
                .and_then(|()| check_setpoint_coverage(&groups[first_index..], configuration))
                .with_context(|| format!("[[site.sunspec]] of site {}", site.name))?;
        }
        mark_shared_bridges(&mut groups);
        check_exclusive_writers(&groups).map(|()| groups)
    };
    convert_tables().with_context(|| configuration.path.display().to_string())
}
