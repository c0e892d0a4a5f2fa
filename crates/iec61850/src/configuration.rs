//! Validates each site's table `iec61850`.

use crate::estimator::{Estimator, QUANTITIES};
use crate::goose::{GooseSubscriber, VALUE_COUNT_MAX};
use crate::sampled_values::{SAMPLE_RATES, SampleSubscriber};
use crate::setpoint_message::{SetpointStream, compute_conf_rev};
use crate::subscriber::Subscriber;
use crate::tables::{
    BusTable, ChannelTable, GoosePoint, GooseTable, OutputTable, Publisher, RootTable, SampledValuesTable, ValueType,
};
use anyhow::{Context, Result, bail, ensure};
use iec61850_rs::proto::ethernet::{ETHERTYPE_GOOSE, ETHERTYPE_SV, VlanTag};
use quorumloop_configuration::{Configuration, NodeConfiguration, Site};
use quorumloop_files::toml_file::{check_range, parse_toml};
use quorumloop_gateway::{ChannelMapping, LimitSource, Point, PointKind, check_channel_coverage, list_mapped_channels};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

/// The longest time from a node's setpoints to its next miss is 2 periods.
const WATCHDOG_PERIOD_COUNT: u64 = 3;
const TIME_ALLOWED_TO_LIVE_MAX_MS: u32 = 60_000;
const DEFAULT_VLAN_PRIORITY: u8 = 4;
/// Of an IED's name and a logical device's instance together.
const DEVICE_NAME_LENGTH_MAX: usize = 64;
/// The ranges of GOOSE type 1 and type 1A, in IEC 61850-8-1.
const GOOSE_APP_IDS: [std::ops::RangeInclusive<u16>; 2] = [0..=0x3fff, 0x8000..=0xbfff];

#[derive(Clone)]
pub struct InputPoint {
    /// In the values of a [`Subscriber`].
    pub index: usize,
    name: String,
    kind: PointKind,
    unit: String,
}

impl fmt::Display for InputPoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl Point for InputPoint {
    fn get_kind(&self) -> PointKind {
        self.kind
    }

    fn get_unit(&self) -> &str {
        &self.unit
    }
}

pub enum Protocol {
    Goose(Arc<[GoosePoint]>),
    SampledValues(Box<Estimator>),
}

/// One table `goose` or `sampled_values`.
pub struct Input {
    pub protocol: Protocol,
    /// One for each of the site's `loops`.
    pub publishers: Vec<Publisher>,
    pub channels: Vec<ChannelMapping<InputPoint>>,
    /// One for each of the site's `loops`.
    pub limit_sources: Vec<LimitSource>,
}

pub struct SiteBus {
    pub site: Site,
    interface: String,
    node_interfaces: BTreeMap<String, String>,
    /// By actuator node and by loop, in the site's order. Empty without the table `output`.
    pub outputs: Vec<Vec<SetpointStream>>,
    pub inputs: Vec<Arc<Input>>,
}

/// Returns the entries in the order of the site's loops. Names keep a change of that order from moving any equipment.
fn order_by_loop<T>(key: &str, mut entries: BTreeMap<String, T>, site: &Site) -> Result<Vec<T>> {
    let take_entry = |name| entries.remove(name).with_context(|| format!("{key} has no entry for the loop {name}"));
    let ordered = site.loop_names.iter().map(take_entry).collect::<Result<_>>()?;
    entries.keys().next().map_or(Ok(ordered), |name| bail!("{key} has an entry {name}, but the site has no such loop"))
}

pub fn parse_interface(name: &str) -> Result<String> {
    let is_valid = (1..libc::IFNAMSIZ).contains(&name.len()) && !name.contains(['\0', '/', ' ']);
    ensure!(is_valid, "{name:?} is no name of a network interface, expected 1 to 15 characters such as eth1");
    Ok(name.into())
}

/// Returns `name` with only the characters that IEC 61850 allows in a name.
pub fn convert_name(name: &str) -> String {
    name.replace(|character: char| !character.is_ascii_alphanumeric(), "_")
}

