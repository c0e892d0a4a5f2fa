//! The time of each loop as its replicas have it.

use super::messages::{ClockResponse, ReadRequest};
use super::{BATCHING_TIMEOUT, BUSY_TIMEOUT, REQUEST_TIMEOUT, to_time};
use anyhow::{Context, Result, anyhow};
use quorumloop_configuration::hedged_requests::send_hedged_requests;
use quorumloop_configuration::management::{repeat_call_while_busy, send_request};
use quorumloop_configuration::{Configuration, RunningController, Site};
use quorumloop_controller::CLOCK_TOLERANCE;
use quorumloop_engine::Shard;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{LoopId, NUMBER_MAX, NodeId, Period, QUORUM_SIZE, Time, WEAK_QUORUM_SIZE};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

/// Between requests to a replica whose time is not confirmed yet.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(20);

/// The periods for which it is asked again, besides [`REQUEST_TIMEOUT`]. A confirmation after a boot takes up to 32.
pub(super) const CONFIRMATION_PERIOD_COUNT: Period = 64;

/// A time is precise if the requests' durations and the differences of 3 replicas' answers are at most these.
const PRECISE_ROUND_TRIP_MAX: Duration = Duration::from_nanos(CLOCK_TOLERANCE as u64);
const PRECISE_DIFFERENCE_MAX: Time = 250_000_000;

/// A response with the instants of its request and its arrival, or why there is none.
pub(super) type Response = Result<(ClockResponse, Range<Instant>), String>;

/// Both clocks of this host. Times that are subtracted must be of one reading: a delay between two would move a loop's UTC for good.
#[derive(Clone, Copy)]
pub(super) struct HostTime {
    pub instant: Instant,
    pub wall_time: Time,
}

impl HostTime {
    /// Repeats a reading during which the thread was preempted.
    pub fn read_clocks() -> Self {
        const DURATION_MAX: Duration = Duration::from_micros(50);
        const ATTEMPT_COUNT_MAX: usize = 8;
        let mut attempt_count = 0;
        loop {
            let time = Self { instant: Instant::now(), wall_time: read_system_clock().now };
            attempt_count += 1;
            if time.instant.elapsed() <= DURATION_MAX || attempt_count == ATTEMPT_COUNT_MAX {
                return time;
            }
        }
    }
}

/// The answers of the replicas of some loops.
#[derive(Clone)]
pub struct LoopClocks {
    pub(super) configuration: Arc<Configuration>,
    pub(super) responses: BTreeMap<NodeId, Response>,
}

impl LoopClocks {
    pub(crate) fn new(configuration: &Configuration) -> Self {
        Self { configuration: Arc::new(configuration.clone()), responses: BTreeMap::new() }
    }

    /// Adds the answers of `other`, which is of the same configuration. A failure replaces no answer.
    pub(crate) fn add_responses(&mut self, other: Self) {
        for (node_id, response) in other.responses {
            if response.is_ok() || !self.responses.contains_key(&node_id) {
                self.responses.insert(node_id, response);
            }
        }
    }

    /// Asks the replicas of `loops`, and returns once 3 of each loop have answered, or after a timeout.
    pub fn read_from_replicas(configuration: &Configuration, loops: &[LoopId]) -> Result<Self> {
        Ok(Self::read_with_timeout(configuration, loops, Duration::MAX)?.0)
    }

    /// As [`Self::read_from_replicas`], but a loop whose replicas have answered waits only briefly for the others. Also
    /// returns the loops for which it has stopped waiting, which are never all.
    pub fn read_available_times(configuration: &Configuration, loops: &[LoopId]) -> Result<(Self, Vec<LoopId>)> {
        Self::read_with_timeout(configuration, loops, BATCHING_TIMEOUT)
    }

