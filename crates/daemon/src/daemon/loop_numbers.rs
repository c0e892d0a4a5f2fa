//! Keeps device code that selects its hardware by loop number from driving another loop's, once the numbers have moved.

use super::failure::classify_system_error;
use parking_lot::Mutex;
use quorumloop_configuration::management::{Handlers, Request, send_request, send_requests};
use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_engine::{LoopName, hash_state};
use quorumloop_node::{CheckpointFile, SystemHost, sync_parent_directory};
use quorumloop_recorder::list_version_1_layouts;
use quorumloop_wire::{LoopId, QUORUM_SIZE, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

const FILE_NAME: &str = "first_loop";
/// Names the format and its version. The number of the site's first loop follows.
const FILE_HEADER: &str = "quorumloop-first-loop-1 ";
/// Follows the number until the replicas have answered whether it has moved.
const UNCONFIRMED_SUFFIX: &str = " unconfirmed";
/// Holds the last [`Run`] with each number, as JSON.
const RUNS_FILE_NAME: &str = "first_loop_runs";
/// Of one request for the former number.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// The interval between a replica's requests to its peers doubles within this range.
const PEER_REQUEST_INTERVALS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(5);

/// The response is the other number that the site's first loop has on the replica, or else the one before it last moved.
#[derive(Serialize, Deserialize)]
struct FormerNumberRequest {
    site_id: String,
    first_loop: LoopId,
}

impl Request for FormerNumberRequest {
    const NAME: &'static str = "former_first_loop";
    type Response = Option<LoopId>;
}

/// By site id.
type FirstLoops = BTreeMap<String, LoopId>;

/// Between replicas. The response is the [`CheckpointFile::former_first_loops`] of one that runs with the same sites.
#[derive(Serialize, Deserialize)]
struct FormerNumbersRequest {
    sites_hash: u64,
}

impl Request for FormerNumbersRequest {
    const NAME: &'static str = "former_first_loops";
    type Response = FirstLoops;
}

/// Reports the former numbers in `file`, and adds those that it lacks from the peers, as a replica with a new disk must.
pub fn start_exchange(
    handlers: &mut Handlers,
    host: &SystemHost,
    file: &CheckpointFile,
    configuration: &Arc<Mutex<Arc<Configuration>>>,
) -> std::io::Result<()> {
    let sites = host.get_node().cluster.get_sites().clone();
    let request = FormerNumbersRequest { sites_hash: hash_state(&serde_json::to_vec(&sites)?) };
    let former_first_loops = Arc::new(Mutex::new(file.former_first_loops.clone()));
    let numbers = former_first_loops.clone();
    handlers.add_handler(move |FormerNumberRequest { site_id, first_loop }| {
        // The replica may not have restarted with the changed configuration yet.
        let running = sites.find_loop(LoopName::new(&site_id, "0")).filter(|&number| number != first_loop);
        Ok(running.or(numbers.lock().get(&site_id).copied()))
    });
    let (numbers, own_sites_hash) = (former_first_loops.clone(), request.sites_hash);
    handlers.add_handler(move |FormerNumbersRequest { sites_hash }| {
        anyhow::ensure!(sites_hash == own_sites_hash, "the replica runs with other sites or loop counts");
        Ok(numbers.lock().clone())
    });
    let (host, configuration) = (host.clone(), configuration.clone());
    let poll = move || poll_peers(&host, &request, &former_first_loops, &configuration);
    std::thread::Builder::new().name("loop-numbers".into()).spawn(poll).map(drop)
}

/// Returns once each of the replica's sites has a former number, or all its other replicas have reported none.
fn poll_peers(
    host: &SystemHost,
    request: &FormerNumbersRequest,
    former_first_loops: &Mutex<FirstLoops>,
    configuration: &Mutex<Arc<Configuration>>,
) {
    let (cluster, own_id) = (&host.get_node().cluster, host.get_node().get_id());
    let mut pending_sites = Vec::from_iter(cluster.get_sites().get_runs().iter().filter_map(
        |quorumloop_engine::LoopRun { site_id, loops, .. }| {
            let replicas = &cluster.find_shard(loops.start)?.replicas;
            let peers = Vec::from_iter(replicas.iter().copied().filter(|&id| id != own_id));
            (replicas.contains(&own_id) && !former_first_loops.lock().contains_key(site_id)).then_some((site_id, peers))
        },
    ));
    let (mut responses, mut interval) = (BTreeMap::new(), *PEER_REQUEST_INTERVALS.start());
    while !pending_sites.is_empty() {
        let configuration = configuration.lock().clone();
        for &peer in BTreeSet::from_iter(pending_sites.iter().flat_map(|(_, peers)| peers)) {
            let response = send_request(&configuration, configuration.get_node(peer), request, REPLICA_TIMEOUT);
            responses.extend(response.ok().map(|response| (peer, response)));
        }
        pending_sites.retain(|&(site_id, ref peers)| {
            let numbers = Vec::from_iter(peers.iter().filter_map(|peer| responses.get(peer)?.get(site_id).copied()));
            let Some(number) = find_agreed_number(&numbers) else {
                return !numbers.is_empty() || !peers.iter().all(|peer| responses.contains_key(peer));
            };
            former_first_loops.lock().insert(site_id.clone(), number);
            host.get_store().lock_updates().former_first_loops.insert(site_id.clone(), number);
            false
        });
        std::thread::sleep(interval);
        interval = (2 * interval).min(*PEER_REQUEST_INTERVALS.end());
    }
}

/// Returns a number that 2 replicas have reported, so that at least one of them is correct.
fn find_agreed_number(numbers: &[LoopId]) -> Option<LoopId> {
    numbers.iter().copied().find(|&number| numbers.iter().filter(|&&other| other == number).count() >= WEAK_QUORUM_SIZE)
}

/// Returns the former number of `first_loop` that 2 of its replicas report, or the number itself if 3 answer without that.
fn request_former_number(configuration: &Configuration, first_loop: LoopId) -> Option<LoopId> {
    let cluster = &configuration.cluster;
    let replicas =
        Vec::from_iter(cluster.find_shard(first_loop)?.replicas.iter().map(|&id| configuration.get_node(id)));
    let request = FormerNumberRequest { site_id: cluster.get_loop_name(first_loop).site_id.into(), first_loop };
    let responses =
        Vec::from_iter(send_requests(configuration, &replicas, &request, REPLICA_TIMEOUT).into_iter().flatten());
    let agreed = find_agreed_number(&Vec::from_iter(responses.iter().flatten().copied()));
    agreed.or((responses.len() >= QUORUM_SIZE).then_some(first_loop))
}

/// A site's loops have other numbers than in its device node's last run. A restart does not end this error.
#[derive(Debug, thiserror::Error)]
#[error(
    "loop_count or the order of the sites has changed, so the loops of {site_id} are numbered from {first_loop} \
     instead of {earlier_first_loop}, and this program opens its devices by loop number. Open them by name, with \
     run_named_sensor or run_named_actuator. Or adapt the program to the new numbers, and put this line at the top of \
     the configuration: carry_over.{} = \"everything\"",
    self.format_change_id()
)]
pub struct RenumberedLoops {
    site_id: String,
    earlier_first_loop: LoopId,
    first_loop: LoopId,
}

