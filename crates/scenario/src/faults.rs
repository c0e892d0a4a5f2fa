//! Validates the `[[fault]]` tables of a scenario file.

use crate::ranges::{Checked, DURATION_MS_MAX, check_optional, check_range, convert_duration, convert_time};
use crate::*;
use serde::Serialize;
use std::fmt::Display;

/// Repetitions of one table.
const FAULT_COUNT_MAX: usize = 100_000;

#[derive(Clone, Copy, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
enum KindName {
    Crash,
    Restart,
    Pause,
    Stall,
    Link,
    Partition,
    ClockOffset,
    CorruptState,
    PanicStep,
    FailStep,
    FullDisk,
    SlowDisk,
    Equivocate,
    Withhold,
    Omit,
    RandomLies,
    DelayVotes,
    FalseOutput,
    FalseCheckpoint,
    FutureCheckpoint,
    Accomplice,
    Replay,
    Flood,
    VoteFlood,
    BudgetFlood,
    DivergentSensor,
}

impl Display for KindName {
    /// As the quoted string of the file.
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        serde_json::json!(self).fmt(formatter)
    }
}

/// The keys of every kind. Validation takes those of one kind, and reports any that is left.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct FaultTable {
    #[serde(skip_serializing)]
    kind: KindName,
    #[serde(default, skip_serializing)]
    at_ms: f64,
    duration_ms: Option<f64>,
    #[serde(skip_serializing)]
    repeat_ms: Option<f64>,
    node: Option<String>,
    loops: Option<Vec<LoopId>>,
    disk: Option<Disk>,
    failure: Option<String>,
    from: Option<Vec<String>>,
    to: Option<Vec<String>>,
    sides: Option<Vec<Vec<String>>>,
    network: Option<usize>,
    loss: Option<f64>,
    delay_us: Option<f64>,
    jitter_us: Option<f64>,
    duplicate: Option<f64>,
    share: Option<f64>,
    longest_us: Option<f64>,
    offset_us: Option<f64>,
    interval_periods: Option<i64>,
    variant_count: Option<u32>,
    withholds_commits: Option<bool>,
    focus_loop_count: Option<usize>,
    lead_periods: Option<i64>,
    claims_new_epoch: Option<bool>,
    rate_per_s: Option<f64>,
    is_signed: Option<bool>,
    input: Option<FloodInput>,
    messages: Option<Vec<MessageClass>>,
    sources: Option<Vec<String>>,
}

impl Scenario {
    fn get_node_ids(&self) -> Range<NodeId> {
        0..self.get_node_count() as NodeId
    }

    fn convert_node(&self, key: &str, name: &str) -> Checked<Vec<NodeId>> {
        Some(self.select_nodes(name)).filter(|nodes| !nodes.is_empty()).ok_or_else(|| {
            let (last, mut devices) = (self.replica_node_count - 1, String::new());
            let [sensor, actuator] =
                [self.sensor_node_count, self.actuator_node_count].map(|n| n * self.device_count - 1);
            if sensor + actuator > 0 {
                devices = format!("sensor0 to sensor{sensor}, actuator0 to actuator{actuator}, ");
            }
            format!("{key} = {name:?} is not a node: expected replica0 to replica{last}, {devices}sensors or actuators")
        })
    }

    pub(crate) fn convert_nodes(&self, key: &str, names: Option<Vec<String>>) -> Checked<Vec<NodeId>> {
        names.map_or(Ok(self.get_node_ids().collect()), |names| {
            Ok(names.iter().map(|name| self.convert_node(key, name)).collect::<Checked<Vec<_>>>()?.concat())
        })
    }

    /// Returns one fault per repetition and node and, for a partition, per side.
    pub(crate) fn convert_fault(&self, mut table: FaultTable) -> Checked<Vec<Fault>> {
        use KindName::*;
        let kinds = self.take_kinds(&mut table)?;
        let nodes = match table.kind {
            Link | Partition | Stall => None,
            FailStep if table.node.is_none() => None,
            DivergentSensor => Some(self.select_nodes("sensors")),
            Crash | Restart | Pause | ClockOffset | Flood => Some(self.take_node(&mut table, false)?),
            _ => Some(self.take_node(&mut table, true)?),
        };
        let nodes = nodes.map_or(vec![None], |nodes| nodes.into_iter().map(Some).collect());
        let has_loops = matches!(
            table.kind,
            Link | CorruptState
                | PanicStep
                | FailStep
                | Equivocate
                | Withhold
                | Omit
                | RandomLies
                | DelayVotes
                | FalseOutput
                | FalseCheckpoint
                | FutureCheckpoint
                | Accomplice
                | DivergentSensor
        );
        let loops = self.convert_loops(table.loops.take_if(|_| has_loops))?;
        let has_peers = kinds[0].is_lie() && !matches!(table.kind, Flood | VoteFlood);
        let peers = table.to.take_if(|_| has_peers).map(|names| self.convert_nodes("to", Some(names))).transpose()?;
        let duration = if matches!(table.kind, Restart) { 0 } else { convert_duration(table.duration_ms.take())? };
        table.check_keys_taken()?;

        let shortest_repeat_ms = self.duration as f64 / 1e6 / (FAULT_COUNT_MAX / nodes.len()) as f64;
        let repeat =
            table.repeat_ms.map(|value| convert_time("repeat_ms", value, shortest_repeat_ms..=DURATION_MS_MAX));
        let first_start = self.convert_start(table.at_ms)?;
        let mut faults = Vec::new();
        let starts =
            (first_start..self.duration.max(first_start + 1)).step_by(repeat.unwrap_or(Ok(Time::MAX))? as usize);
        for (start, &node) in starts.flat_map(|start| nodes.iter().map(move |node| (start, node))) {
            let end = start.saturating_add(duration);
            let create_fault =
                |interval, kind| Fault { interval, node, peers: peers.clone(), loops: loops.clone(), kind };
            faults.extend(kinds.iter().map(|kind| create_fault(start..end, kind.clone())));
            if matches!(table.kind, Crash) && end < self.duration {
                faults.push(create_fault(end..end, FaultKind::Restart(Disk::Intact)));
            }
        }
        Ok(faults)
    }

