//! Lets an operator command the loops while the file differs from what the replicas run: it may be outdated, have an edit that
//! awaits `apply`, or be a generation ahead of some or all of the shards.

use super::common_settings::merge_texts;
use super::replica_list::ReplicaList;
use super::survey::{download_text, send_node_request};
use crate::configuration::read_text;
use crate::management::{Handlers, Request};
use crate::parallel::map_in_parallel;
use crate::{Configuration, FileParameters, NodeConfiguration, NodeKind, RunningController};
use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;
use quorumloop_controller::Registry;
use quorumloop_engine::hash_state;
use quorumloop_wire::{ClusterId, LoopId, NodeId, QUORUM_SIZE, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

/// How long the shards that have answered wait for the others.
const SHARD_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct RunningRequest;

impl Request for RunningRequest {
    const NAME: &'static str = "running_configuration";
    /// The result of [`hash_command_settings`], the controller, and the generation of the file.
    type Response = (u64, RunningController, u32);
}

/// Asks for the defaults of the configured controller, which a fleet's workstation does not load.
#[derive(Serialize, Deserialize)]
struct DefaultsRequest;

impl Request for DefaultsRequest {
    const NAME: &'static str = "parameter_defaults";
    /// Each has the bits of an `f64`, so that it compares equal to the same number in a file.
    type Response = BTreeMap<String, u64>;
}

/// The members of a shard, as the operator's file lists them.
type ReplicaGroup = Vec<NodeConfiguration>;

/// A controller and a generation, and the groups that run them.
type GroupAnswer = (RunningController, u32, Vec<ReplicaGroup>);

/// Covers what selects a command's loops and replicas, and what its signature is bound to. Addresses may differ between hosts.
fn hash_command_settings(configuration: &Configuration) -> u64 {
    let cluster = &configuration.cluster;
    let shards = cluster.shards.iter().map(|shard| {
        let keys = Vec::from_iter(shard.replicas.iter().map(|&id| configuration.get_node(id).public_key.signing));
        (shard.id, shard.generation, shard.loops.start, keys)
    });
    let sites = configuration.sites.iter().map(|site| (&site.name, &site.id, &site.loops, &site.loop_names));
    let controller = (&cluster.program.get_description().name, configuration.controller_library.is_some());
    let settings = (controller, cluster.settings.timing.period_ns, Vec::from_iter(shards), Vec::from_iter(sites));
    hash_state(&serde_json::to_vec(&settings).expect("the settings have no map"))
}

/// `configuration` is that of the latest reload.
pub fn add_running_handler(handlers: &mut Handlers, configuration: Arc<Mutex<Arc<Configuration>>>) {
    let shared_configuration = configuration.clone();
    handlers.add_handler(move |DefaultsRequest| {
        let defaults = shared_configuration.lock().cluster.program.list_defaults();
        Ok(defaults.into_iter().map(|(name, value)| (name, value.to_bits())).collect())
    });
    handlers.add_handler(move |RunningRequest| {
        let running = configuration.lock().clone();
        Ok((hash_command_settings(&running), RunningController::new(&running.cluster), running.plan.generation))
    });
}

/// Calls `fetch_answer` for each of `replicas` at once. The results are in the order of their arrival.
fn start_requests<T: Send + 'static>(
    replicas: impl IntoIterator<Item = NodeConfiguration>,
    fetch_answer: impl Fn(&NodeConfiguration) -> Result<T> + Send + Sync + 'static,
) -> Result<Receiver<Result<T>>> {
    let (fetch_answer, (sender, results)) = (Arc::new(fetch_answer), channel());
    for replica in replicas {
        // These threads are not joined, so that a replica which does not answer costs no time.
        let (fetch_answer, sender) = (fetch_answer.clone(), sender.clone());
        std::thread::Builder::new().spawn(move || _ = sender.send(fetch_answer(&replica)))?;
    }
    Ok(results)
}

/// Calls `fetch_answer` for each of `replicas` at once, and returns the first answer that 2 of them give, so that of a correct one.
pub fn fetch_confirmed_answer<T: PartialEq + Send + 'static>(
    replicas: impl IntoIterator<Item = NodeConfiguration>,
    fetch_answer: impl Fn(&NodeConfiguration) -> Result<T> + Send + Sync + 'static,
) -> Result<T> {
    let mut answers = Vec::new();
    for answer in start_requests(replicas, fetch_answer)?.into_iter().flatten() {
        if answers.iter().filter(|&other| *other == answer).count() + 1 >= WEAK_QUORUM_SIZE {
            return Ok(answer);
        }
        answers.push(answer);
    }
    bail!("no 2 replicas have given the same answer")
}

