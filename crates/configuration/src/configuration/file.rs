//! The tables of the configuration file, as TOML gives them. `docs/configuration.md` describes each key.

use super::plan::AppliedTable;
use crate::Address;
use crate::FlightRecorderSettings;
use crate::keys::deserialize_public_key;
use crate::operators::Operator;
use anyhow::{Result, ensure};
use quorumloop_controller::{ParameterValues, RideThroughSettings};
use quorumloop_engine::{DEVICE_COUNT_MAX, Timing};
use quorumloop_files::cluster_keys::check_period;
use quorumloop_files::toml_file::{check_range, parse_toml};
use quorumloop_migration::CarryOverLines;
use quorumloop_node::Polling;
use quorumloop_wire::{ClusterId, PublicKey, REPLICA_COUNT, Time};
use serde::{Deserialize, Deserializer, Serialize, de};
use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

pub(crate) const DEFAULT_DATA_DIRECTORY: &str = "data";

/// The role of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeKind {
    /// Agrees on the inputs and executes the steps.
    Replica,
    /// Publishes readings.
    Sensor,
    /// Verifies and applies setpoints.
    Actuator,
}

impl fmt::Display for NodeKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Replica => "replica",
            Self::Sensor => "sensor",
            Self::Actuator => "actuator",
        })
    }
}

/// Why `quorumloop apply` moves all shards off a replica. It deletes the table afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It runs until then.
    Leaving,
    /// The operator has declared that it never runs again.
    Lost,
}

impl fmt::Display for ReplicaState {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(if *self == Self::Lost { "lost" } else { "leaving" })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootTable {
    #[serde(with = "hex")]
    pub cluster_id: ClusterId,
    pub controller: String,
    pub controller_library: Option<PathBuf>,
    pub period_us: f64,
    pub delay_bound_us: f64,
    #[serde(default)]
    pub sensor_delay_us: f64,
    pub step_timeout_us: Option<i64>,
    pub candidate_limit: Option<usize>,
    /// Above 1, sites share the replicas' datagrams and signatures: 64 sites took 4.8 cores instead of 11.4. It is 1 unless
    /// `init` sets it, because those sites then also share a shard's lock and its faults. Raise it if a replica node
    /// serves many small sites. See `journal/several-devices.md`.
    pub sites_per_shard: Option<usize>,
    #[serde(default)]
    pub early_votes: bool,
    /// Has no effect. Stored configurations contain it.
    #[serde(default, rename = "short_votes")]
    pub(super) _short_votes: bool,
    #[serde(deserialize_with = "deserialize_public_key")]
    pub operator_public_key: PublicKey,
    #[serde(default)]
    pub operator: Vec<Operator>,
    pub data_directory: Option<PathBuf>,
    pub recording_budget_mib: Option<u64>,
    #[serde(default)]
    pub flight_recorder: FlightRecorderSettings,
    #[serde(default)]
    pub telemetry: crate::TelemetrySettings,
    pub checkpoint_interval_ms: Option<u64>,
    /// Holds the last setpoints through a few misses, which spares the equipment a full step for each. It is off because the
    /// promise is a safe default from the first miss. Turn it on if such a step harms more than a short time without
    /// control. See `journal/inverter-feedback.md`.
    pub ride_through: Option<RideThroughSettings>,
    #[serde(default)]
    pub carry_over: CarryOverLines,
    #[serde(default)]
    pub replica: Vec<NodeTable>,
    #[serde(default)]
    pub site: Vec<SiteTable>,
    pub applied: Option<AppliedTable>,
    /// The controller that could validate the parameters is not available.
    #[serde(skip)]
    pub ignores_parameters: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteTable {
    pub name: String,
    pub id: Option<String>,
    pub loop_count: Option<usize>,
    pub loops: Option<Vec<String>>,
    pub shard_count: Option<usize>,
    pub shard_size: Option<usize>,
    #[serde(default)]
    pub parameters: ParameterValues,
    /// By loop name.
    #[serde(default)]
    pub loop_parameters: BTreeMap<String, ParameterValues>,
    pub sensor: Vec<NodeTable>,
    /// One table, or an array of tables.
    #[serde(deserialize_with = "deserialize_node_tables")]
    pub actuator: Vec<NodeTable>,
    /// The crate `quorumloop-sunspec` reads these tables, on the site's sensor and actuator nodes.
    #[serde(default)]
    pub(super) sunspec: Vec<toml::Table>,
    /// The crate `quorumloop-iec61850` reads this table, on the same nodes.
    #[serde(default, rename = "iec61850")]
    _iec61850: de::IgnoredAny,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeTable {
    pub name: String,
    pub address: Address,
    pub second_address: Option<Address>,
    #[serde(deserialize_with = "deserialize_public_key")]
    pub public_key: PublicKey,
    pub sources: Option<Vec<String>>,
    pub metrics_address: Option<Address>,
    pub worker_count: Option<usize>,
    pub polling: Option<Polling>,
    #[serde(default)]
    pub cores: Vec<usize>,
    pub device: Option<toml::Table>,
    pub state: Option<ReplicaState>,
}

fn deserialize_node_tables<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<NodeTable>, D::Error> {
    struct TablesVisitor;

    impl<'de> de::Visitor<'de> for TablesVisitor {
        type Value = Vec<NodeTable>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a table or an array of tables")
        }

        fn visit_map<A: de::MapAccess<'de>>(self, table: A) -> Result<Self::Value, A::Error> {
            NodeTable::deserialize(de::value::MapAccessDeserializer::new(table)).map(|table| vec![table])
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, tables: A) -> Result<Self::Value, A::Error> {
            Vec::deserialize(de::value::SeqAccessDeserializer::new(tables))
        }
    }