fn convert_output(table: OutputTable, site: &Site, configuration: &Configuration) -> Result<Vec<Vec<SetpointStream>>> {
    let (node_count, cluster) = (site.get_actuators().count(), &configuration.cluster);
    let check_count = |key: &str, count: usize| {
        ensure!(count == node_count, "{key} has {count} entries, expected one for each of {node_count} actuator nodes");
        Ok(())
    };
    check_count("ied_names", table.ied_names.len())?;
    let watchdog_min_ms = (WATCHDOG_PERIOD_COUNT * cluster.settings.timing.period_ns as u64).div_ceil(1_000_000) as u32;
    let time_allowed_to_live_ms = table.time_allowed_to_live_ms.unwrap_or(watchdog_min_ms);
    let range = watchdog_min_ms..=TIME_ALLOWED_TO_LIVE_MAX_MS.max(watchdog_min_ms);
    check_range("for this period, time_allowed_to_live_ms", time_allowed_to_live_ms, range)?;
    let (id, priority) = (table.vlan_id.unwrap_or(0), table.vlan_priority.unwrap_or(DEFAULT_VLAN_PRIORITY));
    check_range("vlan_id", id, 0..=4094)?;
    check_range("vlan_priority", priority, 0..=7)?;
    let (loops, mut outputs) = (order_by_loop("loops", table.loops, site)?, Vec::new());
    let conf_rev = compute_conf_rev(&cluster.program.get_description().setpoints);
    for (node_index, ied_name) in table.ied_names.iter().enumerate() {
        ensure!(
            *ied_name == convert_name(ied_name) && ied_name.starts_with(|first: char| first.is_ascii_alphabetic()),
            "ied_names has {ied_name:?}, expected a letter and then letters, digits or _"
        );
        let mut streams = Vec::new();
        for (loop_name, addresses) in site.loop_names.iter().zip(&loops) {
            check_count(&format!("app_ids of the loop {loop_name}"), addresses.app_ids.len())?;
            let (destination, app_id) = (addresses.destination, addresses.app_ids[node_index]);
            ensure!(destination.0[0] & 1 == 1, "destination {destination} is no multicast address");
            ensure!(
                GOOSE_APP_IDS.iter().any(|range| range.contains(&app_id)),
                "app_ids has {app_id:#06x}, expected 0 to 0x3fff or 0x8000 to 0xbfff"
            );
            let device_instance = format!("Loop_{}", convert_name(loop_name));
            ensure!(
                ied_name.len() + device_instance.len() <= DEVICE_NAME_LENGTH_MAX,
                "{ied_name}{device_instance} has over {DEVICE_NAME_LENGTH_MAX} characters: shorten ied_names"
            );
            let (ied_name, vlan) = (ied_name.clone(), VlanTag { priority, dei: false, id });
            streams.push(SetpointStream {
                ied_name,
                device_instance,
                destination,
                vlan,
                app_id,
                conf_rev,
                time_allowed_to_live_ms,
            });
        }
        outputs.push(streams);
    }
    Ok(outputs)
}

fn convert_goose_point((index, (name, point)): (usize, (&String, &GoosePoint))) -> Result<InputPoint> {
    for value_index in [Some(point.value), point.quality].into_iter().flatten() {
        check_range(&format!("an index of the point {name}"), value_index, 0..=VALUE_COUNT_MAX - 1)?;
    }
    let kind = match point.value_type {
        ValueType::Float | ValueType::Integer => PointKind::Measurement,
        ValueType::Enumeration | ValueType::Boolean | ValueType::Position => PointKind::Enumeration,
        ValueType::Bits => PointKind::BitField,
    };
    if let Some(scale) = point.scale {
        ensure!(kind == PointKind::Measurement, "the point {name} has a scale, but is no float or integer");
        ensure!(scale.is_finite() && scale > 0.0, "the point {name} has the scale {scale}, expected a positive number");
    }
    Ok(InputPoint { index, name: name.clone(), kind, unit: point.unit.clone() })
}