    /// `timeout` starts when the first shard has 3 answers.
    fn read_with_timeout(
        configuration: &Configuration,
        loops: &[LoopId],
        timeout: Duration,
    ) -> Result<(Self, Vec<LoopId>)> {
        let mut clocks = Self::new(configuration);
        let mut shards = loops.iter().map(|&loop_id| find_shard(configuration, loop_id)).collect::<Result<Vec<_>>>()?;
        shards.dedup_by_key(|shard| shard.id);
        let (sender, responses) = channel();
        for &node_id in shards.iter().flat_map(|shard| &shard.replicas).collect::<BTreeSet<_>>() {
            // These threads are not joined, so that a replica which does not answer costs no time.
            let (configuration, sender) = (clocks.configuration.clone(), sender.clone());
            std::thread::Builder::new().spawn(move || poll_times(&configuration, node_id, &sender))?;
        }
        drop(sender);
        let (shard_count, mut answered_at) = (shards.len(), None::<Instant>);
        while !shards.is_empty() {
            match responses
                .recv_timeout(answered_at.map_or(Duration::MAX, |time| timeout.saturating_sub(time.elapsed())))
            {
                Ok((node_id, response)) => _ = clocks.responses.insert(node_id, response),
                Err(RecvTimeoutError::Disconnected) => shards.clear(),
                Err(RecvTimeoutError::Timeout) => break,
            }
            shards.retain(|shard| clocks.list_times(shard, HostTime::read_clocks()).len() < QUORUM_SIZE);
            answered_at = answered_at.or((shards.len() < shard_count).then(Instant::now));
        }
        let delayed_loops = BTreeSet::from_iter(shards.iter().flat_map(|shard| shard.get_active_loops()));
        Ok((clocks, loops.iter().copied().filter(|loop_id| delayed_loops.contains(loop_id)).collect()))
    }

    /// Returns the controller once 2 replicas of one shard agree on it, without which no loop can get a command. Otherwise
    /// returns, within `timeout`, why a replica has not answered.
    pub fn probe_replicas(
        configuration: &Configuration,
        timeout: Duration,
    ) -> Result<Result<RunningController, String>> {
        let (mut clocks, started_at) = (Self::new(configuration), Instant::now());
        let node_ids =
            BTreeSet::from_iter(configuration.cluster.shards.iter().flat_map(|shard| shard.replicas.clone()));
        let (configuration, request) = (&clocks.configuration.clone(), &ReadRequest(Vec::new()));
        for (node_id, result) in send_hedged_requests(configuration, node_ids.clone(), request, timeout)? {
            let response = result.map(|response| (response.clock, started_at..Instant::now()));
            clocks.responses.insert(node_id, response.map_err(|error| format!("{error:#}")));
            if clocks.find_agreed_value(|response| Some(response.controller.clone())).is_some() {
                return Ok(Ok(clocks.get_running_controller()));
            }
        }
        let describe_failure = |&node_id: &NodeId| {
            let cause = clocks.responses.get(&node_id)?.as_ref().err()?;
            Some(format!("{} did not answer: {}", configuration.get_node(node_id).name, cause.escape_debug()))
        };
        Ok(Err(node_ids.iter().find_map(describe_failure).unwrap_or("no 2 replicas run the same controller".into())))
    }

    /// Returns a value that `find_value` finds in the responses of 2 replicas of one shard.
    fn find_agreed_value<T: PartialEq>(&self, find_value: impl Fn(&ClockResponse) -> Option<T>) -> Option<T> {
        self.configuration.cluster.shards.iter().find_map(|shard| {
            let values = shard.replicas.iter().filter_map(|id| find_value(&self.responses.get(id)?.as_ref().ok()?.0));
            values.clone().find(|value| values.clone().filter(|other| other == value).count() >= WEAK_QUORUM_SIZE)
        })
    }

    /// Returns the number of loops that the replicas run in `site`, or in all sites, if the configuration has fewer.
    pub fn find_larger_loop_count(&self, site: Option<&Site>) -> Option<usize> {
        let configured_count =
            site.map_or(self.configuration.cluster.get_loop_count() as usize, |site| site.loops.len());
        self.find_agreed_value(|response| {
            let count = site.map_or(Some(response.loop_count), |site| response.site_loop_counts.get(&site.id).copied());
            count.filter(|&count| count > configured_count)
        })
    }