    deserializer.deserialize_any(TablesVisitor)
}

impl RootTable {
    pub fn parse_text(text: &str) -> Result<Self> {
        parse_toml(text).map_err(anyhow::Error::msg)
    }

    pub fn check_table_counts(&self) -> Result<()> {
        check_range("the number of [[replica]] tables", self.replica.len(), REPLICA_COUNT..=256)?;
        let staying_count = self.replica.iter().filter(|replica| replica.state.is_none()).count();
        check_range("the number of [[replica]] tables without a `state`", staying_count, REPLICA_COUNT..=256)?;
        check_range("the number of [[site]] tables", self.site.len(), 1..=8192)?;
        check_range("sites_per_shard", self.sites_per_shard.unwrap_or(1), 1..=DEVICE_COUNT_MAX)?;
        let check_site = |site: &SiteTable| {
            check_range(&format!("the number of sensors of site {}", site.name), site.sensor.len(), 1..=8)?;
            check_range(&format!("the number of actuators of site {}", site.name), site.actuator.len(), 1..=2)
        };
        self.site.iter().try_for_each(check_site)
    }

    /// In the order of their ids in generation 0. The first site comes before the replicas, so that one site has the ids
    /// of a scenario.
    pub fn list_node_tables(&self) -> Vec<(NodeKind, &NodeTable)> {
        let mut tables = Vec::new();
        for site in &self.site {
            let mut sensors = site.sensor.iter().map(|sensor| (NodeKind::Sensor, sensor));
            let mut actuators = site.actuator.iter().map(|actuator| (NodeKind::Actuator, actuator));
            tables.extend(sensors.next().into_iter().chain(actuators.next()).chain(sensors).chain(actuators));
        }
        let index = tables.len().min(2);
        tables.splice(index..index, self.replica.iter().map(|replica| (NodeKind::Replica, replica)));
        tables
    }

    /// `path` is that of the file.
    pub fn get_data_directory(&self, path: &Path) -> PathBuf {
        path.with_file_name("").join(self.data_directory.as_deref().unwrap_or(DEFAULT_DATA_DIRECTORY.as_ref()))
    }

    pub fn convert_timing(&self) -> Result<Timing> {
        let RootTable { period_us, delay_bound_us, sensor_delay_us, .. } = *self;
        check_period(period_us, delay_bound_us)?;
        check_range("sensor_delay_us", sensor_delay_us, 0.0..=1e6)?;
        ensure!(
            sensor_delay_us + 8.0 * delay_bound_us <= period_us,
            "sensor_delay_us = {sensor_delay_us} does not fit period_us = {period_us}: a period must last the sensor delay \
         and 8 delay bounds, so set sensor_delay_us to at most {} or period_us to at least {}",
            period_us - 8.0 * delay_bound_us,
            sensor_delay_us + 8.0 * delay_bound_us
        );
        let [period_ns, delay_bound_ns, sensor_delay_ns] =
            [period_us, delay_bound_us, sensor_delay_us].map(|time_us| (time_us * 1e3) as Time);
        Ok(Timing { period_ns, delay_bound_ns, sensor_delay_ns })
    }
}

impl SiteTable {
    pub fn get_id(&self) -> &str {
        self.id.as_deref().unwrap_or(&self.name)
    }
}