impl Input {
    fn new(
        protocol: Protocol,
        points: &[InputPoint],
        (publishers, channels): (BTreeMap<String, Publisher>, ChannelTable),
        site: &Site,
        configuration: &Configuration,
    ) -> Result<Self> {
        let find_point = |name: &str| {
            points.iter().find(|point| point.name == name).cloned().with_context(|| {
                let names = Vec::from_iter(points.iter().map(|point| &*point.name));
                format!("there is no point {name:?}, expected one of: {}", names.join(", "))
            })
        };
        let convert_channel = |(name, entry): (&String, &toml::Spanned<_>)| {
            ChannelMapping::from_entry(name, entry.get_ref(), &configuration.cluster.program, find_point).with_context(
                || {
                    format!(
                        "line {}: channel {name}",
                        1 + configuration.text[..entry.span().start].matches('\n').count()
                    )
                },
            )
        };
        ensure!(!channels.is_empty(), "channels is empty");
        let publishers = order_by_loop("publishers", publishers, site)?;
        if let Some(Publisher { source, .. }) = publishers.iter().find(|publisher| publisher.source.0[0] & 1 == 1) {
            bail!("source {source} is a multicast address, expected the equipment's own MAC address");
        }
        let channels = channels.iter().map(convert_channel).collect::<Result<_>>()?;
        let limit_sources = site.loops.iter().map(|&loop_id| LimitSource::new(configuration, loop_id)).collect();
        Ok(Self { protocol, publishers, channels, limit_sources })
    }

    fn from_goose_table(table: GooseTable, site: &Site, configuration: &Configuration) -> Result<Self> {
        let points = table.points.iter().enumerate().map(convert_goose_point).collect::<Result<Vec<_>>>()?;
        let protocol = Protocol::Goose(table.points.into_values().collect());
        Self::new(protocol, &points, (table.publishers, table.channels), site, configuration)
    }

    fn from_sampled_values_table(
        table: SampledValuesTable,
        site: &Site,
        configuration: &Configuration,
    ) -> Result<Self> {
        let SampledValuesTable { samples_per_second: rate, nominal_frequency_hz: frequency_hz, .. } = table;
        ensure!(SAMPLE_RATES.contains(&rate), "samples_per_second is {rate}, expected 4000 or 4800");
        ensure!([50.0, 60.0].contains(&frequency_hz), "nominal_frequency_hz is {frequency_hz}, expected 50 or 60");
        check_range("nominal_phase_voltage_v", table.nominal_phase_voltage_v, 10.0..=1e6)?;
        let points = QUANTITIES.iter().enumerate().map(|(index, &(name, unit))| InputPoint {
            index,
            name: name.into(),
            kind: PointKind::Measurement,
            unit: unit.into(),
        });
        let protocol =
            Protocol::SampledValues(Estimator::new(rate, frequency_hz, table.nominal_phase_voltage_v).into());
        Self::new(protocol, &Vec::from_iter(points), (table.publishers, table.channels), site, configuration)
    }

    pub fn get_ethertype(&self) -> u16 {
        if let Protocol::Goose(_) = self.protocol { ETHERTYPE_GOOSE } else { ETHERTYPE_SV }
    }

    pub fn create_subscriber(&self, loop_index: usize) -> Box<dyn Subscriber> {
        let publisher = self.publishers[loop_index].clone();
        match &self.protocol {
            Protocol::Goose(points) => Box::new(GooseSubscriber::new(publisher, points.clone())),
            Protocol::SampledValues(estimator) => Box::new(SampleSubscriber::new(publisher, (**estimator).clone())),
        }
    }
}

