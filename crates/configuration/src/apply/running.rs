//! Lets an operator command the loops between `apply` and the restart, while the file is a generation ahead of them.

use crate::management::{Handlers, Request, send_request};
use crate::{Configuration, RunningController};
use parking_lot::Mutex;
use quorumloop_controller::Registry;
use quorumloop_engine::hash_state;
use quorumloop_wire::WEAK_QUORUM_SIZE;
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
    /// The node's file and controller, if it runs an earlier generation with other shards.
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
        Ok(is_behind.then(|| (running.text.clone(), RunningController::new(&running.cluster))))
    });
}

impl Configuration {
    /// Returns the earlier generation that the replicas still run after `quorumloop apply`, which is the one to send
    /// commands with. It takes the word of 2 members of the shard that has changed last.
    pub fn find_running_configuration(&self, registry: &Registry) -> Option<Self> {
        let shard =
            self.cluster.shards.iter().max_by_key(|shard| shard.generation).filter(|_| self.plan.generation > 0)?;
        let (sender, responses) = channel();
        let request = Arc::new(RunningRequest { generation: self.plan.generation, shards_hash: hash_shards(self) });
        let configuration = Arc::new(self.clone());
        for &node_id in &shard.replicas {
            // These threads are not joined, so that a replica which does not answer costs no time.
            let (configuration, request, sender) = (configuration.clone(), request.clone(), sender.clone());
            let send = move || {
                _ = sender.send(send_request(
                    &configuration,
                    configuration.get_node(node_id),
                    &*request,
                    REQUEST_TIMEOUT,
                ))
            };
            std::thread::Builder::new().spawn(send).ok()?;
        }
        drop(sender);
        let mut answers = Vec::new();
        for answer in responses.into_iter().flatten() {
            if answers.iter().filter(|&other| *other == answer).count() + 1 >= WEAK_QUORUM_SIZE {
                let (text, controller) = answer?;
                // The former library may have left this host.
                let running = Self::load_text(&text, &self.path, registry);
                return running.or_else(|_| Self::parse_with_placeholder(&text, &self.path, controller)).ok();
            }
            answers.push(answer);
        }
        None
    }
}