impl RenumberedLoops {
    fn format_change_id(&self) -> String {
        format!("{}-from-{}-to-{}", self.site_id, self.earlier_first_loop, self.first_loop)
    }
}

/// The program and the settings that drove the devices under one number.
#[derive(PartialEq, Serialize, Deserialize)]
struct Run {
    first_loop: LoopId,
    /// Of the executable, the node's table `device`, the sites and the keys in `carry_over`.
    hash: u64,
}

impl Run {
    /// Returns `None` if the executable is unreadable.
    fn new(configuration: &Configuration, node: &NodeConfiguration, first_loop: LoopId) -> Option<Self> {
        let (cluster, executable_hash) = (&configuration.cluster, hash_state(&std::fs::read("/proc/self/exe").ok()?));
        let settings = (executable_hash, &node.device, cluster.get_sites(), Vec::from_iter(cluster.carry_over.keys()));
        Some(Self { first_loop, hash: hash_state(&serde_json::to_vec(&settings).ok()?) })
    }
}

/// The number of the first loop of a device node's site, now and in the node's last run.
pub struct LoopNumbers {
    path: PathBuf,
    first_loop: LoopId,
    stored_text: String,
    earlier_first_loop: Option<LoopId>,
}

/// The result of a check of the numbers that waits for the replicas.
pub type PendingCheck = Receiver<Result<(), RenumberedLoops>>;

impl LoopNumbers {
    /// Without a valid file, the recording of version 0.1.0 gives the earlier number.
    pub fn read_from_directory(configuration: &Configuration, first_loop: LoopId, data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let stored_text = std::fs::read_to_string(&path).unwrap_or_default();
        let number = stored_text.strip_prefix(FILE_HEADER).map(|text| text.trim().trim_end_matches(UNCONFIRMED_SUFFIX));
        let earlier_first_loop = number.and_then(|number| number.parse().ok()).or_else(|| {
            let layouts = list_version_1_layouts(configuration, data_directory);
            layouts.first()?.sites.find_loop(configuration.cluster.get_loop_name(first_loop))
        });
        Self { path, first_loop, stored_text, earlier_first_loop }
    }