impl SiteBus {
    fn new(table: BusTable, site: &Site, configuration: &Configuration) -> Result<Self> {
        let BusTable { interface, node_interfaces, output, goose, sampled_values } = table;
        let device = site.to_device();
        for name in node_interfaces.keys() {
            let is_site_node = |node: &NodeConfiguration| device.has_sensor(node.id) || device.has_actuator(node.id);
            ensure!(
                configuration.get_node_by_name(name).is_ok_and(is_site_node),
                "node_interfaces has {name}, expected a sensor or actuator node of the site"
            );
        }
        for name in node_interfaces.values().chain([&interface]) {
            parse_interface(name)?;
        }
        let outputs = output.map(|table| convert_output(table, site, configuration)).transpose().context("output")?;
        let mut inputs = Vec::new();
        for (number, table) in (1..).zip(goose) {
            let input = Input::from_goose_table(table, site, configuration);
            inputs.push(Arc::new(input.with_context(|| format!("goose number {number}"))?));
        }
        for (number, table) in (1..).zip(sampled_values) {
            let input = Input::from_sampled_values_table(table, site, configuration);
            inputs.push(Arc::new(input.with_context(|| format!("sampled_values number {number}"))?));
        }
        ensure!(outputs.is_some() || !inputs.is_empty(), "it has none of the tables output, goose and sampled_values");
        Ok(Self { site: site.clone(), interface, node_interfaces, outputs: outputs.unwrap_or_default(), inputs })
    }

    pub fn get_interface(&self, node: &NodeConfiguration) -> &str {
        self.node_interfaces.get(&node.name).unwrap_or(&self.interface)
    }

    /// Returns one stream per loop, if `node` publishes any.
    pub fn find_outputs(&self, node: &NodeConfiguration) -> Option<&[SetpointStream]> {
        self.site.get_actuators().zip(&self.outputs).find(|&(id, _)| id == node.id).map(|(_, streams)| &streams[..])
    }
}

/// Equipment must be able to tell the loops apart, also if several sites share a network.
fn check_distinct_outputs(buses: &[SiteBus]) -> Result<()> {
    let (mut addresses, mut references) = (BTreeSet::new(), BTreeSet::new());
    for stream in buses.iter().flat_map(|bus| &bus.outputs).flatten() {
        let (SetpointStream { destination, app_id, .. }, reference) = (stream, stream.format_control_block());
        ensure!(addresses.insert((destination.0, app_id)), "two outputs have app_id {app_id:#06x} at {destination}");
        ensure!(references.insert(reference.clone()), "two outputs have the control block {reference}");
    }
    Ok(())
}

/// Returns the sites that have the table.
pub fn list_buses(configuration: &Configuration) -> Result<Vec<SiteBus>> {
    let convert_tables = || {
        let (root, mut buses) = (parse_toml::<RootTable>(&configuration.text).map_err(anyhow::Error::msg)?, Vec::new());
        let tables = root.site.into_iter().zip(list_mapped_channels(configuration)?);
        for (site, (table, channel_names)) in configuration.sites.iter().zip(tables) {
            let Some(bus_table) = table.iec61850 else { continue };
            let convert_table = || {
                // The SunSpec gateway opens a switch only once it has ended the power itself.
                ensure!(
                    bus_table.output.is_none() || table.sunspec.iter().all(|table| !table.contains_key("setpoints")),
                    "both output and [site.sunspec.setpoints] take the setpoints: remove one"
                );
                let bus = SiteBus::new(bus_table, site, configuration)?;
                check_channel_coverage(configuration, site, &channel_names).map(|()| bus)
            };
            buses.push(convert_table().with_context(|| format!("[site.iec61850] of site {}", site.name))?);
        }
        check_distinct_outputs(&buses).map(|()| buses)
    };
    convert_tables().with_context(|| configuration.path.display().to_string())
}

/// Returns the bus of the site that has the device node `node`.
pub fn find_bus(configuration: &Configuration, node: &NodeConfiguration) -> Result<Option<SiteBus>> {
    let has_node = |bus: &SiteBus| {
        let device = bus.site.to_device();
        device.has_sensor(node.id) || device.has_actuator(node.id)
    };
    Ok(list_buses(configuration)?.into_iter().find(has_node))
}