    /// Names a replica that runs a later generation than the configuration, if one has answered. That can explain a failure.
    pub fn describe_outdated_file(&self) -> Option<String> {
        let generation = self.configuration.plan.generation;
        self.responses.iter().find_map(|(&node_id, response)| {
            let (name, running) = (&self.configuration.get_node(node_id).name, response.as_ref().ok()?.0.generation);
            (running > generation).then(|| {
                format!("{name} runs generation {running}, so this file of generation {generation} is outdated. Copy the current one.")
            })
        })
    }

    /// Returns the configuration's controller, or the build of it that the replicas still run if its library file has
    /// been replaced.
    pub fn get_running_controller(&self) -> RunningController {
        let configured = RunningController::new(&self.configuration.cluster);
        let is_other_build = |running: &RunningController| {
            self.configuration.controller_library.is_some() && running.name == configured.name && *running != configured
        };
        self.find_agreed_value(|response| Some(response.controller.clone()).filter(is_other_build))
            .unwrap_or(configured)
    }

    /// Lists the response of each replica of `shard` that has answered, with its age and its round trip. The replica has read its
    /// clocks during the request. If its wall clock agrees with this host's, that shows when, so a slow link adds no error.
    fn list_responses(&self, shard: &Shard, now: HostTime) -> impl Iterator<Item = (&ClockResponse, Time, Duration)> {
        let responses = shard.replicas.iter().filter_map(|node_id| self.responses.get(node_id)?.as_ref().ok());
        responses.map(move |(response, Range { start, end })| {
            let (age, age_min) = (now.wall_time.saturating_sub(response.wall_time), to_time(now.instant - *end));
            (response, age.clamp(age_min, age_min + to_time(*end - *start)), *end - *start)
        })
    }

    /// Returns the time at `now` of each replica of `shard` that has one, in ascending order.
    fn list_times(&self, shard: &Shard, now: HostTime) -> Vec<Time> {
        let find_time = |(response, age, _): (&ClockResponse, _, _)| response.find_time(shard, age);
        let mut times: Vec<_> = self.list_responses(shard, now).filter_map(find_time).collect();
        times.sort_unstable();
        times
    }

    /// The second highest of 3 or 4 answers lies between those of correct replicas. With 2 answers, a false one can only
    /// make a command late.
    pub(super) fn find_time(&self, shard: &Shard, now: HostTime) -> Option<Time> {
        let times = self.list_times(shard, now);
        times.get(times.len().saturating_sub(2)).copied()
    }

    /// True if `time` may be paired with a UTC. With only 2 answers, a liar could support a replica on a former timeline.
    pub(super) fn is_time_precise(&self, shard: &Shard, time: Time, now: HostTime) -> bool {
        let is_close = |&(response, age, round_trip): &(&ClockResponse, _, _)| {
            round_trip <= PRECISE_ROUND_TRIP_MAX
                && response.find_time(shard, age).is_some_and(|other| (other - time).abs() <= PRECISE_DIFFERENCE_MAX)
        };
        self.list_responses(shard, now).filter(is_close).count() >= QUORUM_SIZE
    }

    /// True if this host's clock is within [`CLOCK_TOLERANCE`] of those of 2 replicas of `shard`.
    pub(super) fn is_own_clock_confirmed(&self, shard: &Shard, now: HostTime) -> bool {
        let is_close = |(response, age, _): &(&ClockResponse, Time, _)| {
            response.wall_time.abs_diff(now.wall_time - age) <= CLOCK_TOLERANCE as u64
        };
        self.list_responses(shard, now).filter(is_close).count() >= WEAK_QUORUM_SIZE
    }

    /// Returns the loop's current time, or why each replica did not answer.
    pub fn read_time(&self, loop_id: LoopId) -> Result<Time, Vec<String>> {
        let shard = find_shard(&self.configuration, loop_id).map_err(|error| vec![error.to_string()])?;
        self.find_time(shard, HostTime::read_clocks()).ok_or_else(|| {
            let describe_failure = |node_id: &NodeId| {
                let error = self.responses.get(node_id).and_then(|response| response.as_ref().err());
                let cause = error
                    .map_or("it has no replica of the loop, or its peers have not confirmed its time", String::as_str);
                format!("{} did not answer: {}", self.configuration.get_node(*node_id).name, cause.escape_debug())
            };
            shard.replicas.iter().map(describe_failure).collect()
        })
    }
}

