//! What one node says about itself and its peers. A faulty node can say anything here.

use crate::dispatch::CommandReport;
use quorumloop_alarm::{Alarm, AlarmKind};
use quorumloop_configuration::management::{Request, send_requests};
use quorumloop_configuration::settings::NodeSettings;
use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_controller::Condition;
use quorumloop_engine::{Cluster, hash_state};
use quorumloop_wire::{LoopId, NodeId, Period, REPLICA_COUNT, ShardId, Time, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The number of seconds that the recent figures cover.
pub const RECENT_DURATION_S: usize = 10;
/// The threshold of the alert `QuorumloopDeadlinesMissed`.
pub const MISS_PPM_MAX: u64 = 1000;
/// Latency buckets divide the period equally.
pub const LATENCY_BUCKET_COUNT: usize = 32;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The further time that a node has for each loop in its report.
const LOOP_TIMEOUT: Duration = Duration::from_micros(100);

#[derive(Serialize, Deserialize)]
pub struct ReportRequest;

impl Request for ReportRequest {
    const NAME: &'static str = "report";
    /// A loop's program can differ from the file in every parameter.
    const LOOP_RESPONSE_SIZE_MAX: usize = 32 << 10;
    type Response = NodeReport;
}

/// Returns the responses in the order of `nodes`.
pub fn fetch_reports(configuration: &Configuration, nodes: &[&NodeConfiguration]) -> Vec<anyhow::Result<NodeReport>> {
    let loop_count = nodes.iter().map(|node| configuration.cluster.count_loops_of(node.id)).max().unwrap_or(0);
    send_requests(configuration, nodes, &ReportRequest, REQUEST_TIMEOUT + compute_loop_timeout(loop_count))
}

/// Returns the nodes that 2 peers have heard before the start of their present process, with the time since that start. A node
/// that has lost its data directory, or could never write in it, does not know that itself.
pub fn list_restarted_nodes(configuration: &Configuration) -> Vec<(&NodeConfiguration, Duration)> {
    /// For hosts whose monotonic clocks run at different rates.
    const DRIFT_PPM_MAX: Time = 1000;
    let (nodes, started_at) = (Vec::from_iter(&configuration.nodes), Instant::now());
    let (reports, fetch_time) = (fetch_reports(configuration, &nodes), started_at.elapsed().as_nanos() as Time);
    let mut heard_ages = BTreeMap::<NodeId, BTreeMap<usize, Time>>::new();
    for (index, report) in reports.iter().enumerate() {
        for (&peer, link) in report.iter().flat_map(|it| it.shards.values()).flat_map(|shard| &shard.links) {
            let age = heard_ages.entry(peer).or_default().entry(index).or_default();
            *age = link.first_heard_age_ns.unwrap_or(0).max(*age);
        }
    }
    let find_uptime = |id: NodeId, report: &anyhow::Result<NodeReport>| {
        let uptime = report.as_ref().ok()?.uptime_ns?.max(0);
        let age_max = uptime.saturating_add(uptime / 1_000_000 * DRIFT_PPM_MAX + fetch_time);
        let witness_count = heard_ages.get(&id)?.values().filter(|&&age| age > age_max).count();
        (witness_count >= WEAK_QUORUM_SIZE).then(|| Duration::from_nanos(uptime as u64))
    };
    nodes.into_iter().zip(&reports).filter_map(|(node, report)| Some((node, find_uptime(node.id, report)?))).collect()
}

pub(crate) fn compute_loop_timeout(loop_count: usize) -> Duration {
    LOOP_TIMEOUT * loop_count as u32
}

/// Missing fields take their defaults, so that `status` works across versions during an upgrade.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeReport {
    pub version: String,
    pub settings: SharedSettings,
    /// What the node runs with, as the configuration file states it.
    pub node_settings: NodeSettings,
    /// Of the configuration that the node runs. Earlier releases do not report it.
    pub generation: Option<u32>,
    /// The time since the start of this process. Earlier releases do not report it.
    pub uptime_ns: Option<Time>,
    /// A sensor or actuator node runs the controller's simulated plant.
    pub is_simulated: bool,
    pub shards: BTreeMap<ShardId, ShardReport>,
    pub peers: BTreeMap<NodeId, PeerReport>,
    /// By replica node: its clock minus this node's.
    pub clock_offsets_ns: BTreeMap<NodeId, Time>,
    /// By peer and network, if the node has two.
    pub networks: BTreeMap<NodeId, Vec<NetworkReport>>,
    pub counters: Counters,
    /// Only from an actuator node.
    pub deadlines: Option<Deadlines>,
    /// From an actuator node with a partner: the share of the last 30 s that it has repeatedly missed and the partner has not.
    pub covered_miss_ppm: u64,
    /// From a sensor node with a partner.
    pub invalid_readings: Vec<InvalidReading>,
    pub stalled_loops: Vec<LoopId>,
    /// The loops whose last setpoints from this actuator node are a trip, or those of the unknown state.
    pub tripped_loops: Vec<LoopId>,
    /// Loops that have recently started from their initial state, and have had no command since.
    pub initial_state_loops: Vec<LoopId>,
    /// Why this replica process could not use the checkpoints on its disk.
    pub checkpoint_loss: Option<String>,
    pub alarms: Vec<Alarm>,
    /// The loops that have a command in force.
    pub commands: BTreeMap<LoopId, CommandReport>,
    /// Ascending: the loops for which this actuator node has not recently applied setpoints.
    pub uncontrolled_loops: Vec<LoopId>,
    /// What the values of `samples` are.
    pub columns: Vec<ColumnReport>,
    /// A replica's samples of the last seconds, oldest first.
    pub samples: BTreeMap<LoopId, Vec<LoopSample>>,
    /// By tier: what a replica's history holds.
    pub history: BTreeMap<String, HistoryUsage>,
    /// By loop: every channel of the last sample, with NaN for a stale one. Only for the metrics.
    #[serde(skip)]
    pub readings: BTreeMap<LoopId, Vec<f32>>,
    /// By loop: the setpoints that an actuator node last applied or held. Only for the metrics.
    #[serde(skip)]
    pub setpoints: BTreeMap<LoopId, Vec<f32>>,
    /// By loop: the controller's conditions that hold on a replica. Only for the metrics.
    #[serde(skip)]
    pub conditions: BTreeMap<LoopId, Vec<Condition>>,
    /// By loop and source: a replica's age of the oldest reading that the controller uses. Only for the metrics.
    #[serde(skip)]
    pub reading_ages_s: BTreeMap<(LoopId, usize), f64>,
}

