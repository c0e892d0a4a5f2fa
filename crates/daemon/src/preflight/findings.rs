//! Turns the measurements of `preflight` into verdicts and advice.

use super::probe::LinkMeasurements;
use crate::unit_costs::{LOOP_OVERHEAD, SHARD_OVERHEAD, scale_overhead};
use quorumloop_client::status::write_table;
use quorumloop_engine::Timing;
use quorumloop_node::{Polling, SOCKET_BUFFER_SIZE};
use quorumloop_wire::Time;
use serde::Serialize;
use std::fmt;

/// A fault-free period has 4 hops. Steps and stalls must fit in the rest.
const HOP_COUNT: Time = 4;
/// A link has the first of these outcomes whose share of lost probes it exceeds. A probe crosses the link twice.
const LOSS_RATIO_LIMITS: [(Outcome, f64); 2] = [(Outcome::Fail, 0.02), (Outcome::Warn, 0.001)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Pass,
    Warn,
    Fail,
}

#[derive(Debug, Serialize)]
pub struct Finding {
    pub outcome: Outcome,
    pub subject: String,
    pub measurement: String,
    /// What to change; empty for a pass.
    pub advice: String,
}

pub struct Findings {
    pub timing: Timing,
    pub findings: Vec<Finding>,
}

pub struct HostMeasurements {
    pub core_count: usize,
    pub worker_count: usize,
    pub polling: Polling,
    pub loop_count: usize,
    /// 0 for a device node.
    pub shard_count: usize,
    /// The replica nodes that share the cores, or 1 if this node has its own.
    pub sharing_node_count: usize,
    /// Any loop can have such a step in any period.
    pub longest_step_time: Time,
    pub signing_time: Time,
    pub stalls: Vec<Time>,
    pub socket_buffer_size: Option<usize>,
}

pub(super) fn compute_percentiles<const COUNT: usize>(mut times: Vec<Time>, percents: [f64; COUNT]) -> [Time; COUNT] {
    times.sort_unstable();
    let get_index = |percent: f64| (times.len().saturating_sub(1) as f64 * percent / 100.0).ceil() as usize;
    percents.map(|percent| times.get(get_index(percent)).copied().unwrap_or(0))
}

/// Rounds up to 2 significant digits of microseconds.
fn round_up_us(time: Time) -> u64 {
    let time_us = time.unsigned_abs().div_ceil(1000).max(1);
    time_us.next_multiple_of(10_u64.pow(time_us.ilog10().saturating_sub(1)))
}

pub(super) fn create_finding(subject: &str, measurement: String, problem: Option<(Outcome, String)>) -> Finding {
    let (outcome, advice) = problem.unwrap_or((Outcome::Pass, String::new()));
    Finding { outcome, subject: subject.into(), measurement, advice }
}

pub fn evaluate_host(timing: Timing, host: HostMeasurements) -> Vec<Finding> {
    let HostMeasurements { core_count, worker_count, polling, loop_count, .. } = host;
    let hop_time = timing.sensor_delay_ns + HOP_COUNT * timing.delay_bound_ns;
    let scale_time = |time: Time| scale_overhead(time, host.signing_time);
    let count_per_core =
        |count: usize| count.div_ceil(worker_count).max((count * host.sharing_node_count).div_ceil(core_count)) as Time;
    let loop_time = (host.longest_step_time + scale_time(LOOP_OVERHEAD)) * count_per_core(loop_count);
    let shard_time = scale_time(SHARD_OVERHEAD) * count_per_core(host.shard_count);
    // The hops include the time for sending and receiving.
    let period_min = hop_time.max(shard_time) + loop_time;

    let work = format!(
        "{loop_count} loops take about {} us per period, and a signature {} us",
        (loop_time + shard_time) / 1000,
        host.signing_time / 1000
    );
    let cores = format!("{core_count} cores, {worker_count} workers, {polling} polling; {work}");
    let overload = (period_min > timing.period_ns).then(|| {
        (Outcome::Fail, format!("add cores or hosts, or set period_us to at least {}", round_up_us(period_min)))
    });
    let oversubscription = (polling == Polling::Busy && worker_count > core_count).then(|| {
        (Outcome::Fail, format!("each polling worker needs a core: set worker_count to at most {core_count}"))
    });
    let single_worker =
        (worker_count < 2).then(|| (Outcome::Warn, "with 4 cores a second worker can hide stalls".into()));

    let [typical, rare, worst] = compute_percentiles(host.stalls, [99.0, 99.9, 100.0]);
    let stalls = format!("p99 {} us, p99.9 {} us, max {} us", typical / 1000, rare / 1000, worst / 1000);
    let format_advice = |stall| {
        format!("give the node cores of its own, or set period_us to at least {}", round_up_us(hop_time + stall))
    };
    let stall_problem = [(Outcome::Fail, rare), (Outcome::Warn, worst)]
        .into_iter()
        .find_map(|(outcome, stall)| (hop_time + stall > timing.period_ns).then(|| (outcome, format_advice(stall))));

    let buffers =
        host.socket_buffer_size.map_or("the limit cannot be read".into(), |size| format!("at most {size} bytes"));
    let buffer_problem = host.socket_buffer_size.is_none_or(|size| size < SOCKET_BUFFER_SIZE).then(|| {
        (
            Outcome::Warn,
            format!("sysctl -w net.core.rmem_max={SOCKET_BUFFER_SIZE} net.core.wmem_max={SOCKET_BUFFER_SIZE}"),
        )
    });
    vec![
        create_finding("cores", cores, overload.or(oversubscription).or(single_worker)),
        create_finding("scheduler stalls", stalls, stall_problem),
        create_finding("socket buffers", buffers, buffer_problem),
    ]
}