impl ClockResponse {
    fn find_time(&self, shard: &Shard, age: Time) -> Option<Time> {
        Some((*self.times.get(&shard.id)?).clamp(0, NUMBER_MAX) + age)
    }
}

pub(super) fn find_shard(configuration: &Configuration, loop_id: LoopId) -> Result<&Shard> {
    let shard = configuration.cluster.find_shard(loop_id);
    shard.with_context(|| format!("loop {loop_id} is not in {}", configuration.path.display()))
}

/// Sends each response to `sender`, until one has the times of all of the node's shards or none can be expected.
fn poll_times(configuration: &Configuration, node_id: NodeId, sender: &Sender<(NodeId, Response)>) {
    let duration =
        Duration::from_nanos(configuration.cluster.settings.timing.get_tick(CONFIRMATION_PERIOD_COUNT) as u64);
    let (deadline, mut response) = (Instant::now() + REQUEST_TIMEOUT + duration, request_times(configuration, node_id));
    loop {
        let is_incomplete = response.as_ref().is_ok_and(|(response, _)| response.unconfirmed_shard_count > 0);
        if sender.send((node_id, response)).is_err() || !is_incomplete || Instant::now() >= deadline {
            return;
        }
        std::thread::sleep(CONFIRMATION_INTERVAL);
        response = request_times(configuration, node_id);
        if response.is_err() {
            return;
        }
    }
}

fn request_times(configuration: &Configuration, node_id: NodeId) -> Response {
    let node = configuration.get_node(node_id);
    let sent_at = Instant::now();
    let send_read_request = || send_request(configuration, node, &ReadRequest(Vec::new()), REQUEST_TIMEOUT);
    let response = repeat_call_while_busy(BUSY_TIMEOUT, send_read_request).map_err(|error| format!("{error:#}"))?;
    Ok((response.clock, sent_at..Instant::now()))
}

/// Returns the current period of a loop, from its replicas.
pub fn read_period(configuration: &Configuration, loop_id: LoopId) -> Result<Period> {
    let time = LoopClocks::read_from_replicas(configuration, &[loop_id])?.read_time(loop_id);
    Ok(configuration.cluster.settings.timing.get_period(time.map_err(|replies| anyhow!(replies.join("; ")))?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_configuration::init::{DeploymentParameters, create_deployment};

    #[test]
    fn a_delay_after_the_reading_of_the_clocks_does_not_move_the_offset_of_a_loop() {
        const OFFSET: Time = 5_000_000_000;
        let (mut registry, directory) = (quorumloop_controller::Registry::default(), tempfile::tempdir().unwrap());
        quorumloop_inverter::register_controllers(&mut registry);
        let parameters = DeploymentParameters {
            controller: "droop".into(),
            controller_parameters: Default::default(),
            period_us: 2000.0,
            delay_bound_us: 200.0,
            loop_count: 1,
            replicas: vec!["127.0.0.1".into(); 4],
            sites: vec![["127.0.0.1".into(), "127.0.0.1".into()]],
        };
        let configuration = create_deployment(directory.path(), &parameters, &registry).unwrap();
        let (mut clocks, shard) = (LoopClocks::new(&configuration), &configuration.cluster.shards[0]);
        let now = HostTime::read_clocks();
        let response = ClockResponse {
            times: [(shard.id, now.wall_time - OFFSET)].into(),
            unconfirmed_shard_count: 0,
            wall_time: now.wall_time,
            loop_count: 1,
            site_loop_counts: BTreeMap::new(),
            controller: RunningController::new(&configuration.cluster),
            generation: 0,
        };
        clocks
            .responses
            .extend(shard.replicas.iter().map(|&id| (id, Ok((response.clone(), now.instant..now.instant)))));
        std::thread::sleep(Duration::from_millis(5));
        assert_eq!(clocks.find_time(shard, now), Some(now.wall_time - OFFSET));
    }
}