/// Returns the file that 2 of `replicas` run, whatever they have stored for later. It has the table `applied`, also in generation 0.
pub fn fetch_running_text(
    cluster_id: ClusterId,
    replicas: impl IntoIterator<Item = NodeConfiguration>,
) -> Result<String> {
    fetch_confirmed_answer(replicas, move |replica| download_text(&cluster_id, replica, true))
}

/// Returns the first settings that 2 members of `group` report, with the earlier of their generations, which may differ.
fn fetch_group_answer(cluster_id: ClusterId, group: &ReplicaGroup) -> Option<(u64, RunningController, u32)> {
    let results = start_requests(group.clone(), move |it| send_node_request(&cluster_id, it, &RunningRequest)).ok()?;
    let mut answers = Vec::<(u64, RunningController, u32)>::new();
    for (hash, controller, generation) in results.into_iter().flatten() {
        if let Some(other) = answers.iter().find(|other| (other.0, &other.1) == (hash, &controller)) {
            return Some((hash, controller, generation.min(other.2)));
        }
        answers.push((hash, controller, generation));
    }
    None
}

/// Returns each answer that 2 members of one of `groups` give, with those groups.
fn fetch_group_answers(cluster_id: ClusterId, groups: Vec<ReplicaGroup>) -> Result<BTreeMap<u64, GroupAnswer>> {
    let (sender, results) = channel();
    for group in groups {
        // These threads are not joined, so that a shard which does not answer delays no other.
        let sender = sender.clone();
        std::thread::Builder::new().spawn(move || {
            _ = fetch_group_answer(cluster_id, &group).map(|answer| _ = sender.send((answer, group)));
        })?;
    }
    drop(sender);
    let first_result = results.recv();
    let mut answers = BTreeMap::new();
    for ((hash, controller, generation), group) in first_result.into_iter().chain(receive_briefly(results)) {
        answers.entry(hash).or_insert((controller, generation, Vec::new())).2.push(group);
    }
    Ok(answers)
}

/// Returns the `results` that arrive within [`SHARD_TIMEOUT`] from now.
fn receive_briefly<T>(results: Receiver<T>) -> impl Iterator<Item = T> {
    let deadline = Instant::now() + SHARD_TIMEOUT;
    std::iter::from_fn(move || results.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok())
}

/// Gives each replica of `configuration` its address in `running`, if it answers there and not at that of an outdated file.
fn follow_moved_replicas(configuration: &mut Configuration, running: &[NodeConfiguration]) -> Result<()> {
    let find_move = |node: &NodeConfiguration| {
        let moved = running.iter().find(|it| it.public_key == node.public_key)?;
        (!moved.list_addresses().eq(node.list_addresses())).then(|| [node.clone(), moved.clone()])
    };
    let replicas = configuration.nodes.iter().filter(|node| node.kind == NodeKind::Replica);
    let (moves, cluster_id) = (Vec::from_iter(replicas.filter_map(find_move)), configuration.cluster.id);
    let probe_node =
        move |node: &NodeConfiguration| send_node_request(&cluster_id, node, &RunningRequest).map(|_| node.clone());
    let mut responders = Vec::new();
    for responder in receive_briefly(start_requests(moves.concat(), probe_node)?).flatten() {
        responders.push(responder);
        if moves.iter().all(|[listed, _]| responders.contains(listed)) {
            break;
        }
    }
    let has_moved =
        |[listed, moved]: &[NodeConfiguration; 2]| !responders.contains(listed) && responders.contains(moved);
    copy_addresses(configuration, &Vec::from_iter(moves.into_iter().filter(has_moved).map(|[_, moved]| moved)));
    Ok(())
}

/// Loads the file that 2 members of `group` run or, if their hosts' files differ, the settings that 2 of them have.
fn load_common_settings(
    (cluster_id, group): (ClusterId, &ReplicaGroup),
    load_text: impl Fn(&str) -> Result<Configuration>,
) -> Result<Configuration> {
    let mut texts = Vec::new();
    let results = start_requests(group.clone(), move |replica| download_text(&cluster_id, replica, true))?;
    for text in results.into_iter().flatten() {
        if texts.contains(&text) {
            return load_text(&text);
        }
        texts.push(text);
        // Of 3 replicas 2 are correct, so the faulty one cannot remove a setting that all hosts have.
        if texts.len() >= QUORUM_SIZE
            && let Ok(configuration) = merge_texts(&texts).and_then(|text| load_text(&text))
        {
            return Ok(configuration);
        }
    }
    load_text(&merge_texts(&texts)?)
}

/// Downloads what `group` runs. A replica keeps the address that `replicas` has for it, under which this host reaches it, unless
/// it has moved since `file_generation`.
fn download_configuration(
    (cluster_id, group): (ClusterId, &ReplicaGroup),
    (replicas, file_generation): (&[NodeConfiguration], u32),
    load_text: impl Fn(&str) -> Result<Configuration>,
) -> Result<Configuration> {
    let mut configuration = load_common_settings((cluster_id, group), load_text)?;
    let running_nodes = configuration.nodes.clone();
    copy_addresses(&mut configuration, replicas);
    if configuration.plan.generation > file_generation {
        follow_moved_replicas(&mut configuration, &running_nodes)?;
    }
    Ok(configuration)
}

