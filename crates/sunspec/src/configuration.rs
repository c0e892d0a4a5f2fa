//! Reads and validates the `[[site.sunspec]]` tables.

use crate::channels::ChannelMapping;
use crate::connection::{Connection, Endpoint};
use crate::heartbeat::BATTERY_MODEL_IDS;
use crate::setpoints::{SetpointMapping, Target};
use anyhow::{Context, Result, ensure};
use quorumloop_configuration::{Address, Configuration, Site};
use quorumloop_controller::{Description, UNLIMITED_RANGE};
use quorumloop_files::toml_file::{check_range, parse_toml};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::ToSocketAddrs;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use toml::{Table, Value};

const DEFAULT_INTERVAL_MS: u32 = 40;
const DEFAULT_TIMEOUT_MS: u32 = 500;
const DEFAULT_REVERT_TIMEOUT_S: u32 = 3;
const DEFAULT_HEARTBEAT_TIMEOUT_S: u32 = 3;
/// Host names that take longer to resolve are compared as text.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The entry of a setpoint that no point takes.
const UNUSED: &str = "unused";

#[derive(Deserialize)]
struct RootTable {
    site: Vec<SiteTable>,
}

#[derive(Deserialize)]
struct SiteTable {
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
    revert_timeout_s: Option<u32>,
    heartbeat_timeout_s: Option<u32>,
    #[serde(default)]
    channels: Table,
    #[serde(default)]
    setpoints: Table,
}

/// One `[[site.sunspec]]` table: a piece of equipment for each loop of a site, all with the same mapping.
pub struct EquipmentGroup {
    pub site: Site,
    /// By the loop's index in the site.
    pub(crate) endpoints: Vec<Endpoint>,
    pub(crate) interval: Duration,
    /// Half the least age limit of the channels that the controller uses, so that one poll may be lost.
    pub(crate) poll_duration_max: Duration,
    pub(crate) request_timeout: Duration,
    pub(crate) heartbeat_timeout: Option<Duration>,
    pub(crate) revert_timeout_s: Option<u32>,
    pub(crate) channels: Vec<ChannelMapping>,
    pub(crate) setpoints: Vec<SetpointMapping>,
    pub(crate) unused_setpoint_indexes: Vec<usize>,
}

/// The age beyond which the controller takes a channel as stale.
pub(crate) fn get_age_limit(configuration: &Configuration, channel_index: usize) -> Duration {
    let cluster = &configuration.cluster;
    let two_periods = Duration::from_nanos(2 * cluster.settings.timing.period_ns as u64);
    Duration::from_millis(cluster.program.get_age_limit_ms(channel_index).into()).max(two_periods)
}

fn find_index<'a>(name: &str, names: impl Iterator<Item = &'a str>) -> Result<usize> {
    let names: Vec<_> = names.collect();
    let index = names.iter().position(|&known_name| known_name == name);
    index.with_context(|| format!("the controller has none of that name, expected one of: {}", names.join(", ")))
}

fn list_endpoints(table: &GroupTable, loop_count: usize) -> Result<Vec<Endpoint>> {
    let unit_ids = table.unit_ids.as_deref().unwrap_or(&[1]);
    for (key, count) in [("addresses", table.addresses.len()), ("unit_ids", unit_ids.len())] {
        ensure!([1, loop_count].contains(&count), "{key} has {count} entries, but loop_count is {loop_count}");
    }
    // Loops may share equipment that they only read, such as a meter, but a forgotten entry must not look like that.
    let (address, unit_id) = (&table.addresses[0], unit_ids[0]);
    ensure!(
        table.addresses.len().max(unit_ids.len()) == loop_count,
        "two loops would use {address} unit {unit_id}: give addresses or unit_ids one entry for each loop"
    );
    let pairs = table.addresses.iter().cycle().zip(unit_ids.iter().cycle()).take(loop_count);
    Ok(pairs.map(|(address, &unit_id)| Endpoint { address: address.clone(), unit_id }).collect())
}

