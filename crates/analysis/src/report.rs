//! The result of a run, as `report.json` and as a summary. `README.md` defines each key.

use anyhow::{Context, Result};
use quorumloop_scenario::{Revision, Scenario};
use quorumloop_wire::{LoopId, Period};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::path::Path;

pub const FILE_NAME: &str = "report.json";
/// The limit of promise 5b.
pub(crate) const REJOIN_PERIODS_MAX: i64 = 50;
/// Entries in each list of examples.
pub(crate) const EXAMPLE_COUNT_MAX: usize = 20;
const MISS_INTERVAL_MS_MIN: i64 = 100;
const MISS_INTERVAL_COUNT_MAX: i64 = 20_000;

/// Periods count from 0 at time 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub loop_count: usize,
    #[serde(default)]
    pub sensor_delay_us: f64,
    /// The periods that were checked: those of the scenario, unless the run or its recording ended early.
    pub period_count: i64,
    pub loop_period_count: u64,
    pub applied_count: u64,
    /// Applications that needed early votes.
    pub early_applied_count: u64,
    /// Loop periods of a deployment of which the actuator node has no record. They count as neither applied nor missed.
    #[serde(default)]
    pub unrecorded_count: u64,
    pub missed_count: u64,
    pub missed_ppm: f64,
    pub consecutive_miss_max: u64,
    pub miss_causes: BTreeMap<MissCause, u64>,
    /// Loop periods in which a hop between correct nodes exceeded the delay bound, whether they were missed or not.
    #[serde(default)]
    pub late_count: u64,
    pub timed_load: Option<TimedLoad>,
    #[serde(default)]
    pub changes: Vec<ChangeReport>,
    pub stale_input_count: u64,
    pub stale_ppm: f64,
    /// On the loops whose sensors and sensor links have no fault in the scenario.
    pub healthy_stale_input_count: u64,
    pub healthy_stale_ppm: f64,
    pub latency_us: Latency,
    pub stage_latency_us: BTreeMap<Stage, Latency>,
    /// From the tick to the end of each stage, over the loop periods of each correct replica, and over the applications.
    #[serde(default)]
    pub stage_end_us: BTreeMap<Stage, Quantiles>,
    /// The 1% of the first 32,768 periods whose last application came latest, the latest first.
    #[serde(default)]
    pub slowest_periods: Vec<SlowPeriod>,
    pub rejoin_periods_max: i64,
    /// Rejoins of one replica of one loop that took over 50 periods, for any cause.
    #[serde(default)]
    pub slow_rejoin_count: u64,
    pub candidate_count_max: u64,
    pub eager_hit_ratio: f64,
    pub recovery_ballot_count: u64,
    #[serde(default)]
    pub recovery_ballot_periods: Vec<Period>,
    pub epoch_change_count: u64,
    pub discontinuities: Vec<Discontinuity>,
    pub self_repair_count: u64,
    pub repeat_count: u64,
    #[serde(default)]
    pub inconclusive_count: u64,
    #[serde(default)]
    pub host_stalls: HostStalls,
    pub dropped: BTreeMap<String, u64>,
    pub alarms: Alarms,
    pub cpu_core_count: f64,
    pub memory_mib_max: f64,
    pub memory_growth_mib_max: f64,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
    /// The replica node of a deployment whose records contradict the others'. The report leaves them out.
    #[serde(default)]
    pub faulty_replica: Option<String>,
    #[serde(default)]
    pub damaged_segments: Vec<crate::manifest::DamagedSegment>,
    pub unverified_count: u64,
    pub lost_block_count: u64,
    /// The entries cover the whole scenario.
    pub is_complete: bool,
    /// The recording file stops early because of `recording_budget_mib`.
    pub is_recording_over_budget: bool,
    /// The recording file stops early because writing it was slower than the run.
    #[serde(default)]
    pub is_recording_truncated: bool,
    pub miss_attribution: Vec<Attribution>,
    pub missed_periods: Vec<MissedPeriod>,
    /// Misses by the start of their interval, in milliseconds. Intervals without a miss are omitted. An interval lasts
    /// 100 ms, times the power of 10 that keeps a scenario within 20,000 intervals.
    pub miss_histogram_ms: BTreeMap<i64, u64>,
    /// Applications by the start of their latency bucket, in microseconds. A bucket is 1% of the period.
    pub latency_histogram_us: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latency {
    pub p50: u64,
    pub p99: u64,
    pub p999: u64,
    pub p9999: u64,
    pub max: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quantiles {
    pub p50: u64,
    pub p90: u64,
    pub p99: u64,
    pub max: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowPeriod {
    pub period: Period,
    pub latency_us: u64,
}

/// Covers the time from the first start to the last end of the `[[load]]` tables that have both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedLoad {
    pub loop_period_count: u64,
    pub missed_count: u64,
    pub later_missed_count: u64,
    /// From the end of the load to the first period without a miss; `None` if the report shows no such period.
    pub resumption_periods: Option<Period>,
    /// From the end of the load to the end of the last missed period, whatever its cause; 0 if none is later.
    pub recovery_periods: Period,
}

/// A new generation of the descriptors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeReport {
    pub revision: Revision,
    /// By name, for each node that had recorded an earlier generation: the period in which it got this one.
    pub arrival_periods: BTreeMap<String, Period>,
    /// The period by which every added loop had had a setpoint.
    pub start_period: Option<Period>,
}