    fn take_node(&self, table: &mut FaultTable, must_be_replica: bool) -> Checked<Vec<NodeId>> {
        let name = table.node.take().ok_or("the key node is missing")?;
        let nodes = self.convert_node("node", &name)?;
        if must_be_replica && self.find_device(nodes[0]).is_some() {
            return Err(format!("node = {name:?} is not a replica, which kind = {} requires", table.kind));
        }
        Ok(nodes)
    }

    fn take_kinds(&self, table: &mut FaultTable) -> Checked<Vec<FaultKind>> {
        let take_delay = |key, value: &mut Option<f64>| convert_time(key, value.take().unwrap_or(0.0), 0.0..=60e6);
        let take_share = |key, value: &mut Option<f64>| check_range(key, value.take().unwrap_or(0.0), 0.0..=1.0);
        let take_interval =
            |value: &mut Option<i64>| check_range("interval_periods", value.take().unwrap_or(1), 1..=1 << 40);
        Ok(vec![match table.kind {
            KindName::Partition => return self.convert_sides(table.sides.take().ok_or("the key sides is missing")?),
            KindName::Link => {
                let link = Link {
                    senders: self.convert_nodes("from", table.from.take())?,
                    recipients: self.convert_nodes("to", table.to.take())?,
                    loss: take_share("loss", &mut table.loss)?,
                    delay: take_delay("delay_us", &mut table.delay_us)?,
                    jitter: take_delay("jitter_us", &mut table.jitter_us)?,
                    duplicate: take_share("duplicate", &mut table.duplicate)?,
                    is_implied: false,
                };
                match check_optional("network", table.network.take(), 0..=self.network_count - 1)? {
                    Some(network) if self.network_count > 1 => {
                        if table.loops.is_some() {
                            return Err(format!("network = {network} affects all loops, so remove the key loops"));
                        }
                        FaultKind::NetworkLink(network, link)
                    }
                    _ => FaultKind::Link(link),
                }
            }
            KindName::Restart => FaultKind::Restart(table.disk.take().unwrap_or_default()),
            KindName::ClockOffset => {
                let offset_us = table.offset_us.take().ok_or("the key offset_us is missing")?;
                FaultKind::ClockOffset(convert_time("offset_us", offset_us, -86_400e6..=86_400e6)?)
            }
            KindName::CorruptState => FaultKind::CorruptState {
                interval_periods: check_optional("interval_periods", table.interval_periods.take(), 1..=1 << 40)?,
            },
            KindName::SlowDisk => {
                FaultKind::SlowDisk(take_delay("delay_us", &mut table.delay_us.take().or(Some(2e6)))?)
            }
            KindName::Equivocate => FaultKind::Equivocate {
                variant_count: check_range("variant_count", table.variant_count.take().unwrap_or(3), 1..=1024)?,
                withholds_commits: table.withholds_commits.take().unwrap_or(false),
                focus_loop_count: (table.focus_loop_count.take())
                    .map(|count| check_range("focus_loop_count", count, 1..=quorumloop_engine::SHARD_SIZE_MAX))
                    .transpose()?,
            },
            KindName::Flood => FaultKind::Flood {
                rate_per_s: check_range("rate_per_s", table.rate_per_s.take().unwrap_or(100e3), 1.0..=10e6)?,
            },
            KindName::VoteFlood => FaultKind::VoteFlood {
                rate_per_s: check_range("rate_per_s", table.rate_per_s.take().unwrap_or(60e3), 1.0..=10e6)?,
                is_signed: table.is_signed.take().unwrap_or(false),
            },
            KindName::BudgetFlood => FaultKind::BudgetFlood {
                input: table.input.take().ok_or("the key input is missing")?,
                interval_periods: take_interval(&mut table.interval_periods)?,
            },
            KindName::FutureCheckpoint => FaultKind::FutureCheckpoint {
                lead_periods: check_range("lead_periods", table.lead_periods.take().unwrap_or(30), 1..=1 << 40)?,
                claims_new_epoch: table.claims_new_epoch.take().unwrap_or(false),
            },
            KindName::Accomplice => FaultKind::Accomplice,
            KindName::Crash => FaultKind::Crash,
            KindName::Pause => FaultKind::Pause,
            KindName::Stall => FaultKind::Stall {
                nodes: self.convert_nodes("node", table.node.take().map(|name| vec![name]))?,
                share: check_range("share", table.share.take().unwrap_or(0.01), 0.0001..=0.5)?,
                duration_max: convert_time("longest_us", table.longest_us.take().unwrap_or(4000.0), 80.0..=10e6)?,
            },
            KindName::PanicStep => FaultKind::PanicStep,
            KindName::FailStep => {
                let name = table.failure.take().ok_or("the key failure is missing")?;
                let failure = StepFailure::ALL.into_iter().find(|failure| failure.get_name() == name);
                let names = StepFailure::ALL.map(StepFailure::get_name);
                FaultKind::FailStep(failure.ok_or(format!("failure = {name:?} is unknown: expected one of {names:?}"))?)
            }
            KindName::FullDisk => FaultKind::FullDisk,
            KindName::Withhold => FaultKind::Withhold,
            KindName::Omit => FaultKind::Omit(table.messages.take().unwrap_or(MessageClass::ALL.into())),
            KindName::RandomLies => {
                FaultKind::RandomLies { interval_periods: take_interval(&mut table.interval_periods)? }
            }
            KindName::DelayVotes => FaultKind::DelayVotes,
            KindName::FalseOutput => FaultKind::FalseOutput,
            KindName::FalseCheckpoint => FaultKind::FalseCheckpoint,
            KindName::Replay => FaultKind::Replay,
            KindName::DivergentSensor => {
                FaultKind::DivergentSensor { sources: self.convert_sources(table.sources.take())? }
            }
        }])
    }