/// A hop takes half the round trip, at its 99th percentile, plus the clock offset.
pub fn evaluate_link(timing: Timing, peer_name: &str, link: &LinkMeasurements) -> Finding {
    let subject = &format!("link to {peer_name}");
    // The fastest probe waited least in either direction, so it gives the best estimate of the offset.
    let Some(fastest) = link.samples.iter().min_by_key(|sample| sample.round_trip) else {
        let advice = "run preflight or the node there at the same time; allow its UDP ports and an MTU of 1500";
        return create_finding(subject, "no answer".into(), Some((Outcome::Fail, advice.into())));
    };
    let [median, slow] =
        compute_percentiles(link.samples.iter().map(|sample| sample.round_trip).collect(), [50.0, 99.0]);
    let (offset, lost_count) =
        (fastest.clock_offset.saturating_abs().min(Time::MAX / 16), link.probe_count - link.samples.len());
    let measurement = format!(
        "round trip p50 {} us, p99 {} us; clock offset {:+} us; {lost_count} of {} probes lost, longest gap {} us",
        median / 1000,
        slow / 1000,
        fastest.clock_offset / 1000,
        link.probe_count,
        link.longest_gap / 1000
    );
    let bound_us = round_up_us(slow / 2 + offset);
    let problem = if link.longest_gap > timing.period_ns {
        Some((Outcome::Fail, "find the cause of the outage: it is longer than a period".into()))
    } else if slow / 2 + offset <= timing.delay_bound_ns {
        let limit =
            LOSS_RATIO_LIMITS.into_iter().find(|(_, ratio)| lost_count as f64 > ratio * link.probe_count as f64);
        limit.map(|(outcome, _)| (outcome, "find the cause of the loss: each lost datagram can cost a deadline".into()))
    } else if offset > slow / 2 {
        Some((Outcome::Fail, format!("synchronize the clocks of this host and {peer_name} with PTP or chrony")))
    } else {
        let period_us = (timing.sensor_delay_ns as u64 / 1000 + 8 * bound_us).max(timing.period_ns as u64 / 1000);
        Some((
            Outcome::Fail,
            format!("set delay_bound_us to at least {bound_us} and period_us to at least {period_us}"),
        ))
    };
    create_finding(subject, measurement, problem)
}

impl Findings {
    pub fn has_failure(&self) -> bool {
        self.findings.iter().any(|finding| finding.outcome == Outcome::Fail)
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let format_row = |finding: &Finding| {
            [format!("{:?}", finding.outcome).to_lowercase(), finding.subject.clone(), finding.measurement.clone()]
        };
        write_table(formatter, ["RESULT", "CHECK", "MEASURED"], self.findings.iter().map(format_row))?;
        writeln!(formatter)?;
        for finding in self.findings.iter().filter(|finding| finding.outcome != Outcome::Pass) {
            writeln!(formatter, "{}: {}", finding.subject, finding.advice)?;
        }
        let [period_us, bound_us] = [self.timing.period_ns, self.timing.delay_bound_ns].map(|time| time as f64 / 1e3);
        let verb = if self.has_failure() { "cannot" } else { "can" };
        write!(formatter, "This host {verb} hold period_us = {period_us} and delay_bound_us = {bound_us}.")
    }
}