/// Gives each replica of `configuration` the addresses that it has in `nodes`.
fn copy_addresses(configuration: &mut Configuration, nodes: &[NodeConfiguration]) {
    for node in configuration.nodes.iter_mut().filter(|node| node.kind == NodeKind::Replica) {
        if let Some(other) = nodes.iter().find(|other| other.public_key == node.public_key) {
            (node.address, node.second_address) = (other.address.clone(), other.second_address.clone());
        }
    }
}

/// A configuration, and those of its loops whose replicas run it.
pub struct RunningPart {
    pub configuration: Configuration,
    pub loops: BTreeSet<LoopId>,
    pub source: ConfigurationSource,
    /// The operator's file, if it is valid and of an earlier generation. It may have a former name of a loop.
    pub outdated_file: Option<Configuration>,
}

/// Where the configuration of a [`RunningPart`] is from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConfigurationSource {
    /// The operator's file, whose loops, names and replicas are those that run.
    ConfirmedFile,
    /// The operator's file, because no 2 replicas of a shard have answered.
    UnconfirmedFile,
    /// Two replicas, because the file differs from what they run.
    Replicas,
}

/// Gives each loop to the one of `candidates` that the most members of its shard may run, and of equal ones to the latest.
fn assign_loops(mut candidates: Vec<(RunningPart, Vec<ReplicaGroup>)>) -> Vec<RunningPart> {
    candidates.sort_by_key(|(part, _)| Reverse(part.configuration.plan.generation));
    let mut owners = BTreeMap::<LoopId, (usize, Reverse<usize>)>::new();
    for (index, (RunningPart { configuration, .. }, groups)) in candidates.iter().enumerate() {
        for shard in &configuration.cluster.shards {
            let is_member = |node: &&NodeConfiguration| {
                shard.replicas.iter().any(|&id| configuration.get_node(id).public_key == node.public_key)
            };
            let count = groups.iter().map(|group| group.iter().filter(is_member).count()).max().unwrap_or(0);
            for loop_id in shard.get_active_loops() {
                let owner = owners.entry(loop_id).or_insert((count, Reverse(index)));
                *owner = (count, Reverse(index)).max(*owner);
            }
        }
    }
    owners.into_iter().for_each(|(loop_id, (_, Reverse(index)))| _ = candidates[index].0.loops.insert(loop_id));
    candidates.into_iter().map(|(part, _)| part).collect()
}

/// Returns the configurations with which to command the loops, the latest first. `file` is the result of reading `path`, which
/// needs no more than the cluster's id and 2 replicas of a shard. Its error is returned only if the replicas give no substitute.
/// Without `loads_library`, a `controller_library` is replaced by the names that the replicas report.
pub fn read_running_parts(
    path: &Path,
    file: Result<Configuration>,
    registry: &Registry,
    loads_library: bool,
) -> Result<Vec<RunningPart>> {
    let (cluster_id, groups) = match &file {
        Ok(file) => (file.cluster.id, file.list_replica_groups()),
        Err(_) => match read_text(path).and_then(|text| ReplicaList::parse_text(&text)) {
            Ok(list) => (list.cluster_id, list.list_groups()),
            Err(_) => return file.map(|_| Vec::new()),
        },
    };
    let (replicas, file_hash) = (groups.concat(), file.as_ref().ok().map(hash_command_settings));
    let (file_generation, mut candidates) = (file.as_ref().map_or(0, |file| file.plan.generation), Vec::new());
    for (hash, (controller, generation, groups)) in fetch_group_answers(cluster_id, groups)? {
        let load_text = |text: &str| {
            let load_names = || Configuration::parse_with_placeholder(text, path, controller.clone());
            // The library that the replicas run may have left this host.
            match loads_library {
                true => Configuration::load_text(text, path, registry).or_else(|_| load_names()),
                false => Configuration::parse(text, path, registry).or_else(|_| load_names()),
            }
        };
        let download = || download_configuration((cluster_id, &groups[0]), (&replicas, file_generation), load_text);
        let result = match file.as_ref().ok().filter(|_| file_hash == Some(hash)).cloned() {
            Some(mut file) => {
                // The hash omits the addresses, which a later generation may have changed.
                if let Some(Ok(running)) = (generation > file_generation).then(download) {
                    copy_addresses(&mut file, &running.nodes);
                }
                Ok((file, ConfigurationSource::ConfirmedFile))
            }
            None => download().map(|configuration| (configuration, ConfigurationSource::Replicas)),
        };
        let create_part = |(configuration, source): (Configuration, _)| {
            let outdated_file =
                file.as_ref().ok().filter(|it| it.plan.generation < configuration.plan.generation).cloned();
            RunningPart { configuration, loops: BTreeSet::new(), source, outdated_file }
        };
        candidates.extend(result.map(|result| (create_part(result), groups)));
    }
    if candidates.is_empty() {
        let (configuration, source) = (file?, ConfigurationSource::UnconfirmedFile);
        return Ok(vec![RunningPart {
            loops: configuration.get_loops().collect(),
            configuration,
            source,
            outdated_file: None,
        }]);
    }
    Ok(assign_loops(candidates))
}

