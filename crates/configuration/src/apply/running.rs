//! Lets an operator command the loops between `apply` and the restart, while the file is a generation ahead of them.

use super::messages::DOWNLOAD_CHUNK_SIZE;
use super::survey::download_text;
use crate::management::{Handlers, Request, send_request};
use crate::{Configuration, NodeConfiguration, RunningController};
use anyhow::{Result, bail};
use parking_lot::Mutex;
use quorumloop_controller::Registry;
use quorumloop_engine::hash_state;
use quorumloop_wire::{ClusterId, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct RunningRequest {
    generation: u32,
    /// From [`hash_shards`].
    shards_hash: u64,
}

impl Request for RunningRequest {
    const NAME: &'static str = "running_configuration";
    /// The node's file and controller, if it runs an earlier generation with other shards. The text is empty if it needs a download.
    type Response = Option<(String, RunningController)>;
}

fn hash_shards(configuration: &Configuration) -> u64 {
    let shards = configuration.cluster.shards.iter();
    // Masking keeps a shard's generation, and a loop runs until the nodes have masked it.
    let words = shards
        .flat_map(|shard| [shard.id.into(), shard.generation].into_iter().chain(shard.masked_loops.iter().copied()));
    hash_state(&Vec::from_iter(words.flat_map(u32::to_le_bytes)))
}

/// `configuration` is that of the latest reload.
pub fn add_running_handler(handlers: &mut Handlers, configuration: Arc<Mutex<Arc<Configuration>>>) {
    handlers.add_handler(move |RunningRequest { generation, shards_hash }| {
        let running = configuration.lock().clone();
        let is_behind = running.plan.generation < generation && hash_shards(&running) != shards_hash;
        let text = if running.text.len() <= DOWNLOAD_CHUNK_SIZE { &running.text } else { "" };
        Ok(is_behind.then(|| (text.into(), RunningController::new(&running.cluster))))
    });
}

/// Calls `fetch_answer` for each of `replicas` at once, and returns the first answer that 2 of them give, so that of a correct one.
pub fn fetch_confirmed_answer<T: PartialEq + Send + 'static>(
    replicas: impl IntoIterator<Item = NodeConfiguration>,
    fetch_answer: impl Fn(&NodeConfiguration) -> Result<T> + Send + Sync + 'static,
) -> Result<T> {
    let (fetch_answer, (sender, results)) = (Arc::new(fetch_answer), channel());
    for replica in replicas {
        // These threads are not joined, so that a replica which does not answer costs no time.
        let (fetch_answer, sender) = (fetch_answer.clone(), sender.clone());
        std::thread::Builder::new().spawn(move || _ = sender.send(fetch_answer(&replica)))?;
    }
    drop(sender);
    let mut answers = Vec::new();
    for answer in results.into_iter().flatten() {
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

impl Configuration {
    /// Returns the earlier generation that the replicas still run after `quorumloop apply`, which is the one to send
    /// commands with. It takes the word of 2 members of the shard that has changed last.
    pub fn find_running_configuration(&self, registry: &Registry) -> Option<Self> {
        let shard =
            self.cluster.shards.iter().max_by_key(|shard| shard.generation).filter(|_| self.plan.generation > 0)?;
        let request = RunningRequest { generation: self.plan.generation, shards_hash: hash_shards(self) };
        let (configuration, members) = (self.clone(), shard.replicas.iter().map(|&id| self.get_node(id).clone()));
        let send = move |member: &NodeConfiguration| send_request(&configuration, member, &request, REQUEST_TIMEOUT);
        let (mut text, controller) = fetch_confirmed_answer(members.clone(), send).ok()??;
        if text.is_empty() {
            text = fetch_running_text(self.cluster.id, members).ok()?;
        }
        // The former library may have left this host.
        let running = Self::load_text(&text, &self.path, registry);
        running.or_else(|_| Self::parse_with_placeholder(&text, &self.path, controller)).ok()
    }
}