impl EquipmentGroup {
    fn new(table: GroupTable, site: &Site, configuration: &Configuration) -> Result<Self> {
        let interval_ms = table.interval_ms.unwrap_or(DEFAULT_INTERVAL_MS);
        let timeout_ms = table.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        let heartbeat_timeout_s = table.heartbeat_timeout_s.unwrap_or(DEFAULT_HEARTBEAT_TIMEOUT_S);
        let revert_timeout_s =
            Some(table.revert_timeout_s.unwrap_or(DEFAULT_REVERT_TIMEOUT_S)).filter(|&time| time > 0);
        check_range("interval_ms", interval_ms, 1..=60_000)?;
        check_range("timeout_ms", timeout_ms, 1..=60_000)?;
        if let Some(timeout_s) = revert_timeout_s.filter(|_| !table.setpoints.is_empty()) {
            // The timer counts whole seconds, and must outlast one failed cycle.
            let timeout_min_s = 1 + (2 * interval_ms + timeout_ms).div_ceil(1000);
            check_range("for this interval_ms and timeout_ms, revert_timeout_s", timeout_s, timeout_min_s..=3600)?;
        }
        let mut group = Self {
            site: site.clone(),
            endpoints: list_endpoints(&table, site.loops.len())?,
            interval: Duration::from_millis(interval_ms.into()),
            poll_duration_max: Duration::MAX,
            request_timeout: Duration::from_millis(timeout_ms.into()),
            heartbeat_timeout: (heartbeat_timeout_s > 0).then(|| Duration::from_secs(heartbeat_timeout_s.into())),
            revert_timeout_s,
            channels: Vec::new(),
            setpoints: Vec::new(),
            unused_setpoint_indexes: Vec::new(),
        };
        for (name, entry) in &table.channels {
            group.add_channel(name, entry, configuration).with_context(|| format!("channel {name}"))?;
        }
        let description = configuration.cluster.program.get_description();
        for (name, entry) in &table.setpoints {
            group
                .add_setpoint(name, entry, description, revert_timeout_s)
                .with_context(|| format!("setpoint {name}"))?;
        }
        for SetpointMapping { setpoint_index, target } in &group.setpoints {
            let setpoint = &description.setpoints[*setpoint_index];
            let opens_on_stop =
                matches!(target, Target::Switch(switch) if switch.is_opening_setpoint(setpoint.safe_value));
            ensure!(
                !opens_on_stop || !description.command_fields.is_empty(),
                "setpoint {}: its safe value disconnects, so each restart needs a `dispatch`: give the controller a \
                 command field, or remove {} from values",
                setpoint.name,
                setpoint.safe_value
            );
        }
        ensure!(!table.channels.is_empty() || !table.setpoints.is_empty(), "it has neither channels nor setpoints");
        Ok(group)
    }

    fn add_channel(&mut self, name: &str, entry: &Value, configuration: &Configuration) -> Result<()> {
        let program = &configuration.cluster.program;
        let channels = &program.get_description().channels;
        let index = find_index(name, channels.iter().map(|channel| &*channel.name))?;
        ensure!(channels[index].feedback_setpoint.is_none(), "it is a feedback channel, which the node fills itself");
        let age_limit = get_age_limit(configuration, index);
        let mut plausible_range = UNLIMITED_RANGE;
        if program.is_channel_used(index) {
            plausible_range = program.get_plausible_ranges()[index].clone();
            self.poll_duration_max = self.poll_duration_max.min(age_limit / 2);
        }
        ensure!(
            self.interval <= self.poll_duration_max,
            "the controller takes it as stale after {} ms, so interval_ms = {} must be at most half of that",
            age_limit.as_millis(),
            self.interval.as_millis()
        );
        let typical_reading = program.get_typical_readings().get(index).copied().unwrap_or(0.0);
        self.channels.push(ChannelMapping::from_entry(
            entry,
            index,
            &channels[index],
            plausible_range,
            typical_reading,
        )?);
        Ok(())
    }

