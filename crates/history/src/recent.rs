//! The newest sample of some loops, from the replicas' memory. It needs no history on the disk.

use crate::collector::{RECENT_SAMPLE_COUNT, RecentSample};
use crate::query::COLUMN_COUNT_MAX;
use crate::service::History;
use anyhow::{Result, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::{Request, repeat_call_while_busy, send_request};
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_wire::{LoopId, NodeId, Period, Time, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

/// Of a request: its loops times its columns.
const VALUE_COUNT_MAX: usize = 16_384;
/// For all requests to one replica, so that a slow one delays the samples by little.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Only a name lookup outlasts it, and the other replicas' samples must not age meanwhile.
const IDLE_TIMEOUT: Duration = Duration::from_millis(1500);
const THREAD_COUNT: usize = 64;

/// Needs no key, like the report.
#[derive(Serialize, Deserialize)]
pub struct RecentSamplesRequest {
    loops: Vec<LoopId>,
    column_names: Vec<String>,
}

impl Request for RecentSamplesRequest {
    const NAME: &'static str = "read_recent_samples";
    /// By requested loop, oldest first.
    type Response = Vec<Vec<SelectedSample>>;
}

/// A loop in the first period of a second. Equal on all correct replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SelectedSample {
    pub period: Period,
    /// Of the tick: UTC if `is_utc`, and otherwise on the timeline.
    pub time: Time,
    pub is_utc: bool,
    /// By requested column; `None` if it is stale or unknown.
    pub values: Vec<Option<f32>>,
}

impl RecentSamplesRequest {
    pub fn create_response(&self, history: &History) -> Result<Vec<Vec<SelectedSample>>> {
        let (loop_count, column_count) = (self.loops.len(), self.column_names.len());
        ensure!(
            (1..=COLUMN_COUNT_MAX).contains(&column_count) && loop_count * column_count <= VALUE_COUNT_MAX,
            "the request has {loop_count} loops and {column_count} columns, expected 1 to {COLUMN_COUNT_MAX} columns and at \
             most {VALUE_COUNT_MAX} values"
        );
        let cluster = &history.read_configuration().cluster;
        let names =
            Vec::from_iter(cluster.program.list_columns().into_iter().map(|it| cluster.program.describe_column(it).0));
        let indexes = Vec::from_iter(self.column_names.iter().map(|name| names.iter().position(|other| other == name)));
        let select_columns = |RecentSample { period, utc_offset, values, .. }: &RecentSample| SelectedSample {
            period: *period,
            time: period.saturating_mul(cluster.settings.timing.period_ns).saturating_add(utc_offset.unwrap_or(0)),
            is_utc: utc_offset.is_some(),
            values: indexes.iter().map(|&index| values.get(index?).copied().filter(|it| it.is_finite())).collect(),
        };
        Ok(history.read_recent_samples(|samples| {
            let list_samples = |loop_id| samples.get(loop_id).into_iter().flatten().map(select_columns).collect();
            self.loops.iter().map(list_samples).collect()
        }))
    }
}

/// `claims` has one entry per replica.
fn find_agreed_sample(claims: &[Vec<SelectedSample>]) -> Option<SelectedSample> {
    // A correct replica has no more, so the search stays short whatever a faulty one sends.
    let claims = claims.iter().map(|samples| &samples[..samples.len().min(RECENT_SAMPLE_COUNT)]);
    let is_agreed =
        |sample: &&SelectedSample| claims.clone().filter(|it| it.contains(sample)).count() >= WEAK_QUORUM_SIZE;
    claims.clone().flatten().filter(is_agreed).max_by_key(|sample| sample.period).cloned()
}

/// Returns the results as they arrive, until none has for [`IDLE_TIMEOUT`]. The remaining calls end by themselves.
fn map_until_idle<Item: Send + Sync + 'static, Output: Send + 'static>(
    items: Vec<Item>,
    function: impl Fn(&Item) -> Output + Send + Sync + 'static,
) -> impl Iterator<Item = Output> {
    let (sender, results) = channel();
    let map_items = move || map_in_parallel(&items, THREAD_COUNT, |item| _ = sender.send(function(item)));
    _ = std::thread::Builder::new().spawn(map_items);
    std::iter::from_fn(move || results.recv_timeout(IDLE_TIMEOUT).ok())
}

/// Returns, for each of `loops`, the newest sample of the last seconds that 2 of its replicas report.
pub fn fetch_agreed_samples(
    configuration: &Configuration,
    loops: &[LoopId],
    column_names: &[String],
) -> Vec<Option<SelectedSample>> {
    let mut loops_by_node = BTreeMap::<NodeId, Vec<LoopId>>::new();
    for &loop_id in loops.iter().filter(|_| !column_names.is_empty()) {
        let replicas = configuration.cluster.find_shard(loop_id).into_iter().flat_map(|shard| &shard.replicas);
        replicas.for_each(|&node_id| loops_by_node.entry(node_id).or_default().push(loop_id));
    }
    let (configuration, column_names) = (configuration.clone(), column_names.to_vec());
    let fetch_node_samples = move |(node_id, loops): &(NodeId, Vec<LoopId>)| {
        let (node, deadline) = (configuration.get_node(*node_id), Instant::now() + TIMEOUT);
        let fetch_samples = |loops: &[LoopId]| {
            let request = RecentSamplesRequest { loops: loops.into(), column_names: column_names.clone() };
            let get_timeout = || deadline.saturating_duration_since(Instant::now());
            let send = || send_request(&configuration, node, &request, get_timeout());
            let response = repeat_call_while_busy(get_timeout(), send).ok()?;
            Some(request.loops.into_iter().zip(response))
        };
        let chunks = loops.chunks((VALUE_COUNT_MAX / column_names.len()).max(1));
        Vec::from_iter(chunks.map_while(fetch_samples).flatten())
    };
    let responses = map_until_idle(Vec::from_iter(loops_by_node), fetch_node_samples);
    let mut claims = BTreeMap::<_, Vec<_>>::new();
    responses.flatten().for_each(|(loop_id, samples)| claims.entry(loop_id).or_default().push(samples));
    loops.iter().map(|loop_id| find_agreed_sample(claims.get(loop_id)?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_hangs_does_not_hold_back_the_results() {
        let lock = std::sync::Arc::new(std::sync::Mutex::new(()));
        let (_guard, thread_lock) = (lock.lock().unwrap(), lock.clone());
        let has_hung = move |&needs_lock: &bool| needs_lock && thread_lock.lock().is_ok();
        assert!(map_until_idle(vec![false, true], has_hung).all(|has_hung| !has_hung));
    }

    #[test]
    fn only_a_sample_of_two_replicas_counts() {
        let create_sample = |period, value| SelectedSample { period, time: 0, is_utc: true, values: vec![Some(value)] };
        let [old, new, forged] = [(1, 1.0), (2, 2.0), (2, 9.0)].map(|(period, value)| create_sample(period, value));
        let mut claims = vec![vec![forged.clone(), forged, old.clone()], vec![new.clone()]];
        assert_eq!(find_agreed_sample(&claims), None);
        claims.push(vec![old.clone()]);
        assert_eq!(find_agreed_sample(&claims), Some(old));
        claims.push(vec![new.clone()]);
        assert_eq!(find_agreed_sample(&claims), Some(new));
    }
}