impl Configuration {
    /// Returns this configuration with the addresses that 2 replicas of each shard of `loops` report for their peers, if any differs.
    pub fn fetch_running_addresses(&self, loops: &[LoopId]) -> Option<Self> {
        let shards = loops.iter().filter_map(|&loop_id| self.cluster.find_shard(loop_id));
        let (groups, cluster_id) =
            (Vec::from_iter(BTreeSet::from_iter(shards.map(|it| &it.replicas))), self.cluster.id);
        let lists = map_in_parallel(&groups, usize::MAX, |group| {
            let members = Vec::from_iter(group.iter().map(|&id| self.get_node(id).clone()));
            fetch_confirmed_answer(members.clone(), move |replica| {
                let mut nodes =
                    ReplicaList::parse_text(&download_text(&cluster_id, replica, true)?)?.list_groups().concat();
                nodes.retain(|node| members.iter().any(|member| member.public_key == node.public_key));
                Ok(nodes)
            })
        });
        let mut running = self.clone();
        lists.into_iter().flatten().for_each(|nodes| copy_addresses(&mut running, &nodes));
        (running.nodes != self.nodes).then_some(running)
    }

    /// Returns the parameters of the file that 2 of `replicas` run.
    pub fn fetch_running_parameters(&self, replicas: &[NodeId]) -> Result<FileParameters> {
        let (cluster_id, replicas) = (self.cluster.id, replicas.iter().map(|&id| self.get_node(id).clone()));
        fetch_confirmed_answer(replicas, move |replica| {
            let mut file = FileParameters::parse_text(&download_text(&cluster_id, replica, true)?)?;
            let defaults = send_node_request(&cluster_id, replica, &DefaultsRequest)?;
            file.defaults = Some(defaults.into_iter().map(|(name, bits)| (name, f64::from_bits(bits))).collect());
            file.value_names = send_node_request(&cluster_id, replica, &RunningRequest)?.1.value_names;
            Ok(file)
        })
    }

    fn list_replica_groups(&self) -> Vec<ReplicaGroup> {
        let member_ids = BTreeSet::from_iter(self.cluster.shards.iter().map(|it| BTreeSet::from_iter(&it.replicas)));
        let list_members = |ids: BTreeSet<_>| ids.into_iter().map(|&id| self.get_node(id).clone()).collect();
        member_ids.into_iter().map(list_members).collect()
    }

    /// Returns what the replicas run, if the file names a `controller_library` that none of them has.
    fn find_running_library(&self, registry: &Registry) -> Option<Self> {
        // Generation 0 has no descriptor that names its controller.
        let is_applied =
            self.plan.generation > 0 && self.plan.get_program().controller == self.cluster.program.get_identity();
        if self.controller_library.is_none() || self.has_placeholder || is_applied {
            return None;
        }
        let answers = fetch_group_answers(self.cluster.id, self.list_replica_groups()).ok()?;
        let is_running = |configuration: &Self| {
            answers.values().any(|(running, ..)| running.fingerprint == configuration.cluster.program.get_fingerprint())
        };
        if answers.is_empty() || is_running(self) {
            return None;
        }
        // The new library may have replaced the running one under its file name.
        [true, false].into_iter().find_map(|loads_library| {
            let file = Err(anyhow!("the replicas run another controller_library"));
            let parts = read_running_parts(&self.path, file, registry, loads_library).ok()?;
            parts.into_iter().map(|part| part.configuration).find(is_running)
        })
    }

    /// Returns an earlier generation that replicas still run after `quorumloop apply`, if it has other loops or shards. Otherwise
    /// it returns their file if this one has another `controller_library`.
    pub fn find_running_configuration(&self, registry: &Registry) -> Option<Self> {
        let file = (self.plan.generation > 0).then(|| self.clone());
        let parts = file.and_then(|file| read_running_parts(&self.path, Ok(file), registry, true).ok());
        let mut configurations = parts.into_iter().flatten().map(|part| part.configuration);
        configurations
            .find(|it| it.plan.generation < self.plan.generation)
            .or_else(|| self.find_running_library(registry))
    }
}