    /// Returns, by source index, whether `names` lists the source. The default is every source.
    fn convert_sources(&self, names: Option<Vec<String>>) -> Checked<[bool; SOURCE_COUNT_MAX]> {
        let Some(names) = names else { return Ok([true; _]) };
        let known_names: Vec<_> =
            self.registration.program.get_description().sources.iter().map(|source| &source.name).collect();
        if names.is_empty() {
            return Err(format!("sources is empty: expected some of {known_names:?}"));
        }
        let mut sources = [false; _];
        for name in &names {
            let index = known_names.iter().position(|known_name| *known_name == name);
            sources[index.ok_or(format!("sources lists the unknown {name:?}: expected some of {known_names:?}"))?] =
                true;
        }
        Ok(sources)
    }

    fn convert_sides(&self, names: Vec<Vec<String>>) -> Checked<Vec<FaultKind>> {
        check_range("the number of sides", names.len(), 2..=self.get_node_count())?;
        let sides =
            names.into_iter().map(|side| self.convert_nodes("sides", Some(side))).collect::<Checked<Vec<_>>>()?;
        let listed = sides.concat();
        if let Some((_, &node_id)) = listed.iter().enumerate().find(|(index, id)| listed[..*index].contains(id)) {
            return Err(format!("sides lists {:?} twice", self.get_node_name(node_id)));
        }
        let isolate_side = |senders: Vec<NodeId>| {
            let recipients = listed.iter().copied().filter(|id| !senders.contains(id)).collect();
            FaultKind::Link(Link { senders, recipients, loss: 1.0, ..Link::default() })
        };
        Ok(sides.into_iter().map(isolate_side).collect())
    }
}

impl FaultTable {
    fn check_keys_taken(&self) -> Checked<()> {
        let remaining = toml::Table::try_from(self).map_err(|error| error.to_string())?;
        let Some((key, value)) = remaining.iter().next() else { return Ok(()) };
        Err(format!("{key} = {value} does not apply to kind = {}", self.kind))
    }
}

/// A fault without a duration, and any crash or pause, lasts only until its node is restarted.
pub fn end_faults_at_restarts(faults: &mut [Fault]) {
    let mut next_restarts = std::collections::HashMap::new();
    for fault in faults.iter_mut().rev().filter(|fault| fault.node.is_some()) {
        if matches!(fault.kind, FaultKind::Restart(_)) {
            next_restarts.insert(fault.node, fault.interval.start);
        } else if let Some(&restart_at) = next_restarts.get(&fault.node)
            && (fault.interval.end == Time::MAX || matches!(fault.kind, FaultKind::Crash | FaultKind::Pause))
        {
            fault.interval.end = fault.interval.end.min(restart_at);
        }
    }
}
