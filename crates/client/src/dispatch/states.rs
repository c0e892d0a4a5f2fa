//! Reads loops' commands from their replicas, without changing them.

use super::clock::find_shard;
use super::messages::{BATCH_SIZE_MAX, EncodedView, LoopView, ReadRequest, find_shared_view};
use super::{BATCHING_TIMEOUT, BUSY_TIMEOUT, REQUEST_TIMEOUT};
use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::management::repeat_request_while_busy;
use quorumloop_controller::commands::CommandState;
use quorumloop_controller::{ArtifactHash, LoopTime};
use quorumloop_wire::{LoopId, NodeId, QUORUM_SIZE, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

type Views = BTreeMap<LoopId, LoopView>;

/// What the replicas of some loops have reported.
pub(crate) struct LoopStates {
    configuration: Arc<Configuration>,
    answers: BTreeMap<NodeId, Result<Views, String>>,
}

fn read_views(configuration: &Configuration, node_id: NodeId, loops: &[LoopId]) -> Result<Views> {
    let (node, mut views) = (configuration.get_node(node_id), Views::new());
    for batch in loops.chunks(BATCH_SIZE_MAX) {
        let response =
            repeat_request_while_busy(configuration, node, &ReadRequest(batch.into()), REQUEST_TIMEOUT, BUSY_TIMEOUT)?;
        views.extend(
            batch.iter().zip(response.loops).filter_map(|(&id, view)| Some((id, view.and_then(EncodedView::decode)?))),
        );
    }
    Ok(views)
}

/// On a slow link, one lost packet causes it.
fn is_timeout(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(std::io::Error::kind) == Some(std::io::ErrorKind::TimedOut)
}

impl LoopStates {
    /// Returns once 3 replicas agree on each of `loops`. It waits only briefly for a third, and gives up after a timeout.
    pub fn read_from_replicas(configuration: &Configuration, loops: &[LoopId]) -> Result<Self> {
        Self::read_states(configuration, loops, false)
    }

    /// As [`Self::read_from_replicas`], but once any loop has a state, it waits only briefly for the others.
    pub fn read_first_states(configuration: &Configuration, loops: &[LoopId]) -> Result<Self> {
        Self::read_states(configuration, loops, true)
    }

    fn read_states(configuration: &Configuration, loops: &[LoopId], is_partial: bool) -> Result<Self> {
        let mut states = Self { configuration: Arc::new(configuration.clone()), answers: BTreeMap::new() };
        let (mut loops_by_node, (sender, answers)) = (BTreeMap::<NodeId, Vec<LoopId>>::new(), channel());
        for &loop_id in loops {
            find_shard(configuration, loop_id)?
                .replicas
                .iter()
                .for_each(|&id| loops_by_node.entry(id).or_default().push(loop_id));
        }
        for (node_id, loops) in loops_by_node {
            // These threads are not joined. Each ends after a failure other than a timeout, or once nobody receives its answers.
            let (configuration, sender) = (states.configuration.clone(), sender.clone());
            std::thread::Builder::new().spawn(move || {
                loop {
                    let answer = read_views(&configuration, node_id, &loops);
                    let has_failed = answer.as_ref().is_err_and(|error| !is_timeout(error));
                    let answer = answer.map_err(|error| format!("{error:#}"));
                    if sender.send((node_id, answer)).is_err() || has_failed {
                        return;
                    }
                    std::thread::sleep(POLL_INTERVAL);
                }
            })?;
        }
        drop(sender);
        let mut deadline = Instant::now() + 2 * REQUEST_TIMEOUT + BATCHING_TIMEOUT;
        let has_views = |states: &Self, count| loops.iter().all(|&loop_id| states.find_view(loop_id, count).is_some());
        while !has_views(&states, QUORUM_SIZE) && Instant::now() < deadline {
            match answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok((node_id, answer)) => states.answers.insert(node_id, answer),
                Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => break,
            };
            let has_view = |&loop_id: &LoopId| states.find_view(loop_id, WEAK_QUORUM_SIZE).is_some();
            if is_partial && loops.iter().any(has_view) || has_views(&states, WEAK_QUORUM_SIZE) {
                deadline = deadline.min(Instant::now() + BATCHING_TIMEOUT);
            }
        }
        Ok(states)
    }

    fn get_replicas(&self, loop_id: LoopId) -> &[NodeId] {
        self.configuration.cluster.find_shard(loop_id).map_or(&[], |shard| &shard.replicas)
    }

    fn find_view(&self, loop_id: LoopId, count: usize) -> Option<&LoopView> {
        let replicas = self.get_replicas(loop_id).iter();
        find_shared_view(replicas.filter_map(|node_id| self.answers.get(node_id)?.as_ref().ok()?.get(&loop_id)), count)
    }

    /// Counts the replicas whose disks name the program `hash` for the loop.
    pub fn count_saved_programs(&self, loop_id: LoopId, hash: ArtifactHash) -> usize {
        let replicas = self.get_replicas(loop_id).iter();
        let views = replicas.filter_map(|node_id| self.answers.get(node_id)?.as_ref().ok()?.get(&loop_id));
        views.filter(|view| view.saved.as_deref().unwrap_or(&view.certified).program.hash == hash).count()
    }

    /// Returns the newest state on which 2 replicas agree, or what each replica said.
    pub fn find_state(&self, loop_id: LoopId) -> Result<(CommandState, LoopTime), Vec<String>> {
        let describe_answer = |&node_id: &NodeId| {
            let text = match self.answers.get(&node_id) {
                None => "did not answer".into(),
                Some(Err(reason)) => format!("did not answer: {}", reason.escape_debug()),
                Some(Ok(views)) if views.contains_key(&loop_id) => {
                    "answered, but no other replica agrees with it".into()
                }
                Some(Ok(_)) => "has no certified state of the loop".into(),
            };
            format!("{} {text}", self.configuration.get_node(node_id).name)
        };
        let view = self.find_view(loop_id, WEAK_QUORUM_SIZE);
        let view = view.ok_or_else(|| Vec::from_iter(self.get_replicas(loop_id).iter().map(describe_answer)))?;
        Ok((view.certified.clone(), view.time))
    }
}