    /// Makes the present numbers those of the last run, unless `uses_numbers` and they have moved. Numbers may move back
    /// if the program and the settings that ran with them are back too.
    ///
    /// A node that had no stored number asks the replicas. If they have not answered yet, it must not exchange datagrams
    /// until the returned check has succeeded.
    pub fn accept_numbers(
        mut self,
        read_configuration: impl Fn() -> Arc<Configuration> + Send + 'static,
        node: &NodeConfiguration,
        uses_numbers: bool,
    ) -> anyhow::Result<Option<PendingCheck>> {
        let (configuration, runs_path) = (&read_configuration(), self.path.with_file_name(RUNS_FILE_NAME));
        let mut runs: Vec<Run> =
            serde_json::from_slice(&std::fs::read(&runs_path).unwrap_or_default()).unwrap_or_default();
        let run = uses_numbers.then(|| Run::new(configuration, node, self.first_loop)).flatten();
        let is_known_run = run.as_ref().is_some_and(|run| runs.contains(run));
        if let Some(earlier_first_loop) = self.earlier_first_loop.filter(|_| uses_numbers && !is_known_run) {
            self.check_change(configuration, earlier_first_loop)?;
        }
        let is_pending = uses_numbers
            && (self.earlier_first_loop.is_none() || self.stored_text.contains(UNCONFIRMED_SUFFIX))
            && self.check_with_replicas(configuration).transpose()?.is_none();
        self.save_number(if is_pending { UNCONFIRMED_SUFFIX } else { "" });
        if let Some(run) = run.filter(|_| !is_known_run) {
            runs.retain(|other| other.first_loop != run.first_loop);
            runs.push(run);
            save_file(&runs_path, &serde_json::to_string(&runs).expect("a run has only integers"));
        }
        is_pending.then(|| self.start_check(read_configuration)).transpose().map_err(classify_system_error)
    }

    fn check_change(&self, configuration: &Configuration, earlier_first_loop: LoopId) -> Result<(), RenumberedLoops> {
        let (first_loop, site_id) = (self.first_loop, configuration.cluster.get_loop_name(self.first_loop).site_id);
        let change = RenumberedLoops { site_id: site_id.into(), earlier_first_loop, first_loop };
        let is_accepted = configuration.cluster.carry_over.contains_key(&change.format_change_id());
        if earlier_first_loop == first_loop || is_accepted { Ok(()) } else { Err(change) }
    }

    /// Returns `None` if too few replicas answer.
    fn check_with_replicas(&self, configuration: &Configuration) -> Option<Result<(), RenumberedLoops>> {
        Some(self.check_change(configuration, request_former_number(configuration, self.first_loop)?))
    }

    fn start_check(
        mut self,
        read_configuration: impl Fn() -> Arc<Configuration> + Send + 'static,
    ) -> std::io::Result<PendingCheck> {
        tracing::warn!(
            "this program opens its devices by loop number, so with a new data directory it stays disconnected until 3 \
             replicas have answered on their management port whether the numbers have moved"
        );
        let (sender, receiver) = channel();
        std::thread::Builder::new().name("loop-numbers".into()).spawn(move || {
            let result = loop {
                std::thread::sleep(REQUEST_INTERVAL);
                if let Some(result) = self.check_with_replicas(&read_configuration()) {
                    break result;
                }
            };
            let is_confirmed = result.is_ok();
            _ = sender.send(result);
            if is_confirmed {
                self.save_number("");
            }
        })?;
        Ok(receiver)
    }

    fn save_number(&mut self, suffix: &str) {
        let text = format!("{FILE_HEADER}{}{suffix}\n", self.first_loop);
        if text != self.stored_text {
            save_file(&self.path, &text);
            self.stored_text = text;
        }
    }
}

fn save_file(path: &Path, text: &str) {
    if let Err(error) = write_before_sync(path, text) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
}

/// The next process sees `text` even if this one is killed at once, and no start waits for `fsync`.
fn write_before_sync(path: &Path, text: &str) -> std::io::Result<()> {
    std::fs::write(path.with_extension("new"), text)?;
    std::fs::rename(path.with_extension("new"), path)?;
    let (file, path) = (std::fs::File::open(path)?, path.to_owned());
    std::thread::Builder::new().name("loop-numbers".into()).spawn(move || {
        if let Err(error) = file.sync_all().and_then(|()| sync_parent_directory(&path)) {
            tracing::warn!("cannot sync {}: {error}", path.display());
        }
    })?;
    Ok(())
}
