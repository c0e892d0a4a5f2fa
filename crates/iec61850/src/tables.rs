//! The table `[site.iec61850]`, as it is written.

use iec61850_rs::MacAddr;
use serde::Deserialize;
use std::collections::BTreeMap;
use toml::{Spanned, Value};

#[derive(Deserialize)]
pub struct RootTable {
    pub site: Vec<SiteTable>,
}

#[derive(Deserialize)]
pub struct SiteTable {
    pub iec61850: Option<BusTable>,
    #[serde(default)]
    pub sunspec: Vec<toml::Table>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BusTable {
    pub interface: String,
    /// By node name.
    #[serde(default)]
    pub node_interfaces: BTreeMap<String, String>,
    pub output: Option<OutputTable>,
    #[serde(default)]
    pub goose: Vec<GooseTable>,
    #[serde(default)]
    pub sampled_values: Vec<SampledValuesTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutputTable {
    pub ied_names: Vec<String>,
    pub time_allowed_to_live_ms: Option<u32>,
    pub vlan_id: Option<u16>,
    pub vlan_priority: Option<u8>,
    /// By loop name.
    pub loops: BTreeMap<String, OutputAddresses>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutputAddresses {
    #[serde(with = "mac_address")]
    pub destination: MacAddr,
    pub app_ids: Vec<u16>,
}

/// What pins a stream to its equipment.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publisher {
    #[serde(with = "mac_address")]
    pub source: MacAddr,
    pub app_id: u16,
    /// `gocbRef` or `svID`.
    pub id: String,
    pub conf_rev: u32,
}

impl std::fmt::Display for Publisher {
    /// As an inline table of the configuration.
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { source, app_id, id, conf_rev } = self;
        write!(formatter, "{{ source = \"{source}\", app_id = {app_id:#06x}, id = {id:?}, conf_rev = {conf_rev} }}")
    }
}

pub type ChannelTable = BTreeMap<String, Spanned<Value>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GooseTable {
    /// By loop name.
    pub publishers: BTreeMap<String, Publisher>,
    pub points: BTreeMap<String, GoosePoint>,
    pub channels: ChannelTable,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValueType {
    Float,
    Integer,
    Enumeration,
    Bits,
    Boolean,
    Position,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GoosePoint {
    /// Like `quality`, an index among the data set's values, with structures flattened.
    pub value: usize,
    #[serde(deserialize_with = "deserialize_quality")]
    pub quality: Option<usize>,
    #[serde(rename = "type")]
    pub value_type: ValueType,
    #[serde(default)]
    pub unit: String,
    pub scale: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampledValuesTable {
    pub samples_per_second: u16,
    pub nominal_frequency_hz: f64,
    pub nominal_phase_voltage_v: f64,
    /// By loop name.
    pub publishers: BTreeMap<String, Publisher>,
    pub channels: ChannelTable,
}

fn deserialize_quality<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<usize>, D::Error> {
    match Value::deserialize(deserializer)? {
        Value::Integer(index @ 0..) => Ok(Some(index as usize)),
        Value::String(text) if text == "none" => Ok(None),
        value => Err(serde::de::Error::custom(format!("quality is {value}, expected an index or \"none\""))),
    }
}

mod mac_address {
    use super::{Deserialize, MacAddr};

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<MacAddr, D::Error> {
        let text = String::deserialize(deserializer)?;
        let message = || format!("{text:?} is no MAC address, expected 6 bytes such as 01-0C-CD-01-00-01");
        MacAddr::parse(&text).map_err(|_| serde::de::Error::custom(message()))
    }
}