/// A reading that the controller uses, and that a sensor node has recently lacked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InvalidReading {
    pub loop_id: LoopId,
    pub source: usize,
    pub channel: usize,
    /// False if it is valid again, after it was stale in the last seconds.
    pub is_current: bool,
    /// It is invalid for longer than the controller allows.
    pub is_stale: bool,
}

/// The authenticated datagrams that one of two networks has delivered from one peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NetworkReport {
    /// Before the other network.
    pub first_count: u64,
    /// At most the delay bound after their first copy.
    pub timely_count: u64,
    pub late_count: u64,
    pub fault: Option<NetworkFault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NetworkFault {
    Down,
    Lossy,
    Repeating,
    Late,
}

impl NetworkFault {
    /// Follows the name of the network.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Down => "delivers nothing",
            Self::Lossy => "loses datagrams",
            Self::Repeating => "repeats datagrams",
            Self::Late => "delays datagrams by over the delay bound",
        }
    }
}

/// A channel that the controller has declared for `status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnReport {
    pub name: String,
    pub unit: String,
    pub is_additive: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryUsage {
    /// In bytes.
    pub size: u64,
    pub hour_count: usize,
}

/// A loop in the first period of a second. Equal on all correct replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoopSample {
    pub period: Period,
    pub state: String,
    /// By column; `None` for a stale reading.
    pub values: Vec<Option<f32>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reconnection_s: Option<u32>,
}

/// What must be equal on all nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SharedSettings {
    pub controller: String,
    pub period_ns: Time,
    pub delay_bound_ns: Time,
    pub sensor_delay_ns: Time,
    pub placement: String,
    pub public_keys: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ShardReport {
    pub links: BTreeMap<NodeId, LinkReport>,
    /// The time that defines the shard's periods, minus this node's wall clock.
    pub shift_ns: Time,
    /// The loops that this actuator node runs, which an edited file may not have.
    pub actuated_loop_count: Option<usize>,
    /// The loops for which this actuator node has recently applied setpoints.
    pub controlled_loop_count: usize,
    /// The loops for which this replica process has recently signed setpoints.
    pub signing_loop_count: usize,
    /// By device index and channel name: the loops on which this replica has no recent valid reading of it.
    pub stale_device_loop_counts: Vec<BTreeMap<String, usize>>,
    /// By replica index; only from an actuator node.
    pub votes: Option<[VoteCounts; REPLICA_COUNT]>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkReport {
    pub is_heard: bool,
    /// Datagrams arrive from the peer's address, but none is accepted.
    pub refusal: Option<Refusal>,
    /// Only about a peer that is heard.
    pub complaint: Option<Complaint>,
    /// The time since this node first heard any process of the peer.
    #[serde(default)]
    pub first_heard_age_ns: Option<Time>,
    /// How often the peer has been heard again after a silence, in the last 30 s.
    #[serde(default)]
    pub interruption_count: usize,
}

/// What is wrong with a replica's recent datagrams, in order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Complaint {
    /// The link to it, or the one from it, keeps losing datagrams.
    LostMessages,
    /// Far more of its hops than of the other replicas' exceed the delay bound.
    LateMessages,
    AbsentVotes,
    InvalidMessages,
    FalseVotes,
}

/// What differs between a node and the peer that it refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    Key,
    Controller,
    Timing,
    Placement,
    Devices,
    Interface,
}