    fn add_setpoint(
        &mut self,
        name: &str,
        entry: &Value,
        description: &Description,
        revert_timeout_s: Option<u32>,
    ) -> Result<()> {
        let index = find_index(name, description.setpoints.iter().map(|setpoint| &*setpoint.name))?;
        match entry.as_str() {
            Some(UNUSED) => self.unused_setpoint_indexes.push(index),
            _ => self.setpoints.push(SetpointMapping::from_entry(
                entry,
                index,
                &description.setpoints[index],
                revert_timeout_s,
            )?),
        }
        Ok(())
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

    /// Returns whether the mapping needs the model, so that its absence is an error.
    pub(crate) fn uses_model(&self, model_id: u16) -> bool {
        self.setpoints.iter().any(|mapping| mapping.get_exclusive_point().model_id == model_id)
            || self.list_polled_models(|_| true).contains(&model_id)
    }

    pub(crate) fn create_connection(&self, loop_index: usize) -> Connection {
        Connection::new(self.endpoints[loop_index].clone(), self.request_timeout)
    }

    /// Returns whether an actuator node that writes to any of the site's equipment connects to this one. It also reads
    /// the equipment that can show local control or a disconnection.
    pub(crate) fn needs_writer(&self) -> bool {
        let mut points = self.channels.iter().flat_map(ChannelMapping::list_points);
        !self.setpoints.is_empty() || points.any(|point| point.model_id != 701 || point.name == "ConnSt")
    }
}

/// A node that runs the gateway runs no other device, so the gateway must supply all that the controller needs of it.
fn check_coverage(groups: &[EquipmentGroup], site: &Site, configuration: &Configuration) -> Result<()> {
    let program = &configuration.cluster.program;
    let Description { channels, sources, setpoints, .. } = program.get_description();
    let mut mapped_indexes = BTreeSet::new();
    for index in groups.iter().flat_map(|group| &group.channels).map(|mapping| mapping.channel_index) {
        ensure!(mapped_indexes.insert(index), "two tables have the channel {}", channels[index].name);
    }
    for &node_id in &site.sources {
        let node_sources = sources.iter().zip(&site.sources).filter(|(_, id)| **id == node_id);
        let indexes: BTreeSet<_> = node_sources.flat_map(|(source, _)| source.channel_indexes.clone()).collect();
        let missing = indexes.difference(&mapped_indexes).filter(|&&index| program.is_channel_used(index));
        let missing = missing.map(|&index| &channels[index]).filter(|channel| channel.feedback_setpoint.is_none());
        let names: Vec<_> = missing.map(|channel| &*channel.name).collect();
        let is_complete = names.is_empty() || indexes.is_disjoint(&mapped_indexes);
        ensure!(is_complete, "the controller needs these channels too: {}", names.join(", "));
    }
    let mapped_indexes = groups.iter().flat_map(|group| &group.setpoints).map(|mapping| &mapping.setpoint_index);
    let listed_indexes: BTreeSet<_> =
        mapped_indexes.chain(groups.iter().flat_map(|group| &group.unused_setpoint_indexes)).collect();
    for (index, setpoint) in setpoints.iter().enumerate().filter(|_| !listed_indexes.is_empty()) {
        ensure!(listed_indexes.contains(&index), "the setpoint {} needs a point, or {UNUSED:?}", setpoint.name);
    }
    Ok(())
}

/// `aliases` has the IP addresses of host names.
fn check_exclusive_writers(groups: &[EquipmentGroup], aliases: &BTreeMap<String, BTreeSet<String>>) -> Result<()> {
    let mut targets = BTreeSet::new();
    for group in groups {
        for point in group.setpoints.iter().map(SetpointMapping::get_exclusive_point) {
            for endpoint in &group.endpoints {
                let Endpoint { address: Address { host, port }, unit_id } = endpoint;
                let hosts: BTreeSet<_> = aliases.get(host).into_iter().flatten().chain([host]).collect();
                ensure!(
                    hosts.into_iter().all(|host| targets.insert((host, port, unit_id, point.model_id, point.offset))),
                    "two loops or setpoints would write {point} at {endpoint}: check addresses and unit_ids"
                );
            }
        }
    }
    Ok(())
}

/// Fails if two writers of one point name the same IP address differently.
pub(crate) fn check_resolved_writers(groups: &[EquipmentGroup]) -> Result<()> {
    let endpoints = groups.iter().filter(|group| !group.setpoints.is_empty()).flat_map(|group| &group.endpoints);
    let hosts: BTreeSet<_> = endpoints.map(|endpoint| endpoint.address.host.clone()).collect();
    let ((sender, receiver), deadline) = (mpsc::channel(), Instant::now() + RESOLUTION_TIMEOUT);
    std::thread::Builder::new().name("sunspec-resolver".into()).spawn(move || {
        hosts.into_iter().try_for_each(|host| {
            let addresses = (&*host, 0).to_socket_addrs().into_iter().flatten();
            sender.send((host, addresses.map(|address| address.ip().to_canonical().to_string()).collect()))
        })
    })?;
    let aliases = std::iter::from_fn(|| receiver.recv_timeout(deadline - Instant::now()).ok()).collect();
    check_exclusive_writers(groups, &aliases)
}

/// Returns the tables of all sites, in the order of the file.
pub fn list_equipment(configuration: &Configuration) -> Result<Vec<EquipmentGroup>> {
    let convert_tables = || {
        let (root, mut groups) =
            (parse_toml::<RootTable>(&configuration.text).map_err(anyhow::Error::msg)?, Vec::new());
        for (site, table) in configuration.sites.iter().zip(root.site) {
            let first_index = groups.len();
            for (number, table) in (1..).zip(table.sunspec) {
                let group = EquipmentGroup::new(table, site, configuration);
                groups.push(group.with_context(|| format!("[[site.sunspec]] number {number} of site {}", site.name))?);
            }
            check_coverage(&groups[first_index..], site, configuration)
                .with_context(|| format!("[[site.sunspec]] of site {}", site.name))?;
        }
        check_exclusive_writers(&groups, &BTreeMap::new()).map(|()| groups)
    };
    convert_tables().with_context(|| configuration.path.display().to_string())
}