impl ChangeReport {
    /// From the first node's to the last node's.
    pub fn find_arrival_periods(&self) -> Option<RangeInclusive<Period>> {
        Some(*self.arrival_periods.values().min()?..=*self.arrival_periods.values().max()?)
    }
}

/// The steps from the tick to the application. Each lasts from the end of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Observation,
    Commit,
    Decision,
    Execution,
    /// Signing, the last hop and verification.
    Application,
}

impl Stage {
    pub const ALL: [Self; 5] = [Self::Observation, Self::Commit, Self::Decision, Self::Execution, Self::Application];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissCause {
    ActuatorDown,
    /// These two occur only in reports that version 0.2.0 wrote.
    ClockStep,
    ActuatorClock,
    /// The ride-through policy waits for an operator's reset.
    Latched,
    /// Includes the recovery after a crash or a timeout.
    StepFailed,
    /// More replicas were faulty than the mode tolerates.
    FaultLimit,
    /// Links between correct nodes lost datagrams or exceeded the delay bound.
    LinkFault,
    /// The periods that a loop may take after the last two causes.
    Recovery,
    NodeStall,
    Dropped,
    SlowStep,
    /// It is a violation unless the scenario's steps or floods, or other loops' slow steps, occupy the workers.
    Overload,
    LateHop,
    SensorDown,
    /// One replica has restarted and another is faulty, so the other two cannot verify a value that may be decided.
    #[serde(alias = "liar_and_restart")]
    UnverifiableCommit,
    /// The records that could explain the miss may be missing.
    Unverified,
    /// A violation.
    Unexplained,
}

impl MissCause {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::ActuatorDown => "the actuator node was stopped or starting",
            Self::ClockStep => "the replicas' clocks had just stepped together",
            Self::ActuatorClock => "the actuator's clock differed from the replicas' by the delay bound or more",
            Self::Latched => {
                "the ride-through latch waited for a reset, or the controller for feedback after lost state"
            }
            Self::StepFailed => "the control step panicked, crashed, timed out or gave a non-finite setpoint",
            Self::FaultLimit => "more replicas were faulty than the loop tolerates",
            Self::LinkFault => "links between correct nodes lost datagrams or exceeded the delay bound",
            Self::Recovery => "the loop was recovering from more faults than it tolerates",
            Self::NodeStall => "a correct node was stalled or starting",
            Self::Dropped => "a correct node dropped datagrams",
            Self::SlowStep => "the control step took too long",
            Self::Overload => "correct nodes were overloaded, and delayed or dropped their work",
            Self::LateHop => "a datagram between correct nodes was handled later than the delay bound",
            Self::SensorDown => "the sensor node was stopped",
            Self::UnverifiableCommit => "a restart beside a faulty replica left a commit that could not be verified",
            Self::Unverified => "no recorded cause applies, and records may be missing",
            Self::Unexplained => "no recorded cause applies, which violates a promise",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribution {
    pub stage: Stage,
    pub node: String,
    pub missed_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedPeriod {
    pub period: Period,
    pub loop_count: u64,
}

/// A new epoch, which starts at `period` from a state that is `lost_periods` older than the last decided one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Discontinuity {
    pub period: Period,
    #[serde(rename = "loop")]
    pub loop_id: LoopId,
    pub lost_periods: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarms {
    pub stalled_loops: Vec<LoopId>,
    /// Names of the nodes that could not write their checkpoints.
    pub disk: Vec<String>,
}

/// One test that the checker applies. Each belongs to one promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    VoteSignature,
    VoteQuorum,
    DecidedOutput,
    Agreement,
    SlotOrder,
    ResultPerPeriod,
    FrameOrigin,
    StaleFeedback,
    Reexecution,
    EpochOrigin,
    CommandLost,
    PeriodOrder,
    Deadline,
    MissSignal,
    SafeDefault,
    UnexplainedMiss,
    Overload,
    Certificate,
    VoteBeforeRejoin,
    RejoinTime,
    RecoveryTime,
    StallAlarm,
    RemovedLoop,
    NewLoopCommand,
    UntouchedLoop,
    StartTime,
}

impl Check {
    pub fn get_promise(self) -> u8 {
        use Check::*;
        match self {
            VoteSignature | VoteQuorum | DecidedOutput | RemovedLoop => 1,
            Agreement | SlotOrder | ResultPerPeriod | FrameOrigin | StaleFeedback | Reexecution | EpochOrigin
            | CommandLost | NewLoopCommand => 2,
            PeriodOrder => 3,
            Deadline | MissSignal | SafeDefault | UnexplainedMiss | Overload | UntouchedLoop => 4,
            Certificate | VoteBeforeRejoin | RejoinTime | RecoveryTime | StallAlarm | StartTime => 5,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    pub period: Period,
    #[serde(rename = "loop")]
    pub loop_id: LoopId,
    pub promise: u8,
    pub check: Check,
    pub detail: String,
}

impl Report {
    pub fn write_to(&self, directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        std::fs::write(&path, serde_json::to_string_pretty(self)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn get_warnings(&self) -> Vec<String> {
        let Alarms { stalled_loops, disk } = &self.alarms;
        let first_stalled = &stalled_loops[..stalled_loops.len().min(8)];
        let warnings = [
            (
                !stalled_loops.is_empty(),
                format!("{} loops stalled, starting with {first_stalled:?}", stalled_loops.len()),
            ),
            (!disk.is_empty(), format!("checkpoints were not written on {}", disk.join(", "))),
            (
                self.lost_block_count > 0,
                format!("checking or recording fell behind, and {} blocks of records were lost", self.lost_block_count),
            ),
            (self.is_recording_over_budget, "the recording file stops early, at recording_budget_mib".into()),
            (self.is_recording_truncated, "the recording file stops early, because writing it was too slow".into()),
            (!self.is_complete, format!("incomplete: only the first {} periods were checked", self.period_count)),
        ];
        warnings.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect()
    }
}

/// The width of an interval of [`Report::miss_histogram_ms`]. It grows by factors of 10, to bound the interval count.
pub(crate) fn get_miss_interval_ms(scenario: &Scenario) -> i64 {
    let mut interval_ms = MISS_INTERVAL_MS_MIN;
    while scenario.duration > MISS_INTERVAL_COUNT_MAX * interval_ms * 1_000_000 {
        interval_ms *= 10;
    }
    interval_ms
}

/// Returns the name that `report.json` uses for a variant.
pub(crate) fn get_variant_name(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|value| value.as_str().map(String::from)).unwrap_or_default()
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { promise, loop_id, period, detail, .. } = self;
        write!(formatter, "promise {promise}, loop {loop_id}, period {period}: {detail}")
    }
}

/// The measured times for which the host did not run a worker or a core.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStalls {
    pub longest_us: i64,
    /// Of the core, or of the node and the shard, with the highest sum.
    pub total_us: i64,
}

impl HostStalls {
    pub(crate) fn add_stalls(&mut self, other: Self) {
        *self = Self { longest_us: self.longest_us.max(other.longest_us), total_us: self.total_us.max(other.total_us) };
    }
}