/// The loops on which a replica has recently signed the applied value in time, and those on which it signed another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VoteCounts {
    /// The loops on which others have signed values without it. Only for the metrics.
    #[serde(skip)]
    pub absent_loop_count: usize,
    pub matching_loop_count: usize,
    pub contradicting_loop_count: usize,
    /// The share of the recent periods in which a vote was absent or late, if that has happened repeatedly.
    pub late_percent: Option<u8>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct PeerReport {
    pub late_hop_count: u64,
    /// By reason.
    pub drop_counts: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub decision_count: u64,
    pub recovery_count: u64,
    pub rejoin_count: u64,
    pub self_repair_count: u64,
    pub lost_block_count: u64,
    pub lost_sample_count: u64,
    /// The exchanges with equipment that the node's devices have reported.
    pub device_success_count: u64,
    pub device_error_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Deadlines {
    pub applied_count: u64,
    pub missed_count: u64,
    pub latency_counts: [u64; LATENCY_BUCKET_COUNT],
    pub latency_sum_s: f64,
    pub recent_missed_count: u64,
    /// The share of the recent periods that were missed by a loop that had recently resumed after earlier misses.
    pub recurring_miss_ppm: u64,
    /// The process has recently started, as the last of several in quick succession.
    pub is_restart_loop: bool,
    /// The least time that a recent application had left before its deadline.
    pub recent_margin_us: Option<i64>,
}

impl NodeReport {
    pub fn new(cluster: &Cluster) -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), settings: SharedSettings::new(cluster), ..Self::default() }
    }

    pub fn has_alarm(&self, kind: AlarmKind) -> bool {
        self.alarms.iter().any(|alarm| alarm.find_kind() == Some(kind))
    }
}

impl SharedSettings {
    pub fn new(cluster: &Cluster) -> Self {
        let (description, timing) = (cluster.program.get_description(), cluster.settings.timing);
        let (name, version) = (&description.name, description.version);
        let loop_count = cluster.get_loop_count();
        let keys: Vec<_> = cluster.public_keys.iter().flat_map(|key| key.signing).collect();
        Self {
            controller: format!("{name} version {version} (hash {:08x})", cluster.program.get_fingerprint() as u32),
            period_ns: timing.period_ns,
            delay_bound_ns: timing.delay_bound_ns,
            sensor_delay_ns: timing.sensor_delay_ns,
            placement: format!(
                "{loop_count} loops in {} shards (hash {:04x})",
                cluster.shards.len(),
                cluster.compute_placement_hash()
            ),
            public_keys: format!("hash {:016x}", hash_state(&keys)),
        }
    }

    /// Each setting's name, its value, and the refusal that a difference causes.
    fn list_settings(&self) -> [(&'static str, String, Refusal); 6] {
        [
            ("controller", self.controller.clone(), Refusal::Controller),
            ("period_us", (self.period_ns as f64 / 1e3).to_string(), Refusal::Timing),
            ("delay_bound_us", (self.delay_bound_ns as f64 / 1e3).to_string(), Refusal::Timing),
            ("sensor_delay_us", (self.sensor_delay_ns as f64 / 1e3).to_string(), Refusal::Timing),
            ("placement", self.placement.clone(), Refusal::Placement),
            ("set of public keys", self.public_keys.clone(), Refusal::Key),
        ]
    }

    pub fn describe_differences(&self, expected: &Self) -> impl Iterator<Item = String> {
        let pairs = self
            .list_settings()
            .into_iter()
            .zip(expected.list_settings())
            .filter(|((_, value, _), (_, expected, _))| value != expected);
        pairs.map(|((name, value, _), (_, expected, _))| format!("its {name} is {value}, expected {expected}"))
    }

    pub fn has_setting(&self, name: &str) -> bool {
        self.list_settings().iter().any(|setting| setting.0 == name)
    }

    /// Says what a refused peer must have instead.
    pub fn describe_expectation(&self, refusal: Refusal) -> String {
        let settings = self
            .list_settings()
            .into_iter()
            .filter(|setting| setting.2 == refusal || refusal == Refusal::Interface && setting.2 != Refusal::Key);
        settings.map(|(name, value, _)| format!("{name} = {value}")).collect::<Vec<_>>().join(", ")
    }
}

impl Complaint {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::LostMessages => "its link loses datagrams",
            Self::LateMessages => "its messages exceed the delay bound",
            Self::AbsentVotes => "it does not vote for the decided values",
            Self::InvalidMessages => "it sends invalid messages",
            Self::FalseVotes => "it lied in its votes",
        }
    }
}

impl Refusal {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Key => "its key or cluster_id differs",
            Self::Controller => "its controller differs, or its parameters",
            Self::Timing => "its period_us or delay_bound_us differs, or its sensor_delay_us",
            Self::Placement => "its placement of loops differs",
            Self::Devices => "one of the two nodes is simulated and the other is real",
            Self::Interface => "its loop numbers, period_us, channels or setpoints differ",
        }
    }
}
